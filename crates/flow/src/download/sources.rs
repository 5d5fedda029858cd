//! Chooses the source of each request, the number of requests in flight, and when one is overdue.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiravale_types::{ValidatorIndex, ValidatorSet};

use super::{CHUNK_BYTES, CHUNK_HEDGE_FACTOR, CatchUpGoal, RANGE_BYTES};

/// The most chunk requests in flight, over all sources: half a second at 1 Gbit/s.
pub const MAX_WINDOW: usize = 128;
const MIN_WINDOW: usize = 4;
const MIN_CHUNK_BYTES: u64 = 32 << 10;
const MIN_TIMEOUT: Duration = Duration::from_secs(2);
/// Only then is a request abandoned that no other source has answered.
pub const MAX_TIMEOUT: Duration = Duration::from_secs(256);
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

/// The state of one validator's downloads. Its driver calls [`SourceSelector::set_time`] first.
pub struct SourceSelector {
    /// The sources that the current session no longer asks. It only grows, so a session ends.
    excluded: ValidatorSet,
    sources: BTreeMap<ValidatorIndex, SourceState>,
    window: usize,
    /// When the last [`MAX_WINDOW`] chunks arrived, the oldest first.
    arrival_times: VecDeque<Duration>,
    chunk_bytes: u64,
    range_bytes: u64,
    weak_quorum: usize,
    /// From this time on, only the requests in flight raise the hedge delay.
    responses_expire_at: Duration,
    now: Duration,
}

#[derive(Default)]
struct SourceState {
    /// The start of each request in flight, the oldest first.
    start_times: Vec<Duration>,
    /// The same for shared chunks. Those also wait for the peer's own sources, so their latency is no
    /// sample of the local link: one source that hangs would raise it at every member of the group.
    shared_start_times: Vec<Duration>,
    /// The latency of the last response, and its time.
    last_response: Option<(Duration, Duration)>,
    /// The latency of the last chunk, or the penalty of the last failure, and its time.
    sample: Option<(Duration, Duration)>,
    /// The lowest latency of a recent response, and its time.
    fastest_response: Option<(Duration, Duration)>,
    /// The moving average of the time between two chunks while requests wait, and when the last arrived.
    chunk_interval: Option<(Duration, Duration)>,
}

impl SourceSelector {
    /// `weak_quorum` is f + 1.
    pub fn new(weak_quorum: usize) -> Self {
        Self {
            excluded: ValidatorSet::default(),
            sources: BTreeMap::new(),
            // The first requests reach f + 1 sources, so that each can be judged against the others.
            window: weak_quorum.max(MIN_WINDOW),
            arrival_times: VecDeque::new(),
            // Until then a chunk may be repeated f times.
            chunk_bytes: (CHUNK_BYTES / (weak_quorum as u64 - 1).max(1)).max(MIN_CHUNK_BYTES),
            range_bytes: CHUNK_BYTES,
            weak_quorum,
            responses_expire_at: Duration::ZERO,
            now: Duration::ZERO,
        }
    }

    /// Sets the present time, which no other time argument may exceed.
    pub fn set_time(&mut self, now: Duration) {
        self.now = now;
    }

