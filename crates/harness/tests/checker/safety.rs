//! Promises about ledgers, certificates and order.

use std::sync::Arc;
use std::time::Duration;

use kiravale_harness::checker::Promise::*;
use kiravale_harness::checker::check_histories;
use kiravale_harness::history::{
    FaultClass, History, Inclusion, LatestHeadRead, ModeSwitch, Outcome, Purpose, Time,
};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{
    Digest, EntryKind, Epoch, Mode, Position, Request, RequestContent, SecretKey, Signature,
    Timestamp, ValidatorIndex,
};

use crate::run::{TestRun, assert_violations, convert_seconds};

fn reject_request() -> Outcome {
    Outcome::Rejected { reason: "test".to_owned() }
}

fn replace_payload(request: &Request, payload: &[u8]) -> Request {
    Request::assemble(&request.to_envelope(), &request.get_signature(), payload).unwrap()
}

#[test]
fn accepts_a_history_with_every_kind_of_submission() {
    let mut run = TestRun::new();
    let original = run.get_entry(1).request;
    let inclusion = run.get_inclusion(1);
    run.add_submission(&original, Purpose::Duplicate, (3.0, 3.1), Outcome::Certified(inclusion));
    run.add_submission(&original, Purpose::Replay, (90.0, 90.1), Outcome::Certified(inclusion));
    let conflicting = run.sign_request(1, b"other");
    run.add_submission(
        &conflicting,
        Purpose::Conflicting,
        (3.0, 3.1),
        Outcome::Conflict(inclusion),
    );
    let forged =
        Request::assemble(&original.to_envelope(), &Signature([0; 64]), b"record").unwrap();
    run.add_submission(&forged, Purpose::Invalid, (0.0, 0.1), reject_request());
    let after = Some(original.get_key().request_id);
    let content = RequestContent { after, ..TestConsortium::build_content(3, b"record") };
    let dependent = run.consortium.sign_request(0, &content);
    run.commit_request(&dependent, Purpose::Dependent(original.get_key().into()), (3.0, 4.0));
    let refused = run.sign_request(4, b"record");
    run.append_entry(&refused);
    let refusal = Outcome::Refused { retry_after_ms: Some(100) };
    run.add_submission(&refused, Purpose::Original, (4.5, 5.0), refusal);
    let content =
        RequestContent { kind: EntryKind::Rejoin, ..TestConsortium::build_content(5, b"") };
    let ledger_id = *run.consortium.committee.get_ledger_id();
    run.append_entry(
        &Request::sign(ledger_id, &run.consortium.validator_keys[1], &content).unwrap(),
    );
    run.add_read(&[run.get_entry(1), run.get_entry(2)], 3.0);
    assert_eq!(run.assert_violations(&[]).max_commit_gap_s, 1.0);
}

#[test]
fn reports_each_edit_of_stored_bytes() {
    type Edit = fn(&mut TestRun);
    let edits: [(Edit, &str); 4] = [
        (
            |run| {
                run.ledgers[3][1].requests[0] =
                    replace_payload(&run.get_entry(1).request, b"edited")
            },
            "payload does not match",
        ),
        (|run| run.ledgers[3][1].requests[0] = run.sign_request(9, b""), "Merkle root"),
        (|run| run.ledgers[3][1].header.parent = Digest::ZERO, "parent hash"),
        (|run| _ = run.ledgers[3].remove(1), "has height 3"),
    ];
    for (edit, expected_message) in edits {
        let mut run = TestRun::new();
        edit(&mut run);
        let message = run.assert_violations(&[LedgerIntegrity]).violations[0].to_string();
        assert!(message.contains("height 2") && message.contains(expected_message), "{message}");
    }
}

#[test]
fn reports_a_fork_unless_its_owner_is_byzantine() {
    let mut run = TestRun::new();
    run.ledgers[3] = run.build_ledger([0, 2, 1].map(|position| run.get_entry(position).request));
    run.assert_violations(&[LedgerPrefix]);
    run.add_fault(FaultClass::Benign, &[3], 0.0, None);
    run.assert_violations(&[LedgerPrefix]);
    run.add_fault(FaultClass::Byzantine, &[3], 0.0, Some(1.0));
    run.assert_violations(&[]);
}

