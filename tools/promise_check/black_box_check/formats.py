"""Encodings, signatures, Merkle proofs and receipts, written from docs/formats.md."""

import base64
import functools
import hashlib
import struct
import uuid
from collections.abc import Callable, Iterable, Iterator, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, NoEncryption, PrivateFormat

from promise_check.formats import hash_node, is_signature_valid
from promise_check.formats import hash_tagged as hash_tagged

Json = dict[str, Any]

RECORD_KINDS = {"letter_of_credit": 1, "shipment_handoff": 2, "payment_release": 3}
SYSTEM_KINDS = {
    "handover": 128,
    "seal": 129,
    "rejoin": 130,
    "evidence": 131,
    "governance": 132,
    "set_change": 133,
}
KINDS = RECORD_KINDS | SYSTEM_KINDS
VOTE_KINDS = ["accept", "commit", "abort", "propose", "notarize", "finalize", "nullify", "header"]
REJECTION_REASONS = ["version", "writer", "owner"]
ZERO_DIGEST = "00" * 32
HEADER_LAYOUT = struct.Struct("<Q32sQQ32sQ32s32s")
HEADER_FIELDS = [
    "height",
    "parent",
    "epoch",
    "timestamp",
    "inputs_digest",
    "entry_count",
    "tree_root",
    "validator_set_hash",
]

CLIENT_MEMBERS: dict[str, str] = {}  # The member name of each client key, revoked keys included.

decode_hex = bytes.fromhex


class SigningKey:
    def __init__(self, seed: bytes) -> None:
        self._key = Ed25519PrivateKey.from_private_bytes(seed)
        self.public_key = self._key.public_key().public_bytes_raw().hex()

    def write_key_file(self, path: Path) -> Path:
        path.touch(0o600)
        path.write_bytes(self._key.private_bytes(Encoding.PEM, PrivateFormat.PKCS8, NoEncryption()))
        return path

    def sign_message(self, message: bytes) -> bytes:
        return self._key.sign(message)


@dataclass(frozen=True)
class Validator:
    name: str
    public_key: str
    vrf_key: str


@dataclass
class ValidatorSet:
    first_height: int
    validators: list[Validator]

    def compute_hash(self) -> str:
        keys = [
            decode_hex(validator.public_key + validator.vrf_key) for validator in self.validators
        ]
        return hash_tagged("kiravale/validator-set/v1", encode_list(keys)).hex()


def compute_quorum(validator_count: int) -> int:
    return validator_count - (validator_count - 1) // 3


@functools.cache
def verify_signature(public_key: str, signature: str, message: bytes) -> bool:
    return is_signature_valid(decode_hex(public_key), message, decode_hex(signature))


def hash_bytes(data: bytes) -> bytes:
    return hashlib.sha256(data).digest()


def encode_u64(*values: int) -> bytes:
    return struct.pack(f"<{len(values)}Q", *values)


def encode_bytes(data: bytes) -> bytes:
    return struct.pack("<I", len(data)) + data


def encode_string(text: str) -> bytes:
    return encode_bytes(text.encode())


def encode_list(items: Sequence[bytes]) -> bytes:
    return struct.pack("<I", len(items)) + b"".join(items)


def encode_digests(digests: Iterable[str]) -> bytes:
    return encode_list([decode_hex(digest) for digest in digests])


def encode_uuid(text: str) -> bytes:
    return decode_hex(text.replace("-", ""))


def encode_statement(tag: str, ledger_id: str, body: bytes) -> bytes:
    return bytes([len(tag)]) + tag.encode() + decode_hex(ledger_id) + body


def compute_ledger_id(genesis: Json) -> str:
    members = [
        encode_string(member["name"])
        + decode_hex(
            member["governance_key"]
            + member["validator"]["public_key"]
            + member["validator"]["vrf_key"]
        )
        + encode_digests(member["clients"])
        for member in genesis["members"]
    ]
    auditors = [
        encode_string(auditor["name"]) + decode_hex(auditor["public_key"])
        for auditor in genesis["auditors"]
    ]
    prefix = b"\1" + encode_string(genesis["name"]) + struct.pack("<I", genesis["lane_quota_bytes"])
    return hash_tagged(
        "kiravale/genesis/v1", prefix + encode_list(members) + encode_list(auditors)
    ).hex()


