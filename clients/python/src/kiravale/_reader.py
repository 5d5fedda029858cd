"""Reads that fail over between validators."""

import asyncio
import contextlib
import random
from collections.abc import Callable, Coroutine, Iterable
from typing import Any, TypeVar

from kiravale._responses import ResponseVerifier
from kiravale._validator import Session, ValidatorClient
from kiravale.certificate import CommitCertificate
from kiravale.committee import Committee, Validator
from kiravale.errors import UnauthorizedError, UnavailableError
from kiravale.receipt import OmittedEntry, RequestQuery

T = TypeVar("T")
Read = Callable[[ValidatorClient], Coroutine[Any, Any, T]]


class Reader:
    def __init__(self, session: Session, home_member: str, response_timeout_s: float) -> None:
        self.session = session
        self._response_timeout_s = response_timeout_s
        self._preferred_member = home_member
        #: The order of the others is random but fixed, so that reads share connections.
        self._order_seed = random.randbytes(16)

    async def read_any(self, read: Read[T]) -> T:
        """Returns the first verified answer."""
        return await self.read_until_proven(read, lambda _: True)

    async def find_member(self, key: bytes) -> str | None:
        member = self.session.consortium.find_member(key)
        return member or await self.read_until_proven(lambda it: it.find_member(key), bool)

    async def get_outcome(
        self, query: RequestQuery, expires_at: int | None = None
    ) -> CommitCertificate | None:
        """A certificate turns the earlier claims of absence that it refutes into evidence."""
        verifiers: list[ResponseVerifier] = []
        certificate = await self.read_until_proven(
            lambda it: it.get_outcome(query, expires_at, verifiers), bool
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

    async def read_until_proven(self, read: Read[T], is_proven: Callable[[T], bool]) -> T:
        """Returns the first answer that `is_proven`, or else the last of f + 1 validators'."""
        if replica := self.session.replica:
            with contextlib.suppress(TimeoutError, UnavailableError):
                async with asyncio.timeout(self._response_timeout_s):
                    if is_proven(answer := await read(self.session.select_validator(replica))):
                        return answer
        return (await self.collect_answers(read, lambda it: it.weak_quorum, is_proven))[-1]

    async def collect_answers(
        self,
        read: Read[T],
        get_answer_count: Callable[[Committee], int],
        is_proven: Callable[[T], bool] | None = None,
    ) -> list[T]:
        """Starts again if it learns of a new validator set, because only that one counts."""
        committees = self.session.consortium.committees
        while True:
            committee = committees[-1]
            try:
                answers = await self._call_validators(read, get_answer_count(committee), is_proven)
            except UnavailableError:
                if committee is committees[-1]:
                    raise
            else:
                if committee is committees[-1]:
                    return answers

    async def _call_validators(
        self, read: Read[T], answer_count: int, is_proven: Callable[[T], bool] | None
    ) -> list[T]:
        """Returns `answer_count` validators' answers, or fewer if the last one `is_proven`.

        A failed or slow call starts another, to a further validator.
        """
        validators = self.order_validators()
        calls: dict[asyncio.Task[T], Validator] = {}
        answers: list[T] = []
        errors: list[UnavailableError] = []
        start_count = 1 if is_proven else answer_count
        try:
            while True:
                for validator in validators[:start_count]:
                    call = asyncio.create_task(read(self.session.select_validator(validator)))
                    calls[call] = validator
                del validators[:start_count]
                if not calls:
                    raise self._choose_error(errors)
                finished_calls, _ = await asyncio.wait(
                    calls, timeout=self._response_timeout_s, return_when=asyncio.FIRST_COMPLETED
                )
                start_count = 0 if finished_calls else len(calls)
                for call in finished_calls:
                    validator = calls.pop(call)
                    try:
                        answers.append(call.result())
                    except UnavailableError as error:
                        errors.append(error)
                        start_count += 1
                        continue
                    is_final = bool(is_proven and is_proven(answers[-1]))
                    if is_final or len(answers) == 1:
                        self._preferred_member = validator.member
                    if is_final or len(answers) == answer_count:
                        return answers
                if answers:
                    start_count = max(start_count, answer_count - len(answers) - len(calls))
        finally:
            await cancel_tasks(calls)

    def order_validators(self) -> list[Validator]:
        validators = list(self.session.consortium.validators)
        random.Random(self._order_seed).shuffle(validators)
        return sorted(validators, key=lambda it: it.member != self._preferred_member)

    def _choose_error(self, errors: list[UnavailableError]) -> UnavailableError:
        refusals = [error for error in errors if isinstance(error, UnauthorizedError)]
        if len(refusals) >= self.session.consortium.weak_quorum:
            return refusals[0]
        return UnavailableError(f"{len(errors)} validators failed; the first: {errors[0]}")


def cancel_tasks(tasks: Iterable["asyncio.Future[Any]"]) -> "asyncio.Future[Any]":
    """Returns the end of `tasks`, and discards their results."""
    tasks = list(tasks)
    for task in tasks:
        task.cancel()
    return asyncio.gather(*tasks, return_exceptions=True)
