"""Verified certificates and evidence as text, exactly as `kiravale verify` prints them."""

from collections.abc import Sequence
from dataclasses import asdict
from datetime import UTC, datetime, timedelta
from typing import Any

from kiravale._attachment import parse_attachment
from kiravale._decryption import EncryptedPayload, NotRecipientError, Plaintext
from kiravale.certificate import CommitCertificate
from kiravale.consortium import Consortium
from kiravale.evidence import (
    ConflictingBatches,
    ConflictingVotes,
    Evidence,
    FalseResponse,
    InvalidBatch,
)
from kiravale.request import Request
from kiravale.stream import StreamRejection, WriterNames
from kiravale.stream_proof import StreamProof, StreamStatus

_MAX_PAYLOAD_PREVIEW_BYTES = 2048
_MAX_LISTED_PLAINTEXT_BYTES = 200
_LAST_FORMATTED_TIMESTAMP = 253_402_207_200_000
_OFFENSE_TEXTS = {
    ConflictingVotes: "signed two conflicting votes or proposals",
    ConflictingBatches: "signed two batches with one sequence number",
    InvalidBatch: "signed a batch with an invalid request",
    FalseResponse: "served a false history",
}
_ESCAPE_SEQUENCES = {"\\": "\\\\", "\0": "\\0", "\t": "\\t", "\r": "\\r", "\n": "\\n"}
#: The tables of `crates/cli/src/output/escape.rs`, and the surrogates. They depend on no version of
#: Unicode.
_ESCAPED_RANGES = (
    (0x0, 0x1F), (0x5C, 0x5C), (0x7F, 0xA0), (0xAD, 0xAD),
    (0x34F, 0x34F), (0x600, 0x605), (0x61C, 0x61C), (0x6DD, 0x6DD),
    (0x70F, 0x70F), (0x890, 0x891), (0x8E2, 0x8E2), (0x115F, 0x1160),
    (0x1680, 0x1680), (0x180E, 0x180E), (0x2000, 0x200F), (0x2028, 0x202F),
    (0x205F, 0x206F), (0x3000, 0x3000), (0x3164, 0x3164), (0xD800, 0xF8FF),
    (0xFDD0, 0xFDEF), (0xFEFF, 0xFEFF), (0xFFA0, 0xFFA0), (0xFFF0, 0xFFFB),
    (0xFFFE, 0xFFFF), (0x110BD, 0x110BD), (0x110CD, 0x110CD), (0x13430, 0x1343F),
    (0x1BCA0, 0x1BCA3), (0x1D173, 0x1D17A), (0xE0000, 0xE00FF), (0xE01F0, 0x10FFFF),
)  # fmt: skip
_LEADING_MARK_RANGES = (
    (0x300, 0x36F), (0x1AB0, 0x1AFF), (0x1DC0, 0x1DFF), (0x20D0, 0x20FF),
    (0xFE00, 0xFE0F), (0xFE20, 0xFE2F), (0xE0100, 0xE01EF),
)  # fmt: skip


def format_record(
    certificate: CommitCertificate, consortium: Consortium, plaintext: Plaintext
) -> str:
    entry, head = certificate.entry, certificate.head
    envelope, votes = entry.request.envelope, head.votes
    consortium = consortium.copy_with_changes(certificate.set_changes)
    validator_count = len(consortium.get_committee_at(head.header.height).validators)
    fields = {
        "position": entry.position,
        "height": entry.height,
        "timestamp": format_timestamp(entry.timestamp),
        "kind": envelope.kind.name.lower(),
        "rejected_kind": entry.request.rejected_kind and entry.request.rejected_kind.name.lower(),
        "trade_id": envelope.trade_id,
        "request_id": envelope.request_id,
        "after": envelope.after,
        "client": envelope.client.hex(),
        "member": certificate.member or "(not proven)",
        "ledger_id": envelope.ledger_id.hex(),
        "certified_by": f"{len(votes.signatures)} {votes.body.kind.name.title()} votes of "
        f"{validator_count} validators, at height {head.header.height} in epoch {votes.body.epoch}",
    }
    streams = (format_fields({"stream": it}) for it in _describe_streams(entry.request, consortium))
    payload = f"{envelope.payload_length} bytes, SHA-256 {envelope.payload_digest.hex()}"
    lines = [format_fields(fields), *streams, format_fields({"payload": payload})]
    if entry.request.rejected_kind:
        return "\n".join([*lines, "  (not recorded)"])
    if encrypted := EncryptedPayload.from_request(entry.request):
        recipients = f"for {len(encrypted.slots)} recipients, the sender included"
        lines.append(format_fields({"encrypted": recipients}))
    if isinstance(plaintext, bytes):
        lines += _format_payload_preview(plaintext)
    elif isinstance(plaintext, NotRecipientError):
        lines.append("  (only the --encryption-key of a recipient decrypts it)")
    else:
        lines.append(f"  ({plaintext})")
    return "\n".join(lines)


