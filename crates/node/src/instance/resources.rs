//! The files and sockets that an instance opens at its start.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use anyhow::{Context, Result};
use kiravale_client::Consortium;
use kiravale_consensus::{LogError, Record};
use kiravale_ledger::{
    Disk, FileSystem, Ledger, LedgerOptions, MissingSetChange, StorageKey, TradeIndex, VoteLog,
    store_committee,
};
use kiravale_network::socket::bind_listener;
use kiravale_types::{Committee, SecretKey};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;

use super::Environment;
use crate::DataDirectory;
use crate::data_directory::{OwnKeys, find_own_descriptor};
use crate::log_recovery::{recover_log, upgrade_log};
use crate::membership::{create_client, poll_peers};

/// Opens the ledger, and returns it with the validator's keys in its newest validator set. If its
/// validator-set history is damaged, the peers supply the changes.
pub(super) fn open_ledger(
    Environment { directory, disk, monitor, .. }: &Environment,
    runtime: &Runtime,
) -> Result<(Ledger, OwnKeys)> {
    let path = directory.path.join(DataDirectory::LEDGER_DIRECTORY);
    let committee = directory.load_committee();
    let open = |mut committee: Arc<Committee>| loop {
        let keys = directory.load_keys(&committee).map_err(io::Error::other)?;
        let options = LedgerOptions {
            key: keys.storage.clone(),
            disk: disk.clone(),
            damage_log: monitor.damage_reporter.log.clone(),
            ..LedgerOptions::default()
        };
        let ledger = Ledger::open(&path, committee, options)?;
        committee = ledger.get_committee().clone();
        // Opening may find the seal of a later set, which rotates the key.
        if directory.find_rotated_key(&committee, &keys.secret).is_none() {
            return io::Result::Ok((ledger, keys));
        }
    };
    let result = match open(committee.clone()) {
        Err(error) if has_cause::<MissingSetChange>(&error) => {
            let consortium =
                Consortium::from_committee(directory.genesis.clone(), committee.clone());
            let key = directory.load_keys(&committee)?.secret;
            let client = create_client(consortium.clone(), &key, &directory.config)?;
            runtime.block_on(poll_peers(&client, committee.iter_validators()));
            store_committee(disk, &path, consortium.get_committee())?;
            open(consortium.get_committee())
        }
        result => result,
    };
    result.with_context(|| format!("cannot open the ledger in {}", path.display()))
}

pub(super) fn open_trade_index(
    directory: &DataDirectory,
    key: &StorageKey,
) -> Result<Arc<TradeIndex>> {
    let path = directory.path.join(DataDirectory::TRADE_INDEX_DIRECTORY);
    TradeIndex::open(&path, key.clone(), TradeIndex::DEFAULT_RECENT_COUNT)
        .map(Arc::new)
        .with_context(|| format!("cannot open the trade index in {}", path.display()))
}

/// Returns the log with its records, or `None` if it belongs to a later set than `committee`. That
/// log stays as it is while the ledger catches up.
pub(super) fn open_vote_log(
    disk: &Disk,
    directory: &DataDirectory,
    committee: &Committee,
    keys: &OwnKeys,
) -> Result<Option<(VoteLog, Option<Vec<Record>>)>> {
    let path = directory.path.join(DataDirectory::VOTE_LOG_DIRECTORY);
    disk.create_directory(&path).with_context(|| format!("cannot create {}", path.display()))?;
    match recover_log(disk, &directory.path, committee, keys) {
        Err(error) if has_cause::<LogError>(&error) => Ok(None),
        result => result
            .map(Some)
            .with_context(|| format!("cannot open the vote log in {}", path.display())),
    }
}

/// Converts the vote log of a follower, unless it belongs to a later set than `committee`.
pub(super) fn upgrade_unused_log(
    disk: &Disk,
    directory: &DataDirectory,
    committee: &Committee,
    keys: &OwnKeys,
) -> Result<()> {
    match upgrade_log(disk, &directory.path, committee, keys) {
        Err(error) if has_cause::<LogError>(&error) => Ok(()),
        result => {
            result.with_context(|| format!("cannot convert the vote log in {:?}", directory.path))
        }
    }
}

/// Binds the peer listener, unless `is_follower`, and the API listener, if an address is known.
///
/// A retired validator keeps its last API address, because its peers may need the seal from it.
pub(crate) async fn bind_listeners(
    directory: &DataDirectory,
    committee: &Committee,
    key: &SecretKey,
    is_follower: bool,
) -> Result<(Option<TcpListener>, Option<TcpListener>)> {
    let bind = async |configured: Option<SocketAddr>, registered: Option<&String>| {
        let address = configured.map(|address| address.to_string()).or(registered.cloned());
        let Some(address) = address else { return Ok(None) };
        let listener = bind_listener(&address).await;
        listener.map(Some).with_context(|| format!("cannot listen on {address:?}"))
    };
    let descriptor = find_own_descriptor(committee, key);
    let config = &directory.config;
    let peer_listener = match is_follower {
        true => None,
        false => bind(config.peer_listen_address, descriptor.map(|it| &it.peer_address)).await?,
    };
    Ok((
        peer_listener,
        bind(config.api_listen_address, descriptor.map(|it| &it.api_address)).await?,
    ))
}

fn has_cause<E: std::error::Error + 'static>(error: &io::Error) -> bool {
    error.get_ref().is_some_and(|cause| cause.is::<E>())
}
