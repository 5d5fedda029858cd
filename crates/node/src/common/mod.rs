//! What every service uses: the settings, the clock, queues, and the handle to the consensus core.

pub mod clock;
pub mod config;
pub mod core_handle;
#[cfg(feature = "fault-injection")]
pub mod faults;
pub mod logging;
pub mod queue;
pub mod verification;
