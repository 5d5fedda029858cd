"""Checks a history from `kiravale bench --history DIR` against docs/guarantees.md.

Every signature, hash and proof is verified; nothing is sampled. The exit status is 0 if all
promises hold, 1 on a violation, and 2 if the history is incomplete or malformed.
"""

import argparse
import gc
import os
import sys
from pathlib import Path

from .check import check_history
from .findings import Findings, Promise
from .history import History, HistoryError


def run_command(argument_list: list[str]) -> int:
    parser = argparse.ArgumentParser(prog="tools/promise_check/run", description=__doc__)
    parser.add_argument("directory", type=Path, metavar="DIR", help="the history directory")
    parser.add_argument(
        "--jobs",
        type=int,
        default=len(os.sched_getaffinity(0)),
        help="the number of worker processes (default: one per core)",
    )
    arguments = parser.parse_args(argument_list)
    try:
        findings = check_history(History(arguments.directory, arguments.jobs))
    except (HistoryError, OSError, ValueError, KeyError, TypeError) as error:
        cause = f"{type(error).__name__}: {error}"
        print(f"cannot check {arguments.directory}: {cause}", file=sys.stderr)
        return 2
    _print_findings(findings)
    return 1 if findings.violation_counts else 0


def _print_findings(findings: Findings) -> None:
    for name, value in sorted(findings.statistics.items()):
        print(f"{value:>10}  {name}")
    for promise in Promise:
        violation_count = findings.violation_counts[promise]
        print(f"{promise}: {f'{violation_count} violations' if violation_count else 'holds'}")
        for example in findings.examples.get(promise, []):
            print(f"    {example}")
    violation_count = findings.violation_counts.total()
    print(f"FAIL: {violation_count} violations" if violation_count else "PASS")


if __name__ == "__main__":
    # Millions of acyclic tuples: collection only costs time, and copies pages in the workers.
    gc.disable()
    sys.exit(run_command(sys.argv[1:]))
