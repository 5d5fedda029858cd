//! One faulty server decides no read, and its signed false responses become evidence.

use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt};
use kiravale_client::{Client, ClientConfig, Consortium, Error, OutageEvent, Record};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::{
    Addresses, CommitCertificate, EntryKind, Height, Position, Request, RequestContent, RequestKey,
    SecretKey, ValidatorIndex,
};

use super::cluster::{Cluster, build_config, wait_for, wait_until};
use super::lying_server::Tampering;
use super::streams::build_record;

const FAULTY: ValidatorIndex = ValidatorIndex(0);

/// Returns a client that has verified nothing, and asks [`FAULTY`] first without a hedge.
fn create_reader(cluster: &Cluster, allow_stale: bool) -> Client {
    let response_timeout = Duration::from_secs(60);
    let config =
        ClientConfig { home: Some(FAULTY), allow_stale, response_timeout, ..build_config() };
    let key = Arc::new(cluster.fixture.client_keys[0].clone());
    Client::new(Consortium::new(cluster.fixture.genesis.clone()), key, config).unwrap()
}

/// Records five versions of the stream `title` in the trade `LC-1`, and then enables `tampering`.
async fn start_with_stream(tampering: Tampering) -> (Cluster, Vec<CommitCertificate>) {
    let (cluster, mut records) = (Cluster::start().await, Vec::new());
    let writer = cluster.create_client(1);
    for _ in 0..5 {
        let record = build_record(&[])
            .with_stream(kiravale_client::StreamUpdate::new("title").with_may_create());
        records.push(wait_for(writer.submit(record)).await.unwrap());
    }
    wait_for(writer.submit(Record::new(EntryKind::PaymentRelease, "other", ""))).await.unwrap();
    *cluster.validators[0].tampering.lock() = Some(tampering);
    (cluster, records)
}

async fn read_earlier_positions(client: &Client, record: &CommitCertificate) -> Vec<u64> {
    let committee = client.get_consortium().get_committee();
    let id = kiravale_types::stream::StreamKey::resolve_name("title", &committee).unwrap().get_id();
    let records = wait_for(client.read_earlier_records(id, &record.entry)).await.unwrap();
    records.iter().map(|it| it.entry.position.0).collect()
}

/// Asserts that the cores hold valid evidence, and only against [`FAULTY`].
async fn assert_accusation(cluster: &Cluster) {
    let list_evidence =
        || Vec::from_iter(cluster.validators.iter().flat_map(|it| it.evidence.lock().clone()));
    wait_until(|| !list_evidence().is_empty()).await;
    for evidence in list_evidence() {
        assert_eq!(evidence.verify_in_ledger(&cluster.fixture.committee), Ok(FAULTY));
    }
}

#[tokio::test]
async fn an_omission_in_a_malformed_stream_page_becomes_evidence() {
    let (cluster, records) = start_with_stream(Tampering::MalformedSearch).await;
    let positions = read_earlier_positions(&create_reader(&cluster, true), &records[4]).await;
    assert_eq!(positions, [0, 1, 2, 3]);
    assert_accusation(&cluster).await;
}

#[tokio::test]
async fn a_substitution_in_a_timeline_becomes_evidence() {
    let (cluster, _) = start_with_stream(Tampering::MalformedSearch).await;
    let timeline = wait_for(create_reader(&cluster, true).get_timeline("LC-1")).await.unwrap();
    assert_eq!(timeline.entries.len(), 5);
    assert_accusation(&cluster).await;
}

#[tokio::test]
async fn forged_votes_of_a_cached_header_become_evidence() {
    let (cluster, _) = start_with_stream(Tampering::SignedVote).await;
    let client = create_reader(&cluster, true);
    client.select_validator(ValidatorIndex(1)).get_head().await.unwrap();
    let result = client.select_validator(FAULTY).get_head().await;
    assert!(matches!(result, Err(Error::FalseResponse { .. })), "{result:?}");
    assert_accusation(&cluster).await;
}

