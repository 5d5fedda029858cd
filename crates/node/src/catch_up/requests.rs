//! Requests one range header or one chunk, and matches responses to requests.

use std::collections::HashMap;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_ledger::RangeHeader;
use kiravale_network::Transport;
use kiravale_types::encoding::encode;
use kiravale_types::{ValidatorIndex, ValidatorSet};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use super::sources::SourceSelector;
use super::{BulkMessage, CHUNK_BYTES, Query, Request, Response};

pub(super) struct Requester {
    transport: Transport,
    selector: Mutex<SourceSelector>,
    /// The requests in flight, by peer and request id.
    receivers: Mutex<HashMap<(ValidatorIndex, u64), oneshot::Sender<Response>>>,
    /// Admits chunk requests to the window in FIFO order.
    admission: tokio::sync::Mutex<()>,
    request_ended: Notify,
}

/// An unverified range header with at least one certificate and a `byte_count` within the limit.
pub(super) struct RangeOffer {
    pub source: ValidatorIndex,
    pub header: RangeHeader,
    /// The bytes of the range, if they fit in one chunk.
    pub bytes: Option<Bytes>,
}

/// A request in flight. Dropping it frees its slot in the window.
struct PendingRequest<'a> {
    requester: &'a Requester,
    source: ValidatorIndex,
    request_id: u64,
    timeout: Duration,
}

impl Requester {
    pub fn new(transport: Transport, weak_quorum: usize) -> Self {
        Self {
            transport,
            selector: Mutex::new(SourceSelector::new(weak_quorum)),
            receivers: Mutex::default(),
            admission: tokio::sync::Mutex::default(),
            request_ended: Notify::new(),
        }
    }

    pub fn lock_selector(&self) -> MutexGuard<'_, SourceSelector> {
        self.selector.lock()
    }

    /// Asks `source` for the header of the range that starts at `start_offset`.
    pub async fn fetch_offer(
        &self,
        source: ValidatorIndex,
        start_offset: u64,
    ) -> Option<RangeOffer> {
        let response = self.start_request(source).send_query(Query::Header { start_offset }).await;
        if let Some(Response::Header { header, bytes }) = response
            && header.start_offset == start_offset
            && (1..=RangeHeader::MAX_RANGE_BYTES).contains(&header.byte_count)
            && !header.heads.is_empty()
            && bytes.as_ref().is_none_or(|bytes| bytes.len() as u64 <= CHUNK_BYTES)
        {
            return Some(RangeOffer { source, header: *header, bytes });
        }
        self.lock_selector().record_failure(source);
        None
    }

    /// Downloads one chunk from the best of `sources`, and tries each at most once.
    pub async fn fetch_chunk(
        &self,
        sources: &[ValidatorIndex],
        offset: u64,
        byte_count: u64,
    ) -> Option<(ValidatorIndex, Bytes)> {
        let mut tried = ValidatorSet::default();
        loop {
            let admission = self.admission.lock().await;
            while self.lock_selector().is_window_full() {
                self.request_ended.notified().await;
            }
            let candidates = sources.iter().copied().filter(|&source| !tried.contains(source));
            let source = self.lock_selector().select_source(candidates)?;
            tried.insert(source);
            let request = self.start_request(source);
            drop(admission);

            let started_at = Instant::now();
            match request.send_query(Query::Chunk { offset, byte_count }).await {
                Some(Response::Chunk(chunk)) if chunk.len() as u64 == byte_count => {
                    if byte_count == CHUNK_BYTES {
                        self.lock_selector().record_chunk(source, started_at.elapsed());
                    }
                    return Some((source, chunk));
                }
                Some(_) => {}
                None => self.lock_selector().record_timeout(started_at),
            }
            self.lock_selector().record_failure(source);
        }
    }

    /// Passes `response` to its request, and drops it if there is none.
    pub fn deliver_response(&self, peer: ValidatorIndex, request_id: u64, response: Response) {
        if let Some(sender) = self.receivers.lock().remove(&(peer, request_id)) {
            let _ = sender.send(response);
        }
    }

    fn start_request(&self, source: ValidatorIndex) -> PendingRequest<'_> {
        let mut selector = self.lock_selector();
        selector.start_request(source);
        // A random id cannot match a late response to a request from before a restart.
        let request_id = rand::random();
        PendingRequest { requester: self, source, request_id, timeout: selector.get_timeout() }
    }
}

impl PendingRequest<'_> {
    /// Returns the response, or `None` after the timeout.
    async fn send_query(&self, query: Query) -> Option<Response> {
        let Self { requester, source, request_id, timeout } = *self;
        let (sender, response) = oneshot::channel();
        requester.receivers.lock().insert((source, request_id), sender);
        let request = Request { request_id, timeout_ms: timeout.as_millis() as u32, query };
        let exchange = async {
            let frame = encode(&BulkMessage::Request(request));
            requester.transport.send_bulk(source, frame.into()).await.ok()?;
            response.await.ok()
        };
        let response = tokio::time::timeout(timeout, exchange).await.ok()?;
        Some(response.unwrap_or(Response::Unavailable))
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.requester.receivers.lock().remove(&(self.source, self.request_id));
        self.requester.lock_selector().end_request(self.source);
        self.requester.request_ended.notify_one();
    }
}
