//! The files that a validator opens when it starts, or starts to vote.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use kiravale_client::Consortium;
use kiravale_consensus::{LogError, Record};
use kiravale_ledger::{
    Disk, FileSystem, Ledger, LedgerOptions, MissingSetChange, StorageKey, TradeIndex, VoteLog,
    store_committee, try_load_committee,
};
use kiravale_network::SetExchange;
use kiravale_types::key_file::read_key_file;
use kiravale_types::{Committee, Cut, SecretKey};
use tokio::runtime::Runtime;
use tokio::time::timeout;

use super::listeners::check_configured_addresses;
use super::node::Environment;
use crate::DataDirectory;
use crate::common::membership::create_client;
use crate::peers::discovery::SetDiscovery;
use crate::storage::data_directory::OwnKeys;
use crate::storage::directory_guard::{LedgerUse, find_ledger_use};
use crate::storage::key_check::check_retired_key;
use crate::storage::log_recovery::{has_earlier_start, recover_log, track_votes, upgrade_log};
use crate::storage::run_counter::check_run_counter;

/// After this time without a later set, the start fails with [`MissingSetChange`].
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(5);

/// Finds the reasons for a refusal that would otherwise show after the ledger's recovery, which writes.
pub(super) fn check_start(environment: &Environment, runtime: &Runtime) -> Result<()> {
    let Environment { directory, disk, .. } = environment;
    let (committee, key) = check_stored_files(disk, directory)?;
    runtime.block_on(check_configured_addresses(&directory.config, &committee, &key))
}

/// The part of [`check_start`] that `doctor` shares. It returns the newest known set, and the key in it.
pub(crate) fn check_stored_files(
    disk: &Disk,
    directory: &DataDirectory,
) -> Result<(Arc<Committee>, SecretKey)> {
    let committee = directory.load_committee();
    let key = read_key_file(&directory.path.join(DataDirectory::KEY_FILE))?;
    let next_key = directory.find_rotated_key(&committee, &key);
    if let Some(next_key) = &next_key {
        check_retired_key(&directory.path, &committee, &key, next_key.get_public_key())?;
    }
    let key = next_key.unwrap_or(key);
    if committee.find_validator(&key.get_public_key()).is_some() {
        refuse_replica(directory)?;
        let path = directory.path.join(DataDirectory::VOTE_LOG_DIRECTORY);
        VoteLog::check_access(disk.clone(), &path)
            .with_context(|| format!("cannot open the vote log in {}", path.display()))?;
    }
    check_run_counter(&directory.path, committee.get_ledger_id())?;
    Ok((committee, key))
}

/// Fails if `directory`, whose key is in the validator set, is configured as a replica.
pub(super) fn refuse_replica(directory: &DataDirectory) -> Result<()> {
    ensure!(!directory.config.is_replica, "is_replica is set, but the key is a validator's");
    Ok(())
}

/// Opens the ledger, and returns it with the validator's keys in its newest validator set. If its
/// validator-set history is damaged, the peers supply the changes.
pub(super) fn open_ledger(
    environment: &Environment,
    runtime: &Runtime,
) -> Result<(Ledger, OwnKeys)> {
    let Environment { directory, disk, monitor, .. } = environment;
    let path = directory.path.join(DataDirectory::LEDGER_DIRECTORY);
    let mut committee = try_load_committee(&path, directory.load_log_committee())
        .with_context(|| format!("cannot read the validator-set changes in {}", path.display()))?;
    let ledger_use = find_ledger_use(&directory.path, &path);
    let open = |mut committee: Arc<Committee>| loop {
        let keys = directory.load_keys(&committee).map_err(io::Error::other)?;
        let options = LedgerOptions {
            key: keys.storage.clone(),
            disk: disk.clone(),
            damage_log: monitor.damage_reporter.log.clone(),
            is_superseded: ledger_use == LedgerUse::Superseded,
            is_same_boot: ledger_use == LedgerUse::SameBoot,
            opening_gate: environment.opening_gate.clone(),
            ..LedgerOptions::default()
        };
        #[cfg(feature = "fault-injection")]
        let options = match environment.faults.borrow().checkpoint_interval_bytes {
            Some(checkpoint_interval_bytes) => {
                LedgerOptions { checkpoint_interval_bytes, ..options }
            }
            None => options,
        };
        let mut ledger = Ledger::open(&path, committee, options)?;
        committee = ledger.get_committee().clone();
        if ledger.is_new() && has_earlier_start(disk, &directory.path, &committee)? {
            monitor.damage_reporter.log.record_file(&path);
        } else if ledger.is_new() {
            // No log is replayed, so a commit comes from a live quorum, often before a linearizable read.
            ledger.confirm_next_commit();
        }
        // Opening may find the seal of a later set, which rotates the key.
        if directory.find_rotated_key(&committee, &keys.secret).is_none() {
            return io::Result::Ok((ledger, keys));
        }
    };
    let result = loop {
        let error = match open(committee.clone()) {
            Err(error) if has_cause::<MissingSetChange>(&error) => error,
            result => break result,
        };
        let consortium = Consortium::from_committee(directory.genesis.clone(), committee.clone());
        let key = directory.load_keys(&committee)?.secret;
        let client = create_client(consortium, &key)?;
        let exchange = SetExchange::new(committee.clone(), key.clone());
        let discovery = SetDiscovery::new(directory, committee, &key, client, exchange);
        let _ = runtime.block_on(timeout(DISCOVERY_TIMEOUT, discovery.wait_for_change(|_| true)));
        committee = discovery.get_newest_set();
        if committee.get_number() == discovery.committee.get_number() {
            break Err(error);
        }
        store_committee(disk, &path, committee.clone())?;
    };
    result.with_context(|| format!("cannot open the ledger in {}", path.display()))
}

