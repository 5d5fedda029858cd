"""The exceptions of the SDK."""

from typing import TYPE_CHECKING, cast

if TYPE_CHECKING:
    from kiravale.certificate import CommitCertificate
    from kiravale.stream import StreamRejection


class KiravaleError(Exception):
    """The base class of all others."""


class FormatError(KiravaleError, ValueError):
    """Bytes or JSON do not encode the expected value, or a value exceeds its limit."""


class VerificationError(KiravaleError):
    """A signature, digest or proof is invalid."""


class UnknownValidatorSetError(VerificationError):
    """Undecided: the signers belong to a validator set that the verifier does not know."""


class SignerError(KiravaleError):
    """The signing callback failed or returned an invalid signature. The request was not sent."""


class ConflictError(KiravaleError):
    """The request id is recorded or rejected with other content, which `certificate` holds."""

    def __init__(self, certificate: "CommitCertificate") -> None:
        position = certificate.entry.position
        super().__init__(
            f"request id was rejected at position {position} with other content; "
            "a new attempt needs a new id"
            if certificate.entry.request.rejected_kind
            else f"request id is already recorded with other content at position {position}"
        )
        self.certificate = certificate

    def __reduce__(self) -> tuple[object, ...]:
        """The default would pass the message to `__init__`."""
        return type(self), (self.certificate,), self.__dict__


class StreamRejectedError(KiravaleError):
    """The request failed a condition of a stream. `certificate` proves that final outcome."""

    def __init__(self, certificate: "CommitCertificate") -> None:
        entry = certificate.entry
        super().__init__(
            f"request id is rejected at position {entry.position}: {entry.request.outcome}. A new "
            "attempt needs a new id; if the payload is encrypted, its content was not compared"
        )
        self.certificate = certificate
        #: The reason, and the stream's last record.
        self.rejection = cast("StreamRejection", entry.request.outcome)

    def __reduce__(self) -> tuple[object, ...]:
        return type(self), (self.certificate,), self.__dict__


class EncryptionError(KiravaleError):
    """The record cannot be encrypted for its recipients. It was not sent."""


class DecryptionError(KiravaleError):
    """No encryption key of the client is a recipient's, or the record's sender is faulty."""


class ExpiredError(KiravaleError):
    """The request never commits: f + 1 validators report it absent after `expires_at`."""


class PredecessorFailedError(KiravaleError):
    """An earlier record of an ordered client or of a batch, or the one in `after`, failed."""


class ClosedError(KiravaleError):
    """The client was closed. The outcome of a pending submission is unknown."""


class UnavailableError(KiravaleError):
    """A validator did not answer, or sent a response that does not verify."""


class UnauthorizedError(UnavailableError):
    """The validators refuse the key, or it may not author records."""
