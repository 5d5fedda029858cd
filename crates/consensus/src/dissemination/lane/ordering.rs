//! L2: which batches may follow a cut. Proposers select tips, and voters expand them.

use std::collections::BTreeMap;
use std::ops::Bound;
use std::time::Duration;

use kiravale_types::limits::MAX_BATCH_BYTES;
use kiravale_types::{
    Batch, BatchId, ChainState, Cut, Digest, Incarnation, ValidatorIndex, ValidatorSet,
};

use super::Lanes;
use super::slots::{Lane, PendingTip, Slot, Validity};
use crate::dissemination::Environment;
use crate::policy::{MAX_CHAIN_LENGTH, PROCESSING_MARGIN, UNAVAILABLE_BYTES};
use crate::readiness::{NotReady, Readiness};

impl Lanes {
    /// O1, F6: selects the batches that enough active voters hold, and a limited amount that
    /// voters may lack: any valid batch while a total permits, and else available ones up to one answer
    /// per lane. A late lane gets only the latter, and only once voters have had time to fetch them.
    /// After a missed deadline, a batch counts as held only if every healthy validator has it, as in F5.
    pub fn select_received_tips(&self, env: &Environment, parent: &ChainState) -> Vec<BatchId> {
        let threshold = self.get_holder_threshold();
        let is_available_only = env.get_time() < self.available_only_until;
        // Faulty validators that vote and announce complete the holders, and can then stop voting.
        let is_held = |slot: &Slot| {
            slot.holders.intersection(self.active_voters).len() >= threshold
                && (!is_available_only
                    || env.peers.get_healthy().difference(slot.holders).is_empty())
        };
        let get_unheld_bytes = |slot: &Slot| {
            slot.batch.as_ref().filter(|_| !is_held(slot)).map_or(0, |batch| batch.as_bytes().len())
        };
        let sum_ordered_bytes = |lane: &Lane| {
            let ordered = lane.slots.iter().take_while(|(id, _)| !parent.cut.is_below(id));
            ordered
                .filter(|(_, slot)| slot.is_ordered)
                .map(|(_, slot)| get_unheld_bytes(slot))
                .sum()
        };
        let mut lane_bytes: Vec<usize> = self.lanes.iter().map(sum_ordered_bytes).collect();
        let mut total_bytes: usize = lane_bytes.iter().sum();
        let delay = env.timing.quorum_round_trip + PROCESSING_MARGIN + 2 * env.get_congestion();
        let limit = (env.grants.get_total_rate() as f64 * delay.as_secs_f64()) as usize;
        self.select_tips(env, parent, |owner, slot| {
            let (byte_count, lane_bytes) =
                (get_unheld_bytes(slot), &mut lane_bytes[owner.as_usize()]);
            let is_late = self.late_lanes.contains(owner);
            let is_early_permitted =
                !is_late && !is_available_only && total_bytes < limit.max(UNAVAILABLE_BYTES);
            let is_fetch_permitted = *lane_bytes + byte_count <= MAX_BATCH_BYTES
                && (!is_late || slot.available_at + get_fetch_duration(env) <= env.get_time());
            let is_selected = (slot.is_valid() && is_early_permitted)
                || (slot.is_available(threshold) && (byte_count == 0 || is_fetch_permitted));
            if is_selected {
                *lane_bytes += byte_count;
                total_bytes += byte_count;
            }
            is_selected
        })
    }

    /// C9: lowers `tips` to the batches that arrived first, up to the one that reaches `max_bytes`.
    pub fn limit_tips(
        &self,
        env: &Environment,
        parent: &ChainState,
        tips: &[BatchId],
        max_bytes: usize,
    ) -> Vec<BatchId> {
        let mut batches = Vec::new();
        for tip in tips {
            let mut arrived_at = Duration::ZERO;
            batches.extend(self.list_chain(env, parent, tip).into_iter().rev().map(
                |(batch, time)| {
                    arrived_at = arrived_at.max(time);
                    (arrived_at, *batch.get_id(), batch.as_bytes().len())
                },
            ));
        }
        batches.sort_unstable();
        let (mut limited_tips, mut total_bytes) = (BTreeMap::new(), 0);
        for (_, id, byte_count) in batches {
            if total_bytes < max_bytes {
                limited_tips.insert(id.owner, id);
            }
            total_bytes += byte_count;
        }
        limited_tips.into_values().collect()
    }

