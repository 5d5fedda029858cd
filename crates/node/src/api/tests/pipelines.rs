//! What a stream update depends on (`docs/streams.md`, "Pipelining"), one case for each rule.

use std::slice::from_ref;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Error, Record, StreamUpdate, Writers};
use kiravale_types::{CommitCertificate, RequestId, ValidatorIndex};

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use super::streams::{build_record, submit_all, submit_batch};

type Outcome = Result<CommitCertificate, Error>;

/// Returns updates of the stream `name` that expect the versions from 0.
fn build_pipeline<const LENGTH: usize>(name: &str) -> [Record; LENGTH] {
    std::array::from_fn(|version| build_record(&[(name, version as u64)]))
}

fn add_afters<const LENGTH: usize>(mut records: [Record; LENGTH]) -> [Record; LENGTH] {
    (1..LENGTH).for_each(|index| records[index].after = Some(records[index - 1].request_id));
    records
}

fn change_payload(record: &Record) -> Record {
    Record { payload: "changed".into(), ..record.clone() }
}

fn invalidate_record(record: &Record) -> Record {
    Record { trade_id: "LC-1 ".into(), ..record.clone() }
}

fn create_ordered_client(cluster: &Cluster) -> Client {
    let config = ClientConfig { is_ordered: true, ..build_config() };
    cluster.create_configured_client(&cluster.fixture.client_keys[0], config)
}

async fn create_rival_stream(cluster: &Cluster, name: &str) {
    let creation = StreamUpdate::new(name).with_may_create().with_writers(Writers::Anyone);
    let record = build_record(&[]).with_stream(creation);
    wait_for(cluster.create_client(1).submit(record)).await.unwrap();
}

/// Starts each call once the previous one has its outcome.
async fn submit_in_turn(client: &Client, records: &[Record]) -> Vec<Outcome> {
    let mut outcomes = Vec::new();
    for record in records {
        outcomes.push(wait_for(client.submit(record.clone())).await);
    }
    outcomes
}

#[track_caller]
fn assert_outcomes(outcomes: &[Outcome], expected: &str) {
    let names = outcomes.iter().map(|outcome| match outcome {
        Ok(_) => "Ok".to_owned(),
        Err(error) => format!("{error:?}").split('(').next().unwrap().to_owned(),
    });
    assert_eq!(Vec::from_iter(names).join(" "), expected);
}

#[tokio::test]
async fn an_expected_version_without_a_source_is_refused_before_it_is_sent() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, record) = (cluster.create_client(0), build_record(&[("title", 1)]));
    let outcomes = [
        wait_for(client.submit(record.clone())).await,
        wait_for(client.submit_isolated(record.clone())).await,
        wait_for(create_ordered_client(&cluster).submit(record.clone())).await,
    ];
    assert_outcomes(&outcomes, "VersionSource VersionSource VersionSource");
    let versions: [&[_]; 4] =
        [&[("title", 1)], &[("title", 1)], &[("title", 2)], &[("title", 3), ("other", 1)]];
    assert_outcomes(
        &submit_batch(&client, &versions.map(build_record)).await,
        "VersionSource VersionSource PredecessorFailed VersionSource",
    );
    assert_eq!(cluster.get_lane_request_counts().iter().sum::<usize>(), 1);
    wait_for(client.submit(record.with_version_observed())).await.unwrap();
}

#[tokio::test]
async fn the_successors_of_a_rejection_fail_whenever_their_calls_start() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, expected) =
        (cluster.create_client(0), "StreamRejected PredecessorFailed PredecessorFailed");
    let build_records = || add_afters(build_pipeline::<3>("title"));
    assert_outcomes(&submit_all(&client, &build_records()).await, expected);
    let records = build_records();
    assert_outcomes(&submit_in_turn(&client, &records).await, expected);
    let outcome = wait_for(cluster.create_client(0).submit_isolated(records[1].clone())).await;
    assert_outcomes(&[outcome], "PredecessorFailed");
    assert_eq!(wait_for(client.get_stream("title")).await.unwrap().version, 1);
}

#[tokio::test]
async fn a_batch_does_not_build_on_another_call_of_its_client() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let competitor = client.start_submission(build_record(&[("title", 0)])).await.unwrap();
    wait_until(|| cluster.get_lane_request_counts().iter().sum::<usize>() > 0).await;
    let (batch, mut submissions) = (client.start_batch(), vec![competitor]);
    for record in build_pipeline::<2>("title") {
        submissions.push(batch.start_submission(record).await.unwrap());
    }
    cluster.is_stalled.store(false, Ordering::Relaxed);
    assert_outcomes(&wait_for(join_all(submissions)).await, "Ok StreamRejected PredecessorFailed");
}

