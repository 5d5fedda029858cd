"""One short run of the black-box check (docs/guarantees.md), without its time limits."""

import json
import os
import subprocess
import sys
from pathlib import Path

from system_tests.support import EXECUTABLE, REPOSITORY, SDK_PYTHON, TIMEOUT_S

# Load on the machine cannot violate these. A check's name may follow that of an interface.
SAFETY_CHECKS = {
    *("hash_chain", "no_fork", "exactly_once", "authentic_entry", "authorized_entry"),
    *("valid_certificate", "certified_position", "retry_outcome", "recorded_content"),
    *("linearizable_order", "linearizable_stream", "linearizable_lookup", "after_order"),
    *("served_history", "lookup", "timeline", "subscription", "stream_read", "read_receipt"),
    *("stream_model", "pipeline_has_no_rival_version", "import_rows_once_in_order"),
    *("plaintext_hidden", "only_recipients_decrypt", "justified_handover", "no_crash"),
}
# Every history has the events that these change.
MUTATIONS = ["certify_second_header", "duplicate_record", "alter_served_payload"]


def run_module(name: str, *arguments: str | Path) -> subprocess.CompletedProcess[str]:
    program = "import sysconfig; print(sysconfig.get_path('platlib'))"
    sdk_directory = subprocess.check_output([SDK_PYTHON, "-c", program], text=True).strip()
    return subprocess.run(
        [sys.executable, "-m", f"black_box_check.{name}", *arguments],
        env=os.environ | {"PYTHONPATH": f"{REPOSITORY}/tools/promise_check:{sdk_directory}"},
        capture_output=True,
        text=True,
        timeout=5 * TIMEOUT_S,
    )


def test_answers_are_right_across_a_kill_and_planted_violations_are_found(tmp_path: Path) -> None:
    directory = tmp_path / "run"
    options = ["--faults=kill", "--application-factor=2", "--interval-factor=3"]
    result = run_module("check", EXECUTABLE, directory, *options)
    assert result.returncode in (0, 1), result.stdout + result.stderr
    report = json.loads((directory / "report.json").read_text())
    assert {"hash_chain", "stream_model", "python retry_outcome"} <= set(report["counts"])
    violations = report["violations"].items()
    assert [it for it in violations if it[0].split()[-1] in SAFETY_CHECKS] == []

    result = run_module("self_test", directory, *MUTATIONS)
    assert result.returncode == 0, result.stdout + result.stderr
    assert f"{len(MUTATIONS)} of {len(MUTATIONS)} planted violations" in result.stdout
