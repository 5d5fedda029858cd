//! The cumulative RFC 6962 Merkle tree over all entries.
//!
//! Proofs are built from the hashes of complete subtrees, which never change once they exist.

mod collector;
mod path_cursor;

use borsh::{BorshDeserialize, BorshSerialize};

pub use self::collector::PathCollector;
pub use self::path_cursor::{PathBuilder, PathCursor};
use crate::Digest;

/// The first byte of a hashed leaf.
pub const LEAF_PREFIX: u8 = 0;
const NODE_PREFIX: u8 = 1;

/// The complete subtree over leaves `index << level` to `(index + 1) << level`, end excluded.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Subtree {
    /// 0 for a leaf.
    pub level: u32,
    /// The index among the subtrees of this level.
    pub index: u64,
}

/// The state needed to append to a tree: the hashes of its largest complete subtrees.
#[derive(Debug, Default, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Frontier {
    leaf_count: u64,
    /// One hash for each set bit of `leaf_count`, the largest subtree first.
    hashes: Vec<Digest>,
}

/// Hashes an interior node.
pub fn hash_node(left: &Digest, right: &Digest) -> Digest {
    Digest::hash_pair(NODE_PREFIX, left, right)
}

/// Splits the leaves from `start` to `end` into the fewest complete subtrees, left to right.
pub fn split_range(mut start: u64, end: u64) -> impl Iterator<Item = Subtree> {
    std::iter::from_fn(move || {
        let level = end.checked_sub(start)?.checked_ilog2()?.min(start.trailing_zeros());
        let subtree = Subtree { level, index: start >> level };
        start += 1 << level;
        Some(subtree)
    })
}

/// Builds the RFC 6962 audit path of leaf `index`, which must be below `leaf_count`.
pub fn build_inclusion_proof<E>(
    index: u64,
    leaf_count: u64,
    mut get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    let mut path = Vec::with_capacity(iter_siblings(index, leaf_count).count());
    let mut hashes = Vec::new();
    for sibling in iter_siblings(index, leaf_count) {
        hashes.clear();
        for subtree in split_range(sibling.start, sibling.end) {
            hashes.push(get_hash(subtree)?);
        }
        path.push(fold_right(&hashes));
    }
    Ok(path)
}

/// Returns whether `path` proves `leaf_hash` at `index` in the tree of `leaf_count` and `root`.
pub fn verify_inclusion_proof(
    leaf_hash: Digest,
    index: u64,
    path: &[Digest],
    leaf_count: u64,
    root: &Digest,
) -> bool {
    if index >= leaf_count || iter_siblings(index, leaf_count).count() != path.len() {
        return false;
    }
    let steps = iter_siblings(index, leaf_count).zip(path);
    let computed_root = steps.fold(leaf_hash, |hash, (sibling, sibling_hash)| {
        if sibling.start < index {
            hash_node(sibling_hash, &hash)
        } else {
            hash_node(&hash, sibling_hash)
        }
    });
    computed_root == *root
}

/// Builds the proof of the leaves from `start` to `end`: the hashes of the subtrees before them,
/// then of those after them.
pub fn build_range_proof<E>(
    start: u64,
    end: u64,
    leaf_count: u64,
    get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    split_range(0, start).chain(split_range(end, leaf_count)).map(get_hash).collect()
}

/// Returns the hashes of the subtrees of [`split_range`] over `leaf_hashes` from index `start`.
pub fn hash_subtrees(mut leaf_hashes: &[Digest], start: u64) -> Vec<Digest> {
    let subtrees = split_range(start, start.saturating_add(leaf_hashes.len() as u64));
    let hash_subtree = |subtree: Subtree| {
        let mut hashes = leaf_hashes.split_off(..1 << subtree.level).expect("in range").to_vec();
        while hashes.len() > 1 {
            let pairs = hashes.as_chunks().0.iter();
            hashes = Digest::hash_messages(pairs.map(|[left, right]| get_node_parts(left, right)));
        }
        hashes[0]
    };
    subtrees.map(hash_subtree).collect()
}

/// Returns whether `proof` proves that `subtree_hashes` are those of [`split_range`] over `leaves`
/// in the tree of `leaf_count` and `root`.
pub fn verify_subtrees(
    leaves: std::ops::Range<u64>,
    subtree_hashes: &[Digest],
    proof: &[Digest],
    leaf_count: u64,
    root: &Digest,
) -> bool {
    let (start, end) = (leaves.start, leaves.end);
    let Some((before, after)) = proof.split_at_checked(start.count_ones() as usize) else {
        return false;
    };
    if start > end
        || end > leaf_count
        || split_range(start, end).count() != subtree_hashes.len()
        || split_range(end, leaf_count).count() != after.len()
    {
        return false;
    }
    let mut frontier = Frontier::from_subtrees(leaves, subtree_hashes, before);
    for (subtree, &hash) in split_range(end, leaf_count).zip(after) {
        frontier.append_subtree(subtree.level, hash, |_, _| {});
    }
    frontier.compute_root() == *root
}

