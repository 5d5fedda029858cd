//! The writer: it builds, commits and imports blocks.

use std::io;
use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::thread::JoinHandle;

use kiravale_types::{BlockDraft, CertifiedHead, ChainState, Committee, Position};

use super::block_codec::{count_block_bytes, encode_prefix};
use super::catch_up::Commit;
use super::certificates::StoredHead;
use super::index::{MemberBounds, Memtable};
use super::reader::LedgerReader;
use super::recovery::recover_ledger;
use super::scan::ScanStart;
use super::set_history::load_complete_committee;
use super::shared::Shared;
use crate::{BlockBuilder, ImportError, LedgerBlock, LedgerOptions, VerifiedRange};

/// A commit waits for the previous checkpoint once this many intervals of blocks follow it.
pub const MAX_MEMTABLE_INTERVALS: u64 = 2;

/// The single writer of a ledger directory. After an I/O error, here or in the background, every
/// call fails: drop it and open the directory again.
#[derive(Debug)]
pub struct Ledger {
    pub(super) shared: Arc<Shared>,
    pub(super) builder: BlockBuilder,
    pub(super) lost_positions: Option<Range<Position>>,
    checkpoint_thread: Option<JoinHandle<()>>,
}

/// Syncs a [`Ledger`] from any thread, without blocking its appends.
#[derive(Debug, Clone)]
pub struct LedgerSyncer(Arc<Shared>);

impl Ledger {
    /// Opens or creates the ledger in `directory`. It recovers to the last intact certified block,
    /// makes that durable, and rebuilds derived files that are missing or damaged.
    pub fn open(
        directory: &Path,
        committee: Arc<Committee>,
        options: LedgerOptions,
    ) -> io::Result<Self> {
        let committee = load_complete_committee(directory, committee)?;
        let ledger = recover_ledger(directory, committee, options.clone())?;
        // A crash between a seal and its record in the history file.
        let Some(next_set) = ledger.store_set_change()? else { return Ok(ledger) };
        drop(ledger);
        recover_ledger(directory, next_set, options)
    }

