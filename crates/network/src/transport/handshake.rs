//! Connection set-up: mutual TLS, then one hello in each direction, the dialer's first.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Digest, ValidatorIndex};
use rustls::ServerConfig;
use tokio::io::{AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use super::{Channel, Transport, TransportConfig};
use crate::resolver::resolve_address;
use crate::{socket, tls};

/// The version of the protocol between validators: of the links, and of the frames that they carry.
pub const PROTOCOL_VERSION: u16 = 3;
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// rustls reads 4 KiB at a time; this buffer turns that into one system call per burst.
const SOCKET_BUFFER_BYTES: usize = 64 << 10;

#[cfg(not(feature = "fault-injection"))]
type Socket = TcpStream;
#[cfg(feature = "fault-injection")]
type Socket = crate::emulation::EmulatedStream<TcpStream>;

/// An authenticated connection.
pub(super) type PeerStream = TlsStream<BufReader<Socket>>;

/// The TLS configurations of the peer port, of which ALPN selects one.
#[derive(Clone)]
pub(super) struct PeerServices {
    /// `None` in a validator that does not vote.
    pub links: Option<Arc<ServerConfig>>,
    pub set_exchange: Arc<ServerConfig>,
}

/// On the wire: lowest and highest version (`u16`, little-endian), ledger id, channel (`u8`),
/// number of the validator set (`u64`). Every version keeps this layout.
struct Hello {
    versions: RangeInclusive<u16>,
    ledger_id: Digest,
    channel: Channel,
    set_number: u64,
}

/// Opens `channel` to `peer`.
pub(super) async fn dial_peer(
    transport: &Transport,
    connector: &TlsConnector,
    address: &str,
    #[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))] peer: ValidatorIndex,
    channel: Channel,
) -> io::Result<PeerStream> {
    let config = &transport.0.config;
    let authenticate = |socket_address| async move {
        let socket = socket::connect_socket(socket_address).await?;
        #[cfg(feature = "fault-injection")]
        let socket = transport.get_emulator().wrap_stream(socket);
        #[cfg(feature = "fault-injection")]
        transport.get_emulator().assign_peer(&socket, peer);
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        connector.connect(tls::get_server_name(), socket).await
    };
    // Only one attempt sends a hello, because each hello replaces the peer's previous connection.
    let mut stream =
        socket::try_addresses(resolve_address(address).await?, authenticate).await?.into();
    let handshake = async {
        let own_hello = Hello::new(config, channel);
        own_hello.write_to(&mut stream).await?;
        own_hello.check_compatibility(&Hello::read_from(&mut stream).await?)?;
        Ok(stream)
    };
    timeout(HANDSHAKE_TIMEOUT, handshake).await?
}

/// Authenticates an incoming link. It returns `None` for a connection that it has served itself.
pub(super) async fn accept_peer(
    transport: &Transport,
    services: &PeerServices,
    socket: TcpStream,
) -> io::Result<Option<(ValidatorIndex, Channel, PeerStream)>> {
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    socket::configure_stream(&socket)?;
    #[cfg(feature = "fault-injection")]
    let socket = transport.get_emulator().wrap_stream(socket);
    let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
    let start = timeout_at(deadline, LazyConfigAcceptor::new(Default::default(), socket)).await??;
    let protocol = start.client_hello().alpn().and_then(|mut protocols| protocols.next());
    if protocol == Some(tls::SET_EXCHANGE_PROTOCOL) {
        let Some(exchange) = transport.0.set_exchange.get() else { return Ok(None) };
        let stream =
            timeout_at(deadline, start.into_stream(services.set_exchange.clone())).await??;
        return exchange.run_exchange(stream.into()).await.map(|()| None);
    }
    let Some(link_config) = services.links.clone() else { return Ok(None) };
    let handshake = async {
        let mut stream: PeerStream = start.into_stream(link_config).await?.into();
        let peer = identify_peer(transport, &stream)
            .ok_or_else(|| build_error("the certificate names no validator".to_owned()))?;
        #[cfg(feature = "fault-injection")]
        transport.get_emulator().assign_peer(stream.get_ref().0.get_ref(), peer);
        let peer_hello = Hello::read_from(&mut stream).await?;
        let channel = peer_hello.channel;
        let own_hello = Hello::new(&transport.0.config, channel);
        // The reply precedes the check, so that the dialer can log the cause of a refusal.
        own_hello.write_to(&mut stream).await?;
        own_hello.check_compatibility(&peer_hello)?;
        Ok(Some((peer, channel, stream)))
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
