//! Up to f colluding validators that follow a [`Strategy`], and the search for the worst one.

mod chains;
mod colluder;
mod forgeries;
mod mutation;
mod search;
mod strategy;

use std::collections::{HashMap, VecDeque};
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Heartbeat, Message, Status, predict_leaders};
use kiravale_types::{Committee, Epoch, Mode, ValidatorIndex, ValidatorSet, View};
use kiravale_workload::Arrival;

use self::chains::Chains;
pub(super) use self::chains::Repetition;
pub use self::mutation::MoveClass;
pub use self::search::{Finding, Objective, SearchSettings, search_strategies};
pub use self::strategy::*;
use super::item::{Item, Kind};

/// The state of a strategy in one run. The default has no member.
#[derive(Default)]
pub(super) struct Coalition {
    pub(super) members: Vec<ValidatorIndex>,
    pub(super) refuses_clients: bool,
    honest: Vec<ValidatorIndex>,
    moves: Rc<[Move]>,
    /// The time of the first request.
    origin: Duration,
    /// For [`Effect::Pace`], by actor, target and kind.
    paced_flows: HashMap<(ValidatorIndex, ValidatorIndex, Kind), PacedFlow>,
    /// For [`Forgery::Resignation`], by actor and target: the epoch and the term of the last one.
    resigned_terms: HashMap<(ValidatorIndex, ValidatorIndex), (Epoch, u64)>,
    chains: Chains,
    clock_offset_ms: i64,
    /// The future requests of each colluder's own member.
    own_arrivals: HashMap<ValidatorIndex, VecDeque<Arrival>>,
}

#[derive(Default)]
struct PacedFlow {
    next_at: Duration,
    /// That of the last vote. A retransmission is dropped, so that it takes no interval.
    slot: Option<(Epoch, u64)>,
}

/// A validator at the moment at which it sends or receives.
#[derive(Clone, Copy)]
pub(super) struct Actor {
    pub(super) validator: ValidatorIndex,
    pub(super) leader: Option<ValidatorIndex>,
    pub(super) now: Duration,
}

impl Members {
    /// Returns the f colluders. `status` is that of any validator at time 0.
    pub(super) fn select_validators(
        self,
        committee: &Committee,
        status: &Status,
    ) -> Vec<ValidatorIndex> {
        let Self { includes_leader, order, start_percent } = self;
        let mut candidates: Vec<_> = committee.iter_validators().collect();
        candidates.rotate_left(scale_percent(start_percent.into(), committee.get_size()));
        match order {
            MemberOrder::Adjacent => {}
            MemberOrder::Spread => candidates.sort_by_key(|validator| validator.0 % 3),
            MemberOrder::NextLeaders => {
                let next = match status.mode {
                    Mode::Bft => (status.epoch, status.view),
                    Mode::Optimistic { .. } => (status.epoch.next(), View(1)),
                };
                candidates = predict_leaders(committee, status, next);
            }
        }
        candidates.retain(|&validator| Some(validator) != status.leader);
        let members = status.leader.filter(|_| includes_leader).into_iter().chain(candidates);
        members.take(committee.get_fault_limit()).collect()
    }
}

impl Coalition {
    pub(super) fn contains(&self, validator: ValidatorIndex) -> bool {
        self.members.contains(&validator)
    }

    /// Returns when `actor` sends something of `kind` to `peer`, or `None` if it never does.
    pub(super) fn schedule_output(
        &mut self,
        actor: Actor,
        peer: ValidatorIndex,
        kind: Kind,
        slot: Option<(Epoch, u64)>,
    ) -> Option<Duration> {
        let (mut time, mut interval) = (actor.now, Duration::ZERO);
        for effect in self.iter_effects(actor, peer) {
            match effect {
                Effect::Withhold { kinds } if kinds.contains(&kind) => return None,
                Effect::Delay { kinds, delay_ms } if kinds.contains(&kind) => {
                    time += convert_ms(*delay_ms)
                }
                Effect::Pace { kinds, interval_ms } if kinds.contains(&kind) => {
                    interval = convert_ms(*interval_ms)
                }
                _ => {}
            }
        }
        if !interval.is_zero() {
            let flow = self.paced_flows.entry((actor.validator, peer, kind)).or_default();
            if slot.is_some() && slot <= flow.slot {
                return None;
            }
            time = time.max(flow.next_at);
            *flow = PacedFlow { next_at: time + interval, slot: slot.or(flow.slot) };
        }
        Some(time)
    }

    /// Returns when the core of `actor` gets something of `kind` from `peer`, if it ever does.
    pub(super) fn schedule_input(
        &self,
        actor: Actor,
        peer: ValidatorIndex,
        kind: Kind,
    ) -> Option<Duration> {
        self.iter_effects(actor, peer).try_fold(actor.now, |time, effect| match effect {
            Effect::Ignore { kinds, delay_ms } if kinds.contains(&kind) => {
                Some(time + convert_ms((*delay_ms)?))
            }
            _ => Some(time),
        })
    }

