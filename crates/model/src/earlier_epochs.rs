//! One execution of an abort, a handover and a seal, from which a search of the second abort starts.

use std::borrow::Cow;

use kiravale_kernel::Voter;
use kiravale_types::{EntryKind, Request, View, VoteKind};

use crate::Bounds;
use crate::certificates::{Certificate, Statement};
use crate::policy::{Call, Policy};
use crate::proposals::Proposal;
use crate::tree::{BlockIndex, ROOT, Tree};

/// Returns a voter that has committed a seal, and the tree of `bounds` above that seal. The handover
/// discarded blocks that the voter had accepted and prepared, at the heights of the new epoch.
pub fn run_earlier_epochs(bounds: Bounds) -> (Voter, Tree) {
    let depth = bounds.depth + 3;
    let tree =
        Tree::new(Bounds { epoch_count: 3, depth, branch_count: 1, view_count: 2, ..bounds });
    let (policy, mut voter) = (&mut Policy::new(&tree, None), Cow::Owned(tree.create_voter()));
    let mut run_call = |policy: &mut Policy, call: Call, is_vote_expected: bool| {
        let [call, ..] = policy.expand_call(&voter, call);
        let call = call.expect("each proposal is justified");
        assert_eq!(policy.run_call(&mut voter, call).is_some(), is_vote_expected, "{call:?}");
    };
    let build_quorum = |kind, round, block| Certificate::Quorum(Statement { kind, round, block });

    let tip = BlockIndex::from(depth);
    (1..=tip).for_each(|block| run_call(policy, Call::VoteAccept(block), true));
    let tip_height = tree.nodes[tip].block.header.height.0;
    run_call(policy, Call::InsertPrepare(build_quorum(VoteKind::Accept, tip_height, tip)), false);
    run_call(policy, Call::VoteCommit, true);
    run_call(policy, Call::AbortEpoch, false);
    run_call(policy, Call::SignAbortHistory { commit: None }, true);

    let (mut head, mut justification) = (ROOT, Certificate::InitHistory(ROOT));
    for (round, kind) in [(1, EntryKind::Handover), (2, EntryKind::Seal)] {
        head = find_child(&tree, head, kind);
        let proposal =
            Proposal { parent_view: View(round - 1), view: View(round), head, has_block: true };
        let check = policy.build_check((proposal, vec![justification]));
        run_call(policy, check, true);
        justification = build_quorum(VoteKind::Notarize, round, head);
        run_call(policy, Call::VoteFinalize(justification), true);
        run_call(
            policy,
            Call::InsertFinalization(build_quorum(VoteKind::Finalize, round, head)),
            false,
        );
    }
    run_call(policy, Call::VoteNullify(View(3)), true);
    run_call(policy, Call::CommitBlock(build_quorum(VoteKind::Finalize, 2, head)), false);
    (voter.into_owned(), Tree::from_seal(bounds, tree.consortium, &tree.nodes[head]))
}

/// Returns the valid child of `parent` whose system entry has `kind`.
fn find_child(tree: &Tree, parent: BlockIndex, kind: EntryKind) -> BlockIndex {
    let index = tree.nodes.iter().position(|node| {
        node.is_valid
            && node.block.header.parent == tree.nodes[parent].state.head
            && node.block.inputs.system_entry.as_ref().map(Request::get_kind) == Some(kind)
    });
    index.expect("the tree has three epochs")
}