def encode_envelope(envelope: Json) -> bytes:
    trade_id: bytes = envelope["trade_id"].encode()
    updates = envelope.get("streams", ())
    return (
        (b"\3" if updates else b"\1")
        + decode_hex(envelope["ledger_id"] + envelope["client"])
        + encode_uuid(envelope["request_id"])
        + struct.pack(
            "<QBI", envelope["expires_at"], KINDS[envelope["kind"]], envelope["payload_length"]
        )
        + decode_hex(envelope["payload_digest"])
        + (b"\1" + encode_uuid(envelope["after"]) if envelope.get("after") else b"\0")
        + bytes([len(trade_id)])
        + trade_id
        + (bytes([len(updates)]) + b"".join(map(encode_stream_update, updates)) if updates else b"")
    )


def encode_u16(value: int) -> bytes:
    return struct.pack("<H", value)


def encode_option(value: Any, encode_value: Callable[[Any], bytes]) -> bytes:
    return b"\0" if value is None else b"\1" + encode_value(value)


def encode_writers(writers: Json | str) -> bytes:
    if isinstance(writers, str):
        return bytes([["nobody", "anyone"].index(writers)])
    return b"\2" + encode_list([encode_u16(member) for member in writers["members"]])


def encode_stream_update(update: Json) -> bytes:
    version = encode_option(update.get("expected_version"), encode_u64)
    return (
        encode_option(update.get("owner"), encode_u16)
        + decode_hex(update["name_key"])
        + (b"\2" if update.get("may_create") else version)
        + encode_option(update.get("next_writers"), encode_writers)
        + encode_option(update.get("name_proof"), decode_hex)
    )


def encode_stream_outcome(request: Json) -> bytes:
    if cause := request.get("cause"):
        prefix = bytes(
            [2, cause["update_index"], REJECTION_REASONS.index(cause["reason"])]
        ) + encode_u64(cause["version"])
        return (
            prefix
            + encode_option(cause["last_position"], encode_u64)
            + encode_option(cause["last_writer"], encode_u16)
        )
    if applied := request.get("applied"):
        effects = [
            encode_u64(it["version"])
            + encode_option(it["previous_position"], encode_u64)
            + encode_writers(it["previous_writers"])
            for it in applied["updates"]
        ]
        return b"\1" + encode_u16(applied["writer"]) + encode_list(effects)
    return b""


@functools.cache
def derive_name_key(ledger_id: str, name: str) -> SigningKey:
    return SigningKey(
        hash_tagged("kiravale/stream-name/v1", decode_hex(ledger_id) + encode_string(name))
    )


def compute_stream_id(ledger_id: str, update: Json) -> str:
    body = (
        decode_hex(ledger_id)
        + encode_option(update.get("owner"), encode_u16)
        + decode_hex(update["name_key"])
    )
    return hash_tagged("kiravale/stream-id/v1", body).hex()


def encode_name_proof_message(envelope: Json) -> bytes:
    body = decode_hex(envelope["client"]) + encode_uuid(envelope["request_id"])
    return encode_statement("kiravale/stream-creation/v1", envelope["ledger_id"], body)


def derive_uuid(tag: str, value: bytes) -> str:
    data = bytearray(hash_tagged(tag, value)[:16])
    data[6], data[8] = data[6] & 0x0F | 0x80, data[8] & 0x3F | 0x80
    return str(uuid.UUID(bytes=bytes(data)))


def compute_link(envelope: Json) -> str:
    """Return the `after` value that links a request to the request with `envelope`."""
    digest = hash_tagged(
        "kiravale/link/v1",
        encode_uuid(envelope["request_id"]) + encode_option(envelope.get("after"), encode_uuid),
    )
    return str(uuid.UUID(bytes=digest[:4] + b"labl" + b"\xfflnk" + digest[12:16]))


def is_link(after: str) -> bool:
    return after[8:28] == "-6c61-626c-ff6c-6e6b"


def encode_request_message(envelope: Json) -> bytes:
    return (
        b"\x13kiravale/request/v"
        + (b"3" if envelope.get("streams") else b"1")
        + encode_envelope(envelope)
    )


def get_request_key(envelope: Json) -> tuple[str, str]:
    """Return (member name, request id) for a client key, and otherwise (key, request id)."""
    client: str = envelope["client"]
    return CLIENT_MEMBERS.get(client, client), envelope["request_id"]


def is_label(after: str) -> bool:
    return after[8:21] == "-6c61-626c-ff"


def summarize_payload(request: Json) -> list[Any] | None:
    """Return [length, SHA-256] of the served payload, or None if a filter omitted it."""
    if "payload_base64" not in request:
        return request.get("payload_summary")
    payload = base64.b64decode(request["payload_base64"])
    return [len(payload), hash_bytes(payload).hex()]


