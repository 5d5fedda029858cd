"""Records, signed requests and ledger entries."""

import base64
import copy
import enum
import functools
import secrets
import struct
import time
from dataclasses import dataclass, field
from hashlib import sha256
from typing import TYPE_CHECKING, Annotated, Self
from uuid import UUID

from kiravale._arguments import check_type
from kiravale.crypto import is_valid_signature
from kiravale.encoding import (
    U32,
    U64,
    ByteListCodec,
    ByteReader,
    Codec,
    Digest,
    PublicKey,
    Signature,
    check_json_type,
    decode_enum,
    decode_utf8,
    encode_utf8,
    get_codec,
)
from kiravale.errors import FormatError, VerificationError

MAX_PAYLOAD_BYTES = 256 << 10
MAX_TRADE_ID_BYTES = 128
_ENVELOPE_VERSION = 1
_HINT_TAG = b"\x02"
_MAX_HINT_COUNT = 8
#: The fields from `version` to `payload_digest`.
_FIXED_FIELDS = struct.Struct("<B32s32s16sQBI32s")


class EntryKind(enum.IntEnum):
    """Clients author the kinds below 128."""

    LETTER_OF_CREDIT = 1
    SHIPMENT_HANDOFF = 2
    PAYMENT_RELEASE = 3
    HANDOVER = 128
    SEAL = 129
    REJOIN = 130
    EVIDENCE = 131
    GOVERNANCE = 132
    SET_CHANGE = 133


_last_id_time = 0


