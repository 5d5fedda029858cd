"""Validators with a key directory start from copies, snapshots and replacements of their data."""

import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_key_rotation import rotate_key
from system_tests.test_monitoring import run_doctor

FREE_PORT_SETTINGS = "".join(
    f'{name}_listen_address = "127.0.0.1:0"\n' for name in ["peer", "api", "metrics"]
)


def move_key_to_directory(devnet: Devnet, validator: int) -> Path:
    """Stops `validator`, and returns its data directory. All validators share the key directory."""
    path, key_directory = devnet.stop_devnet_validator(validator), devnet.working_directory / "keys"
    key_directory.mkdir(exist_ok=True)
    key_path = path / "validator.key"
    key_path.symlink_to(key_path.rename(key_directory / f"{validator}.key"))
    return path


def copy_directory(devnet: Devnet, path: Path) -> Path:
    copy_path = devnet.working_directory / f"copy-of-{path.name}"
    devnet.run_command("cp", "-a", str(path), str(copy_path))
    return copy_path


def assert_start_is_refused(devnet: Devnet, path: Path) -> None:
    message = devnet.run_failing_command("run", f"--data-directory={path}")
    assert "is an outdated copy" in message
    assert "kiravale restore" in message


def test_originals_of_moved_directories_are_refused(new_devnet: Devnet) -> None:
    devnet, validators = new_devnet, range(3)
    paths = [move_key_to_directory(devnet, validator) for validator in validators]
    originals = [copy_directory(devnet, path) for path in paths]
    for _ in range(2):
        with ExitStack() as stack:
            for validator in validators:
                stack.enter_context(devnet.run_validator(validator))
            for validator in validators:
                devnet.require_vote(validator)
        for path in originals:
            assert_start_is_refused(devnet, path)
    command = ["kiravale", "doctor", f"--data-directory={originals[0]}"]
    assert "is an outdated copy" in devnet.run_command(*command, expected_code=1)


def test_a_snapshot_of_a_running_validator_is_refused_before_it_stops(new_devnet: Devnet) -> None:
    devnet, path = new_devnet, move_key_to_directory(new_devnet, 3)
    with devnet.run_validator(3):
        devnet.require_vote(3)
        with devnet.pause_validators(3):
            snapshot_path = copy_directory(devnet, path)

        def is_snapshot_outdated() -> bool:
            devnet.require_vote(3)
            script = f"kiravale doctor --data-directory {snapshot_path} || true"
            return "is an outdated copy" in devnet.run_script(script)

        # `doctor` reports a busy port first, so the snapshot gets free ones.
        (snapshot_path / "config.toml").write_text(FREE_PORT_SETTINGS)
        wait_until(is_snapshot_outdated)
    assert_start_is_refused(devnet, snapshot_path)


@pytest.mark.parametrize("remedy", ["restore", "move", "init"])
def test_a_refused_directory_rejoins_after_each_remedy(new_devnet: Devnet, remedy: str) -> None:
    devnet, path = new_devnet, move_key_to_directory(new_devnet, 3)
    original_path = copy_directory(devnet, path)
    with devnet.run_validator(3):
        devnet.require_vote(3)
    shutil.rmtree(path)
    original_path.rename(path)
    assert_start_is_refused(devnet, path)
    if remedy == "restore":
        devnet.run_script(f"""
            kiravale backup --data-directory {devnet.get_data_directory(0)} --output backup
            kiravale restore --backup backup --data-directory {path}""")
        assert run_doctor(devnet, 3)["key directory"]["severity"] == "ok"
    elif remedy == "move":
        (path / "vote-log").rename(devnet.working_directory / "old-log")
    else:
        options = "--key keys/validator.key --key-directory keys --config old/config.toml"
        output = devnet.run_script(f"""
            mv {path} old
            for name in keys/3.*; do mv "$name" "keys/validator${{name#keys/3}}"; done
            kiravale init --data-directory {path} {options}""")
        assert "shows earlier votes" in output
    # Without a quorum the new log gets no vote, and must still pass the next start.
    with devnet.pause_validators(0, 1), devnet.run_validator(3):
        wait_until(lambda: list(path.glob("vote-log/*.log")))
    with devnet.run_validator(3):
        devnet.require_vote(3)
    assert devnet.run_json_command("evidence", "list") == []


