//! How far a catch-up is, and when it will end.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use kiravale_types::status::CatchUpProgress;

/// The rates are those of about this much time.
const RATE_WINDOW: Duration = Duration::from_secs(10);

/// Estimates the end of one session from its recent rates.
pub(super) struct ProgressMeter {
    first: Sample,
    /// It is never empty.
    recent: VecDeque<Sample>,
}

#[derive(Clone, Copy)]
pub(super) struct Sample {
    pub time: Instant,
    pub byte_count: u64,
    pub entry_count: u64,
    /// The entry count of the highest known certificate.
    pub target_entry_count: u64,
}

impl ProgressMeter {
    pub fn new(first: Sample) -> Self {
        Self { first, recent: VecDeque::new() }
    }

    /// The estimate includes the ledger's growth, so there is none while that is the faster.
    pub fn add_sample(&mut self, sample: Sample) -> CatchUpProgress {
        self.recent.push_back(sample);
        while self.recent.get(1).is_some_and(|it| sample.time - it.time >= RATE_WINDOW) {
            self.recent.pop_front();
        }
        let oldest = self.recent[0];
        let elapsed = sample.time - oldest.time;
        let remaining_count = sample.count_remaining();
        let gained_count = oldest.count_remaining().saturating_sub(remaining_count);
        let remaining_s = elapsed.as_secs_f64() * remaining_count as f64 / gained_count as f64;
        CatchUpProgress {
            first_entry_count: self.first.entry_count,
            target_entry_count: sample.target_entry_count,
            downloaded_bytes: sample.byte_count - self.first.byte_count,
            bytes_per_s: ((sample.byte_count - oldest.byte_count) as f64 / elapsed.as_secs_f64())
                as u64,
            remaining_s: remaining_s.is_finite().then_some(remaining_s.ceil() as u64),
        }
    }
}

impl Sample {
    fn count_remaining(&self) -> u64 {
        self.target_entry_count.saturating_sub(self.entry_count)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_estimate_includes_the_growth_of_the_ledger() {
        let start = Instant::now();
        let create_sample = |time_s, entry_count, target_entry_count| {
            let time = start + Duration::from_secs(time_s);
            Sample { time, byte_count: 100 * entry_count, entry_count, target_entry_count }
        };
        let mut meter = ProgressMeter::new(create_sample(0, 0, 0));
        assert_eq!(meter.add_sample(create_sample(1, 10, 1000)).remaining_s, None);
        let progress = meter.add_sample(create_sample(11, 210, 1100));
        assert_eq!((progress.remaining_s, progress.bytes_per_s), (Some(89), 2000));
        assert_eq!(progress.downloaded_bytes, 21_000);
        assert_eq!(meter.add_sample(create_sample(21, 260, 1200)).remaining_s, None);
    }
}
