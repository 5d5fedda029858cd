"""Plant one violation at a time in a real history, and require that the named check
reports it.
"""

import argparse
import base64
import gc
import itertools
import multiprocessing
import sys
import traceback
from collections.abc import Callable
from pathlib import Path
from typing import Any
from unittest import mock

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import load_pem_private_key

from black_box_check import formats
from black_box_check.application_checks import ApplicationChecker
from black_box_check.check import check_events
from black_box_check.faults import SLOW_VOTER_FAULT
from black_box_check.formats import Json, SigningKey
from black_box_check.history import History, Report, read_events
from black_box_check.ledger_checks import check_entries
from black_box_check.system_entries import Action

REQUIRED_FAULTS = (
    "partition_no_quorum,false_history,revoke_keys,rotate_key,quota,reassign_streams,"
    "planned_stops,upgrade"
)

Mutation = Callable[[History], None]
mutations: list[tuple[tuple[str, ...], Mutation]] = []
validator_keys: dict[str, SigningKey] = {}
events: list[Json] = []  # Each forked process mutates its own copy.


def expect_violations(*checks: str) -> Callable[[Mutation], None]:
    return lambda mutation: mutations.append((checks, mutation))


def find_call(
    history: History, operation: str, accepts: Callable[[Any], object] = bool, status: int = 200
) -> Json:
    byzantine_keys = {event["key"] for event in history.events["byzantine"]}
    calls = (
        call
        for call in reversed(history.calls)
        if (call["operation"], call["status"]) == (operation, status)
    )
    return next(
        call for call in calls if call["server_key"] not in byzantine_keys and accepts(call["body"])
    )


def sign_head(history: History, head: Json) -> None:
    """Give `head` valid votes, as more than f Byzantine validators could."""
    vote = head["votes"]["body"] | {"digest": formats.hash_header(head["header"])}
    message = formats.encode_statement(
        "kiravale/vote/v1", history.ledger_id, formats.encode_vote(vote)
    )
    validators = formats.get_set_at_height(history.sets, head["header"]["height"]).validators
    signatures = [
        validator_keys[validator.public_key].sign_message(message).hex() for validator in validators
    ]
    head["votes"] = {"body": vote, "signatures": list(enumerate(signatures))}


def swap_requests(history: History, first_position: int, second_position: int) -> None:
    first, second = history.entries[first_position], history.entries[second_position]
    first["request"], second["request"] = second["request"], first["request"]


def flip_payload_bit(entry: Json, offset: int) -> None:
    payload = bytearray(base64.b64decode(entry["request"]["payload_base64"]))
    payload[offset] ^= 1
    entry["request"]["payload_base64"] = base64.b64encode(payload).decode()


def find_revoked_record(history: History) -> Json:
    revoked_keys = check_entries(history, Report()).revocation_positions
    entries = history.list_entries("payment_release")
    return next(
        entry for entry in entries if entry["request"]["envelope"]["client"] in revoked_keys
    )


@expect_violations("valid_certificate")
def remove_votes(history: History) -> None:
    del find_call(history, "submit")["body"]["head"]["votes"]["signatures"][2:]


@expect_violations("valid_certificate")
def repeat_signer(history: History) -> None:
    signatures = find_call(history, "submit")["body"]["head"]["votes"]["signatures"]
    signatures[1] = signatures[0]


@expect_violations("no_fork")
def certify_second_header(history: History) -> None:
    head = find_call(history, "submit")["body"]["head"]
    head["header"]["inputs_digest"] = formats.ZERO_DIGEST
    sign_head(history, head)


@expect_violations("certified_position")
def certify_other_position(history: History) -> None:
    certificate = find_call(history, "submit")["body"]
    certificate["entry"]["position"], certificate["merkle_path"] = 0, []
    root = formats.compute_served_leaf(certificate["entry"]).hex()
    certificate["head"]["header"] |= {"entry_count": 1, "tree_root": root}
    sign_head(history, certificate["head"])


