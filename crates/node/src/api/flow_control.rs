//! The driver of [`Admission`] (F1): a task on each connection thread moves queued requests to the
//! lane as it has room, so that a request wakes no other thread on its way to verification.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kiravale_consensus::Status;
use kiravale_flow::{
    Admission, AdmissionStatistics, Credit, Demand, Lane, LatencySample, MAX_TRANSIT_BYTES,
    RefusalCause, Source, StatusReport, StreamId, find_failure,
};
use kiravale_network::task::yield_to_ready_tasks;
use kiravale_types::limits::MAX_REQUEST_BYTES;
use kiravale_types::{MemberId, Request, TokenBucket, ValidatorIndex, ValidatorSet};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::Handlers;
use super::session::{Decision, Notice, NoticeSender, Ticket};
use super::threads::{choose_thread_count, get_thread_index};
use crate::common::metrics::AdmissionOutcome;

const TRANSIT_PERMIT_COUNT: usize = MAX_TRANSIT_BYTES + MAX_REQUEST_BYTES;
/// A shorter input delay changes no decision of [`Admission`].
const MIN_REMEASURED_DELAY: Duration = Duration::from_millis(5);
/// The requests that the API threads may verify themselves. Each takes several times as long as in the pool.
const INLINE_VERIFICATIONS_PER_S: u64 = 100;
const INLINE_VERIFICATION_BURST: Duration = Duration::from_millis(100);

pub(super) struct FlowControl {
    admission: Mutex<Admission<(Request, Ticket), NoticeSender>>,
    clock_origin: Instant,
    /// One for each connection thread.
    input_signals: Vec<Notify>,
    /// The last wait for each connection thread. It is locked for the whole of a poll, so requests
    /// reach the verification pool in the order in which they left the queue.
    input_delays: Mutex<Vec<Duration>>,
    /// One permit per byte that has left the queue, and that the core's status does not count yet.
    transit_permits: Arc<Semaphore>,
    inline_verification_budget: Mutex<TokenBucket>,
    /// The peers to ask for their status.
    due_peer_queries: Mutex<ValidatorSet>,
    peer_query_signal: Notify,
}

impl FlowControl {
    pub fn new(own_member: MemberId, member_count: usize) -> Self {
        let thread_count = choose_thread_count();
        Self {
            admission: Mutex::new(Admission::new(own_member, member_count)),
            clock_origin: Instant::now(),
            input_signals: (0..thread_count).map(|_| Notify::new()).collect(),
            input_delays: Mutex::new(vec![Duration::ZERO; thread_count]),
            transit_permits: Arc::new(Semaphore::new(TRANSIT_PERMIT_COUNT)),
            inline_verification_budget: Mutex::new(TokenBucket::new(
                INLINE_VERIFICATIONS_PER_S,
                INLINE_VERIFICATION_BURST,
            )),
            due_peer_queries: Mutex::default(),
            peer_query_signal: Notify::new(),
        }
    }

    pub fn get_thread_count(&self) -> usize {
        self.input_signals.len()
    }

    pub fn set_own_member(&self, member: MemberId) {
        self.admission.lock().set_own_member(member);
    }

    pub fn open_stream(&self, member: MemberId, sender: NoticeSender) -> StreamId {
        self.apply_input(|admission| admission.open_stream(member, sender))
    }

    pub fn close_stream(&self, stream: StreamId) {
        self.apply_input(|admission| admission.close_stream(stream));
    }

    pub fn handle_demand(&self, stream: StreamId, demand: Demand) {
        self.apply_input(|admission| admission.handle_demand(stream, demand));
    }

    pub fn take_credit(&self, stream: StreamId) -> Option<Credit> {
        self.admission.lock().take_credit(stream)
    }

    /// Returns whether the credit of `source` covers the upload.
    pub fn record_upload(&self, source: Source, byte_count: usize) -> bool {
        self.apply_input(|admission| admission.record_upload(source, byte_count as u64))
    }

    /// Returns whether the queue had room. If not, dropping `ticket` has sent a refusal.
    pub fn push_request(&self, source: Source, request: Request, ticket: Ticket) -> bool {
        let (byte_count, now) = (request.as_bytes().len() as u64, self.read_clock());
        self.apply_input(|it| it.push_request(source, byte_count, (request, ticket), now).is_ok())
    }

    /// Returns whether an API thread may verify one more request itself.
    pub fn try_reserve_inline_verification(&self) -> bool {
        self.inline_verification_budget.lock().try_take_tokens(1, self.read_clock())
    }

    pub fn is_overloaded(&self, status: &Status) -> bool {
        self.admission.lock().is_overloaded(status, self.read_clock())
    }

