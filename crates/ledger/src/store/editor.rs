//! Edits a ledger's files as an intruder would, for tests and benchmarks.

use std::collections::HashMap;
use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kiravale_types::encoding::{decode, encode};
use kiravale_types::{Committee, Digest, Position, Request};

use super::block_codec::{count_block_bytes, encode_block};
use super::certificates::{self, StoredHead};
use super::checkpoint::Checkpoint;
use super::index::{TableRecords, Tables, edit_runs};
use super::layout::{self, CHECKPOINT_FILE, INDEX_DIRECTORY};
use super::scan::ScanStart;
use crate::block::TreeExtension;
use crate::{Disk, LedgerBlock, LedgerScanner, MAC_BYTES};

/// The edited bytes that are written at a time.
const WRITE_BYTES: usize = 8 << 20;

/// An edit of consecutive records.
#[derive(Debug, Clone, Copy, PartialEq)]
pub struct HistoryEdit {
    /// What happens to the records.
    pub kind: EditKind,
    /// The number of records. Each of them is swapped with the record that many positions later.
    pub record_count: u64,
    /// The position of the first record, as a fraction of the entry count. A truncation ignores it.
    pub index_fraction: f64,
    /// Whether payload digests, headers, tables, the request index, the checkpoint and the stored
    /// certificates are rewritten to match. No signature or MAC can be.
    pub recomputes_hashes: bool,
}

/// The kinds of [`HistoryEdit`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum EditKind {
    ModifyPayload,
    SwapRecords,
    DeleteRecords,
    TruncateSuffix,
}

struct Editor<'a> {
    edit: &'a HistoryEdit,
    positions: Range<u64>,
    /// The original entries at `positions`, for a swap.
    originals: Vec<Request>,
    /// The end of the last edited block.
    end: ScanStart,
    /// The edited end of each block from the first edited one, by original header hash.
    boundaries: HashMap<Digest, (kiravale_types::Header, u64)>,
}

/// Applies `edit` to the intact ledger in `directory`, whose validator may run, and returns the
/// original positions of the edited records. It copies a hard-linked segment before it changes it.
pub fn edit_history(
    directory: &Path,
    committee: &Arc<Committee>,
    edit: &HistoryEdit,
) -> io::Result<Range<Position>> {
    let open_scanner = || LedgerScanner::open(directory, committee.clone());
    let scanner = open_scanner()?;
    let entry_count = scanner.get_head().map_or(0, |head| head.header.entry_count);
    let positions = edit.select_positions(entry_count)?;
    let mut originals = Vec::new();
    if edit.kind == EditKind::SwapRecords {
        let blocks = open_scanner()?.map_while(Result::ok);
        let entries = blocks.flat_map(|block| block.entries).skip(positions.start as usize);
        originals.extend(entries.take((positions.end - positions.start) as usize));
    }
    let (end, boundaries) = (ScanStart::new_genesis(committee), HashMap::new());
    let mut editor = Editor { edit, positions: positions.clone(), originals, end, boundaries };
    editor.rewrite_blocks(directory, scanner)?;
    if edit.recomputes_hashes {
        editor.rewrite_certificates(directory, committee)?;
        editor.rewrite_checkpoint(directory)?;
    }
    Ok(Position(positions.start)..Position(positions.end))
}

impl HistoryEdit {
    fn select_positions(&self, entry_count: u64) -> io::Result<Range<u64>> {
        let factor = if self.kind == EditKind::SwapRecords { 2 } else { 1 };
        let count = self.record_count.saturating_mul(factor);
        let last_start = entry_count.checked_sub(count).filter(|_| count > 0).ok_or_else(|| {
            io::Error::other(format!("the edit needs {count} of {entry_count} stored entries"))
        })?;
        let start = match self.kind {
            EditKind::TruncateSuffix => last_start,
            _ => last_start.min((entry_count as f64 * self.index_fraction) as u64),
        };
        Ok(start..start + count)
    }
}

