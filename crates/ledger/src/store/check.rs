//! Re-reading the stored ledger: before a Match or Ready (S1), and continuously (T3).
//!
//! Every file is opened by its path and read from the device, as a restarted machine would read it.
//! A unit (`unit.rs`) that fails is replaced by the same range of the peers, and the check goes on
//! from there.

use std::cmp::Reverse;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use kiravale_types::{Digest, Header, Height, Position, Timestamp};
use parking_lot::Mutex;

use super::layout::{ignore_damage, new_damage_error};
use super::reader::LedgerReader;
use super::scan::ScanStart;
use super::shared::Shared;
use super::verification::{ListedFile, StoredFile};
use super::workers::Workers;
use crate::{
    Corruption, DamageLog, RangeHeader, ScanError, TradeIndex, VerifiedHeader, VerifiedRange,
};

/// The files that a worker takes before the calling thread repairs the damaged ones.
const FILES_PER_THREAD: usize = 4;
/// The full segments whose metadata one call of [`LedgerChecker::check_changes`] examines.
const WATCHED_SEGMENT_COUNT: u64 = 256;
const CERTIFICATES_PER_READ: u64 = 256;

/// Verifies and repairs a ledger on the calling thread. It does not block the writer.
pub struct LedgerChecker<Handler> {
    shared: Arc<Shared>,
    handler: Handler,
    trade_index: Option<Arc<TradeIndex>>,
    /// The offsets of the last repair. Damage that continues there doubles the next one.
    last_repair: Range<u64>,
    read_bytes: u64,
    next_watched_index: u64,
    /// The retained bytes at the last call of [`LedgerChecker::check_changes`].
    retained_bytes: u64,
}

/// Paces a [`LedgerChecker`] and supplies its repairs. An error of either call ends the check.
pub trait CheckHandler: Send {
    /// Called before a scrub pass, with about the sum of the progress that it will report.
    fn handle_pass_start(&mut self, _byte_count: u64) {}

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
    /// The numbers of requests for a full check, and of findings, when the check began.
    sign_counts: (u64, u64),
}

/// Passes the progress to its function, and repairs nothing.
struct FailOnDamage<Function>(Function);

