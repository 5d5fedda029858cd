//! Detects a `validator.key` that is not the key of its data directory, before any file is changed.

use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_consensus::{Record, StateRecord, decode_log};
use kiravale_ledger::{
    Disk, StorageKey, VoteLog, is_ledger_of_key, is_ledger_of_other_key, read_ledger_id,
};
use kiravale_types::{Committee, PublicKey, SecretKey};

use crate::DataDirectory;
use crate::storage::key_replacement::load_key_succession;
use crate::storage::log_recovery::{has_log_file, is_log_upgraded, read_state_records};
use crate::storage::storage_secret::{SECRET_FILE, WrappingKeys};
use crate::storage::volumes::parse_regular_file;

/// Holds the public key of `validator.key` as of the last start. It detects an operator's mistake where
/// no signed file can, and authenticates nothing.
pub(crate) const OWNER_FILE: &str = "owner-public-key";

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
            || is_directory_owner(data_path, committee, keys.current),
        "the files in {data_path:?} belong to another key than {public_key}, or to another {}; \
         provide their key as {}, and a new key only as {}; if their key is lost or {SECRET_FILE} \
         is damaged, move {SECRET_FILE}, {OWNER_FILE} and {}/ away, and the validator rejoins; \
         for a key outside the validator set, also move {}/ away, and pass it to `kiravale restore`",
        DataDirectory::GENESIS_FILE,
        DataDirectory::KEY_FILE,
        DataDirectory::NEXT_KEY_FILE,
        DataDirectory::VOTE_LOG_DIRECTORY,
        DataDirectory::LEDGER_DIRECTORY,
    );
    Ok(())
}

/// Fails unless a known set had `key` for the member of `next_key`, or no set had it and it is the key of the
/// files in `data_path`. A rotation deletes `key`, so any other one would be lost.
pub(crate) fn check_retired_key(
    data_path: &Path,
    committee: &Committee,
    key: &SecretKey,
    next_key: PublicKey,
) -> Result<()> {
    let (retired_key, secret) =
        (key.get_public_key(), StorageKey::new(key, committee.get_ledger_id()));
    let find_name = |key| committee.find_member(&key).map(|member| &member.name);
    let is_directory_key = || {
        let ledger_path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
        read_owner(data_path) == Some(retired_key)
            || is_ledger_of_key(&ledger_path, &secret).unwrap_or(false)
            // An earlier rotation has replaced it, and could not overwrite its file.
            || load_key_succession(data_path).find_latest_key(committee.get_ledger_id(), retired_key)
                != retired_key
    };
    ensure!(
        find_name(retired_key).map_or_else(is_directory_key, |it| find_name(next_key) == Some(it)),
        "{next_file} holds the validator's key {next_key}, and {key_file} holds {retired_key}, \
         which is no earlier key of that member; provide the validator's key as {key_file}, and a \
         new key only as {next_file}",
        key_file = DataDirectory::KEY_FILE,
        next_file = DataDirectory::NEXT_KEY_FILE,
    );
    Ok(())
}

/// Returns `false` only if the ledger belongs to none of `keys`, and an intact vote log, or else the
/// ledger or [`OWNER_FILE`], belongs to another key. Recovery reports the files that are unreadable.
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
        let find_member_id = |key| Some(committee.find_member(&key)?.id);
        let public_key = keys.current.get_public_key();
        let owner_id = read_owner(data_path).and_then(find_member_id);
        if owner_id.zip(find_member_id(public_key)).is_some_and(|(owner_id, id)| owner_id != id) {
            return false;
        }
        // A validator that has lost its log and its secret must be able to rejoin.
        return committee.find_validator(&public_key).is_some()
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

fn is_directory_owner(data_path: &Path, committee: &Committee, key: &SecretKey) -> bool {
    let public_key = key.get_public_key();
    // A replica or a candidate signs no vote log. With another genesis file it would look the same.
    if committee.find_member(&public_key).is_none() {
        let ledger_path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
        return read_owner(data_path) == Some(public_key)
            && read_ledger_id(&ledger_path).is_ok_and(|id| id == Some(*committee.get_ledger_id()));
    }
    // A new key has signed nothing in the log until it votes.
    let log_path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let secret = StorageKey::new(key, committee.get_ledger_id());
    committee.find_validator(&public_key).is_some()
        && (find_log_signer(data_path, committee) == Some(public_key)
            || VoteLog::has_key(Disk::default(), &log_path, &secret).unwrap_or(false))
}

/// Returns the key that [`OWNER_FILE`] names in a data directory or a backup.
pub(crate) fn read_owner(path: &Path) -> Option<PublicKey> {
    parse_regular_file(&path.join(OWNER_FILE), |text| text.trim().parse::<PublicKey>()).ok()
}

/// Returns the key of the last own vote or log identity that verifies in the vote log.
fn find_log_signer(data_path: &Path, committee: &Committee) -> Option<PublicKey> {
    let path = data_path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let records = read_state_records(&Disk::default(), &path).ok()?.ok()?;
    decode_log(records, committee).ok()?.iter().rev().find_map(|record| match record {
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
