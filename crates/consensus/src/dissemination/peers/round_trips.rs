//! The round trips of this validator's links, and those that its peers report of theirs.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use crate::policy::{
    CURRENT_ROUND_TRIP_SAMPLE_COUNT, DEFAULT_ROUND_TRIP, MAX_ROUND_TRIP,
    UNLOADED_ROUND_TRIP_SAMPLE_COUNT,
};

/// A full link's queue varies up to this round trip, so only beyond it is a short sample a recovery.
const MAX_QUEUED_ROUND_TRIP: Duration = Duration::from_secs(4);

/// The measurements of the link to one peer.
#[derive(Default, Clone)]
pub(super) struct RoundTrips {
    /// Newest first, and not limited to [`MAX_ROUND_TRIP`].
    samples: VecDeque<Duration>,
    pub current: Option<Duration>,
    pub unloaded: Option<Duration>,
    /// The peer's last [`crate::Message::RoundTrips`].
    pub reported_ms: Vec<u16>,
}

impl RoundTrips {
    pub fn add_sample(&mut self, sample: Duration) {
        self.samples.truncate(UNLOADED_ROUND_TRIP_SAMPLE_COUNT - 1);
        self.samples.push_front(sample);
        let samples = self.samples.iter().map(|&sample| sample.min(MAX_ROUND_TRIP));
        let recent = || self.samples.iter().copied().take(CURRENT_ROUND_TRIP_SAMPLE_COUNT);
        let median = compute_median(recent());
        // A short sample ends the excess at once. The late heartbeats from before it must not keep the
        // round trip at its cap either, because each unanswered fetch would wait for that long.
        let recovered =
            recent().filter(|&it| it < MAX_ROUND_TRIP && median > MAX_QUEUED_ROUND_TRIP);
        self.current = recovered.max().or(Some(median.min(MAX_ROUND_TRIP)));
        self.unloaded = samples.min();
    }

    pub fn get_queueing_delay(&self) -> Duration {
        let last = self.samples.front().map(|&sample| sample.min(MAX_ROUND_TRIP));
        last.zip(self.unloaded).map_or(Duration::ZERO, |(last, min)| last - min)
    }

    /// Returns by how much each of the last `sample_count` samples exceeds [`MAX_ROUND_TRIP`].
    pub fn get_excess(&self, sample_count: usize) -> Duration {
        let min = self.samples.iter().take(sample_count).min();
        min.map_or(Duration::ZERO, |min| min.saturating_sub(MAX_ROUND_TRIP))
    }

    /// Returns by how much several of the kept samples exceed [`MAX_ROUND_TRIP`], however short the last are.
    pub fn get_past_excess(&self) -> Duration {
        let sample =
            select_lowest(self.samples.iter().map(Reverse), CURRENT_ROUND_TRIP_SAMPLE_COUNT);
        sample.map_or(Duration::ZERO, |it| it.0.saturating_sub(MAX_ROUND_TRIP))
    }

    pub fn get_reported(&self, other: ValidatorIndex) -> Duration {
        let reported_ms = self.reported_ms.get(other.as_usize());
        reported_ms.map_or(DEFAULT_ROUND_TRIP, |&ms| Duration::from_millis(ms.into()))
    }
}

pub(crate) fn compute_median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let values: Vec<_> = values.collect();
    let rank = values.len().div_ceil(2);
    select_lowest(values, rank).unwrap_or_default()
}

/// Returns the `rank`-th lowest of `values`, counted from 1.
pub(crate) fn select_lowest<T: Ord + Copy>(
    values: impl IntoIterator<Item = T>,
    rank: usize,
) -> Option<T> {
    let mut values: Vec<_> = values.into_iter().collect();
    (1..=values.len()).contains(&rank).then(|| *values.select_nth_unstable(rank - 1).1)
}
