//! The calls of one connection, and the bytes that each holds.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use kiravale_network::socket::MAX_ROUND_TRIP;
use kiravale_proto::CONNECTION_WINDOW_BYTES;
use kiravale_types::{PublicKey, Role};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::Instant;

use super::{
    AUTHENTICATION_TIMEOUT, Caller, ConnectionTable, IDLE_TIMEOUT, LimitError,
    MAX_KEY_CONNECTION_COUNT, Owner, OwnerId, Pool, STALL_TIMEOUT,
};

/// About the task and the initial buffers of a call.
const CALL_OVERHEAD_BYTES: usize = 16 << 10;
/// A busy client has a shorter break between its requests, and so keeps its connection.
const MIN_IDLE_DURATION: Duration = Duration::from_secs(1);

pub(in crate::api) struct Connection {
    pub(super) table: Arc<ConnectionTable>,
    pub(super) state: Mutex<ConnectionState>,
    pub(super) close_notify: Notify,
    /// The owner of the calls without a valid token.
    address: Arc<Owner>,
}

pub(super) struct ConnectionState {
    /// The owner of its slot.
    pub owner: Arc<Owner>,
    /// The role of `owner`, unless that is an address.
    pub role: Option<Role>,
    /// Its pool and its index there.
    pub slot: Option<(Pool, usize)>,
    pub is_closed: bool,
    pub calls: Slab<CallState>,
    /// The start of its current step of set-up, or with a token the end of its last call.
    pub active_at: Instant,
    /// Whether any call has waited for an upload permit.
    pub has_paused: bool,
    is_in_handshake: bool,
    /// The index of one call that [`CallState::is_waiting`], if any does.
    waiting_call: Option<usize>,
}

pub(super) struct CallState {
    pub owner: Arc<Owner>,
    pub role: Option<Role>,
    /// Resets its stream. HTTP/1.1 has none.
    pub cancellation: Option<Arc<Notify>>,
    /// From then on it is charged to nobody.
    is_cancelled: bool,
    usage: CallUsage,
}

/// What a call holds, and what it waits for.
#[derive(Default)]
pub(super) struct CallUsage {
    pub request_bytes: usize,
    pub unsent_bytes: usize,
    /// For `waiting_call`, the connection's input that no call has read since one began to wait.
    unread_bytes: usize,
    /// Since when the handler waits for the rest of a message.
    pub upload_waits_since: Option<Instant>,
    /// The last progress of the response, while `unsent_bytes` is positive.
    pub response_waits_since: Option<Instant>,
    pub has_response: bool,
    /// Whether it waits for an upload permit, or for the decision on its token.
    pub is_paused: bool,
    /// Whether the rest of its body is being discarded.
    pub is_discarding: bool,
    /// Since when a stream of submissions has had no request without an outcome.
    pub idle_since: Option<Instant>,
}

impl Connection {
    pub(super) fn new(table: Arc<ConnectionTable>, address: Arc<Owner>) -> Self {
        let state = ConnectionState {
            owner: address.clone(),
            role: None,
            slot: None,
            is_closed: false,
            calls: Slab::new(),
            active_at: Instant::now(),
            has_paused: false,
            is_in_handshake: false,
            waiting_call: None,
        };
        Self { table, state: Mutex::new(state), close_notify: Notify::new(), address }
    }

    /// Waits until a limit requires the connection to end.
    pub async fn wait_until_closed(&self) {
        self.close_notify.notified().await;
    }

    /// Returns the role of the key that its slot is charged to.
    pub fn get_role(&self) -> Option<Role> {
        self.state.lock().role
    }

    /// Returns that key and those of the open calls, with repetitions.
    pub fn list_keys(&self) -> Vec<PublicKey> {
        let state = self.state.lock();
        let owners = state.iter_calls().map(|call| call.owner.id).chain([state.owner.id]);
        owners.filter_map(|id| if let OwnerId::Key(key) = id { Some(key) } else { None }).collect()
    }

    pub fn evict_revoked_key(self: &Arc<Self>, key: PublicKey) {
        let mut table = self.table.state.lock();
        if self.list_keys().contains(&key) {
            table.evict_owner(self, OwnerId::Key(key), "its key is revoked");
        }
    }

    /// Records the start or the end of the TLS handshake, which may take [`MAX_ROUND_TRIP`].
    pub fn set_in_handshake(&self, is_in_handshake: bool) {
        let mut state = self.state.lock();
        (state.is_in_handshake, state.active_at) = (is_in_handshake, Instant::now());
    }

