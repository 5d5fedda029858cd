//! Connects one [`Session`] to its send queue, the uplink, the socket and the frame handler.

use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use kiravale_types::MemberId;
use tokio::sync::oneshot;
use tokio::time::Instant;
use tokio_util::sync::ReusableBoxFuture;
use tracing::Span;

use super::datagram_io::DatagramIo;
use crate::session::{Datagrams, ETHERNET_MTU, Record, Session};
use crate::transport::cipher::{Opener, Sealer};
use crate::transport::connection::REPLACEMENT_DELAY;
use crate::transport::directory::PeerLink;
use crate::transport::framing::{FrameDecoder, READ_BUDGET_BYTES};
use crate::transport::send_queue::{ChunkInfo, ChunkStep};
use crate::transport::session_link::SessionSetup;
use crate::uplink::{Direction, PathSample, TrafficClass, TurnRequest, Uplink, add_tcp_headers};
use crate::{Channel, FrameHandler, Peer};

/// A shorter chunk would use no longer datagrams on a path with a larger MTU.
const MIN_JUMBO_CHUNK_BYTES: usize = 22_000;

pub(in crate::transport) struct SessionDriver {
    pub session: Session,
    span: Span,
    pub(super) peer: Arc<PeerLink>,
    pub(super) channel: Channel,
    /// Whether it is in the event loop's ready queue.
    pub(super) is_ready: bool,
    /// Unset from the send queue's last empty result until the next wake-up.
    pub(super) may_have_frames: bool,
    /// When the frames that wait for a next one need a turn.
    pub(super) flush_deadline: Option<Instant>,
    /// It ends the link's task.
    pub(super) error: Option<io::Error>,
    pub(super) link_waker: Option<Waker>,
    writer_waker: Option<Waker>,
    /// Gives this session a turn in the event loop.
    waker: Waker,
    sealer: Sealer,
    opener: Opener,
    /// Datagrams go only to the host at the other end of the TCP connection.
    peer_ip: IpAddr,
    /// The dialer starts with the address that it dialed. The acceptor learns the port from the
    /// dialer's datagrams, which also works through network address translation.
    destination: Option<SocketAddr>,
    /// An MTU above [`ETHERNET_MTU`]. Its probes take 63 KB, so they wait for a chunk that needs it.
    unprobed_mtu: Option<usize>,
    /// Copies of [`PeerLink::get_member`], [`PeerLink::find_sender`] and `PeerLink::uses_datagrams`.
    member: MemberId,
    sender: Option<Peer>,
    uses_datagrams: bool,
    /// Until it is set, no chunk is consumed.
    is_peer_key_approved: bool,
    has_received_frames: bool,
    decoder: FrameDecoder,
    /// The handler's call that has not completed. No chunk is consumed meanwhile.
    delivery: Option<ReusableBoxFuture<'static, ()>>,
    waiting_chunk: Option<Box<WaitingChunk>>,
}

/// What the sessions of one round share.
pub(super) struct Round<'a, H> {
    pub io: &'a mut DatagramIo,
    pub buffers: &'a mut Buffers,
    pub uplink: &'a Uplink,
    pub handler: &'a Arc<H>,
    pub clock_origin: Instant,
}

/// Allocations that are empty between turns, and so stay in the processor's cache.
#[derive(Default)]
pub(super) struct Buffers {
    parts: Vec<Bytes>,
    datagrams: Datagrams,
    delivery: Option<ReusableBoxFuture<'static, ()>>,
}

/// A chunk that has left the send queue, and waits for the uplink.
struct WaitingChunk {
    parts: Vec<Bytes>,
    info: ChunkInfo,
    turn: Option<oneshot::Receiver<()>>,
}

