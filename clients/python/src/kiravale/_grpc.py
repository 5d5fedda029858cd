"""gRPC calls over one HTTP/2 connection whose server must hold a pinned Ed25519 key.

`grpcio` cannot pin a key, and `grpclib` has no limit on the size of a response.
"""

import asyncio
import functools
import math
import ssl
import time
from collections.abc import Iterable
from typing import Self, cast
from urllib.parse import unquote

import h2.config
import h2.connection
import h2.events
import h2.exceptions
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from h2.errors import ErrorCodes
from h2.settings import SettingCodes

from kiravale._progress import MIN_TRANSFER_BYTES, record_received_bytes
from kiravale._resolver import resolve_host
from kiravale.errors import UnauthorizedError, UnavailableError

MAX_MESSAGE_BYTES = 4 << 20
_MAX_CALL_COUNT = 64
_STREAM_WINDOW_BYTES = 4 << 20
#: Calls that are not read from cannot exhaust it.
_CONNECTION_WINDOW_BYTES = 4 * _MAX_CALL_COUNT * _STREAM_WINDOW_BYTES
_MAX_WRITE_BUFFER_BYTES = 64 << 20
#: Time allowed for the handshakes with one address of a host. `Dialer` limits a caller's wait.
_CONNECT_TIMEOUT_S = 56
#: The Connection Attempt Delay of RFC 8305.
_ATTEMPT_DELAY_S = 0.25
#: A connection that is silent for one interval is sent a ping, and closed after a second one.
_KEEP_ALIVE_INTERVAL_S = 10
_REFUSED_KEY_STATUSES = (b"7", b"16")


class OverBudgetError(UnavailableError):
    """The read budget is exhausted."""


class UnknownKeyError(UnavailableError):
    """The server's TLS key is not the pinned one, as after a key rotation."""


class Call:
    """One HTTP/2 stream. Leaving its `with` block cancels it."""

    def __init__(self, connection: "Connection", stream_id: int) -> None:
        self._connection = connection
        self.stream_id = stream_id
        self.unsent_bytes = bytearray()
        self.is_input_complete = False
        self.received_bytes = bytearray()
        self.unacknowledged_count = 0
        self.headers: dict[bytes, bytes] = {}
        self.error: UnavailableError | None = None
        self.has_news = asyncio.Event()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._connection.close_call(self)

    def send_messages(self, messages: Iterable[bytes], is_last: bool = False) -> None:
        for message in messages:
            self.unsent_bytes += len(message).to_bytes(5, "big") + message
        self.is_input_complete = is_last
        self._connection.send_data()

    async def receive_headers(self) -> dict[bytes, bytes]:
        """Returns none if the call has failed before them."""
        while not self.headers and not self.error:
            self.has_news.clear()
            await self.has_news.wait()
        return self.headers

    async def receive_message(self) -> bytes:
        """Raises `UnavailableError` at the end of the stream, too."""
        while True:
            if len(self.received_bytes) >= 5:
                length = int.from_bytes(self.received_bytes[:5], "big")
                if length > MAX_MESSAGE_BYTES:
                    raise UnavailableError("a response is compressed or exceeds 4 MiB")
                if len(self.received_bytes) >= 5 + length:
                    message = bytes(self.received_bytes[5 : 5 + length])
                    del self.received_bytes[: 5 + length]
                    return message
            if self.error:
                raise self.error
            record_received_bytes(self.unacknowledged_count)
            self._connection.acknowledge_data(self)
            self.has_news.clear()
            await self.has_news.wait()

    def record_end(self, error: UnavailableError) -> None:
        self.error = self.error or error
        self.unsent_bytes.clear()
        self.is_input_complete = False
        self.has_news.set()


