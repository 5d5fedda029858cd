"""The delivery of a submission's result to its caller."""

import asyncio
import contextlib
import dataclasses
from collections.abc import Callable, Generator
from typing import Any

from kiravale.certificate import CommitCertificate
from kiravale.errors import ConflictError
from kiravale.request import Record


class Submission(asyncio.Future[CommitCertificate]):
    """The outcome of one call. Cancelling it does not withdraw the request."""

    def __init__(self, record: Record) -> None:
        super().__init__()
        self.record = record
        # The caller may reuse a mutable buffer. Any other type fails when the record is signed,
        # which in ordered mode also fails the later records.
        with contextlib.suppress(TypeError, ValueError):
            self.record = dataclasses.replace(record, payload=bytes(memoryview(record.payload)))
        #: It is called when the caller reads the outcome.
        self.on_observed: Callable[[], None] = lambda: None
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
            self.on_observed()
            raise
        finally:
            self._waiter_count -= 1

    def _report_observation(self) -> None:
        """asyncio calls `result` to wake a task, also one that has been cancelled meanwhile."""
        if self.done() and not self.cancelled() and not self._waiter_count:
            self.on_observed()
