//! F7: a relay forwards within a quota for each owner, and a recipient limits the sum over all relays.

use std::time::Duration;

use kiravale_types::{
    Batch, BatchId, Committee, Cut, RelayAssignment, TokenBucket, ValidatorIndex, ValidatorSet,
};

use super::broadcast::get_copy_rate;
use super::get_min_copy_count;
use super::relay_groups::compute_max_member_count;
use crate::dissemination::Environment;
use crate::policy::{
    BURSTING_LANE_COUNT, BUSY_BYTES_PER_S, MAX_RELAY_BACKLOG, MAX_RELAY_FACTOR,
    MAX_SMALL_BATCHES_PER_S, MIN_FULL_BATCH_BYTES, RECEIVE_BURST, RELAY_BURST, RELAY_QUOTA_DECAY,
    RESERVED_BYTES_PER_S, WINDOW_BATCH_COUNT,
};
use crate::recent_cache::RecentCache;
use crate::reindexing::IndexMap;
use crate::{Action, Config, Recipient, RelayHeader, Route};

pub(crate) struct Forwarding {
    /// By owner. Those of lanes that need no relay yet add up to more than `total`.
    quotas: Vec<Quota>,
    total: Quota,
    /// By owner, the number of forwarded batches that are not full. A copy costs its recipient a
    /// verification, however few bytes it has.
    small_batch_rates: Vec<TokenBucket>,
    /// By owner.
    received_copies: Vec<ReceivedCopies>,
}

#[derive(Clone)]
struct Quota {
    granted_rate: u64,
    /// Its rate falls only slowly to `granted_rate`. An owner learns of a reduction after a heartbeat and
    /// a message delay, and each dropped batch delays a block by a fetch.
    bucket: TokenBucket,
}

/// What the relays of one lane have sent to this validator.
struct ReceivedCopies {
    /// The relay of each of as many batches as a lane holds.
    relays: RecentCache<BatchId, ValidatorIndex>,
    /// Copies that the lane does not admit overdraw it.
    rate: TokenBucket,
}

/// Returns the route of the owner's copy for `relay`.
pub(crate) fn sign_route(
    config: &Config,
    batch: BatchId,
    relay: ValidatorIndex,
    recipients: ValidatorSet,
) -> Route {
    if recipients.is_empty() {
        return Route::Direct;
    }
    let set_number = config.committee.get_number();
    let assignment = RelayAssignment { set_number, batch, relay, recipients };
    Route::Relay(RelayHeader::sign_assignment(assignment, &config.committee, &config.key))
}

impl Forwarding {
    pub fn new(committee: &Committee) -> Self {
        let small_batch_rate = TokenBucket::new(MAX_SMALL_BATCHES_PER_S, 2 * RELAY_BURST);
        let quota = Quota { granted_rate: 0, bucket: TokenBucket::new(0, 4 * RELAY_BURST) };
        let create_copies = |_| ReceivedCopies {
            relays: RecentCache::new(2 * WINDOW_BATCH_COUNT),
            rate: TokenBucket::new(0, RECEIVE_BURST),
        };
        Self {
            quotas: vec![quota.clone(); committee.get_size()],
            total: quota,
            small_batch_rates: vec![small_batch_rate; committee.get_size()],
            received_copies: committee.iter_validators().map(create_copies).collect(),
        }
    }

    /// Records a copy with a verified assignment. One that `relay` replays does not count, so only the
    /// owner can cause its lane to be refused.
    pub fn record_received_copy(
        &mut self,
        env: &mut Environment,
        committed_cut: &Cut,
        relay: ValidatorIndex,
        batch: &Batch,
    ) {
        let (id, now) = (*batch.get_id(), env.get_time());
        let copies = &mut self.received_copies[id.owner.as_usize()];
        match copies.relays.get(&id) {
            Some(&first_relay) if first_relay != relay => {
                env.count_branch("relay_assigned_twice");
                env.report_faulty(id.owner);
            }
            None if committed_cut.is_below(&id) => {
                copies.relays.insert(id, relay, 1);
                copies.rate.set_rate(env.grants.receive_rate, now);
                copies.rate.take_tokens(batch.as_bytes().len(), now);
            }
            _ => {}
        }
    }

    /// Returns [`crate::FlowReport::refused_lanes`].
    pub fn list_refused_lanes(&self, env: &Environment) -> ValidatorSet {
        let is_refused = |&owner: &ValidatorIndex| {
            env.peers.is_penalized(owner)
                || self.received_copies[owner.as_usize()].rate.get_ready_time() > env.get_time()
        };
        env.get_committee().iter_validators().filter(is_refused).collect()
    }

    pub fn get_quota(&self, owner: ValidatorIndex) -> u64 {
        self.quotas[owner.as_usize()].granted_rate
    }

    /// Returns the time that the uplink needs for the copies forwarded beyond its spare rate. Owners avoid
    /// a relay by its delay, and so leave this one before it must drop a batch.
    pub fn get_delay(&self, env: &Environment) -> Duration {
        let spare_fraction = self.total.bucket.get_rate() as f64 / env.grants.uplink_rate as f64;
        self.total.bucket.get_refill_duration(env.get_time()).mul_f64(spare_fraction)
    }

