//! Connection set-up: mutual TLS, then one hello in each direction, the dialer's first.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Digest, ValidatorIndex};
use rustls::ServerConfig;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use super::{Channel, Transport, TransportConfig};
use crate::dialer::Dialer;
use crate::handshake_limiter::HandshakeLimiter;
use crate::resolver::resolve_address;
use crate::socket::{DialTimeouts, scale_timeout};
use crate::{socket, tls};

/// The version of the protocol between validators: of the links, and of the frames that they carry.
pub const PROTOCOL_VERSION: u16 = 4;
/// The dialer's first byte follows TCP's handshake at once, whatever the round trip.
const FIRST_BYTE_TIMEOUT: Duration = Duration::from_secs(5);
const MIN_HELLO_TIMEOUT: Duration = Duration::from_secs(5);
/// rustls reads 4 KiB at a time; this buffer turns that into one system call per burst.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;

#[cfg(not(feature = "fault-injection"))]
type Socket = TcpStream;
#[cfg(feature = "fault-injection")]
type Socket = crate::emulation::EmulatedStream<TcpStream>;

/// An authenticated connection.
pub(super) type PeerStream = TlsStream<BufReader<Socket>>;

/// A connection, and the shortest round trip that its handshakes have measured.
pub(super) struct PeerConnection {
    pub stream: PeerStream,
    pub round_trip: Duration,
}

/// The services of the peer port, of which ALPN selects one.
pub(super) struct PeerServices {
    /// `None` in a validator that does not vote.
    links: Option<Arc<ServerConfig>>,
    set_exchange: Arc<ServerConfig>,
    link_limiter: HandshakeLimiter,
    /// It is separate, because a peer in another set keeps failing the handshakes of its links.
    exchange_limiter: HandshakeLimiter,
}

/// On the wire: lowest and highest version (`u16`, little-endian), ledger id, channel (`u8`),
/// number of the validator set (`u64`). Every version keeps this layout.
struct Hello {
    versions: RangeInclusive<u16>,
    ledger_id: Digest,
    channel: Channel,
    set_number: u64,
}

impl PeerServices {
    pub fn new(links: Option<Arc<ServerConfig>>, set_exchange: Arc<ServerConfig>) -> Self {
        let (link_limiter, exchange_limiter) = Default::default();
        Self { links, set_exchange, link_limiter, exchange_limiter }
    }
}

/// Opens `channel` to `peer`.
pub(super) async fn dial_peer(
    transport: &Transport,
    dialer: &mut Dialer<PeerConnection>,
    connector: &TlsConnector,
    address: &str,
    peer: ValidatorIndex,
    channel: Channel,
) -> io::Result<PeerConnection> {
    let start_attempt = |timeouts| {
        connect_peer(transport.clone(), connector.clone(), address.to_owned(), peer, timeouts)
    };
    // Only one attempt sends a hello, because each hello replaces the peer's previous connection.
    let PeerConnection { mut stream, round_trip } = dialer.dial_peer(start_attempt).await?;
    let handshake = async {
        let (own_hello, sent_at) = (Hello::new(&transport.0.config, channel), Instant::now());
        own_hello.write_to(&mut stream).await?;
        own_hello.check_compatibility(&Hello::read_from(&mut stream).await?)?;
        Ok(PeerConnection { stream, round_trip: round_trip.min(sent_at.elapsed()) })
    };
    timeout(scale_timeout(MIN_HELLO_TIMEOUT, round_trip), handshake).await?
}

/// Returns the round trip of a new TLS handshake with `peer`. It is that of a set exchange, which a peer
/// with any index accepts. TCP's handshake would only show the distance of a proxy.
pub(super) async fn measure_round_trip(
    transport: &Transport,
    peer: ValidatorIndex,
) -> io::Result<Duration> {
    let connector = TlsConnector::from(tls::build_set_exchange_client_config());
    let address = transport.0.addresses[peer.as_usize()].borrow().clone();
    let connection = connect_peer(transport.clone(), connector, address, peer, DialTimeouts::SHORT);
    Ok(connection.await?.round_trip)
}

/// Runs the handshakes of TCP and TLS.
#[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))]
async fn connect_peer(
    transport: Transport,
    connector: TlsConnector,
    address: String,
    peer: ValidatorIndex,
    timeouts: DialTimeouts,
) -> io::Result<PeerConnection> {
    let (transport, connector) = (&transport, &connector);
    let authenticate = |socket_address| async move {
        let socket = socket::connect_socket(socket_address, timeouts.connect).await?;
        #[cfg(feature = "fault-injection")]
        let socket = transport.get_emulator().wrap_stream(socket);
        #[cfg(feature = "fault-injection")]
        transport.get_emulator().assign_peer(&socket, peer);
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        let started_at = Instant::now();
        let stream = connector.connect(tls::get_server_name(), socket).await?.into();
        Ok(PeerConnection { stream, round_trip: started_at.elapsed() })
    };
    socket::try_addresses(resolve_address(&address).await?, timeouts.attempt, authenticate).await
}