def verify_request(request: Json, ledger_id: str) -> bool:
    envelope = request["envelope"]
    return (
        envelope["ledger_id"] == ledger_id
        and summarize_payload(request)
        == (
            None if "cause" in request else [envelope["payload_length"], envelope["payload_digest"]]
        )
        and all(
            bool(it.get("name_proof"))
            == (it.get("owner") is None and not it.get("expected_version"))
            and (
                not it.get("name_proof")
                or verify_signature(
                    it["name_key"], it["name_proof"], encode_name_proof_message(envelope)
                )
            )
            for it in envelope.get("streams", ())
        )
        and verify_signature(
            envelope["client"], request["signature"], encode_request_message(envelope)
        )
    )


def compute_served_leaf(entry: Json) -> bytes:
    request = entry["request"]
    signed_bytes = (
        encode_envelope(request["envelope"])
        + decode_hex(request["signature"])
        + encode_stream_outcome(request)
    )
    leaf = hash_bytes(b"\0" + encode_u64(entry["height"], entry["timestamp"]) + signed_bytes)
    summary = summarize_payload(request)
    if summary is None or summary[1] == request["envelope"]["payload_digest"]:
        return leaf
    return hash_bytes(b"\2" + leaf + decode_hex(summary[1]))


def split_range(start: int, end: int) -> Iterator[tuple[int, int]]:
    """Yield the (start, size) of each maximal aligned subtree from `start` to `end`."""
    while start < end:
        size = 1 << ((end - start).bit_length() - 1)
        size = min(size, start & -start or size)
        yield start, size
        start += size


def hash_subtrees(leaves: Sequence[bytes], start: int) -> list[str]:
    roots = []
    for position, size in split_range(start, start + len(leaves)):
        level = leaves[position - start : position - start + size]
        while len(level) > 1:
            level = [
                hash_node(left, right) for left, right in zip(level[::2], level[1::2], strict=False)
            ]
        roots.append(level[0].hex())
    return roots


def push_subtree(stack: list[tuple[int, bytes]], size: int, digest: bytes) -> None:
    while stack and stack[-1][0] == size:
        size, digest = 2 * size, hash_node(stack.pop()[1], digest)
    stack.append((size, digest))


def compute_root(stack: list[tuple[int, bytes]]) -> str:
    digests = [digest for _, digest in reversed(stack)] or [hash_bytes(b"")]
    return functools.reduce(lambda right, left: hash_node(left, right), digests).hex()


def verify_range_proof(content: Json, header: Json) -> bool:
    start, end, proof = content["start"], content["end"], content["proof"]
    left = list(split_range(0, start))
    subtrees = [*left, *split_range(start, end), *split_range(end, header["entry_count"])]
    digests = proof[: len(left)] + content["subtree_hashes"] + proof[len(left) :]
    stack: list[tuple[int, bytes]] = []
    for (_, size), digest in zip(subtrees, digests, strict=False):
        push_subtree(stack, size, decode_hex(digest))
    is_well_formed = start <= end <= header["entry_count"] and len(subtrees) == len(digests)
    return bool(is_well_formed and compute_root(stack) == header["tree_root"])


def verify_inclusion(content: Json, header: Json) -> bool:
    index, last, digest = (
        content["position"],
        header["entry_count"] - 1,
        decode_hex(content["leaf"]),
    )
    path = [decode_hex(item) for item in reversed(content["merkle_path"])]
    if index > last:
        return False
    while last > 0:
        if index % 2 or index < last:
            if not path:
                return False
            digest = hash_node(path.pop(), digest) if index % 2 else hash_node(digest, path.pop())
        index, last = index // 2, last // 2
    return not path and digest.hex() == header["tree_root"]


def build_entry_content(proven: Json) -> Json:
    """Return the receipt content of an object with `entry` and `merkle_path`."""
    leaf = compute_served_leaf(proven["entry"]).hex()
    return {
        "position": proven["entry"]["position"],
        "leaf": leaf,
        "merkle_path": proven["merkle_path"],
    }


def encode_header(header: Json) -> bytes:
    values = (header[name] for name in HEADER_FIELDS)
    return HEADER_LAYOUT.pack(
        *(decode_hex(value) if isinstance(value, str) else value for value in values)
    )


def decode_header(data: bytes) -> Json:
    values = (
        value.hex() if isinstance(value, bytes) else value for value in HEADER_LAYOUT.unpack(data)
    )
    return dict(zip(HEADER_FIELDS, values, strict=False))


