"""Verifies from the ledger alone that each mode switch was justified (A2, H1, B8, S3)."""

from collections import Counter
from itertools import pairwise

from .codec import Reader
from .findings import Findings, Promise
from .flags import Conviction
from .formats import HANDOVER, REJOIN, SEAL, FormatError, Genesis, Header, verify_signer_list
from .ledger import Ledger

MAX_MATCH_AGE_MS = 15_000
# The causes of a complaint that name a validator: stalled, and flagged.
VALIDATOR_CAUSES = (3, 4)


def check_mode_switches(
    genesis: Genesis, ledger: Ledger, convictions: list[Conviction], findings: Findings
) -> None:
    """Even epochs are in BFT mode. An optimistic epoch may have no block."""
    heights: dict[int, set[int]] = {HANDOVER: set(), SEAL: set()}
    rejoin_heights: dict[int, int] = {}
    for height, request in ledger.system_entries.values():
        header = ledger.headers[height]
        heights.get(request.kind, set()).add(height)
        try:
            if request.kind == HANDOVER:
                verify_handover(genesis, header, request.payload)
            elif request.kind == SEAL:
                earlier = [it for it in convictions if it.height <= height]
                _verify_seal(genesis, ledger, header, request.payload, rejoin_heights, earlier)
            elif request.kind == REJOIN and request.client in genesis.validator_keys:
                rejoin_heights[genesis.validator_keys.index(request.client)] = height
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
        is_new_epoch = header.epoch != parent.epoch
        if (is_new_epoch and parent.epoch % 2 == 0) != (parent.height in heights[SEAL]):
            description = f"{transition}, but a seal must end a BFT epoch, and nothing else"
            findings.add_violation(Promise.MATCH_BEFORE_RETURN, description)
        opens_bft_epoch = is_new_epoch and header.epoch % 2 == 0
        skips_bft_epoch = header.epoch > parent.epoch // 2 * 2 + 2
        if opens_bft_epoch != (header.height in heights[HANDOVER]) or skips_bft_epoch:
            description = f"{transition}, but a handover must open each BFT epoch, and nothing else"
            findings.add_violation(Promise.JUSTIFIED_HANDOVER, description)


def verify_handover(genesis: Genesis, header: Header, payload: bytes) -> None:
    reader = Reader(payload)
    variant, epoch = reader.read_fields("BQ")
    if variant == 0:
        if reader.read_fields("B")[0] in VALIDATOR_CAUSES:
            reader.read_fields("H")
        tag, body = "kiravale/complaint/v1", payload[1 : reader.offset]
        signatures = reader.read_list("H64s")
        verify_signer_list([signer for signer, _ in signatures], genesis.max_faulty_count + 1)
    else:
        tag, body = "kiravale/fault-report/v1", payload[1 : reader.offset]
        signatures = [reader.read_fields("H64s")]
    for signer, signature in signatures:
        genesis.verify_statement(tag, body, signer, signature)
    if epoch != header.epoch - 1:
        raise FormatError(f"the abort is of epoch {epoch}, expected {header.epoch - 1}")
    history_count = len({validator for validator, _ in reader.read_list("H32s")})
    if history_count != genesis.quorum_size:
        raise FormatError(f"{history_count} abort histories, expected {genesis.quorum_size}")


def _verify_seal(
    genesis: Genesis,
    ledger: Ledger,
    header: Header,
    payload: bytes,
    rejoin_heights: dict[int, int],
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
        genesis.verify_statement("kiravale/match/v1", body, signer, signature)
        subject = f"the Match of validator {signer}"
        if not ledger.has_header(height, head):
            raise FormatError(f"{subject} names a head at height {height} that is not committed")
        if not epoch == ledger.headers[height].epoch == header.epoch:
            raise FormatError(f"{subject} is not of epoch {header.epoch}")
        if height < rejoin_heights.get(signer, 0):
            raise FormatError(f"{subject} at height {height} precedes its Rejoin")
        if height < flag_heights.get(signer, 0):
            raise FormatError(f"{subject} at height {height} precedes its flag")
        if header.timestamp - checked_at > MAX_MATCH_AGE_MS:
            raise FormatError(f"{subject} is {header.timestamp - checked_at} ms old")
        signers.add(signer)
        ready_count += is_ready and height >= max(flag_heights.values(), default=0)
    if len(signers) != genesis.validator_count or match_count != genesis.validator_count:
        raise FormatError(f"the seal has Matches of {sorted(signers)}, expected one of each")
    if ready_count < genesis.quorum_size:
        raise FormatError(f"{ready_count} Matches are Ready, expected {genesis.quorum_size}")
