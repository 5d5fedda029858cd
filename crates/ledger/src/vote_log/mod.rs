//! The vote log (D1): numbered append-only files of opaque records.
//!
//! A new file overwrites a pruned one, which spares the allocation of pages and disk blocks. The old
//! records have another marker, so recovery takes them for a torn tail.

mod authentication;
mod check;
mod format;
mod parity;
mod reader;
mod sector_reader;
mod vote_tracker;
mod writer;

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use authentication::{Tag, TagChain};
use bytes::Bytes;
pub use check::{LogCheck, LogChecker};
use format::{FILE_HEADER_BYTES, FileHeader, ParsedFile, SYNC_MARK_BYTES, SyncMark, VERSION};
use parity::LastGroup;
use reader::FileRecords;
use sector_reader::SectorReader;
use vote_tracker::VoteFilter;
pub use vote_tracker::VoteTracker;
use writer::{FileWriter, compute_initial_length};

use crate::file_system::ignore_not_found;
use crate::{AppendFile, Disk, FileSystem, StorageKey};

/// Holds the [`SyncMark`] of the last sync. It is synced after the log and before a vote is sent, because
/// nothing that the same fsync covers can tell a torn group from a synced one that has gone bad.
pub(crate) const SYNC_MARK_FILE: &str = "sync-mark";
/// The last pruned file, until a rotation reuses it.
const SPARE_FILE: &str = "spare.tmp";
/// Recovery reads the unused part of a reused file too.
const MAX_REUSED_BYTES: u64 = 96 << 20;

/// A write-ahead log. After a failed write or fsync every further call fails (D1); a new
/// [`VoteLog::open`] recovers it.
pub struct VoteLog<F: FileSystem = Disk> {
    directory: LogDirectory<F>,
    key: StorageKey,
    /// The sequence number of the newest file, or 0.
    sequence: u64,
    /// `None` while the log is lost.
    writer: Option<FileWriter<F::File>>,
    sync_mark_file: Option<F::File>,
    is_poisoned: bool,
    was_damaged: bool,
    tracker: VoteTracker,
    /// `None` once it has accepted an appended record.
    first_vote_filter: Option<VoteFilter>,
}

/// What [`VoteLog::open`] found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Recovery {
    /// The records of all files in order, each with its parts concatenated. All are durable.
    Records(Vec<Bytes>),
    /// The log is missing, corrupt or not authentic (D4), for this reason. It refuses appends
    /// until [`VoteLog::rotate`] starts a new one and renames the old files to `*.damaged`.
    Lost(String),
}

/// A log that was read without its key, so anybody may have written it.
pub struct UnauthenticatedLog {
    /// The records of all files in order.
    pub records: Vec<Bytes>,
    /// The highest format version of its files. Version 1 has no MACs.
    pub version: u8,
}

/// Deletes the files that precede one rotation. It may run on another thread.
pub struct LogPruner<F: FileSystem = Disk> {
    directory: LogDirectory<F>,
    first_kept_sequence: u64,
}

type RecoveredFile<S> = ParsedFile<FileRecords<S>>;

#[derive(Clone)]
struct LogDirectory<F> {
    file_system: F,
    path: PathBuf,
}

impl<F: FileSystem> VoteLog<F> {
    /// Durably creates an empty log, for `init` (D4). It fails if `directory` holds a log.
    pub fn create(file_system: F, directory: &Path, key: &StorageKey) -> io::Result<Self> {
        let mut log = Self::new_lost(file_system, directory, key)?;
        if log.sequence != 0 {
            let message = format!("{} already holds a vote log", directory.display());
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
        }
        log.rotate::<[Bytes; 0]>([])?;
        Ok(log)
    }

    /// Recovers the log that `key` authenticates: it truncates a torn tail and syncs what it keeps.
    pub fn open(
        file_system: F,
        directory: &Path,
        key: &StorageKey,
    ) -> io::Result<(Self, Recovery)> {
        Self::open_with_filter(file_system, directory, key, || |_: &Bytes| true)
    }

