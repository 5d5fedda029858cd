//! The Match of a validator that a quorum has added or reinstated (G3).

use std::sync::Arc;
use std::time::Duration;

use kiravale_client::Client;
use kiravale_ledger::CheckReport;
use kiravale_types::governance::GovernanceEntry;
use tokio::time::sleep;

use crate::api::Api;
use crate::driver::integrity::IntegrityContext;
use crate::governance_submitter::GovernanceSubmitter;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The delay after a submission, in which the ledger normally receives the entry.
const RETRY_DELAY: Duration = Duration::from_secs(5);
/// A validator joins only once a recent certified head is at most this far ahead of its ledger.
const MAX_LAG: Duration = Duration::from_secs(5);

/// Re-reads the whole ledger (S1) and submits a Match whenever the registry awaits one from
/// the key of `submitter`. It never returns.
pub(crate) async fn submit_matches(
    submitter: GovernanceSubmitter,
    integrity: Arc<IntegrityContext>,
) {
    let GovernanceSubmitter { client, key, api } = &submitter;
    let own_key = key.get_public_key();
    loop {
        sleep(CHECK_INTERVAL).await;
        let is_awaited = || api.get_chain_state().registry.find_match_height(&own_key).is_some();
        if !is_awaited() || !is_caught_up(client, api).await || !is_awaited() {
            continue;
        }
        let integrity = integrity.clone();
        let check = tokio::task::spawn_blocking(move || integrity.check_whole_ledger());
        let Ok(Some(CheckReport { height, head, .. })) = check.await else { continue };
        match submitter.submit_entry(&GovernanceEntry::Match { height, head }).await {
            Ok(certificate) => {
                tracing::info!(%height, position = %certificate.entry.position, "recorded a Match");
            }
            Err(error) => tracing::warn!(%error, "cannot record a Match"),
        }
        sleep(RETRY_DELAY).await;
    }
}

async fn is_caught_up(client: &Client, api: &Api) -> bool {
    let Ok(Some(latest)) = client.get_latest_head().await else { return false };
    latest.header.timestamp.duration_since(api.get_chain_state().header.timestamp) <= MAX_LAG
}
