"""Stream updates, and what the ledger decides about them (docs/streams.md)."""

import enum
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Annotated, Literal, Self

from kiravale.crypto import compute_hash
from kiravale.encoding import (
    OPTIONAL_JSON,
    U8,
    U16,
    U64,
    ByteReader,
    Codec,
    PublicKey,
    Signature,
    VariantCodec,
    get_codec,
)
from kiravale.errors import FormatError

MAX_UPDATE_COUNT = 8
_MAX_WRITER_COUNT = 16
_MAY_CREATE_TAG = 2
_KEYWORDS: tuple[Literal["nobody", "anyone"], ...] = ("nobody", "anyone")

WriterIds = Literal["nobody", "anyone"] | tuple[int, ...]
WriterNames = Literal["nobody", "anyone"] | tuple[str, ...]


@dataclass(frozen=True, slots=True)
class StreamUpdate:
    """The update of one stream by a record."""

    #: `NAME`, which any member that knows it can create, or `@MEMBER/NAME`.
    name: str
    #: The number of records that the stream must have. 0 requires a new stream.
    expected_version: int | None = None
    #: The writers after the update. By default they stay, and a new stream's is its creator.
    writers: Literal["nobody", "anyone"] | Sequence[str] | None = None
    #: Lets an update without `expected_version` create the stream. Otherwise only version 0 does.
    may_create: bool = field(default=False, kw_only=True)


class _WritersCodec(Codec):
    _list_codec = get_codec(tuple[U16, ...])

    def read_value(self, reader: ByteReader) -> WriterIds:
        if (index := reader.read_integer(1)) > 2:
            raise FormatError(f"the variant index of writers is {index}, expected at most 2")
        if index < 2:
            return _KEYWORDS[index]
        return self._check_members(self._list_codec.read_value(reader))

    def encode_value(self, value: WriterIds) -> bytes:
        if isinstance(value, str):
            return bytes([_KEYWORDS.index(value)])
        return b"\2" + self._list_codec.encode_value(value)

    def import_json(self, item: object) -> object:
        if item in _KEYWORDS:
            return item
        if not isinstance(item, dict) or item.keys() != {"members"}:
            raise FormatError("expected one of the variants nobody, anyone and members")
        return self._check_members(self._list_codec.import_json(item["members"]))

    def export_json(self, value: WriterIds) -> object:
        return value if isinstance(value, str) else {"members": list(value)}

    @staticmethod
    def _check_members(members: tuple[int, ...]) -> tuple[int, ...]:
        if not 1 <= len(set(members)) == len(members) <= _MAX_WRITER_COUNT:
            raise FormatError(f"expected 1 to {_MAX_WRITER_COUNT} distinct writers")
        return members


_WriterSet = Annotated[WriterIds, _WritersCodec()]
_UPDATE_PREFIX_CODEC = get_codec(tuple[U16 | None, PublicKey, U8])
_UPDATE_SUFFIX_CODEC = get_codec(tuple[_WriterSet | None, Signature | None])


@dataclass(frozen=True, slots=True)
class EnvelopeUpdate:
    """An update as it is signed. Members are indexes in `Consortium.list_members()`."""

    owner: U16 | None
    name_key: PublicKey
    expected_version: U64 | None
    next_writers: _WriterSet | None
    name_proof: Signature | None
    may_create: Annotated[bool, OPTIONAL_JSON] = False

    def __post_init__(self) -> None:
        if self.may_create and self.expected_version is not None:
            raise FormatError("an update has both may_create and expected_version")
        if (self.owner is None and not self.expected_version) != (self.name_proof is not None):
            raise FormatError("expected a name_proof exactly if an unowned stream can be created")

    @classmethod
    def read_binary(cls, reader: ByteReader) -> Self:
        owner, name_key, tag = _UPDATE_PREFIX_CODEC.read_value(reader)
        if tag > _MAY_CREATE_TAG:
            raise FormatError(f"the tag of expected_version is {tag}, expected at most 2")
        version = reader.read_integer(8) if tag == 1 else None
        writers, name_proof = _UPDATE_SUFFIX_CODEC.read_value(reader)
        return cls(owner, name_key, version, writers, name_proof, tag == _MAY_CREATE_TAG)

    def encode_binary(self) -> bytes:
        tag, version = _MAY_CREATE_TAG if self.may_create else 0, b""
        if self.expected_version is not None:
            tag, version = 1, self.expected_version.to_bytes(8, "little")
        prefix = _UPDATE_PREFIX_CODEC.encode_value((self.owner, self.name_key, tag))
        suffix = _UPDATE_SUFFIX_CODEC.encode_value((self.next_writers, self.name_proof))
        return prefix + version + suffix

    def compute_stream_id(self, ledger_id: bytes) -> bytes:
        return compute_stream_id(ledger_id, self.owner, self.name_key)


@dataclass(frozen=True, slots=True)
class AppliedUpdate:
    version: U64
    previous_position: U64 | None
    previous_writers: _WriterSet


@dataclass(frozen=True, slots=True)
class AppliedUpdates:
    """The member of a record, and the effect of each update of its envelope."""

    writer: U16
    updates: tuple[AppliedUpdate, ...]


@dataclass(frozen=True, slots=True)
class StreamGrant:
    """The writers to which a quorum gives a stream, if it has `expected_version`."""

    expected_version: U64 | None
    writers: _WriterSet


class StreamCondition(enum.IntEnum):
    VERSION = 0
    WRITER = 1
    OWNER = 2


@dataclass(frozen=True, slots=True)
class StreamRejection:
    """The first update that failed, and the last record of its stream at that time."""

    update_index: U8
    reason: StreamCondition
    version: U64
    last_position: U64 | None
    last_writer: U16 | None

    def __str__(self) -> str:
        if self.reason == StreamCondition.VERSION and self.last_position is None:
            return (
                "the stream does not exist; check its name and @OWNER/ (a stream id is not a "
                "name), or create it with expected_version 0 or may_create"
            )
        cause = (
            "the stream does not have the expected version",
            "the stream's writers do not allow this member's update",
            "only its owner can create the stream",
        )[self.reason]
        if self.last_position is None:
            return f"{cause}; it does not exist"
        return f"{cause}; it has version {self.version}, from position {self.last_position}"


#: `None` stands for a submission, or for a request without updates.
StreamOutcome = AppliedUpdates | StreamRejection | None
OUTCOME_CODEC = VariantCodec(pending=None, applied=AppliedUpdates, rejected=StreamRejection)


def compute_stream_id(ledger_id: bytes, owner: int | None, name_key: bytes) -> bytes:
    owner_bytes = b"\0" if owner is None else b"\1" + owner.to_bytes(2, "little")
    return compute_hash("kiravale/stream-id/v1", ledger_id + owner_bytes + name_key)
