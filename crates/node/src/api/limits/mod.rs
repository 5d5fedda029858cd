//! What connections may hold: slots, buffered bytes and time.
//!
//! A connection belongs to its IP address until it shows a valid token, and then to that key. These
//! owners form groups: all keys of one member, each other key, and all addresses.
//!
//! | Event | Reaction |
//! |---|---|
//! | The slots are taken | In the group with the most connections, the owner with the most loses its longest idle one |
//! | An owner's buffers exceed its limit | Its new calls are refused with a retry hint |
//! | They exceed it by half | It loses its largest connection |
//! | All buffers exceed the total | In the largest group, the largest owner loses its largest connection |
//! | An upload or a response stalls, or no call is open for long | The connection is closed |
//!
//! So a member displaces only itself, or one that holds more. Validators take no slots.

mod body;
#[cfg(test)]
mod tests;

use std::cmp::Reverse;
use std::collections::HashMap;
use std::net::IpAddr;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kiravale_network::socket::MAX_ROUND_TRIP;
use kiravale_proto::CONNECTION_WINDOW_BYTES;
use kiravale_types::{PublicKey, Role, ValidatorIndex};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep};

pub(super) use self::body::Call;
use super::authentication::Caller;
use crate::common::process_limits::get_open_file_limit;

/// Four connections for each of 2,000 member systems.
const MAX_AUTHENTICATED_COUNT: usize = 8192;
/// All member systems can connect at once.
pub(super) const MAX_UNAUTHENTICATED_COUNT: usize = 2048;
/// The most connections that one key may hold. A further one replaces one without a call, or is refused.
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

/// Charges a connection for memory that is kept alive for it, until this is dropped.
pub(super) struct RetainedBytes {
    connection: Arc<Connection>,
    byte_count: usize,
}

pub(super) struct Connection {
    table: Arc<ConnectionTable>,
    state: Mutex<ConnectionState>,
    close_notify: Notify,
}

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
    Member(ValidatorIndex),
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

struct ConnectionState {
    owner: Arc<Owner>,
    /// Its pool and its index there, or `None` once it is closed.
    slot: Option<(Pool, usize)>,
    /// The role of its first caller.
    role: Option<Role>,
    calls: Slab<CallState>,
    /// The start of its current step of set-up, or with a token the end of its last call.
    active_at: Instant,
    is_in_handshake: bool,
    /// The bytes of all calls, without `unsent_bytes`.
    request_bytes: usize,
    unsent_bytes: usize,
    /// The input that no call has read since a response or an upload started to wait. Such a call
    /// stops reading, and HTTP/2 then buffers its input.
    unread_bytes: usize,
    /// The calls that wait for an upload permit.
    paused_call_count: usize,
    /// Whether any call has waited for one.
    has_paused: bool,
}

#[derive(Default)]
struct CallState {
    /// Since when the handler waits for the rest of a message.
    upload_waits_since: Option<Instant>,
    /// The last progress of the response, while `unsent_bytes` is positive.
    response_waits_since: Option<Instant>,
    unsent_bytes: usize,
    reserved_bytes: usize,
    has_response: bool,
}

impl ConnectionTable {
    pub fn add_connection(self: &Arc<Self>, address: IpAddr) -> Registration {
        let mut table = self.state.lock();
        let state = ConnectionState {
            owner: table.acquire_owner(OwnerId::Address(address), GroupId::Addresses),
            slot: None,
            role: None,
            calls: Slab::new(),
            active_at: Instant::now(),
            is_in_handshake: false,
            request_bytes: 0,
            unsent_bytes: 0,
            unread_bytes: 0,
            paused_call_count: 0,
            has_paused: false,
        };
        let (state, close_notify) = (Mutex::new(state), Notify::new());
        let connection = Arc::new(Connection { table: self.clone(), state, close_notify });
        table.assign_slot(&connection, Pool::Unauthenticated);
        Registration(connection)
    }

