//! An optimistic epoch: O2, O3 and A3.
//!
//! O2's window is left out. It only forbids accept votes, so the model has more executions.

use crate::handover::{Certificate, HandoverInputs, History, InitHeads};
use crate::search::{Rules, Step};
use crate::tree::{Block, BlockSet};
use crate::{HONEST_COUNT, HONEST_QUORUM, Mutation, Property};

#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
pub struct OptimisticState {
    validators: [Validator; HONEST_COUNT],
    accept_votes: VoteCounts,
    commit_votes: VoteCounts,
    /// The height of the highest certificate of an earlier epoch relative to the seal, at least -1.
    earlier_certificate_height: Option<i8>,
}

/// What the next BFT epoch starts from.
pub struct EpochResult {
    pub init_heads: BlockSet,
    pub certificate_height: Option<i8>,
}

/// What a validator's log holds. Sending a vote syncs the whole log (D1).
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Validator {
    last_accepted: Block,
    commit_vote_height: u8,
    highest_commit: Block,
    highest_prepare: Block,
    has_aborted: bool,
    /// Its accept votes, kept only under a mutation, which may let it repeat one.
    accepted: BlockSet,
}

/// Element `i` holds the blocks with more than `i` honest votes.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Hash)]
struct VoteCounts([BlockSet; HONEST_COUNT]);

impl OptimisticState {
    pub fn new(earlier_certificate_height: Option<i8>) -> Self {
        Self { earlier_certificate_height, ..Self::default() }
    }

    pub fn sort_validators(&mut self) {
        self.validators.sort_unstable();
    }

    pub fn visit_successors(&self, rules: &Rules, mut visit: impl FnMut(Step, Self)) {
        for (index, validator) in self.validators.iter().enumerate() {
            if !validator.has_aborted {
                self.visit_accept_votes(rules, index, &mut visit);
                self.visit_commit_votes(rules, index, &mut visit);
                self.visit_abort_histories(rules, index, &mut visit);
                visit(
                    Step::Crash(index),
                    self.replace_validator(index, validator.recover_log(rules)),
                );
            }
        }
    }

    pub fn find_violation(&self, rules: &mut Rules) -> Option<Property> {
        let committed = self.get_committed(rules);
        let highest = committed.iter().last().unwrap_or(Block::SEAL);
        if committed.iter().any(|block| !rules.tree.is_extension(highest, block)) {
            return Some(Property::CommitOrder);
        }
        let InitHeads { blocks, has_earlier_block } = self.compute_init_heads(rules);
        if has_earlier_block || blocks.iter().any(|head| !rules.tree.is_extension(head, highest)) {
            return Some(Property::AbortOrder);
        }
        let accepted = self.get_accepted(1);
        let is_stored = |head| head == Block::SEAL || accepted.contains(head);
        (!blocks.iter().all(is_stored)).then_some(Property::InitOrder)
    }

    /// Returns the result if no further vote is cast, provided that a handover is possible.
    pub fn end_epoch(&self, rules: &mut Rules) -> Option<EpochResult> {
        let init_heads = self.compute_init_heads(rules).blocks;
        let prepared = self.get_accepted(HONEST_QUORUM).iter().last();
        let prepared_height = prepared.map(|block| rules.tree.get_height(block) as i8);
        (!init_heads.is_empty()).then(|| EpochResult {
            init_heads,
            certificate_height: prepared_height.max(self.earlier_certificate_height),
        })
    }

    /// O2: the block is higher than the last accepted block, and its parent is that block, the
    /// seal, or a block whose commit certificate the validator receives or holds.
    fn visit_accept_votes(&self, rules: &Rules, index: usize, visit: &mut impl FnMut(Step, Self)) {
        let (tree, validator) = (&rules.tree, self.validators[index]);
        let (accepted, committed) = (self.get_accepted(1), self.get_committed(rules));
        for block in tree.iter_blocks().skip(1) {
            let parent = tree.get_parent(block);
            let is_higher = tree.get_height(block) > tree.get_height(validator.last_accepted)
                || rules.mutation == Some(Mutation::DecreasingAcceptHeight);
            let is_extension = parent == validator.last_accepted
                || (rules.mutation == Some(Mutation::UncommittedParent)
                    && accepted.contains(parent));
            if !is_higher
                || !(is_extension || parent == Block::SEAL || committed.contains(parent))
                || validator.accepted.contains(block)
                || tree
                    .get_previous_sibling(block)
                    .is_some_and(|sibling| !accepted.contains(sibling))
            {
                continue;
            }
            let mut validator = Validator { last_accepted: block, ..validator };
            if !is_extension {
                validator.highest_commit = validator.highest_commit.max(parent);
            }
            if rules.mutation.is_some() {
                validator.accepted.insert(block);
            }
            let mut successor = self.replace_validator(index, validator);
            successor.accept_votes.add_vote(block, HONEST_COUNT);
            let is_same_chain = tree.is_extension(block, self.validators[index].last_accepted);
            let step = if is_same_chain { Step::VoteAccept } else { Step::VoteAcceptOnOtherChain };
            visit(step(index, block), successor);
        }
    }

