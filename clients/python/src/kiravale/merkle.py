"""Verification of RFC 6962 inclusion proofs, and of range proofs."""

from collections.abc import Iterator, Sequence
from hashlib import sha256

from kiravale.errors import FormatError


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


def split_digests(data: bytes) -> tuple[bytes, ...]:
    if len(data) % 32:
        raise FormatError(f"a proof has {len(data)} bytes, expected a multiple of 32")
    return tuple([data[offset : offset + 32] for offset in range(0, len(data), 32)])


def compute_inclusion_root(
    leaf: bytes, position: int, entry_count: int, path: Sequence[bytes]
) -> bytes | None:
    """Returns `None` if `path` does not have the shape for `position` and `entry_count`."""
    if position >= entry_count:
        return None
    index, last_index, root = position, entry_count - 1, leaf
    for sibling in path:
        while index == last_index > 0 and index % 2 == 0:
            index = last_index = index // 2
        if last_index == 0:
            return None
        root = hash_node(sibling, root) if index % 2 else hash_node(root, sibling)
        index, last_index = index // 2, last_index // 2
    return root if last_index == 0 else None


def compute_range_root(
    leaves: Sequence[bytes], start: int, entry_count: int, proof: Sequence[bytes]
) -> bytes | None:
    """Returns `None` if there is no leaf, or `proof` does not have the shape for the range."""
    end = start + len(leaves)
    if not start < end <= entry_count:
        return None
    left_sizes, right_sizes = list(_split_range(0, start)), list(_split_range(end, entry_count))
    if len(proof) != len(left_sizes) + len(right_sizes):
        return None
    sizes = left_sizes + [1] * len(leaves) + right_sizes
    hashes = [*proof[: len(left_sizes)], *leaves, *proof[len(left_sizes) :]]
    stack: list[tuple[int, bytes]] = []
    for size, digest in zip(sizes, hashes, strict=True):
        while stack and stack[-1][0] == size:
            size, digest = 2 * size, hash_node(stack.pop()[1], digest)
        stack.append((size, digest))
    root = stack.pop()[1]
    while stack:
        root = hash_node(stack.pop()[1], root)
    return root


def _split_range(start: int, end: int) -> Iterator[int]:
    """Yields the sizes of the complete subtrees that cover the range."""
    while start < end:
        size = 1 << (end - start).bit_length() - 1
        size = min(size, start & -start) if start else size
        yield size
        start += size
