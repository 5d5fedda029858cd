//! The event loop of all sessions.
//!
//! One task receives, delivers and sends for every control and lane link, under one lock. A packet
//! thus touches only its session's state, and wakes no other task (`journal/event-loop.md`). The tasks
//! of a link serve only its TCP connection, through a [`SessionHandle`].

mod blockage;
mod datagram_io;
#[cfg(feature = "fault-injection")]
mod emulated;
mod handle;
mod ready_queue;
mod session_driver;
mod udp_socket;

use std::future::poll_fn;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll};
use std::time::Duration;

use ahash::{AHashMap, AHashSet};
use parking_lot::Mutex;
use slab::Slab;
use tokio::sync::watch;
use tokio::time::{Instant, sleep};

use super::cipher::SessionId;
use super::directory::{LinkTable, PeerLink};
use super::session_link::SessionSetup;
use super::{Channel, FrameHandler, Transport};
use crate::session::{Session, TICK_INTERVAL};
use crate::timer::Timer;
use crate::uplink::Direction;
use blockage::BlockageDetector;
use datagram_io::DatagramIo;
pub(super) use handle::{SessionHandle, SessionRegistration};
use ready_queue::{ReadyQueue, WakeQueue};
pub(super) use session_driver::SessionDriver;
use session_driver::{Buffers, Round};

/// The sessions of one listener. Clones share them.
#[derive(Clone)]
pub(super) struct Endpoint {
    sessions: Arc<Mutex<Sessions>>,
    wake_queue: Arc<WakeQueue>,
}

struct Sessions {
    drivers: Slab<SessionDriver>,
    indexes: AHashMap<SessionId, usize>,
    ready: ReadyQueue,
    /// Each [`SessionDriver::flush_deadline`] that is set, by index.
    flush_deadlines: AHashMap<usize, Instant>,
    blockage: BlockageDetector,
    tables: watch::Receiver<Arc<LinkTable>>,
}

impl Endpoint {
    pub fn new(transport: &Transport) -> Self {
        let (drivers, indexes, ready, flush_deadlines, blockage) = Default::default();
        let sessions = Sessions {
            drivers,
            indexes,
            ready,
            flush_deadlines,
            blockage,
            tables: transport.0.table.subscribe(),
        };
        Self { sessions: Arc::new(Mutex::new(sessions)), wake_queue: Arc::default() }
    }

    /// Starts to serve `session`, and makes it the writer of the link's open send queue.
    pub fn register_session(
        &self,
        session: Session,
        setup: SessionSetup,
        peer: Arc<PeerLink>,
        channel: Channel,
    ) -> SessionRegistration {
        let (sessions, id) = (&mut *self.sessions.lock(), setup.opener.get_id());
        let index = sessions.drivers.vacant_key();
        let waker = self.wake_queue.create_waker(index);
        peer.get_queue(channel).set_writer(waker.clone());
        sessions.drivers.insert(SessionDriver::new(session, setup, peer, channel, waker));
        sessions.indexes.insert(id, index);
        self.wake_queue.wake_session(index);
        SessionRegistration(SessionHandle { endpoint: self.clone(), index, id })
    }

    /// Binds `address` for UDP, and serves the sessions. Until the bind succeeds, they use TCP.
    pub async fn run_event_loop<H: FrameHandler>(
        self,
        transport: Transport,
        handler: Arc<H>,
        address: Option<SocketAddr>,
    ) {
        let (mut io, mut buffers) = (DatagramIo::new(&transport, address), Buffers::default());
        let (clock_origin, mut tick_timer) = (Instant::now(), pin!(sleep(TICK_INTERVAL)));
        let mut flush_timer = Timer::default();
        let mut run_round = |context: &mut Context<'_>| {
            let sessions = &mut *self.sessions.lock();
            let has_more_input = sessions.receive_datagrams(&mut io, context, clock_origin);
            // All sessions tick together, so that an idle validator wakes once for them.
            while tick_timer.as_mut().poll(context).is_ready() {
                let now = Instant::now();
                sessions.handle_tick(&transport, now - clock_origin, now - tick_timer.deadline());
                io.socket.retry_bind();
                tick_timer.as_mut().reset(now + TICK_INTERVAL);
            }
            if io.socket.flush_backlog(context) {
                sessions.drivers.iter().for_each(|(index, _)| self.wake_queue.wake_session(index));
            }
            if !sessions.flush_deadlines.is_empty() && flush_timer.is_elapsed() {
                let now = Instant::now();
                let due = sessions.flush_deadlines.extract_if(|_, deadline| *deadline <= now);
                due.for_each(|(index, _)| self.wake_queue.wake_session(index));
            }
            self.wake_queue.drain_indexes(context, |index| {
                if let Some(driver) = sessions.drivers.get_mut(index) {
                    driver.may_have_frames = true;
                    sessions.ready.insert_session(index, driver);
                }
            });
            let (uplink, handler, buffers) = (transport.get_uplink(), &handler, &mut buffers);
            sessions.serve_ready(&mut Round {
                io: &mut io,
                buffers,
                uplink,
                handler,
                clock_origin,
            });
            io.finish_round(context);
            flush_timer.schedule_wake(context, sessions.flush_deadlines.values().min().copied());
            if has_more_input || !sessions.ready.is_empty() {
                Poll::Ready(())
            } else {
                Poll::Pending
            }
        };
        loop {
            // A round bounds its own work. With Tokio's budget, TCP would overtake due datagrams.
            tokio::task::unconstrained(poll_fn(&mut run_round)).await;
            tokio::task::yield_now().await;
        }
    }
}

