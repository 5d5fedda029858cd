//! Serves range headers and chunks to peers, whatever the core's phase (D3).
//!
//! Only a few reads run at once, and peers take turns. Reads have
//! normal priority: on a saturated machine a lower one would starve the recovering validators.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::StreamExt;
use kiravale_flow::download::MAX_WINDOW;
use kiravale_ledger::LedgerReader;
use kiravale_network::{Channel, PROTOCOL_VERSION, Transport};
use kiravale_types::{Digest, Height, MemberId, Position};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};

use super::chunk::{ChunkContent, EncodedChunk};
use super::followers::FollowerLocks;
use super::pacing::ChunkPacer;
use super::requests::Requester;
use super::{CHUNK_BYTES, CatchUpContext, MAX_ANCESTOR_COUNT, Query, Request, Response};
use crate::common::core_handle::CoreHandle;
use crate::common::membership::MembershipReceiver;

/// A peer's further requests get [`Response::Unavailable`].
const MAX_QUEUED_REQUEST_COUNT: usize = 2 * MAX_WINDOW;
const MAX_CONCURRENT_READ_COUNT: usize = 2;

pub(super) struct Server {
    pub responder: Arc<Responder>,
    runtime: Handle,
    /// A member gets its queue at its first request.
    request_queues: Mutex<HashMap<MemberId, RequestQueue>>,
}

/// Each request has its time of arrival.
type RequestQueue = mpsc::Sender<(Request, Instant)>;

/// Answers requests from the stored ledger.
pub struct Responder {
    transport: Transport,
    reader: LedgerReader,
    membership: MembershipReceiver,
    core: CoreHandle,
    requester: watch::Receiver<Arc<Requester>>,
    pacer: ChunkPacer,
    read_permits: Semaphore,
    pub(super) follower_locks: FollowerLocks,
    #[cfg(feature = "fault-injection")]
    faults: watch::Receiver<crate::common::faults::FaultSettings>,
}

impl Server {
    pub fn new(context: &CatchUpContext, requester: watch::Receiver<Arc<Requester>>) -> Self {
        let responder = Arc::new(Responder {
            transport: context.transport.clone(),
            reader: context.reader.clone(),
            membership: context.membership.clone(),
            core: context.core.clone(),
            requester,
            pacer: ChunkPacer::new(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            follower_locks: FollowerLocks::default(),
            #[cfg(feature = "fault-injection")]
            faults: context.faults.clone(),
        });
        Self { responder, runtime: context.runtime.clone(), request_queues: Mutex::default() }
    }

    pub fn queue_request(&self, peer: MemberId, request: Request) {
        let mut queues = self.request_queues.lock();
        let queue = queues.entry(peer).or_insert_with(|| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
            self.runtime.spawn(self.responder.clone().serve_peer(peer, receiver));
            sender
        });
        if queue.try_send((request, Instant::now())).is_err() {
            let frame = Response::Unavailable.encode_frame(request.request_id);
            self.responder.transport.send(peer, Channel::Bulk, frame);
        }
    }
}

impl Responder {
    async fn serve_peer(
        self: Arc<Self>,
        peer: MemberId,
        mut requests: mpsc::Receiver<(Request, Instant)>,
    ) {
        let requests = futures::stream::poll_fn(|context| requests.poll_recv(context));
        let peer_permits = Semaphore::new(MAX_CONCURRENT_READ_COUNT);
        let serve_request = async |(request, received_at): (Request, Instant)| {
            let shared_chunk = self.fetch_shared_chunk(request).await;
            let _permit = peer_permits.acquire().await;
            let encode_frame = move |response: Response| response.encode_frame(request.request_id);
            let frame = match shared_chunk {
                Some(chunk) => Some(encode_frame(Response::Chunk(chunk))),
                None => self.answer_request(request, received_at, encode_frame).await,
            };
            if let Some(frame) = frame {
                let _ = self.transport.send_bulk(peer, frame).await;
            }
        };
        requests.for_each_concurrent(MAX_WINDOW, serve_request).await;
    }

