//! Evidence that consists of a read receipt (T1).

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Evidence, EvidenceError, Offense, require_offense};
use crate::receipt::{FalseRead, ServedContent, Verdict};
use crate::{CertificateError, CertifiedHead, Committee, Height, PositionRange};

/// A false receipt, and the head that dates it.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FalseResponse {
    /// The receipt.
    pub read: FalseRead,
    /// The head whose hash the receipt echoes. Without it the receipt is dated at height 0.
    pub recent_head: Option<Arc<CertifiedHead>>,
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
}

impl FalseResponse {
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

    /// With `is_history_complete`, a served head of an unknown validator set is a forgery.
    pub(super) fn verify(
        &self,
        evidence: &Evidence,
        committee: &Committee,
        is_history_complete: bool,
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
        let served_set = receipt.body.head.as_ref().map(|head| head.header.validator_set_hash);
        match self.read.judge_receipt(committee) {
            Verdict::Faulty(_) => Ok(()),
            // The unknown set may instead be that of the omitted entry, which the accuser chose.
            Verdict::Undecided(hash) if is_history_complete && served_set == Some(hash) => Ok(()),
            Verdict::Undecided(hash) => Err(EvidenceError::UnknownValidatorSet(hash)),
            Verdict::Unsigned => Err(EvidenceError::Signature),
            Verdict::Correct => Err(EvidenceError::NoOffense("the response is correct")),
        }
    }
}
