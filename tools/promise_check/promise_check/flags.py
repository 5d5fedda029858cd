"""The promises about flags (T2). Times are microseconds."""

from collections import Counter
from dataclasses import dataclass
from functools import partial

from . import codec, formats
from .evidence import is_evidence_current, verify_evidence
from .findings import Findings, Promise
from .formats import FormatError, Header, Json
from .history import Chunk, History
from .ledger import Ledger
from .receipts import ReceiptJudge
from .timing import Interval, clip_intervals
from .validator_sets import SetHistory

MAX_FLAG_DELAY_US = 30_000_000


@dataclass
class Conviction:
    validator: int
    key: bytes
    height: int
    # The seal that cleared the flag.
    clearance: Header | None = None


def check_convictions(history: History, ledger: Ledger, findings: Findings) -> list[Conviction]:
    """Verifies that each evidence entry is valid and new, and returns them in ledger order."""
    convictions: list[Conviction] = []
    latest: dict[bytes, Conviction] = {}
    for position, (height, request) in ledger.system_entries.items():
        header = ledger.headers[height]
        if request.kind == formats.SEAL:
            for conviction in latest.values():
                conviction.clearance = conviction.clearance or header
        if request.kind != formats.EVIDENCE:
            continue
        try:
            evidence = codec.decode_payload(codec.EVIDENCE, request.payload)
            validator = verify_evidence(history.set_history, evidence)
            key = bytes.fromhex(evidence["accused"])
            if key not in history.set_history.get_set(height).keys:
                raise FormatError(f"key {key.hex()} is not in the set at height {height}")
            previous = latest.get(key)
            clearance = previous.clearance if previous else None
            if (previous and not clearance) or not is_evidence_current(evidence, header, clearance):
                raise FormatError(f"the evidence against validator {validator} is not new")
        except FormatError as error:
            findings.add_violation(Promise.VALID_EVIDENCE, f"position {position}: {error}")
            continue
        latest[key] = Conviction(validator, key, height)
        convictions.append(latest[key])
        _require_byzantine(history, validator, f"is convicted at position {position}", findings)
    findings.statistics["convictions"] = len(convictions)
    return convictions


def check_flags(
    history: History,
    convictions: list[Conviction],
    stable_intervals: list[Interval],
    findings: Findings,
) -> None:
    """Every false response is followed by a flag, and every reported flag is in the ledger."""
    byzantine = history.byzantine_validators
    flags = [flag for flag in history.list_items("flags") if flag["observer"] not in byzantine]
    conviction_counts = Counter(conviction.validator for conviction in convictions)
    flag_counts = Counter((flag["observer"], flag["validator"]) for flag in flags)
    for (observer, validator), count in flag_counts.items():
        if count > conviction_counts[validator]:
            description = f"validator {observer} reports a flag of {validator} without evidence"
            findings.add_violation(Promise.VALID_EVIDENCE, description)
    responses = [
        (response["validator"], response["served_at"])
        for response in history.list_items("divergent_responses")
    ]
    judge = partial(_find_false_receipts, history.set_history)
    chunks = history.list_chunks("receipts.jsonl")
    for false_receipts, chunk_findings in history.map_chunks(judge, chunks):
        findings.merge_findings(chunk_findings)
        responses += false_receipts
    for validator in {validator for validator, _ in responses}:
        _require_byzantine(history, validator, "signed a false receipt", findings)
    longest_delay = 0
    for validator, served_at in responses:
        flagged_at = _find_flag_time(history, flags, validator, served_at)
        parts = clip_intervals(stable_intervals, served_at, flagged_at or served_at)
        if flagged_at is None or any(end - start > MAX_FLAG_DELAY_US for start, end in parts):
            description = f"validator {validator} served at {served_at}, flagged at {flagged_at}"
            findings.add_violation(Promise.DIVERGENCE_FLAGGED, description)
        longest_delay = max(longest_delay, (flagged_at or served_at) - served_at)
    findings.statistics["longest delay of a flag, ms"] = longest_delay // 1000


def _find_flag_time(
    history: History, flags: list[Json], validator: int, served_at: int
) -> int | None:
    """Returns when the last honest validator that was up had flagged `validator`."""
    excused = history.byzantine_validators | {validator}
    for fault in history.faults:
        ended_at = fault.ended_at or history.ended_at
        if fault.started_at < served_at + MAX_FLAG_DELAY_US and served_at < ended_at:
            excused |= set(fault.validators)
    raised_at: dict[int, int] = {}
    for flag in sorted(flags, key=lambda flag: -flag["raised_at"]):
        if flag["validator"] == validator and (flag["cleared_at"] or served_at + 1) > served_at:
            raised_at[flag["observer"]] = flag["raised_at"]
    observers = set(range(history.validator_count)) - excused
    if not observers <= raised_at.keys():
        return None
    return max([served_at, *(raised_at[observer] for observer in observers)])


def _find_false_receipts(
    set_history: SetHistory, chunk: Chunk
) -> tuple[list[tuple[int, int]], Findings]:
    """Returns the signer and the arrival time of each false receipt."""
    judge, false_receipts, findings = ReceiptJudge(set_history), [], Findings()
    for record in chunk.read_records():
        receipt = record["receipt"]
        findings.statistics["receipts"] += 1
        try:
            signer = set_history.find_validator(receipt["signer"])
            if judge.find_fault(receipt):
                findings.statistics["false receipts"] += 1
                false_receipts.append((signer, record["received_at"]))
        except ValueError as error:
            description = f"auditor {record['auditor']} took an unsigned receipt: {error}"
            findings.add_violation(Promise.AUDITOR_BYTES, description)
    return false_receipts, findings


def _require_byzantine(history: History, validator: int, claim: str, findings: Findings) -> None:
    if validator not in history.byzantine_validators:
        findings.add_violation(Promise.NO_HONEST_FLAG, f"honest validator {validator} {claim}")
