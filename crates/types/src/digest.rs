//! SHA-256 digests.

use std::io;

use borsh::BorshSerialize;
use sha2::block_api::compress256;
use sha2::{Digest as _, Sha256};

use crate::encoding::define_byte_array;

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

    /// Returns [`Digest::hash_parts`] of `prefix`, `left` and `right`, without a hasher's buffering.
    pub(crate) fn hash_pair(prefix: u8, left: &Self, right: &Self) -> Self {
        let mut bytes = [0; 2 * BLOCK_BYTES];
        bytes[0] = prefix;
        bytes[1..33].copy_from_slice(&left.0);
        bytes[33..65].copy_from_slice(&right.0);
        // The padding of FIPS 180-4, section 5.1.1.
        bytes[65] = 0x80;
        bytes[120..].copy_from_slice(&(8 * 65u64).to_be_bytes());
        let mut state = INITIAL_STATE;
        compress256(&mut state, bytes.as_chunks().0);
        Self::from_state(state)
    }

    fn from_state(state: [u32; 8]) -> Self {
        let words = state.map(u32::to_be_bytes);
        Self(words.as_flattened().try_into().expect("a state has 32 bytes"))
    }

    /// Returns [`Digest::hash_parts`] of each of `messages`. It is faster for many short messages:
    /// one compression is bound by instruction latency, so the processor overlaps those of several.
    pub fn hash_messages<'a, const PART_COUNT: usize>(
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
                        digests[index] = Self::from_state(lane.state);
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
        let mut writer = HashWriter(Sha256::new_with_prefix(domain).chain_update([0]));
        value.serialize(&mut writer).expect("hashing cannot fail");
        Self(writer.0.finalize().into())
    }
}

struct HashWriter(Sha256);

impl io::Write for HashWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.update(bytes);
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

/// The state of one message of [`Digest::hash_messages`].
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
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hash_pair_equals_hash_parts() {
        let [left, right] = [b"left", b"next"].map(|bytes| Digest::hash_bytes(bytes));
        let expected = Digest::hash_parts(&[&[1], &left.0, &right.0]);
        assert_eq!(Digest::hash_pair(1, &left, &right), expected);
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
