//! L2: which batches may follow a cut. Proposers select tips, and voters expand them.

use std::cmp::Reverse;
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
use crate::dissemination::peers::select_lowest;
use crate::policy::{
    MAX_CHAIN_LENGTH, OMITTED_BATCH_DEADLINE_COUNT, PROCESSING_MARGIN, UNAVAILABLE_BYTES,
};
use crate::readiness::{NotReady, Readiness};

impl Lanes {
    /// B6: selects the tips for which the deadline counts. If `has_open_view_failed`, voters may have
    /// lacked the time to fetch those, so the lanes share what a link carries in one round trip.
    pub fn select_available_tips(
        &self,
        env: &Environment,
        parent: &ChainState,
        has_open_view_failed: bool,
    ) -> Vec<BatchId> {
        let fetched_bytes =
            env.grants.downlink_rate as f64 * env.timing.quorum_round_trip.as_secs_f64();
        let max_unheld_bytes = match has_open_view_failed {
            true => MAX_BATCH_BYTES.min(fetched_bytes as usize / self.lanes.len()),
            false => MAX_BATCH_BYTES,
        };
        let select_tip = |owner: ValidatorIndex, max_bytes: usize| {
            let limits = (max_bytes.min(env.config.lane_quota_bytes), max_unheld_bytes);
            self.lanes[owner.as_usize()].select_available_tip(env, parent, owner, limits)
        };
        let owners = || env.get_committee().iter_validators();
        let max_bytes = self.compute_lane_limit(
            env,
            parent,
            owners().filter_map(|it| select_tip(it, usize::MAX)),
        );
        // A batch above that limit must commit even if every leader's term fails.
        let age = OMITTED_BATCH_DEADLINE_COUNT * env.timing.commit_timeout;
        let pending_tips = self.iter_oldest_pending_tips(|id| !parent.cut.is_below(id));
        let old_tips =
            pending_tips.filter(|tip| tip.since + age <= env.get_time() && !has_open_view_failed);
        let old_lanes: ValidatorSet = old_tips.map(|tip| tip.id.owner).collect();
        let get_limit =
            |owner| max_bytes.max(MAX_BATCH_BYTES * usize::from(old_lanes.contains(owner)));
        owners().filter_map(|owner| select_tip(owner, get_limit(owner))).collect()
    }

    /// B6: returns the most bytes of one lane in an open view's block: those of the (f + 1)-th longest of
    /// `tips`, or 1/f of a full batch. Every voter of a quorum must fetch and build that block before
    /// anything commits, so f faulty owners must not determine its length.
    fn compute_lane_limit(
        &self,
        env: &Environment,
        parent: &ChainState,
        tips: impl Iterator<Item = BatchId>,
    ) -> usize {
        let count_bytes = |tip: BatchId| {
            let mut byte_count = 0;
            _ = self.lanes[tip.owner.as_usize()].walk_back(env, parent, &tip, &mut |slot| {
                byte_count += slot.batch.as_ref().map_or(0, |batch| batch.as_bytes().len());
            });
            Reverse(byte_count)
        };
        let committee = env.get_committee();
        let Reverse(byte_count) =
            select_lowest(tips.map(count_bytes), committee.get_weak_quorum()).unwrap_or_default();
        byte_count.max(get_min_lane_limit(env))
    }

    /// O1, F6: selects the batches that a quorum of active voters holds, and a limited amount that
    /// voters may lack: any valid batch while a total permits, and else available ones up to one answer
    /// per lane. A late lane gets only the latter, and only once voters have had time to fetch them.
    /// After a missed deadline, a batch counts as held only if every healthy validator has it, as in F5.
    pub fn select_received_tips(&self, env: &Environment, parent: &ChainState) -> Vec<BatchId> {
        let quorum = env.get_committee().get_quorum();
        let is_available_only = env.get_time() < self.available_only_until;
        // Faulty validators that vote and announce make a quorum of holders, and can then stop voting.
        let is_held = |slot: &Slot| {
            slot.holders.intersection(self.active_voters).len() >= quorum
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
                && (!is_late || slot.quorum_reached_at + get_fetch_duration(env) <= env.get_time());
            let is_selected = (slot.is_valid() && is_early_permitted)
                || (slot.is_available(quorum) && (byte_count == 0 || is_fetch_permitted));
            if is_selected {
                *lane_bytes += byte_count;
                total_bytes += byte_count;
            }
            is_selected
        })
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
        let required_count = env.get_committee().get_quorum().min(active_voters.len());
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

    /// Returns since when an available batch has been uncommitted, and is above its lane's tip in `tips`.
    pub fn get_oldest_unordered_time(
        &self,
        tips: &BTreeMap<ValidatorIndex, BatchId>,
    ) -> Option<Duration> {
        let is_ordered = |id: &BatchId| {
            !self.committed_cut.is_below(id)
                || tips.get(&id.owner).is_some_and(|tip| id.get_slot() <= tip.get_slot())
        };
        self.iter_oldest_pending_tips(is_ordered).map(|tip| tip.since).min()
    }

