//! Requests one range header or one chunk, and matches responses to requests.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use kiravale_client::Client;
use kiravale_consensus::Event;
use kiravale_flow::download::{CHUNK_HEDGE_FACTOR, MAX_TIMEOUT, SourceSelector};
use kiravale_ledger::{LedgerReader, VerifiedHeader};
use kiravale_network::{Channel, PROTOCOL_VERSION, Transport};
use kiravale_types::encoding::{decode, encode};
use kiravale_types::evidence::Evidence;
use kiravale_types::{CertifiedHead, Committee, Position, ValidatorIndex, ValidatorSet};
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::{Notify, oneshot};

use super::ancestry::ProvenHashes;
use super::chunk::{Chunk, ChunkVerdict, RecentHead, get_recent_hash};
use super::download::{DownloadError, run_blocking};
use super::hedging::{HedgePolicy, fetch_hedged};
use super::sharing::SharedChunks;
use super::{BulkMessage, CHUNK_BYTES, CatchUpContext, Query, Request, Response};
use crate::common::core_handle::CoreHandle;

/// Held from the admission of a chunk request until it is in flight.
pub(super) type WindowGuard<'a> = tokio::sync::MutexGuard<'a, ()>;

pub(super) struct Requester {
    pub committee: Arc<Committee>,
    pub proven_hashes: ProvenHashes,
    pub shared_chunks: SharedChunks,
    transport: Transport,
    follower_client: Option<Client>,
    /// Peers answer no request on the links of a candidate.
    pub own_index: Option<ValidatorIndex>,
    pub reader: LedgerReader,
    core: CoreHandle,
    /// The highest certificate that a source has sent.
    highest_head: Mutex<RecentHead>,
    /// The highest end of a download.
    highest_position: AtomicU64,
    selector: Mutex<SourceSelector>,
    /// The origin of the selector's times.
    clock_origin: Instant,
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
    pub requested_bytes: u64,
}

/// A request in flight. Dropping it frees its slot in the window.
pub(super) struct PendingRequest<'a> {
    requester: &'a Requester,
    pub source: ValidatorIndex,
    request_id: u64,
    started_at: Duration,
    recent_head: RecentHead,
    is_shared: bool,
}

impl Requester {
    pub fn new(context: &CatchUpContext, follower_client: Option<Client>) -> Self {
        let committee = context.membership.borrow().committee.clone();
        Self {
            committee: committee.clone(),
            proven_hashes: ProvenHashes::default(),
            transport: context.transport.clone(),
            follower_client,
            own_index: context.membership.borrow().find_own_index(),
            shared_chunks: SharedChunks::default(),
            reader: context.reader.clone(),
            core: context.core.clone(),
            highest_head: Mutex::default(),
            highest_position: AtomicU64::default(),
            selector: Mutex::new(SourceSelector::new(committee.get_weak_quorum())),
            clock_origin: Instant::now(),
            receivers: Mutex::default(),
            admission: tokio::sync::Mutex::default(),
            request_ended: Notify::new(),
        }
    }

