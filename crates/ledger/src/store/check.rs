//! Re-reading the stored ledger: before a Match or Ready (S1), and continuously (T3).
//!
//! Every file is opened by its path and read from the device, as a restarted machine would read it.
//! A unit (`unit.rs`) that fails is replaced by the same range of the peers, and the check goes on
//! from there.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use kiravale_types::{Digest, Header, Height, Position};
use parking_lot::Mutex;

use super::layout::{ignore_damage, new_damage_error};
use super::reader::LedgerReader;
use super::scan::ScanStart;
use super::shared::Shared;
use super::workers::Workers;
use crate::{Corruption, DamageLog, RangeHeader, ScanError, VerifiedHeader, VerifiedRange};

/// The segments that a worker takes before the calling thread repairs the damaged ones.
const SEGMENTS_PER_THREAD: usize = 4;
/// The full segments whose metadata one call of [`LedgerChecker::check_changes`] examines.
const WATCHED_SEGMENT_COUNT: u64 = 256;
const CERTIFICATES_PER_READ: u64 = 256;

/// Verifies and repairs a ledger on the calling thread. It does not block the writer.
pub struct LedgerChecker<Handler> {
    shared: Arc<Shared>,
    handler: Handler,
    /// The offsets of the last repair. Damage that continues there doubles the next one.
    last_repair: Range<u64>,
    read_bytes: u64,
    next_watched_index: u64,
    /// The retained bytes at the last call of [`LedgerChecker::check_changes`].
    retained_bytes: u64,
}

/// Paces a [`LedgerChecker`] and supplies its repairs. An error of either call ends the check.
pub trait CheckHandler: Send {
    /// Called after each few megabytes, on the thread that read them. While it waits, all do.
    fn handle_progress(&mut self, byte_count: u64) -> io::Result<()>;

    /// Returns the peers' range for `damage.offsets`. No certificate covers an offset, so f + 1
    /// peers must agree on that of the range's first block.
    fn fetch_range(&mut self, damage: &Damage) -> Result<VerifiedRange, ScanError>;

    /// Like [`CheckHandler::fetch_range`], without the entries. By default the check fails.
    fn fetch_header(&mut self, damage: &Damage) -> Result<Arc<VerifiedHeader>, ScanError> {
        Err(damage.corruption.clone().into())
    }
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
    /// Whether only a certificate is missing, which the source of its block lacked. No file was changed.
    pub is_placeholder: bool,
    /// The stored certificates that may be the damaged part.
    pub(super) certificate_indexes: Range<u64>,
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
    end_offset: u64,
    /// The number of signs of damage before the check.
    generation: u64,
}

/// Passes the progress to its function, and repairs nothing.
struct FailOnDamage<Function>(Function);

impl LedgerReader {
    /// Returns a checker of this ledger.
    pub fn create_checker<Handler>(&self, handler: Handler) -> LedgerChecker<Handler> {
        LedgerChecker {
            shared: self.0.clone(),
            handler,
            last_repair: 0..0,
            read_bytes: 0,
            next_watched_index: 0,
            retained_bytes: 0,
        }
    }

    /// Runs [`LedgerChecker::check_ledger`] on the whole ledger, and fails if it finds anything.
    pub fn check_ledger(&self) -> Result<CheckReport, ScanError> {
        let report = self.create_checker(FailOnDamage(|_| Ok(()))).check_ledger(None)?;
        Ok(report.ok_or_else(|| new_damage_error("a file was changed".to_owned()))?)
    }

    /// Returns the log that receives the findings.
    pub fn get_damage_log(&self) -> &DamageLog {
        &self.0.options.damage_log
    }

    /// Returns whether a read has failed, a file has been repaired or an index file has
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

