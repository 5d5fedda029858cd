//! Cuts chunks into datagrams, and decides how much parity follows each.

use smallvec::{SmallVec, smallvec};

use super::parity::{BLOCK_BYTES, Encoder, ParitySymbol};
use super::wire::{BASE_SYMBOL_BYTES, MAX_SHARD_COUNT, SHARD_HEADER_BYTES, SYMBOL_OVERHEAD_BYTES};
use super::{
    Datagrams, Feedback, LinkCounters, LinkEvent, LossReport, MAX_CHUNK_BYTES, PacketHeader,
    ShardHeader, SymbolHeader,
};

/// The longest symbol in an Ethernet packet.
const ETHERNET_SYMBOL_BYTES: usize = 1408;
/// The longest symbol of any chunk.
pub(super) const MAX_SYMBOL_BYTES: usize = 32 * ETHERNET_SYMBOL_BYTES;
/// The accepted mean wait of a chunk for the parity of the next one, in ticks.
const MAX_MEAN_WAIT_TICKS: f64 = 0.0015;
/// The range of the resulting probability of such a wait.
const WAIT_PROBABILITIES: [f64; 2] = [3e-5, 0.01];
/// That probability on a congested uplink, where each parity symbol delays all later chunks.
const CONGESTED_WAIT_PROBABILITY: f64 = 0.1;
/// The accepted probability that all parity fails, so that a chunk must be resent.
const MAX_FAILURE_PROBABILITY: f64 = 1e-7;
/// A chunk gets at most two parity symbols, and one per this many shards. More would fill the uplink.
const SHARDS_PER_EXTRA_PARITY: usize = 8;
/// The most parity symbols that cover one source symbol. Each costs one pass over its bytes.
const MAX_OPEN_PARITY_COUNT: usize = 20;
/// At this rate the next chunk is due within 25 ms, so it may carry all parity of this one.
const BUSY_CHUNKS_PER_TICK: u32 = 2;
/// A longer chunk gets parity at once, also if its link has shown no loss yet.
const MAX_DEFERRED_SHARD_COUNT: usize = 3;
/// The weight of the last tick in the mean rate of chunks.
const RATE_SMOOTHING_FACTOR: f64 = 0.5;
/// The mean length covers about this many chunks.
const LENGTH_SMOOTHING_COUNT: usize = 8;

type SymbolParts<'a> = SmallVec<[&'a [u8]; 12]>;

pub(super) struct Packetizer {
    /// What each datagram reports to the peer.
    pub feedback: Feedback,
    /// The time in each datagram.
    pub send_time: u16,
    /// What the peer has reported.
    pub peer_loss: LossReport,
    /// Whether bandwidth is worth more than processor time and the wait for the next chunk's parity.
    pub is_uplink_congested: bool,
    counters: LinkCounters,
    encoder: Encoder,
    max_symbol_bytes: usize,
    /// The source symbols of the last chunk, if no parity for them has left.
    unprotected_count: usize,
    tick_chunk_count: u32,
    chunks_per_tick: f64,
    mean_chunk_bytes: usize,
}

impl Packetizer {
    pub fn new(counters: LinkCounters) -> Self {
        Self {
            feedback: Feedback::default(),
            send_time: 0,
            peer_loss: LossReport::default(),
            is_uplink_congested: false,
            counters,
            encoder: Encoder::default(),
            max_symbol_bytes: BASE_SYMBOL_BYTES,
            unprotected_count: 0,
            tick_chunk_count: 0,
            chunks_per_tick: 0.0,
            mean_chunk_bytes: 0,
        }
    }

    pub fn get_max_chunk_bytes(&self) -> usize {
        (MAX_SHARD_COUNT * (self.max_symbol_bytes - SHARD_HEADER_BYTES)).min(MAX_CHUNK_BYTES)
    }

    pub fn set_max_datagram_bytes(&mut self, datagram_bytes: usize) {
        let symbol_bytes = (datagram_bytes - SYMBOL_OVERHEAD_BYTES) / BLOCK_BYTES * BLOCK_BYTES;
        if symbol_bytes < std::mem::replace(&mut self.max_symbol_bytes, symbol_bytes) {
            self.encoder.discard_parity();
        }
    }

