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
    failures: RecentMap<String, CompletedUpdate>,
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
    /// A failed append. It does not replace an earlier failure, which its retry must not pass.
    FailedAppend(RequestId),
}

impl CompletedUpdate {
    pub fn get_failed_id(self) -> Option<RequestId> {
        match self {
            Self::Recorded => None,
            Self::Failed(request_id) | Self::FailedAppend(request_id) => Some(request_id),
        }
    }
}

impl StreamOrder {
    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn insert_call(&mut self, name: &str, call: &Arc<UpdateCall>) {
        let updates = self.streams.entry(name.to_owned()).or_insert_with(|| {
            let failure = self.failures.remove_value(name);
            BTreeMap::from_iter(failure.map(|it| (0, OrderedUpdate::Completed(it))))
        });
        updates.insert(call.number, OrderedUpdate::Pending(call.clone()));
    }

    /// Returns the last update before the pending call `number`, apart from those that `is_ignored`.
    pub fn find_previous(
        &self,
        name: &str,
        number: u64,
        is_ignored: impl Fn(&OrderedUpdate) -> bool,
    ) -> Option<OrderedUpdate> {
        let mut updates = self.streams.get(name)?.range(..number).rev().map(|it| it.1);
        updates.find(|it| !is_ignored(it)).cloned()
    }

    /// Replaces the pending call `number`, or with `None` removes it. A failure whose id `is_recorded` has ended.
    pub fn complete_call(
        &mut self,
        name: &str,
        number: u64,
        completed: Option<CompletedUpdate>,
        is_recorded: impl Fn(RequestId) -> bool,
    ) {
        let Some(updates) = self.streams.get_mut(name) else { return };
        if updates.remove(&number).is_none() {
            return;
        }
        let get_completed = |(&number, update): (&u64, &OrderedUpdate)| match update {
            OrderedUpdate::Completed(completed) => Some((number, *completed)),
            OrderedUpdate::Pending(_) => None,
        };
        let previous = updates.range(..number).next_back().and_then(get_completed);
        let next = updates.range(number..).next().and_then(get_completed);
        let adjacent = [previous, completed.map(|it| (number, it)), next].into_iter().flatten();
        let merged = adjacent.inspect(|it| _ = updates.remove(&it.0)).reduce(|earlier, later| {
            let has_failed = earlier.1.get_failed_id().is_some_and(|it| !is_recorded(it));
            if has_failed && matches!(later.1, CompletedUpdate::FailedAppend(_)) {
                earlier
            } else {
                later
            }
        });
        updates.extend(merged.map(|(number, it)| (number, OrderedUpdate::Completed(it))));
        match (updates.len(), updates.values().next()) {
            (1, Some(OrderedUpdate::Completed(CompletedUpdate::Recorded))) | (0, _) => {}
            (1, Some(&OrderedUpdate::Completed(failure))) => {
                self.failures.insert_value(name.to_owned(), failure)
            }
            _ => return,
        }
        self.streams.remove(name);
    }
}
