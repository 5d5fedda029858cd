//! Drives a [`Session`] for one connection of the control or the lane channel.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;
use tracing::Span;

use super::cipher::{Opener, Sealer, export_keys};
use super::connection::{Link, MIN_ACCEPT_INTERVAL, isolate_wakeups};
use super::directory::{LinkRole, PeerLink};
use super::framing::{
    FrameDecoder, FrameReader, PADDING, READ_BUDGET_BYTES, create_writer, write_frame,
};
use super::handshake::{PeerStream, inspect_socket};
use super::send_queue::{OpenQueue, WriterStep};
use super::{Channel, FrameHandler};
use crate::session::{
    Datagrams, ETHERNET_MTU, MAX_RECORD_BYTES, Session, SessionOptions, UDP_HEADER_BYTES,
};
use crate::socket::read_path_mtu;
use crate::uplink::{Direction, PathSample, TrafficClass, TurnRequest, add_tcp_headers};

/// An IPv6 header is this much longer than an IPv4 header.
const IPV6_EXTRA_BYTES: usize = 20;
/// A window of twice this carries the busiest lane at any intercontinental round trip.
const MAX_WARM_UP_BYTES: usize = 2 << 20;

/// What the task of a link shares with the endpoint.
pub(super) struct SharedSession {
    pub peer: Arc<PeerLink>,
    pub channel: Channel,
    /// Datagrams go only to the host at the other end of the TCP connection.
    peer_ip: IpAddr,
    state: Mutex<State>,
}

struct State {
    session: Session,
    sealer: Sealer,
    opener: Opener,
    /// The dialer starts with the address that it dialed. The acceptor learns the port from the
    /// dialer's datagrams, which also works through network address translation.
    destination: Option<SocketAddr>,
    error: Option<io::Error>,
    waker: Option<Waker>,
    span: Span,
}

/// The keys and the address of a connection, taken before it is split.
pub(super) struct SessionSetup {
    sealer: Sealer,
    opener: Opener,
    peer_address: SocketAddr,
    is_dialer: bool,
    mtu: usize,
    round_trip: Duration,
}

impl SessionSetup {
    pub fn new(stream: &PeerStream, round_trip: Duration) -> io::Result<Self> {
        let (sealer, opener) = export_keys(stream)?;
        let is_dialer = matches!(stream, TlsStream::Client(_));
        let peer_address = inspect_socket(stream, TcpStream::peer_addr)?;
        let mtu = inspect_socket(stream, read_path_mtu).unwrap_or(ETHERNET_MTU);
        Ok(Self { sealer, opener, peer_address, is_dialer, mtu, round_trip })
    }
}

impl<H: FrameHandler> Link<H> {
    pub(super) async fn run_session(
        &self,
        setup: SessionSetup,
        reader: &mut ReadHalf<PeerStream>,
        writer: WriteHalf<PeerStream>,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        let (peer, channel) = (self.peer.clone(), self.channel);
        let SessionSetup { sealer, opener, peer_address, is_dialer, mtu, round_trip } = setup;
        let (id, peer_ip) = (opener.get_id(), peer_address.ip().to_canonical());
        let options = SessionOptions {
            window_bytes: channel.get_window_bytes(),
            announces_every_chunk: channel == Channel::Control,
            mtu,
            header_bytes: UDP_HEADER_BYTES + if peer_ip.is_ipv6() { IPV6_EXTRA_BYTES } else { 0 },
        };
        let mut session = Session::new(options, self.transport.get_counters(channel).clone());
        session.set_round_trip(round_trip);
        if channel == Channel::Lane {
            // The part of the uplink that one peer gets in a round trip.
            let validator_count = self.transport.get_table().committee.get_size();
            let duration =
                self.transport.get_uplink().compute_duration(validator_count * MAX_WARM_UP_BYTES);
            let fraction = round_trip.div_duration_f64(duration).min(1.0);
            session.enable_warm_up((fraction * MAX_WARM_UP_BYTES as f64) as usize);
        }
        let state = State {
            session,
            sealer,
            opener,
            destination: is_dialer.then_some(peer_address),
            error: None,
            waker: None,
            span: tracing::debug_span!("link", peer = %peer.get_member(), ?channel),
        };
        let shared = Arc::new(SharedSession { peer, channel, peer_ip, state: Mutex::new(state) });
        let _registration = self.transport.0.endpoint.register_session(id, shared.clone());
        let stall = self.detect_stall(|| shared.state.lock().session.get_silence());
        // Each branch creates work only for later ones, and a poll visits all of them in order. So
        // they need not wake one another.
        tokio::select! {
            biased;
            result = isolate_wakeups(read_records(reader, &shared)) => result,
            result = isolate_wakeups(stall) => result,
            result = isolate_wakeups(self.announce_standby(&shared)) => result,
            result = self.follow_peer_standby(&shared, queue) => result,
            result = apply_parity(&shared) => result,
            result = self.deliver_frames(&shared) => result,
            result = self.report_announcements(&shared) => result,
            result = self.send_frames(&shared, queue) => result,
            result = self.send_pending_datagrams(&shared) => result,
            result = self.write_records(writer, &shared) => result,
        }
    }

