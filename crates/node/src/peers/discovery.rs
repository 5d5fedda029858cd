//! Learns later validator sets from silent peers, and passes its own set on to them (G5).

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_client::Client;
use kiravale_network::SetExchange;
use kiravale_types::{Committee, PublicKey, SecretKey, ValidatorIndex};
use tokio::time::{Instant, MissedTickBehavior, interval_at, sleep};

use crate::common::membership::create_client;
use crate::storage::data_directory::read_next_key;
use crate::{DataDirectory, NodeConfig};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after a completed set exchange, each of which costs a TLS handshake. A peer that learns a
/// later set meanwhile dials this validator itself.
const EXCHANGE_PAUSE: Duration = Duration::from_secs(8);
/// Peers in the same set normally connect within this time, and are then not polled.
const FIRST_POLL_DELAY: Duration = Duration::from_millis(500);
/// A member can move any number of times, and each former address costs a dial per poll.
const MAX_FORMER_ADDRESS_COUNT: usize = 4;

/// Finds the successors of one validator set.
pub(crate) struct SetDiscovery {
    /// The set whose successors it finds.
    pub committee: Arc<Committee>,
    /// Also learns from the peers that dial this validator.
    pub exchange: SetExchange,
    data_directory: PathBuf,
    config: NodeConfig,
    public_key: PublicKey,
    client: Client,
}

/// A way to reach a peer. Each is tried independently, because any may be the only one that works.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Route<'a> {
    Api,
    /// After a rotation that this validator missed, peers accept only its next key.
    ApiWithNextKey,
    PeerPort,
    /// A peer that missed its own move still listens on the address that an earlier set gives it.
    FormerPeerPort(&'a str),
}

impl SetDiscovery {
    /// `client` calls the validators of `committee` with `key`.
    pub fn new(
        directory: &DataDirectory,
        committee: Arc<Committee>,
        key: &SecretKey,
        client: Client,
        exchange: SetExchange,
    ) -> Self {
        Self {
            exchange,
            committee,
            data_directory: directory.path.clone(),
            config: directory.config.clone(),
            public_key: key.get_public_key(),
            client,
        }
    }

    pub fn get_newest_set(&self) -> Arc<Committee> {
        let from_api = self.client.get_consortium().get_committee();
        std::cmp::max_by_key(from_api, self.exchange.get_committee(), |set| set.get_number())
    }

    /// Polls every peer that `is_silent`, until a later set is known or the next key must replace
    /// the current one. No poll waits for another, so peers that hang delay nothing.
    pub async fn wait_for_change(&self, is_silent: impl Fn(ValidatorIndex) -> bool) {
        let set_number = self.committee.get_number();
        let own_index = self.committee.find_validator(&self.public_key);
        let mut timer = interval_at(Instant::now() + FIRST_POLL_DELAY, POLL_INTERVAL);
        timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let (mut polls, mut pending_routes) = (FuturesUnordered::new(), HashSet::new());
        while self.get_newest_set().get_number() == set_number {
            tokio::select! {
                () = self.exchange.wait_for_set_after(set_number) => return,
                Some(finished_route) = polls.next() => {
                    pending_routes.remove(&finished_route);
                    continue;
                }
                _ = timer.tick() => {}
            }
            let mut peers: Vec<_> = self.committee.iter_validators().collect();
            peers.retain(|&peer| Some(peer) != own_index && is_silent(peer));
            if peers.is_empty() {
                continue;
            }
            let next_key = self.read_unused_key();
            let is_in_set = |key: &SecretKey| self.committee.find_validator(&key.get_public_key());
            // While the set has the current key, the next one is another member's and replaces nothing.
            if own_index.is_none() && next_key.as_ref().and_then(is_in_set).is_some() {
                return;
            }
            self.exchange.set_next_key(next_key.clone());
            for peer in peers {
                let routes = [Route::Api, Route::ApiWithNextKey, Route::PeerPort];
                for route in routes.into_iter().chain(self.list_former_routes(peer)) {
                    if pending_routes.insert((peer, route)) {
                        let poll = self.poll_peer(peer, route, next_key.clone());
                        polls.push(poll.map(move |result| {
                            if let Err(error) = result {
                                tracing::debug!(%peer, ?route, %error, "cannot poll for later sets");
                            }
                            (peer, route)
                        }));
                    }
                }
            }
        }
    }