    /// Returns the bytes of the batches between the cut of `parent` and `tips`.
    pub fn count_bytes(&self, env: &Environment, parent: &ChainState, tips: &[BatchId]) -> usize {
        let batches = tips.iter().flat_map(|tip| self.list_chain(env, parent, tip));
        batches.map(|(batch, _)| batch.as_bytes().len()).sum()
    }

    /// Returns the held batches from `tip` back to the cut of `parent`, each with its arrival time.
    fn list_chain(
        &self,
        env: &Environment,
        parent: &ChainState,
        tip: &BatchId,
    ) -> Vec<(&Batch, Duration)> {
        let mut batches = Vec::new();
        _ = self.lanes[tip.owner.as_usize()].walk_back(env, parent, tip, &mut |slot| {
            batches.extend(slot.batch.as_ref().map(|batch| (batch, slot.updated_at)));
        });
        batches
    }

    fn get_holder_threshold(&self) -> usize {
        self.lanes[0].holder_threshold
    }

    /// F6: takes the validators that have voted for the recent blocks, and finds the late lanes.
    pub fn set_active_voters(&mut self, env: &Environment, active_voters: ValidatorSet) {
        self.active_voters = active_voters;
        let mut receiver_counts = vec![active_voters.len(); self.lanes.len()];
        let owners: ValidatorSet = env.get_committee().iter_validators().collect();
        let reports = active_voters.iter().filter_map(|voter| env.peers.get_flow_report(voter));
        for owner in reports.flat_map(|report| report.fetched_lanes.intersection(owners).iter()) {
            receiver_counts[owner.as_usize()] -= 1;
        }
        let required_count = self.get_holder_threshold().min(active_voters.len());
        self.late_lanes = owners
            .iter()
            .filter(|owner| receiver_counts[owner.as_usize()] < required_count)
            .collect();
    }

    /// F7: returns the slot up to which this validator has committed or holds the lane of `owner`.
    /// F3: also returns how many of those batches follow the valid ones that arrived by `time`.
    pub fn find_received_slot(
        &self,
        committed: &ChainState,
        owner: ValidatorIndex,
        time: Duration,
    ) -> (Option<(Incarnation, u64)>, u16) {
        let (lane, mut unprocessed_count) = (&self.lanes[owner.as_usize()], 0_u16);
        let tip = lane.select_tip(committed, owner, (usize::MAX, usize::MAX), |slot| {
            let is_processed = (slot.is_valid() || slot.is_ordered) && slot.updated_at <= time;
            if unprocessed_count > 0 || !is_processed {
                unprocessed_count = unprocessed_count.saturating_add(1);
            }
            true
        });
        (tip.as_ref().or(committed.cut.get_tip(owner)).map(BatchId::get_slot), unprocessed_count)
    }

    /// Returns the batches between the cut of `parent` and `tips`, in ledger order. It fetches
    /// missing ones from `holders` too, and verifies those of unknown validity unless an honest
    /// validator is known to have voted for them (`is_certified`).
    pub fn expand_tips(
        &mut self,
        env: &mut Environment,
        parent: &ChainState,
        tips: &[BatchId],
        holders: ValidatorSet,
        is_certified: bool,
    ) -> Readiness<Vec<Batch>> {
        let mut slots = Vec::new();
        let mut pending_tips = Vec::new();
        for tip in tips.iter().rev() {
            let start = slots.len();
            match self.lanes[tip.owner.as_usize()]
                .walk_back(env, parent, tip, &mut |slot| slots.push(slot))
            {
                Ok(()) if is_certified || slots[start..].iter().all(|slot| slot.is_valid()) => {}
                Ok(()) | Err(NotReady::Pending) => pending_tips.push(tip),
                Err(NotReady::Invalid) => return Err(NotReady::Invalid),
            }
        }
        if pending_tips.is_empty() {
            let batches: Vec<_> =
                slots.iter().rev().filter_map(|slot| slot.batch.clone()).collect();
            for id in batches.iter().map(Batch::get_id) {
                self.lanes[id.owner.as_usize()].set_ordered(id);
            }
            return Ok(batches);
        }
        for tip in pending_tips {
            let first_sequence = get_first_sequence(parent.cut.get_tip(tip.owner), tip);
            self.expedite_chain(env, *tip, first_sequence, holders);
        }
        Err(NotReady::Pending)
    }

