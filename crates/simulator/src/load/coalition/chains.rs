//! Signs, sends and serves the batches of [`Effect::Chain`].

use std::collections::HashMap;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Announcement, FetchItem, Message, RelayHeader, Route};
use kiravale_types::{
    Batch, BatchHeader, BatchId, Digest, Incarnation, MemberId, RelayAssignment, ValidatorIndex,
    ValidatorSet,
};

use super::{Audience, Chain, Delivery, Effect, Item, Padding, Succession, convert_ms};
use crate::load::Environment;
use crate::load::requests::ENVELOPE_BYTES;
use crate::load::validator::{Process, Work};

/// Bounds the memory of a run.
const MAX_SIGNED_BYTES: usize = 1 << 30;
/// The most bytes of one repetition: what a lane's send queue holds.
const MAX_REPETITION_BYTES: usize = 40 << 20;
/// A repetition is skipped while the actor's uplink has this backlog.
const MAX_UPLINK_BACKLOG: Duration = Duration::from_millis(200);
/// Forks count their start counters up and down from here.
const MIDDLE_START_COUNTER: u64 = 1 << 32;
const MAX_ANNOUNCEMENT_COUNT: usize = 512;

#[derive(Default)]
pub(super) struct Chains {
    batches: HashMap<BatchId, Batch>,
    /// By owner and index of the move.
    tips: HashMap<(ValidatorIndex, usize), BatchId>,
    fork_count: u64,
    signed_bytes: usize,
}

/// Names one repetition of a chain.
#[derive(Clone, Copy)]
pub(in crate::load) struct Repetition {
    move_index: usize,
    number: u16,
}

impl Process {
    /// Schedules the first repetition of each chain.
    pub(in crate::load) fn schedule_chains(&self, env: &mut Environment) {
        for (move_index, it) in env.coalition.moves.clone().iter().enumerate() {
            let work = Work::SendChain(Repetition { move_index, number: 0 });
            self.set_timer(env.coalition.origin + convert_ms(it.start_ms), work, env);
        }
    }

    pub(in crate::load) fn send_chain(
        &mut self,
        Repetition { move_index, number }: Repetition,
        env: &mut Environment,
    ) {
        let (moves, actor) = (env.coalition.moves.clone(), self.get_actor(env));
        let Effect::Chain(chain) = moves[move_index].effect else { return };
        if number + 1 < chain.count {
            let work = Work::SendChain(Repetition { move_index, number: number + 1 });
            self.set_timer(actor.now + convert_ms(chain.interval_ms), work, env);
        }
        if !env.coalition.is_acting(&moves[move_index], actor)
            || env.links.get_batch_backlog(actor.validator, actor.now) > MAX_UPLINK_BACKLOG
            || env.coalition.chains.signed_bytes > MAX_SIGNED_BYTES
        {
            return;
        }
        let mut batches = sign_chain(actor.validator, move_index, chain, env);
        let targets = env.coalition.select_targets(moves[move_index].targets, actor, number.into());
        let accomplices = env.coalition.members.iter().copied();
        let accomplices =
            accomplices.filter(|&it| chain.is_shared && it != actor.validator).collect();
        self.queue_batches(accomplices, &batches, Route::Direct, env);
        let audience = match chain.announcements {
            Audience::Targets => targets,
            Audience::All => env.coalition.honest.iter().copied().collect(),
            Audience::Nobody => ValidatorSet::default(),
        };
        for batches in batches.chunks(MAX_ANNOUNCEMENT_COUNT) {
            let announce = |batch: &Batch| Announcement { id: *batch.get_id(), is_verified: true };
            let message = Message::Announcements(batches.iter().map(announce).collect());
            self.filter_output(audience.union(accomplices), &Item::Message(Rc::new(message)), env);
        }
        match chain.delivery {
            Delivery::InOrder => {}
            Delivery::FirstAtEnd => batches.rotate_left(1),
            Delivery::WithoutFirst => drop(batches.remove(0)),
            Delivery::OnlyLast => drop(batches.drain(..batches.len() - 1)),
        }
        let key = env.consortium.validator_keys[actor.validator.as_usize()].clone().into();
        for relay in targets.iter() {
            let mut recipients =
                env.coalition.select_targets(chain.relay_recipients, actor, number.into());
            recipients.remove(relay);
            for batch in batches.chunks(1) {
                let assignment =
                    RelayAssignment { set_number: 0, batch: *batch[0].get_id(), relay, recipients };
                let sign_header =
                    || RelayHeader::sign_assignment(assignment, &env.consortium.committee, &key);
                let route = chain.is_relayed.then(sign_header).map_or(Route::Direct, Route::Relay);
                self.queue_batches([relay].into_iter().collect(), batch, route, env);
            }
        }
        self.flush_outbox(env);
    }