impl LedgerReader {
    /// Returns a checker of this ledger.
    pub fn create_checker<Handler>(&self, handler: Handler) -> LedgerChecker<Handler> {
        LedgerChecker {
            shared: self.0.clone(),
            handler,
            trade_index: None,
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

    /// Makes the checks cover `trade_index` too, and empty it if it is damaged.
    pub fn with_trade_index(self, trade_index: Arc<TradeIndex>) -> Self {
        Self { trade_index: Some(trade_index), ..self }
    }

    /// S1, on several threads: verifies every stored byte. A check that continues `previous` skips
    /// what that one has covered, unless there has been a sign of damage since it began. It returns
    /// `None` if there is one during this check, such as a repair.
    pub fn check_ledger(
        &mut self,
        previous: Option<&CheckReport>,
    ) -> Result<Option<CheckReport>, ScanError> {
        let (shared, read_bytes) = (self.shared.clone(), self.read_bytes);
        shared.reopen_replaced_files()?;
        shared.watch_index_files()?;
        let count_signs =
            || (shared.integrity.get_generation(), shared.options.damage_log.get_finding_count());
        let sign_counts = count_signs();
        let (header, end_offset) = match &shared.state.read().head {
            Some(stored) => (stored.head.header, stored.end_offset),
            None => (Header::new_genesis(&shared.get_committee()), 0),
        };
        let previous = previous.filter(|previous| previous.sign_counts == sign_counts);
        let start_offset = previous.map_or(0, |previous| previous.end_offset);
        self.check_changed_segments(0..start_offset.div_ceil(shared.segments.get_segment_bytes()))?;
        let files = match start_offset {
            0 => self.list_files_by_length()?,
            _ => {
                let indexes = shared.segments.split_offset(start_offset).0..shared.count_segments();
                indexes.map(StoredFile::Segment).chain([StoredFile::Certificates]).collect()
            }
        };
        let workers = Workers::spawn_for_check((files.len() / FILES_PER_THREAD) as u64)?;
        self.check_files(files, start_offset, &workers)?;
        if start_offset == 0 {
            shared.integrity.complete_full_check(sign_counts.0);
        }
        let (height, head) = (header.height, header.compute_hash());
        let read_bytes = self.read_bytes - read_bytes;
        let report = CheckReport { height, head, read_bytes, end_offset, sign_counts };
        Ok((count_signs() == sign_counts).then_some(report))
    }

    /// T3: verifies every stored byte, the least recently verified first.
    pub fn scrub_ledger(&mut self) -> Result<(), ScanError> {
        let generation = self.shared.integrity.get_generation();
        let files = self.list_files()?;
        let byte_count = files.iter().fold(0, |sum, file| file.byte_count.saturating_add(sum));
        self.handler.handle_pass_start(byte_count);
        let files = files.into_iter().map(|listed| listed.file).collect();
        self.check_files(files, 0, &Workers::default())?;
        self.shared.integrity.complete_full_check(generation);
        Ok(())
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

    fn list_files(&self) -> io::Result<Vec<ListedFile>> {
        let mut runs = self.shared.list_index_runs();
        let damage_log = &self.shared.options.damage_log;
        runs.extend(self.trade_index.iter().flat_map(|index| index.list_runs(damage_log)));
        self.shared.list_stored_files(runs)
    }

    /// Returns every file. The longest runs come first, so that the workers end together.
    fn list_files_by_length(&self) -> io::Result<Vec<StoredFile>> {
        let mut listed_files = self.list_files()?;
        // Repairs of consecutive segments grow, so those keep their order.
        listed_files.sort_by_key(|listed| match listed.file {
            StoredFile::Segment(index) => (Reverse(0), index),
            _ => (Reverse(listed.byte_count), 0),
        });
        Ok(listed_files.into_iter().map(|listed| listed.file).collect())
    }

    /// Verifies the files whose content is in memory, and `files` from `start_offset` of the stream.
    /// Each worker takes whole files, and leaves the damaged ones to the calling thread.
    fn check_files(
        &mut self,
        mut files: Vec<StoredFile>,
        start_offset: u64,
        workers: &Workers,
    ) -> Result<(), ScanError> {
        let (shared, reader) = (self.shared.clone(), LedgerReader(self.shared.clone()));
        shared.restore_known_files()?;
        // The check of a segment relies on the order of the certificates.
        for file in files.extract_if(.., |file| matches!(file, StoredFile::Certificates)) {
            self.check_file(&file, start_offset)?;
        }
        for files in files.chunks(FILES_PER_THREAD * workers.get_thread_count()) {
            let handler = Mutex::new(&mut self.handler);
            let check_file = |file| {
                let handler = FailOnDamage(|byte_count| handler.lock().handle_progress(byte_count));
                let mut checker = reader.create_checker(handler);
                let is_intact = workers.get_thread_count() > 1
                    && checker.check_file(file, start_offset).is_ok();
                (file, is_intact.then_some(checker.read_bytes))
            };
            for (file, read_bytes) in workers.map_items(files.iter().collect(), check_file) {
                match read_bytes {
                    Some(read_bytes) => self.read_bytes += read_bytes,
                    None => self.check_file(file, start_offset)?,
                }
            }
        }
        // The last sync may have copied an edit that has been reverted since.
        Ok(shared.run_sync(|synced| shared.update_manifest(synced))?)
    }

    fn check_file(&mut self, file: &StoredFile, start_offset: u64) -> Result<(), ScanError> {
        match file {
            StoredFile::Certificates => self.check_certificates(start_offset),
            StoredFile::Segment(index) => self.check_segment(*index, start_offset),
            StoredFile::Run(run) => {
                let Self { shared, handler, .. } = self;
                let (start, fingerprints) =
                    (Timestamp::read_system_clock(), run.read_fingerprints()?);
                (run.verify_files)(&mut |byte_count| {
                    shared.check_usable().and_then(|()| handler.handle_progress(byte_count))
                })?;
                shared.record_verification(file, start, fingerprints);
                Ok(())
            }
        }
    }

    fn check_certificates(&mut self, start_offset: u64) -> Result<(), ScanError> {
        let shared = self.shared.clone();
        let started_at = Timestamp::read_system_clock();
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
        if start_offset == 0 {
            shared.record_verification(&StoredFile::Certificates, started_at, Vec::new());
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
        let started_at = Timestamp::read_system_clock();
        // Table records that are written later would be unverified.
        let has_table_records = offsets.end <= shared.state.read().get_table_end_offset();
        let fingerprint = shared.segment_writer.begin_check(index)?;
        let mut result = self.check_offsets(offsets.clone());
        if result.is_ok()
            && fingerprint.length > segment_bytes
            && offsets.end <= shared.get_byte_count()
        {
            let damage = shared.describe_damage(offsets.end - 1, "the segment file is too long");
            result = self.repair_damage(damage).map(drop);
        }
        result.inspect_err(|_| shared.segment_writer.abandon_check(index))?;
        if has_table_records {
            shared.record_verification(&StoredFile::Segment(index), started_at, vec![fingerprint]);
        }
        Ok(())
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
