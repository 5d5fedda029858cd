//! In-process emulation of wide-area links, below TLS.
//!
//! A validator applies delay, jitter, loss and partitions to what it *sends*, so a directed link
//! belongs to its sender; its bandwidth limit applies to both directions. A client wraps its socket
//! in an [`EmulatedStream`], which applies conditions to both directions.

mod datagram_queue;
mod delay_line;
mod stream;
mod tcp_model;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use kiravale_types::{Committee, MemberId, PublicKey};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

pub(crate) use datagram_queue::{DatagramArena, DatagramPath, DelayQueue, DelayedDatagrams};
pub use stream::EmulatedStream;
pub use tcp_model::TcpModel;

/// Smaller limits are raised to this one, which keeps transmission times finite.
const MIN_BANDWIDTH_MBIT_S: f64 = 0.001;
/// A bandwidth limit is one drop-tail queue of this length, with no priorities.
const MAX_QUEUEING_DELAY: Duration = Duration::from_millis(100);

/// The conditions of one direction of a link. The default is a perfect link.
#[derive(Debug, Default, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct LinkConditions {
    /// One-way delay. Loss recovery assumes a round trip of twice this.
    pub delay_ms: f64,
    /// Upper bound of a uniform addition to the one-way delay.
    pub jitter_ms: f64,
    /// Probability that a datagram, or a TCP packet of up to 1,448 bytes, is lost.
    pub loss_percent: f64,
    /// The mean number of consecutive datagrams that one loss takes. Up to 1, losses are independent.
    pub loss_burst_length: f64,
    /// Nothing arrives. Data is retransmitted after the partition, if the connection survives.
    pub is_blocked: bool,
    /// No datagram arrives, as behind a firewall that admits only TCP.
    pub is_udp_blocked: bool,
}

/// The conditions of one validator's network.
#[derive(Debug, Default, Clone, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct NetworkConditions {
    /// The link from this validator to each peer. A link that is absent is perfect.
    pub links: BTreeMap<MemberId, LinkConditions>,
    /// The limit of all of this validator's traffic, in each direction.
    pub bandwidth_mbit_s: Option<f64>,
}

/// A handle to conditions that can change while streams use them. Clones share the conditions, and
/// each direction of each stream draws its own losses.
#[derive(Debug, Default, Clone)]
pub struct EmulatedLink {
    conditions: Arc<Mutex<LinkConditions>>,
    next_seed: Arc<AtomicU64>,
    bandwidth: BandwidthLimit,
}

/// A transmission rate that streams share. Clones share the rate. The default is unlimited.
#[derive(Debug, Default, Clone)]
pub struct BandwidthLimit(Arc<Mutex<Option<Bottleneck>>>);

/// The emulated network of one validator. Clones share the conditions.
#[derive(Debug, Clone)]
pub struct NetworkEmulator {
    /// They share the bandwidth limit of `uplink`.
    peer_links: Arc<Mutex<BTreeMap<MemberId, EmulatedLink>>>,
    /// The seed of the link to member 0.
    first_seed: u64,
    uplink: EmulatedLink,
    downlink: EmulatedLink,
}

#[derive(Debug)]
struct Bottleneck {
    mbit_s: f64,
    busy_until: Instant,
}

impl EmulatedLink {
    /// Creates a link with no bandwidth limit. `seed` determines its losses and jitter.
    pub fn new(conditions: LinkConditions, seed: u64) -> Self {
        Self {
            conditions: Arc::new(Mutex::new(conditions)),
            // The rotation separates the sequences of links with consecutive seeds.
            next_seed: Arc::new(AtomicU64::new(seed.rotate_left(32))),
            bandwidth: BandwidthLimit::default(),
        }
    }

    /// Returns this link behind `bandwidth`.
    pub fn with_bandwidth(self, bandwidth: BandwidthLimit) -> Self {
        Self { bandwidth, ..self }
    }

    /// Replaces the conditions. Data that is already in flight keeps its arrival time.
    pub fn set_conditions(&self, conditions: LinkConditions) {
        *self.conditions.lock() = conditions;
    }

