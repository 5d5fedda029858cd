"""The root of trust of a client or an offline verifier: the genesis file and the set changes."""

import copy
from collections.abc import Sequence
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Annotated, Self

from kiravale._member_proof import MemberProofVerifier
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead, Committee, Validator, ValidatorKeys
from kiravale.encoding import U8, U64, FilePath, FixedBytesCodec, decode_binary, read_json_file
from kiravale.errors import FormatError, UnknownValidatorSetError, VerificationError
from kiravale.genesis import MEMBER_COUNT_RANGE, Genesis
from kiravale.request import EntryKind
from kiravale.stream import WriterIds, WriterNames

#: The history file grows with every change of the validator set.
_MAX_HISTORY_BYTES = 2 << 30


@dataclass(frozen=True)
class Addresses:
    peer_address: str
    api_address: str


@dataclass(frozen=True)
class SetMember:
    name: str
    keys: ValidatorKeys
    addresses: Addresses | None


@dataclass(frozen=True)
class SetChange:
    number: U64
    validators: tuple[SetMember, ...]
    seed_proof: Annotated[bytes, FixedBytesCodec(48)]


@dataclass(frozen=True)
class ValidatorSetHistory:
    """The content of `validator-sets.json`."""

    version: U8
    changes: tuple[CommitCertificate, ...]


