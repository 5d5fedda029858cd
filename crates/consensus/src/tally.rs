//! Collects the votes of one kind and epoch into certificates.
//!
//! A vote arrives on its signer's authenticated link, so it is counted unverified. The signatures
//! are verified as one batch when there are enough for a certificate.

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_kernel::Verified;
use kiravale_types::{
    Committee, Signable, Signature, Signed, SignedByMany, ValidatorIndex, ValidatorSet, Vote,
    VoteCertificate,
};

use crate::dissemination::Environment;

#[derive(Default)]
pub(crate) struct Tally {
    rounds: BTreeMap<u64, RoundVotes>,
}

#[derive(Default)]
struct RoundVotes {
    /// Only the first vote of each validator counts.
    voters: ValidatorSet,
    signatures: BTreeMap<Vote, Vec<(ValidatorIndex, Signature)>>,
}

impl Tally {
    /// Returns whether the vote is the signer's first in its round. The caller bounds the rounds.
    pub fn insert(&mut self, vote: &Signed<Vote>) -> bool {
        let round = self.rounds.entry(vote.body.round).or_default();
        let is_first = round.voters.insert(vote.signer);
        if is_first {
            round.signatures.entry(vote.body).or_default().push((vote.signer, vote.signature));
        }
        is_first
    }

    pub fn get_voters(&self, round: u64) -> ValidatorSet {
        self.rounds.get(&round).map(|round| round.voters).unwrap_or_default()
    }

    pub fn count_votes(&self, vote: &Vote) -> usize {
        self.rounds
            .get(&vote.round)
            .and_then(|round| round.signatures.get(vote))
            .map_or(0, Vec::len)
    }

    /// Returns whether f + 1 validators have sent `vote`. Their links authenticate them, so the
    /// signatures need no check.
    pub fn has_honest_vote(&self, env: &Environment, vote: &Vote) -> bool {
        self.count_votes(vote) >= env.get_committee().get_weak_quorum()
    }

    /// Iterates in increasing order over the rounds above `round` with at least `threshold` voters.
    pub fn iter_rounds_above(
        &self,
        round: u64,
        threshold: usize,
    ) -> impl DoubleEndedIterator<Item = u64> {
        let rounds = self.rounds.range(round.saturating_add(1)..);
        rounds.filter(move |(_, votes)| votes.voters.len() >= threshold).map(|(&round, _)| round)
    }

    /// Returns a certificate of exactly `threshold` verified votes for `round`, if one exists.
    pub fn certify(
        &mut self,
        env: &mut Environment,
        round: u64,
        threshold: usize,
    ) -> Option<Verified<VoteCertificate>> {
        let mut candidates = self.rounds.get_mut(&round)?.signatures.iter_mut();
        let verify =
            |committee: &Committee, votes| Verified::verify_certificate(committee, Arc::new(votes));
        candidates.find_map(|(vote, signatures)| combine(env, *vote, signatures, threshold, verify))
    }

    /// Returns the certificate of the highest round above `round` that has one.
    pub fn certify_highest(
        &mut self,
        env: &mut Environment,
        round: u64,
        threshold: usize,
    ) -> Option<Verified<VoteCertificate>> {
        let rounds: Vec<_> = self.iter_rounds_above(round, threshold).rev().collect();
        rounds.into_iter().find_map(|round| self.certify(env, round, threshold))
    }

    pub fn count_items(&self) -> usize {
        self.rounds.len()
    }

    /// Forgets the rounds up to and including `round`.
    pub fn prune(&mut self, round: u64) {
        while self.rounds.first_key_value().is_some_and(|(&first, _)| first <= round) {
            self.rounds.pop_first();
        }
    }
}

/// Combines the first `threshold` valid signatures of distinct signers, and removes invalid ones.
/// `verify` is the kernel's verification of the result.
pub(crate) fn combine<T: Signable + Copy, C>(
    env: &mut Environment,
    body: T,
    signatures: &mut Vec<(ValidatorIndex, Signature)>,
    threshold: usize,
    verify: impl Fn(&Committee, SignedByMany<T>) -> Option<Verified<C>>,
) -> Option<Verified<C>> {
    loop {
        let selected = signatures.get(..threshold)?;
        let mut combined = SignedByMany { body, signatures: selected.to_vec() };
        combined.signatures.sort_unstable();
        if let Some(verified) = verify(env.get_committee(), combined) {
            return Some(verified);
        }
        let invalid_signers = env.get_committee().find_invalid_signers(&body, selected);
        if invalid_signers.is_empty() {
            return None;
        }
        signatures.retain(|(signer, _)| !invalid_signers.contains(signer));
        for signer in invalid_signers {
            env.report_faulty(signer);
        }
    }
}
