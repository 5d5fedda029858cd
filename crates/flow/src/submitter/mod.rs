//! The delivery of one client's requests (L6).
//!
//! | Event | Reaction |
//! |---|---|
//! | A certificate or conflict verifies | The request is complete. |
//! | Refusal for overload, with no alternative | Sending pauses, and the window halves. |
//! | Any other refusal | It and all new requests go to another validator. The admitted ones stay. |
//! | Disconnection, or a reply that is wrong | All of that validator's requests are resent. |
//! | Silence | A probe sends only the oldest request to another validator. |
//! | A probe commits and the silence lasts | All of the silent validator's requests are resent. |
//! | `expires_at` passes | f + 1 validators are asked for the outcome (R3). |
//! | The validator set changes | All requests are resent, first to the home validator. |
//! | The home validator is no longer avoided | If it is ready and not busy, new requests go there. |

mod probes;
mod queue;
mod router;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::{Timestamp, ValidatorIndex};

use self::probes::Probes;
use self::queue::{PendingQueue, Transmission, get_sequence};
use self::router::Router;
use self::window::Window;
use crate::{ClientMessage, RefusalCause, Reply, StatusReport};

/// The pause after a refusal by a validator that names no alternative.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(150);
/// The most expired requests whose outcomes are queried at once.
const MAX_EXPIRY_QUERY_COUNT: usize = 32;

/// The settings of a [`Submitter`].
#[derive(Debug, Clone, Copy)]
pub struct SubmitterConfig {
    /// The validator to use while it works.
    pub home: ValidatorIndex,
    /// The size of the validator set.
    pub validator_count: usize,
    /// How long a request stays unanswered before a second validator is tried.
    pub response_timeout: Duration,
    /// The seed of all random choices.
    pub seed: u64,
}

/// What a [`Submitter`] needs to know about a request. The values never change.
pub trait PendingRequest {
    /// Returns the size of its encoding.
    fn get_byte_count(&self) -> u64;
    /// Returns whether it names another request in `after`.
    fn has_predecessor(&self) -> bool;
    /// Returns its `expires_at`.
    fn get_expires_at(&self) -> Timestamp;
}

/// What a [`Submitter`] asks of its driver.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Action {
    /// There is at most one stream per validator.
    OpenStream(ValidatorIndex),
    Send(ValidatorIndex, ClientMessage),
    /// No further message or failure of that stream may be reported.
    CloseStream(ValidatorIndex),
    /// It ends in one [`Submitter::handle_status`], within twice the response timeout.
    QueryStatus(ValidatorIndex),
    /// R3 for an expired request. It ends in one [`Submitter::handle_outcome`].
    QueryOutcome {
        tag: u64,
    },
}

/// One client's pending requests. The driver calls
/// [`Submitter::poll_actions`] after any other call, and at [`Submitter::get_deadline`].
pub struct Submitter<T> {
    config: SubmitterConfig,
    queue: PendingQueue<T>,
    router: Router,
    /// The replies that each open stream still owes. It cannot occupy the client with further ones.
    streams: BTreeMap<ValidatorIndex, usize>,
    /// The validator that gets new requests. It has a stream.
    current: Option<ValidatorIndex>,
    /// The limit of unanswered requests at the current validator.
    window: Window,
    probes: Probes,
    expiry_query_count: usize,
    is_checking_home: bool,
    /// When to look for silence and expiry next. `None` only while no request is pending.
    next_check_at: Option<Duration>,
    actions: Vec<Action>,
}

impl<T: PendingRequest> Submitter<T> {
    /// Returns a submitter with no request and no stream.
    pub fn new(config: SubmitterConfig) -> Self {
        Self {
            config,
            queue: PendingQueue::default(),
            router: Router::new(&config),
            streams: BTreeMap::new(),
            current: None,
            window: Window::default(),
            probes: Probes::default(),
            expiry_query_count: 0,
            is_checking_home: false,
            next_check_at: None,
            actions: Vec::new(),
        }
    }

