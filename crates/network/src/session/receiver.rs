//! The receiving half of a session: reassembly, requests, acknowledgements and the loss estimate.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::io;

use bytes::Bytes;

use super::parity::{Layout, MAX_PARITY_COUNT};
use super::wire::BASE_SHARD_BYTES;
use super::{
    CHUNK_OVERHEAD_BYTES, Feedback, LinkCounters, LinkEvent, MAX_CHUNK_BYTES, ProbeReceipt, Record,
    ShardHeader, build_violation,
};

/// The loss estimate covers between half this many datagrams and this many.
const LOSS_SAMPLE_COUNT: u64 = 8192;
/// The estimate starts as if this many datagrams had arrived, so that one loss changes it little.
const INITIAL_SAMPLE_COUNT: u64 = 256;
/// A longer gap is an outage, against which parity is useless. It counts as this many lost datagrams.
const MAX_COUNTED_GAP: u64 = 40;
/// For this long after the socket was full, missing datagrams are attributed to it.
const OVERFLOW_TICK_COUNT: u32 = 5;
/// The longest wait of an acknowledgement for a datagram in its direction.
const ACKNOWLEDGEMENT_DELAY_TICK_COUNT: u32 = 5;
/// A status record is due when this fraction of the window is consumed and unacknowledged.
const WINDOW_ACKNOWLEDGEMENT_DIVISOR: usize = 16;

pub(super) struct Receiver {
    window_bytes: usize,
    counters: LinkCounters,
    consumed_count: u64,
    /// The chunks from `consumed_count` of which something has arrived.
    chunks: BTreeMap<u64, ReceivedChunk>,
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
    blockage_report: Option<Record>,
    /// The remaining ticks of [`OVERFLOW_TICK_COUNT`].
    overflow_tick_count: u32,
    /// Every incomplete chunk before it has been requested.
    requested_end: u64,
    /// Every incomplete chunk before it is considered lost.
    lost_end: u64,
    unacknowledged_bytes: usize,
    /// The ticks for which `unacknowledged_bytes` has been positive.
    unacknowledged_tick_count: u32,
    is_status_due: bool,
    probe: ProbeReceipt,
    next_packet_number: u64,
    sample_count: u64,
    lost_count: u64,
}

/// The shards of one chunk.
pub struct ReceivedChunk {
    layout: Layout,
    /// The data shards. A missing one is zeros.
    data: Vec<u8>,
    /// One bit for each shard that has arrived.
    index_mask: u64,
    parity_count: usize,
    parity: Vec<(usize, Vec<u8>)>,
    /// Whether it is delivered ahead of the stream. Its entry in the window then has no data.
    is_early: bool,
}

impl Receiver {
    pub fn new(window_bytes: usize, counters: LinkCounters) -> Self {
        Self {
            window_bytes,
            counters,
            consumed_count: 0,
            chunks: BTreeMap::new(),
            buffered_bytes: 0,
            early_sequences: BTreeSet::new(),
            seen_end: 0,
            seen_end_at_tick: 0,
            announced_count: 0,
            announced_count_at_tick: 0,
            checked_count: 0,
            blockage_report: None,
            overflow_tick_count: 0,
            requested_end: 0,
            lost_end: 0,
            unacknowledged_bytes: 0,
            unacknowledged_tick_count: 0,
            is_status_due: false,
            probe: ProbeReceipt::default(),
            next_packet_number: 0,
            sample_count: INITIAL_SAMPLE_COUNT,
            lost_count: 0,
        }
    }

    pub fn is_status_due(&self) -> bool {
        self.is_status_due
    }

    pub fn has_output(&self) -> bool {
        self.is_status_due
            || self.blockage_report.is_some()
            || !self.early_sequences.is_empty()
            || self.is_complete(self.consumed_count)
            || self.requested_end < self.lost_end
    }

    pub fn take_feedback(&mut self) -> Feedback {
        (self.unacknowledged_bytes, self.unacknowledged_tick_count) = (0, 0);
        let loss = (self.lost_count * u64::from(u16::MAX) / self.sample_count) as u16;
        Feedback { consumed_count: self.consumed_count, loss }
    }

    pub fn take_status(&mut self) -> Record {
        self.is_status_due = false;
        Record::Status { feedback: self.take_feedback(), probe: self.probe }
    }

