//! The transport thread, and the bounded send queue of each peer's lane channel.

use std::cell::Cell;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::{Event, Message, Recipient};
use kiravale_types::ValidatorIndex;

use super::{Process, Work};
use crate::load::item::Item;
use crate::load::links::{Content, Endpoint, Frame};
use crate::load::processors::Thread;
use crate::load::{Environment, costs};

/// The lane channel's send queue and its window.
const MAX_UNDELIVERED_BYTES: usize = 40 << 20;
/// The kernel is charged for this many packets at once, which saves events.
const CHARGED_PACKET_COUNT: usize = 64;

pub(super) struct Transport {
    peers: Vec<PeerQueue>,
    /// The batches of the current round.
    batch_frames: Vec<Frame>,
    /// The validator set of the current round.
    pub(super) set_number: u64,
    /// The received and the sent packets for which the kernel has not been charged yet.
    uncharged_counts: [Cell<usize>; 2],
}

#[derive(Default, Clone)]
struct PeerQueue {
    /// The control messages of the current round, and their bytes.
    messages: (Vec<Rc<Message>>, usize),
    undelivered_bytes: usize,
    /// Set from the first dropped batch until the queue is empty.
    is_overflowed: bool,
    /// Nothing is sent on a closed connection.
    is_closed: bool,
}

impl Transport {
    pub(super) fn new(validator_count: usize) -> Self {
        Self {
            peers: vec![PeerQueue::default(); validator_count],
            batch_frames: Vec::new(),
            set_number: 0,
            uncharged_counts: Default::default(),
        }
    }

    pub(super) fn is_closed(&self, peer: ValidatorIndex) -> bool {
        self.peers[peer.as_usize()].is_closed
    }
}

impl Process {
    pub(super) fn send_item(&mut self, recipient: Recipient, item: Item, env: &mut Environment) {
        let peers = self.iter_recipients(recipient);
        if env.coalition.contains(self.id.validator) {
            self.filter_output(peers.collect(), &item, env);
        } else {
            self.queue_item(peers, &item, env);
        }
    }

    /// Adds `item` to the outbox of each of `peers`.
    pub(in crate::load) fn queue_item(
        &mut self,
        peers: impl IntoIterator<Item = ValidatorIndex>,
        item: &Item,
        env: &mut Environment,
    ) {
        let byte_count = match item {
            Item::Message(message) => {
                borsh::object_length(message).expect("a message has a length")
            }
            Item::Batch(batch, ..) => batch.get_packed_bytes().len(),
        };
        let (mut sent_count, mut shared_batch) = (0, None);
        for peer in peers {
            let queue = &mut self.transport.peers[peer.as_usize()];
            if queue.is_closed {
                continue;
            }
            match item {
                Item::Message(message) => {
                    queue.messages.0.push(message.clone());
                    queue.messages.1 += byte_count;
                }
                _ if queue.is_overflowed || queue.undelivered_bytes >= MAX_UNDELIVERED_BYTES => {
                    queue.is_overflowed = true;
                    env.links.count_traffic("dropped_batch", 1, byte_count);
                    continue;
                }
                Item::Batch(batch, route, slack) => {
                    queue.undelivered_bytes += byte_count;
                    let content = Content::Batch(
                        shared_batch
                            .get_or_insert_with(|| Rc::new((batch.clone(), *route)))
                            .clone(),
                        self.transport.set_number,
                        env.get_now() + *slack,
                    );
                    let frame = self.build_frame(peer, byte_count, content);
                    self.transport.batch_frames.push(frame);
                }
            }
            sent_count += 1;
        }
        env.links.count_traffic(item.get_kind(self.id.validator).into(), sent_count, byte_count);
    }

    pub(in crate::load) fn flush_outbox(&mut self, env: &mut Environment) {
        let mut frames = Vec::new();
        for peer in self.iter_recipients(Recipient::All) {
            let queued = &mut self.transport.peers[peer.as_usize()].messages;
            if !queued.0.is_empty() {
                let (messages, byte_count) = std::mem::take(queued);
                frames.push(self.build_frame(
                    peer,
                    byte_count,
                    Content::Messages(messages, self.transport.set_number),
                ));
            }
        }
        self.send_frames(frames, env);
        let frames = std::mem::take(&mut self.transport.batch_frames);
        self.send_frames(frames, env);
    }

