//! The offline proof that a stream's history is complete, or that the stream does not exist.

use std::collections::BTreeSet;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::{StreamError, StreamId, StreamKey, StreamState};
use crate::receipt::{SearchQuery, ServedContent, SignedReceipt};
use crate::{
    CertificateError, CertifiedHead, CommitCertificate, Committee, Position, StreamVersion,
};

/// The records of a stream up to a certified head. Their certificates prove versions 1 to v, and the
/// receipts of f + 1 validators prove that no later version precedes the head.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StreamProof {
    /// The format version, [`StreamProof::VERSION`].
    pub version: u8,
    /// The name of the stream, with its owner's prefix.
    pub name: String,
    /// The head up to which the history is complete, or `None` for an empty ledger.
    pub head: Option<Arc<CertifiedHead>>,
    /// The record of each version, in order.
    pub entries: Vec<CommitCertificate>,
    /// Searches for the stream from its last record to the end of `head`.
    pub receipts: Vec<SignedReceipt>,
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
    /// The newest validator set that the proof or the caller knows.
    pub committee: Arc<Committee>,
}

/// Why a [`StreamProof`] does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum StreamProofError {
    #[error("unsupported stream proof version {0}, expected 1")]
    Version(u8),
    #[error(transparent)]
    Name(#[from] StreamError),
    #[error(transparent)]
    Certificate(#[from] CertificateError),
    #[error("`entries` lacks the record that made version {0} of the stream before the head")]
    MissingVersion(StreamVersion),
    #[error("receipt {0} is not a validator's signed search from the last record to the head")]
    Receipt(usize),
    #[error("`receipts` has {count} distinct validators of one set, expected at least {expected}")]
    ReceiptCount { count: usize, expected: usize },
}

impl StreamProof {
    /// The only format version.
    pub const VERSION: u8 = 1;

    /// Verifies the proof. `known` may lack its set changes.
    pub fn verify(&self, known: &Arc<Committee>) -> Result<VerifiedStream, StreamProofError> {
        if self.version != Self::VERSION {
            return Err(StreamProofError::Version(self.version));
        }
        let committee = CommitCertificate::apply_set_changes(&self.set_changes, known.clone())?;
        let id = StreamKey::resolve_name(&self.name, &committee)?.get_id();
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
        self.check_signers(&committee)?;
        Ok(VerifiedStream { id, state, committee })
    }

    /// Returns the number of entries up to the head.
    pub fn get_end_position(&self) -> Position {
        Position(self.head.as_ref().map_or(0, |head| head.header.entry_count))
    }

    /// Fails unless the signers of the receipts include f + 1 validators of the head's set or of a later
    /// one. Each set has its own f faulty keys, so the signers of two sets do not add up.
    pub fn check_signers(&self, committee: &Committee) -> Result<(), StreamProofError> {
        let height = self.head.as_ref().map(|head| head.header.height).unwrap_or_default();
        let head_set = committee.get_set_at_height(height);
        let signers = BTreeSet::from_iter(self.receipts.iter().map(|receipt| receipt.signer));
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
