"""Reads through a read replica that works, lags or is down."""

import asyncio
import base64
import contextlib
import itertools
import json
import signal
import socket
import subprocess
import time
from collections.abc import Iterator
from pathlib import Path

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from gateway import Gateway
from kiravale import (
    ClientConfig,
    EntryKind,
    FormatError,
    Record,
    Replica,
    Signer,
    UnavailableError,
)
from kiravale.crypto import build_statement
from test_reads import rotate_key, wait_for_set


@contextlib.contextmanager
def run_replica(
    devnet: Devnet, *init_options: object
) -> Iterator[tuple[Replica, "subprocess.Popen[bytes]"]]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    options = ["--data-directory", str(devnet.directory / "replica")]
    key_path = devnet.get_key_path("auditor-0")
    devnet.run_command("init", *options, *init_options, "--replica", address, "--key", key_path)
    with subprocess.Popen([EXECUTABLE, "run", *options]) as process:
        try:
            yield Replica(address, devnet.read_signer("auditor-0").public_key), process
        finally:
            process.kill()


def test_reads_use_the_replica_and_fail_over_to_validators(devnet: Devnet) -> None:
    def build_record() -> Record:
        return Record(EntryKind.LETTER_OF_CREDIT, "LC-replica", b"x")

    with (
        run_replica(devnet) as (replica, process),
        devnet.open_client(config=ClientConfig(replica=replica)) as client,
    ):
        wait_until(lambda: client.get_status().phase == "replica")
        first = client.submit(build_record(), TIMEOUT_S).entry
        client.get_latest_head(TIMEOUT_S)
        wait_until(lambda: client.get_status().entry_count > first.position)
        entries = client.follow(first.position, TIMEOUT_S)
        with devnet.pause_validators(0, 1, 2, 3):
            certificate = client.get_entry(first.position)
            assert certificate
            assert certificate.entry == first
            assert client.read_range(first.position, 1).entries == (first,)
            assert next(entries) == first

        expected = [first]
        for signal_number in [signal.SIGSTOP, signal.SIGKILL]:
            process.send_signal(signal_number)
            expected.append(client.submit(build_record(), TIMEOUT_S).entry)
            client.get_latest_head(TIMEOUT_S)
            assert [it.entry for it in client.get_timeline("LC-replica").entries] == expected
        records = (it for it in entries if it.request.envelope.trade_id == "LC-replica")
        assert list(itertools.islice(records, 2)) == expected[1:]


def test_only_a_server_that_hears_a_quorum_refuses_an_unknown_key_finally(tmp_path: Path) -> None:
    with Devnet(tmp_path) as devnet, run_replica(devnet) as (replica, _):
        devnet.run_command("keygen", key_path := tmp_path / "unknown.key")
        consortium, signer = devnet.read_consortium(), Signer.read_key_file(key_path)
        validator = consortium.validators[0]

        def read_status_code(address: str, server_key: bytes) -> bytes:
            claims = signer.public_key + int(1000 * (time.time() + 600)).to_bytes(8, "little")
            message = build_statement(
                "kiravale/access-token/v1", consortium.ledger_id, server_key + claims
            )
            token = base64.urlsafe_b64encode(
                b"\1" + claims + asyncio.run(signer.sign_message(message))
            )
            command = [
                "curl",
                "-skf",
                "--noproxy",
                "*",
                "-w%{http_code}",
                "--oauth2-bearer",
                token.decode(),
            ]
            return subprocess.run(
                [*command, f"https://{address}/v1/status"], capture_output=True
            ).stdout

        def read_status_codes() -> set[bytes]:
            return {
                read_status_code(validator.api_address, validator.public_key),
                read_status_code(replica.address, replica.public_key),
            }

        unauthenticated, unavailable = {b"401"}, {b"503"}
        wait_until(lambda: read_status_codes() == unauthenticated)
        with devnet.pause_validators(1, 2, 3):
            wait_until(lambda: read_status_codes() == unavailable)
        wait_until(lambda: read_status_codes() == unauthenticated)


def test_a_replica_serves_nothing_while_its_auditor_is_suspended(tmp_path: Path) -> None:
    with (
        Devnet(tmp_path, 5) as devnet,
        run_replica(devnet) as (replica, _),
        devnet.open_client(config=ClientConfig(replica=replica)) as client,
    ):
        name = json.loads(devnet.genesis_path.read_text())["auditors"][0]["name"]
        wait_until(lambda: client.get_status().phase == "replica")
        devnet.pass_proposal("propose", "suspend-auditor", name)
        wait_until(lambda: client.get_status().phase == "starting")
        devnet.pass_proposal("propose", "reinstate-auditor", name)
        wait_until(lambda: client.get_status().phase == "replica")


def test_a_replica_that_missed_key_rotations_detects_its_suspension(tmp_path: Path) -> None:
    with (
        Devnet(tmp_path) as devnet,
        run_replica(devnet) as (replica, process),
        devnet.open_client(config=ClientConfig(replica=replica)) as client,
    ):
        name = json.loads(devnet.genesis_path.read_text())["auditors"][0]["name"]

        def pass_proposal(action: str) -> None:
            output = devnet.run_governance(0, "propose", action, name, "--json")
            for member_index in [1, 2]:
                devnet.run_governance(member_index, "approve", json.loads(output)["proposal"])

        def has_phase(phase: str) -> bool:
            try:
                return client.get_status().phase == phase
            except UnavailableError:
                return False

        wait_until(lambda: has_phase("replica"))
        process.send_signal(signal.SIGSTOP)
        pass_proposal("suspend-auditor")
        for index in range(3):
            rotate_key(devnet, index)
            wait_for_set(devnet, index + 1)
        process.send_signal(signal.SIGCONT)
        wait_until(lambda: has_phase("starting"))
        pass_proposal("reinstate-auditor")
        wait_until(lambda: has_phase("replica"))


def test_refusals_of_servers_without_validator_keys_do_not_stop_a_replica(
    devnet: Devnet, tmp_path: Path
) -> None:
    """The validators of `devnet` take the addresses of the replica's validators."""
    with contextlib.ExitStack() as stack:
        with Devnet(tmp_path) as source:
            gateway = stack.enter_context(Gateway(source, tmp_path))
            replica, _ = stack.enter_context(run_replica(source, "--genesis", gateway.genesis_path))
            client = stack.enter_context(source.open_client(config=ClientConfig(replica=replica)))
            wait_until(lambda: client.get_status().phase == "replica")
        addresses = [it.api_address for it in devnet.read_consortium().validators]
        gateway.upstream_addresses = dict(enumerate(addresses))
        # That covers four polls of each address.
        expected_count = gateway.connection_count + 100
        wait_until(lambda: gateway.connection_count >= expected_count)
        assert client.get_status().phase == "replica"


def test_a_replica_key_in_hexadecimal_is_refused() -> None:
    with pytest.raises(FormatError, match="expected 32 bytes"):
        Replica("127.0.0.1:7200", b"ab" * 32)
