//! Timelines and subscriptions.

use futures::TryStreamExt;
use futures::future::try_join_all;
use kiravale_client::{Client, Error, Record, SubscriptionFilter};
use kiravale_types::governance::{GovernanceAction, GovernanceEntry, ProvenKey};
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{Entry, EntryKind, Position, SecretKey, Timestamp};

use super::cluster::{Cluster, build_config, build_record, wait_for};
use super::receipts::{create_auditor, create_pinned_auditor};
use crate::api::FalseHistorySettings;

/// Submits one record per element of `records`, and returns the entries in ledger order.
async fn submit_all(client: &Client, records: impl Iterator<Item = Record>) -> Vec<Entry> {
    let certificates = wait_for(try_join_all(records.map(|it| client.submit(it)))).await.unwrap();
    let mut entries: Vec<_> = certificates.into_iter().map(|it| it.entry).collect();
    entries.sort_by_key(|entry| entry.position);
    entries
}

async fn read_timeline(cluster: &Cluster, client: &Client, trade_id: &str) -> Vec<Entry> {
    let timeline = wait_for(client.get_timeline(trade_id)).await.unwrap();
    assert_eq!(timeline.end.0, cluster.get_entry_count());
    for certificate in &timeline.entries {
        certificate.verify(&cluster.fixture.committee).unwrap();
    }
    timeline.entries.into_iter().map(|certificate| certificate.entry).collect()
}

/// Returns the matches from `start` to the end of the ledger.
async fn read_matches(cluster: &Cluster, start: u64, filter: &SubscriptionFilter) -> Vec<Entry> {
    let mut updates = create_auditor(cluster).0.subscribe(Position(start), filter.clone());
    let mut entries = Vec::new();
    loop {
        let update = wait_for(updates.try_next()).await.unwrap().unwrap();
        entries.extend(update.entries);
        if update.next_position.0 == cluster.get_entry_count() {
            return entries;
        }
    }
}

#[tokio::test]
async fn timeline_has_every_entry_of_its_trade_across_pages() {
    let cluster = Cluster::start().await;
    let (writer, (auditor, archive)) = (cluster.create_client(1), create_auditor(&cluster));
    assert_eq!(read_timeline(&cluster, &auditor, "LC-0").await, []);
    let build_record = |index: usize| match index % 100 {
        0 | 50 => Record::new(EntryKind::PaymentRelease, "large", vec![0; MAX_PAYLOAD_BYTES]),
        _ => Record::new(EntryKind::LetterOfCredit, format!("LC-{}", (index % 3).min(1)), "small"),
    };
    let entries = submit_all(&writer, (0..450).map(build_record)).await;
    for trade_id in ["LC-0", "LC-1", "large", "LC-", ""] {
        let expected = entries.iter().filter(|entry| entry.request.get_trade_id() == trade_id);
        let expected: Vec<_> = expected.cloned().collect();
        assert_eq!(read_timeline(&cluster, &auditor, trade_id).await, expected, "{trade_id:?}");
    }
    let late_pages: Vec<_> =
        auditor.read_timeline("large", Position(9999)).try_collect().await.unwrap();
    assert!(late_pages.iter().all(|page| page.entries.is_empty()));
    assert!(matches!(auditor.get_timeline(&"x".repeat(129)).await, Err(Error::Invalid(_))));
    assert_eq!(*archive.evidence.lock(), []);
}

#[tokio::test]
async fn a_first_page_that_ends_before_the_head_is_continued() {
    let cluster = Cluster::start().await;
    let entries = submit_all(&cluster.create_client(1), (0..5).map(build_record)).await;
    for validator in &cluster.validators {
        *validator.tampering.lock() = Some(super::lying_server::Tampering::EarlyEnd);
    }
    assert_eq!(read_timeline(&cluster, &cluster.create_client(0), "LC-1").await, entries);
}

#[tokio::test]
async fn an_omitted_entry_is_returned_and_becomes_evidence() {
    let cluster = Cluster::start().await;
    let records = (0..5).map(|_| Record::new(EntryKind::LetterOfCredit, "LC-1", "event"));
    let entries = submit_all(&cluster.create_client(1), records).await;
    let settings = FalseHistorySettings { start: Position(0), readers: None, log_path: None };
    cluster.validators[0].api.set_false_history(Some(settings));
    let (auditor, archive) = create_pinned_auditor(&cluster).await;
    assert_eq!(read_timeline(&cluster, &auditor, "LC-1").await, entries);
    let evidence = archive.evidence.lock().remove(0);
    assert_eq!(evidence.verify(&cluster.fixture.committee).unwrap().name, "member-0");
    assert_eq!(evidence.get_disputed_range(), (4..5).into());
}

