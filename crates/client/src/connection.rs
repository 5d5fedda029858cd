//! One authenticated HTTP/2 connection to one validator, reopened when it fails.

use std::io;
use std::ops::Range;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use bytes::Bytes;
use futures::TryFutureExt;
use futures::future::BoxFuture;
use hyper::body::{Frame, Incoming};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper::header::{HeaderValue, USER_AGENT};
use hyper::{Request, Response, Uri};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kiravale_network::socket::{DialTimeouts, try_addresses};
use kiravale_network::tls;
use kiravale_proto::v1::GetStatusRequest;
use kiravale_proto::v1::ledger_client::LedgerClient;
use kiravale_proto::{AUTHORIZATION_HEADER, AccessClaims, STREAM_WINDOW_BYTES};
use kiravale_types::{Committee, PublicKey, Signable, Timestamp, ValidatorIndex};
use tokio::io::BufReader;
use tokio::sync::Mutex;
use tokio::time::Instant;
use tokio_rustls::TlsConnector;
use tokio_rustls::client::TlsStream;
use tonic::body::Body;

use crate::dialer::Dialer;
use crate::encryption::DirectoryCache;
use crate::false_reads::SubmissionLog;
use crate::last_failure::LastFailure;
use crate::progress::{MIN_TRANSFER_BYTES, record_received_bytes};
use crate::tasks::run_in_task;
use crate::{ClientConfig, Connector, Consortium, Error, Replica, Signer, Transport};

/// Without a buffer, rustls reads 4 KiB per system call.
const READ_BUFFER_BYTES: usize = 32 << 10;
/// The unread bytes of every stream count against it, so it covers all 128 that a validator allows. Only
/// the window of each stream then limits its memory, and an unread one blocks no other.
const CONNECTION_WINDOW_BYTES: u32 = 128 * STREAM_WINDOW_BYTES;
/// A connection that is silent for this long is sent a ping, and closed if that stays unanswered
/// for as long again.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A token is renewed at half of its lifetime, which tolerates 15 minutes of clock error.
const TOKEN_LIFETIME: Duration = Duration::from_secs(1800);
/// See [`kiravale_proto::SDK_USER_AGENT_PREFIX`].
const SDK_USER_AGENT: &str = concat!("kiravale-client/", env!("CARGO_PKG_VERSION"));

/// The key that signed a TLS handshake, and the HTTP/2 connection that followed it.
type ServerStream = (PublicKey, hyper::Result<SendRequest<Body>>);

/// Who calls which ledger, and how.
pub(crate) struct Identity {
    pub consortium: Arc<Consortium>,
    pub signer: Arc<dyn Signer>,
    pub config: ClientConfig,
    pub submission_log: SubmissionLog,
    pub dialer: Dialer<ServerStream>,
    pub last_failure: LastFailure,
    pub directory_cache: DirectoryCache,
    pub creation_guard: crate::streams::CreationGuard,
}

/// The socket closes once this and every call on it are dropped.
pub(crate) struct Connection {
    pub identity: Arc<Identity>,
    pub validator: ValidatorIndex,
    /// The response bytes of its unary calls.
    pub unary_bytes: AtomicU64,
    /// Held by the one query for a later set that may outlive its caller.
    pub set_query_lock: Arc<Mutex<()>>,
    channel: Mutex<Option<Channel>>,
    /// When a channel was last retired for its silence.
    retired_at: parking_lot::Mutex<Option<Instant>>,
    /// It covers retired channels, whose remaining calls still queue behind each other.
    transferred_at: TransferTime,
    /// When one of its transfers was last hedged.
    hedged_at: parking_lot::Mutex<Option<Instant>>,
}

/// Adds the token to each call. It replaces tonic's channel, which costs one more task and queue.
#[derive(Clone)]
pub(crate) struct Channel {
    sender: SendRequest<Body>,
    /// The set in which the connection's index names its server.
    pub set_number: u64,
    /// The key that signed the handshake.
    pub server_key: PublicKey,
    token: HeaderValue,
    /// Outside it the token is renewed. A clock that is corrected backward leaves it too.
    token_period: Range<Timestamp>,
    activity: Arc<parking_lot::Mutex<Activity>>,
}

struct Activity {
    /// The time of the handshake, or of the last response data.
    active_at: Instant,
    transferred_at: TransferTime,
}

/// The time of the last frame of a large response, on any channel of a connection.
type TransferTime = Arc<parking_lot::Mutex<Option<Instant>>>;

