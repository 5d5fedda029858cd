//! S2, T3, T4: the damage that validators report, and the ranges that each must serve correctly.

use std::collections::BTreeSet;

use kiravale_types::{ChainState, Committee, Position, PositionRange, ValidatorIndex};

use crate::DamageReport;
use crate::reindexing::IndexMap;

/// Only this many positions of a named range must be served. The validator's own re-read (S1) and
/// the random challenges cover the rest.
const MAX_REQUIRED_POSITION_COUNT: u64 = 4096;
/// The most ranges per validator, and in one [`DamageReport`].
pub(super) const MAX_RANGE_COUNT: usize = 16;

pub(crate) struct Suspicions(Vec<Suspicion>);

#[derive(Default, Clone)]
struct Suspicion {
    required_ranges: BTreeSet<PositionRange>,
    /// The evidence entry whose range was last added.
    flag_position: Option<Position>,
    /// [`DamageReport::serial`] and [`DamageReport::is_repaired`] of the last report.
    report: Option<(u64, bool)>,
}

impl Suspicions {
    pub fn new(committee: &Committee) -> Self {
        Self(vec![Suspicion::default(); committee.get_size()])
    }

    pub fn get_required_range(&self, validator: ValidatorIndex) -> Option<PositionRange> {
        self.0[validator.as_usize()].required_ranges.first().copied()
    }

    pub fn is_damaged(&self, validator: ValidatorIndex) -> bool {
        self.0[validator.as_usize()].report.is_some_and(|(_, is_repaired)| !is_repaired)
    }

    /// Requires the ranges that the flags of `committed` name, from every other validator.
    pub fn record_flags(&mut self, committed: &ChainState, own_index: ValidatorIndex) {
        for (record, suspicion) in committed.validators.iter().zip(&mut self.0) {
            if let Some(flag) = record.conduct.flag.filter(|flag| flag.validator != own_index)
                && suspicion.flag_position.replace(flag.position) != Some(flag.position)
            {
                suspicion.require_range(flag.disputed, committed);
            }
        }
    }

    /// Records a peer's report about itself, and returns whether it names new damage.
    pub fn record_report(
        &mut self,
        peer: ValidatorIndex,
        report: &DamageReport,
        committed: &ChainState,
    ) -> bool {
        let suspicion = &mut self.0[peer.as_usize()];
        let previous = suspicion.report.replace((report.serial, report.is_repaired));
        let is_new = previous.is_none_or(|(serial, _)| serial != report.serial);
        if is_new {
            for &range in report.ranges.iter().take(MAX_RANGE_COUNT) {
                suspicion.require_range(range, committed);
            }
        }
        is_new
    }

    /// Records that `peer` signs Match again. It may have restarted before it reported its repair.
    pub fn record_match(&mut self, peer: ValidatorIndex) {
        if let Some((_, is_repaired)) = &mut self.0[peer.as_usize()].report {
            *is_repaired = true;
        }
    }

    /// T4: a failed range becomes required, and a passed one no longer is.
    pub fn record_challenge(
        &mut self,
        peer: ValidatorIndex,
        range: PositionRange,
        is_passed: bool,
        committed: &ChainState,
    ) {
        let suspicion = &mut self.0[peer.as_usize()];
        if !is_passed {
            return suspicion.require_range(range, committed);
        }
        let ranges = std::mem::take(&mut suspicion.required_ranges).into_iter();
        let remainders = ranges.flat_map(|required| {
            let below = PositionRange { end: required.end.min(range.start), ..required };
            let above = PositionRange { start: required.start.max(range.end), ..required };
            [below, above]
        });
        suspicion.required_ranges = remainders.filter(|range| !range.is_empty()).collect();
    }

    pub fn reindex(&mut self, indexes: &IndexMap) {
        indexes.move_values(&mut self.0, Suspicion::default);
    }
}

impl Suspicion {
    /// Positions beyond the head cannot be served, so they are not required.
    fn require_range(&mut self, PositionRange { start, end }: PositionRange, state: &ChainState) {
        let limit = start.saturating_add(MAX_REQUIRED_POSITION_COUNT).min(state.header.entry_count);
        let range = PositionRange { start, end: end.min(limit) };
        if !range.is_empty() && self.required_ranges.len() < MAX_RANGE_COUNT {
            self.required_ranges.insert(range);
        }
    }
}
