//! The sockets on which a validator listens. Each is bound again only when its address changes.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::OptionFuture;
use futures::{Stream, stream};
use kiravale_ledger::LedgerReader;
use kiravale_network::socket::bind_listener;
use kiravale_types::governance::{Addresses, MemberStatus, Registry};
use kiravale_types::{Committee, SecretKey};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::mpsc;
use tokio::time::timeout;

use crate::NodeConfig;
use crate::api::accept_stream;
use crate::common::membership::{MembershipReceiver, OwnMembership};
use crate::storage::data_directory::find_own_descriptor;

/// The previous listener, which may have the same port, closes within this time.
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(10);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub(super) enum Port {
    Peer,
    Api,
}

#[derive(PartialEq)]
enum ListenAddress {
    Configured(SocketAddr),
    /// A later validator set may replace it.
    Registered(String),
}

/// Binds the peer listener and the API listener, if the validator with `key` has them.
pub(crate) async fn bind_listeners(
    config: &NodeConfig,
    committee: &Committee,
    key: &SecretKey,
) -> Result<Vec<TcpListener>> {
    let mut listeners = Vec::new();
    for address in
        [Port::Peer, Port::Api].iter().flat_map(|it| it.find_address(config, committee, key, None))
    {
        listeners.push(address.bind_listener().await?);
    }
    Ok(listeners)
}

/// Fails if a configured address cannot be bound. A registered one never refuses a start.
pub(super) async fn check_configured_addresses(
    config: &NodeConfig,
    committee: &Committee,
    key: &SecretKey,
) -> Result<()> {
    // Each stays bound, because the two may be equal.
    let mut listeners = Vec::new();
    for port in [Port::Peer, Port::Api] {
        if let Some(address @ ListenAddress::Configured(_)) =
            port.find_address(config, committee, key, None)
        {
            listeners.push(address.bind_listener().await?);
        }
    }
    Ok(())
}

/// Yields the connections of the last listener in `listeners`. It never ends.
pub(super) fn accept_streams(
    listeners: mpsc::UnboundedReceiver<Option<TcpListener>>,
) -> impl Stream<Item = TcpStream> {
    stream::unfold((listeners, None), |(mut listeners, mut current)| async move {
        loop {
            tokio::select! {
                Some(next) = listeners.recv() => current = next,
                Some(stream) = OptionFuture::from(current.as_ref().map(accept_stream)) => {
                    return Some((stream, (listeners, current)));
                }
                else => return std::future::pending().await,
            }
        }
    })
}

impl Port {
    /// Passes each listener of this port to `set_listener`, and returns the address of the first.
    ///
    /// It fails only for a configured address. Without a registered one the validator must still run,
    /// because only a running one learns the set that corrects it.
    pub async fn start_listening(
        self,
        config: NodeConfig,
        mut membership: MembershipReceiver,
        ledger: LedgerReader,
        set_listener: impl Fn(Option<TcpListener>) + Send + 'static,
    ) -> Result<Option<SocketAddr>> {
        let find_address = move |membership: &mut MembershipReceiver| {
            let membership = membership.borrow_and_update();
            let (state, key) = (ledger.get_chain_state(), &membership.key);
            let approved = find_approved_addresses(&state.registry, key);
            let address = self.find_address(&config, &membership.committee, key, approved);
            address.or_else(|| self.find_predecessor_address(&membership))
        };
        let mut address = find_address(&mut membership);
        let listener =
            match OptionFuture::from(address.as_ref().map(ListenAddress::bind_listener)).await {
                Some(Err(error)) if matches!(address, Some(ListenAddress::Registered(_))) => {
                    log_bind_error(&error, &membership);
                    None
                }
                result => result.transpose()?,
            };
        let local_address = listener.as_ref().map(TcpListener::local_addr).transpose()?;
        set_listener(listener);
        let (mut is_bound, mut interval) = (local_address.is_some(), MAX_RETRY_INTERVAL);
        tokio::spawn(async move {
            while !matches!(timeout(interval, membership.changed()).await, Ok(Err(_))) {
                if std::mem::replace(&mut address, find_address(&mut membership)) != address {
                    set_listener(None);
                    (is_bound, interval) = (false, MIN_RETRY_INTERVAL);
                }
                let Some(address) = address.as_ref().filter(|_| !is_bound) else { continue };
                match address.bind_listener().await {
                    Ok(listener) => {
                        set_listener(Some(listener));
                        (is_bound, interval) = (true, MAX_RETRY_INTERVAL);
                    }
                    Err(error) if interval < MAX_RETRY_INTERVAL => {
                        interval = MAX_RETRY_INTERVAL.min(2 * interval);
                        if interval == MAX_RETRY_INTERVAL {
                            log_bind_error(&error, &membership);
                        }
                    }
                    Err(_) => {}
                }
            }
        });
        Ok(local_address)
    }

