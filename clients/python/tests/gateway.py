"""A proxy between clients and a devnet that emulates the clients' link."""

import asyncio
import contextlib
import functools
import json
import socket
import threading
import time
from pathlib import Path
from typing import Self

from devnet import Devnet

_SEGMENT_BYTES = 4096


class Gateway:
    """Clients reach it through `genesis_path`. Its attributes may change while it runs."""

    def __init__(self, devnet: Devnet, directory: Path) -> None:
        self.genesis_path = directory / "genesis.json"
        self._genesis = json.loads(devnet.genesis_path.read_text())
        #: The downlink, which all connections share.
        self.rate_bytes_s, self.round_trip_s = float("inf"), 0.0
        #: The duration of a TCP handshake.
        self.connect_delay_s = 0.0
        self.uplink_bytes_s, self.uploaded_bytes = float("inf"), 0
        #: A further limit for each connection of a validator.
        self.validator_rates_bytes_s: dict[int, float] = {}
        #: Replaces the address to which new connections of a validator are relayed.
        self.upstream_addresses: dict[int, str] = {}
        self.downloaded_bytes = self.connection_count = 0
        #: The first so many connections discard their data.
        self.dead_connection_count = 0
        #: A connection is closed at once while `connection_count` is at most this.
        self.refused_connection_count = 0
        self._available_at = self._uplink_available_at = 0.0
        self._writers: list[asyncio.StreamWriter] = []
        self._relays: list[asyncio.Task[object]] = []
        self._is_ready, self._is_stopped = threading.Event(), threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve_clients()))

    def __enter__(self) -> Self:
        self._thread.start()
        self._is_ready.wait()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    async def _serve_clients(self) -> None:
        listeners = []
        with contextlib.ExitStack() as stack:
            for index, member in enumerate(self._genesis["members"]):
                address = member["validator"]["api_address"]
                relay = functools.partial(self._relay_connection, index, address)
                server = await asyncio.start_server(relay, "127.0.0.1", 0)
                stack.callback(server.close)
                listeners.append(server.sockets[0])
                port = server.sockets[0].getsockname()[1]
                member["validator"]["api_address"] = f"127.0.0.1:{port}"
            self.genesis_path.write_text(json.dumps(self._genesis))
            self._is_ready.set()
            await asyncio.to_thread(self._is_stopped.wait)
            # A connection that is accepted just before `server.close` would never be closed.
            for listener in listeners:
                asyncio.get_running_loop().remove_reader(listener)
            await self._close_connections()

    async def _close_connections(self) -> None:
        # `close` waits for unsent data, and a task that is cancelled early closes no socket.
        while asyncio.all_tasks() != {asyncio.current_task()} or self._writers:
            while self._writers:
                transport = self._writers.pop().transport
                if not transport.is_closing() or transport.get_write_buffer_size():
                    transport.abort()
            for task in self._relays:
                task.cancel()
            await asyncio.sleep(0.01)

    async def _relay_connection(
        self, index: int, address: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        self.connection_count = number = self.connection_count + 1
        self._writers.append(writer)
        self._relays.extend(filter(None, [asyncio.current_task()]))

        def deliver_data(sink: asyncio.StreamWriter, data: bytes) -> None:
            if number > self.dead_connection_count and not sink.is_closing():
                sink.write(data)

        async def copy_data(source: asyncio.StreamReader, sink: asyncio.StreamWriter) -> None:
            with contextlib.closing(sink), contextlib.suppress(OSError):
                while not sink.is_closing() and (data := await source.read(_SEGMENT_BYTES)):
                    if sink is writer:
                        await self._wait_for_downlink(index, len(data))
                    else:
                        await self._wait_for_uplink(len(data))
                    loop = asyncio.get_running_loop()
                    loop.call_later(self.round_trip_s / 2, deliver_data, sink, data)

        with contextlib.closing(writer), contextlib.suppress(OSError, asyncio.CancelledError):
            if number > self.refused_connection_count:
                await asyncio.sleep(self.connect_delay_s)
                host, port = self.upstream_addresses.get(index, address).split(":")
                responses, requests = await asyncio.open_connection(
                    host, port, limit=_SEGMENT_BYTES
                )
                self._writers.append(requests)
                # A task that is cancelled before it starts does not close its sink.
                with contextlib.closing(requests):
                    upstream = requests.get_extra_info("socket")
                    upstream.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
                    await asyncio.gather(copy_data(reader, requests), copy_data(responses, writer))

    async def _wait_for_downlink(self, index: int, byte_count: int) -> None:
        if rate_bytes_s := self.validator_rates_bytes_s.get(index):
            await asyncio.sleep(byte_count / rate_bytes_s)
        now = time.monotonic()
        self._available_at = max(self._available_at, now) + byte_count / self.rate_bytes_s
        self.downloaded_bytes += byte_count
        await asyncio.sleep(self._available_at - now)

    async def _wait_for_uplink(self, byte_count: int) -> None:
        now, duration_s = time.monotonic(), byte_count / self.uplink_bytes_s
        self._uplink_available_at = max(self._uplink_available_at, now) + duration_s
        self.uploaded_bytes += byte_count
        await asyncio.sleep(self._uplink_available_at - now)
