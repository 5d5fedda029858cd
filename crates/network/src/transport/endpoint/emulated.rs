//! Passes the endpoint's datagrams through the emulated network.

use std::net::SocketAddr;
use std::time::Duration;

use quinn_udp::RecvMeta;
use tokio::time::Instant;

use crate::Transport;
use crate::emulation::{DatagramPaths, DelayQueue, EmulatedLink};
use crate::session::{Datagrams, UDP_HEADER_BYTES};

/// A timer would exceed a shorter wait for the downlink by more than that wait.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct DelayQueues {
    paths: DatagramPaths,
    /// What is in flight, with its destination.
    outbound: DelayQueue<(SocketAddr, Datagrams)>,
    /// The reads that wait for the downlink.
    inbound: DelayQueue<(RecvMeta, Vec<u8>)>,
}

impl DelayQueues {
    pub fn delay_transmission(
        &self,
        link: &EmulatedLink,
        destination: SocketAddr,
        datagrams: &Datagrams,
    ) {
        if let Some((arrival_time, delivered)) =
            self.paths.draw_passage(link, destination, datagrams)
        {
            self.outbound.push_item(arrival_time, (destination, delivered));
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
            inbound.push_item(arrival_time, (*read, bytes.to_vec()));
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
                (read, mut bytes) = inbound.wait_for_arrival() => {
                    endpoint.route_datagrams(read.addr, &mut bytes, read.stride);
                }
                (destination, datagrams) = outbound.wait_for_arrival() => {
                    endpoint.transmit_datagrams(destination, &datagrams).await;
                }
            }
        }
    }
}