    /// Queues `request` behind all earlier ones.
    pub fn push_request(&mut self, request: T) {
        self.queue.push_request(request);
    }

    /// Returns the request that was sent with `tag`, if it is still pending.
    pub fn get_request(&self, tag: u64) -> Option<&T> {
        self.queue.get_request(get_sequence(tag))
    }

    /// Iterates over the pending requests.
    pub fn iter_requests(&self) -> impl ExactSizeIterator<Item = &T> {
        self.queue.iter_requests()
    }

    /// Removes those requests from that of `first_tag` on for which `is_selected` holds.
    pub fn remove_requests(&mut self, first_tag: u64, is_selected: impl Fn(&T) -> bool) -> Vec<T> {
        self.queue.remove_requests(get_sequence(first_tag), is_selected)
    }

    /// Returns the request if `reply` completes it. Every reply must be reported,
    /// with any value if its request is no longer pending.
    pub fn handle_reply(
        &mut self,
        validator: ValidatorIndex,
        tag: u64,
        reply: Reply,
        now: Duration,
    ) -> Option<T> {
        match self.streams.get_mut(&validator)? {
            0 => {
                self.handle_failure(validator, now);
                return None;
            }
            expected_reply_count => *expected_reply_count -= 1,
        }
        let sequence = get_sequence(tag);
        self.handle_probe_reply(validator, sequence, &reply, now);
        match reply {
            Reply::Recorded => return self.complete_recorded_request(sequence, now),
            _ if !self.queue.is_current_attempt(tag, validator) => {}
            Reply::Invalid => return self.queue.remove_request(sequence),
            Reply::Expired => self.queue.mark_expired(sequence),
            Reply::Rejected => self.handle_failure(validator, now),
            Reply::Refused { cause, retry_after, alternatives } => {
                self.queue.requeue_request(sequence);
                if self.current != Some(validator) {
                    return None;
                }
                if cause == RefusalCause::Overloaded && alternatives.is_empty() {
                    if !self.window.record_overload(self.queue.get_sent_count(validator), now) {
                        self.router.pause_sending(OVERLOAD_PAUSE, now);
                        return None;
                    }
                } else {
                    self.window.reset_limit();
                    if cause == RefusalCause::Overloaded {
                        self.router.record_full_lane();
                    }
                }
                self.router.record_refusal(validator, retry_after, alternatives, now);
                self.leave_current_validator(now);
            }
        }
        None
    }

    /// Reports that the stream to `validator` has ended, or carried a reply that does not verify.
    pub fn handle_failure(&mut self, validator: ValidatorIndex, now: Duration) {
        if self.streams.remove(&validator).is_some() {
            self.actions.push(Action::CloseStream(validator));
        }
        self.handle_probe_failure(validator, now);
        self.queue.requeue_validator(validator);
        self.router.record_fault(validator, now);
        if self.current == Some(validator) {
            self.leave_current_validator(now);
        }
    }

    /// Ends an [`Action::QueryStatus`]. `report` is `None` if the query failed.
    pub fn handle_status(
        &mut self,
        validator: ValidatorIndex,
        report: Option<StatusReport>,
        now: Duration,
    ) {
        self.is_checking_home = false;
        if report.is_some_and(|report| report.is_ready && !report.is_overloaded) {
            self.set_current_validator(validator);
        } else {
            self.router.record_fault(validator, now);
        }
    }

    /// Ends an [`Action::QueryOutcome`], and returns the request if it was still pending.
    pub fn handle_outcome(&mut self, tag: u64) -> Option<T> {
        self.expiry_query_count -= 1;
        self.queue.remove_request(get_sequence(tag))
    }

