//! When each stored file was last verified, and its metadata at that time. A short check (S1) skips
//! the files with a *current* record, and a scrub pass (T3) starts with the oldest.
//!
//! A record is current if its verification began after the last fault, is recent, and saw the metadata
//! that the file has now. Each finding, each request for a whole check, and each start that does not
//! find the growing files as a clean stop left them counts as a fault.
//!
//! The stored table has a MAC, and an older copy states only older verifications. So an edit or a loss
//! of it only causes reads.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::Timestamp;
use kiravale_types::encoding::{decode, encode};
use parking_lot::Mutex;

use super::checkpoint::read_authentic_file;
use super::fingerprints::Fingerprint;
use super::layout::{INDEX_DIRECTORY, VERIFICATION_FILE};
use super::shared::Shared;
use crate::{DirectoryKind, FileSystem, LedgerOptions, LedgerReader, StorageKey};

/// Receives the number of bytes that a verification has read. An error ends that.
pub type ProgressHandler<'a> = dyn FnMut(u64) -> io::Result<()> + 'a;
type VerifyFunction = dyn Fn(&mut ProgressHandler) -> io::Result<()> + Send + Sync;

/// The unit of the table.
pub enum StoredFile {
    /// The checksums and the order of the certificates from this offset of the stream.
    Certificates { start_offset: u64 },
    /// A segment, with the certificates and the table records of its blocks.
    Segment(u64),
    /// An immutable run of an index.
    Run(IndexRun),
}

pub struct IndexRun {
    /// Its files. The name of the first identifies the run among those of all indexes.
    pub paths: Vec<PathBuf>,
    /// Reads them from the device, and records any finding. It must not keep a merged run open.
    pub verify_files: Box<VerifyFunction>,
}

/// A file with its metadata and its record.
pub struct ListedFile {
    pub file: StoredFile,
    pub byte_count: u64,
    pub verified_at: Option<Timestamp>,
    pub is_current: bool,
}

/// The start of a verification.
#[derive(Debug, Clone, Copy)]
pub struct VerificationStart {
    time: Timestamp,
    fault_count: u64,
}

#[derive(Debug)]
pub struct VerificationTable {
    content: Mutex<Content>,
    /// Held while the file is written.
    write_lock: Mutex<()>,
}

#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
enum FileId {
    Certificates,
    Segment(u64),
    Run(String),
}

#[derive(Debug, Clone, BorshSerialize, BorshDeserialize)]
struct Record {
    fingerprints: Vec<Fingerprint>,
    verified_at: Timestamp,
    /// See [`Shared::count_faults`]. It is `None` for an earlier process' record that a fault followed.
    fault_count: Option<u64>,
}

#[derive(Debug, Default, Clone, BorshSerialize, BorshDeserialize)]
pub struct Content {
    records: BTreeMap<FileId, Record>,
    /// The record of the certificates covers those before this offset of the stream.
    certificate_offset: u64,
    /// The metadata of all files but segments and runs, if a clean stop wrote the table.
    closed_files: Option<BTreeMap<String, Fingerprint>>,
    #[borsh(skip)]
    whole_check_count: u64,
}

impl Content {
    /// Reads the table. Recovery must not have written to `directory` yet.
    pub fn load_file(directory: &Path, options: &LedgerOptions) -> Self {
        let load_content = || {
            let path = directory.join(VERIFICATION_FILE);
            let Some(bytes) = read_authentic_file(&path, &derive_key(options))? else {
                return Ok(Self::default());
            };
            let mut content: Self = decode(&bytes)?;
            if content.closed_files.take() != Some(read_file_metadata(directory, options)?) {
                content.records.values_mut().for_each(|record| record.fault_count = None);
            }
            io::Result::Ok(content)
        };
        load_content().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the verification times; every file counts as unverified");
            Self::default()
        })
    }
}

impl VerificationTable {
    pub fn new(content: Content) -> Self {
        Self { content: Mutex::new(content), write_lock: Mutex::default() }
    }
}

impl StoredFile {
    fn get_id(&self) -> FileId {
        match self {
            Self::Certificates { .. } => FileId::Certificates,
            Self::Segment(index) => FileId::Segment(*index),
            Self::Run(run) => {
                FileId::Run(run.paths[0].file_name().unwrap_or_default().to_string_lossy().into())
            }
        }
    }
}

impl IndexRun {
    pub(super) fn read_fingerprints(&self) -> io::Result<Vec<Fingerprint>> {
        self.paths.iter().map(|path| Fingerprint::read(path)).collect()
    }
}

impl LedgerReader {
    /// Stores when each file was last verified, so that a scrub pass continues after a crash.
    pub fn store_verification_times(&self) -> io::Result<()> {
        self.0.store_verification_table(None)
    }
}

impl Shared {
    /// Returns a number that starts at 0, and rises with each reason to read every file again.
    pub fn count_faults(&self) -> u64 {
        let whole_check_count = self.verifications.content.lock().whole_check_count;
        whole_check_count
            + self.integrity.get_generation()
            + self.options.damage_log.get_finding_count()
    }

    /// Makes every record, and every verification that has begun, outdated.
    pub fn invalidate_verifications(&self) {
        self.verifications.content.lock().whole_check_count += 1;
    }

    pub fn begin_verification(&self) -> VerificationStart {
        VerificationStart { time: Timestamp::read_system_clock(), fault_count: self.count_faults() }
    }

