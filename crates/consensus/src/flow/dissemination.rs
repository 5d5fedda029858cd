//! F7: sends this validator's batches, directly or through relays, and follows their delivery.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiravale_types::{Batch, Incarnation, TokenBucket, ValidatorIndex, ValidatorSet};

use super::forwarding::sign_route;
use super::relay_groups::{Group, select_groups};
use crate::environment::Environment;
use crate::policy::{
    COPY_BURST, HIDDEN_DETOUR, MIN_COPY_COUNT, PREFERRED_COPY_FRACTION, RELAY_BURST,
    RELAY_LOSS_DELAY, RELAY_PENALTY_DURATION, TOLERATED_COPY_FRACTION, WINDOW_DURATION,
};
use crate::{Action, Heartbeat, Recipient, Route};

pub(crate) struct Dissemination {
    /// The bytes of the copies that this validator sends itself, at each rate of `get_copy_rates`.
    copy_budgets: [TokenBucket; 2],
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

impl Dissemination {
    pub fn new(env: &Environment) -> Self {
        let size = env.get_committee().get_size();
        Self {
            copy_budgets: get_copy_rates(env).map(|rate| TokenBucket::new(rate, COPY_BURST)),
            relay_quotas: vec![TokenBucket::new(0, RELAY_BURST); size],
            deliveries: VecDeque::new(),
            penalties: BTreeMap::new(),
        }
    }

    /// Runs once per heartbeat.
    pub fn update_rate(&mut self, env: &Environment) {
        let now = env.get_time();
        for (budget, rate) in self.copy_budgets.iter_mut().zip(get_copy_rates(env)) {
            budget.set_rate(rate, now);
        }
        self.penalties.retain(|_, until| now < *until);
        self.deliveries.retain(|delivery| now < delivery.sent_at + WINDOW_DURATION);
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
        let group = missing.groups.iter().find(|group| group.members.contains(peer));
        let detour = group.map_or(Duration::ZERO, |group| env.peers.get_detour(group.relay, peer));
        let delay =
            Duration::from_micros(echo_us).min(now).saturating_sub(missing.sent_at + detour);
        if let Some(group) = group.filter(|_| {
            delay > RELAY_LOSS_DELAY + env.get_congestion() + env.grants.capacity.backlog
        }) && self.penalties.insert((group.relay, peer), now + RELAY_PENALTY_DURATION).is_none()
        {
            env.count_branch("relay_penalized");
        }
    }

    pub fn send_batch(
        &mut self,
        env: &mut Environment,
        batch: &Batch,
        leader: Option<ValidatorIndex>,
    ) {
        let (byte_count, now) = (batch.as_bytes().len(), env.get_time());
        let is_subscribed = |&peer: &ValidatorIndex| {
            peer != env.config.own_index
                && env.peers.get_flow_report(peer).is_none_or(|report| report.is_subscribed)
        };
        let recipients: Vec<_> =
            env.get_committee().iter_validators().filter(is_subscribed).collect();
        let [min_count, max_count] = [0, 1].map(|index| {
            let budget = &mut self.copy_budgets[index];
            let copy_count = (budget.get_balance(now) / byte_count).min(recipients.len());
            budget.take_tokens(copy_count * byte_count, now);
            copy_count.max(MIN_COPY_COUNT)
        });
        let peer_count = env.get_committee().get_size() - 1;
        let is_broadcast = min_count.min(recipients.len()) == peer_count;
        let groups = if is_broadcast {
            env.push_action(Action::SendBatch(Recipient::All, batch.clone(), Route::Direct));
            Vec::new()
        } else {
            self.select_routes(
                env,
                recipients,
                leader,
                [min_count.min(max_count), max_count],
                byte_count,
            )
        };
        for &Group { relay, members } in &groups {
            self.relay_quotas[relay.as_usize()].take_tokens(members.len() * byte_count, now);
            let route = sign_route(&env.config, *batch.get_id(), relay, members);
            env.push_action(Action::SendBatch(Recipient::One(relay), batch.clone(), route));
        }
        self.deliveries.push_back(Delivery {
            slot: batch.get_id().get_slot(),
            sent_at: now,
            groups,
        });
    }

    /// The leader gets the first copy and forwards none, because every block waits for it.
    fn select_routes(
        &self,
        env: &Environment,
        mut recipients: Vec<ValidatorIndex>,
        leader: Option<ValidatorIndex>,
        copy_counts: [usize; 2],
        byte_count: usize,
    ) -> Vec<Group> {
        let (peers, now) = (&env.peers, env.get_time());
        let leaders = recipients.extract_if(.., |peer| Some(*peer) == leader);
        let mut groups: Vec<_> =
            leaders.map(|relay| Group { relay, members: ValidatorSet::default() }).collect();
        recipients.sort_by_key(|&peer| Reverse(peers.get_unloaded_round_trip(peer)));
        let get_relay_delay = |relay| {
            Duration::from_millis(
                peers.get_flow_report(relay).map_or(0, |it| it.relay_delay_ms.into()),
            )
        };
        let get_detour = |relay, member| {
            let is_penalized = self.penalties.contains_key(&(relay, member));
            // A slow relay is worth using only where a detour would be.
            let excess_delay = get_relay_delay(relay).saturating_sub(HIDDEN_DETOUR);
            peers.get_detour(relay, member)
                + excess_delay
                + RELAY_LOSS_DELAY * u32::from(is_penalized)
        };
        // A relay near the owner is no detour for anyone, and is saved for those with no other.
        let get_round_trip = |peer| peers.get_unloaded_round_trip(peer);
        let max_round_trip = recipients.first().copied().map_or(Duration::ZERO, get_round_trip);
        let get_proximity_cost = |relay| (max_round_trip - get_round_trip(relay)) / 16;
        let get_queue_delay = |relay: ValidatorIndex, member_count: usize| {
            // A batch that goes to a stopped relay delays its block, so this is stricter than silence.
            let is_responsive = peers.get_healthy().contains(relay)
                && now < peers.get_heard_at(relay) + env.config.parameters.silence_timeout / 2;
            let mut quota = self.relay_quotas[relay.as_usize()].clone();
            // A relay sends at the speed of its link, which is several times its quota.
            (is_responsive && quota.try_take_tokens(member_count * byte_count, now))
                .then(|| get_relay_delay(relay) + quota.get_refill_duration(now) / 4)
                .filter(|&delay| delay <= RELAY_BURST)
                .map(|delay| delay + get_proximity_cost(relay))
        };
        let [min_count, max_count] = copy_counts.map(|count| count - groups.len());
        groups.extend(select_groups(
            recipients,
            min_count..=max_count,
            get_detour,
            get_queue_delay,
        ));
        groups
    }
}

/// Returns the rates of the own copies above which the lane uses relays with hidden detours, and any
/// relays. A visible detour helps only a lane that is busier than the average one.
fn get_copy_rates(env: &Environment) -> [u64; 2] {
    let max = env.grants.get_copy_capacity();
    let [preferred, tolerated] = [PREFERRED_COPY_FRACTION, TOLERATED_COPY_FRACTION]
        .map(|fraction| (max as f64 * fraction) as u64);
    let is_busy = env.grants.is_lane_busy(env.config.own_index);
    let average_copy_rate = if is_busy { 0 } else { env.grants.get_total_rate() * 9 / 8 };
    [preferred, tolerated.max(average_copy_rate)]
}
