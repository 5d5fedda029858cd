//! The requests that wait for a missing predecessor, or for their member's storage quota. They delay no other request.
//!
//! A *root* is one whose predecessor is not deferred too. Of the roots with the same predecessor or with none, a few are
//! resent by time, and the others once one is recorded. Each other request follows its predecessor, so a
//! sequence that was submitted in any order needs one more round. It is also resent by time, but rarely: another
//! copy of its id or of its predecessor's may be recorded. The small resends share one window, and the large ones another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::RequestId;

use crate::PendingRequest;

pub(super) const TICK_INTERVAL: Duration = Duration::from_millis(150);
/// The ticks before a root is resent double with each attempt, this many times.
const MAX_DOUBLING_COUNT: u16 = 3;
/// A request without a root is resent this much later. Copies of one id can differ in `after`, and so
/// form a cycle.
const MAX_TICK_COUNT: i8 = 1 << MAX_DOUBLING_COUNT;
/// The ticks after which a request is resent although its predecessor is deferred. A large one is so sent only
/// once, because the driver looks its predecessor up.
const OVERDUE_TICK_COUNT: u8 = 64;
/// The most resends by time that test one predecessor at once.
const MAX_PROBE_COUNT: usize = 8;
/// The initial window, which one request may exceed. A link of 2 Mbit/s carries it in a quarter of a second.
const MIN_WINDOW_BYTES: u64 = 64 << 10;

/// A round of resends takes a round trip for each window, so smaller requests must not queue behind such ones.
const MIN_LARGE_BYTES: u64 = 16 << 10;

/// Each `u64` key is a sequence number.
#[derive(Default)]
pub(super) struct DeferredRequests {
    requests: BTreeMap<u64, Deferred>,
    by_id: BTreeSet<(RequestId, u64)>,
    by_predecessor: BTreeSet<(Option<RequestId>, u64)>,
    /// The requests that wait only for their window, by [`get_size_class`] like `resent_bytes`.
    due: [BTreeMap<DueKey, u64>; 2],
    last_due_number: u64,
    /// The size of the resends without a reply.
    resent_bytes: [u64; 2],
    /// Their number for each predecessor. It has no element that is zero.
    resend_counts: BTreeMap<Option<RequestId>, usize>,
    /// The growth of the window: the size of the recorded resends, less that of the refused ones.
    extra_window_bytes: u64,
}

struct Deferred {
    request_id: RequestId,
    predecessor: Option<RequestId>,
    attempt: u16,
    size_class: usize,
    remaining_tick_count: i8,
    age_tick_count: u8,
    due_key: Option<DueKey>,
    /// The sent request that has made it due. If that is deferred again, this one is not resent.
    trigger: Option<u64>,
}

type DueKey = (ResendCause, u64);

/// In the order of priority.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum ResendCause {
    /// Its predecessor is sent, or another request with that predecessor or with its id is recorded.
    Predecessor,
    /// It has had few attempts, so its predecessor is probably on its way.
    EarlyTimer,
    Timer,
    /// It is no root, and has waited for [`OVERDUE_TICK_COUNT`].
    Overdue,
}

impl Deferred {
    fn is_released(&self) -> bool {
        self.due_key.is_some_and(|it| it.0 == ResendCause::Predecessor)
    }
}

impl DeferredRequests {
    pub fn is_empty(&self) -> bool {
        self.by_id.is_empty()
    }

    pub fn insert_request(&mut self, sequence: u64, request: &impl PendingRequest, attempt: u16) {
        if self.is_empty() && self.resent_bytes == [0; 2] {
            self.extra_window_bytes = 0;
        }
        let (request_id, predecessor) = (request.get_request_id(), request.get_predecessor());
        let remaining_tick_count = 1 << attempt.saturating_sub(1).min(MAX_DOUBLING_COUNT);
        let deferred = Deferred {
            request_id,
            predecessor,
            attempt,
            size_class: get_size_class(request),
            remaining_tick_count,
            age_tick_count: 0,
            due_key: None,
            trigger: None,
        };
        self.requests.insert(sequence, deferred);
        self.by_id.insert((request_id, sequence));
        self.by_predecessor.insert((predecessor, sequence));
    }

    pub fn remove_request(&mut self, sequence: u64) {
        let Some(deferred) = self.requests.remove(&sequence) else { return };
        self.by_id.remove(&(deferred.request_id, sequence));
        self.by_predecessor.remove(&(deferred.predecessor, sequence));
        deferred.due_key.iter().for_each(|key| _ = self.due[deferred.size_class].remove(key));
    }

