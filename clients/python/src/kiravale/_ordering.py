"""Ordered mode, which docs/api.md specifies.

A record joins the chain when its call begins, and its `after` keeps it from committing
before an earlier record.
"""

import asyncio
import contextlib
import dataclasses
import functools
import itertools
from collections import OrderedDict, deque
from collections.abc import Awaitable, Callable, Iterable
from dataclasses import dataclass
from uuid import UUID

from kiravale._bulk_lookup import find_recorded_ids
from kiravale._failed_calls import FailedCalls, get_current_task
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
from kiravale.request import HintedRequest, Record, Request, compute_link, is_label

#: A look-up only saves signatures, so its timeout grows with the number that it can save.
_MIN_LOOKUP_TIMEOUT_S, _LOOKUP_TIMEOUT_PER_ID_S, _MAX_LOOKUP_TIMEOUT_S = 1, 0.05, 20


@dataclass(slots=True, eq=False)
class _Entry:
    number: int
    request_id: UUID
    #: Those of the first call and of its retries.
    submissions: list[Submission]
    #: Once the ledger satisfies it, all earlier entries are recorded.
    after: UUID | None = None
    #: The predecessor's id, if `after` is a link.
    hint: UUID | None = None
    #: The id of the last entry that was linked to this one.
    successor_id: UUID | None = None
    #: Whether its link can never match, as when another copy of its predecessor is recorded.
    is_broken: bool = False
    #: Whether a look-up has found its id. No later entry then depends on it.
    is_recorded: bool = False
    #: Once it is present, the entry holds one unit of the client's capacity.
    request: Request | None = None
    #: Its sequence number in the submitter, or 0 while it is unsent.
    sequence: int = 0


