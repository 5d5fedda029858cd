"""Verified calls to one validator, without retries."""

import asyncio
import base64
import contextlib
from collections.abc import AsyncIterator, Iterator
from dataclasses import dataclass
from typing import TypeVar
from uuid import UUID

from google.protobuf.message import DecodeError, Message

from kiravale._grpc import Call, Connection
from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead, Header, Validator
from kiravale.consortium import Consortium
from kiravale.crypto import build_statement
from kiravale.encoding import ByteReader, decode_binary, get_codec
from kiravale.errors import ClosedError, FormatError, UnavailableError, VerificationError
from kiravale.merkle import compute_range_root, split_digests
from kiravale.request import Entry, Request, read_clock_ms
from kiravale.signer import Signer
from kiravale.v1 import ledger_pb2, status_pb2

M = TypeVar("M", bound=Message)

#: It exceeds the time after which an honest validator answers an undecided submission.
CALL_TIMEOUT_S = 20
#: A token is renewed at half of its lifetime, which tolerates 15 minutes of clock error.
_TOKEN_LIFETIME_MS = 1_800_000
_MAX_CACHED_HEAD_COUNT = 1024


@dataclass(frozen=True)
class EntryRange:
    """Consecutive entries, and a head that covers them. It is `None` at height 0."""

    entries: tuple[Entry, ...]
    head: CertifiedHead | None


@dataclass(frozen=True)
class Absence:
    """A validator's claim that an entry is not in the ledger up to `head`."""

    head: CertifiedHead | None


class Session:
    """What the calls of one client share."""

    def __init__(self, consortium: Consortium, signer: Signer) -> None:
        self.consortium = consortium
        self.signer = signer
        self._heads: dict[Header, CertifiedHead] = {}
        self._clients: dict[Validator, ValidatorClient] = {}
        self._is_closed = False

    def select_validator(self, validator: Validator) -> "ValidatorClient":
        if validator not in self._clients:
            self._clients[validator] = ValidatorClient(self, validator)
        return self._clients[validator]

    async def verify_head(self, data: bytes, source: "ValidatorClient") -> CertifiedHead:
        """For a known header it returns the votes that were verified, and ignores the new ones."""
        header = get_codec(Header).read_value(ByteReader(data))
        if header not in self._heads:
            head = decode_binary(CertifiedHead, data)
            self.consortium.verify_head(head)
            if len(self._heads) == _MAX_CACHED_HEAD_COUNT:
                del self._heads[next(iter(self._heads))]
            self._heads[header] = head
        return self._heads[header]

    def check_open(self) -> None:
        if self._is_closed:
            raise ClosedError("the client is closed")

    def close(self) -> None:
        self._is_closed = True
        for client in self._clients.values():
            client.close()


class ResponseVerifier:
    """Verifies the responses of one call. A stream sends each head once."""

    def __init__(self, client: "ValidatorClient") -> None:
        self._client = client
        self.head: CertifiedHead | None = None

    async def update_head(self, data: bytes) -> CertifiedHead | None:
        if data:
            self.head = await self._client.session.verify_head(data, self._client)
        return self.head

    def verify_certificate(
        self, message: ledger_pb2.Certificate, submitted: Request | None = None
    ) -> CommitCertificate:
        """Call `update_head` first. The client's signature is left to the voters."""
        request = submitted
        if message.request or request is None:
            request = Request.decode_bytes(message.request)
            request.verify_payload()
        if self.head is None:
            raise VerificationError("the certificate has no head")
        entry = Entry(message.position, message.height, message.timestamp_ms, request)
        certificate = CommitCertificate(1, entry, split_digests(message.merkle_path), self.head)
        certificate.verify_inclusion()
        if submitted:
            check_request_key(certificate, submitted.envelope.client, submitted.envelope.request_id)
        return certificate

    async def verify_lookup(
        self, response: ledger_pb2.LookupResponse
    ) -> CommitCertificate | Absence:
        if not response.HasField("found"):
            return Absence(await self.update_head(response.absent_at_head))
        await self.update_head(response.found.head)
        return self.verify_certificate(response.found)

    async def verify_range(self, response: ledger_pb2.EntryRange, start: int) -> EntryRange:
        head = await self.update_head(response.head)
        if not response.entries and (head is None or head.header.entry_count <= start):
            return EntryRange((), head)
        entries = tuple(
            Entry(position, entry.height, entry.timestamp_ms, Request.decode_bytes(entry.request))
            for position, entry in enumerate(response.entries, start)
        )
        for entry in entries:
            entry.request.verify_payload()
        leaves = [entry.compute_leaf_hash() for entry in entries]
        proof = split_digests(response.range_proof)
        if not head or head.header.tree_root != compute_range_root(
            leaves, start, head.header.entry_count, proof
        ):
            raise VerificationError(f"the range proof does not prove entries from {start}")
        return EntryRange(entries, head)


def check_request_key(certificate: CommitCertificate, client: bytes, request_id: UUID) -> None:
    envelope = certificate.entry.request.envelope
    if (envelope.client, envelope.request_id) != (client, request_id):
        raise VerificationError("the certificate is for another request")


