//! Downloads one range in chunks from several peers, verifies it, and identifies lying sources.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use kiravale_ledger::{Corruption, RangeHeader, VerifiedRange};
use kiravale_types::{Committee, ValidatorIndex, ValidatorSet};

use super::CHUNK_BYTES;
use super::requests::{RangeOffer, Requester};
use super::sources::MAX_WINDOW;

/// Exceeds the window, so that one late chunk does not stop the others.
const REORDER_BUFFER_CHUNK_COUNT: usize = 2 * MAX_WINDOW;

pub(super) struct DownloadedRange {
    pub range: VerifiedRange,
    /// The sources whose chunks differ from `range`. They lied if `range` is at its stated offset.
    pub conflicting_sources: ValidatorSet,
}

/// A failure of the source of the range header.
#[derive(Debug, thiserror::Error)]
pub(super) enum DownloadError {
    #[error("no source sent a chunk of the range within the timeout")]
    Unavailable,
    #[error("the source did not send the whole range within the repair timeout")]
    RepairTimeout,
    #[error("the blocks are not those at the stated offset")]
    WrongOffset,
    #[error("a chunk differs from the certified blocks")]
    WrongChunk,
    #[error(transparent)]
    Corrupt(#[from] Corruption),
}

/// Downloads the range of `offer` from `sources`.
///
/// A verification failure does not show which source lied. So the range is then repaired: it is
/// downloaded from `offer.source` alone, which either fails or exposes the wrong chunks.
pub(super) async fn download_range(
    requester: Arc<Requester>,
    committee: Arc<Committee>,
    offer: RangeOffer,
    sources: Vec<ValidatorIndex>,
) -> Result<DownloadedRange, DownloadError> {
    let RangeOffer { source, header, bytes } = offer;
    let (bytes, chunk_sources) = match bytes {
        Some(bytes) => (bytes, vec![source]),
        None => fetch_chunks(&requester, &header, &sources).await?,
    };
    let result = verify_range(&committee, &header, &bytes).await;
    if result.is_ok() || chunk_sources.iter().all(|&other| other == source) {
        let conflicting_sources = ValidatorSet::default();
        return result.map(|range| DownloadedRange { range, conflicting_sources });
    }

    let timeout = requester.lock_selector().get_repair_timeout();
    let result = tokio::time::timeout(timeout, fetch_chunks(&requester, &header, &[source])).await;
    requester.lock_selector().record_repair(result.is_err());
    let (repaired_bytes, _) = result.or(Err(DownloadError::RepairTimeout))??;
    let range = verify_range(&committee, &header, &repaired_bytes).await?;
    let pairs = bytes.chunks(CHUNK_BYTES as usize).zip(repaired_bytes.chunks(CHUNK_BYTES as usize));
    let conflicts = pairs.zip(chunk_sources).filter(|((first, second), _)| first != second);
    let conflicting_sources = conflicts.map(|(_, source)| source).collect();
    Ok(DownloadedRange { range, conflicting_sources })
}

/// Returns the bytes of the range, and the source of each chunk.
async fn fetch_chunks(
    requester: &Requester,
    header: &RangeHeader,
    sources: &[ValidatorIndex],
) -> Result<(Bytes, Vec<ValidatorIndex>), DownloadError> {
    let end_offset = header.start_offset + header.byte_count;
    let mut chunks = stream::iter((header.start_offset..end_offset).step_by(CHUNK_BYTES as usize))
        .map(|offset| requester.fetch_chunk(sources, offset, CHUNK_BYTES.min(end_offset - offset)))
        .buffered(REORDER_BUFFER_CHUNK_COUNT);
    let mut bytes = Vec::with_capacity(header.byte_count as usize);
    let mut chunk_sources = Vec::new();
    while let Some(chunk) = chunks.next().await {
        let (source, chunk) = chunk.ok_or(DownloadError::Unavailable)?;
        bytes.extend_from_slice(&chunk);
        chunk_sources.push(source);
    }
    Ok((bytes.into(), chunk_sources))
}

async fn verify_range(
    committee: &Arc<Committee>,
    header: &RangeHeader,
    bytes: &Bytes,
) -> Result<VerifiedRange, DownloadError> {
    let (committee, header, bytes) = (committee.clone(), header.clone(), bytes.clone());
    let task =
        tokio::task::spawn_blocking(move || VerifiedRange::verify(&committee, header, bytes));
    Ok(task.await.or(Err(DownloadError::Unavailable))??)
}
