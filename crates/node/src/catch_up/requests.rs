//! Requests one range header or one chunk, and matches responses to requests.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_client::ValidatorClient;
use kiravale_ledger::{LedgerReader, VerifiedHeader};
use kiravale_network::{Channel, Transport};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::evidence::Evidence;
use kiravale_types::{CertifiedHead, Committee, Position, ValidatorIndex, ValidatorSet};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use super::chunk::{Chunk, RecentHead, get_recent_hash};
use super::download::run_blocking;
use super::sources::SourceSelector;
use super::{BulkMessage, CHUNK_BYTES, CatchUpContext, Query, Request, Response};
use crate::core_handle::CoreHandle;

pub(super) struct Requester {
    pub committee: Arc<Committee>,
    transport: Transport,
    /// By validator index, for a follower. They keep their connections open.
    api_clients: Option<Vec<ValidatorClient>>,
    reader: LedgerReader,
    core: CoreHandle,
    /// The highest certificate that a source has sent.
    highest_head: Mutex<RecentHead>,
    selector: Mutex<SourceSelector>,
    /// The requests in flight, by peer and request id.
    receivers: Mutex<HashMap<(ValidatorIndex, u64), oneshot::Sender<Response>>>,
    /// Admits chunk requests to the window in FIFO order.
    admission: tokio::sync::Mutex<()>,
    request_ended: Notify,
}

/// A range header whose offset and length are only its source's claim.
pub(super) struct RangeOffer {
    pub source: ValidatorIndex,
    pub header: Arc<VerifiedHeader>,
    /// The entries of a short range.
    pub chunk: Option<Chunk>,
}

/// A request in flight. Dropping it frees its slot in the window.
struct PendingRequest<'a> {
    requester: &'a Requester,
    source: ValidatorIndex,
    request_id: u64,
    timeout: Duration,
    recent_head: RecentHead,
}

impl Requester {
    pub fn new(context: &CatchUpContext) -> Self {
        Self {
            committee: context.committee.clone(),
            transport: context.transport.clone(),
            api_clients: context.follower_client.as_ref().map(|client| {
                context
                    .committee
                    .iter_validators()
                    .map(|peer| client.select_validator(peer))
                    .collect()
            }),
            reader: context.reader.clone(),
            core: context.core.clone(),
            highest_head: Mutex::default(),
            selector: Mutex::new(SourceSelector::new(context.committee.get_weak_quorum())),
            receivers: Mutex::default(),
            admission: tokio::sync::Mutex::default(),
            request_ended: Notify::new(),
        }
    }

