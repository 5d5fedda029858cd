//! The states of one honest validator, and the calls between them. The kernel runs once per state and call.

use std::borrow::Cow;

use indexmap::{IndexMap, IndexSet};
use kiravale_kernel::Voter;
use kiravale_types::Digest;
use rustc_hash::FxBuildHasher;

use crate::policy::{Call, Output, Policy};

/// An index of a state in the order of discovery, within one [`Graph`].
pub type NodeIndex = usize;
/// For each state that some calls reach, the initial one first: the state after a call, and its output.
pub type Graph = Vec<Vec<(NodeIndex, Option<Output>)>>;

type VoterIndex = usize;
type CallIndex = usize;

#[derive(Default)]
pub struct Explorer {
    /// By state digest.
    voters: IndexMap<Digest, VoterNode, FxBuildHasher>,
    calls: IndexSet<Call, FxBuildHasher>,
    call_count: usize,
}

struct VoterNode {
    voter: Voter,
    /// The calls that were made in this state.
    completed_calls: CallSet,
    /// Each call that changed the state or had an output, with the result.
    transitions: Vec<(Call, VoterIndex, Option<Output>)>,
    /// Each index of a call that leads to a transition, with the index of that transition.
    triggers: Vec<(u32, u32)>,
}

/// A bit set of indexes into [`Explorer::calls`].
#[derive(Default)]
struct CallSet(Vec<u64>);

impl Explorer {
    pub fn count_voter_states(&self) -> usize {
        self.voters.len()
    }

    pub fn count_kernel_calls(&self) -> usize {
        self.call_count
    }

    /// Returns the graph of all sequences of `calls` that start at `voter`.
    pub fn build_graph(&mut self, policy: &mut Policy, voter: &Voter, calls: Vec<Call>) -> Graph {
        let mut enabled = CallSet::default();
        calls.into_iter().for_each(|call| enabled.insert(self.calls.insert_full(call).0));
        let initial = self.insert_voter(voter.clone());
        let mut reached = IndexSet::<VoterIndex, FxBuildHasher>::from_iter([initial]);
        let mut graph = Graph::new();
        while let Some(&index) = reached.get_index(graph.len()) {
            let calls = self.voters[index].completed_calls.insert_all(&enabled);
            self.run_calls(policy, index, calls);
            let VoterNode { transitions, triggers, .. } = &self.voters[index];
            let triggers = triggers.iter().filter(|&&(call, _)| enabled.contains(call as usize));
            let mut edges = Vec::from_iter(triggers.map(|&(_, transition)| {
                let (_, next, output) = transitions[transition as usize];
                (reached.insert_full(next).0, output)
            }));
            edges.sort_unstable();
            edges.dedup();
            graph.push(edges);
        }
        graph
    }

    fn run_calls(&mut self, policy: &mut Policy, index: VoterIndex, calls: Vec<CallIndex>) {
        self.call_count += calls.len();
        let mut ineffective = Vec::new();
        for trigger in calls {
            let expanded = policy.expand_call(&self.voters[index].voter, self.calls[trigger]);
            for call in expanded.into_iter().flatten() {
                if ineffective.contains(&call) {
                    continue;
                }
                match self.find_transition(policy, index, call) {
                    Some(found) => self.voters[index].triggers.push((trigger as u32, found as u32)),
                    None => ineffective.push(call),
                }
            }
        }
    }

    /// Returns an index into [`VoterNode::transitions`], unless `call` has no effect.
    fn find_transition(
        &mut self,
        policy: &mut Policy,
        index: VoterIndex,
        call: Call,
    ) -> Option<usize> {
        let VoterNode { voter, transitions, .. } = &self.voters[index];
        if let Some(known) = transitions.iter().position(|transition| transition.0 == call) {
            return Some(known);
        }
        let mut voter = Cow::Borrowed(voter);
        let output = policy.run_call(&mut voter, call);
        let next = match voter {
            Cow::Borrowed(_) => index,
            Cow::Owned(voter) => self.insert_voter(voter),
        };
        (next != index || output.is_some()).then(|| {
            let transitions = &mut self.voters[index].transitions;
            transitions.push((call, next, output));
            transitions.len() - 1
        })
    }

    fn insert_voter(&mut self, voter: Voter) -> VoterIndex {
        let entry = self.voters.entry(voter.compute_state_digest());
        let index = entry.index();
        entry.or_insert_with(|| VoterNode {
            voter,
            completed_calls: CallSet::default(),
            transitions: Vec::new(),
            triggers: Vec::new(),
        });
        index
    }
}

impl CallSet {
    fn contains(&self, call: CallIndex) -> bool {
        self.0.get(call / 64).is_some_and(|word| word >> (call % 64) & 1 == 1)
    }

    fn insert(&mut self, call: CallIndex) {
        self.0.resize(self.0.len().max(call / 64 + 1), 0);
        self.0[call / 64] |= 1 << (call % 64);
    }

    /// Inserts the calls of `other`, and returns those that were absent.
    fn insert_all(&mut self, other: &Self) -> Vec<CallIndex> {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        let mut inserted = Vec::new();
        for (index, (word, other_word)) in self.0.iter_mut().zip(&other.0).enumerate() {
            let mut absent = other_word & !*word;
            *word |= absent;
            while absent != 0 {
                inserted.push(64 * index + absent.trailing_zeros() as usize);
                absent &= absent - 1;
            }
        }
        inserted
    }
}
