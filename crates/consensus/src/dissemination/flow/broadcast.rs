//! F7: sends this validator's batches, directly or through relays, and follows their delivery.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiravale_types::{Batch, Incarnation, TokenBucket, ValidatorIndex, ValidatorSet};

use super::forwarding::sign_route;
use super::get_min_copy_count;
use super::relay_groups::{Group, select_groups};
use crate::dissemination::Environment;
use crate::policy::{
    AVERAGE_COPY_FRACTION, COPY_BURST, COPY_FRACTION, HIDDEN_DETOUR, MAX_SLACK, MIN_RELAYED_SLACK,
    RELAY_BURST, RELAY_GROUP_SIZE, RELAY_LOSS_DELAY, RELAY_PENALTY_DURATION, ROUTE_LIFETIME,
};
use crate::reindexing::IndexMap;
use crate::{Action, Heartbeat, Recipient, Route};

pub(crate) struct Broadcast {
    /// The bytes of the copies that this validator sends itself.
    copy_budget: TokenBucket,
    /// By relay, the use of the quota that it grants.
    relay_quotas: Vec<TokenBucket>,
    /// The recent batches, oldest first.
    deliveries: VecDeque<Delivery>,
    /// Until when a relay is avoided for a member.
    penalties: BTreeMap<(ValidatorIndex, ValidatorIndex), Duration>,
}

struct Delivery {
    slot: (Incarnation, u64),
    sent_at: Duration,
    groups: Vec<Group>,
}

impl Broadcast {
    pub fn new(env: &Environment) -> Self {
        let size = env.get_committee().get_size();
        Self {
            copy_budget: TokenBucket::new(get_copy_rate(env), COPY_BURST),
            relay_quotas: vec![TokenBucket::new(0, RELAY_BURST); size],
            deliveries: VecDeque::new(),
            penalties: BTreeMap::new(),
        }
    }

    /// Runs once per heartbeat.
    pub fn update_rate(&mut self, env: &Environment) {
        let now = env.get_time();
        self.copy_budget.set_rate(get_copy_rate(env), now);
        self.penalties.retain(|_, until| now < *until);
        self.deliveries.retain(|delivery| now < delivery.sent_at + ROUTE_LIFETIME);
    }

    /// A batch that left at the time of the heartbeat's echo would have arrived just as `peer` sent
    /// the heartbeat. So each earlier batch that `peer` lacks is late by the difference.
    pub fn handle_heartbeat(
        &mut self,
        env: &mut Environment,
        peer: ValidatorIndex,
        Heartbeat { flow, echo_us, .. }: &Heartbeat,
    ) {
        let now = env.get_time();
        self.relay_quotas[peer.as_usize()].set_rate(flow.relay_quota_bytes_s.into(), now);
        let index = self.deliveries.partition_point(|it| Some(it.slot) <= flow.received_slot);
        let Some((missing, echo_us)) = self.deliveries.get(index).zip(*echo_us) else { return };
        let Some(&Group { relay, .. }) = missing.groups.iter().find(|it| it.members.contains(peer))
        else {
            return;
        };
        let expected_at = missing.sent_at
            + env.peers.get_detour([env.config.own_index, relay, peer])
            + env.get_congestion()
            + env.grants.capacity.backlog;
        if expected_at + RELAY_LOSS_DELAY < Duration::from_micros(echo_us).min(now)
            && self.penalties.insert((relay, peer), now + RELAY_PENALTY_DURATION).is_none()
        {
            env.count_branch("relay_penalized");
        }
    }

    pub fn send_batch(&mut self, env: &mut Environment, batch: &Batch) {
        let (byte_count, now) = (batch.get_packed_bytes().len(), env.get_time());
        let is_subscribed = |&peer: &ValidatorIndex| {
            peer != env.config.own_index
                && env.peers.get_flow_report(peer).is_none_or(|report| report.is_subscribed)
        };
        // A copy for a closed link costs no bandwidth, and so needs no relay.
        let (disconnected, mut recipients): (Vec<_>, Vec<_>) =
            (env.get_committee().iter_validators())
                .filter(is_subscribed)
                .partition(|&peer| env.is_disconnected(peer));
        for recipient in disconnected.into_iter().map(Recipient::One) {
            env.push_action(Action::SendBatch(recipient, batch.clone(), Route::Direct, MAX_SLACK));
        }
        // The link of a failed peer can stay open, while its clients' backlog needs the uplink. A stalled
        // peer downloads what it has missed.
        let is_uplink_full = now < env.grants.uplink_full_until;
        recipients.retain(|&peer| {
            env.peers.get_alive().contains(peer)
                || !(env.peers.has_quorum() && (is_uplink_full || env.peers.is_stalled(peer)))
        });
        let copy_count = (self.copy_budget.get_balance(now) / byte_count).min(recipients.len());
        self.copy_budget.take_tokens(copy_count * byte_count, now);
        let groups = self.select_routes(
            env,
            recipients,
            copy_count.max(get_min_copy_count(env.get_committee())),
            byte_count,
        );
        let get_slack = |&Group { relay, members }: &Group| {
            let routes = members.iter().chain([relay]).map(|to| [env.config.own_index, relay, to]);
            routes.map(|route| env.slack.get_relayed_slack(&env.peers, route)).min()
        };
        let mut copies: Vec<_> =
            groups.iter().filter_map(|it| get_slack(it).zip(Some(it))).collect();
        copies.sort_by_key(|&(slack, _)| slack);
        for (slack, &Group { relay, members }) in copies {
            self.relay_quotas[relay.as_usize()].take_tokens(members.len() * byte_count, now);
            let route = sign_route(&env.config, *batch.get_id(), relay, members);
            env.push_action(Action::SendBatch(Recipient::One(relay), batch.clone(), route, slack));
        }
        self.deliveries.push_back(Delivery {
            slot: batch.get_id().get_slot(),
            sent_at: now,
            groups,
        });
    }