#[tokio::test]
async fn a_replayed_head_hides_no_version_from_a_stale_read() {
    let (cluster, _) = start_with_stream(Tampering::InitialHead).await;
    let status = wait_for(create_reader(&cluster, true).get_stream("title")).await.unwrap();
    assert_eq!(status.version, 5);
}

#[tokio::test]
async fn a_short_stream_page_is_replaced_by_a_complete_one() {
    let (cluster, records) = start_with_stream(Tampering::ShortPage).await;
    let positions = read_earlier_positions(&create_reader(&cluster, true), &records[4]).await;
    assert_eq!(positions, [0, 1, 2, 3]);
}

#[tokio::test]
async fn a_short_range_is_returned_only_if_no_server_has_a_longer_one() {
    let (cluster, _) = start_with_stream(Tampering::ShortPage).await;
    let read_entry_count = async || {
        let range = wait_for(create_reader(&cluster, false).read_range(Position(0), 100)).await;
        range.unwrap().entries.len()
    };
    assert_eq!(read_entry_count().await, 6);
    cluster.validators.iter().for_each(|it| *it.tampering.lock() = Some(Tampering::ShortPage));
    assert_eq!(read_entry_count().await, 1);
}

/// The consumer is so slow that the source always has its next range ready.
#[tokio::test]
async fn a_follower_leaves_a_source_of_short_ranges() {
    let cluster = Cluster::start().await;
    cluster.submit_records(&cluster.create_client(1), 1000).await;
    *cluster.validators[0].tampering.lock() = Some(Tampering::ShortPage);
    let mut ranges = create_reader(&cluster, true).follow(Some(Position(0)));
    wait_for(async {
        while ranges.try_next().await.unwrap().unwrap().entries.len() == 1 {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    })
    .await;
}

/// A governance key has request ids of its own, so such a record cannot cancel its entry.
#[tokio::test]
async fn a_client_keys_record_is_no_outcome_of_a_governance_key() {
    let cluster = Cluster::start().await;
    let record = cluster.sign_request(1, &GovernanceEntry::Cancel.encode());
    let client = create_reader(&cluster, true);
    wait_for(client.submit_signed(record.clone())).await.unwrap();
    *cluster.validators[0].tampering.lock() = Some(Tampering::OtherClient(record.get_client()));
    let governance_key = cluster.fixture.governance_keys[0].get_public_key();
    let key = RequestKey { client: governance_key, ..record.get_key() };
    let outcome = client.select_validator(FAULTY).get_outcome(key).await;
    assert!(matches!(outcome, Err(Error::InvalidResponse { .. })), "{outcome:?}");
}

#[tokio::test]
async fn a_padded_member_proof_is_reduced_before_it_is_cached() {
    let cluster = Cluster::start().await;
    let signer =
        cluster.create_configured_client(&cluster.fixture.governance_keys[1], build_config());
    let keys = [1, 2, 3].map(|seed| SecretKey::from_seed([seed; 32]));
    for key in &keys {
        let key = ProvenKey::prove_possession(key, cluster.consortium.get_ledger_id(), "member-1");
        let action = GovernanceAction::RegisterClient { member: "member-1".into(), key };
        wait_for(signer.submit_governance(&GovernanceEntry::Propose(action))).await.unwrap();
    }
    let page = wait_for(signer.read_governance_entries(Position(0)).try_next()).await.unwrap();
    let entries = page.unwrap().entries;
    let writer = cluster.create_configured_client(&keys[1], build_config());
    let record = cluster.submit_records(&writer, 1).await.remove(0);
    let consortium = Consortium::new(cluster.fixture.genesis.clone());
    consortium.add_member_proof(keys[1].get_public_key(), entries.clone()).unwrap();
    let certificate = consortium.attribute_certificate(record);
    assert_eq!(certificate.member_proof, entries[1..2]);
    certificate.verify(&cluster.fixture.committee).unwrap();
}

/// The validators that are asked do not know the signer, like those that lag.
#[tokio::test]
async fn the_signer_of_a_rejection_must_have_a_member() {
    let (current, lagging) = tokio::join!(Cluster::start_sized(4, 5), Cluster::start());
    wait_for(current.create_client(0).submit(build_record(&[("title", 0)]))).await.unwrap();
    let result = wait_for(current.create_client(4).submit(build_record(&[("title", 0)]))).await;
    let Err(Error::StreamRejected(rejection)) = result else { panic!("{result:?}") };
    let config = ClientConfig { read_retry_period: Duration::ZERO, ..build_config() };
    let client = lagging.create_configured_client(&lagging.fixture.client_keys[0], config);
    let result = wait_for(client.fetch_members([&rejection.entry])).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
}

/// A governance key may have no member, which only a validator that has the entry can tell.
#[tokio::test]
async fn a_lagging_validator_does_not_deny_the_member_of_a_governance_key() {
    let (cluster, key) = (Cluster::start().await, SecretKey::from_seed([9; 32]));
    let content = TestConsortium::build_content(1, &GovernanceEntry::Cancel.encode());
    let content =
        RequestContent { kind: EntryKind::Governance, trade_id: String::new(), ..content };
    let request = Request::sign(*cluster.consortium.get_ledger_id(), &key, &content).unwrap();
    let entry = cluster.fixture.certify_single_entry(Height(1000), request).entry;
    let config = ClientConfig { read_retry_period: Duration::ZERO, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    let result = wait_for(client.fetch_members([&entry])).await;
    assert!(matches!(result, Err(Error::Unavailable { .. })), "{result:?}");
}

#[tokio::test]
async fn rising_heads_of_one_validator_hide_no_outage() {
    let cluster = Cluster::start().await;
    let config = ClientConfig { read_retry_period: Duration::ZERO, ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    cluster.crash_validator(2).await;
    cluster.crash_validator(3).await;
    let mut events = client.watch_outages();
    let submit_records = async {
        loop {
            cluster.submit_records(&client, 1).await;
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
    };
    let event = tokio::select! {
        event = wait_for(events.next()) => event,
        () = submit_records => unreachable!(),
    };
    assert!(matches!(event, Some(OutageEvent::Ongoing { .. })), "{event:?}");
}

#[tokio::test]
async fn a_silent_replica_is_not_asked_first_again() {
    let cluster = Cluster::start().await;
    cluster.submit_records(&cluster.create_client(1), 1).await;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let replica = kiravale_client::Replica {
        address: listener.local_addr().unwrap().to_string(),
        public_key: cluster.auditor_key.get_public_key(),
    };
    let config = ClientConfig { replica: Some(replica), ..build_config() };
    let client = cluster.create_configured_client(&cluster.fixture.client_keys[0], config);
    // A read that asks the replica first lasts at least one `response_timeout`.
    for _ in 0..20 {
        let started_at = std::time::Instant::now();
        wait_for(client.get_entry(Position(0))).await.unwrap().unwrap();
        if started_at.elapsed() < super::cluster::RESPONSE_TIMEOUT {
            return;
        }
    }
    panic!("each of 20 reads has waited for the replica");
}

/// A reader that follows the ledger sees the entry before the set that has its signer.
#[test]
fn a_candidates_entry_has_no_member_in_any_set() {
    let (fixture, key) = (TestConsortium::new(4, 1), SecretKey::from_seed([9; 32]));
    let names = fixture.committee.get_validators().iter().map(|it| it.name.clone());
    let members = names.zip(fixture.validator_keys.clone()).chain([("new".into(), key.clone())]);
    let addresses = Addresses { peer_address: "new:1".into(), api_address: "new:2".into() };
    let next_set = fixture.replace_validators(Height(5), members.collect(), Some(addresses)).0;
    let content = TestConsortium::build_content(1, b"");
    let request = Request::sign(*fixture.committee.get_ledger_id(), &key, &content).unwrap();
    let consortium = Consortium::from_committee(fixture.genesis.clone(), next_set.committee);
    let members = [4, 6].map(|height| {
        let certificate = fixture.certify_single_entry(Height(height), request.clone());
        consortium.find_entry_member(&certificate.entry)
    });
    assert_eq!(members, [None, Some("new".to_owned())]);
}
