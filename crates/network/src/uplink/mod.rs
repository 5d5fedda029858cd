//! The scheduler of a validator's uplink. Everything that the validator sends passes it.
//!
//! It releases bytes slightly below the link's measured rate, so the queue forms here, where a vote can
//! pass it, and not in the network (`journal/uplink-scheduler.md`). A sender waits for one quantum at
//! a time, so one that cannot send delays no other. Within a [`TrafficClass`] the oldest bytes go first.

mod delivery;
mod link_meter;
mod path_samples;
mod rate_estimator;
mod stream;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

use crate::task::yield_to_ready_tasks;
pub use link_meter::LinkRates;
use link_meter::{LinkMeter, MIN_INTERVAL, SentTraffic};
pub use path_samples::{Direction, PathSample};
pub use stream::PacedStream;

/// How far sending may run ahead of the pace. It covers the error of Tokio's timers, and bounds the
/// queue in front of a vote together with [`QUANTUM_DURATION`].
const SEND_LEAD: Duration = Duration::from_millis(3);
/// How far sending may fall behind the pace and still catch up, after the thread has waited for a
/// processor. The network then queues up to this much more.
const MAX_SEND_LAG: Duration = Duration::from_millis(12);
/// Control frames wait only if they exceed the pace by themselves.
const CONTROL_SEND_LEAD: Duration = Duration::from_millis(50);
/// The transmission time of one turn, within [`QUANTUM_BYTES`]. Shorter chunks need more parity.
const QUANTUM_DURATION: Duration = Duration::from_millis(3);
const QUANTUM_BYTES: std::ops::RangeInclusive<usize> = 4 << 10..=512 << 10;
/// The payload and the headers of a TCP packet, at an MTU of 1,500.
pub(crate) const TCP_PAYLOAD_BYTES: usize = 1448;
const TCP_HEADER_BYTES: usize = 52;

/// The classes in the order of their priority.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum TrafficClass {
    /// Consensus messages.
    Control,
    /// Batches that a proposal or a quorum waits for.
    UrgentBatch,
    /// Responses to member systems.
    Reply,
    /// Other batches.
    Batch,
    /// Catch-up and challenges between validators.
    CatchUp,
    /// Responses to auditors, and to callers with no token.
    Read,
}

/// A handle to the scheduler. Clones share it.
#[derive(Clone)]
pub struct Uplink(Arc<Shared>);

/// Bytes that wait for the uplink.
#[derive(Clone, Copy)]
pub(crate) struct TurnRequest {
    pub class: TrafficClass,
    pub byte_count: usize,
    pub queued_at: Instant,
}

struct Shared {
    /// [`LinkMeter::get_pace`].
    bytes_per_s: AtomicU64,
    /// The same at the configured rate.
    max_bytes_per_s: u64,
    /// The bytes that TCP connections have received in the current interval.
    stream_input_bytes: AtomicU64,
    meter: Mutex<MeterState>,
    state: Mutex<State>,
    waiter_notify: Notify,
}

struct MeterState {
    meter: LinkMeter,
    interval_started_at: Instant,
    /// Each class's [`ClassState::sent_bytes`] at that time.
    sent_bytes: [u64; TrafficClass::ALL.len()],
    max_backlog: Duration,
}

struct State {
    /// When the link has transmitted everything that was released.
    drained_at: Instant,
    classes: [ClassState; TrafficClass::ALL.len()],
}

#[derive(Default)]
struct ClassState {
    /// Oldest first.
    waiters: VecDeque<(TurnRequest, oneshot::Sender<()>)>,
    /// What its minimum share has earned while it waited.
    credit_bytes: f64,
    sent_bytes: u64,
}

enum SchedulerStep {
    Yield,
    WaitUntil(Instant),
    Idle,
}

impl TrafficClass {
    /// Every class, by descending priority.
    pub const ALL: [Self; 6] =
        [Self::Control, Self::UrgentBatch, Self::Reply, Self::Batch, Self::CatchUp, Self::Read];

    /// Returns the label of the class in metrics.
    pub const fn get_name(self) -> &'static str {
        ["control", "urgent_batch", "reply", "batch", "catch_up", "read"][self as usize]
    }

    /// Returns the part of the pace that no class with a higher priority can take.
    const fn get_minimum_share(self) -> f64 {
        match self {
            Self::Control => 0.0,
            Self::UrgentBatch | Self::Reply | Self::CatchUp => 0.1,
            Self::Batch => 0.3,
            Self::Read => 0.05,
        }
    }

    const fn get_send_lead(self) -> Duration {
        if matches!(self, Self::Control) { CONTROL_SEND_LEAD } else { SEND_LEAD }
    }
}

