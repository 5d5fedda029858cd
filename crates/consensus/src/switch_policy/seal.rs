//! B8, S3, S4: whether a seal is valid.

use std::time::Duration;

use kiravale_types::{
    ChainState, Committee, Epoch, LedgerMatch, Seal, Signed, Timestamp, ValidatorIndex,
    ValidatorRecord,
};

use super::sequencer_choice::choose_sequencer;
use super::{get_seed_input, iter_unsuspended};
use crate::instance::Context;

/// S3: the age up to which a Match is recent. It covers the clock errors of two validators (R5).
const MATCH_LIFETIME: Duration = Duration::from_secs(15);
/// S4: the minimum duration of a BFT epoch, doubled by each recent abort.
const BASE_EPOCH_DURATION: Duration = Duration::from_millis(500);
const MAX_EPOCH_DURATION: Duration = Duration::from_secs(60);

/// Returns whether `seal` may be the only entry of a block on `parent` with `timestamp`.
pub(crate) fn is_seal_valid(
    Context { env, chain, .. }: &Context,
    parent: &ChainState,
    timestamp: Timestamp,
    seal: &Seal,
    proposer: ValidatorIndex,
) -> bool {
    let committee = env.get_committee();
    // A validator that restarted or caught up does not know every recent head. An honest signer
    // names only committed ones, and a faulty one could name the true hash in any case.
    let is_on_chain = |body: &LedgerMatch| {
        body.height <= parent.header.height
            && chain.get_recent_head(body.height).is_none_or(|head| head == body.head)
    };
    is_min_duration_over(parent, timestamp)
        && are_matches_sufficient(committee, parent, timestamp, seal.matches.iter())
        && seal
            .matches
            .iter()
            .all(|statement| is_on_chain(&statement.body) && committee.verify(statement))
        && seal.sequencer == choose_sequencer(committee, parent, &seal.matches)
        && committee.verify_vrf(proposer, &get_seed_input(parent), &seal.seed_proof)
}

pub(super) fn is_min_duration_over(state: &ChainState, now: Timestamp) -> bool {
    let duration = state.abort_backoff.scale_duration(BASE_EPOCH_DURATION, MAX_EPOCH_DURATION, now);
    now.duration_since(state.epoch_started_at) >= duration
}

/// S3: returns whether `matches` holds, in order, an acceptable statement of every validator that
/// is not suspended (S6), and whether a quorum of them are Ready. A due set change comes first (B8).
pub(super) fn are_matches_sufficient<'a>(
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
pub(super) fn is_match_acceptable(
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
pub(super) fn is_ready_acceptable(parent: &ChainState, statement: &LedgerMatch) -> bool {
    statement.is_ready && parent.iter_flags().all(|flag| statement.height >= flag.height)
}

pub(super) fn is_match_recent(statement: &LedgerMatch, epoch: Epoch, now: Timestamp) -> bool {
    statement.epoch == epoch
        && Duration::from_millis(now.0.abs_diff(statement.checked_at.0)) <= MATCH_LIFETIME
}
