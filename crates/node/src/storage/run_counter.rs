//! Keeps the vote log's newest token beside the validator key, where no copy of the data directory has it.
//!
//! A copy or a snapshot of a data directory is consistent, so none of its files can show a later run. A start
//! is therefore refused if the log's tokens are below the counter. The counter advances in three durable steps:
//!
//! 1. The counter file reserves a token, which no other copy of the log can then draw.
//! 2. The log's directory stores that token.
//! 3. The counter file requires it.
//!
//! The log satisfies the counter after each step, so no crash causes a refusal. The counter belongs to the
//! key's file and not to the key, so it continues through a rotation that replaces the file's content.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use kiravale_ledger::{Disk, FileSystem, read_from_device};
use kiravale_types::Digest;
use kiravale_types::encoding::format_json;
use serde::{Deserialize, Serialize};

use crate::DataDirectory;
use crate::storage::last_vote_log::{
    add_log_token, draw_token, is_log_outdated, read_log_token, read_recorded_token,
};
use crate::storage::log_recovery::has_log_file;
use crate::storage::substitute_log::has_linked_last_vote;

const MAX_FILE_BYTES: u64 = 4096;

/// The content of a counter file. Both values are 0 if the file is absent.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
struct RunCounter {
    /// A log with no token at or above this one lacks votes.
    required: u64,
    /// The greatest token that any copy of the log may have.
    reserved: u64,
}

/// A token that has passed step 1.
pub(super) struct TokenReservation {
    counter_path: PathBuf,
    pub token: u64,
}

/// Returns the path of the counter file, or `None` if `validator.key` is no symbolic link. Several validators
/// may share a key directory, and several ledgers a key.
pub(crate) fn find_counter_path(
    data_path: &Path,
    ledger_id: &Digest,
) -> io::Result<Option<PathBuf>> {
    find_counter_of_key(&data_path.join(DataDirectory::KEY_FILE), ledger_id)
}

fn find_counter_of_key(key_path: &Path, ledger_id: &Digest) -> io::Result<Option<PathBuf>> {
    let extension = format!("{:.16}.run-counter", ledger_id.to_string());
    let target_path = key_path.is_symlink().then(|| key_path.canonicalize()).transpose()?;
    Ok(target_path.map(|path| path.with_added_extension(extension)))
}

/// Returns the path of the counter file if that shows a vote.
pub(super) fn find_used_counter(
    data_path: &Path,
    ledger_id: &Digest,
) -> io::Result<Option<PathBuf>> {
    Ok(read_required_token(data_path, ledger_id)?.map(|(path, _)| path))
}

/// Returns whether the counter at `counter_path` has reserved the log's newest token. Otherwise the run that
/// drew the token could not write the counter, or was one of an earlier release.
pub(crate) fn has_counted_last_run(data_path: &Path, counter_path: &Path) -> io::Result<bool> {
    // A running validator reserves each token before it stores it, so the token is read first.
    let token = read_log_token(data_path)?;
    Ok(read_counter(counter_path)?.reserved >= token)
}

/// Fails if a start in `data_path` could vote from a log that lacks the votes of a later run.
pub(crate) fn check_run_counter(data_path: &Path, ledger_id: &Digest) -> Result<()> {
    let Some((counter_path, required)) = read_required_token(data_path, ledger_id)? else {
        return Ok(());
    };
    let is_safe = || -> io::Result<bool> {
        let is_record_current = read_recorded_token(data_path)? >= required;
        // A missing or outdated log is lost (D4), or replaced by the linked log of the recorded vote.
        Ok(match has_log_file(data_path) {
            true if read_log_token(data_path)? >= required => true,
            true => is_record_current && is_log_outdated(data_path)?,
            false => is_record_current || !has_linked_last_vote(data_path)?,
        })
    };
    ensure!(
        is_safe().with_context(|| format!("cannot read the vote tokens in {data_path:?}"))?,
        "{data_path:?} is an outdated copy: the run counter {counter_path:?} shows later votes than \
         its vote log has, so a start could fork the ledger; mount the volume or use the directory \
         of the last run; if that is lost, run `kiravale restore`, or move {}/ and {}/ away, and the \
         validator rejoins; see \"An outdated data directory\" in docs/runbooks.md",
        DataDirectory::VOTE_LOG_DIRECTORY,
        DataDirectory::LOG_LINK_DIRECTORY,
    );
    Ok(())
}

