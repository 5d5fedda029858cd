"""Checks the events of `application_load.py` against the ledger, the models and real time."""

import base64
import itertools
import math
import re
from collections import Counter, defaultdict

from cryptography.exceptions import InvalidTag
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from cryptography.hazmat.primitives.ciphers.aead import ChaCha20Poly1305
from pyhpke import AEADId, CipherSuite, KDFId, KEMId, KEMKey, OpenError

from black_box_check import formats
from black_box_check.formats import Json
from black_box_check.history import History, Report
from black_box_check.models import StreamModel, is_writer
from black_box_check.response_checks import ResponseChecker, list_conditions

HPKE_SUITE = CipherSuite.new(
    KEMId.DHKEM_X25519_HKDF_SHA256, KDFId.HKDF_SHA256, AEADId.CHACHA20_POLY1305
)
ENCRYPTED_PREFIX = b"KVCRYPT\1"
HEADER_BYTES, SLOT_BYTES, TAG_BYTES = 45, 84, 16
KEY_REPLACEMENT_LIMIT_S = 10
# The 10 s of K540, and the failover from a validator that is still faulty.
OUTCOME_LIMIT_S = 15
GATEWAY_STATUSES = {
    "committed": 200,
    "conflict": 409,
    "conflict_with_rejection": 409,
    "stream_rejected": 409,
    "predecessor_failed": 424,
}


def compute_key_id(public_key: str) -> bytes:
    return formats.hash_tagged("kiravale/encryption-key-id/v1", formats.decode_hex(public_key))[:4]


