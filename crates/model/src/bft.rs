//! A BFT epoch: H1, B1 to B4, B8 and B9. As in the implementation, a vote names a ledger head, so
//! proposals with one head and different parent views share their votes.

use std::collections::BTreeSet;

use crate::optimistic::EpochResult;
use crate::search::{Rules, Step};
use crate::tree::{Block, BlockSet, Tree};
use crate::{HONEST_COUNT, HONEST_QUORUM, Mutation, Property};

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct BftState {
    /// Each extends every block committed earlier, because abort order held in the last epoch.
    init_heads: BlockSet,
    certificate_height: Option<i8>,
    view: u8,
    /// B1: the heads of the notarized views after which every view is nullified, in order. `None`
    /// stands for view 0.
    parents: Vec<Option<Head>>,
    /// B3: whether a nullification of an earlier view of this term covers this view.
    is_covered: bool,
    /// The highest head finalized in an earlier view.
    committed: Option<Head>,
    /// The heads notarized in this view, once its notarize votes are over. Those votes depend on no
    /// other vote of the view, so they can all come first.
    notarized: Option<Vec<Head>>,
    validators: [ViewVotes; HONEST_COUNT],
}

/// A chain of a handover block, some blocks of records, and perhaps a seal.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Head {
    /// The parent of the handover block.
    init_head: Block,
    record_count: u8,
    /// One bit per block of records, the first lowest, that tells two conflicting blocks apart.
    record_bits: u8,
    is_sealed: bool,
}

/// One validator's votes in the current view.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct ViewVotes {
    /// B9: its notarize vote in the previous view, if that is in the same term.
    pipelined_parent: Option<Head>,
    notarize: Option<Head>,
    /// A notarize vote that was sent and then lost in a crash.
    forgotten_notarize: Option<Head>,
    finalize: Option<Head>,
    has_nullified: bool,
    /// B2: it voted nullify earlier in this term, and no view has been finalized since.
    has_given_up: bool,
}

impl BftState {
    pub fn new(result: EpochResult) -> Self {
        Self {
            init_heads: result.init_heads,
            certificate_height: result.certificate_height,
            view: 1,
            parents: vec![None],
            is_covered: false,
            committed: None,
            notarized: None,
            validators: Default::default(),
        }
    }

    pub fn sort_validators(&mut self) {
        self.validators.sort_unstable();
    }

    pub fn visit_successors(&self, rules: &Rules, mut visit: impl FnMut(Step, Self)) {
        let Some(notarized) = &self.notarized else {
            self.visit_notarize_votes(rules, &mut visit);
            let notarized = Some(self.collect_notarized());
            let validators = self.validators.map(|votes| ViewVotes {
                notarize: votes.notarize.filter(|_| !self.is_last_view_of_term(rules)),
                has_given_up: votes.has_given_up,
                ..ViewVotes::default()
            });
            return visit(Step::EndNotarizeVotes, Self { notarized, validators, ..self.clone() });
        };
        let allows_both_votes = rules.mutation == Some(Mutation::FinalizeAfterNullify);
        for (index, &votes) in
            self.validators.iter().enumerate().filter(|(_, votes)| votes.finalize.is_none())
        {
            let is_excluded = votes.has_nullified || votes.has_given_up;
            for &head in notarized.iter().filter(|_| !is_excluded || allows_both_votes) {
                let votes = ViewVotes { finalize: Some(head), ..votes };
                visit(Step::VoteFinalize(index, head), self.replace_votes(index, votes));
            }
            let votes = ViewVotes { has_nullified: true, ..votes };
            visit(Step::VoteNullify(index), self.replace_votes(index, votes));
        }
        if let Some(state) =
            self.enter_next_view(rules, notarized).filter(|_| self.view < rules.bounds.view_count)
        {
            visit(Step::EnterView(state.view), state);
        }
    }

    pub fn find_violation(&self) -> Option<Property> {
        let finalized = self.find_finalized()?;
        if !self.init_heads.contains(finalized.init_head) {
            return Some(Property::InitOrder);
        }
        let is_fork = self.committed.is_some_and(|committed| !finalized.is_extension(committed));
        is_fork.then_some(Property::CommitOrder)
    }

    /// B8: if a seal is finalized, returns the height of the highest certificate of an optimistic
    /// epoch relative to it. The rules cannot tell heights below the seal apart.
    pub fn end_epoch(&self, tree: &Tree) -> Option<Option<i8>> {
        let seal = self.get_committed().filter(|head| head.is_sealed)?;
        let seal_height = (tree.get_height(seal.init_head) + seal.record_count + 2) as i8;
        Some(self.certificate_height.map(|height| (height - seal_height).max(-1)))
    }

