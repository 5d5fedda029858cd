"""Validators that are started as a service unit starts them, for the tests of upgrades."""

import json
import os
import shutil
import subprocess
import threading
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, contextmanager
from pathlib import Path
from typing import Any

from system_tests.support import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until

# .ci/run builds it.
NEXT_EXECUTABLE = REPOSITORY / "target/next-protocol/debug/kiravale"
MEMBERS, QUORUM, FAULTY = list(range(7)), list(range(5)), [5, 6]


class Cluster(Devnet):
    def __init__(
        self, working_directory: Path, stack: ExitStack, executable: Path = EXECUTABLE
    ) -> None:
        super().__init__(working_directory, executable)
        self.installed_executable = executable
        self.stack = stack
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.select_next_executable(NEXT_EXECUTABLE)
        with self.start_command("Press Ctrl-C", "devnet", f"--validators={len(MEMBERS)}"):
            self.submit_record("LC-1", "x")
        self.start_validators(MEMBERS)

    def select_next_executable(self, executable: Path) -> None:
        """Selects the binary whose protocol the other methods approve and wait for."""
        self.next_executable = executable.resolve()
        self.protocol = int(self.run_command(str(executable), "upgrade", "protocol"))

    def start_validators(self, members: Iterable[int]) -> None:
        for member in members:
            option = self.get_directory_option(member)
            self.processes[member] = self.start_node(f"member-{member}", option)

    def start_node(self, log_name: str, directory_option: str) -> subprocess.Popen[bytes]:
        """Starts the installed binary, as a service unit does."""
        command = [str(self.installed_executable), "run", directory_option]
        with (self.working_directory / f"{log_name}.log").open("a") as log:
            process = self.stack.enter_context(subprocess.Popen(command, stderr=log))
        self.stack.callback(process.kill)
        return process

    def stop_validator(self, member: int) -> None:
        self.processes[member].terminate()
        assert self.processes[member].wait(TIMEOUT_S) == 0

    def restore_lost_disk(self, member: int, staged_path: Path) -> None:
        """Restores `backup` with the new binary, stages that, and starts the installed one."""
        self.stop_validator(member)
        path = self.get_data_directory(member)
        old_path = path.rename(self.working_directory / f"lost-{member}")
        options = [self.get_directory_option(member), f"--key={old_path}/validator.key"]
        self.run_command(str(staged_path), "restore", "--backup=backup", *options)
        shutil.copy(old_path / "config.toml", path)
        self.stage_binary([member], staged_path)
        self.start_validators([member])
        self.wait_for_upgrade([member])

    def read_findings(self, member: int) -> str:
        option = self.get_directory_option(member)
        return self.run_script(f"{self.installed_executable} doctor {option} || true")

    def cut_power(self, members: list[int]) -> None:
        """Kills `members`, and drops the bytes that they have not synced."""
        for member in members:
            self.processes[member].kill()
        for member in members:
            self.processes[member].wait()
            for marker in self.get_data_directory(member).rglob("*.synced"):
                path, length = marker.with_suffix(""), int.from_bytes(marker.read_bytes(), "little")
                if path.exists() and path.stat().st_size > length:
                    os.truncate(path, length)

    def get_directory_option(self, member: int) -> str:
        return f"--data-directory={self.get_data_directory(member)}"

    def stage_binary(self, members: list[int], binary: Path = NEXT_EXECUTABLE) -> None:
        for member in members:
            option = self.get_directory_option(member)
            self.run_command(
                str(self.installed_executable), "upgrade", "stage", str(binary), option
            )

    def approve_protocol(self) -> None:
        self.pass_proposal(f"propose activate-protocol {self.protocol}", QUORUM)

    def get_protocol_state(self) -> Any:
        return self.run_json_command("governance", "list")["protocol"]

    def wait_for_staged_count(self, count: int) -> None:
        wait_until(lambda: len(self.get_protocol_state()["staged"]) == count)

    def is_upgraded(self, member: int) -> bool:
        assert self.processes[member].poll() is None, f"validator {member} has ended"
        command = Path(f"/proc/{self.processes[member].pid}/cmdline").read_text()
        return command.startswith(str(self.next_executable))

    def wait_for_upgrade(self, members: list[int]) -> None:
        wait_until(lambda: all(map(self.is_upgraded, members)))
        for member in members:
            self.wait_until_voting(member)
        assert self.get_protocol_state()["active"] == self.protocol

    def has_logged(self, member: int, text: str) -> bool:
        return text in (self.working_directory / f"member-{member}.log").read_text()

    @contextmanager
    def run_checked_load(self) -> Iterator[None]:
        """Afterwards every ledger must hold each certified record once, at its position."""
        is_stopped, positions = threading.Event(), dict[str, int]()
        rows = "".join(f"payment_release,LC-load,{number}\n" for number in range(200))
        (self.working_directory / "load.csv").write_text("kind,trade_id,payload\n" + rows)

        def submit_files() -> None:
            while not is_stopped.is_set():
                output = self.run_script(
                    f"rm -f results.jsonl; kiravale submit --file load.csv --timeout-s {TIMEOUT_S}"
                    f" --import-id {len(positions)} --results-output results.jsonl >&2;"
                    " cat results.jsonl"
                )
                results = map(json.loads, output.splitlines())
                positions.update((it["request_id"], it["position"]) for it in results)

        with ThreadPoolExecutor() as executor:
            load = executor.submit(submit_files)
            try:
                yield
            finally:
                is_stopped.set()
            load.result()
        for member in MEMBERS:
            self.wait_until_voting(member)
        self.run_command("kiravale", "audit", "compare")
        self.run_command("kiravale", "export", "--format=jsonl", "--output=export.jsonl")
        entries = map(json.loads, (self.working_directory / "export.jsonl").open())
        recorded = [
            (it["request_id"], it["position"]) for it in entries if it["trade_id"] == "LC-load"
        ]
        assert positions
        assert sorted(recorded) == sorted(positions.items())
        assert all(it["status"]["convictions"] == [] for it in self.run_json_command("status"))
