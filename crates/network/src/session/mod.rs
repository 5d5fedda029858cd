//! One reliable byte stream in each direction, over datagrams with parity and a TCP
//! connection. This is a state machine with no I/O; its clock is [`Session::handle_tick`].
//!
//! TCP stalls for a round trip after each lost packet, and BBR stalls every 10 s without one
//! (`journal/packet-loss.md`). So the stream is cut into numbered chunks, and those into shards of one
//! datagram each. Parity over a sliding window of shards restores the lost ones.
//!
//! | Event | Reaction |
//! |---|---|
//! | The peer confirms a probe | New chunks travel as datagrams, up to the length of its largest probe |
//! | The peer reports its packet loss | The rate of parity and the length of its window follow it |
//! | Chunks follow one another closely | More of the parity for each travels with the next ones |
//! | A chunk is incomplete when the second next one starts, or for a whole tick | The receiver requests it, and it is resent over TCP |
//! | A chunk is unacknowledged for 100 ms longer than recent ones, or for 600 ms | The sender announces its chunk count over TCP |
//! | Every 150 ms, with `announces_every_chunk` | It does so at once |
//! | No datagram of the last two announced chunks arrives, or over 5% are lost | All chunks travel over TCP, and probes resume after a backoff |
//! | The receiver's own socket overflows | It requests the lost chunks, but reports no loss and no blockage |
//! | No probe is confirmed for 2 s, or more is in flight than TCP's window would hold | Padding opens TCP's congestion window, once |
//! | The window is full | The sender waits until the peer has consumed chunks |
//!
//! The fallback to TCP is the circuit breaker (RFC 8084): a congested path is handed over to BBR. It
//! acts only on the receiver's report, so a peer that is merely slow causes no additional work.

mod counters;
mod loss;
mod packetizer;
mod parity;
mod path_meter;
mod reassembly;
mod receiver;
mod sender;
#[cfg(test)]
mod tests;
mod warm_up;
mod wire;

use std::io;
use std::time::Duration;

use bytes::Bytes;

use crate::socket::scale_timeout;
pub use counters::{LinkCounters, LinkEvent};
pub use loss::LossReport;
pub use path_meter::{PathMeasurement, PathReport};
pub use reassembly::ReceivedChunk;
use receiver::Receiver;
use sender::Sender;
pub use warm_up::PADDING_BYTES;
pub use wire::{
    ChunkParts, Datagrams, Feedback, MAX_CHUNK_BYTES, MAX_RECORD_BYTES, PREFIX_BYTES, PacketHeader,
    ProbeReceipt, Record, ShardHeader, SymbolHeader, TAG_BYTES, UDP_HEADER_BYTES,
};

/// The interval between calls to [`Session::handle_tick`].
pub const TICK_INTERVAL: Duration = Duration::from_millis(50);
/// A session that has sent nothing for this long sends a status.
const KEEPALIVE_TICK_COUNT: u32 = 20;
/// After this silence a session asks for a status over TCP, because the path may drop datagrams.
const PING_TICK_COUNT: u32 = 24;
/// The shortest time with no record and no chunk after which a session fails. Counting ticks, and
/// not elapsed time, keeps a pause of this process from counting in full.
const MIN_SILENCE_TIMEOUT: Duration = Duration::from_millis(3400);
/// Counted for each chunk in addition to its length, which bounds the number of chunks in a window.
const CHUNK_OVERHEAD_BYTES: usize = 256;
pub(crate) const ETHERNET_MTU: usize = 1500;

/// The settings of one side of a session.
#[derive(Debug, Clone, Copy)]
pub struct SessionOptions {
    /// How much may be sent ahead of the peer's consumer. Both peers must have the same value.
    pub window_bytes: usize,
    /// If set, the peer hears within 150 ms that chunks were sent, also on a path that has stopped
    /// carrying datagrams. Any reaction to feedback would take a round trip more.
    pub announces_every_chunk: bool,
    /// If set, one unacknowledged chunk waits for the next keepalive or chunk in either direction, so
    /// rare heartbeats need no packet besides their own. Both peers must have the same value.
    pub defers_single_acknowledgement: bool,
    /// The kernel's MTU for the peer. Probes show whether the path carries that much.
    pub mtu: usize,
    /// The length of the IP and UDP headers.
    pub header_bytes: usize,
}

