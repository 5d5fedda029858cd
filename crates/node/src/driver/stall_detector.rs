//! Decides when a lack of commits is logged: once after [`STALL_THRESHOLD`], and once at its end.

use std::time::{Duration, Instant};

use kiravale_types::Height;

const STALL_THRESHOLD: Duration = Duration::from_secs(2);

/// The state of the validator at one time.
#[derive(Clone, Copy)]
pub struct Sample {
    /// The height of the stored ledger.
    pub height: Height,
    pub is_commit_expected: bool,
    /// A download is one stall, however long each of its ranges takes.
    pub is_downloading: bool,
}

/// The start or the end of a stall, with its duration so far.
#[derive(Debug, PartialEq)]
pub enum StallEvent {
    Detected(Duration),
    Ended(Duration),
}

#[derive(Default)]
pub struct StallDetector {
    height: Height,
    /// Since when a commit above `height` has been expected.
    waiting_since: Option<Instant>,
    is_stalled: bool,
}

impl StallDetector {
    pub fn handle_sample(&mut self, sample: Sample, now: Instant) -> Option<StallEvent> {
        let has_advanced = std::mem::replace(&mut self.height, sample.height) != sample.height;
        let duration = self.waiting_since.map_or(Duration::ZERO, |since| now - since);
        if self.is_stalled && sample.is_downloading {
            return None;
        }
        if has_advanced || !sample.is_commit_expected {
            self.waiting_since = sample.is_commit_expected.then_some(now);
            return std::mem::take(&mut self.is_stalled).then_some(StallEvent::Ended(duration));
        }
        self.waiting_since.get_or_insert(now);
        let is_detected = !self.is_stalled && duration > STALL_THRESHOLD;
        self.is_stalled |= is_detected;
        is_detected.then_some(StallEvent::Detected(duration))
    }
}

#[cfg(test)]
mod tests {
    use super::StallEvent::{Detected, Ended};
    use super::*;

    /// Returns the events of one sample a second: `(height, is_commit_expected, is_downloading)`.
    fn list_events(get_sample: impl Fn(u64) -> (u64, bool, bool)) -> Vec<StallEvent> {
        let (mut detector, start) = (StallDetector::default(), Instant::now());
        let handle_second = |second| {
            let (height, is_commit_expected, is_downloading) = get_sample(second);
            let sample = Sample { height: Height(height), is_commit_expected, is_downloading };
            detector.handle_sample(sample, start + Duration::from_secs(second))
        };
        (0..30).filter_map(handle_second).collect()
    }

    fn build_stall(duration_s: u64) -> [StallEvent; 2] {
        [Detected(Duration::from_secs(3)), Ended(Duration::from_secs(duration_s))]
    }

    #[test]
    fn idle_time_and_slow_commits_are_no_stall() {
        assert_eq!(list_events(|second| (second.max(20) / 2, second >= 20, false)), []);
    }

    #[test]
    fn stall_is_reported_once_and_ends_with_a_commit_or_with_the_work() {
        assert_eq!(list_events(|second| (second.saturating_sub(9), true, false)), build_stall(10));
        assert_eq!(list_events(|second| (0, second < 10, false)), build_stall(10));
    }

    #[test]
    fn download_of_slow_ranges_is_one_stall() {
        assert_eq!(list_events(|second| (second / 5, second < 20, second < 20)), build_stall(20));
    }
}
