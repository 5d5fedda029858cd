//! Export and verification of block ranges (D5).
//!
//! A range travels as a [`RangeHeader`], which holds everything but the entries, and as ordinary
//! entry ranges ([`LedgerReader::read_range`]) from any number of peers.
//!
//! A range ends at a certificate, unless its source has lost those of many blocks. It then has a
//! *tail*: last blocks that only the hash chain from a later certificate proves.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Block, CertifiedHead, Committee, Digest, Header, Height, Position, Request};

use super::block_codec::{
    ChainVerifier, HashedBlock, LENGTH_BYTES, count_block_bytes, count_prefix_bytes,
    peek_block_bytes,
};
use super::certificate_gaps::MAX_SKIPPED_CERTIFICATE_COUNT;
use super::certificates::StoredHead;
use super::layout::new_damage_error;
use super::pack::load_frontier;
use super::reader::MIN_ENTRY_BYTES;
use super::scan::ScanStart;
use super::segments::Segments;
use super::shared::read_header;
use super::workers::Workers;
use crate::{Corruption, LedgerBlock, LedgerReader, UnknownBlock};

/// A range ends at the first certificate after its certificates and blocks, without entries, total this much.
const TARGET_HEADER_BYTES: u64 = 2 << 20;
/// Bounds a range header when stored certificates are missing.
const MAX_HEADER_BYTES: u64 = 12 << 20;
/// The least that is read to decode a block without its entries.
const PREFIX_READ_BYTES: u64 = 8 << 10;

/// Consecutive blocks without their entries, and what is needed to verify them without a ledger.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeHeader {
    /// The offset of the first block in the block stream. No certificate covers it.
    pub start_offset: u64,
    /// The total length of the blocks with their entries. Only the entries confirm it.
    pub byte_count: u64,
    /// The header of the block before the first.
    pub parent: Header,
    /// The Merkle frontier after `parent`.
    pub frontier_hashes: Vec<Digest>,
    /// The blocks.
    pub blocks: Vec<Block>,
    /// The certificates stored for these blocks, in order. The last one is for the last block or,
    /// if the range has a tail, for a later one.
    pub heads: Vec<Arc<CertifiedHead>>,
}

/// A [`RangeHeader`] whose blocks are certified, apart from those of a tail.
#[derive(Debug)]
pub struct VerifiedHeader {
    header: RangeHeader,
    frontier: Frontier,
}

/// Certified blocks that [`crate::Ledger::import_range`] accepts.
#[derive(Debug)]
pub struct VerifiedRange {
    pub(super) start: ScanStart,
    pub(super) end: ScanStart,
    pub(super) commits: Vec<Commit>,
    /// The blocks after `commits`.
    pub(super) tail: Vec<LedgerBlock>,
}

/// A certificate with the blocks since the previous one.
pub(super) type Commit = (Vec<LedgerBlock>, Arc<CertifiedHead>);

/// Why a verified range was not imported.
#[derive(Debug, thiserror::Error)]
pub enum ImportError {
    /// The range starts above the head: it is out of order, or its source lied about its offset.
    /// The ledger is unchanged.
    #[error(transparent)]
    Disconnected(#[from] UnknownBlock),
    /// The block follows the seal of the newest known set. Its certificate can verify nevertheless,
    /// because a set's hash omits the addresses. The ledger stays usable.
    #[error("the block at height {0} belongs to an unknown validator set")]
    UnknownSet(Height),
    /// The rules of this release refuse a certified block. The ledger stays usable.
    #[error("this release cannot apply the certified block at height {0}; upgrade it")]
    Inapplicable(Height),
    /// The ledger has failed.
    #[error(transparent)]
    Io(#[from] io::Error),
}

/// Reads blocks without their entries.
struct PrefixReader<'a> {
    segments: &'a Segments,
    pub offset: u64,
    /// Some bytes from `offset`.
    buffer: Bytes,
}

impl RangeHeader {
    /// The largest `byte_count` that a receiver accepts.
    const MAX_RANGE_BYTES: u64 = 1 << 30;
    /// The most that [`LedgerReader::export_range`] can be asked for.
    pub const MAX_REQUESTED_BYTES: u64 = 64 << 20;

