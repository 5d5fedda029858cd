//! Re-reading the stored ledger: before a Match or Ready (S1), and continuously (T3).
//!
//! A unit (`unit.rs`) that fails is replaced by the same range of the peers, and the check goes on
//! from there.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kiravale_types::{Digest, Header, Height, Position};
use parking_lot::Mutex;

use super::fingerprints::SegmentRecord;
use super::index::{IndexAudit, KeySum};
use super::layout::ignore_damage;
use super::reader::LedgerReader;
use super::scan::ScanStart;
use super::segments::Segments;
use super::shared::Shared;
use super::workers::Workers;
use crate::{Corruption, RangeHeader, ScanError, VerifiedRange};

/// The segments that a worker takes before the calling thread repairs the damaged ones.
const SEGMENTS_PER_THREAD: usize = 4;
/// The full segments whose metadata one call of [`LedgerChecker::check_changes`] examines.
const WATCHED_SEGMENT_COUNT: u64 = 256;

/// Verifies and repairs a ledger on the calling thread. It does not block the writer.
pub struct LedgerChecker<Handler> {
    shared: Arc<Shared>,
    handler: Handler,
    segments: Segments,
    /// The offsets of the last repair. Damage that continues there doubles the next one.
    last_repair: Range<u64>,
    repair_count: u64,
    read_bytes: u64,
    next_watched_index: u64,
}

/// Paces a [`LedgerChecker`] and supplies its repairs. An error of either call ends the check.
pub trait CheckHandler: Send {
    /// Called after each few megabytes, on the thread that read them. While it waits, all do.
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

/// Passes the progress to its function, and repairs nothing.
struct FailOnDamage<Function>(Function);

impl LedgerReader {
    /// Returns a checker of this ledger.
    pub fn create_checker<Handler>(&self, handler: Handler) -> LedgerChecker<Handler> {
        LedgerChecker {
            shared: self.0.clone(),
            handler,
            segments: self.0.segments.clone(),
            last_repair: 0..0,
            repair_count: 0,
            read_bytes: 0,
            next_watched_index: 0,
        }
    }

    /// Runs [`LedgerChecker::check_ledger`], and fails at the first damage.
    pub fn check_ledger(&self, is_full: bool) -> Result<CheckReport, ScanError> {
        let report = self.create_checker(FailOnDamage(|_| Ok(()))).check_ledger(is_full)?;
        Ok(report.expect("nothing is repaired"))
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
        let workers = Workers::spawn(indexes.len() as u64 / SEGMENTS_PER_THREAD as u64)?;
        let (repair_count, read_bytes) = (self.repair_count, self.read_bytes);
        match is_full {
            true => self.check_all(0, &workers)?,
            false => self.check_segments(&indexes, None, &workers)?,
        }
        let (height, head) = (header.height, header.compute_hash());
        let report = CheckReport { height, head, read_bytes: self.read_bytes - read_bytes };
        Ok((self.repair_count == repair_count).then_some(report))
    }

    /// T3: verifies every segment and the request index. It starts at a random segment, so that
    /// restarts do not leave the same segments unread.
    pub fn scrub_ledger(&mut self) -> Result<(), ScanError> {
        let segment_count = self.shared.count_segments();
        let first_index = rand::random_range(0..segment_count.max(1));
        self.check_all(first_index, &Workers::default())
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
                self.check_offsets(offset..offset.saturating_add(1), &mut None)?;
            }
            if shared.segment_writer.has_foreign_change(index)? {
                self.check_segment(index, &mut None)?;
            }
        }
        Ok(())
    }

    fn check_all(&mut self, first_index: u64, workers: &Workers) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let (generation, repair_count) = (shared.integrity.get_generation(), self.repair_count);
        let mut audit = shared.start_index_audit();
        let indexes: Vec<_> =
            (first_index..shared.count_segments()).chain(0..first_index).collect();
        self.check_segments(&indexes, Some(&mut audit), workers)?;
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

    /// Each worker takes whole segments, and leaves the damaged ones to the calling thread.
    fn check_segments(
        &mut self,
        indexes: &[u64],
        mut audit: Option<&mut IndexAudit>,
        workers: &Workers,
    ) -> Result<(), ScanError> {
        let reader = LedgerReader(self.shared.clone());
        for indexes in indexes.chunks(SEGMENTS_PER_THREAD * workers.get_thread_count()) {
            let empty_sum = audit.as_ref().map(|audit| audit.create_sum());
            let handler = Mutex::new(&mut self.handler);
            let check_segment = |index| {
                let handler = FailOnDamage(|byte_count| handler.lock().handle_progress(byte_count));
                let (mut checker, mut sum) = (reader.create_checker(handler), empty_sum);
                checker.segments = checker.segments.with_read_ahead();
                let is_intact = workers.get_thread_count() > 1
                    && checker.check_segment(index, &mut sum).is_ok();
                (index, is_intact.then_some((checker.read_bytes, sum)))
            };
            for (index, result) in workers.map_items(indexes.to_vec(), check_segment) {
                let (read_bytes, mut sum) = result.unwrap_or((0, empty_sum));
                if result.is_none() {
                    self.check_segment(index, &mut sum)?;
                }
                audit.iter_mut().zip(sum).for_each(|(audit, sum)| audit.add_sum(sum));
                self.read_bytes += read_bytes;
            }
        }
        Ok(())
    }

    fn check_segment(&mut self, index: u64, sum: &mut Option<KeySum>) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let segment_bytes = shared.segments.get_segment_bytes();
        let offsets = index * segment_bytes..(index + 1) * segment_bytes;
        let fingerprint = shared.segment_writer.begin_check(index)?;
        let is_final = fingerprint.is_settled() && offsets.end <= shared.get_byte_count();
        let mut result = self.check_offsets(offsets.clone(), sum);
        if result.is_ok() && fingerprint.length > segment_bytes {
            let damage = shared.describe_damage(offsets.end - 1, "the segment file is too long");
            result = self.repair_damage(damage).map(drop);
        }
        let record = result.is_ok().then_some(SegmentRecord { fingerprint, is_verified: is_final });
        shared.segment_writer.end_check(index, record)?;
        result
    }

    /// Verifies the blocks that overlap `offsets` and are not beyond the head, and adds those that
    /// start there to `sum`.
    fn check_offsets(
        &mut self,
        offsets: Range<u64>,
        sum: &mut Option<KeySum>,
    ) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let head = shared.state.read().head.clone();
        let Some(head) = head.filter(|head| offsets.start < head.end_offset) else { return Ok(()) };
        let offsets = offsets.start..offsets.end.min(head.end_offset);
        let mut start = match ignore_damage(shared.locate_block(offsets.start, &head))? {
            Some(start) => start,
            None => {
                let reason = "the tables do not locate the block";
                self.repair_damage(shared.describe_damage(offsets.start, reason))?
            }
        };
        while start.offset < offsets.end {
            shared.check_usable()?;
            let offset = start.offset;
            start = match shared.verify_unit(self.segments.clone(), start, &offsets, &head, sum)? {
                Ok(end) => {
                    self.read_bytes += end.offset - offset;
                    self.handler.handle_progress(end.offset - offset)?;
                    end
                }
                Err(damage) => self.repair_damage(damage)?,
            };
        }
        Ok(())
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

impl<Function: Fn(u64) -> io::Result<()> + Send> CheckHandler for FailOnDamage<Function> {
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()> {
        self.0(byte_count)
    }

    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError> {
        Err(damage.corruption.clone().into())
    }
}
