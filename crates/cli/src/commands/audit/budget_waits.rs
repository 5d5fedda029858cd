//! How long `audit compare` repeats a read that the read budget refuses, or receives one response.
//!
//! A faulty validator can refuse or trickle without cause. So a long wait counts only while f + 1 validators
//! cause a comparable one.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

const STRAGGLER_WAIT_FACTOR: u32 = 3;

pub struct BudgetWaits {
    /// The longest wait of one read at each validator.
    durations: Mutex<BTreeMap<ValidatorIndex, Duration>>,
    fault_limit: usize,
    min_timeout: Duration,
    max_wait: Duration,
}

impl BudgetWaits {
    pub fn new(fault_limit: usize, min_timeout: Duration, max_wait: Duration) -> Self {
        Self { durations: Mutex::default(), fault_limit, min_timeout, max_wait }
    }

    /// Records that `validator` has delayed one read for `duration`, and returns whether to wait longer.
    pub fn record_wait(&self, validator: ValidatorIndex, duration: Duration) -> bool {
        let mut durations = self.durations.lock().expect("no holder panics");
        let longest = durations.entry(validator).or_default();
        *longest = duration.max(*longest);
        let mut sorted: Vec<_> = durations.values().copied().collect();
        sorted.sort_unstable();
        let confirmed = sorted.into_iter().nth_back(self.fault_limit).unwrap_or_default();
        duration < (STRAGGLER_WAIT_FACTOR * confirmed).min(self.max_wait).max(self.min_timeout)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_refusals_of_a_weak_quorum_extend_the_wait() {
        let waits = BudgetWaits::new(1, Duration::from_secs(30), Duration::from_secs(300));
        let record_wait = |index, duration_s| {
            waits.record_wait(ValidatorIndex(index), Duration::from_secs(duration_s))
        };
        assert!(record_wait(0, 29) && !record_wait(0, 30));
        assert!(record_wait(1, 20) && record_wait(0, 59) && !record_wait(0, 60));
        assert!(record_wait(1, 150) && record_wait(0, 299) && !record_wait(0, 300));
    }

    #[test]
    #[should_panic(expected = "K946")]
    fn a_validator_that_delays_every_response_is_not_awaited() {
        let waits = BudgetWaits::new(1, Duration::from_secs(30), Duration::MAX);
        let is_awaited = (0..1000).all(|_| {
            for index in 1..4 {
                assert!(waits.record_wait(ValidatorIndex(index), Duration::from_millis(10)));
            }
            waits.record_wait(ValidatorIndex(0), Duration::from_secs(29))
        });
        assert!(!is_awaited, "K946: one validator extends a scan of 10 s to 8 hours");
    }
}