/// Records the arrival of its data.
pub(crate) struct ResponseBody {
    body: Incoming,
    activity: Arc<parking_lot::Mutex<Activity>>,
}

impl Identity {
    /// Adds the measured time for two handshakes and two calls, which a query for a later set takes.
    pub fn extend_timeout(&self, timeout: Duration) -> Duration {
        let fault_limit = self.consortium.get_committee().get_fault_limit();
        timeout + 3 * self.dialer.get_quorum_duration(fault_limit)
    }
}

impl Connection {
    pub fn new(identity: Arc<Identity>, validator: ValidatorIndex) -> Self {
        Self {
            identity,
            validator,
            unary_bytes: AtomicU64::default(),
            set_query_lock: Arc::default(),
            channel: Mutex::new(None),
            retired_at: None.into(),
            transferred_at: Arc::default(),
            hedged_at: None.into(),
        }
    }

    /// Returns whether any call has received a part of a large response within `period`.
    pub fn has_transferred_within(&self, period: Duration) -> bool {
        self.transferred_at.lock().is_some_and(|time| time.elapsed() < period)
    }

    /// Succeeds once per `period`, so that the hedges of concurrent transfers do not saturate the link.
    pub fn try_start_hedge(&self, period: Duration) -> bool {
        let mut hedged_at = self.hedged_at.lock();
        let is_allowed = hedged_at.is_none_or(|time| time.elapsed() >= period);
        if is_allowed {
            *hedged_at = Some(Instant::now());
        }
        is_allowed
    }

    /// Closes the socket after its running calls. Only that discards the rest of a cancelled response,
    /// which would otherwise drain from the server's send buffer through the client's link.
    pub fn retire_channel(&self) {
        if let Ok(mut slot) = self.channel.try_lock() {
            *slot = None;
        }
    }

    /// Returns two measured round trips to the server. A shorter silence does not show a dead connection.
    pub fn get_handshake_duration(&self) -> Duration {
        let committee = self.identity.consortium.get_committee();
        let server = self.get_server(&committee);
        server.map_or(Duration::ZERO, |(address, _)| self.identity.dialer.get_duration(address))
    }

    /// Makes the next call reconnect if nothing has arrived since `since`, as after a NAT has lost its
    /// state. Running calls keep their socket. Returns whether any caller has done so since then.
    pub fn retire_silent_channel(&self, since: Instant) -> bool {
        let mut retired_at = self.retired_at.lock();
        if let Ok(mut slot) = self.channel.try_lock()
            && slot.take_if(|channel| channel.activity.lock().active_at < since).is_some()
        {
            *retired_at = Some(Instant::now());
        }
        *retired_at > Some(since)
    }

    /// Returns an open connection, with a valid token, to the validator at this index of the newest
    /// set.
    pub async fn get_channel(self: &Arc<Self>) -> Result<Channel, Error> {
        if let Ok(Some(channel)) = self.channel.try_lock().as_deref()
            && self.is_usable(channel)
            && channel.token_period.contains(&Timestamp::read_system_clock())
        {
            return Ok(channel.clone());
        }
        run_in_task(self.clone().renew_channel()).await
    }

    fn is_usable(&self, channel: &Channel) -> bool {
        !channel.sender.is_closed()
            && channel.set_number == self.identity.consortium.get_set_number()
    }

    async fn renew_channel(self: Arc<Self>) -> Result<Channel, Error> {
        let mut slot = self.channel.lock().await;
        let now = Timestamp::read_system_clock();
        let consortium = &self.identity.consortium;
        let previous = match slot.take() {
            Some(channel) if self.is_usable(&channel) && channel.token_period.contains(&now) => {
                return Ok(slot.insert(channel).clone());
            }
            channel => channel,
        };
        let committee = consortium.get_committee();
        let (address, server_key) = self.get_server(&committee)?;
        // The socket outlives a set change that leaves the server's key at this index.
        let sender =
            match previous.filter(|it| it.server_key == server_key && !it.sender.is_closed()) {
                Some(channel) => channel.sender,
                None => self.open_connection(address, Some(server_key)).await?.0,
            };
        Ok(slot.insert(self.build_channel(sender, server_key, &committee, now).await?).clone())
    }

    /// Opens a separate connection to whichever key answers at the validator's address. Its token
    /// names that key, so the server cannot use it at any validator.
    pub async fn open_unpinned_channel(&self) -> Result<Channel, Error> {
        let committee = self.identity.consortium.get_committee();
        let (address, _) = self.get_server(&committee)?;
        let (sender, server_key) = self.open_connection(address, None).await?;
        self.build_channel(sender, server_key, &committee, Timestamp::read_system_clock()).await
    }

