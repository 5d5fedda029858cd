//! S4, S5: the conditions on a seal beyond those that the kernel checks (S3).

use kiravale_types::{ChainState, LedgerMatch, Seal, Timestamp};

use super::sequencer_choice::choose_sequencer;
use crate::instance::Context;
use crate::policy::{BASE_EPOCH_DURATION, MAX_EPOCH_DURATION};

/// Returns whether to vote for `seal`, which satisfies S3, in a block on `parent` with `timestamp`.
pub(crate) fn is_seal_acceptable(
    Context { env, chain, .. }: &Context,
    parent: &ChainState,
    timestamp: Timestamp,
    seal: &Seal,
) -> bool {
    let committee = env.get_committee();
    // A validator that restarted or caught up does not know every recent head. An honest signer
    // names only committed ones, and a faulty one could name the true hash in any case.
    let is_on_chain = |body: &LedgerMatch| {
        chain.get_recent_head(body.height).is_none_or(|head| head == body.head)
    };
    is_min_duration_over(parent, timestamp)
        && seal.matches.iter().all(|statement| is_on_chain(&statement.body))
        && seal.sequencer == choose_sequencer(committee, parent, &seal.matches)
}

pub(super) fn is_min_duration_over(state: &ChainState, now: Timestamp) -> bool {
    let duration = state.abort_backoff.scale_duration(BASE_EPOCH_DURATION, MAX_EPOCH_DURATION, now);
    now.duration_since(state.epoch_started_at) >= duration
}
