"""Commit certificates."""

from dataclasses import dataclass

from kiravale.committee import CertifiedHead
from kiravale.encoding import U8, Digest
from kiravale.errors import VerificationError
from kiravale.merkle import compute_inclusion_root
from kiravale.request import Entry


@dataclass(frozen=True, slots=True)
class CommitCertificate:
    """The proof that an entry is in the ledger. `Consortium.verify_certificate` checks it."""

    version: U8
    entry: Entry
    merkle_path: tuple[Digest, ...]
    head: CertifiedHead

    def verify_inclusion(self) -> None:
        entry, header = self.entry, self.head.header
        leaf = entry.compute_leaf_hash()
        root = compute_inclusion_root(leaf, entry.position, header.entry_count, self.merkle_path)
        if root != header.tree_root:
            raise VerificationError(f"merkle_path does not prove position {entry.position}")