@expect_violations("ledger_prefix")
def alter_stored_block(history: History) -> None:
    history.events["stored_blocks"][-1]["blocks"][9][1] = formats.ZERO_DIGEST


@expect_violations("ledger_prefix")
def truncate_stored_ledger(history: History) -> None:
    del history.events["stored_blocks"][-1]["blocks"][-20:]


@expect_violations("exactly_once", "certified_position")
def duplicate_record(history: History) -> None:
    first, second = history.list_entries("payment_release")[:2]
    second["request"] = first["request"]


@expect_violations("after_order", "hash_chain")
def reorder_chain(history: History) -> None:
    dependents = (
        it
        for it in enumerate(history.envelopes)
        if it[1]["after"] and not formats.is_label(it[1]["after"])
    )
    position, envelope = next(dependents)
    predecessor = formats.get_request_key(envelope | {"request_id": envelope["after"]})
    swap_requests(history, position, history.positions[predecessor])


@expect_violations("authentic_entry", "expiry")
def record_expired_request(history: History) -> None:
    expired = min(history.requests.values(), key=lambda request: request["envelope"]["expires_at"])
    summary = [expired["envelope"]["payload_length"], expired["envelope"]["payload_digest"]]
    history.list_entries("payment_release")[-1]["request"] = expired | {"payload_summary": summary}


@expect_violations("authorized_entry")
def record_after_revocation(history: History) -> None:
    last_record = history.list_entries("payment_release")[-1]
    swap_requests(history, find_revoked_record(history)["position"], last_record["position"])


@expect_violations("read_access")
def serve_revoked_key(history: History) -> None:
    find_call(history, "entry")["caller"] = find_revoked_record(history)["request"]["envelope"][
        "client"
    ]


@expect_violations("approved_set")
def change_set_before_last_approval(history: History) -> None:
    swap_requests(
        history,
        *(history.list_entries(kind)[-1]["position"] for kind in ("governance", "payment_release")),
    )


@expect_violations("seal_matches")
def forge_match(history: History) -> None:
    flip_payload_bit(history.list_entries("seal")[-1], -40)


@expect_violations("valid_evidence")
def forge_evidence(history: History) -> None:
    flip_payload_bit(history.list_entries("evidence")[0], 70)


@expect_violations("no_honest_flag", "served_history")
def declare_byzantine_key_honest(history: History) -> None:
    events.remove(history.events["byzantine"][0])


@expect_violations("divergence_flagged")
def hide_convictions(history: History) -> None:
    host = find_call(history, "entry", lambda body: body["head"]["header"]["height"] < 50)["host"]
    for call in history.list_statuses():
        call["body"]["convictions"] *= call["host"] != host


@expect_violations("linearizable_order")
def postpone_first_send(history: History) -> None:
    key = formats.get_request_key(history.envelopes[100])
    for call in history.calls:
        if any(
            formats.get_request_key(history.requests[it]["envelope"]) == key
            for it in call.get("signatures", ())
        ):
            call["start"], call["time"] = call["start"] + 1, call["time"] + 1


@expect_violations("linearizable_read", "no_retraction")
def postpone_linearizable_read(history: History) -> None:
    for call in history.calls:
        if call.get("read_id") == 2:
            call["start"], call["time"] = call["start"] + 1, call["time"] + 1


@expect_violations("lookup")
def deny_recorded_request(history: History) -> None:
    call = find_call(history, "lookup")
    call |= {"status": 404, "body": {"absent_at_head": call["body"]["head"]}}


@expect_violations("timeline")
def omit_timeline_entry(history: History) -> None:
    find_call(history, "timeline", lambda body: body["entries"])["body"]["entries"].pop()