#[tokio::test]
async fn an_invalid_update_fails_the_later_ones_of_its_batch_and_no_other_call() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, [first, second]) = (cluster.create_client(0), build_pipeline("title"));
    let first = first.clone().with_after(first.request_id);
    assert_outcomes(&submit_batch(&client, &[first, second]).await, "After PredecessorFailed");
    // An append states nothing, so it may be the third update of that pipeline.
    assert_outcomes(&submit_in_turn(&client, &[build_append("title")]).await, "VersionSource");
    let unconditional = build_append("other");
    let records =
        [invalidate_record(&unconditional), unconditional.with_request_id(RequestId::generate())];
    assert_outcomes(&submit_in_turn(&client, &records).await, "Invalid Ok");
    wait_for(client.submit(build_append("title").with_version_observed())).await.unwrap();
}

#[tokio::test]
async fn no_new_update_is_recorded_behind_a_changed_one() {
    let cluster = Cluster::start().await;
    for (changed_index, expected) in [
        "Conflict Ok Ok PredecessorFailed",
        "Ok Conflict Ok PredecessorFailed",
        "Ok Ok Conflict PredecessorFailed",
    ]
    .into_iter()
    .enumerate()
    {
        let name = format!("title-{changed_index}");
        let (client, mut records) = (cluster.create_client(0), build_pipeline::<4>(&name));
        assert_outcomes(&submit_batch(&client, &records[..3]).await, "Ok Ok Ok");
        let last_record = records[3].clone().with_after(records[2].request_id);
        records[changed_index] = change_payload(&records[changed_index]);
        let (ordered, linked_records) =
            (create_ordered_client(&cluster), add_afters(records.clone()));
        assert_outcomes(&submit_batch(&client, &records).await, expected);
        assert_outcomes(&submit_all(&ordered, &records).await, expected);
        assert_outcomes(&submit_all(&cluster.create_client(0), &linked_records).await, expected);
        assert_outcomes(
            &submit_in_turn(&cluster.create_client(0), &linked_records).await,
            expected,
        );
        // An isolated call states only the id of its predecessor.
        wait_for(client.submit_isolated(last_record)).await.unwrap();
    }
}

#[tokio::test]
async fn a_conflicting_update_stays_in_the_failed_list_behind_another_failure() {
    let cluster = Cluster::start().await;
    let [first, second] = build_pipeline("title");
    let client = create_ordered_client(&cluster);
    wait_for(client.submit(first.clone())).await.unwrap();
    for client in [client, create_ordered_client(&cluster)] {
        let plain = build_record(&[]);
        let mut records = [invalidate_record(&plain), change_payload(&first), second.clone()];
        assert_outcomes(
            &submit_in_turn(&client, &records).await,
            "Invalid Conflict PredecessorFailed",
        );
        assert!(client.get_failed_request_ids().contains(&first.request_id));
        records[0] = plain;
        submit_in_turn(&client, &records).await.pop().unwrap().unwrap_err();
    }
}

#[tokio::test]
async fn an_ordered_update_does_not_pass_the_changed_retry_of_a_pending_one() {
    let cluster = Cluster::start().await;
    let [first, second] = build_pipeline("title");
    let records = [first.clone(), change_payload(&first), second];
    let outcomes = submit_all(&create_ordered_client(&cluster), &records).await;
    assert_outcomes(&outcomes, "Ok Conflict PredecessorFailed");
}

#[tokio::test]
async fn updates_with_after_commit_in_any_order_of_their_calls() {
    let cluster = Cluster::start().await;
    let mut records = add_afters(build_pipeline::<3>("title"));
    records.reverse();
    assert_outcomes(&submit_all(&cluster.create_client(0), &records).await, "Ok Ok Ok");
}

#[tokio::test]
async fn an_update_follows_a_predecessor_that_failed_here_and_is_recorded_elsewhere() {
    let cluster = Cluster::start().await;
    let (client, other) = (cluster.create_client(0), cluster.create_client(0));
    let [first, second] = add_afters(build_pipeline("invalid"));
    wait_for(client.submit(invalidate_record(&first))).await.unwrap_err();
    let submission = client.start_submission(second).await.unwrap();
    wait_for(other.submit(first)).await.unwrap();
    wait_for(submission).await.unwrap();

    create_rival_stream(&cluster, "refused").await;
    let records = add_afters(build_pipeline::<3>("refused"));
    assert_outcomes(&submit_all(&client, &records[..2]).await, "StreamRejected PredecessorFailed");
    let retry = Record { after: None, ..records[1].clone() }.with_version_observed();
    wait_for(other.submit(retry)).await.unwrap();
    wait_for(client.submit(records[2].clone())).await.unwrap();
}

#[tokio::test]
async fn an_update_outlasts_the_client_of_its_predecessor() {
    let cluster = Cluster::start().await;
    let (client, [first, second]) =
        (cluster.create_client_without_timeout(0), add_afters(build_pipeline("title")));
    let count_requests = || cluster.get_lane_request_counts().iter().sum::<usize>();
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let predecessor = client.clone_with_home(None).unwrap().start_submission(first).await.unwrap();
    let submission = client.start_submission(second).await.unwrap();
    wait_until(|| count_requests() >= 2).await;
    drop(predecessor);
    // Both requests have left their chain.
    wait_until(|| format!("{client:?}").contains("chain_count: 0")).await;
    cluster.is_stalled.store(false, Ordering::Relaxed);
    wait_for(submission).await.unwrap();
}

