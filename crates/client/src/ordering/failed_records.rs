//! The failed and refused records of one chain. They follow all of its pending records.

use std::collections::{BTreeMap, HashMap, HashSet, VecDeque};
use std::sync::{Arc, Weak};

use kiravale_types::RequestId;

use crate::Record;

/// A batch of up to this many records can be repeated as a whole.
const MAX_RECORDED_ID_COUNT: usize = 1 << 16;

/// An id leaves the list only by [`FailedRecords::admit_call`], [`FailedRecords::remove_id`] or
/// [`FailedRecords::confirm_update`]. So the list has no size limit: a later record could pass an id
/// that it had evicted.
#[derive(Default)]
pub(super) struct FailedRecords {
    /// In the order of their first calls.
    ids_by_rank: BTreeMap<i64, RequestId>,
    ranks: HashMap<RequestId, i64>,
    /// The listed ids whose calls update streams.
    updates: HashMap<RequestId, FailedUpdate>,
    /// The most recently recorded ids, whose repetition passes no record.
    recorded_ids: HashSet<RequestId>,
    recorded_order: VecDeque<RequestId>,
}

#[derive(Default)]
struct FailedUpdate {
    stream_names: HashSet<String>,
    /// Whether a caller could not build a record with this id, which may update any stream.
    has_unknown_streams: bool,
    /// The record of the only listed call with this id. It is empty after a second call.
    sole_record: Weak<Record>,
}

impl FailedRecords {
    pub fn is_empty(&self) -> bool {
        self.ranks.is_empty()
    }

    pub fn list_ids(&self) -> Vec<RequestId> {
        self.ids_by_rank.values().copied().collect()
    }

    /// Returns whether `request_id`, which is not pending, passes no failed record. It removes an
    /// admitted id from the list, and appends a refused one.
    pub fn admit_call(&mut self, request_id: RequestId) -> bool {
        if self.ids_by_rank.values().next().is_none_or(|&first_id| first_id == request_id) {
            self.remove_id(request_id);
            return true;
        }
        self.append_id(request_id);
        self.recorded_ids.contains(&request_id)
    }

    /// Adds a record that is not pending. A listed one keeps its rank.
    pub fn append_id(&mut self, request_id: RequestId) {
        let rank = self.ids_by_rank.last_key_value().map_or(0, |(rank, _)| rank + 1);
        self.insert_id(request_id, rank);
    }

    /// Adds pending records that have failed, in order. They precede all listed ones.
    pub fn prepend_ids(&mut self, request_ids: impl DoubleEndedIterator<Item = RequestId>) {
        for request_id in request_ids.rev() {
            // An id that several calls have takes the rank of the first.
            if !self.recorded_ids.contains(&request_id) {
                self.remove_rank(request_id);
            }
            let rank = self.ids_by_rank.first_key_value().map_or(0, |(rank, _)| rank - 1);
            self.insert_id(request_id, rank);
        }
    }

    /// Adds a failed or refused call of the update `record`, if its id is listed.
    pub fn add_update(&mut self, record: &Arc<Record>) {
        if self.ranks.contains_key(&record.request_id) {
            let update = self.updates.entry(record.request_id).or_default();
            let is_first = update.stream_names.is_empty() && !update.has_unknown_streams;
            update.sole_record = if is_first { Arc::downgrade(record) } else { Weak::new() };
            update.stream_names.extend(record.streams.iter().map(|it| it.name.clone()));
        }
    }

    /// Removes the id of `record`, whose content the ledger holds, unless another call has listed it too.
    pub fn confirm_update(&mut self, record: &Arc<Record>) {
        let update = self.updates.get(&record.request_id);
        if update.is_some_and(|it| it.sole_record.as_ptr() == Arc::as_ptr(record)) {
            self.remove_id(record.request_id);
        }
    }

    /// Adds a call whose record is unknown, if its id is listed.
    pub fn add_unknown_record(&mut self, request_id: RequestId) {
        if self.ranks.contains_key(&request_id) {
            let update = self.updates.entry(request_id).or_default();
            (update.has_unknown_streams, update.sole_record) = (true, Weak::new());
        }
    }

    /// Returns the streams that the listed calls with `request_id` update, or `None` if those are unknown.
    pub fn list_stream_names(&self, request_id: RequestId) -> Option<HashSet<String>> {
        let Some(update) = self.updates.get(&request_id) else { return Some(HashSet::new()) };
        (!update.has_unknown_streams).then(|| update.stream_names.clone())
    }

    pub fn remove_id(&mut self, request_id: RequestId) {
        self.remove_rank(request_id);
        self.updates.remove(&request_id);
    }

    fn remove_rank(&mut self, request_id: RequestId) {
        if let Some(rank) = self.ranks.remove(&request_id) {
            self.ids_by_rank.remove(&rank);
        }
    }

    pub fn add_recorded_id(&mut self, request_id: RequestId) {
        if self.recorded_ids.insert(request_id) {
            self.recorded_order.push_back(request_id);
        }
        if self.recorded_order.len() > MAX_RECORDED_ID_COUNT
            && let Some(oldest_id) = self.recorded_order.pop_front()
        {
            self.recorded_ids.remove(&oldest_id);
        }
    }

    pub fn remove_recorded_id(&mut self, request_id: RequestId) {
        self.recorded_ids.remove(&request_id);
    }

    fn insert_id(&mut self, request_id: RequestId, rank: i64) {
        if !self.recorded_ids.contains(&request_id) && !self.ranks.contains_key(&request_id) {
            self.ranks.insert(request_id, rank);
            self.ids_by_rank.insert(rank, request_id);
        }
    }
}
