//! The example of `docs/api.md`: submits a payment, and then prints every entry of the ledger.
//!
//! It reads the files that `KIRAVALE_GENESIS` and `KIRAVALE_KEY` name.

use std::env;
use std::path::Path;
use std::sync::Arc;

use futures::StreamExt;
use kiravale_client::{Client, ClientConfig, Consortium, Record};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{Entry, EntryKind, Genesis, Position, RequestId};

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let genesis = parse_text_file(env::var("KIRAVALE_GENESIS")?.as_ref(), Genesis::from_json)?;
    let secret_key = read_key_file(env::var("KIRAVALE_KEY")?.as_ref())?;
    let uetr: RequestId = "97ed4827-7b6f-4491-a06f-b548d5a7512d".parse()?;
    let payload = "USD 480,000";

    let consortium = Consortium::open(genesis, Path::new("validator-sets.json"))?; // one per process
    let client = Client::new(consortium, Arc::new(secret_key), ClientConfig::default())?;

    let record = Record::new(EntryKind::PaymentRelease, "LC-2041", payload).with_request_id(uetr);
    let certificate = client.submit(record).await?; // verifies offline
    println!("recorded at position {}", certificate.entry.position);

    let mut ranges = client.follow(Some(Position(0)));
    while let Some(range) = ranges.next().await {
        store_entries(range?.entries);
    }
    Ok(())
}

fn store_entries(entries: Vec<Entry>) {
    for entry in entries {
        println!("{} {:?}", entry.position, entry.request.get_trade_id());
    }
}
