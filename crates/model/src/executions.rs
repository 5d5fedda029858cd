//! Enumerates the executions of one honest validator. The kernel runs once per state and call.

use std::borrow::Cow;
use std::collections::BTreeSet;

use indexmap::{IndexMap, IndexSet};
use kiravale_kernel::{VoteMessage, Voter};
use kiravale_types::{Digest, Vote};
use rustc_hash::{FxBuildHasher, FxHashMap, FxHashSet};

use crate::Mutation;
use crate::certificates::{State, Statement};
use crate::handover::HistoryIndex;
use crate::policy::{Call, Policy};
use crate::tree::ROOT;

type VoterIndex = usize;
/// The state after a call, and the vote that it released.
type Transition = (VoterIndex, Option<SentVote>);

/// Everything that a validator has sent in one execution.
#[derive(Debug, Default, Clone, PartialEq, Eq, Hash)]
pub struct Execution {
    pub votes: BTreeSet<Statement>,
    pub history: Option<HistoryIndex>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum SentVote {
    Statement(Statement),
    History(HistoryIndex),
}

#[derive(Default)]
pub struct Explorer {
    /// By state digest.
    voters: IndexMap<Digest, Voter, FxBuildHasher>,
    calls: IndexSet<Call, FxBuildHasher>,
    transitions: IndexSet<Transition, FxBuildHasher>,
    /// Per voter, the index in `transitions` for each call that was made.
    call_results: FxHashMap<VoterIndex, FxHashMap<u32, u32>>,
    executions: IndexSet<Execution, FxBuildHasher>,
    /// The index in `executions` of each execution with one more vote.
    extensions: FxHashMap<(usize, SentVote), usize>,
}

impl Explorer {
    pub fn count_voter_states(&self) -> usize {
        self.voters.len()
    }

    pub fn count_kernel_calls(&self) -> usize {
        self.call_results.values().map(FxHashMap::len).sum()
    }

    /// Returns every execution of a validator that starts as `voter`, with the certificates of `state`.
    pub fn list_executions(
        &mut self,
        policy: &mut Policy,
        voter: &Voter,
        state: &State,
    ) -> Vec<&Execution> {
        let calls = policy.list_calls(state).into_iter();
        let calls: Vec<_> = calls.map(|call| self.calls.insert_full(call).0 as u32).collect();
        let initial_voter = self.insert_voter(voter.clone());
        let initial = (initial_voter, self.executions.insert_full(Execution::default()).0);
        let (mut visited, mut pending) = (FxHashSet::from_iter([initial]), vec![initial]);
        let mut successors = FxHashMap::default();
        while let Some((voter, execution)) = pending.pop() {
            let transitions = successors
                .entry(voter)
                .or_insert_with(|| self.list_transitions(policy, voter, &calls));
            for &(voter, vote) in transitions.iter() {
                let successor = (
                    voter,
                    vote.map_or(execution, |vote| self.extend_execution(policy, execution, vote)),
                );
                if visited.insert(successor) {
                    pending.push(successor);
                }
            }
        }
        let indexes: BTreeSet<_> = visited.into_iter().map(|(_, execution)| execution).collect();
        indexes.into_iter().map(|index| &self.executions[index]).collect()
    }

    fn list_transitions(
        &mut self,
        policy: &mut Policy,
        voter: VoterIndex,
        calls: &[u32],
    ) -> Vec<Transition> {
        let mut results = self.call_results.remove(&voter).unwrap_or_default();
        let get_result =
            |&call| *results.entry(call).or_insert_with(|| self.run_call(policy, voter, call));
        let mut indexes: Vec<_> = calls.iter().map(get_result).collect();
        self.call_results.insert(voter, results);
        indexes.sort_unstable();
        indexes.dedup();
        indexes.into_iter().map(|index| self.transitions[index as usize]).collect()
    }

    /// Returns an index in `transitions`.
    fn run_call(&mut self, policy: &mut Policy, index: VoterIndex, call: u32) -> u32 {
        let mut voter = Cow::Borrowed(&self.voters[index]);
        let vote = policy.apply_call(&mut voter, &self.calls[call as usize]).map(|message| {
            if let VoteMessage::AbortHistory(signed) = message {
                let index = policy.handovers.insert_history(policy.tree, signed.history.clone());
                return SentVote::History(index.expect("an honest abort history is valid"));
            }
            let Vote { kind, round, digest, .. } = message.get_vote().body;
            let block = policy.tree.find_block(&digest).unwrap_or(ROOT);
            SentVote::Statement(Statement { kind, round, block })
        });
        let transition = match voter {
            Cow::Borrowed(_) => (index, vote),
            Cow::Owned(voter) => (self.insert_voter(voter), vote),
        };
        self.transitions.insert_full(transition).0 as u32
    }

    fn insert_voter(&mut self, voter: Voter) -> VoterIndex {
        self.voters.insert_full(voter.compute_state_digest(), voter).0
    }

    fn extend_execution(&mut self, policy: &Policy, index: usize, vote: SentVote) -> usize {
        *self.extensions.entry((index, vote)).or_insert_with(|| {
            let mut execution = self.executions[index].clone();
            match vote {
                SentVote::Statement(statement) => _ = execution.votes.insert(statement),
                SentVote::History(history) => {
                    let previous = execution.history.replace(history);
                    // The execution that ends before a state loss still has the lost history.
                    let is_permitted = previous.is_none()
                        || policy.tree.bounds.loses_state
                        || policy.mutation == Some(Mutation::UnsyncedSeal);
                    assert!(is_permitted, "a validator signed two abort histories");
                }
            }
            self.executions.insert_full(execution).0
        })
    }
}
