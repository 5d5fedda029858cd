//! A TCP stream that follows its task between the connection threads.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;

use super::threads::get_thread_index;

/// It registers with the runtime that polls it, so that its events wake no other thread.
pub struct MovableStream {
    /// `None` after a failed registration.
    stream: Option<TcpStream>,
    thread_index: Option<usize>,
}

impl MovableStream {
    pub(super) fn new(stream: TcpStream) -> Self {
        Self { stream: Some(stream), thread_index: None }
    }

    fn get_registered_stream(self: Pin<&mut Self>) -> io::Result<Pin<&mut TcpStream>> {
        let (this, thread_index) = (self.get_mut(), get_thread_index());
        if this.thread_index.replace(thread_index) != Some(thread_index)
            && let Some(stream) = this.stream.take()
        {
            this.stream = Some(TcpStream::from_std(stream.into_std()?)?);
        }
        this.stream.as_mut().map(Pin::new).ok_or(io::ErrorKind::NotConnected.into())
    }
}

impl AsyncRead for MovableStream {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        self.get_registered_stream()?.poll_read(context, buffer)
    }
}

impl AsyncWrite for MovableStream {
    fn poll_write(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        self.get_registered_stream()?.poll_write(context, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_registered_stream()?.poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_registered_stream()?.poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.get_registered_stream()?.poll_shutdown(context)
    }
}
