//! Framed, authenticated links between validators.
//!
//! A transport belongs to the process, and [`Transport::update_membership`] moves it to another
//! validator set. It does not know the set of a frame: peers in different sets stay connected.
//!
//! A link has one TCP connection per [`Channel`], used in both directions so that acknowledgements
//! travel with data. The member with the lower id dials. Control and lane frames travel in a
//! [`crate::session`], which uses datagrams while the path allows it.
//!
//! | Event | Reaction |
//! |---|---|
//! | A connection completes its handshake | It replaces any older one; `handle_connected` |
//! | A connection fails, or is silent for 3 to 4 s and for three round trips | Its queue is discarded; `handle_disconnected`; the dialer reconnects |
//! | A session is silent for 2 s, and a new connection succeeds meanwhile | The same, and the dialer uses that connection |
//! | A frame is sent with no connection | The frame is dropped |
//! | A send queue is full | Frames are dropped until the queue is empty; then `handle_connected` |
//! | A key becomes pending | Its links connect. Its frames are delivered without a member, and none are sent to it |
//! | A pending key enters the set | Its links carry the frames of its member; `handle_connected` |
//! | A key leaves the set | Its links deliver nothing more, and close |
//! | A peer stops or starts voting | `handle_disconnected` or `handle_connected`, for the control and lane channels |
//!
//! So the frames of one channel and urgency arrive in order and at most once, and a sender gets a
//! call to [`FrameHandler::handle_connected`] after every gap. The exception is a lost lane chunk:
//! later frames may pass it, because the core can fetch one batch sooner than the link resends it.

mod bulk_keepalive;
mod cipher;
mod coalescing;
mod connection;
mod directory;
mod endpoint;
mod framing;
mod handshake;
mod io_thread;
mod listener;
mod mailbox;
mod outbox;
mod send_queue;
mod session_link;
mod set_exchange;
mod tasks;

use std::num::NonZeroU32;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::{Committee, MemberId, PublicKey, SecretKey, ValidatorSet};
use parking_lot::Mutex;
use tokio::net::TcpListener;
use tokio::sync::watch;

#[cfg(feature = "fault-injection")]
use crate::emulation::NetworkEmulator;
use crate::session::LinkCounters;
use crate::uplink::{TrafficClass, Uplink};
use directory::{Directory, LinkTable, PeerLink};
pub use directory::{Membership, PendingValidator};
pub use handshake::{PROTOCOL_VERSION, SYNC_PROTOCOL_VERSION};
use mailbox::Mailbox;
pub use outbox::Outbox;
pub use send_queue::Priority;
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

/// The authenticated other end of a link.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Peer {
    /// The key that it has proven.
    pub key: PublicKey,
    /// `None` while `key` is pending, so that it cannot speak for a member.
    pub member: Option<MemberId>,
}

/// The receiver of a transport's frames. All control and lane connections call it on one
/// thread, so long computations belong elsewhere.
pub trait FrameHandler: Send + Sync + 'static {
    /// Handles the frames of one read, in order. A frame keeps at most four times its size allocated.
    ///
    /// This connection, and no other, is not read until the future completes, so waiting applies
    /// backpressure to `peer`. The future is dropped if the connection ends.
    fn handle_frames(
        &self,
        peer: Peer,
        channel: Channel,
        frames: Vec<Bytes>,
    ) -> impl Future<Output = ()> + Send;

    /// Reports that earlier frames to `peer` may have been lost and that new ones can be sent.
    /// It must not block.
    fn handle_connected(&self, peer: Peer, channel: Channel);

    /// Reports that the connection was closed or has failed. It must not block.
    fn handle_disconnected(&self, _peer: Peer, _channel: Channel) {}

    /// Reports that `peer` has just sent frames that have not arrived. It must not block.
    fn handle_delayed_frames(&self, _peer: Peer, _channel: Channel) {}

    /// Reports the time from the queueing of a control or lane frame until a chunk of it left.
    fn record_send_delay(&self, _channel: Channel, _delay: Duration) {}
}

/// A handle to the links of one validator. Clones share the links.
#[derive(Clone)]
pub struct Transport(Arc<Shared>);

/// Why [`Transport::send_bulk`] did not queue a frame.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SendError {
    #[error("no connection to member {0}")]
    Disconnected(MemberId),
    #[error("frame of {frame_bytes} bytes exceeds the limit of {max_bytes}")]
    Oversized { frame_bytes: usize, max_bytes: usize },
}

