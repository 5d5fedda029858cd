//! What a client and a validator exchange on a stream of submissions, without its encoding.

use std::time::Duration;

use kiravale_types::ValidatorIndex;
use kiravale_types::status::RefusalReason;

/// The most requests of one stream that a validator holds unanswered. It reads no further request
/// until it has answered one.
pub const MAX_STREAM_REQUEST_COUNT: usize = 4096;

/// What a stream may upload before its first [`Credit`]. No validator can revoke it, so it is only
/// what TCP sends in its first round trip anyway.
pub const INITIAL_CREDIT_BYTES: u64 = 16 << 10;

/// A redirect names at least this many validators.
pub const MIN_REDIRECT_TARGET_COUNT: usize = 2;

/// A message from a client.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ClientMessage {
    /// The request of [`crate::Submitter::get_request`]. It gets exactly one [`Reply`] with `tag`.
    Request {
        tag: u64,
    },
    /// Only that request's key. It needs no credit, and gets a certificate or a rejection.
    Lookup {
        tag: u64,
    },
    Demand(Demand),
}

/// The requests that wait at a client for credit.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
pub struct Demand {
    /// Their total size. 0 withdraws the last demand, and returns what is left of its grant.
    pub backlog_bytes: u64,
    /// The size of the first.
    pub next_request_bytes: u64,
    /// Whether the validator must answer at once with a [`Credit`], even an unchanged one.
    pub is_ping: bool,
}

/// What a stream may upload. It replaces the previous credit, and may be lower.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Credit {
    /// A request may start while the stream's earlier requests total less than this.
    pub limit_bytes: u64,
    /// Whether the member's streams get credit only on [`Demand`].
    pub is_congested: bool,
    /// With each `peer_report`, validators nearby for the case that this one fails.
    pub alternatives: Vec<ValidatorIndex>,
    /// Present in the first credit, and after each change.
    pub peer_report: Option<PeerReport>,
    /// While this is not empty, the validator asks the client to use one of these instead.
    pub redirect_targets: Vec<ValidatorIndex>,
}

/// A validator's unproven view of its peers.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct PeerReport {
    /// Validators that an outage of this one's region would spare.
    pub standbys: Vec<ValidatorIndex>,
    /// Those that are silent, or lag.
    pub unavailable: Vec<ValidatorIndex>,
}

/// A validator's answer to one request, after the client's driver has verified it.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Reply {
    /// A certificate or a conflict.
    Recorded,
    Refused {
        cause: RefusalCause,
        retry_after: Duration,
        alternatives: Vec<ValidatorIndex>,
    },
    /// A rejection whose cause the client finds in the request itself (R3).
    Invalid,
    /// A rejection for expiry that the client's clock confirms.
    Expired,
    /// A rejection that may be true. The driver asks other validators, and then calls
    /// [`crate::Submitter::confirm_rejection`] or [`crate::Submitter::refute_rejections`].
    Unconfirmed,
    /// A rejection that the client knows to be false.
    Rejected,
}

/// A reason to submit the same request again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum RefusalCause {
    NotReady,
    NoQuorum,
    Overloaded,
    PredecessorMissing,
    QuotaExhausted,
    RetiredEncryptionKey,
    Timeout,
}

/// The part of a validator's status that clients and peers act on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StatusReport {
    /// Whether it votes and takes requests.
    pub is_ready: bool,
    /// Whether it has no room for further clients.
    pub is_overloaded: bool,
    /// The time that it claims to take from a request's arrival to its certificate.
    pub latency: Duration,
    /// The round trip to it, which the caller has measured.
    pub round_trip: Duration,
}

impl RefusalCause {
    /// Returns whether another validator may do better. Only such a refusal names alternatives.
    pub fn is_failure(self) -> bool {
        !matches!(
            self,
            Self::Overloaded
                | Self::PredecessorMissing
                | Self::QuotaExhausted
                | Self::RetiredEncryptionKey
        )
    }

    /// Returns the `retry_after` that a validator sends with this cause.
    pub fn get_retry_delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::PredecessorMissing => 100,
            Self::Overloaded | Self::RetiredEncryptionKey => 1000,
            Self::NotReady | Self::NoQuorum | Self::QuotaExhausted | Self::Timeout => 2000,
        })
    }
}

impl From<RefusalReason> for RefusalCause {
    fn from(reason: RefusalReason) -> Self {
        match reason {
            RefusalReason::NotReady => Self::NotReady,
            RefusalReason::NoQuorum => Self::NoQuorum,
            RefusalReason::WindowFull => Self::Overloaded,
        }
    }
}
