"""Every kind of set change, in a seeded order, with f failed validators and one that misses it.

KIRAVALE_SEEDS lists other seeds. KIRAVALE_MAX_COMMIT_GAP_S also limits the time until commits
resume, which needs idle processors.
"""

import json
import os
import random
import shutil
import signal
import subprocess
import time
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_set_changes import get_set_number, reserve_address

# One addition and one removal keep f at 2.
VALIDATOR_COUNT, FAULT_LIMIT = 8, 2
SEEDS = [int(seed) for seed in os.getenv("KIRAVALE_SEEDS", "1").split()]
MAX_COMMIT_GAP_S = float(os.getenv("KIRAVALE_MAX_COMMIT_GAP_S", TIMEOUT_S))
FAULTS = ["kill", "pause", "partition", "disk_loss"]


class Scenario(Devnet):
    """Validators are named by their member's number, which a removal does not change."""

    def __init__(self, working_directory: Path, stack: ExitStack, seed: int) -> None:
        super().__init__(working_directory)
        self.stack, self.generator = stack, random.Random(seed)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.members = list(range(VALIDATOR_COUNT))
        self.set_number = 0
        self.entries: list[Any] = []
        with self.start_command("Press Ctrl-C", "devnet", f"--validators={VALIDATOR_COUNT}"):
            self.submit_record("LC-1", "x")
        for member in self.members:
            self.start_validator(member)
        address, key_path = reserve_address(stack), f"{self.path}/keys/auditor-0.key"
        public_key = self.run_json_command("keygen", key_path, "--show")["public_key"]
        self.replica_options = f"--replica {address} --replica-key {public_key}"
        option = "--data-directory=replica"
        self.run_command("kiravale", "init", option, f"--replica={address}", f"--key={key_path}")
        stack.enter_context(self.start_command("serving metrics", "run", option))

    def start_validator(self, member: int) -> None:
        arguments = [str(EXECUTABLE), "run", f"--data-directory={self.get_data_directory(member)}"]
        with (self.working_directory / f"member-{member}.log").open("a") as log:
            process = self.stack.enter_context(subprocess.Popen(arguments, stderr=log))
        self.stack.callback(process.kill)
        self.processes[member] = process

    def kill_validator(self, member: int) -> None:
        self.processes[member].kill()
        self.processes[member].wait()

    def set_partition(self, member: int, is_partitioned: bool) -> None:
        faults = {"network": {"bandwidth_mbit_s": 0.001}} if is_partitioned else {}
        (self.get_data_directory(member) / "faults.json").write_text(json.dumps(faults))
        self.processes[member].send_signal(signal.SIGUSR1)

    def start_fault(self, member: int, fault: str) -> None:
        if fault == "pause":
            self.processes[member].send_signal(signal.SIGSTOP)
        elif fault == "partition":
            self.set_partition(member, True)
        else:
            self.kill_validator(member)
        if fault == "disk_loss":
            for name in ("ledger", "vote-log", "trade-index"):
                shutil.rmtree(self.get_data_directory(member) / name)

    def end_fault(self, member: int, fault: str) -> None:
        if fault == "pause":
            self.processes[member].send_signal(signal.SIGCONT)
        elif fault == "partition":
            self.set_partition(member, False)
        else:
            self.start_validator(member)

    def prepare_change(self, change: str, member: int) -> str:
        """Returns the arguments of the governance command."""
        addresses = f"--peer-address {reserve_address(self.stack)}"
        addresses += f" --api-address {reserve_address(self.stack)}"
        path = self.get_data_directory(member)
        if change == "move":
            return f"change-addresses --member member-{member} {addresses}"
        if change == "rotation":
            keys = self.run_json_command("keygen", f"{path}/next-validator.key")
            options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
            return f"propose rotate-validator-key member-{member} {options}"
        if change == "removal":
            self.members.remove(member)
            return f"propose remove-validator member-{member}"
        governance_key = self.get_governance_key(member)
        self.run_script(
            f"kiravale keygen new.key; kiravale keygen {governance_key}\n"
            f"kiravale describe member member-{member} --validator-key new.key"
            f" --governance-key {governance_key} {addresses} > new.toml\n"
            f"kiravale init --join --data-directory {path} --key new.key"
        )
        self.members.append(member)
        self.start_validator(member)
        return "propose add-validator new.toml"

    def run_round(self, change: str, faults: list[str]) -> None:
        # The old client belongs to member 0, and finds the ledger through its validator.
        candidates = self.members[1:]
        subject = VALIDATOR_COUNT if change == "addition" else self.generator.choice(candidates)
        if change == "removal":
            candidates.remove(subject)
        absent, *faulty = self.generator.sample(candidates, 1 + FAULT_LIMIT)
        if change in ("move", "rotation") and self.generator.random() < 0.5:
            subject = absent
        approvers = sorted(set(self.members) - {absent}, key=lambda it: (it == subject, it))
        approvers = approvers[: len(self.members) - FAULT_LIMIT]
        print(f"{change} of {subject}, missed by {absent}, with {faults} of {faulty}")

        self.kill_validator(absent)
        self.pass_proposal(self.prepare_change(change, subject), approvers)
        self.set_number += 1
        witnesses = set(self.members) - {absent}
        wait_until(lambda: any(get_set_number(self, it) == self.set_number for it in witnesses))
        for member, fault in zip(faulty, faults, strict=True):
            self.start_fault(member, fault)
        self.start_validator(absent)
        start_time = time.monotonic()
        self.submit_with_old_client()
        commit_gap_s = time.monotonic() - start_time
        print(f"commits resumed after {commit_gap_s:.1f} s")
        assert commit_gap_s <= MAX_COMMIT_GAP_S
        self.wait_for_last_entry(self.replica_options, "replica", 1)

        for member, fault in zip(faulty, faults, strict=True):
            self.end_fault(member, fault)
        self.wait_for_last_entry("", "voting", len(self.members))

    def submit_with_old_client(self) -> None:
        """Submits with no knowledge of any change."""
        options = f"--validator-sets sets-{self.set_number}.json --timeout-s {TIMEOUT_S // 2}"
        record = "--kind payment_release --trade-id LC-2 --payload paid"
        output = self.run_script(f"kiravale submit {options} {record} --json")
        self.entries.append(json.loads(output)["entry"])

    def wait_for_last_entry(self, options: str, phase: str, server_count: int) -> None:
        def count_servers() -> int:
            reports = json.loads(self.run_script(f"kiravale status {options} --json || true"))
            statuses = [report["status"] for report in reports if "status" in report]
            position = self.entries[-1]["position"]
            return sum(it["phase"] == phase and it["entry_count"] > position for it in statuses)

        wait_until(lambda: count_servers() == server_count)


@pytest.mark.parametrize("seed", SEEDS)
def test_commits_resume_whenever_a_quorum_runs(tmp_path: Path, seed: int) -> None:
    with ExitStack() as stack:
        scenario = Scenario(tmp_path, stack, seed)
        changes = scenario.generator.sample(["move", "rotation", "addition", "removal"], 4)
        faults = scenario.generator.sample(FAULTS * FAULT_LIMIT, len(changes) * FAULT_LIMIT)
        for change in changes:
            scenario.run_round(change, [faults.pop() for _ in range(FAULT_LIMIT)])
        for report in scenario.run_json_command("status"):
            assert report["status"]["convictions"] == []
            for entry in scenario.entries:
                options = [f"--validator={report['validator']}", f"--position={entry['position']}"]
                assert scenario.run_json_command("get", *options)["entry"] == entry
