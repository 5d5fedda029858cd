"""Checks that relate faults and edits to the times of certificates, flags and mode switches."""

import itertools
import math

from black_box_check.edits import HISTORY_TARGETS
from black_box_check.faults import SLOW_VOTER_FAULT
from black_box_check.history import History, Report
from black_box_check.response_checks import ResponseChecker
from black_box_check.system_entries import Decoder

COMMIT_LIMIT_S = 5
STOP_LIMIT_S = 5  # The drain of up to 3 s, and the sync.
PLANNED_STOP_CAUSE = 6
FLAG_LIMIT_S = 30
# No implementation can find an edit that is concurrent with the seal.
MIN_EDIT_AGE_S = 1


def check_commit_times(history: History, report: Report, responses: ResponseChecker) -> None:
    """Check each interval between two fault events.

    The 5 s include detection and process start-up.
    """
    boundaries = history.events["load_start"] + history.events["fault"] + history.events["load_end"]
    requests = [
        (sent, responses.certificate_times.get(key, math.inf))
        for key, sent in responses.send_times.items()
    ]
    for fault, successor in itertools.pairwise(boundaries):
        start, end = fault["time"], successor["time"]
        name = (
            f"{fault.get('name', 'load start')} {fault.get('hosts', [])} at "
            f"{history.format_time(start)}"
        )
        certificate_times = [certified for sent, certified in requests if start <= sent < end]
        if not fault.get("has_quorum", True):
            for time in certificate_times:
                report.require_condition(
                    "no_commit_without_quorum", time >= end, f"a request commits during {name}"
                )
            continue
        delay = min([end, *certificate_times]) - start
        message = f"no request first sent after {name} is certified for {delay:.2f} s"
        report.require_condition("commits_resume", delay <= COMMIT_LIMIT_S, message)
        report.record_maximum("commits_resume_s", delay, name)
        times = sorted(
            [start, end, *(certified for _, certified in requests if start < certified < end)]
        )
        gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        report.require_condition(
            "commit_gap", gap <= COMMIT_LIMIT_S, f"no certificate for {gap:.2f} s after {name}"
        )
        report.record_maximum("commit_gap_s", gap, name)
    handover_times = [entry["timestamp"] / 1000 for entry in history.list_entries("handover")]
    for time in handover_times:
        pending_count = sum(sent < time < certified < math.inf for sent, certified in requests)
        report.record_maximum("requests_in_flight_at_handover", pending_count)
    checks = {None: "no_switch_without_fault", SLOW_VOTER_FAULT: "no_switch_with_slow_voter"}
    for fault, successor in itertools.pairwise(boundaries):
        if check := checks.get(fault.get("name")):
            switches = [
                time for time in handover_times if fault["time"] < time < successor["time"] - 0.1
            ]
            report.require_condition(
                check, not switches, f"handovers at {list(map(history.format_time, switches))}"
            )


def check_stable_intervals(history: History, report: Report, responses: ResponseChecker) -> None:
    """In each interval with at most f faulty validators, requests first sent in it must commit at
    least every 5 s.
    """
    requests = [
        (sent, responses.certificate_times.get(key, math.inf))
        for key, sent in responses.send_times.items()
    ]
    for interval in history.events["stable_interval"]:
        start, end = interval["start"], interval["time"]
        name = f"the interval at {history.format_time(start)} with the faults {interval['faults']}"
        times = sorted(
            [
                start,
                end,
                *(certified for sent, certified in requests if start <= sent and certified < end),
            ]
        )
        gap = max(later - earlier for earlier, later in itertools.pairwise(times))
        report.require_condition(
            "commit_gap", gap <= COMMIT_LIMIT_S, f"no certificate for {gap:.2f} s in {name}"
        )
        report.record_maximum("commit_gap_s", gap, name)
    if all(event["name"] == "block_udp" for event in history.events["scenario"]):
        switches = [
            history.format_time(entry["timestamp"] / 1000)
            for entry in history.list_entries("handover")
        ]
        report.require_condition(
            "no_switch_with_blocked_udp", not switches, f"handovers at {switches}"
        )


