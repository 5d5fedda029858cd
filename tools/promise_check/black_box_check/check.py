"""Run one cluster under load and faults, and check its history.

Exit status: 0 pass, 1 violation, 2 error.
"""

import argparse
import asyncio
import gc
import json
import random
import resource
import shutil
import signal
import sys
import time
import traceback
from collections.abc import Callable, Coroutine, Iterable
from functools import partial
from pathlib import Path

from black_box_check import edits, formats, ledger_checks, timing_checks
from black_box_check.application_checks import ApplicationChecker
from black_box_check.client import Client
from black_box_check.cluster import Cluster, enter_router_namespace, read_stored_blocks
from black_box_check.faults import FAULTS, RECOVERY_TIMEOUT_S, STATUS_INTERVAL_S, FaultInjector
from black_box_check.formats import Json
from black_box_check.history import History, Report, read_events
from black_box_check.models import StreamModel
from black_box_check.overlapping import IdleFaults, OverlappingFaults
from black_box_check.response_checks import ResponseChecker
from black_box_check.sdk_checks import SdkChecker
from black_box_check.sdk_load import SdkLoad
from black_box_check.slow_machines import SLOW_MACHINE_FAULTS
from black_box_check.workload import ClientKeys, Workload

RANDOM_FAULT_COUNT = 5
# Those of slow machines are not drawn, because they need at least five validators.
NAMED_FAULTS = FAULTS | SLOW_MACHINE_FAULTS

LoadFunction = Callable[[Workload, argparse.Namespace], Coroutine[None, None, None]]
CheckFunction = Callable[[Iterable[Json]], Report]


def check_events(events: Iterable[Json]) -> Report:
    history, report = History(events), Report()
    ledger_checks.check_chains(history, report)
    registry = ledger_checks.check_entries(history, report)
    responses = ResponseChecker(history, report, registry)
    responses.check_calls()
    SdkChecker(history, report, responses).check_events()
    ApplicationChecker(
        history, report, responses, StreamModel(history, report, registry)
    ).check_events()
    timing_checks.check_planned_stops(history, report, responses)
    if history.events["stable_interval"]:
        timing_checks.check_stable_intervals(history, report, responses)
    else:
        timing_checks.check_commit_times(history, report, responses)
    timing_checks.check_flag_times(history, report, responses)
    timing_checks.check_edits(history, report, responses)
    timing_checks.check_processes(history, report)
    report.statistics.update(f"fault {event['name']}" for event in history.events["scenario"])
    return report


async def inject_faults(injector: FaultInjector, names: list[str]) -> None:
    if edit_targets := [name.split(":")[1] for name in names if name not in NAMED_FAULTS]:
        await injector.workload.write_large_payloads(
            max(map(edits.get_required_ledger_bytes, edit_targets))
        )
        # After one switch the first segment has passed a check, as old segments in production have.
        await injector.pause_processes()
    for name in names:
        if injector.random.random() < 0.6 or name not in NAMED_FAULTS:
            await injector.wait_for_optimistic_mode()
        await asyncio.sleep(injector.random.uniform(0, 1))
        print(f"{time.strftime('%H:%M:%S')} {name}", flush=True)
        await (
            NAMED_FAULTS[name](injector)
            if name in NAMED_FAULTS
            else edits.edit_stored_file(injector, *name.split(":")[1:])
        )
        injector.client.record_event("scenario", name=name)
        await injector.wait_for_voting()
        await injector.hold_fault(0, 0)
    await injector.wait_for_optimistic_mode()


