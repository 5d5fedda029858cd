//! The datagrams of the event loop: those of the socket, after the emulated network if there is one.

use std::net::SocketAddr;
use std::task::Context;

use kiravale_types::MemberId;
use quinn_udp::RecvMeta;
use tokio::time::Instant;

use super::udp_socket::SharedSocket;
use crate::Transport;
use crate::session::Datagrams;

pub(super) struct DatagramIo {
    pub socket: SharedSocket,
    #[cfg(feature = "fault-injection")]
    delay_queues: super::emulated::DelayQueues,
}

#[cfg_attr(not(feature = "fault-injection"), expect(unused_variables))]
impl DatagramIo {
    pub fn new(transport: &Transport, address: Option<SocketAddr>) -> Self {
        Self {
            socket: SharedSocket::new(address),
            #[cfg(feature = "fault-injection")]
            delay_queues: super::emulated::DelayQueues::new(transport.get_emulator().clone()),
        }
    }

    /// Passes on the source, the bytes and the arrival time of each datagram. Returns whether the
    /// socket may have been full, in which case it may hold more.
    pub fn receive_datagrams(
        &mut self,
        context: &mut Context<'_>,
        mut handle_datagram: impl FnMut(SocketAddr, &mut [u8], Instant),
    ) -> bool {
        let mut handle_read = |read: &RecvMeta, bytes: &mut [u8], now| {
            bytes.chunks_mut(read.stride.max(1)).for_each(|it| handle_datagram(read.addr, it, now));
        };
        let was_full = self.socket.receive_reads(context, |read, bytes, now| {
            #[cfg(feature = "fault-injection")]
            if self.delay_queues.delay_reception(read, bytes, now) {
                return;
            }
            handle_read(read, bytes, now);
        });
        #[cfg(feature = "fault-injection")]
        self.delay_queues.inbound.drain_arrivals(context, |(read, mut bytes), now| {
            handle_read(&read, &mut bytes, now);
        });
        was_full
    }

    /// Sends the encrypted `datagrams` to `peer`.
    pub fn send_datagrams(
        &mut self,
        peer: MemberId,
        destination: SocketAddr,
        datagrams: &Datagrams,
        now: Instant,
    ) {
        #[cfg(feature = "fault-injection")]
        if self.delay_queues.delay_transmission(peer, destination, datagrams, now) {
            return;
        }
        self.socket.send_datagrams(destination, &datagrams.bytes, &datagrams.lengths);
    }

    /// Lets the task of `context` be woken when the datagrams that have not left can do so.
    pub fn finish_round(&mut self, context: &mut Context<'_>) {
        #[cfg(feature = "fault-injection")]
        self.delay_queues.outbound.drain_arrivals(context, |(destination, datagrams), _| {
            self.socket.send_datagrams(destination, &datagrams.bytes, &datagrams.lengths);
        });
        if self.socket.can_flush(context) {
            context.waker().wake_by_ref();
        }
    }
}
