//! Lost sparse certificates, as a reader without the storage key finds them, and their replacement
//! in a copy. The last certificate proves every block, but the duration of a check
//! grows with the distance between two certificates.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::mpsc::Receiver;

use kiravale_types::Position;

use super::block_codec::count_block_bytes;
use super::certificates::{SparseFile, StoredHead};
use super::layout::{has_first_format, ignore_damage};
use super::scan::ScanStart;
use crate::{Ledger, LedgerBlock, LedgerOptions, LedgerSource};

/// No commit spans this many of the points at which a certificate is due, so some are lost.
pub const MAX_SKIPPED_CERTIFICATE_COUNT: u64 = 64;

/// The blocks between two stored certificates, whose own synced certificates are lost.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct CertificateGap {
    /// The entries of those blocks.
    pub positions: Range<Position>,
    offsets: Range<u64>,
    /// The sparse records between the two certificates.
    indexes: Range<u64>,
}

/// Counts the points in consecutive blocks at which a sparse certificate is due.
#[derive(Default)]
pub struct DueCounter {
    byte_count: u64,
    due_count: u64,
}

/// Finds the gaps among the blocks of a scan.
pub struct GapFinder {
    file: Option<SparseFile>,
    /// The index and `end_offset` of each certificate that the scan has verified, or `None` for one
    /// that only the manifest has.
    records: Receiver<Option<(u64, u64)>>,
    /// A power loss explains any loss of the certificates after this offset.
    durable_length: u64,
    /// Version 1 does not mark the records that a power loss has torn.
    has_erasure_marks: bool,
    accepts_torn_writes: bool,
    /// The blocks since the last certificate.
    current: CertificateGap,
    /// Of those blocks, the durable ones.
    counter: DueCounter,
    pub gaps: Vec<CertificateGap>,
}

impl DueCounter {
    pub fn add_block(&mut self, block: &LedgerBlock, interval_bytes: u64) {
        self.byte_count += count_block_bytes(block);
        if self.byte_count >= interval_bytes {
            (self.byte_count, self.due_count) = (0, self.due_count + 1);
        }
    }

    pub fn exceeds_one_commit(&self) -> bool {
        self.due_count >= MAX_SKIPPED_CERTIFICATE_COUNT
    }
}

impl GapFinder {
    pub fn new(
        source: &LedgerSource,
        file: Option<SparseFile>,
        records: Receiver<Option<(u64, u64)>>,
        start: &ScanStart,
    ) -> io::Result<Self> {
        let previous =
            file.as_ref().filter(|_| start.offset > 0).map(|file| file.iter_from(start.offset));
        let previous = previous.transpose()?.and_then(|mut records| records.next()).transpose()?;
        let first_index = previous.map_or(0, |(index, _)| index + 1);
        Ok(Self {
            file,
            records,
            durable_length: source.get_durable_bytes().unwrap_or(0),
            has_erasure_marks: !has_first_format(&source.directory)?,
            accepts_torn_writes: source.accepts_torn_writes,
            current: CertificateGap::new_empty(
                Position(start.parent.entry_count),
                start.offset,
                first_index,
            ),
            counter: DueCounter::default(),
            gaps: Vec::new(),
        })
    }

    pub fn add_block(&mut self, block: &LedgerBlock, has_certificate: bool) -> io::Result<()> {
        self.current.offsets.end += count_block_bytes(block);
        let (offset, position) =
            (self.current.offsets.end, Position(block.get_header().entry_count));
        if offset <= self.durable_length {
            self.counter.add_block(block, LedgerOptions::CERTIFICATE_INTERVAL_BYTES);
        }
        if !has_certificate {
            return Ok(());
        }
        let record = self.records.try_recv().ok().flatten();
        let index = match (record, &self.file) {
            (Some((index, _)), _) => index,
            (None, file) => file.as_ref().map_or(Ok(0), SparseFile::count_records)?,
        };
        (self.current.positions.end, self.current.indexes.end) = (position, index);
        if self.has_lost_certificates(record.map(|(_, end_offset)| end_offset))? {
            self.gaps.push(self.current.clone());
        }
        self.current = CertificateGap::new_empty(position, offset, index + 1);
        self.counter = DueCounter::default();
        Ok(())
    }

    /// `next_offset` is the `end_offset` of the sparse certificate after `current`.
    fn has_lost_certificates(&self, next_offset: Option<u64>) -> io::Result<bool> {
        let CertificateGap { offsets, indexes, .. } = self.current.clone();
        if offsets.start >= self.durable_length
            || !self.has_erasure_marks
            || self.counter.exceeds_one_commit()
        {
            return Ok(self.counter.exceeds_one_commit());
        }
        // Each sync stores a record, and no power loss makes a file shorter than its synced length.
        let file = self.file.as_ref().filter(|_| next_offset.is_some() || !indexes.is_empty());
        let Some(file) = file else { return Ok(true) };
        // A torn write can destroy the last synced sector, which recovery restores.
        let may_be_torn = self.accepts_torn_writes
            && next_offset.is_none_or(|offset| offset > self.durable_length)
            && self.counter.due_count <= file.count_records_per_sector();
        Ok(!may_be_torn && !file.has_only_erased_records(indexes)?)
    }
}

impl CertificateGap {
    fn new_empty(position: Position, offset: u64, index: u64) -> Self {
        Self { positions: position..position, offsets: offset..offset, indexes: index..index }
    }
}

impl Ledger {
    /// Durably fills `gaps`, which a scan of this ledger has found, with the certificates of the ledger
    /// in `source`. A gap remains if `source` lacks any of them too.
    pub fn copy_certificates(&self, source: &Path, gaps: &[CertificateGap]) -> io::Result<()> {
        let file = SparseFile::open_read_only(source, &self.shared.get_committee());
        let Some(file) = ignore_damage(file)? else { return Ok(()) };
        gaps.iter().try_for_each(|gap| self.fill_gap(&file, gap))?;
        self.shared.sync_head()
    }

    fn fill_gap(&self, source: &SparseFile, gap: &CertificateGap) -> io::Result<()> {
        let (certificates, mut indexes) = (&self.shared.certificates, gap.indexes.clone());
        let interval_bytes = self.shared.options.certificate_interval_bytes;
        let Some(head_count) = source.count_complete_heads(gap.offsets.clone(), interval_bytes)?
        else {
            return Ok(());
        };
        let stride = head_count.div_ceil(indexes.clone().count().max(1)).max(1);
        let heads = source.iter_from(gap.offsets.start + 1)?.take(head_count).step_by(stride);
        for (record, index) in heads.zip(&mut indexes) {
            let (_, stored) = record?;
            if self.has_certified_block(&stored)? {
                certificates.write_record(index, &stored)?;
            }
        }
        indexes.try_for_each(|index| certificates.erase_record(index))
    }

    /// Returns whether `stored` certifies a block before the head, and states where that ends.
    fn has_certified_block(&self, stored: &StoredHead) -> io::Result<bool> {
        let height = stored.head.header.height;
        Ok(height < self.get_chain_state().header.height
            && self.shared.get_block_offset(height.next())? == stored.end_offset
            && stored.is_valid(&self.shared.get_committee()))
    }
}
