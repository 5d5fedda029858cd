//! C2, C3: attestations, and the certificates that end a view.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{
    Committee, Digest, Epoch, Signable, Signature, SignedByMany, ValidatorIndex, ValidatorSet,
    View, Vote, VoteCertificate, VoteKind,
};

use crate::Verified;

/// The statement that the signer has checked, built and synced `head` and its ancestors. It has no
/// high-water mark, and never counts as a vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub struct Attestation {
    /// The epoch of the proposal.
    pub epoch: Epoch,
    /// Its view.
    pub view: View,
    /// Its head.
    pub head: Digest,
}

/// The votes of a quorum and the attestations of a majority, for one view and head. A notarize vote
/// counts as both. Each list is in strictly increasing order of signer.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Notarization {
    /// The view and head, with the signatures of the separate attestations.
    pub attestations: SignedByMany<Attestation>,
    /// The signatures of the notarize votes.
    pub notarize_signatures: Signatures,
    /// The signatures of the header votes.
    pub header_signatures: Signatures,
}

type Signatures = Vec<(ValidatorIndex, Signature)>;

/// A certificate that ends a view.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum ViewCertificate {
    /// A quorum of notarize, nullify or finalize votes.
    Uniform(Verified<VoteCertificate>),
    /// A notarization with header votes.
    Mixed(Verified<Notarization>),
}

/// C3: returns m = floor(n / 2) + 1, the number of validators that store a notarized head.
pub fn compute_majority(committee: &Committee) -> usize {
    committee.get_size() / 2 + 1
}

impl Signable for Attestation {
    const DOMAIN: &str = "kiravale/attestation/v1";
}

impl Attestation {
    /// Returns the attestation of the view and head of `vote`.
    pub fn from_vote(vote: &Vote) -> Self {
        Self { epoch: vote.epoch, view: View(vote.round), head: vote.digest }
    }

    /// Returns the vote of `kind` for the same view and head.
    pub fn to_vote(self, kind: VoteKind) -> Vote {
        Vote { kind, epoch: self.epoch, round: self.view.0, digest: self.head }
    }
}

impl Notarization {
    /// Returns the notarize votes and the header votes.
    pub fn list_votes(&self) -> [SignedByMany<Vote>; 2] {
        [
            (VoteKind::Notarize, &self.notarize_signatures),
            (VoteKind::Header, &self.header_signatures),
        ]
        .map(|(kind, signatures)| SignedByMany {
            body: self.attestations.body.to_vote(kind),
            signatures: signatures.clone(),
        })
    }

    /// Returns whether the signers are in range, and are a quorum of voters and a majority of attesters.
    /// It verifies no signature.
    pub fn is_well_formed(&self, committee: &Committee) -> bool {
        let has_signers = |others: &Signatures, threshold: usize| {
            let signatures = || self.notarize_signatures.iter().chain(others);
            signatures().all(|&(signer, _)| committee.contains(signer))
                && ValidatorSet::from_iter(signatures().map(|&(signer, _)| signer)).len()
                    == signatures().count()
                && signatures().count() >= threshold
        };
        has_signers(&self.header_signatures, committee.get_quorum())
            && has_signers(&self.attestations.signatures, compute_majority(committee))
    }
}

impl Verified<Notarization> {
    /// C3: verifies the signatures of `notarization` and their numbers.
    pub fn verify_notarization(
        committee: &Committee,
        notarization: Arc<Notarization>,
    ) -> Option<Self> {
        let is_valid = notarization.is_well_formed(committee)
            && notarization.list_votes().iter().all(|votes| committee.verify_threshold(votes, 0))
            && committee.verify_threshold(&notarization.attestations, 0);
        is_valid.then_some(Self(notarization))
    }

    /// Like [`Verified::restore`].
    pub fn restore_notarization(notarization: Arc<Notarization>) -> Self {
        Self(notarization)
    }
}

impl ViewCertificate {
    /// Returns the certified statement. That of every notarization has the kind `Notarize`.
    pub fn get_vote(&self) -> Vote {
        match self {
            Self::Uniform(votes) => votes.body,
            Self::Mixed(notarization) => notarization.attestations.body.to_vote(VoteKind::Notarize),
        }
    }

    /// Returns the validators that store the head, if this is a notarization. The signers of a
    /// finalization may all lack it.
    pub fn list_attesters(&self) -> Option<ValidatorSet> {
        match self {
            Self::Uniform(votes) => {
                (votes.body.kind == VoteKind::Notarize).then(|| votes.iter_signers().collect())
            }
            Self::Mixed(notarization) => {
                let voters = notarization.notarize_signatures.iter().map(|&(signer, _)| signer);
                Some(voters.chain(notarization.attestations.iter_signers()).collect())
            }
        }
    }
}

impl From<Verified<VoteCertificate>> for ViewCertificate {
    fn from(votes: Verified<VoteCertificate>) -> Self {
        Self::Uniform(votes)
    }
}

impl From<Verified<Notarization>> for ViewCertificate {
    fn from(notarization: Verified<Notarization>) -> Self {
        Self::Mixed(notarization)
    }
}
