//! The driver of [`Admission`] (F1): one task moves queued requests to the lane as it has room.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use kiravale_consensus::Status;
use kiravale_flow::{
    Admission, AdmissionStatistics, Credit, Demand, Lane, MAX_TRANSIT_BYTES, RefusalCause, Source,
    StreamId, find_failure,
};
use kiravale_network::task::yield_to_ready_tasks;
use kiravale_types::limits::MAX_REQUEST_BYTES;
use kiravale_types::{MemberId, Request};
use parking_lot::Mutex;
use tokio::sync::{Notify, Semaphore};
use tokio::time::{Instant, sleep_until};

use super::Handlers;
use super::session::{Decision, Notice, NoticeSender, Ticket};
use crate::common::metrics::AdmissionOutcome;

const TRANSIT_PERMIT_COUNT: usize = MAX_TRANSIT_BYTES + MAX_REQUEST_BYTES;

pub(super) struct FlowControl {
    admission: Mutex<Admission<(Request, Ticket), NoticeSender>>,
    clock_origin: Instant,
    input_signal: Notify,
    /// One permit per byte that has left the queue, and that the core's status does not count yet.
    transit_permits: Arc<Semaphore>,
}

impl FlowControl {
    pub fn new(own_member: MemberId, member_count: usize) -> Self {
        Self {
            admission: Mutex::new(Admission::new(own_member, member_count)),
            clock_origin: Instant::now(),
            input_signal: Notify::new(),
            transit_permits: Arc::new(Semaphore::new(TRANSIT_PERMIT_COUNT)),
        }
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
        self.apply_input(|it| it.push_request(source, byte_count, (request, ticket), now)).is_ok()
    }

    pub fn is_overloaded(&self, status: &Status) -> bool {
        self.admission.lock().is_overloaded(status, self.read_clock())
    }

    pub fn get_statistics(&self) -> AdmissionStatistics {
        self.admission.lock().get_statistics(self.read_clock())
    }

    fn apply_input<R>(
        &self,
        apply: impl FnOnce(&mut Admission<(Request, Ticket), NoticeSender>) -> R,
    ) -> R {
        let result = apply(&mut self.admission.lock());
        self.input_signal.notify_one();
        result
    }

    fn read_clock(&self) -> Duration {
        self.clock_origin.elapsed()
    }
}

impl Handlers {
    /// Only this task takes requests from the queue, which keeps their order. It never returns.
    pub(super) async fn run_flow_control(self: &Arc<Self>) {
        let flow = &self.flow_control;
        let mut timer = std::pin::pin!(sleep_until(Instant::now()));
        loop {
            let (deadline, has_queued_requests) = self.poll_admission();
            let deadline = deadline.map(|deadline| flow.clock_origin + deadline);
            if let Some(deadline) = deadline.filter(|&it| it != timer.deadline()) {
                timer.as_mut().reset(deadline);
            }
            tokio::select! {
                biased;
                () = flow.input_signal.notified() => {}
                () = self.context.core.wait_for_status(), if has_queued_requests => {}
                () = &mut timer, if deadline.is_some() => {}
            }
            // The other connections that are ready add their requests to the same poll. The time
            // that they take is the wait of each of them for this thread.
            let yielded_at = Instant::now();
            yield_to_ready_tasks().await;
            // The next poll covers their input.
            flow.input_signal.notified().now_or_never();
            flow.admission.lock().set_input_delay(yielded_at.elapsed());
        }
    }

    /// Returns the next deadline, and whether requests wait for the lane.
    fn poll_admission(self: &Arc<Self>) -> (Option<Duration>, bool) {
        let (flow, core) = (&self.flow_control, &self.context.core);
        let transit_bytes = TRANSIT_PERMIT_COUNT - flow.transit_permits.available_permits();
        let status = core.get_status();
        if let Some(cause) = find_failure(&status) {
            let requests = flow.admission.lock().take_requests();
            requests.into_iter().for_each(|(_, it)| it.send_decision(Decision::Refused(cause)));
        }
        let lane = Lane::from_status(&status, transit_bytes);
        let mut admission = flow.admission.lock();
        let output = admission.poll_output(lane, flow.read_clock());
        let next_poll = (admission.get_deadline(), admission.has_queued_requests());
        let demand_bytes_s = admission.get_demand_bytes_s();
        drop(admission);

        if !output.admitted.is_empty() {
            let byte_count: usize = output.admitted.iter().map(|(it, _)| it.as_bytes().len()).sum();
            let permits = flow.transit_permits.clone().try_acquire_many_owned(byte_count as u32);
            self.verify_admitted(
                output.admitted,
                permits.expect("`free_bytes` leaves room"),
                demand_bytes_s,
            );
        }
        for (_, ticket) in output.refused {
            core.metrics.admission.count_outcome(AdmissionOutcome::QueueTimeout);
            ticket.send_decision(Decision::Refused(RefusalCause::Overloaded));
        }
        for sender in output.notified_streams {
            // A session that has ended needs no credit.
            let _ = sender.send(Notice::CreditDue);
        }
        if let Some(demand_bytes_s) = output.demand_bytes_s {
            core.declare_demand(demand_bytes_s);
        }
        next_poll
    }
}
