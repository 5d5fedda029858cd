//! The offline proof that a stream's history is complete, or that the stream does not exist.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{
    Reassignment, ReassignmentClaim, ReassignmentReceipt, StreamError, StreamId, StreamKey,
    StreamState,
};
use crate::receipt::{SearchQuery, ServedContent, SignedReceipt};
use crate::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, Position, PublicKey,
    StreamVersion,
};

/// The records of a stream up to a certified head. Their certificates prove versions 1 to v, and the
/// receipts of f + 1 validators prove that no later version precedes the head.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamProof {
    /// The format version: [`StreamProof::VERSION`], or 1 without `reassignment_receipts`.
    pub version: u8,
    /// The name of the stream, with its owner's prefix.
    pub name: String,
    /// The head up to which the history is complete, or `None` for an empty ledger.
    pub head: Option<Arc<CertifiedHead>>,
    /// The record of each version, in order.
    pub entries: Vec<CommitCertificate>,
    /// Searches for the stream from its last record to the end of `head`.
    pub receipts: Vec<SignedReceipt>,
    /// The equal claims of f + 1 validators about the stream's last reassignment before `head`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reassignment_receipts: Vec<ReassignmentReceipt>,
    /// The validator-set changes from the first.
    pub set_changes: Vec<CommitCertificate>,
}

/// What a valid [`StreamProof`] shows.
#[derive(Debug, Clone)]
pub struct VerifiedStream {
    /// The id of the stream.
    pub id: StreamId,
    /// Its state at the head, or `None` if it does not exist.
    pub state: Option<StreamState>,
    /// Its last reassignment before the head. A proof of version 1 omits it.
    pub last_reassignment: Option<Reassignment>,
    /// The newest validator set that the proof or the caller knows.
    pub committee: Arc<Committee>,
}

/// Why a [`StreamProof`] does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StreamProofError {
    #[error("unsupported stream proof version {0}, expected 1 or 2")]
    Version(u8),
    #[error(transparent)]
    Name(#[from] StreamError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("`entries` lacks the record that made version {0} of the stream before the head")]
    MissingVersion(StreamVersion),
    #[error("receipt {0} is not a validator's signed search from the last record to the head")]
    Receipt(usize),
    #[error(
        "reassignment receipt {0} is not a validator's signed claim for the head, equal to the others, in a proof of version 2"
    )]
    ReassignmentReceipt(usize),
    #[error(
        "a list of receipts has {count} distinct validators of one set, expected at least {expected}"
    )]
    ReceiptCount { count: usize, expected: usize },
}

impl StreamProof {
    /// The current format version.
    pub const VERSION: u8 = 2;

    /// Verifies the proof. `known` may lack its set changes.
    pub fn verify(&self, known: &Arc<Committee>) -> Result<VerifiedStream, StreamProofError> {
        if !(1..=Self::VERSION).contains(&self.version) {
            return Err(StreamProofError::Version(self.version));
        }
        let committee = CommitCertificate::apply_set_changes(&self.set_changes, known.clone())?;
        let key = match StreamKey::resolve_name(&self.name, &committee) {
            // Release 0.4.0 took the owner with the lowest id, which the error names.
            Err(StreamError::AmbiguousOwner(name)) if self.version == 1 => {
                StreamKey::resolve_name(&name, &committee)
            }
            result => result,
        };
        let id = key?.get_id();
        self.head.iter().try_for_each(|head| head.verify(&committee))?;
        let end = self.get_end_position();
        let (mut state, mut verified_head) = (None, self.head.as_ref());
        for (version, certificate) in (1..).map(StreamVersion).zip(&self.entries) {
            certificate.verify_request(&committee)?;
            if verified_head.replace(&certificate.head) != Some(&certificate.head) {
                certificate.head.verify(&committee)?;
            }
            certificate.verify_inclusion()?;
            state = certificate.entry.find_stream_state(&id);
            if !state.is_some_and(|it| it.version == version && it.last_position < end) {
                return Err(StreamProofError::MissingVersion(version));
            }
        }
        let last_position = state.map(|state| state.last_position);
        let is_valid = |receipt: &SignedReceipt| {
            let ServedContent::Search(search) = &receipt.body.content else { return false };
            (search.start, search.end) == (last_position.unwrap_or_default(), end)
                && search.query == SearchQuery::Stream(id)
                && search.positions == last_position.as_slice()
                && committee.find_member(&receipt.signer).is_some()
                && receipt.verify_signature(committee.get_ledger_id())
        };
        if let Some(index) = self.receipts.iter().position(|receipt| !is_valid(receipt)) {
            return Err(StreamProofError::Receipt(index));
        }
        let last = self.reassignment_receipts.first().and_then(|receipt| receipt.body.last);
        let claim = ReassignmentClaim { stream_id: id, end, last };
        let is_valid = |receipt: &ReassignmentReceipt| {
            self.version > 1
                && receipt.body == claim
                && claim.is_before_end()
                && committee.find_member(&receipt.signer).is_some()
                && receipt.verify_signature(committee.get_ledger_id())
        };
        if let Some(index) = self.reassignment_receipts.iter().position(|it| !is_valid(it)) {
            return Err(StreamProofError::ReassignmentReceipt(index));
        }
        self.check_signers(&committee)?;
        Ok(VerifiedStream { id, state, last_reassignment: last, committee })
    }

    /// Returns the number of entries up to the head.
    pub fn get_end_position(&self) -> Position {
        Position(self.head.as_ref().map_or(0, |head| head.header.entry_count))
    }

    /// Fails unless the signers of each list of receipts include f + 1 validators of the head's set or of a later
    /// one. Each set has its own f faulty keys, so the signers of two sets do not add up.
    pub fn check_signers(&self, committee: &Committee) -> Result<(), StreamProofError> {
        self.check_signer_count(self.receipts.iter().map(|it| it.signer).collect(), committee)?;
        if self.version == 1 {
            return Ok(());
        }
        let signers = self.reassignment_receipts.iter().map(|receipt| receipt.signer);
        self.check_signer_count(signers.collect(), committee)
    }

    fn check_signer_count(
        &self,
        signers: BTreeSet<PublicKey>,
        committee: &Committee,
    ) -> Result<(), StreamProofError> {
        let height = self.head.as_ref().map(|head| head.header.height).unwrap_or_default();
        let head_set = committee.get_set_at_height(height);
        let count_signers =
            |set: &Committee| signers.iter().filter_map(|key| set.find_validator(key)).count();
        let mut sets = committee.iter_sets().filter(|it| it.get_number() >= head_set.get_number());
        if sets.any(|set| count_signers(set) >= set.get_weak_quorum()) {
            return Ok(());
        }
        let (count, expected) = (count_signers(head_set), head_set.get_weak_quorum());
        Err(StreamProofError::ReceiptCount { count, expected })
    }
}
