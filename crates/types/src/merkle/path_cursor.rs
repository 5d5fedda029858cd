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
}

impl PathCursor {
    /// Returns a cursor in the tree of `leaf_count` and `root`.
    pub fn new(leaf_count: u64, root: Digest) -> Self {
        Self { leaf_count, index: None, siblings: Vec::new(), nodes: vec![root] }
    }

    /// Like [`super::build_inclusion_proof`].
    pub fn build_path<E>(
        &self,
        index: u64,
        mut get_hash: impl FnMut(Subtree) -> Result<Digest, E>,
    ) -> Result<Vec<Digest>, E> {
        let (own_count, shared_count) = self.split_path(index);
        let (mut path, mut hashes) = (Vec::with_capacity(own_count + shared_count), Vec::new());
        for sibling in iter_siblings(index, self.leaf_count).take(own_count) {
            hashes.clear();
            for subtree in split_range(sibling.start, sibling.end) {
                hashes.push(get_hash(subtree)?);
            }
            path.push(fold_right(&hashes));
        }
        path.extend(self.siblings[..shared_count].iter().rev());
        Ok(path)
    }

    /// Like [`super::verify_inclusion_proof`].
    pub fn verify_path(&mut self, leaf_hash: Digest, index: u64, path: &[Digest]) -> bool {
        if index >= self.leaf_count {
            return false;
        }
        let (own_count, shared_count) = self.split_path(index);
        let Some((own_path, shared_path)) = path.split_at_checked(own_count) else { return false };
        let (mut hash, mut own_nodes) = (leaf_hash, Vec::with_capacity(own_count));
        for (sibling, sibling_hash) in iter_siblings(index, self.leaf_count).zip(own_path) {
            own_nodes.push(hash);
            hash = match sibling.start < index {
                true => hash_node(sibling_hash, &hash),
                false => hash_node(&hash, sibling_hash),
            };
        }
        let is_valid = hash == self.nodes[shared_count]
            && shared_path.iter().rev().eq(&self.siblings[..shared_count]);
        if is_valid {
            self.index = Some(index);
            self.siblings.splice(shared_count.., own_path.iter().rev().copied());
            self.nodes.splice(shared_count + 1.., own_nodes.into_iter().rev());
        }
        is_valid
    }

    /// Returns the numbers of hashes in the path of `index` that the last path lacks, and that it has.
    fn split_path(&self, index: u64) -> (usize, usize) {
        let count_from = |level: u32| {
            let shift = |value: u64| value.unbounded_shr(level);
            iter_siblings(shift(index), shift(self.leaf_count - 1) + 1).count()
        };
        let shared_count =
            self.index.map_or(0, |last| count_from(u64::BITS - (last ^ index).leading_zeros()));
        (count_from(0) - shared_count, shared_count)
    }
}

#[cfg(test)]
mod tests {
    use std::convert::Infallible;

    use super::*;
    use crate::merkle::{Frontier, build_inclusion_proof};

    #[test]
    fn cursor_agrees_with_single_proofs_after_every_other_leaf() {
        for leaf_count in 1..=21u64 {
            let mut frontier = Frontier::default();
            let leaves = (0..leaf_count).map(|index| Digest::hash_bytes(&index.to_le_bytes()));
            let levels = frontier.append_leaves(leaves.collect());
            let get_hash =
                |it: Subtree| Ok::<_, Infallible>(levels[it.level as usize][it.index as usize]);
            let mut cursor = PathCursor::new(leaf_count, frontier.compute_root());
            let pairs = (0..leaf_count.pow(2)).flat_map(|it| [it / leaf_count, it % leaf_count]);
            for index in pairs {
                let Ok(path) = build_inclusion_proof(index, leaf_count, get_hash);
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
        }
    }
}