    /// Returns the key that signs the server's handshakes and receipts.
    pub fn get_server_key(&self) -> Result<PublicKey, Error> {
        Ok(self.get_server(&self.identity.consortium.get_committee())?.1)
    }

    /// Returns the connection, and the key that signed its handshake.
    async fn open_connection(
        &self,
        address: &str,
        pinned_key: Option<PublicKey>,
    ) -> Result<(SendRequest<Body>, PublicKey), Error> {
        let tls_connector: TlsConnector = match pinned_key {
            Some(key) => tls::build_api_client_config(key).into(),
            None => tls::build_unpinned_client_config().into(),
        };
        let handshake = self.identity.dialer.dial_server(address, pinned_key, |timeouts| {
            let (connector, address) = (self.identity.config.connector.clone(), address.to_owned());
            let (identity, validator) = (Arc::downgrade(&self.identity), self.validator);
            let is_long_attempt = timeouts.attempt == DialTimeouts::LONG.attempt;
            let attempt =
                connect_server(connector, tls_connector.clone(), validator, address, timeouts);
            attempt.inspect_ok(move |(server_key, sender)| {
                if let (true, Some(identity), Ok(sender)) =
                    (is_long_attempt, identity.upgrade(), sender)
                {
                    let proof =
                        Self::new(identity, validator).prove_key(sender.clone(), *server_key);
                    tokio::spawn(tokio::time::timeout(DialTimeouts::SHORT.attempt, proof));
                }
            })
        });
        let (server_key, sender) = handshake.await.map_err(|error| {
            self.build_error(format!("connection to {address} failed: {error}"))
        })?;
        Ok((sender.map_err(|error| self.build_error(error))?, server_key))
    }

    /// Sends a token on a connection that no call may be waiting for. A handshake without one counts
    /// against the limit of this IP address, which the long attempts of an outage would exhaust together.
    async fn prove_key(self, sender: SendRequest<Body>, server_key: PublicKey) {
        let (committee, now) =
            (self.identity.consortium.get_committee(), Timestamp::read_system_clock());
        if let Ok(channel) = self.build_channel(sender, server_key, &committee, now).await {
            let _ = LedgerClient::with_origin(channel, get_origin())
                .get_status(GetStatusRequest::default())
                .await;
        }
    }

    async fn build_channel(
        &self,
        sender: SendRequest<Body>,
        server_key: PublicKey,
        committee: &Committee,
        now: Timestamp,
    ) -> Result<Channel, Error> {
        let Identity { consortium, signer, .. } = &*self.identity;
        let claims = AccessClaims {
            validator: server_key,
            caller: signer.get_public_key(),
            expires_at: now.saturating_add(TOKEN_LIFETIME),
        };
        let message = claims.get_signing_message(consortium.get_ledger_id());
        let header = claims.encode_header(&signer.sign_message(&message).await?);
        let mut token = HeaderValue::try_from(header).expect("a token is ASCII");
        token.set_sensitive(true);
        Ok(Channel {
            sender,
            set_number: committee.get_number(),
            server_key,
            token,
            token_period: now..now.saturating_add(TOKEN_LIFETIME / 2),
            activity: Arc::new(
                Activity { active_at: Instant::now(), transferred_at: self.transferred_at.clone() }
                    .into(),
            ),
        })
    }

    /// Returns the server's address and key.
    fn get_server<'a>(&'a self, committee: &'a Committee) -> Result<(&'a str, PublicKey), Error> {
        if let (Replica::INDEX, Some(replica)) = (self.validator, &self.identity.config.replica) {
            return Ok((&replica.address, replica.public_key));
        }
        let member = committee.get_validators().get(self.validator.as_usize());
        let member = member.ok_or_else(|| self.build_error("index is not in the validator set"))?;
        Ok((&member.validator.api_address, member.validator.public_key))
    }

    fn build_error(&self, cause: impl std::fmt::Display) -> Error {
        Error::new_unavailable(self.validator, cause)
    }
}

