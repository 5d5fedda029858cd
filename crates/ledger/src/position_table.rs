//! A hash table from request keys to positions that stores no keys, so that a slot has 8 bytes.

use std::hash::Hash;

use ahash::RandomState;
use hashbrown::HashTable;
use kiravale_types::Position;

/// Yields candidate positions, which the caller compares with the entries that it holds. Those
/// entries must span fewer than 2^32 positions.
#[derive(Debug, Default)]
pub struct PositionTable(HashTable<Slot>);

/// A hash function with a random secret key, so that a client cannot choose colliding ids.
#[derive(Debug, Default)]
pub struct ShortHasher(RandomState);

/// A result of [`ShortHasher::hash_key`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct ShortHash(u32);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
struct Slot {
    hash: ShortHash,
    /// The low bits of the position.
    position: u32,
}

impl PositionTable {
    pub fn with_capacity(capacity: usize) -> Self {
        Self(HashTable::with_capacity(capacity))
    }

    pub fn get_slot_count(&self) -> usize {
        self.0.len()
    }

    /// Inserting the same pair again has no effect.
    pub fn insert_position(&mut self, hash: ShortHash, position: Position) {
        let slot = Slot { hash, position: position.0 as u32 };
        let entry = self.0.entry(hash.widen(), |other| *other == slot, |other| other.hash.widen());
        entry.or_insert(slot);
    }

    /// Returns a position from `start` on that was inserted with `hash` and satisfies `is_match`.
    /// `is_match` may also receive positions beyond the caller's entries.
    pub fn find_position(
        &self,
        hash: ShortHash,
        start: Position,
        is_match: impl Fn(Position) -> bool,
    ) -> Option<Position> {
        self.iter_positions(hash, start).find(|&position| is_match(position))
    }

    /// Iterates over the arguments that [`PositionTable::find_position`] passes to `is_match`.
    pub fn iter_positions(
        &self,
        hash: ShortHash,
        start: Position,
    ) -> impl Iterator<Item = Position> {
        let slots = self.0.iter_hash(hash.widen()).filter(move |slot| slot.hash == hash);
        slots.map(move |slot| {
            Position(start.0 + u64::from(slot.position.wrapping_sub(start.0 as u32)))
        })
    }

    /// Loads the control bytes that a look-up or insertion of each of `hashes` reads first.
    pub fn prefetch_slots(&self, hashes: &[ShortHash]) {
        let is_tag_present = |hash: &&ShortHash| self.0.find(hash.widen(), |_| true).is_some();
        std::hint::black_box(hashes.iter().filter(is_tag_present).count());
    }

    /// Removes every slot, and frees the memory beyond about `max_capacity` slots.
    pub fn clear_slots(&mut self, max_capacity: usize) {
        self.0.clear();
        self.0.shrink_to(max_capacity, |slot| slot.hash.widen());
    }
}

impl ShortHasher {
    pub fn hash_key(&self, key: &impl Hash) -> ShortHash {
        ShortHash(self.0.hash_one(key) as u32)
    }
}

impl ShortHash {
    /// The table takes its bucket from the low bits and its tag from the high bits.
    fn widen(self) -> u64 {
        u64::from(self.0) << u32::BITS | u64::from(self.0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn colliding_hashes_resolve_across_the_32_bit_boundary() {
        let (hash, start) = (ShortHash(7), (1 << 32) - 2);
        let mut table = PositionTable::default();
        for position in (start..start + 4).chain(start..start + 4) {
            table.insert_position(hash, Position(position));
        }
        assert_eq!(table.get_slot_count(), 4);
        for position in (start - 1..start + 5).map(Position) {
            let expected = (start..start + 4).contains(&position.0).then_some(position);
            assert_eq!(table.find_position(hash, Position(start), |p| p == position), expected);
        }
    }
}
