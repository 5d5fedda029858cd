"""Planted violations in what clients sent and got back."""

import pytest

from conftest import FindViolations
from promise_check.findings import Promise
from recording import CLIENT_KEYS, Recording, encode_key, get_ledger_time, get_time, sign_request

REJECTED = {"rejected": {"reason": "expired"}}


def test_retry_conflict_refusal_and_expiry_are_no_violation(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_certified(sign_request(1, expires_at=get_ledger_time(50)), 1, 3)
    recording.add_certified(sign_request(2, b"other"), 2, 3, "conflict")
    recording.add_submission(sign_request(5), {"refused": {"retry_after_ms": 100}}, 3, 4)
    recording.add_submission(sign_request(6, expires_at=get_ledger_time(1.5)), REJECTED, 1, 3)
    assert find_violations() == set()


def test_wrong_merkle_path_is_no_certificate(
    recording: Recording, find_violations: FindViolations
) -> None:
    first, second = (it["raw"]["certificate"] for it in recording.submissions[:2])
    first["merkle_path"] = second["merkle_path"]
    assert find_violations() == {Promise.VALID_CERTIFICATE}


def test_unrecorded_head_is_no_certificate(
    recording: Recording, find_violations: FindViolations
) -> None:
    del recording.heads[0]
    assert find_violations() == {Promise.VALID_CERTIFICATE}


def test_certificate_of_another_request_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_certified(sign_request(9), 1, 3)
    assert find_violations() == {Promise.VALID_CERTIFICATE}


@pytest.mark.parametrize(
    ("payload", "outcome"), [(b"other", "certified"), (b"payload", "conflict")]
)
def test_outcome_must_agree_with_the_recorded_content(
    recording: Recording, find_violations: FindViolations, payload: bytes, outcome: str
) -> None:
    recording.add_certified(sign_request(1, payload), 1, 3, outcome)
    assert find_violations() == {Promise.EXACTLY_ONCE}


def test_certified_invalid_submission_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_certified(sign_request(1), 1, 3)["purpose"] = "invalid"
    assert find_violations() == {Promise.NO_INVALID_ENTRY}


def test_entry_that_nobody_sent_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    del recording.submissions[3]
    assert find_violations() == {Promise.NO_UNSENT_ENTRY}


def test_replay_does_not_count_as_sending(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.submissions[3]["purpose"] = "replay"
    assert find_violations() == {Promise.NO_UNSENT_ENTRY}


@pytest.mark.parametrize("clock_error_us", [0, 5_000])
def test_request_below_a_head_that_preceded_it_is_found(
    recording: Recording, find_violations: FindViolations, clock_error_us: int
) -> None:
    recording.clock_error_us = clock_error_us
    recording.submissions[3].update(sent_at=get_time(2.11), completed_at=get_time(2.2))
    assert find_violations() == (set() if clock_error_us else {Promise.LINEARIZABILITY})


def test_head_that_an_auditor_saw_orders_later_requests(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.reads[0]["completed_at"] = get_time(1.5)
    assert find_violations() == {Promise.LINEARIZABILITY}


@pytest.mark.parametrize("prerequisite", [2, 4, 9])
def test_dependent_must_follow_its_prerequisite(
    recording: Recording, find_violations: FindViolations, prerequisite: int
) -> None:
    recording.submissions[3]["purpose"] = {"dependent": encode_key(sign_request(prerequisite))}
    assert find_violations() == (set() if prerequisite == 2 else {Promise.DEPENDENCY_ORDER})


def test_rejected_request_in_the_ledger_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    request = sign_request(5, expires_at=get_ledger_time(3.5))
    recording.append_block([request], 3)
    recording.append_block([], 4)
    recording.add_submission(request, REJECTED, 2.9, 4.1)
    assert find_violations() == {Promise.FINAL_REJECTION}


def test_rejection_without_a_block_past_the_expiry_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_submission(sign_request(5, expires_at=get_ledger_time(3)), REJECTED, 2, 4)
    assert find_violations() == {Promise.NO_SILENT_DROP}


def test_rejection_long_before_the_expiry_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.append_block([], 60)
    recording.add_submission(sign_request(5, expires_at=get_ledger_time(50)), REJECTED, 2, 4)
    assert find_violations() == {Promise.NO_SILENT_DROP}


def test_request_that_stays_unanswered_while_others_commit_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_submission(sign_request(5), "unanswered", 3, 9)
    recording.commit_request(sign_request(6), 6)
    assert find_violations() == {Promise.NO_SILENT_DROP}


def test_refusal_without_a_hint_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_submission(sign_request(5), {"refused": {"retry_after_ms": None}}, 3, 4)
    assert find_violations() == {Promise.RETRY_HINT}


@pytest.mark.parametrize(
    ("fault_class", "validators", "end_s", "is_violation"),
    [
        ("benign", [0], 10, True),
        ("benign", [0, 1], 4.9, True),
        ("benign", [0, 1], 5.1, False),
        ("unstable_network", [], 6, False),
    ],
)
def test_commit_gap_counts_only_stable_time(
    recording: Recording,
    find_violations: FindViolations,
    fault_class: str,
    validators: list[int],
    end_s: float,
    is_violation: bool,
) -> None:
    recording.commit_request(sign_request(5), 9.9)["sent_at"] = get_time(3)
    recording.add_fault(fault_class, validators, 3, end_s)
    assert find_violations() == ({Promise.COMMIT_GAP} if is_violation else set())


def test_certificate_for_a_retry_does_not_end_a_commit_gap(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.add_certified(sign_request(1), 1, 6)
    recording.commit_request(sign_request(5), 10)["sent_at"] = get_time(3)
    assert find_violations() == {Promise.COMMIT_GAP}


def test_idle_time_is_no_commit_gap(recording: Recording, find_violations: FindViolations) -> None:
    recording.commit_request(sign_request(5), 60)
    assert find_violations() == set()


@pytest.mark.parametrize(
    ("proven_s", "has_unexpired_request"),
    [([14, 18, 22], False), ([14, 20], False), ([14, 18, 22], True)],
)
def test_expiry_proof_is_no_progress(
    recording: Recording,
    find_violations: FindViolations,
    proven_s: list[float],
    has_unexpired_request: bool,
) -> None:
    recording.add_fault("benign", [2], 10, 50)
    recording.append_block([], 13)
    for number, time_s in enumerate(proven_s, 10):
        request = sign_request(number, expires_at=get_ledger_time(12))
        recording.add_submission(request, REJECTED, 10, time_s)
    if has_unexpired_request:
        recording.commit_request(sign_request(5), 21)["sent_at"] = get_time(15)
    assert find_violations() == {Promise.COMMIT_GAP}


def add_late_certificates(recording: Recording, sent_s: float, completed_s: list[float]) -> None:
    """Commits one request per element of `completed_s`, at increasing positions."""
    for number, time_s in enumerate(completed_s, 10):
        submission = recording.commit_request(sign_request(number), sent_s + 0.1)
        submission["completed_at"] = get_time(time_s)


def test_late_certificate_of_a_lower_position_does_not_end_a_commit_gap(
    recording: Recording, find_violations: FindViolations
) -> None:
    add_late_certificates(recording, 9.5, [16, 13, 10])
    recording.commit_request(sign_request(5), 18)["sent_at"] = get_time(10)
    assert find_violations() == {Promise.COMMIT_GAP}


@pytest.mark.parametrize(("committed_s", "is_violation"), [(7, False), (10, True)])
def test_retry_of_a_preloaded_entry_is_valid_and_does_not_end_a_commit_gap(
    recording: Recording, find_violations: FindViolations, committed_s: float, is_violation: bool
) -> None:
    recording.submissions.clear()
    recording.preloaded_entry_count = 5
    recording.add_certified(sign_request(4), 4, 6)["purpose"] = "replay"
    recording.commit_request(sign_request(5), committed_s)["sent_at"] = get_time(3)
    assert find_violations() == ({Promise.COMMIT_GAP} if is_violation else set())


@pytest.mark.parametrize(
    ("backlog_sent_s", "member", "committed_s", "is_violation"),
    [(9.5, 0, 16.8, False), (9.5, 0, 17, True), (8, 0, 17, False), (8, 1, 17, True)],
)
def test_request_sent_after_a_fault_must_commit_unless_its_member_had_a_backlog(
    recording: Recording,
    find_violations: FindViolations,
    backlog_sent_s: float,
    member: int,
    committed_s: float,
    is_violation: bool,
) -> None:
    add_late_certificates(recording, backlog_sent_s, [12, 14, 16])
    recording.add_fault("benign", [2], 10, 50)
    request = sign_request(5, key=CLIENT_KEYS[member])
    recording.commit_request(request, committed_s)["sent_at"] = get_time(12)
    assert find_violations() == ({Promise.COMMIT_GAP} if is_violation else set())
