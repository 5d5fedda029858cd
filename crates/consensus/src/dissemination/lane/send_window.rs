//! F3: limits the part of the own lane that the peers have not processed yet.
//!
//! A grant reacts to a backlog only after several heartbeats and a round trip. The window reacts at
//! once: while the lane's delay is above its limit, a batch leaves only when another is acknowledged.

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_types::{BatchId, Cut, ValidatorIndex};

use crate::FlowReport;
use crate::dissemination::Environment;
use crate::dissemination::peers::compute_median;
use crate::policy::{
    MIN_SEND_WINDOW_BYTES, NORMAL_LANE_DELAY, SEND_WINDOW_BACKLOG, SEND_WINDOW_FACTORS,
};
use crate::reindexing::IndexMap;

pub(crate) struct SendWindow {
    /// The uncommitted batches, oldest first.
    batches: VecDeque<SentBatch>,
    /// The cost of all batches that were sent.
    sent_cost: u64,
    /// The part of `sent_cost` that has committed, or that half of the healthy peers have processed.
    acknowledged_cost: u64,
    /// By peer.
    acknowledgements: Vec<Acknowledgement>,
    /// The most unacknowledged cost.
    limit: f64,
    min_limit: f64,
    /// How much longer than normal the peers take to process the lane.
    backlog: Duration,
}

struct SentBatch {
    id: BatchId,
    sent_at: Duration,
    /// The `sent_cost` before this batch.
    offset: u64,
}

/// What a peer's last heartbeat has shown.
#[derive(Default, Clone, Copy)]
struct Acknowledgement {
    cost: u64,
    /// The age of the oldest batch that the peer had not processed, less the unloaded round trip.
    delay: Duration,
}

impl SendWindow {
    pub fn new(env: &Environment) -> Self {
        Self {
            batches: VecDeque::new(),
            sent_cost: 0,
            acknowledged_cost: 0,
            acknowledgements: vec![Acknowledgement::default(); env.get_committee().get_size()],
            limit: f64::INFINITY,
            min_limit: MIN_SEND_WINDOW_BYTES as f64,
            backlog: Duration::ZERO,
        }
    }

    pub fn is_open(&self) -> bool {
        self.get_unacknowledged_cost() < self.limit
    }

    pub fn get_limit(&self) -> u64 {
        self.limit as u64
    }

    pub fn get_backlog(&self) -> Duration {
        self.backlog
    }

    pub fn record_batch(&mut self, id: BatchId, cost: usize, now: Duration) {
        self.batches.push_back(SentBatch { id, sent_at: now, offset: self.sent_cost });
        self.sent_cost += cost as u64;
    }

    /// Iterates over the uncommitted batches that were sent at or after `time`.
    pub fn iter_sent_since(&self, time: Duration) -> impl Iterator<Item = &BatchId> {
        self.batches.iter().filter(move |batch| batch.sent_at >= time).map(|batch| &batch.id)
    }

    pub fn handle_commit(&mut self, cut: &Cut) {
        while self.batches.pop_front_if(|batch| !cut.is_below(&batch.id)).is_some() {}
        let committed_cost = self.batches.front().map_or(self.sent_cost, |batch| batch.offset);
        self.acknowledged_cost = self.acknowledged_cost.max(committed_cost);
    }

    /// Takes the `report` in a heartbeat of `peer`. The medians lie between the values
    /// of two honest peers, whatever f others report.
    pub fn handle_acknowledgement(
        &mut self,
        env: &Environment,
        peer: ValidatorIndex,
        report: &FlowReport,
    ) {
        let index =
            self.batches.partition_point(|it| Some(it.id.get_slot()) <= report.received_slot);
        let index = index.saturating_sub(report.unprocessed_count.into());
        let (cost, sent_at) = (self.batches.get(index))
            .map_or((self.sent_cost, env.get_time()), |batch| (batch.offset, batch.sent_at));
        let delay =
            env.get_time().saturating_sub(sent_at + env.peers.get_unloaded_round_trip(peer));
        self.acknowledgements[peer.as_usize()] = Acknowledgement { cost, delay };
        let iter_acknowledgements = || {
            let peers = env.peers.get_healthy().iter().filter(|&it| it != env.config.own_index);
            peers.map(|peer| self.acknowledgements[peer.as_usize()])
        };
        let cost = compute_median(iter_acknowledgements().map(|it| it.cost));
        let delay = compute_median(iter_acknowledgements().map(|it| it.delay));
        let unacknowledged_cost = self.get_unacknowledged_cost();
        let was_congested = self.backlog > SEND_WINDOW_BACKLOG;
        self.acknowledged_cost = self.acknowledged_cost.max(cost);
        self.backlog = delay.saturating_sub(NORMAL_LANE_DELAY);
        if !was_congested && self.backlog > SEND_WINDOW_BACKLOG {
            self.limit = self.limit.min(unacknowledged_cost).max(self.min_limit);
        }
    }

    /// Runs once per heartbeat, `elapsed` after the previous one.
    pub fn update_limit(&mut self, env: &Environment, elapsed: Duration) {
        // The time from a batch to its acknowledgement at the highest backlog. On average it waits for
        // half of a loaded validator's heartbeat interval.
        let period = env.timing.quorum_round_trip
            + env.config.parameters.heartbeat_interval / 4
            + NORMAL_LANE_DELAY
            + SEND_WINDOW_BACKLOG;
        let [min_factor, max_factor] = SEND_WINDOW_FACTORS;
        let factor =
            SEND_WINDOW_BACKLOG.div_duration_f64(self.backlog).sqrt().clamp(min_factor, max_factor);
        // A small lane did not cause the backlog, and keeps its rate.
        let min_rate = env.grants.get_mean_received_rate() / 2;
        let [min_limit, max_limit] = [min_rate, env.grants.common_grant]
            .map(|rate| (rate as f64 * period.as_secs_f64()).max(MIN_SEND_WINDOW_BYTES as f64));
        self.limit *= factor.powf(elapsed.div_duration_f64(period));
        self.min_limit = min_limit.min(max_limit);
        self.limit = self.limit.clamp(self.min_limit, max_limit);
    }

    fn get_unacknowledged_cost(&self) -> f64 {
        (self.sent_cost - self.acknowledged_cost) as f64
    }

    pub fn reindex(&mut self, own_index: ValidatorIndex, indexes: &IndexMap) {
        self.batches.iter_mut().for_each(|batch| batch.id.owner = own_index);
        indexes.move_values(&mut self.acknowledgements, Acknowledgement::default);
    }
}
