//! Which earlier updates of the same client each stream update builds on.
//!
//! A failed update stays a predecessor until a caller has read that failure. So the order of the
//! caller's own calls and reads decides, and never the time at which a reply arrives.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kiravale_types::RequestId;
use kiravale_types::stream::StreamUpdate;

use super::ChainKey;
use crate::Record;

const MIN_PRUNING_LENGTH: usize = 1024;

/// The pending and the failed updates, and some recorded ones that are not pruned yet.
#[derive(Default)]
pub(super) struct StreamRoutes {
    streams: HashMap<String, StreamUpdates>,
    chain_keys: HashMap<RequestId, ChainKey>,
    /// The number of insertions before the next pruning.
    remaining_insertion_count: usize,
}

/// A record and the chain that it has joined.
pub(super) type ChainMember = (ChainKey, RequestId);

/// What the earlier updates of its streams mean for a new record.
#[derive(Default)]
pub(super) struct Predecessors {
    /// With `true` the record builds on that one. Otherwise it competes, and only awaits its outcome.
    pub pending: Vec<(ChainMember, bool)>,
    /// Whether it builds on one that has failed.
    pub has_failed: bool,
}

/// While it exists, the failure of its submission counts as unread; see
/// [`crate::Submission::take_read_marker`].
#[derive(Default)]
pub struct ReadMarker(Vec<SharedFlag>);

#[derive(Default, Clone)]
pub(crate) struct SharedFlag(Arc<AtomicBool>);

#[derive(Default)]
struct StreamUpdates {
    /// The end of the latest pipeline. All updates of that pipeline share its `is_read`.
    last: Option<Update>,
    /// By expected version. Competing updates and retries share the `is_read` of the first.
    by_version: HashMap<u64, Update>,
}

struct Update {
    member: ChainMember,
    expected_version: Option<u64>,
    has_failed: SharedFlag,
    /// Each [`ReadMarker`] that can set it holds a clone.
    is_read: SharedFlag,
}

impl StreamRoutes {
    /// Reading the failure of `marker`'s record will also count as reading those that cause it.
    pub fn find_predecessors(
        &self,
        record: &Record,
        marker: &mut ReadMarker,
        is_pending: impl Fn(&ChainMember) -> bool,
    ) -> Predecessors {
        let mut predecessors = Predecessors::default();
        for StreamUpdate { name, expected_version, .. } in &record.streams {
            let Some(stream) = self.streams.get(name) else { continue };
            let previous =
                expected_version.and_then(|it| stream.by_version.get(&it.checked_sub(1)?));
            let last =
                stream.last.iter().find(|it| Some(&it.member) != previous.map(|it| &it.member));
            let previous_candidate = previous.map(|it| (it, true, it.is_unread()));
            let last_candidate = last.map(|last| {
                let is_required = last.precedes_version(*expected_version)
                    && previous.is_none_or(|it| !is_pending(&it.member));
                // With two versions that are not consecutive, the caller knows of other records.
                let may_be_previous = expected_version.and(last.expected_version).is_none();
                (last, is_required, may_be_previous && !last.is_read.is_set())
            });
            for (update, is_required, is_unread) in
                previous_candidate.into_iter().chain(last_candidate)
            {
                let request_id = update.member.1;
                if is_pending(&update.member) {
                    predecessors.pending.push((update.member.clone(), is_required));
                } else if is_required
                    && update.has_failed.is_set()
                    && request_id != record.request_id
                    && (is_unread || update.is_row() || record.after == Some(request_id))
                {
                    predecessors.has_failed = true;
                    marker.0.push(update.is_read.clone());
                }
            }
        }
        predecessors
    }

    pub fn find_record(&self, request_id: RequestId) -> Option<ChainMember> {
        Some((self.chain_keys.get(&request_id)?.clone(), request_id))
    }

