//! The sending half of a session: the window, the choice of path, and retransmission.

use std::collections::{BTreeSet, VecDeque};
use std::io;
use std::ops::Range;

use bytes::Bytes;
use kiravale_types::encoding::encode;

use super::parity::Layout;
use super::shard_cache::get_shards;
use super::wire::{BASE_SHARD_BYTES, SHARD_OVERHEAD_BYTES};
use super::{
    CHUNK_OVERHEAD_BYTES, ETHERNET_MTU, Feedback, LinkCounters, LinkEvent, MAX_CHUNK_BYTES,
    PacketHeader, Packets, ProbeReceipt, Record, SessionOptions, ShardHeader, build_violation,
};

/// The interval between announcements, and between copies to TCP.
const ANNOUNCEMENT_INTERVAL_TICK_COUNT: u64 = 3;
/// The age at which an unacknowledged chunk is announced. It exceeds an intercontinental round trip
/// plus the receiver's delay of an acknowledgement, so a working link rarely needs an announcement.
const OVERDUE_TICK_COUNT: u64 = 12;
/// The age of the oldest unacknowledged chunk at which TCP has a backlog.
const BACKLOG_TICK_COUNT: u64 = 30;
/// More loss than this indicates congestion, which parity would only increase.
const MAX_LOSS_PROBABILITY: f64 = 0.05;
/// A burst of loss can take all datagrams of one chunk.
const MIN_BLOCKED_CHUNK_COUNT: u64 = 2;
const BASE_DATAGRAM_BYTES: usize = BASE_SHARD_BYTES + SHARD_OVERHEAD_BYTES;
/// A jumbo frame holds the longest shard of any chunk.
const MAX_MTU: usize = 9000;
/// With one copy, a single loss would leave the link at a smaller length.
const PROBE_COPY_COUNT: usize = 2;
/// After this many small chunks in a tick, the next one is probably due within 15 ms.
const BUSY_CHUNK_COUNT: usize = 4;
/// The length prefix of a list.
const LENGTH_BYTES: usize = size_of::<u32>();
const PROBE_INTERVAL_TICK_COUNT: u64 = 10;
const MIN_BACKOFF_TICK_COUNT: u64 = 20;
/// Datagrams that worked for this long also reset the backoff.
const MAX_BACKOFF_TICK_COUNT: u64 = 640;

pub(super) struct Sender {
    options: SessionOptions,
    counters: LinkCounters,
    max_datagram_bytes: usize,
    /// The unacknowledged chunks, from `first_sequence`.
    chunks: VecDeque<SentChunk>,
    first_sequence: u64,
    unacknowledged_bytes: usize,
    /// The chunks that wait for the TCP connection.
    tcp_queue: BTreeSet<u64>,
    /// Every chunk before it has been requested or skipped, so a repeated request costs nothing.
    request_end: u64,
    resent_bytes: usize,
    /// The last chunks, each with the number of datagrams that must still repeat it.
    repeated_chunks: VecDeque<(Bytes, usize)>,
    /// The small chunks of this tick and of the last one.
    small_chunk_counts: [usize; 2],
    /// Probes, and repetitions that found no new chunk to travel with.
    pending_packets: VecDeque<Packets>,
    /// The feedback of the last datagram.
    feedback: Feedback,
    /// One more than the last sequence number that was sent as datagrams.
    datagram_end: u64,
    /// The count of the last announcement, which waits for the connection if `is_announcement_due`.
    announced_count: u64,
    is_announcement_due: bool,
    is_blockage_reported: bool,
    path: Path,
    probe_attempt: u64,
    backoff_tick_count: u64,
    loss_probability: f64,
    tick: u64,
}

struct SentChunk {
    parts: Vec<Bytes>,
    chunk_bytes: usize,
    sent_tick: u64,
    is_in_datagrams: bool,
    is_on_tcp: bool,
    is_unordered: bool,
}

