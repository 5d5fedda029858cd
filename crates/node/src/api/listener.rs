//! Accepts connections, and runs TLS and HTTP/2 or HTTP/1.1 on each within fixed limits.

use std::convert::Infallible;
use std::io;
use std::net::IpAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use bytes::Buf;
use futures::{Stream, StreamExt, TryFutureExt};
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response};
use hyper_util::rt::{TokioIo, TokioTimer};
use kiravale_network::handshake_limiter::{HandshakeLimiter, HandshakePermit};
use kiravale_network::uplink::{PacedStream, TrafficClass};
use kiravale_network::{socket, tls};
use kiravale_proto::AUTHORIZATION_HEADER;
use kiravale_proto::v1::ledger_server::Ledger;
use kiravale_types::{PublicKey, Role};
use parking_lot::Mutex;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;
use tokio_rustls::LazyConfigAcceptor;
use tokio_rustls::rustls::ServerConfig;
use tokio_rustls::server::TlsStream;
use tokio_util::io::InspectReader;
use tonic::body::Body;
use tonic::{Code, Status};

use super::Handlers;
use super::authentication::{AuthenticationError, Authenticator};
use super::grpc::{build_retry_status, negotiates_credit};
use super::http2::serve_http2;
use super::limits::{Connection, ConnectionTable, LimitError};
use super::movable_stream::MovableStream;
use super::receive_window::{WindowPolicy, watch_window};
use super::routing::{Services, is_grpc_call};
use super::threads::{ConnectionExecutor, ConnectionThreads};
use crate::common::membership::OwnMembership;
use crate::storage::data_directory::find_own_descriptor;

/// Four times the largest request, so that an oversized one is rejected without ending its stream.
pub(super) const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// About one TLS record. Without a buffer, rustls reads 4 KiB per system call.
const READ_BUFFER_BYTES: usize = 16 << 10;
const MAX_HTTP1_HEADER_BYTES: usize = 64 << 10;
/// An HTTP/1.1 connection is closed if the next request's headers take longer to arrive.
const HTTP1_IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// `accept` fails while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);
/// In this time the clients of a rotated key receive the set change and their pending outcomes.
const RETIRED_KEY_GRACE_PERIOD: Duration = Duration::from_secs(2);

/// What the calls of one connection share.
struct CallServer<L> {
    services: Arc<Services<L>>,
    authenticator: Authenticator,
    /// The first valid token refunds it.
    permit: Mutex<Option<HandshakePermit>>,
    window_policy: watch::Sender<WindowPolicy>,
}

/// Serves `service`, the standard gRPC services and HTTP/JSON.
pub(super) async fn accept_connections<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    handlers: &Arc<Handlers>,
    threads: &ConnectionThreads,
    service: impl Ledger,
    streams: impl Stream<Item = TcpStream>,
    wrap_stream: impl Fn(MovableStream) -> S,
) {
    let mut membership = handlers.context.get_membership();
    let mut config = build_tls_config(&membership);
    let limiter = Arc::new(HandshakeLimiter::default());
    let services = Arc::new(Services::new(handlers, service));
    let (table, mut tasks) = (Arc::<ConnectionTable>::default(), JoinSet::new());
    let timed_table = table.clone();
    tasks.spawn(async move { timed_table.enforce_timeouts().await });
    let mut streams = pin!(streams);
    while let Some(stream) = streams.next().await {
        let previous = std::mem::replace(&mut membership, handlers.context.get_membership());
        if !Arc::ptr_eq(&previous, &membership) {
            config = build_tls_config(&membership);
        }
        let server_key = membership.key.get_public_key();
        while tasks.try_join_next().is_some() {}
        let Ok(address) = socket::configure_stream(&stream).and_then(|()| stream.peer_addr())
        else {
            continue;
        };
        let registration = table.add_connection(address.ip());
        let (config, limiter) = (config.clone(), limiter.clone());
        let (services, handlers) = (services.clone(), handlers.clone());
        let stream = wrap_stream(MovableStream::new(stream));
        let stream = BufReader::with_capacity(READ_BUFFER_BYTES, stream);
        let executor = threads.create_executor();
        let call_executor = executor.clone();
        let task = async move {
            let connection = &registration.0;
            let authenticator =
                Authenticator::new(handlers.clone(), connection.clone(), server_key);
            let serve = async {
                let handshake = accept_tls(stream, address.ip(), config, &limiter, connection);
                if let Ok((stream, permit)) = handshake.await {
                    serve_connection(
                        stream,
                        permit,
                        connection,
                        &handlers,
                        services,
                        authenticator,
                        call_executor,
                    )
                    .await;
                }
            };
            // Closing the connection ends its open streams.
            tokio::select! {
                biased;
                () = connection.wait_until_closed() => {}
                () = handlers.authority.evict_revoked_keys(connection) => {}
                () = wait_for_key_retirement(&handlers, server_key) => {}
                () = serve => {}
            }
        };
        tasks.spawn_on(executor.clone().run_task(Box::pin(task)), executor.get_runtime());
    }
}

