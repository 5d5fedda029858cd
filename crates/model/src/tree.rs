//! Every block that is proposed, with its real header, system entry and state.

use std::sync::Arc;

use kiravale_kernel::{AbortHistory, TermLength, ValidatorKey, Voter};
use kiravale_types::encoding::encode;
use kiravale_types::fixtures::TestConsortium;
use kiravale_types::governance::PROTOCOL_VERSION;
use kiravale_types::{
    AbortCertificate, Block, BlockInputs, ChainState, Committee, Digest, EntryKind, Epoch,
    FaultReport, Handover, Header, Height, LedgerMatch, Mode, Request, RequestContent, Seal,
    Timestamp, ValidatorIndex, View, VrfInput,
};

use crate::Bounds;
use crate::set_change::{
    approve_set_change, build_next_consortium, build_set_change, certify_set_change,
};

/// The first modeled epoch. Certificates of an earlier optimistic epoch exist.
const FIRST_EPOCH: Epoch = Epoch(3);
/// The kernel treats all validators alike, so each honest one runs with this index in the first set. It is also that
/// of the sequencer and of every proposer, which here sign every block.
pub const SIGNER: ValidatorIndex = ValidatorIndex(1);
/// The seal that opened the first epoch.
pub const ROOT: BlockIndex = 0;

/// An index into [`Tree::nodes`]. The blocks of the first epoch come first.
pub type BlockIndex = usize;

pub struct Tree {
    pub bounds: Bounds,
    pub consortium: TestConsortium,
    /// The validators after the set change, which are the same for every seal.
    pub next_consortium: Option<TestConsortium>,
    pub nodes: Vec<Node>,
    /// The number of blocks of the first epoch, the root included.
    pub first_epoch_block_count: usize,
}

#[derive(Clone)]
pub struct Node {
    pub block: Arc<Block>,
    pub state: Arc<ChainState>,
    /// The path from the root, for counterexamples.
    pub name: String,
    /// The blocks from the root to this one, both included.
    pub path: Vec<BlockIndex>,
    /// The sibling before it, if their subtrees differ only in hashes.
    pub previous_sibling: Option<BlockIndex>,
    /// False if it or an ancestor breaks L4, H1, B8, S3 or G4.
    pub is_valid: bool,
    /// False if a batch of it or of an ancestor is forged or withheld, so that no validator has `state`.
    pub is_buildable: bool,
    /// The set that the block opens, if it is the seal of a set change.
    pub next_set: Option<Arc<Committee>>,
}

impl Node {
    /// Returns the state that a child of this block extends.
    fn compute_parent_state(&self) -> Arc<ChainState> {
        if self.state.is_set_retired {
            Arc::new(self.state.enter_next_set())
        } else {
            self.state.clone()
        }
    }
}

impl Tree {
    pub fn new(bounds: Bounds) -> Self {
        let consortium = TestConsortium::new(bounds.validator_count.into(), 0);
        let mut root = build_root(&consortium);
        let state = Arc::make_mut(&mut root.state);
        if bounds.votes_on_headers {
            Arc::make_mut(&mut state.registry).set_founding_protocol(PROTOCOL_VERSION);
        }
        if bounds.starts_in_bft_mode {
            (state.epoch, state.mode) = (FIRST_EPOCH.next(), Mode::Bft);
        }
        if bounds.changes_set {
            approve_set_change(&consortium, state, bounds.rotates_key);
        }
        Self::from_seal(bounds, consortium, &root)
    }

    /// Returns the tree of the epochs that follow `seal`.
    pub fn from_seal(bounds: Bounds, consortium: TestConsortium, seal: &Node) -> Self {
        let nodes = vec![Node { path: vec![ROOT], previous_sibling: None, ..seal.clone() }];
        let mut tree =
            Self { bounds, consortium, next_consortium: None, nodes, first_epoch_block_count: 0 };
        tree.add_optimistic_blocks(ROOT, tree.get_first_epoch(), bounds.depth);
        tree.first_epoch_block_count = tree.nodes.len();
        if bounds.starts_in_bft_mode {
            tree.add_bft_blocks(ROOT, bounds.view_count);
        } else if bounds.epoch_count > 1 {
            (0..tree.first_epoch_block_count).for_each(|parent| tree.add_handovers(parent));
        }
        let next_set = tree.nodes.iter().find_map(|node| node.next_set.clone());
        tree.next_consortium = next_set.map(|it| build_next_consortium(&tree.consortium, it));
        tree
    }

