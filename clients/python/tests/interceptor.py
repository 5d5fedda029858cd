"""A gRPC proxy that holds the keys of a devnet's validators, and alters their calls."""

import asyncio
import contextlib
import datetime
import functools
import json
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
from collections import defaultdict
from collections.abc import AsyncIterator, Awaitable, Callable
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Self

from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey
from cryptography.hazmat.primitives.serialization import Encoding, load_pem_private_key
from google.protobuf import descriptor_pb2, descriptor_pool, message_factory
from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.errors import ErrorCodes
from h2.exceptions import ProtocolError
from h2.settings import SettingCodes, Settings

from devnet import REPOSITORY, Devnet
from kiravale import AsyncClient, Client, ClientConfig, Consortium

_STREAM_EVENT_TYPES = (
    events.RequestReceived,
    events.ResponseReceived,
    events.DataReceived,
    events.TrailersReceived,
    events.StreamReset,
)


class ResetCallError(Exception):
    """A hook raises it to fail its call."""


class DropMessageError(Exception):
    """A hook raises it to discard its message."""


@dataclass
class Call:
    validator_index: int
    #: Such as "GetEntry".
    method: str
    requests: list[Any] = field(default_factory=list)
    #: As the validator sent them.
    responses: list[Any] = field(default_factory=list)
    grpc_status: int | None = None


#: It may delay or edit the protobuf message, or return bytes that replace it.
Hook = Callable[[Call, Any], Awaitable[bytes | None]]


async def pass_message(_call: Call, _message: Any) -> None:
    pass


async def frame_message(data: bytes) -> AsyncIterator[bytes]:
    yield len(data).to_bytes(5) + data


async def wait_forever() -> None:
    await asyncio.Event().wait()


