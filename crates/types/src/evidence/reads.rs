//! Evidence that consists of a read receipt (T1).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Evidence, EvidenceError, Offense, require_offense};
use crate::governance::{RuleVersion, verify_member_proof};
use crate::receipt::{FalseRead, SearchQuery, ServedContent, Verdict};
use crate::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, Digest, Entry, Height,
    PositionRange, PublicKey,
};

/// A false receipt, and the head that dates it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseResponse {
    /// The receipt.
    pub read: FalseRead,
    /// The head whose hash the receipt echoes. Without it the receipt is dated at height 0.
    pub recent_head: Option<Arc<CertifiedHead>>,
}

/// A false receipt for the absence of a member's record.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseAbsence {
    /// The receipt and the omitted record.
    pub response: FalseResponse,
    /// The member proof of the record's signer (G6).
    pub member_proof: Vec<ProofEntry>,
    /// The head of all its entries. With a head each, the approvals of a large quorum would not fit.
    pub proof_head: Option<Arc<CertifiedHead>>,
}

/// A [`CommitCertificate`] without its head.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
#[allow(missing_docs)]
pub struct ProofEntry {
    pub entry: Entry,
    pub merkle_path: Vec<Digest>,
}

impl Evidence {
    /// Assembles evidence against the signer of a receipt without verifying it. `recent_head` is
    /// the head whose hash the reader sent.
    pub fn from_false_read(
        committee: &Committee,
        read: FalseRead,
        recent_head: Option<Arc<CertifiedHead>>,
    ) -> Self {
        Self {
            version: Self::VERSION,
            ledger_id: *committee.get_ledger_id(),
            accused: read.receipt.signer,
            offense: Offense::FalseResponse(Box::new(FalseResponse { read, recent_head })),
        }
    }

    /// Adds the `member_proof` of the omitted record's signer, if the receipt names a member. Its
    /// certificates must have one head.
    pub fn with_member_proof(self, member_proof: Vec<CommitCertificate>) -> Self {
        let proof_head = member_proof.first().map(|it| it.head.clone());
        let entries = member_proof.into_iter();
        let member_proof =
            entries.map(|it| ProofEntry { entry: it.entry, merkle_path: it.merkle_path }).collect();
        let offense = match self.offense {
            Offense::FalseResponse(response) if response.find_member_claim().is_some() => {
                Offense::FalseAbsence(Box::new(FalseAbsence {
                    response: *response,
                    member_proof,
                    proof_head,
                }))
            }
            offense => offense,
        };
        Self { offense, ..self }
    }
}

impl FalseAbsence {
    /// Returns the member that `member_proof` shows for the signer of the omitted record.
    pub(super) fn verify_member(
        &self,
        committee: &Committee,
    ) -> Result<Option<String>, EvidenceError> {
        let claim = self.response.find_member_claim();
        let (signer, _) =
            claim.ok_or(EvidenceError::NoOffense("no record of a member is omitted"))?;
        let certify = |ProofEntry { entry, merkle_path }| {
            Some(CommitCertificate::new(entry, merkle_path, self.proof_head.clone()?))
        };
        let proof: Option<Vec<_>> = self.member_proof.iter().cloned().map(certify).collect();
        let proof = proof.ok_or(EvidenceError::NoOffense("member_proof has no proof_head"))?;
        verify_member_proof(committee, signer, &proof).map_err(|error| match error {
            CertificateError::ValidatorSet(hash) => EvidenceError::UnknownValidatorSet(hash),
            _ => EvidenceError::NoOffense("member_proof is not valid"),
        })
    }
}

impl FalseResponse {
    /// Returns the signer of the omitted record, and the member that the receipt names.
    pub(super) fn find_member_claim(&self) -> Option<(&PublicKey, &str)> {
        Some((&self.read.omitted.as_ref()?.envelope.client, self.find_queried_member()?))
    }

    pub(super) fn find_queried_member(&self) -> Option<&str> {
        let ServedContent::Search(search) = &self.read.receipt.body.content else { return None };
        let SearchQuery::MemberRequest { member, .. } = &search.query else { return None };
        Some(member)
    }

    /// Returns a height whose header existed when the receipt was signed.
    pub(super) fn get_height(&self) -> Height {
        self.recent_head.as_ref().map(|head| head.header.height).unwrap_or_default()
    }

    pub(super) fn get_disputed_range(&self) -> PositionRange {
        let receipt = &self.read.receipt.body;
        let positions = match (receipt.verify_content(), &receipt.content, &self.read.omitted) {
            (Err(fault), ..) => fault.get_positions(),
            (_, ServedContent::Range(range), _) => Some(range.start.0..range.end.0),
            (_, ServedContent::Entry(entry), _) => Some(entry.position.0..entry.position.next().0),
            (.., omitted) => {
                omitted.as_ref().map(|entry| entry.position.0..entry.position.next().0)
            }
        };
        positions.unwrap_or_default().into()
    }

    /// With `block_rules`, a served head of an unknown validator set is a forgery.
    pub(super) fn verify(
        &self,
        evidence: &Evidence,
        committee: &Committee,
        signer_member: Option<&str>,
        block_rules: Option<RuleVersion>,
    ) -> Result<(), EvidenceError> {
        let receipt = &self.read.receipt;
        if receipt.signer != evidence.accused {
            return Err(EvidenceError::Signature);
        }
        if let Some(head) = &self.recent_head {
            let is_echoed = head.header.compute_hash() == receipt.body.recent_head;
            require_offense(is_echoed, "the receipt does not echo the hash of recent_head")?;
            head.verify(committee).map_err(|error| match error {
                CertificateError::ValidatorSet(hash) => EvidenceError::UnknownValidatorSet(hash),
                _ => EvidenceError::NoOffense("recent_head is not certified"),
            })?;
        }
        // The unknown set may instead be that of the omitted entry, which the accuser chose. Earlier
        // rules compare only its hash, which the accuser can copy from a served head of a retired set.
        let is_served_head_forged = |hash| {
            receipt.body.head.as_ref().zip(block_rules).is_some_and(|(head, rules)| {
                head.header.validator_set_hash == hash
                    && (rules <= RuleVersion::Fourth || head.verify(committee).is_err())
            })
        };
        match self.read.judge_with_member(committee, signer_member) {
            Verdict::Faulty(_) => Ok(()),
            Verdict::Undecided(hash) if is_served_head_forged(hash) => Ok(()),
            Verdict::Undecided(hash) => Err(EvidenceError::UnknownValidatorSet(hash)),
            Verdict::Unsigned => Err(EvidenceError::Signature),
            Verdict::Correct => Err(EvidenceError::NoOffense("the response is correct")),
        }
    }
}
