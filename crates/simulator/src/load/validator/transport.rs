//! The transport thread, and the bounded send queue of each peer's lane channel.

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

pub(super) struct Transport {
    peers: Vec<PeerQueue>,
    /// The batches of the current round.
    batch_frames: Vec<Frame>,
    /// The validator set of the current round.
    pub(super) set_number: u64,
}

#[derive(Default, Clone)]
struct PeerQueue {
    /// The control messages of the current round, and their bytes.
    messages: (Vec<Rc<Message>>, usize),
    undelivered_bytes: usize,
    /// Set from the first dropped batch until the queue is empty.
    is_overflowed: bool,
}

impl Transport {
    pub(super) fn new(validator_count: usize) -> Self {
        Self {
            peers: vec![PeerQueue::default(); validator_count],
            batch_frames: Vec::new(),
            set_number: 0,
        }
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
        let mut sent_count = 0;
        for peer in peers {
            let queue = &mut self.transport.peers[peer.as_usize()];
            match item.clone() {
                Item::Message(message) => {
                    queue.messages.0.push(message);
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
                        batch,
                        route,
                        self.transport.set_number,
                        env.get_now() + slack,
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
            let cost = costs::SEND.compute_time(frames.len(), byte_count);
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

    pub(in crate::load) fn receive_frame(&mut self, frame: Frame, env: &mut Environment) {
        if let Content::FromClient(stream, upload) = frame.content {
            return self.receive_upload(stream, upload, env);
        }
        let cost = costs::RECEIVE.compute_time(1, frame.byte_count);
        self.push_work(Thread::Transport, cost, Work::Receive(frame, env.get_now()), env);
    }

    pub(super) fn decode_frame(&mut self, frame: Frame, env: &mut Environment) {
        let Endpoint::Validator(peer) = frame.source else { return };
        match frame.content {
            Content::Messages(messages, set_number) => {
                for message in messages {
                    self.receive_item((peer, set_number), Item::Message(message), env);
                }
            }
            Content::Batch(batch, route, set_number, _) => self.receive_item(
                (peer, set_number),
                Item::Batch(batch, route, Duration::ZERO),
                env,
            ),
            Content::DownloadRequest(height) => self.serve_download(peer, height, env),
            Content::Blocks(indexes) => self.import_blocks(indexes, env),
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
