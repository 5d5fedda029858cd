"""The asynchronous client."""

import asyncio
import itertools
from collections.abc import Callable, Collection, Coroutine, Iterable
from datetime import datetime
from typing import Any, Never, Self, TypeVar
from uuid import UUID
from weakref import WeakValueDictionary

from kiravale._callbacks import CallbackRunner
from kiravale._dispatcher import Dispatcher
from kiravale._native import EventRoute
from kiravale._operations import Operation, Session
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.config import ClientConfig
from kiravale.consortium import Consortium
from kiravale.evidence import Evidence
from kiravale.request import Entry, EntryKind, Record
from kiravale.results import EntryRange, SubscriptionUpdate, Timeline, ValidatorStatus
from kiravale.signer import Signer
from kiravale.stream_proof import StreamProof, StreamStatus
from kiravale.subscription import AsyncSubscription, Cursor

T = TypeVar("T")

#: `start_submission` lets the event loop deliver outcomes after this many calls.
_YIELD_INTERVAL = 64


class AsyncClient:
    """Submits and reads with one key. It verifies everything that it returns.

    A submission starts at its call, and may then commit even if its coroutine never runs. The
    coroutine returns the result, or raises any error.

    Several event loops may use it, with a signing callback only one at a time.
    A forked process must create its own client.
    """

    def __init__(
        self, consortium: Consortium, signer: Signer, config: ClientConfig | None = None
    ) -> None:
        self._session = Session(consortium, signer, config)
        self._dispatchers = WeakValueDictionary[asyncio.AbstractEventLoop, Dispatcher]()
        mailbox = self._session.callback_mailbox
        self._callback_runner = CallbackRunner(self._session, mailbox) if mailbox else None
        self._submission_numbers = itertools.count(1)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Fails the pending calls with `ClosedError`, and closes the connections."""
        self._session.close()
        self._callback_runner = None

    def submit(self, record: Record) -> Coroutine[Any, Any, CommitCertificate]:
        """Retries until `record` is certified or can never commit.

        Without a quorum neither can be proven, so set a timeout. Cancelling does not withdraw the
        request: submit the same record again to learn its outcome.
        """
        return _defer_error(lambda: self._run_operation(self._session.submit(record)))

    def start_submission(
        self, record: Record
    ) -> Coroutine[Any, Any, asyncio.Future[CommitCertificate]]:
        """Signs and queues `record`. It waits while `max_pending_requests` are pending."""
        return _defer_error(lambda: self._queue_record(record))

    def submit_many(
        self, records: Iterable[Record]
    ) -> Coroutine[Any, Any, list[CommitCertificate]]:
        """Submits `records` concurrently, and returns their certificates in the same order.

        Each stream update builds on the preceding update of its stream in `records`. It raises the
        first failure. Submitting the same records again is safe.
        """
        return _defer_error(lambda: self._run_operation(self._session.submit_many(records)))

    def get_failed_request_ids(self) -> list[UUID]:
        """In ordered mode, returns the ids to submit again, in order, before any new record."""
        return self._session.get_failed_request_ids()

    def skip_failed_records(self, request_ids: UUID | Iterable[UUID]) -> None:
        """In ordered mode, lets later records pass the failed ones with `request_ids`."""
        self._session.skip_failed_records(request_ids)

    async def get_outcome(
        self, request_id: UUID, client: bytes | None = None
    ) -> CommitCertificate | None:
        """Returns `None` if the request is not recorded so far. It may commit later.

        `client` is any client key of the member that signed it, by default this client's. For an
        auditor the default is all members.
        """
        return await self._run_operation(self._session.get_outcome(request_id, client))

    async def find_member(self, key: bytes) -> str | None:
        """Returns the member that holds or held `key`, if any."""
        return await self._run_operation(self._session.find_member(key))

    async def attribute_certificate(self, certificate: CommitCertificate) -> CommitCertificate:
        """Returns version 2, which also proves `member` and needs only the genesis file."""
        return await self._run_operation(self._session.attribute_certificate(certificate))

    async def decrypt_payload(self, entry: Entry) -> bytes:
        """Returns a plain payload unchanged. Any sender can cause `DecryptionError`."""
        return await self._run_operation(self._session.decrypt_payload(entry))

    async def get_entry(self, position: int) -> CommitCertificate | None:
        """Returns `None` if the ledger ends before `position`."""
        return await self._run_operation(self._session.get_entry(position))

    async def read_range(self, start: int, max_count: int) -> EntryRange:
        """Reads at most `max_count` entries, and none only if the ledger ends before `start`."""
        return await self._run_operation(self._session.read_range(start, max_count))

    async def get_head(self) -> CertifiedHead | None:
        """Returns one validator's certified head, or `None` at height 0."""
        return await self._run_operation(self._session.get_head())

    async def get_latest_head(self) -> CertifiedHead | None:
        """Returns a head that covers every entry certified before the call. It needs a quorum.

        No later read of this client reflects less.
        """
        return await self._run_operation(self._session.get_latest_head())

    async def get_timeline(self, trade_id: str, start: int = 0) -> Timeline:
        """Returns every entry of a trade from position `start`. No f validators can omit one."""
        return await self._run_operation(self._session.get_timeline(trade_id, start))

    async def get_stream(self, name: str) -> StreamStatus:
        """Returns a stream's version, writers and last record. No f validators can omit one."""
        return await self._run_operation(self._session.get_stream(name))

    async def prove_stream(self, name: str) -> StreamProof:
        """Returns all records of a stream, with the offline proof that none is missing."""
        return await self._run_operation(self._session.prove_stream(name))

    def subscribe(
        self,
        start: int,
        kinds: Collection[EntryKind] = (),
        members: Collection[str] = (),
        *,
        stream_writer: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> AsyncSubscription[SubscriptionUpdate]:
        """Yields the entries from position `start`, once and in order.

        With `since` and `until`, an entry's timestamp must lie from one up to the other. The
        iterator then ends once ledger time has reached `until`.

        With `kinds`, an entry must have one of them. With `members`, a client key of one of those
        members must have signed it. With `stream_writer`, it must update a stream that this member
        may write before or after it.
        """
        subscription = self._session.open_subscription(
            start, kinds, members, stream_writer, since, until
        )
        cursor = Cursor(self._session, subscription, lambda update: [update])
        return AsyncSubscription(cursor, self._run_operation)

    def follow(self, start: int) -> AsyncSubscription[Entry]:
        """Yields every entry of `subscribe(start)`."""
        subscription = self._session.open_subscription(start, (), ())
        cursor = Cursor(self._session, subscription, lambda update: update.entries)
        return AsyncSubscription(cursor, self._run_operation)

    async def get_status(self) -> ValidatorStatus:
        """Returns one validator's report of itself, the only result without a proof."""
        return await self._run_operation(self._session.get_status())

    async def submit_evidence(self, evidence: Evidence) -> bool:
        """Submits to f + 1 validators other than the accused. Returns whether any finds it new."""
        return await self._run_operation(self._session.submit_evidence(evidence))

    def _queue_record(
        self, record: Record
    ) -> Coroutine[Any, Any, asyncio.Future[CommitCertificate]]:
        self._attach_callbacks()
        (encoded_record,), route = self._session.encode_records([record]), EventRoute()
        call, is_queued = self._session.native.start_submission(encoded_record, route)

        async def wait_until_queued() -> asyncio.Future[CommitCertificate]:
            outcome = await self._get_dispatcher().wait_until_queued(call, is_queued, route)
            if next(self._submission_numbers) % _YIELD_INTERVAL == 0:
                await asyncio.sleep(0)
            return outcome

        return wait_until_queued()

    def _run_operation(self, operation: Operation[T]) -> Coroutine[Any, Any, T]:
        """Starts `operation` at once. The returned coroutine may run on any event loop."""
        self._attach_callbacks()
        call = operation.start_call(route := EventRoute())

        async def wait_for_result() -> T:
            return await self._get_dispatcher().wait_for_result(operation, call, route)

        return wait_for_result()

    def _attach_callbacks(self) -> None:
        """It precedes the start of a call, so that nothing is submitted if it raises."""
        if self._callback_runner:
            try:
                loop = asyncio.get_running_loop()
            except RuntimeError:
                return
            self._callback_runner.attach_to_loop(loop)

    def _get_dispatcher(self) -> Dispatcher:
        loop = asyncio.get_running_loop()
        self._attach_callbacks()
        if dispatcher := self._dispatchers.get(loop):
            return dispatcher
        self._dispatchers[loop] = dispatcher = Dispatcher(self._session, loop)
        return dispatcher


def _defer_error(start_call: Callable[[], Coroutine[Any, Any, T]]) -> Coroutine[Any, Any, T]:
    """An error that a call raised itself would abandon the other arguments of a `gather`."""
    try:
        return start_call()
    except Exception as error:
        return _raise_error(error)


async def _raise_error(error: Exception) -> Never:
    try:
        raise error
    finally:
        # Its traceback would form a cycle, and keep the client open.
        del error
