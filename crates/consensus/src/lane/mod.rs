//! Lanes: the uncommitted batches of every validator, who holds them, and whether they are valid.
//!
//! - A batch arrives: log it, announce it, and verify it if this validator is designated (L4).
//! - An announcement arrives: count the holder and the verifier, and fetch a missing batch (L3).
//! - The statements of f + 1 verifiers are late: verify locally (L4).
//! - A block commits: drop the batches at or below its cut.

mod ordering;
mod own_lane;
mod slots;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use kiravale_types::{Batch, BatchId, ChainState, Cut, ValidatorIndex};

pub(crate) use self::own_lane::OwnLane;
use self::slots::{Lane, Slot, Validity};
use crate::environment::Environment;
use crate::recent_cache::RecentCache;
use crate::{Action, Announcement, Config, FetchItem, Message, Recipient, Record};

/// Verifiers per lane beyond f + 1, so that a stalled link rarely forces local verification.
const SPARE_VERIFIER_COUNT: usize = 2;
const MAX_ANNOUNCEMENTS_PER_MESSAGE: usize = 4096;
const RECENT_BATCH_BYTES: usize = 48 << 20;
/// The weight of a cached batch beyond its bytes.
const BATCH_OVERHEAD_BYTES: usize = 4096;
/// The time between repeated announcements of batches that stay uncommitted.
const REANNOUNCE_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct Lanes {
    lanes: Vec<Lane>,
    committed_cut: Cut,
    recent: RecentCache<BatchId, Batch>,
    /// Not yet announced. The value is [`Announcement::is_verified`].
    unannounced: BTreeMap<BatchId, bool>,
    announce_at: Duration,
    reannounce_at: Duration,
    /// When to verify a batch locally if its validity is still unknown.
    verification_deadlines: BTreeSet<(Duration, BatchId)>,
    /// The sequencer verifies and fetches every batch at once, because all others wait for it.
    is_sequencer: bool,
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
            unannounced: BTreeMap::new(),
            announce_at: Duration::ZERO,
            reannounce_at: Duration::ZERO,
            verification_deadlines: BTreeSet::new(),
            is_sequencer: false,
            is_catching_up: false,
        }
    }

    pub fn set_role(&mut self, is_sequencer: bool, is_catching_up: bool) {
        self.is_sequencer = is_sequencer;
        self.is_catching_up = is_catching_up;
    }

    /// Takes a batch from its owner if the lane has room, or from anyone if it was fetched.
    pub fn handle_batch(&mut self, env: &mut Environment, from: ValidatorIndex, batch: Batch) {
        let id = *batch.get_id();
        let was_fetched = env.fetcher.complete(&FetchItem::Batch(id));
        if from == id.owner {
            // The owner's link delivers, so its later batches are queued behind this one and not lost.
            let lane_end = BatchId { sequence: u64::MAX, ..id };
            let due_at = env.get_time() + self.get_fetch_delay(env);
            env.fetcher.postpone(FetchItem::Batch(id)..=FetchItem::Batch(lane_end), due_at);
        }
        let is_admitted =
            was_fetched || (from == id.owner && self.lanes[from.as_usize()].has_room());
        if !is_admitted || !self.store(env, batch.clone()) {
            return;
        }
        env.log(Record::Batch(batch));
        if from != id.owner {
            env.count_branch("batch_relayed");
        }
        if !self.is_catching_up && (self.is_sequencer || is_designated_verifier(env, id.owner)) {
            self.verify_locally(env, &id);
        }
    }

    /// Takes a batch from the vote log.
    pub fn restore_batch(&mut self, env: &mut Environment, batch: Batch) {
        self.store(env, batch);
    }

    /// Takes a batch that this validator signed, whose requests it verified at admission.
    fn insert_own_batch(&mut self, env: &mut Environment, batch: Batch) {
        self.store(env, batch.clone());
        self.handle_verified(env, batch.get_id(), true);
        env.log(Record::Batch(batch));
    }

    pub fn handle_announcement(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        Announcement { id, is_verified }: Announcement,
    ) {
        let is_in_range = env.get_committee().contains(id.owner);
        if !env.require_valid(from, is_in_range) || !self.committed_cut.is_below(&id) {
            return;
        }
        let delay = self.get_fetch_delay(env);
        let lane = &mut self.lanes[id.owner.as_usize()];
        let has_room = lane.has_room();
        let Some(slot) = lane.add_holder(env, id, from, is_verified) else { return };
        // Without the owner or an honest holder behind it, the id may be invented to waste the
        // room of an honest lane.
        let is_credible = slot.holders.contains(id.owner)
            || slot.holders.len() >= env.get_committee().get_weak_quorum();
        if slot.is_missing() && is_credible && has_room && !self.is_catching_up {
            env.fetcher.request(FetchItem::Batch(id), slot.holders, delay, env.get_time());
        }
    }

    pub fn handle_verified(&mut self, env: &mut Environment, id: &BatchId, is_valid: bool) {
        let lane = self.lanes.get_mut(id.owner.as_usize());
        if lane.is_some_and(|lane| lane.set_verified(env, id, is_valid)) && is_valid {
            self.unannounced.insert(*id, true);
        }
    }

    pub fn get_batch(&self, id: &BatchId) -> Option<&Batch> {
        self.get_slot(id).and_then(|slot| slot.batch.as_ref()).or_else(|| self.recent.get(id))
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
        self.committed_cut = state.cut.clone();
        env.fetcher.retain(|item| !matches!(item, FetchItem::Batch(id) if !state.cut.is_below(id)));
    }

    /// Runs the timers, and updates each lane's pending tip for `committed`.
    pub fn poll(&mut self, env: &mut Environment, committed: &ChainState) {
        self.update_pending_tips(env, committed);
        if self.is_any_batch_stored()
            && env.is_interval_due(&mut self.reannounce_at, REANNOUNCE_INTERVAL)
        {
            let now = env.get_time();
            self.lanes.iter_mut().for_each(|lane| lane.expire_missing(now));
            self.announce_held(env, Recipient::All, REANNOUNCE_INTERVAL);
        }
    }

    /// Starts the verifications that are due, and sends the new announcements: at once if
    /// `is_broadcasting`, because they then share a packet with a vote.
    pub fn flush(&mut self, env: &mut Environment, is_broadcasting: bool) {
        while let Some(&(deadline, id)) = self.verification_deadlines.first() {
            let is_unknown =
                self.get_slot(&id).is_some_and(|slot| slot.validity == Validity::Unknown);
            if is_unknown && (self.is_catching_up || !env.is_due(deadline)) {
                break;
            }
            self.verification_deadlines.pop_first();
            if is_unknown {
                env.count_branch("verification_statements_late");
                self.verify_locally(env, &id);
            }
        }
        if !self.unannounced.is_empty() && (is_broadcasting || env.is_due(self.announce_at)) {
            // Votes come once per interval, and the margin lets the next one carry the announcements.
            self.announce_at = env.get_time() + env.peers.get_pacing_interval() * 5 / 4;
            let entries = std::mem::take(&mut self.unannounced).into_iter();
            let announcements = entries.map(|(id, is_verified)| Announcement { id, is_verified });
            send_announcements(env, Recipient::All, announcements.collect());
        }
    }

    /// Announces every batch that this validator has held for at least `min_age`.
    pub fn announce_held(&self, env: &mut Environment, recipient: Recipient, min_age: Duration) {
        let slots = self.lanes.iter().flat_map(|lane| &lane.slots);
        let announcements = slots
            .filter(|(_, slot)| slot.batch.is_some() && slot.updated_at + min_age <= env.get_time())
            .map(|(&id, slot)| Announcement {
                id,
                is_verified: slot.verifiers.contains(env.config.own_index),
            });
        let announcements = announcements.collect();
        send_announcements(env, recipient, announcements);
    }

    pub fn count_items(&self) -> usize {
        let slot_count: usize = self.lanes.iter().map(|lane| lane.slots.len()).sum();
        slot_count + self.unannounced.len() + self.verification_deadlines.len()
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
            self.unannounced.insert(id, false);
            let delay = env.peers.get_quorum_round_trip() + 4 * env.peers.get_pacing_interval();
            self.verification_deadlines.insert((env.get_time() + delay, id));
        }
        is_new
    }

    /// Returns how long to wait for an announced batch that no block needs yet.
    fn get_fetch_delay(&self, env: &Environment) -> Duration {
        env.peers.get_pacing_interval() * if self.is_sequencer { 1 } else { 6 }
    }

    fn verify_locally(&mut self, env: &mut Environment, id: &BatchId) {
        if let Some(batch) = self.lanes[id.owner.as_usize()].start_verification(id) {
            env.push_action(Action::VerifyBatch(batch));
        }
    }

    fn get_slot(&self, id: &BatchId) -> Option<&Slot> {
        self.lanes.get(id.owner.as_usize())?.slots.get(id)
    }

    fn is_any_batch_stored(&self) -> bool {
        self.lanes.iter().any(|lane| !lane.slots.is_empty())
    }
}

/// L4: the verifiers of a lane are the first healthy validators in index order from its owner.
/// Validators need not agree on them, because any f + 1 statements count.
fn is_designated_verifier(env: &Environment, owner: ValidatorIndex) -> bool {
    let healthy = env.peers.get_healthy().iter();
    let size = env.get_committee().get_size();
    let get_distance = |index: ValidatorIndex| (index.as_usize() + size - owner.as_usize()) % size;
    let own_distance = get_distance(env.config.own_index);
    let rank = healthy.filter(|&validator| get_distance(validator) < own_distance).count();
    rank < env.get_committee().get_weak_quorum() + SPARE_VERIFIER_COUNT
}

fn send_announcements(
    env: &mut Environment,
    recipient: Recipient,
    announcements: Vec<Announcement>,
) {
    for chunk in announcements.chunks(MAX_ANNOUNCEMENTS_PER_MESSAGE) {
        env.send(recipient, Message::Announcements(chunk.to_vec()));
    }
}
