"""Planted violations in a rotation of validator 0's key."""

import struct
from base64 import b64encode
from hashlib import sha256

import pytest
from nacl.signing import SigningKey

from conftest import FindViolations
from promise_check import codec, formats
from promise_check.findings import Promise
from promise_check.formats import Json
from promise_check.history import HistoryError
from recording import (
    GOVERNANCE_KEYS,
    VALIDATOR_KEYS,
    Recording,
    certify_header,
    compute_path,
    get_ledger_time,
    sign_request,
    sign_statement,
)

NEW_KEY, OTHER_KEY = SigningKey(b"n" * 32), SigningKey(b"o" * 32)


def encode_keys(key: SigningKey) -> Json:
    return {"public_key": bytes(key.verify_key).hex(), "vrf_key": "00" * 96}


def append_entry(recording: Recording, member: int, entry: Json) -> None:
    number, payload = 300 + len(recording.leaves), codec.GOVERNANCE_ENTRY.encode_value(entry)
    request = sign_request(number, payload, key=GOVERNANCE_KEYS[member], kind=formats.GOVERNANCE)
    recording.append_block([request], 3)


def propose_rotation(recording: Recording, approvers: list[int]) -> str:
    action = {"rotate_validator_key": {"member": "member-0", "keys": encode_keys(NEW_KEY)}}
    encoded = struct.pack("<Q", len(recording.leaves)) + codec.ACTION.encode_value(action)
    proposal_id = sha256(b"kiravale/governance-proposal/v1\0" + encoded).hexdigest()
    append_entry(recording, 0, {"propose": action})
    for member in approvers:
        append_entry(recording, member, {"approve": proposal_id})
    return proposal_id


def change_set(recording: Recording, key: SigningKey = NEW_KEY) -> None:
    keys = [key, *VALIDATOR_KEYS[1:]]
    members = [
        {"name": f"member-{index}", "keys": encode_keys(key), "addresses": None}
        for index, key in enumerate(keys)
    ]
    change = {"number": 1, "validators": members, "seed_proof": "00" * 48}
    payload = codec.SET_CHANGE.encode_value(change)
    request = sign_request(400, payload, key=VALIDATOR_KEYS[1], kind=formats.SET_CHANGE)
    recording.append_block([request], 4)
    header, position = recording.headers[-1], len(recording.leaves) - 1
    fields = codec.decode_payload(codec.SIGNED_ENVELOPE, request.signed_envelope)
    entry = {
        "position": position,
        "height": header.height,
        "timestamp": header.timestamp,
        "request": fields | {"payload_base64": b64encode(payload).decode()},
    }
    path = [compute_path(recording.leaves, position).hex()]
    head = recording.heads[-1]
    recording.set_changes.append({"version": 1, "entry": entry, "merkle_path": path, "head": head})
    encoded_keys = codec.List(codec.KEYS).encode_value(list(map(encode_keys, keys)))
    recording.set_hash = formats.hash_tagged("kiravale/validator-set/v1", encoded_keys)
    recording.validator_keys = keys


@pytest.fixture
def rotated(recording: Recording) -> Recording:
    propose_rotation(recording, [1, 2])
    change_set(recording)
    return recording


@pytest.mark.parametrize("epoch", [0, 1, 2, 4])
def test_new_set_starts_two_epochs_later(
    rotated: Recording, find_violations: FindViolations, epoch: int
) -> None:
    rotated.append_block([], 5, epoch)
    assert find_violations() == (set() if epoch == 2 else {Promise.APPROVED_SET})


@pytest.mark.parametrize(
    ("head_index", "expected"), [(-1, set()), (-2, {Promise.MATCH_BEFORE_RETURN})]
)
def test_match_may_name_the_set_change_but_no_earlier_block(
    rotated: Recording, find_violations: FindViolations, head_index: int, expected: set[Promise]
) -> None:
    head = rotated.headers[head_index]
    body = struct.pack(
        "<QQ32sQ?I", 2, head.height, head.compute_hash(), get_ledger_time(5), True, 0
    )
    matches = b"".join(
        body + sign_statement("kiravale/match/v1", body, signer, rotated.validator_keys)
        for signer in range(4)
    )
    payload = struct.pack("<H48sI", 0, b"", 4) + matches
    seal = sign_request(401, payload, key=VALIDATOR_KEYS[1], kind=formats.SEAL)
    rotated.append_block([seal], 6, epoch=2)
    assert find_violations() == expected


@pytest.mark.parametrize(
    ("approvers", "key"), [([1], NEW_KEY), ([1, 1], NEW_KEY), ([1, 2], OTHER_KEY)]
)
def test_set_that_no_quorum_approved_is_found(
    recording: Recording, find_violations: FindViolations, approvers: list[int], key: SigningKey
) -> None:
    propose_rotation(recording, approvers)
    change_set(recording, key)
    assert find_violations() == {Promise.APPROVED_SET}


def test_withdrawn_approval_does_not_count(
    recording: Recording, find_violations: FindViolations
) -> None:
    proposal_id = propose_rotation(recording, [1])
    append_entry(recording, 1, {"withdraw": proposal_id})
    append_entry(recording, 2, {"approve": proposal_id})
    change_set(recording)
    assert find_violations() == {Promise.APPROVED_SET}


def test_set_change_without_a_certificate_is_found(
    rotated: Recording, find_violations: FindViolations
) -> None:
    rotated.set_changes.clear()
    assert find_violations() == {Promise.APPROVED_SET}


def test_retired_key_certifies_no_later_head(
    rotated: Recording, find_violations: FindViolations
) -> None:
    rotated.append_block([], 5, epoch=2)
    rotated.heads[-1] = certify_header(rotated.headers[-1])
    assert find_violations() == {Promise.VALID_CERTIFICATE}


def test_retired_key_signs_no_later_entry(
    rotated: Recording, find_violations: FindViolations
) -> None:
    rotated.append_block([sign_request(99, b"", key=VALIDATOR_KEYS[0], kind=formats.REJOIN)], 5, 2)
    assert find_violations() == {Promise.NO_INVALID_ENTRY}


def test_other_action_neither_passes_nor_fails(
    recording: Recording, find_violations: FindViolations
) -> None:
    append_entry(recording, 0, {"propose": {"suspend_validator": "member-3"}})
    with pytest.raises(HistoryError, match="suspend_validator is not supported"):
        find_violations()
