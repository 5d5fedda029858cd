//! Times the same calls over gRPC and over HTTP/JSON, alternately, on one connection to validator 0.
//!
//! Usage: `http_overhead GENESIS CLIENT_KEY`, against a running cluster. A call's time runs from
//! the typed request to the typed response, so it includes encoding and parsing, but no signature.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bytes::Bytes;
use http_body_util::{BodyExt, Full};
use hyper::client::conn::http2::{Builder, SendRequest};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kiravale_network::{socket, tls};
use kiravale_proto::v1::{self, lookup_response, submit_response};
use kiravale_proto::{AccessClaims, STREAM_WINDOW_BYTES};
use kiravale_types::encoding::decode;
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{
    CertifiedHead, CommitCertificate, EntryKind, Genesis, Request, RequestContent, RequestId,
    SecretKey, Signable, Timestamp,
};
use prost::Message;

const SAMPLE_COUNT: usize = 100;
const PAYLOAD_SIZES: [usize; 2] = [512, 256 << 10];
const LIFETIME: Duration = Duration::from_secs(1800);
/// The pause before each new submission. Without it, a submission would wait for the next block the longer,
/// the faster the previous calls were, which hides or inflates a difference.
const PAUSE_MS: Range<u64> = 20..40;
const GRPC_PREFIX_BYTES: usize = 5;

struct Connection {
    sender: SendRequest<Full<Bytes>>,
    token: String,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> Result<()> {
    let [_, genesis_path, key_path] = &std::env::args().collect::<Vec<_>>()[..] else {
        bail!("usage: http_overhead GENESIS CLIENT_KEY");
    };
    let genesis = parse_text_file(Path::new(genesis_path), Genesis::from_json)?;
    let (key, ledger_id) = (read_key_file(Path::new(key_path))?, genesis.compute_ledger_id());
    let mut connection = Connection::open(&genesis, &key).await?;
    println!("payload  call      gRPC p50 ms  HTTP p50 ms  difference");
    for payload_bytes in PAYLOAD_SIZES {
        // By call, then by interface.
        let mut durations: [[Vec<Duration>; 2]; 3] = Default::default();
        for index in 0..2 * SAMPLE_COUNT {
            let is_http = index % 2 == 1;
            let content = RequestContent {
                request_id: RequestId::generate(),
                expires_at: Timestamp::read_system_clock().saturating_add(LIFETIME),
                after: None,
                kind: EntryKind::LetterOfCredit,
                trade_id: "LC-1".to_owned(),
                payload: rand::random_iter().take(payload_bytes).collect(),
            };
            let request = Request::sign(ledger_id, &key, &content)?;
            let mut position = 0;
            for (call_index, durations) in durations.iter_mut().enumerate() {
                if call_index == 0 {
                    tokio::time::sleep(Duration::from_millis(rand::random_range(PAUSE_MS))).await;
                }
                let started_at = Instant::now();
                match call_index {
                    0 | 1 => position = connection.submit_request(&request, is_http).await?,
                    _ => ensure!(connection.get_entry(position, is_http).await? == request),
                }
                durations[usize::from(is_http)].push(started_at.elapsed());
            }
        }
        for (call, durations) in ["submit", "resubmit", "get"].into_iter().zip(durations) {
            let [grpc_ms, http_ms] = durations.map(|mut durations| {
                durations.sort_unstable();
                durations[SAMPLE_COUNT / 2].as_secs_f64() * 1000.0
            });
            let difference_ms = http_ms - grpc_ms;
            println!(
                "{payload_bytes:7}  {call:8}  {grpc_ms:11.3}  {http_ms:11.3}  {difference_ms:+10.3}"
            );
        }
    }
    Ok(())
}

impl Connection {
    async fn open(genesis: &Genesis, key: &SecretKey) -> Result<Self> {
        let validator = &genesis.members[0].validator;
        let stream = socket::connect_stream(&validator.api_address).await?;
        let connector =
            tokio_rustls::TlsConnector::from(tls::build_api_client_config(validator.public_key));
        let stream = TokioIo::new(connector.connect(tls::get_server_name(), stream).await?);
        let mut builder = Builder::new(TokioExecutor::new());
        let (sender, driver) =
            builder.initial_stream_window_size(STREAM_WINDOW_BYTES).handshake(stream).await?;
        tokio::spawn(driver);
        let claims = AccessClaims {
            validator: validator.public_key,
            caller: key.get_public_key(),
            expires_at: Timestamp::read_system_clock().saturating_add(LIFETIME),
        };
        let signature = key.sign(&claims.get_signing_message(&genesis.compute_ledger_id()));
        Ok(Self { sender, token: claims.encode_header(&signature) })
    }

    /// Returns the position.
    async fn submit_request(&mut self, request: &Request, is_http: bool) -> Result<u64> {
        if is_http {
            let certificate = self.call_http("POST", "/v1/requests", serde_json::to_vec(request)?);
            return Ok(certificate.await?.entry.position.0);
        }
        let message =
            v1::SubmitRequest { tag: 0, request: request.as_bytes().clone(), ..Default::default() };
        let response: v1::SubmitResponse = self.call_grpc("Submit", &message).await?;
        let Some(submit_response::Outcome::Committed(certificate)) = response.outcome else {
            bail!("unexpected response {response:?}");
        };
        decode::<CertifiedHead>(&certificate.head)?;
        Ok(certificate.position)
    }

    async fn get_entry(&mut self, position: u64, is_http: bool) -> Result<Request> {
        if is_http {
            let path = format!("/v1/entries/{position}");
            return Ok(self.call_http("GET", &path, Vec::new()).await?.entry.request);
        }
        let message = v1::GetEntryRequest { position, ..Default::default() };
        let response: v1::LookupResponse = self.call_grpc("GetEntry", &message).await?;
        let Some(lookup_response::Result::Found(certificate)) = response.result else {
            bail!("found no entry at position {position}");
        };
        decode::<CertifiedHead>(&certificate.head)?;
        Ok(Request::parse(certificate.request)?)
    }

    async fn call_http(
        &mut self,
        method: &str,
        path: &str,
        body: Vec<u8>,
    ) -> Result<CommitCertificate> {
        Ok(serde_json::from_slice(&self.send_call(method, path, "application/json", body).await?)?)
    }

    async fn call_grpc<T: Message + Default>(
        &mut self,
        method: &str,
        message: &impl Message,
    ) -> Result<T> {
        let mut body = [&[0][..], &(message.encoded_len() as u32).to_be_bytes()].concat();
        message.encode(&mut body)?;
        let path = format!("/kiravale.v1.Ledger/{method}");
        let response = self.send_call("POST", &path, "application/grpc", body).await?;
        ensure!(response.len() >= GRPC_PREFIX_BYTES, "{method} returned no message");
        Ok(T::decode(response.slice(GRPC_PREFIX_BYTES..))?)
    }

    async fn send_call(
        &mut self,
        method: &str,
        path: &str,
        content_type: &str,
        body: Vec<u8>,
    ) -> Result<Bytes> {
        let request = hyper::Request::builder()
            .method(method)
            .uri(format!("https://validator{path}"))
            .header("content-type", content_type)
            .header("authorization", &self.token)
            .body(Full::from(body))?;
        Ok(self.sender.send_request(request).await?.collect().await?.to_bytes())
    }
}
