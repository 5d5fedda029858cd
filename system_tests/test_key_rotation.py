"""Rotations that a validator misses, or whose key file it cannot replace."""

import subprocess

import pytest

from system_tests.support import Devnet, wait_until
from system_tests.test_monitoring import run_doctor


def rotate_key(devnet: Devnet, validator: int) -> None:
    path = devnet.get_data_directory(validator) / "next-validator.key"
    old_anchor = devnet.run_command("kiravale", "trust-anchor", f"--validator={validator}")
    keys = devnet.run_json_command("keygen", str(path))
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
    if subprocess.call([*namespace, "true"]) != 0:
        pytest.skip("this host does not allow a mount namespace")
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
