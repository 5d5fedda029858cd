//! The updates that poll the ledger for their `after`, in the order of their expected versions.
//!
//! Another client submits that record, so no call of this one signals it. Every waiter polls rarely, and the
//! end of one wait tells the next waiter of the stream that its record is due.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_types::stream::StreamUpdate;
use parking_lot::Mutex;
use tokio::sync::Notify;

/// The stream's name, the expected version, and the waiter's number.
type WaiterKey = (String, u64, u64);

#[derive(Default)]
pub(super) struct VersionWaiters(Mutex<State>);

#[derive(Default)]
struct State {
    signals: BTreeMap<WaiterKey, Arc<Notify>>,
    last_number: u64,
}

/// Dropping it signals the next waiter of each of its streams.
pub(super) struct VersionWaiter<'a> {
    waiters: &'a VersionWaiters,
    keys: Vec<WaiterKey>,
    signal: Arc<Notify>,
}

impl VersionWaiters {
    pub fn add_waiter(&self, updates: &[StreamUpdate]) -> VersionWaiter<'_> {
        let (State { signals, last_number }, signal) = (&mut *self.0.lock(), Arc::default());
        *last_number += 1;
        let build_key =
            |it: &StreamUpdate| Some((it.name.clone(), it.expected_version?, *last_number));
        let keys = Vec::from_iter(updates.iter().filter_map(build_key));
        signals.extend(keys.iter().map(|key| (key.clone(), Arc::clone(&signal))));
        VersionWaiter { waiters: self, keys, signal }
    }
}

impl VersionWaiter<'_> {
    /// Waits until the preceding waiter of one of its streams is dropped.
    pub async fn await_previous(&self) {
        self.signal.notified().await;
    }
}

impl Drop for VersionWaiter<'_> {
    fn drop(&mut self) {
        let signals = &mut self.waiters.0.lock().signals;
        for key in &self.keys {
            signals.remove(key);
            if let Some((_, signal)) = signals.range(key..).next().filter(|it| it.0.0 == key.0) {
                signal.notify_one();
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn the_end_of_a_wait_signals_only_the_next_version_of_its_stream() {
        let waiters = VersionWaiters::default();
        let [last, first, next, other] =
            [("a", 5), ("a", 1), ("a", 3), ("b", 2)].map(|(name, version)| {
                waiters.add_waiter(&[StreamUpdate::new(name).with_expected_version(version)])
            });
        let is_signaled = |it: &VersionWaiter| it.await_previous().now_or_never().is_some();
        drop(first);
        assert_eq!([&next, &last, &other].map(is_signaled), [true, false, false]);
        drop(last);
        assert_eq!([&next, &other].map(is_signaled), [false, false]);
    }
}
