//! Suspends the keepalives of an unused bulk connection while the control connection shows that the
//! path works.
//!
//! A side expects keepalives for a while after its last write. The peer sends them for longer after
//! it has read that write, so the two sides need no agreement.

use std::sync::atomic::{AtomicU32, Ordering};

use tokio::sync::Notify;

/// In keepalive intervals.
const EXPECTED_INTERVAL_COUNT: u32 = 3;
const SENT_INTERVAL_COUNT: u32 = 7;

#[derive(Default)]
pub(super) struct BulkKeepalive {
    /// The remaining intervals in which keepalives are expected, and in which they are sent.
    expected_count: AtomicU32,
    sent_count: AtomicU32,
    reader_notify: Notify,
}

impl BulkKeepalive {
    /// Starts keepalives in both directions.
    pub fn restart_exchange(&self) {
        self.record_write();
        self.record_read();
    }

    /// Records a write other than a keepalive.
    pub fn record_write(&self) {
        if self.expected_count.swap(EXPECTED_INTERVAL_COUNT, Ordering::Relaxed) == 0 {
            self.reader_notify.notify_one();
        }
    }

    /// Records a read other than of keepalives.
    pub fn record_read(&self) {
        self.sent_count.store(SENT_INTERVAL_COUNT, Ordering::Relaxed);
    }

    /// Ends an interval, and returns whether the peer may expect a keepalive.
    pub fn end_interval(&self) -> bool {
        let decrement_count = |count: &AtomicU32| {
            count.fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1)).is_ok()
        };
        decrement_count(&self.expected_count);
        decrement_count(&self.sent_count)
    }

    pub fn is_expected(&self) -> bool {
        self.expected_count.load(Ordering::Relaxed) > 0
    }

    pub async fn wait_until_expected(&self) {
        while !self.is_expected() {
            self.reader_notify.notified().await;
        }
    }
}
