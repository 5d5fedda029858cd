"""The offline proof that a key belongs to a member (docs/formats.md)."""

from collections.abc import Callable

from kiravale.committee import Committee
from kiravale.crypto import compute_hash
from kiravale.encoding import ByteReader, get_codec
from kiravale.errors import VerificationError
from kiravale.request import Entry, EntryKind

#: The version and the variant index of a governance entry.
_PROPOSE, _APPROVE = bytes([1, 0]), bytes([1, 1])
#: The variant indexes of actions. Each begins with a name, and those that register a key continue
#: with that key.
_REGISTER_CLIENT, _REPLACE_GOVERNANCE_KEY, _REMOVE_VALIDATOR = 0, 2, 5
_ADDITIONS = (4, 13)


class MemberProofVerifier:
    """Takes certified governance entries in ledger order, and collects the keys they authorize."""

    def __init__(self, find_initial_member: Callable[[bytes], str | None]) -> None:
        self._find_initial_member = find_initial_member
        self._members: dict[bytes, str] = {}
        #: The encoded action, the proposer and the approving members, by proposal id.
        self._proposals: dict[bytes, tuple[bytes, str, set[str]]] = {}
        self._removals: set[tuple[Committee, str]] = set()
        self._next_position = 0

    def find_member(self, key: bytes) -> str | None:
        return self._find_initial_member(key) or self._members.get(key)

    def apply_entry(self, entry: Entry, committee: Committee) -> None:
        """`committee` is the validator set at the entry's height."""
        envelope, payload = entry.request.envelope, entry.request.payload
        signer, prefix, body = self.find_member(envelope.client), payload[:2], payload[2:]
        if (
            envelope.kind != EntryKind.GOVERNANCE
            or entry.position < self._next_position
            or signer is None
            or not (prefix == _PROPOSE or (prefix == _APPROVE and body in self._proposals))
        ):
            raise VerificationError(
                f"the entry at position {entry.position} does not continue the proof of the "
                "signer's member"
            )
        self._next_position = entry.position + 1
        if prefix == _PROPOSE:
            position = entry.position.to_bytes(8, "little")
            proposal_id = compute_hash("kiravale/governance-proposal/v1", position + body)
            self._proposals[proposal_id] = (body, signer, {signer})
            variant, member, key = decode_action(body)
            if key and variant not in _ADDITIONS and member == signer:
                self._execute_action(body, committee)
        else:
            action, _, approvals = self._proposals[body]
            approvals.add(signer)
            count = sum((committee, it.member) not in self._removals for it in committee.validators)
            if len(approvals) >= count - (count - 1) // 3:
                self._execute_action(action, committee)

    def _execute_action(self, action: bytes, committee: Committee) -> None:
        variant, member, key = decode_action(action)
        if key:
            self._members[key] = member
        elif variant == _REMOVE_VALIDATOR:
            self._removals.add((committee, member))


def decode_action(action: bytes) -> tuple[int, str, bytes | None]:
    """Returns the variant index, the name, and the client or governance key that it registers."""
    reader = ByteReader(action)
    variant, name = reader.read_integer(1), get_codec(str).read_value(reader)
    has_key = variant in (_REGISTER_CLIENT, _REPLACE_GOVERNANCE_KEY, *_ADDITIONS)
    return variant, name, reader.read_bytes(32) if has_key else None
