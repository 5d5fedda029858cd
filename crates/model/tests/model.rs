//! The protocol passes the model check, and each planted bug fails it.

use kiravale_model::{Bounds, Mutation, Property, check_model};

#[track_caller]
fn assert_no_violation(bounds: Bounds) {
    let statistics = check_model(bounds, None).unwrap_or_else(|execution| panic!("{execution}"));
    assert!(statistics.state_counts.iter().all(|&count| count > 0), "{statistics:?}");
    assert!(statistics.chain_change_count > 0, "{statistics:?}");
}

#[test]
fn holds_over_four_epochs() {
    assert_no_violation(Bounds {
        epoch_count: 4,
        depth: 2,
        branch_count: 3,
        view_count: 3,
        term_length: 1,
    });
}

#[test]
fn holds_with_pipelined_terms() {
    assert_no_violation(Bounds {
        epoch_count: 2,
        depth: 2,
        branch_count: 2,
        view_count: 3,
        term_length: 2,
    });
}

#[test]
fn holds_for_chains_of_three_blocks() {
    assert_no_violation(Bounds {
        epoch_count: 1,
        depth: 3,
        branch_count: 2,
        view_count: 1,
        term_length: 1,
    });
}

/// Defines a test that expects `Mutation => (Property, epoch)`.
macro_rules! define_mutation_tests {
    ($($name:ident: $mutation:ident => ($property:ident, $epoch:literal),)*) => {$(
        #[test]
        fn $name() {
            // Longer terms multiply the states, so only the bugs that need them get them.
            let (view_count, term_length) = match Mutation::$mutation {
                Mutation::FinalizeLaterInTerm => (3, 2),
                Mutation::PipelinedOnOtherVote => (2, 2),
                _ => (2, 1),
            };
            let bounds = Bounds { epoch_count: 4, depth: 2, branch_count: 2, view_count, term_length };
            let execution = check_model(bounds, Some(Mutation::$mutation)).unwrap_err();
            let expected = (Property::$property, $epoch);
            assert_eq!((execution.property, execution.epoch), expected, "{execution}");
        }
    )*};
}

define_mutation_tests! {
    detects_low_unanimous_threshold: LowUnanimousThreshold => (AbortOrder, 1),
    detects_low_init_threshold: LowInitThreshold => (InitOrder, 1),
    detects_high_init_threshold: HighInitThreshold => (AbortOrder, 1),
    detects_earlier_epoch_certificate: EarlierEpochCertificate => (AbortOrder, 3),
    detects_truncated_history: TruncatedHistory => (AbortOrder, 1),
    detects_unverified_parent_links: UnverifiedParentLinks => (AbortOrder, 1),
    detects_decreasing_accept_height: DecreasingAcceptHeight => (CommitOrder, 1),
    detects_uncommitted_parent: UncommittedParent => (CommitOrder, 1),
    detects_forgotten_accept_vote: ForgottenAcceptVote => (AbortOrder, 1),
    detects_forgotten_prepare_certificate: ForgottenPrepareCertificate => (AbortOrder, 1),
    detects_forgotten_notarize_vote: ForgottenNotarizeVote => (CommitOrder, 2),
    detects_finalize_after_nullify: FinalizeAfterNullify => (CommitOrder, 2),
    detects_finalize_later_in_term: FinalizeLaterInTerm => (CommitOrder, 2),
    detects_pipelined_vote_on_other_vote: PipelinedOnOtherVote => (CommitOrder, 2),
    detects_unverified_handover: UnverifiedHandover => (InitOrder, 2),
}