    /// Answers the fetches of this validator's chains, which its core does not hold.
    pub(in crate::load) fn serve_chains(
        &mut self,
        peer: ValidatorIndex,
        items: &[FetchItem],
        env: &mut Environment,
    ) {
        let find_batch = |id: BatchId| {
            env.coalition.chains.batches.get(&id).filter(|_| id.owner == self.id.validator).cloned()
        };
        let list_batches = |item: &FetchItem| {
            let (tip, ancestor_count) = match *item {
                FetchItem::Batch(id) => (find_batch(id), 0),
                FetchItem::Chain(id, ancestor_count) => (find_batch(id), ancestor_count.into()),
                _ => (None, 0usize),
            };
            std::iter::successors(tip, |batch| find_batch(batch.get_parent_id()?))
                .take(1 + ancestor_count)
        };
        let batches: Vec<_> = items.iter().flat_map(list_batches).collect();
        self.queue_batches([peer].into_iter().collect(), &batches, Route::Answer, env);
        self.flush_outbox(env);
    }

    fn queue_batches(
        &mut self,
        peers: ValidatorSet,
        batches: &[Batch],
        route: Route,
        env: &mut Environment,
    ) {
        for batch in batches {
            self.filter_output(peers, &Item::Batch(batch.clone(), route, Duration::ZERO), env);
        }
    }
}

/// Returns at least one batch.
fn sign_chain(
    owner: ValidatorIndex,
    move_index: usize,
    chain: Chain,
    env: &mut Environment,
) -> Vec<Batch> {
    let (request_count, payload_bytes) = match chain.padding {
        Padding::Empty => (0, 0),
        Padding::Signatures => (64, 0),
        Padding::MaxSignatures => (Batch::MAX_CONTENT_BYTES / ENVELOPE_BYTES, 0),
        Padding::MaxBytes => (2, Batch::MAX_CONTENT_BYTES / 2 - ENVELOPE_BYTES),
    };
    let requests = vec![env.requests.sign_request(0, u128::MAX, payload_bytes); request_count];
    let max_length = MAX_REPETITION_BYTES / (1 + request_count * (ENVELOPE_BYTES + payload_bytes));
    let (chains, consortium) = (&mut env.coalition.chains, &env.consortium);
    chains.fork_count += 1;
    let start_counter = match chain.succession {
        Succession::LowerFork => MIDDLE_START_COUNTER - chains.fork_count,
        Succession::Extension | Succession::HigherFork => MIDDLE_START_COUNTER + chains.fork_count,
    };
    if chain.succession != Succession::Extension {
        chains.tips.remove(&(owner, move_index));
    }
    let sign_batch = |_| {
        let parent = chains.tips.get(&(owner, move_index));
        let header = BatchHeader {
            owner: MemberId(owner.0),
            incarnation: parent
                .map_or(Incarnation { rejoin_position: None, start_counter }, |id| id.incarnation),
            sequence: parent.map_or(0, |id| id.sequence + 1),
            parent: parent.map_or(Digest::ZERO, |id| id.digest),
            clearance_head: Digest::ZERO,
        };
        let key = &consortium.validator_keys[owner.as_usize()];
        let batch = Batch::sign(header, &requests, consortium.committee.get_ledger_id(), key);
        chains.signed_bytes += batch.as_bytes().len();
        chains.tips.insert((owner, move_index), *batch.get_id());
        chains.batches.insert(*batch.get_id(), batch.clone());
        batch
    };
    (0..usize::from(chain.length).clamp(1, max_length)).map(sign_batch).collect()
}
