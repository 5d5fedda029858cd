//! Offline verification of a ledger directory.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};

use kiravale_types::{CertifiedHead, Committee, Height};

use super::block_codec::{LENGTH_BYTES, peek_block_bytes};
use super::certificate_gaps::{CertificateGap, GapFinder};
use super::certificates::{LastHead, SparseFile, StoredHead, find_last_head, is_head_file_damaged};
use super::layout::{self, SEGMENT_DIRECTORY};
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::segments::Segments;
use super::tail_copy::{SyncedEnd, read_synced_end, read_synced_length};
use super::workers::Workers;
use crate::{Corruption, LedgerBlock, LedgerOptions, ScanError};

/// Bounds the memory of the blocks that wait for their certificate.
const MAX_WITHHELD_BYTES: u64 = 256 << 20;
/// How far beyond the last certificate the search for a forged entry goes.
const MAX_SEARCH_BYTES: u64 = 16 << 20;
/// The certificates that are verified at a time, in parallel.
const HEAD_BATCH_LENGTH: usize = 64;

/// Reads a ledger without changing it, and yields each block from height 1 to its highest
/// certificate. It ends after the first error. The blocks are certified history only if it ends
/// without one.
pub struct LedgerScanner {
    pub(super) segments: Segments,
    committee: Arc<Committee>,
    target: Option<StoredHead>,
    /// Why the ledger should not end at `target`.
    lost_suffix: Option<String>,
    /// Whether a certificate above `target` may have been lost from the head file.
    has_damaged_head: bool,
    /// The entry count after the blocks whose certificate that file has lost, once the scan has failed there.
    pub(super) uncertified_entry_count: Option<u64>,
    /// The length of the block stream that has been synced, if it is known.
    durable_length: Option<u64>,
    /// Whether any damage of unsynced blocks counts as their loss, and not only missing bytes.
    pub(super) accepts_torn_writes: bool,
    /// `None` after the end or an error.
    scan: Option<BlockScan>,
    cursor: HeadCursor<Box<dyn Iterator<Item = StoredHead> + Send>>,
    gap_finder: GapFinder,
    blocks: std::vec::IntoIter<LedgerBlock>,
}

impl LedgerScanner {
    /// Opens `directory`, the `ledger` directory inside a data directory. Its validator may run.
    pub fn open(directory: &Path, committee: Arc<Committee>) -> io::Result<Self> {
        let start = ScanStart::new_genesis(&committee);
        Self::open_at(directory, committee, start, None)
    }

    /// With `synced_end` it reads only up to that, and not the sectors that a power loss may have torn.
    pub(super) fn open_at(
        directory: &Path,
        committee: Arc<Committee>,
        start: ScanStart,
        synced_end: Option<SyncedEnd>,
    ) -> io::Result<Self> {
        if !directory.join(SEGMENT_DIRECTORY).is_dir() {
            let message = format!("{} holds no ledger", directory.display());
            return Err(io::Error::new(io::ErrorKind::NotFound, message));
        }
        let segment_bytes = layout::read_segment_bytes(directory, &committee)?;
        let committee = super::set_history::load_complete_committee(directory, committee)?;
        let segment_bytes = segment_bytes.unwrap_or(LedgerOptions::default().segment_bytes);
        let segments = Segments::new(directory, segment_bytes).with_read_ahead().without_repair();
        let durable_length = layout::read_durable_length(directory)?;
        // Each sync also stores its certificate in `tail-copy`.
        let synced_length = match durable_length {
            None => read_synced_length(directory, &committee, None)?,
            length => length,
        };
        let has_damaged_head = synced_end.is_none() && is_head_file_damaged(directory, &committee)?;
        let (last, segments) = match synced_end {
            None => (find_last_head(directory, &committee, Height(u64::MAX))?, segments),
            Some(SyncedEnd { head, stream_bytes }) => {
                let segments = segments.with_end(head.end_offset, stream_bytes);
                (LastHead { head: Some(head), has_forged_successor: false }, segments)
            }
        };
        let end_offset = last.get_end_offset();
        let mut lost_suffix =
            last.explain_loss(synced_length.filter(|&it| it > start.offset).unwrap_or(0));
        if let (None, None) = (&lost_suffix, synced_length)
            && let offset = end_offset.max(start.offset)
            && !segments.read_available(offset..offset.saturating_add(1))?.is_empty()
        {
            lost_suffix = Some(format!(
                "the certified blocks end at byte {end_offset}, and later bytes may have been synced: \
                 durable-length is missing or damaged"
            ));
        }
        let workers = Workers::spawn_for_scan(end_offset.saturating_sub(start.offset))?;
        let file = layout::ignore_damage(SparseFile::open_read_only(directory, &committee))?;
        let heads =
            iter_valid_heads(file.as_ref(), start.offset + 1, committee.clone(), workers.clone())?;
        let (record_sender, records) = mpsc::channel();
        let mut heads = heads.peekable();
        let heads = std::iter::from_fn(move || {
            let (mut index, stored) = heads.next()?;
            // This record ends the scan. Unless it is in order, it and its successors are part of a gap.
            while stored.end_offset >= end_offset
                && let Some(later) = heads.next_if(|(_, it)| it.end_offset <= stored.end_offset)
            {
                index = later.0;
            }
            record_sender.send((index, stored.end_offset)).expect("the scanner owns both ends");
            Some(stored)
        });
        let checked_length = synced_length.filter(|_| start.offset == 0).unwrap_or(0);
        let gap_finder = GapFinder::new(directory, file, records, checked_length)?;
        let heads = heads.take_while(move |stored| stored.end_offset < end_offset);
        let heads: Box<dyn Iterator<Item = _> + Send> = Box::new(
            heads.chain(last.head.clone().filter(|it| it.head.header.height > start.parent.height)),
        );
        let scan = BlockScan::new(segments.clone(), &committee, start.clone(), end_offset, workers);
        Ok(Self {
            segments,
            committee,
            lost_suffix,
            has_damaged_head,
            uncertified_entry_count: None,
            durable_length,
            accepts_torn_writes: false,
            target: last.head,
            scan: Some(scan),
            cursor: HeadCursor::new(start, heads),
            gap_finder,
            blocks: Default::default(),
        })
    }