impl Editor<'_> {
    fn rewrite_blocks(&mut self, directory: &Path, scanner: LedgerScanner) -> io::Result<()> {
        let (disk, segments) = (Disk::default(), scanner.source.segments.clone());
        let tables = Tables::open(&disk, &directory.join(INDEX_DIRECTORY))?;
        let table_height = tables.count_blocks()?;
        let original_bytes = scanner.get_byte_count();
        let (mut bytes, mut records, mut original_offset) = (Vec::new(), None, 0);
        let flush_blocks = |bytes: &mut Vec<u8>, records: Option<TableRecords>, end_offset: u64| {
            segments.overwrite_bytes(&disk, end_offset - bytes.len() as u64, bytes, false)?;
            bytes.clear();
            records.map_or(Ok(()), |records| tables.write_records(&records))
        };
        for block in scanner {
            let mut block = block.map_err(io::Error::other)?;
            original_offset += count_block_bytes(&block);
            let first_position = block.get_first_position().0;
            if block.get_header().entry_count <= self.positions.start {
                self.end = ScanStart::new_after(&block, original_offset);
                continue;
            }
            let (original_hash, start) = (block.hash, self.end.clone());
            self.edit_block(&mut block)?;
            self.boundaries.insert(original_hash, (self.end.parent, self.end.offset));
            encode_block(&block, &mut bytes);
            if self.edit.recomputes_hashes && block.get_header().height.0 <= table_height {
                records.get_or_insert_with(|| TableRecords::new(&start, 0)).append_block(&block);
            }
            // The scanner must have read the bytes that are overwritten.
            if bytes.len() >= WRITE_BYTES && self.end.offset <= original_offset {
                flush_blocks(&mut bytes, records.take(), self.end.offset)?;
            }
            let is_rest_unchanged = first_position >= self.positions.end
                && self.end.offset == original_offset
                && !self.edit.recomputes_hashes;
            if is_rest_unchanged || self.edit.kind == EditKind::TruncateSuffix {
                break;
            }
        }
        flush_blocks(&mut bytes, records, self.end.offset)?;
        if matches!(self.edit.kind, EditKind::DeleteRecords | EditKind::TruncateSuffix) {
            segments.cut_bytes(&disk, self.end.offset..original_bytes)?;
        }
        Ok(())
    }

    fn edit_block(&mut self, block: &mut LedgerBlock) -> io::Result<()> {
        let entries = block.iter_entries().filter_map(|entry| {
            match self.positions.contains(&entry.position.0) {
                true => self.edit_request(entry.position.0, &entry.request).transpose(),
                false => Some(Ok(entry.request)),
            }
        });
        block.entries = entries.collect::<io::Result<_>>()?;
        if self.edit.recomputes_hashes {
            let (header, frontier) = (&mut block.block.header, self.end.frontier.clone());
            block.tree =
                TreeExtension::compute(frontier, header.height, header.timestamp, &block.entries);
            header.parent = self.end.parent.compute_hash();
            header.entry_count = block.tree.frontier.get_leaf_count();
            header.tree_root = block.tree.frontier.compute_root();
        }
        self.end = ScanStart::new_after(block, self.end.offset + count_block_bytes(block));
        Ok(())
    }

    fn edit_request(&self, position: u64, request: &Request) -> io::Result<Option<Request>> {
        if self.edit.kind == EditKind::SwapRecords {
            return Ok(self
                .originals
                .get((self.move_position(position) - self.positions.start) as usize)
                .cloned());
        } else if self.edit.kind != EditKind::ModifyPayload {
            return Ok(None);
        }
        let (mut envelope, mut payload) = (request.to_envelope(), request.get_payload().to_vec());
        match payload.first_mut() {
            Some(byte) => *byte ^= 1,
            None => envelope.payload_digest = Digest::ZERO,
        }
        if self.edit.recomputes_hashes && !payload.is_empty() {
            envelope.payload_digest = Digest::hash_bytes(&payload);
        }
        let request = Request::assemble(&envelope, &request.get_signature(), &payload);
        request.map(Some).map_err(io::Error::other)
    }

    /// Returns the position after the edit of an entry that is not deleted.
    fn move_position(&self, position: u64) -> u64 {
        let (Range { start, end }, count) = (self.positions.clone(), self.edit.record_count);
        match self.edit.kind {
            EditKind::SwapRecords if (start..end).contains(&position) => {
                start + (position - start + count) % (2 * count)
            }
            EditKind::DeleteRecords if position >= end => position - count,
            _ => position,
        }
    }

    fn rewrite_certificates(&self, directory: &Path, committee: &Committee) -> io::Result<()> {
        let edit = |mut stored: StoredHead| {
            let head = Arc::make_mut(&mut stored.head);
            if let Some(&(header, end_offset)) = self.boundaries.get(&head.votes.body.digest) {
                (head.header, head.votes.body.digest) = (header, header.compute_hash());
                stored.end_offset = end_offset;
            }
            let is_cut = self.edit.kind == EditKind::TruncateSuffix;
            (!is_cut || stored.end_offset <= self.end.offset).then_some(stored)
        };
        certificates::edit_heads(directory, committee, edit)?;
        super::manifest::edit_heads(directory, committee, edit)
    }

    fn rewrite_checkpoint(&self, directory: &Path) -> io::Result<()> {
        let path = directory.join(CHECKPOINT_FILE);
        let Some(bytes) = layout::ignore_damage(std::fs::read(&path))? else { return Ok(()) };
        let Some((content, mac)) = bytes.split_last_chunk::<MAC_BYTES>() else { return Ok(()) };
        let mut checkpoint: Checkpoint = decode(content)?;
        let state = Arc::make_mut(&mut checkpoint.chain_state);
        if let Some(&(header, end_offset)) = self.boundaries.get(&state.head) {
            (state.header, state.head) = (header, header.compute_hash());
            checkpoint.end_offset = end_offset;
        }
        let is_removed =
            matches!(self.edit.kind, EditKind::DeleteRecords | EditKind::TruncateSuffix);
        let edit_position = |Position(position)| {
            let is_kept = !(is_removed && self.positions.contains(&position));
            is_kept.then(|| Position(self.move_position(position)))
        };
        edit_runs(&directory.join(INDEX_DIRECTORY), edit_position)?;
        std::fs::write(path, encode(&(checkpoint, mac)))
    }
}