    /// Like [`VoteLog::open`], but it holds in memory only the records that a filter accepts. Each
    /// file gets a new filter, which sees its records in order and before they are authenticated.
    pub fn open_with_filter<S: FnMut(&Bytes) -> bool>(
        file_system: F,
        directory: &Path,
        key: &StorageKey,
        create_filter: impl Fn() -> S,
    ) -> io::Result<(Self, Recovery)> {
        let mut log = Self::new_lost(file_system, directory, key)?;
        let files = log.directory.read_files(key, create_filter)?;
        let is_foreign = files.as_ref().is_ok_and(|files| !has_authentic_record(files));
        let (last_tag, files) =
            match files.and_then(|it| Ok((log.directory.authenticate_files(&it)?, it))) {
                Ok(result) => result,
                Err(reason) => {
                    log.was_damaged = log.sequence != 0 && !is_foreign;
                    return Ok((log, Recovery::Lost(reason)));
                }
            };
        // A file's name must be durable before its predecessor says that it exists.
        log.directory.sync_names()?;
        log.directory.rename_damaged_files(files[0].header.sequence)?;
        for file in files.iter().filter(|file| !file.has_successor) {
            let ParsedFile { header, length, last_group, .. } = file;
            let path = log.directory.get_path(header.sequence);
            let file = log.directory.file_system.open_file(&path, *length)?;
            if let Some((offset, sector)) = &last_group.restored_sector
                && offset + sector.len() as u64 <= *length
            {
                tracing::warn!(?path, offset, "restoring a sector of the vote log from its parity");
                file.overwrite_bytes(*offset, sector)?;
            }
            // The truncation must be durable before new records replace the torn ones.
            file.sync_data()?;
            let mut writer = FileWriter::new(file, key, header, *length, last_tag);
            if header.sequence == log.sequence {
                if last_group.has_lost_mark {
                    log.store_sync_mark(SyncMark {
                        marker: header.marker,
                        synced_length: *length,
                        is_exact: true,
                    })?;
                }
                writer.resume_file(last_group.number)?;
                log.writer = Some(writer);
            } else {
                writer.end_file()?;
            }
        }
        log.sync()?;
        Ok((log, Recovery::Records(collect_records(files))))
    }

