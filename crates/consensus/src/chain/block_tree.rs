//! The uncommitted blocks. A block is built only when a rule asks for it, after its parent.
//!
//! A built block is valid, and it and its batches are in the vote log. That is the data condition
//! of O2 and B2.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use kiravale_types::{
    BatchId, Block, BlockDraft, BlockInputs, ChainState, Digest, Epoch, Header, Height, Timestamp,
    ValidatorIndex, ValidatorSet, View,
};

use crate::dissemination::Environment;
use crate::dissemination::lane::Lanes;
use crate::policy::{FETCH_RETRY_DELAY, SUBSCRIBED_BLOCK_COUNT};
use crate::readiness::{NotReady, Readiness};
use crate::recent_cache::RecentCache;
use crate::{Action, BuildId, FetchItem, Parameters, Record, StateRecord};

/// Peers' blocks further above the committed head are dropped; catch-up covers such a gap.
pub(super) const MAX_DEPTH: u64 = 2 * Parameters::ACCEPT_WINDOW;
const RECENT_BLOCK_COUNT: usize = 256;

pub(crate) struct BlockTree {
    /// The committed state.
    root: Arc<ChainState>,
    /// Every block is above the root. A built block's parent is built or is the root.
    nodes: BTreeMap<Digest, Node>,
    recent: RecentCache<Digest, Arc<Block>>,
    builds: BTreeMap<BuildId, BuildTarget>,
    next_build_id: BuildId,
    /// When a build last waited for batches or their validity.
    blocked_at: Duration,
    /// This validator's latest proposal build, and its result.
    own_build: Option<(BuildId, Readiness<Arc<Block>>)>,
    /// The epoch and last view of the current BFT term. No vote is cast beyond it.
    term_end: (Epoch, u64),
}

struct Node {
    block: Arc<Block>,
    stage: Stage,
    /// Whether this validator has built it, now or before a restart.
    is_logged: bool,
    /// When it arrived from a peer.
    received_at: Option<Duration>,
    /// The earliest time of the next prefetch for it and its unbuilt ancestors.
    prefetch_at: Duration,
    /// The `term_end` at its last use, and so the highest view in which it can have got a vote.
    used_until: (Epoch, u64),
}

enum Stage {
    Received,
    Building,
    Built(Arc<ChainState>),
    /// Building gave another header. It is built again with `voted_hash` if it gets certified.
    Mismatched,
    Invalid,
}

enum BuildTarget {
    ReceivedBlock { hash: Digest, is_known_valid: bool },
    OwnProposal(BlockInputs),
}

impl BlockTree {
    pub fn new(root: Arc<ChainState>) -> Self {
        Self {
            root,
            nodes: BTreeMap::new(),
            recent: RecentCache::new(RECENT_BLOCK_COUNT),
            builds: BTreeMap::new(),
            next_build_id: BuildId(0),
            own_build: None,
            term_end: Default::default(),
            blocked_at: Duration::ZERO,
        }
    }

    pub fn get_root(&self) -> &Arc<ChainState> {
        &self.root
    }

    pub fn set_term_end(&mut self, epoch: Epoch, view: View) {
        self.term_end = (epoch, view.0);
    }

    pub fn get_block(&self, hash: &Digest) -> Option<&Arc<Block>> {
        self.nodes.get(hash).map(|node| &node.block).or_else(|| self.recent.get(hash))
    }

    /// Returns the state after the block `hash`, if that is built or is the root.
    pub fn get_state(&self, hash: &Digest) -> Option<&Arc<ChainState>> {
        match self.nodes.get(hash) {
            Some(Node { stage: Stage::Built(state), .. }) => Some(state),
            _ => Some(&self.root).filter(|root| root.head == *hash),
        }
    }

    /// Returns whether the block `hash` waits only for local work.
    pub fn is_building(&self, hash: &Digest) -> bool {
        self.nodes.get(hash).is_some_and(|node| matches!(node.stage, Stage::Building))
    }

    /// Returns whether the block `hash` is being built again from the vote log.
    pub fn is_rebuilding(&self, hash: &Digest) -> bool {
        self.is_building(hash) && self.nodes[hash].is_logged
    }

    pub fn has_builds(&self) -> bool {
        !self.builds.is_empty()
    }

    pub fn is_within_depth(&self, height: Height) -> bool {
        (1..=MAX_DEPTH).contains(&height.0.saturating_sub(self.root.header.height.0))
    }

    /// Iterates from the block `hash` towards the root, over the known blocks.
    pub fn iter_ancestors(&self, hash: Digest) -> impl Iterator<Item = (Digest, &Header)> {
        let get_entry = |hash: Digest| Some((hash, &self.nodes.get(&hash)?.block.header));
        std::iter::successors(get_entry(hash), move |(_, header)| get_entry(header.parent))
    }

