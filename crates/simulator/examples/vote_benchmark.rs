//! Measures commit latency and control traffic on the sites of `world.toml`, with unlimited
//! processors and bandwidth. The arguments are the validator counts of the eight sites.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use kiravale_consensus::Message;
use kiravale_simulator::{Cluster, LinkFaults, Settings, Verdict, Violation};
use kiravale_types::encoding::encode;

const ROUND_TRIP_MS: [[u64; 8]; 8] = [
    [2, 16, 72, 120, 165, 215, 190, 265],
    [16, 2, 86, 110, 155, 230, 205, 255],
    [72, 86, 2, 185, 225, 155, 115, 205],
    [120, 110, 185, 2, 85, 155, 295, 175],
    [165, 155, 225, 85, 2, 72, 325, 95],
    [215, 230, 155, 155, 72, 2, 260, 110],
    [190, 205, 115, 295, 325, 260, 2, 310],
    [265, 255, 205, 175, 95, 110, 310, 2],
];
const LOAD_DURATION_MS: usize = 2000;
const REQUEST_INTERVAL_MS: usize = 4;

fn main() -> Result<(), Violation> {
    let counts = std::env::args().skip(1).map(|text| text.parse().expect("a validator count"));
    let sites: Vec<_> =
        counts.enumerate().flat_map(|(site, count)| std::iter::repeat_n(site, count)).collect();
    let mut settings = Settings::new(sites.len(), 1);
    (settings.max_link_delay, settings.trace_line_count) = (Duration::ZERO, 0);
    let mut cluster = Cluster::new(settings)?;
    for source in 0..sites.len() {
        for destination in 0..sites.len() {
            let added_delay =
                Duration::from_millis(ROUND_TRIP_MS[sites[source]][sites[destination]]) / 2;
            let faults = LinkFaults { added_delay, ..LinkFaults::default() };
            cluster.set_link_faults(&[source], &[destination], faults);
        }
    }
    let is_optimistic = |it: &Cluster| it.iter_nodes().all(|node| it.get_sequencer(node).is_some());
    cluster.run_until("optimistic mode", Duration::from_secs(30), is_optimistic)?;
    cluster.run_for(Duration::from_secs(2))?;

    // By class, the number of messages and their bytes.
    let traffic = Rc::new(RefCell::new(BTreeMap::<_, (usize, usize)>::new()));
    let recorded_traffic = traffic.clone();
    cluster.set_filter(move |packet| {
        if let Some(message) = packet.get_message() {
            let class = match message {
                Message::Vote(_) | Message::Certificate(_) => "votes and certificates",
                Message::Announcements(_) => "announcements",
                _ => "other control messages",
            };
            let mut traffic = recorded_traffic.borrow_mut();
            let (message_count, byte_count) = traffic.entry(class).or_default();
            *message_count += 1;
            *byte_count += encode(message).len();
        }
        Verdict::Deliver
    });
    let first_height = cluster.get_max_height(&[0]).0;
    let (mut pending, mut latencies_ms) = (Vec::new(), Vec::new());
    for time_ms in 0.. {
        if time_ms < LOAD_DURATION_MS && time_ms % REQUEST_INTERVAL_MS == 0 {
            let node = time_ms / REQUEST_INTERVAL_MS * 37 % sites.len();
            let request = cluster.create_request();
            cluster.submit_request(node, &request);
            pending.push((node, request.get_key(), time_ms));
        } else if pending.is_empty() {
            break;
        }
        cluster.run_for(Duration::from_millis(1))?;
        let committed =
            pending.extract_if(.., |(node, key, _)| cluster.find_position(*node, key).is_some());
        latencies_ms.extend(committed.map(|(_, _, start_ms)| time_ms + 1 - start_ms));
    }
    latencies_ms.sort_unstable();
    let get_percentile = |percent| latencies_ms[latencies_ms.len() * percent / 100];
    let block_count = (cluster.get_max_height(&[0]).0 - first_height) as usize;
    let sequencer_site = cluster.get_sequencer(0).map(|node| sites[node]);
    let (p50, p99) = (get_percentile(50), get_percentile(99));
    println!("p50 {p50} ms, p99 {p99} ms, {block_count} blocks, sequencer site {sequencer_site:?}");
    for (class, (message_count, byte_count)) in traffic.borrow().iter() {
        let (message_count, byte_count) = (message_count / block_count, byte_count / block_count);
        println!("{class} per block: {message_count} messages, {byte_count} bytes");
    }
    Ok(())
}
