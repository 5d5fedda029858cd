//! Verified, incremental copies of a ledger directory, for backups and restores.

use std::io;
use std::ops::Range;

use kiravale_types::merkle::Frontier;

use super::block_codec::count_block_bytes;
use super::certificate_gaps::DueCounter;
use super::scan::ScanStart;
use crate::{
    ImportError, Ledger, LedgerScanner, LedgerSource, PlannedReopening, ScanError, TornWrites,
    VerifiedRange,
};

impl Ledger {
    /// Durably appends the blocks that `source` has beyond this ledger. Each is verified first. After
    /// each block it passes the offsets that remain to `handle_progress`.
    pub fn copy_blocks(
        &mut self,
        source: &LedgerSource,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<TornWrites, ScanError> {
        self.adopt_committee(source.committee.clone())?;
        let (shared, parent) = (&self.shared, self.get_chain_state().header);
        let frontier = Frontier::load(parent.entry_count, |it| shared.get_subtree_hash(it))?;
        let start = ScanStart { offset: shared.get_byte_count(), parent, frontier };
        let mut scanner = LedgerScanner::open_at(source.clone(), start.clone())?;
        let result = self.copy_commits(&mut scanner, start, handle_progress);
        self.shared.sync_head()?;
        result?;
        Ok(scanner.get_torn_writes().clone())
    }

    /// Returns a scanner that reads this ledger's files as a restore does, from the block at `offset` of
    /// the stream.
    pub fn scan_stored_blocks(&self, offset: u64) -> io::Result<LedgerScanner> {
        let head = self.shared.state.read().head.clone();
        let start = match &head {
            _ if offset == 0 => self.shared.load_scan_start(None)?,
            Some(head) if offset < head.end_offset => self.shared.locate_block(offset, head)?,
            head => self.shared.load_scan_start(head.as_ref())?,
        };
        let source =
            LedgerSource::read_end(&self.shared.directory, self.get_committee().clone(), &mut 0)?;
        LedgerScanner::open_at(source, start)
    }

    /// Imports each commit of `scanner`, which is at `start`. One that may not fit in memory is divided.
    fn copy_commits(
        &mut self,
        scanner: &mut LedgerScanner,
        mut start: ScanStart,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let (mut blocks, mut counter, mut offset) =
            (Vec::new(), DueCounter::default(), start.offset);
        while let Some(block) = scanner.read_block(&mut handle_progress).transpose()? {
            let head = scanner.find_certificate(&block);
            counter.add_block(&block, self.shared.options.certificate_interval_bytes);
            offset += count_block_bytes(&block);
            let is_last = head.is_some() || counter.exceeds_one_commit();
            let end = is_last.then(|| ScanStart::new_after(&block, offset));
            blocks.push(block);
            let Some(end) = end else { continue };
            let (commits, tail) = match head {
                Some(head) => (vec![(blocks, head)], Vec::new()),
                None => (Vec::new(), blocks),
            };
            let start = std::mem::replace(&mut start, end.clone());
            self.import_and_reopen(VerifiedRange { start, end, commits, tail })?;
            (blocks, counter) = Default::default();
        }
        Ok(())
    }

    /// Imports `range`, and reopens the ledger if that has stored staged blocks.
    pub fn import_and_reopen(&mut self, range: VerifiedRange) -> io::Result<()> {
        let (shared, end_offset) = (self.shared.clone(), range.end.offset);
        match self.import_range(range) {
            Ok(_) => return Ok(()),
            Err(ImportError::Io(error)) if PlannedReopening::find_cause(&error).is_some() => {}
            Err(ImportError::Io(error)) => return Err(error),
            Err(error) => return Err(io::Error::other(error)),
        }
        let height = self.get_chain_state().header.height;
        tracing::warn!(%height, "the source has lost the certificates after this block");
        *self = Self::open(&shared.directory, shared.get_committee(), shared.options.clone())?;
        if end_offset != self.shared.get_byte_count() {
            let message = format!("the copied blocks after height {height} are unreadable");
            return Err(io::Error::other(message));
        }
        Ok(())
    }
}
