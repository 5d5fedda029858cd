//! A1, S5: whether a validator, as the sequencer, is slower than BFT mode.

use std::time::Duration;

use kiravale_types::ValidatorIndex;

use super::{Peers, select_lowest};
use crate::dissemination::Environment;
use crate::policy::{CANDIDATE_DELAY_FACTOR, PROCESSING_MARGIN};

/// A1: returns the sync duration plus the quorum round trip of `sequencer`, if either is slow. It compares
/// an unloaded round trip with current ones, so load alone does not make the links slow.
pub(crate) fn find_slow_peer_delay(
    env: &Environment,
    sequencer: ValidatorIndex,
) -> Option<Duration> {
    let peers = &env.peers;
    let round_trip = peers.get_unloaded_quorum_round_trip(sequencer).unwrap_or_default();
    let sync_duration = peers.get_sync_duration(sequencer).unwrap_or_default();
    let is_slow = env.timing.is_disk_slow(peers, sync_duration)
        || peers.are_links_slow(round_trip, Peers::get_current_quorum_round_trip);
    is_slow.then_some(sync_duration + round_trip)
}

/// S5: returns the same for this validator, if it is slow or nearly so, under the current load or without
/// any. False reports cannot make the honest validator that is fastest by a measure slow.
pub(crate) fn find_slow_candidacy_delay(env: &Environment) -> Option<Duration> {
    let scale_delay = |delay: Duration| delay.mul_f64(CANDIDATE_DELAY_FACTOR);
    let (peers, current) = (&env.peers, env.timing.quorum_round_trip);
    let unloaded = peers.get_unloaded_quorum_round_trip(peers.own_index).unwrap_or_default();
    let sync_duration = env.backlog.get_sync_duration(env.get_time());
    let is_slow = env.timing.is_disk_slow(peers, scale_delay(sync_duration))
        || peers.are_links_slow(scale_delay(current), Peers::get_current_quorum_round_trip)
        || peers.are_links_slow(scale_delay(unloaded), Peers::get_unloaded_quorum_round_trip);
    is_slow.then_some(sync_duration + current)
}

/// A1, S5: returns whether a sequencer with `round_trip` would be slower than BFT mode, in which a quorum
/// has `common_round_trip`.
pub(crate) fn is_round_trip_slow(round_trip: Duration, common_round_trip: Duration) -> bool {
    round_trip > common_round_trip * 3 / 2 + PROCESSING_MARGIN
}

impl Peers {
    /// Compares `round_trip` with the one that a quorum has by `get_quorum_round_trip`.
    fn are_links_slow(
        &self,
        round_trip: Duration,
        get_quorum_round_trip: fn(&Self, ValidatorIndex) -> Option<Duration>,
    ) -> bool {
        self.find_common_round_trip(get_quorum_round_trip)
            .is_some_and(|common| is_round_trip_slow(round_trip, common))
    }

    pub(super) fn find_common_round_trip(
        &self,
        get_quorum_round_trip: fn(&Self, ValidatorIndex) -> Option<Duration>,
    ) -> Option<Duration> {
        let others = self.alive.iter().filter(|&peer| peer != self.own_index);
        select_lowest(others.filter_map(|peer| get_quorum_round_trip(self, peer)), self.quorum - 1)
    }

    pub(super) fn get_current_quorum_round_trip(&self, peer: ValidatorIndex) -> Option<Duration> {
        Some(Duration::from_micros(self.get_heartbeat(peer)?.quorum_round_trip_us.into()))
    }

    fn get_unloaded_quorum_round_trip(&self, validator: ValidatorIndex) -> Option<Duration> {
        let round_trips = self.alive.iter().map(|peer| 2 * self.get_link_delay(validator, peer));
        select_lowest(round_trips, self.quorum)
    }
}
