//! Flow control between clients and validators, as state machines with no I/O and no clock.
//!
//! The SDK and the simulator drive [`Submitter`]. Each `now` is the time since an origin that the
//! driver chooses.

mod messages;
mod submitter;

pub use messages::{ClientMessage, MAX_STREAM_REQUEST_COUNT, RefusalCause, Reply, StatusReport};
pub use submitter::{Action, PendingRequest, Submitter, SubmitterConfig};