    /// Indexes differ between sets and every validator restarts its API at a change, so nothing
    /// that is known about a validator carries over. The driver cancels its status queries.
    pub fn handle_set_change(&mut self, config: SubmitterConfig) {
        let Self { mut queue, streams, expiry_query_count, mut actions, .. } =
            std::mem::replace(self, Self::new(config));
        for validator in streams.into_keys() {
            queue.requeue_validator(validator);
            actions.push(Action::CloseStream(validator));
        }
        (self.queue, self.expiry_query_count, self.actions) = (queue, expiry_query_count, actions);
    }

    /// Applies every rule, and returns what the driver must do, in order.
    pub fn poll_actions(&mut self, now: Duration, wall_time: Timestamp) -> Vec<Action> {
        self.handle_deadlines(now, wall_time);
        while self.expiry_query_count < MAX_EXPIRY_QUERY_COUNT
            && let Some(tag) = self.queue.take_expired()
        {
            self.expiry_query_count += 1;
            self.actions.push(Action::QueryOutcome { tag });
        }
        self.send_requests(now);
        std::mem::take(&mut self.actions)
    }

    /// Returns when to poll again if nothing else happens. `now` is the time of the last poll.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        let resume_at = Some(self.router.get_resume_time()).filter(|&time| time > now);
        [resume_at, self.probes.get_deadline(), self.next_check_at].into_iter().flatten().min()
    }

    fn complete_recorded_request(&mut self, sequence: u64, now: Duration) -> Option<T> {
        if let Some(sent) = self.queue.get_transmission(sequence) {
            self.probes.record_certificate(now - sent.sent_at, self.config.response_timeout, now);
        }
        let request = self.queue.remove_request(sequence)?;
        self.window.record_certificate();
        self.router.record_certificate();
        Some(request)
    }

    fn handle_deadlines(&mut self, now: Duration, wall_time: Timestamp) {
        self.check_committed_probe(now);
        let first_check_at = now + self.get_response_timeout(now);
        if self.queue.is_empty() {
            self.next_check_at = None;
            self.probes.cancel_all();
        } else if *self.next_check_at.get_or_insert(first_check_at) <= now {
            self.queue.mark_all_expired(wall_time);
            self.next_check_at = Some(self.check_silence(now));
        }
    }

    fn get_response_timeout(&self, now: Duration) -> Duration {
        self.probes.get_response_timeout(self.config.response_timeout, now)
    }

    fn send_requests(&mut self, now: Duration) {
        if self.queue.has_unsent() && self.router.get_resume_time() <= now {
            let chosen = self.current.or_else(|| self.router.choose_validator(|_| true, now));
            let validator = chosen.expect("every validator is eligible");
            self.set_current_validator(validator);
            while self.queue.get_sent_count(validator) < self.window.get_limit()
                && let Some(message) =
                    self.queue.send_next(Transmission { validator, sent_at: now })
            {
                self.send_message(validator, message);
            }
            let home = self.config.home;
            if validator != home && !self.router.is_avoided(home, now) && !self.is_checking_home {
                self.is_checking_home = true;
                self.actions.push(Action::QueryStatus(home));
            }
        }
        let unused = self.streams.extract_if(.., |&validator, _| {
            self.current != Some(validator)
                && self.queue.get_sent_count(validator) == 0
                && !self.probes.uses_validator(validator)
        });
        self.actions.extend(unused.map(|(validator, _)| Action::CloseStream(validator)));
    }

    fn send_message(&mut self, validator: ValidatorIndex, message: ClientMessage) {
        *self.open_stream(validator) += 1;
        self.actions.push(Action::Send(validator, message));
    }

    fn open_stream(&mut self, validator: ValidatorIndex) -> &mut usize {
        self.streams.entry(validator).or_insert_with(|| {
            self.actions.push(Action::OpenStream(validator));
            0
        })
    }

    fn set_current_validator(&mut self, validator: ValidatorIndex) {
        self.current = Some(validator);
        self.open_stream(validator);
    }

    fn leave_current_validator(&mut self, now: Duration) {
        self.current = None;
        self.router.start_backoff(now);
    }
}
