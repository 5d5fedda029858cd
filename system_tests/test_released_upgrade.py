"""The upgrade from the real binary of release 0.5.0, and that release's clients.

`KIRAVALE_RELEASED_EXECUTABLE` names a `kiravale` of commit a57658c5, and `KIRAVALE_RELEASED_PYTHON`
an interpreter with that commit's SDK. A test is skipped if its variable is not set.
"""

import json
import os
import subprocess
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import pytest

from system_tests.gateway import Gateway
from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_directory_outages import read_files
from system_tests.test_set_changes import reserve_address
from system_tests.upgrade_cluster import FAULTY, MEMBERS, NEXT_EXECUTABLE, QUORUM, Cluster

RELEASED_PYTHON = os.getenv("KIRAVALE_RELEASED_PYTHON")
SDK_PROGRAM = Path(__file__).with_name("released_sdk_program.py")
SUBMIT = "kiravale submit --kind shipment_handoff --trade-id BL-1 --payload x"
REJECTED_ID = "eb6305c9-1f7f-49de-aed0-16487c27b42d"
ABSENT_MEMBER = MEMBERS[-1]


@pytest.fixture
def released_executable(tmp_path: Path) -> Path:
    """Returns a link with the name `kiravale`, in a directory of its own."""
    target = os.getenv("KIRAVALE_RELEASED_EXECUTABLE")
    if not target:
        pytest.skip("KIRAVALE_RELEASED_EXECUTABLE is not set")
    path = tmp_path / "released/kiravale"
    path.parent.mkdir()
    path.symlink_to(Path(target).resolve())
    assert subprocess.check_output([path, "--version"], text=True).split()[:2] == [
        "kiravale",
        "0.5.0",
    ]
    return path


@pytest.fixture
def cluster(tmp_path: Path, released_executable: Path) -> Iterator[Cluster]:
    """Its `kiravale` command stays that of release 0.5.0."""
    with ExitStack() as stack:
        yield Cluster(tmp_path, stack, released_executable)


class Replica:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster, self.address = cluster, reserve_address(cluster.stack)
        key_path = f"{cluster.path}/keys/auditor-0.key"
        self.public_key = cluster.run_json_command("keygen", key_path, "--show")["public_key"]
        self.option = f"--data-directory={cluster.working_directory}/replica"
        options = [self.option, f"--replica={self.address}", f"--key={key_path}"]
        cluster.run_command("kiravale", "init", *options)
        self.start_process()

    def start_process(self) -> None:
        self.process = self.cluster.start_node("replica", self.option)

    def stop_process(self) -> None:
        self.process.terminate()
        assert self.process.wait(TIMEOUT_S) == 0

    def stage_binary(self, path: Path) -> None:
        installed_path = str(self.cluster.installed_executable)
        self.cluster.run_command(installed_path, "upgrade", "stage", str(path), self.option)

    def wait_for_new_record(self) -> None:
        """`get` would fall back to a validator, so this reads the replica's own files."""
        position = self.cluster.submit_record("LC-replica", "x")["entry"]["position"]
        read = f"{NEXT_EXECUTABLE} get --position {position} --from replica --accept-prefix"
        wait_until(lambda: "LC-replica" in self.cluster.run_script(f"{read} || true"))
        options = f"--replica {self.address} --replica-key {self.public_key}"
        assert "LC-replica" in self.cluster.run_script(
            f"kiravale get --position {position} {options}"
        )


def export_entries(devnet: Devnet) -> list[Any]:
    output = devnet.run_script(
        "rm -f all.jsonl; kiravale export --format=jsonl --output=all.jsonl >&2; cat all.jsonl"
    )
    return [json.loads(line) for line in output.splitlines()]


def record_linked_updates(devnet: Devnet, name: str) -> None:
    rows = "".join(f"shipment_handoff,BL-1,x,{name},{version}\n" for version in range(3))
    header = "kind,trade_id,payload,stream,expected_version\n"
    (devnet.working_directory / "updates.csv").write_text(header + rows)
    devnet.run_command("kiravale", "submit", "--file=updates.csv", f"--import-id={name}")


def submit_update(devnet: Devnet, options: str, member: int = 0, expected_code: int = 0) -> str:
    arguments = *f"{SUBMIT} {options}".split(), f"--key={devnet.path}/keys/client-{member}.key"
    return devnet.run_command(*arguments, expected_code=expected_code)


