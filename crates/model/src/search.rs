//! The breadth-first search over sets of certificates.

use std::collections::BTreeSet;
use std::fmt;

use indexmap::IndexMap;
use itertools::Itertools;
use kiravale_types::VoteKind;
use rustc_hash::{FxBuildHasher, FxHashMap};

use crate::certificates::{Certificate, State, Statement, is_canonical};
use crate::earlier_epochs::run_earlier_epochs;
use crate::executions::{Execution, Explorer};
use crate::handover::{HistoryIndex, InitHead};
use crate::policy::Policy;
use crate::tree::{BlockIndex, ROOT, Tree};
use crate::{Bounds, HONEST_COUNT, Mutation, Property};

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

/// The abort history of each honest validator, if it has sent one.
type HonestHistories = [Option<HistoryIndex>; HONEST_COUNT];

/// What the validators can do with the certificates of one state.
struct Analysis<'a, 'b> {
    policy: &'a mut Policy<'b>,
    state: &'a State,
    executions: Vec<&'a Execution>,
    byzantine_histories: BTreeSet<HistoryIndex>,
    /// The result of [`Statement::counts_retired_key`] for each vote of `executions`.
    counts_retired_key: &'a FxHashMap<Statement, bool>,
    /// The results of H2 for two honest histories and any third one.
    init_heads: FxHashMap<(HistoryIndex, HistoryIndex), BTreeSet<InitHead>>,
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
    // Each state has the certificates that led to it, in order.
    let mut states = IndexMap::<State, Vec<Certificate>, FxBuildHasher>::default();
    states.insert(
        [VoteKind::Accept, VoteKind::Commit].map(Certificate::EarlierEpoch).into(),
        Vec::new(),
    );
    let mut committed_block_counts = vec![0; bounds.epoch_count.into()];
    let mut index = 0;
    let mut counts_retired_key = FxHashMap::default();
    while let Some((state, path)) = states.get_index(index) {
        let (state, path) = (&state.clone(), path.clone());
        let executions = explorer.list_executions(policy, voter, state);
        for &vote in
            executions.iter().flat_map(|execution| &execution.votes).filter(|_| bounds.rotates_key)
        {
            counts_retired_key
                .entry(vote)
                .or_insert_with(|| vote.counts_retired_key(tree, mutation));
        }
        let byzantine_histories =
            policy.handovers.list_byzantine_histories(tree, &mut policy.certificates, state);
        let mut analysis = Analysis {
            policy,
            state,
            executions,
            byzantine_histories,
            counts_retired_key: &counts_retired_key,
            init_heads: FxHashMap::default(),
        };
        let (head, init_heads) = analysis.check_properties().map_err(|property| {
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

impl Analysis<'_, '_> {
    /// Returns the highest committed block, and the last block of each possible init history.
    fn check_properties(&mut self) -> Result<(BlockIndex, BTreeSet<BlockIndex>), Property> {
        let (tree, state) = (self.policy.tree, self.state);
        let certified = state.iter().filter_map(|it| Some(it.get_statement()?.block));
        require_property(
            certified.clone().all(|block| tree.nodes[block].is_valid),
            Property::BlockValidity,
        )?;
        let committing = state.iter().filter(|&&certificate| {
            let signed = self.policy.get_signed(certificate);
            signed.is_some_and(|signed| signed.is_committing(&tree.consortium.committee))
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
        let assignments = self.list_assignments(state, true);
        let mut init_heads = BTreeSet::new();
        for pair in assignments.into_iter().flat_map(iter_history_pairs).unique() {
            for init_head in self.find_init_heads(pair).clone() {
                let init_head = init_head.filter(|&block| tree.is_extension(block, aborted_head));
                let block = init_head.ok_or(Property::AbortOrder)?;
                let has_block = |history| {
                    self.policy.handovers.has_block(history, tree.nodes[block].state.head)
                };
                let is_accepted =
                    certified.clone().contains(&block) || has_block(pair.0) || has_block(pair.1);
                require_property(is_accepted, Property::InitOrder)?;
                init_heads.insert(block);
            }
        }
        Ok((head, init_heads))
    }

    /// Lists the certificates that an honest validator can contribute to, up to sibling symmetry.
    fn list_candidates(&self, init_heads: BTreeSet<BlockIndex>) -> Vec<Certificate> {
        let tree = self.policy.tree;
        let votes = self.executions.iter().flat_map(|execution| &execution.votes);
        let votes: Vec<Statement> = votes.copied().unique().collect();
        let accept_votes = votes.iter().copied().filter(|vote| vote.kind == VoteKind::Accept);
        (votes.iter().copied().map(Certificate::Quorum))
            .chain(accept_votes.map(Certificate::Unanimous))
            .chain(init_heads.into_iter().map(Certificate::InitHistory))
            // n votes include q votes.
            .filter(|it| !matches!(it, Certificate::Unanimous(vote) if !self.state.contains(&Certificate::Quorum(*vote))))
            .filter(|certificate| is_canonical(tree, self.state, certificate.get_block()))
            .collect()
    }

    /// Returns whether three executions together yield every certificate of `target`.
    fn can_form(&mut self, target: &State) -> bool {
        let init_heads: Vec<_> = target.iter().filter_map(|it| it.get_init_head()).collect();
        self.list_assignments(target, !init_heads.is_empty()).into_iter().any(|histories| {
            init_heads.iter().all(|&block| {
                iter_history_pairs(histories)
                    .any(|pair| self.find_init_heads(pair).contains(&Some(block)))
            })
        })
    }

    /// Finds each assignment of executions to the honest validators that yields the votes of all
    /// certificates in `target`. It returns their abort histories, which are `None` unless
    /// `includes_histories`.
    fn list_assignments(&self, target: &State, includes_histories: bool) -> Vec<HonestHistories> {
        // Bit `i` of a mask stands for `votes[i]`.
        let votes: Vec<_> = target.iter().filter_map(|it| it.get_statement()).collect();
        let build_mask = |is_set: &dyn Fn(&Statement) -> bool| {
            votes.iter().rfold(0u64, |mask, vote| mask << 1 | u64::from(is_set(vote)))
        };
        let is_threshold_low = self.policy.mutation == Some(Mutation::LowUnanimousThreshold);
        let unanimous = build_mask(&|&vote| {
            !is_threshold_low && target.contains(&Certificate::Unanimous(vote))
        });
        let all = build_mask(&|_| true);
        let needs_one_vote = build_mask(&|vote| self.counts_retired_key.get(vote) == Some(&true));
        let contributions = self.executions.iter().map(|execution| {
            (
                build_mask(&|vote| execution.votes.contains(vote)),
                execution.history.filter(|_| includes_histories),
            )
        });
        // An execution adds nothing beside one with the same history and a superset of its votes.
        let mut maximal = Vec::new();
        for (mask, history) in contributions.collect::<BTreeSet<_>>().into_iter().rev() {
            if !maximal
                .iter()
                .any(|&(other, other_history)| (mask & other, history) == (mask, other_history))
            {
                maximal.push((mask, history));
            }
        }
        let mut assignments = Vec::new();
        for (first, &(a, history_a)) in maximal.iter().enumerate() {
            for (second, &(b, history_b)) in maximal.iter().enumerate().skip(first) {
                for &(c, history_c) in &maximal[second..] {
                    let certified = a & b | a & c | b & c | (a | b | c) & needs_one_vote;
                    if certified == all && a & b & c & unanimous == unanimous {
                        assignments.push([history_a, history_b, history_c]);
                    }
                }
            }
        }
        assignments
    }

    /// The Byzantine validator can copy any valid history, so this covers three honest ones too.
    fn find_init_heads(
        &mut self,
        (first, second): (HistoryIndex, HistoryIndex),
    ) -> &BTreeSet<InitHead> {
        let Policy { tree, handovers, .. } = &mut *self.policy;
        self.init_heads.entry((first, second)).or_insert_with(|| {
            let quorums = self.byzantine_histories.iter().map(|&third| [first, second, third]);
            quorums.map(|quorum| handovers.find_init_head(tree, quorum)).collect()
        })
    }
}

fn iter_history_pairs(
    [a, b, c]: HonestHistories,
) -> impl Iterator<Item = (HistoryIndex, HistoryIndex)> {
    [(a, b), (a, c), (b, c)].into_iter().filter_map(|(x, y)| x.min(y).zip(x.max(y)))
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
