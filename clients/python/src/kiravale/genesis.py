"""The genesis file, which is the root of trust of a ledger."""

import unicodedata
from dataclasses import dataclass
from typing import Annotated

from kiravale.crypto import compute_hash, is_valid_public_key
from kiravale.encoding import JSON_ONLY, U8, U32, FixedBytesCodec, PublicKey, encode_binary
from kiravale.errors import FormatError

VrfKey = Annotated[bytes, FixedBytesCodec(96)]

MEMBER_COUNT_RANGE = range(4, 257)
_MAX_READER_KEY_COUNT = 100_000
_MAX_NAME_BYTES = 128


@dataclass(frozen=True)
class ValidatorDescriptor:
    public_key: PublicKey
    vrf_key: VrfKey
    peer_address: Annotated[str, JSON_ONLY] = ""
    api_address: Annotated[str, JSON_ONLY] = ""


@dataclass(frozen=True)
class Member:
    name: str
    governance_key: PublicKey
    validator: ValidatorDescriptor
    clients: tuple[PublicKey, ...]


@dataclass(frozen=True)
class Auditor:
    name: str
    public_key: PublicKey


@dataclass(frozen=True)
class Genesis:
    version: U8
    name: str
    lane_quota_bytes: U32
    members: tuple[Member, ...]
    auditors: tuple[Auditor, ...]

    def __post_init__(self) -> None:
        keys = [key for member in self.members for key in member.clients]
        keys += [auditor.public_key for auditor in self.auditors]
        for name, value, minimum, maximum in [
            ("version", self.version, 1, 1),
            (
                "the number of members",
                len(self.members),
                MEMBER_COUNT_RANGE[0],
                MEMBER_COUNT_RANGE[-1],
            ),
            ("the number of client and auditor keys", len(keys), 0, _MAX_READER_KEY_COUNT),
            ("lane_quota_bytes", self.lane_quota_bytes, 512 << 10, 16 << 20),
        ]:
            if not minimum <= value <= maximum:
                raise FormatError(f"{name} is {value}, expected {minimum} to {maximum}")
        keys += [key for it in self.members for key in (it.governance_key, it.validator.public_key)]
        if len(set(keys)) != len(keys):
            raise FormatError("a key is registered twice")
        _check_names([member.name for member in self.members])
        _check_names([auditor.name for auditor in self.auditors])
        for key in keys:
            if not is_valid_public_key(key):
                raise FormatError(f"key {key.hex()} is not a curve point, or has small order")

    def compute_ledger_id(self) -> bytes:
        return compute_hash("kiravale/genesis/v1", encode_binary(self))


def _check_names(names: list[str]) -> None:
    if len(set(names)) != len(names):
        raise FormatError("a name is registered twice")
    for name in names:
        has_control_character = "Cc" in map(unicodedata.category, name)
        if not name.strip() or has_control_character or len(name.encode()) > _MAX_NAME_BYTES:
            raise FormatError(f"name {name!r:.200} is blank, too long or has a control character")