    /// Returns whether `directory` holds an intact log with MACs, of which `key` verifies none. It
    /// changes no file.
    pub fn has_other_key(file_system: F, directory: &Path, key: &StorageKey) -> io::Result<bool> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        Ok(directory.read_files(key, || |_: &Bytes| false)?.is_ok_and(|files| {
            files.iter().all(|file| file.header.version > 1) && !has_authentic_record(&files)
        }))
    }

    /// Returns whether `key` authenticates an intact log in `directory`. It changes no file.
    pub fn has_key(file_system: F, directory: &Path, key: &StorageKey) -> io::Result<bool> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        let files = directory.read_files(key, || |_: &Bytes| false)?;
        Ok(files.and_then(|files| directory.authenticate_files(&files)).is_ok())
    }

    /// Fails if this process may not read the newest file in `directory`, or if that has a later
    /// version. It changes no file, and leaves any other failure to [`VoteLog::open`].
    pub fn check_access(file_system: F, directory: &Path) -> io::Result<()> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        let read_header = || {
            let Some(sequence) = directory.list_sequences()?.pop() else { return Ok(None) };
            let (path, offsets) = (directory.get_path(sequence), 0..FILE_HEADER_BYTES as u64);
            FileHeader::decode(&directory.file_system.read_prefix(&path, offsets)?)
        };
        let kinds = [ErrorKind::PermissionDenied, ErrorKind::Unsupported];
        read_header().err().filter(|error| kinds.contains(&error.kind())).map_or(Ok(()), Err)
    }

    /// Appends one record, the concatenation of `parts`. It may stay in memory until
    /// [`VoteLog::flush`] or [`VoteLog::sync`].
    pub fn append(&mut self, parts: impl AsRef<[Bytes]>) -> io::Result<()> {
        self.first_vote_filter.take_if(|is_vote| is_vote(parts.as_ref()));
        self.run_or_poison(|log| match &mut log.writer {
            Some(writer) => writer.append_record(parts.as_ref()),
            None => Err(io::Error::other("cannot append to a lost vote log before its rotation")),
        })
    }

    /// Writes the appended records without making them durable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.run_or_poison(|log| log.writer.as_mut().map_or(Ok(()), FileWriter::write_buffer))
    }

    /// Makes every appended record durable, and then the mark that says so.
    pub fn sync(&mut self) -> io::Result<()> {
        self.run_or_poison(|log| {
            let Some(writer) = &mut log.writer else { return Ok(()) };
            writer.sync_file()?;
            let mark = writer.get_sync_mark();
            log.store_sync_mark(mark)?;
            log.update_tracker();
            Ok(())
        })
    }

    /// Syncs the log, then atomically and durably starts a new file with `records`. This also
    /// replaces a lost log. Recovery replays the older files until the returned pruner has run.
    pub fn rotate<R: AsRef<[Bytes]>>(
        &mut self,
        records: impl IntoIterator<Item = R>,
    ) -> io::Result<LogPruner<F>> {
        self.sync()?;
        let records: Vec<R> = records.into_iter().collect();
        self.run_or_poison(|log| match log.start_file(&records)? {
            Some(previous) => previous.end_file(),
            None => log.directory.rename_damaged_files(log.sequence),
        })?;
        self.update_tracker();
        Ok(self.create_pruner())
    }

    /// Atomically and durably replaces the log with one of `records` that `key` authenticates.
    pub fn rewrite_records(&mut self, key: &StorageKey, records: Vec<Bytes>) -> io::Result<()> {
        self.rotate_with_key(key, records.as_chunks::<1>().0)?.prune()
    }

    /// Like [`VoteLog::rotate`], but `key` authenticates the new file, so recovery replays no older one.
    pub fn rotate_with_key(
        &mut self,
        key: &StorageKey,
        records: &[impl AsRef<[Bytes]>],
    ) -> io::Result<LogPruner<F>> {
        self.sync()?;
        (self.key, self.writer) = (key.clone(), None);
        self.run_or_poison(|log| log.start_file(records).map(drop))?;
        self.update_tracker();
        Ok(self.create_pruner())
    }

    /// Treats the log as [`Recovery::Lost`], for a caller that cannot decode a recovered record.
    pub fn mark_lost(&mut self) {
        self.writer = None;
    }

    /// Returns whether [`VoteLog::open`] found damaged files, as opposed to none, or to those of
    /// another key or version.
    pub fn was_damaged(&self) -> bool {
        self.was_damaged
    }

    /// Returns the length of the newest file, from which the caller decides when to rotate.
    pub fn get_file_bytes(&self) -> u64 {
        self.writer.as_ref().map_or(0, FileWriter::get_length)
    }

    /// Returns whether the newest file has an earlier format, which the next rotation replaces.
    pub fn has_outdated_format(&self) -> bool {
        self.writer.as_ref().is_some_and(|writer| !writer.has_parity())
    }

    fn new_lost(file_system: F, directory: &Path, key: &StorageKey) -> io::Result<Self> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        let sequence = directory.list_sequences()?.pop().unwrap_or(0);
        Ok(Self {
            directory,
            key: key.clone(),
            sequence,
            writer: None,
            sync_mark_file: None,
            is_poisoned: false,
            was_damaged: false,
            tracker: VoteTracker::default(),
            first_vote_filter: None,
        })
    }

    /// Atomically creates the next file, and returns the writer of the previous one.
    fn start_file(
        &mut self,
        records: &[impl AsRef<[Bytes]>],
    ) -> io::Result<Option<FileWriter<F::File>>> {
        let LogDirectory { file_system, path } = &self.directory;
        if self.writer.is_none() {
            file_system.create_directory(path)?;
        }
        self.sequence += 1;
        let header = FileHeader {
            version: VERSION,
            sequence: self.sequence,
            marker: rand::random(),
            initial_length: compute_initial_length(records),
            previous_length: self.get_file_bytes(),
        };
        let temporary_path = path.join("next.tmp");
        let rename = file_system.rename_file(&path.join(SPARE_FILE), &temporary_path);
        // The spare file's old name must be durably removed before its content changes.
        ignore_not_found(rename.and_then(|()| self.directory.sync_names()))?;
        let file = file_system.overwrite_file(&temporary_path, MAX_REUSED_BYTES)?;
        let last_tag = self.writer.as_ref().map(|writer| writer.last_tag).unwrap_or_default();
        let mut writer = FileWriter::new(file, &self.key, &header, 0, last_tag);
        writer.initialize_file(records)?;
        file_system.rename_file(&temporary_path, &self.directory.get_path(self.sequence))?;
        self.directory.sync_names()?;
        Ok(self.writer.replace(writer))
    }

    fn store_sync_mark(&mut self, mark: SyncMark) -> io::Result<()> {
        let file = match &mut self.sync_mark_file {
            Some(file) => file,
            absent => absent.insert(self.directory.open_sync_mark()?),
        };
        file.overwrite_start(&mark.encode())?;
        file.sync_data()
    }

    fn create_pruner(&self) -> LogPruner<F> {
        LogPruner { directory: self.directory.clone(), first_kept_sequence: self.sequence }
    }

    fn run_or_poison(&mut self, run: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.is_poisoned {
            return Err(io::Error::other("vote log is unusable after a failed write or fsync"));
        }
        run(self).inspect_err(|_| self.is_poisoned = true)
    }
}

