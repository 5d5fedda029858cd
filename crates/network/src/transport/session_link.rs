//! Serves the TCP connection of a [`Session`]. The endpoint's event loop does the rest.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::task::Poll;
use std::time::Duration;

use futures::future::Either;
use socket2::SockRef;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio_rustls::TlsStream;

use super::cipher::{Opener, Sealer, export_keys};
use super::connection::{Link, MIN_ACCEPT_INTERVAL};
use super::directory::LinkRole;
use super::endpoint::SessionHandle;
use super::framing::{
    FrameReader, READ_BUDGET_BYTES, WRITE_BUFFER_BYTES, encode_length, write_parts,
};
use super::handshake::{PeerStream, inspect_socket};
use super::send_queue::OpenQueue;
use super::tasks::propagate_panic;
use super::{Channel, FrameHandler};
use crate::session::{
    ETHERNET_MTU, MAX_RECORD_BYTES, PADDING_BYTES, Session, SessionOptions, TICK_INTERVAL,
    UDP_HEADER_BYTES,
};
use crate::socket::{read_path_mtu, scale_timeout, set_user_timeout};
use crate::uplink::{TrafficClass, TurnRequest, Uplink, add_tcp_headers};

/// An IPv6 header is this much longer than an IPv4 header.
const IPV6_EXTRA_BYTES: usize = 20;
/// A window of twice this carries the busiest lane at any intercontinental round trip.
const MAX_WARM_UP_BYTES: usize = 2 << 20;
/// The same for the proposals of a sequencer.
const MAX_CONTROL_WARM_UP_BYTES: usize = 64 << 10;
/// The links of a validator have this many different intervals, so that few send padding at a time.
const WARM_UP_INTERVAL_COUNT: u32 = 32;
const MIN_WARM_UP_INTERVAL: Duration = Duration::from_millis(500);
/// Datagrams keep a session open, so only TCP can notice that a record stays unacknowledged.
const MIN_USER_TIMEOUT: Duration = Duration::from_secs(10);

/// The keys and the address of a connection, taken before it is split.
pub(super) struct SessionSetup {
    pub sealer: Sealer,
    pub opener: Opener,
    pub peer_address: SocketAddr,
    pub is_dialer: bool,
    pub mtu: usize,
    round_trip: Duration,
}

impl SessionSetup {
    pub fn new(stream: &PeerStream, round_trip: Duration) -> io::Result<Self> {
        let (sealer, opener) = export_keys(stream)?;
        let is_dialer = matches!(stream, TlsStream::Client(_));
        let peer_address = inspect_socket(stream, TcpStream::peer_addr)?;
        let mtu = inspect_socket(stream, read_path_mtu).unwrap_or(ETHERNET_MTU);
        let user_timeout = Some(scale_timeout(MIN_USER_TIMEOUT, round_trip));
        inspect_socket(stream, |socket| set_user_timeout(&SockRef::from(socket), user_timeout))?;
        Ok(Self { sealer, opener, peer_address, is_dialer, mtu, round_trip })
    }
}

impl<H: FrameHandler> Link<H> {
    pub(super) async fn run_session(
        &self,
        setup: SessionSetup,
        stream: PeerStream,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        let (channel, mtu, round_trip) = (self.channel, setup.mtu, setup.round_trip);
        let peer_ip = setup.peer_address.ip().to_canonical();
        let options = SessionOptions {
            window_bytes: channel.get_window_bytes(),
            announces_every_chunk: false,
            defers_single_acknowledgement: channel == Channel::Control,
            mtu: mtu.min(ETHERNET_MTU),
            header_bytes: UDP_HEADER_BYTES + if peer_ip.is_ipv6() { IPV6_EXTRA_BYTES } else { 0 },
        };
        let mut session = Session::new(options, self.transport.get_counters(channel).clone());
        session.set_round_trip(round_trip);
        // The part of the uplink that one peer gets in a round trip.
        let validator_count = self.transport.get_table().committee.get_size();
        let duration =
            self.transport.get_uplink().compute_duration(validator_count * MAX_WARM_UP_BYTES);
        let fraction = round_trip.div_duration_f64(duration).min(1.0);
        let round_interval = MIN_WARM_UP_INTERVAL
            + u32::from(self.peer.get_member().0) % WARM_UP_INTERVAL_COUNT * TICK_INTERVAL;
        let max_bytes =
            if channel == Channel::Control { MAX_CONTROL_WARM_UP_BYTES } else { MAX_WARM_UP_BYTES };
        let share_bytes = (fraction * MAX_WARM_UP_BYTES as f64) as usize;
        session.enable_warm_up(share_bytes.min(max_bytes), round_interval);
        let registration =
            self.endpoint.register_session(session, setup, self.peer.clone(), channel);
        // A record wakes only a small task, and not this one, whose state is out of the cache. Each task
        // returns its half, so the link counts as disconnected before the socket closes.
        let ((mut reader, mut writer), mut tasks) = (tokio::io::split(stream), JoinSet::new());
        let handle = registration.0.clone();
        tasks
            .spawn(async move { (read_records(&mut reader, &handle).await, Either::Left(reader)) });
        let (handle, uplink) = (registration.0.clone(), self.transport.get_uplink().clone());
        tasks.spawn(async move {
            (
                write_records(&mut writer, &handle, &uplink, channel.get_traffic_class(true)).await,
                Either::Right(writer),
            )
        });
        let handle = &registration.0;
        tokio::select! {
            biased;
            Some(output) = tasks.join_next() => match output {
                Ok((result, _half)) => result,
                Err(error) => {
                    propagate_panic(error);
                    Err(io::ErrorKind::Interrupted.into())
                }
            },
            result = self.detect_stall(handle) => result,
            result = self.announce_standby(handle) => result,
            result = self.follow_peer_standby(handle, queue) => result,
            result = self.report_announcements(handle) => result,
            result = self.send_padding(handle) => result,
        }
    }

