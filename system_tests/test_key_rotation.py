"""Rotations that a validator misses, or whose key file it cannot replace."""

import os
import shutil
from contextlib import ExitStack
from pathlib import Path

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_monitoring import run_doctor


def rotate_key(devnet: Devnet, validator: int, link_target: Path | None = None) -> None:
    path = devnet.get_data_directory(validator) / "next-validator.key"
    old_anchor = devnet.run_command("kiravale", "trust-anchor", f"--validator={validator}")
    keys = devnet.run_json_command("keygen", str(link_target or path))
    if link_target:
        path.symlink_to(link_target)
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-{validator} {options}", [0, 1, 2])
    script = f"kiravale status >&2 || true; kiravale trust-anchor --validator {validator}"
    wait_until(lambda: devnet.run_script(script) != old_anchor)
    devnet.wait_until_voting(validator)


def test_a_validator_returns_after_all_peers_rotated_their_keys(new_devnet: Devnet) -> None:
    new_devnet.stop_devnet_validator(3)
    for validator in range(3):
        rotate_key(new_devnet, validator)
    with new_devnet.run_validator(3):
        new_devnet.wait_until_voting(3)


def test_a_key_that_is_a_read_only_mount_can_be_rotated(new_devnet: Devnet) -> None:
    devnet, namespace = new_devnet, ("unshare", "--map-root-user", "--mount")
    path = devnet.stop_devnet_validator(3) / "validator.key"
    script = f'mount --bind -o ro {path} {path} && exec "$0" "$@" 2> >(tee -a validator.log)'
    prefix = (*namespace, "bash", "-c", script)
    with devnet.run_validator(3, prefix):
        rotate_key(devnet, 3)
    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
        assert "holds a retired key" in run_doctor(devnet, 3)["configuration"]["message"]
    devnet.run_script(f"rm -r {path.parent}/ledger")
    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
    assert "Rejoining" not in (devnet.working_directory / "validator.log").read_text()


@pytest.mark.parametrize("is_next_key_linked", [False, True])
def test_a_linked_key_stays_off_the_data_volume(
    new_devnet: Devnet, is_next_key_linked: bool
) -> None:
    key_path = new_devnet.stop_devnet_validator(3) / "validator.key"
    key_directory = new_devnet.working_directory / "secrets"
    key_directory.mkdir()
    old_key = key_path.read_text()
    key_path.symlink_to(key_path.rename(key_directory / "first.key"))
    new_devnet.run_script("kiravale ledger-id >secrets/ledger-id")
    with new_devnet.run_validator(3):
        rotate_key(new_devnet, 3, key_directory / "second.key" if is_next_key_linked else None)
    paths = {path for path in key_directory.iterdir() if path.suffix != ".run-counter"}
    assert paths == {key_path.resolve(), key_directory / "ledger-id"}
    assert key_path.read_text() != old_key
    assert not key_path.with_name("next-validator.key").exists()


def test_a_rotation_keeps_another_users_key_without_a_ledger_id(new_devnet: Devnet) -> None:
    assert os.geteuid() == 0, "only root can give a key to another user"
    key_path = new_devnet.stop_devnet_validator(3) / "validator.key"
    key_directory = new_devnet.working_directory / "secrets"
    key_directory.mkdir()
    old_key = key_path.read_text()
    key_path.symlink_to(key_path.rename(key_directory / "first.key"))
    os.chown(key_path, 54321, os.getegid())
    key_path.chmod(0o440)
    # The namespace does not map the owner, so the validator cannot create a hard link to the key.
    with new_devnet.run_validator(3, ("unshare", "--map-root-user")):
        new_devnet.wait_until_voting(3)
        assert not (key_directory / "ledger-id").exists()
        rotate_key(new_devnet, 3)
    assert key_path.read_text() != old_key
    assert [path.read_text() for path in key_directory.glob("replaced-*.key")] == [old_key]


def test_a_rotated_key_survives_the_loss_of_a_linked_tmpfs(new_devnet: Devnet) -> None:
    key_path = new_devnet.stop_devnet_validator(3) / "validator.key"
    secret_path = key_path.rename(new_devnet.working_directory / "secret.key")
    volume_path = new_devnet.working_directory / "volume"
    volume_path.mkdir()
    key_path.symlink_to(volume_path / secret_path.name)
    script = f"mount -t tmpfs volume {volume_path}; cp -p {secret_path} {volume_path}"
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-ec", script + '; exec "$@"', "sh")
    with new_devnet.run_validator(3, prefix):
        rotate_key(new_devnet, 3)
        new_devnet.wait_until_voting(3)
    with new_devnet.run_validator(3, prefix):
        new_devnet.wait_until_voting(3)


