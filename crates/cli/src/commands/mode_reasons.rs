//! Why the ledger left optimistic mode, and what blocks its return, for `status` and the console.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use kiravale_client::ValidatorStatus;
use kiravale_types::limits::MAX_VALIDATOR_COUNT;
use kiravale_types::status::Blocker;
use kiravale_types::{AbortCause, Committee, ComplaintCause, ValidatorIndex};

/// The most blockers of one validator. An honest one has no more.
const MAX_BLOCKER_COUNT: usize = MAX_VALIDATOR_COUNT + 1;

/// A blocker, with the number of statuses that have it.
pub(super) struct CountedBlocker {
    blocker: Blocker,
    report_count: usize,
    status_count: usize,
    /// Whether over a third of the statuses have it, or that of the validator that it concerns. Fewer
    /// prove nothing: a validator that was paused or cut off reports all of its peers.
    pub is_confirmed: bool,
}

/// Returns each blocker of `statuses` once, with the confirmed ones first.
pub(super) fn count_blockers(statuses: &[&ValidatorStatus]) -> Vec<CountedBlocker> {
    let mut reporters = BTreeMap::<Blocker, BTreeSet<ValidatorIndex>>::new();
    for status in statuses {
        for &blocker in status.blockers.iter().take(MAX_BLOCKER_COUNT) {
            reporters.entry(blocker).or_default().insert(status.validator);
        }
    }
    let mut blockers = Vec::from_iter(reporters.into_iter().map(|(blocker, reporters)| {
        let (report_count, status_count) = (reporters.len(), statuses.len());
        let is_confirmed = 3 * report_count > status_count
            || blocker.validator.is_some_and(|it| reporters.contains(&it));
        CountedBlocker { blocker, report_count, status_count, is_confirmed }
    }));
    blockers.sort_by_key(|it| (!it.is_confirmed, it.blocker.reason, Reverse(it.report_count)));
    blockers
}

/// Returns the cause of the last abort of `status`, with the name of the member that it blames.
pub(super) fn describe_abort(status: &ValidatorStatus, committee: &Committee) -> Option<String> {
    let get_name = |index: ValidatorIndex| {
        let member = committee.get_validators().get(index.as_usize());
        member.map_or_else(|| format!("validator {index}"), |member| member.name.clone())
    };
    let name = status.aborted_sequencer.map(|index| format!(" ({})", get_name(index)));
    let sequencer = format!("the previous sequencer{}", name.unwrap_or_default());
    Some(match status.last_abort? {
        AbortCause::FaultReport(index) => format!("{} reported its own fault", get_name(index)),
        AbortCause::Complaints(cause) => match cause {
            ComplaintCause::SequencerSilent => format!("{sequencer} was silent"),
            ComplaintCause::NoProgress => format!("nothing committed under {sequencer}"),
            ComplaintCause::BatchDelayed => format!("{sequencer} delayed a batch"),
            ComplaintCause::ValidatorStalled(index) => {
                format!("{} was silent or lagged", get_name(index))
            }
            ComplaintCause::ValidatorFlagged(index) => {
                format!("evidence accused {}", get_name(index))
            }
            ComplaintCause::PlannedStop(index) => {
                format!("{} made a planned stop", get_name(index))
            }
            ComplaintCause::Governance => "a governance decision took effect".to_owned(),
        },
    })
}

impl fmt::Display for CountedBlocker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { blocker, report_count, status_count, .. } = self;
        write!(formatter, "{blocker} (reported by {report_count} of {status_count})")
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::status::{BlockerReason, Status};

    use super::*;

    /// Element `i` of `reports` has the validators that validator `i` observes. Returns those of
    /// the confirmed blockers.
    fn list_confirmed_validators(reports: &[&[u16]]) -> Vec<u16> {
        let statuses = Vec::from_iter((0..).zip(reports).map(|(index, observed)| {
            let blockers = observed.iter().map(|&it| Blocker {
                reason: BlockerReason::UnderObservation,
                validator: Some(ValidatorIndex(it)),
            });
            let status = Status { blockers: blockers.collect(), ..Default::default() };
            ValidatorStatus::decode_message(ValidatorIndex(index), &(&status).into()).unwrap()
        }));
        let blockers = count_blockers(&Vec::from_iter(&statuses));
        let confirmed = blockers.iter().take_while(|it| it.is_confirmed);
        confirmed.map(|it| it.blocker.validator.unwrap().0).collect()
    }

    /// K1053.
    #[test]
    fn a_validator_that_was_paused_does_not_confirm_blockers_of_its_peers() {
        assert_eq!(list_confirmed_validators(&[&[2], &[2], &[0, 1, 3], &[2]]), [2]);
    }

    #[test]
    fn a_repeated_blocker_counts_once() {
        assert_eq!(list_confirmed_validators(&[&[], &[], &[0, 0, 0], &[]]), [0; 0]);
    }

    #[test]
    fn a_validator_confirms_its_own_blocker_and_the_most_reported_one_is_first() {
        assert_eq!(list_confirmed_validators(&[&[0, 3], &[3], &[], &[]]), [3, 0]);
    }
}