#[tokio::test]
async fn an_update_is_sent_again_if_its_link_is_lost_with_the_client_of_its_predecessor() {
    let cluster = Cluster::start().await;
    let (client, [first, second]) =
        (cluster.create_client_without_timeout(0), add_afters(build_pipeline("title")));
    // This lane never passes a request on, so the predecessor's copy never commits.
    let lane = &cluster.validators[1];
    lane.update_status(|status| status.free_window_bytes = 0);
    let other_client = client.clone_with_home(Some(ValidatorIndex(1))).unwrap();
    let predecessor = other_client.start_submission(first.clone()).await.unwrap();
    let submission = client.start_submission(second).await.unwrap();
    wait_until(|| cluster.get_lane_request_counts()[0] > 0).await;
    drop((predecessor, other_client));
    wait_until(|| format!("{client:?}").contains("chain_count: 0")).await;
    wait_for(cluster.create_client(0).submit(first)).await.unwrap();
    wait_for(submission).await.unwrap();
}

#[tokio::test]
async fn a_retry_replaces_a_mistaken_after() {
    let cluster = Cluster::start().await;
    let (client, [first, second]) = (cluster.create_client(0), build_pipeline("title"));
    let mistaken = first.clone().with_after(RequestId::generate());
    let records = [mistaken, second.with_after(first.request_id), first];
    assert_outcomes(&submit_all(&client, &records).await, "Ok Ok Ok");
}

#[tokio::test]
async fn a_pipeline_is_sent_without_waiting_for_any_outcome() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    cluster.is_stalled.store(true, Ordering::Relaxed);
    let (batch, mut submissions) = (client.start_batch(), Vec::new());
    for (in_batch, linked) in
        build_pipeline::<20>("batch").into_iter().zip(add_afters(build_pipeline::<20>("after")))
    {
        submissions.push(batch.start_submission(in_batch).await.unwrap());
        submissions.push(client.start_submission(linked).await.unwrap());
    }
    wait_until(|| cluster.get_lane_request_counts().iter().sum::<usize>() == 40).await;
    cluster.is_stalled.store(false, Ordering::Relaxed);
    assert!(wait_for(join_all(submissions)).await.iter().all(Result::is_ok));
}

fn build_append(name: &str) -> Record {
    build_record(&[]).with_stream(StreamUpdate::new(name).with_may_create())
}

#[tokio::test]
async fn an_update_that_states_nothing_about_its_stream_fails_with_the_preceding_call() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    for is_awaited in [false, true] {
        let (document, other) = (build_record(&[]), format!("other-{is_awaited}"));
        let other_creation = build_record(&[(&other, 0)]);
        let records = [
            document.clone(),
            build_record(&[("title", 0)]),
            other_creation.clone(),
            build_record(&[("title", 1)]).with_after(document.request_id),
            build_record(&[("title", 1), (&other, 1)]).with_after(other_creation.request_id),
            build_append("title"),
            build_append("title"),
        ];
        let client = cluster.create_client(0);
        let outcomes = match is_awaited {
            true => submit_in_turn(&client, &records).await,
            false => submit_all(&client, &records).await,
        };
        assert_outcomes(&outcomes[..3], "Ok StreamRejected Ok");
        assert_outcomes(&outcomes[3..], "VersionSource VersionSource VersionSource VersionSource");
        assert_outcomes(&submit_in_turn(&client, &records[5..6]).await, "VersionSource");
    }
    assert_eq!(wait_for(cluster.create_client(0).get_stream("title")).await.unwrap().version, 1);
}

#[tokio::test]
async fn a_failure_outlasts_other_updates_and_reads_until_a_version_is_observed() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, [first, second]) = (cluster.create_client(0), add_afters(build_pipeline("title")));
    let submit_row = async |row| client.start_row_submission(row, false, false).await?.await;
    assert_outcomes(&submit_in_turn(&client, &[first]).await, "StreamRejected");
    assert_outcomes(&[wait_for(submit_row(build_record(&[("title", 0)]))).await], "StreamRejected");
    wait_for(client.get_stream("title")).await.unwrap();
    // These rows cause a pruning.
    let build_row = |index: usize| Record {
        trade_id: format!("row-{index}"),
        ..build_append(&format!("row-{index}"))
    };
    let outcomes = wait_for(join_all((0..1100).map(build_row).map(&submit_row))).await;
    assert!(outcomes.iter().all(Result::is_ok));
    let row = Record { trade_id: "LC-2".into(), ..build_record(&[("title", 1)]) };
    assert_outcomes(&[wait_for(submit_row(row)).await], "PredecessorFailed");
    let observed = build_record(&[("title", 1)]).with_version_observed();
    let records = [build_append("title"), second, observed, build_append("title")];
    assert_outcomes(
        &submit_in_turn(&client, &records).await,
        "VersionSource PredecessorFailed Ok Ok",
    );
}

