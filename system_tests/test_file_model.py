"""Seeded files against a sequential model: a row's result depends only on the file and the ledger.

The files have streams, `after`, conflicts, rejections and encryption. Runs are killed, repeated and
run concurrently, from copies with other line ends.
"""

import json
import subprocess
import time
from dataclasses import dataclass, field, replace
from random import Random
from typing import Any
from uuid import UUID

import pytest

from system_tests.support import EXECUTABLE, TIMEOUT_S, Devnet
from system_tests.test_confidentiality import register_key
from system_tests.test_row_results import write_rows

SEED_COUNT = 110


@dataclass(frozen=True)
class Row:
    request_id: str
    trade_id: str
    text: str
    stream: str | None = None
    expected_version: int | None = None
    after: str | None = None

    def export_fields(self, line_end: str, has_id: bool = True) -> dict[str, Any]:
        fields = {
            "kind": "payment_release",
            "trade_id": self.trade_id,
            "payload": self.text.replace("\n", line_end),
            "request_id": self.request_id if has_id else None,
            "stream": self.stream,
            "expected_version": self.expected_version,
            "may_create": True if self.stream else None,
            "after": self.after,
        }
        return {name: value for name, value in fields.items() if value is not None}


@dataclass
class Ledger:
    #: The row and the kind, `recorded` or `rejected`, of each request id's entry.
    entries: dict[str, tuple[Row, str]] = field(default_factory=dict)
    versions: dict[str | None, int] = field(default_factory=dict)

    def append_entry(self, row: Row) -> str:
        version = self.versions.get(row.stream, 0)
        kind = "recorded" if row.expected_version in (None, version) else "rejected"
        self.versions[row.stream] = version + (kind == "recorded")
        self.entries[row.request_id] = row, kind
        return kind

    def has_record(self, request_id: str) -> bool:
        return request_id in self.entries and self.entries[request_id][1] == "recorded"


class FileModel:
    """docs/bulk.md, and "Pipelining" in docs/streams.md."""

    def __init__(self, ledger: Ledger) -> None:
        self.ledger, self.failed_trades = ledger, set[str]()
        #: For each conflicting row, whether it is an update.
        self.conflicts: dict[str, bool] = {}
        #: The rows that are not recorded, and the updates that are recorded behind a failure.
        self.failed_ids = set[str]()
        #: For each stream, its last row, and whether that and its base have succeeded.
        self.last_updates: dict[str, tuple[Row, bool, bool]] = {}

    def submit_row(self, row: Row) -> str:
        """Returns `recorded`, `rejected`, `conflict` or `refused`."""
        has_base = self.check_base(row)
        if entry := self.ledger.entries.get(row.request_id):
            is_same = replace(entry[0], after=None) == replace(row, after=None)
            result = entry[1] if is_same else "conflict"
            if not is_same:
                self.conflicts[row.request_id] = bool(row.stream)
        elif has_base and row.trade_id not in self.failed_trades and self.check_after(row):
            result = self.ledger.append_entry(row)
        else:
            result = "refused"
        is_success = result == "recorded" and has_base and not self.names_failed_row(row)
        if not is_success:
            self.failed_ids.add(row.request_id)
        if not is_success and (row.stream or not self.ledger.has_record(row.request_id)):
            self.failed_trades.add(row.trade_id)
        if row.stream:
            self.last_updates[row.stream] = row, is_success, has_base
        return result

    def names_failed_row(self, row: Row) -> bool:
        return bool(row.stream) and row.after in self.failed_ids

    def check_after(self, row: Row) -> bool:
        if self.names_failed_row(row) or (row.after and self.conflicts.get(row.after)):
            return False
        return row.after is None or self.ledger.has_record(row.after)

    def check_base(self, row: Row) -> bool:
        if row.stream not in self.last_updates or row.expected_version == 0:
            return True
        last_row, is_recorded, has_base = self.last_updates[row.stream]
        version, last_version = row.expected_version, last_row.expected_version
        is_competitor = version is not None and last_version is not None and version <= last_version
        return has_base if is_competitor else is_recorded


def generate_id(random: Random) -> str:
    return str(UUID(bytes=random.randbytes(16), version=4))