    pub fn lock_selector(&self) -> MutexGuard<'_, SourceSelector> {
        self.selector.lock()
    }

    pub fn list_connected_peers(&self) -> Vec<ValidatorIndex> {
        match self.api_clients {
            Some(_) => self.committee.iter_validators().collect(),
            None => self.transport.get_connected_peers(Channel::Bulk).iter().collect(),
        }
    }

    /// Returns the highest known certificate, this validator's own included.
    pub fn get_highest_head(&self) -> Option<Arc<CertifiedHead>> {
        let learned = self.highest_head.lock().clone();
        learned.into_iter().chain(self.reader.get_head()).max_by_key(|head| head.header.height)
    }

    /// Asks `source` for the header of the range that starts with the block at `start_offset`.
    pub async fn fetch_offer(
        self: &Arc<Self>,
        source: ValidatorIndex,
        start_offset: u64,
        byte_count: u64,
    ) -> Option<RangeOffer> {
        let (query, started_at) = (Query::Header { start_offset, byte_count }, Instant::now());
        let request = self.start_request(source);
        let (recent_head, response) =
            (request.recent_head.clone(), request.send_query(query).await);
        drop(request);
        let (latency, requester) = (started_at.elapsed(), self.clone());
        let verify = move || requester.verify_offer(source, start_offset, recent_head, response?);
        let offer = run_blocking(verify).await.ok().flatten();
        match offer {
            Some(_) => self.lock_selector().record_header(source, latency),
            None => self.lock_selector().record_failure(source),
        }
        offer
    }

    /// Downloads a prefix of `positions` from the best of `sources`, and tries each at most once.
    pub async fn fetch_chunk(
        &self,
        sources: &[ValidatorIndex],
        positions: Range<Position>,
    ) -> Option<Chunk> {
        let (start, count) = (positions.start, positions.end.0 - positions.start.0);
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
            match request.send_query(Query::Chunk { start, count }).await {
                Some(Response::Chunk(chunk)) => {
                    let chunk =
                        chunk.decode(source, positions.clone(), request.recent_head.clone());
                    // A source that cuts its chunks short would multiply the round trips.
                    let is_whole =
                        |it: &Chunk| it.get_end() == positions.end || it.byte_count >= CHUNK_BYTES;
                    if let Some(chunk) = chunk.filter(is_whole) {
                        if chunk.byte_count >= CHUNK_BYTES / 2 {
                            self.lock_selector().record_chunk(source, started_at.elapsed());
                        }
                        return Some(chunk);
                    }
                }
                Some(_) => {}
                None => self.lock_selector().record_timeout(started_at),
            }
            self.lock_selector().record_failure(source);
        }
    }

    /// Drops `source`, whose chunk at `start` is not certified history, and submits any evidence.
    pub fn report_faulty_source(
        &self,
        source: ValidatorIndex,
        start: Position,
        evidence: Option<Box<Evidence>>,
    ) {
        let has_evidence = evidence.is_some();
        tracing::warn!(%source, %start, has_evidence, "dropped a catch-up source for a wrong chunk");
        self.lock_selector().exclude_source(source);
        if let Some(evidence) = evidence {
            self.core.submit_evidence(*evidence);
        }
    }

    /// Passes `response` to its request, and drops it if there is none.
    pub fn deliver_response(&self, peer: ValidatorIndex, request_id: u64, response: Response) {
        if let Some(sender) = self.receivers.lock().remove(&(peer, request_id)) {
            let _ = sender.send(response);
        }
    }

    fn verify_offer(
        &self,
        source: ValidatorIndex,
        offset: u64,
        recent_head: RecentHead,
        response: Response,
    ) -> Option<RangeOffer> {
        let Response::Header { header, chunk, head } = response else { return None };
        if offset.checked_sub(header.start_offset)? >= header.byte_count {
            return None;
        }
        let header = Arc::new(header.verify(&self.committee).ok()?);
        let is_higher = |other: &RecentHead| {
            other.as_ref().is_none_or(|it| it.header.height < head.header.height)
        };
        if is_higher(&self.get_highest_head())
            && (head == *header.get_head() || head.verify(&self.committee).is_ok())
            && let mut highest = self.highest_head.lock()
            && is_higher(&highest)
        {
            *highest = Some(head.clone());
        }
        let Range { start, end } = header.get_positions();
        let chunk = chunk.and_then(|chunk| chunk.decode(source, start..end, recent_head));
        Some(RangeOffer { source, header, chunk })
    }

    fn start_request(&self, source: ValidatorIndex) -> PendingRequest<'_> {
        let mut selector = self.lock_selector();
        selector.start_request(source);
        // A random id cannot match a late response to a request from before a restart.
        let request_id = rand::random();
        let (timeout, recent_head) = (selector.get_timeout(), self.get_highest_head());
        PendingRequest { requester: self, source, request_id, timeout, recent_head }
    }
}

impl PendingRequest<'_> {
    /// Returns the response, or `None` after the timeout.
    async fn send_query(&self, query: Query) -> Option<Response> {
        let Self { requester, source, request_id, timeout, .. } = *self;
        let (sender, response) = oneshot::channel();
        requester.receivers.lock().insert((source, request_id), sender);
        let (timeout_ms, recent_head) =
            (timeout.as_millis() as u32, get_recent_hash(&self.recent_head));
        let request = Request { request_id, timeout_ms, recent_head, query };
        let exchange = async {
            if let Some(clients) = &requester.api_clients {
                let call = clients[source.as_usize()].exchange_catch_up(encode(&request).into());
                return decode(&call.await.ok()?).ok();
            }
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