class ApplicationChecker:
    def __init__(
        self, history: History, report: Report, responses: ResponseChecker, streams: StreamModel
    ) -> None:
        self.history, self.report, self.responses, self.streams = (
            history,
            report,
            responses,
            streams,
        )
        self.events, self.certified_count = history.events["application"], responses.certified_count
        self.private_keys = {
            compute_key_id(it["public_key"]): it for it in history.events["encryption_key"]
        }
        self.submissions: dict[tuple[str, str], list[Json]] = defaultdict(list)
        self.decryptions: dict[int, dict[str, bytes | None]] = {}
        self.subscription_ends: dict[str, Json] = {}

    def require_condition(self, check: str, holds: object, event: Json, detail: str = "") -> None:
        fields = {
            name: value
            for name, value in event.items()
            if name not in ("certificate", "rows", "runs", "type", "time", "start")
        }
        start, end = (self.history.format_time(event[name]) for name in ("start", "time"))
        message = "" if holds else f"from {start} to {end}: {detail} {str(fields)[:700]}"
        self.report.require_condition(f"{event['interface']} {check}", holds, message)

    def check_events(self) -> None:
        """Outcomes of all interfaces count as certificates, so that each later call must reflect
        them.
        """
        observations = list(
            zip(self.certified_count.times, self.certified_count.values, strict=False)
        )
        for event in self.events:
            if event["operation"] == "submit":
                self.submissions[event["member"], event["record"]["request_id"]].append(event)
                observations += (
                    [(event["time"], event["position"] + 1)] if "position" in event else []
                )
        self.certified_count = type(self.certified_count)()
        for time, count in sorted(observations):
            self.certified_count.add_value(time, count)
        for event in self.events:
            name = f"{event['interface']} {event['operation']} {event.get('outcome', '')}"
            self.report.statistics[f"application {name.strip()}"] += 1
            getattr(self, f"check_{event['operation']}")(event)
        for key, events in self.submissions.items():
            if (position := self.history.positions.get(key)) is not None:
                self.check_recorded_entry(position, events)
        for event in self.subscription_ends.values():
            expected = self.certified_count.get_value_before(
                self.history.events["load_end"][0]["time"] - 15
            )
            self.require_condition(
                "subscription_reaches_head", event["end"] >= expected, event | {"positions": []}
            )

    def get_payload(self, position: int) -> bytes:
        return base64.b64decode(self.history.entries[position]["request"].get("payload_base64", ""))

    def list_slots(self, payload: bytes) -> list[bytes]:
        return [
            payload[HEADER_BYTES + index * SLOT_BYTES :][:SLOT_BYTES]
            for index in range(payload[HEADER_BYTES - 1])
        ]

    def decrypt_entry(self, position: int) -> dict[str, bytes | None]:
        """Return the plaintext of each slot's holder, or None for a slot that does not open."""
        if position not in self.decryptions:
            payload, envelope, plaintexts = (
                self.get_payload(position),
                self.history.envelopes[position],
                {},
            )
            member_id = self.history.member_ids[formats.get_request_key(envelope)[0]]
            context = (
                formats.decode_hex(self.history.ledger_id)
                + formats.encode_u16(member_id)
                + formats.encode_uuid(envelope["request_id"])
            )
            slots = self.list_slots(payload) if payload.startswith(ENCRYPTED_PREFIX) else []
            for slot in slots:
                holder = self.private_keys.get(slot[:4], {"member": slot[:4].hex()})
                try:
                    key = KEMKey.from_pyca_cryptography_key(
                        X25519PrivateKey.from_private_bytes(
                            formats.decode_hex(holder["private_key"])
                        )
                    )
                    content_key = HPKE_SUITE.create_recipient_context(
                        slot[4:36], key, b"kiravale/content-key/v1\0" + context
                    ).open(slot[36:])
                    plaintext = ChaCha20Poly1305(content_key).decrypt(
                        bytes(12), payload[HEADER_BYTES + len(slots) * SLOT_BYTES :], context
                    )
                    is_committed = payload[8:40] == formats.hash_tagged(
                        "kiravale/key-commitment/v1", context + content_key
                    )
                    plaintexts[holder["member"]] = plaintext if is_committed else None
                except (KeyError, OpenError, InvalidTag):
                    plaintexts[holder["member"]] = None
            self.decryptions[position] = plaintexts
        return self.decryptions[position]

    def read_plaintext(self, position: int, member: str) -> str | None:
        plaintexts = self.decrypt_entry(position)
        plaintext = plaintexts.get(member) if plaintexts else self.get_payload(position)
        return None if plaintext is None else plaintext.decode()

    def resolve_update(
        self,
        name: str,
        expected_version: int | None = None,
        writers: list[str] | str | None = None,
        may_create: bool = False,
    ) -> Json:
        """Return the content of an update, which excludes `may_create`."""
        owner, local_name = name[1:].split("/", 1) if name.startswith("@") else (None, name)
        next_writers = (
            {"members": [self.history.member_ids[it] for it in writers]}
            if isinstance(writers, list)
            else writers
        )
        update = {
            "owner": owner and self.history.member_ids[owner],
            "name_key": formats.derive_name_key(self.history.ledger_id, local_name).public_key,
        }
        return update | {"expected_version": expected_version, "next_writers": next_writers}

    def get_stream_id(self, name: str) -> str:
        return formats.compute_stream_id(self.history.ledger_id, self.resolve_update(name))

    def has_content(self, position: int, member: str, record: Json) -> bool:
        """For an encrypted rejection it compares only the length of the payload."""
        envelope, plaintext = self.history.envelopes[position], record["payload"].encode()
        updates = sorted(
            (self.resolve_update(**it) for it in record["streams"]),
            key=lambda it: formats.compute_stream_id(self.history.ledger_id, it),
        )
        if [envelope["kind"], envelope["trade_id"], list_conditions(envelope)] != [
            record["kind"],
            record["trade_id"],
            list_conditions({"streams": updates}),
        ]:
            return False
        if record["recipients"] is None:
            return bool(envelope["payload_digest"] == formats.hash_bytes(plaintext).hex())
        names = {member, *record["recipients"]}
        has_length = (
            envelope["payload_length"]
            == HEADER_BYTES + SLOT_BYTES * len(names) + len(plaintext) + TAG_BYTES
        )
        if self.history.is_rejection(position):
            return bool(has_length)
        return has_length and self.decrypt_entry(position) == dict.fromkeys(names, plaintext)

    def check_recorded_entry(self, position: int, events: list[Json]) -> None:
        first = min(events, key=lambda event: event["start"])
        senders = [
            event
            for event in events
            if self.has_content(position, event["member"], event["record"])
        ]
        self.require_condition(
            "recorded_content", senders, first, f"position {position} has the content of no call"
        )
        self.require_condition(
            "linearizable_order",
            position >= self.certified_count.get_value_before(first["start"]),
            first,
        )
        if after := first["record"]["after"]:
            self.require_condition(
                "after_order",
                self.history.positions.get((first["member"], after), math.inf) < position,
                first,
            )
        if first.get("is_uncontested"):
            self.require_condition(
                "no_rejection_without_rival", not self.history.is_rejection(position), first
            )
        if (
            not self.history.is_rejection(position)
            and senders
            and senders[0]["record"]["recipients"] is not None
        ):
            payload = self.get_payload(position)
            self.require_condition(
                "plaintext_hidden", senders[0]["record"]["payload"].encode() not in payload, first
            )
            for slot in self.list_slots(payload):
                registrations = self.responses.registry.encryption_keys[
                    self.private_keys[slot[:4]]["member"]
                ]
                old_count = self.certified_count.get_value_before(
                    first["start"] - KEY_REPLACEMENT_LIMIT_S
                )
                first_index = max(0, sum(it < old_count for it, _ in registrations) - 1)
                allowed = [
                    compute_key_id(key) for it, key in registrations[first_index:] if it < position
                ]
                self.require_condition("current_encryption_key", slot[:4] in allowed, first)

    def check_submit(self, event: Json) -> None:
        member, record, outcome = event["member"], event["record"], event["outcome"]
        key = member, record["request_id"]
        position = self.history.positions.get(key, math.inf)
        if "status" in event:
            self.require_condition(
                "http_status",
                event["status"] == GATEWAY_STATUSES.get(outcome)
                or (outcome == "unknown" and event["has_retry_hint"]),
                event,
            )
        if outcome in ("committed", "conflict", "conflict_with_rejection", "stream_rejected"):
            self.require_condition(
                "certified_position",
                position < math.inf and event.get("position", position) == position,
                event,
            )
            if isinstance(position, int):
                expected = "stream_rejected" if self.history.is_rejection(position) else "committed"
                expected = expected if self.has_content(position, member, record) else "conflict"
                expected += "_with_rejection" * (
                    expected == "conflict"
                    and event["interface"] == "gateway"
                    and self.history.is_rejection(position)
                )
                self.require_condition(
                    "retry_outcome", outcome == expected, event, f"expected {expected}"
                )
                if "rejection" in event:
                    cause = self.history.entries[position]["request"].get("cause", {})
                    writer = self.history.member_ids.get(event["rejection"]["last_writer"])
                    is_equal = all(
                        event["rejection"][it] == cause.get(it)
                        for it in ("reason", "version", "last_position")
                    )
                    self.require_condition(
                        "rejection_names_winner", is_equal and writer == cause["last_writer"], event
                    )
            if certificate := event.get("certificate"):
                request = certificate["entry"]["request"]
                request.update(request.pop("rejection", {}))
                is_valid = formats.verify_certificate(
                    certificate | {"version": 1}, self.history.ledger_id, self.history.sets
                )
                is_valid &= certificate["entry"][
                    "position"
                ] == position and self.history.contains_entry(certificate["entry"])
                self.require_condition(
                    "valid_certificate",
                    is_valid and certificate.get("member", member) == member,
                    event,
                )
        elif outcome in ("predecessor_failed", "expired"):
            if outcome == "predecessor_failed" and event["interface"] == "gateway":
                predecessor = self.history.positions.get((member, record["after"]))
                self.require_condition(
                    "predecessor_is_rejection",
                    predecessor is not None and self.history.is_rejection(predecessor),
                    event,
                )
            is_resent = any(
                it is not event and it["outcome"] not in ("predecessor_failed", "expired")
                for it in self.submissions[key]
            )
            is_absent = position >= (
                self.certified_count.get_value_before(event["start"]) if is_resent else math.inf
            )
            self.require_condition(
                f"{outcome}_is_absent", is_absent, event, f"it is at position {position}"
            )
        elif outcome == "Encryption":
            names = {member, *(record["recipients"] or ())}
            lacks_key = record["recipients"] is not None and any(
                it["member"] in names
                and it["start"] < event["time"]
                and event["start"] < it["time"]
                for it in self.history.events["no_encryption_key"]
            )
            self.require_condition("true_encryption_error", lacks_key, event)
        else:
            self.require_condition("expected_outcome", outcome == "unknown", event)
            self.count_error(event)
        if member != self.history.quota_member:
            commit_times = (
                [
                    time
                    for time in self.certified_count.times
                    if event["start"] < time < event["time"]
                ]
                if event["time"] - event["start"] > 3
                else []
            )
            gaps = [
                later
                for earlier, later in zip([-math.inf, *commit_times], commit_times, strict=False)
                if later - earlier >= 1
            ]
            duration_s = commit_times[-1] - gaps[-1] if gaps else 0
            self.report.record_maximum(
                f"application {event['interface']} stall_s",
                duration_s,
                f"until {self.history.format_time(event['time'])}",
            )
            self.require_condition(
                "resumes_with_ledger", duration_s <= OUTCOME_LIMIT_S, event, f"{duration_s:.1f} s"
            )

    def check_pipeline(self, event: Json) -> None:
        """Each recorded update directly follows its predecessor in the stream, and never a rival's
        record.
        """
        stream_positions = self.history.stream_positions[self.get_stream_id(event["stream"])]
        positions = [
            self.history.positions.get((event["member"], it)) for it in event["request_ids"]
        ]
        for previous, position in itertools.pairwise(positions):
            if position is not None:
                has_predecessor = previous in stream_positions and previous < position
                is_adjacent = self.history.is_rejection(position) or (
                    has_predecessor
                    and stream_positions[stream_positions.index(position) - 1] == previous
                )
                self.require_condition(
                    "pipeline_has_no_rival_version",
                    has_predecessor and is_adjacent,
                    event,
                    f"positions {positions} in {stream_positions}",
                )

    def check_import(self, event: Json) -> None:
        rows, history, runs = (
            event["rows"],
            self.history,
            [run for run in event["runs"] if run["exit_status"] in (0, 5)],
        )
        positions_by_run = [
            dict(
                zip(
                    run["order"],
                    (
                        it.get("position")
                        for it in sorted(run["results"], key=lambda it: it["line"])
                    ),
                    strict=False,
                )
            )
            for run in runs
        ]
        positions = [positions_by_run[0].get(index) for index in range(len(rows))]
        self.require_condition(
            "import_results_agree",
            all(it == dict(enumerate(positions)) for it in positions_by_run),
            event,
            f"{positions_by_run}",
        )
        for trade_id in {row["trade_id"] for row in rows}:
            indexes = [index for index, row in enumerate(rows) if row["trade_id"] == trade_id]
            recorded = history.trade_positions[trade_id]
            actual = [(it, self.read_plaintext(it, event["member"])) for it in recorded]
            expected = [
                (positions[index], rows[index]["payload"]) for index in indexes[: len(recorded)]
            ]
            is_complete = len(recorded) == len(indexes) or (
                event["variant"] == "streams" and all(run["exit_status"] == 5 for run in runs)
            )
            is_complete &= all(positions[index] is None for index in indexes[len(recorded) :])
            self.require_condition(
                "import_rows_once_in_order",
                actual == expected and is_complete,
                event,
                f"{trade_id} has {actual}, expected {expected}",
            )
            if event["variant"] == "encrypted":
                self.require_condition(
                    "import_is_encrypted", all(map(self.decrypt_entry, recorded)), event
                )
        new_counts = Counter(
            it["position"]
            for run in runs
            for it in run["results"]
            if it.get("is_new") and "position" in it
        )
        is_exact = len(runs) < len(event["runs"]) or set(new_counts) == set(positions) - {None}
        self.require_condition(
            "import_row_new_once",
            is_exact and set(new_counts.values()) <= {1},
            event,
            f"{new_counts} of {positions}",
        )
        self.require_condition(
            "edited_import_refused", event["edited_run"]["exit_status"] not in (0, 5), event
        )
        updates = [positions[index] for index, row in enumerate(rows) if "stream" in row]
        recorded_updates = [it for it in updates if it is not None]
        is_prefix = (
            updates[: len(recorded_updates)]
            == recorded_updates
            == history.stream_positions[self.get_stream_id(event["stream"])][1:][
                : len(recorded_updates)
            ]
        )
        self.require_condition("import_has_no_rival_version", is_prefix, event, f"{updates}")
        for run in event["runs"]:
            if run["exit_status"] > 0 and run["exit_status"] != 5:
                self.count_error(event | run)

    def check_look_up_record(self, event: Json) -> None:
        position = self.history.positions.get((event["member"], event["request_id"]), math.inf)
        is_absent = event["position"] is None and position >= self.certified_count.get_value_before(
            event["start"]
        )
        self.require_condition(
            "linearizable_lookup",
            is_absent or event["position"] == position,
            event,
            f"it is at position {position}",
        )

    def check_read_stream(self, event: Json) -> None:
        stream_id, version = self.get_stream_id(event["name"]), event["version"]
        states, positions = self.streams.states[stream_id], self.history.stream_positions[stream_id]
        min_version = sum(
            it < self.certified_count.get_value_before(event["start"]) for it in positions
        )
        writers = self.resolve_update(event["name"], writers=event["writers"])["next_writers"]
        is_correct = min_version <= version < len(states)
        # It must show the last reassignment of that version that was certified before the call, or
        # a later one.
        if is_correct:
            grants = [
                (position, granted)
                for position, granted_version, granted in self.streams.reassignments[stream_id]
                if granted_version == version
            ]
            certified_count = sum(
                it < self.certified_count.get_value_before(event["start"]) for it, _ in grants
            )
            is_correct = (event["pending_position"], writers) in [
                (None, states[version].writers),
                *grants,
            ][certified_count:]
            self.report.statistics["reads of pending reassignments"] += (
                event["pending_position"] is not None
            )
        is_correct &= event["positions"] == positions[version - len(event["positions"]) : version]
        self.require_condition(
            "linearizable_stream", is_correct, event, f"its positions are {positions}"
        )

    def check_read_trade(self, event: Json) -> None:
        expected, count = self.history.trade_positions[event["trade_id"]], len(event["positions"])
        is_complete = min(
            expected[count:], default=math.inf
        ) >= self.certified_count.get_value_before(event["start"])
        self.require_condition(
            "linearizable_timeline", event["positions"] == expected[:count] and is_complete, event
        )
        for position, plaintext in event["plaintexts"].items():
            self.require_condition(
                "only_recipients_decrypt",
                plaintext == self.read_plaintext(int(position), event["member"]),
                event,
                position,
            )

    def check_subscribe(self, event: Json) -> None:
        conditions, history = event["filter"], self.history

        def is_match(position: int) -> bool:
            if "stream_writer" in conditions:
                return any(
                    is_writer(it, history.member_ids[conditions["stream_writer"]])
                    for it in self.streams.writer_sets.get(position, ())
                )
            envelope = history.envelopes[position]
            is_kind = (
                envelope["kind"] == conditions["kind"] and not history.is_rejection(position)
                if "kind" in conditions
                else True
            )
            return (
                is_kind and formats.CLIENT_MEMBERS.get(envelope["client"]) == conditions["member"]
            )

        end = min(event["end"], len(history.envelopes))
        expected = [it for it in range(event["first"], end) if is_match(it)]
        # `all_entries` also delivers the member's system entries, which the model does not
        # attribute.
        actual = [
            it
            for it in event["positions"]
            if it < end
            and not (
                "all_entries" in conditions
                and history.envelopes[it]["kind"] in formats.SYSTEM_KINDS
            )
        ]
        self.require_condition(
            "subscription",
            actual == expected,
            event | {"positions": []},
            f"the difference is {sorted(set(actual) ^ set(expected))[:9]}",
        )
        self.report.statistics[f"application {event['interface']} subscription entries"] += len(
            expected
        )
        self.subscription_ends[str(conditions)] = event

    def count_error(self, event: Json) -> None:
        message = re.sub(r"[0-9a-f-]{30,}|\d+", "N", event.get("message", "").strip())[:140]
        self.report.statistics[f"error application {event['interface']}: {message}"] += 1

    check_read_error = count_error

    def check_restart(self, event: Json) -> None:
        self.require_condition(
            "clean_stop", not event["has_exited"] and event["exit_status"] in (0, -9, -15), event
        )

    def check_error(self, event: Json) -> None:
        self.report.require_condition("application_exception", False, event["message"])

    def check_drain(self, event: Json) -> None:
        self.require_condition("no_silent_drop", not event["pending"], event)
