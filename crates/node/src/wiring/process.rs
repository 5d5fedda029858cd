//! Runs a validator as the whole process: signals, limits, standard input, panics and the next binary.

use std::backtrace::Backtrace;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::time::Duration;
use std::{io, panic, process, thread};

use anyhow::{Context, Result};
use kiravale_ledger::OpeningGate;
use nix::sys::signal::{SigSet, Signal};
use rustix::process::DumpableBehavior;
#[cfg(feature = "fault-injection")]
use signal_hook::consts::SIGUSR1;
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag::register_conditional_shutdown;
use signal_hook::iterator::Signals;
use signal_hook::low_level::exit as exit_immediately;
use tracing::Level;

use crate::Node;
use crate::common::logging::{close_log, start_log};
use crate::common::process_limits::raise_open_file_limit;
use crate::storage::next_binary::{NextBinary, activate_staged_link};

/// A stop that takes longer has a hung thread. Ending without it is as safe as a crash.
const STOP_TIMEOUT: Duration = Duration::from_secs(20);
/// How long the last writes to standard error may take.
const EXIT_TIMEOUT: Duration = Duration::from_secs(2);
const HANDLED_SIGNALS: [Signal; 4] =
    [Signal::SIGTERM, Signal::SIGINT, Signal::SIGHUP, Signal::SIGUSR1];

/// The options of [`run_node`].
#[derive(Debug, Default, Clone, Copy)]
pub struct RunOptions {
    /// Stop when standard input reaches its end, so that a validator never outlives the process
    /// that started it.
    pub exit_on_stdin_close: bool,
    /// Log one JSON object per line instead of text.
    pub logs_json: bool,
}

/// The error of [`run_node`] if the JSON log holds the cause. Printing it would add a line of text.
#[derive(Debug, thiserror::Error)]
#[error("the validator failed; its log has the cause")]
pub struct LoggedFailure;

/// Runs the validator of `data_directory` until SIGTERM or SIGINT. It creates its own threads and
/// tokio runtime, logs to standard error, and makes a panic in any thread end the process. It
/// returns only an error, and the process then ends within 2 s, even if the caller blocks on its output.
pub fn run_node(data_directory: &Path, options: RunOptions) -> Result<()> {
    let signals = Signals::new(HANDLED_SIGNALS.map(|signal| signal as i32))?;
    // An earlier binary blocks them before it executes this one.
    SigSet::from_iter(HANDLED_SIGNALS).thread_unblock()?;
    abort_on_panic(options.logs_json);
    raise_open_file_limit();
    start_log(options.logs_json);
    if options.exit_on_stdin_close {
        let signals = signals.handle();
        spawn_thread("stdin", move || {
            let _ = io::copy(&mut io::stdin(), &mut io::sink());
            signals.close();
        })?;
    }
    let result = run_until_stop_signal(data_directory, signals).map_err(|error| {
        if options.logs_json && tracing::event_enabled!(Level::ERROR) {
            tracing::error!(error = format!("{error:#}"), "validator failed");
            return LoggedFailure.into();
        }
        error
    });
    let exit_code = result.is_err().into();
    schedule_exit(move || exit_immediately(exit_code));
    close_log();
    if result.is_ok() {
        // The threads of an unfinished start still run, and can abort once a C library's exit handler has.
        exit_immediately(0);
    }
    result
}

/// The start and the stop run on other threads, because a disk or a name server can block them.
fn run_until_stop_signal(data_directory: &Path, mut signals: Signals) -> Result<()> {
    let (path, signal_handle) = (data_directory.to_owned(), signals.handle());
    let (sender, started_node) = mpsc::channel();
    let (binary_sender, activated_binary) = mpsc::channel();
    let activation_handle = signals.handle();
    let activate_binary = Arc::new(move |binary| {
        let _ = binary_sender.send(binary);
        activation_handle.close();
    });
    if let Some(binary) = NextBinary::find_activated(data_directory)? {
        return execute_binary(&binary, &mut signals);
    }
    let opening_gate = OpeningGate::default();
    let gate = opening_gate.clone();
    spawn_thread("start", move || {
        let result = Node::start_with_activation(&path, activate_binary, gate);
        let has_failed = result.is_err();
        let _ = sender.send(result);
        if has_failed {
            signal_handle.close();
        }
    })?;
    #[cfg_attr(not(feature = "fault-injection"), expect(unused_mut))]
    let mut node: Option<Node> = None;
    let mut is_signaled = false;
    for signal in signals.forever() {
        match signal {
            SIGTERM | SIGINT => {
                is_signaled = true;
                break;
            }
            #[cfg(feature = "fault-injection")]
            SIGUSR1 => {
                let started = node.take().map_or_else(|| started_node.recv()?, Ok)?;
                node.insert(started).set_faults(crate::FaultSettings::read_file(data_directory)?);
            }
            _ => tracing::info!(signal, "ignored a signal; only a restart reads config.toml again"),
        }
    }
    if let Some(binary) = activated_binary.try_recv().ok().filter(|_| !is_signaled) {
        let node = node.map_or_else(|| started_node.recv()?, Ok)?;
        wait_for_stop(|| drop(node))?;
        activate_staged_link(data_directory, binary.protocol)
            .context("cannot record the activated binary")?;
        return execute_binary(&binary, &mut signals);
    }
    tracing::info!("validator is stopping");
    let node = match node.or(started_node.try_recv().ok().transpose()?) {
        None => cancel_start(&opening_gate, &started_node)?,
        node => node,
    };
    if let Some(node) = node {
        wait_for_stop(|| node.stop_gracefully())?;
    }
    tracing::info!("validator stopped");
    Ok(())
}

