"""Delivers one client's requests exactly once. docs/python.md has the table of reactions."""

import asyncio
import contextlib
import heapq
import itertools
import logging
import time
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Any

from kiravale._grpc import Call
from kiravale._reader import Reader, cancel_tasks
from kiravale._responses import ResponseVerifier
from kiravale._router import FAULT_AVOIDANCE_S, REFUSAL_AVOIDANCE_S, Router, add_jitter
from kiravale._validator import CALL_TIMEOUT_S, get_certificate_message
from kiravale.certificate import CommitCertificate
from kiravale.committee import Validator
from kiravale.errors import (
    ClosedError,
    ConflictError,
    ExpiredError,
    KiravaleError,
    PredecessorFailedError,
    SignerError,
    UnauthorizedError,
    UnavailableError,
    VerificationError,
)
from kiravale.receipt import RequestQuery
from kiravale.request import Request, read_clock_ms
from kiravale.v1 import ledger_pb2, status_pb2

#: The most unanswered requests that a validator reads from one stream.
_MAX_WINDOW = 4096
#: The window after an overload refusal that names no alternative. Each certificate adds one.
_OVERLOAD_WINDOW = 32
#: The least window after one that names alternatives, whose lanes have room.
_SPILL_WINDOW = 256
_MAX_EXPIRY_QUERY_COUNT = 32
_EXPIRY_RETRY_DELAY_S = 1.0

logger = logging.getLogger("kiravale")


@dataclass(slots=True)
class _Job:
    request: Request
    outcome: "asyncio.Future[CommitCertificate]"
    is_expired: bool = False


class _Stream:
    def __init__(self, validator: Validator) -> None:
        self.validator = validator
        self.call: Call | None = None
        self.task: asyncio.Task[None] | None = None
        #: The sending time of each unanswered request by its sequence number, oldest first.
        self.sending_times: dict[int, float] = {}
        self.unsent_messages: list[bytes] = []
        self.probed_at = 0.0

    def flush_messages(self) -> None:
        if self.call:
            self.call.send_messages(self.unsent_messages)
            self.unsent_messages.clear()


