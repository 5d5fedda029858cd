//! The bounded store of one lane's uncommitted batches.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use kiravale_types::limits::MAX_BATCH_BYTES;
use kiravale_types::{Batch, BatchId, Committee, TokenBucket, ValidatorIndex, ValidatorSet};

use super::get_window_bytes;
use crate::Config;
use crate::dissemination::Environment;
use crate::dissemination::flow::compute_batch_cost;
use crate::policy::{
    EVICTION_AGE, MAX_CHAIN_LENGTH, MISSING_BATCH_LIFETIME, RECEIVE_BURST, WINDOW_BATCH_COUNT,
};
use crate::reindexing::IndexMap;

/// The most missing batches of a lane that f + 1 peers together can be the first to announce. That many
/// honest peers hold an available batch, and every selection of a tip visits the ids that the others invent.
const MAX_MISSING_COUNT: usize = 2 * WINDOW_BATCH_COUNT;

pub(super) struct Lane {
    pub slots: BTreeMap<BatchId, Slot>,
    /// Each uncommitted batch that has been the highest available tip, oldest first.
    pub pending_tips: VecDeque<PendingTip>,
    /// Whether `pending_tips` may be out of date.
    pub has_changed: bool,
    /// Whether the committed tip has moved since `pending_tips` was checked against it.
    pub is_pruned: bool,
    /// Until when heartbeats report that this validator fetches the lane.
    pub fetched_until: Duration,
    /// The last tip that a proposal named.
    pub needed_tip: Option<BatchId>,
    /// How many holders make a batch available.
    pub holder_threshold: usize,
    /// F3: what the owner may still send.
    rate: TokenBucket,
    /// F6: what proposals may still add to a full reserve.
    excess_rate: TokenBucket,
    held_count: usize,
    held_bytes: usize,
    window_bytes: usize,
    /// Per validator, the slots whose `announcer` it is.
    missing_counts: Vec<usize>,
}

#[derive(Clone, Copy)]
pub(super) struct PendingTip {
    pub id: BatchId,
    pub since: Duration,
}

/// What is known of one batch.
#[derive(Default)]
pub(super) struct Slot {
    /// `None` while the batch is missing, and once it is known to be invalid.
    pub batch: Option<Batch>,
    pub holders: ValidatorSet,
    /// The peers that have stated that the batch is valid.
    verifiers: ValidatorSet,
    pub is_verified_locally: bool,
    pub validity: Validity,
    /// When the batch arrived, or before that, when it was first announced.
    pub updated_at: Duration,
    /// When `holders` reached [`Lane::holder_threshold`].
    pub available_at: Duration,
    /// When a proposal last waited for the held batch.
    pub needed_at: Option<Duration>,
    /// Whether this validator has started to build a block that holds the batch.
    pub is_ordered: bool,
    /// Whether the batch is from the vote log, and so may be in a block that got a vote.
    pub is_restored: bool,
    /// Whether this process signed the batch. It may hold the only copy, without which the lane ends.
    pub is_own: bool,
    /// The peers to which the held batch has been announced as to a proposer.
    pub informed_peers: ValidatorSet,
    /// When it was last among the repetitions that a budget allowed.
    pub repeated_at: Duration,
    /// The peer whose announcement created the slot, until the batch arrives.
    announcer: Option<ValidatorIndex>,
}

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub(super) enum Validity {
    #[default]
    Unknown,
    Verifying,
    Valid,
    Invalid,
}

impl Slot {
    pub fn is_missing(&self) -> bool {
        self.batch.is_none() && self.validity != Validity::Invalid
    }

    pub fn is_valid(&self) -> bool {
        self.validity == Validity::Valid
    }

    /// Returns whether the batch is valid and has `threshold` holders.
    pub fn is_available(&self, threshold: usize) -> bool {
        self.is_valid() && self.holders.len() >= threshold
    }

    /// Returns whether `holder` completes `threshold` holders.
    fn insert_holder(
        &mut self,
        env: &Environment,
        holder: ValidatorIndex,
        threshold: usize,
    ) -> bool {
        let is_complete = self.holders.insert(holder) && self.holders.len() == threshold;
        if is_complete {
            self.available_at = env.get_time();
        }
        is_complete
    }
}

impl Lane {
    pub fn new(config: &Config) -> Self {
        Self {
            slots: BTreeMap::new(),
            pending_tips: VecDeque::new(),
            has_changed: false,
            is_pruned: false,
            fetched_until: Duration::ZERO,
            needed_tip: None,
            holder_threshold: config.committee.get_quorum(),
            rate: TokenBucket::new(0, RECEIVE_BURST),
            excess_rate: TokenBucket::new(2 * MAX_BATCH_BYTES as u64, EVICTION_AGE),
            held_count: 0,
            held_bytes: 0,
            window_bytes: get_window_bytes(config),
            missing_counts: vec![0; config.committee.get_size()],
        }
    }

    /// A batch that a majority holds may not be available to a sequencer.
    pub fn set_holder_threshold(&mut self, threshold: usize) {
        let previous = std::mem::replace(&mut self.holder_threshold, threshold);
        self.has_changed |= previous != threshold;
        if previous < threshold {
            self.pending_tips.clear();
        }
    }