@expect_violations("subscription")
def omit_subscribed_payloads(history: History) -> None:
    call = find_call(
        history,
        "follow",
        lambda body: any("payload_base64" in it["request"] for it in body["entries"]),
    )
    for entry in call["body"]["entries"]:
        entry["request"].pop("payload_base64", None)


@expect_violations("subscription")
def skip_subscribed_position(history: History) -> None:
    find_call(history, "follow", lambda body: body["entries"])["parameters"]["start_position"] -= 1


@expect_violations("served_history", "read_receipt")
def alter_served_payload(history: History) -> None:
    call = find_call(history, "entry", lambda body: body["entry"]["request"].get("payload_base64"))
    flip_payload_bit(call["body"]["entry"], 0)


@expect_violations("retry_outcome")
def accept_conflicting_content(history: History) -> None:
    call = find_call(history, "submit", lambda body: "conflict" in body, 409)
    call |= {"status": 200, "body": call["body"]["conflict"]}


@expect_violations("retry_hint")
def remove_retry_hint(history: History) -> None:
    find_call(history, "submit", lambda body: "refused" in body, 503)["body"]["refused"][
        "retry_after_ms"
    ] = 0


@expect_violations("true_rejection")
def reject_valid_request(history: History) -> None:
    find_call(history, "batch")["body"][0] = {"rejected": {"reason": "expired"}}


@expect_violations("no_silent_drop", "answered_submission")
def drop_request(history: History) -> None:
    signature = find_call(history, "batch")["signatures"][0]
    for call in history.calls:
        if signature in call.get("signatures", ()):
            call |= {"status": None, "error": "TimeoutError"}


@expect_violations("commits_resume")
def delay_only_new_requests(history: History) -> None:
    faults = history.events["fault"] + history.events["load_end"]
    intervals = [
        (fault["time"], later["time"])
        for fault, later in itertools.pairwise(faults)
        if fault["has_quorum"]
    ]
    start = next(start for start, end in intervals if end - start > 5.2)
    for call in history.calls:
        call["time"] += 5.1 if call["start"] >= start and "signatures" in call else 0


@expect_violations("commit_gap", "no_switch_without_fault")
def stall_without_fault(history: History) -> None:
    start = history.events["fault"][0]["time"]
    events[:] = [event for event in events if event["type"] != "fault"]
    for call in history.calls:
        call["time"] += 5.1 if call["time"] >= start else 0


@expect_violations("no_switch_with_slow_voter")
def switch_with_slow_voter(history: History) -> None:
    first_fault = history.events["fault"][0] | {"name": SLOW_VOTER_FAULT, "has_quorum": True}
    events[:] = [first_fault, *(event for event in events if event["type"] != "fault")]


@expect_violations("no_commit_without_quorum")
def commit_without_quorum(history: History) -> None:
    history.events["fault"][-1]["has_quorum"] = False


@expect_violations("no_return_with_edited_history", "no_return_with_edited_index")
def keep_edits_across_seal(history: History) -> None:
    time = history.list_entries("seal")[-1]["timestamp"] / 1000
    edit = {
        "type": "edit",
        "time": time,
        "start": time - 2,
        "last_seen": time + 2,
        "host": "bank-00",
    }
    events.extend(
        edit | {"target": it, "method": "write", "scenario": "switch"} for it in ("segment", "tree")
    )


@expect_violations("rejoin", "no_crash", "optimistic_return")
def add_process_failures(history: History) -> None:
    event = history.events["load_end"][0] | {
        "host": "bank-00",
        "key": history.sets[0].validators[0].public_key,
    }
    events.extend([event | {"type": "state_loss"}, event | {"type": "exit"}])
    history.events["wait"][0]["is_done"] = False


def find_event(
    history: History, operation: str, interface: str, accepts: Callable[[Json], object] = bool
) -> Json:
    return next(
        it
        for it in reversed(history.events["application"])
        if (it["operation"], it["interface"]) == (operation, interface) and accepts(it)
    )


