"""Reads through a read replica that works, lags or is down."""

import contextlib
import itertools
import signal
import socket
import subprocess
from collections.abc import Iterator

import pytest

from devnet import EXECUTABLE, TIMEOUT_S, Devnet, wait_until
from kiravale import ClientConfig, EntryKind, FormatError, Record, Replica
from kiravale.v1.status_pb2 import PHASE_REPLICA


@contextlib.contextmanager
def run_replica(devnet: Devnet) -> Iterator[tuple[Replica, "subprocess.Popen[bytes]"]]:
    with socket.create_server(("127.0.0.1", 0)) as listener:
        address = f"127.0.0.1:{listener.getsockname()[1]}"
    options = ["--data-directory", str(devnet.directory / "replica")]
    devnet.run_command(
        "init", *options, "--replica", address, "--key", devnet.get_key_path("auditor-0")
    )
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
        wait_until(lambda: client.get_status().phase == PHASE_REPLICA)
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


def test_a_replica_key_in_hexadecimal_is_refused() -> None:
    with pytest.raises(FormatError, match="expected 32 bytes"):
        Replica("127.0.0.1:7200", b"ab" * 32)