    /// S1, on several threads: verifies every stored byte. A check that continues `previous` skips
    /// what that one has read, unless there has been a sign of damage since it began. It returns
    /// `None` if there is one during this check, such as a repair.
    pub fn check_ledger(
        &mut self,
        previous: Option<&CheckReport>,
    ) -> Result<Option<CheckReport>, ScanError> {
        let (shared, read_bytes) = (self.shared.clone(), self.read_bytes);
        shared.reopen_replaced_files()?;
        shared.watch_index_files()?;
        let generation = shared.integrity.get_generation();
        let (header, end_offset) = match &shared.state.read().head {
            Some(stored) => (stored.head.header, stored.end_offset),
            None => (Header::new_genesis(&shared.get_committee()), 0),
        };
        let previous = previous.filter(|previous| previous.generation == generation);
        let start_offset = previous.map_or(0, |previous| previous.end_offset);
        let (first_index, _) = shared.segments.split_offset(start_offset);
        self.check_changed_segments(0..start_offset.div_ceil(shared.segments.get_segment_bytes()))?;
        let indexes: Vec<_> = (first_index..shared.count_segments()).collect();
        let workers = Workers::spawn_for_check(indexes.len() as u64 / SEGMENTS_PER_THREAD as u64)?;
        self.check_files(start_offset, &indexes, &workers)?;
        let (height, head) = (header.height, header.compute_hash());
        let read_bytes = self.read_bytes - read_bytes;
        let report = CheckReport { height, head, read_bytes, end_offset, generation };
        Ok((shared.integrity.get_generation() == generation).then_some(report))
    }

    /// T3: verifies every stored byte. It starts at a random segment, so that restarts do not leave
    /// the same segments unread.
    pub fn scrub_ledger(&mut self) -> Result<(), ScanError> {
        let segment_count = self.shared.count_segments();
        let first_index = rand::random_range(0..segment_count.max(1));
        let indexes: Vec<_> = (first_index..segment_count).chain(0..first_index).collect();
        self.check_files(0, &indexes, &Workers::default())
    }

    /// T3: verifies the range of the last failed read, and the segments whose metadata shows a
    /// change. Each call examines the last segment, the index files and some other segments.
    ///
    /// It stops the ledger, and fails, if reopening would recover blocks that follow repaired damage.
    pub fn check_changes(&mut self) -> Result<(), ScanError> {
        self.shared.reopen_replaced_files()?;
        self.shared.watch_index_files()?;
        self.shared.watch_manifest()?;
        let retained_bytes = self.shared.count_retained_bytes();
        let is_stalled =
            std::mem::replace(&mut self.retained_bytes, retained_bytes) == retained_bytes;
        // Catch-up overwrites a short remainder sooner than a restart would recover it.
        if retained_bytes
            > if is_stalled { 0 } else { self.shared.options.checkpoint_interval_bytes }
        {
            self.shared.check_retained_blocks()?;
        }
        let Some(last_index) = self.shared.count_segments().checked_sub(1) else { return Ok(()) };
        let first_index = self.next_watched_index.min(last_index);
        let end_index = last_index.min(first_index + WATCHED_SEGMENT_COUNT);
        self.next_watched_index = if end_index == last_index { 0 } else { end_index };
        self.check_changed_segments((first_index..end_index).chain([last_index]))
    }

    fn check_changed_segments(
        &mut self,
        indexes: impl Iterator<Item = u64>,
    ) -> Result<(), ScanError> {
        for index in indexes {
            if let Some(offset) = self.shared.integrity.take_suspect_offset() {
                self.check_offsets(offset..offset.saturating_add(1))?;
            }
            if self.shared.segment_writer.has_foreign_change(index)? {
                self.check_segment(index, 0)?;
            }
        }
        Ok(())
    }

