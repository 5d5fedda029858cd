//! Sequential verification of stored blocks, for recovery, S1 and offline readers.

use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use kiravale_types::limits::{MAX_LANE_QUOTA_BYTES, MAX_REQUEST_BYTES};
use kiravale_types::merkle::Frontier;
use kiravale_types::{CertifiedHead, Committee, Header, Height};

use super::block_codec::{ChainVerifier, Corruption, LENGTH_BYTES, peek_block_bytes};
use super::certificates::{StoredHead, find_last_head};
use super::layout::{self, SEGMENT_DIRECTORY};
use super::segments::Segments;
use crate::{LedgerBlock, LedgerOptions};

const READ_AHEAD_BYTES: u64 = 1 << 20;

/// Reads a stopped validator's ledger without changing it, and yields each block from height 1 to
/// its highest certificate. It ends after the first error. The blocks are certified history only
/// if it ends without one.
pub struct LedgerScanner(Option<BlockScan>);

/// Why stored blocks could not be verified.
#[derive(Debug, thiserror::Error)]
pub enum ScanError {
    /// They are not certified history.
    #[error(transparent)]
    Corrupt(#[from] Corruption),
    /// A file could not be read.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// A block boundary in the stream.
pub struct ScanStart {
    pub offset: u64,
    /// The header of the block that ends at `offset`.
    pub parent: Header,
    /// The tree after that block.
    pub frontier: Frontier,
}

/// Yields the blocks from a [`ScanStart`] to a verified certificate.
pub struct BlockScan {
    segments: Segments,
    verifier: ChainVerifier,
    target: StoredHead,
    max_block_bytes: u64,
    buffer: Bytes,
    /// The stream offset of the end of `buffer`.
    read_offset: u64,
    has_failed: bool,
}

impl LedgerScanner {
    /// Opens `directory`, the `ledger` directory inside a data directory.
    pub fn open(directory: &Path, committee: Arc<Committee>) -> io::Result<Self> {
        if !directory.join(SEGMENT_DIRECTORY).is_dir() {
            let message = format!("{} holds no ledger", directory.display());
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let segment_bytes = layout::read_segment_bytes(directory, &committee)?;
        let segment_bytes = segment_bytes.unwrap_or(LedgerOptions::default().segment_bytes);
        let segments = Segments::new(directory, segment_bytes);
        let parent = Header::new_genesis(&committee);
        let start = ScanStart { offset: 0, parent, frontier: Frontier::default() };
        let target = find_last_head(directory, &committee, Height(u64::MAX))?;
        Ok(Self(target.map(|target| BlockScan::new(segments, &committee, start, target))))
    }

    /// Returns the verified certificate of the last block, or `None` for an empty ledger.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.0.as_ref().map(|scan| &scan.target.head)
    }
}

impl Iterator for LedgerScanner {
    type Item = Result<LedgerBlock, ScanError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.0.as_mut()?.next()
    }
}

impl BlockScan {
    pub fn new(
        segments: Segments,
        committee: &Committee,
        start: ScanStart,
        target: StoredHead,
    ) -> Self {
        // One lane's worth more than the lanes hold covers the inputs and the system entry.
        let lane_bytes = u64::from(MAX_LANE_QUOTA_BYTES) + MAX_REQUEST_BYTES as u64;
        Self {
            segments,
            verifier: ChainVerifier::new(committee, start.parent, start.frontier),
            target,
            max_block_bytes: (committee.get_size() as u64 + 1) * lane_bytes,
            buffer: Bytes::new(),
            read_offset: start.offset,
            has_failed: false,
        }
    }

    fn read_block(&mut self) -> Result<LedgerBlock, ScanError> {
        self.fill_buffer(LENGTH_BYTES as u64)?;
        let length =
            peek_block_bytes(&self.buffer).filter(|&length| length <= self.max_block_bytes);
        self.fill_buffer(length.unwrap_or(0))?;
        let block = self.verifier.verify_block(&mut self.buffer)?;
        if block.get_header().height == self.target.head.header.height {
            ChainVerifier::check_head(&block, &self.target.head)?;
            if self.read_offset - self.buffer.len() as u64 != self.target.end_offset {
                let reason = "block does not end at the offset stored with its certificate";
                return Err(Corruption::new_in_block(&block, reason).into());
            }
        }
        Ok(block)
    }

    /// Reads until the buffer holds `byte_count` bytes, or the segments or the scan end.
    fn fill_buffer(&mut self, byte_count: u64) -> io::Result<()> {
        if (self.buffer.len() as u64) < byte_count {
            let end = self.read_offset + (byte_count - self.buffer.len() as u64) + READ_AHEAD_BYTES;
            let mut bytes = self.buffer.to_vec();
            let offsets = self.read_offset..end.min(self.target.end_offset);
            self.segments.read_available(offsets, &mut bytes)?;
            self.read_offset += (bytes.len() - self.buffer.len()) as u64;
            self.buffer = bytes.into();
        }
        Ok(())
    }
}

impl Iterator for BlockScan {
    type Item = Result<LedgerBlock, ScanError>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.has_failed || self.verifier.get_header().height >= self.target.head.header.height {
            return None;
        }
        Some(self.read_block().inspect_err(|_| self.has_failed = true))
    }
}
