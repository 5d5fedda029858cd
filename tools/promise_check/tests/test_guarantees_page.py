"""Keeps docs/guarantees.md from naming a test, check or workload that does not exist."""

import re
from pathlib import Path

from promise_check.findings import Promise

REPOSITORY = Path(__file__).parents[3]
PAGE = (REPOSITORY / "docs/guarantees.md").read_text()
GUARANTEE_ROWS = [line.split("|") for line in PAGE.splitlines() if line.startswith("| **")]


def test_every_guarantee_names_existing_tests() -> None:
    sources = "".join(path.read_text() for path in (REPOSITORY / "crates").rglob("*.rs"))
    test_names = set(re.findall(r"#\[(?:tokio::)?test\b.*\n\s*(?:async )?fn (\w+)", sources))
    system_tests = "".join(path.read_text() for path in REPOSITORY.glob("system_tests/test_*.py"))
    test_names |= set(re.findall(r"^def (test_\w+)", system_tests, re.MULTILINE))
    assert GUARANTEE_ROWS
    for row in GUARANTEE_ROWS:
        names = set(re.findall(r"`(\w+)`", row[3]))
        assert names and names - test_names == set()


def test_page_names_exactly_the_implemented_checks() -> None:
    assert {name for row in GUARANTEE_ROWS for name in re.findall(r"\w+", row[4])} == set(Promise)


def test_page_names_exactly_the_bundled_workloads() -> None:
    bundled = {path.name for path in (REPOSITORY / "workloads/promises").iterdir()}
    assert set(re.findall(r"`(\w+\.toml)`", PAGE)) == bundled
