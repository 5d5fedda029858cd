//! Takes a session's TCP connection through slow start with padding, before chunks need it.
//!
//! BBR keeps its estimate while a sender is idle, so a later burst or a fallback from datagrams finds
//! an open window (`journal/blocked-udp.md`). Each round is twice as long as the last, and waits for
//! its acknowledgement.

use std::time::Duration;

use bytes::Bytes;

use super::{Record, TICK_INTERVAL};

/// The padding in one record.
pub const PADDING_BYTES: usize = 16 << 10;
/// About TCP's initial window.
const FIRST_ROUND_BYTES: usize = PADDING_BYTES;
/// A round that takes this much longer than a round trip has filled the path, and is the last. It covers
/// a delayed acknowledgement and a retransmission.
const MAX_EXTRA_DELAY: Duration = Duration::from_secs(1);

/// The default sends nothing.
#[derive(Default)]
pub(super) struct WarmUp {
    max_round_bytes: usize,
    /// How long chunks in datagrams must need the next round before it starts.
    round_interval: Duration,
    round_bytes: usize,
    /// What still needs a turn on the uplink, and what has had one.
    unsent_bytes: usize,
    released_bytes: usize,
    is_round_open: bool,
    /// The age of the open round, or of the need for the next one.
    elapsed: Duration,
}

impl WarmUp {
    pub fn new(max_round_bytes: usize, round_interval: Duration) -> Self {
        Self { max_round_bytes, round_interval, ..Self::default() }
    }

    pub fn needs_turn(&self) -> bool {
        self.unsent_bytes > 0
    }

    pub fn release_record(&mut self) {
        if let Some(unsent_bytes) = self.unsent_bytes.checked_sub(PADDING_BYTES) {
            self.unsent_bytes = unsent_bytes;
            self.released_bytes += PADDING_BYTES;
        }
    }

    pub fn has_record(&self) -> bool {
        self.released_bytes > 0
    }

    pub fn take_record(&mut self) -> Option<Record> {
        self.released_bytes = self.released_bytes.checked_sub(PADDING_BYTES)?;
        let is_last = self.unsent_bytes + self.released_bytes == 0;
        Some(Record::Padding { is_last, bytes: Bytes::from_static(&[0; PADDING_BYTES]) })
    }

    pub fn handle_acknowledgement(&mut self) {
        (self.is_round_open, self.elapsed) = (false, Duration::ZERO);
    }

    /// `in_flight_bytes` are those that travel as datagrams.
    pub fn handle_tick(
        &mut self,
        is_udp_blocked: bool,
        in_flight_bytes: usize,
        round_trip: Duration,
    ) {
        let round_bytes = FIRST_ROUND_BYTES.max(2 * self.round_bytes);
        if self.is_round_open {
            self.elapsed += TICK_INTERVAL;
            if self.elapsed > round_trip + MAX_EXTRA_DELAY {
                *self = Self { released_bytes: self.released_bytes, ..Self::default() };
            }
        } else if round_bytes <= self.max_round_bytes
            && (is_udp_blocked || round_bytes <= 2 * in_flight_bytes)
        {
            self.elapsed += TICK_INTERVAL;
            if is_udp_blocked || self.elapsed >= self.round_interval {
                (self.round_bytes, self.unsent_bytes) = (round_bytes, round_bytes);
                (self.is_round_open, self.elapsed) = (true, Duration::ZERO);
            }
        }
    }
}
