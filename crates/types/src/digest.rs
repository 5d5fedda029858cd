//! SHA-256 digests.

use borsh::BorshSerialize;
use commonware_cryptography::Hasher as _;
use commonware_parallel::Sequential;
use sha2::block_api::compress256;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_array, encode};

/// The number of messages whose compressions alternate.
const LANE_COUNT: usize = 4;
/// AVX-512 hashes this many messages of one length at a time.
const VECTOR_LANE_COUNT: usize = 16;
/// This many messages are grouped by length together. Their copies fit the first-level cache.
const VECTOR_CHUNK_LENGTH: usize = 128;
const BLOCK_BYTES: usize = 64;
/// FIPS 180-4, section 5.3.3.
const INITIAL_STATE: [u32; 8] = [
    0x6a09e667, 0xbb67ae85, 0x3c6ef372, 0xa54ff53a, 0x510e527f, 0x9b05688c, 0x1f83d9ab, 0x5be0cd19,
];

define_byte_array!(
    /// A SHA-256 digest.
    #[derive(Default)]
    Digest,
    32
);

impl Digest {
    /// The digest field of a value that has no predecessor or no subject.
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes `bytes`.
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// Hashes the concatenation of `parts`.
    pub fn hash_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Returns [`Digest::hash_parts`] of each of `messages`. It is faster for many short messages.
    pub fn hash_messages<'a, const PART_COUNT: usize>(
        messages: impl ExactSizeIterator<Item = [&'a [u8]; PART_COUNT]>,
    ) -> Vec<Self> {
        // A message of one part is hashed without a copy, and such messages rarely share a length.
        if PART_COUNT > 1 && messages.len() >= VECTOR_LANE_COUNT && has_avx512() {
            Self::hash_vectorized(messages)
        } else {
            Self::hash_interleaved(messages)
        }
    }

    fn hash_vectorized<'a, const PART_COUNT: usize>(
        messages: impl ExactSizeIterator<Item = [&'a [u8]; PART_COUNT]>,
    ) -> Vec<Self> {
        let mut digests = vec![Self::ZERO; messages.len()];
        let mut messages = messages.enumerate();
        let (mut buffer, mut ranges) = (Vec::new(), Vec::with_capacity(VECTOR_CHUNK_LENGTH));
        while messages.len() > 0 {
            buffer.clear();
            ranges.clear();
            for (index, parts) in messages.by_ref().take(VECTOR_CHUNK_LENGTH) {
                let start = buffer.len();
                parts.into_iter().for_each(|part| buffer.extend_from_slice(part));
                ranges.push((index, start..buffer.len()));
            }
            ranges.sort_unstable_by_key(|(_, range)| range.len());
            let runs = ranges.chunk_by(|first, second| first.1.len() == second.1.len());
            let mut remainder = Vec::new();
            for group in runs.flat_map(|run| run.chunks(VECTOR_LANE_COUNT)) {
                if group.len() <= VECTOR_LANE_COUNT / 2 {
                    remainder.extend(group);
                    continue;
                }
                let slices: Vec<_> = group.iter().map(|(_, it)| &buffer[it.clone()]).collect();
                let results = commonware_cryptography::Sha256::hash_many(&slices, &Sequential);
                group.iter().zip(results).for_each(|((index, _), it)| digests[*index] = Self(it.0));
            }
            let results =
                Self::hash_interleaved(remainder.iter().map(|(_, it)| [&buffer[it.clone()]]));
            remainder.iter().zip(results).for_each(|((index, _), it)| digests[*index] = it);
        }
        digests
    }

    /// One compression is bound by instruction latency, so the processor overlaps those of several.
    fn hash_interleaved<'a, const PART_COUNT: usize>(
        messages: impl ExactSizeIterator<Item = [&'a [u8]; PART_COUNT]>,
    ) -> Vec<Self> {
        let mut digests = vec![Self::ZERO; messages.len()];
        let mut messages = messages.enumerate();
        let mut lanes: [Lane; LANE_COUNT] = Default::default();
        // A lane takes the next message as soon as its own ends, so unequal lengths leave none idle.
        let mut is_running = true;
        while std::mem::take(&mut is_running) {
            for lane in &mut lanes {
                if !lane.compress_block() {
                    if let Some(index) = lane.message_index.take() {
                        digests[index] = lane.get_digest();
                    }
                    let Some((index, parts)) = messages.next() else { continue };
                    lane.start_message(index, parts);
                }
                is_running = true;
            }
        }
        digests
    }

