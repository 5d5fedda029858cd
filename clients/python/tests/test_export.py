"""Python's own parsers and the SDK check the output of `kiravale export`."""

import base64
import csv
import json
import random
import re
import subprocess
from pathlib import Path

import pytest

from devnet import TIMEOUT_S, Devnet
from kiravale import Entry, EntryKind, Record

FORMULAS = ['=HYPERLINK("http://example.com")', "+1", "-1", " @A1", "\t=1", "a;=1\r\n=2", "'a"]


@pytest.fixture(scope="module")
def entries(devnet: Devnet) -> list[Entry]:
    """Runs of small and of large entries, so that reads of every length end early."""
    generator = random.Random(0)
    payloads = [b"", b"\0", "é\n".encode(), *[b"small"] * 6000]
    payloads += [generator.randbytes(256 << 10) for _ in range(20)]
    payloads += [b"x" * generator.choice([10] * 30 + [200_000]) for _ in range(1000)]
    records = [
        Record(EntryKind.PAYMENT_RELEASE, "".join(text.split()), text.encode()) for text in FORMULAS
    ]
    records += [Record(EntryKind.LETTER_OF_CREDIT, "LC-1", payload) for payload in payloads]
    with devnet.open_client() as client:
        positions = [it.entry.position for it in client.submit_many(records, TIMEOUT_S)]
        follower = client.follow(min(positions), TIMEOUT_S)
        return [next(follower) for _ in range(min(positions), max(positions) + 1)]


def export_entries(devnet: Devnet, entries: list[Entry], path: Path) -> Path:
    bounds = ["--start-position", entries[0].position, "--end-position", entries[-1].position + 1]
    devnet.run_command("export", *bounds, "--output", path)
    return path


def check_rows(rows: list[dict[str, str]], entries: list[Entry]) -> None:
    for row, entry in zip(rows, entries, strict=True):
        payload = row.get("payload", "").encode() + base64.b64decode(row.get("payload_base64", ""))
        envelope = entry.request.envelope
        assert (int(row["position"]), payload) == (entry.position, entry.request.payload)
        assert (row["kind"], row["trade_id"]) == (envelope.kind.name.lower(), envelope.trade_id)
        assert (row["request_id"], row["client"]) == (
            str(envelope.request_id),
            envelope.client.hex(),
        )


def test_json_lines_hold_every_entry_although_a_validator_stalls(
    devnet: Devnet, entries: list[Entry], tmp_path: Path
) -> None:
    with devnet.pause_validators(3):
        path = export_entries(devnet, entries, tmp_path / "entries.jsonl")
    check_rows(list(map(json.loads, path.read_bytes().splitlines())), entries)


def test_csv_holds_every_entry_and_no_formula(
    devnet: Devnet, entries: list[Entry], tmp_path: Path
) -> None:
    csv.field_size_limit(1 << 20)
    path = export_entries(devnet, entries, tmp_path / "entries.CSV")
    for separator in ",;\t":
        with path.open(newline="", encoding="utf-8") as file:
            cells = (cell for row in csv.reader(file, delimiter=separator) for cell in row)
            assert not [cell for cell in cells if cell.lstrip().startswith(tuple("=+-@"))]
    with path.open(newline="", encoding="utf-8") as file:
        rows = [
            {name: re.sub("(^|[;\t\r\n])'", r"\1", cell) for name, cell in row.items()}
            for row in csv.DictReader(file)
        ]
    check_rows(rows, entries)


def test_an_archive_verifies_offline_until_it_is_edited(
    devnet: Devnet, entries: list[Entry], tmp_path: Path
) -> None:
    path = export_entries(devnet, entries, tmp_path / "entries.archive")
    assert f"All {len(entries)} entries" in devnet.run_command("audit", "verify", path)
    content = path.read_bytes()
    for edited in [content.replace(b"small", b"smalL", 1), content[:-1], content + b"\0"]:
        path.write_bytes(edited)
        with pytest.raises(subprocess.CalledProcessError, match="exit status 1"):
            devnet.run_command("audit", "verify", path)


def test_a_range_beyond_the_ledger_leaves_no_file(devnet: Devnet, tmp_path: Path) -> None:
    for option in ["--start-position", "--end-position"]:
        with pytest.raises(subprocess.CalledProcessError, match="exit status 1"):
            devnet.run_command("export", option, 10**12, "--output", tmp_path / "entries.jsonl")
    assert not list(tmp_path.iterdir())
