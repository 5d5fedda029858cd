//! Opening a ledger: load the checkpoint, then replay the blocks up to the highest certificate
//! whose blocks are intact. Only what has never been synced is removed (`retained.rs`).

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use kiravale_types::merkle::Frontier;
use kiravale_types::{Committee, Height, Position, Timestamp};
use parking_lot::{Mutex, RwLock};

use super::appender::MAX_MEMTABLE_INTERVALS;
use super::certificates::{Certificates, StoredHead, find_last_head};
use super::checkpoint::{Catalog, Checkpoint, MERGE_WIDTH};
use super::fingerprints::SegmentFingerprints;
use super::format_file::FormatFields;
use super::index::{
    ClientTable, MemberBounds, Memtable, RunDirectory, RunSet, Tables, compute_entry_keys,
};
use super::layout::{
    self, CHECKPOINT_FILE, INDEX_DIRECTORY, SEGMENT_DIRECTORY, is_damage, new_damage_error,
};
use super::manifest::{LedgerState, Manifest, ManifestWriter, has_earlier_format};
use super::retained::{remove_trailing_hole, restore_certificates};
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::segment_writer::SegmentWriter;
use super::segments::Segments;
use super::set_history::MissingSetChange;
use super::shared::{Shared, State, read_header};
use super::verification::{self, VerificationTable};
use super::workers::Workers;
use crate::file_system::check_file_readable;
use crate::{BlockBuilder, FileSystem, Ledger, LedgerOptions, ScanError, StorageKey};

/// A replay writes checkpoints at this many intervals. That is more than a crash leaves, so only a
/// rebuild writes one above a block that may yet turn out to have no certificate.
const REPLAY_CHECKPOINT_INTERVALS: u64 = 2 * MAX_MEMTABLE_INTERVALS + 1;

struct Recovery<'a> {
    directory: &'a Path,
    committee: Arc<Committee>,
    options: LedgerOptions,
    /// That of the last writer. Except in a copy, its statement claims only what is authentic.
    manifest: Manifest,
    verifications: verification::Content,
    /// That of the format file.
    protocol: u16,
}

