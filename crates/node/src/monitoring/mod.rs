//! What operators observe: metrics, liveness and readiness, on a listener of their own.
//!
//! Gauges are read from the published status when they are scraped. Only [`EventMetrics`] are
//! updated by the validator's threads.

mod admission_metrics;
mod event_metrics;
mod http_server;
mod progress;
mod scrape;
mod stages;

use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::time::Duration;
use std::{io, thread};

use anyhow::{Context, Result};
use axum::Router;
use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use axum::routing::get;
use kiravale_consensus::{Phase, RefusalReason, Status};
use parking_lot::Mutex;
use tokio::sync::oneshot;

pub(crate) use self::admission_metrics::AdmissionOutcome;
pub(crate) use self::event_metrics::EventMetrics;
pub use self::http_server::serve_plain_http;
pub(crate) use self::progress::ProgressProbes;
pub(crate) use self::stages::{Stage, StageMetrics};
use crate::api::Api;
use crate::membership::damage_reporter::DamageReporter;

const DEFAULT_PORT: u16 = 7300;
/// The default lifetime of a request, which then expires on arrival.
pub(crate) const MAX_LEDGER_TIME_LEAD: Duration = Duration::from_secs(300);

/// The state that the endpoints read. It outlives the validator's instances.
#[derive(Clone)]
pub(crate) struct Monitor {
    data_directory: Arc<PathBuf>,
    pub damage_reporter: Arc<DamageReporter>,
    /// `None` while the validator recovers from its files.
    api: Arc<Mutex<Option<Api>>>,
    /// The threads of that instance.
    pub probes: Arc<ProgressProbes>,
    /// The attempts to start an instance that have failed since one last started.
    pub failed_recovery_count: Arc<AtomicU32>,
}

/// Keeps an instance visible to the monitor.
pub(crate) struct Attachment(Monitor);

/// The thread that serves the endpoints. Dropping it closes the listener.
pub(crate) struct MonitoringServer {
    stop_sender: Option<oneshot::Sender<()>>,
    thread: Option<thread::JoinHandle<()>>,
}

/// Returns why clients should use another validator now. A full window is no such reason: it
/// passes within a round trip, and a load balancer would move the overload to the next validator.
pub(crate) fn check_readiness(
    status: &Status,
    ledger_time_lead: Duration,
) -> Result<(), &'static str> {
    // Without a quorum the estimates are old, and a pause before their receipt may have skewed them.
    if status.has_wrong_clock && status.refusal != Some(RefusalReason::NoQuorum) {
        return Err("its clock or its ledger_time_offset_s is over 10 s from that of its peers");
    }
    if ledger_time_lead > MAX_LEDGER_TIME_LEAD {
        return Err("ledger time is over 5 minutes ahead of its clock");
    }
    match (status.phase, status.refusal) {
        (Phase::Starting, _) => Err("starting"),
        (Phase::Rejoining, _) => Err("rejoining after state loss"),
        (Phase::Voting, Some(RefusalReason::NotReady)) => Err("catching up or stopping"),
        (Phase::Voting, Some(RefusalReason::NoQuorum)) => Err("no quorum is reachable"),
        (Phase::Voting, Some(RefusalReason::WindowFull) | None) | (Phase::Replica, _) => Ok(()),
    }
}

impl Monitor {
    pub fn new(data_directory: PathBuf, damage_reporter: DamageReporter) -> Self {
        Self {
            data_directory: Arc::new(data_directory),
            damage_reporter: Arc::new(damage_reporter),
            api: Arc::default(),
            probes: Arc::default(),
            failed_recovery_count: Arc::default(),
        }
    }

    pub fn attach_instance(&self, api: Api) -> Attachment {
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
        self.get_api().ok_or("recovering from its files")?.check_readiness()
    }

    /// Serves the endpoints at `configured_address`, or else on loopback.
    pub fn start_server(&self, configured_address: Option<SocketAddr>) -> Result<MonitoringServer> {
        let listener = match configured_address {
            Some(address) => TcpListener::bind(address)
                .with_context(|| format!("cannot listen on metrics_listen_address {address}"))?,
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
        self.0.probes.clear();
    }
}

impl Drop for MonitoringServer {
    fn drop(&mut self) {
        self.stop_sender.take();
        let _ = self.thread.take().map(thread::JoinHandle::join);
    }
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn readiness_blames_no_clock_without_a_quorum() {
        let status = Status {
            phase: Phase::Voting,
            refusal: Some(RefusalReason::NoQuorum),
            has_wrong_clock: true,
            ..Status::default()
        };
        assert_eq!(check_readiness(&status, Duration::ZERO), Err("no quorum is reachable"));
    }
}