    /// Admits the excluded sources again.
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
                (
                    state.get_backlog(self.now),
                    state.get_latency(self.now) * (state.start_times.len() as u32 + 1),
                )
            })
        })
    }

    /// Returns whether the current session no longer asks `source`.
    pub fn is_excluded(&self, source: ValidatorIndex) -> bool {
        self.excluded.contains(source)
    }

    /// Returns whether `peer` is excluded, or has held a shared request for the hedge delay of `sources`.
    pub fn is_late(&self, peer: ValidatorIndex, sources: &[ValidatorIndex]) -> bool {
        let started_at = self.sources.get(&peer).and_then(|state| state.shared_start_times.first());
        let max_age = self.get_hedge_delay(sources, CHUNK_HEDGE_FACTOR);
        self.is_excluded(peer) || started_at.is_some_and(|&time| self.now - time > max_age)
    }

    /// Records a chunk of a peer that was not selected by its latency, and so must not shrink the window.
    pub fn record_shared_chunk(&mut self, peer: ValidatorIndex, latency: Duration) {
        if latency < MIN_TARGET_LATENCY {
            self.record_chunk(peer, latency);
        }
    }

    /// Returns whether a further chunk request must wait.
    pub fn is_window_full(&self) -> bool {
        self.count_requests() >= self.get_request_limit()
    }

    /// Returns the longest range to request `block_count` blocks below the target, if each has about `block_bytes`.
    ///
    /// A range is imported whole. Before a final target it is short and ends there, because the core may
    /// be able to build the blocks that follow its first ones.
    pub fn get_max_range_bytes(
        &self,
        goal: &CatchUpGoal,
        block_count: u64,
        block_bytes: Option<u64>,
    ) -> u64 {
        if !goal.is_target_final {
            return RANGE_BYTES;
        }
        // This arrives in about a quarter of `MAX_QUEUE_DURATION`.
        let short_bytes = self.get_request_limit() as u64 * self.chunk_bytes / 4;
        let byte_count = block_bytes.map_or(u64::MAX, |it| it.saturating_mul(block_count));
        byte_count.min(short_bytes).max(CHUNK_BYTES)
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
        let are_responses_current = self.now < self.responses_expire_at;
        let get_latency = |source| {
            let state = self.sources.get(source)?;
            let latency = state.get_response_latency(Duration::ZERO, self.now);
            let oldest_age = state.start_times.first().map(|&time| self.now - time);
            latency.filter(|_| are_responses_current).max(oldest_age)
        };
        let mut latencies: Vec<_> = sources.map(get_latency).collect();
        latencies.sort_unstable();
        let latency = latencies.get(latencies.len().saturating_sub(self.weak_quorum));
        let latency = latency.copied().flatten().unwrap_or_default();
        (factor * latency.min(self.get_fast_latency().unwrap_or(latency))).max(MIN_TIMEOUT)
    }

    /// Records a request in flight.
    pub fn start_request(&mut self, source: ValidatorIndex, started_at: Duration) {
        self.sources.entry(source).or_default().start_times.push(started_at);
    }

    /// The same for a shared chunk.
    pub fn start_shared_request(&mut self, peer: ValidatorIndex, started_at: Duration) {
        self.sources.entry(peer).or_default().shared_start_times.push(started_at);
    }

    /// The request may have been short or cancelled, so its age can only raise the estimate.
    pub fn end_request(&mut self, source: ValidatorIndex, started_at: Duration) {
        let state = self.sources.entry(source).or_default();
        remove_time(&mut state.start_times, started_at);
        if self.now - started_at > state.get_latency(self.now) {
            self.set_latency(source, self.now - started_at);
        }
    }

    /// Removes a request for a shared chunk.
    pub fn end_shared_request(&mut self, peer: ValidatorIndex, started_at: Duration) {
        remove_time(&mut self.sources.entry(peer).or_default().shared_start_times, started_at);
    }

    /// Excludes `source` for this session, and makes it the last choice for [`SAMPLE_LIFETIME`].
    pub fn exclude_source(&mut self, source: ValidatorIndex) {
        self.excluded.insert(source);
        self.set_latency(source, MAX_TIMEOUT);
    }

    /// Returns whether a chunk of an earlier range, with `nominal_bytes`, may change the present length.
    fn is_sample(&self, nominal_bytes: u64, latency: Duration) -> bool {
        2 * nominal_bytes >= self.chunk_bytes
            || !(MIN_TARGET_LATENCY..MAX_TARGET_LATENCY).contains(&latency)
    }

    /// Records a full chunk. While requests share a slow local link, the window shrinks, then the chunks.
    fn record_chunk(&mut self, source: ValidatorIndex, latency: Duration) {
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

    /// Records a chunk that is not shared. One below half of `nominal_bytes` is no sample of the link.
    pub fn record_own_chunk(
        &mut self,
        source: ValidatorIndex,
        started_at: Duration,
        byte_count: u64,
        nominal_bytes: u64,
    ) {
        let latency = self.now - started_at;
        if byte_count >= nominal_bytes / 2 && self.is_sample(nominal_bytes, latency) {
            self.record_chunk_interval(source, started_at);
            self.record_chunk(source, latency);
        } else {
            self.record_response(source, latency);
        }
    }

    /// Records the arrival of any chunk.
    pub fn record_arrival(&mut self) {
        if self.arrival_times.len() == MAX_WINDOW {
            self.arrival_times.pop_front();
        }
        self.arrival_times.push_back(self.now);
    }

    /// Records how long `source` took for a full chunk that was requested at `started_at`.
    fn record_chunk_interval(&mut self, source: ValidatorIndex, started_at: Duration) {
        let last = &mut self.sources.entry(source).or_default().chunk_interval;
        let sample = self.now - last.map_or(started_at, |(_, time)| time.max(started_at));
        let interval = last.map_or(sample, |(interval, _)| (3 * interval + sample) / 4);
        *last = Some((interval, self.now));
    }

    /// An outage delays only requests that overlap, whereas a slow link also delays the next ones.
    pub fn record_response(&mut self, source: ValidatorIndex, latency: Duration) {
        let earlier =
            self.sources.values().filter_map(|state| state.get_response_latency(latency, self.now));
        let repeated_latency = earlier.max().unwrap_or_default().min(latency);
        let expires_at = self.now + RESPONSE_RETENTION + RETENTION_FACTOR * repeated_latency;
        self.responses_expire_at = self.responses_expire_at.max(expires_at);
        let state = self.sources.entry(source).or_default();
        state.last_response = Some((latency, self.now));
        state.fastest_response.take_if(|it| latency <= it.0 || self.now - it.1 >= SAMPLE_LIFETIME);
        state.fastest_response = state.fastest_response.or(state.last_response);
    }

    /// Penalizes `source` for a request that it has refused, or whose connection has failed.
    pub fn record_failure(&mut self, source: ValidatorIndex) {
        let latency = self.sources.entry(source).or_default().get_latency(self.now);
        self.set_latency(source, latency.max(MIN_TIMEOUT));
    }

    /// Counts the requests in flight.
    pub fn count_requests(&self) -> usize {
        self.sources.values().map(|it| it.start_times.len() + it.shared_start_times.len()).sum()
    }

    fn get_request_limit(&self) -> usize {
        let arrivals = self.arrival_times.iter().filter(|it| self.now - **it < MAX_QUEUE_DURATION);
        self.window.min(self.weak_quorum.max(MIN_WINDOW) + arrivals.count())
    }

    /// Returns the first quartile of the sources' recent latencies. A slow local link raises all of them.
    fn get_fast_latency(&self) -> Option<Duration> {
        let samples = self.sources.values().filter_map(|state| state.sample);
        let recent_samples = samples.filter(|(_, time)| self.now - *time < RESPONSE_RETENTION);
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
        self.sources.entry(source).or_default().sample = Some((latency, self.now));
    }
}