class Interceptor:
    """Clients reach it through `genesis_path`. Its hooks may change while it runs."""

    def __init__(self, devnet: Devnet) -> None:
        self._devnet, self._directory = devnet, Path(tempfile.mkdtemp(dir=devnet.directory.parent))
        self.genesis_path = self._directory / "genesis.json"
        self.alter_request: Hook = pass_message
        self.alter_response: Hook = pass_message
        #: Yields the bytes of a response, with gRPC's length prefix.
        self.frame_response: Callable[[Call, bytes], AsyncIterator[bytes]] = lambda _, data: (
            frame_message(data)
        )
        self.calls: list[Call] = []
        self.altered_message_count = 0
        self._is_ready, self._is_stopped = threading.Event(), threading.Event()
        self._thread = threading.Thread(target=lambda: asyncio.run(self._serve_clients()))

    def __enter__(self) -> Self:
        load_descriptors()
        self._thread.start()
        self._is_ready.wait()
        return self

    def __exit__(self, *_: object) -> None:
        self._is_stopped.set()
        self._thread.join()

    def open_client(self, config: ClientConfig | None = None) -> Client:
        return Client(Consortium.read_files(self.genesis_path), self._devnet.read_signer(), config)

    def open_async_client(self, config: ClientConfig | None = None) -> AsyncClient:
        consortium = Consortium.read_files(self.genesis_path)
        return AsyncClient(consortium, self._devnet.read_signer(), config)

    def list_calls(self, method: str) -> list[Call]:
        return [call for call in self.calls if call.method == method]

    def withhold_calls(self, is_withheld: Callable[[Call], bool]) -> None:
        async def withhold_request(call: Call, _: Any) -> None:
            if is_withheld(call):
                await wait_forever()

        self.alter_request = withhold_request

    def reset_calls(self, is_reset: Callable[[Call], bool]) -> None:
        async def reset_call(call: Call, _: Any) -> None:
            if is_reset(call):
                raise ResetCallError

        self.alter_request = reset_call

    async def _serve_clients(self) -> None:
        genesis = json.loads(self._devnet.genesis_path.read_text())
        async with asyncio.TaskGroup() as group:
            tasks = []
            for index, member in enumerate(genesis["members"]):
                listener, validator = socket.create_server(("127.0.0.1", 0)), member["validator"]
                accepting = self._accept_connections(listener, index, validator["api_address"])
                tasks.append(group.create_task(accepting))
                validator["api_address"] = f"127.0.0.1:{listener.getsockname()[1]}"
            self.genesis_path.write_text(json.dumps(genesis))
            self._is_ready.set()
            await asyncio.to_thread(self._is_stopped.wait)
            for task in tasks:
                task.cancel()

    async def _accept_connections(self, listener: socket.socket, index: int, address: str) -> None:
        key_path = self._devnet.directory / f"validator-{index}/validator.key"
        context = build_server_context(key_path, self._directory / f"{index}.pem")
        listener.setblocking(False)
        with listener:
            async with asyncio.TaskGroup() as group:
                while True:
                    connection = await accept_connection(listener)
                    task = group.create_task(
                        self._relay_connection(connection, context, index, address)
                    )
                    task.add_done_callback(functools.partial(close_socket, connection))

    async def _relay_connection(
        self, connection: socket.socket, context: ssl.SSLContext, index: int, address: str
    ) -> None:
        loop, (host, port) = asyncio.get_running_loop(), address.split(":")
        client, server = _Peer(is_server=False), _Peer(is_server=True)
        upstream_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        upstream_context.check_hostname, upstream_context.verify_mode = False, ssl.CERT_NONE
        upstream_context.set_alpn_protocols(["h2"])
        with contextlib.suppress(OSError), contextlib.closing(client), contextlib.closing(server):
            await loop.create_connection(lambda: server, host, int(port), ssl=upstream_context)
            await loop.connect_accepted_socket(lambda: client, connection, ssl=context)
            async with asyncio.TaskGroup() as group:
                tasks: list[asyncio.Task[object]] = [group.create_task(server.requests.get())]
                tasks[0].add_done_callback(lambda _: client.close())
                while request := await client.requests.get():
                    service, name = dict(request.headers)[b":path"].decode().split("/")[1:]
                    method = load_descriptors().FindMethodByName(f"{service}.{name}")
                    self.calls.append(call := Call(index, name))
                    for direction in [
                        (client, server, method.input_type),
                        (server, client, method.output_type),
                    ]:
                        tasks.append(
                            group.create_task(
                                self._relay_stream(call, request.stream_id, *direction)
                            )
                        )
                for task in tasks:
                    task.cancel()

    async def _relay_stream(
        self, call: Call, stream_id: int, source: "_Peer", sink: "_Peer", descriptor: Any
    ) -> None:
        buffer, message_type = b"", message_factory.GetMessageClass(descriptor)
        try:
            while not isinstance(
                event := await source.streams[stream_id].get(), events.StreamReset
            ):
                if isinstance(event, events.DataReceived):
                    buffer += event.data
                    while len(buffer) >= (end := 5 + int.from_bytes(buffer[1:5])):
                        with contextlib.suppress(DropMessageError):
                            data = await self._run_hook(
                                call, message_type, buffer[5:end], source.is_server
                            )
                            async for chunk in (
                                self.frame_response(call, data)
                                if source.is_server
                                else frame_message(data)
                            ):
                                await sink.send_data(stream_id, chunk)
                        buffer = buffer[end:]
                    if event.stream_ended:
                        sink.connection.end_stream(stream_id)
                else:
                    if status := dict(event.headers).get(b"grpc-status"):
                        call.grpc_status = int(status)
                    sink.connection.send_headers(stream_id, event.headers, bool(event.stream_ended))
                sink.flush_frames()
        except (ResetCallError, ProtocolError):
            pass
        for peer in [source, sink]:
            with contextlib.suppress(ProtocolError):
                peer.connection.reset_stream(stream_id, ErrorCodes.CANCEL)
            peer.flush_frames()

    async def _run_hook(
        self, call: Call, message_type: Any, data: bytes, is_response: bool
    ) -> bytes:
        original, message = message_type.FromString(data), message_type.FromString(data)
        (call.responses if is_response else call.requests).append(original)
        result = await (self.alter_response if is_response else self.alter_request)(call, message)
        if result is None:
            result = data if message == original else message.SerializeToString()
        self.altered_message_count += result != data
        return result


