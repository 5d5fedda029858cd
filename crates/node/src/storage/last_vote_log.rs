//! Names the directory whose vote log holds the validator's last vote.
//!
//! A mount point can hide an intact log of the same key, such as the substitute of an earlier outage.
//! Only a file outside the log's directory tells the two apart. No vote of another directory is sent before
//! that file names it.
//!
//! A log in any other directory is outdated, and so lost (D4), unless it has the file's token. Each process
//! draws a token at its first vote, and stores it only beside its own log. So a copy that was made after the
//! last run has it, and a directory that an earlier run has left behind does not. Tokens increase, which
//! also exposes the log of an earlier run in a directory with the same id, or in a copy of the data directory.
//! The file therefore keeps its token when it names no log, as after a restore.
//!
//! The file's loss or an edit can keep a replaced storage secret until the next vote, or cause what deleting
//! the log or putting back an older one would.

use std::io;
use std::path::Path;
use std::time::UNIX_EPOCH;

use kiravale_ledger::{DamageLog, Disk, read_from_device};
use kiravale_types::encoding::format_json;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::DataDirectory;
use crate::storage::directory_guard::{DirectoryId, read_directory_id};
use crate::storage::hint_files::HintFiles;

pub(crate) const LAST_VOTE_LOG_FILE: &str = "last-vote-log.json";
/// The path of [`kiravale_ledger::VOTE_TOKEN_FILE`] in the data directory. It lists the log's tokens.
pub(super) const TOKEN_FILE: &str = "vote-log/vote-tokens.json";
const MAX_FILE_BYTES: u64 = 4096;

/// The content of [`LAST_VOTE_LOG_FILE`].
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
struct LastVoteLog {
    /// A copy of the data directory has other directories, of which the file states nothing.
    data_directory: DirectoryId,
    log_directory: DirectoryId,
    /// Whether a start since that vote has found a new directory, with no log.
    was_missing: bool,
    /// Whether that directory has taken the place of another, which may return.
    #[serde(default)]
    is_substitute: bool,
    #[serde(default)]
    token: u64,
}

/// The field of [`LAST_VOTE_LOG_FILE`] that also holds in a copy of the data directory, and without a log.
#[derive(Default, Serialize, Deserialize)]
struct RecordedToken {
    token: u64,
}

/// Returns whether `vote-log/` may lack a vote that the validator has stored in another directory or volume.
pub(crate) fn is_log_outdated(data_path: &Path) -> io::Result<bool> {
    let tokens = read_tokens(data_path)?;
    if let Some(last) = read_file(data_path)?
        && last.log_directory != read_log_directory_id(data_path)?
    {
        return Ok(!tokens.contains(&last.token));
    }
    // A block-level copy has the id of its original. A greater token only shows that the record is old.
    let recorded_token = read_recorded_token(data_path)?;
    Ok(tokens.iter().max().is_some_and(|&token| token < recorded_token))
}

/// States that the log in `vote-log/` accounts for every vote so far, although it is no copy.
pub(crate) fn store_current_token(disk: &Disk, data_path: &Path) -> io::Result<()> {
    let Some(RecordedToken { token }) = parse_file(data_path)? else { return Ok(()) };
    add_log_token(disk, data_path, token)
}

/// States that the log in `vote-log/` accounts for the votes of the run with `token`.
pub(super) fn add_log_token(disk: &Disk, data_path: &Path, token: u64) -> io::Result<()> {
    let greater_token = read_log_token(data_path).ok().filter(|&it| it > token);
    let tokens = Vec::from_iter([token].into_iter().chain(greater_token));
    disk.replace_file(&data_path.join(TOKEN_FILE), format_json(&tokens).as_bytes())
}

/// Returns the greatest token of the log in `vote-log/`, or 0.
pub(super) fn read_log_token(data_path: &Path) -> io::Result<u64> {
    Ok(read_tokens(data_path)?.into_iter().max().unwrap_or(0))
}

/// Returns the token of [`LAST_VOTE_LOG_FILE`], or 0.
pub(super) fn read_recorded_token(data_path: &Path) -> io::Result<u64> {
    Ok(parse_file::<RecordedToken>(data_path)?.unwrap_or_default().token)
}

