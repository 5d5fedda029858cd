//! L4: who verifies a batch on receipt. The others wait for their statements or votes.

use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex};

use super::Lanes;
use super::slots::Validity;
use crate::Action;
use crate::dissemination::Environment;
use crate::dissemination::flow::Job;
use crate::dissemination::peers::select_lowest;
use crate::policy::{IDLE_BACKLOG, MAX_OVERDUE_SIGNATURE_COUNT, QUIET_BYTES_PER_S};

/// Two validators' estimates of one link's delay differ by less than this.
const VERIFIER_DISTANCE_MARGIN: Duration = Duration::from_millis(3);

/// Peers report their round trips in whole milliseconds.
const DELAY_RESOLUTION: Duration = Duration::from_millis(1);

/// What a validator does with a batch while all n validators vote.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum VerificationRole {
    /// It is as near to the sequencer as the nearest f + 1, and verifies.
    Verifier,
    /// It relies on their votes, which follow the proposal closely.
    Dependent,
}

impl Lanes {
    /// Runs once per heartbeat.
    pub fn update_verification_role(&mut self, env: &Environment) {
        let mut reports =
            env.peers.get_alive().iter().filter_map(|it| env.peers.get_flow_report(it));
        let owes_statements =
            self.is_expected_verifier(env) && reports.any(|report| report.needs_statements);
        self.verification_role = choose_verification_role(env, env.slack.leader)
            .map(|role| if owes_statements { VerificationRole::Verifier } else { role });
    }

    /// Statements save processor time and cost latency and bytes, so only a loaded validator uses them.
    pub fn needs_statements(&self, env: &Environment) -> bool {
        self.get_verification_role(env).is_none() && is_saturated(env)
    }

    fn get_verification_role(&self, env: &Environment) -> Option<VerificationRole> {
        self.verification_role.filter(|_| env.get_time() < self.votes_expected_until)
    }

    /// Returns whether peers rely on this validator's statements.
    pub(super) fn is_expected_verifier(&self, env: &Environment) -> bool {
        self.is_leader(env) || env.get_time() < self.designated_until
    }

    /// Verifies a held batch, unless this validator relies on others for that.
    pub(super) fn handle_unverified_batch(&mut self, env: &mut Environment, id: &BatchId) {
        let is_verifier = match self.get_verification_role(env) {
            Some(role) => role == VerificationRole::Verifier,
            None => self.is_expected_verifier(env) || !is_saturated(env),
        };
        if is_verifier && !self.is_catching_up {
            let is_needed = self.lanes[id.owner.as_usize()].is_needed(id);
            let is_urgent = is_needed || self.is_leader(env);
            if is_urgent || env.grants.get_total_rate() >= QUIET_BYTES_PER_S {
                self.verify_at = Duration::ZERO;
                self.verify_locally(env, id, is_urgent);
            } else {
                self.paced_batches.push(*id);
            }
        }
    }

    /// F8: a few signatures cost nearly as much as dozens, so at low load they wait for a pacing interval.
    pub(super) fn verify_paced_batches(&mut self, env: &mut Environment) {
        if !self.paced_batches.is_empty() && env.is_due(self.verify_at) {
            self.verify_at = env.get_time() + env.timing.pacing_interval * 5 / 4;
            for id in std::mem::take(&mut self.paced_batches) {
                self.verify_locally(env, &id, false);
            }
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

    pub(super) fn queue_overdue_batch(&mut self, id: BatchId) {
        let batch = self.get_slot(&id).and_then(|slot| slot.batch.as_ref());
        self.overdue_batches.push_batch(id, batch.map_or(0, |batch| batch.get_requests().len()));
    }

    /// Verifies the batches whose statements are late, a few at a time. The driver cannot cancel a
    /// job, and statements may still arrive for a batch that waits here.
    pub(super) fn verify_overdue_batches(&mut self, env: &mut Environment) {
        while self.overdue_jobs.values().sum::<usize>() < MAX_OVERDUE_SIGNATURE_COUNT
            && let Some(id) = self.overdue_batches.pop_batch()
        {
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
            env.count_branch("batch_verified");
            env.push_action(Action::VerifyBatch { batch, is_urgent });
        }
    }
}

/// A dependent is farther from `sequencer` than the verifiers by a margin, so no two validators wait for
/// each other. No validator has a role if all are about equally far.
fn choose_verification_role(
    env: &Environment,
    sequencer: ValidatorIndex,
) -> Option<VerificationRole> {
    let (peers, own_index) = (&env.peers, env.config.own_index);
    let get_distance = |validator| peers.get_link_delay(sequencer, validator);
    let validators = env.get_committee().iter_validators();
    let weak_quorum = env.get_committee().get_weak_quorum();
    let radius = select_lowest(validators.clone().map(get_distance), weak_quorum)?
        + VERIFIER_DISTANCE_MARGIN;
    let verifiers = validators.clone().filter(|&it| get_distance(it) <= radius);
    if get_distance(own_index) <= radius {
        return (verifiers.count() < validators.count()).then_some(VerificationRole::Verifier);
    }
    let arrivals = verifiers.map(|it| get_distance(it) + peers.get_link_delay(it, own_index));
    // A dependent waits for the slowest verifier, so only short processors justify more than its slack.
    let tolerance = env.slack.get_slack(peers, sequencer, own_index)
        + DELAY_RESOLUTION
        + 4 * env.get_congestion().saturating_sub(IDLE_BACKLOG / 4);
    (select_lowest(arrivals, weak_quorum)? <= get_distance(own_index) + tolerance)
        .then_some(VerificationRole::Dependent)
}

pub(super) fn is_saturated(env: &Environment) -> bool {
    let backlog = env.backlog.mean.max(env.backlog.get_verification_backlog(env.get_time()));
    // A few signatures cost less than the packets of their statements.
    let congestion =
        env.get_congestion() * u32::from(env.grants.get_total_rate() >= QUIET_BYTES_PER_S);
    backlog + 2 * congestion > IDLE_BACKLOG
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
