//! What admission derives from the status of its validator's core.

use std::time::Duration;

use kiravale_types::ValidatorIndex;
use kiravale_types::status::{Phase, Status};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::RefusalCause;

/// The most bytes, besides one request, between the queue and the core. The verification pool
/// accepts as many of the smallest requests.
pub const MAX_TRANSIT_BYTES: usize = 768 << 10;
/// A hint names this many validators.
const ALTERNATIVE_COUNT: usize = 3;
/// The most that a hinted peer's round trip exceeds the nearest one's. A failover takes four.
const MAX_ALTERNATIVE_DETOUR: Duration = Duration::from_millis(25);
/// A peer that lags more than this is not named in a hint.
const MAX_ALTERNATIVE_LAG: Duration = Duration::from_secs(1);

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

/// Draws from the live peers that are about as near as the nearest, so that clients spread out.
pub fn choose_alternatives(
    status: &Status,
    own_index: ValidatorIndex,
    rng: &mut impl Rng,
) -> Vec<ValidatorIndex> {
    let mut peers: Vec<_> = (0..)
        .map(ValidatorIndex)
        .zip(&status.peers)
        .filter(|&(index, peer)| {
            index != own_index && peer.is_alive && peer.lag <= MAX_ALTERNATIVE_LAG
        })
        .map(|(index, peer)| (peer.round_trip.unwrap_or(Duration::MAX), index))
        .collect();
    let nearest = peers.iter().min().map_or(Duration::ZERO, |&(round_trip, _)| round_trip);
    peers.retain(|&(round_trip, _)| round_trip - nearest <= MAX_ALTERNATIVE_DETOUR);
    peers.sample(rng, ALTERNATIVE_COUNT).map(|&(_, index)| index).collect()
}
