//! Reads from honest validators.

mod linearizable;

use futures::future::join_all;
use futures::{FutureExt, StreamExt};
use kiravale_client::{ClientConfig, Error, Record, RequestOutcome};
use kiravale_consensus::Phase;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{
    AbortCause, ComplaintCause, Digest, EntryKind, Epoch, Mode, Position, ValidatorIndex,
};

use super::cluster::{Cluster, build_config, wait_for};

#[tokio::test]
async fn empty_ledger_has_no_head_and_no_entry() {
    let cluster = Cluster::start().await;
    let auditor = cluster.create_configured_client(&cluster.auditor_key, build_config());
    let key = cluster.sign_request(1, b"a").get_key();
    assert_eq!(auditor.get_head().await.unwrap(), None);
    assert_eq!(auditor.get_entry(Position(0)).await.unwrap(), None);
    assert_eq!(auditor.get_outcome(key).await.unwrap(), RequestOutcome::Absent(None));
    assert!(auditor.read_range(Position(0), 10).await.unwrap().entries.is_empty());
}

#[tokio::test]
async fn auditor_reads_what_clients_recorded() {
    let cluster = Cluster::start().await;
    let certificates = cluster.submit_records(&cluster.create_client_without_timeout(0), 20).await;
    let entries: Vec<_> = certificates.into_iter().map(|certificate| certificate.entry).collect();
    let auditor = cluster.create_configured_client(&cluster.auditor_key, build_config());
    assert_eq!(auditor.read_range(Position(3), 5).await.unwrap().entries, entries[3..8]);
    assert_eq!(auditor.read_range(Position(18), u32::MAX).await.unwrap().entries, entries[18..]);
    assert!(auditor.read_range(Position(u64::MAX), 5).await.unwrap().entries.is_empty());
    assert_eq!(auditor.get_entry(Position(20)).await.unwrap(), None);
    let certificate = auditor.get_entry(Position(7)).await.unwrap().unwrap();
    certificate.verify(&cluster.fixture.committee).unwrap();
    let outcome = auditor.get_outcome(entries[7].request.get_key()).await.unwrap();
    assert_eq!(outcome, RequestOutcome::Committed(certificate));
}

#[tokio::test]
async fn follower_gets_every_entry_once_across_a_crash() {
    let cluster = Cluster::start().await;
    let writer = cluster.create_client(1);
    let config = ClientConfig { home: Some(ValidatorIndex(0)), ..build_config() };
    let auditor = cluster.create_configured_client(&cluster.auditor_key, config);
    let (mut ranges, mut heads) = (auditor.follow(Some(Position(2))), auditor.follow(None));
    let mut positions = Vec::new();
    for round in 1..=3 {
        cluster.submit_records(&writer, 10).await;
        while positions.len() < round * 10 - 2 {
            let range = wait_for(ranges.next()).await.unwrap().unwrap();
            positions.extend(range.entries.iter().map(|entry| entry.position.0));
        }
        let range = wait_for(heads.next()).await.unwrap().unwrap();
        assert!(range.entries.is_empty() && range.head.is_some());
        if round == 2 {
            cluster.crash_validator(0).await;
        }
    }
    assert_eq!(positions, Vec::from_iter(2..30));
}

#[tokio::test]
async fn stalled_followers_delay_no_submission_and_lose_no_entry() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    let validator = client.select_validator(ValidatorIndex(0));
    let mut followers = [(); 3].map(|()| validator.follow(Some(Position(0))));
    for ranges in &mut followers {
        assert!(ranges.next().await.unwrap().unwrap().entries.is_empty());
    }
    // 12 MiB exceed the stream's HTTP/2 window.
    for _ in 0..48 {
        let record = Record::new(EntryKind::PaymentRelease, "P-1", vec![0; MAX_PAYLOAD_BYTES]);
        wait_for(client.submit(record)).await.unwrap();
    }
    for ranges in &mut followers {
        let mut entry_count = 0;
        while entry_count < 48 {
            let entries = wait_for(ranges.next()).await.unwrap().unwrap().entries;
            assert!(entries.len() <= 4, "a range exceeds 1 MiB");
            entry_count += entries.len();
        }
    }
}

#[tokio::test]
async fn starting_validator_serves_only_its_status() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let key = cluster.submit_records(&client, 1).await[0].entry.request.get_key();
    let mode = Mode::Optimistic { sequencer: ValidatorIndex(2) };
    let abort = AbortCause::Complaints(ComplaintCause::ValidatorStalled(ValidatorIndex(3)));
    cluster.validators[0].update_status(|status| {
        (status.phase, status.epoch, status.mode) = (Phase::Starting, Epoch(5), mode);
        (status.last_abort, status.seed) = (Some(abort), Digest([9; 32]));
    });
    let validator = client.select_validator(ValidatorIndex(0));
    let status = validator.get_status().await.unwrap();
    assert_eq!((status.phase, status.epoch), (kiravale_client::Phase::Starting, Epoch(5)));
    assert_eq!((status.mode, status.last_abort, status.seed), (mode, Some(abort), Digest([9; 32])));
    let errors = [
        validator.get_head().await.err(),
        validator.get_entry(Position(0)).await.err(),
        validator.get_outcome(key).await.err(),
        validator.follow(None).next().await.unwrap().err(),
    ];
    assert!(errors.iter().all(|error| matches!(error, Some(Error::Unavailable { .. }))));
    assert!(client.get_entry(Position(0)).await.unwrap().is_some());
}

