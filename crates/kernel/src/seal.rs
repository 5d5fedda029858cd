//! B8, S3: whether a seal is valid. Times are timestamps of blocks and statements, not of a clock.

use std::time::Duration;

use kiravale_types::governance::SetChange;
use kiravale_types::{
    Block, ChainState, Committee, EntryKind, Epoch, LedgerMatch, Seal, Signed, Timestamp,
    ValidatorIndex, ValidatorRecord, View, VrfInput,
};

use crate::BftProposal;
use crate::readiness::{Readiness, require_condition};

/// S3: the age up to which a Match is recent. It covers the clock errors of two validators (R5).
const MATCH_LIFETIME: Duration = Duration::from_secs(15);

/// B8: `block`, the block of `proposal`, must hold only a seal into optimistic mode or into the next
/// validator set. Building the block checks that set.
pub(crate) fn check_seal(
    committee: &Committee,
    parent: &ChainState,
    proposal: &BftProposal,
    block: &Block,
) -> Readiness<()> {
    // A lane could hold a Rejoin, which would be later than its validator's Match (S3).
    require_condition(block.inputs.tips.is_empty())?;
    let seed_proof = match proposal.decode_system_entry::<SetChange>(EntryKind::SetChange) {
        Ok(change) => change.seed_proof,
        Err(_) => {
            let Seal { matches, seed_proof, .. } = proposal.decode_system_entry(EntryKind::Seal)?;
            require_condition(
                are_matches_sufficient(committee, parent, block.header.timestamp, matches.iter())
                    && matches.iter().all(|statement| {
                        statement.body.height <= parent.header.height && committee.verify(statement)
                    }),
            )?;
            seed_proof
        }
    };
    let proposer = proposal.vote.signer;
    require_condition(committee.verify_vrf(proposer, &get_seed_input(parent), &seed_proof))
}

/// S3: returns whether `matches` holds, in order, an acceptable statement of every validator that
/// is not suspended (S6), and whether a quorum of them are Ready. A due set change comes first (B8).
pub fn are_matches_sufficient<'a>(
    committee: &Committee,
    parent: &ChainState,
    now: Timestamp,
    matches: impl Iterator<Item = &'a Signed<LedgerMatch>> + Clone,
) -> bool {
    let ready = matches.clone().filter(|statement| is_ready_acceptable(parent, &statement.body));
    matches.clone().map(|statement| statement.signer).eq(iter_unsuspended(parent))
        && !parent.registry.is_set_change_due()
        && matches.clone().all(|statement| is_match_acceptable(committee, parent, now, statement))
        && ready.count() >= committee.get_quorum()
}

/// Returns whether the statement is recent, and later than the epoch's start and than its signer's
/// last Rejoin and flag. No statement of a key that was convicted twice is acceptable.
pub fn is_match_acceptable(
    committee: &Committee,
    parent: &ChainState,
    now: Timestamp,
    Signed { body, signer, .. }: &Signed<LedgerMatch>,
) -> bool {
    let ValidatorRecord { rejoin, conduct, .. } = &parent.validators[signer.as_usize()];
    is_match_recent(body, parent.epoch, now)
        && body.height >= parent.epoch_start_height
        && rejoin.is_none_or(|rejoin| body.height >= rejoin.height)
        && conduct.flag.is_none_or(|flag| body.height >= flag.height)
        && !conduct.is_rotation_required()
        && body.round_trips_ms.len() == committee.get_size()
}

/// A Ready counts only if its signer knew every flag, because it vouches for their ranges (S2).
pub fn is_ready_acceptable(parent: &ChainState, statement: &LedgerMatch) -> bool {
    statement.is_ready && parent.iter_flags().all(|flag| statement.height >= flag.height)
}

/// Returns whether `statement` is of `epoch`, and within the Match lifetime of `now`.
pub fn is_match_recent(statement: &LedgerMatch, epoch: Epoch, now: Timestamp) -> bool {
    statement.epoch == epoch
        && Duration::from_millis(now.0.abs_diff(statement.checked_at.0)) <= MATCH_LIFETIME
}

/// S6: iterates over the validators that the return to optimistic mode depends on.
pub fn iter_unsuspended(
    state: &ChainState,
) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
    let suspended = state.registry.get_suspended();
    let validators = (0..state.validators.len() as u16).map(ValidatorIndex);
    validators.filter(move |&validator| !suspended.contains(validator))
}

/// C8: the proposer of a seal cannot grind the seed, because the input is fixed.
pub fn get_seed_input(parent: &ChainState) -> VrfInput {
    VrfInput { epoch: parent.epoch, view: View(0), seed: parent.seed }
}