/// If the log is missing, lets the one that replaces it pass [`check_run_counter`] before its first vote.
/// That log starts with a state loss or a reconstruction, and so accounts for every earlier vote.
pub(crate) fn admit_replacement_log(
    disk: &Disk,
    data_path: &Path,
    ledger_id: &Digest,
) -> Result<()> {
    if !has_log_file(data_path)
        && let Some((_, required)) = read_required_token(data_path, ledger_id)?
    {
        let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        let store_token = || {
            disk.create_directory(&path)?;
            let disk = disk.pin_directories(&[&path])?;
            // A volume that was mounted since the first listing may hold an old log.
            if has_log_file(data_path) { Ok(()) } else { add_log_token(&disk, data_path, required) }
        };
        store_token().with_context(|| format!("cannot write to {path:?}"))?;
    }
    Ok(())
}

/// Performs step 1. It returns `None` without a key directory, or if that is unavailable or read-only.
pub(super) fn reserve_token(
    data_path: &Path,
    ledger_id: &Digest,
) -> io::Result<Option<TokenReservation>> {
    let is_unwritable = |error: &io::Error| {
        use ErrorKind::{NotFound, PermissionDenied, ReadOnlyFilesystem};
        matches!(error.kind(), NotFound | PermissionDenied | ReadOnlyFilesystem)
    };
    let store_reservation = || {
        let Some(counter_path) = find_counter_path(data_path, ledger_id)? else { return Ok(None) };
        let counter = read_counter(&counter_path)?;
        let token = draw_token(data_path, counter.reserved.max(counter.required));
        write_counter(&counter_path, RunCounter { reserved: token, ..counter })?;
        Ok(Some(TokenReservation { counter_path, token }))
    };
    store_reservation().or_else(|error| {
        if !is_unwritable(&error) {
            return Err(error);
        }
        tracing::warn!(%error, "no start can detect an outdated copy of the data directory");
        Ok(None)
    })
}

impl TokenReservation {
    /// Performs step 3.
    pub fn require_token(self) -> io::Result<()> {
        write_counter(&self.counter_path, RunCounter { required: self.token, reserved: self.token })
    }
}

/// A linked next key has its own counter, which the votes after the rotation advance. A copy from before the
/// rotation would vote with that key too, so the greater token counts.
fn read_required_token(data_path: &Path, ledger_id: &Digest) -> io::Result<Option<(PathBuf, u64)>> {
    // A start ignores a next key that it cannot read.
    let next_path = find_counter_of_key(&data_path.join(DataDirectory::NEXT_KEY_FILE), ledger_id);
    let paths = [find_counter_path(data_path, ledger_id)?, next_path.unwrap_or(None)];
    let mut tokens = Vec::new();
    for path in paths.into_iter().flatten() {
        let RunCounter { required, .. } = read_counter(&path)?;
        tokens.extend((required > 0).then_some((path, required)));
    }
    Ok(tokens.into_iter().max_by_key(|&(_, required)| required))
}

fn read_counter(path: &Path) -> io::Result<RunCounter> {
    let parse_file = || match &read_from_device(path, 0..MAX_FILE_BYTES)?[..] {
        [] => io::Result::Ok(RunCounter::default()),
        bytes => Ok(serde_json::from_slice(bytes)?),
    };
    parse_file().map_err(|error| {
        let advice = "if the data directory is that of the last run, delete the file";
        let message = format!("cannot read the run counter {path:?}: {error}; {advice}");
        io::Error::new(error.kind(), message)
    })
}

fn write_counter(path: &Path, counter: RunCounter) -> io::Result<()> {
    Disk::default().replace_file(path, format_json(&counter).as_bytes()).map_err(|error| {
        io::Error::new(error.kind(), format!("cannot write the run counter {path:?}: {error}"))
    })
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests;