def test_a_rotated_validator_without_a_ledger_listens_before_it_reaches_a_peer(
    new_devnet: Devnet,
) -> None:
    devnet = new_devnet
    rotate_key(devnet, 3)
    shutil.rmtree(devnet.stop_devnet_validator(3) / "ledger")
    option = f"--data-directory={devnet.get_data_directory(3)}"
    with ExitStack() as stack:
        with devnet.pause_validators(0, 1, 2):
            stack.enter_context(devnet.start_command("following the ledger", "run", option))
            devnet.connect_to_api(3).close()
        devnet.wait_until_voting(3)


def test_each_key_signs_its_successor_while_the_first_stays_mounted(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3) / "validator.key"
    next_path, tag = path.with_name("next-validator.key"), b"kiravale/key-succession/v1"
    script = f'mount --bind {path} {path}; exec "$@"'
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh")
    with devnet.run_validator(3, prefix):
        rotate_key(devnet, 3)
        second_path = next_path.rename(devnet.working_directory / "second.key")
        rotate_key(devnet, 3)
    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
    ledger_id = devnet.submit_record("LC-1", "x")["entry"]["request"]["envelope"]["ledger_id"]
    expected = "02000000"
    for old_path, new_path in [(path, second_path), (second_path, next_path)]:
        new_key = devnet.run_json_command("keygen", str(new_path), "--show")["public_key"]
        statement = bytes([len(tag)]) + tag + bytes.fromhex(ledger_id + new_key)
        expected += new_key + devnet.sign_message(old_path, statement)
    assert path.with_name("key-succession").read_bytes().hex() == expected


def test_a_failed_move_of_the_next_key_is_retried(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3) / "validator.key"
    next_path = path.with_name("next-validator.key")
    script = f'mount --bind {path} {path}; exec "$@"'
    prefix = ("unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh")
    with devnet.run_validator(3, prefix):
        rotate_key(devnet, 3)
        live_key = next_path.read_text()
        namespace = f"--target {devnet.find_process_id(3)} --user --mount --preserve-credentials"
        devnet.run_script(f"nsenter {namespace} umount --no-mtab --lazy {path}")
        wait_until(lambda: not next_path.exists())
    assert path.read_text() == live_key


def test_a_restore_takes_the_key_succession_of_its_own_key(new_devnet: Devnet) -> None:
    devnet, path = new_devnet, new_devnet.get_data_directory(3)
    rotate_key(devnet, 3)
    devnet.run_script(f"kiravale backup --data-directory {path} --output backup")
    for validator in [2, 3]:
        key_path = devnet.get_data_directory(validator) / "validator.key"
        options = f"--data-directory new-{validator} --key {key_path}"
        devnet.run_script(f"kiravale restore --backup backup {options}")
    devnet.run_script(f"cmp {path}/key-succession new-3/key-succession")
    assert not (devnet.working_directory / "new-2/key-succession").exists()


def test_a_replacement_and_a_rotation_each_change_the_storage_secret_and_keep_the_votes(
    new_devnet: Devnet,
) -> None:
    devnet, path = new_devnet, new_devnet.get_data_directory(3)
    replace = ["replace-storage-secret", f"--data-directory={path}"]
    devnet.submit_record("LC-1", "x")
    # This file has the id of the secret.
    read_format = (path / "ledger/format").read_bytes
    first_format = read_format()
    rotate_key(devnet, 3)
    assert "locked by another process" in devnet.run_failing_command(*replace)
    devnet.stop_devnet_validator(3)
    rotated_format = read_format()
    assert rotated_format != first_format
    (path / "vote-log").rename(path / "unmounted")
    assert "holds no vote log" in devnet.run_failing_command(*replace)
    (path / "unmounted").rename(path / "vote-log")
    devnet.run_command("kiravale", *replace)
    devnet.run_command("kiravale", "audit", "verify", str(path))
    second_format = read_format()
    assert second_format not in (first_format, rotated_format)
    prefix = ("bash", "-c", 'exec "$0" "$@" 2> >(tee -a validator.log)')
    with devnet.run_validator(3, prefix):
        rotate_key(devnet, 3)
    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
        assert "LC-1" in devnet.run_command("kiravale", "timeline", "LC-1", "--validator=3")
    assert read_format() not in (first_format, rotated_format, second_format)
    assert "Rejoining" not in (devnet.working_directory / "validator.log").read_text()
    assert not (path / "damage.json").exists()


