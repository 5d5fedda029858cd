//! Certified heads and commit certificates, and their offline verification.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::governance::verify_member_proof;
use crate::{
    Committee, Digest, Entry, Header, Height, Position, RequestError, VoteCertificate, VoteKind,
    merkle,
};

/// A header with the votes that commit it and its ancestors (O3, B4).
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CertifiedHead {
    /// The header.
    pub header: Header,
    /// The votes for its hash.
    pub votes: VoteCertificate,
}

/// The proof that an entry is committed at its position. It verifies from the genesis file and the
/// validator-set changes before it. Version 2, which exists only as JSON, holds those changes and
/// also proves the signer's member.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitCertificate {
    /// The format version, [`CommitCertificate::VERSION`] or [`CommitCertificate::ATTRIBUTED_VERSION`].
    pub version: u8,
    /// The entry.
    pub entry: Entry,
    /// The RFC 6962 audit path from the entry's leaf to the head's root.
    pub merkle_path: Vec<Digest>,
    /// A head that covers the entry.
    pub head: Arc<CertifiedHead>,
    /// In version 2, the member whose key signed the entry.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub member: Option<String>,
    /// In version 2, the governance entries that prove `member` (G6).
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub member_proof: Vec<CommitCertificate>,
    /// In version 2, the validator-set changes before its heads.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub set_changes: Vec<CommitCertificate>,
}

/// Why certified data does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum CertificateError {
    #[error(
        "unsupported certificate version {0}, expected 1 without member, member_proof and set_changes, or 2"
    )]
    Version(u8),
    #[error(
        "header names validator set {0}, which is not the newest set of the genesis file and the known validator-set changes"
    )]
    ValidatorSet(Digest),
    #[error("header names a validator set that does not commit the block at height {0}")]
    RetiredValidatorSet(Height),
    #[error("the votes are not for the header's hash")]
    OtherHeader,
    #[error("{count} {kind:?} votes do not commit a block")]
    NotCommitting { kind: VoteKind, count: usize },
    #[error("a vote has an invalid signature or a repeated signer, or is for another ledger")]
    VoteSignature,
    #[error("the Merkle proof does not prove the entry at position {0} under the header's root")]
    MerkleProof(Position),
    #[error("the entry at position {0} does not continue the proof of the signer's member")]
    MemberProof(Position),
    #[error("the member that the certificate names is not the one that it proves")]
    Member,
    #[error("item {0} of set_changes does not prove the next validator set")]
    SetChange(u64),
    #[error(transparent)]
    Request(#[from] RequestError),
}

impl CertifiedHead {
    /// Verifies that the votes commit the header, and are those of the set that is current at its height.
    pub fn verify(&self, newest_set: &Committee) -> Result<(), CertificateError> {
        let Header { height, validator_set_hash, .. } = self.header;
        let committee = newest_set.get_set_at_height(height);
        if validator_set_hash != committee.get_hash() {
            // A later set may have the keys of a retired one, so only the height decides.
            let may_be_later_set = height >= newest_set.get_first_height();
            return Err(if may_be_later_set {
                CertificateError::ValidatorSet(validator_set_hash)
            } else {
                CertificateError::RetiredValidatorSet(height)
            });
        }
        if self.votes.body.digest != self.header.compute_hash() {
            return Err(CertificateError::OtherHeader);
        }
        if !self.votes.is_committing(committee) {
            let (kind, count) = (self.votes.body.kind, self.votes.signatures.len());
            return Err(CertificateError::NotCommitting { kind, count });
        }
        if !committee.verify_threshold(&self.votes, committee.get_quorum()) {
            return Err(CertificateError::VoteSignature);
        }
        Ok(())
    }
}

impl CommitCertificate {
    /// The version that validators send.
    pub const VERSION: u8 = 1;
    /// The version that names the member.
    pub const ATTRIBUTED_VERSION: u8 = 2;

    /// Assembles a certificate without verifying it.
    pub fn new(entry: Entry, merkle_path: Vec<Digest>, head: Arc<CertifiedHead>) -> Self {
        let (member, member_proof, set_changes) = Default::default();
        Self { version: Self::VERSION, entry, merkle_path, head, member, member_proof, set_changes }
    }