    async fn announce_standby(&self, shared: &SharedSession) -> io::Result<Infallible> {
        let mut roles = self.peer.role.subscribe();
        let mut announced_count =
            Some(roles.borrow()).filter(|it| it.is_voter).map(|it| it.vote_change_count);
        loop {
            let LinkRole { is_voter, vote_change_count, .. } = *roles.borrow_and_update();
            if announced_count.replace(vote_change_count) != Some(vote_change_count) {
                shared.state.lock().session.announce_standby(!is_voter);
            }
            roles.changed().await.expect("`self.peer` holds the sender");
        }
    }

    /// Control frames are sent in any case, because the answer to a peer's first frames must not be
    /// dropped if their datagrams overtake the end of its standby.
    async fn follow_peer_standby(
        &self,
        shared: &SharedSession,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        loop {
            let is_standby = shared.wait_for(|state| state.session.take_peer_standby()).await?;
            queue.set_standby(is_standby && self.channel == Channel::Lane);
            self.report_event(if is_standby {
                H::handle_disconnected
            } else {
                H::handle_connected
            });
            tokio::time::sleep(MIN_ACCEPT_INTERVAL).await;
        }
    }

    async fn deliver_frames(&self, shared: &SharedSession) -> io::Result<Infallible> {
        let create_decoder = || FrameDecoder::new(self.channel.get_max_frame_bytes());
        let mut decoder = create_decoder();
        let mut read_bytes = 0;
        loop {
            let chunk = shared.wait_for(|state| state.session.poll_chunk()).await?;
            let (is_early, bytes, mut frames) = (chunk.is_early(), chunk.into_bytes(), Vec::new());
            read_bytes += bytes.len();
            let result = match is_early {
                true => create_decoder().decode_chunk(bytes, &mut frames),
                false => decoder.decode_chunk(bytes, &mut frames),
            };
            self.handle_frames(frames).await;
            result?;
            if read_bytes >= READ_BUDGET_BYTES {
                read_bytes = 0;
                tokio::task::yield_now().await;
            }
        }
    }

    async fn report_announcements(&self, shared: &SharedSession) -> io::Result<Infallible> {
        loop {
            shared.wait_for(|state| state.session.take_announcement().then_some(())).await?;
            self.report_event(H::handle_delayed_frames);
        }
    }