#[tokio::test]
async fn appends_keep_the_order_of_their_batch_and_pass_a_rejected_call() {
    let cluster = Cluster::start().await;
    let (client, rival) = (cluster.create_client(0), cluster.create_client(1));
    wait_for(rival.submit(build_append("title"))).await.unwrap();
    assert_outcomes(&submit_in_turn(&client, &[build_append("title")]).await, "StreamRejected");
    create_rival_stream(&cluster, "title").await;
    let outcomes = submit_batch(&client, &[(); 8].map(|()| build_append("title"))).await;
    assert!(outcomes.into_iter().map(|it| it.unwrap().entry.position).is_sorted());
}

#[tokio::test]
async fn no_update_waits_for_one_whose_after_leads_to_it() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    for order in [[2, 1, 0], [2, 0, 1], [1, 2, 0], [1, 0, 2], [0, 2, 1]] {
        let records = add_afters(build_pipeline::<3>(&format!("batch-{order:?}")));
        assert_outcomes(
            &submit_batch(&client, &order.map(|it| records[it].clone())).await,
            "Ok Ok Ok",
        );
        let records = add_afters([(); 3].map(|()| build_append(&format!("appends-{order:?}"))));
        assert_outcomes(
            &submit_all(&client, &order.map(|it| records[it].clone())).await,
            "Ok Ok Ok",
        );
        let records = add_afters([(); 3].map(|()| build_append(&format!("both-{order:?}"))));
        assert_outcomes(
            &submit_batch(&client, &order.map(|it| records[it].clone())).await,
            "Ok Ok Ok",
        );
    }
}

#[tokio::test]
async fn a_skipped_update_is_no_source_of_a_version() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, [first, second]) = (create_ordered_client(&cluster), build_pipeline("title"));
    wait_for(client.submit(first.clone())).await.unwrap_err();
    client.skip_failed_records(&[first.request_id]);
    let records = [second.clone(), second.with_version_observed(), build_record(&[("title", 2)])];
    assert_outcomes(&submit_in_turn(&client, &records).await, "VersionSource Ok Ok");
}

#[tokio::test]
async fn an_isolated_update_needs_an_after_that_updates_its_stream() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, document) = (cluster.create_client(0), build_record(&[("other", 0)]));
    let update = build_record(&[("title", 1)]).with_after(document.request_id);
    let calls = [update.clone(), document].map(|it| client.submit_isolated(it));
    assert_outcomes(&wait_for(join_all(calls)).await, "VersionSource Ok");
    // A retry returns the outcome of its id.
    for record in [update.clone().with_version_observed(), update] {
        wait_for(client.submit_isolated(record)).await.unwrap();
    }
}

#[tokio::test]
async fn an_older_update_is_no_source_of_a_version() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let creation = StreamUpdate::new("title").with_may_create().with_expected_version(0);
    let creation = build_record(&[]).with_stream(creation.with_writers(Writers::Anyone));
    wait_for(client.submit(creation.clone())).await.unwrap();
    wait_for(cluster.create_client(1).submit(build_append("title"))).await.unwrap();
    let records = [1, 2].map(|it| build_record(&[("title", it)]).with_after(creation.request_id));
    assert_outcomes(&submit_all(&client, &records).await, "StreamRejected VersionSource");
}

#[tokio::test]
async fn an_isolated_update_needs_an_after_that_makes_its_version() {
    let cluster = Cluster::start().await;
    let (client, [first, second, third]) = (cluster.create_client(0), build_pipeline("title"));
    assert_outcomes(&submit_batch(&client, &[first.clone(), second.clone()]).await, "Ok Ok");
    for (source, expected) in [(first, "VersionSource"), (second, "Ok")] {
        let call = client.submit_isolated(third.clone().with_after(source.request_id));
        assert_outcomes(&[wait_for(call).await], expected);
    }
}

#[tokio::test]
async fn a_retry_does_not_await_the_append_behind_its_first_call() {
    let cluster = Cluster::start().await;
    let (client, first) = (cluster.create_client(0), build_append("title"));
    let second = build_record(&[("title", 1)]).with_after(first.request_id);
    let third = build_append("title").with_after(second.request_id);
    let outcomes = submit_in_turn(&client, &[first, invalidate_record(&second)]).await;
    assert_outcomes(&outcomes, "Ok Invalid");
    assert_outcomes(&submit_all(&client, &[third, second]).await, "Ok Ok");
}

#[tokio::test]
async fn an_append_does_not_wait_for_an_update_that_follows_it_through_a_document() {
    let cluster = Cluster::start().await;
    let mut records = add_afters([build_append("title"), build_record(&[]), build_append("title")]);
    records.reverse();
    assert_outcomes(&submit_all(&cluster.create_client(0), &records).await, "Ok Ok Ok");
}

