//! The first step of a graceful stop: admitted requests get their outcomes, and the core hands over.

use std::sync::atomic::Ordering;
use std::thread;
use std::time::{Duration, Instant};

use super::Api;

/// Longer than a commit in either mode. Without a quorum no wait would help.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(3);
/// In this time requests pass verification, and outcomes are written to their sockets.
const SETTLE_INTERVAL: Duration = Duration::from_millis(50);

impl Api {
    /// Refuses new requests with a hint to use other validators, and blocks until the admitted
    /// ones are answered and no peer waits for the core, or the timeout passes. It keeps voting meanwhile.
    pub fn drain_requests(&self) {
        let context = &self.0.context;
        context.core.request_stop();
        let deadline = Instant::now() + DRAIN_TIMEOUT;
        let mut was_drained = false;
        while Instant::now() < deadline {
            thread::sleep(SETTLE_INTERVAL);
            let is_core_ready = context.core.is_ready_to_stop.load(Ordering::Relaxed)
                || !context.get_membership().is_voter;
            let is_drained = is_core_ready && self.0.pending.get_key_count() == 0;
            if is_drained && was_drained {
                return;
            }
            was_drained = is_drained;
        }
        let request_count = self.0.pending.get_key_count();
        tracing::warn!(
            request_count,
            "stopping before the handover is complete; clients resend the unanswered requests"
        );
    }
}
