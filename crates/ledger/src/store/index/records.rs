//! What consecutive blocks add to the [`super::Tables`].

use kiravale_types::merkle::{self, Subtree};
use kiravale_types::{Digest, Header, Height};

use super::EntryLocation;
use crate::LedgerBlock;
use crate::store::block_codec::count_prefix_bytes;
use crate::store::scan::ScanStart;

#[derive(Debug)]
pub struct TableRecords {
    /// The header of the block before the first one here.
    pub parent: Header,
    pub start_offset: u64,
    pub end_offset: u64,
    /// The start of each block.
    pub block_offsets: Vec<u64>,
    pub locations: Vec<EntryLocation>,
    /// The subtree hashes by level. A level starts at an even index, with a hash of the parent's
    /// frontier if need be, so the proof of an entry here needs no other source.
    levels: Vec<Vec<Digest>>,
}

impl TableRecords {
    /// Returns an empty set of records for the blocks from `start`.
    pub fn new(start: &ScanStart, entry_capacity: usize) -> Self {
        let mut levels: Vec<_> =
            (0..u64::BITS).map(|level| Vec::with_capacity(entry_capacity >> level)).collect();
        let subtrees = merkle::split_range(0, start.parent.entry_count);
        for (subtree, &hash) in subtrees.zip(start.frontier.get_hashes()) {
            levels[subtree.level as usize].push(hash);
        }
        Self {
            parent: start.parent,
            start_offset: start.offset,
            end_offset: start.offset,
            block_offsets: Vec::new(),
            locations: Vec::with_capacity(entry_capacity),
            levels,
        }
    }

    pub fn append_block(&mut self, block: &LedgerBlock) {
        let Header { height, timestamp, .. } = *block.get_header();
        self.block_offsets.push(self.end_offset);
        self.end_offset += count_prefix_bytes(&block.block);
        for entry in &block.entries {
            let (offset, length) = (self.end_offset, entry.as_bytes().len() as u32);
            self.locations.push(EntryLocation { offset, length, height, timestamp });
            self.end_offset += u64::from(length);
        }
        for (level, hashes) in self.levels.iter_mut().zip(&block.tree.levels) {
            level.extend_from_slice(hashes);
        }
    }

    pub fn get_byte_count(&self) -> u64 {
        self.end_offset - self.start_offset
    }

    pub fn get_block_offset(&self, height: Height) -> Option<u64> {
        let index = height.0.checked_sub(self.parent.height.0 + 1)?;
        self.block_offsets.get(index as usize).copied()
    }

    /// Returns the locations from `position` on, or `None` if its entry is not here.
    pub fn get_locations(&self, position: u64) -> Option<&[EntryLocation]> {
        let index = position.checked_sub(self.parent.entry_count)?;
        self.locations.get(index as usize..).filter(|locations| !locations.is_empty())
    }

    pub fn get_subtree_hash(&self, Subtree { level, index }: Subtree) -> Option<Digest> {
        let index = index.checked_sub((self.parent.entry_count >> level) & !1)?;
        self.levels[level as usize].get(index as usize).copied()
    }

    /// Returns the hashes of the subtrees of `level` that the blocks here complete.
    pub fn get_new_hashes(&self, level: u32) -> &[Digest] {
        &self.levels[level as usize][(self.parent.entry_count >> level) as usize % 2..]
    }
}