    /// Records that `file` is intact. `fingerprints` were read before its content.
    pub fn record_verification(
        &self,
        file: &StoredFile,
        start: VerificationStart,
        fingerprints: Vec<Fingerprint>,
    ) {
        let record =
            Record { fingerprints, verified_at: start.time, fault_count: Some(start.fault_count) };
        let records = &mut self.verifications.content.lock().records;
        // A slow scrub of the file may end after a later check of it.
        if records.get(&file.get_id()).is_none_or(|old| old.fault_count <= record.fault_count) {
            records.insert(file.get_id(), record);
        }
    }

    /// Records that all certificates before `end_offset` are intact. A change of their file is a fault.
    pub fn record_certificate_verification(&self, start: VerificationStart, end_offset: u64) {
        if start.fault_count == self.count_faults() {
            self.verifications.content.lock().certificate_offset = end_offset;
            self.record_verification(&StoredFile::Certificates { start_offset: 0 }, start, vec![]);
        }
    }

    /// Returns the certificates that their record does not cover.
    pub fn get_unverified_certificates(&self) -> StoredFile {
        StoredFile::Certificates {
            start_offset: self.verifications.content.lock().certificate_offset,
        }
    }

    /// Lists the certificates, the segments and `runs`, the least recently verified first. It drops the
    /// records of all other files.
    pub fn list_stored_files(&self, runs: Vec<IndexRun>) -> io::Result<Vec<ListedFile>> {
        let files = std::iter::once(StoredFile::Certificates { start_offset: 0 })
            .chain((0..self.count_segments()).map(StoredFile::Segment))
            .chain(runs.into_iter().map(StoredFile::Run));
        let files: BTreeMap<_, _> = files.map(|file| (file.get_id(), file)).collect();
        self.verifications.content.lock().records.retain(|id, _| files.contains_key(id));
        let files = files.into_values().map(|file| self.describe_file(file));
        let mut files = files.collect::<io::Result<Vec<_>>>()?;
        files.sort_by_key(|file| file.verified_at);
        Ok(files)
    }

    /// Stores the table for a start that finds the files as they are now. No write may follow.
    pub fn close_verification_table(&self) {
        let store_table = || {
            // No merge replaces the checkpoint meanwhile. One that does so later causes a whole check.
            let catalog = self.catalog.lock();
            let closed_files = read_file_metadata(&self.directory, &self.options)?;
            drop(catalog);
            self.watch_index_files()?;
            self.store_verification_table(Some(closed_files))
        };
        if let Err(error) = store_table() {
            tracing::warn!(%error, "cannot store the verification times; the next check reads every file");
        }
    }

    /// Returns once no other thread writes the table.
    pub fn wait_for_verification_table(&self) {
        drop(self.verifications.write_lock.lock());
    }

    fn store_verification_table(
        &self,
        closed_files: Option<BTreeMap<String, Fingerprint>>,
    ) -> io::Result<()> {
        let _guard = self.verifications.write_lock.lock();
        self.check_usable()?;
        let mut content = Content { closed_files, ..self.verifications.content.lock().clone() };
        if !content.records.keys().any(|id| matches!(id, FileId::Segment(_))) {
            return Ok(());
        }
        let fault_count = self.count_faults();
        for record in content.records.values_mut() {
            record.fault_count = (record.fault_count == Some(fault_count)).then_some(0);
        }
        let mut bytes = encode(&content);
        derive_key(&self.options).append_mac(&mut bytes, 0, 0);
        self.options.disk.replace_file(&self.directory.join(VERIFICATION_FILE), &bytes)
    }

    fn describe_file(&self, file: StoredFile) -> io::Result<ListedFile> {
        let mut fingerprints = match &file {
            StoredFile::Certificates { .. } => {
                vec![Fingerprint::read(self.certificates.get_file().records.get_path())?]
            }
            StoredFile::Segment(index) => vec![Fingerprint::read(&self.segments.get_path(*index))?],
            StoredFile::Run(run) => run.read_fingerprints()?,
        };
        let byte_count = fingerprints.iter().fold(0, |sum, it| it.length.saturating_add(sum));
        if let StoredFile::Certificates { .. } = file {
            fingerprints.clear();
        }
        let record = self.verifications.content.lock().records.get(&file.get_id()).cloned();
        let record = record.filter(|record| record.fingerprints == fingerprints);
        let now = self.begin_verification();
        // A time in the future shows that the clock was wrong.
        let record = record.filter(|record| record.verified_at <= now.time);
        let is_current = record.as_ref().is_some_and(|record| {
            record.fault_count == Some(now.fault_count)
                && now.time.duration_since(record.verified_at) < self.options.max_verification_age
        });
        let verified_at = record.map(|record| record.verified_at);
        Ok(ListedFile { file, byte_count, verified_at, is_current })
    }
}

/// Returns the metadata of the files that have no record of their own.
fn read_file_metadata(
    directory: &Path,
    options: &LedgerOptions,
) -> io::Result<BTreeMap<String, Fingerprint>> {
    let mut files = BTreeMap::new();
    for (kind, parent) in [
        (DirectoryKind::Ledger, directory.to_owned()),
        (DirectoryKind::Index, directory.join(INDEX_DIRECTORY)),
    ] {
        for name in options.disk.list_files(&parent)? {
            let path = parent.join(&name);
            let is_run = name.starts_with(|character: char| character.is_ascii_digit());
            let is_table = path.with_extension("").ends_with(VERIFICATION_FILE);
            if kind.has_file_name(&name) && !is_run && !is_table {
                files.insert(name, Fingerprint::read(&path)?);
            }
        }
    }
    Ok(files)
}

fn derive_key(options: &LedgerOptions) -> StorageKey {
    options.key.derive_key("kiravale/verification-table/v4", &())
}
