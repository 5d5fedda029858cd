//! Sets the catch-up goal of a follower, which receives no heartbeats, from the validators' heights.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_client::{Client, Error, ValidatorClient};
use kiravale_network::PROTOCOL_VERSION;
use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Committee, Digest, Height, PublicKey, ValidatorIndex, ValidatorSet};
use tokio::sync::watch;
use tokio::time::sleep;

use super::{CatchUpGoal, Query, Request, Response};
use crate::common::core_handle::CoreHandle;

/// The time between two polls of one validator, and so roughly the lag of a follower.
const POLL_INTERVAL: Duration = Duration::from_millis(200);
/// The further delay of a poll that meets an unknown key, and so takes three handshakes.
const SET_QUERY_DELAY: Duration = Duration::from_secs(1);
/// A validator whose last answer is this much older than another's is no source.
const MAX_REPORT_AGE: Duration = Duration::from_secs(1);

/// One validator's unverified claim.
struct HeightReport {
    height: Height,
    round_trip: Duration,
    received_at: Instant,
}

/// What a validator refuses of a poll.
enum Refusal {
    Version,
    Key,
}

/// Polls every other validator independently, so that those that hang delay nothing. It never returns.
pub async fn poll_heights(
    goal: watch::Sender<CatchUpGoal>,
    committee: Arc<Committee>,
    own_key: PublicKey,
    client: Client,
    core: CoreHandle,
) {
    let own_index = committee.find_validator(&own_key);
    let peers = committee.iter_validators().filter(|&peer| Some(peer) != own_index);
    let mut polls: FuturesUnordered<_> =
        peers.map(|peer| poll_height(client.select_validator(peer), Duration::ZERO)).collect();
    let (mut reports, mut refusing_peers) = (HashMap::new(), ValidatorSet::default());
    let mut key_refusers = ValidatorSet::default();
    while let Some((client, result)) = polls.next().await {
        let peer = client.get_validator();
        polls.push(poll_height(client, POLL_INTERVAL));
        reports.remove(&peer);
        match result {
            Ok(Some(report)) => {
                refusing_peers.remove(peer);
                key_refusers.remove(peer);
                reports.insert(peer, report);
                reports.retain(|_, it| it.received_at.elapsed() < MAX_REPORT_AGE);
                goal.send_replace(build_goal(&reports, core.get_status().height, &committee));
            }
            Ok(None) => {}
            Err(Refusal::Version) => _ = refusing_peers.insert(peer),
            Err(Refusal::Key) => _ = key_refusers.insert(peer),
        }
        core.is_key_refused.send_replace(key_refusers.len() >= committee.get_weak_quorum());
        let is_refused = refusing_peers.iter().count() >= committee.get_weak_quorum();
        if core.set_version_refused(is_refused) && is_refused {
            tracing::error!(
                "the validators refuse validator protocol version {PROTOCOL_VERSION}: run their release"
            );
        }
    }
}

async fn poll_height(
    client: ValidatorClient,
    delay: Duration,
) -> (ValidatorClient, Result<Option<HeightReport>, Refusal>) {
    sleep(delay).await;
    let (started_at, query) = (Instant::now(), Query::Height);
    let request = Request {
        protocol_version: PROTOCOL_VERSION,
        set_number: 0,
        request_id: 0,
        timeout_ms: u32::MAX,
        recent_head: Digest::ZERO,
        query,
    };
    let mut answer = client.send_catch_up_request(encode(&request).into()).await;
    // A follower with a refused key cannot learn rotated keys, but a key succession proves the refusal.
    if answer.as_ref().is_err_and(Error::is_unknown_server_key) {
        sleep(SET_QUERY_DELAY).await;
        answer = client.fetch_set_changes().await.and(answer);
    }
    if let Err(Error::Unauthenticated { .. }) = answer {
        return (client, Err(Refusal::Key));
    }
    let result = answer.ok().transpose().or(Err(Refusal::Version)).map(|frame| {
        let Response::Height(height) = decode(&frame?).ok()? else { return None };
        Some(HeightReport { height, round_trip: started_at.elapsed(), received_at: Instant::now() })
    });
    (client, result)
}

/// The target is a height that an honest validator has, or else the next one.
fn build_goal(
    reports: &HashMap<ValidatorIndex, HeightReport>,
    own_height: Height,
    committee: &Committee,
) -> CatchUpGoal {
    let mut ahead: Vec<_> = reports.iter().filter(|(_, it)| it.height > own_height).collect();
    ahead.sort_by_key(|(_, it)| std::cmp::Reverse(it.height));
    let confirmed = ahead.get(committee.get_fault_limit());
    let target_height = confirmed.map_or(own_height.next(), |(_, it)| it.height);
    ahead.sort_by_key(|(_, it)| it.round_trip);
    CatchUpGoal {
        target_height,
        is_target_final: false,
        sources: ahead.into_iter().map(|(&peer, _)| peer).collect(),
    }
}
