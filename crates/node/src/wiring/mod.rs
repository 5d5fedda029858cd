//! Starts, connects and stops the services.

pub mod instance;
pub mod node;
pub mod process;
