//! Outcomes of submissions to honest validators (R2, R3, L5).

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all, pending, try_join_all};
use futures::{FutureExt, StreamExt};
use kiravale_client::record_file::FileId;
use kiravale_client::{
    Client, ClientConfig, Error, Record, RefusalReason, RejectionReason, Signer, Submission,
};
use kiravale_consensus::Phase;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{
    EntryKind, Position, PublicKey, Request, RequestContent, RequestError, RequestId, SecretKey,
    Signature, Timestamp, ValidatorIndex,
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
async fn ordered_client_starts_a_new_sequence_after_an_expired_record() {
    let cluster = Cluster::start().await;
    let request_lifetime = Duration::from_secs(2);
    let config = ClientConfig { is_ordered: true, request_lifetime, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Drop);
    let first = client.start_submission(build_record(0)).await.unwrap();
    tokio::time::sleep(request_lifetime * 3 / 4).await;
    let second = client.start_submission(build_record(1)).await.unwrap();
    assert!(matches!(wait_for(first).await, Err(Error::Expired)));
    assert!(matches!(wait_for(second).await, Err(Error::PredecessorFailed | Error::Expired)));
    cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Order);
    let third = wait_for(client.submit(build_record(2))).await.unwrap();
    assert_eq!((third.entry.position, third.entry.request.get_after()), (Position(0), None));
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

#[tokio::test]
async fn an_ordered_call_that_is_no_longer_polled_blocks_no_later_one() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { is_ordered: true, max_pending_requests: 1, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let mut calls = [0, 1].map(|index| Box::pin(client.submit(build_record(index))));
    assert!(calls.iter_mut().all(|call| call.now_or_never().is_none()));
    let last = wait_for(client.submit(build_record(2))).await.unwrap();
    let earlier = wait_for(try_join_all(calls)).await.unwrap();
    assert!(earlier.iter().all(|it| it.entry.position < last.entry.position));
}

#[tokio::test]
async fn no_call_passes_a_failed_record_whose_error_buffered_withholds() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let invalid_record = Record::new(EntryKind::PaymentRelease, "x".repeat(1000), "");
    // These are the polls of `buffered`, which yields the outcome of `earlier_call` first.
    let record = build_record(0);
    let mut earlier_call = Box::pin(client.submit(record.clone()));
    assert!(futures::poll!(&mut earlier_call).is_pending());
    wait_for(client.submit(invalid_record)).await.unwrap_err();
    // A second call for the same id shows that the outcome of `earlier_call` is ready.
    wait_for(client.submit(record)).await.unwrap();
    let mut later_calls = join_all([1, 2].map(|index| client.submit(build_record(index))));
    assert!(futures::poll!(&mut later_calls).is_pending());
    wait_for(earlier_call).await.unwrap();
    for outcome in wait_for(later_calls).await {
        assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
    }
    assert_eq!(wait_for(client.submit(build_record(3))).await.unwrap().entry.position, Position(1));
}

#[tokio::test]
async fn an_earlier_call_causes_at_most_one_refusal_of_a_loop_that_reads_its_errors() {
    for is_suspended in [false, true] {
        let cluster = Cluster::start().await;
        let config = ClientConfig { is_ordered: true, ..build_config() };
        let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
        let invalid_record = Record::new(EntryKind::PaymentRelease, "x".repeat(1000), "");
        let mut earlier_call = Box::pin(client.submit(build_record(0)));
        assert!(futures::poll!(&mut earlier_call).is_pending());
        wait_for(client.submit(invalid_record)).await.unwrap_err();
        let later_calls = async {
            let outcome = client.submit(build_record(1)).await;
            assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
            assert_eq!(client.submit(build_record(2)).await.unwrap().entry.position, Position(1));
        };
        let polled_calls = join_all((!is_suspended).then_some(&mut earlier_call));
        wait_for(futures::future::join(later_calls, polled_calls)).await;
    }
}