class Submitter:
    def __init__(self, reader: Reader, router: Router, response_timeout_s: float) -> None:
        self._reader, self._session, self._router = reader, reader.session, router
        self._response_timeout_s = response_timeout_s
        #: The pending requests by sequence number, which is also their tag.
        self._jobs: dict[int, _Job] = {}
        self._sequence_numbers = itertools.count()
        #: A heap of the sequence numbers that are on no stream.
        self._unsent: list[int] = []
        #: All streams but the current one only await replies.
        self._streams: dict[Validator, _Stream] = {}
        self._current: _Stream | None = None
        self._window = _MAX_WINDOW
        #: Whether a certificate has arrived since the last refusal by the current validator.
        self._has_new_certificate = False
        self._send_timer: asyncio.Handle | None = None
        self._tasks: set[asyncio.Task[None]] = set()
        self._is_watching = False
        self._expiry_slots = asyncio.Semaphore(_MAX_EXPIRY_QUERY_COUNT)
        #: The validators that refused the key since the last certificate.
        self._key_refusers: set[Validator] = set()
        #: In ordered mode, the last request, unless a request before it has failed.
        self.last_request: Request | None = None

    def queue_request(self, request: Request) -> "asyncio.Future[CommitCertificate]":
        sequence, outcome = next(self._sequence_numbers), asyncio.get_running_loop().create_future()
        self._jobs[sequence] = _Job(request, outcome)
        self.last_request = request
        self._requeue_request(sequence)
        if not self._is_watching:
            self._is_watching = True
            self._start_task(self._watch_requests())
        return outcome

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
        if now < self._router.resume_at or not self._unsent:
            self._schedule_sending()
            return
        stream = self._current or self._switch_to(self._router.choose_validator())
        while self._unsent and len(stream.sending_times) < self._window:
            sequence = heapq.heappop(self._unsent)
            if (job := self._jobs.get(sequence)) and not job.is_expired:
                message = ledger_pb2.SubmitRequest(tag=sequence, request=job.request.encode_bytes())
                stream.unsent_messages.append(message.SerializeToString())
                stream.sending_times[sequence] = now
        stream.flush_messages()

    def _switch_to(self, validator: Validator) -> _Stream:
        if validator not in self._streams:
            stream = self._streams[validator] = _Stream(validator)
            stream.task = self._start_task(self._run_stream(stream))
        self._current = self._streams[validator]
        return self._current

    def _leave_stream(self, stream: _Stream, avoidance: tuple[float, float]) -> None:
        self._router.avoid_validator(stream.validator, avoidance)
        if self._current is stream:
            self._current = None
            self._router.start_backoff()
            self._schedule_sending()

    def _close_stream(self, stream: _Stream) -> None:
        """Resends all of its requests."""
        if self._streams.get(stream.validator) is stream and stream.task:
            del self._streams[stream.validator]
            stream.task.cancel()
            while stream.sending_times:
                self._requeue_request(stream.sending_times.popitem()[0])

    def _abandon_stream(self, stream: _Stream, reason: object) -> None:
        logger.info("changing validators: %s", reason)
        self._leave_stream(stream, FAULT_AVOIDANCE_S)
        self._close_stream(stream)

    async def _run_stream(self, stream: _Stream) -> None:
        client = self._session.select_validator(stream.validator)
        verifier = ResponseVerifier(client)
        try:
            with client.report_failures():
                async with client.open_call("Ledger/SubmitStream") as stream.call:
                    stream.flush_messages()
                    await client.check_set_number(stream.call)
                    while stream is self._current or stream.sending_times:
                        data = await stream.call.receive_message()
                        response = ledger_pb2.SubmitResponse.FromString(data)
                        await self._handle_response(stream, response, verifier)
            self._close_stream(stream)
        except (UnavailableError, SignerError) as error:
            self._abandon_stream(stream, error)
            if isinstance(error, UnauthorizedError):
                self._key_refusers.add(stream.validator)
                if len(self._key_refusers) >= self._session.consortium.weak_quorum:
                    self._fail_all_requests(error)

    async def _handle_response(
        self, stream: _Stream, response: ledger_pb2.SubmitResponse, verifier: ResponseVerifier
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
            else:
                await verifier.update_head(message.head)
            self._window, self._has_new_certificate = min(self._window + 1, _MAX_WINDOW), True
        elif not job:
            pass
        elif response.HasField("refused"):
            if stream is self._current:
                self._handle_refusal(stream, response.refused)
            self._requeue_request(sequence)
        else:
            self._handle_rejection(sequence, job, response.rejected)
        del stream.sending_times[sequence]
        self._schedule_sending()

    def _handle_refusal(self, stream: _Stream, refusal: ledger_pb2.Refusal) -> None:
        if refusal.reason == status_pb2.REFUSAL_REASON_OVERLOADED and refusal.alternatives:
            self._window = max(len(stream.sending_times) // 2, _SPILL_WINDOW)
            # A client that is faster than one lane changes validators all the time, which spreads
            # its requests. Only changes without any certificate between them call for a delay.
            if self._has_new_certificate:
                self._router.reset_backoff()
        elif refusal.reason == status_pb2.REFUSAL_REASON_OVERLOADED:
            self._window = _OVERLOAD_WINDOW
        self._has_new_certificate = False
        shortest, longest = REFUSAL_AVOIDANCE_S
        shortest = min(max(refusal.retry_after_ms / 1000, shortest), longest)
        self._router.hints = refusal.alternatives
        self._leave_stream(stream, (shortest, longest))

    def _handle_rejection(self, sequence: int, job: _Job, rejection: ledger_pb2.Rejection) -> None:
        """A rejection counts only if the SDK finds the cause in the request itself."""
        try:
            job.request.verify(self._session.consortium.ledger_id)
        except VerificationError as error:
            self._fail_request(sequence, SignerError(str(error)))
            return
        if job.request.envelope.expires_at < read_clock_ms():
            self._expire_request(sequence, job)
            return
        is_refused = rejection.reason == ledger_pb2.REJECTION_REASON_UNAUTHORIZED
        error_type = UnauthorizedError if is_refused else UnavailableError
        raise error_type(f"it rejected the request: {rejection.message!r}")

    def _complete_request(self, sequence: int, certificate: CommitCertificate) -> None:
        self._key_refusers.clear()
        if (job := self._jobs.pop(sequence, None)) and not job.outcome.done():
            if job.request.envelope.has_same_content(certificate.entry.request.envelope):
                job.outcome.set_result(certificate)
            else:
                job.outcome.set_exception(ConflictError(certificate))

    def _fail_request(self, sequence: int, error: KiravaleError) -> None:
        """Also fails the requests that name it in `after`, directly or not."""
        while job := self._jobs.pop(sequence, None):
            if job.request is self.last_request:
                self.last_request = None
            if not job.outcome.done():
                job.outcome.set_exception(error)
            failed_id, sequence = job.request.envelope.request_id, sequence + 1
            if sequence in self._jobs and self._jobs[sequence].request.envelope.after != failed_id:
                break
            error = PredecessorFailedError(f"request {failed_id} was not recorded")

    def _fail_all_requests(self, error: KiravaleError) -> None:
        for job in self._jobs.values():
            if not job.outcome.done():
                job.outcome.set_exception(error)
        self._jobs.clear()
        self._unsent.clear()
        self._key_refusers.clear()
        self.last_request = None

    async def _watch_requests(self) -> None:
        """Looks for silence and expiry, only while requests are pending."""
        while self._jobs:
            await asyncio.sleep(self._response_timeout_s / 4)
            now = read_clock_ms()
            for sequence, job in self._jobs.items():
                if job.request.envelope.expires_at >= now:
                    break
                self._expire_request(sequence, job)
            for stream in list(self._streams.values()):
                self._check_silence(stream)
            await self._check_home()
        self._is_watching = False

    def _check_silence(self, stream: _Stream) -> None:
        """Starts at most one probe per timeout and stream."""
        now = time.monotonic()
        sequence = self._find_oldest_request(stream)
        if sequence is None:
            # Requests that need no answer any more would still fill the window.
            if now - next(iter(stream.sending_times.values()), now) > CALL_TIMEOUT_S:
                self._abandon_stream(stream, f"{stream.validator.member!r} is silent")
        elif (
            now - max(stream.sending_times[sequence], stream.probed_at) >= self._response_timeout_s
        ):
            stream.probed_at = now
            self._start_task(self._probe_request(stream, sequence))

    def _find_oldest_request(self, stream: _Stream) -> int | None:
        sequences = (it for it in stream.sending_times if it in self._jobs)
        return next((it for it in sequences if not self._jobs[it].is_expired), None)

    async def _probe_request(self, stream: _Stream, sequence: int) -> None:
        """Sends one request elsewhere. Resending all would multiply the load of a slow cluster."""
        if not (job := self._jobs.get(sequence)):
            return
        validator, started_at = self._router.choose_validator(stream.validator), time.monotonic()
        try:
            certificate = await self._session.select_validator(validator).submit_request(
                job.request
            )
        except (UnavailableError, SignerError):
            self._router.avoid_validator(validator, REFUSAL_AVOIDANCE_S)
            return
        self._complete_request(sequence, certificate)
        await asyncio.sleep(min(max(time.monotonic() - started_at, 0.4), 1.5))
        # An honest validator answers for the probed request too, once any copy of it commits.
        if next(iter(stream.sending_times.values()), started_at) < started_at:
            self._abandon_stream(stream, f"{stream.validator.member!r} is silent")

    async def _check_home(self) -> None:
        """Returns to the home validator once it is no longer avoided and admits requests."""
        home = self._router.get_usable_home()
        if not home or not self._current or self._current.validator == home:
            return
        with contextlib.suppress(UnavailableError, SignerError, TimeoutError):
            async with asyncio.timeout(self._response_timeout_s):
                status = await self._session.select_validator(home).get_status()
            if status.phase == status_pb2.PHASE_VOTING and not status.HasField("refusal"):
                previous = self._current
                if (
                    self._switch_to(home) is not previous
                    and previous
                    and not previous.sending_times
                ):
                    self._close_stream(previous)
                return
        self._router.avoid_validator(home, FAULT_AVOIDANCE_S)

    def _expire_request(self, sequence: int, job: _Job) -> None:
        if not job.is_expired:
            job.is_expired = True
            self._start_task(self._resolve_expired_request(sequence, job.request))

    async def _resolve_expired_request(self, sequence: int, request: Request) -> None:
        """Waits for a certificate, or for f + 1 reports of absence after `expires_at`."""
        envelope = request.envelope
        query = RequestQuery(envelope.client, envelope.request_id)
        async with self._expiry_slots:
            while sequence in self._jobs:
                try:
                    outcome = await self._reader.read_until_proven(
                        lambda client: client.get_outcome(query, envelope.expires_at), bool
                    )
                except UnauthorizedError as error:
                    self._fail_all_requests(error)
                except (UnavailableError, SignerError):
                    await asyncio.sleep(add_jitter(_EXPIRY_RETRY_DELAY_S))
                else:
                    if outcome:
                        self._complete_request(sequence, outcome)
                    else:
                        self._fail_request(
                            sequence, ExpiredError(f"request {query.request_id} expired")
                        )

    def _start_task(self, coroutine: Coroutine[Any, Any, None]) -> "asyncio.Task[None]":
        task = asyncio.create_task(coroutine)
        self._tasks.add(task)
        task.add_done_callback(self._tasks.discard)
        return task
