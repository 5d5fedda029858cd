//! Re-reading the stored ledger: before a Match or Ready (S1), and continuously (T3).
//!
//! The unit of verification is the blocks from one boundary to a stored certificate. Its blocks,
//! its certificates and its records in the tables must all agree. A unit that fails is replaced
//! by the same range of the peers, and the check goes on from there.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kiravale_types::{Digest, Header, Height, Position};

use super::certificates::StoredHead;
use super::fingerprints::SegmentRecord;
use super::index::{IndexAudit, TableRecords};
use super::layout::ignore_damage;
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::shared::Shared;
use super::workers::Workers;
use crate::{Corruption, LedgerReader, RangeHeader, ScanError, VerifiedRange};

/// The length of a unit for each thread.
const UNIT_BYTES: u64 = 4 << 20;
/// The full segments whose metadata one call of [`LedgerChecker::check_changes`] examines.
const WATCHED_SEGMENT_COUNT: u64 = 256;

/// Verifies and repairs a ledger on the calling thread. It does not block the writer.
pub struct LedgerChecker<Handler> {
    shared: Arc<Shared>,
    handler: Handler,
    workers: Workers,
    /// The offsets of the last repair. Damage that continues there doubles the next one.
    last_repair: Range<u64>,
    repair_count: u64,
    read_bytes: u64,
    next_watched_index: u64,
}

/// Paces a [`LedgerChecker`] and supplies its repairs. An error of either call ends the check.
pub trait CheckHandler {
    /// Called after each few megabytes.
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()>;

    /// Returns the peers' range for `damage.offsets`. No certificate covers an offset, so f + 1
    /// peers must agree on that of the range's first block.
    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError>;
}

/// A part of the stored ledger that is not certified history.
#[derive(Debug, Clone)]
pub struct Damage {
    /// The bytes to fetch.
    pub offsets: Range<u64>,
    /// The entries in them, as far as the local files tell. It is not empty unless the ledger is.
    pub positions: Range<Position>,
    /// The failed check.
    pub corruption: Corruption,
    /// The stored certificate that did not meet its block. It may be the damaged part.
    pub(super) certificate_index: Option<u64>,
}

/// The result of a successful [`LedgerChecker::check_ledger`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct CheckReport {
    /// The height of the head when the check began.
    pub height: Height,
    /// The hash of that head.
    pub head: Digest,
    /// The length of the blocks that were re-read.
    pub read_bytes: u64,
}

/// Neither waits nor repairs.
struct FailOnDamage;

impl LedgerReader {
    /// Returns a checker of this ledger.
    pub fn create_checker<Handler>(&self, handler: Handler) -> LedgerChecker<Handler> {
        LedgerChecker {
            shared: self.0.clone(),
            handler,
            workers: Workers::default(),
            last_repair: 0..0,
            repair_count: 0,
            read_bytes: 0,
            next_watched_index: 0,
        }
    }

    /// Runs [`LedgerChecker::check_ledger`], and fails at the first damage.
    pub fn check_ledger(&self, is_full: bool) -> Result<CheckReport, ScanError> {
        Ok(self.create_checker(FailOnDamage).check_ledger(is_full)?.expect("nothing is repaired"))
    }

    /// Returns whether a read has failed, a range has been repaired or the request index has
    /// changed since the start of the last full check that passed.
    pub fn is_full_check_due(&self) -> bool {
        self.0.integrity.is_full_check_due()
    }
}

impl<Handler: CheckHandler> LedgerChecker<Handler> {
    /// Returns the handler.
    pub fn get_handler(&mut self) -> &mut Handler {
        &mut self.handler
    }

