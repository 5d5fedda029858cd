//! Streams through the SDK (R6).

use futures::future::join_all;
use kiravale_client::{Client, ClientConfig, Error, Record, StreamUpdate, Writers};
use kiravale_types::encoding::{format_json, parse_strict_json};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::stream::{StreamCondition, StreamError, StreamProof};
use kiravale_types::{CommitCertificate, EntryKind, MemberId, Position, ValidatorIndex};

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use super::receipts::{create_auditor, create_pinned_auditor};
use crate::api::FalseHistorySettings;

pub fn build_record(versions: &[(&str, u64)]) -> Record {
    let updates =
        versions.iter().map(|&(name, it)| StreamUpdate::new(name).with_expected_version(it));
    updates.fold(Record::new(EntryKind::PaymentRelease, "LC-1", "paid"), Record::with_stream)
}

pub async fn submit_all(
    client: &Client,
    records: &[Record],
) -> Vec<Result<CommitCertificate, Error>> {
    wait_for(join_all(records.iter().map(|record| client.submit(record.clone())))).await
}

pub async fn submit_batch(
    client: &Client,
    records: &[Record],
) -> Vec<Result<CommitCertificate, Error>> {
    let batch = client.start_batch();
    let submit = async |record: &Record| batch.start_submission(record.clone()).await?.await;
    wait_for(join_all(records.iter().map(submit))).await
}

fn get_rejection(result: Result<impl std::fmt::Debug, Error>) -> CommitCertificate {
    match result {
        Err(Error::StreamRejected(certificate)) => *certificate,
        result => panic!("expected a rejection, got {result:?}"),
    }
}

#[tokio::test]
async fn a_mistyped_name_or_an_id_creates_no_stream_and_may_create_is_no_content() {
    let cluster = Cluster::start().await;
    let (client, name) = (cluster.create_client(0), "@member-0/BL-7731");
    let creation = build_record(&[]).with_stream(StreamUpdate::new(name).with_may_create());
    let original = wait_for(client.submit(creation.clone())).await.unwrap();
    let id = wait_for(client.get_stream(name)).await.unwrap().id;
    for other_name in ["BL-7731", "@member-0/BL-7713", "@member-0/bl-7731", &id.to_string()] {
        let transfer = StreamUpdate::new(other_name).with_writers(Writers::Anyone);
        let result = wait_for(client.submit(build_record(&[]).with_stream(transfer))).await;
        let rejection = get_rejection(result).entry.request.get_rejection().unwrap();
        assert!(rejection.to_string().starts_with("the stream does not exist"), "{rejection}");
    }
    let read = wait_for(client.get_stream(&id.to_string())).await;
    assert!(matches!(read, Err(Error::Stream(StreamError::IdAsName(it))) if it == id), "{read:?}");
    assert_eq!(wait_for(client.get_stream(&"0".repeat(64))).await.unwrap().version, 0);

    let retry = Record { streams: vec![StreamUpdate::new(name)], ..creation };
    assert_eq!(wait_for(client.submit(retry)).await.unwrap().entry, original.entry);
    wait_for(client.submit(build_record(&[]).with_stream(StreamUpdate::new(name)))).await.unwrap();
    assert_eq!(wait_for(client.get_stream(name)).await.unwrap().version, 2);
}

