"""Judges read receipts (T1), as docs/formats.md specifies."""

from collections.abc import Iterator

from . import codec, formats
from .formats import FormatError, Header, Json, parse_header
from .validator_sets import SetHistory

RECEIPT_TAG = "kiravale/read-receipt/v1"


class ReceiptJudge:
    """It verifies the votes of each distinct head once."""

    def __init__(self, set_history: SetHistory) -> None:
        self._set_history = set_history
        self._head_validity: dict[bytes, bool] = {}

    def find_fault(
        self, receipt: Json, omitted: Json | None = None, member: str | None = None
    ) -> str | None:
        """Returns why `receipt` is false. Raises FormatError if its signature is invalid."""
        body, genesis = receipt["body"], self._set_history.genesis
        encoded = codec.RECEIPT.encode_value(body)
        formats.verify_statement(
            genesis.ledger_id, RECEIPT_TAG, encoded, receipt["signer"], receipt["signature"]
        )
        empty = formats.build_genesis_header(genesis)._replace(tree_root=bytes(32))
        header = parse_header(body["head"]["header"]) if body["head"] else empty
        kind, content = codec.split_variant(body["content"])
        if kind == "range" and not _is_range_proven(content, header):
            return f"positions {content['start']} to {content['end']} are not proven"
        entries = content["entries"] if kind == "search" else [content] if kind == "entry" else []
        for entry in entries:
            if not _is_entry_proven(bytes.fromhex(entry["leaf"]), entry, header):
                return f"position {entry['position']} is not proven"
        if body["head"] and not self.is_certified(body["head"]):
            return f"the head at height {header.height} is not certified"
        if kind == "search" and omitted and self._is_omission(content, omitted, member):
            return f"position {omitted['position']} is omitted"
        return None

    def is_certified(self, head: Json) -> bool:
        key = codec.HEAD.encode_value(head)
        if key not in self._head_validity:
            try:
                self._set_history.verify_head(head)
                self._head_validity[key] = True
            except FormatError:
                self._head_validity[key] = False
        return self._head_validity[key]

    def _is_omission(self, search: Json, omitted: Json, member: str | None) -> bool:
        """`member` is that of the signer of `omitted`."""
        envelope, position = omitted["envelope"], omitted["position"]
        key = {name: envelope[name] for name in ("client", "request_id")}
        signed = codec.SIGNED_ENVELOPE.encode_value(omitted)
        leaf = formats.hash_leaf(omitted["height"], omitted["timestamp"], signed)
        if search["query"] == "governance":
            is_match = envelope["kind"] in ("governance", "set_change")
        else:
            member_key = {"member": member, "request_id": envelope["request_id"]}
            queries = (
                {"request": key},
                {"trade": envelope["trade_id"]},
                {"member_request": member_key},
            )
            is_match = envelope["kind"] in codec.CLIENT_KINDS and search["query"] in queries
        return (
            is_match
            and search["start"] <= position < search["end"]
            and position not in search["positions"]
            and _is_entry_proven(leaf, omitted, parse_header(omitted["head"]["header"]))
            and self.is_certified(omitted["head"])
        )


def _is_entry_proven(leaf: bytes, entry: Json, header: Header) -> bool:
    path = bytes.fromhex("".join(entry["merkle_path"]))
    return formats.is_inclusion_proof_valid(leaf, entry["position"], path, header)


def _is_range_proven(served: Json, header: Header) -> bool:
    start, end, proof = served["start"], served["end"], served["proof"]
    if not start <= end <= header.entry_count:
        return False
    before, inside = list(_split_range(0, start)), list(_split_range(start, end))
    sizes = [*before, *inside, *_split_range(end, header.entry_count)]
    digests = [*proof[: len(before)], *served["subtree_hashes"], *proof[len(before) :]]
    if len(served["subtree_hashes"]) != len(inside) or len(digests) != len(sizes):
        return False
    tree = formats.MerkleTree()
    for size, digest in zip(sizes, digests, strict=True):
        tree.append_subtree(bytes.fromhex(digest), size)
    return tree.compute_root() == header.tree_root


def _split_range(start: int, end: int) -> Iterator[int]:
    """Yields the sizes of the largest aligned subtrees that cover the range."""
    while start < end:
        size = 1 << (end - start).bit_length() - 1
        size = min(size, start & -start or size)
        yield size
        start += size
