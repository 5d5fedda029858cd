//! Ordered mode: no record passes an earlier one that is neither recorded nor skipped (L6).

use std::sync::Arc;
use std::sync::atomic::{AtomicIsize, Ordering};
use std::time::Duration;

use futures::future::{BoxFuture, join_all, pending, try_join_all};
use futures::{FutureExt, StreamExt};
use kiravale_client::{Client, ClientConfig, Error, Record, Signer, Submission};
use kiravale_types::{EntryKind, Position, PublicKey, RequestId, SecretKey, Signature};
use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use super::cluster::{Cluster, LaneBehavior, build_config, build_record, wait_for, wait_until};

#[track_caller]
fn assert_refusal<T: std::fmt::Debug>(outcome: Result<T, Error>) {
    assert!(matches!(outcome, Err(Error::PredecessorFailed)), "{outcome:?}");
}

fn create_ordered_client(cluster: &Cluster) -> Client {
    let config = ClientConfig { is_ordered: true, ..build_config() };
    cluster.create_configured_client(&cluster.fixture.client_keys[0], config)
}

fn build_invalid_record() -> Record {
    Record::new(EntryKind::PaymentRelease, "x".repeat(1000), "")
}

#[tokio::test]
async fn ordered_client_starts_a_new_sequence_after_it_skips_expired_records() {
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
    client.skip_failed_records(&client.get_failed_request_ids());
    let third = wait_for(client.submit(build_record(2))).await.unwrap();
    assert_eq!((third.entry.position, third.entry.request.get_after()), (Position(0), None));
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
async fn reading_an_error_does_not_end_a_failure() {
    let cluster = Cluster::start().await;
    let client = create_ordered_client(&cluster);
    let records = [build_invalid_record(), build_record(1), build_record(2)];
    let request_ids = records.each_ref().map(|record| record.request_id);
    assert!(matches!(client.submit(records[0].clone()).await, Err(Error::Invalid(_))));
    assert_refusal(wait_for(client.submit(records[1].clone())).await);
    assert_refusal(submit_in_new_task(&client, &records[2]).await);
    assert_eq!(client.get_failed_request_ids(), request_ids);

    client.skip_failed_records(&request_ids[..1]);
    assert_refusal(submit_with_consumer(&client, &records[2]).await);
    for (index, record) in (0..).zip(&records[1..]) {
        assert_eq!(submit_in_new_task(&client, record).await.unwrap(), Position(index));
    }
    assert_eq!(client.get_failed_request_ids(), []);
}

#[tokio::test]
async fn a_call_in_the_body_of_a_buffered_loop_does_not_pass_a_queued_error() {
    let cluster = Cluster::start().await;
    let client = create_ordered_client(&cluster);
    let calls = [build_record(0), build_invalid_record()].map(|record| client.submit(record));
    let mut outcomes = futures::stream::iter(calls).buffered(2);
    wait_for(outcomes.next()).await.unwrap().unwrap();
    assert_refusal(wait_for(client.submit(build_record(2))).await);
}

#[tokio::test]
async fn fail_record_lists_an_id_unless_it_is_pending_or_recorded() {
    let (cluster, records) = (Cluster::start().await, [0, 1, 2].map(build_record));
    let client = create_ordered_client(&cluster);
    wait_for(client.submit(records[0].clone())).await.unwrap();
    let submission = client.start_submission(records[1].clone()).await.unwrap();
    records.iter().for_each(|record| client.fail_record(record.request_id));
    assert_eq!(client.get_failed_request_ids(), [records[2].request_id]);
    wait_for(submission).await.unwrap();
    assert_refusal(wait_for(client.submit(build_record(3))).await);
}

/// `try_join_all` returns the error of the second record, and discards the later one of the first.
#[tokio::test]
async fn neither_a_retry_nor_a_skip_of_one_record_clears_the_later_failure_of_another() {
    let cluster = Cluster::start().await;
    let request_lifetime = Duration::from_secs(2);
    let config = ClientConfig { is_ordered: true, request_lifetime, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.validators.iter().for_each(|it| *it.behavior.lock() = LaneBehavior::Drop);
    let records = [build_record(0), build_invalid_record()];
    let [first_id, second_id] = records.each_ref().map(|record| record.request_id);
    let outcome = try_join_all(records.map(|record| client.submit(record))).await;
    assert!(matches!(outcome, Err(Error::Invalid(_))), "{outcome:?}");
    client.skip_failed_records(&[first_id]);
    wait_until(|| client.get_failed_request_ids() == [first_id, second_id]).await;

    assert_refusal(wait_for(client.submit(build_record(1).with_request_id(second_id))).await);
    client.skip_failed_records(&[second_id]);
    assert_refusal(wait_for(client.submit(build_record(2))).await);
}

#[tokio::test]
async fn buffered_calls_that_retry_at_once_can_skip_a_failed_record() {
    let cluster = Cluster::start().await;
    let client = create_ordered_client(&cluster);
    let mut records = Vec::from_iter((0..600).map(build_record));
    records[300] = build_invalid_record();
    let calls = records.iter().map(async |record| {
        loop {
            match client.submit(record.clone()).await {
                Ok(certificate) => return Some(certificate.entry.position.0),
                Err(Error::PredecessorFailed) => {}
                Err(_) => {
                    tokio::time::sleep(Duration::from_millis(10)).await;
                    client.skip_failed_records(&[record.request_id]);
                    return None;
                }
            }
        }
    });
    let mut positions: Vec<_> =
        wait_for(futures::stream::iter(calls).buffered(600).collect()).await;
    assert_eq!(positions.remove(300), None);
    assert_eq!(positions, Vec::from_iter((0..599).map(Some)));
}

/// Returns whether `message` is the envelope of `request_id`, and not one that names it as `after`.
fn is_envelope(message: &[u8], key: &SecretKey, request_id: RequestId) -> bool {
    let fields = [&key.get_public_key().0[..], &request_id.0].concat();
    message.windows(fields.len()).any(|it| it == fields)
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
        let is_blocked = is_envelope(message, &self.key, self.blocked_id);
        if is_blocked { Box::pin(pending()) } else { self.key.sign_message(message) }
    }
}

#[tokio::test]
async fn a_call_that_is_cancelled_before_it_is_signed_fails_later_ones_until_it_is_skipped() {
    let (cluster, records) = (Cluster::start().await, [0, 1].map(build_record));
    let key = cluster.fixture.client_keys[0].clone();
    let signer = Arc::new(BlockingSigner { key, blocked_id: records[0].request_id });
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let client = Client::new(cluster.consortium.clone(), signer, config).unwrap();
    assert!(client.start_submission(records[0].clone()).now_or_never().is_none());
    for _ in 0..3 {
        assert_refusal(wait_for(client.submit(records[1].clone())).await);
    }
    client.skip_failed_records(&[records[0].request_id]);
    assert_eq!(submit_with_consumer(&client, &records[1]).await.unwrap(), Position(0));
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
        assert_refusal(wait_for(result.unwrap()).await);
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
        let is_invalid = is_envelope(message, &self.key, self.invalid_id)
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
    assert_refusal(results.pop().unwrap().unwrap().await);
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
async fn dropping_a_submission_does_not_end_its_failure() {
    let (cluster, records) = (Cluster::start().await, [0, 1, 2, 3].map(build_record));
    let (client, submissions) = start_failing_records(&cluster, &records[..3], 1).await;
    drop(submissions);
    assert_refusal(submit_with_consumer(&client, &records[3]).await);
    assert_eq!(client.get_failed_request_ids(), records.map(|record| record.request_id));
}

#[tokio::test]
async fn no_record_passes_a_retry_that_fails_again() {
    let (cluster, records) = (Cluster::start().await, [0, 1].map(build_record));
    let (client, _submissions) = start_failing_records(&cluster, &records, 2).await;
    submit_in_new_task(&client, &records[0]).await.unwrap_err();
    assert_refusal(submit_with_consumer(&client, &records[1]).await);
    submit_in_new_task(&client, &records[0]).await.unwrap();
    assert_eq!(submit_with_consumer(&client, &records[1]).await.unwrap(), Position(1));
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

/// Fails, forges or delays the signatures of `request_ids` at random.
struct UnreliableSigner {
    key: SecretKey,
    request_ids: Vec<RequestId>,
    generator: Mutex<StdRng>,
}

impl Signer for UnreliableSigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        let is_signed = |&id: &RequestId| is_envelope(message, &self.key, id);
        let is_record = self.request_ids.iter().any(is_signed);
        let fault_index = is_record.then(|| self.generator.lock().random_range(0..16));
        Box::pin(async move {
            match fault_index {
                Some(0) => return Err(Error::Signer("injected".into())),
                Some(1) => return Ok(self.key.sign(b"")),
                Some(2..6) => tokio::time::sleep(Duration::from_millis(2)).await,
                _ => {}
            }
            Ok(self.key.sign(message))
        })
    }
}

/// Makes random calls, and then submits all records that it has not skipped until each is recorded.
async fn check_random_program(seed: u64) {
    let (cluster, mut generator) = (Cluster::start().await, StdRng::seed_from_u64(seed));
    let records = Vec::from_iter((0..24).map(build_record));
    let signer = UnreliableSigner {
        key: cluster.fixture.client_keys[0].clone(),
        request_ids: records.iter().map(|record| record.request_id).collect(),
        generator: StdRng::seed_from_u64(!seed).into(),
    };
    let max_pending_requests = [2, 100][seed as usize % 2];
    let config = ClientConfig { is_ordered: true, max_pending_requests, ..build_config() };
    let client = Client::new(cluster.consortium.clone(), Arc::new(signer), config).unwrap();
    let (mut expected_records, mut unpolled_calls) = (records.clone(), Vec::new());
    let mut started_count = 0;
    while started_count < records.len() {
        let failed_ids = client.get_failed_request_ids();
        let retry_index = records.iter().position(|it| Some(&it.request_id) == failed_ids.first());
        let index = match generator.random_range(0..4) {
            0 => started_count,
            1 => generator.random_range(0..=started_count),
            _ => retry_index.unwrap_or(started_count),
        };
        started_count = started_count.max(index + 1);
        let (caller, record) = (client.clone(), records[index].clone());
        let mut call = Box::pin(async move { caller.submit(record).await });
        if futures::poll!(&mut call).is_pending() {
            match generator.random_range(0..4) {
                0 => drop(call),
                1 => drop(tokio::spawn(call)),
                2 => drop(call.await),
                _ => unpolled_calls.push(call),
            }
        }
        if !failed_ids.is_empty() && generator.random_ratio(1, 8) {
            let skipped_id = failed_ids[generator.random_range(0..failed_ids.len())];
            client.skip_failed_records(&[skipped_id]);
            expected_records.retain(|record| record.request_id != skipped_id);
        }
    }
    let mut positions = Vec::new();
    while let Some(record) = expected_records.get(positions.len()) {
        let mut skipped_ids = client.get_failed_request_ids();
        skipped_ids.retain(|&id| expected_records.iter().all(|record| record.request_id != id));
        client.skip_failed_records(&skipped_ids);
        positions.extend(client.submit(record.clone()).await.map(|it| it.entry.position));
    }
    assert!(positions.is_sorted(), "seed {seed}: {positions:?}");
}

#[tokio::test]
async fn random_programs_record_all_unskipped_records_in_the_order_of_their_first_calls() {
    wait_for(join_all((0..16).map(check_random_program))).await;
}

#[tokio::test]
async fn the_waiting_rows_of_one_trade_delay_no_other_trade() {
    let cluster = Cluster::start().await;
    let build_row = |trade_id| Record::new(EntryKind::PaymentRelease, trade_id, "");
    let (key, first_row) = (cluster.fixture.client_keys[0].clone(), build_row("A"));
    let signer = Arc::new(BlockingSigner { key, blocked_id: first_row.request_id });
    let client = Client::new(cluster.consortium.clone(), signer, build_config()).unwrap();
    let start_row = |record| client.start_row_submission(record, false, false);
    let mut blocked_call = Box::pin(start_row(first_row));
    assert!(futures::poll!(&mut blocked_call).is_pending());
    let _submissions =
        wait_for(try_join_all((0..1000).map(|_| start_row(build_row("A"))))).await.unwrap();
    let submission = wait_for(start_row(build_row("B"))).await.unwrap();
    assert_eq!(wait_for(submission).await.unwrap().entry.position, Position(0));
}
