//! Holds the bytes of one direction of a stream until [`TcpModel`] delivers them.

use std::collections::VecDeque;
use std::io::IoSlice;
use std::time::Duration;

use tokio::time::Instant;

use super::{EmulatedLink, TcpModel};
use crate::uplink::add_tcp_headers;

/// The bytes in flight at which the sender blocks: the default ceiling of `net.ipv4.tcp_wmem`.
const WINDOW_BYTES: usize = 4 << 20;
/// Under a bandwidth limit, streams take turns with this many bytes each.
const LIMITED_CHUNK_BYTES: usize = 16 << 10;
const UNLIMITED_CHUNK_BYTES: usize = 256 << 10;
/// A stream may queue this far ahead at a bandwidth limit. It exceeds the timer error, so that one
/// stream can saturate the limit, and is short, so that a bulk stream delays the others little.
const MAX_BACKLOG: Duration = Duration::from_millis(4);
/// All streams together fill the queue of a bandwidth limit up to here. That stands for congestion
/// control, which backs off shortly before the queue would drop much.
const MAX_SHARED_BACKLOG: Duration = Duration::from_millis(80);
/// Tokio's timers fire 0 to 2 ms late. Running the model this far ahead reduces that error, and
/// keeps the mean delay above the configured one.
pub(super) const TIMER_LEAD: Duration = Duration::from_micros(500);

pub(super) struct DelayLine {
    link: EmulatedLink,
    model: TcpModel,
    origin: Instant,
    bytes: VecDeque<u8>,
    /// The length of the prefix of `bytes` that has arrived.
    delivered_bytes: usize,
    /// When the bandwidth limit finishes transmitting `bytes`.
    departure_time: Instant,
}

impl DelayLine {
    pub(super) fn new(link: EmulatedLink) -> Self {
        let now = Instant::now();
        Self {
            model: TcpModel::new(link.draw_seed()),
            link,
            origin: now,
            bytes: VecDeque::new(),
            delivered_bytes: 0,
            departure_time: now,
        }
    }

    pub(super) fn set_link(&mut self, link: EmulatedLink) {
        self.model.set_seed(link.draw_seed());
        self.link = link;
    }

    pub(super) fn is_empty(&self) -> bool {
        self.bytes.is_empty()
    }

    /// Returns whether bytes can skip this line without changing their order or timing.
    pub(super) fn can_bypass(&self) -> bool {
        self.is_empty() && self.link.is_perfect()
    }

    /// Returns how many bytes [`DelayLine::push_slices`] accepts at `now`.
    pub(super) fn get_capacity(&self, now: Instant) -> usize {
        if self.bytes.len() >= WINDOW_BYTES {
            0
        } else if !self.link.bandwidth.is_limited() {
            UNLIMITED_CHUNK_BYTES
        } else if self.get_capacity_time(now).is_none() {
            LIMITED_CHUNK_BYTES
        } else {
            0
        }
    }

    /// Sends up to `max_bytes` of `slices`, and returns their number.
    pub(super) fn push_slices(
        &mut self,
        now: Instant,
        slices: &[IoSlice<'_>],
        max_bytes: usize,
    ) -> usize {
        let mut byte_count = 0;
        for slice in slices {
            let accepted = &slice[..slice.len().min(max_bytes - byte_count)];
            self.bytes.extend(accepted);
            byte_count += accepted.len();
        }
        self.departure_time =
            self.link.bandwidth.reserve_transmission(now, add_tcp_headers(byte_count));
        let send_time = self.departure_time - self.origin;
        self.model.send_bytes(send_time, byte_count, &self.link.get_conditions());
        byte_count
    }

    /// Returns a prefix of the bytes that have arrived by `now`. It is empty only if none have.
    pub(super) fn peek_delivered(&mut self, now: Instant) -> &[u8] {
        let model_time = now + TIMER_LEAD - self.origin;
        self.delivered_bytes +=
            self.model.take_delivered_bytes(model_time, &self.link.get_conditions());
        let (front, _) = self.bytes.as_slices();
        &front[..front.len().min(self.delivered_bytes)]
    }

    pub(super) fn consume_bytes(&mut self, byte_count: usize) {
        self.bytes.drain(..byte_count);
        self.delivered_bytes -= byte_count;
        // A ring cycles through its whole capacity, which a burst would leave at megabytes.
        if self.bytes.capacity() > UNLIMITED_CHUNK_BYTES.max(8 * self.bytes.len()) {
            self.bytes.shrink_to(2 * self.bytes.len());
        }
    }

    /// Returns the next time after `now` at which bytes arrive or capacity returns.
    pub(super) fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let arrival_time = self.model.get_deadline().map(|time| self.origin + time - TIMER_LEAD);
        arrival_time.into_iter().chain(self.get_capacity_time(now)).min()
    }

    /// Returns when the bandwidth limit accepts bytes again, unless it does so at `now`.
    pub(super) fn get_capacity_time(&self, now: Instant) -> Option<Instant> {
        let shared_delay = self.link.bandwidth.reserve_transmission(now, 0) - now;
        let wait = (self.departure_time - now).saturating_sub(MAX_BACKLOG);
        let wait = wait.max(shared_delay.saturating_sub(MAX_SHARED_BACKLOG));
        (!wait.is_zero()).then(|| now + wait)
    }
}
