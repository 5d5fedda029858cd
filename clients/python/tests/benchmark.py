"""Times `submit --file`, `export` and the Python SDK on a devnet, with small and large inputs."""

import argparse
import csv
import json
import os
import random
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path

from devnet import Devnet, configure_uplinks, wait_until
from kiravale import EntryKind, Record

#: The number of records and the median payload size. Sizes are log-normal around it.
INPUTS = {"one": (1, 500), "small": (1_000, 500), "large": (400_000, 400), "wide": (10_000, 16_000)}
MAX_PYTHON_RECORD_COUNT = 50_000


def generate_records(record_count: int, median_bytes: int) -> list[Record]:
    """Half of the records belong to 20 busy trades. Payloads are text with quotes and line ends."""
    words = [random.randbytes(random.randint(1, 6)).hex() for _ in range(100_000)]
    text = "".join(word + random.choice([" "] * 6 + ["\r\n:", ',"']) for word in words).encode()
    records = []
    for _ in range(record_count):
        length = min(int(median_bytes * random.lognormvariate(0, 0.8)), 256 << 10)
        offset, trade_count = random.randrange(len(text) - length), random.choice([20, 10**6])
        kind, trade_id = EntryKind(random.randint(1, 3)), f"LC-{random.randrange(trade_count)}"
        records.append(Record(kind, trade_id, text[offset : offset + length]))
    return records


def write_records(path: Path, records: list[Record]) -> None:
    names = ["kind", "trade_id", "payload"]
    rows = [(it.kind.name.lower(), it.trade_id, it.payload.decode()) for it in records]
    with path.open("w", newline="") as file:
        if path.suffix == ".csv":
            csv.writer(file).writerows([names, *rows])
        else:
            file.writelines(json.dumps(dict(zip(names, row, strict=True))) + "\n" for row in rows)


def report_time(
    name: str, record_count: int, run: Callable[[], object], path: Path | None = None
) -> None:
    """The CPU time includes the finished child processes, and not the validators."""
    started_at, initial_cpu_s = time.perf_counter(), sum(os.times()[:4])
    run()
    time_s, cpu_s = time.perf_counter() - started_at, sum(os.times()[:4]) - initial_cpu_s
    byte_rate = f"{path.stat().st_size / time_s / 1e6:6.0f} MB/s" if path else ""
    print(
        f"{name:28} {time_s:7.3f} s {cpu_s:6.2f} CPU s",
        f"{record_count / time_s:8.0f} records/s {byte_rate}",
        flush=True,
    )


def time_input(devnet: Devnet, name: str, record_count: int, median_bytes: int) -> None:
    with devnet.open_client() as client:
        head = client.get_latest_head()
        start = head.header.entry_count if head else 0
        for suffix in ["jsonl", "csv"]:
            path = devnet.directory / f"input.{suffix}"
            write_records(path, generate_records(record_count, median_bytes))
            import_option = f"--import-id={name}-{suffix}"
            command = partial(devnet.run_command, "submit", "--file", path, import_option)
            report_time(f"{name}: submit {suffix}", record_count, command, path)
        report_time(f"{name}: submit again", record_count, command, path)
        for suffix in ["jsonl", "csv", "archive"]:
            path = devnet.directory / f"{name}.{suffix}"
            command = partial(
                devnet.run_command, "export", "--start-position", start, "--output", path
            )
            report_time(f"{name}: export {suffix}", 2 * record_count, command, path)
            if suffix == "archive":
                command = partial(devnet.run_command, "audit", "verify", path)
                report_time(f"{name}: verify archive", 2 * record_count, command, path)
            path.unlink()
        records = generate_records(min(record_count, MAX_PYTHON_RECORD_COUNT), median_bytes)
        report_time(f"{name}: Python", len(records), partial(client.submit_many, records))


def wait_for_optimistic_mode(devnet: Devnet) -> None:
    """A ledger starts in BFT mode."""
    with devnet.open_client() as client:
        client.submit_many(generate_records(*INPUTS["one"]))
        wait_until(lambda: hasattr(client.get_status().mode, "optimistic"))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--validators", type=int, default=31)
    parser.add_argument("--inputs", nargs="+", choices=INPUTS, default=list(INPUTS))
    parser.add_argument("--uplink-mbit-s", type=int, help="paces the lanes (default: no pacing)")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        if arguments.uplink_mbit_s:
            configure_uplinks(Path(directory), arguments.validators, arguments.uplink_mbit_s)
        with Devnet(Path(directory), arguments.validators) as devnet:
            wait_for_optimistic_mode(devnet)
            for name in arguments.inputs:
                time_input(devnet, name, *INPUTS[name])


if __name__ == "__main__":
    main()
