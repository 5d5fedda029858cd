//! F3: receivers grant rates.
//!
//! A validator estimates the total rate that it can process and divides that
//! among the lanes max-min fairly, by their declared demand. The result is one number, its grant:
//! the rate that no lane may exceed. All rates are in bytes of cost per second.

use std::cmp::Reverse;
use std::time::Duration;

use kiravale_types::{Batch, TokenBucket, ValidatorIndex};

use super::capacity::Capacity;
use super::{compute_batch_cost, get_min_copy_count};
use crate::dissemination::peers::{Peers, select_lowest};
use crate::policy::{
    BATCH_UPLINK_FRACTION, BURSTING_LANE_COUNT, BUSY_BYTES_PER_S, CAPACITY_AVERAGING_TIME,
    COPY_BURST, DOMINANT_LANE_FACTORS, DOWNLINK_FRACTION, FAULTY_PEER_LINK_FRACTIONS,
    MAX_RELAY_BACKLOG, MAX_UPLINK_FACTOR, MIN_FULL_BATCH_BYTES, RESERVED_BYTES_PER_S,
    UNMET_DEMAND_DURATION, UNMET_DEMAND_MEMORY,
};
use crate::reindexing::IndexMap;
use crate::{Config, LinkRates};

pub(crate) struct Grants {
    /// The total rate of all lanes that this validator can process.
    pub capacity: Capacity,
    /// The rate at which it may send copies of batches, in packed bytes.
    pub uplink_rate: u64,
    /// The same for receiving.
    pub downlink_rate: u64,
    /// The part of `uplink_rate` that the replies to clients use.
    pub reply_rate: u64,
    /// The recent ratio of the batches' cost to their packed bytes.
    cost_per_byte: f64,
    /// Forwarded copies use it up too, and the own lane waits for it.
    pub uplink_budget: TokenBucket,
    /// Until when late acknowledgements of the own lane may be due to a backlog of the own uplink.
    pub uplink_full_until: Duration,
    /// What this validator grants to each lane.
    pub own_grant: u64,
    /// What the validators together grant to each lane.
    pub common_grant: u64,
    /// The rate of the own lane.
    pub send_rate: u64,
    /// The rate that no honest owner exceeds.
    pub receive_rate: u64,
    /// Whether a lane demands more than a quorum grants.
    pub is_overloaded: bool,
    /// [`crate::FlowReport::is_lane_dominant`].
    pub is_own_lane_dominant: bool,
    /// The slow moving averages of the own lane's rate and of the mean lane's.
    average_rates: [f64; 2],
    /// Per lane, the cost that has arrived, decayed by half at each update.
    received_costs: Vec<usize>,
    /// The packed bytes of that cost in all lanes, decayed likewise.
    received_bytes: usize,
    /// The time in which it arrived, decayed likewise.
    received_duration: Duration,
    /// Per lane, the bytes that it has declared and was granted but has not sent, decayed.
    unmet_bytes: Vec<f64>,
    /// The total rate that has arrived.
    received_rate: u64,
    /// Per lane, the part of its demand that a quorum grants.
    lane_rates: Vec<u64>,
    updated_at: Duration,
}

impl Grants {
    pub fn new(config: &Config, peers: &Peers, now: Duration) -> Self {
        let mut grants = Self {
            capacity: Capacity::new(RESERVED_BYTES_PER_S as f64),
            uplink_rate: 0,
            downlink_rate: 0,
            reply_rate: 0,
            cost_per_byte: 1.0,
            received_bytes: 0,
            uplink_budget: TokenBucket::new(0, COPY_BURST),
            uplink_full_until: Duration::ZERO,
            common_grant: 0,
            received_rate: 0,
            unmet_bytes: vec![0.0; config.committee.get_size()],
            own_grant: 0,
            send_rate: 0,
            receive_rate: 0,
            is_overloaded: false,
            is_own_lane_dominant: false,
            average_rates: [0.0; 2],
            received_costs: vec![0; config.committee.get_size()],
            received_duration: Duration::ZERO,
            lane_rates: Vec::new(),
            updated_at: now,
        };
        grants.set_link_rates(config, peers, None, now);
        grants.update_rates(config, peers, 0, Duration::ZERO, now);
        grants
    }

