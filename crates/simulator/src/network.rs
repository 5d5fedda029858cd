//! Directed links with delay, loss, duplication, reordering and partitions, and the filter through
//! which a script controls single packets.

use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Message, Route};
use kiravale_types::{Batch, ValidatorIndex, Vote, VoteKind};
use rand::RngExt;

use crate::NodeId;
use crate::scheduler::{Scheduler, Task};

/// The longest time from a loss to the sender's `Event::PeerConnected`, on an open link.
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(500);

/// One message or batch in transit.
#[derive(Debug, Clone)]
pub struct Packet {
    /// The sender.
    pub source: NodeId,
    /// The receiver.
    pub destination: NodeId,
    /// The validator set of the sender, which determines the keys of the link.
    pub set_number: u64,
    /// The route of a batch.
    pub route: Route,
    /// The content, shared by the packets of one broadcast.
    pub payload: Rc<Payload>,
}

/// The content of a [`Packet`].
#[derive(Debug, Clone)]
#[allow(missing_docs)]
pub enum Payload {
    Message(Message),
    Batch(Batch),
}

/// What a script's filter does with a packet.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Verdict {
    /// Passes it to the link.
    Deliver,
    /// Discards it. Unlike a loss on a link, this is not followed by `Event::PeerConnected`.
    Drop,
    /// Keeps it until [`crate::Cluster::release_packets`].
    Hold,
}

/// The faults of one directed link. The default is a reliable, ordered link.
#[derive(Debug, Default, Clone, Copy, PartialEq)]
pub struct LinkFaults {
    /// Whether every packet is lost.
    pub is_blocked: bool,
    /// Added to every packet's delay.
    pub added_delay: Duration,
    /// The largest random delay of a packet. If it is not zero, packets overtake one another.
    pub max_jitter: Duration,
    /// The probability that a packet is lost.
    pub loss_probability: f64,
    /// The probability that a packet arrives twice.
    pub duplicate_probability: f64,
}

pub(crate) type Filter = Box<dyn FnMut(&Packet) -> Verdict>;

#[derive(Default)]
pub(crate) struct Network {
    pub(crate) filter: Option<Filter>,
    pub(crate) held_packets: Vec<Packet>,
    /// The member number of each node.
    validators: Vec<ValidatorIndex>,
    /// By source, then destination.
    links: Vec<Vec<Link>>,
    /// The links with a loss that the sender has not been told of. Each has one `Task::Reconnect`.
    reconnecting: BTreeSet<(NodeId, ValidatorIndex)>,
}

#[derive(Clone, Copy)]
struct Link {
    delay: Duration,
    faults: LinkFaults,
}

impl Packet {
    /// Returns the control message, unless the packet carries a batch.
    pub fn get_message(&self) -> Option<&Message> {
        match &*self.payload {
            Payload::Message(message) => Some(message),
            Payload::Batch(_) => None,
        }
    }

    /// Returns the statement of the vote, proposal, certificate or head that the packet carries. That of an
    /// attestation is the notarize vote for its view and head.
    pub fn get_vote(&self) -> Option<Vote> {
        match self.get_message()? {
            Message::Head(head) => Some(head.votes.body),
            Message::Attestation(it) => Some(it.body.to_vote(VoteKind::Notarize)),
            message => message.get_certified_vote().or(message.get_vote().map(|vote| vote.body)),
        }
    }
}

impl LinkFaults {
    /// A link that loses every packet.
    pub const BLOCKED: Self = Self {
        is_blocked: true,
        added_delay: Duration::ZERO,
        max_jitter: Duration::ZERO,
        loss_probability: 0.0,
        duplicate_probability: 0.0,
    };
}

impl Network {
    pub(crate) fn add_node(
        &mut self,
        validator: ValidatorIndex,
        max_delay: Duration,
        scheduler: &mut Scheduler,
    ) {
        self.validators.push(validator);
        let mut draw_link =
            || Link { delay: scheduler.draw_duration(max_delay), faults: LinkFaults::default() };
        let new_links: Vec<_> = self.validators.iter().map(|_| draw_link()).collect();
        for (links, link) in self.links.iter_mut().zip(&new_links) {
            links.push(*link);
        }
        self.links.push(new_links);
    }

    pub(crate) fn get_validator(&self, node: NodeId) -> ValidatorIndex {
        self.validators[node]
    }

    pub(crate) fn get_node_count(&self) -> usize {
        self.validators.len()
    }

    pub(crate) fn set_faults(&mut self, source: NodeId, destination: NodeId, faults: LinkFaults) {
        self.links[source][destination].faults = faults;
    }

    pub(crate) fn is_open(&self, source: NodeId, destination: NodeId) -> bool {
        !self.links[source][destination].faults.is_blocked
    }

    pub(crate) fn send(&mut self, packet: Packet, scheduler: &mut Scheduler) {
        match self.filter.as_mut().map_or(Verdict::Deliver, |filter| filter(&packet)) {
            Verdict::Deliver => self.transmit(packet, scheduler),
            Verdict::Drop => {}
            Verdict::Hold => self.held_packets.push(packet),
        }
    }

    /// Sends `packet` without consulting the filter.
    pub(crate) fn transmit(&mut self, packet: Packet, scheduler: &mut Scheduler) {
        let Link { delay, faults } = self.links[packet.source][packet.destination];
        let arrival = scheduler.get_now() + delay + faults.added_delay;
        if faults == LinkFaults::default() {
            return scheduler.schedule_at(arrival, Task::Deliver(packet));
        }
        if faults.is_blocked || scheduler.rng.random_bool(faults.loss_probability) {
            return self.schedule_reconnect(packet.source, packet.destination, scheduler);
        }
        for _ in 0..=usize::from(scheduler.rng.random_bool(faults.duplicate_probability)) {
            let time = arrival + scheduler.draw_duration(faults.max_jitter);
            scheduler.schedule_at(time, Task::Deliver(packet.clone()));
        }
    }

    /// Records that packets from `source` to `destination` may have been lost.
    pub(crate) fn schedule_reconnect(
        &mut self,
        source: NodeId,
        destination: NodeId,
        scheduler: &mut Scheduler,
    ) {
        let peer = self.validators[destination];
        if self.reconnecting.insert((source, peer)) {
            scheduler.schedule_within(MAX_RECONNECT_DELAY, Task::Reconnect(source, peer));
        }
    }

    pub(crate) fn finish_reconnect(&mut self, source: NodeId, peer: ValidatorIndex) {
        self.reconnecting.remove(&(source, peer));
    }
}