    /// Closes the connections that time out. The future never completes.
    pub async fn enforce_timeouts(&self) {
        loop {
            sleep(TIMEOUT_CHECK_INTERVAL).await;
            let (mut table, now) = (self.state.lock(), Instant::now());
            let find_timeout = |it: &Arc<Connection>| {
                it.state.lock().find_expired_timeout(now).map(|cause| (it.clone(), cause))
            };
            let expired: Vec<_> = table.iter_connections().filter_map(find_timeout).collect();
            for (connection, cause) in expired {
                table.close_connection(&connection, cause);
            }
        }
    }

    /// Closes connections until `owner` and the total are within their hard limits.
    fn enforce_byte_limits(&self, owner: &Owner) {
        loop {
            let is_owner_over_limit =
                owner.usage.byte_count.load(Relaxed) > owner.id.get_limit_bytes() * 3 / 2;
            if !is_owner_over_limit && self.total_bytes.load(Relaxed) <= MAX_TOTAL_BYTES {
                return;
            }
            let mut table = self.state.lock();
            let largest = table.iter_connections().max_by_key(|connection| {
                let state = connection.state.lock();
                let byte_counts = state.owner.list_usages().map(|it| it.byte_count.load(Relaxed));
                (
                    is_owner_over_limit && state.owner.id == owner.id,
                    byte_counts,
                    state.count_bytes(),
                )
            });
            let Some(connection) = largest.cloned() else { return };
            table.close_connection(&connection, "its buffers exceed the limit");
        }
    }
}

impl TableState {
    fn iter_connections(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.pools.iter().flatten().map(|(_, connection)| connection)
    }

    fn find_longest_idle(&self, owner: OwnerId) -> Option<Arc<Connection>> {
        let idle = self.iter_connections().filter_map(|connection| {
            let state = connection.state.lock();
            (state.owner.id == owner && state.calls.is_empty())
                .then_some((state.active_at, connection))
        });
        idle.min_by_key(|(active_at, _)| *active_at).map(|(_, connection)| connection.clone())
    }

    fn acquire_owner(&mut self, id: OwnerId, group: GroupId) -> Arc<Owner> {
        let group_usage = self.groups.entry(group).or_default().clone();
        let create_owner = || Arc::new(Owner { id, usage: Usage::default(), group_usage });
        let owner = self.owners.entry(id).or_insert_with(create_owner);
        for usage in owner.list_usages() {
            usage.connection_count.fetch_add(1, Relaxed);
        }
        owner.clone()
    }

    fn assign_slot(&mut self, connection: &Arc<Connection>, pool: Pool) {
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
            usage.byte_count.fetch_sub(state.count_bytes(), Relaxed);
            usage.connection_count.fetch_sub(1, Relaxed);
        }
        if state.owner.usage.connection_count.load(Relaxed) == 0 {
            self.owners.remove(&state.owner.id);
        }
        true
    }

    fn close_connection(&mut self, connection: &Connection, cause: &str) {
        let mut state = connection.state.lock();
        if self.release_slot(&mut state) {
            connection.table.total_bytes.fetch_sub(state.count_bytes(), Relaxed);
            connection.close_notify.notify_one();
            tracing::debug!(owner = ?state.owner.id, cause, "API connection closed");
        }
    }
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.0.table.state.lock().close_connection(&self.0, "it has ended");
    }
}

impl Connection {
    /// Waits until a limit requires the connection to end.
    pub async fn wait_until_closed(&self) {
        self.close_notify.notified().await;
    }

    /// Returns the role of the first caller.
    pub fn get_role(&self) -> Option<Role> {
        self.state.lock().role
    }

    /// Records the start or the end of the TLS handshake, which may take [`MAX_ROUND_TRIP`].
    pub fn set_in_handshake(&self, is_in_handshake: bool) {
        let mut state = self.state.lock();
        (state.is_in_handshake, state.active_at) = (is_in_handshake, Instant::now());
    }

