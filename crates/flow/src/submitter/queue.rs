//! The requests without an outcome, in the order of submission, and where each was last sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{RequestId, Timestamp, ValidatorIndex};

use super::deferred::DeferredRequests;
use crate::PendingRequest;

/// The low bits of a tag count the attempts, so that a late refusal of one does not undo the next.
const ATTEMPT_BITS: u32 = u16::BITS;
/// A smaller request is resent without a lookup, which would cost it a round trip to save a few
/// packets.
const MIN_LOOKUP_BYTES: u64 = 16 << 10;

/// Keyed by sequence number, which increases from 1 in the order of submission.
pub(super) struct PendingQueue<T> {
    requests: BTreeMap<u64, Pending<T>>,
    index: StateIndex,
    last_sequence: u64,
    /// No later request has a holder, so a search for holders skips the backlog.
    last_sent_sequence: u64,
    /// No pending request expires earlier.
    min_expires_at: Timestamp,
}

/// The validator that a request waits for. A refusal that is no failure does not change it.
#[derive(Clone, Copy)]
pub(super) struct Holder {
    pub validator: ValidatorIndex,
    pub since: Duration,
}

/// The requests by their [`State`].
#[derive(Default)]
struct StateIndex {
    unsent: BTreeSet<u64>,
    unsent_bytes: u64,
    /// Without look-ups.
    sent_bytes: u64,
    unqueried: BTreeSet<u64>,
    expired: BTreeSet<u64>,
    deferred: DeferredRequests,
    /// It has no element that is zero.
    sent_counts: BTreeMap<ValidatorIndex, usize>,
    lookup_count: usize,
}

struct Pending<T> {
    request: T,
    state: State,
    /// Always present in [`State::Sent`].
    holder: Option<Holder>,
    attempt: u16,
    /// The time of the first poll after its submission.
    queued_at: Option<Duration>,
    /// When the target of a hedge last found its predecessor missing.
    hedge_skipped_at: Option<Duration>,
    /// A request that leaves [`State::Deferred`] is sent, whatever its predecessor's state.
    was_deferred: bool,
    /// Whether it takes a part of the window of the deferred requests.
    is_resend: bool,
    /// Whether it is resent although its predecessor is deferred. Only a refusal defers it again.
    is_overdue: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Unsent,
    /// It may have committed through a validator that failed, so a lookup precedes its upload.
    Unqueried,
    Sent {
        validator: ValidatorIndex,
        is_lookup: bool,
    },
    /// Its predecessor was missing or is deferred too, or its quota was exhausted.
    Deferred,
    /// It is past `expires_at`, so it is not sent again, and waits for its outcome query (R3).
    Expired,
    /// A validator has rejected it, and the driver asks others.
    Rejected,
    /// Its outcome is being queried, or it is being inserted or removed.
    Withdrawn,
}

pub(super) fn get_sequence(tag: u64) -> u64 {
    tag >> ATTEMPT_BITS
}

/// Transmissions count their attempts from 1, so 0 tags any other use of a request.
pub(super) fn build_tag(sequence: u64, attempt: u16) -> u64 {
    sequence << ATTEMPT_BITS | u64::from(attempt)
}

impl<T: PendingRequest> PendingQueue<T> {
    pub fn new() -> Self {
        Self {
            requests: BTreeMap::new(),
            index: StateIndex::default(),
            last_sequence: 0,
            last_sent_sequence: 0,
            min_expires_at: Timestamp(u64::MAX),
        }
    }

    pub fn iter_requests(&self) -> impl ExactSizeIterator<Item = &T> {
        self.requests.values().map(|pending| &pending.request)
    }

    pub fn push_request(&mut self, request: T) {
        self.last_sequence += 1;
        self.min_expires_at = self.min_expires_at.min(request.get_expires_at());
        let pending = Pending {
            request,
            state: State::Withdrawn,
            holder: None,
            attempt: 0,
            queued_at: None,
            hedge_skipped_at: None,
            was_deferred: false,
            is_resend: false,
            is_overdue: false,
        };
        self.requests.insert(self.last_sequence, pending);
        self.set_state(self.last_sequence, State::Unsent);
    }

