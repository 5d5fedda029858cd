"""Validators on real volumes, on old processors and within the limits of their host."""

import os
import re
import resource
import shutil
import subprocess
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet, wait_until

STARTED_PATTERN = "serving metrics"
NOBODY_GROUP_ID = 65534
VOLUME_COMMANDS = {
    "mount": 'mkdir -p "$1"; mount -t tmpfs -o mode=755 volume "$1"',
    "link": 'ln -s "$(mktemp -d "$PWD/volume-XXXX")" "$1"; chmod 755 "$1"',
}


@pytest.fixture
def devnet(new_devnet: Devnet) -> Devnet:
    return new_devnet


@pytest.mark.parametrize("layout", VOLUME_COMMANDS)
def test_init_backup_and_restore_work_on_new_volumes(devnet: Devnet, layout: str) -> None:
    # The mounts exist only in the namespace of the script.
    prefix = ["unshare", "--map-root-user", "--mount"] if layout == "mount" else []
    old_path = devnet.stop_devnet_validator(3)
    script = f"""
        add_volume() {{ {VOLUME_COMMANDS[layout]}; mkdir -m 700 "$1/lost+found"; }}
        mkdir {layout}; cd {layout}
        for name in fresh fresh/vote-log backup data data/{{ledger,vote-log,trade-index}}; do
            add_volume $name
        done
        add_volume data/ledger/segments
        install -m 440 {old_path}/validator.key key
        kiravale init --data-directory fresh --key key
        kiravale backup --data-directory {old_path} --output backup
        kiravale restore --backup backup --data-directory data --key key
        [ "$(stat -Lc %a fresh backup data | uniq)" = 750 ]

        timeout {TIMEOUT_S} kiravale run --data-directory data &
        until kiravale status --validator 3 | grep voting; do kill -0 $!; sleep 0.1; done
        kill $!; wait $!
        kiravale restore --backup backup --data-directory data
        [ -z "$(find data/vote-log/ -maxdepth 1 -type f)" ]
        ls -d data/{{ledger,ledger/segments,vote-log}}/lost+found
        kiravale audit verify data
        kiravale restore --backup backup --data-directory {old_path}
    """
    assert "The earlier state" in devnet.run_command(*prefix, "bash", "-eux", "-c", script)
    with devnet.start_command(STARTED_PATTERN, "run", f"--data-directory={old_path}"):
        devnet.wait_until_voting(3)


def test_a_snapshot_of_a_running_validator_restores(devnet: Devnet) -> None:
    devnet.wait_until_voting(3)
    with devnet.pause_validators(3):
        shutil.copytree(devnet.get_data_directory(3), devnet.working_directory / "snapshot")
    path = devnet.stop_devnet_validator(3)
    restore = ["restore", f"--data-directory={path}", "--key=snapshot/validator.key"]
    assert "ledger to replace" in devnet.run_failing_command(*restore, f"--backup={path}")
    devnet.run_failing_command(*restore, "--backup=snapshot", expected_code=6)
    restore.append("--accept-prefix")
    for options in [
        ["--backup=snapshot/ledger"],
        ["--backup=snapshot/ledger", "--genesis=snapshot/genesis.json"],
    ]:
        assert re.search("Restored [1-9]", devnet.run_command("kiravale", *restore, *options))
        shutil.rmtree(path)
    assert "--genesis" in devnet.run_failing_command(*restore, "--backup=snapshot/ledger")
    devnet.run_command("kiravale", *restore, "--backup=snapshot")
    with devnet.start_command("Rejoining", "run", f"--data-directory={path}"):
        devnet.wait_until_voting(3)


@pytest.mark.skipif(os.uname().machine != "x86_64", reason="it emulates an x86-64 processor")
def test_a_validator_votes_on_a_processor_without_extensions(devnet: Devnet) -> None:
    prefix = ("qemu-x86_64", "-cpu", "qemu64")
    arguments = ["run", f"--data-directory={devnet.stop_devnet_validator(3)}"]
    with devnet.start_command(STARTED_PATTERN, *arguments, prefix=prefix):
        devnet.wait_until_voting(3)
        with devnet.pause_validators(2):
            rows = "echo kind,trade_id,payload; seq -f payment_release,LC-1,%01000g 100"
            command = f"{EXECUTABLE} submit --file - --import-id rows"
            devnet.run_script(f"({rows}) | {' '.join(prefix)} {command}")


def test_clients_cannot_use_up_the_file_descriptors(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3)
    prefix = ("prlimit", "--nofile=256")
    with ExitStack() as stack:
        arguments = ["run", "--data-directory", str(path)]
        stack.enter_context(devnet.start_command(STARTED_PATTERN, *arguments, prefix=prefix))
        devnet.wait_until_voting(3)
        for _ in range(400):
            stack.enter_context(devnet.connect_to_api(3))
        devnet.submit_record("LC-1", "x")
        assert len(os.listdir(f"/proc/{devnet.find_process_id(3)}/fd")) < 240


@pytest.mark.parametrize("is_idle", [False, True], ids=["loaded", "idle"])
def test_a_lack_of_file_descriptors_is_named_and_survived(devnet: Devnet, is_idle: bool) -> None:
    """In an idle validator only the background checks open files."""
    process_id, log_path = devnet.find_process_id(3), devnet.path / "logs/validator-3.log"
    limits = resource.prlimit(process_id, resource.RLIMIT_NOFILE)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, (3, limits[1]))

    def submit_until_a_file_is_opened() -> bool:
        rows = "echo kind,trade_id,payload; seq -f payment_release,$$,%0250000g 40"
        if not is_idle:
            devnet.run_script(f"({rows}) | kiravale submit --file - --import-id $$ --validator 0")
        return "stopped voting" in log_path.read_text()

    wait_until(submit_until_a_file_is_opened)
    resource.prlimit(process_id, resource.RLIMIT_NOFILE, limits)
    devnet.wait_until_voting(3)
    assert "stopped voting because no file descriptor is left" in log_path.read_text()
    assert not re.findall(".*(?:disk failure|damaged).*", log_path.read_text())


def test_a_command_that_reads_a_key_cannot_dump_core(tmp_path: Path) -> None:
    """The kernel gives the /proc files of a process that is not dumpable to root."""
    os.mkfifo(tmp_path / "key", 0o600)
    group = NOBODY_GROUP_ID if os.geteuid() == 0 else None
    command = [str(EXECUTABLE), "keygen", "--show", str(tmp_path / "key")]
    with subprocess.Popen(command, group=group) as process, (tmp_path / "key").open("w"):
        assert Path(f"/proc/{process.pid}/status").stat().st_gid == 0


def test_status_names_versions_a_suspension_and_a_lost_quorum(devnet: Devnet) -> None:
    def read_status() -> str:
        return devnet.run_script("kiravale status --timeout-s 1 || true")

    version = devnet.run_command("kiravale", "--version").split()[1]
    wait_until(lambda: read_status().count(f" {version}\n") == 4)
    devnet.pass_proposal("propose suspend-validator member-2", [0, 1, 3])
    wait_until(lambda: "suspended: validator 2 (reported by 4 of 4)" in read_status())
    with devnet.pause_validators(2, 3):
        wait_until(lambda: "no quorum: nothing commits until 3 of the 4" in read_status())
    wait_until(lambda: "no quorum" not in read_status())