/// Both directions of one connection. An error from any method ends the session.
pub struct Session {
    sender: Sender,
    receiver: Receiver,
    counters: LinkCounters,
    ticks_since_output: u32,
    ticks_since_input: u32,
    round_trip: Duration,
    is_ping_due: bool,
    is_padding_receipt_due: bool,
    unsent_standby: Option<bool>,
    unread_peer_standby: Option<bool>,
}

impl SessionOptions {
    /// Returns the options for IPv4 over Ethernet.
    pub const fn new(window_bytes: usize) -> Self {
        Self {
            window_bytes,
            announces_every_chunk: false,
            defers_single_acknowledgement: false,
            mtu: ETHERNET_MTU,
            header_bytes: UDP_HEADER_BYTES,
        }
    }
}

impl Session {
    /// Creates a session that uses TCP.
    pub fn new(options: SessionOptions, counters: LinkCounters) -> Self {
        Self {
            sender: Sender::new(options, counters.clone()),
            receiver: Receiver::new(options, counters.clone()),
            counters,
            ticks_since_output: 0,
            ticks_since_input: 0,
            round_trip: Duration::ZERO,
            is_ping_due: false,
            is_padding_receipt_due: false,
            unsent_standby: None,
            unread_peer_standby: None,
        }
    }

    /// Sets the round trip of a handshake. The silence timeout follows it, or the delay of the last
    /// acknowledgement if that is shorter.
    pub fn set_round_trip(&mut self, round_trip: Duration) {
        self.round_trip = round_trip;
    }

    /// While `is_congested`, chunks get shorter symbols and less parity.
    pub fn set_uplink_congested(&mut self, is_congested: bool) {
        self.sender.set_uplink_congested(is_congested);
    }

    /// Changes [`SessionOptions::announces_every_chunk`].
    pub fn set_announces_every_chunk(&mut self, is_enabled: bool) {
        self.sender.set_announces_every_chunk(is_enabled);
    }

    /// Changes [`SessionOptions::mtu`], and probes the path again.
    pub fn set_mtu(&mut self, mtu: usize) {
        self.sender.set_mtu(mtu);
    }

    /// Sets the time, from any origin, at which the next datagrams leave or arrive.
    pub fn set_time(&mut self, now: Duration) {
        self.receiver.meter.set_time(now);
        self.sender.set_send_time(self.receiver.meter.get_time());
    }

    /// Returns what is new about the outbound and the inbound direction.
    pub fn take_path_measurements(&mut self) -> [Option<PathMeasurement>; 2] {
        self.receiver.meter.take_measurements()
    }

    /// Returns the time since the last record, keepalive, or chunk in the order of the stream.
    pub fn get_silence(&self) -> Duration {
        self.ticks_since_input * TICK_INTERVAL
    }

    /// Returns the length of the largest chunk that the path carries as datagrams.
    pub fn get_max_chunk_bytes(&self) -> usize {
        self.sender.get_max_chunk_bytes()
    }

    /// Returns whether the window has room for a chunk of [`Session::get_max_chunk_bytes`].
    pub fn has_capacity(&self) -> bool {
        self.sender.has_capacity()
    }

    /// Returns whether new chunks travel as datagrams.
    pub fn is_using_datagrams(&self) -> bool {
        self.sender.is_using_datagrams()
    }

    /// Appends the concatenation of `parts`, which has 1 to [`MAX_CHUNK_BYTES`] bytes, to the
    /// stream, and its datagrams to `output`. If it has none, [`Session::poll_record`] will yield it.
    ///
    /// With `is_unordered`, the peer need not hold it back while an earlier chunk is missing.
    pub fn send_chunk(
        &mut self,
        parts: impl IntoIterator<Item = Bytes>,
        is_unordered: bool,
        output: &mut Datagrams,
    ) {
        self.ticks_since_output = 0;
        self.sender.send_chunk(parts, is_unordered, || self.receiver.take_feedback(), output);
    }

    /// Lets padding raise TCP's window to about `window_bytes` if UDP is blocked. Otherwise it doubles the
    /// window once per `round_interval`, as far as the chunks in flight would need it.
    pub fn enable_warm_up(&mut self, window_bytes: usize, round_interval: Duration) {
        self.sender.warm_up = warm_up::WarmUp::new(window_bytes, round_interval);
    }

    /// Returns whether [`Session::send_padding`] has work.
    pub fn is_padding_due(&self) -> bool {
        self.sender.warm_up.needs_turn()
    }

