"""The activation of a second binary, which has the next validator protocol, under load."""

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

import pytest

from system_tests.support import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from system_tests.test_set_changes import reserve_address

# .ci/run builds it.
NEXT_EXECUTABLE = REPOSITORY / "target/next-protocol/debug/kiravale"
MEMBERS, QUORUM, FAULTY = list(range(7)), list(range(5)), [5, 6]


class Cluster(Devnet):
    def __init__(self, working_directory: Path, stack: ExitStack) -> None:
        super().__init__(working_directory)
        self.stack = stack
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.protocol = int(self.run_command(str(NEXT_EXECUTABLE), "upgrade", "protocol"))
        with self.start_command("Press Ctrl-C", "devnet", f"--validators={len(MEMBERS)}"):
            self.submit_record("LC-1", "x")
        self.start_validators(MEMBERS)

    def start_validators(self, members: Iterable[int]) -> None:
        """Always starts the old binary, as an unchanged service unit does."""
        for member in members:
            command = [str(EXECUTABLE), "run", self.get_directory_option(member)]
            with (self.working_directory / f"member-{member}.log").open("a") as log:
                process = self.stack.enter_context(subprocess.Popen(command, stderr=log))
            self.stack.callback(process.kill)
            self.processes[member] = process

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
            self.run_command("kiravale", "upgrade", "stage", str(binary), option)

    def approve_protocol(self) -> None:
        self.pass_proposal(f"propose activate-protocol {self.protocol}", QUORUM)

    def get_protocol_state(self) -> Any:
        return self.run_json_command("governance", "list")["protocol"]

    def wait_for_staged_count(self, count: int) -> None:
        wait_until(lambda: len(self.get_protocol_state()["staged"]) == count)

    def is_upgraded(self, member: int) -> bool:
        command = Path(f"/proc/{self.processes[member].pid}/cmdline").read_text()
        return command.startswith(str(NEXT_EXECUTABLE.resolve()))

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


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    with ExitStack() as stack:
        yield Cluster(tmp_path, stack)


def test_activation_waits_for_every_validator_and_survives_restarts(cluster: Cluster) -> None:
    address, key_path = reserve_address(cluster.stack), f"{cluster.path}/keys/auditor-0.key"
    public_key = cluster.run_json_command("keygen", key_path, "--show")["public_key"]
    option = "--data-directory=replica"
    cluster.run_command("kiravale", "init", option, f"--replica={address}", f"--key={key_path}")
    cluster.stack.enter_context(cluster.start_command("serving metrics", "run", option))
    cluster.run_command("kiravale", "upgrade", "stage", str(NEXT_EXECUTABLE), option)
    with cluster.run_checked_load():
        cluster.approve_protocol()
        cluster.stage_binary(MEMBERS[:-1])
        cluster.wait_for_staged_count(len(MEMBERS) - 1)
        name = cluster.run_json_command("status")[-1]["member"]
        assert f"waits for: {name}\n" in cluster.run_command("kiravale", "status")
        findings = cluster.run_script(f"kiravale doctor {cluster.get_directory_option(6)} || true")
        assert "run `kiravale upgrade stage` on this machine" in findings
        assert not any(map(cluster.is_upgraded, MEMBERS))
        cluster.stage_binary(MEMBERS[-1:])
        cluster.wait_for_upgrade(MEMBERS)
        cluster.processes[0].terminate()
        assert cluster.processes[0].wait(TIMEOUT_S) == 0
        cluster.start_validators([0])
        cluster.wait_for_upgrade([0])
    cluster.run_command("kiravale", "backup", cluster.get_directory_option(1), "--output=backup")
    cluster.run_command(str(NEXT_EXECUTABLE), "audit", "verify", "backup")
    position = cluster.submit_record("LC-after", "x")["entry"]["position"]
    read = f"kiravale get --position {position} --replica {address} --replica-key {public_key}"
    wait_until(lambda: "LC-after" in cluster.run_script(f"{read} || true"))


@pytest.mark.parametrize("is_staging_false", [False, True])
def test_f_validators_miss_the_seal(cluster: Cluster, is_staging_false: bool) -> None:
    with cluster.run_checked_load():
        cluster.stage_binary(MEMBERS)
        cluster.wait_for_staged_count(len(MEMBERS))
        cluster.cut_power(FAULTY)
        for member in FAULTY * is_staging_false:
            (cluster.get_data_directory(member) / "staged-binary").unlink()
        cluster.approve_protocol()
        cluster.wait_for_upgrade(QUORUM)
        cluster.start_validators(FAULTY)
        if is_staging_false:
            advice = "run `kiravale upgrade stage`"
            wait_until(lambda: all(cluster.has_logged(member, advice) for member in FAULTY))
            cluster.stage_binary(FAULTY)
        cluster.wait_for_upgrade(FAULTY)


@pytest.mark.parametrize("last_step", ["ledger/validator-sets.json", "active-binary"])
def test_all_validators_lose_power_at_each_step(cluster: Cluster, last_step: str) -> None:
    def restart_all() -> None:
        cluster.cut_power(MEMBERS)
        cluster.start_validators(MEMBERS)

    paths = [cluster.get_data_directory(member) / last_step for member in MEMBERS]
    with cluster.run_checked_load():
        cluster.approve_protocol()
        restart_all()
        cluster.stage_binary(MEMBERS[:-1])
        restart_all()
        cluster.wait_for_staged_count(len(MEMBERS) - 1)
        assert not any(path.exists() for path in paths)
        cluster.stage_binary(MEMBERS[-1:])
        wait_until(lambda: any(path.exists() for path in paths))
        restart_all()
        cluster.wait_for_upgrade(MEMBERS)
        restart_all()
        cluster.wait_for_upgrade(MEMBERS)


def test_an_unusable_binary_is_refused_or_withdrawn(cluster: Cluster) -> None:
    option, inside_path = cluster.get_directory_option(0), cluster.get_data_directory(0) / "next"
    shutil.copy(NEXT_EXECUTABLE, inside_path)
    hung_path, foreign_path = (cluster.working_directory / name for name in ["hung", "foreign"])
    for script_path in [hung_path, foreign_path]:
        script_path.write_text("#!/bin/sh\nexec sleep 1000\n")
        script_path.chmod(0o755)
    if os.geteuid() == 0:
        os.chown(foreign_path, 12345, -1)
    else:
        foreign_path.chmod(0o777)
    for path, message in [
        (hung_path, "did not end within"),
        (foreign_path, "run `ch"),
        (EXECUTABLE, "needs only a restart"),
        ("/bin/true", "no working kiravale binary"),
        ("missing", "cannot find"),
        (inside_path, "inside the data directory"),
    ]:
        assert message in cluster.run_failing_command("upgrade", "stage", str(path), option)
    copy_path = inside_path.rename(cluster.working_directory / "next")
    cluster.stage_binary([0, 1], copy_path)
    cluster.wait_for_staged_count(2)
    cluster.run_command("kiravale", "upgrade", "withdraw", option)
    cluster.wait_for_staged_count(1)
    copy_path.unlink()
    cluster.wait_for_staged_count(0)
