"""A reader has only the genesis file, and first asks a server that has missed a set change."""

import contextlib
import json
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from gateway import Gateway
from interceptor import Call, Interceptor
from kiravale import Client, ClientConfig, Consortium, Evidence, Replica, Signer
from kiravale.encoding import parse_json
from test_every_call import sign_conflicting_votes
from test_members import search_console
from test_reads import build_record, copy_genesis, rotate_key, wait_for_set
from test_replica import run_replica


@dataclass
class Ledger:
    devnet: Devnet
    #: It knows only validator set 0, and reaches no validator.
    replica: Replica

    def build_options(self, genesis_path: Path) -> list[str]:
        address, key = self.replica.address, self.replica.public_key.hex()
        return [f"--genesis={genesis_path}", f"--replica={address}", f"--replica-key={key}"]

    def submit_record(self) -> int:
        """Returns its position."""
        with self.devnet.open_client() as client:
            return client.submit(build_record(), TIMEOUT_S).entry.position


@contextlib.contextmanager
def run_ledger(directory: Path) -> Iterator[Ledger]:
    with (
        Devnet(directory) as devnet,
        Gateway(devnet, directory) as gateway,
        run_replica(devnet, "--genesis", gateway.genesis_path) as (replica, _),
    ):
        with devnet.open_client(config=ClientConfig(replica=replica)) as client:
            wait_until(lambda: client.get_status().phase == "replica")
        gateway.dead_connection_count = gateway.refused_connection_count = 1 << 62
        yield Ledger(devnet, replica)


