//! Limits the bytes in flight to what the link carries without a long queue.
//!
//! Bytes that wait in the command's own send buffers make every validator look late or silent, and
//! each further upload that this causes lengthens the queue.

use std::time::Duration;

/// How much longer than on an idle link a response may take.
const TARGET_QUEUE_DELAY: Duration = Duration::from_millis(500);
const MAX_GROWTH_FACTOR: f64 = 4.0;

pub struct Window {
    min_bytes: usize,
    max_bytes: usize,
    limit_bytes: usize,
    /// The lowest latency since that of an upload to an idle link.
    base_latency: Duration,
}

impl Window {
    /// The limit starts at `min_bytes`.
    pub fn new(min_bytes: usize, max_bytes: usize) -> Self {
        let min_bytes = min_bytes.min(max_bytes);
        Self { min_bytes, max_bytes, limit_bytes: min_bytes, base_latency: Duration::MAX }
    }

    pub fn get_limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    /// Takes the `latency` of an upload of `byte_count`, which began with `earlier_bytes` in flight.
    pub fn record_response(&mut self, earlier_bytes: usize, byte_count: usize, latency: Duration) {
        // The base must also rise, or slower commits would hold the limit at its minimum.
        let is_minimal = (self.limit_bytes == self.min_bytes && earlier_bytes < self.min_bytes)
            || (earlier_bytes == 0 && self.limit_bytes < byte_count);
        if is_minimal || latency < self.base_latency {
            self.base_latency = latency;
        }
        let factor = (self.base_latency + TARGET_QUEUE_DELAY).div_duration_f64(latency);
        let estimate =
            ((earlier_bytes + byte_count) as f64 * factor.min(MAX_GROWTH_FACTOR)) as usize;
        // A timely response shows only a lower bound of the link's rate.
        let limit_bytes = if factor < 1.0 { estimate } else { estimate.max(self.limit_bytes) };
        self.limit_bytes = limit_bytes.clamp(self.min_bytes, self.max_bytes);
    }
}
