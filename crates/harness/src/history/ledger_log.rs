//! A validator's final ledger, verified from the bytes on disk.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, ensure};
use kiravale_ledger::LedgerScanner;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Committee, Digest, Entry, Header, Position, Request, ValidatorIndex};
use serde::{Deserialize, Serialize};

use super::json_lines::read_json_lines;

/// The verified prefix of a ledger. A header commits to every entry up to its block, so the header
/// hashes stand for the whole content.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LedgerLog {
    /// The ledger's owner.
    pub validator: ValidatorIndex,
    /// The number of entries in the verified blocks.
    pub entry_count: u64,
    /// Why verification stopped before the end of the stored bytes, if it did.
    pub defect: Option<String>,
    /// Where the blocks can be read again.
    pub source: BlockSource,
    /// The hash of each verified block, from height 1.
    pub header_hashes: Vec<Digest>,
}

/// Stored blocks, from height 1.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum BlockSource {
    /// A stopped validator's `ledger/` directory.
    LedgerDirectory(PathBuf),
    /// A file with one [`LoggedBlock`] per line.
    BlockFile(PathBuf),
    /// The blocks were verified on another machine, and only their hashes were copied.
    Remote,
}

/// A block with its entries.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LoggedBlock {
    /// The header.
    pub header: Header,
    /// The requests of its entries, in order.
    #[serde(with = "super::base64_bytes::requests")]
    pub requests: Vec<Request>,
}

type BlockIterator = Box<dyn Iterator<Item = anyhow::Result<LoggedBlock>>>;

impl LedgerLog {
    /// Reads `source` and verifies the hash chain, every Merkle root and every payload digest.
    /// Bytes that cannot be read are a defect, like bytes that do not verify.
    pub fn scan_source(
        validator: ValidatorIndex,
        source: BlockSource,
        committee: &Arc<Committee>,
    ) -> Self {
        let mut log =
            Self { validator, entry_count: 0, defect: None, source, header_hashes: Vec::new() };
        log.defect = log.verify_blocks(committee).err().map(|error| format!("{error:#}"));
        log
    }

    /// Reads the verified blocks again.
    pub fn open_blocks(&self, committee: &Arc<Committee>) -> anyhow::Result<BlockIterator> {
        if self.header_hashes.is_empty() {
            return Ok(Box::new(std::iter::empty()));
        }
        Ok(Box::new(self.source.open_blocks(committee)?.take(self.header_hashes.len())))
    }

    fn verify_blocks(&mut self, committee: &Arc<Committee>) -> anyhow::Result<()> {
        let mut parent = Header::new_genesis(committee);
        let mut frontier = Frontier::default();
        for block in self.source.open_blocks(committee)? {
            let context = || format!("block at height {}", parent.height.next());
            let block = block.with_context(context)?;
            block.verify_extension(&parent, &mut frontier).with_context(context)?;
            parent = block.header;
            self.header_hashes.push(parent.compute_hash());
            self.entry_count = parent.entry_count;
        }
        Ok(())
    }
}

impl BlockSource {
    fn open_blocks(&self, committee: &Arc<Committee>) -> anyhow::Result<BlockIterator> {
        match self {
            Self::LedgerDirectory(directory) => {
                let scanner = LedgerScanner::open(directory, committee.clone())
                    .with_context(|| format!("cannot open {}", directory.display()))?;
                Ok(Box::new(scanner.map(|block| {
                    let block = block?;
                    Ok(LoggedBlock { header: block.block.header, requests: block.entries })
                })))
            }
            Self::Remote => anyhow::bail!("its blocks are on another machine"),
            Self::BlockFile(path) => Ok(Box::new(read_json_lines(path)?)),
        }
    }
}

impl LoggedBlock {
    /// Returns the entries. The block must be verified.
    pub fn into_entries(self) -> impl Iterator<Item = Entry> {
        let Header { height, timestamp, entry_count, .. } = self.header;
        let positions = (entry_count.saturating_sub(self.requests.len() as u64)..).map(Position);
        let entries = self.requests.into_iter().zip(positions);
        entries.map(move |(request, position)| Entry { position, height, timestamp, request })
    }

    /// `frontier` must hold the entries up to `parent`, and receives this block's.
    fn verify_extension(&self, parent: &Header, frontier: &mut Frontier) -> anyhow::Result<()> {
        let Header { height, timestamp, epoch, entry_count, .. } = self.header;
        ensure!(height == parent.height.next(), "the header has height {height}");
        ensure!(self.header.parent == parent.compute_hash(), "the parent hash does not match");
        ensure!(timestamp >= parent.timestamp, "timestamp {timestamp} precedes the parent's");
        ensure!(epoch >= parent.epoch, "epoch {epoch} precedes the parent's");
        for request in &self.requests {
            let position = frontier.get_leaf_count();
            request.verify_payload().with_context(|| format!("entry at position {position}"))?;
            frontier.append_leaf(Entry::hash_leaf(height, timestamp, request), |_, _| {});
        }
        let leaf_count = frontier.get_leaf_count();
        ensure!(entry_count == leaf_count, "entry_count is {entry_count}, expected {leaf_count}");
        ensure!(self.header.tree_root == frontier.compute_root(), "the Merkle root does not match");
        Ok(())
    }
}