#[test]
fn reports_a_return_to_optimistic_mode_before_an_edit_is_repaired() {
    let mut run = TestRun::new();
    run.ledgers[3][1].requests[0] = run.sign_request(9, b"");
    run.add_fault(FaultClass::EditedStorage, &[3], 5.0, Some(6.0));
    run.add_flags(&[0, 1, 2], 7.0, None);
    run.assert_violations(&[]);
    let mode = Mode::Optimistic { sequencer: ValidatorIndex(0) };
    let observed_at = convert_seconds(20.0);
    run.history.mode_switches.push(ModeSwitch { observed_at, epoch: Epoch(3), mode });
    run.assert_violations(&[LedgerIntegrity]);
}

#[test]
fn reports_a_missing_certified_entry_unless_its_validator_is_still_down() {
    let mut run = TestRun::new();
    run.ledgers[2].pop();
    run.add_fault(FaultClass::Benign, &[2], 1.0, Some(2.0));
    run.assert_violations(&[CertifiedPosition]);
    run.history.faults[0].ended_at = None;
    run.assert_violations(&[]);
}

#[test]
fn reports_a_certified_entry_that_every_ledger_lost() {
    let mut run = TestRun::new();
    run.ledgers.iter_mut().for_each(|ledger| ledger.truncate(2));
    run.assert_violations(&[ValidCertificate, CertifiedPosition]);
}

#[test]
fn reports_a_certificate_for_another_position() {
    let mut run = TestRun::new();
    let inclusion = Inclusion { position: Position(1), ..run.get_inclusion(2) };
    run.history.submissions[2].outcome = Outcome::Certified(inclusion);
    run.assert_violations(&[CertifiedPosition]);
}

#[test]
fn reports_a_head_with_too_few_votes_and_a_missing_head() {
    let mut run = TestRun::new();
    Arc::make_mut(&mut run.history.heads[2]).votes.signatures.pop();
    run.assert_violations(&[ValidCertificate]);
    run.history.heads.pop();
    run.assert_violations(&[ValidCertificate]);
}

#[test]
fn reports_an_order_that_contradicts_real_time() {
    let mut run = TestRun::new();
    run.commit_new_request(3, 11.0, 12.0);
    run.commit_new_request(4, 9.0, 11.0);
    run.assert_violations(&[]);
    run.history.submissions[4].completed_at = convert_seconds(10.9);
    run.assert_violations(&[Linearizability]);
    let request = run.get_entry(3).request;
    run.add_submission(&request, Purpose::Duplicate, (10.0, 10.5), Outcome::Unanswered);
    run.assert_violations(&[]);
}

#[test]
fn reports_an_entry_that_an_auditor_read_before_it_was_sent() {
    let mut run = TestRun::new();
    run.add_read(&[run.get_entry(2)], 1.9);
    run.assert_violations(&[Linearizability]);
}

#[test]
fn reports_a_linearizable_read_that_is_stale_or_from_the_future() {
    let check_reads = |reads: &[(f64, f64, u64)], expected| {
        let mut run = TestRun::new();
        for &(start_s, end_s, entry_count) in reads {
            let (started_at, completed_at) = (convert_seconds(start_s), convert_seconds(end_s));
            let read =
                LatestHeadRead { auditor: 0, started_at, completed_at, entry_count, head: None };
            run.history.latest_heads.push(read);
        }
        run.assert_violations(expected);
    };
    check_reads(&[(1.1, 1.2, 1), (1.3, 1.4, 2), (1.6, 2.2, 2)], &[]);
    check_reads(&[(1.6, 1.7, 1)], &[LinearizableRead]);
    check_reads(&[(1.1, 1.2, 2), (1.3, 1.4, 1)], &[LinearizableRead]);
    check_reads(&[(1.6, 1.7, 3)], &[Linearizability]);
}

