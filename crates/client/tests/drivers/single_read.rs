//! Makes one read of the Rust SDK, for `clients/python/tests/test_faulty_server.py`. It prints the part of
//! the result that depends neither on the server nor on the head.
//!
//! Its argument is the method. It takes `KIRAVALE_GENESIS`, `KIRAVALE_KEY` and `FILES` from the environment.

use std::error::Error;
use std::fmt::Debug;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;
use std::{env, fs};

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use kiravale_client::{
    Client, ClientConfig, Consortium, EncryptionKey, SubscriptionFilter, SubscriptionUpdate,
    limit_stall,
};
use kiravale_types::checkpoint::Prefix;
use kiravale_types::key_file::read_key_file;
use kiravale_types::stream::StreamKey;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    CommitCertificate, Entry, Genesis, Position, RequestId, RequestKey, Timestamp, ValidatorIndex,
};

/// The default of the command and of the Python SDK.
const TIMEOUT: Duration = Duration::from_secs(30);

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn Error>> {
    let method = env::args().nth(1).ok_or("expected a method")?;
    let genesis = parse_text_file(env::var("KIRAVALE_GENESIS")?.as_ref(), Genesis::from_json)?;
    let key = Arc::new(read_key_file(env::var("KIRAVALE_KEY")?.as_ref())?);
    let directory = PathBuf::from(env::var("FILES")?);
    let encryption_keys = vec![EncryptionKey::read_file(&directory.join("encryption.pem"))?];
    let config = ClientConfig { encryption_keys, ..ClientConfig::default() };
    let client = Client::new(Consortium::new(genesis), key, config)?;
    let certificate = serde_json::from_slice(&fs::read(directory.join("certificate.json"))?)?;
    limit_stall(TIMEOUT, Box::pin(print_result(&client, &method, certificate))).await?
}

