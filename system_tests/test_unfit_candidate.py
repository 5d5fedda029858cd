"""A new member that could not vote records no Match until the cause is removed."""

import re
import socket
from collections.abc import Iterator
from contextlib import ExitStack

import pytest

from system_tests.support import TIMEOUT_S, Devnet, wait_until
from system_tests.test_set_changes import (
    get_first_address,
    get_set_number,
    occupy_address,
    reserve_address,
    wait_for_set,
)

RUN_ARGUMENTS = ["run", "--data-directory=candidate"]


def create_candidate(devnet: Devnet, stack: ExitStack) -> str:
    """Creates its data directory, and its description in new.toml. Returns its peer address."""
    address = reserve_address(stack)
    devnet.run_script(
        "kiravale keygen new.key; kiravale keygen governance.key\n"
        "kiravale describe member member-4 --validator-key new.key"
        f" --governance-key governance.key --peer-address {address}"
        f" --api-address {reserve_address(stack)} > new.toml\n"
        "kiravale init --join --data-directory candidate --key new.key\n"
        """echo 'metrics_listen_address = "127.0.0.1:0"' > candidate/config.toml"""
    )
    return address


@pytest.fixture
def peer_address(new_devnet: Devnet) -> Iterator[str]:
    with ExitStack() as stack:
        yield create_candidate(new_devnet, stack)


def start_refusing_candidate(devnet: Devnet, stack: ExitStack, expected_cause: str) -> None:
    devnet.pass_proposal("propose add-validator new.toml", [0, 1, 2])
    command = devnet.start_command("(recorded a|withholding the) Match.*\n", *RUN_ARGUMENTS)
    assert expected_cause in stack.enter_context(command)[0]
    assert get_set_number(devnet, 0) == 0


def test_a_peer_address_that_cannot_be_bound(new_devnet: Devnet, peer_address: str) -> None:
    with ExitStack() as stack:
        with occupy_address(peer_address):
            start_refusing_candidate(new_devnet, stack, peer_address)
        wait_for_set(new_devnet, 1)


@pytest.mark.usefixtures("peer_address")
def test_an_api_address_that_cannot_be_bound(new_devnet: Devnet) -> None:
    description = (new_devnet.working_directory / "new.toml").read_text()
    [address] = re.findall('api_address = "(.*)"', description)
    with ExitStack() as stack:
        with occupy_address(address):
            start_refusing_candidate(new_devnet, stack, address)
        wait_for_set(new_devnet, 1)


@pytest.mark.usefixtures("peer_address")
def test_a_ledger_time_offset_that_no_block_reveals(new_devnet: Devnet) -> None:
    new_devnet.run_script("echo 'ledger_time_offset_s = 60' >> candidate/config.toml")
    with ExitStack() as stack:
        start_refusing_candidate(new_devnet, stack, "ahead of")


@pytest.mark.usefixtures("peer_address")
def test_the_vrf_key_of_another_key(new_devnet: Devnet) -> None:
    devnet, path = new_devnet, new_devnet.working_directory / "new.toml"
    keys = devnet.run_json_command("keygen", "new.key", "--show")
    other_key = devnet.run_json_command("keygen", "other.key")["vrf_key"]
    path.write_text(path.read_text().replace(keys["vrf_key"], other_key))
    with ExitStack() as stack:
        start_refusing_candidate(devnet, stack, "vrf_key")


@pytest.mark.usefixtures("peer_address")
def test_a_missing_ledger_time_offset(new_devnet: Devnet) -> None:
    devnet, set_offset = new_devnet, "echo 'ledger_time_offset_s = 240' >> {}/config.toml"
    with ExitStack() as validators:
        # Validator 3 shares the wrong time of the candidate.
        for validator in range(3):
            devnet.run_script(set_offset.format(devnet.stop_devnet_validator(validator)))
            validators.enter_context(devnet.run_validator(validator))
        devnet.environment["KIRAVALE_LEDGER_TIME_OFFSET_S"] = "240"
        with ExitStack() as stack:
            start_refusing_candidate(devnet, stack, "ledger_time_offset_s")
        devnet.run_script(set_offset.format("candidate"))
        with devnet.start_command("serving metrics", *RUN_ARGUMENTS):
            wait_for_set(devnet, 1)


