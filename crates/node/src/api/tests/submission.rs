//! Outcomes of submissions to honest validators (R2, R3, L5).

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::{join_all, try_join_all};
use kiravale_client::{ClientConfig, Error, Record, RefusalReason, RejectionReason};
use kiravale_consensus::Phase;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{
    EntryKind, Position, Request, RequestContent, RequestError, RequestId, Signature, Timestamp,
    ValidatorIndex,
};

use super::cluster::{Cluster, LaneBehavior, build_config, build_record, wait_for, wait_until};

#[tokio::test]
async fn pipelined_records_keep_their_order_and_use_the_home_validator() {
    let cluster = Cluster::start().await;
    let certificates = cluster.submit_records(&cluster.create_client_without_timeout(2), 500).await;
    let positions: Vec<_> = certificates.iter().map(|it| it.entry.position.0).collect();
    assert_eq!(positions, Vec::from_iter(0..500));
    assert_eq!(cluster.get_lane_request_counts(), [0, 0, 500, 0]);
}

#[tokio::test]
async fn largest_payload_commits_and_a_larger_one_is_invalid() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let build = |length| Record::new(EntryKind::ShipmentHandoff, "BL-1", vec![1; length]);
    let certificate = wait_for(client.submit(build(MAX_PAYLOAD_BYTES))).await.unwrap();
    assert_eq!(client.get_entry(Position(0)).await.unwrap().unwrap().entry, certificate.entry);
    let error = client.submit(build(MAX_PAYLOAD_BYTES + 1)).await.unwrap_err();
    assert!(matches!(error, Error::Invalid(RequestError::PayloadTooLarge(_))));
}

#[tokio::test]
async fn retry_returns_the_original_entry_and_other_content_conflicts() {
    let cluster = Cluster::start().await;
    let (client, content) = (cluster.create_client(0), TestConsortium::build_content(9, b"MT700"));
    let original = wait_for(client.submit_signed(cluster.sign_request(9, b"MT700"))).await.unwrap();
    let soon = Timestamp::read_system_clock().saturating_add(Duration::from_secs(600));
    for (validator, expires_at) in [(0, content.expires_at), (1, soon), (2, Timestamp(1))] {
        let retry =
            cluster.fixture.sign_request(0, &RequestContent { expires_at, ..content.clone() });
        let outcome =
            client.select_validator(ValidatorIndex(validator)).submit_signed(&retry).await;
        assert_eq!(outcome.unwrap().entry, original.entry);
    }
    let other = build_record(0).with_request_id(content.request_id);
    let Err(Error::Conflict(certificate)) = wait_for(client.submit(other)).await else { panic!() };
    certificate.verify(&cluster.fixture.committee).unwrap();
    assert_eq!(certificate.entry, original.entry);
    assert_eq!(cluster.get_entry_count(), 1);
}

#[tokio::test]
async fn concurrent_submissions_of_one_id_record_one_entry() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let [first, second] = [0, 1].map(|index| client.select_validator(ValidatorIndex(index)));
    let (request, other) = (cluster.sign_request(1, b"a"), cluster.sign_request(1, b"b"));
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let submit_second = async {
        wait_until(|| cluster.get_lane_request_counts()[0] == 1).await;
        tokio::join!(second.submit_signed(&request), second.submit_signed(&other))
    };
    let resume = async {
        wait_until(|| cluster.get_lane_request_counts()[1] == 2).await;
        cluster.is_stalled.store(false, Ordering::Relaxed);
    };
    let (original, (retry, conflict), ()) =
        tokio::join!(first.submit_signed(&request), submit_second, resume);
    assert_eq!(original.unwrap().entry, retry.unwrap().entry);
    assert!(matches!(conflict, Err(Error::Conflict(it)) if it.entry.request == request));
    assert_eq!(cluster.get_entry_count(), 1);
}

#[tokio::test]
async fn request_committed_by_catch_up_gets_its_certificate() {
    let cluster = Cluster::start().await;
    *cluster.validators[0].behavior.lock() = LaneBehavior::CatchUp;
    let validator = cluster.create_client(0).select_validator(ValidatorIndex(0));
    let certificate = validator.submit_signed(&cluster.sign_request(1, b"a")).await.unwrap();
    assert_eq!(certificate.entry.position, Position(0));
}

#[tokio::test]
async fn undecided_request_gets_a_retry_hint() {
    let cluster = Cluster::start().await;
    *cluster.validators[0].behavior.lock() = LaneBehavior::Drop;
    let validator = cluster.create_client(0).select_validator(ValidatorIndex(0));
    let request = cluster.sign_request(1, b"a");
    let expire = async {
        wait_until(|| cluster.get_lane_request_counts()[0] == 1).await;
        cluster.validators[0].api.0.pending.resolve_timeouts(std::time::Instant::now());
    };
    let (outcome, ()) = tokio::join!(validator.submit_signed(&request), expire);
    assert!(matches!(outcome, Err(Error::Refused { reason: RefusalReason::Timeout, .. })));
}