    /// Derives the limits of batches from `measured_rates`, or else from `uplink_mbit_s`.
    pub fn set_link_rates(
        &mut self,
        config: &Config,
        peers: &Peers,
        measured_rates: Option<LinkRates>,
        now: Duration,
    ) {
        let uplink_mbit_s = config.parameters.uplink_mbit_s.map_or(u32::MAX, u32::from);
        let configured_rate = u64::from(uplink_mbit_s) * 125_000;
        let has_faulty_peer = config.committee.iter_validators().any(|it| peers.is_penalized(it));
        let [batch_fraction, downlink_fraction] = match has_faulty_peer {
            true => FAULTY_PEER_LINK_FRACTIONS,
            false => [BATCH_UPLINK_FRACTION, DOWNLINK_FRACTION],
        };
        let [uplink_rate, downlink_rate] = measured_rates
            .map_or([configured_rate; 2], |rates| [rates.uplink, rates.downlink])
            .map(|rate| rate as f64 * batch_fraction);
        (self.uplink_rate, self.downlink_rate) = (uplink_rate as u64, downlink_rate as u64);
        self.reply_rate = measured_rates.map_or(0, |rates| rates.replies.min(self.uplink_rate / 2));
        self.uplink_budget.set_rate(self.uplink_rate, now);
        let received_cost: usize = self.received_costs.iter().sum();
        // The few small batches of an idle ledger say little about the next burst.
        let max_cost_per_byte = 1.0 + self.received_bytes as f64 / MIN_FULL_BATCH_BYTES as f64;
        self.cost_per_byte = (received_cost as f64 / self.received_bytes.max(1) as f64)
            .clamp(1.0, max_cost_per_byte);
        // A faulty owner can raise the ratio with small requests, and then send large ones.
        let cost_per_byte = if has_faulty_peer { 1.0 } else { self.cost_per_byte };
        self.capacity.max_rate = downlink_rate * downlink_fraction * cost_per_byte;
    }

    /// Lowers the rate of `uplink_budget` by up to half while copies wait for `backlog`. Parity, answers and
    /// catch-up take a varying part of the uplink, and peers would fetch the batches in its queue again.
    pub fn set_uplink_backlog(&mut self, backlog: Duration, deadline: Duration, now: Duration) {
        let excess = backlog.saturating_sub(COPY_BURST).div_duration_f64(MAX_RELAY_BACKLOG);
        let rate = self.uplink_rate as f64 * (1.0 - excess).max(0.5);
        self.uplink_budget.set_rate(rate as u64, now);
        if excess > 0.0 {
            self.uplink_full_until = now + deadline;
        }
    }

