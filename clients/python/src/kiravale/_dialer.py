"""The timeouts of a client's handshakes, which follow the measured durations of earlier ones.

A dial must fail soon, because its caller then tries another validator. So an attempt continues
after its timeout, and its duration applies to all later dials of the client.
"""

import asyncio
import heapq
import time

from kiravale._grpc import Connection, UnknownKeyError
from kiravale.errors import UnavailableError

_MIN_TIMEOUT_S = 5.0


class Dialer:
    def __init__(self) -> None:
        #: For each address, the duration of its last handshake, unless a later dial has timed out.
        self._durations_s: dict[str, float] = {}
        #: The attempts that have timed out, at most one per address.
        self._late_attempts: dict[str, asyncio.Task[Connection]] = {}
        self._is_closed = False

    def get_min_duration(self) -> float:
        """Returns the seconds of a handshake with the nearest server, which is two round trips."""
        return min(self._durations_s.values(), default=0)

    def get_duration(self, address: str) -> float:
        """Returns the seconds of the last handshake with `address`, or 0 if none is measured."""
        return self._durations_s.get(address, 0)

    def get_quorum_duration(self, fault_limit: int) -> float:
        """Returns the longest duration apart from `fault_limit` servers', or else the shortest."""
        return min(heapq.nlargest(fault_limit + 1, self._durations_s.values()), default=0)

    async def open_connection(self, address: str, server_key: bytes | None) -> Connection:
        duration_s = self._durations_s.get(address)
        timeout_s = max(_MIN_TIMEOUT_S, 2 * (duration_s or self.get_min_duration()))
        attempt = asyncio.create_task(self._measure_attempt(address, server_key))
        try:
            await asyncio.wait([attempt], timeout=timeout_s)
        except asyncio.CancelledError:
            attempt.add_done_callback(_discard_connection)
            attempt.cancel()
            raise
        late_attempt = self._late_attempts.get(address)
        if attempt.done():
            if late_attempt:
                late_attempt.cancel()
            return attempt.result()
        if self._durations_s.get(address) == duration_s:
            self._durations_s.pop(address, None)
        attempt.add_done_callback(_discard_connection)
        if self._is_closed or (late_attempt and not late_attempt.done()):
            attempt.cancel()
        else:
            self._late_attempts[address] = attempt
        raise UnavailableError(f"connection to {address} failed: timeout after {timeout_s:.1f} s")

    def close(self) -> None:
        self._is_closed = True
        for attempt in self._late_attempts.values():
            attempt.cancel()

    async def _measure_attempt(self, address: str, server_key: bytes | None) -> Connection:
        started_at = time.monotonic()
        try:
            connection = await Connection.open(address, server_key)
        except UnknownKeyError:
            self._durations_s[address] = time.monotonic() - started_at
            raise
        self._durations_s[address] = time.monotonic() - started_at
        return connection


def _discard_connection(attempt: asyncio.Task[Connection]) -> None:
    if not attempt.cancelled() and not attempt.exception():
        attempt.result().close("the connection is not needed")
