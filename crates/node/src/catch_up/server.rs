//! Serves range headers and chunks to peers, whatever the core's phase (D3).
//!
//! Each peer's requests are served one at a time, and only a few reads run at once. Reads have
//! normal priority: on a saturated machine a lower one would starve the recovering validators.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_ledger::LedgerReader;
use kiravale_network::{Channel, Transport};
use kiravale_types::{Digest, Position, SecretKey, ValidatorIndex};
use tokio::sync::{Semaphore, mpsc};

use super::chunk::{ChunkContent, EncodedChunk};
use super::sources::MAX_WINDOW;
use super::{CHUNK_BYTES, CatchUpContext, Query, Request, Response};

/// A peer's further requests get [`Response::Unavailable`].
const MAX_QUEUED_REQUEST_COUNT: usize = 2 * MAX_WINDOW;
const MAX_CONCURRENT_READ_COUNT: usize = 2;

pub(super) struct Server {
    transport: Transport,
    /// By validator index, each request with its time of arrival.
    request_queues: Vec<mpsc::Sender<(Request, Instant)>>,
}

struct Responder {
    transport: Transport,
    reader: LedgerReader,
    ledger_id: Digest,
    key: SecretKey,
    read_permits: Semaphore,
    #[cfg(feature = "fault-injection")]
    faults: tokio::sync::watch::Receiver<crate::faults::FaultSettings>,
}

impl Server {
    pub fn spawn(context: &CatchUpContext) -> Self {
        let responder = Arc::new(Responder {
            transport: context.transport.clone(),
            reader: context.reader.clone(),
            ledger_id: *context.committee.get_ledger_id(),
            key: context.key.clone(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            #[cfg(feature = "fault-injection")]
            faults: context.faults.clone(),
        });
        let request_queues = context.committee.iter_validators().map(|peer| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
            tokio::spawn(responder.clone().serve_peer(peer, receiver));
            sender
        });
        Self { transport: context.transport.clone(), request_queues: request_queues.collect() }
    }

    pub fn queue_request(&self, peer: ValidatorIndex, request: Request) {
        if self.request_queues[peer.as_usize()].try_send((request, Instant::now())).is_err() {
            let frame = Response::Unavailable.encode_frame(request.request_id);
            self.transport.send(peer, Channel::Bulk, frame);
        }
    }
}

impl Responder {
    async fn serve_peer(
        self: Arc<Self>,
        peer: ValidatorIndex,
        mut requests: mpsc::Receiver<(Request, Instant)>,
    ) {
        while let Some((request, received_at)) = requests.recv().await {
            let Ok(permit) = self.read_permits.acquire().await else { return };
            if received_at.elapsed() >= Duration::from_millis(request.timeout_ms.into()) {
                continue;
            }
            let responder = self.clone();
            let task = tokio::task::spawn_blocking(move || {
                let response = responder.read_response(request).unwrap_or_else(|error| {
                    tracing::debug!(%peer, ?request.query, %error, "cannot serve a request");
                    Response::Unavailable
                });
                response.encode_frame(request.request_id)
            });
            let frame = task.await;
            drop(permit);
            if let Ok(frame) = frame {
                let _ = self.transport.send_bulk(peer, frame).await;
            }
        }
    }

    fn read_response(&self, Request { recent_head, query, .. }: Request) -> io::Result<Response> {
        match query {
            Query::Header { start_offset, byte_count } => {
                let header = self.reader.export_range(start_offset, byte_count)?;
                let (header, head) =
                    header.zip(self.reader.get_head()).ok_or(io::ErrorKind::UnexpectedEof)?;
                let (Range { start, end }, header) = (header.get_positions(), header.into_header());
                let chunk = (header.byte_count <= byte_count.min(CHUNK_BYTES) && start < end)
                    .then(|| self.read_chunk(start, end.0 - start.0, recent_head));
                Ok(Response::Header { header: Box::new(header), chunk: chunk.transpose()?, head })
            }
            Query::Chunk { start, count } => {
                self.read_chunk(start, count, recent_head).map(Response::Chunk)
            }
        }
    }

    fn read_chunk(
        &self,
        start: Position,
        count: u64,
        recent_head: Digest,
    ) -> io::Result<EncodedChunk> {
        let content = ChunkContent::read(&self.reader, start, count, recent_head)?;
        #[cfg(feature = "fault-injection")]
        let content = match self.faults.borrow().draw_catch_up_corruption() {
            true => content.falsify_entry(),
            false => content,
        };
        Ok(content.sign(&self.ledger_id, &self.key))
    }
}
