"""An HTTP/1.1 client with pinned TLS keys, which records every call and response."""

import asyncio
import base64
import ssl
import time
from collections import defaultdict
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any, BinaryIO
from urllib.parse import urlencode

import orjson
from cryptography import x509
from cryptography.hazmat.primitives.serialization import Encoding, PublicFormat

from black_box_check import formats
from black_box_check.cluster import API_PORT, Host
from black_box_check.formats import Json, SigningKey

# Above the longest pause plus the 11 s after which a validator must answer an admitted request.
CALL_TIMEOUT_S = 25
STREAM_IDLE_TIMEOUT_S = 2
MAX_RECORDED_PAYLOAD_BYTES = 1024
CONNECTION_ERRORS = (OSError, EOFError)
ROUTES = {
    "submit": "/v1/requests",
    "batch": "/v1/batches",
    "lookup": "/v1/requests/{client}/{request_id}",
    "entry": "/v1/entries/{position}",
    "range": "/v1/entries",
    "stream": "/v1/streams/{stream_id}",
}


@dataclass
class Connection:
    reader: asyncio.StreamReader
    writer: asyncio.StreamWriter
    server_key: str
    token: str

    async def send_request(
        self, operation: str, parameters: Json, body: Any
    ) -> tuple[int, dict[str, str]]:
        route = ROUTES.get(operation, f"/v1/{operation}")
        query = urlencode(
            {name: value for name, value in parameters.items() if f"{{{name}}}" not in route}
        )
        method, content = ("GET", b"") if body is None else ("POST", orjson.dumps(body))
        lines = [f"{method} {route.format(**parameters)}?{query} HTTP/1.1", "Host: validator"]
        lines += [f"Authorization: Bearer {self.token}", f"Content-Length: {len(content)}", "", ""]
        self.writer.write("\r\n".join(lines).encode() + content)
        status_line, *header_lines = (
            (await self.reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
        )
        fields = (line.split(":", 1) for line in header_lines)
        return int(status_line.split()[1]), {name.lower(): value.strip() for name, value in fields}

    async def read_chunks(self, headers: dict[str, str]) -> AsyncIterator[bytes]:
        if "content-length" in headers:
            yield await self.reader.readexactly(int(headers["content-length"]))
            return
        while length := int(await self.reader.readuntil(b"\r\n"), 16):
            yield (await self.reader.readexactly(length + 2))[:-2]
        await self.reader.readexactly(2)


def summarize_large_payloads(value: Any) -> None:
    """Replace each large record payload in a response by its length and SHA-256, to bound the
    history file.
    """
    if isinstance(value, dict) and "envelope" in value.get("rejection", ()):
        value.update(
            value.pop("rejection")
        )  # The history marks a rejection by the key `cause` of its request.
    elif isinstance(value, dict) and "envelope" in value:
        is_record = value["envelope"]["kind"] in formats.RECORD_KINDS
        if is_record and len(value.get("payload_base64", "")) > MAX_RECORDED_PAYLOAD_BYTES:
            value["payload_summary"] = formats.summarize_payload(value)
            del value["payload_base64"]
    elif isinstance(value, dict):
        for name in value.keys() & {
            "committed",
            "conflict",
            "stream_rejected",
            "certificate",
            "records",
            "entries",
            "entry",
            "request",
        }:
            summarize_large_payloads(value[name])
    elif isinstance(value, list):
        for item in value:
            summarize_large_payloads(item)


class Client:
    def __init__(self, ledger_id: str, history_file: BinaryIO) -> None:
        self.ledger_id = ledger_id
        self._history_file = history_file
        self._idle_connections: dict[tuple[str, str], list[Connection]] = defaultdict(list)
        # The certificate is self-signed; `_open_connection` compares its key with
        # `Host.pinned_keys`.
        self._tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        self._tls_context.check_hostname = False
        self._tls_context.verify_mode = ssl.CERT_NONE

    def record_event(self, event_type: str, **fields: Any) -> Json:
        event = {"type": event_type, "time": time.time(), **fields}
        summarize_large_payloads(event.get("body"))
        self._history_file.write(orjson.dumps(event) + b"\n")
        return event

    async def send_call(
        self,
        host: Host,
        caller: SigningKey,
        operation: str,
        parameters: Json,
        body: Any = None,
        **labels: Any,
    ) -> Json:
        """Return the recorded event, whose `status` is None if no complete response arrived."""
        call = self._build_call(host, caller, operation, parameters) | labels
        idle_connections, connection = self._idle_connections[host.name, caller.public_key], None
        try:
            async with asyncio.timeout(CALL_TIMEOUT_S):
                while idle_connections and idle_connections[-1].reader.at_eof():
                    idle_connections.pop().writer.close()
                connection = (
                    idle_connections.pop()
                    if idle_connections
                    else await self._open_connection(host, caller)
                )
                status, headers = await connection.send_request(operation, parameters, body)
                content = b"".join([chunk async for chunk in connection.read_chunks(headers)])
            call |= {"status": status, "headers": headers, "server_key": connection.server_key}
            call["body"] = orjson.loads(content)
            if status not in (401, 429):
                idle_connections.append(connection)
                connection = None
        except CONNECTION_ERRORS as error:
            call["error"] = type(error).__name__
        finally:
            if connection:
                connection.writer.close()
        return self.record_event("call", **call)

    async def follow_ledger(
        self, host: Host, caller: SigningKey, parameters: Json, duration_s: float
    ) -> int:
        """Record each line of a stream as a call whose `start_position` is the expected one; return
        the next.
        """
        call, connection, buffer = self._build_call(host, caller, "follow", parameters), None, b""
        position: int = parameters["start_position"]
        try:
            async with asyncio.timeout(STREAM_IDLE_TIMEOUT_S) as timeout:
                connection = await self._open_connection(host, caller)
                status, headers = await connection.send_request("follow", parameters, None)
                call |= {"headers": headers, "server_key": connection.server_key}
                async for chunk in connection.read_chunks(headers):
                    *lines, buffer = (buffer + chunk).split(b"\n")
                    for body in map(orjson.loads, lines):
                        call["status"] = None if status == 200 and "error" in body else status
                        call["parameters"] = parameters | {"start_position": position}
                        self.record_event("call", **call, body=body)
                        position += len(body.get("entries", ()))
                    if time.time() > call["start"] + duration_s:
                        break
                    timeout.reschedule(asyncio.get_running_loop().time() + STREAM_IDLE_TIMEOUT_S)
        except CONNECTION_ERRORS as error:
            self.record_event("call", **call | {"status": None}, error=type(error).__name__)
        finally:
            if connection:
                connection.writer.close()
        return position

    def _build_call(self, host: Host, caller: SigningKey, operation: str, parameters: Json) -> Json:
        call: Json = {"operation": operation, "parameters": parameters, "host": host.name}
        return call | {"caller": caller.public_key, "start": time.time(), "status": None}

    async def _open_connection(self, host: Host, caller: SigningKey) -> Connection:
        reader, writer = await asyncio.open_connection(
            host.client_address, API_PORT, ssl=self._tls_context
        )
        certificate = x509.load_der_x509_certificate(
            writer.get_extra_info("ssl_object").getpeercert(True)
        )
        server_key = certificate.public_key().public_bytes(Encoding.Raw, PublicFormat.Raw).hex()
        if server_key not in host.pinned_keys:
            raise RuntimeError(
                f"{host.name} has the TLS key {server_key}, expected one of {host.pinned_keys}"
            )
        claims = formats.decode_hex(caller.public_key) + formats.encode_u64(
            int(time.time() + 3000) * 1000
        )
        body = formats.decode_hex(server_key) + claims
        signature = caller.sign_message(
            formats.encode_statement("kiravale/access-token/v1", self.ledger_id, body)
        )
        token = base64.urlsafe_b64encode(b"\1" + claims + signature).rstrip(b"=").decode()
        return Connection(reader, writer, server_key, token)
