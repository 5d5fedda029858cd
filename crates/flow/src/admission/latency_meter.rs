//! How long a request takes from the queue to its certificate, measured on samples.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crate::DEFAULT_LATENCY;

const SAMPLE_INTERVAL: Duration = Duration::from_millis(10);
/// The reported latency is the highest of the last one to two periods. So a pause of all commits shows in
/// the reports of a validator's peers while it drains its backlog.
const PEAK_PERIOD: Duration = Duration::from_millis(500);
/// An older measurement says less than [`DEFAULT_LATENCY`].
const MAX_PEAK_AGE: Duration = Duration::from_secs(10);

/// Accompanies one admitted request. Pass it to [`super::Admission::finish_sample`] when the
/// certificate is sent, and drop it after any other outcome.
#[derive(Debug)]
pub struct LatencySample(Arc<Duration>);

#[derive(Default)]
pub(super) struct LatencyMeter {
    /// The start times of the unfinished samples, oldest first.
    pending: VecDeque<Weak<Duration>>,
    next_sample_at: Duration,
    /// The highest latencies of the previous period and of the current one.
    peaks: [Duration; 2],
    period_start: Option<Duration>,
}

impl LatencyMeter {
    pub fn start_sample(&mut self, now: Duration) -> Option<LatencySample> {
        (self.next_sample_at <= now).then(|| {
            self.next_sample_at = now + SAMPLE_INTERVAL;
            while self.pending.pop_front_if(|it| it.strong_count() == 0).is_some() {}
            let started_at = Arc::new(now);
            self.pending.push_back(Arc::downgrade(&started_at));
            LatencySample(started_at)
        })
    }

    /// A lane commits in order, so this discards the earlier samples. Those wait only for a client that
    /// does not read its stream.
    pub fn finish_sample(&mut self, sample: LatencySample, now: Duration) {
        let Some(index) = self.pending.iter().position(|it| it.as_ptr() == Arc::as_ptr(&sample.0))
        else {
            return;
        };
        self.pending.drain(..=index);
        let period_age = self.period_start.map_or(Duration::MAX, |start| now - start);
        if period_age >= PEAK_PERIOD {
            let previous =
                if period_age < 2 * PEAK_PERIOD { self.peaks[1] } else { Duration::ZERO };
            (self.peaks, self.period_start) = ([previous, Duration::ZERO], Some(now));
        }
        self.peaks[1] = self.peaks[1].max(now - *sample.0);
    }

    /// Returns the age of the oldest unfinished sample. It rises and falls sooner than a latency.
    pub fn get_oldest_age(&self, now: Duration) -> Option<Duration> {
        self.pending.iter().find_map(Weak::upgrade).map(|started_at| now - *started_at)
    }

    /// Returns the time that a request would take now.
    pub fn get_latency(&self, now: Duration) -> Duration {
        let is_recent = self.period_start.is_some_and(|start| now < start + MAX_PEAK_AGE);
        let peak = if is_recent { self.peaks[0].max(self.peaks[1]) } else { DEFAULT_LATENCY };
        peak.max(self.get_oldest_age(now).unwrap_or_default())
    }
}
