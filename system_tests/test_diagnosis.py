"""What `doctor`, `status` and the metrics say about unusual directories and validators."""

import json
import os
import re
import shutil

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_monitoring import run_doctor

NOBODY_USER_ID = 65534


@pytest.fixture
def devnet(new_devnet: Devnet) -> Devnet:
    return new_devnet


@pytest.fixture
def mount_shell() -> list[str]:
    """A shell whose mounts end with it."""
    return ["unshare", "--map-root-user", "--mount", "bash", "-euc"]


def test_doctor_finds_a_deleted_vote_log_and_an_exposed_next_key(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3)
    assert "vote log is missing" not in run_doctor(devnet, 3)["configuration"]["message"]
    devnet.run_script(f"find {path}/vote-log/ -type f -delete")
    assert "vote log is missing" in run_doctor(devnet, 3)["configuration"]["message"]
    devnet.run_script(f"cd {path}; kiravale keygen next-validator.key; chmod 644 next-*.key")
    finding = run_doctor(devnet, 3)["configuration"]
    assert finding["severity"] == "error" and "next-validator.key" in finding["message"]


def test_doctor_checks_every_volume(devnet: Devnet, mount_shell: list[str]) -> None:
    path = devnet.stop_devnet_validator(3)
    script = f"""
        mount -t tmpfs -o size=3m volume {path}/ledger
        kiravale doctor --json --data-directory {path} || true
    """
    findings = {it["check"]: it for it in json.loads(devnet.run_command(*mount_shell, script))}
    for check in ["disk space", "disk latency"]:
        assert findings[check]["severity"] == "error"
        assert f"{path}/ledger" in findings[check]["message"]


def test_doctor_follows_a_missed_set_change(devnet: Devnet) -> None:
    devnet.stop_devnet_validator(3)
    key_path = devnet.get_data_directory(1) / "next-validator.key"
    keys = devnet.run_json_command("keygen", str(key_path))
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-1 {options}", [0, 1, 2])
    wait_until(lambda: not key_path.exists())
    for validator in range(3):
        devnet.wait_until_voting(validator)
    assert run_doctor(devnet, 3)["peers"]["message"].startswith("3 of 3 peers are reachable")


def test_init_resumes_after_a_full_disk(devnet: Devnet, mount_shell: list[str]) -> None:
    key_path = devnet.get_data_directory(3) / "validator.key"
    script = f"""
        mkdir volume
        for size_kib in 4 8 12 16 20; do
            mount -t tmpfs -o size=${{size_kib}}k volume volume
            kiravale init --data-directory volume --key {key_path} && exit 1
            mount -o remount,size=1g volume
            kiravale init --data-directory volume --key {key_path}
        done
    """
    assert devnet.run_command(*mount_shell, script).count("Initialized") == 5


def test_restore_refuses_the_directory_of_another_user(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3)
    devnet.run_script(f"kiravale backup --data-directory {path} --output backup")
    devnet.run_script(f"chown -R {NOBODY_USER_ID} {path}")
    message = devnet.run_failing_command("restore", f"--data-directory={path}", "--backup=backup")
    assert f"sudo -u '#{NOBODY_USER_ID}'" in message
    assert devnet.run_script(f"find {path} -user root") == ""
    devnet.run_script(f"mkdir empty; chown {NOBODY_USER_ID} empty")
    options = ["--data-directory=empty", "--backup=backup", f"--key={path}/validator.key"]
    assert f"sudo -u '#{NOBODY_USER_ID}'" in devnet.run_failing_command("restore", *options)


def test_a_follower_has_no_metrics_about_peers(devnet: Devnet) -> None:
    devnet.run_script("kiravale keygen key; kiravale init --join --data-directory new --key key")
    pattern = r"serving metrics address=(\S+)\n"
    with devnet.start_command(pattern, "run", "--data-directory=new") as match:
        command = ["curl", "-sS", "--noproxy", "*", f"{match[1]}/metrics"]
        wait_until(lambda: "kiravale_recovering 0" in devnet.run_command(*command))
        assert not re.search("peer_alive|quorum_size", devnet.run_command(*command))


def test_status_reports_no_lost_quorum_for_one_isolated_validator(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3) / "genesis.json"
    edit = '.members[].validator.peer_address |= sub("127.0.0.1"; "127.0.0.2")'
    devnet.run_script(f"jq '{edit}' {path} > isolated.json")
    shutil.copy(devnet.working_directory / "isolated.json", path)
    with devnet.run_validator(3):
        wait_until(lambda: "starting" in devnet.run_command("kiravale", "status"))
        wait_until(lambda: "no quorum" not in devnet.run_command("kiravale", "status"))


def test_a_full_index_volume_fails_a_restore_before_any_move(
    devnet: Devnet, mount_shell: list[str]
) -> None:
    devnet.wait_until_voting(3)
    path = devnet.stop_devnet_validator(3)
    script = f"""
        kiravale backup --data-directory {path} --output backup
        mount -t tmpfs -o nr_inodes=1 volume {path}/ledger/index
        ! kiravale restore --data-directory {path} --backup backup
    """
    devnet.run_command(*mount_shell, script)
    assert os.listdir(path / "vote-log")


def test_doctor_finds_that_another_directory_answers_for_a_locked_copy(devnet: Devnet) -> None:
    path = devnet.stop_devnet_validator(3)
    devnet.run_script(f"cp -a {path} copy")
    with devnet.run_validator(3):
        wait_until(lambda: run_doctor(devnet, 3)["validator"]["severity"] == "ok")
        script = "flock copy/lock flock copy kiravale doctor --data-directory copy || [ $? = 1 ]"
        assert "answers from another data directory" in devnet.run_script(script)


def test_doctor_finds_that_a_copy_with_the_same_inode_number_answers(
    devnet: Devnet, mount_shell: list[str]
) -> None:
    """As in a block-level copy, the two directories differ only in their device."""
    path = devnet.stop_devnet_validator(3)
    script = f"""
        for name in original copy; do
            mkdir $name; mount -t tmpfs -o mode=700 volume $name; cp -a {path}/. $name
        done
        [ $(stat -c %i original) = $(stat -c %i copy) ]
        kiravale run --data-directory original >validator.log 2>&1 &
        trap "kill $!; wait" EXIT
        until kiravale status --validator 3 2>&1 | grep -q voting; do sleep 0.1; done
        kiravale doctor --data-directory original >original.txt || true
        flock copy/lock flock copy kiravale doctor --data-directory copy >copy.txt || true
    """
    devnet.run_command(*mount_shell, script)
    for name in ("original", "copy"):
        output = (devnet.working_directory / f"{name}.txt").read_text()
        assert ("answers from another data directory" in output) == (name == "copy"), output
