"""Checks of the results of the SDKs and the `kiravale` command against the final ledger and real
time.
"""

import itertools
import math
import re
from collections import defaultdict

from black_box_check import formats
from black_box_check.formats import Json
from black_box_check.history import History, Report
from black_box_check.response_checks import ResponseChecker

# A client with pending requests must get an outcome this soon after an interval with at most f
# faults begins.
OUTCOME_LIMIT_S = 5


class SdkChecker:
    def __init__(self, history: History, report: Report, responses: ResponseChecker) -> None:
        self.history, self.report, self.certified_count = history, report, responses.certified_count
        self.set_changes = history.list_entries("set_change")
        self.writers: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self.stream_ends: dict[tuple[str, str | None], Json] = {}

    def require_condition(self, check: str, holds: object, event: Json) -> None:
        message = (
            "" if holds else f"at {self.history.format_time(event['time'])}: {str(event)[:600]}"
        )
        self.report.require_condition(f"{event['sdk']} {check}", holds, message)

    def find_position(self, event: Json) -> float:
        return self.history.positions.get(formats.get_request_key(event), math.inf)

    def check_events(self) -> None:
        for event in self.history.events["sdk"]:
            getattr(self, f"check_{event['operation']}")(event)
        for (sdk, writer), events in self.writers.items():
            self.check_progress(f"{sdk} {writer}", events)
            if "ordered" in writer:
                recorded = [
                    it
                    for it in sorted(events, key=lambda it: it["sequence"])
                    if self.find_position(it) < math.inf
                ]
                for earlier, later in itertools.pairwise(recorded):
                    self.require_condition(
                        "ordered_mode",
                        self.find_position(earlier) < self.find_position(later),
                        later,
                    )
        for event in self.stream_ends.values():
            expected = self.certified_count.get_value_before(
                self.history.events["load_end"][0]["time"] - 5
            )
            self.require_condition("stream_reaches_head", event["end"] >= expected - 100, event)

    def check_progress(self, name: str, events: list[Json]) -> None:
        """Measure the longest time without an outcome, counting only the time in which the ledger
        grew.
        """
        times, previous = self.certified_count.times, 0.0
        for event in events:
            start, previous = max(previous, event["start"]), event["time"]
            if event["time"] - start > 2:
                commit_times = [time for time in times if start < time < event["time"]]
                index = len(commit_times) - 1
                while index > 0 and commit_times[index] - commit_times[index - 1] < 1:
                    index -= 1
                duration_s = commit_times[-1] - commit_times[index] if commit_times else 0
                self.report.record_maximum(
                    f"{name} stall_s",
                    duration_s,
                    f"until {self.history.format_time(event['time'])}",
                )
                self.require_condition(
                    "resumes_with_ledger",
                    duration_s <= OUTCOME_LIMIT_S,
                    {"stall_s": duration_s} | event,
                )

    def check_submit(self, event: Json) -> None:
        self.writers[event["sdk"], event["writer"]].append(event)
        outcome, position = event["outcome"], self.find_position(event)
        if outcome == "committed":
            self.require_condition("certified_position", position == event["position"], event)
            self.require_condition(
                "linearizable_order",
                position >= self.certified_count.get_value_before(event["start"]),
                event,
            )
        elif outcome in ("Expired", "PredecessorFailed") and "short" in event["writer"]:
            self.require_condition(f"{outcome} never commits", position == math.inf, event)
        else:
            self.require_condition("expected_outcome", False, event)

    def check_latest_head(self, event: Json) -> None:
        expected = self.certified_count.get_value_before(event["start"])
        self.require_condition("linearizable_read", event["entry_count"] >= expected, event)

    def check_head(self, event: Json) -> None:
        self.require_condition("no_older_read", event["entry_count"] >= event["min_count"], event)

    def check_lookup(self, event: Json) -> None:
        if event["position"] is None:
            self.require_condition(
                "absence", self.find_position(event) >= event["min_count"], event
            )
        else:
            self.require_condition("lookup", self.find_position(event) == event["position"], event)

    def check_timeline(self, event: Json) -> None:
        expected = [
            it
            for it in self.history.trade_positions[event["trade_id"]]
            if event["first"] <= it < event["end"]
        ]
        self.require_condition(
            "timeline", expected == event["positions"] and event["end"] >= event["min_count"], event
        )

    def check_stream(self, event: Json) -> None:
        def is_match(position: int) -> bool:
            envelope = self.history.envelopes[position]
            is_member = event["member"] in (None, formats.CLIENT_MEMBERS.get(envelope["client"]))
            return is_member and event.get("kind") in (
                None,
                "rejection" if self.history.is_rejection(position) else envelope["kind"],
            )

        end = min(event["end"], len(self.history.envelopes))
        expected = [it for it in range(event["first"], end) if is_match(it)]
        self.require_condition(
            "subscription", expected == [it for it in event["positions"] if it < end], event
        )
        self.report.statistics[f"{event['sdk']} subscription entries"] += len(expected)
        self.stream_ends[event["sdk"], event["member"]] = event

    def check_export(self, event: Json) -> None:
        self.require_condition(
            "export", event["is_contiguous"] and event["end"] >= event["min_count"], event
        )

    def check_stream_error(self, event: Json) -> None:
        self.require_condition("stream_continues", False, event)

    def check_read_error(self, event: Json) -> None:
        intervals = self.history.events["stable_interval"]
        is_unexpected = any(
            it["start"] + 3 < event["start"] and event["time"] < it["time"] for it in intervals
        )
        is_near_set_change = any(
            abs(it["timestamp"] / 1000 - event["time"]) < 4 for it in self.set_changes
        )
        self.require_condition(
            "read_error_has_a_cause", is_near_set_change or not is_unexpected, event
        )
        message = re.sub(r"[0-9a-f-]{30,}|\d+", "N", event["message"].strip())[-170:]
        self.report.statistics[f"error {event['sdk']} {event['error']}: {message}"] += 1

    def check_file(self, event: Json) -> None:
        digests = [
            self.history.envelopes[it]["payload_digest"]
            for it in self.history.trade_positions[event["trade_id"]]
        ]
        expected = [
            formats.hash_bytes(f"row {index}".encode()).hex() for index in range(event["row_count"])
        ]
        self.require_condition(
            "file_rows_once_in_order", event["exit_status"] == 0 and digests == expected, event
        )
