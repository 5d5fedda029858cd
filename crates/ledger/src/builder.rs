//! Block building (R1, R2) on a tree of uncommitted blocks. It performs no I/O of its own.

use std::collections::hash_map::Entry as MapEntry;
use std::io;
use std::sync::Arc;

use ahash::AHashMap;
use kiravale_types::merkle::Frontier;
use kiravale_types::{
    Block, BlockDraft, ChainState, Committee, Digest, EntryKind, Genesis, Header, Height, Position,
    PublicKey, Request, RequestKey, Role,
};
use smallvec::SmallVec;

use crate::block::TreeExtension;
use crate::{LedgerBlock, SkipReason, SkippedRequest};

/// Builds blocks on the committed head and on the blocks built since.
#[derive(Debug)]
pub struct BlockBuilder {
    committee: Arc<Committee>,
    roles: AHashMap<PublicKey, Role>,
    head: Arc<ChainState>,
    frontier: Frontier,
    /// The uncommitted blocks by hash. Each descends from `head`.
    built: AHashMap<Digest, BuiltBlock>,
    /// Where each entry of `built` is. Blocks on different forks can record one key.
    pending: AHashMap<RequestKey, SmallVec<[(BlockSerial, Position); 1]>>,
    next_serial: BlockSerial,
}

/// The requests in the committed ledger (R2).
pub trait RequestIndex {
    /// Returns the position of `key`. A failed look-up is an error, never `None`.
    fn find_position(&self, key: &RequestKey) -> io::Result<Option<Position>>;
}

/// A [`RequestIndex`] in memory.
#[derive(Debug, Default, Clone)]
pub struct MemoryIndex(AHashMap<RequestKey, Position>);

/// A block that is neither in the ledger nor a known descendant of its head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("block {hash} at height {height} is not a known descendant of the committed head")]
pub struct UnknownBlock {
    /// The height of the block.
    pub height: Height,
    /// The hash of its header.
    pub hash: Digest,
}

/// Identifies a block before its hash is known. A child's serial is above its parent's.
type BlockSerial = u64;

#[derive(Debug)]
struct BuiltBlock {
    serial: BlockSerial,
    block: Arc<LedgerBlock>,
    state: Arc<ChainState>,
}

/// The block under construction.
struct Selection {
    /// The serials of its uncommitted ancestors and its own, in increasing order.
    chain: Vec<BlockSerial>,
    serial: BlockSerial,
    first_position: u64,
    entries: Vec<Request>,
    skipped: Vec<SkippedRequest>,
}

impl BlockBuilder {
    /// Returns a builder whose committed head is the genesis header.
    pub fn new(genesis: &Genesis, committee: Arc<Committee>) -> Self {
        Self {
            roles: genesis.build_role_map().into_iter().collect(),
            head: Arc::new(ChainState::new_genesis(&committee)),
            committee,
            frontier: Frontier::default(),
            built: AHashMap::new(),
            pending: AHashMap::new(),
            next_serial: 0,
        }
    }

    /// Returns the state after the committed head.
    pub fn get_chain_state(&self) -> &Arc<ChainState> {
        &self.head
    }

    /// Returns the number of uncommitted blocks.
    pub fn get_built_count(&self) -> usize {
        self.built.len()
    }

