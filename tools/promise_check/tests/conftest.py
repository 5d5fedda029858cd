from collections.abc import Callable
from pathlib import Path

import pytest

from promise_check.check import check_history
from promise_check.findings import Promise
from promise_check.history import History
from recording import Recording, build_recording

FindViolations = Callable[[], set[Promise]]


@pytest.fixture
def recording() -> Recording:
    return build_recording()


@pytest.fixture
def find_violations(recording: Recording, tmp_path: Path) -> FindViolations:
    """Writes `recording` as the test left it, and returns the promises that it breaks."""

    def check_recording() -> set[Promise]:
        recording.write_files(tmp_path / "local")
        return set(check_history(History(tmp_path, job_count=2, chunk_bytes=997)).violation_counts)

    return check_recording
