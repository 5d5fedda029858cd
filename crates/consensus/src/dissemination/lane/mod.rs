//! Lanes: the uncommitted batches of every validator, who holds them, and whether they are valid.
//!
//! - A batch arrives: log it, announce it, and verify it if this validator is designated (L4).
//! - An announcement arrives: count the holder and the verifier, and fetch a missing batch (L3).
//! - Neither f + 1 statements nor f + 1 votes show its validity in time: verify locally (L4).
//! - A block commits: drop the batches at or below its cut.

mod announcement_budget;
mod announcer;
mod fetching;
mod ordering;
mod overdue_queue;
mod own_lane;
mod reannouncement;
mod send_window;
mod set_change;
mod slots;
mod verification;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kiravale_types::{
    Batch, BatchId, ChainState, Cut, Digest, Incarnation, Position, ValidatorIndex, ValidatorSet,
};

use self::announcer::Announcer;
use self::overdue_queue::OverdueQueue;
pub(crate) use self::own_lane::OwnLane;
use self::slots::{Lane, Slot, Validity};
use self::verification::{VerificationRole, is_designated_verifier, is_saturated};
use crate::dissemination::Environment;
use crate::policy::{
    AVAILABLE_ONLY_DURATION, QUEUED_BATCH_TIMEOUT, REANNOUNCE_INTERVAL, VERIFIER_OVERLAP,
};
use crate::recent_cache::RecentCache;
use crate::{Config, FetchItem, Record};

const RECENT_BATCH_BYTES: usize = 48 << 20;
/// The weight of a cached batch beyond its bytes.
const BATCH_OVERHEAD_BYTES: usize = 4096;

pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    committed_cut: Cut,
    recent: RecentCache<BatchId, Batch>,
    /// When a block last committed.
    cut_advanced_at: Duration,
    announcer: Announcer,
    /// The stored batches, each with the time by which it should be valid and in a block.
    arrivals: VecDeque<(Duration, BatchId)>,
    reannounce_at: Duration,
    /// The batches that wait to be verified together, at `verify_at` or for a proposal.
    paced_batches: Vec<BatchId>,
    verify_at: Duration,
    /// The batches whose statements are late.
    overdue_batches: OverdueQueue,
    /// The request count of each of those that the driver is verifying.
    overdue_jobs: BTreeMap<BatchId, usize>,
    /// The running verifications whose ids are of an earlier set, and name another key in this one.
    stale_jobs: BTreeSet<BatchId>,
    /// A batch is announced to these alone, because the votes for a block show who holds its batches.
    proposers: ValidatorSet,
    /// The sequencer or leader verifies and fetches every batch at once, because all others wait
    /// for it.
    leader: Option<ValidatorIndex>,
    /// Until this time this validator is a designated verifier.
    designated_until: Duration,
    /// It applies until `votes_expected_until`.
    verification_role: Option<VerificationRole>,
    /// O4: until this time, blocks are expected to bring the accept votes of all validators.
    pub votes_expected_until: Duration,
    /// F6: the validators that have voted for the recent blocks. A quorum needs none of the others.
    active_voters: ValidatorSet,
    /// F6: the lanes that reach no quorum of active voters without fetches.
    late_lanes: ValidatorSet,
    /// F6: until this time a leader orders only available batches.
    available_only_until: Duration,
    /// While this validator is far behind, most batches commit before it needs them.
    is_catching_up: bool,
}

/// Returns the most uncommitted batch bytes of a lane (L5).
pub(crate) fn get_window_bytes(config: &Config) -> usize {
    2 * config.lane_quota_bytes
}

impl Lanes {
    pub fn new(config: &Config, committed_cut: Cut) -> Self {
        Self {
            lanes: config.committee.iter_validators().map(|_| Lane::new(config)).collect(),
            committed_cut,
            recent: RecentCache::new(RECENT_BATCH_BYTES),
            cut_advanced_at: Duration::ZERO,
            announcer: Announcer::new(config),
            arrivals: VecDeque::new(),
            reannounce_at: Duration::ZERO,
            paced_batches: Vec::new(),
            verify_at: Duration::ZERO,
            overdue_batches: OverdueQueue::default(),
            overdue_jobs: BTreeMap::new(),
            stale_jobs: BTreeSet::new(),
            proposers: ValidatorSet::default(),
            leader: None,
            designated_until: Duration::ZERO,
            verification_role: None,
            votes_expected_until: Duration::ZERO,
            active_voters: ValidatorSet::default(),
            late_lanes: ValidatorSet::default(),
            available_only_until: Duration::ZERO,
            is_catching_up: false,
        }
    }

