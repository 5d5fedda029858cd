//! Flow control between clients and validators (F1, F2), as state machines with no I/O and no clock.
//!
//! The SDK drives [`Submitter`], a validator's API drives [`Admission`], and the simulator drives
//! both. [`download`] holds the decisions of catch-up. Each `now` is the time since an origin that the driver chooses.

mod admission;
pub mod download;
mod latency;
mod messages;
mod peer_hints;
mod running_clock;
mod submitter;

pub use admission::{
    Admission, AdmissionOutput, AdmissionStatistics, Lane, LatencySample, MAX_TRANSIT_BYTES, Read,
    Source, StreamId, UploadPacer, find_failure,
};
pub use latency::DEFAULT_LATENCY;
pub use messages::{
    ClientMessage, Credit, Demand, INITIAL_CREDIT_BYTES, MAX_STREAM_REQUEST_COUNT,
    MIN_REDIRECT_TARGET_COUNT, PeerReport, RefusalCause, Reply, StatusReport,
};
pub use peer_hints::{PeerReporter, choose_alternatives};
pub use running_clock::RunningClock;
pub use submitter::{Action, PendingRequest, Submitter, SubmitterConfig};