def generate_scenario(random: Random, name: str) -> tuple[list[Row], list[Row]]:
    """Returns the rows that precede the file, which may have its ids, and those of the file."""
    row_count, fault_rate = random.choice([(12, 0.2), (24, 0.5), (40, 0.05), (400, 0.01)])
    versions = {f"{name}-stream-{index}": 0 for index in range(random.randint(1, row_count // 4))}
    trades = [f"{name}-{index}" for index in range(random.randint(2, row_count // 2))]
    rejected = Row(generate_id(random), name, "rejected", name, 9)
    earlier_rows, rows = [rejected, Row(generate_id(random), name, "recorded")], list[Row]()
    for index in range(row_count):
        row = Row(generate_id(random), random.choice(trades), f"row\n{index}")
        if random.random() < 0.5:
            stream = random.choice(list(versions))
            offset = random.choice([-1, 1]) if random.random() < fault_rate else 0
            version = max(versions[stream] + offset, 0) if random.random() < 0.8 else None
            row = replace(row, stream=stream, expected_version=version)
            versions[stream] += offset == 0
        if random.random() < 0.3:
            candidates = rows[-5:] if rows and random.random() > fault_rate else earlier_rows[:2]
            row = replace(row, after=random.choice(candidates).request_id)
        if random.random() < fault_rate:
            copy = replace(row, after=None)
            # An encrypted rejection keeps only its length, so other content has another length.
            other = replace(copy, text="other content")
            plain = replace(other, stream=None, expected_version=None)
            earlier_rows.append(
                random.choice([copy, other, plain, replace(other, stream=name, expected_version=9)])
            )
        rows.append(row)
    return earlier_rows, rows


def classify_result(result: dict[str, Any]) -> str:
    kinds = {
        "position": "recorded",
        "rejection_position": "rejected",
        "conflict_position": "conflict",
    }
    matches = [kind for name, kind in kinds.items() if result.get(name) is not None]
    assert len(matches) <= 1 and ("rejection" in result) == (matches != ["recorded"]), result
    return matches[0] if matches else "refused"


@pytest.fixture(scope="module")
def encryption_key(devnet: Devnet) -> str:
    register_key(devnet, 1)
    return register_key(devnet, 0)


@pytest.mark.parametrize("seed", range(SEED_COUNT))
def test_each_row_has_the_one_result_that_the_file_and_the_ledger_determine(
    devnet: Devnet, encryption_key: str, seed: int
) -> None:
    random, name, ledger = Random(seed), f"seed{seed}", Ledger()
    earlier_rows, rows = generate_scenario(random, name)
    encryption = [encryption_key, "--recipients=member-1"] * (seed % 3 == 0)
    named_ids = {it.after for it in rows} | {it.request_id for it in earlier_rows}
    has_ids = [seed % 2 == 0 or it.request_id in named_ids for it in rows]
    import_options = [f"--import-id={name}"] * (not all(has_ids))

    def start_run(run_rows: list[Row], run_has_ids: list[bool], *options: str) -> Any:
        line_end = random.choice(["\n", "\r\n", "\r"])
        path = write_rows(
            devnet,
            [
                it.export_fields(line_end, has_id)
                for it, has_id in zip(run_rows, run_has_ids, strict=True)
            ],
        )
        results_path = path.with_suffix(".results")
        arguments = [f"--file={path}", f"--results-output={results_path}", *options, *encryption]
        process = subprocess.Popen(
            [EXECUTABLE, "submit", f"--timeout-s={TIMEOUT_S // 2}", *arguments],
            cwd=devnet.working_directory,
            env=devnet.environment,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        return process, results_path

    def finish_run(run: Any, expected: list[str]) -> list[Any]:
        process, results_path = run
        error = process.communicate(timeout=TIMEOUT_S)[1]
        assert results_path.exists(), error
        results = sorted(
            map(json.loads, results_path.read_text().splitlines()), key=lambda it: it["line"]
        )
        assert [(it["line"], classify_result(it)) for it in results] == list(enumerate(expected, 1))
        status = 1 if "conflict" in expected else 0 if set(expected) == {"recorded"} else 5
        assert process.returncode == status, error
        return results

    for row in earlier_rows:
        finish_run(start_run([row], [True]), [ledger.append_entry(row)])
    model = FileModel(ledger)
    expected = [model.submit_row(row) for row in rows]

    for _ in range(kill_count := random.choice([0, 1, 2])):
        with start_run(rows, has_ids, *import_options)[0] as process:
            time.sleep(random.uniform(0.02, 0.3))
            process.kill()
    runs = [start_run(rows, has_ids, *import_options) for _ in range(random.choice([1, 1, 2]))]
    outputs = [finish_run(run, expected) for run in runs]
    outputs.append(finish_run(start_run(rows, has_ids, *import_options), expected))

    exported = map(json.loads, devnet.run_command("kiravale", "export").splitlines())
    entries = {it["request_id"]: it for it in exported if it["trade_id"].split("-")[0] == name}
    assert len(entries) == len(ledger.entries)
    earlier_ids, last_positions = {it.request_id for it in earlier_rows}, dict[str, int]()
    for row, kind, *results in zip(rows, expected, *outputs, strict=True):
        entry = entries.get(results[0]["request_id"], {})
        assert (entry.get("kind") == "payment_release") == ledger.has_record(row.request_id)
        for result in results:
            names = ["position", "rejection_position", "conflict_position"]
            positions = [result[it] for it in names if result.get(it) is not None]
            assert positions == ([entry["position"]] if entry else []), (row, result)
        is_new = kind == "recorded" and row.request_id not in earlier_ids
        new_count = sum(result["is_new"] for result in results)
        assert new_count <= is_new if kill_count else new_count == is_new, row
        if is_new:
            assert entry["position"] > last_positions.get(row.trade_id, -1), row
            assert not row.after or entries[row.after]["position"] < entry["position"], row
            last_positions[row.trade_id] = entry["position"]
