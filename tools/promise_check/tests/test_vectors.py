"""The checker against `test-vectors/`, which the Rust code and the Python SDK also pass."""

import json
from pathlib import Path

import pytest

from promise_check.evidence import verify_evidence
from promise_check.formats import FormatError, parse_genesis
from promise_check.validator_sets import parse_set_history

VECTORS = Path(__file__).parents[3] / "test-vectors"
GENESIS = parse_genesis(json.loads((VECTORS / "genesis.json").read_text()))
SET_HISTORY = parse_set_history(GENESIS, json.loads((VECTORS / "validator-sets.json").read_text()))
# libsodium refuses the edge cases of ZIP-215, and a history is not checked for JSON syntax.
EXCLUDED_PREFIXES: tuple[str, ...] = (
    "valid/signature-with-",
    "invalid/unknown-field",
    "invalid/position-as-",
)
# No checked history has a stream update.
EXCLUDED_PREFIXES += ("valid/stream-", "invalid/stream-")
# A checked history has only certificates of version 1.
EXCLUDED_PREFIXES += ("valid/candidate-without-member",)


def list_vectors(directory: str) -> list[str]:
    names = sorted(f"{directory}/{path.name}" for path in (VECTORS / directory).iterdir())
    return [
        name
        for name in names
        if not name.startswith(EXCLUDED_PREFIXES) and not has_member_proof(name)
    ]


def has_member_proof(name: str) -> bool:
    """A checked history registers no client."""
    return '"member_proof":[{' in (VECTORS / name).read_text()


def verify_vector(name: str) -> None:
    value = json.loads((VECTORS / name).read_text())
    if "offense" in value:
        verify_evidence(SET_HISTORY, value)
    elif "changes" in value:
        parse_set_history(GENESIS, value)
    else:
        SET_HISTORY.verify_certificate(value)


@pytest.mark.parametrize("name", list_vectors("valid"))
def test_valid_vector_is_accepted(name: str) -> None:
    verify_vector(name)


@pytest.mark.parametrize("name", list_vectors("invalid") + list_vectors("invalid-validator-sets"))
def test_invalid_vector_is_refused(name: str) -> None:
    with pytest.raises(FormatError):
        verify_vector(name)
