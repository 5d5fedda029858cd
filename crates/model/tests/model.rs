//! The kernel passes the model check, and each planted bug outside it fails the check.
//! `tools/mutants.toml` names these tests for the bugs that it plants in the kernel.

use kiravale_model::{Bounds, Mutation, Property, check_model};

const OPTIMISTIC: Bounds = Bounds {
    validator_count: 4,
    epoch_count: 1,
    depth: 2,
    branch_count: 2,
    view_count: 1,
    term_length: 1,
    votes_on_headers: false,
    separates_proposals: false,
    starts_in_bft_mode: false,
    follows_abort: false,
    loses_state: false,
    changes_set: false,
    rotates_key: false,
};
const BFT: Bounds = Bounds { epoch_count: 2, depth: 0, view_count: 2, ..OPTIMISTIC };
const SECOND_ABORT: Bounds = Bounds { follows_abort: true, ..OPTIMISTIC };
const REJOIN: Bounds = Bounds { loses_state: true, ..OPTIMISTIC };

const SET_CHANGE: Bounds = Bounds { epoch_count: 3, changes_set: true, ..BFT };
const ROTATION: Bounds = Bounds { rotates_key: true, ..SET_CHANGE };

/// A quorum is four, and a majority three.
const HEADER_VOTES: Bounds =
    Bounds { validator_count: 5, votes_on_headers: true, term_length: 2, ..BFT };
const SEPARATE: Bounds = Bounds { separates_proposals: true, ..HEADER_VOTES };
/// The smallest set in which a majority is below a quorum, and two quorums share one honest validator.
const SEVEN: Bounds = Bounds { validator_count: 7, ..SEPARATE };
const THREE_VIEWS: Bounds = Bounds { view_count: 3, ..SEPARATE };
/// A seal, a child of it, and a proposal on that child, in one term.
const AFTER_SEAL: Bounds = Bounds {
    epoch_count: 3,
    branch_count: 1,
    term_length: 3,
    starts_in_bft_mode: true,
    ..THREE_VIEWS
};

/// `committed_block_counts` shows that the search reached the end of `bounds`.
#[track_caller]
fn assert_no_violation(bounds: Bounds, committed_block_counts: &[usize]) {
    let statistics = check_model(bounds, None).unwrap_or_else(|execution| panic!("{execution}"));
    println!("{bounds:?}: {statistics:?}");
    assert_eq!(statistics.committed_block_counts, committed_block_counts, "{statistics:?}");
}

#[test]
fn holds_for_three_conflicting_chains() {
    assert_no_violation(Bounds { branch_count: 3, ..OPTIMISTIC }, &[2]);
}

#[test]
fn holds_for_chains_of_three_blocks() {
    assert_no_violation(Bounds { depth: 3, ..OPTIMISTIC }, &[3]);
}

#[test]
fn holds_across_a_handover() {
    assert_no_violation(Bounds { epoch_count: 2, depth: 1, ..OPTIMISTIC }, &[1, 1]);
}

#[test]
fn holds_across_a_second_handover() {
    assert_no_violation(Bounds { epoch_count: 2, depth: 1, ..SECOND_ABORT }, &[1, 1]);
}

#[test]
fn holds_across_a_second_handover_of_two_blocks() {
    assert_no_violation(Bounds { epoch_count: 2, ..SECOND_ABORT }, &[2, 1]);
}

#[test]
fn holds_for_a_second_abort_of_three_conflicting_chains() {
    assert_no_violation(Bounds { branch_count: 3, ..SECOND_ABORT }, &[2]);
}

#[test]
fn holds_with_a_pipelined_term_after_a_handover() {
    assert_no_violation(Bounds { depth: 1, term_length: 2, ..BFT }, &[1, 2]);
}

#[test]
fn holds_with_pipelined_terms_after_a_second_abort() {
    let bounds = Bounds { view_count: 3, term_length: 2, follows_abort: true, ..BFT };
    assert_no_violation(bounds, &[0, 3]);
}

#[test]
fn holds_with_pipelined_terms() {
    assert_no_violation(Bounds { view_count: 3, term_length: 2, ..BFT }, &[0, 3]);
}

#[test]
fn holds_over_three_epochs() {
    assert_no_violation(Bounds { epoch_count: 3, ..BFT }, &[0, 2, 1]);
}

#[test]
fn holds_over_four_epochs_with_three_branches() {
    let bounds = Bounds { epoch_count: 2, depth: 1, branch_count: 3, ..SECOND_ABORT };
    assert_no_violation(bounds, &[1, 1]);
}

#[test]
fn holds_over_five_epochs_with_three_branches() {
    let bounds = Bounds { epoch_count: 3, branch_count: 3, follows_abort: true, ..BFT };
    assert_no_violation(bounds, &[0, 2, 1]);
}

#[test]
#[ignore = "takes 9 minutes and 1.6 GB in a release build"]
fn holds_over_four_epochs_with_three_branches_of_two_blocks() {
    assert_no_violation(Bounds { epoch_count: 2, branch_count: 3, ..SECOND_ABORT }, &[2, 1]);
}

#[test]
fn holds_over_four_epochs_with_three_branches_and_three_views() {
    let bounds = Bounds { branch_count: 3, view_count: 3, follows_abort: true, ..BFT };
    assert_no_violation(bounds, &[0, 3]);
}

#[test]
fn holds_with_a_rejoin_in_optimistic_mode() {
    assert_no_violation(REJOIN, &[2]);
}

