//! What the writer, the readers and the background threads share, and look-ups that span memory
//! and disk. No I/O happens under the lock on [`State`].

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicU16, Ordering};
use std::sync::{Arc, OnceLock};

use kiravale_types::encoding::decode;
use kiravale_types::merkle::{Frontier, Subtree};
use kiravale_types::{ChainState, Committee, Digest, Header, Height, Position, RequestId};
use parking_lot::{Mutex, RwLock};

use super::block_codec::{HEADER_BYTES, LENGTH_BYTES};
use super::certificates::{Certificates, StoredHead};
use super::checkpoint::Catalog;
use super::failure::{UnusableLedger, copy_error};
use super::format_file::FormatFields;
use super::index::{
    ClientTable, EntryLocation, MemberBounds, Memtable, RunDirectory, RunSet, Tables,
};
use super::integrity::Integrity;
use super::layout::{is_damage, new_damage_error};
use super::lookups::Lookups;
use super::manifest::{ManifestWriter, Statement};
use super::scan::ScanStart;
use super::segment_writer::SegmentWriter;
use super::segments::Segments;
use super::verification::VerificationTable;
use crate::{LedgerBlock, LedgerOptions, StorageKey};

#[derive(Debug)]
pub struct Shared {
    pub directory: PathBuf,
    /// Its `key` is that of the opening, and [`Shared::get_key`] the current one.
    pub options: LedgerOptions,
    /// It changes under `repair_lock` and `catalog`.
    pub key: RwLock<StorageKey>,
    /// The newest known set. It changes before a block of that set is appended, so it verifies every
    /// certificate that was read before it.
    pub committee: RwLock<Arc<Committee>>,
    /// Held while the format file is read or written.
    pub format: Mutex<FormatFields>,
    /// The protocol that the format file durably states.
    pub format_protocol: AtomicU16,
    pub segments: Segments,
    pub segment_writer: SegmentWriter,
    pub certificates: Certificates,
    pub tables: Tables,
    pub run_directory: RunDirectory,
    pub state: RwLock<State>,
    pub lookups: Lookups,
    pub catalog: Mutex<Catalog>,
    pub integrity: Integrity,
    pub verifications: VerificationTable,
    /// Certified headers by the end offset of their blocks; see `unit.rs`.
    pub anchors: Mutex<BTreeMap<u64, Header>>,
    pub manifest: ManifestWriter,
    /// See [`crate::LedgerReader::get_staged_end`].
    pub staged_end: Mutex<Option<(u64, Height)>>,
    /// Held for the whole of a sync.
    pub sync_lock: Mutex<SyncState>,
    /// Held while a repair writes.
    pub repair_lock: Mutex<()>,
    /// The first error after which the files may not match memory.
    pub failure: OnceLock<io::Error>,
    /// Set when the `Ledger` is dropped. Another one may then own the files, so remaining handles
    /// must not write.
    pub is_closed: AtomicBool,
    /// Whether recovery has ended before intact blocks, because of false certificate records. Another
    /// recovery would do the same, so only catch-up extends the ledger.
    pub is_reopening_useless: AtomicBool,
}

/// What the last sync has made durable.
#[derive(Debug, Default)]
pub struct SyncState {
    pub head: Option<StoredHead>,
    pub certificate_count: u64,
    /// That of the manifest.
    pub statement: Option<Statement>,
    /// Whether no commit can follow `head`.
    pub is_final: bool,
    /// See [`crate::Ledger::close_copy`].
    pub is_prefix: bool,
}

impl SyncState {
    pub fn get_end_offset(&self) -> u64 {
        self.head.as_ref().map_or(0, |stored| stored.end_offset)
    }
}

#[derive(Debug)]
pub struct State {
    pub head: Option<StoredHead>,
    /// The state after `head`.
    pub chain_state: Arc<ChainState>,
    pub clients: ClientTable,
    /// The bounds of the ids before `active`. A new UUIDv7 is above them, and is looked up only in
    /// `active`.
    pub member_bounds: MemberBounds,
    pub active: Memtable,
    /// The predecessor of `active`, until its checkpoint is written.
    pub frozen: Option<Arc<Memtable>>,
    /// The predecessor of `active`, after its checkpoint is written. It spares the proofs of cached
    /// entries the disk, and keeps [`super::lookups::Answers`] current.
    pub flushed: Option<Arc<Memtable>>,
    /// The request index and the streams of the blocks before the memtables.
    pub runs: Arc<RunSet>,
    /// The newest blocks, up to the head, each with the end offset of its commit.
    pub cache: VecDeque<(Arc<LedgerBlock>, u64)>,
}

impl State {
    /// Returns the header of the last block whose records are in the [`Tables`].
    pub fn get_table_header(&self) -> &Header {
        &self.frozen.as_deref().unwrap_or(&self.active).records.parent
    }

    /// Returns the offset after that block.
    pub fn get_table_end_offset(&self) -> u64 {
        self.frozen.as_deref().unwrap_or(&self.active).records.start_offset
    }

    /// Returns whether the proofs of `position` need no record of the [`Tables`]. Once false, it
    /// stays false.
    pub fn has_proof_in_memory(&self, position: Position) -> bool {
        let oldest = self.flushed.as_deref().or(self.frozen.as_deref()).unwrap_or(&self.active);
        position.0 >= oldest.records.parent.entry_count
    }

    pub fn get_subtree_hash(&self, subtree: Subtree) -> Option<Digest> {
        let get_hash = |table: &Memtable| table.records.get_subtree_hash(subtree);
        self.search_memtables(get_hash).or_else(|| get_hash(self.flushed.as_ref()?))
    }

