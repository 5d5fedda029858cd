//! The validator runtime: consensus driver, catch-up and gRPC API.
//!
//! [`init_data_directory`] creates a validator's files, and [`run_node`] runs it as a process.

pub mod api;
mod config;
pub mod core_handle;
mod data_directory;
#[cfg(feature = "fault-injection")]
mod faults;
mod process;
mod queue;
pub mod verification;

pub use config::NodeConfig;
pub use data_directory::{DataDirectory, init_data_directory};
#[cfg(feature = "fault-injection")]
pub use faults::FaultSettings;
pub use process::{RunOptions, run_node};