enum Path {
    Tcp { next_probe_tick: u64 },
    Datagrams { start_tick: u64, start_sequence: u64 },
}

impl Sender {
    pub fn new(options: SessionOptions, counters: LinkCounters) -> Self {
        let mut sender = Self {
            options,
            counters,
            max_datagram_bytes: BASE_DATAGRAM_BYTES,
            chunks: VecDeque::new(),
            first_sequence: 0,
            unacknowledged_bytes: 0,
            tcp_queue: BTreeSet::new(),
            request_end: 0,
            resent_bytes: 0,
            repeated_chunks: VecDeque::new(),
            small_chunk_counts: [0; 2],
            pending_packets: VecDeque::new(),
            feedback: Feedback { consumed_count: 0, loss: 0 },
            datagram_end: 0,
            announced_count: 0,
            is_announcement_due: false,
            is_blockage_reported: false,
            path: Path::Tcp { next_probe_tick: 0 },
            probe_attempt: 1,
            backoff_tick_count: 0,
            loss_probability: 0.0,
            tick: 0,
        };
        sender.queue_probes();
        sender
    }

    pub fn has_capacity(&self) -> bool {
        self.unacknowledged_bytes + MAX_CHUNK_BYTES + CHUNK_OVERHEAD_BYTES
            <= self.options.window_bytes
    }

    pub fn is_using_datagrams(&self) -> bool {
        matches!(self.path, Path::Datagrams { .. })
    }

    pub fn has_output(&self) -> bool {
        !self.pending_packets.is_empty() || self.is_announcement_due || !self.tcp_queue.is_empty()
    }

    pub fn send_chunk(
        &mut self,
        parts: Vec<Bytes>,
        is_unordered: bool,
        take_feedback: impl FnOnce() -> Feedback,
    ) -> Option<Packets> {
        let (sequence, is_on_tcp) = (self.get_next_sequence(), !self.is_using_datagrams());
        let chunk_bytes = parts.iter().map(Bytes::len).sum();
        let chunk = SentChunk {
            parts,
            chunk_bytes,
            sent_tick: self.tick,
            is_in_datagrams: !is_on_tcp,
            is_on_tcp,
            is_unordered,
        };
        if is_on_tcp || !self.can_repeat_with(chunk_bytes) {
            self.flush_repetitions();
        }
        let datagrams = if is_on_tcp {
            self.tcp_queue.insert(sequence);
            None
        } else {
            (self.datagram_end, self.feedback) = (sequence + 1, take_feedback());
            let layout = Layout::fit_path(chunk_bytes, self.max_datagram_bytes);
            let parity_count = layout.choose_parity_count(self.loss_probability);
            let packets = match self.can_repeat_with(chunk_bytes) {
                true => self.send_small_chunk(chunk.parts.concat().into(), 1 + parity_count),
                false => chunk.build_packets(sequence, layout, self.feedback, parity_count),
            };
            self.counters.add_events(LinkEvent::DataDatagram, layout.data_count);
            self.counters
                .add_events(LinkEvent::ParityDatagram, packets.get_count() - layout.data_count);
            Some(packets)
        };
        self.counters.add_events(LinkEvent::SentChunk, 1);
        self.counters.add_events(LinkEvent::SentByte, chunk_bytes);
        self.unacknowledged_bytes += chunk_bytes + CHUNK_OVERHEAD_BYTES;
        self.chunks.push_back(chunk);
        datagrams
    }

    pub fn take_record(&mut self) -> Option<Record> {
        if std::mem::take(&mut self.is_announcement_due) {
            return Some(Record::Announcement { sent_count: self.announced_count });
        }
        let sequence = self.tcp_queue.pop_first()?;
        let chunk = &self.chunks[(sequence - self.first_sequence) as usize];
        if chunk.is_in_datagrams {
            self.resent_bytes += chunk.chunk_bytes;
            self.counters.add_events(LinkEvent::ResentChunk, 1);
        }
        Some(Record::Chunk { sequence, bytes: chunk.parts.concat().into() })
    }

