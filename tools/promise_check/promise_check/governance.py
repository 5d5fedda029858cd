"""Replays the governance entries, and compares the result with each later set (G2, G4)."""

import struct
from dataclasses import dataclass, field

from . import codec, formats
from .findings import Findings, Promise
from .formats import FormatError, Json, Request, ValidatorSet
from .history import HistoryError
from .ledger import Ledger
from .validator_sets import SetHistory


@dataclass
class _Registry:
    governance_keys: dict[bytes, str]
    # The encoded keys of the next set, by member name.
    next_members: dict[str, bytes]
    # The rotation and the approving members of each open proposal, by hexadecimal id.
    proposals: dict[str, tuple[Json, set[str]]] = field(default_factory=dict)

    def apply_entry(self, validators: ValidatorSet, position: int, request: Request) -> None:
        entry = codec.decode_payload(codec.GOVERNANCE_ENTRY, request.payload)
        kind, fields = codec.split_variant(entry)
        if kind == "damage":
            if not validators.members.get(fields["member"], b"").startswith(request.client):
                raise FormatError(f"{request.client.hex()} is not that member's validator key")
            return
        member = self.governance_keys.get(request.client)
        if member is None:
            raise FormatError(f"{request.client.hex()} is not a governance key")
        if kind == "cancel":
            return
        proposal_id = self._open_proposal(position, fields) if kind == "propose" else fields
        if kind == "match" or proposal_id not in self.proposals:
            raise FormatError(f"the {kind} entry names no open proposal")
        rotation, approvals = self.proposals[proposal_id]
        if kind == "withdraw":
            approvals.discard(member)
            return
        approvals.add(member)
        if len(approvals) >= validators.quorum_size:
            self.next_members[rotation["member"]] = codec.KEYS.encode_value(rotation["keys"])
            del self.proposals[proposal_id]

    def _open_proposal(self, position: int, action: Json) -> str:
        kind, rotation = codec.split_variant(action)
        if kind != "rotate_validator_key":
            raise HistoryError(f"position {position}: {kind} is not supported, only key rotations")
        encoded = struct.pack("<Q", position) + codec.ACTION.encode_value(action)
        proposal_id = formats.hash_tagged("kiravale/governance-proposal/v1", encoded).hex()
        self.proposals[proposal_id] = (rotation, set())
        return proposal_id


def check_set_changes(set_history: SetHistory, ledger: Ledger, findings: Findings) -> None:
    """`bench` only rotates keys. The other actions change who may sign, so they are refused."""
    genesis = set_history.genesis
    registry = _Registry(genesis.governance_keys, dict(genesis.validators.members))
    for position, (height, request) in ledger.system_entries.items():
        validators, next_validators = set_history.get_set(height), set_history.get_set(height + 1)
        try:
            if request.kind == formats.GOVERNANCE:
                findings.statistics["governance entries"] += 1
                registry.apply_entry(validators, position, request)
            elif request.kind == formats.SET_CHANGE:
                findings.statistics["set changes"] += 1
                if next_validators.set_hash == validators.set_hash:
                    raise FormatError("validator-sets.json has no new keys after this height")
                if list(next_validators.members.items()) != list(registry.next_members.items()):
                    raise FormatError("the new set is not the one that a quorum approved")
        except FormatError as error:
            findings.add_violation(Promise.APPROVED_SET, f"position {position}: {error}")