    /// Returns the current conditions.
    pub fn get_conditions(&self) -> LinkConditions {
        *self.conditions.lock()
    }

    fn draw_seed(&self) -> u64 {
        self.next_seed.fetch_add(1, Ordering::Relaxed)
    }

    pub(crate) fn is_perfect(&self) -> bool {
        self.get_conditions() == LinkConditions::default() && !self.bandwidth.is_limited()
    }
}

impl BandwidthLimit {
    /// Creates a limit of `mbit_s`, or none.
    pub fn new(mbit_s: Option<f64>) -> Self {
        let limit = Self::default();
        limit.set_rate(mbit_s);
        limit
    }

    /// Replaces the limit.
    pub fn set_rate(&self, mbit_s: Option<f64>) {
        *self.0.lock() = mbit_s.map(|mbit_s| Bottleneck {
            mbit_s: mbit_s.max(MIN_BANDWIDTH_MBIT_S),
            busy_until: Instant::now(),
        });
    }

    fn is_limited(&self) -> bool {
        self.0.lock().is_some()
    }

    /// Queues `byte_count` bytes behind earlier ones, and returns when their transmission ends.
    fn reserve_transmission(&self, now: Instant, byte_count: usize) -> Instant {
        let mut bottleneck = self.0.lock();
        let Some(Bottleneck { mbit_s, busy_until }) = &mut *bottleneck else { return now };
        let duration = Duration::from_secs_f64(byte_count as f64 * 8e-6 / *mbit_s);
        *busy_until = now.max(*busy_until) + duration;
        *busy_until
    }

    /// Like [`BandwidthLimit::reserve_transmission`], but returns `None` if the queue is full.
    fn queue_datagrams(&self, now: Instant, wire_bytes: usize) -> Option<Instant> {
        let has_room = self.reserve_transmission(now, 0) <= now + MAX_QUEUEING_DELAY;
        has_room.then(|| self.reserve_transmission(now, wire_bytes))
    }
}

impl NetworkEmulator {
    pub(crate) fn new(committee: &Committee, own_key: &PublicKey) -> Self {
        let id_count = committee.get_member_id_count();
        let own_id = committee.find_member(own_key).map_or(id_count, |member| member.id.as_usize());
        let (peer_links, uplink, downlink) = Default::default();
        Self { peer_links, first_seed: (own_id * id_count) as u64, uplink, downlink }
    }

    /// Replaces all conditions, on open connections too.
    pub fn set_conditions(&self, conditions: &NetworkConditions) {
        for &peer in conditions.links.keys() {
            self.get_peer_link(peer);
        }
        for (peer, link) in self.peer_links.lock().iter() {
            link.set_conditions(conditions.links.get(peer).copied().unwrap_or_default());
        }
        self.uplink.bandwidth.set_rate(conditions.bandwidth_mbit_s);
        self.downlink.bandwidth.set_rate(conditions.bandwidth_mbit_s);
    }

    /// Puts `stream`, such as an API connection, under this validator's bandwidth limit.
    pub fn wrap_stream<S>(&self, stream: S) -> EmulatedStream<S> {
        EmulatedStream::new(stream, self.uplink.clone(), self.downlink.clone())
    }

    /// Applies the link to `peer` to what `stream` sends from now on.
    pub(crate) fn assign_peer<S>(&self, stream: &EmulatedStream<S>, peer: MemberId) {
        stream.set_outbound_link(self.get_peer_link(peer));
    }

    pub(crate) fn get_peer_link(&self, peer: MemberId) -> EmulatedLink {
        let create_link = || {
            EmulatedLink::new(LinkConditions::default(), self.first_seed + u64::from(peer.0))
                .with_bandwidth(self.uplink.bandwidth.clone())
        };
        self.peer_links.lock().entry(peer).or_insert_with(create_link).clone()
    }

    /// Returns when received datagrams have passed the bandwidth limit, or `None` if it drops them.
    pub(crate) fn queue_on_downlink(&self, now: Instant, wire_bytes: usize) -> Option<Instant> {
        self.downlink.bandwidth.queue_datagrams(now, wire_bytes)
    }
}
