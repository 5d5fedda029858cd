//! Connection set-up: mutual TLS, then one hello in each direction, the dialer's first.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{Committee, Digest, MemberId, PublicKey};
use rustls::pki_types::ServerName;
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::TcpStream;
use tokio::time::{Instant, timeout, timeout_at};
use tokio_rustls::{LazyConfigAcceptor, TlsConnector, TlsStream};

use super::directory::{LinkRole, LinkTable, PeerLink};
use super::{Channel, Transport};
use crate::dialer::Dialer;
use crate::handshake_limiter::{HandshakeLimiter, HandshakePermit};
use crate::resolver::resolve_address;
use crate::socket::{DialTimeouts, scale_timeout};
use crate::{socket, tls};

/// The version of the protocol between validators: of the links, and of the frames that they carry.
pub const PROTOCOL_VERSION: u16 = kiravale_types::governance::PROTOCOL_VERSION;
/// The version of the hello, the set exchange and the range download. These formats are frozen: every
/// later [`PROTOCOL_VERSION`] speaks them, so that a validator that missed an activation gets its seal.
pub const SYNC_PROTOCOL_VERSION: u16 = 4;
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

/// A connection after both hellos.
pub(super) struct OpenChannel {
    pub connection: PeerConnection,
    /// The set that this side's hello has named.
    pub committee: Arc<Committee>,
    pub peer_set_number: u64,
}

/// The limits of the two services of the peer port, of which ALPN selects one.
#[derive(Default)]
pub(super) struct HandshakeLimiters {
    links: HandshakeLimiter,
    /// It is separate, because a peer with an unknown key keeps failing the handshakes of its links.
    set_exchange: HandshakeLimiter,
}

/// On the wire: lowest and highest version (`u16`, little-endian), ledger id, channel (`u8`),
/// number of the newest known validator set (`u64`). Every version keeps this layout.
struct Hello {
    versions: RangeInclusive<u16>,
    ledger_id: Digest,
    channel: Channel,
    set_number: u64,
}

/// Runs the handshakes of TCP and TLS for a link. The peer keeps its older connection until the hello.
pub(super) async fn dial_peer(
    transport: &Transport,
    dialer: &mut Dialer<PeerConnection>,
    peer: &PeerLink,
) -> io::Result<PeerConnection> {
    let LinkRole { address, member, .. } = peer.role.borrow().clone();
    let connector = TlsConnector::from(peer.identity.build_peer_client_config(peer.peer_key));
    let name =
        ServerName::try_from(tls::format_key_name(&peer.peer_key)).map_err(io::Error::other)?;
    let client = (connector, name);
    dialer
        .dial_peer(|it| {
            connect_peer(transport.clone(), client.clone(), address.clone(), member, it)
        })
        .await
}

/// Makes a result of [`dial_peer`] the connection of `channel`.
pub(super) async fn open_channel(
    transport: &Transport,
    PeerConnection { mut stream, round_trip }: PeerConnection,
    channel: Channel,
) -> io::Result<OpenChannel> {
    let handshake = async {
        let committee = transport.get_set_exchange().get_committee();
        let (own_hello, sent_at) = (Hello::new(&committee, channel), Instant::now());
        own_hello.write_to(&mut stream).await?;
        let peer_hello = Hello::read_from(&mut stream).await?;
        let round_trip = round_trip.min(sent_at.elapsed());
        own_hello.check_compatibility(&peer_hello)?;
        Ok(OpenChannel {
            connection: PeerConnection { stream, round_trip },
            committee,
            peer_set_number: peer_hello.set_number,
        })
    };
    timeout(scale_timeout(MIN_HELLO_TIMEOUT, round_trip), handshake).await?
}

/// Returns the round trip of a new TLS handshake with `peer`. It is that of a set exchange, which a peer
/// with any id accepts. TCP's handshake would only show the distance of a proxy.
pub(super) async fn measure_round_trip(
    transport: &Transport,
    peer: &PeerLink,
) -> io::Result<Duration> {
    let connector = TlsConnector::from(tls::build_set_exchange_client_config());
    let LinkRole { address, member, .. } = peer.role.borrow().clone();
    let connection = connect_peer(
        transport.clone(),
        (connector, tls::get_server_name()),
        address,
        member,
        DialTimeouts::SHORT,
    );
    Ok(connection.await?.round_trip)
}

