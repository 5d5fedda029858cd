//! A TCP stream whose writes take turns on the uplink.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::oneshot;

use super::{TrafficClass, TurnRequest, Uplink, add_tcp_headers};

/// Paces the writes to `S`, in the class that `C` returns for each. Reads are only counted.
pub struct PacedStream<S, C> {
    inner: S,
    uplink: Option<Uplink>,
    get_class: C,
    /// The unwritten bytes of the last requested turn.
    turn_bytes: usize,
    /// Set while that turn has not come.
    turn: Option<oneshot::Receiver<()>>,
}

impl<S, C: Fn() -> TrafficClass> PacedStream<S, C> {
    /// With no `uplink`, writes are not paced.
    pub fn new(inner: S, uplink: Option<Uplink>, get_class: C) -> Self {
        Self { inner, uplink, get_class, turn_bytes: 0, turn: None }
    }

    /// Returns how many of `byte_count` bytes may be written.
    fn poll_turn(&mut self, context: &mut Context<'_>, byte_count: usize) -> Poll<usize> {
        match &self.uplink {
            None => self.turn_bytes = byte_count,
            Some(uplink) if self.turn_bytes == 0 && byte_count > 0 => {
                self.turn_bytes = byte_count.min(uplink.get_quantum_bytes());
                let wire_bytes = add_tcp_headers(self.turn_bytes);
                self.turn = uplink.request_turn(TurnRequest::new((self.get_class)(), wire_bytes));
            }
            Some(_) => {}
        }
        if let Some(turn) = &mut self.turn {
            ready!(Pin::new(turn).poll(context)).expect("`self.uplink` holds the sender");
            self.turn = None;
        }
        Poll::Ready(byte_count.min(self.turn_bytes))
    }
}

impl<S: AsyncRead + Unpin, C: Unpin> AsyncRead for PacedStream<S, C> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let filled_bytes = buffer.filled().len();
        ready!(Pin::new(&mut self.inner).poll_read(context, buffer))?;
        if let Some(uplink) = &self.uplink {
            uplink.record_stream_input(buffer.filled().len() - filled_bytes);
        }
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin, C: Fn() -> TrafficClass + Unpin> AsyncWrite for PacedStream<S, C> {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let byte_count = slices.iter().map(|slice| slice.len()).sum();
        let mut free_bytes = ready!(self.poll_turn(context, byte_count));
        let truncated: Vec<_>;
        let slices = if free_bytes == byte_count {
            slices
        } else {
            let prefixes = slices.iter().map(|slice| {
                let prefix = &slice[..slice.len().min(free_bytes)];
                free_bytes -= prefix.len();
                IoSlice::new(prefix)
            });
            truncated = prefixes.collect();
            &truncated
        };
        let written_bytes = ready!(Pin::new(&mut self.inner).poll_write_vectored(context, slices))?;
        self.turn_bytes -= written_bytes;
        Poll::Ready(Ok(written_bytes))
    }

    fn is_write_vectored(&self) -> bool {
        self.inner.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.inner).poll_shutdown(context)
    }
}
