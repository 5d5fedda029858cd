//! The state of the cluster, combined from what each validator reports.
//!
//! Statuses have no proof. Medians keep f faulty validators from choosing the figures that the page
//! shows about others.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use futures::future::join_all;
use kiravale_client::ValidatorStatus;
use kiravale_proto::COMMIT_LATENCY_BOUNDS_MS;
use kiravale_types::status::{PeerStatus, Phase};
use kiravale_types::{Digest, Height, Position, ValidatorIndex};
use parking_lot::Mutex;
use serde::Serialize;
use tokio::time::{Instant, timeout};

use super::Console;
use crate::commands::mode_reasons::{count_blockers, describe_abort};
use crate::commands::status::describe_pending_changes;

/// An overview waits this long for new statuses, and then uses the previous ones.
const REFRESH_TIMEOUT: Duration = Duration::from_millis(500);
/// A validator whose last answer is older is shown as not answering.
const MAX_STATUS_AGE: Duration = Duration::from_secs(3);

/// Validators are queried only while a page asks, and each at most once at a time.
#[derive(Default)]
pub(super) struct StatusCache(Mutex<HashMap<ValidatorIndex, CacheSlot>>);

#[derive(Default)]
struct CacheSlot {
    is_querying: bool,
    last_result: Option<(Instant, Result<ValidatorStatus, String>)>,
}

#[derive(Serialize)]
pub(super) struct Overview {
    name: String,
    ledger_id: Digest,
    quorum: usize,
    /// The median by epoch and height. `None` if no validator answers.
    status: Option<ValidatorStatus>,
    /// The cause of the last abort of `status`.
    last_abort: Option<String>,
    /// Those that over a third of the statuses have, or that a validator reports about itself.
    blockers: Vec<String>,
    unconfirmed_blockers: Vec<String>,
    validators: Vec<ValidatorRow>,
    commit_latency_bounds_ms: &'static [u32],
}

#[derive(Serialize)]
struct ValidatorRow {
    member: String,
    /// Why it gave no status.
    error: Option<String>,
    phase: Option<Phase>,
    commit_latency_counts: Vec<u64>,
    is_alive: bool,
    /// As of its last heartbeat, like `height`.
    lag_ms: Option<u128>,
    /// `None` if no validator has heard from it since its own start.
    height: Option<Height>,
    is_flagged: bool,
    is_suspended: bool,
    /// The last evidence entry against it.
    evidence_position: Option<Position>,
}

pub(super) async fn get_overview(State(console): State<Arc<Console>>) -> Json<Overview> {
    let committee = console.connection.get_consortium().get_committee();
    let refreshes = committee.iter_validators().map(|validator| {
        // A task, so that a slow connection attempt outlives this request.
        timeout(REFRESH_TIMEOUT, tokio::spawn(refresh_status(console.clone(), validator)))
    });
    join_all(refreshes).await;
    let results: Vec<_> = committee
        .iter_validators()
        .map(|validator| console.statuses.get_result(validator))
        .collect();
    let statuses: Vec<_> = results.iter().flatten().collect();
    let status = select_median(statuses.clone(), |status| (status.epoch, status.height));
    let members = committee.iter_validators().zip(committee.get_validators()).zip(&results);
    let validators = members.map(|((index, member), result)| {
        let observations = statuses.iter().filter_map(|status| status.peers.get(index.as_usize()));
        let observations: Vec<&PeerStatus> = observations.collect();
        let has_majority = |predicate: fn(&PeerStatus) -> bool| {
            2 * observations.iter().filter(|peer| predicate(peer)).count() > observations.len()
        };
        let heights = observations.iter().filter(|peer| peer.is_alive || peer.height > Height(0));
        let own_status = result.as_ref().ok();
        let mut convictions = status.iter().flat_map(|status| status.convictions.iter());
        let conviction = convictions.rfind(|item| item.accused == member.validator.public_key);
        ValidatorRow {
            member: member.name.clone(),
            error: result.as_ref().err().cloned(),
            phase: own_status.map(|status| status.phase),
            commit_latency_counts: own_status
                .map_or_else(Vec::new, |status| status.commit_latency_counts.clone()),
            is_alive: has_majority(|peer| peer.is_alive),
            is_flagged: has_majority(|peer| peer.is_flagged),
            is_suspended: 2 * statuses.iter().filter(|it| it.suspended.contains(&index)).count()
                > statuses.len(),
            height: select_median(heights.map(|peer| peer.height).collect(), |&height| height),
            lag_ms: select_median(observations, |peer| peer.lag).map(|peer| peer.lag.as_millis()),
            evidence_position: conviction.map(|conviction| conviction.position),
        }
    });
    let (blockers, unconfirmed_blockers): (Vec<_>, Vec<_>) =
        count_blockers(&statuses).into_iter().partition(|it| it.is_confirmed);
    Json(Overview {
        name: console.connection.get_consortium().get_genesis().name.clone(),
        ledger_id: *committee.get_ledger_id(),
        quorum: committee.get_quorum(),
        validators: validators.collect(),
        blockers: blockers.iter().map(ToString::to_string).collect(),
        unconfirmed_blockers: unconfirmed_blockers.iter().map(ToString::to_string).collect(),
        last_abort: status.and_then(|status| describe_abort(status, &committee)),
        status: status.cloned(),
        commit_latency_bounds_ms: &COMMIT_LATENCY_BOUNDS_MS,
    })
}

/// Returns the open proposals and the staged protocols, as lines of text.
pub(super) async fn get_pending_changes(State(console): State<Arc<Console>>) -> Json<Vec<String>> {
    Json(describe_pending_changes(&console.connection).await)
}

async fn refresh_status(console: Arc<Console>, validator: ValidatorIndex) {
    let Console { connection, statuses, .. } = &*console;
    if std::mem::replace(&mut statuses.0.lock().entry(validator).or_default().is_querying, true) {
        return;
    }
    // A status is as old as its query: this process may have been suspended before it read it.
    let queried_at = Instant::now();
    let result = connection.query_status(validator).await;
    let time = if result.is_ok() { queried_at } else { Instant::now() };
    let has_failed = result.is_err();
    let slot = CacheSlot { is_querying: has_failed, last_result: Some((time, result)) };
    statuses.0.lock().insert(validator, slot);
    if has_failed {
        // It may have another key in a later validator set.
        let client = connection.client.select_validator(validator);
        let _ = connection.limit_wait(client.fetch_set_changes()).await;
        statuses.0.lock().entry(validator).or_default().is_querying = false;
    }
}

impl StatusCache {
    fn get_result(&self, validator: ValidatorIndex) -> Result<ValidatorStatus, String> {
        match self.0.lock().get(&validator).and_then(|slot| slot.last_result.as_ref()) {
            Some((time, result)) if time.elapsed() < MAX_STATUS_AGE => result.clone(),
            _ => Err(format!("validator {validator} has not answered yet")),
        }
    }
}

fn select_median<T, Key: Ord>(mut items: Vec<T>, get_key: impl Fn(&T) -> Key) -> Option<T> {
    items.sort_by_key(get_key);
    let index = items.len() / 2;
    items.into_iter().nth(index)
}
