//! A validator's relation to the validator set (G4, G5).
//!
//! One instance serves one set. It votes if its key is in the newest known set and its ledger has
//! reached that set. Otherwise it is a *follower*: it has no core, and downloads certified blocks
//! through the API of the validators. A read replica is a follower with an auditor's key.
//!
//! | Event | Reaction |
//! |---|---|
//! | The ledger commits a seal that changes the set | After a delay, a new instance starts |
//! | A peer is silent, and its API knows a later set | A new instance starts with that set, once the ledger has the seal or the core lacks its data |
//! | A follower's ledger reaches a set that has its key | A new instance starts, and votes |
//! | The registry awaits this validator's Match | It re-reads its ledger, and submits the Match |

mod follower;
mod ledger_match;

use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Consortium};
use kiravale_consensus::{Event, Message};
use kiravale_types::{Committee, SecretKey, ValidatorIndex};
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{sleep, timeout};

pub(crate) use self::follower::{Follower, build_follower_status, request_blocks};
pub(crate) use self::ledger_match::submit_matches;
use crate::NodeConfig;
use crate::api::Api;
use crate::core_handle::CoreHandle;
use crate::data_directory::read_next_key;

/// How long an instance outlives its seal. Peers receive the certificate meanwhile, and clients
/// their outcomes.
const RETIREMENT_DELAY: Duration = Duration::from_millis(250);
const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The most silent peers that one poll asks.
const POLLED_PEER_COUNT: usize = 3;
/// A connection, a handshake and a call across the world.
const POLL_TIMEOUT: Duration = Duration::from_secs(2);
const STATUS_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Decides when an instance must be replaced.
pub(crate) struct SetWatcher {
    pub data_directory: PathBuf,
    pub config: NodeConfig,
    /// The set of the instance.
    pub committee: Arc<Committee>,
    /// Calls the validators with the key of the instance.
    pub client: Client,
    pub api: Api,
    pub core: CoreHandle,
    /// The index of the instance, unless it is a follower.
    pub voting_index: Option<ValidatorIndex>,
    /// For a follower, whether it will vote once its ledger reaches `committee`.
    pub is_waiting_to_vote: bool,
}

/// Returns a client that calls the validators of `consortium` with a validator's key.
pub(crate) fn create_client(
    consortium: Arc<Consortium>,
    key: &SecretKey,
    config: &NodeConfig,
) -> Result<Client> {
    let mut client_config = ClientConfig::default();
    client_config.request_lifetime += config.get_ledger_time_offset();
    Ok(Client::new(consortium, Arc::new(key.clone()), client_config)?)
}

/// Asks each of `peers` for validator-set changes, which the consortium of `client` then adopts.
pub(crate) async fn poll_peers(client: &Client, peers: impl IntoIterator<Item = ValidatorIndex>) {
    let calls = peers.into_iter().map(|peer| async move {
        let client = client.select_validator(peer);
        if let Ok(Err(error)) = timeout(POLL_TIMEOUT, client.fetch_set_changes()).await {
            tracing::debug!(%error, "cannot fetch validator-set changes");
        }
    });
    join_all(calls).await;
}

impl SetWatcher {
    /// Returns, once the instance must be replaced, the newest known set.
    pub async fn wait_for_change(self) -> Arc<Committee> {
        let retirement = async {
            self.api.wait_for_next_set().await;
            sleep(RETIREMENT_DELAY).await;
        };
        let discovery = async {
            self.wait_for_later_set().await;
            self.offer_seal().await;
        };
        tokio::select! {
            () = retirement => {}
            () = discovery => {}
            () = self.wait_for_own_set(), if self.is_waiting_to_vote => {}
        }
        self.client.get_consortium().get_committee()
    }

    /// Peers that have moved to a later set refuse this one's connections, and so seem silent.
    async fn wait_for_later_set(&self) {
        let consortium = self.client.get_consortium();
        while consortium.get_set_number() == self.committee.get_number() {
            sleep(POLL_INTERVAL).await;
            let status = self.core.get_status();
            let peers = self.committee.iter_validators().zip(&status.peers);
            let silent = peers.filter(|(_, peer)| !peer.is_alive).map(|(index, _)| index);
            let silent = silent.sample(&mut rand::rng(), POLLED_PEER_COUNT);
            if silent.is_empty() {
                continue;
            }
            // After a rotation that this validator missed, peers accept only its next key.
            let next_key = read_next_key(&self.data_directory).ok().flatten();
            if next_key
                .as_ref()
                .is_some_and(|key| self.committee.find_validator(&key.get_public_key()).is_some())
            {
                return;
            }
            let next_client =
                next_key.and_then(|key| create_client(consortium.clone(), &key, &self.config).ok());
            let clients: Vec<_> = next_client.iter().chain([&self.client]).collect();
            let client = *clients.choose(&mut rand::rng()).expect("there is a client");
            poll_peers(client, silent).await;
        }
    }

    /// G5: lets the core commit the seal. Its uncommitted blocks may be the only honest copies, and
    /// a follower would lack them. It returns only if the core lacks data to commit the seal.
    async fn offer_seal(&self) {
        let newest = self.client.get_consortium().get_committee();
        let changes = newest.get_changes_after(self.committee.get_number());
        let Some((own_index, seal)) = self.voting_index.zip(changes.first()) else { return };
        while self.core.get_status().missing_height < Some(seal.head.header.height) {
            self.core.push_event(Event::Message(own_index, Message::Head(seal.head.clone())));
            sleep(STATUS_CHECK_INTERVAL).await;
        }
    }

    async fn wait_for_own_set(&self) {
        while self.api.get_chain_state().registry.get_set_number() < self.committee.get_number() {
            sleep(STATUS_CHECK_INTERVAL).await;
        }
    }
}
