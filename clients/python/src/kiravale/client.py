"""The asynchronous client."""

import asyncio
import contextlib
import random
from collections.abc import AsyncGenerator, Iterable
from dataclasses import dataclass
from hashlib import sha256
from typing import Self
from uuid import UUID

from kiravale._follower import follow_entries
from kiravale._reader import Reader, cancel_tasks
from kiravale._responses import EntryRange, get_height
from kiravale._router import Router
from kiravale._submitter import Submitter
from kiravale._validator import Session
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.errors import FormatError
from kiravale.receipt import RequestQuery
from kiravale.request import Entry, EntryKind, Envelope, Record, Request, read_clock_ms
from kiravale.signer import Signer
from kiravale.v1.status_pb2 import ValidatorStatus

#: `submit_many` lets the event loop send and receive after this many signatures.
_SIGNING_BATCH_SIZE = 64


@dataclass(frozen=True)
class ClientConfig:
    #: The member whose validator is used while it works. The default is the key's, or a random one.
    home_member: str | None = None
    #: Whether each record names the previous one in `after`, so that no validator can reorder them.
    is_ordered: bool = False
    #: The time from signing a record to its `expires_at`.
    request_lifetime_s: float = 300
    #: How long a request stays unanswered before a second validator is tried.
    response_timeout_s: float = 1.2
    #: The most submissions without an outcome.
    max_pending_requests: int = 4096


class AsyncClient:
    """Submits and reads with one key, on one event loop. It verifies everything that it returns.

    Reads return a certified prefix of the ledger, which may be behind its latest commit.
    """

    def __init__(
        self, consortium: Consortium, signer: Signer, config: ClientConfig | None = None
    ) -> None:
        self._config = config = config or ClientConfig()
        members = [validator.member for validator in consortium.validators]
        if config.home_member not in (None, *members):
            raise ValueError(f"home_member is {config.home_member!r}, expected one of {members}")
        home = config.home_member or consortium.find_member(signer.public_key)
        home = home or random.choice(members)
        self._session = Session(consortium, signer)
        self._reader = Reader(self._session, home, config.response_timeout_s)
        router = Router(consortium, home)
        self._submitter = Submitter(self._reader, router, config.response_timeout_s)
        self._capacity = asyncio.Semaphore(config.max_pending_requests)
        self._order_lock = asyncio.Lock() if config.is_ordered else contextlib.nullcontext()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Fails the pending submissions with `ClosedError`, and closes the connections."""
        tasks = self._submitter.close()
        self._session.close()
        await tasks

    async def submit(self, record: Record) -> CommitCertificate:
        """Retries until `record` is certified or can never commit.

        Without a quorum neither can be proven, so set a timeout. Cancelling does not withdraw the
        request: submit the same record again to learn its outcome.
        """
        return await (await self.start_submission(record))

    async def start_submission(self, record: Record) -> "asyncio.Future[CommitCertificate]":
        """Signs and queues `record`. It waits while `max_pending_requests` are pending."""
        await self._capacity.acquire()
        try:
            async with self._order_lock:
                request = await self._sign_record(record)
                self._session.check_open()
                outcome = self._submitter.queue_request(request)
        except BaseException:
            self._capacity.release()
            raise
        outcome.add_done_callback(lambda _: self._capacity.release())
        return outcome

    async def submit_many(self, records: Iterable[Record]) -> list[CommitCertificate]:
        """Submits `records` concurrently, and returns their certificates in the same order.

        It raises the first failure. Submitting the same records again is safe.
        """
        outcomes: list[asyncio.Future[CommitCertificate]] = []
        try:
            for record in records:
                outcomes.append(await self.start_submission(record))
                if len(outcomes) % _SIGNING_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            return [await outcome for outcome in outcomes]
        finally:
            await cancel_tasks(outcome for outcome in outcomes)

    async def get_outcome(
        self, request_id: UUID, client: bytes | None = None
    ) -> CommitCertificate | None:
        """Returns `None` if f + 1 validators lack the request so far. It may commit later.

        `client` is the public key that signed it, by default this client's.
        """
        query = RequestQuery(client or self._session.signer.public_key, request_id)
        return await self._reader.read_until_proven(lambda it: it.get_outcome(query), bool)

    async def get_entry(self, position: int) -> CommitCertificate | None:
        """Returns `None` if f + 1 validators lack the entry."""
        return await self._reader.read_until_proven(lambda it: it.get_entry(position), bool)

    async def read_range(self, start: int, max_count: int) -> EntryRange:
        """Reads at most `max_count` entries, and none only if f + 1 validators lack `start`."""
        return await self._reader.read_until_proven(
            lambda validator: validator.read_range(start, max_count),
            lambda result: max_count == 0 or bool(result.entries),
        )

    async def get_head(self) -> CertifiedHead | None:
        """Returns one validator's certified head, or `None` at height 0."""
        return (await self.read_range(0, 0)).head

    async def get_latest_head(self) -> CertifiedHead | None:
        """Returns a head that covers every entry certified before the call. It needs a quorum.

        No later read of this client reflects less, so such a read is linearizable.
        """
        committees = self._session.consortium.committees
        while True:
            committee = committees[-1]
            heads = await self._reader.collect_answers(
                lambda validator: validator.get_latest_head(), committee.quorum
            )
            if committee is committees[-1]:
                break
        # A retired set knows nothing above its seal, so the seal is a lower bound too.
        seal_heads = [change.head for change in self._session.consortium.get_history().changes]
        head = max([*heads, *seal_heads], key=get_height)
        self._session.minimum_height = max(self._session.minimum_height, get_height(head))
        return head

    def follow(self, start: int) -> AsyncGenerator[Entry]:
        """Yields every entry from position `start`, once and in order, without end."""
        return follow_entries(self._reader, start)

    async def get_status(self) -> ValidatorStatus:
        """Returns one validator's report of itself, the only result without a proof."""
        return await self._reader.read_any(lambda validator: validator.get_status())

    async def _sign_record(self, record: Record) -> Request:
        consortium, signer = self._session.consortium, self._session.signer
        if record.kind >= EntryKind.HANDOVER:
            raise FormatError(f"kind {record.kind!r} is a system kind")
        last_request = self._submitter.last_request if self._config.is_ordered else None
        after = last_request.envelope.request_id if last_request else None
        payload = bytes(memoryview(record.payload))
        envelope = Envelope(
            ledger_id=consortium.ledger_id,
            client=signer.public_key,
            request_id=record.request_id,
            expires_at=read_clock_ms() + int(1000 * self._config.request_lifetime_s),
            after=None if after == record.request_id else after,
            kind=record.kind,
            trade_id=record.trade_id,
            payload_length=len(payload),
            payload_digest=sha256(payload).digest(),
        )
        return Request(envelope, await signer.sign_message(envelope.get_signing_message()), payload)
