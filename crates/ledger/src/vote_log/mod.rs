//! The vote log (D1): numbered append-only files of opaque records.
//!
//! A new file overwrites a pruned one, which spares the allocation of pages and disk blocks. The old
//! records have another marker, so recovery takes them for a torn tail.

mod format;

use std::io::{self, IoSlice};
use std::path::{Path, PathBuf};

use bytes::Bytes;
use format::{
    END_OF_FILE, FILE_HEADER_BYTES, FileHeader, ParsedFile, RECORD_HEADER_BYTES, RecordHeader,
};

use crate::file_system::ignore_not_found;
use crate::{AppendFile, Disk, FileSystem};

/// Appends are written without waiting for a sync once this many bytes are buffered.
const MAX_BUFFERED_BYTES: u64 = 1 << 20;
const MAX_RECORD_BYTES: usize = 64 << 20;
/// The last pruned file, until a rotation reuses it.
const SPARE_FILE: &str = "spare.tmp";
/// Recovery reads the unused part of a reused file too.
const MAX_REUSED_BYTES: u64 = 96 << 20;

/// A write-ahead log. After a failed write or fsync every further call fails (D1); a new
/// [`VoteLog::open`] recovers it.
pub struct VoteLog<F: FileSystem = Disk> {
    directory: LogDirectory<F>,
    /// The sequence number of the newest file, or 0.
    sequence: u64,
    /// `None` while the log is lost.
    writer: Option<FileWriter<F::File>>,
    is_poisoned: bool,
}

/// What [`VoteLog::open`] found.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Recovery {
    /// The records of all files in order, each with its parts concatenated. All are durable.
    Records(Vec<Bytes>),
    /// The log is missing or corrupt (D4), for this reason. It stays lost, and refuses appends,
    /// until [`VoteLog::rotate`] starts a new one and renames the old files to `*.damaged`.
    Lost(String),
}

/// Deletes the files that precede one rotation. It may run on another thread.
pub struct LogPruner<F: FileSystem = Disk> {
    directory: LogDirectory<F>,
    first_kept_sequence: u64,
}

#[derive(Clone)]
struct LogDirectory<F> {
    file_system: F,
    path: PathBuf,
}

struct FileWriter<A> {
    file: A,
    marker: [u8; 8],
    buffer: Vec<Bytes>,
    /// The length of the file with `buffer`.
    length: u64,
    written_length: u64,
    synced_length: u64,
}

impl<F: FileSystem> VoteLog<F> {
    /// Durably creates an empty log, for `init` (D4). It fails if `directory` holds a log.
    pub fn create(file_system: F, directory: &Path) -> io::Result<Self> {
        let mut log = Self::new_lost(file_system, directory)?;
        if log.sequence != 0 {
            let message = format!("{} already holds a vote log", directory.display());
            return Err(io::Error::new(io::ErrorKind::AlreadyExists, message));
        }
        log.rotate::<[Bytes; 0]>([])?;
        Ok(log)
    }

    /// Recovers the log: it truncates a torn tail and syncs what it keeps.
    pub fn open(file_system: F, directory: &Path) -> io::Result<(Self, Recovery)> {
        let mut log = Self::new_lost(file_system, directory)?;
        let files = match log.directory.read_files()? {
            Ok(files) => files,
            Err(reason) => return Ok((log, Recovery::Lost(reason))),
        };
        // A file's name must be durable before its predecessor says that it exists.
        log.directory.sync_names()?;
        log.directory.rename_damaged_files(files[0].header.sequence)?;
        let mut records = Vec::new();
        for mut file in files {
            records.append(&mut file.records);
            if !file.has_successor {
                let writer = log.directory.resume_file(&file)?;
                if file.header.sequence == log.sequence {
                    log.writer = Some(writer);
                } else {
                    writer.end_file()?;
                }
            }
        }
        Ok((log, Recovery::Records(records)))
    }

