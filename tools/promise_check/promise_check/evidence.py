"""Verifies evidence (T2), as docs/formats.md specifies."""

from hashlib import sha256

from . import codec, formats
from .formats import FormatError, Genesis, Header, Json
from .history import HistoryError
from .receipts import ReceiptJudge
from .validator_sets import SetHistory

VOTE_TAG, BATCH_TAG = "kiravale/vote/v1", "kiravale/batch/v1"
MAX_HINT_COUNT = 8
ENTRY_KINDS = (*formats.CLIENT_KINDS, *range(128, 134))


def verify_evidence(set_history: SetHistory, evidence: Json) -> int:
    """Returns the validator that `evidence` proves faulty, or raises FormatError."""
    accused, genesis = evidence["accused"], set_history.genesis
    if evidence["version"] != 1 or evidence["ledger_id"] != genesis.ledger_id.hex():
        raise FormatError(f"version {evidence['version']}, ledger_id {evidence['ledger_id']}")
    kind, offense = codec.split_variant(evidence["offense"])
    if kind == "false_response":
        is_offense = _is_response_false(set_history, accused, offense)
    elif kind == "false_absence":
        if offense["member_proof"]:
            raise HistoryError("member proofs are not supported, only clients of the genesis file")
        omitted = offense["response"]["read"]["omitted"]
        index = omitted and genesis.client_keys.get(bytes.fromhex(omitted["envelope"]["client"]))
        member = None if index is None else list(genesis.validators.members)[index]
        is_offense = _is_response_false(set_history, accused, offense["response"], member)
    else:
        is_vote = kind == "conflicting_votes"
        tag, body_codec = (VOTE_TAG, codec.VOTE) if is_vote else (BATCH_TAG, codec.BATCH_SUMMARY)
        statements = [offense["batch"]] if kind == "invalid_batch" else offense
        for statement in statements:
            body = body_codec.encode_value(statement["body"])
            formats.verify_statement(genesis.ledger_id, tag, body, accused, statement["signature"])
        bodies = [statement["body"] for statement in statements]
        if kind == "invalid_batch":
            is_offense = _is_request_invalid(genesis, offense)
        else:
            is_offense = (_are_votes_conflicting if is_vote else _are_batches_conflicting)(*bodies)
    if not is_offense:
        raise FormatError(f"the {kind} evidence shows no offense")
    return set_history.find_validator(accused)


def is_evidence_current(evidence: Json, header: Header, clearance: Header | None) -> bool:
    """`header` is that of the recording block, and `clearance` that of the last clearing one."""
    kind, offense = codec.split_variant(evidence["offense"])
    if kind == "conflicting_votes":
        first_epoch = clearance.epoch + 1 if clearance else 0
        return bool(first_epoch <= offense[0]["body"]["epoch"] <= header.epoch)
    if clearance is None:
        return True
    if kind in ("false_response", "false_absence"):
        head = offense.get("response", offense)["recent_head"]
        return head is not None and head["header"]["height"] >= clearance.height
    batches = [offense["batch"]] if kind == "invalid_batch" else offense
    dates = [batch["body"]["header"]["clearance_head"] for batch in batches]
    return clearance.compute_hash().hex() in dates


def _are_votes_conflicting(first: Json, second: Json) -> bool:
    if (first["epoch"], first["round"]) != (second["epoch"], second["round"]):
        return False
    kinds = {first["kind"], second["kind"]}
    if len(kinds) == 1 or kinds == {"header", "notarize"}:
        return bool(first["digest"] != second["digest"])
    return kinds == {"finalize", "nullify"}


def _are_batches_conflicting(first: Json, second: Json) -> bool:
    names = ("incarnation", "sequence")
    return first != second and all(first["header"][it] == second["header"][it] for it in names)


def _parse_submission(data: bytes) -> formats.Request:
    """In a batch, up to `MAX_HINT_COUNT` hints of 17 bytes may precede a request."""
    for _ in range(MAX_HINT_COUNT):
        data = data[17:] if data.startswith(b"\x02") else data
    request = formats.parse_request(data)
    is_utf8 = request.trade_id.decode(errors="ignore").encode() == request.trade_id
    is_truncated = len(request.payload) < request.payload_length
    if request.kind not in ENTRY_KINDS or not is_utf8 or is_truncated:
        raise FormatError("a request of the run has a malformed kind, trade_id or payload")
    return request


def _is_request_invalid(genesis: Genesis, offense: Json) -> bool:
    run, runs = bytes.fromhex(offense["run"]), offense["batch"]["body"]["runs"]
    digests = runs[offense["run_index"]] if offense["run_index"] < len(runs) else None
    if digests is None or digests["requests"] != sha256(run).hexdigest():
        return False
    request = _parse_submission(run + bytes(formats.MAX_PAYLOAD_BYTES))
    for _ in range(offense["request_index"]):
        request = _parse_submission(request.payload[request.payload_length :])
    payload_digest = sha256(request.payload[: request.payload_length]).hexdigest()
    if len(request.payload) - request.payload_length < formats.MAX_PAYLOAD_BYTES:
        payload_digest = digests["detached_payload"] or payload_digest
    return (
        request.ledger_id != genesis.ledger_id
        or request.payload_digest.hex() != payload_digest
        or not request.has_valid_signature()
    )


def _is_response_false(
    set_history: SetHistory, accused: str, offense: Json, member: str | None = None
) -> bool:
    judge = ReceiptJudge(set_history)
    receipt, head = offense["read"]["receipt"], offense["recent_head"]
    if head is not None:
        head_hash = formats.parse_header(head["header"]).compute_hash().hex()
        if head_hash != receipt["body"]["recent_head"] or not judge.is_certified(head):
            return False
    fault = judge.find_fault(receipt, offense["read"]["omitted"], member)
    return receipt["signer"] == accused and fault is not None