    /// Records that `byte_count` bytes were read from the socket.
    pub fn record_input(&self, byte_count: usize) {
        self.update_unread_bytes(|it| (it + byte_count).min(CONNECTION_WINDOW_BYTES as usize));
    }

    /// Records that a call has read `byte_count` of those bytes.
    pub(super) fn record_consumed_input(&self, byte_count: usize) {
        self.update_unread_bytes(|it| it.saturating_sub(byte_count));
    }

    fn update_unread_bytes(&self, update: impl FnOnce(usize) -> usize) {
        let update = |usage: &mut CallUsage| usage.unread_bytes = update(usage.unread_bytes);
        self.update_selected_call(|state| state.waiting_call, update);
    }

    /// Returns the owner of the calls of `caller`, which takes the slot unless another key uses it.
    pub(super) fn admit_caller(self: &Arc<Self>, caller: Caller) -> Result<Arc<Owner>, LimitError> {
        let (id, mut state) = (OwnerId::Key(caller.key), self.state.lock());
        if (state.owner.id, state.role) == (id, Some(caller.role)) {
            return Ok(state.owner.clone());
        }
        drop(state);
        let mut table = self.table.state.lock();
        let owner = table.get_owner(id, caller.into());
        state = self.state.lock();
        let (is_new, is_used) = (state.role.is_none(), state.has_call(state.owner.id));
        drop(state);
        if is_new
            && owner.usage.connection_count.load(Relaxed) >= MAX_KEY_CONNECTION_COUNT
            && !table.release_unused_slot(id)
        {
            return Err(LimitError::Connections(caller.key));
        }
        if is_new || !is_used {
            table.transfer_slot(self, owner.clone(), caller.role);
        }
        Ok(owner)
    }

    /// Returns the index of the new call. Without `caller` it is charged to the address.
    pub(super) fn insert_call(
        &self,
        caller: Option<(Arc<Owner>, Role)>,
        cancellation: Option<Arc<Notify>>,
    ) -> usize {
        let ((owner, role), mut state) = (caller.unzip(), self.state.lock());
        let (owner, is_cancelled) =
            (owner.unwrap_or_else(|| self.address.clone()), state.is_closed);
        let usage = CallUsage::default();
        let index =
            state.calls.insert(CallState { owner, role, cancellation, is_cancelled, usage });
        drop(state);
        self.update_call(index, |usage| usage.request_bytes = CALL_OVERHEAD_BYTES);
        index
    }

    pub(super) fn remove_call(&self, index: usize) {
        let mut state = self.state.lock();
        state.update_call(&self.table, index, |call| call.is_cancelled = true);
        state.calls.remove(index);
        if state.role.is_some() {
            state.active_at = Instant::now();
        }
    }

    /// Fails if `byte_count` more would exceed the limit of the owner of the call `index`.
    pub(super) fn reserve_bytes(&self, index: usize, byte_count: usize) -> Result<(), LimitError> {
        let owner = self.state.lock().calls[index].owner.clone();
        let limit_bytes = owner.id.get_limit_bytes();
        if owner.usage.byte_count.load(Relaxed) + byte_count > limit_bytes {
            return Err(LimitError::Bytes(limit_bytes));
        }
        self.update_call(index, |usage| usage.request_bytes += byte_count);
        Ok(())
    }

    /// Applies `update`, and enforces the hard limits of the byte counts.
    pub(super) fn update_call(&self, index: usize, update: impl FnOnce(&mut CallUsage)) {
        self.update_selected_call(|_| Some(index), update);
    }

    fn update_selected_call(
        &self,
        select_index: impl FnOnce(&ConnectionState) -> Option<usize>,
        update: impl FnOnce(&mut CallUsage),
    ) {
        let mut state = self.state.lock();
        let Some(index) = select_index(&state) else { return };
        if state.update_call(&self.table, index, |call| update(&mut call.usage)) {
            let owner = state.calls[index].owner.clone();
            drop(state);
            self.table.enforce_byte_limits(&owner);
        }
    }
}

impl ConnectionState {
    /// Omits the cancelled calls.
    pub fn iter_calls(&self) -> impl Iterator<Item = &CallState> {
        self.calls.iter().map(|(_, call)| call).filter(|call| !call.is_cancelled)
    }

