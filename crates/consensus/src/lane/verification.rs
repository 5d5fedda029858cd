//! L4: who verifies a batch on receipt, and when the others stop waiting for their statements.

use std::collections::BTreeSet;
use std::time::Duration;

use kiravale_types::{Batch, BatchId};

use crate::environment::Environment;

/// Verifiers beyond f + 1, so that a stalled link rarely forces local verification.
const SPARE_VERIFIER_COUNT: usize = 2;
/// A validator verifies one signature per interval without waiting for statements. In calm hours
/// that is every signature.
const UNSHARED_SIGNATURE_INTERVAL: Duration = Duration::from_millis(1);
/// How far such verification may run ahead of that rate.
const UNSHARED_BURST: Duration = Duration::from_millis(64);

#[derive(Default)]
pub(super) struct VerificationSchedule {
    /// When to verify a batch locally if its validity is still unknown.
    pub deadlines: BTreeSet<(Duration, BatchId)>,
    /// When the verification that did not wait is back within its rate.
    unshared_until: Duration,
}

impl VerificationSchedule {
    /// Shortens the wait for the statements on `batch`, which a block needs.
    pub fn expedite_batch(&mut self, env: &Environment, batch: &Batch) {
        let now = env.get_time();
        let cost = UNSHARED_SIGNATURE_INTERVAL * (1 + batch.get_requests().len() as u32);
        let unshared_until = self.unshared_until.max(now) + cost;
        let delay = if unshared_until <= now + UNSHARED_BURST {
            self.unshared_until = unshared_until;
            Duration::ZERO
        } else {
            env.peers.get_pacing_interval()
        };
        self.deadlines.insert((now + delay, *batch.get_id()));
    }
}

/// The verifiers are the healthy validators nearest to the sequencer, so their statements arrive
/// about when its proposal does. Validators need not agree on them, because any f + 1 statements
/// count.
pub(super) fn is_designated_verifier(env: &Environment) -> bool {
    let get_key = |validator| (env.peers.get_sequencer_round_trip_us(validator), validator);
    let own_key = get_key(env.config.own_index);
    let rank = env.peers.get_healthy().iter().filter(|&peer| get_key(peer) < own_key).count();
    rank < env.get_committee().get_weak_quorum() + SPARE_VERIFIER_COUNT
}
