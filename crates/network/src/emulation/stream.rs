//! A stream that passes its bytes through a [`DelayLine`] in each direction.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::mem::MaybeUninit;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll, Waker, ready};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::Instant;

use super::EmulatedLink;
use super::delay_line::DelayLine;
use crate::timer::Timer;

const READ_BUFFER_BYTES: usize = 32 << 10;
/// How long a dropped stream keeps delivering what was written to it, as a closed socket does.
const LINGER_TIME: Duration = Duration::from_secs(2);

/// Applies link conditions to both directions of `S`. While a direction's link is perfect, its
/// calls go directly to `S`, with no copy, timer or task.
pub struct EmulatedStream<S> {
    shared: Arc<Mutex<Shared<S>>>,
    inbound: DelayLine,
    read_timer: Timer,
    write_timer: Timer,
    /// The end of `S` or its error, reported after the bytes that precede it.
    read_outcome: Option<io::Result<()>>,
}

/// The state of the stream and of its delivery task, which writes delayed bytes to `S` even when
/// the stream is not polled. The task ends when the line is empty, so it follows a stream that
/// moves to another runtime.
struct Shared<S> {
    inner: S,
    outbound: DelayLine,
    has_delivery_task: bool,
    delivery_waker: Option<Waker>,
    /// The deadline that the delivery task waits for.
    delivery_deadline: Option<Instant>,
    /// A writer that waits for capacity or for an empty line.
    writer_waker: Option<Waker>,
    write_error: Option<io::ErrorKind>,
    /// Set when the stream is dropped.
    linger_deadline: Option<Instant>,
}

impl<S> EmulatedStream<S> {
    /// Applies `outbound` to writes and `inbound` to reads. They may be clones of one link.
    pub fn new(inner: S, outbound: EmulatedLink, inbound: EmulatedLink) -> Self {
        let shared = Shared {
            inner,
            outbound: DelayLine::new(outbound),
            has_delivery_task: false,
            delivery_waker: None,
            delivery_deadline: None,
            writer_waker: None,
            write_error: None,
            linger_deadline: None,
        };
        Self {
            shared: Arc::new(Mutex::new(shared)),
            inbound: DelayLine::new(inbound),
            read_timer: Timer::default(),
            write_timer: Timer::default(),
            read_outcome: None,
        }
    }

    pub(crate) fn read_inner<T>(&self, read: impl FnOnce(&S) -> T) -> T {
        read(&self.shared.lock().inner)
    }

    pub(super) fn set_outbound_link(&self, link: EmulatedLink) {
        self.shared.lock().outbound.set_link(link);
    }
}

