//! The bytes of received chunks. The erasure decoder reads its source symbols here, and keeps no copy.

use std::collections::VecDeque;
use std::io;

use bytes::Bytes;

use super::{CHUNK_OVERHEAD_BYTES, ShardHeader, build_violation};

/// The decoder's window, and the rest of the chunks at both of its ends.
const MAX_RETAINED_BYTES: usize = 3 << 20;

/// A complete chunk.
pub struct ReceivedChunk {
    pub(super) bytes: Bytes,
    pub(super) is_early: bool,
}

/// The shards of one chunk.
pub(super) struct ChunkBuffer {
    pub chunk_bytes: usize,
    /// Whether it was delivered ahead of the stream.
    pub is_delivered: bool,
    content: Content,
}

enum Content {
    /// `data` ends with the last shard that has arrived. A missing one is zeros, and has its bit set.
    Partial {
        data: Vec<u8>,
        shard_bytes: usize,
        missing_mask: u64,
    },
    Complete(Bytes),
}

/// The last consumed chunks, which later parity symbols may cover.
#[derive(Default)]
pub(super) struct RetainedChunks {
    chunks: VecDeque<Bytes>,
    first_sequence: u64,
    counted_bytes: usize,
}

impl ReceivedChunk {
    /// Returns whether an earlier chunk of the stream is still missing.
    pub fn is_early(&self) -> bool {
        self.is_early
    }

    /// Returns the bytes of the chunk.
    pub fn into_bytes(self) -> Bytes {
        self.bytes
    }
}

impl ChunkBuffer {
    pub fn new(chunk_bytes: usize, shard_bytes: usize) -> Self {
        let missing_mask = (1 << chunk_bytes.div_ceil(shard_bytes)) - 1;
        let content = Content::Partial { data: Vec::new(), shard_bytes, missing_mask };
        Self { chunk_bytes, is_delivered: false, content }
    }

    pub fn is_complete(&self) -> bool {
        self.find_complete_bytes().is_some()
    }

    pub fn find_complete_bytes(&self) -> Option<&Bytes> {
        match &self.content {
            Content::Partial { .. } => None,
            Content::Complete(bytes) => Some(bytes),
        }
    }

    /// Returns the bytes up to the last shard that has arrived.
    pub fn get_data(&self) -> &[u8] {
        match &self.content {
            Content::Partial { data, .. } => data,
            Content::Complete(bytes) => bytes,
        }
    }

    pub fn set_bytes(&mut self, bytes: Bytes) {
        self.content = Content::Complete(bytes);
    }

    /// `shard` must have the length that `header` states.
    pub fn add_shard(&mut self, header: ShardHeader, shard: &[u8]) -> io::Result<()> {
        let Content::Partial { data, shard_bytes, missing_mask } = &mut self.content else {
            return Ok(());
        };
        if usize::from(header.shard_bytes) != *shard_bytes {
            return Err(build_violation(format!(
                "{header:?} follows shards of {shard_bytes} bytes"
            )));
        }
        let offsets = header.get_offsets();
        *missing_mask &= !(1 << header.index);
        if offsets.start < data.len() {
            data[offsets].copy_from_slice(shard);
        } else {
            data.reserve_exact(self.chunk_bytes - data.len());
            data.resize(offsets.start, 0);
            data.extend_from_slice(shard);
        }
        if *missing_mask == 0 {
            self.content = Content::Complete(std::mem::take(data).into());
        }
        Ok(())
    }
}

impl RetainedChunks {
    pub fn find_chunk(&self, sequence: u64) -> Option<&[u8]> {
        let index = usize::try_from(sequence.checked_sub(self.first_sequence)?).ok()?;
        self.chunks.get(index).map(|bytes| &bytes[..])
    }

    pub fn has_discarded(&self, sequence: u64) -> bool {
        sequence < self.first_sequence
    }

    /// Appends the next chunk of the stream, and discards those before `min_sequence`.
    pub fn append_chunk(&mut self, bytes: Bytes, min_sequence: u64) {
        self.counted_bytes += bytes.len() + CHUNK_OVERHEAD_BYTES;
        self.chunks.push_back(bytes);
        while (self.first_sequence < min_sequence || self.counted_bytes > MAX_RETAINED_BYTES)
            && let Some(bytes) = self.chunks.pop_front()
        {
            self.counted_bytes -= bytes.len() + CHUNK_OVERHEAD_BYTES;
            self.first_sequence += 1;
        }
    }
}
