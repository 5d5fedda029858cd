"""Encodings, hashes and signatures, as docs/formats.md specifies them."""

import struct
from collections.abc import Iterable
from dataclasses import dataclass
from functools import cached_property
from hashlib import sha256
from typing import Any, NamedTuple
from uuid import UUID

from nacl.bindings import crypto_sign_open
from nacl.exceptions import BadSignatureError

Json = dict[str, Any]

CLIENT_KINDS = (1, 2, 3)
HANDOVER, SEAL, REJOIN, EVIDENCE, GOVERNANCE, SET_CHANGE = range(128, 134)
MAX_PAYLOAD_BYTES = 262_144
MAX_TRADE_ID_BYTES = 128
SIGNATURE_BYTES = 64
COMMITTING_VOTE_KINDS = {"accept": 0, "commit": 1, "finalize": 5}
REQUEST_TAG = b"\x13kiravale/request/v1"
ENVELOPE_PREFIX = struct.Struct("<B32s48sQBI32sB")


class FormatError(ValueError):
    """Bytes or votes that docs/formats.md does not permit."""


@dataclass(frozen=True)
class ValidatorSet:
    ledger_id: bytes
    # The public key followed by the VRF key, by member name, in index order.
    members: dict[str, bytes]
    first_height: int = 0

    @cached_property
    def keys(self) -> list[bytes]:
        return [keys[:32] for keys in self.members.values()]

    @cached_property
    def set_hash(self) -> bytes:
        return hash_tagged("kiravale/validator-set/v1", _encode_list(self.members.values()))

    @property
    def max_faulty_count(self) -> int:
        return (len(self.members) - 1) // 3

    @property
    def quorum_size(self) -> int:
        return len(self.members) - self.max_faulty_count

    def verify_statement(self, tag: str, body: bytes, signer: int, signature: bytes) -> None:
        if not 0 <= signer < len(self.keys):
            raise FormatError(f"signer {signer} is not below {len(self.keys)}")
        verify_statement(self.ledger_id, tag, body, self.keys[signer].hex(), signature.hex())


@dataclass(frozen=True)
class Genesis:
    ledger_id: bytes
    validators: ValidatorSet
    # Member indexes by client key.
    client_keys: dict[bytes, int]
    # Member names by governance key.
    governance_keys: dict[bytes, str]


class Header(NamedTuple):
    height: int
    parent: bytes
    epoch: int
    timestamp: int
    inputs_digest: bytes
    entry_count: int
    tree_root: bytes
    validator_set_hash: bytes

    def compute_hash(self) -> bytes:
        return hash_tagged("kiravale/header/v1", struct.pack("<Q32sQQ32sQ32s32s", *self))


class Request(NamedTuple):
    ledger_id: bytes
    # The client's public key followed by the request id.
    key: bytes
    expires_at: int
    kind: int
    payload_length: int
    payload_digest: bytes
    after: bytes | None
    trade_id: bytes
    signed_envelope: bytes
    payload: bytes

    @property
    def client(self) -> bytes:
        return self.key[:32]

    def compute_content_digest(self) -> bytes:
        return sha256(bytes([self.kind]) + self.payload_digest + self.trade_id).digest()

    def has_valid_signature(self) -> bool:
        message = REQUEST_TAG + self.signed_envelope[:-SIGNATURE_BYTES]
        return is_signature_valid(self.client, message, self.signed_envelope[-SIGNATURE_BYTES:])

    def has_matching_payload(self) -> bool:
        return (
            len(self.payload) == self.payload_length
            and sha256(self.payload).digest() == self.payload_digest
        )


class MerkleTree:
    """An append-only RFC 6962 tree that keeps only the roots of its complete subtrees."""

    def __init__(self) -> None:
        self.leaf_count = 0
        self._subtree_roots: list[bytes] = []

    def append_leaf(self, digest: bytes) -> None:
        self.append_subtree(digest, 1)

    def append_subtree(self, digest: bytes, leaf_count: int) -> None:
        """`leaf_count` is a power of two that divides the tree's."""
        remaining_bits = self.leaf_count // leaf_count
        while remaining_bits & 1:
            digest = hash_node(self._subtree_roots.pop(), digest)
            remaining_bits >>= 1
        self._subtree_roots.append(digest)
        self.leaf_count += leaf_count

    def compute_root(self) -> bytes:
        if not self._subtree_roots:
            return sha256().digest()
        root = self._subtree_roots[-1]
        for left in reversed(self._subtree_roots[:-1]):
            root = hash_node(left, root)
        return root


def parse_genesis(value: Json) -> Genesis:
    members = value["members"]
    validators = [
        bytes.fromhex(member["validator"]["public_key"] + member["validator"]["vrf_key"])
        for member in members
    ]
    clients = [[bytes.fromhex(key) for key in member["clients"]] for member in members]
    encoded = (
        bytes([value["version"]])
        + _encode_string(value["name"])
        + struct.pack("<I", value["lane_quota_bytes"])
        + _encode_list(
            _encode_string(member["name"])
            + bytes.fromhex(member["governance_key"])
            + validator
            + _encode_list(keys)
            for member, validator, keys in zip(members, validators, clients, strict=True)
        )
        + _encode_list(
            _encode_string(auditor["name"]) + bytes.fromhex(auditor["public_key"])
            for auditor in value["auditors"]
        )
    )
    ledger_id = hash_tagged("kiravale/genesis/v1", encoded)
    names = [member["name"] for member in members]
    return Genesis(
        ledger_id,
        ValidatorSet(ledger_id, dict(zip(names, validators, strict=True))),
        client_keys={key: member for member, keys in enumerate(clients) for key in keys},
        governance_keys={bytes.fromhex(it["governance_key"]): it["name"] for it in members},
    )