    async fn announce_standby(&self, handle: &SessionHandle) -> io::Result<Infallible> {
        let mut roles = self.peer.role.subscribe();
        let mut announced_count =
            Some(roles.borrow()).filter(|it| it.is_voter).map(|it| it.vote_change_count);
        loop {
            let LinkRole { is_voter, vote_change_count, .. } = *roles.borrow_and_update();
            if announced_count.replace(vote_change_count) != Some(vote_change_count) {
                handle.update_driver(|it| it.session.announce_standby(!is_voter))?;
            }
            roles.changed().await.expect("`self.peer` holds the sender");
        }
    }

    /// Control frames are sent in any case, because the answer to a peer's first frames must not be
    /// dropped if their datagrams overtake the end of its standby.
    async fn follow_peer_standby(
        &self,
        handle: &SessionHandle,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        loop {
            let is_standby = handle.wait_for(|driver| driver.session.take_peer_standby()).await?;
            queue.set_standby(is_standby && self.channel == Channel::Lane);
            self.report_event(if is_standby {
                H::handle_disconnected
            } else {
                H::handle_connected
            });
            tokio::time::sleep(MIN_ACCEPT_INTERVAL).await;
        }
    }

    async fn report_announcements(&self, handle: &SessionHandle) -> io::Result<Infallible> {
        loop {
            handle.wait_for(|driver| driver.session.take_announcement().then_some(())).await?;
            self.report_event(H::handle_delayed_frames);
        }
    }

    async fn send_padding(&self, handle: &SessionHandle) -> io::Result<Infallible> {
        loop {
            handle.wait_for(|it| it.session.is_padding_due().then_some(())).await?;
            let request = TurnRequest::new(TrafficClass::Read, add_tcp_headers(PADDING_BYTES));
            self.transport.get_uplink().wait_for_turn(request).await;
            handle.update_driver(|driver| driver.session.send_padding())?;
        }
    }
}

async fn write_records(
    writer: &mut WriteHalf<PeerStream>,
    handle: &SessionHandle,
    uplink: &Uplink,
    resent_class: TrafficClass,
) -> io::Result<Infallible> {
    let mut parts = VecDeque::new();
    loop {
        let (mut unwritten_bytes, mut resent_bytes) = (0, 0);
        poll_fn(|context| {
            handle.access_driver(|driver| {
                while unwritten_bytes < WRITE_BUFFER_BYTES
                    && resent_bytes == 0
                    && let Poll::Ready((record, byte_count)) = driver.poll_record(context)
                {
                    let record_parts = record.encode_parts();
                    let record_bytes = record_parts.iter().map(|part| part.len()).sum();
                    parts.push_back(encode_length(record_bytes));
                    parts.extend(record_parts);
                    (unwritten_bytes, resent_bytes) = (unwritten_bytes + record_bytes, byte_count);
                }
            })?;
            if parts.is_empty() { Poll::Pending } else { Poll::Ready(io::Result::Ok(())) }
        })
        .await?;
        // The first transmission of a chunk has had its turn. A second one is urgent, because the peer
        // holds back every later chunk.
        if resent_bytes > 0 {
            uplink.wait_for_turn(TurnRequest::new(resent_class, resent_bytes)).await;
        }
        write_parts(writer, &mut parts).await?;
    }
}

async fn read_records(
    stream: &mut ReadHalf<PeerStream>,
    handle: &SessionHandle,
) -> io::Result<Infallible> {
    let (mut reader, mut records) = (FrameReader::new(stream, MAX_RECORD_BYTES), Vec::new());
    loop {
        let result = poll_fn(|context| reader.poll_frames(context, &mut records)).await;
        for record in records.drain(..) {
            handle.update_driver(|driver| driver.handle_record(record))??;
        }
        if result.as_ref().is_ok_and(|&read_bytes| read_bytes < READ_BUDGET_BYTES) {
            continue;
        }
        // After an error, this lets the last chunks reach the handler.
        tokio::task::yield_now().await;
        result?;
    }
}
