//! The order in which one client's calls update each stream.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use kiravale_types::RequestId;

use super::recent_map::RecentMap;
use super::updates::UpdateCall;

#[derive(Default)]
pub(super) struct StreamOrder {
    /// The streams with a pending call, and their calls by number. No two completed ones are adjacent.
    streams: HashMap<String, BTreeMap<u64, OrderedUpdate>>,
    /// The other streams whose last update has failed.
    failed_ids: RecentMap<String, RequestId>,
}

#[derive(Clone)]
pub(super) enum OrderedUpdate {
    Pending(Arc<UpdateCall>),
    Completed(CompletedUpdate),
}

#[derive(Clone, Copy)]
pub(super) enum CompletedUpdate {
    Recorded,
    Failed(RequestId),
}

impl StreamOrder {
    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn insert_call(&mut self, name: &str, call: &Arc<UpdateCall>) {
        let updates = self.streams.entry(name.to_owned()).or_insert_with(|| {
            let failure = self.failed_ids.remove_value(name).map(CompletedUpdate::Failed);
            BTreeMap::from_iter(failure.map(|it| (0, OrderedUpdate::Completed(it))))
        });
        updates.insert(call.number, OrderedUpdate::Pending(call.clone()));
    }

    /// Returns the last update before the pending call `number`, apart from the calls that `is_ignored`.
    pub fn find_previous(
        &self,
        name: &str,
        number: u64,
        is_ignored: impl Fn(u64) -> bool,
    ) -> Option<OrderedUpdate> {
        let mut updates = self.streams.get(name)?.range(..number).rev();
        updates.find(|(number, _)| !is_ignored(**number)).map(|(_, update)| update.clone())
    }

    /// Replaces the pending call `number`, or with `None` removes it.
    pub fn complete_call(&mut self, name: &str, number: u64, completed: Option<CompletedUpdate>) {
        let Some(updates) = self.streams.get_mut(name) else { return };
        if updates.remove(&number).is_none() {
            return;
        }
        let is_completed =
            |it: &(&u64, &OrderedUpdate)| matches!(it.1, OrderedUpdate::Completed(_));
        let previous_number =
            updates.range(..number).next_back().filter(is_completed).map(|it| *it.0);
        let is_superseded = updates.range(number..).next().filter(is_completed).is_some();
        if let Some(previous_number) =
            previous_number.filter(|_| is_superseded || completed.is_some())
        {
            updates.remove(&previous_number);
        }
        if let Some(completed) = completed.filter(|_| !is_superseded) {
            updates.insert(number, OrderedUpdate::Completed(completed));
        }
        match (updates.len(), updates.values().next()) {
            (1, Some(&OrderedUpdate::Completed(CompletedUpdate::Failed(request_id)))) => {
                self.failed_ids.insert_value(name.to_owned(), request_id);
            }
            (1, Some(OrderedUpdate::Completed(_))) | (0, _) => {}
            _ => return,
        }
        self.streams.remove(name);
    }
}
