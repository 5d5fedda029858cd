//! Downloads and verifies one range from one peer.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_ledger::{Corruption, VerifiedRange};
use kiravale_network::Transport;
use kiravale_types::encoding::encode;
use kiravale_types::{Committee, ValidatorIndex};
use parking_lot::Mutex;
use tokio::sync::mpsc;

use super::{BulkMessage, RangeRequest, Response};

/// Responses that a download buffers before its connection waits.
const RESPONSE_QUEUE_LENGTH: usize = 4;

pub(super) struct Downloader {
    transport: Transport,
    committee: Arc<Committee>,
    /// The downloads in progress, by peer and request id.
    receivers: Mutex<HashMap<(ValidatorIndex, u64), mpsc::Sender<Response>>>,
}

pub(super) struct DownloadedRange {
    pub range: VerifiedRange,
    /// Where the peer claims that the range ends. Only an import confirms it.
    pub end_offset: u64,
    /// The time from the request to the end of verification.
    pub duration: Duration,
}

#[derive(Debug, thiserror::Error)]
pub(super) enum DownloadError {
    #[error("the peer is disconnected or does not have the range")]
    Unavailable,
    #[error("the range has {0} bytes, which exceeds the limit of this download")]
    Oversized(u64),
    #[error("the download timed out")]
    Timeout,
    #[error("{0}")]
    Protocol(&'static str),
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

/// Removes a download from [`Downloader::receivers`] when it ends or is cancelled.
struct Registration<'a>(&'a Downloader, (ValidatorIndex, u64));

impl Downloader {
    pub fn new(transport: Transport, committee: Arc<Committee>) -> Self {
        Self { transport, committee, receivers: Mutex::default() }
    }

    /// Downloads a range of at most `max_bytes` that contains byte `start_offset`.
    pub async fn download_range(
        self: Arc<Self>,
        peer: ValidatorIndex,
        start_offset: u64,
        max_bytes: u64,
    ) -> Result<DownloadedRange, DownloadError> {
        let started_at = Instant::now();
        // A random id cannot match a late response to a request from before a restart.
        let request_id = rand::random();
        let (sender, mut responses) = mpsc::channel(RESPONSE_QUEUE_LENGTH);
        self.receivers.lock().insert((peer, request_id), sender);
        let registration = Registration(&self, (peer, request_id));
        let frame = encode(&BulkMessage::Request(RangeRequest { request_id, start_offset }));
        self.transport.send_bulk(peer, frame.into()).await.or(Err(DownloadError::Unavailable))?;
        let header = match responses.recv().await {
            Some(Response::Header(header)) => *header,
            Some(Response::Chunk(_)) => {
                Err(DownloadError::Protocol("a chunk precedes the header"))?
            }
            Some(Response::Unavailable) | None => Err(DownloadError::Unavailable)?,
        };
        let end_offset = header.start_offset.saturating_add(header.byte_count);
        if !(header.start_offset..end_offset).contains(&start_offset) {
            return Err(DownloadError::Protocol("the range does not contain the requested offset"));
        }
        if header.byte_count > max_bytes {
            return Err(DownloadError::Oversized(header.byte_count));
        }
        let bytes = receive_chunks(responses, header.byte_count as usize).await?;
        drop(registration);
        let verify = move || VerifiedRange::verify(&self.committee, header, bytes.into());
        let range = tokio::task::spawn_blocking(verify).await;
        let range = range.or(Err(DownloadError::Unavailable))??;
        Ok(DownloadedRange { range, end_offset, duration: started_at.elapsed() })
    }

    /// Passes `response` to its download, and drops it if there is none.
    pub async fn deliver_response(
        &self,
        peer: ValidatorIndex,
        request_id: u64,
        response: Response,
    ) {
        let sender = self.receivers.lock().get(&(peer, request_id)).cloned();
        if let Some(sender) = sender {
            let _ = sender.send(response).await;
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.receivers.lock().remove(&self.1);
    }
}

async fn receive_chunks(
    mut responses: mpsc::Receiver<Response>,
    byte_count: usize,
) -> Result<Vec<u8>, DownloadError> {
    // Beyond the usual size, memory grows with the bytes received and not with the peer's claim.
    let mut bytes = Vec::with_capacity(byte_count.min(4 * super::RANGE_BYTES as usize));
    while bytes.len() < byte_count {
        match responses.recv().await {
            Some(Response::Chunk(chunk)) if chunk.len() <= byte_count - bytes.len() => {
                bytes.extend_from_slice(&chunk);
            }
            Some(Response::Unavailable) | None => return Err(DownloadError::Unavailable),
            Some(_) => return Err(DownloadError::Protocol("the chunks do not match the header")),
        }
    }
    Ok(bytes)
}
