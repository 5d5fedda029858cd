//! What every service uses: the settings, the clock, queues, and the handle to the consensus core.

pub mod clock;
pub mod config;
pub mod core_handle;
#[cfg(any(test, feature = "fault-injection"))]
pub mod false_history;
#[cfg(feature = "fault-injection")]
pub mod faults;
pub mod logging;
pub mod membership;
pub mod metrics;
pub mod process_limits;
pub mod progress;
pub mod queue;
pub mod quorum_client;
pub mod reorder_buffer;
pub mod verification;
