//! The scheduler of a validator's uplink. Everything that the validator sends passes it.
//!
//! It releases bytes slightly below the link's speed, so the queue forms here, where a vote can
//! pass it, and not in the network (`journal/uplink-scheduler.md`). A sender waits for one quantum at
//! a time, so the senders of a [`TrafficClass`] take turns, and one that cannot send delays no other.

mod stream;
#[cfg(test)]
mod tests;

use std::collections::VecDeque;
use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Notify, oneshot};
use tokio::time::{Instant, sleep_until};

pub use stream::PacedStream;

/// The rest of the link carries what the scheduler does not see, such as TCP acknowledgements.
const LINK_UTILIZATION: f64 = 0.95;
/// How far sending may run ahead of the pace. It covers the error of Tokio's timers, and bounds the
/// queue in front of a vote together with [`QUANTUM_DURATION`].
const SEND_LEAD: Duration = Duration::from_millis(3);
/// Control frames wait only if they exceed the pace by themselves.
const CONTROL_SEND_LEAD: Duration = Duration::from_millis(50);
/// The transmission time of one turn, within [`QUANTUM_BYTES`]. Shorter chunks need more parity.
const QUANTUM_DURATION: Duration = Duration::from_millis(3);
const QUANTUM_BYTES: std::ops::RangeInclusive<usize> = 4 << 10..=64 << 10;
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

struct Shared {
    bytes_per_s: f64,
    state: Mutex<State>,
    waiter_notify: Notify,
}

struct State {
    /// When the link has transmitted everything that was released.
    drained_at: Instant,
    classes: [ClassState; TrafficClass::ALL.len()],
}

#[derive(Default)]
struct ClassState {
    /// The requested byte counts, oldest first.
    waiters: VecDeque<(usize, oneshot::Sender<()>)>,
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

impl Uplink {
    pub(crate) fn new(mbit_s: NonZeroU32) -> Self {
        Self(Arc::new(Shared {
            bytes_per_s: f64::from(mbit_s.get()) * 125e3 * LINK_UTILIZATION,
            state: Mutex::new(State { drained_at: Instant::now(), classes: Default::default() }),
            waiter_notify: Notify::new(),
        }))
    }

    /// Returns the bytes that `class` has sent, with parity and packet headers.
    pub fn get_sent_bytes(&self, class: TrafficClass) -> u64 {
        self.0.state.lock().classes[class as usize].sent_bytes
    }

    /// Returns the most that a sender should request at once.
    pub(crate) fn get_quantum_bytes(&self) -> usize {
        let byte_count = (self.0.bytes_per_s * QUANTUM_DURATION.as_secs_f64()) as usize;
        byte_count.clamp(*QUANTUM_BYTES.start(), *QUANTUM_BYTES.end())
    }

    pub(crate) fn compute_duration(&self, byte_count: usize) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.0.bytes_per_s)
    }

    /// Waits until `class` may send `byte_count` bytes.
    pub(crate) async fn wait_for_turn(&self, class: TrafficClass, byte_count: usize) {
        if let Some(turn) = self.request_turn(class, byte_count) {
            turn.await.expect("`self` holds the sender");
        }
    }

    /// Counts bytes that were sent in addition to those of a turn.
    pub(crate) fn charge_overhead(&self, class: TrafficClass, byte_count: usize) {
        self.charge_bytes(&mut self.0.state.lock(), class, byte_count, Instant::now());
    }

    /// Ends the waits of [`Uplink::wait_for_turn`]. The future never completes.
    pub(crate) async fn run_scheduler(self) {
        loop {
            match self.release_waiters() {
                // The released senders may request their next turns before a lower class gets one.
                SchedulerStep::Yield => tokio::task::yield_now().await,
                SchedulerStep::WaitUntil(deadline) => tokio::select! {
                    () = sleep_until(deadline) => {}
                    () = self.0.waiter_notify.notified() => {}
                },
                SchedulerStep::Idle => self.0.waiter_notify.notified().await,
            }
        }
    }

    /// Returns `None` if the bytes may leave at once.
    fn request_turn(
        &self,
        class: TrafficClass,
        byte_count: usize,
    ) -> Option<oneshot::Receiver<()>> {
        let (state, now) = (&mut *self.0.state.lock(), Instant::now());
        // Control frames queue only behind one another.
        let is_first = match class {
            TrafficClass::Control => state.classes[class as usize].waiters.is_empty(),
            _ => state.find_waiting_class().is_none(),
        };
        if is_first && state.drained_at <= now + class.get_send_lead() {
            self.charge_bytes(state, class, byte_count, now);
            return None;
        }
        let (sender, receiver) = oneshot::channel();
        state.classes[class as usize].waiters.push_back((byte_count, sender));
        if is_first {
            self.0.waiter_notify.notify_one();
        }
        Some(receiver)
    }

    /// Releases the waiters that are due, until a class has none left.
    fn release_waiters(&self) -> SchedulerStep {
        let (state, now) = (&mut *self.0.state.lock(), Instant::now());
        while let Some(first_class) = state.find_waiting_class() {
            let lead = first_class.get_send_lead();
            if state.drained_at > now + lead {
                return SchedulerStep::WaitUntil(state.drained_at - lead);
            }
            let class = state.find_class_below_its_share().unwrap_or(first_class);
            if let Some((byte_count, sender)) = state.classes[class as usize].waiters.pop_front()
                && sender.send(()).is_ok()
            {
                self.charge_bytes(state, class, byte_count, now);
            }
            if state.classes[class as usize].waiters.is_empty() {
                return SchedulerStep::Yield;
            }
        }
        SchedulerStep::Idle
    }

    fn charge_bytes(
        &self,
        state: &mut State,
        class: TrafficClass,
        byte_count: usize,
        now: Instant,
    ) {
        state.drained_at = state.drained_at.max(now) + self.compute_duration(byte_count);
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
            waiters.front().is_some_and(|(byte_count, _)| *credit_bytes >= *byte_count as f64)
        })
    }
}

/// Returns `payload_bytes` with the headers of their TCP packets.
pub(crate) fn add_tcp_headers(payload_bytes: usize) -> usize {
    payload_bytes + payload_bytes.div_ceil(TCP_PAYLOAD_BYTES) * TCP_HEADER_BYTES
}