impl TurnRequest {
    /// The bytes count as queued now, so the senders of `class` take turns.
    pub fn new(class: TrafficClass, byte_count: usize) -> Self {
        Self { class, byte_count, queued_at: Instant::now() }
    }
}

impl Uplink {
    pub(crate) fn new(mbit_s: NonZeroU32) -> Self {
        let meter = LinkMeter::new(f64::from(mbit_s.get()) * 125e3);
        let (interval_started_at, sent_bytes) = (Instant::now(), Default::default());
        Self(Arc::new(Shared {
            bytes_per_s: AtomicU64::new(meter.get_pace() as u64),
            max_bytes_per_s: meter.get_pace() as u64,
            stream_input_bytes: AtomicU64::new(0),
            meter: Mutex::new(MeterState {
                meter,
                interval_started_at,
                sent_bytes,
                max_backlog: Duration::ZERO,
            }),
            state: Mutex::new(State { drained_at: Instant::now(), classes: Default::default() }),
            waiter_notify: Notify::new(),
        }))
    }

    /// Returns the bytes that `class` has sent, with parity and packet headers.
    pub fn get_sent_bytes(&self, class: TrafficClass) -> u64 {
        self.0.state.lock().classes[class as usize].sent_bytes
    }

    /// Returns the estimated rates of the link, which are at most the configured one.
    pub fn get_link_rates(&self) -> LinkRates {
        self.0.meter.lock().meter.get_rates()
    }

    /// Updates the estimate and the pace. Call it at each tick of the sessions, also with no `samples`.
    /// Up to `fault_limit` peers may lie, and `thread_backlog` is how late the calling thread is.
    pub fn record_path_samples(
        &self,
        samples: &[PathSample],
        fault_limit: usize,
        thread_backlog: Duration,
    ) {
        let MeterState { meter, interval_started_at, sent_bytes, max_backlog } =
            &mut *self.0.meter.lock();
        *max_backlog = thread_backlog.max(*max_backlog);
        samples.iter().for_each(|sample| meter.add_sample(sample));
        let duration = interval_started_at.elapsed();
        if duration < MIN_INTERVAL {
            return;
        }
        *interval_started_at += duration;
        let current = self.0.state.lock().classes.each_ref().map(|class| class.sent_bytes);
        let previous = std::mem::replace(sent_bytes, current);
        let count_bytes = |class| current[class as usize] - previous[class as usize];
        let total_bytes = TrafficClass::ALL.into_iter().map(count_bytes).sum();
        let [control_bytes, reply_bytes] =
            [TrafficClass::Control, TrafficClass::Reply].map(count_bytes);
        let thread_backlog = std::mem::take(max_backlog);
        let sent =
            SentTraffic { duration, total_bytes, control_bytes, reply_bytes, thread_backlog };
        meter.add_received_bytes(self.0.stream_input_bytes.swap(0, Ordering::Relaxed));
        meter.end_interval(sent, fault_limit);
        self.0.bytes_per_s.store(meter.get_pace() as u64, Ordering::Relaxed);
    }

    /// Counts `byte_count` bytes from a TCP connection as delivered by the downlink.
    pub(crate) fn record_stream_input(&self, byte_count: usize) {
        self.0.stream_input_bytes.fetch_add(add_tcp_headers(byte_count) as u64, Ordering::Relaxed);
    }

    /// Returns whether a recent overload has shown that the link is slower than configured.
    pub(crate) fn is_congested(&self) -> bool {
        self.0.bytes_per_s.load(Ordering::Relaxed) < self.0.max_bytes_per_s
    }

    fn get_pace(&self) -> f64 {
        self.0.bytes_per_s.load(Ordering::Relaxed) as f64
    }

    /// Returns the most that a sender should request at once.
    pub(crate) fn get_quantum_bytes(&self) -> usize {
        let byte_count = (self.get_pace() * QUANTUM_DURATION.as_secs_f64()) as usize;
        byte_count.clamp(*QUANTUM_BYTES.start(), *QUANTUM_BYTES.end())
    }

