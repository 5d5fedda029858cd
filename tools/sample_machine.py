"""Record a machine's counters and its validator's metrics once per second, for time_breakdown.py."""

import argparse
import gzip
import json
import time
from collections import Counter
from contextlib import suppress
from http.client import HTTPException
from pathlib import Path
from urllib.request import urlopen

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def read_metrics(url: str) -> dict[str, float]:
    with urlopen(url, timeout=0.8) as response:
        lines = response.read().decode().splitlines()
    rows = (line.rsplit(" ", 1) for line in lines if line.startswith("kiravale_"))
    return {
        name.removeprefix("kiravale_"): float(value)
        for name, value in rows
        if "member=" not in name and "_bucket{" not in name
    }


def read_machine_counters() -> dict[str, float]:
    """Return the seconds in each processor state, and the seconds in which a task awaited I/O."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {
        f"cpu:{state}": int(count) / 100 for state, count in zip(CPU_STATES, ticks)
    }
    for row in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        counters[f"disk_busy:{row[2]}"] = int(row[12]) / 1000
    return counters


def read_thread_times(process_id: int) -> dict[str, float]:
    """Return the seconds that the threads of each name have run, and have awaited a processor."""
    nanoseconds: Counter[str] = Counter()
    for directory in Path(f"/proc/{process_id}/task").iterdir():
        with suppress(FileNotFoundError, ProcessLookupError):
            name = (directory / "comm").read_text().strip()
            running, runnable, _ = (directory / "schedstat").read_text().split()
            nanoseconds.update(
                {f"running:{name}": int(running), f"runnable:{name}": int(runnable)}
            )
    return {name: count / 1e9 for name, count in nanoseconds.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_path", type=Path, help="a .jsonl.gz file")
    parser.add_argument(
        "--start-time", type=int, required=True, help="that of `bench drive`"
    )
    parser.add_argument("--duration-s", type=int, required=True)
    parser.add_argument(
        "--process-id-file",
        type=Path,
        help="holds the validator's current process id; omit it on a load machine",
    )
    parser.add_argument("--metrics-url", default="http://127.0.0.1:7300/metrics")
    arguments = parser.parse_args()
    with gzip.open(arguments.output_path, "wt", compresslevel=1) as output:
        for second in range(arguments.duration_s + 1):
            time.sleep(max(0, arguments.start_time + second - time.time()))
            sample = {"second": second, "time": time.time()} | read_machine_counters()
            try:
                if arguments.process_id_file:
                    process_id = int(arguments.process_id_file.read_text())
                    counters = read_thread_times(process_id)
                    sample |= counters | read_metrics(arguments.metrics_url)
                    sample["process_id"] = process_id
            except (OSError, ValueError, HTTPException) as error:
                print(f"second {second} has only the machine's counters: {error}")
            print(json.dumps(sample), file=output, flush=True)


if __name__ == "__main__":
    main()