class _Peer(asyncio.Protocol):
    """The HTTP/2 connection to a client or to a validator."""

    def __init__(self, *, is_server: bool) -> None:
        self.is_server = is_server
        self.connection = H2Connection(H2Configuration(client_side=is_server))
        # That is the limit of a validator.
        limit = {SettingCodes.MAX_CONCURRENT_STREAMS: 128}
        self.connection.local_settings = Settings(is_server, limit)
        #: The start of each call, and then `None`.
        self.requests = asyncio.Queue[events.RequestReceived | None]()
        self.streams = defaultdict[int, asyncio.Queue[Any]](asyncio.Queue)
        self._has_received = asyncio.Event()
        self._transport: Any = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = transport
        transport.get_extra_info("socket").setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.connection.initiate_connection()
        self.flush_frames()

    def connection_lost(self, _: Exception | None) -> None:
        self.requests.put_nowait(None)

    def data_received(self, data: bytes) -> None:
        for event in self.connection.receive_data(data):
            if isinstance(event, events.RequestReceived):
                self.requests.put_nowait(event)
            if isinstance(event, events.DataReceived):
                self.connection.acknowledge_received_data(
                    event.flow_controlled_length, event.stream_id
                )
            if isinstance(event, _STREAM_EVENT_TYPES):
                self.streams[event.stream_id].put_nowait(event)
        self._has_received.set()
        self.flush_frames()

    async def send_data(self, stream_id: int, data: bytes) -> None:
        while data:
            if self._transport.is_closing():
                raise ResetCallError
            if length := min(self.connection.local_flow_control_window(stream_id), 16 << 10):
                self.connection.send_data(stream_id, data[:length])
                self.flush_frames()
                data = data[length:]
            else:
                self._has_received.clear()
                await self._has_received.wait()

    def flush_frames(self) -> None:
        if not self._transport.is_closing():
            self._transport.write(self.connection.data_to_send())

    def close(self) -> None:
        if self._transport:
            self._transport.abort()


async def accept_connection(listener: socket.socket) -> socket.socket:
    """A task that is cancelled in `loop.sock_accept` can leave the accepted socket unclosed."""
    loop, is_readable = asyncio.get_running_loop(), asyncio.Event()
    loop.add_reader(listener, is_readable.set)
    try:
        while True:
            await is_readable.wait()
            is_readable.clear()
            with contextlib.suppress(BlockingIOError):
                return listener.accept()[0]
    finally:
        loop.remove_reader(listener)


def close_socket(connection: socket.socket, _task: object) -> None:
    connection.close()


@functools.cache
def load_descriptors() -> Any:
    paths = ["kiravale/v1/ledger.proto", "kiravale/v1/governance.proto"]
    options = ["-I.", "--include_imports", "--descriptor_set_out=/dev/stdout"]
    command = [sys.executable, "-m", "grpc_tools.protoc", *options, *paths]
    output = subprocess.check_output(command, cwd=REPOSITORY / "proto")
    pool: Any = descriptor_pool.DescriptorPool()
    for file in descriptor_pb2.FileDescriptorSet.FromString(output).file:
        pool.Add(file)
    return pool


def build_server_context(key_path: Path, certificate_path: Path) -> ssl.SSLContext:
    key = load_pem_private_key(key_path.read_bytes(), None)
    assert isinstance(key, Ed25519PrivateKey)
    name, now = x509.Name.from_rfc4514_string("CN=validator"), datetime.datetime.now()
    certificate = x509.CertificateBuilder(name, name, key.public_key(), 1, now, now).sign(key, None)
    certificate_path.write_bytes(certificate.public_bytes(Encoding.PEM))
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(certificate_path, key_path)
    context.set_alpn_protocols(["h2"])
    return context
