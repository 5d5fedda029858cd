//! The breadth-first search over sets of certificates.

use std::collections::BTreeSet;
use std::fmt;

use indexmap::{IndexMap, IndexSet};
use itertools::Itertools;
use kiravale_types::VoteKind;
use rustc_hash::{FxBuildHasher, FxHashSet};

use crate::attestations::check_attestations;
use crate::certificates::{
    Certificate, Endorsement, State, Statement, is_canonical, iter_notarized_blocks,
};
use crate::earlier_epochs::run_earlier_epochs;
use crate::executions::Executions;
use crate::graph::{Explorer, Graph};
use crate::handover::{InitHeads, iter_honest_quorums};
use crate::policy::{Output, Policy};
use crate::thresholds::Thresholds;
use crate::tree::{BlockIndex, ROOT, Tree};
use crate::{Bounds, Mutation, Property};

/// The size of a search that found no violation.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Statistics {
    /// The number of distinct sets of certificates.
    pub state_count: usize,
    /// The number of distinct states of the kernel.
    pub voter_state_count: usize,
    /// The number of distinct pairs of such a state and a call.
    pub kernel_call_count: usize,
    /// For each epoch, the most blocks of it that one execution committed.
    pub committed_block_counts: Vec<usize>,
}

/// A smallest set of certificates that violates a property.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Counterexample {
    /// The violated property.
    pub property: Property,
    /// The certificates, in the order in which they formed.
    pub steps: Vec<String>,
}

/// What the validators can do with the certificates of one state.
struct Analysis<'a, 'b> {
    policy: &'a mut Policy<'b>,
    thresholds: &'a mut Thresholds,
    state: &'a State,
    /// Those that can get a certificate, up to sibling symmetry.
    statements: BTreeSet<Statement>,
    executions: Executions,
    init_heads: InitHeads,
}

/// Checks every [`Property`] in every reachable state.
///
/// # Panics
///
/// If the kernel signs an invalid abort history, or a second one.
pub fn check_model(
    bounds: Bounds,
    mutation: Option<Mutation>,
) -> Result<Statistics, Counterexample> {
    let (voter, tree) = &if bounds.follows_abort {
        run_earlier_epochs(bounds)
    } else {
        let tree = Tree::new(bounds);
        (tree.create_voter(), tree)
    };
    let (policy, mut explorer) = (&mut Policy::new(tree, mutation), Explorer::default());
    let thresholds = &mut Thresholds::new(tree, mutation);
    // Each state has the certificates that led to it, in order.
    let mut states = IndexMap::<State, Vec<Certificate>, FxBuildHasher>::default();
    states.insert(
        [VoteKind::Accept, VoteKind::Commit].map(Certificate::EarlierEpoch).into(),
        Vec::new(),
    );
    let mut committed_block_counts = vec![0; bounds.epoch_count.into()];
    let mut index = 0;
    while let Some((state, path)) = states.get_index(index) {
        let (state, path) = (&state.clone(), path.clone());
        let groups = policy.list_call_groups(state).into_iter();
        let graphs = Vec::from_iter(groups.map(|calls| explorer.build_graph(policy, voter, calls)));
        let mut analysis = Analysis::new(policy, thresholds, state, &graphs);
        let (head, init_heads) = analysis.check_properties(&graphs[0]).map_err(|property| {
            let steps = path.iter().map(|certificate| certificate.format_description(tree));
            Counterexample { property, steps: steps.collect() }
        })?;
        let offsets = [0, 1, 2 + u64::from(bounds.changes_set)];
        let epochs = offsets.map(|offset| tree.get_first_epoch().0 + offset);
        for (epoch, count) in epochs.into_iter().zip(&mut committed_block_counts) {
            let epochs =
                tree.nodes[head].path.iter().map(|&block| tree.nodes[block].block.header.epoch);
            *count = epochs.filter(|other| other.0 == epoch).count().max(*count);
        }
        for certificate in analysis.list_candidates(init_heads) {
            let successor = state.iter().copied().chain([certificate]).collect();
            if !states.contains_key(&successor) && analysis.can_form(&successor) {
                states.insert(successor, [&path[..], &[certificate]].concat());
            }
        }
        index += 1;
    }
    Ok(Statistics {
        state_count: states.len(),
        voter_state_count: explorer.count_voter_states(),
        kernel_call_count: explorer.count_kernel_calls(),
        committed_block_counts,
    })
}

impl<'a, 'b> Analysis<'a, 'b> {
    fn new(
        policy: &'a mut Policy<'b>,
        thresholds: &'a mut Thresholds,
        state: &'a State,
        graphs: &[Graph],
    ) -> Self {
        let tree = policy.tree;
        let outputs: FxHashSet<_> =
            graphs.iter().flatten().flatten().filter_map(|edge| edge.1).collect();
        let signed: FxHashSet<_> =
            outputs.into_iter().flat_map(Output::iter_endorsements).collect();
        let statements =
            signed.iter().map(|&(Endorsement::Vote(it) | Endorsement::Attestation(it))| it);
        let mut statements: BTreeSet<_> = statements.collect();
        let mut votes = IndexSet::default();
        statements.retain(|&statement| {
            let required = thresholds.list_required(tree, Certificate::Quorum(statement));
            let required = required.into_iter().map(|(endorsement, _)| endorsement);
            let can_count = is_canonical(tree, state, statement.block)
                && required.clone().all(|endorsement| signed.contains(&endorsement));
            votes.extend(required.filter(|_| can_count));
            can_count
        });
        let permits_two_histories =
            tree.bounds.loses_state || policy.mutation == Some(Mutation::UnsyncedSeal);
        let executions = Executions::collect(graphs, votes, permits_two_histories);
        let init_heads = InitHeads::new(policy, state);
        Self { policy, thresholds, state, statements, executions, init_heads }
    }

