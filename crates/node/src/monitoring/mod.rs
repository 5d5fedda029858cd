//! What operators observe: metrics, liveness and readiness, on a listener of their own.
//!
//! Gauges are read from the published status when they are scraped. Only [`EventMetrics`] are
//! updated by the validator's threads.

mod disk_forecast;
mod http_server;
mod scrape;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::{io, thread};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub use self::http_server::serve_plain_http;
use crate::api::Api;
use crate::common::progress::ProgressProbes;
use crate::storage::damage_history::DamageReporter;

const DEFAULT_PORT: u16 = 7300;

/// The state that the endpoints read. It outlives disk failures.
#[derive(Clone)]
pub(crate) struct Monitor {
    data_directory: Arc<PathBuf>,
    pub damage_reporter: Arc<DamageReporter>,
    /// `None` while the validator recovers from its files.
    api: Arc<Mutex<Option<Api>>>,
    /// Whether `api` has a listener.
    pub is_api_bound: Arc<AtomicBool>,
    /// The threads behind `api`.
    pub probes: Arc<ProgressProbes>,
    /// The attempts to recover from the files that have failed in a row.
    pub failed_recovery_count: Arc<AtomicU32>,
}

/// Keeps the API and the threads visible to the monitor.
pub(crate) struct Attachment(Monitor);

/// The thread that serves the endpoints. Dropping it closes the listener.
pub(crate) struct MonitoringServer {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<()>>,
}

impl Monitor {
    pub fn new(data_directory: PathBuf, damage_reporter: DamageReporter) -> Self {
        Self {
            data_directory: Arc::new(data_directory),
            damage_reporter: Arc::new(damage_reporter),
            api: Arc::default(),
            is_api_bound: Arc::default(),
            probes: Arc::default(),
            failed_recovery_count: Arc::default(),
        }
    }

    pub fn attach_api(&self, api: Api) -> Attachment {
        *self.api.lock() = Some(api);
        Attachment(self.clone())
    }

    pub fn get_api(&self) -> Option<Api> {
        self.api.lock().clone()
    }

    fn check_readiness(&self) -> Result<(), &'static str> {
        if self.probes.find_hung_thread().is_some() {
            return Err("a thread hangs");
        }
        self.get_api().ok_or("recovering from its files")?.check_readiness()?;
        self.is_api_bound.load(Ordering::Relaxed).then_some(()).ok_or("the API port is not bound")
    }

    /// Serves the endpoints at `configured_address`, or else on loopback.
    pub fn start_server(&self, configured_address: Option<SocketAddr>) -> Result<MonitoringServer> {
        let listener = match configured_address {
            Some(address) => bind_metrics_address(address)?,
            None => bind_default_address().context("cannot listen for metrics on loopback")?,
        };
        let address = listener.local_addr()?;
        listener.set_nonblocking(true)?;
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = runtime.block_on(async { tokio::net::TcpListener::from_std(listener) })?;
        let router = Router::new()
            .route("/metrics", get(get_metrics))
            .route("/healthz", get(get_liveness))
            .route("/readyz", get(get_readiness))
            .with_state(self.clone());
        let (stop_sender, stop_receiver) = oneshot::channel();
        let thread = thread::Builder::new().name("monitoring".to_owned()).spawn(move || {
            runtime.spawn(serve_plain_http(listener, router));
            let _ = runtime.block_on(stop_receiver);
        })?;
        tracing::info!(%address, "serving metrics");
        Ok(MonitoringServer { stop_sender: Some(stop_sender), thread: Some(thread) })
    }
}

impl Drop for Attachment {
    fn drop(&mut self) {
        self.0.api.lock().take();
        self.0.is_api_bound.store(false, Ordering::Relaxed);
        self.0.probes.clear();
    }
}

impl Drop for MonitoringServer {
    fn drop(&mut self) {
        self.stop_sender.take();
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
}

pub(crate) fn bind_metrics_address(address: SocketAddr) -> Result<TcpListener> {
    TcpListener::bind(address)
        .with_context(|| format!("cannot listen on metrics_listen_address {address}"))
}

/// Further validators on one machine get any free port, so that they start without configuration.
fn bind_default_address() -> io::Result<TcpListener> {
    TcpListener::bind([DEFAULT_PORT, 0].map(|port| (Ipv4Addr::LOCALHOST, port).into()).as_slice())
}

async fn get_metrics(State(monitor): State<Monitor>) -> impl IntoResponse {
    let text = scrape::encode_metrics(&monitor);
    let text = text.map_err(|error| (StatusCode::INTERNAL_SERVER_ERROR, error.to_string()));
    ([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
}

async fn get_liveness(State(monitor): State<Monitor>) -> (StatusCode, String) {
    match monitor.probes.find_hung_thread() {
        None => (StatusCode::OK, "ok\n".to_owned()),
        Some((name, duration)) => (
            StatusCode::SERVICE_UNAVAILABLE,
            format!("the {name} thread has made no progress for {duration:.0?}\n"),
        ),
    }
}

async fn get_readiness(State(monitor): State<Monitor>) -> (StatusCode, String) {
    match monitor.check_readiness() {
        Ok(()) => (StatusCode::OK, "ready\n".to_owned()),
        Err(reason) => (StatusCode::SERVICE_UNAVAILABLE, format!("not ready: {reason}\n")),
    }
}
