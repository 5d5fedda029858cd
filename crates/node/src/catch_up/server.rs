//! Serves range headers and chunks to peers, whatever the core's phase (D3).
//!
//! Each peer's requests are served one at a time, and only a few reads run at once. Reads have
//! normal priority: on a saturated machine a lower one would starve the recovering validators.

use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_ledger::LedgerReader;
use kiravale_network::{Channel, Transport};
use kiravale_types::ValidatorIndex;
use tokio::sync::{Semaphore, mpsc};

use super::sources::MAX_WINDOW;
use super::{CHUNK_BYTES, CatchUpContext, Query, RANGE_BYTES, Request, Response};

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
    read_permits: Semaphore,
    #[cfg(feature = "fault-injection")]
    faults: tokio::sync::watch::Receiver<crate::faults::FaultSettings>,
}

impl Server {
    pub fn spawn(context: &CatchUpContext) -> Self {
        let responder = Arc::new(Responder {
            transport: context.transport.clone(),
            reader: context.reader.clone(),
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
                let response = responder.read_response(request.query).unwrap_or_else(|error| {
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

    fn read_response(&self, query: Query) -> io::Result<Response> {
        match query {
            Query::Header { start_offset } => {
                let header = self.reader.export_range(start_offset, RANGE_BYTES)?;
                let header = Box::new(header.ok_or(io::ErrorKind::UnexpectedEof)?);
                let bytes = (header.byte_count <= CHUNK_BYTES)
                    .then(|| self.read_chunk(header.start_offset, header.byte_count));
                Ok(Response::Header { header, bytes: bytes.transpose()? })
            }
            Query::Chunk { offset, byte_count } => {
                self.read_chunk(offset, byte_count).map(Response::Chunk)
            }
        }
    }

    fn read_chunk(&self, offset: u64, byte_count: u64) -> io::Result<Bytes> {
        if !(1..=CHUNK_BYTES).contains(&byte_count) {
            return Err(io::ErrorKind::InvalidInput.into());
        }
        if offset.saturating_add(byte_count) > self.reader.get_byte_count() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let chunk = self.reader.read_chunk(offset, byte_count)?;
        #[cfg(feature = "fault-injection")]
        if self.faults.borrow().draw_catch_up_corruption() {
            return Ok(crate::faults::flip_random_bit(chunk));
        }
        Ok(chunk)
    }
}
