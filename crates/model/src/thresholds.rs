//! How many honest validators a certificate needs, beside the Byzantine ones.

use rustc_hash::FxHashMap;

use crate::Mutation;
use crate::certificates::{Certificate, State, Statement};
use crate::set_change::can_retired_key_vote;
use crate::tree::Tree;

pub struct Thresholds {
    mutation: Option<Mutation>,
    /// The number of honest votes in a quorum for each statement.
    vote_counts: FxHashMap<Statement, usize>,
}

impl Thresholds {
    pub fn new(mutation: Option<Mutation>) -> Self {
        Self { mutation, vote_counts: FxHashMap::default() }
    }

    /// Lists each vote that the certificates of `state` need, with its number of honest signers.
    pub fn list_all(&mut self, tree: &Tree, state: &State) -> Vec<(Statement, usize)> {
        let is_low = self.mutation == Some(Mutation::LowUnanimousThreshold);
        let thresholds = state.iter().filter_map(|&certificate| match certificate {
            Certificate::Quorum(vote) => Some((vote, self.count_votes(tree, vote))),
            Certificate::Unanimous(vote) => {
                Some((vote, tree.get_honest_count() - usize::from(is_low)))
            }
            Certificate::InitHistory(_) | Certificate::EarlierEpoch(_) => None,
        });
        thresholds.collect()
    }

    fn count_votes(&mut self, tree: &Tree, statement: Statement) -> usize {
        *self.vote_counts.entry(statement).or_insert_with(|| {
            let vote = statement.to_vote(tree);
            let counts_retired_key = tree.bounds.rotates_key
                && vote.epoch > tree.get_bft_epoch()
                && (self.mutation == Some(Mutation::CountedRetiredKey)
                    || can_retired_key_vote(
                        &tree.consortium,
                        tree.get_consortium(vote.epoch),
                        vote,
                    ));
            tree.get_honest_quorum() - usize::from(counts_retired_key)
        })
    }
}
