"""Import files whose rows update 8 streams each, under overlapping faults: `stream_imports.py`,
with the options of `check.py`.

That is enough for index checkpoints and merges. No row has a rival, so none may be rejected, and a
rerun must find each at its position.
"""

import argparse
import asyncio
import json
import signal
import sys
import time
from collections.abc import Iterable
from functools import partial

from black_box_check import check, formats
from black_box_check.cluster import read_stored_blocks
from black_box_check.faults import STATUS_INTERVAL_S, FaultInjector
from black_box_check.formats import Json
from black_box_check.history import Report
from black_box_check.overlapping import OverlappingFaults
from black_box_check.sdk_load import SdkLoad
from black_box_check.workload import Workload

ROW_COUNT = 20_000


async def run_workload(workload: Workload, arguments: argparse.Namespace) -> None:
    cluster, injector, load = (
        workload.cluster,
        FaultInjector(workload, arguments.seed),
        SdkLoad(workload),
    )
    for host in cluster.members:
        cluster.start_process(host)
        workload.spawn_loop(partial(workload.poll_status, host), STATUS_INTERVAL_S)
    await injector.wait_for_optimistic_mode()
    workload.spawn_loop(workload.start_probe, 0.2)
    load.directory.mkdir()
    load.environment["KIRAVALE_GENESIS"] = str(cluster.genesis_path)
    (key := workload.keys.sdk[8]).write_key_file(load.directory / "8.key")
    member = formats.CLIENT_MEMBERS[key.public_key]
    results: dict[str, list[int | None]] = {}
    failures: list[str] = []

    async def import_file(group: int, version: int) -> None:
        def list_updates(row: int) -> list[Json]:
            return [
                {"name": f"@{member}/{group}-{row}-{index}", "expected_version": version}
                for index in range(8)
            ]

        name = f"{group}-{version}"
        rows = (
            {
                "kind": "payment_release",
                "trade_id": f"T-{group}-{row}",
                "payload": "p",
                "streams": list_updates(row),
            }
            for row in range(ROW_COUNT)
        )
        (load.directory / "rows.jsonl").write_text("".join(json.dumps(row) + "\n" for row in rows))
        (path := load.directory / "results.jsonl").unlink(missing_ok=True)
        status, output, errors = await load.run_command(
            "submit",
            "--json",
            "--file",
            "rows.jsonl",
            "--import-id",
            name,
            "--results-output",
            path,
            "--timeout-s",
            90,
        )
        print(
            time.strftime("%H:%M:%S"),
            "import",
            name,
            status,
            " ".join(output.split()),
            errors[-300:],
            flush=True,
        )
        outcomes = map(json.loads, path.read_text().splitlines()) if path.exists() else []
        positions = [it.get("position") for it in sorted(outcomes, key=lambda it: it["line"])]
        if (
            status
            or len(set(positions)) != ROW_COUNT
            or results.setdefault(name, positions) != positions
        ):
            failures.append(f"import {name}: {status} {errors}")
        for row in workload.random.sample(range(ROW_COUNT), 2) if not status else ():
            for host in cluster.members:
                call = await workload.client.send_call(
                    host, key, "timeline", {"trade_id": f"T-{group}-{row}"}
                )
                expected = [
                    results[it][row] for it in (f"{group}-0", f"{group}-1") if it in results
                ]
                if (
                    call["status"] == 200
                    and [it["entry"]["position"] for it in call["body"]["entries"]] != expected
                ):
                    failures.append(
                        f"timeline T-{group}-{row} of {host.name} differs from {expected}"
                    )

    schedule = workload.spawn_task(
        OverlappingFaults(injector, arguments.kinds.split(","), arguments.time_factor).run_rounds(
            arguments.overlapping_s
        )
    )
    group = 0
    while not schedule.done():
        await import_file(group, 0)
        if group > 1:
            await import_file(group - 2, group % 2)
        group += 1
    await import_file(0, 0)
    await import_file(group - 1, 1)
    await injector.wait_for_optimistic_mode()
    workload.is_running = False
    await asyncio.sleep(1)
    await asyncio.gather(
        *(asyncio.to_thread(host.stop_process, signal.SIGTERM) for host in cluster.hosts)
    )
    ledgers = sorted((read_stored_blocks(host) for host in cluster.members), key=len)
    failures.extend("the ledgers differ" for it in ledgers if it != ledgers[-1][: len(it)])
    for host in cluster.hosts:
        lines = (cluster.directory / f"{host.name}.log").read_text().splitlines()
        failures.extend(
            f"{host.name}: {line}"
            for line in lines
            if any(it in line for it in ("stopped voting", "panicked", "damaged"))
        )
    workload.client.record_event("stream_imports", failures=failures)


def check_events(events: Iterable[Json]) -> Report:
    report, results = Report(), []
    for event in events:
        if event["type"] == "stream_imports":
            results.append(event["failures"])
        if event["type"] == "wait":
            report.require_condition(event["check"], event["is_done"], str(event))
        report.require_condition(
            "no_crash", event["type"] != "exit", str(event) if event["type"] == "exit" else ""
        )
    report.require_condition("stream_imports", results == [[]], str(results)[:2000])
    return report


if __name__ == "__main__":
    sys.exit(check.main(run_workload, check_events))
