"""The concurrent calls of one read.

A failed or silent call starts others. A response that is arriving is kept, and one further
validator at a time may prove faster.
"""

import asyncio
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any, Generic, TypeVar

from kiravale._progress import Progress
from kiravale._validator import ValidatorClient

T = TypeVar("T")
Read = Callable[[ValidatorClient], Coroutine[Any, Any, T]]

#: A transfer is hedged once in this many intervals, first after half as many.
_TRANSFER_HEDGE_INTERVAL_COUNT = 8


@dataclass(frozen=True)
class _Call(Generic[T]):
    client: ValidatorClient
    task: "asyncio.Task[T]"
    progress: Progress
    #: From this time, silence shows that its connection was dead before the read began.
    silence_deadline: float

    def cancel(self) -> None:
        """Only closing the socket discards the rest of a response in the server's send buffer."""
        if self.task.cancel() and self.progress.is_long_transfer():
            self.client.retire_connections()


class HedgedCalls(Generic[T]):
    """Yields at most one result per validator."""

    def __init__(self, clients: list[ValidatorClient], read: Read[T], interval_s: float) -> None:
        #: The validators that have neither a call nor a result.
        self._queue = clients
        self._read, self._interval_s = read, interval_s
        self._calls: list[_Call[T]] = []
        self._started_at, self._interval_count = time.monotonic(), 0
        self._next_hedge_interval = _TRANSFER_HEDGE_INTERVAL_COUNT // 2
        self._tasks: list[asyncio.Task[T]] = []

    async def receive_result(
        self, needed_count: int, is_obsolete: Callable[[], bool] = lambda: False
    ) -> _Call[T] | None:
        """Keeps at least `needed_count` calls running, and returns the next that ends, if any.

        It returns `None` within one interval after the read `is_obsolete`.
        """
        self._start_calls(max(needed_count - len(self._calls), 0))
        while self._calls and not is_obsolete():
            tasks = [call.task for call in self._calls]
            await asyncio.wait(tasks, timeout=self._interval_s, return_when=asyncio.FIRST_COMPLETED)
            if call := next((it for it in self._calls if it.task.done()), None):
                self._calls.remove(call)
                return call
            self._hedge_calls(needed_count)
        return None

    def requeue_calls(self) -> None:
        """Cancels the running calls. Their validators are called again after the others."""
        for call in list(self._calls):
            self._requeue_call(call)

    async def close(self) -> None:
        for call in self._calls:
            call.cancel()
        await asyncio.gather(*self._tasks, return_exceptions=True)

    def _start_calls(self, count: int) -> None:
        for client in self._queue[:count]:
            # A silence of less than two round trips does not show a dead connection.
            min_silence_s = client.session.dialer.get_duration(client.validator.api_address)
            silence_deadline = time.monotonic() + min_silence_s
            if self._interval_count and time.monotonic() >= self._started_at + min_silence_s:
                client.retire_silent_connections(self._started_at)
                silence_deadline = math.inf
            progress = Progress()
            self._tasks.append(progress.create_task(self._read(client)))
            self._calls.append(_Call(client, self._tasks[-1], progress, silence_deadline))
        del self._queue[:count]

    def _hedge_calls(self, needed_count: int) -> None:
        self._interval_count += 1
        for call in self._calls:
            call.progress.end_interval()
        transfers = [it for it in self._calls if it.progress.is_transferring()]
        transfers.sort(key=lambda it: -it.progress.total_bytes)
        for call in transfers[needed_count:]:
            if all(call.progress.is_redundant(it.progress) for it in transfers[:needed_count]):
                self._requeue_call(call)
        # A call that shares its connection with large responses may be queued behind them.
        busy_clients = [
            it.client
            for it in self._calls
            if it.progress.is_transferring() or it.client.has_transferred_within(self._interval_s)
        ]
        hedge_count = 0
        if len(busy_clients) < needed_count:
            hedge_count = len(self._calls) - len(busy_clients)
        elif (
            len(busy_clients) == needed_count
            and self._interval_count >= self._next_hedge_interval
            and any(it.try_start_hedge(2 * self._interval_s) for it in busy_clients)
        ):
            hedge_count = 1
            self._next_hedge_interval = self._interval_count + _TRANSFER_HEDGE_INTERVAL_COUNT
        if hedge_count > len(self._queue):
            for call in list(self._calls):
                if (
                    call.silence_deadline <= time.monotonic()
                    and not call.progress.total_bytes
                    and call.client.retire_silent_connections(self._started_at)
                ):
                    self._requeue_call(call)
        self._start_calls(hedge_count)

    def _requeue_call(self, call: _Call[T]) -> None:
        call.cancel()
        self._calls.remove(call)
        self._queue.append(call.client)