#[tokio::test]
async fn an_after_must_have_made_the_expected_version_through_any_client() {
    let cluster = Cluster::start().await;
    let (own_client, rival) = (cluster.create_client(0), cluster.create_client(1));
    create_rival_stream(&cluster, "title").await;
    let (document, append) = (build_record(&[]), build_append("title"));
    assert_outcomes(&submit_all(&own_client, &[document.clone(), append.clone()]).await, "Ok Ok");
    wait_for(rival.submit(build_append("title"))).await.unwrap();
    for source in [document, append] {
        let update = build_record(&[("title", 3)]).with_after(source.request_id);
        let outcomes = [
            wait_for(own_client.submit(update.clone())).await,
            wait_for(cluster.create_client(0).submit(update.clone())).await,
            wait_for(own_client.submit_isolated(update)).await,
        ];
        assert_outcomes(&outcomes, "VersionSource VersionSource VersionSource");
    }
    let records = add_afters([build_append("title"), build_record(&[("title", 4)])]);
    assert_outcomes(&submit_all(&cluster.create_client(0), &records).await, "Ok Ok");
}

#[tokio::test]
async fn a_recorded_update_stays_a_source_behind_the_cancelled_retry_of_its_base() {
    let cluster = Cluster::start().await;
    let [first, second, third] = build_pipeline("title");
    assert_outcomes(
        &submit_batch(&cluster.create_client(0), &[first.clone(), second.clone()]).await,
        "Ok Ok",
    );
    let config = ClientConfig { max_pending_requests: 1, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let (document, batch) =
        (client.start_submission(build_record(&[])).await.unwrap(), client.start_batch());
    assert!(batch.start_submission(first).now_or_never().is_none());
    wait_for(document).await.unwrap();
    wait_for(wait_for(batch.start_submission(second.clone())).await.unwrap()).await.unwrap();
    wait_for(client.submit(third.with_after(second.request_id))).await.unwrap();
}

#[tokio::test]
async fn after_names_the_last_call_with_its_id_while_an_earlier_one_is_pending() {
    let cluster = Cluster::start().await;
    let (client, [first, second]) = (cluster.create_client(0), add_afters(build_pipeline("title")));
    let waiting =
        client.start_submission(first.clone().with_after(RequestId::generate())).await.unwrap();
    wait_for(cluster.create_client(0).submit(first.clone())).await.unwrap();
    let outcomes = submit_in_turn(&client, &[change_payload(&first), second]).await;
    assert_outcomes(&outcomes, "Conflict PredecessorFailed");
    wait_for(waiting).await.unwrap();
}

/// K967.
#[tokio::test]
async fn a_competitor_does_not_overtake_the_update_before_a_failed_one() {
    let cluster = Cluster::start().await;
    let (client, document) = (cluster.create_client(0), build_record(&[]));
    let [first, second, third] = [(); 3].map(|()| build_record(&[("title", 0)]));
    let batch = client.start_batch();
    let first = batch.start_submission(first.with_after(document.request_id)).await.unwrap();
    assert!(batch.start_submission(second.clone().with_after(second.request_id)).await.is_err());
    let third = batch.start_submission(third).await.unwrap();
    wait_for(client.submit(document)).await.unwrap();
    assert_outcomes(&wait_for(join_all([first, third])).await, "Ok StreamRejected");
}

/// K940.
#[tokio::test]
async fn the_retry_of_a_cancelled_pipeline_is_recorded() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { max_pending_requests: 3, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let records = add_afters(build_pipeline::<9>("title"));
    assert!(join_all(records.iter().map(|it| client.submit(it.clone()))).now_or_never().is_none());
    wait_until(|| cluster.get_entry_count() >= 3).await;
    assert_outcomes(&submit_all(&client, &records).await, &["Ok"; 9].join(" "));
}

/// K934.
#[tokio::test]
async fn a_repeated_update_does_not_pass_the_rejected_append_before_it() {
    let cluster = Cluster::start().await;
    let (client, document) = (cluster.create_client(0), build_record(&[]));
    let creation = StreamUpdate::new("title")
        .with_may_create()
        .with_writers(Writers::from_names(["member-1", "member-0"]));
    wait_for(cluster.create_client(1).submit(build_record(&[]).with_stream(creation)))
        .await
        .unwrap();
    let append = build_record(&[])
        .with_stream(StreamUpdate::new("title").with_may_create().with_writers(Writers::Anyone));
    let update = build_record(&[("title", 1)]).with_after(document.request_id);
    for _ in 0..2 {
        let outcomes =
            submit_in_turn(&client, &[document.clone(), append.clone(), update.clone()]).await;
        assert!(outcomes[1..].iter().all(Result::is_err), "{outcomes:?}");
    }
}

#[tokio::test]
async fn after_covers_the_content_of_a_cancelled_call_and_of_its_predecessor() {
    let cluster = Cluster::start().await;
    for (changed_index, expected) in
        ["PredecessorFailed", "PredecessorFailed", "Ok"].into_iter().enumerate()
    {
        let mut records = add_afters(build_pipeline::<3>(&format!("title-{changed_index}")));
        assert_outcomes(&submit_all(&cluster.create_client(0), &records[..2]).await, "Ok Ok");
        records[changed_index] = change_payload(&records[changed_index]);
        let config = ClientConfig { max_pending_requests: 1, ..build_config() };
        let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
        // It holds the only permit, so the next two calls are cancelled before they are signed.
        let document = client.start_submission(build_record(&[])).await.unwrap();
        for record in &records[..2] {
            assert!(client.submit(record.clone()).now_or_never().is_none());
        }
        wait_for(document).await.unwrap();
        assert_outcomes(&submit_all(&client, &records[2..]).await, expected);
    }
}

#[tokio::test]
async fn an_ordered_update_is_no_source_of_a_version_once_it_has_left_the_order() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, [first, second]) = (create_ordered_client(&cluster), build_pipeline("title"));
    let replacement = build_record(&[]).with_request_id(first.request_id);
    let records = [invalidate_record(&first), replacement, second];
    assert_outcomes(&submit_in_turn(&client, &records).await, "Invalid Ok VersionSource");

    let (client, unbuilt_id) = (create_ordered_client(&cluster), RequestId::generate());
    wait_for(client.submit(build_append("title"))).await.unwrap();
    wait_for(cluster.create_client(1).submit(build_append("title"))).await.unwrap();
    client.fail_record(unbuilt_id);
    client.skip_failed_records(&[unbuilt_id]);
    assert_outcomes(&submit_all(&client, &[build_record(&[("title", 3)])]).await, "VersionSource");
}

