//! Lists the unmet conditions of S1 to S4, for operators and for this validator's Ready.

use kiravale_kernel::seal::{is_match_acceptable, is_ready_acceptable};
use kiravale_types::ValidatorIndex;
use kiravale_types::status::{Blocker, BlockerReason};

use super::seal::is_min_duration_over;
use super::{SwitchPolicy, get_reread_causes, iter_unsuspended};
use crate::dissemination::Environment;
use crate::instance::Context;

impl SwitchPolicy {
    /// S2: returns what, besides its observation window, prevents a Ready because of `validator`.
    pub(super) fn find_objection(&self, validator: ValidatorIndex) -> Option<BlockerReason> {
        if self.suspicions.is_damaged(validator) {
            Some(BlockerReason::Damaged)
        } else if self.accused.contains(validator) {
            Some(BlockerReason::EvidencePending)
        } else {
            self.suspicions.get_required_range(validator).map(|_| BlockerReason::RangeUnserved)
        }
    }
}

/// Returns the first unmet condition of each validator, and those of the whole ledger. Missing
/// statements are listed only if nothing else explains them.
pub(crate) fn list_blockers(context: &Context) -> Vec<Blocker> {
    let Context { env, chain, switch_policy, .. } = context;
    let committed = chain.get_committed();
    let validators = iter_unsuspended(committed);
    let mut blockers: Vec<_> = (validators.clone())
        .filter_map(|validator| {
            let reason = find_validator_reason(context, validator)?;
            Some(Blocker { reason, validator: Some(validator) })
        })
        .collect();
    if !is_min_duration_over(committed, env.now.wall) {
        blockers.push(Blocker { reason: BlockerReason::MinimumDuration, validator: None });
    }
    if blockers.is_empty() {
        let get_match = |validator: ValidatorIndex| {
            let statement = switch_policy.confirmed[validator.as_usize()].as_ref();
            statement
                .filter(|it| is_match_acceptable(env.get_committee(), committed, env.now.wall, it))
        };
        let missing = validators.clone().filter(|&validator| get_match(validator).is_none());
        let reason = BlockerReason::MatchMissing;
        blockers.extend(missing.map(|validator| Blocker { reason, validator: Some(validator) }));
        let ready =
            validators.filter_map(get_match).filter(|it| is_ready_acceptable(committed, &it.body));
        if ready.count() < env.get_committee().get_quorum() {
            blockers.push(Blocker { reason: BlockerReason::TooFewReady, validator: None });
        }
    }
    blockers.sort_unstable();
    blockers
}

fn find_validator_reason(context: &Context, validator: ValidatorIndex) -> Option<BlockerReason> {
    let Context { env, chain, switch_policy, .. } = context;
    let committed = chain.get_committed();
    if committed.validators[validator.as_usize()].conduct.is_rotation_required() {
        return Some(BlockerReason::RotationRequired);
    }
    let own_reason = (validator == env.config.own_index).then(|| find_own_reason(context));
    let is_observed =
        || !switch_policy.observation.get_remaining(env, committed, validator).is_zero();
    (own_reason.flatten())
        .or_else(|| is_unavailable(env, validator).then_some(BlockerReason::Unavailable))
        .or_else(|| switch_policy.find_objection(validator))
        .or_else(|| is_observed().then_some(BlockerReason::UnderObservation))
}

fn find_own_reason(
    Context { env, chain, voter, switch_policy, .. }: &Context,
) -> Option<BlockerReason> {
    let own_ledger = &switch_policy.own_ledger;
    let causes = get_reread_causes(own_ledger, env, chain, voter);
    let conditions = [
        (env.config.parameters.pin_bft_mode, BlockerReason::BftModePinned),
        (!voter.is_enabled(), BlockerReason::Unavailable),
        (own_ledger.is_damaged(), BlockerReason::Damaged),
        (own_ledger.has_check_failed(), BlockerReason::CheckFailed),
        (own_ledger.is_reread_required(causes), BlockerReason::Rereading),
    ];
    conditions.into_iter().find_map(|(is_true, reason)| is_true.then_some(reason))
}

fn is_unavailable(env: &Environment, validator: ValidatorIndex) -> bool {
    !env.peers.get_healthy().contains(validator)
}
