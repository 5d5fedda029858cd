//! What a validator checks before its Match, so that it does not join as one more fault.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_network::socket::bind_listener;
use tokio::time::timeout;

use crate::NodeConfig;
use crate::membership::governance_submitter::GovernanceSubmitter;

/// The most by which the clocks of two correct validators differ (R5).
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);

/// Fails with the cause for which the validator could not vote.
pub(super) async fn check_voting_preconditions(
    submitter: &GovernanceSubmitter,
    config: &NodeConfig,
) -> Result<()> {
    let (key, state) = (&submitter.key, submitter.api.get_chain_state());
    let member = (state.registry.get_members().iter())
        .find(|member| member.validator.keys.public_key == key.get_public_key())
        .context("no member has the validator key")?;
    ensure!(
        member.validator.keys.vrf_key == key.get_vrf_public_key(),
        "the approved vrf_key of member {:?} is not derived from its validator key",
        member.validator.name
    );
    // The validator already listens on a configured address, and on that of a member of its set.
    if let (None, Some(addresses)) = (member.index, &member.validator.addresses) {
        // Both stay bound until the end of the loop, because they may conflict with each other.
        let mut listeners = Vec::new();
        for (name, configured, address) in [
            ("peer", config.peer_listen_address, &addresses.peer_address),
            ("api", config.api_listen_address, &addresses.api_address),
        ] {
            if configured.is_none() {
                listeners.push(bind_listener(address).await.with_context(|| {
                    format!(
                        "cannot listen on {name}_address {address:?}; behind NAT, set \
                         peer_listen_address and api_listen_address"
                    )
                })?);
            }
        }
    }
    check_clock(submitter).await
}

/// Returns the first result on which f + 1 validators agree, and succeeds if there is none.
async fn check_clock(submitter: &GovernanceSubmitter) -> Result<()> {
    let (client, clock) = (&submitter.client, &submitter.api.get_context().clock);
    let compare_clock = |validator| async move {
        let (client, start_time) = (client.select_validator(validator), clock.read_block_time());
        let status = timeout(QUERY_TIMEOUT, client.get_status()).await.ok()?.ok()?;
        let lag = status.block_clock.duration_since(clock.read_block_time());
        Some((lag, start_time.duration_since(status.block_clock)))
    };
    let committee = client.get_consortium().get_committee();
    let mut queries: FuturesUnordered<_> = committee.iter_validators().map(compare_clock).collect();
    let (mut match_count, mut mismatch_count) = (0, 0);
    while match_count < committee.get_weak_quorum()
        && let Some(response) = queries.next().await
    {
        let Some((lag, lead)) = response else { continue };
        if lag.max(lead) <= MAX_CLOCK_DIFFERENCE {
            match_count += 1;
            continue;
        }
        mismatch_count += 1;
        ensure!(
            mismatch_count < committee.get_weak_quorum(),
            "this validator's time is {} s {} that of its peers; check its clock and ledger_time_offset_s",
            lag.max(lead).as_secs(),
            if lag > lead { "behind" } else { "ahead of" }
        );
    }
    Ok(())
}
