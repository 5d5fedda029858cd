"""Records, signed requests and ledger entries."""

import base64
import copy
import enum
import functools
import secrets
import struct
import time
from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from hashlib import sha256
from typing import TYPE_CHECKING, Annotated, NamedTuple, Self
from uuid import UUID

from kiravale._arguments import check_type
from kiravale.crypto import build_statement, is_valid_signature
from kiravale.encoding import (
    OPTIONAL_JSON,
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
from kiravale.stream import (
    MAX_UPDATE_COUNT,
    OUTCOME_CODEC,
    AppliedUpdates,
    EnvelopeUpdate,
    StreamOutcome,
    StreamRejection,
    StreamUpdate,
    WriterIds,
)

MAX_PAYLOAD_BYTES = 256 << 10
MAX_TRADE_ID_BYTES = 128
_ENVELOPE_VERSION = 1
_STREAM_ENVELOPE_VERSION = 3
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
    REJECTION = 134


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
    #: Up to 8 streams. If a condition fails, none changes, and `StreamRejectedError` is raised.
    streams: Sequence[StreamUpdate] = field(default=(), hash=False)
    #: The names for whom it is encrypted, besides the sender's member.
    recipients: Sequence[str] | None = field(default=None, hash=False)
    #: States that a certificate or a read has shown each expected version. One above 0 needs this,
    #: an `after` that makes it, or an earlier update of its stream in the same `submit_many` or in
    #: ordered mode. An update without one then applies to any version.
    version_observed: bool = field(default=False, kw_only=True)
    #: States that every member may read it. With `encryption_keys`, it needs this or `recipients`.
    is_plain: bool = field(default=False, kw_only=True)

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
    streams: Annotated[tuple[EnvelopeUpdate, ...], OPTIONAL_JSON] = ()

    def __post_init__(self) -> None:
        _check_length("trade_id", len(encode_utf8(self.trade_id)), MAX_TRADE_ID_BYTES)
        _check_length("payload", self.payload_length, MAX_PAYLOAD_BYTES)
        if self.streams:
            stream_ids = self.list_stream_ids()
            if len(stream_ids) > MAX_UPDATE_COUNT or stream_ids != sorted(set(stream_ids)):
                raise FormatError(f"expected at most {MAX_UPDATE_COUNT} streams, in order of id")
            if EntryKind.HANDOVER <= self.kind != EntryKind.REJECTION:
                raise FormatError("a system entry cannot update a stream")

    def list_stream_ids(self) -> list[bytes]:
        return [update.compute_stream_id(self.ledger_id) for update in self.streams]

    @property
    def encoding(self) -> bytes:
        trade_id = encode_utf8(self.trade_id)
        encoding = _FIXED_FIELDS.pack(
            _STREAM_ENVELOPE_VERSION if self.streams else _ENVELOPE_VERSION,
            self.ledger_id,
            self.client,
            self.request_id.bytes,
            self.expires_at,
            self.kind,
            self.payload_length,
            self.payload_digest,
        )
        encoding += _encode_after(self.after) + bytes([len(trade_id)]) + trade_id
        if self.streams:
            encoding += bytes([len(self.streams)])
            encoding += b"".join(update.encode_binary() for update in self.streams)
        return encoding

    @classmethod
    def read_binary(cls, reader: ByteReader) -> Self:
        fields = _FIXED_FIELDS.unpack(reader.read_bytes(_FIXED_FIELDS.size))
        version, ledger_id, client, id_bytes, expires_at, kind, length, digest = fields
        if version not in (_ENVELOPE_VERSION, _STREAM_ENVELOPE_VERSION):
            raise FormatError(f"request version is {version}, expected 1 or 3")
        after = UUID(bytes=reader.read_bytes(16)) if reader.read_flag() else None
        trade_id = decode_utf8(reader.read_bytes(reader.read_integer(1)))
        request_id, kind = UUID(bytes=id_bytes), _decode_kind(kind)
        streams: tuple[EnvelopeUpdate, ...] = ()
        if version == _STREAM_ENVELOPE_VERSION:
            update_count = reader.read_integer(1)
            streams = tuple(EnvelopeUpdate.read_binary(reader) for _ in range(update_count))
            if not streams:
                raise FormatError("an envelope of version 3 has no stream")
        return cls(
            ledger_id,
            client,
            request_id,
            expires_at,
            after,
            kind,
            trade_id,
            length,
            digest,
            streams,
        )

    def get_signing_message(self) -> bytes:
        return b"\x13kiravale/request/" + (b"v3" if self.streams else b"v1") + self.encoding


class StreamState(NamedTuple):
    version: int
    last_writer: int
    writers: WriterIds


@dataclass(frozen=True, slots=True)
class Request:
    #: In a rejection its kind is `REJECTION`, so that no reader takes it for a record.
    envelope: Envelope
    signature: bytes
    payload: bytes
    outcome: StreamOutcome = None
    #: In a rejection, the kind that the client signed.
    rejected_kind: EntryKind | None = None

    @classmethod
    def from_parts(
        cls, envelope: Envelope, signature: bytes, payload: bytes, outcome: StreamOutcome
    ) -> Self:
        """`envelope` is the signed one."""
        if envelope.kind == EntryKind.REJECTION:
            raise FormatError("no envelope has the kind rejection")
        if outcome is None:
            return cls(envelope, signature, payload)
        update_count = len(envelope.streams)
        if isinstance(outcome, AppliedUpdates) and 0 < update_count == len(outcome.updates):
            return cls(envelope, signature, payload, outcome)
        if isinstance(outcome, StreamRejection) and outcome.update_index < update_count:
            marked = replace(envelope, kind=EntryKind.REJECTION)
            return cls(marked, signature, b"", outcome, envelope.kind)
        raise FormatError(f"the stream outcome does not match the {update_count} updates")

    @classmethod
    def read_binary(cls, reader: ByteReader) -> Self:
        envelope, signature = Envelope.read_binary(reader), reader.read_bytes(64)
        outcome = OUTCOME_CODEC.read_value(reader) if envelope.streams else None
        length = 0 if isinstance(outcome, StreamRejection) else envelope.payload_length
        return cls.from_parts(envelope, signature, reader.read_bytes(length), outcome)

    @classmethod
    def decode_bytes(cls, data: bytes) -> Self:
        reader = ByteReader(data)
        request = cls.read_binary(reader)
        reader.check_end()
        return request

    def get_signed_envelope(self) -> Envelope:
        kind = self.rejected_kind
        return replace(self.envelope, kind=kind) if kind else self.envelope

    def get_stream_states(self) -> dict[bytes, StreamState]:
        """Returns, by stream id, the state in which this record leaves each of its streams."""
        if not isinstance(outcome := self.outcome, AppliedUpdates):
            return {}
        states = (
            StreamState(it.version, outcome.writer, update.next_writers or it.previous_writers)
            for update, it in zip(self.envelope.streams, outcome.updates, strict=True)
        )
        return dict(zip(self.envelope.list_stream_ids(), states, strict=True))

    def encode_bytes(self) -> bytes:
        envelope = self.get_signed_envelope()
        return _encode_signed_part(envelope, self.signature, self.outcome) + self.payload

    def verify_payload(self) -> None:
        if isinstance(self.outcome, StreamRejection) or self.rejected_kind:
            signed_envelope = self.get_signed_envelope()
            if self != self.from_parts(signed_envelope, self.signature, b"", self.outcome):
                raise VerificationError("the fields of the rejection contradict each other")
            return
        actual = (len(self.payload), sha256(self.payload).digest())
        if actual != (self.envelope.payload_length, self.envelope.payload_digest):
            raise VerificationError("the payload does not match payload_length and payload_digest")

    def has_valid_signatures(self) -> bool:
        """Checks the client's signature, and the name proofs."""
        envelope = self.get_signed_envelope()
        request_key = envelope.client + envelope.request_id.bytes
        statement = build_statement("kiravale/stream-creation/v1", envelope.ledger_id, request_key)
        proofs = [
            (it.name_key, statement, it.name_proof) for it in envelope.streams if it.name_proof
        ]
        proofs.append((envelope.client, envelope.get_signing_message(), self.signature))
        return all(is_valid_signature(*proof) for proof in proofs)

    def verify(self, ledger_id: bytes) -> None:
        envelope = self.envelope
        if envelope.ledger_id != ledger_id:
            raise VerificationError(f"the request is for ledger {envelope.ledger_id.hex()}")
        self.verify_payload()
        if not self.has_valid_signatures():
            raise VerificationError("the client's signature is invalid")


def read_submission(reader: ByteReader) -> Request:
    """Reads a request of a batch, where up to `_MAX_HINT_COUNT` hints may precede it."""
    for _ in range(_MAX_HINT_COUNT):
        if copy.copy(reader).read_bytes(1) != _HINT_TAG:
            break
        reader.read_bytes(17)
    request = Request.read_binary(reader)
    if request.outcome:
        raise FormatError("a submission has a stream outcome")
    return request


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


@dataclass(kw_only=True)
class _JsonRequest:
    envelope: Envelope
    signature: Signature
    applied: Annotated[AppliedUpdates | None, OPTIONAL_JSON] = None
    payload_base64: Annotated[bytes, _Base64Codec()]


@dataclass
class _JsonRejection:
    envelope: Envelope
    signature: Signature
    cause: StreamRejection


class _RequestCodec(Codec):
    def read_value(self, reader: ByteReader) -> Request:
        return Request.decode_bytes(ByteListCodec().read_value(reader))

    def encode_value(self, value: Request) -> bytes:
        return ByteListCodec().encode_value(value.encode_bytes())

    def import_json(self, item: object) -> Request:
        if isinstance(item, dict) and item.keys() == {"rejection"}:
            fields = get_codec(_JsonRejection).import_json(item["rejection"])
            return Request.from_parts(fields.envelope, fields.signature, b"", fields.cause)
        fields = get_codec(_JsonRequest).import_json(item)
        if len(fields.payload_base64) != fields.envelope.payload_length:
            raise FormatError("the payload does not match payload_length")
        return Request.from_parts(
            fields.envelope, fields.signature, fields.payload_base64, fields.applied
        )

    def export_json(self, value: Request) -> object:
        if isinstance(value.outcome, StreamRejection):
            rejection = _JsonRejection(value.get_signed_envelope(), value.signature, value.outcome)
            return {"rejection": get_codec(_JsonRejection).export_json(rejection)}
        fields = _JsonRequest(
            envelope=value.envelope,
            signature=value.signature,
            applied=value.outcome,
            payload_base64=value.payload,
        )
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
        return hash_leaf(
            self.height,
            self.timestamp,
            request.get_signed_envelope(),
            request.signature,
            request.outcome,
        )


def hash_leaf(
    height: int, timestamp: int, envelope: Envelope, signature: bytes, outcome: StreamOutcome = None
) -> bytes:
    prefix = struct.pack("<BQQ", 0, height, timestamp)
    return sha256(prefix + _encode_signed_part(envelope, signature, outcome)).digest()


def _encode_signed_part(envelope: Envelope, signature: bytes, outcome: StreamOutcome) -> bytes:
    outcome_bytes = OUTCOME_CODEC.encode_value(outcome) if envelope.streams or outcome else b""
    return envelope.encoding + signature + outcome_bytes
