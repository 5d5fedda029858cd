//! The encoding of a stored block: a 64-bit length, the header, the inputs and the entries.
//! It has no checksum, because the header's hashes cover every byte.

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use kiravale_types::encoding::encode;
use kiravale_types::merkle::Frontier;
use kiravale_types::{
    Block, CertifiedHead, Committee, Digest, Header, Height, Position, Request, RequestError,
};

use crate::LedgerBlock;
use crate::block::TreeExtension;

pub const LENGTH_BYTES: usize = 8;
pub const HEADER_BYTES: usize = 160;

/// Stored or fetched blocks that are not certified history.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("block {height}, position {position}: {reason}")]
pub struct Corruption {
    /// The height of the first block that fails verification.
    pub height: Height,
    /// The first damaged entry, or the block's first position if no single entry is at fault.
    pub position: Position,
    /// The check that fails.
    pub reason: String,
}

/// Decodes consecutive blocks and checks each against its own header and its parent. The blocks
/// are certified history once [`ChainVerifier::check_head`] passes for a verified head.
pub struct ChainVerifier {
    ledger_id: Digest,
    header: Header,
    hash: Digest,
    frontier: Frontier,
}

/// Returns the bytes that precede the entries of `block`.
pub fn encode_prefix(block: &LedgerBlock) -> Vec<u8> {
    encode(&(count_block_bytes(block) - LENGTH_BYTES as u64, &block.block))
}

pub fn count_prefix_bytes(block: &LedgerBlock) -> u64 {
    (LENGTH_BYTES + borsh::object_length(&block.block).expect("counting cannot fail")) as u64
}

pub fn count_block_bytes(block: &LedgerBlock) -> u64 {
    let entry_bytes: usize = block.entries.iter().map(|entry| entry.as_bytes().len()).sum();
    count_prefix_bytes(block) + entry_bytes as u64
}

/// Returns the length that the block at the start of `input` claims, its length field included.
pub fn peek_block_bytes(input: &[u8]) -> Option<u64> {
    u64::from_le_bytes(*input.first_chunk()?).checked_add(LENGTH_BYTES as u64)
}

impl ChainVerifier {
    /// Starts after `parent`. Neither argument need be trusted: the first block authenticates both.
    pub fn new(committee: &Committee, parent: Header, frontier: Frontier) -> Self {
        let ledger_id = *committee.get_ledger_id();
        Self { ledger_id, header: parent, hash: parent.compute_hash(), frontier }
    }

    /// Returns the header of the last verified block.
    pub fn get_header(&self) -> &Header {
        &self.header
    }

    /// Verifies the block at the start of `input`, and advances `input`.
    pub fn verify_block(&mut self, input: &mut Bytes) -> Result<LedgerBlock, Corruption> {
        let length = peek_block_bytes(input).filter(|&length| length <= input.len() as u64);
        let length = length.ok_or_else(|| self.report_damage(0, "block is truncated"))?;
        let mut body = input.split_to(length as usize);
        let mut remainder = &body[LENGTH_BYTES..];
        let block = Block::deserialize(&mut remainder)
            .map_err(|error| self.report_damage(0, format!("malformed block: {error}")))?;
        body.advance(body.len() - remainder.len());
        let header = block.header;
        if header.parent != self.hash
            || self.header.height.0.checked_add(1) != Some(header.height.0)
        {
            return Err(self.report_damage(0, "header does not extend the previous block"));
        }
        if block.inputs.compute_digest() != header.inputs_digest {
            return Err(self.report_damage(0, "inputs do not match inputs_digest"));
        }
        let mut entries = Vec::new();
        let mut parse_result = Ok(());
        while body.has_remaining() && parse_result.is_ok() {
            parse_result = Request::parse_prefix(&mut body).map(|entry| entries.push(entry));
        }
        // A damaged payload length also breaks the parsing of later entries, so this comes first.
        if let Some(index) = Request::find_payload_mismatch(&entries) {
            return Err(self.report_damage(index, RequestError::PayloadMismatch));
        }
        parse_result.map_err(|error| self.report_damage(entries.len(), error))?;
        if self.header.entry_count.checked_add(entries.len() as u64) != Some(header.entry_count) {
            return Err(self.report_damage(0, "entries do not match entry_count"));
        }
        let frontier = self.frontier.clone();
        let tree = TreeExtension::compute(frontier, header.height, header.timestamp, &entries);
        if tree.frontier.compute_root() != header.tree_root {
            let index = entries.iter().position(|entry| entry.verify(&self.ledger_id).is_err());
            return Err(self.report_damage(index.unwrap_or(0), "entries do not match tree_root"));
        }
        (self.header, self.hash) = (header, header.compute_hash());
        self.frontier.clone_from(&tree.frontier);
        Ok(LedgerBlock { block, hash: self.hash, entries, skipped: Vec::new(), tree })
    }

    /// Checks that `block`, the last verified block, is the one that `head` names.
    pub fn check_head(block: &LedgerBlock, head: &CertifiedHead) -> Result<(), Corruption> {
        if *block.get_header() == head.header {
            return Ok(());
        }
        Err(Corruption::new_in_block(block, "header differs from the certified header"))
    }

    /// Blames entry `entry_index` of the next block.
    pub fn report_damage(&self, entry_index: usize, reason: impl ToString) -> Corruption {
        Corruption {
            height: self.header.height.next(),
            position: Position(self.header.entry_count.saturating_add(entry_index as u64)),
            reason: reason.to_string(),
        }
    }
}

impl Corruption {
    pub(super) fn new_in_block(block: &LedgerBlock, reason: impl ToString) -> Self {
        let (height, position) = (block.get_header().height, block.get_first_position());
        Self { height, position, reason: reason.to_string() }
    }
}