    /// Makes the key of `caller` the owner.
    pub fn assign_caller(self: &Arc<Self>, caller: Caller) -> Result<(), LimitError> {
        let (mut table, id) = (self.table.state.lock(), OwnerId::Key(caller.key));
        let connection_count =
            table.owners.get(&id).map(|it| it.usage.connection_count.load(Relaxed));
        if connection_count >= Some(MAX_KEY_CONNECTION_COUNT) {
            let idle = table.find_longest_idle(id).ok_or(LimitError::Connections(caller.key))?;
            table.close_connection(&idle, "its key has opened another connection");
        }
        let mut state = self.state.lock();
        if table.release_slot(&mut state) {
            state.owner = table.acquire_owner(id, GroupId::from(caller));
            state.role = Some(caller.role);
            for usage in state.owner.list_usages() {
                usage.byte_count.fetch_add(state.count_bytes(), Relaxed);
            }
            drop(state);
            let is_validator = matches!(caller.role, Role::Validator(_));
            table.assign_slot(
                self,
                if is_validator { Pool::Validators } else { Pool::Authenticated },
            );
        }
        Ok(())
    }

    /// Records that `byte_count` bytes were read from the socket.
    pub fn record_input(&self, byte_count: usize) {
        self.update_state(|state| state.unread_bytes += byte_count);
    }

    pub fn retain_bytes(self: Arc<Self>, byte_count: usize) -> RetainedBytes {
        self.update_state(|state| state.request_bytes += byte_count);
        RetainedBytes { connection: self, byte_count }
    }

    /// Applies `update`, passes the change of the byte count on, and enforces its hard limits.
    fn update_state<T>(&self, update: impl FnOnce(&mut ConnectionState) -> T) -> T {
        let mut state = self.state.lock();
        let old_bytes = state.count_bytes();
        let result = update(&mut state);
        let is_waiting = state.unsent_bytes > 0 || state.paused_call_count > 0;
        let max_unread_bytes = if is_waiting { CONNECTION_WINDOW_BYTES } else { 0 };
        state.unread_bytes = state.unread_bytes.min(max_unread_bytes as usize);
        let new_bytes = state.count_bytes();
        if state.slot.is_none() || new_bytes == old_bytes {
            return result;
        }
        let change = new_bytes.wrapping_sub(old_bytes);
        let owner = state.owner.clone();
        for usage in owner.list_usages() {
            usage.byte_count.fetch_add(change, Relaxed);
        }
        self.table.total_bytes.fetch_add(change, Relaxed);
        drop(state);
        if new_bytes > old_bytes {
            self.table.enforce_byte_limits(&owner);
        }
        result
    }
}

impl Drop for RetainedBytes {
    fn drop(&mut self) {
        self.connection.update_state(|state| state.request_bytes -= self.byte_count);
    }
}

impl ConnectionState {
    fn count_bytes(&self) -> usize {
        self.request_bytes + self.unsent_bytes + self.unread_bytes
    }

    fn reserve_request_bytes(&mut self, byte_count: usize) -> Result<(), LimitError> {
        let limit_bytes = self.owner.id.get_limit_bytes();
        if self.owner.usage.byte_count.load(Relaxed) + byte_count > limit_bytes {
            return Err(LimitError::Bytes(limit_bytes));
        }
        self.request_bytes += byte_count;
        Ok(())
    }

    fn find_expired_timeout(&self, now: Instant) -> Option<&'static str> {
        let is_stalled = |since: Option<Instant>| since.is_some_and(|it| now >= it + STALL_TIMEOUT);
        let step_timeout =
            if self.is_in_handshake { MAX_ROUND_TRIP } else { AUTHENTICATION_TIMEOUT };
        if self.role.is_none() && now >= self.active_at + step_timeout {
            Some("it has shown no valid token")
        } else if self.calls.is_empty() && now >= self.active_at + IDLE_TIMEOUT {
            Some("it is idle")
        } else if self.calls.iter().any(|(_, call)| is_stalled(call.upload_waits_since)) {
            Some("an upload has stalled")
        } else if self.calls.iter().any(|(_, call)| is_stalled(call.response_waits_since)) {
            Some("a response is not read")
        } else {
            None
        }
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
        match caller.role {
            Role::Client { member } | Role::Governance { member } | Role::Validator(member) => {
                Self::Member(member)
            }
            Role::Auditor | Role::Candidate => Self::Key(caller.key),
        }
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
