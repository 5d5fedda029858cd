//! Measures the response bytes that a future receives, which distinguish a slow call from a silent one.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::{Pin, pin};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Poll, Waker};
use std::thread::LocalKey;
use std::time::Duration;

use futures::task::AtomicWaker;
use tokio::time::error::Elapsed;
use tokio::time::timeout;

/// Fewer bytes are no large response. A certified head has about as many.
pub(crate) const MIN_TRANSFER_BYTES: u64 = 8 << 10;
/// A transfer that has received fewer in each of this many intervals counts as silent.
const MAX_IDLE_INTERVAL_COUNT: u32 = 3;
/// The limit of a message. A stream that sends more without a result makes no progress.
const MAX_TRANSFER_BYTES: u64 = 4 << 20;
/// A response that arrives more slowly does not extend a timeout.
const MIN_RATE_BYTES_S: f64 = 4096.0;
/// Bytes beyond this count do not extend a timeout.
const MAX_EXTENSION_BYTES: u64 = 16 << 20;
/// The same for the bytes of concurrent calls, of which a connection has at most 128.
const MAX_SHARED_EXTENSION_BYTES: u64 = 128 * MAX_TRANSFER_BYTES;
/// So many periods of 30 s carry [`MAX_TRANSFER_BYTES`] at [`MIN_RATE_BYTES_S`].
const MAX_EXTENSION_COUNT: u32 = 40;
/// A retry may succeed, as after a seal, but every retry can also download the same responses again.
const MAX_FAILED_PERIOD_COUNT: u32 = 2;

thread_local! {
    /// A body is polled by the future that awaits it, so the increase during one poll is that future's.
    static RECEIVED_BYTES: Cell<u64> = const { Cell::new(0) };
    /// Counts like `RECEIVED_BYTES`.
    static BUDGET_WAIT_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Counts like `RECEIVED_BYTES`.
    static FAILED_ATTEMPT_COUNT: Cell<u64> = const { Cell::new(0) };
    /// Counts like `RECEIVED_BYTES`.
    static COMPLETED_STEP_COUNT: Cell<u64> = const { Cell::new(0) };
}

static COUNTERS: [&LocalKey<Cell<u64>>; 4] =
    [&RECEIVED_BYTES, &BUDGET_WAIT_COUNT, &FAILED_ATTEMPT_COUNT, &COMPLETED_STEP_COUNT];

/// Carries the increments of `COUNTERS` from a task to the future that awaits it.
#[derive(Default)]
pub(crate) struct ProgressChannel {
    increments: parking_lot::Mutex<[u64; 4]>,
    receiver: AtomicWaker,
}

/// The bytes that one call has received, in total and in its last complete interval.
#[derive(Default)]
pub(crate) struct Progress {
    pub total_bytes: u64,
    interval_start_bytes: u64,
    last_interval_bytes: u64,
    idle_interval_count: u32,
}

pub(crate) fn record_received_bytes(byte_count: usize) {
    RECEIVED_BYTES.set(RECEIVED_BYTES.get() + byte_count as u64);
}

/// Records that f + 1 validators, and so an honest one, make a read wait for the read budget.
pub(crate) fn record_budget_wait() {
    BUDGET_WAIT_COUNT.set(BUDGET_WAIT_COUNT.get() + 1);
}

/// Records that the bytes which the polled future has received so far gave no result.
pub(crate) fn record_failed_attempt() {
    FAILED_ATTEMPT_COUNT.set(FAILED_ATTEMPT_COUNT.get() + 1);
}

/// Records that a read of several pages or look-ups has verified one, which restarts its timeout.
pub(crate) fn record_completed_step() {
    COMPLETED_STEP_COUNT.set(COMPLETED_STEP_COUNT.get() + 1);
}