    /// The leader gets a direct copy and forwards none, because every block waits for it. So do the
    /// others whose votes would wait for a relay, unless that leaves too few copies for the rest.
    fn select_routes(
        &self,
        env: &Environment,
        mut recipients: Vec<ValidatorIndex>,
        copy_count: usize,
        byte_count: usize,
    ) -> Vec<Group> {
        let (peers, own_index, now) = (&env.peers, env.config.own_index, env.get_time());
        let validators = env.get_committee().iter_validators();
        let slacks: Vec<_> =
            validators.map(|to| env.slack.get_slack(peers, own_index, to)).collect();
        let has_slack = |peer: &ValidatorIndex| slacks[peer.as_usize()] >= MIN_RELAYED_SLACK;
        let relayable_count = recipients.iter().copied().filter(has_slack).count();
        let saved_count = relayable_count - relayable_count.div_ceil(RELAY_GROUP_SIZE);
        let missing_count = recipients.len().saturating_sub(copy_count);
        let is_direct = |peer: &mut ValidatorIndex| {
            *peer == env.slack.leader
                || missing_count == 0
                || (missing_count <= saved_count && !has_slack(peer))
        };
        let mut groups: Vec<_> = (recipients.extract_if(.., is_direct))
            .map(|relay| Group { relay, members: ValidatorSet::default() })
            .collect();
        recipients.sort_by_key(|&peer| Reverse(peers.get_unloaded_round_trip(peer)));
        let get_relay_delay = |relay| {
            Duration::from_millis(
                peers.get_flow_report(relay).map_or(0, |it| it.relay_delay_ms.into()),
            )
        };
        // A peer reveals one lost batch at a time, so each report counts a little for all. f false
        // ones count as much as one for the peer itself.
        let mut shared_penalties = vec![Duration::ZERO; slacks.len()];
        for (relay, _) in self.penalties.keys() {
            shared_penalties[relay.as_usize()] +=
                RELAY_LOSS_DELAY / env.get_committee().get_fault_limit() as u32;
        }
        let get_detour = |relay, member| {
            let is_penalized = self.penalties.contains_key(&(relay, member));
            // A slow relay is worth using only where a detour would be.
            let excess_delay = get_relay_delay(relay).saturating_sub(HIDDEN_DETOUR);
            // The other half of the slack is for the queues of the owner and the relay.
            (peers.get_detour([own_index, relay, member]) + excess_delay)
                .saturating_sub(slacks[member.as_usize()] / 2)
                + RELAY_LOSS_DELAY * u32::from(is_penalized)
                + shared_penalties[relay.as_usize()]
        };
        // A relay near the owner is no detour for anyone, and is saved for those with no other.
        let get_round_trip = |peer| peers.get_unloaded_round_trip(peer);
        let max_round_trip = recipients.first().copied().map_or(Duration::ZERO, get_round_trip);
        let get_proximity_cost = |relay| (max_round_trip - get_round_trip(relay)) / 16;
        let get_queue_delay = |relay: ValidatorIndex, member_count: usize| {
            // A batch that goes to a stopped relay delays its block, so this is stricter than silence.
            let is_responsive = peers.get_healthy().contains(relay)
                && !peers.is_leaving(relay)
                && now < peers.get_heard_at(relay) + env.config.parameters.silence_timeout / 2;
            let mut quota = self.relay_quotas[relay.as_usize()].clone();
            // A relay sends at the speed of its link, which is several times its quota.
            (is_responsive && quota.try_take_tokens(member_count * byte_count, now))
                .then(|| get_relay_delay(relay) + quota.get_refill_duration(now) / 4)
                .filter(|&delay| delay <= RELAY_BURST)
                .map(|delay| delay + get_proximity_cost(relay))
        };
        let copy_count = copy_count - groups.len();
        groups.extend(select_groups(recipients, copy_count, get_detour, get_queue_delay));
        groups
    }

    pub fn reindex(&mut self, indexes: &IndexMap) {
        indexes.move_values(&mut self.relay_quotas, || TokenBucket::new(0, RELAY_BURST));
        self.deliveries.clear();
        let penalties = self.penalties.iter().filter_map(|(&(relay, member), &until)| {
            Some(((indexes.map_index(relay)?, indexes.map_index(member)?), until))
        });
        self.penalties = penalties.collect();
    }
}

/// Returns the rate of the own copies above which the lane uses relays. They help only a lane that is
/// busier than the average one.
pub(super) fn get_copy_rate(env: &Environment) -> u64 {
    let is_busy = env.grants.is_lane_busy(env.config.own_index);
    let total_rate = env.grants.compute_byte_rate(env.grants.get_total_rate());
    let average_copy_rate =
        if is_busy { 0 } else { (total_rate as f64 * AVERAGE_COPY_FRACTION) as u64 };
    average_copy_rate.max((env.grants.get_copy_capacity() as f64 * COPY_FRACTION) as u64)
}
