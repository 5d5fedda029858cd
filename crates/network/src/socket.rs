//! TCP options for long, lossy paths.
//!
//! Buffer sizes are left to the kernel: `SO_SNDBUF` and `SO_RCVBUF` turn off autotuning and are
//! capped by `net.core.wmem_max` and `rmem_max`, whose defaults are below autotuning's ceilings.

use std::io;
use std::time::Duration;

use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpSocket, TcpStream, lookup_host};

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
/// Time allowed for each address of a host. It covers one retransmission of the SYN.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);

/// Listens on `address` (`host:port`). A restarted process can bind the same port at once.
/// Call [`configure_stream`] on each accepted connection.
pub async fn bind_listener(address: &str) -> io::Result<TcpListener> {
    let socket_address = lookup_host(address).await?.next().ok_or_else(|| build_error(address))?;
    let socket = create_socket(socket_address.is_ipv4())?;
    socket.bind(socket_address)?;
    socket.listen(LISTEN_BACKLOG)
}

/// Connects to `address` (`host:port`) and applies [`configure_stream`].
pub async fn connect_stream(address: &str) -> io::Result<TcpStream> {
    let mut error = build_error(address);
    for socket_address in lookup_host(address).await? {
        let connection = create_socket(socket_address.is_ipv4())?.connect(socket_address);
        match tokio::time::timeout(CONNECT_TIMEOUT, connection).await {
            Ok(Ok(stream)) => return configure_stream(&stream).map(|()| stream),
            Ok(Err(connect_error)) => error = connect_error,
            Err(elapsed) => error = elapsed.into(),
        }
    }
    Err(error)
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

fn build_error(address: &str) -> io::Error {
    io::Error::new(io::ErrorKind::NotFound, format!("{address:?} resolves to no IP address"))
}
