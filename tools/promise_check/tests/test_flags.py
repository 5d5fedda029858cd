"""Planted violations in evidence, receipts and flags. Validator 3 is the accused."""

import copy
import json
from typing import Any

import pytest

from conftest import FindViolations
from promise_check import codec, evidence, formats
from promise_check.findings import Promise
from promise_check.formats import FormatError, Json
from promise_check.receipts import RECEIPT_TAG, ReceiptJudge
from promise_check.validator_sets import SetHistory
from recording import (
    GENESIS,
    SET_HISTORY,
    VALIDATOR_KEYS,
    Recording,
    compute_path,
    compute_root,
    get_time,
    sign_request,
    sign_statement,
)
from test_formats import FIXTURES
from test_formats import GENESIS as FIXTURE_GENESIS
from test_mode_switches import append_handover, append_seal, sign_match

ACCUSED_KEY = GENESIS.validators.keys[3].hex()
FIXTURE_SETS = SetHistory(FIXTURE_GENESIS, [FIXTURE_GENESIS.validators])
EXAMPLES: list[Json] = json.loads((FIXTURES / "evidence.json").read_text())


def sign_body(tag: str, body_codec: codec.Codec, body: Json) -> Json:
    signature = sign_statement(tag, body_codec.encode_value(body), 3)[2:]
    return {"body": body, "signature": signature.hex()}


def append_votes(
    recording: Recording, epoch: int = 0, kinds: tuple[str, str] = ("notarize", "notarize")
) -> None:
    votes = [
        {"kind": kind, "epoch": epoch, "round": 1, "digest": f"{index:064}"}
        for index, kind in enumerate(kinds)
    ]
    offense = {"conflicting_votes": [sign_body(evidence.VOTE_TAG, codec.VOTE, it) for it in votes]}
    fields = {"version": 1, "ledger_id": GENESIS.ledger_id.hex(), "accused": ACCUSED_KEY}
    payload = codec.EVIDENCE.encode_value({**fields, "offense": offense})
    number = 200 + len(recording.leaves)
    request = sign_request(number, payload, key=VALIDATOR_KEYS[0], kind=formats.EVIDENCE)
    recording.append_block([request], max(3, recording.headers[-1].timestamp / 1000 - 1000))


def sign_receipt(recording: Recording, content: Json) -> Json:
    body = {"recent_head": "00" * 32, "head": recording.heads[1], "content": content}
    return {**sign_body(RECEIPT_TAG, codec.RECEIPT, body), "signer": ACCUSED_KEY}


def build_range(recording: Recording, served_leaves: list[bytes]) -> Json:
    """Serves positions 1 to 4 of the first five."""
    leaves = recording.leaves
    subtree_hashes = [served_leaves[1].hex(), compute_root(served_leaves[2:4]).hex()]
    proof = [leaves[0].hex(), leaves[4].hex()]
    return {"range": {"start": 1, "end": 4, "subtree_hashes": subtree_hashes, "proof": proof}}


def add_receipt(recording: Recording, is_false: bool) -> Json:
    leaves = recording.leaves[::-1] if is_false else recording.leaves
    receipt = sign_receipt(recording, build_range(recording, leaves))
    recording.receipts.append({"auditor": 0, "received_at": get_time(2.6), "receipt": receipt})
    return receipt


def add_flags(recording: Recording, times_s: list[float], cleared_s: float | None = None) -> None:
    cleared_at = cleared_s and get_time(cleared_s)
    recording.flags += [
        {"validator": 3, "observer": index, "raised_at": get_time(time), "cleared_at": cleared_at}
        for index, time in enumerate(times_s)
    ]


def seal_head(recording: Recording, heights: list[int], at_s: float) -> None:
    matches = [sign_match(recording.headers[it], signer) for signer, it in enumerate(heights)]
    append_seal(recording, matches, at_s)


@pytest.fixture
def convicted(recording: Recording) -> Recording:
    recording.add_fault("byzantine", [3], 0, None)
    append_votes(recording)
    return recording


@pytest.mark.parametrize("example", EXAMPLES)
def test_evidence_vector_verifies_and_accuses_no_other_key(example: Json) -> None:
    assert codec.decode_payload(codec.EVIDENCE, codec.EVIDENCE.encode_value(example)) == example
    assert evidence.verify_evidence(FIXTURE_SETS, example) == 2
    with pytest.raises(FormatError):
        accused = FIXTURE_GENESIS.validators.keys[0].hex()
        evidence.verify_evidence(FIXTURE_SETS, {**example, "accused": accused})


@pytest.mark.parametrize("index", [0, 1])
def test_one_statement_twice_is_no_evidence(index: int) -> None:
    example = copy.deepcopy(EXAMPLES[index])
    _, statements = codec.split_variant(example["offense"])
    statements[1] = statements[0]
    with pytest.raises(FormatError, match="no offense"):
        evidence.verify_evidence(FIXTURE_SETS, example)