struct Shared {
    directory: Mutex<Directory>,
    /// It is replaced only under the lock of `directory`.
    table: watch::Sender<Arc<LinkTable>>,
    listeners: Mailbox<Option<TcpListener>>,
    /// See [`Transport::get_thread_backlog`].
    tick_lateness: Mutex<Duration>,
    is_leading: AtomicBool,
    counters: [LinkCounters; Channel::ALL.len()],
    uplink: Uplink,
    set_exchange: SetExchange,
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

    /// Returns the class of a control or lane chunk.
    const fn get_traffic_class(self, is_urgent: bool) -> TrafficClass {
        match self {
            Self::Control => TrafficClass::Control,
            _ if is_urgent => TrafficClass::UrgentBatch,
            _ => TrafficClass::Batch,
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

impl Transport {
    /// Creates the send queues. Nothing connects before [`Transport::run`] and
    /// [`Transport::set_listener`]. `uplink_mbit_s` is the speed of this validator's link.
    pub fn new(membership: Membership, uplink_mbit_s: NonZeroU32) -> Self {
        let Membership { committee, key, .. } = membership.clone();
        let (pending_validators, next_key, address_overrides) = Default::default();
        let directory = Directory {
            membership,
            vote_change_count: 0,
            pending_validators,
            next_key,
            address_overrides,
        };
        Self(Arc::new(Shared {
            table: watch::Sender::new(Arc::new(directory.build_table(None))),
            directory: Mutex::new(directory),
            listeners: Mailbox::default(),
            download_idle_count: AtomicU32::new(0),
            tick_lateness: Mutex::default(),
            is_leading: AtomicBool::new(false),
            counters: Default::default(),
            uplink: Uplink::new(uplink_mbit_s),
            #[cfg(feature = "fault-injection")]
            emulator: NetworkEmulator::new(&committee, &key.get_public_key()),
            set_exchange: SetExchange::new(committee, key),
        }))
    }

    /// Replaces the peer port, which reconnects every link. With `None` there are no connections.
    pub fn set_listener(&self, listener: Option<TcpListener>) {
        self.0.listeners.replace_value(listener);
    }

    /// Moves to another validator set, own key or role. Any thread may call it.
    ///
    /// The links between keys that remain keep their connections and queued frames. Once it has
    /// returned, no read of a retired key's link reaches the handler.
    pub fn update_membership(&self, membership: Membership) {
        self.update_directory(|directory| {
            directory.vote_change_count +=
                u64::from(directory.membership.is_voter != membership.is_voter);
            directory.membership = membership;
        });
    }

    /// Replaces the keys to which links are opened before their seal. `next_key` is this validator's
    /// own next key, which gets links while it is among `validators`.
    pub fn update_pending_validators(
        &self,
        validators: Vec<PendingValidator>,
        next_key: Option<SecretKey>,
    ) {
        self.update_directory(|it| (it.pending_validators, it.next_key) = (validators, next_key));
    }

    /// Sets whether this validator is the sequencer or the leader. Its silence would end an epoch or a
    /// view, so it announces all control chunks over TCP, and not only the overdue ones.
    pub fn set_leading(&self, is_leading: bool) {
        self.0.is_leading.store(is_leading, Ordering::Relaxed);
    }

    /// Returns the exchange that the peer port serves, and that the handshakes of links feed.
    pub fn get_set_exchange(&self) -> &SetExchange {
        &self.0.set_exchange
    }

    /// Queues `frame` for `peer`. It never blocks, and any thread may call it.
    pub fn send(&self, peer: MemberId, channel: Channel, frame: Bytes) {
        self.create_outbox().send(peer, channel, frame);
    }

    /// Queues `frame` for every other validator of the set, without copying it. It never blocks.
    pub fn broadcast(&self, channel: Channel, frame: Bytes) {
        self.create_outbox().broadcast(channel, frame);
    }

    /// Starts a group of frames that are written together.
    pub fn create_outbox(&self) -> Outbox {
        Outbox::new(self.get_table())
    }

    /// Queues `frame` on [`Channel::Bulk`], and waits while that queue is full.
    pub async fn send_bulk(&self, peer: MemberId, frame: Bytes) -> Result<(), SendError> {
        check_frame_size(Channel::Bulk, &frame)?;
        match self.get_table().find_member_link(peer) {
            Some(link) if link.get_queue(Channel::Bulk).push_when_ready(frame).await => Ok(()),
            _ => Err(SendError::Disconnected(peer)),
        }
    }

    /// Returns whether `peer` has a connection on `channel`, which may be in standby.
    pub fn is_connected(&self, peer: MemberId, channel: Channel) -> bool {
        self.get_table()
            .find_member_link(peer)
            .is_some_and(|it| it.get_queue(channel).is_connected())
    }

    /// Returns the number of channels without a connection, including those of pending keys.
    pub fn count_missing_connections(&self) -> usize {
        let table = self.get_table();
        table.links.values().flat_map(|link| &link.queues).filter(|it| !it.is_connected()).count()
    }

    /// Returns whether `peer` has a control connection on which no frame has arrived for 1 to 2 s.
    pub fn is_control_idle(&self, peer: MemberId) -> bool {
        self.get_table().find_member_link(peer).is_some_and(|link| {
            link.get_queue(Channel::Control).is_connected()
                && link.control_idle_count.load(Ordering::Relaxed) > 1
        })
    }

    /// Returns the indexes in `committee` of the members that have a connection on `channel`.
    pub fn get_connected_peers(&self, channel: Channel, committee: &Committee) -> ValidatorSet {
        self.select_peers(committee, |link| link.get_queue(channel).is_connected())
    }

    /// Returns the indexes in `committee` of the members to which `channel` sends datagrams. The
    /// other connected ones get TCP, and so a round trip of delay for each lost packet.
    pub fn get_datagram_peers(&self, channel: Channel, committee: &Committee) -> ValidatorSet {
        self.select_peers(committee, |link| {
            link.uses_datagrams[channel as usize].load(Ordering::Relaxed)
        })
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
        let table = self.get_table();
        let backlogs =
            table.links.values().map(|it| it.get_queue(Channel::Lane).get_backlog_bytes());
        self.0.uplink.compute_duration(backlogs.sum())
    }

    /// Returns how late the transport thread ran its last timer, which is about as long as a
    /// received datagram waits for it.
    pub fn get_thread_backlog(&self) -> Duration {
        *self.0.tick_lateness.lock()
    }

    /// Returns the emulator of this validator's network.
    #[cfg(feature = "fault-injection")]
    pub fn get_emulator(&self) -> &NetworkEmulator {
        &self.0.emulator
    }

    /// Dials the peers in `overrides` at those addresses, and the others at their configured ones.
    /// A dialed connection whose address changes is closed.
    #[cfg(feature = "fault-injection")]
    pub fn set_address_overrides(&self, overrides: std::collections::BTreeMap<MemberId, String>) {
        self.update_directory(|directory| directory.address_overrides = overrides);
    }

    fn update_directory(&self, update: impl FnOnce(&mut Directory)) {
        let mut directory = self.0.directory.lock();
        update(&mut directory);
        let Membership { committee, key, .. } = &directory.membership;
        self.0.set_exchange.set_key(key.clone());
        self.0.set_exchange.record_set(committee.clone());
        // A handler that learns of a link's new role must find that link in the table, so the roles
        // change under the table's lock.
        self.0.table.send_modify(|table| *table = Arc::new(directory.build_table(Some(table))));
    }

    fn get_table(&self) -> Arc<LinkTable> {
        self.0.table.borrow().clone()
    }

    fn select_peers(
        &self,
        committee: &Committee,
        predicate: impl Fn(&Arc<PeerLink>) -> bool,
    ) -> ValidatorSet {
        let table = self.get_table();
        let members = committee.iter_validators().zip(committee.get_validators());
        let selected =
            members.filter(|(_, it)| table.find_member_link(it.id).is_some_and(&predicate));
        selected.map(|(index, _)| index).collect()
    }
}

impl std::fmt::Debug for Transport {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "Transport(set_number: {})", self.get_table().committee.get_number())
    }
}

fn check_frame_size(channel: Channel, frame: &Bytes) -> Result<(), SendError> {
    let max_bytes = channel.get_max_frame_bytes();
    if frame.len() > max_bytes {
        return Err(SendError::Oversized { frame_bytes: frame.len(), max_bytes });
    }
    Ok(())
}
