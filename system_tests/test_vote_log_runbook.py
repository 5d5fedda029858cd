"""The runbook's command that restores the files of a lost vote log."""

import subprocess
from pathlib import Path

from system_tests.examples import read_examples


def test_runbook_replaces_the_new_log_by_the_damaged_files(tmp_path: Path) -> None:
    expected_logs = {f"{sequence:012}.log": bytes([sequence]) * 8192 for sequence in (1, 2)}
    for name, content in expected_logs.items():
        (tmp_path / name).with_suffix(".damaged").write_bytes(content)
    (tmp_path / "000000000003.log").write_bytes(bytes(4096))
    (example,) = read_examples("runbooks.md", "Unreadable vote logs after a power loss")
    subprocess.run(["bash", "-c", example], cwd=tmp_path, check=True)
    assert {path.name: path.read_bytes() for path in tmp_path.glob("*.log")} == expected_logs
