"""Planted violations in the ledgers, the certified heads and the auditors' ranges."""

from base64 import b64decode, b64encode

import pytest
from nacl.signing import SigningKey

from conftest import FindViolations
from promise_check.findings import Promise
from promise_check.formats import Request, parse_header
from recording import (
    CLIENT_KEY,
    SECOND_CLIENT_KEYS,
    VALIDATOR_KEYS,
    Recording,
    certify_header,
    get_ledger_time,
    sign_request,
)


def test_edited_payload_breaks_integrity(
    recording: Recording, find_violations: FindViolations
) -> None:
    requests = recording.blocks[0]["requests"]
    requests[0] = b64encode(b64decode(requests[0])[:-1] + b"!").decode()
    assert find_violations() == {Promise.LEDGER_INTEGRITY}


@pytest.mark.parametrize("field", ["parent", "tree_root", "validator_set_hash"])
def test_wrong_header_field_breaks_integrity(
    recording: Recording, find_violations: FindViolations, field: str
) -> None:
    recording.append_block([], 3)
    recording.heads.pop()
    recording.blocks[-1]["header"][field] = bytes(32).hex()
    recording.headers[-1] = parse_header(recording.blocks[-1]["header"])
    assert find_violations() == {Promise.LEDGER_INTEGRITY}


def test_decreasing_timestamp_breaks_integrity(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.append_block([], 1.5)
    assert find_violations() == {Promise.LEDGER_INTEGRITY}


def test_reported_defect_breaks_integrity(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.ledger_overrides[2] = {"defect": "wrong tree_root"}
    assert find_violations() == {Promise.LEDGER_INTEGRITY}


@pytest.mark.parametrize("fault_class", ["benign", "edited_storage", "byzantine"])
def test_fork_is_a_violation_unless_the_validator_is_byzantine(
    recording: Recording, find_violations: FindViolations, fault_class: str
) -> None:
    recording.ledger_overrides[3] = {
        "header_hashes": [recording.list_header_hashes()[0], "ff" * 32]
    }
    recording.add_fault(fault_class, [3], 1, 2)
    assert find_violations() == (set() if fault_class == "byzantine" else {Promise.LEDGER_PREFIX})


@pytest.mark.parametrize("end_s", [3, None])
def test_only_a_validator_that_is_still_faulty_may_lag(
    recording: Recording, find_violations: FindViolations, end_s: int | None
) -> None:
    recording.ledger_overrides[3] = {"header_hashes": recording.list_header_hashes()[:1]}
    recording.add_fault("benign", [3], 1, end_s)
    assert find_violations() == ({Promise.CERTIFIED_POSITION} if end_s else set())


def test_certified_block_that_every_validator_lost_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    hashes = recording.list_header_hashes()
    recording.commit_request(sign_request(5), 3)
    recording.ledger_overrides = {validator: {"header_hashes": hashes} for validator in range(4)}
    assert find_violations() == {Promise.CERTIFIED_POSITION}


def test_certified_head_on_another_branch_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.heads.append(certify_header(recording.headers[1]._replace(timestamp=1)))
    assert find_violations() == {Promise.CERTIFIED_POSITION}


@pytest.mark.parametrize(
    ("kind", "signers"),
    [("finalize", "01"), ("commit", "011"), ("accept", "012"), ("notarize", "0123")],
)
def test_insufficient_votes_are_no_certificate(
    recording: Recording, find_violations: FindViolations, kind: str, signers: str
) -> None:
    recording.heads[0] = certify_header(recording.headers[1], kind, signers)
    assert find_violations() == {Promise.VALID_CERTIFICATE}


def test_forged_vote_is_no_certificate(
    recording: Recording, find_violations: FindViolations
) -> None:
    signatures = recording.heads[0]["votes"]["signatures"]
    signatures[2][1] = signatures[1][1]
    assert find_violations() == {Promise.VALID_CERTIFICATE}


def test_votes_for_another_header_are_no_certificate(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.heads[0]["votes"] = recording.heads[1]["votes"]
    assert find_violations() == {Promise.VALID_CERTIFICATE}


@pytest.mark.parametrize("key", [CLIENT_KEY, SECOND_CLIENT_KEYS[0]])
def test_request_that_is_recorded_twice_is_found(
    recording: Recording, find_violations: FindViolations, key: SigningKey
) -> None:
    recording.commit_request(sign_request(1, key=key), 3)
    assert find_violations() == {Promise.EXACTLY_ONCE, Promise.NO_UNSENT_ENTRY}


@pytest.mark.parametrize(
    "invalid_request",
    [
        sign_request(5, key=SigningKey(b"x" * 32)),
        sign_request(5, key=VALIDATOR_KEYS[0]),
        sign_request(5, kind=134),
        sign_request(5, ledger_id=bytes(32)),
        sign_request(5, expires_at=get_ledger_time(3) - 1),
        sign_request(5)._replace(signed_envelope=sign_request(5).signed_envelope[:-64] + bytes(64)),
    ],
    ids=["unknown_key", "validator_key", "reserved_kind", "other_ledger", "expired", "signature"],
)
def test_invalid_entry_is_found(
    recording: Recording, find_violations: FindViolations, invalid_request: Request
) -> None:
    recording.commit_request(invalid_request, 3)
    assert find_violations() == {Promise.NO_INVALID_ENTRY}


@pytest.mark.parametrize("after", [4, 6, 7])
def test_entry_must_follow_its_after_field(
    recording: Recording, find_violations: FindViolations, after: int
) -> None:
    recording.commit_request(sign_request(5, after=after), 3)
    recording.commit_request(sign_request(6), 4)
    assert find_violations() == (set() if after == 4 else {Promise.DEPENDENCY_ORDER})


@pytest.mark.parametrize("is_match", [False, True])
def test_link_must_match_an_earlier_entry(
    recording: Recording, find_violations: FindViolations, is_match: bool
) -> None:
    link_to_request_4 = 0xBE0972CE6C61626CFF6C6E6BF7928DBD
    recording.commit_request(sign_request(5, after=link_to_request_4 ^ (not is_match)), 3)
    assert find_violations() == (set() if is_match else {Promise.DEPENDENCY_ORDER})


def test_auditor_range_with_other_bytes_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.reads[0]["checksum"] ^= 1
    assert find_violations() == {Promise.AUDITOR_BYTES}


def test_auditor_range_beyond_its_head_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    recording.reads[0]["head"] = recording.list_header_hashes()[0]
    assert find_violations() == {Promise.VALID_CERTIFICATE}