impl<S: AsyncRead + Unpin> EmulatedStream<S> {
    /// Moves the input that `S` has now to the inbound line.
    fn fill_inbound(&mut self, context: &mut Context<'_>, now: Instant) {
        let mut storage = [MaybeUninit::uninit(); READ_BUFFER_BYTES];
        while self.read_outcome.is_none()
            && let capacity @ 1.. = self.inbound.get_capacity(now)
        {
            let mut buffer = ReadBuf::uninit(&mut storage[..capacity.min(READ_BUFFER_BYTES)]);
            match Pin::new(&mut self.shared.lock().inner).poll_read(context, &mut buffer) {
                Poll::Pending => return,
                Poll::Ready(Ok(())) if !buffer.filled().is_empty() => {
                    self.inbound.push_slices(now, &[IoSlice::new(buffer.filled())], capacity);
                }
                Poll::Ready(outcome) => self.read_outcome = Some(outcome),
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for EmulatedStream<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        if this.read_outcome.is_none() && this.inbound.can_bypass() {
            return Pin::new(&mut this.shared.lock().inner).poll_read(context, buffer);
        }
        let now = Instant::now();
        this.fill_inbound(context, now);
        let delivered = this.inbound.peek_delivered(now);
        if !delivered.is_empty() {
            let byte_count = delivered.len().min(buffer.remaining());
            buffer.put_slice(&delivered[..byte_count]);
            this.inbound.consume_bytes(byte_count);
            return Poll::Ready(Ok(()));
        }
        if this.inbound.is_empty()
            && let Some(outcome) = this.read_outcome.take()
        {
            return Poll::Ready(outcome);
        }
        this.read_timer.schedule_wake(context, this.inbound.get_deadline(now));
        Poll::Pending
    }
}

impl<S: AsyncWrite + Unpin + Send + 'static> AsyncWrite for EmulatedStream<S> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let mut shared = this.shared.lock();
        shared.check_write_error()?;
        if shared.outbound.can_bypass() {
            return Pin::new(&mut shared.inner).poll_write_vectored(context, slices);
        }
        let now = Instant::now();
        let capacity = shared.outbound.get_capacity(now);
        if capacity == 0 {
            this.write_timer.schedule_wake(context, shared.outbound.get_capacity_time(now));
            shared.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        let written_bytes = shared.outbound.push_slices(now, slices, capacity);
        if !std::mem::replace(&mut shared.has_delivery_task, true) {
            let (shared, mut timer) = (this.shared.clone(), Timer::default());
            tokio::spawn(poll_fn(move |context| shared.lock().poll_delivery(context, &mut timer)));
        } else if shared.outbound.get_deadline(now) != shared.delivery_deadline {
            wake_task(&mut shared.delivery_waker);
        }
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    /// Bytes in the line count as flushed, like bytes in a socket's send buffer.
    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut shared = self.shared.lock();
        shared.check_write_error()?;
        if !shared.outbound.is_empty() {
            return Poll::Ready(Ok(()));
        }
        Pin::new(&mut shared.inner).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        let mut shared = self.shared.lock();
        shared.check_write_error()?;
        if !shared.outbound.is_empty() {
            shared.writer_waker = Some(context.waker().clone());
            return Poll::Pending;
        }
        Pin::new(&mut shared.inner).poll_shutdown(context)
    }
}

impl<S> Drop for EmulatedStream<S> {
    fn drop(&mut self) {
        let mut shared = self.shared.lock();
        shared.linger_deadline = Some(Instant::now() + LINGER_TIME);
        wake_task(&mut shared.delivery_waker);
    }
}

impl<S: AsyncWrite + Unpin> Shared<S> {
    fn check_write_error(&self) -> io::Result<()> {
        self.write_error.map_or(Ok(()), |kind| Err(kind.into()))
    }

    fn poll_delivery(&mut self, context: &mut Context<'_>, timer: &mut Timer) -> Poll<()> {
        let now = Instant::now();
        let progress = self.poll_write_delivered(context, now);
        if let Poll::Ready(Err(error)) = &progress {
            self.write_error = Some(error.kind());
        }
        wake_task(&mut self.writer_waker);
        if self.write_error.is_some()
            || progress.is_ready() && self.outbound.is_empty()
            || self.linger_deadline.is_some_and(|deadline| now >= deadline)
        {
            self.has_delivery_task = false;
            return Poll::Ready(());
        }
        self.delivery_deadline = self.outbound.get_deadline(now);
        self.delivery_waker = Some(context.waker().clone());
        let deadline = self.delivery_deadline.into_iter().chain(self.linger_deadline).min();
        timer.schedule_wake(context, deadline);
        Poll::Pending
    }

    fn poll_write_delivered(
        &mut self,
        context: &mut Context<'_>,
        now: Instant,
    ) -> Poll<io::Result<()>> {
        loop {
            let delivered = self.outbound.peek_delivered(now);
            if delivered.is_empty() {
                return Pin::new(&mut self.inner).poll_flush(context);
            }
            match ready!(Pin::new(&mut self.inner).poll_write(context, delivered))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written_bytes => self.outbound.consume_bytes(written_bytes),
            }
        }
    }
}

fn wake_task(waker: &mut Option<Waker>) {
    if let Some(waker) = waker.take() {
        waker.wake();
    }
}