    fn visit_notarize_votes(&self, rules: &Rules, visit: &mut impl FnMut(Step, Self)) {
        let allows_any_parent = rules.mutation == Some(Mutation::PipelinedOnOtherVote);
        for (index, &votes) in self.validators.iter().enumerate() {
            let voters = if allows_any_parent { &self.validators[..] } else { &[votes] };
            let pipelined_parents = voters.iter().filter_map(|votes| votes.pipelined_parent);
            let parents = self.parents.iter().copied().chain(pipelined_parents.map(Some));
            let proposals = collect_proposals(rules, parents, self.init_heads);
            for &head in proposals.iter().filter(|_| votes.notarize.is_none()) {
                let votes = ViewVotes { notarize: Some(head), ..votes };
                visit(Step::VoteNotarize(index, head), self.replace_votes(index, votes));
            }
            // Every vote is durable before it is sent (D1), so a crash otherwise changes nothing.
            if rules.mutation == Some(Mutation::ForgottenNotarizeVote)
                && votes.forgotten_notarize.is_none()
            {
                let votes =
                    ViewVotes { notarize: None, forgotten_notarize: votes.notarize, ..votes };
                visit(Step::Crash(index), self.replace_votes(index, votes));
            }
        }
    }

    /// Returns `None` if no validator can vote in the next view.
    fn enter_next_view(&self, rules: &Rules, notarized: &[Head]) -> Option<Self> {
        let nullify_count = self.validators.iter().filter(|votes| votes.has_nullified).count();
        let is_covered = self.is_covered || nullify_count >= HONEST_QUORUM;
        let mut parents: Vec<_> = notarized.iter().copied().map(Some).collect();
        parents.extend(self.parents.iter().filter(|_| is_covered));
        parents.sort_unstable();
        parents.dedup();
        let is_same_term = !self.is_last_view_of_term(rules);
        let is_nullify_binding = is_same_term
            && self.find_finalized().is_none()
            && rules.mutation != Some(Mutation::FinalizeLaterInTerm);
        let validators = self.validators.map(|votes| ViewVotes {
            pipelined_parent: votes.notarize,
            has_given_up: is_nullify_binding && (votes.has_nullified || votes.has_given_up),
            ..ViewVotes::default()
        });
        let pipelined_parents = validators.iter().filter_map(|votes| votes.pipelined_parent);
        let all_parents: Vec<_> =
            parents.iter().copied().chain(pipelined_parents.map(Some)).collect();
        let is_reachable = |&block: &Block| {
            all_parents.iter().any(|parent| parent.is_none_or(|head| head.init_head == block))
        };
        (!all_parents.is_empty()).then_some(Self {
            init_heads: self.init_heads.iter().filter(is_reachable).collect(),
            certificate_height: self.certificate_height,
            view: self.view + 1,
            parents,
            is_covered: is_covered && is_same_term,
            committed: self.get_committed(),
            notarized: None,
            validators,
        })
    }

    fn is_last_view_of_term(&self, rules: &Rules) -> bool {
        self.view.is_multiple_of(rules.bounds.term_length) || self.view == rules.bounds.view_count
    }

    fn replace_votes(&self, index: usize, votes: ViewVotes) -> Self {
        let mut state = self.clone();
        state.validators[index] = votes;
        state
    }

    fn collect_notarized(&self) -> Vec<Head> {
        let votes = self.validators.map(|votes| [votes.notarize, votes.forgotten_notarize]);
        let count_voters = |head| votes.iter().filter(|heads| heads.contains(&Some(head))).count();
        let heads = BTreeSet::from_iter(votes.into_iter().flatten().flatten());
        heads.into_iter().filter(|&head| count_voters(head) >= HONEST_QUORUM).collect()
    }

    /// B4. Three honest validators with one vote each can finalize only one head.
    fn find_finalized(&self) -> Option<Head> {
        let heads = self.validators.iter().filter_map(|votes| votes.finalize);
        heads
            .clone()
            .find(|&head| heads.clone().filter(|&other| other == head).count() >= HONEST_QUORUM)
    }

    fn get_committed(&self) -> Option<Head> {
        self.find_finalized().or(self.committed)
    }
}

impl Head {
    fn append_record(self, bit: u8) -> Self {
        let record_bits = self.record_bits | bit << self.record_count;
        Self { record_count: self.record_count + 1, record_bits, ..self }
    }

    /// Returns whether this head is `ancestor` or descends from it.
    fn is_extension(self, ancestor: Self) -> bool {
        let has_prefix = self.init_head == ancestor.init_head
            && self.record_count >= ancestor.record_count
            && self.record_bits & ((1 << ancestor.record_count) - 1) == ancestor.record_bits;
        if ancestor.is_sealed { self == ancestor } else { has_prefix }
    }
}

/// Returns the heads of all valid proposals on `parents`.
fn collect_proposals(
    rules: &Rules,
    parents: impl Iterator<Item = Option<Head>>,
    init_heads: BlockSet,
) -> Vec<Head> {
    let mut proposals = Vec::new();
    for parent in parents {
        match parent {
            // H1.
            None => {
                let is_unverified = rules.mutation == Some(Mutation::UnverifiedHandover);
                let blocks = rules.tree.iter_blocks();
                let init_heads =
                    blocks.filter(|&block| is_unverified || init_heads.contains(block));
                proposals.extend(init_heads.map(|init_head| Head {
                    init_head,
                    record_count: 0,
                    record_bits: 0,
                    is_sealed: false,
                }));
            }
            // B8: proposals that descend from a seal are empty.
            Some(head) if head.is_sealed => proposals.push(head),
            Some(head) => proposals.extend([
                head,
                head.append_record(0),
                head.append_record(1),
                Head { is_sealed: true, ..head },
            ]),
        }
    }
    proposals
}
