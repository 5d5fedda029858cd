"""A recorded history, the reference ledger derived from it, and the results of the checks."""

from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

import orjson

from black_box_check import formats
from black_box_check.formats import Json, Validator, ValidatorSet
from black_box_check.system_entries import decode_set_change


class Report:
    def __init__(self) -> None:
        self.counts: Counter[str] = Counter()
        self.violations: dict[str, list[str]] = defaultdict(list)
        self.maxima: dict[str, tuple[float, str]] = {}
        self.statistics: Counter[str] = Counter()

    def require_condition(self, check: str, holds: object, message: str) -> None:
        self.counts[check] += 1
        if not holds:
            self.violations[check].append(message)

    def record_maximum(self, name: str, value: float, context: str = "") -> None:
        self.maxima[name] = max(self.maxima.get(name, (0.0, "")), (round(value, 2), context))


def read_events(path: Path) -> list[Json]:
    with path.open("rb") as file:
        return [orjson.loads(line) for line in file if line.endswith(b"\n")]


class History:
    """`entries` is the longest ledger that a validator served at the end.

    The checks verify it too.
    """

    def __init__(self, events: Iterable[Json]) -> None:
        self.events: dict[str, list[Json]] = defaultdict(list)
        for event in sorted(events, key=lambda event: event["time"]):
            self.events[event["type"]].append(event)
        self.calls = self.events["call"]
        self.genesis: Json = self.events["genesis"][0]["genesis"]
        self.start_time: float = self.events["genesis"][0]["time"]
        self.ledger_id = formats.compute_ledger_id(self.genesis)
        formats.CLIENT_MEMBERS.update(
            {key: it["name"] for it in self.genesis["members"] for key in it["clients"]}
        )
        formats.CLIENT_MEMBERS.update(
            {event["key"]: event["member"] for event in self.events["client_key"]}
        )
        self.sdk_keys = {key for event in self.events["sdk_keys"] for key in event["keys"]}
        self.requests = {request["signature"]: request for request in self.events["request"]}
        self.served_ledgers: dict[str, list[Json]] = defaultdict(list)
        for call in self.calls:
            if call.get("is_final") and call["status"] == 200:
                self.served_ledgers[call["host"]] += call["body"]["entries"]
        self.entries = max(self.served_ledgers.values(), key=len, default=[])
        self.envelopes: list[Json] = [entry["request"]["envelope"] for entry in self.entries]
        self.leaves = [formats.compute_served_leaf(entry) for entry in self.entries]
        self.positions: dict[tuple[str, str], int] = {}
        self.trade_positions: dict[str | None, list[int]] = defaultdict(
            list
        )  # None is the governance timeline.
        self.stream_positions: dict[str, list[int]] = defaultdict(list)
        for position, envelope in enumerate(self.envelopes):
            self.positions.setdefault(formats.get_request_key(envelope), position)
            if self.is_rejection(position):
                continue
            for update in envelope.get("streams", ()):
                self.stream_positions[formats.compute_stream_id(self.ledger_id, update)].append(
                    position
                )
            if envelope["kind"] in formats.RECORD_KINDS:
                self.trade_positions[envelope["trade_id"]].append(position)
            elif formats.matches_query("governance", envelope):
                self.trade_positions[None].append(position)
        founders = [
            Validator(
                member["name"], member["validator"]["public_key"], member["validator"]["vrf_key"]
            )
            for member in self.genesis["members"]
        ]
        self.sets = [
            ValidatorSet(0, founders),
            *map(decode_set_change, self.list_entries("set_change")),
        ]
        names = dict.fromkeys(validator.name for each in self.sets for validator in each.validators)
        self.member_ids = {name: index for index, name in enumerate(names)}
        self.quota_member = next((event["member"] for event in self.events["quota_member"]), None)
        stored_ledgers: list[list[list[str]]] = [
            event["blocks"] for event in self.events["stored_blocks"]
        ]
        self.blocks = max(stored_ledgers, key=len, default=[])
        first_header = dict.fromkeys(formats.HEADER_FIELDS, 0) | {
            "parent": self.ledger_id,
            "inputs_digest": formats.ZERO_DIGEST,
            "tree_root": formats.compute_root([]),
            "validator_set_hash": self.sets[0].compute_hash(),
        }
        self.headers: list[Json] = [first_header]
        self.headers += [
            formats.decode_header(formats.decode_hex(header)) for header, _ in self.blocks
        ]

    def is_rejection(self, position: int) -> bool:
        return "cause" in self.entries[position]["request"]

    def list_entries(self, kind: str) -> list[Json]:
        return [
            entry
            for entry, envelope in zip(self.entries, self.envelopes, strict=False)
            if envelope["kind"] == kind and "cause" not in entry["request"]
        ]

    def list_statuses(self) -> list[Json]:
        return [
            call for call in self.calls if call["operation"] == "status" and call["status"] == 200
        ]

    def contains_entry(self, entry: Json) -> bool:
        return self.leaves[entry["position"] : entry["position"] + 1] == [
            formats.compute_served_leaf(entry)
        ]

    def format_time(self, time: float) -> str:
        return f"{time - self.start_time:.2f} s"

    def describe_call(self, call: Json) -> str:
        start = self.format_time(call["start"])
        return f"{call['operation']} {call['parameters']} to {call['host']} at {start}"
