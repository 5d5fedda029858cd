//! When each stored file was last verified, and its metadata at that time. A scrub pass (T3) starts
//! with the changed files and the oldest records, so it continues after a restart.
//!
//! The table only orders reads. No check skips a file because of it.

use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::Timestamp;
use kiravale_types::encoding::{decode, encode};
use parking_lot::Mutex;

use super::checkpoint::read_authentic_file;
use super::fingerprints::Fingerprint;
use super::layout::VERIFICATION_FILE;
use super::shared::Shared;
use crate::{LedgerOptions, LedgerReader, StorageKey};

/// Receives the number of bytes that a verification has read. An error ends that.
pub type ProgressHandler<'a> = dyn FnMut(u64) -> io::Result<()> + 'a;
type VerifyFunction = dyn Fn(&mut ProgressHandler) -> io::Result<()> + Send + Sync;

/// The unit of the table.
pub enum StoredFile {
    /// The checksums and the order of the certificates.
    Certificates,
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
}

#[derive(Debug, Default, Clone, BorshSerialize, BorshDeserialize)]
pub struct Content {
    records: BTreeMap<FileId, Record>,
}

impl Content {
    /// Reads the table. One of another key or format counts as empty.
    pub fn load_file(directory: &Path, options: &LedgerOptions) -> Self {
        let load_content = || {
            let path = directory.join(VERIFICATION_FILE);
            let Some(bytes) = read_authentic_file(&path, &derive_key(&options.key))? else {
                return Ok(Self::default());
            };
            io::Result::Ok(decode(&bytes)?)
        };
        load_content().unwrap_or_else(|error| {
            tracing::warn!(%error, "cannot read the verification times; the scrub starts a new pass");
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
            Self::Certificates => FileId::Certificates,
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
        self.0.store_verification_table()
    }
}

impl Shared {
    /// Records that `file` is intact. `fingerprints` were read before its content.
    pub fn record_verification(
        &self,
        file: &StoredFile,
        verified_at: Timestamp,
        fingerprints: Vec<Fingerprint>,
    ) {
        let record = Record { fingerprints, verified_at };
        self.verifications.content.lock().records.insert(file.get_id(), record);
    }

    /// Lists the certificates, the segments and `runs`, the least recently verified first. It drops the
    /// records of all other files.
    pub fn list_stored_files(&self, runs: Vec<IndexRun>) -> io::Result<Vec<ListedFile>> {
        let files = std::iter::once(StoredFile::Certificates)
            .chain((0..self.count_segments()).map(StoredFile::Segment))
            .chain(runs.into_iter().map(StoredFile::Run));
        let files: BTreeMap<_, _> = files.map(|file| (file.get_id(), file)).collect();
        self.verifications.content.lock().records.retain(|id, _| files.contains_key(id));
        let files = files.into_values().map(|file| self.describe_file(file));
        let mut files = files.collect::<io::Result<Vec<_>>>()?;
        files.sort_by_key(|file| file.verified_at);
        Ok(files)
    }

    /// Stores the table at a clean stop. A failure only repeats a part of the scrub pass.
    pub fn close_verification_table(&self) {
        if let Err(error) = self.store_verification_table() {
            tracing::warn!(%error, "cannot store the verification times");
        }
    }

    /// Returns once no other thread writes the table.
    pub fn wait_for_verification_table(&self) {
        drop(self.verifications.write_lock.lock());
    }

    fn store_verification_table(&self) -> io::Result<()> {
        let _guard = self.verifications.write_lock.lock();
        self.check_usable()?;
        let content = self.verifications.content.lock().clone();
        if !content.records.keys().any(|id| matches!(id, FileId::Segment(_))) {
            return Ok(());
        }
        let mut bytes = encode(&content);
        derive_key(&self.get_key()).append_mac(&mut bytes, 0, 0);
        self.options.disk.replace_file(&self.directory.join(VERIFICATION_FILE), &bytes)
    }

    fn describe_file(&self, file: StoredFile) -> io::Result<ListedFile> {
        let mut fingerprints = match &file {
            StoredFile::Certificates => {
                vec![Fingerprint::read(self.certificates.get_file().records.get_path())?]
            }
            StoredFile::Segment(index) => vec![Fingerprint::read(&self.segments.get_path(*index))?],
            StoredFile::Run(run) => run.read_fingerprints()?,
        };
        let byte_count = fingerprints.iter().fold(0, |sum, it| it.length.saturating_add(sum));
        if let StoredFile::Certificates = file {
            fingerprints.clear();
        }
        let record = self.verifications.content.lock().records.get(&file.get_id()).cloned();
        let record = record.filter(|record| record.fingerprints == fingerprints);
        // A time in the future shows that the clock was wrong.
        let verified_at = record
            .map(|record| record.verified_at)
            .filter(|&time| time <= Timestamp::read_system_clock());
        Ok(ListedFile { file, byte_count, verified_at })
    }
}

fn derive_key(key: &StorageKey) -> StorageKey {
    key.derive_key("kiravale/verification-table/v5", &())
}
