//! Submits single records at a fixed rate, alternately through the SDK and through a running gateway,
//! and prints the latencies of each run. They count from a record's due time.

use std::collections::HashSet;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Result, ensure};
use axum::body::Body;
use clap::Parser;
use http_body_util::BodyExt;
use hyper::client::conn::{http1, http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use kiravale_client::{Client, ClientConfig, Consortium, Record};
use kiravale_types::key_file::read_key_file;
use kiravale_types::text_file::parse_text_file;
use kiravale_types::{EntryKind, Genesis, RequestId};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep_until};

/// The records of this time open the connections, and are left out of the latencies.
const WARMUP_S: u32 = 2;

#[derive(Parser)]
struct Arguments {
    /// The data directory of a running devnet
    #[arg(long, default_value = "kiravale-devnet")]
    data_directory: PathBuf,
    /// A gateway with that directory's token file
    #[arg(long, default_value = "127.0.0.1:8080")]
    address: String,
    /// Records per second
    #[arg(long, default_value_t = 20_000)]
    rate: u32,
    /// The mean size. Sizes are exponentially distributed
    #[arg(long, default_value_t = 500.0)]
    payload_bytes: f64,
    #[arg(long, default_value_t = 10)]
    duration_s: u32,
    #[arg(long, default_value_t = 3)]
    run_count: u32,
    #[arg(long, default_value_t = 8)]
    http2_connection_count: u32,
}

enum Interface {
    Sdk(Client),
    /// The idle connections.
    Http1(Mutex<Vec<http1::SendRequest<Body>>>),
    Http2(Vec<http2::SendRequest<Body>>),
}

struct Sender {
    interface: Interface,
    address: String,
    authorization: String,
}

#[derive(serde::Deserialize)]
struct Outcome {
    position: u64,
    request_id: RequestId,
}

#[tokio::main(worker_threads = 4)]
async fn main() -> Result<()> {
    let arguments = Arguments::parse();
    let (directory, address) = (&arguments.data_directory, &arguments.address);
    let genesis = parse_text_file(&directory.join("genesis.json"), Genesis::from_json)?;
    let key = Arc::new(read_key_file(&directory.join("keys/client-0.key"))?);
    let client = Client::new(Consortium::new(genesis), key, ClientConfig::default())?;
    let token = std::fs::read_to_string(directory.join("gateway-tokens"))?;
    for _ in 0..arguments.run_count {
        let mut connections = Vec::new();
        for _ in 0..arguments.http2_connection_count {
            let (calls, connection) =
                http2::handshake(TokioExecutor::new(), connect_stream(address).await?).await?;
            tokio::spawn(connection);
            connections.push(calls);
        }
        for (name, interface) in [
            ("HTTP/2", Interface::Http2(connections)),
            ("HTTP/1.1", Interface::Http1(Mutex::default())),
            ("SDK", Interface::Sdk(client.clone())),
        ] {
            let authorization = format!("Bearer {}", token.trim());
            let sender = Sender { interface, address: address.clone(), authorization };
            let latencies = measure_latencies(Arc::new(sender), &arguments).await?;
            let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| {
                latencies[(latencies.len() as f64 * quantile) as usize].as_secs_f64() * 1e3
            });
            println!("{name:8} p50 {p50:6.1} ms, p99 {p99:6.1} ms, p99.9 {p999:6.1} ms");
        }
    }
    Ok(())
}

/// Returns them in ascending order. It fails unless every record gets its own position.
async fn measure_latencies(sender: Arc<Sender>, arguments: &Arguments) -> Result<Vec<Duration>> {
    let (started_at, mut calls) = (Instant::now(), Vec::new());
    for index in 0..arguments.rate * (WARMUP_S + arguments.duration_s) {
        let due_at = started_at + Duration::from_secs(index.into()) / arguments.rate;
        if due_at > Instant::now() {
            sleep_until(due_at).await;
        }
        let length = (-rand::random::<f64>().ln() * arguments.payload_bytes) as usize;
        let sender = sender.clone();
        calls.push(tokio::spawn(Box::pin(async move {
            anyhow::Ok((sender.submit_record(length.min(256 << 10)).await?, due_at.elapsed()))
        })));
    }
    let (mut positions, mut latencies) = (HashSet::new(), Vec::new());
    for call in calls {
        let (position, latency) = call.await??;
        ensure!(positions.insert(position), "two records have position {position}");
        latencies.push(latency);
    }
    latencies.drain(..(WARMUP_S * arguments.rate) as usize);
    latencies.sort();
    Ok(latencies)
}

impl Sender {
    /// Returns the position of a new record.
    async fn submit_record(&self, payload_bytes: usize) -> Result<u64> {
        let (trade_id, payload) =
            (format!("LC-{}", rand::random::<u16>()), "x".repeat(payload_bytes));
        let request_id = RequestId::generate();
        let build_request = || {
            let json = format!(
                r#"{{"kind":"payment_release","trade_id":"{trade_id}","payload":"{payload}"}}"#
            );
            hyper::Request::post(format!("http://{}/v1/records", self.address))
                .header("authorization", &self.authorization)
                .header("idempotency-key", request_id.to_string())
                .body(Body::from(json))
        };
        let body = match &self.interface {
            Interface::Sdk(client) => {
                let record = Record::new(EntryKind::PaymentRelease, trade_id, payload);
                return Ok(client.submit(record).await?.entry.position.0);
            }
            Interface::Http2(connections) => {
                let mut calls = connections[rand::random_range(..connections.len())].clone();
                calls.send_request(build_request()?).await?.collect().await?
            }
            Interface::Http1(pool) => {
                let idle_connection = pool.lock().expect("no holder panics").pop();
                let mut calls = match idle_connection {
                    Some(calls) => calls,
                    None => {
                        let stream = connect_stream(&self.address).await?;
                        let (calls, connection) = http1::handshake(stream).await?;
                        tokio::spawn(connection);
                        calls
                    }
                };
                calls.ready().await?;
                let body = calls.send_request(build_request()?).await?.collect().await?;
                pool.lock().expect("no holder panics").push(calls);
                body
            }
        };
        let body = body.to_bytes();
        match serde_json::from_slice::<Outcome>(&body) {
            Ok(outcome) if outcome.request_id == request_id => Ok(outcome.position),
            _ => anyhow::bail!("unexpected response: {}", String::from_utf8_lossy(&body)),
        }
    }
}

async fn connect_stream(address: &str) -> Result<TokioIo<TcpStream>> {
    let stream = TcpStream::connect(address).await?;
    stream.set_nodelay(true)?;
    Ok(TokioIo::new(stream))
}
