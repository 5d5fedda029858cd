//! Passes the endpoint's datagrams through the emulated network.

use std::net::SocketAddr;
use std::time::Duration;

use quinn_udp::RecvMeta;
use tokio::time::Instant;

use super::Transmission;
use crate::Transport;
use crate::emulation::{DatagramPaths, DelayQueue, EmulatedLink, Passage};
use crate::session::{Datagrams, UDP_HEADER_BYTES};

/// A timer would exceed a shorter wait for the downlink by more than that wait.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct DelayQueues {
    paths: DatagramPaths,
    outbound: DelayQueue<(Passage, Transmission)>,
    /// What waits for the downlink, with its source.
    inbound: DelayQueue<(SocketAddr, Datagrams)>,
}

impl DelayQueues {
    pub fn delay_transmission(&self, link: &EmulatedLink, transmission: Transmission) {
        let Transmission { destination, sealer, packets } = &transmission;
        match self.paths.draw_passage(link, *destination, packets) {
            Some(passage) => self.outbound.push_item(passage.arrival_time, (passage, transmission)),
            None => sealer.lock().skip_packets(packets.get_count()),
        }
    }
}

impl Transport {
    /// Returns whether the downlink has queued or dropped the datagrams in `bytes`.
    pub(super) fn delay_reception(&self, read: &RecvMeta, bytes: &[u8]) -> bool {
        let (inbound, now) = (&self.0.endpoint.delay_queues.inbound, Instant::now());
        let wire_bytes = bytes.len() + bytes.len().div_ceil(read.stride.max(1)) * UDP_HEADER_BYTES;
        let Some(arrival_time) = self.get_emulator().queue_on_downlink(now, wire_bytes) else {
            return true;
        };
        let is_delayed = arrival_time >= now + TIMER_RESOLUTION || !inbound.is_empty();
        if is_delayed {
            let datagrams = Datagrams { bytes: bytes.to_vec(), datagram_bytes: read.stride };
            inbound.push_item(arrival_time, (read.addr, datagrams));
        }
        is_delayed
    }

    /// Sends and receives the datagrams that the emulator has delayed.
    pub(in crate::transport) async fn run_delay_queues(self) {
        let endpoint = &self.0.endpoint;
        let DelayQueues { outbound, inbound, .. } = &endpoint.delay_queues;
        loop {
            tokio::select! {
                biased;
                (source, mut datagrams) = inbound.wait_for_arrival() => {
                    endpoint.route_datagrams(source, &mut datagrams.bytes, datagrams.datagram_bytes);
                }
                (passage, transmission) = outbound.wait_for_arrival() => {
                    let mut datagrams = endpoint.seal_packets(&transmission);
                    passage.remove_lost_datagrams(&mut datagrams);
                    endpoint.transmit_datagrams(transmission.destination, datagrams).await;
                }
            }
        }
    }
}