    /// Verifies what is stored for the blocks from `start_offset`, which lie in the segments at
    /// `indexes`. From offset 0 that includes the request index.
    fn check_files(
        &mut self,
        start_offset: u64,
        indexes: &[u64],
        workers: &Workers,
    ) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let generation = shared.integrity.get_generation();
        shared.restore_known_files()?;
        self.check_certificates(start_offset)?;
        self.check_segments(start_offset, indexes, workers)?;
        if start_offset == 0 {
            shared.verify_runs(|byte_count| {
                shared.check_usable().and_then(|()| self.handler.handle_progress(byte_count))
            })?;
            shared.integrity.complete_full_check(generation);
        }
        // The last sync may have copied an edit that has been reverted since.
        Ok(shared.run_sync(|synced| shared.update_manifest(synced))?)
    }

    fn check_certificates(&mut self, start_offset: u64) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let Range { mut start, end } = shared.certificates.find_indexes(start_offset)?;
        let record_bytes = shared.certificates.get_file().records.get_record_bytes() as u64;
        while start < end {
            let indexes = start..end.min(start + CERTIFICATES_PER_READ);
            let Some(invalid) = shared.certificates.find_invalid_records(indexes.clone())? else {
                self.handler.handle_progress((indexes.end - start) * record_bytes)?;
                start = indexes.end;
                continue;
            };
            let offset = invalid.offset.min(shared.get_byte_count() - 1);
            let damage = shared.describe_damage(offset, "a stored certificate is missing");
            start = invalid.indexes.end;
            self.repair_certificates(Damage {
                certificate_indexes: invalid.indexes,
                is_placeholder: invalid.is_placeholder,
                ..damage
            })?;
        }
        Ok(())
    }

    /// Each worker takes whole segments, and leaves the damaged ones to the calling thread.
    fn check_segments(
        &mut self,
        start_offset: u64,
        indexes: &[u64],
        workers: &Workers,
    ) -> Result<(), ScanError> {
        let reader = LedgerReader(self.shared.clone());
        for indexes in indexes.chunks(SEGMENTS_PER_THREAD * workers.get_thread_count()) {
            let handler = Mutex::new(&mut self.handler);
            let check_segment = |index| {
                let handler = FailOnDamage(|byte_count| handler.lock().handle_progress(byte_count));
                let mut checker = reader.create_checker(handler);
                let is_intact = workers.get_thread_count() > 1
                    && checker.check_segment(index, start_offset).is_ok();
                (index, is_intact.then_some(checker.read_bytes))
            };
            for (index, read_bytes) in workers.map_items(indexes.to_vec(), check_segment) {
                match read_bytes {
                    Some(read_bytes) => self.read_bytes += read_bytes,
                    None => self.check_segment(index, start_offset)?,
                }
            }
        }
        Ok(())
    }

    /// Verifies the part of segment `index` from `start_offset` of the stream.
    fn check_segment(&mut self, index: u64, start_offset: u64) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let segment_bytes = shared.segments.get_segment_bytes();
        let offsets = index * segment_bytes..(index + 1) * segment_bytes;
        if start_offset > offsets.start {
            return self.check_offsets(start_offset..offsets.end);
        }
        let fingerprint = shared.segment_writer.begin_check(index)?;
        let mut result = self.check_offsets(offsets.clone());
        if result.is_ok()
            && fingerprint.length > segment_bytes
            && offsets.end <= shared.get_byte_count()
        {
            let damage = shared.describe_damage(offsets.end - 1, "the segment file is too long");
            result = self.repair_damage(damage).map(drop);
        }
        result.inspect_err(|_| shared.segment_writer.abandon_check(index))
    }

    /// Verifies the blocks that overlap `offsets` and are not beyond the head.
    fn check_offsets(&mut self, offsets: Range<u64>) -> Result<(), ScanError> {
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
            start = match shared.verify_unit(start, &offsets, &head)? {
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

    /// Records `damage`, and extends its offsets if it continues the last repair.
    fn begin_repair(&self, damage: &mut Damage) {
        self.shared.integrity.request_full_check();
        if !damage.is_placeholder {
            self.shared.options.damage_log.record_positions(&damage.positions);
        }
        let (Range { start, end }, last) = (damage.offsets.clone(), &self.last_repair);
        let is_continued = (last.start..=last.end).contains(&start);
        let byte_count = (end - start).max(u64::from(is_continued) * 2 * (last.end - last.start));
        damage.offsets.end = start + byte_count.min(RangeHeader::MAX_REQUESTED_BYTES);
    }

    /// It fetches no entry if it can: the peers may have lost the same certificates, and their range
    /// then spans the whole gap.
    fn repair_certificates(&mut self, mut damage: Damage) -> Result<(), ScanError> {
        self.begin_repair(&mut damage);
        let range = self.handler.fetch_header(&damage)?;
        match self.shared.replace_certificates(&range, &damage)? {
            Some(offsets) => self.last_repair = offsets,
            None => _ = self.repair_damage(damage)?,
        }
        self.shared.integrity.request_full_check();
        Ok(())
    }

    /// Returns the end of the replaced range, from which the check goes on.
    fn repair_damage(&mut self, mut damage: Damage) -> Result<ScanStart, ScanError> {
        self.begin_repair(&mut damage);
        let range = self.handler.fetch_range(&damage)?;
        self.last_repair = range.get_offsets();
        self.shared.replace_range(&range, &damage)?;
        self.shared.integrity.request_full_check();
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
