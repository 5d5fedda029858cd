//! The task of one link: it obtains a connection, moves frames both ways, and starts again.

use std::convert::Infallible;
use std::future::poll_fn;
use std::io;
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use bytes::Bytes;
use kiravale_types::ValidatorIndex;
use tokio::io::{AsyncRead, AsyncWriteExt, BufWriter, ReadBuf, ReadHalf, WriteHalf};
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_rustls::TlsConnector;

use super::framing::{FrameDecoder, KEEPALIVE_LENGTH};
use super::handshake::{PeerStream, dial_peer};
use super::send_queue::{OpenQueue, WriterStep};
use super::{Channel, FrameHandler, Transport};
use crate::tls::Identity;

const MIN_RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_RECONNECT_DELAY: Duration = Duration::from_millis(200);
/// Each new connection makes the handler resend, so a peer gets at most one per interval.
const MIN_ACCEPT_INTERVAL: Duration = Duration::from_millis(100);
/// A healthy connection is silent for at most two of these.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(1);
/// A connection fails after this many consecutive keepalive intervals with no input. Counting
/// timer expirations, and not elapsed time, keeps a pause of this process from counting in full.
const MAX_SILENT_INTERVAL_COUNT: u32 = 4;
/// The plaintext of the largest TLS record.
const RECORD_BYTES: usize = 16 << 10;
/// What rustls encrypts before it writes to the socket.
const WRITE_BUFFER_BYTES: usize = 64 << 10;
/// After this much input the task yields, so that a flooding peer cannot monopolize a worker.
const READ_BUDGET_BYTES: usize = 64 << 10;

/// One channel to one peer.
pub(super) struct Link<H> {
    pub(super) transport: Transport,
    pub(super) handler: Arc<H>,
    pub(super) peer: ValidatorIndex,
    pub(super) channel: Channel,
}

/// Requests the keepalives of all links together, so that an idle validator wakes once for them.
pub(super) async fn run_keepalive_timer(transport: Transport) {
    loop {
        sleep(KEEPALIVE_INTERVAL).await;
        for queue in transport.0.queues.iter().flatten() {
            queue.handle_keepalive_tick();
        }
    }
}

impl<H: FrameHandler> Link<H> {
    pub(super) async fn run_dialer(self, identity: Identity) {
        let Self { peer, channel, .. } = self;
        let peer_key = self.transport.0.config.validators[peer.as_usize()].0;
        let mut addresses = self.transport.0.addresses[peer.as_usize()].subscribe();
        let connector = TlsConnector::from(identity.build_peer_client_config(peer_key));
        let mut delay = MIN_RECONNECT_DELAY;
        let mut has_logged_refusal = false;
        loop {
            let start_time = Instant::now();
            let address = addresses.borrow_and_update().clone();
            match dial_peer(&self.transport, &connector, &address, peer, channel).await {
                Ok(stream) => {
                    has_logged_refusal = false;
                    tokio::select! {
                        () = self.serve_connection(stream) => {}
                        _ = addresses.changed() => {}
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

    pub(super) async fn run_acceptor(self, mut streams: mpsc::Receiver<PeerStream>) {
        let mut next_stream = streams.recv().await;
        while let Some(stream) = next_stream {
            let next_accept_time = Instant::now() + MIN_ACCEPT_INTERVAL;
            let mut replacement = pin!(async {
                let stream = streams.recv().await;
                sleep_until(next_accept_time).await;
                stream
            });
            next_stream = tokio::select! {
                biased;
                stream = &mut replacement => stream,
                () = self.serve_connection(stream) => replacement.await,
            };
        }
    }

    async fn serve_connection(&self, stream: PeerStream) {
        let Self { peer, channel, .. } = *self;
        // `reader` outlives `queue`, so the link counts as disconnected before the socket closes.
        let (mut reader, writer) = tokio::io::split(stream);
        let queue = self.transport.get_queue(peer, channel).open();
        tracing::debug!(%peer, ?channel, "link connected");
        self.handler.handle_connected(peer, channel);
        // The writer goes first: the reader may use up the task's cooperative budget.
        let Err(error) = tokio::select! {
            biased;
            result = self.write_frames(writer, &queue) => result,
            result = self.read_frames(&mut reader) => result,
        };
        if error.kind() == io::ErrorKind::InvalidData {
            tracing::warn!(%peer, ?channel, %error, "peer violated the link protocol");
        } else {
            tracing::debug!(%peer, ?channel, %error, "link disconnected");
        }
    }

    async fn write_frames(
        &self,
        writer: WriteHalf<PeerStream>,
        queue: &OpenQueue<'_>,
    ) -> io::Result<Infallible> {
        let mut writer = BufWriter::with_capacity(WRITE_BUFFER_BYTES, writer);
        let mut frames = Vec::new();
        loop {
            match queue.wait_for_step(&mut frames).await {
                WriterStep::WriteFrames => {
                    for frame in frames.drain(..) {
                        writer.write_u32_le(frame.len() as u32).await?;
                        writer.write_all(&frame).await?;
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

    async fn read_frames(&self, stream: &mut ReadHalf<PeerStream>) -> io::Result<Infallible> {
        let decoder = FrameDecoder::new(self.channel.get_max_frame_bytes());
        let mut reader = FrameReader { stream, decoder, buffer: vec![0; RECORD_BYTES] };
        // The timer is periodic, because resetting it on every read would take the runtime's lock.
        let mut timer = pin!(sleep(KEEPALIVE_INTERVAL));
        let mut silent_interval_count = 0;
        loop {
            let mut frames = Vec::new();
            tokio::select! {
                biased;
                result = poll_fn(|context| reader.poll_frames(context, &mut frames)) => {
                    silent_interval_count = 0;
                    if !frames.is_empty() {
                        self.handler.handle_frames(self.peer, self.channel, frames).await;
                    }
                    if result? >= READ_BUDGET_BYTES {
                        tokio::task::yield_now().await;
                    }
                }
                () = &mut timer => {
                    silent_interval_count += 1;
                    if silent_interval_count >= MAX_SILENT_INTERVAL_COUNT {
                        return Err(io::Error::new(io::ErrorKind::TimedOut, "no keepalive"));
                    }
                    timer.as_mut().reset(Instant::now() + KEEPALIVE_INTERVAL);
                }
            }
        }
    }
}

struct FrameReader<'a> {
    stream: &'a mut ReadHalf<PeerStream>,
    decoder: FrameDecoder,
    buffer: Vec<u8>,
}

impl FrameReader<'_> {
    /// Decodes the available input, up to [`READ_BUDGET_BYTES`], and returns its size.
    fn poll_frames(
        &mut self,
        context: &mut Context<'_>,
        frames: &mut Vec<Bytes>,
    ) -> Poll<io::Result<usize>> {
        let mut read_bytes = 0;
        while read_bytes < READ_BUDGET_BYTES {
            let mut buffer = ReadBuf::new(&mut self.buffer);
            if Pin::new(&mut self.stream).poll_read(context, &mut buffer)?.is_pending() {
                break;
            }
            if buffer.filled().is_empty() {
                return Poll::Ready(Err(io::ErrorKind::UnexpectedEof.into()));
            }
            read_bytes += buffer.filled().len();
            self.decoder.decode_frames(buffer.filled(), frames)?;
        }
        if read_bytes == 0 { Poll::Pending } else { Poll::Ready(Ok(read_bytes)) }
    }
}
