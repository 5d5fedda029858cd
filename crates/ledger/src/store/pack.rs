//! Packs: consecutive blocks with all that is needed to verify them without a ledger.
//!
//! A pack starts with its part of the block stream, so an entry's offset in it follows from its offset in
//! the stream. `docs/formats.md` specifies the trailer.

use std::io;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use bytes::Bytes;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::merkle::Frontier;
use kiravale_types::{CertifiedHead, Committee, Digest, Header};

use super::block_codec::{
    ChainVerifier, HashedBlock, count_block_bytes, encode_block, peek_block_bytes,
};
use super::scan::ScanStart;
use super::workers::Workers;
use crate::{
    Corruption, Ledger, LedgerBlock, LedgerScanner, LedgerSource, ScanError, TornWrites,
    VerifiedRange,
};

const VERSION: u8 = 1;
/// If its source has lost certificates, a pack ends without one at this multiple of its target length.
const MAX_LENGTH_FACTOR: u64 = 4;

/// A boundary between two blocks of the stream.
#[derive(Debug, Clone)]
pub struct BlockBoundary(ScanStart);

/// An encoded pack.
#[derive(Debug, Clone)]
pub struct Pack {
    /// Those of its blocks in the stream.
    pub offsets: Range<u64>,
    /// Whether its last block has a certificate. Otherwise only a later pack proves its last blocks.
    pub is_certified: bool,
    /// The blocks and the trailer.
    pub bytes: Bytes,
}

/// Divides the verified blocks of a [`LedgerSource`] into packs.
pub struct PackScanner {
    scanner: LedgerScanner,
    start: ScanStart,
    target_bytes: u64,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct Trailer {
    version: u8,
    start_offset: u64,
    /// The header of the block before the first.
    parent: Header,
    /// The Merkle frontier after `parent`.
    frontier_hashes: Vec<Digest>,
    /// The certificates of some of the blocks, in order.
    heads: Vec<Arc<CertifiedHead>>,
}

impl BlockBoundary {
    /// Returns the start of the stream.
    pub fn new_genesis(committee: &Committee) -> Self {
        Self(ScanStart::new_genesis(committee))
    }

    /// Returns the length of the blocks before it.
    pub fn get_offset(&self) -> u64 {
        self.0.offset
    }

