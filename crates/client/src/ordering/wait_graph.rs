//! Which record each call of a client waits for.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use kiravale_types::RequestId;
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct WaitGraph(Mutex<State>);

#[derive(Default)]
struct State {
    /// The calls with each id, in the order of their guards' numbers, and the id that each waits for.
    calls: HashMap<RequestId, Vec<(u64, Option<RequestId>)>>,
    /// For each id that a call looks up, a channel that signals the end of a call with that id.
    signals: HashMap<RequestId, watch::Sender<()>>,
    last_number: u64,
}

/// The node of one call.
pub(crate) struct WaitGuard {
    graph: Arc<WaitGraph>,
    number: u64,
    request_id: RequestId,
    after: Option<RequestId>,
    /// Signals the end of each call of this client that has the id `after`.
    after_signal: Option<watch::Receiver<()>>,
}

/// Makes its call wait for another id than its `after`.
pub(super) struct EdgeGuard<'a>(&'a WaitGuard);

impl WaitGraph {
    /// Adds a call that waits for `after`.
    pub fn add_call(
        self: &Arc<Self>,
        request_id: RequestId,
        after: Option<RequestId>,
    ) -> WaitGuard {
        let state = &mut *self.0.lock();
        state.last_number += 1;
        let number = state.last_number;
        state.calls.entry(request_id).or_default().push((number, after));
        let after_signal = after.map(|after| state.signals.entry(after).or_default().subscribe());
        WaitGuard { graph: self.clone(), number, request_id, after, after_signal }
    }

    pub fn get_entry_count(&self) -> usize {
        let state = self.0.lock();
        state.signals.len() + state.calls.len()
    }

    /// Returns whether a call with `request_id` is pending.
    pub fn contains_call(&self, request_id: RequestId) -> bool {
        self.0.lock().calls.contains_key(&request_id)
    }
}

impl WaitGuard {
    /// Follows the edges from `start` to this call's id, or else to an id that waits for none. Returns
    /// `None` if they end in a cycle of other calls.
    pub(super) fn find_path_end(&self, start: RequestId) -> Option<RequestId> {
        let (calls, mut id) = (&self.graph.0.lock().calls, start);
        for _ in 0..=calls.len() {
            match calls.get(&id).and_then(|it| it.iter().rev().find_map(|it| it.1)) {
                Some(next_id) if id != self.request_id => id = next_id,
                _ => return Some(id),
            }
        }
        None
    }

    /// Returns whether an earlier call with its id is pending.
    pub(super) fn has_earlier_call(&self) -> bool {
        self.graph.0.lock().calls[&self.request_id][0].0 != self.number
    }

    /// Returns the ids that the earlier calls with its id wait for.
    pub(super) fn list_earlier_targets(&self) -> Vec<RequestId> {
        let calls = &self.graph.0.lock().calls[&self.request_id];
        calls.iter().take_while(|it| it.0 != self.number).filter_map(|it| it.1).collect()
    }

    pub(super) fn subscribe_to_after(&self) -> Option<watch::Receiver<()>> {
        self.after_signal.as_ref().map(|receiver| {
            let mut receiver = receiver.clone();
            receiver.mark_unchanged();
            receiver
        })
    }

    pub(super) fn set_edge(&self, target: RequestId) -> EdgeGuard<'_> {
        self.replace_edge(Some(target));
        EdgeGuard(self)
    }

    fn replace_edge(&self, target: Option<RequestId>) {
        let calls = &mut self.graph.0.lock().calls;
        let call = calls
            .get_mut(&self.request_id)
            .and_then(|it| it.iter_mut().find(|it| it.0 == self.number));
        call.expect("a call is listed until its guard is dropped").1 = target;
    }
}

impl Drop for EdgeGuard<'_> {
    fn drop(&mut self) {
        self.0.replace_edge(self.0.after);
    }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let state = &mut *self.graph.0.lock();
        self.after_signal = None;
        if let Entry::Occupied(mut numbers) = state.calls.entry(self.request_id) {
            numbers.get_mut().retain(|it| it.0 != self.number);
            if numbers.get().is_empty() {
                numbers.remove();
            }
        }
        if let Some(signal) = state.signals.get(&self.request_id) {
            signal.send_replace(());
        }
        if let Some(after) = self.after
            && state.signals.get(&after).is_some_and(watch::Sender::is_closed)
        {
            state.signals.remove(&after);
        }
    }
}