    pub(super) fn send_frames(&self, frames: Vec<Frame>, env: &mut Environment) {
        if !frames.is_empty() {
            let byte_count = frames.iter().map(|frame| frame.byte_count).sum();
            let packet_count = frames.iter().map(|frame| env.links.count_packets(frame)).sum();
            let cost = costs::SEND.compute_time(frames.len(), byte_count)
                + self.charge_packets(Thread::KernelOutput, packet_count, env);
            self.push_work(Thread::Transport, cost, Work::Send(frames), env);
        }
    }

    pub(super) fn build_frame(
        &self,
        peer: ValidatorIndex,
        byte_count: usize,
        content: Content,
    ) -> Frame {
        let [source, destination] = [self.id.validator, peer].map(Endpoint::Validator);
        Frame { source, destination, byte_count, content }
    }

    /// Records that a batch of `byte_count` bytes has reached `peer`.
    pub(in crate::load) fn acknowledge_batch(
        &mut self,
        peer: ValidatorIndex,
        byte_count: usize,
        env: &mut Environment,
    ) {
        let queue = &mut self.transport.peers[peer.as_usize()];
        queue.undelivered_bytes = queue.undelivered_bytes.saturating_sub(byte_count);
        if queue.undelivered_bytes == 0 && std::mem::take(&mut queue.is_overflowed) {
            self.push_event(Event::PeerConnected(peer), env);
        }
    }

    /// A new or closed connection discards the frames and fails the requests of the previous one.
    pub(super) fn handle_connection(&mut self, event: Event, env: &mut Environment) {
        if let Event::PeerConnected(peer) | Event::PeerDisconnected(peer) = event {
            let queue = &mut self.transport.peers[peer.as_usize()];
            (queue.undelivered_bytes, queue.is_overflowed) = (0, false);
            queue.is_closed = matches!(event, Event::PeerDisconnected(_));
            if queue.is_closed {
                self.discard_pending_frames(peer);
                self.fail_downloads(peer, env);
            }
        }
        self.push_event(event, env);
    }

    /// Charges `thread` of the kernel for `packet_count` packets, and returns the transport thread's cost.
    pub(super) fn charge_packets(
        &self,
        thread: Thread,
        packet_count: usize,
        env: &mut Environment,
    ) -> Duration {
        if !env.settings.tunnel {
            return Duration::ZERO;
        }
        let uncharged =
            &self.transport.uncharged_counts[usize::from(thread == Thread::KernelOutput)];
        uncharged.update(|count| count + packet_count);
        if uncharged.get() >= CHARGED_PACKET_COUNT {
            let cost = costs::TUNNEL_PACKET.compute_time(uncharged.take(), 0);
            self.push_work(thread, cost, Work::Idle, env);
        }
        costs::HANDLE_PACKET.compute_time(packet_count, 0)
    }

    pub(super) fn decode_frame(
        &mut self,
        peer: ValidatorIndex,
        frame: Frame,
        env: &mut Environment,
    ) {
        match frame.content {
            Content::Messages(messages, set_number) => {
                for message in messages {
                    self.receive_item((peer, set_number), Item::Message(message), env);
                }
            }
            Content::Batch(batch, set_number, _) => {
                let (batch, route) = Rc::unwrap_or_clone(batch);
                env.consumed_batches.push((peer, frame.byte_count));
                self.receive_item(
                    (peer, set_number),
                    Item::Batch(batch, route, Duration::ZERO),
                    env,
                )
            }
            Content::DownloadRequest(id, query) => self.serve_query(peer, (id, query), env),
            Content::DownloadResponse(id, response) => {
                self.receive_response(peer, (id, response), env)
            }
            Content::ResendRequest(resend) => {
                env.links.count_traffic("resent", 1, resend.byte_count);
                self.send_frames(
                    vec![self.build_frame(peer, resend.byte_count, Content::Resent(resend))],
                    env,
                )
            }
            Content::Resent(resend) => self.receive_resent(peer, resend, env),
            Content::FromClient(..) | Content::ToClient(..) => {}
        }
    }

    fn receive_item(
        &mut self,
        (peer, set_number): (ValidatorIndex, u64),
        item: Item,
        env: &mut Environment,
    ) {
        if env.coalition.contains(self.id.validator) {
            self.filter_input(peer, item, env);
        } else if let Some(event) =
            self.resolve_item(peer, &env.ledger.sets[set_number as usize], item)
        {
            self.push_event(event, env);
        }
    }

    fn iter_recipients(
        &self,
        recipient: Recipient,
    ) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        let own_index = self.id.validator;
        let indexes = match recipient {
            Recipient::All => 0..self.transport.peers.len() as u16,
            Recipient::One(peer) => peer.0..peer.0 + 1,
        };
        indexes.map(ValidatorIndex).filter(move |&peer| peer != own_index)
    }
}