    /// Returns the highest built state at or below the block `hash`, and each lane's last tip above that
    /// state. The result is `None` if one of those blocks is unknown.
    pub fn collect_unbuilt_tips(
        &self,
        mut hash: Digest,
    ) -> Option<(&Arc<ChainState>, BTreeMap<ValidatorIndex, BatchId>)> {
        let mut tips = BTreeMap::new();
        loop {
            if let Some(state) = self.get_state(&hash) {
                return Some((state, tips));
            }
            let block = self.get_block(&hash)?;
            for tip in &block.inputs.tips {
                tips.entry(tip.owner).or_insert(*tip);
            }
            hash = block.header.parent;
        }
    }

    /// Iterates over the tips of the blocks that are in the vote log or are being built.
    pub fn iter_built_tips(&self) -> impl Iterator<Item = BatchId> + Clone {
        let is_built = |node: &&Node| node.is_logged || matches!(node.stage, Stage::Building);
        let inputs = self.nodes.values().filter(is_built).map(|node| &node.block.inputs);
        inputs.chain(self.iter_own_build_inputs()).flat_map(|inputs| inputs.tips.iter().copied())
    }

    /// Keeps a well-formed block whose header hash is `hash`.
    pub fn insert_block(&mut self, env: &mut Environment, hash: Digest, block: &Arc<Block>) {
        if self.is_within_depth(block.header.height) {
            env.fetcher.complete(&FetchItem::Block(hash));
            let received_at = Some(env.get_time());
            self.nodes
                .entry(hash)
                .or_insert(Node { received_at, ..Node::new(block.clone(), false, self.term_end) });
        }
    }

    /// Keeps a block from the vote log.
    pub fn restore_block(&mut self, block: Arc<Block>) {
        if block.header.height > self.root.header.height {
            let used_until = (block.header.epoch, u64::MAX);
            self.nodes.insert(block.header.compute_hash(), Node::new(block, true, used_until));
        }
    }

    /// Returns the state after the block `hash`. Until that is built, each call advances the work
    /// on it and its ancestors. `holders` have the data, and `is_certified` states that an honest
    /// validator voted for the block.
    pub fn resolve_block(
        &mut self,
        env: &mut Environment,
        lanes: &mut Lanes,
        mut hash: Digest,
        holders: ValidatorSet,
        is_certified: bool,
    ) -> Readiness<Arc<ChainState>> {
        if let Some(node) = self.nodes.get_mut(&hash) {
            node.used_until = node.used_until.max(self.term_end);
        }
        if let Some(state) = self.get_state(&hash) {
            return Ok(state.clone());
        }
        let (target_hash, mut unbuilt_blocks) = (hash, Vec::new());
        loop {
            let Some(node) = self.nodes.get(&hash) else {
                self.blocked_at = env.get_time();
                env.fetch(FetchItem::Block(hash), holders);
                return Err(NotReady::Pending);
            };
            match node.stage {
                Stage::Invalid => return Err(NotReady::Invalid),
                Stage::Building | Stage::Built(_) => return Err(NotReady::Pending),
                Stage::Mismatched if !is_certified => return Err(NotReady::Invalid),
                Stage::Received | Stage::Mismatched => {}
            }
            let (block, is_known_valid) = (node.block.clone(), is_certified || node.is_logged);
            unbuilt_blocks.push(block.clone());
            let Some(parent) = self.get_state(&block.header.parent).cloned() else {
                if block.header.height <= self.root.header.height.next() {
                    return Err(NotReady::Invalid);
                }
                hash = block.header.parent;
                continue;
            };
            let Header { epoch, timestamp, .. } = block.header;
            let batches = if timestamp < parent.header.timestamp {
                Err(NotReady::Invalid)
            } else {
                lanes.expand_tips(env, &parent, &block.inputs.tips, holders, is_known_valid)
            };
            let batches = batches.inspect_err(|&error| {
                self.blocked_at = env.get_time();
                if error == NotReady::Invalid {
                    env.count_branch("block_inputs_invalid");
                    self.set_stage(&hash, Stage::Invalid);
                } else if is_certified
                    && let Some(target) = self.nodes.get_mut(&target_hash)
                    && env.is_interval_due(&mut target.prefetch_at, FETCH_RETRY_DELAY)
                {
                    // F6: when these blocks arrived, a lane may have been full or their holders unknown.
                    let is_near = unbuilt_blocks.len() as u64 <= SUBSCRIBED_BLOCK_COUNT;
                    let fetch_tips =
                        if is_near { Lanes::expedite_tips } else { Lanes::prefetch_tips };
                    for block in unbuilt_blocks.iter().rev() {
                        fetch_tips(lanes, env, &block.inputs.tips, holders);
                    }
                }
            })?;
            let inputs = block.inputs.clone();
            let voted_hash = is_known_valid.then_some(hash);
            let draft =
                BlockDraft { parent: parent.head, epoch, timestamp, inputs, batches, voted_hash };
            self.start_build(env, draft, BuildTarget::ReceivedBlock { hash, is_known_valid });
            self.set_stage(&hash, Stage::Building);
            return Err(NotReady::Pending);
        }
    }