@dataclass
class Failure:
    """From its occurrence until a caller observes it, every new call fails."""

    failed_calls: FailedCalls
    #: The first record that failed, or `None` before that happens.
    request_id: UUID | None = None
    is_observed: bool = False
    #: The number of failed submissions that the caller has not cancelled.
    held_count: int = 0

    def record_retry(self, request_ids: list[UUID]) -> None:
        """Ends the failure if the caller can no longer receive it, and repeats its record."""
        if not self.is_observed and self.held_count == 0 and self.request_id in request_ids:
            task = get_current_task(asyncio.get_running_loop())
            self._add_reader(self.failed_calls.generation, task, keeps_retries=True)

    def fail_submission(self, submission: Submission, error: Exception) -> None:
        if not submission.cancelled():
            self.held_count += 1
            submission.on_abandoned = self._release_submission
        generation = self.failed_calls.generation
        # The running task passes an error of `start_submission` on to the calling task.
        readers = {submission.running_task: submission.task}
        submission.on_observed = lambda task, keeps_retries: self._add_reader(
            generation, readers.get(task, task), keeps_retries
        )
        submission.set_outcome(error)

    def refuse_submission(self, submission: Submission) -> Submission:
        error = PredecessorFailedError(
            f"request {self.request_id} was not recorded; submit the failed records again in "
            "order, or call `skip_failed_records` to omit them"
        )
        self.fail_submission(submission, error)
        return submission

    def _add_reader(self, generation: int, task: object, keeps_retries: bool) -> None:
        self.is_observed = True
        self.failed_calls.release_task(task, generation, keeps_retries)

    def _release_submission(self) -> None:
        self.held_count -= 1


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
        #: Those that have not gone to the submitter.
        self._unsent: deque[_Entry] = deque()
        self._numbers = itertools.count(1)
        self._last_recorded_id: UUID | None = None
        self._signing_lock = asyncio.Lock()
        self._has_broken_link = False
        self._is_repairing = False
        self._failed_calls = FailedCalls()
        self._last_failure = Failure(self._failed_calls, is_observed=True)
        self._next_failure = Failure(self._failed_calls)

    def skip_failed_records(self) -> None:
        self._last_failure.is_observed = True
        self._failed_calls.clear_calls()

    def begin_batch(self, records: Iterable[Record]) -> tuple[Iterable[Record], Failure]:
        """Any of `records` may be the retry of a failure. Returns them, and the next failure."""
        if not (failure := self._last_failure).is_observed:
            records = list(records)
            failure.record_retry([record.request_id for record in records])
        return records, self._next_failure

    async def add_submission(self, submission: Submission) -> None:
        """Returns once its record is signed. It raises only that record's own error.

        That includes a refusal for a cancelled call of its task, whose error no future holds.
        """
        request_id, failure = submission.record.request_id, self._last_failure
        if entry := self._entries.get(request_id):
            entry.submissions = [it for it in entry.submissions if not it.done()] + [submission]
            return
        failure.record_retry([request_id])
        if not (failure.is_observed and self._failed_calls.admit_call(submission.task, request_id)):
            self._failed_calls.add_refusal(submission.task, request_id)
            # A caller that retries at once must not starve the task that observes the failure.
            await asyncio.sleep(0)
            failure.refuse_submission(submission)
            if self._failed_calls.has_cancelled_call(submission.task):
                submission.is_raised_by_call = True
                await submission
            self._failed_calls.mark_future_returned(request_id)
            return
        entry = self._push_entry(submission)
        try:
            await self._sign_entry(entry, submission.record)
        except asyncio.CancelledError:
            submission.cancel()
            self._complete_entry(entry, PredecessorFailedError(f"{request_id} was cancelled"))
            self._failed_calls.mark_cancelled(submission.task, request_id)
            raise
        except Exception as error:
            if self._is_pending(entry):
                self._complete_entry(entry, error)
                submission.is_raised_by_call = True
                # The calls that were started together with this one begin now, and fail with it.
                try:
                    await asyncio.sleep(0)
                    await submission
                finally:
                    submission.cancel()

    def _push_entry(self, submission: Submission) -> _Entry:
        request_id = submission.record.request_id
        entry = _Entry(next(self._numbers), request_id, [submission])
        earlier = (it for it in reversed(self._entries.values()) if not it.is_recorded)
        self._attach_entry(entry, next(earlier, None))
        self._entries[request_id] = entry
        self._unsent.append(entry)
        return entry

    def _attach_entry(self, entry: _Entry, predecessor: _Entry | None) -> None:
        """Any copy of `predecessor` satisfies its plain id, which suffices only for the first."""
        entry.after = entry.hint = None
        if not predecessor:
            recorded_id = self._last_recorded_id
            if recorded_id and recorded_id != entry.request_id and not is_label(recorded_id):
                entry.after = recorded_id
            return
        request_id = predecessor.request_id
        if request_id == next(iter(self._entries)) and not is_label(request_id):
            entry.after = request_id
        else:
            entry.after, entry.hint = compute_link(request_id, predecessor.after), request_id
            predecessor.successor_id = entry.request_id

    def _find_successor(self, entry: _Entry) -> _Entry | None:
        """Returns the pending entry that is linked to `entry`."""
        successor = self._entries.get(entry.successor_id) if entry.successor_id else None
        return successor if successor and successor.hint == entry.request_id else None

    def _is_pending(self, entry: _Entry) -> bool:
        return self._entries.get(entry.request_id) is entry

    async def _sign_entry(self, entry: _Entry, record: Record) -> None:
        """An earlier entry may fail, and remove this one, during each wait."""
        async with self._signing_lock:
            if not self._is_pending(entry):
                return
            await self._capacity.acquire()
            try:
                while self._is_pending(entry) and not entry.request:
                    request = await self._sign_record(record, entry.after)
                    if self._is_pending(entry) and request.envelope.after == entry.after:
                        entry.request = request
            finally:
                if not entry.request:
                    self._capacity.release()
        self._send_requests()

    def _send_requests(self) -> None:
        while self._unsent and (request := self._unsent[0].request):
            if request.envelope.after != self._unsent[0].after:
                break
            entry = self._unsent.popleft()
            if entry.hint:
                request = HintedRequest(
                    request.envelope, request.signature, request.payload, entry.hint
                )
            handle_outcome = functools.partial(self._complete_entry, entry)
            entry.sequence = self._submitter.queue_request(request, handle_outcome)

    def _complete_entry(self, entry: _Entry, outcome: CommitCertificate | Exception) -> None:
        if not self._is_pending(entry):
            return
        if isinstance(outcome, Exception):
            self._fail_entries(entry, outcome)
        else:
            self._check_link(entry, outcome.entry.request.envelope.after)
            self._last_recorded_id = self._entries.pop(entry.request_id).request_id
            self._failed_calls.add_recorded_id(entry.request_id)
            self._capacity.release()
            for submission in entry.submissions:
                submission.set_outcome(outcome)
        self._send_requests()

    def _fail_entries(self, first: _Entry, error: Exception) -> None:
        """Removes `first` and all later entries."""
        if not self._last_failure.is_observed:
            self._next_failure.held_count = self._last_failure.held_count
        failure = self._last_failure = self._next_failure
        failure.request_id, self._next_failure = first.request_id, Failure(self._failed_calls)
        self._last_recorded_id = None
        while self._unsent and self._unsent[-1].number >= first.number:
            self._unsent.pop()
        entries = [it for it in self._entries.values() if it.number >= first.number]
        calls = [(it.task, entry.request_id) for entry in entries for it in entry.submissions]
        self._failed_calls.add_failure(calls)
        for entry in entries:
            del self._entries[entry.request_id]
            self._submitter.withdraw_request(entry.sequence)
            if entry.request:
                self._capacity.release()
            for submission in entry.submissions:
                if entry is first or isinstance(error, UnauthorizedError | ClosedError):
                    failure.fail_submission(submission, error)
                else:
                    failure.refuse_submission(submission)

    def _check_link(self, entry: _Entry, recorded_after: UUID | None) -> None:
        """Starts a repair if the link to `entry` does not match its recorded copy."""
        successor = self._find_successor(entry)
        if successor and not successor.is_recorded and recorded_after != entry.after:
            successor.is_broken = self._has_broken_link = True
            if not self._is_repairing:
                self._is_repairing = True
                self._submitter.start_task(self._repair_links())

    async def _repair_links(self) -> None:
        while self._has_broken_link:
            timeout_s = _MIN_LOOKUP_TIMEOUT_S + _LOOKUP_TIMEOUT_PER_ID_S * len(self._entries)
            with contextlib.suppress(KiravaleError, TimeoutError):
                async with asyncio.timeout(min(timeout_s, _MAX_LOOKUP_TIMEOUT_S)):
                    await self._mark_recorded_entries()
            self._replace_broken_links()
            for entry in list(self._unsent):
                await self._sign_again(entry)
        self._is_repairing = False

    async def _mark_recorded_entries(self) -> None:
        """Otherwise each recorded id would break the new links again."""
        entries = [entry for entry in self._entries.values() if not entry.is_recorded]
        if entries and (head := (await self._reader.read_any(lambda it: it.read_range(0, 0))).head):
            request_ids = [entry.request_id for entry in entries]
            results = await find_recorded_ids(self._reader, request_ids, head.header.entry_count)
            for entry, is_recorded in zip(entries, results, strict=True):
                entry.is_recorded = is_recorded

    def _replace_broken_links(self) -> None:
        """Gives a new `after` to each entry at or behind a broken link.

        Its request can never commit, and is withdrawn. That of a recorded id gets its certificate.
        """
        self._has_broken_link, predecessor = False, None
        for entry in self._entries.values():
            if entry.is_broken and (successor := self._find_successor(entry)):
                successor.is_broken = True
            if entry.is_broken and not entry.is_recorded:
                self._attach_entry(entry, predecessor)
                self._submitter.withdraw_request(entry.sequence)
                entry.sequence = 0
            entry.is_broken = False
            predecessor = predecessor if entry.is_recorded else entry
        self._unsent = deque(entry for entry in self._entries.values() if not entry.sequence)

    async def _sign_again(self, entry: _Entry) -> None:
        """Replaces an outdated `after` in the request of `entry`, and keeps its `expires_at`."""
        outdated, session = entry.request, self._reader.session
        if not outdated or outdated.envelope.after == entry.after or not self._is_pending(entry):
            return
        envelope = dataclasses.replace(outdated.envelope, after=entry.after)
        try:
            await asyncio.sleep(0)
            signature = await session.signer.sign_message(envelope.get_signing_message())
        except asyncio.CancelledError:
            self._complete_entry(entry, ClosedError("the client was closed"))
            raise
        except Exception as error:
            self._complete_entry(entry, error)
        else:
            entry.request = Request(envelope, signature, outdated.payload)
            self._send_requests()
