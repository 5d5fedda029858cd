//! The encoding of a stored block: a 64-bit length, the header, the inputs and the entries.
//! It has no checksum, because the header's hashes cover every byte.

use borsh::BorshDeserialize;
use bytes::{Buf, Bytes};
use kiravale_types::encoding::encode;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Block, Digest, Entry, Header, Height, Position, Request, RequestError};

use super::workers::Workers;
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

/// A block that has passed the checks that need no other block.
pub struct HashedBlock {
    block: Block,
    hash: Digest,
    pub entries: Vec<Request>,
    leaf_hashes: Vec<Digest>,
}

/// A [`Corruption`] in a block whose height and first position are not yet known.
pub struct BlockDefect {
    entry_index: usize,
    reason: String,
}

/// Checks consecutive blocks against their own headers and their parents. They are certified
/// history once the last one has the header of a verified certificate.
pub struct ChainVerifier {
    header: Header,
    hash: Digest,
    frontier: Frontier,
}

/// Returns the bytes that precede the entries of `block`.
pub fn encode_prefix(block: &LedgerBlock) -> Vec<u8> {
    encode(&(count_block_bytes(block) - LENGTH_BYTES as u64, &block.block))
}

/// Appends the whole encoding of `block` to `output`.
pub fn encode_block(block: &LedgerBlock, output: &mut Vec<u8>) {
    output.extend(encode_prefix(block));
    block.entries.iter().for_each(|entry| output.extend_from_slice(entry.as_bytes()));
}

pub fn count_prefix_bytes(block: &Block) -> u64 {
    (LENGTH_BYTES + borsh::object_length(block).expect("counting cannot fail")) as u64
}

pub fn count_block_bytes(block: &LedgerBlock) -> u64 {
    let entry_bytes: usize = block.entries.iter().map(|entry| entry.as_bytes().len()).sum();
    count_prefix_bytes(&block.block) + entry_bytes as u64
}

/// Returns the length that the block at the start of `input` claims, its length field included.
pub fn peek_block_bytes(input: &[u8]) -> Option<u64> {
    u64::from_le_bytes(*input.first_chunk()?).checked_add(LENGTH_BYTES as u64)
}

impl HashedBlock {
    /// Decodes `bytes`, which must hold exactly one block.
    pub fn decode(bytes: Bytes) -> Result<Self, BlockDefect> {
        if peek_block_bytes(&bytes) != Some(bytes.len() as u64) {
            return Err(BlockDefect::new(0, "block is truncated"));
        }
        // With a reference count per block, threads that slice one buffer share no cache line.
        let mut body = Bytes::from_owner(bytes);
        let mut remainder = &body[LENGTH_BYTES..];
        let block = Block::deserialize(&mut remainder)
            .map_err(|error| BlockDefect::new(0, format!("malformed block: {error}")))?;
        body.advance(body.len() - remainder.len());
        let mut entries = Vec::new();
        let mut parse_result = Ok(());
        while body.has_remaining() && parse_result.is_ok() {
            parse_result = Request::parse_prefix(&mut body).map(|entry| entries.push(entry));
        }
        // A damaged payload length also breaks the parsing of later entries, so this comes first.
        let hashed = Self::new(block, entries)?;
        parse_result.map_err(|error| BlockDefect::new(hashed.entries.len(), error))?;
        Ok(hashed)
    }

    pub fn new(block: Block, entries: Vec<Request>) -> Result<Self, BlockDefect> {
        let header = &block.header;
        if !block.inputs.matches_header(header) {
            return Err(BlockDefect::new(0, "inputs do not match inputs_digest"));
        }
        if let Some(index) = Request::find_payload_mismatch(&entries) {
            return Err(BlockDefect::new(index, RequestError::PayloadMismatch));
        }
        let leaf_hashes = Entry::hash_leaves(header.height, header.timestamp, &entries);
        Ok(Self { hash: header.compute_hash(), block, entries, leaf_hashes })
    }
}

impl BlockDefect {
    fn new(entry_index: usize, reason: impl ToString) -> Self {
        Self { entry_index, reason: reason.to_string() }
    }
}

impl ChainVerifier {
    /// Starts after `parent`. Neither argument need be trusted: the first block authenticates both.
    pub fn new(parent: Header, frontier: Frontier) -> Self {
        Self { header: parent, hash: parent.compute_hash(), frontier }
    }

    /// Returns the blocks up to the first failure, after which the verifier is unusable. They
    /// include the block that fails if only its `tree_root` is wrong.
    pub fn verify_blocks(
        &mut self,
        blocks: Vec<Result<HashedBlock, BlockDefect>>,
        workers: &Workers,
    ) -> (Vec<LedgerBlock>, Result<(), Corruption>) {
        let mut linked = Vec::with_capacity(blocks.len());
        let mut result = blocks.into_iter().try_for_each(|block| {
            let block = block.and_then(|block| self.link_block(block));
            block.map(|block| linked.push(block)).map_err(|defect| {
                Corruption::new_after(&self.header, defect.entry_index, defect.reason)
            })
        });
        let has_root = |block: &LedgerBlock| {
            block.tree.frontier.compute_root() == block.get_header().tree_root
        };
        let matches = workers.map_items(linked.iter().collect(), has_root);
        if let Some(index) = matches.iter().position(|is_match| !is_match) {
            result =
                Err(Corruption::new_in_block(&linked[index], "entries do not match tree_root"));
            linked.truncate(index + 1);
        }
        (linked, result)
    }

    fn link_block(&mut self, block: HashedBlock) -> Result<LedgerBlock, BlockDefect> {
        let HashedBlock { block, hash, entries, leaf_hashes } = block;
        let header = block.header;
        if header.parent != self.hash
            || self.header.height.0.checked_add(1) != Some(header.height.0)
        {
            return Err(BlockDefect::new(0, "header does not extend the previous block"));
        }
        if self.header.entry_count.checked_add(entries.len() as u64) != Some(header.entry_count) {
            return Err(BlockDefect::new(0, "entries do not match entry_count"));
        }
        let levels = self.frontier.append_leaves(leaf_hashes);
        (self.header, self.hash) = (header, hash);
        let tree = TreeExtension { levels, frontier: self.frontier.clone() };
        Ok(LedgerBlock { block, hash, entries, skipped: Vec::new(), tree })
    }
}

impl Corruption {
    /// Blames entry `entry_index` of the block after `parent`.
    pub(super) fn new_after(parent: &Header, entry_index: usize, reason: impl ToString) -> Self {
        Self {
            height: parent.height.next(),
            position: Position(parent.entry_count.saturating_add(entry_index as u64)),
            reason: reason.to_string(),
        }
    }

    pub(super) fn new_in_block(block: &LedgerBlock, reason: impl ToString) -> Self {
        let (height, position) = (block.get_header().height, block.get_first_position());
        Self { height, position, reason: reason.to_string() }
    }

    /// Names the first entry of `blocks` whose signature is invalid, if there is one.
    pub(super) fn blame_forged_entry(self, blocks: &[LedgerBlock]) -> Self {
        let mut entries = blocks.iter().flat_map(LedgerBlock::iter_entries);
        let is_forged =
            |entry: &Entry| entry.request.verify(&entry.request.get_ledger_id()).is_err();
        match entries.find(is_forged) {
            Some(Entry { height, position, .. }) => Self { height, position, ..self },
            None => self,
        }
    }
}