pub(super) fn open_trade_index(
    disk: &Disk,
    directory: &DataDirectory,
    key: &StorageKey,
) -> Result<Arc<TradeIndex>> {
    let path = directory.path.join(DataDirectory::TRADE_INDEX_DIRECTORY);
    TradeIndex::open(&path, key.clone(), TradeIndex::DEFAULT_RECENT_COUNT)
        .map(|index| Arc::new(index.bind_to_disk(disk.clone())))
        .with_context(|| format!("cannot open the trade index in {}", path.display()))
}

/// Returns the log with its records, or `None` if it belongs to a later set than `committee`. That
/// log stays as it is while the ledger catches up.
pub(super) fn open_vote_log(
    disk: &Disk,
    directory: &DataDirectory,
    committee: &Arc<Committee>,
    keys: &OwnKeys,
    committed_cut: &Cut,
) -> Result<Option<(VoteLog, Option<Vec<Record>>)>> {
    let path = directory.path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    let disk = &store_log_committee(disk, directory, committee)?;
    let open_log = || recover_log(disk, &directory.path, committee, keys, committed_cut);
    match directory.guard.log_lock.open_for_votes(open_log) {
        Err(error) if has_cause::<LogError>(&error) => Ok(None),
        Err(error) => Err(error).context(format!("cannot open the vote log in {}", path.display())),
        Ok((mut log, records)) => {
            track_votes(&mut log, &directory.guard.vote_tracker, committee.clone());
            Ok(Some((log, records)))
        }
    }
}

/// Prepares the vote log's directory for votes in `committee`, and returns `disk` pinned to it.
pub(super) fn store_log_committee(
    disk: &Disk,
    directory: &DataDirectory,
    committee: &Arc<Committee>,
) -> Result<Disk> {
    let path = directory.path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    disk.create_directory(&path).with_context(|| format!("cannot create {}", path.display()))?;
    let disk = (disk.pin_directories(&[&path]))
        .with_context(|| format!("cannot open {}", path.display()))?;
    // A copy of the directory must prove the set of its votes to a validator with an old ledger (D6).
    if committee.get_number() > 0 {
        store_committee(&disk, &path, committee.clone()).with_context(|| {
            format!("cannot store the validator-set changes in {}", path.display())
        })?;
    }
    Ok(disk)
}

/// Converts the vote log of a follower, unless it belongs to a later set than `committee`.
pub(super) fn upgrade_unused_log(
    disk: &Disk,
    directory: &DataDirectory,
    committee: &Committee,
    keys: &OwnKeys,
) -> Result<()> {
    let convert_log = || upgrade_log(disk, &directory.path, committee, keys);
    match directory.guard.log_lock.run_before_votes(convert_log).unwrap_or(Ok(())) {
        Err(error) if has_cause::<LogError>(&error) => Ok(()),
        result => {
            result.with_context(|| format!("cannot convert the vote log in {:?}", directory.path))
        }
    }
}

fn has_cause<E: std::error::Error + 'static>(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<E>())
}

#[cfg(test)]
mod tests {
    use kiravale_consensus::StateRecord;
    use kiravale_types::fixtures::TestConsortium;

    use super::*;
    use crate::storage::log_recovery::replace_lost_log;
    use crate::{NodeConfig, init_data_directory};

    /// A candidate's ledger check ends after the seal, between a write of its log and the fsync.
    #[test]
    fn late_check_of_a_candidate_leaves_the_open_vote_log_intact() {
        let TestConsortium { genesis, committee, validator_keys, .. } = TestConsortium::new(4, 1);
        let (path, disk) = (tempfile::tempdir().unwrap(), Disk::default());
        let path = path.path();
        init_data_directory(path, &genesis, &validator_keys[0], &NodeConfig::default()).unwrap();
        let directory = DataDirectory::open(path).unwrap();
        let keys = directory.load_keys(&committee).unwrap();
        let finish_check =
            || replace_lost_log(&disk, path, &keys.storage, &directory.guard.log_lock).unwrap();
        let open_log =
            || open_vote_log(&disk, &directory, &committee, &keys, &Cut::new(4)).unwrap().unwrap();
        std::fs::remove_dir_all(path.join(DataDirectory::VOTE_LOG_DIRECTORY)).unwrap();
        finish_check();
        let (mut log, records) = open_log();
        assert_eq!(records, Some(Vec::new()), "a check before the seal creates the log");

        let file_path = path.join("vote-log/000000000001.log");
        let expected = [1, 2].map(|counter| Record::State(StateRecord::Started(counter)));
        for record in &expected {
            log.append(record.encode()).and_then(|()| log.flush()).unwrap();
            let content = std::fs::read(&file_path).unwrap();
            finish_check();
            assert!(std::fs::read(&file_path).unwrap() == content, "the check wrote to the log");
            log.sync().unwrap();
        }
        drop(log);
        assert_eq!(open_log().1.unwrap(), expected);
    }
}