    /// Appends the datagrams of the concatenation of `parts` to `output`.
    pub fn write_chunk<'a>(
        &mut self,
        sequence: u64,
        chunk_bytes: usize,
        mut parts: impl Iterator<Item = &'a [u8]>,
        is_unordered: bool,
        output: &mut Datagrams,
    ) {
        let open_parity_count = self.peer_loss.choose_parity_count(
            chunk_bytes.div_ceil(self.max_symbol_bytes),
            MAX_FAILURE_PROBABILITY,
            MAX_OPEN_PARITY_COUNT,
        );
        self.mean_chunk_bytes -= self.mean_chunk_bytes / LENGTH_SMOOTHING_COUNT;
        self.mean_chunk_bytes += chunk_bytes / LENGTH_SMOOTHING_COUNT;
        // One parity symbol is a smaller part of a chunk with more shards.
        let covering_count =
            if self.is_uplink_congested { MAX_OPEN_PARITY_COUNT } else { open_parity_count };
        let symbol_bytes = choose_symbol_bytes(chunk_bytes, self.mean_chunk_bytes, covering_count)
            .min(self.max_symbol_bytes);
        let shard_bytes = symbol_bytes - SHARD_HEADER_BYTES;
        let shard_count = chunk_bytes.div_ceil(shard_bytes);
        self.counters.add_events(LinkEvent::DataDatagram, shard_count);
        self.tick_chunk_count += 1;
        let is_busy = self.chunks_per_tick >= f64::from(BUSY_CHUNKS_PER_TICK);
        // The parity of earlier chunks needs no datagram of its own if it fits beside a small chunk.
        let free_bytes = if is_busy { shard_bytes.saturating_sub(chunk_bytes) } else { 0 };
        let earlier_parity = self.encoder.take_parity(free_bytes);
        let source_count = self.unprotected_count + shard_count;
        let may_defer_parity =
            is_busy && self.unprotected_count == 0 && shard_count <= MAX_DEFERRED_SHARD_COUNT;
        let parity_count = match earlier_parity {
            Some(_) => 0,
            None => self.choose_parity_count(source_count).max(usize::from(!may_defer_parity)),
        };
        self.unprotected_count = if parity_count == 0 { shard_count } else { 0 };
        self.encoder.open_parity_symbols(open_parity_count);

        let (chunk_bytes, shard_bytes) = (chunk_bytes as u32, shard_bytes as u16);
        let mut remainder: Option<&[u8]> = None;
        for index in 0..shard_count as u8 {
            let header =
                ShardHeader { sequence, chunk_bytes, shard_bytes, is_unordered, index }.encode();
            let mut symbol: SymbolParts = smallvec![&header[..]];
            let mut free_bytes = usize::from(shard_bytes);
            while free_bytes > 0
                && let Some(part) = remainder.or_else(|| parts.next())
            {
                let (head, tail) = part.split_at(part.len().min(free_bytes));
                symbol.push(head);
                free_bytes -= head.len();
                remainder = Some(tail).filter(|tail| !tail.is_empty());
            }
            let number = self.encoder.get_next_number();
            self.encoder.add_source(&symbol);
            // With segmentation offload, only the last datagram of a write may be shorter.
            if usize::from(index) + 1 == shard_count {
                self.write_parity(parity_count, output);
            }
            self.write_symbols(number, symbol, earlier_parity.as_ref(), output);
        }
        earlier_parity.into_iter().for_each(|parity| self.encoder.recycle_parity(parity));
    }

    /// Appends the parity to `output` that has waited in vain for a next chunk.
    pub fn handle_tick(&mut self, output: &mut Datagrams) {
        let chunk_count = std::mem::take(&mut self.tick_chunk_count);
        self.chunks_per_tick +=
            (f64::from(chunk_count) - self.chunks_per_tick) * RATE_SMOOTHING_FACTOR;
        if chunk_count < BUSY_CHUNKS_PER_TICK && self.unprotected_count > 0 {
            self.feedback.path = Default::default();
            let source_count = std::mem::take(&mut self.unprotected_count);
            self.write_parity(self.choose_parity_count(source_count).max(1), output);
        }
    }

    fn choose_parity_count(&self, source_count: usize) -> usize {
        let [min, max] = WAIT_PROBABILITIES;
        let wait_probability = match self.is_uplink_congested {
            true if source_count > MAX_DEFERRED_SHARD_COUNT => CONGESTED_WAIT_PROBABILITY,
            _ => (MAX_MEAN_WAIT_TICKS * self.chunks_per_tick).clamp(min, max),
        };
        let max_count = 2 + source_count / SHARDS_PER_EXTRA_PARITY;
        self.peer_loss.choose_parity_count(source_count, wait_probability, max_count)
    }

    fn write_parity(&mut self, parity_count: usize, output: &mut Datagrams) {
        for _ in 0..parity_count {
            let Some(parity) = self.encoder.take_parity(self.max_symbol_bytes) else { return };
            self.counters.add_events(LinkEvent::ParityDatagram, 1);
            self.write_symbols(parity.window.end, SmallVec::new(), Some(&parity), output);
            self.encoder.recycle_parity(parity);
        }
    }

    /// `body` has the parts of the source symbol.
    fn write_symbols<'a>(
        &self,
        number: u64,
        mut body: SymbolParts<'a>,
        parity: Option<&'a ParitySymbol>,
        output: &mut Datagrams,
    ) {
        let symbols = SymbolHeader {
            number,
            source_bytes: body.iter().map(|part| part.len() as u16).sum(),
            window_length: parity.map_or(0, |parity| (number - parity.window.start) as u16),
            point_log: parity.map_or(0, |parity| parity.point_log),
        };
        body.extend(parity.map(|parity| parity.value.as_bytes()));
        let header =
            PacketHeader::Symbols { feedback: self.feedback, send_time: self.send_time, symbols };
        output.append_packet(header, &body);
    }
}

/// A parity symbol is as long as the longest symbol of its window, so a chunk keeps four symbols for
/// each that covers it. Only symbols as long as their parity share a system call with it. So lengths
/// double, and follow `mean_bytes` unless the chunk is over three times as long.
fn choose_symbol_bytes(chunk_bytes: usize, mean_bytes: usize, open_parity_count: usize) -> usize {
    let typical_bytes = if chunk_bytes > 3 * mean_bytes { chunk_bytes } else { mean_bytes };
    let factor = typical_bytes / (4 * open_parity_count * ETHERNET_SYMBOL_BYTES);
    // The receiver refuses a chunk of more than `MAX_SHARD_COUNT` shards.
    let min_bytes = chunk_bytes.div_ceil(MAX_SHARD_COUNT) + SHARD_HEADER_BYTES;
    let min_factor = min_bytes.div_ceil(ETHERNET_SYMBOL_BYTES).next_power_of_two();
    ETHERNET_SYMBOL_BYTES << factor.max(min_factor).ilog2()
}
