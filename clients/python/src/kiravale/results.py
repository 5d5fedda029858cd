"""The results of reads."""

from dataclasses import dataclass
from types import SimpleNamespace

from kiravale.certificate import CommitCertificate
from kiravale.committee import CertifiedHead
from kiravale.request import Entry


@dataclass(frozen=True)
class EntryRange:
    """Consecutive entries, and a head that covers them. It is `None` at height 0."""

    entries: tuple[Entry, ...]
    head: CertifiedHead | None


@dataclass(frozen=True)
class Timeline:
    #: The entries in ledger order, each with its proof.
    entries: tuple[CommitCertificate, ...]
    #: The position before which no entry is missing. A later read can start here.
    end: int


@dataclass(frozen=True)
class SubscriptionUpdate:
    #: The verified entries that match, in order. There may be none.
    entries: tuple[Entry, ...]
    #: Where to resume once they are processed.
    next_position: int


class ValidatorStatus(SimpleNamespace):
    """A validator's report of itself. It has each field of `kiravale status --json`."""

    validator: int
    version: str
    #: "starting", "rejoining", "voting" or "replica".
    phase: str
    epoch: int
    height: int
    entry_count: int
    peers: list[SimpleNamespace]
