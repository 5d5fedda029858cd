//! The unit of a check: the blocks from one boundary to a stored certificate. Its blocks, its
//! certificates and its records in the tables must all agree.
//!
//! Where certificates are lost, the first unit reads on to the next one, and thereby proves a header
//! after each segment on its way. Later units end at those *anchors*, so each segment verifies alone.
//! There is at most one per segment. It states a fact about certified history, so it never expires, and
//! no repair stores it.

use std::io;
use std::ops::Range;

use kiravale_types::{CertifiedHead, Header, Height, Position};

use super::certificates::StoredHead;
use super::index::TableRecords;
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::shared::Shared;
use super::workers::Workers;
use crate::{Corruption, Damage, ScanError};

/// A unit ends at the first certificate after this many bytes.
const UNIT_BYTES: u64 = 4 << 20;

/// The certificates of a unit.
struct UnitHeads {
    /// Each with its index in the sparse file, or with `None` the head or an anchor. There is at least one.
    heads: Vec<(Option<u64>, StoredHead)>,
    /// All but the last are valid.
    is_last_valid: bool,
}

impl Shared {
    /// Verifies the next unit of `offsets` from `start` as the device holds it, and returns the unit's
    /// end or its first damage.
    pub fn verify_unit(
        &self,
        start: ScanStart,
        offsets: &Range<u64>,
        head: &StoredHead,
    ) -> io::Result<Result<ScanStart, Damage>> {
        let min_end = offsets.end.min(start.offset.max(offsets.start) + UNIT_BYTES);
        let UnitHeads { heads, is_last_valid } = self.list_heads(start.offset..min_end, head)?;
        let valid_heads = &heads[..heads.len() - usize::from(!is_last_valid)];
        let end_offset = valid_heads.last().map_or(start.offset, |(_, stored)| stored.end_offset);
        let table_height = self.state.read().get_table_header().height;
        let mut records = TableRecords::new(&start, 0);
        let mut cursor = HeadCursor::new(start.clone(), valid_heads.iter().map(|it| it.1.clone()));
        let (mut boundary, mut segment_ends) = (start.clone(), Vec::new());
        let segments = self.segments.without_cache();
        let mut scan =
            BlockScan::new(segments, &self.get_committee(), start, end_offset, Workers::default());
        let result = scan.try_for_each(|block| {
            let block = block?;
            if block.get_header().height <= table_height {
                records.append_block(&block);
            }
            let (first_index, _) = self.segments.split_offset(cursor.get_offset());
            let is_certified = cursor.check_block(&block)?;
            if self.segments.split_offset(cursor.get_offset()).0 > first_index {
                segment_ends.push((cursor.get_offset(), *block.get_header()));
            }
            if is_certified {
                let is_distant = |(offset, _): &(u64, _)| {
                    cursor.get_offset() - offset > self.segments.get_segment_bytes()
                };
                self.anchors.lock().extend(segment_ends.drain(..).filter(is_distant));
                let next_records = TableRecords::new(&cursor.certified, records.locations.len());
                if !self.tables.contains_records(&std::mem::replace(&mut records, next_records))? {
                    let reason = "the tables do not match the blocks";
                    return Err(Corruption::new_after(&boundary.parent, 0, reason).into());
                }
                boundary = cursor.certified.clone();
            }
            Ok(())
        });
        let corruption = match result.and_then(|()| Ok(cursor.finish()?)) {
            Ok(()) if is_last_valid => return Ok(Ok(boundary)),
            Ok(()) => Corruption::new_after(&boundary.parent, 0, "a stored certificate is invalid"),
            Err(ScanError::Corrupt(corruption)) => corruption,
            Err(ScanError::Io(error)) => return Err(error),
        };
        let is_pending = |(_, stored): &&(_, StoredHead)| stored.end_offset > boundary.offset;
        let (certificate_index, pending) = heads.iter().find(is_pending).unwrap_or(&heads[0]);
        let end_position = Position(pending.head.header.entry_count);
        Ok(Err(Damage {
            offsets: boundary.offset..cursor.get_offset().max(boundary.offset + 1),
            positions: clamp_positions(corruption.position..end_position, &head.head.header),
            corruption,
            certificate_indexes: certificate_index.map_or(0..0, |index| index..index + 1),
            is_placeholder: false,
        }))
    }

    /// Describes damage at `offset` whose blocks are unknown, with an estimated position.
    pub fn describe_damage(&self, offset: u64, reason: &str) -> Damage {
        let head = self.state.read().head.clone().expect("a ledger with a block has a head");
        let (header, fraction) = (head.head.header, offset as f64 / head.end_offset as f64);
        let position = Position((header.entry_count as f64 * fraction) as u64);
        let height = Height((header.height.0 as f64 * fraction) as u64 + 1);
        Damage {
            offsets: offset..offset + 1,
            positions: clamp_positions(position..position, &header),
            corruption: Corruption { height, position, reason: reason.to_owned() },
            certificate_indexes: 0..0,
            is_placeholder: false,
        }
    }

    /// Returns the certificates after `offsets.start`, up to the first that reaches `offsets.end` or
    /// is invalid.
    fn list_heads(&self, offsets: Range<u64>, head: &StoredHead) -> io::Result<UnitHeads> {
        let anchor = self
            .anchors
            .lock()
            .range(offsets.end..)
            .next()
            .map(|(&offset, &header)| (offset, header));
        // A `HeadCursor` compares only the header and the offset, so an anchor needs no votes of its own.
        let anchor =
            anchor.filter(|it| it.0 < head.end_offset).map(|(end_offset, header)| StoredHead {
                end_offset,
                head: CertifiedHead { header, votes: head.head.votes.clone() }.into(),
            });
        let (head, mut heads) = (anchor.as_ref().unwrap_or(head), Vec::new());
        for stored in self.certificates.sparse_file.iter_from(offsets.start + 1)? {
            let (index, stored) = stored?;
            if stored.end_offset > head.end_offset {
                break;
            }
            let (is_last_valid, end_offset) =
                (stored.is_valid(&self.get_committee()), stored.end_offset);
            heads.push((Some(index), stored));
            if !is_last_valid || end_offset >= offsets.end {
                return Ok(UnitHeads { heads, is_last_valid });
            }
        }
        heads.push((None, head.clone()));
        Ok(UnitHeads { heads, is_last_valid: true })
    }
}

/// Returns the nearest range that has at least one of the entries that `head` covers.
fn clamp_positions(positions: Range<Position>, head: &Header) -> Range<Position> {
    let start = positions.start.0.min(head.entry_count.saturating_sub(1));
    Position(start)..Position(positions.end.0.max(start + 1).min(head.entry_count))
}
