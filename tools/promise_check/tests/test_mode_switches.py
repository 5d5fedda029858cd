"""Planted violations in the seals and handovers."""

import struct

import pytest

from conftest import FindViolations
from promise_check.findings import Promise
from promise_check.formats import HANDOVER, REJOIN, SEAL, Header
from recording import VALIDATOR_KEYS, Recording, get_ledger_time, sign_request, sign_statement


def sign_match(head: Header, signer: int, is_ready: bool = True) -> bytes:
    fields = (head.epoch, head.height, head.compute_hash(), get_ledger_time(3), is_ready, 0)
    body = struct.pack("<QQ32sQ?I", *fields)
    return body + sign_statement("kiravale/match/v1", body, signer)


def sign_all_matches(recording: Recording) -> list[bytes]:
    return [sign_match(recording.headers[2], signer) for signer in range(4)]


def append_seal(recording: Recording, matches: list[bytes], at_s: float = 4) -> None:
    payload = struct.pack("<H48sI", 0, b"", len(matches)) + b"".join(matches)
    number = 1000 + len(recording.leaves)
    recording.append_block([sign_request(number, payload, key=VALIDATOR_KEYS[0], kind=SEAL)], at_s)


def append_handover(
    recording: Recording, signers: list[int], epoch: int, history_count: int, at_s: float = 6
) -> None:
    complaint = struct.pack("<QB", epoch, 0)
    payload = (
        b"\0"
        + complaint
        + struct.pack("<I", len(signers))
        + b"".join(sign_statement("kiravale/complaint/v1", complaint, it) for it in signers)
        + struct.pack("<I", history_count)
        + b"".join(struct.pack("<H32s", validator, b"") for validator in range(history_count))
    )
    number = 1000 + len(recording.leaves)
    request = sign_request(number, payload, key=VALIDATOR_KEYS[0], kind=HANDOVER)
    recording.append_block([request], at_s, recording.headers[-1].epoch // 2 * 2 + 2)


def test_justified_switches_are_no_violation(
    recording: Recording, find_violations: FindViolations
) -> None:
    append_seal(recording, sign_all_matches(recording))
    recording.append_block([], 5, epoch=1)
    append_handover(recording, [1, 2], epoch=1, history_count=3)
    assert find_violations() == set()


@pytest.mark.parametrize("defect", ["missing", "repeated", "other_head", "forged", "not_ready"])
def test_seal_needs_a_valid_match_of_every_validator(
    recording: Recording, find_violations: FindViolations, defect: str
) -> None:
    head, matches = recording.headers[2], sign_all_matches(recording)
    matches[2:] = {
        "missing": [matches[2]],
        "repeated": [matches[2], matches[2]],
        "other_head": [matches[2], sign_match(head._replace(tree_root=bytes(32)), 3)],
        "forged": [matches[2], matches[3][:-64] + matches[2][-64:]],
        "not_ready": [sign_match(head, signer, is_ready=False) for signer in (2, 3)],
    }[defect]
    append_seal(recording, matches)
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


def test_seal_with_old_matches_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    append_seal(recording, sign_all_matches(recording), at_s=18.1)
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


def test_match_that_precedes_a_rejoin_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.append_block([sign_request(99, b"", key=VALIDATOR_KEYS[3], kind=REJOIN)], 3)
    append_seal(recording, sign_all_matches(recording))
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


def test_optimistic_block_without_a_seal_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.append_block([], 5, epoch=1)
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


def test_bft_epoch_without_a_handover_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    append_seal(recording, sign_all_matches(recording))
    recording.append_block([], 5, epoch=2)
    assert find_violations() == {Promise.JUSTIFIED_HANDOVER}


@pytest.mark.parametrize(
    ("signers", "epoch", "history_count"),
    [([1], 1, 3), ([1, 1], 1, 3), ([1, 2], 0, 3), ([1, 2], 1, 2)],
)
def test_handover_needs_an_abort_certificate_and_a_quorum_of_histories(
    recording: Recording,
    find_violations: FindViolations,
    signers: list[int],
    epoch: int,
    history_count: int,
) -> None:
    append_seal(recording, sign_all_matches(recording))
    append_handover(recording, signers, epoch, history_count)
    assert find_violations() == {Promise.JUSTIFIED_HANDOVER}


@pytest.mark.parametrize(("duration_s", "expected"), [(1.9, {Promise.SWITCH_BACKOFF}), (2, set())])
def test_second_abort_doubles_the_bft_epoch(
    recording: Recording, find_violations: FindViolations, duration_s: float, expected: set[Promise]
) -> None:
    append_seal(recording, sign_all_matches(recording))
    for epoch, start_s, end_s in ((1, 6, 7), (3, 8, 8 + duration_s)):
        append_handover(recording, [1, 2], epoch, history_count=3, at_s=start_s)
        append_seal(recording, [sign_match(recording.headers[-1], it) for it in range(4)], end_s)
    assert find_violations() == expected
