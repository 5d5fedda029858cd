//! Measures the CPU cost and latency of broadcasts in a full mesh on loopback. Each validator has
//! its own Tokio runtime and a sending thread, as in a node.
//!
//! `cargo run --release -p kiravale-network --features fault-injection --example mesh_benchmark --
//! VALIDATOR_COUNT WRITES_PER_S FRAMES_PER_WRITE FRAME_BYTES DELAY_MS`

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kiravale_network::emulation::{LinkConditions, NetworkConditions};
use kiravale_network::{Channel, FrameHandler, Transport, TransportConfig, socket};
use kiravale_types::ValidatorIndex;
use kiravale_types::fixtures::TestConsortium;
use parking_lot::Mutex;

const DURATION_S: usize = 4;

#[derive(Clone)]
struct LatencyRecorder {
    origin: Instant,
    latencies_us: Arc<Mutex<Vec<u64>>>,
}

impl FrameHandler for LatencyRecorder {
    async fn handle_frames(&self, _: ValidatorIndex, _: Channel, frames: Vec<Bytes>) {
        let now_us = self.origin.elapsed().as_micros() as u64;
        let send_times_us = frames.iter().filter_map(|frame| frame.first_chunk().copied());
        self.latencies_us.lock().extend(send_times_us.map(|us| now_us - u64::from_le_bytes(us)));
    }

    fn handle_connected(&self, _: ValidatorIndex, _: Channel) {}
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments: Result<Vec<usize>, _> = std::env::args().skip(1).map(|a| a.parse()).collect();
    let [validator_count, writes_per_s, frames_per_write, frame_bytes, delay_ms] =
        arguments?.try_into().map_err(|_| "expected 5 integer arguments")?;
    let mut consortium = TestConsortium::new(validator_count, 0);
    let mut runtimes = Vec::new();
    let mut listeners = Vec::new();
    for member in &mut consortium.genesis.members {
        let mut builder = tokio::runtime::Builder::new_multi_thread();
        let runtime = builder.worker_threads(2).enable_all().build()?;
        let listener = runtime.block_on(socket::bind_listener("127.0.0.1:0"))?;
        member.validator.peer_address = listener.local_addr()?.to_string();
        runtimes.push(runtime);
        listeners.push(listener);
    }

    let origin = Instant::now();
    let link = LinkConditions { delay_ms: delay_ms as f64, ..Default::default() };
    let links = consortium.committee.iter_validators().map(|peer| (peer, link)).collect();
    let conditions = NetworkConditions { links, bandwidth_mbit_s: None };
    let (mut transports, mut recorders) = (Vec::new(), Vec::new());
    for (index, listener) in consortium.committee.iter_validators().zip(listeners) {
        let key = consortium.validator_keys[index.as_usize()].clone();
        let config = TransportConfig::from_committee(
            &kiravale_types::Committee::new(&consortium.genesis),
            index,
            key,
        );
        let transport = Transport::new(config);
        transport.get_emulator().set_conditions(&conditions);
        let recorder = LatencyRecorder { origin, latencies_us: Arc::default() };
        runtimes[index.as_usize()].spawn(transport.clone().run(listener, recorder.clone()));
        transports.push(transport);
        recorders.push(recorder);
    }
    std::thread::sleep(Duration::from_secs(1));

    let (start_time, start_cpu_s) = (Instant::now(), read_cpu_seconds()?);
    std::thread::scope(|scope| {
        for (index, transport) in transports.iter().enumerate() {
            scope.spawn(move || {
                let phase = index as f64 / validator_count as f64;
                for write_index in 0..writes_per_s * DURATION_S {
                    let offset_s = (write_index as f64 + phase) / writes_per_s as f64;
                    let send_time = start_time + Duration::from_secs_f64(offset_s);
                    std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
                    let mut frame = (origin.elapsed().as_micros() as u64).to_le_bytes().to_vec();
                    frame.resize(frame_bytes.max(frame.len()), 0);
                    let mut outbox = transport.create_outbox();
                    for frame in std::iter::repeat_n(Bytes::from(frame), frames_per_write) {
                        outbox.broadcast(Channel::Control, frame);
                    }
                }
            });
        }
        std::thread::sleep(Duration::from_millis((DURATION_S * 1000 + delay_ms + 50) as u64));
    });
    let cpu_s = read_cpu_seconds()? - start_cpu_s;

    let mut latencies_us: Vec<_> =
        recorders.iter().flat_map(|recorder| recorder.latencies_us.lock().clone()).collect();
    latencies_us.sort_unstable();
    let frame_count = latencies_us.len();
    let [p1, p50, p99] =
        [1, 50, 99].map(|percent| *latencies_us.get(frame_count * percent / 100).unwrap_or(&0));
    println!(
        "{frame_count} frames, {:.2} cores, {:.1} us CPU per frame, latency p1 {p1} p50 {p50} p99 {p99} us",
        cpu_s / DURATION_S as f64,
        cpu_s * 1e6 / frame_count as f64,
    );
    Ok(())
}

/// Returns the user and system time of this process.
fn read_cpu_seconds() -> std::io::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = status.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok());
    Ok(ticks.sum::<f64>() / 100.0)
}
