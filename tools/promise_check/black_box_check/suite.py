"""Run the self-test and every fault once, in about five minutes.

Exit status: 0 pass, 1 violation, 2 error.
"""

import argparse
import json
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from black_box_check.check import print_report
from black_box_check.history import Report
from black_box_check.self_test import REQUIRED_FAULTS

JOB_COUNT = 4
SCENARIOS = [
    (4, REQUIRED_FAULTS),
    (7, "kill,rollback,partition_minority,kill_all,remove_validator"),
    (4, "duplicate_key,add_validator,empty_disk,partition_one_way"),
    (4, "edit:tree:write:switch"),
    (4, "edit:segment:mmap:switch"),
    (4, "edit:client_table:write:restart"),
    (7, "suspend,pause,partition_partial,rollback_kill_all"),
    (4, "edit:segment:write:switch,edit:checkpoint:stopped:switch"),
    (4, "edit:request_index:mmap:read"),
    (4, "slow_voter,backlog"),
]


def run_scenario(arguments: argparse.Namespace, index: int) -> int:
    (validator_count, faults), directory = (
        SCENARIOS[index],
        arguments.directory / f"scenario-{index}",
    )
    command: list[str | Path] = [
        sys.executable,
        "-m",
        "black_box_check.check",
        arguments.binary,
        directory,
    ]
    command += [
        f"--faults={faults}",
        f"--seed={arguments.seed + index}",
        f"--validators={validator_count}",
    ]
    command += [] if "edit:" in faults else ["--application-factor=1"]
    with directory.with_suffix(".txt").open("w") as output:
        exit_status = subprocess.call(command, stdout=output, stderr=output)
        if faults == REQUIRED_FAULTS and exit_status == 0:
            command = [sys.executable, "-m", "black_box_check.self_test", directory]
            exit_status = 2 if subprocess.call(command, stdout=output, stderr=output) else 0
    print(
        f"{directory.name}: exit status {exit_status}, {validator_count} validators, {faults}",
        flush=True,
    )
    return exit_status


def merge_reports(directory: Path) -> Report:
    merged = Report()
    for path in sorted(directory.glob("**/report.json")):
        report, name = json.loads(path.read_text()), path.parent.name
        merged.counts.update(report["counts"])
        merged.statistics.update(report["statistics"])
        for check, messages in report["violations"].items():
            merged.violations[check] += [f"{name}: {message}" for message in messages]
        for maximum, (value, context) in report["maxima"].items():
            merged.record_maximum(maximum, value, f"{name} {context}")
    return merged


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument(
        "directory", type=Path, help="a new directory; it needs 7 GB during the run"
    )
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    if arguments.directory.exists():
        parser.error(f"directory {arguments.directory} exists")
    arguments.directory.mkdir(parents=True)
    with ThreadPoolExecutor(JOB_COUNT) as executor:
        exit_statuses = list(executor.map(partial(run_scenario, arguments), range(len(SCENARIOS))))
    print_report(merge_reports(arguments.directory))
    return 1 if 1 in exit_statuses else 2 if any(exit_statuses) else 0


if __name__ == "__main__":
    sys.exit(main())
