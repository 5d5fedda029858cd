//! The indexes on disk whose keys are consecutive: heights, positions and Merkle subtrees. Whatever
//! is read through them is verified against a certified root.

use std::io;
use std::ops::Range;
use std::path::{Path, PathBuf};

use borsh::BorshSerialize;
use kiravale_types::merkle::{Subtree, hash_node};
use kiravale_types::{Digest, Header, Height};
use parking_lot::Mutex;

use super::{EntryLocation, TableRecords};
use crate::Disk;
use crate::store::fingerprints::{Fingerprint, read_fingerprints};
use crate::store::record_file::RecordFile;

/// Only every fourth level of the tree is stored. The others cost at most seven hashes to
/// recompute, from adjacent records, so a proof needs a quarter of the seeks.
const LEVEL_STRIDE: u32 = 4;
/// Enough for 2^48 entries.
const STORED_LEVEL_COUNT: u32 = 12;
const LOCATION_BYTES: usize = 28;
const BLOCK_FILE: &str = "blocks";
const ENTRY_FILE: &str = "entries";

#[derive(Debug)]
pub struct Tables {
    /// The offset of the block at height `index + 1`.
    blocks: RecordFile,
    entries: RecordFile,
    levels: Vec<RecordFile>,
    /// Those of all files after this validator's last write. Held during a write.
    fingerprints: Mutex<Vec<Fingerprint>>,
}

impl Tables {
    pub fn open(disk: &Disk, directory: &Path) -> io::Result<Self> {
        let open_file = |name: &str, size| RecordFile::open(disk, &directory.join(name), size);
        let levels =
            iter_levels().map(|level| open_file(&format_level_name(level), size_of::<Digest>()));
        Ok(Self {
            blocks: open_file(BLOCK_FILE, size_of::<u64>())?,
            entries: open_file(ENTRY_FILE, LOCATION_BYTES)?,
            levels: levels.collect::<io::Result<_>>()?,
            fingerprints: Mutex::default(),
        })
    }

    pub fn has_file_name(name: &str) -> bool {
        [BLOCK_FILE, ENTRY_FILE].contains(&name)
            || iter_levels().any(|it| format_level_name(it) == name)
    }

    /// Removes the records of the blocks after `header`. It fails if earlier ones are missing.
    pub fn truncate_after(&self, header: &Header) -> io::Result<()> {
        self.iter_counts(header).try_for_each(|(file, count)| file.truncate_records(count))?;
        self.take_foreign_change().map(drop)
    }

    /// Removes the bytes after the records that `get_header()` covers, which are all that may have
    /// been written. Returns the path of a file that had any.
    pub fn remove_excess(
        &self,
        get_header: impl FnOnce() -> Header,
    ) -> io::Result<Option<PathBuf>> {
        let _guard = self.fingerprints.lock();
        self.iter_counts(&get_header())
            .try_fold(None, |path, (file, count)| Ok(path.or(file.remove_excess(count)?)))
    }

    /// Returns whether the metadata shows a change by another program since the last call.
    pub fn take_foreign_change(&self) -> io::Result<bool> {
        let mut known = self.fingerprints.lock();
        Ok(std::mem::replace(&mut *known, read_fingerprints(self.iter_files())?) != *known)
    }

    pub fn iter_files(&self) -> impl Iterator<Item = &RecordFile> {
        [&self.blocks, &self.entries].into_iter().chain(&self.levels)
    }

    /// Durably writes `records` at their indexes.
    pub fn write_records(&self, records: &TableRecords) -> io::Result<()> {
        let Header { height, entry_count, .. } = records.parent;
        let mut known = self.fingerprints.lock();
        let is_known = *known == read_fingerprints(self.iter_files())?;
        write_values(&self.blocks, height.0, &records.block_offsets)?;
        write_values(&self.entries, entry_count, &records.locations)?;
        for (level, file) in iter_levels().zip(&self.levels) {
            write_values(file, entry_count >> level, records.get_new_hashes(level))?;
        }
        if is_known {
            *known = read_fingerprints(self.iter_files())?;
        }
        Ok(())
    }

    /// Returns whether the device holds `records` at their indexes.
    pub fn contains_records(&self, records: &TableRecords) -> io::Result<bool> {
        let Header { height, entry_count, .. } = records.parent;
        let mut is_match = self.blocks.contains_values(height.0, &records.block_offsets)?
            && self.entries.contains_values(entry_count, &records.locations)?;
        for (level, file) in iter_levels().zip(&self.levels) {
            is_match &=
                file.contains_values(entry_count >> level, records.get_new_hashes(level))?;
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

    pub fn read_subtree_hash(&self, subtree: Subtree) -> io::Result<Digest> {
        let (file_index, indexes) = locate_subtree(subtree)?;
        Ok(combine_hashes(&self.levels[file_index].read_values(indexes)?))
    }

    /// Returns a function like [`Tables::read_subtree_hash`] for the subtrees of the first `entry_count`
    /// entries. It keeps the last 16 siblings that it has read from each file.
    pub fn create_hash_reader(
        &self,
        entry_count: u64,
    ) -> impl FnMut(Subtree) -> io::Result<Digest> {
        let mut groups = vec![(None, Vec::new()); self.levels.len()];
        move |subtree| {
            let (file_index, indexes) = locate_subtree(subtree)?;
            let start = indexes.start >> LEVEL_STRIDE << LEVEL_STRIDE;
            let group = &mut groups[file_index];
            if group.0 != Some(start) {
                let record_count = entry_count >> (file_index as u32 * LEVEL_STRIDE);
                let end = record_count.min(start + (1 << LEVEL_STRIDE));
                *group = (Some(start), self.levels[file_index].read_values(start..end)?);
            }
            Ok(combine_hashes(
                &group.1[(indexes.start - start) as usize..(indexes.end - start) as usize],
            ))
        }
    }

    /// Iterates over the files, each with its number of records up to `header`.
    pub fn iter_counts(&self, header: &Header) -> impl Iterator<Item = (&RecordFile, u64)> {
        let level_counts = iter_levels().map(|level| header.entry_count >> level);
        self.iter_files().zip([header.height.0, header.entry_count].into_iter().chain(level_counts))
    }
}

/// Returns the index of the file and of the records whose hashes combine to that of `subtree`.
fn locate_subtree(Subtree { level, index }: Subtree) -> io::Result<(usize, Range<u64>)> {
    let (file_index, depth) = (level / LEVEL_STRIDE, level % LEVEL_STRIDE);
    match file_index < STORED_LEVEL_COUNT {
        true => Ok((file_index as usize, index << depth..(index + 1) << depth)),
        false => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// The number of `hashes` must be a power of two.
fn combine_hashes(hashes: &[Digest]) -> Digest {
    match hashes.split_at(hashes.len() / 2) {
        ([], right) => right[0],
        (left, right) => hash_node(&combine_hashes(left), &combine_hashes(right)),
    }
}

fn format_level_name(level: u32) -> String {
    format!("tree-{level:02}")
}

fn iter_levels() -> impl Iterator<Item = u32> {
    (0..STORED_LEVEL_COUNT).map(|index| index * LEVEL_STRIDE)
}

fn write_values(file: &RecordFile, index: u64, values: &[impl BorshSerialize]) -> io::Result<()> {
    if values.is_empty() {
        return Ok(());
    }
    file.write_values(index, values)?;
    file.sync_data()
}
