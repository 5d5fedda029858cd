//! The transport thread, and the bounded send queue of each peer's lane channel.

use std::rc::Rc;

use kiravale_consensus::{Event, Message, Recipient, Route};
use kiravale_types::{Batch, ValidatorIndex};

use super::{Process, Work};
use crate::load::links::{Content, Endpoint, Frame};
use crate::load::processors::Thread;
use crate::load::{Environment, costs};

/// The lane channel's send queue and its window.
const MAX_UNDELIVERED_BYTES: usize = 40 << 20;

pub(super) struct Transport {
    peers: Vec<PeerQueue>,
    /// The batches of the current round.
    batch_frames: Vec<Frame>,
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
        Self { peers: vec![PeerQueue::default(); validator_count], batch_frames: Vec::new() }
    }
}

impl Process {
    pub(super) fn queue_message(
        &mut self,
        recipient: Recipient,
        message: Message,
        env: &mut Environment,
    ) {
        let byte_count = borsh::object_length(&message).expect("a message has a length");
        let (message, peers) = (Rc::new(message), self.iter_recipients(recipient));
        env.links.count_traffic(get_kind_name(&message), peers.clone().count(), byte_count);
        for peer in peers {
            let (messages, total_bytes) = &mut self.transport.peers[peer.as_usize()].messages;
            messages.push(message.clone());
            *total_bytes += byte_count;
        }
    }

    pub(super) fn queue_batch(
        &mut self,
        recipient: Recipient,
        batch: Batch,
        route: Route,
        env: &mut Environment,
    ) {
        let byte_count = batch.as_bytes().len();
        let kind = match route {
            Route::Answer => "fetched batch",
            _ if batch.get_id().owner == self.id.validator => "own batch",
            _ => "relayed batch",
        };
        for peer in self.iter_recipients(recipient) {
            let queue = &mut self.transport.peers[peer.as_usize()];
            queue.is_overflowed |= queue.undelivered_bytes >= MAX_UNDELIVERED_BYTES;
            if queue.is_overflowed {
                env.links.count_traffic("dropped batch", 1, byte_count);
                continue;
            }
            queue.undelivered_bytes += byte_count;
            env.links.count_traffic(kind, 1, byte_count);
            let frame = self.build_frame(peer, byte_count, Content::Batch(batch.clone(), route));
            self.transport.batch_frames.push(frame);
        }
    }

    pub(super) fn flush_outbox(&mut self, env: &mut Environment) {
        let mut frames = Vec::new();
        for peer in self.iter_recipients(Recipient::All) {
            let queued = &mut self.transport.peers[peer.as_usize()].messages;
            if !queued.0.is_empty() {
                let (messages, byte_count) = std::mem::take(queued);
                frames.push(self.build_frame(peer, byte_count, Content::Messages(messages)));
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
            Content::Messages(messages) => {
                for message in messages {
                    self.push_event(Event::Message(peer, Rc::unwrap_or_clone(message)), env);
                }
            }
            Content::Batch(batch, Route::Relay(recipients)) => {
                self.push_event(Event::RelayRequest(peer, batch, recipients), env)
            }
            Content::Batch(batch, _) => self.push_event(Event::Batch(peer, batch), env),
            Content::DownloadRequest(height) => self.serve_download(peer, height, env),
            Content::Blocks(indexes) => self.import_blocks(indexes, env),
            Content::FromClient(..) | Content::ToClient(..) => {}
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

fn get_kind_name(message: &Message) -> &'static str {
    match message {
        Message::Heartbeat(_) => "heartbeat",
        Message::Announcements(_) => "announcements",
        Message::Fetch(_) => "fetch",
        Message::Vote(_) => "vote",
        Message::Certificate(_) | Message::Head(_) => "certificate",
        Message::OptimisticProposal(_) | Message::BftProposal(_) | Message::Block(_) => "proposal",
        Message::Complaint(_) => "complaint",
        _ => "other control",
    }
}
