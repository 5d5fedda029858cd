//! Serves ranges to peers, whatever the core's phase (D3).
//!
//! Each peer's requests are served one at a time, one chunk in memory each, and the disk is read by
//! a few low-priority threads.

use std::io;
use std::sync::Arc;

use anyhow::Result;
use kiravale_ledger::LedgerReader;
use kiravale_network::{Channel, Transport};
use kiravale_types::ValidatorIndex;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::mpsc;

use super::{CatchUpContext, RANGE_BYTES, RangeRequest, Response};
use crate::driver::lower_thread_priority;

pub(super) const CHUNK_BYTES: u64 = 1 << 20;
/// A peer's further requests get [`Response::Unavailable`].
const MAX_QUEUED_REQUEST_COUNT: usize = 8;
const READ_THREAD_COUNT: usize = 2;

pub(super) struct Server {
    transport: Transport,
    /// By validator index.
    request_queues: Vec<mpsc::Sender<RangeRequest>>,
}

struct RangeSender {
    transport: Transport,
    reader: LedgerReader,
    /// Only its pool of blocking threads is used. It is `None` only during the drop.
    read_runtime: Option<Runtime>,
    #[cfg(feature = "fault-injection")]
    faults: tokio::sync::watch::Receiver<crate::faults::FaultSettings>,
}

impl Server {
    pub fn spawn(context: &CatchUpContext) -> io::Result<Self> {
        let read_runtime = Builder::new_current_thread()
            .max_blocking_threads(READ_THREAD_COUNT)
            .thread_name("catch-up-read")
            .on_thread_start(lower_thread_priority)
            .build()?;
        let range_sender = Arc::new(RangeSender {
            transport: context.transport.clone(),
            reader: context.reader.clone(),
            read_runtime: Some(read_runtime),
            #[cfg(feature = "fault-injection")]
            faults: context.faults.clone(),
        });
        let request_queues = context.committee.iter_validators().map(|peer| {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_REQUEST_COUNT);
            tokio::spawn(range_sender.clone().serve_peer(peer, receiver));
            sender
        });
        Ok(Self { transport: context.transport.clone(), request_queues: request_queues.collect() })
    }

    pub fn queue_request(&self, peer: ValidatorIndex, request: RangeRequest) {
        if self.request_queues[peer.as_usize()].try_send(request).is_err() {
            let frame = Response::Unavailable.encode_frame(request.request_id);
            self.transport.send(peer, Channel::Bulk, frame);
        }
    }
}

impl RangeSender {
    async fn serve_peer(
        self: Arc<Self>,
        peer: ValidatorIndex,
        mut requests: mpsc::Receiver<RangeRequest>,
    ) {
        while let Some(request) = requests.recv().await {
            if let Err(error) = self.send_range(peer, request).await {
                tracing::debug!(%peer, request.start_offset, %error, "cannot serve a range");
                let frame = Response::Unavailable.encode_frame(request.request_id);
                let _ = self.transport.send_bulk(peer, frame).await;
            }
        }
    }

    async fn send_range(&self, peer: ValidatorIndex, request: RangeRequest) -> Result<()> {
        let RangeRequest { request_id, start_offset } = request;
        anyhow::ensure!(start_offset < self.reader.get_byte_count(), "the ledger is shorter");
        let header = self.read_ledger(move |reader| reader.export_range(start_offset, RANGE_BYTES));
        let header = header.await?.ok_or(io::Error::from(io::ErrorKind::UnexpectedEof))?;
        let (first_offset, end_offset) =
            (header.start_offset, header.start_offset + header.byte_count);
        self.transport
            .send_bulk(peer, Response::Header(header.into()).encode_frame(request_id))
            .await?;
        #[cfg(feature = "fault-injection")]
        let is_corrupted = self.faults.borrow().draw_catch_up_corruption();
        for offset in (first_offset..end_offset).step_by(CHUNK_BYTES as usize) {
            let frame = self.read_ledger(move |reader| {
                let chunk = reader.read_chunk(offset, CHUNK_BYTES.min(end_offset - offset))?;
                #[cfg(feature = "fault-injection")]
                let chunk =
                    if is_corrupted { crate::faults::flip_random_bit(chunk) } else { chunk };
                Ok(Response::Chunk(chunk).encode_frame(request_id))
            });
            self.transport.send_bulk(peer, frame.await?).await?;
        }
        Ok(())
    }

    async fn read_ledger<T: Send + 'static>(
        &self,
        read: impl FnOnce(&LedgerReader) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let runtime = self.read_runtime.as_ref().expect("the runtime is present until the drop");
        let reader = self.reader.clone();
        runtime.spawn_blocking(move || read(&reader)).await?
    }
}

impl Drop for RangeSender {
    /// A runtime's own drop blocks, which tokio forbids in a task.
    fn drop(&mut self) {
        if let Some(runtime) = self.read_runtime.take() {
            runtime.shutdown_background();
        }
    }
}
