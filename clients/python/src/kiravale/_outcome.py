"""The delivery of a submission's result to its caller."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Generator
from contextvars import Context, copy_context
from typing import Any, Self

from kiravale._failed_calls import get_current_task
from kiravale.certificate import CommitCertificate
from kiravale.errors import ConflictError
from kiravale.request import Record


class Submission(asyncio.Future[CommitCertificate]):
    """The outcome of one call. Cancelling it does not withdraw the request."""

    def __init__(self, record: Record, calling_task: object = None) -> None:
        super().__init__()
        self.record = record
        # The caller may reuse a mutable buffer. Any other type fails when the record is signed,
        # which in ordered mode also fails the later records.
        with contextlib.suppress(TypeError, ValueError):
            self.record = dataclasses.replace(record, payload=bytes(memoryview(record.payload)))
        #: It differs from `task` if `asyncio.wait_for` or the like runs the call in a new task.
        self.running_task = get_current_task(self.get_loop())
        self.task = calling_task or self.running_task
        #: Whether `start_submission` raises the error instead of returning this future.
        self.is_raised_by_call = False
        #: It is called with each task that reads the outcome, and with `is_raised_by_call`.
        self.on_observed: Callable[[object, bool], None] = lambda *_: None
        #: The task for which a callback reads the outcome, as that of `asyncio.gather` does.
        self._callback_task: object = None
        #: It is called at the first `cancel`, even if the outcome is already set.
        self.on_abandoned: Callable[[], None] = lambda: None
        self._waiter_count = 0

    def set_outcome(self, outcome: CommitCertificate | Exception) -> None:
        """A certificate with other content than that of `record` becomes a `ConflictError`."""
        if self.done():
            return
        if isinstance(outcome, Exception):
            self.set_exception(outcome)
            return
        record, request = self.record, outcome.entry.request
        content = (request.envelope.kind, request.envelope.trade_id, request.payload)
        if content == (record.kind, record.trade_id, record.payload):
            self.set_result(outcome)
        else:
            self.set_exception(ConflictError(outcome))

    def cancel(self, msg: object = None) -> bool:
        self.on_abandoned()
        self.on_abandoned = lambda: None
        return super().cancel(msg)

    def add_done_callback(
        self, callback: Callable[[Self], object], /, *, context: Context | None = None
    ) -> None:
        # `gather` and `shield` pass the outcome on to their caller. A program's callback may not.
        if getattr(callback, "__module__", None) == asyncio.gather.__module__:
            self._callback_task = get_current_task(self.get_loop())
        super().add_done_callback(callback, context=copy_context() if context is None else context)

    def result(self) -> CommitCertificate:
        self._report_observation()
        return super().result()

    def exception(self) -> BaseException | None:
        self._report_observation()
        return super().exception()

    def __await__(self) -> Generator[Any, None, CommitCertificate]:
        self._waiter_count += 1
        try:
            return (yield from super().__await__())
        except Exception:  # A task that gets `CancelledError` has not read the outcome.
            self.on_observed(get_current_task(self.get_loop()), self.is_raised_by_call)
            raise
        finally:
            self._waiter_count -= 1

    def _report_observation(self) -> None:
        """asyncio calls `result` to wake a task, also one that has been cancelled meanwhile."""
        if self.done() and not self.cancelled() and not self._waiter_count:
            task = get_current_task(self.get_loop()) or self._callback_task
            self.on_observed(task, self.is_raised_by_call)
