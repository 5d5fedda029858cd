//! Everything that sends batches: the own lane, relayed copies and the answers to fetches.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::limits::MAX_BATCH_BYTES;
use kiravale_types::{Batch, ChainState, ValidatorIndex};

use super::Environment;
use super::answer_budget::AnswerBudget;
use super::flow::{Broadcast, Forwarding};
use super::lane::{Lanes, OwnLane};
use crate::policy::{
    COPY_BURST, FETCH_MARGIN, MAX_CHAIN_BYTES, MAX_CHAIN_LENGTH, MAX_RESENT_BATCH_BYTES,
    TARGET_BACKLOG,
};
use crate::reindexing::Reindexing;
use crate::{Action, FetchItem, Message, Recipient, Route};

pub(crate) struct Uplink {
    pub own_lane: OwnLane,
    /// The demand of the own lane at the last heartbeat.
    pub own_demand: u64,
    pub broadcast: Broadcast,
    pub forwarding: Forwarding,
    answer_budget: AnswerBudget,
}

impl Uplink {
    pub fn new(env: &Environment) -> Self {
        Self {
            own_lane: OwnLane::new(env, None),
            own_demand: 0,
            broadcast: Broadcast::new(env),
            forwarding: Forwarding::new(env.get_committee()),
            answer_budget: AnswerBudget::new(env.get_committee()),
        }
    }

    /// Signs, sends and stores the own batches that are due.
    pub fn send_own_batches(
        &mut self,
        env: &mut Environment,
        lanes: &mut Lanes,
        committed: &ChainState,
    ) {
        let own_record = &committed.validators[env.config.own_index.as_usize()];
        let clearance_head = own_record.conduct.get_clearance_head();
        let (backlog, now) = (env.backlog.reported.uplink, env.get_time());
        env.grants.set_uplink_backlog(backlog, env.timing.commit_timeout, now);
        while let Some(batch) = self.own_lane.poll_batch(env, clearance_head) {
            self.broadcast.send_batch(env, &batch);
            lanes.insert_own_batch(env, batch);
        }
    }

    /// F3, F7: updates the grants, windows and quotas. It runs once per heartbeat.
    pub fn update_rates(&mut self, env: &mut Environment) {
        let elapsed = env.backlog.update_mean();
        let lane_backlog = self.own_lane.send_window.get_backlog();
        // Work that a backlog has delayed is still uncommitted when that ends.
        env.backlog.lane_backlog =
            env.backlog.lane_backlog.saturating_sub(elapsed).max(lane_backlog);
        // A full own uplink, or batches from before a partition, are no reason to slow other lanes.
        let is_cause_local = env.get_time() < env.grants.uplink_full_until
            || env.peers.is_behind(env.config.own_index);
        let backlog = env.backlog.mean.max(lane_backlog * u32::from(!is_cause_local));
        self.own_demand = self.own_lane.measure_demand(env);
        env.grants.set_link_rates(
            &env.config,
            &env.peers,
            env.backlog.reported.link_rates,
            env.get_time(),
        );
        env.grants.capacity.stall_backlog = env.backlog.get_stall_backlog(env.get_time());
        env.grants.update_rates(&env.config, &env.peers, self.own_demand, backlog, env.get_time());
        self.own_lane.send_window.update_limit(env, elapsed);
        self.own_lane.update_rate(env);
        self.broadcast.update_rate(env);
        self.forwarding.update_quotas(env);
    }