    pub fn take_resent_bytes(&mut self) -> usize {
        std::mem::take(&mut self.resent_bytes)
    }

    pub fn take_blockage(&mut self) -> bool {
        std::mem::take(&mut self.is_blockage_reported)
    }

    pub fn take_packets(&mut self) -> Option<Packets> {
        self.pending_packets.pop_front()
    }

    /// There is no probe while TCP has a backlog, because datagrams would only queue behind it.
    fn queue_probes(&mut self) {
        let has_backlog = self.is_unacknowledged_for(self.first_sequence, BACKLOG_TICK_COUNT);
        let is_mtu_too_small = self.options.mtu < self.options.header_bytes + BASE_DATAGRAM_BYTES;
        let Path::Tcp { next_probe_tick } = &mut self.path else { return };
        if self.tick < *next_probe_tick || has_backlog || is_mtu_too_small {
            return;
        }
        *next_probe_tick = self.tick + PROBE_INTERVAL_TICK_COUNT;
        let header = PacketHeader::Probe { attempt: self.probe_attempt };
        // The smallest is last, because it restarts the peer's loss estimate.
        let mut lengths =
            vec![self.fit_datagram(MAX_MTU), self.fit_datagram(ETHERNET_MTU), BASE_DATAGRAM_BYTES];
        lengths.dedup();
        let probes = lengths.into_iter().map(|datagram_bytes| {
            let body_bytes = datagram_bytes - SHARD_OVERHEAD_BYTES;
            Packets { header, bodies: vec![0; PROBE_COPY_COUNT * body_bytes].into(), body_bytes }
        });
        self.pending_packets.extend(probes);
    }

    /// A datagram above the kernel's MTU would make `quinn_udp` turn off segmentation offload for
    /// all peers, so the peer's claim is capped.
    pub fn handle_probe_confirmation(&mut self, probe: ProbeReceipt) {
        if probe.attempt == self.probe_attempt && !self.is_using_datagrams() {
            self.max_datagram_bytes = usize::from(probe.datagram_bytes)
                .clamp(BASE_DATAGRAM_BYTES, self.fit_datagram(MAX_MTU));
            let start_sequence = self.get_next_sequence();
            self.path = Path::Datagrams { start_tick: self.tick, start_sequence };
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
            self.tcp_queue.remove(&self.first_sequence);
            self.first_sequence += 1;
        }
        self.loss_probability = f64::from(feedback.loss) / 65536.0;
        if self.loss_probability > MAX_LOSS_PROBABILITY {
            self.fall_back_to_tcp("the packet loss exceeds 5%");
        }
        Ok(())
    }

    pub fn handle_request(&mut self, sequences: Range<u64>) {
        let start = sequences.start.max(self.first_sequence).max(self.request_end);
        let end = sequences.end.min(self.get_next_sequence());
        self.request_end = self.request_end.max(end);
        self.move_to_tcp(start..end);
    }

    /// Chunks from before the last probe say nothing about the path now.
    pub fn handle_blockage_report(&mut self, sequences: Range<u64>) {
        if let Path::Datagrams { start_sequence, .. } = self.path
            && sequences.end.saturating_sub(sequences.start.max(start_sequence))
                >= MIN_BLOCKED_CHUNK_COUNT
        {
            self.is_blockage_reported = true;
            self.handle_blockage();
        }
    }

    pub fn handle_blockage(&mut self) {
        self.fall_back_to_tcp("no datagram arrives");
        self.move_to_tcp(self.first_sequence..self.get_next_sequence());
    }