def build_genesis_header(genesis: Genesis) -> Header:
    empty_root = MerkleTree().compute_root()
    return Header(0, genesis.ledger_id, 0, 0, bytes(32), 0, empty_root, genesis.validators.set_hash)


def parse_header(value: Json) -> Header:
    return Header._make(
        bytes.fromhex(value[name]) if isinstance(value[name], str) else value[name]
        for name in Header._fields
    )


def parse_request(data: bytes) -> Request:
    """Parses a signed envelope. All bytes after it become the payload."""
    try:
        version, ledger_id, key, expires_at, kind, payload_length, payload_digest, has_after = (
            ENVELOPE_PREFIX.unpack_from(data)
        )
        trade_id_offset = ENVELOPE_PREFIX.size + 16 * has_after + 1
        trade_id_length = data[trade_id_offset - 1]
    except (struct.error, IndexError) as error:
        raise FormatError(f"the envelope is truncated at {len(data)} bytes") from error
    payload_offset = trade_id_offset + trade_id_length + SIGNATURE_BYTES
    if version != 1 or has_after > 1 or payload_offset > len(data):
        raise FormatError(f"malformed envelope of version {version} and {len(data)} bytes")
    if payload_length > MAX_PAYLOAD_BYTES or trade_id_length > MAX_TRADE_ID_BYTES:
        raise FormatError(f"oversized: payload {payload_length}, trade_id {trade_id_length} bytes")
    return Request(
        ledger_id,
        key,
        expires_at,
        kind,
        payload_length,
        payload_digest,
        data[ENVELOPE_PREFIX.size : trade_id_offset - 1] if has_after else None,
        data[trade_id_offset : trade_id_offset + trade_id_length],
        data[:payload_offset],
        data[payload_offset:],
    )


def parse_key(value: Json) -> bytes:
    return bytes.fromhex(value["client"]) + UUID(value["request_id"]).bytes


def format_key(key: bytes) -> str:
    return f"request {UUID(bytes=key[32:])} of client {key[:4].hex()}"


def verify_votes(validators: ValidatorSet, header: Header, votes: Json) -> None:
    """Raises FormatError unless `votes` commit `header` (certificate rules 3 to 6)."""
    body, signatures = votes["body"], votes["signatures"]
    if header.validator_set_hash != validators.set_hash:
        raise FormatError(f"validator_set_hash is not that of the set at height {header.height}")
    digest = header.compute_hash()
    if body["digest"] != digest.hex():
        raise FormatError(f"the votes name {body['digest']}, expected {digest.hex()}")
    if body["kind"] not in COMMITTING_VOTE_KINDS:
        raise FormatError(f"{body['kind']} votes do not commit")
    minimum_count = len(validators.keys) if body["kind"] == "accept" else validators.quorum_size
    verify_signer_list([signer for signer, _ in signatures], minimum_count)
    kind = COMMITTING_VOTE_KINDS[body["kind"]]
    encoded = struct.pack("<BQQ32s", kind, body["epoch"], body["round"], digest)
    for signer, signature in signatures:
        validators.verify_statement("kiravale/vote/v1", encoded, signer, bytes.fromhex(signature))


def encode_statement(ledger_id: bytes, tag: str, body: bytes) -> bytes:
    return bytes([len(tag)]) + tag.encode() + ledger_id + body


def verify_statement(ledger_id: bytes, tag: str, body: bytes, key: str, signature: str) -> None:
    message = encode_statement(ledger_id, tag, body)
    if not is_signature_valid(bytes.fromhex(key), message, bytes.fromhex(signature)):
        raise FormatError(f"the {tag} signature of key {key[:8]} is invalid")


def verify_signer_list(signers: list[int], minimum_count: int) -> None:
    if signers != sorted(set(signers)) or len(signers) < minimum_count:
        raise FormatError(f"signers {signers}: expected at least {minimum_count}, increasing")


def is_inclusion_proof_valid(leaf: bytes, position: int, path: bytes, header: Header) -> bool:
    if not 0 <= position < header.entry_count:
        return False
    index, last_index, digest, offset = position, header.entry_count - 1, leaf, 0
    while last_index:
        if index & 1:
            digest = hash_node(path[offset : offset + 32], digest)
            offset += 32
        elif index < last_index:
            digest = hash_node(digest, path[offset : offset + 32])
            offset += 32
        index >>= 1
        last_index >>= 1
    return offset == len(path) and digest == header.tree_root


def is_signature_valid(public_key: bytes, message: bytes, signature: bytes) -> bool:
    """libsodium is stricter than ZIP-215: it can raise a false alarm, but accepts no more."""
    try:
        crypto_sign_open(signature + message, public_key)
    except BadSignatureError:
        return False
    return len(signature) == SIGNATURE_BYTES


def hash_tagged(tag: str, value: bytes) -> bytes:
    return sha256(tag.encode() + b"\0" + value).digest()


def hash_leaf(height: int, timestamp: int, signed_envelope: bytes) -> bytes:
    return sha256(struct.pack("<BQQ", 0, height, timestamp) + signed_envelope).digest()


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\x01" + left + right).digest()


def _encode_string(text: str) -> bytes:
    return struct.pack("<I", len(text.encode())) + text.encode()


def _encode_list(items: Iterable[bytes]) -> bytes:
    encoded_items = list(items)
    return struct.pack("<I", len(encoded_items)) + b"".join(encoded_items)
