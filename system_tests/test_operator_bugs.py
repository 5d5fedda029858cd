"""Bugs of the operator's commands. strace forces the order of each race."""

import json
import os
import re
import signal
import socket
import subprocess
import time
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import ProxyHandler, build_opener

from system_tests.support import EXECUTABLE, REPOSITORY, TIMEOUT_S, Devnet, wait_until
from system_tests.test_command_bugs import run_script
from system_tests.test_key_rotation import rotate_key
from system_tests.test_monitoring import run_doctor

RENAME_CALLS = "rename,renameat,renameat2"


def build_injection(calls: str, action: str) -> str:
    return f"strace -f -qq -o strace.log -e trace={calls} -e inject={calls}:{action}"


def test_an_interrupted_extension_leaves_an_earlier_backup_usable(tmp_path: Path) -> None:
    shell = Devnet(tmp_path)
    shell.environment["KIRAVALE_GENESIS"] = "cluster/genesis.json"
    fixture = REPOSITORY / "crates/cli/tests/fixtures/0.3.0.tar.gz"
    shell.run_script(f"tar -xpf {fixture} --no-same-owner && kiravale audit verify backup")
    command = "kiravale backup --data-directory cluster/validator-0 --output copy --accept-prefix"
    for rename_number in range(1, 8):
        injection = build_injection(RENAME_CALLS, f"signal=KILL:when={rename_number}")
        run_script(shell, f"rm -rf copy; cp -a backup copy; {injection} {command}")
        result = run_script(shell, "kiravale audit verify copy")
        assert result.returncode == 0, f"rename {rename_number}: {result.stderr}"


def test_a_live_verification_survives_a_set_change(new_devnet: Devnet) -> None:
    devnet, path = new_devnet, new_devnet.get_data_directory(0)
    rotate_key(devnet, 3)
    log_path = devnet.working_directory / "strace.log"
    for name in ["validator-sets.json", "manifest"]:
        log_path.write_text("")
        injection = build_injection("openat", "signal=STOP:when=1").split()
        file_path = path / "ledger" / name
        command = [*injection, "-P", str(file_path), str(EXECUTABLE), "audit", "verify", str(path)]
        with subprocess.Popen(
            command, cwd=devnet.working_directory, env=devnet.environment, stderr=subprocess.PIPE
        ) as process:
            try:
                wait_until(lambda: "stopped by SIGSTOP" in log_path.read_text())
                rotate_key(devnet, 3)
            finally:
                os.kill(int(log_path.read_text().split()[0]), signal.SIGCONT)
            error = process.communicate(timeout=TIMEOUT_S)[1]
        assert process.returncode == 0, error.decode()


def test_a_stop_during_a_start_closes_the_ledger(new_devnet: Devnet) -> None:
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    new_devnet.run_command("kiravale", "audit", "verify", str(path))
    manifest_path = path / "ledger/manifest"
    inode = manifest_path.stat().st_ino
    injection = build_injection(RENAME_CALLS, "delay_exit=5s:when=1").split()
    command = [*injection, str(EXECUTABLE), "run", f"--data-directory={path}"]
    with subprocess.Popen(command, cwd=new_devnet.working_directory) as process:
        try:
            wait_until(lambda: manifest_path.stat().st_ino != inode)
        finally:
            os.kill(int(new_devnet.run_command("pgrep", "-P", str(process.pid))), signal.SIGTERM)
        assert process.wait(TIMEOUT_S) == 0
    result = run_script(new_devnet, f"kiravale audit verify {path}")
    assert result.returncode == 0, result.stderr


def test_doctor_finds_a_key_on_tmpfs(devnet: Devnet) -> None:
    key_path = devnet.get_data_directory(0) / "validator.key"
    script = f"""
        mkdir volatile; mount -t tmpfs -o mode=700 keys volatile
        kiravale init --data-directory K827 --key {key_path} --key-directory volatile >&2
        kiravale doctor --data-directory K827 --json || true"""
    output = devnet.run_command("unshare", "--map-root-user", "--mount", "bash", "-euc", script)
    messages = [it["message"] for it in json.loads(output) if it["severity"] != "ok"]
    assert any("tmpfs" in it for it in messages), f"the findings are {messages}"


def test_a_killed_init_can_be_repeated_after_a_set_change(new_devnet: Devnet) -> None:
    rotate_key(new_devnet, 3)
    key_path = new_devnet.get_data_directory(0) / "validator.key"
    command = f"kiravale init --data-directory data --key {key_path}"
    for sync_number in range(1, 100):
        injection = build_injection("fsync", f"signal=KILL:when={sync_number}")
        if run_script(new_devnet, f"rm -rf data; {injection} {command}").returncode == 0:
            return
        result = run_script(new_devnet, f"{command}; test -e data/ledger/validator-sets.json")
        assert result.returncode == 0, f"fsync {sync_number}: {result.stderr}"
    raise AssertionError("init never completes")


