//! Starts, connects and stops the services.

#[cfg(feature = "fault-injection")]
mod faults;
pub mod listeners;
pub mod node;
pub mod process;
pub mod resources;
mod runtime;
mod services;
mod set_tasks;
mod worker;
