//! Block building (R1, R2, R6) on a tree of uncommitted blocks. It performs no I/O of its own.

mod evidence;
mod governance;
mod pending;
mod request_index;
mod selection;
mod streams;

use std::collections::VecDeque;
use std::io;
use std::sync::Arc;

use ahash::AHashMap;
use evidence::EvidenceFilter;
use governance::{GovernanceFilter, RoleCache};
use kiravale_types::governance::{EntryLocation, RuleVersion};
use kiravale_types::merkle::Frontier;
use kiravale_types::quota::QuotaMeter;
use kiravale_types::{Block, BlockDraft, ChainState, Committee, Digest, Header, Height, Position};
use pending::PendingIndex;
pub use request_index::{IdEntries, IdQuery, MemoryIndex, RequestIndex};
use selection::Selection;
pub(crate) use streams::StreamChanges;
use streams::StreamEvaluator;

use crate::LedgerBlock;
use crate::block::TreeExtension;

/// Builds blocks on the committed head and on the blocks built since.
#[derive(Debug)]
pub struct BlockBuilder {
    committee: Arc<Committee>,
    roles: RoleCache,
    head: Arc<ChainState>,
    frontier: Frontier,
    /// The uncommitted blocks by hash. Each descends from `head`.
    built: AHashMap<Digest, BuiltBlock>,
    /// The last committed blocks, which the [`RequestIndex`] may lack. The newest is `head`.
    unindexed: VecDeque<Arc<LedgerBlock>>,
    pending: PendingIndex,
    /// Those of each block in `built` and `unindexed` that changes a stream, by its hash.
    stream_changes: AHashMap<Digest, StreamChanges>,
}

/// A block that is neither in the ledger nor a known descendant of its head.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("block {hash} at height {height} is not a known descendant of the committed head")]
pub struct UnknownBlock {
    /// The height of the block.
    pub height: Height,
    /// The hash of its header.
    pub hash: Digest,
}

#[derive(Debug)]
struct BuiltBlock {
    block: Arc<LedgerBlock>,
    state: Arc<ChainState>,
}

impl BlockBuilder {
    /// Returns a builder whose committed head is the genesis header.
    pub fn new(committee: Arc<Committee>) -> Self {
        Self {
            roles: RoleCache::new(committee.get_genesis_registry()),
            head: Arc::new(ChainState::new_genesis(&committee)),
            committee,
            frontier: Frontier::default(),
            built: AHashMap::new(),
            unindexed: VecDeque::new(),
            pending: PendingIndex::default(),
            stream_changes: AHashMap::new(),
        }
    }

    /// Returns the state after the committed head.
    pub fn get_chain_state(&self) -> &Arc<ChainState> {
        &self.head
    }

    pub(crate) fn get_committee(&self) -> &Arc<Committee> {
        &self.committee
    }

    /// Replaces the newest known validator set by a later one.
    pub fn set_committee(&mut self, committee: Arc<Committee>) {
        self.committee = committee;
        self.set_head(self.head.clone(), self.frontier.clone());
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
        let mut built = self.build_block(draft, index, RuleVersion::Current)?;
        for rules in [
            RuleVersion::Fifth,
            RuleVersion::Fourth,
            RuleVersion::Third,
            RuleVersion::Second,
            RuleVersion::First,
        ] {
            let hash = built.as_ref().map(|(it, _)| it.block.hash);
            if draft.voted_hash.is_some() && draft.voted_hash != hash {
                built = self.build_block(draft, index, rules)?;
            }
        }
        let Some((built, changes)) = built else { return Ok(None) };
        if !changes.is_empty() {
            self.stream_changes.insert(built.block.hash, changes);
        }
        Ok(Some(self.built.entry(built.block.hash).or_insert(built).state.clone()))
    }

