//! The delivery of one client's requests (L6), through the validator that serves it soonest (F2).
//!
//! | Event | Reaction |
//! |---|---|
//! | A certificate or conflict verifies | The request is complete. |
//! | The credit is used up | Requests wait here, and the validator is told their size (F1). |
//! | Refusal for overload | It is resent to the same validator, after a pause. |
//! | Refusal for a missing predecessor or an exhausted quota | The same, but only it and its successors pause: see `deferred`. |
//! | Any other refusal | It and all new requests go to another validator. The admitted ones stay, unless they get late at a validator that is not ready. |
//! | Refusals for a missing quorum | New connections back off: see `refusers`. The admitted requests follow once another validator certifies one. |
//! | Disconnection, or a reply that is wrong | All of that validator's requests are resent. |
//! | A rejection that may be true | Only that request waits, while the driver asks other validators. |
//! | Silence | A ping, and perhaps a change of validator: see `silence`. |
//! | A request is late | A hedge, and perhaps a change of validator: see `hedges`. |
//! | A redirect, slow certificates, or a long wait for credit | A status query, and perhaps a change of validator: see `comparison`. |
//! | A validator is left although it delivers | The bytes in flight are limited: see `upload_window`. |
//! | `expires_at` passes | f + 1 validators are asked for the outcome (R3). |
//! | The validator set changes | Only the requests at a retired key are resent. |
//! | The home validator is available again | New requests go there: see `standby`. |

mod backoff;
mod comparison;
mod deferred;
mod hedges;
mod latency_history;
mod queue;
mod refusers;
mod router;
mod silence;
mod standby;
mod stream;
mod upload_window;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::{RequestId, Timestamp, ValidatorIndex};

use self::backoff::add_jitter;
use self::comparison::Comparison;
use self::hedges::Hedges;
use self::latency_history::LatencyHistory;
use self::queue::{PendingQueue, get_sequence};
use self::refusers::RefuserCheck;
use self::router::Router;
use self::silence::Probe;
use self::standby::StandbyCheck;
use self::stream::{Stream, UPLOAD_DURATION_PER_BYTE};
use self::upload_window::UploadWindow;
use crate::{ClientMessage, Credit, Demand, RefusalCause, Reply, StatusReport};

/// One unused stream stays open for this long, which spares the next hedge or probe a handshake.
const IDLE_STREAM_TIMEOUT: Duration = Duration::from_secs(40);
const MAX_TIMEOUT_EXPONENT: u32 = 3;
/// A busy client collects new requests for this fraction of their latency.
const BATCH_LATENCY_DIVISOR: u32 = 32;
/// A timer cannot measure less.
const BATCH_INTERVAL: RangeInclusive<Duration> =
    Duration::from_millis(1)..=Duration::from_millis(5);
/// The most expired requests whose outcomes are queried at once.
const MAX_EXPIRY_QUERY_COUNT: usize = 1024;

/// The settings of a [`Submitter`].
#[derive(Debug, Clone, Copy)]
pub struct SubmitterConfig {
    /// The validator to use while it works.
    pub home: ValidatorIndex,
    /// The size of the validator set.
    pub validator_count: usize,
    /// A request is late after 1.6 times this long.
    pub response_timeout: Duration,
    /// The seed of all random choices.
    pub seed: u64,
}

/// What a [`Submitter`] needs to know about a request. The values never change.
pub trait PendingRequest {
    /// Returns the size of its encoding.
    fn get_byte_count(&self) -> u64;
    /// Returns its id, which retries share.
    fn get_request_id(&self) -> RequestId;
    /// Returns the id of the request that its `after` requires.
    fn get_predecessor(&self) -> Option<RequestId>;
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
    streams: BTreeMap<ValidatorIndex, Stream>,
    /// The validator that gets new requests. It has a stream.
    current: Option<ValidatorIndex>,
    hedges: Hedges,
    latency_history: LatencyHistory,
    comparison: Comparison,
    upload_window: UploadWindow,
    /// When a request is late. It exceeds the delay of a mode switch, in which every client would
    /// hedge at once.
    request_timeout: Duration,
    probe: Option<Probe>,
    /// The changes of validator that timeouts have caused since the last timely certificate or
    /// refusal. From the third on each doubles the timeouts: the cause may be the client's own link.
    timeout_count: u32,
    expiry_query_count: usize,
    is_checking_home: bool,
    /// Whether the home validator has ended a redirect, and the client has not returned yet.
    is_recalled: bool,
    standby_check: StandbyCheck,
    refuser_check: RefuserCheck,
    /// When to look for late and expired requests next. `None` only while no request is pending.
    next_check_at: Option<Duration>,
    /// Present while a request is deferred.
    next_deferral_tick_at: Option<Duration>,
    actions: Vec<Action>,
}

