//! Times the file operations in progress, which distinguishes a disk that hangs from long work.

use std::sync::{Arc, Weak};
use std::thread::{self, Thread};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// The start of a thread's current operation.
type StartTime = Mutex<Option<Instant>>;

static START_TIMES: Mutex<Vec<(Thread, Weak<StartTime>)>> = Mutex::new(Vec::new());

thread_local! {
    static OWN_START_TIME: Arc<StartTime> = {
        let (start_time, mut start_times) = (Arc::default(), START_TIMES.lock());
        start_times.retain(|(_, other)| other.strong_count() > 0);
        start_times.push((thread::current(), Arc::downgrade(&start_time)));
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

/// Returns the duration so far of this crate's oldest unfinished file operation in the threads with
/// `thread_name`, or with `None` in all threads of this process.
pub fn measure_pending_file_operation(thread_name: Option<&str>) -> Duration {
    let start_times = START_TIMES.lock();
    let oldest = (start_times.iter())
        .filter(|(thread, _)| thread_name.is_none() || thread.name() == thread_name)
        .filter_map(|(_, start_time)| *start_time.upgrade()?.lock())
        .min();
    oldest.map_or(Duration::ZERO, |start_time| start_time.elapsed())
}