def record_protocol_5_history(cluster: Cluster) -> None:
    """One reassignment is completed, and one is pending."""
    for capacity_mb, option in [(900, ""), (500, "--member member-1"), (900, "--member member-2")]:
        quota = f"--capacity-mb {capacity_mb} --refill-mb-per-day 50 {option}"
        cluster.pass_proposal(f"propose set-quota {quota}", QUORUM)
    for name in ["completed", "pending"]:
        record_linked_updates(cluster, name)
    for name in ["completed", "pending"]:
        stream_id = cluster.run_json_command("stream", name)["stream_id"]
        cluster.pass_proposal(f"propose reassign-stream {stream_id} --writers member-2", QUORUM)
    submit_update(cluster, "--stream completed --writers member-2", member=2)
    submit_update(cluster, "--stream new --certificate-output earlier.json")
    cluster.run_command("kiravale", "stream", "pending", "--proof-output=earlier-proof.json")
    cluster.run_command("kiravale", "export", "--output=earlier.archive")


def read_earlier_outcomes(cluster: Cluster) -> list[Any]:
    streams = [cluster.run_json_command("stream", name) for name in ["completed", "pending", "new"]]
    retry_options = f"--stream pending --request-id {REJECTED_ID} --json"
    return [
        [(it["version"], it["writers"]) for it in streams],
        json.loads(submit_update(cluster, retry_options, expected_code=5))["entry"],
        cluster.run_json_command("governance", "list")["quotas"],
        cluster.run_json_command("verify", "earlier.json"),
    ]


def verify_earlier_files(cluster: Cluster) -> None:
    """This build verifies what release 0.5.0 has certified, and serves the same entry."""
    current = Devnet(cluster.working_directory)
    entry = current.run_json_command("verify", "earlier.json")["entry"]
    assert entry == cluster.run_json_command("verify", "earlier.json")["entry"]
    assert entry == current.run_json_command("get", f"--position={entry['position']}")["entry"]
    assert current.run_json_command("verify", "earlier-proof.json")["version"] == 3
    current.run_command("kiravale", "audit", "verify", "earlier.archive")


def check_released_gateway(devnet: Devnet, name: str) -> None:
    """Its responses need not match this build's OpenAPI file, which `call_route` would check."""
    body = {"kind": "payment_release", "trade_id": name, "payload": "x"}
    with (
        Gateway(devnet) as gateway,
        gateway.open_call("/v1/records", body, "POST", idempotency_key=name) as response,
    ):
        assert response.status == 200, response.read()
        position = json.load(response)["position"]
    assert export_entries(devnet)[position]["trade_id"] == name


def check_released_command(devnet: Devnet, name: str) -> None:
    record_linked_updates(devnet, name)
    submit_update(devnet, f"--stream {name} --expected-version 0", expected_code=5)
    submit_update(devnet, f"--stream {name} --expected-version 3 --certificate-output {name}.json")
    entry = devnet.run_json_command("verify", f"{name}.json")["entry"]
    status = devnet.run_json_command("stream", name, f"--proof-output={name}-proof.json")
    assert (
        status["version"] == devnet.run_json_command("verify", f"{name}-proof.json")["version"] == 4
    )
    position, request_id = entry["position"], entry["request"]["envelope"]["request_id"]
    assert export_entries(devnet)[position]["request_id"] == request_id
    devnet.run_script(
        f"kiravale export --output {name}.archive; kiravale audit verify {name}.archive"
    )
    with devnet.start_command(request_id, "subscribe", f"--start-position={position}"):
        pass
    check_released_gateway(devnet, name)


def check_released_sdk(devnet: Devnet, name: str) -> None:
    assert RELEASED_PYTHON
    devnet.run_command(RELEASED_PYTHON, str(SDK_PROGRAM), name)
    genesis_option = f"--genesis={devnet.path}/genesis.json"
    devnet.run_command(RELEASED_PYTHON, "-m", "kiravale", "verify", f"{name}.json", genesis_option)


