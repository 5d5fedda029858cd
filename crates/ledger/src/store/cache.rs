//! The newest blocks, which are served from memory.

use bytes::Bytes;
use kiravale_types::{Entry, Header, Position, Request};

use crate::LedgerBlock;

/// A copy of a block's entries, whose memory is about its stored length. A [`LedgerBlock`] also keeps
/// its skipped requests alive, and each of its entries the whole buffer of a batch.
#[derive(Debug)]
pub struct CachedBlock {
    header: Header,
    bytes: Bytes,
    /// The start of each entry in `bytes`, and the end of the last.
    offsets: Vec<usize>,
}

impl CachedBlock {
    pub fn new(block: &LedgerBlock) -> Self {
        let entries = block.entries.iter().map(Request::as_bytes);
        let mut bytes = Vec::with_capacity(entries.clone().map(Bytes::len).sum());
        let ends = entries.map(|entry| {
            bytes.extend_from_slice(entry);
            bytes.len()
        });
        let offsets = std::iter::once(0).chain(ends).collect();
        Self { header: *block.get_header(), bytes: bytes.into(), offsets }
    }

    pub fn get_header(&self) -> &Header {
        &self.header
    }

    pub fn get_first_position(&self) -> Position {
        Position(self.header.entry_count + 1 - self.offsets.len() as u64)
    }

    /// Iterates over the entries whose position is at least `start`.
    pub fn iter_entries_from(&self, start: Position) -> impl Iterator<Item = Entry> {
        let Header { height, timestamp, entry_count, .. } = self.header;
        let first = self.get_first_position().0;
        (start.0.max(first)..entry_count).map(move |position| {
            let index = (position - first) as usize;
            let bytes = self.bytes.slice(self.offsets[index]..self.offsets[index + 1]);
            let request = Request::parse(bytes).expect("the bytes are a copy of a parsed request");
            Entry { position: Position(position), height, timestamp, request }
        })
    }
}