    pub fn lock_selector(&self) -> MutexGuard<'_, SourceSelector> {
        let mut selector = self.selector.lock();
        selector.set_time(self.clock_origin.elapsed());
        selector
    }

    pub fn list_connected_peers(&self) -> Vec<ValidatorIndex> {
        match self.follower_client {
            Some(_) => self.committee.iter_validators().collect(),
            None => {
                self.transport.get_connected_peers(Channel::Bulk, &self.committee).iter().collect()
            }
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
        let offer = self.request_offer(self.start_request(source), start_offset, byte_count).await;
        if offer.is_none() {
            self.lock_selector().record_failure(source);
        }
        offer
    }

    /// Like [`Requester::fetch_offer`], for a request that has been started.
    pub async fn request_offer(
        self: &Arc<Self>,
        request: PendingRequest<'_>,
        start_offset: u64,
        byte_count: u64,
    ) -> Option<RangeOffer> {
        let response = request.send_query(Query::Header { start_offset, byte_count }).await?;
        let (source, recent_head) = (request.source, request.recent_head.clone());
        let (latency, requester) = (request.get_age(), self.clone());
        drop(request);
        let verify =
            move || requester.verify_offer(source, start_offset, byte_count, recent_head, response);
        let offer = run_blocking(verify).await.ok()??;
        self.lock_selector().record_response(source, latency);
        Some(offer)
    }

    pub async fn wait_for_window(&self) -> WindowGuard<'_> {
        let guard = self.admission.lock().await;
        while self.lock_selector().is_window_full() {
            self.request_ended.notified().await;
        }
        guard
    }

    /// Drops the chunks that are not certified history, and their sources.
    pub async fn retain_certified(
        self: &Arc<Self>,
        chunks: Vec<Chunk>,
    ) -> Result<Vec<Chunk>, DownloadError> {
        let requester = self.clone();
        let is_certified = move |chunk: &Chunk| match chunk.judge_source(&requester.committee) {
            ChunkVerdict::Certified => {
                chunk.get_head().into_iter().for_each(|head| requester.raise_highest_head(head));
                true
            }
            // The set change that follows starts a new session, with all sources.
            ChunkVerdict::Undecided => {
                let source = chunk.source;
                tracing::info!(%source, "a catch-up source names an unknown validator set");
                requester.lock_selector().exclude_source(source);
                false
            }
            ChunkVerdict::Wrong(evidence) => {
                requester.report_faulty_source(chunk.source, chunk.start, evidence);
                false
            }
        };
        run_blocking(move || chunks.into_iter().filter(is_certified).collect()).await
    }

    /// Downloads a prefix of `positions` from the best current source, unless they all fail. A chunk
    /// below half of `nominal_bytes` is no sample of the link.
    pub async fn fetch_chunk(
        &self,
        mut admission: Option<WindowGuard<'_>>,
        get_sources: impl Fn() -> Vec<ValidatorIndex>,
        positions: Range<Position>,
        nominal_bytes: u64,
    ) -> Option<Chunk> {
        let get_policy = |is_stalled| {
            let sources = get_sources();
            // All of `sources` may be faulty, so they are judged against the other peers too.
            let mut peers = self.list_connected_peers();
            peers.retain(|peer| !sources.contains(peer));
            peers.extend(&sources);
            let delay = self.lock_selector().get_hedge_delay(&peers, CHUNK_HEDGE_FACTOR);
            HedgePolicy { sources: if is_stalled { peers } else { sources }, delay, fan_out: 1 }
        };
        // Repetitions do not wait for the window, which sources that hang could fill.
        let fetch = |request| {
            admission.take();
            PendingRequest::request_chunk(request, positions.clone(), nominal_bytes)
        };
        fetch_hedged(self, &mut ValidatorSet::default(), get_policy, fetch).await
    }

    /// Records the start of a download up to `end`, and returns whether no earlier one went as far.
    pub fn record_download(&self, end: Position) -> bool {
        self.highest_position.fetch_max(end.0, Ordering::Relaxed) < end.0
    }

    pub fn report_progress(&self) {
        self.core.push_event(Event::DownloadAdvanced);
    }

    /// Drops `source`, whose chunk at `start` is not certified history, and submits any evidence.
    fn report_faulty_source(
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

    pub fn fail_requests(&self, peer: ValidatorIndex) {
        self.receivers.lock().retain(|&(source, _), _| source != peer);
    }

    /// `head` is verified.
    fn raise_highest_head(&self, head: &Arc<CertifiedHead>) {
        let mut highest = self.highest_head.lock();
        if highest.as_ref().is_none_or(|it| it.header.height < head.header.height) {
            *highest = Some(head.clone());
        }
    }

    fn verify_offer(
        &self,
        source: ValidatorIndex,
        offset: u64,
        requested_bytes: u64,
        recent_head: RecentHead,
        response: Response,
    ) -> Option<RangeOffer> {
        let Response::Header { header, chunk, head } = response else { return None };
        if offset.checked_sub(header.start_offset)? >= header.byte_count {
            return None;
        }
        let header = Arc::new(header.verify(&self.committee).ok()?);
        if self.get_highest_head().is_none_or(|it| it.header.height < head.header.height)
            && (head == *header.get_head() || head.verify(&self.committee).is_ok())
        {
            self.raise_highest_head(&head);
        }
        let Range { start, end } = header.get_positions();
        let chunk = chunk.and_then(|chunk| chunk.decode(source, start..end, recent_head));
        Some(RangeOffer { source, header, chunk, requested_bytes })
    }

    pub fn start_request(&self, source: ValidatorIndex) -> PendingRequest<'_> {
        let request = self.create_request(source, false);
        self.lock_selector().start_request(source, request.started_at);
        request
    }

    /// Asks `peer`, a member of the group, for the shared chunk at `positions`.
    pub async fn request_shared_chunk(
        &self,
        peer: ValidatorIndex,
        positions: Range<Position>,
    ) -> Option<Chunk> {
        let request = self.create_request(peer, true);
        self.lock_selector().start_shared_request(peer, request.started_at);
        let chunk = request.receive_chunk(positions).await?;
        self.lock_selector().record_shared_chunk(peer, request.get_age());
        Some(chunk)
    }

    fn create_request(&self, source: ValidatorIndex, is_shared: bool) -> PendingRequest<'_> {
        let (started_at, recent_head) = (self.clock_origin.elapsed(), self.get_highest_head());
        // A random id cannot match a late response to a request from before a restart.
        let request_id = rand::random();
        PendingRequest { requester: self, source, request_id, started_at, recent_head, is_shared }
    }

    /// A follower uses no response once a later set is proven. Blocks of that set could verify under
    /// this one, whose hash omits the addresses, and `source` could name another validator.
    async fn call_api(
        &self,
        client: &Client,
        source: ValidatorIndex,
        request: Request,
    ) -> Option<Response> {
        let frame = encode(&request).into();
        let answer = client.select_validator(source).send_catch_up_request(frame).await;
        if client.get_consortium().get_set_number() != self.committee.get_number() {
            // This requester is about to be replaced.
            return std::future::pending().await;
        }
        decode(&answer.ok()?.ok()?).ok()
    }
}

