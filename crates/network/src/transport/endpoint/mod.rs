//! The UDP socket that all sessions share. It has the address of the TCP listener.

#[cfg(feature = "fault-injection")]
mod emulated;

use std::collections::HashMap;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::{Instant, sleep, sleep_until};

use super::cipher::SessionId;
use super::directory::PeerLink;
use super::session_link::SharedSession;
use super::{Channel, Transport};
use crate::session::{Datagrams, TICK_INTERVAL};
use crate::socket::UDP_BUFFER_BYTES;
use crate::uplink::PathSample;

/// The kernel refuses a longer write, also one that it would cut into datagrams.
const MAX_WRITE_BYTES: usize = 65_507;
/// The most that the kernel merges into one read.
const READ_BUFFER_BYTES: usize = 64 << 10;
const READ_BUFFER_COUNT: usize = 16;
/// About what the kernel counts against the socket's buffer for each read, besides its bytes.
const READ_OVERHEAD_BYTES: usize = 512;
/// Used if `net.core.rmem_max` allows it. It holds 200 MB/s for about 150 ms.
const MAX_RECEIVE_BUFFER_BYTES: usize = 4 * UDP_BUFFER_BYTES;
const BIND_WARNING_FAILURE_COUNT: u64 = 5;

/// Routes datagrams and ticks to the open sessions.
#[derive(Default)]
pub(super) struct Endpoint {
    /// The task that receives from it owns it.
    socket: Mutex<Weak<(UdpSocket, UdpSocketState)>>,
    sessions: Mutex<HashMap<SessionId, Arc<SharedSession>>>,
    /// The buffer of the last transmission, for the next.
    send_buffer: Mutex<Datagrams>,
    tick_lateness: Mutex<Duration>,
    clock_origin: OnceLock<Instant>,
    #[cfg(feature = "fault-injection")]
    delay_queues: emulated::DelayQueues,
}

/// Dropping it removes the session from its endpoint.
pub(super) struct Registration<'a>(&'a Endpoint, SessionId);

impl Endpoint {
    pub fn register_session(&self, id: SessionId, session: Arc<SharedSession>) -> Registration<'_> {
        self.sessions.lock().insert(id, session);
        Registration(self, id)
    }

    pub fn is_using_datagrams(&self, peer: &Arc<PeerLink>, channel: Channel) -> bool {
        let sessions = self.sessions.lock();
        let mut matching = sessions.values().filter(|it| Arc::ptr_eq(&it.peer, peer));
        matching.any(|session| session.channel == channel && session.is_using_datagrams())
    }

    pub fn get_tick_lateness(&self) -> Duration {
        *self.tick_lateness.lock()
    }

    pub fn read_clock(&self) -> Duration {
        self.clock_origin.get_or_init(Instant::now).elapsed()
    }

    fn tick_sessions(&self) -> Vec<PathSample> {
        let (now, mut samples) = (self.read_clock(), Vec::new());
        let sessions = self.sessions.lock();
        // The sessions of a peer share their path, and the control session notices a blockage first.
        let blocked_sessions = sessions.values().filter(|session| session.take_blockage());
        let blocked_peers: Vec<_> = blocked_sessions.map(|session| &session.peer).collect();
        for session in sessions.values() {
            if blocked_peers.iter().any(|peer| Arc::ptr_eq(peer, &session.peer)) {
                session.handle_blockage();
            }
            session.handle_tick(now, &mut samples);
        }
        samples
    }

    /// Returns an empty buffer that is probably in the processor's cache.
    pub fn take_send_buffer(&self) -> Datagrams {
        std::mem::take(&mut self.send_buffer.lock())
    }

    pub fn return_send_buffer(&self, mut buffer: Datagrams) {
        buffer.bytes.clear();
        buffer.lengths.clear();
        *self.send_buffer.lock() = buffer;
    }

    /// Sends `datagrams`, and waits while the socket's buffer is full. A failure counts as loss.
    async fn transmit_datagrams(&self, destination: SocketAddr, datagrams: &Datagrams) {
        let bound_socket = self.socket.lock().upgrade();
        let Some((socket, state)) = bound_socket.as_deref() else { return };
        let (mut lengths, mut bytes) = (&datagrams.lengths[..], &datagrams.bytes[..]);
        while let Some(&segment_bytes) = lengths.first() {
            // The datagrams of one write have one length, except for a shorter last one.
            let equal_count = lengths.iter().take_while(|&&it| it == segment_bytes).count();
            let has_shorter = lengths.get(equal_count).is_some_and(|&it| it < segment_bytes);
            let max_count = state.max_gso_segments().min(MAX_WRITE_BYTES / segment_bytes);
            let count = (equal_count + usize::from(has_shorter)).min(max_count);
            let (contents, remainder) = bytes.split_at(lengths[..count].iter().sum());
            (lengths, bytes) = (&lengths[count..], remainder);
            let segment_size = (count > 1).then_some(segment_bytes);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            let send = || state.try_send(socket.into(), &transmit);
            if let Err(error) = socket.async_io(Interest::WRITABLE, send).await {
                tracing::trace!(%destination, %error, "cannot send datagrams");
            }
        }
    }

    fn route_datagrams(&self, source: SocketAddr, bytes: &mut [u8], datagram_bytes: usize) {
        let (sessions, now) = (self.sessions.lock(), self.read_clock());
        for datagram in bytes.chunks_mut(datagram_bytes.max(1)) {
            if let Some(session) = datagram.first_chunk().and_then(|id| sessions.get(id)) {
                session.handle_datagram(source, datagram, now);
            }
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.sessions.lock().remove(&self.1);
    }
}

