//! The UDP socket that all sessions share. It has the address of the TCP listener.

use std::collections::VecDeque;
use std::io::{self, IoSliceMut};
use std::net::SocketAddr;
use std::task::{Context, Poll};

use quinn_udp::{RecvMeta, Transmit, UdpSocketState};
use tokio::io::Interest;
use tokio::net::UdpSocket;
use tokio::time::Instant;

use crate::session::Datagrams;
use crate::socket::UDP_BUFFER_BYTES;

/// The kernel refuses a longer write, also one that it would cut into datagrams.
const MAX_WRITE_BYTES: usize = 65_507;
/// The most that the kernel merges into one read, and a cache line so that the buffers use different sets.
const READ_BUFFER_BYTES: usize = (64 << 10) + 64;
const READ_BUFFER_COUNT: usize = 16;
/// About what the kernel counts against the socket's buffer for each read, besides its bytes.
const READ_OVERHEAD_BYTES: usize = 512;
/// Used if `net.core.rmem_max` allows it. It holds 200 MB/s for about 150 ms.
const MAX_RECEIVE_BUFFER_BYTES: usize = 4 * UDP_BUFFER_BYTES;
const BIND_WARNING_FAILURE_COUNT: u64 = 5;

/// A failed read or write counts as loss, and so does a write before the bind has succeeded.
pub(super) struct SharedSocket {
    address: Option<SocketAddr>,
    bound: Option<(UdpSocket, UdpSocketState)>,
    bind_failure_count: u64,
    read_buffers: Vec<[u8; READ_BUFFER_BYTES]>,
    /// What the socket's full buffer has refused.
    backlog: VecDeque<(SocketAddr, Datagrams)>,
}

impl SharedSocket {
    pub fn new(address: Option<SocketAddr>) -> Self {
        let read_buffers = vec![[0; READ_BUFFER_BYTES]; READ_BUFFER_COUNT];
        let (bound, bind_failure_count, backlog) = Default::default();
        let mut socket = Self { address, bound, bind_failure_count, read_buffers, backlog };
        socket.retry_bind();
        socket
    }

    /// The task of an earlier listener may still hold the port.
    pub fn retry_bind(&mut self) {
        let (Some(address), None) = (self.address, &self.bound) else { return };
        match bind_socket(address) {
            Ok(socket) => self.bound = Some(socket),
            Err(error) if self.bind_failure_count == BIND_WARNING_FAILURE_COUNT => {
                tracing::warn!(%address, %error, "cannot bind the UDP port, so all links use TCP");
            }
            Err(_) => {}
        }
        self.bind_failure_count += 1;
    }

    /// Reads until the socket is empty, or has yielded as much as its buffer holds. Returns the latter.
    pub fn receive_reads(
        &mut self,
        context: &mut Context<'_>,
        mut handle_read: impl FnMut(&RecvMeta, &mut [u8], Instant),
    ) -> bool {
        let Some((socket, state)) = &self.bound else { return false };
        let mut read_bytes = 0;
        while read_bytes < UDP_BUFFER_BYTES
            && let Poll::Ready(Ok(())) = socket.poll_recv_ready(context)
        {
            let storage = self.read_buffers.first_chunk_mut::<READ_BUFFER_COUNT>();
            let storage = storage.expect("`new` allocates that many").each_mut();
            let mut buffers = storage.map(|buffer| IoSliceMut::new(buffer));
            let (mut reads, mut read_count) = ([RecvMeta::default(); READ_BUFFER_COUNT], 0);
            let _ = socket.try_io(Interest::READABLE, || {
                read_count = state.recv(socket.into(), &mut buffers, &mut reads)?;
                // A partial batch has emptied the socket, so no further call has to find that out.
                let is_empty = read_count < READ_BUFFER_COUNT.min(quinn_udp::BATCH_SIZE);
                if is_empty { Err(io::ErrorKind::WouldBlock.into()) } else { Ok(()) }
            });
            let now = Instant::now();
            for (buffer, read) in buffers.iter_mut().zip(&reads[..read_count]) {
                read_bytes += read.len + READ_OVERHEAD_BYTES;
                handle_read(read, &mut buffer[..read.len], now);
            }
        }
        read_bytes >= UDP_BUFFER_BYTES
    }

    /// Returns whether new datagrams would wait for room in the socket's buffer.
    pub fn has_backlog(&self) -> bool {
        !self.backlog.is_empty()
    }

    /// `bytes` is the concatenation of datagrams with `lengths`.
    pub fn send_datagrams(&mut self, destination: SocketAddr, bytes: &[u8], lengths: &[usize]) {
        let refused = match self.has_backlog() {
            true => Some(Datagrams { bytes: bytes.into(), lengths: lengths.into() }),
            false => self.write_datagrams(destination, bytes, lengths),
        };
        self.backlog.extend(refused.map(|datagrams| (destination, datagrams)));
    }