#[tokio::test]
async fn rejoining_validator_serves_entries_but_reports_no_absence() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client(0);
    let key = cluster.submit_records(&client, 1).await[0].entry.request.get_key();
    cluster.validators[0].update_status(|status| status.phase = Phase::Rejoining);
    let validator = client.select_validator(ValidatorIndex(0));
    assert!(validator.get_head().await.unwrap().is_some());
    assert!(validator.get_entry(Position(0)).await.unwrap().is_some());
    assert!(validator.get_outcome(key).await.unwrap().into_certificate().is_some());
    let errors = [
        validator.get_entry(Position(1)).await.err(),
        validator.read_range(Position(1), 1).await.err(),
        validator.get_outcome(cluster.sign_request(1, b"").get_key()).await.err(),
        validator.get_timeline_page("absent", Position(0)).await.err(),
    ];
    assert_eq!(errors.map(|it| matches!(it, Some(Error::Unavailable { .. }))), [true; 4]);
}

/// No failover hides a refused response here: each call goes to one honest validator.
#[tokio::test]
async fn every_read_of_an_honest_validator_verifies_while_the_ledger_grows() {
    let cluster = Cluster::start().await;
    let (writer, reader) = (cluster.create_client(1), cluster.create_client(0));
    let validator = reader.select_validator(ValidatorIndex(0));
    let absent_key = cluster.sign_request(1, b"").get_key();
    let read_everything = async || {
        let entry_count = cluster.get_entry_count();
        for position in [entry_count.saturating_sub(1), entry_count, 0, u64::MAX].map(Position) {
            for trade_id in ["absent", "LC-1"] {
                validator.get_timeline_page(trade_id, position).await.unwrap();
            }
            validator.get_entry(position).await.unwrap();
            for max_count in [0, 1, u32::MAX] {
                validator.read_range(position, max_count).await.unwrap();
            }
            validator.follow(Some(position)).next().await.unwrap().unwrap();
        }
        validator.follow(None).next().await.unwrap().unwrap();
        validator.get_outcome(absent_key).await.unwrap();
        validator.get_latest_head().await.unwrap();
        validator.get_status().await.unwrap();
    };
    wait_for(read_everything()).await;
    let write_records = async {
        loop {
            cluster.submit_records(&writer, 10).await;
        }
    };
    let repeat_reads = async {
        for _ in 0..20 {
            wait_for(read_everything()).await;
        }
    };
    tokio::select! {
        () = write_records => {}
        () = repeat_reads => {}
    }
}

#[tokio::test]
async fn follower_yields_no_head_below_a_linearizable_read() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    cluster.submit_records(&client, 1).await;
    let (mut unread_heads, mut heads) = (client.follow(None), client.follow(None));
    wait_for(unread_heads.next()).await.unwrap().unwrap();
    // The validator sends the same heads on both streams.
    for _ in 0..5 {
        wait_for(heads.next()).await.unwrap().unwrap();
        cluster.submit_records(&client, 1).await;
    }
    let latest = wait_for(client.get_latest_head()).await.unwrap().unwrap();
    let head = wait_for(unread_heads.next()).await.unwrap().unwrap().head.unwrap();
    assert!(head.header.height >= latest.header.height);
}

#[tokio::test]
async fn a_follower_that_is_not_polled_during_its_handshake_blocks_no_call() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    let mut ranges = client.follow(Some(Position(0)));
    assert!(ranges.next().now_or_never().is_none());
    wait_for(client.connect()).await.unwrap();
}

#[tokio::test]
async fn reads_that_are_not_polled_block_no_other_read() {
    let cluster = Cluster::start().await;
    let client = cluster.create_client_without_timeout(0);
    let key = cluster.submit_records(&client, 1).await[0].entry.request.get_key();
    let request_ids = [key.request_id];
    let start_reads = || {
        [
            client.get_status().map(|it| it.is_ok()).boxed(),
            client.get_head().map(|it| it.is_ok()).boxed(),
            client.get_latest_head().map(|it| it.is_ok()).boxed(),
            client.get_entry(Position(0)).map(|it| it.is_ok()).boxed(),
            client.get_outcome(key).map(|it| it.is_ok()).boxed(),
            client.get_timeline("LC-1").map(|it| it.is_ok()).boxed(),
            client.find_member(cluster.auditor_key.get_public_key()).map(|it| it.is_ok()).boxed(),
            client.find_requests(&request_ids, Position(1)).map(|it| it.is_ok()).boxed(),
        ]
    };
    // A client runs at most 64 reads of one kind.
    let mut unpolled_reads: Vec<_> = (0..65).flat_map(|_| start_reads()).collect();
    for read in &mut unpolled_reads {
        assert!(tokio::task::unconstrained(read).now_or_never().is_none());
    }
    assert_eq!(wait_for(join_all(start_reads())).await, [true; 8]);
}