#[test]
fn allows_for_clock_error_only_between_histories() {
    let mut run = TestRun::new();
    run.commit_new_request(3, 11.0, 12.0);
    run.commit_new_request(4, 9.0, 10.9);
    run.history.clock_error = Duration::from_millis(60);
    run.assert_violations(&[Linearizability]);
    let mut first = run.build_history();
    let mut second = History::new(first.genesis.clone(), Time(0));
    second.submissions.extend(first.submissions.pop());
    second.heads.extend(first.heads.pop());
    let mut histories = [first, second];
    assert_violations(&histories, &[Linearizability]);
    histories[1].clock_error = Duration::from_millis(60);
    assert_violations(&histories, &[]);
}

#[test]
fn reports_an_entry_before_its_prerequisite() {
    for uses_after in [false, true] {
        let mut run = TestRun::new();
        let prerequisite = run.sign_request(4, b"record").get_key();
        let after = uses_after.then_some(prerequisite.request_id);
        let content = RequestContent { after, ..TestConsortium::build_content(3, b"record") };
        let purpose =
            if uses_after { Purpose::Original } else { Purpose::Dependent(prerequisite.into()) };
        run.commit_request(&run.consortium.sign_request(0, &content), purpose, (3.0, 4.0));
        run.commit_new_request(4, 3.0, 4.0);
        run.assert_violations(&[DependencyOrder]);
    }
}

#[test]
fn reports_a_link_to_a_copy_that_is_not_recorded() {
    for is_recorded_copy in [true, false] {
        let mut run = TestRun::new();
        let id = run.get_entry(0).request.get_key().request_id;
        let after =
            Some(kiravale_types::RequestId::new_link(id, (!is_recorded_copy).then_some(id)));
        let content = RequestContent { after, ..TestConsortium::build_content(3, b"record") };
        run.commit_request(
            &run.consortium.sign_request(0, &content),
            Purpose::Original,
            (3.0, 4.0),
        );
        run.assert_violations(if is_recorded_copy { &[] } else { &[DependencyOrder] });
    }
}

#[test]
fn reports_a_retry_that_is_recorded_again() {
    let mut run = TestRun::new();
    run.commit_request(&run.get_entry(0).request, Purpose::Duplicate, (3.0, 4.0));
    assert_eq!(run.assert_violations(&[ExactlyOnce]).violations[0].count, 2);
}

#[test]
fn reports_a_wrong_distinction_between_retry_and_conflict() {
    let mut run = TestRun::new();
    let (inclusion, conflicting) = (run.get_inclusion(0), run.sign_request(0, b"other"));
    run.add_submission(
        &conflicting,
        Purpose::Conflicting,
        (3.0, 4.0),
        Outcome::Certified(inclusion),
    );
    let retry = run.get_entry(0).request;
    run.add_submission(&retry, Purpose::Duplicate, (3.0, 4.0), Outcome::Conflict(inclusion));
    assert_eq!(run.assert_violations(&[ExactlyOnce]).violations[0].count, 2);
}

#[test]
fn reports_an_entry_that_no_client_sent() {
    let mut run = TestRun::new();
    run.append_entry(&run.sign_request(3, b"record"));
    let other_content = run.sign_request(3, b"other");
    run.add_submission(&other_content, Purpose::Original, (3.0, 4.0), Outcome::Unanswered);
    run.assert_violations(&[NoUnsentEntry]);
}

#[test]
fn ignores_the_origin_of_preloaded_entries() {
    let mut run = TestRun::new();
    run.history.submissions.drain(..2);
    run.add_read(&[run.get_entry(1), run.get_entry(2)], 3.0);
    run.assert_violations(&[NoUnsentEntry]);
    run.history.preloaded_entry_count = 2;
    run.assert_violations(&[]);
}

