//! The thread that serves every control and lane connection.
//!
//! A thread that blocks in `epoll_wait` after every packet pays a context switch per packet, and
//! whoever wakes it pays an inter-processor interrupt; several Tokio workers also wake one another.
//! So there is one thread, and while it is busy it sleeps briefly and then handles everything that
//! has arrived, like a network adapter's interrupt moderation (`journal/transport.md`).

use std::cell::RefCell;
use std::time::{Duration, Instant};

use tokio::runtime::{Builder, Handle, Runtime};

/// A busy thread wakes at most once per interval. A longer one adds latency and saves little CPU.
const WAKEUP_INTERVAL: Duration = Duration::from_micros(500);
/// The thread is busy after this many consecutive parks that ended within the interval. A single
/// request and its reply stay below it, so a lightly loaded validator gets no added latency.
const BUSY_PARK_COUNT: u32 = 8;

/// Dropping it cancels its tasks and ends the thread.
pub(super) struct IoThread(Option<Runtime>);

struct ParkHistory {
    /// When the thread last started to wait for events, after any added sleep.
    park_time: Instant,
    unpark_time: Instant,
    short_park_count: u32,
}

impl IoThread {
    pub(super) fn start() -> Self {
        thread_local! {
            static HISTORY: RefCell<ParkHistory> = RefCell::new(ParkHistory::new(Instant::now()));
        }
        // The current-thread scheduler would make one system call per task that another thread
        // wakes. This one makes a call only when its worker is parked.
        let runtime = Builder::new_multi_thread()
            .worker_threads(1)
            .thread_name("transport")
            .on_thread_park(|| {
                let delay = HISTORY.with_borrow_mut(|history| history.handle_park(Instant::now()));
                std::thread::sleep(delay);
            })
            .on_thread_unpark(|| {
                HISTORY.with_borrow_mut(|history| history.handle_unpark(Instant::now()));
            })
            .enable_all()
            .build();
        Self(Some(runtime.expect("cannot start the transport thread")))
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

impl ParkHistory {
    fn new(now: Instant) -> Self {
        Self { park_time: now, unpark_time: now, short_park_count: 0 }
    }

    /// Returns how long to sleep before waiting for events.
    fn handle_park(&mut self, now: Instant) -> Duration {
        let is_busy = self.short_park_count >= BUSY_PARK_COUNT;
        self.park_time = if is_busy { now.max(self.unpark_time + WAKEUP_INTERVAL) } else { now };
        self.park_time - now
    }

    fn handle_unpark(&mut self, now: Instant) {
        let is_short = now < self.park_time + WAKEUP_INTERVAL;
        self.short_park_count = if is_short { self.short_park_count.saturating_add(1) } else { 0 };
        self.unpark_time = now;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thread_sleeps_only_while_it_is_busy() {
        let mut now = Instant::now();
        let mut history = ParkHistory::new(now);
        let mut run_cycle = |idle_us, work_us| {
            now += Duration::from_micros(idle_us);
            history.handle_unpark(now);
            now += Duration::from_micros(work_us);
            let delay = history.handle_park(now);
            now += delay;
            delay.as_micros()
        };
        for _ in 1..BUSY_PARK_COUNT {
            assert_eq!(run_cycle(50, 100), 0);
        }
        assert_eq!(run_cycle(50, 100), 400);
        assert_eq!(run_cycle(0, 700), 0);
        assert_eq!(run_cycle(0, 200), 300);
        assert_eq!(run_cycle(600, 100), 0);
    }
}
