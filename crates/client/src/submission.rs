//! The task that drives one client's [`Submitter`]: it performs its actions, and verifies replies.

mod job;

use std::collections::{BTreeMap, BTreeSet};
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::{self, BoxStream, FuturesUnordered};
use futures::{FutureExt, StreamExt};
use kiravale_flow::{
    Action, ClientMessage, Demand, RefusalCause, Reply, RunningClock, StatusReport, Submitter,
    SubmitterConfig,
};
use kiravale_proto::v1;
use kiravale_types::{CommitCertificate, Committee, Request, Timestamp, ValidatorIndex};
use tokio::sync::mpsc;
use tokio::time::{Instant, MissedTickBehavior, interval, sleep_until, timeout};

pub(crate) use self::job::{Job, Recipient, SignedRecord};
use crate::expiry::ExpiryResolver;
use crate::key_renewal::{KeyRenewal, REFRESH_INTERVAL};
use crate::reads::Reader;
use crate::rejected_predecessors::{
    PredecessorStates, WaitingRequest, WaitingRequests, look_up_predecessors,
};
use crate::rejections::{RejectionResolver, is_plausible};
use crate::token_refusals::TokenRefusals;
use crate::verifier::SubmitReply;
use crate::{Error, RefusalReason, RejectionReason, ValidatorClient};

/// After this long without an outcome, the cause may be a validator set with unknown keys.
pub(crate) const SET_PROBE_INTERVAL: Duration = Duration::from_secs(3);
/// While validators of the known set report a missing quorum, the interval doubles to this many ticks.
const OUTAGE_PROBE_TICK_COUNT: usize = 8;
/// The most replies between two polls of the submitter.
const MAX_REPLY_BURST_COUNT: usize = 64;

pub(crate) struct SubmissionTask {
    reader: Arc<Reader>,
    submitter: Submitter<Job>,
    /// Holds the pending requests that are not in `submitter`.
    key_renewal: KeyRenewal,
    clock_origin: Instant,
    clock: RunningClock,
    /// The validator set that the indexes of `submitter` refer to.
    committee: Arc<Committee>,
    home_member: String,
    /// It keeps the connection open while it is unused.
    home: ValidatorClient,
    /// Likewise, for [`Submitter::get_standby`].
    standby: Option<ValidatorClient>,
    /// Likewise until the actions that follow its status, which may open a stream there.
    last_queried: Option<ValidatorClient>,
    token_refusals: TokenRefusals,
    /// For each validator, the latest `expires_at` that it has called expired.
    expiry_claims: BTreeMap<ValidatorIndex, Timestamp>,
    streams: BTreeMap<ValidatorIndex, SubmitStream>,
    expiry_resolver: Arc<ExpiryResolver>,
    expiry_queries: Queries,
    rejection_resolver: Arc<RejectionResolver>,
    rejection_queries: Queries,
    /// The requests that were refused for a missing predecessor since the last of `predecessor_queries`.
    waiting_requests: WaitingRequests,
    predecessor_queries: Queries,
    status_queries: Queries,
    set_queries: Queries,
    /// The validators that `set_queries` are asking.
    set_query_targets: BTreeSet<ValidatorIndex>,
    /// The ticks of `SET_PROBE_INTERVAL` with pending requests since the last outcome.
    stalled_tick_count: usize,
    /// Whether a validator has refused a request for a missing quorum since the last tick.
    is_quorum_missing: bool,
}

type Queries = FuturesUnordered<BoxFuture<'static, Event>>;

struct SubmitStream {
    /// The submitter bounds this queue.
    requests: mpsc::UnboundedSender<v1::SubmitRequest>,
    replies: BoxStream<'static, Result<SubmitReply, Error>>,
    /// Whether it replied while its index was current. Otherwise it may reach another validator.
    has_replied: bool,
    /// Such a stream stays until `has_changed_set`, before which its server would not sign a handshake
    /// with the new key.
    is_key_retired: bool,
    /// Whether its last reply has just announced a set change, or ended the stream.
    has_changed_set: bool,
}