    /// Returns `false` only if no entry has `id`. It is `false` for most new UUIDv7.
    pub fn may_contain_id(&self, id: &RequestId) -> bool {
        self.runs.may_contain_id(id)
            || self.search_memtables(|table| table.contains_id(id).then_some(())).is_some()
    }

    /// Returns the first result of `find` for a memtable, the newest first.
    pub fn search_memtables<T>(&self, find: impl FnMut(&Memtable) -> Option<T>) -> Option<T> {
        std::iter::once(&self.active).chain(self.frozen.as_deref()).find_map(find)
    }
}

impl Shared {
    pub fn get_committee(&self) -> Arc<Committee> {
        self.committee.read().clone()
    }

    pub fn check_usable(&self) -> io::Result<()> {
        match self.failure.get() {
            Some(cause) => Err(io::Error::new(cause.kind(), UnusableLedger(copy_error(cause)))),
            None if self.is_closed.load(Ordering::SeqCst) => {
                Err(io::Error::other("ledger is closed"))
            }
            None => Ok(()),
        }
    }

    pub fn record_failure(&self, error: &io::Error) {
        self.failure.get_or_init(|| copy_error(error));
    }

    /// Makes the head at the time of the call durable.
    pub fn sync_head(&self) -> io::Result<()> {
        self.run_sync(|synced| self.sync_files(synced))
    }

    /// Like [`Shared::sync_head`], after the last commit.
    pub fn sync_final_head(&self) -> io::Result<()> {
        let mut was_final = false;
        self.run_sync(|synced| {
            was_final = std::mem::replace(&mut synced.is_final, true);
            if was_final { Ok(()) } else { self.sync_files(synced) }
        })?;
        if !was_final {
            self.close_verification_table();
        }
        Ok(())
    }

    pub fn sync_files(&self, synced: &mut SyncState) -> io::Result<()> {
        let pinned = self.certificates.pin_head()?;
        self.segment_writer.sync_files()?;
        self.certificates.sync_data()?;
        let Some(pinned) = pinned else { return Ok(()) };
        (synced.head, synced.certificate_count) = pinned;
        self.update_manifest(synced)
    }

    /// Runs one `sync` at a time. The kernel reports a failed write-back once, so the failure is
    /// recorded before the next one starts.
    pub fn run_sync(&self, sync: impl FnOnce(&mut SyncState) -> io::Result<()>) -> io::Result<()> {
        let mut synced = self.sync_lock.lock();
        self.check_usable()?;
        sync(&mut synced).inspect_err(|error| self.record_failure(error))
    }

    pub fn get_byte_count(&self) -> u64 {
        self.state.read().head.as_ref().map_or(0, |stored| stored.end_offset)
    }

    pub fn count_segments(&self) -> u64 {
        self.get_byte_count().div_ceil(self.segments.get_segment_bytes())
    }

    pub fn get_subtree_hash(&self, subtree: Subtree) -> io::Result<Digest> {
        let hash = self.state.read().get_subtree_hash(subtree);
        hash.map_or_else(|| self.tables.read_subtree_hash(subtree), Ok)
    }

    /// Returns the locations of a non-empty prefix of `positions`, which must be committed.
    pub fn get_locations(&self, positions: Range<u64>) -> io::Result<Vec<EntryLocation>> {
        let state = self.state.read();
        let count = (positions.end - positions.start) as usize;
        let copy_prefix = |table: &Memtable| {
            Some(
                table.records.get_locations(positions.start)?.iter().take(count).copied().collect(),
            )
        };
        if let Some(locations) = state.search_memtables(copy_prefix) {
            return Ok(locations);
        }
        let end = state.get_table_header().entry_count;
        drop(state);
        self.tables.read_locations(positions.start..end.min(positions.end))
    }

    /// Finds the start of the block that contains `offset`, which must be before the end of `head`.
    pub fn locate_block(&self, offset: u64, head: &StoredHead) -> io::Result<ScanStart> {
        let (mut low, mut high) = (1, head.head.header.height.0);
        while low < high {
            let middle = (low + high).div_ceil(2);
            if self.get_block_offset(Height(middle))? <= offset {
                low = middle;
            } else {
                high = middle - 1;
            }
        }
        let parent = match low - 1 {
            0 => Header::new_genesis(&self.get_committee()),
            height => read_header(&self.segments, self.get_block_offset(Height(height))?)?,
        };
        // The header comes from a segment, so its entry count may be damaged.
        let leaf_count = parent.entry_count.min(head.head.header.entry_count);
        let frontier = Frontier::load(leaf_count, |subtree| self.get_subtree_hash(subtree))?;
        let start = self.get_block_offset(Height(low))?;
        if start > offset {
            let message = format!("block {low} has offset {start}, expected at most {offset}");
            return Err(new_damage_error(message));
        }
        Ok(ScanStart { offset: start, parent, frontier })
    }

    /// Passes on the result of reading the request index. If that is damaged, it stops the writer
    /// and makes the next open rebuild the derived files.
    pub fn check_derived<T>(&self, result: io::Result<T>) -> io::Result<T> {
        result.inspect_err(|error| {
            if is_damage(error) {
                self.discard_checkpoint(error);
            }
        })
    }

    pub fn get_block_offset(&self, height: Height) -> io::Result<u64> {
        let offset =
            self.state.read().search_memtables(|table| table.records.get_block_offset(height));
        offset.map_or_else(|| self.tables.read_block_offset(height), Ok)
    }
}

/// Reads the unverified header of the block at `offset`.
pub fn read_header(segments: &Segments, offset: u64) -> io::Result<Header> {
    let start = offset.saturating_add(LENGTH_BYTES as u64);
    Ok(decode(&segments.read_exact(start..start.saturating_add(HEADER_BYTES as u64))?)?)
}
