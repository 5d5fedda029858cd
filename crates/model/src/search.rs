//! The breadth-first search over all epochs.

use std::fmt;

use indexmap::IndexSet;
use rustc_hash::FxBuildHasher;

use crate::bft::{BftState, Head};
use crate::handover::HandoverRules;
use crate::optimistic::OptimisticState;
use crate::tree::{Block, Tree};
use crate::{Bounds, Mutation, Property};

/// The size of a search that found no violation.
#[derive(Debug, Default, Clone, PartialEq, Eq)]
pub struct Statistics {
    /// The number of distinct states in each epoch.
    pub state_counts: Vec<u64>,
    /// The number of steps taken.
    pub transition_count: u64,
    /// The steps in which a validator leaves its uncommitted chain for the committed one (O2).
    pub chain_change_count: u64,
}

/// A shortest execution that violates a property.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Counterexample {
    /// The violated property.
    pub property: Property,
    /// The epoch of the last step, from 1.
    pub epoch: u8,
    /// The steps. Numbers are validator indexes, and blocks are numbered in level order.
    pub steps: Vec<String>,
}

pub(crate) struct Rules {
    pub bounds: Bounds,
    pub mutation: Option<Mutation>,
    pub tree: Tree,
    pub handover: HandoverRules,
}

#[derive(Debug, Clone, Copy)]
#[expect(dead_code, reason = "counterexamples print the fields")]
pub(crate) enum Step {
    VoteAccept(usize, Block),
    VoteAcceptOnOtherChain(usize, Block),
    VoteCommit(usize, Block),
    SendAbortHistory { index: usize, commit: Block, prepare: Block },
    VoteNotarize(usize, Head),
    EndNotarizeVotes,
    VoteFinalize(usize, Head),
    VoteNullify(usize),
    Crash(usize),
    EnterView(u8),
    EnterEpoch(u8),
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct State {
    epoch: u8,
    instance: Instance,
}

#[derive(Clone, PartialEq, Eq, Hash)]
enum Instance {
    Optimistic(OptimisticState),
    Bft(BftState),
}

/// Checks every [`Property`] in every reachable state.
///
/// # Panics
///
/// If `bounds` exceed [`Bounds::MAX_BLOCK_COUNT`], or the real rules reject an honest history.
pub fn check_model(
    bounds: Bounds,
    mutation: Option<Mutation>,
) -> Result<Statistics, Counterexample> {
    let tree = Tree::new(&bounds);
    let rules =
        &mut Rules { bounds, mutation, handover: HandoverRules::new(&tree, mutation), tree };
    let mut states = IndexSet::<State, FxBuildHasher>::default();
    states.insert(State { epoch: 1, instance: Instance::Optimistic(OptimisticState::new(None)) });
    let mut parent_indexes = vec![0];
    let mut statistics =
        Statistics { state_counts: vec![0; bounds.epoch_count.into()], ..Statistics::default() };
    let mut index = 0;
    while let Some(state) = states.get_index(index).cloned() {
        if let Some(property) = state.find_violation(rules) {
            let ancestors = std::iter::successors(Some(index), |&index| {
                (index > 0).then(|| parent_indexes[index])
            });
            let mut path: Vec<_> = ancestors.map(|index| &states[index]).collect();
            path.reverse();
            return Err(Counterexample {
                property,
                epoch: state.epoch,
                steps: replay_path(&path, rules),
            });
        }
        statistics.state_counts[usize::from(state.epoch) - 1] += 1;
        state.visit_successors(rules, |step, successor| {
            statistics.transition_count += 1;
            statistics.chain_change_count +=
                u64::from(matches!(step, Step::VoteAcceptOnOtherChain(..)));
            if states.insert(successor.into_canonical()) {
                parent_indexes.push(index);
            }
        });
        index += 1;
    }
    Ok(statistics)
}

/// Finds the steps along `path` without sorting the validators, so that each keeps its index.
fn replay_path(path: &[&State], rules: &mut Rules) -> Vec<String> {
    let mut state = path[0].clone();
    let find_step = |&target: &&State| {
        let mut transition = None;
        state.visit_successors(rules, |step, successor| {
            if transition.is_none() && successor.clone().into_canonical() == *target {
                transition = Some((step, successor));
            }
        });
        let (step, successor) = transition.expect("the rules treat all honest validators alike");
        state = successor;
        format!("{step:?}")
    };
    path[1..].iter().map(find_step).collect()
}

impl State {
    fn visit_successors(&self, rules: &mut Rules, mut visit: impl FnMut(Step, Self)) {
        let epoch = self.epoch;
        let next_instance = match &self.instance {
            Instance::Optimistic(state) => {
                state.visit_successors(rules, |step, state| {
                    visit(step, Self { epoch, instance: Instance::Optimistic(state) });
                });
                state.end_epoch(rules).map(BftState::new).map(Instance::Bft)
            }
            Instance::Bft(state) => {
                state.visit_successors(rules, |step, state| {
                    visit(step, Self { epoch, instance: Instance::Bft(state) });
                });
                state.end_epoch(&rules.tree).map(OptimisticState::new).map(Instance::Optimistic)
            }
        };
        if let Some(instance) = next_instance.filter(|_| epoch < rules.bounds.epoch_count) {
            visit(Step::EnterEpoch(epoch + 1), Self { epoch: epoch + 1, instance });
        }
    }

    fn find_violation(&self, rules: &mut Rules) -> Option<Property> {
        match &self.instance {
            Instance::Optimistic(state) => state.find_violation(rules),
            Instance::Bft(state) => state.find_violation(),
        }
    }

    fn into_canonical(mut self) -> Self {
        match &mut self.instance {
            Instance::Optimistic(state) => state.sort_validators(),
            Instance::Bft(state) => state.sort_validators(),
        }
        self
    }
}

impl fmt::Display for Counterexample {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} is violated in epoch {} after:", self.property, self.epoch)?;
        self.steps.iter().try_for_each(|step| write!(formatter, "\n  {step}"))
    }
}
