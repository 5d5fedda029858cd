//! Tells an outage of a state directory from its loss (`journal/bugs/bug-k330-directory-outage.md`).
//!
//! The process is bound to the directories that it has opened. If a path names another directory or
//! none, nothing is written and each recovery fails, until one of these holds:
//!
//! - The directory returns.
//! - It is back under another device number, or was deleted and so cannot return. The path of a vote log
//!   must then hold this process's votes.
//! - The other directory is that of an earlier process: this one started during the outage.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

use anyhow::{Result, bail, ensure};
use kiravale_ledger::{
    DamageLog, DirectoryKind, Disk, FileSystem, INDEX_DIRECTORY, PinnedDirectory,
    SEGMENT_DIRECTORY, VoteTracker, read_from_device,
};
use kiravale_types::Digest;
use kiravale_types::encoding::format_json;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::data_directory::DataDirectory;
use super::hint_files::HintFiles;
use super::last_vote_log::{TOKEN_FILE, is_directory_of_last_vote};
use super::log_lock::VoteLogLock;
use super::substitute_log::copy_substitute_log;
use crate::common::clock::read_boot_id;

/// Lists the state directories of all processes, in order of first use. Its loss or an edit can only
/// cause a wait or the recovery that a restart would perform, or cause or hide a report.
pub(crate) const HISTORY_FILE: &str = "directory-history.json";
/// Names the ledger directory of the last recovery. Release 0.4.0 would drop that from [`HISTORY_FILE`].
const LAST_LEDGER_FILE: &str = "last-ledger.json";
const MAX_HISTORY_LENGTH: usize = 256;
const MAX_HISTORY_BYTES: u64 = 1 << 20;
const OUTAGE_ADVICE: &str = "the validator writes nothing, and resumes when it is back; if it is \
    gone or was replaced on purpose, restart the validator; see \"A missing directory\" in \
    docs/runbooks.md";

/// The state directories of one process.
#[derive(Debug)]
pub(crate) struct DirectoryGuard {
    data_path: PathBuf,
    started_at: SystemTime,
    directories: Mutex<Vec<StateDirectory>>,
    /// The content of [`HISTORY_FILE`], and whether it has been stored.
    history: Mutex<(Vec<FirstUse>, bool)>,
    pub vote_tracker: VoteTracker,
    pub log_lock: VoteLogLock,
    pub hint_files: HintFiles,
}

#[derive(Debug, Clone)]
struct StateDirectory {
    pin: Arc<PinnedDirectory>,
    /// `None` for the data directory, whose own files hold no history.
    kind: Option<DirectoryKind>,
    first_use: FirstUse,
    /// The directories that were first used before it.
    earlier_ids: Vec<DirectoryId>,
}

/// The inode number and the creation time. Unlike the device number, they outlast a reboot.
pub(super) type DirectoryId = (u64, Option<SystemTime>);

/// One item of [`HISTORY_FILE`].
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
struct FirstUse {
    id: DirectoryId,
    /// The result of [`find_last_write`] before that use.
    last_write: Option<SystemTime>,
}

/// The content of [`LAST_LEDGER_FILE`].
#[derive(Debug, Serialize, Deserialize)]
struct LastLedger {
    id: DirectoryId,
    /// The result of [`compute_mount_id`] at that recovery.
    mount_id: u64,
}

/// What [`LAST_LEDGER_FILE`] states about the present `ledger/` of a data directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum LedgerUse {
    /// The last recovery has used it, and no reboot has followed. So no power loss has dropped a write.
    SameBoot,
    /// A later recovery has used another directory, which may have more commits.
    Superseded,
    Unknown,
}

impl DirectoryGuard {
    pub fn new(data_path: &Path) -> Self {
        Self {
            data_path: data_path.to_owned(),
            started_at: SystemTime::now(),
            directories: Mutex::default(),
            history: Mutex::default(),
            vote_tracker: VoteTracker::default(),
            log_lock: VoteLogLock::default(),
            hint_files: HintFiles::new(data_path),
        }
    }

