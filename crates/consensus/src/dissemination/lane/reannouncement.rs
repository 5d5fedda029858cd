//! L3: announces batches that arrived earlier, and chooses among them if the budget is too small for all.

use std::cmp::Reverse;
use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex, ValidatorSet};

use super::Lanes;
use super::announcement_budget::Priority;
use super::announcer::send_announcements;
use super::slots::Slot;
use crate::Recipient;
use crate::dissemination::Environment;

/// A held batch, with its rank among those of its lane, from 1.
type HeldBatch<'a> = (BatchId, u32, &'a mut Slot);

impl Lanes {
    /// Announces the held batches to `peer`, which may lack the earlier announcements.
    pub fn reannounce_held(&mut self, env: &mut Environment, peer: ValidatorIndex) {
        for slot in self.lanes.iter_mut().flat_map(|lane| lane.slots.values_mut()) {
            slot.informed_peers.remove(peer);
        }
        self.announce_held(env, ValidatorSet::from_iter([peer]), Duration::ZERO);
    }

    /// Announces to `peers` the batches that have been held for at least `min_age`, within their budgets.
    pub(super) fn announce_held(
        &mut self,
        env: &mut Environment,
        peers: ValidatorSet,
        min_age: Duration,
    ) {
        if peers.is_empty() || env.peers.is_far_behind(env.config.own_index) {
            return;
        }
        let (now, budget) = (env.get_time(), &mut self.announcer.budget);
        let mut batches: Vec<HeldBatch> = Vec::new();
        for lane in &mut self.lanes {
            let held = lane.slots.iter_mut().filter(|(_, slot)| slot.batch.is_some());
            let ranked = held.zip(1..).map(|((&id, slot), rank)| (id, rank, slot));
            batches.extend(ranked.filter(|(_, _, slot)| slot.updated_at + min_age <= now));
        }
        let has_tokens =
            |&peer: &_| budget.try_take_tokens(env, peer, Priority::Repetition, batches.len());
        let recipients: ValidatorSet = peers.iter().filter(has_tokens).collect();
        let entries = batches.iter().map(|(id, _, slot)| (*id, slot.is_verified_locally));
        if recipients.len() == env.get_committee().get_size() {
            send_announcements(env, Recipient::All, entries);
        } else {
            for peer in recipients.iter() {
                send_announcements(env, Recipient::One(peer), entries.clone());
            }
        }
        for (_, _, slot) in &mut batches {
            slot.informed_peers = slot.informed_peers.union(recipients);
        }
        if recipients == peers {
            return;
        }
        // No batch can be ordered without the earlier ones of its lane, so each is repeated at a rate
        // inverse to its rank. A batch that can never be ordered thus excludes no later one.
        batches.sort_by_cached_key(|(_, rank, slot)| {
            Reverse(now.saturating_sub(slot.repeated_at.max(slot.updated_at)) / *rank)
        });
        for peer in peers.difference(recipients).iter() {
            let (mut repetitions, mut backlog): (Vec<_>, Vec<_>) =
                batches.iter_mut().partition(|(_, _, slot)| slot.informed_peers.contains(peer));
            backlog.truncate(budget.take_tokens(env, peer, Priority::Backlog, backlog.len()));
            let count = budget.take_tokens(env, peer, Priority::Repetition, repetitions.len());
            repetitions.truncate(count);
            backlog.iter_mut().for_each(|(_, _, slot)| _ = slot.informed_peers.insert(peer));
            repetitions.iter_mut().for_each(|(_, _, slot)| slot.repeated_at = now);
            let selected = backlog.iter().chain(&repetitions);
            let entries = selected.map(|(id, _, slot)| (*id, slot.is_verified_locally));
            send_announcements(env, Recipient::One(peer), entries);
        }
    }
}