async fn connect_server(
    connector: Arc<dyn Connector>,
    tls_connector: TlsConnector,
    validator: ValidatorIndex,
    address: String,
    timeouts: DialTimeouts,
) -> io::Result<ServerStream> {
    let (connector, tls_connector) = (&connector, &tls_connector);
    let authenticate = |address: String| async move {
        let stream = connector.connect_within(validator, &address, timeouts.connect).await?;
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let stream = tls_connector.connect(tls::get_server_name(), stream).await?;
        let chain = stream.get_ref().1.peer_certificates().expect("a server is authenticated");
        let server_key = tls::parse_certificate_key(&chain[0]).map_err(io::Error::other)?;
        Ok((server_key, start_http2(stream).await))
    };
    try_addresses(connector.resolve_address(&address).await?, timeouts.attempt, authenticate).await
}

async fn start_http2(
    stream: TlsStream<BufReader<Box<dyn Transport>>>,
) -> hyper::Result<SendRequest<Body>> {
    let (sender, driver) = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_INTERVAL)
        .handshake(TokioIo::new(stream))
        .await?;
    tokio::spawn(driver);
    Ok(sender)
}

/// Returns the URI of every call. The connection decides its destination.
pub(crate) fn get_origin() -> Uri {
    Uri::from_static("https://kiravale")
}

impl tonic::codegen::Service<Request<Body>> for Channel {
    type Response = Response<ResponseBody>;
    type Error = hyper::Error;
    type Future = BoxFuture<'static, Result<Self::Response, Self::Error>>;

    fn poll_ready(&mut self, context: &mut Context<'_>) -> Poll<Result<(), Self::Error>> {
        self.sender.poll_ready(context)
    }

    fn call(&mut self, mut request: Request<Body>) -> Self::Future {
        request.headers_mut().insert(AUTHORIZATION_HEADER, self.token.clone());
        request.headers_mut().insert(USER_AGENT, HeaderValue::from_static(SDK_USER_AGENT));
        let activity = self.activity.clone();
        let response = self.sender.send_request(request);
        Box::pin(response.map_ok(|response| response.map(|body| ResponseBody { body, activity })))
    }
}

impl hyper::body::Body for ResponseBody {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, Self::Error>>> {
        let frame = ready!(Pin::new(&mut self.body).poll_frame(context));
        if let Some(Ok(frame)) = &frame {
            let byte_count = frame.data_ref().map_or(0, Bytes::len);
            record_received_bytes(byte_count);
            let mut activity = self.activity.lock();
            activity.active_at = Instant::now();
            if byte_count as u64 >= MIN_TRANSFER_BYTES {
                *activity.transferred_at.lock() = Some(activity.active_at);
            }
        }
        Poll::Ready(frame)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use futures::future::{poll_fn, ready};
    use hyper::body::Body as _;
    use kiravale_types::fixtures::TestConsortium;
    use tonic::codegen::Service;

    use super::*;
    use crate::Client;

    #[tokio::test]
    async fn calls_on_a_retired_channel_still_count_as_transfers() {
        let fixture = TestConsortium::new(4, 1);
        let (consortium, signer) =
            (Consortium::new(fixture.genesis.clone()), fixture.client_keys[0].clone());
        let client = Client::new(consortium, Arc::new(signer), ClientConfig::default()).unwrap();
        let connection =
            Connection::new(client.get_reader().pool.identity.clone(), ValidatorIndex(0));
        let (client_stream, server_stream) = tokio::io::duplex(1 << 16);
        let service = hyper::service::service_fn(|_| {
            ready(Ok::<_, Infallible>(Response::new("x".repeat(4 * MIN_TRANSFER_BYTES as usize))))
        });
        let server = hyper::server::conn::http2::Builder::new(TokioExecutor::new());
        tokio::spawn(server.serve_connection(TokioIo::new(server_stream), service));
        let handshake = Builder::new(TokioExecutor::new()).handshake(TokioIo::new(client_stream));
        let (sender, driver) = handshake.await.unwrap();
        tokio::spawn(driver);
        let (server_key, now) =
            (connection.get_server_key().unwrap(), Timestamp::read_system_clock());
        let mut channel =
            connection.build_channel(sender, server_key, &fixture.committee, now).await.unwrap();
        *connection.channel.lock().await = Some(channel.clone());
        let request = Request::get(get_origin()).body(Body::empty()).unwrap();
        let mut body = channel.call(request).await.unwrap().into_body();

        connection.retire_channel();
        assert!(
            connection.channel.lock().await.is_none()
                && !connection.has_transferred_within(Duration::MAX)
        );
        while poll_fn(|context| Pin::new(&mut body).poll_frame(context)).await.is_some() {}
        assert!(connection.has_transferred_within(Duration::MAX));
    }
}
