//! The index of the entries of uncommitted blocks.

use kiravale_types::{Position, RequestId};

use crate::position_table::{PositionTable, ShortHash, ShortHasher};

/// A cleared table keeps memory for this many times the slots of the other one.
const CAPACITY_FACTOR: usize = 8;
const MIN_CAPACITY: usize = 4096;

/// Holds the position of every entry of every built block, on any fork. It also holds those of
/// some committed and discarded blocks: two generations alternate and are cleared whole, so no
/// entry is removed individually.
#[derive(Debug, Default)]
pub struct PendingIndex {
    hasher: ShortHasher,
    current: Generation,
    previous: Generation,
}

#[derive(Debug, Default)]
struct Generation {
    table: PositionTable,
    /// Above every position in `table`.
    end_position: u64,
}

impl PendingIndex {
    pub fn hash_id(&self, id: &RequestId) -> ShortHash {
        self.hasher.hash_key(id)
    }

    pub fn insert_position(&mut self, hash: ShortHash, position: Position) {
        self.current.table.insert_position(hash, position);
        self.current.end_position = self.current.end_position.max(position.0 + 1);
    }

    /// See [`PositionTable::find_position`].
    pub fn find_position(
        &self,
        hash: ShortHash,
        start: Position,
        is_match: impl Fn(Position) -> bool,
    ) -> Option<Position> {
        (self.current.table.find_position(hash, start, &is_match))
            .or_else(|| self.previous.table.find_position(hash, start, &is_match))
    }

    pub fn prefetch_slots(&self, hashes: &[ShortHash]) {
        self.current.table.prefetch_slots(hashes);
        self.previous.table.prefetch_slots(hashes);
    }

    /// Starts a new generation if the previous one holds only positions below `end_position`.
    pub fn release_positions(&mut self, end_position: u64) {
        if self.previous.end_position <= end_position {
            let capacity = CAPACITY_FACTOR * self.current.table.get_slot_count();
            self.previous.table.clear_slots(capacity.max(MIN_CAPACITY));
            self.previous.end_position = 0;
            std::mem::swap(&mut self.current, &mut self.previous);
        }
    }
}