def hash_header(header: Json) -> str:
    return hash_tagged("kiravale/header/v1", encode_header(header)).hex()


def encode_vote(vote: Json) -> bytes:
    kind = bytes([VOTE_KINDS.index(vote["kind"])])
    return kind + encode_u64(vote["epoch"], vote["round"]) + decode_hex(vote["digest"])


def get_set_at_height(sets: Sequence[ValidatorSet], height: int) -> ValidatorSet:
    return next(candidate for candidate in reversed(sets) if candidate.first_height <= height)


def verify_head(head: Json, ledger_id: str, sets: Sequence[ValidatorSet]) -> bool:
    header, vote, signatures = head["header"], head["votes"]["body"], head["votes"]["signatures"]
    validator_set = get_set_at_height(sets, header["height"])
    keys = [validator.public_key for validator in validator_set.validators]
    thresholds = {
        "accept": len(keys),
        "commit": compute_quorum(len(keys)),
        "finalize": compute_quorum(len(keys)),
    }
    signers = [signer for signer, _ in signatures]
    message = encode_statement("kiravale/vote/v1", ledger_id, encode_vote(vote))
    return (
        header["validator_set_hash"] == validator_set.compute_hash()
        and vote["digest"] == hash_header(header)
        and len(signers) >= thresholds.get(vote["kind"], len(keys) + 1)
        and signers == sorted(set(signers))
        and signers[-1] < len(keys)
        and all(
            verify_signature(keys[signer], signature, message) for signer, signature in signatures
        )
    )


def verify_certificate(certificate: Json, ledger_id: str, sets: Sequence[ValidatorSet]) -> bool:
    return (
        certificate["version"] == 1
        and verify_request(certificate["entry"]["request"], ledger_id)
        and verify_head(certificate["head"], ledger_id, sets)
        and verify_inclusion(build_entry_content(certificate), certificate["head"]["header"])
    )


def matches_query(query: Json | str, envelope: Json) -> bool:
    if isinstance(query, str):
        return envelope["kind"] in ("governance", "set_change")
    if envelope["kind"] not in RECORD_KINDS:
        return False
    if "trade" in query:
        return bool(envelope["trade_id"] == query["trade"])
    if "stream" in query:
        return any(
            compute_stream_id(envelope["ledger_id"], it) == query["stream"]
            for it in envelope.get("streams", ())
        )
    if "member_request" in query:
        return get_request_key(envelope) == (
            query["member_request"]["member"],
            query["member_request"]["request_id"],
        )
    return get_request_key(envelope) == get_request_key(query["request"])


def encode_receipt_message(head: Json | None, content: Json | str, ledger_id: str) -> bytes:
    """Return the signed bytes of a read receipt whose `recent_head` is zero."""
    head_bytes = b"\0"
    if head:
        signatures = [
            struct.pack("<H", signer) + decode_hex(value)
            for signer, value in head["votes"]["signatures"]
        ]
        head_bytes = b"\1" + encode_header(head["header"]) + encode_vote(head["votes"]["body"])
        head_bytes += encode_list(signatures)
    body = decode_hex(ZERO_DIGEST) + head_bytes + _encode_content(content)
    return encode_statement("kiravale/read-receipt/v1", ledger_id, body)


def _encode_entry_content(entry: Json) -> bytes:
    return (
        encode_u64(entry["position"])
        + decode_hex(entry["leaf"])
        + encode_digests(entry["merkle_path"])
    )


def _encode_query(query: Json | str) -> bytes:
    if isinstance(query, str):
        return b"\2"
    if "trade" in query:
        return b"\1" + encode_string(query["trade"])
    if "stream" in query:
        return b"\4" + decode_hex(query["stream"])
    return (
        b"\0" + decode_hex(query["request"]["client"]) + encode_uuid(query["request"]["request_id"])
    )


def _encode_content(content: Json | str) -> bytes:
    if isinstance(content, str):
        return b"\0"
    ((variant, fields),) = content.items()
    if variant == "entry":
        return b"\2" + _encode_entry_content(fields)
    bounds = encode_u64(fields["start"], fields["end"])
    if variant == "range":
        return (
            b"\1"
            + bounds
            + encode_digests(fields["subtree_hashes"])
            + encode_digests(fields["proof"])
        )
    positions = encode_list([encode_u64(position) for position in fields["positions"]])
    entries = encode_list([_encode_entry_content(entry) for entry in fields["entries"]])
    return b"\3" + _encode_query(fields["query"]) + bounds + positions + entries
