//! The answers of a server whose ledger may lack governance entries.

use kiravale_client::{Error, RejectionReason};
use kiravale_consensus::{Phase, RefusalReason, Status};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use kiravale_types::{Height, Request, SecretKey, ValidatorIndex};

use super::cluster::{Cluster, build_config, wait_for};

const VALIDATOR: ValidatorIndex = ValidatorIndex(0);

/// Returns whether the refusal of a token of `key` is final, and not a reason to retry.
async fn is_refusal_final(cluster: &Cluster, key: &SecretKey) -> bool {
    let client = cluster.create_configured_client(key, build_config());
    match wait_for(client.select_validator(VALIDATOR).get_status()).await.unwrap_err() {
        Error::Unauthenticated { .. } => true,
        Error::Unavailable { message, .. } if message.contains("out of date") => false,
        error => panic!("{error}"),
    }
}

#[tokio::test]
async fn only_a_current_validator_refuses_an_unknown_key_finally() {
    type Update = fn(&mut Status);
    let cases: [(Update, bool); 5] = [
        (|status| status.phase = Phase::Starting, false),
        (|status| status.refusal = Some(RefusalReason::NotReady), false),
        (|status| status.refusal = Some(RefusalReason::NoQuorum), false),
        (|status| status.peers[2..].iter_mut().for_each(|it| it.height = Height(1)), false),
        (|status| status.peers[3].height = Height(u64::MAX), true),
    ];
    for (index, (update, is_final)) in cases.into_iter().enumerate() {
        let (cluster, key) = (Cluster::start().await, SecretKey::generate());
        cluster.validators[0].update_status(update);
        assert_eq!(is_refusal_final(&cluster, &key).await, is_final, "case {index}");

        let content = TestConsortium::build_content(0, b"record");
        let request = Request::sign(*cluster.consortium.get_ledger_id(), &key, &content).unwrap();
        let relay = cluster.create_client(0).select_validator(VALIDATOR);
        match wait_for(relay.submit_signed(&request)).await.unwrap_err() {
            Error::Rejected { reason: RejectionReason::Unauthorized, .. } if is_final => {}
            Error::Refused { .. } if !is_final => {}
            error => panic!("case {index}: {error}"),
        }
    }
}

#[tokio::test]
async fn only_a_current_replica_refuses_an_unknown_key_finally() {
    let (cluster, key) = (Cluster::start().await, SecretKey::generate());
    cluster.validators[0].update_status(|status| status.phase = Phase::Replica);
    let is_final_after_poll = async |heights: &[u64]| {
        let core = &cluster.validators[0].api.get_context().core;
        core.set_polled_heights(heights.iter().copied().map(Height).collect());
        is_refusal_final(&cluster, &key).await
    };
    assert!(!is_final_after_poll(&[0, 0]).await);
    assert!(!is_final_after_poll(&[0, 1, 1]).await);
    // On a busy machine a poll can expire before the call.
    wait_for(async { while !is_final_after_poll(&[0, 0, 1]).await {} }).await;
}

#[tokio::test]
async fn a_starting_validator_refuses_a_revoked_key_finally() {
    let cluster = Cluster::start().await;
    let (key, governance_key) =
        (&cluster.fixture.client_keys[0], &cluster.fixture.governance_keys[0]);
    let (member, public_key) = ("member-0".into(), key.get_public_key());
    let entry = GovernanceEntry::Propose(GovernanceAction::RevokeClient { member, public_key });
    let client = cluster.create_configured_client(governance_key, build_config());
    wait_for(client.submit_governance(&entry)).await.unwrap();
    cluster.validators[0].update_status(|status| status.phase = Phase::Starting);
    assert!(is_refusal_final(&cluster, key).await);
}

#[tokio::test]
async fn a_starting_validator_serves_set_changes_but_no_registry() {
    let cluster = Cluster::start().await;
    cluster.validators[0].update_status(|status| status.phase = Phase::Starting);
    let client = cluster.create_client(0).select_validator(VALIDATOR);
    wait_for(client.fetch_set_changes()).await.unwrap();
    let registry = wait_for(client.get_registry(None)).await;
    assert!(matches!(registry, Err(Error::Unavailable { .. })), "{registry:?}");
    let member = wait_for(client.find_member(SecretKey::generate().get_public_key())).await;
    assert!(matches!(member, Err(Error::Unavailable { .. })), "{member:?}");
}
