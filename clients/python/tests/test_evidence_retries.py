"""The retry period of evidence that is submitted in the background."""

import asyncio
from unittest.mock import Mock

import pytest

from kiravale import Evidence, UnavailableError
from kiravale._evidence_reporter import EvidenceReporter


def test_evidence_outlasts_an_outage_of_nine_minutes(monkeypatch: pytest.MonkeyPatch) -> None:
    delays_s: list[float] = []
    submitted: list[Evidence] = []
    reporter, report = EvidenceReporter(Mock(), None), Mock(recent_height=0)

    async def record_delay(delay_s: float) -> None:
        delays_s.append(delay_s)

    async def submit_evidence(evidence: Evidence) -> list[int]:
        if sum(delays_s) < 540:
            raise UnavailableError("the connection is refused")
        submitted.append(evidence)
        return []

    async def run_reporter() -> None:
        reporter.handle_report(report)
        await reporter.close()

    monkeypatch.setattr(
        "kiravale._evidence_reporter.asyncio", Mock(wraps=asyncio, sleep=record_delay)
    )
    monkeypatch.setattr(reporter, "submit_evidence", submit_evidence)
    asyncio.run(run_reporter())
    assert submitted == [report.evidence]
