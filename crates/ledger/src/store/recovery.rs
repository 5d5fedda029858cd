//! Opening a ledger: load the checkpoint, then replay the blocks up to the highest certificate
//! whose blocks are intact.

use std::io;
use std::path::Path;
use std::sync::Arc;

use kiravale_types::encoding::decode;
use kiravale_types::merkle::Frontier;
use kiravale_types::{Committee, Genesis, Height};
use parking_lot::{Mutex, RwLock};

use super::block_codec::ChainVerifier;
use super::certificates::{Certificates, StoredHead, find_last_head};
use super::checkpoint::{Catalog, Checkpoint, MERGE_WIDTH};
use super::index::{ClientTable, Memtable, RunDirectory, Tables};
use super::layout::{
    self, CHECKPOINT_FILE, INDEX_DIRECTORY, SEGMENT_DIRECTORY, is_damage, new_damage_error,
};
use super::ledger::MAX_MEMTABLE_INTERVALS;
use super::scan::{BlockScan, ScanStart};
use super::segments::{SegmentWriter, Segments};
use super::shared::{Shared, State, read_header};
use crate::{BlockBuilder, FileSystem, Ledger, LedgerOptions, ScanError};

/// A replay writes checkpoints at this many intervals. That is more than a crash leaves, so only a
/// rebuild writes one above a block that may yet turn out to have no certificate.
const REPLAY_CHECKPOINT_INTERVALS: u64 = 2 * MAX_MEMTABLE_INTERVALS + 1;

struct Recovery<'a> {
    directory: &'a Path,
    genesis: &'a Genesis,
    committee: Arc<Committee>,
    options: LedgerOptions,
}

pub fn recover_ledger(
    directory: &Path,
    genesis: &Genesis,
    committee: Arc<Committee>,
    mut options: LedgerOptions,
) -> io::Result<Ledger> {
    options.disk.create_directory(directory)?;
    match layout::read_segment_bytes(directory, &committee)? {
        Some(segment_bytes) => options.segment_bytes = segment_bytes,
        None => layout::write_format(directory, &committee, &options)?,
    }
    for name in [SEGMENT_DIRECTORY, INDEX_DIRECTORY] {
        options.disk.create_directory(&directory.join(name))?;
    }
    let recovery = Recovery { directory, genesis, committee, options };
    let mut height_limit = Height(u64::MAX);
    loop {
        let target = find_last_head(directory, &recovery.committee, height_limit)?;
        let (mut ledger, start) = recovery.open_at_checkpoint(target.as_ref())?;
        match target.clone().map_or(Ok(()), |target| replay_blocks(&mut ledger, start, target)) {
            Ok(()) => return finish_recovery(ledger, target),
            Err(ScanError::Io(error)) => return Err(error),
            Err(ScanError::Corrupt(corruption)) => {
                tracing::warn!(%corruption, "recovering the ledger to an earlier certificate");
                height_limit = corruption.height;
            }
        }
    }
}