    pub fn handle_tick(&mut self) {
        self.tick += 1;
        self.queue_probes();
        if self.small_chunk_counts[0] < BUSY_CHUNK_COUNT {
            self.flush_repetitions();
        }
        self.small_chunk_counts = [0, self.small_chunk_counts[0]];
        let unannounced = self.announced_count.max(self.first_sequence)..self.datagram_end;
        let min_age = if self.options.has_tcp_copies { 0 } else { OVERDUE_TICK_COUNT };
        if self.tick.is_multiple_of(ANNOUNCEMENT_INTERVAL_TICK_COUNT)
            && !unannounced.is_empty()
            && self.is_unacknowledged_for(unannounced.start, min_age)
        {
            (self.announced_count, self.is_announcement_due) = (unannounced.end, true);
            if self.options.has_tcp_copies {
                self.move_to_tcp(unannounced);
            }
        }
    }

    /// Returns whether one datagram holds a chunk of `chunk_bytes` and those to be repeated.
    fn can_repeat_with(&self, chunk_bytes: usize) -> bool {
        let lengths =
            self.repeated_chunks.iter().map(|(bytes, _)| bytes.len()).chain([chunk_bytes]);
        let list_bytes = LENGTH_BYTES + lengths.map(|length| LENGTH_BYTES + length).sum::<usize>();
        list_bytes <= BASE_SHARD_BYTES
    }

    /// On a busy link the further copies travel with the next chunks, which saves their datagrams
    /// and puts them beyond a burst of loss.
    fn send_small_chunk(&mut self, bytes: Bytes, copy_count: usize) -> Packets {
        self.repeated_chunks.push_back((bytes, copy_count));
        self.small_chunk_counts[0] += 1;
        let is_busy = self.small_chunk_counts[1] >= BUSY_CHUNK_COUNT;
        self.repeat_chunks(if is_busy { 1 } else { copy_count })
    }

    fn flush_repetitions(&mut self) {
        if let Some(copy_count) = self.repeated_chunks.iter().map(|&(_, count)| count).max() {
            let packets = self.repeat_chunks(copy_count);
            self.counters.add_events(LinkEvent::ParityDatagram, copy_count);
            self.pending_packets.push_back(packets);
        }
    }

    fn repeat_chunks(&mut self, datagram_count: usize) -> Packets {
        let first_sequence = self.datagram_end - self.repeated_chunks.len() as u64;
        let body = encode(&self.repeated_chunks.iter().map(|(bytes, _)| bytes).collect::<Vec<_>>());
        for (_, copy_count) in &mut self.repeated_chunks {
            *copy_count = copy_count.saturating_sub(datagram_count);
        }
        while self.repeated_chunks.pop_front_if(|(_, copy_count)| *copy_count == 0).is_some() {}
        let header = PacketHeader::Chunks { feedback: self.feedback, first_sequence };
        Packets { header, bodies: body.repeat(datagram_count).into(), body_bytes: body.len() }
    }

    fn fit_datagram(&self, mtu: usize) -> usize {
        mtu.min(self.options.mtu).saturating_sub(self.options.header_bytes).max(BASE_DATAGRAM_BYTES)
    }

    fn get_next_sequence(&self) -> u64 {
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
        self.path = Path::Tcp { next_probe_tick: self.tick + self.backoff_tick_count };
        self.probe_attempt += 1;
        self.counters.add_events(LinkEvent::Fallback, 1);
        tracing::debug!(cause, self.backoff_tick_count, "a link falls back from datagrams to TCP");
    }
}

impl SentChunk {
    fn build_packets(
        &self,
        sequence: u64,
        layout: Layout,
        feedback: Feedback,
        parity_count: usize,
    ) -> Packets {
        let (chunk_bytes, index) = (self.chunk_bytes as u16, 0);
        let shard = ShardHeader {
            sequence,
            chunk_bytes,
            data_count: layout.data_count as u8,
            parity_count: parity_count as u8,
            is_unordered: self.is_unordered,
            index,
        };
        Packets {
            header: PacketHeader::Shard { feedback, shard },
            bodies: get_shards(&self.parts, layout, parity_count),
            body_bytes: layout.shard_bytes,
        }
    }
}
