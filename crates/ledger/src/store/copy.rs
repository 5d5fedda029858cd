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
        mut handle_progress: impl FnMut(Range<u64>),
    ) -> Result<(), ScanError> {
        let (shared, parent) = (self.shared.clone(), self.get_chain_state().header);
        let frontier = Frontier::load(parent.entry_count, |it| shared.get_subtree_hash(it))?;
        let start = ScanStart { offset: shared.get_byte_count(), parent, frontier };
        let mut scanner = LedgerScanner::open_at(source, shared.committee.clone(), start)?;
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
        shared.sync_head()?;
        result
    }
}
