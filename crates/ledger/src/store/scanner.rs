//! Offline verification of a ledger directory.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::{Arc, mpsc};

use kiravale_types::{CertifiedHead, Committee};

use super::block_codec::{LENGTH_BYTES, peek_block_bytes};
use super::certificate_gaps::{CertificateGap, GapFinder};
use super::certificates::{SparseFile, StoredHead};
use super::layout::ignore_damage;
use super::scan::{BlockScan, HeadCursor, ScanStart};
use super::workers::Workers;
use crate::{Corruption, LedgerBlock, LedgerSource, ScanError};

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
    pub(super) source: LedgerSource,
    /// Why the ledger should not end at the source's last certificate.
    lost_suffix: Option<String>,
    torn_writes: TornWrites,
    /// `None` after the end or an error.
    scan: Option<BlockScan>,
    cursor: HeadCursor<Box<dyn Iterator<Item = StoredHead> + Send>>,
    gap_finder: GapFinder,
    blocks: std::vec::IntoIter<LedgerBlock>,
}

/// The damage that a scan has passed after [`LedgerSource::accept_torn_writes`].
#[derive(Debug, Default, Clone)]
pub struct TornWrites {
    /// The failure in the last synced sector, whose certified bytes the manifest has supplied.
    pub sector_corruption: Option<Corruption>,
    /// The failure in blocks that were never synced, before which the scan has ended.
    pub suffix_corruption: Option<Corruption>,
    /// Whether a power loss explains that: the block lacks bytes, or follows a torn sector.
    pub is_suffix_explained: bool,
    /// The certified entries after the end of the scan.
    pub omitted_entry_count: u64,
}

impl LedgerScanner {
    /// Opens `directory`, the `ledger` directory inside a data directory. Its validator may run. Only a
    /// [`LedgerSource`] tells whether the ledger has all the commits of that validator.
    pub fn open(directory: &Path, committee: Arc<Committee>) -> io::Result<Self> {
        LedgerSource::read_end(directory, committee, &mut 0)?.scan_blocks()
    }

    pub(super) fn open_at(source: LedgerSource, start: ScanStart) -> io::Result<Self> {
        let LedgerSource { directory, committee, segments, manifest, last, .. } = &source;
        let (durable_bytes, end_offset) = (manifest.get_durable_bytes(), last.get_end_offset());
        let lost_suffix =
            last.explain_loss(durable_bytes.filter(|&it| it > start.offset).unwrap_or(0));
        let workers = Workers::spawn_for_scan(end_offset.saturating_sub(start.offset))?;
        let file = ignore_damage(SparseFile::open_read_only(directory, committee))?;
        let heads =
            iter_valid_heads(file.as_ref(), start.offset + 1, committee.clone(), workers.clone())?;
        let mut synced_head = (manifest.get_synced_head().cloned())
            .filter(|it| it.end_offset > start.offset && it.is_valid(committee));
        let (record_sender, records) = mpsc::channel();
        let send_record =
            move |record| record_sender.send(record).expect("the scanner owns both ends");
        let mut heads = heads.peekable();
        let heads = std::iter::from_fn(move || {
            // The manifest supplies the last synced certificate if its record is torn.
            let next_offset = heads.peek().map_or(end_offset, |(_, it)| it.end_offset);
            let synced = synced_head.take_if(|it| it.end_offset <= next_offset);
            if let Some(stored) = synced.filter(|it| it.end_offset < next_offset.min(end_offset)) {
                send_record(None);
                return Some(stored);
            }
            let (mut index, stored) = heads.next()?;
            // This record ends the scan. Unless it is in order, it and its successors are part of a gap.
            while stored.end_offset >= end_offset
                && let Some(later) = heads.next_if(|(_, it)| it.end_offset <= stored.end_offset)
            {
                index = later.0;
            }
            send_record(Some((index, stored.end_offset)));
            Some(stored)
        });
        let gap_finder = GapFinder::new(&source, file, records, &start)?;
        let heads = heads.take_while(move |stored| stored.end_offset < end_offset);
        let heads: Box<dyn Iterator<Item = _> + Send> = Box::new(
            heads.chain(last.head.clone().filter(|it| it.head.header.height > start.parent.height)),
        );
        let scan = BlockScan::new(segments.clone(), committee, start.clone(), end_offset, workers);
        Ok(Self {
            source,
            lost_suffix,
            torn_writes: TornWrites::default(),
            scan: Some(scan),
            cursor: HeadCursor::new(start, heads),
            gap_finder,
            blocks: Default::default(),
        })
    }

    /// Returns the verified certificate of the last block, or `None` for an empty ledger.
    pub fn get_head(&self) -> Option<&Arc<CertifiedHead>> {
        self.source.last.head.as_ref().map(|stored| &stored.head)
    }

    /// Returns the newest validator set that the directory or the caller knows.
    pub fn get_committee(&self) -> &Arc<Committee> {
        &self.source.committee
    }

