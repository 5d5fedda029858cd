"""The blocking client."""

import asyncio
import os
import threading
from collections.abc import Awaitable, Callable, Collection, Generator, Iterable
from typing import Self, TypeVar
from uuid import UUID

from kiravale._failed_calls import calling_thread
from kiravale._reader import cancel_tasks
from kiravale._responses import EntryRange
from kiravale._subscription import SubscriptionUpdate
from kiravale._timeline import Timeline
from kiravale.certificate import CommitCertificate
from kiravale.client import AsyncClient, ClientConfig
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.errors import ClosedError
from kiravale.evidence import Evidence
from kiravale.request import Entry, EntryKind, Record
from kiravale.signer import Signer
from kiravale.v1.status_pb2 import ValidatorStatus

T = TypeVar("T")

#: A call ends this long after its `timeout_s` even if a signer blocks the event loop.
_TIMEOUT_MARGIN_S = 1


class Client:
    """The methods of `AsyncClient`, run on a background thread. Threads may share one client.

    A call raises `TimeoutError` after its `timeout_s`. A submission may then still commit, so
    submit the same record again. A forked process must create its own client.
    """

    def __init__(
        self, consortium: Consortium, signer: Signer, config: ClientConfig | None = None
    ) -> None:
        self._client = AsyncClient(consortium, signer, config)
        self._loop = asyncio.new_event_loop()
        self._thread = threading.Thread(target=self._loop.run_forever, name="kiravale", daemon=True)
        self._thread.start()
        self._closing_lock = threading.Lock()
        self._process_id = os.getpid()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Fails the pending calls with `ClosedError`, and ends the thread."""

        async def stop_tasks() -> None:
            await self._client.close()
            await cancel_tasks(asyncio.all_tasks() - {asyncio.current_task()})
            await self._loop.shutdown_asyncgens()

        if os.getpid() != self._process_id:
            return
        with self._closing_lock:
            if not self._loop.is_closed():
                asyncio.run_coroutine_threadsafe(stop_tasks(), self._loop).result()
                self._loop.call_soon_threadsafe(self._loop.stop)
                self._thread.join()
                self._loop.close()

    def submit(self, record: Record, timeout_s: float | None = 30) -> CommitCertificate:
        return self._run_call(lambda: self._client.submit(record), timeout_s)

    def submit_many(
        self, records: Iterable[Record], timeout_s: float | None = None
    ) -> list[CommitCertificate]:
        record_list = list(records)
        return self._run_call(lambda: self._client.submit_many(record_list), timeout_s)

    def get_outcome(
        self, request_id: UUID, client: bytes | None = None, timeout_s: float | None = 30
    ) -> CommitCertificate | None:
        return self._run_call(lambda: self._client.get_outcome(request_id, client), timeout_s)

    def find_member(self, key: bytes, timeout_s: float | None = 30) -> str | None:
        return self._run_call(lambda: self._client.find_member(key), timeout_s)

    def attribute_certificate(
        self, certificate: CommitCertificate, timeout_s: float | None = 30
    ) -> CommitCertificate:
        return self._run_call(lambda: self._client.attribute_certificate(certificate), timeout_s)

    def get_entry(self, position: int, timeout_s: float | None = 30) -> CommitCertificate | None:
        return self._run_call(lambda: self._client.get_entry(position), timeout_s)

    def read_range(self, start: int, max_count: int, timeout_s: float | None = 30) -> EntryRange:
        return self._run_call(lambda: self._client.read_range(start, max_count), timeout_s)

    def get_head(self, timeout_s: float | None = 30) -> CertifiedHead | None:
        return self._run_call(self._client.get_head, timeout_s)

    def get_latest_head(self, timeout_s: float | None = 30) -> CertifiedHead | None:
        return self._run_call(self._client.get_latest_head, timeout_s)

    def get_timeline(self, trade_id: str, start: int = 0, timeout_s: float | None = 30) -> Timeline:
        return self._run_call(lambda: self._client.get_timeline(trade_id, start), timeout_s)

    def subscribe(
        self,
        start: int,
        kinds: Collection[EntryKind] = (),
        members: Collection[str] = (),
        timeout_s: float | None = None,
    ) -> Generator[SubscriptionUpdate]:
        """`timeout_s` limits the wait for each update."""
        # The event loop closes `updates` once that is no longer referenced.
        updates = self._client.subscribe(start, kinds, members)
        while True:
            yield self._run_call(updates.__anext__, timeout_s)

    def follow(self, start: int, timeout_s: float | None = None) -> Generator[Entry]:
        for update in self.subscribe(start, timeout_s=timeout_s):
            yield from update.entries

    def get_status(self, timeout_s: float | None = 30) -> ValidatorStatus:
        return self._run_call(self._client.get_status, timeout_s)

    def submit_evidence(self, evidence: Evidence, timeout_s: float | None = 30) -> bool:
        return self._run_call(lambda: self._client.submit_evidence(evidence), timeout_s)

    def _run_call(self, call: Callable[[], Awaitable[T]], timeout_s: float | None) -> T:
        thread = threading.current_thread()

        async def await_call() -> T:
            calling_thread.set(thread)
            try:
                async with asyncio.timeout(timeout_s):
                    return await call()
            except asyncio.CancelledError:
                raise ClosedError("the client was closed") from None

        # A forked process lacks the loop's thread, and shares the parent's TLS connections.
        if os.getpid() != self._process_id:
            raise ClosedError(
                f"the client belongs to process {self._process_id}; create another after a fork"
            )
        with self._closing_lock:
            if self._loop.is_closed():
                raise ClosedError("the client is closed")
            result = asyncio.run_coroutine_threadsafe(await_call(), self._loop)
        try:
            return result.result(
                None
                if timeout_s is None
                else min(timeout_s + _TIMEOUT_MARGIN_S, threading.TIMEOUT_MAX)
            )
        finally:
            result.cancel()
