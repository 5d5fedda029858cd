//! Serves the TCP connection of a [`Session`]. The endpoint's event loop does the rest.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use socket2::SockRef;
use tokio::io::{ReadHalf, WriteHalf};
use tokio::net::TcpStream;
use tokio_rustls::TlsStream;

use super::cipher::{Opener, Sealer, export_keys};
use super::connection::{Link, MIN_ACCEPT_INTERVAL, isolate_wakeups};
use super::directory::LinkRole;
use super::endpoint::{SessionDriver, SessionHandle};
use super::framing::{
    FrameReader, READ_BUDGET_BYTES, WRITE_BUFFER_BYTES, encode_length, write_parts,
};
use super::handshake::{PeerStream, inspect_socket};
use super::send_queue::OpenQueue;
use super::{Channel, FrameHandler};
use crate::session::{
    ETHERNET_MTU, MAX_RECORD_BYTES, PADDING_BYTES, Session, SessionOptions, TICK_INTERVAL,
    UDP_HEADER_BYTES,
};
use crate::socket::{read_path_mtu, scale_timeout, set_user_timeout};
use crate::uplink::{TrafficClass, TurnRequest, add_tcp_headers};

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
    mtu: usize,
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
        reader: &mut ReadHalf<PeerStream>,
        writer: WriteHalf<PeerStream>,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        let (channel, mtu, round_trip) = (self.channel, setup.mtu, setup.round_trip);
        let peer_ip = setup.peer_address.ip().to_canonical();
        let options = SessionOptions {
            window_bytes: channel.get_window_bytes(),
            announces_every_chunk: false,
            defers_single_acknowledgement: channel == Channel::Control,
            mtu,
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
        let handle = self.endpoint.register_session(session, setup, self.peer.clone(), channel);
        // Each branch creates work only for later ones, and a poll visits all of them in order. So
        // they need not wake one another.
        tokio::select! {
            biased;
            result = isolate_wakeups(read_records(reader, &handle)) => result,
            result = self.detect_stall(&handle) => result,
            result = isolate_wakeups(self.announce_standby(&handle)) => result,
            result = self.follow_peer_standby(&handle, queue) => result,
            result = self.report_announcements(&handle) => result,
            result = self.send_padding(&handle) => result,
            result = self.write_records(writer, &handle) => result,
        }
    }

    async fn announce_standby(&self, handle: &SessionHandle<'_>) -> io::Result<Infallible> {
        let mut roles = self.peer.role.subscribe();
        let mut announced_count =
            Some(roles.borrow()).filter(|it| it.is_voter).map(|it| it.vote_change_count);
        loop {
            let LinkRole { is_voter, vote_change_count, .. } = *roles.borrow_and_update();
            if announced_count.replace(vote_change_count) != Some(vote_change_count) {
                handle.update_driver(|it| it.session.announce_standby(!is_voter));
            }
            roles.changed().await.expect("`self.peer` holds the sender");
        }
    }

    /// Control frames are sent in any case, because the answer to a peer's first frames must not be
    /// dropped if their datagrams overtake the end of its standby.
    async fn follow_peer_standby(
        &self,
        handle: &SessionHandle<'_>,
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

    async fn report_announcements(&self, handle: &SessionHandle<'_>) -> io::Result<Infallible> {
        loop {
            handle.wait_for(|driver| driver.session.take_announcement().then_some(())).await?;
            self.report_event(H::handle_delayed_frames);
        }
    }

    async fn send_padding(&self, handle: &SessionHandle<'_>) -> io::Result<Infallible> {
        loop {
            handle.wait_for(|it| it.session.is_padding_due().then_some(())).await?;
            let request = TurnRequest::new(TrafficClass::Read, add_tcp_headers(PADDING_BYTES));
            self.transport.get_uplink().wait_for_turn(request).await;
            handle.update_driver(|driver| driver.session.send_padding());
        }
    }

    async fn write_records(
        &self,
        mut writer: WriteHalf<PeerStream>,
        handle: &SessionHandle<'_>,
    ) -> io::Result<Infallible> {
        let (mut parts, mut unwritten_bytes) = (VecDeque::new(), 0);
        let take_record = |driver: &mut SessionDriver| {
            let record = driver.session.poll_record()?;
            Some((record, driver.session.take_resent_bytes()))
        };
        loop {
            let mut next_record = Some(handle.wait_for(take_record).await?);
            while let Some((record, resent_bytes)) = next_record {
                // The first transmission of a chunk has had its turn. A second one is urgent,
                // because the peer holds back every later chunk.
                if resent_bytes > 0 {
                    let (uplink, class) =
                        (self.transport.get_uplink(), self.channel.get_traffic_class(true));
                    uplink.wait_for_turn(TurnRequest::new(class, resent_bytes)).await;
                }
                let record_parts = record.encode_parts();
                let record_bytes = record_parts.iter().map(|part| part.len()).sum();
                parts.push_back(encode_length(record_bytes));
                parts.extend(record_parts);
                unwritten_bytes += record_bytes;
                next_record = handle.update_driver(take_record);
                if next_record.is_none() || unwritten_bytes >= WRITE_BUFFER_BYTES {
                    write_parts(&mut writer, &mut parts).await?;
                    unwritten_bytes = 0;
                }
            }
        }
    }
}

async fn read_records(
    stream: &mut ReadHalf<PeerStream>,
    handle: &SessionHandle<'_>,
) -> io::Result<Infallible> {
    let (mut reader, mut records) = (FrameReader::new(stream, MAX_RECORD_BYTES), Vec::new());
    loop {
        let result = poll_fn(|context| reader.poll_frames(context, &mut records)).await;
        for record in records.drain(..) {
            handle.update_driver(|driver| driver.handle_record(record))?;
        }
        if result.as_ref().is_ok_and(|&read_bytes| read_bytes < READ_BUDGET_BYTES) {
            continue;
        }
        // After an error, this lets the last chunks reach the handler.
        tokio::task::yield_now().await;
        result?;
    }
}
