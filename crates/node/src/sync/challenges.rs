//! Challenges (T4): reads of peers' ledgers through the client API, as an auditor makes them.
//!
//! Each validator reads a random range from one peer per second, in a random rotation, and reads
//! the ranges that a peer must serve before a switch back (S2) until it has served them.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{FuturesUnordered, StreamExt};
use kiravale_client::{Client, ClientConfig, Consortium, Error, ReadObserver};
use kiravale_consensus::{Event, Phase, Status};
use kiravale_types::evidence::Evidence;
use kiravale_types::{Committee, Position, SecretKey, ValidatorIndex, ValidatorSet};
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::common::core_handle::CoreHandle;

/// The mean time between two random challenges.
const RANDOM_INTERVAL: Duration = Duration::from_secs(1);
/// The time between two attempts at one peer, and the longest between two looks at the status.
const RETRY_INTERVAL: Duration = Duration::from_millis(500);
const RESPONSE_TIMEOUT: Duration = Duration::from_secs(5);
/// The consecutive refusals of a live peer that fail a challenge.
const MAX_REFUSAL_COUNT: usize = 4;
const MAX_RANDOM_ENTRY_COUNT: u64 = 64;

struct Challenger {
    committee: Arc<Committee>,
    client: Client,
    core: CoreHandle,
}

/// Passes evidence to the core, which gossips it.
struct EvidenceForwarder(CoreHandle);

/// Challenges the peers of `own_index` until the future is dropped.
pub(crate) async fn challenge_peers(
    consortium: Arc<Consortium>,
    own_index: ValidatorIndex,
    key: SecretKey,
    core: CoreHandle,
) {
    let committee = consortium.get_committee().clone();
    let mut peers: Vec<_> = committee.iter_validators().collect();
    peers.retain(|&peer| peer != own_index);
    let read_observer = Some(Arc::new(EvidenceForwarder(core.clone())) as _);
    let config = ClientConfig {
        submits_evidence: false,
        allow_stale: true,
        read_observer,
        ..ClientConfig::default()
    };
    let challenger = match Client::new(consortium, Arc::new(key), config) {
        Ok(client) => Challenger { committee, client, core },
        Err(error) => return tracing::error!(%error, "cannot challenge peers"),
    };
    let (mut rotation, mut busy_peers) = (Vec::new(), ValidatorSet::default());
    let mut challenges = FuturesUnordered::new();
    let mut next_random_at = Instant::now() + RANDOM_INTERVAL;
    loop {
        let status = challenger.core.get_status();
        let mut due: Vec<(ValidatorIndex, Range<u64>)> = peers
            .iter()
            .filter_map(|&peer| Some((peer, status.peers[peer.as_usize()].required_range?)))
            .map(|(peer, range)| (peer, range.start..range.end))
            .collect();
        if Instant::now() >= next_random_at {
            next_random_at = Instant::now() + RANDOM_INTERVAL.mul_f64(rand::random_range(0.5..1.5));
            if rotation.is_empty() {
                rotation.clone_from(&peers);
                rotation.shuffle(&mut rand::rng());
            }
            due.extend(rotation.pop().zip(draw_range(&status)));
        }
        for (peer, positions) in due {
            if is_challengeable(&status, peer) && busy_peers.insert(peer) {
                challenges.push(challenger.challenge_peer(peer, positions));
            }
        }
        tokio::select! {
            Some(peer) = challenges.next() => busy_peers.remove(peer),
            () = sleep_until(next_random_at.min(Instant::now() + RETRY_INTERVAL)) => {}
        }
    }
}

impl Challenger {
    /// Reads a prefix of `positions` from `peer`, reports the result, and returns `peer`.
    async fn challenge_peer(&self, peer: ValidatorIndex, positions: Range<u64>) -> ValidatorIndex {
        let client = self.client.select_validator(peer);
        let key = self.committee.get_validators()[peer.as_usize()].validator.public_key;
        let count = (positions.end - positions.start).try_into().unwrap_or(u32::MAX);
        for attempt in 1..=MAX_REFUSAL_COUNT {
            let read = client.read_range(Position(positions.start), count);
            let result = timeout(RESPONSE_TIMEOUT, read).await;
            let is_wrong = matches!(
                result,
                Ok(Err(Error::FalseResponse { .. } | Error::InvalidResponse { .. }))
            );
            self.core.set_api_reachable(peer, is_wrong || matches!(result, Ok(Ok(_))));
            match result {
                Ok(Ok(range)) if !range.entries.is_empty() => {
                    let end = positions.start + range.entries.len() as u64;
                    self.core.report_challenge(key, positions.start..end, true);
                    // The status must show the result before the next required range is chosen.
                    sleep(RETRY_INTERVAL / 10).await;
                    break;
                }
                Ok(Err(error)) if is_wrong => {
                    tracing::warn!(%error, "a peer failed a challenge");
                    self.core.report_challenge(key, positions.clone(), false);
                    sleep(RETRY_INTERVAL).await;
                    break;
                }
                // Silence and lag have their own rules (A1, S2).
                _ if !is_challengeable(&self.core.get_status(), peer) => break,
                _ if attempt == MAX_REFUSAL_COUNT => {
                    tracing::info!(%peer, ?positions, "a peer refused a challenge repeatedly");
                    self.core.report_challenge(key, positions.clone(), false);
                }
                _ => sleep(RETRY_INTERVAL * attempt as u32).await,
            }
        }
        peer
    }
}

impl ReadObserver for EvidenceForwarder {
    fn observe_evidence(&self, validator: ValidatorIndex, evidence: &Evidence, is_proven: bool) {
        if !self.0.get_status().peers.get(validator.as_usize()).is_some_and(|it| it.is_flagged) {
            let create_event = if is_proven { Event::Evidence } else { Event::UndecidedEvidence };
            self.0.push_event(create_event(Arc::new(evidence.clone())));
        }
    }
}

fn is_challengeable(status: &Status, peer: ValidatorIndex) -> bool {
    status.phase != Phase::Starting && status.peers[peer.as_usize()].is_alive
}

/// Returns `None` while this validator is behind, because the responses could fill a slow link.
fn draw_range(status: &Status) -> Option<Range<u64>> {
    if status.missing_height.is_some() {
        return None;
    }
    let start = (status.entry_count > 0).then(|| rand::random_range(0..status.entry_count))?;
    let end = start + rand::random_range(1..=MAX_RANDOM_ENTRY_COUNT);
    Some(start..end.min(status.entry_count))
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::{Epoch, Height};

    use super::*;

    #[test]
    fn evidence_that_the_reader_cannot_judge_reaches_the_core_as_undecided() {
        let (accused, core) = (ValidatorIndex(1), CoreHandle::new(Status::default()));
        let evidence = TestConsortium::new(4, 0).sign_conflicting_votes(accused, Epoch(0));
        for is_proven in [true, false] {
            EvidenceForwarder(core.clone()).observe_evidence(accused, &evidence, is_proven);
        }
        let queued = core.inbox.take_all(Some(std::time::Instant::now())).unwrap();
        let events = Vec::from_iter(queued.into_iter().map(|it| it.event));
        assert!(matches!(events[..], [Event::Evidence(_), Event::UndecidedEvidence(_)]));
    }

    #[test]
    fn a_validator_that_is_behind_draws_no_range() {
        let status = Status { entry_count: 10, ..Status::default() };
        assert!(draw_range(&status).is_some());
        assert!(draw_range(&Status { missing_height: Some(Height(9)), ..status }).is_none());
    }
}