    /// Runs `open_files`, a recovery, with `disk` and its clones bound to the state directories. It
    /// fails without calling it during an outage. The ledger and the vote log must be closed.
    pub fn guard_recovery<T>(
        &self,
        disk: &Disk,
        damage_log: &DamageLog,
        open_files: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        // No check may write the tokens of one directory to the next.
        self.hint_files.forget_file(TOKEN_FILE);
        let deleted_paths = self.release_replaced_directories(damage_log)?;
        self.bind_directories(disk)?;
        // Without unsynced blocks, the recovery itself would see only what a power loss leaves.
        deleted_paths.iter().for_each(|path| damage_log.record_file(path));
        let files = open_files()?;
        // The recovery has created the missing ones.
        self.bind_directories(disk)?;
        if let Err(error) = self.store_last_ledger(disk) {
            tracing::warn!(%error, "cannot write {LAST_LEDGER_FILE}");
        }
        Ok(files)
    }

    fn store_last_ledger(&self, disk: &Disk) -> io::Result<()> {
        let path = self.data_path.join(DataDirectory::LEDGER_DIRECTORY);
        let last = LastLedger { id: read_directory_id(&path)?, mount_id: compute_mount_id(&path)? };
        self.hint_files.store_file(disk, LAST_LEDGER_FILE, format_json(&last))
    }