    /// Returns the validators of `epoch`.
    pub fn get_consortium(&self, epoch: Epoch) -> &TestConsortium {
        let next_consortium = self.next_consortium.as_ref();
        next_consortium.filter(|_| epoch > self.get_bft_epoch()).unwrap_or(&self.consortium)
    }

    /// Returns the index of [`SIGNER`] in `committee`, and its key.
    pub fn find_signer(&self, committee: &Committee) -> (ValidatorIndex, ValidatorKey) {
        let key = self.consortium.validator_keys[SIGNER.as_usize()].clone();
        (committee.find_validator(&key.get_public_key()).expect("it is in every set"), key.into())
    }

    /// Returns n - f, the number of honest validators.
    pub fn get_honest_count(&self) -> usize {
        self.consortium.committee.get_size() - self.consortium.committee.get_fault_limit()
    }

    /// Returns q - f, the number of honest validators that complete a quorum.
    pub fn get_honest_quorum(&self) -> usize {
        self.consortium.committee.get_quorum() - self.consortium.committee.get_fault_limit()
    }

    pub fn get_first_epoch(&self) -> Epoch {
        self.nodes[ROOT].state.header.epoch.next()
    }

    pub fn get_bft_epoch(&self) -> Epoch {
        self.get_first_epoch().next()
    }

    /// Returns the BFT epoch whose views vote on `block`.
    pub fn get_voting_epoch(&self, block: BlockIndex) -> Epoch {
        let epoch = self.nodes[block].block.header.epoch;
        if self.bounds.changes_set { epoch.max(self.get_bft_epoch()) } else { self.get_bft_epoch() }
    }

    /// Returns whether `block` is `ancestor` or descends from it.
    pub fn is_extension(&self, block: BlockIndex, ancestor: BlockIndex) -> bool {
        self.nodes[block].path.contains(&ancestor)
    }

    /// Returns whether views vote on `block`.
    pub fn is_bft_block(&self, block: BlockIndex) -> bool {
        block != ROOT && self.nodes[block].block.header.epoch == self.get_voting_epoch(block)
    }

    /// Returns the last block of the aborted epoch below `block`, if a handover lies between them.
    pub fn find_init_head(&self, block: BlockIndex) -> Option<BlockIndex> {
        let init_head =
            self.nodes[block].path.iter().rfind(|&&it| it < self.first_epoch_block_count);
        init_head.copied().filter(|&it| it != block && !self.bounds.starts_in_bft_mode)
    }

    /// Returns the highest block up to `block` whose state a validator can have.
    pub fn find_built_ancestor(&self, block: BlockIndex) -> BlockIndex {
        let ancestor = self.nodes[block].path.iter().rfind(|&&it| self.nodes[it].is_buildable);
        *ancestor.expect("the root is built")
    }

    pub fn find_block(&self, hash: &Digest) -> Option<BlockIndex> {
        self.nodes.iter().position(|node| node.state.head == *hash)
    }

    /// Returns an enabled voter whose ledger ends at the root.
    pub fn create_voter(&self) -> Voter {
        self.create_voter_at(ROOT)
    }

    /// Returns an enabled voter whose ledger ends at `seal`.
    pub fn create_voter_at(&self, seal: BlockIndex) -> Voter {
        let node = &self.nodes[seal];
        let committee = node.next_set.as_ref().unwrap_or(&self.consortium.committee);
        self.create_voter_in(committee, node.compute_parent_state())
    }

    /// Returns an enabled voter in the first epoch, even if the search starts after that.
    pub fn create_optimistic_voter(&self) -> Voter {
        let (epoch, mode) = (self.get_first_epoch(), Mode::Optimistic { sequencer: SIGNER });
        let state = ChainState { epoch, mode, ..ChainState::clone(&self.nodes[ROOT].state) };
        self.create_voter_in(&self.consortium.committee, Arc::new(state))
    }

