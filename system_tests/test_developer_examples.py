"""The examples that test or measure the project, with the test build and at a small scale."""

import re
import sys
import textwrap
from collections.abc import Iterator
from pathlib import Path

import pytest

from system_tests.consortium import Consortium
from system_tests.examples import fill_placeholders, read_examples
from system_tests.support import EXECUTABLE, REPOSITORY, SDK_PYTHON, Devnet

# It replaces every file in workloads/.
WORKLOAD = """
name = "example"
seed = 1
duration_s = 1
load = [{ duration_s = 1, rate = 300 }]
payload = [{ bytes = 300, weight = 1 }]
clients = { count = 12, trade_count = 100 }
topology = { sites = ["local"], validators_per_site = [4], round_trip_ms = [[2]] }
"""
# Patterns and their replacements, in order.
SUBSTITUTIONS = [
    # `.ci/run` has built all targets, run their tests and installed the Python packages.
    (r"cargo build --release", "cargo tree --depth 0"),
    (r"cargo test( --release)?( -p \S+( --features \S+)?).*", r"cargo tree --depth 0\2"),
    (r"pip install (-r )?", "test -e "),
    (r"cargo run --release -p \S+ --example (\S+) --", r"target/release/examples/\1"),
    (r"cargo run --release -p (\S+) --", r"target/release/\1"),
    (r"tools/promise_check/run", r"PYTHONPATH=tools/promise_check python -m promise_check"),
    (r"python clients/\S+", rf"{Path(SDK_PYTHON).parent}/\g<0> --validators 4 --inputs small"),
    # Each of these compiles the project again, with other flags or sources.
    (r"cargo install --locked cargo-fuzz", ":"),
    (r"(crates/fuzz/libfuzzer/run) (\w+).*", r"test -x \1; ls crates/fuzz/src/targets/\2*"),
    (r"tools/run_mutants.py", r"\g<0> --check"),
    # Its smallest ledger has a million records, and takes minutes.
    (r"--limit-page-cache", r"\g<0> --help"),
    # The scale.
    (r"/dev/shm", "$PWD"),
    (r"--inputs large", "--inputs one"),
    (r"(search \S+)(?!.*--run-count)(?= |$)", r"\1 --run-count 2"),
    (r"(--seed-count|--run-count|store_benchmark \S+ \S+) \d+", r"\1 2"),
    (r"(/scaling \S+) \d+", r"\1 4"),
    (r"--view-count \d+", "--view-count 1"),
    (r"while sleep 1; do(.*)", r"while sleep 1 && kill -0 $!; do\1 || true; wait $!"),
    (
        r"(kiravale devnet .*) &",
        r"\1 --validators 4 > log &\nuntil grep Ctrl-C log; do sleep 1; done",
    ),
    # It exits with status 1 after the counterexample.
    (r"--mutation \S+", r"\g<0> || [ $? = 1 ]"),
]


@pytest.fixture
def checkout(tmp_path: Path) -> Iterator[Consortium]:
    """A directory with the layout of the repository."""
    for name in ["Cargo.lock", "Cargo.toml", "clients", "crates", "tools"]:
        (tmp_path / name).symlink_to(REPOSITORY / name)
    (tmp_path / "target").mkdir()
    (tmp_path / "target/release").symlink_to(EXECUTABLE.parent)
    for source in REPOSITORY.glob("workloads/**/*.toml"):
        path = tmp_path / source.relative_to(REPOSITORY)
        path.parent.mkdir(parents=True, exist_ok=True)
        text = source.read_text()
        path.write_text(WORKLOAD if "duration_s" in text else text)
    checkout = Consortium(tmp_path)
    checkout.environment["PATH"] = f"{Path(sys.executable).parent}:{checkout.environment['PATH']}"
    yield checkout
    checkout.stop_all_validators()


@pytest.mark.parametrize(
    "examples",
    [
        pytest.param(read_examples("benchmarks.md"), id="benchmarks"),
        pytest.param(read_examples("guarantees.md"), id="guarantees"),
        pytest.param(read_examples("history-format.md"), id="history-format"),
        pytest.param(read_examples("load-simulator.md"), id="load-simulator"),
        pytest.param(read_examples("capacity.md"), id="capacity"),
        pytest.param(read_examples("performance.md"), id="performance"),
        pytest.param(read_examples("testing.md"), id="testing"),
    ],
)
def test_the_commands_of_a_page_run(checkout: Consortium, examples: list[str]) -> None:
    for script in examples:
        for name in re.findall(r"--test (\w+)", script):
            assert any(REPOSITORY.glob(f"crates/*/tests/{name}*")), f"no test target is {name}"
        for pattern, replacement in SUBSTITUTIONS:
            script = re.sub(pattern, replacement, script, flags=re.MULTILINE)
        checkout.run_example(script)


def test_the_strategy_example_is_valid(checkout: Consortium) -> None:
    for example in read_examples("load-simulator.md", None, "toml"):
        (checkout.working_directory / "strategy.toml").write_text(example)
        checkout.run_script("kiravale-simulator load workloads/smoke.toml --strategy strategy.toml")


def test_the_script_example_is_part_of_a_simulator_test() -> None:
    (example,) = read_examples("testing.md", None, "rust")
    paths = REPOSITORY.glob("crates/simulator/tests/scripted/*.rs")
    assert any(textwrap.indent(example, "    ") in path.read_text() for path in paths)


def test_a_validator_starts_with_the_faults_example(new_devnet: Devnet) -> None:
    (example,) = read_examples("benchmarks.md", None, "json")
    # It dials only peers with a higher index, and so not the example's address.
    (new_devnet.stop_devnet_validator(3) / "faults.json").write_text(example)
    option = f"--data-directory={new_devnet.get_data_directory(3)}"
    with new_devnet.start_command("validator started", "run", option):
        new_devnet.submit_record("LC-1", "x")


def test_the_remote_benchmark_runs_on_one_machine(checkout: Consortium) -> None:
    (steps,) = read_examples("remote-benchmarks.md", "Steps")
    (edit,) = read_examples("remote-benchmarks.md", "Faults")
    (faults,) = read_examples("remote-benchmarks.md", None, "toml")
    (checkout.working_directory / "w.toml").write_text(WORKLOAD)
    (checkout.working_directory / "faults.toml").write_text(faults)
    values: dict[str, object] = {
        "+ 60": "+ 15",
        "0,1": "0,1,2,3",
        "y validator-": "y cluster/validator-",
    }
    for index, machine in enumerate("abcd"):
        values[f"{machine}:7000"] = f"127.0.0.1:710{index}"
        values[f"{machine}:7001"] = f"127.0.0.1:720{index}"
    prepare, run, drive, scan, check = fill_placeholders(steps, values).split("\n\n")

    def repeat_per_validator(script: str) -> list[str]:
        return [re.sub(r"(?<=validator[- ])1", str(index), script) for index in range(4)]

    stop = "for job in 1 3 5 7; do kill %$job; done; wait"
    check = f"{check.strip()} --faults faults.toml"
    scripts = [prepare, *repeat_per_validator(run), drive, stop, *repeat_per_validator(scan), check]
    checkout.run_example("\n".join([*scripts, fill_placeholders(edit, values)]))