impl Recovery<'_> {
    /// Uses the stored checkpoint if it is intact and not above `target`, and else the genesis.
    fn open_at_checkpoint(&self, target: Option<&StoredHead>) -> io::Result<(Ledger, ScanStart)> {
        let path = self.directory.join(CHECKPOINT_FILE);
        if let Some(bytes) = layout::read_checked_file(&path)? {
            let checkpoint = decode(&bytes).map_err(io::Error::from);
            match checkpoint.and_then(|checkpoint| self.load_checkpoint(checkpoint, target)) {
                Err(error) if is_damage(&error) => {
                    tracing::warn!(%error, "rebuilding the ledger's derived files");
                }
                result => return result,
            }
        }
        // The old checkpoint must not outlive the files that it describes.
        self.options.disk.remove_file(&path)?;
        self.options.disk.sync_directory(&self.directory.join(INDEX_DIRECTORY))?;
        self.load_checkpoint(Checkpoint::new_genesis(&self.committee), target)
    }

    fn load_checkpoint(
        &self,
        checkpoint: Checkpoint,
        target: Option<&StoredHead>,
    ) -> io::Result<(Ledger, ScanStart)> {
        let Self { directory, committee, options, .. } = self;
        let index_directory = directory.join(INDEX_DIRECTORY);
        let segments = Segments::new(directory, options.segment_bytes);
        let tables = Tables::open(&options.disk, &index_directory)?;
        let (header, offset) = (checkpoint.chain_state.header, checkpoint.end_offset);
        tables.truncate_after(&header)?;
        let frontier =
            Frontier::load(header.entry_count, |subtree| tables.read_subtree_hash(subtree))?;
        if header.height > Height(0) {
            let is_certified = target.is_some_and(|target| {
                header.height < target.head.header.height
                    || (header, offset) == (target.head.header, target.end_offset)
            });
            segments.read_exact(offset.saturating_sub(1)..offset)?;
            if !is_certified
                || frontier.compute_root() != header.tree_root
                || read_header(&segments, tables.read_block_offset(header.height)?)? != header
            {
                let message = format!("checkpoint at height {} does not match", header.height);
                return Err(new_damage_error(message));
            }
        }

        let run_directory = RunDirectory {
            disk: options.disk.clone(),
            path: index_directory,
            hasher: checkpoint.hasher,
            // Tiers shrink geometrically, so all runs up to one size total a few times that size.
            max_resident_filter_bytes: options.filter_cache_bytes / MERGE_WIDTH as u64,
        };
        run_directory.remove_other_runs(&checkpoint.runs)?;
        let runs = checkpoint.runs.iter().map(|&run| run_directory.open_run(run).map(Arc::new));
        let state = State {
            head: None,
            clients: ClientTable::new(checkpoint.clients.clone()),
            active: Memtable::new(header, &frontier, offset, 0),
            frozen: None,
            flushed: None,
            runs: runs.collect::<io::Result<_>>()?,
            cache: Default::default(),
        };
        let mut builder = BlockBuilder::new(self.genesis, committee.clone());
        builder.set_head(checkpoint.chain_state.clone(), frontier.clone());
        let shared = Shared {
            directory: directory.to_path_buf(),
            options: options.clone(),
            committee: committee.clone(),
            segment_writer: SegmentWriter::new(segments.clone(), options.disk.clone()),
            segments,
            certificates: Certificates::open(directory, committee, options)?,
            tables,
            run_directory,
            state: RwLock::new(state),
            catalog: Mutex::new(Catalog::new(checkpoint)),
            sync_lock: Mutex::default(),
            failure: Default::default(),
            is_closed: Default::default(),
        };
        Ok((Ledger::new(shared, builder), ScanStart { offset, parent: header, frontier }))
    }
}

fn replay_blocks(
    ledger: &mut Ledger,
    start: ScanStart,
    target: StoredHead,
) -> Result<(), ScanError> {
    let shared = ledger.shared.clone();
    // Each certificate on the way bounds how far a consistently rewritten chain is followed.
    let mut heads = shared.certificates.iter_from(start.offset + 1)?;
    let mut next_head = heads.next().transpose()?;
    let max_memtable_bytes = REPLAY_CHECKPOINT_INTERVALS * shared.options.checkpoint_interval_bytes;
    for block in BlockScan::new(shared.segments.clone(), &shared.committee, start, target) {
        let block = block?;
        let height = block.get_header().height;
        if let Some(stored) = next_head.take_if(|stored| stored.head.header.height <= height) {
            if let Err(corruption) = ChainVerifier::check_head(&block, &stored.head)
                && stored.head.header.height == height
                && stored.head.verify(&shared.committee).is_ok()
            {
                return Err(corruption.into());
            }
            next_head = heads.next().transpose()?;
        }
        let block = Arc::new(block);
        let result = ledger.builder.import_block(block.clone());
        result.map_err(|error| crate::Corruption::new_in_block(&block, error))?;
        let mut guard = shared.state.write();
        let state = &mut *guard;
        state.active.append_block(&block, &mut state.clients);
        let offsets = state.active.start_offset..state.active.end_offset;
        drop(guard);
        if offsets.end - offsets.start >= max_memtable_bytes {
            shared.segment_writer.mark_unsynced(offsets)?;
            ledger.freeze_memtable(&block)?;
        }
    }
    Ok(())
}

/// Makes the replayed blocks and `head` durable, and drops everything after them.
fn finish_recovery(mut ledger: Ledger, head: Option<StoredHead>) -> io::Result<Ledger> {
    ledger.wait_for_checkpoint();
    let shared = &ledger.shared;
    let state = shared.state.read();
    let offsets = state.active.start_offset..state.active.end_offset;
    drop(state);
    shared.segment_writer.mark_unsynced(offsets.clone())?;
    shared.sync_head()?;
    shared.certificates.reset_head(head.as_ref(), &shared.committee, &shared.options)?;
    shared.options.disk.sync_directory(&shared.directory)?;
    shared.segment_writer.truncate_stream(offsets.end)?;
    shared.state.write().head = head;
    Ok(ledger)
}