    fn create_voter_in(&self, committee: &Arc<Committee>, committed: Arc<ChainState>) -> Voter {
        let mut voter = Voter::new(
            committee.clone(),
            self.find_signer(committee),
            TermLength::new(self.bounds.term_length.into()),
            committed,
        );
        voter.set_enabled(true);
        voter
    }

    pub fn sign_abort_certificate(&self) -> AbortCertificate {
        AbortCertificate::FaultReport(
            self.consortium.sign(FaultReport { epoch: self.get_first_epoch() }, SIGNER),
        )
    }

    /// Returns a history without certificates whose accepted chain ends at `block`. A quorum of
    /// these stands in for every quorum of histories that yields `block`.
    pub fn build_history(&self, block: BlockIndex) -> AbortHistory {
        let accepted =
            self.nodes[block].path[1..].iter().map(|&index| self.nodes[index].block.header);
        AbortHistory { commit: None, prepare: None, accepted: accepted.collect() }
    }

    /// Returns the handover that names a quorum of the histories of [`Tree::build_history`].
    pub fn build_handover(&self, init_head: BlockIndex) -> Handover {
        let digest = self.build_history(init_head).compute_digest();
        let committee = &self.consortium.committee;
        let signers = committee.iter_validators().take(committee.get_quorum());
        let histories = signers.map(|signer| (signer, digest)).collect();
        Handover { abort: self.sign_abort_certificate(), histories }
    }

    fn add_optimistic_blocks(&mut self, parent: BlockIndex, epoch: Epoch, depth: u8) {
        if depth > 0 {
            for child in self.add_siblings(parent, epoch, None, self.bounds.branch_count) {
                self.add_optimistic_blocks(child, epoch, depth - 1);
            }
        }
    }

    fn add_handovers(&mut self, parent: BlockIndex) {
        let sign_handover =
            |head| Some(self.sign_entry(EntryKind::Handover, encode(&self.build_handover(head))));
        let (entry, root_entry) = (sign_handover(parent), sign_handover(ROOT));
        // Handovers on different init heads already conflict.
        let count = if self.bounds.depth == 0 { self.bounds.branch_count } else { 1 };
        for child in self.add_siblings(parent, self.get_bft_epoch(), entry, count) {
            self.add_bft_blocks(child, self.bounds.view_count - 1);
        }
        // H1: a first block without a handover, or one that does not extend its init history.
        self.add_invalid_block(parent, root_entry.filter(|_| parent != ROOT));
    }

    fn add_bft_blocks(&mut self, parent: BlockIndex, depth: u8) {
        if depth == 0 {
            return;
        }
        for child in self.add_siblings(parent, self.get_bft_epoch(), None, self.bounds.branch_count)
        {
            self.add_bft_blocks(child, depth - 1);
        }
        if self.bounds.votes_on_headers {
            // L4: only a build shows that a batch is forged or withheld.
            let block = self.add_invalid_block(parent, None);
            self.nodes[block].is_buildable = false;
        }
        if self.bounds.changes_set {
            let change = build_set_change(&self.consortium, &self.nodes[parent].state);
            let entry = Some(self.sign_entry(EntryKind::SetChange, encode(&change)));
            let seal = self.add_block(parent, self.get_bft_epoch(), entry);
            let next_epoch = self.nodes[seal].state.epoch;
            self.add_siblings(seal, next_epoch, None, self.bounds.branch_count);
            // G4: a block of the old set above the seal, and one of the new set without the seal.
            self.add_invalid_block(seal, None);
            let early_block = self.add_block(parent, next_epoch, None);
            self.nodes[early_block].is_valid = false;
        } else if self.bounds.epoch_count > 2 {
            // S3: a seal that lacks one Match.
            let match_count = self.consortium.committee.get_size();
            self.add_invalid_block(parent, Some(self.sign_seal(parent, match_count - 1)));
            let entry = Some(self.sign_seal(parent, match_count));
            let seal = self.add_siblings(parent, self.get_bft_epoch(), entry, 1)[0];
            // B8: a block of the sealed epoch.
            self.add_invalid_block(seal, None);
            self.add_optimistic_blocks(seal, self.get_bft_epoch().next(), 1);
        }
    }

