//! The errors of the SDK.

use std::fmt::Display;
use std::time::Duration;

use kiravale_types::receipt::ReadFault;
use kiravale_types::stream::StreamError;
use kiravale_types::{
    CommitCertificate, EntryKind, PublicKey, RequestError, Timestamp, ValidatorIndex,
};

use crate::encryption::{DecryptionError, EncryptedPayload, EncryptionError};
use crate::{RefusalReason, RejectionReason};

/// How far ledger time can be ahead of a correct clock (R5).
const CLOCK_TOLERANCE: Duration = Duration::from_secs(10);

/// Why a call failed. The variants that name a validator prove nothing about the ledger, and a
/// submission through [`crate::Client`] ends in one only if a quorum refuses its key or its author,
/// or f + 1 validators reject its bytes.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs)]
pub enum Error {
    /// The request never commits: the SDK itself found it invalid.
    #[error("invalid request: {0}")]
    Invalid(#[from] RequestError),
    /// The request never commits: its signer may not author records.
    #[error("key {0} is not a client key")]
    NotAuthor(PublicKey),
    /// The request never commits: only validators author its kind.
    #[error("kind {0:?} is a system kind")]
    SystemKind(EntryKind),
    /// The request never commits: [`crate::Record::after`] cannot take effect.
    #[error("invalid `after`: {0}")]
    After(&'static str),
    /// The request never commits: this certificate holds its id with other content (R2). It is that of a
    /// record, or of a rejection if [`kiravale_types::Request::get_rejection`] returns one.
    #[error("{}", describe_conflict(.0))]
    Conflict(Box<CommitCertificate>),
    /// The request never commits: it failed a condition of a stream, and this is the certificate of its
    /// rejection (R6). [`kiravale_types::Request::get_rejection`] names the stream's last record.
    /// A rejection keeps no payload, so an encrypted record of the same length gets it whatever its plaintext is.
    #[error("request id is rejected at position {}: {}. {}", .0.entry.position, describe_rejection(.0), Self::REJECTION_NOTE)]
    StreamRejected(Box<CommitCertificate>),
    /// The request never commits, or the read was not sent: a stream or its writers are misnamed.
    #[error("invalid stream: {0}")]
    Stream(StreamError),
    /// The request was not sent.
    #[error("the record was not sent, because it cannot be encrypted: {0}")]
    Encryption(EncryptionError),
    #[error(transparent)]
    Decryption(#[from] DecryptionError),
    /// The request never commits: f + 1 validators report it absent after `expires_at` (R3).
    #[error("request expired without being recorded")]
    Expired,
    /// Like `Expired`, but this machine's clock has not reached `expires_at`. The value is how far
    /// ledger time is ahead of that clock, at least.
    #[error(
        "request expired on arrival, because ledger time is at least {} s ahead of this machine's \
         clock; correct that clock or, if it is right, run `kiravale doctor` on a validator",
        .0.as_secs()
    )]
    ClockBehind(Duration),
    /// A record that this one depends on has failed: an earlier one of an ordered client or of a batch, or
    /// its `after`. This one can commit only if that record's id is recorded after all, so submit it again
    /// under the same id.
    #[error(
        "a predecessor of the record has failed; in ordered mode, submit the records of \
         `get_failed_request_ids` again in order, or pass their ids to `skip_failed_records`; \
         if `after` names a conflicting record that you accept as it is recorded, omit `after`"
    )]
    PredecessorFailed,
    /// The outcome is unknown: this call is refused, but the client has an earlier one with the same id, which
    /// waits for a missing record.
    #[error(
        "the outcome is unknown: this call was refused, but an earlier call with its request id \
         waits for a missing `after`, and can be recorded until it expires"
    )]
    EarlierCallPending,
    /// The request was not sent: it does not state which version of this stream it builds on.
    #[error(
        "the update of stream {0:?} builds on no stated version: it follows no update of that stream \
         in a batch or an ordered client, and `after` names none that makes the version. Set `after` \
         to the record that does, or set `version_observed` if a certificate or a read has shown \
         expected_version, or if any version will do. An append needs that behind this client's \
         pending or failed update with an expected version"
    )]
    VersionSource(String),
    /// The request was not sent.
    #[error("max_pending_requests ({0}) submissions are already pending")]
    QueueFull(usize),
    /// The governance entry never commits: it was rejected for this reason, and its cancellation is
    /// recorded.
    #[error("the governance entry was rejected: {0:?}")]
    GovernanceRejected(String),
    /// The outcome is unknown: f + 1 validators find the governance entry invalid for this reason,
    /// and no cancellation of it can be recorded.
    #[error(
        "the governance entry is invalid now, and can be recorded if it becomes valid before it expires: {0:?}"
    )]
    GovernanceUndecided(String),
    #[error("invalid subscription filter: {0}")]
    Filter(String),
    #[error("signer failed: {0}")]
    Signer(String),
    /// The outcome is unknown.
    #[error("the client's runtime has shut down")]
    Closed,
    #[error("validator {validator} refused the request ({reason:?}), {}", describe_remedy(*.reason, *.retry_after))]
    Refused {
        validator: ValidatorIndex,
        reason: RefusalReason,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
    },
    #[error("validator {validator} rejected the request ({reason:?}): {message:?}")]
    Rejected { validator: ValidatorIndex, reason: RejectionReason, message: String },
    #[error("validator {validator} is unavailable: {message}")]
    Unavailable { validator: ValidatorIndex, message: String },
    #[error("validator {validator} refused the access token: {message:?}")]
    Unauthenticated { validator: ValidatorIndex, message: String },
    #[error("validator {validator} sent a response that does not verify: {message}")]
    InvalidResponse { validator: ValidatorIndex, message: String },
    #[error("validator {validator} rejected the evidence: {message:?}")]
    EvidenceRejected { validator: ValidatorIndex, message: String },
    #[error("validator {validator} signed a false response: {fault}")]
    FalseResponse { validator: ValidatorIndex, fault: ReadFault },
}

