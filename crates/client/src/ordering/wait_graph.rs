//! Which record each call of a client waits for.

use std::collections::HashMap;
use std::sync::Arc;

use kiravale_types::RequestId;
use parking_lot::Mutex;
use tokio::sync::watch;

#[derive(Default)]
pub(crate) struct WaitGraph(Mutex<State>);

#[derive(Default)]
struct State {
    /// For each id, the last guard that has set its edge, and the id that it waits for.
    edges: HashMap<RequestId, (u64, RequestId)>,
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
        let after_signal = after.map(|after| {
            state.edges.insert(request_id, (number, after));
            state.signals.entry(after).or_default().subscribe()
        });
        WaitGuard { graph: self.clone(), number, request_id, after, after_signal }
    }

    pub fn get_entry_count(&self) -> usize {
        let state = self.0.lock();
        state.edges.len() + state.signals.len()
    }
}

impl WaitGuard {
    /// Follows the edges from `start` to this call's id, or else to an id that waits for none. Returns
    /// `None` if they end in a cycle of other calls.
    pub(super) fn find_path_end(&self, start: RequestId) -> Option<RequestId> {
        let (edges, mut id) = (&self.graph.0.lock().edges, start);
        for _ in 0..=edges.len() {
            match edges.get(&id) {
                Some(&(_, next_id)) if id != self.request_id => id = next_id,
                _ => return Some(id),
            }
        }
        None
    }

    pub(super) fn subscribe_to_after(&self) -> Option<watch::Receiver<()>> {
        self.after_signal.as_ref().map(|receiver| {
            let mut receiver = receiver.clone();
            receiver.mark_unchanged();
            receiver
        })
    }

    pub(super) fn set_edge(&self, target: RequestId) -> EdgeGuard<'_> {
        self.replace_edge(&mut self.graph.0.lock(), Some(target));
        EdgeGuard(self)
    }

    /// It keeps the edge of a later call with the same id.
    fn replace_edge(&self, state: &mut State, target: Option<RequestId>) {
        if state.edges.get(&self.request_id).is_none_or(|it| it.0 <= self.number) {
            match target {
                Some(target) => state.edges.insert(self.request_id, (self.number, target)),
                None => state.edges.remove(&self.request_id),
            };
        }
    }
}

impl Drop for EdgeGuard<'_> {
    fn drop(&mut self) {
        self.0.replace_edge(&mut self.0.graph.0.lock(), self.0.after);
    }
}

impl Drop for WaitGuard {
    fn drop(&mut self) {
        let state = &mut *self.graph.0.lock();
        self.after_signal = None;
        self.replace_edge(state, None);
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