    /// Returns the paths of the released directories that were deleted, and have no replacement.
    fn release_replaced_directories(&self, damage_log: &DamageLog) -> Result<Vec<PathBuf>> {
        let mut directories = self.directories.lock();
        let (kept, replaced): (Vec<_>, Vec<_>) =
            directories.iter().cloned().partition(|it| it.pin.check_identity().is_ok());
        let log_path = self.data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        if self.has_previous_directories(&replaced)? {
            let paths = Vec::from_iter(replaced.iter().map(|it| it.pin.get_path()));
            tracing::warn!(?paths, "recovering from directories that were missing at the start");
            if log_path.is_dir() {
                let disk = Disk::default().pin_directories(&[&log_path])?;
                // The substitute's log is still readable, so the validator need not lose its votes.
                if let Some(substitute) = replaced.iter().find(|it| it.pin.get_path() == log_path)
                    && is_directory_of_last_vote(&self.data_path, substitute.first_use.id)?
                    && !substitute.pin.is_deleted()
                {
                    copy_substitute_log(&disk, &substitute.pin, &self.hint_files, damage_log)?;
                }
                self.vote_tracker.discard_outdated_log(disk, &log_path)?;
            }
        } else if let Some(absent) =
            replaced.iter().find(|it| !it.pin.is_deleted() && !it.is_remounted())
        {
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
        let deleted =
            replaced.iter().filter(|it| it.pin.is_deleted() && !it.pin.get_path().exists());
        Ok(deleted.map(|it| it.pin.get_path().to_owned()).collect())
    }

    /// Returns whether the paths of `replaced` now name directories that a process had used before
    /// those, and that hold later writes than those did at their first use. So neither a copy, nor an
    /// earlier outage's substitute, nor the source of a deliberate move qualifies. The directory of the
    /// last vote counts as an earlier one.
    fn has_previous_directories(&self, replaced: &[StateDirectory]) -> io::Result<bool> {
        let (mut initial_write, mut last_write) = (None, None);
        for StateDirectory { pin, kind, first_use, earlier_ids } in replaced {
            let is_earlier = || {
                let id = read_directory_id(pin.get_path())?;
                let is_last_log = *kind == Some(DirectoryKind::VoteLog)
                    && is_directory_of_last_vote(&self.data_path, id)?;
                io::Result::Ok(is_last_log || earlier_ids.contains(&id))
            };
            match find_last_write(pin.get_path(), *kind)? {
                None if first_use.last_write.is_none() => {}
                Some(time) if is_earlier()? => {
                    initial_write = initial_write.max(first_use.last_write);
                    last_write = last_write.max(Some(time));
                }
                _ => return Ok(false),
            }
        }
        Ok(initial_write < last_write)
    }

    /// Also binds `disk` to the state directories that were created since the last call.
    pub fn bind_directories(&self, disk: &Disk) -> io::Result<()> {
        let mut directories = self.directories.lock();
        let ledger_path = self.data_path.join(DataDirectory::LEDGER_DIRECTORY);
        let history_path = self.data_path.join(HISTORY_FILE);
        let mut history: Vec<FirstUse> = read_history(&history_path).unwrap_or_default();
        for (path, kind) in [
            (self.data_path.clone(), None),
            (self.data_path.join(DataDirectory::VOTE_LOG_DIRECTORY), Some(DirectoryKind::VoteLog)),
            (ledger_path.clone(), Some(DirectoryKind::Ledger)),
            (ledger_path.join(SEGMENT_DIRECTORY), Some(DirectoryKind::Segments)),
            (ledger_path.join(INDEX_DIRECTORY), Some(DirectoryKind::Index)),
        ] {
            if path.is_dir() && directories.iter().all(|it| it.pin.get_path() != path) {
                let pin = PinnedDirectory::open(&path)?.into();
                let id = read_directory_id(&path)?;
                let index = history.iter().position(|it| it.id == id).unwrap_or(history.len());
                if index == history.len() {
                    let last_write =
                        find_last_write(&path, kind)?.filter(|&it| it < self.started_at);
                    history.push(FirstUse { id, last_write });
                }
                let earlier_ids = history[..index].iter().map(|it| it.id).collect();
                directories.push(StateDirectory {
                    pin,
                    kind,
                    first_use: history[index],
                    earlier_ids,
                });
            }
        }
        disk.bind_directories(directories.iter().map(|it| it.pin.clone()).collect());
        let excess_count = history.len().saturating_sub(MAX_HISTORY_LENGTH);
        history.drain(..excess_count);
        *self.history.lock() = (history, false);
        if let Err(error) = self.store_history(disk) {
            tracing::warn!(%error, "cannot write {HISTORY_FILE}");
        }
        Ok(())
    }

    /// Writes [`HISTORY_FILE`] unless the device has it. Returns whether it had changed since the last call.
    pub fn store_history(&self, disk: &Disk) -> io::Result<bool> {
        let (history, is_stored) = &mut *self.history.lock();
        let (path, text) = (self.data_path.join(HISTORY_FILE), format_json(history));
        let has_changed = disk.read_from_device(&path, 0..MAX_HISTORY_BYTES)? != text;
        if has_changed {
            disk.replace_file(&path, text.as_bytes())?;
        }
        Ok(std::mem::replace(is_stored, true) && has_changed)
    }
}

/// Compares the ledger directory `ledger_path` with the history of the data directory `data_path`.
pub(crate) fn find_ledger_use(data_path: &Path, ledger_path: &Path) -> LedgerUse {
    let (Some(last), Ok(id)) = (read_last_ledger(data_path), read_directory_id(ledger_path)) else {
        return LedgerUse::Unknown;
    };
    let history = read_history(&data_path.join(HISTORY_FILE)).unwrap_or_default();
    if last.id != id && history.iter().any(|it| it.id == id) {
        LedgerUse::Superseded
    } else if last.id == id
        && read_boot_id().is_ok()
        && compute_mount_id(ledger_path).ok() == Some(last.mount_id)
    {
        LedgerUse::SameBoot
    } else {
        LedgerUse::Unknown
    }
}

/// Returns a value that is equal for all paths to the directory `path`, and differs for a copy, after a
/// reboot and on another machine.
pub(crate) fn compute_mount_id(path: &Path) -> io::Result<u64> {
    // Without a boot id, the device and the inode still tell most directories apart.
    let (boot_id, metadata) = (read_boot_id().unwrap_or_default(), path.metadata()?);
    // A block-level copy has the same inode numbers on another device.
    let identity = (boot_id, metadata.dev(), metadata.ino());
    let digest = Digest::hash_value("kiravale/directory-id/v2", &identity);
    Ok(u64::from_le_bytes(std::array::from_fn(|index| digest.0[index])))
}

impl StateDirectory {
    /// Returns whether its path names the same directory under another device number. Without a creation
    /// time, the root of any other volume would have the same id.
    fn is_remounted(&self) -> bool {
        let id @ (_, created_at) = self.first_use.id;
        created_at.is_some() && read_directory_id(self.pin.get_path()).is_ok_and(|it| it == id)
    }
}

fn read_last_ledger(data_path: &Path) -> Option<LastLedger> {
    let bytes = read_from_device(&data_path.join(LAST_LEDGER_FILE), 0..MAX_HISTORY_BYTES).ok()?;
    serde_json::from_slice(&bytes).ok()
}

fn read_history(path: &Path) -> io::Result<Vec<FirstUse>> {
    Ok(serde_json::from_slice(&read_from_device(path, 0..MAX_HISTORY_BYTES)?)?)
}

pub(super) fn read_directory_id(path: &Path) -> io::Result<DirectoryId> {
    path.metadata().map(|metadata| (metadata.ino(), metadata.created().ok()))
}

/// Returns the latest modification time of the product's files in the directory `path`.
pub(super) fn find_last_write(
    path: &Path,
    kind: Option<DirectoryKind>,
) -> io::Result<Option<SystemTime>> {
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
