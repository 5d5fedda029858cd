//! The writing of committed blocks, which can run beside the building of later ones.

use std::io;
use std::sync::Arc;
use std::sync::mpsc::{SyncSender, sync_channel};
use std::thread::JoinHandle;

use kiravale_types::{CertifiedHead, ChainState, Committee};
use parking_lot::Mutex;

use super::block_codec::{count_block_bytes, encode_prefix};
use super::cache::compact_block;
use super::certificates::StoredHead;
use super::index::{MemberBounds, Memtable, compute_entry_keys};
use super::scan::ScanStart;
use super::shared::Shared;
use crate::LedgerBlock;
use crate::file_system::WRITE_BACK_BYTES;

/// A commit waits for the previous checkpoint once this many intervals of blocks follow it.
pub const MAX_MEMTABLE_INTERVALS: u64 = 2;

/// Committed blocks that are not stored yet. Each must be appended in the order of
/// [`crate::Ledger::start_commit`], and before the ledger is dropped.
#[must_use]
pub struct PendingCommit {
    pub(super) appender: Arc<Appender>,
    /// It is not empty, and ends at `head` and at `chain_state`.
    pub(super) blocks: Vec<Arc<LedgerBlock>>,
    pub(super) head: Arc<CertifiedHead>,
    pub(super) chain_state: Arc<ChainState>,
}

/// A commit that readers see.
#[derive(Debug)]
pub struct AppendedCommit {
    /// Its blocks, in order.
    pub blocks: Vec<Arc<LedgerBlock>>,
    /// The state after them.
    pub chain_state: Arc<ChainState>,
    /// The next validator set, if the last block retires the current one.
    pub next_set: Option<Arc<Committee>>,
}

#[derive(Debug)]
pub struct Appender {
    shared: Arc<Shared>,
    checkpoint_thread: Mutex<Option<JoinHandle<()>>>,
    /// It has no capacity, and its thread ends when it is dropped.
    write_back_sender: Mutex<Option<SyncSender<()>>>,
}

impl PendingCommit {
    /// Writes and indexes the blocks. It does not fsync. After an error the ledger is unusable.
    pub fn append_blocks(self) -> io::Result<AppendedCommit> {
        let result = self.appender.append_commit(&self);
        let next_set = result.inspect_err(|error| self.appender.shared.record_failure(error))?;
        Ok(AppendedCommit { blocks: self.blocks, chain_state: self.chain_state, next_set })
    }
}

impl Appender {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, checkpoint_thread: Mutex::default(), write_back_sender: Mutex::default() }
    }

    /// Freezes the active memtable, whose last block leads to `chain_state`, and starts its
    /// checkpoint. It first waits for the previous checkpoint.
    pub fn freeze_memtable(
        &self,
        last_block: &LedgerBlock,
        chain_state: &Arc<ChainState>,
    ) -> io::Result<()> {
        self.wait_for_checkpoint();
        self.shared.check_usable()?;
        let state = self.shared.state.read();
        let clients = state.clients.get_records().to_vec();
        let (offset, entry_count) = (state.active.records.end_offset, state.active.keys.len());
        drop(state);
        let start = ScanStart::new_after(last_block, offset);
        let active = Memtable::new(&start, entry_count + entry_count / 8);
        let member_bounds = MemberBounds::new(&clients, &chain_state.registry);
        let mut state = self.shared.state.write();
        state.member_bounds = member_bounds;
        let frozen = Arc::new(std::mem::replace(&mut state.active, active));
        state.frozen = Some(frozen.clone());
        let flushed = state.flushed.take();
        drop(state);
        drop(flushed);
        let thread = self.shared.start_checkpoint(frozen, chain_state.clone(), clients)?;
        *self.checkpoint_thread.lock() = Some(thread);
        Ok(())
    }

    pub fn wait_for_checkpoint(&self) {
        if let Some(thread) = self.checkpoint_thread.lock().take() {
            self.shared.join_task(thread);
        }
    }

    /// Starts to sync the last segment, unless that is in progress.
    fn start_write_back(&self) -> io::Result<()> {
        match &mut *self.write_back_sender.lock() {
            Some(sender) => _ = sender.try_send(()),
            absent => {
                let (sender, requests) = sync_channel(0);
                self.shared.spawn_task("ledger-flush", move |shared| {
                    std::iter::once(()).chain(requests).try_for_each(|()| {
                        shared.run_sync(|_| shared.segment_writer.sync_last_file())
                    })
                })?;
                *absent = Some(sender);
            }
        }
        Ok(())
    }

    fn append_commit(&self, commit: &PendingCommit) -> io::Result<Option<Arc<Committee>>> {
        let (shared, PendingCommit { blocks, head, chain_state, .. }) = (&self.shared, commit);
        shared.check_usable()?;
        let first = blocks[0].get_header();
        if first.parent != shared.state.read().chain_state.head {
            return Err(io::Error::other(format!(
                "block {} is appended before its parent",
                first.height
            )));
        }
        shared.raise_format_protocol(chain_state)?;
        let prefixes: Vec<_> = blocks.iter().map(|block| encode_prefix(block)).collect();
        let parts = blocks.iter().zip(&prefixes).flat_map(|(block, prefix)| {
            let entries = block.entries.iter().map(|entry| &entry.as_bytes()[..]);
            std::iter::once(&prefix[..]).chain(entries)
        });
        let offset = shared.state.read().active.records.end_offset;
        shared.segment_writer.append_parts(offset, parts)?;
        let end_offset = offset + blocks.iter().map(|block| count_block_bytes(block)).sum::<u64>();
        let head = StoredHead { end_offset, head: head.clone() };
        if !shared.certificates.advance_head(&head)? {
            shared.manifest.store_head(&head)?;
        }
        let cached: Vec<_> = blocks.iter().map(compact_block).collect();
        let keys: Vec<_> = blocks.iter().map(|block| compute_entry_keys(&block.entries)).collect();

        let mut guard = shared.state.write();
        let state = &mut *guard;
        for (block, keys) in blocks.iter().zip(&keys) {
            state.active.append_block(block, keys, &mut state.clients);
        }
        state.head = Some(head);
        state.chain_state = chain_state.clone();
        state.cache.extend(cached.into_iter().map(|block| (block, end_offset)));
        let evicted_count = (state.cache)
            .partition_point(|(_, offset)| end_offset - offset >= shared.options.cache_bytes);
        let evicted: Vec<_> = state.cache.drain(..evicted_count).collect();
        let interval_count =
            state.active.compute_weight_bytes() / shared.options.checkpoint_interval_bytes;
        let is_checkpoint_running = state.frozen.is_some();
        // Freeing the evicted blocks would otherwise hold up the readers.
        drop(guard);
        drop(evicted);

        if end_offset / WRITE_BACK_BYTES > offset / WRITE_BACK_BYTES {
            self.start_write_back()?;
        }
        if interval_count >= if is_checkpoint_running { MAX_MEMTABLE_INTERVALS } else { 1 } {
            self.freeze_memtable(&blocks[blocks.len() - 1], chain_state)?;
        }
        shared.store_set_change(chain_state)
    }
}
