//! L4: who verifies a batch on receipt, and when the others stop waiting for their statements.

use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::environment::Environment;

/// About what verifying a block's batches adds to a vote.
const VERIFICATION_DELAY: Duration = Duration::from_millis(5);
/// About twice the time that verifying a request takes.
const TIMEOUT_PER_REQUEST: Duration = Duration::from_micros(15);
const MAX_LOAD_TIMEOUT: Duration = Duration::from_millis(12);
/// Above this queueing margin the processors are saturated. Statements are then late because their
/// verifiers are busy, and more verifications make them later (`journal/latency-breakdown.md`).
const SATURATION_MARGIN: Duration = Duration::from_millis(25);

impl Lanes {
    /// Starts or schedules the verification of a batch that has just arrived.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        if self.is_catching_up {
            return;
        }
        let timeout = self.compute_statement_timeout(env);
        let lane = &mut self.lanes[id.owner.as_usize()];
        let is_needed = lane.is_needed(id);
        if let Some(slot) = lane.slots.get_mut(id).filter(|_| is_needed) {
            slot.needed_at = Some(env.get_time());
        }
        // Waiting for statements that will be late costs both the wait and the verification.
        let is_lane_late =
            lane.statement_lateness > timeout * 3 / 4 + VERIFICATION_DELAY && !is_saturated(env);
        if self.is_leader(env) {
            self.verify_locally(env, id, true);
        } else if self.is_designated_verifier || is_lane_late {
            self.verify_locally(env, id, is_needed);
        } else if is_needed {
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

    /// Returns how long a batch that a block needs waits for statements. Waiting trades latency for
    /// processor time. That pays for large blocks and while the processors are saturated, and it is
    /// free near the leader, where a vote is ready well before a quorum's.
    pub(super) fn compute_statement_timeout(&self, env: &Environment) -> Duration {
        let peers = &env.peers;
        let slack = self.leader.map_or(Duration::ZERO, |leader| {
            (peers.get_quorum_round_trip() / 2).saturating_sub(peers.get_round_trip(leader)) / 2
        });
        let load_timeout = TIMEOUT_PER_REQUEST * self.block_request_count as u32;
        // A1's timeout grows by eight margins. A view's is shorter, and the wait must not fail it.
        let saturated_factor = if self.is_optimistic { 8 } else { 4 };
        let margin_factor = if is_saturated(env) { saturated_factor } else { 2 };
        slack + load_timeout.min(MAX_LOAD_TIMEOUT) + margin_factor * peers.get_queueing_margin()
    }

    fn verify_locally(&mut self, env: &mut Environment, id: &BatchId, is_urgent: bool) {
        if let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id) {
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

fn is_saturated(env: &Environment) -> bool {
    env.peers.get_queueing_margin() > SATURATION_MARGIN
}

/// The verifiers are the healthy validators of the densest region, whose statements reach the others
/// at about the same time. Validators need not agree on them, because any f + 1 statements count.
/// The leader is the spare.
pub(super) fn is_designated_verifier(env: &Environment, leader: Option<ValidatorIndex>) -> bool {
    let get_key =
        |validator: ValidatorIndex| (env.peers.get_verifier_round_trip_us(validator), validator);
    let own_key = get_key(env.config.own_index);
    let candidates = env.peers.get_healthy().difference(leader.into_iter().collect());
    let rank = candidates.iter().filter(|&peer| get_key(peer) < own_key).count();
    rank < env.get_committee().get_weak_quorum()
}
