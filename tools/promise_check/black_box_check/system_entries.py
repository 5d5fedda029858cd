"""Decoders of the binary payloads of set-change, seal and evidence entries."""

import base64
import enum
import uuid
from collections.abc import Callable, Sequence
from typing import TypeVar

from black_box_check import formats
from black_box_check.formats import Json, Validator, ValidatorSet

Item = TypeVar("Item")


class Action(enum.IntEnum):
    REGISTER_CLIENT = 0
    REVOKE_CLIENT = 1
    REPLACE_GOVERNANCE_KEY = 2
    CHANGE_ADDRESSES = 3
    REMOVE_VALIDATOR = 5
    SUSPEND_VALIDATOR = 6
    REINSTATE_VALIDATOR = 7
    ROTATE_VALIDATOR_KEY = 8
    ADD_AUDITOR = 9
    REMOVE_AUDITOR = 10
    ADD_VALIDATOR = 13
    ACTIVATE_PROTOCOL = 14
    SET_QUOTA = 15
    REGISTER_ENCRYPTION_KEY = 16
    REASSIGN_STREAM = 19


class Decoder:
    def __init__(self, entry: Json) -> None:
        self.data = base64.b64decode(entry["request"]["payload_base64"])
        self.offset = 0

    def read_bytes(self, length: int) -> bytes:
        self.offset += length
        if self.offset > len(self.data):
            raise ValueError(f"payload has {len(self.data)} bytes, expected at least {self.offset}")
        return self.data[self.offset - length : self.offset]

    def read_hex(self, length: int = 32) -> str:
        return self.read_bytes(length).hex()

    def read_integer(self, length: int = 8) -> int:
        return int.from_bytes(self.read_bytes(length), "little")

    def read_string(self, prefix_length: int = 4) -> str:
        return self.read_bytes(self.read_integer(prefix_length)).decode()

    def read_uuid(self) -> str:
        return str(uuid.UUID(bytes=self.read_bytes(16)))

    def read_list(self, read_item: Callable[[], Item]) -> list[Item]:
        return [read_item() for _ in range(self.read_integer(4))]

    def read_option(self, read_item: Callable[[], Item]) -> Item | None:
        return read_item() if self.read_integer(1) else None

    def read_with_bytes(self, read_item: Callable[[], Item]) -> tuple[Item, bytes]:
        start = self.offset
        return read_item(), self.data[start : self.offset]

    def read_set_member(self) -> Validator:
        validator = Validator(self.read_string(), self.read_hex(), self.read_hex(96))
        self.read_option(lambda: (self.read_string(), self.read_string()))
        return validator

    def read_match(self) -> Json:
        match = {
            "epoch": self.read_integer(),
            "height": self.read_integer(),
            "head": self.read_hex(),
        }
        match |= {"checked_at": self.read_integer(), "is_ready": self.read_integer(1)}
        self.read_list(lambda: self.read_integer(2))
        return match

    def read_signed_match(self) -> Json:
        match, body = self.read_with_bytes(self.read_match)
        return match | {
            "body": body,
            "signer": self.read_integer(2),
            "signature": self.read_hex(64),
        }

    def read_vote(self) -> Json:
        kind = formats.VOTE_KINDS[self.read_integer(1)]
        return {
            "kind": kind,
            "epoch": self.read_integer(),
            "round": self.read_integer(),
            "digest": self.read_hex(),
        }

    def read_head(self) -> Json:
        header, vote = (
            formats.decode_header(self.read_bytes(formats.HEADER_LAYOUT.size)),
            self.read_vote(),
        )
        signatures = self.read_list(lambda: [self.read_integer(2), self.read_hex(64)])
        return {"header": header, "votes": {"body": vote, "signatures": signatures}}

    def read_batch_summary(self) -> Json:
        slot = (
            self.read_integer(2),
            self.read_option(self.read_integer),
            self.read_integer(),
            self.read_integer(),
        )
        self.read_bytes(64)
        return {
            "slot": slot,
            "runs": self.read_list(lambda: (self.read_hex(), self.read_option(self.read_hex))),
        }

    def read_entry_content(self) -> Json:
        return {
            "position": self.read_integer(),
            "leaf": self.read_hex(),
            "merkle_path": self.read_list(self.read_hex),
        }

    def read_query(self) -> Json | str:
        variant = self.read_integer(1)
        if variant == 0:
            return {"request": {"client": self.read_hex(), "request_id": self.read_uuid()}}
        if variant == 3:
            return {
                "member_request": {"member": self.read_string(), "request_id": self.read_uuid()}
            }
        if variant == 4:
            return {"stream": self.read_hex()}
        return {"trade": self.read_string()} if variant == 1 else "governance"

    def read_receipt(self) -> Json:
        self.read_hex()
        receipt: Json = {"head": self.read_option(self.read_head), "entries": []}
        variant = self.read_integer(1)
        if variant == 1:
            receipt |= {"start": self.read_integer(), "end": self.read_integer()}
            receipt |= {
                "subtree_hashes": self.read_list(self.read_hex),
                "proof": self.read_list(self.read_hex),
            }
        elif variant == 2:
            receipt["entries"] = [self.read_entry_content()]
        elif variant == 3:
            receipt |= {
                "query": self.read_query(),
                "start": self.read_integer(),
                "end": self.read_integer(),
            }
            receipt["positions"] = self.read_list(self.read_integer)
            receipt["entries"] = self.read_list(self.read_entry_content)
        return receipt

    def read_member_id(self) -> int:
        return self.read_integer(2)

    def read_writers(self) -> Json | str:
        variant = self.read_integer(1)
        return (
            {"members": self.read_list(self.read_member_id)}
            if variant == 2
            else ["nobody", "anyone"][variant]
        )

    def read_stream_update(self) -> Json:
        update: Json = {"owner": self.read_option(self.read_member_id), "name_key": self.read_hex()}
        version_tag = self.read_integer(1)
        update |= {"may_create": True} if version_tag == 2 else {}
        update |= {
            "expected_version": self.read_integer() if version_tag == 1 else None,
            "next_writers": self.read_option(self.read_writers),
        }
        return update | {"name_proof": self.read_option(lambda: self.read_hex(64))}

    def read_stream_effect(self) -> Json:
        effect = {
            "version": self.read_integer(),
            "previous_position": self.read_option(self.read_integer),
        }
        return effect | {"previous_writers": self.read_writers()}

    def read_stream_outcome(self) -> Json:
        if self.read_integer(1) == 1:
            return {
                "applied": {
                    "writer": self.read_member_id(),
                    "updates": self.read_list(self.read_stream_effect),
                }
            }
        cause = {
            "update_index": self.read_integer(1),
            "reason": formats.REJECTION_REASONS[self.read_integer(1)],
        }
        cause |= {
            "version": self.read_integer(),
            "last_position": self.read_option(self.read_integer),
        }
        return {"cause": cause | {"last_writer": self.read_option(self.read_member_id)}}

    def read_omitted_entry(self) -> Json:
        entry: Json = {
            "position": self.read_integer(),
            "height": self.read_integer(),
            "timestamp": self.read_integer(),
        }
        version = self.read_integer(1)
        kind_names = {code: name for name, code in formats.KINDS.items()}
        envelope: Json = {
            "ledger_id": self.read_hex(),
            "client": self.read_hex(),
            "request_id": self.read_uuid(),
        }
        envelope |= {"expires_at": self.read_integer(), "kind": kind_names[self.read_integer(1)]}
        envelope |= {"payload_length": self.read_integer(4), "payload_digest": self.read_hex()}
        envelope |= {"after": self.read_option(self.read_uuid), "trade_id": self.read_string(1)}
        if version == 3:
            envelope["streams"] = [self.read_stream_update() for _ in range(self.read_integer(1))]
        entry["request"] = {"envelope": envelope, "signature": self.read_hex(64)}
        entry["request"] |= self.read_stream_outcome() if version == 3 else {}
        return {
            "entry": entry,
            "merkle_path": self.read_list(self.read_hex),
            "head": self.read_head(),
        }


