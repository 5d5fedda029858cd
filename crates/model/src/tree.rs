//! The blocks that a sequencer can propose in one optimistic epoch: a complete tree.

use crate::Bounds;

/// An index in level order.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Block(pub u8);

/// A bit set of blocks.
#[derive(Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BlockSet(u32);

pub struct Tree {
    branch_count: u8,
    /// For each block, the path from the seal to it, both included.
    paths: Vec<Vec<Block>>,
}

impl Block {
    /// The seal that opened the epoch. As a certificate's block it stands for "none".
    pub const SEAL: Self = Self(0);
}

impl BlockSet {
    pub fn insert(&mut self, block: Block) {
        self.0 |= 1 << block.0;
    }

    pub fn contains(self, block: Block) -> bool {
        self.0 & (1 << block.0) != 0
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    /// Iterates in order of height.
    pub fn iter(mut self) -> impl Iterator<Item = Block> + Clone {
        std::iter::from_fn(move || {
            let block = (self.0 != 0).then(|| Block(self.0.trailing_zeros() as u8))?;
            self.0 &= self.0 - 1;
            Some(block)
        })
    }
}

impl FromIterator<Block> for BlockSet {
    fn from_iter<I: IntoIterator<Item = Block>>(blocks: I) -> Self {
        Self(blocks.into_iter().fold(0, |bits, block| bits | 1 << block.0))
    }
}

impl std::fmt::Debug for BlockSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter().map(|block| block.0)).finish()
    }
}

impl Tree {
    pub fn new(bounds: &Bounds) -> Self {
        let block_count = bounds.count_blocks();
        assert!(block_count <= Bounds::MAX_BLOCK_COUNT, "{bounds:?} yields {block_count} blocks");
        let mut tree = Self { branch_count: bounds.branch_count, paths: vec![vec![Block::SEAL]] };
        for block in (1..block_count as u8).map(Block) {
            tree.paths.push([tree.get_path(tree.get_parent(block)), &[block]].concat());
        }
        tree
    }

    /// Iterates over all blocks, the seal first.
    pub fn iter_blocks(&self) -> impl Iterator<Item = Block> + Clone + use<> {
        (0..self.paths.len() as u8).map(Block)
    }

    /// `block` must not be the seal.
    pub fn get_parent(&self, block: Block) -> Block {
        Block((block.0 - 1) / self.branch_count)
    }

    /// `block` must not be the seal.
    pub fn get_previous_sibling(&self, block: Block) -> Option<Block> {
        (!(block.0 - 1).is_multiple_of(self.branch_count)).then(|| Block(block.0 - 1))
    }

    /// Returns the blocks from the seal to `block`, both included.
    pub fn get_path(&self, block: Block) -> &[Block] {
        &self.paths[usize::from(block.0)]
    }

    /// Returns the height above the seal.
    pub fn get_height(&self, block: Block) -> u8 {
        self.get_path(block).len() as u8 - 1
    }

    /// Returns whether `block` is `ancestor` or descends from it.
    pub fn is_extension(&self, block: Block, ancestor: Block) -> bool {
        self.get_path(block).contains(&ancestor)
    }
}

impl Bounds {
    /// The limit of [`Bounds::count_blocks`].
    pub const MAX_BLOCK_COUNT: u32 = u32::BITS;

    /// Returns the number of blocks in an optimistic epoch's tree, the seal included.
    pub fn count_blocks(&self) -> u32 {
        (0..=self.depth).map(|height| u32::from(self.branch_count).pow(height.into())).sum()
    }
}
