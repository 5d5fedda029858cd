"""Read receipts: what a validator signs for each read response, and how that is judged."""

from dataclasses import dataclass
from typing import Annotated, Self
from uuid import UUID

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.crypto import verify_statement
from kiravale.encoding import U64, Digest, PublicKey, Signature, VariantCodec, encode_binary
from kiravale.errors import UnknownValidatorSetError, VerificationError
from kiravale.merkle import compute_inclusion_root, compute_range_root
from kiravale.request import EntryKind, Envelope, NestedEnvelope, hash_leaf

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
        RequestQuery | str | MemberRequestQuery | None,
        VariantCodec(
            request=RequestQuery, trade=str, governance=None, member_request=MemberRequestQuery
        ),
    ]
    start: U64
    end: U64
    positions: tuple[U64, ...]
    entries: tuple[EntryContent, ...]

    def is_proven(self, entry_count: int, tree_root: bytes) -> bool:
        return all(entry.is_proven(entry_count, tree_root) for entry in self.entries)

    def is_match(self, envelope: Envelope, signer_member: str | None = None) -> bool:
        if self.query is None:
            return envelope.kind in (EntryKind.GOVERNANCE, EntryKind.SET_CHANGE)
        keys = [RequestQuery(envelope.client, envelope.request_id), envelope.trade_id]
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

    @classmethod
    def from_certificate(cls, certificate: CommitCertificate) -> Self:
        entry, request = certificate.entry, certificate.entry.request
        location = (entry.position, entry.height, entry.timestamp)
        return cls(
            *location,
            request.envelope,
            request.signature,
            certificate.merkle_path,
            certificate.head,
        )

    def contradicts(self, search: SearchContent, signer_member: str | None = None) -> bool:
        """Does not verify the votes of `head`."""
        leaf = hash_leaf(self.height, self.timestamp, self.envelope, self.signature)
        content, header = EntryContent(self.position, leaf, self.merkle_path), self.head.header
        return (
            search.is_match(self.envelope, signer_member)
            and search.start <= self.position < search.end
            and self.position not in search.positions
            and content.is_proven(header.entry_count, header.tree_root)
        )


@dataclass(frozen=True)
class FalseRead:
    receipt: SignedReceipt
    omitted: OmittedEntry | None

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