    pub fn set_role(
        &mut self,
        env: &mut Environment,
        (leader, proposers): (ValidatorIndex, ValidatorSet),
        is_catching_up: bool,
    ) {
        let leader = Some(leader);
        (self.leader, env.fetcher.selector.leader) = (leader, leader);
        if is_designated_verifier(env, leader) {
            self.designated_until = env.get_time() + VERIFIER_OVERLAP;
        }
        let previous = std::mem::replace(&mut self.proposers, proposers);
        self.announce_held(env, proposers.difference(previous), Duration::ZERO);
        self.is_catching_up = is_catching_up;
    }

    /// Sets how many holders make a batch available: q in optimistic mode, and m with header votes (C3).
    pub fn set_holder_threshold(&mut self, threshold: usize) {
        self.lanes.iter_mut().for_each(|lane| lane.set_holder_threshold(threshold));
    }

    /// F6: after a missed deadline, a leader orders only available batches for a while.
    pub fn handle_missed_deadline(&mut self, env: &Environment) {
        self.available_only_until = env.get_time() + AVAILABLE_ONLY_DURATION;
    }

    /// Takes a batch from the vote log.
    pub fn restore_batch(&mut self, env: &mut Environment, batch: Batch) {
        let id = *batch.get_id();
        if self.store(env, batch) {
            self.lanes[id.owner.as_usize()].slots.entry(id).or_default().is_restored = true;
        }
    }

    /// Takes a batch that this validator signed, whose requests it verified at admission.
    pub fn insert_own_batch(&mut self, env: &mut Environment, batch: Batch) {
        env.grants.record_received_batch(&batch);
        let id = *batch.get_id();
        if self.store(env, batch.clone()) {
            self.lanes[id.owner.as_usize()].slots.entry(id).or_default().is_own = true;
        }
        self.handle_verified(env, &id, true);
        env.log(Record::Batch(batch));
    }

