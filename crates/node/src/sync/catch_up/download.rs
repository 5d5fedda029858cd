//! Downloads the entries of one range from several peers, verifies them, and identifies faulty sources.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::{StreamExt, TryStreamExt, stream};
use kiravale_flow::download::MAX_WINDOW;
use kiravale_ledger::{Corruption, VerifiedHeader, VerifiedRange};
use kiravale_types::{Position, ValidatorIndex};
use tokio::time::sleep;

use super::ancestry::prove_tail;
use super::chunk::Chunk;
use super::requests::{RangeOffer, Requester, WindowGuard};
use super::sharing::{SourceLister, compute_chunk_length};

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
    get_sources: SourceLister,
    /// The validators that share chunks, with this one.
    group: Vec<ValidatorIndex>,
    /// The entry count of a shared chunk, or `None` if `group` has no peer.
    shared_length: Option<u64>,
    chunk_bytes: u64,
    /// A range that fails repeatedly is no progress, and must not pause the core's fetches.
    is_first_attempt: bool,
}

/// Downloads the range of `offer` from the sources that `get_sources` returns at each request, and
/// shares its chunks among `group`.
///
/// Each entry is hashed once, against the range's headers. Only if that fails is each chunk judged
/// by its receipt, which identifies the faulty sources, and their chunks are fetched from other sources.
pub(super) async fn download_range(
    requester: Arc<Requester>,
    offer: RangeOffer,
    get_sources: impl Fn() -> Vec<ValidatorIndex> + Send + Sync + 'static,
    group: Vec<ValidatorIndex>,
) -> Result<VerifiedRange, DownloadError> {
    if offer.header.has_tail() {
        prove_tail(&requester, &offer.header).await?;
    }
    let chunk_bytes = requester.lock_selector().get_chunk_bytes();
    let is_first_attempt = requester.record_download(offer.header.get_positions().end);
    let (positions, byte_count) =
        (offer.header.get_positions(), offer.header.get_header().byte_count);
    let shared_length = (group.len() > 1)
        .then(|| compute_chunk_length(positions.end.0 - positions.start.0, byte_count));
    let get_sources: SourceLister = Arc::new(get_sources);
    if let Some(chunk_length) = shared_length {
        requester.shared_chunks.start_range(chunk_length, get_sources.clone());
    }
    let download = Download {
        requester,
        header: offer.header,
        get_sources,
        group,
        shared_length,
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
        let certified_chunks = download.requester.retain_certified(returned_chunks).await?;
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
            let (origin, length) = match self.shared_length {
                Some(length) => (start.0 / length * length, length),
                None => (start.0, chunk_length),
            };
            let bounds = (origin..end.0).step_by(length as usize);
            bounds.map(move |bound| start.max(Position(bound))..end.min(Position(bound + length)))
        });
        let spans: Vec<_> = spans.filter(|span| !span.is_empty()).collect();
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
            let chunk = if self.shared_length == Some(positions.end.0 - positions.start.0) {
                let fetch_directly = self.fetch_chunk_with_retries(None, positions.clone());
                self.requester
                    .fetch_shared_chunk(&self.group, positions.clone(), fetch_directly)
                    .await?
            } else {
                let guard = self.requester.wait_for_window().await;
                self.fetch_chunk_with_retries(Some(guard), positions.clone()).await?
            };
            let is_last = chunk.get_end() == positions.end;
            chunks.extend(if is_last {
                vec![chunk]
            } else {
                self.requester.retain_certified(vec![chunk]).await?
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
        guard: Option<WindowGuard<'_>>,
        positions: Range<Position>,
    ) -> Result<Chunk, DownloadError> {
        let Self { requester, chunk_bytes, .. } = self;
        let mut chunk =
            requester.fetch_chunk(guard, &*self.get_sources, positions.clone(), *chunk_bytes).await;
        let deadline = Instant::now() + RETRY_PERIOD;
        while chunk.is_none() && Instant::now() < deadline {
            sleep(RETRY_DELAY).await;
            let get_peers = || self.requester.list_connected_peers();
            let guard = Some(requester.wait_for_window().await);
            chunk = requester.fetch_chunk(guard, get_peers, positions.clone(), *chunk_bytes).await;
        }
        chunk.ok_or(DownloadError::Unavailable)
    }
}
