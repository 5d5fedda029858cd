//! The receiving half of a session: reassembly, requests and acknowledgements.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use borsh::BorshDeserialize;
use bytes::Bytes;

use super::loss::LossEstimator;
use super::parity::Decoder;
use super::path_meter::PathMeter;
use super::reassembly::{ChunkBuffer, ReceivedChunk, RetainedChunks};
use super::wire::MAX_SHARD_COUNT;
use super::{
    CHUNK_OVERHEAD_BYTES, Feedback, LinkCounters, LinkEvent, MAX_CHUNK_BYTES, ProbeReceipt, Record,
    SessionOptions, ShardHeader, SymbolHeader, build_violation,
};

/// For this long after the socket was full, missing datagrams are attributed to it.
const OVERFLOW_TICK_COUNT: u32 = 5;
/// The longest wait of an acknowledgement for a datagram in its direction.
const ACKNOWLEDGEMENT_DELAY_TICK_COUNT: u32 = 5;
/// A status record is due when this fraction of the window is consumed and unacknowledged.
const WINDOW_ACKNOWLEDGEMENT_DIVISOR: usize = 16;

pub(super) struct Receiver {
    pub meter: PathMeter,
    /// The count in the peer's last status packet.
    pub peer_sent_count: u64,
    window_bytes: usize,
    defers_single_acknowledgement: bool,
    counters: LinkCounters,
    consumed_count: u64,
    /// The chunks from `consumed_count` of which something has arrived.
    chunks: BTreeMap<u64, ChunkBuffer>,
    retained_chunks: RetainedChunks,
    buffered_bytes: usize,
    /// The unordered chunks that were completed behind a gap.
    early_sequences: BTreeSet<u64>,
    /// One more than the highest sequence number in a datagram, now and at the last tick.
    seen_end: u64,
    seen_end_at_tick: u64,
    /// The announced chunk count: now, at the last tick, and when it was last compared with `seen_end`.
    announced_count: u64,
    announced_count_at_tick: u64,
    checked_count: u64,
    pub has_new_announcement: bool,
    blockage_report: Option<Record>,
    /// The remaining ticks of [`OVERFLOW_TICK_COUNT`].
    overflow_tick_count: u32,
    /// Every incomplete chunk before it has been requested.
    requested_end: u64,
    /// Every incomplete chunk before it is considered lost.
    lost_end: u64,
    unacknowledged_bytes: usize,
    acknowledged_count: u64,
    /// The ticks for which an acknowledgement has waited.
    unacknowledged_tick_count: u32,
    is_status_due: bool,
    probe: ProbeReceipt,
    next_packet_number: u64,
    loss: LossEstimator,
    decoder: Decoder<ShardHeader>,
}

impl Receiver {
    pub fn new(options: SessionOptions, counters: LinkCounters) -> Self {
        Self {
            meter: PathMeter::default(),
            peer_sent_count: 0,
            window_bytes: options.window_bytes,
            defers_single_acknowledgement: options.defers_single_acknowledgement,
            counters,
            consumed_count: 0,
            chunks: BTreeMap::new(),
            retained_chunks: RetainedChunks::default(),
            buffered_bytes: 0,
            early_sequences: BTreeSet::new(),
            seen_end: 0,
            seen_end_at_tick: 0,
            announced_count: 0,
            announced_count_at_tick: 0,
            checked_count: 0,
            has_new_announcement: false,
            blockage_report: None,
            overflow_tick_count: 0,
            requested_end: 0,
            lost_end: 0,
            unacknowledged_bytes: 0,
            acknowledged_count: 0,
            unacknowledged_tick_count: 0,
            is_status_due: false,
            probe: ProbeReceipt::default(),
            next_packet_number: 0,
            loss: LossEstimator::default(),
            decoder: Decoder::default(),
        }
    }

    pub fn is_status_due(&self) -> bool {
        self.is_status_due
    }

    pub fn request_status(&mut self) {
        self.is_status_due = true;
    }

    pub fn is_acknowledgement_due(&self) -> bool {
        self.unacknowledged_tick_count >= ACKNOWLEDGEMENT_DELAY_TICK_COUNT
    }

    /// Returns whether it has consumed every chunk that it knows of.
    pub fn is_idle(&self) -> bool {
        self.consumed_count >= self.peer_sent_count.max(self.announced_count)
            && self.chunks.is_empty()
    }

    pub fn has_record(&self) -> bool {
        self.is_status_due || self.blockage_report.is_some() || self.requested_end < self.lost_end
    }

    pub fn has_chunk(&self) -> bool {
        !self.chunks.is_empty()
            && (!self.early_sequences.is_empty() || self.is_complete(self.consumed_count))
    }

    pub fn take_feedback(&mut self) -> Feedback {
        (self.unacknowledged_bytes, self.unacknowledged_tick_count) = (0, 0);
        self.acknowledged_count = self.consumed_count;
        Feedback {
            consumed_count: self.consumed_count,
            loss: self.loss.build_report(),
            path: self.meter.take_report(),
        }
    }

    pub fn take_status(&mut self) -> Record {
        self.is_status_due = false;
        Record::Status { feedback: self.take_feedback(), probe: self.probe }
    }

