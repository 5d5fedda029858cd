"""Both verifiers treat every other JSON form of every field, and every character, alike."""

import copy
import json
import subprocess
from collections.abc import Iterator
from dataclasses import replace
from pathlib import Path
from typing import Any

import pytest

from devnet import EXECUTABLE, REPOSITORY
from generate_vectors import build_request, certify_request
from kiravale import Consortium, format_json
from kiravale.__main__ import main

VECTORS = REPOSITORY / "test-vectors"
EVIDENCE_FIXTURES = REPOSITORY / "crates/types/tests/formats/fixtures"
#: The characters of one payload preview, at four bytes each.
PREVIEW_CHARACTER_COUNT = 512


def list_alternative_forms(value: Any) -> list[Any]:
    if isinstance(value, dict):
        return [list(value.values()), value | {"unknown": None}] + [
            {name: item for name, item in value.items() if name != omitted} for omitted in value
        ]
    if isinstance(value, str):
        changed_digit = f"{int(value[:1] != '1')}{value[1:]}"
        forms = [value.upper(), value.replace("-", ""), value.rstrip("="), f"urn:uuid:{value}"]
        return [it for it in [*forms, {value: None}, changed_digit, None] if it != value]
    if isinstance(value, int):
        return [f"{value:020}", f"{value:021}", float(value)]
    return [None, []]


def generate_edits(value: Any, path: str, visited_paths: set[str]) -> Iterator[tuple[str, Any]]:
    """Yields descriptions and edited copies, once for each field name and its parent's name."""
    if path not in visited_paths:
        visited_paths.add(path)
        yield from ((f"{path} = {it!r:.80}", it) for it in list_alternative_forms(value))
    keys = (
        range(len(value)) if isinstance(value, list) else value if isinstance(value, dict) else ()
    )
    for key in keys:
        name = f"{path}[]" if isinstance(key, int) else f"{path.rpartition('.')[2]}.{key}"
        for description, item in generate_edits(value[key], name, visited_paths):
            edited = copy.copy(value)
            edited[key] = item
            yield description, edited


def run_verifiers(
    capfd: pytest.CaptureFixture[str], directory: Path, files: dict[str, Any]
) -> list[tuple[int, str]]:
    """Returns the exit status and the output of the Rust and of the Python verifier."""
    for name, document in files.items():
        (directory / f"{name}.json").write_text(json.dumps(document))
    command = ["verify", str(directory / "document.json"), f"--genesis={directory}/genesis.json"]
    rust_result = (subprocess.call([EXECUTABLE, *command]), capfd.readouterr().out)
    return [rust_result, (main(command), capfd.readouterr().out)]


def test_edited_files_have_the_same_result(
    capfd: pytest.CaptureFixture[str], tmp_path: Path
) -> None:
    consortium = Consortium.read_files(VECTORS / "genesis.json")
    history = consortium.get_history()
    certificate = consortium.attribute_certificate(certify_request())
    values = {
        "genesis": consortium.genesis,
        "validator-sets": replace(history, changes=history.changes[:1]),
        "document": replace(certificate, set_changes=history.changes),
    }
    valid_files = {name: json.loads(format_json(value)) for name, value in values.items()}
    changes = valid_files["document"]["set_changes"]
    cases = [
        (description, valid_files | {"document": valid_files["document"] | {"set_changes": edited}})
        for description, edited in generate_edits(changes, "set_changes", set())
    ]
    for name, document in valid_files.items():
        edits = generate_edits(document, name, set())
        cases += [(description, valid_files | {name: edited}) for description, edited in edits]
    evidence_files = {
        "genesis": json.loads((EVIDENCE_FIXTURES / "genesis.json").read_text()),
        "validator-sets": {"version": 1, "changes": []},
    }
    visited_paths: set[str] = set()
    for evidence in json.loads((EVIDENCE_FIXTURES / "evidence.json").read_text()):
        edits = generate_edits(evidence, "evidence", visited_paths)
        cases += [(description, evidence_files | {"document": it}) for description, it in edits]

    results = [(name, *run_verifiers(capfd, tmp_path, files)) for name, files in cases]
    assert [(name, rust[0], python[0]) for name, rust, python in results if rust != python] == []
    assert {rust[0] for _, rust, _ in results} >= {0, 1}


def test_every_character_is_printed_alike(
    capfd: pytest.CaptureFixture[str], tmp_path: Path
) -> None:
    # The planes 2 to 13, 15 and 16 are uniform, so samples cover them.
    code_points = [*range(0xD800), *range(0xE000, 0x20000), *range(0xE0000, 0xE0200)]
    text = "".join(map(chr, [*code_points, *range(0x20000, 0x110000, 0x101)]))
    starts = range(0, len(text), PREVIEW_CHARACTER_COUNT)
    payloads = [text[start : start + PREVIEW_CHARACTER_COUNT] for start in starts]
    genesis = json.loads((VECTORS / "genesis.json").read_text())
    for payload in [*payloads, *"\u0301\u09be\u1ab0\u1dc0\u20d0\ufe0f\ufe20\uff9e\U000e0100"]:
        document = json.loads(format_json(certify_request(build_request(payload.encode()))))
        rust, python = run_verifiers(capfd, tmp_path, {"genesis": genesis, "document": document})
        assert rust == python
        assert rust[0] == 0
        assert not set(rust[1]) & set("\x1b\x9b\u200b\u202e\u2066\U000e0041")