    /// Lets [`Session::poll_record`] yield [`PADDING_BYTES`] of padding, if that is still due.
    pub fn send_padding(&mut self) {
        self.sender.warm_up.release_record();
    }

    /// Takes the input of another session with the same peer for an exchange of keepalives, unless this
    /// one waits for something. A peer that disagrees sends a ping.
    pub fn handle_peer_activity(&mut self) {
        if self.sender.is_idle() && self.receiver.is_idle() {
            (self.ticks_since_input, self.ticks_since_output) = (0, 0);
        }
    }

    /// Returns the next record to write to the TCP connection.
    pub fn poll_record(&mut self) -> Option<Record> {
        let record = if self.receiver.is_status_due() {
            self.ticks_since_output = 0;
            self.receiver.take_status()
        } else if std::mem::take(&mut self.is_ping_due) {
            Record::Ping
        } else if std::mem::take(&mut self.is_padding_receipt_due) {
            Record::PaddingReceipt
        } else if let Some(is_standby) = self.unsent_standby.take() {
            Record::Standby { is_standby }
        } else {
            let report = self.receiver.take_blockage_report();
            report.or_else(|| self.receiver.take_request()).or_else(|| self.sender.take_record())?
        };
        self.counters.add_events(LinkEvent::TcpRecord, 1);
        Some(record)
    }

    /// Returns the bytes of the chunks that [`Session::poll_record`] has yielded since the last
    /// call, and that were sent as datagrams before.
    pub fn take_resent_bytes(&mut self) -> usize {
        self.sender.take_resent_bytes()
    }

    /// Queues a [`Record::Standby`].
    pub fn announce_standby(&mut self, is_standby: bool) {
        self.unsent_standby = Some(is_standby);
    }

    /// Returns whether [`Session::take_peer_standby`] or [`Session::take_announcement`] may have a result.
    pub fn has_peer_event(&self) -> bool {
        self.unread_peer_standby.is_some() || self.receiver.has_new_announcement
    }

    /// Returns the value of the peer's last [`Record::Standby`], if that is new since the last call.
    pub fn take_peer_standby(&mut self) -> Option<bool> {
        self.unread_peer_standby.take()
    }

    /// Returns whether the peer has announced a missing chunk since the last call.
    pub fn take_announcement(&mut self) -> bool {
        self.receiver.take_announcement()
    }

    /// Returns whether the peer has reported since the last call that no datagram reaches it.
    pub fn take_blockage(&mut self) -> bool {
        self.sender.take_blockage()
    }

    /// Applies [`Session::take_blockage`] of another session on the same path.
    pub fn handle_blockage(&mut self) {
        self.sender.handle_blockage();
    }

    /// Attributes the next missing datagrams to the local socket, and not to the path.
    pub fn handle_socket_overflow(&mut self) {
        self.receiver.handle_socket_overflow();
    }

    /// Returns the datagrams that carry no new chunk.
    pub fn poll_datagrams(&mut self) -> Option<Datagrams> {
        self.sender.take_datagrams()
    }

    /// Returns whether [`Session::apply_parity`] has work.
    pub fn has_queued_parity(&self) -> bool {
        self.receiver.has_queued_parity()
    }

    /// Applies one parity symbol to the missing shards, which takes a pass over its window.
    pub fn apply_parity(&mut self) -> io::Result<()> {
        self.receiver.apply_parity()
    }

    /// Returns the next chunk of the peer's stream or, if that is missing, a later unordered one.
    pub fn poll_chunk(&mut self) -> Option<ReceivedChunk> {
        let chunk = self.receiver.take_chunk()?;
        // Only TCP fills the gap before an early chunk, so that chunk must not hide a stall of TCP.
        if !chunk.is_early() {
            self.ticks_since_input = 0;
        }
        Some(chunk)
    }

    /// Returns whether a `poll_` method has a result, or parity is queued.
    pub fn has_output(&self) -> bool {
        self.has_record()
            || self.has_chunk()
            || self.has_queued_parity()
            || self.sender.has_datagrams()
    }

    /// Returns whether [`Session::poll_chunk`] has work.
    pub fn has_chunk(&self) -> bool {
        self.receiver.has_chunk()
    }

    /// Returns whether [`Session::poll_record`] has a result, or will once the queued parity is applied.
    pub fn has_record(&self) -> bool {
        self.receiver.has_record()
            || self.sender.has_record()
            || self.unsent_standby.is_some()
            || self.is_ping_due
            || self.is_padding_receipt_due
    }

