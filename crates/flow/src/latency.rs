//! The comparison of latencies, which clients and validators share (F2).

use std::time::Duration;

/// What a validator is assumed to take while nothing is measured. Most commits take less.
pub const DEFAULT_LATENCY: Duration = Duration::from_millis(400);
/// A smaller difference is within the jitter of healthy validators.
pub(crate) const LATENCY_MARGIN: Duration = Duration::from_millis(100);

/// Returns the latency above which a validator is *clearly slower* than one with `latency`.
pub(crate) fn compute_latency_limit(latency: Duration) -> Duration {
    latency.saturating_add(latency / 4 + LATENCY_MARGIN)
}