pub fn recover_ledger(
    directory: &Path,
    committee: Arc<Committee>,
    mut options: LedgerOptions,
) -> io::Result<Ledger> {
    options.disk.create_directory(directory)?;
    let verifications = verification::Content::load_file(directory, &options);
    layout::remove_invalid_link(&directory.join(INDEX_DIRECTORY))?;
    let segment_names = options.disk.list_files(&directory.join(SEGMENT_DIRECTORY))?;
    let has_segments = segment_names.iter().any(|name| name.ends_with(".segment"));
    let is_outdated = layout::has_outdated_indexes(directory, &options.key)?;
    let has_earlier_format = has_earlier_format(directory)?;
    let is_converted = is_outdated || has_earlier_format;
    // The manifest of a copy is only a hint, so it needs no secret: each reader verifies all blocks.
    let key = if options.is_copy { &StorageKey::PUBLIC } else { &options.key };
    let mut manifest = Manifest::read_file(directory, &committee, Some(key))?;
    let is_manifest_used = manifest.is_authentic || options.is_copy && manifest.statement.is_some();
    if !is_manifest_used {
        manifest.remove_claims(&committee, options.segment_bytes);
    }
    if is_outdated {
        tracing::info!("rebuilding the indexes, which have an older format or another key");
        manifest.remove_table_tails();
    }
    if has_earlier_format && options.is_complete_copy {
        let last = find_last_head(directory, &manifest, &committee, Height(u64::MAX))?;
        manifest.confirm_end(last.get_end_offset());
    }
    let mut restored_paths = Vec::new();
    if is_converted {
        manifest.write_file(directory, &options)?;
    } else if has_segments && !is_manifest_used || options.is_same_boot && manifest.has_corrupt_slot
    {
        restored_paths.push(directory.join(layout::MANIFEST_FILE));
        options.damage_log.record_file(&restored_paths[0]);
    }
    if is_outdated {
        options.disk.remove_file(&directory.join(CHECKPOINT_FILE))?;
    }
    // This completes a conversion. Until then, each start repeats it.
    let protocol = layout::read_protocol(directory)?;
    let format_path = layout::restore_format(directory, &committee, &options, protocol)?
        .filter(|_| !is_converted);
    format_path.iter().filter(|_| has_segments).for_each(|it| options.damage_log.record_file(it));
    layout::remove_obsolete_files(&options.disk, directory)?;
    let [segment_path, index_path] =
        [SEGMENT_DIRECTORY, INDEX_DIRECTORY].map(|name| directory.join(name));
    for path in [&segment_path, &index_path] {
        options.disk.create_directory(path)?;
    }
    options.disk = options.disk.pin_directories(&[directory, &segment_path, &index_path])?;
    options.damage_log = options.damage_log.bind_to_disk(options.disk.clone());
    restored_paths.extend(manifest.restore_tails(directory, &options)?);
    if !manifest.covers_certificate_file(directory)? {
        layout::ignore_damage(check_file_readable(&directory.join(layout::CERTIFICATE_FILE)))?;
    }
    remove_trailing_hole(directory, &committee, &options)?;
    restore_certificates(directory, &committee, &options.disk)?;
    let stored_bytes = Segments::new(directory, options.segment_bytes).find_stored_end()?;
    manifest.remove_exceeded_end(stored_bytes);
    let certified_offset =
        find_last_head(directory, &manifest, &committee, Height(u64::MAX))?.get_end_offset();
    let durable_length = manifest.get_durable_bytes();
    // Another key's manifest still shows that its certificate was synced.
    let synced_head_offset = manifest.get_synced_head().map_or(0, |stored| stored.end_offset);
    let durable_bytes = durable_length.unwrap_or(synced_head_offset.min(certified_offset));
    let mut recovery =
        Recovery { directory, committee, options, manifest, verifications, protocol };
    // Without an authentic length, any stored byte may have been synced.
    let mut synced_offset = durable_length.unwrap_or(u64::MAX);
    let (mut height_limit, mut damaged_position, mut edit) = (Height(u64::MAX), None, None);
    loop {
        let last =
            find_last_head(directory, &recovery.manifest, &recovery.committee, height_limit)?;
        let (loss, end_offset) = (last.explain_loss(durable_bytes), last.get_end_offset());
        let target = last.head;
        let (mut ledger, start) = recovery.open_at_checkpoint(target.as_ref())?;
        match target.clone().map_or(Ok(()), |target| replay_blocks(&mut ledger, start, target)) {
            Ok(()) => {
                if let Some(reason) = loss.or(edit) {
                    let start = Position(ledger.get_chain_state().header.entry_count);
                    let end = Position(damaged_position.unwrap_or(start).0 + 1);
                    recovery.options.damage_log.record_positions(&(start..end));
                    tracing::error!(%start, reason, "the stored ledger is damaged");
                    ledger.shared.integrity.request_full_check();
                    ledger.lost_positions = Some(start..end);
                } else {
                    ledger
                        .shared
                        .report_edited_certificates(&recovery.manifest, target.as_ref())?;
                }
                restored_paths.iter().for_each(|path| ledger.shared.record_restored_file(path));
                ledger.is_new = format_path.is_some() && !has_segments;
                // Bytes that belong to no block would stay retained, and count as a loss at each start.
                let max_retained_end = match durable_length {
                    Some(_) => u64::MAX,
                    None => ledger.shared.find_chain_end(target.as_ref())?.max(certified_offset),
                };
                // The volume of missing blocks may yet be mounted. No vote covers the offset of a
                // certificate, so only an authentic length shows that they have existed.
                let min_retained_end = certified_offset.min(durable_length.unwrap_or(0));
                if ledger.lost_positions.is_none() && recovery.is_last_commit(end_offset) {
                    ledger.get_syncer().confirm_height(ledger.get_chain_state().header.height);
                }
                ledger.shared.sync_lock.lock().is_prefix = recovery.options.is_copy
                    && recovery.manifest.get_state() == Some(LedgerState::ClosedPrefix);
                return finish_recovery(
                    ledger,
                    &recovery.manifest,
                    target,
                    synced_offset,
                    min_retained_end,
                    max_retained_end,
                );
            }
            Err(ScanError::Io(error)) => return Err(error),
            Err(ScanError::Corrupt(corruption)) => {
                tracing::warn!(%corruption, "recovering the ledger to an earlier certificate");
                height_limit =
                    corruption.height.min(target.map_or(Height(0), |it| it.head.header.height));
                damaged_position = Some(corruption.position);
                let unsynced = durable_bytes..end_offset;
                if edit.is_none() && !ledger.shared.segments.has_lost_writes(unsynced)? {
                    edit = Some(corruption.to_string());
                    synced_offset = synced_offset.max(end_offset);
                }
            }
        }
    }
}

