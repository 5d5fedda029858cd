//! What callers may hold: connection slots, buffered bytes and time.
//!
//! A proxy sends the calls of many keys over one connection. So each call is charged to its own key
//! or, without a valid token, to its IP address. A connection's slot is charged to the address, and
//! then to a key, until another key calls while that one has no open call. These owners form groups:
//! all keys of one member, each other key, and all addresses.
//!
//! | Event | Reaction |
//! |---|---|
//! | The slots are taken | In the group with the most connections, the owner with the most loses its longest idle one |
//! | An owner's buffers exceed its limit | Its new calls are refused with a retry hint |
//! | They exceed it by half | It is evicted from the connection where it holds the most |
//! | All buffers exceed the total | The same for the largest owner of the largest group |
//! | An upload or a response stalls, or a key is revoked | Its owner is evicted |
//! | No call is open for long | The connection is closed |
//!
//! An eviction closes the connection or, while other keys have calls on it, cancels the owner's calls.
//! So a member displaces only itself, or one that holds more. Validators take no slots.

mod body;
mod connection;
mod discarded_body;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kiravale_types::{MemberId, PublicKey, Role};
use parking_lot::Mutex;
use slab::Slab;
use tokio::time::{Instant, sleep};

pub(super) use self::body::{Call, RetainedBytes};
pub(super) use self::connection::Connection;
use self::connection::ConnectionState;
pub(super) use self::discarded_body::discard_unread_rest;
use super::authentication::Caller;
use crate::common::process_limits::get_open_file_limit;

/// Four connections for each of 2,000 member systems.
const MAX_AUTHENTICATED_COUNT: usize = 8192;
/// All member systems can connect at once.
pub(super) const MAX_UNAUTHENTICATED_COUNT: usize = 2048;
/// The most connections that one key may open. A further one replaces one that the key does not
/// use, or is refused.
pub(super) const MAX_KEY_CONNECTION_COUNT: usize = 32;
pub(super) const MAX_KEY_BYTES: usize = 64 << 20;
/// Without a token there are only health checks and the OpenAPI document.
const MAX_ADDRESS_BYTES: usize = 4 << 20;
const MAX_TOTAL_BYTES: usize = 384 << 20;
/// The time for the first byte, and from the TLS handshake to the first valid token.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(5);
/// The time for one message of a request, and for any progress of a response.
pub(super) const STALL_TIMEOUT: Duration = Duration::from_secs(60);
/// The time without an open call. An open stream may be idle for any time.
pub(super) const IDLE_TIMEOUT: Duration = Duration::from_secs(600);
const TIMEOUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// The open connections of one listener.
#[derive(Default)]
pub(super) struct ConnectionTable {
    /// It is locked before any connection.
    state: Mutex<TableState>,
    total_bytes: AtomicUsize,
}

/// Keeps a connection in its table.
pub(super) struct Registration(pub Arc<Connection>);

#[derive(Debug, thiserror::Error)]
pub(super) enum LimitError {
    #[error("key {0} already has {MAX_KEY_CONNECTION_COUNT} connections")]
    Connections(PublicKey),
    #[error("the caller's open requests and unread responses exceed {0} bytes")]
    Bytes(usize),
    #[error("too many uploads of the caller's member wait for this validator")]
    Uploads,
}

