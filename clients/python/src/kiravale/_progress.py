"""Measures the response bytes of a task, which distinguish a slow call from a silent one."""

import asyncio
import contextlib
import contextvars
from collections.abc import AsyncIterator, Callable, Coroutine
from typing import Any, TypeVar

T = TypeVar("T")

#: Fewer bytes are no large response. A certified head has about as many.
MIN_TRANSFER_BYTES = 8 << 10
#: A transfer that has received fewer in each of this many intervals counts as silent.
_MAX_IDLE_INTERVAL_COUNT = 3
#: The limit of a message. A stream that sends more without a result makes no progress.
_MAX_TRANSFER_BYTES = 4 << 20
#: Bytes of other calls beyond this count do not extend a timeout.
_MAX_SHARED_BYTES = 64 * _MAX_TRANSFER_BYTES
#: A response that arrives more slowly does not extend a timeout.
_MIN_RATE_BYTES_S = 4096

_observers = contextvars.ContextVar[tuple[Callable[[int], None], ...]]("observers")


def record_received_bytes(byte_count: int) -> None:
    for observer in _observers.get(()):
        observer(byte_count)


class ByteCounter:
    """The bytes that one or more tasks have received."""

    def __init__(self) -> None:
        self.byte_count = 0

    def add_bytes(self, byte_count: int) -> None:
        self.byte_count += byte_count


@contextlib.asynccontextmanager
async def limit_stall(period_s: float, shared: ByteCounter | None = None) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but repeats `period_s` while at least 4 KiB/s arrive, up to 4 MiB.

    The rate is that of all blocks with one `shared`, whose responses queue behind each other.
    """
    own, loop = ByteCounter(), asyncio.get_running_loop()
    counter = shared or own
    max_bytes = counter.byte_count + _MAX_SHARED_BYTES
    timer: asyncio.TimerHandle

    def check_progress(start_bytes: int) -> None:
        nonlocal timer
        min_bytes = start_bytes + _MIN_RATE_BYTES_S * period_s
        if min_bytes <= counter.byte_count <= max_bytes and own.byte_count <= _MAX_TRANSFER_BYTES:
            timer = loop.call_later(period_s, check_progress, counter.byte_count)
        else:
            timeout.reschedule(loop.time())

    async with asyncio.timeout(None) as timeout:
        timer = loop.call_later(period_s, check_progress, counter.byte_count)
        outer_observers = _observers.get(())
        # An enclosing block may already count for `shared`.
        _observers.set(tuple({*outer_observers, own.add_bytes, counter.add_bytes}))
        try:
            yield
        finally:
            timer.cancel()
            _observers.set(outer_observers)


class Progress:
    """The bytes that one task has received, in total and in its last complete interval."""

    def __init__(self) -> None:
        self.total_bytes = self._interval_start_bytes = self._last_interval_bytes = 0
        self._idle_interval_count = 0

    def create_task(self, coroutine: Coroutine[Any, Any, T]) -> "asyncio.Task[T]":
        context = contextvars.copy_context()
        context.run(_observers.set, (self._add_bytes,))
        return asyncio.create_task(coroutine, context=context)

    def end_interval(self) -> None:
        self._last_interval_bytes = self.total_bytes - self._interval_start_bytes
        self._interval_start_bytes = self.total_bytes
        is_idle = self._last_interval_bytes < MIN_TRANSFER_BYTES
        self._idle_interval_count = self._idle_interval_count + 1 if is_idle else 0

    def is_transferring(self) -> bool:
        """Returns whether a large response is arriving."""
        return (
            MIN_TRANSFER_BYTES <= self.total_bytes <= _MAX_TRANSFER_BYTES
            and self._idle_interval_count < _MAX_IDLE_INTERVAL_COUNT
        )

    def is_long_transfer(self) -> bool:
        """Returns whether such a response has been arriving since before the current interval."""
        return self.is_transferring() and self._interval_start_bytes >= MIN_TRANSFER_BYTES

    def is_redundant(self, leader: "Progress") -> bool:
        """Returns whether it trails `leader`, at no more than twice its rate for an interval.

        Two transfers on one saturated link have similar rates.
        """
        return (
            self.is_transferring()
            and leader.is_transferring()
            and self._last_interval_bytes < self.total_bytes <= leader.total_bytes
            and self._last_interval_bytes <= 2 * leader._last_interval_bytes
        )

    def _add_bytes(self, byte_count: int) -> None:
        self.total_bytes += byte_count
