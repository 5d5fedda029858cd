"""Exit statuses, merged recordings and incomplete histories."""

from pathlib import Path

import pytest

from promise_check.__main__ import run_command
from promise_check.history import History
from recording import Recording


def test_exit_status_is_one_for_a_violation(
    recording: Recording, tmp_path: Path, capsys: pytest.CaptureFixture[str]
) -> None:
    recording.reads[0]["checksum"] ^= 1
    recording.write_files(tmp_path / "local")
    assert run_command([str(tmp_path), "--jobs", "2"]) == 1
    assert "auditor_bytes: 1 violations" in capsys.readouterr().out


def test_recordings_of_two_machines_are_checked_together(
    recording: Recording, tmp_path: Path
) -> None:
    Recording(submissions=[recording.submissions.pop()]).write_files(tmp_path / "second", range(0))
    recording.write_files(tmp_path / "first")
    assert run_command([str(tmp_path), "--jobs", "2"]) == 0


@pytest.mark.parametrize("name", ["manifest.json", "submissions.jsonl", "blocks-0.jsonl"])
def test_truncated_file_neither_passes_nor_fails(
    recording: Recording, tmp_path: Path, name: str
) -> None:
    recording.write_files(tmp_path / "local")
    path = tmp_path / "local" / name
    path.write_bytes(path.read_bytes()[:-10])
    assert run_command([str(tmp_path), "--jobs", "2"]) == 2


def test_missing_honest_ledger_does_not_pass(recording: Recording, tmp_path: Path) -> None:
    recording.write_files(tmp_path / "local", range(3))
    assert run_command([str(tmp_path), "--jobs", "2"]) == 2


def test_history_without_a_certificate_does_not_pass(tmp_path: Path) -> None:
    Recording().write_files(tmp_path / "local")
    assert run_command([str(tmp_path), "--jobs", "2"]) == 2


@pytest.mark.parametrize("chunk_bytes", [1, 100, 1 << 20])
def test_chunks_hold_each_line_once(recording: Recording, tmp_path: Path, chunk_bytes: int) -> None:
    recording.write_files(tmp_path / "local")
    chunks = History(tmp_path, 1, chunk_bytes).list_chunks("heads.jsonl")
    assert [record for chunk in chunks for record in chunk.read_records()] == recording.heads
