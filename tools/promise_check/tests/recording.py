"""Builds a correctly signed history of four validators, which a test edits before it is written."""

import json
import struct
import zlib
from base64 import b64encode
from dataclasses import dataclass, field
from hashlib import sha256
from pathlib import Path
from uuid import UUID

from nacl.signing import SigningKey

from promise_check import formats
from promise_check.formats import Header, Json, Request
from promise_check.validator_sets import SetHistory

SECOND_US = 1_000_000
STARTED_AT = 1000 * SECOND_US
NO_EXPIRY = 2**64 - 1
VOTE_KINDS = {**formats.COMMITTING_VOTE_KINDS, "notarize": 4}
VALIDATOR_KEYS = [SigningKey(bytes([index]) * 32) for index in range(4)]
GOVERNANCE_KEYS = [SigningKey(bytes([16 + index]) * 32) for index in range(4)]
CLIENT_KEY = SigningKey(b"c" * 32)
# By member.
CLIENT_KEYS = [CLIENT_KEY, *(SigningKey(bytes([64 + index]) * 32) for index in range(3))]
SECOND_CLIENT_KEYS = [SigningKey(bytes([80 + index]) * 32) for index in range(4)]
GENESIS_JSON: Json = {
    "version": 1,
    "name": "test",
    "lane_quota_bytes": 1 << 20,
    "members": [
        {
            "name": f"member-{index}",
            "governance_key": bytes(GOVERNANCE_KEYS[index].verify_key).hex(),
            "validator": {"public_key": bytes(key.verify_key).hex(), "vrf_key": "00" * 96},
            "clients": [
                bytes(keys[index].verify_key).hex() for keys in (CLIENT_KEYS, SECOND_CLIENT_KEYS)
            ],
        }
        for index, key in enumerate(VALIDATOR_KEYS)
    ],
    "auditors": [],
}
GENESIS = formats.parse_genesis(GENESIS_JSON)
SET_HISTORY = SetHistory(GENESIS, [GENESIS.validators])


def get_time(seconds: float) -> int:
    return STARTED_AT + round(seconds * SECOND_US)


def get_ledger_time(seconds: float) -> int:
    return get_time(seconds) // 1000


def sign_request(
    number: int,
    payload: bytes = b"payload",
    *,
    key: SigningKey = CLIENT_KEY,
    kind: int = 1,
    expires_at: int = NO_EXPIRY,
    after: int | None = None,
    ledger_id: bytes = GENESIS.ledger_id,
) -> Request:
    envelope = (
        b"\x01"
        + ledger_id
        + bytes(key.verify_key)
        + UUID(int=number).bytes
        + struct.pack("<QBI", expires_at, kind, len(payload))
        + sha256(payload).digest()
        + (b"\0" if after is None else b"\x01" + UUID(int=after).bytes)
        + b"\x02LC"
    )
    signature = key.sign(formats.REQUEST_TAG + envelope).signature
    return formats.parse_request(envelope + signature + payload)


def sign_statement(
    tag: str, body: bytes, signer: int, keys: list[SigningKey] = VALIDATOR_KEYS
) -> bytes:
    """Returns the signer's index followed by its signature."""
    signed = keys[signer].sign(formats.encode_statement(GENESIS.ledger_id, tag, body))
    return struct.pack("<H", signer) + signed.signature


def encode_key(request: Request) -> Json:
    return {"client": request.client.hex(), "request_id": str(UUID(bytes=request.key[32:]))}


def encode_header(header: Header) -> Json:
    fields = header._asdict().items()
    return {name: value.hex() if isinstance(value, bytes) else value for name, value in fields}


def certify_header(
    header: Header,
    kind: str = "finalize",
    signers: str = "012",
    keys: list[SigningKey] = VALIDATOR_KEYS,
) -> Json:
    digest = header.compute_hash()
    body = struct.pack("<BQQ32s", VOTE_KINDS[kind], header.epoch, header.height, digest)
    votes = {
        "body": {
            "kind": kind,
            "epoch": header.epoch,
            "round": header.height,
            "digest": digest.hex(),
        },
        "signatures": [
            [signer, sign_statement("kiravale/vote/v1", body, signer, keys)[2:].hex()]
            for signer in map(int, signers)
        ],
    }
    return {"header": encode_header(header), "votes": votes}


def compute_root(leaves: list[bytes]) -> bytes:
    """The recursive definition of RFC 6962, unlike the checker's iterative code."""
    if len(leaves) <= 1:
        return leaves[0] if leaves else sha256().digest()
    split = 1 << (len(leaves) - 1).bit_length() - 1
    return formats.hash_node(compute_root(leaves[:split]), compute_root(leaves[split:]))


def compute_path(leaves: list[bytes], position: int) -> bytes:
    if len(leaves) == 1:
        return b""
    split = 1 << (len(leaves) - 1).bit_length() - 1
    if position < split:
        return compute_path(leaves[:split], position) + compute_root(leaves[split:])
    return compute_path(leaves[split:], position - split) + compute_root(leaves[:split])


