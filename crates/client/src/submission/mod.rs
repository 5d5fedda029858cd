//! The task that delivers one client's requests (L6).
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
//! | A quorum refuses the access token | All pending requests fail, with an unknown outcome. |
//! | The home validator is no longer avoided | If it is ready and not busy, new requests go there. |

mod membership;
mod probes;
mod queue;
mod router;
mod window;

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use kiravale_proto::v1;
use kiravale_types::{CommitCertificate, Request, Timestamp, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use self::probes::{Probe, Probes};
pub(crate) use self::queue::{Chain, Job};
use self::queue::{PendingQueue, Transmission};
use self::router::{Router, add_jitter};
use self::window::Window;
use crate::reads::Reader;
use crate::token_refusals::TokenRefusals;
use crate::verifier::{SubmitReply, check_content};
use crate::{Error, Phase, RefusalReason, RejectionReason, RequestOutcome, ValidatorClient};

/// The pause after a refusal by a validator that names no alternative.
const OVERLOAD_PAUSE: Duration = Duration::from_millis(150);
/// The most expired requests whose outcomes are queried at once.
const MAX_EXPIRY_QUERY_COUNT: usize = 32;
const EXPIRY_RETRY_DELAY: Duration = Duration::from_secs(1);

pub(crate) struct Submitter {
    reader: Arc<Reader>,
    /// The validator set that the indexes below refer to.
    set_number: u64,
    /// It keeps the connection open while it is unused.
    home: ValidatorClient,
    token_refusals: TokenRefusals,
    queue: PendingQueue,
    router: Router,
    /// At most one per validator. All but the current one only await replies.
    streams: Vec<SubmitStream>,
    /// The validator that gets new requests. It has a stream.
    current: Option<ValidatorIndex>,
    /// The limit of unanswered requests at the current validator.
    window: Window,
    probes: Probes,
    expiry_queries: Tasks,
    /// At most one status query to the home validator.
    home_checks: Tasks,
    /// When to look for silence and expiry next. `None` only while no request is pending.
    next_check_at: Option<Instant>,
}

type Tasks = FuturesUnordered<BoxFuture<'static, Event>>;

struct SubmitStream {
    validator: ValidatorIndex,
    /// The window bounds this queue.
    requests: mpsc::UnboundedSender<v1::SubmitRequest>,
    replies: BoxStream<'static, Result<(u64, SubmitReply), Error>>,
    /// The replies that the validator still owes. It cannot occupy the task with further ones.
    expected_reply_count: usize,
}

enum Event {
    Reply(ValidatorIndex, Result<(u64, SubmitReply), Error>),
    ProbeEnded(Probe, Result<CommitCertificate, Error>),
    ExpiryResolved(u64, Result<CommitCertificate, Error>),
    HomeChecked { is_ready: bool },
}

impl Submitter {
    pub fn new(reader: Arc<Reader>) -> Self {
        let (committee, home) =
            (reader.pool.identity.consortium.get_committee(), reader.pool.get_home());
        Self {
            router: Router::new(home.get_validator(), committee.get_size(), Instant::now()),
            set_number: committee.get_number(),
            home,
            token_refusals: TokenRefusals::default(),
            reader,
            queue: PendingQueue::default(),
            streams: Vec::new(),
            current: None,
            window: Window::default(),
            probes: Probes::default(),
            expiry_queries: Tasks::new(),
            home_checks: Tasks::new(),
            next_check_at: None,
        }
    }

    /// Runs until the client is dropped and nobody awaits a pending request.
    pub async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        let (mut is_timer_set, mut is_client_alive) = (false, true);
        while is_client_alive || self.queue.is_awaited() {
            tokio::select! {
                biased;
                () = &mut timer, if is_timer_set => is_timer_set = false,
                event = poll_fn(|context| self.poll_event(context)) => self.handle_event(event),
                job = jobs.recv(), if is_client_alive => match job {
                    Some(job) => self.queue.push_job(job),
                    None => is_client_alive = false,
                },
            }
            let now = Instant::now();
            self.follow_set_change(now);
            self.handle_deadlines(now);
            self.query_expired_requests();
            self.send_requests(now);
            // A timer that fires early is harmless, so it is reset only to an earlier time.
            if let Some(deadline) = self.get_deadline(now)
                && (!is_timer_set || deadline < timer.deadline())
            {
                timer.as_mut().reset(deadline);
                is_timer_set = true;
            }
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        for tasks in [&mut self.probes.tasks, &mut self.expiry_queries, &mut self.home_checks] {
            if !tasks.is_empty()
                && let Poll::Ready(Some(event)) = tasks.poll_next_unpin(context)
            {
                return Poll::Ready(event);
            }
        }
        for stream in &mut self.streams {
            if let Poll::Ready(Some(reply)) = stream.replies.poll_next_unpin(context) {
                let reply = reply.and_then(|reply| {
                    let error =
                        || Error::new_invalid_response(stream.validator, "unsolicited reply");
                    let remaining_count = stream.expected_reply_count.checked_sub(1);
                    stream.expected_reply_count = remaining_count.ok_or_else(error)?;
                    Ok(reply)
                });
                return Poll::Ready(Event::Reply(stream.validator, reply));
            }
        }
        Poll::Pending
    }

    fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let resume_at = Some(self.router.get_resume_time()).filter(|&time| time > now);
        [resume_at, self.probes.get_deadline(), self.next_check_at].into_iter().flatten().min()
    }

    fn handle_event(&mut self, event: Event) {
        let now = Instant::now();
        match event {
            Event::Reply(validator, Ok((tag, reply))) => {
                self.token_refusals.clear();
                self.handle_reply(validator, tag, reply, now);
            }
            Event::Reply(validator, Err(error)) => self.abandon_validator(validator, &error, now),
            Event::ProbeEnded(probe, outcome) => self.handle_probe_result(probe, outcome, now),
            Event::ExpiryResolved(sequence, outcome) => {
                self.queue.complete_request(sequence, outcome);
            }
            Event::HomeChecked { is_ready } => {
                let home = self.home.get_validator();
                if is_ready {
                    self.set_current_validator(home);
                } else {
                    self.router.record_fault(home, now);
                }
            }
        }
    }

    fn handle_reply(
        &mut self,
        validator: ValidatorIndex,
        tag: u64,
        reply: SubmitReply,
        now: Instant,
    ) {
        let (sequence, is_current_attempt) = self.queue.decode_tag(tag, validator);
        let Some(request) = self.queue.get_request(sequence) else { return };
        match reply.verify_outcome(Some(request)) {
            outcome @ (Ok(_) | Err(Error::Conflict(_))) => {
                self.complete_recorded_request(sequence, outcome, now);
            }
            Err(Error::Refused { .. } | Error::Rejected { .. }) if !is_current_attempt => {}
            Err(Error::Refused { reason, retry_after, alternatives, .. }) => {
                self.queue.requeue_request(sequence);
                if self.current == Some(validator) {
                    if reason == RefusalReason::Overloaded && alternatives.is_empty() {
                        if !self.window.record_overload(self.queue.get_sent_count(validator), now) {
                            return self.router.pause_sending(OVERLOAD_PAUSE, now);
                        }
                    } else {
                        self.window.reset_limit();
                        if reason == RefusalReason::Overloaded {
                            self.router.record_full_lane();
                        }
                    }
                    self.router.record_refusal(validator, retry_after, alternatives, now);
                    self.leave_current_validator(now);
                }
            }
            Err(error @ Error::Rejected { reason, .. }) => {
                let ledger_id = self.reader.pool.identity.consortium.get_ledger_id();
                let is_expired = request.get_expires_at() < Timestamp::read_system_clock();
                // A rejection counts only if the SDK finds the cause in the request itself (R3).
                if let Err(cause) = request.verify(ledger_id) {
                    self.queue.complete_request(sequence, Err(cause.into()));
                } else if is_expired && reason == RejectionReason::Expired {
                    self.queue.mark_expired(sequence);
                } else {
                    self.abandon_validator(validator, &error, now);
                }
            }
            Err(error) => self.abandon_validator(validator, &error, now),
        }
    }

    /// `outcome` is a certificate or a conflict.
    fn complete_recorded_request(
        &mut self,
        sequence: u64,
        outcome: Result<CommitCertificate, Error>,
        now: Instant,
    ) {
        if let Some(sent) = self.queue.get_transmission(sequence) {
            let base_timeout = self.reader.pool.identity.config.response_timeout;
            self.probes.record_certificate(now - sent.sent_at, base_timeout, now);
        }
        self.window.record_certificate();
        self.router.record_certificate();
        self.queue.complete_request(sequence, outcome);
    }

    fn handle_deadlines(&mut self, now: Instant) {
        self.check_committed_probe(now);
        let first_check_at = now + self.get_response_timeout(now);
        if self.queue.is_empty() {
            self.next_check_at = None;
            self.probes.cancel_all();
        } else if *self.next_check_at.get_or_insert(first_check_at) <= now {
            self.queue.mark_all_expired(Timestamp::read_system_clock());
            self.next_check_at = Some(self.check_silence(now));
        }
    }

    fn get_response_timeout(&self, now: Instant) -> Duration {
        self.probes.get_response_timeout(self.reader.pool.identity.config.response_timeout, now)
    }

    fn send_requests(&mut self, now: Instant) {
        if self.queue.has_unsent() && self.router.get_resume_time() <= now {
            let chosen = self.current.or_else(|| self.router.choose_validator(|_| true, now));
            let validator = chosen.expect("every validator is eligible");
            let stream_index = self.set_current_validator(validator);
            while self.queue.get_sent_count(validator) < self.window.get_limit()
                && let Some(message) =
                    self.queue.send_next(Transmission { validator, sent_at: now })
            {
                self.streams[stream_index].expected_reply_count += 1;
                // If the stream has failed, its replies report that.
                let _ = self.streams[stream_index].requests.send(message);
            }
            self.start_home_check(now);
        }
        self.streams.retain(|stream| {
            self.current == Some(stream.validator)
                || self.queue.get_sent_count(stream.validator) > 0
        });
    }

    /// Returns the index of the stream to `validator`.
    fn set_current_validator(&mut self, validator: ValidatorIndex) -> usize {
        self.current = Some(validator);
        self.streams.iter().position(|stream| stream.validator == validator).unwrap_or_else(|| {
            let (requests, mut receiver) = mpsc::unbounded_channel();
            let messages = stream::poll_fn(move |context| receiver.poll_recv(context));
            let replies = self.reader.pool.select_validator(validator).open_submit_stream(messages);
            self.streams.push(SubmitStream {
                validator,
                requests,
                replies,
                expected_reply_count: 0,
            });
            self.streams.len() - 1
        })
    }

    fn leave_current_validator(&mut self, now: Instant) {
        self.current = None;
        self.router.start_backoff(now);
    }

    fn abandon_validator(&mut self, validator: ValidatorIndex, error: &Error, now: Instant) {
        tracing::debug!(%error, "client changes its validator");
        self.record_token_refusal(error, now);
        self.streams.retain(|stream| stream.validator != validator);
        self.queue.requeue_validator(validator);
        self.router.record_fault(validator, now);
        if self.current == Some(validator) {
            self.leave_current_validator(now);
        }
    }

    fn start_home_check(&mut self, now: Instant) {
        let home = &self.home;
        if self.current == Some(home.get_validator())
            || self.router.is_avoided(home.get_validator(), now)
            || !self.home_checks.is_empty()
        {
            return;
        }
        let (home, limit) = (home.clone(), self.get_response_timeout(now));
        self.home_checks.push(Box::pin(async move {
            let status = timeout(2 * limit, home.get_status()).await.ok().and_then(Result::ok);
            let is_ready = status.is_some_and(|status| {
                let own_report = status.peers.get(home.get_validator().as_usize());
                let is_busy = own_report.is_some_and(|report| report.is_busy);
                status.phase == Phase::Voting && status.refusal.is_none() && !is_busy
            });
            Event::HomeChecked { is_ready }
        }));
    }

    fn query_expired_requests(&mut self) {
        while self.expiry_queries.len() < MAX_EXPIRY_QUERY_COUNT
            && let Some((sequence, request)) = self.queue.take_expired()
        {
            let outcome = resolve_expired_request(self.reader.clone(), request);
            let event = outcome.map(move |outcome| Event::ExpiryResolved(sequence, outcome));
            self.expiry_queries.push(event.boxed());
        }
    }
}

/// Waits for a certificate, or for f + 1 reports of absence after `expires_at` (R3).
async fn resolve_expired_request(
    reader: Arc<Reader>,
    request: Request,
) -> Result<CommitCertificate, Error> {
    reader.wait_for_expiry(request.get_key(), request.get_expires_at()).await;
    loop {
        match reader.get_outcome(request.get_key(), Some(request.get_expires_at())).await {
            Ok(RequestOutcome::Committed(certificate)) => {
                return check_content(&request, certificate);
            }
            Ok(RequestOutcome::Absent(_)) => return Err(Error::Expired),
            Err(_) => sleep(add_jitter(EXPIRY_RETRY_DELAY)).await,
        }
    }
}
