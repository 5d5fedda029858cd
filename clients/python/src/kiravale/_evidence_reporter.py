"""Submits the evidence of false responses."""

import asyncio
import contextlib
from collections.abc import Callable

from kiravale._reader import Reader, cancel_tasks
from kiravale._responses import FalseReadReport
from kiravale._submitter import logger
from kiravale._validator import ValidatorClient
from kiravale.errors import KiravaleError, SignerError, UnavailableError
from kiravale.evidence import Evidence
from kiravale.v1.ledger_pb2 import STANDING_NOT_CURRENT

#: How long `close` waits for the submission of evidence.
_CLOSE_TIMEOUT_S = 5
#: The delays between attempts in the background, which outlast an outage of 10 minutes.
_RETRY_DELAYS_S = (1, 2, 2, 5) + (10,) * 59


class EvidenceReporter:
    def __init__(self, reader: Reader, on_evidence: Callable[[Evidence], object] | None) -> None:
        self._reader, self._on_evidence = reader, on_evidence
        #: By accused key, the submission under way, and the report with the latest date during it.
        self._tasks: dict[bytes, asyncio.Task[None]] = {}
        self._latest_reports: dict[bytes, FalseReadReport] = {}

    def handle_report(self, report: FalseReadReport) -> None:
        """Submits it in the background, unless a submission against that key is under way."""
        accused = report.evidence.accused
        if report.recent_height > self._latest_reports.setdefault(accused, report).recent_height:
            self._latest_reports[accused] = report
        if accused not in self._tasks:
            self._tasks[accused] = asyncio.create_task(self._submit_current_evidence(report))
        if self._on_evidence and report.is_proven:
            asyncio.get_running_loop().call_soon(self._on_evidence, report.evidence)

    async def submit_evidence(self, evidence: Evidence) -> list[int]:
        """Returns the standings that f + 1 validators other than the accused report."""

        async def submit_to_validator(validator: ValidatorClient) -> int:
            standing = await validator.submit_evidence(evidence)
            if standing == STANDING_NOT_CURRENT:
                # Its head covers the clearance, and dates the next read.
                await validator.read_range(0, 0)
            return standing

        committees = self._reader.session.consortium.committees
        while True:
            try:
                return await self._reader.collect_answers(
                    submit_to_validator, lambda it: it.weak_quorum, retries=False
                )
            except UnavailableError:
                set_count = len(committees)
                await self._reader.discover_validator_set()
                if len(committees) == set_count:
                    raise

    async def close(self) -> None:
        if self._tasks:
            await asyncio.wait(self._tasks.values(), timeout=_CLOSE_TIMEOUT_S)
            await cancel_tasks(self._tasks.values())

    async def _submit_with_retries(self, evidence: Evidence) -> list[int]:
        for delay_s in _RETRY_DELAYS_S:
            with contextlib.suppress(UnavailableError, SignerError):
                return await self.submit_evidence(evidence)
            await asyncio.sleep(delay_s)
            # Validators may have rejected it, and a later report must not wait for its retries.
            evidence = self._latest_reports[evidence.accused].evidence
        return await self.submit_evidence(evidence)

    async def _submit_current_evidence(self, report: FalseReadReport) -> None:
        """Repeats the read if the evidence is dated before the last clearance."""
        accused = report.evidence.accused
        try:
            if STANDING_NOT_CURRENT in await self._submit_with_retries(report.evidence):
                with contextlib.suppress(UnavailableError):
                    await report.repeat_read()
                if (latest := self._latest_reports[accused]) is not report:
                    await self._submit_with_retries(latest.evidence)
        except KiravaleError as error:
            logger.warning("cannot submit evidence against %s: %s", accused.hex(), error)
        finally:
            del self._tasks[accused], self._latest_reports[accused]
