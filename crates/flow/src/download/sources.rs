//! Chooses the source of each request, the number of requests in flight, and when one is overdue.

use std::collections::{HashMap, VecDeque};
use std::time::{Duration, Instant};

use kiravale_types::{ValidatorIndex, ValidatorSet};

use super::hedging::CHUNK_HEDGE_FACTOR;
use super::{CHUNK_BYTES, RANGE_BYTES};

/// The most chunk requests in flight, over all sources: half a second at 1 Gbit/s.
pub(super) const MAX_WINDOW: usize = 128;
const MIN_WINDOW: usize = 4;
const MIN_CHUNK_BYTES: u64 = 32 << 10;
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Only then is a request abandoned that no other source has answered.
pub(super) const MAX_TIMEOUT: Duration = Duration::from_secs(256);
/// The latency assumed for a source without a recent sample.
const DEFAULT_LATENCY: Duration = Duration::from_millis(100);
const SAMPLE_LIFETIME: Duration = Duration::from_secs(60);
/// After a response, past latencies raise the hedge delay for this long.
const RESPONSE_RETENTION: Duration = Duration::from_secs(4);
/// A latency that two successive requests have reached adds this multiple of itself to that time.
const RETENTION_FACTOR: u32 = 4;
/// The window grows while a chunk takes less than this multiple of its source's lowest latency. Each
/// lost packet adds round trips, and a smaller window would not shorten those.
const TARGET_LATENCY_FACTOR: u32 = 8;
const MIN_TARGET_LATENCY: Duration = Duration::from_secs(1);
const MAX_TARGET_LATENCY: Duration = Duration::from_secs(4);
/// Beyond f + 1 requests, at most as many are in flight as were answered in this time. A longer queue would
/// only delay the imports, and the repetition of a request that a slow source holds.
const MAX_QUEUE_DURATION: Duration = Duration::from_secs(2);
/// The factor by which the length of a range grows or shrinks.
const RANGE_FACTOR: u64 = 4;

pub(super) struct SourceSelector {
    /// The sources that the current session no longer asks. It only grows, so a session ends.
    excluded: ValidatorSet,
    sources: HashMap<ValidatorIndex, SourceState>,
    window: usize,
    /// When the last [`MAX_WINDOW`] chunks arrived, the oldest first.
    arrival_times: VecDeque<Instant>,
    chunk_bytes: u64,
    range_bytes: u64,
    weak_quorum: usize,
    /// From this time on, only the requests in flight raise the hedge delay.
    responses_expire_at: Instant,
}

#[derive(Default)]
struct SourceState {
    /// The start of each request in flight, the oldest first.
    start_times: Vec<Instant>,
    /// The same for shared chunks. Those also wait for the peer's own sources, so their latency is no
    /// sample of the local link: one source that hangs would raise it at every member of the group.
    shared_start_times: Vec<Instant>,
    /// The latency of the last response, and its time.
    last_response: Option<(Duration, Instant)>,
    /// The latency of the last chunk, or the penalty of the last failure, and its time.
    sample: Option<(Duration, Instant)>,
    /// The lowest latency of a recent response, and its time.
    fastest_response: Option<(Duration, Instant)>,
    /// The moving average of the time between two chunks while requests wait, and when the last arrived.
    chunk_interval: Option<(Duration, Instant)>,
}

impl SourceSelector {
    pub fn new(weak_quorum: usize) -> Self {
        Self {
            excluded: ValidatorSet::default(),
            sources: HashMap::new(),
            // The first requests reach f + 1 sources, so that each can be judged against the others.
            window: weak_quorum.max(MIN_WINDOW),
            arrival_times: VecDeque::new(),
            // Until then a chunk may be repeated f times.
            chunk_bytes: (CHUNK_BYTES / (weak_quorum as u64 - 1).max(1)).max(MIN_CHUNK_BYTES),
            range_bytes: CHUNK_BYTES,
            weak_quorum,
            responses_expire_at: Instant::now(),
        }
    }

    pub fn start_session(&mut self) {
        self.excluded = ValidatorSet::default();
    }