    pub fn handle_verified(&mut self, env: &mut Environment, id: &BatchId, is_valid: bool) {
        self.overdue_jobs.remove(id);
        // The statement of any other validator would arrive after the f + 1 that its peers need,
        // unless the verifiers are saturated.
        let is_statement_useful =
            self.is_expected_verifier(env) || id.owner == env.config.own_index || is_saturated(env);
        let lane = self.lanes.get_mut(id.owner.as_usize());
        let is_held = lane.is_some_and(|lane| lane.set_verified(env, id, is_valid));
        if is_held && is_valid && is_statement_useful {
            self.announcer.add_statement(*id);
        }
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&Batch> {
        self.get_slot(id).and_then(|slot| slot.batch.as_ref()).or_else(|| self.recent.get(id))
    }

    /// T2: iterates over the other held batches with the owner and sequence number of `id`.
    pub fn iter_conflicting_batches(&self, id: &BatchId) -> impl Iterator<Item = &Batch> {
        let first = BatchId { digest: Digest::ZERO, ..*id };
        let is_in_slot = move |other: &BatchId| BatchId { digest: Digest::ZERO, ..*other } == first;
        let lane = self.lanes.get(id.owner.as_usize());
        let slots = lane.into_iter().flat_map(move |lane| lane.slots.range(first..));
        let held = slots.take_while(move |(other, _)| is_in_slot(other));
        let committed =
            self.recent.iter_from(first).take_while(move |(other, _)| is_in_slot(other));
        (held.filter_map(|(_, slot)| slot.batch.as_ref()).chain(committed.map(|(_, batch)| batch)))
            .filter(move |batch| batch.get_id() != id)
    }

    /// Drops what `state`, the new committed state, has ordered or made unorderable.
    pub fn advance_cut(&mut self, env: &mut Environment, state: &ChainState) {
        for owner in env.get_committee().iter_validators() {
            let tip = state.cut.get_tip(owner);
            let Some(tip) = tip.filter(|_| tip != self.committed_cut.get_tip(owner)) else {
                continue;
            };
            for batch in self.lanes[owner.as_usize()].prune(tip) {
                let weight = batch.as_bytes().len() + BATCH_OVERHEAD_BYTES;
                self.recent.insert(*batch.get_id(), batch, weight);
            }
        }
        (self.committed_cut, self.cut_advanced_at) = (state.cut.clone(), env.get_time());
        env.fetcher.retain(|item| !matches!(item, FetchItem::Batch(id) | FetchItem::Chain(id, _) if !state.cut.is_below(id)));
    }

    /// F6: a full lane keeps only the batches of blocks that may have this validator's vote and can
    /// still commit. Those of a failed proposal would otherwise fill its reserve permanently.
    pub fn release_unused_batches(&mut self, built_tips: impl Iterator<Item = BatchId> + Clone) {
        let lanes = (0..).map(ValidatorIndex).zip(&mut self.lanes);
        for (owner, lane) in lanes.filter(|(_, lane)| !lane.has_room()) {
            lane.release_batches(built_tips.clone().filter(|tip| tip.owner == owner));
        }
    }

    /// Runs the timers, and updates each lane's pending tip for `committed`.
    pub fn poll(&mut self, env: &mut Environment, committed: &ChainState) {
        self.update_pending_tips(env, committed);
        if env.fetcher.window.is_bypassed {
            self.cancel_queued_fetches(env);
        }
        if self.is_any_batch_stored()
            && env.is_interval_due(&mut self.reannounce_at, REANNOUNCE_INTERVAL)
        {
            let now = env.get_time();
            self.lanes.iter_mut().for_each(|lane| lane.expire_missing(now));
            let validators = env.get_committee().iter_validators().collect();
            self.announce_held(env, validators, REANNOUNCE_INTERVAL);
        }
    }

    /// D5: a lane's batches arrive in order, so one above all held ones is probably queued and not lost while
    /// that lane or the head advances. A second copy would lengthen that queue, and so cause the fetch of the next batch.
    fn cancel_queued_fetches(&self, env: &mut Environment) {
        for (owner, lane) in (0..).map(ValidatorIndex).zip(&self.lanes) {
            let held = lane.slots.iter().rfind(|(_, slot)| slot.batch.is_some());
            let arrived_at = held.map_or(Duration::ZERO, |(_, slot)| slot.updated_at);
            if arrived_at.max(self.cut_advanced_at) + QUEUED_BATCH_TIMEOUT <= env.get_time() {
                continue;
            }
            let build_id = |rejoin_position, number| {
                let incarnation = Incarnation { rejoin_position, start_counter: number };
                BatchId { owner, incarnation, sequence: number, digest: Digest::ZERO }
            };
            let first = held.map_or(build_id(None, 0), |(&id, _)| id);
            let last = build_id(Some(Position(u64::MAX)), u64::MAX).max(first);
            env.fetcher.cancel_range(FetchItem::Batch(first)..=FetchItem::Batch(last));
            env.fetcher.cancel_range(FetchItem::Chain(first, 0)..=FetchItem::Chain(last, 0));
        }
    }

    /// Starts the verifications that are due, and sends the new announcements.
    /// `is_broadcasting` tells whether this poll sends a vote.
    pub fn flush(&mut self, env: &mut Environment, is_broadcasting: bool) {
        self.verify_paced_batches(env);
        self.expedite_overdue_batches(env);
        self.verify_overdue_batches(env);
        self.announcer.flush(env, &mut self.lanes, (self.leader, self.proposers), is_broadcasting);
    }

    /// Verifies each batch whose statements are late, and announces to everyone each that no block
    /// holds in time.
    fn expedite_overdue_batches(&mut self, env: &mut Environment) {
        while let Some(&(deadline, id)) = self.arrivals.front() {
            let slot = self.get_slot(&id).filter(|slot| slot.batch.is_some());
            let is_unverified = slot.is_some_and(|slot| slot.validity == Validity::Unknown);
            // The leader's block may have reached no one.
            let is_unannounced = slot.is_some_and(|slot| !slot.is_ordered || self.is_leader(env));
            let is_postponed = is_unverified && self.is_catching_up;
            if is_postponed || (is_unverified || is_unannounced) && !env.is_due(deadline) {
                break;
            }
            self.arrivals.pop_front();
            if is_unverified {
                env.count_branch("verification_statements_late");
                self.queue_overdue_batch(id);
            }
            if is_unannounced {
                self.announcer.add_broadcast(id);
            }
        }
    }

    pub fn count_items(&self) -> usize {
        let slot_count: usize = self.lanes.iter().map(|lane| lane.slots.len()).sum();
        slot_count
            + self.announcer.count_items()
            + self.arrivals.len()
            + self.overdue_batches.count_batches()
    }

    pub fn append_records(&self, records: &mut Vec<Record>) {
        let slots = self.lanes.iter().flat_map(|lane| lane.slots.values());
        records.extend(slots.filter_map(|slot| slot.batch.clone()).map(Record::Batch));
    }

    /// Returns whether the batch is new.
    fn store(&mut self, env: &mut Environment, batch: Batch) -> bool {
        let id = *batch.get_id();
        let is_new = self.committed_cut.is_below(&id)
            && self.lanes.get_mut(id.owner.as_usize()).is_some_and(|lane| lane.store(env, batch));
        if is_new {
            let delay = env.timing.quorum_round_trip + env.get_processing_margin();
            self.arrivals.push_back((env.get_time() + delay, id));
            self.announcer.add_receipt(id);
        }
        is_new
    }

    fn is_leader(&self, env: &Environment) -> bool {
        self.leader == Some(env.config.own_index)
    }

    fn get_slot(&self, id: &BatchId) -> Option<&Slot> {
        self.lanes.get(id.owner.as_usize())?.slots.get(id)
    }

    fn is_any_batch_stored(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.slots.is_empty())
    }
}
