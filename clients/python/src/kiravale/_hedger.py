"""Decides whether a validator that holds requests is at fault, or the whole cluster is slow."""

import asyncio
import contextlib
import math
import random
import time

from kiravale._reader import cancel_tasks
from kiravale._router import add_jitter
from kiravale._validator import Session
from kiravale.committee import Validator
from kiravale.errors import SignerError, UnavailableError
from kiravale.v1 import status_pb2

#: How long an overload stays confirmed. The duration doubles with each repetition.
_MIN_OVERLOAD_VALIDITY_S, _MAX_OVERLOAD_VALIDITY_S = 3.0, 24.0
#: It allows for the handshakes and the call over a long round trip.
_SAMPLE_TIMEOUT_S = 1.0


class Hedger:
    def __init__(self, session: Session, response_timeout_s: float) -> None:
        self._session, self._response_timeout_s = session, response_timeout_s
        self._overloaded_until, self._overload_validity_s = -math.inf, 0.0
        #: The hedges that committed since the last timely certificate. A validator that drops
        #: requests, and answers them once a hedge commits them, shows only in this count.
        self.committed_count = 0

    def is_overloaded(self) -> bool:
        return time.monotonic() < self._overloaded_until

    async def query_overload(self, validator: Validator) -> bool | None:
        """Returns `None` unless the validator answers and admits requests."""
        with contextlib.suppress(UnavailableError, SignerError, TimeoutError):
            async with asyncio.timeout(2 * self._response_timeout_s):
                status = await self._session.select_validator(validator).get_status()
            is_full = status.refusal == status_pb2.REFUSAL_REASON_OVERLOADED
            if status.phase == status_pb2.PHASE_VOTING and (
                is_full or not status.HasField("refusal")
            ):
                return status.is_overloaded
        return None

    async def survey_overload(self, suspect: Validator) -> bool:
        """Returns `False` only if f + 1 other validators deny an overload."""
        if self.is_overloaded():
            return True
        if await self._collect_denials(suspect):
            return False
        now = time.monotonic()
        is_repeated = now < self._overloaded_until + _MAX_OVERLOAD_VALIDITY_S
        doubled_s = min(2 * self._overload_validity_s, _MAX_OVERLOAD_VALIDITY_S)
        self._overload_validity_s = doubled_s if is_repeated else _MIN_OVERLOAD_VALIDITY_S
        self._overloaded_until = now + add_jitter(self._overload_validity_s)
        return True

    async def _collect_denials(self, suspect: Validator) -> bool:
        """Asks a random sample of f + 1, and the rest unless those all confirm in time."""
        consortium = self._session.consortium
        others = [it for it in consortium.validators if it != suspect]
        threshold, denial_count = consortium.weak_quorum, 0
        random.shuffle(others)
        tasks = [asyncio.create_task(self.query_overload(it)) for it in others[:threshold]]
        try:
            await asyncio.wait(tasks, timeout=_SAMPLE_TIMEOUT_S)
            answers = {task.result() if task.done() else None for task in tasks}
            if answers in ({True}, {False}):
                return False in answers
            tasks += [asyncio.create_task(self.query_overload(it)) for it in others[threshold:]]
            for answer in asyncio.as_completed(tasks):
                denial_count += await answer is False
                if denial_count == threshold:
                    return True
            return False
        finally:
            await cancel_tasks(tasks)