    pub fn take_blockage_report(&mut self) -> Option<Record> {
        self.blockage_report.take()
    }

    pub fn take_request(&mut self) -> Option<Record> {
        let start = self.requested_end;
        if start >= self.lost_end {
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
        chunk.is_early = true;
        let (data, parity) = (std::mem::take(&mut chunk.data), std::mem::take(&mut chunk.parity));
        Some(ReceivedChunk { data, parity, ..*chunk })
    }

    fn take_first_chunk(&mut self) -> Option<ReceivedChunk> {
        let entry = self.chunks.first_entry()?;
        if *entry.key() != self.consumed_count || !entry.get().is_complete() {
            return None;
        }
        let chunk = entry.remove();
        let counted_bytes = chunk.layout.chunk_bytes + CHUNK_OVERHEAD_BYTES;
        self.early_sequences.remove(&self.consumed_count);
        self.consumed_count += 1;
        self.buffered_bytes -= counted_bytes;
        self.unacknowledged_bytes += counted_bytes;
        self.is_status_due |=
            self.unacknowledged_bytes >= self.window_bytes / WINDOW_ACKNOWLEDGEMENT_DIVISOR;
        Some(chunk)
    }

    /// Returns whether `packet_number` is the highest so far. A reordered packet counts as lost.
    pub fn count_packet(&mut self, packet_number: u64) -> bool {
        let Some(gap) = packet_number.checked_sub(self.next_packet_number) else { return false };
        self.next_packet_number = packet_number.saturating_add(1);
        if gap > 0 {
            self.counters.add_events(LinkEvent::LostDatagram, gap.min(LOSS_SAMPLE_COUNT) as usize);
            self.counters.add_events(LinkEvent::LossBurst, 1);
        }
        let gap = if self.overflow_tick_count > 0 { 0 } else { gap.min(MAX_COUNTED_GAP) };
        self.lost_count += gap;
        self.sample_count += gap + 1;
        if self.sample_count > LOSS_SAMPLE_COUNT {
            (self.lost_count, self.sample_count) = (self.lost_count / 2, self.sample_count / 2);
        }
        true
    }

    /// Each attempt is judged by its own losses.
    pub fn handle_probe(&mut self, probe: ProbeReceipt) {
        (self.lost_count, self.sample_count) = (0, INITIAL_SAMPLE_COUNT);
        (self.probe, self.is_status_due) = (probe.max(self.probe), true);
    }

    pub fn handle_chunk(&mut self, sequence: u64, bytes: Bytes) -> io::Result<()> {
        if let Some(chunk) = self.find_incomplete_chunk(sequence, bytes.len(), (1, 0))? {
            chunk.data = bytes.into();
            chunk.index_mask = (1 << chunk.layout.data_count) - 1;
            chunk.parity.clear();
        }
        self.skip_complete_chunks();
        Ok(())
    }

    pub fn handle_shard(&mut self, header: ShardHeader, shard: &[u8]) -> io::Result<()> {
        let shard_counts = (header.data_count.into(), header.parity_count.into());
        if let Some(chunk) =
            self.find_incomplete_chunk(header.sequence, header.chunk_bytes.into(), shard_counts)?
        {
            chunk.add_shard(header, shard)?;
            if header.is_unordered && chunk.is_complete() && header.sequence > self.consumed_count {
                self.early_sequences.insert(header.sequence);
            }
        }
        self.record_datagram(header.sequence);
        Ok(())
    }

    pub fn handle_small_chunks(
        &mut self,
        first_sequence: u64,
        chunks: Vec<Vec<u8>>,
    ) -> io::Result<()> {
        for (sequence, bytes) in (first_sequence..=u64::MAX).zip(chunks) {
            self.handle_chunk(sequence, bytes.into())?;
            self.record_datagram(sequence);
        }
        Ok(())
    }

    pub fn handle_announcement(&mut self, sent_count: u64) -> io::Result<()> {
        if sent_count > self.consumed_count + self.get_max_chunk_count() {
            return Err(build_violation(format!(
                "{sent_count} announced chunks exceed the window"
            )));
        }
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
        self.unacknowledged_tick_count += u32::from(self.unacknowledged_bytes > 0);
        self.is_status_due |= self.unacknowledged_tick_count >= ACKNOWLEDGEMENT_DELAY_TICK_COUNT;
    }

    fn record_datagram(&mut self, sequence: u64) {
        self.seen_end = self.seen_end.max(sequence + 1);
        // One chunk of slack tolerates a path that reorders neighboring packets.
        self.lost_end = self.lost_end.max(sequence.saturating_sub(1));
        self.skip_complete_chunks();
    }

    fn get_max_chunk_count(&self) -> u64 {
        (self.window_bytes / CHUNK_OVERHEAD_BYTES) as u64
    }

    fn is_complete(&self, sequence: u64) -> bool {
        self.chunks.get(&sequence).is_some_and(ReceivedChunk::is_complete)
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
        (data_count, parity_count): (usize, usize),
    ) -> io::Result<Option<&mut ReceivedChunk>> {
        let Some(distance) = sequence.checked_sub(self.consumed_count) else { return Ok(None) };
        let max_distance = self.get_max_chunk_count();
        let chunk = match self.chunks.entry(sequence) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let max_data_count = chunk_bytes.div_ceil(BASE_SHARD_BYTES);
                if !(1..=MAX_CHUNK_BYTES).contains(&chunk_bytes)
                    || !(1..=max_data_count).contains(&data_count)
                    || parity_count > MAX_PARITY_COUNT
                {
                    return Err(build_violation(format!(
                        "chunk has {chunk_bytes} bytes, {data_count} data and {parity_count} parity \
                         shards, expected 1 to {MAX_CHUNK_BYTES}, 1 to {max_data_count} and at most \
                         {MAX_PARITY_COUNT}"
                    )));
                }
                self.buffered_bytes += chunk_bytes + CHUNK_OVERHEAD_BYTES;
                if self.buffered_bytes > self.window_bytes || distance > max_distance {
                    return Err(build_violation(format!("chunk {sequence} exceeds the window")));
                }
                let (layout, data, parity) =
                    (Layout::new(chunk_bytes, data_count), Vec::new(), Vec::new());
                entry.insert(ReceivedChunk {
                    layout,
                    data,
                    index_mask: 0,
                    parity_count,
                    parity,
                    is_early: false,
                })
            }
        };
        if chunk.layout.chunk_bytes != chunk_bytes {
            return Err(build_violation(format!("chunk {sequence} has two lengths")));
        }
        Ok((!chunk.is_complete()).then_some(chunk))
    }
}