    /// Builds a block and returns the state after it. `index` must hold exactly the entries up to
    /// the committed head.
    ///
    /// It returns `None` if the parent is unknown, if the system entry is a duplicate or is neither
    /// a handover nor a seal, or if [`ChainState::apply_block`] refuses the block.
    pub fn build(
        &mut self,
        draft: &BlockDraft,
        index: &impl RequestIndex,
    ) -> io::Result<Option<Arc<ChainState>>> {
        let (parent, frontier) = match self.built.get(&draft.parent) {
            Some(parent) => (parent.state.clone(), parent.block.tree.frontier.clone()),
            None if draft.parent == self.head.head => (self.head.clone(), self.frontier.clone()),
            None => return Ok(None),
        };
        let serial = self.next_serial;
        self.next_serial += 1;
        let mut chain: Vec<_> = self.iter_chain(draft.parent).map(|built| built.serial).collect();
        chain.reverse();
        chain.push(serial);
        let request_count = draft.batches.iter().map(|batch| batch.get_requests().len()).sum();
        let mut selection = Selection {
            chain,
            serial,
            first_position: parent.header.entry_count,
            entries: Vec::with_capacity(request_count),
            skipped: Vec::new(),
        };
        let result = self.select_entries(draft, index, &mut selection);
        if !matches!(result, Ok(true)) {
            self.remove_pending(serial, &selection.entries);
            return result.map(|_| None);
        }

        let Selection { entries, skipped, .. } = selection;
        let height = parent.header.height.next();
        let tree = TreeExtension::compute(frontier, height, draft.timestamp, &entries);
        let header = Header {
            height,
            parent: draft.parent,
            epoch: draft.epoch,
            timestamp: draft.timestamp,
            inputs_digest: draft.inputs.compute_digest(),
            entry_count: tree.frontier.get_leaf_count(),
            tree_root: tree.frontier.compute_root(),
            validator_set_hash: self.committee.get_hash(),
        };
        let block = Block { header, inputs: draft.inputs.clone() };
        let state = parent.apply_block(&self.committee, &block, &entries).map(Arc::new);
        match &state {
            Some(state) if !self.built.contains_key(&state.head) => {
                let hash = state.head;
                let block = Arc::new(LedgerBlock { block, hash, entries, skipped, tree });
                self.built.insert(hash, BuiltBlock { serial, block, state: state.clone() });
            }
            _ => self.remove_pending(serial, &entries),
        }
        Ok(state)
    }

    /// Makes the built block with `header` the committed head, and returns the newly committed
    /// blocks in order: none if the head is already at or above its height. Built blocks that do
    /// not descend from it are discarded. The caller adds the result to its [`RequestIndex`].
    pub fn commit(&mut self, header: &Header) -> Result<Vec<Arc<LedgerBlock>>, UnknownBlock> {
        if header.height <= self.head.header.height {
            return Ok(Vec::new());
        }
        let hash = header.compute_hash();
        let built = self.built.get(&hash).ok_or(UnknownBlock { height: header.height, hash })?;
        let (state, frontier) = (built.state.clone(), built.block.tree.frontier.clone());
        let mut blocks: Vec<_> = self.iter_chain(hash).map(|built| built.block.clone()).collect();
        blocks.reverse();
        self.set_head(state, frontier);
        Ok(blocks)
    }

    /// Commits `block`, a certified child of the head that catch-up fetched (D5). Built blocks that
    /// descend from it stay usable. It returns this builder's own copy if it has one, because that
    /// lists the skipped requests. The caller adds the result to its [`RequestIndex`].
    pub fn import_block(
        &mut self,
        block: Arc<LedgerBlock>,
    ) -> Result<Arc<LedgerBlock>, UnknownBlock> {
        let header = block.get_header();
        let is_child = header.parent == self.head.head
            && block.get_first_position().0 == self.head.header.entry_count;
        let state = is_child
            .then(|| self.head.apply_block(&self.committee, &block.block, &block.entries))
            .flatten()
            .ok_or(UnknownBlock { height: header.height, hash: block.hash })?;
        let block = self.built.get(&block.hash).map_or(block, |built| built.block.clone());
        self.set_head(Arc::new(state), block.tree.frontier.clone());
        Ok(block)
    }

    /// Replaces the committed head, and discards the built blocks that do not descend from it.
    pub(crate) fn set_head(&mut self, state: Arc<ChainState>, frontier: Frontier) {
        (self.head, self.frontier) = (state, frontier);
        let mut blocks: Vec<_> =
            self.built.iter().map(|(hash, built)| (built.serial, *hash)).collect();
        // Parents come first, so a discarded block's children find no parent.
        blocks.sort_unstable();
        for (serial, hash) in blocks {
            let parent = self.built[&hash].block.get_header().parent;
            if parent != self.head.head
                && !self.built.contains_key(&parent)
                && let Some(built) = self.built.remove(&hash)
            {
                self.remove_pending(serial, &built.block.entries);
            }
        }
    }

    /// Iterates from the built block `hash` through its uncommitted ancestors.
    fn iter_chain(&self, hash: Digest) -> impl Iterator<Item = &BuiltBlock> {
        std::iter::successors(self.built.get(&hash), |built| {
            self.built.get(&built.block.get_header().parent)
        })
    }

