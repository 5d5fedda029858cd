//! What a validator checks before its Match, so that it does not join as one more fault.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_network::Channel;
use kiravale_types::governance::Addresses;
use tokio::time::{Instant, sleep, timeout};

use crate::membership::governance_submitter::GovernanceSubmitter;

/// The most by which the clocks of two correct validators differ (R5).
const MAX_CLOCK_DIFFERENCE: Duration = Duration::from_secs(10);
const QUERY_TIMEOUT: Duration = Duration::from_secs(30);
/// Peers normally connect within this time after a candidate has bound its port.
const CONNECTION_TIMEOUT: Duration = Duration::from_secs(5);
const CONNECTION_CHECK_INTERVAL: Duration = Duration::from_millis(50);

/// Fails with the cause for which the validator could not vote.
pub(super) async fn check_voting_preconditions(
    submitter: &GovernanceSubmitter,
    is_api_bound: &AtomicBool,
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
    check_clock(submitter).await?;
    let deadline = Instant::now() + CONNECTION_TIMEOUT;
    loop {
        let result =
            check_reachability(submitter, is_api_bound, member.validator.addresses.as_ref());
        if result.is_ok() || Instant::now() >= deadline {
            return result;
        }
        sleep(CONNECTION_CHECK_INTERVAL).await;
    }
}

/// Fails unless it listens on both ports, and a quorum of the current set is connected to it.
fn check_reachability(
    submitter: &GovernanceSubmitter,
    is_api_bound: &AtomicBool,
    addresses: Option<&Addresses>,
) -> Result<()> {
    let (peer_address, api_address) = addresses
        .map_or(("of the genesis file", "of the genesis file"), |it| {
            (&it.peer_address, &it.api_address)
        });
    ensure!(
        is_api_bound.load(Ordering::Relaxed),
        "cannot listen on api_address {api_address}; behind NAT, set api_listen_address"
    );
    let context = submitter.api.get_context();
    let (membership, transport) =
        (context.get_membership(), context.transport.as_ref().context("is_replica is set")?);
    let peers = membership.committee.get_validators().iter();
    let connected_peers =
        peers.filter(|peer| Channel::ALL.iter().all(|&it| transport.is_connected(peer.id, it)));
    let (peer_count, own_count) =
        (connected_peers.count(), usize::from(membership.find_own_index().is_some()));
    let min_count = membership.committee.get_quorum() - own_count;
    ensure!(
        peer_count >= min_count,
        "{peer_count} validators reach peer_address {peer_address}, expected at least {min_count}; \
         check its firewall and, behind NAT, peer_listen_address"
    );
    Ok(())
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