impl SessionDriver {
    pub(super) fn new(
        session: Session,
        setup: SessionSetup,
        peer: Arc<PeerLink>,
        channel: Channel,
        waker: Waker,
    ) -> Self {
        let is_peer_key_approved = peer.role.borrow().is_peer_key_approved;
        Self {
            session,
            span: tracing::debug_span!("link", peer = %peer.get_member(), ?channel),
            channel,
            is_ready: false,
            may_have_frames: true,
            flush_deadline: None,
            error: None,
            link_waker: None,
            writer_waker: None,
            waker,
            sealer: setup.sealer,
            opener: setup.opener,
            peer_ip: setup.peer_address.ip().to_canonical(),
            destination: setup.is_dialer.then_some(setup.peer_address),
            unprobed_mtu: Some(setup.mtu).filter(|&mtu| mtu > ETHERNET_MTU),
            member: peer.get_member(),
            sender: peer.find_sender(channel),
            uses_datagrams: false,
            is_peer_key_approved,
            has_received_frames: false,
            decoder: FrameDecoder::new(channel.get_max_frame_bytes()),
            delivery: None,
            waiting_chunk: None,
            peer,
        }
    }

    /// Handles a record from the TCP connection.
    pub fn handle_record(&mut self, record: Bytes) -> io::Result<()> {
        self.span.in_scope(|| self.session.handle_record(record))?;
        self.publish_path(self.session.is_using_datagrams());
        Ok(())
    }

    /// Returns the next record for the TCP connection, and how many of its bytes are resent.
    pub fn poll_record(&mut self, context: &Context<'_>) -> Poll<(Record, usize)> {
        let Some(record) = self.session.poll_record() else {
            self.writer_waker.get_or_insert_with(|| context.waker().clone());
            return Poll::Pending;
        };
        Poll::Ready((record, self.session.take_resent_bytes()))
    }

    pub(super) fn wake_link_tasks(&mut self) {
        if self.session.has_record() {
            self.writer_waker.take().into_iter().for_each(Waker::wake);
        }
        if self.has_link_work() {
            self.link_waker.take().into_iter().for_each(Waker::wake);
        }
    }

    /// Returns whether a turn would make progress that no waker reports.
    pub(super) fn has_work(&self) -> bool {
        let can_send =
            self.may_have_frames && self.waiting_chunk.is_none() && self.session.has_capacity();
        can_send || self.has_input()
    }

    pub(super) fn read_role(&mut self) {
        self.is_peer_key_approved = self.peer.role.borrow().is_peer_key_approved;
        (self.member, self.sender) = (self.peer.get_member(), self.peer.find_sender(self.channel));
    }

    pub(super) fn handle_datagram(
        &mut self,
        source: SocketAddr,
        datagram: &mut [u8],
        now: Duration,
    ) {
        let opened = self.opener.open_datagram(datagram).filter(|_| self.error.is_none());
        let Some((packet_number, plaintext)) = opened else { return };
        self.session.set_time(now);
        match self.span.in_scope(|| self.session.handle_packet(packet_number, plaintext)) {
            // Sending to port 0 fails with EINVAL, at which `quinn_udp` turns off segmentation
            // offload for all peers.
            Ok(true) if source.ip().to_canonical() == self.peer_ip && source.port() != 0 => {
                self.destination = Some(source);
            }
            Ok(_) => {}
            Err(error) => self.error = Some(error),
        }
    }

    /// Returns whether the session needs a turn.
    pub(super) fn handle_tick(
        &mut self,
        now: Duration,
        is_path_blocked: bool,
        samples: &mut Vec<PathSample>,
    ) -> bool {
        let directions = [Direction::Outbound, Direction::Inbound].into_iter();
        for (direction, measurement) in directions.zip(self.session.take_path_measurements()) {
            samples.extend(measurement.map(|it| PathSample {
                peer: self.member,
                direction,
                queueing_delay: it.queueing_delay,
                received_count: it.received_count,
                lost_count: it.lost_count,
                received_bytes: it.received_bytes,
            }));
        }
        if std::mem::take(&mut self.has_received_frames) && self.channel == Channel::Control {
            self.peer.control_idle_count.store(0, Ordering::Relaxed);
        }
        let _entered = self.span.enter();
        if is_path_blocked {
            self.session.handle_blockage();
        }
        self.session.set_time(now);
        if self.error.is_none() {
            self.error = self.session.handle_tick().err();
        }
        self.session.has_output() || self.has_link_work()
    }

