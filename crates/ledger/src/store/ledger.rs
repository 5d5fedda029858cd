//! The writer: it builds, commits and imports blocks.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;

use kiravale_types::{
    BlockDraft, CertifiedHead, ChainState, Committee, Digest, Header, Height, Position,
    ValidatorSetHistory,
};

use super::appender::{Appender, PendingCommit};
use super::catch_up::Commit;
use super::layout::rename_denied_files;
use super::long_commit::StagedBlocks;
use super::lookups::BlockIndex;
use super::reader::LedgerReader;
use super::recovery::recover_ledger;
use super::set_history::{MissingSetChange, load_complete_committee, parse_history};
use super::shared::Shared;
use crate::{BlockBuilder, ImportError, LedgerBlock, LedgerOptions, UnknownBlock, VerifiedRange};

/// The single writer of a ledger directory. After an I/O error, here or in the background, every
/// call fails: drop it and open the directory again.
#[derive(Debug)]
pub struct Ledger {
    pub(super) shared: Arc<Shared>,
    pub(super) builder: BlockBuilder,
    pub(super) lost_positions: Option<Range<Position>>,
    pub(super) is_new: bool,
    confirms_next_commit: bool,
    pub(super) appender: Arc<Appender>,
    pub(super) staged: Option<StagedBlocks>,
}

/// Syncs a [`Ledger`] from any thread, without blocking its appends.
#[derive(Debug, Clone)]
pub struct LedgerSyncer(pub(super) Arc<Shared>);

impl Ledger {
    /// Opens or creates the ledger in `directory`. It recovers to the last intact certified block,
    /// makes that durable, and rebuilds derived files that are missing or damaged.
    pub fn open(
        directory: &Path,
        committee: Arc<Committee>,
        options: LedgerOptions,
    ) -> io::Result<Self> {
        rename_denied_files(directory, &options)?;
        let record_damage =
            || options.damage_log.record_file(ValidatorSetHistory::FILE_NAME.as_ref());
        let history = parse_history(directory, &committee)?.ok();
        let history = history.filter(|it| it.extend_committee(committee.clone()).is_ok());
        let change_count = history.map(|history| history.changes.len() as u64);
        if change_count.is_none() {
            record_damage();
        }
        let ledger = load_complete_committee(directory, committee)
            .and_then(|committee| recover_ledger(directory, committee, options.clone()))
            .inspect_err(|error| {
                if error.get_ref().is_some_and(|cause| cause.is::<MissingSetChange>()) {
                    record_damage();
                }
            })?;
        // A change is stored before the first block of its set, and recovery has rewritten the file.
        let height = ledger.get_chain_state().header.height;
        let set_number = ledger.get_committee().get_set_at_height(height).get_number();
        if change_count.is_some_and(|count| count < set_number) {
            record_damage();
        }
        // A crash between a seal and its record in the history file.
        let Some(next_set) = ledger.shared.store_set_change(&ledger.get_chain_state())? else {
            return Ok(ledger);
        };
        drop(ledger);
        recover_ledger(directory, next_set, options)
    }

    /// Syncs the head and, if that has reached [`LedgerSyncer::confirm_height`], marks the ledger as
    /// closed. Dropping a ledger with a confirmed height does the same, and ignores an error.
    pub fn close(self) -> io::Result<()> {
        self.appender.wait_for_checkpoint();
        self.shared.sync_final_head()
    }

    /// Like [`Ledger::close`], for a copy. With `is_prefix`, readers learn that the original may have had more.
    pub fn close_copy(self, is_prefix: bool) -> io::Result<()> {
        self.shared.sync_lock.lock().is_prefix = is_prefix;
        self.close()
    }

    /// Makes the next commit, but no import, call [`LedgerSyncer::confirm_height`] with its height.
    pub fn confirm_next_commit(&mut self) {
        self.confirms_next_commit = true;
    }

