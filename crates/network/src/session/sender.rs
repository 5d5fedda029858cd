//! The sending half of a session: the window, the choice of path, and retransmission.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use super::packetizer::{MAX_SYMBOL_BYTES, Packetizer};
use super::warm_up::{PADDING_BYTES, WarmUp};
use super::wire::{BASE_SYMBOL_BYTES, SYMBOL_OVERHEAD_BYTES};
use super::{
    CHUNK_OVERHEAD_BYTES, ChunkParts, Datagrams, ETHERNET_MTU, Feedback, KEEPALIVE_TICK_COUNT,
    LinkCounters, LinkEvent, PacketHeader, ProbeReceipt, Record, SessionOptions, TICK_INTERVAL,
    build_violation,
};

/// The interval between announcements.
const ANNOUNCEMENT_INTERVAL_TICK_COUNT: u64 = 3;
/// The greatest age at which an unacknowledged chunk is announced. It exceeds an intercontinental round
/// trip plus the receiver's delay of an acknowledgement, so a working link rarely needs an announcement.
const OVERDUE_TICK_COUNT: u64 = 12;
/// A chunk is also overdue once it is this much older than any recent one at its acknowledgement.
const OVERDUE_MARGIN_TICK_COUNT: u64 = 2;
/// That recent age falls by one tick in this time.
const AGE_DECAY_TICK_COUNT: u64 = 20;
/// The age of the oldest unacknowledged chunk, beyond the round trip, at which TCP has a backlog.
const BACKLOG_TICK_COUNT: u64 = 30;
/// More loss than this indicates congestion, which parity would only increase.
const MAX_LOSS_PROBABILITY: f64 = 0.05;
/// A burst of loss can take all datagrams of one chunk.
const MIN_BLOCKED_CHUNK_COUNT: usize = 2;
/// On a path with long bursts, up to this many chunks must be missing.
const MAX_BLOCKED_CHUNK_COUNT: usize = 16;
/// The accepted probability that a chunk starts a burst that counts as a blockage.
const FALSE_BLOCKAGE_PROBABILITY: f64 = 1e-5;
const BASE_DATAGRAM_BYTES: usize = BASE_SYMBOL_BYTES + SYMBOL_OVERHEAD_BYTES;
const MAX_DATAGRAM_BYTES: usize = MAX_SYMBOL_BYTES + SYMBOL_OVERHEAD_BYTES;
const JUMBO_FRAME_MTU: usize = 9000;
/// With one copy, a single loss would leave the link at a smaller length. That costs little up to
/// [`ETHERNET_MTU`] and above [`JUMBO_FRAME_MTU`], where one copy is sent.
const PROBE_COPY_COUNT: usize = 2;
const PROBE_INTERVAL_TICK_COUNT: u64 = 10;
/// The interval doubles after each unconfirmed round of probes but the first, up to 32 s. At the shortest
/// one, the sessions of 30 peers send over 5 Mbit/s.
const MAX_PROBE_DOUBLING_COUNT: u32 = 6;
/// This round of probes leaves 2 s after the first. If none is confirmed by then, UDP counts as blocked.
const BLOCKED_ROUND_COUNT: u32 = 4;
const MIN_BACKOFF_TICK_COUNT: u64 = 20;
/// Datagrams that worked for this long also reset the backoff.
const MAX_BACKOFF_TICK_COUNT: u64 = 640;

pub(super) struct Sender {
    pub warm_up: WarmUp,
    options: SessionOptions,
    counters: LinkCounters,
    packetizer: Packetizer,
    /// The unacknowledged chunks, from `first_sequence`.
    chunks: VecDeque<SentChunk>,
    first_sequence: u64,
    /// Their parts, in one ring so that a chunk needs no allocation.
    parts: VecDeque<Bytes>,
    acknowledged_part_count: usize,
    unacknowledged_bytes: usize,
    acknowledgement_delay: Duration,
    overdue_tick_count: u64,
    /// The chunks that wait for the TCP connection.
    tcp_queue: BTreeSet<u64>,
    /// Every chunk before it has been requested or skipped, so a repeated request costs nothing.
    request_end: u64,
    resent_bytes: usize,
    /// Probes, and parity that found no new chunk to travel with.
    pending_datagrams: Datagrams,
    /// One more than the last sequence number that was sent as datagrams.
    datagram_end: u64,
    /// The count of the last announcement, which waits for the connection if `is_announcement_due`.
    announced_count: u64,
    is_announcement_due: bool,
    next_announcement_tick: u64,
    is_blockage_reported: bool,
    path: Path,
    probe_attempt: u64,
    next_probe_tick: u64,
    unconfirmed_round_count: u32,
    /// Set from a request until a probe has shown which lengths still arrive.
    is_mtu_uncertain: bool,
    backoff_tick_count: u64,
    tick: u64,
}

