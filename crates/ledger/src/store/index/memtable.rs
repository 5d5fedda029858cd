//! The indexes of consecutive recent blocks.

use kiravale_types::{Position, RequestId};

use super::{ClientTable, EntryKey, IdTimes, IndexKey, TableRecords};
use crate::LedgerBlock;
use crate::builder::StreamChanges;
use crate::position_table::{PositionTable, ShortHash, ShortHasher};
use crate::prefetch::CHUNK_LENGTH;
use crate::store::scan::ScanStart;

/// The memory that one stream's state takes in a table and during its checkpoint.
const STREAM_STATE_BYTES: u64 = 256;

#[derive(Debug)]
pub struct Memtable {
    pub records: TableRecords,
    /// The key of each entry.
    pub keys: Vec<IndexKey>,
    pub streams: StreamChanges,
    pub id_times: IdTimes,
    positions: PositionTable,
    hasher: ShortHasher,
}

impl Memtable {
    /// Returns an empty table for the blocks from `start`.
    pub fn new(start: &ScanStart, entry_capacity: usize) -> Self {
        Self {
            records: TableRecords::new(start, entry_capacity),
            keys: Vec::with_capacity(entry_capacity),
            streams: StreamChanges::new(),
            id_times: IdTimes::EMPTY,
            positions: PositionTable::with_capacity(entry_capacity),
            hasher: ShortHasher::default(),
        }
    }

    /// `keys` are those of the entries of `block`.
    pub fn append_block(
        &mut self,
        block: &LedgerBlock,
        keys: &[EntryKey],
        clients: &mut ClientTable,
    ) {
        self.records.append_block(block);
        self.streams.extend(block.iter_stream_states());
        let mut position = block.get_first_position().0;
        for keys in keys.chunks(CHUNK_LENGTH) {
            let first_index = self.keys.len();
            clients.insert_keys(keys, &mut self.keys);
            let hashes: Vec<_> = self.keys[first_index..]
                .iter()
                .inspect(|key| self.id_times.insert_id(&key.request_id))
                .map(|key| self.hasher.hash_key(&key.request_id))
                .collect();
            self.positions.prefetch_slots(&hashes);
            for hash in hashes {
                self.positions.insert_position(hash, Position(position));
                position += 1;
            }
        }
    }

    /// Returns the bytes that count towards `checkpoint_interval_bytes`. A short record can update several
    /// streams, so the length of the blocks alone does not bound the memory.
    pub fn compute_weight_bytes(&self) -> u64 {
        self.records.get_byte_count().max(self.streams.len() as u64 * STREAM_STATE_BYTES)
    }

    /// Returns the key of the entry at `position`, or `None` if that is not here.
    pub fn get_key(&self, position: Position) -> Option<IndexKey> {
        self.keys.get(position.0.checked_sub(self.records.parent.entry_count)? as usize).copied()
    }

    pub fn contains_id(&self, id: &RequestId) -> bool {
        self.id_times.may_contain(id)
            && self.iter_records(id, self.hasher.hash_key(id)).next().is_some()
    }

    /// Returns, for each of `ids`, the key and the position of every entry with it.
    pub fn find_records(&self, ids: &[RequestId]) -> Vec<Vec<(IndexKey, Position)>> {
        let hashes: Vec<_> = ids.iter().map(|id| self.hasher.hash_key(id)).collect();
        self.positions.prefetch_slots(&hashes);
        ids.iter().zip(hashes).map(|(id, hash)| self.iter_records(id, hash).collect()).collect()
    }

    fn iter_records(
        &self,
        id: &RequestId,
        hash: ShortHash,
    ) -> impl Iterator<Item = (IndexKey, Position)> {
        let start = Position(self.records.parent.entry_count);
        self.positions.iter_positions(hash, start).filter_map(move |position| {
            let key = self.get_key(position)?;
            (key.request_id == *id).then_some((key, position))
        })
    }
}
