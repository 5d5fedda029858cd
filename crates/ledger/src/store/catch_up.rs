//! Export and verification of block ranges (D5).
//!
//! Ranges are named by offsets in the block stream, which are the same on every validator. So a
//! validator can download the chunks of one range from several peers.

use std::io;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::merkle::Frontier;
use kiravale_types::{CertifiedHead, Committee, Digest, Header, Height, Position};

use super::block_codec::ChainVerifier;
use crate::{Corruption, LedgerBlock, LedgerReader, UnknownBlock};

/// Describes consecutive blocks, and holds what is needed to verify them without a ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeHeader {
    /// The offset of the first block in the block stream.
    pub start_offset: u64,
    /// The total length of the blocks.
    pub byte_count: u64,
    /// The header of the block before the first.
    pub parent: Header,
    /// The Merkle frontier after `parent`.
    pub frontier_hashes: Vec<Digest>,
    /// The certificates stored for these blocks, in order. The last one is for the last block.
    pub heads: Vec<Arc<CertifiedHead>>,
}

/// Certified blocks that [`crate::Ledger::import`] accepts.
#[derive(Debug)]
pub struct VerifiedRange {
    /// Each certificate with the blocks since the previous one. There is at least one.
    commits: Vec<(Vec<LedgerBlock>, Arc<CertifiedHead>)>,
}

/// Why a verified range was not imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The range starts above the head: it is out of order, or its source lied about its offset.
    /// The ledger is unchanged.
    #[error(transparent)]
    Disconnected(#[from] UnknownBlock),
    /// The ledger has failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl RangeHeader {
    /// The most bytes that [`LedgerReader::read_chunk`] returns.
    pub const MAX_CHUNK_BYTES: u64 = 4 << 20;
    /// The largest `byte_count` that a receiver should accept.
    pub const MAX_RANGE_BYTES: u64 = 1 << 30;
    /// Leaves room for the distance to the next stored certificate.
    const MAX_REQUESTED_BYTES: u64 = 64 << 20;
}

impl LedgerReader {
    /// Returns the length of the block stream and the height of its last block, read atomically.
    pub fn get_stream_end(&self) -> (u64, Height) {
        let state = self.0.state.read();
        state
            .head
            .as_ref()
            .map_or((0, Height(0)), |last| (last.end_offset, last.head.header.height))
    }

    /// Describes the blocks from the one that contains byte `start_offset` to the first stored
    /// certificate that is at least `byte_count` (at most 64 MiB) further on, or else to the head.
    /// It returns `None` if the ledger ends at or before `start_offset`.
    ///
    /// To catch up, start each range at the end of the previous one, verify the ranges in parallel
    /// and import them in order. Import skips the blocks that the ledger already has.
    pub fn export_range(
        &self,
        start_offset: u64,
        byte_count: u64,
    ) -> io::Result<Option<RangeHeader>> {
        let head = self.0.state.read().head.clone();
        let Some(head) = head.filter(|head| start_offset < head.end_offset) else {
            return Ok(None);
        };
        let start = self.0.locate_block(start_offset, &head)?;
        let minimum_end = start_offset + byte_count.clamp(1, RangeHeader::MAX_REQUESTED_BYTES);
        let mut heads = Vec::new();
        let mut last = head;
        for stored in self.0.certificates.iter_from(start.offset + 1)? {
            let stored = stored?;
            if stored.end_offset >= last.end_offset {
                break;
            }
            if stored.end_offset >= minimum_end {
                last = stored;
                break;
            }
            heads.push(stored.head);
        }
        heads.push(last.head);
        Ok(Some(RangeHeader {
            start_offset: start.offset,
            byte_count: last.end_offset.saturating_sub(start.offset),
            parent: start.parent,
            frontier_hashes: start.frontier.get_hashes().to_vec(),
            heads,
        }))
    }

    /// Reads the block stream from `offset`: at most `max_bytes` and
    /// [`RangeHeader::MAX_CHUNK_BYTES`], and nothing beyond the head.
    pub fn read_chunk(&self, offset: u64, max_bytes: u64) -> io::Result<Bytes> {
        let end = offset.saturating_add(max_bytes.min(RangeHeader::MAX_CHUNK_BYTES));
        self.0.segments.read_exact(offset..end.min(self.get_byte_count()))
    }
}

impl VerifiedRange {
    /// Verifies `bytes`, the concatenated chunks of the range: the certificates, the header chain,
    /// the inputs, the payload digests and the tree roots. An error is the source's fault.
    pub fn verify(
        committee: &Committee,
        header: RangeHeader,
        mut bytes: Bytes,
    ) -> Result<Self, Corruption> {
        let RangeHeader { byte_count, parent, frontier_hashes, heads, .. } = header;
        let report_header = |reason: &str| Corruption {
            height: parent.height.next(),
            position: Position(parent.entry_count),
            reason: reason.to_owned(),
        };
        if heads.is_empty() || bytes.len() as u64 != byte_count {
            return Err(report_header("range has no certificate or does not match byte_count"));
        }
        let mut hashes = frontier_hashes.into_iter();
        let frontier = Frontier::load(parent.entry_count, |_| hashes.next().ok_or(())).ok();
        let frontier = frontier.filter(|_| hashes.len() == 0);
        let frontier =
            frontier.ok_or_else(|| report_header("frontier_hashes has the wrong length"))?;

        let mut verifier = ChainVerifier::new(committee, parent, frontier);
        let mut commits = Vec::new();
        for head in heads {
            head.verify(committee).map_err(|error| verifier.report_damage(0, error))?;
            let mut blocks = vec![verifier.verify_block(&mut bytes)?];
            while verifier.get_header().height < head.header.height {
                blocks.push(verifier.verify_block(&mut bytes)?);
            }
            ChainVerifier::check_head(&blocks[blocks.len() - 1], &head)?;
            commits.push((blocks, head));
        }
        if !bytes.is_empty() {
            return Err(verifier.report_damage(0, "range continues after its last certificate"));
        }
        Ok(Self { commits })
    }

    /// Returns the certificate of the last block.
    pub fn get_head(&self) -> &Arc<CertifiedHead> {
        &self.commits[self.commits.len() - 1].1
    }

    pub(super) fn into_commits(self) -> Vec<(Vec<LedgerBlock>, Arc<CertifiedHead>)> {
        self.commits
    }
}