impl<T: PendingRequest> Submitter<T> {
    /// Returns a submitter with no request and no stream.
    pub fn new(config: SubmitterConfig) -> Self {
        let mut router = Router::new(&config);
        Self {
            config,
            request_timeout: config.response_timeout * 7 / 6
                + add_jitter(config.response_timeout * 3 / 8, &mut router.rng),
            queue: PendingQueue::new(),
            router,
            streams: BTreeMap::new(),
            current: None,
            hedges: Hedges::default(),
            latency_history: LatencyHistory::new(),
            comparison: Comparison::default(),
            upload_window: UploadWindow::default(),
            probe: None,
            timeout_count: 0,
            expiry_query_count: 0,
            is_checking_home: false,
            is_recalled: false,
            standby_check: StandbyCheck::default(),
            refuser_check: RefuserCheck::default(),
            next_check_at: None,
            next_deferral_tick_at: None,
            actions: Vec::new(),
        }
    }

    /// Queues `request` behind all earlier ones.
    pub fn push_request(&mut self, request: T) {
        self.queue.push_request(request);
    }

    /// Returns how long the driver should collect further requests before it pushes them, because a
    /// packet costs both ends more than a request does. It is `None` unless the rate of the pending
    /// requests predicts another one in that time.
    pub fn get_batch_interval(&self, now: Duration) -> Option<Duration> {
        let latency = now - self.queue.get_queue_time(self.queue.get_first_sequence()?)?;
        let interval = (latency / BATCH_LATENCY_DIVISOR).min(*BATCH_INTERVAL.end());
        let arrival_interval = latency / self.queue.iter_requests().len() as u32;
        (interval >= arrival_interval.max(*BATCH_INTERVAL.start())).then_some(interval)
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

    /// Removes every request. The driver cancels its outcome queries.
    pub fn remove_all_requests(&mut self) -> Vec<T> {
        self.expiry_query_count = 0;
        self.remove_requests(0, |_| true)
    }

    /// Returns whether the request of `tag` waits after a [`Reply::Unconfirmed`].
    pub fn is_rejected(&self, tag: u64) -> bool {
        self.queue.is_rejected(get_sequence(tag))
    }

    /// Removes a request whose [`Reply::Unconfirmed`] other validators have repeated.
    pub fn confirm_rejection(&mut self, tag: u64) -> Option<T> {
        self.queue.remove_request(get_sequence(tag))
    }

    /// Leaves `validator`, whose rejection others have not repeated, and resends all rejected requests.
    pub fn refute_rejections(&mut self, validator: ValidatorIndex, now: Duration) {
        self.queue.requeue_rejected();
        self.handle_failure(validator, now);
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
        if !self.streams.get_mut(&validator)?.record_reply(tag, now) {
            self.handle_failure(validator, now);
            return None;
        }
        self.probe.iter_mut().for_each(|probe| probe.record_message(validator, now));
        let sequence = get_sequence(tag);
        match (reply, self.queue.find_attempt(tag, validator)) {
            (Reply::Recorded, _) => {
                return self.complete_recorded_request(validator, sequence, now);
            }
            (reply, None) => self.handle_hedge_reply(validator, sequence, &reply, now),
            (_, Some(true)) => self.queue.mark_absent(sequence),
            (Reply::Invalid, _) => return self.queue.remove_request(sequence),
            (Reply::Expired, _) => self.queue.mark_expired(sequence),
            (Reply::Unconfirmed, _) => self.queue.mark_rejected(sequence),
            (Reply::Rejected, _) => self.handle_failure(validator, now),
            (
                Reply::Refused {
                    cause:
                        RefusalCause::PredecessorMissing
                        | RefusalCause::QuotaExhausted
                        | RefusalCause::RetiredEncryptionKey,
                    ..
                },
                _,
            ) if self.current == Some(validator) => self.queue.defer_request(sequence),
            (Reply::Refused { cause, retry_after, alternatives }, _) => {
                // Without a quorum no certificate can show that the client's own link is fast.
                if cause.is_failure() && self.is_timely(sequence, now) {
                    self.timeout_count = 0;
                }
                let is_current = self.current == Some(validator);
                self.queue.requeue_request(sequence, is_current && !cause.is_failure());
                if is_current && cause.is_failure() {
                    self.router.record_refusal(validator, retry_after, alternatives, now);
                    let lacks_quorum = cause == RefusalCause::NoQuorum;
                    self.open_stream(validator, now).lacks_quorum = lacks_quorum;
                    if lacks_quorum {
                        self.router.record_missing_quorum(now);
                    } else if cause == RefusalCause::NotReady {
                        // Its stream is not retried, and its start may end the outage.
                        self.router.record_failed_connection(now);
                        // A validator that is behind answers only once it has caught up.
                        self.schedule_resend(validator, self.config.response_timeout / 2, now);
                    }
                    self.leave_current_validator(now);
                } else if is_current {
                    self.router.pause_sending(now);
                }
            }
        }
        None
    }

    /// Iterates over the large requests that wait for their predecessors. Each is resent only in turn with the
    /// others, so the driver should look those up.
    pub fn iter_deferred_documents(&self) -> impl Iterator<Item = &T> {
        self.queue.iter_deferred_documents()
    }

    /// Resends first the requests that wait for `request_id`, which a look-up has found.
    pub fn handle_recorded_predecessor(&mut self, request_id: RequestId) {
        self.queue.release_successors(request_id);
    }

    /// Handles a credit. One that arrives with a reply is reported before it.
    pub fn handle_credit(&mut self, validator: ValidatorIndex, credit: Credit, now: Duration) {
        let Some(stream) = self.streams.get_mut(&validator) else { return };
        if !stream.record_credit(&credit, now) {
            return self.handle_failure(validator, now);
        }
        self.probe.iter_mut().for_each(|probe| probe.record_message(validator, now));
        let previous_targets =
            std::mem::replace(&mut stream.redirect_targets, credit.redirect_targets);
        if validator == self.config.home {
            self.is_recalled = stream.redirect_targets.is_empty()
                && (self.is_recalled || !previous_targets.is_empty());
        }
        let mut standbys = Vec::new();
        if let Some(report) = credit.peer_report {
            (standbys, stream.unavailable_peers) = (report.standbys, report.unavailable);
        }
        // Others could pass a client from one accomplice to the next.
        if validator == self.config.home && !credit.alternatives.is_empty() {
            self.router.set_hints(credit.alternatives, standbys);
        }
    }

    /// Reports that the stream to `validator` has ended, or carried a reply that does not verify.
    pub fn handle_failure(&mut self, validator: ValidatorIndex, now: Duration) {
        if let Some(stream) = self.streams.remove(&validator) {
            if stream.is_opening() {
                self.router.record_failed_connection(now);
            }
            self.actions.push(Action::CloseStream(validator));
            self.abandon_validator(validator, now);
        }
    }

    /// Ends an [`Action::QueryStatus`]. `report` is `None` if the query failed.
    pub fn handle_status(
        &mut self,
        validator: ValidatorIndex,
        report: Option<StatusReport>,
        now: Duration,
    ) {
        self.handle_candidate_status(validator, report, now);
        self.handle_standby_status(validator, report, now);
        self.handle_refuser_status(validator, report);
        if validator == self.config.home {
            self.handle_home_status(report, now);
        }
    }

    /// Ends an [`Action::QueryOutcome`], and returns the request if it was still pending.
    pub fn handle_outcome(&mut self, tag: u64) -> Option<T> {
        self.expiry_query_count -= 1;
        self.queue.remove_request(get_sequence(tag))
    }

    /// Keeps the streams in `new_indexes`, which maps their validators to the new set, and resends the
    /// requests of the others. The driver has closed those, and cancels its status queries.
    pub fn handle_set_change(
        &mut self,
        config: SubmitterConfig,
        new_indexes: &BTreeMap<ValidatorIndex, ValidatorIndex>,
    ) {
        let find_index = |validator| new_indexes.get(&validator).copied();
        let previous = std::mem::replace(self, Self::new(config));
        (self.queue, self.expiry_query_count) = (previous.queue, previous.expiry_query_count);
        self.queue.map_validators(find_index);
        self.current = previous.current.and_then(find_index);
        let streams = previous.streams.into_iter();
        self.streams =
            streams.filter_map(|(index, stream)| Some((find_index(index)?, stream))).collect();
        self.streams.values_mut().for_each(|stream| stream.unavailable_peers.clear());
        let map_action = |action| match action {
            Action::OpenStream(index) => find_index(index).map(Action::OpenStream),
            Action::Send(index, message) => Some(Action::Send(find_index(index)?, message)),
            Action::CloseStream(index) => find_index(index).map(Action::CloseStream),
            Action::QueryStatus(_) => None,
            Action::QueryOutcome { .. } => Some(action),
        };
        self.actions = previous.actions.into_iter().filter_map(map_action).collect();
    }

    /// Applies every rule, and returns what the driver must do, in order.
    pub fn poll_actions(&mut self, now: Duration, wall_time: Timestamp) -> Vec<Action> {
        self.queue.set_queue_times(now);
        self.apply_peer_report(now);
        self.check_silence(now);
        self.check_suspicion(now);
        if self.queue.get_first_sequence().is_none() {
            self.next_check_at = None;
        } else if *self.next_check_at.get_or_insert(now + self.config.response_timeout) <= now {
            self.queue.mark_all_expired(wall_time);
            self.next_check_at = Some(self.check_late_requests(now));
        }
        while self.expiry_query_count < MAX_EXPIRY_QUERY_COUNT
            && let Some(tag) = self.queue.take_expired()
        {
            self.expiry_query_count += 1;
            self.actions.push(Action::QueryOutcome { tag });
        }
        self.check_recall(now);
        self.check_latency(now);
        self.check_deferred_requests(now);
        self.check_refusers(now);
        self.send_hedges(now);
        self.send_requests(now);
        self.check_upload_window(now);
        self.check_home(now);
        self.check_standby(now);
        self.send_pings(now);
        self.close_unused_streams(now);
        std::mem::take(&mut self.actions)
    }

    /// Returns when to poll again if nothing else happens. `now` is the time of the last poll.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        let timeout = self.get_silence_timeout();
        let stream_deadlines = self.streams.iter().flat_map(|(&validator, stream)| {
            let closes_at =
                (self.current != Some(validator)).then_some(stream.used_at + IDLE_STREAM_TIMEOUT);
            [stream.get_deadline(timeout), closes_at]
        });
        let deadlines = [
            Some(self.router.get_resume_time()),
            self.probe.as_ref().map(|probe| probe.deadline),
            self.hedges.get_deadline(),
            self.next_check_at,
            self.next_deferral_tick_at,
        ];
        stream_deadlines
            .chain(deadlines)
            .chain(self.comparison.get_deadlines())
            .flatten()
            .filter(|&time| time > now)
            .min()
    }

