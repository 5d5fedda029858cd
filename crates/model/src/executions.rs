//! The maximal executions of one honest validator, and their assignment to all honest validators.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use indexmap::IndexSet;
use itertools::iproduct;
use rustc_hash::FxBuildHasher;

use crate::certificates::Endorsement;
use crate::graph::Graph;
use crate::handover::HistoryIndex;
use crate::policy::Output;

/// The greatest number of honest validators.
const MAX_HONEST_COUNT: usize = 5;

/// Bit `i` stands for the vote at index `i` of [`Executions::votes`].
type VoteMask = u128;

/// The executions that no other one includes.
pub struct Executions {
    /// The votes and attestations that can be part of a certificate. The executions omit all others.
    votes: IndexSet<Endorsement, FxBuildHasher>,
    maximal: Vec<Execution>,
}

/// What a validator has sent in one execution.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Execution {
    votes: VoteMask,
    /// The last one. The execution that ends before a state loss has the lost one.
    history: Option<HistoryIndex>,
}

/// A depth-first search over the multisets of executions.
struct AssignmentSearch<'a, F> {
    honest_count: usize,
    /// The votes at index `i` may be missing from `i` executions, and from no more.
    miss_limits: [VoteMask; MAX_HONEST_COUNT],
    histories: Vec<HistoryIndex>,
    is_solution: &'a mut F,
}

impl Executions {
    /// Collects the executions that consist of one path in each of `graphs`, restricted to `votes`.
    ///
    /// # Panics
    ///
    /// If an execution has two abort histories, unless `permits_two_histories`.
    pub fn collect(
        graphs: &[Graph],
        votes: IndexSet<Endorsement, FxBuildHasher>,
        permits_two_histories: bool,
    ) -> Self {
        assert!(votes.len() <= VoteMask::BITS as usize, "{} votes exceed a mask", votes.len());
        let get_mask = |vote: Endorsement| votes.get_index_of(&vote).map_or(0, |index| 1 << index);
        let to_step = |output: Option<Output>| Execution {
            votes: output.iter().flat_map(|it| it.iter_endorsements()).map(get_mask).sum(),
            history: if let Some(Output::History(history)) = output { Some(history) } else { None },
        };
        let mut maximal = vec![Execution::default()];
        for graph in graphs {
            let executions = list_maximal_paths(graph, to_step, permits_two_histories);
            maximal =
                iproduct!(maximal, executions).map(|(all, it)| all.append_execution(it)).collect();
        }
        Self { votes, maximal }
    }

    /// Returns whether `honest_count` executions have each vote of `thresholds` that many times, and
    /// satisfy `is_solution`. That gets their abort histories, or none unless `includes_histories`.
    pub fn find_assignment(
        &self,
        honest_count: usize,
        thresholds: &[(Endorsement, usize)],
        includes_histories: bool,
        mut is_solution: impl FnMut(&[HistoryIndex]) -> bool,
    ) -> bool {
        let mut miss_limits = [0; MAX_HONEST_COUNT];
        for (vote, threshold) in thresholds {
            let Some(index) = self.votes.get_index_of(vote) else { return false };
            miss_limits[honest_count - threshold] |= 1 << index;
        }
        let required = miss_limits.iter().fold(0, |all, votes| all | votes);
        let executions = select_maximal(self.maximal.iter().map(|execution| Execution {
            votes: execution.votes & required,
            history: execution.history.filter(|_| includes_histories),
        }));
        let is_solution = &mut is_solution;
        AssignmentSearch { honest_count, miss_limits, histories: Vec::new(), is_solution }
            .assign_next(0, &executions, [0; MAX_HONEST_COUNT])
    }
}

impl<F: FnMut(&[HistoryIndex]) -> bool> AssignmentSearch<'_, F> {
    /// The votes at index `i` of `missed` are missing from over `i` of the `assigned_count` executions.
    fn assign_next(
        &mut self,
        assigned_count: usize,
        executions: &[Execution],
        missed: [VoteMask; MAX_HONEST_COUNT],
    ) -> bool {
        if assigned_count == self.honest_count {
            return (self.is_solution)(&self.histories);
        }
        executions.iter().enumerate().any(|(index, execution)| {
            let missed = std::array::from_fn(|count| {
                let missed_once_less = count.checked_sub(1).map_or(!0, |it| missed[it]);
                missed[count] | missed_once_less & !execution.votes
            });
            if missed.iter().zip(&self.miss_limits).any(|(missed, limit)| missed & limit != 0) {
                return false;
            }
            let history_count = self.histories.len();
            self.histories.extend(execution.history);
            let is_found = self.assign_next(assigned_count + 1, &executions[index..], missed);
            self.histories.truncate(history_count);
            is_found
        })
    }
}

impl Execution {
    fn append_execution(self, later: Self) -> Self {
        Self { votes: self.votes | later.votes, history: later.history.or(self.history) }
    }

    fn includes_execution(self, other: Self) -> bool {
        other.votes & !self.votes == 0 && other.history.is_none_or(|it| self.history == Some(it))
    }
}

fn list_maximal_paths(
    graph: &Graph,
    to_step: impl Fn(Option<Output>) -> Execution,
    permits_two_histories: bool,
) -> Vec<Execution> {
    let edges = graph.iter().map(|edges| edges.iter().map(|&(next, it)| (next, to_step(it))));
    let edges: Vec<Vec<_>> = edges.map(Iterator::collect).collect();
    let mut by_node = vec![Vec::new(); graph.len()];
    by_node[0].push(Execution::default());
    // Long executions come first, because they make the extension of short ones unnecessary.
    let mut pending = BinaryHeap::from([(0, Reverse(0), Execution::default())]);
    while let Some((_, Reverse(node), execution)) = pending.pop() {
        if !by_node[node].contains(&execution) {
            continue;
        }
        for &(next, step) in &edges[node] {
            assert!(
                permits_two_histories || step.history.and(execution.history).is_none(),
                "a validator signed two abort histories"
            );
            let extended = execution.append_execution(step);
            if insert_maximal(&mut by_node[next], extended) {
                pending.push((extended.votes.count_ones(), Reverse(next), extended));
            }
        }
    }
    select_maximal(by_node.into_iter().flatten())
}

/// Returns whether no execution of `maximal` included `execution`, which then replaces those that it includes.
fn insert_maximal(maximal: &mut Vec<Execution>, execution: Execution) -> bool {
    let is_new = !maximal.iter().any(|other| other.includes_execution(execution));
    if is_new {
        maximal.retain(|&other| !execution.includes_execution(other));
        maximal.push(execution);
    }
    is_new
}

fn select_maximal(executions: impl Iterator<Item = Execution>) -> Vec<Execution> {
    let mut executions = Vec::from_iter(executions);
    executions.sort_unstable();
    executions.dedup();
    let mut maximal = Vec::new();
    executions.into_iter().rev().for_each(|execution| _ = insert_maximal(&mut maximal, execution));
    maximal
}