    /// A retired `key` and a replica have no peer address. A retired key keeps its last API address,
    /// because its peers may need the seal from it. A candidate listens on its `approved` addresses.
    fn find_address(
        self,
        config: &NodeConfig,
        committee: &Committee,
        key: &SecretKey,
        approved: Option<&Addresses>,
    ) -> Option<ListenAddress> {
        let descriptor = find_own_descriptor(committee, key);
        let is_retired =
            descriptor.is_some() && committee.find_validator(&key.get_public_key()).is_none();
        let (configured, registered) = match self {
            Self::Peer if is_retired || config.is_replica => return None,
            // A later set may have the key, and peers that have moved can pass it on only by dialing.
            Self::Peer => (
                config.peer_listen_address,
                descriptor.map(|it| &it.peer_address).or(approved.map(|it| &it.peer_address)),
            ),
            Self::Api => (
                config.api_listen_address,
                descriptor.map(|it| &it.api_address).or(approved.map(|it| &it.api_address)),
            ),
        };
        configured
            .map(ListenAddress::Configured)
            .or(registered.cloned().map(ListenAddress::Registered))
    }

    /// After the loss of its stored sets, a rotated validator knows only the peer address of the key
    /// that its own has replaced. Peers that have moved dial that address (G5).
    fn find_predecessor_address(self, membership: &OwnMembership) -> Option<ListenAddress> {
        let OwnMembership { committee, key, key_succession, .. } = membership;
        if matches!(self, Self::Api) || membership.find_own_member().is_some() {
            return None;
        }
        let mut validators = committee.get_validators().iter().map(|member| &member.validator);
        let predecessor = validators.find(|it| {
            key_succession.find_latest_key(committee.get_ledger_id(), it.public_key)
                == key.get_public_key()
        })?;
        Some(ListenAddress::Registered(predecessor.peer_address.clone()))
    }
}

impl ListenAddress {
    async fn bind_listener(&self) -> Result<TcpListener> {
        let address = match self {
            Self::Configured(address) => address.to_string(),
            Self::Registered(address) => address.clone(),
        };
        bind_listener(&address).await.with_context(|| format!("cannot listen on {address:?}"))
    }
}

fn find_approved_addresses<'a>(registry: &'a Registry, key: &SecretKey) -> Option<&'a Addresses> {
    let (public_key, mut members) = (key.get_public_key(), registry.get_members().iter());
    let member = members.find(|it| {
        it.validator.keys.public_key == public_key && it.status != MemberStatus::Removed
    })?;
    member.validator.addresses.as_ref()
}

fn log_bind_error(error: &anyhow::Error, membership: &MembershipReceiver) {
    tracing::error!(
        error = format!("{error:#}"),
        set_number = membership.borrow().committee.get_number(),
        "waiting until the registered address is available or `change-addresses` replaces \
         it; behind NAT, set peer_listen_address and api_listen_address"
    );
}
