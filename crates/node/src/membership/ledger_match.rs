//! The Match of a validator that a quorum has added or reinstated (G3).

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::time::{Duration, Instant};

use kiravale_ledger::CheckReport;
use kiravale_types::governance::GovernanceEntry;
use tokio::time::sleep;

use super::voting_preconditions::check_voting_preconditions;
use crate::membership::governance_submitter::GovernanceSubmitter;
use crate::storage::data_directory::find_own_descriptor;
use crate::storage::log_recovery::replace_lost_log;
use crate::sync::integrity::IntegrityContext;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The delay after a submission, in which the ledger normally receives the entry.
const RETRY_DELAY: Duration = Duration::from_secs(5);
const LOG_INTERVAL: Duration = Duration::from_secs(60);
/// A validator joins only once a recent certified head is at most this far ahead of its ledger.
const MAX_LAG: Duration = Duration::from_secs(5);

/// Re-reads the whole ledger (S1) and submits a Match whenever the registry awaits one from
/// the key of `submitter`. It never returns.
pub(crate) async fn submit_matches(
    submitter: GovernanceSubmitter,
    is_api_bound: Arc<AtomicBool>,
    integrity: Arc<IntegrityContext>,
) {
    let GovernanceSubmitter { client, key, api } = &submitter;
    let own_key = key.get_public_key();
    let mut logged_at: Option<Instant> = None;
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_awaited = || api.get_chain_state().registry.find_match_height(&own_key).is_some();
        if !is_awaited() {
            continue;
        }
        let Ok(Some(latest)) = client.get_latest_head().await else { continue };
        let ledger_time = latest.header.timestamp;
        let lag = ledger_time.duration_since(api.get_chain_state().header.timestamp);
        if lag > MAX_LAG || !is_awaited() {
            continue;
        }
        if !could_vote(&submitter, &is_api_bound, &mut logged_at).await {
            continue;
        }
        // After its linearizable read, the client knows every set in which the key can have voted (G5).
        let committee = client.get_consortium().get_committee();
        let is_key_unused = find_own_descriptor(&committee, key).is_none();
        let integrity = integrity.clone();
        let check = tokio::task::spawn_blocking(move || check_storage(&integrity, is_key_unused));
        let Ok(Some(CheckReport { height, head, .. })) = check.await else { continue };
        // The re-read may have taken hours, and the seal directly follows the Match.
        while is_awaited() && !could_vote(&submitter, &is_api_bound, &mut logged_at).await {}
        match submitter.submit_entry(&GovernanceEntry::Match { height, head }).await {
            Ok(certificate) => {
                tracing::info!(%height, position = %certificate.entry.position, "recorded a Match");
            }
            Err(error) => tracing::warn!(%error, "cannot record a Match"),
        }
        sleep(RETRY_DELAY).await;
    }
}

/// Returns `false` only after [`RETRY_DELAY`].
async fn could_vote(
    submitter: &GovernanceSubmitter,
    is_api_bound: &AtomicBool,
    logged_at: &mut Option<Instant>,
) -> bool {
    let Err(error) = check_voting_preconditions(submitter, is_api_bound).await else { return true };
    if logged_at.is_none_or(|time| time.elapsed() >= LOG_INTERVAL) {
        *logged_at = Some(Instant::now());
        let cause = format!("{error:#}");
        tracing::error!(cause, "withholding the Match of a validator that could not vote");
    }
    sleep(RETRY_DELAY).await;
    false
}

/// A candidate, for which `is_key_unused` holds, also needs a vote log. Without one it would have to rejoin
/// (D4) in a set whose quorum already counts it.
fn check_storage(integrity: &IntegrityContext, is_key_unused: bool) -> Option<CheckReport> {
    let report = integrity.check_whole_ledger()?;
    let files = integrity.identity_files.lock();
    let (secret, lock) = (files.secret_file.get_secret(), &files.guard.log_lock);
    if is_key_unused
        && let Err(error) = replace_lost_log(&files.disk, &files.data_directory, &secret, lock)
    {
        tracing::error!(%error, "cannot record a Match without a vote log");
        return None;
    }
    Some(report)
}
