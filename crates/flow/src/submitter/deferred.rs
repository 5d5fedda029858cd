//! The requests that wait for a missing predecessor. They delay no other request.
//!
//! A *root* is one whose predecessor is not deferred too. Roots are resent by time. Each other
//! one follows its predecessor, so a sequence that was submitted in any order needs one more round.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::RequestId;

use crate::PendingRequest;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(150);
/// The ticks before a root is resent double with each attempt, this many times.
const MAX_DOUBLING_COUNT: u16 = 3;
/// Any other request is resent this much later, after every root. It may have no root: copies of one id
/// can differ in `after`, and so form a cycle.
const SUCCESSOR_TICK_COUNT: i8 = 1 << MAX_DOUBLING_COUNT;

/// Each `u64` is a sequence number.
#[derive(Default)]
pub(super) struct DeferredRequests {
    remaining_tick_counts: BTreeMap<u64, (i8, Option<RequestId>)>,
    by_id: BTreeSet<(RequestId, u64)>,
    by_predecessor: BTreeSet<(Option<RequestId>, u64)>,
}

impl DeferredRequests {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn insert_request(&mut self, sequence: u64, request: &impl PendingRequest, attempt: u16) {
        let tick_count = 1 << attempt.saturating_sub(1).min(MAX_DOUBLING_COUNT);
        self.remaining_tick_counts.insert(sequence, (tick_count, request.get_predecessor()));
        self.by_id.insert((request.get_request_id(), sequence));
        self.by_predecessor.insert((request.get_predecessor(), sequence));
    }

    pub fn remove_request(&mut self, sequence: u64, request: &impl PendingRequest) {
        self.remaining_tick_counts.remove(&sequence);
        self.by_id.remove(&(request.get_request_id(), sequence));
        self.by_predecessor.remove(&(request.get_predecessor(), sequence));
    }

    pub fn contains_predecessor(&self, request: &impl PendingRequest) -> bool {
        !self.is_empty() && contains_id(&self.by_id, request.get_predecessor())
    }

    pub fn list_successors(&self, request: &impl PendingRequest) -> Vec<u64> {
        let id = Some(request.get_request_id());
        self.by_predecessor.range((id, 0)..=(id, u64::MAX)).map(|&(_, sequence)| sequence).collect()
    }

    /// Counts one tick, and returns the requests that are due.
    pub fn count_tick(&mut self) -> Vec<u64> {
        let mut due = Vec::new();
        for (&sequence, (tick_count, predecessor)) in &mut self.remaining_tick_counts {
            *tick_count = tick_count.saturating_sub(1);
            let is_root = !contains_id(&self.by_id, *predecessor);
            if *tick_count <= if is_root { 0 } else { -SUCCESSOR_TICK_COUNT } {
                due.push(sequence);
            }
        }
        due
    }
}

fn contains_id(by_id: &BTreeSet<(RequestId, u64)>, id: Option<RequestId>) -> bool {
    id.is_some_and(|id| by_id.range((id, 0)..=(id, u64::MAX)).next().is_some())
}
