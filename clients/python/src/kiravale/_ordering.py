"""Ordered mode, which docs/api.md specifies.

A record joins the chain when its call begins, and goes to the submitter once it cannot commit
before an earlier record.
"""

import asyncio
import functools
import itertools
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass, field
from uuid import UUID

from kiravale._bulk_lookup import find_recorded_ids, get_latest_head
from kiravale._outcome import Submission
from kiravale._reader import Reader
from kiravale._submitter import Submitter
from kiravale.certificate import CommitCertificate
from kiravale.errors import (
    ClosedError,
    KiravaleError,
    PredecessorFailedError,
    UnauthorizedError,
)
from kiravale.request import Record, Request

#: A look-up calls a quorum, so fewer unsent records than this wait for certificates instead.
_MIN_LOOKUP_BACKLOG = 16
_LOOKUP_RETRY_DELAY_S = 1.0


@dataclass(slots=True)
class _Entry:
    number: int
    request_id: UUID
    after: UUID | None
    #: The number of the entry that `after` names, or 0 if that one was not pending.
    predecessor_number: int
    #: Those of the first call and of its retries.
    submissions: list[Submission] = field(default_factory=list)
    #: The result of a look-up that began after the call.
    is_recorded: bool | None = None
    #: Once it is present, the entry holds one unit of the client's capacity.
    request: Request | None = None
    #: Its sequence number in the submitter, or 0 while it is unsent.
    sequence: int = 0


@dataclass
class Failure:
    """From its occurrence until a caller observes it, every new call fails."""

    #: The first record that failed, or `None` before that happens.
    request_id: UUID | None = None
    is_observed: bool = False

    def fail_submission(self, submission: Submission, error: Exception) -> None:
        submission.on_observed = functools.partial(setattr, self, "is_observed", True)
        submission.set_outcome(error)

    def refuse_submission(self, submission: Submission) -> Submission:
        error = PredecessorFailedError(f"request {self.request_id} was not recorded")
        self.fail_submission(submission, error)
        return submission