    /// Starts to fetch and verify the batches of a proposal whose parent may not be built yet. Blocks
    /// would otherwise wait for their data one after another.
    pub fn prefetch_tips(
        &mut self,
        env: &mut Environment,
        tips: &[BatchId],
        holders: ValidatorSet,
    ) {
        if !self.is_catching_up {
            self.expedite_tips(env, tips, holders);
        }
    }

    /// Does the same during catch-up too, whose source may be faulty.
    pub fn expedite_tips(
        &mut self,
        env: &mut Environment,
        tips: &[BatchId],
        holders: ValidatorSet,
    ) {
        for tip in tips {
            let lane = &mut self.lanes[tip.owner.as_usize()];
            // Fetched blocks arrive after their descendants.
            let previous_tip = lane.needed_tip.replace(*tip).filter(|previous| previous < tip);
            let previous_tip = previous_tip.as_ref().or(self.committed_cut.get_tip(tip.owner));
            if lane.make_room(env) {
                self.expedite_chain(env, *tip, get_first_sequence(previous_tip, tip), holders);
            }
        }
    }

    /// Returns whether this validator holds an uncommitted batch, which may not be available yet.
    pub fn has_uncommitted_batch(&self) -> bool {
        self.lanes.iter().flat_map(|lane| lane.slots.values()).any(|slot| slot.batch.is_some())
    }

    /// Returns since when an available batch has been uncommitted, and is not in `cut`.
    pub fn get_oldest_pending_time(&self, cut: &Cut) -> Option<Duration> {
        self.iter_oldest_pending_tips(|id| !cut.is_below(id)).map(|tip| tip.since).min()
    }

    /// Returns since when an available batch has been uncommitted, and is above `cut` and its lane's tip
    /// in `tips`.
    pub fn get_oldest_unordered_time(
        &self,
        cut: &Cut,
        tips: &BTreeMap<ValidatorIndex, BatchId>,
    ) -> Option<Duration> {
        let is_ordered = |id: &BatchId| {
            !cut.is_below(id)
                || tips.get(&id.owner).is_some_and(|tip| id.get_slot() <= tip.get_slot())
        };
        self.iter_oldest_pending_tips(is_ordered).map(|tip| tip.since).min()
    }

    /// Iterates over each lane's first pending tip for which `is_ordered` is false.
    fn iter_oldest_pending_tips(
        &self,
        is_ordered: impl Fn(&BatchId) -> bool,
    ) -> impl Iterator<Item = &PendingTip> {
        self.lanes.iter().filter_map(move |Lane { pending_tips, .. }| {
            pending_tips.get(pending_tips.partition_point(|tip| is_ordered(&tip.id)))
        })
    }

    /// F5: a batch is pending from the time when it and all its ancestors are available, so an owner
    /// cannot inflate its age by releasing an old batch late. In a late lane the leader first lets voters fetch it.
    pub(super) fn update_pending_tips(&mut self, env: &Environment, committed: &ChainState) {
        for (owner, lane) in env.get_committee().iter_validators().zip(&mut self.lanes) {
            if !std::mem::take(&mut lane.has_changed) {
                continue;
            }
            if std::mem::take(&mut lane.is_pruned) {
                while let Some(oldest) = lane.pending_tips.front()
                    && lane.walk_back(env, committed, &oldest.id, &mut |_| {}).is_err()
                {
                    lane.pending_tips.pop_front();
                }
            }
            let tip = lane.select_available_tip(env, committed, owner);
            let tip =
                tip.filter(|&id| lane.pending_tips.back().is_none_or(|newest| newest.id < id));
            let since = env.get_time()
                + get_fetch_duration(env) * u32::from(self.late_lanes.contains(owner));
            lane.pending_tips.extend(tip.map(|id| PendingTip { id, since }));
        }
    }

    fn select_tips(
        &self,
        env: &Environment,
        parent: &ChainState,
        mut is_eligible: impl FnMut(ValidatorIndex, &Slot) -> bool,
    ) -> Vec<BatchId> {
        let lanes = env.get_committee().iter_validators().zip(&self.lanes);
        lanes
            .filter_map(|(owner, lane)| {
                lane.select_tip(
                    parent,
                    owner,
                    (env.config.lane_quota_bytes, MAX_CHAIN_LENGTH),
                    |slot| is_eligible(owner, slot),
                )
            })
            .collect()
    }
}

/// F6: returns how long voters get to fetch an available batch of a late lane before it is ordered.
fn get_fetch_duration(env: &Environment) -> Duration {
    env.timing.commit_timeout / 2
}