    /// Does a bounded amount of work in each direction, and returns whether more is possible.
    pub(super) fn run_turn<H: FrameHandler>(&mut self, round: &mut Round<'_, H>) -> bool {
        if self.error.is_none() {
            self.error = self.deliver_frames(round).err();
        }
        // The event loop wakes all sessions at the end of a backlog.
        let can_write = !round.io.socket.has_backlog();
        if can_write && self.error.is_none() {
            self.send_next_chunk(round);
            if let Some(mut datagrams) = self.session.poll_datagrams() {
                self.send_datagrams(round.io, &mut datagrams, Instant::now());
            }
        }
        self.publish_path(self.session.is_using_datagrams());
        self.wake_link_tasks();
        self.error.is_none() && if can_write { self.has_work() } else { self.has_input() }
    }

    /// Updates what [`crate::Transport::get_datagram_peers`] reports.
    fn publish_path(&mut self, uses_datagrams: bool) {
        if std::mem::replace(&mut self.uses_datagrams, uses_datagrams) != uses_datagrams {
            self.peer.uses_datagrams[self.channel as usize]
                .store(uses_datagrams, Ordering::Relaxed);
        }
    }

    fn has_input(&self) -> bool {
        self.session.has_queued_parity()
            || self.delivery.is_none() && self.is_peer_key_approved && self.session.has_chunk()
    }

    fn has_link_work(&self) -> bool {
        self.error.is_some()
            || self.session.has_peer_event()
            || self.session.is_padding_due()
            || self.session.get_silence() >= REPLACEMENT_DELAY
    }

    fn deliver_frames<H: FrameHandler>(&mut self, round: &mut Round<'_, H>) -> io::Result<()> {
        // One parity symbol per turn, because a peer can make each of them expensive.
        if self.session.has_queued_parity() {
            self.session.apply_parity()?;
        }
        let (context, mut read_bytes) = (&mut Context::from_waker(&self.waker), 0);
        self.delivery.take_if(|delivery| delivery.poll(context).is_ready());
        while self.delivery.is_none()
            && self.is_peer_key_approved
            && read_bytes < READ_BUDGET_BYTES
            && let Some(chunk) = self.session.poll_chunk()
        {
            let (is_early, bytes, mut frames) = (chunk.is_early(), chunk.into_bytes(), Vec::new());
            read_bytes += bytes.len();
            let result = match is_early {
                true => FrameDecoder::new(self.channel.get_max_frame_bytes())
                    .decode_chunk(&bytes, &mut frames),
                false => self.decoder.decode_chunk(&bytes, &mut frames),
            };
            // A link in standby discards its frames.
            if let Some(sender) = self.sender.filter(|_| !frames.is_empty()) {
                self.has_received_frames = true;
                let (handler, channel) = (round.handler.clone(), self.channel);
                let call = async move { handler.handle_frames(sender, channel, frames).await };
                let spare = &mut round.buffers.delivery;
                let delivery = spare.get_or_insert_with(|| ReusableBoxFuture::new(async {}));
                delivery.set(call);
                self.delivery = spare.take_if(|delivery| delivery.poll(context).is_pending());
            }
            result?;
        }
        Ok(())
    }

    fn send_next_chunk<H: FrameHandler>(&mut self, round: &mut Round<'_, H>) {
        // The next chunk requests its turn at once, so that younger bytes do not get one before it.
        if self.waiting_chunk.is_some() && !self.send_waiting_chunk(round) || !self.may_have_frames
        {
            return;
        }
        let max_bytes = self.session.get_max_chunk_bytes().min(round.uplink.get_quantum_bytes());
        let capacity = self.session.has_capacity().then_some(max_bytes);
        self.flush_deadline = None;
        match self.peer.get_queue(self.channel).take_next_chunk(capacity, &mut round.buffers.parts)
        {
            ChunkStep::Empty => self.may_have_frames = false,
            ChunkStep::WindowFull => {}
            ChunkStep::WaitUntil(deadline) => {
                (self.may_have_frames, self.flush_deadline) = (false, Some(deadline))
            }
            ChunkStep::ReportRecovery => {
                if let Some(peer) = self.peer.find_recipient(self.channel) {
                    round.handler.handle_connected(peer, self.channel);
                }
            }
            ChunkStep::Send(info) => {
                self.may_have_frames = !info.is_last;
                let class = self.channel.get_traffic_class(info.is_urgent);
                let mut request = TurnRequest::new(class, info.chunk_bytes);
                // A peer can age its own queue by fetching or by not reading, so that earns no priority.
                if class == TrafficClass::Batch && !info.has_window_backlog {
                    request.queued_at = info.queued_at;
                }
                let turn = round.uplink.request_turn(request);
                if turn.is_none() {
                    return self.send_chunk(round, info);
                }
                let parts = std::mem::take(&mut round.buffers.parts);
                self.waiting_chunk = Some(Box::new(WaitingChunk { parts, info, turn }));
                self.send_waiting_chunk(round);
            }
        }
    }