    /// Hashes `domain`, a zero byte and the canonical encoding of `value`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::hash_parts(&[domain.as_bytes(), &[0], &encode(value)])
    }
}

/// The state of one message of [`Digest::hash_interleaved`].
#[derive(Default)]
struct Lane<'a> {
    message_index: Option<usize>,
    state: [u32; 8],
    /// The remaining whole blocks of the first part, which need no copy.
    body: &'a [[u8; BLOCK_BYTES]],
    /// The rest of the message, with the padding of FIPS 180-4, section 5.1.1.
    tail: Vec<u8>,
    tail_index: usize,
}

impl<'a> Lane<'a> {
    fn start_message<const PART_COUNT: usize>(
        &mut self,
        index: usize,
        mut parts: [&'a [u8]; PART_COUNT],
    ) {
        let bit_count = (8 * parts.iter().map(|part| part.len() as u64).sum::<u64>()).to_be_bytes();
        (self.body, parts[0]) = parts[0].as_chunks();
        (self.message_index, self.state, self.tail_index) = (Some(index), INITIAL_STATE, 0);
        let tail = &mut self.tail;
        tail.clear();
        for part in parts {
            tail.extend_from_slice(part);
        }
        tail.push(0x80);
        let length = (tail.len() + bit_count.len()).next_multiple_of(BLOCK_BYTES);
        tail.extend_from_slice(&[0; BLOCK_BYTES]);
        tail.truncate(length - bit_count.len());
        tail.extend_from_slice(&bit_count);
    }

    /// Returns `false` if no block remains.
    fn compress_block(&mut self) -> bool {
        let block = self.body.split_off_first().or_else(|| {
            let block = self.tail.as_chunks().0.get(self.tail_index)?;
            self.tail_index += 1;
            Some(block)
        });
        block.map(|block| compress256(&mut self.state, std::slice::from_ref(block))).is_some()
    }

    fn get_digest(&self) -> Digest {
        let words = self.state.map(u32::to_be_bytes);
        Digest(words.as_flattened().try_into().expect("a state has 32 bytes"))
    }
}

fn has_avx512() -> bool {
    std::cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512bw"),
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn both_methods_equal_hash_parts_for_any_mix_of_lengths() {
        let bytes: Vec<u8> = (0..20).flat_map(|seed| Digest::hash_bytes(&[seed]).0).collect();
        for first_length in 0..260 {
            let length_count = 1 + first_length % 17;
            let get_message = |index: usize| {
                let length = first_length + index % length_count;
                bytes[index..][..length].split_at(length / 3).into()
            };
            let messages: Vec<[&[u8]; 2]> =
                (0..2 * VECTOR_CHUNK_LENGTH + 11).map(get_message).collect();
            let expected: Vec<_> = messages.iter().map(|parts| Digest::hash_parts(parts)).collect();
            assert_eq!(Digest::hash_vectorized(messages.iter().copied()), expected);
            assert_eq!(Digest::hash_interleaved(messages.iter().copied()), expected);
        }
    }

    #[test]
    fn hash_messages_equals_hash_parts_for_every_padding_length_and_lane_count() {
        let bytes: Vec<u8> = (0..=u8::MAX).collect();
        let lengths = (0..bytes.len()).map(|index| index * 37 % bytes.len());
        let messages: Vec<[&[u8]; 2]> =
            lengths.map(|length| bytes[..length].split_at(length / 3).into()).collect();
        for message_count in (0..=2 * LANE_COUNT).chain([messages.len()]) {
            let messages = &messages[..message_count];
            let expected: Vec<_> = messages.iter().map(|parts| Digest::hash_parts(parts)).collect();
            assert_eq!(Digest::hash_messages(messages.iter().copied()), expected);
        }
    }
}
