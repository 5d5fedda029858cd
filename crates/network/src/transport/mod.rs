//! Framed, authenticated links between validators.
//!
//! Each pair of validators has one TCP connection per [`Channel`], used in both directions so that
//! acknowledgements travel with data. The validator with the lower index dials. Control and lane
//! frames travel in a [`crate::session`], which uses datagrams while the path allows it.
//!
//! | Event | Reaction |
//! |---|---|
//! | A connection completes its handshake | It replaces any older one; `handle_connected` |
//! | A connection fails, or is silent for 3 to 4 s and for three round trips | Its queue is discarded; `handle_disconnected`; the dialer reconnects |
//! | A frame is sent with no connection | The frame is dropped |
//! | A send queue is full | Frames are dropped until the queue is empty; then `handle_connected` |
//!
//! So the frames of one channel and urgency arrive in order and at most once, and a sender gets a
//! call to [`FrameHandler::handle_connected`] after every gap. The exception is a lost lane chunk:
//! later frames may pass it, because the core can fetch one batch sooner than the link resends it.

mod cipher;
mod connection;
mod endpoint;
mod framing;
mod handshake;
mod io_thread;
mod listener;
mod send_queue;
mod session_link;
mod set_exchange;

use std::num::NonZeroU32;
use std::sync::atomic::AtomicU32;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::{Committee, Digest, PublicKey, SecretKey, ValidatorIndex, ValidatorSet};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

#[cfg(feature = "fault-injection")]
use crate::emulation::NetworkEmulator;
use crate::session::LinkCounters;
use crate::tls::Identity;
use crate::uplink::Uplink;
pub use handshake::PROTOCOL_VERSION;
use io_thread::IoThread;
pub use send_queue::Priority;
use send_queue::SendQueue;
pub use set_exchange::SetExchange;

/// A class of traffic. Each has its own connection, so that none delays another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Channel {
    /// Consensus messages.
    Control,
    /// Batches.
    Lane,
    /// Catch-up requests and responses.
    Bulk,
}

/// The identity of this validator and the addresses of all.
#[derive(Debug, Clone)]
pub struct TransportConfig {
    /// Peers with another ledger id are refused.
    pub ledger_id: Digest,
    /// Peers in a validator set with another number are refused, because its indexes differ.
    pub set_number: u64,
    /// This validator's index in `validators`.
    pub own_index: ValidatorIndex,
    /// This validator's key.
    pub key: SecretKey,
    /// The key and `host:port` of every validator, by index.
    pub validators: Vec<(PublicKey, String)>,
    /// The speed of this validator's link.
    pub uplink_mbit_s: NonZeroU32,
}

/// The receiver of a transport's frames. Its methods run on the task of the connection. All
/// control and lane connections share one thread, so long computations belong elsewhere.
pub trait FrameHandler: Send + Sync + 'static {
    /// Handles the frames of one read, in order. Each frame owns an allocation of about its size.
    ///
    /// This connection, and no other, is not read until the future completes, so waiting applies
    /// backpressure to `peer`. The future is dropped if the connection ends.
    fn handle_frames(
        &self,
        peer: ValidatorIndex,
        channel: Channel,
        frames: Vec<Bytes>,
    ) -> impl Future<Output = ()> + Send;

    /// Reports that earlier frames to `peer` may have been lost and that new ones can be sent.
    /// It must not block.
    fn handle_connected(&self, peer: ValidatorIndex, channel: Channel);

    /// Reports that the connection was closed or has failed. It must not block.
    fn handle_disconnected(&self, _peer: ValidatorIndex, _channel: Channel) {}

    /// Reports that `peer` has just sent frames that have not arrived. It must not block.
    fn handle_delayed_frames(&self, _peer: ValidatorIndex, _channel: Channel) {}

    /// Reports the time from the queueing of a control or lane frame until a chunk of it left.
    fn record_send_delay(&self, _channel: Channel, _delay: Duration) {}
}

/// A handle to the links of one validator. Clones share the links.
#[derive(Clone)]
pub struct Transport(Arc<Shared>);

/// Queues frames and wakes their writers when it is dropped, so that the frames for one connection
/// share a TLS record and a system call.
pub struct Outbox<'a> {
    transport: &'a Transport,
    /// The writers that must be woken, in the order of their first frames, and as a set by channel.
    pending_links: Vec<(ValidatorIndex, Channel)>,
    pending_peers: [ValidatorSet; Channel::ALL.len()],
}