    /// Appends one record, the concatenation of `parts`, without copying them. It may stay in
    /// memory until [`VoteLog::flush`] or [`VoteLog::sync`].
    pub fn append(&mut self, parts: impl AsRef<[Bytes]>) -> io::Result<()> {
        self.run_or_poison(|log| match &mut log.writer {
            Some(writer) => writer.append_record(parts.as_ref()),
            None => Err(io::Error::other("cannot append to a lost vote log before its rotation")),
        })
    }

    /// Writes the appended records without making them durable.
    pub fn flush(&mut self) -> io::Result<()> {
        self.run_or_poison(|log| log.writer.as_mut().map_or(Ok(()), FileWriter::write_buffer))
    }

    /// Makes every appended record durable.
    pub fn sync(&mut self) -> io::Result<()> {
        self.run_or_poison(|log| log.writer.as_mut().map_or(Ok(()), FileWriter::sync_file))
    }

    /// Syncs the log, then atomically and durably starts a new file with `records`. This also
    /// replaces a lost log. Recovery replays the older files until the returned pruner has run.
    pub fn rotate<R: AsRef<[Bytes]>>(
        &mut self,
        records: impl IntoIterator<Item = R>,
    ) -> io::Result<LogPruner<F>> {
        self.sync()?;
        let records: Vec<R> = records.into_iter().collect();
        self.run_or_poison(|log| {
            let previous_length = log.writer.as_ref().map_or(0, |writer| writer.length);
            if log.writer.is_none() {
                log.directory.file_system.create_directory(&log.directory.path)?;
            }
            log.sequence += 1;
            let writer = log.directory.create_file(log.sequence, previous_length, &records)?;
            match log.writer.replace(writer) {
                Some(previous) => previous.end_file(),
                None => log.directory.rename_damaged_files(log.sequence),
            }
        })?;
        Ok(LogPruner { directory: self.directory.clone(), first_kept_sequence: self.sequence })
    }

    /// Treats the log as [`Recovery::Lost`], for a caller that cannot decode a recovered record.
    pub fn mark_lost(&mut self) {
        self.writer = None;
    }

    /// Returns the length of the newest file, from which the caller decides when to rotate.
    pub fn get_file_bytes(&self) -> u64 {
        self.writer.as_ref().map_or(0, |writer| writer.length)
    }

    fn new_lost(file_system: F, directory: &Path) -> io::Result<Self> {
        let directory = LogDirectory { file_system, path: directory.to_owned() };
        let sequence = directory.list_sequences()?.pop().unwrap_or(0);
        Ok(Self { directory, sequence, writer: None, is_poisoned: false })
    }