    /// Returns the certificate of the last block, or `None` at height 0.
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        self.get_reader().get_head()
    }

    /// Returns the state after the last block.
    pub fn get_chain_state(&self) -> Arc<ChainState> {
        self.builder.get_chain_state().clone()
    }

    /// Returns the first positions that [`Ledger::open`] dropped because their stored blocks were
    /// damaged, as opposed to lost by a crash. Catch-up fetches them again.
    pub fn get_lost_positions(&self) -> Option<Range<Position>> {
        self.lost_positions.clone()
    }

    /// Returns a handle for reading.
    pub fn get_reader(&self) -> LedgerReader {
        LedgerReader(self.shared.clone())
    }

    /// Returns a handle for syncing.
    pub fn get_syncer(&self) -> LedgerSyncer {
        LedgerSyncer(self.shared.clone())
    }

    /// Builds a block without committing it; see [`BlockBuilder::build`].
    pub fn build(&mut self, draft: &BlockDraft) -> io::Result<Option<Arc<ChainState>>> {
        self.shared.check_usable()?;
        self.builder.build(draft, &*self.shared)
    }

    /// Appends the built blocks up to `head`, which the caller has verified, and returns them; see
    /// [`BlockBuilder::commit`]. It does not fsync. Readers see the blocks when it returns.
    ///
    /// A head that was never built is [`io::ErrorKind::NotFound`], and the ledger stays usable.
    pub fn commit(&mut self, head: &Arc<CertifiedHead>) -> io::Result<Vec<Arc<LedgerBlock>>> {
        self.shared.check_usable()?;
        let blocks = self.builder.commit(&head.header);
        let blocks = blocks.map_err(|error| io::Error::new(io::ErrorKind::NotFound, error))?;
        if !blocks.is_empty() {
            self.append_blocks(&blocks, head)
                .inspect_err(|error| self.shared.record_failure(error))?;
        }
        Ok(blocks)
    }

    /// Appends the blocks of `range` that are above the head, maybe none, and returns them (D5).
    /// It does not fsync.
    pub fn import(&mut self, range: VerifiedRange) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        self.import_commits(range.commits)
    }

    pub(super) fn import_commits(
        &mut self,
        commits: Vec<Commit>,
    ) -> Result<Vec<Arc<LedgerBlock>>, ImportError> {
        self.shared.check_usable()?;
        let mut imported = Vec::new();
        for (blocks, head) in commits {
            let height = self.builder.get_chain_state().header.height;
            let first_index = imported.len();
            for block in blocks.into_iter().filter(|block| block.get_header().height > height) {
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
                let result = self.append_blocks(&imported[first_index..], &head);
                result.inspect_err(|error| self.shared.record_failure(error))?;
            }
        }
        Ok(imported)
    }

    pub(super) fn new(shared: Shared, builder: BlockBuilder) -> Self {
        Self { shared: Arc::new(shared), builder, lost_positions: None, checkpoint_thread: None }
    }

    /// Freezes the active memtable, whose last block is the builder's head, and starts its
    /// checkpoint. It first waits for the previous checkpoint.
    pub(super) fn freeze_memtable(&mut self, last_block: &LedgerBlock) -> io::Result<()> {
        self.wait_for_checkpoint();
        self.shared.check_usable()?;
        let state = self.shared.state.read();
        let clients = state.clients.get_records().to_vec();
        let (offset, entry_count) = (state.active.records.end_offset, state.active.keys.len());
        drop(state);
        let start = ScanStart::new_after(last_block, offset);
        let active = Memtable::new(&start, entry_count + entry_count / 8);
        let member_bounds = MemberBounds::new(&clients, &self.get_chain_state().registry);
        let mut state = self.shared.state.write();
        state.member_bounds = member_bounds;
        let frozen = Arc::new(std::mem::replace(&mut state.active, active));
        state.frozen = Some(frozen.clone());
        let flushed = state.flushed.take();
        drop(state);
        drop(flushed);
        let thread = self.shared.start_checkpoint(frozen, self.get_chain_state(), clients)?;
        self.checkpoint_thread = Some(thread);
        Ok(())
    }

    pub(super) fn wait_for_checkpoint(&mut self) {
        if let Some(thread) = self.checkpoint_thread.take() {
            self.shared.join_task(thread);
        }
    }

    /// `blocks` is not empty, and ends at `head` and at the builder's head.
    fn append_blocks(
        &mut self,
        blocks: &[Arc<LedgerBlock>],
        head: &Arc<CertifiedHead>,
    ) -> io::Result<()> {
        let shared = &*self.shared;
        let prefixes: Vec<_> = blocks.iter().map(|block| encode_prefix(block)).collect();
        let parts = blocks.iter().zip(&prefixes).flat_map(|(block, prefix)| {
            let entries = block.entries.iter().map(|entry| &entry.as_bytes()[..]);
            std::iter::once(&prefix[..]).chain(entries)
        });
        let offset = shared.state.read().active.records.end_offset;
        shared.segment_writer.append_parts(offset, parts)?;
        let end_offset = offset + blocks.iter().map(|block| count_block_bytes(block)).sum::<u64>();
        let head = StoredHead { end_offset, head: head.clone() };
        shared.certificates.store_head(head.clone())?;

        let mut guard = shared.state.write();
        let state = &mut *guard;
        for block in blocks {
            state.active.append_block(block, &mut state.clients);
        }
        state.head = Some(head);
        state.chain_state = self.builder.get_chain_state().clone();
        state.cache.extend(blocks.iter().map(|block| (block.clone(), end_offset)));
        let evicted_count = (state.cache)
            .partition_point(|(_, offset)| end_offset - offset >= shared.options.cache_bytes);
        let evicted: Vec<_> = state.cache.drain(..evicted_count).collect();
        let interval_count =
            state.active.records.get_byte_count() / shared.options.checkpoint_interval_bytes;
        let is_checkpoint_running = state.frozen.is_some();
        // Freeing the evicted blocks would otherwise hold up the readers.
        drop(guard);
        drop(evicted);

        if interval_count >= if is_checkpoint_running { MAX_MEMTABLE_INTERVALS } else { 1 } {
            self.freeze_memtable(&blocks[blocks.len() - 1])?;
        }
        self.store_set_change().map(drop)
    }
}

impl Drop for Ledger {
    fn drop(&mut self) {
        self.wait_for_checkpoint();
        self.shared.close_files();
    }
}

impl LedgerSyncer {
    /// Makes every commit and import that has returned durable. It fails once the [`Ledger`] has
    /// failed or is dropped.
    pub fn sync(&self) -> io::Result<()> {
        self.0.sync_head()
    }
}
