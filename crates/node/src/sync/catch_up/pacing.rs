//! Limits the rate of a server's chunks while live traffic waits for its link or its processors (D5).

use std::time::Duration;

use kiravale_flow::download::LIMIT_CHECK_INTERVAL;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep};

/// Holds the time at which the last chunk was due. Peers get their turns in FIFO order.
pub(super) struct ChunkPacer(Mutex<Instant>);

impl ChunkPacer {
    pub fn new() -> Self {
        Self(Mutex::new(Instant::now()))
    }

    /// Waits until `byte_count` bytes may follow the last chunk, at the bytes per second that
    /// `get_rate_limit` returns, or until that returns `None`.
    pub async fn wait_for_turn(&self, byte_count: usize, get_rate_limit: impl Fn() -> Option<u64>) {
        let mut last_due_at = self.0.lock().await;
        while let Some(bytes_per_s) = get_rate_limit() {
            let duration = Duration::from_secs_f64(byte_count as f64 / bytes_per_s.max(1) as f64);
            let (due_at, now) = (*last_due_at + duration, Instant::now());
            if due_at <= now {
                // A late timer does not lower the rate.
                *last_due_at = now - (now - due_at).min(LIMIT_CHECK_INTERVAL);
                return;
            }
            sleep((due_at - now).min(LIMIT_CHECK_INTERVAL)).await;
        }
        *last_due_at = Instant::now();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn chunks_leave_at_the_rate_limit_until_it_ends() {
        let (pacer, started_at) = (ChunkPacer::new(), Instant::now());
        let get_rate_limit = || (started_at.elapsed().as_secs() < 3).then_some(1_000_000);
        for (byte_count, expected_ms) in [(100_000, 2000..2010), (10_000_000, 3000..3060)] {
            for _ in 0..20 {
                pacer.wait_for_turn(byte_count, get_rate_limit).await;
            }
            let elapsed_ms = started_at.elapsed().as_millis();
            assert!(expected_ms.contains(&elapsed_ms), "elapsed_ms is {elapsed_ms}");
        }
    }
}
