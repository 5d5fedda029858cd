//! The validators' reports of readiness, overload and latency, on which submissions choose among them (F2).

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use kiravale_flow::{DEFAULT_LATENCY, StatusReport, find_failure};
use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;
use tokio::sync::OnceCell;
use tokio::time::Instant;

use crate::{Error, Phase, ValidatorClient};

const REPORT_LIFETIME: Duration = Duration::from_millis(500);

/// An overload or a redirect makes all clients of a process ask at once, and each query may cost a connection. So
/// they share recent reports. A failed query is not shared: its cause may be one client's key.
#[derive(Default)]
pub(crate) struct ReportCache(Mutex<HashMap<ValidatorIndex, (Instant, ReportCell)>>);

type ReportCell = Arc<OnceCell<StatusReport>>;

impl ReportCache {
    pub async fn get_report(&self, client: &ValidatorClient) -> Result<StatusReport, Error> {
        let cell = {
            let (mut cells, now) = (self.0.lock(), Instant::now());
            cells.retain(|_, (queried_at, _)| now < *queried_at + REPORT_LIFETIME);
            cells.entry(client.get_validator()).or_insert_with(|| (now, Arc::default())).1.clone()
        };
        cell.get_or_try_init(|| client.get_status_report()).await.copied()
    }
}

impl ValidatorClient {
    /// Returns the part of the validator's status that flow control acts on.
    #[doc(hidden)]
    pub async fn get_status_report(&self) -> Result<StatusReport, Error> {
        let status = self.get_status().await?;
        Ok(StatusReport {
            is_ready: status.phase == Phase::Voting && find_failure(&status).is_none(),
            is_overloaded: status.is_overloaded,
            latency: status.latency.unwrap_or(DEFAULT_LATENCY),
            round_trip: self.0.get_handshake_duration() / 2,
        })
    }
}