#[tokio::test]
async fn subscription_filters_by_kind_and_member_and_resumes() {
    use EntryKind::{LetterOfCredit, PaymentRelease};
    let cluster = Cluster::start().await;
    let build_records = || {
        [LetterOfCredit, PaymentRelease].map(|kind| Record::new(kind, "LC-1", "event")).into_iter()
    };
    let mut expected = Vec::new();
    expected.extend(submit_all(&cluster.create_client(1), build_records()).await);
    submit_all(&cluster.create_client(2), build_records()).await;

    // Member 1 registers a second key, whose records must match too.
    let (key, member) = (SecretKey::from_seed([9; 32]), "member-1".to_owned());
    let proven_key = ProvenKey::prove_possession(&key, cluster.consortium.get_ledger_id(), &member);
    let action = GovernanceAction::RegisterClient { member: member.clone(), key: proven_key };
    let governor =
        cluster.create_configured_client(&cluster.fixture.governance_keys[1], build_config());
    wait_for(governor.submit_governance(&GovernanceEntry::Propose(action))).await.unwrap();
    let second_client = cluster.create_configured_client(&key, build_config());
    expected.extend(submit_all(&second_client, build_records()).await);
    submit_all(&cluster.create_client(3), build_records()).await;

    let mut filter = SubscriptionFilter { kinds: Vec::new(), members: vec![member] };
    assert_eq!(read_matches(&cluster, 0, &filter).await, expected);
    assert_eq!(read_matches(&cluster, expected[3].position.0, &filter).await, expected[3..]);
    filter.kinds.push(PaymentRelease);
    expected.retain(|entry| entry.request.get_kind() == PaymentRelease);
    assert_eq!(read_matches(&cluster, 0, &filter).await, expected);
    filter.members.clear();
    assert_eq!(read_matches(&cluster, 0, &filter).await.len(), 4);

    filter.members.push("member-9".to_owned());
    let mut updates = cluster.create_client(0).subscribe(Position(0), filter);
    assert!(matches!(wait_for(updates.try_next()).await, Err(Error::Filter(_))));
}

#[tokio::test]
async fn subscription_leaves_a_validator_that_withholds_a_matching_payload() {
    let cluster = Cluster::start().await;
    let record = Record::new(EntryKind::PaymentRelease, "LC-1", "paid");
    let expected = submit_all(&cluster.create_client(1), [record].into_iter()).await;
    *cluster.validators[0].tampering.lock() = Some(super::lying_server::Tampering::Filter);
    let filter = SubscriptionFilter { kinds: vec![EntryKind::PaymentRelease], members: Vec::new() };
    assert_eq!(read_matches(&cluster, 0, &filter).await, expected);
}

#[tokio::test]
async fn subscription_between_two_times_equals_a_linear_search_and_ends() {
    let cluster = Cluster::start().await;
    let (writer, (auditor, _)) = (cluster.create_client(1), create_auditor(&cluster));
    for count in [3, 1, 4, 2] {
        submit_all(
            &writer,
            (0..count).map(|_| Record::new(EntryKind::LetterOfCredit, "LC-1", "event")),
        )
        .await;
    }
    let entries = read_matches(&cluster, 0, &SubscriptionFilter::default()).await;
    let bounds = entries.iter().flat_map(|it| [it.timestamp.0 - 1, it.timestamp.0]).map(Timestamp);
    let bounds = std::collections::BTreeSet::from_iter(bounds);
    for (&since, &until) in bounds.iter().flat_map(|since| bounds.iter().map(move |it| (since, it)))
    {
        let updates =
            auditor.subscribe_between(Position(1), SubscriptionFilter::default(), since..until);
        let found = wait_for(updates.map_ok(|update| update.entries).try_concat()).await.unwrap();
        let expected = entries[1..].iter().filter(|it| (since..until).contains(&it.timestamp));
        assert!(found.iter().eq(expected), "from {since} to {until}");
    }
}
