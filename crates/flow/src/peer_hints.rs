//! What a validator tells its clients about its peers (F2).

use std::time::Duration;

use kiravale_types::status::{PeerStatus, Status};
use kiravale_types::{Epoch, ValidatorIndex, ValidatorSet};
use rand::Rng;
use rand::seq::IndexedRandom;

use crate::{Credit, PeerReport};

/// Each list of candidates names this many validators.
const CANDIDATE_COUNT: usize = 3;
/// The most that an alternative's round trip exceeds the nearest one's. A new connection takes three.
pub(crate) const MAX_ALTERNATIVE_DETOUR: Duration = Duration::from_millis(25);
/// A peer that lags more than this is unavailable.
const MAX_PEER_LAG: Duration = Duration::from_secs(1);

/// Adds hints to the first credit of one stream, and to the next one after each change.
#[derive(Debug, Default, Clone, Copy)]
pub struct PeerReporter {
    /// The epoch, which a set change increases, the unavailable peers, and the count of measured
    /// round trips.
    reported: Option<(Epoch, ValidatorSet, usize)>,
}

impl PeerReporter {
    /// Sets `credit.alternatives` and `credit.peer_report` if they are due.
    pub fn add_hints(
        &mut self,
        credit: &mut Credit,
        status: &Status,
        get_own_index: impl FnOnce() -> ValidatorIndex,
        rng: &mut impl Rng,
    ) {
        let unavailable: ValidatorSet =
            iter_peers(status).filter(|(_, peer)| !is_available(peer)).map(|it| it.0).collect();
        let measured_count = status.peers.iter().filter(|it| it.round_trip.is_some()).count();
        let state = (status.epoch, unavailable, measured_count);
        if self.reported.replace(state) != Some(state) {
            let own_index = get_own_index();
            credit.alternatives = choose_alternatives(status, own_index, rng);
            credit.peer_report = Some(PeerReport {
                standbys: choose_standbys(status, own_index, rng),
                unavailable: unavailable.iter().filter(|&it| it != own_index).collect(),
            });
        }
    }
}

/// Draws from the available peers that are about as near as the nearest, so that clients spread out.
pub fn choose_alternatives(
    status: &Status,
    own_index: ValidatorIndex,
    rng: &mut impl Rng,
) -> Vec<ValidatorIndex> {
    let peers = sort_available_peers(status, own_index);
    let count = peers.partition_point(|it| it.0 - peers[0].0 <= MAX_ALTERNATIVE_DETOUR);
    peers[..count].sample(rng, CANDIDATE_COUNT).map(|&(_, index)| index).collect()
}

/// An outage around this validator that leaves a quorum includes at most its f - 1 nearest peers.
/// So this draws from the next quarter of the validators, which then share the displaced load.
fn choose_standbys(
    status: &Status,
    own_index: ValidatorIndex,
    rng: &mut impl Rng,
) -> Vec<ValidatorIndex> {
    let peers = sort_available_peers(status, own_index);
    let validator_count = status.peers.len();
    let quorum = validator_count - validator_count.saturating_sub(1) / 3;
    let survivors = &peers[peers.len().saturating_sub(quorum)..];
    let count = validator_count.div_ceil(4).max(CANDIDATE_COUNT).min(survivors.len());
    survivors[..count].sample(rng, CANDIDATE_COUNT).map(|&(_, index)| index).collect()
}

/// Returns them with their round trips, the nearest first.
pub(crate) fn sort_available_peers(
    status: &Status,
    own_index: ValidatorIndex,
) -> Vec<(Duration, ValidatorIndex)> {
    let mut peers: Vec<_> = iter_peers(status)
        .filter(|&(index, peer)| index != own_index && is_available(peer))
        .map(|(index, peer)| (peer.round_trip.unwrap_or(Duration::MAX), index))
        .collect();
    peers.sort_unstable();
    peers
}

fn iter_peers(status: &Status) -> impl Iterator<Item = (ValidatorIndex, &PeerStatus)> {
    (0..).map(ValidatorIndex).zip(&status.peers)
}

fn is_available(peer: &PeerStatus) -> bool {
    peer.is_alive && peer.lag <= MAX_PEER_LAG
}
