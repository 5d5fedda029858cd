//! Values whose signatures have been verified.

use std::ops::Deref;
use std::sync::Arc;

use kiravale_types::{AbortCertificate, CertifiedHead, Committee, VoteCertificate, VoteKind};

use crate::BftProposal;

/// A value that passed the verification of its type. A clone shares the value.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) Arc<T>);

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> Verified<T> {
    /// Returns the value in the form that messages carry.
    pub fn to_shared(&self) -> Arc<T> {
        self.0.clone()
    }
}

impl Verified<VoteCertificate> {
    /// Verifies that `certificate` has the signatures of a quorum.
    pub fn verify_certificate(
        committee: &Committee,
        certificate: Arc<VoteCertificate>,
    ) -> Option<Self> {
        let is_valid = committee.verify_threshold(&certificate, committee.get_quorum());
        is_valid.then_some(Self(certificate))
    }

    /// Verifies `head`, and returns its commit certificate.
    pub fn verify_head(committee: &Committee, head: &CertifiedHead) -> Option<Self> {
        head.verify(committee).is_ok().then(|| Self(Arc::new(head.votes.clone())))
    }

    /// Trusts a certificate from this validator's own vote log or ledger, which was verified before
    /// it was stored. A log holds two certificates per block, too many to verify at each start.
    pub fn restore(certificate: Arc<VoteCertificate>) -> Self {
        Self(certificate)
    }
}

impl Verified<AbortCertificate> {
    /// A2: verifies the signatures of `certificate` and their number.
    pub fn verify_abort(committee: &Committee, certificate: Arc<AbortCertificate>) -> Option<Self> {
        certificate.verify(committee).then_some(Self(certificate))
    }
}

impl Verified<BftProposal> {
    /// Verifies that the propose vote of `proposal` covers all its fields.
    pub fn verify_proposal(committee: &Committee, proposal: Arc<BftProposal>) -> Option<Self> {
        let BftProposal { parent_view, head, ref block, vrf_proof, vote } = *proposal;
        let is_authentic = vote.body.kind == VoteKind::Propose
            && vote.body.digest
                == BftProposal::compute_digest(parent_view, head, block.is_some(), vrf_proof)
            && block.as_ref().is_none_or(|block| {
                block.header.compute_hash() == head && block.is_well_formed(committee)
            })
            && committee.verify(&vote);
        is_authentic.then_some(Self(proposal))
    }
}
