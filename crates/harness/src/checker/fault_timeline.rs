//! Which validators were faulty when, and when the time limits applied.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use crate::history::{FaultClass, FaultInterval, History, Time};

const END_OF_TIME: Time = Time(u64::MAX);

/// The faults of all histories of a run.
pub struct FaultTimeline<'a> {
    faults: Vec<&'a FaultInterval>,
    /// The times at which a fault started or ended.
    fault_boundaries: BTreeSet<Time>,
    /// The maximal intervals with at most f faulty validators and a stable network, in order.
    stable_intervals: Vec<Range<Time>>,
    /// The same without the faults that only slow their targets. They contain `stable_intervals`.
    connected_intervals: Vec<Range<Time>>,
    started_at: Time,
    ended_at: Time,
}

impl<'a> FaultTimeline<'a> {
    pub fn new(histories: &'a [History], fault_limit: usize) -> Self {
        let faults: Vec<_> = histories.iter().flat_map(|history| &history.faults).collect();
        let fault_boundaries = collect_boundaries(&faults);
        let stable_intervals = list_tolerated_intervals(&faults, fault_limit);
        let mut outages = faults.clone();
        outages.retain(|it| it.added_delay_ms.is_none() || it.class != FaultClass::Benign);
        let connected_intervals = list_tolerated_intervals(&outages, fault_limit);
        let started_at = histories.iter().map(|history| history.started_at).min();
        let ended_at = histories.iter().map(|history| history.ended_at).max();
        Self {
            faults,
            fault_boundaries,
            stable_intervals,
            connected_intervals,
            started_at: started_at.unwrap_or_default(),
            ended_at: ended_at.unwrap_or_default(),
        }
    }

    /// Returns the times at which a fault started or ended.
    pub fn get_fault_boundaries(&self) -> &BTreeSet<Time> {
        &self.fault_boundaries
    }

    /// Returns the end of the last history.
    pub fn get_end_time(&self) -> Time {
        self.ended_at
    }

    /// Returns the seconds from time 0 of the run to `time`.
    pub fn get_offset_s(&self, time: Time) -> f64 {
        (time.0 as f64 - self.started_at.0 as f64) / 1e6
    }

    /// Iterates over the parts of `range` with at most f faulty validators and a stable network.
    pub fn iter_stable_parts(&self, range: Range<Time>) -> impl Iterator<Item = Range<Time>> {
        intersect_intervals(&self.stable_intervals, range)
    }

    /// Iterates over the parts of `range` in which an honest quorum is running and connected.
    pub fn iter_connected_parts(&self, range: Range<Time>) -> impl Iterator<Item = Range<Time>> {
        intersect_intervals(&self.connected_intervals, range)
    }

    /// Returns the longest delay that a fault adds during `range`.
    pub fn find_max_added_delay(&self, range: &Range<Time>) -> Duration {
        let faults = self.faults.iter().filter(|fault| is_overlapping(&get_range(fault), range));
        let delay_ms = faults.filter_map(|fault| fault.added_delay_ms).max();
        Duration::from_millis(delay_ms.unwrap_or(0).into())
    }

    /// Returns whether `validator` had any fault during `range`.
    pub fn is_faulty_during(&self, validator: ValidatorIndex, range: Range<Time>) -> bool {
        self.iter_faults(validator).any(|fault| is_overlapping(&get_range(fault), &range))
    }

    /// Returns whether `validator` has a fault that outlasted the run.
    pub fn is_faulty_at_end(&self, validator: ValidatorIndex) -> bool {
        self.iter_faults(validator).any(|fault| fault.ended_at.is_none())
    }

    /// Iterates over the faults of `validator`.
    pub fn iter_faults(&self, validator: ValidatorIndex) -> impl Iterator<Item = &FaultInterval> {
        self.faults.iter().copied().filter(move |fault| fault.validators.contains(&validator))
    }
}

fn collect_boundaries(faults: &[&FaultInterval]) -> BTreeSet<Time> {
    faults.iter().map(|fault| get_range(fault)).flat_map(|range| [range.start, range.end]).collect()
}

/// Returns the maximal intervals in which `faults` affect at most `fault_limit` validators, and leave the
/// network stable.
fn list_tolerated_intervals(faults: &[&FaultInterval], fault_limit: usize) -> Vec<Range<Time>> {
    let boundaries = Vec::from_iter(&collect_boundaries(faults) | &[Time(0), END_OF_TIME].into());
    let mut intervals: Vec<Range<Time>> = Vec::new();
    for (&start, &end) in boundaries.iter().zip(&boundaries[1..]) {
        let mut active_faults = faults.iter().filter(|fault| get_range(fault).contains(&start));
        let faulty_validators: BTreeSet<_> =
            active_faults.clone().flat_map(|fault| &fault.validators).collect();
        if faulty_validators.len() > fault_limit
            || active_faults.any(|fault| fault.class == FaultClass::UnstableNetwork)
        {
            continue;
        }
        match intervals.last_mut().filter(|interval| interval.end == start) {
            Some(interval) => interval.end = end,
            None => intervals.push(start..end),
        }
    }
    intervals
}

fn intersect_intervals(
    intervals: &[Range<Time>],
    range: Range<Time>,
) -> impl Iterator<Item = Range<Time>> {
    (intervals.iter())
        .map(move |interval| interval.start.max(range.start)..interval.end.min(range.end))
        .filter(|part| !part.is_empty())
}

fn is_overlapping(first: &Range<Time>, second: &Range<Time>) -> bool {
    first.start < second.end && second.start < first.end
}

fn get_range(fault: &FaultInterval) -> Range<Time> {
    fault.started_at..fault.ended_at.unwrap_or(END_OF_TIME)
}
