//! Shares one rate among groups by bytes, with start-time fair queuing.

use std::collections::HashMap;

use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::Notify;
use tokio::time::{Instant, sleep_until};

use super::budget::RateLimiter;
use crate::api::limits::GroupId;

/// Whenever the rate permits a read, the waiting group with the fewest bytes so far is next.
pub(super) struct FairShare {
    limiter: RateLimiter,
    state: Mutex<State>,
    changes: Notify,
}

#[derive(Default)]
struct State {
    used_bytes: HashMap<GroupId, u64>,
    /// The `used_bytes` at which the last read started. An idle group saves nothing below it.
    min_used_bytes: u64,
    /// With the time of their arrival.
    waiters: Slab<(GroupId, Instant)>,
}

struct Waiter<'a> {
    share: &'a FairShare,
    index: usize,
}

impl FairShare {
    pub fn new(limiter: RateLimiter) -> Self {
        Self { limiter, state: Mutex::default(), changes: Notify::new() }
    }

    /// Waits for the turn of `group`, and then reserves `byte_count`. It is cancel safe.
    pub async fn reserve_bytes(&self, group: GroupId, byte_count: u64) {
        let waiter = Waiter { share: self, index: self.state.lock().add_waiter(group) };
        loop {
            let (change, available_at) =
                (self.changes.notified(), self.limiter.get_available_time());
            let is_next = self.state.lock().find_next_waiter() == Some(waiter.index);
            if is_next && available_at <= Instant::now() {
                break;
            }
            tokio::select! {
                () = change => {}
                () = sleep_until(available_at), if is_next => {}
            }
        }
        self.limiter.reserve_bytes(byte_count);
        let State { used_bytes, min_used_bytes, .. } = &mut *self.state.lock();
        let used_bytes = used_bytes.entry(group).or_default();
        *min_used_bytes = (*min_used_bytes).max(*used_bytes);
        *used_bytes += byte_count;
    }

    /// Replaces a reservation of `reserved_bytes` with its actual cost.
    pub fn settle_cost(&self, group: GroupId, reserved_bytes: u64, cost_bytes: u64) {
        self.limiter.settle_cost(reserved_bytes, cost_bytes);
        let mut state = self.state.lock();
        let used_bytes = state.used_bytes.entry(group).or_default();
        *used_bytes = *used_bytes + cost_bytes - reserved_bytes;
        self.changes.notify_waiters();
    }
}

impl State {
    fn add_waiter(&mut self, group: GroupId) -> usize {
        let used_bytes = self.used_bytes.entry(group).or_default();
        *used_bytes = self.min_used_bytes.max(*used_bytes);
        self.waiters.insert((group, Instant::now()))
    }

    fn find_next_waiter(&self) -> Option<usize> {
        let waiters = self.waiters.iter();
        let next = waiters.min_by_key(|(_, (group, time))| (self.used_bytes[group], *time));
        next.map(|(index, _)| index)
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.share.state.lock().waiters.remove(self.index);
        self.share.changes.notify_waiters();
    }
}