    pub fn get_request(&self, sequence: u64) -> Option<&T> {
        Some(&self.requests.get(&sequence)?.request)
    }

    pub fn set_queue_times(&mut self, now: Duration) {
        let new = self.requests.values_mut().rev().take_while(|it| it.queued_at.is_none());
        new.for_each(|pending| pending.queued_at = Some(now));
    }

    pub fn get_queue_time(&self, sequence: u64) -> Option<Duration> {
        self.requests.get(&sequence)?.queued_at
    }

    /// Returns that unless the request has waited for its predecessor or its quota.
    pub fn get_undeferred_queue_time(&self, sequence: u64) -> Option<Duration> {
        self.requests.get(&sequence).filter(|pending| !pending.was_deferred)?.queued_at
    }

    pub fn get_holder(&self, sequence: u64) -> Option<Holder> {
        self.requests.get(&sequence)?.holder
    }

    pub fn get_first_sequence(&self) -> Option<u64> {
        Some(*self.requests.first_key_value()?.0)
    }

    pub fn get_first_unsent(&self) -> Option<u64> {
        self.index.unsent.first().copied()
    }

    /// Like [`PendingQueue::get_first_unsent`]. If there is none, it first requeues a deferred request that is due.
    pub fn prepare_first_unsent(&mut self) -> Option<u64> {
        self.get_first_unsent().or_else(|| self.requeue_due_request())
    }

    pub fn get_first_unqueried(&self) -> Option<u64> {
        self.index.unqueried.first().copied()
    }

    pub fn get_unsent_bytes(&self) -> u64 {
        self.index.unsent_bytes
    }

    pub fn get_sent_bytes(&self) -> u64 {
        self.index.sent_bytes
    }

    pub fn has_sent_requests(&self, validator: ValidatorIndex) -> bool {
        self.index.sent_counts.contains_key(&validator)
    }

    /// If `tag` names the unanswered transmission of its request to `validator`, returns whether
    /// that is a lookup.
    pub fn find_attempt(&self, tag: u64, validator: ValidatorIndex) -> Option<bool> {
        let pending = self.requests.get(&get_sequence(tag))?;
        let State::Sent { validator: recipient, is_lookup } = pending.state else { return None };
        (pending.attempt == tag as u16 && recipient == validator).then_some(is_lookup)
    }

    /// Iterates over the requests that wait for a validator, in the order of submission.
    pub fn iter_held(&self) -> impl Iterator<Item = (u64, Holder)> {
        let sent = self.requests.range(..=self.last_sent_sequence);
        sent.filter_map(|(&sequence, pending)| Some((sequence, pending.holder?)))
    }

    /// Returns the sequence number and the size of the next request to upload to `validator`. One
    /// with `after` waits while it could overtake its predecessor.
    pub fn select_next_upload(&mut self, validator: ValidatorIndex) -> Option<(u64, u64)> {
        let mut sequence = self.prepare_first_unsent()?;
        while self.index.deferred.contains_predecessor(self.get_request(sequence)?)
            && !self.requests[&sequence].was_deferred
        {
            self.set_state(sequence, State::Deferred);
            sequence = self.prepare_first_unsent()?;
        }
        let request = self.get_request(sequence)?;
        let may_overtake =
            self.index.lookup_count > 0 || self.index.sent_counts.keys().any(|&it| it != validator);
        (!may_overtake || request.get_predecessor().is_none())
            .then(|| (sequence, request.get_byte_count()))
    }

