//! Measures commit latency and messages in optimistic mode, with every lane busy, on the round
//! trips of a topology. Processors and bandwidth are unlimited.

use std::cell::Cell;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Parser;
use kiravale_simulator::{Cluster, LinkFaults, NodeId, Settings, Verdict};
use kiravale_types::RequestKey;
use kiravale_types::encoding::encode;
use kiravale_types::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use kiravale_types::text_file::parse_text_file;
use serde::Deserialize;

const START_TIMEOUT: Duration = Duration::from_secs(30);
/// Each validator gets one request per interval.
const REQUEST_INTERVAL_MS: usize = 20;
const WARM_UP_MS: usize = 600;
const MEASUREMENT_MS: usize = 1000;

#[derive(Parser)]
struct Arguments {
    /// A topology file. Its sites keep their shares of the validators.
    topology: PathBuf,
    /// The number of validators.
    validator_count: usize,
}

#[derive(Deserialize)]
struct Topology {
    validators_per_site: Vec<usize>,
    round_trip_ms: Vec<Vec<u64>>,
}

/// What all validators have sent.
#[derive(Default, Clone, Copy)]
struct Traffic {
    batch_count: usize,
    message_count: usize,
    message_bytes: usize,
}

#[derive(Default)]
struct Load {
    time_ms: usize,
    /// The validator, key and submission time of each uncommitted request.
    pending: Vec<(NodeId, RequestKey, usize)>,
}

fn main() -> Result<()> {
    let Arguments { topology, validator_count } = Arguments::parse();
    ensure!(
        (MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&validator_count),
        "validator_count is {validator_count}, expected {MIN_VALIDATOR_COUNT} to \
         {MAX_VALIDATOR_COUNT}"
    );
    let topology = parse_text_file(&topology, |text| toml::from_str(text))?;
    let mut cluster = start_cluster(&topology, validator_count)?;
    let mut load = Load::default();
    load.run_for(&mut cluster, WARM_UP_MS)?;
    let (first_height, traffic) = (cluster.get_max_height(&[0]), record_traffic(&mut cluster));
    let mut latencies_ms = load.run_for(&mut cluster, MEASUREMENT_MS)?;
    let Traffic { batch_count, message_count, message_bytes } = traffic.get();
    let block_count = cluster.get_max_height(&[0]).0 - first_height.0;

    ensure!(!latencies_ms.is_empty(), "no request was committed in {MEASUREMENT_MS} ms");
    latencies_ms.sort_unstable();
    let [p50_ms, p99_ms] = [50, 99].map(|percent| latencies_ms[latencies_ms.len() * percent / 100]);
    let [batch_rate, message_rate, byte_rate] = [batch_count, message_count, message_bytes]
        .map(|count| count * 1000 / MEASUREMENT_MS / validator_count);
    println!(
        "{validator_count} validators: p50 {p50_ms} ms, p99 {p99_ms} ms, {block_count} blocks; each \
         sends {batch_rate} batches and {message_rate} control messages ({byte_rate} bytes) per second"
    );
    Ok(())
}

impl Load {
    /// Returns the latency of each request that its validator commits within `duration_ms`.
    fn run_for(&mut self, cluster: &mut Cluster, duration_ms: usize) -> Result<Vec<usize>> {
        let mut latencies_ms = Vec::new();
        for _ in 0..duration_ms {
            let nodes = cluster.iter_nodes().skip(self.time_ms % REQUEST_INTERVAL_MS);
            for node in nodes.step_by(REQUEST_INTERVAL_MS) {
                let request = cluster.create_request();
                cluster.submit_request(node, &request);
                self.pending.push((node, request.get_key(), self.time_ms));
            }
            cluster.run_for(Duration::from_millis(1))?;
            self.time_ms += 1;
            let committed = self
                .pending
                .extract_if(.., |(node, key, _)| cluster.find_position(*node, key).is_some());
            latencies_ms.extend(committed.map(|(_, _, start_ms)| self.time_ms - start_ms));
        }
        Ok(latencies_ms)
    }
}

fn start_cluster(topology: &Topology, validator_count: usize) -> Result<Cluster> {
    let counts = topology.validators_per_site.iter().enumerate();
    let sites: Vec<_> =
        counts.flat_map(|(site, &count)| std::iter::repeat_n(site, count)).collect();
    let get_site = |node: usize| sites[(2 * node + 1) * sites.len() / (2 * validator_count)];
    let mut cluster = Cluster::new(Settings {
        max_link_delay: Duration::ZERO,
        trace_line_count: 0,
        ..Settings::new(validator_count, 1)
    })?;
    for source in cluster.iter_nodes() {
        for destination in cluster.iter_nodes() {
            let round_trip_ms = topology.round_trip_ms[get_site(source)][get_site(destination)];
            let added_delay = Duration::from_millis(round_trip_ms) / 2;
            let faults = LinkFaults { added_delay, ..LinkFaults::default() };
            cluster.set_link_faults(&[source], &[destination], faults);
        }
    }
    let is_optimistic = |it: &Cluster| it.iter_nodes().all(|node| it.get_sequencer(node).is_some());
    cluster.run_until("optimistic mode", START_TIMEOUT, is_optimistic)?;
    Ok(cluster)
}

fn record_traffic(cluster: &mut Cluster) -> Rc<Cell<Traffic>> {
    let recorded_traffic = Rc::new(Cell::new(Traffic::default()));
    let result = recorded_traffic.clone();
    cluster.set_filter(move |packet| {
        let mut traffic = recorded_traffic.get();
        match packet.get_message() {
            Some(message) => {
                traffic.message_count += 1;
                traffic.message_bytes += encode(message).len();
            }
            None => traffic.batch_count += 1,
        }
        recorded_traffic.set(traffic);
        Verdict::Deliver
    });
    result
}