/// Why [`Transport::send_bulk`] did not queue a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SendError {
    #[error("no connection to validator {0}")]
    Disconnected(ValidatorIndex),
    #[error("frame of {frame_bytes} bytes exceeds the limit of {max_bytes}")]
    Oversized { frame_bytes: usize, max_bytes: usize },
}

struct Shared {
    config: TransportConfig,
    /// By validator index, then channel. This validator's own queues are never connected.
    queues: Vec<[SendQueue; Channel::ALL.len()]>,
    endpoint: endpoint::Endpoint,
    counters: [LinkCounters; Channel::ALL.len()],
    uplink: Uplink,
    /// By validator index, the address to dial.
    addresses: Vec<watch::Sender<String>>,
    set_exchange: OnceLock<SetExchange>,
    /// The keepalive intervals that have ended since any bulk connection received part of a download.
    download_idle_count: AtomicU32,
    #[cfg(feature = "fault-injection")]
    emulator: NetworkEmulator,
}

impl Channel {
    /// Every channel, in the order of their wire codes.
    pub const ALL: [Self; 3] = [Self::Control, Self::Lane, Self::Bulk];

    /// Returns the size of the largest frame. A peer that exceeds it is disconnected.
    pub const fn get_max_frame_bytes(self) -> usize {
        match self {
            Self::Control | Self::Lane => 1 << 20,
            Self::Bulk => 16 << 20,
        }
    }

    /// Returns the number of queued bytes at which a peer's send queue is full.
    pub const fn get_queue_limit_bytes(self) -> usize {
        match self {
            Self::Control | Self::Bulk => 4 << 20,
            Self::Lane => 32 << 20,
        }
    }

    /// Returns the number of bytes that a session may send ahead of the peer's handler.
    const fn get_window_bytes(self) -> usize {
        match self {
            Self::Control | Self::Bulk => 1 << 20,
            // A lane of 50 MB/s at a round trip of 300 ms.
            Self::Lane => 16 << 20,
        }
    }
}

impl TransportConfig {
    /// Takes the ledger id, keys and peer addresses from `committee`. The uplink is unlimited.
    pub fn from_committee(
        committee: &Committee,
        own_index: ValidatorIndex,
        key: SecretKey,
    ) -> Self {
        let descriptors = committee.get_validators().iter().map(|member| &member.validator);
        let validators = descriptors
            .map(|descriptor| (descriptor.public_key, descriptor.peer_address.clone()))
            .collect();
        Self {
            ledger_id: *committee.get_ledger_id(),
            set_number: committee.get_number(),
            own_index,
            key,
            validators,
            uplink_mbit_s: NonZeroU32::MAX,
        }
    }
}

impl Transport {
    /// Creates the send queues. Nothing connects before [`Transport::run`].
    pub fn new(config: TransportConfig) -> Self {
        let addresses = config.validators.iter().map(|(_, address)| address.clone());
        Self(Arc::new(Shared {
            addresses: addresses.map(watch::Sender::new).collect(),
            set_exchange: OnceLock::new(),
            download_idle_count: AtomicU32::new(0),
            endpoint: endpoint::Endpoint::default(),
            counters: Default::default(),
            uplink: Uplink::new(config.uplink_mbit_s),
            queues: config.validators.iter().map(|_| Channel::ALL.map(SendQueue::new)).collect(),
            #[cfg(feature = "fault-injection")]
            emulator: NetworkEmulator::new(config.own_index, config.validators.len()),
            config,
        }))
    }