    /// Starts to build a block that this validator will propose. It replaces any earlier one.
    pub fn start_own_build(
        &mut self,
        env: &mut Environment,
        lanes: &mut Lanes,
        parent: &ChainState,
        (epoch, timestamp): (Epoch, Timestamp),
        inputs: BlockInputs,
    ) -> Option<BuildId> {
        let batches = lanes.expand_tips(env, parent, &inputs.tips, ValidatorSet::default(), false);
        let target = BuildTarget::OwnProposal(inputs.clone());
        let draft = BlockDraft {
            parent: parent.head,
            epoch,
            timestamp,
            inputs,
            batches: batches.ok()?,
            voted_hash: None,
        };
        let id = self.start_build(env, draft, target);
        self.own_build = Some((id, Err(NotReady::Pending)));
        Some(id)
    }

    pub fn get_own_block(&self, id: BuildId) -> Readiness<Arc<Block>> {
        let build = self.own_build.as_ref().filter(|(own_id, _)| *own_id == id);
        build.map_or(Err(NotReady::Invalid), |(_, result)| result.clone())
    }

    pub fn handle_built(
        &mut self,
        env: &mut Environment,
        id: BuildId,
        state: Option<Arc<ChainState>>,
    ) {
        env.backlog.finish_build(id, env.get_time());
        // A commit since the build began may have discarded the parent.
        let state = state.filter(|state| self.get_state(&state.header.parent).is_some());
        match self.builds.remove(&id) {
            Some(BuildTarget::ReceivedBlock { hash, is_known_valid }) => {
                match state.filter(|state| state.head == hash) {
                    Some(state) => self.set_built(env, state),
                    None if is_known_valid => self.set_stage(&hash, Stage::Invalid),
                    None => self.set_stage(&hash, Stage::Mismatched),
                }
            }
            Some(BuildTarget::OwnProposal(inputs)) => {
                let block = state.map(|state| {
                    let block = Arc::new(Block { header: state.header, inputs });
                    self.nodes
                        .entry(state.head)
                        .or_insert_with(|| Node::new(block.clone(), false, self.term_end));
                    self.set_built(env, state);
                    block
                });
                if let Some((_, result)) =
                    self.own_build.as_mut().filter(|(own_id, _)| *own_id == id)
                {
                    *result = block.ok_or(NotReady::Invalid);
                }
            }
            None => {}
        }
    }

    /// Makes `root` the committed state, and drops the blocks that cannot descend from it. It
    /// returns the newly committed blocks that are known, oldest first.
    pub(super) fn advance_root(&mut self, root: Arc<ChainState>) -> Vec<(Height, Digest)> {
        let ancestors = self.iter_ancestors(root.header.parent);
        let mut committed: Vec<_> = ancestors.map(|(hash, header)| (header.height, hash)).collect();
        committed.reverse();
        committed.push((root.header.height, root.head));
        for (_, hash) in &committed {
            if let Some(node) = self.nodes.remove(hash) {
                self.recent.insert(*hash, node.block, 1);
            }
        }
        let nodes = self
            .nodes
            .iter()
            .map(|(&hash, node)| (node.block.header.height, hash, node.block.header.parent));
        let mut discarded = BTreeSet::new();
        for (height, hash, parent) in nodes.collect::<BTreeSet<_>>() {
            let is_conflicting = height <= root.header.height.next() && parent != root.head;
            if is_conflicting || height <= root.header.height || discarded.contains(&parent) {
                discarded.insert(hash);
                self.nodes.remove(&hash);
            }
        }
        self.root = root;
        committed
    }

    /// Drops the blocks of the views up to `slot`, which has finalized the root itself. No later
    /// proposal can extend those views (B1).
    pub(super) fn discard_failed_blocks(&mut self, env: &mut Environment, slot: (Epoch, u64)) {
        let mut retained = BTreeSet::new();
        for (&hash, node) in &self.nodes {
            if node.used_until > slot
                || node.block.header.epoch != slot.0
                || matches!(node.stage, Stage::Building)
                // That build may give this block again, and the builder would discard it afterwards.
                || self.iter_own_build_inputs().any(|inputs| *inputs == node.block.inputs)
            {
                self.iter_ancestors(hash).take_while(|it| retained.insert(it.0)).for_each(drop);
            }
        }
        let discarded = self.nodes.extract_if(.., |hash, _| !retained.contains(hash));
        let hashes: Vec<_> = discarded.map(|(hash, _)| hash).collect();
        if !hashes.is_empty() {
            env.count_branch("failed_blocks_discarded");
            env.push_action(Action::DiscardBlocks(hashes));
        }
    }

