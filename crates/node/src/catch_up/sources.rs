//! Chooses the source of each range, and the time that it may take.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use kiravale_types::{ValidatorIndex, ValidatorSet};

const MIN_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_TIMEOUT: Duration = Duration::from_secs(256);
/// How long a slow or lying source is chosen only if no other is available.
const DEMOTION_DURATION: Duration = Duration::from_secs(60);
/// At most half of what a server queues, which leaves room for cancelled requests.
const MAX_DOWNLOADS_PER_SOURCE: usize = 4;

pub(super) struct SourceSelector {
    /// The sources that the current session no longer asks. It only grows, so a session ends.
    excluded: ValidatorSet,
    demoted_at: HashMap<ValidatorIndex, Instant>,
    timeout: Duration,
    consecutive_timeout_count: usize,
    weak_quorum: usize,
}

impl SourceSelector {
    pub fn new(weak_quorum: usize) -> Self {
        Self {
            excluded: ValidatorSet::default(),
            demoted_at: HashMap::new(),
            timeout: MIN_TIMEOUT,
            consecutive_timeout_count: 0,
            weak_quorum,
        }
    }

    pub fn start_session(&mut self) {
        self.excluded = ValidatorSet::default();
    }

    /// Returns the best of `sources`, which are in order of distance, for one more download.
    pub fn select_source(
        &self,
        sources: &[ValidatorIndex],
        count_downloads: impl Fn(ValidatorIndex) -> usize,
    ) -> Option<ValidatorIndex> {
        let candidates = sources.iter().copied().filter(|&source| !self.excluded.contains(source));
        let get_demotion =
            |source| self.demoted_at.get(&source).filter(|time| time.elapsed() < DEMOTION_DURATION);
        let best = candidates.min_by_key(|&source| (get_demotion(source), count_downloads(source)));
        best.filter(|&source| count_downloads(source) < MAX_DOWNLOADS_PER_SOURCE)
    }

    /// Returns how long the import may wait for the next range.
    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub fn exclude_source(&mut self, source: ValidatorIndex) {
        self.excluded.insert(source);
    }

    pub fn demote_source(&mut self, source: ValidatorIndex) {
        self.demoted_at.insert(source, Instant::now());
    }

    /// A success never raises the timeout, so a slow source cannot.
    pub fn record_success(&mut self, duration: Duration) {
        self.consecutive_timeout_count = 0;
        self.timeout = (4 * duration).clamp(MIN_TIMEOUT, self.timeout);
    }

    /// Of f + 1 sources one is honest, so that many timeouts show that the timeout is too short.
    pub fn record_timeout(&mut self) {
        self.consecutive_timeout_count += 1;
        if self.consecutive_timeout_count.is_multiple_of(self.weak_quorum) {
            self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCES: [ValidatorIndex; 3] = [ValidatorIndex(2), ValidatorIndex(0), ValidatorIndex(1)];

    #[test]
    fn selects_the_nearest_source_with_the_fewest_downloads() {
        let selector = SourceSelector::new(2);
        assert_eq!(selector.select_source(&SOURCES, |_| 0), Some(SOURCES[0]));
        let count_downloads = |source| usize::from(source == SOURCES[0]);
        assert_eq!(selector.select_source(&SOURCES, count_downloads), Some(SOURCES[1]));
        assert_eq!(selector.select_source(&SOURCES, |_| MAX_DOWNLOADS_PER_SOURCE), None);
    }

    #[test]
    fn demotion_outlasts_a_session_and_exclusion_does_not() {
        let mut selector = SourceSelector::new(2);
        selector.demote_source(SOURCES[0]);
        selector.exclude_source(SOURCES[1]);
        selector.exclude_source(SOURCES[2]);
        assert_eq!(selector.select_source(&SOURCES, |_| 0), Some(SOURCES[0]));
        selector.exclude_source(SOURCES[0]);
        assert_eq!(selector.select_source(&SOURCES, |_| 0), None);
        selector.start_session();
        assert_eq!(selector.select_source(&SOURCES, |_| 0), Some(SOURCES[1]));
    }

    #[test]
    fn only_a_weak_quorum_of_timeouts_raises_the_timeout() {
        let mut selector = SourceSelector::new(2);
        selector.record_timeout();
        selector.record_success(MAX_TIMEOUT);
        selector.record_timeout();
        assert_eq!(selector.get_timeout(), MIN_TIMEOUT);
        selector.record_timeout();
        assert_eq!(selector.get_timeout(), 2 * MIN_TIMEOUT);
        selector.record_success(Duration::from_millis(10));
        assert_eq!(selector.get_timeout(), MIN_TIMEOUT);
    }
}