def compute_proposal_id(position: int, action: bytes) -> bytes:
    return formats.hash_tagged(
        "kiravale/governance-proposal/v1", formats.encode_u64(position) + action
    )


def decode_set_change(entry: Json) -> ValidatorSet:
    decoder = Decoder(entry)
    decoder.read_integer()
    return ValidatorSet(entry["height"] + 1, decoder.read_list(decoder.read_set_member))


def decode_seal_matches(entry: Json) -> list[Json]:
    decoder = Decoder(entry)
    decoder.read_bytes(2 + 48)
    return decoder.read_list(decoder.read_signed_match)


def verify_evidence(
    entry: Json, ledger_id: str, sets: Sequence[ValidatorSet], forger_keys: set[str]
) -> tuple[str, bool]:
    """Return the accused key and the validity.

    An `invalid_batch` must accuse one of `forger_keys`; its request is not verified.
    """
    decoder = Decoder(entry)
    is_valid = (decoder.read_integer(1), decoder.read_hex()) == (1, ledger_id)
    accused, offense = decoder.read_hex(), decoder.read_integer(1)

    def read_statement(
        tag: str, read_body: Callable[[], Json], signer_length: int = 0
    ) -> tuple[Json, bytes]:
        nonlocal is_valid
        value, body = decoder.read_with_bytes(read_body)
        decoder.read_bytes(signer_length)
        message = formats.encode_statement(tag, ledger_id, body)
        is_valid &= formats.verify_signature(accused, decoder.read_hex(64), message)
        return value, body

    is_offense = False
    if offense == 0:
        (first, _), (second, _) = (
            read_statement("kiravale/vote/v1", decoder.read_vote) for _ in range(2)
        )
        kinds = {first["kind"], second["kind"]}
        is_conflict = kinds == {"finalize", "nullify"} or (
            (len(kinds) == 1 or kinds == {"header", "notarize"})
            and first["digest"] != second["digest"]
        )
        is_offense = is_conflict and (first["epoch"], first["round"]) == (
            second["epoch"],
            second["round"],
        )
    elif offense == 1:
        batches = [
            read_statement("kiravale/batch/v1", decoder.read_batch_summary) for _ in range(2)
        ]
        is_offense = (
            batches[0][0]["slot"][1:] == batches[1][0]["slot"][1:]
            and batches[0][1] != batches[1][1]
        )
    elif offense == 2:
        summary, _ = read_statement("kiravale/batch/v1", decoder.read_batch_summary)
        is_offense = (
            summary["runs"][decoder.read_integer(4)][0]
            == formats.hash_bytes(decoder.read_bytes(decoder.read_integer(4))).hex()
        )
    elif offense in (
        3,
        4,
    ):  # The history knows the member of each key, so it needs no member proof.
        receipt, _ = read_statement(
            "kiravale/read-receipt/v1", decoder.read_receipt, signer_length=32
        )
        is_offense = _is_false_read(
            receipt, decoder.read_option(decoder.read_omitted_entry), ledger_id, sets
        )
    return accused, is_valid and is_offense and (offense != 2 or accused in forger_keys)


def _is_false_read(
    receipt: Json, omitted: Json | None, ledger_id: str, sets: Sequence[ValidatorSet]
) -> bool:
    header = (
        receipt["head"]["header"]
        if receipt["head"]
        else {"entry_count": 0, "tree_root": formats.ZERO_DIGEST}
    )
    if (
        ("proof" in receipt and not formats.verify_range_proof(receipt, header))
        or not all(formats.verify_inclusion(content, header) for content in receipt["entries"])
        or (receipt["head"] and not formats.verify_head(receipt["head"], ledger_id, sets))
    ):
        return True
    return bool(
        omitted
        and "query" in receipt
        and (
            "cause" not in omitted["entry"]["request"]
            or bool({"request", "member_request"} & set(receipt["query"]))
        )
        and formats.matches_query(receipt["query"], omitted["entry"]["request"]["envelope"])
        and receipt["start"] <= omitted["entry"]["position"] < receipt["end"]
        and omitted["entry"]["position"] not in receipt["positions"]
        and formats.verify_inclusion(
            formats.build_entry_content(omitted), omitted["head"]["header"]
        )
        and formats.verify_head(omitted["head"], ledger_id, sets)
    )
