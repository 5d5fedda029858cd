"""Evidence that a validator is faulty, and its offline verification."""

from collections.abc import Iterable
from dataclasses import dataclass
from hashlib import sha256
from typing import Annotated, NamedTuple

from kiravale.certificate import CommitCertificate
from kiravale.committee import VOTE_TAG, CertifiedHead, Vote, VoteKind
from kiravale.consortium import Consortium
from kiravale.crypto import verify_statement
from kiravale.encoding import (
    U8,
    U16,
    U32,
    U64,
    ByteListCodec,
    ByteReader,
    Digest,
    PublicKey,
    Signature,
    VariantCodec,
    encode_binary,
)
from kiravale.errors import FormatError, UnknownValidatorSetError, VerificationError
from kiravale.receipt import FalseRead, MemberRequestQuery, SearchContent
from kiravale.request import MAX_PAYLOAD_BYTES, Entry, read_submission

BATCH_TAG = "kiravale/batch/v1"


@dataclass(frozen=True)
class Incarnation:
    rejoin_position: U64 | None
    start_counter: U64


@dataclass(frozen=True)
class BatchHeader:
    owner: U16
    incarnation: Incarnation
    sequence: U64
    parent: Digest
    clearance_head: Digest


@dataclass(frozen=True)
class RunDigests:
    requests: Digest
    detached_payload: Digest | None


@dataclass(frozen=True)
class BatchSummary:
    header: BatchHeader
    runs: tuple[RunDigests, ...]


@dataclass(frozen=True)
class SignedVote:
    body: Vote
    signature: Signature


@dataclass(frozen=True)
class SignedBatch:
    body: BatchSummary
    signature: Signature


class ConflictingVotes(NamedTuple):
    first: SignedVote
    second: SignedVote

    def is_proven(self, consortium: Consortium, accused: bytes) -> bool:
        _verify_statements(VOTE_TAG, self, consortium, accused)
        first, second = self.first.body, self.second.body
        kinds = {first.kind, second.kind}
        has_one_mark = len(kinds) == 1 or kinds == {VoteKind.HEADER, VoteKind.NOTARIZE}
        return (first.epoch, first.round) == (second.epoch, second.round) and (
            (has_one_mark and first.digest != second.digest)
            or kinds == {VoteKind.FINALIZE, VoteKind.NULLIFY}
        )


class ConflictingBatches(NamedTuple):
    first: SignedBatch
    second: SignedBatch

    def is_proven(self, consortium: Consortium, accused: bytes) -> bool:
        _verify_statements(BATCH_TAG, self, consortium, accused)
        headers = [batch.body.header for batch in self]
        slots = {(header.incarnation, header.sequence) for header in headers}
        return len(slots) == 1 and self.first.body != self.second.body


@dataclass(frozen=True)
class InvalidBatch:
    batch: SignedBatch
    run_index: U32
    run: Annotated[bytes, ByteListCodec()]
    request_index: U32

    def is_proven(self, consortium: Consortium, accused: bytes) -> bool:
        _verify_statements(BATCH_TAG, [self.batch], consortium, accused)
        runs = self.batch.body.runs
        if (
            self.run_index >= len(runs)
            or runs[self.run_index].requests != sha256(self.run).digest()
        ):
            return False
        reader = ByteReader(self.run + bytes(MAX_PAYLOAD_BYTES))
        try:
            for _ in range(self.request_index):
                read_submission(reader)
            request = read_submission(reader)
            envelope, payload_digest = request.envelope, sha256(request.payload).digest()
        except FormatError:
            return False
        if reader.offset > len(self.run):
            payload_digest = runs[self.run_index].detached_payload or payload_digest
        return (
            envelope.ledger_id != consortium.ledger_id
            or envelope.payload_digest != payload_digest
            or not request.has_valid_signatures()
        )