    /// Returns the candidate that should answer first. Ties go to the earlier candidate. A source with
    /// a backlog comes last, because every later range would wait for its chunks.
    pub fn select_source(
        &self,
        candidates: impl IntoIterator<Item = ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        let candidates = candidates.into_iter().filter(|&source| !self.is_excluded(source));
        candidates.min_by_key(|source| {
            let state = self.sources.get(source);
            state.map_or((None, DEFAULT_LATENCY), |state| {
                (state.get_backlog(), state.get_latency() * (state.start_times.len() as u32 + 1))
            })
        })
    }

    pub fn is_excluded(&self, source: ValidatorIndex) -> bool {
        self.excluded.contains(source)
    }

    /// Returns whether `peer` is excluded, or has held a shared request for the hedge delay of `sources`.
    pub fn is_late(&self, peer: ValidatorIndex, sources: &[ValidatorIndex]) -> bool {
        let started_at = self.sources.get(&peer).and_then(|state| state.shared_start_times.first());
        let max_age = self.get_hedge_delay(sources, CHUNK_HEDGE_FACTOR);
        self.is_excluded(peer) || started_at.is_some_and(|time| time.elapsed() > max_age)
    }

    /// Records a chunk of a peer that was not selected by its latency, and so must not shrink the window.
    pub fn record_shared_chunk(&mut self, peer: ValidatorIndex, latency: Duration) {
        if latency < MIN_TARGET_LATENCY {
            self.record_chunk(peer, latency);
        }
    }

    pub fn is_window_full(&self) -> bool {
        self.count_requests() >= self.get_request_limit()
    }

    /// Returns what arrives in about a quarter of [`MAX_QUEUE_DURATION`].
    pub fn get_short_range_bytes(&self) -> u64 {
        (self.get_request_limit() as u64 * self.chunk_bytes / 4).max(CHUNK_BYTES)
    }

    /// Returns the nominal length of the next range's chunks. On a slow link they are short, so that a
    /// repetition or a failed connection wastes little, and f + 1 sources have a recent latency.
    pub fn get_chunk_bytes(&self) -> u64 {
        self.chunk_bytes
    }

    /// Returns the nominal length of the next range. The first is short, because its header is repeated
    /// until the latencies of f + 1 sources are known. On a slow link all are, so that imports are frequent.
    pub fn get_range_bytes(&self) -> u64 {
        self.range_bytes.min(2 * self.window as u64 * self.chunk_bytes).max(CHUNK_BYTES)
    }

    /// Records a full range. `is_header_timely` says that the first request for its header has won.
    pub fn record_range(&mut self, is_header_timely: bool) {
        let byte_count = self.get_range_bytes();
        let byte_count =
            if is_header_timely { byte_count * RANGE_FACTOR } else { byte_count / RANGE_FACTOR };
        self.range_bytes = byte_count.clamp(CHUNK_BYTES, RANGE_BYTES);
    }

    /// Returns the age at which a request is overdue: `factor` times a latency that f + 1 of
    /// `sources`, or all of them, have reached. A slow local link raises it, and f sources cannot. Nor can
    /// more sources with full uplinks, while others show that the local link is fast.
    pub fn get_hedge_delay(&self, sources: &[ValidatorIndex], factor: u32) -> Duration {
        // A full link makes sources seem silent, which removes them from `sources`.
        let former_sources = self.sources.iter().filter_map(|(source, state)| {
            (!state.start_times.is_empty() && !sources.contains(source)).then_some(source)
        });
        let sources = sources.iter().chain(former_sources).filter(|&&it| !self.is_excluded(it));
        let are_responses_current = Instant::now() < self.responses_expire_at;
        let get_latency = |source| {
            let state = self.sources.get(source)?;
            let latency = state.get_response_latency(Duration::ZERO);
            let oldest_age = state.start_times.first().map(Instant::elapsed);
            latency.filter(|_| are_responses_current).max(oldest_age)
        };
        let mut latencies: Vec<_> = sources.map(get_latency).collect();
        latencies.sort_unstable();
        let latency = latencies.get(latencies.len().saturating_sub(self.weak_quorum));
        let latency = latency.copied().flatten().unwrap_or_default();
        (factor * latency.min(self.get_fast_latency().unwrap_or(latency))).max(MIN_TIMEOUT)
    }