    /// Verifies the certificates, the header chain, the inputs and the frontier.
    pub fn verify(self, committee: &Committee) -> Result<VerifiedHeader, Corruption> {
        let report_defect = |parent, reason: &str| Corruption::new_after(parent, 0, reason);
        let frontier = load_frontier(&self.parent, &self.frontier_hashes)?;
        let (mut parent, mut heads) = (&self.parent, self.heads.iter().peekable());
        let mut is_certified = false;
        for Block { header, inputs } in &self.blocks {
            if header.parent != parent.compute_hash() || !inputs.matches_header(header) {
                return Err(report_defect(parent, "block does not extend the previous block"));
            }
            let head = heads.next_if(|head| head.header == *header);
            if let Some(Err(error)) = head.map(|head| head.verify(committee)) {
                return Err(Corruption::new_after(parent, 0, error));
            }
            (parent, is_certified) = (header, head.is_some());
        }
        let is_later_certificate = |head: &Arc<CertifiedHead>| {
            let block_count = parent.height.0.checked_sub(self.parent.height.0);
            block_count.is_some_and(|count| count > 0 && count == self.blocks.len() as u64)
                && parent.height < head.header.height
                && (self.parent.entry_count..=head.header.entry_count).contains(&parent.entry_count)
                && head.verify(committee).is_ok()
        };
        let has_last_head = is_certified || heads.next().is_some_and(is_later_certificate);
        if !has_last_head || heads.next().is_some() {
            return Err(report_defect(
                &self.parent,
                "the certificates are not those of the blocks",
            ));
        }
        let entry_count = parent.entry_count.saturating_sub(self.parent.entry_count);
        let min_bytes = entry_count.saturating_mul(MIN_ENTRY_BYTES).max(1);
        if !(min_bytes..=Self::MAX_RANGE_BYTES).contains(&self.byte_count) {
            return Err(report_defect(&self.parent, "byte_count is impossible or above the limit"));
        }
        Ok(VerifiedHeader { header: self, frontier })
    }
}

impl VerifiedHeader {
    /// Returns the header.
    pub fn get_header(&self) -> &RangeHeader {
        &self.header
    }

    /// Returns the certificate of the last block, or the one after the tail.
    pub fn get_head(&self) -> &Arc<CertifiedHead> {
        &self.header.heads[self.header.heads.len() - 1]
    }

    /// Returns the header of the last block.
    pub fn get_last_header(&self) -> &Header {
        &self.header.blocks[self.header.blocks.len() - 1].header
    }

    /// Returns whether the last block has no certificate. Before it uses the blocks, the receiver must
    /// then prove with [`LedgerReader::read_headers`] that it is an ancestor of [`Self::get_head`].
    pub fn has_tail(&self) -> bool {
        *self.get_last_header() != self.get_head().header
    }

    /// Returns whether the range ends for another reason than that its source has no more, given
    /// the `byte_count` that was requested.
    pub fn is_full(&self, requested_bytes: u64) -> bool {
        let header_bytes: u64 = self.header.blocks.iter().map(count_prefix_bytes).sum();
        self.header.byte_count >= requested_bytes || header_bytes >= TARGET_HEADER_BYTES
    }

    /// Returns the header, for sending.
    pub fn into_header(self) -> RangeHeader {
        self.header
    }

    /// Returns the positions of the range's entries.
    pub fn get_positions(&self) -> Range<Position> {
        Position(self.header.parent.entry_count)..Position(self.get_last_header().entry_count)
    }

