//! TCP options for long, lossy paths.
//!
//! Buffer sizes are left to the kernel: `SO_SNDBUF` and `SO_RCVBUF` turn off autotuning and are
//! capped by `net.core.wmem_max` and `rmem_max`, whose defaults are below autotuning's ceilings.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::time::{sleep, timeout};

use crate::resolver::resolve_address;

/// The consequence and the remedy of a failure to select BBR.
pub const BBR_ADVICE: &str = "cannot set TCP_CONGESTION to bbr, so throughput will collapse on \
    lossy paths: run `modprobe tcp_bbr` and add bbr to net.ipv4.tcp_allowed_congestion_control";

/// The buffers of the UDP socket between validators. They hold the input of a validator at peak load
/// for 150 ms. The kernel caps them at `rmem_max` and `wmem_max`.
pub const UDP_BUFFER_BYTES: usize = 4 << 20;

/// Holds the simultaneous reconnection of every client. The kernel caps it at `somaxconn`.
const LISTEN_BACKLOG: u32 = 4096;
const KEEPALIVE_IDLE_TIME: Duration = Duration::from_secs(10);
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(2);
/// TCP's keepalive closes an idle connection with a longer round trip.
pub const MAX_ROUND_TRIP: Duration = Duration::from_secs(28);
/// The Connection Attempt Delay of RFC 8305.
const ATTEMPT_DELAY: Duration = Duration::from_millis(250);

/// The timeouts of one attempt to connect.
#[derive(Debug, Clone, Copy)]
pub struct DialTimeouts {
    /// For TCP's handshake.
    pub connect: Duration,
    /// For all handshakes with one address of a host.
    pub attempt: Duration,
}

impl DialTimeouts {
    /// They cover one retransmission of the SYN.
    pub const SHORT: Self =
        Self { connect: Duration::from_secs(2), attempt: Duration::from_secs(5) };
    /// They cover [`MAX_ROUND_TRIP`].
    pub const LONG: Self =
        Self { connect: MAX_ROUND_TRIP, attempt: MAX_ROUND_TRIP.saturating_mul(2) };
}

/// Returns the timeout for an answer, or for any input, on a connection with `round_trip`.
/// It covers one retransmission.
#[cfg(feature = "validator")]
pub(crate) fn scale_timeout(min_timeout: Duration, round_trip: Duration) -> Duration {
    min_timeout.max(3 * round_trip.min(MAX_ROUND_TRIP))
}

/// Listens on the first IP address of `address` (`host:port`) that can be bound. A restarted process
/// can bind the same port at once. Call [`configure_stream`] on each accepted connection.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let bind = |address: SocketAddr| async move {
        let socket = create_socket(address.is_ipv4())?;
        socket.bind(address)?;
        socket.listen(LISTEN_BACKLOG)
    };
    try_addresses(resolve_address(address).await?, Duration::MAX, bind).await
}

/// Connects to the first IP address of `address` (`host:port`) that accepts. A caller with a
/// handshake of its own passes that to [`try_addresses`] instead.
pub async fn connect_stream(address: &str) -> io::Result<TcpStream> {
    connect_stream_within(address, DialTimeouts::SHORT.connect).await
}

/// Like [`connect_stream`], with `connect_timeout` for each IP address.
pub async fn connect_stream_within(
    address: &str,
    connect_timeout: Duration,
) -> io::Result<TcpStream> {
    let connect = |address| connect_socket(address, connect_timeout);
    try_addresses(resolve_address(address).await?, connect_timeout, connect).await
}

