//! The indexes on disk whose keys are consecutive: heights, positions and Merkle subtrees.

use std::io;
use std::ops::Range;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::merkle::{Frontier, Subtree};
use kiravale_types::{Digest, Header, Height};

use super::{EntryLocation, TableRecords};
use crate::Disk;
use crate::store::layout::ignore_damage;
use crate::store::record_file::RecordFile;

/// Only every fourth level of the tree is stored. The others cost at most seven hashes to
/// recompute, from adjacent records, so a proof needs a quarter of the seeks.
const LEVEL_STRIDE: u32 = 4;
/// Enough for 2^48 entries.
const STORED_LEVEL_COUNT: u32 = 12;
const LOCATION_BYTES: usize = 28;

#[derive(Debug)]
pub struct Tables {
    /// The offset of the block at height `index + 1`.
    blocks: RecordFile,
    entries: RecordFile,
    levels: Vec<RecordFile>,
}

impl Tables {
    pub fn open(disk: &Disk, directory: &Path) -> io::Result<Self> {
        let open_file = |name: &str, size| RecordFile::open(disk, &directory.join(name), size);
        let levels =
            iter_levels().map(|level| open_file(&format!("tree-{level:02}"), size_of::<Digest>()));
        Ok(Self {
            blocks: open_file("blocks", size_of::<u64>())?,
            entries: open_file("entries", LOCATION_BYTES)?,
            levels: levels.collect::<io::Result<_>>()?,
        })
    }

    /// Removes the records of the blocks after `header`. It fails if earlier ones are missing.
    pub fn truncate_after(&self, header: &Header) -> io::Result<()> {
        self.blocks.truncate_records(header.height.0)?;
        self.entries.truncate_records(header.entry_count)?;
        let mut levels = iter_levels().zip(&self.levels);
        levels.try_for_each(|(level, file)| file.truncate_records(header.entry_count >> level))
    }

    /// Durably writes `records` at their indexes.
    pub fn write_records(&self, records: &TableRecords) -> io::Result<()> {
        let Header { height, entry_count, .. } = records.parent;
        write_values(&self.blocks, height.0, &records.block_offsets)?;
        write_values(&self.entries, entry_count, &records.locations)?;
        iter_levels().zip(&self.levels).try_for_each(|(level, file)| {
            write_values(file, entry_count >> level, records.get_new_hashes(level))
        })
    }

    /// Returns whether the files hold `records` at their indexes.
    pub fn contains_records(&self, records: &TableRecords) -> io::Result<bool> {
        let Header { height, entry_count, .. } = records.parent;
        let mut is_match = contains_values(&self.blocks, height.0, &records.block_offsets)?
            && contains_values(&self.entries, entry_count, &records.locations)?;
        for (level, file) in iter_levels().zip(&self.levels) {
            is_match &= contains_values(file, entry_count >> level, records.get_new_hashes(level))?;
        }
        Ok(is_match)
    }

    #[cfg(feature = "fault-injection")]
    pub fn count_blocks(&self) -> io::Result<u64> {
        self.blocks.count_records()
    }

    /// `height` must be at least 1.
    pub fn read_block_offset(&self, height: Height) -> io::Result<u64> {
        self.blocks.read_value(height.0 - 1)
    }

    pub fn read_locations(&self, positions: Range<u64>) -> io::Result<Vec<EntryLocation>> {
        self.entries.read_values(positions)
    }

    /// Starts, all at once, the disk reads for the location and the proof of `position`.
    /// `entry_count` is the number of entries in the tables.
    pub fn prefetch_proof(&self, position: u64, entry_count: u64) {
        self.entries.prefetch_records(position..position + 1);
        let levels = iter_levels().zip(&self.levels);
        for (level, file) in levels.take_while(|(level, _)| entry_count >> level > 0) {
            let start = position >> level >> LEVEL_STRIDE << LEVEL_STRIDE;
            file.prefetch_records(start..start + (1 << LEVEL_STRIDE));
        }
    }

    pub fn read_subtree_hash(&self, Subtree { level, index }: Subtree) -> io::Result<Digest> {
        let depth = level % LEVEL_STRIDE;
        let file = self.levels.get((level / LEVEL_STRIDE) as usize);
        let file = file.ok_or(io::ErrorKind::InvalidData)?;
        let mut subtree = Frontier::default();
        for hash in file.read_values(index << depth..(index + 1) << depth)? {
            subtree.append_leaf(hash, |_, _| {});
        }
        Ok(subtree.compute_root())
    }
}

fn iter_levels() -> impl Iterator<Item = u32> {
    (0..STORED_LEVEL_COUNT).map(|index| index * LEVEL_STRIDE)
}

fn contains_values<T: BorshDeserialize + PartialEq>(
    file: &RecordFile,
    index: u64,
    values: &[T],
) -> io::Result<bool> {
    let read_values = || ignore_damage(file.read_values::<T>(index..index + values.len() as u64));
    Ok(values.is_empty() || read_values()?.is_some_and(|found| found == values))
}

fn write_values(file: &RecordFile, index: u64, values: &[impl BorshSerialize]) -> io::Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    file.write_values(index, values)?;
    file.sync_data()
}
