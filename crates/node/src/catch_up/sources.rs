//! Chooses the source of each request, the number of requests in flight and their timeout.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use kiravale_types::{ValidatorIndex, ValidatorSet};

/// The most chunk requests in flight, over all sources: half a second at 1 Gbit/s.
pub(super) const MAX_WINDOW: usize = 128;
const INITIAL_WINDOW: usize = 32;
const MIN_WINDOW: usize = 4;
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_TIMEOUT: Duration = Duration::from_secs(256);
/// The latency assumed for a source without a recent sample.
const DEFAULT_LATENCY: Duration = Duration::from_millis(100);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);

pub(super) struct SourceSelector {
    /// The sources that the current session no longer asks. It only grows, so a session ends.
    excluded: ValidatorSet,
    sources: HashMap<ValidatorIndex, SourceState>,
    window: usize,
    timeout: Duration,
    consecutive_timeout_count: usize,
    last_timeout_at: Option<Instant>,
    weak_quorum: usize,
}

#[derive(Default)]
struct SourceState {
    request_count: usize,
    /// The latency of the last chunk, or the penalty of the last failure, and its time.
    sample: Option<(Duration, Instant)>,
}

impl SourceSelector {
    pub fn new(weak_quorum: usize) -> Self {
        Self {
            excluded: ValidatorSet::default(),
            sources: HashMap::new(),
            window: INITIAL_WINDOW,
            timeout: MIN_TIMEOUT,
            consecutive_timeout_count: 0,
            last_timeout_at: None,
            weak_quorum,
        }
    }

    pub fn start_session(&mut self) {
        self.excluded = ValidatorSet::default();
    }

    /// Returns the candidate that should answer first. Ties go to the earlier candidate.
    pub fn select_source(
        &self,
        candidates: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        let candidates = candidates.into_iter().filter(|&source| !self.is_excluded(source));
        candidates.min_by_key(|source| {
            let state = self.sources.get(source);
            state.map_or(DEFAULT_LATENCY, |state| {
                state.get_latency() * (state.request_count as u32 + 1)
            })
        })
    }

    pub fn is_excluded(&self, source: ValidatorIndex) -> bool {
        self.excluded.contains(source)
    }

    pub fn is_window_full(&self) -> bool {
        self.sources.values().map(|state| state.request_count).sum::<usize>() >= self.window
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout
    }

    pub fn start_request(&mut self, source: ValidatorIndex) {
        self.sources.entry(source).or_default().request_count += 1;
    }

    pub fn end_request(&mut self, source: ValidatorIndex) {
        self.sources.entry(source).or_default().request_count -= 1;
    }

    /// Excludes `source` for this session, and makes it the last choice for [`SAMPLE_LIFETIME`].
    pub fn exclude_source(&mut self, source: ValidatorIndex) {
        self.excluded.insert(source);
        self.set_latency(source, MAX_TIMEOUT);
    }

    /// Records a full chunk. It never raises the timeout, so a slow source cannot. The window
    /// shrinks before requests that share a slow local link reach the timeout.
    pub fn record_chunk(&mut self, source: ValidatorIndex, latency: Duration) {
        if !self.is_excluded(source) {
            self.set_latency(source, latency);
        }
        let window = if latency < self.timeout / 2 { self.window + 1 } else { self.window - 1 };
        self.window = window.clamp(MIN_WINDOW, MAX_WINDOW);
        self.consecutive_timeout_count = 0;
        self.timeout = (4 * latency).clamp(MIN_TIMEOUT, self.timeout);
    }

    /// A header is shorter than a chunk, so its latency can only raise the estimate.
    pub fn record_header(&mut self, source: ValidatorIndex, latency: Duration) {
        if latency > self.sources.entry(source).or_default().get_latency() {
            self.set_latency(source, latency);
        }
    }

    pub fn record_failure(&mut self, source: ValidatorIndex) {
        let latency = self.sources.entry(source).or_default().get_latency();
        self.set_latency(source, latency.max(self.timeout));
    }

    /// Doubles the timeout after f + 1 chunk timeouts without a success. Concurrent requests count
    /// once, because one stall expires them all.
    pub fn record_timeout(&mut self, started_at: Instant) {
        if self.last_timeout_at.is_some_and(|time| started_at < time) {
            return;
        }
        self.last_timeout_at = Some(Instant::now());
        self.window = (self.window / 2).max(MIN_WINDOW);
        self.consecutive_timeout_count += 1;
        if self.consecutive_timeout_count.is_multiple_of(self.weak_quorum) {
            self.timeout = (2 * self.timeout).min(MAX_TIMEOUT);
        }
    }

    fn set_latency(&mut self, source: ValidatorIndex, latency: Duration) {
        self.sources.entry(source).or_default().sample = Some((latency, Instant::now()));
    }
}

impl SourceState {
    fn get_latency(&self) -> Duration {
        let sample = self.sample.filter(|(_, time)| time.elapsed() < SAMPLE_LIFETIME);
        sample.map_or(DEFAULT_LATENCY, |(latency, _)| latency)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOURCES: [ValidatorIndex; 3] = [ValidatorIndex(2), ValidatorIndex(0), ValidatorIndex(1)];

    #[test]
    fn selects_by_latency_and_request_count() {
        let mut selector = SourceSelector::new(2);
        assert_eq!(selector.select_source(SOURCES), Some(SOURCES[0]));
        selector.start_request(SOURCES[0]);
        assert_eq!(selector.select_source(SOURCES), Some(SOURCES[1]));
        selector.record_chunk(SOURCES[1], MIN_TIMEOUT / 2);
        selector.record_failure(SOURCES[2]);
        assert_eq!(selector.select_source(SOURCES), Some(SOURCES[0]));
    }

    #[test]
    fn an_excluded_source_is_the_last_choice_of_the_next_session() {
        let mut selector = SourceSelector::new(2);
        selector.exclude_source(SOURCES[0]);
        assert_eq!(selector.select_source([SOURCES[0]]), None);
        selector.start_session();
        assert_eq!(selector.select_source([SOURCES[0]]), Some(SOURCES[0]));
        assert_eq!(selector.select_source(SOURCES), Some(SOURCES[1]));
    }

    #[test]
    fn only_a_weak_quorum_of_sequential_timeouts_raises_the_timeout() {
        let mut selector = SourceSelector::new(2);
        selector.record_timeout(Instant::now());
        selector.record_chunk(SOURCES[0], MAX_TIMEOUT);
        selector.record_timeout(Instant::now());
        selector.record_timeout(Instant::now() - MIN_TIMEOUT);
        assert_eq!(selector.get_timeout(), MIN_TIMEOUT);
        selector.record_timeout(Instant::now());
        assert_eq!(selector.get_timeout(), 2 * MIN_TIMEOUT);
        selector.record_chunk(SOURCES[0], Duration::from_millis(10));
        assert_eq!(selector.get_timeout(), MIN_TIMEOUT);
    }
}
