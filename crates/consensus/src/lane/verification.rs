//! L4: who verifies a batch on receipt, and when the others stop waiting for their statements.

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::environment::Environment;
use crate::flow::Job;
use crate::policy::{IDLE_BACKLOG, SATURATED_WAIT_GAIN, STATEMENT_WAIT_GAIN};

impl Lanes {
    /// Starts or schedules the verification of a batch that has just arrived.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        if self.is_catching_up {
            return;
        }
        let is_needed = self.lanes[id.owner.as_usize()].is_needed(id);
        if self.is_leader(env) || self.is_designated_verifier || !needs_statements(env) {
            self.verify_locally(env, id, is_needed || self.is_leader(env));
        } else if is_needed {
            self.mark_needed(env, id);
        }
    }

    /// Records that a proposal needs a held batch, which limits the wait for statements about it.
    pub(super) fn mark_needed(&mut self, env: &Environment, id: &BatchId) {
        let Some(slot) = self.lanes[id.owner.as_usize()].slots.get_mut(id) else { return };
        if slot.needed_at.replace(env.get_time()).is_none() && slot.validity == Validity::Unknown {
            let timeout = STATEMENT_WAIT_GAIN * env.get_congestion()
                + SATURATED_WAIT_GAIN * env.get_saturation();
            self.verification_deadlines.insert((env.get_time() + timeout, *id));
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

    fn verify_locally(&mut self, env: &mut Environment, id: &BatchId, is_urgent: bool) {
        if let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id) {
            env.backlog.start_job(Job::Verification(*id), env.get_time());
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

/// Statements save processor time and cost latency and bytes, so only a loaded validator uses them.
pub(crate) fn needs_statements(env: &Environment) -> bool {
    env.grants.processor.backlog + env.get_congestion() > IDLE_BACKLOG
        || !env.get_saturation().is_zero()
}

/// The verifiers are the healthy validators of the densest region, whose statements reach the others
/// at about the same time. Validators need not agree on them, because any f + 1 statements count.
/// The leader is the spare, and the owners of busy lanes come last.
pub(super) fn is_designated_verifier(env: &Environment, leader: Option<ValidatorIndex>) -> bool {
    let get_key = |peer, round_trip_us| (env.grants.is_lane_busy(peer), round_trip_us, peer);
    let own_key = get_key(env.config.own_index, env.timing.verifier_round_trip.as_micros() as u32);
    let candidates = env.peers.get_healthy().difference(leader.into_iter().collect());
    let is_nearer = |&peer: &ValidatorIndex| {
        env.peers
            .get_heartbeat(peer)
            .is_some_and(|it| get_key(peer, it.verifier_round_trip_us) < own_key)
    };
    candidates.iter().filter(is_nearer).count() < env.get_committee().get_weak_quorum()
}
