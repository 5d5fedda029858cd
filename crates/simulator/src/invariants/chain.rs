//! Commit order, abort order and init order, over every block that was ever built.

use std::collections::{BTreeMap, HashMap};

use kiravale_types::{BatchId, Digest, Epoch, Header, Vote, VoteKind};

use super::Violation;
use crate::trace::shorten;

/// The tree of all built blocks, and the one chain in it that may be committed.
pub(crate) struct BlockTree {
    blocks: HashMap<Digest, BuiltBlock>,
    /// By height: the hashes of the blocks for which a commit certificate could be assembled.
    committed: Vec<Digest>,
    /// By epoch and round, the height of the block that its votes certify. A handover also commits the rest
    /// of its init history, which a competing handover may omit (H1).
    certified_heights: BTreeMap<(Epoch, u64), usize>,
}

pub(super) struct BuiltBlock {
    pub(super) header: Header,
    pub(super) batches: Vec<BatchId>,
}

impl BlockTree {
    pub(super) fn new(genesis: Header) -> Self {
        let hash = genesis.compute_hash();
        let block = BuiltBlock { header: genesis, batches: Vec::new() };
        Self {
            blocks: HashMap::from([(hash, block)]),
            committed: vec![hash],
            certified_heights: BTreeMap::new(),
        }
    }

    pub(crate) fn insert_block(
        &mut self,
        hash: Digest,
        header: Header,
        batches: impl Iterator<Item = BatchId>,
    ) {
        self.blocks
            .entry(hash)
            .or_insert_with(|| BuiltBlock { header, batches: batches.collect() });
    }

    pub(super) fn get_block(&self, hash: &Digest) -> Result<&BuiltBlock, Violation> {
        self.blocks.get(hash).ok_or_else(|| Violation::UnknownBlock(shorten(hash)))
    }

    pub(super) fn is_committed(&self, hash: &Digest) -> bool {
        let height = self.blocks.get(hash).map(|block| block.header.height.0 as usize);
        height.and_then(|height| self.committed.get(height)) == Some(hash)
    }

    /// Returns the header of the highest block that may be committed.
    pub(crate) fn get_head(&self) -> &Header {
        &self.blocks[&self.committed[self.committed.len() - 1]].header
    }

    /// Checks that the block that `vote` certifies is on the committed chain or extends it.
    pub(super) fn commit_head(&mut self, vote: &Vote) -> Result<(), Violation> {
        let height = self.get_block(&vote.digest)?.header.height.0 as usize;
        self.certified_heights.insert(vote.get_slot(), height);
        let (mut hash, mut extension) = (vote.digest, Vec::new());
        loop {
            let header = &self.get_block(&hash)?.header;
            match self.committed.get(header.height.0 as usize) {
                Some(committed) if *committed == hash => break,
                Some(committed) => {
                    let (first, second) = (shorten(committed), shorten(&hash));
                    return Err(Violation::CommitOrder { height: header.height, first, second });
                }
                None => extension.push(std::mem::replace(&mut hash, header.parent)),
            }
        }
        self.committed.extend(extension.into_iter().rev());
        Ok(())
    }

    /// Checks that an honest accept, header or notarize vote extends everything that earlier epochs, and
    /// earlier views of its own epoch, may have committed.
    pub(super) fn check_init_order(&self, vote: &Vote) -> Result<(), Violation> {
        let Vote { kind, epoch, round, digest: head } = *vote;
        let slot = (epoch, if kind.get_mark_kind() == VoteKind::Notarize { round } else { 0 });
        let required_height =
            self.certified_heights.range(..slot).map(|(_, &height)| height).max().unwrap_or(0);
        let mut hash = head;
        loop {
            let header = &self.get_block(&hash)?.header;
            let height = header.height.0 as usize;
            if height >= required_height && self.committed.get(height) == Some(&hash) {
                return Ok(());
            }
            if height <= required_height {
                let committed = shorten(&self.committed[required_height]);
                return Err(Violation::InitOrder { epoch, head: shorten(&head), committed });
            }
            hash = header.parent;
        }
    }
}