    /// Verifies that `requests` are the range's entries, and that `byte_count` is right.
    pub fn attach_entries(
        &self,
        mut requests: impl Iterator<Item = Request>,
    ) -> Result<VerifiedRange, Corruption> {
        let RangeHeader { start_offset, byte_count, parent, blocks, heads, .. } = &self.header;
        let mut entry_count = parent.entry_count;
        let blocks = blocks.iter().map(|block| {
            let previous_count = std::mem::replace(&mut entry_count, block.header.entry_count);
            let entries =
                requests.by_ref().take(entry_count.saturating_sub(previous_count) as usize);
            HashedBlock::new(block.clone(), entries.collect())
        });
        let mut verifier = ChainVerifier::new(*parent, self.frontier.clone());
        let (blocks, result) = verifier.verify_blocks(blocks.collect(), &Workers::default());
        result?;
        let end_offset = start_offset.checked_add(*byte_count);
        let is_complete = blocks.iter().map(count_block_bytes).sum::<u64>() == *byte_count;
        let end_offset = end_offset.filter(|_| is_complete).ok_or_else(|| {
            Corruption::new_after(parent, 0, "the blocks do not match byte_count")
        })?;
        let end = ScanStart::new_after(&blocks[blocks.len() - 1], end_offset);
        let mut blocks = blocks.into_iter().peekable();
        let commits = heads[..heads.len() - usize::from(self.has_tail())].iter().map(|head| {
            let is_covered = |block: &LedgerBlock| block.get_header().height <= head.header.height;
            (std::iter::from_fn(|| blocks.next_if(is_covered)).collect(), head.clone())
        });
        let frontier = self.frontier.clone();
        let start = ScanStart { offset: *start_offset, parent: *parent, frontier };
        Ok(VerifiedRange { start, end, commits: commits.collect(), tail: blocks.collect() })
    }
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
    /// certificate that is at least `byte_count` further on, or else to the head. A range of many
    /// small blocks ends earlier, and so does one with a tail.
    /// It returns `None` if the ledger ends at or before `start_offset`.
    ///
    /// To catch up, start each range at the end of the previous one, verify the ranges in parallel
    /// and import them in order. Import skips the blocks that the ledger already has.
    pub fn export_range(
        &self,
        start_offset: u64,
        byte_count: u64,
    ) -> io::Result<Option<VerifiedHeader>> {
        let head = self.0.state.read().head.clone();
        self.export_range_to_head(start_offset, byte_count, head)
    }

    /// Like [`LedgerReader::export_range`], but the range passes no seal that retires set
    /// `min_set_number` or a later one. The receiver may be unable to verify or apply what follows (G7).
    pub fn export_range_to_seal(
        &self,
        start_offset: u64,
        byte_count: u64,
        min_set_number: u64,
    ) -> io::Result<Option<VerifiedHeader>> {
        // A seal that is appended between the two reads is above `head`.
        let head = self.0.state.read().head.clone();
        let seal = self.find_seal(start_offset, min_set_number)?;
        self.export_range_to_head(start_offset, byte_count, seal.or(head))
    }

    fn export_range_to_head(
        &self,
        start_offset: u64,
        byte_count: u64,
        head: Option<StoredHead>,
    ) -> io::Result<Option<VerifiedHeader>> {
        let Some(head) = head.filter(|head| start_offset < head.end_offset) else {
            return Ok(None);
        };
        let minimum_end = start_offset + byte_count.clamp(1, RangeHeader::MAX_REQUESTED_BYTES);
        let result = self.read_range_header(start_offset..minimum_end, head).and_then(|header| {
            header
                .verify(&self.0.get_committee())
                .map_err(|error| new_damage_error(error.to_string()))
        });
        self.0.watch_read(result, || Some(start_offset)).map(Some)
    }

    /// Returns the first stored seal after `start_offset` that retires set `min_set_number` or a later
    /// one. Its certificate comes from the set history, because the sparse file may lack it.
    fn find_seal(&self, start_offset: u64, min_set_number: u64) -> io::Result<Option<StoredHead>> {
        let (committee, (end_offset, height)) = (self.0.get_committee(), self.get_stream_end());
        let later_sets = committee.iter_sets().take_while(|set| set.get_number() > min_set_number);
        let mut first_seal = None;
        for seal in later_sets.filter_map(Committee::get_opening_seal) {
            let first_height = seal.head.header.height.next();
            let offset = match first_height.cmp(&height.next()) {
                std::cmp::Ordering::Greater => continue,
                std::cmp::Ordering::Equal => end_offset,
                std::cmp::Ordering::Less => self.0.get_block_offset(first_height)?,
            };
            if offset <= start_offset {
                break;
            }
            first_seal = Some(StoredHead { end_offset: offset, head: seal.head.clone() });
        }
        Ok(first_seal)
    }

