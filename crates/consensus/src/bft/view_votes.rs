//! C3: collects the notarize votes, header votes and attestations of each view into a notarization.
//!
//! Each arrives on its signer's authenticated link, so it is counted unverified, as in [`crate::tally`].

use std::collections::BTreeMap;
use std::sync::Arc;

use kiravale_kernel::{Attestation, Notarization, Verified, ViewCertificate, compute_majority};
use kiravale_types::{
    Committee, Digest, Signature, Signed, SignedByMany, ValidatorIndex, ValidatorSet, View, Vote,
    VoteKind,
};

use crate::dissemination::Environment;

type Signatures = Vec<(ValidatorIndex, Signature)>;

#[derive(Default)]
pub(super) struct ViewVotes(BTreeMap<View, Round>);

/// Only the first vote and the first attestation of each validator count.
#[derive(Default)]
struct Round {
    voters: ValidatorSet,
    attesters: ValidatorSet,
    heads: BTreeMap<Attestation, HeadVotes>,
}

#[derive(Default)]
struct HeadVotes {
    notarize_signatures: Signatures,
    header_signatures: Signatures,
    /// Has no signer of `notarize_signatures`.
    attestation_signatures: Signatures,
}

impl ViewVotes {
    /// Takes a notarize or header vote, and returns whether it is its signer's first in its view. The
    /// caller bounds the views.
    pub fn insert_vote(&mut self, vote: &Signed<Vote>) -> bool {
        let round = self.0.entry(View(vote.body.round)).or_default();
        if !round.voters.insert(vote.signer) {
            return false;
        }
        let head = round.heads.entry(Attestation::from_vote(&vote.body)).or_default();
        if vote.body.kind == VoteKind::Notarize {
            round.attesters.insert(vote.signer);
            head.attestation_signatures.retain(|&(signer, _)| signer != vote.signer);
            head.notarize_signatures.push((vote.signer, vote.signature));
        } else {
            head.header_signatures.push((vote.signer, vote.signature));
        }
        true
    }

    pub fn insert_attestation(
        &mut self,
        &Signed { body, signer, signature }: &Signed<Attestation>,
    ) {
        let round = self.0.entry(body.view).or_default();
        if round.attesters.insert(signer) {
            round.heads.entry(body).or_default().attestation_signatures.push((signer, signature));
        }
    }

    pub fn get_voters(&self, view: View) -> ValidatorSet {
        self.0.get(&view).map(|round| round.voters).unwrap_or_default()
    }

    /// Returns the validators that have attested any head of `view`.
    pub fn get_attesters(&self, view: View) -> ValidatorSet {
        self.0.get(&view).map(|round| round.attesters).unwrap_or_default()
    }

    /// C4: returns the validators that have attested the view and head of `subject`.
    pub fn list_head_attesters(&self, subject: &Attestation) -> ValidatorSet {
        let head = self.0.get(&subject.view).and_then(|round| round.heads.get(subject));
        let signatures = head
            .into_iter()
            .flat_map(|it| it.notarize_signatures.iter().chain(&it.attestation_signatures));
        signatures.map(|&(signer, _)| signer).collect()
    }

    /// Iterates over the heads of `view` that have the votes of `threshold` validators.
    pub fn iter_voted_heads(&self, view: View, threshold: usize) -> impl Iterator<Item = Digest> {
        let heads = self.0.get(&view).into_iter().flat_map(|round| &round.heads);
        heads.filter(move |(_, votes)| votes.count_votes() >= threshold).map(|(it, _)| it.head)
    }

    /// Iterates in increasing order over the views above `view` that may have enough signatures.
    pub fn iter_complete_views(
        &self,
        committee: &Committee,
        view: View,
    ) -> impl Iterator<Item = View> {
        let (quorum, majority) = (committee.get_quorum(), compute_majority(committee));
        let rounds = self.0.range(view.next()..);
        rounds
            .filter(move |(_, it)| it.voters.len() >= quorum && it.attesters.len() >= majority)
            .map(|(&view, _)| view)
    }

    /// Returns a notarization of `view` with the fewest signatures, if one exists.
    pub fn certify_view(&mut self, env: &mut Environment, view: View) -> Option<ViewCertificate> {
        let mut heads = self.0.get_mut(&view)?.heads.iter_mut();
        heads.find_map(|(&subject, votes)| votes.certify_head(env, subject))
    }

    pub fn count_items(&self) -> usize {
        self.0.len()
    }

    /// Forgets the views up to and including `view`.
    pub fn prune_views(&mut self, view: View) {
        self.0 = self.0.split_off(&view.next());
    }
}

impl HeadVotes {
    fn count_votes(&self) -> usize {
        self.notarize_signatures.len() + self.header_signatures.len()
    }

    /// Removes the invalid signatures that it meets.
    fn certify_head(
        &mut self,
        env: &mut Environment,
        subject: Attestation,
    ) -> Option<ViewCertificate> {
        loop {
            let committee = env.get_committee();
            let notarization = self.select_signatures(committee, subject)?;
            let [notarize_votes, header_votes] = notarization.list_votes();
            let certificate = if header_votes.signatures.is_empty() {
                Verified::verify_certificate(committee, Arc::new(notarize_votes.clone()))
                    .map(ViewCertificate::from)
            } else {
                Verified::verify_notarization(committee, notarization.clone()).map(Into::into)
            };
            if certificate.is_some() {
                return certificate;
            }
            let attestations = &notarization.attestations.signatures;
            let invalid_signers = [
                committee.find_invalid_signers(&notarize_votes.body, &notarize_votes.signatures),
                committee.find_invalid_signers(&header_votes.body, &header_votes.signatures),
                committee.find_invalid_signers(&subject, attestations),
            ]
            .concat();
            if invalid_signers.is_empty() {
                return None;
            }
            let Self { notarize_signatures, header_signatures, attestation_signatures } = self;
            for signatures in [notarize_signatures, header_signatures, attestation_signatures] {
                signatures.retain(|(signer, _)| !invalid_signers.contains(signer));
            }
            invalid_signers.into_iter().for_each(|signer| env.report_faulty(signer));
        }
    }

    fn select_signatures(
        &self,
        committee: &Committee,
        body: Attestation,
    ) -> Option<Arc<Notarization>> {
        let (quorum, majority) = (committee.get_quorum(), compute_majority(committee));
        let notarize_count = self.notarize_signatures.len().min(quorum);
        let headers = self.header_signatures.get(..quorum - notarize_count)?;
        let attestations =
            self.attestation_signatures.get(..majority.saturating_sub(notarize_count))?;
        let [notarize_signatures, header_signatures, signatures] =
            [&self.notarize_signatures[..notarize_count], headers, attestations].map(|selected| {
                let mut signatures = selected.to_vec();
                signatures.sort_unstable();
                signatures
            });
        let attestations = SignedByMany { body, signatures };
        Some(Arc::new(Notarization { attestations, notarize_signatures, header_signatures }))
    }
}