#[tokio::test]
async fn waiting_records_leave_capacity_for_their_predecessor() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { max_pending_requests: 4, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    for mut records in
        [build_pipeline::<7>("title"), [(); 7].map(|()| build_record(&[]))].map(add_afters)
    {
        records.reverse();
        assert_outcomes(&submit_all(&client, &records).await, &["Ok"; 7].join(" "));
    }
}

#[tokio::test]
async fn an_append_behind_a_refused_update_is_refused() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let [first, second] = build_pipeline("title");
    let records = [first, second, build_append("title")];
    let outcomes = submit_all(&cluster.create_client(0), &records).await;
    assert_outcomes(&outcomes, "StreamRejected VersionSource VersionSource");
}

#[tokio::test]
async fn an_append_is_refused_behind_an_update_with_an_unrelated_after() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, document) = (cluster.create_client(0), build_record(&[]));
    let first =
        build_record(&[("title", 7)]).with_version_observed().with_after(document.request_id);
    let outcomes = submit_all(&client, &[first, build_append("title"), document]).await;
    assert_outcomes(&outcomes, "StreamRejected VersionSource Ok");
}

/// K942.
#[tokio::test]
async fn the_retry_of_an_older_update_does_not_hide_a_failure() {
    let cluster = Cluster::start().await;
    for is_awaited in [false, true] {
        let (client, name) = (cluster.create_client(0), format!("title-{is_awaited}"));
        let creation = build_record(&[(&name, 0)]);
        let records = [
            creation.clone(),
            build_record(&[(&name, 7)]).with_version_observed(),
            creation,
            build_append(&name),
        ];
        let outcomes = match is_awaited {
            true => submit_in_turn(&client, &records).await,
            false => submit_all(&client, &records).await,
        };
        assert_outcomes(&outcomes, "Ok StreamRejected Ok VersionSource");
    }
}

#[tokio::test]
async fn an_append_behind_a_cancelled_one_is_refused_for_the_call_before_that_one() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let config = ClientConfig { max_pending_requests: 1, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let creation = client.start_submission(build_record(&[("title", 0)])).await.unwrap();
    let mut cancelled = Box::pin(client.submit(build_append("title")));
    let mut last = Box::pin(client.submit(build_append("title")));
    assert!(cancelled.as_mut().now_or_never().is_none() && last.as_mut().now_or_never().is_none());
    drop(cancelled);
    let outcomes = [wait_for(creation).await, wait_for(last).await];
    assert_outcomes(&outcomes, "StreamRejected VersionSource");
}

/// K963.
#[tokio::test]
async fn the_retry_of_a_refused_append_passes_no_predecessor() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "invoice").await;
    let (client, records) =
        (cluster.create_client(0), [build_record(&[("invoice", 0)]), build_append("invoice")]);
    assert_outcomes(&submit_batch(&client, &records).await, "StreamRejected PredecessorFailed");
    assert_outcomes(&submit_all(&client, &records[1..]).await, "VersionSource");

    let (document, append) = (build_record(&[]), build_append("title"));
    let creation = build_record(&[("title", 0)]).with_after(document.request_id);
    let creation = client.start_submission(creation).await.unwrap();
    let outcomes = submit_in_turn(&client, &[append.clone(), append.clone(), document]).await;
    assert_outcomes(&outcomes, "VersionSource VersionSource Ok");
    wait_for(creation).await.unwrap();
    assert_outcomes(&submit_in_turn(&client, &[append]).await, "Ok");
}

/// K964.
#[tokio::test]
async fn an_append_neither_awaits_nor_fails_with_an_append_that_it_does_not_name() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let waiting = build_append("title").with_after(RequestId::generate());
    let _waiting = client.start_submission(waiting).await.unwrap();
    client.start_batch().fail_record(build_append("title"));
    assert_outcomes(&submit_in_turn(&client, &[build_append("title")]).await, "Ok");
}

