//! The streams on which a client refuses an append that states nothing about them.
//!
//! Such an append may continue a pipeline of updates with expected versions. Sent without a link, it could
//! overtake them, or apply to a rival's version. It is therefore refused while one of them is pending, or the
//! last is not recorded. This never delays a call, and never changes what a request builds on.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};

use super::recent_map::RecentMap;
use crate::Record;

/// The hash of a record's id and content.
type Fingerprint = u64;

#[derive(Default)]
pub(super) struct ConditionalUpdates {
    /// By stream. It has no element that is zero.
    pending_counts: HashMap<String, usize>,
    /// The last update of each stream, until it is recorded.
    unrecorded_updates: RecentMap<String, Fingerprint>,
    /// The pending and the recorded updates. The retry of one does not become the last of its stream.
    known_updates: RecentMap<Fingerprint, ()>,
    hasher: RandomState,
}

/// A pending call with an expected version.
pub(super) struct ConditionalCall {
    fingerprint: Fingerprint,
    is_retry: bool,
}

impl ConditionalUpdates {
    pub fn get_pending_count(&self) -> usize {
        self.pending_counts.len()
    }

    pub fn refuses_append(&self, name: &str) -> bool {
        self.pending_counts.contains_key(name) || self.unrecorded_updates.get_value(name).is_some()
    }

    /// Returns `None` if `record` expects no version.
    pub fn insert_call(&mut self, record: &Record) -> Option<ConditionalCall> {
        iter_names(record).next()?;
        let Record { request_id, kind, trade_id, payload, streams, recipients, .. } = record;
        let content = (request_id, kind, trade_id, payload, streams, recipients);
        let fingerprint = self.hasher.hash_one(content);
        let is_retry = self.known_updates.get_value(&fingerprint).is_some();
        self.known_updates.insert_value(fingerprint, ());
        for name in iter_names(record) {
            *self.pending_counts.entry(name.clone()).or_default() += 1;
            if !is_retry {
                self.unrecorded_updates.insert_value(name.clone(), fingerprint);
            }
        }
        Some(ConditionalCall { fingerprint, is_retry })
    }

    pub fn complete_call(&mut self, call: ConditionalCall, record: &Record, is_recorded: bool) {
        if is_recorded {
            self.known_updates.insert_value(call.fingerprint, ());
        } else if !call.is_retry {
            self.known_updates.remove_value(&call.fingerprint);
        }
        for name in iter_names(record) {
            if let Some((name, count @ 2..)) = self.pending_counts.remove_entry(name) {
                self.pending_counts.insert(name, count - 1);
            }
            if is_recorded && self.unrecorded_updates.get_value(name) == Some(call.fingerprint) {
                self.unrecorded_updates.remove_value(name);
            }
        }
    }
}

fn iter_names(record: &Record) -> impl Iterator<Item = &String> {
    record.streams.iter().filter(|it| it.expected_version.is_some()).map(|it| &it.name)
}