#[test]
fn holds_with_a_pipelined_term_after_a_rejoin() {
    assert_no_violation(Bounds { depth: 1, term_length: 2, loses_state: true, ..BFT }, &[1, 2]);
}

#[test]
fn holds_across_a_set_change() {
    assert_no_violation(SET_CHANGE, &[0, 2, 1]);
}

#[test]
fn holds_with_a_pipelined_view_after_a_set_change() {
    let bounds = Bounds { branch_count: 1, view_count: 3, term_length: 3, ..SET_CHANGE };
    assert_no_violation(bounds, &[0, 3, 1]);
}

#[test]
fn holds_across_a_rotation_whose_retired_key_still_votes() {
    assert_no_violation(ROTATION, &[0, 2, 1]);
}

#[test]
fn holds_for_five_validators_in_optimistic_mode() {
    assert_no_violation(Bounds { validator_count: 5, ..REJOIN }, &[2]);
}

#[test]
fn holds_with_header_votes_and_all_calls_in_any_order() {
    assert_no_violation(HEADER_VOTES, &[0, 2]);
}

#[test]
fn holds_with_header_votes_in_two_views() {
    for validator_count in 4..=7 {
        assert_no_violation(Bounds { validator_count, epoch_count: 3, ..SEPARATE }, &[0, 2, 1]);
    }
}

#[test]
fn holds_with_header_votes_in_three_views() {
    assert_no_violation(THREE_VIEWS, &[0, 3]);
}

#[test]
fn holds_for_seven_validators_with_header_votes_in_three_views() {
    assert_no_violation(Bounds { view_count: 3, term_length: 3, ..SEVEN }, &[0, 3]);
}

#[test]
fn holds_with_header_votes_after_a_seal() {
    assert_no_violation(AFTER_SEAL, &[0, 3, 1]);
}

#[test]
fn holds_with_header_votes_after_a_handover_and_a_rejoin() {
    assert_no_violation(Bounds { depth: 1, loses_state: true, ..SEPARATE }, &[1, 2]);
}

#[test]
fn holds_with_header_votes_across_a_rotation() {
    for bounds in [SEPARATE, SEVEN] {
        let bounds = Bounds { epoch_count: 3, changes_set: true, rotates_key: true, ..bounds };
        assert_no_violation(bounds, &[0, 2, 1]);
    }
}

#[test]
#[ignore = "takes 4 minutes and 1.7 GB in a test build"]
fn holds_with_header_votes_and_all_calls_across_a_seal_and_in_three_views() {
    let sealed = Bounds { epoch_count: 3, ..HEADER_VOTES };
    assert_no_violation(sealed, &[0, 2, 1]);
    assert_no_violation(Bounds { changes_set: true, ..sealed }, &[0, 2, 1]);
    let bounds = Bounds { epoch_count: 2, separates_proposals: false, ..AFTER_SEAL };
    assert_no_violation(bounds, &[0, 3]);
}

#[test]
#[ignore = "takes 5 minutes in a test build"]
fn holds_for_seven_validators_with_header_votes_in_four_views() {
    assert_no_violation(Bounds { view_count: 4, ..SEVEN }, &[0, 4]);
}

#[test]
#[ignore = "takes 2 minutes in a test build"]
fn holds_with_header_votes_in_three_views_after_a_rejoin_and_across_a_set_change() {
    assert_no_violation(Bounds { depth: 1, loses_state: true, ..THREE_VIEWS }, &[1, 3]);
    let bounds =
        Bounds { epoch_count: 3, view_count: 3, term_length: 3, changes_set: true, ..SEVEN };
    assert_no_violation(bounds, &[0, 3, 1]);
}

/// Defines a test that expects `(Mutation, bounds) => Property`.
macro_rules! define_mutation_tests {
    ($($name:ident: ($mutation:ident, $bounds:ident) => $property:ident,)*) => {$(
        #[test]
        fn $name() {
            let execution = check_model($bounds, Some(Mutation::$mutation)).unwrap_err();
            assert_eq!(execution.property, Property::$property, "{execution}");
        }
    )*};
}

define_mutation_tests! {
    detects_low_unanimous_threshold: (LowUnanimousThreshold, OPTIMISTIC) => AbortOrder,
    detects_forgotten_accept_vote: (ForgottenAcceptVote, OPTIMISTIC) => AbortOrder,
    detects_forgotten_commit_vote: (ForgottenCommitVote, OPTIMISTIC) => AbortOrder,
    detects_forgotten_accept_vote_in_a_second_abort: (ForgottenAcceptVote, SECOND_ABORT) => AbortOrder,
    detects_forgotten_rejoin_block: (ForgottenRejoinBlock, REJOIN) => AbortOrder,
    detects_unsynced_seal: (UnsyncedSeal, SET_CHANGE) => CommitOrder,
    detects_counted_retired_key: (CountedRetiredKey, ROTATION) => CommitOrder,
    detects_forgotten_notarize_vote: (ForgottenNotarizeVote, BFT) => CommitOrder,
    detects_forgotten_header_vote: (ForgottenHeaderVote, SEPARATE) => CommitOrder,
    detects_forgotten_header_vote_of_seven: (ForgottenHeaderVote, SEVEN) => CommitOrder,
    detects_forgotten_finalize_vote: (ForgottenFinalizeVote, BFT) => CommitOrder,
    detects_forgotten_nullify_vote: (ForgottenNullifyVote, BFT) => CommitOrder,
}