#[tokio::test]
async fn a_recorded_append_is_not_refused_and_stays_the_base_of_its_batch() {
    let cluster = Cluster::start().await;
    let (client, append) = (cluster.create_client(0), build_append("title"));
    let records = [append.clone(), build_record(&[("title", 7)])];
    assert_outcomes(&submit_batch(&client, &records).await, "Ok StreamRejected");
    assert_outcomes(
        &submit_batch(&client, &[append, build_record(&[("title", 1)])]).await,
        "Ok Ok",
    );
}

/// K982.
#[tokio::test]
async fn a_repeated_batch_keeps_its_order_while_its_first_calls_wait() {
    let cluster = Cluster::start().await;
    let (client, [first, second, third]) =
        (cluster.create_client(0), [(); 3].map(|()| build_append("title")));
    let (records, mut submissions) = ([second.with_after(first.request_id), third], Vec::new());
    for batch in [client.start_batch(), client.start_batch()] {
        for record in records.clone() {
            submissions.push(batch.start_submission(record).await.unwrap());
        }
    }
    submissions.push(client.start_submission(first).await.unwrap());
    let outcomes = wait_for(join_all(submissions)).await;
    let positions = Vec::from_iter(outcomes.into_iter().map(|it| it.unwrap().entry.position.0));
    assert_eq!(positions, [1, 2, 1, 2, 0]);
}

/// K965, K979.
#[tokio::test]
async fn a_refused_retry_is_undecided_while_its_first_call_waits_and_keeps_no_capacity() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let config = ClientConfig { max_pending_requests: 4, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let (document, rejected) = (build_record(&[]), build_record(&[("title", 0)]));
    assert_outcomes(&submit_all(&client, from_ref(&rejected)).await, "StreamRejected");
    let (appends, mut first_calls) = ([(); 3].map(|()| build_append("log")), Vec::new());
    for append in appends.clone() {
        let append = append.with_after(document.request_id);
        first_calls.push(client.start_submission(append).await.unwrap());
    }
    let retries = appends.map(|it| it.with_after(rejected.request_id));
    assert_outcomes(&submit_all(&client, &retries).await, &["EarlierCallPending"; 3].join(" "));
    wait_for(client.submit(document)).await.unwrap();
    assert_outcomes(&wait_for(join_all(first_calls)).await, "Ok Ok Ok");
    assert_outcomes(&submit_all(&client, &retries).await, "Ok Ok Ok");
}

/// K965.
#[tokio::test]
async fn a_refused_retry_gets_the_outcome_of_its_first_call_that_is_sent() {
    let cluster = Cluster::start().await;
    let (client, append) = (cluster.create_client_without_timeout(0), build_append("title"));
    wait_for(client.submit(build_record(&[]))).await.unwrap();
    let set_window = |bytes| {
        let validators = cluster.validators.iter();
        validators.for_each(|it| it.update_status(|status| status.free_window_bytes = bytes));
    };
    set_window(0);
    let first_call = client.start_submission(append.clone()).await.unwrap();
    let mut submissions = Vec::new();
    for record in [append, build_append("title")] {
        let batch = client.start_batch();
        batch.fail_record(build_append("title"));
        submissions.push(batch.start_submission(record).await.unwrap());
    }
    // The look-ups of a client run in order, so this refusal follows the one of the retry.
    assert_outcomes(&[wait_for(submissions.pop().unwrap()).await], "PredecessorFailed");
    set_window(1);
    submissions.push(first_call);
    assert_outcomes(&wait_for(join_all(submissions)).await, "Ok Ok");
}

/// K971.
#[tokio::test]
async fn after_covers_the_content_of_a_record_without_streams() {
    let cluster = Cluster::start().await;
    let document = build_record(&[]);
    wait_for(cluster.create_client(0).submit(document.clone())).await.unwrap();
    let changed = change_payload(&document);
    let update = build_record(&[("title", 0)]).with_after(document.request_id);
    let (records, expected) = ([changed.clone(), update.clone()], "Conflict PredecessorFailed");
    assert_outcomes(&submit_all(&cluster.create_client(0), &records).await, expected);
    assert_outcomes(&submit_batch(&cluster.create_client(0), &records).await, expected);
    assert_outcomes(&submit_in_turn(&cluster.create_client(0), &records).await, expected);
    let client = cluster.create_client(0);
    client.start_batch().fail_record(changed);
    assert_outcomes(
        &submit_in_turn(&client, &[update.clone(), document, update]).await,
        "PredecessorFailed Ok Ok",
    );
}

