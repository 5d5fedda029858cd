//! The order of the updates in a batch or a file.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;

use futures::FutureExt;
use kiravale_types::stream::StreamUpdate;

use super::updates::{UpdateCall, UpdateResult};

const MIN_PRUNING_LENGTH: usize = 1024;

/// The last update of each stream.
#[derive(Default)]
pub(crate) struct BatchOrder {
    /// The number of its first call.
    pub(super) number: Option<u64>,
    streams: HashMap<String, LastUpdate>,
    /// The number of streams at which [`BatchOrder::prune_streams`] is next due.
    pruning_length: usize,
}

struct LastUpdate {
    call: Arc<UpdateCall>,
    expected_version: Option<u64>,
    base: Option<Arc<UpdateCall>>,
}

/// The updates that precede one of the same stream.
#[derive(Default, Clone)]
pub(super) struct BatchPredecessors {
    /// The last one, if this one expects no later version. It must not be overtaken, but may fail.
    pub competitor: Option<Arc<UpdateCall>>,
    /// The one that it builds on: the last one, or else the base of `competitor`.
    pub base: Option<Arc<UpdateCall>>,
}

/// The pending updates of all batches of a client.
#[derive(Default)]
pub(super) struct BatchCalls(BTreeMap<BatchCallKey, Arc<UpdateCall>>);

/// The number of the batch, the stream's name, the version that the call makes if it has an `after` and
/// else 0, and the number of the call.
type BatchCallKey = (u64, String, u64, u64);

impl BatchCalls {
    pub fn get_entry_count(&self) -> usize {
        self.0.len()
    }

    pub fn insert_call(&mut self, batch_number: u64, call: &Arc<UpdateCall>) {
        self.0.extend(iter_keys(batch_number, call).map(|key| (key, call.clone())));
    }

    pub fn remove_call(&mut self, batch_number: u64, call: &UpdateCall) {
        iter_keys(batch_number, call).for_each(|key| _ = self.0.remove(&key));
    }

    /// Returns the last call of the batch before `end_number` that `update` must not overtake. It omits the
    /// calls with an `after` and another expected version: one of a later version may follow `update`
    /// through another client, and the base of `update` is recorded only after an earlier version.
    pub fn find_competitor(
        &self,
        batch_number: u64,
        update: &StreamUpdate,
        end_number: u64,
    ) -> Option<Arc<UpdateCall>> {
        let find_last = |version| {
            let build_key = |number| (batch_number, update.name.clone(), version, number);
            Some(self.0.range(build_key(0)..build_key(end_number)).next_back()?.1)
        };
        let versions = [0, update.expected_version?.saturating_add(1)];
        versions.into_iter().filter_map(find_last).max_by_key(|it| it.number).cloned()
    }
}

fn iter_keys(batch_number: u64, call: &UpdateCall) -> impl Iterator<Item = BatchCallKey> {
    (call.versions.0.iter()).map(move |(name, version)| {
        (batch_number, name.clone(), call.after.map_or(0, |_| *version), call.number)
    })
}

impl BatchOrder {
    pub(super) fn find_predecessors(&self, update: &StreamUpdate) -> BatchPredecessors {
        let Some(last) = self.streams.get(&update.name) else { return Default::default() };
        match update.expected_version.filter(|&it| it <= last.expected_version.unwrap_or(0)) {
            Some(version) => BatchPredecessors {
                competitor: Some(last.call.clone()),
                base: last.base.clone().filter(|_| version > 0),
            },
            None => BatchPredecessors { competitor: None, base: Some(last.call.clone()) },
        }
    }

    pub(super) fn insert_call(&mut self, updates: &[StreamUpdate], call: &Arc<UpdateCall>) {
        for update @ &StreamUpdate { expected_version, .. } in updates {
            let (call, base) = (call.clone(), self.find_predecessors(update).base);
            self.streams.insert(update.name.clone(), LastUpdate { call, expected_version, base });
        }
    }

    /// Removes the streams whose last update is recorded. The next row of one then counts as its first,
    /// which has the same effect.
    pub(super) fn prune_streams(&mut self) {
        if self.streams.len() >= self.pruning_length {
            self.streams.retain(|_, last| {
                !matches!(last.call.result.clone().now_or_never(), Some(UpdateResult::Recorded(_)))
            });
            self.pruning_length = MIN_PRUNING_LENGTH.max(2 * self.streams.len());
        }
    }
}
