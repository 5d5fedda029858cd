//! The signals that ask a command to stop.

use std::io;
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use signal_hook::low_level::emulate_default_handler;
use tokio::signal::unix::{Signal, SignalKind, signal};

/// After a signal, the standard streams are checked at this interval.
const OUTPUT_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// Replaces the default action of SIGINT and SIGTERM for the rest of the process's life, unless
/// standard output or standard error is blocked.
pub struct StopSignals {
    interrupt: Signal,
    terminate: Signal,
}

impl StopSignals {
    pub fn install() -> Result<Self> {
        let install = |kind| signal(kind).context("cannot install a signal handler");
        let signals = Self {
            interrupt: install(SignalKind::interrupt())?,
            terminate: install(SignalKind::terminate())?,
        };
        start_output_watchdog().context("cannot install a signal handler")?;
        Ok(signals)
    }

    /// Waits for the next signal and returns its name.
    pub async fn receive_signal(&mut self) -> &'static str {
        tokio::select! {
            _ = self.interrupt.recv() => "SIGINT",
            _ = self.terminate.recv() => "SIGTERM",
        }
    }
}

/// A command that is blocked in a write never receives its signal. So after a signal, one thread
/// applies the default action as soon as it finds a standard stream blocked.
fn start_output_watchdog() -> io::Result<()> {
    static IS_STARTED: AtomicBool = AtomicBool::new(false);
    if IS_STARTED.swap(true, Ordering::Relaxed) {
        return Ok(());
    }
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let watch_output = move || {
        let Some(signal) = signals.forever().next() else { return Ok(()) };
        loop {
            thread::sleep(OUTPUT_CHECK_INTERVAL);
            if is_blocked(io::stdout()) || is_blocked(io::stderr()) {
                return emulate_default_handler(signal);
            }
        }
    };
    thread::Builder::new().name("output-watchdog".to_owned()).spawn(watch_output).map(drop)
}

fn is_blocked(stream: impl AsFd) -> bool {
    poll(&mut [PollFd::new(&stream, PollFlags::OUT)], Some(&Timespec::default())) == Ok(0)
}
