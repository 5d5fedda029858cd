//! Keeps the vote log of a substitute directory reachable after a volume has been mounted over it.
//!
//! A validator that starts without its `vote-log/` volume votes in the mount point. A later process cannot
//! read below the mount, so [`LINK_DIRECTORY`] has a hard link to each file of that log.
//!
//! That directory is updated or removed before a vote in another file is sent. So it holds the last vote, or
//! a log that is lost, because it lacks its newest file or has a replaced secret.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use kiravale_ledger::{
    DamageLog, DirectoryKind, Disk, FileSystem, PinnedDirectory, UnauthenticatedLog, VoteLog,
    read_from_device,
};
use kiravale_types::encoding::format_json;

use crate::DataDirectory;
use crate::storage::directory_guard::{DirectoryId, find_last_write, read_directory_id};
use crate::storage::hint_files::HintFiles;
use crate::storage::last_vote_log::{
    is_directory_of_last_vote, is_last_vote_elsewhere, is_last_vote_in_substitute,
    record_copied_log,
};
use crate::storage::log_recovery::has_log_file;

const LINK_DIRECTORY: &str = DataDirectory::LOG_LINK_DIRECTORY;
/// Holds the [`DirectoryId`] of the linked directory.
const ORIGIN_FILE: &str = "origin.json";
/// Holds the [`DirectoryId`] of the directory to which a copy of the log has begun.
const DESTINATION_FILE: &str = "destination.json";
const MAX_ID_BYTES: u64 = 4096;

/// Returns whether `vote-log/` has taken the place of another directory, which may return.
pub(crate) fn is_substitute(data_path: &Path) -> io::Result<bool> {
    let id = read_directory_id(&data_path.join(DataDirectory::VOTE_LOG_DIRECTORY))?;
    Ok(read_stored_id(data_path, ORIGIN_FILE) == Some(id)
        || is_last_vote_elsewhere(data_path)?
        || is_last_vote_in_substitute(data_path)?)
}

/// Replaces the links by those of the present log if `is_substitute` holds and that is possible, and
/// otherwise removes them. After an error no vote may be sent.
pub(crate) fn update_links(disk: &Disk, data_path: &Path, is_substitute: bool) -> io::Result<()> {
    let path = data_path.join(LINK_DIRECTORY);
    let temporary_path = path.with_extension("tmp");
    disk.check_directories()?;
    if path.is_dir() {
        // A partial deletion could leave an older file that looks like a whole log.
        remove_entry(&temporary_path)?;
        fs::rename(&path, &temporary_path)?;
        File::open(data_path)?.sync_all()?;
    }
    let create_links = || {
        remove_entry(&temporary_path)?;
        if is_substitute {
            link_files(disk, data_path, &temporary_path)?;
            remove_entry(&path)?;
            fs::rename(&temporary_path, &path)?;
            File::open(data_path)?.sync_all()?;
        }
        io::Result::Ok(())
    };
    if let Err(error) = create_links() {
        // A directory on another volume is no mount point of this one.
        if error.kind() != ErrorKind::CrossesDevices {
            tracing::warn!(%error, ?path, "cannot link the files of the vote log");
        }
        _ = remove_entry(&temporary_path);
    }
    Ok(())
}

/// Returns whether the links are those of the log that the data directory names for its last vote.
pub(super) fn has_linked_last_vote(data_path: &Path) -> io::Result<bool> {
    let origin = read_stored_id(data_path, ORIGIN_FILE);
    origin.map_or(Ok(false), |id| is_directory_of_last_vote(data_path, id))
}

/// Copies the linked log to `vote-log/`, if that holds an earlier log of another directory. The vote log
/// must be closed.
pub(crate) fn restore_linked_log(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let [link_path, log_path] =
        [LINK_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY].map(|name| data_path.join(name));
    if !has_linked_last_vote(data_path)? {
        return Ok(());
    }
    let find_write_time = |path| find_last_write(path, Some(DirectoryKind::VoteLog));
    let is_interrupted_copy = || {
        read_stored_id(data_path, DESTINATION_FILE)
            .is_some_and(|id| read_directory_id(&log_path).is_ok_and(|it| it == id))
    };
    // The data volume may be back from a snapshot, or an earlier release may have voted since.
    let has_earlier_log = || {
        io::Result::Ok(
            has_log_file(data_path) && find_write_time(&log_path)? < find_write_time(&link_path)?,
        )
    };
    if (is_interrupted_copy() || has_earlier_log()?)
        && is_last_vote_elsewhere(data_path)?
        && UnauthenticatedLog::read_with_filter(Disk::default(), &link_path, |_| false)
            .is_ok_and(|log| log.is_ok())
    {
        let source = PinnedDirectory::open_without_links(&link_path)?.into();
        copy_substitute_log(&disk.pin_directories(&[&log_path])?, &source, files, damage_log)?;
    }
    Ok(())
}

/// Replaces the log in `vote-log/`, to which `disk` is pinned, by that of the last vote in `source`. If there
/// are links, [`restore_linked_log`] repeats an interrupted copy.
pub(super) fn copy_substitute_log(
    disk: &Disk,
    source: &Arc<PinnedDirectory>,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    tracing::warn!(path = ?log_path, "copying the later vote log of the substitute");
    if read_stored_id(data_path, ORIGIN_FILE).is_some() {
        let path = data_path.join(LINK_DIRECTORY).join(DESTINATION_FILE);
        disk.replace_file(&path, format_json(&read_directory_id(&log_path)?).as_bytes())?;
    }
    let record_copy = || record_copied_log(disk, files, damage_log);
    VoteLog::copy_later_log(disk.clone(), source, &log_path, record_copy)
}

fn link_files(disk: &Disk, data_path: &Path, destination: &Path) -> io::Result<()> {
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    fs::create_dir(destination)?;
    let mut names = disk.list_files(&log_path)?;
    names.retain(|name| DirectoryKind::VoteLog.has_file_name(name));
    // Another thread prunes the oldest file first, so this order leaves no gap.
    names.sort_unstable_by(|first, second| second.cmp(first));
    for name in names {
        match fs::hard_link(log_path.join(&name), destination.join(&name)) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            result => result?,
        }
    }
    let origin = format_json(&read_directory_id(&log_path)?);
    Disk::default().replace_file(&destination.join(ORIGIN_FILE), origin.as_bytes())?;
    disk.check_directories()
}

fn read_stored_id(data_path: &Path, name: &str) -> Option<DirectoryId> {
    let path = Some(data_path.join(LINK_DIRECTORY)).filter(|path| !path.is_symlink())?;
    let bytes = read_from_device(&path.join(name), 0..MAX_ID_BYTES).ok()?;
    serde_json::from_slice(&bytes).ok()
}

/// Removes a directory with its content, or another kind of file. It follows no link.
fn remove_entry(path: &Path) -> io::Result<()> {
    match path.symlink_metadata() {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        Ok(metadata) if metadata.is_dir() => fs::remove_dir_all(path),
        _ => fs::remove_file(path),
    }
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests;
