"""Converts between the SDK's types and the tuples of crates/python/src/values.rs."""

import dataclasses
import functools
import itertools
import json
import struct
from collections.abc import Iterable
from types import SimpleNamespace
from uuid import UUID

from kiravale import errors
from kiravale._arguments import (
    build_type_error,
    check_bytes,
    check_collection,
    check_integer,
    check_text,
    check_type,
)
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.encoding import decode_binary, decode_enum
from kiravale.request import Entry, EntryKind, Record
from kiravale.results import ValidatorStatus
from kiravale.stream import StreamUpdate

EncodedRecord = tuple[
    bytes, int, str, bytes, bytes | None, str | None, list[str] | None, bool, bool
]
EncodedEntry = tuple[int, int, int, bytes]
EncodedCertificate = tuple[EncodedEntry, bytes, bytes]


def encode_kind(kind: object) -> EntryKind:
    if isinstance(kind, EntryKind):
        return kind
    if type(kind) is not int:
        raise build_type_error("kind", kind, "EntryKind")
    return decode_enum(EntryKind, kind)


def encode_record(record: Record) -> EncodedRecord:
    return (
        check_type("record", record, Record).request_id.bytes,
        encode_kind(record.kind),
        check_text("trade_id", record.trade_id),
        check_bytes("payload", record.payload),
        None if record.after is None else check_type("after", record.after, UUID).bytes,
        None
        if record.streams == ()
        else json.dumps(list(map(_encode_update, check_collection("streams", record.streams)))),
        None
        if record.recipients is None
        else [
            check_text("recipient", it) for it in check_collection("recipients", record.recipients)
        ],
        check_type("version_observed", record.version_observed, bool),
        check_type("is_plain", record.is_plain, bool),
    )


def encode_unsent_record(record: Record) -> EncodedRecord:
    """Of a record that cannot be encoded, it returns an invalid one with its id and streams."""
    try:
        return encode_record(record)
    except (TypeError, errors.FormatError):
        invalid = Record(
            EntryKind.PAYMENT_RELEASE, "", b"", record.request_id, version_observed=True
        )
    try:
        return encode_record(dataclasses.replace(invalid, streams=record.streams))
    except (TypeError, errors.FormatError):
        return encode_record(invalid)


def _encode_update(update: StreamUpdate) -> dict[str, object]:
    version, writers = check_type("stream", update, StreamUpdate).expected_version, update.writers
    if writers is not None and writers not in ("nobody", "anyone"):
        writers = [check_text("writer", it) for it in check_collection("writers", writers)]
    try:
        version = None if version is None else check_integer("expected_version", version)
    except ValueError as error:
        raise errors.FormatError(str(error)) from None
    name = check_text("name", update.name)
    may_create = check_type("may_create", update.may_create, bool)
    return {"name": name, "expected_version": version, "may_create": may_create, "writers": writers}


def decode_entries(encoded: Iterable[EncodedEntry]) -> tuple[Entry, ...]:
    return tuple(itertools.starmap(Entry.from_verified_bytes, encoded))


@functools.lru_cache(maxsize=16)
def decode_head(data: bytes) -> CertifiedHead:
    """The certificates of one block share their head, which is most of their size."""
    return decode_binary(CertifiedHead, data)


def decode_optional_head(data: bytes | None) -> CertifiedHead | None:
    return None if data is None else decode_head(data)


def split_digests(data: bytes) -> tuple[bytes, ...]:
    return struct.unpack("32s" * (len(data) // 32), data)


#: The paths of eight adjacent entries differ only in their first three digests.
split_shared_digests = functools.lru_cache(maxsize=16)(split_digests)


def decode_certificate(encoded: EncodedCertificate) -> CommitCertificate:
    entry, path, head = encoded
    merkle_path = split_digests(path[:96]) + split_shared_digests(path[96:])
    return CommitCertificate(1, Entry.from_verified_bytes(*entry), merkle_path, decode_head(head))


def decode_optional_certificate(encoded: EncodedCertificate | None) -> CommitCertificate | None:
    return None if encoded is None else decode_certificate(encoded)


def decode_sole_certificate(encoded: list[EncodedCertificate]) -> CommitCertificate | None:
    if len(encoded) > 1:
        positions = [entry[0] for entry, _, _ in encoded]
        raise ValueError(f"request_id is recorded at positions {positions}; select one with client")
    return decode_certificate(encoded[0]) if encoded else None


def decode_status(text: str) -> ValidatorStatus:
    status = json.loads(text, object_hook=lambda fields: SimpleNamespace(**fields))
    return ValidatorStatus(**vars(status))


def decode_error(
    class_name: str, message: str, certificate: EncodedCertificate | None
) -> errors.KiravaleError:
    error_type: type[errors.KiravaleError] = getattr(errors, class_name)
    error = error_type(decode_certificate(certificate) if certificate else message)
    if error_type is errors.ConflictError:
        # The core's message also explains a conflict with an encrypted record.
        error.args = (message,)
    return error