    pub(super) fn count_items(&self) -> usize {
        self.nodes.len() + self.builds.len()
    }

    pub(super) fn append_records(&self, records: &mut Vec<Record>) {
        let logged_nodes = self.nodes.values().filter(|node| node.is_logged);
        records
            .extend(logged_nodes.map(|node| Record::State(StateRecord::Block(node.block.clone()))));
    }

    fn iter_own_build_inputs(&self) -> impl Iterator<Item = &BlockInputs> + Clone {
        self.builds.values().filter_map(|target| match target {
            BuildTarget::OwnProposal(inputs) => Some(inputs),
            BuildTarget::ReceivedBlock { .. } => None,
        })
    }

    fn start_build(
        &mut self,
        env: &mut Environment,
        draft: BlockDraft,
        target: BuildTarget,
    ) -> BuildId {
        let id = self.next_build_id;
        self.next_build_id.0 += 1;
        // A block that waited for the builds of its ancestors is part of the backlog. The wait for
        // data is not, because a leader or an owner can cause it.
        let received_at = match &target {
            BuildTarget::ReceivedBlock { hash, .. } => self.nodes[hash].received_at,
            BuildTarget::OwnProposal(_) => None,
        };
        let waiting_since = received_at.unwrap_or(env.get_time()).max(self.blocked_at);
        let request_count = draft.batches.iter().map(|batch| batch.get_requests().len()).sum();
        env.backlog.start_build(id, request_count, waiting_since, env.get_time());
        self.builds.insert(id, target);
        env.push_action(Action::Build(id, draft));
        id
    }

    fn set_built(&mut self, env: &mut Environment, state: Arc<ChainState>) {
        let Some(node) = self.nodes.get_mut(&state.head) else { return };
        if !std::mem::replace(&mut node.is_logged, true) {
            env.log(Record::State(StateRecord::Block(node.block.clone())));
        }
        node.stage = Stage::Built(state);
    }

    fn set_stage(&mut self, hash: &Digest, stage: Stage) {
        if let Some(node) = self.nodes.get_mut(hash) {
            node.stage = stage;
        }
    }

    /// G4: drops the uncommitted blocks. Build ids continue, so a late result finds no target.
    pub(super) fn enter_next_set(&mut self, root: Arc<ChainState>) {
        let Self { recent, next_build_id, .. } = std::mem::replace(self, Self::new(root));
        (self.recent, self.next_build_id) = (recent, next_build_id);
    }
}

impl Node {
    fn new(block: Arc<Block>, is_logged: bool, used_until: (Epoch, u64)) -> Self {
        Self {
            block,
            stage: Stage::Received,
            is_logged,
            received_at: None,
            prefetch_at: Duration::ZERO,
            used_until,
        }
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::ValidatorIndex;
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::limits::DEFAULT_LANE_QUOTA_BYTES;

    use super::*;
    use crate::{Config, Now};

    #[test]
    fn failed_block_that_the_own_build_repeats_stays_in_the_builder() {
        let consortium = TestConsortium::new(4, 0);
        let config = Config {
            parameters: Parameters::default(),
            start_nonce: [1; 16],
            own_index: ValidatorIndex(0),
            key: consortium.validator_keys[0].clone().into(),
            committee: consortium.committee.clone(),
            lane_quota_bytes: DEFAULT_LANE_QUOTA_BYTES as usize,
        };
        let root = Arc::new(ChainState::new_genesis(&consortium.committee));
        let mut lanes = Lanes::new(&config, root.cut.clone());
        let now = Now { monotonic: Duration::ZERO, wall: Timestamp(1) };
        let (mut env, mut tree) = (Environment::new(config, now), BlockTree::new(root.clone()));
        let header = Header { height: Height(1), parent: root.head, ..root.header };
        let state = Arc::new(ChainState { header, head: header.compute_hash(), ..(*root).clone() });
        let is_discarded = |tree: &mut BlockTree, env: &mut Environment| {
            tree.discard_failed_blocks(env, (header.epoch, 1));
            env.finish_poll().iter().any(|action| matches!(action, Action::DiscardBlocks(_)))
        };
        for _ in 0..2 {
            let (time, inputs) = ((header.epoch, header.timestamp), BlockInputs::default());
            let id = tree.start_own_build(&mut env, &mut lanes, &root, time, inputs).unwrap();
            assert!(!is_discarded(&mut tree, &mut env));
            tree.handle_built(&mut env, id, Some(state.clone()));
        }
        assert!(is_discarded(&mut tree, &mut env));
    }
}