struct SentChunk {
    /// Counted from the start of the session.
    part_numbers: Range<usize>,
    chunk_bytes: usize,
    sent_tick: u64,
    is_in_datagrams: bool,
    is_on_tcp: bool,
}

enum Path {
    Tcp,
    Datagrams { start_tick: u64, start_sequence: u64 },
}

impl Sender {
    pub fn new(options: SessionOptions, counters: LinkCounters) -> Self {
        let mut sender = Self {
            warm_up: WarmUp::default(),
            options,
            packetizer: Packetizer::new(counters.clone()),
            counters,
            chunks: VecDeque::new(),
            first_sequence: 0,
            parts: VecDeque::new(),
            acknowledged_part_count: 0,
            unacknowledged_bytes: 0,
            acknowledgement_delay: Duration::MAX,
            overdue_tick_count: OVERDUE_TICK_COUNT,
            tcp_queue: BTreeSet::new(),
            request_end: 0,
            resent_bytes: 0,
            pending_datagrams: Datagrams::default(),
            datagram_end: 0,
            announced_count: 0,
            is_announcement_due: false,
            next_announcement_tick: 0,
            is_blockage_reported: false,
            path: Path::Tcp,
            next_probe_tick: 0,
            unconfirmed_round_count: 0,
            is_mtu_uncertain: false,
            probe_attempt: 1,
            backoff_tick_count: 0,
            tick: 0,
        };
        sender.queue_probes(Duration::ZERO);
        sender
    }

    pub fn set_send_time(&mut self, send_time: u16) {
        self.packetizer.send_time = send_time;
    }

    pub fn set_uplink_congested(&mut self, is_congested: bool) {
        self.packetizer.is_uplink_congested = is_congested;
    }

    pub fn set_announces_every_chunk(&mut self, is_enabled: bool) {
        self.options.announces_every_chunk = is_enabled;
    }

    pub fn set_mtu(&mut self, mtu: usize) {
        (self.options.mtu, self.is_mtu_uncertain) = (mtu, true);
        self.probe_attempt += 1;
    }

    pub fn queue_status_packet(&mut self, feedback: Feedback) {
        let header = PacketHeader::Status { feedback, sent_count: self.get_next_sequence() };
        self.pending_datagrams.append_packet(header, &[]);
    }

    pub fn get_max_chunk_bytes(&self) -> usize {
        self.packetizer.get_max_chunk_bytes()
    }

    pub fn has_capacity(&self) -> bool {
        self.unacknowledged_bytes + self.get_max_chunk_bytes() + CHUNK_OVERHEAD_BYTES
            <= self.options.window_bytes
    }

    /// Returns the age of the last chunk at its acknowledgement: an upper bound of the round trip.
    pub fn get_acknowledgement_delay(&self) -> Duration {
        self.acknowledgement_delay
    }

    pub fn is_using_datagrams(&self) -> bool {
        matches!(self.path, Path::Datagrams { .. })
    }

    pub fn is_idle(&self) -> bool {
        self.chunks.is_empty()
    }

    pub fn has_record(&self) -> bool {
        self.is_announcement_due || !self.tcp_queue.is_empty() || self.warm_up.has_record()
    }

    pub fn has_datagrams(&self) -> bool {
        !self.pending_datagrams.is_empty()
    }

