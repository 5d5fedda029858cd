//! Tells an outage of a state directory from its loss (`journal/bug-k330-directory-outage.md`).
//!
//! The process is bound to the directories that it has opened. If a path names another directory or
//! none, nothing is written and each recovery fails, until one of these holds:
//!
//! - The directory returns.
//! - It was deleted, and so cannot return. A vote log's replacement must hold this process's votes.
//! - The other directory is the one of the previous process: this one started during the outage.

use std::io;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use kiravale_ledger::{
    DirectoryKind, Disk, FileSystem, INDEX_DIRECTORY, PinnedDirectory, SEGMENT_DIRECTORY,
    VoteTracker,
};
use parking_lot::Mutex;

use super::data_directory::DataDirectory;

const OUTAGE_ADVICE: &str = "the validator writes nothing, and resumes when it is back; if it is \
    gone or was replaced on purpose, restart the validator; see \"A missing directory\" in \
    docs/runbooks.md";

/// The state directories of one process.
#[derive(Debug)]
pub(crate) struct DirectoryGuard {
    data_path: PathBuf,
    started_at: SystemTime,
    directories: Mutex<Vec<StateDirectory>>,
    pub vote_tracker: VoteTracker,
}

#[derive(Debug, Clone)]
struct StateDirectory {
    pin: Arc<PinnedDirectory>,
    /// `None` for the data directory, whose own files hold no history.
    kind: Option<DirectoryKind>,
    /// The result of [`find_last_write`] when it was pinned.
    initial_write: Option<SystemTime>,
}

impl DirectoryGuard {
    pub fn new(data_path: &Path) -> Self {
        Self {
            data_path: data_path.to_owned(),
            started_at: SystemTime::now(),
            directories: Mutex::default(),
            vote_tracker: VoteTracker::default(),
        }
    }

    /// Runs `open_files`, a recovery, with `disk` and its clones bound to the state directories. It
    /// fails without calling it during an outage. The ledger and the vote log must be closed.
    pub fn guard_recovery<T>(
        &self,
        disk: &Disk,
        open_files: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        self.release_replaced_directories()?;
        self.bind_directories(disk)?;
        let files = open_files()?;
        // The recovery has created the missing ones.
        self.bind_directories(disk)?;
        Ok(files)
    }

    fn release_replaced_directories(&self) -> Result<()> {
        let mut directories = self.directories.lock();
        let (kept, replaced): (Vec<_>, Vec<_>) =
            directories.iter().cloned().partition(|it| it.pin.check_identity().is_ok());
        let log_path = self.data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        if self.has_previous_directories(&replaced)? {
            let paths = Vec::from_iter(replaced.iter().map(|it| it.pin.get_path()));
            tracing::warn!(?paths, "recovering from directories that were missing at the start");
            if log_path.is_dir() {
                let disk = Disk::default().pin_directories(&[&log_path])?;
                self.vote_tracker.discard_outdated_log(disk, &log_path)?;
            }
        } else if let Some(absent) = replaced.iter().find(|it| !it.pin.is_deleted()) {
            let path = absent.pin.get_path();
            bail!("directory {path:?} was unmounted, renamed or replaced; {OUTAGE_ADVICE}");
        } else {
            let is_log_missing = if kept.iter().any(|it| it.pin.get_path() == log_path) {
                // Recovery itself judges damaged files.
                self.vote_tracker.has_vote()
                    && !Disk::default().list_files(&log_path)?.iter().any(|it| it.ends_with(".log"))
            } else {
                self.vote_tracker.has_missing_vote(&log_path)?
            };
            ensure!(
                !is_log_missing,
                "the current vote log is not in {log_path:?}; {OUTAGE_ADVICE}"
            );
        }
        *directories = kept;
        Ok(())
    }

    /// Returns whether the paths of `replaced` now name directories that were written later than
    /// those, and before this process started. No copy of `replaced` is, unless it is older than
    /// the process. A wrong clock can cause a wait, or the recovery that a restart would perform.
    fn has_previous_directories(&self, replaced: &[StateDirectory]) -> io::Result<bool> {
        let (mut initial_write, mut last_write) = (None, None);
        for directory in replaced {
            let own_write = directory.initial_write.filter(|&time| time < self.started_at);
            let other_write = find_last_write(directory.pin.get_path(), directory.kind)?;
            if own_write.is_some() && other_write.is_none() {
                return Ok(false);
            }
            (initial_write, last_write) =
                (initial_write.max(own_write), last_write.max(other_write));
        }
        Ok(initial_write < last_write && last_write < Some(self.started_at))
    }

    /// Also binds `disk` to the state directories that were created since the last call.
    pub fn bind_directories(&self, disk: &Disk) -> io::Result<()> {
        let mut directories = self.directories.lock();
        let ledger_path = self.data_path.join(DataDirectory::LEDGER_DIRECTORY);
        for (path, kind) in [
            (self.data_path.clone(), None),
            (self.data_path.join(DataDirectory::VOTE_LOG_DIRECTORY), Some(DirectoryKind::VoteLog)),
            (ledger_path.clone(), Some(DirectoryKind::Ledger)),
            (ledger_path.join(SEGMENT_DIRECTORY), Some(DirectoryKind::Segments)),
            (ledger_path.join(INDEX_DIRECTORY), Some(DirectoryKind::Index)),
        ] {
            if path.is_dir() && directories.iter().all(|it| it.pin.get_path() != path) {
                let pin = PinnedDirectory::open(&path)?.into();
                let initial_write = find_last_write(&path, kind)?;
                directories.push(StateDirectory { pin, kind, initial_write });
            }
        }
        disk.bind_directories(directories.iter().map(|it| it.pin.clone()).collect());
        Ok(())
    }
}

/// Returns the latest modification time of the product's files in the directory `path`.
fn find_last_write(path: &Path, kind: Option<DirectoryKind>) -> io::Result<Option<SystemTime>> {
    let Some(kind) = kind.filter(|_| path.is_dir()) else { return Ok(None) };
    let names = Disk::default().list_files(path)?;
    names.iter().filter(|name| kind.has_file_name(name)).try_fold(None, |latest, name| {
        match path.join(name).symlink_metadata() {
            // The validator's threads run during the second binding of a recovery.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(latest),
            metadata => Ok(latest.max(Some(metadata?.modified()?))),
        }
    })
}