#[tokio::test]
async fn refusal_names_live_alternatives_and_precedes_signature_verification() {
    let cluster = Cluster::start().await;
    let validator = cluster.create_client(0).select_validator(ValidatorIndex(0));
    let envelope = cluster.sign_request(1, b"a").to_envelope();
    let forged = Request::assemble(&envelope, &Signature([1; 64]), b"a").unwrap();
    let cases = [
        (Phase::Starting, None, 1 << 20, RefusalReason::NotReady),
        (
            Phase::Voting,
            Some(kiravale_consensus::RefusalReason::NoQuorum),
            1 << 20,
            RefusalReason::NoQuorum,
        ),
    ];
    for (phase, refusal, free_window_bytes, expected) in cases {
        cluster.validators[0].update_status(|status| {
            (status.phase, status.refusal) = (phase, refusal);
            status.free_window_bytes = free_window_bytes;
            status.peers[2].is_alive = false;
        });
        let error = validator.submit_signed(&forged).await.unwrap_err();
        let Error::Refused { reason, retry_after, mut alternatives, .. } = error else {
            panic!("{error}")
        };
        alternatives.sort();
        assert_eq!((reason, alternatives), (expected, vec![ValidatorIndex(1), ValidatorIndex(3)]));
        assert!(!retry_after.is_zero());
    }
}

#[tokio::test]
async fn missing_predecessor_is_refused_and_retried_until_it_commits() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let after = Some(RequestId(1u128.to_be_bytes()));
    let content = RequestContent { after, ..TestConsortium::build_content(2, b"second") };
    let request = cluster.fixture.sign_request(0, &content);
    let error =
        client.select_validator(ValidatorIndex(1)).submit_signed(&request).await.unwrap_err();
    assert!(matches!(error, Error::Refused { reason: RefusalReason::PredecessorMissing, .. }));
    let second = client.submit_signed(request);
    let first = client.submit_signed(cluster.sign_request(1, b"first"));
    assert_eq!(wait_for(first).await.unwrap().entry.position, Position(0));
    assert_eq!(wait_for(second).await.unwrap().entry.position, Position(1));
}

#[tokio::test]
async fn auditor_cannot_submit() {
    let cluster = Cluster::start().await;
    let auditor = cluster.create_configured_client(&cluster.auditor_key, build_config());
    let request = cluster.sign_request(1, b"a");
    assert!(matches!(auditor.submit(build_record(0)).await, Err(Error::NotAuthor(_))));
    assert!(matches!(auditor.submit_signed(request.clone()).await, Err(Error::NotAuthor(_))));
    let outcome = auditor.select_validator(ValidatorIndex(0)).submit_signed(&request).await;
    assert!(matches!(outcome, Err(Error::Rejected { reason: RejectionReason::Unauthorized, .. })));
}

#[tokio::test]
async fn bad_signature_is_final_once_the_sdk_confirms_it() {
    let cluster = Cluster::start().await;
    let envelope = cluster.sign_request(1, b"a").to_envelope();
    let forged = Request::assemble(&envelope, &Signature([1; 64]), b"a").unwrap();
    let outcome = wait_for(cluster.create_client(0).submit_signed(forged)).await;
    assert!(matches!(outcome, Err(Error::Invalid(RequestError::Signature))));
}

#[tokio::test]
async fn expiry_is_reported_only_at_a_later_certified_head() {
    let cluster = Cluster::start().await;
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let expires_at = Timestamp(Timestamp::read_system_clock().0 - 1);
    let content = RequestContent { expires_at, ..TestConsortium::build_content(1, b"a") };
    let client = cluster.create_client(0);
    let mut submission = client.submit_signed(cluster.fixture.sign_request(0, &content));
    // Every validator reports the request absent after three seconds, but none has a later head.
    assert!(tokio::time::timeout(Duration::from_secs(4), &mut submission).await.is_err());
    cluster.is_stalled.store(false, Ordering::Relaxed);
    assert!(matches!(wait_for(submission).await, Err(Error::Expired)));
    let header = cluster.ledger.get_head().unwrap().header;
    assert!(header.timestamp > expires_at && header.entry_count == 0);
}

#[tokio::test]
async fn recorded_requests_among_many_expired_ones_get_their_certificates() {
    let cluster = Cluster::start().await;
    let is_recorded = |number: &u128| number.is_multiple_of(7);
    let client = cluster.create_client(0);
    let requests = (0..200).filter(is_recorded).map(|number| cluster.sign_request(number, b"a"));
    wait_for(try_join_all(requests.map(|request| client.submit_signed(request)))).await.unwrap();
    // During an outage the SDK stops sending expired requests, and later looks them all up.
    let set_phase = |phase| {
        cluster.validators.iter().for_each(|it| it.update_status(|status| status.phase = phase))
    };
    set_phase(Phase::Starting);
    let end_outage = async {
        tokio::time::sleep(2 * build_config().response_timeout).await;
        set_phase(Phase::Voting);
    };
    let submit_expired = |number| {
        let content = TestConsortium::build_content(number, b"a");
        let content = RequestContent { expires_at: Timestamp(1), ..content };
        client.submit_signed(cluster.fixture.sign_request(0, &content))
    };
    let (outcomes, ()) = tokio::join!(wait_for(join_all((0..200).map(submit_expired))), end_outage);
    for (number, outcome) in (0..).zip(outcomes) {
        assert!(matches!(outcome, Ok(_) | Err(Error::Expired)), "request {number}: {outcome:?}");
        assert_eq!(outcome.is_ok(), is_recorded(&number), "request {number}");
    }
}

#[tokio::test]
async fn pending_submissions_are_limited() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { max_pending_requests: 1, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let first = client.submit_signed(cluster.sign_request(1, b"a"));
    let second = client.submit_signed(cluster.sign_request(2, b"b"));
    assert!(matches!(second.await, Err(Error::QueueFull(1))));
    wait_for(first).await.unwrap();
    cluster.submit_records(&client, 3).await;
}