def test_a_rotation_of_the_wrong_member_does_not_restart_the_keys_holder(
    new_devnet: Devnet,
) -> None:
    path = new_devnet.get_data_directory(3) / "next-validator.key"
    keys = new_devnet.run_json_command("keygen", str(path))
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    new_devnet.pass_proposal(f"propose rotate-validator-key member-2 {options}", [0, 1, 3])

    def count_entries() -> int:
        log = (new_devnet.path / "logs/validator-3.log").read_text()
        return log.count("entered the validator set")

    wait_until(count_entries)
    deadline = time.monotonic() + 20
    while time.monotonic() < deadline:
        assert count_entries() <= 2, "validator 3 keeps entering the same set"
        time.sleep(0.2)


def test_a_validator_without_its_api_port_is_not_ready(new_devnet: Devnet) -> None:
    with new_devnet.connect_to_api(3) as connection:
        address = connection.getpeername()
    new_devnet.stop_devnet_validator(3)
    with socket.create_server(address), new_devnet.run_validator(3) as match:
        deadline = time.monotonic() + 20
        while time.monotonic() < deadline:
            try:
                build_opener(ProxyHandler({})).open(f"http://{match[1]}/readyz").close()
            except HTTPError:
                time.sleep(0.2)
            else:
                raise AssertionError("/readyz answers 200")


def test_doctor_finds_a_validator_that_is_configured_as_a_replica(new_devnet: Devnet) -> None:
    path = new_devnet.stop_devnet_validator(3)
    config = re.sub("(?m)^is_replica.*", "", (path / "config.toml").read_text())
    (path / "config.toml").write_text(f"is_replica = true\n{config}")
    assert "is_replica" in new_devnet.run_failing_command("run", f"--data-directory={path}")
    findings = run_doctor(new_devnet, 3).values()
    assert any("is_replica" in it["message"] for it in findings), "doctor is silent"


def test_a_start_removes_the_copy_of_an_interrupted_restore(new_devnet: Devnet) -> None:
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    new_devnet.run_script(f"kiravale backup --data-directory {path} --output backup")
    injection = build_injection(RENAME_CALLS, "signal=KILL:when=3")
    run_script(new_devnet, f"{injection} kiravale restore --backup backup --data-directory {path}")
    assert list(path.rglob("restoring"))
    with new_devnet.run_validator(3):
        new_devnet.wait_until_voting(3)
    assert not list(path.rglob("restoring")), "the partial copy remains"


def test_doctor_finds_the_other_reasons_for_a_refused_start(new_devnet: Devnet) -> None:
    path = new_devnet.stop_devnet_validator(3)
    config = (path / "config.toml").read_text()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        setting = f'metrics_listen_address = "127.0.0.1:{listener.getsockname()[1]}"'
        other_settings = re.sub("(?m)^metrics_listen_address.*", "", config)
        (path / "config.toml").write_text(f"{setting}\n{other_settings}")
        assert "metrics_listen_address" in run_doctor(new_devnet, 3)["configuration"]["message"]
    (path / "config.toml").write_text(config)
    new_devnet.run_script(f"cp {new_devnet.get_data_directory(2)}/validator.key {path}")
    new_devnet.stop_devnet_validator(2)
    assert "belong to another key" in run_doctor(new_devnet, 3)["configuration"]["message"]


def test_doctor_warns_of_a_stopped_replica(devnet: Devnet) -> None:
    options = f"--replica 127.0.0.1:0 --key {devnet.path}/keys/auditor-0.key"
    devnet.run_script(f"kiravale init --data-directory replica {options}")
    findings = json.loads(
        devnet.run_script("kiravale doctor --data-directory replica --json || true")
    )
    assert {"check": "validator", "severity": "warning", "message": "it is not running"} in findings


def test_a_backup_names_its_validator_although_the_key_is_unreadable(new_devnet: Devnet) -> None:
    new_devnet.wait_until_voting(3)
    path = new_devnet.stop_devnet_validator(3)
    key_path = (path / "validator.key").rename(new_devnet.working_directory / "moved.key")
    (path / "validator.key").symlink_to("absent.key")
    new_devnet.run_script(f"kiravale backup --data-directory {path} --output backup")
    public_key = new_devnet.run_json_command("keygen", str(key_path), "--show")["public_key"]
    assert (
        new_devnet.working_directory / "backup/owner-public-key"
    ).read_text().strip() == public_key
