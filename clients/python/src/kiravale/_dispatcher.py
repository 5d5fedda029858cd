"""Delivers the events of a client's calls to the futures of one event loop."""

import asyncio
import itertools
from collections.abc import Callable
from typing import Any, TypeVar

from kiravale import _values
from kiravale._native import Call, EventRoute, Mailbox
from kiravale._operations import EventKind, Operation, Session
from kiravale.certificate import CommitCertificate

T = TypeVar("T")

#: The call, the future of its result, and the handlers of its result and its progress.
_PendingCall = tuple[Call, asyncio.Future[Any], Callable[[Any], object], Callable[[Any], object]]


class Dispatcher:
    """The loop refers to it, and so to the session, exactly while calls are pending."""

    def __init__(self, session: Session, loop: asyncio.AbstractEventLoop) -> None:
        self._session, self._loop, self._mailbox = session, loop, Mailbox()
        self._call_ids = itertools.count()
        self._calls: dict[int, _PendingCall] = {}

    async def wait_for_result(self, operation: Operation[T], call: Call, route: EventRoute) -> T:
        route.connect_mailbox(self._mailbox, call_id := next(self._call_ids))
        result: asyncio.Future[T] = self._loop.create_future()
        try:
            self._add_call(
                call_id, (call, result, operation.decode_result, operation.handle_progress)
            )
            return await result
        finally:
            call.cancel()
            self._remove_call(call_id)
            # An exception's traceback would form a cycle, and keep the descriptor open.
            del self, result

    async def wait_until_queued(
        self, call: Call, is_queued: bool, route: EventRoute
    ) -> asyncio.Future[CommitCertificate]:
        route.connect_mailbox(self._mailbox, call_id := next(self._call_ids))
        outcome: asyncio.Future[CommitCertificate] = self._loop.create_future()
        queued_call: _PendingCall = (call, outcome, _values.decode_certificate, lambda _: None)
        if is_queued:
            self._add_call(call_id, queued_call)
            return outcome
        queueing: asyncio.Future[None] = self._loop.create_future()

        def handle_progress(_: object) -> None:
            self._calls[call_id] = queued_call
            queueing.set_result(None)

        try:
            self._add_call(call_id, (call, queueing, _values.decode_certificate, handle_progress))
            await queueing
        except BaseException:
            call.cancel()
            self._remove_call(call_id)
            raise
        return outcome

    def _add_call(self, call_id: int, call: _PendingCall) -> None:
        if not self._calls:
            self._loop.add_reader(self._mailbox.fileno(), self._handle_events)
        self._calls[call_id] = call

    def _remove_call(self, call_id: int) -> None:
        if self._calls.pop(call_id, None) and not self._calls:
            self._loop.remove_reader(self._mailbox.fileno())

    def _handle_events(self) -> None:
        for call_id, kind, value in self._session.take_events(self._mailbox):
            if call_id not in self._calls:
                continue
            _, future, decode_result, handle_progress = self._calls[call_id]
            if kind != EventKind.PROGRESS:
                self._remove_call(call_id)
            if future.done():
                continue
            try:
                if kind == EventKind.RESULT:
                    future.set_result(decode_result(value))
                elif kind == EventKind.ERROR:
                    future.set_exception(self._session.decode_error(value))
                else:
                    handle_progress(value)
            except Exception as error:
                future.set_exception(error)