    /// Returns the certificate of the last block, or `None` at height 0.
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        self.get_reader().get_head()
    }

    /// Returns the state after the last committed block, whose append may be pending.
    pub fn get_chain_state(&self) -> Arc<ChainState> {
        self.builder.get_chain_state().clone()
    }

    /// Returns the first positions that [`Ledger::open`] dropped because their stored blocks were
    /// damaged, as opposed to lost by a crash. Catch-up fetches them again.
    pub fn get_lost_positions(&self) -> Option<Range<Position>> {
        self.lost_positions.clone()
    }

    /// Returns whether [`Ledger::open`] found neither a format file nor a segment.
    pub fn is_new(&self) -> bool {
        self.is_new
    }

    /// Returns a handle for reading.
    pub fn get_reader(&self) -> LedgerReader {
        LedgerReader(self.shared.clone())
    }

    /// Returns a handle for syncing.
    pub fn get_syncer(&self) -> LedgerSyncer {
        LedgerSyncer(self.shared.clone())
    }

    /// Builds a block without committing it; see [`BlockBuilder::build`]. It reads no file itself, but waits
    /// for the look-ups that [`LedgerReader::prefetch_batch`] has not finished.
    pub fn build(&mut self, draft: &BlockDraft) -> io::Result<Option<Arc<ChainState>>> {
        self.shared.check_usable()?;
        self.release_appended();
        self.builder.build(draft, &BlockIndex::new(&self.shared, &draft.batches))
    }

    /// Discards uncommitted blocks; see [`BlockBuilder::discard_blocks`].
    pub fn discard_blocks(&mut self, hashes: &[Digest]) {
        self.builder.discard_blocks(hashes);
    }

    /// Appends the built blocks up to `head`, which the caller has verified, and returns them; see
    /// [`BlockBuilder::commit`]. It does not fsync. Readers see the blocks when it returns.
    ///
    /// A head that was never built is [`io::ErrorKind::NotFound`], and the ledger stays usable.
    pub fn commit(&mut self, head: &Arc<CertifiedHead>) -> io::Result<Vec<Arc<LedgerBlock>>> {
        self.start_commit(head)?.map_or(Ok(Vec::new()), |commit| Ok(commit.append_blocks()?.blocks))
    }

    /// Performs the part of [`Ledger::commit`] that later builds need, and returns the rest, which
    /// another thread may perform meanwhile. It returns `None` if no block is new.
    pub fn start_commit(&mut self, head: &Arc<CertifiedHead>) -> io::Result<Option<PendingCommit>> {
        self.shared.check_usable()?;
        self.release_appended();
        let blocks = self.builder.commit_unindexed(&head.header);
        let blocks = blocks.map_err(|error| io::Error::new(io::ErrorKind::NotFound, error))?;
        self.drop_committed_staging();
        if std::mem::take(&mut self.confirms_next_commit) {
            self.get_syncer().confirm_height(head.header.height);
        }
        Ok((!blocks.is_empty()).then(|| self.prepare_append(blocks, head.clone())))
    }

    /// Appends the blocks of `range` that are above the head, maybe none, and returns them (D5).
    /// It does not fsync. Every [`PendingCommit`] must be appended first. If it refuses a block, it
    /// has appended those up to the range's last certificate below that block.
    ///
    /// The blocks of a tail wait for a later range with a certificate; see [`LedgerReader::get_staged_end`].
    /// If they are too many for memory, that import stores them and fails, and reopening recovers them.
    pub fn import_range(
        &mut self,
        range: VerifiedRange,
    ) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        let result = self.import_with_staging(range.commits, range.tail);
        *self.shared.staged_end.lock() = self.staged.as_ref().map(StagedBlocks::get_end);
        result
    }

    pub(super) fn import_commits(
        &mut self,
        commits: Vec<Commit>,
    ) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        self.shared.check_usable()?;
        let mut imported = Vec::new();
        for (mut blocks, head) in commits {
            let height = self.builder.get_chain_state().header.height;
            blocks.retain(|block| block.get_header().height > height);
            self.check_applicable(self.get_chain_state(), &blocks)?;
            let first_index = imported.len();
            for block in blocks {
                match self.builder.import_block(Arc::new(block)) {
                    Ok(block) => imported.push(block),
                    Err(error) if imported.is_empty() => return Err(error.into()),
                    // A certified block is invalid, and the builder is ahead of the files.
                    Err(error) => {
                        let error = io::Error::other(error);
                        self.shared.record_failure(&error);
                        return Err(error.into());
                    }
                }
            }
            if imported.len() > first_index {
                self.prepare_append(imported[first_index..].to_vec(), head).append_blocks()?;
            }
        }
        Ok(imported)
    }

    /// Checks all `blocks` of one commit first, so that a refusal leaves the builder at the head.
    /// They follow `state`, and it returns the state after them.
    pub(super) fn check_applicable(
        &self,
        mut state: Arc<ChainState>,
        blocks: &[LedgerBlock],
    ) -> Result<Arc<ChainState>, ImportError> {
        let committee = &self.shared.get_committee();
        for block in blocks {
            let Header { height, parent, .. } = *block.get_header();
            if parent != state.head {
                return Err(UnknownBlock { height, hash: block.hash }.into());
            }
            if state.is_set_retired {
                if committee.get_number() <= state.registry.get_set_number() {
                    return Err(ImportError::UnknownSet(height));
                }
                state = Arc::new(state.enter_next_set());
            }
            let next_state = state.apply_block(committee, &block.block, &block.entries);
            state = Arc::new(next_state.ok_or(ImportError::Inapplicable(height))?);
        }
        Ok(state)
    }

    pub(super) fn new(shared: Shared, builder: BlockBuilder) -> Self {
        let shared = Arc::new(shared);
        Self {
            appender: Arc::new(Appender::new(shared.clone())),
            shared,
            builder,
            lost_positions: None,
            is_new: false,
            confirms_next_commit: false,
            staged: None,
        }
    }

    fn release_appended(&mut self) {
        self.builder.release_indexed(self.shared.state.read().chain_state.header.height);
    }

    fn prepare_append(
        &self,
        blocks: Vec<Arc<LedgerBlock>>,
        head: Arc<CertifiedHead>,
    ) -> PendingCommit {
        PendingCommit {
            appender: self.appender.clone(),
            blocks,
            head,
            chain_state: self.get_chain_state(),
        }
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.appender.wait_for_checkpoint();
        self.shared.wait_for_key_replacement();
        // After an error the manifest stays open, which is true.
        if self.get_syncer().is_height_confirmed() {
            _ = self.shared.sync_final_head();
        }
        self.shared.close_files();
    }
}

impl LedgerReader {
    /// Returns a handle for syncing.
    pub fn get_syncer(&self) -> LedgerSyncer {
        LedgerSyncer(self.0.clone())
    }
}

impl LedgerSyncer {
    /// Makes every commit and import that has returned durable. It fails once the [`Ledger`] has
    /// failed or is dropped.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_head()
    }

    /// Records that no earlier writer of the directory has committed a block above `height`. Until the
    /// head reaches such a height, offline readers take the ledger for incomplete.
    pub fn confirm_height(&self, height: Height) {
        self.0.manifest.confirmed_height.lock().get_or_insert(height);
    }

    /// Returns whether such a height is known, as it is if the last writer closed the ledger.
    pub fn is_height_confirmed(&self) -> bool {
        self.0.manifest.confirmed_height.lock().is_some()
    }
}
