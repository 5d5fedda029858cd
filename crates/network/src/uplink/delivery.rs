//! The highest rate that one direction of a link has recently delivered. It has no clock.

use std::collections::VecDeque;
use std::time::Duration;

use super::path_samples::LinkSignal;

/// The intervals of one rate. A thread that was stalled adds little to their traffic.
const RATE_INTERVAL_COUNT: usize = 5;
/// The later intervals whose samples may describe that traffic, one round trip later.
const FEEDBACK_INTERVAL_COUNT: usize = 5;
/// The peak is the highest of one to two periods of this length.
const PEAK_PERIOD: Duration = Duration::from_secs(10);

#[derive(Default)]
pub(super) struct DeliveredRate {
    /// The duration, the bytes and the signal of the last intervals, oldest first.
    intervals: VecDeque<(Duration, u64, LinkSignal)>,
    /// In bytes per second, of the previous and of the current period.
    peaks: [f64; 2],
    period_age: Duration,
}

impl DeliveredRate {
    pub fn get_peak(&self) -> f64 {
        self.peaks[0].max(self.peaks[1])
    }

    /// Adds an interval in which `byte_count` bytes entered the link. `signal` bounds the part that
    /// was lost or is still queued, and without one nothing is known to have left it.
    pub fn add_interval(
        &mut self,
        duration: Duration,
        byte_count: u64,
        signal: Option<LinkSignal>,
    ) {
        self.period_age += duration;
        if self.period_age >= PEAK_PERIOD {
            (self.peaks, self.period_age) = ([self.peaks[1], 0.0], Duration::ZERO);
        }
        let Some(signal) = signal else { return self.intervals.clear() };
        self.intervals.push_back((duration, byte_count, signal));
        if self.intervals.len() < RATE_INTERVAL_COUNT + FEEDBACK_INTERVAL_COUNT {
            return;
        }
        let signals = || self.intervals.iter().map(|(_, _, signal)| signal);
        let queueing_delay = signals().map(|it| it.queueing_delay).max().unwrap_or_default();
        let loss_fraction = signals().map(|it| it.loss_fraction).fold(0.0, f64::max);
        let oldest = || self.intervals.iter().take(RATE_INTERVAL_COUNT);
        let byte_count: u64 = oldest().map(|it| it.1).sum();
        let duration = oldest().map(|it| it.0).sum::<Duration>() + queueing_delay;
        let rate = byte_count as f64 * (1.0 - loss_fraction) / duration.as_secs_f64();
        self.peaks[1] = self.peaks[1].max(rate);
        self.intervals.pop_front();
    }
}