def test_a_joining_machine_votes_with_its_next_key(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.stop_devnet_validator(3)
    devnet.run_script(
        "kiravale keygen unapproved.key\n"
        "kiravale init --join --data-directory rebuilt --key unapproved.key\n"
        """echo 'metrics_listen_address = "127.0.0.1:0"' > rebuilt/config.toml"""
    )
    keys = devnet.run_json_command("keygen", "rebuilt/next-validator.key")
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-3 {options}", [0, 1, 2])
    pattern = "rotated the validator key|no earlier key of that member"
    with devnet.start_command(pattern, "run", "--data-directory=rebuilt") as match:
        assert match[0] == "rotated the validator key"
        devnet.wait_until_voting(3)


def test_a_hidden_log_of_the_same_key_keeps_the_secret_until_the_next_vote(
    new_devnet: Devnet,
) -> None:
    devnet, prefix = new_devnet, ("bash", "-c", 'exec "$0" "$@" 2> >(tee -a validator.log)')
    devnet.require_vote(3)
    path = devnet.stop_devnet_validator(3)
    log_path, volume_path, hidden_path = (path / name for name in ["vote-log", "volume", "hidden"])
    shutil.copytree(log_path, hidden_path)
    keys = devnet.run_json_command("keygen", str(path / "next-validator.key"))
    options = f"--public-key {keys['public_key']} --vrf-key {keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-3 {options}", [0, 1, 2])
    sets_path = devnet.get_data_directory(0) / "ledger/validator-sets.json"
    wait_until(sets_path.exists)
    shutil.copy(sets_path, path / "ledger")
    log_path.rename(volume_path)
    hidden_path.rename(log_path)
    option = f"--data-directory={path}"
    with devnet.pause_validators(0, 1, 2), devnet.start_command("following the", "run", option):
        assert not (path / "next-validator.key").exists()
    both_secrets_bytes = (path / "storage-secret").stat().st_size
    shutil.copytree(path, devnet.working_directory / "copy")
    log_path.rename(hidden_path)
    volume_path.rename(log_path)
    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
    assert "is lost" not in (devnet.working_directory / "validator.log").read_text()
    assert (path / "storage-secret").stat().st_size < both_secrets_bytes

    # If the volume never returns, the first vote ends the replaced secret.
    shutil.rmtree(path)
    (devnet.working_directory / "copy").rename(path)
    shutil.rmtree(log_path)
    with devnet.run_validator(3):
        devnet.require_vote(3)
        assert (path / "storage-secret").stat().st_size < both_secrets_bytes


def test_a_restored_replica_starts_after_the_loss_of_its_random_secret(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.wait_until_voting(0)
    devnet.run_script(
        f"""kiravale backup --data-directory {devnet.get_data_directory(0)} --output backup
        key={devnet.path}/keys/auditor-0.key
        kiravale restore --backup backup --data-directory replica --key $key
        sed -i 's/:7200/:0/' replica/config.toml
        kiravale replace-storage-secret --data-directory replica
        rm replica/storage-secret"""
    )
    pattern = "following the ledger|belong to another key"
    with devnet.start_command(pattern, "run", "--data-directory=replica") as match:
        assert match[0] == "following the ledger"


def test_each_rotation_finds_its_checkpoint_equal_to_a_replay(new_devnet: Devnet) -> None:
    """The checkpoints follow streams, a quota, a reassignment, a Rejoin and earlier rotations."""
    devnet, prefix = new_devnet, ("bash", "-c", 'exec "$0" "$@" 2> >(tee -a validator.log)')
    path = devnet.stop_devnet_validator(3)
    (path / "faults.json").write_text('{"checkpoint_interval_bytes": 1000}')
    shutil.rmtree(path / "vote-log")
    (path / "last-vote-log.json").unlink(missing_ok=True)
    submit = "kiravale submit --kind shipment_handoff --trade-id BL-1 --payload x --stream title"
    log_path = devnet.working_directory / "validator.log"

    def wait_for_replacements(count: int) -> None:
        text = "authenticated the ledger's files"
        wait_until(
            lambda: log_path.read_text().count(text) == count or (path / "damage.json").exists()
        )

    with devnet.run_validator(3, prefix):
        devnet.wait_until_voting(3)
        devnet.run_script(f"{submit} --expected-version 0; {submit} --expected-version 1")
        stream_id = devnet.run_json_command("stream", "title")["stream_id"]
        actions = [
            "set-quota --capacity-mb 900 --refill-mb-per-day 50",
            f"reassign-stream {stream_id} --writers member-2",
            "set-quota --capacity-mb 500 --refill-mb-per-day 50 --member member-1",
        ]
        for count, action in enumerate(actions, 1):
            devnet.pass_proposal(f"propose {action}", [0, 1, 2])
            rotate_key(devnet, 3)
            wait_for_replacements(count)
            assert not (path / "damage.json").exists()
    assert (path / "ledger/index/checkpoint").stat().st_size > 0
