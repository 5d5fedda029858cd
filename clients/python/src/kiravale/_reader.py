"""Reads that fail over between validators."""

import asyncio
import contextlib
import math
import random
import time
from collections.abc import Callable, Iterable
from typing import Any, TypeVar

from kiravale._grpc import OverBudgetError
from kiravale._hedged_calls import HedgedCalls, Read
from kiravale._responses import ResponseVerifier
from kiravale._validator import Session, ValidatorClient
from kiravale.certificate import CommitCertificate
from kiravale.committee import Committee, Validator
from kiravale.errors import SignerError, UnauthorizedError, UnavailableError
from kiravale.receipt import OmittedEntry, RequestQuery

T = TypeVar("T")

#: Further reads wait here, so that the client's own queue does not count as a validator's delay.
_MAX_CONCURRENT_READ_COUNT = 48
_MIN_RETRY_DELAY_S, _MAX_RETRY_DELAY_S = 0.1, 1.0
#: It allows for two handshakes and two calls over a long round trip.
_DISCOVERY_TIMEOUT_S = 4
#: A probe doubles its silent calls after each interval. Its timeout covers 256 addresses.
_PROBE_HEDGE_INTERVAL_S, _PROBE_TIMEOUT_S = 1, 12
#: The least time between two discoveries of one client.
_DISCOVERY_INTERVAL_S = 1


