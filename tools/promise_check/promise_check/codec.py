"""Converts between the binary and the JSON form of the structures in docs/formats.md."""

import struct
from dataclasses import dataclass
from typing import Any, Protocol
from uuid import UUID

from .formats import FormatError


class Reader:
    """Reads Borsh values. A layout is a `struct` format without the byte order."""

    def __init__(self, data: bytes) -> None:
        self._data = data
        self.offset = 0

    def read_fields(self, layout: str) -> tuple[Any, ...]:
        try:
            fields = struct.unpack_from("<" + layout, self._data, self.offset)
        except struct.error as error:
            raise FormatError(f"the payload is truncated at offset {self.offset}") from error
        self.offset += struct.calcsize("<" + layout)
        return fields

    def read_list(self, layout: str) -> list[tuple[Any, ...]]:
        (item_count,) = self.read_fields("I")
        return [self.read_fields(layout) for _ in range(item_count)]


class Codec(Protocol):
    def encode_value(self, value: Any) -> bytes: ...

    def decode_value(self, reader: Reader) -> Any: ...


@dataclass(frozen=True)
class Integer:
    layout: str

    def encode_value(self, value: int) -> bytes:
        return struct.pack("<" + self.layout, value)

    def decode_value(self, reader: Reader) -> Any:
        return reader.read_fields(self.layout)[0]


U8, U16, U32, U64 = map(Integer, "BHIQ")


@dataclass(frozen=True)
class ByteString:
    """`length` is fixed, or is the type of a prefix. `form` is "hex", "text" or "uuid"."""

    length: int | Integer
    form: str = "hex"

    def encode_value(self, value: str) -> bytes:
        data = value.encode() if self.form == "text" else bytes.fromhex(value.replace("-", ""))
        return data if isinstance(self.length, int) else self.length.encode_value(len(data)) + data

    def decode_value(self, reader: Reader) -> str:
        length = self.length if isinstance(self.length, int) else self.length.decode_value(reader)
        data: bytes = reader.read_fields(f"{length}s")[0]
        if self.form == "uuid":
            return str(UUID(bytes=data))
        return data.decode() if self.form == "text" else data.hex()


@dataclass(frozen=True)
class List:
    item: Codec

    def encode_value(self, value: list[Any]) -> bytes:
        return U32.encode_value(len(value)) + b"".join(map(self.item.encode_value, value))

    def decode_value(self, reader: Reader) -> list[Any]:
        return [self.item.decode_value(reader) for _ in range(U32.decode_value(reader))]


@dataclass(frozen=True)
class Pair:
    first: Codec
    second: Codec

    def encode_value(self, value: list[Any]) -> bytes:
        return self.first.encode_value(value[0]) + self.second.encode_value(value[1])

    def decode_value(self, reader: Reader) -> list[Any]:
        return [self.first.decode_value(reader), self.second.decode_value(reader)]


@dataclass(frozen=True)
class Option:
    item: Codec

    def encode_value(self, value: Any) -> bytes:
        return b"\0" if value is None else b"\1" + self.item.encode_value(value)

    def decode_value(self, reader: Reader) -> Any:
        return self.item.decode_value(reader) if U8.decode_value(reader) else None


class Structure:
    def __init__(self, **fields: Codec) -> None:
        self._fields = fields

    def encode_value(self, value: dict[str, Any]) -> bytes:
        return b"".join(codec.encode_value(value[name]) for name, codec in self._fields.items())

    def decode_value(self, reader: Reader) -> dict[str, Any]:
        return {name: codec.decode_value(reader) for name, codec in self._fields.items()}