    /// Half a window beyond the owner's leaves room for a validator that commits later.
    pub fn has_room(&self) -> bool {
        self.is_below_windows(1.5)
    }

    /// Returns whether the lane takes `batch`, which a proposal needs, although it has no room. Failed
    /// blocks can fill the reserve until the next commit, so the next proposal may exceed it.
    pub fn try_use_reserve(&mut self, env: &Environment, batch: &Batch) -> bool {
        let cost = batch.as_bytes().len().max(MAX_BATCH_BYTES / MAX_CHAIN_LENGTH);
        self.is_below_windows(2.0) || self.excess_rate.try_take_tokens(cost, env.get_time())
    }

    /// Returns whether the lane has room, and its owner is within its rate.
    pub fn is_admitting(&self, env: &Environment) -> bool {
        self.has_room() && self.is_within_rate(env)
    }

    pub fn is_within_rate(&self, env: &Environment) -> bool {
        self.rate.get_ready_time() <= env.get_time()
    }

    pub fn try_charge_rate(&mut self, env: &Environment, batch: &Batch) -> bool {
        self.rate.set_rate(env.grants.receive_rate, env.get_time());
        self.rate.try_take_tokens(compute_batch_cost(batch), env.get_time())
    }

    /// Evicts unused batches, the highest first, and returns whether the lane then has room. An
    /// owner could otherwise fill its lane with batches that no block can order.
    pub fn make_room(&mut self, env: &mut Environment) -> bool {
        self.evict_batches(env, |_| true)
    }

    /// Like [`Lane::make_room`], but evicts only batches for which `is_evictable` holds.
    pub fn evict_batches(
        &mut self,
        env: &mut Environment,
        is_evictable: impl Fn(&BatchId) -> bool,
    ) -> bool {
        while !self.has_room() {
            let is_unused = |slot: &Slot| {
                let used_at = slot.needed_at.unwrap_or(slot.updated_at);
                slot.batch.is_some()
                    && !(slot.is_ordered || slot.is_restored || slot.is_own)
                    && used_at + EVICTION_AGE <= env.get_time()
            };
            let mut slots = self.slots.iter().filter(|(id, _)| is_evictable(id));
            let Some((&id, _)) = slots.rfind(|(_, slot)| is_unused(slot)) else {
                return false;
            };
            env.count_branch("batch_evicted");
            self.remove_slot(&id);
            self.is_pruned = true;
        }
        true
    }

    /// Makes each batch evictable that is neither one of `tips` nor an ancestor of one.
    pub fn release_batches(&mut self, tips: impl Iterator<Item = BatchId>) {
        let mut retained = BTreeSet::new();
        for tip in tips {
            let mut next = Some(tip);
            while let Some(id) = next.filter(|&id| retained.insert(id)) {
                next = self.slots.get(&id).and_then(|slot| slot.batch.as_ref()?.get_parent_id());
            }
        }
        for (_, slot) in self.slots.iter_mut().filter(|(id, _)| !retained.contains(id)) {
            (slot.is_ordered, slot.is_restored) = (false, false);
        }
    }

    pub fn has_honest_holder(&self, env: &Environment, id: &BatchId) -> bool {
        let weak_quorum = env.get_committee().get_weak_quorum();
        self.slots.get(id).is_some_and(|slot| slot.holders.len() >= weak_quorum)
    }

    pub fn is_needed(&self, id: &BatchId) -> bool {
        self.needed_tip.is_some_and(|tip| id.get_slot() <= tip.get_slot())
    }

    /// Returns whether the batch was missing.
    pub fn store(&mut self, env: &Environment, batch: Batch) -> bool {
        let slot = self.slots.entry(*batch.get_id()).or_default();
        if !slot.is_missing() {
            return false;
        }
        if let Some(announcer) = slot.announcer.take() {
            self.missing_counts[announcer.as_usize()] -= 1;
        }
        self.held_count += 1;
        self.held_bytes += batch.as_bytes().len();
        self.has_changed = true;
        slot.batch = Some(batch);
        slot.insert_holder(env, env.config.own_index, self.holder_threshold);
        slot.updated_at = env.get_time();
        true
    }

    /// Records an announcement. It returns `None` if `holder` has announced too many missing batches.
    pub fn add_holder(
        &mut self,
        env: &Environment,
        id: BatchId,
        holder: ValidatorIndex,
        is_verified: bool,
    ) -> Option<&Slot> {
        let missing_count = &mut self.missing_counts[holder.as_usize()];
        let weak_quorum = env.get_committee().get_weak_quorum();
        if *missing_count >= MAX_MISSING_COUNT / weak_quorum && !self.slots.contains_key(&id) {
            return None;
        }
        let slot = self.slots.entry(id).or_insert_with(|| {
            *missing_count += 1;
            Slot { announcer: Some(holder), updated_at: env.get_time(), ..Slot::default() }
        });
        self.has_changed |= slot.insert_holder(env, holder, self.holder_threshold);
        if is_verified
            && slot.verifiers.insert(holder)
            && slot.verifiers.len() == weak_quorum
            && slot.validity != Validity::Invalid
        {
            slot.validity = Validity::Valid;
            self.has_changed = true;
        }
        Some(slot)
    }