impl UnauthenticatedLog {
    /// Reads the log in `directory`, and changes nothing. The inner error says why it is lost.
    pub fn read(
        file_system: impl FileSystem,
        directory: &Path,
    ) -> io::Result<Result<Self, String>> {
        Self::read_with_filter(file_system, directory, |_| true)
    }

    /// Like [`UnauthenticatedLog::read`], but it holds in memory only the records for which `is_needed` holds.
    pub fn read_with_filter(
        file_system: impl FileSystem,
        directory: &Path,
        is_needed: impl Fn(&Bytes) -> bool,
    ) -> io::Result<Result<Self, String>> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        let files = directory.read_files(&StorageKey::PUBLIC, || &is_needed)?;
        Ok(files.map(|files| Self {
            version: files.iter().map(|file| file.header.version).fold(0, u8::max),
            records: collect_records(files),
        }))
    }
}

impl<F: FileSystem> LogPruner<F> {
    /// Removes the older files from the log. Everything committed before the rotation must be
    /// durable in the ledger.
    pub fn prune(self) -> io::Result<()> {
        for sequence in self.directory.list_sequences()? {
            if sequence < self.first_kept_sequence {
                let path = self.directory.get_path(sequence);
                self.directory.file_system.rename_file(&path, &path.with_file_name(SPARE_FILE))?;
                // Removals that reached the disk out of order would leave a gap.
                self.directory.sync_names()?;
            }
        }
        Ok(())
    }
}

impl<F: FileSystem> LogDirectory<F> {
    fn get_path(&self, sequence: u64) -> PathBuf {
        self.path.join(format!("{sequence:012}.log"))
    }

    fn list_sequences(&self) -> io::Result<Vec<u64>> {
        let names = self.file_system.list_files(&self.path)?;
        let numbers = names.iter().filter_map(|name| name.strip_suffix(".log"));
        let numbers = numbers.filter(|number| number.len() == 12);
        let mut sequences: Vec<u64> = numbers.filter_map(|number| number.parse().ok()).collect();
        sequences.sort_unstable();
        Ok(sequences)
    }

    fn sync_names(&self) -> io::Result<()> {
        self.file_system.sync_directory(&self.path)
    }

    /// Returns the files of the newest log, oldest first and at least one, or why it is lost.
    fn read_files<S: FnMut(&Bytes) -> bool>(
        &self,
        key: &StorageKey,
        create_filter: impl Fn() -> S,
    ) -> io::Result<Result<Vec<RecoveredFile<S>>, String>> {
        let path = self.path.join(SYNC_MARK_FILE);
        // One byte beyond a mark makes it invalid.
        let read_mark =
            |length: u64| self.file_system.read_prefix(&path, 0..length.min(SYNC_MARK_BYTES + 1));
        let length = self.file_system.measure_file(&path);
        let (sync_mark, has_mark) = match length.and_then(|it| Ok((read_mark(it)?, it))) {
            Ok((bytes, length)) => (SyncMark::decode(&bytes), length > 0),
            Err(error) if error.kind() == ErrorKind::NotFound => (None, false),
            Err(error) => return Err(error),
        };
        self.parse_files(|path| {
            let mut reader = SectorReader::open(&self.file_system, path)?;
            let mut last_group = LastGroup::read(&mut reader, sync_mark)?;
            // A mark is torn only after the fsync of its group. One that has gone bad may have named it.
            if has_mark && sync_mark.is_none() {
                // No slot is written beside a torn mark, so a power loss does not explain both.
                if last_group.has_lost_slot {
                    return Ok(Err("both the sync mark and a parity slot are invalid".to_owned()));
                }
                (last_group.synced_length, last_group.has_lost_mark) =
                    (last_group.end_offset, true);
            }
            let file = format::parse_file(
                |offset| reader.read_part(offset..u64::MAX),
                last_group,
                sync_mark,
                |header| FileRecords::new(key, header, create_filter()),
            )?;
            // Without parity, any unreadable sector may hold a vote that was sent.
            if !file.as_ref().is_ok_and(|file| file.header.get_parity_area().is_some()) {
                reader.limit_unreadable_sectors(0..u64::MAX, 0)?;
            }
            Ok(file)
        })
    }

