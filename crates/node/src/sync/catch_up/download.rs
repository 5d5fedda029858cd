//! Downloads the entries of one range from several peers, verifies them, and identifies faulty sources.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use kiravale_ledger::{Corruption, VerifiedHeader, VerifiedRange};
use kiravale_types::{Position, ValidatorIndex};
use tokio::time::sleep;

use super::ancestry::prove_tail;
use super::chunk::{Chunk, ChunkVerdict};
use super::requests::{RangeOffer, Requester};
use super::sources::MAX_WINDOW;

/// Exceeds the window, so that one late chunk does not stop the others.
const REORDER_BUFFER_CHUNK_COUNT: usize = 2 * MAX_WINDOW;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// How long a chunk is retried after every source has failed.
const RETRY_PERIOD: Duration = Duration::from_secs(3);

/// A failure of the source of the range header.
#[derive(Debug, thiserror::Error)]
pub(super) enum DownloadError {
    #[error("no source sent a chunk of the range")]
    Unavailable,
    #[error("the blocks are not those at the stated offset")]
    WrongOffset,
    #[error("the entries exceed the stated length")]
    WrongLength,
    #[error("the last block is no ancestor of the next certificate")]
    WrongTail,
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

struct Download {
    requester: Arc<Requester>,
    header: Arc<VerifiedHeader>,
    /// Sources can hang during the download, and each would then cost every chunk a timeout.
    get_sources: Box<dyn Fn() -> Vec<ValidatorIndex> + Send + Sync>,
    chunk_bytes: u64,
    /// A range that fails repeatedly is no progress, and must not pause the core's fetches.
    is_first_attempt: bool,
}

/// Downloads the range of `offer` from the sources that `get_sources` returns at each request.
///
/// Each entry is hashed once, against the range's headers. Only if that fails is each chunk judged
/// by its receipt, which identifies the faulty sources, and their chunks are fetched from other sources.
pub(super) async fn download_range(
    requester: Arc<Requester>,
    offer: RangeOffer,
    get_sources: impl Fn() -> Vec<ValidatorIndex> + Send + Sync + 'static,
) -> Result<VerifiedRange, DownloadError> {
    if offer.header.has_tail() {
        prove_tail(&requester, &offer.header).await?;
    }
    let chunk_bytes = requester.lock_selector().get_chunk_bytes();
    let is_first_attempt = requester.record_download(offer.header.get_positions().end);
    let download = Download {
        requester,
        header: offer.header,
        get_sources: Box::new(get_sources),
        chunk_bytes,
        is_first_attempt,
    };
    let mut chunks = download.fetch_missing_chunks(offer.chunk.into_iter().collect()).await?;
    loop {
        let header = download.header.clone();
        let (result, returned_chunks) = run_blocking(move || {
            let requests = chunks.iter().flat_map(|chunk| chunk.requests.iter().cloned());
            (header.attach_entries(requests), chunks)
        })
        .await?;
        let Err(corruption) = result else { return Ok(result?) };
        let chunk_count = returned_chunks.len();
        let certified_chunks = download.retain_certified(returned_chunks).await?;
        if certified_chunks.len() == chunk_count {
            return Err(corruption.into());
        }
        chunks = download.fetch_missing_chunks(certified_chunks).await?;
    }
}

/// Runs `work`, which hashes or verifies signatures, off the runtime's thread.
pub(super) async fn run_blocking<T: Send + 'static>(
    work: impl FnOnce() -> T + Send + 'static,
) -> Result<T, DownloadError> {
    tokio::task::spawn_blocking(work).await.or(Err(DownloadError::Unavailable))
}

impl Download {
    /// Returns `chunks`, which are in order, with every gap between them filled.
    async fn fetch_missing_chunks(
        &self,
        mut chunks: Vec<Chunk>,
    ) -> Result<Vec<Chunk>, DownloadError> {
        let Range { start, end } = self.header.get_positions();
        let byte_count = self.header.get_header().byte_count;
        let chunk_length = ((end.0 - start.0) * self.chunk_bytes / byte_count).max(1);
        let gap_starts = std::iter::once(start).chain(chunks.iter().map(Chunk::get_end));
        let gap_ends = chunks.iter().map(|chunk| chunk.start).chain([end]);
        let spans = gap_starts.zip(gap_ends).flat_map(|(start, end)| {
            let starts = (start.0..end.0).step_by(chunk_length as usize);
            starts.map(move |start| Position(start)..end.min(Position(start + chunk_length)))
        });
        let spans: Vec<_> = spans.collect();
        let mut fetches = stream::iter(spans)
            .map(|positions| self.fetch_span(positions))
            .buffer_unordered(REORDER_BUFFER_CHUNK_COUNT);
        // A span's last chunk is not judged, so a faulty source can inflate it to the limit of a chunk.
        let mut judged_bytes = 0;
        while let Some(span) = fetches.try_next().await? {
            judged_bytes += span.iter().rev().skip(1).map(|chunk| chunk.byte_count).sum::<u64>();
            if judged_bytes > byte_count {
                return Err(DownloadError::WrongLength);
            }
            chunks.extend(span);
            if self.is_first_attempt {
                self.requester.report_progress();
            }
        }
        chunks.sort_by_key(|chunk| chunk.start);
        Ok(chunks)
    }

    /// Fetches `positions`: in one chunk, unless their entries are much larger than the mean.
    async fn fetch_span(
        &self,
        mut positions: Range<Position>,
    ) -> Result<Vec<Chunk>, DownloadError> {
        let mut chunks: Vec<Chunk> = Vec::new();
        while !positions.is_empty() {
            let chunk = self.fetch_chunk_with_retries(positions.clone()).await?;
            let is_last = chunk.get_end() == positions.end;
            chunks.extend(if is_last {
                vec![chunk]
            } else {
                self.retain_certified(vec![chunk]).await?
            });
            positions.start = chunks.last().map_or(positions.start, Chunk::get_end);
            let byte_count: u64 = chunks.iter().map(|chunk| chunk.byte_count).sum();
            if !is_last && byte_count > self.header.get_header().byte_count {
                return Err(DownloadError::WrongLength);
            }
        }
        Ok(chunks)
    }

    /// A failure discards the range's other chunks, so a short outage of all sources must not cause one.
    async fn fetch_chunk_with_retries(
        &self,
        positions: Range<Position>,
    ) -> Result<Chunk, DownloadError> {
        let mut chunk = self
            .requester
            .fetch_chunk(&self.get_sources, positions.clone(), self.chunk_bytes)
            .await;
        let deadline = Instant::now() + RETRY_PERIOD;
        while chunk.is_none() && Instant::now() < deadline {
            sleep(RETRY_DELAY).await;
            let get_peers = || self.requester.list_connected_peers();
            chunk =
                self.requester.fetch_chunk(get_peers, positions.clone(), self.chunk_bytes).await;
        }
        chunk.ok_or(DownloadError::Unavailable)
    }

    /// Drops the chunks that are not certified history, and their sources.
    async fn retain_certified(&self, chunks: Vec<Chunk>) -> Result<Vec<Chunk>, DownloadError> {
        let requester = self.requester.clone();
        let is_certified = move |chunk: &Chunk| match chunk.judge_source(&requester.committee) {
            ChunkVerdict::Certified => true,
            ChunkVerdict::Wrong(evidence) => {
                requester.report_faulty_source(chunk.source, chunk.start, evidence);
                false
            }
        };
        run_blocking(move || chunks.into_iter().filter(is_certified).collect()).await
    }
}