#[derive(Default)]
struct TableState {
    /// By [`Pool`].
    pools: [Slab<Arc<Connection>>; 3],
    owners: HashMap<OwnerId, Arc<Owner>>,
    /// Only a quorum can add a group, so none is removed.
    groups: HashMap<GroupId, Arc<Usage>>,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Pool {
    Unauthenticated,
    Authenticated,
    Validators,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum OwnerId {
    Address(IpAddr),
    Key(PublicKey),
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(super) enum GroupId {
    Addresses,
    Member(MemberId),
    Key(PublicKey),
}

struct Owner {
    id: OwnerId,
    usage: Usage,
    group_usage: Arc<Usage>,
}

#[derive(Default)]
struct Usage {
    connection_count: AtomicUsize,
    byte_count: AtomicUsize,
}

impl ConnectionTable {
    pub fn add_connection(self: &Arc<Self>, address: IpAddr) -> Registration {
        let mut table = self.state.lock();
        let owner = table.get_owner(OwnerId::Address(address), GroupId::Addresses);
        let connection = Arc::new(Connection::new(self.clone(), owner));
        table.assign_slot(&connection);
        Registration(connection)
    }

    /// Ends the connections and calls that time out. The future never completes.
    pub async fn enforce_timeouts(&self) {
        loop {
            sleep(TIMEOUT_CHECK_INTERVAL).await;
            self.state.lock().handle_timeouts(Instant::now());
        }
    }

    /// Evicts owners until `owner` and the total are within their hard limits.
    fn enforce_byte_limits(&self, owner: &Owner) {
        loop {
            let is_owner_over_limit =
                owner.usage.byte_count.load(Relaxed) > owner.id.get_limit_bytes() * 3 / 2;
            if !is_owner_over_limit && self.total_bytes.load(Relaxed) <= MAX_TOTAL_BYTES {
                return;
            }
            let compute_rank = |it: &Owner| {
                let byte_counts = it.list_usages().map(|it| it.byte_count.load(Relaxed));
                (is_owner_over_limit && it.id == owner.id, byte_counts)
            };
            let mut table = self.state.lock();
            let candidates = table.iter_connections().filter_map(|connection| {
                let state = connection.state.lock();
                let largest = &state.iter_calls().max_by_key(|it| compute_rank(&it.owner))?.owner;
                let rank = (compute_rank(largest), state.count_bytes(largest.id));
                Some((rank, connection.clone(), largest.id))
            });
            let Some((_, connection, id)) = candidates.max_by_key(|it| it.0) else { return };
            table.evict_owner(&connection, id, "its buffers exceed the limit");
        }
    }
}

impl TableState {
    fn iter_connections(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.pools.iter().flatten().map(|(_, connection)| connection)
    }

    fn get_owner(&mut self, id: OwnerId, group: GroupId) -> Arc<Owner> {
        let group_usage = self.groups.entry(group).or_default().clone();
        let create_owner = || Arc::new(Owner { id, usage: Usage::default(), group_usage });
        self.owners.entry(id).or_insert_with(create_owner).clone()
    }

    fn handle_timeouts(&mut self, now: Instant) {
        let find_timeout = |it: &Arc<Connection>| {
            it.state.lock().find_expired_timeout(now).map(|expired| (it.clone(), expired))
        };
        let expired: Vec<_> = self.iter_connections().filter_map(find_timeout).collect();
        for (connection, (id, cause)) in expired {
            self.evict_owner(&connection, id, cause);
        }
        self.owners.retain(|_, owner| Arc::strong_count(owner) > 1);
    }

    /// Releases a slot that `id` does not use, and returns whether it had one. It prefers one without a call
    /// of `id`, then one that other keys use, and then the longest idle one.
    fn release_unused_slot(&mut self, id: OwnerId) -> bool {
        let unused = self.iter_connections().filter_map(|connection| {
            let state = connection.state.lock();
            let idle_since = state.find_idle_time(id).filter(|_| state.owner.id == id)?;
            Some(((state.has_call(id), state.calls.is_empty(), idle_since), connection.clone()))
        });
        let Some((_, connection)) = unused.min_by_key(|it| it.0) else { return false };
        self.evict_owner(&connection, id, "its key has opened another connection");
        true
    }

    /// Charges a slot to the owner of `connection`, which has none.
    fn assign_slot(&mut self, connection: &Arc<Connection>) {
        let state = connection.state.lock();
        let [_, count] =
            state.owner.list_usages().map(|it| it.connection_count.fetch_add(1, Relaxed));
        let pool = match state.role {
            None => Pool::Unauthenticated,
            Some(Role::Validator(_)) if count < MAX_KEY_CONNECTION_COUNT => Pool::Validators,
            Some(_) => Pool::Authenticated,
        };
        drop(state);
        let connections = &self.pools[pool as usize];
        if connections.len() >= pool.get_capacity() {
            let evicted = connections.iter().map(|(_, it)| it).max_by_key(|connection| {
                let state = connection.state.lock();
                let counts = state.owner.list_usages().map(|it| it.connection_count.load(Relaxed));
                (counts, state.calls.is_empty(), Reverse(state.active_at))
            });
            let evicted = evicted.expect("the capacity is positive").clone();
            self.close_connection(&evicted, "another connection needs its slot");
        }
        let index = self.pools[pool as usize].insert(connection.clone());
        connection.state.lock().slot = Some((pool, index));
    }

    /// Removes the connection from its pool and its owner. Returns `false` if it is closed.
    fn release_slot(&mut self, state: &mut ConnectionState) -> bool {
        let Some((pool, index)) = state.slot.take() else { return false };
        self.pools[pool as usize].remove(index);
        for usage in state.owner.list_usages() {
            usage.connection_count.fetch_sub(1, Relaxed);
        }
        true
    }

    fn transfer_slot(&mut self, connection: &Arc<Connection>, owner: Arc<Owner>, role: Role) {
        let mut state = connection.state.lock();
        if self.release_slot(&mut state) {
            (state.owner, state.role) = (owner, Some(role));
            drop(state);
            self.assign_slot(connection);
        }
    }

    /// Ends the use of `connection` by the owner `id`, and no call of another key.
    fn evict_owner(&mut self, connection: &Arc<Connection>, id: OwnerId, cause: &str) {
        let mut state = connection.state.lock();
        let other_key = state.iter_calls().find_map(|call| {
            let is_multiplexed = call.cancellation.is_some();
            Some((call.owner.clone(), call.role.filter(|_| is_multiplexed && call.owner.id != id)?))
        });
        let Some((owner, role)) = other_key else {
            drop(state);
            return self.close_connection(connection, cause);
        };
        tracing::debug!(owner = ?id, cause, "API calls cancelled");
        state.cancel_calls(&connection.table, |it| it == id);
        if state.owner.id == id {
            drop(state);
            self.transfer_slot(connection, owner, role);
        }
    }

    fn close_connection(&mut self, connection: &Connection, cause: &str) {
        let mut state = connection.state.lock();
        if self.release_slot(&mut state) {
            state.is_closed = true;
            connection.close_notify.notify_one();
            state.cancel_calls(&connection.table, |_| true);
            tracing::debug!(owner = ?state.owner.id, cause, "API connection closed");
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.table.state.lock().close_connection(&self.0, "it has ended");
    }
}

impl Pool {
    /// The pools always leave file descriptors to the ledger and the peers.
    fn get_capacity(self) -> usize {
        match self {
            Self::Unauthenticated => {
                MAX_UNAUTHENTICATED_COUNT.min(get_open_file_limit() / 8).max(1)
            }
            Self::Authenticated => MAX_AUTHENTICATED_COUNT.min(get_open_file_limit() / 2).max(1),
            Self::Validators => usize::MAX,
        }
    }
}

impl From<Caller> for GroupId {
    fn from(caller: Caller) -> Self {
        caller.member.map_or(Self::Key(caller.key), Self::Member)
    }
}

impl Owner {
    /// Its group's is first, because that decides first which connection is closed.
    fn list_usages(&self) -> [&Usage; 2] {
        [&self.group_usage, &self.usage]
    }
}

impl OwnerId {
    fn get_limit_bytes(self) -> usize {
        if matches!(self, Self::Key(_)) { MAX_KEY_BYTES } else { MAX_ADDRESS_BYTES }
    }
}
