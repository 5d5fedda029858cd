"""The offline proof that a stream's history is complete, or that the stream does not exist."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Annotated

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.crypto import compute_hash, verify_statement
from kiravale.encoding import OPTIONAL_JSON, U8, U64, Digest, PublicKey, Signature, encode_binary
from kiravale.errors import VerificationError
from kiravale.receipt import SearchContent, SignedReceipt
from kiravale.stream import StreamGrant, WriterNames, compute_stream_id

REASSIGNMENT_TAG = "kiravale/reassignment-receipt/v1"


@dataclass(frozen=True)
class Reassignment:
    grant: StreamGrant
    #: The position of the last approval.
    position: U64


@dataclass(frozen=True)
class ReassignmentClaim:
    """The claim that `last` is the last reassignment of a stream among at least `end` entries."""

    stream_id: Digest
    end: U64
    last: Reassignment | None


@dataclass(frozen=True)
class ReassignmentReceipt:
    body: ReassignmentClaim
    signer: PublicKey
    signature: Signature


@dataclass(frozen=True)
class PendingReassignment:
    """A reassignment whose new writers have not added their record yet."""

    #: The position of the last approval.
    position: int
    #: The writers that the last record names. They have lost the stream.
    previous_writers: WriterNames


@dataclass(frozen=True)
class StreamStatus:
    """A stream as of `head`, which is `None` at height 0."""

    stream_id: bytes
    #: The number of its records: 0 if it does not exist.
    version: int
    writers: WriterNames | None
    last_record: CommitCertificate | None
    head: CertifiedHead | None
    #: Present if a quorum has given the stream to `writers` after `last_record`.
    pending_reassignment: PendingReassignment | None = None
    #: False for a proof of version 1, whose `writers` may have lost the stream.
    is_reassignment_known: bool = True


@dataclass(frozen=True)
class StreamProof:
    version: U8
    name: str
    head: CertifiedHead | None
    #: The record of each version, in order.
    entries: tuple[CommitCertificate, ...]
    receipts: tuple[SignedReceipt, ...]
    set_changes: tuple[CommitCertificate, ...]
    #: Empty in version 1.
    reassignment_receipts: Annotated[tuple[ReassignmentReceipt, ...], OPTIONAL_JSON] = ()

    def verify(self, consortium: Consortium) -> StreamStatus:
        """Returns what the proof shows, or raises `VerificationError`."""
        if self.version not in (1, 2):
            raise VerificationError(f"stream proof version is {self.version}, expected 1 or 2")
        consortium = consortium.copy_with_changes(self.set_changes)
        stream_id = derive_stream_id(self.name, consortium, allows_ambiguity=self.version == 1)
        if self.head:
            consortium.verify_head(self.head)
        end = self.head.header.entry_count if self.head else 0
        for version, certificate in enumerate(self.entries, 1):
            consortium.verify_certificate(certificate)
            state = certificate.entry.request.get_stream_states().get(stream_id)
            is_covered = certificate.version == 1 and certificate.entry.position < end
            if not (is_covered and state and state.version == version):
                raise VerificationError(f"entries lacks the record that made version {version}")
        self._verify_receipts(consortium, stream_id, end)
        last_record = self.entries[-1] if self.entries else None
        reassignment = None
        if last := self._verify_reassignment(consortium, stream_id, end):
            is_later = last_record is not None and last_record.entry.position < last.position
            if is_later and last.grant.expected_version in (None, len(self.entries)):
                reassignment = (last.position, consortium.describe_writers(last.grant.writers))
        status = build_status(consortium, stream_id, last_record, self.head, reassignment)
        return replace(status, is_reassignment_known=self.version > 1)

    def _verify_reassignment(
        self, consortium: Consortium, stream_id: bytes, end: int
    ) -> Reassignment | None:
        receipts = self.reassignment_receipts
        last = receipts[0].body.last if receipts else None
        claim = ReassignmentClaim(stream_id, end, last)
        for index, receipt in enumerate(receipts):
            if self.version == 1 or receipt.body != claim or (last and last.position >= end):
                raise VerificationError(f"reassignment receipt {index} is not a claim for the head")
            body, ledger_id = encode_binary(claim), consortium.ledger_id
            verify_statement(REASSIGNMENT_TAG, ledger_id, body, receipt.signer, receipt.signature)
        if self.version > 1:
            self._check_signers(consortium, {receipt.signer for receipt in receipts})
        return last

    def _verify_receipts(self, consortium: Consortium, stream_id: bytes, end: int) -> None:
        positions = tuple(it.entry.position for it in self.entries[-1:])
        expected = (stream_id, positions[0] if positions else 0, end, positions)
        for index, receipt in enumerate(self.receipts):
            receipt.verify_signature(consortium.ledger_id)
            search = receipt.body.content
            if (
                not isinstance(search, SearchContent)
                or (search.query, search.start, search.end, search.positions) != expected
            ):
                raise VerificationError(f"receipt {index} is not a search from the last record")
        self._check_signers(consortium, {receipt.signer for receipt in self.receipts})

    def _check_signers(self, consortium: Consortium, signers: set[bytes]) -> None:
        keys = {it.public_key for committee in consortium.committees for it in committee.validators}
        if not signers <= keys:
            raise VerificationError("the signer of a receipt is not a validator")
        head_set = consortium.get_committee_at(self.head.header.height if self.head else 0)
        if not any(
            sum(it.public_key in signers for it in committee.validators) >= committee.weak_quorum
            for committee in consortium.committees[consortium.committees.index(head_set) :]
        ):
            raise VerificationError(f"expected the receipts of {head_set.weak_quorum} validators")


def build_status(
    consortium: Consortium,
    stream_id: bytes,
    last_record: CommitCertificate | None,
    head: CertifiedHead | None,
    reassignment: tuple[int, WriterNames] | None,
) -> StreamStatus:
    """`reassignment` is the position and the new writers of a pending one."""
    if not last_record:
        return StreamStatus(stream_id, 0, None, None, head)
    state = last_record.entry.request.get_stream_states()[stream_id]
    writers = consortium.describe_writers(state.writers)
    pending = None
    if reassignment:
        pending, writers = PendingReassignment(reassignment[0], writers), reassignment[1]
    return StreamStatus(stream_id, state.version, writers, last_record, head, pending)


def derive_stream_id(name: str, consortium: Consortium, allows_ambiguity: bool = False) -> bytes:
    """Returns the id of the stream `NAME`, `@MEMBER/NAME` or `@"MEMBER"/NAME`.

    With `allows_ambiguity`, a name that fits several members has the owner with the lowest id.
    """
    owner = None
    if name.startswith("@"):
        members = consortium.list_members()
        owners = _list_owners(name, members)
        if len(owners) > 1 and not allows_ambiguity:
            raise VerificationError(f"the stream name {name!r} fits several members")
        for index, member in enumerate(members):
            rest = name.removeprefix(f'@"{member}"/')
            if rest != name and len(_list_owners(f"@{member}/{rest}", members)) > 1:
                owners.append((index, rest))
        if not owners:
            raise VerificationError(f"the owner of the stream {name!r} is not a member")
        owner, name = owners[0]
    seed = compute_hash("kiravale/stream-name/v1", consortium.ledger_id + encode_binary(name))
    name_key = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
    return compute_stream_id(consortium.ledger_id, owner, name_key)


def _list_owners(name: str, members: Sequence[str]) -> list[tuple[int, str]]:
    prefixes = enumerate(f"@{member}/" for member in members)
    return [(index, name.removeprefix(it)) for index, it in prefixes if name.startswith(it)]
