"""The asynchronous client."""

import asyncio
import contextlib
import random
from collections.abc import AsyncGenerator, Callable, Collection, Coroutine, Iterable
from dataclasses import dataclass
from hashlib import sha256
from typing import Any, Self
from uuid import UUID

from kiravale._bulk_lookup import get_latest_head
from kiravale._evidence_reporter import EvidenceReporter
from kiravale._failed_calls import get_current_task
from kiravale._ordering import Chain
from kiravale._outcome import Submission
from kiravale._reader import Reader
from kiravale._responses import EntryRange
from kiravale._router import Router
from kiravale._submitter import Submitter
from kiravale._subscription import SubscriptionUpdate, subscribe_entries
from kiravale._timeline import Timeline, search_ledger
from kiravale._validator import Session
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead, Validator, ValidatorKeys
from kiravale.consortium import Consortium
from kiravale.encoding import decode_enum, encode_utf8
from kiravale.errors import FormatError, KiravaleError, UnknownValidatorSetError
from kiravale.evidence import Evidence
from kiravale.receipt import RequestQuery
from kiravale.request import (
    MAX_TRADE_ID_BYTES,
    Entry,
    EntryKind,
    Envelope,
    Record,
    Request,
    check_trade_id,
    read_clock_ms,
)
from kiravale.signer import Signer
from kiravale.v1.ledger_pb2 import STANDING_NEW
from kiravale.v1.status_pb2 import ValidatorStatus

#: `submit_many` lets the event loop send and receive after this many signatures.
_SIGNING_BATCH_SIZE = 64


@dataclass(frozen=True)
class Replica:
    """A read replica. It is not trusted: its responses are verified like a validator's."""

    #: Its `host:port`.
    address: str
    #: The 32 bytes of the key that it runs with.
    public_key: bytes

    def __post_init__(self) -> None:
        if not isinstance(self.public_key, bytes) or len(self.public_key) != 32:
            raise FormatError(f"public_key is {self.public_key!r}, expected 32 bytes")