impl Sessions {
    /// Returns whether the socket may hold more.
    fn receive_datagrams(
        &mut self,
        io: &mut DatagramIo,
        context: &mut Context<'_>,
        clock_origin: Instant,
    ) -> bool {
        let Self { drivers, indexes, ready, .. } = self;
        let was_full = io.receive_datagrams(context, |source, datagram, now| {
            if let Some(&index) = datagram.first_chunk().and_then(|id| indexes.get(id)) {
                drivers[index].handle_datagram(source, datagram, now - clock_origin);
                ready.insert_session(index, &mut drivers[index]);
            }
        });
        // The gaps of an overflow follow what the socket held.
        if was_full {
            drivers.iter_mut().for_each(|(_, driver)| driver.session.handle_socket_overflow());
        }
        was_full
    }

    /// Gives each ready session one turn. One with more work stays ready.
    fn serve_ready<H: FrameHandler>(&mut self, round: &mut Round<'_, H>) {
        for _ in 0..self.ready.start_round() {
            if self.tables.has_changed().unwrap_or(false) {
                self.tables.mark_unchanged();
                self.drivers.iter_mut().for_each(|(_, driver)| driver.read_role());
            }
            let Some((index, driver)) = self.ready.pop_session(&mut self.drivers) else { continue };
            let previous_deadline = driver.flush_deadline;
            if driver.run_turn(round) {
                self.ready.insert_session(index, driver);
            }
            if driver.flush_deadline != previous_deadline {
                self.flush_deadlines.remove(&index);
                self.flush_deadlines
                    .extend(driver.flush_deadline.map(|deadline| (index, deadline)));
            }
        }
    }

    fn handle_tick(&mut self, transport: &Transport, now: Duration, lateness: Duration) {
        // The sessions of a peer share their path, and the control session notices a blockage first.
        let blocked_peers: Vec<_> = (self.drivers.iter_mut())
            .filter_map(|(_, it)| it.session.take_blockage().then_some(Arc::as_ptr(&it.peer)))
            .collect();
        let announces_every_chunk =
            self.blockage.is_alert_active() || transport.0.is_leading.load(Ordering::Relaxed);
        let (mut samples, mut active_peers) = (Vec::new(), AHashSet::new());
        for (index, driver) in &mut self.drivers {
            if driver.channel == Channel::Control && driver.session.get_silence().is_zero() {
                active_peers.insert(Arc::as_ptr(&driver.peer));
            }
            let is_blocked = blocked_peers.contains(&Arc::as_ptr(&driver.peer));
            driver.session.set_announces_every_chunk(
                announces_every_chunk && driver.channel == Channel::Control,
            );
            if driver.handle_tick(now, is_blocked, &mut samples) {
                self.ready.insert_session(index, driver);
            }
        }
        for (_, driver) in self.drivers.iter_mut().filter(|(_, it)| it.channel == Channel::Lane) {
            if active_peers.contains(&Arc::as_ptr(&driver.peer)) {
                driver.session.handle_peer_activity();
            }
        }
        *transport.0.tick_lateness.lock() = lateness;
        let fault_limit = self.tables.borrow().committee.get_fault_limit();
        let session_count =
            samples.iter().filter(|it| matches!(it.direction, Direction::Inbound)).count();
        self.blockage.handle_tick(!blocked_peers.is_empty(), session_count, fault_limit);
        if self.blockage.take_total_blockage() {
            for (index, driver) in &mut self.drivers {
                driver.session.handle_blockage();
                self.ready.insert_session(index, driver);
            }
        }
        transport.get_uplink().record_path_samples(&samples, fault_limit, lateness);
    }
}
