//! Makes one call of the Rust SDK with default settings, for `clients/python/tests/test_every_call.py`.
//!
//! Its arguments are the method, the genesis file, the key file, the file of a document's certificate
//! and an evidence file, beside which `encryption.pem` is.

use std::path::Path;
use std::sync::Arc;
use std::{env, fs};

use futures::{StreamExt, TryStreamExt};
use kiravale_client::{
    Client, ClientConfig, Consortium, EncryptionKey, Record, SubscriptionFilter, ValidatorClient,
};
use kiravale_types::checkpoint::Prefix;
use kiravale_types::governance::{GovernanceAction, GovernanceEntry};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    CommitCertificate, Digest, Genesis, Position, RequestId, RequestKey, Timestamp, ValidatorIndex,
};

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let [_, method, genesis_path, key_path, certificate_path, evidence_path] =
        &Vec::from_iter(env::args())[..]
    else {
        return Err("expected five arguments".into());
    };
    let consortium = Consortium::new(parse_text_file(genesis_path.as_ref(), Genesis::from_json)?);
    let key = Arc::new(read_key_file(key_path.as_ref())?);
    let encryption_keys =
        vec![EncryptionKey::read_file(&Path::new(evidence_path).with_file_name("encryption.pem"))?];
    let client =
        Client::new(consortium, key, ClientConfig { encryption_keys, ..ClientConfig::default() })?;
    let certificate: CommitCertificate = serde_json::from_slice(&fs::read(certificate_path)?)?;
    let (entry, request) = (&certificate.entry, &certificate.entry.request);
    let (request_key, trade_id) = (request.get_key(), request.get_trade_id());
    let (request_ids, end) = ([request_key.request_id], entry.position.next());
    let record = Record::new(request.get_kind(), "LC-new", request.get_payload().to_vec())
        .with_plain_payload();
    let proposal =
        GovernanceEntry::Propose(GovernanceAction::SuspendAuditor { auditor: "auditor-0".into() });
    match method.as_str() {
        "connect" => client.connect().await?,
        "submit" => _ = client.submit(record).await?,
        "start_submission" => _ = client.start_submission(record).await?.await?,
        "submit_isolated" => _ = client.submit_isolated(record).await?,
        "start_batch" => _ = client.start_batch().start_submission(record).await?.await?,
        "start_row_submission" => {
            _ = client.start_row_submission(record, false, false).await?.await?
        }
        "start_linked_row" => {
            let (sender, recorded_link) = tokio::sync::oneshot::channel();
            _ = sender.send(request.compute_link());
            let named_row = kiravale_client::PendingRow {
                trade_id: trade_id.into(),
                is_successor_recorded: false,
                recorded_link,
            };
            let row = record.with_after(request_key.request_id);
            client.start_linked_row(row, false, named_row).await?.await?;
        }
        "start_refused_row" => {
            let row = record.with_stream(kiravale_client::StreamUpdate::new("refused"));
            let outcome = client.start_refused_row(row, false).await?.await;
            assert!(
                matches!(outcome, Err(kiravale_client::Error::PredecessorFailed)),
                "{outcome:?}"
            );
        }
        "submit_signed" => assert_eq!(&client.submit_signed(request.clone()).await?.entry, entry),
        "clone_with_home" => _ = client.clone_with_home(None)?.submit(record).await?,
        "get_outcome" => {
            assert!(client.get_outcome(request_key).await?.into_certificate().is_some());
            let absent_key = RequestKey { request_id: RequestId::generate(), ..request_key };
            assert!(client.get_outcome(absent_key).await?.into_certificate().is_none());
        }
        "check_recipients" => client.check_recipients(&["member-0".into()]).await?,
        "decrypt_payload" => {
            let records = client.get_timeline("LC-secret").await?.entries;
            assert_eq!(client.decrypt_payload(&records[0].entry).await?, "x");
        }
        "get_entry" => assert!(client.get_entry(entry.position).await?.is_some()),
        "read_range" => assert!(!client.read_range(entry.position, 100).await?.entries.is_empty()),
        "read_range_preferring" => {
            client.read_range_preferring(Some(ValidatorIndex(0)), entry.position, 100).await?;
        }
        "read_from_validator" => {
            let read = |it: ValidatorClient| async move { it.get_head().await };
            client.read_from_validator(ValidatorIndex(0), read).await?;
        }
        "get_head" => assert!(client.get_head().await?.is_some()),
        "get_latest_head" => assert!(client.get_latest_head().await?.is_some()),
        "follow" => {
            let ranges = client.follow(Some(Position(0)));
            assert!(ranges.try_any(async |it| it.entries.contains(entry)).await?);
        }
        "subscribe" => {
            let filter = SubscriptionFilter { members: vec!["member-0".into()], kinds: Vec::new() };
            let updates = client.subscribe(Position(0), filter);
            assert!(updates.try_any(async |it| it.entries.contains(entry)).await?);
        }
        "subscribe_between" => {
            let times = entry.timestamp..Timestamp(entry.timestamp.0 + 1);
            let updates =
                client.subscribe_between(Position(0), SubscriptionFilter::default(), times);
            assert!(updates.map_ok(|it| it.entries).try_concat().await?.contains(entry));
        }
        "find_position" => {
            assert!(client.find_position(entry.timestamp, Position(0)..end).await? < end);
        }
        "get_stream" => assert_eq!(client.get_stream("title").await?.version, 2),
        "prove_stream" | "read_earlier_records" => {
            assert_eq!(client.prove_stream("title").await?.1.entries.len(), 2);
        }
        "subscribe_to_streams" => {
            let times = entry.timestamp..kiravale_types::Timestamp(u64::MAX);
            let updates = client.subscribe_to_streams(end, Default::default(), times, "member-0");
            assert!(updates.try_any(async |it| !it.entries.is_empty()).await?);
        }
        "get_status" => _ = client.get_status().await?,
        "select_validator" => _ = client.select_validator(ValidatorIndex(0)).get_head().await?,
        "submit_evidence" => {
            client.submit_evidence(&serde_json::from_slice(&fs::read(evidence_path)?)?).await?;
        }
        "sign_checkpoint" => {
            client.sign_checkpoint(&Prefix::new(&certificate).build_checkpoint()).await?;
        }
        "submit_governance" => _ = client.submit_governance(&proposal).await?,
        "submit_signed_governance" => {
            let action = GovernanceAction::SuspendValidator { member: "member-6".into() };
            let request = client.sign_governance(&GovernanceEntry::Propose(action)).await?;
            client.submit_signed_governance(&request).await?;
        }
        "get_registry" => _ = client.get_registry(Some("member-0")).await?,
        "find_proposed_action" => {
            assert!(client.find_proposed_action(Digest::ZERO).await?.is_none())
        }
        "find_member" => assert!(client.find_member(request_key.client).await?.is_some()),
        "fetch_members" => client.fetch_members([entry]).await?,
        "attribute_certificate" => _ = client.attribute_certificate(certificate.clone()).await?,
        "search_request_id" => assert_eq!(client.search_request_id(request_ids[0]).await?.len(), 1),
        "search_request_entries" => {
            assert_eq!(client.search_request_entries(request_ids[0]).await?.len(), 1);
        }
        "submit_or_cancel_governance" => {
            let action = GovernanceAction::SuspendValidator { member: "member-5".into() };
            let request = client.sign_governance(&GovernanceEntry::Propose(action)).await?;
            client.submit_or_cancel_governance(&request, None).await?;
        }
        "find_request" => assert_eq!(client.find_request(request_ids[0]).await?.len(), 1),
        "watch_outages" => {
            let (mut events, period) = (client.watch_outages(), std::time::Duration::from_secs(27));
            assert_eq!(tokio::time::timeout(period, events.next()).await.ok(), None);
        }
        "update_validator_set" => {
            client.update_validator_set().await;
            assert_eq!(client.get_consortium().get_set_number(), 1);
        }
        "get_timeline" => assert!(!client.get_timeline(trade_id).await?.entries.is_empty()),
        "read_timeline" | "read_governance_entries" => {
            let pages = match method.as_str() {
                "read_timeline" => client.read_timeline(trade_id, Position(0)),
                _ => client.read_governance_entries(Position(0)),
            };
            assert!(!pages.map_ok(|page| page.entries).try_concat().await?.is_empty());
        }
        "find_requests" => assert!(client.find_requests(&request_ids, end).await?[0].is_some()),
        "find_first_requests" => {
            assert!(client.find_first_requests(&request_ids, end).await?[0].is_some());
        }
        "find_first_entries" => {
            assert!(client.find_first_entries(&request_ids, end).await?[0].is_some());
        }
        _ => return Err(format!("method {method} has no case").into()),
    }
    Ok(())
}
