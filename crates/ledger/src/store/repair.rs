//! Replacement of a damaged range by the peers' copy (T3).

use std::io;
use std::ops::Range;

use kiravale_types::Header;

use super::block_codec::encode_block;
use super::certificates::StoredHead;
use super::index::TableRecords;
use super::layout::ignore_damage;
use super::shared::{Shared, read_header};
use crate::{Damage, RangeHeader, VerifiedHeader, VerifiedRange};

impl Shared {
    /// Durably makes the segments, the tables and the certificates agree with the part of `range`
    /// that is not beyond the head. Segment bytes that differ are kept in `discarded/`.
    pub fn replace_range(&self, range: &VerifiedRange, damage: &Damage) -> io::Result<()> {
        self.reopen_replaced_files()?;
        let _guard = self.repair_lock.lock();
        self.check_usable()?;
        let state = self.state.read();
        let Some(head) = state.head.clone() else { return Ok(()) };
        let height = head.head.header.height;
        let table_height = state.get_table_header().height;
        drop(state);

        let (mut bytes, mut heads) = (Vec::new(), Vec::new());
        let mut records = TableRecords::new(&range.start, 0);
        let commits = range.commits.iter().map(|(blocks, head)| (blocks, Some(head)));
        for (blocks, head) in commits.chain([(&range.tail, None)]) {
            for block in blocks.iter().filter(|block| block.get_header().height <= height) {
                encode_block(block, &mut bytes);
                if block.get_header().height <= table_height {
                    records.append_block(block);
                }
            }
            if let Some(head) = head.filter(|head| head.header.height <= height) {
                let end_offset = range.start.offset + bytes.len() as u64;
                heads.push(StoredHead { end_offset, head: head.clone() });
            }
        }
        let offsets = range.start.offset..range.start.offset + bytes.len() as u64;
        self.segments.without_cache().overwrite_bytes(
            &self.options.disk,
            offsets.start,
            &bytes,
            true,
        )?;
        if !self.tables.contains_records(&records)? {
            self.tables.write_records(&records)?;
        }
        let mut suspect_indexes = damage.certificate_indexes.clone();
        // The certificate that ends a gap is left to the range that can replace it.
        if !range.tail.is_empty()
            && let Some((index, _)) = self.find_record_after(offsets.end)?
        {
            suspect_indexes.end = suspect_indexes.end.min(index);
        }
        self.store_fetched_heads(offsets, &heads, suspect_indexes, head)
    }

    /// Like [`Shared::replace_range`] for the certificates alone, and returns the offsets of their blocks.
    /// It changes nothing and returns `None` unless the local files confirm where those end.
    pub fn replace_certificates(
        &self,
        range: &VerifiedHeader,
        damage: &Damage,
    ) -> io::Result<Option<Range<u64>>> {
        self.reopen_replaced_files()?;
        let _guard = self.repair_lock.lock();
        self.check_usable()?;
        let Some(own_head) = self.state.read().head.clone() else { return Ok(None) };
        let &RangeHeader { start_offset, byte_count, ref heads, .. } = range.get_header();
        let (mut offsets, mut stored_heads) = (start_offset..start_offset, Vec::new());
        for head in heads {
            let is_after_tail = head.header.height > range.get_last_header().height;
            // This ledger's next certificates may be the only ones within the gap.
            if is_after_tail
                && let Some((_, next)) = self.find_record_after(offsets.end)?
                && next.head.header.height < head.header.height
            {
                offsets.end =
                    next.end_offset.saturating_sub(1).min(own_head.end_offset).max(offsets.end);
                break;
            }
            if head.header.height > own_head.head.header.height {
                offsets.end = own_head.end_offset;
                break;
            }
            let max_bytes = if is_after_tail { u64::MAX } else { byte_count };
            let expected = offsets.end + 1..=start_offset.saturating_add(max_bytes);
            let end_offset =
                ignore_damage(self.confirm_block_end(&head.header, &own_head))?.flatten();
            let Some(end_offset) = end_offset.filter(|it| expected.contains(it)) else {
                return Ok(None);
            };
            stored_heads.push(StoredHead { end_offset, head: head.clone() });
            offsets.end = end_offset;
        }
        let suspect_indexes = damage.certificate_indexes.clone();
        self.store_fetched_heads(offsets.clone(), &stored_heads, suspect_indexes, own_head)?;
        Ok(Some(offsets))
    }

    /// Returns the offset after the block with `header`, if the tables and the segments agree on it.
    fn confirm_block_end(&self, header: &Header, head: &StoredHead) -> io::Result<Option<u64>> {
        if *header == head.head.header {
            return Ok(Some(head.end_offset));
        }
        let offset = self.get_block_offset(header.height.next())?;
        Ok((read_header(&self.segments, offset)?.parent == header.compute_hash()).then_some(offset))
    }

    fn find_record_after(&self, offset: u64) -> io::Result<Option<(u64, StoredHead)>> {
        self.certificates.sparse_file.iter_from(offset + 1)?.next().transpose()
    }

    /// `heads` are those of the blocks at `offsets`, and `head` is the ledger's.
    fn store_fetched_heads(
        &self,
        offsets: Range<u64>,
        heads: &[StoredHead],
        suspect_indexes: Range<u64>,
        head: StoredHead,
    ) -> io::Result<()> {
        self.certificates.replace_heads(offsets, heads, suspect_indexes)?;
        if self.certificates.sparse_file.iter_from(head.end_offset)?.next().is_none() {
            self.certificates.unpin_head(head);
        }
        self.sync_head()
    }
}
