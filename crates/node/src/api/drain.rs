//! The first step of a graceful stop: admitted requests get their outcomes.

use std::thread;
use std::time::{Duration, Instant};

use super::Api;

/// Longer than a commit in either mode. Without a quorum no wait would help.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// In this time requests pass verification, and outcomes are written to their sockets.
const SETTLE_INTERVAL: Duration = Duration::from_millis(50);

impl Api {
    /// Refuses new requests with a hint to use other validators, and blocks until the admitted
    /// ones are answered or the timeout passes. The validator keeps voting meanwhile.
    pub fn drain_requests(&self) {
        self.0.context.core.stop_admission();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        let mut was_empty = false;
        while Instant::now() < deadline {
            thread::sleep(SETTLE_INTERVAL);
            let is_empty = self.0.pending.get_key_count() == 0;
            if is_empty && was_empty {
                return;
            }
            was_empty = is_empty;
        }
        let request_count = self.0.pending.get_key_count();
        tracing::warn!(
            request_count,
            "stopping with unanswered requests; their clients resend them"
        );
    }
}
