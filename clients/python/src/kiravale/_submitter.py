"""Delivers one client's requests exactly once. docs/python.md has the table of reactions."""

import asyncio
import contextlib
import heapq
import itertools
import logging
import math
import time
from collections.abc import Callable, Coroutine
from dataclasses import dataclass
from typing import Any

from kiravale._final_outcomes import confirm_rejection, resolve_expired_requests
from kiravale._grpc import UnknownKeyError
from kiravale._hedger import Hedger
from kiravale._key_refusals import confirm_key_refusal
from kiravale._reader import Reader, cancel_tasks
from kiravale._responses import ResponseVerifier
from kiravale._router import (
    FAULT_AVOIDANCE_S,
    LATE_HOME_AVOIDANCE_S,
    REFUSAL_AVOIDANCE_S,
    Router,
    add_jitter,
    compute_retry_interval,
)
from kiravale._stream import Stream, get_certificate_message
from kiravale._upload_window import UploadWindow
from kiravale._validator import CALL_TIMEOUT_S, FORMAT_REJECTIONS
from kiravale.certificate import CommitCertificate
from kiravale.committee import Validator
from kiravale.errors import (
    ClosedError,
    ExpiredError,
    FormatError,
    KiravaleError,
    SignerError,
    UnauthorizedError,
    UnavailableError,
    VerificationError,
)
from kiravale.request import Request, read_clock_ms
from kiravale.v1 import ledger_pb2, status_pb2

#: The most unanswered requests that a validator reads from one stream.
_MAX_WINDOW = 4096
#: A smaller request is resent without a lookup, which would cost it a round trip.
_MIN_LOOKUP_BYTES = 16 << 10
#: A shorter response timeout only hedges sooner: leaving sooner would follow every lost packet.
_MIN_SILENCE_TIMEOUT_S = 1.2
#: With the wait for the ping, it outlasts one retransmission by TCP.
_MIN_PROBE_DURATION_S = 0.1
_MAX_TIMEOUT_EXPONENT = 3
#: How much later than a hedge's target an honest validator may answer. After a pause of commits
#: they differ more, so the period is a third of the time for which the request was late.
_MIN_GRACE_PERIOD_S, _MAX_GRACE_PERIOD_S = 0.15, 0.4
_OVERLOAD_GRACE_PERIOD_S = 3.0
_WATCH_INTERVAL_S = 0.05
#: After these refusals no other validator would do better.
_PAUSING_REFUSALS = (
    status_pb2.REFUSAL_REASON_OVERLOADED,
    status_pb2.REFUSAL_REASON_PREDECESSOR_MISSING,
)
_EXPIRY_RETRY_DELAY_S = 1.0
#: After this long without a certificate, the cause may be a validator set with unknown keys.
_SET_PROBE_INTERVAL_S = 3.0

logger = logging.getLogger("kiravale")

#: Receives the certificate of a request's id, which may hold other content, or its failure.
OutcomeHandler = Callable[[CommitCertificate | KiravaleError], None]


@dataclass(slots=True)
class _Job:
    request: Request
    handle_outcome: OutcomeHandler
    queued_at: float
    is_expired: bool = False
    first_hedged_at: float | None = None
    #: It may have committed through a validator that failed, so a lookup precedes its upload.
    needs_lookup: bool = False