#[tokio::test]
async fn records_that_wait_for_longer_than_their_lifetime_leave_capacity_for_their_predecessor() {
    let cluster = Cluster::start().await;
    let request_lifetime = Duration::from_secs(1);
    let config = ClientConfig { max_pending_requests: 4, request_lifetime, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let (batch, missing_id) = (client.start_batch(), RequestId::generate());
    // These take the waiting share until their predecessor is dropped.
    let _predecessor = batch.add_record(build_append("title"));
    let mut submissions = Vec::new();
    for _ in 0..3 {
        submissions.push(batch.start_submission(build_append("title")).await.unwrap());
    }
    let mut call = Box::pin(client.start_submission(build_record(&[]).with_after(missing_id)));
    assert!(
        tokio::time::timeout(4 * request_lifetime, &mut call).await.is_err(),
        "it has a permit"
    );
    // K999.
    let predecessor = build_record(&[]).with_request_id(missing_id);
    wait_for(cluster.create_client(0).submit(predecessor)).await.unwrap();
    drop(wait_for(call).await.unwrap());
}

/// K996.
#[tokio::test]
async fn an_after_admits_an_append_behind_a_failure_only_if_it_updates_that_stream() {
    let cluster = Cluster::start().await;
    create_rival_stream(&cluster, "title").await;
    let (client, sources) = (
        cluster.create_client(0),
        [build_record(&[]), build_append("other"), build_append("title")],
    );
    assert_outcomes(&submit_all(&cluster.create_client(0), &sources).await, "Ok Ok Ok");
    let mut records = vec![build_record(&[("title", 0)])];
    records.extend(sources.map(|it| build_append("title").with_after(it.request_id)));
    let outcomes = submit_all(&client, &records).await;
    assert_outcomes(&outcomes, "StreamRejected VersionSource VersionSource Ok");
}

#[tokio::test]
async fn after_covers_the_content_of_a_cancelled_call_whatever_a_later_call_records() {
    let cluster = Cluster::start().await;
    let (client, document) = (cluster.create_client(0), build_record(&[]));
    client.start_batch().fail_record(change_payload(&document));
    let update = build_record(&[("title", 0)]).with_after(document.request_id);
    let update = client.start_batch().add_record(update);
    wait_for(client.submit(document)).await.unwrap();
    let outcome = wait_for(async { update.start_submission().await?.await }).await;
    assert_outcomes(&[outcome], "PredecessorFailed");
}

/// K1002.
#[tokio::test]
async fn the_late_conflict_of_a_superseded_call_fails_no_update() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    for (index, record) in [build_record(&[]), build_append("draft")].into_iter().enumerate() {
        let draft = client.start_batch().add_record(change_payload(&record));
        wait_for(client.submit(record.clone())).await.unwrap();
        assert_outcomes(
            &[wait_for(async { draft.start_submission().await?.await }).await],
            "Conflict",
        );
        let update = build_record(&[(&format!("title-{index}"), 0)]).with_after(record.request_id);
        assert_outcomes(&submit_all(&client, &[update]).await, "Ok");
    }
}

/// K1022.
#[tokio::test]
async fn invalid_calls_with_its_id_do_not_hide_the_conflict_of_a_pending_call() {
    let cluster = Cluster::start().await;
    for order in [[0, 1, 2], [0, 2, 1], [1, 0, 2], [1, 2, 0], [2, 0, 1], [2, 1, 0]] {
        let (client, document) = (cluster.create_client(0), build_record(&[]));
        wait_for(cluster.create_client(0).submit(document.clone())).await.unwrap();
        let invalid = invalidate_record(&change_payload(&document));
        let mut calls = [change_payload(&document), invalid.clone(), invalid]
            .map(|record| Some(client.start_batch().add_record(record)));
        for index in order {
            let call = calls[index].take().unwrap();
            let outcome = wait_for(async { call.start_submission().await?.await }).await;
            assert_outcomes(&[outcome], if index == 0 { "Conflict" } else { "Invalid" });
        }
        let update = build_record(&[(&format!("{order:?}"), 0)]).with_after(document.request_id);
        assert_outcomes(&submit_all(&client, &[update]).await, "PredecessorFailed");
    }
}

/// K1021.
#[tokio::test]
async fn after_covers_the_content_of_an_invalid_call() {
    let cluster = Cluster::start().await;
    for submits_in_turn in [false, true] {
        let (client, document) = (cluster.create_client(0), build_record(&[]));
        wait_for(client.submit(document.clone())).await.unwrap();
        let revision = Record { payload: vec![0; 300_000].into(), ..document.clone() };
        let name = format!("title-{submits_in_turn}");
        let update = build_record(&[(&name, 0)]).with_after(document.request_id);
        let records = [revision, update.clone()];
        let outcomes = match submits_in_turn {
            true => submit_in_turn(&client, &records).await,
            false => submit_all(&client, &records).await,
        };
        assert_outcomes(&outcomes, "Invalid PredecessorFailed");
        assert_outcomes(&submit_all(&client, &[document, update]).await, "Ok Ok");
    }
}

/// K1022.
#[tokio::test]
async fn an_invalid_call_does_not_revive_the_conflict_of_a_superseded_call() {
    let cluster = Cluster::start().await;
    let (client, document) = (cluster.create_client(0), build_record(&[]));
    let draft = client.start_batch().add_record(change_payload(&document));
    wait_for(client.submit(document.clone())).await.unwrap();
    let invalid = client.start_batch().add_record(invalidate_record(&document));
    for (call, expected) in [(draft, "Conflict"), (invalid, "Invalid")] {
        assert_outcomes(
            &[wait_for(async { call.start_submission().await?.await }).await],
            expected,
        );
    }
    let update = build_record(&[("title", 0)]).with_after(document.request_id);
    assert_outcomes(&submit_all(&client, &[update]).await, "Ok");
}