/// Like [`tokio::time::timeout`], but repeats `period` while f + 1 validators refuse the calls that
/// `read` polls for the read budget, or while their current attempt receives at least 4 KiB/s. The
/// latter ends after 40 repetitions, 16 MiB, or failed attempts in three periods. Each verified page
/// or look-up of a longer read has these limits anew.
pub async fn limit_stall<T>(period: Duration, read: impl Future<Output = T>) -> Result<T, Elapsed> {
    let mut read = pin!(read);
    loop {
        let step = pin!(poll_fn(|context| {
            let step_count = COMPLETED_STEP_COUNT.get();
            match read.as_mut().poll(context) {
                Poll::Pending if COMPLETED_STEP_COUNT.get() != step_count => Poll::Ready(None),
                result => result.map(Some),
            }
        }));
        if let Some(output) =
            repeat_timeout(period, MAX_EXTENSION_COUNT, &AtomicU64::default(), step).await?
        {
            return Ok(output);
        }
    }
}

/// Returns the output of `read`, and the response bytes of the calls that it has polled.
pub async fn measure_received_bytes<T>(read: impl Future<Output = T>) -> (T, u64) {
    let (mut read, mut progress) = (pin!(read), Progress::default());
    let output = poll_fn(|context| progress.measure_poll(|| read.as_mut().poll(context))).await;
    (output, progress.total_bytes)
}

/// Like [`limit_stall`], but the rate is that of all reads that add to `shared_bytes`, whose responses
/// queue behind each other. Only the bytes limit the repetitions.
pub(crate) async fn limit_shared_stall<T>(
    period: Duration,
    shared_bytes: &AtomicU64,
    read: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    repeat_timeout(period, u32::MAX, shared_bytes, pin!(read)).await
}

async fn repeat_timeout<T>(
    period: Duration,
    max_extension_count: u32,
    shared_bytes: &AtomicU64,
    mut read: Pin<&mut impl Future<Output = T>>,
) -> Result<T, Elapsed> {
    let mut progress = Progress::default();
    let max_bytes = shared_bytes.load(Relaxed) + MAX_SHARED_EXTENSION_BYTES;
    let (mut extension_count, mut failed_period_count) = (0, 0);
    loop {
        let mut start_bytes = shared_bytes.load(Relaxed);
        let (mut is_over_budget, mut has_failed) = (false, false);
        let measured = poll_fn(|context| {
            let (previous_bytes, wait_count) = (progress.total_bytes, BUDGET_WAIT_COUNT.get());
            let failure_count = FAILED_ATTEMPT_COUNT.get();
            let result = progress.measure_poll(|| read.as_mut().poll(context));
            shared_bytes.fetch_add(progress.total_bytes - previous_bytes, Relaxed);
            is_over_budget |= BUDGET_WAIT_COUNT.get() != wait_count;
            if FAILED_ATTEMPT_COUNT.get() != failure_count {
                (start_bytes, has_failed) = (shared_bytes.load(Relaxed), true);
            }
            result
        });
        let result = timeout(period, measured).await;
        let end_bytes = shared_bytes.load(Relaxed);
        if result.is_ok() || progress.total_bytes > MAX_EXTENSION_BYTES || end_bytes > max_bytes {
            return result;
        }
        if is_over_budget {
            continue;
        }
        extension_count += 1;
        failed_period_count += u32::from(has_failed);
        if (end_bytes - start_bytes) as f64 <= MIN_RATE_BYTES_S * period.as_secs_f64()
            || extension_count > max_extension_count
            || failed_period_count > MAX_FAILED_PERIOD_COUNT
        {
            return result;
        }
    }
}

impl ProgressChannel {
    /// Sends what is recorded during `poll`.
    pub fn send_progress<T>(&self, poll: impl FnOnce() -> T) -> T {
        let start_values = COUNTERS.map(LocalKey::get);
        let result = poll();
        let end_values = COUNTERS.map(LocalKey::get);
        if end_values != start_values {
            for (index, increment) in self.increments.lock().iter_mut().enumerate() {
                *increment += end_values[index] - start_values[index];
            }
            self.receiver.wake();
        }
        result
    }

    /// Records what was sent for the polled future, and wakes `waker` once more is sent.
    pub fn receive_progress(&self, waker: &Waker) {
        self.receiver.register(waker);
        for (counter, increment) in
            COUNTERS.iter().zip(std::mem::take(&mut *self.increments.lock()))
        {
            counter.set(counter.get() + increment);
        }
    }
}

