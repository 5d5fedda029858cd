//! F1: which requests enter a validator's lane, and how much each client may upload.
//!
//! Requests wait, unverified, in a short queue that members share by deficit round robin. Credit
//! keeps that queue short for the clients that negotiate it. The requests of other clients are
//! refused once they have waited for [`MAX_UNCREDITED_DELAY`].

mod credits;
mod demand;
mod fair_queue;
mod latency_meter;
mod pacer;
mod peer_latencies;
mod redirects;
mod status;
mod window;

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::MemberId;
use kiravale_types::status::Status;

use self::credits::MemberCredits;
use self::demand::DemandEstimator;
use self::fair_queue::{Class, FairQueue};
use self::latency_meter::LatencyMeter;
pub use self::latency_meter::LatencySample;
pub use self::pacer::{Read, UploadPacer};
use self::redirects::Redirects;
pub use self::status::{Lane, MAX_TRANSIT_BYTES, find_failure};
use self::window::Window;
use crate::{Credit, Demand};

const MAX_QUEUE_BYTES: u64 = 64 << 20;
/// With the time to answer, a retry hint leaves within 400 ms. An earlier one would only make the
/// client upload its request more often.
const MAX_UNCREDITED_DELAY: Duration = Duration::from_millis(350);
/// A lane that is merely overloaded has room again sooner than this.
const MIN_PAUSE_DURATION: Duration = Duration::from_millis(100);
/// A validator reports overload while a request has waited for this long.
const OVERLOAD_DELAY: Duration = Duration::from_millis(100);
/// It goes on reporting that for this long, in which the requests that have waited commit.
const OVERLOAD_HOLD_DURATION: Duration = Duration::from_secs(1);

/// The queue and the credits of one validator. `T` is a request, and `S` is the driver's handle of
/// a stream. The driver calls [`Admission::poll_output`] after any other call that takes an input,
/// when the lane has room again, and at [`Admission::get_deadline`].
pub struct Admission<T, S> {
    queue: FairQueue<T>,
    /// Each poll visits all of them, so it holds only the members that use this validator.
    credits: BTreeMap<MemberId, MemberCredits<S>>,
    demand: DemandEstimator,
    window: Window,
    meter: LatencyMeter,
    redirects: Redirects,
    redirect_count: u64,
    input_delay: Duration,
    overloaded_until: Duration,
    /// Since when the lane has been full without a break.
    full_since: Option<Duration>,
    next_stream_number: u64,
    notified_streams: Vec<S>,
}

/// A stream that has negotiated credit.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StreamId {
    member: MemberId,
    number: u64,
}

/// Where a request comes from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Source {
    /// An open stream.
    Stream(StreamId),
    /// A client of this member that knows no credit.
    Uncredited(MemberId),
}

/// What the driver of an [`Admission`] must do.
pub struct AdmissionOutput<T, S> {
    /// Verify these, and pass them to the lane in this order.
    pub admitted: Vec<T>,
    /// It accompanies the last of `admitted`.
    pub sample: Option<LatencySample>,
    /// Refuse these with [`crate::RefusalCause::Overloaded`] and no alternatives.
    pub refused: Vec<T>,
    /// Call [`Admission::take_credit`] for each of these, and send the result.
    pub notified_streams: Vec<S>,
    /// Declare this demand to the core.
    pub demand_bytes_s: Option<u64>,
}

/// The values of the metrics.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct AdmissionStatistics {
    /// The bytes of the queued requests.
    pub queued_bytes: u64,
    /// How long the oldest of them has waited.
    pub queue_delay: Duration,
    /// The last argument of [`Admission::set_input_delay`].
    pub input_delay: Duration,
    /// What a member that is alone may have queued or granted.
    pub window_bytes: u64,
    /// The streams that have negotiated credit.
    pub stream_count: usize,
    /// Those of them that wait for a grant.
    pub waiting_stream_count: usize,
    /// The bytes that those declare.
    pub client_backlog_bytes: u64,
    /// The streams that are asked to use another validator.
    pub redirected_stream_count: usize,
    /// How often a stream has been asked that.
    pub redirect_count: u64,
    /// The value of [`Admission::get_latency`].
    pub latency: Duration,
    /// The bytes that were granted on demand and have not arrived.
    pub granted_bytes: u64,
    /// The members whose streams have no standing allowance.
    pub congested_member_count: usize,
    /// The last demand that was declared to the core.
    pub demand_bytes_s: u64,
}