    async fn send_frames(
        &self,
        shared: &SharedSession,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        let uplink = self.transport.get_uplink();
        let get_capacity = |State { session, .. }: &mut State| {
            session.has_capacity().then(|| session.get_max_chunk_bytes())
        };
        loop {
            let step = tokio::select! {
                biased;
                step = queue.wait_for_step() => step,
                result = self.send_padding(shared) => return result,
            };
            if step == WriterStep::ReportRecovery {
                self.report_event(H::handle_connected);
                continue;
            }
            let capacity = get_capacity(&mut shared.state.lock());
            let Some(max_chunk_bytes) = capacity else {
                queue.set_window_full(true);
                shared.wait_for(get_capacity).await?;
                queue.set_window_full(false);
                continue;
            };
            let class = self.get_traffic_class(queue.is_urgent());
            let is_frame_start = queue.is_between_frames();
            let has_window_backlog = queue.has_window_backlog();
            let parts = queue.take_chunk(max_chunk_bytes.min(uplink.get_quantum_bytes()));
            let queued_at = queue.get_last_queue_time();
            let is_unordered =
                self.channel == Channel::Lane && is_frame_start && queue.is_between_frames();
            let chunk_bytes = parts.iter().map(Bytes::len).sum();
            let mut request = TurnRequest::new(class, chunk_bytes);
            // A peer can age its own queue by fetching or by not reading, so that earns no priority.
            if class == TrafficClass::Batch && !has_window_backlog {
                request.queued_at = queued_at;
            }
            let class = tokio::select! {
                biased;
                () = uplink.wait_for_turn(request) => class,
                // An urgent frame waits for this chunk, which therefore inherits its priority.
                () = queue.wait_until_urgent(), if class == TrafficClass::Batch => {
                    let class = TrafficClass::UrgentBatch;
                    uplink.wait_for_turn(TurnRequest::new(class, chunk_bytes)).await;
                    class
                }
            };
            let mut datagrams = self.transport.0.endpoint.take_send_buffer();
            shared.state.lock().session.set_time(self.transport.0.endpoint.read_clock());
            shared.state.lock().session.send_chunk(parts, is_unordered, &mut datagrams);
            let wire_bytes = match datagrams.is_empty() {
                true => add_tcp_headers(chunk_bytes),
                false => datagrams.get_wire_bytes(),
            };
            uplink.charge_overhead(class, wire_bytes - chunk_bytes);
            self.send_datagrams(shared, &mut datagrams).await;
            self.transport.0.endpoint.return_send_buffer(datagrams);
            self.handler.record_send_delay(self.channel, queued_at.elapsed());
        }
    }

    /// Poll it only between frames. It never returns without an error.
    async fn send_padding(&self, shared: &SharedSession) -> io::Result<Infallible> {
        loop {
            shared.wait_for(|it| (it.session.get_due_padding_bytes() > 0).then_some(())).await?;
            let request = TurnRequest::new(TrafficClass::Read, add_tcp_headers(PADDING.len()));
            self.transport.get_uplink().wait_for_turn(request).await;
            shared.state.lock().session.send_padding(Bytes::from_static(&PADDING));
        }
    }

    fn get_traffic_class(&self, is_urgent: bool) -> TrafficClass {
        match self.channel {
            Channel::Control => TrafficClass::Control,
            _ if is_urgent => TrafficClass::UrgentBatch,
            _ => TrafficClass::Batch,
        }
    }

    async fn write_records(
        &self,
        writer: WriteHalf<PeerStream>,
        shared: &SharedSession,
    ) -> io::Result<Infallible> {
        let mut writer = create_writer(writer);
        let take_record = |state: &mut State| {
            let record = state.session.poll_record()?;
            Some((record, state.session.take_resent_bytes()))
        };
        loop {
            let mut next_record = Some(shared.wait_for(take_record).await?);
            while let Some((record, resent_bytes)) = next_record {
                // The first transmission of a chunk has had its turn. A second one is urgent,
                // because the peer holds back every later chunk.
                if resent_bytes > 0 {
                    let (uplink, class) =
                        (self.transport.get_uplink(), self.get_traffic_class(true));
                    uplink.wait_for_turn(TurnRequest::new(class, resent_bytes)).await;
                }
                write_frame(&mut writer, &record.encode()).await?;
                next_record = take_record(&mut shared.state.lock());
            }
            writer.flush().await?;
        }
    }

    async fn send_pending_datagrams(&self, shared: &SharedSession) -> io::Result<Infallible> {
        loop {
            let mut datagrams = shared.wait_for(|state| state.session.poll_datagrams()).await?;
            self.send_datagrams(shared, &mut datagrams).await;
        }
    }

    async fn send_datagrams(&self, shared: &SharedSession, datagrams: &mut Datagrams) {
        let destination = shared.state.lock().destination.filter(|_| !datagrams.is_empty());
        let Some(destination) = destination else { return };
        shared.state.lock().sealer.seal_datagrams(datagrams);
        self.transport.send_datagrams(&self.peer, destination, datagrams).await;
    }
}