def find_submission(
    history: History, interface: str, outcome: str, accepts: Callable[[Json], object] = bool
) -> Json:
    return find_event(
        history, "submit", interface, lambda it: it["outcome"] == outcome and accepts(it)
    )


def find_rejection(history: History) -> Json:
    return next(
        entry
        for entry in history.entries
        if entry["request"].get("cause", {}).get("reason") == "version"
    )


def find_quota_refusal(history: History) -> Json:
    return find_call(
        history,
        "batch",
        lambda body: (
            len(body) == 2 and body[0].get("refused", {}).get("reason") == "quota_exhausted"
        ),
    )


@expect_violations("stream_model")
def apply_losing_update(history: History) -> None:
    request = find_rejection(history)["request"]
    effect = {
        "version": request.pop("cause")["version"],
        "previous_position": None,
        "previous_writers": "anyone",
    }
    request["applied"] = {"writer": 0, "updates": [effect]}


@expect_violations("stream_model")
def name_other_winner(history: History) -> None:
    find_rejection(history)["request"]["cause"]["last_writer"] = 1


@expect_violations("stream_read")
def omit_last_stream_record(history: History) -> None:
    find_call(history, "stream", lambda body: len(body["entries"]) > 1)["body"]["entries"].pop()


@expect_violations("linearizable_stream", "linearizable_timeline", "linearizable_absence")
def postpone_reads(history: History) -> None:
    for operation, status in (("stream", 200), ("timeline", 200), ("lookup", 404)):
        call = next(
            it
            for it in history.calls
            if (it["operation"], it["status"]) == (operation, status)
            and "end_position" not in it["parameters"]
        )
        call["start"], call["time"] = call["start"] + 1, call["time"] + 1


@expect_violations("after_order")
def record_successor_of_rejection(history: History) -> None:
    rejected = find_rejection(history)["request"]["envelope"]
    history.list_entries("payment_release")[-1]["request"]["envelope"] |= {
        "client": rejected["client"],
        "after": rejected["request_id"],
    }


@expect_violations("link_order")
def record_link_before_predecessor(history: History) -> None:
    swap_requests(
        history,
        5,
        next(
            position
            for position, it in enumerate(history.envelopes)
            if formats.is_link(it["after"] or "")
        ),
    )


@expect_violations("retry_outcome")
def report_rejection_as_record(history: History) -> None:
    call = find_call(history, "submit", lambda body: "stream_rejected" in body, 409)
    call |= {"status": 200, "body": call["body"]["stream_rejected"]}


@expect_violations("quota_enforced")
def record_beyond_quota(history: History) -> None:
    position = min(check_entries(history, Report()).quota_changes)
    envelope = next(
        it
        for it in history.envelopes[position + 200 :]
        if formats.get_request_key(it)[0] == history.quota_member and "streams" not in it
    )
    envelope["payload_length"] = 200_000


@expect_violations("true_quota_refusal", "retry_passes_quota")
def refuse_for_quota_falsely(history: History) -> None:
    refused_call = find_quota_refusal(history)
    refused_call["body"][1] = find_call(history, "batch", lambda body: len(body) > 3)["body"][0] = (
        refused_call["body"][0]
    )


@expect_violations("planned_stop_exit", "planned_stop_cause")
def stop_like_crash(history: History) -> None:
    time = history.list_entries("handover")[0]["timestamp"] / 1000
    history.events["planned_stop"][0] |= {"exit_status": 1, "start": time - 1, "time": time}


@expect_violations("read_lease")
def serve_without_lease(history: History) -> None:
    events.append(
        history.events["load_end"][0] | {"type": "outage", "start": history.start_time - 60}
    )


@expect_violations("approved_set")
def activate_before_last_staging(history: History) -> None:
    staging = next(
        it
        for it in reversed(history.list_entries("governance"))
        if base64.b64decode(it["request"]["payload_base64"])[1] == 6
    )
    swap_requests(
        history, staging["position"], history.list_entries("payment_release")[-1]["position"]
    )