    fn complete_recorded_request(
        &mut self,
        validator: ValidatorIndex,
        sequence: u64,
        now: Duration,
    ) -> Option<T> {
        let is_timely = self.is_timely(sequence, now);
        let sent_bytes = self.queue.get_sent_bytes();
        let queued_at = self.queue.get_undeferred_queue_time(sequence);
        let request = self.queue.remove_recorded_request(sequence)?;
        if let Some(queued_at) = queued_at.filter(|_| self.current == Some(validator)) {
            let upload_duration = UPLOAD_DURATION_PER_BYTE * request.get_byte_count() as u32;
            let wait = self.latency_history.compute_wait(queued_at, now);
            self.latency_history.record_latency(wait.saturating_sub(upload_duration), now);
        }
        let uploaded_bytes = sent_bytes - self.queue.get_sent_bytes();
        self.upload_window.record_certificate(uploaded_bytes, is_timely);
        if is_timely {
            self.timeout_count = 0;
        }
        if !self.hedges.record_certificate(sequence, is_timely, now) {
            self.streams.entry(validator).and_modify(|stream| stream.certified_at = now);
        }
        if self.router.is_quorum_missing() {
            // The ledger works, so the other validators that lack a quorum are cut off.
            for (&other, stream) in &mut self.streams {
                if std::mem::take(&mut stream.lacks_quorum) && other != validator {
                    self.queue.requeue_validator(other);
                }
            }
        }
        self.router.record_certificate();
        self.schedule_standby_check(now);
        Some(request)
    }

