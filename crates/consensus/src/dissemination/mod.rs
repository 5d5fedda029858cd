//! Dissemination: lanes, fetching, flow control and the measurements of peers.
//!
//! It outlives epochs and validator sets, and imports none of the modules that order batches. Those
//! give it the committed state and the current leader, and take tips and their batches from it.

mod answer_budget;
mod environment;
pub(crate) mod fetcher;
pub(crate) mod flow;
pub(crate) mod lane;
pub(crate) mod peers;
mod uplink;

pub use self::environment::Diagnostics;
pub(crate) use self::environment::Environment;
pub(crate) use self::uplink::Uplink;
