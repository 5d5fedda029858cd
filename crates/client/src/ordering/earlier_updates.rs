//! The order of one client's updates of each stream, for the updates that state nothing about it.
//!
//! Such an update awaits the preceding call, and fails with it. That never links or admits a record.

use std::hash::{BuildHasher, RandomState};

use kiravale_types::RequestId;
use kiravale_types::stream::StreamUpdate;

use super::recent_map::RecentMap;

/// The most calls that one search visits. A repeated id can close a cycle.
const MAX_SEARCH_LENGTH: usize = 1024;

#[derive(Default)]
pub(super) struct EarlierUpdates {
    /// Maps a stream name to a key of fixed size.
    name_hasher: RandomState,
    last_ids: RecentMap<u64, RequestId>,
    updates: RecentMap<(u64, RequestId), EarlierUpdate>,
}

#[derive(Clone, Copy)]
pub(super) struct EarlierUpdate {
    pub request_id: RequestId,
    pub expected_version: Option<u64>,
    /// Whether its record has an expected version, and is not refused for lack of a source.
    pub is_conditional: bool,
    previous_id: Option<RequestId>,
}

impl EarlierUpdate {
    /// Returns whether it is refused for lack of a source, and so awaits no call before it.
    pub fn is_refused(&self) -> bool {
        self.expected_version.is_some() && !self.is_conditional
    }
}

impl EarlierUpdates {
    /// Returns the update of the stream `name` by a call with `request_id`.
    pub fn find_update(&self, name: &str, request_id: RequestId) -> Option<EarlierUpdate> {
        self.updates.get_value(&(self.name_hasher.hash_one(name), request_id))
    }

    /// Iterates over the calls that can precede `update` of the record `request_id`, from the latest.
    pub fn iter_updates(
        &self,
        request_id: RequestId,
        update: &StreamUpdate,
    ) -> impl Iterator<Item = EarlierUpdate> {
        let (key, version) = (self.name_hasher.hash_one(&update.name), update.expected_version);
        let get_update = move |id: Option<RequestId>| self.updates.get_value(&(key, id?));
        let first_id = match (version, get_update(Some(request_id))) {
            (Some(0), _) => None,
            // A retry keeps its index in the order, because its successors may have failed with it.
            (None, Some(first_call)) => first_call.previous_id,
            _ => self.last_ids.get_value(&key),
        };
        // The appends behind the first call of a retry may wait for it.
        let mut is_behind_first_call = version.is_some() && get_update(Some(request_id)).is_some();
        std::iter::successors(get_update(first_id), move |it| get_update(it.previous_id))
            .take(MAX_SEARCH_LENGTH)
            .filter(move |it| {
                is_behind_first_call &= it.request_id != request_id;
                it.request_id != request_id
                    && (version.is_none() || it.expected_version < version)
                    && !(is_behind_first_call && it.expected_version.is_none())
            })
    }

    pub fn insert_update(
        &mut self,
        request_id: RequestId,
        update: &StreamUpdate,
        is_conditional: bool,
    ) {
        let previous_id = self.iter_updates(request_id, update).next().map(|it| it.request_id);
        let (key, expected_version) =
            (self.name_hasher.hash_one(&update.name), update.expected_version);
        let update = EarlierUpdate { request_id, expected_version, is_conditional, previous_id };
        self.updates.insert_value((key, request_id), update);
        self.last_ids.insert_value(key, request_id);
    }
}
