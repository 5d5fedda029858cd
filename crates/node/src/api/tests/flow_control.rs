//! Credit and duplicates, through the real SDK and API (F1, F2).

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use kiravale_client::{Error, Record, RefusalReason, RejectionReason};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{EntryKind, Request, Signature, ValidatorIndex};

use super::cluster::{Cluster, wait_for, wait_until};
use crate::common::metrics::AdmissionOutcome;

fn get_count(cluster: &Cluster, outcome: AdmissionOutcome) -> u64 {
    let contexts = cluster.validators.iter().map(|validator| validator.api.get_context());
    contexts.map(|context| context.core.metrics.admission.get_count(outcome)).sum()
}

fn assert_bad_signature<T>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::Rejected { reason: RejectionReason::BadSignature, .. })));
}

#[tokio::test]
async fn requests_wait_at_the_client_while_the_lane_is_full() {
    let cluster = Cluster::start().await;
    let (client, home) = (cluster.create_client_without_timeout(0), &cluster.validators[0]);
    // A lane that is full for 100 ms counts as a pause of commits, during which 16 MiB may queue.
    tokio::time::pause();
    home.update_status(|status| status.free_window_bytes = 0);
    let mut submissions = Vec::new();
    for _ in 0..20 {
        let record = Record::new(EntryKind::ShipmentHandoff, "BL-1", vec![1; MAX_PAYLOAD_BYTES]);
        submissions.push(client.start_submission(record).await.unwrap());
    }
    let started_at = std::time::Instant::now();
    while home.api.get_admission_statistics().waiting_stream_count != 1 {
        assert!(started_at.elapsed().as_secs() < 60, "the test timed out");
        // Unlike a sleep, this does not advance the paused clock.
        tokio::task::yield_now().await;
    }
    tokio::time::resume();
    let statistics = home.api.get_admission_statistics();
    assert!(statistics.queued_bytes < 1 << 20 && statistics.client_backlog_bytes > 4 << 20);
    assert_eq!(get_count(&cluster, AdmissionOutcome::Verified), 0);
    assert!(client.get_status().await.unwrap().is_overloaded);

    home.update_status(|status| status.free_window_bytes = 1);
    let outcomes = wait_for(join_all(submissions)).await;
    assert!(outcomes.into_iter().map(|it| it.unwrap().entry.position.0).eq(0..20));
    assert_eq!(cluster.get_lane_request_counts(), [20, 0, 0, 0]);
}

