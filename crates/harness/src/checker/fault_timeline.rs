//! Which validators were faulty when, and when the time limits applied.

use std::collections::BTreeSet;
use std::ops::Range;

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
    started_at: Time,
    ended_at: Time,
}

impl<'a> FaultTimeline<'a> {
    pub fn new(histories: &'a [History], fault_limit: usize) -> Self {
        let faults: Vec<_> = histories.iter().flat_map(|history| &history.faults).collect();
        let fault_ranges = faults.iter().map(|fault| get_range(fault));
        let fault_boundaries: BTreeSet<_> =
            fault_ranges.flat_map(|range| [range.start, range.end]).collect();
        let boundaries = Vec::from_iter(&fault_boundaries | &[Time(0), END_OF_TIME].into());
        let mut stable_intervals: Vec<Range<Time>> = Vec::new();
        for (&start, &end) in boundaries.iter().zip(&boundaries[1..]) {
            let mut active_faults = faults.iter().filter(|fault| get_range(fault).contains(&start));
            let faulty_validators: BTreeSet<_> =
                active_faults.clone().flat_map(|fault| &fault.validators).collect();
            if faulty_validators.len() > fault_limit
                || active_faults.any(|fault| fault.class == FaultClass::UnstableNetwork)
            {
                continue;
            }
            match stable_intervals.last_mut().filter(|interval| interval.end == start) {
                Some(interval) => interval.end = end,
                None => stable_intervals.push(start..end),
            }
        }
        let started_at = histories.iter().map(|history| history.started_at).min();
        let ended_at = histories.iter().map(|history| history.ended_at).max();
        Self {
            faults,
            fault_boundaries,
            stable_intervals,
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
        let intervals = self.stable_intervals.iter();
        intervals
            .map(move |interval| interval.start.max(range.start)..interval.end.min(range.end))
            .filter(|part| !part.is_empty())
    }

    /// Returns whether `validator` had any fault during `range`.
    pub fn is_faulty_during(&self, validator: ValidatorIndex, range: Range<Time>) -> bool {
        let mut fault_ranges = self.iter_faults(validator).map(get_range);
        fault_ranges
            .any(|fault_range| fault_range.start < range.end && range.start < fault_range.end)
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

fn get_range(fault: &FaultInterval) -> Range<Time> {
    fault.started_at..fault.ended_at.unwrap_or(END_OF_TIME)
}
