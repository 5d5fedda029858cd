#!/usr/bin/env python3
"""Applies each mutant of mutants.toml to a copy of the repository and runs the tests.

A mutant is caught if a test fails. The test that the table names runs first, and the other
tests of the deterministic crates only if that passes. Exits with 1 unless all are caught.
"""

import argparse
import os
import re
import signal
import subprocess
import sys
import tempfile
import time
import tomllib
from dataclasses import dataclass
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parent.parent
PACKAGES = ("types", "ledger", "kernel", "consensus", "model", "simulator")
CARGO_TIMEOUT_S = 1800


class ToolError(Exception):
    """The run proves nothing about a mutant, for example because the build failed."""


@dataclass(frozen=True)
class Mutant:
    """One row of mutants.toml, which describes the fields."""

    name: str
    rule: str
    file: str
    old: str
    new: str
    test: str


def load_mutants() -> list[Mutant]:
    table = tomllib.loads((REPOSITORY / "tools/mutants.toml").read_text())
    return [Mutant(name=name, **fields) for name, fields in table.items()]


def check_mutants(mutants: list[Mutant]) -> None:
    """Requires that each `old` occurs exactly once, and that each `test` is defined."""
    test_sources = "".join(
        path.read_text() for path in REPOSITORY.glob("crates/*/tests/**/*.rs")
    )
    errors = []
    for mutant in mutants:
        path = REPOSITORY / mutant.file
        match_count = path.read_text().count(mutant.old) if path.is_file() else 0
        if match_count != 1:
            errors.append(
                f"{mutant.name}: `old` occurs {match_count} times in {mutant.file}, expected 1"
            )
        if f"fn {mutant.test.split('::')[-1]}(" not in test_sources:
            errors.append(f"{mutant.name}: test {mutant.test} is not defined")
    if errors:
        raise ToolError("\n".join(["tools/mutants.toml is out of date:", *errors]))


def list_test_targets() -> list[str]:
    """Returns the names of tests/NAME.rs and tests/NAME/main.rs in `PACKAGES`."""
    targets = []
    for package in PACKAGES:
        directory = REPOSITORY / "crates" / package / "tests"
        targets += [path.stem for path in directory.glob("*.rs")]
        targets += [path.parent.name for path in directory.glob("*/main.rs")]
    return sorted(targets)


def copy_repository(destination: Path) -> None:
    """Updates only the files that differ, because Cargo rebuilds by modification time."""
    command = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(command, cwd=REPOSITORY, text=True).split("\0")
    for path in destination.glob("crates/**/*"):
        if path.is_file() and not (REPOSITORY / path.relative_to(destination)).exists():
            path.unlink()
    for name in filter(lambda name: (REPOSITORY / name).is_file(), names):
        content, path = (REPOSITORY / name).read_bytes(), destination / name
        if not path.exists() or path.read_bytes() != content:
            path.parent.mkdir(parents=True, exist_ok=True)
            path.write_bytes(content)


def find_failing_test(directory: Path, job_count: int, selector: str) -> str | None:
    """Runs `selector`, which is TARGET or TARGET::TEST, and returns the first failing test."""
    target, _, test_name = selector.partition("::")
    # The same packages in every call select the same features, so the builds are shared.
    command = ["cargo", "test", "--locked", f"--jobs={job_count}", f"--test={target}"]
    command += [f"--package=kiravale-{package}" for package in PACKAGES]
    command += ["--", f"--test-threads={job_count}"]
    command += ["--exact", test_name] if test_name else []
    with subprocess.Popen(
        command,
        cwd=directory,
        env=os.environ | {"CARGO_TARGET_DIR": "target", "CARGO_PROFILE_DEV_DEBUG": "0"},
        stdout=subprocess.PIPE,
        stderr=subprocess.STDOUT,
        text=True,
        process_group=0,
    ) as process:
        try:
            output, _ = process.communicate(timeout=CARGO_TIMEOUT_S)
        finally:
            if process.poll() is None:
                os.killpg(process.pid, signal.SIGKILL)
    if failure := re.search(r"^test (\S+) \.\.\. FAILED$", output, re.MULTILINE):
        return f"{target}::{failure[1]}"
    if process.returncode != 0 or "\nrunning 0 tests" in output:
        raise ToolError(f"{' '.join(command)} gave no test result:\n{output[-3000:]}")
    return None


def run_mutant(mutant: Mutant, directory: Path, job_count: int) -> str | None:
    """Returns a test that fails with `mutant` and passes without it."""
    path = directory / mutant.file
    original = path.read_text()
    path.write_text(original.replace(mutant.old, mutant.new))
    try:
        selectors = (mutant.test, *list_test_targets())
        results = (find_failing_test(directory, job_count, name) for name in selectors)
        failing_test = next(filter(None, results), None)
    finally:
        path.write_text(original)
    if failing_test and failing_test != mutant.test:
        require_pass(directory, job_count, failing_test)
    return failing_test


def require_pass(directory: Path, job_count: int, selector: str) -> None:
    if failing_test := find_failing_test(directory, job_count, selector):
        raise ToolError(f"{failing_test} fails without a mutant")


def run_mutants(mutants: list[Mutant], directory: Path, job_count: int) -> int:
    """Prints one line per mutant, and returns the number that survived."""
    copy_repository(directory)
    for test in sorted({mutant.test for mutant in mutants}):
        require_pass(directory, job_count, test)
    survivor_count = 0
    for mutant in mutants:
        started_at = time.monotonic()
        failing_test = run_mutant(mutant, directory, job_count)
        survivor_count += failing_test is None
        result = f"caught by {failing_test}" if failing_test else "SURVIVED"
        if failing_test not in (None, mutant.test):
            result += ", which is not the test in the table"
        duration_s = time.monotonic() - started_at
        print(f"{mutant.rule} {mutant.name}: {result} ({duration_s:.0f} s)", flush=True)
    print(f"{len(mutants) - survivor_count} caught, {survivor_count} survived")
    return survivor_count


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the mutants to run (default: all)")
    parser.add_argument(
        "--check", action="store_true", help="only check the table against the sources"
    )
    parser.add_argument(
        "--jobs", type=int, default=os.cpu_count(), help="build jobs and test threads"
    )
    parser.add_argument(
        "--cache",
        metavar="NAME",
        help="keep the copy and its build in target/mutants/NAME for the next run",
    )
    arguments = parser.parse_args()
    mutants = load_mutants()
    if unknown_names := set(arguments.names) - {mutant.name for mutant in mutants}:
        parser.error(f"unknown mutants: {', '.join(sorted(unknown_names))}")
    if arguments.cache and not arguments.cache.isalnum():
        parser.error(f"--cache is {arguments.cache!r}, expected letters and digits")
    if arguments.names:
        mutants = [mutant for mutant in mutants if mutant.name in arguments.names]
    check_mutants(mutants)
    if arguments.check:
        return 0
    with tempfile.TemporaryDirectory(prefix="kiravale-mutants-") as temporary_directory:
        directory = Path(temporary_directory)
        if arguments.cache:
            directory = REPOSITORY / "target/mutants" / arguments.cache
        return 1 if run_mutants(mutants, directory, arguments.jobs) else 0


if __name__ == "__main__":
    try:
        sys.exit(main())
    except (ToolError, subprocess.TimeoutExpired) as error:
        sys.exit(str(error))
