"""Timeouts that must grow with the round trip, and that must not grow with retries."""

import json
import socket
import subprocess
from pathlib import Path

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet
from gateway import Gateway
from kiravale import Client, Consortium, EntryKind, Record


@pytest.mark.parametrize("uses_python", [False, True])
def test_a_submission_commits_although_each_handshake_outlasts_the_first_timeout(
    devnet: Devnet, tmp_path: Path, uses_python: bool
) -> None:
    with Gateway(devnet, tmp_path) as gateway:
        gateway.round_trip_s = 5.2
        if uses_python:
            record = Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid")
            consortium = Consortium.read_files(gateway.genesis_path)
            with Client(consortium, devnet.read_signer()) as client:
                assert client.submit(record, TIMEOUT_S).entry.request.payload == b"paid"
        else:
            options = ["--kind=payment_release", "--trade-id=LC-1", "--payload=paid"]
            options += [f"--genesis={gateway.genesis_path}", f"--timeout-s={TIMEOUT_S}"]
            assert "position" in devnet.run_command("submit", *options)


@pytest.mark.parametrize("uses_python", [False, True])
def test_a_round_trip_above_the_response_timeout_does_not_replace_connections(
    devnet: Devnet, tmp_path: Path, uses_python: bool
) -> None:
    with Gateway(devnet, tmp_path) as gateway:
        # A handshake takes 3.1 s, and a call 1.3 s.
        gateway.round_trip_s, gateway.connect_delay_s = 1.3, 1.8
        if uses_python:
            consortium = Consortium.read_files(gateway.genesis_path)
            with Client(consortium, devnet.read_signer()) as client:
                for _ in range(3):
                    client.get_latest_head(TIMEOUT_S)
        else:
            options = [f"--genesis={gateway.genesis_path}", f"--timeout-s={TIMEOUT_S}"]
            devnet.run_command("governance", "list", *options)
    assert gateway.connection_count < 2 * 4


def test_the_retries_of_a_command_without_a_quorum_end_at_its_timeout(tmp_path: Path) -> None:
    """The answers of 8 validators to each attempt exceed the rate that extends a timeout."""
    with Devnet(tmp_path, 13) as devnet, socket.socket() as closed_socket:
        with devnet.open_client() as client:
            client.submit(Record(EntryKind.PAYMENT_RELEASE, "LC-1", b"paid"), TIMEOUT_S)
        closed_socket.bind(("127.0.0.1", 0))
        port, genesis = closed_socket.getsockname()[1], json.loads(devnet.genesis_path.read_text())
        for index, member in enumerate(genesis["members"][8:], 1):
            member["validator"]["api_address"] = f"127.0.0.{index}:{port}"
        (tmp_path / "genesis.json").write_text(json.dumps(genesis))
        result = subprocess.run(
            [
                EXECUTABLE,
                "governance",
                "list",
                "--timeout-s=5",
                f"--genesis={tmp_path}/genesis.json",
            ],
            env=devnet.build_environment(),
            capture_output=True,
            text=True,
            timeout=TIMEOUT_S,
        )
    assert result.returncode == 1 and "timeout after 5s" in result.stderr