    /// Returns the unverified headers of the blocks at `heights`.
    pub fn read_headers(&self, heights: Range<Height>) -> io::Result<Vec<Header>> {
        if heights.start == Height(0) || heights.end > self.get_stream_end().1.next() {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let read_at = |height| read_header(&self.0.segments, self.0.get_block_offset(height)?);
        (heights.start.0..heights.end.0).map(Height).map(read_at).collect()
    }

    /// Returns the most consecutive due certificates that `range` lacks, among this ledger's blocks.
    pub fn count_skipped_certificates(&self, range: &VerifiedHeader) -> io::Result<u64> {
        let (RangeHeader { parent, heads, .. }, own_height) =
            (range.get_header(), self.get_stream_end().1);
        let get_offset = |height: Height| self.0.get_block_offset(height.min(own_height));
        let (mut height, mut max_bytes) = (parent.height, 0);
        for head in heads {
            let offsets = get_offset(height.next())?..get_offset(head.header.height)?;
            max_bytes = max_bytes.max(offsets.end.saturating_sub(offsets.start));
            height = head.header.height;
        }
        Ok(max_bytes / self.0.options.certificate_interval_bytes)
    }

    fn read_range_header(&self, offsets: Range<u64>, head: StoredHead) -> io::Result<RangeHeader> {
        let start = self.0.locate_block(offsets.start, &head)?;
        let segments = &self.0.segments.with_read_ahead();
        let mut reader = PrefixReader::new(segments, start.offset);
        let (mut blocks, mut heads, mut header_bytes) = (Vec::new(), Vec::new(), 0);
        let end_offset = head.end_offset;
        let stored_heads = self.0.certificates.sparse_file.iter_from(start.offset + 1)?;
        let stored_heads = stored_heads.map(|result| result.map(|(_, stored)| stored));
        let stored_heads =
            stored_heads.take_while(|it| !it.as_ref().is_ok_and(|it| it.end_offset >= end_offset));
        let is_full = |reader: &PrefixReader, header_bytes| {
            reader.offset >= offsets.end || header_bytes >= TARGET_HEADER_BYTES
        };
        for stored in stored_heads.chain([Ok(head)]) {
            let stored = stored?;
            while reader.offset < stored.end_offset {
                let block = reader.read_block()?;
                header_bytes += count_prefix_bytes(&block);
                let block_count = stored.head.header.height.0.saturating_sub(block.header.height.0);
                let interval_count = stored.end_offset.saturating_sub(reader.offset)
                    / self.0.options.certificate_interval_bytes;
                blocks.push(block);
                let is_in_gap = block_count.min(interval_count) >= MAX_SKIPPED_CERTIFICATE_COUNT;
                if header_bytes > MAX_HEADER_BYTES || is_in_gap && is_full(&reader, header_bytes) {
                    break;
                }
            }
            header_bytes += borsh::object_length(&stored.head)? as u64;
            heads.push(stored.head);
            if is_full(&reader, header_bytes) {
                break;
            }
        }
        Ok(RangeHeader {
            start_offset: start.offset,
            byte_count: reader.offset - start.offset,
            parent: start.parent,
            frontier_hashes: start.frontier.get_hashes().to_vec(),
            blocks,
            heads,
        })
    }
}

impl VerifiedRange {
    /// Returns the offsets of the blocks in the block stream, as the range header states them.
    pub fn get_offsets(&self) -> Range<u64> {
        self.start.offset..self.end.offset
    }
}

impl<'a> PrefixReader<'a> {
    pub fn new(segments: &'a Segments, offset: u64) -> Self {
        Self { segments, offset, buffer: Bytes::new() }
    }

    pub fn read_block(&mut self) -> io::Result<Block> {
        let mut read_bytes = PREFIX_READ_BYTES;
        loop {
            if let Some(length) = peek_block_bytes(&self.buffer)
                && let Ok(block) = Block::deserialize(&mut &self.buffer[LENGTH_BYTES..])
            {
                self.buffer = self.buffer.slice(self.buffer.len().min(length as usize)..);
                self.offset = self.offset.saturating_add(length);
                return Ok(block);
            }
            if read_bytes > TARGET_HEADER_BYTES {
                let message = format!("the block at offset {} is malformed", self.offset);
                return Err(new_damage_error(message));
            }
            let offsets = self.offset..self.offset.saturating_add(read_bytes);
            (self.buffer, read_bytes) = (self.segments.read_available(offsets)?, 4 * read_bytes);
        }
    }
}