enum Event {
    Reply(ValidatorIndex, Result<SubmitReply, Error>),
    ExpiryResolved(u64, Result<CommitCertificate, Error>),
    RejectionResolved(ValidatorIndex, u64, Option<Result<CommitCertificate, Error>>),
    Predecessors(PredecessorStates),
    Status(ValidatorClient, Option<StatusReport>),
    SetQueryEnded(ValidatorIndex),
}

impl SubmissionTask {
    pub fn new(reader: Arc<Reader>, home_member: String) -> Self {
        let (committee, home) = (
            reader.pool.identity.consortium.get_committee(),
            reader.pool.select_member(&home_member),
        );
        Self {
            submitter: Submitter::new(build_config(&home, &committee)),
            key_renewal: KeyRenewal::new(reader.clone()),
            clock_origin: Instant::now(),
            clock: RunningClock::default(),
            committee,
            home_member,
            home,
            standby: None,
            last_queried: None,
            expiry_resolver: ExpiryResolver::new(reader.clone()).into(),
            rejection_resolver: RejectionResolver::new(reader.clone()).into(),
            rejection_queries: Queries::new(),
            reader,
            token_refusals: TokenRefusals::default(),
            expiry_claims: BTreeMap::new(),
            streams: BTreeMap::new(),
            expiry_queries: Queries::new(),
            waiting_requests: WaitingRequests::new(),
            predecessor_queries: Queries::new(),
            status_queries: Queries::new(),
            set_queries: Queries::new(),
            set_query_targets: BTreeSet::new(),
            stalled_tick_count: 0,
            is_quorum_missing: false,
        }
    }

    /// Runs until the client is dropped and nobody awaits a pending request.
    pub async fn run(mut self, mut jobs: mpsc::UnboundedReceiver<Job>) {
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        let (mut is_timer_set, mut is_client_alive) = (false, true);
        // Until then new jobs stay in `jobs`, and do not wake this task.
        let mut batch_deadline = None;
        let mut set_probes = FuturesUnordered::new();
        let mut probe_timer = interval(SET_PROBE_INTERVAL);
        probe_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let mut refresh_timer = interval(REFRESH_INTERVAL);
        refresh_timer.set_missed_tick_behavior(MissedTickBehavior::Delay);
        while is_client_alive || self.iter_jobs().any(Job::is_awaited) {
            let has_requests = self.iter_jobs().next().is_some();
            let mut has_new_jobs = false;
            tokio::select! {
                biased;
                () = &mut timer, if is_timer_set => is_timer_set = false,
                _ = probe_timer.tick(), if has_requests => set_probes.extend(self.build_set_probe()),
                Some(()) = set_probes.next() => {}
                _ = refresh_timer.tick(), if self.key_renewal.is_active => {
                    self.key_renewal.refresh_directory(&self.submitter);
                }
                () = poll_fn(|context| self.poll_events(context)) => {}
                job = jobs.recv(), if is_client_alive && batch_deadline.is_none() => match job {
                    Some(job) => {
                        has_new_jobs = true;
                        self.push_job(job);
                    }
                    None => is_client_alive = false,
                },
            }
            self.follow_set_change();
            let now = self.read_clock();
            if batch_deadline.take_if(|deadline| *deadline <= now).is_some() {
                for _ in 0..jobs.len() {
                    has_new_jobs = true;
                    jobs.try_recv().into_iter().for_each(|job| self.push_job(job));
                }
            }
            self.key_renewal.withhold_outdated_jobs(&mut self.submitter);
            let actions = self.submitter.poll_actions(now, Timestamp::read_system_clock());
            if has_new_jobs {
                batch_deadline = self.submitter.get_batch_interval(now).map(|it| now + it);
            }
            self.update_standby();
            actions.into_iter().for_each(|action| self.perform_action(action));
            self.last_queried = None;
            if let Some(deadline) =
                self.submitter.get_deadline(now).into_iter().chain(batch_deadline).min()
                && let Some(wake_at) = self.clock.schedule_wake(deadline)
            {
                timer.as_mut().reset(self.clock_origin + wake_at);
                is_timer_set = true;
            }
        }
    }

    fn read_clock(&mut self) -> Duration {
        self.clock.read_time(self.clock_origin.elapsed())
    }