class Connection(asyncio.Protocol):
    def __init__(self, server_key: bytes | None) -> None:
        #: If `None`, it becomes that of the handshake.
        self.server_key = server_key
        #: The time of the last received data.
        self.active_at = time.monotonic()
        #: The time of the last frame of a large response.
        self.transferred_at = -math.inf
        self._state = h2.connection.H2Connection(h2.config.H2Configuration(client_side=True))
        self._calls: dict[int, Call] = {}
        self._transport: asyncio.Transport | None = None
        self._keep_alive_timer: asyncio.TimerHandle | None = None
        self._silent_interval_count = 0
        self.error: UnavailableError | None = None

    @classmethod
    async def open(cls, address: str, server_key: bytes | None) -> Self:
        """Tries the host's addresses until one proves `server_key`.

        The next is tried as soon as an attempt fails, or beside the earlier ones after a delay.
        """
        host, _, port = address.rpartition(":")
        host = host.strip("[]")
        attempts: set[asyncio.Task[Self]] = set()
        error: Exception | None = None
        try:
            ip_addresses = list(await resolve_host(host))
        except OSError as cause:
            ip_addresses, error = [], cause
        try:
            while ip_addresses or attempts:
                if ip_addresses:
                    handshake = cls._connect_socket(ip_addresses.pop(0), port, host, server_key)
                    attempts.add(asyncio.create_task(handshake))
                finished, _ = await asyncio.wait(
                    attempts, timeout=_ATTEMPT_DELAY_S, return_when=asyncio.FIRST_COMPLETED
                )
                for attempt in finished:
                    attempts.remove(attempt)
                    try:
                        return attempt.result()
                    except UnavailableError as cause:
                        error = cause
                    except (OSError, ValueError, OverflowError) as cause:
                        error = error or cause
        finally:
            for attempt in attempts:
                if not attempt.cancel() and not attempt.cancelled() and not attempt.exception():
                    attempt.result().close("the connection is not needed")
        error_type = UnknownKeyError if isinstance(error, UnknownKeyError) else UnavailableError
        raise error_type(f"connection to {address} failed: {error!r}")

    @classmethod
    async def _connect_socket(
        cls, ip_address: str, port: str, host: str, key: bytes | None
    ) -> Self:
        loop, connection = asyncio.get_running_loop(), cls(key)
        async with asyncio.timeout(_CONNECT_TIMEOUT_S):
            await loop.create_connection(
                lambda: connection,
                ip_address,
                int(port),
                ssl=_get_tls_context(),
                server_hostname=host,
            )
        if connection.error:
            raise connection.error
        return connection

    def is_idle(self) -> bool:
        return not self._calls

    def has_capacity(self) -> bool:
        return not self.error and len(self._calls) < _MAX_CALL_COUNT

    def start_call(self, method: str, token: str) -> Call:
        headers = {
            ":method": "POST",
            ":scheme": "https",
            ":authority": "kiravale",
            ":path": f"/kiravale.v1.{method}",
            "content-type": "application/grpc",
            "te": "trailers",
            "kiravale-flow-control": "1",
            "authorization": f"Bearer {token}",
        }
        try:
            stream_id = self._state.get_next_available_stream_id()
            self._state.send_headers(stream_id, list(headers.items()))
        except h2.exceptions.H2Error as error:
            self.close(f"HTTP/2 failed: {error!r}")
        if self.error:
            raise self.error
        call = self._calls[stream_id] = Call(self, stream_id)
        return call

    def close_call(self, call: Call) -> None:
        del self._calls[call.stream_id]
        call.record_end(UnavailableError("the call was cancelled"))
        stream = self._state.streams.get(call.stream_id)
        if not self.error and stream and stream.open:
            self._state.reset_stream(call.stream_id, ErrorCodes.CANCEL)
        self.acknowledge_data(call)

    def send_data(self) -> None:
        """Sends as much as the server's flow-control windows allow."""
        for call in self._calls.values():
            while call.unsent_bytes and not call.error:
                window = self._state.local_flow_control_window(call.stream_id)
                length = min(window, self._state.max_outbound_frame_size)
                if length <= 0:
                    break
                data = bytes(call.unsent_bytes[:length])
                del call.unsent_bytes[:length]
                is_last = call.is_input_complete and not call.unsent_bytes
                self._state.send_data(call.stream_id, data, end_stream=is_last)
        self._flush_frames()

    def acknowledge_data(self, call: Call) -> None:
        if not self.error:
            self._state.acknowledge_received_data(call.unacknowledged_count, call.stream_id)
            call.unacknowledged_count = 0
            self._flush_frames()

    def close(self, reason: str) -> None:
        self.error = self.error or UnavailableError(reason)
        for call in self._calls.values():
            call.record_end(self.error)
        if self._keep_alive_timer:
            self._keep_alive_timer.cancel()
        if self._transport:
            self._transport.abort()
            self._transport = None

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        certificate = transport.get_extra_info("ssl_object").getpeercert(binary_form=True)
        key = _parse_public_key(certificate)
        if key is None or self.server_key not in (None, key):
            expected = "an Ed25519 key" if self.server_key is None else self.server_key.hex()
            self.error = UnknownKeyError(f"the server's TLS key is not {expected}")
            self.close(str(self.error))
            return
        self.server_key = key
        self._state.initiate_connection()
        self._state.update_settings(
            {SettingCodes.INITIAL_WINDOW_SIZE: _STREAM_WINDOW_BYTES, SettingCodes.ENABLE_PUSH: 0}
        )
        self._state.increment_flow_control_window(_CONNECTION_WINDOW_BYTES)
        self._check_liveness()

    def connection_lost(self, exc: Exception | None) -> None:
        self.close(f"the connection was lost: {exc or 'closed by the server'}")

    def data_received(self, data: bytes) -> None:
        self._silent_interval_count, self.active_at = 0, time.monotonic()
        try:
            for event in self._state.receive_data(data):
                self._handle_event(event)
            self.send_data()
        except h2.exceptions.H2Error as error:
            self.close(f"HTTP/2 failed: {error!r}")

    def _handle_event(self, event: h2.events.Event) -> None:
        call = self._calls.get(getattr(event, "stream_id", 0))
        match event:
            case h2.events.ConnectionTerminated():
                self.close(f"the server ended the connection: {event.error_code!r}")
            case _ if call is None:
                pass
            case h2.events.DataReceived():
                if len(event.data) >= MIN_TRANSFER_BYTES:
                    self.transferred_at = self.active_at
                call.received_bytes += event.data
                call.unacknowledged_count += event.flow_controlled_length
                call.has_news.set()
            case h2.events.ResponseReceived() | h2.events.TrailersReceived():
                headers = call.headers = call.headers | dict(event.headers)
                call.has_news.set()
                if status := headers.get(b"grpc-status"):
                    message = unquote(headers.get(b"grpc-message", b""))
                    is_refused = status in _REFUSED_KEY_STATUSES
                    error_type = UnauthorizedError if is_refused else UnavailableError
                    # Other limits have the same status, but waiting need not end them.
                    if status == b"8" and "read budget" in message:
                        error_type = OverBudgetError
                    call.record_end(error_type(f"gRPC status {unquote(status)!r}: {message!r}"))
            case h2.events.StreamEnded() | h2.events.StreamReset():
                call.record_end(UnavailableError("the stream ended"))

    def _flush_frames(self) -> None:
        if self._transport and (data := self._state.data_to_send()):
            self._transport.write(data)
            # Flow control bounds the requests, but not the replies to a flood of pings.
            if self._transport.get_write_buffer_size() > _MAX_WRITE_BUFFER_BYTES:
                self.close("the server does not read")

    def _check_liveness(self) -> None:
        if self._silent_interval_count == 2:
            self.close("the server does not answer a ping")
            return
        if self._silent_interval_count == 1:
            self._state.ping(bytes(8))
        self._silent_interval_count += 1
        loop = asyncio.get_running_loop()
        self._keep_alive_timer = loop.call_later(_KEEP_ALIVE_INTERVAL_S, self._check_liveness)
        self._flush_frames()


@functools.cache
def _get_tls_context() -> ssl.SSLContext:
    """OpenSSL still verifies that the server holds the key in its certificate."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.check_hostname = False
    context.verify_mode = ssl.CERT_NONE
    context.set_alpn_protocols(["h2"])
    return context


def _parse_public_key(certificate: bytes | None) -> bytes | None:
    try:
        key = x509.load_der_x509_certificate(certificate or b"").public_key()
    except Exception:  # The library has several unrelated exception types for bad certificates.
        return None
    return key.public_bytes_raw() if isinstance(key, Ed25519PublicKey) else None