    pub fn start_request(&mut self, source: ValidatorIndex, started_at: Instant) {
        self.sources.entry(source).or_default().start_times.push(started_at);
    }

    pub fn start_shared_request(&mut self, peer: ValidatorIndex, started_at: Instant) {
        self.sources.entry(peer).or_default().shared_start_times.push(started_at);
    }

    /// The request may have been short or cancelled, so its age can only raise the estimate.
    pub fn end_request(&mut self, source: ValidatorIndex, started_at: Instant) {
        let state = self.sources.entry(source).or_default();
        remove_time(&mut state.start_times, started_at);
        if started_at.elapsed() > state.get_latency() {
            self.set_latency(source, started_at.elapsed());
        }
    }

    pub fn end_shared_request(&mut self, peer: ValidatorIndex, started_at: Instant) {
        remove_time(&mut self.sources.entry(peer).or_default().shared_start_times, started_at);
    }

    /// Excludes `source` for this session, and makes it the last choice for [`SAMPLE_LIFETIME`].
    pub fn exclude_source(&mut self, source: ValidatorIndex) {
        self.excluded.insert(source);
        self.set_latency(source, MAX_TIMEOUT);
    }

    /// Returns whether a chunk of an earlier range, with `nominal_bytes`, may change the present length.
    pub fn is_sample(&self, nominal_bytes: u64, latency: Duration) -> bool {
        2 * nominal_bytes >= self.chunk_bytes
            || !(MIN_TARGET_LATENCY..MAX_TARGET_LATENCY).contains(&latency)
    }

    /// Records a full chunk. While requests share a slow local link, the window shrinks, then the chunks.
    pub fn record_chunk(&mut self, source: ValidatorIndex, latency: Duration) {
        if !self.is_excluded(source) {
            self.set_latency(source, latency);
        }
        self.record_response(source, latency);
        let target_latency = self.sources[&source].get_target_latency();
        let step_bytes = self.chunk_bytes / self.window as u64;
        if latency < target_latency {
            // Each further connection adds to the loss on a slow link, so there the chunks grow first.
            if self.chunk_bytes == CHUNK_BYTES || latency < MIN_TARGET_LATENCY {
                self.window = (self.window + 1).min(MAX_WINDOW);
            }
        } else if self.get_fast_latency().is_some_and(|it| it < MIN_TARGET_LATENCY) {
            // This source is slow. With a smaller window, those that are slow would hold all of it.
            return;
        } else if self.window > MIN_WINDOW {
            self.window -= 1;
            return;
        }
        let is_link_full = latency >= MAX_TARGET_LATENCY.max(2 * self.get_lowest_latency());
        let byte_count = if is_link_full {
            self.chunk_bytes - step_bytes
        } else {
            self.chunk_bytes + step_bytes
        };
        self.chunk_bytes = byte_count.clamp(MIN_CHUNK_BYTES, CHUNK_BYTES);
    }

    /// Records the arrival of any chunk.
    pub fn record_arrival(&mut self) {
        if self.arrival_times.len() == MAX_WINDOW {
            self.arrival_times.pop_front();
        }
        self.arrival_times.push_back(Instant::now());
    }

    /// Records how long `source` took for a full chunk that was requested at `started_at`.
    pub fn record_chunk_interval(&mut self, source: ValidatorIndex, started_at: Instant) {
        let last = &mut self.sources.entry(source).or_default().chunk_interval;
        let sample = last.map_or(started_at, |(_, time)| time.max(started_at)).elapsed();
        let interval = last.map_or(sample, |(interval, _)| (3 * interval + sample) / 4);
        *last = Some((interval, Instant::now()));
    }

