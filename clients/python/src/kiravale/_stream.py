"""One stream of submissions: its credit, and whether its validator is silent."""

import asyncio
import math
import time

from kiravale._grpc import Call
from kiravale.committee import Validator
from kiravale.errors import VerificationError
from kiravale.request import Request
from kiravale.v1 import ledger_pb2

_INITIAL_CREDIT_BYTES = 16 << 10
#: A ping waits behind the uploads before it. This allows for a link of 2 Mbit/s.
_MIN_UPLOAD_BYTES_PER_S = 250_000
#: An honest validator sends far fewer consecutive responses without an outcome in one second.
_MAX_CREDITS_PER_S = 500
_MAX_PING_LEAD_S = 0.2
_HASH_BYTES = 32
#: One hash per bit of a position.
_MAX_PATH_BYTES = 64 * _HASH_BYTES


class Stream:
    """Tags are sequence numbers, which count from 1."""

    def __init__(self, validator: Validator) -> None:
        self.validator = validator
        self.call: Call | None = None
        self.task: asyncio.Task[None] | None = None
        #: The sending time of each unanswered request by its sequence number, oldest first.
        self.sending_times: dict[int, float] = {}
        #: Those of them that were sent as lookups.
        self.lookups: set[int] = set()
        #: The sizes of the others, and their sum.
        self._upload_sizes: dict[int, int] = {}
        self.unanswered_bytes = 0
        #: Since when requests have waited for credit, or been refused, without a break.
        self.blocked_since = math.inf
        self.hedged_at = self.next_probe_at = -math.inf
        #: When it last delivered the certificate of a request that was not hedged.
        self.certified_at = -math.inf
        #: Whether it has refused a request that unanswered ones may name in `after`.
        self.has_gap = False
        self._unsent_messages: list[bytes] = []
        self._sent_bytes = self._largest_upload_bytes = 0
        #: `None` until the first response, and infinite if that holds no credit.
        self._limit_bytes: float | None = None
        self._is_congested = False
        self._demand = ledger_pb2.Demand()
        self._is_demand_declared = False
        self._opened_at = self.silent_since = self._credits_since = time.monotonic()
        self._credit_count = 0
        self._merkle_path = b""
        self._opening_duration_s = math.inf
        self._ping_at: float | None = None

    def has_credit(self, byte_count: int) -> bool:
        """One request may exceed a granted limit, but not the initial one."""
        if self._limit_bytes is None:
            return self._sent_bytes + byte_count <= _INITIAL_CREDIT_BYTES
        return self._sent_bytes < self._limit_bytes

    def send_request(self, sequence: int, data: bytes) -> None:
        largest_bytes = self._largest_upload_bytes if self.sending_times else 0
        self._largest_upload_bytes = max(largest_bytes, len(data))
        self._sent_bytes += len(data)
        self.unanswered_bytes += len(data)
        self._upload_sizes[sequence] = len(data)
        self._queue_message(ledger_pb2.SubmitRequest(tag=sequence, request=data))

    def send_lookup(self, sequence: int, request: Request) -> None:
        lookup = ledger_pb2.RequestLookup(
            client=request.envelope.client,
            request_id=request.envelope.request_id.bytes,
            signature=request.signature,
        )
        self.lookups.add(sequence)
        self._queue_message(ledger_pb2.SubmitRequest(tag=sequence, lookup=lookup))

    def remove_request(self, sequence: int) -> tuple[int, float]:
        """Returns the uploaded bytes and the latency of a request that has been answered."""
        self.lookups.discard(sequence)
        byte_count = self._upload_sizes.pop(sequence, 0)
        self.unanswered_bytes -= byte_count
        return byte_count, time.monotonic() - self.sending_times.pop(sequence)

    def declare_demand(self, backlog_bytes: int, next_request_bytes: int) -> None:
        """Sends a demand if the validator lacks it. A backlog of 0 withdraws the last one."""
        if self._demand.backlog_bytes if backlog_bytes == 0 else not self._is_demand_declared:
            demand = ledger_pb2.Demand(
                backlog_bytes=backlog_bytes, next_request_bytes=next_request_bytes
            )
            self._queue_message(ledger_pb2.SubmitRequest(demand=demand))
            self._demand, self._is_demand_declared = demand, backlog_bytes > 0

    def flush_messages(self) -> None:
        if self.call and self._unsent_messages:
            self.call.send_messages(self._unsent_messages)
            self._unsent_messages.clear()

    def decode_response(self, data: bytes) -> ledger_pb2.SubmitResponse:
        """Applies its credit, and completes its Merkle path. The tag 0 answers no request."""
        response, now = ledger_pb2.SubmitResponse.FromString(data), time.monotonic()
        # A request that has already waited for most of a commit is answered soon after the last.
        others = (it for tag, it in self.sending_times.items() if tag != response.tag)
        sent_at = next(others, now) if response.tag else now
        self.silent_since, self._ping_at = max(sent_at, now - _MAX_PING_LEAD_S), None
        self._opening_duration_s = min(self._opening_duration_s, now - self._opened_at)
        if response.HasField("credit"):
            credit = (response.credit.limit_bytes, response.credit.is_congested)
            self._is_demand_declared &= credit == (self._limit_bytes, self._is_congested)
            self._limit_bytes, self._is_congested = credit
        elif self._limit_bytes is None:
            self._limit_bytes = math.inf
        if response.tag or now > self._credits_since + 1:
            self._credit_count, self._credits_since = 0, now
        self._credit_count += 1
        if self._credit_count > _MAX_CREDITS_PER_S:
            raise VerificationError(f"over {_MAX_CREDITS_PER_S} responses in 1 s answer no request")
        if certificate := get_certificate_message(response):
            start = len(self._merkle_path) - certificate.shared_hash_count * _HASH_BYTES
            self._merkle_path = certificate.merkle_path + self._merkle_path[start:]
            if start < 0 or len(self._merkle_path) > _MAX_PATH_BYTES:
                raise VerificationError("shared_hash_count or merkle_path is too large")
            certificate.merkle_path = self._merkle_path
        return response

    def check_silence(self, timeout_s: float) -> bool:
        """Sends a ping if one is due, and returns whether the last one is overdue."""
        now = time.monotonic()
        if not self._is_awaited() or self._limit_bytes == math.inf:
            return False
        if self._ping_at is not None:
            limit_s = timeout_s / 6 + min(self._opening_duration_s, timeout_s / 3)
            limit_s = timeout_s if self._is_congested else limit_s
            upload_s = self._largest_upload_bytes / _MIN_UPLOAD_BYTES_PER_S
            return now >= self._ping_at + limit_s + upload_s
        if now >= self.silent_since + (3 * timeout_s if self._is_congested else timeout_s / 3):
            message = ledger_pb2.SubmitRequest(demand=self._demand)
            message.demand.is_ping, self._ping_at = True, now
            self._queue_message(message)
            self.flush_messages()
        return False

    def _is_awaited(self) -> bool:
        return bool(self.sending_times or self._demand.backlog_bytes)

    def _queue_message(self, message: ledger_pb2.SubmitRequest) -> None:
        now = time.monotonic()
        if not self._is_awaited():
            self.silent_since, self._ping_at = now, None
        if message.tag:
            self.sending_times[message.tag] = now
        self._unsent_messages.append(message.SerializeToString())


def get_certificate_message(response: ledger_pb2.SubmitResponse) -> ledger_pb2.Certificate | None:
    """The certified content tells a retry from a conflict, so the validator's label is ignored."""
    if response.HasField("committed"):
        return response.committed
    return response.conflict if response.HasField("conflict") else None
