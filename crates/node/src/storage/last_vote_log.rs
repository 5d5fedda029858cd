//! Names the directory whose vote log holds the validator's last vote.
//!
//! A mount point can hide an intact log of the same key, such as the substitute of an earlier outage.
//! Only a file outside the log's directory tells the two apart. Its loss or an edit can only keep a
//! replaced storage secret until the next vote, or cause what deleting the log would.

use std::io;
use std::path::Path;

use kiravale_ledger::{DamageLog, Disk, read_from_device};
use kiravale_types::encoding::format_json;
use serde::{Deserialize, Serialize};

use crate::DataDirectory;
use crate::storage::directory_guard::{DirectoryId, read_directory_id};
use crate::storage::hint_files::HintFiles;

pub(crate) const LAST_VOTE_LOG_FILE: &str = "last-vote-log.json";
const MAX_FILE_BYTES: u64 = 4096;

/// The content of [`LAST_VOTE_LOG_FILE`].
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LastVoteLog {
    /// A copy of the data directory has other directories, of which the file states nothing.
    data_directory: DirectoryId,
    log_directory: DirectoryId,
    /// Whether a start since that vote has found another directory, with no log.
    was_missing: bool,
}

/// Returns whether the validator's last vote is known to be in another directory than `vote-log/` is now.
pub(crate) fn is_last_vote_elsewhere(data_path: &Path) -> io::Result<bool> {
    let Some(last) = read_file(data_path)? else { return Ok(false) };
    Ok(last.log_directory != read_log_directory_id(data_path)?)
}

/// Records that the log in `vote-log/` has a durable vote, which every other log lacks. If it has replaced
/// a missing log, that one is now lost for good, which is a finding.
pub(crate) fn record_vote(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let current = LastVoteLog {
        data_directory: read_directory_id(data_path)?,
        log_directory: read_log_directory_id(data_path)?,
        was_missing: false,
    };
    let last = read_file(data_path)?;
    if last.is_some_and(|last| last.was_missing && last.log_directory != current.log_directory) {
        damage_log.record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
    }
    files.store_file(disk, LAST_VOTE_LOG_FILE, format_json(&current))
}

fn read_file(data_path: &Path) -> io::Result<Option<LastVoteLog>> {
    let bytes = match read_from_device(&data_path.join(LAST_VOTE_LOG_FILE), 0..MAX_FILE_BYTES) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => return Ok(None),
        bytes => bytes?,
    };
    let data_directory = read_directory_id(data_path)?;
    let last = serde_json::from_slice::<LastVoteLog>(&bytes).ok();
    Ok(last.filter(|last| last.data_directory == data_directory))
}

fn read_log_directory_id(data_path: &Path) -> io::Result<DirectoryId> {
    read_directory_id(&data_path.join(DataDirectory::VOTE_LOG_DIRECTORY))
}