/// `certificate` is that of the last record of the trade `LC-1` and of the stream `title`.
async fn print_result(
    client: &Client,
    method: &str,
    certificate: CommitCertificate,
) -> Result<(), Box<dyn Error>> {
    let (entry, committee) = (&certificate.entry, client.get_consortium().get_committee());
    let (key, start, end) = (entry.request.get_key(), Position(0), entry.position.next());
    let absent_key = RequestKey { request_id: RequestId::generate(), ..key };
    let request_ids = [absent_key.request_id, key.request_id];
    let times = Timestamp(1)..Timestamp(entry.timestamp.0 + 1);
    let filter = SubscriptionFilter { members: vec!["member-0".into()], kinds: Vec::new() };
    let print_certificates = |certificates: &[CommitCertificate]| {
        for certificate in certificates {
            certificate.verify(&committee).expect("a returned certificate verifies offline");
            print_value((&certificate.entry, &certificate.member, certificate.member_proof.len()));
        }
    };
    match method {
        "get_outcome" => {
            for key in [key, absent_key] {
                print_certificates(client.get_outcome(key).await?.into_certificate().as_slice());
            }
        }
        "get_entry" => {
            for position in [entry.position, Position(1 << 40)] {
                print_certificates(client.get_entry(position).await?.as_slice());
            }
        }
        "read_range" => print_value(client.read_range(start, end.0 as u32).await?.entries),
        "read_range_preferring" => {
            let read = client.read_range_preferring(Some(ValidatorIndex(0)), start, end.0 as u32);
            print_value(read.await?.0.entries);
        }
        "get_head" => print_value(client.get_head().await?.map(|it| it.verify(&committee))),
        "get_latest_head" => {
            print_value(client.get_latest_head().await?.map(|it| it.header.entry_count >= end.0));
        }
        "follow" => {
            let updates = client.follow(Some(start)).map_ok(|range| range.entries);
            print_entries_until(updates.boxed(), entry).await?;
        }
        "subscribe" => {
            print_entries_until(list_entries(client.subscribe(start, filter)), entry).await?
        }
        "subscribe_between" => {
            let updates = list_entries(client.subscribe_between(start, filter, times));
            print_value(updates.try_concat().await?);
        }
        "subscribe_to_streams" => {
            let updates = client.subscribe_to_streams(start, filter, times, "member-0");
            print_value(list_entries(updates).try_concat().await?);
        }
        "find_position" => print_value(client.find_position(entry.timestamp, start..end).await?),
        "get_timeline" => print_certificates(&client.get_timeline("LC-1").await?.entries),
        "read_timeline" => {
            let pages = client.read_timeline("LC-1", start);
            print_certificates(&pages.map_ok(|page| page.entries).try_concat().await?);
        }
        "read_governance_entries" => {
            let pages = client.read_governance_entries(start);
            print_certificates(&pages.map_ok(|page| page.entries).try_concat().await?);
        }
        "get_stream" => {
            let status = client.get_stream("title").await?;
            print_value((status.version, status.writers, status.pending_reassignment));
            print_certificates(status.last_record.as_slice());
        }
        "prove_stream" => print_certificates(&client.prove_stream("title").await?.1.entries),
        "read_earlier_records" => {
            let id = StreamKey::resolve_name("title", &committee)?.get_id();
            print_certificates(&client.read_earlier_records(id, entry).await?);
        }
        "get_status" => print_value(client.get_status().await.is_ok()),
        "sign_checkpoint" => {
            let checkpoint = Prefix::new(&certificate).build_checkpoint();
            fs::write("checkpoint.note", client.sign_checkpoint(&checkpoint).await?)?;
        }
        "get_registry" => {
            let registry = client.get_registry(Some("member-0")).await?;
            print_value((registry.clients, registry.proposals, registry.encryption_keys));
        }
        "find_proposed_action" => {
            print_value(client.find_proposed_action(env::var("PROPOSAL")?.parse()?).await?);
        }
        "check_recipients" => print_value(client.check_recipients(&["member-0".into()]).await),
        "decrypt_payload" => print_value(client.decrypt_payload(entry).await?),
        "find_member" => print_value(client.find_member(key.client).await?),
        "fetch_members" => {
            client.fetch_members([entry]).await?;
            print_value(client.get_consortium().find_entry_member(entry));
        }
        "attribute_certificate" => {
            let (path, head) = (certificate.merkle_path.clone(), certificate.head.clone());
            let plain = CommitCertificate::new(entry.clone(), path, head);
            print_certificates(&[client.attribute_certificate(plain).await?]);
        }
        "find_request" => print_certificates(&client.find_request(key.request_id).await?),
        "search_request_id" => print_certificates(&client.search_request_id(key.request_id).await?),
        "search_request_entries" => {
            print_certificates(&client.search_request_entries(key.request_id).await?);
        }
        "find_requests" => print_value(client.find_requests(&request_ids, end).await?),
        "find_first_requests" => print_value(client.find_first_requests(&request_ids, end).await?),
        "find_first_entries" => print_value(client.find_first_entries(&request_ids, end).await?),
        "update_validator_set" => {
            client.update_validator_set().await;
            print_value(client.get_consortium().get_set_number());
        }
        _ => return Err(format!("method {method} has no case").into()),
    }
    Ok(())
}

fn list_entries(
    updates: BoxStream<'static, Result<SubscriptionUpdate, kiravale_client::Error>>,
) -> BoxStream<'static, Result<Vec<Entry>, kiravale_client::Error>> {
    updates.map_ok(|update| update.entries).boxed()
}

async fn print_entries_until(
    updates: BoxStream<'static, Result<Vec<Entry>, kiravale_client::Error>>,
    last_entry: &Entry,
) -> Result<(), kiravale_client::Error> {
    let mut entries =
        updates.map_ok(|it| stream::iter(it).map(Ok::<_, kiravale_client::Error>)).try_flatten();
    while let Some(entry) = entries.try_next().await?
        && entry != *last_entry
    {
        print_value(entry);
    }
    Ok(())
}

fn print_value(value: impl Debug) {
    println!("{value:?}");
}
