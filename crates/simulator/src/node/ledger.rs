//! Performs the ledger actions with the real block builder, on blocks that are kept in memory.

use std::sync::Arc;

use kiravale_consensus::{BuildId, Event};
use kiravale_ledger::{BlockBuilder, IdQuery, LedgerBlock, MemoryIndex, RequestIndex};
use kiravale_types::{BlockDraft, CertifiedHead, ChainState, Digest, Position, RequestKey};

use super::disk::{Disk, StoredBlock};
use crate::Violation;
use crate::invariants::Invariants;
use crate::validator_sets::MemberSet;

pub(super) struct Ledger {
    builder: BlockBuilder,
    index: MemoryIndex,
}

pub(super) enum LedgerOperation {
    Build(BuildId, BlockDraft),
    Commit(Arc<CertifiedHead>),
    Discard(Vec<Digest>),
    /// Consecutive downloaded blocks, of which the last has a certificate.
    Import(Vec<StoredBlock>),
    Check,
}

impl Ledger {
    pub(super) fn open(set: &MemberSet, disk: &Disk) -> Self {
        let mut builder = BlockBuilder::new(set.committee.clone());
        let mut index = MemoryIndex::default();
        for stored in &disk.blocks {
            builder.import_block(stored.block.clone()).expect("the stored blocks form a chain");
            index.insert_block(&stored.block);
        }
        Self { builder, index }
    }

    pub(super) fn get_chain_state(&self) -> &Arc<ChainState> {
        self.builder.get_chain_state()
    }

    pub(super) fn get_built_count(&self) -> usize {
        self.builder.get_built_count()
    }

    pub(super) fn find_position(&self, key: &RequestKey) -> Option<Position> {
        let registry = &self.get_chain_state().registry;
        let position = self.index.find_position(IdQuery::new(*key, registry), registry);
        position.expect("an index in memory cannot fail")
    }

    pub(super) fn build_block(
        &mut self,
        draft: &BlockDraft,
        invariants: &mut Invariants,
    ) -> Option<Arc<ChainState>> {
        let state =
            self.builder.build(draft, &self.index).expect("an index in memory cannot fail")?;
        let batches = draft.batches.iter().map(|batch| *batch.get_id());
        invariants.tree.insert_block(state.head, state.header, batches);
        Some(state)
    }

    pub(super) fn run_operation(
        &mut self,
        operation: LedgerOperation,
        disk: &mut Disk,
        invariants: &mut Invariants,
    ) -> Result<Option<Event>, Violation> {
        let to_violation =
            |error: kiravale_ledger::UnknownBlock| Violation::Contract(error.to_string());
        match operation {
            LedgerOperation::Build(id, draft) => {
                Ok(Some(Event::BlockBuilt(id, self.build_block(&draft, invariants))))
            }
            LedgerOperation::Commit(head) => {
                for block in self.builder.commit(&head.header).map_err(to_violation)? {
                    let head = (*block.get_header() == head.header).then(|| head.clone());
                    self.append_block(block, head, disk, invariants)?;
                }
                Ok(None)
            }
            LedgerOperation::Discard(hashes) => {
                self.builder.discard_blocks(&hashes);
                Ok(None)
            }
            LedgerOperation::Import(blocks) => {
                let mut last_head = None;
                for StoredBlock { block, head } in blocks {
                    if block.get_header().height > self.get_chain_state().header.height {
                        let block = self.builder.import_block(block).map_err(to_violation)?;
                        last_head.clone_from(&head);
                        self.append_block(block, head, disk, invariants)?;
                    }
                }
                disk.synced_block_count = disk.blocks.len();
                Ok(last_head.map(|head| Event::CaughtUp(head, self.get_chain_state().clone())))
            }
            LedgerOperation::Check if disk.is_ledger_damaged => Ok(Some(Event::LedgerCheckFailed)),
            LedgerOperation::Check => {
                let state = self.get_chain_state();
                Ok(Some(Event::LedgerChecked { height: state.header.height, head: state.head }))
            }
        }
    }

    fn append_block(
        &mut self,
        block: Arc<LedgerBlock>,
        head: Option<Arc<CertifiedHead>>,
        disk: &mut Disk,
        invariants: &mut Invariants,
    ) -> Result<(), Violation> {
        for entry in block.iter_entries() {
            invariants.entries.check_entry(
                entry.position,
                &entry.request,
                &self.get_chain_state().registry,
            )?;
        }
        invariants.check_convictions(self.get_chain_state())?;
        if let Some(head) = head.as_ref().filter(|_| self.get_chain_state().is_set_retired) {
            let set_number = invariants.record_set_change(disk.get_blocks(), &block, head)?;
            disk.set_number = disk.set_number.max(set_number);
            // The seal is durable before the history file names the next set.
            disk.synced_block_count = disk.blocks.len() + 1;
        }
        self.index.insert_block(&block);
        disk.blocks.push(StoredBlock { block, head });
        Ok(())
    }
}
