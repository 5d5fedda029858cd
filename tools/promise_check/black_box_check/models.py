"""Replays the ledger through models of the stream rules (R6) and of the storage quotas (R7),
written from the manual.
"""

import bisect
import math
from collections import defaultdict
from dataclasses import dataclass

from black_box_check import formats
from black_box_check.formats import Json
from black_box_check.history import History, Report
from black_box_check.ledger_checks import Registry

DAY_MS = 86_400_000
DEFAULT_QUOTA = 50_000_000_000, 5_000_000_000
STREAM_STATE_BYTES = 96
# The manual does not specify the rounding of a refill.
QUOTA_TOLERANCE_BYTES = 2


@dataclass(frozen=True)
class StreamState:
    version: int = 0
    writers: Json | str | None = None
    last_position: int | None = None
    last_writer: int | None = None


def is_writer(writers: Json | str | None, member: int) -> bool:
    return writers == "anyone" or (isinstance(writers, dict) and member in writers["members"])


class StreamModel:
    def __init__(self, history: History, report: Report, registry: Registry) -> None:
        self.history, self.report = history, report
        self.states: dict[str, list[StreamState]] = defaultdict(
            lambda: [StreamState()]
        )  # Indexed by version.
        self.writer_sets: dict[
            int, list[Json | str]
        ] = {}  # By position: those before and after the record.
        self.reassignments: dict[str, list[tuple[int, int, Json | str]]] = defaultdict(
            list
        )  # Position, version and writers.
        self._grants: dict[str, Json | str] = {}
        for position, entry in enumerate(history.entries):
            protocol = max(
                it for it, start in registry.protocol_starts.items() if start <= position
            )
            if reassignment := registry.reassignments.get(position):
                stream_id, version, writers = reassignment
                state = self.states[stream_id][-1]
                is_effective = state.version and version in (None, state.version)
                if is_effective:
                    self._grants[stream_id] = writers
                    self.reassignments[stream_id].append((position, state.version, writers))
                if protocol >= 5:
                    report.require_condition(
                        "reassignment_takes_effect",
                        is_effective,
                        f"position {position} reassigns {state} with {reassignment}",
                    )
            if history.envelopes[position].get("streams"):
                self._replay_entry(position, entry["request"], protocol)

    def _find_failure(self, stream_id: str, update: Json, member: int, protocol: int) -> str | None:
        state, next_writers = self.states[stream_id][-1], update.get("next_writers")
        writers = state.writers or {"members": [member]}
        version, may_create = update.get("expected_version"), update.get("may_create", protocol < 6)
        if version not in (None, state.version) or not (
            state.version or version == 0 or may_create
        ):
            return "version"
        if granted := self._grants.get(stream_id):
            self.report.statistics["updates of reassigned streams"] += 1
            return (
                None
                if next_writers == granted and (granted == "nobody" or is_writer(granted, member))
                else "writer"
            )
        if not is_writer(writers, member) or (
            next_writers not in (None, "nobody", writers)
            and isinstance(writers, dict)
            and writers["members"][0] != member
        ):
            return "writer"
        return "owner" if not state.version and update.get("owner") not in (None, member) else None

    def _replay_entry(self, position: int, request: Json, protocol: int) -> None:
        member = self.history.member_ids[formats.get_request_key(request["envelope"])[0]]
        updates = {
            formats.compute_stream_id(self.history.ledger_id, it): it
            for it in request["envelope"]["streams"]
        }
        expected: Json = {"applied": {"writer": member, "updates": []}}
        for index, (stream_id, update) in enumerate(updates.items()):
            state = self.states[stream_id][-1]
            if reason := self._find_failure(stream_id, update, member, protocol):
                cause = {"update_index": index, "reason": reason, "version": state.version}
                expected = {
                    "cause": cause
                    | {"last_position": state.last_position, "last_writer": state.last_writer}
                }
                break
            effect = {"version": state.version + 1, "previous_position": state.last_position}
            expected["applied"]["updates"].append(
                effect | {"previous_writers": state.writers or {"members": [member]}}
            )
        actual = {name: request[name] for name in ("applied", "cause") if name in request}
        is_correct = (
            actual == expected
            and list(updates) == sorted(updates)
            and len(updates) == len(request["envelope"]["streams"])
        )
        self.report.require_condition(
            "stream_model", is_correct, f"position {position} has {actual}, expected {expected}"
        )
        self.report.statistics[
            f"stream outcome {expected.get('cause', {}).get('reason', 'applied')}"
        ] += 1
        for (stream_id, update), effect in zip(
            updates.items(), expected.get("applied", {}).get("updates", ()), strict=False
        ):
            writers = update.get("next_writers") or effect["previous_writers"]
            self.states[stream_id].append(StreamState(effect["version"], writers, position, member))
            self.writer_sets.setdefault(position, []).extend([effect["previous_writers"], writers])
            self._grants.pop(stream_id, None)


