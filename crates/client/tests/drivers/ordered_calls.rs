//! Runs a scenario of `clients/python/tests/test_ordering.py` on the Rust SDK. It reads the scenario
//! from standard input, and prints the outcome of each call in each round.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;
use std::{env, io};

use futures::future::{BoxFuture, join_all};
use kiravale_client::{Client, ClientConfig, Consortium, Error, Record, Signer};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    CommitCertificate, EntryKind, Genesis, PublicKey, RequestId, SecretKey, Signature,
};
use parking_lot::Mutex;
use serde::Deserialize;

#[derive(Deserialize)]
struct Scenario {
    trade_id: String,
    calls: Vec<(RequestId, String)>,
    faults: HashMap<RequestId, Fault>,
    is_concurrent: bool,
    has_consumer_task: bool,
    max_pending_requests: usize,
    request_lifetime_s: u64,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Fault {
    SignerError,
    InvalidSignature,
    Expiry,
}

/// Applies each fault to the first signature of its id.
struct FaultySigner {
    key: SecretKey,
    faults: Mutex<HashMap<RequestId, Fault>>,
    request_lifetime: Duration,
}

impl Signer for FaultySigner {
    fn get_public_key(&self) -> PublicKey {
        self.key.get_public_key()
    }

    fn sign_message<'a>(&'a self, message: &'a [u8]) -> BoxFuture<'a, Result<Signature, Error>> {
        // In an envelope the id follows the client's key.
        let is_signed = |id: &RequestId, _: &mut Fault| {
            let fields = [&self.get_public_key().0[..], &id.0].concat();
            memchr::memmem::find(message, &fields).is_some()
        };
        let fault = self.faults.lock().extract_if(is_signed).next();
        Box::pin(async move {
            match fault {
                Some((_, Fault::SignerError)) => return Err(Error::Signer("injected".into())),
                Some((_, Fault::InvalidSignature)) => return Ok(self.key.sign(b"")),
                Some((_, Fault::Expiry)) => tokio::time::sleep(self.request_lifetime).await,
                None => {}
            }
            Ok(self.key.sign(message))
        })
    }
}

async fn submit_sequentially(client: &Client, records: &[Record]) -> Vec<&'static str> {
    let mut submissions = Vec::new();
    for record in records {
        match client.start_submission(record.clone()).await {
            Err(Error::Signer(_)) => {
                return [vec!["abandoned"; submissions.len()], vec!["failed"]].concat();
            }
            result => submissions.push(async { result?.await }),
        }
    }
    describe_outcomes(join_all(submissions).await)
}

fn describe_outcomes(outcomes: Vec<Result<CommitCertificate, Error>>) -> Vec<&'static str> {
    let descriptions = outcomes.iter().map(|outcome| match outcome {
        Ok(_) => "recorded",
        Err(Error::Conflict(_)) => "conflict",
        Err(_) => "failed",
    });
    descriptions.collect()
}

#[tokio::main(worker_threads = 2)]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let scenario: Scenario = serde_json::from_reader(io::stdin())?;
    let genesis = parse_text_file(env::var("KIRAVALE_GENESIS")?.as_ref(), Genesis::from_json)?;
    let key = read_key_file(env::var("KIRAVALE_KEY")?.as_ref())?;
    let request_lifetime = Duration::from_secs(scenario.request_lifetime_s);
    let signer = FaultySigner { key, faults: scenario.faults.into(), request_lifetime };
    let config = ClientConfig {
        is_ordered: true,
        request_lifetime,
        max_pending_requests: scenario.max_pending_requests,
        ..ClientConfig::default()
    };
    let client = Client::new(Consortium::new(genesis), Arc::new(signer), config)?;
    let records = Vec::from_iter(scenario.calls.into_iter().map(|(id, payload)| {
        Record::new(EntryKind::PaymentRelease, &scenario.trade_id, payload).with_request_id(id)
    }));
    let mut rounds = Vec::new();
    loop {
        let outcomes = if scenario.is_concurrent {
            describe_outcomes(
                join_all(records.iter().map(|record| client.submit(record.clone()))).await,
            )
        } else if scenario.has_consumer_task {
            let mut outcomes = Vec::new();
            for record in &records {
                outcomes.push(tokio::spawn(client.start_submission(record.clone()).await?).await?);
            }
            describe_outcomes(outcomes)
        } else {
            submit_sequentially(&client, &records).await
        };
        let has_failure = outcomes.contains(&"failed");
        rounds.push(outcomes);
        if !has_failure {
            return Ok(serde_json::to_writer(io::stdout(), &rounds)?);
        }
    }
}