/// With the real clock, a full lane soon counts as a pause of commits.
#[tokio::test]
async fn queue_stays_bounded_while_commits_pause() {
    let cluster = Cluster::start().await;
    let (client, home) = (cluster.create_client_without_timeout(0), &cluster.validators[0]);
    // The hashes of the documents would delay a handshake, whose timeout causes a failover.
    while wait_for(client.connect()).await.is_err() {}
    home.update_status(|status| status.free_window_bytes = 0);
    let mut submissions = Vec::new();
    for _ in 0..100 {
        let record = Record::new(EntryKind::ShipmentHandoff, "BL-1", vec![1; MAX_PAYLOAD_BYTES]);
        submissions.push(client.start_submission(record).await.unwrap());
    }
    wait_until(|| home.api.get_admission_statistics().waiting_stream_count == 1).await;
    for _ in 0..50 {
        let queued_bytes = home.api.get_admission_statistics().queued_bytes;
        assert!(queued_bytes <= 17 << 20, "queued_bytes is {queued_bytes}");
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    home.update_status(|status| status.free_window_bytes = 1);
    let outcomes = wait_for(join_all(submissions)).await;
    assert!(outcomes.into_iter().map(|it| it.unwrap().entry.position.0).eq(0..100));
    assert_eq!(cluster.get_lane_request_counts(), [100, 0, 0, 0]);
}

/// K894.
#[tokio::test]
async fn small_request_commits_while_the_verification_pool_is_blocked() {
    let cluster = Cluster::start().await;
    let (client, api) = (cluster.create_client_without_timeout(0), &cluster.validators[0].api);
    let (_release, blocker) = std::sync::mpsc::channel::<()>();
    let block_pool = move |_, _| _ = blocker.recv();
    let verification = &api.get_context().verification;
    verification.verify_requests(vec![cluster.sign_request(0, b"a")], block_pool).unwrap();
    let submission = client.submit_signed(cluster.sign_request(1, b"a"));
    wait_for(submission).await.unwrap();
}

#[tokio::test]
async fn small_request_does_not_overtake_a_document_of_its_stream() {
    let cluster = Cluster::start().await;
    let (client, api) = (cluster.create_client_without_timeout(0), &cluster.validators[0].api);
    let (release, blocker) = std::sync::mpsc::channel::<()>();
    let block_pool = move |_, _| _ = blocker.recv();
    api.get_context()
        .verification
        .verify_requests(vec![cluster.sign_request(0, b"a")], block_pool)
        .unwrap();
    let mut submissions = Vec::new();
    for (number, byte_count) in [(1, 20_000), (2, 1)] {
        submissions
            .push(client.submit_signed(cluster.sign_request(number.into(), &vec![1; byte_count])));
        wait_until(|| get_count(&cluster, AdmissionOutcome::Verified) == number).await;
    }
    let other_stream = cluster.create_client_without_timeout(0);
    wait_for(other_stream.submit_signed(cluster.sign_request(3, b"a"))).await.unwrap();
    drop(release);
    let outcomes = wait_for(join_all(submissions)).await;
    assert!(outcomes.into_iter().map(|it| it.unwrap().entry.position.0).eq([1, 2]));
}

/// Each stream has more requests than one verification job takes.
#[tokio::test(flavor = "multi_thread")]
async fn concurrent_streams_keep_their_order_on_the_connection_threads() {
    let cluster = Cluster::start().await;
    let submit_requests = async |stream_index: u128| {
        let client = cluster.create_client_without_timeout(0);
        let requests =
            (0..600).map(|index| cluster.sign_request(1000 * stream_index + index, b"a"));
        let submissions = Vec::from_iter(requests).into_iter().map(|it| client.submit_signed(it));
        let outcomes = wait_for(join_all(submissions)).await;
        assert!(outcomes.into_iter().map(|it| it.unwrap().entry.position).is_sorted());
    };
    join_all((0..4).map(submit_requests)).await;
}

/// The bodies exceed the connection's receive window, so each answer shows that they are read.
#[tokio::test]
async fn requests_without_credit_are_drained_unverified_and_get_no_alternatives() {
    let cluster = Cluster::start().await;
    cluster.validators[0].update_status(|status| status.free_window_bytes = 0);
    let validator = cluster.create_client(0).select_validator(ValidatorIndex(0));
    let request = cluster.sign_request(1, &vec![1; MAX_PAYLOAD_BYTES]);
    for outcome in wait_for(join_all((0..80).map(|_| validator.submit_signed(&request)))).await {
        let Err(Error::Refused { reason, alternatives, .. }) = outcome else {
            panic!("{outcome:?}")
        };
        assert_eq!((reason, alternatives), (RefusalReason::Overloaded, vec![]));
    }
    assert_eq!(get_count(&cluster, AdmissionOutcome::Verified), 0);
}

#[tokio::test]
async fn duplicate_of_a_pending_or_recorded_request_costs_no_signature_check() {
    let cluster = Cluster::start().await;
    let (client, request) =
        (cluster.create_client_without_timeout(0), cluster.sign_request(1, b"a"));
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let mut submissions = Vec::new();
    for count in 1..=2 {
        submissions.push(client.submit_signed(request.clone()));
        wait_until(|| cluster.get_lane_request_counts()[0] == count).await;
    }
    cluster.is_stalled.store(false, Ordering::Relaxed);
    assert!(wait_for(join_all(submissions)).await.iter().all(Result::is_ok));
    wait_for(client.submit_signed(request)).await.unwrap();
    let outcomes = [
        AdmissionOutcome::Verified,
        AdmissionOutcome::PendingDuplicate,
        AdmissionOutcome::RecordedDuplicate,
    ];
    assert_eq!(outcomes.map(|outcome| get_count(&cluster, outcome)), [1, 1, 1]);
}

#[tokio::test]
async fn forgery_neither_shares_nor_takes_the_outcome_of_the_genuine_request() {
    let cluster = Cluster::start().await;
    let (home, genuine) = (&cluster.validators[0], cluster.sign_request(1, b"a"));
    let validator = cluster.create_client(0).select_validator(ValidatorIndex(0));
    let forged = Request::assemble(&genuine.to_envelope(), &Signature([1; 64]), b"a").unwrap();
    let altered = Request::parse([genuine.get_signed_envelope(), b"b"].concat().into()).unwrap();
    let client = cluster.create_client_without_timeout(0);
    home.update_status(|status| status.free_window_bytes = 0);
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let [first, second, third] =
        [&forged, &genuine, &forged].map(|it| client.submit_signed(it.clone()));
    let byte_count = 3 * genuine.as_bytes().len() as u64;
    wait_until(|| home.api.get_admission_statistics().queued_bytes == byte_count).await;
    home.update_status(|status| status.free_window_bytes = 1 << 20);
    assert!(matches!(tokio::join!(first, third), (Err(Error::Invalid(_)), Err(Error::Invalid(_)))));
    assert_bad_signature(validator.submit_signed(&forged).await);
    assert_bad_signature(validator.submit_signed(&altered).await);

    cluster.is_stalled.store(false, Ordering::Relaxed);
    assert_eq!(wait_for(second).await.unwrap().entry.request, genuine);
    assert_bad_signature(validator.submit_signed(&forged).await);
    assert_bad_signature(validator.submit_signed(&altered).await);
    assert_eq!(cluster.get_lane_request_counts(), [1, 0, 0, 0]);
}

#[tokio::test]
async fn failover_uploads_only_the_documents_that_have_not_committed() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    let requests = [1, 2].map(|number| cluster.sign_request(number, &[1; 20_000]));
    cluster.validators[0].update_status(|status| status.free_window_bytes = 0);
    let submissions = requests.clone().map(|request| client.submit_signed(request));
    let api = &cluster.validators[0].api;
    wait_until(|| api.get_admission_statistics().queued_bytes > 40_000).await;
    client.select_validator(ValidatorIndex(1)).submit_signed(&requests[0]).await.unwrap();
    cluster.crash_validator(0).await;
    let outcomes = wait_for(join_all(submissions)).await;
    assert!(outcomes.into_iter().map(|outcome| outcome.unwrap().entry.request).eq(requests));
    let outcomes = [AdmissionOutcome::Verified, AdmissionOutcome::RecordedDuplicate];
    assert_eq!(outcomes.map(|outcome| get_count(&cluster, outcome)), [2, 0]);
}