#[tokio::test]
async fn a_race_has_one_winner_and_no_retry_or_look_up_changes_an_outcome() {
    let cluster = Cluster::start_sized(4, 8).await;
    let clients = [0, 1, 2, 3].map(|index| cluster.create_client(index));
    let record = build_record(&[("payment", 0)]);
    let outcomes = wait_for(join_all(clients.iter().map(|it| it.submit(record.clone())))).await;
    let winner_index = outcomes.iter().position(Result::is_ok).unwrap();
    let winner = outcomes[winner_index].clone().unwrap().entry;
    for (index, outcome) in outcomes.into_iter().enumerate().filter(|it| it.0 != winner_index) {
        let certificate = get_rejection(outcome);
        certificate.verify(&cluster.fixture.committee).unwrap();
        let (entry, other_key) = (certificate.entry, cluster.create_client(index + 4));
        let rejection = entry.request.get_rejection().unwrap();
        assert_eq!(
            (rejection.reason, rejection.last_position, rejection.last_writer),
            (StreamCondition::Version, Some(winner.position), Some(MemberId(winner_index as u16)))
        );
        for client in [&clients[index], &other_key] {
            assert_eq!(get_rejection(wait_for(client.submit(record.clone())).await).entry, entry);
            let lookup = wait_for(client.get_outcome(entry.request.get_key())).await;
            assert_eq!(get_rejection(lookup).entry, entry);
            assert_eq!(
                get_rejection(wait_for(client.find_request(record.request_id)).await).entry,
                entry
            );
        }
        let changed = build_record(&[("payment", 1)])
            .with_request_id(record.request_id)
            .with_version_observed();
        assert!(matches!(wait_for(other_key.submit(changed)).await, Err(Error::Conflict(_))));
    }
    let retry = wait_for(cluster.create_client(winner_index + 4).submit(record.clone())).await;
    assert_eq!((retry.unwrap().entry, cluster.get_entry_count()), (winner.clone(), 4));
    let auditor = create_auditor(&cluster).0;
    let timeline = wait_for(auditor.get_timeline("LC-1")).await.unwrap().entries;
    for records in [timeline, wait_for(auditor.find_request(record.request_id)).await.unwrap()] {
        assert_eq!(Vec::from_iter(records.iter().map(|it| &it.entry)), [&winner]);
    }
}

#[tokio::test]
async fn pipelined_updates_keep_their_order_across_streams_and_a_second_client() {
    let cluster = Cluster::start().await;
    let records = Vec::from_iter((0..200).flat_map(|version| match version % 50 {
        49 => vec![build_record(&[("first", version), ("second", version)])],
        _ => vec![build_record(&[("first", version)]), build_record(&[("second", version)])],
    }));
    // The second client repeats what the first has recorded, as after a restart.
    let mut repeated_records = records[100..].to_vec();
    repeated_records[..2].iter_mut().for_each(|record| record.version_observed = true);
    for records in [&records[..150], &repeated_records] {
        let outcomes = submit_batch(&cluster.create_client(0), records).await;
        outcomes.into_iter().for_each(|outcome| drop(outcome.unwrap()));
    }
    for name in ["first", "second"] {
        let (status, proof) = wait_for(cluster.create_client(1).prove_stream(name)).await.unwrap();
        assert_eq!((status.version, proof.entries.len()), (200, 200));
        assert_eq!(status.writers, Some(Writers::from_names(["member-0"])));
        proof.verify(&cluster.fixture.committee).unwrap();
    }
}

#[tokio::test]
async fn a_pipelined_update_never_applies_to_the_version_of_a_rival() {
    let cluster = Cluster::start().await;
    let creation = StreamUpdate::new("title").with_may_create().with_writers(Writers::Anyone);
    wait_for(cluster.create_client(1).submit(build_record(&[]).with_stream(creation)))
        .await
        .unwrap();
    let client = cluster.create_client(0);
    let versions: [&[_]; 5] = [
        &[("other", 0)],
        &[("title", 0)],
        &[("title", 0)],
        &[("title", 1)],
        &[("other", 1), ("title", 2)],
    ];
    let outcomes = submit_batch(&client, &versions.map(build_record)).await;
    assert!(
        matches!(
            outcomes[..],
            [
                Ok(_),
                Err(Error::StreamRejected(_)),
                Err(Error::StreamRejected(_)),
                Err(Error::PredecessorFailed),
                Err(Error::PredecessorFailed)
            ]
        ),
        "{outcomes:?}"
    );
    assert_eq!(wait_for(client.get_stream("title")).await.unwrap().version, 1);
    wait_for(client.submit(build_record(&[("title", 1)]).with_version_observed())).await.unwrap();
}

