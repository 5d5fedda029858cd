"""Verification of the responses of one call, and of their read receipts."""

from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from typing import TYPE_CHECKING

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.encoding import ByteReader, decode_binary
from kiravale.errors import UnknownValidatorSetError, VerificationError
from kiravale.evidence import Evidence, FalseResponse
from kiravale.merkle import compute_subtree_hashes, split_digests
from kiravale.receipt import (
    Content,
    EntryContent,
    FalseRead,
    OmittedEntry,
    RangeContent,
    Receipt,
    RequestQuery,
    SearchContent,
    SignedReceipt,
    compute_served_leaf,
)
from kiravale.request import Entry, EntryKind, Envelope, Request, hash_leaf
from kiravale.v1 import ledger_pb2

if TYPE_CHECKING:
    from kiravale._validator import ValidatorClient


@dataclass(frozen=True)
class EntryRange:
    """Consecutive entries, and a head that covers them. It is `None` at height 0."""

    entries: tuple[Entry, ...]
    head: CertifiedHead | None


@dataclass(frozen=True)
class EntryFilter:
    """No kinds match every kind, and `clients` of `None` every signer."""

    kinds: frozenset[EntryKind] = frozenset()
    clients: frozenset[bytes] | None = None

    def is_match(self, envelope: Envelope) -> bool:
        is_kind_match = not self.kinds or envelope.kind in self.kinds
        return is_kind_match and (self.clients is None or envelope.client in self.clients)

    def encode_message(self) -> ledger_pb2.PayloadFilter:
        clients = None if self.clients is None else b"".join(self.clients)
        return ledger_pb2.PayloadFilter(kinds=bytes(self.kinds), clients=clients)


_NO_FILTER = EntryFilter()


@dataclass(frozen=True)
class FalseReadReport:
    evidence: Evidence
    #: `False` if the head names an unknown validator set, which only the validators can judge.
    is_proven: bool
    #: The height that dates the receipt.
    recent_height: int
    #: Repeats the read with the newest known head, and reports its response if that is false too.
    repeat_read: Callable[[], Awaitable[None]]