    /// Divides the uplink that the own lane leaves, in proportion to each lane's rate above the mean.
    pub fn update_quotas(&mut self, env: &Environment) {
        let Environment { config, grants, .. } = env;
        let (size, now) = (self.quotas.len() as u64, env.get_time());
        let lane_rate = grants.compute_byte_rate(grants.get_lane_rate(config.own_index));
        let copy_rate =
            get_copy_rate(env).max(lane_rate * get_min_copy_count(env.get_committee()) as u64);
        let own_rate =
            copy_rate.min(lane_rate * (env.peers.get_alive().len() as u64 - 1)) + grants.reply_rate;
        let max_rate = grants.get_total_rate().max(RESERVED_BYTES_PER_S) as f64 * MAX_RELAY_FACTOR;
        let spare_rate = grants.uplink_rate.saturating_sub(own_rate).min(max_rate as u64);
        self.total.set_rate(spare_rate, now);
        let mean_rate = grants.get_total_rate() / size;
        let get_excess = |owner| grants.get_lane_rate(owner).saturating_sub(mean_rate);
        let base_weight = mean_rate.max(BUSY_BYTES_PER_S) / 2;
        let peers = config.committee.iter_validators().filter(|&owner| owner != config.own_index);
        let total_weight = peers.map(get_excess).sum::<u64>() + BURSTING_LANE_COUNT * base_weight;
        for (owner, quota) in config.committee.iter_validators().zip(&mut self.quotas) {
            let fraction = (get_excess(owner) + base_weight) as f64 / total_weight as f64;
            quota.set_rate((spare_rate as f64 * fraction) as u64, now);
        }
    }

    /// Sends `batch` to those of `recipients` that accept its lane, the most urgent first, unless its
    /// owner's quota is used up or the uplink has a backlog.
    pub fn forward_batch(
        &mut self,
        env: &mut Environment,
        batch: &Batch,
        header: RelayHeader,
        recipients: ValidatorSet,
    ) {
        // The quotas leave no room for the answers to fetches, which an owner can cause too.
        // The reported backlog lacks the copies of the last rounds.
        if env.backlog.reported.uplink.max(self.get_delay(env)) > MAX_RELAY_BACKLOG {
            return env.count_branch("relay_backlog_exceeded");
        }
        let is_recipient = |&peer: &ValidatorIndex| {
            // A peer whose downlink is full may be silent, and its last refusal still applies.
            let report = env.peers.get_heartbeat(peer).map(|heartbeat| &heartbeat.flow);
            recipients.contains(peer)
                && peer != env.config.own_index
                && report.is_none_or(|it| !it.refused_lanes.contains(batch.get_id().owner))
        };
        let add_slack = |peer| {
            let route = [batch.get_id().owner, env.config.own_index, peer];
            (env.slack.get_relayed_slack(&env.peers, route), peer)
        };
        let mut recipients: Vec<_> =
            env.get_committee().iter_validators().filter(is_recipient).map(add_slack).collect();
        recipients.sort_unstable();
        // Only a faulty owner names more, to have each of its bytes multiplied.
        let copy_count = get_min_copy_count(env.get_committee());
        recipients.truncate(compute_max_member_count(self.quotas.len() - 1, copy_count));
        if !self.try_charge(batch, recipients.len(), env.get_time()) {
            return env.count_branch("relay_quota_exceeded");
        }
        env.count_branch("batch_forwarded");
        for (slack, peer) in recipients {
            env.push_action(Action::SendBatch(
                Recipient::One(peer),
                batch.clone(),
                Route::Relay(header),
                slack,
            ));
        }
    }

    fn try_charge(&mut self, batch: &Batch, copy_count: usize, now: Duration) -> bool {
        let (owner, batch_bytes) = (batch.get_id().owner, batch.as_bytes().len());
        let byte_count = copy_count * batch.get_packed_bytes().len();
        (batch_bytes >= MIN_FULL_BATCH_BYTES
            || self.small_batch_rates[owner.as_usize()].try_take_tokens(1, now))
            && self.quotas[owner.as_usize()].bucket.try_take_tokens(byte_count, now)
            && self.total.bucket.try_take_tokens(byte_count, now)
    }

    /// G4: keeps the quotas, which the owners go on using.
    pub fn enter_next_set(&mut self, committee: &Committee, indexes: &IndexMap) {
        let Self { mut quotas, total, .. } = std::mem::replace(self, Self::new(committee));
        indexes.move_values(&mut quotas, || self.total.clone());
        (self.quotas, self.total) = (quotas, total);
    }
}

impl Quota {
    fn set_rate(&mut self, rate: u64, now: Duration) {
        let decayed_rate = (self.bucket.get_rate() as f64 * RELAY_QUOTA_DECAY) as u64;
        self.bucket.set_rate(rate.max(decayed_rate), now);
        self.granted_rate = rate;
    }
}