class Reader:
    def __init__(
        self, session: Session, home_member: str, response_timeout_s: float, retry_period_s: float
    ) -> None:
        self.session = session
        self._response_timeout_s = response_timeout_s
        self._retry_period_s, self._next_discovery_at = retry_period_s, time.monotonic()
        #: Held until a read has one validator's answer.
        self._read_permits = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
        #: The same for look-ups by request id, which validators pace separately.
        self._lookup_permits = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
        #: Held while a read needs several validators, which may be unreachable.
        self._agreement_permits = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
        #: Without a quorum these are held until a timeout, while other reads still succeed.
        self.linearizable_permits = asyncio.Semaphore(_MAX_CONCURRENT_READ_COUNT)
        self._probe_lock = asyncio.Lock()
        #: The index in `order_validators` after the one that answered the last probe.
        self._next_probe_index = 0
        self._preferred_member = home_member
        #: By member, the sort key of its last answer: the latest read first, and its fastest first.
        self._answer_ranks: dict[str, tuple[float, int]] = {}
        #: The order of the others is random but fixed, so that reads share connections.
        self._order_seed = random.randbytes(16)

    async def read_any(self, read: Read[T]) -> T:
        """Returns the first verified answer."""
        return await self.read_until_proven(read, lambda _: True)

    async def find_member(self, key: bytes, is_registered: bool = False) -> str | None:
        """With `is_registered`, a validator that knows no member is behind or faulty."""

        async def query_member(client: ValidatorClient) -> str | None:
            member = await client.find_member(key)
            if not member and is_registered:
                raise UnavailableError(f"a validator knows no member of key {key.hex()}")
            if member or not self.session.minimum_height:
                return member
            # The response has no head, so a denial counts only after one that is recent enough.
            await client.read_range(0, 0)
            return await client.find_member(key)

        member = self.session.consortium.find_member(key)
        return member or await self.read_until_proven(query_member, bool)

    async def get_outcome(
        self, query: RequestQuery, expires_at: int | None = None
    ) -> CommitCertificate | None:
        """A certificate turns the earlier claims of absence that it refutes into evidence."""
        verifiers: list[ResponseVerifier] = []
        # With `expires_at` the caller retries, because no head may be late enough for a long time.
        certificate = await self.read_until_proven(
            lambda it: it.get_outcome(query, expires_at, verifiers),
            bool,
            retries=not expires_at,
            permits=self._lookup_permits,
        )
        if certificate:
            await self._report_absences(query, certificate, verifiers)
        return certificate

    async def _report_absences(
        self, query: RequestQuery, certificate: CommitCertificate, verifiers: list[ResponseVerifier]
    ) -> None:
        """The receipt of an absence covers only the queried key.

        So a server that has denied the record of another key of the member is asked for that key's.
        """
        omitted = OmittedEntry.from_certificate(certificate)
        recorded_query = RequestQuery(omitted.envelope.client, query.request_id)
        if recorded_query != query:
            clients = {it.client for it in verifiers if it.has_searched(omitted.position)}
            calls = [client.get_outcome(recorded_query, None, verifiers) for client in clients]
            with contextlib.suppress(TimeoutError):
                async with asyncio.timeout(self._response_timeout_s):
                    await asyncio.gather(*calls, return_exceptions=True)
        for verifier in verifiers:
            verifier.report_omission(omitted)

    async def read_until_proven(
        self,
        read: Read[T],
        is_proven: Callable[[T], bool],
        retries: bool = True,
        permits: asyncio.Semaphore | None = None,
    ) -> T:
        """Returns the first answer that `is_proven`, or else the last of f + 1 validators'."""
        answers = await self.collect_answers(
            read,
            lambda it: it.weak_quorum,
            is_proven,
            retries,
            self.session.replica,
            first_answer_permits=permits or self._read_permits,
        )
        return answers[-1]

    async def collect_answers(
        self,
        read: Read[T],
        get_answer_count: Callable[[Committee], int],
        is_proven: Callable[[T], bool] | None = None,
        retries: bool = True,
        replica: Validator | None = None,
        permits: asyncio.Semaphore | None = None,
        first_answer_permits: asyncio.Semaphore | None = None,
    ) -> list[T]:
        """Starts again if it learns of a new validator set, because only that one counts.

        With `retries` it repeats a failed read for the retry period, because all validators restart
        at a seal, and without a limit while the cause is the read budget. Each attempt then holds
        one of `permits`, or until its first answer one of `first_answer_permits`.
        """
        committees = self.session.consortium.committees
        permits = permits or self._agreement_permits
        deadline, delay_s = None, _MIN_RETRY_DELAY_S
        while True:
            try:
                async with contextlib.AsyncExitStack() as held_permit:
                    if retries:
                        await held_permit.enter_async_context(first_answer_permits or permits)
                    later_permits = permits if retries and first_answer_permits else None
                    committee = committees[-1]
                    answer_count = get_answer_count(committee)
                    answers = await self._call_validators(
                        read, answer_count, is_proven, replica, held_permit, later_permits
                    )
            except UnavailableError as error:
                if committee is not committees[-1]:
                    continue
                if not retries or isinstance(error, UnauthorizedError):
                    raise
                if isinstance(error, OverBudgetError):
                    deadline = None
                else:
                    deadline = deadline or time.monotonic() + self._retry_period_s
                    if time.monotonic() >= deadline:
                        raise
                    await self.discover_validator_set()
                await asyncio.sleep(delay_s * random.uniform(0.5, 1))
                delay_s = min(2 * delay_s, _MAX_RETRY_DELAY_S)
            else:
                if committee is committees[-1]:
                    return answers

    async def discover_validator_set(self) -> None:
        """Runs `_query_set_changes`, unless a discovery is running or has just ended."""
        if time.monotonic() < self._next_discovery_at:
            return
        timeout_s = self.session.extend_timeout(_DISCOVERY_TIMEOUT_S)
        self._next_discovery_at = time.monotonic() + timeout_s
        await self._query_set_changes()
        self._next_discovery_at = time.monotonic() + _DISCOVERY_INTERVAL_S

    async def update_validator_set(self) -> None:
        """Also asks each set that it learns, because the server that revealed it may lag."""
        while await self._query_set_changes():
            pass

    async def _query_set_changes(self) -> bool:
        """Asks every known address until a quorum has no change. Returns whether one has some."""
        timeout_s = self.session.extend_timeout(_DISCOVERY_TIMEOUT_S)
        committees, answer_count = self.session.consortium.committees, 0
        committee = committees[-1]
        clients = map(self.session.select_validator, self.session.consortium.validators)
        tasks = [asyncio.create_task(client.run_set_query()) for client in clients]
        try:
            for task in asyncio.as_completed(tasks, timeout=timeout_s):
                with contextlib.suppress(TimeoutError, UnavailableError, SignerError):
                    await task
                    answer_count += 1
                if answer_count == committee.quorum or committee is not committees[-1]:
                    break
        finally:
            await cancel_tasks(tasks)
        return committee is not committees[-1]

    async def probe_validator_set(self, attempt_index: int) -> None:
        """Asks addresses for set changes until one answers, unless a probe is running.

        With a positive `attempt_index`, it starts after the address that answered last.
        """
        if self._probe_lock.locked():
            return
        clients = [self.session.select_validator(it) for it in self.order_validators()]
        start = self._next_probe_index if attempt_index else 0
        calls = HedgedCalls(
            clients[start:] + clients[:start],
            lambda it: it.run_set_query(),
            _PROBE_HEDGE_INTERVAL_S,
        )
        try:
            with contextlib.suppress(TimeoutError):
                async with (
                    self._probe_lock,
                    asyncio.timeout(self.session.extend_timeout(_PROBE_TIMEOUT_S)),
                ):
                    while call := await calls.receive_result(1):
                        if not call.task.exception():
                            self._next_probe_index = clients.index(call.client) + 1
                            return
        finally:
            await calls.close()

    async def _call_validators(
        self,
        read: Read[T],
        answer_count: int,
        is_proven: Callable[[T], bool] | None,
        replica: Validator | None,
        held_permit: contextlib.AsyncExitStack,
        later_permits: asyncio.Semaphore | None,
    ) -> list[T]:
        """Returns `answer_count` validators' answers, or fewer if the last one `is_proven`.

        `replica` is asked first, but only a proven answer of it counts. After the first
        validator's answer, `held_permit` is exchanged for one of `later_permits`. It fails once a
        newer validator set is known.
        """
        committees, started_at = self.session.consortium.committees, time.monotonic()
        committee = committees[-1]

        def is_obsolete() -> bool:
            return committee is not committees[-1]

        servers = ([replica] if replica else []) + self.order_validators()
        clients = [self.session.select_validator(it) for it in servers]
        calls = HedgedCalls(clients, read, self._response_timeout_s)
        answers: list[T] = []
        errors: list[UnavailableError] = []
        needed_count = 1 if is_proven else answer_count
        try:
            while call := await calls.receive_result(needed_count, is_obsolete):
                try:
                    answer = call.task.result()
                except UnavailableError as error:
                    if not call.client.is_replica:
                        errors.append(error)
                    continue
                is_final = bool(is_proven and is_proven(answer))
                if call.client.is_replica:
                    if is_final:
                        return [answer]
                    continue
                answers.append(answer)
                self._answer_ranks[call.client.validator.member] = (-started_at, len(answers))
                if is_final or len(answers) == 1:
                    self._preferred_member = call.client.validator.member
                needed_count = answer_count - len(answers)
                if is_final or not needed_count:
                    return answers
                if later_permits and len(answers) == 1:
                    if later_permits.locked():
                        calls.requeue_calls()
                    await held_permit.aclose()
                    await held_permit.enter_async_context(later_permits)
            if is_obsolete():
                raise UnavailableError("the validator set changed during the read")
            raise self._choose_error(errors)
        finally:
            await calls.close()

    def order_validators(self) -> list[Validator]:
        validators = list(self.session.consortium.validators)
        random.Random(self._order_seed).shuffle(validators)
        validators.sort(key=lambda it: self._answer_ranks.get(it.member, (math.inf, 0)))
        return sorted(validators, key=lambda it: it.member != self._preferred_member)

    def _choose_error(self, errors: list[UnavailableError]) -> UnavailableError:
        refusals = [error for error in errors if isinstance(error, UnauthorizedError)]
        if len(refusals) >= self.session.consortium.weak_quorum:
            return refusals[0]
        refusal_count = sum(isinstance(error, OverBudgetError) for error in errors)
        is_over_budget = refusal_count >= self.session.consortium.weak_quorum
        error_type = OverBudgetError if is_over_budget else UnavailableError
        return error_type(f"{len(errors)} validators failed; the first: {errors[0]}")


def cancel_tasks(tasks: Iterable["asyncio.Future[Any]"]) -> "asyncio.Future[Any]":
    """Returns the end of `tasks`, and discards their results."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    return asyncio.gather(*tasks, return_exceptions=True)
