//! L3, F6: which batches a lane admits, and how it fetches those that a proposal needs.

use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::{Batch, BatchId, Digest, ValidatorIndex, ValidatorSet};

use super::Lanes;
use crate::dissemination::Environment;
use crate::dissemination::fetcher::LaneKey;
use crate::policy::{
    BATCH_FETCH_DELAY, FETCH_REPORT_DURATION, MAX_CHAIN_LENGTH, NEEDED_BATCH_FETCH_DELAY,
    OWNER_FETCH_DELAY,
};
use crate::{Announcement, FetchItem, Record};

impl Lanes {
    /// Takes a batch that is attributable to its owner, if the lane admits it. It returns
    /// whether the batch is new and was stored. `is_assigned` states that its owner has signed its id.
    pub fn handle_batch(
        &mut self,
        env: &mut Environment,
        from: ValidatorIndex,
        batch: &Batch,
        is_assigned: bool,
    ) -> bool {
        let (id, now, is_leader) = (*batch.get_id(), env.get_time(), self.is_leader(env));
        let chain_fetch = env.fetcher.complete_chain(id);
        let was_announced = env.fetcher.complete(&FetchItem::Batch(id));
        // A forged batch would use the room and the rate of an honest lane. A proposer can invent a
        // chain, but an announced id is fetched only if its owner or an honest holder named it.
        let is_expected = from == id.owner || is_assigned || was_announced;
        if !env.get_committee().contains(id.owner)
            || !self.committed_cut.is_below(&id)
            || self.get_slot(&id).is_some_and(|slot| !slot.is_missing())
            || !(is_expected || batch.verify_owner(env.get_committee()))
        {
            return false;
        }
        let lane = &mut self.lanes[id.owner.as_usize()];
        let is_admitted = if chain_fetch.is_some() {
            lane.make_room(env) || lane.try_use_reserve(env, batch)
        } else if was_announced && is_leader && lane.has_honest_holder(env, &id) {
            lane.make_room(env)
        } else {
            // The batches of an earlier start may lack an ancestor, and then never commit.
            (lane.has_room()
                || lane.is_within_rate(env)
                    && lane.evict_batches(env, |held| held.incarnation < id.incarnation))
                && lane.try_charge_rate(env, batch)
        };
        if !is_admitted {
            // The next announcements start these fetches again, once the lane admits batches.
            if was_announced {
                env.fetcher
                    .retain(|item| !matches!(item, FetchItem::Batch(it) if it.owner == id.owner));
            }
            env.count_branch("batch_refused");
            return false;
        }
        if chain_fetch.is_some() || (was_announced && from != id.owner && !is_assigned) {
            let lane = LaneKey { is_background: chain_fetch.is_none(), owner: id.owner };
            env.fetcher.record_answer(lane, batch.get_packed_bytes().len(), now);
        }
        env.fetcher.window.record_batch_length(id.owner, batch.get_packed_bytes().len());
        env.grants.record_received_batch(batch);
        self.store(env, batch.clone());
        env.log(Record::Batch(batch.clone()));
        if from != id.owner {
            env.count_branch("batch_relayed");
        }
        // The lane's route delivers, so its later batches are queued behind this one and not lost.
        if from == id.owner || is_assigned {
            let (last, due_at) = (BatchId { sequence: u64::MAX, ..id }, now + BATCH_FETCH_DELAY);
            env.fetcher.postpone(FetchItem::Batch(id)..=FetchItem::Batch(last), due_at);
            env.fetcher.postpone(FetchItem::Chain(id, 0)..=FetchItem::Chain(last, 0), due_at);
        } else {
            env.fetcher.extend_holders(id, from, now);
            self.lanes[id.owner.as_usize()].fetched_until = now + FETCH_REPORT_DURATION;
        }
        // The parent is probably the next frame of this answer.
        if let Some(((ancestor_count @ 1.., holders), parent)) =
            chain_fetch.zip(batch.get_parent_id())
        {
            self.expedite_chain(env, parent, id.sequence - u64::from(ancestor_count), holders);
        }
        self.handle_unverified_batch(env, &id);
        true
    }

