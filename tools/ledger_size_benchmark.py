"""Measure routine operations on ledgers of several sizes, for docs/capacity.md.

Validator 1 is measured, and only it is on a disk.
"""

import argparse
import json
import os
import re
import statistics
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Any

WORKLOAD_PATH = Path(__file__).parent.parent / "workloads/ledger_size.toml"
PAYLOAD_BYTES = 100
#: By the workload's Zipf law, the trade of rank r has one in this many times r records.
TRADE_HARMONIC_NUMBER = 15.09
REPEAT_COUNT = 5
TIMEOUT_S = 600

Figures = Iterator[tuple[str, float]]


class Benchmark:
    """The directories and the measurements of one ledger."""

    def __init__(self, executable: Path, memory_path: Path, disk_path: Path) -> None:
        self.executable = executable
        self.memory_path, self.disk_path = memory_path, disk_path
        self.record_count = 0

    def find_cluster(self) -> Path:
        return next(self.memory_path.glob("kiravale-bench-*"))

    def find_data_directory(self, validator: int) -> Path:
        parent = self.disk_path if validator == 1 else self.memory_path
        return next(parent.glob(f"kiravale-bench-*/validator-{validator}"))

    def time_command(self, *arguments: str) -> float:
        started_at = time.monotonic()
        command = [str(self.executable), *arguments]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
        return time.monotonic() - started_at

    def time_client_command(self, *arguments: str) -> float:
        cluster = self.find_cluster()
        key, genesis = cluster / "keys/client-0.key", cluster / "genesis.json"
        options = [f"--key={key}", f"--genesis={genesis}", "--validator=1"]
        return self.time_command(*arguments, *options)

    def evict_files(self) -> None:
        """Keep only the smallest index files cached, up to a tenth of all bytes."""
        lengths = {}
        for directory, _, names in os.walk(self.disk_path):
            for path in (Path(directory, name) for name in names):
                with suppress(FileNotFoundError):
                    if "validator-1" in path.parts and "vote-log" not in path.parts:
                        lengths[path] = path.stat().st_size
        free_bytes = sum(lengths.values()) // 10
        for path in sorted(
            lengths, key=lambda it: (it.suffix == ".segment", lengths[it])
        ):
            free_bytes -= lengths[path]
            if free_bytes < 0:
                with suppress(FileNotFoundError), path.open("rb") as file:
                    os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)

    @contextmanager
    def limit_page_cache(self) -> Iterator[None]:
        is_stopped = threading.Event()

        def evict_repeatedly() -> None:
            while not is_stopped.wait(1):
                if any(self.memory_path.glob("*/logs/validator-1.log")):
                    self.evict_files()

        thread = threading.Thread(target=evict_repeatedly)
        thread.start()
        try:
            yield
        finally:
            is_stopped.set()
            thread.join()

    @contextmanager
    def run_validator(self, validator: int) -> Iterator[Path]:
        """Yield the path of its log."""
        log_path = self.memory_path / f"validator-{validator}.log"
        option = f"--data-directory={self.find_data_directory(validator)}"
        command = [str(self.executable), "run", option]
        with (
            log_path.open("w") as log,
            subprocess.Popen(command, stderr=log) as process,
        ):
            try:
                yield log_path
            finally:
                process.terminate()

    def measure_under_load(self, record_count: int) -> Figures:
        workload_path = self.memory_path / "workload.toml"
        report_path = self.memory_path / "report.json"
        line = f"preload_bytes = {record_count * PAYLOAD_BYTES}"
        workload_path.write_text(
            re.sub("preload_bytes.*", line, WORKLOAD_PATH.read_text())
        )
        self.time_command(
            *("bench", str(workload_path), "--random-request-ids", "--keep-data"),
            f"--report={report_path}",
            f"--data-directory={self.memory_path}",
            f"--data-directory=1={self.disk_path}",
        )
        report = json.loads(report_path.read_text())
        self.record_count = record_count + report["certified_count"]
        phases = report["phases"]
        yield "p99 at 40,000 tx/s, ms", phases[0]["p99_ms"]
        events = zip(["restart", "rotation"], report["faults"], phases[1:], strict=True)
        for name, fault, phase in events:
            yield f"p99 around a {name}, ms", phase["p99_ms"]
            yield f"Optimistic mode after a {name}, s", find_return_delay(report, fault)
        yield "Look-up p99, ms", report["auditors"][1]["lookup_p99_ms"]
        yield "Largest RSS, MB", max(it["max_validator_rss_mb"] for it in phases)

    def measure_without_load(self) -> Figures:
        with ExitStack() as stack:
            logs = [stack.enter_context(self.run_validator(it)) for it in (0, 2, 3)]
            for log_path in logs:
                wait_for_text(log_path, "phase=Voting")
            log_path = stack.enter_context(self.run_validator(1))
            yield "Start until it votes, s", wait_for_text(log_path, "phase=Voting")
            wait_for_text(log_path, "mode=Optimistic")
            for count in (100, 10_000):
                rank = round(self.record_count / TRADE_HARMONIC_NUMBER / count)
                trade_ids = (
                    f"LC-{rank + it - REPEAT_COUNT // 2:08}"
                    for it in range(REPEAT_COUNT)
                )
                durations = (
                    self.time_client_command("timeline", it) for it in trade_ids
                )
                yield f"Timeline of {count:,} records, s", statistics.median(durations)
            yield "First backup, s", self.time_backup()
            durations = (
                self.time_backup("--verify-all=false") for _ in range(REPEAT_COUNT)
            )
            yield (
                "Backup of one new record with `--verify-all=false`, s",
                statistics.median(durations),
            )

    def time_backup(self, *options: str) -> float:
        record = ["--kind=payment_release", "--trade-id=backup", "--payload=x"]
        self.time_client_command("submit", *record)
        return self.time_command(
            *("backup", "--max-mb-s=100000", f"--output={self.disk_path / 'backup'}"),
            f"--data-directory={self.find_data_directory(1)}",
            *options,
        )