    /// S1, on several threads: verifies the segments whose size, inode or ctime changed since they
    /// last passed. With `is_full` it verifies every segment and the request index. It returns
    /// `None` after a repair, after which no segment counts as having passed.
    pub fn check_ledger(&mut self, is_full: bool) -> Result<Option<CheckReport>, ScanError> {
        let shared = self.shared.clone();
        shared.check_usable()?;
        shared.check_run_files()?;
        let header = shared.state.read().head.as_ref().map(|stored| stored.head.header);
        let header = header.unwrap_or_else(|| Header::new_genesis(&shared.committee));
        let mut indexes = Vec::new();
        for index in 0..shared.count_segments() {
            if is_full || !shared.segment_writer.is_verified(index)? {
                indexes.push(index);
            }
        }
        let is_whole = indexes.len() as u64 == shared.count_segments();
        let is_full = is_full || (is_whole && shared.integrity.is_full_check_due());
        self.workers = Workers::spawn(indexes.len() as u64 * shared.segments.get_segment_bytes())?;
        let (repair_count, read_bytes) = (self.repair_count, self.read_bytes);
        let result = if is_full { self.check_all(0) } else { self.check_segments(indexes, None) };
        self.workers = Workers::default();
        result?;
        let (height, head) = (header.height, header.compute_hash());
        let report = CheckReport { height, head, read_bytes: self.read_bytes - read_bytes };
        Ok((self.repair_count == repair_count).then_some(report))
    }

    /// T3: verifies every segment and the request index. It starts at a random segment, so that
    /// restarts do not leave the same segments unread.
    pub fn scrub_ledger(&mut self) -> Result<(), ScanError> {
        self.check_all(rand::random_range(0..self.shared.count_segments().max(1)))
    }

