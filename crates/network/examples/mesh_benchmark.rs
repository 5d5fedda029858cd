//! Measures the CPU cost and latency of broadcasts in a full mesh on loopback. Each validator has
//! its own Tokio runtime and a sending thread, as in a node.
//!
//! `cargo run --release -p kiravale-network --features fault-injection --example mesh_benchmark --
//! --help`

use std::num::NonZeroU32;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use clap::Parser;
use kiravale_network::emulation::{LinkConditions, NetworkConditions};
use kiravale_network::session::LinkEvent;
use kiravale_network::uplink::TrafficClass;
use kiravale_network::{Channel, FrameHandler, Membership, Peer, Priority, Transport, socket};
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::{Committee, MemberId};
use parking_lot::Mutex;

/// The time for every link to connect and to change to datagrams.
const START_DELAY: Duration = Duration::from_millis(2500);

// The allocator of a validator.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 31)]
    validator_count: usize,
    #[arg(long, default_value_t = 4)]
    duration_s: usize,
    /// The control frames that each validator broadcasts
    #[arg(long, default_value_t = 130)]
    messages_per_s: usize,
    #[arg(long, default_value_t = 200)]
    message_bytes: usize,
    /// The validators that broadcast batches [default: all]
    #[arg(long)]
    lane_count: Option<usize>,
    #[arg(long, default_value_t = 100)]
    batches_per_s: usize,
    /// The mean; sizes are uniform from a quarter of it to seven quarters
    #[arg(long, default_value_t = 8700)]
    batch_bytes: usize,
    /// The copies of a batch get slacks that are evenly spaced up to this
    #[arg(long, default_value_t = 0)]
    max_slack_ms: u64,
    /// The pace of each validator
    #[arg(long, default_value_t = NonZeroU32::MAX)]
    uplink_mbit_s: NonZeroU32,
    /// The emulated one-way delay
    #[arg(long, default_value_t = 0.0)]
    delay_ms: f64,
    /// The links get this many delays, evenly spaced up to `delay_ms`
    #[arg(long, default_value_t = 1)]
    site_count: usize,
    #[arg(long, default_value_t = 0.0)]
    jitter_ms: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_percent: f64,
    #[arg(long, default_value_t = 0.0)]
    loss_burst_length: f64,
    /// Drop all datagrams, so that the links use TCP
    #[arg(long)]
    block_udp: bool,
}

#[derive(Clone)]
struct LatencyRecorder {
    origin: Instant,
    /// By peer.
    delays_ms: Vec<f64>,
    /// Of the control and of the lane channel.
    latencies_us: Arc<Mutex<[Vec<u64>; 2]>>,
}

impl FrameHandler for LatencyRecorder {
    async fn handle_frames(&self, peer: Peer, channel: Channel, frames: Vec<Bytes>) {
        let now_us = self.origin.elapsed().as_micros() as u64;
        let delay_us = peer.member.map_or(0.0, |it| self.delays_ms[it.as_usize()] * 1e3) as u64;
        let send_times_us = frames.iter().filter_map(|frame| frame.first_chunk().copied());
        let latencies_us =
            send_times_us.map(|us| now_us.saturating_sub(u64::from_le_bytes(us) + delay_us));
        self.latencies_us.lock()[channel as usize].extend(latencies_us);
    }

    fn handle_connected(&self, _: Peer, _: Channel) {}
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let arguments = &Arguments::parse();
    let Arguments {
        validator_count,
        uplink_mbit_s,
        delay_ms,
        site_count,
        jitter_ms,
        loss_percent,
        loss_burst_length,
        ..
    } = *arguments;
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
    let link = LinkConditions {
        jitter_ms,
        loss_percent,
        loss_burst_length,
        is_udp_blocked: arguments.block_udp,
        ..Default::default()
    };
    let committee = Arc::new(Committee::new(&consortium.genesis));
    let (mut transports, mut recorders) = (Vec::new(), Vec::new());
    for (index, listener) in consortium.committee.iter_validators().zip(listeners) {
        let key = consortium.validator_keys[index.as_usize()].clone();
        let membership = Membership { committee: committee.clone(), key, is_voter: true };
        let transport = Transport::new(membership, uplink_mbit_s);
        transport.set_listener(Some(listener));
        let delays_ms: Vec<_> = (index.as_usize()..)
            .take(validator_count)
            .map(|sum| delay_ms * (1 + sum % site_count) as f64 / site_count as f64)
            .collect();
        let links = committee.get_validators().iter().zip(&delays_ms);
        let links = links.map(|(peer, &delay_ms)| (peer.id, LinkConditions { delay_ms, ..link }));
        let conditions = NetworkConditions { links: links.collect(), bandwidth_mbit_s: None };
        transport.get_emulator().set_conditions(&conditions);
        let recorder = LatencyRecorder { origin, delays_ms, latencies_us: Arc::default() };
        runtimes[index.as_usize()].spawn(transport.clone().run(recorder.clone()));
        transports.push(transport);
        recorders.push(recorder);
    }
    std::thread::sleep(START_DELAY);