impl<T, S: Clone> Admission<T, S> {
    /// Returns the state of the validator of `own_member`.
    pub fn new(own_member: MemberId, member_count: usize) -> Self {
        Self {
            queue: FairQueue::new(own_member, member_count, MAX_QUEUE_BYTES),
            credits: BTreeMap::new(),
            demand: DemandEstimator::default(),
            window: Window::default(),
            meter: LatencyMeter::default(),
            redirects: Redirects::default(),
            redirect_count: 0,
            input_delay: Duration::ZERO,
            overloaded_until: Duration::ZERO,
            full_since: None,
            next_stream_number: 0,
            notified_streams: Vec::new(),
        }
    }

    /// Replaces `own_member`, which a new member knows only from its first validator set on.
    pub fn set_own_member(&mut self, member: MemberId) {
        self.queue.set_own_member(member);
    }

    /// Registers a stream of `member`, which must be below the member count.
    pub fn open_stream(&mut self, member: MemberId, handle: S) -> StreamId {
        let number = self.next_stream_number;
        self.next_stream_number += 1;
        self.credits.entry(member).or_default().open_stream(
            number,
            handle,
            self.redirects.is_recall_paused(),
            &mut self.notified_streams,
        );
        StreamId { member, number }
    }

    /// Releases the credit of `stream`. Its queued requests stay.
    pub fn close_stream(&mut self, stream: StreamId) {
        self.credits.entry(stream.member).or_default().close_stream(stream.number);
    }

    /// Counts an upload against its credit, and returns whether the credit covers it. Call it for
    /// every request, also for one that is not queued, and refuse those that it does not cover.
    pub fn record_upload(&mut self, source: Source, byte_count: u64) -> bool {
        let Source::Stream(StreamId { member, number }) = source else { return true };
        let credits = self.credits.entry(member).or_default();
        credits.record_upload(
            number,
            byte_count,
            self.window.get_byte_count(),
            &mut self.notified_streams,
        )
    }

    /// Queues `request`, or returns it if the queue is at its limit.
    pub fn push_request(
        &mut self,
        source: Source,
        byte_count: u64,
        request: T,
        now: Duration,
    ) -> Result<(), T> {
        self.demand.record_arrival(byte_count, now);
        self.schedule_redirect_tick(now);
        let (member, class) = match source {
            Source::Stream(stream) => (stream.member, Class::Credited),
            Source::Uncredited(member) => (member, Class::Uncredited),
        };
        self.queue.push_request(member, class, byte_count, request, now)
    }

    /// Handles a [`crate::ClientMessage::Demand`].
    pub fn handle_demand(&mut self, stream: StreamId, demand: Demand) {
        let credits = self.credits.entry(stream.member).or_default();
        credits.handle_demand(stream.number, demand, &mut self.notified_streams);
    }

    /// Returns the credit that `stream` must be sent, if any. Call it for each reply too: credit
    /// that travels with replies costs no packets.
    pub fn take_credit(&mut self, stream: StreamId) -> Option<Credit> {
        self.credits.entry(stream.member).or_default().take_credit(
            stream.number,
            self.window.get_byte_count(),
            &self.redirects.targets,
        )
    }

    /// Reports that the certificate of the request with `sample` is being sent.
    pub fn finish_sample(&mut self, sample: LatencySample, now: Duration) {
        self.meter.finish_sample(sample, now);
    }

    /// Empties the queue, for a validator that can take no request.
    pub fn take_requests(&mut self) -> Vec<T> {
        self.queue.pop_requests(u64::MAX)
    }

    /// Reports how long messages wait for the driver to read them. It holds until the next report.
    pub fn set_input_delay(&mut self, delay: Duration) {
        self.input_delay = delay;
    }

