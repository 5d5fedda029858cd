//! Audit paths from one pass over the leaves.

use std::collections::HashMap;

use super::{Frontier, Subtree, hash_node, iter_siblings, split_range};
use crate::Digest;

/// Keeps only the hashes that the paths of the selected leaves need.
#[derive(Debug)]
pub struct PathCollector {
    /// The leaves before `last_leaf`.
    tree: Frontier,
    last_leaf: Option<Digest>,
    /// The indexes of the selected leaves, in increasing order.
    selected: Vec<u64>,
    /// By their ranges of leaves.
    siblings: HashMap<std::ops::Range<u64>, Digest>,
}

impl PathCollector {
    /// Starts after the leaves of `tree`.
    pub fn new(tree: Frontier) -> Self {
        Self { tree, last_leaf: None, selected: Vec::new(), siblings: HashMap::new() }
    }

    /// Appends the next leaf.
    pub fn append_leaf(&mut self, leaf_hash: Digest, is_selected: bool) {
        let get_leaves = |Subtree { level, index }| index << level..(index + 1) << level;
        if let Some(previous) = self.last_leaf.replace(leaf_hash) {
            self.tree.append_leaf(previous, |subtree, &hash| {
                let get_ancestor = |index: &u64| index >> subtree.level;
                if self.selected.binary_search_by_key(&(subtree.index ^ 1), get_ancestor).is_ok() {
                    self.siblings.insert(get_leaves(subtree), hash);
                }
            });
        }
        if is_selected {
            self.selected.push(self.tree.leaf_count);
            let ranges = split_range(0, self.tree.leaf_count).map(get_leaves);
            self.siblings.extend(ranges.zip(self.tree.hashes.iter().copied()));
        }
    }

    /// Returns the path of the last leaf in the tree that ends with it.
    pub fn build_last_path(&self) -> Vec<Digest> {
        self.tree.hashes.iter().rev().copied().collect()
    }

    /// Returns the path of the selected leaf `index` in a tree of `leaf_count` leaves. `last_path`
    /// must be the path of the last appended leaf in that tree.
    pub fn build_path(&self, index: u64, last_path: &[Digest], leaf_count: u64) -> Vec<Digest> {
        let last_index = self.tree.leaf_count;
        let mut last_steps = iter_siblings(last_index, leaf_count).zip(last_path);
        let mut last_hash = self.last_leaf.expect("a leaf is selected");
        if index == last_index {
            return last_path.to_vec();
        }
        // The two paths are equal above the sibling that contains the other leaf.
        for (sibling, hash) in last_steps.by_ref().take_while(|(it, _)| !it.contains(&index)) {
            let is_left = sibling.start < last_index;
            last_hash =
                if is_left { hash_node(hash, &last_hash) } else { hash_node(&last_hash, hash) };
        }
        let lower = iter_siblings(index, leaf_count).take_while(|it| !it.contains(&last_index));
        let upper = last_steps.map(|(_, &hash)| hash);
        lower.map(|sibling| self.siblings[&sibling]).chain([last_hash]).chain(upper).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::build_inclusion_proof;

    #[test]
    fn the_paths_from_every_range_are_those_of_the_whole_tree() {
        let leaves = (0..18).map(|index| Digest::hash_bytes(&[index])).collect();
        let levels = Frontier::default().append_leaves(leaves);
        let get_hash = |it: Subtree| Ok::<_, ()>(levels[it.level as usize][it.index as usize]);
        for leaf_count in 1..=18 {
            let get_path = |index| build_inclusion_proof(index, leaf_count, get_hash).unwrap();
            for range in (1..=leaf_count).flat_map(|end| (0..end).map(move |start| start..end)) {
                for selected in range.clone() {
                    let mut paths =
                        PathCollector::new(Frontier::load(range.start, get_hash).unwrap());
                    for index in range.clone() {
                        paths.append_leaf(levels[0][index as usize], index == selected);
                    }
                    let path = paths.build_path(selected, &get_path(range.end - 1), leaf_count);
                    assert_eq!(path, get_path(selected));
                }
            }
        }
    }
}