    /// Returns the highest committed block, and the last block of each possible init history.
    fn check_properties(
        &mut self,
        graph: &Graph,
    ) -> Result<(BlockIndex, BTreeSet<BlockIndex>), Property> {
        let (tree, state) = (self.policy.tree, self.state);
        let certified = state.iter().filter_map(|it| Some(it.get_statement()?.block));
        let is_valid = |block| {
            let init_history = tree.find_init_head(block).map(Certificate::InitHistory);
            tree.nodes[block].is_valid && init_history.is_none_or(|it| state.contains(&it))
        };
        require_property(certified.clone().all(is_valid), Property::BlockValidity)?;
        let mut notarized = iter_notarized_blocks(state).peekable();
        let has_notarization = notarized.peek().is_some();
        require_property(
            tree.bounds.starts_in_bft_mode || notarized.all(|block| tree.is_bft_block(block)),
            Property::BlockValidity,
        )?;
        check_attestations(tree, state, graph)?;
        let committee = &tree.consortium.committee;
        let honest_majority = committee.get_size() / 2 + 1 - committee.get_fault_limit();
        require_property(
            self.thresholds.get_attester_count() >= honest_majority || !has_notarization,
            Property::Storage,
        )?;
        let committing = state.iter().filter(|&&certificate| {
            let signed = self.policy.get_signed(certificate);
            signed.is_some_and(|signed| signed.is_committing(committee))
        });
        // A block has a higher index than its ancestors.
        let committed: BTreeSet<_> =
            committing.map(|certificate| certificate.get_block()).collect();
        let head = *committed.last().unwrap_or(&ROOT);
        require_property(
            committed.iter().all(|&block| tree.is_extension(head, block)),
            Property::CommitOrder,
        )?;

        let aborted_head =
            *committed.range(..tree.first_epoch_block_count).next_back().unwrap_or(&ROOT);
        let (mut quorums, thresholds) = (BTreeSet::new(), self.thresholds.list_all(tree, state));
        self.executions.find_assignment(tree.get_honest_count(), &thresholds, true, |histories| {
            quorums.extend(iter_honest_quorums(tree, histories));
            false
        });
        let mut init_heads = BTreeSet::new();
        for quorum in quorums {
            for init_head in self.init_heads.find_all(self.policy, &quorum).clone() {
                let init_head = init_head.filter(|&block| tree.is_extension(block, aborted_head));
                let block = init_head.ok_or(Property::AbortOrder)?;
                let has_block = |&history| {
                    self.policy.handovers.has_block(history, tree.nodes[block].state.head)
                };
                let is_accepted =
                    certified.clone().contains(&block) || quorum.iter().any(has_block);
                require_property(is_accepted, Property::InitOrder)?;
                init_heads.insert(block);
            }
        }
        Ok((head, init_heads))
    }

    /// Lists the certificates that an honest validator can contribute to, up to sibling symmetry.
    fn list_candidates(&self, init_heads: BTreeSet<BlockIndex>) -> Vec<Certificate> {
        let (tree, state) = (self.policy.tree, self.state);
        let votes = self.statements.iter().copied();
        // n votes include q votes.
        let prepared = votes.clone().filter(|&vote| {
            vote.kind == VoteKind::Accept && state.contains(&Certificate::Quorum(vote))
        });
        let init_heads = init_heads.into_iter().filter(|&block| is_canonical(tree, state, block));
        (votes.map(Certificate::Quorum))
            .chain(prepared.map(Certificate::Unanimous))
            .chain(init_heads.map(Certificate::InitHistory))
            .collect()
    }

    /// Returns whether one execution per honest validator together yield every certificate of `target`.
    fn can_form(&mut self, target: &State) -> bool {
        let Self { policy, thresholds, executions, init_heads, .. } = self;
        let (tree, thresholds) = (policy.tree, thresholds.list_all(policy.tree, target));
        let blocks: Vec<_> = target.iter().filter_map(|it| it.get_init_head()).collect();
        let honest_count = tree.get_honest_count();
        executions.find_assignment(honest_count, &thresholds, !blocks.is_empty(), |histories| {
            blocks.iter().all(|&block| {
                iter_honest_quorums(tree, histories)
                    .any(|quorum| init_heads.find_all(policy, &quorum).contains(&Some(block)))
            })
        })
    }
}

fn require_property(holds: bool, property: Property) -> Result<(), Property> {
    holds.then_some(()).ok_or(property)
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is violated after:", self.property)?;
        self.steps.iter().try_for_each(|step| write!(formatter, "\n  {step}"))
    }
}
