"""The offline proof that a stream's history is complete, or that the stream does not exist."""

from dataclasses import dataclass

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.crypto import compute_hash
from kiravale.encoding import U8, encode_binary
from kiravale.errors import VerificationError
from kiravale.receipt import SearchContent, SignedReceipt
from kiravale.stream import WriterNames, compute_stream_id


@dataclass(frozen=True)
class StreamStatus:
    """A stream as of `head`, which is `None` at height 0."""

    stream_id: bytes
    #: The number of its records: 0 if it does not exist.
    version: int
    writers: WriterNames | None
    last_record: CommitCertificate | None
    head: CertifiedHead | None


@dataclass(frozen=True)
class StreamProof:
    version: U8
    name: str
    head: CertifiedHead | None
    #: The record of each version, in order.
    entries: tuple[CommitCertificate, ...]
    receipts: tuple[SignedReceipt, ...]
    set_changes: tuple[CommitCertificate, ...]

    def verify(self, consortium: Consortium) -> StreamStatus:
        """Returns what the proof shows, or raises `VerificationError`."""
        if self.version != 1:
            raise VerificationError(f"stream proof version is {self.version}, expected 1")
        consortium = consortium.copy_with_changes(self.set_changes)
        stream_id = derive_stream_id(self.name, consortium)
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
        return build_status(consortium, stream_id, last_record, self.head)

    def _verify_receipts(self, consortium: Consortium, stream_id: bytes, end: int) -> None:
        positions = tuple(it.entry.position for it in self.entries[-1:])
        expected = (stream_id, positions[0] if positions else 0, end, positions)
        keys = {it.public_key for committee in consortium.committees for it in committee.validators}
        for index, receipt in enumerate(self.receipts):
            receipt.verify_signature(consortium.ledger_id)
            search = receipt.body.content
            if (
                receipt.signer not in keys
                or not isinstance(search, SearchContent)
                or (search.query, search.start, search.end, search.positions) != expected
            ):
                raise VerificationError(f"receipt {index} is not a search from the last record")
        signers = {receipt.signer for receipt in self.receipts}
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
) -> StreamStatus:
    if not last_record:
        return StreamStatus(stream_id, 0, None, None, head)
    state = last_record.entry.request.get_stream_states()[stream_id]
    writers = consortium.describe_writers(state.writers)
    return StreamStatus(stream_id, state.version, writers, last_record, head)


def derive_stream_id(name: str, consortium: Consortium) -> bytes:
    """Returns the id of the stream `NAME` or `@MEMBER/NAME`."""
    owner = None
    if name.startswith("@"):
        prefixes = [f"@{member}/" for member in consortium.list_members()]
        owner = next((index for index, it in enumerate(prefixes) if name.startswith(it)), None)
        if owner is None:
            raise VerificationError(f"the owner of the stream {name!r} is not a member")
        name = name.removeprefix(prefixes[owner])
    seed = compute_hash("kiravale/stream-name/v1", consortium.ledger_id + encode_binary(name))
    name_key = Ed25519PrivateKey.from_private_bytes(seed).public_key().public_bytes_raw()
    return compute_stream_id(consortium.ledger_id, owner, name_key)
