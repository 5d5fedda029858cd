"""Verified calls to one validator, without retries."""

import asyncio
import base64
import contextlib
import dataclasses
import math
import time
from collections.abc import AsyncIterator, Awaitable, Callable, Iterator
from typing import TypeVar

from google.protobuf.message import DecodeError, Message

from kiravale._dialer import Dialer
from kiravale._grpc import Call, Connection
from kiravale._progress import ByteCounter, limit_stall
from kiravale._responses import (
    EntryRange,
    FalseReadReport,
    ResponseVerifier,
    covers_position,
    get_height,
)
from kiravale._stream import Stream, get_certificate_message
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead, Header, Validator
from kiravale.consortium import Consortium
from kiravale.crypto import build_statement
from kiravale.encoding import decode_binary, encode_binary
from kiravale.errors import (
    ClosedError,
    FormatError,
    UnavailableError,
    UnknownValidatorSetError,
    VerificationError,
)
from kiravale.evidence import Evidence
from kiravale.receipt import RequestQuery
from kiravale.request import EntryKind, Envelope, Request, read_clock_ms
from kiravale.signer import Signer
from kiravale.v1 import governance_pb2, ledger_pb2, status_pb2

T = TypeVar("T")
M = TypeVar("M", bound=Message)

#: It exceeds the time after which an honest validator answers an undecided submission.
CALL_TIMEOUT_S = 20
#: A token is renewed at half of its lifetime, which tolerates 15 minutes of clock error.
_TOKEN_LIFETIME_MS = 1_800_000
_MAX_CACHED_HEAD_COUNT = 1024
#: Further calls wait for these to end, so only streams can need a second connection.
_MAX_UNARY_CALL_COUNT = 56
_LAG_RETRY_DELAY_S = 0.05


#: These rejections depend only on the request's bytes.
FORMAT_REJECTIONS = (ledger_pb2.REJECTION_REASON_MALFORMED, ledger_pb2.REJECTION_REASON_OVERSIZED)


class FormatRejectionError(UnavailableError):
    """One validator rejected a request for one of `FORMAT_REJECTIONS`."""


class Session:
    """What the calls of one client share."""

    def __init__(self, consortium: Consortium, signer: Signer) -> None:
        self.consortium = consortium
        self.signer = signer
        self.dialer = Dialer()
        #: It is called like a validator, but has no member and counts toward no quorum.
        self.replica: Validator | None = None
        #: The highest verified head, which dates receipts.
        self.recent_head: CertifiedHead | None = None
        #: No read reflects less than this height.
        self.minimum_height = 0
        self.handle_evidence: Callable[[FalseReadReport], None] = lambda _: None
        self._heads: dict[Header, CertifiedHead] = {}
        self._clients: dict[Validator, ValidatorClient] = {}
        self.is_closed = False

    def select_validator(self, validator: Validator) -> "ValidatorClient":
        if validator not in self._clients:
            self._clients[validator] = ValidatorClient(self, validator)
        return self._clients[validator]

    async def verify_head(self, head: CertifiedHead, source: "ValidatorClient") -> CertifiedHead:
        """For a known header it returns the votes that were verified, and ignores the new ones."""
        if head.header not in self._heads:
            try:
                self.consortium.verify_head(head)
            except UnknownValidatorSetError:
                await source.fetch_set_changes()
                self.consortium.verify_head(head)
            if len(self._heads) == _MAX_CACHED_HEAD_COUNT:
                del self._heads[next(iter(self._heads))]
            self._heads[head.header] = head
            if head.header.height > get_height(self.recent_head):
                self.recent_head = head
        return self._heads[head.header]

    def extend_timeout(self, timeout_s: float) -> float:
        """Adds the measured time for two handshakes and two calls, which a set query takes."""
        return timeout_s + 3 * self.dialer.get_quorum_duration(self.consortium.weak_quorum - 1)

    def check_open(self) -> None:
        if self.is_closed:
            raise ClosedError("the client is closed")

    def close(self) -> None:
        self.is_closed = True
        self.dialer.close()
        for client in self._clients.values():
            client.close()