class Submitter:
    def __init__(self, reader: Reader, router: Router, response_timeout_s: float) -> None:
        self._reader, self._session, self._router = reader, reader.session, router
        self._response_timeout_s = response_timeout_s
        #: The pending requests by sequence number, which is also their tag.
        self._jobs: dict[int, _Job] = {}
        self._sequence_numbers = itertools.count(1)
        #: A heap of the sequence numbers that are on no stream.
        self._unsent: list[int] = []
        #: All streams but the current one only await replies.
        self._streams: dict[Validator, Stream] = {}
        self._current: Stream | None = None
        self._hedger = Hedger(self._session, response_timeout_s)
        self._upload_window = UploadWindow()
        #: The changes of validator that timeouts have caused since the last timely certificate.
        #: From the third on each doubles the timeouts: the cause may be the client's own link.
        self._timeout_count = 0
        #: The pending requests that the current validator has refused without failing.
        self._refused: set[int] = set()
        self._home_check: asyncio.Task[None] | None = None
        self._credit_survey: asyncio.Task[None] | None = None
        self._send_timer: asyncio.Handle | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_watching = False
        self._next_set_probe_at = math.inf
        self._expiry_task: asyncio.Task[None] | None = None
        #: The requests that one validator has rejected, each with that stream and its message.
        self._rejected: dict[int, tuple[Stream, str]] = {}
        #: For each validator, the latest `expires_at` that it has called expired.
        self._expiry_claims: dict[Validator, int] = {}
        #: The validators that refused the key since the last certificate.
        self._key_refusers: set[Validator] = set()

    def queue_request(self, request: Request, handle_outcome: OutcomeHandler) -> int:
        """Returns its sequence number."""
        sequence = next(self._sequence_numbers)
        self._jobs[sequence] = _Job(request, handle_outcome, time.monotonic())
        self._requeue_request(sequence)
        if not self._is_watching:
            self._is_watching = True
            self.start_task(self._watch_requests())
        return sequence

    def withdraw_request(self, sequence: int) -> None:
        """Stops sending it, and reports no outcome."""
        self._jobs.pop(sequence, None)

    def close(self) -> "asyncio.Future[Any]":
        """Returns the end of its tasks."""
        self._fail_all_requests(ClosedError("the client was closed; the outcome is unknown"))
        return cancel_tasks(self._tasks)

    def _requeue_request(self, sequence: int) -> None:
        heapq.heappush(self._unsent, sequence)
        self._schedule_sending()

    def _schedule_sending(self) -> None:
        """The requests of one turn of the event loop go out in one write."""
        if self._unsent and not self._send_timer:
            delay = self._router.resume_at - time.monotonic()
            self._send_timer = asyncio.get_running_loop().call_later(delay, self._send_requests)

    def _send_requests(self) -> None:
        self._send_timer, now = None, time.monotonic()
        if now < self._router.resume_at:
            self._schedule_sending()
        elif self._unsent or self._current:
            stream = self._current or self._switch_to(self._router.choose_validator())
            byte_count = self._fill_stream(stream)
            self._refused = set(filter(self._jobs.__contains__, self._refused))
            is_blocked = byte_count or self._refused
            stream.blocked_since = min(stream.blocked_since, now) if is_blocked else math.inf
            stream.declare_demand(byte_count * len(self._unsent), byte_count)
            stream.flush_messages()
            if self._upload_window.poll_rotation(bool(self._unsent) and self._is_window_full()):
                self._leave_stream(stream, FAULT_AVOIDANCE_S)

    def _is_window_full(self) -> bool:
        sent_bytes = sum(stream.unanswered_bytes for stream in self._streams.values())
        return sent_bytes >= self._upload_window.limit_bytes

    def _record_timeout(self, stream: Stream) -> None:
        """Counts a change of validator. A slow link, unlike a stopped validator, still delivers."""
        self._timeout_count += 1
        oldest_at, _ = self._find_oldest_request(stream)
        if stream.certified_at > oldest_at + self._response_timeout_s or self._timeout_count > 2:
            self._upload_window.record_timeout(stream.unanswered_bytes)

    def _fill_stream(self, stream: Stream) -> int:
        """Returns the size of the next request if that lacks only credit, and else 0."""
        stream.has_gap &= bool(stream.sending_times)
        while self._unsent and len(stream.sending_times) < _MAX_WINDOW:
            sequence = self._unsent[0]
            if not (job := self._jobs.get(sequence)) or job.is_expired:
                pass
            elif job.needs_lookup:
                job.needs_lookup = False
                stream.send_lookup(sequence, job.request)
            elif self._is_window_full() or (
                job.request.envelope.after and (stream.has_gap or stream.lookups)
            ):
                break
            elif stream.has_credit(len(data := job.request.encode_bytes())):
                stream.send_request(sequence, data)
            else:
                return len(data)
            heapq.heappop(self._unsent)
        return 0

    def _switch_to(self, validator: Validator) -> Stream:
        if validator not in self._streams:
            stream = self._streams[validator] = Stream(validator)
            stream.task = self.start_task(self._run_stream(stream))
        self._set_current(self._streams[validator])
        return self._streams[validator]

    def _set_current(self, stream: Stream | None) -> None:
        previous, self._current = self._current, stream
        if previous and previous is not stream:
            self._refused.clear()
            previous.blocked_since = math.inf
            previous.declare_demand(0, 0)
            previous.flush_messages()
            if not previous.sending_times:
                self._close_stream(previous)
            self._schedule_sending()

    def _leave_stream(self, stream: Stream, avoidance: tuple[float, float]) -> None:
        self._router.avoid_validator(stream.validator, avoidance)
        if self._current is stream:
            self._router.start_backoff()
            self._set_current(None)

    def _close_stream(self, stream: Stream) -> None:
        """Resends all of its requests."""
        if self._streams.get(stream.validator) is stream and stream.task:
            del self._streams[stream.validator]
            stream.task.cancel()
            while stream.sending_times:
                sequence, _ = stream.sending_times.popitem()
                if job := self._jobs.get(sequence):
                    job.needs_lookup = len(job.request.payload) >= _MIN_LOOKUP_BYTES
                    self._requeue_request(sequence)

    def _abandon_stream(self, stream: Stream, reason: object) -> None:
        logger.info("changing validators: %s", reason)
        self._leave_stream(stream, FAULT_AVOIDANCE_S)
        self._close_stream(stream)

    async def _run_stream(self, stream: Stream) -> None:
        client = self._session.select_validator(stream.validator)
        verifier = ResponseVerifier(client)
        try:
            with client.report_failures():
                async with client.open_call("Ledger/SubmitStream") as stream.call:
                    stream.flush_messages()
                    await client.check_set_number(stream.call)
                    while stream is self._current or stream.sending_times:
                        response = stream.decode_response(await stream.call.receive_message())
                        # Others could pass a client from one accomplice to the next.
                        is_home = stream.validator.member == self._router.home_member
                        if is_home and response.credit.alternatives:
                            self._router.hints = response.credit.alternatives
                        if response.tag:
                            await self._handle_response(stream, response, verifier)
                        self._schedule_sending()
            self._close_stream(stream)
        except (UnavailableError, SignerError) as error:
            self._abandon_stream(stream, error)
            if isinstance(error, UnauthorizedError):
                self._key_refusers.add(stream.validator)
                self.start_task(self._check_key_refusal(error))
            elif isinstance(error, UnknownKeyError):
                self.start_task(self._discover_rotation(stream.validator))

    async def _discover_rotation(self, validator: Validator) -> None:
        """A server with a new key knows the set that names it, while a probe's target may lag."""
        with contextlib.suppress(UnavailableError, SignerError, ClosedError):
            await self._session.select_validator(validator).discover_set_changes()

    async def _check_key_refusal(self, error: UnauthorizedError) -> None:
        if await confirm_key_refusal(self._reader, self._key_refusers):
            self._fail_all_requests(error)

    async def _handle_response(
        self, stream: Stream, response: ledger_pb2.SubmitResponse, verifier: ResponseVerifier
    ) -> None:
        """If it raises an error, the request is still on `stream`, and is resent with the rest."""
        sequence = response.tag
        if sequence not in stream.sending_times:
            raise VerificationError(f"no request has the tag {sequence}")
        job = self._jobs.get(sequence)
        if message := get_certificate_message(response):
            if job:
                certificate = await verifier.verify_submission(message, job.request)
                self._complete_request(sequence, certificate)
                if job.first_hedged_at is None:
                    stream.certified_at = time.monotonic()
            else:
                await verifier.update_head(message.head)
        elif not job:
            pass
        elif sequence in stream.lookups:
            self._requeue_request(sequence)
        elif response.HasField("refused"):
            if stream is self._current:
                self._handle_refusal(stream, sequence, response.refused)
            self._requeue_request(sequence)
        else:
            self._handle_rejection(stream, sequence, job, response.rejected)
        byte_count, latency_s = stream.remove_request(sequence)
        is_timely = latency_s < self._response_timeout_s
        if message:
            self._upload_window.record_certificate(byte_count, is_timely)
        if message and is_timely:
            self._timeout_count = self._hedger.committed_count = self._router.pause_count = 0

    def _handle_refusal(self, stream: Stream, sequence: int, refusal: ledger_pb2.Refusal) -> None:
        if refusal.reason in _PAUSING_REFUSALS:
            stream.has_gap = True
            self._refused.add(sequence)
            self._router.pause_sending()
            return
        shortest, longest = REFUSAL_AVOIDANCE_S
        shortest = min(max(refusal.retry_after_ms / 1000, shortest), longest)
        self._router.hints = refusal.alternatives
        self._leave_stream(stream, (shortest, longest))

    def _handle_rejection(
        self, stream: Stream, sequence: int, job: _Job, rejection: ledger_pb2.Rejection
    ) -> None:
        """A rejection counts only if the SDK finds its cause, or other validators repeat it."""
        try:
            job.request.verify(self._session.consortium.ledger_id)
        except VerificationError as error:
            self._fail_request(sequence, SignerError(str(error)))
            return
        expires_at, claims = job.request.envelope.expires_at, self._expiry_claims
        if rejection.reason == ledger_pb2.REJECTION_REASON_EXPIRED:
            validator = stream.validator
            claims[validator] = max(claims.get(validator, 0), expires_at)
        consortium = self._session.consortium
        claim_count = sum(claims.get(it, 0) >= expires_at for it in consortium.validators)
        if expires_at < read_clock_ms() or claim_count >= consortium.weak_quorum:
            self._expire_request(job)
            return
        if rejection.reason in FORMAT_REJECTIONS:
            if not self._rejected:
                self.start_task(self._resolve_rejections())
            self._rejected[sequence] = stream, rejection.message
            return
        is_refused = rejection.reason == ledger_pb2.REJECTION_REASON_UNAUTHORIZED
        error_type = UnauthorizedError if is_refused else UnavailableError
        raise error_type(f"it rejected the request: {rejection.message!r}")

    async def _resolve_rejections(self) -> None:
        """Uses calls of its own, so that the other requests continue on their stream."""
        while self._rejected:
            sequence, (stream, message) = next(iter(self._rejected.items()))
            job = self._jobs.get(sequence)
            if job and not await confirm_rejection(self._reader, job.request):
                self._abandon_stream(stream, f"others do not repeat the rejection {message!r}")
                while self._rejected:
                    self._requeue_request(self._rejected.popitem()[0])
                return
            del self._rejected[sequence]
            self._fail_request(sequence, FormatError(f"validators reject the record: {message!r}"))

    def _complete_request(self, sequence: int, certificate: CommitCertificate) -> None:
        self._key_refusers.clear()
        self._postpone_set_probe()
        if job := self._jobs.pop(sequence, None):
            job.handle_outcome(certificate)

    def _fail_request(self, sequence: int, error: KiravaleError) -> None:
        if job := self._jobs.pop(sequence, None):
            job.handle_outcome(error)

    def _fail_all_requests(self, error: KiravaleError) -> None:
        self._unsent.clear()
        self._key_refusers.clear()
        for sequence in list(self._jobs):
            self._fail_request(sequence, error)

    async def _watch_requests(self) -> None:
        """Looks for silence, late requests and expiry, only while requests are pending."""
        self._postpone_set_probe()
        probe_indexes = itertools.count()
        while self._jobs:
            if time.monotonic() >= self._next_set_probe_at:
                self._postpone_set_probe()
                self.start_task(self._reader.probe_validator_set(next(probe_indexes)))
            await asyncio.sleep(_WATCH_INTERVAL_S)
            if self._router.apply_set_change():
                self._timeout_count = 0
                if self._send_timer:
                    self._send_timer.cancel()
                self._send_requests()
            now = read_clock_ms()
            for job in self._jobs.values():
                if job.request.envelope.expires_at >= now:
                    break
                self._expire_request(job)
            factor = 1 << min(max(self._timeout_count - 2, 0), _MAX_TIMEOUT_EXPONENT)
            for stream in list(self._streams.values()):
                self._check_silence(
                    stream, factor * max(self._response_timeout_s, _MIN_SILENCE_TIMEOUT_S)
                )
                self._check_late_requests(stream, factor * self._response_timeout_s)
            home = self._router.get_usable_home()
            is_away = self._current and self._current.validator != home
            if home and is_away and (not self._home_check or self._home_check.done()):
                self._home_check = self.start_task(self._check_home(home))
        self._is_watching = False

    def _postpone_set_probe(self) -> None:
        self._next_set_probe_at = time.monotonic() + _SET_PROBE_INTERVAL_S

    def _check_silence(self, stream: Stream, timeout_s: float) -> None:
        now = time.monotonic()
        if stream.check_silence(timeout_s) and now >= stream.next_probe_at:
            elapsed_s = (now - stream.silent_since) / 2
            stream.next_probe_at = now + compute_retry_interval(timeout_s * 2 / 3, elapsed_s)
            self.start_task(self._probe_alternative(stream, timeout_s))

    async def _probe_alternative(self, stream: Stream, timeout_s: float) -> None:
        """Moves only if the silence lasts twice as long as another validator takes to answer."""
        target, started_at = self._router.choose_validator(stream.validator), time.monotonic()
        # The cause, such as a NAT that has lost its state, may affect every open connection.
        self._session.select_validator(target).retire_connections()
        if await self._hedger.query_overload(target) is None:
            self._router.avoid_validator(target, FAULT_AVOIDANCE_S)
            return
        duration_s = time.monotonic() - started_at
        await asyncio.sleep(max(duration_s, _MIN_PROBE_DURATION_S - duration_s))
        if stream.check_silence(timeout_s):
            self._record_timeout(stream)
            if self._current is stream:
                self._switch_to(target)
            self._abandon_stream(stream, f"{stream.validator.member!r} is silent")

    def _check_late_requests(self, stream: Stream, timeout_s: float) -> None:
        """Starts the hedge and the survey that are due."""
        now = time.monotonic()
        since, sequence = self._find_oldest_request(stream)
        if not sequence and now - next(iter(stream.sending_times.values()), now) > CALL_TIMEOUT_S:
            # Requests that need no answer any more would still fill the window.
            self._abandon_stream(stream, f"{stream.validator.member!r} leaves requests unanswered")
            return
        is_home = self._current and self._current.validator.member == self._router.home_member
        # It exceeds the delay of a mode switch, in which every client would hedge at once.
        limit_s = 1.6 * timeout_s
        if is_home and stream is not self._current and now >= since + limit_s:
            self._abandon_stream(stream, f"{stream.validator.member!r} is late")
            return
        job = self._jobs.get(self._unsent[0]) if self._unsent else None
        is_blocked = job and now >= max(stream.blocked_since, job.queued_at) + limit_s
        if is_blocked and not self._credit_survey and not self._hedger.is_overloaded():
            self._credit_survey = self.start_task(self._survey_for_credit(stream))
        if not sequence:
            return
        late_at = since + limit_s
        # A validator that delivers a backlog, as after a mode switch, gets one more timeout.
        first_at = min(max(stream.certified_at + timeout_s, late_at), late_at + timeout_s)
        interval_s = compute_retry_interval(timeout_s * 3 / 4, stream.hedged_at - late_at)
        if now >= max(first_at, stream.hedged_at + interval_s):
            stream.hedged_at = now
            self.start_task(self._hedge_request(stream, sequence, self._jobs[sequence]))

    async def _survey_for_credit(self, stream: Stream) -> None:
        """Moves the requests that wait for credit, unless the cluster is overloaded."""
        blocked_since = stream.blocked_since
        is_overloaded = await self._hedger.survey_overload(stream.validator)
        self._credit_survey = None
        if not is_overloaded and stream.blocked_since == blocked_since < math.inf:
            target = self._router.choose_validator(stream.validator, follows_hints=False)
            self._leave_suspect(stream, target)

    def _find_oldest_request(self, stream: Stream) -> tuple[float, int]:
        """Returns its sending time and sequence number, or infinity and 0."""
        for sequence, sent_at in stream.sending_times.items():
            if (job := self._jobs.get(sequence)) and not job.is_expired:
                return sent_at, sequence
        return math.inf, 0

    async def _hedge_request(self, stream: Stream, sequence: int, job: _Job) -> None:
        """Sends one request elsewhere. Resending all would multiply the load of a slow cluster."""
        target = self._router.choose_validator(stream.validator, follows_hints=False)
        started_at = time.monotonic()
        first_hedged_at = job.first_hedged_at = job.first_hedged_at or started_at
        try:
            certificate = await self._session.select_validator(target).submit_request(job.request)
        except (UnavailableError, SignerError):
            self._router.avoid_validator(target, REFUSAL_AVOIDANCE_S)
            return
        self._complete_request(sequence, certificate)
        if not self._send_timer:
            self._send_requests()
        if stream.hedged_at > started_at:
            return
        self._hedger.committed_count += 1

        def is_late() -> bool:
            since = min(stream.blocked_since, self._find_oldest_request(stream)[0])
            return since < started_at or self._hedger.committed_count > 1

        grace_period_s = (time.monotonic() - first_hedged_at) / 3
        await asyncio.sleep(min(max(grace_period_s, _MIN_GRACE_PERIOD_S), _MAX_GRACE_PERIOD_S))
        needs_survey = stream.certified_at >= started_at or self._hedger.is_overloaded()
        if is_late() and needs_survey and await self._hedger.survey_overload(stream.validator):
            # Faulty validators can cause an overload, so it excuses only a lack of credit.
            await asyncio.sleep(_OVERLOAD_GRACE_PERIOD_S)
            if self._find_oldest_request(stream)[0] >= started_at:
                return
        if is_late():
            self._leave_suspect(stream, target)
            # A lane that is merely too slow for this client keeps what it has admitted.
            if self._find_oldest_request(stream)[0] < started_at:
                self._close_stream(stream)

    def _leave_suspect(self, stream: Stream, successor: Validator) -> None:
        logger.info("changing validators: %r holds requests", stream.validator.member)
        self._record_timeout(stream)
        self._hedger.committed_count = 0
        is_home = stream.validator.member == self._router.home_member
        avoidance = LATE_HOME_AVOIDANCE_S if is_home else FAULT_AVOIDANCE_S
        self._router.avoid_validator(stream.validator, avoidance)
        if self._current is stream:
            self._switch_to(successor)

    async def _check_home(self, home: Validator) -> None:
        """Returns to the home validator if it admits requests."""
        if await self._hedger.query_overload(home) is None:
            self._router.avoid_validator(home, FAULT_AVOIDANCE_S)
        else:
            self._switch_to(home)

    def _expire_request(self, job: _Job) -> None:
        job.is_expired = True
        if not self._expiry_task or self._expiry_task.done():
            self._expiry_task = self.start_task(self._resolve_expired_requests())

    async def _resolve_expired_requests(self) -> None:
        while requests := {key: job.request for key, job in self._jobs.items() if job.is_expired}:
            try:
                async for sequence, outcome in resolve_expired_requests(self._reader, requests):
                    if isinstance(outcome, ExpiredError):
                        self._fail_request(sequence, outcome)
                    else:
                        self._complete_request(sequence, outcome)
            except UnauthorizedError as error:
                self._fail_all_requests(error)
            except (UnavailableError, SignerError):
                await asyncio.sleep(add_jitter(_EXPIRY_RETRY_DELAY_S))

    def start_task(self, coroutine: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