    /// Returns whether this call has emptied the backlog.
    pub fn flush_backlog(&mut self, context: &mut Context<'_>) -> bool {
        let had_backlog = self.has_backlog();
        while self.can_flush(context)
            && let Some((destination, datagrams)) = self.backlog.pop_front()
        {
            if let Some(refused) =
                self.write_datagrams(destination, &datagrams.bytes, &datagrams.lengths)
            {
                self.backlog.push_front((destination, refused));
            }
        }
        had_backlog && !self.has_backlog()
    }

    /// Returns whether there is a backlog and room for it. Later room wakes the task of `context`.
    pub fn can_flush(&self, context: &mut Context<'_>) -> bool {
        let is_writable = |(socket, _): &(UdpSocket, _)| {
            matches!(socket.poll_send_ready(context), Poll::Ready(Ok(())))
        };
        self.has_backlog() && self.bound.as_ref().is_some_and(is_writable)
    }

    /// Returns the datagrams for which the socket's buffer had no room.
    fn write_datagrams(
        &self,
        destination: SocketAddr,
        mut bytes: &[u8],
        mut lengths: &[usize],
    ) -> Option<Datagrams> {
        let (socket, state) = self.bound.as_ref()?;
        while let Some(&segment_bytes) = lengths.first() {
            // The datagrams of one write have one length, except for a shorter last one.
            let equal_count = lengths.iter().take_while(|&&it| it == segment_bytes).count();
            let has_shorter = lengths.get(equal_count).is_some_and(|&it| it < segment_bytes);
            let max_count = state.max_gso_segments().min(MAX_WRITE_BYTES / segment_bytes);
            let count = (equal_count + usize::from(has_shorter)).min(max_count);
            let (contents, remainder) = bytes.split_at(lengths[..count].iter().sum());
            let segment_size = (count > 1).then_some(segment_bytes);
            let transmit =
                Transmit { destination, ecn: None, contents, segment_size, src_ip: None };
            match socket.try_io(Interest::WRITABLE, || state.try_send(socket.into(), &transmit)) {
                Ok(()) => {}
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    return Some(Datagrams { bytes: bytes.into(), lengths: lengths.into() });
                }
                Err(error) => tracing::trace!(%destination, %error, "cannot send datagrams"),
            }
            (lengths, bytes) = (&lengths[count..], remainder);
        }
        None
    }
}

fn bind_socket(address: SocketAddr) -> io::Result<(UdpSocket, UdpSocketState)> {
    let socket = std::net::UdpSocket::bind(address)?;
    socket.set_nonblocking(true)?;
    let socket = UdpSocket::from_std(socket)?;
    let state = UdpSocketState::new((&socket).into())?;
    state.set_send_buffer_size((&socket).into(), UDP_BUFFER_BYTES)?;
    state.set_recv_buffer_size((&socket).into(), MAX_RECEIVE_BUFFER_BYTES)?;
    // Linux reports twice the size that was set (socket(7)).
    let divisor = if cfg!(target_os = "linux") { 2 } else { 1 };
    let buffer_bytes = state.recv_buffer_size((&socket).into())? / divisor;
    if buffer_bytes < UDP_BUFFER_BYTES {
        tracing::warn!(
            buffer_bytes,
            "the UDP receive buffer is small, so links will fall back to TCP under load: set \
             net.core.rmem_max to at least {UDP_BUFFER_BYTES}"
        );
    }
    Ok((socket, state))
}

#[cfg(test)]
mod tests {
    use std::future::poll_fn;

    use super::*;

    #[tokio::test]
    async fn datagrams_wait_behind_a_backlog_and_then_leave_in_order() {
        let receiver = UdpSocket::bind("127.0.0.1:0").await.unwrap();
        let destination = receiver.local_addr().unwrap();
        let mut socket = SharedSocket::new("127.0.0.1:0".parse().ok());
        let datagrams = Datagrams { bytes: vec![0], lengths: vec![1].into() };
        socket.backlog.push_back((destination, datagrams));
        socket.send_datagrams(destination, &[1], &[1]);
        poll_fn(|it| if socket.flush_backlog(it) { Poll::Ready(()) } else { Poll::Pending }).await;
        socket.send_datagrams(destination, &[2], &[1]);
        for expected in 0..3 {
            let mut buffer = [u8::MAX];
            receiver.recv(&mut buffer).await.unwrap();
            assert_eq!(buffer, [expected]);
        }
    }
}
