//! L4: who verifies a batch on receipt. The others wait for their statements or votes.

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::dissemination::Environment;
use crate::dissemination::flow::Job;
use crate::policy::{IDLE_BACKLOG, MAX_OVERDUE_SIGNATURE_COUNT};

impl Lanes {
    /// Returns whether peers rely on this validator's statements.
    pub(super) fn is_expected_verifier(&self, env: &Environment) -> bool {
        self.is_leader(env) || env.get_time() < self.designated_until
    }

    /// Verifies a held batch, unless this validator relies on others for that.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        let is_verifier = self.is_expected_verifier(env) || !needs_statements(env);
        if is_verifier && !self.is_catching_up {
            let is_needed = self.lanes[id.owner.as_usize()].is_needed(id);
            self.verify_locally(env, id, is_needed || self.is_leader(env));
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

    /// Verifies the batches whose statements are late, a few at a time. The driver cannot cancel a
    /// job, and statements may still arrive for a batch that waits here.
    pub(super) fn verify_overdue_batches(&mut self, env: &mut Environment) {
        while let Some(id) = self.overdue_batches.pop_front_if(|_| {
            self.overdue_jobs.values().sum::<usize>() < MAX_OVERDUE_SIGNATURE_COUNT
        }) {
            let slot = self.get_slot(&id).filter(|slot| slot.validity == Validity::Unknown);
            if let Some(batch) = slot.and_then(|slot| slot.batch.as_ref()) {
                self.overdue_jobs.insert(id, batch.get_requests().len());
                self.verify_locally(env, &id, true);
            }
        }
    }

    /// An id has at most one job, even if its batch is evicted and stored again, because `stale_jobs`
    /// discards one result per id (G4).
    fn verify_locally(&mut self, env: &mut Environment, id: &BatchId, is_urgent: bool) {
        if !self.stale_jobs.contains(id)
            && let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id)
            && env.backlog.iter_verifications().all(|running| running != *id)
        {
            env.backlog.start_job(Job::Verification(*id), env.get_time());
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

/// Statements save processor time and cost latency and bytes, so only a loaded validator uses them.
pub(crate) fn needs_statements(env: &Environment) -> bool {
    let backlog = env.backlog.mean.max(env.backlog.get_verification_backlog(env.get_time()));
    backlog + 2 * env.get_congestion() > IDLE_BACKLOG
}

/// The verifiers are the healthy validators of the densest region, whose statements reach the others
/// at about the same time. The leader is the spare, and the owners of dominant lanes come last. Each
/// validator reports its own key, because local keys could leave fewer than f + 1 verifiers.
pub(super) fn is_designated_verifier(env: &Environment, leader: Option<ValidatorIndex>) -> bool {
    let round_trip_us = env.timing.verifier_round_trip.as_micros() as u32;
    let own_key = (env.grants.is_own_lane_dominant, round_trip_us, env.config.own_index);
    let candidates = env.peers.get_healthy().difference(leader.into_iter().collect());
    let is_nearer = |&peer: &ValidatorIndex| {
        env.peers
            .get_heartbeat(peer)
            .is_some_and(|it| (it.flow.is_lane_dominant, it.verifier_round_trip_us, peer) < own_key)
    };
    candidates.iter().filter(is_nearer).count() < env.get_committee().get_weak_quorum()
}