    /// Marks a pending request as sent, and returns the tag of this attempt.
    pub fn mark_sent(
        &mut self,
        sequence: u64,
        validator: ValidatorIndex,
        is_lookup: bool,
        now: Duration,
    ) -> u64 {
        self.set_state(sequence, State::Sent { validator, is_lookup });
        let pending = self.requests.get_mut(&sequence).expect("the request is pending");
        self.index
            .deferred
            .release_successors(Some(pending.request.get_request_id()), Some(sequence));
        self.last_sent_sequence = self.last_sent_sequence.max(sequence);
        pending.holder.take_if(|holder| holder.validator != validator);
        pending.holder.get_or_insert(Holder { validator, since: now });
        pending.attempt = pending.attempt.wrapping_add(1).max(1);
        build_tag(sequence, pending.attempt)
    }

    /// Marks a request as unsent after a lookup that found nothing.
    pub fn mark_absent(&mut self, sequence: u64) {
        self.release_request(sequence, State::Unsent);
    }

    /// Marks a refused request as unsent. Later requests of an ordered sequence would be skipped
    /// without it, so they are resent behind it.
    pub fn requeue_request(&mut self, sequence: u64, keeps_holder: bool) {
        let later = self.requests.range(sequence + 1..).take_while(|(_, pending)| {
            matches!(pending.state, State::Sent { .. })
                && pending.request.get_predecessor().is_some()
        });
        let dependents: Vec<_> = later.map(|(&sequence, _)| sequence).collect();
        for dependent in dependents {
            self.release_request(dependent, State::Unsent);
        }
        if keeps_holder {
            self.set_state(sequence, State::Unsent);
        } else {
            self.release_request(sequence, State::Unsent);
        }
    }

    pub fn defer_request(&mut self, sequence: u64) {
        self.set_state(sequence, State::Deferred);
        // Those of an ordered client are consecutive, and its new requests must wait at once.
        let mut last_sequence = sequence;
        while let Some((&next, _)) = self.requests.range(last_sequence + 1..).next()
            && self.defer_sent_successor(next)
        {
            last_sequence = next;
        }
    }

    pub fn iter_deferred_documents(&self) -> impl Iterator<Item = &T> {
        self.index.deferred.iter_documents().map(|sequence| &self.requests[&sequence].request)
    }

    pub fn release_successors(&mut self, request_id: RequestId) {
        self.index.deferred.release_successors(Some(request_id), None);
    }

    pub fn has_deferred_requests(&self) -> bool {
        !self.index.deferred.is_empty()
    }

    /// Call it once per [`super::deferred::TICK_INTERVAL`].
    pub fn requeue_due_requests(&mut self) {
        // Otherwise new requests would follow those whose refusals are still on their way, without end.
        for sequence in Vec::from_iter(self.iter_held().map(|(sequence, _)| sequence)) {
            self.defer_sent_successor(sequence);
        }
        self.index.deferred.count_tick();
        // A backlog of other requests must not starve them either.
        while self.requeue_due_request().is_some() {}
    }

    /// Returns whether `sequence` has the first hedge that finds its predecessor missing, and no refusal.
    pub fn record_skipped_hedge(&mut self, sequence: u64, now: Duration) -> bool {
        self.requests
            .get_mut(&sequence)
            .is_some_and(|it| it.hedge_skipped_at.replace(now).is_none() && !it.was_deferred)
    }

    /// Returns the request that has waited longest for a validator, and the same among those without a predecessor.
    pub fn find_oldest_held(&self) -> impl Iterator<Item = (u64, Holder)> {
        let is_independent =
            |it: &(u64, _)| self.requests[&it.0].request.get_predecessor().is_none();
        let oldest = self.iter_held().min_by_key(|(_, it)| it.since);
        let independent = oldest
            .filter(|it| !is_independent(it))
            .and_then(|_| self.iter_held().filter(is_independent).min_by_key(|(_, it)| it.since));
        oldest.into_iter().chain(independent)
    }

