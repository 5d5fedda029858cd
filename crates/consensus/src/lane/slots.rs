//! The bounded store of one lane's uncommitted batches.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::{Batch, BatchId, ValidatorIndex, ValidatorSet};

use super::get_window_bytes;
use super::own_lane::WINDOW_BATCH_COUNT;
use crate::Config;
use crate::environment::Environment;

/// The most batches of a lane that one peer can be the first to announce while they are missing.
const MAX_MISSING_PER_ANNOUNCER: usize = 2 * WINDOW_BATCH_COUNT;
/// A batch that stays missing or invalid for this long is forgotten.
const MISSING_LIFETIME: Duration = Duration::from_secs(10);
/// O1: how long one late batch marks its lane as late.
const LATE_LANE_PENALTY: Duration = Duration::from_secs(5);

pub(super) struct Lane {
    pub slots: BTreeMap<BatchId, Slot>,
    /// The highest available tip at some past time, until it commits.
    pub pending_tip: Option<PendingTip>,
    /// Whether `pending_tip` may be out of date.
    pub has_changed: bool,
    /// Whether the committed tip has moved since `pending_tip` was checked against it.
    pub is_pruned: bool,
    /// Until this time the sequencer orders only available batches of this lane (O1).
    pub late_until: Duration,
    /// The last tip that a proposal named.
    pub needed_tip: Option<BatchId>,
    /// The moving average of how long after [`Slot::needed_at`] f + 1 peers' statements arrive.
    pub statement_lateness: Duration,
    held_count: usize,
    held_bytes: usize,
    max_held_bytes: usize,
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
    /// Since when the batch is held and a proposal names it.
    pub needed_at: Option<Duration>,
    /// Whether this validator has started to build a block that holds the batch.
    pub is_ordered: bool,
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

    /// Returns whether the batch is valid and a quorum holds it.
    pub fn is_available(&self, quorum: usize) -> bool {
        self.is_valid() && self.holders.len() >= quorum
    }
}

impl Lane {
    pub fn new(config: &Config) -> Self {
        Self {
            slots: BTreeMap::new(),
            pending_tip: None,
            has_changed: false,
            is_pruned: false,
            late_until: Duration::ZERO,
            needed_tip: None,
            statement_lateness: Duration::ZERO,
            held_count: 0,
            held_bytes: 0,
            max_held_bytes: 2 * get_window_bytes(config),
            missing_counts: vec![0; config.committee.get_size()],
        }
    }

    /// Twice the owner's window leaves room for a validator that commits later than the owner.
    pub fn has_room(&self) -> bool {
        self.held_bytes < self.max_held_bytes && self.held_count < 2 * WINDOW_BATCH_COUNT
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
        slot.holders.insert(env.config.own_index);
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
        if *missing_count >= MAX_MISSING_PER_ANNOUNCER && !self.slots.contains_key(&id) {
            return None;
        }
        let slot = self.slots.entry(id).or_insert_with(|| {
            *missing_count += 1;
            Slot { announcer: Some(holder), updated_at: env.get_time(), ..Slot::default() }
        });
        let committee = env.get_committee();
        if slot.holders.insert(holder) && slot.holders.len() == committee.get_quorum() {
            self.has_changed = true;
            let expected_delay =
                env.peers.get_quorum_round_trip() * 3 / 2 + 10 * env.peers.get_pacing_interval();
            if slot.batch.is_some() && slot.updated_at + expected_delay < env.get_time() {
                self.late_until = env.get_time() + LATE_LANE_PENALTY;
            }
        }
        if is_verified
            && slot.verifiers.insert(holder)
            && slot.verifiers.len() == committee.get_weak_quorum()
        {
            let lateness = slot.needed_at.map_or(Duration::ZERO, |time| env.get_time() - time);
            self.statement_lateness = (self.statement_lateness * 7 + lateness) / 8;
            if slot.validity != Validity::Invalid {
                slot.validity = Validity::Valid;
                self.has_changed = true;
            }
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

    /// Removes the slots up to and including that of `tip`, and returns their batches.
    pub fn prune(&mut self, tip: &BatchId) -> Vec<Batch> {
        self.has_changed = true;
        self.is_pruned = true;
        let mut batches = Vec::new();
        while let Some(entry) = self.slots.first_entry()
            && entry.key().get_slot() <= tip.get_slot()
        {
            let slot = entry.remove();
            if let Some(announcer) = slot.announcer {
                self.missing_counts[announcer.as_usize()] -= 1;
            }
            if let Some(batch) = slot.batch {
                self.held_count -= 1;
                self.held_bytes -= batch.as_bytes().len();
                batches.push(batch);
            }
        }
        batches
    }

    pub fn expire_missing(&mut self, now: Duration) {
        let is_expired = |_: &BatchId, slot: &mut Slot| {
            slot.batch.is_none() && slot.updated_at + MISSING_LIFETIME <= now
        };
        for announcer in
            self.slots.extract_if(.., is_expired).filter_map(|(_, slot)| slot.announcer)
        {
            self.missing_counts[announcer.as_usize()] -= 1;
        }
    }
}
