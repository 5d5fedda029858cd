//! L4: who verifies a batch on receipt, and when the others stop waiting for their statements.

use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::environment::Environment;

impl Lanes {
    /// Starts or schedules the verification of a batch that has just arrived.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        if self.is_catching_up {
            return;
        }
        if self.is_leader(env) {
            self.verify_locally(env, id, true);
        } else if kiravale_types::prototype::SWITCHES.verifies_every_batch
            || is_designated_verifier(env, self.leader)
        {
            self.verify_locally(env, id, false);
        } else if self.lanes[id.owner.as_usize()].is_needed(id) {
            self.verification_deadlines.insert((self.compute_needed_deadline(env), *id));
        }
    }

    /// Verifies the batches whose statements are late.
    pub(super) fn start_due_verifications(&mut self, env: &mut Environment) {
        while let Some(&(deadline, id)) = self.verification_deadlines.first() {
            let is_unknown =
                self.get_slot(&id).is_some_and(|slot| slot.validity == Validity::Unknown);
            if is_unknown && (self.is_catching_up || !env.is_due(deadline)) {
                break;
            }
            self.verification_deadlines.pop_first();
            if is_unknown {
                env.count_branch("verification_statements_late");
                self.verify_locally(env, &id, true);
            }
        }
    }

    /// Returns when to verify a batch that a block needs. Waiting for statements trades latency for
    /// processor time. That pays while the processors are saturated, and it is free near the leader,
    /// where a vote is ready well before a quorum's.
    pub(super) fn compute_needed_deadline(&self, env: &Environment) -> Duration {
        let peers = &env.peers;
        let slack = self.leader.map_or(Duration::ZERO, |leader| {
            (peers.get_quorum_round_trip() / 2).saturating_sub(peers.get_round_trip(leader)) / 2
        });
        env.get_time() + slack + 4 * peers.get_queueing_margin()
    }

    fn verify_locally(&mut self, env: &mut Environment, id: &BatchId, is_urgent: bool) {
        if let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id) {
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

/// The verifiers are the healthy validators of the densest region, whose statements reach the others
/// at about the same time. Validators need not agree on them, because any f + 1 statements count.
/// The leader is the spare.
fn is_designated_verifier(env: &Environment, leader: Option<ValidatorIndex>) -> bool {
    let get_key =
        |validator: ValidatorIndex| (env.peers.get_verifier_round_trip_us(validator), validator);
    let own_key = get_key(env.config.own_index);
    let candidates = env.peers.get_healthy().difference(leader.into_iter().collect());
    let rank = candidates.iter().filter(|&peer| get_key(peer) < own_key).count();
    rank < env.get_committee().get_weak_quorum()
}