    fn parse_files<P>(
        &self,
        parse_file: impl Fn(&Path) -> io::Result<Result<ParsedFile<P>, String>>,
    ) -> io::Result<Result<Vec<ParsedFile<P>>, String>> {
        let mut files: Vec<ParsedFile<P>> = Vec::new();
        for sequence in self.list_sequences()?.into_iter().rev() {
            let successor = files.last().map(|file| file.header);
            if successor.is_some_and(|successor| successor.previous_length == 0) {
                break;
            }
            let path = self.get_path(sequence);
            let file = match parse_file(&path) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => Err(error.to_string()),
                file => file?,
            };
            match file.and_then(|file| check_links(file, sequence, successor)) {
                Ok(file) => files.push(file),
                Err(reason) => return Ok(Err(format!("{}: {reason}", path.display()))),
            }
        }
        if files.is_empty() {
            return Ok(Err(format!("{} holds no vote log", self.path.display())));
        }
        files.reverse();
        Ok(Ok(files))
    }

    /// Returns the tag of the last record, or why the log is not authentic.
    fn authenticate_files<S>(&self, files: &[RecoveredFile<S>]) -> Result<Tag, String> {
        self.join_chains(files.iter().map(|file| &file.payloads.chain))
    }

    /// Like [`LogDirectory::authenticate_files`], given the chain of each file.
    fn join_chains<'a>(&self, chains: impl Iterator<Item = &'a TagChain>) -> Result<Tag, String> {
        let mut last_tag = None;
        for &TagChain { header, end_tags, invalid_offset, .. } in chains {
            let (path, version) = (self.get_path(header.sequence), header.version);
            let offset = match (version, end_tags, invalid_offset) {
                (2..=VERSION, _, Some(offset)) => offset,
                (2..=VERSION, Some((previous_tag, tag)), None) => {
                    if continues_chain(last_tag.replace(tag), previous_tag) {
                        continue;
                    }
                    FILE_HEADER_BYTES as u64
                }
                _ => {
                    return Err(format!("{}: it has version {version} and no MAC", path.display()));
                }
            };
            return Err(format!("{}: wrong MAC at offset {offset}", path.display()));
        }
        Ok(last_tag.unwrap_or_default())
    }

    fn open_sync_mark(&self) -> io::Result<F::File> {
        let path = self.path.join(SYNC_MARK_FILE);
        let file = self.file_system.overwrite_file(&path, SYNC_MARK_BYTES)?;
        self.sync_names().map(|()| file)
    }

    /// Sets aside the files of a lost log, which precede `first_sequence`.
    fn rename_damaged_files(&self, first_sequence: u64) -> io::Result<()> {
        // The newest goes first, so a crash leaves no files that look like an intact log.
        for sequence in self.list_sequences()?.into_iter().rev() {
            if sequence < first_sequence {
                let path = self.get_path(sequence);
                self.file_system.rename_file(&path, &path.with_extension("damaged"))?;
                self.sync_names()?;
            }
        }
        Ok(())
    }
}

/// Checks `file` against its name and against the header of the next file in the directory.
fn check_links<P>(
    file: ParsedFile<P>,
    sequence: u64,
    successor: Option<FileHeader>,
) -> Result<ParsedFile<P>, String> {
    if file.header.sequence != sequence {
        return Err(format!("its header has sequence number {}", file.header.sequence));
    }
    match successor {
        Some(next) if next.sequence != sequence + 1 => Err("the next file is missing".to_owned()),
        None if file.has_successor => Err("the next file is missing".to_owned()),
        Some(FileHeader { previous_length, .. }) if previous_length != file.length => {
            Err(format!("it has {} valid bytes, expected {previous_length}", file.length))
        }
        _ => Ok(file),
    }
}

/// Returns whether a record that states `previous_tag` may follow the one with `last_tag`.
fn continues_chain(last_tag: Option<Tag>, previous_tag: Tag) -> bool {
    last_tag.is_none_or(|it| it == previous_tag)
}

fn has_authentic_record<S>(files: &[RecoveredFile<S>]) -> bool {
    files.iter().any(|file| file.payloads.chain.end_tags.is_some())
}

fn collect_records<S>(files: Vec<RecoveredFile<S>>) -> Vec<Bytes> {
    files.into_iter().flat_map(|file| file.payloads.records).collect()
}