#[tokio::test]
async fn buffered_calls_that_retry_at_once_can_omit_a_failed_record() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let mut records =
        Vec::from_iter((0..600).map(|_| Record::new(EntryKind::PaymentRelease, "A", "")));
    records[300].trade_id = "x".repeat(1000);
    let calls = records.iter().map(async |record| {
        loop {
            match client.submit(record.clone()).await {
                Err(Error::PredecessorFailed) => {}
                outcome => return outcome.is_ok(),
            }
        }
    });
    let outcomes: Vec<_> = wait_for(futures::stream::iter(calls).buffered(600).collect()).await;
    assert_eq!(outcomes, Vec::from_iter((0..600).map(|index| index != 300)));
}

/// Never signs the request with `blocked_id`.
struct BlockingSigner {
    key: SecretKey,
    blocked_id: RequestId,
}

impl Signer for BlockingSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        let is_blocked = message.windows(size_of::<RequestId>()).any(|it| it == self.blocked_id.0);
        if is_blocked { Box::pin(pending()) } else { self.key.sign_message(message) }
    }
}

#[tokio::test]
async fn a_producer_gets_one_refusal_after_it_has_cancelled_start_submission() {
    let cluster = Cluster::start().await;
    let (key, record) = (cluster.fixture.client_keys[0].clone(), build_record(0));
    let signer = Arc::new(BlockingSigner { key, blocked_id: record.request_id });
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = Client::new(cluster.consortium.clone(), signer, config).unwrap();
    assert!(client.start_submission(record).now_or_never().is_none());
    let other_client = client.clone();
    let other_task = tokio::spawn(async move { other_client.submit(build_record(1)).await });
    wait_for(other_task).await.unwrap().unwrap_err();
    let result = wait_for(client.start_submission(build_record(2))).await;
    assert!(matches!(result, Err(Error::PredecessorFailed)));
    let submission = wait_for(client.start_submission(build_record(3))).await.unwrap();
    assert_eq!(wait_for(submission).await.unwrap().entry.position, Position(0));
}

#[tokio::test]
async fn a_cancelled_call_lets_no_record_pass_the_refused_records_of_its_task() {
    for refused_index in [1, 2] {
        let cluster = Cluster::start().await;
        let (key, records) = (cluster.fixture.client_keys[0].clone(), [0, 1, 2].map(build_record));
        let signer = Arc::new(BlockingSigner { key, blocked_id: records[0].request_id });
        let config = ClientConfig { is_ordered: true, max_pending_requests: 1, ..build_config() };
        let client = Client::new(cluster.consortium.clone(), signer, config).unwrap();
        let start_record = |index: usize| client.start_submission(records[index].clone());
        let spawn_blocked_call = async || {
            let (client, record) = (client.clone(), records[0].clone());
            let (sender, receiver) = tokio::sync::oneshot::channel();
            let task = tokio::spawn(async move {
                futures::future::join(client.submit(record), async { sender.send(()) }).await
            });
            receiver.await.unwrap();
            task.abort_handle()
        };
        let blocked_task = spawn_blocked_call().await;
        let first_submission = start_record(0).await.unwrap();
        assert!(start_record(1).now_or_never().is_none());
        blocked_task.abort();
        wait_for(tokio::spawn(first_submission)).await.unwrap().unwrap_err();
        let _refused_submission = start_record(refused_index).await.unwrap();
        let _retry_task = spawn_blocked_call().await;
        let result = wait_for(client.start_submission(build_record(3))).await;
        let submission = result.expect("an error of `start_submission` releases the task");
        assert!(matches!(wait_for(submission).await, Err(Error::PredecessorFailed)));
    }
}

#[tokio::test]
async fn a_repeated_start_submission_does_not_pass_an_expired_record() {
    let cluster = Cluster::start().await;
    let request_lifetime = Duration::from_secs(2);
    let config = ClientConfig { is_ordered: true, request_lifetime, ..build_config() };
    let config = ClientConfig { max_pending_requests: 1, ..config };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Drop);
    let (first, record) =
        (client.start_submission(build_record(0)).await.unwrap(), build_record(1));
    drop(wait_for(client.start_submission(record.clone())).await);
    assert!(matches!(wait_for(tokio::spawn(first)).await.unwrap(), Err(Error::Expired)));
    // The validators drop every request, so an admitted call expires.
    let outcome = wait_for(async { client.start_submission(record).await?.await }).await;
    assert!(!matches!(outcome, Err(Error::Expired)), "the repeated call passed the expired record");
    assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
}