@expect_violations("activation_in_same_process")
def keep_old_binary(history: History) -> None:
    next(it for it in history.events["wait"] if it["check"] == "activation_in_same_process")[
        "is_done"
    ] = False


@expect_violations(
    "python retry_outcome",
    "gateway retry_outcome",
    "gateway http_status",
    "command certified_position",
)
def falsify_application_outcomes(history: History) -> None:
    find_submission(
        history, "python", "conflict", lambda it: it["record"]["recipients"] is not None
    )["outcome"] = "committed"
    find_submission(
        history, "gateway", "committed", lambda it: it["record"]["recipients"] is not None
    )["outcome"] = "conflict"
    find_submission(history, "command", "committed")["position"] -= 1


@expect_violations(
    "gateway valid_certificate",
    "gateway rejection_names_winner",
    "gateway expected_outcome",
    "gateway clean_stop",
)
def falsify_gateway_responses(history: History) -> None:
    find_submission(history, "gateway", "committed", lambda it: "certificate" in it)["certificate"][
        "member"
    ] = "bank-01"
    find_submission(history, "gateway", "stream_rejected")["rejection"]["last_writer"] = "bank-01"
    find_submission(history, "gateway", "unknown")["outcome"] = "invalid"
    find_event(history, "restart", "gateway")["exit_status"] = 101


@expect_violations("python predecessor_failed_is_absent", "python expired_is_absent")
def report_recorded_request_absent(history: History) -> None:
    for outcome in ("predecessor_failed", "expired"):
        event = find_submission(history, "python", "committed")
        event |= {"outcome": outcome, "start": event["time"] + 1, "time": event["time"] + 1}


@expect_violations("python pipeline_has_no_rival_version")
def apply_pipeline_to_rival_version(history: History) -> None:
    def find_positions(event: Json) -> list[int]:
        positions = [history.positions.get((event["member"], it)) for it in event["request_ids"]]
        return [it for it in positions if it is not None and not history.is_rejection(it)]

    event = find_event(history, "pipeline", "python", lambda it: len(find_positions(it)) > 2)
    del event["request_ids"][1]


@expect_violations(
    "python after_order",
    "python linearizable_order",
    "python no_rejection_without_rival",
    "python recorded_content",
)
def falsify_application_requests(history: History) -> None:
    key = formats.get_request_key(
        history.envelopes[find_submission(history, "python", "stream_rejected")["position"]]
    )
    for event in history.events["application"]:
        if (
            event["operation"] == "submit"
            and (event["member"], event["record"]["request_id"]) == key
        ):
            event |= {
                "interface": "python",
                "is_uncontested": True,
                "start": event["time"] + 1,
                "time": event["time"] + 1,
            }
            event["record"] |= {"after": key[1], "trade_id": "other"}


@expect_violations("python current_encryption_key")
def encrypt_for_replaced_key(history: History) -> None:
    _member, (_, (position, _), *_) = next(
        it for it in check_entries(history, Report()).encryption_keys.items() if len(it[1]) > 1
    )
    swap_requests(history, position, 200)
    for event in history.events["application"]:
        event["interface"] = "python" if event["operation"] == "submit" else event["interface"]


@expect_violations("python plaintext_hidden")
def expose_plaintext(history: History) -> None:
    """The payload of an encryption cannot contain its plaintext by construction, so this replaces
    the decryption.
    """
    event = find_submission(
        history, "python", "committed", lambda it: it["record"]["recipients"] is not None
    )
    get_payload, has_content = ApplicationChecker.get_payload, ApplicationChecker.has_content
    position, plaintext = event["position"], event["record"]["payload"].encode()
    replacements = {
        "has_content": lambda self, it, *arguments: (
            it == position or has_content(self, it, *arguments)
        ),
        "get_payload": lambda self, it: get_payload(self, it) + plaintext * (it == position),
    }
    for name, replacement in replacements.items():
        mock.patch.object(ApplicationChecker, name, replacement).start()
    for other in history.events["application"]:
        if other.get("record", {}).get("request_id") == event["record"]["request_id"]:
            other |= {"interface": "python", "record": event["record"]}