    /// Returns the length of the block stream up to that block.
    pub fn get_byte_count(&self) -> u64 {
        self.source.last.head.as_ref().map_or(0, |stored| stored.end_offset)
    }

    /// Returns the number of bytes that have been verified.
    pub fn get_verified_bytes(&self) -> u64 {
        self.cursor.certified.offset
    }

    /// Returns where the blocks so far have lost certificates. They are certified by later ones.
    pub fn get_certificate_gaps(&self) -> &[CertificateGap] {
        &self.gap_finder.gaps
    }

    /// Returns the damage that the scan has passed so far.
    pub fn get_torn_writes(&self) -> &TornWrites {
        &self.torn_writes
    }

    /// Returns the certificate of `block`, the last one returned, if one is stored.
    pub(super) fn find_certificate(&self, block: &LedgerBlock) -> Option<Arc<CertifiedHead>> {
        self.cursor.head.clone().filter(|head| head.header.height == block.get_header().height)
    }

    /// Like [`Iterator::next`]. It may read many blocks ahead, and passes the offsets that remain
    /// after each to `handle_progress`.
    pub fn read_block(
        &mut self,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Option<Result<LedgerBlock, ScanError>> {
        while self.blocks.len() == 0 {
            let mut scan = self.scan.take()?;
            let result = match self.read_blocks(&mut scan, handle_progress) {
                Ok(blocks) if blocks.is_empty() => self.check_end(),
                Ok(blocks) => {
                    (self.blocks, self.scan) = (blocks.into_iter(), Some(scan));
                    Ok(())
                }
                Err(ScanError::Corrupt(corruption)) => self.pass_torn_write(corruption),
                Err(error) => Err(error),
            };
            if let Err(error) = result {
                return Some(Err(error));
            }
        }
        self.blocks.next().map(Ok)
    }

    /// Repeats the blocks since the last certificate with the manifest's copy of the last synced sector,
    /// or ends the scan before unsynced blocks. It fails if neither applies.
    fn pass_torn_write(&mut self, corruption: Corruption) -> Result<(), ScanError> {
        let (source, start) = (&self.source, self.cursor.certified.clone());
        let has_yielded_later_blocks =
            self.cursor.get_offset() - start.offset >= MAX_WITHHELD_BYTES;
        if !source.accepts_torn_writes || has_yielded_later_blocks || self.lost_suffix.is_some() {
            return Err(corruption.into());
        }
        let has_torn_sector = self.torn_writes.sector_corruption.is_some();
        if source.get_durable_bytes().is_some_and(|length| length <= start.offset) {
            let entry_count = self.get_head().map_or(0, |head| head.header.entry_count);
            self.torn_writes = TornWrites {
                sector_corruption: self.torn_writes.sector_corruption.take(),
                suffix_corruption: Some(corruption),
                is_suffix_explained: has_torn_sector || self.is_failed_block_unwritten()?,
                omitted_entry_count: entry_count.saturating_sub(start.parent.entry_count),
            };
            let head = self.cursor.head.clone();
            self.source.last.head = head.map(|head| StoredHead { end_offset: start.offset, head });
            return Ok(());
        }
        let tail = source.manifest.find_stream_tail(&source.directory)?;
        let Some((offset, bytes)) = tail.filter(|_| !has_torn_sector) else {
            return Err(self.torn_writes.sector_corruption.take().unwrap_or(corruption).into());
        };
        let segments = source.segments.with_substitute(offset, bytes);
        let mut resumed = Self::open_at(LedgerSource { segments, ..source.clone() }, start)?;
        resumed.gap_finder.gaps = std::mem::take(&mut self.gap_finder.gaps);
        resumed.torn_writes.sector_corruption = Some(corruption);
        *self = resumed;
        Ok(())
    }

    /// Returns whether the block at which the scan has failed lacks bytes, as it would after a power loss.
    fn is_failed_block_unwritten(&self) -> io::Result<bool> {
        let (segments, start) = (&self.source.segments, self.cursor.get_offset());
        let prefix = segments.read_available(start..start + LENGTH_BYTES as u64)?;
        let length = peek_block_bytes(&prefix).filter(|&length| length > LENGTH_BYTES as u64);
        let end = start.saturating_add(length.unwrap_or(u64::MAX)).min(self.get_byte_count());
        Ok(start < end && segments.has_lost_writes(start..end)?)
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
        Ok(blocks)
    }

    /// Fails if the ledger once reached beyond its last certificate.
    fn check_end(&self) -> Result<(), ScanError> {
        let Some(reason) = &self.lost_suffix else { return Ok(()) };
        let (LedgerSource { segments, committee, .. }, start) =
            (&self.source, self.cursor.certified.clone());
        let (parent, end_offset) = (start.parent, start.offset + MAX_SEARCH_BYTES);
        let suffix =
            BlockScan::new(segments.clone(), committee, start, end_offset, Workers::default());
        let suffix: Vec<_> = suffix.map_while(Result::ok).collect();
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
