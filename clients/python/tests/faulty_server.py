"""The behaviors of one faulty validator toward a reader. The other validators stay honest."""

import asyncio
import functools
import threading
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any
from uuid import UUID

from devnet import Devnet
from interceptor import Call, Interceptor, frame_message, wait_forever
from kiravale import CertifiedHead, Signer
from kiravale.crypto import build_statement
from kiravale.encoding import decode_binary, encode_binary
from kiravale.receipt import (
    RECEIPT_TAG,
    Content,
    MemberRequestQuery,
    Receipt,
    RequestQuery,
    SearchContent,
)

FAULTY_VALIDATOR = 0
#: It is below the limit of a message.
PADDING_BYTES = 1 << 20
#: It is above the rate at which a response extends a timeout.
TRICKLE_BYTES_S = 16 << 10
#: At that rate, such a response takes longer than `devnet.TIMEOUT_S`.
TRICKLE_PADDING_BYTES = 3 << 20
#: `STANDING_NEW` and `STANDING_ALREADY_FLAGGED`. Only those of evidence that flags its validator.
FLAGGING_STANDINGS = {1, 2}


class RunningClock:
    """Counts the time in which this process runs. A stall of the machine counts as one tick."""

    TICK_S = 0.05

    def __init__(self) -> None:
        self.time_s = 0.0
        threading.Thread(target=self._count_ticks, daemon=True).start()

    def _count_ticks(self) -> None:
        while True:
            time.sleep(self.TICK_S)
            self.time_s += self.TICK_S


@functools.cache
def get_clock() -> RunningClock:
    return RunningClock()


@dataclass
class OldState:
    """Responses from before all records that the readers ask for."""

    head: bytes
    registry_view: bytes


def encode_padding(length: int) -> bytes:
    """Returns the unknown field 1000, whose length has three groups of 7 bits or more."""
    groups = [length & 127 | 128, length >> 7 & 127 | 128, length >> 14 & 127 | 128, length >> 21]
    return bytes([0xC2, 0x3E, *groups]) + bytes(length)


class HonestServer(Interceptor):
    """Each subclass alters the calls of `FAULTY_VALIDATOR`."""

    def __init__(self, devnet: Devnet, old_state: OldState) -> None:
        super().__init__(devnet)
        self.old_state = old_state
        #: Whether it has sent a response that a reader can prove false.
        self.has_signed_lie = False
        #: The times, by `get_clock`, of its first such response, and at which an honest validator
        #: first took evidence that flags.
        self.lie_time_s: float | None = None
        self.evidence_time_s: float | None = None
        self._ledger_id = devnet.read_consortium().ledger_id
        key_path = devnet.directory / f"validator-{FAULTY_VALIDATOR}/validator.key"
        self._signer = Signer.read_key_file(key_path)
        self.alter_request, self.alter_response = self._handle_request, self._handle_response
        self.frame_response = self._frame_any_response

    async def edit_request(self, method: str, request: Any) -> None:
        pass

    async def edit_response(self, method: str, request: Any, response: Any) -> None:
        pass

    def split_response(self, data: bytes) -> AsyncIterator[bytes]:
        return frame_message(data)

    async def sign_response(
        self, request: Any, response: Any, head: bytes, content: Content
    ) -> None:
        receipt = Receipt(request.recent_head, decode_binary(CertifiedHead, head), content)
        statement = build_statement(RECEIPT_TAG, self._ledger_id, encode_binary(receipt))
        response.receipt_signature = await self._signer.sign_message(statement)

    async def deny_entries(self, method: str, request: Any, response: Any, head: bytes) -> None:
        """Answers as a server whose ledger ends at `head`, and has nothing that matches."""
        end = decode_binary(CertifiedHead, head).header.entry_count
        content: Content = None
        if method in {"GetOutcome", "GetEntry"}:
            response.absent_at_head = head
        else:
            response.head = head
            response.ClearField("entries")
            response.ClearField("range_proof" if hasattr(response, "range_proof") else "positions")
        if method == "GetOutcome":
            request_id = UUID(bytes=request.request_id)
            by_member = MemberRequestQuery(request.member, request_id)
            query = by_member if request.member else RequestQuery(request.client, request_id)
            content = SearchContent(query, 0, end, (), ())
        elif method in {"GetTimeline", "GetStream"}:
            is_stream = method == "GetStream"
            start = 0 if is_stream else request.start_position
            response.end_position = max(start, min(end, response.end_position))
            search = request.stream_id if is_stream else request.trade_id or None
            content = SearchContent(search, start, response.end_position, (), ())
        await self.sign_response(request, response, head, content)

    async def _handle_request(self, call: Call, request: Any) -> None:
        if call.validator_index == FAULTY_VALIDATOR:
            await self.edit_request(call.method, request)

    async def _handle_response(self, call: Call, response: Any) -> None:
        if call.validator_index == FAULTY_VALIDATOR:
            await self.edit_response(call.method, call.requests[0], response)
            if self.has_signed_lie and self.lie_time_s is None:
                self.lie_time_s = get_clock().time_s
        elif call.method == "SubmitEvidence" and response.standing in FLAGGING_STANDINGS:
            self.evidence_time_s = self.evidence_time_s or get_clock().time_s

    def _frame_any_response(self, call: Call, data: bytes) -> AsyncIterator[bytes]:
        is_faulty = call.validator_index == FAULTY_VALIDATOR
        return self.split_response(data) if is_faulty else frame_message(data)