fn remove_time(times: &mut Vec<Duration>, time: Duration) {
    if let Some(index) = times.iter().position(|&it| it == time) {
        times.remove(index);
    }
}

impl SourceState {
    /// Returns the latency of the last response, if that is at least `min_age` old.
    fn get_response_latency(&self, min_age: Duration, now: Duration) -> Option<Duration> {
        let (latency, time) = self.last_response?;
        (min_age..SAMPLE_LIFETIME).contains(&(now - time)).then_some(latency)
    }

    fn get_target_latency(&self) -> Duration {
        let latency = self.fastest_response.map_or(Duration::ZERO, |(latency, _)| latency);
        (TARGET_LATENCY_FACTOR * latency).clamp(MIN_TARGET_LATENCY, MAX_TARGET_LATENCY)
    }

    /// Returns how long the requests in flight take, if that exceeds the target.
    fn get_backlog(&self, now: Duration) -> Option<Duration> {
        // Without that prediction, the only source with no backlog would get all requests of a new range.
        let interval = self.chunk_interval.map_or(Duration::ZERO, |(interval, _)| interval);
        let predicted_latency = interval * (self.start_times.len() as u32 + 1);
        let latency =
            (now - *self.start_times.first()?).max(self.get_latency(now)).max(predicted_latency);
        (latency > self.get_target_latency()).then_some(latency)
    }

    fn get_latency(&self, now: Duration) -> Duration {
        let sample = self.sample.filter(|(_, time)| now - *time < SAMPLE_LIFETIME);
        sample.map_or(DEFAULT_LATENCY, |(latency, _)| latency)
    }
}

#[cfg(test)]
mod tests;
