"""The blocking client."""

from collections.abc import Collection, Iterable
from datetime import datetime
from typing import Self, TypeVar
from uuid import UUID

from kiravale._blocking import compute_deadline, run_operation
from kiravale._callbacks import CallbackRunner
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
from kiravale.subscription import Cursor, Subscription

T = TypeVar("T")


class Client:
    """The methods of `AsyncClient`, blocking. Threads and signal handlers may share one client.

    A call raises `TimeoutError` after its `timeout_s`. A submission may then still commit, so
    submit the same record again. A forked process must create its own client.
    """

    def __init__(
        self, consortium: Consortium, signer: Signer, config: ClientConfig | None = None
    ) -> None:
        self._session = Session(consortium, signer, config)
        if mailbox := self._session.callback_mailbox:
            CallbackRunner(self._session, mailbox).start_thread()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        """Fails the pending calls with `ClosedError`, and closes the connections."""
        self._session.close()

    def submit(self, record: Record, timeout_s: float | None = 30) -> CommitCertificate:
        return self._run_operation(self._session.submit(record), timeout_s)

    def submit_many(
        self, records: Iterable[Record], timeout_s: float | None = None
    ) -> list[CommitCertificate]:
        return self._run_operation(self._session.submit_many(records), timeout_s)

    def get_failed_request_ids(self) -> list[UUID]:
        return self._session.get_failed_request_ids()

    def skip_failed_records(self, request_ids: UUID | Iterable[UUID]) -> None:
        self._session.skip_failed_records(request_ids)

    def get_outcome(
        self, request_id: UUID, client: bytes | None = None, timeout_s: float | None = 30
    ) -> CommitCertificate | None:
        return self._run_operation(self._session.get_outcome(request_id, client), timeout_s)

    def find_member(self, key: bytes, timeout_s: float | None = 30) -> str | None:
        return self._run_operation(self._session.find_member(key), timeout_s)

    def attribute_certificate(
        self, certificate: CommitCertificate, timeout_s: float | None = 30
    ) -> CommitCertificate:
        return self._run_operation(self._session.attribute_certificate(certificate), timeout_s)

    def decrypt_payload(self, entry: Entry, timeout_s: float | None = 30) -> bytes:
        return self._run_operation(self._session.decrypt_payload(entry), timeout_s)

    def get_entry(self, position: int, timeout_s: float | None = 30) -> CommitCertificate | None:
        return self._run_operation(self._session.get_entry(position), timeout_s)

    def read_range(self, start: int, max_count: int, timeout_s: float | None = 30) -> EntryRange:
        return self._run_operation(self._session.read_range(start, max_count), timeout_s)

    def get_head(self, timeout_s: float | None = 30) -> CertifiedHead | None:
        return self._run_operation(self._session.get_head(), timeout_s)

    def get_latest_head(self, timeout_s: float | None = 30) -> CertifiedHead | None:
        return self._run_operation(self._session.get_latest_head(), timeout_s)

    def get_timeline(self, trade_id: str, start: int = 0, timeout_s: float | None = 30) -> Timeline:
        return self._run_operation(self._session.get_timeline(trade_id, start), timeout_s)

    def get_stream(self, name: str, timeout_s: float | None = 30) -> StreamStatus:
        return self._run_operation(self._session.get_stream(name), timeout_s)

    def prove_stream(self, name: str, timeout_s: float | None = 30) -> StreamProof:
        return self._run_operation(self._session.prove_stream(name), timeout_s)

    def subscribe(
        self,
        start: int,
        kinds: Collection[EntryKind] = (),
        members: Collection[str] = (),
        timeout_s: float | None = None,
        *,
        stream_writer: str | None = None,
        since: datetime | None = None,
        until: datetime | None = None,
    ) -> Subscription[SubscriptionUpdate]:
        """`timeout_s` limits the wait for each update. The iterator continues after a timeout."""
        subscription = self._session.open_subscription(
            start, kinds, members, stream_writer, since, until
        )
        return Subscription(Cursor(self._session, subscription, lambda it: [it]), timeout_s)

    def follow(self, start: int, timeout_s: float | None = None) -> Subscription[Entry]:
        subscription = self._session.open_subscription(start, (), ())
        return Subscription(Cursor(self._session, subscription, lambda it: it.entries), timeout_s)

    def get_status(self, timeout_s: float | None = 30) -> ValidatorStatus:
        return self._run_operation(self._session.get_status(), timeout_s)

    def submit_evidence(self, evidence: Evidence, timeout_s: float | None = 30) -> bool:
        return self._run_operation(self._session.submit_evidence(evidence), timeout_s)

    def _run_operation(self, operation: Operation[T], timeout_s: float | None) -> T:
        return run_operation(self._session, operation, compute_deadline(timeout_s))
