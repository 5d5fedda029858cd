//! The outcomes of governance entries, and their effect on open streams.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::TryStreamExt;
use kiravale_client::{Error, SubscriptionFilter};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::{EntryKind, Position, Request, RequestContent, SecretKey, Timestamp};
use tokio::time::timeout;

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use super::limits::open_session;
use crate::api::session::Outcome;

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

/// The revocation becomes valid when its key is registered.
#[tokio::test]
async fn rejected_entry_is_never_recorded_although_it_becomes_valid() {
    let (cluster, key) = (Cluster::start().await, SecretKey::generate());
    let signer =
        cluster.create_configured_client(&cluster.fixture.governance_keys[0], build_config());
    let (relay, member) = (cluster.create_client(1), "member-0".to_owned());
    let key = ProvenKey::prove_possession(&key, cluster.consortium.get_ledger_id(), &member);
    let action =
        GovernanceAction::RevokeClient { member: member.clone(), public_key: key.public_key };
    let revocation = signer.sign_governance(&GovernanceEntry::Propose(action)).await.unwrap();
    let outcome = wait_for(relay.submit_signed_governance(&revocation)).await;
    assert!(matches!(outcome, Err(Error::GovernanceUndecided(_))), "{outcome:?}");
    let outcome = wait_for(signer.submit_signed_governance(&revocation)).await;
    assert!(matches!(outcome, Err(Error::GovernanceRejected(_))), "{outcome:?}");

    let registration = GovernanceEntry::Propose(GovernanceAction::RegisterClient { member, key });
    wait_for(signer.submit_governance(&registration)).await.unwrap();
    let outcome = wait_for(relay.submit_signed_governance(&revocation)).await;
    assert!(matches!(outcome, Err(Error::GovernanceRejected(_))), "{outcome:?}");
    let view = wait_for(relay.get_registry(Some("member-0"))).await.unwrap();
    assert!(view.clients.contains(&key.public_key));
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

/// It uses a session without a connection, which would close a second after the revocation.
#[tokio::test]
async fn open_session_of_a_revoked_key_gets_no_certificate_of_another_key() {
    let cluster = Cluster::start_sized(4, 5).await;
    let other_client = cluster.create_client(4);
    let recorded = cluster.submit_records(&other_client, 1).await.remove(0).entry.request;
    let mut session = open_session(&cluster);
    let mut assert_outcomes = async |expects_certificate| {
        session.look_up_request(0, &recorded.get_key(), recorded.get_signature());
        session.submit_request(1, recorded.as_bytes().clone());
        for _ in 0..2 {
            let (tag, outcome) = wait_for(session.receive_outcome()).await;
            assert_eq!(
                matches!(outcome, Outcome::Recorded { .. }),
                expects_certificate,
                "tag {tag}"
            );
        }
    };
    assert_outcomes(true).await;
    let revocation = sign_revocation(&cluster, 0, Timestamp(u64::MAX));
    wait_for(other_client.submit_signed_governance(&revocation)).await.unwrap();
    assert_outcomes(false).await;
}

/// Replaces the governance key of member 1 with a governance proof, registers a client key with the
/// new one, and records with that client key, which it returns. Those are three entries.
async fn record_after_key_replacement(cluster: &Cluster) -> SecretKey {
    let ledger_id = cluster.consortium.get_ledger_id();
    let [governance_key, client_key] = [(); 2].map(|()| SecretKey::generate());
    let propose_action = async |signer, action| {
        let client = cluster.create_configured_client(signer, build_config());
        wait_for(client.submit_governance(&GovernanceEntry::Propose(action))).await.unwrap();
    };
    let key = ProvenKey::prove_governance_possession(&governance_key, ledger_id, "member-1");
    let action = GovernanceAction::ReplaceGovernanceKey { member: "member-1".into(), key };
    propose_action(&cluster.fixture.governance_keys[1], action).await;
    let key = ProvenKey::prove_possession(&client_key, ledger_id, "member-1");
    let action = GovernanceAction::RegisterClient { member: "member-1".into(), key };
    propose_action(&governance_key, action).await;
    cluster.submit_records(&cluster.create_configured_client(&client_key, build_config()), 1).await;
    client_key
}

#[tokio::test]
async fn a_subscriber_gets_the_records_of_a_key_that_a_replaced_governance_key_registered() {
    let cluster = Cluster::start().await;
    let client_key = record_after_key_replacement(&cluster).await.get_public_key();
    let filter = SubscriptionFilter { members: vec!["member-1".into()], kinds: Vec::new() };
    let mut updates = cluster.create_client(0).subscribe(Position(0), filter);
    let mut entries = Vec::new();
    while entries.is_empty() {
        entries = wait_for(updates.try_next()).await.unwrap().unwrap().entries;
    }
    assert_eq!(entries[0].request.get_client(), client_key);
}
