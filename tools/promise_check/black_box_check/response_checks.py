"""Checks of every recorded response against the final ledger and against real time."""

import bisect
import math
from collections import Counter, defaultdict

from black_box_check import formats
from black_box_check.faults import READ_LEASE_S
from black_box_check.formats import Json
from black_box_check.history import History, Report
from black_box_check.ledger_checks import Registry
from black_box_check.models import QuotaModel
from black_box_check.workload import list_outcomes

READ_CHECKS = {
    "entry": "served_history",
    "range": "served_history",
    "latest-head": "served_history",
    "lookup": "lookup",
    "timeline": "timeline",
    "stream": "stream_read",
    "follow": "subscription",
}
HTTP_STATUSES = {
    "committed": [200],
    "conflict": [409],
    "stream_rejected": [409],
    "refused": [429, 503],
    "rejected": [403, 422],
}
CONTENT_FIELDS = ("kind", "trade_id", "payload_digest")
TIMELINE_PAGE_LENGTH = 128


class RunningMaximum:
    def __init__(self) -> None:
        self.times, self.values = [0.0], [0]

    def add_value(self, time: float, value: int) -> None:
        if value > self.values[-1]:
            self.times.append(time)
            self.values.append(value)

    def get_value_before(self, time: float) -> int:
        return self.values[bisect.bisect_left(self.times, time) - 1]

    def get_first_time_above(self, value: int) -> float:
        index = bisect.bisect_right(self.values, value)
        return self.times[index] if index < len(self.times) else math.inf


def get_entry_count(head: Json | None) -> int:
    return int(head["header"]["entry_count"]) if head else 0


def list_conditions(envelope: Json) -> list[list[object]]:
    return [
        [it.get(name) for name in ("owner", "name_key", "expected_version", "next_writers")]
        for it in envelope.get("streams", ())
    ]


