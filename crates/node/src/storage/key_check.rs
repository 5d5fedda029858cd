//! Detects a `validator.key` that is not the key of its data directory, before any file is changed.

use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_consensus::{Record, StateRecord, decode_log};
use kiravale_ledger::{
    Disk, FileSystem, StorageKey, UnauthenticatedLog, VoteLog, is_ledger_of_key,
    is_ledger_of_other_key,
};
use kiravale_types::{Committee, PublicKey};

use crate::DataDirectory;
use crate::storage::log_recovery::is_log_upgraded;
use crate::storage::storage_secret::{SECRET_FILE, WrappingKeys};

/// Fails if the files of `data_path` belong to another key than `keys`, none of which unwraps the secret
/// file. `has_secret_file` is whether that file has content.
///
/// A lost secret file looks like a wrong key, so only the proven owner continues without it.
pub(super) fn check_directory_key(
    data_path: &Path,
    committee: &Committee,
    keys: WrappingKeys,
    has_secret_file: bool,
) -> Result<()> {
    let public_key = keys.current.get_public_key();
    ensure!(
        !has_secret_file && accepts_derived_secret(data_path, committee, keys)
            || is_directory_owner(data_path, committee, public_key),
        "the files in {data_path:?} belong to another key than {public_key}, or to another {}; \
         provide their key as {}, and a new key only as {}; if their key is lost or {SECRET_FILE} \
         is damaged, move {SECRET_FILE} and {}/ away, and the validator rejoins; for a key \
         outside the validator set, also move {}/ away, and pass it to `kiravale restore`",
        DataDirectory::GENESIS_FILE,
        DataDirectory::KEY_FILE,
        DataDirectory::NEXT_KEY_FILE,
        DataDirectory::VOTE_LOG_DIRECTORY,
        DataDirectory::LEDGER_DIRECTORY,
    );
    Ok(())
}

/// Fails unless a known set had `retired_key` for the member of `next_key`. A rotation trusts the MACs of
/// `retired_key` and deletes it, so any other key would authenticate an editor's files, or be lost.
pub(super) fn check_retired_key(
    committee: &Committee,
    retired_key: PublicKey,
    next_key: PublicKey,
) -> Result<()> {
    let find_name = |key| committee.find_member(&key).map(|member| &member.name);
    ensure!(
        find_name(retired_key).is_some_and(|name| find_name(next_key) == Some(name)),
        "{next_file} holds the validator's key {next_key}, and {key_file} holds {retired_key}, \
         which is no earlier key of that member; provide the validator's key as {key_file}, and a \
         new key only as {next_file}",
        key_file = DataDirectory::KEY_FILE,
        next_file = DataDirectory::NEXT_KEY_FILE,
    );
    Ok(())
}

/// Returns `false` only if the ledger belongs to none of `keys`, and an intact vote log, or else the
/// ledger, belongs to another key. Recovery reports the files that are unreadable.
fn accepts_derived_secret(data_path: &Path, committee: &Committee, keys: WrappingKeys) -> bool {
    let own_keys = Vec::from_iter([keys.current].into_iter().chain(keys.retired));
    let mut secrets = own_keys.iter().map(|key| StorageKey::new(key, committee.get_ledger_id()));
    let [ledger_path, log_path] =
        [DataDirectory::LEDGER_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY]
            .map(|name| data_path.join(name));
    if secrets.clone().any(|secret| is_ledger_of_key(&ledger_path, &secret).unwrap_or(false)) {
        return true;
    }
    if !has_log_file(data_path) {
        // A validator that has lost its log and its secret must be able to rejoin.
        return committee.find_validator(&keys.current.get_public_key()).is_some()
            || !secrets.all(|it| is_ledger_of_other_key(&ledger_path, &it).unwrap_or(false));
    }
    let is_foreign = |secret| VoteLog::has_other_key(Disk::default(), &log_path, &secret);
    if secrets.all(|secret| is_foreign(secret).unwrap_or(false)) {
        return false;
    }
    // A log of version 1 has no MACs, so only its signatures show its key.
    is_log_upgraded(data_path).unwrap_or(true)
        || find_log_signer(data_path, committee)
            .is_none_or(|signer| own_keys.iter().any(|key| key.get_public_key() == signer))
}

/// Returns whether the directory of the vote log holds a file of records.
fn has_log_file(data_path: &Path) -> bool {
    let names = Disk::default().list_files(&data_path.join(DataDirectory::VOTE_LOG_DIRECTORY));
    names.unwrap_or_default().iter().any(|name| name.ends_with(".log"))
}

fn is_directory_owner(data_path: &Path, committee: &Committee, public_key: PublicKey) -> bool {
    committee.find_validator(&public_key).is_some()
        && find_log_signer(data_path, committee) == Some(public_key)
}

/// Returns the key of the last own vote or log identity that verifies in the vote log.
fn find_log_signer(data_path: &Path, committee: &Committee) -> Option<PublicKey> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let log = UnauthenticatedLog::read(Disk::default(), &path).ok()?.ok()?;
    decode_log(log.records, committee).ok()?.iter().rev().find_map(|record| match record {
        Record::State(StateRecord::LogIdentity(identity)) => {
            let set = committee.get_set_by_number(identity.body.set_number)?;
            set.get_public_key(identity.signer).copied().filter(|_| set.verify(identity))
        }
        Record::State(StateRecord::Message(message)) => {
            let vote = message.get_vote().filter(|vote| committee.verify(vote))?;
            committee.get_public_key(vote.signer).copied()
        }
        _ => None,
    })
}
