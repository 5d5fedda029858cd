"""Connections that are full, dead or slow, and a small read budget."""

import asyncio
import re
import subprocess
from pathlib import Path

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import AsyncClient, EntryKind, Record
from kiravale._grpc import Connection
from kiravale._stream import Stream

DOCUMENT_BYTES = 200_000


def build_record(payload: bytes = b"paid") -> Record:
    return Record(EntryKind.PAYMENT_RELEASE, "LC-1", payload)


def test_more_subscriptions_than_one_connection_carries_all_deliver(devnet: Devnet) -> None:
    async def read_first_entries() -> None:
        client = AsyncClient(devnet.read_consortium(), devnet.read_signer())
        async with client, asyncio.timeout(TIMEOUT_S):
            entry = (await client.submit(build_record())).entry
            followers = [client.follow(entry.position) for _ in range(150)]
            assert await asyncio.gather(*(anext(it) for it in followers)) == [entry] * 150
            await client.submit(build_record())
            await asyncio.gather(*(follower.aclose() for follower in followers))

    asyncio.run(read_first_entries())


def test_a_client_whose_connections_are_all_dead_opens_a_new_one(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr("kiravale._grpc._KEEP_ALIVE_INTERVAL_S", TIMEOUT_S)
    connections, dead_connections = set[Connection](), set[Connection]()
    receive_data = Connection.data_received

    def receive_unless_dead(connection: Connection, data: bytes) -> None:
        connections.add(connection)
        if connection not in dead_connections:
            receive_data(connection, data)

    async def submit_record() -> None:
        consortium, record = devnet.read_consortium(), build_record()
        client = AsyncClient(consortium, devnet.read_signer())
        async with client, asyncio.timeout(TIMEOUT_S):
            for validator in consortium.validators:
                await client._session.select_validator(validator).get_status()
            dead_connections.update(connections)
            certificate = await client.submit(record)
        assert certificate.entry.request.envelope.request_id == record.request_id

    monkeypatch.setattr(Connection, "data_received", receive_unless_dead)
    asyncio.run(submit_record())


def test_after_repeated_timeouts_a_backlog_is_not_uploaded_at_once(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    """The first three streams stand for a send buffer: they take uploads, and deliver none."""
    flush_messages, first_flush_bytes = Stream.flush_messages, dict[Stream, int]()

    def flush_unless_buffered(stream: Stream) -> None:
        if stream.task and stream.unanswered_bytes:
            first_flush_bytes.setdefault(stream, stream.unanswered_bytes)
        if stream not in list(first_flush_bytes)[:3]:
            flush_messages(stream)

    monkeypatch.setattr(Stream, "flush_messages", flush_unless_buffered)
    with devnet.open_client() as client:
        client.submit_many([build_record(bytes(DOCUMENT_BYTES)) for _ in range(20)], TIMEOUT_S)
    assert list(first_flush_bytes.values())[3] < 3 * DOCUMENT_BYTES


def test_the_lookup_of_a_file_may_outlast_the_timeout_while_it_progresses(tmp_path: Path) -> None:
    """Each response takes 1.7 s of the read budget, and all take at least 17 s."""
    with Devnet(tmp_path) as devnet:
        config_paths = list(devnet.directory.glob("validator-*/config.toml"))
    for path in config_paths:
        text = re.sub(r"(?m)^read_key_mbit_s.*", "", path.read_text())
        path.write_text("read_key_mbit_s = 20\n" + text)
    rows = (f"payment_release,LC-{index},{'x' * DOCUMENT_BYTES}\n" for index in range(450))
    (tmp_path / "rows.csv").write_text("kind,trade_id,payload\n" + "".join(rows))
    with Devnet(tmp_path) as devnet:
        devnet.run_command("submit", "--file", tmp_path / "rows.csv", "--timeout-s", TIMEOUT_S)
        with pytest.raises(subprocess.CalledProcessError) as refusal:
            devnet.run_command("submit", "--file", tmp_path / "rows.csv", "--timeout-s", 12)
    assert refusal.value.returncode == 4, "expected the status of a wholly recorded file"
