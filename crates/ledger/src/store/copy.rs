//! Verified, incremental copies of a ledger directory, for backups and restores.

use std::ops::Range;
use std::path::Path;

use kiravale_types::merkle::Frontier;

use super::scan::ScanStart;
use crate::{ImportError, Ledger, LedgerScanner, ScanError};

impl Ledger {
    /// Durably appends the blocks that the ledger in `source` has beyond this one, up to its head
    /// at the time of the call. Each is verified first, and `source` may be in use. After each
    /// certificate it passes the offsets that remain to `handle_progress`.
    pub fn copy_blocks(
        &mut self,
        source: &Path,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        self.copy_commits(&mut self.open_source(source)?, handle_progress)
    }

    /// Like [`Ledger::copy_blocks`], for a `source` that may be a snapshot of a device. As in recovery,
    /// it ends before lost blocks that were never synced. It returns the number of omitted entries.
    pub fn copy_snapshot_blocks(
        &mut self,
        source: &Path,
        handle_progress: impl FnMut(Range<u64>),
    ) -> Result<u64, ScanError> {
        let mut scanner = self.open_source(source)?;
        match self.copy_commits(&mut scanner, handle_progress) {
            Err(ScanError::Corrupt(_)) if scanner.has_lost_unsynced_blocks()? => {}
            result => result?,
        }
        let entry_count = scanner.get_head().map_or(0, |head| head.header.entry_count);
        Ok(entry_count.saturating_sub(self.get_chain_state().header.entry_count))
    }

    fn open_source(&self, source: &Path) -> std::io::Result<LedgerScanner> {
        let (shared, parent) = (&self.shared, self.get_chain_state().header);
        let frontier = Frontier::load(parent.entry_count, |it| shared.get_subtree_hash(it))?;
        let start = ScanStart { offset: shared.get_byte_count(), parent, frontier };
        LedgerScanner::open_at(source, shared.committee.clone(), start)
    }

    fn copy_commits(
        &mut self,
        scanner: &mut LedgerScanner,
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let mut copy_commits = || {
            while let Some(commit) = scanner.read_commit()? {
                self.import_commits(vec![commit]).map_err(|error| match error {
                    ImportError::Io(error) => error,
                    error => std::io::Error::other(error),
                })?;
                handle_progress(scanner.get_verified_bytes()..scanner.get_byte_count());
            }
            Ok(())
        };
        let result = copy_commits();
        self.shared.sync_head()?;
        result
    }
}
