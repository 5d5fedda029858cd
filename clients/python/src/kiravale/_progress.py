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
#: A response that arrives more slowly does not extend a timeout.
_MIN_RATE_BYTES_S = 4096

_observers = contextvars.ContextVar[tuple[Callable[[int], None], ...]]("observers")


def record_received_bytes(byte_count: int) -> None:
    for observer in _observers.get(()):
        observer(byte_count)


@contextlib.asynccontextmanager
async def limit_stall(period_s: float) -> AsyncIterator[None]:
    """Like `asyncio.timeout`, but repeats `period_s` while at least 4 KiB/s arrive, up to 4 MiB."""
    total_bytes = start_bytes = 0
    is_active = True

    def extend_timeout(byte_count: int) -> None:
        nonlocal total_bytes, start_bytes
        total_bytes += byte_count
        min_bytes = start_bytes + _MIN_RATE_BYTES_S * period_s
        # A background task that the block has started inherits this observer.
        if is_active and min_bytes <= total_bytes <= _MAX_TRANSFER_BYTES and not timeout.expired():
            start_bytes = total_bytes
            timeout.reschedule(asyncio.get_running_loop().time() + period_s)

    async with asyncio.timeout(period_s) as timeout:
        outer_observers = _observers.get(())
        _observers.set((*outer_observers, extend_timeout))
        try:
            yield
        finally:
            is_active = False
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