    /// Accepts peers on `listener`, dials the others and keeps every link connected. Call it once.
    /// The future never completes; dropping it closes the listener and the connections.
    ///
    /// Control and lane connections run on a thread that this function starts. Bulk connections
    /// and incoming handshakes run on the caller's runtime, so that they cannot delay the others.
    ///
    /// # Panics
    ///
    /// If `handler` panics, or the operating system refuses the thread.
    pub async fn run<H: FrameHandler>(self, listener: TcpListener, handler: H) {
        let io_thread = IoThread::start().await;
        let (io_runtime, caller_runtime) = (io_thread.get_handle(), &Handle::current());
        let handler = Arc::new(handler);
        let identity = Identity::new(&self.0.config.key);
        let mut tasks = JoinSet::new();
        let mut routes = listener::Routes::new();
        for peer in self.iter_peers() {
            for channel in Channel::ALL {
                let runtime = if channel == Channel::Bulk { caller_runtime } else { io_runtime };
                let (transport, handler) = (self.clone(), handler.clone());
                let link = connection::Link { transport, handler, peer, channel };
                if self.0.config.own_index < peer {
                    tasks.spawn_on(link.run_dialer(identity.clone()), runtime);
                } else {
                    let (sender, receiver) = mpsc::channel(1);
                    routes.insert((peer, channel), sender);
                    tasks.spawn_on(link.run_acceptor(receiver), runtime);
                }
            }
        }
        tasks.spawn_on(connection::run_keepalive_timer(self.clone()), io_runtime);
        tasks.spawn_on(self.clone().run_session_timer(), io_runtime);
        tasks.spawn_on(self.0.uplink.clone().run_scheduler(), io_runtime);
        if let Ok(address) = listener.local_addr() {
            tasks.spawn_on(self.clone().run_endpoint(address), io_runtime);
        }
        // With a budget, due datagrams would queue behind the links, and TCP would overtake them.
        #[cfg(feature = "fault-injection")]
        tasks.spawn_on(tokio::task::unconstrained(self.clone().run_delay_queues()), io_runtime);
        tokio::select! {
            () = listener::accept_peers(self, listener, &identity, Some(routes), io_runtime) => {}
            // A task ends only by a panic, or by cancellation when the runtime shuts down.
            Some(Err(error)) = tasks.join_next() => {
                if let Ok(panic) = error.try_into_panic() {
                    std::panic::resume_unwind(panic);
                }
            }
        }
    }

    /// Lets `exchange` serve the peers that dial for it. Call it once.
    pub fn attach_set_exchange(&self, exchange: SetExchange) {
        let _ = self.0.set_exchange.set(exchange);
    }

    /// Replaces [`Transport::run`] in a validator that does not vote: it serves only the attached
    /// [`SetExchange`].
    pub async fn run_without_links(self, listener: TcpListener) {
        let identity = Identity::new(&self.0.config.key);
        listener::accept_peers(self, listener, &identity, None, &Handle::current()).await;
    }

    /// Queues `frame` for `peer`. It never blocks, and any thread may call it.
    pub fn send(&self, peer: ValidatorIndex, channel: Channel, frame: Bytes) {
        self.create_outbox().send(peer, channel, frame);
    }

    /// Queues `frame` for every peer, without copying it. It never blocks.
    pub fn broadcast(&self, channel: Channel, frame: Bytes) {
        self.create_outbox().broadcast(channel, frame);
    }

