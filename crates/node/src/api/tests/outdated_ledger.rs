//! The answers of a server whose ledger may lack governance entries.

use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::future::{join_all, ok};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt};
use kiravale_client::{Error, RejectionReason, ValidatorClient};
use kiravale_consensus::{Phase, RefusalReason, Status};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::{Height, Position, Request, RequestId, SecretKey, ValidatorIndex};

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use crate::NodeConfig;

fn connect_key(cluster: &Cluster, key: &SecretKey) -> ValidatorClient {
    cluster.create_configured_client(key, build_config()).select_validator(ValidatorIndex(0))
}

/// Returns whether the refusal of a token of `key` is final, and not a reason to retry.
async fn is_refusal_final(cluster: &Cluster, key: &SecretKey) -> bool {
    match wait_for(connect_key(cluster, key).get_status()).await.unwrap_err() {
        Error::Unauthenticated { .. } => true,
        Error::Unavailable { message, .. } if message.contains("out of date") => false,
        error => panic!("{error}"),
    }
}

/// Relays a record of `key`, and returns whether the answer is a rejection, and not a refusal.
async fn is_author_rejected(cluster: &Cluster, key: &SecretKey) -> bool {
    let content = TestConsortium::build_content(0, b"record");
    let request = Request::sign(*cluster.consortium.get_ledger_id(), key, &content).unwrap();
    let relay = connect_key(cluster, &cluster.fixture.client_keys[0]);
    match wait_for(relay.submit_signed(&request)).await {
        Err(Error::Rejected { reason: RejectionReason::Unauthorized, .. }) => true,
        Ok(_) | Err(Error::Refused { .. }) => false,
        Err(error) => panic!("{error}"),
    }
}

#[tokio::test]
async fn an_unknown_key_is_refused_finally_only_at_a_linearizable_head() {
    type Update = fn(&mut Status);
    let cases: [(&[usize], Update, bool); 5] = [
        (&[0], |status| status.phase = Phase::Starting, false),
        (&[0], |status| status.refusal = Some(RefusalReason::NoQuorum), false),
        (&[0, 1], |status| status.phase = Phase::Rejoining, false),
        (&[2, 3], |status| status.read_barrier.height = Height(u64::MAX), false),
        (&[3], |status| status.read_barrier.height = Height(u64::MAX), true),
    ];
    // A cluster's start and stop block the thread, and with it the connections of the other checks.
    let clusters = join_all(cases.map(|_| Cluster::start())).await;
    let checks =
        cases.into_iter().enumerate().map(async |(index, (validators, update, is_final))| {
            let (cluster, key) = (&clusters[index], SecretKey::generate());
            validators.iter().for_each(|&it| cluster.validators[it].update_status(update));
            assert_eq!(is_refusal_final(cluster, &key).await, is_final, "case {index}");
            assert_eq!(is_author_rejected(cluster, &key).await, is_final, "case {index}");
        });
    join_all(checks).await;
}

#[tokio::test]
async fn a_replica_refuses_an_unknown_key_finally_only_at_a_linearizable_head() {
    let (cluster, key) = (Cluster::start().await, SecretKey::generate());
    cluster.validators[0].update_status(|status| status.phase = Phase::Replica);
    assert!(is_refusal_final(&cluster, &key).await);
    cluster.crash_validator(3).await;
    assert!(!is_refusal_final(&cluster, &key).await);
}

#[tokio::test]
async fn a_key_whose_registration_is_voted_but_not_stored_is_not_refused() {
    let (cluster, key) = (Cluster::start().await, SecretKey::generate());
    let proof = ProvenKey::prove_possession(&key, cluster.consortium.get_ledger_id(), "member-1");
    let action = GovernanceAction::RegisterClient { member: "member-1".into(), key: proof };
    let governor =
        cluster.create_configured_client(&cluster.fixture.governance_keys[1], build_config());
    cluster.is_stalled.store(true, Ordering::Relaxed);
    tokio::spawn(
        async move { governor.submit_governance(&GovernanceEntry::Propose(action)).await },
    );
    wait_until(|| cluster.get_lane_request_counts() != [0; 4]).await;
    for validator in &cluster.validators[1..] {
        validator.update_status(|status| status.read_barrier.height = Height(1));
    }
    let client = connect_key(&cluster, &key);
    let (status, is_rejected, ()) =
        tokio::join!(client.get_status(), is_author_rejected(&cluster, &key), async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            cluster.is_stalled.store(false, Ordering::Relaxed);
        });
    assert!(status.is_ok() && !is_rejected, "{status:?}");
}

