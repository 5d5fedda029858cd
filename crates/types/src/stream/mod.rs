//! Streams: conditions on records (R6).
//!
//! A client resolves each [`StreamUpdate`] to an [`EnvelopeUpdate`], which it signs. The entry of that
//! request has a [`StreamOutcome`], from which the next [`StreamState`] follows without a look-up.

mod grant;
mod name;
mod outcome;
mod proof;
mod reassignment;
mod update;
mod writers;

pub use grant::StreamGrant;
pub use name::{StreamKey, StreamUpdate, Writers};
pub use outcome::{
    AppliedUpdate, AppliedUpdates, StreamCondition, StreamOutcome, StreamRejection, StreamState,
};
pub use proof::{StreamProof, StreamProofError, VerifiedStream};
pub use reassignment::{PendingReassignment, Reassignment, ReassignmentClaim, ReassignmentReceipt};
pub use update::{EnvelopeUpdate, StreamId};
pub(crate) use update::{NAME_PROOF_DOMAIN, encode_name_statement, read_updates};
pub use writers::{MemberList, WriterSet};

use crate::limits::{MAX_STREAM_UPDATE_COUNT, MAX_STREAM_WRITER_COUNT};
use crate::{RequestError, TradeIdError};

/// The remedies for an update of a stream that does not exist.
const CREATION_HINT: &str = "check its name and @OWNER/ (a stream id is not a name), or create it with \
                             expected_version 0 or may_create";

/// Why stream updates cannot be signed or decoded.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StreamError {
    #[error("{}", .0.to_string().replace("trade_id", "the stream name"))]
    Name(TradeIdError),
    #[error("stream name {0:?} starts with @, expected @MEMBER/NAME with the name of a member")]
    Owner(Box<str>),
    #[error("the stream name fits several members, so put its owner in double quotes, as in {0}")]
    AmbiguousOwner(Box<str>),
    #[error("stream {0:?} does not exist; {CREATION_HINT}")]
    Absent(Box<str>),
    #[error("{0} is the id of a stream, expected its name")]
    IdAsName(StreamId),
    #[error("writer {0:?} is not the name of a member")]
    UnknownWriter(Box<str>),
    #[error("expected 1 to {MAX_STREAM_WRITER_COUNT} distinct writers")]
    WriterList,
    #[error("a record updates {0} streams, expected 1 to {MAX_STREAM_UPDATE_COUNT}")]
    UpdateCount(usize),
    #[error("a record updates the stream {0:?} twice")]
    RepeatedName(Box<str>),
    #[error("expected each stream once, in increasing order of stream id")]
    UpdateOrder,
    #[error("expected a name_proof exactly if an update can create a stream without an owner")]
    NameProof,
    #[error(transparent)]
    Request(#[from] RequestError),
}