    /// Starts a group of frames that are written together.
    pub fn create_outbox(&self) -> Outbox<'_> {
        Outbox { transport: self, pending_links: Vec::new(), pending_peers: Default::default() }
    }

    /// Queues `frame` on [`Channel::Bulk`], and waits while that queue is full.
    pub async fn send_bulk(&self, peer: ValidatorIndex, frame: Bytes) -> Result<(), SendError> {
        check_frame_size(Channel::Bulk, &frame)?;
        match self.find_queue(peer, Channel::Bulk) {
            Some(queue) if queue.push_when_ready(frame).await => Ok(()),
            _ => Err(SendError::Disconnected(peer)),
        }
    }

    /// Returns the peers that have a connection on `channel`.
    pub fn get_connected_peers(&self, channel: Channel) -> ValidatorSet {
        self.iter_peers().filter(|&peer| self.get_queue(peer, channel).is_connected()).collect()
    }

    /// Returns the peers to which `channel` sends datagrams. The other connected ones get TCP, and
    /// so a round trip of delay for each lost packet.
    pub fn get_datagram_peers(&self, channel: Channel) -> ValidatorSet {
        self.0.endpoint.get_datagram_peers(channel)
    }

    /// Returns the totals of the sessions of `channel`.
    pub fn get_counters(&self, channel: Channel) -> &LinkCounters {
        &self.0.counters[channel as usize]
    }

    /// Returns the scheduler of the uplink, which the validator's other connections must share.
    pub fn get_uplink(&self) -> &Uplink {
        &self.0.uplink
    }

    /// Returns how long the uplink takes for the queued lane frames, without those that a peer's
    /// window holds back.
    pub fn get_uplink_backlog(&self) -> Duration {
        let queues = self.iter_peers().map(|peer| self.get_queue(peer, Channel::Lane));
        self.0.uplink.compute_duration(queues.map(SendQueue::get_backlog_bytes).sum())
    }

    /// Returns how late the transport thread ran its last timer, which is about as long as a
    /// received datagram waits for it.
    pub fn get_thread_backlog(&self) -> Duration {
        self.0.endpoint.get_tick_lateness()
    }

    /// Returns the emulator of this validator's network.
    #[cfg(feature = "fault-injection")]
    pub fn get_emulator(&self) -> &NetworkEmulator {
        &self.0.emulator
    }

    /// Dials the peers in `overrides` at those addresses, and the others at their configured ones.
    /// A dialed connection whose address changes is closed.
    #[cfg(feature = "fault-injection")]
    pub fn set_address_overrides(
        &self,
        overrides: &std::collections::BTreeMap<ValidatorIndex, String>,
    ) {
        for peer in self.iter_peers() {
            let configured_address = &self.0.config.validators[peer.as_usize()].1;
            let address = overrides.get(&peer).unwrap_or(configured_address);
            self.0.addresses[peer.as_usize()].send_if_modified(|current| {
                std::mem::replace(current, address.clone()) != *address
            });
        }
    }

    fn iter_peers(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let own_index = self.0.config.own_index;
        (0..).map(ValidatorIndex).take(self.0.queues.len()).filter(move |&peer| peer != own_index)
    }

    fn find_queue(&self, peer: ValidatorIndex, channel: Channel) -> Option<&SendQueue> {
        self.0.queues.get(peer.as_usize()).map(|queues| &queues[channel as usize])
    }

    fn get_queue(&self, peer: ValidatorIndex, channel: Channel) -> &SendQueue {
        self.find_queue(peer, channel).expect("peer is a validator index")
    }
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Transport(own_index: {})", self.0.config.own_index)
    }
}

impl Outbox<'_> {
    /// Queues `frame` for `peer`.
    pub fn send(&mut self, peer: ValidatorIndex, channel: Channel, frame: Bytes) {
        self.send_with_priority(peer, channel, frame, Priority::NORMAL);
    }

    /// Queues `frame` for `peer`. `priority` ranks it among the frames of `channel` to all peers.
    pub fn send_with_priority(
        &mut self,
        peer: ValidatorIndex,
        channel: Channel,
        frame: Bytes,
        priority: Priority,
    ) {
        if let Err(error) = check_frame_size(channel, &frame) {
            tracing::error!(%peer, ?channel, %error, "dropped an outgoing frame");
        } else if self
            .transport
            .find_queue(peer, channel)
            .is_some_and(|queue| queue.push(frame, priority))
            && self.pending_peers[channel as usize].insert(peer)
        {
            self.pending_links.push((peer, channel));
        }
    }

    /// Like [`Outbox::send_with_priority`], but the link to `peer` holds at most one clone of `frame`.
    pub fn send_deduplicated(
        &mut self,
        peer: ValidatorIndex,
        channel: Channel,
        frame: Bytes,
        priority: Priority,
    ) {
        let queue = self.transport.find_queue(peer, channel);
        if !queue.is_some_and(|queue| queue.deduplicate_frame(&frame, priority)) {
            self.send_with_priority(peer, channel, frame, priority);
        }
    }

    /// Queues `frame` for every peer.
    pub fn broadcast(&mut self, channel: Channel, frame: Bytes) {
        for peer in self.transport.iter_peers() {
            self.send(peer, channel, frame.clone());
        }
    }
}

impl Drop for Outbox<'_> {
    fn drop(&mut self) {
        self.pending_links.sort_by_key(|&(_, channel)| channel as usize);
        for &(peer, channel) in &self.pending_links {
            self.transport.get_queue(peer, channel).wake_writer();
        }
    }
}

fn check_frame_size(channel: Channel, frame: &Bytes) -> Result<(), SendError> {
    let max_bytes = channel.get_max_frame_bytes();
    if frame.len() > max_bytes {
        return Err(SendError::Oversized { frame_bytes: frame.len(), max_bytes });
    }
    Ok(())
}