/// The first `invalid_count` signatures of the request with `invalid_id` are invalid.
struct InvalidSigner {
    key: SecretKey,
    invalid_id: RequestId,
    invalid_count: AtomicIsize,
}

impl Signer for InvalidSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        // In an envelope the id follows the client's key.
        let fields = [&self.get_public_key().0[..], &self.invalid_id.0].concat();
        let is_invalid = message.windows(fields.len()).any(|it| it == fields)
            && self.invalid_count.fetch_sub(1, Ordering::Relaxed) > 0;
        self.key.sign_message(if is_invalid { b"" } else { message })
    }
}

/// Starts `records` in the current task. The first is rejected while the last waits for capacity,
/// and `failure_count` times in total. Returns the `Submission`s of all but the last.
async fn start_failing_records(
    cluster: &Cluster,
    records: &[Record],
    failure_count: isize,
) -> (Client, Vec<Submission>) {
    let (key, invalid_id) = (cluster.fixture.client_keys[0].clone(), records[0].request_id);
    let signer = Arc::new(InvalidSigner { key, invalid_id, invalid_count: failure_count.into() });
    let max_pending_requests = records.len() - 1;
    let config = ClientConfig { is_ordered: true, max_pending_requests, ..build_config() };
    let client = Client::new(cluster.consortium.clone(), signer, config).unwrap();
    let calls = records.iter().map(|record| client.start_submission(record.clone()));
    let mut results = wait_for(join_all(calls)).await;
    assert!(matches!(results.pop(), Some(Err(Error::PredecessorFailed))));
    (client, results.into_iter().map(Result::unwrap).collect())
}

async fn submit_in_new_task(client: &Client, record: &Record) -> Result<Position, Error> {
    let (client, record) = (client.clone(), record.clone());
    let task = tokio::spawn(async move { client.submit(record).await });
    Ok(wait_for(task).await.unwrap()?.entry.position)
}

/// Starts `record` in the current task, and reads its outcome in another one.
async fn submit_with_consumer(client: &Client, record: &Record) -> Result<Position, Error> {
    let submission = wait_for(client.start_submission(record.clone())).await?;
    Ok(wait_for(tokio::spawn(submission)).await.unwrap()?.entry.position)
}

#[tokio::test]
async fn an_error_of_start_submission_lets_a_task_omit_records_whose_submissions_it_drops() {
    for has_failed_retry in [false, true] {
        let (cluster, records) = (Cluster::start().await, [0, 1, 2, 3].map(build_record));
        let (client, submissions) = start_failing_records(&cluster, &records[..3], 2).await;
        drop(submissions);
        if has_failed_retry {
            submit_in_new_task(&client, &records[0]).await.unwrap_err();
        }
        assert_eq!(submit_with_consumer(&client, &records[3]).await.unwrap(), Position(0));
    }
}

#[tokio::test]
async fn a_producer_may_omit_the_record_for_which_start_submission_failed() {
    let (cluster, records) = (Cluster::start().await, [0, 1, 2].map(build_record));
    let (client, mut submissions) = start_failing_records(&cluster, &records[..2], 1).await;
    wait_for(tokio::spawn(submissions.remove(0))).await.unwrap().unwrap_err();
    submit_in_new_task(&client, &records[0]).await.unwrap();
    assert_eq!(submit_with_consumer(&client, &records[2]).await.unwrap(), Position(1));
}

#[tokio::test]
async fn a_producer_may_repeat_a_dropped_record_before_one_whose_error_a_consumer_has_read() {
    let (cluster, records) = (Cluster::start().await, [0, 1, 2].map(build_record));
    let (client, mut submissions) = start_failing_records(&cluster, &records, 1).await;
    drop(submissions.remove(0));
    submit_with_consumer(&client, &records[2]).await.unwrap_err();
    wait_for(tokio::spawn(submissions.remove(0))).await.unwrap().unwrap_err();
    for (index, record) in (0..).zip(&records) {
        assert_eq!(submit_with_consumer(&client, record).await.unwrap(), Position(index));
    }
}

