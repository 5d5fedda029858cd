//! A ledger directory as a reader without the storage key finds it, and what that knows about its end.

use std::fs::{File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_types::{Committee, Height};

use super::certificates::{LastHead, find_last_head};
use super::fingerprints::Fingerprint;
use super::layout::{self, MANIFEST_FILE, SEGMENT_DIRECTORY, ignore_damage};
use super::manifest::{LedgerState, Manifest, has_earlier_format};
use super::scan::ScanStart;
use super::segments::Segments;
use super::set_history::load_complete_committee;
use crate::{LedgerOptions, LedgerScanner, open_regular_file};

/// How long a running writer may take to certify its stored blocks, or to confirm its head.
const WRITER_TIMEOUT: Duration = Duration::from_secs(10);
/// The same for an earlier release, which takes no lock and so may not be running.
const EARLIER_WRITER_TIMEOUT: Duration = Duration::from_secs(1);
const POLL_INTERVAL: Duration = Duration::from_millis(50);

/// A ledger directory up to the last certificate that it held at one time. Its validator may run.
#[derive(Debug, Clone)]
pub struct LedgerSource {
    pub(super) directory: PathBuf,
    pub(super) committee: Arc<Committee>,
    pub(super) segments: Segments,
    pub(super) manifest: Manifest,
    pub(super) last: LastHead,
    pub(super) accepts_torn_writes: bool,
    pub(super) end: LedgerEnd,
    pub(super) has_writer: bool,
}

/// Whether a [`LedgerSource`] reaches the last commit of its writer.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LedgerEnd {
    /// It does, because the writer has closed the ledger.
    Closed,
    /// It does: the writer runs, and the last certificate covers every block that was stored.
    Running,
    /// It is a closed copy, such as a restored ledger, whose original may have had more blocks.
    Prefix,
    /// The writer was killed or lost power, or this is a snapshot.
    Interrupted,
    /// The last writer had not recovered the commits of an earlier one, or not finished a first copy.
    Unconfirmed,
    /// The manifest is missing or damaged.
    Unstated,
    /// Stored bytes follow the stated end or the last certificate.
    Exceeded,
    /// The format does not record a clean stop. The last certificate covers every stored block.
    EarlierFormat,
}

impl LedgerSource {
    /// Reads the end of `directory`, the `ledger` directory inside a data directory. It waits up to
    /// 10 s for a running writer to make that end known.
    pub fn open(directory: &Path, committee: Arc<Committee>) -> io::Result<Self> {
        let (started_at, mut stored_bytes) = (Instant::now(), u64::MAX);
        loop {
            let source = Self::read_end(directory, committee.clone(), &mut stored_bytes)?;
            let timeout = match source.end {
                LedgerEnd::Closed | LedgerEnd::Running => Duration::ZERO,
                _ if source.has_writer => WRITER_TIMEOUT,
                LedgerEnd::Exceeded if source.has_earlier_format()? => EARLIER_WRITER_TIMEOUT,
                _ => Duration::ZERO,
            };
            if started_at.elapsed() >= timeout {
                return Ok(source);
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    /// Returns what is known about the end. A scan fails if the ledger is shorter than its manifest states.
    pub fn get_end(&self) -> LedgerEnd {
        self.end
    }

    /// Returns whether the last certificate is below the synced length, so that a whole scan fails.
    pub fn is_truncated(&self) -> bool {
        self.get_durable_bytes() > Some(self.last.get_end_offset())
    }

    /// Returns whether no release with a manifest has opened the ledger.
    pub fn has_earlier_format(&self) -> io::Result<bool> {
        has_earlier_format(&self.directory)
    }

    /// Returns the length of the block stream that has been synced, if it is known.
    pub fn get_durable_bytes(&self) -> Option<u64> {
        self.manifest.get_durable_bytes()
    }

    /// Returns the newest validator set that the directory or the caller knows.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Makes scans accept what a power loss can cause, as recovery does; see [`crate::TornWrites`].
    pub fn accept_torn_writes(self) -> Self {
        Self { accepts_torn_writes: true, ..self }
    }

    /// Returns a scanner of every block.
    pub fn scan_blocks(&self) -> io::Result<LedgerScanner> {
        LedgerScanner::open_at(self.clone(), ScanStart::new_genesis(&self.committee))
    }

    /// `stored_bytes` is the lowest length of the block stream that any call has found, so that repeated
    /// calls do not chase a busy writer.
    pub(super) fn read_end(
        directory: &Path,
        committee: Arc<Committee>,
        stored_bytes: &mut u64,
    ) -> io::Result<Self> {
        if !directory.join(SEGMENT_DIRECTORY).is_dir() {
            let message = format!("{} holds no ledger", directory.display());
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let path = directory.join(MANIFEST_FILE);
        let file = ignore_damage(open_regular_file(&path, File::options().read(true)))?;
        // A writer locks only files that it has just created, so this lock never delays one.
        let is_locked = (file.as_ref())
            .is_some_and(|file| matches!(file.try_lock_shared(), Err(TryLockError::WouldBlock)));
        let segment_bytes = layout::read_segment_bytes(directory)?;
        let segments =
            Segments::new(directory, segment_bytes.unwrap_or(LedgerOptions::SEGMENT_BYTES));
        *stored_bytes = segments.find_stored_end()?.min(*stored_bytes);
        let manifest = Manifest::read_file(directory, &committee, None)?;
        // A set change is stored before the first head of its set, so it is read afterwards.
        let committee = load_complete_committee(directory, committee)?;
        let last = find_last_head(directory, &manifest, &committee, Height(u64::MAX))?;
        let inode =
            file.as_ref().map(File::metadata).transpose()?.map(|it| Fingerprint::new(&it).inode);
        let is_replaced = Fingerprint::read(&path)?.inode != inode.unwrap_or(0);

        let durable_bytes = manifest.get_durable_bytes();
        let certified_bytes = last.get_end_offset();
        // A scan reports missing synced bytes as damage.
        let is_covered = *stored_bytes <= certified_bytes.max(durable_bytes.unwrap_or(0));
        let end = match manifest.get_state().zip(durable_bytes) {
            _ if has_earlier_format(directory)? => match is_covered {
                true => LedgerEnd::EarlierFormat,
                false => LedgerEnd::Exceeded,
            },
            None => LedgerEnd::Unstated,
            Some((LedgerState::Unconfirmed, _)) => LedgerEnd::Unconfirmed,
            Some((LedgerState::Open, _)) if !is_locked => LedgerEnd::Interrupted,
            Some((LedgerState::Open, _)) if is_covered && !last.has_forged_successor => {
                LedgerEnd::Running
            }
            Some((LedgerState::Closed, length)) if is_covered && certified_bytes <= length => {
                LedgerEnd::Closed
            }
            Some((LedgerState::ClosedPrefix, length))
                if is_covered && certified_bytes <= length =>
            {
                LedgerEnd::Prefix
            }
            Some(_) => LedgerEnd::Exceeded,
        };
        Ok(Self {
            directory: directory.to_owned(),
            committee,
            segments: segments.with_read_ahead().without_repair(),
            manifest,
            last,
            accepts_torn_writes: false,
            end,
            has_writer: is_locked || is_replaced,
        })
    }
}
