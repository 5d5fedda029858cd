"""Headers, votes, and the validator set that certifies them."""

import enum
from dataclasses import dataclass

from kiravale.crypto import compute_hash, verify_statement
from kiravale.encoding import U16, U64, Digest, PublicKey, Signature, encode_binary, get_codec
from kiravale.errors import VerificationError
from kiravale.genesis import VrfKey

VOTE_TAG = "kiravale/vote/v1"


@dataclass(frozen=True)
class Header:
    height: U64
    parent: Digest
    epoch: U64
    timestamp: U64
    inputs_digest: Digest
    entry_count: U64
    tree_root: Digest
    validator_set_hash: Digest

    def compute_hash(self) -> bytes:
        return compute_hash("kiravale/header/v1", encode_binary(self))


class VoteKind(enum.IntEnum):
    ACCEPT = 0
    COMMIT = 1
    ABORT = 2
    PROPOSE = 3
    NOTARIZE = 4
    FINALIZE = 5
    NULLIFY = 6
    HEADER = 7


@dataclass(frozen=True)
class Vote:
    kind: VoteKind
    epoch: U64
    round: U64
    digest: Digest


@dataclass(frozen=True)
class Votes:
    body: Vote
    signatures: tuple[tuple[U16, Signature], ...]


@dataclass(frozen=True)
class CertifiedHead:
    header: Header
    votes: Votes


@dataclass(frozen=True)
class ValidatorKeys:
    public_key: PublicKey
    vrf_key: VrfKey


@dataclass(frozen=True)
class Validator:
    member: str
    keys: ValidatorKeys
    api_address: str

    @property
    def public_key(self) -> bytes:
        return self.keys.public_key


class Committee:
    """One validator set, which certifies the blocks from `first_height` until the next set's."""

    def __init__(
        self,
        ledger_id: bytes,
        validators: tuple[Validator, ...],
        first_height: int = 0,
        first_epoch: int = 0,
    ) -> None:
        self.ledger_id, self.validators = ledger_id, validators
        self.first_height, self.first_epoch = first_height, first_epoch
        encoding = get_codec(tuple[ValidatorKeys, ...]).encode_value([it.keys for it in validators])
        self.hash = compute_hash("kiravale/validator-set/v1", encoding)
        self.weak_quorum = (len(validators) - 1) // 3 + 1
        self.quorum = len(validators) - self.weak_quorum + 1

    def verify_votes(self, head: CertifiedHead) -> None:
        vote, signatures = head.votes.body, head.votes.signatures
        if vote.digest != head.header.compute_hash():
            raise VerificationError("the votes are for another header")
        if vote.kind not in (VoteKind.ACCEPT, VoteKind.COMMIT, VoteKind.FINALIZE):
            raise VerificationError(f"{vote.kind.name.lower()} votes commit nothing")
        required_count = len(self.validators) if vote.kind == VoteKind.ACCEPT else self.quorum
        if len(signatures) < required_count:
            raise VerificationError(f"found {len(signatures)} votes, expected {required_count}")
        signers = [signer for signer, _ in signatures]
        if signers != sorted(set(signers)) or signers[-1] >= len(self.validators):
            raise VerificationError("the signer indexes must be in the set, and strictly increase")
        body = encode_binary(vote)
        for signer, signature in signatures:
            public_key = self.validators[signer].public_key
            verify_statement(VOTE_TAG, self.ledger_id, body, public_key, signature)