    /// O2: a commit vote needs a prepare certificate, and is higher than the last one.
    fn visit_commit_votes(&self, rules: &Rules, index: usize, visit: &mut impl FnMut(Step, Self)) {
        let validator = self.validators[index];
        for block in self.get_accepted(HONEST_QUORUM).iter() {
            let commit_vote_height = rules.tree.get_height(block);
            if commit_vote_height > validator.commit_vote_height {
                let validator =
                    Validator { commit_vote_height, highest_prepare: block, ..validator };
                let mut successor = self.replace_validator(index, validator);
                successor.commit_votes.add_vote(block, HONEST_QUORUM);
                visit(Step::VoteCommit(index, block), successor);
            }
        }
    }

    /// A3: the validator reports the certificates that it has used, or any higher ones.
    fn visit_abort_histories(
        &self,
        rules: &Rules,
        index: usize,
        visit: &mut impl FnMut(Step, Self),
    ) {
        let validator = self.validators[index];
        let iter_certificates = |held: Block, existing: BlockSet| {
            let is_higher =
                move |&block: &Block| rules.tree.get_height(block) > rules.tree.get_height(held);
            [held].into_iter().chain(existing.iter().filter(is_higher))
        };
        for commit in iter_certificates(validator.highest_commit, self.get_committed(rules)) {
            for prepare in
                iter_certificates(validator.highest_prepare, self.get_accepted(HONEST_QUORUM))
            {
                let validator = Validator {
                    last_accepted: validator.last_accepted,
                    highest_commit: commit,
                    highest_prepare: prepare,
                    has_aborted: true,
                    ..Validator::default()
                };
                let step = Step::SendAbortHistory { index, commit, prepare };
                visit(step, self.replace_validator(index, validator));
            }
        }
    }

    fn replace_validator(&self, index: usize, validator: Validator) -> Self {
        let mut state = self.clone();
        state.validators[index] = validator;
        state
    }

    /// O3: the blocks with a commit certificate.
    fn get_committed(&self, rules: &Rules) -> BlockSet {
        let threshold =
            HONEST_COUNT - usize::from(rules.mutation == Some(Mutation::LowUnanimousThreshold));
        let committed = self.commit_votes.get_blocks(HONEST_QUORUM);
        committed.iter().chain(self.get_accepted(threshold).iter()).collect()
    }

    fn get_accepted(&self, honest_vote_count: usize) -> BlockSet {
        self.accept_votes.get_blocks(honest_vote_count)
    }

    fn compute_init_heads(&self, rules: &mut Rules) -> InitHeads {
        let honest_histories = self.validators.map(|validator| validator.build_history(rules));
        if honest_histories.iter().flatten().count() < HONEST_QUORUM {
            return InitHeads::default();
        }
        let inputs = HandoverInputs {
            honest_histories,
            committed: self.get_committed(rules),
            prepared: self.get_accepted(HONEST_QUORUM),
            earlier_certificate_height: self.earlier_certificate_height,
        };
        rules.handover.compute_init_heads(&rules.tree, inputs)
    }
}

impl VoteCounts {
    /// Counts up to `limit`, above which no rule tells counts apart.
    fn add_vote(&mut self, block: Block, limit: usize) {
        if let Some(blocks) = self.0[..limit].iter_mut().find(|blocks| !blocks.contains(block)) {
            blocks.insert(block);
        }
    }

    fn get_blocks(&self, min_vote_count: usize) -> BlockSet {
        self.0[min_vote_count - 1]
    }
}

impl Validator {
    fn recover_log(self, rules: &Rules) -> Self {
        match rules.mutation {
            Some(Mutation::ForgottenAcceptVote) => Self { last_accepted: Block::SEAL, ..self },
            Some(Mutation::ForgottenPrepareCertificate) => {
                Self { highest_prepare: Block::SEAL, ..self }
            }
            _ => self,
        }
    }

    /// A3.
    fn build_history(&self, rules: &Rules) -> Option<History> {
        let (tree, base, tip) = (&rules.tree, self.highest_commit, self.last_accepted);
        let (path, base_height) = (tree.get_path(tip), usize::from(tree.get_height(base)));
        let accepted = match (rules.mutation, path.get(base_height + 1)) {
            (Some(Mutation::UnverifiedParentLinks), Some(_)) => (path[base_height], tip),
            _ if !tree.is_extension(tip, base) => (base, base),
            (Some(Mutation::TruncatedHistory), Some(&first)) => (base, first),
            _ => (base, tip),
        };
        let (commit, prepare) =
            (Certificate::Current(base), Certificate::Current(self.highest_prepare));
        self.has_aborted.then_some(History { commit, prepare, accepted })
    }
}