class ResponseChecker:
    def __init__(self, history: History, report: Report, registry: Registry) -> None:
        self.quotas = QuotaModel(history, report, registry)
        self.history, self.report, self.registry, self.require = (
            history,
            report,
            registry,
            report.require_condition,
        )
        self.certified_count = RunningMaximum()
        self.served_counts: dict[str, RunningMaximum] = defaultdict(RunningMaximum)
        self.send_times: dict[tuple[str, str], float] = {}
        self.certificate_times: dict[tuple[str, str], float] = {}
        self.first_false_response_times: dict[str, float] = {}
        self._answered_signatures: set[str] = set()
        self._latest_heads: dict[tuple[int, int], list[Json]] = defaultdict(list)
        self._false_history_intervals: dict[str, tuple[float, float]] = {}
        for event in history.events["byzantine"]:
            if event["serves_false_history"]:
                end_times = (
                    later["time"]
                    for later in history.events["false_history_end"]
                    if later["key"] == event["key"] and later["time"] > event["time"]
                )
                self._false_history_intervals[event["key"]] = (
                    event["time"],
                    next(end_times, math.inf) + 1,
                )
        self._last_head: tuple[Json, bool] = ({}, False)

    def check_calls(self) -> None:
        for call in self.history.calls:
            operation, name = call["operation"], self.history.describe_call(call)
            self.report.statistics[f"{operation} {call['status'] or call.get('error')}"] += 1
            if operation in READ_CHECKS and any(
                it["start"] + READ_LEASE_S + 1 < call["time"] < it["time"]
                for it in self.history.events["outage"]
            ):
                self.require(
                    "read_lease",
                    call["status"] not in (200, 404),
                    f"{name} is served after the read lease has ended",
                )
            if call["status"] in (429, 503):
                self.require(
                    "retry_hint", "retry-after" in call["headers"], f"{name} has no Retry-After"
                )
            if operation in ("submit", "batch"):
                self._check_submission(call, name)
            elif operation in READ_CHECKS and call["status"] in (200, 404, 409):
                self._check_read(call, name)
            elif call["status"] == 401:
                self.report.counts["read_access"] += 1
        for key, send_time in self.send_times.items():
            if (position := self.history.positions.get(key)) is not None:
                count = self.certified_count.get_value_before(send_time)
                message = f"position {position} was first sent after {count} entries were certified"
                self.require("linearizable_order", position >= count, message)
        for signature, request in self.history.requests.items():
            if request["expectation"] == "commit":
                message = (
                    f"request {request['envelope']['request_id']} has no certificate after "
                    "the drain"
                )
                self.require("no_silent_drop", signature in self._answered_signatures, message)
        self._check_linearizable_reads()
        self._check_batch_order()
        self._check_rejected_reassignments()

    def _check_rejected_reassignments(self) -> None:
        """A last approval may be rejected only if the stream was absent, or had another version,
        during the call.
        """
        for event in self.history.events["rejected_reassignment"]:
            action = formats.decode_hex(event["action"])
            positions, version = (
                self.history.stream_positions[action[1:33].hex()],
                int.from_bytes(action[34:42], "little") if action[33] else None,
            )
            min_version = bisect.bisect_left(
                positions, self.certified_count.get_value_before(event["start"])
            )
            max_version = sum(
                self.history.entries[it]["timestamp"] <= event["time"] * 1000 for it in positions
            )
            is_true = not min_version or (
                version is not None and {min_version, max_version} != {version}
            )
            self.require(
                "true_reassignment_rejection",
                is_true,
                f"{event} with versions {min_version} to {max_version}",
            )

    def _check_reassignment_receipt(self, call: Json) -> None:
        stream_id, end, receipt = (
            call["parameters"]["stream_id"],
            call["body"]["end_position"],
            call["body"].get("reassignment_receipt"),
        )
        claims = [
            {"grant": {"expected_version": version, "writers": writers}, "position": position}
            for position, (it, version, writers) in sorted(self.registry.reassignments.items())
            if it == stream_id
        ]
        allowed = [None, *claims][sum(it["position"] < end for it in claims) :]
        is_correct = receipt and receipt["body"] in [
            {"stream_id": stream_id, "end": end, "last": it} for it in allowed
        ]
        if is_correct:

            def encode_claim(claim: Json) -> bytes:
                grant = claim["grant"]
                return (
                    formats.encode_option(grant["expected_version"], formats.encode_u64)
                    + formats.encode_writers(grant["writers"])
                    + formats.encode_u64(claim["position"])
                )

            body = (
                formats.decode_hex(stream_id)
                + formats.encode_u64(end)
                + formats.encode_option(receipt["body"]["last"], encode_claim)
            )
            message = formats.encode_statement(
                "kiravale/reassignment-receipt/v1", self.history.ledger_id, body
            )
            is_correct = formats.verify_signature(receipt["signer"], receipt["signature"], message)
        self.require(
            "reassignment_receipt",
            is_correct,
            f"{self.history.describe_call(call)} has {receipt}, expected one of {allowed}",
        )

    def _check_batch_order(self) -> None:
        """A batch's recorded requests keep its order, unless another call also sent their ids."""
        calls = [call for call in self.history.calls if "signatures" in call]
        keys = [
            [
                formats.get_request_key(self.history.requests[it]["envelope"])
                for it in call["signatures"]
            ]
            for call in calls
        ]
        send_counts = Counter(key for call_keys in keys for key in call_keys)
        for call, call_keys in zip(calls, keys, strict=False):
            positions = [
                self.history.positions[it]
                for it in call_keys
                if send_counts[it] == 1 and it in self.history.positions
            ]
            if len(positions) > 1:
                self.require(
                    "batch_order", positions == sorted(positions), self.history.describe_call(call)
                )

    def _check_linearizable_reads(self) -> None:
        """Use the q lowest answers, which is the worst choice that a client could make."""
        for (read_id, set_number), calls in self._latest_heads.items():
            keys = {validator.public_key for validator in self.history.sets[set_number].validators}
            calls.sort(key=lambda call: -get_entry_count(call["body"]["head"]))
            answers = {call["signer"]: get_entry_count(call["body"]["head"]) for call in calls}
            counts = sorted(count for key, count in answers.items() if key in keys)
            if len(counts) >= (quorum := formats.compute_quorum(len(keys))):
                expected = self.certified_count.get_value_before(
                    min(call["start"] for call in calls)
                )
                message = f"read {read_id} covers {counts[quorum - 1]} entries, expected {expected}"
                self.require("linearizable_read", counts[quorum - 1] >= expected, message)

    def _verify_head(self, head: Json | None, call: Json, name: str) -> bool:
        if head is None:
            return True
        header = head["header"]
        if head != self._last_head[0]:
            self._last_head = (
                head,
                formats.verify_head(head, self.history.ledger_id, self.history.sets),
            )
            if self._last_head[1]:
                is_stored = self.history.headers[header["height"] : header["height"] + 1] == [
                    header
                ]
                self.require(
                    "ledger_time",
                    header["timestamp"] / 1000 <= call["time"] + 2,
                    f"{name} has a future head",
                )
                self.require(
                    "no_fork",
                    is_stored,
                    f"{name} certifies another header at height {header['height']}",
                )
        if self._last_head[1]:
            self.certified_count.add_value(call["time"], header["entry_count"])
            self.served_counts[call["host"]].add_value(call["time"], header["entry_count"])
        return self._last_head[1]

    def _verify_proven_entry(self, proven: Json, head: Json) -> bool:
        is_included = formats.verify_inclusion(formats.build_entry_content(proven), head["header"])
        return is_included and formats.verify_request(
            proven["entry"]["request"], self.history.ledger_id
        )

    def _is_key_rotating(self, key: str, call: Json) -> bool:
        """Return whether `key` took effect before the response, and its seal was first served at
        most 3 s before the call.
        """
        changes = zip(self.history.sets[1:], self.history.list_entries("set_change"), strict=False)
        seal = next(
            entry for each, entry in changes if any(it.public_key == key for it in each.validators)
        )
        served_count = self.served_counts[call["host"]].get_value_before(call["start"] - 3)
        # A key that is provided after its seal takes effect only then, at the validator's next
        # look, within 1 s.
        is_late = any(
            it["key"] == key
            and seal["timestamp"] / 1000 <= it["time"] < call["time"]
            and call["start"] < it["time"] + 1 + 3
            for it in self.history.events["late_key"]
        )
        return seal["timestamp"] <= call["time"] * 1000 and (
            is_late or served_count <= int(seal["position"])
        )

    def _may_reply_falsely(self, call: Json) -> bool:
        """The Byzantine behavior `false_replies` answers submissions falsely, and denies recorded
        requests.
        """
        intervals = (
            it for it in self.history.events["false_replies"] if it["host"] == call["host"]
        )
        return any(
            it["start"] <= call["time"] and call["start"] <= it["time"] + 1 for it in intervals
        )

    def _check_submission(self, call: Json, name: str) -> None:
        requests, outcomes = (
            [self.history.requests[signature] for signature in call["signatures"]],
            list_outcomes(call),
        )
        for key in (formats.get_request_key(request["envelope"]) for request in requests):
            self.send_times[key] = min(call["start"], self.send_times.get(key, math.inf))
        if self._may_reply_falsely(call):
            self.report.statistics["submissions to a validator with false replies"] += 1
            for request, entry in zip(
                requests, (next(iter(it.values())).get("entry") for it in outcomes), strict=False
            ):
                is_own_entry = entry and formats.get_request_key(
                    entry["request"]["envelope"]
                ) == formats.get_request_key(request["envelope"])
                if is_own_entry and self.history.contains_entry(entry):
                    self._answered_signatures.add(request["signature"])
            return
        is_answered = call.get("error") != "TimeoutError" and (
            call["status"] != 200 or len(outcomes) == len(requests)
        )
        is_answered = is_answered or any(
            event["host"] == call["host"]
            and event["start"] < call["time"]
            and call["start"] < event["time"] + 5
            for event in self.history.events["unreachable"]
        )
        self.require("answered_submission", is_answered, f"{name} lacks an outcome")
        for request, outcome in zip(requests, outcomes, strict=False):
            if call["operation"] == "submit":
                self.require(
                    "http_status", call["status"] in HTTP_STATUSES[next(iter(outcome))], name
                )
            ((variant, value),), sent = outcome.items(), request["envelope"]
            self.report.statistics[f"outcome {variant} {value.get('reason', '')}".strip()] += 1
            if variant == "refused":
                if value["reason"] == "quota_exhausted":
                    self._check_quota_refusal(call, sent, name)
                self.require(
                    "retry_hint",
                    0 < value["retry_after_ms"] <= 60_000,
                    f"{name} has the hint {value}",
                )
            elif variant == "rejected":
                is_valid_record = (
                    request["expectation"] == "commit" and sent["kind"] in formats.RECORD_KINDS
                )
                self.require(
                    "true_rejection",
                    not is_valid_record,
                    f"{name} rejects a valid request: {value}",
                )
            else:
                is_valid = self._verify_head(value["head"], call, name) and value["version"] == 1
                is_valid = is_valid and self._verify_proven_entry(value, value["head"])
                self.require("valid_certificate", is_valid, f"{name} has an invalid certificate")
                entry, key = value["entry"], formats.get_request_key(sent)
                message = f"{name}: the ledger has another entry at position {entry['position']}"
                self.require("certified_position", self.history.contains_entry(entry), message)
                recorded = entry["request"]["envelope"]
                is_same_content = all(recorded[field] == sent[field] for field in CONTENT_FIELDS)
                is_same_content &= list_conditions(recorded) == list_conditions(sent)
                expected = (
                    "conflict"
                    if not is_same_content
                    else "stream_rejected"
                    if "cause" in entry["request"]
                    else "committed"
                )
                is_correct = formats.get_request_key(recorded) == key and variant == expected
                self.require(
                    "retry_outcome",
                    is_correct,
                    f"{name} is `{variant}` for position {entry['position']}",
                )
                if recorded["client"] != sent["client"]:
                    self.require(
                        f"second_key_{variant}",
                        is_correct,
                        f"{name} for position {entry['position']}",
                    )
                self.certificate_times.setdefault(key, call["time"])
                self._answered_signatures.add(request["signature"])

    def _check_quota_refusal(self, call: Json, envelope: Json, name: str) -> None:
        key = formats.get_request_key(envelope)
        is_true = envelope["kind"] in formats.RECORD_KINDS and self.quotas.was_empty_before(
            key[0], call["time"]
        )
        self.require(
            "true_quota_refusal", is_true, f"{name}: the bucket of {key[0]} was never empty"
        )
        is_retry = self.history.positions.get(key, math.inf) < self.served_counts[
            call["host"]
        ].get_value_before(call["start"])
        self.require(
            "retry_passes_quota", not is_retry, f"{name} refuses the recorded request {key}"
        )

    def _check_read(self, call: Json, name: str) -> None:
        operation, body, server_key = (
            call["operation"],
            call["body"].get("stream_rejected", call["body"]),
            call["server_key"],
        )
        head = body.get("head") or body.get("absent_at_head")
        served_count = self.served_counts[call["host"]].get_value_before(call["start"])
        message = (
            f"{name} has {get_entry_count(head)} entries, after that validator served "
            f"{served_count}"
        )
        self.require("no_retraction", get_entry_count(head) >= served_count, message)
        is_revoked = self.registry.revocation_positions.get(call["caller"], math.inf) < served_count
        message = f"{name} serves the unregistered or revoked key {call['caller']}"
        self.require(
            "read_access", call["caller"] in self.registry.known_keys and not is_revoked, message
        )
        if (
            revocation_position := self.registry.revocation_positions.get(call["caller"])
        ) is not None:
            self.require(
                "no_read_of_revoking_block", get_entry_count(head) <= revocation_position, message
            )
        if operation in ("entry", "lookup"):
            content, is_correct = self._judge_lookup(call, head)
        elif operation == "timeline":
            content, is_correct = self._judge_timeline(call, head)
        elif operation == "stream":
            content, is_correct = self._judge_stream(call, head)
        else:
            content, is_correct = self._judge_range(call, head)
        is_correct &= self._verify_head(head, call, name)
        expected_count = self.certified_count.get_value_before(call["start"])
        signature = body.get("receipt_signature") or call["headers"].get(
            "kiravale-receipt-signature", ""
        )
        receipt = formats.encode_receipt_message(head, content, self.history.ledger_id)
        # A connection outlasts the rotation of its key briefly, and its receipts then have a later
        # key of the validator.
        keys = list(
            dict.fromkeys(
                it.public_key
                for each in self.history.sets
                for it in each.validators
                if it.name == call["host"]
            )
        )
        later_keys = keys[keys.index(server_key) + 1 :] if server_key in keys else ()
        signers = [server_key, *(key for key in later_keys if self._is_key_rotating(key, call))]
        call["signer"] = next(
            (it for it in signers if formats.verify_signature(it, signature, receipt)), None
        )
        has_receipt = call["signer"] is not None
        start, end = self._false_history_intervals.get(server_key, (0, 0))
        if call["status"] == 404 and self._may_reply_falsely(call):
            self.report.statistics["injected false absences"] += not is_correct
        elif not start <= call["time"] <= end:
            self.require("read_receipt", has_receipt, f"{name} has an invalid receipt")
            self.require(
                READ_CHECKS[operation],
                is_correct,
                f"{name} (HTTP {call['status']}) contradicts the ledger",
            )
            if call["status"] == 404 or (
                operation in ("timeline", "stream") and "end_position" not in call["parameters"]
            ):
                is_full_page = (
                    operation == "timeline" and len(body["entries"]) == TIMELINE_PAGE_LENGTH
                )
                count = (
                    get_entry_count(head)
                    if is_full_page
                    else body.get("end_position", get_entry_count(head))
                )
                message = f"{name} covers {count} entries, after {expected_count} were certified"
                self.require(
                    f"linearizable_{'absence' if call['status'] == 404 else operation}",
                    count >= expected_count,
                    message,
                )
        elif not (is_correct and has_receipt):
            self.report.statistics["detected false responses"] += 1
            self.first_false_response_times.setdefault(server_key, call["time"])
        if operation == "latest-head":
            self._latest_heads[
                call["read_id"], int(call["headers"].get("kiravale-validator-set", 0))
            ].append(call)

    def _judge_lookup(self, call: Json, head: Json) -> tuple[Json | str, bool]:
        parameters, body, entry_count = (
            call["parameters"],
            call["body"].get("stream_rejected", call["body"]),
            get_entry_count(head),
        )
        if call["operation"] == "entry":
            position = parameters["position"]
        else:
            position = self.history.positions.get(formats.get_request_key(parameters), math.inf)
        if call["status"] == 404:
            search = {
                "query": {"request": parameters},
                "start": 0,
                "end": entry_count,
                "positions": [],
                "entries": [],
            }
            return "head" if call["operation"] == "entry" else {
                "search": search
            }, position >= entry_count
        is_correct = body["entry"]["position"] == position and self.history.contains_entry(
            body["entry"]
        )
        is_correct &= (call["status"] == 409) == (
            call["operation"] == "lookup" and "cause" in body["entry"]["request"]
        )
        return {
            "entry": formats.build_entry_content(body)
        }, is_correct and self._verify_proven_entry(body, head)

    def _judge_timeline(self, call: Json, head: Json) -> tuple[Json | str, bool]:
        parameters, served, end = (
            call["parameters"],
            call["body"]["entries"],
            call["body"]["end_position"],
        )
        trade_id, start = parameters.get("trade_id"), parameters.get("start_position", 0)
        # The default end is the entry count at some time during the call, and the head may be a
        # later one.
        default_ends = (
            self.served_counts[call["host"]].get_value_before(call["start"]),
            get_entry_count(head),
        )
        min_end, max_end = (
            max(start, parameters.get("end_position", count)) for count in default_ends
        )
        positions = [proven["entry"]["position"] for proven in served]
        is_correct = (
            positions
            == [
                position
                for position in self.history.trade_positions[trade_id]
                if start <= position < end
            ]
            and (min_end <= end <= max_end or len(served) == TIMELINE_PAGE_LENGTH)
            and all(
                self._verify_proven_entry(it, head) and self.history.contains_entry(it["entry"])
                for it in served
            )
        )
        search = {
            "query": "governance" if trade_id is None else {"trade": trade_id},
            "start": start,
            "end": end,
        }
        search |= {
            "positions": positions,
            "entries": [formats.build_entry_content(proven) for proven in served],
        }
        return {"search": search}, is_correct

    def _judge_stream(self, call: Json, head: Json) -> tuple[Json | str, bool]:
        parameters, served, end = (
            call["parameters"],
            call["body"]["entries"],
            call["body"]["end_position"],
        )
        positions = [proven["entry"]["position"] for proven in served]
        self._check_reassignment_receipt(call)
        expected = [
            it for it in self.history.stream_positions[parameters["stream_id"]] if it < end
        ][-parameters["max_count"] :]
        is_correct = (
            positions == expected
            and end == parameters.get("end_position", end)
            and all(
                self._verify_proven_entry(it, head) and self.history.contains_entry(it["entry"])
                for it in served
            )
        )
        search = {
            "query": {"stream": parameters["stream_id"]},
            "start": min(positions, default=0),
            "end": end,
        }
        search |= {
            "positions": positions,
            "entries": [formats.build_entry_content(proven) for proven in served],
        }
        return {"search": search}, is_correct

    def _judge_range(self, call: Json, head: Json) -> tuple[Json | str, bool]:
        parameters, entries = call["parameters"], call["body"]["entries"]
        start = parameters.get("start_position", math.inf)
        if not entries:
            return "head", start >= get_entry_count(head)
        self.report.statistics[f"{call['operation']} entries"] += len(entries)
        end, leaves = (
            start + len(entries),
            [formats.compute_served_leaf(entry) for entry in entries],
        )
        content = {
            "start": start,
            "end": end,
            "subtree_hashes": formats.hash_subtrees(leaves, start),
        }
        content["proof"] = call["body"]["range_proof"]

        def may_omit_payload(envelope: Json) -> bool:
            pairs = (("kind", "kinds"), ("client", "clients"))
            is_match = all(
                envelope[field] in parameters.get(name, envelope[field]) for field, name in pairs
            )
            return envelope["kind"] in formats.RECORD_KINDS and not is_match

        requests = [entry["request"] for entry in entries]
        is_correct = (
            leaves == self.history.leaves[start:end]
            and [entry["position"] for entry in entries] == list(range(start, end))
            and formats.verify_range_proof(content, head["header"])
            and all(
                formats.summarize_payload(it) or "cause" in it or may_omit_payload(it["envelope"])
                for it in requests
            )
        )
        return {"range": content}, is_correct