    let start_cpu_s = read_cpu_seconds()?;
    std::thread::scope(|scope| {
        for (index, transport) in transports.iter().enumerate() {
            scope.spawn(move || broadcast_frames(arguments, index, transport, origin));
        }
    });
    std::thread::sleep(Duration::from_secs(1));
    let cpu_s = read_cpu_seconds()? - start_cpu_s;

    let compute_rate = |count: &dyn Fn(&Transport) -> u64| {
        transports.iter().map(count).sum::<u64>() as f64
            / (validator_count * arguments.duration_s) as f64
    };
    print!(
        "{:.2} cores; per validator {:.1} Mbit/s",
        cpu_s / arguments.duration_s as f64,
        compute_rate(&|it| TrafficClass::ALL
            .map(|class| it.get_uplink().get_sent_bytes(class))
            .iter()
            .sum())
            * 8e-6,
    );
    for channel in [Channel::Control, Channel::Lane] {
        let samples = recorders.iter().map(|it| it.latencies_us.lock()[channel as usize].clone());
        let mut latencies_ms: Vec<_> = samples.flatten().map(|us| us as f64 / 1e3).collect();
        latencies_ms.sort_by(f64::total_cmp);
        let count = latencies_ms.len();
        let [p50, p99, p999] =
            [500, 990, 999].map(|rank| latencies_ms.get(count * rank / 1000).unwrap_or(&f64::NAN));
        let [data, parity, requested] =
            [LinkEvent::DataDatagram, LinkEvent::ParityDatagram, LinkEvent::RequestedChunk]
                .map(|event| compute_rate(&|it| it.get_counters(channel).get_count(event)));
        print!("; {channel:?}: {data:.0} + {parity:.0} datagrams/s, {requested:.2} requests/s, ");
        print!("{count} frames, {p50:.1} / {p99:.1} / {p999:.1} ms");
    }
    println!(" (p50 / p99 / p99.9 above the delay)");
    Ok(())
}

fn broadcast_frames(arguments: &Arguments, index: usize, transport: &Transport, origin: Instant) {
    let has_lane = arguments.lane_count.is_none_or(|lane_count| index < lane_count);
    let batches_per_s = if has_lane { arguments.batches_per_s } else { 0 };
    let (start_time, mut schedule) = (Instant::now(), Vec::new());
    for (channel, rate) in
        [(Channel::Control, arguments.messages_per_s), (Channel::Lane, batches_per_s)]
    {
        let phase: f64 = rand::random();
        let offsets = (0..rate * arguments.duration_s).map(|it| (it as f64 + phase) / rate as f64);
        schedule.extend(offsets.map(|offset_s| (Duration::from_secs_f64(offset_s), channel)));
    }
    schedule.sort_by_key(|&(offset, _)| offset);
    for (offset, channel) in schedule {
        std::thread::sleep(offset.saturating_sub(start_time.elapsed()));
        let frame_bytes = match channel {
            Channel::Control => arguments.message_bytes,
            _ => rand::random_range(arguments.batch_bytes / 4..=arguments.batch_bytes * 7 / 4),
        };
        let mut frame = (origin.elapsed().as_micros() as u64).to_le_bytes().to_vec();
        frame.resize(frame_bytes.max(frame.len()), 0);
        let (frame, mut outbox) = (Bytes::from(frame), transport.create_outbox());
        for peer in 0..arguments.validator_count as u16 {
            let max_slack_ms = if channel == Channel::Lane { arguments.max_slack_ms } else { 0 };
            let slack = Duration::from_millis(max_slack_ms) * u32::from(peer)
                / arguments.validator_count as u32;
            outbox.send_with_priority(
                MemberId(peer),
                channel,
                frame.clone(),
                Priority::Slack(slack),
            );
        }
    }
}

/// Returns the user and system time of this process.
fn read_cpu_seconds() -> std::io::Result<f64> {
    let status = std::fs::read_to_string("/proc/self/stat")?;
    let ticks = status.split(' ').skip(13).take(2).filter_map(|field| field.parse::<f64>().ok());
    Ok(ticks.sum::<f64>() / 100.0)
}
