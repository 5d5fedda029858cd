"""A consortium that the examples in docs/governance.md found, its load and its ledger check."""

import json
import os
import random
import signal
import socket
import subprocess
import threading
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import Any

from system_tests.examples import read_examples
from system_tests.support import TIMEOUT_S, Devnet, wait_until

ROWS_PER_FILE = 300


def find_port_prefix() -> int:
    """Returns a number p for which the 20 loopback ports from 10 * p are free."""
    # Parallel workers draw from disjoint sets, because the ports are not reserved.
    worker = int(os.getenv("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    prefixes = range(1000, 1198, 2)[worker :: int(os.getenv("PYTEST_XDIST_WORKER_COUNT", "1"))]
    while True:
        prefix = random.choice(prefixes)
        with suppress(OSError), ExitStack() as stack:
            for port in range(10 * prefix, 10 * prefix + 20):
                stack.enter_context(socket.create_server(("127.0.0.1", port)))
            return prefix


class Consortium(Devnet):
    """The working directory of the examples, and the validators that they leave running."""

    def __init__(self, working_directory: Path) -> None:
        super().__init__(working_directory)
        self.environment["KIRAVALE_GENESIS"] = "bank-1/genesis.json"
        self.environment["KIRAVALE_KEY"] = "bank-1/payments.key"
        self.port_prefix = find_port_prefix()
        self.process_groups: list[int] = []

    def run_example(self, script: str) -> None:
        """Runs a script, with free ports in place of those in the documentation."""
        script = script.replace(":710", f":{self.port_prefix}")
        script = script.replace(":720", f":{self.port_prefix + 1}")
        output_path = self.working_directory / "example.log"
        with output_path.open("w") as output:
            process = subprocess.Popen(
                ["bash", "-euxo", "pipefail", "-c", script],
                cwd=self.working_directory,
                env=self.environment,
                stdout=output,
                stderr=output,
                start_new_session=True,
            )
        self.process_groups.append(process.pid)
        assert process.wait(TIMEOUT_S) == 0, output_path.read_text()

    def run_section(self, page: str, heading: str) -> None:
        for script in read_examples(page, heading):
            self.run_example(script)

    def get_governance_key(self, member: int) -> str:
        return f"bank-{member}/governance.key"

    def get_data_directory(self, validator: int) -> Path:
        return self.working_directory / f"bank-{validator + 1}/data"

    def find_validator_process(self, bank: int) -> int:
        groups = ",".join(map(str, self.process_groups))
        pattern = f"^kiravale run --data-directory bank-{bank}/data$"
        return int(self.run_command("pgrep", "-g", groups, "-f", pattern))

    def start_validator(self, bank: int) -> None:
        self.run_example(f"kiravale run --data-directory bank-{bank}/data 2>> bank-{bank}/log &")

    def stop_validator(self, bank: int) -> None:
        os.kill(self.find_validator_process(bank), signal.SIGKILL)
        self.run_command("flock", f"bank-{bank}/data/lock", "true")

    def stop_all_validators(self) -> None:
        for group in self.process_groups:
            with suppress(ProcessLookupError):
                os.killpg(group, signal.SIGKILL)

    def wait_for_mode(self, mode: str, banks: list[int]) -> list[Any]:
        """Waits until exactly `banks` vote in `mode`, in any if it is "", and returns reports."""

        def get_reports() -> list[Any] | None:
            reports = json.loads(self.run_script("kiravale status --json || true"))
            voting = [it for it in reports if it.get("status", {}).get("phase") == "voting"]
            is_reached = [it["member"] for it in voting] == [f"Bank {bank}" for bank in banks]
            is_reached &= all(mode in str(it["status"]["mode"]) for it in voting)
            return voting if is_reached else None

        return wait_until(get_reports)

    def read_request_ids(self, validator: int, entry_count: int) -> list[str]:
        """Returns the ids of the first `entry_count` entries that `validator` serves."""
        self.run_script(f"kiravale token --validator {validator} --curl-config > reader.curlrc")
        request_ids: list[str] = []
        while remaining_count := entry_count - len(request_ids):
            query = f"start_position={len(request_ids)}&max_count={remaining_count}"
            options = ["-sS", "--fail", "--retry", "9", "-K", "reader.curlrc"]
            page = self.run_command("curl", *options, f"https://validator/v1/entries?{query}")
            entries = json.loads(page)["entries"]
            request_ids += [entry["request"]["envelope"]["request_id"] for entry in entries]
        return request_ids

    def check_ledgers(self, banks: list[int], positions: dict[str, int]) -> None:
        """Checks that `banks` return to optimistic mode with one ledger, which holds each request
        of `positions` at its certified position and at no other."""
        reports = self.wait_for_mode("optimistic", banks)
        assert [report["status"]["convictions"] for report in reports] == [[]] * len(banks)
        entry_count = max(report["status"]["entry_count"] for report in reports)
        first, *others = (self.read_request_ids(it["validator"], entry_count) for it in reports)
        assert all(other == first for other in others)
        recorded = [(key, position) for position, key in enumerate(first) if key in positions]
        assert sorted(recorded) == sorted(positions.items())


class Load:
    """Submits one file after another, with a key that knows only the genesis file at first."""

    def __init__(self, consortium: Consortium, bank: int) -> None:
        self.consortium = consortium
        self.bank = bank
        self.positions: dict[str, int] = {}
        self.error: Exception | None = None
        self.is_stopped = threading.Event()
        self.thread = threading.Thread(target=self.submit_files)

    def __enter__(self) -> "Load":
        self.thread.start()
        return self

    def __exit__(self, *_: object) -> None:
        self.is_stopped.set()
        self.thread.join()
        if self.error:
            raise self.error

    def submit_files(self) -> None:
        try:
            while not self.is_stopped.is_set():
                self.submit_file()
        except Exception as error:
            self.error = error

    def submit_file(self) -> None:
        directory = self.consortium.working_directory / f"bank-{self.bank}"
        numbers = range(len(self.positions), len(self.positions) + ROWS_PER_FILE)
        rows = "".join(f"payment_release,LC-{number % 50},{number}\n" for number in numbers)
        (directory / "load.csv").write_text("kind,trade_id,payload\n" + rows)
        (directory / "results.jsonl").unlink(missing_ok=True)
        self.consortium.run_script(
            f"cd {directory} && kiravale submit --genesis genesis.json --key payments.key"
            " --import-id $(date +%s%N)-$$"
            f" --file load.csv --results-output results.jsonl --timeout-s {TIMEOUT_S // 2}"
        )
        for line in (directory / "results.jsonl").read_text().splitlines():
            result = json.loads(line)
            self.positions[result["request_id"]] = result["position"]