class ValidatorClient:
    """Every failure of a call, and every response that does not verify, is `UnavailableError`."""

    def __init__(self, session: Session, validator: Validator) -> None:
        self.session = session
        self.validator = validator
        self._lock = asyncio.Lock()
        self._connection: Connection | None = None
        self._token = ""
        self._renew_token_at = 0

    async def submit_request(self, request: Request) -> CommitCertificate:
        """Returns the certificate of the request's id, which may hold other content."""
        message = ledger_pb2.SubmitRequest(request=request.encode_bytes())
        with self.report_failures():
            response = await self.call_method("Submit", message, ledger_pb2.SubmitResponse)
            if not (certificate := get_certificate_message(response)):
                raise UnavailableError("the request was refused or rejected")
            verifier = ResponseVerifier(self)
            await verifier.update_head(certificate.head)
            return verifier.verify_certificate(certificate, request)

    async def get_outcome(
        self, client: bytes, request_id: UUID, expires_at: int | None = None
    ) -> CommitCertificate | Absence:
        """With `expires_at`, only absence at a later head is an answer."""
        message = ledger_pb2.GetOutcomeRequest(
            client=client, request_id=request_id.bytes, expires_at_ms=expires_at
        )
        with self.report_failures():
            response = await self.call_method("GetOutcome", message, ledger_pb2.LookupResponse)
            outcome = await ResponseVerifier(self).verify_lookup(response)
            if isinstance(outcome, CommitCertificate):
                check_request_key(outcome, client, request_id)
            elif expires_at and (not outcome.head or outcome.head.header.timestamp <= expires_at):
                raise UnavailableError(f"the head is not later than expires_at {expires_at}")
            return outcome

    async def get_entry(self, position: int) -> CommitCertificate | None:
        message = ledger_pb2.GetEntryRequest(position=position)
        with self.report_failures():
            response = await self.call_method("GetEntry", message, ledger_pb2.LookupResponse)
            match await ResponseVerifier(self).verify_lookup(response):
                case CommitCertificate() as certificate if certificate.entry.position == position:
                    return certificate
                case Absence(head) if not head or head.header.entry_count <= position:
                    return None
            raise VerificationError(f"the response lacks the entry at position {position}")

    async def read_range(self, start: int, max_count: int) -> EntryRange:
        message = ledger_pb2.ReadRangeRequest(start_position=start, max_count=max_count)
        with self.report_failures():
            response = await self.call_method("ReadRange", message, ledger_pb2.EntryRange)
            verifier = ResponseVerifier(self)
            if max_count == 0:
                return EntryRange((), await verifier.update_head(response.head))
            result = await verifier.verify_range(response, start)
            return EntryRange(result.entries[:max_count], result.head)

    async def get_status(self) -> status_pb2.ValidatorStatus:
        with self.report_failures():
            message = status_pb2.GetStatusRequest()
            return await self.call_method("GetStatus", message, status_pb2.ValidatorStatus)

    async def call_method(self, method: str, message: Message, response_type: type[M]) -> M:
        async with asyncio.timeout(CALL_TIMEOUT_S), self.open_call(method) as call:
            call.send_messages([message.SerializeToString()], is_last=True)
            return response_type.FromString(await call.receive_message())

    @contextlib.asynccontextmanager
    async def open_call(self, method: str) -> AsyncIterator[Call]:
        async with self._lock:
            if read_clock_ms() >= self._renew_token_at:
                await self._renew_token()
            if not self._connection or self._connection.error:
                self.session.check_open()
                address, key = self.validator.api_address, self.validator.public_key
                self._connection = await Connection.open(address, key)
            connection = self._connection
        with await connection.start_call(method, self._token) as call:
            yield call

    @contextlib.contextmanager
    def report_failures(self) -> Iterator[None]:
        name = f"the validator of {self.validator.member!r}"
        try:
            yield
        except UnavailableError as error:
            raise type(error)(f"{name} is unavailable: {error}") from None
        except TimeoutError:
            raise UnavailableError(f"{name} did not answer in {CALL_TIMEOUT_S} s") from None
        except (DecodeError, FormatError, VerificationError) as error:
            raise UnavailableError(f"{name} sent an invalid response: {error}") from None

    def close(self) -> None:
        if self._connection:
            self._connection.close("the client was closed")

    async def _renew_token(self) -> None:
        signer, now = self.session.signer, read_clock_ms()
        claims = signer.public_key + (now + _TOKEN_LIFETIME_MS).to_bytes(8, "little")
        ledger_id, body = self.session.consortium.ledger_id, self.validator.public_key + claims
        message = build_statement("kiravale/access-token/v1", ledger_id, body)
        token = b"\1" + claims + await signer.sign_message(message)
        self._token = base64.urlsafe_b64encode(token).decode().rstrip("=")
        self._renew_token_at = now + _TOKEN_LIFETIME_MS // 2


def get_certificate_message(response: ledger_pb2.SubmitResponse) -> ledger_pb2.Certificate | None:
    """The certified content tells a retry from a conflict, so the validator's label is ignored."""
    if response.HasField("committed"):
        return response.committed
    return response.conflict if response.HasField("conflict") else None