impl Progress {
    /// Adds the bytes that are received during `poll`.
    pub fn measure_poll<T>(&mut self, poll: impl FnOnce() -> T) -> T {
        let start_bytes = RECEIVED_BYTES.get();
        let result = poll();
        self.total_bytes += RECEIVED_BYTES.get() - start_bytes;
        result
    }

    pub fn end_interval(&mut self) {
        self.last_interval_bytes = self.total_bytes - self.interval_start_bytes;
        self.interval_start_bytes = self.total_bytes;
        self.idle_interval_count = if self.last_interval_bytes < MIN_TRANSFER_BYTES {
            self.idle_interval_count + 1
        } else {
            0
        };
    }

    /// Returns whether a large response is arriving.
    pub fn is_transferring(&self) -> bool {
        (MIN_TRANSFER_BYTES..=MAX_TRANSFER_BYTES).contains(&self.total_bytes)
            && self.idle_interval_count < MAX_IDLE_INTERVAL_COUNT
    }

    /// Returns whether such a response has been arriving since before the current interval.
    pub fn is_long_transfer(&self) -> bool {
        self.is_transferring() && self.interval_start_bytes >= MIN_TRANSFER_BYTES
    }

    /// Returns whether this transfer has run for a whole interval without reaching twice the rate of
    /// `leader`, which is ahead. Two transfers on one saturated link have similar rates.
    pub fn is_redundant(&self, leader: &Self) -> bool {
        self.is_transferring()
            && leader.is_transferring()
            && (self.last_interval_bytes + 1..=leader.total_bytes).contains(&self.total_bytes)
            && self.last_interval_bytes <= 2 * leader.last_interval_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the periods until the timeout of a read that receives 8 KiB ten times per period, and
    /// fails after each `chunks_per_attempt` of these chunks.
    async fn count_periods(chunks_per_attempt: u32) -> u32 {
        let started_at = tokio::time::Instant::now();
        let read = async {
            loop {
                for _ in 0..chunks_per_attempt {
                    tokio::time::sleep(Duration::from_millis(100)).await;
                    record_received_bytes(8 << 10);
                }
                record_failed_attempt();
                tokio::time::sleep(Duration::from_millis(450)).await;
            }
        };
        assert!(limit_stall(Duration::from_secs(1), read).await.is_err());
        started_at.elapsed().as_secs() as u32
    }

    #[tokio::test(start_paused = true)]
    async fn the_bytes_of_failed_attempts_do_not_extend_a_timeout() {
        assert_eq!(count_periods(1).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn retries_that_are_receiving_extend_a_timeout_twice() {
        // The attempts fail at 1.4 s, 3.25 s and 5.1 s.
        assert_eq!(count_periods(14).await, 6);
    }

    #[tokio::test(start_paused = true)]
    async fn an_endless_response_extends_a_timeout_by_a_fixed_factor() {
        assert_eq!(count_periods(u32::MAX).await, 1 + MAX_EXTENSION_COUNT);
    }

    #[tokio::test(start_paused = true)]
    async fn each_completed_step_has_its_own_timeout_and_byte_limit() {
        let (period, started_at) = (Duration::from_secs(10), tokio::time::Instant::now());
        let read = async {
            for _ in 0..50 {
                tokio::time::sleep(Duration::from_secs(9)).await;
                record_received_bytes(1 << 20);
                record_completed_step();
            }
            std::future::pending::<()>().await
        };
        assert!(limit_stall(period, read).await.is_err());
        assert_eq!(started_at.elapsed().as_secs(), 50 * 9 + 10);
    }

    #[tokio::test]
    async fn a_wait_for_the_read_budget_extends_a_timeout() {
        let mut delay = pin!(tokio::time::sleep(Duration::from_millis(200)));
        let read = poll_fn(|context| {
            record_budget_wait();
            delay.as_mut().poll(context)
        });
        limit_stall(Duration::from_millis(10), read).await.unwrap();
    }
}
