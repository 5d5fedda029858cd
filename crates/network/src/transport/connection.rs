//! The task of one link: it obtains a connection, moves frames both ways, and starts again.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::Either;
use kiravale_types::Committee;
use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use super::directory::{LinkRole, PeerLink};
use super::endpoint::{Endpoint, SessionHandle};
use super::framing::{
    FrameReader, KEEPALIVE_LENGTH, READ_BUDGET_BYTES, WRITE_BUFFER_BYTES, create_writer,
};
use super::handshake::{
    OpenChannel, PeerConnection, PeerStream, dial_peer, inspect_socket, measure_round_trip,
    open_channel,
};
use super::mailbox::Receiver;
use super::send_queue::{OpenQueue, WriterStep};
use super::session_link::SessionSetup;
use super::set_exchange::{MIN_EXCHANGE_TIMEOUT, send_changes};
use super::{Channel, FrameHandler, Peer, Transport};
use crate::dialer::Dialer;
use crate::session::TICK_INTERVAL;
use crate::socket::{MAX_ROUND_TRIP, scale_timeout, set_user_timeout};
use crate::uplink::{PacedStream, TrafficClass};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// A validator may lack a proposed key for days, and each attempt costs it a handshake.
const MAX_REFUSED_KEY_DELAY: Duration = Duration::from_secs(5);
/// Each new connection makes the handler resend, so a peer gets at most one per interval.
pub(super) const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(100);
/// A healthy connection is silent for at most two of these.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time with no input after which a connection fails. Counting timer expirations, and
/// not elapsed time, keeps a pause of this process from counting in full.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence after which a bulk connection measures a long round trip again.
const MEASUREMENT_DELAY: Duration = Duration::from_secs(3);
/// The silence of a session, which is two of its keepalives, after which another connection is dialed.
pub(super) const REPLACEMENT_DELAY: Duration = Duration::from_secs(2);
/// A shorter read of a bulk connection is taken for keepalives or requests.
const MIN_DOWNLOAD_READ_BYTES: usize = 1 << 10;
/// How long a closed link keeps its connection: two intercontinental round trips.
const LINGER_TIMEOUT: Duration = Duration::from_millis(700);

/// One channel of one link.
pub(super) struct Link<H> {
    pub(super) transport: Transport,
    pub(super) endpoint: Endpoint,
    pub(super) handler: Arc<H>,
    pub(super) peer: Arc<PeerLink>,
    pub(super) channel: Channel,
    /// What the dialer has connected beside a stalled connection.
    pub(super) replacement: Mutex<Option<PeerConnection>>,
}

/// Requests the keepalives of all bulk links together, so that an idle validator wakes once for them.
pub(super) async fn run_keepalive_timer(transport: Transport) {
    loop {
        sleep(KEEPALIVE_INTERVAL).await;
        transport.0.download_idle_count.fetch_add(1, Ordering::Relaxed);
        for link in transport.get_table().links.values() {
            link.control_idle_count.fetch_add(1, Ordering::Relaxed);
            if link.get_queue(Channel::Control).get_connection_age() < Some(2 * KEEPALIVE_INTERVAL)
            {
                link.bulk_keepalive.restart_exchange();
            }
            if link.bulk_keepalive.end_interval() {
                link.get_queue(Channel::Bulk).handle_keepalive_tick();
            }
        }
    }
}

impl<H: FrameHandler> Link<H> {
    /// Returns when the link is closed.
    pub(super) async fn run(self) {
        // This also waits until the task of an earlier listener has released the send queue.
        let connections =
            self.peer.accepted_connections[self.channel as usize].acquire_receiver().await;
        let mut roles = self.peer.role.subscribe();
        loop {
            let LinkRole { is_closed: false, is_dialer, address, .. } = roles.borrow().clone()
            else {
                return;
            };
            let is_outdated = |role: &LinkRole| {
                role.is_closed
                    || role.is_dialer != is_dialer
                    || is_dialer && role.address != address
            };
            let end = async {
                let is_closed = roles.wait_for(is_outdated).await.is_ok_and(|role| role.is_closed);
                if is_closed && self.channel != Channel::Bulk {
                    self.finish_sending().await;
                }
            };
            tokio::select! {
                biased;
                () = end => {}
                () = self.run_dialer(&address), if is_dialer => {}
                () = self.run_acceptor(&connections), if !is_dialer => {}
            }
        }
    }