    /// Returns [`crate::FlowReport::fetched_lanes`].
    pub fn list_fetched_lanes(&self, env: &Environment) -> ValidatorSet {
        let is_fetched =
            |owner: &ValidatorIndex| env.get_time() < self.lanes[owner.as_usize()].fetched_until;
        env.get_committee().iter_validators().filter(is_fetched).collect()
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
        let is_leader = self.is_leader(env);
        let lane = &mut self.lanes[id.owner.as_usize()];
        let slot = lane.add_holder(env, id, from, is_verified);
        let Some(holders) = slot.filter(|slot| slot.is_missing()).map(|slot| slot.holders) else {
            return;
        };
        // Without the owner or an honest holder behind it, the id may be invented. A leader that
        // lacked a batch of honest holders would be blamed for omitting it.
        let has_honest_holder = lane.has_honest_holder(env, &id);
        let is_useful = (has_honest_holder && is_leader)
            || ((has_honest_holder || holders.contains(id.owner)) && lane.is_admitting(env));
        if is_useful && !self.is_catching_up {
            let delay = match holders.len() {
                1 => OWNER_FETCH_DELAY,
                _ if is_leader => NEEDED_BATCH_FETCH_DELAY,
                _ => BATCH_FETCH_DELAY,
            };
            let delay = delay + compute_queueing_margin(env);
            env.fetcher.request(FetchItem::Batch(id), holders, delay, env.get_time());
        }
    }

    /// Starts to fetch and verify the batches from `first_sequence` to `tip`, all at once: parent
    /// digests alone would reveal the missing ones one round trip at a time.
    pub(super) fn expedite_chain(
        &mut self,
        env: &mut Environment,
        tip: BatchId,
        first_sequence: u64,
        holders: ValidatorSet,
    ) {
        // A neighbor has probably received the batch too, though it has not said so.
        let neighbor = env.peers.find_neighbor(tip.owner, env.timing.quorum_round_trip / 4);
        // D5: it may have returned together with this validator, whose fetches have a long timeout.
        let holders =
            if env.fetcher.window.is_bypassed { holders } else { holders.union(neighbor) };
        let mut next = Some(tip);
        while let Some(id) =
            next.filter(|id| id.sequence >= first_sequence && self.committed_cut.is_below(id))
        {
            let slot = self.get_slot(&id);
            if let Some(slot) = slot.filter(|slot| !slot.is_missing()) {
                next =
                    slot.batch.as_ref().filter(|_| !slot.is_ordered).and_then(Batch::get_parent_id);
                self.mark_needed(env, &id);
                continue;
            }
            let holders = slot.map_or(holders, |slot| slot.holders.union(holders));
            let start = first_sequence.max(id.sequence.saturating_sub(MAX_CHAIN_LENGTH as u64 - 1));
            let slots = self.lanes[id.owner.as_usize()].slots.range(get_id_range(id, start));
            let mut held = slots.rev().filter(|(_, slot)| slot.batch.is_some());
            // The held batch below the gap is probably an ancestor, unless the lane has forked.
            next = held.next().map(|(&held, _)| held).filter(|held| held.sequence < id.sequence);
            let start = next.map_or(start, |held| held.sequence + 1);
            let (first, last) = get_id_range(id, start).into_inner();
            env.fetcher.cancel_range(FetchItem::Batch(first)..=FetchItem::Batch(last));
            let item = FetchItem::Chain(id, (id.sequence - start) as u8);
            let delay = NEEDED_BATCH_FETCH_DELAY + compute_queueing_margin(env);
            env.fetcher.request(item, holders, delay, env.get_time());
        }
    }
}

/// Returns by how much longer a fetch waits while most links queue. Proposals and announcements pass the
/// queued batches, and a second copy of each would lengthen those queues.
fn compute_queueing_margin(env: &Environment) -> Duration {
    2 * env.get_congestion() + env.get_link_backlog()
}

/// Returns all ids from `first_sequence` to the sequence number of `id`, in its incarnation.
pub(super) fn get_id_range(id: BatchId, first_sequence: u64) -> RangeInclusive<BatchId> {
    BatchId { sequence: first_sequence, digest: Digest::ZERO, ..id }..=BatchId {
        digest: Digest([u8::MAX; 32]),
        ..id
    }
}