    pub fn send_chunk(
        &mut self,
        parts: impl IntoIterator<Item = Bytes>,
        is_unordered: bool,
        take_feedback: impl FnOnce() -> Feedback,
        output: &mut Datagrams,
    ) {
        let first_index = self.parts.len();
        self.parts.extend(parts);
        let parts = self.parts.range(first_index..).map(|part| &part[..]);
        let first_number = self.acknowledged_part_count + first_index;
        let part_numbers = first_number..first_number + parts.len();
        let (sequence, chunk_bytes) =
            (self.get_next_sequence(), parts.clone().map(<[u8]>::len).sum());
        // The path may have changed since the caller cut the chunk.
        let is_in_datagrams =
            self.is_using_datagrams() && chunk_bytes <= self.get_max_chunk_bytes();
        if is_in_datagrams {
            (self.datagram_end, self.packetizer.feedback) = (sequence + 1, take_feedback());
            self.packetizer.write_chunk(sequence, chunk_bytes, parts, is_unordered, output);
        } else {
            self.tcp_queue.insert(sequence);
        }
        self.counters.add_events(LinkEvent::SentChunk, 1);
        self.counters.add_events(LinkEvent::SentByte, chunk_bytes);
        self.unacknowledged_bytes += chunk_bytes + CHUNK_OVERHEAD_BYTES;
        let (sent_tick, is_on_tcp) = (self.tick, !is_in_datagrams);
        self.chunks.push_back(SentChunk {
            part_numbers,
            chunk_bytes,
            sent_tick,
            is_in_datagrams,
            is_on_tcp,
        });
    }

    pub fn take_record(&mut self) -> Option<Record> {
        if std::mem::take(&mut self.is_announcement_due) {
            return Some(Record::Announcement { sent_count: self.announced_count });
        }
        let Some(sequence) = self.tcp_queue.pop_first() else { return self.warm_up.take_record() };
        let chunk = &self.chunks[(sequence - self.first_sequence) as usize];
        if chunk.is_in_datagrams {
            self.resent_bytes += chunk.chunk_bytes;
            self.counters.add_events(LinkEvent::ResentChunk, 1);
        }
        let parts =
            chunk.part_numbers.clone().map(|it| &self.parts[it - self.acknowledged_part_count]);
        Some(Record::Chunk { sequence, bytes: ChunkParts(parts.cloned().collect()) })
    }

    pub fn take_resent_bytes(&mut self) -> usize {
        std::mem::take(&mut self.resent_bytes)
    }

    pub fn take_blockage(&mut self) -> bool {
        std::mem::take(&mut self.is_blockage_reported)
    }

    pub fn take_datagrams(&mut self) -> Option<Datagrams> {
        (!self.pending_datagrams.is_empty()).then(|| std::mem::take(&mut self.pending_datagrams))
    }

    /// There is no probe while TCP has a backlog, because datagrams would only queue behind it.
    fn queue_probes(&mut self, round_trip: Duration) {
        let backlog_age = BACKLOG_TICK_COUNT + round_trip.div_duration_f64(TICK_INTERVAL) as u64;
        let has_backlog = self.is_unacknowledged_for(self.first_sequence, backlog_age);
        let is_mtu_too_small = self.options.mtu < self.options.header_bytes + BASE_DATAGRAM_BYTES;
        if self.tick < self.next_probe_tick || has_backlog || is_mtu_too_small {
            return;
        }
        let doubling_count =
            self.unconfirmed_round_count.saturating_sub(1).min(MAX_PROBE_DOUBLING_COUNT);
        self.next_probe_tick = self.tick + (PROBE_INTERVAL_TICK_COUNT << doubling_count);
        self.unconfirmed_round_count = self.unconfirmed_round_count.saturating_add(1);
        let header = PacketHeader::Probe {
            attempt: self.probe_attempt,
            is_on_tcp: !self.is_using_datagrams(),
        };
        // The smallest is last, because it restarts the peer's loss estimate.
        let mtus = [self.options.mtu, JUMBO_FRAME_MTU, ETHERNET_MTU, 0];
        let mut lengths = Vec::from(mtus.map(|mtu| self.fit_datagram(mtu)));
        lengths.dedup();
        for datagram_bytes in lengths {
            let padding = vec![0; datagram_bytes - SYMBOL_OVERHEAD_BYTES];
            let is_jumbo = (ETHERNET_MTU..JUMBO_FRAME_MTU).contains(&datagram_bytes);
            let copy_count = if is_jumbo { PROBE_COPY_COUNT } else { 1 };
            (0..copy_count).for_each(|_| self.pending_datagrams.append_packet(header, &[&padding]));
        }
    }