    /// Counts a tick, and returns a probe unless there was an outcome since the previous tick.
    fn build_set_probe(&mut self) -> Option<BoxFuture<'static, ()>> {
        self.stalled_tick_count += 1;
        if std::mem::take(&mut self.is_quorum_missing)
            && !self.stalled_tick_count.is_power_of_two()
            && !self.stalled_tick_count.is_multiple_of(OUTAGE_PROBE_TICK_COUNT)
        {
            return None;
        }
        let (attempt_index, reader) =
            (self.stalled_tick_count.checked_sub(2)?, self.reader.clone());
        Some(async move { reader.probe_validator_set(attempt_index).await }.boxed())
    }

    fn update_standby(&mut self) {
        let standby = self.submitter.get_standby();
        if standby != self.standby.as_ref().map(ValidatorClient::get_validator) {
            self.standby = standby.map(|validator| self.reader.pool.select_validator(validator));
        }
    }

    fn push_job(&mut self, job: Job) {
        if !job.is_withdrawn() {
            self.key_renewal.push_job(job, &mut self.submitter);
        }
    }

    fn iter_jobs(&self) -> impl Iterator<Item = &Job> {
        self.submitter.iter_requests().chain(self.key_renewal.iter_jobs())
    }

    /// Handles the next event, and after a plain certificate also those that are ready. The certificates
    /// of a block arrive together, and so share one poll of the submitter.
    fn poll_events(&mut self, context: &mut Context<'_>) -> Poll<()> {
        if let Poll::Ready(stopped) = self.key_renewal.poll_jobs(&mut self.submitter, context) {
            stopped.into_iter().for_each(|(job, outcome)| self.complete_job(0, job, outcome));
            return Poll::Ready(());
        }
        for index in 0..MAX_REPLY_BURST_COUNT {
            let Poll::Ready(event) = self.poll_event(context) else {
                return if index == 0 { Poll::Pending } else { Poll::Ready(()) };
            };
            let is_certificate = matches!(&event, Event::Reply(_, Ok(it)) if it.is_committed() && !it.has_set_changes);
            let pending_count = self.submitter.iter_requests().len();
            self.handle_event(event);
            // Any other event may have caused an action, or changed the indexes of the streams.
            let set_number = self.reader.pool.identity.consortium.get_set_number();
            if !is_certificate
                || self.submitter.iter_requests().len() + 1 != pending_count
                || set_number != self.committee.get_number()
            {
                break;
            }
        }
        Poll::Ready(())
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        for queries in [
            &mut self.expiry_queries,
            &mut self.rejection_queries,
            &mut self.predecessor_queries,
            &mut self.status_queries,
            &mut self.set_queries,
        ] {
            if !queries.is_empty()
                && let Poll::Ready(Some(event)) = queries.poll_next_unpin(context)
            {
                return Poll::Ready(event);
            }
        }
        for (&validator, stream) in &mut self.streams {
            if let Poll::Ready(Some(reply)) = stream.replies.poll_next_unpin(context) {
                let set_number = self.reader.pool.identity.consortium.get_set_number();
                stream.has_replied |= set_number == self.committee.get_number();
                stream.has_changed_set = reply.as_ref().map_or(true, |it| it.has_set_changes);
                return Poll::Ready(Event::Reply(validator, reply));
            }
        }
        Poll::Pending
    }

    fn handle_event(&mut self, event: Event) {
        let now = self.read_clock();
        match event {
            Event::Reply(validator, Ok(reply)) => {
                self.token_refusals.clear();
                self.handle_reply(validator, reply, now);
            }
            Event::Reply(validator, Err(error)) => self.handle_failure(validator, &error, now),
            Event::RejectionResolved(_, tag, Some(outcome)) => {
                if let Some(job) = self.submitter.confirm_rejection(tag) {
                    self.complete_job(tag, job, outcome);
                }
            }
            Event::RejectionResolved(validator, _, None) => {
                self.rejection_queries.clear();
                self.submitter.refute_rejections(validator, now);
            }
            Event::ExpiryResolved(_, Err(error @ Error::Unauthenticated { .. })) => {
                self.fail_all_jobs(&error);
            }
            Event::ExpiryResolved(tag, outcome) => {
                if let Some(job) = self.submitter.handle_outcome(tag) {
                    self.complete_job(tag, job, outcome);
                }
            }
            Event::Predecessors(PredecessorStates { recorded_ids, failed_requests: requests }) => {
                recorded_ids
                    .into_iter()
                    .for_each(|it| self.submitter.handle_recorded_predecessor(it));
                if requests.is_empty() {
                    return;
                }
                let is_selected = |job: &Job| {
                    WaitingRequest::from_request(&job.record.request, &self.reader)
                        .is_some_and(|it| requests.contains(&it))
                };
                for job in self.submitter.remove_requests(0, is_selected) {
                    job.send_outcome(Err(Error::PredecessorFailed));
                }
                self.submitter.remove_requests(0, Job::is_withdrawn);
            }
            Event::SetQueryEnded(validator) => {
                self.set_query_targets.remove(&validator);
            }
            Event::Status(client, report) => {
                self.submitter.handle_status(client.get_validator(), report, now);
                self.last_queried = Some(client);
            }
        }
    }

    fn handle_reply(&mut self, validator: ValidatorIndex, mut reply: SubmitReply, now: Duration) {
        if let Some(credit) = reply.credit.take() {
            self.submitter.handle_credit(validator, credit, now);
            if !reply.has_outcome() {
                return;
            }
        }
        let tag = reply.tag;
        if self.submitter.get_request(tag).is_some_and(Job::is_withdrawn) {
            self.submitter.remove_requests(0, Job::is_withdrawn);
        }
        let Some(Job { record: SignedRecord { request, .. }, .. }) =
            self.submitter.get_request(tag)
        else {
            self.submitter.handle_reply(validator, tag, Reply::Recorded, now);
            return;
        };
        let mut outcome = reply.verify_outcome(Some(request));
        if let Err(error @ Error::Refused { .. }) = &outcome {
            self.reader.pool.identity.last_failure.record_error(error);
        }
        let reply = match &outcome {
            Ok(_) | Err(Error::Conflict(_) | Error::StreamRejected(_)) => Reply::Recorded,
            &Err(Error::Refused { reason, retry_after, ref alternatives, .. }) => {
                let (cause, alternatives) = (decode_refusal(reason), alternatives.clone());
                self.is_quorum_missing |= cause == RefusalCause::NoQuorum;
                if cause == RefusalCause::PredecessorMissing {
                    self.check_predecessor(WaitingRequest::from_request(request, &self.reader));
                }
                Reply::Refused { cause, retry_after, alternatives }
            }
            Err(Error::Rejected { reason: RejectionReason::Absent, .. }) => Reply::Rejected,
            &Err(Error::Rejected { reason, .. }) => {
                let ledger_id = self.reader.pool.identity.consortium.get_ledger_id();
                let expires_at = request.get_expires_at();
                // A rejection counts only if the SDK finds the cause in the request itself (R3).
                if let Err(cause) = request.verify(ledger_id) {
                    outcome = Err(cause.into());
                    Reply::Invalid
                } else if is_plausible(reason) {
                    return self.handle_unconfirmed_rejection(validator, tag, reason, now);
                } else if reason == RejectionReason::Expired
                    && self.record_expiry_claim(validator, expires_at)
                {
                    Reply::Expired
                } else {
                    Reply::Rejected
                }
            }
            Err(error) => return self.handle_failure(validator, error, now),
        };
        if let Some(job) = self.submitter.handle_reply(validator, tag, reply, now) {
            self.complete_job(tag, job, outcome);
        }
    }

    /// A request that arrives during a query is refused again later, and so starts the next one.
    fn check_predecessor(&mut self, request: Option<WaitingRequest>) {
        self.waiting_requests.extend(request);
        if request.is_some() && self.predecessor_queries.is_empty() {
            let mut requests = std::mem::take(&mut self.waiting_requests);
            let documents = self.submitter.iter_deferred_documents().map(|it| &it.record.request);
            requests
                .extend(documents.filter_map(|it| WaitingRequest::from_request(it, &self.reader)));
            let query = look_up_predecessors(self.reader.clone(), requests);
            self.predecessor_queries.push(query.map(Event::Predecessors).boxed());
        }
    }

    fn handle_unconfirmed_rejection(
        &mut self,
        validator: ValidatorIndex,
        tag: u64,
        reason: RejectionReason,
        now: Duration,
    ) {
        let was_rejected = self.submitter.is_rejected(tag);
        self.submitter.handle_reply(validator, tag, Reply::Unconfirmed, now);
        if !was_rejected && self.submitter.is_rejected(tag) {
            let request = self.get_request(tag).clone();
            let outcome = self.rejection_resolver.clone().resolve_request(request, reason);
            let event = outcome.map(move |it| Event::RejectionResolved(validator, tag, it));
            self.rejection_queries.push(event.boxed());
        }
    }

    /// Notes that `validator` calls `expires_at` past, and returns whether this machine's clock or
    /// f + 1 validators agree.
    fn record_expiry_claim(&mut self, validator: ValidatorIndex, expires_at: Timestamp) -> bool {
        if !self.streams.get(&validator).is_some_and(|stream| stream.is_key_retired) {
            let claim = self.expiry_claims.entry(validator).or_default();
            *claim = expires_at.max(*claim);
        }
        let claim_count = self.expiry_claims.values().filter(|&&it| it >= expires_at).count();
        let fault_limit = self.reader.pool.identity.consortium.get_committee().get_fault_limit();
        claim_count > fault_limit || expires_at < Timestamp::read_system_clock()
    }

    /// Fails every pending request once a quorum refuses the key: it is unknown or revoked.
    fn handle_failure(&mut self, validator: ValidatorIndex, error: &Error, now: Duration) {
        tracing::debug!(%error, "stream of submissions failed");
        self.reader.pool.identity.last_failure.record_error(error);
        let committee = self.reader.pool.identity.consortium.get_committee();
        if self.token_refusals.record_error(error, &committee, Instant::now()) {
            self.fail_all_jobs(error);
        }
        // A server with a new key knows the set that names it, whereas a probe's target may lag.
        if error.is_unknown_server_key() && self.set_query_targets.insert(validator) {
            let client = self.reader.pool.select_validator(validator);
            let query = async move { client.fetch_set_changes().await };
            self.set_queries.push(query.map(move |_| Event::SetQueryEnded(validator)).boxed());
        }
        self.submitter.handle_failure(validator, now);
    }

    fn fail_all_jobs(&mut self, error: &Error) {
        self.expiry_queries.clear();
        self.rejection_queries.clear();
        let jobs = self.submitter.remove_all_requests();
        for job in jobs.into_iter().chain(self.key_renewal.remove_all_jobs()) {
            job.send_outcome(Err(error.clone()));
        }
    }

    fn complete_job(&mut self, tag: u64, job: Job, outcome: Result<CommitCertificate, Error>) {
        self.stalled_tick_count = 0;
        let outcome =
            self.reader.pool.identity.resolve_encrypted_retry(&job.record.request, outcome);
        let may_fail_successors = matches!(job.recipient, Recipient::Chain(_))
            && !matches!(outcome, Ok(_) | Err(Error::Conflict(_) | Error::StreamRejected(_)));
        job.send_outcome(outcome);
        if may_fail_successors {
            self.submitter.remove_requests(tag, Job::is_withdrawn);
        }
    }

    fn follow_set_change(&mut self) {
        let consortium = &self.reader.pool.identity.consortium;
        let is_obsolete = |stream: &SubmitStream| stream.is_key_retired && stream.has_changed_set;
        if consortium.get_set_number() == self.committee.get_number()
            && !self.streams.values().any(is_obsolete)
        {
            return self.streams.values_mut().for_each(|stream| stream.has_changed_set = false);
        }
        let previous = std::mem::replace(&mut self.committee, consortium.get_committee());
        self.home = self.reader.pool.select_member(&self.home_member);
        let mut new_indexes = BTreeMap::new();
        for (index, mut stream) in std::mem::take(&mut self.streams) {
            let Some(member) = previous.get_validators().get(index.as_usize()) else { continue };
            stream.is_key_retired |=
                self.committee.find_validator(&member.validator.public_key).is_none();
            if let Some(new_index) = self.committee.find_member_index(member.id)
                && stream.has_replied
                && !is_obsolete(&stream)
            {
                new_indexes.insert(index, new_index);
                self.streams.insert(new_index, SubmitStream { has_changed_set: false, ..stream });
            }
        }
        self.submitter.handle_set_change(build_config(&self.home, &self.committee), &new_indexes);
        self.status_queries.clear();
        self.expiry_claims.clear();
    }

    /// `tag` must be from an action of the last poll.
    fn get_request(&self, tag: u64) -> &Request {
        &self.submitter.get_request(tag).expect("an action names a pending request").record.request
    }

    fn encode_message(&self, message: ClientMessage) -> v1::SubmitRequest {
        let empty = v1::SubmitRequest::default();
        match message {
            ClientMessage::Request { tag } => v1::SubmitRequest {
                tag,
                request: self.get_request(tag).as_bytes().clone(),
                ..empty
            },
            ClientMessage::Lookup { tag } => {
                let request = self.get_request(tag);
                let lookup = v1::RequestLookup {
                    client: request.get_client().0.to_vec().into(),
                    request_id: request.get_key().request_id.0.to_vec().into(),
                    signature: request.get_signature().0.to_vec().into(),
                };
                v1::SubmitRequest { tag, lookup: Some(lookup), ..empty }
            }
            ClientMessage::Demand(Demand { backlog_bytes, next_request_bytes, is_ping }) => {
                let demand = v1::Demand { backlog_bytes, next_request_bytes, is_ping };
                v1::SubmitRequest { demand: Some(demand), ..empty }
            }
        }
    }

    fn perform_action(&mut self, action: Action) {
        let pool = &self.reader.pool;
        match action {
            Action::OpenStream(validator) => {
                let (requests, mut receiver) = mpsc::unbounded_channel();
                let messages = stream::poll_fn(move |context| receiver.poll_recv(context));
                if self.submitter.is_probing() && self.submitter.get_standby() != Some(validator) {
                    pool.forget_connection(validator);
                }
                let replies = pool.select_validator(validator).open_submit_stream(messages);
                self.streams.insert(
                    validator,
                    SubmitStream {
                        requests,
                        replies,
                        has_replied: false,
                        is_key_retired: false,
                        has_changed_set: false,
                    },
                );
            }
            Action::Send(validator, message) => {
                // If the stream has failed, its replies report that.
                let _ = self.streams[&validator].requests.send(self.encode_message(message));
            }
            Action::CloseStream(validator) => drop(self.streams.remove(&validator)),
            Action::QueryStatus(validator) => {
                let is_shared = validator != self.home.get_validator()
                    && Some(validator) != self.submitter.get_standby();
                let limit = 2 * pool.identity.config.response_timeout;
                let client = pool.select_validator(validator);
                let report = timeout(limit, query_status(client.clone(), is_shared));
                let event = report.map(move |it| Event::Status(client, it.ok().flatten()));
                self.status_queries.push(event.boxed());
            }
            Action::QueryOutcome { tag } => {
                let outcome =
                    self.expiry_resolver.clone().resolve_request(self.get_request(tag).clone());
                let event = outcome.map(move |outcome| Event::ExpiryResolved(tag, outcome));
                self.expiry_queries.push(event.boxed());
            }
        }
    }
}