    pub fn contains_predecessor(&self, request: &impl PendingRequest) -> bool {
        !self.is_empty() && contains_id(&self.by_id, request.get_predecessor())
    }

    /// Iterates over the large requests. A round of their resends can take minutes.
    pub fn iter_documents(&self) -> impl Iterator<Item = u64> {
        self.requests.iter().filter(|it| it.1.size_class > 0).map(|it| *it.0)
    }

    /// Makes the requests due that have `predecessor`, which is the id of the request `trigger` if that is sent.
    pub fn release_successors(&mut self, predecessor: Option<RequestId>, trigger: Option<u64>) {
        for sequence in Vec::from_iter(self.iter_successors(predecessor)) {
            self.release_request(sequence, trigger);
        }
    }

    /// Makes the requests due that have the recorded `request_id`. They hold their successors back.
    pub fn release_copies(&mut self, request_id: RequestId) {
        let copies = self.by_id.range((request_id, 0)..=(request_id, u64::MAX));
        for sequence in Vec::from_iter(copies.map(|it| it.1)) {
            self.release_request(sequence, None);
        }
    }

    fn release_request(&mut self, sequence: u64, trigger: Option<u64>) {
        let deferred = self.requests.get_mut(&sequence).expect("the request is deferred");
        if deferred.trigger.is_some() || !deferred.is_released() {
            deferred.trigger = trigger;
        }
        self.mark_due(sequence, ResendCause::Predecessor);
    }

    pub fn start_resend(&mut self, request: &impl PendingRequest) {
        self.resent_bytes[get_size_class(request)] += request.get_byte_count();
        *self.resend_counts.entry(request.get_predecessor()).or_default() += 1;
    }

    pub fn end_resend(&mut self, request: &impl PendingRequest, is_refused: bool) {
        self.resent_bytes[get_size_class(request)] -= request.get_byte_count();
        if let Some(count) =
            self.resend_counts.remove(&request.get_predecessor()).filter(|&it| it > 1)
        {
            self.resend_counts.insert(request.get_predecessor(), count - 1);
        }
        if is_refused {
            self.extra_window_bytes =
                self.extra_window_bytes.saturating_sub(request.get_byte_count());
        }
    }

    pub fn record_certified_resend(&mut self, request: &impl PendingRequest) {
        self.extra_window_bytes += request.get_byte_count();
        // A search of the siblings for each of their certificates would take quadratic time.
        let is_waiting = |sequence| !self.requests[&sequence].is_released();
        if self.iter_successors(request.get_predecessor()).next_back().is_some_and(is_waiting) {
            self.release_successors(request.get_predecessor(), None);
        }
    }

    /// Returns the next request to resend, if the window has room, and whether it is overdue.
    pub fn take_due_request(&mut self) -> Option<(u64, bool)> {
        (0..self.due.len()).find_map(|size_class| self.take_due_of_class(size_class))
    }

    fn take_due_of_class(&mut self, size_class: usize) -> Option<(u64, bool)> {
        while self.resent_bytes[size_class] < MIN_WINDOW_BYTES + self.extra_window_bytes {
            let ((cause, _), sequence) = self.due[size_class].pop_first()?;
            let deferred = self.requests.get_mut(&sequence).expect("a due request is deferred");
            deferred.due_key = None;
            if deferred.trigger.take().is_none_or(|it| !self.requests.contains_key(&it)) {
                return Some((sequence, cause == ResendCause::Overdue));
            }
        }
        None
    }