impl Transport {
    /// Sends the encrypted `datagrams` to `peer`.
    pub(super) async fn send_datagrams(
        &self,
        #[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))] peer: &PeerLink,
        destination: SocketAddr,
        datagrams: &Datagrams,
    ) {
        #[cfg(feature = "fault-injection")]
        if let link = self.get_emulator().get_peer_link(peer.get_member())
            && !link.is_perfect()
        {
            return self.0.endpoint.delay_queues.delay_transmission(&link, destination, datagrams);
        }
        self.0.endpoint.transmit_datagrams(destination, datagrams).await;
    }

    /// Ticks all sessions together, so that an idle validator wakes once for them.
    pub(super) async fn run_session_timer(self) {
        loop {
            let deadline = Instant::now() + TICK_INTERVAL;
            sleep_until(deadline).await;
            let lateness = deadline.elapsed();
            *self.0.endpoint.tick_lateness.lock() = lateness;
            let samples = self.0.endpoint.tick_sessions();
            let fault_limit = self.get_table().committee.get_fault_limit();
            self.0.uplink.record_path_samples(&samples, fault_limit, lateness);
        }
    }

    /// Binds `address` and receives datagrams. Until the bind succeeds, every session uses TCP.
    pub(super) async fn run_endpoint(self, address: SocketAddr) {
        let (endpoint, socket) = (&self.0.endpoint, Arc::new(wait_for_socket(address).await));
        *endpoint.socket.lock() = Arc::downgrade(&socket);
        let (socket, state) = &*socket;
        let mut storage = vec![0; READ_BUFFER_COUNT * READ_BUFFER_BYTES];
        let mut buffers: Vec<_> =
            storage.chunks_mut(READ_BUFFER_BYTES).map(IoSliceMut::new).collect();
        let mut reads = [RecvMeta::default(); READ_BUFFER_COUNT];
        // Since the socket was last empty.
        let mut read_bytes = 0;
        loop {
            let receive = || {
                let result = state.recv(socket.into(), &mut buffers, &mut reads);
                result.inspect_err(|_| read_bytes = 0)
            };
            // A failed read counts as loss.
            let read_count = socket.async_io(Interest::READABLE, receive).await.unwrap_or(0);
            for (buffer, read) in buffers.iter_mut().zip(&reads[..read_count]) {
                let bytes = &mut buffer[..read.len];
                read_bytes += read.len + READ_OVERHEAD_BYTES;
                #[cfg(feature = "fault-injection")]
                if self.delay_reception(read, bytes) {
                    continue;
                }
                endpoint.route_datagrams(read.addr, bytes, read.stride);
            }
            // The socket may have been full, and the gaps would follow what it held.
            if read_bytes >= UDP_BUFFER_BYTES {
                read_bytes = 0;
                endpoint.sessions.lock().values().for_each(|it| it.handle_socket_overflow());
                // This lets the links run during a flood. Yielding sooner would let the socket
                // overflow while they send.
                tokio::task::yield_now().await;
            }
        }
    }
}

/// Retries, because the task of an earlier listener may still hold the port.
async fn wait_for_socket(address: SocketAddr) -> (UdpSocket, UdpSocketState) {
    let mut failure_count = 0u64;
    loop {
        match bind_socket(address).await {
            Ok(socket) => return socket,
            Err(error) if failure_count == BIND_WARNING_FAILURE_COUNT => {
                tracing::warn!(%address, %error, "cannot bind the UDP port, so all links use TCP");
            }
            Err(_) => {}
        }
        failure_count += 1;
        sleep(TICK_INTERVAL).await;
    }
}

async fn bind_socket(address: SocketAddr) -> io::Result<(UdpSocket, UdpSocketState)> {
    let socket = UdpSocket::bind(address).await?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_send_buffer_size((&socket).into(), UDP_BUFFER_BYTES)?;
    state.set_recv_buffer_size((&socket).into(), MAX_RECEIVE_BUFFER_BYTES)?;
    // Linux reports twice the size that was set (socket(7)).
    let divisor = if cfg!(target_os = "linux") { 2 } else { 1 };
    let buffer_bytes = state.recv_buffer_size((&socket).into())? / divisor;
    if buffer_bytes < UDP_BUFFER_BYTES {
        tracing::warn!(
            buffer_bytes,
            "the UDP receive buffer is small, so links will fall back to TCP under load: set \
             net.core.rmem_max to at least {UDP_BUFFER_BYTES}"
        );
    }
    Ok((socket, state))
}
