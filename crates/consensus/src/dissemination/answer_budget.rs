//! Limits what one peer can make this validator send by asking for it.

use kiravale_types::{Committee, TokenBucket, ValidatorIndex};

use crate::dissemination::Environment;
use crate::policy::{
    ANSWER_BURST, ANSWER_UPLINK_FRACTION, MAX_ANSWER_BYTES_PER_S, MIN_ANSWER_BYTES,
};

pub(super) struct AnswerBudget {
    /// By peer. It limits the processor time.
    limits: Vec<TokenBucket>,
    /// By peer, the part of `total` that it gets whatever the others fetch.
    shares: Vec<TokenBucket>,
    total: TokenBucket,
}

impl AnswerBudget {
    pub fn new(committee: &Committee) -> Self {
        let bucket = TokenBucket::new(MAX_ANSWER_BYTES_PER_S, ANSWER_BURST);
        let buckets = vec![bucket.clone(); committee.get_size()];
        Self { limits: buckets.clone(), shares: buckets, total: bucket }
    }

    /// Charges `peer` for an answer of `byte_count`, and returns whether to send it.
    pub fn try_spend(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        byte_count: usize,
    ) -> bool {
        let (now, share) = (env.get_time(), &mut self.shares[peer.as_usize()]);
        let total_rate = (env.grants.uplink_rate as f64 * ANSWER_UPLINK_FRACTION) as u64;
        self.total.set_rate(total_rate, now);
        share.set_rate(total_rate / env.get_committee().get_fault_limit() as u64, now);
        let is_total_spare = self.total.get_ready_time() <= now;
        let is_within_budget = self.limits[peer.as_usize()]
            .try_take_tokens(byte_count.max(MIN_ANSWER_BYTES), now)
            && (share.try_take_tokens(byte_count, now) || is_total_spare);
        if is_within_budget {
            self.total.take_tokens(byte_count, now);
        } else {
            env.count_branch("answer_budget_exceeded");
        }
        is_within_budget
    }
}