/// Returns the node if its start completes nevertheless. A start that has not opened the ledger can be
/// repeated, so only one that must close it is awaited.
fn cancel_start(
    opening_gate: &OpeningGate,
    started_node: &mpsc::Receiver<Result<Node>>,
) -> Result<Option<Node>> {
    if !opening_gate.close_gate() {
        return Ok(None);
    }
    let result = started_node.recv_timeout(STOP_TIMEOUT);
    let is_cancellation = |error: &io::Error| error.kind() == io::ErrorKind::Interrupted;
    match result.with_context(|| format!("the start did not stop within {STOP_TIMEOUT:?}"))? {
        Err(error) if error.downcast_ref().is_some_and(is_cancellation) => Ok(None),
        result => result.map(Some),
    }
}

fn wait_for_stop(stop: impl FnOnce() + Send + 'static) -> Result<()> {
    let result = spawn_thread("stop", stop)?.recv_timeout(STOP_TIMEOUT);
    result.ok().with_context(|| format!("a thread did not stop within {STOP_TIMEOUT:?}"))
}

/// Replaces this process by `binary`, with the same id and arguments, unless a stop signal is pending.
fn execute_binary(
    binary @ NextBinary { path, protocol }: &NextBinary,
    signals: &mut Signals,
) -> Result<()> {
    tracing::info!(protocol, ?path, "executing the activated binary");
    close_log();
    // `exec` resets each handler, but keeps this thread's mask and the pending signals. Until then
    // another thread can take a stop signal, which the new binary would never see.
    for signal in [SIGTERM, SIGINT] {
        register_conditional_shutdown(signal, 0, Arc::new(true.into()))?;
    }
    SigSet::from_iter(HANDLED_SIGNALS).thread_block()?;
    if signals.pending().any(|signal| matches!(signal, SIGTERM | SIGINT)) {
        return Ok(());
    }
    binary.replace_process()
}

/// Keeps the keys in this process out of core dumps. `RLIMIT_CORE` does not: the kernel ignores it
/// when it pipes dumps to a program.
pub fn disable_core_dumps() -> io::Result<()> {
    Ok(rustix::process::set_dumpable_behavior(DumpableBehavior::NotDumpable)?)
}

/// A validator that has lost one thread would look alive without doing its work.
fn abort_on_panic(logs_json: bool) {
    let print_panic = panic::take_hook();
    panic::set_hook(Box::new(move |info| {
        schedule_exit(|| process::abort());
        if logs_json && tracing::event_enabled!(Level::ERROR) {
            let (thread, backtrace) = (thread::current(), Backtrace::capture());
            tracing::error!(error = %info, thread = thread.name(), %backtrace, "a thread panicked");
        } else {
            print_panic(info);
        }
        close_log();
        process::abort();
    }));
}

/// Calls `exit` after [`EXIT_TIMEOUT`].
fn schedule_exit(exit: impl FnOnce() + Send + 'static) {
    let _ = spawn_thread("exit", || {
        thread::sleep(EXIT_TIMEOUT);
        exit();
    });
}

/// Returns a receiver that gets a message when `run` has returned.
fn spawn_thread(name: &str, run: impl FnOnce() + Send + 'static) -> io::Result<mpsc::Receiver<()>> {
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().name(name.to_owned()).spawn(move || {
        run();
        sender.send(())
    })?;
    Ok(receiver)
}