    /// Returns the batch if it is held and its validity is unknown, and marks it as being verified.
    pub fn start_verification(&mut self, id: &BatchId) -> Option<Batch> {
        let slot = self.slots.get_mut(id).filter(|slot| slot.validity == Validity::Unknown)?;
        let batch = slot.batch.clone()?;
        slot.validity = Validity::Verifying;
        Some(batch)
    }

    /// Records this validator's own verification, and returns whether the batch was still held.
    pub fn set_verified(&mut self, env: &mut Environment, id: &BatchId, is_valid: bool) -> bool {
        let Some(slot) = self.slots.get_mut(id) else { return false };
        let Some(batch) = &slot.batch else { return false };
        self.has_changed = true;
        if is_valid {
            (slot.validity, slot.is_verified_locally) = (Validity::Valid, true);
        } else {
            env.count_branch("batch_invalid");
            self.held_bytes -= batch.as_bytes().len();
            self.held_count -= 1;
            *slot =
                Slot { validity: Validity::Invalid, updated_at: env.get_time(), ..Slot::default() };
        }
        true
    }

    /// Records that a block with the held batch is being built, which requires that it is valid.
    pub fn set_ordered(&mut self, id: &BatchId) {
        let slot = self.slots.get_mut(id).expect("the batch is held");
        self.has_changed |= !slot.is_valid();
        (slot.is_ordered, slot.validity) = (true, Validity::Valid);
    }

    /// Removes the slots up to and including that of `tip`, and returns their batches.
    pub fn prune(&mut self, tip: &BatchId) -> Vec<Batch> {
        self.has_changed = true;
        self.is_pruned = true;
        let mut batches = Vec::new();
        while let Some((&id, _)) = self.slots.first_key_value()
            && id.get_slot() <= tip.get_slot()
        {
            batches.extend(self.remove_slot(&id));
        }
        batches
    }

    pub fn expire_missing(&mut self, now: Duration) {
        let is_expired = |_: &BatchId, slot: &mut Slot| {
            slot.batch.is_none() && slot.updated_at + MISSING_BATCH_LIFETIME <= now
        };
        for announcer in
            self.slots.extract_if(.., is_expired).filter_map(|(_, slot)| slot.announcer)
        {
            self.missing_counts[announcer.as_usize()] -= 1;
        }
    }

    fn remove_slot(&mut self, id: &BatchId) -> Option<Batch> {
        let slot = self.slots.remove(id)?;
        self.has_changed = true;
        if let Some(announcer) = slot.announcer {
            self.missing_counts[announcer.as_usize()] -= 1;
        }
        slot.batch.inspect(|batch| {
            self.held_count -= 1;
            self.held_bytes -= batch.as_bytes().len();
        })
    }

    fn is_below_windows(&self, window_count: f64) -> bool {
        (self.held_bytes as f64) < window_count * self.window_bytes as f64
            && (self.held_count as f64) < window_count * WINDOW_BATCH_COUNT as f64
    }

    /// G4: makes this the lane of `owner` in the set of `env`. It returns the held batches whose validity
    /// rested on a retired key's statement, or on a running verification under another id.
    pub fn enter_next_set(
        &mut self,
        env: &Environment,
        (previous, by_key): (&Committee, &IndexMap),
        owner: ValidatorIndex,
    ) -> Vec<BatchId> {
        let Self { slots, rate, fetched_until, .. } =
            std::mem::replace(self, Self::new(&env.config));
        (self.rate, self.fetched_until, self.has_changed) = (rate, fetched_until, true);
        let mut unverified_ids = Vec::new();
        for (previous_id, mut slot) in slots {
            let id = BatchId { owner, ..previous_id };
            (slot.holders, slot.verifiers) =
                (by_key.map_set(slot.holders), by_key.map_set(slot.verifiers));
            slot.informed_peers = by_key.map_set(slot.informed_peers);
            slot.announcer = slot.announcer.and_then(|announcer| by_key.map_index(announcer));
            let is_unverified = match slot.validity {
                Validity::Verifying => id != previous_id,
                Validity::Valid => {
                    !slot.is_verified_locally
                        && slot.verifiers.len() < env.get_committee().get_weak_quorum()
                }
                Validity::Unknown => false,
                Validity::Invalid => continue,
            };
            if let Some(batch) = slot.batch.take() {
                let Some(batch) = batch.carry_to_set(previous, env.get_committee()) else {
                    continue;
                };
                self.held_count += 1;
                self.held_bytes += batch.as_bytes().len();
                (slot.batch, slot.is_ordered) = (Some(batch), false);
                slot.insert_holder(env, env.config.own_index, self.holder_threshold);
                unverified_ids.extend(is_unverified.then_some(id));
            }
            if is_unverified {
                slot.validity = Validity::Unknown;
            }
            if let Some(announcer) = slot.announcer {
                self.missing_counts[announcer.as_usize()] += 1;
            }
            self.slots.insert(id, slot);
        }
        unverified_ids
    }
}
