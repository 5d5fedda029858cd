//! L4: who verifies a batch on receipt. The others wait for their statements or votes.

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::environment::Environment;
use crate::flow::Job;
use crate::policy::IDLE_BACKLOG;

impl Lanes {
    /// Verifies a held batch, unless this validator relies on others for that.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        let is_leader = self.is_leader(env);
        let is_verifier = is_leader || self.is_designated_verifier || !needs_statements(env);
        if is_verifier && !self.is_catching_up {
            let is_needed = self.lanes[id.owner.as_usize()].is_needed(id);
            self.verify_locally(env, id, is_needed || is_leader);
        }
    }

    /// Records that a proposal needs a held batch. This validator may have become a verifier since
    /// the batch arrived.
    pub(super) fn mark_needed(&mut self, env: &mut Environment, id: &BatchId) {
        let Some(slot) = self.lanes[id.owner.as_usize()].slots.get_mut(id) else { return };
        slot.needed_at = Some(env.get_time());
        if slot.validity == Validity::Unknown {
            self.handle_unverified_batch(env, id);
        }
    }

    pub(super) fn verify_locally(&mut self, env: &mut Environment, id: &BatchId, is_urgent: bool) {
        if let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id) {
            env.backlog.start_job(Job::Verification(*id), env.get_time());
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

/// Statements save processor time and cost latency and bytes, so only a loaded validator uses them.
pub(crate) fn needs_statements(env: &Environment) -> bool {
    env.grants.processor.backlog + 2 * env.get_congestion() > IDLE_BACKLOG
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
