//! The newest blocks, which are served from memory and evicted by their stored length.

use std::sync::Arc;

use bytes::Bytes;
use kiravale_types::Request;

use crate::LedgerBlock;

/// The entries of a shorter block may be a small part of the buffers in which they arrived.
const MIN_SHARED_BYTES: usize = 128 << 10;
/// Most large blocks skip a few retries, which are not worth a copy of the entries.
const MIN_ENTRY_TO_SKIPPED_RATIO: usize = 8;

/// Returns `block` in a form whose memory is about its stored length. Each entry keeps the whole
/// buffer of its batch alive, with the skipped requests in it, so such entries are copied.
pub fn compact_block(block: &Arc<LedgerBlock>) -> Arc<LedgerBlock> {
    let parts = block.entries.iter().map(|entry| &entry.as_bytes()[..]);
    let entry_bytes: usize = parts.clone().map(<[u8]>::len).sum();
    let skipped_bytes: usize = block.skipped.iter().map(|it| it.request.as_bytes().len()).sum();
    if entry_bytes >= MIN_SHARED_BYTES.max(MIN_ENTRY_TO_SKIPPED_RATIO * skipped_bytes) {
        return block.clone();
    }
    let mut bytes = Bytes::from(Vec::from_iter(parts.clone()).concat());
    let entries = parts.map(|part| {
        Request::parse(bytes.split_to(part.len())).expect("it is a copy of a parsed request")
    });
    Arc::new(LedgerBlock {
        block: block.block.clone(),
        hash: block.hash,
        entries: entries.collect(),
        skipped: Vec::new(),
        tree: block.tree.clone(),
    })
}
