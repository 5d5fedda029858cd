//! A client's view of one stream: its credit (F1), and whether its validator is silent (F2).

use std::time::Duration;

use kiravale_types::{TokenBucket, ValidatorIndex};

use crate::{Credit, INITIAL_CREDIT_BYTES, MAX_STREAM_REQUEST_COUNT};

/// A ping waits behind the uploads before it. This allows for a link of 2 Mbit/s.
pub(super) const UPLOAD_DURATION_PER_BYTE: Duration = Duration::from_micros(4);

/// An honest validator sends far fewer messages without an outcome, except two for each reply.
const MAX_CREDITS_PER_S: u64 = 100;
const CREDIT_BURST: Duration = Duration::from_secs(5);

pub(super) struct Stream {
    /// Limits the messages that answer no request.
    credit_limiter: TokenBucket,
    /// The replies that the validator still owes. It cannot occupy the client with further ones.
    pub expected_reply_count: usize,
    /// The highest sequence number that was sent.
    pub last_sequence: u64,
    /// Since when requests have waited for credit without a break.
    pub blocked_since: Option<Duration>,
    /// Whether the validator was told of the backlog after its last change of the limit.
    pub is_demand_declared: bool,
    /// When it last had a purpose.
    pub used_at: Duration,
    /// When it last delivered the certificate of a request that was not hedged.
    pub certified_at: Duration,
    /// From the last [`crate::PeerReport`].
    pub unavailable_peers: Vec<ValidatorIndex>,
    /// From the last [`Credit`].
    pub redirect_targets: Vec<ValidatorIndex>,
    /// Whether its last refusal was for a missing quorum, and no fault has followed.
    pub lacks_quorum: bool,
    state: State,
    sent_bytes: u64,
    opened_at: Duration,
    /// The time to the first credit, then a moving average over pings.
    round_trip: Duration,
    /// Present while the client waits for a reply or for credit.
    silence: Option<Silence>,
    /// Whether the last message was a reply.
    has_replied: bool,
    /// The largest upload since the validator last owed nothing.
    largest_upload_bytes: u64,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    /// Nothing has arrived.
    Opening,
    Credited {
        limit_bytes: u64,
        is_congested: bool,
    },
    /// The first message held no credit, so the validator has declined it, and answers no ping.
    Uncredited,
}

#[derive(Clone, Copy)]
struct Silence {
    started_at: Duration,
    ping_at: Option<Duration>,
}

impl Stream {
    pub fn new(now: Duration) -> Self {
        Self {
            credit_limiter: TokenBucket::new(MAX_CREDITS_PER_S, CREDIT_BURST),
            expected_reply_count: 0,
            last_sequence: 0,
            blocked_since: None,
            is_demand_declared: false,
            state: State::Opening,
            sent_bytes: 0,
            opened_at: now,
            used_at: now,
            certified_at: Duration::ZERO,
            unavailable_peers: Vec::new(),
            redirect_targets: Vec::new(),
            lacks_quorum: false,
            has_replied: false,
            round_trip: Duration::ZERO,
            silence: None,
            largest_upload_bytes: 0,
        }
    }

    pub fn is_opening(&self) -> bool {
        self.state == State::Opening
    }

    pub fn has_capacity(&self) -> bool {
        self.expected_reply_count < MAX_STREAM_REQUEST_COUNT
    }

    /// One request may exceed a granted limit, but not the initial one: many new streams would
    /// otherwise each upload a document to a congested validator.
    pub fn has_credit(&self, byte_count: u64) -> bool {
        match self.state {
            State::Opening => self.sent_bytes + byte_count <= INITIAL_CREDIT_BYTES,
            State::Credited { limit_bytes, .. } => self.sent_bytes < limit_bytes,
            State::Uncredited => true,
        }
    }

    /// `byte_count` is 0 for a lookup.
    pub fn record_transmission(&mut self, sequence: u64, byte_count: u64) {
        if self.expected_reply_count == 0 {
            self.largest_upload_bytes = 0;
        }
        self.expected_reply_count += 1;
        self.last_sequence = self.last_sequence.max(sequence);
        self.sent_bytes += byte_count;
        self.largest_upload_bytes = self.largest_upload_bytes.max(byte_count);
    }

    /// Returns whether the validator is within its limit of messages.
    pub fn record_credit(&mut self, credit: &Credit, now: Duration) -> bool {
        if self.is_opening() {
            self.round_trip = now - self.opened_at;
        } else if let Some(Silence { ping_at: Some(ping_at), .. }) = self.silence {
            // A credit that was already on its way shortens the sample, so it counts only in part.
            self.round_trip = (3 * self.round_trip + (now - ping_at)) / 4;
        }
        let &Credit { limit_bytes, is_congested, .. } = credit;
        let state = State::Credited { limit_bytes, is_congested };
        self.is_demand_declared &= std::mem::replace(&mut self.state, state) == state;
        self.record_message(false, now)
    }

    /// Returns whether a reply was due.
    pub fn record_reply(&mut self, tag: u64, now: Duration) -> bool {
        if self.is_opening() {
            self.state = State::Uncredited;
        }
        // A validator that has declined credit rejects a demand, which has no tag.
        if tag != 0 {
            let Some(count) = self.expected_reply_count.checked_sub(1) else { return false };
            self.expected_reply_count = count;
            self.credit_limiter.return_tokens(3, now);
        }
        self.record_message(true, now)
    }

    fn record_message(&mut self, is_reply: bool, now: Duration) -> bool {
        (self.silence, self.has_replied) = (None, is_reply);
        self.credit_limiter.take_tokens(1, now);
        self.credit_limiter.get_balance(now) > 0
    }

    /// Returns whether to send a ping now. The oldest request was sent at `sent_at`.
    pub fn poll_ping(
        &mut self,
        is_awaited: bool,
        sent_at: Duration,
        timeout: Duration,
        now: Duration,
    ) -> bool {
        // A request that has already waited for most of a commit is answered soon after the last.
        let started_at =
            if self.has_replied { sent_at.max(now.saturating_sub(timeout / 6)) } else { now };
        let silence = self.silence.unwrap_or(Silence { started_at, ping_at: None });
        self.silence = is_awaited.then_some(silence);
        let is_due =
            silence.ping_at.is_none() && self.get_deadline(timeout).is_some_and(|it| it <= now);
        if is_due {
            self.silence = Some(Silence { ping_at: Some(now), ..silence });
        }
        is_due
    }

    pub fn get_ping_time(&self) -> Option<Duration> {
        self.silence?.ping_at
    }

    pub fn is_ping_overdue(&self, timeout: Duration, now: Duration) -> bool {
        self.get_ping_time().is_some()
            && self.get_deadline(timeout).is_some_and(|deadline| deadline <= now)
    }

    /// Returns when a ping is due, or its answer. Most commits take less than a third of `timeout`.
    /// Under congestion every client waits, and frequent pings would cost more than the requests.
    pub fn get_deadline(&self, timeout: Duration) -> Option<Duration> {
        let Silence { started_at, ping_at } = self.silence?;
        let (ping_delay, answer_timeout) = match self.state {
            State::Uncredited => return None,
            State::Opening => (timeout / 3, timeout / 3),
            State::Credited { is_congested: true, .. } => (3 * timeout, timeout),
            State::Credited { .. } => (timeout / 3, timeout / 6 + self.round_trip.min(timeout / 2)),
        };
        let upload_duration = UPLOAD_DURATION_PER_BYTE * self.largest_upload_bytes as u32;
        Some(
            ping_at.map_or(started_at + ping_delay, |time| time + answer_timeout + upload_duration),
        )
    }
}