    /// T3: verifies the range of the last failed read, and the segments that another program has
    /// changed. Each call examines the last segment, the request index and some other segments.
    pub fn check_changes(&mut self) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        shared.check_usable()?;
        shared.check_run_files()?;
        let Some(last_index) = shared.count_segments().checked_sub(1) else { return Ok(()) };
        let first_index = self.next_watched_index.min(last_index);
        let end_index = last_index.min(first_index + WATCHED_SEGMENT_COUNT);
        self.next_watched_index = if end_index == last_index { 0 } else { end_index };
        for index in (first_index..end_index).chain([last_index]) {
            if let Some(offset) = shared.integrity.take_suspect_offset() {
                self.check_offsets(offset..offset.saturating_add(1), None, &mut None)?;
            }
            if shared.segment_writer.has_foreign_change(index)? {
                self.check_segments([index], None)?;
            }
        }
        Ok(())
    }

    fn check_all(&mut self, first_index: u64) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let (generation, repair_count) = (shared.integrity.get_generation(), self.repair_count);
        let mut audit = shared.start_index_audit();
        let indexes = (first_index..shared.count_segments()).chain(0..first_index);
        self.check_segments(indexes, Some(&mut audit))?;
        // The audit has also seen the blocks that were then replaced.
        if self.repair_count != repair_count {
            return Ok(());
        }
        let handle_progress = |byte_count| {
            shared.check_usable().and_then(|()| self.handler.handle_progress(byte_count))
        };
        shared.check_derived(audit.verify_runs(&shared.run_directory.hasher, handle_progress))?;
        shared.restore_checkpoint_file()?;
        Ok(shared.complete_full_check(generation)?)
    }

    fn check_segments(
        &mut self,
        indexes: impl IntoIterator<Item = u64>,
        mut audit: Option<&mut IndexAudit>,
    ) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let segment_bytes = shared.segments.get_segment_bytes();
        // A unit may end in a later segment, before that segment's fingerprint is taken. So the
        // next segment starts at the last boundary that precedes it.
        let mut previous: Option<(u64, ScanStart)> = None;
        for index in indexes {
            let fingerprint = shared.segment_writer.begin_check(index)?;
            let offsets = index * segment_bytes..(index + 1) * segment_bytes;
            let is_final = fingerprint.is_settled() && offsets.end <= shared.get_byte_count();
            let start = previous.take().filter(|(end, _)| *end == offsets.start).map(|it| it.1);
            let mut result = self.check_offsets(offsets.clone(), start, &mut audit);
            if result.is_ok() && fingerprint.length > segment_bytes {
                let reason = "the segment file is too long";
                let damage = shared.describe_damage(offsets.end - 1, reason);
                result = self.repair_damage(damage).map(|_| None);
            }
            let record = SegmentRecord { fingerprint, is_verified: is_final };
            let record = result.is_ok().then_some(record);
            shared.segment_writer.end_check(index, record)?;
            previous = result?.map(|start| (offsets.end, start));
        }
        Ok(())
    }

    /// Verifies the blocks that overlap `offsets` and are not beyond the head. `start`, if given,
    /// is a certified boundary before them. It returns the last such boundary for `offsets.end`.
    fn check_offsets(
        &mut self,
        offsets: Range<u64>,
        mut start: Option<ScanStart>,
        audit: &mut Option<&mut IndexAudit>,
    ) -> Result<Option<ScanStart>, ScanError> {
        let shared = self.shared.clone();
        let Some(head) = shared.state.read().head.clone() else { return Ok(None) };
        let offsets = offsets.start..offsets.end.min(head.end_offset);
        let mut resume_start = None;
        while let offset = start.as_ref().map_or(offsets.start, |start| start.offset)
            && offset < offsets.end
        {
            shared.check_usable()?;
            if start.is_none() {
                start = ignore_damage(shared.locate_block(offset, &head))?;
            }
            let Some(unit_start) = start.take() else {
                let damage = shared.describe_damage(offset, "the tables do not locate the block");
                start = Some(self.repair_damage(damage)?);
                continue;
            };
            let unit_bytes = UNIT_BYTES * self.workers.get_thread_count().pow(2) as u64;
            let first_offset = offset.max(offsets.start);
            let unit = first_offset..offsets.end.min(first_offset + unit_bytes);
            let unit = Unit { start: unit_start, offsets: unit, head: &head };
            match self.verify_unit(unit, offsets.end, &mut resume_start, audit)? {
                Ok(end) => {
                    self.read_bytes += end.offset - offset;
                    self.handler.handle_progress(end.offset - offset)?;
                    start = Some(end);
                }
                Err(damage) => start = Some(self.repair_damage(damage)?),
            }
        }
        Ok(resume_start)
    }

    /// Returns the end of the unit, or its first damage.
    fn verify_unit(
        &self,
        Unit { start, offsets, head }: Unit<'_>,
        resume_offset: u64,
        resume_start: &mut Option<ScanStart>,
        audit: &mut Option<&mut IndexAudit>,
    ) -> io::Result<Result<ScanStart, Damage>> {
        let Shared { segments, committee, tables, .. } = &*self.shared;
        let (heads, is_last_valid) = self.list_heads(start.offset, offsets.end, head)?;
        let valid_heads = &heads[..heads.len() - usize::from(!is_last_valid)];
        let end_offset = valid_heads.last().map_or(start.offset, |(_, stored)| stored.end_offset);
        let table_height = self.shared.state.read().get_table_header().height;
        let mut records = TableRecords::new(&start, 0);
        let mut cursor = HeadCursor::new(start.clone(), valid_heads.iter().map(|it| it.1.clone()));
        let workers = self.workers.clone();
        let mut scan = BlockScan::new(segments.clone(), committee, start, end_offset, workers);
        let mut boundary = cursor.certified.clone();
        let result = scan.try_for_each(|block| {
            let (block, block_offset) = (block?, cursor.get_offset());
            let is_certified = cursor.check_block(&block)?;
            if block.get_header().height <= table_height {
                records.append_block(&block);
            }
            // Each block counts once: in the segment in which it starts.
            if let Some(audit) = audit.as_mut().filter(|_| block_offset < resume_offset)
                && block_offset >= offsets.start
            {
                audit.add_block(&block);
            }
            if cursor.get_offset() <= resume_offset {
                *resume_start = Some(ScanStart::new_after(&block, cursor.get_offset()));
            }
            if is_certified {
                let next_records = TableRecords::new(&cursor.certified, block.entries.len());
                if !tables.contains_records(&std::mem::replace(&mut records, next_records))? {
                    let reason = "the tables do not match the blocks";
                    return Err(Corruption::new_after(&boundary.parent, 0, reason).into());
                }
                boundary = cursor.certified.clone();
            }
            Ok(())
        });
        let corruption = match result.and_then(|()| Ok(cursor.finish()?)) {
            Ok(()) if is_last_valid && boundary.offset > offsets.start => return Ok(Ok(boundary)),
            Ok(()) => Corruption::new_after(&boundary.parent, 0, "a stored certificate is invalid"),
            Err(ScanError::Corrupt(corruption)) => corruption,
            Err(ScanError::Io(error)) => return Err(error),
        };
        *resume_start = None;
        let is_pending = |(_, stored): &&(_, StoredHead)| stored.end_offset > boundary.offset;
        let (certificate_index, pending) = heads.iter().find(is_pending).unwrap_or(&heads[0]);
        let end_position = Position(pending.head.header.entry_count);
        Ok(Err(Damage {
            offsets: boundary.offset..cursor.get_offset().max(boundary.offset + 1),
            positions: clamp_positions(corruption.position..end_position, &head.head.header),
            corruption,
            certificate_index: *certificate_index,
        }))
    }

    /// Returns the certificates after `start_offset`, each with its record index, up to the first
    /// that reaches `end_offset` or is invalid, and whether that one is valid.
    fn list_heads(
        &self,
        start_offset: u64,
        end_offset: u64,
        head: &StoredHead,
    ) -> io::Result<(Vec<IndexedHead>, bool)> {
        let mut heads = Vec::new();
        for stored in self.shared.certificates.sparse_file.iter_from(start_offset + 1)? {
            let (index, stored) = stored?;
            if stored.end_offset >= head.end_offset {
                break;
            }
            let is_last = stored.end_offset >= end_offset;
            heads.push((Some(index), stored));
            if is_last {
                break;
            }
        }
        let committee = &self.shared.committee;
        let is_valid = |(_, stored): &IndexedHead| stored.is_valid(committee);
        let results = self.workers.map_items(heads.iter().collect(), is_valid);
        if let Some(index) = results.iter().position(|is_valid| !is_valid) {
            heads.truncate(index + 1);
            return Ok((heads, false));
        }
        if heads.last().is_none_or(|(_, stored)| stored.end_offset < end_offset) {
            heads.push((None, head.clone()));
        }
        Ok((heads, true))
    }

    /// Returns the end of the replaced range, from which the check goes on.
    fn repair_damage(&mut self, mut damage: Damage) -> Result<ScanStart, ScanError> {
        self.shared.request_full_check();
        self.repair_count += 1;
        let (Range { start, end }, last) = (damage.offsets.clone(), &self.last_repair);
        let is_continued = (last.start..=last.end).contains(&start);
        let byte_count = (end - start).max(u64::from(is_continued) * 2 * (last.end - last.start));
        damage.offsets.end = start + byte_count.min(RangeHeader::MAX_REQUESTED_BYTES);
        let range = self.handler.fetch_range(&damage)?;
        self.last_repair = range.get_offsets();
        self.shared.replace_range(&range, &damage)?;
        self.shared.request_full_check();
        Ok(range.end)
    }
}