class OmittingServer(HonestServer):
    """It denies every entry under its current head, and signs that."""

    _head = b""

    async def edit_response(self, method: str, request: Any, response: Any) -> None:
        if hasattr(response, "receipt_signature"):
            is_lookup = method in {"GetOutcome", "GetEntry"}
            head = response.found.head or response.absent_at_head if is_lookup else response.head
            # A stream sends each head once.
            self._head = head or self._head
            if method == "GetOutcome":
                self.has_signed_lie |= response.HasField("found")
            elif method in {"GetTimeline", "GetStream"}:
                self.has_signed_lie |= bool(response.positions)
            await self.deny_entries(method, request, response, self.select_head())
        elif method == "FindRequests":
            response.expires_at_ms[:] = [0] * len(response.expires_at_ms)
        elif method == "GetRegistry":
            response.view = self.select_view(response.view)
            response.all_clients = b""
        elif method in {"GetMemberProof", "GetSetChanges", "SignCheckpoint"}:
            response.Clear()

    def select_head(self) -> bytes:
        return self._head

    def select_view(self, current_view: bytes) -> bytes:
        """The first field is the entry count."""
        return current_view[:8] + self.old_state.registry_view[8:]


class ReplayingServer(OmittingServer):
    """It serves an old state, so all that it signs is true."""

    async def edit_response(self, method: str, request: Any, response: Any) -> None:
        await super().edit_response(method, request, response)
        self.has_signed_lie = False

    def select_head(self) -> bytes:
        return self.old_state.head

    def select_view(self, current_view: bytes) -> bytes:
        return self.old_state.registry_view


class ForgingServer(HonestServer):
    """Its validator has the fault `false_history`, and so signs an altered last entry."""

    async def edit_response(self, method: str, request: Any, response: Any) -> None:
        if method in {"GetOutcome", "GetEntry"}:
            self.has_signed_lie |= response.HasField("found")
        elif method in {"ReadRange", "Follow"}:
            self.has_signed_lie |= bool(response.entries)


class SubstitutingServer(HonestServer):
    """It gives the true answer to another query."""

    async def edit_request(self, method: str, request: Any) -> None:
        for field, value in request.ListFields():
            if field.name in {"request_id", "request_ids", "stream_id", "key"}:
                setattr(request, field.name, value[::-1])
            elif field.name in {"trade_id", "clients_of"}:
                setattr(request, field.name, "member-1")
            elif field.name in {"position", "size", "end_position"}:
                setattr(request, field.name, max(value, 1) - 1)
        if hasattr(request, "start_position"):
            request.start_position += 1


class ShorteningServer(HonestServer):
    """It serves one entry per page."""

    async def edit_request(self, method: str, request: Any) -> None:
        if hasattr(request, "max_count"):
            request.max_count = min(request.max_count, 1)
        elif method == "GetTimeline":
            request.end_position = request.start_position + 1
        elif method == "FindRequests":
            request.request_ids = request.request_ids[:16]


class PaddingServer(HonestServer):
    """It repeats the entries of proofs, and appends an unknown field."""

    async def edit_response(self, method: str, request: Any, response: Any) -> None:
        if method == "GetMemberProof":
            response.entries.extend(list(response.entries) * 200)
        elif method == "GetRegistry":
            response.all_clients += bytes(range(256)) * 200

    def split_response(self, data: bytes) -> AsyncIterator[bytes]:
        return frame_message(data + encode_padding(PADDING_BYTES))


class FloodingServer(HonestServer):
    """It starts a message of 4 GB."""

    async def split_response(self, data: bytes) -> AsyncIterator[bytes]:
        yield b"\0\xff\xff\xff\xff"
        while True:
            await asyncio.sleep(0)
            yield bytes(64 << 10)


class TricklingServer(HonestServer):
    """Each response keeps arriving."""

    async def split_response(self, data: bytes) -> AsyncIterator[bytes]:
        yield (len(data) + TRICKLE_PADDING_BYTES).to_bytes(5) + data
        for _ in range(TRICKLE_PADDING_BYTES // TRICKLE_BYTES_S * 2 - 1):
            await asyncio.sleep(0.5)
            yield bytes(TRICKLE_BYTES_S // 2)


class WithholdingServer(HonestServer):
    """It keeps its connections open, and answers no call."""

    async def edit_request(self, method: str, request: Any) -> None:
        await wait_forever()
