"""The activation of a second binary, which has the next validator protocol, under load."""

import os
import shutil
import signal
import sys
from collections.abc import Iterator
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from system_tests.test_set_changes import reserve_address
from system_tests.upgrade_cluster import FAULTY, MEMBERS, NEXT_EXECUTABLE, QUORUM, Cluster

# It receives a signal before the new binary has installed any handler.
SIGNALING_WRAPPER = """#!{python}
import os, pathlib, sys
if sys.argv[1] == "run":
    os.kill(os.getpid(), int(pathlib.Path(__file__).with_name("signal").read_text()))
os.execv("{binary}", ["{binary}", *sys.argv[1:]])
"""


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


def test_signals_during_the_execution_reach_the_new_binary(cluster: Cluster) -> None:
    wrapper_path, signal_path = (cluster.working_directory / it for it in ["wrapper", "signal"])
    script = SIGNALING_WRAPPER.format(python=sys.executable, binary=NEXT_EXECUTABLE.resolve())
    wrapper_path.write_text(script)
    wrapper_path.chmod(0o755)
    signal_path.write_text(str(signal.SIGHUP.value))
    cluster.stage_binary(MEMBERS, wrapper_path)
    cluster.approve_protocol()
    cluster.wait_for_upgrade(MEMBERS)
    assert all(cluster.has_logged(member, "ignored a signal") for member in MEMBERS)
    cluster.stop_validator(0)
    for stop_signal in [signal.SIGTERM, signal.SIGINT]:
        signal_path.write_text(str(stop_signal.value))
        cluster.start_validators([0])
        assert cluster.processes[0].wait(TIMEOUT_S) == 0


def test_links_follow_the_activated_protocol_and_not_their_path(cluster: Cluster) -> None:
    staged_path = cluster.working_directory / "next"
    staged_path.symlink_to(NEXT_EXECUTABLE)
    cluster.stage_binary(MEMBERS, staged_path)
    cluster.wait_for_staged_count(len(MEMBERS))
    cluster.stop_validator(6)
    cluster.approve_protocol()
    cluster.wait_for_upgrade(MEMBERS[:-1])
    cluster.run_command("kiravale", "backup", cluster.get_directory_option(0), "--output=backup")
    options = ["--data-directory=refused", f"--key={cluster.get_data_directory(0)}/validator.key"]
    cluster.run_script("cp -a backup unmarked; rm unmarked/ledger/format")
    for name, cause in [("backup", "has blocks of protocol"), ("unmarked", "inputs_digest")]:
        for arguments in [
            ["restore", f"--backup={name}", *options],
            ["audit", "verify", name],
            ["get", "--position=0", f"--from={name}"],
        ]:
            assert cause in cluster.run_failing_command(*arguments)
    cluster.restore_lost_disk(0, staged_path)
    cluster.stop_validator(1)
    output = cluster.run_command(
        "kiravale", "replace-storage-secret", cluster.get_directory_option(1)
    )
    assert "Replaced the storage secret" in output

    # Step 4. Validator 6 gets the new package without an activation of its own.
    cluster.installed_executable = NEXT_EXECUTABLE.resolve()
    cluster.start_validators([1, 6])
    cluster.wait_for_upgrade([1, 6])
    links = [cluster.get_data_directory(member) / "staged-binary" for member in MEMBERS]
    wait_until(lambda: not any(link.is_symlink() for link in links))
    staged_path.unlink()
    for member in [0, 1, 6]:
        assert "no binary is staged" in cluster.read_findings(member)

    # The next upgrade uses the same path.
    marker_path = cluster.working_directory / "marker"
    staged_path.write_text(
        f'#!/bin/sh\n[ "$1" = upgrade ] || touch {marker_path}\necho {cluster.protocol + 1}\n'
    )
    staged_path.chmod(0o755)
    option = cluster.get_directory_option(2)
    cluster.run_command(str(NEXT_EXECUTABLE), "upgrade", "stage", str(staged_path), option)
    cluster.stop_validator(2)
    cluster.start_validators([2])
    cluster.wait_for_upgrade([2])
    cluster.stop_validator(3)
    assert "the activated protocol is" in cluster.run_failing_command(
        "run", cluster.get_directory_option(3)
    )
    assert not marker_path.exists()
    cluster.installed_executable = EXECUTABLE
    cluster.stage_binary([3])
    cluster.start_validators([3])
    cluster.wait_for_upgrade([3])


def test_a_link_through_another_users_directory_is_not_executed(
    devnet: Devnet, tmp_path: Path
) -> None:
    """The validator's user can rename a link of root, and control what its target is."""
    program_path, marker_path, volume_path = (
        tmp_path / it for it in ["program", "marker", "volume"]
    )
    program_path.write_text(f"#!/bin/sh\ntouch {marker_path}\n")
    program_path.chmod(0o700)
    volume_path.mkdir()
    os.chown(volume_path, 54321, -1)
    (volume_path / "index").symlink_to(program_path)
    (tmp_path / "alias").symlink_to("volume/index")
    data_path = devnet.get_data_directory(0)
    for target_path in [volume_path / "index", tmp_path / "alias"]:
        (data_path / "staged-binary").symlink_to(target_path)
        findings = devnet.run_script(f"kiravale doctor --data-directory {data_path} || true")
        (data_path / "staged-binary").unlink()
        assert not marker_path.exists()
        assert "belongs to user 54321" in findings
