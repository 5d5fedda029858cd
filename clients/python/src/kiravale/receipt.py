"""Read receipts: what a validator signs for each read response, and how that is judged."""

from dataclasses import dataclass, replace
from typing import Annotated, Self
from uuid import UUID

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.crypto import verify_statement
from kiravale.encoding import (
    OPTIONAL_JSON,
    U64,
    ByteReader,
    Codec,
    Digest,
    PublicKey,
    Signature,
    VariantCodec,
    encode_binary,
    get_codec,
)
from kiravale.errors import UnknownValidatorSetError, VerificationError
from kiravale.merkle import compute_inclusion_root, compute_range_root
from kiravale.request import EntryKind, Envelope, NestedEnvelope, hash_leaf
from kiravale.stream import OUTCOME_CODEC, StreamOutcome, StreamRejection

RECEIPT_TAG = "kiravale/read-receipt/v1"
_MAX_RECEIPT_BYTES = 196_608


@dataclass(frozen=True)
class RangeContent:
    start: U64
    end: U64
    subtree_hashes: tuple[Digest, ...]
    proof: tuple[Digest, ...]

    def is_proven(self, entry_count: int, tree_root: bytes) -> bool:
        hashes, proof = self.subtree_hashes, self.proof
        return compute_range_root(hashes, self.start, self.end, entry_count, proof) == tree_root


@dataclass(frozen=True)
class EntryContent:
    position: U64
    leaf: Digest
    merkle_path: tuple[Digest, ...]

    def is_proven(self, entry_count: int, tree_root: bytes) -> bool:
        root = compute_inclusion_root(self.leaf, self.position, entry_count, self.merkle_path)
        return root == tree_root


@dataclass(frozen=True)
class RequestQuery:
    client: PublicKey
    request_id: UUID


@dataclass(frozen=True)
class MemberRequestQuery:
    member: str
    request_id: UUID


@dataclass(frozen=True)
class SearchContent:
    """The claim that `positions` lists every match from `start` to `end` (excluded)."""

    query: Annotated[
        RequestQuery | str | MemberRequestQuery | bytes | None,
        VariantCodec(
            request=RequestQuery,
            trade=str,
            governance=None,
            member_request=MemberRequestQuery,
            stream=Digest,
        ),
    ]
    start: U64
    end: U64
    positions: tuple[U64, ...]
    entries: tuple[EntryContent, ...]

    def is_proven(self, entry_count: int, tree_root: bytes) -> bool:
        return all(entry.is_proven(entry_count, tree_root) for entry in self.entries)

    def is_match(
        self, envelope: Envelope, signer_member: str | None = None, outcome: StreamOutcome = None
    ) -> bool:
        if self.query is None:
            return envelope.kind in (EntryKind.GOVERNANCE, EntryKind.SET_CHANGE)
        keys: list[object] = [RequestQuery(envelope.client, envelope.request_id)]
        if not isinstance(outcome, StreamRejection):
            keys += [envelope.trade_id, *envelope.list_stream_ids()]
        if signer_member is not None:
            keys.append(MemberRequestQuery(signer_member, envelope.request_id))
        return envelope.kind < EntryKind.HANDOVER and self.query in keys


Content = Annotated[
    RangeContent | EntryContent | SearchContent | None,
    VariantCodec(head=None, range=RangeContent, entry=EntryContent, search=SearchContent),
]


@dataclass(frozen=True)
class Receipt:
    recent_head: Digest
    head: CertifiedHead | None
    content: Content

    def is_content_proven(self) -> bool:
        return self.content is None or self.content.is_proven(*self.get_tree())

    def get_tree(self) -> tuple[int, bytes]:
        """Returns the entry count and the root that the content must be proven under."""
        header = self.head.header if self.head else None
        return (header.entry_count, header.tree_root) if header else (0, bytes(32))


@dataclass(frozen=True)
class SignedReceipt:
    body: Receipt
    signer: PublicKey
    signature: Signature

    def verify_signature(self, ledger_id: bytes) -> None:
        body = encode_binary(self.body)
        if len(body) > _MAX_RECEIPT_BYTES:
            raise VerificationError(f"the receipt exceeds {_MAX_RECEIPT_BYTES} bytes")
        verify_statement(RECEIPT_TAG, ledger_id, body, self.signer, self.signature)


