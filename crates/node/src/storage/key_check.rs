//! Decides which key is in use and whether it owns its data directory, before any file is changed.
//!
//! The key in use is that of `next-validator.key` if a rotation to it is proven, and otherwise that of
//! `validator.key`. The proof is the newest known set with the next key or, if no known set has that key,
//! the retired key's signature of it. No file that only the next key authenticates is a proof, because an
//! editor can write both. A key in no known set may be later than all of them, so it is never deleted, and
//! stays in use if `key-succession` shows that a rotation has led to it.
//!
//! The first of these files that names a key decides the owner:
//!
//! 1. `storage-secret`. If the key does not unwrap it, only [`is_directory_owner`] refutes that.
//! 2. The ledger, if it names this key. One of another key may be a copy, or precede a rotation.
//! 3. A vote log with records, or an empty one of this key.
//! 4. [`OWNER_FILE`] or else the next key, an empty vote log of another key, and a ledger of another key,
//!    as [`accepts_derived_secret`] combines them. No vote depends on those.
//!
//! A directory in which no file names a key belongs to any.

use std::path::Path;

use anyhow::{Result, ensure};
use kiravale_consensus::{Record, StateRecord, decode_log};
use kiravale_ledger::{
    Disk, StorageKey, VoteLog, is_ledger_of_key, is_ledger_of_other_key, read_ledger_id,
};
use kiravale_types::{Committee, PublicKey, SecretKey};

use crate::DataDirectory;
use crate::storage::data_directory::read_next_key;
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

/// Returns whether `next_key` has replaced `key`. `committee` is the newest known set.
pub(super) fn is_rotation_proven(
    data_path: &Path,
    committee: &Committee,
    key: PublicKey,
    next_key: PublicKey,
) -> bool {
    if committee.find_member(&next_key).is_none() {
        // The sets are stored only in `ledger/` and `vote-log/`, which may both be lost.
        return key != next_key && find_latest_key(data_path, committee, key) == next_key;
    }
    // If the next key were later than a key that a set has had, the known sets would have both.
    if committee.find_member(&key).is_none() && load_key_succession(data_path).ends_with_key(key) {
        return false;
    }
    let find_key =
        |set: &Committee| [key, next_key].into_iter().find(|it| set.find_validator(it).is_some());
    committee.iter_sets().find_map(find_key).is_some_and(|current_key| current_key != key)
}

/// Returns the last key to which the signatures in `key-succession` lead from `key`.
fn find_latest_key(data_path: &Path, committee: &Committee, key: PublicKey) -> PublicKey {
    load_key_succession(data_path).find_latest_key(committee.get_ledger_id(), key)
}

/// Fails unless `key` precedes `next_key` as one member's key, or no set had it and it is the key of the files
/// in `data_path`. A rotation deletes `key`, so any other one would be lost.
pub(crate) fn check_retired_key(
    data_path: &Path,
    committee: &Committee,
    key: &SecretKey,
    next_key: PublicKey,
) -> Result<()> {
    let (retired_key, secret) =
        (key.get_public_key(), StorageKey::new(key, committee.get_ledger_id()));
    let find_name = |key| committee.find_member(&key).map(|member| &member.name);
    let latest_key = find_latest_key(data_path, committee, retired_key);
    let is_directory_key = || {
        let ledger_path = data_path.join(DataDirectory::LEDGER_DIRECTORY);
        read_owner(data_path) == Some(retired_key)
            || is_ledger_of_key(&ledger_path, &secret).unwrap_or(false)
            // An earlier rotation has replaced it, and could not overwrite its file.
            || latest_key != retired_key
    };
    ensure!(
        match (find_name(retired_key), find_name(next_key)) {
            (None, _) => is_directory_key(),
            (Some(_), None) => latest_key == next_key,
            (name, next_name) => name == next_name,
        },
        "{next_file} holds the validator's key {next_key}, and {key_file} holds {retired_key}, \
         which is no earlier key of that member; provide the validator's key as {key_file}, and a \
         new key only as {next_file}",
        key_file = DataDirectory::KEY_FILE,
        next_file = DataDirectory::NEXT_KEY_FILE,
    );
    Ok(())
}

/// Applies the steps of the module's rule after `storage-secret`. Recovery reports the files that are
/// unreadable.
fn accepts_derived_secret(data_path: &Path, committee: &Committee, keys: WrappingKeys) -> bool {
    let own_keys = Vec::from_iter([keys.current].into_iter().chain(keys.retired));
    let is_own_key = |public_key| own_keys.iter().any(|key| key.get_public_key() == public_key);
    let secrets =
        Vec::from_iter(own_keys.iter().map(|key| StorageKey::new(key, committee.get_ledger_id())));
    let [ledger_path, log_path] =
        [DataDirectory::LEDGER_DIRECTORY, DataDirectory::VOTE_LOG_DIRECTORY]
            .map(|name| data_path.join(name));
    if secrets.iter().any(|secret| is_ledger_of_key(&ledger_path, secret).unwrap_or(false)) {
        return true;
    }
    let (public_key, owner) = (keys.current.get_public_key(), read_owner(data_path));
    let is_validator = committee.find_validator(&public_key).is_some();
    let has_foreign_ledger =
        secrets.iter().all(|it| is_ledger_of_other_key(&ledger_path, it).unwrap_or(false));
    if !has_log_file(data_path) {
        let find_member_id = |key| Some(committee.find_member(&key)?.id);
        let named_key = owner.or_else(|| Some(read_next_key(data_path).ok()??.get_public_key()));
        let member_ids = named_key.and_then(find_member_id).zip(find_member_id(public_key));
        // A validator that has lost its log and its secret must be able to rejoin.
        return member_ids.is_none_or(|(owner_id, id)| owner_id == id)
            && (is_validator || !has_foreign_ledger);
    }
    let is_foreign = |secret| VoteLog::has_other_key(Disk::default(), &log_path, secret);
    if secrets.iter().all(|secret| is_foreign(secret).unwrap_or(false)) {
        // A key outside the set never writes the log, so an empty one keeps the key of `init`.
        return is_log_empty(&log_path)
            && owner.map_or(!is_validator && !has_foreign_ledger, is_own_key);
    }
    // A log of version 1 has no MACs, so only its signatures show its key.
    is_log_upgraded(data_path).unwrap_or(true)
        || find_log_signer(data_path, committee).is_none_or(is_own_key)
}

fn is_log_empty(log_path: &Path) -> bool {
    let records = read_state_records(&Disk::default(), log_path);
    records.is_ok_and(|records| records.is_ok_and(|it| it.is_empty()))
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

#[cfg(test)]
mod tests;
