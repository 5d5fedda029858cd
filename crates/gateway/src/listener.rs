//! Connections: TLS, HTTP/1.1 and HTTP/2, their timeouts, and the graceful stop.

use std::io;
use std::net::SocketAddr;
use std::path::Path;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use axum::Router;
use hyper::body::Incoming;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto::Builder;
use hyper_util::service::TowerToHyperService;
use kiravale_client::Transport;
use kiravale_network::socket::bind_listener;
use kiravale_types::text_file::parse_text_file;
use rustls::ServerConfig;
use rustls::pki_types::pem::PemObject;
use rustls::pki_types::{CertificateDer, PrivateKeyDer};
use socket2::{SockRef, TcpKeepalive};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};
use tokio_rustls::TlsAcceptor;

use crate::Context;

/// From accepting a connection to its first valid token. Then it is closed after its current call.
const AUTHENTICATION_TIMEOUT: Duration = Duration::from_secs(10);
/// How long that call may take.
const UNAUTHENTICATED_CLOSE_TIMEOUT: Duration = Duration::from_secs(1);
/// It exceeds the 60 s after which common proxies close an idle connection, so that they close first.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// How long a peer may acknowledge or read nothing of a response.
const SEND_TIMEOUT: Duration = Duration::from_secs(60);
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_HEADER_BYTES: u32 = 64 << 10;
const MAX_STREAMS_PER_CONNECTION: u32 = 16_384;
/// `h2` closes a connection whose unread small frames, at up to 255 bytes each, exceed half of this.
const CONNECTION_WINDOW_BYTES: u32 = 2048 * MAX_STREAMS_PER_CONNECTION;

/// A certificate chain and its private key.
#[derive(Clone)]
pub struct TlsIdentity(TlsAcceptor);

pub(crate) struct Listener {
    pub address: SocketAddr,
    socket: TcpListener,
    tls: Option<TlsIdentity>,
}

impl TlsIdentity {
    /// Reads two PEM files. The server's certificate is the first of `certificate_path`.
    pub fn read_files(certificate_path: &Path, key_path: &Path) -> io::Result<Self> {
        let parse_chain = |text: &str| -> Result<Vec<_>, _> {
            CertificateDer::pem_slice_iter(text.trim_start_matches('\u{feff}').as_bytes()).collect()
        };
        let parse_key = |text: &str| {
            PrivateKeyDer::from_pem_slice(text.trim_start_matches('\u{feff}').as_bytes())
        };
        let chain = parse_text_file(certificate_path, parse_chain).map_err(io::Error::other)?;
        let key = parse_text_file(key_path, parse_key).map_err(io::Error::other)?;
        let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .and_then(|builder| builder.with_no_client_auth().with_single_cert(chain, key))
            .map_err(|error| {
                io::Error::other(format!(
                    "cannot use the certificate {certificate_path:?} with the key {key_path:?}: {error}"
                ))
            })?;
        config.alpn_protocols = vec![b"h2".into(), b"http/1.1".into(), b"http/1.0".into()];
        Ok(Self(Arc::new(config).into()))
    }
}

impl Listener {
    pub async fn bind_address(address: &str, tls: Option<TlsIdentity>) -> io::Result<Self> {
        let socket = bind_listener(address).await?;
        let address = socket.local_addr()?;
        if tls.is_none() && !address.ip().to_canonical().is_loopback() {
            return Err(io::Error::other(
                "an address other than loopback needs --tls-certificate and --tls-key",
            ));
        }
        Ok(Self { address, socket, tls })
    }

    /// Accepts until the stop, and returns once every connection is closed.
    pub async fn serve_connections(self, router: Router, context: &Arc<Context>) {
        let mut connections = JoinSet::new();
        let accept_connections = async {
            loop {
                let permit = context.capacity.connections.wait_for_permit().await;
                let Ok((stream, _)) = self.socket.accept().await else {
                    sleep(ACCEPT_RETRY_DELAY).await;
                    continue;
                };
                while connections.try_join_next().is_some() {}
                let (tls, router, context) = (self.tls.clone(), router.clone(), context.clone());
                connections.spawn(async move {
                    // An error of one connection concerns only its peer.
                    let _ = serve_connection(stream, tls, router, &context).await;
                    drop(permit);
                });
            }
        };
        tokio::select! {
            () = accept_connections => {}
            () = context.wait_for_stop() => {}
        }
        drop(self);
        while connections.join_next().await.is_some() {}
    }
}

async fn serve_connection(
    stream: TcpStream,
    tls: Option<TlsIdentity>,
    router: Router,
    context: &Context,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    SockRef::from(&stream).set_tcp_keepalive(&TcpKeepalive::new().with_time(SEND_TIMEOUT))?;
    #[cfg(target_os = "linux")]
    SockRef::from(&stream).set_tcp_user_timeout(Some(SEND_TIMEOUT))?;
    let authentication_deadline = Instant::now() + AUTHENTICATION_TIMEOUT;
    let stream: Box<dyn Transport> = match tls {
        None => Box::new(stream),
        Some(TlsIdentity(acceptor)) => {
            Box::new(timeout_at(authentication_deadline, acceptor.accept(stream)).await??)
        }
    };
    let (router, is_authenticated) = (TowerToHyperService::new(router), AtomicBool::new(false));
    let service = service_fn(|mut request: hyper::Request<Incoming>| {
        if let Some(permission) = context.tokens.find_permission(request.headers()) {
            is_authenticated.store(true, Ordering::Relaxed);
            request.extensions_mut().insert(permission);
        }
        router.call(request)
    });
    let builder = configure_protocols();
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let expire_without_token = async |deadline| {
        sleep_until(deadline).await;
        if is_authenticated.load(Ordering::Relaxed) {
            std::future::pending().await
        }
    };
    tokio::select! {
        result = &mut connection => return result.map_err(io::Error::other),
        () = expire_without_token(authentication_deadline) => {}
        () = context.wait_for_stop() => {}
    }
    connection.as_mut().graceful_shutdown();
    tokio::select! {
        result = connection => result.map_err(io::Error::other),
        () = expire_without_token(Instant::now() + UNAUTHENTICATED_CLOSE_TIMEOUT) => Ok(()),
    }
}

fn configure_protocols() -> Builder<TokioExecutor> {
    let mut builder = Builder::new(TokioExecutor::new());
    (builder.http1().timer(TokioTimer::new()))
        .header_read_timeout(IDLE_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES as usize);
    (builder.http2().timer(TokioTimer::new()))
        .max_concurrent_streams(MAX_STREAMS_PER_CONNECTION)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES);
    builder
}