    /// Lets the frames in flight on a closed link arrive. A distant validator whose key has just been
    /// retired needs them to commit the seal. No new frame is queued or delivered meanwhile.
    async fn finish_sending(&self) {
        let deadline = Instant::now() + LINGER_TIMEOUT;
        while self.peer.get_queue(self.channel).is_connected() && Instant::now() < deadline {
            sleep(TICK_INTERVAL).await;
        }
    }

    /// Calls `report` if this link carries the outgoing frames to its peer.
    pub(super) fn report_event(&self, report: fn(&H, Peer, Channel)) {
        if let Some(peer) = self.peer.find_recipient(self.channel) {
            report(&self.handler, peer, self.channel);
        }
    }

    /// Reports the connection whenever it starts to carry the outgoing frames. It never returns.
    async fn report_connection(&self) -> io::Result<Infallible> {
        let mut roles = self.peer.role.subscribe();
        let mut previous_state = None;
        loop {
            let vote_change_count = roles.borrow_and_update().vote_change_count;
            let state = (vote_change_count, self.peer.find_recipient(self.channel));
            if previous_state.replace(state) != Some(state) {
                self.report_event(H::handle_connected);
            }
            roles.changed().await.expect("`self.peer` holds the sender");
        }
    }

    async fn run_dialer(&self, address: &str) {
        let (peer, channel) = (self.peer.get_member(), self.channel);
        let mut delay = MIN_RECONNECT_DELAY;
        let mut has_logged_refusal = false;
        let mut dialer = Dialer::default();
        while !self.peer.role.borrow().is_closed {
            let start_time = Instant::now();
            let mut roles = self.peer.role.subscribe();
            let is_pending = !roles.borrow().is_current();
            let result = self.open_connection(&mut dialer).await;
            let is_refused =
                result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::InvalidData);
            match result {
                Ok(stream) => {
                    has_logged_refusal = false;
                    self.serve_connection(stream).await;
                    if start_time.elapsed() > KEEPALIVE_INTERVAL {
                        delay = MIN_RECONNECT_DELAY;
                    }
                }
                // A wrong key, ledger or version needs an operator. A stopped peer is normal, and so
                // is one that has not learned of a pending key yet.
                Err(error)
                    if is_refused
                        && !has_logged_refusal
                        && self.peer.find_recipient(channel).is_some() =>
                {
                    has_logged_refusal = true;
                    tracing::warn!(%peer, ?channel, address, %error, "peer handshake failed");
                }
                Err(error) => tracing::trace!(%peer, ?channel, address, %error, "dial failed"),
            }
            let max_delay =
                if is_pending && is_refused { MAX_REFUSED_KEY_DELAY } else { MAX_RECONNECT_DELAY };
            delay = match timeout(delay.min(max_delay), roles.changed()).await {
                Ok(_) => MIN_RECONNECT_DELAY,
                Err(_) => (delay * 2).min(max_delay),
            };
        }
    }

    async fn open_connection(
        &self,
        dialer: &mut Dialer<PeerConnection>,
    ) -> io::Result<OpenChannel> {
        let replacement = self.replacement.lock().take();
        let connection = match replacement {
            Some(connection) => connection,
            None => dial_peer(&self.transport, dialer, &self.peer).await?,
        };
        open_channel(&self.transport, connection, self.channel).await
    }

    async fn run_acceptor(&self, connections: &Receiver<'_, OpenChannel>) {
        let mut stream = connections.receive_value().await;
        loop {
            let next_accept_time = Instant::now() + MIN_ACCEPT_INTERVAL;
            let mut replacement = pin!(async {
                let stream = connections.receive_value().await;
                sleep_until(next_accept_time).await;
                stream
            });
            stream = tokio::select! {
                biased;
                stream = &mut replacement => stream,
                () = self.serve_connection(stream) => replacement.await,
            };
        }
    }

    async fn serve_connection(&self, opened: OpenChannel) {
        let OpenChannel {
            connection: PeerConnection { stream, round_trip },
            committee,
            peer_set_number,
        } = opened;
        let (peer, channel) = (self.peer.get_member(), self.channel);
        let setup = if channel == Channel::Bulk {
            self.peer.bulk_keepalive.restart_exchange();
            inspect_socket(&stream, |socket| SockRef::from(socket).try_clone()).map(Either::Right)
        } else {
            SessionSetup::new(&stream, round_trip).map(Either::Left)
        };
        // `reader` outlives `queue`, so the link counts as disconnected before the socket closes.
        let mut reader = None;
        let queue = self.peer.get_queue(channel).open();
        tracing::debug!(%peer, ?channel, "link connected");
        let transfer = async {
            match setup {
                Ok(Either::Left(setup)) => self.run_session(setup, stream, &queue).await,
                Err(error) => Err(error),
                // The writer goes first: the reader may use up the task's cooperative budget.
                Ok(Either::Right(socket)) => {
                    let (read_half, writer) = tokio::io::split(stream);
                    let reader = reader.insert(read_half);
                    let read = async {
                        let exchange = self.transport.get_set_exchange();
                        let changes =
                            exchange.receive_changes(reader, committee.clone(), peer_set_number);
                        timeout(scale_timeout(MIN_EXCHANGE_TIMEOUT, round_trip), changes).await??;
                        self.read_frames(reader, &socket, round_trip).await
                    };
                    tokio::select! {
                        biased;
                        result = self.write_frames(writer, &queue, &committee, peer_set_number) => result,
                        result = read => result,
                    }
                }
            }
        };
        let Err(error) = tokio::select! {
            biased;
            result = self.report_connection() => result,
            result = transfer => result,
        };
        self.report_event(H::handle_disconnected);
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%peer, ?channel, %error, "peer violated the link protocol");
        } else {
            tracing::debug!(%peer, ?channel, %error, "link disconnected");
        }
    }

    /// Fails once a new handshake shows that the path works while the session stays silent. After a
    /// loss, TCP would wait for a multiple of its past round trip.
    pub(super) async fn detect_stall(&self, handle: &SessionHandle) -> io::Result<Infallible> {
        let get_silence =
            || handle.access_driver(|driver| driver.session.get_silence()).unwrap_or_default();
        loop {
            handle
                .wait_for(|it| (it.session.get_silence() >= REPLACEMENT_DELAY).then_some(()))
                .await?;
            if let Ok((round_trip, replacement)) = Box::pin(self.probe_path()).await {
                sleep(scale_timeout(Duration::ZERO, round_trip).saturating_sub(get_silence()))
                    .await;
                if get_silence() >= scale_timeout(REPLACEMENT_DELAY, round_trip) {
                    *self.replacement.lock() = replacement;
                    return Err(io::Error::new(
                        io::ErrorKind::TimedOut,
                        "a new connection is faster",
                    ));
                }
            }
            sleep(MAX_RECONNECT_DELAY).await;
        }
    }

    /// Returns the round trip of a new connection and, to the dialer, that connection.
    async fn probe_path(&self) -> io::Result<(Duration, Option<PeerConnection>)> {
        if !self.peer.role.borrow().is_dialer {
            return Ok((measure_round_trip(&self.transport, &self.peer).await?, None));
        }
        let connection = dial_peer(&self.transport, &mut Dialer::default(), &self.peer).await?;
        Ok((connection.round_trip, Some(connection)))
    }

    /// Passes each shorter round trip to `set_round_trip`, and never returns. A loss stalls TCP for
    /// a multiple of its past round trip, so only another connection can show that the path has recovered.
    async fn track_round_trip(
        &self,
        mut round_trip: Duration,
        get_silence: impl Fn() -> Duration,
        set_round_trip: impl Fn(Duration),
    ) -> io::Result<Infallible> {
        while scale_timeout(MEASUREMENT_DELAY, round_trip) > MEASUREMENT_DELAY {
            sleep(MAX_RECONNECT_DELAY).await;
            if get_silence() >= MEASUREMENT_DELAY
                && let Ok(sample) = measure_round_trip(&self.transport, &self.peer).await
            {
                round_trip = round_trip.min(sample);
                set_round_trip(round_trip);
            }
        }
        pending().await
    }

    async fn write_frames(
        &self,
        writer: WriteHalf<PeerStream>,
        queue: &OpenQueue<'_>,
        committee: &Committee,
        peer_set_number: u64,
    ) -> io::Result<Infallible> {
        let uplink = Some(self.transport.get_uplink().clone());
        let mut writer = create_writer(PacedStream::new(writer, uplink, || TrafficClass::CatchUp));
        let has_key = || committee.find_validator(&self.peer.peer_key).is_some();
        send_changes(&mut writer, committee, peer_set_number, has_key).await?;
        loop {
            match queue.wait_for_step().await {
                WriterStep::WriteFrames => {
                    self.peer.bulk_keepalive.record_write();
                    for part in queue.take_chunk(WRITE_BUFFER_BYTES) {
                        writer.write_all(&part).await?;
                    }
                }
                WriterStep::WriteKeepalive => writer.write_u32_le(KEEPALIVE_LENGTH).await?,
                WriterStep::ReportRecovery => self.report_event(H::handle_connected),
            }
            writer.flush().await?;
        }
    }

    async fn read_frames(
        &self,
        stream: &mut ReadHalf<PeerStream>,
        socket: &Socket,
        round_trip: Duration,
    ) -> io::Result<Infallible> {
        let mut reader = FrameReader::new(stream, self.channel.get_max_frame_bytes());
        // The timer is periodic, because resetting it on every read would take the runtime's lock.
        let mut timer = pin!(sleep(KEEPALIVE_INTERVAL));
        let (mut has_user_timeout, mut is_suspended) = (false, false);
        let (keepalive, control) =
            (&self.peer.bulk_keepalive, self.peer.get_queue(Channel::Control));
        let idle_count = &self.transport.0.download_idle_count;
        let (silence, lowest_round_trip) = (Mutex::new(Duration::ZERO), Mutex::new(round_trip));
        let mut measurements = pin!(self.track_round_trip(
            round_trip,
            || *silence.lock(),
            |round_trip| *lowest_round_trip.lock() = round_trip,
        ));
        loop {
            let mut frames = Vec::new();
            tokio::select! {
                biased;
                result = poll_fn(|context| reader.poll_frames(context, &mut frames)) => {
                    *silence.lock() = Duration::ZERO;
                    if let Ok(read_bytes) = result {
                        self.transport.get_uplink().record_stream_input(read_bytes);
                    }
                    if !frames.is_empty() || !reader.is_between_frames() {
                        keepalive.record_read();
                    }
                    if std::mem::take(&mut is_suspended) {
                        timer.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
                    }
                    if result.as_ref().is_ok_and(|&it| it >= MIN_DOWNLOAD_READ_BYTES) {
                        idle_count.store(0, Ordering::Relaxed);
                    }
                    if std::mem::take(&mut has_user_timeout) {
                        set_user_timeout(socket, None)?;
                    }
                    if !frames.is_empty() && let Some(peer) = self.peer.find_sender(self.channel) {
                        self.handler.handle_frames(peer, self.channel, frames).await;
                    }
                    if result? >= READ_BUDGET_BYTES {
                        tokio::task::yield_now().await;
                    }
                }
                result = &mut measurements => return result,
                () = keepalive.wait_until_expected(), if is_suspended => {
                    if !control.is_connected() {
                        return Err(io::Error::new(io::ErrorKind::TimedOut, "no control connection"));
                    }
                    is_suspended = false;
                    timer.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
                }
                () = &mut timer, if !is_suspended => {
                    is_suspended = silence.lock().is_zero()
                        && reader.is_between_frames()
                        && !keepalive.is_expected();
                    if is_suspended {
                        continue;
                    }
                    *silence.lock() += KEEPALIVE_INTERVAL;
                    let (silence, round_trip) = (*silence.lock(), *lowest_round_trip.lock());
                    let silence_timeout = scale_timeout(MIN_SILENCE_TIMEOUT, round_trip);
                    // Loss can stall TCP for seconds, and a failure discards the responses in flight.
                    // That is worth the wait only while other connections keep the download going.
                    let has_path_worked = control.get_connection_age() >= Some(silence);
                    let idle_time = idle_count.load(Ordering::Relaxed) * KEEPALIVE_INTERVAL;
                    let may_wait = has_path_worked && idle_time < silence_timeout;
                    if silence >= silence_timeout && (!may_wait || silence >= MAX_ROUND_TRIP) {
                        return Err(io::Error::new(io::ErrorKind::TimedOut, "no keepalive"));
                    }
                    // In such a stall the peer still acknowledges keepalives, and on a dead flow it does not.
                    if !has_user_timeout && silence + KEEPALIVE_INTERVAL >= silence_timeout {
                        set_user_timeout(socket, Some(silence_timeout))?;
                        has_user_timeout = true;
                    }
                    timer.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
                }
            }
        }
    }
}