    /// Applies the claims of `actor` to `item`, and returns how many copies it sends to `peer`.
    pub(super) fn falsify_item(&self, actor: Actor, peer: ValidatorIndex, item: &mut Item) -> u8 {
        if let Some(Heartbeat { wall_clock, .. }) = item.get_heartbeat_mut() {
            wall_clock.0 = wall_clock.0.saturating_sub_signed(self.clock_offset_ms);
        }
        let mut copy_count = 1;
        for effect in self.iter_effects(actor, peer) {
            match (effect, &mut *item) {
                (Effect::Claim(claim), Item::Message(message)) => {
                    claim.falsify_message(Rc::make_mut(message))
                }
                (Effect::Repeat { kinds, count }, item)
                    if kinds.contains(&item.get_kind(actor.validator)) =>
                {
                    copy_count = *count
                }
                _ => {}
            }
        }
        copy_count
    }

    fn iter_effects(&self, actor: Actor, peer: ValidatorIndex) -> impl Iterator<Item = &Effect> {
        let is_applicable = move |it: &&Move| {
            self.is_acting(it, actor) && self.select_targets(it.targets, actor, 0).contains(peer)
        };
        self.moves.iter().filter(is_applicable).map(|it| &it.effect)
    }

    fn is_acting(&self, Move { actors, start_ms, duration_ms, .. }: &Move, actor: Actor) -> bool {
        let (offset, start) = (actor.now.saturating_sub(self.origin), convert_ms(*start_ms));
        let is_leader = actor.leader == Some(actor.validator);
        let is_last = self.members.last() == Some(&actor.validator);
        self.contains(actor.validator)
            && offset >= start
            && duration_ms.is_none_or(|duration_ms| offset < start + convert_ms(duration_ms))
            && match actors {
                Actors::All => true,
                Actors::Leader => is_leader,
                Actors::Followers => !is_leader,
                Actors::Last => is_last,
                Actors::AllButLast => !is_last,
            }
    }

    fn select_targets(&self, targets: Targets, actor: Actor, repetition: usize) -> ValidatorSet {
        let (honest_count, fault_limit) = (self.honest.len(), self.members.len());
        let rank = self.members.iter().position(|&member| member == actor.validator).unwrap_or(0);
        let percent = usize::from(targets.start_percent)
            + (rank + repetition) * usize::from(targets.step_percent);
        let leader = actor.leader.filter(|_| targets.follows_leader);
        let origin = self.honest.partition_point(|&validator| Some(validator) < leader);
        let count = match targets.size {
            TargetSize::Zero => 0,
            TargetSize::One => 1,
            TargetSize::FaultLimit => fault_limit,
            TargetSize::WeakQuorum => fault_limit + 1,
            TargetSize::AllButOne => honest_count - 1,
            TargetSize::All => honest_count,
        };
        let start = origin + scale_percent(percent, honest_count);
        let indexes = if targets.is_inverted {
            start + count..start + honest_count
        } else {
            start..start + count
        };
        indexes.map(|index| self.honest[index % honest_count]).collect()
    }
}

impl Claim {
    fn falsify_message(self, message: &mut Message) {
        match (self, message) {
            (_, Message::Heartbeat(heartbeat)) => self.falsify_heartbeat(heartbeat),
            (Self::ReportedRoundTripMs(round_trip_ms), Message::RoundTrips(round_trips_ms)) => {
                round_trips_ms.fill(round_trip_ms.try_into().unwrap_or(u16::MAX))
            }
            _ => {}
        }
    }

    fn falsify_heartbeat(self, heartbeat: &mut Heartbeat) {
        match self {
            Self::AddedRoundTripMs(added_ms) => {
                let added_us = added_ms.saturating_mul(1000);
                heartbeat.echo_us = heartbeat.echo_us.map(|it| it.saturating_sub_signed(added_us));
            }
            Self::ReportedRoundTripMs(round_trip_ms) => {
                heartbeat.quorum_round_trip_us = round_trip_ms.saturating_mul(1000);
                heartbeat.verifier_round_trip_us = heartbeat.quorum_round_trip_us;
            }
            Self::AddedHeight(added) => {
                heartbeat.height.0 = heartbeat.height.0.saturating_add_signed(added)
            }
            Self::NotVoting => heartbeat.is_voting = false,
            Self::GrantBytesS(rate) => heartbeat.flow.grant_bytes_s = rate,
            Self::DemandBytesS(rate) => heartbeat.flow.demand_bytes_s = rate,
            Self::RelayQuotaBytesS(rate) => heartbeat.flow.relay_quota_bytes_s = rate,
            Self::NothingReceived => heartbeat.flow.received_slot = None,
            Self::Unsubscribed => heartbeat.flow.is_subscribed = false,
            Self::Behind => heartbeat.is_behind = true,
            Self::Stopping => heartbeat.is_stopping = true,
        }
    }
}

fn convert_ms(milliseconds: u32) -> Duration {
    Duration::from_millis(milliseconds.into())
}

/// Returns the nearest index at `percent` of a cycle of `length`.
fn scale_percent(percent: usize, length: usize) -> usize {
    (percent * length + 50) / 100 % length
}