impl RangeOffer {
    /// Returns whether the source may have further blocks.
    pub fn is_full(&self) -> bool {
        self.header.is_full(self.requested_bytes)
    }
}

impl PendingRequest<'_> {
    pub fn get_age(&self) -> Duration {
        self.requester.clock_origin.elapsed() - self.started_at
    }

    async fn receive_chunk(&self, positions: Range<Position>) -> Option<Chunk> {
        let Range { start, end } = positions;
        let response = self.send_query(Query::Chunk { start, count: end.0 - start.0 }).await?;
        let Response::Chunk(chunk) = response else { return None };
        let chunk = chunk.decode(self.source, positions, self.recent_head.clone());
        self.requester.lock_selector().record_arrival();
        // A source that cuts its chunks short would multiply the round trips.
        chunk.filter(|it| it.get_end() == end || it.byte_count >= CHUNK_BYTES)
    }

    async fn request_chunk(self, positions: Range<Position>, nominal_bytes: u64) -> Option<Chunk> {
        let chunk = self.receive_chunk(positions).await?;
        let mut selector = self.requester.lock_selector();
        selector.record_own_chunk(self.source, self.started_at, chunk.byte_count, nominal_bytes);
        Some(chunk)
    }

    /// Returns `None` if the connection fails, or after [`MAX_TIMEOUT`].
    pub async fn send_query(&self, query: Query) -> Option<Response> {
        let Self { requester, source, request_id, .. } = *self;
        let (timeout_ms, recent_head) =
            (MAX_TIMEOUT.as_millis() as u32, get_recent_hash(&self.recent_head));
        let request = Request {
            protocol_version: PROTOCOL_VERSION,
            set_number: requester.committee.get_number(),
            request_id,
            timeout_ms,
            recent_head,
            query,
        };
        let exchange = async {
            let member = requester.committee.get_member_id(source)?;
            if let Some(client) = &requester.follower_client
                && !(requester.own_index.is_some()
                    && requester.transport.is_connected(member, Channel::Bulk))
            {
                return requester.call_api(client, source, request).await;
            }
            let (sender, response) = oneshot::channel();
            requester.receivers.lock().insert((source, request_id), sender);
            let frame = encode(&BulkMessage::Request(request));
            requester.transport.send_bulk(member, frame.into()).await.ok()?;
            response.await.ok()
        };
        tokio::time::timeout(MAX_TIMEOUT, exchange).await.ok()?
    }
}

impl Drop for PendingRequest<'_> {
    fn drop(&mut self) {
        self.requester.receivers.lock().remove(&(self.source, self.request_id));
        let end_request = match self.is_shared {
            true => SourceSelector::end_shared_request,
            false => SourceSelector::end_request,
        };
        end_request(&mut self.requester.lock_selector(), self.source, self.started_at);
        self.requester.request_ended.notify_one();
    }
}