def test_search_is_false_only_if_it_omits_a_certified_match(recording: Recording) -> None:
    header, request = recording.entries[1]
    path = compute_path(recording.leaves, 1).hex()
    omitted = {
        "position": 1,
        "height": header.height,
        "timestamp": header.timestamp,
        "envelope": codec.ENVELOPE.decode_value(codec.Reader(request.signed_envelope)),
        "signature": request.signed_envelope[-64:].hex(),
        "merkle_path": [path[offset : offset + 64] for offset in range(0, len(path), 64)],
        "head": recording.heads[1],
    }

    def find_fault(**fields: Any) -> str | None:
        search = {"query": {"trade": "LC"}, "start": 0, "end": 5, "positions": [], "entries": []}
        receipt = sign_receipt(recording, {"search": search | fields})
        return ReceiptJudge(SET_HISTORY).find_fault(receipt, omitted)

    assert find_fault() == "position 1 is omitted"
    assert not any([find_fault(end=1), find_fault(positions=[1]), find_fault(query={"trade": ""})])


def test_timely_flag_and_its_clearance_are_no_violation(
    convicted: Recording, find_violations: FindViolations
) -> None:
    add_receipt(convicted, is_false=True)
    add_flags(convicted, [3, 3, 32.5])
    seal_head(convicted, [3, 3, 3, 3], 4)
    assert find_violations() == set()


def test_correct_receipt_needs_no_flag(
    recording: Recording, find_violations: FindViolations
) -> None:
    add_receipt(recording, is_false=False)
    assert find_violations() == set()


def test_unsigned_receipt_is_found(recording: Recording, find_violations: FindViolations) -> None:
    add_receipt(recording, is_false=False)["body"]["recent_head"] = "01" * 32
    assert find_violations() == {Promise.AUDITOR_BYTES}


@pytest.mark.parametrize(
    ("times_s", "cleared_s"), [([3, 3], None), ([3, 3, 32.7], None), ([1, 1, 1], 2)]
)
def test_missing_late_or_already_cleared_flag_is_found(
    convicted: Recording,
    find_violations: FindViolations,
    times_s: list[float],
    cleared_s: float | None,
) -> None:
    add_receipt(convicted, is_false=True)
    add_flags(convicted, times_s, cleared_s)
    assert find_violations() == {Promise.DIVERGENCE_FLAGGED}


def test_flag_without_an_evidence_entry_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    add_flags(recording, [3])
    assert find_violations() == {Promise.VALID_EVIDENCE}


@pytest.mark.parametrize("fault_class", ["benign", "edited_storage"])
def test_conviction_of_an_honest_validator_is_found(
    recording: Recording, find_violations: FindViolations, fault_class: str
) -> None:
    recording.add_fault(fault_class, [3], 1, 2)
    append_votes(recording)
    assert find_violations() == {Promise.NO_HONEST_FLAG}


def test_entry_with_two_legal_votes_is_found(
    recording: Recording, find_violations: FindViolations
) -> None:
    append_votes(recording, kinds=("notarize", "nullify"))
    assert find_violations() == {Promise.VALID_EVIDENCE}


@pytest.mark.parametrize(
    ("second_kind", "is_valid"), [("header", True), ("notarize", True), ("nullify", False)]
)
def test_header_vote_conflicts_with_a_header_or_notarize_vote_for_another_head(
    recording: Recording, find_violations: FindViolations, second_kind: str, is_valid: bool
) -> None:
    append_votes(recording, kinds=("header", second_kind))
    assert (Promise.VALID_EVIDENCE not in find_violations()) == is_valid


@pytest.mark.parametrize("is_cleared", [False, True])
def test_replayed_evidence_is_found(
    convicted: Recording, find_violations: FindViolations, is_cleared: bool
) -> None:
    if is_cleared:
        seal_head(convicted, [3, 3, 3, 3], 4)
        convicted.append_block([], 5, epoch=1)
    append_votes(convicted)
    assert find_violations() == {Promise.VALID_EVIDENCE}


@pytest.mark.parametrize("heights", [[3, 3, 3, 2], [2, 2, 3, 3]])
def test_seal_with_statements_from_before_a_flag_is_found(
    convicted: Recording, find_violations: FindViolations, heights: list[int]
) -> None:
    seal_head(convicted, heights, 4)
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


def test_seal_after_a_second_conviction_is_found(
    convicted: Recording, find_violations: FindViolations
) -> None:
    seal_head(convicted, [3, 3, 3, 3], 4)
    append_handover(convicted, [1, 2], epoch=1, history_count=3)
    append_votes(convicted, epoch=2)
    seal_head(convicted, [6, 6, 6, 6], 7)
    assert find_violations() == {Promise.MATCH_BEFORE_RETURN}


@pytest.mark.parametrize(("started_s", "expected"), [(1.5, set()), (3, {Promise.LINEARIZABILITY})])
def test_linearizable_read_must_cover_earlier_certificates(
    recording: Recording, find_violations: FindViolations, started_s: float, expected: set[Promise]
) -> None:
    times = {"started_at": get_time(started_s), "completed_at": get_time(4)}
    head = recording.headers[1].compute_hash().hex()
    recording.latest_heads.append({"auditor": 0, "entry_count": 3, "head": head, **times})
    assert find_violations() == expected