    /// Applies every rule.
    pub fn poll_output(&mut self, lane: Lane, now: Duration) -> AdmissionOutput<T, S> {
        let delay = self.get_queue_delay(now) + self.input_delay;
        let is_input_delayed = self.input_delay >= OVERLOAD_DELAY;
        if delay >= OVERLOAD_DELAY || self.credits.values().any(MemberCredits::is_congested) {
            self.overloaded_until = now + OVERLOAD_HOLD_DURATION;
        }
        let queued_bytes = self.queue.get_byte_count();
        let admitted = self.queue.pop_requests(lane.free_bytes);
        self.window.record_poll(lane, queued_bytes - self.queue.get_byte_count(), delay, now);
        let cutoff = now.checked_sub(MAX_UNCREDITED_DELAY);
        let refused = cutoff.map_or_else(Vec::new, |cutoff| self.queue.pop_uncredited(cutoff));
        self.full_since = lane.is_full.then(|| self.full_since.unwrap_or(now));
        let is_paused = self.full_since.is_some_and(|time| time + MIN_PAUSE_DURATION <= now);
        let mut backlog_bytes = self.queue.get_byte_count();
        self.credits.retain(|_, credits| credits.is_in_use());
        for (&member, credits) in &mut self.credits {
            let queued_bytes = self.queue.get_credited_bytes(member);
            let window_bytes = self.window.get_byte_count() / self.queue.get_share_divisor(member);
            credits.update_pause_backlog(queued_bytes, is_paused);
            credits.issue_credit(
                queued_bytes,
                is_input_delayed,
                window_bytes,
                now,
                &mut self.notified_streams,
            );
            backlog_bytes += credits.get_backlog_bytes();
        }
        AdmissionOutput {
            sample: if admitted.is_empty() { None } else { self.meter.start_sample(now) },
            admitted,
            refused,
            notified_streams: std::mem::take(&mut self.notified_streams),
            demand_bytes_s: self.demand.poll_declaration(backlog_bytes, now),
        }
    }

    /// Returns when to poll again if nothing else happens.
    pub fn get_deadline(&self) -> Option<Duration> {
        let refusal_at = self.queue.get_oldest_arrival(Class::Uncredited);
        let deadlines =
            [refusal_at.map(|it| it + MAX_UNCREDITED_DELAY), self.demand.get_deadline()];
        self.credits.values().map(MemberCredits::get_deadline).chain(deadlines).flatten().min()
    }

    /// Returns whether a request waits for room in the lane.
    pub fn has_queued_requests(&self) -> bool {
        self.queue.get_byte_count() > 0
    }

    /// Returns [`crate::StatusReport::is_overloaded`]: whether the cluster is overloaded or stalled
    /// according to `status`, or clients have just waited for this lane, or are redirected.
    pub fn is_overloaded(&self, status: &Status, now: Duration) -> bool {
        status.is_overloaded
            || status.free_window_bytes == 0
            || now < self.overloaded_until
            || self.has_redirected_streams()
    }

    /// Returns [`crate::StatusReport::latency`].
    pub fn get_latency(&self, now: Duration) -> Duration {
        self.input_delay + self.meter.get_latency(now)
    }

    /// Returns the values of the metrics.
    pub fn get_statistics(&self, now: Duration) -> AdmissionStatistics {
        let mut statistics = AdmissionStatistics {
            queued_bytes: self.queue.get_byte_count(),
            input_delay: self.input_delay,
            window_bytes: self.window.get_byte_count(),
            queue_delay: self.get_queue_delay(now),
            demand_bytes_s: self.demand.get_declared_rate(),
            redirect_count: self.redirect_count,
            latency: self.get_latency(now),
            ..AdmissionStatistics::default()
        };
        self.credits.values().for_each(|credits| credits.add_statistics(&mut statistics));
        statistics
    }

    fn get_queue_delay(&self, now: Duration) -> Duration {
        let arrivals =
            [Class::Credited, Class::Uncredited].map(|it| self.queue.get_oldest_arrival(it));
        now.saturating_sub(arrivals.into_iter().flatten().min().unwrap_or(now))
    }
}