/// Returns the first successful result of `attempt`. The next address is tried as soon as an attempt
/// fails, or beside the earlier ones after 250 ms.
pub async fn try_addresses<A, T, F: Future<Output = io::Result<T>>>(
    addresses: Vec<A>,
    attempt_timeout: Duration,
    attempt: impl Fn(A) -> F,
) -> io::Result<T> {
    let mut error = io::Error::new(io::ErrorKind::NotFound, "the host has no address");
    let (mut addresses, mut attempts) = (addresses.into_iter(), FuturesUnordered::new());
    loop {
        attempts.extend(addresses.next().map(|it| timeout(attempt_timeout, attempt(it))));
        let result = tokio::select! {
            result = attempts.next() => result,
            () = sleep(ATTEMPT_DELAY), if addresses.len() > 0 => continue,
        };
        match result.map(|result| result?) {
            Some(Ok(value)) => return Ok(value),
            // A wrong key tells the operator more than another address's closed port.
            Some(Err(_)) if error.kind() == io::ErrorKind::InvalidData => {}
            Some(Err(attempt_error)) => error = attempt_error,
            None => return Err(error),
        }
    }
}

/// Connects to `address` and applies [`configure_stream`].
pub(crate) async fn connect_socket(
    address: SocketAddr,
    connect_timeout: Duration,
) -> io::Result<TcpStream> {
    let stream = timeout(connect_timeout, create_socket(address.is_ipv4())?.connect(address));
    let stream = stream.await??;
    configure_stream(&stream).map(|()| stream)
}

/// Sets `TCP_NODELAY`, TCP keepalive and BBR congestion control.
///
/// CUBIC cannot carry a lane over a lossy intercontinental path, and it restarts from slow start
/// after an idle period; BBR keeps its window. If the kernel refuses BBR, the connection keeps the
/// default and the process logs one warning.
pub fn configure_stream(stream: &TcpStream) -> io::Result<()> {
    stream.set_nodelay(true)?;
    let socket = SockRef::from(stream);
    let keepalive =
        TcpKeepalive::new().with_time(KEEPALIVE_IDLE_TIME).with_interval(KEEPALIVE_INTERVAL);
    socket.set_tcp_keepalive(&keepalive)?;
    if let Err(error) = enable_bbr(&socket) {
        static WARNING: std::sync::Once = std::sync::Once::new();
        WARNING.call_once(|| {
            tracing::warn!(%error, "{BBR_ADVICE}");
        });
    }
    Ok(())
}

/// Returns the MTU that the kernel knows for the path of `stream`.
#[cfg(feature = "validator")]
pub(crate) fn read_path_mtu(stream: &TcpStream) -> io::Result<usize> {
    match stream.peer_addr()? {
        #[cfg(target_os = "linux")]
        std::net::SocketAddr::V4(_) => Ok(rustix::net::sockopt::ip_mtu(stream)? as usize),
        #[cfg(target_os = "linux")]
        std::net::SocketAddr::V6(_) => Ok(rustix::net::sockopt::ipv6_mtu(stream)? as usize),
        #[cfg(not(target_os = "linux"))]
        _ => Err(io::ErrorKind::Unsupported.into()),
    }
}

/// Sets `TCP_USER_TIMEOUT`, on Linux only: the connection fails once sent data has stayed
/// unacknowledged for `user_timeout`.
#[cfg(feature = "validator")]
#[cfg_attr(not(target_os = "linux"), expect(unused_variables))]
pub(crate) fn set_user_timeout(
    socket: &socket2::Socket,
    user_timeout: Option<Duration>,
) -> io::Result<()> {
    #[cfg(target_os = "linux")]
    socket.set_tcp_user_timeout(user_timeout)?;
    Ok(())
}

/// Checks that this process may select BBR.
pub fn probe_bbr() -> io::Result<()> {
    enable_bbr(&SockRef::from(&TcpSocket::new_v4()?))
}

#[cfg(target_os = "linux")]
fn enable_bbr(socket: &SockRef<'_>) -> io::Result<()> {
    socket.set_tcp_congestion(b"bbr")
}

#[cfg(not(target_os = "linux"))]
fn enable_bbr(_: &SockRef<'_>) -> io::Result<()> {
    Err(io::ErrorKind::Unsupported.into())
}

/// Outgoing sockets set `SO_REUSEADDR` too. Without it, one whose ephemeral port equals a stopped
/// validator's listening port would make that validator's `bind` fail.
fn create_socket(is_ipv4: bool) -> io::Result<TcpSocket> {
    let socket = if is_ipv4 { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    Ok(socket)
}
