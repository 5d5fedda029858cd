//! The limits of concurrent work. A call beyond one gets status 429 at once.

use std::sync::Arc;

use axum::http::StatusCode;
use kiravale_client::compute_waiting_share;
use rustix::process::{Resource, getrlimit};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::error::ApiError;

/// The default of [`crate::GatewayConfig::max_pending_records`], and that of a client.
pub const MAX_PENDING_RECORD_COUNT: usize = 65_536;
const MAX_PENDING_BYTES: usize = 256 << 20;
const MAX_READ_COUNT: usize = 1024;
const MAX_EVENT_STREAM_COUNT: usize = 256;
const MAX_CONNECTION_COUNT: usize = 32_768;
/// For the connections to up to 256 validators, and files.
const RESERVED_DESCRIPTOR_COUNT: usize = 512;

pub(crate) struct Capacity {
    pub pending_records: Limit,
    /// The bodies of those records, and of those being uploaded.
    pub pending_bytes: Limit,
    /// The shares of both limits for the records whose `after` may be missing.
    pub waiting_records: Limit,
    pub waiting_bytes: Limit,
    pub reads: Limit,
    pub event_streams: Limit,
    pub connections: Limit,
}

pub(crate) struct Limit {
    pub name: &'static str,
    pub maximum: usize,
    permits: Arc<Semaphore>,
}

impl Capacity {
    pub fn new(max_pending_records: usize) -> Self {
        let file_limit = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |it| it as usize);
        let descriptor_count = file_limit - RESERVED_DESCRIPTOR_COUNT.min(file_limit / 2);
        Self {
            pending_records: Limit::new("pending_records", max_pending_records),
            pending_bytes: Limit::new("pending_bytes", MAX_PENDING_BYTES),
            waiting_records: Limit::new(
                "records that wait for `after`",
                compute_waiting_share(max_pending_records),
            ),
            waiting_bytes: Limit::new(
                "bytes that wait for `after`",
                compute_waiting_share(MAX_PENDING_BYTES),
            ),
            reads: Limit::new("reads", MAX_READ_COUNT),
            event_streams: Limit::new("event_streams", MAX_EVENT_STREAM_COUNT),
            connections: Limit::new("connections", MAX_CONNECTION_COUNT.min(descriptor_count)),
        }
    }

    pub fn list_limits(&self) -> [&Limit; 5] {
        let Self { pending_records, pending_bytes, reads, event_streams, connections, .. } = self;
        [pending_records, pending_bytes, reads, event_streams, connections]
    }
}

impl Limit {
    fn new(name: &'static str, maximum: usize) -> Self {
        Self { name, maximum, permits: Arc::new(Semaphore::new(maximum)) }
    }

    pub fn acquire_permits(&self, count: usize) -> Result<OwnedSemaphorePermit, ApiError> {
        let count = u32::try_from(count).unwrap_or(u32::MAX);
        self.permits.clone().try_acquire_many_owned(count).map_err(|_| {
            let message = format!("the limit of {} {} is reached", self.maximum, self.name);
            ApiError::new(StatusCode::TOO_MANY_REQUESTS, "overloaded", message)
        })
    }

    pub async fn wait_for_permit(&self) -> OwnedSemaphorePermit {
        self.permits.clone().acquire_owned().await.expect("the semaphore is never closed")
    }

    pub fn get_usage(&self) -> usize {
        self.maximum - self.permits.available_permits()
    }
}