#[tokio::test]
async fn unknown_keys_cause_one_linearizable_read_per_second() {
    let started_at = Instant::now();
    let cluster = start_with_lease(0).await;
    // Otherwise each validator makes one read at its start. No task has run yet.
    cluster.ledger.get_syncer().confirm_height(Height(0));
    for _ in 0..3 {
        let keys = [(); 50].map(|()| SecretKey::generate());
        join_all(keys.iter().map(|key| is_refusal_final(&cluster, key))).await;
    }
    let call_count = cluster.validators[1].head_query_count.load(Ordering::Relaxed);
    assert!((1..=started_at.elapsed().as_secs()).contains(&call_count), "{call_count} calls");
}

async fn start_with_lease(lease_s: u32) -> Cluster {
    Cluster::start_configured(
        4,
        4,
        NodeConfig { read_lease_s: Some(lease_s), ..Default::default() },
    )
    .await
}

#[tokio::test]
async fn a_server_without_a_lease_serves_only_its_status_set_changes_and_validators() {
    let cluster = start_with_lease(2).await;
    let key = cluster.submit_records(&cluster.create_client(0), 1).await[0].entry.request.get_key();
    let is_ready = || cluster.validators[0].api.check_readiness().is_ok();
    let client = connect_key(&cluster, &cluster.auditor_key);
    let mut streams = [client.follow(Some(Position(0))), client.follow(None)];
    let mut first_headers = Vec::new();
    for stream in &mut streams {
        first_headers
            .push(wait_for(stream.next()).await.unwrap().unwrap().head.map(|it| it.header));
    }
    let set_phase = |phase| {
        cluster.validators[2..].iter().for_each(|it| it.update_status(|it| it.phase = phase))
    };
    set_phase(Phase::Starting);
    for (stream, first_header) in streams.iter_mut().zip(first_headers) {
        // The commit's notification can follow the first range, and then repeats its head.
        let mut results = stream.try_skip_while(|range| {
            ok(range.entries.is_empty() && range.head.as_ref().map(|it| it.header) == first_header)
        });
        let error = wait_for(results.next()).await.unwrap().unwrap_err();
        assert!(error.to_string().contains("read_lease_s"), "{error}");
    }
    wait_until(|| cluster.validators[1].api.check_readiness().is_err()).await;
    assert!(!is_ready());
    let mut config = build_config();
    (config.allow_stale, config.read_retry_period) = (true, Duration::ZERO);
    let reader = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let start_reads = || {
        join_all([
            reader.get_entry(Position(0)).map_ok(drop).boxed(),
            reader.get_outcome(key).map_ok(drop).boxed(),
            reader.read_range(Position(0), 1).map_ok(drop).boxed(),
            reader.get_timeline("LC-1").map_ok(drop).boxed(),
            reader.find_requests(&[RequestId([0; 16])], Position(1)).map_ok(drop).boxed(),
            reader.find_member(cluster.auditor_key.get_public_key()).map_ok(drop).boxed(),
            client.get_registry(None).map_ok(drop).boxed(),
        ])
    };
    let results = wait_for(start_reads()).await;
    assert!(results.iter().all(|it| matches!(it, Err(Error::Unavailable { .. }))), "{results:?}");
    wait_for(client.get_status()).await.unwrap();
    wait_for(client.fetch_set_changes()).await.unwrap();
    let peer = connect_key(&cluster, &cluster.fixture.validator_keys[1]);
    assert!(wait_for(peer.get_entry(Position(0))).await.unwrap().is_some());

    set_phase(Phase::Voting);
    wait_until(|| cluster.validators.iter().all(|it| it.api.check_readiness().is_ok())).await;
    wait_for(start_reads()).await.into_iter().for_each(Result::unwrap);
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
    let client = cluster.create_client(0).select_validator(ValidatorIndex(0));
    wait_for(client.fetch_set_changes()).await.unwrap();
    let registry = wait_for(client.get_registry(None)).await;
    assert!(matches!(registry, Err(Error::Unavailable { .. })), "{registry:?}");
    let member = wait_for(client.find_member(SecretKey::generate().get_public_key())).await;
    assert!(matches!(member, Err(Error::Unavailable { .. })), "{member:?}");
}
