//! Reed-Solomon shards of a chunk.

use bytes::Bytes;
use reed_solomon_simd::{ReedSolomonDecoder, ReedSolomonEncoder};

use super::ETHERNET_MTU;
use super::wire::{SHARD_OVERHEAD_BYTES, UDP_HEADER_BYTES};

pub(super) const MAX_PARITY_COUNT: usize = 8;
/// The accepted probability that a chunk must be resent, if losses are independent.
const MAX_FAILURE_PROBABILITY: f64 = 3e-5;
/// A link that has shown no loss still gets the parity for this much.
const MIN_LOSS_PROBABILITY: f64 = 0.001;
/// Shards exceed an Ethernet packet only if a chunk has this many, because a parity shard is as long
/// as each of them. It is the most that one parity shard protects at [`MIN_LOSS_PROBABILITY`].
const MIN_LARGE_SHARD_COUNT: usize = 7;
const VALID_LAYOUT: &str = "the shard counts are positive and the shard length is even";

/// How a chunk is cut into shards of equal length.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Layout {
    pub chunk_bytes: usize,
    pub data_count: usize,
    pub shard_bytes: usize,
}

impl Layout {
    /// Returns the layout for a path that carries datagrams of up to `max_datagram_bytes`.
    pub fn fit_path(chunk_bytes: usize, max_datagram_bytes: usize) -> Self {
        let count_shards = |datagram_bytes: usize| {
            chunk_bytes.div_ceil((datagram_bytes - SHARD_OVERHEAD_BYTES) & !1)
        };
        let min_count = count_shards(ETHERNET_MTU - UDP_HEADER_BYTES).min(MIN_LARGE_SHARD_COUNT);
        Self::new(chunk_bytes, count_shards(max_datagram_bytes).max(min_count))
    }

    /// Both arguments must be positive.
    pub fn new(chunk_bytes: usize, data_count: usize) -> Self {
        let shard_bytes = chunk_bytes.div_ceil(data_count).next_multiple_of(2);
        Self { chunk_bytes, data_count, shard_bytes }
    }

    pub fn get_padded_bytes(&self) -> usize {
        self.data_count * self.shard_bytes
    }

    /// Returns the fewest parity shards that meet [`MAX_FAILURE_PROBABILITY`].
    pub fn choose_parity_count(&self, loss_probability: f64) -> usize {
        let loss_probability = loss_probability.max(MIN_LOSS_PROBABILITY);
        // The union bound: C(data_count + count, count + 1) * loss_probability^(count + 1).
        let mut failure_probability = self.data_count as f64 * loss_probability;
        let is_sufficient = |count: &usize| {
            failure_probability *=
                (self.data_count + count) as f64 / (count + 1) as f64 * loss_probability;
            failure_probability <= MAX_FAILURE_PROBABILITY
        };
        (1..MAX_PARITY_COUNT).find(is_sufficient).unwrap_or(MAX_PARITY_COUNT)
    }

    /// Returns the data shards of the concatenation of `parts`, then its parity shards. Those of a
    /// single data shard are copies.
    pub fn compute_shards(&self, parts: &[Bytes], parity_count: usize) -> Bytes {
        let mut shards = Vec::with_capacity((self.data_count + parity_count) * self.shard_bytes);
        parts.iter().for_each(|part| shards.extend_from_slice(part));
        shards.resize(self.get_padded_bytes(), 0);
        if self.data_count == 1 {
            (0..parity_count).for_each(|_| shards.extend_from_within(..self.shard_bytes));
            return shards.into();
        }
        let mut encoder = ReedSolomonEncoder::new(self.data_count, parity_count, self.shard_bytes)
            .expect(VALID_LAYOUT);
        for shard in shards.chunks(self.shard_bytes) {
            encoder.add_original_shard(shard).expect(VALID_LAYOUT);
        }
        for shard in encoder.encode().expect(VALID_LAYOUT).recovery_iter() {
            shards.extend_from_slice(shard);
        }
        shards.into()
    }

    /// Fills in the shards of `data` whose bits in `index_mask` are clear. `parity` holds as many
    /// distinct shards, each with its index among the parity shards.
    pub fn restore_data(
        &self,
        data: &mut [u8],
        index_mask: u64,
        parity_count: usize,
        parity: &[(usize, Vec<u8>)],
    ) -> Result<(), reed_solomon_simd::Error> {
        let mut decoder = ReedSolomonDecoder::new(self.data_count, parity_count, self.shard_bytes)?;
        for (index, shard) in data.chunks(self.shard_bytes).enumerate() {
            if index_mask & (1 << index) != 0 {
                decoder.add_original_shard(index, shard)?;
            }
        }
        for (index, shard) in parity {
            decoder.add_recovery_shard(*index, shard)?;
        }
        for (index, shard) in decoder.decode()?.restored_original_iter() {
            data[index * self.shard_bytes..][..self.shard_bytes].copy_from_slice(shard);
        }
        Ok(())
    }
}