class Chain:
    def __init__(
        self,
        reader: Reader,
        submitter: Submitter,
        capacity: asyncio.Semaphore,
        sign_record: Callable[[Record, UUID | None], Awaitable[Request]],
    ) -> None:
        self._reader, self._submitter = reader, submitter
        self._capacity, self._sign_record = capacity, sign_record
        #: The pending entries, in the order of their calls.
        self._entries: OrderedDict[UUID, _Entry] = OrderedDict()
        #: The last of them, which have not gone to the submitter.
        self._unsent: deque[_Entry] = deque()
        self._numbers = itertools.count(1)
        self._last_recorded_id: UUID | None = None
        self._signing_lock = asyncio.Lock()
        self._is_looking_up = False
        self._last_failure = Failure(is_observed=True)
        self._next_failure = Failure()

    def begin_batch(self, records: Iterable[Record]) -> tuple[Iterable[Record], Failure]:
        """Ends a failure whose record is among `records`. Returns them, and the next failure."""
        if not (failure := self._last_failure).is_observed:
            records = list(records)
            failure.is_observed = any(it.request_id == failure.request_id for it in records)
        return records, self._next_failure

    async def add_submission(self, submission: Submission) -> None:
        """Returns once its record is signed. It raises only that record's own error."""
        request_id, failure = submission.record.request_id, self._last_failure
        if entry := self._entries.get(request_id):
            entry.submissions = [it for it in entry.submissions if not it.done()] + [submission]
            return
        failure.is_observed |= failure.request_id == request_id
        if not failure.is_observed:
            # A caller that retries at once must not starve the task that observes the failure.
            await asyncio.sleep(0)
            failure.refuse_submission(submission)
            return
        entry = self._push_entry(submission)
        try:
            await self._sign_entry(entry, submission.record)
        except asyncio.CancelledError:
            submission.cancel()
            self._complete_entry(entry, PredecessorFailedError(f"{request_id} was cancelled"))
            raise
        except Exception as error:
            if self._is_pending(entry):
                self._complete_entry(entry, error)
                # The calls that were started together with this one begin now, and fail with it.
                await asyncio.sleep(0)
                await submission

    def _push_entry(self, submission: Submission) -> _Entry:
        request_id = submission.record.request_id
        after = None if self._last_recorded_id == request_id else self._last_recorded_id
        entry = _Entry(next(self._numbers), request_id, after, 0, [submission])
        if last := next(reversed(self._entries.values()), None):
            entry.after, entry.predecessor_number = last.request_id, last.number
        self._entries[request_id] = entry
        self._unsent.append(entry)
        return entry

    def _is_pending(self, entry: _Entry) -> bool:
        return self._entries.get(entry.request_id) is entry

    async def _sign_entry(self, entry: _Entry, record: Record) -> None:
        """An earlier entry may fail, and remove this one, during each wait."""
        async with self._signing_lock:
            if not self._is_pending(entry):
                return
            await self._capacity.acquire()
            try:
                if self._is_pending(entry):
                    request = await self._sign_record(record, entry.after)
                    entry.request = request if self._is_pending(entry) else None
            finally:
                if not entry.request:
                    self._capacity.release()
        self._send_requests()

    def _is_sendable(self, entry: _Entry) -> bool:
        """Returns `False` if `entry` could commit before an earlier one.

        Its `after` is satisfied at once if the predecessor's id is already in the ledger. So it
        orders the request behind the entries before the predecessor only if that id is absent.
        """
        first = next(iter(self._entries.values()))
        if entry.is_recorded or first.number >= entry.predecessor_number:
            return True
        predecessor = self._entries.get(entry.after) if entry.after else None
        return predecessor is not None and predecessor.is_recorded is False

    def _send_requests(self) -> None:
        while self._unsent and (request := self._unsent[0].request):
            if not self._is_sendable(self._unsent[0]):
                break
            entry = self._unsent.popleft()
            handle_outcome = functools.partial(self._complete_entry, entry)
            entry.sequence = self._submitter.queue_request(request, handle_outcome)
        if not self._is_looking_up and self._needs_lookup():
            self._is_looking_up = True
            self._submitter.start_task(self._run_lookups())

    def _complete_entry(self, entry: _Entry, outcome: CommitCertificate | Exception) -> None:
        if not self._is_pending(entry):
            return
        if isinstance(outcome, Exception):
            self._fail_entries(entry, outcome)
        else:
            # After a conflict the id is in the ledger too, which is all that `after` requires.
            self._last_recorded_id = self._entries.pop(entry.request_id).request_id
            self._capacity.release()
            for submission in entry.submissions:
                submission.set_outcome(outcome)
        self._send_requests()

    def _fail_entries(self, first: _Entry, error: Exception) -> None:
        """Removes `first` and all later entries."""
        failure = self._last_failure = self._next_failure
        failure.request_id, self._next_failure = first.request_id, Failure()
        self._last_recorded_id = None
        while self._unsent and self._unsent[-1].number >= first.number:
            self._unsent.pop()
        for entry in [it for it in self._entries.values() if it.number >= first.number]:
            del self._entries[entry.request_id]
            self._submitter.withdraw_request(entry.sequence)
            if entry.request:
                self._capacity.release()
            for submission in entry.submissions:
                if entry is first or isinstance(error, UnauthorizedError | ClosedError):
                    failure.fail_submission(submission, error)
                else:
                    failure.refuse_submission(submission)

    def _needs_lookup(self) -> bool:
        return len(self._unsent) >= _MIN_LOOKUP_BACKLOG and self._unsent[-1].is_recorded is None

    async def _run_lookups(self) -> None:
        while self._needs_lookup():
            entries = [entry for entry in self._entries.values() if entry.is_recorded is None]
            request_ids = [entry.request_id for entry in entries]
            try:
                head = await get_latest_head(self._reader)
                end = head.header.entry_count if head else 0
                results = await find_recorded_ids(self._reader, request_ids, end)
            except KiravaleError:
                await asyncio.sleep(_LOOKUP_RETRY_DELAY_S)
                continue
            for entry, is_recorded in zip(entries, results, strict=True):
                entry.is_recorded = is_recorded
            self._send_requests()
        self._is_looking_up = False
