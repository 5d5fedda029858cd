//! Runs a validator as the whole process: signals, limits, standard input, logs and panics.

use std::io::{self, IsTerminal};
use std::path::Path;
use std::{panic, process, thread};

use anyhow::Result;
use rustix::process::{DumpableBehavior, Resource, Rlimit};
use signal_hook::consts::{SIGINT, SIGTERM, SIGUSR1};
use signal_hook::iterator::Signals;
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

use crate::Node;

/// The options of [`run_node`].
#[derive(Debug, Default, Clone, Copy)]
pub struct RunOptions {
    /// Stop when standard input reaches its end, so that a validator never outlives the process
    /// that started it.
    pub exit_on_stdin_close: bool,
    /// Log one JSON object per line instead of text.
    pub logs_json: bool,
}

/// Runs the validator of `data_directory` until SIGTERM or SIGINT. It creates its own threads and
/// tokio runtime, logs to standard error, and makes a panic in any thread end the process.
pub fn run_node(data_directory: &Path, options: RunOptions) -> Result<()> {
    // The handlers come first, so that a signal during a long recovery waits for its end.
    let mut signals = Signals::new([SIGTERM, SIGINT, SIGUSR1])?;
    abort_on_panic();
    raise_open_file_limit();
    install_log_subscriber(options.logs_json);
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
    tracing::info!("validator is stopping");
    node.stop_gracefully();
    tracing::info!("validator stopped");
    Ok(())
}

/// Raises this process's soft limit of open files to the hard limit. Children inherit it.
pub fn raise_open_file_limit() {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    // Some systems refuse an unlimited soft limit. The old limit then applies.
    let _ = rustix::process::setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

pub(crate) fn get_open_file_limit() -> usize {
    rustix::process::getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize)
}

/// Keeps the keys in this process out of core dumps. `RLIMIT_CORE` does not: the kernel ignores it
/// when it pipes dumps to a program.
pub fn disable_core_dumps() -> io::Result<()> {
    Ok(rustix::process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// Logs to standard error, at the levels that `RUST_LOG` names or else from `info`. A subscriber
/// that the caller has installed stays.
fn install_log_subscriber(logs_json: bool) {
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    // Reporting a failed write to standard error would panic, and a full disk can cause one.
    let subscriber = tracing_subscriber::fmt().with_writer(io::stderr).log_internal_errors(false);
    let subscriber = subscriber.with_env_filter(filter);
    let _ = if logs_json {
        subscriber.json().flatten_event(true).try_init()
    } else {
        subscriber.with_ansi(io::stderr().is_terminal()).try_init()
    };
}

/// A validator that has lost one thread would look alive without doing its work.
fn abort_on_panic() {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        print_panic(info);
        process::abort();
    }));
}
