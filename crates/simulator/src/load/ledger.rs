//! The one ledger that all validators share. The real builder builds each block once; a validator
//! is charged for its own build and keeps only its height.

use std::collections::HashMap;
use std::rc::Rc;
use std::sync::Arc;

use kiravale_ledger::{BlockBuilder, MemoryIndex};
use kiravale_types::merkle::Frontier;
use kiravale_types::{BlockDraft, CertifiedHead, ChainState, Committee, Digest, Entry};

use super::requests::{RequestIndex, find_request_index};
use crate::Violation;
use crate::validator_sets::open_next_set;

pub(super) struct SharedLedger {
    builder: BlockBuilder,
    index: MemoryIndex,
    genesis_state: Arc<ChainState>,
    /// The result of each build, by the digest of its draft.
    built: HashMap<Digest, Arc<ChainState>>,
    /// The states after the uncommitted blocks, by header hash.
    states: HashMap<Digest, Arc<ChainState>>,
    /// The block at height h has index h - 1.
    pub(super) blocks: Vec<CommittedBlock>,
    /// By number.
    pub(super) sets: Vec<Arc<Committee>>,
    /// The tree of the committed entries, in the runs that must prove a seal.
    pub(super) frontier: Option<Frontier>,
    /// By request: the height of its block, or 0.
    request_heights: Vec<u32>,
}

pub(super) struct CommittedBlock {
    state: Arc<ChainState>,
    /// Present if some validator has committed up to exactly this block.
    pub(super) head: Option<Arc<CertifiedHead>>,
    pub(super) requests: Rc<[RequestIndex]>,
    pub(super) byte_count: usize,
}

impl SharedLedger {
    pub(super) fn new(committee: Arc<Committee>, request_count: usize) -> Self {
        let builder = BlockBuilder::new(committee.clone());
        Self {
            genesis_state: builder.get_chain_state().clone(),
            builder,
            index: MemoryIndex::default(),
            built: HashMap::new(),
            states: HashMap::new(),
            blocks: Vec::new(),
            sets: vec![committee],
            frontier: None,
            request_heights: vec![0; request_count],
        }
    }

    /// A new block whose parent is below the highest commit cannot commit, and yields `None`.
    pub(super) fn build_block(&mut self, draft: &BlockDraft) -> Option<Arc<ChainState>> {
        let fields = (draft.parent, draft.epoch, draft.timestamp, &draft.inputs);
        let key = Digest::hash_value("draft", &fields);
        if let Some(state) = self.built.get(&key) {
            return Some(state.clone());
        }
        let state =
            self.builder.build(draft, &self.index).expect("an index in memory cannot fail")?;
        self.built.insert(key, state.clone());
        self.states.insert(state.head, state.clone());
        Some(state)
    }

    /// Commits `head`, and checks it against what other validators have committed.
    pub(super) fn commit_head(&mut self, head: &Arc<CertifiedHead>) -> Result<(), Violation> {
        let blocks = self.builder.commit(&head.header);
        for block in blocks.map_err(|error| Violation::Contract(error.to_string()))? {
            self.index.insert_block(&block);
            let requests: Rc<[_]> = block.entries.iter().filter_map(find_request_index).collect();
            for &request in requests.iter() {
                self.request_heights[request as usize] = self.blocks.len() as u32 + 1;
            }
            let state = self.states.remove(&block.hash).expect("a committed block was built");
            if let Some(frontier) = &mut self.frontier {
                let entries = Vec::from_iter(block.iter_entries());
                if state.is_set_retired {
                    let previous = &self.sets[self.sets.len() - 1];
                    self.sets.push(open_next_set(previous, frontier, entries[0].clone(), head)?);
                    self.builder.set_committee(self.sets[self.sets.len() - 1].clone());
                }
                frontier.append_leaves(Entry::compute_leaf_hashes(&entries));
            }
            let byte_count = block.entries.iter().map(|entry| entry.as_bytes().len()).sum();
            self.blocks.push(CommittedBlock { state, head: None, requests, byte_count });
        }
        let height = head.header.height;
        let block = &mut self.blocks[height.0 as usize - 1];
        if block.state.header != head.header {
            let (first, second) =
                (block.state.head.to_string(), head.votes.body.digest.to_string());
            return Err(Violation::CommitOrder { height, first, second });
        }
        block.head.get_or_insert_with(|| head.clone());
        Ok(())
    }

    /// Returns the state after the block at `height`, and its certificate.
    pub(super) fn get_head(&self, height: usize) -> (Arc<ChainState>, Option<Arc<CertifiedHead>>) {
        match self.blocks[..height].last() {
            Some(block) => (block.state.clone(), block.head.clone()),
            None => (self.genesis_state.clone(), None),
        }
    }

    pub(super) fn get_state(&self) -> &ChainState {
        self.builder.get_chain_state()
    }

    /// Returns the height of the block that holds `request`.
    pub(super) fn find_height(&self, request: RequestIndex) -> Option<usize> {
        Some(self.request_heights[request as usize] as usize).filter(|&height| height > 0)
    }
}