/// Runs the handshakes of TCP and TLS.
#[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))]
async fn connect_peer(
    transport: Transport,
    (connector, server_name): (TlsConnector, ServerName<'static>),
    address: String,
    peer: MemberId,
    timeouts: DialTimeouts,
) -> io::Result<PeerConnection> {
    let (transport, connector, server_name) = (&transport, &connector, &server_name);
    let authenticate = |socket_address| async move {
        let socket = socket::connect_socket(socket_address, timeouts.connect).await?;
        #[cfg(feature = "fault-injection")]
        let socket = transport.get_emulator().wrap_stream(socket);
        #[cfg(feature = "fault-injection")]
        transport.get_emulator().assign_peer(&socket, peer);
        let socket = BufReader::with_capacity(SOCKET_BUFFER_BYTES, socket);
        let started_at = Instant::now();
        let stream = connector.connect(server_name.clone(), socket).await?.into();
        Ok(PeerConnection { stream, round_trip: started_at.elapsed() })
    };
    socket::try_addresses(resolve_address(&address).await?, timeouts.attempt, authenticate).await
}

/// Serves a set exchange, or authenticates a connection and passes it to its link.
pub(super) async fn accept_peer(
    transport: &Transport,
    limiters: &HandshakeLimiters,
    socket: TcpStream,
) -> io::Result<()> {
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
    let limiter = if is_exchange { &limiters.set_exchange } else { &limiters.links };
    let permit = limiter.acquire_permit(address, &mut start.io).await?;
    let table = transport.get_table();
    let link_server = table.find_link_server(start.client_hello().server_name());
    let (own_key, config) = match link_server {
        _ if is_exchange => (None, &table.exchange_server_config),
        Some((own_key, config)) => (Some(*own_key), config),
        None => return Ok(()),
    };
    let started_at = Instant::now();
    let stream: PeerStream = timeout_at(deadline, start.into_stream(config.clone())).await??.into();
    let round_trip = started_at.elapsed();
    let Some(own_key) = own_key else {
        return transport.get_set_exchange().run_exchange(stream, round_trip).await;
    };
    let connection = PeerConnection { stream, round_trip };
    timeout_at(deadline, accept_channel(transport, connection, own_key, permit)).await?
}

/// A dialer with an unknown key that claims a later set may have rotated in it. Its connection waits,
/// unread, for this validator to learn that set, which saves the round trips of another dial.
async fn accept_channel(
    transport: &Transport,
    mut connection: PeerConnection,
    own_key: PublicKey,
    permit: HandshakePermit,
) -> io::Result<()> {
    let PeerConnection { stream, round_trip } = &mut connection;
    let peer_key = find_peer_key(stream).ok_or(io::ErrorKind::InvalidData)?;
    let refuse_key =
        || build_error(format!("key {peer_key} is not that of a member with a lower id"));
    let find_link = |table: &LinkTable| {
        table.links.get(&(own_key, peer_key)).filter(|it| !it.role.borrow().is_dialer).cloned()
    };
    let table = transport.get_table();
    let known_link = find_link(&table);
    #[cfg(feature = "fault-injection")]
    let emulate_link = |stream: &PeerStream, link: &PeerLink| {
        transport.get_emulator().assign_peer(stream.get_ref().0.get_ref(), link.get_member());
    };
    #[cfg(feature = "fault-injection")]
    known_link.iter().for_each(|link| emulate_link(stream, link));
    let peer_hello = Hello::read_from(stream).await?;
    let Hello { channel, set_number: peer_set_number, ledger_id, .. } = peer_hello;
    let is_ahead = ledger_id == *table.committee.get_ledger_id()
        && peer_set_number > table.committee.get_number();
    if known_link.is_none() && !is_ahead {
        return Err(refuse_key());
    }
    let committee = transport.get_set_exchange().get_committee();
    let own_hello = Hello::new(&committee, channel);
    // The reply precedes the check, so that the dialer can log the cause of a refusal.
    own_hello.write_to(stream).await?;
    own_hello.check_compatibility(&peer_hello)?;
    let mut tables = transport.0.table.subscribe();
    let has_link = tables.wait_for(|table| find_link(table).is_some());
    drop(timeout(scale_timeout(MIN_HELLO_TIMEOUT, *round_trip), has_link).await);
    let link = find_link(&transport.get_table()).ok_or_else(refuse_key)?;
    permit.refund_address();
    #[cfg(feature = "fault-injection")]
    if known_link.is_none() {
        emulate_link(stream, &link);
    }
    link.accepted_connections[channel as usize].replace_value(OpenChannel {
        connection,
        committee,
        peer_set_number,
    });
    Ok(())
}

pub(super) fn inspect_socket<T>(stream: &PeerStream, inspect: impl FnOnce(&TcpStream) -> T) -> T {
    let socket = stream.get_ref().0.get_ref();
    #[cfg(feature = "fault-injection")]
    return socket.read_inner(inspect);
    #[cfg(not(feature = "fault-injection"))]
    inspect(socket)
}

fn find_peer_key(stream: &PeerStream) -> Option<PublicKey> {
    tls::parse_certificate_key(stream.get_ref().1.peer_certificates()?.first()?).ok()
}

impl Hello {
    fn new(committee: &Committee, channel: Channel) -> Self {
        Self {
            versions: get_version(channel)..=get_version(channel),
            ledger_id: *committee.get_ledger_id(),
            channel,
            set_number: committee.get_number(),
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
        let expected = get_version(self.channel);
        let message = if !peer.versions.contains(&expected) {
            let version = *peer.versions.end();
            let older = if version < expected { "that" } else { "this" };
            format!(
                "peer has validator protocol version {version}, expected {expected}: \
                 upgrade {older} validator"
            )
        } else if peer.ledger_id != self.ledger_id {
            format!("peer has ledger id {}, expected {}", peer.ledger_id, self.ledger_id)
        } else if peer.channel != self.channel {
            format!("peer opened channel {:?}, expected {:?}", peer.channel, self.channel)
        } else {
            return Ok(());
        };
        Err(build_error(message))
    }
}

fn get_version(channel: Channel) -> u16 {
    if channel == Channel::Bulk { SYNC_PROTOCOL_VERSION } else { PROTOCOL_VERSION }
}

fn build_error(message: String) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message)
}
