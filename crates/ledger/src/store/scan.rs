//! Sequential verification of stored blocks. The hashing runs on several threads.

use std::io;
use std::iter::Peekable;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use kiravale_types::limits::{MAX_LANE_QUOTA_BYTES, MAX_REQUEST_BYTES};
use kiravale_types::merkle::Frontier;
use kiravale_types::{CertifiedHead, Committee, Header, Request};

use super::block_codec::{
    ChainVerifier, Corruption, HashedBlock, LENGTH_BYTES, count_block_bytes, peek_block_bytes,
};
use super::certificates::StoredHead;
use super::segments::Segments;
use super::workers::Workers;
use crate::LedgerBlock;

/// The bytes that are read at a time for each thread.
const BATCH_BYTES: u64 = 1 << 20;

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
#[derive(Debug, Clone)]
pub struct ScanStart {
    pub offset: u64,
    /// The header of the block that ends at `offset`.
    pub parent: Header,
    /// The tree after that block.
    pub frontier: Frontier,
}

/// Yields the blocks from a [`ScanStart`], each consistent with its header and its parent, until
/// an error or the end offset. [`HeadCursor`] ties them to certificates.
pub struct BlockScan {
    reader: BatchReader,
    verifier: ChainVerifier,
    workers: Workers,
    /// The encoded blocks that follow `blocks`, read while those were hashed.
    next_batch: io::Result<Vec<Bytes>>,
    blocks: std::vec::IntoIter<LedgerBlock>,
    /// The failure that follows `blocks`.
    corruption: Option<Corruption>,
}

/// Compares consecutive blocks with verified certificates.
pub struct HeadCursor<Heads: Iterator<Item = StoredHead>> {
    heads: Peekable<Heads>,
    /// The end of the last block.
    offset: u64,
    /// The end of the last block that matched its certificate, or the start.
    pub certified: ScanStart,
    /// That certificate.
    pub head: Option<Arc<CertifiedHead>>,
}

struct BatchReader {
    segments: Segments,
    offset: u64,
    end_offset: u64,
    batch_bytes: u64,
    max_block_bytes: u64,
}

impl ScanStart {
    pub fn new_genesis(committee: &Committee) -> Self {
        Self { offset: 0, parent: Header::new_genesis(committee), frontier: Frontier::default() }
    }

    /// Returns the boundary after `block`, which ends at `offset`.
    pub fn new_after(block: &LedgerBlock, offset: u64) -> Self {
        Self { offset, parent: *block.get_header(), frontier: block.tree.frontier.clone() }
    }
}

impl BlockScan {
    pub fn new(
        segments: Segments,
        committee: &Committee,
        start: ScanStart,
        end_offset: u64,
        workers: Workers,
    ) -> Self {
        let mut reader = BatchReader::new(
            segments,
            committee,
            start.offset..end_offset,
            workers.get_thread_count(),
        );
        Self {
            next_batch: reader.read_batch(),
            reader,
            verifier: ChainVerifier::new(start.parent, start.frontier),
            workers,
            blocks: Default::default(),
            corruption: None,
        }
    }

    /// Returns `false` at the end of the scan.
    fn verify_batch(&mut self) -> Result<bool, ScanError> {
        let batch = std::mem::replace(&mut self.next_batch, Ok(Vec::new()));
        if let Some(corruption) = self.corruption.take() {
            return Err(corruption.into());
        }
        let (batch, Self { workers, verifier, reader, .. }) = (batch?, &mut *self);
        if batch.is_empty() {
            return Ok(false);
        }
        let verify =
            || verifier.verify_blocks(workers.map_items(batch, HashedBlock::decode), workers);
        let ((mut blocks, result), next_batch) = workers.run_both(verify, || reader.read_batch());
        self.corruption = result.err().map(|corruption| {
            let failed = blocks.pop_if(|block| block.get_header().height == corruption.height);
            corruption.blame_forged_entry(failed.as_slice())
        });
        (self.blocks, self.next_batch) = (blocks.into_iter(), next_batch);
        Ok(true)
    }
}

impl Iterator for BlockScan {
    type Item = Result<LedgerBlock, ScanError>;

    fn next(&mut self) -> Option<Self::Item> {
        loop {
            if let Some(block) = self.blocks.next() {
                return Some(Ok(block));
            }
            match self.verify_batch() {
                Ok(true) => {}
                Ok(false) => return None,
                Err(error) => return Some(Err(error)),
            }
        }
    }
}

