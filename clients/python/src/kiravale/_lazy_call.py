"""A submission that starts when its coroutine runs, unless a later call depends on it."""

import asyncio
import contextlib
import inspect
import threading
import weakref
from collections.abc import Awaitable, Callable, Coroutine, Iterable
from typing import Any, Generic, TypeVar

from kiravale._native import Reservation
from kiravale._operations import Session
from kiravale.request import Record

T = TypeVar("T")

#: Takes the records and their reservation, and returns a function that waits for the result.
StartCall = Callable[[Iterable[Record], Reservation | None], Callable[[], Awaitable[T]]]


class LazyCall(Generic[T]):
    """Its coroutine owns it."""

    def __init__(self, start_call: StartCall[T], records: Iterable[Record]) -> None:
        self._start_call, self._records = start_call, records
        #: Another thread's later call must wait until the native client has this one.
        self._lock = threading.RLock()
        self._reservation: Reservation | None = None
        self._wait_for_result: Callable[[], Awaitable[T]] | None = None

    def create_coroutine(self) -> Coroutine[Any, Any, T]:
        async def run_call() -> T:
            return await self._start_once()()

        self._coroutine = weakref.ref(coroutine := run_call())
        return coroutine

    def reserve_order(self, session: Session) -> None:
        """Makes it precede all later calls, and starts it soon unless it is cancelled."""
        with self._lock:
            if self._reservation or not self._is_unstarted():
                return
            try:
                records = session.encode_records(list(self._records))
                self._reservation = session.native.reserve_records(records)
            except Exception:
                # Its coroutine raises the same error.
                return
        try:
            loop = asyncio.get_running_loop()
        except RuntimeError:
            self._resolve_reservation()
        else:
            # A cancellation shows only after the task's first step. The second iteration of the
            # loop also follows that of a task which the caller has yet to create.
            loop.call_soon(loop.call_soon, self._resolve_reservation)

    def _resolve_reservation(self) -> None:
        if self._is_unstarted():
            # Its coroutine raises the same error.
            with contextlib.suppress(Exception):
                self._start_once()
        self._reservation = None

    def _is_unstarted(self) -> bool:
        coroutine = self._coroutine()
        is_open = coroutine and inspect.getcoroutinestate(coroutine) != inspect.CORO_CLOSED
        return bool(is_open) and not self._wait_for_result

    def _start_once(self) -> Callable[[], Awaitable[T]]:
        with self._lock:
            if not self._wait_for_result:
                self._wait_for_result = self._start_call(self._records, self._reservation)
            return self._wait_for_result