    /// Returns whether the waiting chunk has got its turn and was sent.
    fn send_waiting_chunk<H: FrameHandler>(&mut self, round: &mut Round<'_, H>) -> bool {
        let has_turn = |chunk: &mut Box<WaitingChunk>| {
            let poll_turn = |turn: &mut Option<oneshot::Receiver<()>>| {
                let context = &mut Context::from_waker(&self.waker);
                turn.as_mut().is_none_or(|turn| turn.poll_unpin(context).is_ready())
            };
            if poll_turn(&mut chunk.turn) {
                return true;
            }
            // An urgent frame waits for this chunk, which therefore inherits its priority.
            if self.channel.get_traffic_class(chunk.info.is_urgent) != TrafficClass::Batch
                || !self.peer.get_queue(self.channel).is_urgent()
            {
                return false;
            }
            let request = TurnRequest::new(TrafficClass::UrgentBatch, chunk.info.chunk_bytes);
            (chunk.info.is_urgent, chunk.turn) = (true, round.uplink.request_turn(request));
            poll_turn(&mut chunk.turn)
        };
        let Some(chunk) = self.waiting_chunk.take_if(has_turn) else { return false };
        round.buffers.parts = chunk.parts;
        self.send_chunk(round, chunk.info);
        true
    }

    /// Sends the chunk in `round.buffers.parts`.
    fn send_chunk<H: FrameHandler>(&mut self, round: &mut Round<'_, H>, info: ChunkInfo) {
        let (Buffers { parts, datagrams, .. }, now) = (&mut *round.buffers, Instant::now());
        let is_unordered = self.channel == Channel::Lane && info.has_whole_frames;
        self.session.set_time(now - round.clock_origin);
        self.session
            .set_uplink_congested(self.channel == Channel::Lane && round.uplink.is_congested());
        self.session.send_chunk(parts.drain(..), is_unordered, datagrams);
        let needs_mtu = info.chunk_bytes >= MIN_JUMBO_CHUNK_BYTES && !datagrams.is_empty();
        if let Some(mtu) = self.unprobed_mtu.take_if(|_| needs_mtu) {
            self.session.set_mtu(mtu);
        }
        let wire_bytes = match datagrams.is_empty() {
            true => add_tcp_headers(info.chunk_bytes),
            false => datagrams.get_wire_bytes(),
        };
        let class = self.channel.get_traffic_class(info.is_urgent);
        round.uplink.charge_overhead(class, wire_bytes - info.chunk_bytes);
        self.send_datagrams(round.io, datagrams, now);
        round.handler.record_send_delay(self.channel, now - info.queued_at);
    }

    /// Leaves `datagrams` empty.
    fn send_datagrams(&mut self, io: &mut DatagramIo, datagrams: &mut Datagrams, now: Instant) {
        if let Some(destination) = self.destination.filter(|_| !datagrams.is_empty()) {
            self.sealer.seal_datagrams(datagrams);
            io.send_datagrams(self.member, destination, datagrams, now);
        }
        datagrams.bytes.clear();
        datagrams.lengths.clear();
    }
}

impl Drop for SessionDriver {
    fn drop(&mut self) {
        self.publish_path(false);
    }
}