impl Frontier {
    /// Loads the frontier of the first `leaf_count` leaves.
    pub fn load<E>(
        leaf_count: u64,
        get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
    ) -> Result<Self, E> {
        let hashes = split_range(0, leaf_count).map(get_hash).collect::<Result<_, E>>()?;
        Ok(Self { leaf_count, hashes })
    }

    /// Returns the frontier at the end of `leaves`. The arguments must pass [`verify_subtrees`].
    pub(crate) fn from_subtrees(
        leaves: std::ops::Range<u64>,
        subtree_hashes: &[Digest],
        proof: &[Digest],
    ) -> Self {
        let hashes = proof[..leaves.start.count_ones() as usize].to_vec();
        let mut frontier = Self { leaf_count: leaves.start, hashes };
        for (subtree, &hash) in split_range(leaves.start, leaves.end).zip(subtree_hashes) {
            frontier.append_subtree(subtree.level, hash, |_, _| {});
        }
        frontier
    }

    /// Returns the number of leaves.
    pub fn get_leaf_count(&self) -> u64 {
        self.leaf_count
    }

    /// Returns the hashes of the subtrees of `split_range(0, leaf_count)`.
    pub fn get_hashes(&self) -> &[Digest] {
        &self.hashes
    }

    /// Appends a leaf, and passes it and each subtree that it completes to `visit`, lowest first.
    pub fn append_leaf(&mut self, leaf_hash: Digest, visit: impl FnMut(Subtree, &Digest)) {
        self.append_subtree(0, leaf_hash, visit);
    }

    /// Appends leaves, and returns the hashes of the subtrees that they complete, by level from 0.
    pub fn append_leaves(&mut self, leaf_hashes: Vec<Digest>) -> Vec<Vec<Digest>> {
        let old_count = self.leaf_count;
        self.leaf_count += leaf_hashes.len() as u64;
        let (mut levels, mut unpaired) = (Vec::new(), Vec::new());
        let mut hashes = leaf_hashes;
        while !hashes.is_empty() {
            let left = ((old_count >> levels.len()) % 2 == 1)
                .then(|| self.hashes.pop().expect("one hash per set bit"));
            let children = [left.as_slice(), &hashes].concat();
            let (pairs, remainder) = children.as_chunks();
            unpaired.extend_from_slice(remainder);
            let nodes = pairs.iter().map(|[left, right]| get_node_parts(left, right));
            levels.push(std::mem::replace(&mut hashes, Digest::hash_messages(nodes)));
        }
        self.hashes.extend(unpaired.iter().rev());
        levels
    }

    /// Computes the root.
    pub fn compute_root(&self) -> Digest {
        fold_right(&self.hashes)
    }

    /// `leaf_count` must be a multiple of `1 << level`.
    fn append_subtree(
        &mut self,
        level: u32,
        mut hash: Digest,
        mut visit: impl FnMut(Subtree, &Digest),
    ) {
        let mut subtree = Subtree { level, index: self.leaf_count >> level };
        self.leaf_count += 1 << level;
        visit(subtree, &hash);
        while subtree.index % 2 == 1 {
            hash = hash_node(&self.hashes.pop().expect("one hash per set bit"), &hash);
            subtree = Subtree { level: subtree.level + 1, index: subtree.index / 2 };
            visit(subtree, &hash);
        }
        self.hashes.push(hash);
    }
}

fn get_node_parts<'a>(left: &'a Digest, right: &'a Digest) -> [&'a [u8]; 3] {
    [&[NODE_PREFIX], &left.0, &right.0]
}

/// Iterates over the leaf ranges of the siblings on the path from leaf `index` to the root.
fn iter_siblings(index: u64, leaf_count: u64) -> impl Iterator<Item = std::ops::Range<u64>> {
    let level_count = u64::BITS - leaf_count.saturating_sub(1).leading_zeros();
    (0..level_count).filter_map(move |level| {
        let start = ((index >> level) ^ 1) << level;
        (start < leaf_count).then(|| start..start.saturating_add(1 << level).min(leaf_count))
    })
}

/// Combines the hashes of adjacent subtrees of decreasing size.
fn fold_right(hashes: &[Digest]) -> Digest {
    let root = hashes.iter().rev().copied().reduce(|right, left| hash_node(&left, &right));
    root.unwrap_or_else(|| Digest::hash_bytes(&[]))
}
