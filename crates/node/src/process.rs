//! Runs a validator as the whole process: signals, standard input and panics.

use std::path::Path;
use std::{io, panic, process, thread};

use anyhow::Result;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;

use crate::Node;

/// The options of [`run_node`].
#[derive(Debug, Default, Clone, Copy)]
pub struct RunOptions {
    /// Stop when standard input reaches its end, so that a validator never outlives the process
    /// that started it.
    pub exit_on_stdin_close: bool,
}

/// Runs the validator of `data_directory` until SIGTERM or SIGINT. It creates its own threads and
/// tokio runtime, and makes a panic in any thread end the process.
pub fn run_node(data_directory: &Path, options: RunOptions) -> Result<()> {
    // The handlers come first, so that a signal during a long recovery waits for its end.
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGUSR1])?;
    abort_on_panic();
    raise_open_file_limit();
    if options.exit_on_stdin_close {
        let signals = signals.handle();
        thread::Builder::new().name("stdin".to_owned()).spawn(move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            signals.close();
        })?;
    }
    let node = Node::start(data_directory)?;
    while signals.forever().next() == Some(SIGUSR1) {
        #[cfg(feature = "fault-injection")]
        node.set_faults(crate::FaultSettings::read_file(data_directory)?);
    }
    drop(node);
    tracing::info!("validator stopped");
    Ok(())
}

/// The usual soft limit of 1,024 is below the API's limit of connections.
fn raise_open_file_limit() {
    let limit = getrlimit(Resource::Nofile);
    if let Err(error) = setrlimit(Resource::Nofile, Rlimit { current: limit.maximum, ..limit }) {
        tracing::warn!(%error, limit.current, "cannot raise the limit of open files");
    }
}

/// A validator that has lost one thread would look alive without doing its work.
fn abort_on_panic() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print_panic(info);
        process::abort();
    }));
}
