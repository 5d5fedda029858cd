"""Changes of the validator set that a validator or a replica misses, while its peers fail."""

import json
import shutil
import socket
import time
from collections.abc import Iterator
from contextlib import AbstractContextManager, ExitStack
from pathlib import Path

import pytest

from system_tests.support import TIMEOUT_S, Devnet, wait_until


@pytest.fixture
def stack() -> Iterator[ExitStack]:
    with ExitStack() as stack:
        yield stack


def reserve_address(stack: ExitStack) -> str:
    """Returns a loopback address that a validator can bind, and that no other test is assigned."""
    reservation = stack.enter_context(socket.socket())
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"127.0.0.1:{reservation.getsockname()[1]}"


def occupy_address(address: str) -> socket.socket:
    host, port = address.split(":")
    listener = socket.create_server((host, int(port)))
    listener.settimeout(TIMEOUT_S)
    return listener


def get_first_address(devnet: Devnet, validator: int, field: str) -> str:
    genesis = json.loads((devnet.path / "genesis.json").read_text())
    return str(genesis["members"][validator]["validator"][field])


def get_set_number(devnet: Devnet, validator: int) -> int:
    path = devnet.get_data_directory(validator) / "ledger/validator-sets.json"
    return len(json.loads(path.read_text())["changes"]) if path.exists() else 0


def wait_for_set(devnet: Devnet, set_number: int) -> None:
    """Waits until validators 0 to 2 commit in that set, and gives its history to the commands."""
    wait_until(lambda: all(get_set_number(devnet, it) >= set_number for it in range(3)))
    shutil.copy(devnet.get_data_directory(0) / "ledger/validator-sets.json", devnet.path)
    devnet.submit_record("LC-1", "x")


def move_validator(devnet: Devnet, stack: ExitStack, validator: int, api_address: str = "") -> None:
    next_number = get_set_number(devnet, 0) + 1
    options = f"--peer-address {reserve_address(stack)}"
    options += f" --api-address {api_address or reserve_address(stack)}"
    # A member's own command would be no proposal.
    members = sorted(range(3), key=lambda member: member == validator)
    devnet.pass_proposal(f"change-addresses --member member-{validator} {options}", members)
    wait_for_set(devnet, next_number)


def rotate_last_key(devnet: Devnet, vrf_key: str = "") -> None:
    next_number = get_set_number(devnet, 0) + 1
    path = devnet.get_data_directory(3) / "next-validator.key"
    keys = devnet.run_json_command("keygen", str(path))
    options = f"--public-key {keys['public_key']} --vrf-key {vrf_key or keys['vrf_key']}"
    devnet.pass_proposal(f"propose rotate-validator-key member-3 {options}", [0, 1, 2])
    wait_for_set(devnet, next_number)


def run_last_validator(devnet: Devnet) -> AbstractContextManager[object]:
    return devnet.run_validator(3, ("bash", "-c", 'exec "$0" "$@" 2> >(tee -a validator.log)'))


def read_log(devnet: Devnet) -> str:
    return (devnet.working_directory / "validator.log").read_text()


def is_connection_open(connection: socket.socket) -> bool:
    try:
        while connection.recv(1 << 16, socket.MSG_DONTWAIT):
            pass
    except BlockingIOError:
        return True
    return False


def test_a_leftover_next_key_and_a_crashed_peer_cause_no_restart(new_devnet: Devnet) -> None:
    devnet = new_devnet
    path = devnet.stop_devnet_validator(3)
    shutil.copy(path / "validator.key", path / "next-validator.key")
    devnet.stop_devnet_validator(2)
    with ExitStack() as stack:
        with (
            devnet.pause_validators(0, 1),
            occupy_address(get_first_address(devnet, 2, "api_address")) as listener,
        ):
            stack.enter_context(run_last_validator(devnet))
            # Each poll for later sets connects twice.
            for _ in range(8):
                listener.accept()[0].close()
        devnet.wait_until_voting(3)
    assert read_log(devnet).count("validator started") == 1


