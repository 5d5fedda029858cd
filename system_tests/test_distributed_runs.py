"""The examples of tools/run_distributed.py, with a network namespace for each machine."""

import gzip
import json
import os

import pytest

from system_tests import test_developer_examples
from system_tests.consortium import Consortium
from system_tests.examples import fill_placeholders, read_examples

checkout = test_developer_examples.checkout
DURATION_S, VALIDATOR_COUNT = 4, 4
FAULTS = """fault = [
  { kind = "crash", validators = [3], at_s = 1, duration_s = 1 },
  { kind = "starve", validators = [3], at_s = 3, duration_s = 1 },
]"""


@pytest.mark.skipif(os.geteuid() != 0, reason="network namespaces need root")
def test_a_run_with_faults_is_checked_and_every_machine_is_sampled(checkout: Consortium) -> None:
    steps, rehearsal = read_examples("remote-benchmarks.md", "Automated runs")
    workload = test_developer_examples.WORKLOAD.replace("_s = 1", f"_s = {DURATION_S}")
    for name in ["failure", "rehearsal"]:
        (checkout.working_directory / f"workloads/machines_{name}.toml").write_text(workload)
    (checkout.working_directory / "faults.toml").write_text(FAULTS)
    values: dict[str, object] = {
        "cargo build --release": "cargo tree --depth 0",
        "tools/machine_faults/ten_down_three_slow.toml": "faults.toml",
        "tools/machine_faults/rehearsal.toml": "faults.toml",
        "output/outage": "output/rehearsal",
        "--phase 4": "--phase 0",
        "$N": 9,
    }
    prepare, run, breakdown = fill_placeholders(steps, values).split("\n\n")
    checkout.run_example(prepare)
    assert "no run has machine 9" in checkout.run_script(f"({run}\n) 2>&1 || true")

    # On busy processors the load is late, which makes the run invalid without a violation.
    checkout.run_example(f"{fill_placeholders(rehearsal, values).strip()} || [ $? = 1 ]")
    output_directory = checkout.working_directory / "output/rehearsal"
    report = json.loads((output_directory / "report.json").read_text())
    assert (report["violations"], report["errors"]) == ([], [])
    assert report["certified_count"] == report["offered_count"] > 0
    assert [it["kind"] for it in report["faults"]] == ["crash", "starve"]
    assert (output_directory / "validator-3.log").read_text().count("validator started") == 2
    for machine in range(VALIDATOR_COUNT + 1):
        with gzip.open(output_directory / f"sample-{machine}.jsonl.gz") as file:
            assert sum("cpu:steal" in json.loads(line) for line in file) == DURATION_S + 1
    assert "Stolen by the host" in checkout.run_script(breakdown)
