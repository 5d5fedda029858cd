//! The outcomes that the SDK reports for governance entries.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use kiravale_client::Error;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use kiravale_types::{EntryKind, Request, RequestContent, Timestamp};
use tokio::time::timeout;

use super::cluster::{Cluster, wait_for, wait_until};

/// Signs the revocation of client `index` by member 0, with request id 1.
fn sign_revocation(cluster: &Cluster, index: usize, expires_at: Timestamp) -> Request {
    let public_key = cluster.fixture.client_keys[index].get_public_key();
    let action = GovernanceAction::RevokeClient { member: "member-0".into(), public_key };
    let content = RequestContent {
        expires_at,
        kind: EntryKind::Governance,
        trade_id: String::new(),
        ..TestConsortium::build_content(1, &GovernanceEntry::Propose(action).encode())
    };
    let key = &cluster.fixture.governance_keys[0];
    Request::sign(*cluster.consortium.get_ledger_id(), key, &content).unwrap()
}

#[tokio::test]
async fn expiry_is_reported_only_at_a_head_later_than_expires_at() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(1);
    let expires_at = cluster.submit_records(&client, 1).await[0].head.header.timestamp;
    cluster.is_stalled.store(true, Ordering::Relaxed);
    wait_until(|| Timestamp::read_system_clock() > expires_at).await;
    let request = sign_revocation(&cluster, 0, expires_at);
    let mut submission = pin!(client.submit_signed_governance(&request));
    let early_outcome = timeout(Duration::from_secs(3), &mut submission).await;
    assert!(early_outcome.is_err(), "an uncommitted block may hold the entry: {early_outcome:?}");

    cluster.is_stalled.store(false, Ordering::Relaxed);
    let outcome = wait_for(submission).await;
    assert!(matches!(outcome, Err(Error::Expired)), "{outcome:?}");
}

/// Clients 0 and 4 belong to member 0.
#[tokio::test]
async fn client_key_that_submits_its_own_revocation_gets_the_certificate() {
    let cluster = Cluster::start_sized(4, 5).await;
    let [revocation, conflicting] =
        [0, 4].map(|it| sign_revocation(&cluster, it, Timestamp(u64::MAX)));
    let client = cluster.create_client_without_timeout(0);
    let certificate = wait_for(client.submit_signed_governance(&revocation)).await.unwrap();
    assert_eq!(certificate.entry.request, revocation);
    assert!(client.get_head().await.is_err());

    let outcome = wait_for(cluster.create_client(4).submit_signed_governance(&conflicting)).await;
    assert!(matches!(outcome, Err(Error::Conflict(_))), "{outcome:?}");
}