    /// An outage delays only requests that overlap, whereas a slow link also delays the next ones.
    pub fn record_response(&mut self, source: ValidatorIndex, latency: Duration) {
        let earlier = self.sources.values().filter_map(|state| state.get_response_latency(latency));
        let repeated_latency = earlier.max().unwrap_or_default().min(latency);
        let expires_at = Instant::now() + RESPONSE_RETENTION + RETENTION_FACTOR * repeated_latency;
        self.responses_expire_at = self.responses_expire_at.max(expires_at);
        let state = self.sources.entry(source).or_default();
        state.last_response = Some((latency, Instant::now()));
        state.fastest_response.take_if(|it| latency <= it.0 || it.1.elapsed() >= SAMPLE_LIFETIME);
        state.fastest_response = state.fastest_response.or(state.last_response);
    }

    pub fn record_failure(&mut self, source: ValidatorIndex) {
        let latency = self.sources.entry(source).or_default().get_latency();
        self.set_latency(source, latency.max(MIN_TIMEOUT));
    }

    pub fn count_requests(&self) -> usize {
        self.sources.values().map(|it| it.start_times.len() + it.shared_start_times.len()).sum()
    }

    fn get_request_limit(&self) -> usize {
        let arrivals = self.arrival_times.iter().filter(|it| it.elapsed() < MAX_QUEUE_DURATION);
        self.window.min(self.weak_quorum.max(MIN_WINDOW) + arrivals.count())
    }

    /// Returns the first quartile of the sources' recent latencies. A slow local link raises all of them.
    fn get_fast_latency(&self) -> Option<Duration> {
        let samples = self.sources.values().filter_map(|state| state.sample);
        let recent_samples = samples.filter(|(_, time)| time.elapsed() < RESPONSE_RETENTION);
        let mut latencies = Vec::from_iter(recent_samples.map(|(latency, _)| latency));
        latencies.sort_unstable();
        latencies.get(latencies.len() / 4).copied()
    }

    /// Returns an upper bound of the nearest source's round trip, which no shorter chunk can avoid.
    fn get_lowest_latency(&self) -> Duration {
        let responses = self.sources.values().filter_map(|state| state.fastest_response);
        responses.map(|(latency, _)| latency).min().unwrap_or_default()
    }

    fn set_latency(&mut self, source: ValidatorIndex, latency: Duration) {
        self.sources.entry(source).or_default().sample = Some((latency, Instant::now()));
    }
}

fn remove_time(times: &mut Vec<Instant>, time: Instant) {
    if let Some(index) = times.iter().position(|&it| it == time) {
        times.remove(index);
    }
}

impl SourceState {
    /// Returns the latency of the last response, if that is at least `min_age` old.
    fn get_response_latency(&self, min_age: Duration) -> Option<Duration> {
        let (latency, time) = self.last_response?;
        (min_age..SAMPLE_LIFETIME).contains(&time.elapsed()).then_some(latency)
    }

    fn get_target_latency(&self) -> Duration {
        let latency = self.fastest_response.map_or(Duration::ZERO, |(latency, _)| latency);
        (TARGET_LATENCY_FACTOR * latency).clamp(MIN_TARGET_LATENCY, MAX_TARGET_LATENCY)
    }

    /// Returns how long the requests in flight take, if that exceeds the target.
    fn get_backlog(&self) -> Option<Duration> {
        // Without that prediction, the only source with no backlog would get all requests of a new range.
        let interval = self.chunk_interval.map_or(Duration::ZERO, |(interval, _)| interval);
        let predicted_latency = interval * (self.start_times.len() as u32 + 1);
        let latency =
            self.start_times.first()?.elapsed().max(self.get_latency()).max(predicted_latency);
        (latency > self.get_target_latency()).then_some(latency)
    }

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
        selector.start_request(SOURCES[0], Instant::now());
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
    fn retransmissions_on_a_distant_link_do_not_shrink_the_window() {
        for (lowest_ms, usual_ms, expected_window) in
            [(400, 1600, MAX_WINDOW), (10, 1600, MIN_WINDOW), (2000, 8000, MIN_WINDOW)]
        {
            let mut selector = SourceSelector::new(2);
            for latency_ms in [lowest_ms].into_iter().chain([usual_ms; MAX_WINDOW]) {
                selector.record_chunk(SOURCES[0], Duration::from_millis(latency_ms));
            }
            assert_eq!(selector.window, expected_window, "lowest_ms = {lowest_ms}");
        }
    }