    /// Follows the rules of the ledger's protocol, or `max_rules` if those are earlier.
    fn build_block(
        &mut self,
        draft: &BlockDraft,
        index: &impl RequestIndex,
        max_rules: RuleVersion,
    ) -> io::Result<Option<(BuiltBlock, StreamChanges)>> {
        let (parent, frontier) = match self.built.get(&draft.parent) {
            Some(parent) => (parent.state.clone(), parent.block.tree.frontier.clone()),
            None if draft.parent == self.head.head => (self.head.clone(), self.frontier.clone()),
            None => return Ok(None),
        };
        let rules = parent.get_child_rules().min(max_rules);
        let protocol = match rules {
            RuleVersion::Current => parent.get_child_protocol(),
            _ => rules.get_protocol(),
        };
        let mut registry = parent.registry.clone();
        if parent.header.height == Height(0) {
            Arc::make_mut(&mut registry).set_founding_protocol(protocol);
        }
        let first_pending_position = self.get_first_pending_position();
        let ancestors = iter_chain(&self.built, draft.parent).chain(self.unindexed.iter().rev());
        let mut ancestors: Vec<_> = ancestors.map(Arc::as_ref).collect();
        ancestors.reverse();
        let height = parent.header.height.next();
        let committee = self.committee.get_set_at_height(height);
        let first_position = Position(parent.header.entry_count);
        let (ledger_id, timestamp) = (*committee.get_ledger_id(), draft.timestamp);
        let location = EntryLocation { ledger_id, position: first_position, height, timestamp };
        self.roles.refresh_roles(&self.head.registry);
        let changes = ancestors.iter().rev().filter_map(|it| self.stream_changes.get(&it.hash));
        let mut selection = Selection {
            streams: StreamEvaluator::new(committee, rules, changes.collect()),
            governance: GovernanceFilter::new(&self.roles, registry, location, rules),
            roles: &self.roles,
            quotas: QuotaMeter::new(&parent, timestamp),
            evidence: EvidenceFilter::new(committee, &parent, draft.epoch, rules, max_rules),
            index,
            pending: &mut self.pending,
            ancestors,
            first_pending_position,
            first_position,
            entries: Vec::new(),
            skipped: Vec::new(),
            exclusion_counts: Default::default(),
        };
        if !selection.select_entries(draft, height)? {
            return Ok(None);
        }

        let Selection { entries, skipped, streams, quotas, .. } = selection;
        let tree = TreeExtension::compute(frontier, height, draft.timestamp, &entries);
        let header = Header {
            height,
            parent: draft.parent,
            epoch: draft.epoch,
            timestamp: draft.timestamp,
            inputs_digest: match rules >= RuleVersion::Fourth {
                true => draft.inputs.compute_protocol_digest(protocol),
                false => draft.inputs.compute_earlier_digest(),
            },
            entry_count: tree.frontier.get_leaf_count(),
            tree_root: tree.frontier.compute_root(),
            validator_set_hash: committee.get_hash(),
        };
        let block = Block { header, inputs: draft.inputs.clone() };
        let state = parent.apply_block(&self.committee, &block, &entries);
        Ok(state.map(|mut state| {
            if rules >= RuleVersion::Fourth {
                state.storage_usage = quotas.compute_usage();
            }
            let state = Arc::new(state);
            let block = Arc::new(LedgerBlock { block, hash: state.head, entries, skipped, tree });
            (BuiltBlock { block, state }, streams.changes)
        }))
    }

    /// Makes the built block with `header` the committed head, and returns the newly committed
    /// blocks in order: none if the head is already at or above its height. Built blocks that do
    /// not descend from it are discarded. The caller adds the result to its [`RequestIndex`].
    pub fn commit(&mut self, header: &Header) -> Result<Vec<Arc<LedgerBlock>>, UnknownBlock> {
        let blocks = self.commit_unindexed(header)?;
        self.release_indexed(header.height);
        Ok(blocks)
    }

