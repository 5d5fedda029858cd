//! Evidence that consists of votes.

use super::{Evidence, EvidenceError, Statement, require_offense};
use crate::{Signed, Vote};

/// Returns whether no honest validator signs both votes: they are for one epoch and round, and are
/// either of one kind with different digests, or finalize and nullify.
pub fn are_votes_conflicting(first: &Vote, second: &Vote) -> bool {
    first.get_slot() == second.get_slot()
        && (first.kind.get_excluded_kind() == Some(second.kind)
            || (first.kind.get_mark_kind() == second.kind.get_mark_kind()
                && first.digest != second.digest))
}

pub(super) fn verify_conflict(
    evidence: &Evidence,
    votes: &[Statement<Vote>; 2],
) -> Result<(), EvidenceError> {
    let is_conflict = are_votes_conflicting(&votes[0].body, &votes[1].body);
    require_offense(is_conflict, "an honest validator may sign both votes")?;
    votes.iter().try_for_each(|vote| evidence.verify_signature(vote))
}

impl<T> From<Signed<T>> for Statement<T> {
    fn from(Signed { body, signature, .. }: Signed<T>) -> Self {
        Self { body, signature }
    }
}
