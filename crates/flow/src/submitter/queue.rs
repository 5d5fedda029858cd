//! The requests without an outcome, in the order of submission, and where each was last sent.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{Timestamp, ValidatorIndex};

use crate::{ClientMessage, PendingRequest};

/// The low bits of a tag count the attempts, so that a late refusal of one does not undo the next.
const ATTEMPT_BITS: u32 = u16::BITS;

/// Keyed by sequence number, which increases in the order of submission.
pub(super) struct PendingQueue<T> {
    requests: BTreeMap<u64, Pending<T>>,
    /// The requests in [`State::Unsent`].
    unsent: BTreeSet<u64>,
    /// The requests in [`State::Expired`].
    expired: BTreeSet<u64>,
    /// The number of requests in [`State::Sent`] per validator, if it is not zero.
    sent_counts: BTreeMap<ValidatorIndex, usize>,
    next_sequence: u64,
}

/// The last transmission of a request that is not answered yet.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub validator: ValidatorIndex,
    pub sent_at: Duration,
}

struct Pending<T> {
    request: T,
    state: State,
    attempt: u16,
}

#[derive(Clone, Copy)]
enum State {
    Unsent,
    Sent(Transmission),
    /// It is past `expires_at`, so it is not sent again, and waits for its outcome query (R3).
    Expired,
    /// Its outcome is being queried, or it is being removed.
    Withdrawn,
}

pub(super) fn get_sequence(tag: u64) -> u64 {
    tag >> ATTEMPT_BITS
}

/// Transmissions count their attempts from 1, so 0 tags any other use of a request.
pub(super) fn build_tag(sequence: u64, attempt: u16) -> u64 {
    sequence << ATTEMPT_BITS | u64::from(attempt)
}

impl<T> Default for PendingQueue<T> {
    fn default() -> Self {
        let (requests, unsent, expired, sent_counts) = Default::default();
        Self { requests, unsent, expired, sent_counts, next_sequence: 0 }
    }
}

impl<T> Pending<T> {
    fn get_transmission(&self) -> Option<Transmission> {
        match self.state {
            State::Sent(transmission) => Some(transmission),
            State::Unsent | State::Expired | State::Withdrawn => None,
        }
    }
}

impl<T: PendingRequest> PendingQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn iter_requests(&self) -> impl ExactSizeIterator<Item = &T> {
        self.requests.values().map(|pending| &pending.request)
    }

    pub fn push_request(&mut self, request: T) {
        let pending = Pending { request, state: State::Unsent, attempt: 0 };
        self.requests.insert(self.next_sequence, pending);
        self.unsent.insert(self.next_sequence);
        self.next_sequence += 1;
    }

    pub fn get_request(&self, sequence: u64) -> Option<&T> {
        Some(&self.requests.get(&sequence)?.request)
    }

    pub fn get_transmission(&self, sequence: u64) -> Option<Transmission> {
        self.requests.get(&sequence)?.get_transmission()
    }

    /// Returns whether `tag` names the unanswered transmission of its request to `validator`.
    pub fn is_current_attempt(&self, tag: u64, validator: ValidatorIndex) -> bool {
        self.requests.get(&get_sequence(tag)).is_some_and(|pending| {
            pending.attempt == tag as u16
                && matches!(pending.state, State::Sent(sent) if sent.validator == validator)
        })
    }

    pub fn has_unsent(&self) -> bool {
        !self.unsent.is_empty()
    }

    pub fn get_sent_count(&self, validator: ValidatorIndex) -> usize {
        self.sent_counts.get(&validator).copied().unwrap_or(0)
    }

    /// Iterates over the unanswered transmissions in the order of submission.
    pub fn iter_sent(&self) -> impl Iterator<Item = (u64, Transmission)> {
        let requests = self.requests.iter();
        requests.filter_map(|(&sequence, pending)| Some((sequence, pending.get_transmission()?)))
    }

    /// Marks the first unsent request as sent and returns its message. A request with `after`
    /// waits while another validator holds requests, because it could overtake its predecessor.
    pub fn send_next(&mut self, transmission: Transmission) -> Option<ClientMessage> {
        let sequence = *self.unsent.first()?;
        let pending = self.requests.get_mut(&sequence)?;
        if pending.request.has_predecessor()
            && self.sent_counts.keys().any(|&validator| validator != transmission.validator)
        {
            return None;
        }
        pending.attempt = pending.attempt.wrapping_add(1).max(1);
        let tag = build_tag(sequence, pending.attempt);
        self.set_state(sequence, State::Sent(transmission));
        Some(ClientMessage::Request { tag })
    }

    /// Marks a request as unsent. Later requests of an ordered sequence would be skipped without
    /// it, so they are resent behind it.
    pub fn requeue_request(&mut self, sequence: u64) {
        let later = self.requests.range(sequence + 1..).take_while(|(_, pending)| {
            matches!(pending.state, State::Sent(_)) && pending.request.has_predecessor()
        });
        let dependents: Vec<_> = later.map(|(&sequence, _)| sequence).collect();
        for sequence in [sequence].into_iter().chain(dependents) {
            self.set_state(sequence, State::Unsent);
        }
    }

    pub fn requeue_validator(&mut self, validator: ValidatorIndex) {
        let sent = self.iter_sent().filter(|(_, sent)| sent.validator == validator);
        for sequence in sent.map(|(sequence, _)| sequence).collect::<Vec<_>>() {
            self.set_state(sequence, State::Unsent);
        }
    }

    /// Stops sending a request, and frees its part of the window for those that can still commit.
    pub fn mark_expired(&mut self, sequence: u64) {
        self.set_state(sequence, State::Expired);
    }

    /// Marks every request that is expired at `now`.
    pub fn mark_all_expired(&mut self, now: Timestamp) {
        let expired = self.requests.iter().filter(|(_, pending)| {
            matches!(pending.state, State::Unsent | State::Sent(_))
                && pending.request.get_expires_at() < now
        });
        for sequence in expired.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            self.mark_expired(sequence);
        }
    }

    /// Returns a tag of the oldest expired request whose outcome has not been queried.
    pub fn take_expired(&mut self) -> Option<u64> {
        let sequence = *self.expired.first()?;
        self.set_state(sequence, State::Withdrawn);
        Some(build_tag(sequence, 0))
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

    /// Keeps `unsent`, `expired` and `sent_counts` consistent.
    fn set_state(&mut self, sequence: u64, state: State) {
        let Some(pending) = self.requests.get_mut(&sequence) else { return };
        match std::mem::replace(&mut pending.state, state) {
            State::Unsent => _ = self.unsent.remove(&sequence),
            State::Expired => _ = self.expired.remove(&sequence),
            State::Sent(Transmission { validator, .. }) => match self.get_sent_count(validator) {
                1 => _ = self.sent_counts.remove(&validator),
                count => _ = self.sent_counts.insert(validator, count - 1),
            },
            State::Withdrawn => {}
        }
        match state {
            State::Unsent => _ = self.unsent.insert(sequence),
            State::Expired => _ = self.expired.insert(sequence),
            State::Sent(sent) => *self.sent_counts.entry(sent.validator).or_default() += 1,
            State::Withdrawn => {}
        }
    }
}
