"""Client and offline verifier for the Kiravale ledger. docs/python.md is its manual."""

from kiravale._responses import EntryRange
from kiravale._subscription import SubscriptionUpdate
from kiravale._timeline import Timeline
from kiravale.certificate import CommitCertificate
from kiravale.client import AsyncClient, ClientConfig, Replica
from kiravale.committee import CertifiedHead
from kiravale.consortium import Consortium
from kiravale.encoding import format_json, parse_json, read_json_file
from kiravale.errors import (
    ClosedError,
    ConflictError,
    ExpiredError,
    FormatError,
    KiravaleError,
    PredecessorFailedError,
    SignerError,
    UnauthorizedError,
    UnavailableError,
    UnknownValidatorSetError,
    VerificationError,
)
from kiravale.evidence import Evidence
from kiravale.request import Entry, EntryKind, Record
from kiravale.signer import Signer
from kiravale.sync_client import Client

__all__ = [
    "AsyncClient",
    "CertifiedHead",
    "Client",
    "ClientConfig",
    "ClosedError",
    "CommitCertificate",
    "ConflictError",
    "Consortium",
    "Entry",
    "EntryKind",
    "EntryRange",
    "Evidence",
    "ExpiredError",
    "FormatError",
    "KiravaleError",
    "PredecessorFailedError",
    "Record",
    "Replica",
    "Signer",
    "SignerError",
    "SubscriptionUpdate",
    "Timeline",
    "UnauthorizedError",
    "UnavailableError",
    "UnknownValidatorSetError",
    "VerificationError",
    "format_json",
    "parse_json",
    "read_json_file",
]
