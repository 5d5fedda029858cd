//! The CPU time per request of the SDK and the API server, without consensus, through failovers.

use std::fs;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_client::{Client, ClientConfig};
use kiravale_types::Request;
use kiravale_types::fixtures::TestConsortium;
use tokio::runtime::{Builder, Runtime};

use super::cluster::{Cluster, LaneBehavior};

const CLIENT_COUNT: usize = 2000;
const CLIENT_RATE: f64 = 20.0;
const DURATION_S: f64 = 8.0;
const FAULT_START: Duration = Duration::from_secs(2);

#[test]
#[ignore = "a measurement that needs about 10 cores and Linux"]
fn measure_without_faults() {
    measure_peak_load(async |_| {});
}

#[test]
#[ignore = "a measurement that needs about 10 cores and Linux"]
fn measure_crashed_validator() {
    measure_peak_load(async |cluster| cluster.crash_validator(0).await);
}

#[test]
#[ignore = "a measurement that needs about 10 cores and Linux"]
fn measure_dropping_validator() {
    measure_peak_load(async |cluster| *cluster.validators[0].behavior.lock() = LaneBehavior::Drop);
}

#[test]
#[ignore = "a measurement that needs about 10 cores and Linux"]
fn measure_stalled_ledger() {
    measure_peak_load(async |cluster| {
        cluster.is_stalled.store(true, Ordering::Relaxed);
        tokio::time::sleep(Duration::from_secs(3)).await;
        cluster.is_stalled.store(false, Ordering::Relaxed);
    });
}

fn measure_peak_load(inject_fault: impl AsyncFnOnce(&Cluster)) {
    let (server_runtime, client_runtime) =
        (build_runtime("api-server", 16), build_runtime("api-client", 4));
    let cluster = server_runtime.block_on(Cluster::start_sized(31, CLIENT_COUNT));
    let _context = client_runtime.enter();
    let request_count = (CLIENT_RATE * DURATION_S) as u128;
    let workloads = cluster.fixture.client_keys.iter().enumerate().map(|(index, key)| {
        let client = cluster.create_configured_client(key, ClientConfig::default());
        let contents = (0..request_count).map(|id| TestConsortium::build_content(id, &[0; 512]));
        (client, contents.map(|content| cluster.fixture.sign_request(index, &content)).collect())
    });
    let workloads: Vec<(Client, Vec<Request>)> = workloads.collect();
    for (client, _) in &workloads {
        client_runtime.block_on(client.connect()).unwrap();
    }
    let threads = ["api-client", "api-server"].map(|name| (name, read_cpu_seconds(name)));
    let tasks: Vec<_> =
        workloads.into_iter().map(|it| tokio::spawn(drive_client(it.0, it.1))).collect();
    server_runtime.block_on(async {
        tokio::time::sleep(FAULT_START).await;
        inject_fault(&cluster).await;
    });
    let results = client_runtime.block_on(futures::future::try_join_all(tasks)).unwrap();
    let mut latencies = results.concat();
    latencies.sort();
    assert_eq!(cluster.get_entry_count(), latencies.len() as u64);
    for (name, initial_seconds) in threads {
        let request_us = (read_cpu_seconds(name) - initial_seconds) * 1e6 / latencies.len() as f64;
        println!("{name}: {request_us:.1} us per request");
    }
    let [p50, p99] = [50, 99].map(|percent| latencies[latencies.len() * percent / 100]);
    let (request_count, maximum) = (latencies.len(), latencies.last().unwrap());
    let resent_count = cluster.get_lane_request_counts().iter().sum::<usize>() - request_count;
    println!("{request_count} requests, {resent_count} resent to a lane");
    println!("latency p50 {p50:?}, p99 {p99:?}, maximum {maximum:?}");
}

/// Submits with Poisson arrivals, and returns the latencies from the scheduled times.
async fn drive_client(client: Client, requests: Vec<Request>) -> Vec<Duration> {
    let draw_interval =
        || Duration::from_secs_f64(-(1.0 - rand::random::<f64>()).ln() / CLIENT_RATE);
    let (mut requests, mut submissions) = (requests.into_iter(), FuturesUnordered::new());
    let (mut scheduled_at, mut latencies) = (Instant::now() + draw_interval(), Vec::new());
    loop {
        tokio::select! {
            () = tokio::time::sleep_until(scheduled_at.into()), if requests.len() > 0 => {
                let submission = client.submit_signed(requests.next().unwrap());
                submissions.push(async move { submission.await.map(|_| scheduled_at.elapsed()) });
                scheduled_at += draw_interval();
            }
            Some(latency) = submissions.next() => latencies.push(latency.unwrap()),
            else => return latencies,
        }
    }
}

fn build_runtime(name: &str, thread_count: usize) -> Runtime {
    Builder::new_multi_thread()
        .worker_threads(thread_count)
        .thread_name(name)
        .enable_all()
        .build()
        .unwrap()
}

/// Sums the user and system time, in ticks of 10 ms, of the threads with `thread_name`.
fn read_cpu_seconds(thread_name: &str) -> f64 {
    let tasks = fs::read_dir("/proc/self/task").unwrap().flatten();
    let lines = tasks.flat_map(|task| fs::read_to_string(task.path().join("stat")));
    let ticks = lines.filter(|line| line.contains(thread_name)).map(|line| {
        line.split(' ').skip(13).take(2).map(|field| field.parse::<f64>().unwrap()).sum::<f64>()
    });
    ticks.sum::<f64>() / 100.0
}
