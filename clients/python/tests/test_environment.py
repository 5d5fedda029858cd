"""A slow name server, a name with unusable addresses, and a slow clock."""

import asyncio
import json
import socket
import threading
import time
from typing import Any

import pytest

from devnet import Devnet
from kiravale import EntryKind, ExpiredError, Record, UnauthorizedError
from kiravale._grpc import Connection


def test_a_slow_look_up_serves_a_later_call_which_tries_every_address(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    validator = json.loads(devnet.genesis_path.read_text())["members"][0]["validator"]
    port, key = int(validator["api_address"].split(":")[1]), bytes.fromhex(validator["public_key"])
    may_answer, queried_hosts = threading.Event(), []
    get_address_info = socket.getaddrinfo

    def answer_query(host: str, *arguments: Any, **options: Any) -> list[Any]:
        queried_hosts.append(host)
        assert may_answer.wait(60)
        hosts = ["127.0.0.2", "127.0.0.3", "127.0.0.1"]
        return [get_address_info(it, *arguments, **options)[0] for it in hosts]

    async def open_connection(timeout_s: float) -> None:
        closing_server = await asyncio.start_server(lambda _, it: it.close(), "127.0.0.2", port)
        async with closing_server, asyncio.timeout(timeout_s):
            (await Connection.open(f"validator.test:{port}", key)).close("the test ends")

    monkeypatch.setattr(socket, "getaddrinfo", answer_query)
    for _ in range(3):
        with pytest.raises(TimeoutError):
            asyncio.run(open_connection(0.05))
    may_answer.set()
    with socket.create_server(("127.0.0.3", port)):
        asyncio.run(open_connection(60))
    assert queried_hosts == ["validator.test"]


def test_a_slow_clock_is_named(devnet: Devnet, monkeypatch: pytest.MonkeyPatch) -> None:
    read_clock_ns = time.time_ns
    monkeypatch.setattr(time, "time_ns", lambda: read_clock_ns() - 400 * 10**9)
    with devnet.open_client() as client, pytest.raises(ExpiredError, match="this machine's clock"):
        client.submit(Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"x"))


def test_a_client_works_again_once_its_clock_is_corrected(
    devnet: Devnet, monkeypatch: pytest.MonkeyPatch
) -> None:
    read_clock_ns = time.time_ns
    with devnet.open_client() as client:
        monkeypatch.setattr(time, "time_ns", lambda: read_clock_ns() + 86_400 * 10**9)
        with pytest.raises(UnauthorizedError, match="clock"):
            client.get_latest_head()
        monkeypatch.undo()
        assert client.submit(Record(EntryKind.LETTER_OF_CREDIT, "LC-1", b"x"), timeout_s=60)
        assert client.get_latest_head()