    fn check_deferred_requests(&mut self, now: Duration) {
        if self.next_deferral_tick_at.take_if(|time| *time <= now).is_some() {
            self.queue.requeue_due_requests();
        }
        let tick_at = self.next_deferral_tick_at.unwrap_or(now + deferred::TICK_INTERVAL);
        self.next_deferral_tick_at = self.queue.has_deferred_requests().then_some(tick_at);
    }

    fn is_timely(&self, sequence: u64, now: Duration) -> bool {
        self.queue
            .get_holder(sequence)
            .is_some_and(|it| now < it.since + self.config.response_timeout)
    }

    fn scale_timeout(&self, timeout: Duration) -> Duration {
        timeout * (1 << self.timeout_count.saturating_sub(2).min(MAX_TIMEOUT_EXPONENT))
    }

    fn send_requests(&mut self, now: Duration) {
        let has_work =
            self.queue.prepare_first_unsent().or(self.queue.get_first_unqueried()).is_some();
        let mut blocked_validator = None;
        if has_work && self.router.get_resume_time() <= now {
            let validator = self.current.unwrap_or_else(|| {
                let refusers = self.streams.iter().filter(|(_, stream)| stream.lacks_quorum);
                let refusers = refusers.map(|(&validator, stream)| (stream.used_at, validator));
                self.router.choose_validator(refusers.collect(), now)
            });
            self.set_current_validator(validator, now);
            if let Some(byte_count) = self.fill_stream(validator, now) {
                blocked_validator = Some(validator);
                self.declare_demand(validator, self.queue.get_unsent_bytes(), byte_count, now);
            }
        } else if has_work {
            // The pause is the validator's doing, like a lack of credit.
            blocked_validator = self.current;
        }
        for (&validator, stream) in &mut self.streams {
            let is_blocked = blocked_validator == Some(validator);
            // A grant for requests that have gone elsewhere would hold the member's window.
            if stream.blocked_since.is_some() && !is_blocked {
                stream.is_demand_declared = false;
                self.actions
                    .push(Action::Send(validator, ClientMessage::Demand(Demand::default())));
            }
            stream.blocked_since = is_blocked.then(|| stream.blocked_since.unwrap_or(now));
        }
    }

