//! Takes a lane's TCP connection through slow start with padding, if UDP is blocked.
//!
//! BBR keeps its estimate while a sender is idle, so a later burst finds an open window
//! (`journal/blocked-udp.md`). Each round is twice as long as the last, and waits for its acknowledgement.

use std::time::Duration;

use super::TICK_INTERVAL;

/// About TCP's initial window.
const FIRST_ROUND_BYTES: usize = 16 << 10;
/// A round that takes this much longer than a round trip has filled the path, and is the last. It covers
/// a delayed acknowledgement and a retransmission.
const MAX_EXTRA_DELAY: Duration = Duration::from_secs(1);

/// The default sends nothing.
#[derive(Default)]
pub(super) struct WarmUp {
    max_round_bytes: usize,
    round_bytes: usize,
    unsent_bytes: usize,
    round_duration: Duration,
    /// One more than the sequence number of the last padding.
    end_sequence: u64,
}

impl WarmUp {
    pub fn new(max_round_bytes: usize) -> Self {
        Self { max_round_bytes, ..Self::default() }
    }

    pub fn get_unsent_bytes(&self) -> usize {
        self.unsent_bytes
    }

    pub fn record_padding(&mut self, byte_count: usize, sequence: u64) {
        self.unsent_bytes = self.unsent_bytes.saturating_sub(byte_count);
        self.end_sequence = sequence + 1;
    }

    pub fn handle_tick(
        &mut self,
        is_udp_blocked: bool,
        acknowledged_count: u64,
        round_trip: Duration,
    ) {
        if !is_udp_blocked {
            self.unsent_bytes = 0;
        } else if self.unsent_bytes > 0 || acknowledged_count < self.end_sequence {
            self.round_duration += TICK_INTERVAL;
            if self.round_duration > round_trip + MAX_EXTRA_DELAY {
                *self = Self::default();
            }
        } else if let round_bytes = FIRST_ROUND_BYTES.max(2 * self.round_bytes)
            && round_bytes <= self.max_round_bytes
        {
            (self.round_bytes, self.unsent_bytes, self.round_duration) =
                (round_bytes, round_bytes, Duration::ZERO);
        }
    }
}