    /// Returns `false` if the system entry cannot be recorded.
    fn select_entries(
        &mut self,
        draft: &BlockDraft,
        index: &impl RequestIndex,
        selection: &mut Selection,
    ) -> io::Result<bool> {
        let (handover, seal) = match &draft.inputs.system_entry {
            None => (None, None),
            Some(entry) if entry.get_kind() == EntryKind::Handover => (Some(entry), None),
            Some(entry) if entry.get_kind() == EntryKind::Seal => (None, Some(entry)),
            Some(_) => return Ok(false),
        };
        if !self.record_system_entry(handover, index, selection)? {
            return Ok(false);
        }
        for request in draft.batches.iter().flat_map(|batch| batch.get_requests()) {
            match self.find_skip_reason(request, draft, index, selection)? {
                None => self.record_entry(request, selection),
                Some(reason) => {
                    selection.skipped.push(SkippedRequest { request: request.clone(), reason });
                }
            }
        }
        self.record_system_entry(seal, index, selection)
    }

    /// Returns `false` if `entry` is a duplicate.
    fn record_system_entry(
        &mut self,
        entry: Option<&Request>,
        index: &impl RequestIndex,
        selection: &mut Selection,
    ) -> io::Result<bool> {
        let Some(entry) = entry else { return Ok(true) };
        let is_new = self.find_position(&entry.get_key(), index, selection)?.is_none();
        if is_new {
            self.record_entry(entry, selection);
        }
        Ok(is_new)
    }

    fn find_skip_reason(
        &self,
        request: &Request,
        draft: &BlockDraft,
        index: &impl RequestIndex,
        selection: &Selection,
    ) -> io::Result<Option<SkipReason>> {
        let key = request.get_key();
        Ok(if let Some(position) = self.find_position(&key, index, selection)? {
            Some(SkipReason::Duplicate(position))
        } else if !self.is_authorized(request) {
            Some(SkipReason::Unauthorized)
        } else if request.get_expires_at() < draft.timestamp {
            Some(SkipReason::Expired)
        } else if let Some(request_id) = request.get_after()
            && self.find_position(&RequestKey { request_id, ..key }, index, selection)?.is_none()
        {
            Some(SkipReason::AfterMissing)
        } else {
            None
        })
    }

    fn is_authorized(&self, request: &Request) -> bool {
        match (self.roles.get(&request.get_client()), request.get_kind()) {
            (Some(Role::Client { .. }), kind) => !kind.is_system(),
            (Some(Role::Validator(_)), EntryKind::Rejoin) => request.get_payload().is_empty(),
            _ => false,
        }
    }

    /// Looks `key` up in the chain that `selection` extends, `selection` included.
    fn find_position(
        &self,
        key: &RequestKey,
        index: &impl RequestIndex,
        selection: &Selection,
    ) -> io::Result<Option<Position>> {
        let mut locations = self.pending.get(key).into_iter().flatten();
        match locations.find(|(serial, _)| selection.chain.binary_search(serial).is_ok()) {
            Some(&(_, position)) => Ok(Some(position)),
            None => index.find_position(key),
        }
    }

    fn record_entry(&mut self, request: &Request, selection: &mut Selection) {
        let position = Position(selection.first_position + selection.entries.len() as u64);
        self.pending.entry(request.get_key()).or_default().push((selection.serial, position));
        selection.entries.push(request.clone());
    }

    fn remove_pending(&mut self, serial: BlockSerial, entries: &[Request]) {
        for entry in entries {
            if let MapEntry::Occupied(mut locations) = self.pending.entry(entry.get_key()) {
                locations.get_mut().retain(|location| location.0 != serial);
                if locations.get().is_empty() {
                    locations.remove();
                }
            }
        }
    }
}

impl MemoryIndex {
    /// Adds the entries of a committed block.
    pub fn insert_block(&mut self, block: &LedgerBlock) {
        self.0.extend(block.iter_entries().map(|entry| (entry.request.get_key(), entry.position)));
    }
}

impl RequestIndex for MemoryIndex {
    fn find_position(&self, key: &RequestKey) -> io::Result<Option<Position>> {
        Ok(self.0.get(key).copied())
    }
}
