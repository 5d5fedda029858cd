//! Verified, incremental copies of a ledger directory, for backups and restores.

use std::ops::Range;
use std::path::Path;

use kiravale_types::merkle::Frontier;

use super::block_codec::encode_block;
use super::certificate_gaps::DueCounter;
use super::certificates::StoredHead;
use super::long_commit::WRITE_BYTES;
use super::scan::ScanStart;
use super::tail_copy::{SyncedEnd, has_tails_of_key, read_synced_end};
use crate::{ImportError, Ledger, LedgerBlock, LedgerScanner, ScanError, StorageKey};

impl Ledger {
    /// Durably appends the blocks that the ledger in `source` has beyond this one, up to its head
    /// at the time of the call. Each is verified first, and `source` may be in use. After each
    /// block it passes the offsets that remain to `handle_progress`.
    pub fn copy_blocks(
        &mut self,
        source: &Path,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        self.copy_with_tails(source, &mut self.open_source(source, None)?, handle_progress)
    }

    /// Like [`Ledger::copy_blocks`], for a `source` in which no write was interrupted. It refuses any damage.
    pub fn copy_intact_blocks(
        &mut self,
        source: &Path,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        self.copy_commits(&mut self.open_source(source, None)?, handle_progress)
    }

    /// Like [`Ledger::copy_blocks`], for a `source` that may be a snapshot of a device. As in recovery,
    /// it ends before lost or torn blocks that were never synced. It returns the number of omitted entries.
    pub fn copy_snapshot_blocks(
        &mut self,
        source: &Path,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<u64, ScanError> {
        let mut scanner = self.open_source(source, None)?;
        // The unsynced blocks of a backup are those of an interrupted run.
        scanner.accepts_torn_writes = has_tails_of_key(source, &StorageKey::PUBLIC)?;
        match self.copy_with_tails(source, &mut scanner, handle_progress) {
            Err(ScanError::Corrupt(_))
                if scanner.uncertified_entry_count.is_some()
                    || scanner.has_lost_unsynced_blocks()? => {}
            result => result?,
        }
        let entry_count = scanner.get_head().map_or(0, |head| head.header.entry_count);
        let entry_count = scanner.uncertified_entry_count.unwrap_or(entry_count);
        Ok(entry_count.saturating_sub(self.get_chain_state().header.entry_count))
    }

    /// Like [`Ledger::copy_commits`]. As recovery does, it takes torn sectors from `tail-copy`, and then
    /// replaces `scanner` by one for the later blocks.
    fn copy_with_tails(
        &mut self,
        source: &Path,
        scanner: &mut LedgerScanner,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let result = self.copy_commits(scanner, &mut handle_progress);
        let Err(ScanError::Corrupt(corruption)) = result else { return result };
        let Some(end) = read_synced_end(source, scanner.get_committee())? else {
            return Err(corruption.into());
        };
        let byte_count = self.shared.get_byte_count();
        match self.copy_commits(&mut self.open_source(source, Some(end))?, &mut handle_progress) {
            Err(ScanError::Io(error)) => return Err(error.into()),
            _ if self.shared.get_byte_count() == byte_count => return Err(corruption.into()),
            _ => tracing::warn!(%corruption, "took a damaged sector of the source from tail-copy"),
        }
        *scanner = self.open_source(source, None)?;
        scanner.accepts_torn_writes = true;
        self.copy_commits(scanner, handle_progress)
    }

    fn open_source(
        &self,
        source: &Path,
        synced_end: Option<SyncedEnd>,
    ) -> std::io::Result<LedgerScanner> {
        let (shared, parent) = (&self.shared, self.get_chain_state().header);
        let frontier = Frontier::load(parent.entry_count, |it| shared.get_subtree_hash(it))?;
        let start = ScanStart { offset: shared.get_byte_count(), parent, frontier };
        LedgerScanner::open_at(source, shared.get_committee(), start, synced_end)
    }

    fn copy_commits(
        &mut self,
        scanner: &mut LedgerScanner,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let mut copy_commits = || {
            let (mut blocks, mut counter) = (Vec::new(), DueCounter::default());
            while let Some(block) = scanner.read_block(&mut handle_progress).transpose()? {
                let head = scanner.take_certificate(&block);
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
            let head = scanner.take_certificate(&block);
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
