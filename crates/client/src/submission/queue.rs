//! The requests without an outcome, in the order of submission, and where each was last sent.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use kiravale_proto::v1;
use kiravale_types::{CommitCertificate, Request, Timestamp, ValidatorIndex};
use tokio::sync::{OwnedSemaphorePermit, oneshot};
use tokio::time::Instant;

use crate::Error;

/// The low bits of a tag count the attempts, so that a late refusal of one does not undo the next.
const ATTEMPT_BITS: u32 = u16::BITS;

/// One submission.
pub(crate) struct Job {
    pub request: Request,
    pub chain: Option<Chain>,
    pub outcome: oneshot::Sender<Result<CommitCertificate, Error>>,
    pub _permit: OwnedSemaphorePermit,
}

/// Shared by records that are linked by `after`. It breaks when one of them is never recorded.
#[derive(Clone, Default)]
pub(crate) struct Chain(Arc<AtomicBool>);

/// Keyed by sequence number, which increases in the order of submission.
#[derive(Default)]
pub(super) struct PendingQueue {
    requests: BTreeMap<u64, Pending>,
    /// The requests in [`State::Unsent`].
    unsent: BTreeSet<u64>,
    /// The requests in [`State::Expired`].
    expired: BTreeSet<u64>,
    /// The number of requests in [`State::Sent`] per validator, if it is not zero.
    sent_counts: HashMap<ValidatorIndex, usize>,
    next_sequence: u64,
}

/// The last transmission of a request that is not answered yet.
#[derive(Clone, Copy)]
pub(super) struct Transmission {
    pub validator: ValidatorIndex,
    pub sent_at: Instant,
}

struct Pending {
    job: Job,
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

impl Chain {
    pub fn is_broken(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}

impl Pending {
    fn get_transmission(&self) -> Option<Transmission> {
        match self.state {
            State::Sent(transmission) => Some(transmission),
            State::Unsent | State::Expired | State::Withdrawn => None,
        }
    }
}

impl PendingQueue {
    pub fn is_empty(&self) -> bool {
        self.requests.is_empty()
    }

    pub fn is_awaited(&self) -> bool {
        self.requests.values().any(|pending| !pending.job.outcome.is_closed())
    }

    pub fn push_job(&mut self, job: Job) {
        if job.chain.as_ref().is_some_and(Chain::is_broken) {
            let _ = job.outcome.send(Err(Error::PredecessorFailed));
            return;
        }
        let pending = Pending { job, state: State::Unsent, attempt: 0 };
        self.requests.insert(self.next_sequence, pending);
        self.unsent.insert(self.next_sequence);
        self.next_sequence += 1;
    }

    pub fn get_request(&self, sequence: u64) -> Option<&Request> {
        Some(&self.requests.get(&sequence)?.job.request)
    }

    pub fn get_transmission(&self, sequence: u64) -> Option<Transmission> {
        self.requests.get(&sequence)?.get_transmission()
    }

    /// Returns the sequence number in `tag`, and whether `tag` names the unanswered transmission of
    /// that request to `validator`.
    pub fn decode_tag(&self, tag: u64, validator: ValidatorIndex) -> (u64, bool) {
        let sequence = tag >> ATTEMPT_BITS;
        let is_current = self.requests.get(&sequence).is_some_and(|pending| {
            pending.attempt == tag as u16
                && matches!(pending.state, State::Sent(sent) if sent.validator == validator)
        });
        (sequence, is_current)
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
    pub fn send_next(&mut self, transmission: Transmission) -> Option<v1::SubmitRequest> {
        let sequence = *self.unsent.first()?;
        let pending = self.requests.get_mut(&sequence)?;
        if pending.job.request.get_after().is_some()
            && self.sent_counts.keys().any(|&validator| validator != transmission.validator)
        {
            return None;
        }
        pending.attempt = pending.attempt.wrapping_add(1);
        let tag = sequence << ATTEMPT_BITS | u64::from(pending.attempt);
        let request = pending.job.request.as_bytes().clone();
        self.set_state(sequence, State::Sent(transmission));
        Some(v1::SubmitRequest { tag, request })
    }

    /// Marks a request as unsent. Later requests of an ordered sequence would be skipped without
    /// it, so they are resent behind it.
    pub fn requeue_request(&mut self, sequence: u64) {
        let later = self.requests.range(sequence + 1..).take_while(|(_, pending)| {
            matches!(pending.state, State::Sent(_)) && pending.job.request.get_after().is_some()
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
                && pending.job.request.get_expires_at() < now
        });
        for sequence in expired.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            self.mark_expired(sequence);
        }
    }

    /// Returns the oldest expired request whose outcome has not been queried.
    pub fn take_expired(&mut self) -> Option<(u64, Request)> {
        let sequence = *self.expired.first()?;
        self.set_state(sequence, State::Withdrawn);
        Some((sequence, self.get_request(sequence)?.clone()))
    }

    /// Delivers the final outcome of a request, if it is still pending.
    pub fn complete_request(&mut self, sequence: u64, outcome: Result<CommitCertificate, Error>) {
        let Some(job) = self.remove_job(sequence) else { return };
        // After a conflict the id is in the ledger, which is all that `after` requires.
        if let Some(chain) =
            job.chain.filter(|_| !matches!(outcome, Ok(_) | Err(Error::Conflict(_))))
        {
            self.break_chain(&chain, sequence);
        }
        let _ = job.outcome.send(outcome);
    }

    /// Ends every pending request with `error`.
    pub fn fail_all_requests(&mut self, error: &Error) {
        // The last goes first, so that none is reported as a dependent of another.
        while let Some((&sequence, _)) = self.requests.last_key_value() {
            self.complete_request(sequence, Err(error.clone()));
        }
    }

    fn break_chain(&mut self, chain: &Chain, failed_sequence: u64) {
        chain.0.store(true, Ordering::Relaxed);
        let dependents = self.requests.range(failed_sequence..).filter(|(_, pending)| {
            pending.job.chain.as_ref().is_some_and(|other| Arc::ptr_eq(&other.0, &chain.0))
        });
        for sequence in dependents.map(|(&sequence, _)| sequence).collect::<Vec<_>>() {
            if let Some(job) = self.remove_job(sequence) {
                let _ = job.outcome.send(Err(Error::PredecessorFailed));
            }
        }
    }

    fn remove_job(&mut self, sequence: u64) -> Option<Job> {
        self.set_state(sequence, State::Withdrawn);
        Some(self.requests.remove(&sequence)?.job)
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
