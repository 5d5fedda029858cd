//! Promises about answers and time limits.

use kiravale_harness::checker::Promise::*;
use kiravale_harness::history::{DivergentResponse, FaultClass, Outcome, Purpose};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{RequestContent, Timestamp, ValidatorIndex};

use crate::run::{TestRun, convert_seconds};

fn add_divergent_response(run: &mut TestRun, served_at_s: f64) {
    let (validator, served_at) = (ValidatorIndex(3), convert_seconds(served_at_s));
    run.history.divergent_responses.push(DivergentResponse { validator, served_at });
}

fn build_divergent_run() -> TestRun {
    let mut run = TestRun::new();
    run.add_fault(FaultClass::Byzantine, &[3], 5.0, None);
    add_divergent_response(&mut run, 10.0);
    add_divergent_response(&mut run, 11.0);
    run
}

#[test]
fn reports_a_request_without_an_answer_while_others_commit() {
    let mut run = TestRun::new();
    run.add_submission(
        &run.sign_request(9, b""),
        Purpose::Original,
        (0.0, 6.0),
        Outcome::Unanswered,
    );
    run.assert_violations(&[NoSilentDrop]);
    run.add_fault(FaultClass::UnstableNetwork, &[], 0.0, Some(2.0));
    run.assert_violations(&[]);
}

#[test]
fn reports_a_valid_request_that_is_rejected_before_its_expiry() {
    let mut run = TestRun::new();
    let outcome = Outcome::Rejected { reason: "test".to_owned() };
    run.add_submission(&run.sign_request(9, b""), Purpose::Original, (3.0, 4.0), outcome);
    run.assert_violations(&[NoSilentDrop]);
}

#[test]
fn reports_a_refusal_without_a_retry_hint() {
    let mut run = TestRun::new();
    let outcome = Outcome::Refused { retry_after_ms: None };
    run.add_submission(&run.sign_request(9, b""), Purpose::Original, (3.0, 4.0), outcome);
    run.assert_violations(&[RetryHint]);
}

#[test]
fn reports_a_commit_gap_only_with_at_most_f_faulty_validators() {
    let mut run = TestRun::new();
    run.commit_new_request(3, 100.0, 108.0);
    run.add_fault(FaultClass::Benign, &[1], 99.0, Some(110.0));
    run.add_fault(FaultClass::Benign, &[1], 102.0, Some(104.0));
    assert_eq!(run.assert_violations(&[CommitGap]).max_commit_gap_s, 8.0);
    run.add_fault(FaultClass::Benign, &[2], 101.0, Some(103.0));
    assert_eq!(run.assert_violations(&[]).max_commit_gap_s, 5.0);
}

#[test]
fn counts_no_old_certificate_as_progress() {
    let mut run = TestRun::new();
    run.commit_new_request(3, 100.0, 108.0);
    let outcome = Outcome::Certified(run.get_inclusion(0));
    run.add_submission(&run.get_entry(0).request, Purpose::Replay, (103.0, 104.0), outcome);
    run.assert_violations(&[CommitGap]);
    run.commit_new_request(4, 103.0, 104.0);
    assert_eq!(run.assert_violations(&[]).max_commit_gap_s, 4.0);
}

/// Commits one request per element of `completed_at_s`, at increasing positions.
fn add_late_certificates(run: &mut TestRun, sent_at_s: f64, completed_at_s: &[f64]) {
    for (number, &completed_at_s) in (10..).zip(completed_at_s) {
        run.commit_new_request(number, sent_at_s, completed_at_s);
    }
}

#[test]
fn counts_no_late_certificate_of_a_lower_position_as_progress() {
    let mut run = TestRun::new();
    add_late_certificates(&mut run, 99.5, &[106.0, 103.0, 100.0]);
    run.commit_new_request(3, 100.0, 108.0);
    assert_eq!(run.assert_violations(&[CommitGap]).max_commit_gap_s, 8.0);
}

#[test]
fn counts_no_certificate_of_a_preloaded_entry_as_progress() {
    let mut run = TestRun::new();
    run.history.submissions.clear();
    run.history.preloaded_entry_count = 3;
    run.commit_new_request(3, 100.0, 108.0);
    let outcome = Outcome::Certified(run.get_inclusion(2));
    run.add_submission(&run.get_entry(2).request, Purpose::Replay, (103.0, 104.0), outcome);
    assert_eq!(run.assert_violations(&[CommitGap]).max_commit_gap_s, 8.0);
}

#[test]
fn requires_a_request_sent_after_a_fault_to_commit_while_older_ones_do() {
    for (completed_at_s, expected) in [(107.0, &[][..]), (107.5, &[CommitGap])] {
        let mut run = TestRun::new();
        add_late_certificates(&mut run, 99.5, &[102.0, 104.0, 106.0]);
        run.add_fault(FaultClass::Benign, &[1], 100.0, Some(150.0));
        run.commit_new_request(3, 102.0, completed_at_s);
        let verdict = run.assert_violations(expected);
        assert_eq!(verdict.max_commit_gap_s, 2.5);
        assert_eq!(verdict.max_resume_time_s, completed_at_s - 102.0);
        run.add_fault(FaultClass::Benign, &[2], 100.0, Some(103.0));
        run.assert_violations(&[]);
    }
}