@pytest.mark.parametrize("is_next_key_linked", [False, True])
def test_the_counter_continues_through_a_rotation(
    new_devnet: Devnet, is_next_key_linked: bool
) -> None:
    devnet, path = new_devnet, move_key_to_directory(new_devnet, 3)
    next_target = devnet.working_directory / "keys/next.key" if is_next_key_linked else None
    original_path = copy_directory(devnet, path)
    with devnet.run_validator(3):
        devnet.require_vote(3)
        rotate_key(devnet, 3, next_target)
        devnet.require_vote(3)
    devnet.run_failing_command("run", f"--data-directory={original_path}")
    shutil.rmtree(original_path)
    original_path = copy_directory(devnet, path)
    with devnet.run_validator(3):
        devnet.require_vote(3)
    assert_start_is_refused(devnet, original_path)


def test_a_copy_with_a_linked_next_key_is_refused_after_the_rotation(new_devnet: Devnet) -> None:
    """K1101. No `ledger-id` binds the key directory, so the rotation keeps the retired key."""
    devnet, path = new_devnet, move_key_to_directory(new_devnet, 3)
    keys = devnet.run_json_command("keygen", "keys/next.key")
    (path / "next-validator.key").symlink_to(devnet.working_directory / "keys/next.key")
    original_path = copy_directory(devnet, path)
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-3 {options}", [0, 1, 2])
    wait_until(lambda: devnet.run_json_command("governance", "list")["set_number"])
    with devnet.run_validator(3):
        devnet.require_vote(3)
    # Release 0.5.0 leaves no counter for the retired key, and neither does a run without a vote.
    for counter_path in devnet.working_directory.glob("keys/3.key.*.run-counter"):
        counter_path.unlink()
    output = devnet.run_script(f"kiravale doctor --data-directory {original_path} || true")
    assert "is an outdated copy" in output
    assert_start_is_refused(devnet, original_path)
    with devnet.run_validator(3):
        devnet.require_vote(3)


def test_doctor_warns_of_a_full_key_directory(new_devnet: Devnet) -> None:
    path = move_key_to_directory(new_devnet, 3)
    script = f"""
        mv keys saved && mkdir keys && mount -t tmpfs -o size=64k keys keys && cp -a saved/. keys
        cat /dev/zero >keys/padding; kiravale doctor --data-directory {path} || true"""
    output = new_devnet.run_command("unshare", "--map-root-user", "--mount", "sh", "-c", script)
    assert "is full, so the validator cannot vote after its next start" in output


def test_doctor_warns_without_a_writable_key_directory(new_devnet: Devnet) -> None:
    devnet = new_devnet
    finding = run_doctor(devnet, 3)["key directory"]
    assert finding["severity"] == "warning"
    assert "protection of the run counter is missing" in finding["message"]
    path = move_key_to_directory(devnet, 3)
    with devnet.run_validator(3):
        devnet.require_vote(3)
    assert "ledger-id" in run_doctor(devnet, 3)["key directory"]["message"]
    devnet.run_script("kiravale ledger-id >keys/ledger-id")
    assert run_doctor(devnet, 3)["key directory"]["severity"] == "ok"
    script = 'mount --bind -o ro keys keys && exec "$0" "$@"'
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-c", script)
    for _ in range(2):
        with devnet.run_validator(3, prefix):
            devnet.require_vote(3)
    script = f"kiravale doctor --data-directory {path} || true"
    assert "cannot write to the key directory" in devnet.run_command(*prefix, "sh", "-c", script)
    # K1100: as with the systemd unit, only the validator has the read-only mount.
    finding = run_doctor(devnet, 3)["key directory"]
    assert finding["severity"] == "warning"
    assert "lacks the last run" in finding["message"]
    with devnet.run_validator(3):
        devnet.require_vote(3)
        assert run_doctor(devnet, 3)["key directory"]["severity"] == "ok"
