//! The rate that a validator's clients would send, which its peers divide spare capacity by (F3).

use std::time::Duration;

use super::window::WINDOW_DURATION;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(50);
/// The estimate follows a rise at once, and falls by this fraction per sample. A smaller change is
/// not declared.
const DECAY_DIVISOR: u64 = 8;
/// A lower rate is far below any reservation and counts as none, so a calm validator has no timer.
const MIN_RATE_BYTES_S: u64 = 64 << 10;

#[derive(Default)]
pub(super) struct DemandEstimator {
    /// `None` while the demand is 0 and nothing has arrived.
    sample_start: Option<Duration>,
    sample_bytes: u64,
    arrival_rate_bytes_s: u64,
    declared_rate_bytes_s: u64,
}

impl DemandEstimator {
    pub fn record_arrival(&mut self, byte_count: u64, now: Duration) {
        self.sample_start.get_or_insert(now);
        self.sample_bytes += byte_count;
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        Some(self.sample_start? + SAMPLE_INTERVAL)
    }

    pub fn get_declared_rate(&self) -> u64 {
        self.declared_rate_bytes_s
    }

    /// Returns the demand if it has changed: the arrivals, and what would clear `backlog_bytes`.
    pub fn poll_declaration(&mut self, backlog_bytes: u64, now: Duration) -> Option<u64> {
        let sample_start = self.sample_start.take_if(|start| *start + SAMPLE_INTERVAL <= now)?;
        let sample_rate = compute_rate(std::mem::take(&mut self.sample_bytes), now - sample_start);
        let decayed_rate = self.arrival_rate_bytes_s - self.arrival_rate_bytes_s / DECAY_DIVISOR;
        self.arrival_rate_bytes_s = sample_rate.max(decayed_rate);
        let rate = self.arrival_rate_bytes_s + compute_rate(backlog_bytes, WINDOW_DURATION);
        let rate = if rate < MIN_RATE_BYTES_S { 0 } else { rate };
        self.sample_start = (rate > 0 || backlog_bytes > 0).then_some(now);
        let is_changed =
            rate.abs_diff(self.declared_rate_bytes_s) > self.declared_rate_bytes_s / DECAY_DIVISOR;
        is_changed.then(|| {
            self.declared_rate_bytes_s = rate;
            rate
        })
    }
}

fn compute_rate(byte_count: u64, duration: Duration) -> u64 {
    (byte_count as f64 / duration.as_secs_f64()) as u64
}