async def run_workload(workload: Workload, arguments: argparse.Namespace) -> None:
    cluster, client, injector = (
        workload.cluster,
        workload.client,
        FaultInjector(workload, arguments.seed),
    )
    for host in cluster.members:
        cluster.start_process(host)
        workload.spawn_loop(partial(workload.poll_status, host), STATUS_INTERVAL_S)
    await injector.wait_for_optimistic_mode()
    client.record_event("load_start")
    if not arguments.idle:
        workload.start_clients(arguments.batch_size)
        await asyncio.sleep(3)
    sdk_load = SdkLoad(workload)
    sdk_load.directory.mkdir()
    shutil.copy(cluster.genesis_path, sdk_load.directory)
    if arguments.application_factor:
        sdk_load.application_factor = arguments.application_factor
        await sdk_load.start_applications(injector, arguments.seed)
    if arguments.idle:
        schedule = IdleFaults(
            injector, arguments.kinds.split(","), arguments.time_factor
        ).run_rounds(arguments.overlapping_s)
    elif arguments.overlapping_s:
        sdk_load.start_processes()
        await asyncio.sleep(1.5)
        faults = OverlappingFaults(injector, arguments.kinds.split(","), arguments.time_factor)
        schedule = faults.run_rounds(arguments.overlapping_s)
        if arguments.large_mb_s:
            workload.spawn_loop(
                partial(workload.write_large_payloads, 1 << 19),
                0.5 / arguments.large_mb_s / arguments.interval_factor,
            )
    else:
        schedule = inject_faults(injector, arguments.faults)
    await asyncio.wait([workload.spawn_task(schedule)])
    client.record_event("load_end")
    workload.is_running = False
    await sdk_load.stop_processes()
    await injector.wait_until("drain", lambda: not workload.tasks, RECOVERY_TIMEOUT_S)
    await asyncio.gather(*map(workload.poll_status, cluster.members))
    count = max(
        workload.entry_count,
        *(injector.get_status(host).get("entry_count", 0) for host in cluster.members),
    )
    reads = [
        workload.spawn_task(workload.read_whole_ledger(host, count))
        for host in [workload.choose_host()]
    ]
    await asyncio.wait(reads, timeout=RECOVERY_TIMEOUT_S)
    for task in workload.tasks:
        task.cancel()
    await asyncio.gather(
        *(asyncio.to_thread(host.stop_process, signal.SIGTERM) for host in cluster.hosts)
    )
    for host in cluster.hosts:
        fields = {
            "host": host.name,
            "is_member": host in cluster.members + cluster.replicas,
            "certified_count": count,
        }
        for line in (cluster.directory / f"{host.name}.log").read_text().splitlines():
            if (
                "stopped voting" in line
                and host not in cluster.exhausted_hosts
                and line not in cluster.shutdown_lines
            ) or "panicked" in line:
                client.record_event("internal_failure", host=host.name, line=line)
        client.record_event("stored_blocks", blocks=read_stored_blocks(host), **fields)


def record_history(arguments: argparse.Namespace, run_load: LoadFunction) -> list[BaseException]:
    """Return the errors of the test's own tasks."""
    directory: Path = arguments.directory.resolve()
    directory.mkdir(parents=True)
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    enter_router_namespace()
    cluster = Cluster(arguments.binary.resolve(), directory, arguments.delay_ms)
    cluster.genesis_options = (
        ["--lane-quota-bytes", arguments.lane_quota_bytes] if arguments.lane_quota_bytes else []
    )
    if "disk_full" in arguments.kinds or "power_loss" in arguments.kinds:  # Do not combine the two.
        cluster.enable_volumes("tmpfs" if "disk_full" in arguments.kinds else "ext4")
    if arguments.router_delay_ms:
        cluster.start_delay_router(arguments.router_delay_ms)
    keys = ClientKeys(random.Random(arguments.seed))
    try:
        genesis = cluster.found_consortium(
            keys.assign_to_members(arguments.validators), keys.auditor.public_key
        )
        with (directory / "history.jsonl").open("wb") as history_file:
            client = Client(formats.compute_ledger_id(genesis), history_file)
            client.record_event("genesis", genesis=genesis)
            workload = Workload(cluster, client, keys, arguments.seed)
            workload.interval_factor = arguments.interval_factor
            formats.CLIENT_MEMBERS.update(
                {key: it["name"] for it in genesis["members"] for key in it["clients"]}
            )
            asyncio.run(run_load(workload, arguments))
        return workload.errors
    finally:
        cluster.stop_all_processes()
        if not arguments.keep_data:
            shutil.rmtree(directory / "data", ignore_errors=True)


