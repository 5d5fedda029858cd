//! Lets validators that download the same blocks take each chunk from a voter only once.
//!
//! They cut ranges at the same positions, and assign each chunk to one of them. That one fetches it when
//! the first of them asks, verifies it, and keeps it until its own import. Any of them may be faulty, so
//! a chunk that is overdue or repeatedly refused comes from the ordinary sources.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;

use kiravale_flow::download::CHUNK_HEDGE_FACTOR;
use kiravale_types::{Digest, Position, ValidatorIndex};
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use super::CHUNK_BYTES;
use super::chunk::Chunk;
use super::hedging::wait_until_overdue;
use super::requests::Requester;

/// Peers may ask for the chunks of this many nominal ranges after the ledger's end.
const MAX_PREFETCHED_RANGE_COUNT: u64 = 8;

/// A member whose download has ended refuses its chunks. All others would then take those from voters,
/// so they first ask the members that rank next.
const MAX_ASKED_MEMBER_COUNT: usize = 3;

/// Returns the current sources of a range.
pub(super) type SourceLister = Arc<dyn Fn() -> Vec<ValidatorIndex> + Send + Sync>;

/// The verified chunks that this validator has fetched for the group, or `None` between downloads.
#[derive(Default)]
pub(super) struct SharedChunks(Mutex<Option<Cache>>);

struct Cache {
    /// The entry count of each chunk of the latest range.
    chunk_length: u64,
    get_sources: SourceLister,
    chunks: HashMap<Range<Position>, Arc<OnceCell<Chunk>>>,
}

/// Returns the entry count of a shared chunk, which starts at a multiple of it. It is a power of two, so
/// that ranges with other bounds mostly give the same.
pub(super) fn compute_chunk_length(entry_count: u64, byte_count: u64) -> u64 {
    1 << (entry_count * CHUNK_BYTES / byte_count).max(1).ilog2()
}

impl SharedChunks {
    pub fn start_range(&self, chunk_length: u64, get_sources: SourceLister) {
        let mut cache = self.0.lock();
        let previous = cache.take().filter(|it| it.chunk_length == chunk_length);
        let chunks = previous.map(|it| it.chunks).unwrap_or_default();
        *cache = Some(Cache { chunk_length, get_sources, chunks });
    }

    pub fn clear_cache(&self) {
        *self.0.lock() = None;
    }

    fn contains_chunk(&self, positions: &Range<Position>) -> bool {
        self.0.lock().as_ref().is_some_and(|cache| cache.chunks.contains_key(positions))
    }
}

impl Requester {
    /// Downloads a prefix of the shared chunk at `positions` from the member of `group` to which it is
    /// assigned. `fetch_directly` replaces that request once it has failed or is overdue, and must not wait
    /// for the window behind the chunks of later ranges.
    pub async fn fetch_shared_chunk<E>(
        self: &Arc<Self>,
        group: &[ValidatorIndex],
        positions: Range<Position>,
        fetch_directly: impl Future<Output = Result<Chunk, E>>,
    ) -> Result<Chunk, E> {
        drop(self.wait_for_window().await);
        // With rendezvous hashing, groups that differ in one member agree on the chunks of the others.
        let get_rank = |member: &ValidatorIndex| {
            Digest::hash_value("kiravale/chunk/v1", &(positions.start, member))
        };
        let mut members = group.to_vec();
        members.sort_by_cached_key(|member| Reverse(get_rank(member)));
        let peers = self.list_connected_peers();
        for peer in members.into_iter().take(MAX_ASKED_MEMBER_COUNT) {
            if Some(peer) == self.own_index || self.shared_chunks.contains_chunk(&positions) {
                match self.fetch_chunk_for_group(positions).await {
                    Some(chunk) => return Ok(chunk),
                    None => break,
                }
            }
            if self.lock_selector().is_late(peer, &peers) {
                continue;
            }
            let mut request = pin!(self.request_shared_chunk(peer, positions.clone()));
            tokio::select! {
                chunk = &mut request => if let Some(chunk) = chunk {
                    return Ok(chunk);
                },
                () = wait_until_overdue(self, &peers, CHUNK_HEDGE_FACTOR) => return tokio::select! {
                    Some(chunk) = request => Ok(chunk),
                    result = fetch_directly => result,
                },
            }
        }
        fetch_directly.await
    }

    /// Returns a verified prefix of `positions`, if those are a shared chunk that this validator needs
    /// soon itself. It does not wait for the window, which requests to the waiting peers may fill.
    pub async fn fetch_chunk_for_group(
        self: &Arc<Self>,
        positions: Range<Position>,
    ) -> Option<Chunk> {
        let (cell, get_sources) = self.find_cache_entry(&positions)?;
        let fetch_chunk = async || {
            let chunk = self.fetch_chunk(None, &*get_sources, positions, CHUNK_BYTES).await;
            self.retain_certified(Vec::from_iter(chunk)).await.or(Err(()))?.pop().ok_or(())
        };
        cell.get_or_try_init(fetch_chunk).await.ok().cloned()
    }

    fn find_cache_entry(
        &self,
        positions: &Range<Position>,
    ) -> Option<(Arc<OnceCell<Chunk>>, SourceLister)> {
        let entry_count = self.reader.get_head().map_or(0, |head| head.header.entry_count);
        let known_count = self.get_highest_head()?.header.entry_count;
        let max_chunk_count =
            MAX_PREFETCHED_RANGE_COUNT * self.lock_selector().get_range_bytes() / CHUNK_BYTES;
        let mut cache = self.shared_chunks.0.lock();
        let Cache { chunk_length, get_sources, chunks } = cache.as_mut()?;
        chunks.retain(|cached, _| cached.end.0 > entry_count);
        let (start, end) = (positions.start.0, positions.end.0);
        let max_end = known_count.min(entry_count + max_chunk_count * *chunk_length);
        let is_needed = start.is_multiple_of(*chunk_length)
            && end.checked_sub(start) == Some(*chunk_length)
            && (entry_count + 1..=max_end).contains(&end);
        is_needed
            .then(|| (chunks.entry(positions.clone()).or_default().clone(), get_sources.clone()))
    }
}
