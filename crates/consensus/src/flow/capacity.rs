//! F3: estimates the rate of a resource from its backlog.

use std::time::Duration;

use crate::policy::{
    BACKLOG_DRAIN_TIME, CAPACITY_DECAY_TIME, CAPACITY_GROWTH_TIME, CAPACITY_HEADROOM,
    MIN_CAPACITY_BYTES_PER_S, MIN_GRANTED_FRACTION, PROBING_TIME, TARGET_BACKLOG,
};

/// A proportional-integral controller that holds a backlog at [`TARGET_BACKLOG`].
pub(crate) struct Capacity {
    /// The rate that is usable at once after an idle time, in bytes per second.
    provisioned_rate: f64,
    max_rate: f64,
    estimate: f64,
    /// The mean rate in use during the last congestion. That began and ended with the same backlog,
    /// so the resource worked at this rate.
    congested_rate: f64,
    /// The updates of the current congestion.
    congested_count: u32,
    /// The time since the last congestion.
    calm_duration: Duration,
    last_sample: Duration,
    /// The lower of the last two samples.
    pub backlog: Duration,
}

impl Capacity {
    pub fn new(provisioned_rate: f64, max_rate: f64) -> Self {
        let estimate = provisioned_rate.min(max_rate);
        Self {
            provisioned_rate,
            max_rate,
            estimate,
            congested_rate: f64::MAX,
            congested_count: 0,
            calm_duration: PROBING_TIME,
            last_sample: Duration::ZERO,
            backlog: Duration::ZERO,
        }
    }

    /// Returns the rate to use now, which is below the estimate while a backlog drains.
    pub fn get_rate(&self) -> u64 {
        (self.estimate * (1.0 - self.compute_reduction())) as u64
    }

    /// `backlog` and `used_rate` are the means over the time that has `elapsed`.
    pub fn update_estimate(&mut self, backlog: Duration, used_rate: f64, elapsed: Duration) {
        let previous_rate = self.get_rate() as f64;
        // One sample may be a stall, after which the backlog disappears at any rate.
        self.backlog = std::mem::replace(&mut self.last_sample, backlog).min(backlog);
        let backlog = self.backlog;
        let step = elapsed.div_duration_f64(CAPACITY_GROWTH_TIME);
        if backlog > TARGET_BACKLOG {
            // A backlog on an idle ledger is a stall, and says nothing of the capacity.
            if used_rate >= MIN_CAPACITY_BYTES_PER_S as f64 {
                let weight = 1.0 / f64::from(self.congested_count + 1);
                self.congested_rate = (1.0 - weight) * self.congested_rate + weight * used_rate;
                (self.congested_count, self.calm_duration) =
                    (self.congested_count + 1, Duration::ZERO);
            }
            // An unused part of the estimate would delay the effect of the reduction.
            let reduction = self.compute_reduction();
            if (MIN_CAPACITY_BYTES_PER_S as f64..previous_rate).contains(&used_rate) {
                self.estimate *= (used_rate / previous_rate).powf(reduction);
            }
            self.estimate *= 1.0 - reduction * elapsed.div_duration_f64(CAPACITY_DECAY_TIME);
        } else {
            let slack = 1.0 - backlog.div_duration_f64(TARGET_BACKLOG);
            let limit = self.provisioned_rate.max(CAPACITY_HEADROOM * used_rate);
            // A link that drops packets shows no backlog until it is too late, so probing is slow.
            let calm_fraction = self.calm_duration.div_duration_f64(PROBING_TIME);
            let speed =
                if self.estimate < self.congested_rate { slack } else { slack * calm_fraction };
            self.congested_count = 0;
            self.calm_duration = (self.calm_duration + elapsed).min(PROBING_TIME);
            let grown = self.estimate * (1.0 + step * speed * speed);
            self.estimate = limit.clamp(self.estimate / (1.0 + step), grown);
        }
        self.estimate = self.estimate.max(MIN_CAPACITY_BYTES_PER_S as f64).min(self.max_rate);
    }

    fn compute_reduction(&self) -> f64 {
        let excess = self.backlog.saturating_sub(TARGET_BACKLOG);
        excess.div_duration_f64(BACKLOG_DRAIN_TIME).min(1.0 - MIN_GRANTED_FRACTION)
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
            let mut capacity = Capacity::new(34e6, f64::MAX);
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
    fn stall_on_an_idle_ledger_leaves_most_of_the_provisioned_rate() {
        let mut capacity = Capacity::new(34e6, f64::MAX);
        (1..=3).for_each(|count| capacity.update_estimate(count * STEP, 0.0, STEP));
        capacity.update_estimate(Duration::ZERO, 0.0, STEP);
        assert!(capacity.get_rate() > 27_000_000);
    }
}
