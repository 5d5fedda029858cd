//! File metadata that hints that another program has changed a file (T3). An editor can keep all of
//! it, so it only decides when a file is read next (`verification.rs`).

use std::fs::Metadata;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::Timestamp;

use super::layout::ignore_damage;
use super::record_file::RecordFile;
use crate::file_system::read_metadata;

/// The default stands for a missing file, and for one that is not regular.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Fingerprint {
    pub length: u64,
    pub inode: u64,
    ctime_ns: i128,
}

/// Each segment as this validator last wrote it, or as it was when its last check began.
#[derive(Debug)]
pub struct SegmentFingerprints {
    states: Vec<SegmentState>,
    /// The timestamp of the head when the ledger was opened.
    head_time: Timestamp,
}

#[derive(Debug, Clone, Copy)]
enum SegmentState {
    /// This process has neither written nor checked the segment.
    Inherited,
    Known(Fingerprint),
    Suspect,
}

/// Returns the fingerprints of the files that the paths of `files` name now.
pub fn read_fingerprints<'a>(
    files: impl IntoIterator<Item = &'a RecordFile>,
) -> io::Result<Vec<Fingerprint>> {
    files.into_iter().map(|file| Fingerprint::read(file.get_path())).collect()
}

impl Fingerprint {
    pub fn new(metadata: &Metadata) -> Self {
        let ctime_ns =
            i128::from(metadata.ctime()) * 1_000_000_000 + i128::from(metadata.ctime_nsec());
        Self { length: metadata.len(), inode: metadata.ino(), ctime_ns }
    }

    pub fn read(path: &Path) -> io::Result<Self> {
        let metadata = ignore_damage(read_metadata(path))?.filter(Metadata::is_file);
        Ok(metadata.as_ref().map(Self::new).unwrap_or_default())
    }
}

impl SegmentFingerprints {
    pub fn new(head_time: Timestamp) -> Self {
        Self { states: Vec::new(), head_time }
    }

    /// Returns whether `current` shows no change to segment `index` by another program.
    pub fn is_expected(&self, index: u64, current: Fingerprint) -> bool {
        match self.states.get(index as usize) {
            None | Some(SegmentState::Inherited) => {
                current.length > 0 && current.ctime_ns < i128::from(self.head_time.0) * 1_000_000
            }
            Some(SegmentState::Known(known)) => *known == current,
            Some(SegmentState::Suspect) => false,
        }
    }

    /// `None` makes every fingerprint of the segment unexpected.
    pub fn set_fingerprint(&mut self, index: u64, fingerprint: Option<Fingerprint>) {
        self.states.resize(self.states.len().max(index as usize + 1), SegmentState::Inherited);
        self.states[index as usize] =
            fingerprint.map_or(SegmentState::Suspect, SegmentState::Known);
    }
}