    /// Call it once per [`TICK_INTERVAL`].
    pub fn count_tick(&mut self) {
        // For each missing predecessor, the number of due roots, and the attempts of those whose timer ends.
        let mut probes = BTreeMap::<_, (usize, BTreeSet<(u16, u64)>)>::new();
        let (mut roots, mut has_overdue_successor) = (Vec::new(), false);
        let mut overdue_sequences = Vec::new();
        for (&sequence, deferred) in &mut self.requests {
            deferred.remaining_tick_count = deferred.remaining_tick_count.saturating_sub(1);
            deferred.age_tick_count = deferred.age_tick_count.saturating_add(1);
            if contains_id(&self.by_id, deferred.predecessor) {
                if deferred.age_tick_count >= OVERDUE_TICK_COUNT
                    && (deferred.size_class == 0 || deferred.attempt == 0)
                {
                    overdue_sequences.push(sequence);
                }
                has_overdue_successor |= deferred.remaining_tick_count <= -MAX_TICK_COUNT;
                continue;
            }
            roots.push(sequence);
            let (due_count, candidates) = probes.entry(deferred.predecessor).or_default();
            if deferred.due_key.is_some_and(|it| it.0 != ResendCause::Overdue) {
                *due_count += 1;
            } else if deferred.remaining_tick_count <= 0 {
                deferred.remaining_tick_count = MAX_TICK_COUNT;
                candidates.insert((deferred.attempt, sequence));
            }
        }
        for (predecessor, (due_count, candidates)) in probes {
            let probe_count = due_count + self.resend_counts.get(&predecessor).unwrap_or(&0);
            for (attempt, sequence) in
                candidates.into_iter().take(MAX_PROBE_COUNT.saturating_sub(probe_count))
            {
                let is_early = attempt <= MAX_DOUBLING_COUNT;
                self.mark_due(
                    sequence,
                    if is_early { ResendCause::EarlyTimer } else { ResendCause::Timer },
                );
            }
        }
        overdue_sequences.into_iter().for_each(|it| self.mark_due(it, ResendCause::Overdue));
        if has_overdue_successor {
            self.release_cycles(roots);
        }
    }

    /// Makes the overdue requests due that follow none of `roots`.
    fn release_cycles(&mut self, mut roots: Vec<u64>) {
        let mut visited_ids = BTreeSet::new();
        while let Some(sequence) = roots.pop() {
            let request_id = self.requests[&sequence].request_id;
            if visited_ids.insert(request_id) {
                for successor in Vec::from_iter(self.iter_successors(Some(request_id))) {
                    self.requests
                        .entry(successor)
                        .and_modify(|it| it.remaining_tick_count = MAX_TICK_COUNT);
                    roots.push(successor);
                }
            }
        }
        let overdue =
            self.requests.iter().filter(|it| it.1.remaining_tick_count <= -MAX_TICK_COUNT);
        for sequence in Vec::from_iter(overdue.map(|it| *it.0)) {
            self.mark_due(sequence, ResendCause::Timer);
        }
    }

    /// A request that is due with at least the priority of `cause` keeps its index.
    fn mark_due(&mut self, sequence: u64, cause: ResendCause) {
        let deferred = self.requests.get_mut(&sequence).expect("the request is deferred");
        if deferred.due_key.is_none_or(|key| key.0 > cause) {
            self.last_due_number += 1;
            let key = (cause, self.last_due_number);
            deferred
                .due_key
                .replace(key)
                .iter()
                .for_each(|key| _ = self.due[deferred.size_class].remove(key));
            self.due[deferred.size_class].insert(key, sequence);
        }
    }

    fn iter_successors(&self, id: Option<RequestId>) -> impl DoubleEndedIterator<Item = u64> {
        self.by_predecessor.range((id, 0)..=(id, u64::MAX)).map(|&(_, sequence)| sequence)
    }
}

fn get_size_class(request: &impl PendingRequest) -> usize {
    usize::from(request.get_byte_count() >= MIN_LARGE_BYTES)
}

fn contains_id(by_id: &BTreeSet<(RequestId, u64)>, id: Option<RequestId>) -> bool {
    id.is_some_and(|id| by_id.range((id, 0)..=(id, u64::MAX)).next().is_some())
}

#[cfg(test)]
mod tests {
    use kiravale_types::Timestamp;

    use super::*;

    /// It follows the document with the preceding index.
    struct Document(u8);

    impl PendingRequest for Document {
        fn get_byte_count(&self) -> u64 {
            MIN_LARGE_BYTES
        }

        fn get_request_id(&self) -> RequestId {
            RequestId([self.0; 16])
        }

        fn get_predecessor(&self) -> Option<RequestId> {
            Some(RequestId([self.0 - 1; 16]))
        }

        fn get_expires_at(&self) -> Timestamp {
            Timestamp(u64::MAX)
        }
    }

    #[test]
    fn a_document_behind_a_deferred_one_is_overdue_only_if_it_was_never_sent() {
        let mut deferred = DeferredRequests::default();
        for (index, attempt) in [(1, 1), (2, 1), (3, 0)] {
            deferred.insert_request(index.into(), &Document(index), attempt);
        }
        (0..OVERDUE_TICK_COUNT).for_each(|_| deferred.count_tick());
        let due_requests = Vec::from_iter(std::iter::from_fn(|| deferred.take_due_request()));
        assert_eq!(due_requests, [(1, false), (3, true)]);
    }
}
