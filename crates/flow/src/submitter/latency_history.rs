//! The latency that a client measures at its current validator.

use std::time::Duration;

use crate::DEFAULT_LATENCY;
use crate::latency::compute_latency_limit;

const WINDOW_DURATION: Duration = Duration::from_secs(1);
/// A latency that falls by this factor per window is a backlog that drains, as after a mode switch.
const DRAINING_FACTOR: f64 = 0.9;

pub(super) struct LatencyHistory {
    /// The lowest mean of a window, or the last accepted one. It is at most [`DEFAULT_LATENCY`], because
    /// a validator may be slow from the start, and an accomplice may confirm its latency.
    usual: Duration,
    /// When the client came to the current validator.
    arrived_at: Duration,
    /// The means of its last two windows, the newer one last. One fast certificate hides no slow ones.
    means: [Option<Duration>; 2],
    last_latency: Duration,
    window_start: Duration,
    window_sum: Duration,
    window_count: u32,
}

impl LatencyHistory {
    pub fn new() -> Self {
        Self {
            usual: DEFAULT_LATENCY,
            arrived_at: Duration::ZERO,
            means: [None; 2],
            last_latency: Duration::ZERO,
            window_start: Duration::ZERO,
            window_sum: Duration::ZERO,
            window_count: 0,
        }
    }

    /// Forgets the previous validator.
    pub fn record_move(&mut self, now: Duration) {
        *self = Self { usual: self.usual, arrived_at: now, ..Self::new() };
    }

    /// Returns how long a request has waited for the current validator.
    pub fn compute_wait(&self, queued_at: Duration, now: Duration) -> Duration {
        now - queued_at.max(self.arrived_at)
    }

    /// The first certificate after a pause starts a window, so the pause raises only one mean.
    pub fn record_latency(&mut self, latency: Duration, now: Duration) {
        if self.window_count > 0 && self.window_start + WINDOW_DURATION <= now {
            let mean =
                std::mem::take(&mut self.window_sum) / std::mem::take(&mut self.window_count);
            (self.means, self.usual) = ([self.means[1], Some(mean)], self.usual.min(mean));
        }
        if self.window_count == 0 {
            self.window_start = now;
        }
        self.last_latency = latency;
        self.window_sum += latency;
        self.window_count += 1;
    }

    /// Returns the mean of the last window, or else the usual latency.
    pub fn get_latency(&self) -> Duration {
        self.means[1].unwrap_or(self.usual)
    }

    pub fn get_last_latency(&self) -> Duration {
        self.last_latency
    }

    pub fn is_unusual(&self, latency: Duration) -> bool {
        latency > compute_latency_limit(self.usual)
    }

    pub fn is_slow(&self) -> bool {
        let [Some(older), Some(newer)] = self.means else { return false };
        self.is_unusual(older.min(newer)) && newer > older.mul_f64(DRAINING_FACTOR)
    }

    /// Records that another validator is no faster.
    pub fn accept_latency(&mut self) {
        self.usual = self.get_latency().min(DEFAULT_LATENCY);
    }
}