def check_flag_times(history: History, report: Report, responses: ResponseChecker) -> None:
    for key, start in responses.first_false_response_times.items():
        delays: dict[str, float] = {}
        for call in history.list_statuses():
            if call["server_key"] != key and start - 2 < call["time"] < start + 2:
                delays.setdefault(call["host"], math.inf)
            if call["host"] in delays and any(
                item["accused"] == key for item in call["body"]["convictions"]
            ):
                delays[call["host"]] = min(delays[call["host"]], call["time"] - start)
        delay = max(delays.values(), default=math.inf)
        message = f"{key} is flagged everywhere {delay:.2f} s after its false response"
        report.require_condition("divergence_flagged", delay <= FLAG_LIMIT_S, message)
        report.record_maximum("flag_delay_s", delay)


def check_edits(history: History, report: Report, responses: ResponseChecker) -> None:
    """Report a seal that is later than an edit and was served while the edited bytes were still on
    disk.
    """
    for edit in history.events["edit"]:
        seals = [
            f"position {seal['position']}, "
            f"{seal['timestamp'] / 1000 - edit['start']:.1f} s after the edit"
            for seal in history.list_entries("seal")
            if seal["timestamp"] / 1000 >= edit["start"] + MIN_EDIT_AGE_S
            and responses.certified_count.get_first_time_above(seal["position"])
            <= edit["last_seen"]
        ]
        check = (
            f"no_return_with_edited_{'history' if edit['target'] in HISTORY_TARGETS else 'index'}"
        )
        name = f"edit:{edit['target']}:{edit['method']}:{edit['scenario']}"
        message = f"{name} on {edit['host']} is still stored after the seal at {'; '.join(seals)}"
        report.require_condition(check, not seals, message)
        report.statistics[f"{name} {'fail' if seals else 'pass'}"] += 1


def check_planned_stops(history: History, report: Report, responses: ResponseChecker) -> None:
    """Only the fault `planned_stops` records these events. No other fault overlaps it."""
    for stop in history.events["planned_stop"]:
        name = f"the stop of {stop['host']} at {history.format_time(stop['start'])}"
        is_clean = stop["exit_status"] == 0 and stop["time"] - stop["start"] <= STOP_LIMIT_S
        report.require_condition(
            "planned_stop_exit",
            is_clean,
            f"{name} ends with {stop['exit_status']} after {stop['time'] - stop['start']:.1f} s",
        )
        for entry in history.list_entries("handover"):
            if stop["start"] < entry["timestamp"] / 1000 < stop["time"] + 1:
                decoder = Decoder(entry)
                cause = decoder.read_integer(1), decoder.read_integer() and decoder.read_integer(1)
                report.require_condition(
                    "planned_stop_cause",
                    cause == (0, PLANNED_STOP_CAUSE),
                    f"{name} has the abort {cause}",
                )
        times = [
            time
            for time in responses.certified_count.times
            if stop["start"] < time < stop["time"] + 1
        ]
        times = [stop["start"], *times, stop["time"] + 1]
        report.record_maximum(
            "planned_stop_gap_s",
            max(later - earlier for earlier, later in itertools.pairwise(times)),
            name,
        )


def check_processes(history: History, report: Report) -> None:
    for wait in history.events["wait"]:
        message = (
            f"timeout after {wait['duration_s']:.0f} s, at {history.format_time(wait['time'])}"
        )
        report.require_condition(wait["check"], wait["is_done"], message)
        report.record_maximum(f"{wait['check']}_wait_s", wait["duration_s"])
    if counts := [event["count"] for event in history.events["header_votes"]]:
        report.require_condition("header_votes_occur", sum(counts), "no slow validator cast one")
        report.record_maximum("header_vote_count", sum(counts), str(counts))
    failures = history.events["internal_failure"]
    report.require_condition(
        "no_internal_failure", not failures, f"{len(failures)} log lines such as {failures[:1]}"
    )
    permitted = history.events["permitted_exit"]
    exits = [
        it
        for it in history.events["exit"]
        if not any(
            it["exit_status"] == 1
            and it["host"] == each["host"]
            and each["start"] < it["time"] < each["time"]
            for each in permitted
        )
    ]
    report.require_condition("no_crash", not exits, f"unexpected exits: {exits}")