    pub fn has_call(&self, id: OwnerId) -> bool {
        self.iter_calls().any(|call| call.owner.id == id)
    }

    /// Returns since when the owner `id` has not used it, apart from holding idle streams of submissions.
    pub fn find_idle_time(&self, id: OwnerId) -> Option<Instant> {
        let mut calls = self.iter_calls().filter(|call| call.owner.id == id);
        calls.try_fold(self.active_at, |time, call| {
            Some(time.max(call.usage.idle_since.filter(|it| it.elapsed() >= MIN_IDLE_DURATION)?))
        })
    }

    pub fn count_bytes(&self, id: OwnerId) -> usize {
        self.iter_calls().filter(|call| call.owner.id == id).map(CallState::count_bytes).sum()
    }

    pub fn cancel_calls(&mut self, table: &ConnectionTable, is_evicted: impl Fn(OwnerId) -> bool) {
        let calls = self.calls.iter().filter(|(_, call)| is_evicted(call.owner.id));
        for index in Vec::from_iter(calls.map(|(index, _)| index)) {
            self.update_call(table, index, |call| call.is_cancelled = true);
            self.calls[index].cancellation.iter().for_each(|it| it.notify_one());
        }
    }

    /// Applies `update`, keeps `waiting_call` valid, and returns whether the call has grown.
    fn update_call(
        &mut self,
        table: &ConnectionTable,
        index: usize,
        update: impl FnOnce(&mut CallState),
    ) -> bool {
        let call = &mut self.calls[index];
        let has_grown = call.charge_update(table, update);
        if call.is_waiting() {
            self.waiting_call.get_or_insert(index);
        } else if self.waiting_call.take_if(|it| *it == index).is_some() {
            let unread_bytes = call.usage.unread_bytes;
            call.charge_update(table, |call| call.usage.unread_bytes = 0);
            if let Some((index, call)) = self.calls.iter_mut().find(|(_, it)| it.is_waiting()) {
                call.charge_update(table, |call| call.usage.unread_bytes = unread_bytes);
                self.waiting_call = Some(index);
            }
        }
        has_grown
    }

    /// Returns the owner to evict, and why.
    pub fn find_expired_timeout(&self, now: Instant) -> Option<(OwnerId, &'static str)> {
        let is_stalled = |since: Option<Instant>| since.is_some_and(|it| now >= it + STALL_TIMEOUT);
        let awaits_status = |call: &CallState| call.usage.is_paused || call.usage.is_discarding;
        let get_step_timeout = || match self.is_in_handshake {
            true => MAX_ROUND_TRIP,
            false if self.iter_calls().any(awaits_status) => STALL_TIMEOUT,
            false => AUTHENTICATION_TIMEOUT,
        };
        if self.role.is_none() && now >= self.active_at + get_step_timeout() {
            return Some((self.owner.id, "it has shown no valid token"));
        } else if self.calls.is_empty() && now >= self.active_at + IDLE_TIMEOUT {
            return Some((self.owner.id, "it is idle"));
        }
        self.iter_calls().find_map(|CallState { owner, usage, .. }| {
            let upload = is_stalled(usage.upload_waits_since).then_some("an upload has stalled");
            let response =
                is_stalled(usage.response_waits_since).then_some("a response is not read");
            Some((owner.id, upload.or(response)?))
        })
    }
}

impl CallState {
    fn count_bytes(&self) -> usize {
        let CallUsage { request_bytes, unsent_bytes, unread_bytes, .. } = self.usage;
        if self.is_cancelled { 0 } else { request_bytes + unsent_bytes + unread_bytes }
    }

    /// Such a call stops reading, and HTTP/2 then buffers its input.
    fn is_waiting(&self) -> bool {
        !self.is_cancelled && (self.usage.unsent_bytes > 0 || self.usage.is_paused)
    }

    /// Applies `update`, passes the change of the byte count on, and returns whether that is positive.
    fn charge_update(&mut self, table: &ConnectionTable, update: impl FnOnce(&mut Self)) -> bool {
        let old_bytes = self.count_bytes();
        update(self);
        let [group, owner] = self.owner.list_usages();
        for byte_count in [&group.byte_count, &owner.byte_count, &table.total_bytes] {
            byte_count.fetch_add(self.count_bytes().wrapping_sub(old_bytes), Relaxed);
        }
        self.count_bytes() > old_bytes
    }
}