@dataclass(frozen=True)
class OmittedEntry:
    position: U64
    height: U64
    timestamp: U64
    envelope: NestedEnvelope
    signature: Signature
    merkle_path: tuple[Digest, ...]
    head: CertifiedHead
    outcome: Annotated[StreamOutcome, OUTCOME_CODEC, OPTIONAL_JSON] = None

    @classmethod
    def from_certificate(cls, certificate: CommitCertificate) -> Self:
        entry, request = certificate.entry, certificate.entry.request
        location = (entry.position, entry.height, entry.timestamp)
        return cls(
            *location,
            request.get_signed_envelope(),
            request.signature,
            certificate.merkle_path,
            certificate.head,
            request.outcome,
        )

    def contradicts(self, search: SearchContent, signer_member: str | None = None) -> bool:
        """Does not verify the votes of `head`."""
        leaf = hash_leaf(self.height, self.timestamp, self.envelope, self.signature, self.outcome)
        content, header = EntryContent(self.position, leaf, self.merkle_path), self.head.header
        return (
            search.is_match(self.envelope, signer_member, self.outcome)
            and search.start <= self.position < search.end
            and self.position not in search.positions
            and content.is_proven(header.entry_count, header.tree_root)
        )


class _OmittedEntryCodec(Codec):
    """In binary, an outcome follows the signature exactly if the envelope has streams."""

    _start_codec = get_codec(tuple[U64, U64, U64, NestedEnvelope, Signature])
    _end_codec = get_codec(tuple[tuple[Digest, ...], CertifiedHead])

    def read_value(self, reader: ByteReader) -> OmittedEntry:
        start = self._start_codec.read_value(reader)
        outcome = OUTCOME_CODEC.read_value(reader) if start[3].streams else None
        return replace(OmittedEntry(*start, *self._end_codec.read_value(reader)), outcome=outcome)

    def encode_value(self, value: OmittedEntry) -> bytes:
        start = (value.position, value.height, value.timestamp, value.envelope, value.signature)
        outcome = OUTCOME_CODEC.encode_value(value.outcome) if value.envelope.streams else b""
        end = self._end_codec.encode_value((value.merkle_path, value.head))
        return self._start_codec.encode_value(start) + outcome + end

    def import_json(self, item: object) -> object:
        return get_codec(OmittedEntry).import_json(item)

    def export_json(self, value: OmittedEntry) -> object:
        return get_codec(OmittedEntry).export_json(value)


@dataclass(frozen=True)
class FalseRead:
    receipt: SignedReceipt
    omitted: Annotated[OmittedEntry, _OmittedEntryCodec()] | None

    def get_disputed_range(self) -> range:
        """Returns the positions that were served falsely, if this is faulty."""
        receipt = self.receipt.body
        match receipt.content:
            case RangeContent(start, end):
                return range(start, end)
            case EntryContent(position):
                return range(position, position + 1)
            case SearchContent(entries=entries):
                unproven = (it for it in entries if not it.is_proven(*receipt.get_tree()))
                if disputed := next(unproven, self.omitted):
                    return range(disputed.position, disputed.position + 1)
        return range(0)

    def is_faulty(self, consortium: Consortium, signer_member: str | None = None) -> bool:
        """Returns whether this proves the receipt's signer faulty.

        `signer_member` is the proven member of the signer of `omitted`.
        It raises `VerificationError` if the signature is invalid, and `UnknownValidatorSetError`
        if the verdict is undecided.
        """
        self.receipt.verify_signature(consortium.ledger_id)
        receipt, omitted = self.receipt.body, self.omitted
        if not receipt.is_content_proven():
            return True
        if receipt.head and not _is_committed(receipt.head, consortium):
            return True
        if not omitted or not isinstance(receipt.content, SearchContent):
            return False
        return omitted.contradicts(receipt.content, signer_member) and _is_committed(
            omitted.head, consortium
        )


def _is_committed(head: CertifiedHead, consortium: Consortium) -> bool:
    try:
        consortium.verify_head(head)
    except UnknownValidatorSetError:
        raise
    except VerificationError:
        return False
    return True