class QuotaModel:
    def __init__(self, history: History, report: Report, registry: Registry) -> None:
        self.empty_intervals: dict[str, list[tuple[float, float]]] = defaultdict(
            list
        )  # In seconds of ledger time.
        quotas: dict[str | None, tuple[int, int]] = {None: DEFAULT_QUOTA}
        charges: dict[
            str, tuple[float, int, int]
        ] = {}  # Used bytes, timestamp and daily refill at the last charge.
        changes = [
            (history.entries[position], change)
            for position, change in sorted(registry.quota_changes.items())
        ]
        for position, (entry, envelope) in enumerate(
            zip(history.entries, history.envelopes, strict=False)
        ):
            while changes and changes[0][0]["height"] < entry["height"]:
                _, (name, capacity, refill) = changes.pop(0)
                quotas[name] = capacity, refill
                for member, (used_bytes, timestamp, _) in charges.items():
                    if member == name:
                        self._add_empty_interval(member, used_bytes, timestamp, quotas[name])
            if envelope["kind"] not in formats.RECORD_KINDS:
                continue
            member = formats.get_request_key(envelope)[0]
            capacity, refill = quota = quotas.get(member, quotas[None])
            used_bytes, timestamp, previous_refill = charges.get(member, (0, 0, 0))
            used_bytes = max(
                0,
                used_bytes
                - max(refill, previous_refill) * (entry["timestamp"] - timestamp) / DAY_MS,
            )
            if quota != DEFAULT_QUOTA:
                message = (
                    f"position {position} is recorded when {member} has used "
                    f"{used_bytes:.0f} of {capacity} bytes"
                )
                report.require_condition(
                    "quota_enforced", used_bytes < capacity + QUOTA_TOLERANCE_BYTES, message
                )
            used_bytes += (
                len(formats.encode_envelope(envelope))
                + 64
                + len(formats.encode_stream_outcome(entry["request"]))
            )
            used_bytes += STREAM_STATE_BYTES * len(envelope.get("streams", ())) + (
                0 if history.is_rejection(position) else envelope["payload_length"]
            )
            charges[member] = used_bytes, entry["timestamp"], refill
            self._add_empty_interval(member, used_bytes, entry["timestamp"], quota)

    def _add_empty_interval(
        self, member: str, used_bytes: float, timestamp: int, quota: tuple[int, int]
    ) -> None:
        if (excess_bytes := used_bytes + QUOTA_TOLERANCE_BYTES - quota[0]) >= 0:
            self.empty_intervals[member].append(
                (
                    timestamp / 1000,
                    timestamp / 1000
                    + (excess_bytes / quota[1] * DAY_MS / 1000 if quota[1] else math.inf),
                )
            )

    def was_empty_before(self, member: str, time: float) -> bool:
        """A validator that lags judges an earlier state, so a refusal is false only if the bucket
        was never empty.
        """
        return bisect.bisect_right(self.empty_intervals[member], (time + 2, math.inf)) > 0