#[tokio::test]
async fn no_edit_of_a_proof_hides_a_version() {
    let cluster = Cluster::start().await;
    let (client, committee) = (cluster.create_client(0), &cluster.fixture.committee);
    let (_, empty_proof) = wait_for(client.prove_stream("title")).await.unwrap();
    assert_eq!(empty_proof.verify(committee).unwrap().state, None);
    let outcomes = submit_batch(&client, &[0, 1, 2].map(|it| build_record(&[("title", it)]))).await;
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    let (_, absence) = wait_for(client.prove_stream("other")).await.unwrap();
    assert_eq!(absence.verify(committee).unwrap().state, None);
    let text = format_json(&wait_for(client.prove_stream("title")).await.unwrap().1);
    let proof: StreamProof = parse_strict_json(&text).unwrap();
    assert_eq!(proof.verify(committee).unwrap().state.unwrap().version.0, 3);
    let edits: [&dyn Fn(&mut StreamProof); 9] = [
        &|it| drop(it.entries.pop()),
        &|it| drop(it.entries.remove(1)),
        &|it| it.entries.clear(),
        &|it| it.entries.swap(0, 1),
        &|it| drop(it.receipts.pop()),
        &|it| it.receipts[1] = it.receipts[0].clone(),
        &|it| it.name = "other".into(),
        &|it| *it = StreamProof { name: "title".into(), ..absence.clone() },
        &|it| *it = StreamProof { head: it.head.clone(), ..empty_proof.clone() },
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut edited = proof.clone();
        edit(&mut edited);
        assert!(edited.verify(committee).is_err(), "edit {index} verifies");
    }
}

#[tokio::test]
async fn an_omitted_version_is_returned_and_becomes_evidence() {
    let cluster = Cluster::start().await;
    wait_for(cluster.create_client(1).submit(build_record(&[("title", 0)]))).await.unwrap();
    let readers = Some(vec![cluster.auditor_key.get_public_key()]);
    let settings = FalseHistorySettings { start: Position(0), readers, log_path: None };
    cluster.validators[0].api.set_false_history(Some(settings));
    let (auditor, archive) = create_pinned_auditor(&cluster).await;
    let (status, proof) = wait_for(auditor.prove_stream("title")).await.unwrap();
    assert_eq!(status.version, 1);
    proof.verify(&cluster.fixture.committee).unwrap();
    let evidence = archive.evidence.lock().remove(0);
    assert_eq!(evidence.verify(&cluster.fixture.committee).unwrap().name, "member-0");
}

#[tokio::test]
async fn the_successor_of_a_conflict_or_of_a_rejected_row_is_never_recorded() {
    let cluster = Cluster::start().await;
    let creation = build_record(&[])
        .with_stream(StreamUpdate::new("title").with_may_create().with_writers(Writers::Anyone));
    wait_for(cluster.create_client(1).submit(creation)).await.unwrap();
    let (client, plain) = (cluster.create_client(0), build_record(&[]));
    wait_for(client.submit(plain.clone())).await.unwrap();
    let conflict = build_record(&[("title", 0)]).with_request_id(plain.request_id);
    let outcomes = submit_batch(&client, &[conflict, build_record(&[("title", 1)])]).await;
    assert!(
        matches!(outcomes[..], [Err(Error::Conflict(_)), Err(Error::PredecessorFailed)]),
        "{outcomes:?}"
    );
    for version in 0..3 {
        let row =
            Record { trade_id: format!("LC-{version}"), ..build_record(&[("title", version)]) };
        let outcome =
            wait_for(wait_for(client.start_row_submission(row, false, false)).await.unwrap()).await;
        assert_eq!(matches!(outcome.unwrap_err(), Error::PredecessorFailed), version > 0);
    }
    assert_eq!(wait_for(client.get_stream("title")).await.unwrap().version, 1);
}

#[tokio::test]
async fn a_rejection_fails_no_update_of_another_stream() {
    let cluster = Cluster::start().await;
    let versions: [&[_]; 3] = [&[("first", 0), ("second", 0)], &[("first", 5)], &[("second", 1)]];
    let outcomes = submit_batch(&cluster.create_client(0), &versions.map(build_record)).await;
    assert!(matches!(outcomes[..], [Ok(_), Err(Error::StreamRejected(_)), Ok(_)]), "{outcomes:?}");
}

#[tokio::test]
async fn a_pipelined_retry_behind_a_rejection_returns_its_position() {
    let cluster = Cluster::start().await;
    let (client, records) =
        (cluster.create_client(0), [0, 0, 1].map(|it| build_record(&[("title", it)])));
    for (record, is_recorded) in records.iter().zip([true, false, true]) {
        assert_eq!(
            wait_for(client.submit(record.clone().with_version_observed())).await.is_ok(),
            is_recorded
        );
    }
    assert!(submit_batch(&client, &records[1..]).await[1].is_ok(), "K593");
}

