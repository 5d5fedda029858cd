//! The thread that serves every control and lane connection.
//!
//! A thread that blocks in `epoll_wait` after every packet pays a context switch per packet, and
//! whoever wakes it pays an inter-processor interrupt; several Tokio workers also wake one another.
//! So there is one thread, and while it is busy it sleeps briefly and then handles everything that
//! has arrived, like a network adapter's interrupt moderation (`journal/transport.md`).

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::runtime::{Builder, Handle, Runtime};

/// A busy thread wakes at most once per interval, which adds about one interval to each hop. More
/// peers spread their packets over more instants, so the interval grows with them (`journal/event-loop.md`).
const WAKEUP_INTERVAL_PER_VALIDATOR: Duration = Duration::from_micros(32);
const MIN_WAKEUP_INTERVAL: Duration = Duration::from_micros(500);
const MAX_WAKEUP_INTERVAL: Duration = Duration::from_millis(3);
/// The wake-ups that may follow one another sooner. A single request and its reply stay below it,
/// so a lightly loaded validator gets no added latency.
const WAKEUP_BURST_COUNT: u32 = 8;
const START_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Dropping it cancels its tasks and ends the thread.
pub(super) struct IoThread(Option<Runtime>);

/// A token bucket of wake-ups.
struct WakeupLimit {
    interval: Duration,
    /// When the bucket is full again.
    refilled_at: Instant,
}

impl IoThread {
    /// Waits while the operating system refuses the file descriptors of the thread.
    pub(super) async fn start(validator_count: usize) -> Self {
        let interval = (validator_count as u32 * WAKEUP_INTERVAL_PER_VALIDATOR)
            .clamp(MIN_WAKEUP_INTERVAL, MAX_WAKEUP_INTERVAL);
        loop {
            match Self::build_runtime(interval) {
                Ok(runtime) => return Self(Some(runtime)),
                Err(error) => tracing::warn!(%error, "cannot start the transport thread; retrying"),
            }
            tokio::time::sleep(START_RETRY_INTERVAL).await;
        }
    }

    fn build_runtime(interval: Duration) -> std::io::Result<Runtime> {
        let limit = Mutex::new(WakeupLimit { interval, refilled_at: Instant::now() });
        // The current-thread scheduler would make one system call per task that another thread
        // wakes. This one makes a call only when its worker is parked.
        Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("transport")
            .on_thread_park(move || std::thread::sleep(limit.lock().handle_park(Instant::now())))
            .enable_all()
            .build()
    }

    pub(super) fn get_handle(&self) -> &Handle {
        self.0.as_ref().expect("the runtime exists until drop").handle()
    }
}

impl Drop for IoThread {
    fn drop(&mut self) {
        // Dropping a runtime blocks, which an asynchronous caller must not do.
        if let Some(runtime) = self.0.take() {
            runtime.shutdown_background();
        }
    }
}

impl WakeupLimit {
    /// Returns how long to sleep before waiting for events.
    fn handle_park(&mut self, now: Instant) -> Duration {
        self.refilled_at = self.refilled_at.max(now) + self.interval;
        (self.refilled_at - now).saturating_sub(WAKEUP_BURST_COUNT * self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_sleeps_only_while_it_is_busy() {
        let mut now = Instant::now();
        let mut limit = WakeupLimit { interval: MIN_WAKEUP_INTERVAL, refilled_at: now };
        let mut run_cycle = |duration_us| {
            now += Duration::from_micros(duration_us);
            let delay = limit.handle_park(now);
            now += delay;
            delay.as_micros()
        };
        for _ in 0..WAKEUP_BURST_COUNT {
            assert_eq!(run_cycle(0), 0);
        }
        // One longer gap between packets permits no new burst.
        assert_eq!([100, 700, 100, 100, 4000, 0].map(run_cycle), [400, 0, 200, 400, 0, 0]);
    }
}