impl Recovery<'_> {
    /// Returns whether the last writer has relied on no block after `end_offset`.
    fn is_last_commit(&self, end_offset: u64) -> bool {
        match self.manifest.get_state() {
            _ if self.options.is_superseded => false,
            Some(LedgerState::Closed) => self.manifest.get_durable_bytes() == Some(end_offset),
            Some(LedgerState::Open | LedgerState::ClosedPrefix) => self.options.is_copy,
            Some(LedgerState::Unconfirmed) | None => false,
        }
    }

    /// Uses the stored checkpoint if it is authentic and not above `target`, and else the genesis.
    fn open_at_checkpoint(
        &mut self,
        target: Option<&StoredHead>,
    ) -> io::Result<(Ledger, ScanStart)> {
        if let Some(checkpoint) =
            Checkpoint::load_file(self.directory, &self.manifest, &self.options).transpose()
        {
            match checkpoint.and_then(|checkpoint| self.load_checkpoint(checkpoint, target)) {
                Err(error) if is_damage(&error) => {
                    self.options.damage_log.record_file(Path::new(INDEX_DIRECTORY));
                    tracing::warn!(%error, "rebuilding the ledger's derived files");
                }
                result => return result,
            }
        }
        if self.manifest.has_table_tails() {
            self.manifest.remove_table_tails();
            self.manifest.write_file(self.directory, &self.options)?;
        }
        // The old checkpoint must not outlive the files that it describes.
        self.options.disk.remove_file(&self.directory.join(CHECKPOINT_FILE))?;
        self.options.disk.sync_directory(&self.directory.join(INDEX_DIRECTORY))?;
        self.load_checkpoint(Checkpoint::new_genesis(&self.committee), target)
    }

    fn load_checkpoint(
        &self,
        checkpoint: Checkpoint,
        target: Option<&StoredHead>,
    ) -> io::Result<(Ledger, ScanStart)> {
        let Self { directory, committee, options, .. } = self;
        if checkpoint.chain_state.registry.get_set_number() > committee.get_number() {
            return Err(io::Error::other(MissingSetChange(committee.get_number())));
        }
        checkpoint.verify_key_count()?;
        let index_directory = directory.join(INDEX_DIRECTORY);
        let segments =
            Segments::new(directory, options.segment_bytes).bind_to_disk(options.disk.clone());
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
            key: RwLock::new(options.key.clone()),
            hasher: checkpoint.hasher,
            // Tiers shrink geometrically, so all runs up to one size total a few times that size.
            max_resident_filter_bytes: options.filter_cache_bytes / MERGE_WIDTH as u64,
        };
        run_directory.remove_other_runs(&checkpoint.runs)?;
        let runs = checkpoint
            .runs
            .iter()
            .map(|&run| run_directory.open_run(run, options.key.clone()).map(Arc::new));
        let runs = RunSet::new(runs.collect::<io::Result<Vec<_>>>()?);
        let head_time = target.map_or(Timestamp(0), |target| target.head.header.timestamp);
        let start = ScanStart { offset, parent: header, frontier };
        let state = State {
            head: None,
            clients: ClientTable::new(checkpoint.clients.clone()),
            chain_state: checkpoint.chain_state.clone(),
            member_bounds: MemberBounds::new(&checkpoint.clients, &checkpoint.chain_state.registry),
            active: Memtable::new(&start, 0),
            frozen: None,
            flushed: None,
            runs,
            cache: Default::default(),
        };
        let mut builder = BlockBuilder::new(committee.clone());
        builder.set_head(checkpoint.chain_state.clone(), start.frontier.clone());
        let shared = Shared {
            directory: directory.to_path_buf(),
            options: options.clone(),
            key: RwLock::new(options.key.clone()),
            committee: RwLock::new(committee.clone()),
            format: Mutex::new(FormatFields { key: options.key.clone(), protocol: self.protocol }),
            format_protocol: self.protocol.into(),
            segment_writer: SegmentWriter::new(
                segments.clone(),
                options.disk.clone(),
                SegmentFingerprints::new(head_time),
            ),
            segments,
            certificates: Certificates::open(
                directory,
                committee,
                options,
                checkpoint.certificate_count,
            )?,
            tables,
            run_directory,
            state: RwLock::new(state),
            lookups: Default::default(),
            catalog: Mutex::new(Catalog::new(checkpoint)),
            integrity: Default::default(),
            verifications: VerificationTable::new(self.verifications.clone()),
            anchors: Mutex::default(),
            manifest: ManifestWriter::new(directory),
            staged_end: Mutex::default(),
            sync_lock: Mutex::default(),
            repair_lock: Mutex::default(),
            failure: Default::default(),
            is_closed: Default::default(),
            is_reopening_useless: Default::default(),
        };
        Ok((Ledger::new(shared, builder), start))
    }
}