    /// Like [`BlockBuilder::commit`], but the builder itself finds the entries of these blocks until
    /// [`BlockBuilder::release_indexed`]. The index may gain them at any time before, also during
    /// a build.
    pub(crate) fn commit_unindexed(
        &mut self,
        header: &Header,
    ) -> Result<Vec<Arc<LedgerBlock>>, UnknownBlock> {
        if header.height <= self.head.header.height {
            return Ok(Vec::new());
        }
        let hash = header.compute_hash();
        let built = self.built.get(&hash).ok_or(UnknownBlock { height: header.height, hash })?;
        let (state, frontier) = (built.state.clone(), built.block.tree.frontier.clone());
        let mut blocks: Vec<_> = iter_chain(&self.built, hash).cloned().collect();
        blocks.reverse();
        self.unindexed.extend(blocks.iter().cloned());
        self.set_head(state, frontier);
        Ok(blocks)
    }

    /// Records that the index holds the committed blocks up to `height`.
    pub(crate) fn release_indexed(&mut self, height: Height) {
        self.unindexed.retain(|block| block.get_header().height > height);
        self.release_stream_changes();
    }

    fn release_stream_changes(&mut self) {
        self.stream_changes.retain(|hash, _| {
            self.built.contains_key(hash) || self.unindexed.iter().any(|it| it.hash == *hash)
        });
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
        let mut state = is_child
            .then(|| self.head.apply_block(&self.committee, &block.block, &block.entries))
            .flatten()
            .ok_or(UnknownBlock { height: header.height, hash: block.hash })?;
        if block.block.has_quotas() {
            let mut quotas = QuotaMeter::new(&self.head, header.timestamp);
            self.roles.refresh_roles(&self.head.registry);
            self.roles.charge_entries(&block.entries, &state.registry, &mut quotas);
            state.storage_usage = quotas.compute_usage();
        }
        let block = self.built.get(&block.hash).map_or(block, |built| built.block.clone());
        self.set_head(Arc::new(state), block.tree.frontier.clone());
        Ok(block)
    }

    /// Replaces the committed head, and discards the built blocks that do not descend from it.
    /// After a seal that retires a set, blocks follow only if the builder knows the next one.
    pub(crate) fn set_head(&mut self, mut state: Arc<ChainState>, frontier: Frontier) {
        if state.is_set_retired && self.committee.get_number() > state.registry.get_set_number() {
            state = Arc::new(state.enter_next_set());
        }
        (self.head, self.frontier) = (state, frontier);
        self.discard_orphans();
        self.pending.release_positions(self.get_first_pending_position().0);
    }

    /// Discards the uncommitted blocks with `hashes`, and their descendants. It ignores other hashes.
    pub fn discard_blocks(&mut self, hashes: &[Digest]) {
        if hashes.iter().filter_map(|hash| self.built.remove(hash)).count() == 0 {
            return;
        }
        self.discard_orphans();
        // The index otherwise shrinks only at a commit.
        self.pending = PendingIndex::default();
        for block in self.built.values().map(|built| &built.block).chain(&self.unindexed) {
            for (position, entry) in (block.get_first_position().0..).zip(&block.entries) {
                let hash = self.pending.hash_id(&entry.get_key().request_id);
                self.pending.insert_position(hash, Position(position));
            }
        }
    }

    /// Discards the built blocks that do not descend from the head.
    fn discard_orphans(&mut self) {
        let mut blocks: Vec<_> =
            self.built.iter().map(|(hash, built)| (built.state.header.height, *hash)).collect();
        // Parents come first, so a discarded block's children find no parent.
        blocks.sort_unstable();
        for (_, hash) in blocks {
            let parent = self.built[&hash].block.get_header().parent;
            if parent != self.head.head && !self.built.contains_key(&parent) {
                self.built.remove(&hash);
            }
        }
        self.release_stream_changes();
    }

    /// Returns the first position that the index may lack.
    fn get_first_pending_position(&self) -> Position {
        let end = Position(self.head.header.entry_count);
        self.unindexed.front().map_or(end, |block| block.get_first_position())
    }
}

/// Iterates from the built block `hash` through its uncommitted ancestors.
fn iter_chain(
    built: &AHashMap<Digest, BuiltBlock>,
    hash: Digest,
) -> impl Iterator<Item = &Arc<LedgerBlock>> {
    let get_block = |hash: &Digest| built.get(hash).map(|built| &built.block);
    std::iter::successors(get_block(&hash), move |block| get_block(&block.get_header().parent))
}
