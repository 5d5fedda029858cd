//! Builds and verifies the audit paths of many leaves of one tree. Two paths are equal above the lowest
//! common ancestor of their leaves, so a sorted sequence costs as many hashes as one proof of all.

use super::{Subtree, fold_right, hash_node, iter_siblings, split_range};
use crate::Digest;

/// Remembers the last path that it has verified.
#[derive(Debug)]
pub struct PathCursor {
    leaf_count: u64,
    /// The leaf of that path, if there is one.
    index: Option<u64>,
    /// Its hashes, from the top.
    siblings: Vec<Digest>,
    /// The root, and then the node beside each of `siblings`.
    nodes: Vec<Digest>,
    /// The nodes of the path that is being verified. It is a field only to keep its allocation.
    own_nodes: Vec<Digest>,
}

/// Remembers the last path that it has built. All calls must be for prefixes of one tree.
#[derive(Debug, Default)]
pub struct PathBuilder {
    /// The index of that path's leaf, and the leaf count of its tree.
    leaf: Option<(u64, u64)>,
    path: Vec<Digest>,
}

impl PathBuilder {
    /// Like [`super::build_inclusion_proof`].
    pub fn build_path<E>(
        &mut self,
        index: u64,
        leaf_count: u64,
        get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
    ) -> Result<Vec<Digest>, E> {
        let last_index = self.leaf.filter(|leaf| leaf.1 == leaf_count).map(|leaf| leaf.0);
        let counts = split_path(index, last_index, leaf_count);
        let mut path = build_own_path(index, leaf_count, counts, get_hash)?;
        path.extend_from_slice(&self.path[self.path.len() - counts.1..]);
        self.path.clone_from(&path);
        self.leaf = Some((index, leaf_count));
        Ok(path)
    }
}

impl PathCursor {
    /// Returns a cursor in the tree of `leaf_count` and `root`.
    pub fn new(leaf_count: u64, root: Digest) -> Self {
        let (siblings, own_nodes) = Default::default();
        Self { leaf_count, index: None, siblings, nodes: vec![root], own_nodes }
    }

    /// Moves to the tree of `leaf_count` and `root`. It forgets the last path if that is another tree.
    pub fn select_tree(&mut self, leaf_count: u64, root: Digest) {
        if (self.leaf_count, self.nodes[0]) != (leaf_count, root) {
            (self.leaf_count, self.nodes[0], self.index) = (leaf_count, root, None);
        }
    }

    /// Like [`super::build_inclusion_proof`].
    pub fn build_path<E>(
        &self,
        index: u64,
        get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
    ) -> Result<Vec<Digest>, E> {
        let counts = split_path(index, self.index, self.leaf_count);
        let mut path = build_own_path(index, self.leaf_count, counts, get_hash)?;
        path.extend(self.siblings[..counts.1].iter().rev());
        Ok(path)
    }

    /// Like [`super::verify_inclusion_proof`].
    pub fn verify_path(&mut self, leaf_hash: Digest, index: u64, path: &[Digest]) -> bool {
        if index >= self.leaf_count {
            return false;
        }
        let (own_count, shared_count) = split_path(index, self.index, self.leaf_count);
        let Some((own_path, shared_path)) = path.split_at_checked(own_count) else { return false };
        let mut hash = leaf_hash;
        self.own_nodes.clear();
        for (sibling, sibling_hash) in iter_siblings(index, self.leaf_count).zip(own_path) {
            self.own_nodes.push(hash);
            hash = match sibling.start < index {
                true => hash_node(sibling_hash, &hash),
                false => hash_node(&hash, sibling_hash),
            };
        }
        let is_valid = hash == self.nodes[shared_count]
            && shared_path.iter().rev().eq(&self.siblings[..shared_count]);
        if is_valid {
            self.index = Some(index);
            self.siblings.truncate(shared_count);
            self.siblings.extend(own_path.iter().rev());
            self.nodes.truncate(shared_count + 1);
            self.nodes.extend(self.own_nodes.iter().rev());
        }
        is_valid
    }
}

/// Returns the numbers of hashes in the path of `index` that the path of `last_index` lacks, and that it has.
fn split_path(index: u64, last_index: Option<u64>, leaf_count: u64) -> (usize, usize) {
    let count_from = |level: u32| {
        let shift = |value: u64| value.unbounded_shr(level);
        iter_siblings(shift(index), shift(leaf_count - 1) + 1).count()
    };
    let shared_count =
        last_index.map_or(0, |last| count_from(u64::BITS - (last ^ index).leading_zeros()));
    (count_from(0) - shared_count, shared_count)
}

/// Builds the first `own_count` hashes of the path of `index`, with capacity for the shared ones.
fn build_own_path<E>(
    index: u64,
    leaf_count: u64,
    (own_count, shared_count): (usize, usize),
    mut get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
) -> Result<Vec<Digest>, E> {
    let mut path = Vec::with_capacity(own_count + shared_count);
    for sibling in iter_siblings(index, leaf_count).take(own_count) {
        let start = path.len();
        for subtree in split_range(sibling.start, sibling.end) {
            path.push(get_hash(subtree)?);
        }
        path[start] = fold_right(&path[start..]);
        path.truncate(start + 1);
    }
    Ok(path)
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::merkle::{Frontier, build_inclusion_proof};

    #[test]
    fn cursor_agrees_with_single_proofs_after_every_other_leaf() {
        let (mut cursor, mut builder) = (PathCursor::new(0, Digest::ZERO), PathBuilder::default());
        for leaf_count in 1..=21u64 {
            let mut frontier = Frontier::default();
            let leaves = (0..leaf_count).map(|index| Digest::hash_bytes(&index.to_le_bytes()));
            let levels = frontier.append_leaves(leaves.collect());
            let get_hash =
                |it: Subtree| Ok::<_, Infallible>(levels[it.level as usize][it.index as usize]);
            let pairs = (0..leaf_count.pow(2)).flat_map(|it| [it / leaf_count, it % leaf_count]);
            for index in pairs {
                cursor.select_tree(leaf_count, frontier.compute_root());
                let Ok(path) = build_inclusion_proof(index, leaf_count, get_hash);
                assert_eq!(builder.build_path(index, leaf_count, get_hash), Ok(path.clone()));
                assert_eq!(cursor.build_path(index, get_hash), Ok(path.clone()));
                let leaf = levels[0][index as usize];
                for changed_index in 0..path.len() {
                    let mut false_path = path.clone();
                    false_path[changed_index].0[0] ^= 1;
                    assert!(!cursor.verify_path(leaf, index, &false_path));
                    assert!(!cursor.verify_path(leaf, index, &path[..changed_index]));
                }
                assert!(!cursor.verify_path(leaf, index, &[&path[..], &[leaf]].concat()));
                assert!(!cursor.verify_path(leaf, index + 1, &path));
                assert!(!cursor.verify_path(Digest::ZERO, index, &path));
                assert!(cursor.verify_path(leaf, index, &path));
            }
            let index = leaf_count - 1;
            let Ok(path) = build_inclusion_proof(index, leaf_count, get_hash);
            cursor.select_tree(leaf_count, Digest::ZERO);
            assert!(!cursor.verify_path(levels[0][index as usize], index, &path));
        }
    }
}
