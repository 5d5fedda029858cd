//! Commits that may not fit in memory, because the certificates within them are lost.
//!
//! The head always has a certificate, so such blocks are only written. Reopening the ledger then
//! verifies and indexes them as a stream.

use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use kiravale_types::{CertifiedHead, ChainState, Height};
use rustix::fs::{FallocateFlags, fallocate};

use super::block_codec::{count_block_bytes, encode_block};
use super::catch_up::Commit;
use super::certificate_gaps::MAX_SKIPPED_CERTIFICATE_COUNT;
use super::certificates::StoredHead;
use super::shared::Shared;
use crate::{ImportError, Ledger, LedgerBlock, LedgerReader, PlannedReopening};

const WRITE_BYTES: usize = 16 << 20;
const REOPENING_REASON: &str = "the sources of the new blocks have lost their certificates";

/// Imported blocks that wait for their certificate. They do not survive the [`Ledger`].
#[derive(Debug)]
pub struct StagedBlocks {
    /// Where they belong in the block stream.
    offsets: Range<u64>,
    /// The state after them.
    chain_state: Arc<ChainState>,
    /// An unnamed file with the encoding of those before `blocks`.
    file: Option<File>,
    blocks: Vec<LedgerBlock>,
}

impl LedgerReader {
    /// Returns whether the ledger has stopped for a [`PlannedReopening`]. Its writer may still store blocks.
    pub fn is_reopening_planned(&self) -> bool {
        self.0.failure.get().is_some_and(|error| PlannedReopening::find_cause(error).is_some())
    }

    /// Returns the offset and the height after the imported blocks that wait for their certificate.
    pub fn get_staged_end(&self) -> Option<(u64, Height)> {
        let end = *self.0.staged_end.lock();
        end.filter(|&end| end > self.get_stream_end())
    }
}

impl Ledger {
    /// Imports `commits`, which follow the head or the staged blocks, and stages `tail`.
    pub(super) fn import_with_staging(
        &mut self,
        mut commits: Vec<Commit>,
        tail: Vec<LedgerBlock>,
    ) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        self.shared.check_usable()?;
        self.drop_committed_staging();
        let height = self.get_chain_state().header.height;
        commits.retain(|(_, head)| head.header.height > height);
        if let Some((blocks, head)) = commits.first_mut() {
            // Another source has certificates within the gap.
            self.staged.take_if(|staged| head.header.height <= staged.chain_state.header.height);
            if self.staged.is_some() {
                *blocks = self.complete_staging(std::mem::take(blocks), head)?;
            }
        }
        let imported = self.import_commits(commits)?;
        if !tail.is_empty() {
            self.stage_blocks(tail)?;
        }
        Ok(imported)
    }

    /// Frees the staged blocks if the head has reached their end.
    pub(super) fn drop_committed_staging(&mut self) {
        let height = self.builder.get_chain_state().header.height;
        self.staged.take_if(|staged| staged.chain_state.header.height <= height);
    }

    /// Returns the staged blocks and `blocks`, which end at `head`, if they are in memory. Otherwise it
    /// stores them and stops the ledger.
    fn complete_staging(
        &mut self,
        blocks: Vec<LedgerBlock>,
        head: &Arc<CertifiedHead>,
    ) -> Result<Vec<LedgerBlock>, ImportError> {
        self.stage_blocks(blocks)?;
        let staged = self.staged.take().expect("blocks have just been staged");
        let Some(file) = &staged.file else { return Ok(staged.blocks) };
        let shared = &self.shared;
        shared
            .raise_format_protocol(&staged.chain_state)
            .inspect_err(|it| shared.record_failure(it))?;
        self.store_staged_file(file, staged.offsets, head.clone())?;
        Err(self.shared.record_reopening(REOPENING_REASON).into())
    }

    /// It refuses what recovery could not apply, and then changes nothing.
    fn stage_blocks(&mut self, mut blocks: Vec<LedgerBlock>) -> Result<(), ImportError> {
        let state =
            self.staged.as_ref().map_or(self.get_chain_state(), |it| it.chain_state.clone());
        blocks.retain(|block| block.get_header().height > state.header.height);
        let chain_state = self.check_applicable(state.clone(), &blocks)?;
        let (shared, offset) = (&self.shared, self.shared.get_byte_count());
        let staged = self.staged.get_or_insert_with(|| StagedBlocks {
            offsets: offset..offset,
            chain_state: state,
            file: None,
            blocks: Vec::new(),
        });
        staged.chain_state = chain_state;
        Ok(staged.append_blocks(blocks, shared).inspect_err(|it| shared.record_failure(it))?)
    }

    /// Ends all other writes to the files first. The ledger is then unusable.
    fn store_staged_file(
        &self,
        file: &File,
        offsets: Range<u64>,
        head: Arc<CertifiedHead>,
    ) -> io::Result<()> {
        self.appender.wait_for_checkpoint();
        self.shared.sync_head()?;
        self.shared.record_reopening(REOPENING_REASON);
        self.shared.close_files();
        for offset in offsets.clone().step_by(WRITE_BYTES) {
            let (start, length) =
                (offset - offsets.start, (offsets.end - offset).min(WRITE_BYTES as u64));
            let mut bytes = vec![0; length as usize];
            file.read_exact_at(&mut bytes, start)?;
            // A file system without holes needs room for both copies.
            let _ = fallocate(
                file,
                FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE,
                start,
                length,
            );
            self.shared.segments.overwrite_bytes(
                &self.shared.options.disk,
                offset,
                &bytes,
                true,
            )?;
        }
        let head = StoredHead { end_offset: offsets.end, head };
        self.shared.certificates.store_head_after_gap(&head)?;
        self.shared.sync_files(&mut self.shared.sync_lock.lock())
    }
}

impl StagedBlocks {
    pub fn get_end(&self) -> (u64, Height) {
        (self.offsets.end, self.chain_state.header.height)
    }

    fn append_blocks(&mut self, blocks: Vec<LedgerBlock>, shared: &Shared) -> io::Result<()> {
        self.offsets.end += blocks.iter().map(count_block_bytes).sum::<u64>();
        self.blocks.extend(blocks);
        let byte_count = self.offsets.end - self.offsets.start;
        if byte_count / shared.options.certificate_interval_bytes < MAX_SKIPPED_CERTIFICATE_COUNT {
            return Ok(());
        }
        let file = match &mut self.file {
            Some(file) => file,
            None => self.file.insert(tempfile::tempfile_in(&shared.segments.directory)?),
        };
        self.blocks.drain(..).try_for_each(|block| {
            let mut bytes = Vec::new();
            encode_block(&block, &mut bytes);
            file.write_all(&bytes)
        })
    }
}
