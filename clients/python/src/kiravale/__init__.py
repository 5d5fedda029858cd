"""Client and offline verifier for the Kiravale ledger. docs/python.md is its manual."""

from kiravale.certificate import CommitCertificate
from kiravale.client import AsyncClient
from kiravale.committee import CertifiedHead
from kiravale.config import ClientConfig, Replica
from kiravale.consortium import Consortium
from kiravale.encoding import format_json, parse_json, read_json_file
from kiravale.encryption_key import EncryptionKey
from kiravale.errors import (
    ClosedError,
    ConflictError,
    DecryptionError,
    EncryptionError,
    ExpiredError,
    FormatError,
    KiravaleError,
    PredecessorFailedError,
    SignerError,
    StreamRejectedError,
    UnauthorizedError,
    UnavailableError,
    UnknownValidatorSetError,
    VerificationError,
)
from kiravale.evidence import Evidence
from kiravale.request import Entry, EntryKind, Record
from kiravale.results import EntryRange, SubscriptionUpdate, Timeline, ValidatorStatus
from kiravale.signer import Signer
from kiravale.stream import StreamUpdate
from kiravale.stream_proof import PendingReassignment, StreamProof, StreamStatus
from kiravale.subscription import AsyncSubscription, Subscription
from kiravale.sync_client import Client

__all__ = [
    "AsyncClient",
    "AsyncSubscription",
    "CertifiedHead",
    "Client",
    "ClientConfig",
    "ClosedError",
    "CommitCertificate",
    "ConflictError",
    "Consortium",
    "DecryptionError",
    "EncryptionError",
    "EncryptionKey",
    "Entry",
    "EntryKind",
    "EntryRange",
    "Evidence",
    "ExpiredError",
    "FormatError",
    "KiravaleError",
    "PendingReassignment",
    "PredecessorFailedError",
    "Record",
    "Replica",
    "Signer",
    "SignerError",
    "StreamProof",
    "StreamRejectedError",
    "StreamStatus",
    "StreamUpdate",
    "Subscription",
    "SubscriptionUpdate",
    "Timeline",
    "UnauthorizedError",
    "UnavailableError",
    "UnknownValidatorSetError",
    "ValidatorStatus",
    "VerificationError",
    "format_json",
    "parse_json",
    "read_json_file",
]
