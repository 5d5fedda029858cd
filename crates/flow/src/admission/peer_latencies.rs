//! F2: what a validator knows of its peers' latencies, from their status.
//!
//! Its *neighbors*, the nearest peers, are the targets of its redirects. All of them may be faulty, and
//! claim room to attract clients. So f + 1 of the 2f + 1 nearest peers must be faster. It asks the distant
//! ones often only while the neighbors claim that, so a stall or an overload costs few queries.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use kiravale_types::status::Status;

use crate::latency::{LATENCY_MARGIN, compute_latency_limit};
use crate::peer_hints::{MAX_ALTERNATIVE_DETOUR, sort_available_peers};
use crate::{MIN_REDIRECT_TARGET_COUNT, StatusReport};

const NEIGHBOR_COUNT: usize = 5;
/// The interval between the queries to one peer, while a redirect depends on its answer.
const URGENT_QUERY_INTERVAL: Duration = Duration::from_millis(200);
/// The same for a neighbor otherwise, and after an urgent query without an answer.
const NEIGHBOR_QUERY_INTERVAL: Duration = Duration::from_secs(2);
/// The same for any other peer. It keeps the connection open.
const DISTANT_QUERY_INTERVAL: Duration = Duration::from_secs(60);
/// An answer counts for this long after the last query.
const ANSWER_LIFETIME: Duration = Duration::from_secs(3);

#[derive(Default)]
pub(super) struct PeerLatencies {
    peers: BTreeMap<ValidatorIndex, Peer>,
    fault_limit: usize,
}

#[derive(Default)]
struct Peer {
    /// For a neighbor, by how much its round trip exceeds the nearest one's. A slow validator adds to all.
    detour: Option<Duration>,
    /// The time of the last query, and the highest delay of a member then.
    query: Option<(Duration, Duration)>,
    is_answered: bool,
    /// The last answer, and the delay of its query.
    answer: Option<(StatusReport, Duration)>,
}

/// Where a member's clients would be served clearly sooner.
pub(super) struct FasterNeighbors {
    pub validators: Vec<ValidatorIndex>,
    pub latency: Duration,
}

impl Peer {
    /// Returns the latency that a client of this validator would have there.
    fn get_latency(&self) -> Option<Duration> {
        let (report, _) = self.answer.filter(|(report, _)| report.is_ready)?;
        Some(report.latency.saturating_add(self.detour.unwrap_or_default()))
    }

    /// Returns that if the peer has room, and both `delay` and the delay of the query exceed its limit. A
    /// past delay must not meet a later answer, nor a present one an earlier answer.
    fn get_lower_latency(
        &self,
        delay: Duration,
        compute_limit: fn(Duration) -> Duration,
    ) -> Option<Duration> {
        let (_, queried_delay) = self.answer.filter(|(report, _)| !report.is_overloaded)?;
        self.get_latency().filter(|&latency| compute_limit(latency) < delay.min(queried_delay))
    }
}

impl PeerLatencies {
    pub fn update_peers(&mut self, status: &Status, own_index: ValidatorIndex, now: Duration) {
        self.fault_limit = status.peers.len().saturating_sub(1) / 3;
        let (sorted, mut previous) =
            (sort_available_peers(status, own_index), std::mem::take(&mut self.peers));
        let count = NEIGHBOR_COUNT.max(2 * self.fault_limit + 1);
        for (rank, &(round_trip, index)) in sorted.iter().take(count).enumerate() {
            let mut peer = previous.remove(&index).unwrap_or_default();
            peer.detour = (rank < NEIGHBOR_COUNT).then(|| round_trip - sorted[0].0);
            if peer.query.is_some_and(|(time, _)| time + ANSWER_LIFETIME <= now) {
                peer.answer = None;
            }
            self.peers.insert(index, peer);
        }
    }

    /// Returns the peers to ask now. `delay` is the highest of any member.
    pub fn start_queries(&mut self, delay: Duration, now: Duration) -> Vec<ValidatorIndex> {
        let is_slow = self.get_reference().is_none_or(|it| compute_latency_limit(it) < delay);
        // This begins early, so that the confirmations arrive with the answers that need them.
        let neighbors = self.peers.values().filter(|peer| peer.detour.is_some());
        let claims = neighbors
            .flat_map(|it| it.get_lower_latency(delay, |it| it.saturating_add(LATENCY_MARGIN)));
        let needs_confirmation = claims.count() >= MIN_REDIRECT_TARGET_COUNT;
        let due = self.peers.iter_mut().filter_map(|(&index, peer)| {
            let (is_urgent, idle_interval) = match peer.detour {
                Some(_) => (is_slow || needs_confirmation, NEIGHBOR_QUERY_INTERVAL),
                None => (needs_confirmation, DISTANT_QUERY_INTERVAL),
            };
            let interval = match is_urgent {
                true if peer.is_answered => URGENT_QUERY_INTERVAL,
                true => NEIGHBOR_QUERY_INTERVAL,
                false => idle_interval,
            };
            peer.query.is_none_or(|(time, _)| time + interval <= now).then(|| {
                if !std::mem::take(&mut peer.is_answered) {
                    peer.answer = None;
                }
                peer.query = Some((now, delay));
                index
            })
        });
        due.collect()
    }

    pub fn record_answer(&mut self, index: ValidatorIndex, report: StatusReport) {
        if let Some(peer) = self.peers.get_mut(&index)
            && let Some((_, delay)) = peer.query
        {
            (peer.answer, peer.is_answered) = (Some((report, delay)), true);
        }
    }

    /// Returns the second lowest latency of the neighbors, which one false report cannot lower.
    pub fn get_reference(&self) -> Option<Duration> {
        let neighbors = self.peers.values().filter(|peer| peer.detour.is_some());
        let mut latencies = Vec::from_iter(neighbors.flat_map(Peer::get_latency));
        latencies.sort_unstable();
        latencies.get(MIN_REDIRECT_TARGET_COUNT - 1).copied()
    }

    /// Returns the nearest neighbors that are clearly faster than `delay`, if an honest peer is too.
    pub fn find_faster_neighbors(&self, delay: Duration) -> Option<FasterNeighbors> {
        let faster = self.peers.iter().filter_map(|(&index, peer)| {
            Some((peer.detour, peer.get_lower_latency(delay, compute_latency_limit)?, index))
        });
        if faster.clone().count() <= self.fault_limit {
            return None;
        }
        let faster = faster.filter_map(|(detour, latency, index)| Some((detour?, latency, index)));
        let mut faster = Vec::from_iter(faster);
        faster.sort_unstable();
        let &(detour, latency, _) = faster.get(MIN_REDIRECT_TARGET_COUNT - 1)?;
        let max_detour = detour.max(faster[0].0.saturating_add(MAX_ALTERNATIVE_DETOUR));
        let validators = faster.iter().filter(|it| it.0 <= max_detour).map(|it| it.2).collect();
        Some(FasterNeighbors { validators, latency })
    }
}