def format_stream(
    proof: StreamProof,
    status: StreamStatus,
    consortium: Consortium,
    decryptions: Sequence[dict[str, str]],
) -> str:
    """`decryptions` has the result of `build_report` for each entry."""
    report = summarize_stream(proof, status)
    fields = {
        "stream": proof.name,
        "stream_id": report["stream_id"],
        "version": status.version or "0 (the stream does not exist)",
        "writers": status.writers and _format_writers(status.writers),
        "reassignment": _describe_reassignment(status),
        "as_of": f"height {report['head_height']}, {format_timestamp(report['head_timestamp'])}, "
        f"with {report['end_position']} entries",
    }
    lines, consortium = [format_fields(fields)], consortium.copy_with_changes(proof.set_changes)
    for entry, decryption in zip((it.entry for it in proof.entries), decryptions, strict=True):
        state, envelope = (
            entry.request.get_stream_states()[status.stream_id],
            entry.request.envelope,
        )
        lines.append(
            f"{state.version:>6}  position {entry.position}  {format_timestamp(entry.timestamp)}  "
            f"{envelope.kind.name.lower()}  "
            f"{escape_text(consortium.format_member(state.last_writer))}  "
            f"{escape_text(envelope.trade_id)}{_format_decryption(decryption)}"
        )
    return "\n".join(lines)


def summarize_stream(proof: StreamProof, status: StreamStatus) -> dict[str, Any]:
    header = proof.head.header if proof.head else None
    return {
        "name": proof.name,
        "stream_id": status.stream_id.hex(),
        "version": status.version,
        "writers": status.writers,
        "pending_reassignment": status.pending_reassignment and asdict(status.pending_reassignment),
        "is_reassignment_known": status.is_reassignment_known,
        "head_height": header.height if header else 0,
        "head_timestamp": header.timestamp if header else 0,
        "end_position": header.entry_count if header else 0,
    }


def _format_decryption(report: dict[str, str]) -> str:
    if (text := report.get("plaintext")) is None:
        return f"  {report['encryption']}" if report else ""
    preview = text.encode()[:_MAX_LISTED_PLAINTEXT_BYTES].decode(errors="ignore")
    return f"  decrypted: {escape_text(preview)}{'' if preview == text else '...'}"


def _describe_reassignment(status: StreamStatus) -> str | None:
    if pending := status.pending_reassignment:
        writers = _format_writers(pending.previous_writers)
        return f"pending since position {pending.position}, from {writers}"
    if status.version and not status.is_reassignment_known:
        return "unknown: a proof of version 1 omits a pending one"
    return None


def _describe_streams(request: Request, consortium: Consortium) -> list[str]:
    if isinstance(rejection := request.outcome, StreamRejection):
        stream_id = request.envelope.list_stream_ids()[rejection.update_index]
        writer = rejection.last_writer
        winner = "" if writer is None else f" by {consortium.format_member(writer)}"
        return [f"{stream_id.hex()}: rejected: {rejection}{winner}"]
    return [
        f"{stream_id.hex()}: version {state.version}, "
        f"writers {_format_writers(consortium.describe_writers(state.writers))}"
        for stream_id, state in request.get_stream_states().items()
    ]


def _format_writers(writers: WriterNames) -> str:
    return writers if isinstance(writers, str) else ", ".join(writers)


def describe_evidence(evidence: Evidence, server: str, name: str) -> str:
    offense, key = evidence.get_statements(), evidence.accused.hex()
    text = f"the {server} of {escape_text(name)}, with key {key}, {_OFFENSE_TEXTS[type(offense)]}"
    positions = offense.read.get_disputed_range() if isinstance(offense, FalseResponse) else None
    return f"{text} at positions {positions[0]} to {positions[-1]}" if positions else text


def format_fields(fields: dict[str, object]) -> str:
    items = [(name, value) for name, value in fields.items() if value is not None]
    return "\n".join(f"{name:<13} {escape_text(str(value))}" for name, value in items)


def format_timestamp(timestamp: int) -> str:
    if timestamp > _LAST_FORMATTED_TIMESTAMP:
        return f"{timestamp} ms after the Unix epoch"
    time = datetime(1970, 1, 1, tzinfo=UTC) + timedelta(milliseconds=timestamp)
    return time.isoformat(timespec="milliseconds").replace("+00:00", "Z")


def escape_text(text: str) -> str:
    """Escapes backslashes, control and invisible characters, and a leading combining mark."""

    def escape_character(index: int, character: str) -> str:
        ranges = _ESCAPED_RANGES if index else _ESCAPED_RANGES + _LEADING_MARK_RANGES
        is_plain = not any(first <= ord(character) <= last for first, last in ranges)
        return _ESCAPE_SEQUENCES.get(
            character, character if is_plain else f"\\u{{{ord(character):x}}}"
        )

    return "".join(escape_character(*item) for item in enumerate(text))


def _format_payload_preview(payload: bytes) -> list[str]:
    """Prefixes each line, so that a payload cannot pass for other fields."""
    if digest := parse_attachment(payload):
        return [format_fields({"attachment": f"salted digest {digest.hex()}"})]
    try:
        payload.decode()
    except UnicodeDecodeError:
        return ["  (not UTF-8; --payload-output saves it)"]
    preview = payload[:_MAX_PAYLOAD_PREVIEW_BYTES].decode(errors="ignore")
    texts = preview.replace("\r\n", "\n").removesuffix("\n").split("\n") if preview else []
    lines = [f"  | {escape_text(text)}" for text in texts]
    if byte_count := len(payload) - len(preview.encode()):
        lines.append(f"  ({byte_count} more bytes; --payload-output saves all)")
    return lines
