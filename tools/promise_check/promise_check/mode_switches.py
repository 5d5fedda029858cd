"""Verifies from the ledger alone that each mode switch was justified (A2, H1, B8, S3, S4, G4)."""

from collections import Counter
from itertools import pairwise

from .codec import Reader
from .findings import Findings, Promise
from .flags import Conviction
from .formats import (
    HANDOVER,
    REJOIN,
    SEAL,
    SET_CHANGE,
    FormatError,
    Header,
    ValidatorSet,
    verify_signer_list,
)
from .ledger import Ledger
from .validator_sets import SetHistory

MAX_MATCH_AGE_MS = 15_000
# The causes of a complaint that name a validator: stalled, flagged, and planned stop.
VALIDATOR_CAUSES = (3, 4, 6)
# Those that raise no backoff: governance, and planned stop.
PLANNED_CAUSES = (5, 6)
BASE_EPOCH_DURATION_MS, MAX_EPOCH_DURATION_MS, BACKOFF_HALF_LIFE_MS = 500, 60_000, 600_000


def check_mode_switches(
    set_history: SetHistory, ledger: Ledger, convictions: list[Conviction], findings: Findings
) -> None:
    """Even epochs are in BFT mode. An optimistic epoch may have no block."""
    heights: dict[int, set[int]] = {HANDOVER: set(), SEAL: set(), SET_CHANGE: set()}
    rejoin_heights: dict[bytes, int] = {}
    for height, request in ledger.system_entries.values():
        header, validators = ledger.headers[height], set_history.get_set(height)
        heights.get(request.kind, set()).add(height)
        try:
            if request.kind == HANDOVER:
                verify_handover(validators, header, request.payload)
            elif request.kind == SEAL:
                earlier = [
                    it for it in convictions if it.height <= height and it.key in validators.keys
                ]
                _verify_seal(
                    validators,
                    ledger,
                    header,
                    request.payload,
                    heights[SET_CHANGE],
                    rejoin_heights,
                    earlier,
                )
            elif request.kind == REJOIN:
                rejoin_heights[request.client] = height
        except FormatError as error:
            is_seal = request.kind == SEAL
            promise = Promise.MATCH_BEFORE_RETURN if is_seal else Promise.JUSTIFIED_HANDOVER
            findings.add_violation(promise, f"height {height}: {error}")
    for name, kind in (("handovers", HANDOVER), ("seals", SEAL), ("rejoins", REJOIN)):
        findings.statistics[name] = sum(
            request.kind == kind for _, request in ledger.system_entries.values()
        )
    for parent, header in pairwise(ledger.headers):
        transition = f"height {header.height} goes from epoch {parent.epoch} to {header.epoch}"
        if parent.height in heights[SET_CHANGE]:
            if parent.epoch % 2 or header.epoch != parent.epoch + 2:
                description = f"{transition}, but a set change leads to the next BFT epoch"
                findings.add_violation(Promise.APPROVED_SET, description)
            continue
        is_new_epoch = header.epoch != parent.epoch
        if (is_new_epoch and parent.epoch % 2 == 0) != (parent.height in heights[SEAL]):
            description = f"{transition}, but a seal must end a BFT epoch, and nothing else"
            findings.add_violation(Promise.MATCH_BEFORE_RETURN, description)
        opens_bft_epoch = is_new_epoch and header.epoch % 2 == 0
        skips_bft_epoch = header.epoch > parent.epoch // 2 * 2 + 2
        if opens_bft_epoch != (header.height in heights[HANDOVER]) or skips_bft_epoch:
            description = f"{transition}, but a handover must open each BFT epoch, and nothing else"
            findings.add_violation(Promise.JUSTIFIED_HANDOVER, description)


