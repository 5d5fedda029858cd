//! File metadata that shows whether another program has changed a file (S1, T3).

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, SystemTime};

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::Timestamp;

use super::layout::{FINGERPRINT_FILE, ignore_damage};
use super::record_file::RecordFile;
use crate::Disk;

/// The kernel may take file times from a coarse clock, so a second change this soon after the
/// first may leave the ctime as it is.
const CTIME_RESOLUTION: Duration = Duration::from_millis(50);
const RECORD_BYTES: usize = 33;

/// The default stands for a missing file.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub length: u64,
    pub inode: u64,
    ctime_ns: i128,
}

/// The last known metadata of each segment.
#[derive(Debug)]
pub struct SegmentFingerprints {
    /// Holds the records of full segments. It needs no fsync: a lost record costs a re-read.
    file: RecordFile,
    records: Vec<Option<SegmentRecord>>,
}

/// A segment as this validator last wrote it, or as it was when its last check began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SegmentRecord {
    pub fingerprint: Fingerprint,
    /// Whether the segment is full, and has passed a check with this fingerprint.
    pub is_verified: bool,
}

impl Fingerprint {
    pub fn new(metadata: &Metadata) -> Self {
        let ctime_ns =
            i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
        Self { length: metadata.len(), inode: metadata.ino(), ctime_ns }
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        Ok(ignore_damage(path.metadata())?.as_ref().map(Self::new).unwrap_or_default())
    }

    /// Returns whether the file last changed before `time`. An editor of a stopped validator can
    /// rewrite stored fingerprints, but neither a ctime nor the timestamp of a certified header.
    pub fn is_older_than(&self, time: Timestamp) -> bool {
        self.ctime_ns < i128::from(time.0) * 1_000_000
    }

    /// Returns whether a change from now on will alter the ctime.
    pub fn is_settled(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.ctime_ns < now.saturating_sub(CTIME_RESOLUTION).as_nanos() as i128
    }
}

impl SegmentFingerprints {
    /// Loads the records of the first `segment_count` segments that are older than `head_time`,
    /// and erases the others.
    pub fn open(
        disk: &Disk,
        directory: &Path,
        segment_count: u64,
        head_time: Timestamp,
    ) -> io::Result<Self> {
        let file = RecordFile::open(disk, &directory.join(FINGERPRINT_FILE), RECORD_BYTES)?;
        let record_count = segment_count.min(file.count_records()?);
        file.truncate_records(record_count)?;
        let mut records = Vec::new();
        for index in 0..record_count {
            let mut record = ignore_damage(file.read_value::<SegmentRecord>(index))?;
            if record.take_if(|record| !record.fingerprint.is_older_than(head_time)).is_some() {
                file.erase_record(index)?;
            }
            records.push(record);
        }
        Ok(Self { file, records })
    }

    pub fn get_record(&self, index: u64) -> Option<SegmentRecord> {
        self.records.get(index as usize).copied().flatten()
    }

    pub fn get_fingerprint(&self, index: u64) -> Option<Fingerprint> {
        self.get_record(index).map(|record| record.fingerprint)
    }

    /// Replaces a record in memory.
    pub fn set_record(&mut self, index: u64, record: Option<SegmentRecord>) {
        self.records.resize(self.records.len().max(index as usize + 1), None);
        self.records[index as usize] = record;
    }

    /// Durably marks every segment as unverified.
    pub fn forget_checks(&mut self) -> io::Result<()> {
        self.records.iter_mut().flatten().for_each(|record| record.is_verified = false);
        self.file.truncate_records(0)?;
        self.file.sync_data()
    }

    /// Copies a record to the file.
    pub fn store_record(&self, index: u64) -> io::Result<()> {
        match self.get_record(index) {
            Some(record) => self.file.write_values(index, &[record]),
            None => self.file.erase_record(index),
        }
    }
}

impl SegmentRecord {
    pub fn new_unverified(fingerprint: Fingerprint) -> Self {
        Self { fingerprint, is_verified: false }
    }
}