def test_a_poll_with_one_key_does_not_delay_that_with_the_other(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.stop_devnet_validator(3)
    rotate_last_key(devnet)
    devnet.stop_devnet_validator(2)
    with ExitStack() as stack:
        with devnet.pause_validators(0, 1):
            address = get_first_address(devnet, 2, "api_address")
            listener = stack.enter_context(occupy_address(address))
            stack.enter_context(run_last_validator(devnet))
            connections: list[socket.socket] = []

            def has_concurrent_polls() -> bool:
                connections.append(stack.enter_context(listener.accept()[0]))
                return sum(map(is_connection_open, connections)) >= 2

            wait_until(has_concurrent_polls)
        devnet.wait_until_voting(3)


def test_a_poll_outlasts_a_slow_answer(new_devnet: Devnet) -> None:
    devnet = new_devnet
    devnet.stop_devnet_validator(3)
    devnet.stop_devnet_validator(2)
    with (
        devnet.pause_validators(0, 1),
        occupy_address(get_first_address(devnet, 2, "api_address")) as listener,
    ):
        start_time = time.monotonic()
        with run_last_validator(devnet), listener.accept()[0] as connection:
            wait_until(lambda: not is_connection_open(connection))
            # Only the timeout of the handshake ends the poll.
            assert time.monotonic() - start_time >= 5


@pytest.mark.parametrize("is_key_rotated", [False, True])
def test_a_validator_learns_that_all_peers_have_moved(
    new_devnet: Devnet, stack: ExitStack, is_key_rotated: bool
) -> None:
    devnet = new_devnet
    devnet.stop_devnet_validator(3)
    for validator in range(3):
        move_validator(devnet, stack, validator)
    if is_key_rotated:
        rotate_last_key(devnet)
    devnet.stop_devnet_validator(2)
    with run_last_validator(devnet):
        devnet.wait_until_voting(3)


def test_a_rotated_validator_with_empty_disks_is_dialed_by_peers_that_have_moved(
    new_devnet: Devnet, stack: ExitStack
) -> None:
    devnet = new_devnet
    rotate_last_key(devnet)
    devnet.wait_until_voting(3)
    path = devnet.stop_devnet_validator(3)
    for validator in range(3):
        move_validator(devnet, stack, validator)
    shutil.rmtree(path / "ledger")
    shutil.rmtree(path / "vote-log")
    with (path / "config.toml").open("a") as config:
        config.write(f'\npeer_listen_address = "{get_first_address(devnet, 3, "peer_address")}"\n')
    with run_last_validator(devnet):
        devnet.wait_until_voting(3)


def test_a_follower_crosses_a_change_of_addresses(new_devnet: Devnet, stack: ExitStack) -> None:
    devnet = new_devnet
    move_validator(devnet, stack, 0)
    devnet.wait_until_voting(3)
    shutil.rmtree(devnet.stop_devnet_validator(3) / "ledger")
    with run_last_validator(devnet):
        devnet.wait_until_voting(3)
    assert "disk failure" not in read_log(devnet)


def test_a_moved_validator_starts_without_its_old_address(
    new_devnet: Devnet, stack: ExitStack
) -> None:
    devnet = new_devnet
    devnet.stop_devnet_validator(3)
    move_validator(devnet, stack, 3)
    with occupy_address(get_first_address(devnet, 3, "peer_address")), run_last_validator(devnet):
        devnet.wait_until_voting(3)


def test_a_validator_learns_the_corrections_of_its_address_and_its_vrf_key(
    new_devnet: Devnet, stack: ExitStack
) -> None:
    devnet, address = new_devnet, reserve_address(stack)
    with occupy_address(address):
        move_validator(devnet, stack, 3, address)
        wait_until(lambda: get_set_number(devnet, 3) == 1)
        move_validator(devnet, stack, 3)
        devnet.wait_until_voting(3)
    rotate_last_key(devnet, devnet.run_json_command("keygen", "other.key")["vrf_key"])
    wait_until(lambda: not (devnet.get_data_directory(3) / "next-validator.key").exists())
    rotate_last_key(devnet)
    devnet.wait_until_voting(3)


def test_logs_are_reconstructed_beside_ledgers_that_precede_the_set(tmp_path: Path) -> None:
    devnet = Devnet(tmp_path)
    with devnet.start_command("Press Ctrl-C", "devnet", "--validators=4"):
        rotate_last_key(devnet)
        devnet.wait_until_voting(3)
        # Both donors must vote in the new set.
        devnet.stop_devnet_validator(2)
        position = devnet.submit_record("LC-1", "x")["entry"]["position"]
    donor_logs = [f"{devnet.get_data_directory(donor)}/vote-log" for donor in (0, 1)]
    for path in map(devnet.get_data_directory, (2, 3)):
        shutil.rmtree(path / "ledger")
        shutil.rmtree(path / "vote-log")
        options = [f"--data-directory={path}", "--all-validators-stopped", "--donor-logs"]
        devnet.run_command("kiravale", "reconstruct-log", *options, *donor_logs)
    with ExitStack() as stack:
        for validator in range(4):
            stack.enter_context(devnet.run_validator(validator))
        assert devnet.submit_record("LC-1", "y")["entry"]["position"] > position


def test_a_replica_does_not_wait_for_a_paused_validator(
    new_devnet: Devnet, stack: ExitStack
) -> None:
    devnet, address = new_devnet, reserve_address(stack)
    key_path = f"{devnet.path}/keys/auditor-0.key"
    public_key = devnet.run_json_command("keygen", key_path, "--show")["public_key"]
    option = "--data-directory=replica"
    devnet.run_command("kiravale", "init", option, f"--replica={address}", f"--key={key_path}")
    script = f"kiravale status --replica {address} --replica-key {public_key} --json || true"

    def replicate_record() -> None:
        position = devnet.submit_record("LC-1", "x")["entry"]["position"]

        def get_entry_count() -> int:
            status = json.loads(devnet.run_script(script))[-1].get("status", {})
            return int(status.get("entry_count", 0))

        wait_until(lambda: get_entry_count() > position)

    with devnet.start_command("serving metrics", "run", option), devnet.pause_validators(3):
        deadline = time.monotonic() + TIMEOUT_S
        # A request is overdue after 2 s, so one such wait per record would pass the deadline.
        for _ in range(TIMEOUT_S // 2 + 5):
            replicate_record()
            assert time.monotonic() < deadline
