//! Times the file operations in progress, which distinguishes a disk that hangs from long work.

use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The start of a thread's current operation.
type StartTime = Mutex<Option<Instant>>;

static START_TIMES: Mutex<Vec<Weak<StartTime>>> = Mutex::new(Vec::new());

thread_local! {
    static OWN_START_TIME: Arc<StartTime> = {
        let (start_time, mut start_times) = (Arc::default(), START_TIMES.lock());
        start_times.retain(|other| other.strong_count() > 0);
        start_times.push(Arc::downgrade(&start_time));
        start_time
    };
}

/// Times one operation of the calling thread, until it is dropped.
#[must_use]
pub(super) struct OperationTimer {
    enclosing_start_time: Option<Instant>,
}

impl OperationTimer {
    pub fn new() -> Self {
        Self { enclosing_start_time: OWN_START_TIME.with(|it| it.lock().replace(Instant::now())) }
    }
}

impl Drop for OperationTimer {
    fn drop(&mut self) {
        OWN_START_TIME.with(|it| *it.lock() = self.enclosing_start_time);
    }
}

/// Returns the duration so far of this crate's oldest unfinished file operation in this process.
pub fn measure_pending_file_operation() -> Duration {
    let oldest = START_TIMES.lock().iter().filter_map(|it| *it.upgrade()?.lock()).min();
    oldest.map_or(Duration::ZERO, |start_time| start_time.elapsed())
}