def generate_request_id() -> UUID:
    """Returns a UUIDv7 above all earlier ones, which saves the validators an index look-up."""
    global _last_id_time
    # A lock could deadlock a signal handler or a forked child. The random bits make ids unique.
    _last_id_time = id_time = max(_last_id_time + 1, (time.time_ns() << 12) // 1_000_000)
    milliseconds, fraction = divmod(id_time, 1 << 12)
    return UUID(int=milliseconds << 80 | 7 << 76 | fraction << 64 | 2 << 62 | secrets.randbits(62))


@dataclass(frozen=True, slots=True)
class Record:
    """What a member system records. Submitting one `request_id` again is always safe."""

    kind: EntryKind
    trade_id: str
    payload: bytes
    request_id: UUID = field(default_factory=generate_request_id)
    #: The id of a record of the same member that must precede this one. Not for ordered mode.
    after: UUID | None = None

    def __post_init__(self) -> None:
        # A submission checks the other fields, and needs the id to list the record as failed.
        check_type("request_id", self.request_id, UUID)


@dataclass(frozen=True, slots=True)
class Envelope:
    """The part of a request that its client signs. Times are Unix milliseconds."""

    ledger_id: Digest
    client: PublicKey
    request_id: UUID
    expires_at: U64
    after: UUID | None
    kind: EntryKind
    trade_id: str
    payload_length: U32
    payload_digest: Digest

    def __post_init__(self) -> None:
        _check_length("trade_id", len(encode_utf8(self.trade_id)), MAX_TRADE_ID_BYTES)
        _check_length("payload", self.payload_length, MAX_PAYLOAD_BYTES)

    @property
    def encoding(self) -> bytes:
        trade_id = encode_utf8(self.trade_id)
        encoding = _FIXED_FIELDS.pack(
            _ENVELOPE_VERSION,
            self.ledger_id,
            self.client,
            self.request_id.bytes,
            self.expires_at,
            self.kind,
            self.payload_length,
            self.payload_digest,
        )
        return encoding + _encode_after(self.after) + bytes([len(trade_id)]) + trade_id

    @classmethod
    def read_binary(cls, reader: ByteReader) -> Self:
        fields = _FIXED_FIELDS.unpack(reader.read_bytes(_FIXED_FIELDS.size))
        version, ledger_id, client, id_bytes, expires_at, kind, length, digest = fields
        if version != _ENVELOPE_VERSION:
            raise FormatError(f"request version is {version}, expected {_ENVELOPE_VERSION}")
        after = UUID(bytes=reader.read_bytes(16)) if reader.read_flag() else None
        trade_id = decode_utf8(reader.read_bytes(reader.read_integer(1)))
        request_id, kind = UUID(bytes=id_bytes), _decode_kind(kind)
        return cls(ledger_id, client, request_id, expires_at, after, kind, trade_id, length, digest)

    def get_signing_message(self) -> bytes:
        return b"\x13kiravale/request/v1" + self.encoding


@dataclass(frozen=True, slots=True)
class Request:
    envelope: Envelope
    signature: bytes
    payload: bytes

    @classmethod
    def read_binary(cls, reader: ByteReader) -> Self:
        envelope = Envelope.read_binary(reader)
        return cls(envelope, reader.read_bytes(64), reader.read_bytes(envelope.payload_length))

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        reader = ByteReader(data)
        request = cls.read_binary(reader)
        reader.check_end()
        return request

    def encode_bytes(self) -> bytes:
        return self.envelope.encoding + self.signature + self.payload

    def verify_payload(self) -> None:
        actual = (len(self.payload), sha256(self.payload).digest())
        if actual != (self.envelope.payload_length, self.envelope.payload_digest):
            raise VerificationError("the payload does not match payload_length and payload_digest")

    def verify(self, ledger_id: bytes) -> None:
        envelope = self.envelope
        if envelope.ledger_id != ledger_id:
            raise VerificationError(f"the request is for ledger {envelope.ledger_id.hex()}")
        self.verify_payload()
        if not is_valid_signature(envelope.client, envelope.get_signing_message(), self.signature):
            raise VerificationError("the client's signature is invalid")


def read_submitted_envelope(reader: ByteReader) -> Envelope:
    """Reads an envelope of a batch, where up to `_MAX_HINT_COUNT` hints may precede it."""
    for _ in range(_MAX_HINT_COUNT):
        if copy.copy(reader).read_bytes(1) != _HINT_TAG:
            break
        reader.read_bytes(17)
    return Envelope.read_binary(reader)


def compute_link(request_id: UUID, after: UUID | None) -> UUID:
    """Returns the `after` that requires an entry with both `request_id` and `after`."""
    digest = sha256(b"kiravale/link/v1\0" + request_id.bytes + _encode_after(after)).digest()
    return UUID(bytes=digest[:4] + b"labl\xfflnk" + digest[12:16])


def _check_length(name: str, length: int, limit: int) -> None:
    if length > limit:
        raise FormatError(f"{name} has {length} bytes, expected at most {limit}")


@functools.cache
def _decode_kind(number: int) -> EntryKind:
    return decode_enum(EntryKind, number)


def _encode_after(after: UUID | None) -> bytes:
    return b"\0" if after is None else b"\1" + after.bytes


class _Base64Codec(ByteListCodec):
    def import_json(self, item: object) -> bytes:
        text = check_json_type(item, str)
        try:
            value = base64.b64decode(text)
        except ValueError:
            value = None
        if value is None or self.export_json(value) != text:
            raise FormatError("expected standard padded Base64")
        return value

    def export_json(self, value: bytes) -> str:
        return base64.b64encode(value).decode()


@dataclass
class _JsonRequest:
    envelope: Envelope
    signature: Signature
    payload_base64: Annotated[bytes, _Base64Codec()]


class _RequestCodec(Codec):
    def read_value(self, reader: ByteReader) -> Request:
        return Request.decode_bytes(ByteListCodec().read_value(reader))

    def encode_value(self, value: Request) -> bytes:
        return ByteListCodec().encode_value(value.encode_bytes())

    def import_json(self, item: object) -> Request:
        fields = get_codec(_JsonRequest).import_json(item)
        if len(fields.payload_base64) != fields.envelope.payload_length:
            raise FormatError("the payload does not match payload_length")
        return Request(fields.envelope, fields.signature, fields.payload_base64)

    def export_json(self, value: Request) -> object:
        fields = _JsonRequest(value.envelope, value.signature, value.payload)
        return get_codec(_JsonRequest).export_json(fields)


class _EnvelopeCodec(Codec):
    def read_value(self, reader: ByteReader) -> Envelope:
        return Envelope.read_binary(reader)

    def encode_value(self, value: Envelope) -> bytes:
        return value.encoding

    def import_json(self, item: object) -> object:
        return get_codec(Envelope).import_json(item)

    def export_json(self, value: Envelope) -> object:
        return get_codec(Envelope).export_json(value)


NestedEnvelope = Annotated[Envelope, _EnvelopeCodec()]
NestedRequest = Annotated[Request, _RequestCodec()]


class _DeferredRequest:
    """Decodes the field `request` at its first use. Most callers of `submit` never read it."""

    __slots__ = ("_request_bytes",)

    # A type checker would accept every attribute name.
    if not TYPE_CHECKING:

        def __getattr__(self, name):
            if name == "request" and (data := self._request_bytes):
                object.__setattr__(self, name, Request.decode_bytes(data))
                object.__setattr__(self, "_request_bytes", None)
            return object.__getattribute__(self, name)


@dataclass(frozen=True, slots=True)
class Entry(_DeferredRequest):
    """A recorded request, with the height and timestamp of its block."""

    position: U64
    height: U64
    timestamp: U64
    request: NestedRequest

    @classmethod
    def from_verified_bytes(
        cls, position: int, height: int, timestamp: int, request: bytes
    ) -> Self:
        entry = object.__new__(cls)
        object.__setattr__(entry, "position", position)
        object.__setattr__(entry, "height", height)
        object.__setattr__(entry, "timestamp", timestamp)
        object.__setattr__(entry, "_request_bytes", request)
        return entry

    def compute_leaf_hash(self) -> bytes:
        request = self.request
        return hash_leaf(self.height, self.timestamp, request.envelope, request.signature)


def hash_leaf(height: int, timestamp: int, envelope: Envelope, signature: bytes) -> bytes:
    prefix = struct.pack("<BQQ", 0, height, timestamp)
    return sha256(prefix + envelope.encoding + signature).digest()