@dataclass(frozen=True)
class FalseResponse:
    read: FalseRead
    recent_head: CertifiedHead | None

    def is_proven(
        self, consortium: Consortium, accused: bytes, signer_member: str | None = None
    ) -> bool:
        receipt = self.read.receipt
        if receipt.signer != accused or not self.read.is_faulty(consortium, signer_member):
            return False
        if self.recent_head:
            if self.recent_head.header.compute_hash() != receipt.body.recent_head:
                raise VerificationError("recent_head is not the head that the receipt names")
            consortium.verify_head(self.recent_head)
        return True


@dataclass(frozen=True)
class ProofEntry:
    entry: Entry
    merkle_path: tuple[Digest, ...]


@dataclass(frozen=True)
class FalseAbsence:
    response: FalseResponse
    member_proof: tuple[ProofEntry, ...]
    proof_head: CertifiedHead | None

    def is_proven(self, consortium: Consortium, accused: bytes) -> bool:
        content, omitted = self.response.read.receipt.body.content, self.response.read.omitted
        if not (
            omitted
            and isinstance(content, SearchContent)
            and isinstance(content.query, MemberRequestQuery)
            and (self.proof_head or not self.member_proof)
        ):
            return False
        head = self.proof_head
        proof = [
            CommitCertificate(1, it.entry, it.merkle_path, head) for it in self.member_proof if head
        ]
        member = consortium.add_member_proof(omitted.envelope.client, proof)
        return self.response.is_proven(consortium, accused, member)


Offense = ConflictingVotes | ConflictingBatches | InvalidBatch | FalseResponse | FalseAbsence
_OFFENSE_CODEC = VariantCodec(
    conflicting_votes=ConflictingVotes,
    conflicting_batches=ConflictingBatches,
    invalid_batch=InvalidBatch,
    false_response=FalseResponse,
    false_absence=FalseAbsence,
)


@dataclass(frozen=True)
class Evidence:
    version: U8
    ledger_id: Digest
    accused: PublicKey
    offense: Annotated[Offense, _OFFENSE_CODEC]

    def get_statements(self) -> Offense:
        """Returns `offense` without a member proof."""
        return self.offense.response if isinstance(self.offense, FalseAbsence) else self.offense

    def get_offense_name(self) -> str:
        return _OFFENSE_CODEC.get_name(self.get_statements())

    def find_auditor(self, consortium: Consortium) -> str | None:
        """Returns the auditor of the genesis file whose key is accused."""
        auditors = consortium.genesis.auditors
        return next((it.name for it in auditors if it.public_key == self.accused), None)

    def verify(self, consortium: Consortium) -> str:
        """Returns the name of the faulty member, or of the auditor of a faulty replica.

        It raises `UnknownValidatorSetError` if a later validator-set change could decide the
        verdict, and otherwise `VerificationError` if this proves no fault.
        """
        if self.version != 1:
            raise VerificationError(f"evidence version is {self.version}, expected 1")
        if self.ledger_id != consortium.ledger_id:
            raise VerificationError(f"the evidence is for ledger {self.ledger_id.hex()}")
        if len(encode_binary(self)) > MAX_PAYLOAD_BYTES:
            raise VerificationError(f"the evidence exceeds {MAX_PAYLOAD_BYTES} bytes")
        if not self.offense.is_proven(consortium, self.accused):
            raise VerificationError(f"the statements do not prove {self.get_offense_name()}")
        for committee in reversed(consortium.committees):
            for validator in committee.validators:
                if validator.public_key == self.accused:
                    return validator.member
        if auditor := self.find_auditor(consortium):
            return auditor
        raise UnknownValidatorSetError(
            f"the holder of key {self.accused.hex()} is faulty, but is in no known validator set"
        )


def _verify_statements(
    tag: str, statements: Iterable[SignedVote | SignedBatch], consortium: Consortium, signer: bytes
) -> None:
    for statement in statements:
        body = encode_binary(statement.body)
        verify_statement(tag, consortium.ledger_id, body, signer, statement.signature)
