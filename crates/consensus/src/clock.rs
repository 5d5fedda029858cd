//! R5: block timestamps, checked against this validator's clock and against those of its peers.

use std::time::Duration;

use kiravale_types::{Timestamp, ValidatorSet};

use crate::dissemination::Environment;
use crate::readiness::{NotReady, Readiness, require_condition};

/// How far the timestamp of a proposed block may be from a voter's clock.
const MAX_CLOCK_OFFSET: Duration = Duration::from_secs(10);
/// How far it may be ahead of the clock that f + 1 validators have reached, one of them honest.
const MAX_LEAD: Duration = Duration::from_secs(2);
/// How far a proposer's clock may be ahead of the f + 1 slowest before it is corrected. A reading
/// is one message delay old.
const MAX_PROPOSER_LEAD: Duration = Duration::from_millis(500);

impl Environment {
    /// Returns the timestamp for this validator's block on a parent with timestamp `parent`.
    pub fn choose_timestamp(&self, parent: Timestamp) -> Timestamp {
        let limit = self.find_clock_range().map(|(low, _)| low.saturating_add(MAX_PROPOSER_LEAD));
        limit.map_or(self.now.wall, |limit| limit.min(self.now.wall)).max(parent)
    }

    /// The clock check of an accept or notarize vote. It is pending until a quorum's clocks are known.
    pub fn check_timestamp(&self, timestamp: Timestamp, parent: Timestamp) -> Readiness<()> {
        let (_, high) = self.find_clock_range().ok_or(NotReady::Pending)?;
        let is_ahead = timestamp.duration_since(self.now.wall) > MAX_CLOCK_OFFSET
            || timestamp.duration_since(high) > MAX_LEAD;
        // B7: a proposal waits for its proposer's disk and link, and for up to three collection times.
        let is_within_age = |excess_round_trip: Duration| {
            self.now.wall.duration_since(timestamp)
                <= MAX_CLOCK_OFFSET + 4 * (self.timing.get_vote_delay() + excess_round_trip * 3 / 2)
        };
        // The blocks that were proposed during a long round trip outlast it.
        let is_recent = is_within_age(self.timing.get_excess_round_trip())
            || is_within_age(self.peers.get_past_excess_round_trip());
        require_condition(is_recent && (!is_ahead || timestamp == parent))
    }

    /// Returns whether the own clock is over [`MAX_CLOCK_OFFSET`] outside the range of the live peers'.
    pub fn has_wrong_clock(&self) -> bool {
        let wall = self.now.wall;
        self.compute_clock_range(self.peers.get_alive()).is_some_and(|(low, high)| {
            low.duration_since(wall).max(wall.duration_since(high)) > MAX_CLOCK_OFFSET
        })
    }

    /// Uses the live validators, or if they are no quorum, the last reports of all.
    fn find_clock_range(&self) -> Option<(Timestamp, Timestamp)> {
        self.compute_clock_range(self.peers.get_alive())
            .or_else(|| self.compute_clock_range(self.get_committee().iter_validators().collect()))
    }

    /// Returns the lowest and highest clock of `validators` after dropping f at each end, or
    /// `None` without a quorum. Whatever f faulty validators report, the low end of one honest
    /// validator is at most the median of the honest clocks, and the high end of another at least that.
    fn compute_clock_range(&self, validators: ValidatorSet) -> Option<(Timestamp, Timestamp)> {
        let peers = validators.iter().filter(|&peer| peer != self.config.own_index);
        let peer_clocks = peers.filter_map(|peer| self.peers.estimate_clock(peer, self.get_time()));
        let mut clocks: Vec<_> = peer_clocks.chain([self.now.wall]).collect();
        clocks.sort_unstable();
        let committee = self.get_committee();
        let fault_limit = committee.get_fault_limit();
        (clocks.len() >= committee.get_quorum())
            .then(|| (clocks[fault_limit], clocks[clocks.len() - 1 - fault_limit]))
    }
}
