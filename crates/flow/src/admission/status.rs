//! What admission derives from the status of its validator's core.

use kiravale_types::status::{Phase, Status};

use crate::RefusalCause;

/// The most bytes, besides one request, between the queue and the core. The verification pool
/// accepts as many of the smallest requests.
pub const MAX_TRANSIT_BYTES: usize = 3 << 20;

/// The capacity of the validator's lane.
#[derive(Debug, Clone, Copy)]
pub struct Lane {
    /// The rate that its peers grant it.
    pub rate_bytes_s: u64,
    /// The bytes that it accepts now. One request may exceed a value above 0.
    pub free_bytes: u64,
    /// Whether the core itself accepts nothing.
    pub is_full: bool,
}

impl Lane {
    /// `transit_bytes` have left the queue, and `status` does not count them yet.
    pub fn from_status(status: &Status, transit_bytes: usize) -> Self {
        let window_bytes = if status.refusal.is_some() { 0 } else { status.free_window_bytes };
        let free_bytes = window_bytes.min(MAX_TRANSIT_BYTES).saturating_sub(transit_bytes);
        Self {
            rate_bytes_s: status.lane_rate_bytes_s,
            free_bytes: free_bytes as u64,
            is_full: window_bytes == 0,
        }
    }
}

/// Returns why clients must use another validator. A full lane only makes them wait.
pub fn find_failure(status: &Status) -> Option<RefusalCause> {
    match status.phase {
        Phase::Starting => Some(RefusalCause::NotReady),
        _ => status.refusal.map(RefusalCause::from).filter(|cause| cause.is_failure()),
    }
}