    pub(crate) fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.get_pace())
    }

    /// Waits until the bytes of `request` may leave.
    pub(crate) async fn wait_for_turn(&self, request: TurnRequest) {
        if let Some(turn) = self.request_turn(request) {
            turn.await.expect("`self` holds the sender");
        }
    }

    /// Counts bytes that were sent in addition to those of a turn.
    pub(crate) fn charge_overhead(&self, class: TrafficClass, byte_count: usize) {
        self.charge_bytes(&mut self.0.state.lock(), class, byte_count);
    }

    /// Ends the waits of [`Uplink::wait_for_turn`]. The future never completes.
    pub(crate) async fn run_scheduler(self) {
        loop {
            match self.release_waiter() {
                // The released sender may request its next turn before younger bytes get one.
                SchedulerStep::Yield => yield_to_ready_tasks().await,
                SchedulerStep::WaitUntil(deadline) => tokio::select! {
                    () = sleep_until(deadline) => {}
                    () = self.0.waiter_notify.notified() => {}
                },
                SchedulerStep::Idle => self.0.waiter_notify.notified().await,
            }
        }
    }

    /// Returns `None` if the bytes may leave at once.
    pub(crate) fn request_turn(&self, request: TurnRequest) -> Option<oneshot::Receiver<()>> {
        let (state, now, class) = (&mut *self.0.state.lock(), Instant::now(), request.class);
        // Control frames queue only behind one another.
        let is_first = match class {
            TrafficClass::Control => state.classes[class as usize].waiters.is_empty(),
            _ => state.find_waiting_class().is_none(),
        };
        if is_first && state.drained_at <= now + class.get_send_lead() {
            self.start_turn(state, request, now);
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        let waiters = &mut state.classes[class as usize].waiters;
        let index = waiters.partition_point(|(other, _)| other.queued_at <= request.queued_at);
        waiters.insert(index, (request, sender));
        if is_first {
            self.0.waiter_notify.notify_one();
        }
        Some(receiver)
    }

    /// Releases the next waiter, if it is due.
    fn release_waiter(&self) -> SchedulerStep {
        let (state, now) = (&mut *self.0.state.lock(), Instant::now());
        let Some(first_class) = state.find_waiting_class() else { return SchedulerStep::Idle };
        let lead = first_class.get_send_lead();
        if state.drained_at > now + lead {
            return SchedulerStep::WaitUntil(state.drained_at - lead);
        }
        let class = state.find_class_below_its_share().unwrap_or(first_class);
        if let Some((request, sender)) = state.classes[class as usize].waiters.pop_front()
            && sender.send(()).is_ok()
        {
            self.start_turn(state, request, now);
        }
        SchedulerStep::Yield
    }

    /// The link counts as idle only while nothing was queued, however late this thread runs.
    fn start_turn(&self, state: &mut State, request: TurnRequest, now: Instant) {
        let waiters = state.classes.iter().filter_map(|class| class.waiters.front());
        let busy_since = waiters.fold(request.queued_at, |time, (it, _)| time.min(it.queued_at));
        state.drained_at = state.drained_at.max(now - (now - busy_since).min(MAX_SEND_LAG));
        self.charge_bytes(state, request.class, request.byte_count);
    }

    fn charge_bytes(&self, state: &mut State, class: TrafficClass, byte_count: usize) {
        state.drained_at += self.compute_duration(byte_count);
        for (other_class, other) in TrafficClass::ALL.into_iter().zip(&mut state.classes) {
            if other_class == class || !other.waiters.is_empty() {
                other.credit_bytes += byte_count as f64 * other_class.get_minimum_share();
            }
        }
        let own = &mut state.classes[class as usize];
        own.credit_bytes = (own.credit_bytes - byte_count as f64).max(0.0);
        own.sent_bytes += byte_count as u64;
    }
}

impl State {
    fn find_waiting_class(&self) -> Option<TrafficClass> {
        TrafficClass::ALL.into_iter().find(|&it| !self.classes[it as usize].waiters.is_empty())
    }

    fn find_class_below_its_share(&self) -> Option<TrafficClass> {
        TrafficClass::ALL.into_iter().find(|&class| {
            let ClassState { waiters, credit_bytes, .. } = &self.classes[class as usize];
            waiters.front().is_some_and(|(request, _)| *credit_bytes >= request.byte_count as f64)
        })
    }
}

/// Returns `payload_bytes` with the headers of their TCP packets.
pub(crate) fn add_tcp_headers(payload_bytes: usize) -> usize {
    payload_bytes + payload_bytes.div_ceil(TCP_PAYLOAD_BYTES) * TCP_HEADER_BYTES
}
