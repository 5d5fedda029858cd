//! F3: estimates the rate of a resource from its backlog.

use std::time::Duration;

use crate::policy::{
    BACKLOG_DRAIN_TIME, CAPACITY_AVERAGING_TIME, CAPACITY_HEADROOM, MAX_CALM_DURATION,
    MIN_CAPACITY_BYTES_PER_S, MIN_GRANTED_FRACTION, PROBING_TIME, SEND_WINDOW_BACKLOG,
    TARGET_BACKLOG,
};

/// A proportional-integral controller that holds a backlog at [`TARGET_BACKLOG`].
pub(crate) struct Capacity {
    /// The rate that is usable at once after an idle time, in bytes per second.
    provisioned_rate: f64,
    /// What the link carries.
    pub max_rate: f64,
    /// The backlog that a stall of the disk explains.
    pub stall_backlog: Duration,
    estimate: f64,
    /// For how long the backlog has been below half of the target, since it last closed the send windows.
    /// The shorter backlog of a load step thus does not slow the growth.
    calm_duration: Duration,
    last_sample: Duration,
    /// The lower of the last two samples.
    pub backlog: Duration,
}

impl Capacity {
    pub fn new(provisioned_rate: f64) -> Self {
        Self {
            provisioned_rate,
            max_rate: f64::INFINITY,
            stall_backlog: Duration::ZERO,
            estimate: provisioned_rate,
            // The clients' backlog is largest after an outage, so a start counts as an idle time.
            calm_duration: MAX_CALM_DURATION,
            last_sample: Duration::ZERO,
            backlog: Duration::ZERO,
        }
    }

    /// Returns the rate to use now, which is below the estimate while a backlog drains.
    pub fn get_rate(&self) -> u64 {
        (self.estimate.min(self.max_rate) * self.compute_gain()).min(self.max_rate) as u64
    }

    /// `backlog` and `used_rate` are the means over the time that has `elapsed`.
    pub fn update_estimate(&mut self, backlog: Duration, used_rate: f64, elapsed: Duration) {
        let target = TARGET_BACKLOG;
        // The backlog of an overload also grows with the clock, and must lower the estimate.
        let is_disk_stalled =
            backlog >= self.last_sample + elapsed / 2 && backlog <= self.stall_backlog;
        // One sample may be a stall, after which the backlog disappears at any rate.
        self.backlog = std::mem::replace(&mut self.last_sample, backlog).min(backlog);
        if self.backlog < target / 2 {
            self.calm_duration += elapsed;
        } else if self.backlog > SEND_WINDOW_BACKLOG {
            self.calm_duration = Duration::ZERO;
        }
        let step = elapsed.div_duration_f64(CAPACITY_AVERAGING_TIME).min(1.0);
        if self.backlog > target {
            self.estimate = self.estimate.min(self.max_rate);
            // Send windows bound the backlog, so the mean rate of arrival is the rate of the resource. A
            // disk stall that continues at the lowest grants shows nothing of the later rate.
            if !is_disk_stalled || self.compute_gain() > MIN_GRANTED_FRACTION {
                self.estimate += step * (used_rate.min(self.estimate) - self.estimate);
            }
        } else {
            let calm_duration = self.calm_duration.min(MAX_CALM_DURATION);
            let speed = 1.0 + calm_duration.div_duration_f64(PROBING_TIME);
            let grown = self.estimate * (1.0 + step * speed * (self.compute_gain() - 1.0));
            let limit = self.provisioned_rate.max(CAPACITY_HEADROOM * used_rate);
            self.estimate = limit.clamp(self.estimate * (1.0 - step), grown);
        }
        self.estimate = self.estimate.max(MIN_CAPACITY_BYTES_PER_S as f64);
    }

    fn compute_gain(&self) -> f64 {
        let slack_s = TARGET_BACKLOG.as_secs_f64() - self.backlog.as_secs_f64();
        (1.0 + slack_s / BACKLOG_DRAIN_TIME.as_secs_f64()).max(MIN_GRANTED_FRACTION)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// The senders use the whole rate, 300 ms after it was computed.
    #[test]
    fn rate_converges_on_that_of_the_resource() {
        for true_rate in [8e6, 30e6, 200e6] {
            let mut capacity = Capacity::new(34e6);
            let (mut rates, mut queued_bytes) = (VecDeque::from([0.0; 3]), 0.0);
            for _ in 0..200 {
                rates.push_back(capacity.get_rate() as f64);
                let rate = rates.pop_front().unwrap();
                queued_bytes = (queued_bytes + (rate - true_rate) * STEP.as_secs_f64()).max(0.0);
                capacity.update_estimate(
                    Duration::from_secs_f64(queued_bytes / true_rate),
                    rate,
                    STEP,
                );
            }
            assert!((capacity.get_rate() as f64 / true_rate - 1.0).abs() < 0.03);
            assert!(capacity.backlog < 2 * TARGET_BACKLOG);
        }
    }

    #[test]
    fn rate_doubles_within_a_second_of_a_start_without_backlog() {
        let mut capacity = Capacity::new(34e6);
        for _ in 0..10 {
            capacity.update_estimate(Duration::ZERO, capacity.get_rate() as f64, STEP);
        }
        assert!(capacity.get_rate() > 68_000_000);
    }

    #[test]
    fn growing_backlog_lowers_the_estimate_unless_a_stall_explains_it() {
        let [overloaded_rate, stalled_rate] = [0, 1].map(|stall_factor| {
            let mut capacity = Capacity::new(34e6);
            for backlog in (1..=100).map(|count| count * STEP) {
                capacity.stall_backlog = stall_factor * backlog;
                capacity.update_estimate(backlog, 1e6, STEP);
            }
            capacity.estimate
        });
        assert!(overloaded_rate < 2e6, "overloaded_rate is {overloaded_rate}");
        assert!(stalled_rate > 20e6, "stalled_rate is {stalled_rate}");
    }

    #[test]
    fn stall_on_an_idle_ledger_leaves_most_of_the_provisioned_rate() {
        let mut capacity = Capacity::new(34e6);
        (1..=3).for_each(|count| capacity.update_estimate(count * STEP, 0.0, STEP));
        capacity.update_estimate(Duration::ZERO, 0.0, STEP);
        assert!(capacity.get_rate() > 27_000_000);
    }
}