    /// Returns the header of the block before it.
    pub fn get_header(&self) -> &Header {
        &self.0.parent
    }
}

impl Ledger {
    /// Returns the boundary after the last block.
    pub fn find_end_boundary(&self) -> io::Result<BlockBoundary> {
        let head = self.shared.state.read().head.clone();
        self.shared.load_scan_start(head.as_ref()).map(BlockBoundary)
    }
}

impl LedgerSource {
    /// Returns a scanner of the blocks after `start`. A pack ends at the first certificate after `target_bytes`.
    pub fn scan_packs(&self, start: &BlockBoundary, target_bytes: u64) -> io::Result<PackScanner> {
        let scanner = LedgerScanner::open_at(self.clone(), start.0.clone())?;
        Ok(PackScanner { scanner, start: start.0.clone(), target_bytes })
    }
}

impl PackScanner {
    /// Returns the next pack, or `None` at the end. `handle_progress` gets the offsets that remain.
    pub fn read_pack(
        &mut self,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Result<Option<Pack>, ScanError> {
        let (mut bytes, mut heads, mut last_block) = (Vec::new(), Vec::new(), None);
        let mut is_certified = false;
        while (bytes.len() as u64)
            < self.target_bytes * if is_certified { 1 } else { MAX_LENGTH_FACTOR }
            && let Some(block) = self.scanner.read_block(handle_progress).transpose()?
        {
            encode_block(&block, &mut bytes);
            let head = self.scanner.find_certificate(&block);
            is_certified = head.is_some();
            heads.extend(head);
            last_block = Some(block);
        }
        let Some(last_block) = last_block else { return Ok(None) };
        let offsets = self.start.offset..self.start.offset + bytes.len() as u64;
        let ScanStart { offset: start_offset, parent, frontier } =
            std::mem::replace(&mut self.start, ScanStart::new_after(&last_block, offsets.end));
        let frontier_hashes = frontier.get_hashes().to_vec();
        let trailer =
            encode(&Trailer { version: VERSION, start_offset, parent, frontier_hashes, heads });
        bytes.extend_from_slice(&trailer);
        bytes.extend_from_slice(&(trailer.len() as u32).to_le_bytes());
        Ok(Some(Pack { offsets, is_certified, bytes: bytes.into() }))
    }

    /// Returns the damage that the scan has passed so far.
    pub fn get_torn_writes(&self) -> &TornWrites {
        self.scanner.get_torn_writes()
    }
}

impl VerifiedRange {
    /// Decodes and verifies a pack. No certificate covers its offsets or its tail: a reader establishes both
    /// with [`VerifiedRange::resume_at`], from a boundary that it knows to a later certificate.
    pub fn decode_pack(mut bytes: Bytes, committee: &Committee) -> Result<Self, Corruption> {
        let Some(Trailer { start_offset, parent, frontier_hashes, heads, .. }) =
            split_trailer(&mut bytes)
        else {
            let reason = "the pack has no trailer of a known version";
            return Err(Corruption::new_after(&Header::new_genesis(committee), 0, reason));
        };
        let report_defect = |reason: &str| Corruption::new_after(&parent, 0, reason);
        let frontier = load_frontier(&parent, &frontier_hashes)?;
        let end_offset = start_offset.checked_add(bytes.len() as u64);
        let end_offset = end_offset.filter(|&end| end > start_offset);
        let end_offset = end_offset.ok_or_else(|| report_defect("the pack has no block"))?;
        let mut hashed_blocks = Vec::new();
        while !bytes.is_empty() && hashed_blocks.last().is_none_or(Result::is_ok) {
            let length = peek_block_bytes(&bytes).unwrap_or(u64::MAX).min(bytes.len() as u64);
            hashed_blocks.push(HashedBlock::decode(bytes.split_to(length as usize)));
        }
        let mut verifier = ChainVerifier::new(parent, frontier.clone());
        let (blocks, result) = verifier.verify_blocks(hashed_blocks, &Workers::default());
        result?;
        let end = ScanStart::new_after(&blocks[blocks.len() - 1], end_offset);
        let (mut heads, mut commits, mut tail) =
            (heads.into_iter().peekable(), Vec::new(), Vec::new());
        for block in blocks {
            let head = heads.next_if(|head| head.header == *block.get_header());
            if let Some(Err(error)) = head.as_ref().map(|head| head.verify(committee)) {
                return Err(Corruption::new_in_block(&block, error));
            }
            tail.push(block);
            commits.extend(head.map(|head| (std::mem::take(&mut tail), head)));
        }
        if heads.next().is_some() {
            return Err(report_defect("the certificates are not those of the blocks"));
        }
        Ok(Self { start: ScanStart { offset: start_offset, parent, frontier }, end, commits, tail })
    }

    /// Drops the blocks before `boundary`. It returns `None` unless the range has that boundary, with its
    /// header at its offset, and a block after it.
    pub fn resume_at(mut self, BlockBoundary(boundary): &BlockBoundary) -> Option<Self> {
        let is_earlier = |block: &LedgerBlock| block.get_header().height <= boundary.parent.height;
        let (mut offset, mut header) = (self.start.offset, self.start.parent);
        let lists = self.commits.iter_mut().map(|(blocks, _)| blocks).chain([&mut self.tail]);
        for block in lists.flat_map(|blocks| blocks.extract_if(.., |block| is_earlier(block))) {
            (offset, header) = (offset + count_block_bytes(&block), *block.get_header());
        }
        self.commits.retain(|(blocks, _)| !blocks.is_empty());
        self.start = boundary.clone();
        ((offset, header) == (boundary.offset, boundary.parent) && offset < self.end.offset)
            .then_some(self)
    }

    /// Returns the boundary after the last block.
    pub fn get_end(&self) -> BlockBoundary {
        BlockBoundary(self.end.clone())
    }

    /// Returns whether the last block has a certificate.
    pub fn is_certified(&self) -> bool {
        self.tail.is_empty()
    }
}

/// Returns the frontier with `hashes`, if that is the one after `parent`.
pub(super) fn load_frontier(parent: &Header, hashes: &[Digest]) -> Result<Frontier, Corruption> {
    let mut hashes = hashes.iter().copied();
    let frontier = Frontier::load(parent.entry_count, |_| hashes.next().ok_or(())).ok();
    (frontier.filter(|it| hashes.len() == 0 && it.compute_root() == parent.tree_root))
        .ok_or_else(|| Corruption::new_after(parent, 0, "frontier_hashes do not match tree_root"))
}

/// Leaves only the blocks in `bytes`.
fn split_trailer(bytes: &mut Bytes) -> Option<Trailer> {
    let (content, length) = bytes.split_last_chunk()?;
    let start = content.len().checked_sub(u32::from_le_bytes(*length) as usize)?;
    let trailer: Trailer = decode(&content[start..]).ok()?;
    bytes.truncate(start);
    (trailer.version == VERSION).then_some(trailer)
}