class Enumeration:
    def __init__(self, **variants: Codec | None) -> None:
        self._variants = variants

    def encode_value(self, value: str | dict[str, Any]) -> bytes:
        name, fields = split_variant(value)
        codec = self._variants[name]
        index = list(self._variants).index(name)
        return bytes([index]) + (codec.encode_value(fields) if codec else b"")

    def decode_value(self, reader: Reader) -> str | dict[str, Any]:
        index = U8.decode_value(reader)
        if index >= len(self._variants):
            raise FormatError(f"variant {index} is not one of {list(self._variants)}")
        name, codec = list(self._variants.items())[index]
        return {name: codec.decode_value(reader)} if codec else name


@dataclass(frozen=True)
class NamedByte:
    names: dict[int, str]

    def encode_value(self, value: str) -> bytes:
        return bytes([{name: number for number, name in self.names.items()}[value]])

    def decode_value(self, reader: Reader) -> str:
        number = U8.decode_value(reader)
        if number not in self.names:
            raise FormatError(f"{number} is not one of {list(self.names)}")
        return self.names[number]


@dataclass(frozen=True)
class Versioned:
    """The version byte 1 precedes `item`, and is not in the JSON form."""

    item: Codec

    def encode_value(self, value: Any) -> bytes:
        return b"\1" + self.item.encode_value(value)

    def decode_value(self, reader: Reader) -> Any:
        if (version := U8.decode_value(reader)) != 1:
            raise FormatError(f"version {version}, expected 1")
        return self.item.decode_value(reader)


def decode_payload(codec: Codec, payload: bytes) -> Any:
    try:
        value = codec.decode_value(Reader(payload))
    except UnicodeDecodeError as error:
        raise FormatError(f"a string is not UTF-8: {error}") from error
    if codec.encode_value(value) != payload:
        raise FormatError("the payload is not in its canonical encoding")
    return value


def split_variant(value: str | dict[str, Any]) -> tuple[str, Any]:
    return (value, None) if isinstance(value, str) else next(iter(value.items()))


def _build_statement(body: Codec) -> Structure:
    return Structure(body=body, signature=SIGNATURE)