    /// A mount, or a leftover copy, keeps the current key in the file of the next key.
    fn read_unused_key(&self) -> Option<SecretKey> {
        read_next_key(&self.data_directory)
            .ok()?
            .filter(|it| it.get_public_key() != self.public_key)
    }

    async fn poll_peer(
        &self,
        peer: ValidatorIndex,
        route: Route<'_>,
        next_key: Option<SecretKey>,
    ) -> Result<()> {
        match (route, next_key) {
            (Route::Api, _) => self.client.select_validator(peer).fetch_set_changes().await?,
            (Route::ApiWithNextKey, Some(key)) => {
                let client = create_client(self.client.get_consortium().clone(), &key)?;
                client.select_validator(peer).fetch_set_changes().await?;
            }
            (Route::ApiWithNextKey, None) => {}
            (Route::PeerPort, _) => {
                let descriptor = &self.committee.get_validators()[peer.as_usize()].validator;
                self.exchange_sets(&descriptor.peer_address).await?;
            }
            (Route::FormerPeerPort(address), _) => self.exchange_sets(address).await?,
        }
        Ok(())
    }

    async fn exchange_sets(&self, peer_address: &str) -> Result<()> {
        if !self.config.is_replica {
            self.exchange.dial_peer(peer_address).await?;
            sleep(EXCHANGE_PAUSE).await;
        }
        Ok(())
    }

    /// Returns the latest former peer addresses of `peer`, without those that the set has assigned again.
    fn list_former_routes(&self, peer: ValidatorIndex) -> Vec<Route<'_>> {
        let members = self.committee.get_validators();
        let records = self.committee.iter_sets().flat_map(Committee::get_validators);
        let mut routes = Vec::new();
        for record in records.filter(|it| it.id == members[peer.as_usize()].id) {
            let address = &record.validator.peer_address;
            let route = Route::FormerPeerPort(address);
            if routes.len() < MAX_FORMER_ADDRESS_COUNT
                && !routes.contains(&route)
                && members.iter().all(|it| it.validator.peer_address != *address)
            {
                routes.push(route);
            }
        }
        routes
    }
}

#[cfg(test)]
mod tests {
    use kiravale_client::Consortium;
    use kiravale_network::{Channel, FrameHandler, Membership, Peer, Transport};
    use kiravale_types::fixtures::TestConsortium;
    use tokio::net::{TcpListener, TcpStream};

    use super::*;
    use crate::sync::catch_up::tests::TEST_TIMEOUT;

    struct NullHandler;

    impl FrameHandler for NullHandler {
        async fn handle_frames(&self, _: Peer, _: Channel, _: Vec<bytes::Bytes>) {}

        fn handle_connected(&self, _: Peer, _: Channel) {}
    }

    #[tokio::test]
    async fn a_silent_peer_in_the_same_set_is_not_dialed_every_second() {
        let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (peer, peer_address) = (ValidatorIndex(1), listener.local_addr().unwrap());
        let TestConsortium { mut genesis, validator_keys: keys, .. } = TestConsortium::new(4, 0);
        genesis.members[1].validator.peer_address = proxy.local_addr().unwrap().to_string();
        let committee = Arc::new(Committee::new(&genesis));
        let membership = Membership {
            committee: committee.clone(),
            key: SecretKey::generate(),
            is_voter: false,
        };
        let transport = Transport::new(membership, std::num::NonZeroU32::MAX);
        transport.set_listener(Some(listener));
        tokio::spawn(transport.run(NullHandler));

        let (directory, config) = (tempfile::tempdir().unwrap(), NodeConfig::default());
        let consortium = Consortium::from_committee(genesis, committee.clone());
        let discovery = SetDiscovery {
            exchange: SetExchange::new(committee.clone(), keys[0].clone()),
            committee,
            data_directory: directory.path().to_owned(),
            public_key: keys[0].get_public_key(),
            client: create_client(consortium, &keys[0]).unwrap(),
            config,
        };
        tokio::spawn(async move { discovery.wait_for_change(|it| it == peer).await });

        let (mut inbound, _) = proxy.accept().await.unwrap();
        let first_dial_at = Instant::now();
        let mut outbound = TcpStream::connect(peer_address).await.unwrap();
        let _ = tokio::io::copy_bidirectional(&mut inbound, &mut outbound).await;
        tokio::time::timeout(TEST_TIMEOUT, proxy.accept()).await.unwrap().unwrap();
        assert!(first_dial_at.elapsed() > 3 * POLL_INTERVAL);
    }
}