/// Makes [`LAST_VOTE_LOG_FILE`] name no log, before a restore moves that away with its tokens.
pub(super) fn forget_log_directory(disk: &Disk, data_path: &Path) -> io::Result<()> {
    let text = format_json(&RecordedToken { token: find_greatest_token(data_path) });
    disk.replace_file(&data_path.join(LAST_VOTE_LOG_FILE), text.as_bytes())
}

/// Returns whether the last vote is in a directory that has taken the place of another.
pub(super) fn is_last_vote_in_substitute(data_path: &Path) -> io::Result<bool> {
    Ok(read_file(data_path)?.is_some_and(|last| last.is_substitute))
}

/// Returns whether the validator's last vote is known to be in another directory than `vote-log/` is now.
pub(crate) fn is_last_vote_elsewhere(data_path: &Path) -> io::Result<bool> {
    let Some(last) = read_file(data_path)? else { return Ok(false) };
    Ok(last.log_directory != read_log_directory_id(data_path)?)
}

/// Returns whether the validator's last vote is known to be in the directory with `id`.
pub(super) fn is_directory_of_last_vote(data_path: &Path, id: DirectoryId) -> io::Result<bool> {
    Ok(read_file(data_path)?.is_some_and(|last| last.log_directory == id))
}

/// Records that the log in `vote-log/` has a durable vote, which every other log lacks. If it has replaced
/// a missing log, that one is now lost for good, which is a finding.
pub(crate) fn record_vote(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    record_vote_with_token(disk, files, damage_log, draw_token(files.get_data_path(), 0))
}

/// Like [`record_vote`], with a result of [`draw_token`].
pub(super) fn record_vote_with_token(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
    token: u64,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let is_substitute =
        is_last_vote_in_substitute(data_path)? || is_last_vote_elsewhere(data_path)?;
    record_log(disk, files, damage_log, is_substitute, token)
}

/// Like [`record_vote`], after the log of the last vote was copied to `vote-log/`.
pub(super) fn record_copied_log(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    record_log(disk, files, damage_log, false, draw_token(files.get_data_path(), 0))
}

fn record_log(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
    is_substitute: bool,
    token: u64,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let last = read_file(data_path)?;
    let current = LastVoteLog {
        data_directory: read_directory_id(data_path)?,
        log_directory: read_log_directory_id(data_path)?,
        was_missing: false,
        is_substitute,
        token,
    };
    if last.is_some_and(|last| last.was_missing && last.log_directory != current.log_directory) {
        damage_log.record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
    }
    // The previous token counts until the second write is durable.
    let tokens = Vec::from_iter(last.into_iter().chain([current]).map(|it| it.token));
    files.store_file(disk, TOKEN_FILE, format_json(&tokens))?;
    files.store_file(disk, LAST_VOTE_LOG_FILE, format_json(&current))
}

/// Records that `vote-log/` holds no log. That is a finding at once only in the directory of the last vote,
/// because that directory may yet return.
pub(crate) fn record_missing_log(
    disk: &Disk,
    files: &HintFiles,
    damage_log: &DamageLog,
) -> io::Result<()> {
    let data_path = files.get_data_path();
    let Some(last) = read_file(data_path)? else { return Ok(()) };
    let log_directory @ (_, created_at) = read_log_directory_id(data_path)?;
    if last.log_directory != log_directory {
        // A directory from before that vote is the mount point of its volume.
        let recorded_at = data_path.join(LAST_VOTE_LOG_FILE).symlink_metadata()?.modified()?;
        if created_at.is_some_and(|time| time < recorded_at) {
            return Ok(());
        }
        let text = format_json(&LastVoteLog { was_missing: true, ..last });
        return files.store_file(disk, LAST_VOTE_LOG_FILE, text);
    }
    damage_log.record_file(DataDirectory::VOTE_LOG_DIRECTORY.as_ref());
    files.store_file(disk, LAST_VOTE_LOG_FILE, format_json(&RecordedToken { token: last.token }))
}