    /// Adds a call of `record`, which has joined the chain `key`.
    pub fn insert_record(
        &mut self,
        key: &ChainKey,
        record: &Record,
        has_failed: &SharedFlag,
        marker: &mut ReadMarker,
        is_pending: impl Fn(&ChainMember) -> bool,
    ) {
        match self.remaining_insertion_count.checked_sub(1) {
            Some(count) => self.remaining_insertion_count = count,
            None => self.prune_updates(&is_pending),
        }
        self.chain_keys.insert(record.request_id, key.clone());
        for &StreamUpdate { ref name, expected_version, .. } in &record.streams {
            let stream = self.streams.entry(name.clone()).or_default();
            // A pending update stays, so that later ones do not build on its competitor.
            let mut choose_update = |earlier: Option<Update>| {
                let is_competitor = |it: &Update| !it.precedes_version(expected_version);
                let shares_flag = |it: &Update| match is_competitor(it) {
                    true => it.expected_version == expected_version && it.has_reader(),
                    false => !it.is_read.is_set(),
                };
                let update = match earlier {
                    Some(earlier) if is_pending(&earlier.member) && is_competitor(&earlier) => {
                        earlier
                    }
                    _ => Update {
                        member: (key.clone(), record.request_id),
                        expected_version,
                        has_failed: has_failed.clone(),
                        is_read: earlier
                            .filter(shares_flag)
                            .map_or_else(SharedFlag::default, |it| it.is_read),
                    },
                };
                update.is_read.set_value(false);
                marker.0.push(update.is_read.clone());
                update
            };
            stream.last = Some(choose_update(stream.last.take()));
            if let Some(version) = expected_version {
                let update = choose_update(stream.by_version.remove(&version));
                stream.by_version.insert(version, update);
            }
        }
    }

    /// Adds a retry of the pending `record`.
    pub fn join_record(&self, record: &Record, marker: &mut ReadMarker) {
        for StreamUpdate { name, expected_version, .. } in &record.streams {
            let Some(stream) = self.streams.get(name) else { continue };
            let update = expected_version.and_then(|it| stream.by_version.get(&it));
            marker.0.extend(stream.last.iter().chain(update).map(|it| it.is_read.clone()));
        }
    }

    /// Removes the failed updates of the stream `name` whose outcomes no caller can still read.
    pub fn remove_failed_updates(&mut self, name: &str) {
        if let Some(stream) = self.streams.get_mut(name) {
            stream.retain_updates(|it| !it.has_failed.is_set() || it.has_reader() || it.is_row());
        }
    }

    fn prune_updates(&mut self, is_pending: impl Fn(&ChainMember) -> bool) {
        self.chain_keys.retain(|&request_id, key| is_pending(&(key.clone(), request_id)));
        let mut update_count = self.chain_keys.len();
        self.streams.retain(|_, stream| {
            stream.retain_updates(|it| {
                is_pending(&it.member) || it.has_failed.is_set() && (it.is_unread() || it.is_row())
            });
            let count = stream.by_version.len() + stream.last.iter().len();
            update_count += count;
            count > 0
        });
        self.remaining_insertion_count = update_count.max(MIN_PRUNING_LENGTH);
    }
}

impl StreamUpdates {
    fn retain_updates(&mut self, is_kept: impl Fn(&Update) -> bool) {
        self.last.take_if(|update| !is_kept(update));
        self.by_version.retain(|_, update| is_kept(update));
    }
}

impl Update {
    /// Returns whether an update with `expected_version` can build on this one.
    fn precedes_version(&self, expected_version: Option<u64>) -> bool {
        expected_version.is_none_or(|it| it > self.expected_version.unwrap_or(0))
    }

    /// The rows of a file are all written before any outcome is read.
    fn is_row(&self) -> bool {
        matches!(self.member.0, ChainKey::Trade(_))
    }

    fn has_reader(&self) -> bool {
        Arc::strong_count(&self.is_read.0) > 1
    }

    fn is_unread(&self) -> bool {
        self.has_reader() || !self.is_read.is_set()
    }
}

impl ReadMarker {
    /// Records that the caller has read the failure of its submission.
    pub fn mark_read(self) {
        self.0.iter().for_each(|is_read| is_read.set_value(true));
    }
}

impl SharedFlag {
    pub fn set_value(&self, value: bool) {
        self.0.store(value, Ordering::SeqCst);
    }

    fn is_set(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}