fn build_tls_config(OwnMembership { committee, key, .. }: &OwnMembership) -> Arc<ServerConfig> {
    let address = find_own_descriptor(committee, key).map(|it| it.api_address.as_str());
    tls::Identity::new(key).build_api_server_config(address)
}

/// Returns once a connection whose handshake `server_key` signed must close.
async fn wait_for_key_retirement(handlers: &Handlers, server_key: PublicKey) {
    let mut membership = handlers.context.membership.clone();
    if membership.wait_for(|it| it.key.get_public_key() != server_key).await.is_err() {
        return std::future::pending().await;
    }
    sleep(RETIRED_KEY_GRACE_PERIOD).await;
}

/// Yields the connections of `listener`, and never ends.
#[cfg(test)]
pub(super) fn accept_streams(listener: TcpListener) -> impl Stream<Item = TcpStream> {
    futures::stream::unfold(listener, async |listener| {
        Some((accept_stream(&listener).await, listener))
    })
}

/// Waits for the next connection, however often `accept` fails.
pub(crate) async fn accept_stream(listener: &TcpListener) -> TcpStream {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => return stream,
            Err(error) => tracing::warn!(%error, "cannot accept a connection"),
        }
        sleep(ACCEPT_RETRY_DELAY).await;
    }
}

async fn accept_tls<S: AsyncRead + AsyncWrite + Unpin>(
    mut stream: BufReader<S>,
    address: IpAddr,
    config: Arc<ServerConfig>,
    limiter: &HandshakeLimiter,
    connection: &Connection,
) -> io::Result<(TlsStream<BufReader<S>>, HandshakePermit)> {
    stream.fill_buf().await?;
    connection.set_in_handshake(true);
    let mut start = LazyConfigAcceptor::new(Default::default(), stream).await?;
    let permit = limiter.acquire_permit(address, &mut start.io).await?;
    let stream = start.into_stream(config).await?;
    connection.set_in_handshake(false);
    Ok((stream, permit))
}

async fn serve_connection(
    stream: TlsStream<impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    permit: HandshakePermit,
    connection: &Arc<Connection>,
    handlers: &Handlers,
    services: Arc<Services<impl Ledger>>,
    authenticator: Authenticator,
    executor: ConnectionExecutor,
) {
    let (window_policy, policy_changes) = watch::channel(WindowPolicy::Monotonic);
    let permit = Mutex::new(Some(permit));
    let server = Arc::new(CallServer { services, authenticator, permit, window_policy });
    let uplink = handlers.context.transport.as_ref().map(|it| it.get_uplink().clone());
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(tls::HTTP2_PROTOCOL);
    let get_class = || match connection.get_role() {
        Some(Role::Validator(_)) => TrafficClass::CatchUp,
        Some(Role::Auditor | Role::ReadOnlyClient { .. }) | None => TrafficClass::Read,
        Some(_) => TrafficClass::Reply,
    };
    let stream = PacedStream::new(stream, uplink, get_class);
    let stream = InspectReader::new(stream, |bytes: &[u8]| connection.record_input(bytes.len()));
    let result: Result<(), axum::BoxError> = if is_http2 {
        let windows = watch_window(handlers.uploads.watch_throttling(), policy_changes);
        let start_call =
            |request, cancellation| server.clone().serve_call(request, Some(cancellation));
        serve_http2(stream, executor, windows, start_call).err_into().await
    } else {
        let service = service_fn(|request: Request<Incoming>| {
            server.clone().serve_call(request.map(Body::new), None)
        });
        http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HTTP1_IDLE_TIMEOUT)
            .max_buf_size(MAX_HTTP1_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service)
            .err_into()
            .await
    };
    if let Err(error) = result {
        tracing::debug!(%error, "API connection failed");
    }
}

impl<L: Ledger> CallServer<L> {
    async fn serve_call(
        self: Arc<Self>,
        request: Request<Body>,
        cancellation: Option<Arc<Notify>>,
    ) -> Result<
        Response<impl hyper::body::Body<Data: Buf + Default + Send, Error = Status>>,
        Infallible,
    > {
        let token = request.headers().get(AUTHORIZATION_HEADER);
        let (call, caller) = self.authenticator.open_call(token, cancellation).await;
        if let Ok(caller) = &caller {
            if let Some(permit) = self.permit.lock().take() {
                permit.refund_address();
            }
            if negotiates_credit(request.headers()) || matches!(caller.role, Role::Validator(_)) {
                WindowPolicy::Exempt.raise_policy(&self.window_policy);
            } else if is_grpc_call(&request) {
                WindowPolicy::Revocable.raise_policy(&self.window_policy);
            }
        }
        let response = self.services.route_call(caller, call.clone(), request).await?;
        Ok(response.map(|body| call.wrap_response(body)))
    }
}

impl From<AuthenticationError> for Status {
    fn from(error: AuthenticationError) -> Self {
        match error {
            AuthenticationError::Token(_) => Self::unauthenticated(error.to_string()),
            AuthenticationError::UndecidedKey(_) => build_retry_status(Code::Unavailable, error),
            AuthenticationError::Limit(error) => error.into(),
        }
    }
}

impl From<LimitError> for Status {
    fn from(error: LimitError) -> Self {
        build_retry_status(Code::ResourceExhausted, error)
    }
}
