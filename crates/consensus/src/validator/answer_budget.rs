//! Limits what one peer can make this validator send by asking for it.

use kiravale_types::{Committee, TokenBucket, ValidatorIndex};

use crate::environment::Environment;
use crate::policy::{ANSWER_BURST, ANSWER_BYTES_PER_S, ANSWER_UPLINK_FRACTION, MIN_ANSWER_BYTES};

pub(super) struct AnswerBudget(Vec<TokenBucket>);

impl AnswerBudget {
    pub fn new(committee: &Committee) -> Self {
        Self(vec![TokenBucket::new(0, ANSWER_BURST); committee.get_size()])
    }

    /// Charges `peer` for an answer of `byte_count`, and returns whether to send it.
    pub fn try_spend(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        byte_count: usize,
    ) -> bool {
        let cost = byte_count.max(MIN_ANSWER_BYTES);
        let total_rate = env.grants.uplink.get_rate() as f64 * ANSWER_UPLINK_FRACTION;
        let rate = total_rate as u64 / env.get_committee().get_fault_limit() as u64;
        let bucket = &mut self.0[peer.as_usize()];
        bucket.set_rate(rate.clamp(ANSWER_BYTES_PER_S[0], ANSWER_BYTES_PER_S[1]), env.get_time());
        let is_within_budget = bucket.try_take_tokens(cost, env.get_time());
        if !is_within_budget {
            env.count_branch("answer_budget_exceeded");
        }
        is_within_budget
    }
}