    /// Returns the request whose hedge can most likely commit, among those that `suspect` has held since
    /// `held_since`. One whose predecessor is really missing must not hide the others.
    pub fn select_hedge(&self, suspect: ValidatorIndex, held_since: Duration) -> Option<u64> {
        let late = self.requests.iter().filter_map(|(&sequence, pending)| {
            let holder =
                pending.holder.filter(|it| it.validator == suspect && it.since <= held_since)?;
            let has_predecessor = pending.request.get_predecessor().is_some();
            let doubts = (pending.hedge_skipped_at, pending.was_deferred, has_predecessor);
            Some(((doubts, holder.since, sequence), &pending.request))
        });
        let late_ids = BTreeSet::from_iter(late.clone().map(|(_, it)| Some(it.get_request_id())));
        let roots = late.filter(|(_, request)| !late_ids.contains(&request.get_predecessor()));
        roots.map(|(priority, _)| priority).min().map(|(.., sequence)| sequence)
    }

    pub fn requeue_validator(&mut self, validator: ValidatorIndex) {
        let held = self.iter_held().filter(|(_, holder)| holder.validator == validator);
        for sequence in held.map(|(sequence, _)| sequence).collect::<Vec<_>>() {
            let pending = self.requests.get_mut(&sequence).expect("the request is pending");
            let is_large = pending.request.get_byte_count() >= MIN_LOOKUP_BYTES;
            // It stays within the window of the resends. A small one is resent at once, because its refusal
            // may have been false.
            if is_large && pending.state == State::Deferred {
                pending.holder = None;
                continue;
            }
            self.release_request(sequence, if is_large { State::Unqueried } else { State::Unsent });
        }
    }

    /// Replaces each validator by its index in a new set, or else requeues its requests.
    pub fn map_validators(
        &mut self,
        find_index: impl Fn(ValidatorIndex) -> Option<ValidatorIndex>,
    ) {
        let holders: BTreeSet<_> = self.iter_held().map(|(_, it)| it.validator).collect();
        for validator in holders.into_iter().filter(|&it| find_index(it).is_none()) {
            self.requeue_validator(validator);
        }
        for (sequence, holder) in self.iter_held().collect::<Vec<_>>() {
            let validator = find_index(holder.validator).expect("the others hold no request");
            let pending = self.requests.get_mut(&sequence).expect("the request is pending");
            pending.holder = Some(Holder { validator, ..holder });
            if let State::Sent { is_lookup, .. } = pending.state {
                self.set_state(sequence, State::Sent { validator, is_lookup });
            }
        }
    }

    pub fn mark_rejected(&mut self, sequence: u64) {
        self.release_request(sequence, State::Rejected);
    }

    pub fn is_rejected(&self, sequence: u64) -> bool {
        self.requests.get(&sequence).is_some_and(|pending| pending.state == State::Rejected)
    }

