//! Starts, connects and stops the services.

#[cfg(feature = "fault-injection")]
mod faults;
pub mod instance;
pub mod node;
pub mod process;