/// Authenticates an incoming link. It returns `None` for a connection that it has served itself.
pub(super) async fn accept_peer(
    transport: &Transport,
    services: &PeerServices,
    socket: TcpStream,
) -> io::Result<Option<(ValidatorIndex, Channel, PeerConnection)>> {
    socket::configure_stream(&socket)?;
    let address = socket.peer_addr()?.ip();
    #[cfg(feature = "fault-injection")]
    let socket = transport.get_emulator().wrap_stream(socket);
    let mut socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
    timeout(FIRST_BYTE_TIMEOUT, socket.fill_buf()).await??;
    // The listener's eviction, and not this deadline, limits what unauthenticated callers hold.
    let deadline = Instant::now() + DialTimeouts::LONG.attempt;
    let mut start =
        timeout_at(deadline, LazyConfigAcceptor::new(Default::default(), socket)).await??;
    let protocol = start.client_hello().alpn().and_then(|mut protocols| protocols.next());
    let is_exchange = protocol == Some(tls::SET_EXCHANGE_PROTOCOL);
    let exchange = transport.0.set_exchange.get().filter(|_| is_exchange);
    let (config, limiter) = match (exchange, &services.links) {
        (Some(_), _) => (&services.set_exchange, &services.exchange_limiter),
        (None, Some(config)) if !is_exchange => (config, &services.link_limiter),
        (None, _) => return Ok(None),
    };
    let permit = limiter.acquire_permit(address, &mut start.io).await?;
    let started_at = Instant::now();
    let mut stream: PeerStream =
        timeout_at(deadline, start.into_stream(config.clone())).await??.into();
    let round_trip = started_at.elapsed();
    if let Some(exchange) = exchange {
        return exchange.run_exchange(stream, round_trip).await.map(|()| None);
    }
    let peer = identify_peer(transport, &stream)
        .ok_or_else(|| build_error("the certificate names no validator".to_owned()))?;
    permit.refund_address();
    #[cfg(feature = "fault-injection")]
    transport.get_emulator().assign_peer(stream.get_ref().0.get_ref(), peer);
    let handshake = async {
        let peer_hello = Hello::read_from(&mut stream).await?;
        let channel = peer_hello.channel;
        let own_hello = Hello::new(&transport.0.config, channel);
        // The reply precedes the check, so that the dialer can log the cause of a refusal.
        own_hello.write_to(&mut stream).await?;
        own_hello.check_compatibility(&peer_hello)?;
        Ok(Some((peer, channel, PeerConnection { stream, round_trip })))
    };
    timeout_at(deadline, handshake).await?
}

pub(super) fn inspect_socket<T>(stream: &PeerStream, inspect: impl FnOnce(&TcpStream) -> T) -> T {
    let socket = stream.get_ref().0.get_ref();
    #[cfg(feature = "fault-injection")]
    return socket.read_inner(inspect);
    #[cfg(not(feature = "fault-injection"))]
    inspect(socket)
}

fn identify_peer(transport: &Transport, stream: &PeerStream) -> Option<ValidatorIndex> {
    let key = tls::parse_certificate_key(stream.get_ref().1.peer_certificates()?.first()?).ok()?;
    transport.iter_peers().find(|peer| transport.0.config.validators[peer.as_usize()].0 == key)
}

impl Hello {
    fn new(config: &TransportConfig, channel: Channel) -> Self {
        Self {
            versions: PROTOCOL_VERSION..=PROTOCOL_VERSION,
            ledger_id: config.ledger_id,
            channel,
            set_number: config.set_number,
        }
    }

    async fn write_to(&self, stream: &mut PeerStream) -> io::Result<()> {
        let parts: [&[u8]; 5] = [
            &self.versions.start().to_le_bytes(),
            &self.versions.end().to_le_bytes(),
            &self.ledger_id.0,
            &[self.channel as u8],
            &self.set_number.to_le_bytes(),
        ];
        stream.write_all(&parts.concat()).await?;
        stream.flush().await
    }

    async fn read_from(stream: &mut PeerStream) -> io::Result<Self> {
        let versions = stream.read_u16_le().await?..=stream.read_u16_le().await?;
        let mut ledger_id = Digest::ZERO;
        stream.read_exact(&mut ledger_id.0).await?;
        let code = stream.read_u8().await?;
        let channel = *Channel::ALL
            .get(usize::from(code))
            .ok_or_else(|| build_error(format!("unknown channel code {code}")))?;
        Ok(Self { versions, ledger_id, channel, set_number: stream.read_u64_le().await? })
    }

    fn check_compatibility(&self, peer: &Self) -> io::Result<()> {
        let message = if !peer.versions.contains(&PROTOCOL_VERSION) {
            let version = *peer.versions.end();
            let older = if version < PROTOCOL_VERSION { "that" } else { "this" };
            format!(
                "peer has validator protocol version {version}, expected {PROTOCOL_VERSION}: \
                 upgrade {older} validator"
            )
        } else if peer.ledger_id != self.ledger_id {
            format!("peer has ledger id {}, expected {}", peer.ledger_id, self.ledger_id)
        } else if peer.set_number != self.set_number {
            format!("peer is in validator set {}, expected {}", peer.set_number, self.set_number)
        } else if peer.channel != self.channel {
            format!("peer opened channel {:?}, expected {:?}", peer.channel, self.channel)
        } else {
            return Ok(());
        };
        Err(build_error(message))
    }
}

fn build_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