@dataclass(frozen=True)
class ClientConfig:
    #: The member whose validator is used while it works. The default is the key's, or a random one.
    home_member: str | None = None
    #: Whether each record names the previous one in `after`, so that no validator can reorder them.
    is_ordered: bool = False
    #: The time from signing a record to its `expires_at`.
    request_lifetime_s: float = 300
    #: A request that stays unanswered for 1.6 times this long is sent to a second validator.
    response_timeout_s: float = 1.2
    #: The most submissions without an outcome.
    max_pending_requests: int = 4096
    #: A read replica to ask before any validator.
    replica: Replica | None = None
    #: Receives the evidence of each signed false response. The client also submits it.
    on_evidence: Callable[[Evidence], object] | None = None
    #: How long a read is repeated while too few validators are available, as at a set change.
    read_retry_period_s: float = 10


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
        if replica := config.replica:
            keys = ValidatorKeys(replica.public_key, vrf_key=b"")
            self._session.replica = Validator(member="", keys=keys, api_address=replica.address)
        self._reader = Reader(
            self._session, home, config.response_timeout_s, config.read_retry_period_s
        )
        self._evidence_reporter = EvidenceReporter(self._reader, config.on_evidence)
        self._session.handle_evidence = self._evidence_reporter.handle_report
        router = Router(consortium, home)
        self._submitter = Submitter(self._reader, router, config.response_timeout_s)
        self._capacity = asyncio.Semaphore(config.max_pending_requests)
        self._chain = Chain(self._reader, self._submitter, self._capacity, self._sign_record)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def close(self) -> None:
        """Fails the pending submissions with `ClosedError`, and closes the connections."""
        await self._evidence_reporter.close()
        tasks = self._submitter.close()
        self._session.close()
        await tasks

    async def submit(self, record: Record) -> CommitCertificate:
        """Retries until `record` is certified or can never commit.

        Without a quorum neither can be proven, so set a timeout. Cancelling does not withdraw the
        request: submit the same record again to learn its outcome.
        """
        return await (await self.start_submission(record))

    def start_submission(
        self, record: Record
    ) -> "Coroutine[Any, Any, asyncio.Future[CommitCertificate]]":
        """Signs and queues `record`. It waits while `max_pending_requests` are pending."""
        # `asyncio.wait_for` may run the coroutine in another task, so the caller's is read here.
        calling_task = None
        with contextlib.suppress(RuntimeError):  # This thread has no running event loop.
            calling_task = get_current_task(asyncio.get_running_loop())
        return self._queue_record(record, calling_task)

    async def _queue_record(
        self, record: Record, calling_task: object
    ) -> "asyncio.Future[CommitCertificate]":
        submission = Submission(record, calling_task)
        if self._config.is_ordered:
            self._session.check_open()
            await self._chain.add_submission(submission)
            return submission

        def handle_outcome(outcome: CommitCertificate | KiravaleError) -> None:
            self._capacity.release()
            submission.set_outcome(outcome)

        await self._capacity.acquire()
        try:
            request = await self._sign_record(submission.record, None)
        except BaseException:
            self._capacity.release()
            raise
        self._submitter.queue_request(request, handle_outcome)
        return submission

    def skip_failed_records(self) -> None:
        """In ordered mode, lets new records pass all that have failed so far.

        A program needs it only to omit a record whose error the submitting task does not read.
        """
        self._chain.skip_failed_records()

    async def submit_many(self, records: Iterable[Record]) -> list[CommitCertificate]:
        """Submits `records` concurrently, and returns their certificates in the same order.

        It raises the first failure. Submitting the same records again is safe.
        """
        outcomes: list[asyncio.Future[CommitCertificate]] = []
        records, first_failure = self._chain.begin_batch(records)
        try:
            for record in records:
                # Another task may observe the failure first, which would restart the chain.
                if first_failure.request_id:
                    outcomes.append(first_failure.refuse_submission(Submission(record)))
                    break
                outcomes.append(await self.start_submission(record))
                # The method of the base class does not count as the caller's receipt of the error.
                if outcomes[-1].done() and asyncio.Future.exception(outcomes[-1]):
                    break
                if len(outcomes) % _SIGNING_BATCH_SIZE == 0:
                    await asyncio.sleep(0)
            return [await outcome for outcome in outcomes]
        finally:
            for outcome in outcomes:
                outcome.cancel()

    async def get_outcome(
        self, request_id: UUID, client: bytes | None = None
    ) -> CommitCertificate | None:
        """Returns `None` if f + 1 validators lack the request so far. It may commit later.

        `client` is any client key of the member that signed it, by default this client's.
        """
        query = RequestQuery(client or self._session.signer.public_key, request_id)
        return await self._reader.get_outcome(query)

    async def find_member(self, key: bytes) -> str | None:
        """Returns the member that holds or held `key`, or `None` if f + 1 validators know none."""
        return await self._reader.find_member(key)

    async def attribute_certificate(self, certificate: CommitCertificate) -> CommitCertificate:
        """Returns version 2, which also proves `member` and needs only the genesis file."""
        envelope = certificate.entry.request.envelope
        await self._reader.find_member(envelope.client, envelope.kind < EntryKind.HANDOVER)
        return self._session.consortium.attribute_certificate(certificate)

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
        return await get_latest_head(self._reader)

    async def get_timeline(self, trade_id: str, start: int = 0) -> Timeline:
        """Returns every entry of a trade from position `start`. No f validators can omit one."""
        if (length := len(encode_utf8(trade_id))) > MAX_TRADE_ID_BYTES:
            raise FormatError(f"trade_id has {length} bytes, expected at most {MAX_TRADE_ID_BYTES}")
        pages = [page async for page in search_ledger(self._reader, trade_id, start)]
        return Timeline(tuple(it for page in pages for it in page.entries), pages[-1].end)

    def subscribe(
        self, start: int, kinds: Collection[EntryKind] = (), members: Collection[str] = ()
    ) -> AsyncGenerator[SubscriptionUpdate]:
        """Yields the entries from position `start`, once and in order, without end.

        With `kinds`, an entry must have one of them. With `members`, a client key of one of those
        members must have signed it.
        """
        return subscribe_entries(self._reader, start, kinds, members)

    async def follow(self, start: int) -> AsyncGenerator[Entry]:
        """Yields every entry of `subscribe(start)`."""
        async with contextlib.aclosing(self.subscribe(start)) as updates:
            async for update in updates:
                for entry in update.entries:
                    yield entry

    async def get_status(self) -> ValidatorStatus:
        """Returns one validator's report of itself, the only result without a proof."""
        return await self._reader.read_any(lambda validator: validator.get_status())

    async def submit_evidence(self, evidence: Evidence) -> bool:
        """Submits to f + 1 validators other than the accused. Returns whether any finds it new."""
        try:
            evidence.verify(self._session.consortium)
        except UnknownValidatorSetError:
            await self._reader.update_validator_set()
            evidence.verify(self._session.consortium)
        return STANDING_NEW in await self._evidence_reporter.submit_evidence(evidence)

    async def _sign_record(self, record: Record, after: UUID | None) -> Request:
        consortium, signer = self._session.consortium, self._session.signer
        if record.kind >= EntryKind.HANDOVER:
            raise FormatError(f"kind {record.kind!r} is a system kind")
        check_trade_id(record.trade_id)
        payload = record.payload
        envelope = Envelope(
            ledger_id=consortium.ledger_id,
            client=signer.public_key,
            request_id=record.request_id,
            expires_at=read_clock_ms() + int(1000 * self._config.request_lifetime_s),
            after=after,
            kind=decode_enum(EntryKind, record.kind),
            trade_id=record.trade_id,
            payload_length=len(payload),
            payload_digest=sha256(payload).digest(),
        )
        signature = await signer.sign_message(envelope.get_signing_message())
        self._session.check_open()
        return Request(envelope, signature, payload)