    pub fn take_announcement(&mut self) -> bool {
        std::mem::take(&mut self.has_new_announcement) && self.consumed_count < self.announced_count
    }

    pub fn take_blockage_report(&mut self) -> Option<Record> {
        self.blockage_report.take()
    }

    pub fn take_request(&mut self) -> Option<Record> {
        let start = self.requested_end;
        if start >= self.lost_end || self.has_queued_parity() {
            return None;
        }
        let mut candidates = self.chunks.range(start..self.lost_end);
        let next_complete = candidates.find(|(_, chunk)| chunk.is_complete());
        let end = next_complete.map_or(self.lost_end, |(&sequence, _)| sequence);
        self.requested_end = end;
        self.skip_complete_chunks();
        self.counters.add_events(LinkEvent::RequestedChunk, (end - start) as usize);
        Some(Record::Request { start, end })
    }

    pub fn take_chunk(&mut self) -> Option<ReceivedChunk> {
        while let Some(chunk) = self.take_first_chunk() {
            if !chunk.is_early {
                return Some(chunk);
            }
        }
        let chunk = self.chunks.get_mut(&self.early_sequences.pop_first()?)?;
        chunk.is_delivered = true;
        Some(ReceivedChunk { bytes: chunk.find_complete_bytes()?.clone(), is_early: true })
    }

    fn take_first_chunk(&mut self) -> Option<ReceivedChunk> {
        let entry = self.chunks.first_entry().filter(|it| *it.key() == self.consumed_count)?;
        let bytes = entry.get().find_complete_bytes()?.clone();
        let chunk = entry.remove();
        let counted_bytes = chunk.chunk_bytes + CHUNK_OVERHEAD_BYTES;
        self.early_sequences.remove(&self.consumed_count);
        self.consumed_count += 1;
        self.buffered_bytes -= counted_bytes;
        self.unacknowledged_bytes += counted_bytes;
        self.is_status_due |=
            self.unacknowledged_bytes >= self.window_bytes / WINDOW_ACKNOWLEDGEMENT_DIVISOR;
        let min_sequence = self.decoder.find_first_source().map_or(u64::MAX, |it| it.sequence);
        self.retained_chunks.append_chunk(bytes.clone(), min_sequence);
        // Chunks over TCP have displaced the window, and would otherwise stay retained.
        if self.seen_end.checked_sub(1).is_some_and(|it| self.retained_chunks.has_discarded(it)) {
            self.decoder.discard_all_sources();
        }
        Some(ReceivedChunk { bytes, is_early: chunk.is_delivered })
    }

    /// If `packet_number` is the highest so far, returns how many packets the path lost before it. A
    /// reordered packet counts as lost.
    pub fn count_packet(&mut self, packet_number: u64) -> Option<u16> {
        let gap = packet_number.checked_sub(self.next_packet_number)?;
        let gap = u16::try_from(gap).unwrap_or(u16::MAX);
        self.next_packet_number = packet_number.saturating_add(1);
        if gap > 0 {
            self.counters.add_events(LinkEvent::LostDatagram, gap.into());
            self.counters.add_events(LinkEvent::LossBurst, 1);
        }
        let lost_count = if self.overflow_tick_count > 0 { 0 } else { gap };
        self.loss.record_datagram(lost_count.into());
        Some(lost_count)
    }

    /// Each attempt to leave TCP is judged by its own losses. So is a path whose MTU has shrunk,
    /// because it lost the datagrams that were too long.
    pub fn handle_probe(&mut self, probe: ProbeReceipt, is_on_tcp: bool) {
        let has_mtu_shrunk =
            probe.attempt > self.probe.attempt && probe.datagram_bytes < self.probe.datagram_bytes;
        if is_on_tcp || has_mtu_shrunk {
            self.loss = LossEstimator::default();
        }
        (self.probe, self.is_status_due) = (probe.max(self.probe), true);
    }

    pub fn handle_chunk(&mut self, sequence: u64, bytes: Bytes) -> io::Result<()> {
        if let Some(chunk) = self.find_incomplete_chunk(sequence, bytes.len(), bytes.len())? {
            chunk.set_bytes(bytes);
        }
        self.skip_complete_chunks();
        Ok(())
    }

    pub fn handle_symbols(&mut self, header: SymbolHeader, body: &[u8]) -> io::Result<()> {
        let symbols = body.split_at_checked(header.source_bytes.into());
        let window_start = header.number.checked_sub(header.window_length.into());
        let Some(((source, parity), window_start)) = symbols.zip(window_start) else {
            let message =
                format!("a packet body of {} bytes does not match {header:?}", body.len());
            return Err(build_violation(message));
        };
        if !parity.is_empty() {
            self.decoder.add_parity(window_start..header.number, header.point_log, parity);
        }
        if !source.is_empty() {
            self.handle_source(header.number, source)?;
        }
        Ok(())
    }

    pub fn has_queued_parity(&self) -> bool {
        self.decoder.has_queued_parity()
    }