@contextlib.contextmanager
def start_command(devnet: Devnet, *arguments: object) -> Iterator["subprocess.Popen[str]"]:
    command = ["timeout", str(TIMEOUT_S), str(EXECUTABLE), *map(str, arguments)]
    environment = devnet.build_environment()
    with subprocess.Popen(command, env=environment, stdout=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.terminate()


@contextlib.contextmanager
def run_validator(devnet: Devnet, directory: Path, *init_options: object) -> Iterator[None]:
    devnet.run_command("init", "--data-directory", directory, *init_options)
    (directory / "config.toml").write_text('metrics_listen_address = "127.0.0.1:0"\n')
    with subprocess.Popen([EXECUTABLE, "run", "--data-directory", directory]) as process:
        try:
            yield
        finally:
            process.kill()


def reserve_address(stack: contextlib.ExitStack) -> str:
    """Returns a loopback address that refuses connections until a validator binds it."""
    reservation = stack.enter_context(socket.socket())
    reservation.bind(("127.0.0.1", 0))
    reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    return f"127.0.0.1:{reservation.getsockname()[1]}"


@pytest.fixture(scope="module")
def extended_ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    """Set 1 has added member-4."""
    directory = tmp_path_factory.mktemp("extended")
    with run_ledger(directory) as ledger, contextlib.ExitStack() as stack:
        devnet, description_path = ledger.devnet, directory / "member.toml"
        options = [f"--{it}-address={reserve_address(stack)}" for it in ["peer", "api"]]
        for role in ["governance", "validator"]:
            devnet.run_command("keygen", key_path := devnet.get_key_path(f"{role}-4"))
            options.append(f"--{role}-key={key_path}")
        description_path.write_text(devnet.run_command("describe", "member", "member-4", *options))
        with run_validator(devnet, devnet.directory / "validator-4", "--join", "--key", key_path):
            action = ["propose", "add-validator", str(description_path), "--json"]
            proposal_id = json.loads(devnet.run_governance(0, *action))["proposal"]
            for member_index in [1, 2]:
                devnet.run_governance(member_index, "approve", proposal_id)
            wait_for_set(devnet, 1)
            wait_until(lambda: devnet.run_command("status").count(" voting ") == 5)
            yield ledger


@pytest.fixture(scope="module")
def rotated_ledger(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Ledger]:
    """Sets 1 to 4 have rotated all keys. The key `retired` is the first one of validator 0."""
    with run_ledger(tmp_path_factory.mktemp("rotated")) as ledger:
        devnet = ledger.devnet
        shutil.copy(devnet.directory / "validator-0/validator.key", devnet.get_key_path("retired"))
        for index in range(4):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
        wait_until(lambda: devnet.run_command("status").count(" voting ") == 4)
        yield ledger


@pytest.mark.parametrize(
    ("fixture_name", "refused_connection_count", "validator_count"),
    [("extended_ledger", 0, 5), ("extended_ledger", 4, 5), ("rotated_ledger", 0, 4)],
)
def test_compare_reads_the_later_validators_and_entries(
    request: pytest.FixtureRequest,
    tmp_path: Path,
    fixture_name: str,
    refused_connection_count: int,
    validator_count: int,
) -> None:
    ledger: Ledger = request.getfixturevalue(fixture_name)
    position = ledger.submit_record()
    with Gateway(ledger.devnet, tmp_path) as gateway:
        gateway.refused_connection_count = refused_connection_count
        options = ledger.build_options(gateway.genesis_path)
        output = ledger.devnet.run_command("audit", "compare", *options)
    end_positions = [int(it) for it in re.findall(r"certified history.* position (\d+)", output)]
    assert len(end_positions) == validator_count, output
    assert max(end_positions) > position, output


def test_the_console_finds_a_record_of_a_later_member(
    extended_ledger: Ledger, tmp_path: Path
) -> None:
    devnet, record = extended_ledger.devnet, build_record()
    with Client(devnet.read_consortium(), devnet.register_key(tmp_path / "new.key", 4)) as client:
        position = client.submit(record, TIMEOUT_S).entry.position

    def is_replicated() -> bool:
        reports = json.loads(devnet.run_command("status", "--json"))
        return all(it.get("status", {}).get("entry_count", 0) > position for it in reports)

    wait_until(is_replicated)
    options = extended_ledger.build_options(copy_genesis(devnet.genesis_path, tmp_path / "reader"))
    assert [it["position"] for it in search_console(devnet, record, *options)] == [position]


def test_the_subscribe_command_learns_rotated_keys(rotated_ledger: Ledger, tmp_path: Path) -> None:
    devnet, position = rotated_ledger.devnet, rotated_ledger.submit_record()
    options = rotated_ledger.build_options(copy_genesis(devnet.genesis_path, tmp_path / "reader"))
    with start_command(devnet, "subscribe", "--start-position", position, *options) as process:
        assert process.stdout
        assert json.loads(process.stdout.readline())["position"] == position


def test_a_python_follower_learns_rotated_keys(rotated_ledger: Ledger, tmp_path: Path) -> None:
    devnet, position = rotated_ledger.devnet, rotated_ledger.submit_record()
    consortium = Consortium.read_files(copy_genesis(devnet.genesis_path, tmp_path / "reader"))
    config = ClientConfig(replica=rotated_ledger.replica)
    with Client(consortium, devnet.read_signer(), config) as client:
        assert next(client.follow(position, TIMEOUT_S)).position == position


def test_status_learns_rotated_keys_if_only_an_outdated_validator_answers(
    rotated_ledger: Ledger, tmp_path: Path
) -> None:
    devnet = rotated_ledger.devnet
    with contextlib.ExitStack() as stack, Gateway(devnet, tmp_path) as gateway:
        isolated_path = copy_genesis(devnet.genesis_path, tmp_path / "isolated")
        text = isolated_path.read_text()
        isolated_path.write_text(re.sub(r"127[\d.]+:\d+", lambda _: reserve_address(stack), text))
        options = ["--genesis", isolated_path, "--key", devnet.get_key_path("retired")]
        stack.enter_context(run_validator(devnet, tmp_path / "data", *options))
        devnet.run_command("status", *options[:2], "--validator=0", "--timeout-s", TIMEOUT_S)
        isolated_validator = Consortium.read_files(isolated_path).validators[0]
        gateway.upstream_addresses[0] = isolated_validator.api_address
        devnet.run_command("status", "--genesis", gateway.genesis_path, "--timeout-s", TIMEOUT_S)
    assert len(Consortium.read_files(gateway.genesis_path).committees) == 5


def test_evidence_is_verified_in_a_set_that_the_first_server_lacks(rotated_ledger: Ledger) -> None:
    async def reveal_first_change(call: Call, response: Any) -> None:
        if call.method == "GetSetChanges" and not call.requests[0].ByteSize():
            del response.changes[1:]

    devnet = rotated_ledger.devnet
    signer = Signer.read_key_file(devnet.directory / "validator-3/validator.key")
    text = sign_conflicting_votes(signer, devnet.read_consortium().ledger_id)
    with Interceptor(devnet) as proxy, proxy.open_client() as client:
        proxy.alter_response = reveal_first_change
        assert client.submit_evidence(parse_json(Evidence, text))
    assert proxy.altered_message_count