    fn run_or_poison(&mut self, run: impl FnOnce(&mut Self) -> io::Result<()>) -> io::Result<()> {
        if self.is_poisoned {
            return Err(io::Error::other("vote log is unusable after a failed write or fsync"));
        }
        run(self).inspect_err(|_| self.is_poisoned = true)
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
    fn read_files(&self) -> io::Result<Result<Vec<ParsedFile>, String>> {
        let mut files: Vec<ParsedFile> = Vec::new();
        for sequence in self.list_sequences()?.into_iter().rev() {
            let successor = files.last().map(|file| file.header);
            if successor.is_some_and(|successor| successor.previous_length == 0) {
                break;
            }
            let path = self.get_path(sequence);
            let file = format::parse_file(&self.file_system.read_file(&path)?)?;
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

    fn resume_file(&self, parsed: &ParsedFile) -> io::Result<FileWriter<F::File>> {
        let path = self.get_path(parsed.header.sequence);
        let file = self.file_system.open_file(&path, parsed.length)?;
        file.sync_data()?;
        Ok(FileWriter::new(file, parsed.header.marker, parsed.length))
    }

    fn create_file(
        &self,
        sequence: u64,
        previous_length: u64,
        records: &[impl AsRef<[Bytes]>],
    ) -> io::Result<FileWriter<F::File>> {
        let record_bytes = records.iter().map(|parts| count_bytes(parts.as_ref()));
        let record_bytes: usize = record_bytes.map(|length| RECORD_HEADER_BYTES + length).sum();
        let initial_length = (FILE_HEADER_BYTES + record_bytes) as u64;
        let header =
            FileHeader { sequence, marker: rand::random(), initial_length, previous_length };
        let temporary_path = self.path.join("next.tmp");
        let spare_path = self.path.join(SPARE_FILE);
        let rename = self.file_system.rename_file(&spare_path, &temporary_path);
        // The spare file's old name must be durably removed before its content changes.
        ignore_not_found(rename.and_then(|()| self.sync_names()))?;
        let file = self.file_system.overwrite_file(&temporary_path, MAX_REUSED_BYTES)?;
        let mut writer = FileWriter::new(file, header.marker, 0);
        writer.push_bytes(header.encode());
        for parts in records {
            writer.append_record(parts.as_ref())?;
        }
        writer.sync_file()?;
        self.file_system.rename_file(&temporary_path, &self.get_path(sequence))?;
        self.sync_names()?;
        Ok(writer)
    }

    /// Sets aside the files of a lost log, which precede `first_sequence`.
    fn rename_damaged_files(&self, first_sequence: u64) -> io::Result<()> {
        for sequence in self.list_sequences()? {
            if sequence < first_sequence {
                let path = self.get_path(sequence);
                self.file_system.rename_file(&path, &path.with_extension("damaged"))?;
                self.sync_names()?;
            }
        }
        Ok(())
    }
}

impl<A: AppendFile> FileWriter<A> {
    /// `file` must have `length` bytes, all durable.
    fn new(file: A, marker: [u8; 8], length: u64) -> Self {
        let buffer = Vec::new();
        Self { file, marker, buffer, length, written_length: length, synced_length: length }
    }

    fn append_record(&mut self, parts: &[Bytes]) -> io::Result<()> {
        let length = count_bytes(parts);
        if length > MAX_RECORD_BYTES {
            let message = format!("record has {length} bytes, expected at most {MAX_RECORD_BYTES}");
            return Err(io::Error::new(io::ErrorKind::InvalidInput, message));
        }
        let mut hasher = crc32fast::Hasher::new();
        parts.iter().for_each(|part| hasher.update(part));
        self.push_header(length as u32, hasher.finalize());
        parts.iter().for_each(|part| self.push_bytes(part.clone()));
        if self.length - self.written_length >= MAX_BUFFERED_BYTES {
            self.write_buffer()?;
        }
        Ok(())
    }

    /// Records that a newer file exists, so that its loss does not go unnoticed.
    fn end_file(mut self) -> io::Result<()> {
        self.push_header(END_OF_FILE, 0);
        self.sync_file()
    }

    fn push_header(&mut self, length: u32, payload_checksum: u32) {
        let (marker, synced_offset) = (self.marker, self.synced_length);
        let header = RecordHeader { marker, synced_offset, length, payload_checksum };
        self.push_bytes(header.encode(self.length));
    }

    fn push_bytes(&mut self, bytes: Bytes) {
        self.length += bytes.len() as u64;
        self.buffer.push(bytes);
    }

    fn write_buffer(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() {
            let mut slices: Vec<_> = self.buffer.iter().map(|bytes| IoSlice::new(bytes)).collect();
            self.file.append_slices(&mut slices)?;
            self.buffer.clear();
            self.written_length = self.length;
        }
        Ok(())
    }

    fn sync_file(&mut self) -> io::Result<()> {
        if self.synced_length < self.length {
            self.write_buffer()?;
            self.file.sync_data()?;
            self.synced_length = self.length;
        }
        Ok(())
    }
}

/// Checks `file` against its name and against the header of the next file in the directory.
fn check_links(
    file: ParsedFile,
    sequence: u64,
    successor: Option<FileHeader>,
) -> Result<ParsedFile, String> {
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

fn count_bytes(parts: &[Bytes]) -> usize {
    parts.iter().map(Bytes::len).sum()
}