    fn add_siblings(
        &mut self,
        parent: BlockIndex,
        epoch: Epoch,
        entry: Option<Request>,
        count: u8,
    ) -> Vec<BlockIndex> {
        let siblings: Vec<_> =
            (0..count).map(|_| self.add_block(parent, epoch, entry.clone())).collect();
        for pair in siblings.windows(2) {
            self.nodes[pair[1]].previous_sibling = Some(pair[0]);
        }
        siblings
    }

    fn add_invalid_block(&mut self, parent: BlockIndex, entry: Option<Request>) -> BlockIndex {
        let block = self.add_block(parent, self.get_bft_epoch(), entry);
        self.nodes[block].is_valid = false;
        block
    }

    fn add_block(
        &mut self,
        parent: BlockIndex,
        epoch: Epoch,
        entry: Option<Request>,
    ) -> BlockIndex {
        let (index, parent) = (self.nodes.len(), &self.nodes[parent]);
        let kind =
            entry.as_ref().map_or("Block".to_owned(), |entry| format!("{:?}", entry.get_kind()));
        let inputs = BlockInputs { system_entry: entry, ..BlockInputs::default() };
        let mut header = Header {
            height: parent.block.header.height.next(),
            parent: parent.state.head,
            epoch,
            timestamp: Timestamp(index as u64),
            inputs_digest: inputs.compute_digest(),
            ..parent.block.header
        };
        let set_change =
            inputs.system_entry.clone().filter(|it| it.get_kind() == EntryKind::SetChange);
        let next_set =
            set_change.map(|entry| certify_set_change(&self.consortium, &mut header, entry));
        let block = Arc::new(Block { header, inputs });
        let state = parent.compute_parent_state().apply_block(
            &self.consortium.committee,
            &block,
            &block.inputs.system_entry,
        );
        self.nodes.push(Node {
            state: Arc::new(state.expect("each system entry decodes")),
            block,
            name: format!("{}/{kind}{index}", parent.name),
            path: [&parent.path[..], &[index]].concat(),
            previous_sibling: None,
            is_valid: parent.is_valid,
            is_buildable: parent.is_buildable,
            next_set,
        });
        index
    }

    fn sign_seal(&self, parent: BlockIndex, match_count: usize) -> Request {
        let TestConsortium { committee, validator_keys, .. } = &self.consortium;
        let ChainState { header, head, epoch, seed, .. } = *self.nodes[parent].state;
        let statement = LedgerMatch {
            epoch,
            height: header.height,
            head,
            checked_at: Timestamp(self.nodes.len() as u64),
            is_ready: true,
            round_trips_ms: vec![0; committee.get_size()],
        };
        let signers = committee.iter_validators().take(match_count);
        let input = VrfInput { epoch, view: View(0), seed };
        let seal = Seal {
            sequencer: SIGNER,
            seed_proof: validator_keys[SIGNER.as_usize()]
                .prove_vrf(committee.get_ledger_id(), &input),
            matches: signers
                .map(|signer| self.consortium.sign(statement.clone(), signer))
                .collect(),
        };
        self.sign_entry(EntryKind::Seal, encode(&seal))
    }

    fn sign_entry(&self, kind: EntryKind, payload: Vec<u8>) -> Request {
        let TestConsortium { committee, validator_keys, .. } = &self.consortium;
        let content = RequestContent { kind, ..TestConsortium::build_content(0, &payload) };
        Request::sign(*committee.get_ledger_id(), &validator_keys[SIGNER.as_usize()], &content)
            .expect("`payload` is within the limits")
    }
}

fn build_root(consortium: &TestConsortium) -> Node {
    let genesis = ChainState::new_genesis(&consortium.committee);
    let header = Header { height: Height(100), epoch: Epoch(FIRST_EPOCH.0 - 1), ..genesis.header };
    let head = header.compute_hash();
    let state = ChainState {
        header,
        head,
        epoch: FIRST_EPOCH,
        mode: Mode::Optimistic { sequencer: SIGNER },
        epoch_start_height: header.height,
        epoch_start_head: head,
        ..genesis
    };
    Node {
        block: Arc::new(Block { header, inputs: BlockInputs::default() }),
        state: Arc::new(state),
        name: "Root".to_owned(),
        path: vec![ROOT],
        previous_sibling: None,
        is_valid: true,
        is_buildable: true,
        next_set: None,
    }
}
