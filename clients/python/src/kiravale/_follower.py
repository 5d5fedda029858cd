"""Streams ranges without a gap or a repetition, from the replica or any validator.

The source is left when it fails or lies, or when a second stream, the hedge, delivers first.
"""

import asyncio
import contextlib
import functools
import math
import random
import time
from collections.abc import AsyncGenerator

from kiravale._grpc import Call
from kiravale._key_refusals import confirm_key_refusal
from kiravale._progress import Progress, limit_stall
from kiravale._reader import Reader, cancel_tasks
from kiravale._responses import EntryFilter, ResponseVerifier, covers_position
from kiravale._validator import ValidatorClient
from kiravale.committee import CertifiedHead
from kiravale.errors import SignerError, UnauthorizedError, UnavailableError
from kiravale.request import Entry
from kiravale.v1 import ledger_pb2

#: The time without an entry after which another validator's head is compared.
_CHECK_INTERVAL_S = 2
#: A source that sends is compared at this interval, because it may send less than it could.
_BUSY_CHECK_INTERVAL_S = 10
#: It allows for a handshake and a call behind the queue of a saturated link.
_HEAD_QUERY_TIMEOUT_S = 4
_RETRY_DELAY_S = 0.1
#: A stream is reopened after this time, so that its receipts name a recent head. A follower that
#: has left its replica returns to it then.
_STREAM_LIFETIME_S = 20
#: A follower that has had a stream reports a signer that fails for this long.
_SIGNER_TIMEOUT_S = 60

#: The entries that came with their payloads, and the position after their range.
Range = tuple[tuple[Entry, ...], int]


async def follow_ranges(
    reader: Reader, position: int, entry_filter: EntryFilter
) -> AsyncGenerator[Range]:
    follower = _Follower(reader, position, entry_filter)
    try:
        while True:
            yield await follower.receive_range()
    finally:
        await follower.close()


class _Source:
    """One stream. `task` reads its next range, or returns `None` if the stream is due to reopen."""

    def __init__(self, client: ValidatorClient, position: int, entry_filter: EntryFilter) -> None:
        self.client, self._filter = client, entry_filter
        self._verifier, self._stack = ResponseVerifier(client), contextlib.AsyncExitStack()
        self._opened_at = time.monotonic()
        self._committee = client.session.consortium.committees[-1]
        self.call: Call | None = None
        self.start_read(position)

    def start_read(self, position: int) -> None:
        self.start, self.progress = position, Progress()
        self.task = self.progress.create_task(self._read_range())

    def is_stalled(self) -> bool:
        age_s = time.monotonic() - self._opened_at
        return age_s >= _HEAD_QUERY_TIMEOUT_S and not self.progress.is_transferring()

    async def close(self) -> None:
        if not self.task.done() and self.progress.is_long_transfer():
            self.client.retire_connections()
        cancel_tasks([self.task])
        await self._stack.aclose()

    async def _read_range(self) -> Range | None:
        client, verifier, start = self.client, self._verifier, self.start
        with client.report_failures():
            if not self.call:
                opening = client.open_call("Ledger/Follow", self._build_message(verifier, start))
                self.call = await self._stack.enter_async_context(opening)
                await client.check_set_number(self.call)
            elif time.monotonic() >= self._opened_at + _STREAM_LIFETIME_S:
                return None
            is_current = self._committee is client.session.consortium.committees[-1]
            if not is_current or not verifier.is_dated_in_current_epoch():
                return None
            response = await _receive_entries(self.call)
            verifier.read_once = functools.partial(self._repeat_read, start)
            result = await verifier.verify_range(response, start, self._filter)
            return result.entries, start + len(response.entries)

    async def _repeat_read(self, start: int, verifier: ResponseVerifier) -> None:
        opening = self.client.open_call("Ledger/Follow", self._build_message(verifier, start))
        async with limit_stall(self.client.get_call_timeout()), opening as call:
            await verifier.verify_range(await _receive_entries(call), start, self._filter)

    def _build_message(self, verifier: ResponseVerifier, start: int) -> ledger_pb2.FollowRequest:
        return ledger_pb2.FollowRequest(
            start_position=start,
            recent_head=verifier.recent_hash,
            filter=self._filter.encode_message(),
        )