    pub fn apply_parity(&mut self) -> io::Result<()> {
        let sources = self.decoder.restore_sources(|header, sum| {
            let data = self.chunks.get(&header.sequence).map(ChunkBuffer::get_data);
            let data = data.or_else(|| self.retained_chunks.find_chunk(header.sequence))?;
            sum.add_parts(&[&header.encode(), data.get(header.get_offsets())?]);
            Some(())
        });
        sources.iter().try_for_each(|(number, it)| self.handle_source(*number, it.as_bytes()))
    }

    pub fn handle_announcement(&mut self, sent_count: u64) -> io::Result<()> {
        if sent_count > self.consumed_count + self.get_max_chunk_count() {
            return Err(build_violation(format!(
                "{sent_count} announced chunks exceed the window"
            )));
        }
        // At most one counts in each tick.
        self.has_new_announcement |= self.announced_count == self.announced_count_at_tick
            && sent_count > self.announced_count;
        self.announced_count = self.announced_count.max(sent_count);
        Ok(())
    }

    pub fn handle_socket_overflow(&mut self) {
        self.overflow_tick_count = OVERFLOW_TICK_COUNT;
        self.counters.add_events(LinkEvent::SocketOverflow, 1);
    }

    /// A chunk gets a whole tick to arrive, also after an announcement, which may have overtaken it.
    pub fn handle_tick(&mut self) {
        let (start, end) = (self.seen_end, self.announced_count_at_tick);
        if end > self.checked_count && self.overflow_tick_count == 0 {
            self.checked_count = end;
            self.blockage_report = (start < end).then_some(Record::Blockage { start, end });
        }
        self.lost_end = self.lost_end.max(self.seen_end_at_tick).max(end);
        (self.seen_end_at_tick, self.announced_count_at_tick) =
            (self.seen_end, self.announced_count);
        self.overflow_tick_count = self.overflow_tick_count.saturating_sub(1);
        let deferred_end = self.acknowledged_count + u64::from(self.defers_single_acknowledgement);
        self.unacknowledged_tick_count += u32::from(self.consumed_count > deferred_end);
    }

    /// A restored `symbol` is followed by padding.
    fn handle_source(&mut self, number: u64, symbol: &[u8]) -> io::Result<()> {
        let mut body = symbol;
        let header = ShardHeader::deserialize(&mut body).map_err(build_violation)?;
        let Some(shard) = body.get(..header.get_offsets().len()).filter(|it| !it.is_empty()) else {
            let message = format!("a shard of {} bytes does not match {header:?}", body.len());
            return Err(build_violation(message));
        };
        let (sequence, chunk_bytes) = (header.sequence, header.chunk_bytes as usize);
        if let Some(chunk) =
            self.find_incomplete_chunk(sequence, chunk_bytes, header.shard_bytes.into())?
        {
            chunk.add_shard(header, shard)?;
            if header.is_unordered && chunk.is_complete() && sequence > self.consumed_count {
                self.early_sequences.insert(sequence);
            }
        }
        self.decoder.add_source(number, header, symbol);
        self.seen_end = self.seen_end.max(sequence + 1);
        // The parity of the next chunk may restore one, and a path may reorder neighboring packets.
        self.lost_end = self.lost_end.max(sequence.saturating_sub(1));
        self.skip_complete_chunks();
        Ok(())
    }

    fn get_max_chunk_count(&self) -> u64 {
        (self.window_bytes / CHUNK_OVERHEAD_BYTES) as u64
    }

    fn is_complete(&self, sequence: u64) -> bool {
        self.chunks.get(&sequence).is_some_and(ChunkBuffer::is_complete)
    }

    /// Keeps the chunk at `requested_end` incomplete.
    fn skip_complete_chunks(&mut self) {
        while self.is_complete(self.requested_end) {
            self.requested_end += 1;
        }
    }

    /// Returns the chunk with `sequence`, which it creates if necessary, unless that is complete.
    fn find_incomplete_chunk(
        &mut self,
        sequence: u64,
        chunk_bytes: usize,
        shard_bytes: usize,
    ) -> io::Result<Option<&mut ChunkBuffer>> {
        let Some(distance) = sequence.checked_sub(self.consumed_count) else { return Ok(None) };
        let max_distance = self.get_max_chunk_count();
        let chunk = match self.chunks.entry(sequence) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let max_bytes = MAX_CHUNK_BYTES.min(MAX_SHARD_COUNT * shard_bytes);
                if !(1..=max_bytes).contains(&chunk_bytes) {
                    return Err(build_violation(format!(
                        "chunk has {chunk_bytes} bytes in shards of {shard_bytes}, expected 1 to \
                         {max_bytes}"
                    )));
                }
                self.buffered_bytes += chunk_bytes + CHUNK_OVERHEAD_BYTES;
                if self.buffered_bytes > self.window_bytes || distance > max_distance {
                    return Err(build_violation(format!("chunk {sequence} exceeds the window")));
                }
                entry.insert(ChunkBuffer::new(chunk_bytes, shard_bytes))
            }
        };
        if chunk.chunk_bytes != chunk_bytes {
            return Err(build_violation(format!("chunk {sequence} has two lengths")));
        }
        Ok((!chunk.is_complete()).then_some(chunk))
    }
}