    /// A datagram above the kernel's MTU would make `quinn_udp` turn off segmentation offload for
    /// all peers, so the peer's claim is capped.
    pub fn handle_probe_confirmation(&mut self, probe: ProbeReceipt) {
        if probe.attempt == self.probe_attempt {
            (self.is_mtu_uncertain, self.unconfirmed_round_count) = (false, 0);
            let max_bytes = self.fit_datagram(self.options.mtu);
            let datagram_bytes =
                usize::from(probe.datagram_bytes).clamp(BASE_DATAGRAM_BYTES, max_bytes);
            self.packetizer.set_max_datagram_bytes(datagram_bytes);
            if !self.is_using_datagrams() {
                let start_sequence = self.get_next_sequence();
                self.path = Path::Datagrams { start_tick: self.tick, start_sequence };
            }
        }
    }

    pub fn handle_feedback(&mut self, feedback: Feedback) -> io::Result<()> {
        let (consumed_count, sent_count) = (feedback.consumed_count, self.get_next_sequence());
        if consumed_count > sent_count {
            let message = format!("{consumed_count} chunks are acknowledged, of {sent_count} sent");
            return Err(build_violation(message));
        }
        while self.first_sequence < consumed_count
            && let Some(chunk) = self.chunks.pop_front()
        {
            self.unacknowledged_bytes -= chunk.chunk_bytes + CHUNK_OVERHEAD_BYTES;
            self.acknowledgement_delay = (self.tick + 1 - chunk.sent_tick) as u32 * TICK_INTERVAL;
            let min_tick_count = self.tick - chunk.sent_tick + OVERDUE_MARGIN_TICK_COUNT;
            self.overdue_tick_count =
                self.overdue_tick_count.max(min_tick_count).min(OVERDUE_TICK_COUNT);
            if chunk.is_on_tcp {
                self.tcp_queue.remove(&self.first_sequence);
            }
            self.parts.drain(..chunk.part_numbers.len());
            self.acknowledged_part_count = chunk.part_numbers.end;
            self.first_sequence += 1;
        }
        self.packetizer.peer_loss = feedback.loss;
        if feedback.loss.get_loss_probability() > MAX_LOSS_PROBABILITY {
            self.fall_back_to_tcp("the packet loss exceeds 5%");
        }
        Ok(())
    }

    pub fn handle_request(&mut self, sequences: Range<u64>) {
        let start = sequences.start.max(self.first_sequence).max(self.request_end);
        let end = sequences.end.min(self.get_next_sequence());
        self.request_end = self.request_end.max(end);
        self.move_to_tcp(start..end);
        // A path that drops only the longest datagrams may never reach the loss of a fallback.
        if self.options.mtu > ETHERNET_MTU && !std::mem::replace(&mut self.is_mtu_uncertain, true) {
            self.probe_attempt += 1;
            self.next_probe_tick = self.next_probe_tick.max(self.tick + MIN_BACKOFF_TICK_COUNT);
        }
    }

    /// Chunks from before the last probe say nothing about the path now.
    pub fn handle_blockage_report(&mut self, sequences: Range<u64>) {
        let burst_length = self.packetizer.peer_loss.choose_parity_count(
            1,
            FALSE_BLOCKAGE_PROBABILITY,
            MAX_BLOCKED_CHUNK_COUNT,
        );
        if let Path::Datagrams { start_sequence, .. } = self.path
            && sequences.end.saturating_sub(sequences.start.max(start_sequence))
                >= burst_length.max(MIN_BLOCKED_CHUNK_COUNT) as u64
        {
            self.is_blockage_reported = true;
            self.handle_blockage();
        }
    }

    pub fn handle_blockage(&mut self) {
        self.fall_back_to_tcp("no datagram arrives");
        self.move_to_tcp(self.first_sequence..self.get_next_sequence());
    }