class _Follower:
    def __init__(self, reader: Reader, position: int, entry_filter: EntryFilter) -> None:
        self._reader, self._session = reader, reader.session
        self._position, self._filter = position, entry_filter
        self._key_refusers: set[ValidatorClient] = set()
        self._failure_count = 0
        self._signer_deadline: float | None = -math.inf
        self._source = _Source(self._choose_server(), position, entry_filter)
        self._hedge: _Source | None = None
        self._head_queries: dict[asyncio.Task[CertifiedHead | None], ValidatorClient] = {}
        #: The result of the last of them.
        self._reference_head: CertifiedHead | None = None
        self._queried_at = self._progressed_at = time.monotonic()

    async def close(self) -> None:
        """It never suspends, because an event loop closes nested generators concurrently."""
        cancel_tasks(self._head_queries)
        await self._source.close()
        await self._close_hedge()

    async def receive_range(self) -> Range:
        if self._source.start != self._position:
            self._source.start_read(self._position)
        while True:
            await self._wait_for_source()
            client = self._source.client
            if self._source.call:
                self._signer_deadline = None
            try:
                if result := self._source.task.result():
                    self._position, self._progressed_at = result[1], time.monotonic()
                    self._key_refusers.clear()
                    return result
            except (UnavailableError, SignerError) as error:
                await self._handle_failure(error)
                client = self._choose_server()
            else:
                validators = self._session.consortium.validators
                if self._session.replica or client.validator not in validators:
                    self._failure_count = 0
                    client = self._choose_server()
            await self._replace_source(_Source(client, self._position, self._filter))

    async def _wait_for_source(self) -> None:
        check_at = time.monotonic() + _CHECK_INTERVAL_S
        while not self._source.task.done():
            if (now := time.monotonic()) >= min(
                check_at, busy_check_at := self._queried_at + _BUSY_CHECK_INTERVAL_S
            ):
                check_at = now + _CHECK_INTERVAL_S
                await self._cancel_redundant_hedge()
                if now >= busy_check_at or not self._source.progress.is_transferring():
                    self._start_head_query()
            sources = filter(None, [self._source, self._hedge])
            tasks = [*self._head_queries, *(source.task for source in sources)]
            await asyncio.wait(tasks, timeout=check_at - now, return_when=asyncio.FIRST_COMPLETED)
            await self._compare_heads()
            await self._resolve_hedge()

    async def _handle_failure(self, error: UnavailableError | SignerError) -> None:
        self._failure_count += 1
        if isinstance(error, UnauthorizedError):
            if not self._source.client.is_replica:
                self._key_refusers.add(self._source.client)
            if await confirm_key_refusal(self._reader, {it.validator for it in self._key_refusers}):
                raise error
            return
        if isinstance(error, SignerError):
            self._signer_deadline = self._signer_deadline or time.monotonic() + _SIGNER_TIMEOUT_S
            if time.monotonic() >= self._signer_deadline:
                raise error
        elif self._failure_count % len(self._session.consortium.validators) == 0:
            await self._reader.discover_validator_set()
        await asyncio.sleep(_RETRY_DELAY_S)

    def _choose_server(self) -> ValidatorClient:
        replica = self._session.replica
        servers = ([replica] if replica else []) + self._reader.order_validators()
        return self._session.select_validator(servers[self._failure_count % len(servers)])

    def _start_head_query(self) -> None:
        """Only another validator's head distinguishes a withholding source from an idle ledger."""
        others = set(self._session.consortium.validators) - {self._source.client.validator}
        client = self._session.select_validator(random.choice(list(others)))
        self._head_queries[asyncio.create_task(_query_head(client))] = client
        self._queried_at = time.monotonic()

    async def _compare_heads(self) -> None:
        """A source that delivers has until the next query to reach a head."""
        for query in [it for it in self._head_queries if it.done()]:
            client = self._head_queries.pop(query)
            if not covers_position(head := query.result(), self._position):
                continue
            is_idle = time.monotonic() >= self._progressed_at + _CHECK_INTERVAL_S
            is_slow = is_idle or covers_position(self._reference_head, self._position)
            self._reference_head = head
            if is_slow and (not self._hedge or self._hedge.is_stalled()):
                await self._close_hedge()
                self._hedge = _Source(client, self._position, self._filter)

    async def _resolve_hedge(self) -> None:
        """Ends the hedge at its first result. If that is ahead, its server becomes the source."""
        if not (hedge := self._hedge) or not hedge.task.done() or self._source.task.done():
            return
        result = None if hedge.task.exception() else hedge.task.result()
        if result and hedge.start == self._position:
            self._hedge = None
            await self._replace_source(hedge)
        elif result and result[1] > self._position:
            await self._replace_source(_Source(hedge.client, self._position, self._filter))
        await self._close_hedge()

    async def _cancel_redundant_hedge(self) -> None:
        self._source.progress.end_interval()
        if self._hedge and not self._hedge.task.done():
            self._hedge.progress.end_interval()
            if self._hedge.progress.is_redundant(self._source.progress):
                await self._close_hedge()

    async def _replace_source(self, source: _Source) -> None:
        previous, self._source = self._source, source
        await previous.close()

    async def _close_hedge(self) -> None:
        hedge, self._hedge = self._hedge, None
        if hedge:
            await hedge.close()


async def _query_head(client: ValidatorClient) -> CertifiedHead | None:
    """The second attempt replaces a dead connection."""
    started_at = time.monotonic()
    for _ in range(2):
        try:
            async with asyncio.timeout(_HEAD_QUERY_TIMEOUT_S):
                return (await client.read_range(0, 0)).head
        except TimeoutError:
            client.retire_silent_connections(started_at)
        except (UnavailableError, SignerError):
            # It may have another key in a validator set that the source does not reveal.
            with contextlib.suppress(TimeoutError, UnavailableError, SignerError):
                await asyncio.wait_for(client.run_set_query(), _HEAD_QUERY_TIMEOUT_S)
            break
    return None


async def _receive_entries(call: Call) -> ledger_pb2.EntryRange:
    head = b""
    while True:
        response = ledger_pb2.EntryRange.FromString(await call.receive_message())
        head = response.head = response.head or head
        if response.entries:
            return response
