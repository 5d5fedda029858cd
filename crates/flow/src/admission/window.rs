//! The bytes that may be queued or granted: what the validator admits in [`WINDOW_DURATION`].
//!
//! That is the lane's rate, unless requests wait although the lane has room, as when the validator's
//! own processors are the limit. So while they wait, the measured rate applies if it is lower.

use std::time::Duration;

use kiravale_types::limits::MAX_REQUEST_BYTES;

use super::Lane;

/// It covers the round trip of a grant to most clients.
pub(super) const WINDOW_DURATION: Duration = Duration::from_millis(250);
pub(super) const MAX_WINDOW_BYTES: u64 = 8 << 20;
const MIN_WINDOW_BYTES: u64 = MAX_REQUEST_BYTES as u64 / 2;
/// With a shorter wait, a sample measures the demand and not the capacity.
const MIN_SAMPLE_DELAY: Duration = Duration::from_millis(50);

pub(super) struct Window {
    lane_bytes: u64,
    measured_bytes: u64,
    sample_start: Duration,
    sample_bytes: u64,
}

impl Default for Window {
    fn default() -> Self {
        Self {
            lane_bytes: 0,
            measured_bytes: MAX_WINDOW_BYTES,
            sample_start: Duration::ZERO,
            sample_bytes: 0,
        }
    }
}

impl Window {
    pub fn get_byte_count(&self) -> u64 {
        self.lane_bytes.min(self.measured_bytes).max(MIN_WINDOW_BYTES)
    }

    /// `delay` is the wait of the oldest request, and `admitted_bytes` count since the last call.
    pub fn record_poll(&mut self, lane: Lane, admitted_bytes: u64, delay: Duration, now: Duration) {
        self.lane_bytes = (lane.rate_bytes_s as f64 * WINDOW_DURATION.as_secs_f64()) as u64;
        self.sample_bytes += admitted_bytes;
        let window_count = (now - self.sample_start).div_duration_f64(WINDOW_DURATION);
        // A full lane may be stalled, which says nothing about the rate that follows.
        if lane.is_full || window_count >= 1.0 {
            let byte_count = match delay < MIN_SAMPLE_DELAY {
                _ if lane.is_full => self.measured_bytes as f64,
                true => self.measured_bytes as f64 * (1.0 + window_count),
                false => self.sample_bytes as f64 / window_count,
            };
            self.measured_bytes = (byte_count as u64).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
            (self.sample_start, self.sample_bytes) = (now, 0);
        }
    }
}
