//! A small HTTP/1.1 server without TLS, for local endpoints.

use std::convert::Infallible;
use std::time::Duration;

use axum::Router;
use hyper::server::conn::http1;
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use tokio::net::TcpListener;
use tokio::task::JoinSet;

use crate::api::accept_stream;

/// Further connections wait in the kernel's backlog, so they take no file descriptor.
const MAX_CONNECTION_COUNT: usize = 64;
const MAX_HEADER_BYTES: usize = 64 << 10;
/// A connection is closed if the next request's headers take longer to arrive.
const IDLE_TIMEOUT: Duration = Duration::from_secs(10);

/// Serves `router` within fixed limits. Dropping the future closes every connection.
pub async fn serve_plain_http(listener: TcpListener, router: Router) -> Infallible {
    let mut connections = JoinSet::new();
    loop {
        if connections.len() >= MAX_CONNECTION_COUNT {
            connections.join_next().await;
        }
        let stream = TokioIo::new(accept_stream(&listener).await);
        let connection = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEADER_BYTES)
            .serve_connection(stream, TowerToHyperService::new(router.clone()));
        connections.spawn(connection);
    }
}
