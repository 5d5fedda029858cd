//! Runs a validator as the whole process: signals, standard input and panics.

use std::path::Path;

use anyhow::{Result, bail};

use crate::DataDirectory;

/// The options of [`run_node`].
#[derive(Debug, Default, Clone, Copy)]
pub struct RunOptions {
    /// Stop when standard input reaches its end, so that a validator never outlives the process
    /// that started it.
    pub exit_on_stdin_close: bool,
}

/// Runs the validator of `data_directory` until SIGTERM or SIGINT. It creates its own threads and
/// tokio runtime, and makes a panic in any thread end the process.
pub fn run_node(data_directory: &Path, _options: RunOptions) -> Result<()> {
    DataDirectory::open(data_directory)?;
    bail!("the consensus driver is not implemented")
}