#[tokio::test]
async fn a_repeated_start_submission_does_not_pass_a_record_whose_submission_is_unread() {
    let (cluster, records) = (Cluster::start().await, [0, 1, 2].map(build_record));
    let (client, mut submissions) = start_failing_records(&cluster, &records, 1).await;
    wait_for(tokio::spawn(submissions.remove(0))).await.unwrap().unwrap_err();
    submit_in_new_task(&client, &records[0]).await.unwrap();
    let outcome = submit_with_consumer(&client, &records[2]).await;
    assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
    submit_in_new_task(&client, &records[1]).await.unwrap();
    assert_eq!(submit_with_consumer(&client, &records[2]).await.unwrap(), Position(2));
}

#[tokio::test]
async fn a_repeated_start_submission_does_not_pass_a_failed_retry_of_the_consumer() {
    for has_cancelled_call in [false, true] {
        let (cluster, records) = (Cluster::start().await, [0, 1].map(build_record));
        let (client, mut submissions) = start_failing_records(&cluster, &records, 2).await;
        wait_for(tokio::spawn(submissions.remove(0))).await.unwrap().unwrap_err();
        let start_record = |index: usize| client.start_submission(records[index].clone());
        // The thread counts as a task. It blocks the runtime, so its retry stays pending.
        let start_retry = || start_record(0).now_or_never().unwrap().unwrap();
        let retry = std::thread::scope(|scope| scope.spawn(start_retry).join().unwrap());
        if has_cancelled_call {
            assert!(start_record(1).now_or_never().is_none());
        }
        assert!(matches!(wait_for(start_record(1)).await, Err(Error::PredecessorFailed)));
        drop(retry);
        let outcome = submit_with_consumer(&client, &records[1]).await;
        assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
        submit_in_new_task(&client, &records[0]).await.unwrap();
        assert_eq!(submit_with_consumer(&client, &records[1]).await.unwrap(), Position(1));
    }
}

/// Returns an ordered client, and its unpolled calls for a valid and an invalid record.
fn build_valid_and_invalid_call(
    cluster: &Cluster,
) -> (Client, [impl Future<Output = Result<(), Error>>; 2]) {
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let invalid_record = Record::new(EntryKind::PaymentRelease, "x".repeat(1000), "");
    let calls = [build_record(0), invalid_record].map(|record| {
        let client = client.clone();
        async move { client.submit(record).await.map(drop) }
    });
    (client, calls)
}

#[tokio::test]
async fn a_task_may_omit_a_record_whose_error_join_all_has_returned() {
    let cluster = Cluster::start().await;
    let (client, calls) = build_valid_and_invalid_call(&cluster);
    assert!(matches!(wait_for(join_all(calls)).await[..], [Ok(()), Err(Error::Invalid(_))]));
    assert_eq!(wait_for(client.submit(build_record(2))).await.unwrap().entry.position, Position(1));
}

/// The SDK gets the calls of the previous test, which requires the opposite outcome.
#[tokio::test]
#[should_panic(expected = "the call passed the error that is queued in the stream")]
async fn a_call_in_the_body_of_a_buffered_loop_does_not_pass_a_queued_error() {
    let cluster = Cluster::start().await;
    let (client, calls) = build_valid_and_invalid_call(&cluster);
    let mut outcomes = futures::stream::iter(calls).buffered(2);
    wait_for(outcomes.next()).await.unwrap().unwrap();
    let outcome = wait_for(client.submit(build_record(2))).await;
    assert!(outcome.is_err(), "the call passed the error that is queued in the stream");
}

#[tokio::test]
async fn the_waiting_rows_of_one_trade_delay_no_other_trade() {
    let cluster = Cluster::start().await;
    let build_row = |trade_id| Record::new(EntryKind::PaymentRelease, trade_id, "");
    let (key, first_row) = (cluster.fixture.client_keys[0].clone(), build_row("A"));
    let signer = Arc::new(BlockingSigner { key, blocked_id: first_row.request_id });
    let client = Client::new(cluster.consortium.clone(), signer, build_config()).unwrap();
    let start_row = |record| client.start_row_submission(record, FileId::default(), false);
    let mut blocked_call = Box::pin(start_row(first_row));
    assert!(futures::poll!(&mut blocked_call).is_pending());
    let _submissions =
        wait_for(try_join_all((0..1000).map(|_| start_row(build_row("A"))))).await.unwrap();
    let submission = wait_for(start_row(build_row("B"))).await.unwrap();
    assert_eq!(wait_for(submission).await.unwrap().entry.position, Position(0));
}