    /// Returns the verified certificate of the last block, or `None` for an empty ledger.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.target.as_ref().map(|stored| &stored.head)
    }

    /// Returns the newest validator set that the directory or the caller knows.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Returns the length of the block stream up to that block.
    pub fn get_byte_count(&self) -> u64 {
        self.target.as_ref().map_or(0, |stored| stored.end_offset)
    }

    /// Returns the number of bytes that have been verified.
    pub fn get_verified_bytes(&self) -> u64 {
        self.cursor.certified.offset
    }

    /// Returns where the blocks so far have lost certificates. They are certified by later ones.
    pub fn get_certificate_gaps(&self) -> &[CertificateGap] {
        &self.gap_finder.gaps
    }

    /// Returns whether a power loss or a snapshot of the device explains the failure of the scan: it
    /// has lost blocks that were never synced.
    pub(super) fn has_lost_unsynced_blocks(&self) -> io::Result<bool> {
        let offsets = self.get_verified_bytes()..self.get_byte_count();
        Ok(self.durable_length.is_some_and(|length| length <= offsets.start)
            && (self.accepts_torn_writes || self.segments.has_lost_writes(offsets)?))
    }

    /// Returns whether the block at which the scan has failed was never synced, and lacks bytes as it
    /// would after a power loss. An editor can cause the same.
    pub fn is_failed_block_unwritten(&self) -> io::Result<bool> {
        let start = self.cursor.get_offset();
        let prefix = self.segments.read_available(start..start + LENGTH_BYTES as u64)?;
        let length = peek_block_bytes(&prefix).filter(|&length| length > LENGTH_BYTES as u64);
        let end = start.saturating_add(length.unwrap_or(u64::MAX)).min(self.get_byte_count());
        Ok(start < end
            && self.has_lost_unsynced_blocks()?
            && self.segments.has_lost_writes(start..end)?)
    }

    /// After a failed scan of `directory`, passes the further blocks up to its last sync to `visit`, with
    /// the last sector from `tail-copy`. If they verify, it returns a scanner of the later blocks.
    pub fn resume_with_tail_copy(
        &self,
        directory: &Path,
        mut visit: impl FnMut(LedgerBlock),
    ) -> io::Result<Option<Self>> {
        let (committee, start) = (self.committee.clone(), self.cursor.certified.clone());
        let end = read_synced_end(directory, &committee)?;
        let end = end.filter(|end| end.head.end_offset > start.offset);
        let has_yielded_later_blocks =
            self.cursor.get_offset() - start.offset >= MAX_WITHHELD_BYTES;
        if end.is_none() || has_yielded_later_blocks {
            return Ok(None);
        }
        let mut scanner = Self::open_at(directory, committee.clone(), start, end)?;
        match scanner.try_for_each(|block| block.map(&mut visit)) {
            Ok(()) if scanner.get_verified_bytes() > self.get_verified_bytes() => {
                let start = scanner.cursor.certified.clone();
                let height = start.parent.height;
                let mut later = Self::open_at(directory, committee, start, None)?;
                // The last certificate may be torn too.
                later.target =
                    later.target.filter(|it| it.head.header.height > height).or(scanner.target);
                Ok(Some(later))
            }
            Err(ScanError::Io(error)) => Err(error),
            _ => Ok(None),
        }
    }

    /// Returns the certificate of `block`, the last one returned, if one is stored.
    pub(super) fn take_certificate(&mut self, block: &LedgerBlock) -> Option<Arc<CertifiedHead>> {
        self.cursor.head.take_if(|head| head.header.height == block.get_header().height)
    }

    /// Like [`Iterator::next`]. It may read many blocks ahead, and passes the offsets that remain
    /// after each to `handle_progress`.
    pub fn read_block(
        &mut self,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Option<Result<LedgerBlock, ScanError>> {
        if self.blocks.len() == 0 {
            let mut scan = self.scan.take()?;
            match self.read_blocks(&mut scan, handle_progress) {
                Ok(blocks) => self.blocks = blocks.into_iter(),
                Err(error) => return Some(Err(error)),
            }
            self.scan = Some(scan);
        }
        self.blocks.next().map(Ok)
    }

    /// Returns the blocks up to the next certificate, or none at the end.
    fn read_blocks(
        &mut self,
        scan: &mut BlockScan,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Result<Vec<LedgerBlock>, ScanError> {
        let (mut blocks, start_offset) = (Vec::new(), self.cursor.get_offset());
        for block in scan {
            blocks.push(block?);
            let result = self.cursor.check_block(&blocks[blocks.len() - 1]);
            let has_certificate = result.map_err(|it| it.blame_forged_entry(&blocks))?;
            self.gap_finder.add_block(&blocks[blocks.len() - 1], has_certificate)?;
            handle_progress(self.cursor.get_offset()..self.get_byte_count());
            if has_certificate || self.cursor.get_offset() - start_offset >= MAX_WITHHELD_BYTES {
                return Ok(blocks);
            }
        }
        self.cursor.finish()?;
        if self.lost_suffix.is_none() && !self.has_damaged_head {
            return Ok(blocks);
        }
        let start = self.cursor.certified.clone();
        let parent = start.parent;
        let (segments, end_offset) = (self.segments.clone(), start.offset + MAX_SEARCH_BYTES);
        let suffix =
            BlockScan::new(segments, &self.committee, start, end_offset, Workers::default());
        let suffix: Vec<_> = suffix.map_while(Result::ok).collect();
        let entry_count = suffix.last().map_or(0, |block| block.get_header().entry_count);
        let reason = match &self.lost_suffix {
            Some(reason) => reason.as_str(),
            None if entry_count <= parent.entry_count => return Ok(blocks),
            None => {
                self.uncertified_entry_count = Some(entry_count);
                "later entries are stored, but the file `head` with their certificate is missing or damaged"
            }
        };
        Err(Corruption::new_after(&parent, 0, reason).blame_forged_entry(&suffix).into())
    }
}

impl Iterator for LedgerScanner {
    type Item = Result<LedgerBlock, ScanError>;

    fn next(&mut self) -> Option<Self::Item> {
        self.read_block(&mut |_| {})
    }
}

/// Iterates over the sparse certificates that verify, with their indexes. One that cannot be read is
/// left out, and so is part of a [`CertificateGap`].
fn iter_valid_heads(
    file: Option<&SparseFile>,
    offset: u64,
    committee: Arc<Committee>,
    workers: Workers,
) -> io::Result<impl Iterator<Item = (u64, StoredHead)> + use<>> {
    let heads = file.map(|file| file.iter_from(offset)).transpose()?;
    let mut heads = heads.into_iter().flatten().filter_map(Result::ok);
    let batches = std::iter::from_fn(move || {
        let batch: Vec<_> = heads.by_ref().take(HEAD_BATCH_LENGTH).collect();
        let verify = |record: (u64, StoredHead)| record.1.is_valid(&committee).then_some(record);
        (!batch.is_empty()).then(|| workers.map_items(batch, verify))
    });
    Ok(batches.flatten().flatten())
}