    pub fn get_latency(&self) -> Duration {
        self.admission.lock().get_latency(self.read_clock())
    }

    pub fn finish_sample(&self, sample: LatencySample) {
        self.admission.lock().finish_sample(sample, self.read_clock());
    }

    /// Waits for peers to ask for their status. It is cancel safe.
    pub async fn wait_for_peer_queries(&self) -> ValidatorSet {
        self.peer_query_signal.notified().await;
        std::mem::take(&mut self.due_peer_queries.lock())
    }

    pub fn handle_peer_status(&self, peer: ValidatorIndex, report: StatusReport) {
        self.admission.lock().handle_peer_status(peer, report);
    }

    pub fn get_statistics(&self) -> AdmissionStatistics {
        self.admission.lock().get_statistics(self.read_clock())
    }

    fn apply_input<R>(
        &self,
        apply: impl FnOnce(&mut Admission<(Request, Ticket), NoticeSender>) -> R,
    ) -> R {
        let result = apply(&mut self.admission.lock());
        self.input_signals[get_thread_index()].notify_one();
        result
    }

    fn read_clock(&self) -> Duration {
        self.clock_origin.elapsed()
    }
}

impl Handlers {
    /// Runs on each connection thread. It never returns.
    pub(super) async fn run_flow_control(self: Arc<Self>) {
        let flow = &self.flow_control;
        let (input_signal, mut input_delay) =
            (&flow.input_signals[get_thread_index()], Duration::ZERO);
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            let (deadline, has_queued_requests) = self.poll_admission(input_delay);
            let deadline = deadline.map(|deadline| flow.clock_origin + deadline);
            if let Some(deadline) = deadline.filter(|&it| it != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = input_signal.notified() => {}
                // A delay counts until the next measurement, also if no input follows.
                () = std::future::ready(()), if input_delay >= MIN_REMEASURED_DELAY => {}
                () = self.context.core.wait_for_status(), if has_queued_requests => {}
                () = &mut timer, if deadline.is_some() => {}
            }
            // The other connections that are ready add their requests to the same poll. The time
            // that they take is the wait of each of them for this thread.
            let yielded_at = Instant::now();
            yield_to_ready_tasks().await;
            // The next poll covers their input.
            input_signal.notified().now_or_never();
            input_delay = yielded_at.elapsed();
        }
    }

    /// Returns the next deadline, and whether requests wait for the lane.
    fn poll_admission(self: &Arc<Self>, input_delay: Duration) -> (Option<Duration>, bool) {
        let (flow, core) = (&self.flow_control, &self.context.core);
        let mut input_delays = flow.input_delays.lock();
        input_delays[get_thread_index()] = input_delay;
        let transit_bytes = TRANSIT_PERMIT_COUNT - flow.transit_permits.available_permits();
        let status = core.get_status();
        if let Some(cause) = find_failure(&status) {
            let requests = flow.admission.lock().take_requests();
            requests.into_iter().for_each(|(_, it)| it.send_decision(Decision::Refused(cause)));
        }
        let lane = Lane::from_status(&status, transit_bytes);
        let mut admission = flow.admission.lock();
        admission.set_input_delay(input_delays.iter().copied().fold(input_delay, Duration::max));
        let get_own_index = || self.context.get_membership().find_own_index().unwrap_or_default();
        let now = flow.read_clock();
        for peer in admission.poll_redirects(&status, get_own_index, now) {
            flow.due_peer_queries.lock().insert(peer);
            flow.peer_query_signal.notify_one();
        }
        let mut output = admission.poll_output(lane, now);
        let deadlines = [admission.get_deadline(), admission.get_redirect_deadline()];
        let next_poll = (deadlines.into_iter().flatten().min(), admission.has_queued_requests());
        drop(admission);

        if let Some((_, ticket)) = output.admitted.last_mut() {
            ticket.latency_sample = output.sample;
            let byte_count: usize = output.admitted.iter().map(|(it, _)| it.as_bytes().len()).sum();
            let permits = flow.transit_permits.clone().try_acquire_many_owned(byte_count as u32);
            self.verify_admitted(output.admitted, permits.expect("`free_bytes` leaves room"));
        }
        if let Some(demand_bytes_s) = output.demand_bytes_s {
            core.declare_demand(demand_bytes_s);
        }
        drop(input_delays);
        for (_, ticket) in output.refused {
            core.metrics.admission.count_outcome(AdmissionOutcome::QueueTimeout);
            ticket.send_decision(Decision::Refused(RefusalCause::Overloaded));
        }
        for sender in output.notified_streams {
            // A session that has ended needs no credit.
            let _ = sender.send(Notice::CreditDue);
        }
        next_poll
    }
}
