//! The outcomes of governance entries, and their effect on open streams.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use kiravale_client::{Error, SubscriptionFilter};
use kiravale_proto::{FLOW_CONTROL_HEADER, v1};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::{EntryKind, Position, Request, RequestContent, SecretKey, Timestamp};
use tokio::time::timeout;

use super::authentication::{build_call, build_claims, open_stub, sign_token};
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

/// Returns a call from position 0 without the headers of a current SDK.
fn build_follow_call(
    cluster: &Cluster,
    keys: Option<&[&SecretKey]>,
) -> tonic::Request<v1::FollowRequest> {
    let ledger_id = cluster.consortium.get_ledger_id();
    let token = sign_token(build_claims(cluster), &cluster.fixture.client_keys[0], ledger_id);
    let clients =
        keys.map(|keys| Bytes::from_iter(keys.iter().flat_map(|it| it.get_public_key().0)));
    let filter = Some(v1::PayloadFilter { clients, ..Default::default() });
    build_call(v1::FollowRequest { start_position: Some(0), filter, ..Default::default() }, &token)
}

/// Receives the whole ledger, or fails with the count of received entries and the status code.
async fn receive_ledger(
    cluster: &Cluster,
    mut ranges: tonic::Response<tonic::Streaming<v1::EntryRange>>,
) -> Result<(), (u64, tonic::Code)> {
    let mut entry_count = 0;
    while entry_count < cluster.get_entry_count() {
        let range = wait_for(ranges.get_mut().message()).await;
        entry_count += range.map_err(|it| (entry_count, it.code()))?.unwrap().entries.len() as u64;
    }
    Ok(())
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
async fn only_a_subscriber_with_earlier_rules_is_refused_after_an_entry_that_it_skips() {
    let cluster = Cluster::start().await;
    let (mut stub, keys) = (open_stub(&cluster).await, [&cluster.fixture.client_keys[1]]);
    let open_ranges = stub.follow(build_follow_call(&cluster, Some(&keys))).await.unwrap();
    record_after_key_replacement(&cluster).await;
    let new_ranges = stub.follow(build_follow_call(&cluster, Some(&keys))).await.unwrap();
    for ranges in [open_ranges, new_ranges] {
        assert_eq!(receive_ledger(&cluster, ranges).await, Err((2, tonic::Code::Unauthenticated)));
    }

    let mut python_call = build_follow_call(&cluster, Some(&keys));
    python_call.metadata_mut().insert(FLOW_CONTROL_HEADER, 1.into());
    for call in [python_call, build_follow_call(&cluster, None)] {
        receive_ledger(&cluster, stub.follow(call).await.unwrap()).await.unwrap();
    }
    let filter = SubscriptionFilter { members: vec!["member-1".into()], kinds: Vec::new() };
    let client = cluster.create_client(0);
    wait_for(client.subscribe(Position(0), filter).try_next()).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_released_subscriber_that_knows_no_key_of_the_member_is_refused() {
    let cluster = Cluster::start_sized(4, 1).await;
    record_after_key_replacement(&cluster).await;
    let call = build_follow_call(&cluster, Some(&[&cluster.fixture.client_keys[0]]));
    let ranges = open_stub(&cluster).await.follow(call).await.unwrap();
    assert_eq!(receive_ledger(&cluster, ranges).await, Err((2, tonic::Code::Unauthenticated)));
}

/// They select no member, another member, or like Python 0.1.0 every key of the recovered one.
#[tokio::test]
async fn released_subscribers_by_member_are_served_after_a_key_recovery() {
    let cluster = Cluster::start().await;
    let (new_key, keys) =
        (record_after_key_replacement(&cluster).await, &cluster.fixture.client_keys);
    for filter_keys in [&[][..], &[&keys[0]], &[&keys[1], &new_key]] {
        let call = build_follow_call(&cluster, Some(filter_keys));
        let ranges = open_stub(&cluster).await.follow(call).await.unwrap();
        receive_ledger(&cluster, ranges).await.unwrap();
    }
}