fn replay_blocks(
    ledger: &mut Ledger,
    start: ScanStart,
    target: StoredHead,
) -> Result<(), ScanError> {
    let shared = ledger.shared.clone();
    // Each certificate on the way bounds how far a consistently rewritten chain is followed.
    let end_offset = target.end_offset;
    let heads = shared.certificates.sparse_file.iter_from(start.offset + 1)?;
    let heads = heads.filter_map(|result| Some(result.ok()?.1));
    let heads = heads.take_while(|stored| stored.end_offset < end_offset);
    let heads = heads.filter(|stored| stored.is_valid(&shared.get_committee()));
    // A record that is out of order is no damage of the blocks. The checks report and replace it.
    let mut last_height = start.parent.height;
    let heads = heads.filter(move |stored| {
        let previous_height = last_height;
        last_height = last_height.max(stored.head.header.height);
        last_height > previous_height
    });
    let is_ahead = start.parent != target.head.header;
    let mut cursor = HeadCursor::new(start.clone(), heads.chain(is_ahead.then_some(target)));
    let workers = Workers::spawn_for_scan(end_offset.saturating_sub(start.offset))?;
    let max_memtable_bytes = REPLAY_CHECKPOINT_INTERVALS * shared.options.checkpoint_interval_bytes;
    let segments = shared.segments.with_read_ahead();
    let mut refusal = None;
    for block in BlockScan::new(segments, &shared.get_committee(), start, end_offset, workers) {
        let block = Arc::new(block?);
        let is_certified = cursor.check_block(&block)?;
        if refusal.is_none() && ledger.builder.import_block(block.clone()).is_err() {
            let height = block.get_header().height;
            refusal = Some(match ledger.builder.get_chain_state().is_set_retired {
                true => io::Error::other(MissingSetChange(shared.get_committee().get_number())),
                false => {
                    io::Error::other(format!("this version cannot apply certified block {height}"))
                }
            });
        }
        // A block that cannot be applied is damage only if the next certificate does not cover it.
        match refusal {
            Some(error) if is_certified => return Err(error.into()),
            Some(_) => continue,
            None => {}
        }
        let mut guard = shared.state.write();
        let state = &mut *guard;
        state.active.append_block(&block, &compute_entry_keys(&block.entries), &mut state.clients);
        let offsets = state.active.records.start_offset..state.active.records.end_offset;
        let is_full = state.active.compute_weight_bytes() >= max_memtable_bytes;
        drop(guard);
        if is_full {
            shared.segment_writer.mark_unsynced(offsets)?;
            ledger.appender.freeze_memtable(&block, ledger.builder.get_chain_state())?;
        }
    }
    Ok(cursor.finish()?)
}

/// Makes the replayed blocks and `head` durable. It retains what follows them up to `synced_offset`
/// of the stream, but no byte beyond `max_retained_end`, and drops the rest. Bytes before
/// `min_retained_end` count as retained even if they are missing.
fn finish_recovery(
    ledger: Ledger,
    manifest: &Manifest,
    head: Option<StoredHead>,
    synced_offset: u64,
    min_retained_end: u64,
    max_retained_end: u64,
) -> io::Result<Ledger> {
    ledger.appender.wait_for_checkpoint();
    let shared = &ledger.shared;
    shared.options.opening_gate.pass_gate()?;
    shared.raise_format_protocol(&ledger.get_chain_state())?;
    let state = shared.state.read();
    let offsets = state.active.records.start_offset..state.active.records.end_offset;
    drop(state);
    shared.segment_writer.mark_unsynced(offsets.clone())?;
    shared.sync_head()?;
    let stored_end = match shared.options.is_copy {
        true => max_retained_end,
        false => shared.segments.find_stored_end()?.clamp(min_retained_end, max_retained_end),
    };
    // Each checkpoint syncs, which bounds the effect of an outdated manifest.
    let max_unsynced_bytes = REPLAY_CHECKPOINT_INTERVALS * shared.options.checkpoint_interval_bytes;
    let synced_offset = synced_offset.max(offsets.end.saturating_sub(max_unsynced_bytes));
    if synced_offset > offsets.end {
        shared.retain_certificates(
            manifest,
            head.as_ref().map_or(Height(0), |it| it.head.header.height),
        )?;
    }
    shared.certificates.reset_head(head.as_ref(), synced_offset, &shared.get_committee())?;
    shared.options.disk.sync_directory(&shared.directory)?;
    let retained_end = synced_offset.min(stored_end).max(offsets.end);
    shared.segment_writer.truncate_stream(offsets.end, retained_end, !shared.options.is_copy)?;
    shared.sync_head()?;
    shared.restore_set_history()?;
    shared.state.write().chain_state = ledger.get_chain_state();
    shared.state.write().head = head;
    shared.is_reopening_useless.store(shared.has_intact_retained_blocks()?, Ordering::SeqCst);
    Ok(ledger)
}