impl ReceivedChunk {
    /// Returns whether [`ReceivedChunk::into_bytes`] must decode, which takes about 100 us.
    pub fn needs_decoding(&self) -> bool {
        !self.parity.is_empty()
    }

    /// Returns whether an earlier chunk of the stream is still missing.
    pub fn is_early(&self) -> bool {
        self.is_early
    }

    /// Returns the bytes of the chunk.
    pub fn into_bytes(mut self) -> io::Result<Vec<u8>> {
        if self.needs_decoding() {
            let Self { layout, data, index_mask, parity_count, parity, .. } = &mut self;
            data.resize(layout.get_padded_bytes(), 0);
            layout
                .restore_data(data, *index_mask, *parity_count, parity)
                .map_err(build_violation)?;
        }
        self.data.truncate(self.layout.chunk_bytes);
        Ok(self.data)
    }

    fn is_complete(&self) -> bool {
        self.index_mask.count_ones() as usize == self.layout.data_count
    }

    fn add_shard(&mut self, header: ShardHeader, shard: &[u8]) -> io::Result<()> {
        let Layout { data_count, shard_bytes, .. } = self.layout;
        let (index, length) = (usize::from(header.index), shard.len());
        if index >= data_count + self.parity_count || length != shard_bytes {
            let message = format!("a shard of {length} bytes does not match {header:?}");
            return Err(build_violation(message));
        }
        let index = if data_count == 1 { 0 } else { index };
        if self.index_mask & (1 << index) != 0 {
            return Ok(());
        }
        self.index_mask |= 1 << index;
        let offset = index * shard_bytes;
        if index >= data_count {
            self.parity.push((index - data_count, shard.to_vec()));
        } else if offset < self.data.len() {
            self.data[offset..][..shard_bytes].copy_from_slice(shard);
        } else {
            self.data.reserve_exact(self.layout.get_padded_bytes() - self.data.len());
            self.data.resize(offset, 0);
            self.data.extend_from_slice(shard);
        }
        Ok(())
    }
}
