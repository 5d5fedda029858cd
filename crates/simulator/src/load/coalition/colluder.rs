//! The points at which a colluder's process deviates from an honest one.

use kiravale_consensus::{Behavior, Event, Heartbeat, Message};
use kiravale_types::{ValidatorIndex, ValidatorSet};

use super::{Actor, Coalition, Item, Strategy};
use crate::load::validator::{Process, Work};
use crate::load::{Environment, Simulation};

impl Simulation {
    /// Makes `members` follow `strategy`, from time 0. Their own members' requests enter their
    /// lanes directly, and are not measured.
    pub(in crate::load) fn start_coalition(
        &mut self,
        strategy: &Strategy,
        members: Vec<ValidatorIndex>,
    ) {
        let (now, env) = (self.env.get_now(), &mut self.env);
        let validators = env.workload.topology.iter_validators();
        env.coalition = Coalition {
            honest: validators.filter(|validator| !members.contains(validator)).collect(),
            members: members.clone(),
            refuses_clients: strategy.refuses_clients,
            moves: strategy.moves.clone().into(),
            origin: now + env.arrivals.first().map(|arrival| arrival.offset).unwrap_or_default(),
            clock_offset_ms: strategy.clock_offset_ms,
            ..Coalition::default()
        };
        let validator_count = self.processes.len();
        for process in
            self.processes.iter_mut().flatten().filter(|it| members.contains(&it.id.validator))
        {
            let member = process.id.validator;
            process.core.clock_offset_ms = strategy.clock_offset_ms;
            process.core.adversary.set_behavior(strategy.behavior.clone());
            if strategy.behavior == Some(Behavior::InvalidBatches) {
                env.forgers.insert(member);
            }
            process.schedule_chains(env);
            let arrivals = env
                .arrivals
                .extract_if(.., |it| it.client as usize % validator_count == member.as_usize());
            env.coalition.own_arrivals.insert(member, arrivals.collect());
            process.admit_own_requests(env);
        }
    }
}

impl Process {
    /// Passes the requests that are due to the lane if it has room, and waits for the next.
    pub(in crate::load) fn admit_own_requests(&mut self, env: &mut Environment) {
        let (member, offset) = (self.id.validator, env.get_offset());
        while let Some(arrivals) = env.coalition.own_arrivals.get_mut(&member)
            && let Some(&arrival) = arrivals.front()
        {
            if arrival.offset > offset {
                return self.set_timer(
                    env.get_now() + (arrival.offset - offset),
                    Work::AdmitOwnRequests,
                    env,
                );
            }
            arrivals.pop_front();
            if self.core.status.free_window_bytes > 0 {
                let id = u128::MAX - arrival.offset.as_nanos();
                let request =
                    env.requests.sign_request(arrival.client, id, arrival.payload_bytes as usize);
                self.push_event(Event::Requests(vec![request]), env);
            }
        }
    }

    /// Queues `item` for each of `peers`, as the strategy permits.
    pub(in crate::load) fn filter_output(
        &mut self,
        peers: ValidatorSet,
        item: &Item,
        env: &mut Environment,
    ) {
        let (actor, kind) = (self.get_actor(env), item.get_kind(self.id.validator));
        let slot = match item {
            Item::Message(message) => message.get_vote().map(|vote| vote.body.get_slot()),
            Item::Batch(..) => None,
        };
        for peer in peers.iter() {
            let Some(time) = env.coalition.schedule_output(actor, peer, kind, slot) else {
                continue;
            };
            let (mut item, addition) = env.forge_items(actor, peer, item);
            let copy_count = env.coalition.falsify_item(actor, peer, &mut item);
            for item in std::iter::repeat_n(item, copy_count.into()).chain(addition) {
                if time > actor.now {
                    self.set_timer(time, Work::ReleaseOutput(peer, Box::new(item)), env);
                } else {
                    self.queue_item([peer], &item, env);
                }
            }
        }
    }

    /// Passes `item` from `peer` to the core, as the strategy permits.
    pub(in crate::load) fn filter_input(
        &mut self,
        peer: ValidatorIndex,
        mut item: Item,
        env: &mut Environment,
    ) {
        if let Item::Message(message) = &item
            && let Message::Fetch(items) = &**message
        {
            self.serve_chains(peer, items, env);
        }
        // A core limits its timestamps to the clocks of its peers (R5).
        if let Some(Heartbeat { wall_clock, .. }) = item.get_heartbeat_mut() {
            wall_clock.0 = wall_clock.0.saturating_add_signed(env.coalition.clock_offset_ms);
        }
        match env.coalition.schedule_input(self.get_actor(env), peer, item.get_kind(peer)) {
            Some(time) if time > env.get_now() => {
                self.set_timer(time, Work::ReleaseInput(Box::new(item.into_event(peer))), env)
            }
            Some(_) => self.push_event(item.into_event(peer), env),
            None => {}
        }
    }

    pub(in crate::load) fn get_actor(&self, env: &Environment) -> Actor {
        Actor { validator: self.id.validator, leader: self.core.status.leader, now: env.get_now() }
    }
}