@dataclass
class Recording:
    headers: list[Header] = field(default_factory=lambda: [formats.build_genesis_header(GENESIS)])
    entries: list[tuple[Header, Request]] = field(default_factory=list)
    leaves: list[bytes] = field(default_factory=list)
    blocks: list[Json] = field(default_factory=list)
    heads: list[Json] = field(default_factory=list)
    submissions: list[Json] = field(default_factory=list)
    reads: list[Json] = field(default_factory=list)
    faults: list[Json] = field(default_factory=list)
    flags: list[Json] = field(default_factory=list)
    receipts: list[Json] = field(default_factory=list)
    latest_heads: list[Json] = field(default_factory=list)
    # Fields that replace those of a validator's line in ledgers.jsonl.
    ledger_overrides: dict[int, Json] = field(default_factory=dict)
    clock_error_us: int = 0
    preloaded_entry_count: int = 0
    set_changes: list[Json] = field(default_factory=list)
    # The validator set of the next block.
    validator_keys: list[SigningKey] = field(default_factory=VALIDATOR_KEYS.copy)
    set_hash: bytes = GENESIS.validators.set_hash

    def append_block(self, requests: list[Request], at_s: float, epoch: int | None = None) -> None:
        parent, timestamp = self.headers[-1], get_ledger_time(at_s)
        height = parent.height + 1
        self.leaves += [formats.hash_leaf(height, timestamp, it.signed_envelope) for it in requests]
        header = parent._replace(
            height=height,
            parent=parent.compute_hash(),
            epoch=parent.epoch if epoch is None else epoch,
            timestamp=timestamp,
            entry_count=len(self.leaves),
            tree_root=compute_root(self.leaves),
            validator_set_hash=self.set_hash,
        )
        self.headers.append(header)
        self.entries += [(header, request) for request in requests]
        encoded = [b64encode(it.signed_envelope + it.payload).decode() for it in requests]
        self.blocks.append({"header": encode_header(header), "requests": encoded})
        self.heads.append(certify_header(header, keys=self.validator_keys))

    def commit_request(self, request: Request, at_s: float) -> Json:
        """Appends a block with `request`, and returns the certified submission."""
        self.append_block([request], at_s)
        return self.add_certified(request, len(self.leaves) - 1, at_s)

    def add_submission(
        self, request: Request, outcome: Json | str, sent_s: float, completed_s: float
    ) -> Json:
        submission = {
            "purpose": "original",
            "request": {"key": encode_key(request)},
            "sent_at": get_time(sent_s),
            "completed_at": get_time(completed_s),
            "outcome": outcome,
            "raw": {"signed_envelope": b64encode(request.signed_envelope).decode()},
        }
        self.submissions.append(submission)
        return submission

    def add_certified(
        self, request: Request, position: int, at_s: float, outcome: str = "certified"
    ) -> Json:
        details = {"position": position, "head": self.headers[-1].compute_hash().hex()}
        submission = self.add_submission(request, {outcome: details}, at_s - 0.1, at_s + 0.1)
        header, recorded = self.entries[position]
        submission["raw"]["certificate"] = {
            "height": header.height,
            "timestamp": header.timestamp,
            "signed_envelope": b64encode(recorded.signed_envelope).decode(),
            "merkle_path": b64encode(compute_path(self.leaves, position)).decode(),
        }
        return submission

    def add_read(self, start: int, at_s: float) -> Json:
        checksum = sum(
            zlib.crc32(
                struct.pack("<3Q", position, header.height, header.timestamp)
                + request.signed_envelope
                + request.payload
            )
            for position, (header, request) in enumerate(self.entries[start:], start)
        )
        read = {
            "auditor": 0,
            "completed_at": get_time(at_s),
            "start": start,
            "entry_count": len(self.entries) - start,
            "checksum": checksum % 2**32,
            "head": self.headers[-1].compute_hash().hex(),
        }
        self.reads.append(read)
        return read

    def add_fault(
        self, fault_class: str, validators: list[int], start_s: float, end_s: float | None
    ) -> None:
        times = {"started_at": get_time(start_s), "ended_at": end_s and get_time(end_s)}
        self.faults.append({"class": fault_class, "validators": validators, **times})

    def list_header_hashes(self) -> list[str]:
        return [header.compute_hash().hex() for header in self.headers[1:]]

    def write_files(self, directory: Path, ledger_validators: range = range(4)) -> None:
        directory.mkdir()
        manifest = {
            "version": 1,
            "ended_at": get_time(100),
            "clock_error_us": self.clock_error_us,
            "preloaded_entry_count": self.preloaded_entry_count,
            "faults": self.faults,
            "flags": self.flags,
            "divergent_responses": [],
        }
        ledgers = [
            {
                "validator": validator,
                "header_hashes": self.list_header_hashes(),
                "defect": None,
                "source": {"block_file": "blocks-0.jsonl"},
                **self.ledger_overrides.get(validator, {}),
            }
            for validator in ledger_validators
        ]
        for name, records in {
            "manifest.json": [manifest],
            "genesis.json": [GENESIS_JSON],
            "validator-sets.json": [{"version": 1, "changes": self.set_changes}],
            "submissions.jsonl": self.submissions,
            "heads.jsonl": self.heads,
            "reads.jsonl": self.reads,
            "receipts.jsonl": self.receipts,
            "latest_heads.jsonl": self.latest_heads,
            "ledgers.jsonl": ledgers,
            "blocks-0.jsonl": self.blocks,
        }.items():
            (directory / name).write_text("".join(json.dumps(record) + "\n" for record in records))


def build_recording() -> Recording:
    """Requests 0 to 4 at positions 0 to 4, in blocks at 1 s and 2 s."""
    recording = Recording()
    for at_s, numbers in ((1, [0, 1, 2]), (2, [3, 4])):
        recording.append_block([sign_request(number) for number in numbers], at_s)
        for number in numbers:
            recording.add_certified(sign_request(number), number, at_s)
    recording.add_read(1, 2.5)
    return recording