    /// Returns the certificate in version 2, without verifying it. `committee` must know its heads.
    pub fn with_member(
        self,
        member: Option<String>,
        member_proof: Vec<Self>,
        committee: &Committee,
    ) -> Self {
        let heights = member_proof.iter().map(|it| it.head.header.height);
        let newest_set =
            committee.get_set_at_height(heights.fold(self.head.header.height, Height::max));
        // A candidate signs its Match with a key that only a later set has.
        let key = self.entry.request.get_client();
        let naming_sets = committee
            .iter_sets()
            .take_while(|set| member.is_some() && set.get_number() >= newest_set.get_number());
        let naming_set = naming_sets.take_while(|set| set.find_member_name(&key).is_some()).last();
        let set_changes = naming_set.unwrap_or(newest_set).get_changes_after(0);
        Self { version: Self::ATTRIBUTED_VERSION, member, member_proof, set_changes, ..self }
    }

    /// Returns the certificate in version 1 if that proves as much, so that every release reads it.
    pub fn into_lowest_version(self) -> Self {
        let has_proofs = !self.member_proof.is_empty() || !self.set_changes.is_empty();
        if has_proofs { self } else { Self::new(self.entry, self.merkle_path, self.head) }
    }

    /// Verifies `set_changes`, and returns the newest of their sets and `known`.
    pub fn extend_committee(
        &self,
        known: Arc<Committee>,
    ) -> Result<Arc<Committee>, CertificateError> {
        Self::apply_set_changes(&self.set_changes, known)
    }

    /// Like [`CommitCertificate::extend_committee`], for any `set_changes` from the first.
    pub(crate) fn apply_set_changes(
        set_changes: &[Self],
        known: Arc<Committee>,
    ) -> Result<Arc<Committee>, CertificateError> {
        (0..).zip(set_changes).try_fold(known, |committee, (index, change)| {
            let next = match index < committee.get_number() {
                true => change.verify_entry(&committee).ok().map(|()| committee),
                false => committee.apply_change(change).ok(),
            };
            next.ok_or(CertificateError::SetChange(index))
        })
    }

    /// Verifies the votes, the Merkle path, the payload and the client's signature, and in version 2
    /// the validator-set changes and the member.
    pub fn verify(&self, committee: &Committee) -> Result<(), CertificateError> {
        if self.version != Self::ATTRIBUTED_VERSION {
            return self.verify_entry(committee);
        }
        let committee = self.extend_committee(Arc::new(committee.clone()))?;
        Self::new(self.entry.clone(), self.merkle_path.clone(), self.head.clone())
            .verify_entry(&committee)?;
        let key = self.entry.request.get_client();
        let member = verify_member_proof(&committee, &key, &self.member_proof)?;
        // Its writer may not have known the later set that names the member.
        let may_omit_member = self.member_proof.is_empty()
            && committee
                .get_set_at_height(self.head.header.height)
                .find_member_name(&key)
                .is_none();
        let is_valid = member == self.member || (self.member.is_none() && may_omit_member);
        is_valid.then_some(()).ok_or(CertificateError::Member)
    }

    /// Like [`CommitCertificate::verify`], but only for version 1.
    pub(crate) fn verify_entry(&self, committee: &Committee) -> Result<(), CertificateError> {
        self.verify_request(committee)?;
        self.head.verify(committee)?;
        self.verify_inclusion()
    }

    /// Verifies that the version is 1, and the payload and the client's signature.
    pub(crate) fn verify_request(&self, committee: &Committee) -> Result<(), CertificateError> {
        if self.version != Self::VERSION
            || self.member.is_some()
            || !self.member_proof.is_empty()
            || !self.set_changes.is_empty()
        {
            return Err(CertificateError::Version(self.version));
        }
        Ok(self.entry.request.verify(committee.get_ledger_id())?)
    }

    /// Verifies the Merkle path alone, for a caller that has verified the head and the payload.
    pub fn verify_inclusion(&self) -> Result<(), CertificateError> {
        let Header { entry_count, tree_root, .. } = &self.head.header;
        let (leaf_hash, position) = (self.entry.compute_leaf_hash(), self.entry.position);
        let path = &self.merkle_path;
        if merkle::verify_inclusion_proof(leaf_hash, position.0, path, *entry_count, tree_root) {
            Ok(())
        } else {
            Err(CertificateError::MerkleProof(position))
        }
    }
}