    /// Counts a change of validator. A slow link, unlike a stopped validator, still delivers.
    fn record_timeout(&mut self, suspect: ValidatorIndex, now: Duration) {
        self.timeout_count += 1;
        let oldest_at = self.queue.iter_held().map(|(_, holder)| holder.since).min().unwrap_or(now);
        let is_delivering = self
            .streams
            .get(&suspect)
            .is_some_and(|it| it.certified_at > oldest_at + self.config.response_timeout);
        if is_delivering || self.timeout_count > 2 {
            self.upload_window.record_timeout(self.queue.get_sent_bytes());
        }
    }

    fn check_upload_window(&mut self, now: Duration) {
        let is_limited = self.queue.get_first_unsent().is_some()
            && self.upload_window.is_full(self.queue.get_sent_bytes());
        if self.upload_window.poll_rotation(is_limited, now)
            && let Some(validator) = self.current
        {
            self.router.record_fault(validator, now);
            self.leave_current_validator(now);
        }
    }

    /// Sends what the stream allows. If the next request lacks only credit, it returns its size.
    fn fill_stream(&mut self, validator: ValidatorIndex, now: Duration) -> Option<u64> {
        let stream = self.streams.get_mut(&validator)?;
        while stream.has_capacity() {
            let message = if let Some(sequence) = self.queue.get_first_unqueried() {
                stream.record_transmission(sequence, 0);
                ClientMessage::Lookup { tag: self.queue.mark_sent(sequence, validator, true, now) }
            } else {
                let (sequence, byte_count) = self.queue.select_next_upload(validator)?;
                if !stream.has_credit(byte_count) {
                    return Some(byte_count);
                } else if self.upload_window.is_full(self.queue.get_sent_bytes()) {
                    return None;
                }
                stream.record_transmission(sequence, byte_count);
                ClientMessage::Request {
                    tag: self.queue.mark_sent(sequence, validator, false, now),
                }
            };
            self.actions.push(Action::Send(validator, message));
        }
        // Replies that a validator owes for completed requests must not block the client unnoticed.
        let (_, byte_count) = self.queue.select_next_upload(validator)?;
        (!self.queue.has_sent_requests(validator)).then_some(byte_count)
    }

