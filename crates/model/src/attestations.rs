//! C2: what an honest validator has done before each of its attestations.

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use crate::Property;
use crate::certificates::{State, iter_notarized_blocks};
use crate::graph::Graph;
use crate::policy::Output;
use crate::tree::{BlockIndex, Tree};

/// Bit `i` stands for the block at index `i` of a list.
type BlockMask = u128;

/// Checks that in every execution of `graph`, an attested head is built, and each block above its
/// highest notarized ancestor has passed the full check. By induction, so has every ancestor of a
/// notarized head, at one of the honest attesters of it or of an earlier notarization.
pub fn check_attestations(tree: &Tree, state: &State, graph: &Graph) -> Result<(), Property> {
    let is_notarized = |block| iter_notarized_blocks(state).any(|it| tree.is_extension(it, block));
    let mut blocks = IndexSet::<BlockIndex, FxBuildHasher>::default();
    let mut get_mask = |block| -> BlockMask {
        let bit = BlockMask::checked_shl(1, blocks.insert_full(block).0 as u32);
        bit.expect("the attested blocks fit into a mask")
    };
    // For each attested head: its own bit, and those of the blocks that need a full check.
    let mut masks: Vec<Option<(BlockMask, BlockMask)>> = vec![None; tree.nodes.len()];
    // For each state: the blocks that every execution up to it has checked.
    let mut checked: Vec<Option<BlockMask>> = vec![None; graph.len()];
    let mut pending = vec![(0, 0)];
    while let Some((node, mask)) = pending.pop() {
        let mask = mask & checked[node].unwrap_or(!0);
        if checked[node].replace(mask) == Some(mask) {
            continue;
        }
        for &(next, output) in &graph[node] {
            let Some(Output::Attestation { statement, checks_block, .. }) = output else {
                pending.push((next, mask));
                continue;
            };
            let head = &tree.nodes[statement.block];
            let (own, required) = *masks[statement.block].get_or_insert_with(|| {
                let ancestors = head.path.iter().copied();
                let unproven = ancestors.filter(|&it| tree.is_bft_block(it) && !is_notarized(it));
                (get_mask(statement.block), unproven.fold(0, |all, it| all | get_mask(it)))
            });
            let mask = if checks_block { mask | own } else { mask };
            if !head.is_buildable {
                return Err(Property::Storage);
            } else if required & !mask != 0 {
                return Err(Property::FullCheck);
            }
            pending.push((next, mask));
        }
    }
    Ok(())
}