class ResponseVerifier:
    """It leaves the clients' signatures to the voters, who verified them before they certified."""

    def __init__(
        self,
        client: "ValidatorClient",
        read_once: "Callable[[ResponseVerifier], Awaitable[object]] | None" = None,
    ) -> None:
        """`read_once` makes the same call with another verifier."""
        self.client, self._session, self.read_once = client, client.session, read_once
        self._receipt: SignedReceipt | None = None
        self._recent_head = recent_head = self._session.recent_head
        header = (
            recent_head.header if recent_head else self._session.consortium.get_genesis_header()
        )
        #: The `recent_head` of the call.
        self.recent_hash = header.compute_hash()
        #: The last head as it was served, and as it was verified. A stream sends each head once.
        self._served_head: CertifiedHead | None = None
        self.head: CertifiedHead | None = None

    def is_dated_in_current_epoch(self) -> bool:
        recent_epoch = self._recent_head.header.epoch if self._recent_head else 0
        return self.head is None or self.head.header.epoch <= recent_epoch

    async def update_head(self, data: bytes) -> None:
        if data and (head := self.decode_head(data)):
            self.head = await self._session.verify_head(head, self.client)

    async def verify_submission(
        self, message: ledger_pb2.Certificate, submitted: Request
    ) -> CommitCertificate:
        await self.update_head(message.head)
        request = submitted.strip_hint()
        if message.request:
            request = Request.decode_bytes(message.request)
            request.verify_payload()
        if self.head is None:
            raise VerificationError("the certificate has no head")
        entry = Entry(message.position, message.height, message.timestamp_ms, request)
        certificate = CommitCertificate(1, entry, split_digests(message.merkle_path), self.head)
        certificate.verify_inclusion()
        if message.request:
            envelope = submitted.envelope
            query = RequestQuery(envelope.client, envelope.request_id)
            await self.client.verify_same_request(query, request.envelope)
        return certificate

    async def verify_lookup(
        self, response: ledger_pb2.LookupResponse, query: RequestQuery | None
    ) -> CommitCertificate | None:
        is_found, message = response.HasField("found"), response.found
        head = self.decode_head(message.head if is_found else response.absent_at_head)
        if not is_found:
            content = SearchContent(query, 0, get_entry_count(head), (), ()) if query else None
            await self.verify_receipt(content, response.receipt_signature)
            return None
        entry, path = decode_entry(message.position, message), split_digests(message.merkle_path)
        entry_content = EntryContent(entry.position, compute_served_leaf(entry), path)
        await self.verify_receipt(entry_content, response.receipt_signature)
        assert self.head, "no entry is proven without a head"
        return CommitCertificate(1, entry, path, self.head)

    async def verify_range(
        self,
        response: ledger_pb2.EntryRange,
        start: int | None,
        entry_filter: EntryFilter = _NO_FILTER,
    ) -> EntryRange:
        """`start` is `None` if only a head was requested."""
        head = self.decode_head(response.head)
        if start is None or not response.entries:
            if start is not None and covers_position(head, start):
                raise VerificationError(f"the range lacks the entry at position {start}")
            await self.verify_receipt(None, response.receipt_signature)
            return EntryRange((), self.head)
        entries, leaves = [], []
        for position, message in enumerate(response.entries, start):
            if message.is_payload_omitted:
                leaves.append(_hash_filtered_entry(message, entry_filter))
            else:
                entries.append(decode_entry(position, message))
                leaves.append(compute_served_leaf(entries[-1]))
        hashes = compute_subtree_hashes(leaves, start)
        proof = split_digests(response.range_proof)
        content = RangeContent(start, start + len(leaves), hashes, proof)
        await self.verify_receipt(content, response.receipt_signature)
        return EntryRange(tuple(entries), self.head)

    async def verify_receipt(self, content: Content, signature: bytes) -> SignedReceipt:
        """Verifies `content` under the served head. A signed false response becomes evidence."""
        body = Receipt(self.recent_hash, self._served_head, content)
        receipt = SignedReceipt(body, self.client.validator.public_key, signature)
        receipt.verify_signature(self._session.consortium.ledger_id)
        try:
            if not body.is_content_proven():
                raise VerificationError("the proof does not prove the entries")
            if body.head:
                self.head = await self._session.verify_head(body.head, self.client)
        except VerificationError as error:
            is_proven = not isinstance(error, UnknownValidatorSetError)
            self.report_false_read(FalseRead(receipt, None), is_proven)
            raise
        self._receipt = receipt
        return receipt

    def has_searched(self, position: int) -> bool:
        """Returns whether the last verified response is a search that covers `position`."""
        content = self._receipt.body.content if self._receipt else None
        return isinstance(content, SearchContent) and content.start <= position < content.end

    def report_omission(self, omitted: OmittedEntry) -> None:
        """Reports the last verified response if it is a search that wrongly lacks `omitted`."""
        receipt = self._receipt
        if (
            receipt
            and isinstance(search := receipt.body.content, SearchContent)
            and omitted.contradicts(search)
        ):
            self.report_false_read(FalseRead(receipt, omitted))

    def report_false_read(self, read: FalseRead, is_proven: bool = True) -> None:
        if self.client.is_replica:
            return  # Only a validator's key can be convicted.
        offense, ledger_id = (
            FalseResponse(read, self._recent_head),
            self._session.consortium.ledger_id,
        )
        evidence = Evidence(1, ledger_id, read.receipt.signer, offense)
        height = get_height(self._recent_head)
        self._session.handle_evidence(
            FalseReadReport(evidence, is_proven, height, lambda: self._repeat_read(read))
        )

    async def _repeat_read(self, read: FalseRead) -> None:
        if self.read_once:
            with self.client.report_failures():
                await self.read_once(verifier := ResponseVerifier(self.client))
            if read.omitted:
                verifier.report_omission(read.omitted)

    def decode_head(self, data: bytes) -> CertifiedHead | None:
        """Sets the served head, unless `data` is empty. It verifies nothing."""
        if data:
            self._served_head = decode_binary(CertifiedHead, data)
        return self._served_head


def decode_entry(position: int, message: ledger_pb2.Entry | ledger_pb2.Certificate) -> Entry:
    request = Request.decode_bytes(message.request)
    return Entry(position, message.height, message.timestamp_ms, request)


def _hash_filtered_entry(message: ledger_pb2.Entry, entry_filter: EntryFilter) -> bytes:
    reader = ByteReader(message.request)
    envelope, signature = Envelope.read_binary(reader), reader.read_bytes(64)
    reader.check_end()
    if envelope.kind >= EntryKind.HANDOVER or entry_filter.is_match(envelope):
        raise VerificationError("the range lacks a payload that was requested")
    return hash_leaf(message.height, message.timestamp_ms, envelope, signature)


def covers_position(head: CertifiedHead | None, position: int) -> bool:
    return position < get_entry_count(head)


def get_entry_count(head: CertifiedHead | None) -> int:
    return head.header.entry_count if head else 0


def get_height(head: CertifiedHead | None) -> int:
    return head.header.height if head else 0