class ValidatorClient:
    """Every failure of a call, and every response that does not verify, is `UnavailableError`."""

    def __init__(self, session: Session, validator: Validator) -> None:
        self.session = session
        self.validator = validator
        self.is_replica = validator == session.replica
        self._lock = asyncio.Lock()
        #: Those that take new calls. A further one is opened when all are full.
        self._connections: list[Connection] = []
        #: Each is closed after its last call.
        self._retired_connections: list[Connection] = []
        self._unary_slots = asyncio.Semaphore(_MAX_UNARY_CALL_COUNT)
        self._unary_bytes = ByteCounter()
        #: When the connections were last retired for their silence.
        self._retired_at = -math.inf
        #: When one of its transfers was last hedged.
        self._hedged_at = -math.inf
        self._set_query: asyncio.Task[None] | None = None
        self._token = ""
        #: Outside it the token is renewed. A clock that is corrected backward leaves it too.
        self._token_period = range(0)

    async def submit_request(self, request: Request) -> CommitCertificate:
        """Returns the certificate of the request's id, which may hold other content."""
        stream, data = Stream(self.validator), request.encode_bytes()
        response = ledger_pb2.SubmitResponse()
        with self.report_failures():
            async with (
                asyncio.timeout(self.get_call_timeout()),
                self.open_call("Ledger/SubmitStream") as stream.call,
            ):
                while not response.tag:
                    if not stream.sending_times and stream.has_credit(len(data)):
                        stream.send_request(1, data)
                    stream.declare_demand(0 if stream.sending_times else len(data), len(data))
                    stream.flush_messages()
                    await self.check_set_number(stream.call)
                    response = stream.decode_response(await stream.call.receive_message())
            if response.rejected.reason in FORMAT_REJECTIONS:
                raise FormatRejectionError(repr(response.rejected.message))
            if not (certificate := get_certificate_message(response)):
                raise UnavailableError("the request was refused or rejected")
            return await ResponseVerifier(self).verify_submission(certificate, request)

    async def get_outcome(
        self,
        query: RequestQuery,
        expires_at: int | None = None,
        verifiers: list[ResponseVerifier] | None = None,
    ) -> CommitCertificate | None:
        """With `expires_at`, only absence at a later head is an answer.

        `verifiers` receives the verifier of each response, which keeps its receipt.
        """
        message = ledger_pb2.GetOutcomeRequest(
            client=query.client, request_id=query.request_id.bytes, expires_at_ms=expires_at
        )
        certificate, head = await self._look_up_entry(
            "Ledger/GetOutcome", message, query, verifiers
        )
        with self.report_failures():
            if certificate:
                await self.verify_same_request(query, certificate.entry.request.envelope)
            elif expires_at and (not head or head.header.timestamp <= expires_at):
                raise UnavailableError(f"the head is not later than expires_at {expires_at}")
        return certificate

    async def find_member(self, key: bytes) -> str | None:
        """`None` is only this validator's claim."""
        if member := self.session.consortium.find_member(key):
            return member
        message = governance_pb2.GetMemberProofRequest(key=key)
        with self.report_failures():
            response_type = governance_pb2.MemberProof
            response = await self.call_method("Governance/GetMemberProof", message, response_type)
            proof = [decode_binary(CommitCertificate, entry) for entry in response.entries]
            return self.session.consortium.add_member_proof(key, proof)

    async def verify_same_request(self, expected: RequestQuery, recorded: Envelope) -> None:
        """All client keys of a member share their request ids."""
        is_same = expected.request_id == recorded.request_id
        if is_same and expected.client != recorded.client:
            is_record = recorded.kind < EntryKind.HANDOVER
            member = await self.find_member(recorded.client) if is_record else None
            is_same = member is not None and member == await self.find_member(expected.client)
        if not is_same:
            raise VerificationError("the certificate is for another request")

    async def get_entry(self, position: int) -> CommitCertificate | None:
        message = ledger_pb2.GetEntryRequest(position=position)
        certificate, head = await self._look_up_entry("Ledger/GetEntry", message, None)
        with self.report_failures():
            if (
                certificate.entry.position != position
                if certificate
                else covers_position(head, position)
            ):
                raise VerificationError(f"the response lacks the entry at position {position}")
        return certificate

    async def read_range(self, start: int, max_count: int) -> EntryRange:
        message = ledger_pb2.ReadRangeRequest(start_position=start, max_count=max_count)

        async def read_once(verifier: ResponseVerifier) -> EntryRange:
            message.recent_head = verifier.recent_hash
            response = await self.call_method("Ledger/ReadRange", message, ledger_pb2.EntryRange)
            result = await verifier.verify_range(response, start if max_count else None)
            return EntryRange(result.entries[:max_count], result.head)

        return await self.read_recent_state(read_once)

    async def get_latest_head(self) -> CertifiedHead | None:
        async def read_once(verifier: ResponseVerifier) -> CertifiedHead | None:
            message = ledger_pb2.GetLatestHeadRequest(recent_head=verifier.recent_hash)
            response = await self.call_method(
                "Ledger/GetLatestHead", message, ledger_pb2.EntryRange
            )
            return (await verifier.verify_range(response, None)).head

        with self.report_failures():
            return await read_once(ResponseVerifier(self, read_once))

    async def read_recent_state(self, read_once: Callable[[ResponseVerifier], Awaitable[T]]) -> T:
        """Repeats a read while the validator's head is below the session's minimum height."""
        minimum_height = self.session.minimum_height
        with self.report_failures():
            async with limit_stall(self.get_call_timeout(), self._unary_bytes):
                while True:
                    result = await read_once(verifier := ResponseVerifier(self, read_once))
                    if get_height(verifier.head) >= minimum_height:
                        return result
                    await asyncio.sleep(_LAG_RETRY_DELAY_S)

    async def _look_up_entry(
        self,
        method: str,
        message: ledger_pb2.GetOutcomeRequest | ledger_pb2.GetEntryRequest,
        query: RequestQuery | None,
        verifiers: list[ResponseVerifier] | None = None,
    ) -> tuple[CommitCertificate | None, CertifiedHead | None]:
        async def read_once(
            verifier: ResponseVerifier,
        ) -> tuple[CommitCertificate | None, CertifiedHead | None]:
            message.recent_head = verifier.recent_hash
            response = await self.call_method(method, message, ledger_pb2.LookupResponse)
            if verifiers is not None:
                verifiers.append(verifier)
            return await verifier.verify_lookup(response, query), verifier.head

        return await self.read_recent_state(read_once)

    async def submit_evidence(self, evidence: Evidence) -> "ledger_pb2.Standing":
        message = ledger_pb2.SubmitEvidenceRequest(evidence=encode_binary(evidence))
        with self.report_failures():
            if evidence.accused == self.validator.public_key:
                raise UnavailableError("it is the accused")
            response_type = ledger_pb2.SubmitEvidenceResponse
            response = await self.call_method("Ledger/SubmitEvidence", message, response_type)
            return response.standing

    async def get_status(self) -> status_pb2.ValidatorStatus:
        with self.report_failures():
            message = status_pb2.GetStatusRequest()
            return await self.call_method("Ledger/GetStatus", message, status_pb2.ValidatorStatus)

    async def call_method(self, method: str, message: Message, response_type: type[M]) -> M:
        """Also learns the validator's newer sets, even from a failed call."""
        async with (
            limit_stall(self.get_call_timeout(), self._unary_bytes),
            self._unary_slots,
            self.open_call(method, message) as call,
        ):
            await self.check_set_number(call)
            return response_type.FromString(await call.receive_message())

    async def check_set_number(self, call: Call) -> None:
        """A retired set's heads reveal no change, but the response's metadata does."""
        number = (await call.receive_headers()).get(b"kiravale-validator-set", b"0")[:20]
        if number.isdigit() and int(number) >= len(self.session.consortium.committees):
            await self.fetch_set_changes()

    async def run_set_query(self) -> None:
        """One query outlives its caller's timeout, so the set is learned at any round trip."""
        if self._set_query and not self._set_query.done():
            return await self.discover_set_changes()
        self._set_query = task = asyncio.create_task(self.discover_set_changes())
        # It retrieves an exception that no caller awaits.
        task.add_done_callback(lambda it: it.cancelled() or it.exception())
        await asyncio.wait([task])
        self.session.check_open()
        return task.result()

    async def discover_set_changes(self) -> None:
        """The changes prove themselves, so the server may have rotated to an unknown key.

        The token then names that key, so the server cannot use it at any validator.
        """
        with contextlib.suppress(UnavailableError), self.report_failures():
            return await self.fetch_set_changes()
        with self.report_failures():
            connection = await self.session.dialer.open_connection(self.validator.api_address, None)
            assert connection.server_key, "the handshake has set it"
            keys = dataclasses.replace(self.validator.keys, public_key=connection.server_key)
            client = ValidatorClient(self.session, dataclasses.replace(self.validator, keys=keys))
            client._connections.append(connection)
            with contextlib.closing(client):
                await client.fetch_set_changes()

    async def fetch_set_changes(self) -> None:
        consortium = self.session.consortium
        while True:
            message = governance_pb2.GetSetChangesRequest(
                known_number=len(consortium.committees) - 1
            )
            async with (
                limit_stall(self.get_call_timeout(), self._unary_bytes),
                self.open_call("Governance/GetSetChanges", message) as call,
            ):
                response = governance_pb2.SetChanges.FromString(await call.receive_message())
            if not response.changes:
                return
            changes = [decode_binary(CommitCertificate, change) for change in response.changes]
            consortium.add_changes(message.known_number, changes)

    @contextlib.asynccontextmanager
    async def open_call(self, method: str, message: Message | None = None) -> AsyncIterator[Call]:
        """Without a `message`, the caller streams its own."""
        async with self._lock:
            if read_clock_ms() not in self._token_period:
                await self._renew_token()
            connection = await self._acquire_connection()
            call = connection.start_call(method, self._token)
        try:
            with call:
                if message is not None:
                    call.send_messages([message.SerializeToString()], is_last=True)
                yield call
        finally:
            self._close_unused_connections()

    def get_call_timeout(self) -> float:
        """Returns the seconds that a call may be silent, including the handshake before it."""
        return self.session.extend_timeout(CALL_TIMEOUT_S)

    def has_transferred_within(self, period_s: float) -> bool:
        """Returns whether any call has received a part of a large response within `period_s`."""
        connections = self._connections + self._retired_connections
        return any(time.monotonic() < it.transferred_at + period_s for it in connections)

    def try_start_hedge(self, period_s: float) -> bool:
        """Succeeds once per `period_s`, so that concurrent transfers are not all hedged at once."""
        if is_allowed := time.monotonic() >= self._hedged_at + period_s:
            self._hedged_at = time.monotonic()
        return is_allowed

    def retire_silent_connections(self, since: float) -> bool:
        """Retires them if nothing has arrived since `since`, as after a NAT has lost its state.

        Returns whether any caller has done so since then.
        """
        if self._connections and all(it.active_at < since for it in self._connections):
            self._retired_at = time.monotonic()
            self.retire_connections()
        return self._retired_at > since

    def retire_connections(self) -> None:
        """Makes the next call open a new connection."""
        self._retired_connections += self._connections
        self._connections.clear()
        self._close_unused_connections()

    @contextlib.contextmanager
    def report_failures(self) -> Iterator[None]:
        name = "the replica" if self.is_replica else f"the validator of {self.validator.member!r}"
        try:
            yield
        except UnavailableError as error:
            raise type(error)(f"{name} is unavailable: {error}") from None
        except TimeoutError:
            timeout_s = self.get_call_timeout()
            raise UnavailableError(f"{name} did not answer in {timeout_s:.0f} s") from None
        except (DecodeError, FormatError, VerificationError) as error:
            raise UnavailableError(f"{name} sent an invalid response: {error}") from None

    def close(self) -> None:
        if self._set_query:
            self._set_query.cancel()
        for connection in self._connections + self._retired_connections:
            connection.close("the client was closed")

    async def _acquire_connection(self) -> Connection:
        self.session.check_open()
        if connection := next(filter(Connection.has_capacity, self._connections), None):
            return connection
        address, server_key = self.validator.api_address, self.validator.public_key
        connection = await self.session.dialer.open_connection(address, server_key)
        self._connections = [it for it in self._connections if not it.error] + [connection]
        if self.session.is_closed:
            self.close()
        self.session.check_open()
        return connection

    def _close_unused_connections(self) -> None:
        for connection in self._connections[1:] + self._retired_connections:
            if connection.is_idle():
                connection.close("the connection is not needed")
        self._retired_connections = [it for it in self._retired_connections if not it.error]

    async def _renew_token(self) -> None:
        signer, now = self.session.signer, read_clock_ms()
        claims = signer.public_key + (now + _TOKEN_LIFETIME_MS).to_bytes(8, "little")
        ledger_id, body = self.session.consortium.ledger_id, self.validator.public_key + claims
        message = build_statement("kiravale/access-token/v1", ledger_id, body)
        token = b"\1" + claims + await signer.sign_message(message)
        self._token = base64.urlsafe_b64encode(token).decode().rstrip("=")
        self._token_period = range(now, now + _TOKEN_LIFETIME_MS // 2)
