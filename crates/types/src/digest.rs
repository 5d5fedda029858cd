//! SHA-256 digests.

use borsh::BorshSerialize;
use sha2::block_api::compress256;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_array, encode};

/// The number of messages whose compressions alternate.
const LANE_COUNT: usize = 4;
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

    /// Returns [`Digest::hash_parts`] of each of `messages`. It is faster for many short messages:
    /// one compression is bound by instruction latency, so the processor overlaps those of several.
    pub fn hash_messages<'a, const PART_COUNT: usize>(
        mut messages: impl ExactSizeIterator<Item = [&'a [u8]; PART_COUNT]>,
    ) -> Vec<Self> {
        let mut digests = Vec::with_capacity(messages.len());
        let mut buffers: [Vec<u8>; LANE_COUNT] = Default::default();
        while messages.len() > 0 {
            let (mut lane_count, mut max_length) = (0, 0);
            for (buffer, parts) in buffers.iter_mut().zip(&mut messages) {
                write_padded_message(buffer, parts);
                lane_count += 1;
                max_length = max_length.max(buffer.len());
            }
            let mut states = [INITIAL_STATE; LANE_COUNT];
            for index in 0..max_length / BLOCK_BYTES {
                for (state, buffer) in states.iter_mut().zip(&buffers[..lane_count]) {
                    if let Some(block) = buffer.as_chunks().0.get(index..=index) {
                        compress256(state, block);
                    }
                }
            }
            digests.extend(states[..lane_count].iter().map(|state| {
                let words = state.map(u32::to_be_bytes);
                Self(words.as_flattened().try_into().expect("a state has 32 bytes"))
            }));
        }
        digests
    }

    /// Hashes `domain`, a zero byte and the canonical encoding of `value`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::hash_parts(&[domain.as_bytes(), &[0], &encode(value)])
    }
}

/// Replaces the content of `buffer` with `parts` and the padding of FIPS 180-4, section 5.1.1.
fn write_padded_message<const PART_COUNT: usize>(buffer: &mut Vec<u8>, parts: [&[u8]; PART_COUNT]) {
    buffer.clear();
    for part in parts {
        buffer.extend_from_slice(part);
    }
    let bit_count = (8 * buffer.len() as u64).to_be_bytes();
    buffer.push(0x80);
    let length = (buffer.len() + bit_count.len()).next_multiple_of(BLOCK_BYTES);
    buffer.extend_from_slice(&[0; BLOCK_BYTES]);
    buffer.truncate(length - bit_count.len());
    buffer.extend_from_slice(&bit_count);
}

#[cfg(test)]
mod tests {
    use super::*;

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
