//! How many honest validators a certificate needs, beside the Byzantine ones.

use itertools::{Itertools, iproduct};
use kiravale_kernel::{Attestation, Verified};
use kiravale_types::{Digest, Epoch, VoteKind};
use rustc_hash::FxHashMap;

use crate::Mutation;
use crate::certificates::{Certificate, Endorsement, State, Statement, sign_notarization};
use crate::set_change::can_retired_key_vote;
use crate::tree::Tree;

/// Whether a validator contributes a notarize vote, a header vote and an attestation.
pub type Contribution = [bool; 3];

pub struct Thresholds {
    mutation: Option<Mutation>,
    /// 1 for a vote that a retired key can sign, and otherwise 0.
    retired_key_counts: FxHashMap<Statement, usize>,
    /// The fewest honest voters and attesters with which the kernel verifies a notarization.
    notarization: (usize, usize),
}

impl Thresholds {
    pub fn new(tree: &Tree, mutation: Option<Mutation>) -> Self {
        let notarization = match tree.bounds.votes_on_headers {
            true => find_notarization_thresholds(tree),
            false => (tree.get_honest_quorum(), tree.get_honest_quorum()),
        };
        Self { mutation, retired_key_counts: FxHashMap::default(), notarization }
    }

    /// Returns the fewest honest attesters of a notarization.
    pub fn get_attester_count(&self) -> usize {
        self.notarization.1
    }

    /// Lists what the certificates of `state` need, each with its number of honest signers.
    pub fn list_all(&mut self, tree: &Tree, state: &State) -> Vec<(Endorsement, usize)> {
        state.iter().flat_map(|&certificate| self.list_required(tree, certificate)).collect()
    }

    /// Like [`Thresholds::list_all`], for one certificate.
    pub fn list_required(
        &mut self,
        tree: &Tree,
        certificate: Certificate,
    ) -> Vec<(Endorsement, usize)> {
        let Some(statement) = certificate.get_statement() else { return Vec::new() };
        let (vote, attestation) =
            (Endorsement::Vote(statement), Endorsement::Attestation(statement));
        let mut required = match (certificate, statement.kind) {
            (Certificate::Unanimous(_), _) => {
                let is_low = self.mutation == Some(Mutation::LowUnanimousThreshold);
                vec![(vote, tree.get_honest_count() - usize::from(is_low))]
            }
            (_, VoteKind::Notarize) => {
                vec![(vote, self.notarization.0), (attestation, self.notarization.1)]
            }
            _ => vec![(vote, tree.get_honest_quorum())],
        };
        let retired_key_count = self.count_retired_keys(tree, statement);
        required.iter_mut().for_each(|(_, count)| *count = count.saturating_sub(retired_key_count));
        required.retain(|&(_, count)| count > 0);
        required
    }

    fn count_retired_keys(&mut self, tree: &Tree, statement: Statement) -> usize {
        *self.retired_key_counts.entry(statement).or_insert_with(|| {
            let vote = statement.to_vote(tree);
            let next_consortium = tree.get_consortium(vote.epoch);
            let is_counted = tree.bounds.rotates_key
                && vote.epoch > tree.get_bft_epoch()
                && (self.mutation == Some(Mutation::CountedRetiredKey)
                    || can_retired_key_vote(&tree.consortium, next_consortium, vote));
            usize::from(is_counted)
        })
    }
}

/// C3: offers the kernel every combination of signatures. Only a Byzantine validator signs both votes.
fn find_notarization_thresholds(tree: &Tree) -> (usize, usize) {
    let (consortium, committee) = (&tree.consortium, &tree.consortium.committee);
    let body = Attestation { epoch: Epoch(0), view: Default::default(), head: Digest::ZERO };
    let complete = sign_notarization(consortium, body, &vec![[true; 3]; committee.get_size()]);
    let contributions =
        iproduct!([false, true], [false, true], [false, true]).map(Contribution::from);
    let honest = contributions.clone().filter(|&[notarize, header, _]| !(notarize && header));
    let combinations = iproduct!(
        honest.combinations_with_replacement(tree.get_honest_count()),
        contributions.combinations_with_replacement(committee.get_fault_limit())
    );
    let accepted = combinations.filter_map(|(honest, byzantine)| {
        let (mut notarization, all) = (complete.clone(), [&honest[..], &byzantine].concat());
        notarization.notarize_signatures.retain(|(signer, _)| all[signer.as_usize()][0]);
        notarization.header_signatures.retain(|(signer, _)| all[signer.as_usize()][1]);
        notarization.attestations.signatures.retain(|(signer, _)| all[signer.as_usize()][2]);
        Verified::verify_notarization(committee, notarization.into())?;
        let count_signers = |list: usize| honest.iter().filter(|it| it[0] || it[list]).count();
        Some((count_signers(1), count_signers(2)))
    });
    let fewest = accepted.reduce(|first, second| (first.0.min(second.0), first.1.min(second.1)));
    fewest.expect("the notarize votes of all validators are a notarization")
}