#[test]
fn exempts_only_the_member_whose_backlog_precedes_the_fault() {
    for (client, expected) in [(0, &[][..]), (1, &[CommitGap])] {
        let mut run = TestRun::new();
        add_late_certificates(&mut run, 96.0, &[99.0, 102.0, 105.0, 108.0]);
        run.add_fault(FaultClass::Benign, &[2], 100.0, Some(150.0));
        let request = run.consortium.sign_request(client, &TestConsortium::build_content(3, b""));
        run.commit_request(&request, Purpose::Original, (101.0, 110.0));
        run.assert_violations(expected);
    }
}

#[test]
fn measures_a_commit_gap_while_over_f_validators_are_only_slow() {
    for (slow_validators, added_delay_ms, gap_s, expected) in [
        (&[0, 1, 2, 3][..], 0, 2.0, &[][..]),
        (&[0, 1, 2, 3], 0, 5.5, &[CommitGap]),
        (&[2, 3], 4000, 29.0, &[]),
        (&[2, 3], 4000, 29.5, &[CommitGap]),
        (&[3], 4000, 5.5, &[CommitGap]),
    ] {
        let mut run = TestRun::new();
        run.add_slowdown(slow_validators, added_delay_ms);
        run.commit_new_request(3, 100.0, 100.0 + gap_s);
        assert_eq!(run.assert_violations(expected).max_commit_gap_s, gap_s);
    }
}

#[test]
fn measures_a_commit_gap_beside_slow_validators_until_over_f_are_down() {
    let mut run = TestRun::new();
    run.add_slowdown(&[0, 1, 2, 3], 0);
    run.add_fault(FaultClass::Benign, &[1], 90.0, Some(150.0));
    run.add_fault(FaultClass::Benign, &[2], 103.0, Some(150.0));
    run.commit_new_request(3, 100.0, 140.0);
    assert_eq!(run.assert_violations(&[]).max_commit_gap_s, 3.0);
}

#[test]
fn measures_a_commit_gap_across_overlapping_refused_requests() {
    let mut run = TestRun::new();
    for (number, times_s) in [(3, (10.0, 14.0)), (4, (13.0, 17.0)), (5, (18.0, 22.0))] {
        let outcome = Outcome::Refused { retry_after_ms: Some(100) };
        run.add_submission(&run.sign_request(number, b""), Purpose::Original, times_s, outcome);
    }
    assert_eq!(run.assert_violations(&[CommitGap]).max_commit_gap_s, 7.0);
}

/// Adds requests that are sent at 100 s and expire at 102 s, and a fault that starts with them.
fn build_run_with_expiry_proofs(completed_at_s: &[f64]) -> TestRun {
    let mut run = TestRun::new();
    run.add_fault(FaultClass::Benign, &[1], 100.0, Some(150.0));
    for (number, &completed_at_s) in (10..).zip(completed_at_s) {
        let content = TestConsortium::build_content(number, b"");
        let content = RequestContent { expires_at: Timestamp(102_000), ..content };
        let request = run.consortium.sign_request(0, &content);
        let outcome = Outcome::Rejected { reason: "expired".to_owned() };
        run.add_submission(&request, Purpose::Original, (100.0, completed_at_s), outcome);
    }
    run
}

#[test]
fn counts_no_expiry_proof_as_progress() {
    build_run_with_expiry_proofs(&[104.0, 110.0]).assert_violations(&[CommitGap]);
    let mut run = build_run_with_expiry_proofs(&[104.0, 108.0, 112.0]);
    let verdict = run.assert_violations(&[CommitGap]);
    assert_eq!((verdict.max_commit_gap_s, verdict.max_resume_time_s), (12.0, 12.0));
    run.commit_new_request(3, 105.0, 111.0);
    assert_eq!(run.assert_violations(&[CommitGap]).max_commit_gap_s, 11.0);
}

#[test]
fn measures_the_flag_delay_until_the_last_honest_validator() {
    for (raised_at_s, expected) in [(40.0, &[][..]), (41.0, &[DivergenceFlagged])] {
        let mut run = build_divergent_run();
        run.add_flags(&[0, 1], 12.0, None);
        run.add_flags(&[2], raised_at_s, None);
        let flags = run.assert_violations(expected).flags;
        assert_eq!(
            Vec::from_iter(flags.iter().map(|flag| flag.delay_s)),
            [Some(raised_at_s - 10.0)]
        );
    }
}

#[test]
fn reports_a_missing_flag_unless_the_observer_was_down() {
    let mut run = build_divergent_run();
    run.add_flags(&[0, 1], 12.0, None);
    assert_eq!(run.assert_violations(&[DivergenceFlagged]).flags[0].delay_s, None);
    run.add_fault(FaultClass::Benign, &[2], 11.0, Some(50.0));
    run.assert_violations(&[]);
}

#[test]
fn requires_a_new_flag_after_a_clearance() {
    let mut run = build_divergent_run();
    run.add_flags(&[0, 1, 2], 12.0, Some(20.0));
    add_divergent_response(&mut run, 21.0);
    run.assert_violations(&[DivergenceFlagged]);
    run.add_flags(&[0, 1, 2], 22.0, None);
    assert_eq!(run.assert_violations(&[]).flags.len(), 2);
}

#[test]
fn reports_a_flag_against_a_validator_that_was_only_slow() {
    let mut run = TestRun::new();
    run.add_fault(FaultClass::Benign, &[3], 5.0, Some(20.0));
    run.add_fault(FaultClass::Byzantine, &[3], 30.0, None);
    run.add_flags(&[0], 12.0, None);
    run.assert_violations(&[NoHonestFlag]);
}