    #[test]
    fn ranges_are_short_at_first_on_a_slow_link_and_after_an_overdue_header() {
        let mut selector = SourceSelector::new(2);
        assert_eq!(selector.get_range_bytes(), CHUNK_BYTES);
        (0..10).for_each(|_| selector.record_range(true));
        assert_eq!(selector.get_range_bytes(), 4 << 20);
        (0..MAX_WINDOW).for_each(|_| selector.record_chunk(SOURCES[0], DEFAULT_LATENCY));
        (0..2).for_each(|_| selector.record_range(true));
        assert_eq!(selector.get_range_bytes(), RANGE_BYTES);
        selector.record_range(false);
        assert_eq!(selector.get_range_bytes(), 8 << 20);
    }

    #[test]
    fn a_source_with_a_backlog_gets_no_request_while_a_busier_one_keeps_up() {
        let mut selector = SourceSelector::new(2);
        for (source, latency_s, request_count) in [(SOURCES[0], 10, 5), (SOURCES[1], 3, 30)] {
            selector.record_chunk(source, Duration::from_secs(latency_s));
            (0..request_count).for_each(|_| selector.start_request(source, Instant::now()));
        }
        assert_eq!(selector.select_source([SOURCES[0], SOURCES[1]]), Some(SOURCES[1]));
    }

    #[test]
    fn the_only_source_without_a_backlog_does_not_get_all_requests_of_a_range() {
        let mut selector = SourceSelector::new(2);
        for (source, latency_ms) in [(SOURCES[0], 200), (SOURCES[1], 200), (SOURCES[1], 2000)] {
            selector.record_chunk(source, Duration::from_millis(latency_ms));
        }
        selector.record_chunk_interval(SOURCES[0], Instant::now() - Duration::from_millis(200));
        selector.start_request(SOURCES[1], Instant::now());
        for _ in 0..20 {
            let source = selector.select_source([SOURCES[0], SOURCES[1]]).unwrap();
            selector.start_request(source, Instant::now());
        }
        assert!(selector.sources[&SOURCES[1]].start_times.len() > 1);
    }

    #[test]
    fn the_requests_in_flight_follow_the_recent_arrivals() {
        let mut selector = SourceSelector::new(2);
        (0..MAX_WINDOW).for_each(|_| selector.record_chunk(SOURCES[0], DEFAULT_LATENCY));
        selector.arrival_times.extend([Instant::now() - MAX_QUEUE_DURATION; 20]);
        selector.arrival_times.extend([Instant::now() + MAX_TIMEOUT; 3]);
        while !selector.is_window_full() {
            selector.start_request(SOURCES[0], Instant::now());
        }
        assert_eq!(selector.count_requests(), MIN_WINDOW + 3);
    }

    #[test]
    fn slow_sources_beside_a_fast_one_change_neither_the_window_nor_the_hedge_delay() {
        let mut selector = SourceSelector::new(2);
        (0..10).for_each(|_| selector.record_chunk(SOURCES[2], DEFAULT_LATENCY));
        let fast_sample = selector.sources.get_mut(&SOURCES[2]).unwrap().sample.as_mut();
        fast_sample.unwrap().1 += MAX_TIMEOUT;
        for &source in &SOURCES[..2] {
            selector.record_chunk(source, 4 * MIN_TIMEOUT);
        }
        assert_eq!(selector.window, MIN_WINDOW + 10);
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
    }

    #[test]
    fn a_member_that_waits_for_a_hung_source_does_not_raise_the_hedge_delay() {
        let (mut selector, started_at) = (SourceSelector::new(2), Instant::now() - MIN_TIMEOUT);
        selector.start_request(SOURCES[0], started_at);
        selector.start_shared_request(SOURCES[1], started_at);
        selector.record_shared_chunk(SOURCES[1], MIN_TIMEOUT);
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
    }

