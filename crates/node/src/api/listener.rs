//! Accepts connections, and runs TLS and HTTP/2 or HTTP/1.1 on each within fixed limits.

use std::sync::Arc;
use std::time::Duration;

use futures::future::Either;
use hyper::server::conn::{http1, http2};
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kiravale_network::uplink::{PacedStream, TrafficClass, Uplink};
use kiravale_network::{socket, tls};
use kiravale_proto::v1::ledger_server::Ledger;
use kiravale_proto::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use kiravale_types::Role;
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::server::TlsStream;
use tonic::{Code, Status};

use super::Handlers;
use super::authentication::{AuthenticationError, Authenticator, KeyConnections};
use super::grpc::build_retry_status;
use super::routing::Services;

/// Four connections for each of 2,000 member systems. Further ones are closed at once.
const MAX_CONNECTION_COUNT: usize = 8192;
/// Further connections wait in the kernel's backlog.
const MAX_UNAUTHENTICATED_COUNT: usize = 1024;
/// The time for the TLS handshake, and then again for the first valid token.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STREAM_COUNT: u32 = 64;
/// Four times the largest request, so that an oversized one is rejected without ending its stream.
pub(super) const MAX_MESSAGE_BYTES: usize = 1 << 20;
const MAX_HTTP1_HEADER_BYTES: usize = 64 << 10;
/// An HTTP/1.1 connection is closed if the next request's headers take longer to arrive.
const HTTP1_IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// A silent connection is sent a ping after this long, and closed if that stays unanswered.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// `accept` fails while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `service`, the standard gRPC services and HTTP/JSON.
pub(super) async fn accept_connections<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    handlers: &Arc<Handlers>,
    service: impl Ledger,
    listener: TcpListener,
    wrap_stream: impl Fn(TcpStream) -> S,
) {
    let config = tls::Identity::new(&handlers.context.key).build_api_server_config();
    let acceptor = TlsAcceptor::from(config);
    let services = Arc::new(Services::new(handlers, service));
    let unauthenticated = Arc::new(Semaphore::new(MAX_UNAUTHENTICATED_COUNT));
    let key_connections = KeyConnections::default();
    let mut connections = JoinSet::new();
    while let Ok(slot) = unauthenticated.clone().acquire_owned().await {
        let stream = accept_stream(&listener).await;
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTION_COUNT || socket::configure_stream(&stream).is_err() {
            continue;
        }
        let authenticator = Authenticator::new(handlers.clone(), key_connections.clone(), slot);
        let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(wrap_stream(stream)));
        let (services, handlers) = (services.clone(), handlers.clone());
        connections.spawn(async move {
            if let Ok(Ok(stream)) = handshake.await {
                let authenticator = Arc::new(Mutex::new(authenticator));
                let list_callers = || authenticator.lock().list_callers();
                let uplink = handlers.context.transport.as_ref().map(|it| it.get_uplink().clone());
                // Closing the connection ends its open streams.
                tokio::select! {
                    biased;
                    () = handlers.authority.wait_for_revocation(list_callers) => {}
                    () = serve_connection(stream, uplink, services, authenticator.clone()) => {}
                }
            }
        });
    }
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

async fn serve_connection(
    stream: TlsStream<impl AsyncRead + AsyncWrite + Send + Unpin + 'static>,
    uplink: Option<Uplink>,
    services: Arc<Services<impl Ledger>>,
    authenticator: Arc<Mutex<Authenticator>>,
) {
    let call_authenticator = authenticator.clone();
    let service =
        service_fn(move |request| services.route_call(&mut call_authenticator.lock(), request));
    let is_http2 = stream.get_ref().1.alpn_protocol() == Some(tls::HTTP2_PROTOCOL);
    let get_class = || match authenticator.lock().list_callers().first().map(|it| it.role) {
        Some(Role::Validator(_)) => TrafficClass::CatchUp,
        Some(Role::Auditor) | None => TrafficClass::Read,
        Some(_) => TrafficClass::Reply,
    };
    let stream = PacedStream::new(stream, uplink, get_class);
    let connection = if is_http2 {
        let connection = http2::Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .max_concurrent_streams(MAX_STREAM_COUNT)
            // With the default of 20, cancelling all calls at once could close the connection.
            .max_pending_accept_reset_streams(MAX_STREAM_COUNT as usize)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .keep_alive_interval(KEEP_ALIVE_INTERVAL)
            .keep_alive_timeout(KEEP_ALIVE_INTERVAL)
            .auto_date_header(false)
            .serve_connection(TokioIo::new(stream), service);
        Either::Left(connection)
    } else {
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(HTTP1_IDLE_TIMEOUT)
            .max_buf_size(MAX_HTTP1_HEADER_BYTES)
            .serve_connection(TokioIo::new(stream), service);
        Either::Right(connection)
    };
    let mut connection = std::pin::pin!(connection);
    if timeout(HANDSHAKE_TIMEOUT, &mut connection).await.is_err()
        && authenticator.lock().is_authenticated()
        && let Err(error) = connection.await
    {
        tracing::debug!(%error, "API connection failed");
    }
}

impl From<AuthenticationError> for Status {
    fn from(error: AuthenticationError) -> Self {
        match error {
            AuthenticationError::Token(_) => Self::unauthenticated(error.to_string()),
            AuthenticationError::ConnectionLimit(_) => {
                build_retry_status(Code::ResourceExhausted, error)
            }
        }
    }
}
