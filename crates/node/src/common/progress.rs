//! Finds the threads that hang.

use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_ledger::{LedgerReader, measure_pending_file_operation};
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::common::queue::WorkQueue;

/// Twice the time in which commits must resume. Overload lengthens queues, but no single step.
const MAX_STEP_DURATION: Duration = Duration::from_secs(10);
const TICK_INTERVAL: Duration = Duration::from_secs(1);
const BACKGROUND_THREAD_NAMES: [&str; 7] = [
    "ledger-scrub",
    "ledger-check",
    "ledger-hash",
    "ledger-flush",
    "ledger-merge",
    "log-pruner",
    "reads",
];

/// Returns how long a thread has been in its current step.
type Probe = Box<dyn Fn() -> Duration + Send>;

/// The watched threads, by name.
#[derive(Default)]
pub(crate) struct ProgressProbes(Mutex<Vec<(&'static str, Probe)>>);

impl ProgressProbes {
    /// Watches the only consumer of `queue`.
    pub fn watch_consumer<T: Send + 'static>(&self, name: &'static str, queue: Arc<WorkQueue<T>>) {
        self.0.lock().push((name, Box::new(move || queue.get_busy_duration())));
    }

    /// Watches the thread `ledger`. Storing a long certificate gap may take minutes, so as in recovery each
    /// file operation is then one step.
    pub fn watch_ledger_thread(
        &self,
        reader: LedgerReader,
        get_busy_duration: impl Fn() -> Duration + Send + 'static,
    ) {
        let measure_step = move || match reader.is_reopening_planned() {
            true => measure_pending_file_operation(None),
            false => get_busy_duration(),
        };
        self.0.lock().push(("ledger", Box::new(measure_step)));
    }

    /// Watches the background threads. Their tasks may take hours, so each file operation is one step.
    pub fn watch_background_threads(&self) {
        for name in BACKGROUND_THREAD_NAMES {
            self.0
                .lock()
                .push((name, Box::new(move || measure_pending_file_operation(Some(name)))));
        }
    }

    /// Watches the only worker of each of `runtimes`, and reports the slowest.
    pub fn watch_runtimes<'a>(
        &self,
        name: &'static str,
        runtimes: impl Iterator<Item = &'a Handle>,
    ) {
        let start_ticks = |runtime: &Handle| {
            let next_tick = Arc::new(Mutex::new(Instant::now()));
            let deadline = next_tick.clone();
            runtime.spawn(async move {
                loop {
                    *next_tick.lock() = Instant::now() + TICK_INTERVAL;
                    tokio::time::sleep(TICK_INTERVAL).await;
                }
            });
            deadline
        };
        let deadlines: Vec<_> = runtimes.map(start_ticks).collect();
        let measure_step =
            move || deadlines.iter().map(|it| it.lock().elapsed()).max().unwrap_or_default();
        self.0.lock().push((name, Box::new(measure_step)));
    }

    pub fn clear(&self) {
        self.0.lock().clear();
    }

    pub fn measure_steps(&self) -> Vec<(&'static str, Duration)> {
        self.0.lock().iter().map(|(name, probe)| (*name, probe())).collect()
    }

    pub fn find_hung_thread(&self) -> Option<(&'static str, Duration)> {
        let longest = self.measure_steps().into_iter().max_by_key(|step| step.1);
        // Recovery has no watched thread. It may take hours, so each file operation is one step.
        let longest = longest.unwrap_or_else(|| ("recovery", measure_pending_file_operation(None)));
        (longest.1 > MAX_STEP_DURATION).then_some(longest)
    }
}

#[cfg(all(test, feature = "fault-injection"))]
mod tests {
    use kiravale_ledger::{Disk, DiskFaults};

    use super::*;

    #[test]
    fn file_operation_that_hangs_in_the_scrub_is_reported() {
        let (probes, disk) = (ProgressProbes::default(), Disk::default());
        let directory = tempfile::tempdir().unwrap();
        probes.watch_consumer("core", Arc::new(WorkQueue::<()>::new()));
        probes.watch_background_threads();
        disk.set_faults(DiskFaults { fsync_delay: 2 * MAX_STEP_DURATION, ..DiskFaults::default() });
        let builder = std::thread::Builder::new().name("ledger-scrub".to_owned());
        let path = directory.path().join("format");
        let thread = builder.spawn(move || disk.replace_file(&path, b"content")).unwrap();
        while probes.find_hung_thread().is_none() && !thread.is_finished() {
            std::thread::sleep(Duration::from_millis(50));
        }
        assert_eq!(probes.find_hung_thread().map(|(name, _)| name), Some("ledger-scrub"));
    }
}