    fn declare_demand(
        &mut self,
        validator: ValidatorIndex,
        backlog_bytes: u64,
        next_request_bytes: u64,
        now: Duration,
    ) {
        if !std::mem::replace(&mut self.open_stream(validator, now).is_demand_declared, true) {
            let demand = Demand { backlog_bytes, next_request_bytes, is_ping: false };
            self.actions.push(Action::Send(validator, ClientMessage::Demand(demand)));
        }
    }

    fn close_unused_streams(&mut self, now: Duration) {
        let first_sequence = self.queue.get_first_sequence().unwrap_or(u64::MAX);
        let mut unused = Vec::new();
        for (&validator, stream) in &mut self.streams {
            let is_used = self.current == Some(validator)
                || self.queue.has_sent_requests(validator)
                // It carries the recall.
                || (validator == self.config.home && (self.is_recalled || !stream.redirect_targets.is_empty()))
                || self.hedges.uses_validator(validator)
                || self.probe.as_ref().is_some_and(|probe| probe.uses_validator(validator));
            if is_used {
                stream.used_at = now;
            } else {
                let may_deliver =
                    stream.expected_reply_count > 0 && stream.last_sequence >= first_sequence;
                let is_useful =
                    (may_deliver || stream.lacks_quorum || !self.router.is_avoided(validator, now))
                        && now < stream.used_at + IDLE_STREAM_TIMEOUT;
                unused.push((is_useful, stream.used_at, validator, stream.lacks_quorum));
            }
        }
        unused.sort_unstable();
        unused.pop_if(|(is_useful, ..)| *is_useful);
        // One of f + 1 validators belongs to any quorum that returns.
        for _ in 1..self.config.validator_count.div_ceil(3) {
            unused.pop_if(|&mut (is_useful, .., lacks_quorum)| is_useful && lacks_quorum);
        }
        for (_, _, validator, _) in unused {
            self.streams.remove(&validator);
            self.actions.push(Action::CloseStream(validator));
        }
    }

    fn open_stream(&mut self, validator: ValidatorIndex, now: Duration) -> &mut Stream {
        self.streams.entry(validator).or_insert_with(|| {
            self.actions.push(Action::OpenStream(validator));
            Stream::new(now)
        })
    }

    fn set_current_validator(&mut self, validator: ValidatorIndex, now: Duration) {
        if self.current.replace(validator) != Some(validator) {
            self.standby_check.clear_schedule();
            self.latency_history.record_move(now);
            self.comparison.cancel_search();
        }
        self.open_stream(validator, now);
    }

    fn leave_current_validator(&mut self, now: Duration) {
        self.current = None;
        self.router.start_backoff(now);
    }

    fn abandon_validator(&mut self, validator: ValidatorIndex, now: Duration) {
        self.queue.requeue_validator(validator);
        self.record_fault(validator, now);
        if self.current == Some(validator) {
            self.leave_current_validator(now);
        }
    }
}