DIGEST, SIGNATURE, REQUEST_ID = ByteString(32), ByteString(64), ByteString(16, "uuid")
DIGESTS, STRING = List(DIGEST), ByteString(U32, "text")
VOTE_KINDS = ("accept", "commit", "abort", "propose", "notarize", "finalize", "nullify", "header")
VOTE = Structure(kind=Enumeration(**dict.fromkeys(VOTE_KINDS)), epoch=U64, round=U64, digest=DIGEST)
HEAD = Structure(
    header=Structure(
        height=U64,
        parent=DIGEST,
        epoch=U64,
        timestamp=U64,
        inputs_digest=DIGEST,
        entry_count=U64,
        tree_root=DIGEST,
        validator_set_hash=DIGEST,
    ),
    votes=Structure(body=VOTE, signatures=List(Pair(U16, SIGNATURE))),
)
BATCH_SUMMARY = Structure(
    header=Structure(
        owner=U16,
        incarnation=Structure(rejoin_position=Option(U64), start_counter=U64),
        sequence=U64,
        parent=DIGEST,
        clearance_head=DIGEST,
    ),
    runs=List(Structure(requests=DIGEST, detached_payload=Option(DIGEST))),
)
SERVED_ENTRY = Structure(position=U64, leaf=DIGEST, merkle_path=DIGESTS)
RECEIPT = Structure(
    recent_head=DIGEST,
    head=Option(HEAD),
    content=Enumeration(
        head=None,
        range=Structure(start=U64, end=U64, subtree_hashes=DIGESTS, proof=DIGESTS),
        entry=SERVED_ENTRY,
        search=Structure(
            query=Enumeration(
                request=Structure(client=DIGEST, request_id=REQUEST_ID),
                trade=STRING,
                governance=None,
                member_request=Structure(member=STRING, request_id=REQUEST_ID),
            ),
            start=U64,
            end=U64,
            positions=List(U64),
            entries=List(SERVED_ENTRY),
        ),
    ),
)
CLIENT_KINDS = ("letter_of_credit", "shipment_handoff", "payment_release")
SYSTEM_KINDS = ("handover", "seal", "rejoin", "evidence", "governance", "set_change")
ENVELOPE = Versioned(
    Structure(
        ledger_id=DIGEST,
        client=DIGEST,
        request_id=REQUEST_ID,
        expires_at=U64,
        kind=NamedByte(dict(enumerate(CLIENT_KINDS, 1)) | dict(enumerate(SYSTEM_KINDS, 128))),
        payload_length=U32,
        payload_digest=DIGEST,
        after=Option(REQUEST_ID),
        trade_id=ByteString(U8, "text"),
    )
)
SIGNED_ENVELOPE = Structure(envelope=ENVELOPE, signature=SIGNATURE)
FALSE_READ = Structure(
    receipt=Structure(body=RECEIPT, signer=DIGEST, signature=SIGNATURE),
    omitted=Option(
        Structure(
            position=U64,
            height=U64,
            timestamp=U64,
            envelope=ENVELOPE,
            signature=SIGNATURE,
            merkle_path=DIGESTS,
            head=HEAD,
        )
    ),
)
FALSE_RESPONSE = Structure(read=FALSE_READ, recent_head=Option(HEAD))
PROOF_ENTRY = Structure(
    position=U64, height=U64, timestamp=U64, request=ByteString(U32), merkle_path=DIGESTS
)
EVIDENCE = Structure(
    version=U8,
    ledger_id=DIGEST,
    accused=DIGEST,
    offense=Enumeration(
        conflicting_votes=Pair(_build_statement(VOTE), _build_statement(VOTE)),
        conflicting_batches=Pair(_build_statement(BATCH_SUMMARY), _build_statement(BATCH_SUMMARY)),
        invalid_batch=Structure(
            batch=_build_statement(BATCH_SUMMARY),
            run_index=U32,
            run=ByteString(U32),
            request_index=U32,
        ),
        false_response=FALSE_RESPONSE,
        false_absence=Structure(
            response=FALSE_RESPONSE, member_proof=List(PROOF_ENTRY), proof_head=Option(HEAD)
        ),
    ),
)
KEYS = Structure(public_key=DIGEST, vrf_key=ByteString(96))
ADDRESSES = Structure(peer_address=STRING, api_address=STRING)
SET_CHANGE = Structure(
    number=U64,
    validators=List(Structure(name=STRING, keys=KEYS, addresses=Option(ADDRESSES))),
    seed_proof=ByteString(48),
)
PROVEN_KEY = Structure(member=STRING, public_key=DIGEST, proof=SIGNATURE)
ACTION = Enumeration(
    register_client=PROVEN_KEY,
    revoke_client=Structure(member=STRING, key=DIGEST),
    replace_governance_key=PROVEN_KEY,
    change_addresses=Structure(member=STRING, addresses=ADDRESSES),
    add_validator=Structure(member=STRING, key=DIGEST, keys=KEYS, addresses=ADDRESSES),
    remove_validator=STRING,
    suspend_validator=STRING,
    reinstate_validator=STRING,
    rotate_validator_key=Structure(member=STRING, keys=KEYS),
    add_auditor=Structure(auditor=STRING, key=DIGEST),
    remove_auditor=STRING,
    suspend_auditor=STRING,
    reinstate_auditor=STRING,
    add_proven_validator=Structure(governance_key=PROVEN_KEY, keys=KEYS, addresses=ADDRESSES),
)
DAMAGE_RECORD = Structure(
    member=STRING, found_at=U64, files=List(STRING), positions=Option(Structure(start=U64, end=U64))
)
GOVERNANCE_ENTRY = Versioned(
    Enumeration(
        propose=ACTION,
        approve=DIGEST,
        withdraw=DIGEST,
        match=Structure(height=U64, head=DIGEST),
        damage=DAMAGE_RECORD,
        cancel=None,
    )
)