@expect_violations(
    *(
        f"command {it}"
        for it in (
            "import_results_agree",
            "import_rows_once_in_order",
            "import_row_new_once",
            "edited_import_refused",
        )
    )
)
def falsify_import(history: History) -> None:
    event = find_event(history, "import", "command", lambda it: it["variant"] == "plain")
    event["runs"][-1]["results"][0] |= {"position": 0, "is_new": True}
    event["runs"][-1]["results"][1] |= {"position": 0, "is_new": True}
    event["rows"][0]["payload"], event["edited_run"]["exit_status"] = "other", 0


@expect_violations("command import_is_encrypted", "command import_has_no_rival_version")
def falsify_import_variants(history: History) -> None:
    find_event(history, "import", "command", lambda it: it["variant"] == "plain")["variant"] = (
        "encrypted"
    )
    event = find_event(history, "import", "command", lambda it: it["variant"] == "streams")
    next(row for row in event["rows"] if "stream" in row).pop("stream")
    event["rows"][0]["stream"], event["stream"] = event["stream"], "other"


@expect_violations(
    "gateway linearizable_lookup",
    "gateway linearizable_stream",
    "gateway linearizable_timeline",
    "python only_recipients_decrypt",
)
def falsify_application_reads(history: History) -> None:
    event = find_event(history, "look_up_record", "gateway", lambda it: it["position"])
    event |= {"position": None, "start": event["time"] + 1}
    event = find_event(history, "read_stream", "gateway", lambda it: it["version"] > 1)
    event |= {
        "version": event["version"] - 1,
        "positions": event["positions"][:-1],
        "start": event["time"] + 1,
    }
    find_event(history, "read_trade", "gateway", lambda it: len(it["positions"]) > 2)[
        "positions"
    ].pop(0)
    event = find_event(
        history, "read_trade", "python", lambda it: None in it["plaintexts"].values()
    )
    event["plaintexts"] = dict.fromkeys(event["plaintexts"], "plaintext")


@expect_violations(
    "gateway subscription", "python subscription", "python subscription_reaches_head"
)
def falsify_application_subscriptions(history: History) -> None:
    positions = find_event(
        history,
        "subscribe",
        "gateway",
        lambda it: it["positions"] and "stream_writer" in it["filter"],
    )["positions"]
    positions.insert(0, positions[0])
    find_event(history, "subscribe", "python", lambda it: it["positions"])["positions"].pop(0)
    events.append(
        find_event(history, "subscribe", "python")
        | {
            "first": 0,
            "end": 0,
            "positions": [],
            "time": history.events["load_end"][0]["time"] + 99,
        }
    )


@expect_violations("load no_silent_drop", "python resumes_with_ledger", "application_exception")
def stall_application(history: History) -> None:
    find_event(history, "drain", "load")["pending"] = ["run_race"]
    # A pause of the ledger excuses a stall, so the call must end the longest time without one.
    calls = [it for it in history.events["application"] if it.get("outcome") == "committed"]
    resumed_at, previous_time, candidates = 0.0, 0.0, []
    for call in sorted(calls, key=lambda it: it["time"]):
        if call["time"] - previous_time >= 1:
            resumed_at = call["time"]
        previous_time = call["time"]
        if call["interface"] == "python" and call["member"] != history.quota_member:
            candidates.append((call["time"] - resumed_at, call))
    max(candidates, key=lambda it: it[0])[1]["start"] -= 30
    events.append(
        find_event(history, "drain", "load") | {"operation": "error", "message": "exception"}
    )


