"""The checker's encodings against the test vectors that the Rust code wrote."""

import json
from pathlib import Path

import pytest

from promise_check import formats
from recording import compute_path, compute_root

FIXTURES = Path(__file__).parents[3] / "crates/types/tests/formats/fixtures"
GENESIS = formats.parse_genesis(json.loads((FIXTURES / "genesis.json").read_text()))
ENCODINGS = {
    name: bytes.fromhex(value)
    for name, value in map(str.split, (FIXTURES / "encodings.txt").read_text().splitlines())
}


def test_certificate_vector_verifies() -> None:
    certificate = json.loads((FIXTURES / "certificate.json").read_text())
    entry, header = certificate["entry"], formats.parse_header(certificate["head"]["header"])
    request = formats.parse_request(ENCODINGS["request"])
    leaf = formats.hash_leaf(entry["height"], entry["timestamp"], request.signed_envelope)
    path = bytes.fromhex("".join(certificate["merkle_path"]))
    assert GENESIS.ledger_id == ENCODINGS["ledger_id"] == request.ledger_id
    assert request.has_valid_signature() and request.has_matching_payload()
    assert leaf == ENCODINGS["leaf_hash"]
    assert formats.is_inclusion_proof_valid(leaf, entry["position"], path, header)
    formats.verify_votes(GENESIS.validators, header, certificate["head"]["votes"])


def test_every_truncated_envelope_is_a_format_error() -> None:
    envelope = formats.parse_request(ENCODINGS["request"]).signed_envelope
    for length in range(len(envelope)):
        with pytest.raises(formats.FormatError):
            formats.parse_request(envelope[:length])


def test_tree_and_proofs_agree_with_the_recursive_definition() -> None:
    tree, leaves = formats.MerkleTree(), []
    for number in range(20):
        leaves.append(bytes([number]) * 32)
        tree.append_leaf(leaves[-1])
        assert tree.compute_root() == compute_root(leaves)
        header = formats.build_genesis_header(GENESIS)
        header = header._replace(entry_count=len(leaves), tree_root=tree.compute_root())
        for position, leaf in enumerate(leaves):
            path = compute_path(leaves, position)
            assert formats.is_inclusion_proof_valid(leaf, position, path, header)
            assert not formats.is_inclusion_proof_valid(leaf, position + 1, path, header)
            assert not formats.is_inclusion_proof_valid(leaf, position, path + leaf, header)
