//! Keeps the cross-checks of `audit follow` from taking the link that its entries need.

use std::time::Duration;

/// Every validator is cross-checked once in this time, if the link allows it.
pub const CROSS_CHECK_INTERVAL: Duration = Duration::from_secs(5);
const MAX_INTERVAL: Duration = Duration::from_secs(400);
const CROSS_CHECK_ENTRY_COUNT: u32 = 16;
/// An interval is at least this many times as long as its cross-checks take.
const INTERVAL_FACTOR: u32 = 5;

#[derive(Debug, Clone, Copy, PartialEq)]
pub struct Pacing {
    /// The time between the starts of two cross-checks of all validators.
    pub interval: Duration,
    /// The length of the random range.
    pub entry_count: u32,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { interval: CROSS_CHECK_INTERVAL, entry_count: CROSS_CHECK_ENTRY_COUNT }
    }
}

impl Pacing {
    /// Takes the duration of each cross-check that has received bytes, because a silent validator shows
    /// nothing about the link's rate. A cross-check times out after [`CROSS_CHECK_INTERVAL`].
    pub fn record_round(&mut self, mut durations: Vec<Duration>, fault_limit: usize) {
        // The `fault_limit` longest durations may be those of faulty validators.
        let Some(max_index) = durations.len().checked_sub(fault_limit + 1) else { return };
        durations.sort_unstable();
        let median = durations[max_index.min(durations.len() / 2)];
        // The responses of calls that timed out occupy the link for an unknown time.
        let min_interval =
            if median >= CROSS_CHECK_INTERVAL { 2 * self.interval } else { self.interval / 2 };
        let interval = min_interval.max(INTERVAL_FACTOR * median);
        self.entry_count = match interval > CROSS_CHECK_INTERVAL {
            true => 1,
            false => CROSS_CHECK_ENTRY_COUNT.min(self.entry_count + 1),
        };
        self.interval = interval.clamp(CROSS_CHECK_INTERVAL, MAX_INTERVAL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn cross_checks_of_31_validators_leave_most_of_a_slow_link_at_any_entry_size() {
        for entry_bytes in [550, 20_000, 256 << 10] {
            let mut pacing = Pacing::default();
            let (mut busy_time, mut total_time) = (Duration::ZERO, Duration::ZERO);
            for _ in 0..100 {
                let byte_count = 31 * (4000 + (1 + pacing.entry_count) * entry_bytes);
                let duration = Duration::from_secs(byte_count.into()) / 250_000;
                pacing.record_round(vec![duration.min(CROSS_CHECK_INTERVAL); 31], 10);
                busy_time += duration;
                total_time += pacing.interval;
            }
            assert!(4 * busy_time < total_time, "entry_bytes is {entry_bytes}");
        }
    }

    #[test]
    fn timeouts_extend_the_interval_on_a_slow_link_but_not_in_an_outage() {
        let mut pacing = Pacing::default();
        for (faulty_count, fast_count) in [(0, 0), (0, 15), (10, 0), (10, 1)] {
            let durations =
                [vec![CROSS_CHECK_INTERVAL; faulty_count], vec![Duration::ZERO; fast_count]];
            pacing.record_round(durations.concat(), 10);
            assert_eq!(pacing, Pacing::default());
        }
        pacing.record_round(vec![CROSS_CHECK_INTERVAL; 11], 10);
        assert!(pacing.interval > CROSS_CHECK_INTERVAL);
    }

    #[test]
    fn ten_silent_validators_do_not_prevent_the_return_to_the_default() {
        let mut pacing = Pacing { interval: MAX_INTERVAL, entry_count: 1 };
        for _ in 0..30 {
            pacing.record_round(
                [&[CROSS_CHECK_INTERVAL; 10][..], &[Duration::ZERO; 21]].concat(),
                10,
            );
        }
        assert_eq!(pacing, Pacing::default());
    }
}