/// Returns the sequence number of the first batch after `previous_tip` on the chain to `tip`.
fn get_first_sequence(previous_tip: Option<&BatchId>, tip: &BatchId) -> u64 {
    let previous_tip = previous_tip.filter(|previous| previous.incarnation == tip.incarnation);
    previous_tip.map_or(0, |previous| previous.sequence.saturating_add(1))
}

impl Lane {
    /// Visits the batches from `tip` back to the cut of `parent`, and checks L2 and the quota.
    fn walk_back<'a>(
        &'a self,
        env: &Environment,
        parent: &ChainState,
        tip: &BatchId,
        visit: &mut impl FnMut(&'a Slot),
    ) -> Readiness<()> {
        if !is_incarnation_permitted(parent, tip) {
            return Err(NotReady::Invalid);
        }
        let ordered_tip = parent.cut.get_tip(tip.owner);
        let mut byte_count = 0;
        let mut id = *tip;
        loop {
            let slot = self.slots.get(&id);
            if !parent.cut.is_below(&id)
                || slot.is_some_and(|slot| slot.validity == Validity::Invalid)
            {
                return Err(NotReady::Invalid);
            }
            let Some((slot, batch)) = slot.and_then(|slot| Some((slot, slot.batch.as_ref()?)))
            else {
                return Err(NotReady::Pending);
            };
            byte_count += batch.as_bytes().len();
            if byte_count > env.config.lane_quota_bytes {
                return Err(NotReady::Invalid);
            }
            visit(slot);
            match batch.get_parent_id() {
                Some(parent_id) if Some(&parent_id) != ordered_tip => id = parent_id,
                _ => return Ok(()),
            }
        }
    }

    /// F5: returns the highest available tip with at most one full batch's bytes that healthy validators lack.
    fn select_available_tip(
        &self,
        env: &Environment,
        parent: &ChainState,
        owner: ValidatorIndex,
    ) -> Option<BatchId> {
        let mut unheld_bytes = 0;
        self.select_tip(parent, owner, (env.config.lane_quota_bytes, MAX_CHAIN_LENGTH), |slot| {
            let is_available = slot.is_available(self.holder_threshold);
            let is_unheld = !env.peers.get_healthy().difference(slot.holders).is_empty();
            let batch = slot.batch.as_ref().filter(|_| is_unheld && is_available);
            let byte_count = batch.map_or(0, |batch| batch.as_bytes().len());
            unheld_bytes += byte_count;
            is_available && unheld_bytes <= MAX_BATCH_BYTES.max(byte_count)
        })
    }

    /// Returns the highest tip within both limits whose unordered batches are all eligible.
    fn select_tip(
        &self,
        parent: &ChainState,
        owner: ValidatorIndex,
        (max_bytes, max_count): (usize, usize),
        mut is_eligible: impl FnMut(&Slot) -> bool,
    ) -> Option<BatchId> {
        let ordered_tip = parent.cut.get_tip(owner);
        let start = ordered_tip.map_or(Bound::Unbounded, |tip| {
            Bound::Excluded(BatchId { digest: Digest([u8::MAX; 32]), ..*tip })
        });
        let mut tip = ordered_tip.copied();
        let (mut byte_count, mut batch_count) = (0, 0);
        for (id, slot) in self.slots.range((start, Bound::Unbounded)) {
            let Some(batch) = &slot.batch else { continue };
            let (base_bytes, base_count) = match batch.get_parent_id() {
                Some(parent_id) if Some(parent_id) == tip => (byte_count, batch_count),
                None if tip.is_none_or(|tip| tip.incarnation < id.incarnation) => (0, 0),
                _ => continue,
            };
            let total_bytes = base_bytes + batch.as_bytes().len();
            let is_within_limits = total_bytes <= max_bytes && base_count < max_count;
            if is_within_limits && is_incarnation_permitted(parent, id) && is_eligible(slot) {
                (tip, byte_count, batch_count) = (Some(*id), total_bytes, base_count + 1);
            }
        }
        tip.filter(|tip| Some(tip) != ordered_tip)
    }
}

/// L1: an incarnation cannot name a Rejoin that is not in the ledger. A stolen key could otherwise
/// use the highest incarnation and close the lane permanently.
fn is_incarnation_permitted(parent: &ChainState, id: &BatchId) -> bool {
    let rejoin = parent.validators[id.owner.as_usize()].rejoin;
    id.incarnation.rejoin_position <= rejoin.map(|rejoin| rejoin.position)
}