def check_backoff(ledger: Ledger, findings: Findings) -> None:
    """S4: each abort doubles the least time from a handover to the next seal."""
    level, aborted_at, handover = 0, 0, None
    for height, request in ledger.system_entries.values():
        header = ledger.headers[height]
        current_level = max(0, level - (header.timestamp - aborted_at) // BACKOFF_HALF_LIFE_MS)
        if request.kind == HANDOVER:
            handover = header
            variant, _, cause = Reader(request.payload).read_fields("BQB")
            if variant != 0 or cause not in PLANNED_CAUSES:
                level, aborted_at = current_level + 1, header.timestamp
        elif request.kind == SEAL and handover and handover.epoch == header.epoch:
            duration_ms = header.timestamp - handover.timestamp
            expected_ms = min(BASE_EPOCH_DURATION_MS << current_level, MAX_EPOCH_DURATION_MS)
            if duration_ms < expected_ms:
                description = f"epoch {header.epoch} took {duration_ms} of {expected_ms} ms"
                findings.add_violation(Promise.SWITCH_BACKOFF, description)


def verify_handover(validators: ValidatorSet, header: Header, payload: bytes) -> None:
    reader = Reader(payload)
    variant, epoch = reader.read_fields("BQ")
    if variant == 0:
        if reader.read_fields("B")[0] in VALIDATOR_CAUSES:
            reader.read_fields("H")
        tag, body = "kiravale/complaint/v1", payload[1 : reader.offset]
        signatures = reader.read_list("H64s")
        verify_signer_list([signer for signer, _ in signatures], validators.max_faulty_count + 1)
    else:
        tag, body = "kiravale/fault-report/v1", payload[1 : reader.offset]
        signatures = [reader.read_fields("H64s")]
    for signer, signature in signatures:
        validators.verify_statement(tag, body, signer, signature)
    if epoch != header.epoch - 1:
        raise FormatError(f"the abort is of epoch {epoch}, expected {header.epoch - 1}")
    history_count = len({validator for validator, _ in reader.read_list("H32s")})
    if history_count != validators.quorum_size:
        raise FormatError(f"{history_count} abort histories, expected {validators.quorum_size}")


def _verify_seal(
    validators: ValidatorSet,
    ledger: Ledger,
    header: Header,
    payload: bytes,
    set_change_heights: set[int],
    rejoin_heights: dict[bytes, int],
    convictions: list[Conviction],
) -> None:
    for validator, count in Counter(it.validator for it in convictions).items():
        if count > 1:
            raise FormatError(f"the key of validator {validator} was convicted {count} times")
    flag_heights = {conviction.validator: conviction.height for conviction in convictions}
    reader = Reader(payload)
    _, _, match_count = reader.read_fields("H48sI")
    signers, ready_count = set(), 0
    for _ in range(match_count):
        start = reader.offset
        epoch, height, head, checked_at, is_ready = reader.read_fields("QQ32sQ?")
        reader.read_list("H")
        body = payload[start : reader.offset]
        signer, signature = reader.read_fields("H64s")
        validators.verify_statement("kiravale/match/v1", body, signer, signature)
        subject = f"the Match of validator {signer}"
        if not ledger.has_header(height, head):
            raise FormatError(f"{subject} names a head at height {height} that is not committed")
        # A set change opens the next BFT epoch, whose seal may be the next block.
        head_epoch = ledger.headers[height].epoch + 2 * (height in set_change_heights)
        if not epoch == head_epoch == header.epoch:
            raise FormatError(f"{subject} is not of epoch {header.epoch}")
        if height < rejoin_heights.get(validators.keys[signer], 0):
            raise FormatError(f"{subject} at height {height} precedes its Rejoin")
        if height < flag_heights.get(signer, 0):
            raise FormatError(f"{subject} at height {height} precedes its flag")
        if header.timestamp - checked_at > MAX_MATCH_AGE_MS:
            raise FormatError(f"{subject} is {header.timestamp - checked_at} ms old")
        signers.add(signer)
        ready_count += is_ready and height >= max(flag_heights.values(), default=0)
    if len(signers) != len(validators.keys) or match_count != len(validators.keys):
        raise FormatError(f"the seal has Matches of {sorted(signers)}, expected one of each")
    if ready_count < validators.quorum_size:
        raise FormatError(f"{ready_count} Matches are Ready, expected {validators.quorum_size}")
