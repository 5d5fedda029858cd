//! Measures the response bytes that a future receives, which distinguish a slow call from a silent one.

use std::cell::Cell;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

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

thread_local! {
    /// A body is polled by the future that awaits it, so the increase during one poll is that future's.
    static RECEIVED_BYTES: Cell<u64> = const { Cell::new(0) };
    /// Counts like `RECEIVED_BYTES`.
    static BUDGET_WAIT_COUNT: Cell<u64> = const { Cell::new(0) };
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

/// Like [`tokio::time::timeout`], but repeats `period` while the calls that `read` polls receive at
/// least 4 KiB/s, up to 16 MiB, or while f + 1 validators refuse them for the read budget.
pub async fn limit_stall<T>(period: Duration, read: impl Future<Output = T>) -> Result<T, Elapsed> {
    limit_shared_stall(period, &AtomicU64::default(), read).await
}

/// Like [`limit_stall`], but the rate is that of all reads that add to `shared_bytes`, whose responses
/// queue behind each other.
pub(crate) async fn limit_shared_stall<T>(
    period: Duration,
    shared_bytes: &AtomicU64,
    read: impl Future<Output = T>,
) -> Result<T, Elapsed> {
    let (mut read, mut progress) = (pin!(read), Progress::default());
    let max_bytes = shared_bytes.load(Relaxed) + MAX_SHARED_EXTENSION_BYTES;
    loop {
        let start_bytes = shared_bytes.load(Relaxed);
        let mut is_over_budget = false;
        let measured = poll_fn(|context| {
            let (previous_bytes, wait_count) = (progress.total_bytes, BUDGET_WAIT_COUNT.get());
            let result = progress.measure_poll(|| read.as_mut().poll(context));
            shared_bytes.fetch_add(progress.total_bytes - previous_bytes, Relaxed);
            is_over_budget |= BUDGET_WAIT_COUNT.get() != wait_count;
            result
        });
        let result = timeout(period, measured).await;
        let end_bytes = shared_bytes.load(Relaxed);
        let is_stalled =
            (end_bytes - start_bytes) as f64 <= MIN_RATE_BYTES_S * period.as_secs_f64();
        let is_over_limit = progress.total_bytes > MAX_EXTENSION_BYTES || end_bytes > max_bytes;
        if result.is_ok() || (is_stalled && !is_over_budget) || is_over_limit {
            return result;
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