/// A certificate with its index in the sparse file, or with `None` the head.
type IndexedHead = (Option<u64>, StoredHead);

struct Unit<'a> {
    start: ScanStart,
    /// The bytes that the unit must cover.
    offsets: Range<u64>,
    head: &'a StoredHead,
}

impl Shared {
    /// Describes damage at `offset` whose blocks are unknown, with an estimated position.
    fn describe_damage(&self, offset: u64, reason: &str) -> Damage {
        let head = self.state.read().head.clone().expect("a ledger with a block has a head");
        let (header, fraction) = (head.head.header, offset as f64 / head.end_offset as f64);
        let position = Position((header.entry_count as f64 * fraction) as u64);
        let height = Height((header.height.0 as f64 * fraction) as u64 + 1);
        Damage {
            offsets: offset..offset + 1,
            positions: clamp_positions(position..position, &header),
            corruption: Corruption { height, position, reason: reason.to_owned() },
            certificate_index: None,
        }
    }
}

impl CheckHandler for FailOnDamage {
    fn handle_progress(&mut self, _: u64) -> io::Result<()> {
        Ok(())
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        Err(damage.corruption.clone().into())
    }
}

/// Returns the nearest range that has at least one of the entries that `head` covers.
fn clamp_positions(positions: Range<Position>, head: &Header) -> Range<Position> {
    let start = positions.start.0.min(head.entry_count.saturating_sub(1));
    Position(start)..Position(positions.end.0.max(start + 1).min(head.entry_count))
}