#[tokio::test]
async fn a_competing_update_does_not_overtake_and_its_successor_is_not_recorded() {
    let cluster = Cluster::start().await;
    let records = [0, 1, 1, 2].map(|version| build_record(&[("title", version)]));
    let outcomes = submit_batch(&cluster.create_client(0), &records).await;
    assert!(
        matches!(
            outcomes[..],
            [Ok(_), Ok(_), Err(Error::StreamRejected(_)), Err(Error::PredecessorFailed)]
        ),
        "{outcomes:?}"
    );
}

#[tokio::test]
async fn a_row_does_not_pass_one_whose_id_is_recorded_with_other_content() {
    let cluster = Cluster::start().await;
    let (client, other) = (cluster.create_client(0), build_record(&[("title", 0)]));
    wait_for(client.submit(other.clone())).await.unwrap();
    let rows = [
        (Record { payload: "changed".into(), ..other }, true),
        (build_record(&[("title", 1)]), false),
    ];
    for (row, is_recorded) in rows {
        wait_for(wait_for(client.start_row_submission(row, is_recorded, false)).await.unwrap())
            .await
            .unwrap_err();
    }
}

#[tokio::test]
async fn a_retry_behind_a_failure_returns_its_outcome_in_every_mode() {
    let cluster = Cluster::start_sized(4, 8).await;
    let (client, mut records) =
        (cluster.create_client(0), [0, 0, 1, 7, 2, 9].map(|it| build_record(&[("title", it)])));
    for record in &records[..5] {
        drop(wait_for(client.submit(record.clone().with_version_observed())).await);
    }
    records[4].streams[0].expected_version = Some(8);
    let config = ClientConfig { is_ordered: true, ..build_config() };
    let ordered = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let row_client = cluster.create_client(0);
    let submit_row =
        async |row: &Record| row_client.start_row_submission(row.clone(), true, false).await?.await;
    for outcomes in [
        submit_batch(&client, &records[1..]).await,
        submit_batch(&cluster.create_client(4), &records[1..]).await,
        submit_all(&ordered, &records[1..]).await,
        wait_for(join_all(records[1..].iter().map(submit_row))).await,
    ] {
        assert!(
            matches!(
                outcomes[..],
                [
                    Err(Error::StreamRejected(_)),
                    Ok(_),
                    Err(Error::StreamRejected(_)),
                    Err(Error::Conflict(_)),
                    Err(Error::PredecessorFailed)
                ]
            ),
            "{outcomes:?}"
        );
    }
    assert_eq!(ordered.get_failed_request_ids(), [1, 3, 4, 5].map(|it| records[it].request_id));
}

#[tokio::test]
async fn a_second_pipeline_behind_a_pending_one_never_applies_to_the_version_of_a_rival() {
    let cluster = Cluster::start().await;
    wait_for(cluster.create_client(0).submit(build_record(&[("title", 0)]))).await.unwrap();
    let mut records = [5, 0, 1].map(|version| build_record(&[("title", version)]));
    records[0].version_observed = true;
    let outcomes = submit_batch(&cluster.create_client(0), &records).await;
    assert!(matches!(outcomes[2], Err(Error::PredecessorFailed)), "{outcomes:?}");
}

/// K597: a request of 16 KiB or more is looked up before it is resent.
#[tokio::test]
async fn failover_finds_the_record_and_the_rejection_of_large_updates() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    let updates = [StreamUpdate::new("title").with_may_create().with_expected_version(0)];
    let requests = [1, 2].map(|number| {
        cluster.fixture.sign_updates(
            0,
            &TestConsortium::build_content(number, &[1; 20_000]),
            &updates,
        )
    });
    cluster.validators[0].update_status(|status| status.free_window_bytes = 0);
    let [record, rejection] = requests.clone().map(|request| client.submit_signed(request));
    wait_until(|| cluster.validators[0].api.get_admission_statistics().queued_bytes > 40_000).await;
    let other = client.select_validator(ValidatorIndex(1));
    let expected_record = other.submit_signed(&requests[0]).await.unwrap();
    let expected_rejection = get_rejection(other.submit_signed(&requests[1]).await);
    cluster.crash_validator(0).await;
    assert_eq!(wait_for(record).await.unwrap().entry, expected_record.entry);
    assert_eq!(get_rejection(wait_for(rejection).await).entry, expected_rejection.entry);
}