    pub fn handle_tick(&mut self, round_trip: Duration) {
        self.tick += 1;
        if self.is_mtu_uncertain || !self.is_using_datagrams() {
            self.queue_probes(round_trip);
        }
        let in_flight_bytes = if self.is_using_datagrams() { self.unacknowledged_bytes } else { 0 };
        let is_udp_blocked =
            !self.is_using_datagrams() && self.unconfirmed_round_count >= BLOCKED_ROUND_COUNT;
        // Chunks over TCP open its window themselves, and would wait behind padding.
        let is_unused = self.unacknowledged_bytes < PADDING_BYTES;
        self.warm_up.handle_tick(is_udp_blocked && is_unused, in_flight_bytes, round_trip);
        self.packetizer.handle_tick(&mut self.pending_datagrams);
        if self.tick.is_multiple_of(AGE_DECAY_TICK_COUNT)
            && self.acknowledgement_delay < (self.overdue_tick_count - 1) as u32 * TICK_INTERVAL
        {
            self.overdue_tick_count -= 1;
        }
        let first = self.announced_count.max(self.first_sequence);
        let is_overdue = match self.options {
            SessionOptions { announces_every_chunk: true, .. } => true,
            SessionOptions { defers_single_acknowledgement: true, .. } => {
                self.is_unacknowledged_for(
                    first.max(self.first_sequence + 1),
                    self.overdue_tick_count,
                ) || self.is_unacknowledged_for(
                    first,
                    u64::from(KEEPALIVE_TICK_COUNT) + OVERDUE_TICK_COUNT,
                )
            }
            _ => self.is_unacknowledged_for(first, self.overdue_tick_count),
        };
        if is_overdue && self.tick >= self.next_announcement_tick {
            self.announce_chunks();
        }
    }

    /// Announces the chunks that have left as datagrams, unless they are announced or acknowledged.
    pub fn announce_chunks(&mut self) {
        if self.announced_count.max(self.first_sequence) < self.datagram_end {
            (self.announced_count, self.is_announcement_due) = (self.datagram_end, true);
            self.next_announcement_tick = self.tick + ANNOUNCEMENT_INTERVAL_TICK_COUNT;
        }
    }

    fn fit_datagram(&self, mtu: usize) -> usize {
        let datagram_bytes = mtu.min(self.options.mtu).saturating_sub(self.options.header_bytes);
        datagram_bytes.clamp(BASE_DATAGRAM_BYTES, MAX_DATAGRAM_BYTES)
    }

    pub fn get_next_sequence(&self) -> u64 {
        self.first_sequence + self.chunks.len() as u64
    }

    fn is_unacknowledged_for(&self, sequence: u64, tick_count: u64) -> bool {
        let chunk = self.chunks.get((sequence - self.first_sequence) as usize);
        chunk.is_some_and(|chunk| self.tick >= chunk.sent_tick + tick_count)
    }

    /// Queues those of `sequences` that TCP has not carried.
    fn move_to_tcp(&mut self, sequences: Range<u64>) {
        for sequence in sequences {
            let chunk = &mut self.chunks[(sequence - self.first_sequence) as usize];
            if !std::mem::replace(&mut chunk.is_on_tcp, true) {
                self.tcp_queue.insert(sequence);
            }
        }
    }

    fn fall_back_to_tcp(&mut self, cause: &str) {
        let Path::Datagrams { start_tick, .. } = self.path else { return };
        let has_worked = self.tick - start_tick >= MAX_BACKOFF_TICK_COUNT;
        let tick_count = if has_worked { 0 } else { self.backoff_tick_count * 2 };
        self.backoff_tick_count = tick_count.clamp(MIN_BACKOFF_TICK_COUNT, MAX_BACKOFF_TICK_COUNT);
        (self.path, self.next_probe_tick) = (Path::Tcp, self.tick + self.backoff_tick_count);
        self.probe_attempt += 1;
        self.counters.add_events(LinkEvent::Fallback, 1);
        tracing::debug!(cause, self.backoff_tick_count, "a link falls back from datagrams to TCP");
    }
}
