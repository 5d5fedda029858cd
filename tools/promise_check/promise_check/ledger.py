"""Rebuilds the longest honest ledger from its bytes, and compares the other ledgers with it."""

import struct
import zlib
from binascii import a2b_base64
from dataclasses import dataclass, field
from functools import partial
from hashlib import sha256
from pathlib import Path
from typing import NamedTuple

from . import formats
from .findings import Findings, Promise
from .formats import FormatError, Header, Json, Request, format_key
from .history import Chunk, History, HistoryError
from .validator_sets import SetHistory

SYSTEM_KINDS = range(formats.HANDOVER, formats.SET_CHANGE + 1)
LINK_MARKER = b"labl\xfflnk"


class Entry(NamedTuple):
    key: bytes
    after: bytes | None
    timestamp: int
    leaf_hash: bytes
    envelope_digest: bytes
    checksum: int


class Block(NamedTuple):
    header: Header
    entries: list[Entry]
    system_requests: dict[int, Request]


@dataclass
class Ledger:
    # Indexed by height. Height 0 is the genesis header.
    headers: list[Header]
    header_hashes: list[bytes]
    # The member index of each client key.
    client_members: dict[bytes, int]
    entries: list[Entry] = field(default_factory=list)
    # By the result of `normalize_key`.
    positions: dict[bytes, int] = field(default_factory=dict)
    # The height and request of each system entry, by position.
    system_entries: dict[int, tuple[int, Request]] = field(default_factory=dict)
    # The length of each honest ledger that must hold every certified entry.
    current_entry_counts: dict[int, int] = field(default_factory=dict)

    def normalize_key(self, key: bytes) -> bytes:
        """All client keys of a member share their request ids (R2)."""
        member = self.client_members.get(key[:32])
        return key if member is None else member.to_bytes(2, "little") + key[32:]

    def has_header(self, height: int, header_hash: bytes) -> bool:
        return height < len(self.header_hashes) and self.header_hashes[height] == header_hash


def check_ledgers(history: History, findings: Findings) -> Ledger:
    records = _read_honest_records(history)
    directory, longest = max(records, key=lambda item: len(item[1]["header_hashes"]))
    ledger = _rebuild_ledger(history, directory, longest, findings)
    expected_hashes = [digest.hex() for digest in ledger.header_hashes[1:]]
    still_faulty = {
        validator
        for fault in history.faults
        if fault.ended_at is None
        for validator in fault.validators
    }
    for _, record in records:
        validator, hashes = record["validator"], record["header_hashes"]
        findings.statistics["honest ledgers"] += 1
        if record["defect"] is not None:
            description = f"validator {validator}: {record['defect']}"
            findings.add_violation(Promise.LEDGER_INTEGRITY, description)
        if hashes != expected_hashes[: len(hashes)]:
            description = f"validator {validator} differs from the blocks of {longest['validator']}"
            findings.add_violation(Promise.LEDGER_PREFIX, description)
        elif validator in still_faulty:
            findings.statistics["honest ledgers that may lag: still faulty at the end"] += 1
        else:
            ledger.current_entry_counts[validator] = ledger.headers[len(hashes)].entry_count
    _check_after_fields(ledger, findings)
    return ledger


def _read_honest_records(history: History) -> list[tuple[Path, Json]]:
    """A validator whose files were edited is honest, and must have repaired them (T3)."""
    honest = set(range(history.validator_count)) - history.byzantine_validators
    records = [
        (chunk.path.parent, record)
        for chunk in history.list_chunks("ledgers.jsonl")
        for record in chunk.read_records()
        if record["validator"] in honest
    ]
    missing = honest - {record["validator"] for _, record in records}
    if missing or not honest:
        raise HistoryError(f"ledgers.jsonl lacks {sorted(missing)} of honest {sorted(honest)}")
    return records


def _rebuild_ledger(history: History, directory: Path, record: Json, findings: Findings) -> Ledger:
    genesis_header = formats.build_genesis_header(history.genesis)
    ledger = Ledger([genesis_header], [genesis_header.compute_hash()], history.genesis.client_keys)
    tree = formats.MerkleTree()
    # The file can belong to a faulty validator whose ledger is longer.
    scan = partial(_scan_blocks, history.set_history, len(record["header_hashes"]))
    chunks = history.list_chunks(record["source"]["block_file"], directory)
    for blocks, chunk_findings in history.map_chunks(scan, chunks):
        findings.merge_findings(chunk_findings)
        for block in blocks:
            _append_block(history.set_history, ledger, tree, block, findings)
    findings.statistics["blocks"] = len(ledger.headers) - 1
    findings.statistics["entries"] = len(ledger.entries)
    return ledger


