//! The shards of the chunks that this thread sent last. The sessions of one broadcast send the same
//! chunks one after another, so they share one copy and one computation of the parity.

use std::cell::RefCell;
use std::collections::VecDeque;

use bytes::Bytes;

use super::parity::Layout;

/// Covers the chunks of one write to a link.
const CACHED_CHUNK_COUNT: usize = 16;

struct CachedChunk {
    parts: Vec<Bytes>,
    layout: Layout,
    parity_count: usize,
    shards: Bytes,
}

/// Returns the data and parity shards of the concatenation of `parts`.
pub(super) fn get_shards(parts: &[Bytes], layout: Layout, parity_count: usize) -> Bytes {
    thread_local! {
        static CHUNKS: RefCell<VecDeque<CachedChunk>> = RefCell::default();
    }
    if layout.data_count == 1 {
        return layout.compute_shards(parts, parity_count);
    }
    CHUNKS.with_borrow_mut(|chunks| {
        // The cache keeps its parts alive, so equal addresses imply equal bytes.
        let is_same = |(old, new): (&Bytes, &Bytes)| std::ptr::eq(&old[..], &new[..]) || old == new;
        let is_match = |chunk: &&CachedChunk| {
            (chunk.layout, chunk.parity_count, chunk.parts.len())
                == (layout, parity_count, parts.len())
                && chunk.parts.iter().zip(parts).all(is_same)
        };
        if let Some(chunk) = chunks.iter().find(is_match) {
            return chunk.shards.clone();
        }
        let shards = layout.compute_shards(parts, parity_count);
        chunks.truncate(CACHED_CHUNK_COUNT - 1);
        chunks.push_front(CachedChunk {
            parts: parts.to_vec(),
            layout,
            parity_count,
            shards: shards.clone(),
        });
        shards
    })
}