    /// Runs once per heartbeat.
    pub fn update_rates(
        &mut self,
        config: &Config,
        peers: &Peers,
        own_demand: u64,
        backlog: Duration,
        now: Duration,
    ) {
        let committee = &config.committee;
        let received_rates = self.take_received_rates(config, now);
        let elapsed = now.saturating_sub(std::mem::replace(&mut self.updated_at, now));
        let demands = self.update_demands(config, peers, own_demand, &received_rates, elapsed);
        self.received_rate = received_rates.iter().sum();
        self.capacity.update_estimate(backlog, self.received_rate as f64, elapsed);
        self.update_dominance(received_rates[config.own_index.as_usize()], elapsed);
        let granted_rate = self.capacity.get_rate();
        self.own_grant = compute_grant(granted_rate, &demands);

        let reports = peers.get_healthy().iter().filter_map(|peer| peers.get_flow_report(peer));
        let peer_grants = reports.map(|report| report.grant_bytes_s.into());
        let grants: Vec<_> = peer_grants.chain([self.own_grant]).map(Reverse).collect();
        let get_highest = |rank| select_lowest(grants.iter().copied(), rank).map(|grant| grant.0);
        // The f lowest grants may be false, however many validators are down.
        let quorum_rank = grants.len().saturating_sub(committee.get_fault_limit());
        let quorum_grant = get_highest(quorum_rank).unwrap_or(self.own_grant);
        self.is_overloaded = demands.iter().any(|&demand| demand > quorum_grant);
        // A slow validator that fell behind could not serve its own clients. The lowest grant
        // prevents that, and can take neither the reservations nor half of a quorum's grant.
        let mut competing_rates = received_rates.clone();
        competing_rates[config.own_index.as_usize()] = RESERVED_BYTES_PER_S;
        let guaranteed =
            compute_grant(RESERVED_BYTES_PER_S, &competing_rates).max(quorum_grant / 2);
        let lowest_grant = get_highest(grants.len()).unwrap_or(self.own_grant);
        let common_grant = quorum_grant.min(lowest_grant.max(guaranteed));
        self.common_grant = common_grant;
        let max_byte_rate = self.uplink_rate / get_min_copy_count(committee) as u64;
        self.send_rate = common_grant.min((max_byte_rate as f64 * self.cost_per_byte) as u64);
        // Faulty validators can tell an owner higher grants than they tell this validator.
        let weak_quorum_grant = get_highest(committee.get_weak_quorum()).unwrap_or(0);
        self.receive_rate = weak_quorum_grant.max(self.own_grant) * 5 / 4;
        self.lane_rates = demands.iter().map(|&demand| demand.min(common_grant)).collect();
    }

    /// Copies of other lanes do not deepen an overdraft, or their owners could stop the own lane.
    pub fn record_sent_copies(&mut self, byte_count: usize, is_own: bool, now: Duration) {
        if is_own || self.uplink_budget.get_ready_time() <= now {
            self.uplink_budget.take_tokens(byte_count, now);
        }
    }

    pub fn record_received_batch(&mut self, batch: &Batch) {
        self.received_costs[batch.get_id().owner.as_usize()] += compute_batch_cost(batch);
        self.received_bytes += batch.get_packed_bytes().len();
    }

    pub fn get_lane_rate(&self, owner: ValidatorIndex) -> u64 {
        self.lane_rates[owner.as_usize()]
    }

    /// Returns the packed bytes per second that a link carries for `cost_rate`.
    pub fn compute_byte_rate(&self, cost_rate: u64) -> u64 {
        (cost_rate as f64 / self.cost_per_byte) as u64
    }

    /// Returns whether the lane of `owner` has a high rate, and over twice the mean.
    pub fn is_lane_busy(&self, owner: ValidatorIndex) -> bool {
        let mean_rate = self.get_total_rate() / self.lane_rates.len() as u64;
        self.get_lane_rate(owner) > BUSY_BYTES_PER_S.max(2 * mean_rate)
    }

    pub fn get_mean_received_rate(&self) -> u64 {
        self.received_rate / self.received_costs.len() as u64
    }

    pub fn get_total_rate(&self) -> u64 {
        self.lane_rates.iter().sum()
    }

    /// F7: returns the rate that the uplink and the transport thread have for the own lane's copies.
    pub fn get_copy_capacity(&self) -> u64 {
        let total_rate = self.get_total_rate().max(RESERVED_BYTES_PER_S);
        self.uplink_rate.min(MAX_UPLINK_FACTOR * total_rate)
    }