    /// Answers a request for a chunk that this validator has not imported, but downloads for its group.
    async fn fetch_shared_chunk(&self, request: Request) -> Option<EncodedChunk> {
        let Query::Chunk { start, count } = request.query else { return None };
        let requester = self.requester.borrow().clone();
        let positions = start..Position(start.0.checked_add(count)?);
        let chunk = requester.fetch_chunk_for_group(positions).await?;
        let membership = Arc::clone(&self.membership.borrow());
        Some(chunk.sign_again(
            request.recent_head,
            membership.committee.get_ledger_id(),
            &membership.key,
        ))
    }

    /// Returns `None` if the request has timed out.
    pub(super) async fn answer_request(
        self: &Arc<Self>,
        request: Request,
        received_at: Instant,
        encode_frame: impl FnOnce(Response) -> Bytes + Send + 'static,
    ) -> Option<Bytes> {
        let permit = self.read_permits.acquire().await.ok()?;
        if received_at.elapsed() >= Duration::from_millis(request.timeout_ms.into()) {
            return None;
        }
        let responder = self.clone();
        let task = tokio::task::spawn_blocking(move || {
            encode_frame(responder.read_response(request).unwrap_or_else(|error| {
                tracing::debug!(?request.query, %error, "cannot serve a request");
                Response::Unavailable
            }))
        });
        let frame = task.await.ok()?;
        drop(permit);
        if matches!(request.query, Query::Chunk { .. }) {
            let get_rate_limit = || self.core.metrics.core.lock().catch_up_rate_limit;
            self.pacer.wait_for_turn(frame.len(), get_rate_limit).await;
        }
        Some(frame)
    }

    fn read_response(
        &self,
        Request { protocol_version, set_number, recent_head, query, .. }: Request,
    ) -> io::Result<Response> {
        match query {
            Query::Header { start_offset, byte_count } => {
                let min_set_number =
                    if protocol_version == PROTOCOL_VERSION { set_number } else { 0 };
                let (header, committee) = (
                    self.reader.export_range_to_seal(start_offset, byte_count, min_set_number)?,
                    self.reader.get_committee(),
                );
                let header = header.filter(|it| {
                    committee.get_set_at_height(it.get_last_header().height).get_number()
                        <= set_number
                });
                let (header, head) =
                    header.zip(self.reader.get_head()).ok_or(io::ErrorKind::UnexpectedEof)?;
                let (Range { start, end }, header) = (header.get_positions(), header.into_header());
                let chunk = (header.byte_count <= byte_count.min(CHUNK_BYTES) && start < end)
                    .then(|| self.read_chunk(start, end.0 - start.0, (set_number, recent_head)));
                Ok(Response::Header { header: Box::new(header), chunk: chunk.transpose()?, head })
            }
            Query::Height => Ok(Response::Height(self.reader.get_stream_end().1)),
            Query::Ancestors { start, count } => {
                let end = Height(start.0.saturating_add(count.min(MAX_ANCESTOR_COUNT)));
                self.reader.read_headers(start..end).map(Response::Ancestors)
            }
            Query::Chunk { start, count } => {
                self.read_chunk(start, count, (set_number, recent_head)).map(Response::Chunk)
            }
        }
    }

    fn read_chunk(
        &self,
        start: Position,
        count: u64,
        (set_number, recent_head): (u64, Digest),
    ) -> io::Result<EncodedChunk> {
        let content = ChunkContent::read(&self.reader, start, count, (set_number, recent_head))?;
        #[cfg(feature = "fault-injection")]
        let content = match self.faults.borrow().draw_catch_up_corruption() {
            true => content.falsify_entry(),
            false => content,
        };
        let membership = Arc::clone(&self.membership.borrow());
        Ok(content.sign(membership.committee.get_ledger_id(), &membership.key))
    }
}