def find_return_delay(report: dict[str, Any], fault: dict[str, Any]) -> float:
    # A set change skips an epoch, which the report lists at the time of the next one.
    modes = {
        float(it["at_s"] - fault["at_s"]): it["to"] for it in report["mode_switches"]
    }
    delays = (delay for delay, mode in modes.items() if mode == "optimistic")
    return min((delay for delay in delays if delay > 0), default=float("inf"))


def wait_for_text(log_path: Path, text: str) -> float:
    """Return the seconds until the log holds `text`."""
    started_at = time.monotonic()
    while text not in (log := log_path.read_text()):
        if time.monotonic() - started_at > TIMEOUT_S:
            raise TimeoutError(f"{log_path} lacks {text!r} after {TIMEOUT_S} s:\n{log}")
        time.sleep(0.01)
    return time.monotonic() - started_at


def measure_ledger(arguments: argparse.Namespace, record_count: int) -> Figures:
    with ExitStack() as stack:
        parents = (arguments.memory_directory, arguments.disk_directory)
        paths = (stack.enter_context(TemporaryDirectory(dir=it)) for it in parents)
        benchmark = Benchmark(arguments.executable, *map(Path, paths))
        if arguments.limit_page_cache:
            stack.enter_context(benchmark.limit_page_cache())
        yield from benchmark.measure_under_load(record_count)
        yield from benchmark.measure_without_load()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("millions", type=int, nargs="+", help="records of each ledger")
    parser.add_argument("--executable", type=Path, default="target/release/kiravale")
    parser.add_argument("--disk-directory", default="/var/tmp")
    parser.add_argument("--memory-directory", default="/dev/shm")
    parser.add_argument(
        "--limit-page-cache", action="store_true", help=Benchmark.evict_files.__doc__
    )
    arguments = parser.parse_args()
    rows = {"Million records": [str(it) for it in arguments.millions]}
    rows["---"] = ["---"] * len(arguments.millions)
    for millions in arguments.millions:
        for name, value in measure_ledger(arguments, millions * 1_000_000):
            text = f"{value:.0f}" if value >= 100 else f"{value:.3g}"
            print(f"{millions} million: {name}: {text}", file=sys.stderr)
            rows.setdefault(name, []).append(text)
    for name, cells in rows.items():
        print(f"| {name} | {' | '.join(cells)} |")


if __name__ == "__main__":
    main()