    /// B6: counts the lanes that have none of a block's `tips`, although a batch beyond its `cut` was
    /// pending at `time`.
    pub fn count_omitted_lanes(&self, cut: &Cut, tips: &[BatchId], time: Duration) -> usize {
        let has_tip = |owner| tips.iter().any(|tip| tip.owner == owner);
        let pending_tips = self.iter_oldest_pending_tips(|id| !cut.is_below(id));
        pending_tips.filter(|tip| tip.since <= time && !has_tip(tip.id.owner)).count()
    }

    /// B6: returns whether `cut`, of a block on `parent`, lacks a batch of `owners` that was pending at
    /// `time`. It counts only what [`Lanes::select_available_tips`] selects at the lowest limit per lane.
    pub fn is_pending_batch_omitted(
        &self,
        env: &Environment,
        (parent, cut): (&ChainState, &Cut),
        owners: ValidatorSet,
        time: Duration,
    ) -> bool {
        let max_bytes = get_min_lane_limit(env).min(env.config.lane_quota_bytes);
        let select_required_tip = |owner: ValidatorIndex| {
            let lane = &self.lanes[owner.as_usize()];
            let last_id = lane.pending_tips.iter().take_while(|tip| tip.since <= time).last()?.id;
            lane.select_tip(parent, owner, (max_bytes, MAX_CHAIN_LENGTH), |slot| {
                slot.is_available(env.get_committee().get_quorum())
                    && slot.batch.as_ref().is_some_and(|batch| *batch.get_id() <= last_id)
            })
        };
        owners.iter().filter_map(select_required_tip).any(|tip| cut.is_below(&tip))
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
            let tip = lane.select_available_tip(
                env,
                committed,
                owner,
                (env.config.lane_quota_bytes, MAX_BATCH_BYTES),
            );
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

/// B6: returns how many bytes of each lane an open view's block can always hold.
fn get_min_lane_limit(env: &Environment) -> usize {
    MAX_BATCH_BYTES / env.get_committee().get_fault_limit()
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

    /// F5: returns the highest available tip with at most `max_unheld_bytes`, or one batch, that healthy
    /// validators lack.
    fn select_available_tip(
        &self,
        env: &Environment,
        parent: &ChainState,
        owner: ValidatorIndex,
        (max_bytes, max_unheld_bytes): (usize, usize),
    ) -> Option<BatchId> {
        let (quorum, mut unheld_bytes) = (env.get_committee().get_quorum(), 0);
        self.select_tip(parent, owner, (max_bytes, MAX_CHAIN_LENGTH), |slot| {
            let is_unheld = !env.peers.get_healthy().difference(slot.holders).is_empty();
            let batch = slot.batch.as_ref().filter(|_| is_unheld && slot.is_available(quorum));
            let byte_count = batch.map_or(0, |batch| batch.as_bytes().len());
            unheld_bytes += byte_count;
            slot.is_available(quorum) && unheld_bytes <= max_unheld_bytes.max(byte_count)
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

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;
    use kiravale_types::{BatchHeader, Timestamp};

    use super::*;
    use crate::{Config, Heartbeat, Now, Parameters};

    /// A link of 4 Mbit/s carries 30,000 bytes per lane in a round trip, and validator 3 holds no batch.
    #[test]
    fn proposal_after_a_failed_open_view_can_be_fetched_in_one_round_trip() {
        for (payload_bytes, expected_sequence) in [(9000, 2), (40_000, 0)] {
            let consortium = TestConsortium::new(4, 1);
            let config = Config {
                parameters: Parameters {
                    uplink_mbit_s: 4.try_into().ok(),
                    ..Parameters::default()
                },
                start_nonce: [1; 16],
                own_index: ValidatorIndex(0),
                key: consortium.validator_keys[0].clone().into(),
                committee: consortium.committee.clone(),
                lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES as usize,
            };
            let genesis = ChainState::new_genesis(&consortium.committee);
            let mut lanes = Lanes::new(&config, genesis.cut.clone());
            let env = &mut Environment::new(
                config,
                Now { monotonic: Duration::ZERO, wall: Timestamp(1) },
            );
            let zeros = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
            for peer in (1..4).map(ValidatorIndex) {
                let heartbeat = Heartbeat { is_voting: true, ..zeros };
                env.peers.set_heard(peer, Duration::ZERO);
                env.peers.record_heartbeat(peer, heartbeat, Duration::ZERO, Duration::ZERO);
            }
            env.peers.refresh_liveness(Duration::ZERO, Duration::ZERO);
            let content = TestConsortium::build_content(0, &vec![0; payload_bytes]);
            let (requests, mut parent) = ([consortium.sign_request(0, &content)], Digest::ZERO);
            for sequence in 0..10 {
                let header = BatchHeader {
                    owner: env.config.get_member_id(),
                    incarnation: Incarnation { rejoin_position: None, start_counter: 1 },
                    sequence,
                    parent,
                    clearance_head: Digest::ZERO,
                };
                let batch = env.config.sign_batch(header, &requests);
                let id = *batch.get_id();
                parent = id.digest;
                lanes.insert_own_batch(env, batch);
                for holder in [1, 2].map(ValidatorIndex) {
                    lanes.lanes[0].add_holder(env, id, holder, true);
                }
            }
            let [first, second] =
                [false, true].map(|it| lanes.select_available_tips(env, &genesis, it));
            assert_eq!((first[0].sequence, second[0].sequence), (9, expected_sequence));
        }
    }
}
