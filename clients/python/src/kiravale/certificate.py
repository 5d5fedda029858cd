"""Commit certificates."""

from dataclasses import dataclass
from typing import Annotated

from kiravale.committee import CertifiedHead
from kiravale.encoding import OPTIONAL_JSON, U8, Digest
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
    #: In version 2, the member whose key signed the entry, the governance entries that prove it,
    #: and the validator-set changes before their heads.
    member: Annotated[str | None, OPTIONAL_JSON] = None
    member_proof: Annotated[tuple["CommitCertificate", ...], OPTIONAL_JSON] = ()
    set_changes: Annotated[tuple["CommitCertificate", ...], OPTIONAL_JSON] = ()

    def remove_attribution(self) -> "CommitCertificate":
        """Returns the certificate in version 1."""
        return CommitCertificate(1, self.entry, self.merkle_path, self.head)

    def verify_inclusion(self) -> None:
        entry, header = self.entry, self.head.header
        leaf = entry.compute_leaf_hash()
        root = compute_inclusion_root(leaf, entry.position, header.entry_count, self.merkle_path)
        if root != header.tree_root:
            raise VerificationError(f"merkle_path does not prove position {entry.position}")
