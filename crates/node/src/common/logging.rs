//! The log on standard error. A thread of its own writes it, so a reader that has stopped blocks no
//! other thread: lines are dropped instead.

use std::io::{self, IsTerminal};
use std::sync::OnceLock;

use parking_lot::Mutex;
use tracing_appender::non_blocking::{ErrorCounter, NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{EnvFilter, LevelFilter};

const MAX_QUEUED_LINE_COUNT: usize = 4096;

static DROPPED_LINES: OnceLock<ErrorCounter> = OnceLock::new();
static WRITER: Mutex<Option<WorkerGuard>> = Mutex::new(None);

/// Logs at the levels that `RUST_LOG` names or else from `info`. A subscriber that the caller has
/// installed stays.
pub(crate) fn start_log(logs_json: bool) {
    let builder = NonBlockingBuilder::default().buffered_lines_limit(MAX_QUEUED_LINE_COUNT);
    let (writer, guard) = builder.lossy(true).thread_name("stderr").finish(io::stderr());
    let _ = DROPPED_LINES.set(writer.error_counter());
    *WRITER.lock() = Some(guard);
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::INFO.into()).from_env_lossy();
    // Internal errors would go directly to standard error.
    let subscriber = tracing_subscriber::fmt().with_writer(writer).log_internal_errors(false);
    let subscriber = subscriber.with_env_filter(filter);
    let _ = if logs_json {
        subscriber.json().flatten_event(true).try_init()
    } else {
        subscriber.with_ansi(io::stderr().is_terminal()).try_init()
    };
}

/// Writes the queued lines, and drops all later ones. It can block on standard output.
pub(crate) fn close_log() {
    WRITER.lock().take();
}

pub(crate) fn count_dropped_lines() -> u64 {
    DROPPED_LINES.get().map_or(0, |counter| counter.dropped_lines() as u64)
}