    /// Returns the demand that counts for each lane. A false one would take capacity from the others
    /// at no cost to its sender, so a declaration counts only until the lane should have met it.
    fn update_demands(
        &mut self,
        config: &Config,
        peers: &Peers,
        own_demand: u64,
        received_rates: &[u64],
        elapsed: Duration,
    ) -> Vec<u64> {
        let decay = 1.0 - elapsed.div_duration_f64(UNMET_DEMAND_MEMORY).min(1.0);
        let get_declared = |owner| match peers.get_flow_report(owner) {
            _ if owner == config.own_index => own_demand.min(u32::MAX.into()),
            report => report.map_or(0, |it| it.demand_bytes_s.into()),
        };
        // `own_grant` rises when a declaration stops counting, which would make it count again.
        let declarations: Vec<_> = config.committee.iter_validators().map(get_declared).collect();
        let declared_grant = compute_grant(self.capacity.get_rate(), &declarations);
        let lanes =
            config.committee.iter_validators().zip(received_rates).zip(&mut self.unmet_bytes);
        let demands = lanes.map(|((owner, &received_rate), unmet_bytes)| {
            let declared = get_declared(owner);
            if owner == config.own_index {
                return declared;
            }
            let max_unmet_bytes =
                declared_grant.min(declared) as f64 * UNMET_DEMAND_DURATION.as_secs_f64();
            let unmet_rate = self.own_grant.min(declared).saturating_sub(received_rate * 3 / 2);
            *unmet_bytes = *unmet_bytes * decay + unmet_rate as f64 * elapsed.as_secs_f64();
            let is_rising = declared > 2 * received_rate && *unmet_bytes < max_unmet_bytes;
            let is_limited = unmet_rate == 0 && declared >= self.own_grant;
            if is_rising || is_limited { declared.max(received_rate) } else { received_rate }
        });
        demands.collect()
    }

    fn update_dominance(&mut self, own_rate: u64, elapsed: Duration) {
        let weight = elapsed.div_duration_f64(CAPACITY_AVERAGING_TIME).min(1.0);
        let rates =
            [own_rate, self.received_rate.max(BUSY_BYTES_PER_S) / self.received_costs.len() as u64];
        for (average, rate) in self.average_rates.iter_mut().zip(rates) {
            *average += weight * (rate as f64 - *average);
        }
        let [own_rate, mean_rate] = self.average_rates;
        let factor = DOMINANT_LANE_FACTORS[usize::from(!self.is_own_lane_dominant)];
        self.is_own_lane_dominant = own_rate > factor * mean_rate;
    }

    /// Returns the moving average of each lane's rate.
    fn take_received_rates(&mut self, config: &Config, now: Duration) -> Vec<u64> {
        self.received_duration += now.saturating_sub(self.updated_at);
        let duration = self.received_duration.max(config.parameters.heartbeat_interval / 2);
        let get_rate = |&cost| (cost as f64 / duration.as_secs_f64()) as u64;
        let rates = self.received_costs.iter().map(get_rate).collect();
        self.received_costs.iter_mut().for_each(|cost| *cost /= 2);
        self.received_bytes /= 2;
        self.received_duration /= 2;
        rates
    }

    pub fn reindex(&mut self, indexes: &IndexMap) {
        indexes.move_values(&mut self.received_costs, || 0);
        indexes.move_values(&mut self.unmet_bytes, || 0.0);
        indexes.move_values(&mut self.lane_rates, || 0);
    }
}

/// Returns the rate that each member may use at once.
pub(crate) fn get_reserved_rate(config: &Config) -> u64 {
    RESERVED_BYTES_PER_S / config.committee.get_size() as u64
}

/// Returns the max-min fair limit of a lane. With spare capacity it is above every demand, so that
/// a burst need not wait for a grant.
fn compute_grant(total_rate: u64, demands: &[u64]) -> u64 {
    let mut demands = demands.to_vec();
    demands.sort_unstable();
    let mut spare_rate = total_rate;
    for (index, &demand) in demands.iter().enumerate() {
        let equal_share = spare_rate / (demands.len() - index) as u64;
        if demand > equal_share {
            return equal_share;
        }
        spare_rate -= demand;
    }
    demands.last().unwrap_or(&0) + spare_rate / BURSTING_LANE_COUNT
}

#[cfg(test)]
mod tests {
    use super::compute_grant;

    #[test]
    fn busy_lanes_share_what_the_others_leave() {
        assert_eq!(compute_grant(100, &[10, 500, 20, u32::MAX.into()]), 35);
    }

    #[test]
    fn any_lane_may_burst_into_a_part_of_the_spare_capacity() {
        assert_eq!(compute_grant(100, &[0, 30, 10, 0]), 50);
    }
}