def parse_faults(text: str) -> list[str]:
    edit_names = [
        f"edit:{t}:{m}:{s}" for t in edits.TARGETS for m in edits.METHODS for s in edits.SCENARIOS
    ]
    if unknown := set(text.split(",")) - {*NAMED_FAULTS, *edit_names}:
        raise argparse.ArgumentTypeError(f"unknown faults {sorted(unknown)}")
    return text.split(",")


def print_report(report: Report) -> None:
    for check, count in sorted(report.counts.items()):
        messages = report.violations.get(check, [])
        print(f"{'FAIL' if messages else 'pass'} {check}: {len(messages)} violations in {count}")
        for message in messages[:5]:
            print(f"       {message}")
    for name, (value, context) in sorted(report.maxima.items()):
        print(f"max  {name}: {value} {context}")


def run_check(run_load: LoadFunction, check_history: CheckFunction) -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "directory", type=Path, help="a new directory for the history, logs and data"
    )
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--validators", type=int, default=4)
    parser.add_argument(
        "--faults",
        type=parse_faults,
        help=f"of {', '.join(NAMED_FAULTS)}, edit:TARGET:METHOD:SCENARIO",
    )
    parser.add_argument(
        "--batch-size", type=int, default=12, help="the largest batch of each of six writers"
    )
    parser.add_argument(
        "--delay-ms", type=float, default=0, help="emulated one-way delay, with jitter and loss"
    )
    parser.add_argument(
        "--overlapping-s", type=float, help="run overlapping faults and the SDK loads for this long"
    )
    parser.add_argument(
        "--kinds",
        default="process,network,disk,governance",
        help="groups or names in overlapping.py",
    )
    parser.add_argument(
        "--application-factor",
        type=float,
        default=0,
        help="run application_load.py, with its intervals times this",
    )
    parser.add_argument(
        "--large-mb-s", type=float, default=0, help="the rate of additional 256 KiB payloads"
    )
    parser.add_argument(
        "--interval-factor", type=float, default=1, help="multiplies the HTTP clients' intervals"
    )
    parser.add_argument(
        "--time-factor", type=float, default=1, help="multiplies the overlapping faults' durations"
    )
    parser.add_argument("--lane-quota-bytes", type=int, help="an option of `kiravale genesis`")
    parser.add_argument(
        "--idle", action="store_true", help="with --overlapping-s, send only occasional requests"
    )
    parser.add_argument(
        "--router-delay-ms",
        type=int,
        help="the longest one-way delay between hosts, for any binary",
    )
    parser.add_argument(
        "--keep-data", action="store_true", help="keep the validators' data directories"
    )
    parser.add_argument(
        "--recheck", action="store_true", help="only check the history in an existing directory"
    )
    arguments = parser.parse_args()
    arguments.faults = arguments.faults or random.Random(arguments.seed).sample(
        list(FAULTS), RANDOM_FAULT_COUNT
    )
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    errors = [] if arguments.recheck else record_history(arguments, run_load)
    for error in errors[:3]:
        traceback.print_exception(error)
    gc.disable()
    report = check_history(
        event for path in arguments.directory.glob("*history.jsonl") for event in read_events(path)
    )
    (arguments.directory / "report.json").write_text(
        json.dumps(vars(report), indent=1, sort_keys=True)
    )
    print_report(report)
    return 2 if errors else 1 if report.violations else 0


def main(run_load: LoadFunction = run_workload, check_history: CheckFunction = check_events) -> int:
    try:
        return run_check(run_load, check_history)
    except Exception:
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(main())