#[test]
fn checks_retries_of_preloaded_entries_against_the_ledger() {
    let mut run = TestRun::new();
    run.history.submissions.drain(..2);
    run.history.preloaded_entry_count = 2;
    let (request, inclusion) = (run.get_entry(1).request, run.get_inclusion(1));
    run.add_submission(&request, Purpose::Replay, (3.0, 4.0), Outcome::Certified(inclusion));
    let conflict = Outcome::Conflict(run.get_inclusion(0));
    run.add_submission(&run.sign_request(0, b"other"), Purpose::Conflicting, (3.0, 4.0), conflict);
    run.assert_violations(&[]);

    let wrong_outcome = Outcome::Certified(run.get_inclusion(0));
    run.add_submission(&request, Purpose::Replay, (5.0, 6.0), wrong_outcome);
    run.assert_violations(&[CertifiedPosition]);
    run.history.submissions.pop();
    run.commit_request(&request, Purpose::Replay, (5.0, 6.0));
    run.assert_violations(&[ExactlyOnce]);
}

#[test]
fn reports_each_kind_of_invalid_entry() {
    let consortium = TestRun::new().consortium;
    let (ledger_id, key) = (*consortium.committee.get_ledger_id(), &consortium.client_keys[0]);
    let content = TestConsortium::build_content(3, b"record");
    let envelope = consortium.sign_request(0, &content).to_envelope();
    let invalid_requests = [
        Request::assemble(&envelope, &key.sign(b"other message"), b"record"),
        Request::sign(Digest::ZERO, key, &content),
        Request::sign(ledger_id, &SecretKey::from_seed([7; 32]), &content),
        Request::sign(ledger_id, key, &RequestContent { kind: EntryKind::Seal, ..content.clone() }),
        Request::sign(ledger_id, key, &RequestContent { expires_at: Timestamp(999), ..content }),
    ];
    for request in invalid_requests {
        let mut run = TestRun::new();
        run.commit_request(&request.unwrap(), Purpose::Original, (3.0, 4.0));
        run.assert_violations(&[NoInvalidEntry]);
    }
}

#[test]
fn reports_a_recorded_request_that_was_sent_as_invalid() {
    let mut run = TestRun::new();
    run.history.submissions[2].purpose = Purpose::Invalid;
    assert_eq!(run.assert_violations(&[NoInvalidEntry]).violations[0].count, 2);
}

#[test]
fn reports_a_rejected_request_that_commits() {
    let mut run = TestRun::new();
    let content = TestConsortium::build_content(3, b"record");
    let content = RequestContent { expires_at: Timestamp(3500), ..content };
    let request = run.consortium.sign_request(0, &content);
    run.add_submission(&request, Purpose::Original, (3.0, 4.0), reject_request());
    run.assert_violations(&[]);
    run.append_entry(&request);
    run.assert_violations(&[FinalRejection]);
}

#[test]
fn reports_auditor_reads_that_differ_from_the_ledger() {
    let mut run = TestRun::new();
    let mut edited_entry = run.get_entry(1);
    edited_entry.request = replace_payload(&edited_entry.request, b"edited");
    run.add_read(&[run.get_entry(0), edited_entry], 5.0);
    let mut entry_beyond_head = run.get_entry(2);
    entry_beyond_head.position = Position(3);
    run.add_read(&[entry_beyond_head], 5.0);
    assert_eq!(run.assert_violations(&[AuditorBytes]).violations[0].count, 2);
}

#[test]
fn refuses_a_run_without_the_ledger_of_an_honest_validator() {
    let mut history = TestRun::new().build_history();
    history.ledgers.remove(1);
    let error = check_histories(&[history]).unwrap_err();
    assert_eq!(error.to_string(), "no history holds the ledger of honest validator 1");
}

#[test]
fn a_retry_with_another_key_of_the_member_must_not_be_recorded() {
    let mut run = TestRun::new();
    let retry = run.consortium.sign_request(4, &TestConsortium::build_content(1, b"record"));
    let outcome = Outcome::Certified(run.get_inclusion(1));
    run.add_submission(&retry, Purpose::Duplicate, (3.0, 3.1), outcome);
    run.assert_violations(&[]);
    run.append_entry(&retry);
    run.assert_violations(&[ExactlyOnce]);
}
