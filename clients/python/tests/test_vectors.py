"""Both verifiers give the published result for every test vector, with the same output."""

import json
import subprocess
import sys
from pathlib import Path

import pytest

from devnet import EXECUTABLE, REPOSITORY
from kiravale import Consortium, Evidence, format_json, parse_json
from kiravale.__main__ import main
from kiravale.encoding import decode_binary, encode_binary

VECTORS = REPOSITORY / "test-vectors"
CERTIFICATE = VECTORS / "valid/commit-votes.json"
EXIT_STATUSES = {"valid": 0, "invalid": 1, "invalid-validator-sets": 1, "undecided": 3}
REJECTION, REJECTED_STATUS = VECTORS / "valid/stream-rejection.json", 5


def compare_verifiers(
    capfd: pytest.CaptureFixture[str], expected_status: int, *arguments: object
) -> None:
    command = ["verify", *map(str, arguments), "--genesis", str(VECTORS / "genesis.json")]
    rust_status = subprocess.call([EXECUTABLE, *command])
    rust_output = capfd.readouterr()
    python_status = main(command)
    python_output = capfd.readouterr()
    assert (rust_status, python_status) == (expected_status,) * 2, (rust_output, python_output)
    assert python_output.out == rust_output.out
    assert bool(python_output.out) == (expected_status in (0, REJECTED_STATUS))
    assert python_output.err.startswith("error: ") == (expected_status != 0)


@pytest.mark.parametrize("name", sorted(str(it.relative_to(VECTORS)) for it in VECTORS.glob("*/*")))
def test_vector(capfd: pytest.CaptureFixture[str], name: str) -> None:
    path = VECTORS / name
    is_history = path.parent.name == "invalid-validator-sets"
    arguments = [CERTIFICATE, "--validator-sets", path] if is_history else [path]
    expected_status = REJECTED_STATUS if path == REJECTION else EXIT_STATUSES[path.parent.name]
    for options in [[], ["--json"]]:
        compare_verifiers(capfd, expected_status, *arguments, *options)


@pytest.mark.parametrize(
    ("old", "new", "expected_status"),
    [
        ('{"version"', '\ufeff{\r\n"version"', 0),
        ('{"version"', '\ufeff\ufeff\ufeff{"version"', 0),
        ('"after":null,', "", 0),
        (str(2**64 - 1), str(2**64 + 1), 0),
        ('"version":1', '"version":1,"version":1', 1),
        ('"version":1', '"version":true', 1),
        ('"position":4', '"position":-4', 1),
        ('"position":4', '"position":"4"', 0),
        ('"position":4', '"position":"+4"', 1),
        (str(2**64 - 1), "18446744073709552000", 0),
        (str(2**64 - 1), "1.8446744073709552e+19", 0),
        ('"position":4', f'"position":{2**64 + 4}', 1),
        ('"kind":"commit"', '"kind":"Commit"', 1),
        ('"aXNzdWVk"', '"aXNz dWVk"', 1),
        ('"LC-1"', '"\\ud800"', 1),
        ('"LC-1"', "[" * 100_000, 1),
    ],
    ids=lambda value: f"{value!a:.30}",
)
def test_edited_text(
    capfd: pytest.CaptureFixture[str], tmp_path: Path, old: str, new: str, expected_status: int
) -> None:
    assert old in CERTIFICATE.read_text()
    (tmp_path / "edited.json").write_text(CERTIFICATE.read_text().replace(old, new, 1))
    compare_verifiers(capfd, expected_status, tmp_path / "edited.json")


def test_a_validator_set_file_that_is_not_written_yet(
    capfd: pytest.CaptureFixture[str], tmp_path: Path
) -> None:
    compare_verifiers(capfd, 0, CERTIFICATE, "--validator-sets", tmp_path / "missing.json")


def test_output_files_and_usage_errors(capfd: pytest.CaptureFixture[str], tmp_path: Path) -> None:
    compare_verifiers(capfd, 1, tmp_path / "missing.json")
    compare_verifiers(capfd, 1, CERTIFICATE, "--payload-output", tmp_path)
    outputs = []
    for name, command in {
        "rust": [str(EXECUTABLE)],
        "python": [sys.executable, "-m", "kiravale"],
    }.items():
        command += ["verify", str(CERTIFICATE), "--genesis", str(VECTORS / "genesis.json")]
        for options in [["--unknown"], ["--json", "--json"], ["--validator-sets", ""]]:
            assert subprocess.call([*command, *options]) == 2
        paths = [tmp_path / f"{name}.payload", tmp_path / f"{name}.json"]
        options = [f"--payload-output={tmp_path}", f"--certificate-output={paths[1]}"]
        assert subprocess.call([*command, *options]) == 1
        subprocess.check_call(
            [*command, "--payload-output", paths[0], "--certificate-output", paths[1]]
        )
        outputs.append([path.read_bytes() for path in paths])
    assert outputs[0] == outputs[1]


@pytest.mark.parametrize("option", ["--payload-output", "--certificate-output"])
def test_a_failed_write_leaves_no_output_file(tmp_path: Path, option: str) -> None:
    command = ["sh", "-c", 'ulimit -f 0 && exec "$@"', "sh", sys.executable, "-Bm", "kiravale"]
    command += ["verify", str(CERTIFICATE), "--genesis", str(VECTORS / "genesis.json")]
    result = subprocess.run([*command, option, str(tmp_path / "output")], capture_output=True)
    assert result.returncode == 1
    assert b"File too large" in result.stderr
    assert list(tmp_path.iterdir()) == []


@pytest.mark.parametrize("option", ["--payload-output", "--certificate-output", "--validator-sets"])
def test_a_url_is_no_local_path(tmp_path: Path, option: str) -> None:
    (tmp_path / "s3:/bucket").mkdir(parents=True)
    command = [sys.executable, "-m", "kiravale", "verify", str(CERTIFICATE)]
    command += ["--genesis", str(VECTORS / "genesis.json"), option, "s3://bucket/file"]
    result = subprocess.run(command, capture_output=True, cwd=tmp_path)
    assert result.returncode == 2
    assert b"expected a local path, found a URL" in result.stderr
    assert list((tmp_path / "s3:/bucket").iterdir()) == []


def test_the_evidence_that_rust_produces_verifies() -> None:
    fixtures = REPOSITORY / "crates/types/tests/formats/fixtures"
    consortium = Consortium.read_files(fixtures / "genesis.json")
    documents = json.loads((fixtures / "evidence.json").read_text())
    assert len(documents) >= 4
    for document in documents:
        evidence = parse_json(Evidence, json.dumps(document))
        evidence.verify(consortium)
        assert json.loads(format_json(decode_binary(Evidence, encode_binary(evidence)))) == document