    pub fn requeue_rejected(&mut self) {
        let rejected = self.requests.iter().filter(|(_, it)| it.state == State::Rejected);
        for sequence in rejected.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            self.set_state(sequence, State::Unsent);
        }
    }

    /// Stops sending a request.
    pub fn mark_expired(&mut self, sequence: u64) {
        self.release_request(sequence, State::Expired);
    }

    /// Marks every request that is expired at `now`.
    pub fn mark_all_expired(&mut self, now: Timestamp) {
        if now <= self.min_expires_at {
            return;
        }
        let expiry_times = self.iter_requests().map(T::get_expires_at);
        self.min_expires_at = expiry_times.min().unwrap_or(Timestamp(u64::MAX));
        let expired = self.requests.iter().filter(|(_, pending)| {
            !matches!(pending.state, State::Expired | State::Withdrawn)
                && pending.request.get_expires_at() < now
        });
        for sequence in expired.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            self.mark_expired(sequence);
        }
    }

    /// Returns a tag of the oldest expired request whose outcome has not been queried.
    pub fn take_expired(&mut self) -> Option<u64> {
        let sequence = *self.index.expired.first()?;
        self.set_state(sequence, State::Withdrawn);
        Some(build_tag(sequence, 0))
    }

    pub fn remove_recorded_request(&mut self, sequence: u64) -> Option<T> {
        let is_resend = self.requests.get(&sequence)?.is_resend;
        let request = self.remove_request(sequence)?;
        self.index.deferred.release_copies(request.get_request_id());
        if is_resend {
            self.index.deferred.record_certified_resend(&request);
        }
        Some(request)
    }

    pub fn remove_request(&mut self, sequence: u64) -> Option<T> {
        self.set_state(sequence, State::Withdrawn);
        Some(self.requests.remove(&sequence)?.request)
    }

    pub fn remove_requests(
        &mut self,
        first_sequence: u64,
        is_selected: impl Fn(&T) -> bool,
    ) -> Vec<T> {
        let selected =
            self.requests.range(first_sequence..).filter(|(_, it)| is_selected(&it.request));
        let sequences: Vec<_> = selected.map(|(&sequence, _)| sequence).collect();
        sequences.into_iter().filter_map(|sequence| self.remove_request(sequence)).collect()
    }

    /// Defers the request if it is sent and its predecessor is deferred, and returns whether it did.
    fn defer_sent_successor(&mut self, sequence: u64) -> bool {
        let Pending { request, state, is_overdue, .. } = &self.requests[&sequence];
        let is_successor = matches!(state, State::Sent { .. })
            && !is_overdue
            && self.index.deferred.contains_predecessor(request);
        if is_successor {
            self.set_state(sequence, State::Deferred);
        }
        is_successor
    }

    fn requeue_due_request(&mut self) -> Option<u64> {
        let (sequence, is_overdue) = self.index.deferred.take_due_request()?;
        self.set_state(sequence, State::Unsent);
        let pending = self.requests.get_mut(&sequence)?;
        (pending.is_resend, pending.is_overdue) = (true, is_overdue);
        self.index.deferred.start_resend(&pending.request);
        Some(sequence)
    }

    fn release_request(&mut self, sequence: u64, state: State) {
        self.set_state(sequence, state);
        self.requests.entry(sequence).and_modify(|pending| pending.holder = None);
    }

    /// Keeps `index` consistent.
    fn set_state(&mut self, sequence: u64, state: State) {
        let Some(pending) = self.requests.get_mut(&sequence) else { return };
        let (index, byte_count) = (&mut self.index, pending.request.get_byte_count());
        if !matches!(state, State::Unsent | State::Unqueried | State::Sent { .. })
            && std::mem::take(&mut pending.is_resend)
        {
            index.deferred.end_resend(&pending.request, state == State::Deferred);
        }
        match std::mem::replace(&mut pending.state, state) {
            State::Unsent => {
                index.unsent.remove(&sequence);
                index.unsent_bytes -= byte_count;
            }
            State::Unqueried => _ = index.unqueried.remove(&sequence),
            State::Expired => _ = index.expired.remove(&sequence),
            State::Deferred => index.deferred.remove_request(sequence),
            State::Sent { validator, is_lookup } => {
                index.lookup_count -= usize::from(is_lookup);
                index.sent_bytes -= if is_lookup { 0 } else { byte_count };
                index.sent_counts.entry(validator).and_modify(|count| *count -= 1);
                index.sent_counts.retain(|_, count| *count > 0);
            }
            State::Rejected | State::Withdrawn => {}
        }
        match state {
            State::Unsent => {
                index.unsent.insert(sequence);
                index.unsent_bytes += byte_count;
            }
            State::Unqueried => _ = index.unqueried.insert(sequence),
            State::Expired => _ = index.expired.insert(sequence),
            State::Deferred => {
                pending.was_deferred = true;
                index.deferred.insert_request(sequence, &pending.request, pending.attempt);
            }
            State::Sent { validator, is_lookup } => {
                index.lookup_count += usize::from(is_lookup);
                index.sent_bytes += if is_lookup { 0 } else { byte_count };
                *index.sent_counts.entry(validator).or_default() += 1;
            }
            State::Rejected | State::Withdrawn => {}
        }
    }
}