fn describe_remedy(reason: RefusalReason, retry_after: Duration) -> String {
    match reason {
        RefusalReason::RetiredEncryptionKey => "because its payload is encrypted for a key that was \
            replaced or deleted; it commits only if that key is registered again, so encrypt it for \
            the current keys, under the same request id".into(),
        _ => format!("retry after {retry_after:?}"),
    }
}

fn describe_rejection(certificate: &CommitCertificate) -> String {
    certificate.entry.request.get_rejection().map(|it| it.to_string()).unwrap_or_default()
}

fn describe_conflict(CommitCertificate { entry, .. }: &CommitCertificate) -> String {
    let position = entry.position;
    if entry.request.get_rejection().is_some() {
        return format!(
            "request id was rejected at position {position} with other content; a new attempt \
             needs a new id"
        );
    }
    let explanation = EncryptedPayload::from_request(&entry.request).map_or("", |_| {
        ", or for other recipients, or under a replaced encryption key that this client lacks; \
         decrypt that record before you use another id"
    });
    format!("request id is already recorded with other content at position {position}{explanation}")
}

impl From<StreamError> for Error {
    fn from(cause: StreamError) -> Self {
        Self::Stream(cause)
    }
}

impl From<EncryptionError> for Error {
    fn from(cause: EncryptionError) -> Self {
        Self::Encryption(cause)
    }
}

impl Error {
    /// What a message about [`Error::StreamRejected`] must add, because the rejection may be of other content.
    pub const REJECTION_NOTE: &str =
        "A new attempt needs a new id; if the payload is encrypted, its content was not compared";

    /// Returns the error of a request that `ledger_time`, which is after `expires_at`, has expired.
    pub(crate) fn new_expired(expires_at: Timestamp, ledger_time: Timestamp) -> Self {
        match Timestamp::read_system_clock() {
            now if expires_at.duration_since(now) <= CLOCK_TOLERANCE => Self::Expired,
            now => Self::ClockBehind(ledger_time.duration_since(now)),
        }
    }

    pub(crate) fn new_unavailable(validator: ValidatorIndex, cause: impl Display) -> Self {
        Self::Unavailable { validator, message: cause.to_string() }
    }

    pub(crate) fn new_invalid_response(validator: ValidatorIndex, cause: impl Display) -> Self {
        Self::InvalidResponse { validator, message: cause.to_string() }
    }

    /// Returns whether this is a refusal by the read budget.
    /// Other limits have the same code, but waiting need not end them.
    pub fn is_over_budget(&self) -> bool {
        let prefix = format!("{:?}:", tonic::Code::ResourceExhausted);
        matches!(self, Self::Unavailable { message, .. }
            if message.starts_with(&prefix) && message.contains("read budget"))
    }

    /// Returns whether a server's TLS key was not the pinned one, as after a key rotation.
    pub fn is_unknown_server_key(&self) -> bool {
        matches!(self, Self::Unavailable { message, .. }
            if message.starts_with("connection to ") && message.contains("invalid peer certificate"))
    }

    pub(crate) fn from_status(validator: ValidatorIndex, status: &tonic::Status) -> Self {
        match status.code() {
            tonic::Code::Unauthenticated => {
                Self::Unauthenticated { validator, message: status.message().to_owned() }
            }
            code => Self::new_unavailable(validator, format!("{code:?}: {:?}", status.message())),
        }
    }
}
