//! Limits what one peer can make this validator send by asking for it.

use std::time::Duration;

use kiravale_types::{Committee, ValidatorIndex};

/// Above the whole ledger's peak rate, which a peer may need to repair its lanes.
const BYTES_PER_SECOND: f64 = (32 << 20) as f64;
const MAX_BURST: Duration = Duration::from_secs(1);
/// The least that an answer costs, for its processing.
const MIN_ANSWER_BYTES: usize = 4096;

/// Per peer, the time at which its past answers are paid for.
pub(super) struct AnswerBudget(Vec<Duration>);

impl AnswerBudget {
    pub fn new(committee: &Committee) -> Self {
        Self(vec![Duration::ZERO; committee.get_size()])
    }

    /// Charges `peer` for an answer of `byte_count`, and returns whether to send it.
    pub fn try_spend(&mut self, peer: ValidatorIndex, byte_count: usize, now: Duration) -> bool {
        let paid_at = &mut self.0[peer.as_usize()];
        let is_affordable = *paid_at < now + MAX_BURST;
        if is_affordable {
            let cost =
                Duration::from_secs_f64(byte_count.max(MIN_ANSWER_BYTES) as f64 / BYTES_PER_SECOND);
            *paid_at = (*paid_at).max(now) + cost;
        }
        is_affordable
    }
}