fn build_config(home: &ValidatorClient, committee: &Committee) -> SubmitterConfig {
    SubmitterConfig {
        home: home.get_validator(),
        validator_count: committee.get_size(),
        response_timeout: home.0.identity.config.response_timeout,
        seed: rand::random(),
    }
}

fn decode_refusal(reason: RefusalReason) -> RefusalCause {
    match reason {
        RefusalReason::Unspecified | RefusalReason::NotReady => RefusalCause::NotReady,
        RefusalReason::NoQuorum => RefusalCause::NoQuorum,
        RefusalReason::Overloaded => RefusalCause::Overloaded,
        RefusalReason::PredecessorMissing => RefusalCause::PredecessorMissing,
        RefusalReason::QuotaExhausted => RefusalCause::QuotaExhausted,
        RefusalReason::RetiredEncryptionKey => RefusalCause::RetiredEncryptionKey,
        RefusalReason::Timeout => RefusalCause::Timeout,
    }
}

/// A query to the home validator or the standby also tests this client's own path, so it is not shared.
async fn query_status(client: ValidatorClient, is_shared: bool) -> Option<StatusReport> {
    let cache = &client.0.identity.consortium.status_reports;
    if is_shared {
        cache.get_report(&client).await.ok()
    } else {
        client.get_status_report().await.ok()
    }
}