    #[test]
    fn the_bytes_in_flight_follow_the_rate_of_the_link() {
        for (bytes_per_s, round_trip_s, expected_bytes) in [
            (100e3, 0.3, 100_000..600_000),
            (1e9, 0.3, 64 << 20..u64::MAX),
            (1e9, 5.0, 2 << 20..u64::MAX),
        ] {
            let mut selector = SourceSelector::new(11);
            let count_bytes = |it: &SourceSelector| it.window as u64 * it.get_chunk_bytes();
            assert!(count_bytes(&selector) < 2 * CHUNK_BYTES);
            selector.record_response(SOURCES[0], Duration::from_secs_f64(round_trip_s));
            for source in (0..30).cycle().take(200).map(ValidatorIndex) {
                let latency_s = round_trip_s + count_bytes(&selector) as f64 / bytes_per_s;
                selector.record_chunk(source, Duration::from_secs_f64(latency_s));
            }
            let byte_count = count_bytes(&selector);
            assert!(
                expected_bytes.contains(&byte_count),
                "{byte_count} bytes at {bytes_per_s} B/s"
            );
        }
    }

    #[test]
    fn short_chunks_on_a_slow_link_justify_only_twice_their_length() {
        let (mut selector, latency) = (SourceSelector::new(11), MIN_TIMEOUT);
        let nominal_bytes = selector.get_chunk_bytes();
        for _ in 0..MAX_WINDOW {
            if selector.is_sample(nominal_bytes, latency) {
                selector.record_chunk(SOURCES[0], latency);
            }
        }
        assert!(selector.get_chunk_bytes() < 3 * nominal_bytes);
    }

    #[test]
    fn requests_to_sources_that_seem_silent_still_raise_the_hedge_delay() {
        let mut selector = SourceSelector::new(2);
        for &source in &SOURCES[..2] {
            selector.start_request(source, Instant::now() - MIN_TIMEOUT);
        }
        assert!(selector.get_hedge_delay(&SOURCES[2..], 4) >= 4 * MIN_TIMEOUT);
    }

    fn advance_time(selector: &mut SourceSelector, duration: Duration) {
        selector.responses_expire_at -= duration;
        let responses = selector.sources.values_mut().flat_map(|state| &mut state.last_response);
        responses.for_each(|(_, time)| *time -= duration);
    }

    #[test]
    fn only_successive_slow_responses_keep_the_hedge_delay_raised() {
        let (mut selector, latency) = (SourceSelector::new(2), Duration::from_secs(10));
        for expected_delay in [MIN_TIMEOUT, 4 * latency] {
            advance_time(&mut selector, latency);
            SOURCES.into_iter().for_each(|source| selector.record_chunk(source, latency));
            advance_time(&mut selector, RESPONSE_RETENTION);
            assert_eq!(selector.get_hedge_delay(&SOURCES, 4), expected_delay);
        }
    }

    #[test]
    fn only_a_weak_quorum_of_slow_sources_raises_the_hedge_delay() {
        let mut selector = SourceSelector::new(2);
        selector.record_chunk(SOURCES[0], MAX_TIMEOUT);
        selector.start_request(SOURCES[0], Instant::now() - MIN_TIMEOUT);
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
        let started_at = Instant::now() - MIN_TIMEOUT;
        selector.start_request(SOURCES[1], started_at);
        assert!(selector.get_hedge_delay(&SOURCES, 4) >= 4 * MIN_TIMEOUT);
        selector.end_request(SOURCES[1], started_at);
        selector.record_chunk(SOURCES[1], MIN_TIMEOUT);
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), 4 * MIN_TIMEOUT);
        selector.record_chunk(SOURCES[1], Duration::from_millis(10));
        assert_eq!(selector.get_hedge_delay(&SOURCES, 4), MIN_TIMEOUT);
    }
}
