//! Passes the endpoint's datagrams through the emulated network.

use std::net::SocketAddr;
use std::time::Duration;

use ahash::AHashMap;
use kiravale_types::MemberId;
use quinn_udp::RecvMeta;
use tokio::time::Instant;

use crate::emulation::{
    DatagramArena, DatagramPath, DelayQueue, DelayedDatagrams, NetworkEmulator,
};
use crate::session::{Datagrams, UDP_HEADER_BYTES};

/// A timer would exceed a shorter wait for the downlink by more than that wait.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);

pub(super) struct DelayQueues {
    emulator: NetworkEmulator,
    paths: AHashMap<(MemberId, SocketAddr), DatagramPath>,
    arena: DatagramArena,
    /// What is in flight, with its destination.
    pub outbound: DelayQueue<(SocketAddr, DelayedDatagrams)>,
    /// The reads that wait for the downlink.
    pub inbound: DelayQueue<(RecvMeta, Vec<u8>)>,
}

impl DelayQueues {
    pub fn new(emulator: NetworkEmulator) -> Self {
        let (paths, arena, outbound, inbound) = Default::default();
        Self { emulator, paths, arena, outbound, inbound }
    }

    /// Returns whether the link to `peer` has queued or dropped `datagrams`.
    pub fn delay_transmission(
        &mut self,
        peer: MemberId,
        destination: SocketAddr,
        datagrams: &Datagrams,
        now: Instant,
    ) -> bool {
        let create_path = || DatagramPath::new(self.emulator.get_peer_link(peer), now);
        let path = self.paths.entry((peer, destination)).or_insert_with(create_path);
        if path.is_perfect() {
            return false;
        }
        if let Some((arrival_time, delivered)) = path.draw_passage(datagrams, now, &mut self.arena)
        {
            self.outbound.push_item(arrival_time, (destination, delivered));
        }
        true
    }

    /// Returns whether the downlink has queued or dropped the datagrams in `bytes`.
    pub fn delay_reception(&mut self, read: &RecvMeta, bytes: &[u8], now: Instant) -> bool {
        let wire_bytes = bytes.len() + bytes.len().div_ceil(read.stride.max(1)) * UDP_HEADER_BYTES;
        let Some(arrival_time) = self.emulator.queue_on_downlink(now, wire_bytes) else {
            return true;
        };
        let is_delayed = arrival_time >= now + TIMER_RESOLUTION || !self.inbound.is_empty();
        if is_delayed {
            self.inbound.push_item(arrival_time, (*read, bytes.to_vec()));
        }
        is_delayed
    }
}
