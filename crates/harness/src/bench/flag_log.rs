//! When each validator reported each flag, and its clearance.

use std::collections::BTreeMap;
use std::time::Instant;

use kiravale_client::ValidatorStatus;
use kiravale_types::{Conviction, Position, ValidatorIndex};

use crate::history::{Flag, Recorder};
use crate::report::ConvictionReport;

/// By the position of the evidence entry and the observer.
#[derive(Debug, Default, Clone)]
pub struct FlagLog(BTreeMap<(Position, ValidatorIndex), ObservedFlag>);

#[derive(Debug, Clone)]
struct ObservedFlag {
    conviction: Conviction,
    raised_at: Instant,
    cleared_at: Option<Instant>,
}

impl FlagLog {
    /// A flag that was raised and cleared between two polls is recorded with a duration of zero.
    pub fn record_status(&mut self, status: &ValidatorStatus, now: Instant) {
        for (index, &conviction) in status.convictions.iter().enumerate() {
            let new_flag = ObservedFlag { conviction, raised_at: now, cleared_at: None };
            let flag = self.0.entry((conviction.position, status.validator)).or_insert(new_flag);
            let mut later = status.convictions[index + 1..].iter();
            let peer = status.peers.get(conviction.validator.as_usize());
            if later.any(|later| later.validator == conviction.validator)
                || peer.is_some_and(|peer| !peer.is_flagged)
            {
                flag.cleared_at.get_or_insert(now);
            }
        }
    }

    /// Returns the records of a history.
    pub fn list_flags(&self, recorder: &Recorder) -> Vec<Flag> {
        let convert = |(&(_, observer), flag): (&_, &ObservedFlag)| Flag {
            validator: flag.conviction.validator,
            observer,
            raised_at: recorder.convert_instant(flag.raised_at),
            cleared_at: flag.cleared_at.map(|time| recorder.convert_instant(time)),
        };
        self.0.iter().map(convert).collect()
    }

    /// Returns each conviction with the times, since `start`, of its first observer.
    pub fn list_convictions(&self, start: Instant) -> Vec<ConvictionReport> {
        let flags: Vec<_> = self.0.values().collect();
        let get_seconds = |time: Instant| (time - start).as_secs_f64();
        let summarize = |flags: &[&ObservedFlag]| {
            let first = flags.iter().min_by_key(|flag| flag.raised_at)?;
            Some(ConvictionReport {
                validator: first.conviction.validator,
                offense: first.conviction.offense,
                at_s: get_seconds(first.raised_at),
                cleared_at_s: flags
                    .iter()
                    .filter_map(|flag| flag.cleared_at)
                    .min()
                    .map(get_seconds),
            })
        };
        let groups = flags.chunk_by(|first, second| first.conviction == second.conviction);
        groups.filter_map(summarize).collect()
    }
}