class Consortium:
    """A client adds the validator-set changes that it learns of; `get_history` returns them."""

    def __init__(self, genesis: Genesis, history: ValidatorSetHistory | None = None) -> None:
        self.genesis = genesis
        self.ledger_id = genesis.compute_ledger_id()
        validators = tuple(
            Validator(
                member.name,
                ValidatorKeys(member.validator.public_key, member.validator.vrf_key),
                member.validator.api_address,
            )
            for member in genesis.members
        )
        #: The validator sets by number.
        self.committees = [Committee(self.ledger_id, validators)]
        self._changes: list[CommitCertificate] = []
        #: The members of the keys that need no proof.
        self._initial_members = {
            key: member.name
            for member in genesis.members
            for key in (member.validator.public_key, member.governance_key, *member.clients)
        }
        self._member_proofs: dict[bytes, tuple[str, tuple[CommitCertificate, ...]]] = {}
        if history and history.version != 1:
            raise FormatError(f"validator-set history version is {history.version}, expected 1")
        self.add_changes(0, history.changes if history else ())

    @classmethod
    def read_files(cls, genesis_path: FilePath, history_path: FilePath | None = None) -> Self:
        """`history_path` defaults to a `validator-sets.json` beside the genesis file."""
        default_path = Path(genesis_path).with_name("validator-sets.json")
        history_path = history_path or (default_path if default_path.exists() else None)
        genesis = read_json_file(Genesis, genesis_path)
        history = None
        if history_path:
            history = read_json_file(ValidatorSetHistory, history_path, _MAX_HISTORY_BYTES)
        return cls(genesis, history)

    @property
    def validators(self) -> tuple[Validator, ...]:
        """The newest known set."""
        return self.committees[-1].validators

    def get_history(self) -> ValidatorSetHistory:
        return ValidatorSetHistory(1, tuple(self._changes))

    def get_committee_at(self, height: int) -> Committee:
        return next(it for it in reversed(self.committees) if it.first_height <= height)

    def list_members(self) -> list[str]:
        """Returns the members of all known sets. The index of each is its permanent id."""
        names = (it.member for committee in self.committees for it in committee.validators)
        return list(dict.fromkeys(names))

    def format_member(self, member_id: int) -> str:
        members = self.list_members()
        return members[member_id] if member_id < len(members) else f"#{member_id}"

    def describe_writers(self, writers: WriterIds) -> WriterNames:
        return writers if isinstance(writers, str) else tuple(map(self.format_member, writers))

    def find_member(self, key: bytes) -> str | None:
        """Returns the member of `key`, if the genesis file, a set or an added proof shows it."""
        proven = self._member_proofs.get(key)
        return proven[0] if proven else self._initial_members.get(key)

    def add_member_proof(self, key: bytes, proof: Sequence[CommitCertificate]) -> str | None:
        """Verifies `proof`, and returns and remembers the member that it shows for `key`."""
        verifier = MemberProofVerifier(self._initial_members.get)
        for certificate in proof:
            self._verify_entry(certificate)
            verifier.apply_entry(certificate.entry, self.get_committee_at(certificate.entry.height))
        if member := verifier.find_member(key):
            self._member_proofs[key] = (member, tuple(proof))
        return member

    def verify_head(self, head: CertifiedHead) -> None:
        header = head.header
        committee = self.get_committee_at(header.height)
        if header.validator_set_hash != committee.hash:
            message = f"the header at height {header.height} names another validator set"
            is_newest = committee is self.committees[-1]
            raise UnknownValidatorSetError(message) if is_newest else VerificationError(message)
        committee.verify_votes(head)

    def verify_certificate(self, certificate: CommitCertificate) -> None:
        """Raises `VerificationError` unless `certificate` proves its entry, and any `member`."""
        if certificate.version != 2:
            self._verify_entry(certificate)
            return
        entry, consortium = certificate.entry, self.copy_with_changes(certificate.set_changes)
        consortium._verify_entry(certificate.remove_attribution())
        key = entry.request.envelope.client
        member = consortium.add_member_proof(key, certificate.member_proof)
        # Its writer may not have known the later set that names the member.
        is_omitted = certificate.member is None and not certificate.member_proof
        if is_omitted and consortium._find_admission_height(key) >= certificate.head.header.height:
            return
        if member != certificate.member:
            raise VerificationError(
                "the member that the certificate names is not the one that it proves"
            )

    def attribute_certificate(self, certificate: CommitCertificate) -> CommitCertificate:
        """Returns `certificate` in version 2, with every known set change that it needs.

        One of version 1 gets the result of `find_member`.
        """
        if len(certificate.set_changes) > len(self._changes):
            return certificate
        key = certificate.entry.request.envelope.client
        member, proof = self._member_proofs.get(key, (self._initial_members.get(key), ()))
        if certificate.version == 2:
            member, proof = certificate.member, certificate.member_proof
        height = max(it.head.header.height for it in (certificate, *proof))
        # A candidate signs its Match with a key that only a later set has.
        if member is not None:
            height = max(height, self._find_admission_height(key) + 1)
        changes = tuple(it for it in self._changes if it.entry.height < height)
        return replace(
            certificate, version=2, member=member, member_proof=proof, set_changes=changes
        )

    def copy_with_changes(self, changes: Sequence[CommitCertificate]) -> Self:
        """Verifies `changes`, which start at the first set, and returns a copy that has them."""
        for change in changes[: len(self._changes)]:
            self._verify_change(change)
        other = copy.copy(self)
        other._changes = list(self._changes)
        other.committees = self.committees[: len(other._changes) + 1]
        other._initial_members, other._member_proofs = dict(self._initial_members), {}
        other.add_changes(0, changes)
        return other

    def _find_admission_height(self, key: bytes) -> int:
        """Returns the height of the seal that made `key` a validator's, or -1 without one."""
        for committee in self.committees:
            if any(it.public_key == key for it in committee.validators):
                return -1 if committee is self.committees[0] else committee.first_height - 1
        return -1

    def _verify_entry(self, certificate: CommitCertificate) -> None:
        if certificate != certificate.remove_attribution():
            raise VerificationError(
                f"certificate version is {certificate.version}, expected 1 without member, "
                "member_proof and set_changes, or 2"
            )
        certificate.entry.request.verify(self.ledger_id)
        self.verify_head(certificate.head)
        certificate.verify_inclusion()

    def add_changes(self, known_number: int, changes: Sequence[CommitCertificate]) -> None:
        """Verifies and adopts the sets after set `known_number`, except those known by now."""
        # A lock could deadlock a signal handler or a forked child. Instead each step is idempotent,
        # and `_changes`, which is written last, counts the complete sets.
        while (number := len(self._changes)) < known_number + len(changes):
            certificate = changes[number - known_number]
            committee = self._build_next_committee(number, certificate)
            self._initial_members.update({it.public_key: it.member for it in committee.validators})
            self.committees[number + 1 : number + 2] = [committee]
            self._changes[number : number + 1] = [certificate]

    def _verify_change(self, certificate: CommitCertificate) -> None:
        """A known set must certify a change, so another set makes it invalid and not undecided."""
        try:
            self._verify_entry(certificate)
        except UnknownValidatorSetError as error:
            raise VerificationError(f"a validator-set change is invalid: {error}") from None

    def _build_next_committee(self, set_number: int, certificate: CommitCertificate) -> Committee:
        outgoing = self.committees[set_number]
        self._verify_change(certificate)
        entry, header = certificate.entry, certificate.head.header
        if entry.request.envelope.kind != EntryKind.SET_CHANGE or entry.height != header.height:
            raise VerificationError("expected a set_change entry, certified by its own block")
        change = decode_binary(SetChange, entry.request.payload)
        if change.number != set_number + 1 or header.height < outgoing.first_height:
            raise VerificationError(f"set {change.number} does not follow the newest known set")
        if len(change.validators) not in MEMBER_COUNT_RANGE:
            raise VerificationError(f"set {change.number} has {len(change.validators)} validators")
        addresses = {validator.member: validator.api_address for validator in outgoing.validators}
        validators = []
        for member in change.validators:
            address = (
                member.addresses.api_address if member.addresses else addresses.get(member.name)
            )
            if address is None:
                raise VerificationError(f"new member {member.name!r} has no addresses")
            validators.append(Validator(member.name, member.keys, address))
        return Committee(self.ledger_id, tuple(validators), header.height + 1, header.epoch + 2)
