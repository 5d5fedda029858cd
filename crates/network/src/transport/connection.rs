//! The task of one link: it obtains a connection, moves frames both ways, and starts again.

use std::convert::Infallible;
use std::future::{pending, poll_fn};
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::StreamExt;
use futures::future::Either;
use futures::stream::FuturesUnordered;
use kiravale_types::ValidatorIndex;
use parking_lot::Mutex;
use socket2::{SockRef, Socket};
use tokio::io::{AsyncWriteExt, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsConnector;

use super::framing::{
    FrameReader, KEEPALIVE_LENGTH, READ_BUDGET_BYTES, WRITE_BUFFER_BYTES, create_writer,
};
use super::handshake::{PeerConnection, PeerStream, dial_peer, inspect_socket, measure_round_trip};
use super::send_queue::{OpenQueue, WriterStep};
use super::session_link::SessionSetup;
use super::{Channel, FrameHandler, Transport};
use crate::dialer::Dialer;
use crate::socket::{MAX_ROUND_TRIP, scale_timeout, set_user_timeout};
use crate::tls::Identity;
use crate::uplink::{PacedStream, TrafficClass};

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Each new connection makes the handler resend, so a peer gets at most one per interval.
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(100);
/// A healthy connection is silent for at most two of these.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// The shortest time with no input after which a connection fails. Counting timer expirations, and
/// not elapsed time, keeps a pause of this process from counting in full.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_secs(4);
/// The silence after which a long round trip is measured again. It is below every silence timeout.
const MEASUREMENT_DELAY: Duration = Duration::from_secs(3);
/// A shorter read of a bulk connection is taken for keepalives or requests.
const MIN_DOWNLOAD_READ_BYTES: usize = 1 << 10;

/// One channel to one peer.
pub(super) struct Link<H> {
    pub(super) transport: Transport,
    pub(super) handler: Arc<H>,
    pub(super) peer: ValidatorIndex,
    pub(super) channel: Channel,
}

/// Requests the keepalives of all bulk links together, so that an idle validator wakes once for them.
pub(super) async fn run_keepalive_timer(transport: Transport) {
    loop {
        sleep(KEEPALIVE_INTERVAL).await;
        transport.0.download_idle_count.fetch_add(1, Ordering::Relaxed);
        for queues in &transport.0.queues {
            queues[Channel::Bulk as usize].handle_keepalive_tick();
        }
    }
}

/// Polls `future` only after its own waker has fired. A link's task wakes for every chunk, and would
/// otherwise take cache misses in the state of each idle branch.
pub(super) async fn isolate_wakeups<F: Future>(future: F) -> F::Output {
    FuturesUnordered::from_iter([future]).next().await.expect("the set holds one future")
}

impl<H: FrameHandler> Link<H> {
    pub(super) async fn run_dialer(self, identity: Identity) {
        let Self { peer, channel, .. } = self;
        let peer_key = self.transport.0.config.validators[peer.as_usize()].0;
        let mut addresses = self.transport.0.addresses[peer.as_usize()].subscribe();
        let connector = TlsConnector::from(identity.build_peer_client_config(peer_key));
        let mut delay = MIN_RECONNECT_DELAY;
        let mut has_logged_refusal = false;
        let mut dialer = Dialer::default();
        loop {
            let start_time = Instant::now();
            let address = addresses.borrow_and_update().clone();
            match dial_peer(&self.transport, &mut dialer, &connector, &address, peer, channel).await
            {
                Ok(stream) => {
                    has_logged_refusal = false;
                    tokio::select! {
                        () = self.serve_connection(stream) => {}
                        _ = isolate_wakeups(addresses.changed()) => {}
                    }
                    if start_time.elapsed() > KEEPALIVE_INTERVAL {
                        delay = MIN_RECONNECT_DELAY;
                    }
                }
                // A wrong key, ledger or version needs an operator. A stopped peer is normal.
                Err(error) if error.kind() == io::ErrorKind::InvalidData && !has_logged_refusal => {
                    has_logged_refusal = true;
                    tracing::warn!(%peer, ?channel, address, %error, "peer handshake failed");
                }
                Err(error) => tracing::trace!(%peer, ?channel, address, %error, "dial failed"),
            }
            sleep(delay).await;
            delay = (delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    pub(super) async fn run_acceptor(self, mut streams: mpsc::Receiver<PeerConnection>) {
        let mut next_stream = streams.recv().await;
        while let Some(stream) = next_stream {
            let next_accept_time = Instant::now() + MIN_ACCEPT_INTERVAL;
            let mut replacement = pin!(isolate_wakeups(async {
                let stream = streams.recv().await;
                sleep_until(next_accept_time).await;
                stream
            }));
            next_stream = tokio::select! {
                biased;
                stream = &mut replacement => stream,
                () = self.serve_connection(stream) => replacement.await,
            };
        }
    }

    async fn serve_connection(&self, connection: PeerConnection) {
        let PeerConnection { stream, round_trip } = connection;
        let Self { peer, channel, .. } = *self;
        let setup = if channel == Channel::Bulk {
            inspect_socket(&stream, |socket| SockRef::from(socket).try_clone()).map(Either::Right)
        } else {
            SessionSetup::new(&stream, round_trip).map(Either::Left)
        };
        // `reader` outlives `queue`, so the link counts as disconnected before the socket closes.
        let (mut reader, writer) = tokio::io::split(stream);
        let queue = self.transport.get_queue(peer, channel).open();
        tracing::debug!(%peer, ?channel, "link connected");
        self.handler.handle_connected(peer, channel);
        let Err(error) = match setup {
            Ok(Either::Left(setup)) => self.run_session(setup, &mut reader, writer, &queue).await,
            Err(error) => Err(error),
            // The writer goes first: the reader may use up the task's cooperative budget.
            Ok(Either::Right(socket)) => tokio::select! {
                biased;
                result = self.write_frames(writer, &queue) => result,
                result = self.read_frames(&mut reader, &socket, round_trip) => result,
            },
        };
        self.handler.handle_disconnected(peer, channel);
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%peer, ?channel, %error, "peer violated the link protocol");
        } else {
            tracing::debug!(%peer, ?channel, %error, "link disconnected");
        }
    }

    /// Passes each shorter round trip to `set_round_trip`, and never returns. A loss stalls TCP for
    /// a multiple of its past round trip, so only another connection can show that the path has recovered.
    pub(super) async fn track_round_trip(
        &self,
        mut round_trip: Duration,
        get_silence: impl Fn() -> Duration,
        set_round_trip: impl Fn(Duration),
    ) -> io::Result<Infallible> {
        while scale_timeout(MEASUREMENT_DELAY, round_trip) > MEASUREMENT_DELAY {
            sleep(MAX_RECONNECT_DELAY).await;
            if get_silence() >= MEASUREMENT_DELAY
                && let Ok(sample) = measure_round_trip(&self.transport, self.peer).await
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
    ) -> io::Result<Infallible> {
        let uplink = Some(self.transport.get_uplink().clone());
        let mut writer = create_writer(PacedStream::new(writer, uplink, || TrafficClass::CatchUp));
        loop {
            match queue.wait_for_step().await {
                WriterStep::WriteFrames => {
                    for part in queue.take_chunk(WRITE_BUFFER_BYTES) {
                        writer.write_all(&part).await?;
                    }
                }
                WriterStep::WriteKeepalive => writer.write_u32_le(KEEPALIVE_LENGTH).await?,
                WriterStep::ReportRecovery => {
                    self.handler.handle_connected(self.peer, self.channel);
                }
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
        let mut has_user_timeout = false;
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
                    if result.as_ref().is_ok_and(|&it| it >= MIN_DOWNLOAD_READ_BYTES) {
                        idle_count.store(0, Ordering::Relaxed);
                    }
                    if std::mem::take(&mut has_user_timeout) {
                        set_user_timeout(socket, None)?;
                    }
                    if !frames.is_empty() {
                        self.handler.handle_frames(self.peer, self.channel, frames).await;
                    }
                    if result? >= READ_BUDGET_BYTES {
                        tokio::task::yield_now().await;
                    }
                }
                result = &mut measurements => return result,
                () = &mut timer => {
                    *silence.lock() += KEEPALIVE_INTERVAL;
                    let (silence, round_trip) = (*silence.lock(), *lowest_round_trip.lock());
                    let silence_timeout = scale_timeout(MIN_SILENCE_TIMEOUT, round_trip);
                    // Loss can stall TCP for seconds, and a failure discards the responses in flight.
                    // That is worth the wait only while other connections keep the download going.
                    let control = self.transport.get_queue(self.peer, Channel::Control);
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