    /// Handles an encoded [`Record`] from the TCP connection.
    pub fn handle_record(&mut self, bytes: impl Into<Bytes>) -> io::Result<()> {
        self.ticks_since_input = 0;
        match Record::decode(&bytes.into())? {
            Record::Chunk { sequence, bytes } => {
                self.receiver.handle_chunk(sequence, bytes.into_bytes())
            }
            Record::Status { feedback, probe } => {
                self.handle_feedback(feedback)?;
                self.sender.handle_probe_confirmation(probe);
                Ok(())
            }
            Record::Request { start, end } => {
                self.sender.handle_request(start..end);
                Ok(())
            }
            Record::Announcement { sent_count } => self.receiver.handle_announcement(sent_count),
            Record::Padding { is_last, .. } => {
                self.is_padding_receipt_due |= is_last;
                Ok(())
            }
            Record::PaddingReceipt => {
                self.sender.warm_up.handle_acknowledgement();
                Ok(())
            }
            Record::Ping => {
                self.sender.announce_chunks();
                self.receiver.request_status();
                Ok(())
            }
            Record::Standby { is_standby } => {
                self.unread_peer_standby = Some(is_standby);
                Ok(())
            }
            Record::Blockage { start, end } => {
                self.sender.handle_blockage_report(start..end);
                Ok(())
            }
        }
    }

    /// Handles the plaintext of an authenticated datagram, which may be a replay. Returns whether
    /// `packet_number` is the highest so far.
    pub fn handle_packet(&mut self, packet_number: u64, mut plaintext: &[u8]) -> io::Result<bool> {
        let datagram_bytes = (PREFIX_BYTES + plaintext.len() + TAG_BYTES) as u16;
        let header = borsh::BorshDeserialize::deserialize(&mut plaintext);
        let lost_count = self.receiver.count_packet(packet_number);
        let is_newest = lost_count.is_some();
        match header.map_err(build_violation)? {
            PacketHeader::Probe { attempt, is_on_tcp } if is_newest => {
                self.receiver.handle_probe(ProbeReceipt { attempt, datagram_bytes }, is_on_tcp)
            }
            PacketHeader::Status { feedback, sent_count } if is_newest => {
                self.handle_feedback(feedback)?;
                self.receiver.peer_sent_count = sent_count;
                // A missing chunk needs TCP, whose stall this packet must not hide.
                if self.receiver.is_idle() {
                    self.ticks_since_input = 0;
                }
            }
            PacketHeader::Probe { .. } | PacketHeader::Status { .. } => {}
            PacketHeader::Symbols { feedback, send_time, symbols } => {
                if let Some(lost_count) = lost_count {
                    let wire_bytes = usize::from(datagram_bytes) + UDP_HEADER_BYTES;
                    self.receiver.meter.record_arrival(send_time, lost_count, wire_bytes);
                    self.handle_feedback(feedback)?;
                }
                self.receiver.handle_symbols(symbols, plaintext)?;
            }
        }
        Ok(is_newest)
    }

    /// Advances the time by [`TICK_INTERVAL`].
    pub fn handle_tick(&mut self) -> io::Result<()> {
        let round_trip = self.round_trip.min(self.sender.get_acknowledgement_delay());
        self.sender.handle_tick(round_trip);
        self.receiver.handle_tick();
        self.receiver.meter.handle_tick();
        self.ticks_since_output += 1;
        self.ticks_since_input += 1;
        self.is_ping_due |= self.ticks_since_input == PING_TICK_COUNT;
        if self.ticks_since_output >= KEEPALIVE_TICK_COUNT || self.receiver.is_acknowledgement_due()
        {
            self.ticks_since_output = 0;
            match self.is_using_datagrams() {
                true => self.sender.queue_status_packet(self.receiver.take_feedback()),
                false => self.receiver.request_status(),
            }
        }
        if self.get_silence() >= scale_timeout(MIN_SILENCE_TIMEOUT, round_trip) {
            return Err(io::Error::new(io::ErrorKind::TimedOut, "no keepalive"));
        }
        Ok(())
    }

    fn handle_feedback(&mut self, feedback: Feedback) -> io::Result<()> {
        self.receiver.meter.handle_report(feedback.path);
        self.sender.handle_feedback(feedback)
    }
}

fn build_violation(cause: impl ToString) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, cause.to_string())
}
