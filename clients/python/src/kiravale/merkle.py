"""Verification of RFC 6962 inclusion proofs, and of range proofs."""

from collections.abc import Iterator, Sequence
from hashlib import sha256


def hash_node(left: bytes, right: bytes) -> bytes:
    return sha256(b"\1" + left + right).digest()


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


def compute_subtree_hashes(leaves: Sequence[bytes], start: int) -> tuple[bytes, ...]:
    """Returns the roots of the complete subtrees that cover `leaves`, from position `start`."""
    hashes, offset = [], 0
    for size in _split_range(start, start + len(leaves)):
        level = leaves[offset : offset + size]
        while len(level) > 1:
            level = list(map(hash_node, level[::2], level[1::2]))
        hashes.append(level[0])
        offset += size
    return tuple(hashes)


def compute_range_root(
    subtree_hashes: Sequence[bytes], start: int, end: int, entry_count: int, proof: Sequence[bytes]
) -> bytes | None:
    """Returns `None` if `subtree_hashes` or `proof` does not have the shape for the range."""
    if not start <= end <= entry_count:
        return None
    left_sizes, middle_sizes, right_sizes = (
        list(_split_range(*bounds)) for bounds in [(0, start), (start, end), (end, entry_count)]
    )
    if len(proof) != len(left_sizes) + len(right_sizes) or len(subtree_hashes) != len(middle_sizes):
        return None
    hashes = [*proof[: len(left_sizes)], *subtree_hashes, *proof[len(left_sizes) :]]
    stack: list[tuple[int, bytes]] = []
    for size, digest in zip(left_sizes + middle_sizes + right_sizes, hashes, strict=True):
        while stack and stack[-1][0] == size:
            size, digest = 2 * size, hash_node(stack.pop()[1], digest)
        stack.append((size, digest))
    root = stack.pop()[1] if stack else sha256().digest()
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