    /// Sends a limited number of bytes per lane. The end of a chain goes first, because the peer
    /// recognizes each ancestor by its child.
    pub fn send_fetched_batches(
        &mut self,
        env: &mut Environment,
        lanes: &Lanes,
        (peer, is_leader): (ValidatorIndex, bool),
        items: &[FetchItem],
    ) {
        let mut lane_bytes = BTreeMap::<_, usize>::new();
        for item in items {
            // The own lane waits for the same budget, so a batch that no proposal needs leaves it half.
            let is_uplink_spare = env.backlog.reported.uplink < TARGET_BACKLOG / 2
                && env.grants.uplink_budget.get_refill_duration(env.get_time()) <= COPY_BURST / 2;
            let (id, ancestor_count, route) = match *item {
                FetchItem::Batch(id) if is_uplink_spare || is_leader => (id, 0, Route::Direct),
                FetchItem::Chain(id, ancestor_count) => {
                    (id, usize::from(ancestor_count), Route::Answer)
                }
                _ => continue,
            };
            let max_bytes = if route == Route::Answer { MAX_CHAIN_BYTES } else { MAX_BATCH_BYTES };
            let sent_bytes = lane_bytes.entry(id.owner).or_default();
            let get_parent = |child: &&Batch| lanes.get_batch(&child.get_parent_id()?);
            let chain = std::iter::successors(lanes.get_batch(&id), get_parent);
            for batch in chain.take(MAX_CHAIN_LENGTH.min(1 + ancestor_count)) {
                let byte_count = batch.get_packed_bytes().len();
                *sent_bytes += byte_count;
                if *sent_bytes > max_bytes || !self.answer_budget.try_spend(env, peer, byte_count) {
                    break;
                }
                env.push_action(Action::SendBatch(
                    Recipient::One(peer),
                    batch.clone(),
                    route,
                    Duration::ZERO,
                ));
            }
        }
    }

    pub fn send_answer(&mut self, env: &mut Environment, peer: ValidatorIndex, message: Message) {
        if self.answer_budget.try_spend(env, peer, message.compute_size()) {
            env.send(Recipient::One(peer), message);
        }
    }

    /// D1: sends `peer`, which has just connected, the oldest own uncommitted batches, unless a quorum is
    /// healthy without it. It would fetch them only after its download, and the quorum would wait for that.
    pub fn resend_to_needed_peer(
        &mut self,
        env: &mut Environment,
        lanes: &Lanes,
        peer: ValidatorIndex,
    ) {
        let other_count = env.peers.get_healthy().iter().filter(|&it| it != peer).count();
        let is_needed =
            peer != env.config.own_index && other_count < env.get_committee().get_quorum();
        if is_needed && !env.peers.is_far_behind(peer) {
            self.resend_own_batches(env, lanes, peer, Duration::ZERO, MAX_RESENT_BATCH_BYTES);
        }
    }

    /// G4: sends each rotated peer the own batches that may have been lost with the link to its old key.
    pub fn resend_to_rotated_peers(
        &mut self,
        env: &mut Environment,
        lanes: &Lanes,
        Reindexing { by_key, by_member }: &Reindexing,
    ) {
        let is_rotated =
            |&peer: &_| by_key.find_previous_index(peer) != by_member.find_previous_index(peer);
        for peer in env.get_committee().iter_validators().filter(is_rotated) {
            let time = env.get_time().saturating_sub(env.peers.get_round_trip(peer) + FETCH_MARGIN);
            self.resend_own_batches(env, lanes, peer, time, usize::MAX);
        }
    }

    /// Sends the own uncommitted batches from `sent_at` on, as far as they fit `max_bytes`.
    fn resend_own_batches(
        &mut self,
        env: &mut Environment,
        lanes: &Lanes,
        peer: ValidatorIndex,
        sent_at: Duration,
        max_bytes: usize,
    ) {
        let ids = self.own_lane.send_window.iter_sent_since(sent_at);
        let mut total_bytes = 0;
        for batch in ids.filter_map(|id| lanes.get_batch(id)) {
            let byte_count = batch.get_packed_bytes().len();
            total_bytes += byte_count;
            if total_bytes <= max_bytes && self.answer_budget.try_spend(env, peer, byte_count) {
                let (recipient, batch) = (Recipient::One(peer), batch.clone());
                env.push_action(Action::SendBatch(recipient, batch, Route::Direct, Duration::ZERO));
            }
        }
    }

    /// G4. `env` is in the next set, and `lanes` is not yet.
    pub fn enter_next_set(
        &mut self,
        env: &mut Environment,
        lanes: &Lanes,
        reindexing: &Reindexing,
    ) {
        self.own_lane.enter_next_set(env, lanes, &reindexing.by_key);
        self.broadcast.reindex(&reindexing.by_key);
        self.forwarding.enter_next_set(env.get_committee(), &reindexing.by_member);
        self.answer_budget = AnswerBudget::new(env.get_committee());
    }
}