@expect_violations("reassignment_takes_effect")
def reassign_absent_stream(history: History) -> None:
    stream_id = next(iter(check_entries(history, Report()).reassignments.values()))[0]
    for position in history.stream_positions[stream_id]:
        del history.envelopes[position]["streams"]


@expect_violations("reassignment_receipt")
def omit_reassignment_receipt(history: History) -> None:
    del find_call(history, "stream")["body"]["reassignment_receipt"]


@expect_violations("reassignment_receipt")
def forge_reassignment_receipt(history: History) -> None:
    find_call(history, "stream")["body"]["reassignment_receipt"]["signature"] = "00" * 64


@expect_violations("true_reassignment_rejection")
def reject_valid_reassignment(history: History) -> None:
    stream_id = next(it for it, positions in history.stream_positions.items() if positions)
    end = history.events["load_end"][0]
    action = f"{Action.REASSIGN_STREAM:02x}{stream_id}00"
    events.append(end | {"type": "rejected_reassignment", "action": action, "start": end["time"]})


@expect_violations("gateway predecessor_is_rejection")
def fail_successor_of_record(history: History) -> None:
    event = find_submission(history, "gateway", "committed", lambda it: it["record"]["after"])
    event |= {"outcome": "predecessor_failed", "status": 424}


@expect_violations("no_rejoin_without_state_loss")
def rejoin_with_intact_disk(history: History) -> None:
    envelope = history.list_entries("payment_release")[-1]["request"]["envelope"]
    envelope |= {"kind": "rejoin", "client": history.sets[-1].validators[0].public_key}


@expect_violations("python true_encryption_error")
def refuse_encryption_for_registered_keys(history: History) -> None:
    event = find_submission(history, "python", "committed", lambda it: it["record"]["recipients"])
    event |= {"outcome": "Encryption", "start": event["time"]}


@expect_violations("gateway retry_outcome")
def return_rejection_for_other_plaintext(history: History) -> None:
    for event in history.events["application"]:
        if event.get("outcome") == "stream_rejected" and event["record"]["recipients"] is not None:
            event["record"]["payload"] = event["record"]["payload"][::-1]


def run_mutation(index: int) -> bool:
    expected_checks, mutate_history = mutations[index]
    try:
        mutate_history(History(events))
        failed_checks = set(check_events(events).violations)
    except Exception:
        print(f"MISSED {mutate_history.__name__}: {traceback.format_exc(limit=-2)}", flush=True)
        return False
    is_detected = failed_checks >= set(expected_checks)
    names = sorted(failed_checks if is_detected else set(expected_checks) - failed_checks)
    print(
        f"{'detected' if is_detected else 'MISSED'} {mutate_history.__name__}: {names}", flush=True
    )
    return is_detected


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "directory",
        type=Path,
        help=f"the output of `check --application-factor 1 --faults {REQUIRED_FAULTS}`",
    )
    parser.add_argument("names", nargs="*", help="the mutations to run; by default all")
    arguments = parser.parse_args()
    directory: Path = arguments.directory
    mutations[:] = [
        it for it in mutations if not arguments.names or it[1].__name__ in arguments.names
    ]
    gc.disable()
    events.extend(event for path in directory.glob("*history.jsonl") for event in read_events(path))
    for path in directory.glob("*.key"):
        private_key = load_pem_private_key(path.read_bytes(), None)
        assert isinstance(private_key, Ed25519PrivateKey)
        key = SigningKey(private_key.private_bytes_raw())
        validator_keys[key.public_key] = key
    expected_checks = {check for checks, _ in mutations for check in checks}
    if violations := expected_checks & set(check_events(events).violations):
        print(f"the unmodified history fails {sorted(violations)}")
        return 1
    with multiprocessing.get_context("fork").Pool(2, maxtasksperchild=1) as pool:
        results = pool.map(run_mutation, range(len(mutations)), chunksize=1)
    print(f"{sum(results)} of {len(results)} planted violations detected")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
