//! B5: the order of leaders.

use std::cmp::Reverse;

use kiravale_types::{
    ChainState, Committee, Digest, Epoch, Timestamp, ValidatorIndex, ValidatorSet, View,
};

use crate::policy::{BASE_SKIP_DURATION, MAX_SKIP_DURATION};

use super::TermLength;

/// Returns the permutation through which the terms of `epoch` rotate, before any is skipped.
pub fn get_leader_order(committee: &Committee, epoch: Epoch) -> Vec<ValidatorIndex> {
    let mut order: Vec<_> = committee.iter_validators().collect();
    order.sort_by_cached_key(|validator| {
        Digest::hash_value(
            "kiravale/leader-order/v1",
            &(committee.get_ledger_id(), epoch, validator),
        )
    });
    order
}

pub(super) struct LeaderSchedule {
    order: Vec<ValidatorIndex>,
    max_skipped_count: usize,
    terms: TermLength,
}

impl LeaderSchedule {
    pub fn new(committee: &Committee, epoch: Epoch, terms: TermLength) -> Self {
        Self {
            order: get_leader_order(committee, epoch),
            max_skipped_count: committee.get_fault_limit(),
            terms,
        }
    }

    /// Returns the leader of `view`. `parent` is the state that its proposal extends, on which
    /// all validators agree even if they have finalized different prefixes.
    pub fn get_leader(&self, parent: &ChainState, view: View) -> ValidatorIndex {
        let now = parent.header.timestamp;
        let suspended = parent.registry.get_suspended();
        let mut skip_ends: Vec<_> = (self.order.iter())
            .filter_map(|&validator| {
                let record = &parent.validators[validator.as_usize()];
                if record.conduct.flag.is_some() || suspended.contains(validator) {
                    return Some((Reverse(Timestamp(u64::MAX)), validator));
                }
                let backoff = record.leader_backoff;
                let duration = backoff.scale_duration(BASE_SKIP_DURATION, MAX_SKIP_DURATION, now);
                let end = backoff.get_raised_at().saturating_add(duration);
                (backoff.get_level(now) > 0 && now < end).then_some((Reverse(end), validator))
            })
            .collect();
        skip_ends.sort_unstable();
        let skipped =
            skip_ends.iter().take(self.max_skipped_count).map(|&(_, validator)| validator);
        let skipped: ValidatorSet = skipped.collect();
        let leaders: Vec<_> =
            self.order.iter().filter(|&&leader| !skipped.contains(leader)).collect();
        *leaders[(self.terms.get_term(view) % leaders.len() as u64) as usize]
    }
}