/// Returns a token above `known_token` and those of `data_path`. The clock also keeps it above lost ones.
pub(super) fn draw_token(data_path: &Path, known_token: u64) -> u64 {
    let now_ns = UNIX_EPOCH.elapsed().map_or(0, |it| it.as_nanos() as u64);
    let step = u64::from(rand::random::<u16>()) + 1;
    // Only an edited token overflows.
    now_ns.max(known_token).max(find_greatest_token(data_path)).checked_add(step).unwrap_or(now_ns)
}

fn find_greatest_token(data_path: &Path) -> u64 {
    read_log_token(data_path).unwrap_or(0).max(read_recorded_token(data_path).unwrap_or(0))
}

fn read_tokens(data_path: &Path) -> io::Result<Vec<u64>> {
    let bytes = read_from_device(&data_path.join(TOKEN_FILE), 0..MAX_FILE_BYTES)?;
    Ok(serde_json::from_slice(&bytes).unwrap_or_default())
}

fn read_file(data_path: &Path) -> io::Result<Option<LastVoteLog>> {
    let last = parse_file::<LastVoteLog>(data_path)?;
    let data_directory = read_directory_id(data_path)?;
    Ok(last.filter(|last| last.data_directory == data_directory))
}

fn parse_file<T: DeserializeOwned>(data_path: &Path) -> io::Result<Option<T>> {
    match read_from_device(&data_path.join(LAST_VOTE_LOG_FILE), 0..MAX_FILE_BYTES) {
        Err(error) if error.kind() == io::ErrorKind::PermissionDenied => Ok(None),
        bytes => Ok(serde_json::from_slice(&bytes?).ok()),
    }
}

fn read_log_directory_id(data_path: &Path) -> io::Result<DirectoryId> {
    read_directory_id(&data_path.join(DataDirectory::VOTE_LOG_DIRECTORY))
}

#[cfg(test)]
mod tests {
    use std::fs;
    use std::time::{Duration, SystemTime};

    use kiravale_ledger::VOTE_TOKEN_FILE;

    use super::*;

    #[derive(Debug, Clone, Copy, PartialEq)]
    enum Absence {
        DeletedFiles,
        DeletedDirectory,
        ReturningDirectory,
        UnmountedVolume,
    }

    #[test]
    fn token_file_is_a_file_of_the_vote_log() {
        let path = Path::new(DataDirectory::VOTE_LOG_DIRECTORY).join(VOTE_TOKEN_FILE);
        assert_eq!(path, Path::new(TOKEN_FILE));
    }

    #[test]
    fn missing_log_is_a_finding_unless_it_returns_or_is_only_unmounted() {
        use Absence::*;
        for absence in [DeletedFiles, DeletedDirectory, ReturningDirectory, UnmountedVolume] {
            let root = tempfile::tempdir().unwrap();
            let (disk, files, log) =
                (Disk::default(), HintFiles::new(root.path()), DamageLog::default());
            let [path, hidden_path] = ["vote-log", "hidden"].map(|name| root.path().join(name));
            fs::create_dir(&path).unwrap();
            record_vote(&disk, &files, &log).unwrap();
            let file = fs::File::open(root.path().join(LAST_VOTE_LOG_FILE)).unwrap();
            let voted_at = match absence {
                UnmountedVolume => SystemTime::now() + Duration::from_secs(3600),
                _ => SystemTime::UNIX_EPOCH,
            };
            file.set_modified(voted_at).unwrap();
            if absence != DeletedFiles {
                fs::rename(&path, &hidden_path).unwrap();
                fs::create_dir(&path).unwrap();
            }
            record_missing_log(&disk, &files, &log).unwrap();
            assert_eq!(log.get_finding_count(), u64::from(absence == DeletedFiles));
            if absence == ReturningDirectory {
                fs::rename(&hidden_path, &path).unwrap();
            }
            record_vote(&disk, &files, &log).unwrap();
            let is_lost = matches!(absence, DeletedFiles | DeletedDirectory);
            assert_eq!(log.get_finding_count(), u64::from(is_lost), "{absence:?}");
        }
    }
}