def _append_block(
    set_history: SetHistory,
    ledger: Ledger,
    tree: formats.MerkleTree,
    block: Block,
    findings: Findings,
) -> None:
    header, parent = block.header, ledger.headers[-1]
    for index, request in block.system_requests.items():
        ledger.system_entries[len(ledger.entries) + index] = (len(ledger.headers), request)
    for position, entry in enumerate(block.entries, len(ledger.entries)):
        tree.append_leaf(entry.leaf_hash)
        first_position = ledger.positions.setdefault(ledger.normalize_key(entry.key), position)
        if first_position != position:
            description = f"{format_key(entry.key)} is at {first_position} and at {position}"
            findings.add_violation(Promise.EXACTLY_ONCE, description)
    ledger.entries += block.entries
    expected = header._replace(
        height=parent.height + 1,
        parent=ledger.header_hashes[-1],
        epoch=max(header.epoch, parent.epoch),
        timestamp=max(header.timestamp, parent.timestamp),
        entry_count=tree.leaf_count,
        tree_root=tree.compute_root(),
        validator_set_hash=set_history.get_set(parent.height + 1).set_hash,
    )
    if header != expected:
        names = [
            name for name in Header._fields if getattr(header, name) != getattr(expected, name)
        ]
        findings.add_violation(Promise.LEDGER_INTEGRITY, f"height {header.height}: wrong {names}")
    ledger.headers.append(header)
    ledger.header_hashes.append(header.compute_hash())


def _scan_blocks(
    set_history: SetHistory, max_height: int, chunk: Chunk
) -> tuple[list[Block], Findings]:
    blocks, findings = [], Findings()
    for record in chunk.read_records():
        header = formats.parse_header(record["header"])
        if header.height > max_height:
            break
        block = Block(header, [], {})
        first_position = header.entry_count - len(record["requests"])
        for position, text in enumerate(record["requests"], max(first_position, 0)):
            data = a2b_base64(text)
            try:
                request = formats.parse_request(data)
            except FormatError as error:
                findings.add_violation(Promise.NO_INVALID_ENTRY, f"position {position}: {error}")
                continue
            if not request.has_matching_payload():
                description = f"position {position}: the payload differs from its envelope"
                findings.add_violation(Promise.LEDGER_INTEGRITY, description)
            if defect := _find_request_defect(set_history, request, header):
                findings.add_violation(Promise.NO_INVALID_ENTRY, f"position {position}: {defect}")
            if request.kind in SYSTEM_KINDS:
                block.system_requests[len(block.entries)] = request
            block.entries.append(
                Entry(
                    request.key,
                    request.after,
                    header.timestamp,
                    formats.hash_leaf(header.height, header.timestamp, request.signed_envelope),
                    sha256(request.signed_envelope).digest(),
                    zlib.crc32(
                        struct.pack("<3Q", position, header.height, header.timestamp) + data
                    ),
                )
            )
        blocks.append(block)
    return blocks, findings


def _find_request_defect(set_history: SetHistory, request: Request, header: Header) -> str | None:
    genesis = set_history.genesis
    if request.ledger_id != genesis.ledger_id:
        return f"ledger_id is {request.ledger_id.hex()}"
    if request.kind in formats.CLIENT_KINDS:
        is_authorized = request.client in genesis.client_keys
    elif request.client in genesis.governance_keys:
        is_authorized = request.kind == formats.GOVERNANCE
    else:
        validator_keys = set_history.get_set(header.height).keys
        is_authorized = request.kind in SYSTEM_KINDS and request.client in validator_keys
    if not is_authorized:
        return f"key {request.client.hex()} may not sign kind {request.kind}"
    if request.expires_at < header.timestamp:
        return f"expires_at {request.expires_at} is before the timestamp {header.timestamp}"
    if not request.has_valid_signature():
        return "the signature is invalid"
    return None


def _has_link(entry: Entry) -> bool:
    return entry.after is not None and entry.after[4:12] == LINK_MARKER


def _compute_link(entry: Entry) -> bytes:
    after = b"\0" if entry.after is None else b"\1" + entry.after
    digest = sha256(b"kiravale/link/v1\0" + entry.key[32:] + after).digest()
    return digest[:4] + LINK_MARKER + digest[12:16]


def _check_after_fields(ledger: Ledger, findings: Findings) -> None:
    links: set[bytes] = set()
    has_links = any(map(_has_link, ledger.entries))
    for position, entry in enumerate(ledger.entries):
        if entry.after and _has_link(entry):
            findings.statistics["entries with a link"] += 1
            if ledger.normalize_key(entry.key[:32] + entry.after) not in links:
                description = f"the link of position {position} matches no earlier entry"
                findings.add_violation(Promise.DEPENDENCY_ORDER, description)
        if has_links:
            links.add(ledger.normalize_key(entry.key[:32] + _compute_link(entry)))
        if entry.after is None or entry.after[4:9] == b"labl\xff":  # A label names no request.
            continue
        findings.statistics["entries with `after`"] += 1
        predecessor = entry.key[:32] + entry.after
        if ledger.positions.get(ledger.normalize_key(predecessor), position) >= position:
            description = f"position {position} does not follow {format_key(predecessor)}"
            findings.add_violation(Promise.DEPENDENCY_ORDER, description)