impl<Heads: Iterator<Item = StoredHead>> HeadCursor<Heads> {
    pub fn new(start: ScanStart, heads: Heads) -> Self {
        Self { heads: heads.peekable(), offset: start.offset, certified: start, head: None }
    }

    pub fn get_offset(&self) -> u64 {
        self.offset
    }

    /// Returns whether `block` has a certificate. A consistently rewritten chain fails only at the
    /// next certificate, so the error names the first block after the previous one.
    pub fn check_block(&mut self, block: &LedgerBlock) -> Result<bool, Corruption> {
        self.offset += count_block_bytes(block);
        let (header, offset) = (block.get_header(), self.offset);
        let is_reached = |stored: &StoredHead| {
            stored.head.header.height <= header.height || stored.end_offset <= offset
        };
        let Some(stored) = self.heads.next_if(is_reached) else { return Ok(false) };
        if (&stored.head.header, stored.end_offset) != (header, offset) {
            return Err(self.report_mismatch(&stored));
        }
        self.certified = ScanStart::new_after(block, offset);
        self.head = Some(stored.head);
        Ok(true)
    }

    /// Fails unless every certificate has met its block.
    pub fn finish(&mut self) -> Result<(), Corruption> {
        self.heads.next().map_or(Ok(()), |stored| Err(self.report_mismatch(&stored)))
    }

    fn report_mismatch(&self, stored: &StoredHead) -> Corruption {
        let height = stored.head.header.height;
        let reason = format!("the blocks up to height {height} do not match its certificate");
        Corruption::new_after(&self.certified.parent, 0, reason)
    }
}

/// Returns whether an entry of the well-formed blocks from the start of `offsets` satisfies
/// `is_match`. No certificate is involved.
pub fn contains_entry(
    segments: Segments,
    committee: &Committee,
    offsets: Range<u64>,
    is_match: impl Fn(&Request) -> bool,
) -> io::Result<bool> {
    let mut reader = BatchReader::new(segments, committee, offsets, 1);
    while reader.offset < reader.end_offset {
        for bytes in reader.read_batch()? {
            let Ok(block) = HashedBlock::decode(bytes) else { return Ok(false) };
            if block.entries.iter().any(&is_match) {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

impl BatchReader {
    fn new(
        segments: Segments,
        committee: &Committee,
        offsets: Range<u64>,
        thread_count: usize,
    ) -> Self {
        let lane_count = committee.iter_sets().map(Committee::get_size).max().unwrap_or(0) as u64;
        // With its stream outcome, an entry has less than twice the bytes of its request.
        let lane_bytes = 2 * u64::from(MAX_LANE_QUOTA_BYTES) + MAX_REQUEST_BYTES as u64;
        Self {
            segments,
            offset: offsets.start,
            end_offset: offsets.end,
            batch_bytes: BATCH_BYTES * thread_count as u64,
            // One lane's worth more than the lanes hold covers the inputs and the system entry.
            max_block_bytes: (lane_count + 1) * lane_bytes,
        }
    }

    /// Returns whole blocks, or one truncated block, or nothing at the end.
    fn read_batch(&mut self) -> io::Result<Vec<Bytes>> {
        if self.offset >= self.end_offset {
            return Ok(Vec::new());
        }
        // The partial block at the end of a batch is read again, so a large block is read alone.
        let length = peek_block_bytes(&self.read_bytes(LENGTH_BYTES as u64)?);
        let length = length.filter(|it| (self.batch_bytes / 4..=self.max_block_bytes).contains(it));
        let mut bytes = self.read_bytes(length.unwrap_or(self.batch_bytes))?;
        let mut blocks = Vec::new();
        while let Some(length) = peek_block_bytes(&bytes).filter(|&it| it <= bytes.len() as u64) {
            blocks.push(bytes.split_to(length as usize));
            self.offset += length;
            // Zeros would yield a block per length field.
            if length == LENGTH_BYTES as u64 {
                break;
            }
        }
        if blocks.is_empty() {
            self.offset = self.end_offset;
            blocks.push(bytes);
        }
        Ok(blocks)
    }

    fn read_bytes(&self, byte_count: u64) -> io::Result<Bytes> {
        let end_offset = self.end_offset.min(self.offset.saturating_add(byte_count));
        self.segments.read_available(self.offset..end_offset)
    }
}