def test_release_0_5_0_activates_this_one_and_then_the_next(cluster: Cluster) -> None:
    replica, staged_path = Replica(cluster), cluster.working_directory / "kiravale-next"
    record_protocol_5_history(cluster)
    outcomes, earlier_entries = read_earlier_outcomes(cluster), export_entries(cluster)

    def stage_everywhere(executable: Path) -> None:
        staged_path.symlink_to(executable)
        cluster.stage_binary(MEMBERS, staged_path)
        replica.stage_binary(staged_path)
        cluster.wait_for_staged_count(len(MEMBERS))

    with cluster.run_checked_load():
        cluster.select_next_executable(EXECUTABLE)
        stage_everywhere(EXECUTABLE)
        replica.stop_process()
        cluster.cut_power([ABSENT_MEMBER])
        cluster.approve_protocol()
        cluster.wait_for_upgrade(MEMBERS[:-1])
        # Afterwards no source has stored the seal's certificate as that of a commit.
        cluster.run_command(
            "kiravale", "backup", cluster.get_directory_option(0), "--output=backup"
        )
        for member in MEMBERS[:-1]:
            cluster.restore_lost_disk(member, staged_path)
        cluster.start_validators([ABSENT_MEMBER])
        replica.start_process()
        cluster.wait_for_upgrade([ABSENT_MEMBER])
        replica.wait_for_new_record()
        assert read_earlier_outcomes(cluster) == outcomes
        verify_earlier_files(cluster)
        check_released_command(cluster, "protocol-6")

        # Step 4, and then the second upgrade with the same path.
        cluster.installed_executable = EXECUTABLE
        staged_path.unlink()
        assert "no binary is staged" in cluster.read_findings(ABSENT_MEMBER)
        stage_everywhere(NEXT_EXECUTABLE)
        for member in [0, ABSENT_MEMBER]:
            cluster.stop_validator(member)
            cluster.start_validators([member])
            cluster.wait_for_upgrade([member])
        cluster.select_next_executable(NEXT_EXECUTABLE)
        cluster.approve_protocol()
        cluster.wait_for_upgrade(MEMBERS)
        replica.wait_for_new_record()

    assert export_entries(cluster)[: len(earlier_entries)] == earlier_entries
    assert read_earlier_outcomes(cluster) == outcomes
    submit_update(cluster, "--stream pending --writers member-2", member=2)
    check_released_command(cluster, "protocol-7")


def test_protocol_6_commits_with_f_validators_down_from_its_activation(cluster: Cluster) -> None:
    """Their outage starts with the approval, so the seal and the new set's BFT mode lack them."""
    with cluster.run_checked_load():
        cluster.select_next_executable(EXECUTABLE)
        cluster.stage_binary(MEMBERS, EXECUTABLE)
        cluster.wait_for_staged_count(len(MEMBERS))
        cluster.cut_power(FAULTY)
        cluster.approve_protocol()
        cluster.wait_for_upgrade(QUORUM)
        cluster.cut_power(QUORUM)
        cluster.start_validators(QUORUM)
        cluster.wait_for_upgrade(QUORUM)
        cluster.start_validators(FAULTY)
        cluster.wait_for_upgrade(FAULTY)


def test_a_restore_of_protocol_6_activates_the_staged_binary(cluster: Cluster) -> None:
    cluster.select_next_executable(EXECUTABLE)
    cluster.stage_binary(MEMBERS, EXECUTABLE)
    cluster.wait_for_staged_count(len(MEMBERS))
    cluster.stop_validator(ABSENT_MEMBER)
    cluster.approve_protocol()
    cluster.wait_for_upgrade(MEMBERS[:-1])
    cluster.submit_record("LC-2", "x")
    cluster.run_command("kiravale", "backup", cluster.get_directory_option(0), "--output=backup")
    option = cluster.get_directory_option(ABSENT_MEMBER)
    cluster.run_command(str(EXECUTABLE), "restore", "--backup=backup", option)
    cluster.start_validators([ABSENT_MEMBER])
    cluster.wait_for_upgrade([ABSENT_MEMBER])


@pytest.mark.skipif(not RELEASED_PYTHON, reason="KIRAVALE_RELEASED_PYTHON is not set")
def test_released_sdk_works_before_and_after_the_activation(cluster: Cluster) -> None:
    check_released_sdk(cluster, "protocol-5")
    cluster.select_next_executable(EXECUTABLE)
    cluster.stage_binary(MEMBERS, EXECUTABLE)
    cluster.approve_protocol()
    cluster.wait_for_upgrade(MEMBERS)
    check_released_sdk(cluster, "protocol-6")


def test_released_command_works_on_a_new_ledger(released_executable: Path, devnet: Devnet) -> None:
    check_released_command(Devnet(devnet.working_directory, released_executable), "command")


@pytest.mark.skipif(not RELEASED_PYTHON, reason="KIRAVALE_RELEASED_PYTHON is not set")
def test_released_sdk_works_on_a_new_ledger(devnet: Devnet) -> None:
    check_released_sdk(devnet, "sdk")


def test_the_released_binary_refuses_to_write_a_ledger_of_protocol_6(
    released_executable: Path, new_devnet: Devnet
) -> None:
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    expected_files = read_files(path)
    for name in ["replace-storage-secret", "run"]:
        command = [str(released_executable), name, f"--data-directory={path}"]
        result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT_S)
        assert result.returncode != 0 and "has blocks of protocol 6" in result.stderr, result
        assert read_files(path) == expected_files
