"""The settings of a client."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass

from kiravale._arguments import (
    check_callable,
    check_duration,
    check_integer,
    check_iterable,
    check_text,
    check_type,
)
from kiravale.encryption_key import EncryptionKey
from kiravale.errors import FormatError
from kiravale.evidence import Evidence


@dataclass(frozen=True)
class Replica:
    """A read replica. It is not trusted: its responses are verified like a validator's."""

    #: Its `host:port`.
    address: str
    #: The 32 bytes of the key that it runs with.
    public_key: bytes

    def __post_init__(self) -> None:
        check_text("address", self.address)
        if not isinstance(self.public_key, bytes) or len(self.public_key) != 32:
            raise FormatError(f"public_key is {self.public_key!r}, expected 32 bytes")


@dataclass(frozen=True)
class ClientConfig:
    #: The member whose validator is used while it works. The default is the key's, or a random one.
    home_member: str | None = None
    #: Whether each record names the previous one in `after`, so that no validator can reorder them.
    is_ordered: bool = False
    #: The time from signing a record to its `expires_at`.
    request_lifetime_s: float = 300
    #: A request that stays unanswered for 1.6 times this long is sent to a second validator.
    response_timeout_s: float = 1.2
    #: The most submissions without an outcome.
    max_pending_requests: int = 4096
    #: A read replica to ask before any validator.
    replica: Replica | None = None
    #: Receives the evidence of each signed false response. The client also submits it.
    on_evidence: Callable[[Evidence], object] | None = None
    #: How long a read is repeated while too few validators are available, as at a set change.
    read_retry_period_s: float = 10
    #: Whether an absence or a timeline may reflect an old head, and so needs no quorum.
    allow_stale: bool = False
    #: The current and the replaced encryption keys of the member or auditor.
    encryption_keys: Sequence[EncryptionKey] = ()

    def __post_init__(self) -> None:
        if self.home_member is not None:
            check_text("home_member", self.home_member)
        check_type("is_ordered", self.is_ordered, bool)
        check_duration("request_lifetime_s", self.request_lifetime_s)
        if check_duration("response_timeout_s", self.response_timeout_s) == 0:
            raise ValueError("response_timeout_s is 0, expected a positive number")
        check_integer("max_pending_requests", self.max_pending_requests, minimum=1)
        if self.replica is not None:
            check_type("replica", self.replica, Replica)
        if self.on_evidence is not None:
            check_callable("on_evidence", self.on_evidence)
        check_duration("read_retry_period_s", self.read_retry_period_s)
        check_type("allow_stale", self.allow_stale, bool)
        keys = check_iterable("encryption_keys", self.encryption_keys)
        checked_keys = tuple(check_type("encryption_key", key, EncryptionKey) for key in keys)
        object.__setattr__(self, "encryption_keys", checked_keys)
