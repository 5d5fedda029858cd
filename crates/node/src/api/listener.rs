//! Accepts connections, and runs TLS, HTTP/2 and authentication on each within fixed limits.

use std::sync::Arc;
use std::time::Duration;

use futures::future::{self, Either};
use hyper::body::Incoming;
use hyper::server::conn::http2::Builder;
use hyper::service::service_fn;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use kiravale_network::{socket, tls};
use kiravale_proto::v1::ledger_server::{Ledger, LedgerServer};
use kiravale_proto::{AUTHORIZATION_HEADER, CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};
use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tonic::Status;
use tonic::codegen::Service;

use super::Handlers;
use super::authentication::{AuthenticationError, Authenticator, KeyConnections};

/// Four connections for each of 2,000 member systems. Further ones are closed at once.
const MAX_CONNECTION_COUNT: usize = 8192;
/// Further connections wait in the kernel's backlog.
const MAX_UNAUTHENTICATED_COUNT: usize = 1024;
/// The time for the TLS handshake, and then again for the first valid token.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_STREAM_COUNT: u32 = 64;
/// Four times the largest request, so that an oversized one is rejected without ending its stream.
const MAX_MESSAGE_BYTES: usize = 1 << 20;
/// A silent connection is sent a ping after this long, and closed if that stays unanswered.
const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(20);
/// `accept` fails while the process has no free file descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Serves `service` to registered keys. Each call carries its caller's `Role` as an extension.
pub(super) async fn accept_connections<S: AsyncRead + AsyncWrite + Send + Unpin + 'static>(
    handlers: &Arc<Handlers>,
    service: impl Ledger,
    listener: TcpListener,
    wrap_stream: impl Fn(TcpStream) -> S,
) {
    let config = tls::Identity::new(&handlers.context.key).build_api_server_config();
    let acceptor = TlsAcceptor::from(config);
    let server = LedgerServer::new(service).max_decoding_message_size(MAX_MESSAGE_BYTES);
    let unauthenticated = Arc::new(Semaphore::new(MAX_UNAUTHENTICATED_COUNT));
    let key_connections = KeyConnections::default();
    let mut connections = JoinSet::new();
    while let Ok(slot) = unauthenticated.clone().acquire_owned().await {
        let stream = match listener.accept().await {
            Ok((stream, _)) => stream,
            Err(error) => {
                tracing::warn!(%error, "cannot accept an API connection");
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            }
        };
        while connections.try_join_next().is_some() {}
        if connections.len() >= MAX_CONNECTION_COUNT || socket::configure_stream(&stream).is_err() {
            continue;
        }
        let authenticator = Authenticator::new(handlers.clone(), key_connections.clone(), slot);
        let handshake = timeout(HANDSHAKE_TIMEOUT, acceptor.accept(wrap_stream(stream)));
        let server = server.clone();
        connections.spawn(async move {
            if let Ok(Ok(stream)) = handshake.await {
                serve_connection(stream, server, authenticator).await;
            }
        });
    }
}

async fn serve_connection(
    stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
    server: LedgerServer<impl Ledger>,
    authenticator: Authenticator,
) {
    let authenticator = Arc::new(Mutex::new(authenticator));
    let call_authenticator = authenticator.clone();
    let service = service_fn(move |mut request: hyper::Request<Incoming>| {
        let token = request.headers().get(AUTHORIZATION_HEADER);
        match call_authenticator.lock().authenticate_call(token) {
            Ok(role) => {
                request.extensions_mut().insert(role);
                Either::Left(server.clone().call(request))
            }
            Err(error) => Either::Right(future::ok(Status::from(error).into_http())),
        }
    });
    let connection = Builder::new(TokioExecutor::new())
        .timer(TokioTimer::new())
        .max_concurrent_streams(MAX_STREAM_COUNT)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .keep_alive_interval(KEEP_ALIVE_INTERVAL)
        .keep_alive_timeout(KEEP_ALIVE_INTERVAL)
        .auto_date_header(false)
        .serve_connection(TokioIo::new(stream), service);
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
            AuthenticationError::ConnectionLimit(_) => Self::resource_exhausted(error.to_string()),
        }
    }
}
