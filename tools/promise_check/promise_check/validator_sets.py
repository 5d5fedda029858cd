"""The validator sets of a ledger, from its genesis file and `validator-sets.json` (G5)."""

from binascii import a2b_base64
from dataclasses import dataclass

from . import codec, formats
from .formats import FormatError, Genesis, Header, Json, Request, ValidatorSet


@dataclass
class SetHistory:
    genesis: Genesis
    # Indexed by set number.
    sets: list[ValidatorSet]

    def get_set(self, height: int) -> ValidatorSet:
        return next(it for it in reversed(self.sets) if it.first_height <= height)

    def find_validator(self, key: str) -> int:
        """Returns the index of the hexadecimal `key` in the newest set that holds it."""
        for validators in reversed(self.sets):
            if bytes.fromhex(key) in validators.keys:
                return validators.keys.index(bytes.fromhex(key))
        raise FormatError(f"{key} is in no validator set")

    def verify_head(self, head: Json) -> Header:
        header = formats.parse_header(head["header"])
        formats.verify_votes(self.get_set(header.height), header, head["votes"])
        return header

    def verify_certificate(self, certificate: Json) -> tuple[Header, Request]:
        entry, header = certificate["entry"], self.verify_head(certificate["head"])
        signed_envelope = codec.SIGNED_ENVELOPE.encode_value(entry["request"])
        payload = a2b_base64(entry["request"]["payload_base64"])
        request = formats.parse_request(signed_envelope + payload)
        if certificate["version"] != 1 or request.ledger_id != self.genesis.ledger_id:
            raise FormatError(f"version {certificate['version']}, ledger {request.ledger_id.hex()}")
        if not (request.has_matching_payload() and request.has_valid_signature()):
            raise FormatError("the request's payload or signature does not match its envelope")
        leaf = formats.hash_leaf(entry["height"], entry["timestamp"], signed_envelope)
        path = bytes.fromhex("".join(certificate["merkle_path"]))
        if not formats.is_inclusion_proof_valid(leaf, entry["position"], path, header):
            raise FormatError(f"merkle_path does not prove position {entry['position']}")
        return header, request

    def apply_change(self, certificate: Json) -> None:
        header, request = self.verify_certificate(certificate)
        is_in_newest_set = self.sets[-1].first_height <= header.height
        is_last_block = certificate["entry"]["height"] == header.height
        if request.kind != formats.SET_CHANGE or not is_in_newest_set or not is_last_block:
            raise FormatError(f"the entry at height {header.height} does not end the newest set")
        change = codec.decode_payload(codec.SET_CHANGE, request.payload)
        members = change["validators"]
        if change["number"] != len(self.sets) or not 4 <= len(members) <= 256:
            raise FormatError(f"set {change['number']} of {len(members)} follows {len(self.sets)}")
        if any(not it["addresses"] and it["name"] not in self.sets[-1].members for it in members):
            raise FormatError(f"a new member of set {change['number']} has no addresses")
        keys = {member["name"]: codec.KEYS.encode_value(member["keys"]) for member in members}
        self.sets.append(ValidatorSet(self.genesis.ledger_id, keys, header.height + 1))


def parse_set_history(genesis: Genesis, value: Json) -> SetHistory:
    """`value` is the content of `validator-sets.json`."""
    if value["version"] != 1:
        raise FormatError(f"validator-sets.json has version {value['version']}, expected 1")
    set_history = SetHistory(genesis, [genesis.validators])
    for certificate in value["changes"]:
        set_history.apply_change(certificate)
    return set_history
