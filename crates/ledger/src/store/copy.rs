//! Verified, incremental copies of a ledger directory, for backups and restores.

use std::ops::Range;

use kiravale_types::merkle::Frontier;

use super::block_codec::encode_block;
use super::certificate_gaps::DueCounter;
use super::certificates::StoredHead;
use super::long_commit::WRITE_BYTES;
use super::scan::ScanStart;
use crate::{ImportError, Ledger, LedgerBlock, LedgerScanner, LedgerSource, ScanError, TornWrites};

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
        let mut scanner = LedgerScanner::open_at(source.clone(), start)?;
        self.copy_commits(&mut scanner, handle_progress)?;
        Ok(scanner.get_torn_writes().clone())
    }

    /// Returns a scanner that reads this ledger's files as a restore does, from the block at `offset` of
    /// the stream.
    pub fn scan_stored_blocks(&self, offset: u64) -> std::io::Result<LedgerScanner> {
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

    fn copy_commits(
        &mut self,
        scanner: &mut LedgerScanner,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let mut copy_commits = || {
            let (mut blocks, mut counter) = (Vec::new(), DueCounter::default());
            while let Some(block) = scanner.read_block(&mut handle_progress).transpose()? {
                let head = scanner.find_certificate(&block);
                counter.add_block(&block, self.shared.options.certificate_interval_bytes);
                blocks.push(block);
                if let Some(head) = head {
                    self.import_commits(vec![(blocks, head)]).map_err(|error| match error {
                        ImportError::Io(error) => error,
                        error => std::io::Error::other(error),
                    })?;
                } else if counter.exceeds_one_commit() {
                    self.copy_long_commit(blocks, scanner, &mut handle_progress)?;
                } else {
                    continue;
                }
                (blocks, counter) = Default::default();
            }
            Ok(())
        };
        let result = copy_commits();
        self.shared.sync_head()?;
        result
    }

    /// Appends `blocks` and the further ones up to the next certificate, which may not fit in memory.
    /// It only writes them, and recovery then verifies and indexes them as a stream.
    fn copy_long_commit(
        &mut self,
        blocks: Vec<LedgerBlock>,
        scanner: &mut LedgerScanner,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let height = self.get_chain_state().header.height;
        tracing::warn!(%height, "the source has lost the certificates after this block");
        let shared = self.shared.clone();
        self.begin_long_commit()?;
        let result = self.write_long_commit(blocks, scanner, handle_progress);
        *self = Self::open(&shared.directory, shared.get_committee(), shared.options.clone())?;
        if result? != self.shared.get_byte_count() {
            return Err(std::io::Error::other(format!(
                "the copied blocks after height {height} are unreadable"
            ))
            .into());
        }
        Ok(())
    }

    /// Returns the new length of the block stream.
    fn write_long_commit(
        &self,
        blocks: Vec<LedgerBlock>,
        scanner: &mut LedgerScanner,
        handle_progress: &mut impl FnMut(Range<u64>),
    ) -> Result<u64, ScanError> {
        let (shared, mut bytes, mut blocks) = (&self.shared, Vec::new(), blocks.into_iter());
        let mut end_offset = shared.get_byte_count();
        loop {
            let block = blocks.next().map(Ok).or_else(|| scanner.read_block(handle_progress));
            let block = block.expect("a scan ends at a certificate or with an error")?;
            let head = scanner.find_certificate(&block);
            encode_block(&block, &mut bytes);
            if head.is_some() || bytes.len() >= WRITE_BYTES {
                shared.segments.overwrite_bytes(&shared.options.disk, end_offset, &bytes, true)?;
                end_offset += bytes.len() as u64;
                bytes.clear();
            }
            if let Some(head) = head {
                self.finish_long_commit(&StoredHead { end_offset, head })?;
                return Ok(end_offset);
            }
        }
    }
}