@pytest.mark.usefixtures("peer_address")
def test_a_clock_that_is_ahead(new_devnet: Devnet) -> None:
    path = new_devnet.working_directory / "candidate/faults.json"
    path.write_text('{"clock_offset_ms": 60000}')
    with ExitStack() as stack:
        start_refusing_candidate(new_devnet, stack, "ahead of")


def test_a_mistyped_address_is_corrected_by_removal_and_new_keys(
    new_devnet: Devnet, peer_address: str
) -> None:
    devnet = new_devnet
    with ExitStack() as stack:
        stack.enter_context(occupy_address(peer_address))
        start_refusing_candidate(devnet, stack, peer_address)
        devnet.pass_proposal("propose remove-validator member-4", [0, 1, 2])
    devnet.run_script("rm -r candidate new.key governance.key")
    with ExitStack() as stack:
        create_candidate(devnet, stack)
        stack.enter_context(devnet.start_command("serving metrics", *RUN_ARGUMENTS))
        devnet.pass_proposal("propose add-validator new.toml", [0, 1, 2])
        wait_until(lambda: "member-4: active" in devnet.run_script("kiravale governance list"))
        wait_for_set(devnet, 1)
        devnet.wait_until_voting(4)


@pytest.mark.parametrize("is_firewalled", [False, True])
def test_one_fault_is_tolerated_after_a_match(
    new_devnet: Devnet, peer_address: str, is_firewalled: bool
) -> None:
    devnet = new_devnet
    if is_firewalled:
        # It listens and can dial, but the approved address refuses its peers' connections.
        address = peer_address.replace("127.0.0.1", "127.0.0.2")
        devnet.run_script(f"""echo 'peer_listen_address = "{address}"' >> candidate/config.toml""")
    devnet.pass_proposal("propose add-validator new.toml", [0, 1, 2])
    prefix = ("bash", "-c", ': > candidate.log; exec "$0" "$@" 2> >(tee candidate.log)')

    def is_match_withheld() -> bool:
        log = (devnet.working_directory / "candidate.log").read_text()
        return bool(re.search(f"withholding the Match.*{peer_address}", log))

    with devnet.start_command("serving metrics", *RUN_ARGUMENTS, prefix=prefix):
        wait_until(lambda: get_set_number(devnet, 0) == 1 or is_match_withheld())
        if is_firewalled and get_set_number(devnet, 0) == 0:
            return
        wait_for_set(devnet, 1)
        devnet.stop_devnet_validator(3)
        # The shorter timeout is twice the promised recovery.
        options = f"--timeout-s {10 if is_firewalled else TIMEOUT_S // 2} --payload x"
        command = f"kiravale submit --kind letter_of_credit --trade-id LC-1 {options}"
        output = devnet.run_script(f"{command} 2>&1 || true")
        if "has no certificate yet" in output:
            pytest.fail("nothing commits after one of five validators has stopped")
        assert "of 5 validators" in output


def test_an_unreachable_candidate_holds_its_ports_and_blocks_no_set_change(
    new_devnet: Devnet, peer_address: str
) -> None:
    devnet, address = new_devnet, peer_address.replace("127.0.0.1", "127.0.0.2")
    devnet.run_script(f"""echo 'peer_listen_address = "{address}"' >> candidate/config.toml""")
    description = (devnet.working_directory / "new.toml").read_text()
    [(host, port)] = re.findall('api_address = "(.*):(.*)"', description)
    with ExitStack() as stack:
        start_refusing_candidate(devnet, stack, f"0 validators reach peer_address {peer_address}")
        socket.create_connection((host, int(port)), TIMEOUT_S).close()
        api_address = get_first_address(devnet, 0, "api_address").replace("127.0.0.1", "localhost")
        devnet.run_script(
            f"kiravale governance --key {devnet.get_governance_key(0)} change-addresses"
            f" --member member-0 --peer-address {get_first_address(devnet, 0, 'peer_address')}"
            f" --api-address {api_address}"
        )
        wait_for_set(devnet, 1)
        command = "kiravale submit --kind letter_of_credit --trade-id LC-1 --payload x 2>&1"
        assert "of 4 validators" in devnet.run_script(command)
