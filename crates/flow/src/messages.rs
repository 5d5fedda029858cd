//! What a client and a validator exchange on a stream of submissions, without its encoding.

use std::time::Duration;

use kiravale_types::ValidatorIndex;

/// The most requests of one stream that a validator holds unanswered. It reads no further request
/// until it has answered one.
pub const MAX_STREAM_REQUEST_COUNT: usize = 4096;

/// A message from a client.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum ClientMessage {
    /// The request of [`crate::Submitter::get_request`]. It gets exactly one [`Reply`] with `tag`.
    Request { tag: u64 },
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
    /// A rejection that the client cannot confirm.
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
    Timeout,
}

/// The part of a validator's status that a client acts on.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct StatusReport {
    /// Whether it votes and takes requests.
    pub is_ready: bool,
    /// Whether it observes more demand than capacity.
    pub is_overloaded: bool,
}

impl RefusalCause {
    /// Returns the `retry_after` that a validator sends with this cause.
    pub fn get_retry_delay(self) -> Duration {
        Duration::from_millis(match self {
            Self::PredecessorMissing => 100,
            Self::Overloaded => 1000,
            Self::NotReady | Self::NoQuorum | Self::Timeout => 2000,
        })
    }
}