impl SharedSession {
    pub fn is_using_datagrams(&self) -> bool {
        self.state.lock().session.is_using_datagrams()
    }

    pub fn handle_datagram(&self, source: SocketAddr, datagram: &mut [u8], now: Duration) {
        self.update_state(|state| {
            state.session.set_time(now);
            if let Some((packet_number, plaintext)) = state.opener.open_datagram(datagram)
                && state.session.handle_packet(packet_number, plaintext)?
                && source.ip().to_canonical() == self.peer_ip
                // Sending to port 0 fails with EINVAL, at which `quinn_udp` turns off segmentation
                // offload for all peers.
                && source.port() != 0
            {
                state.destination = Some(source);
            }
            Ok(())
        });
    }

    pub fn handle_tick(&self, now: Duration, samples: &mut Vec<PathSample>) {
        self.update_state(|state| {
            let directions = [Direction::Outbound, Direction::Inbound].into_iter();
            for (direction, measurement) in directions.zip(state.session.take_path_measurements()) {
                samples.extend(measurement.map(|it| PathSample {
                    peer: self.peer.get_member(),
                    direction,
                    queueing_delay: it.queueing_delay,
                    received_count: it.received_count,
                    lost_count: it.lost_count,
                    received_bytes: it.received_bytes,
                }));
            }
            state.session.set_time(now);
            state.span.in_scope(|| state.session.handle_tick())
        });
    }

    pub fn handle_socket_overflow(&self) {
        self.state.lock().session.handle_socket_overflow();
    }

    pub fn take_blockage(&self) -> bool {
        self.state.lock().session.take_blockage()
    }

    pub fn handle_blockage(&self) {
        self.update_state(|state| {
            state.span.in_scope(|| state.session.handle_blockage());
            Ok(())
        });
    }

    /// Applies `update`, and wakes the task of the link if that has work.
    fn update_state(&self, update: impl FnOnce(&mut State) -> io::Result<()>) {
        let state = &mut *self.state.lock();
        let had_capacity = state.session.has_capacity();
        if state.error.is_none() {
            state.error = update(state).err();
        }
        if (state.error.is_some()
            || state.session.has_output()
            || state.session.get_due_padding_bytes() > 0
            || state.session.has_capacity() != had_capacity)
            && let Some(waker) = state.waker.take()
        {
            waker.wake();
        }
    }

    /// Waits until `take` returns a value, or the session fails. Only the link's task may call it.
    async fn wait_for<T>(&self, mut take: impl FnMut(&mut State) -> Option<T>) -> io::Result<T> {
        poll_fn(|context| {
            let state = &mut *self.state.lock();
            if let Some(error) = state.error.take() {
                return Poll::Ready(Err(error));
            }
            state.waker.get_or_insert_with(|| context.waker().clone());
            take(state).map_or(Poll::Pending, |value| Poll::Ready(Ok(value)))
        })
        .await
    }
}

/// Yields after each parity symbol, because a peer can make each of them expensive.
async fn apply_parity(shared: &SharedSession) -> io::Result<Infallible> {
    loop {
        shared.wait_for(|state| state.session.has_queued_parity().then_some(())).await?;
        shared.state.lock().session.apply_parity()?;
        tokio::task::yield_now().await;
    }
}

async fn read_records(
    stream: &mut ReadHalf<PeerStream>,
    shared: &SharedSession,
) -> io::Result<Infallible> {
    let (mut reader, mut records) = (FrameReader::new(stream, MAX_RECORD_BYTES), Vec::new());
    loop {
        let result = poll_fn(|context| reader.poll_frames(context, &mut records)).await;
        for record in records.drain(..) {
            let state = &mut *shared.state.lock();
            state.span.in_scope(|| state.session.handle_record(&record))?;
        }
        if result.as_ref().is_ok_and(|&read_bytes| read_bytes < READ_BUDGET_BYTES) {
            continue;
        }
        // After an error, this lets the last chunks reach the handler.
        tokio::task::yield_now().await;
        result?;
    }
}
