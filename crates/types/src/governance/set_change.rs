//! The seal that changes the validator set (B8), and the file that lists such seals.

use std::error::Error;
use std::path::Path;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use super::{Addresses, ValidatorKeys};
use crate::encoding::{decode, parse_strict_json};
use crate::limits::{MAX_VALIDATOR_COUNT, MIN_VALIDATOR_COUNT};
use crate::text_file::{FileError, parse_large_text_file};
use crate::{CertificateError, CommitCertificate, Committee, EntryKind, Genesis, VrfProof};

/// The payload of an entry of kind [`EntryKind::SetChange`]: the only entry of the last block that
/// the outgoing set commits. The new set starts in BFT mode, two epochs later, so that BFT
/// epochs stay even.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SetChange {
    /// The number of the new set. The set of the genesis file has number 0.
    pub number: u64,
    /// The new set, in order of validator index.
    pub validators: Vec<SetMember>,
    /// The proposer's VRF proof for view 0, whose output is the next seed (C8).
    pub seed_proof: VrfProof,
}

/// One validator of a set.
#[derive(Debug, Clone, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize)]
pub struct SetMember {
    /// The name of its member. It is unique, and never changes.
    pub name: String,
    /// Its keys.
    #[serde(flatten)]
    pub keys: ValidatorKeys,
    /// `None` while its addresses are those of the genesis file, which the ledger does not record.
    #[serde(flatten)]
    pub addresses: Option<Addresses>,
}

/// Every change of the validator set since genesis. With the genesis file it is all that offline
/// verification needs.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSetHistory {
    /// The format version, [`ValidatorSetHistory::VERSION`].
    pub version: u8,
    /// For each [`SetChange`] in order, the outgoing set's certificate.
    pub changes: Vec<CommitCertificate>,
}

/// Why a validator-set change does not verify.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs)]
pub enum SetChangeError {
    #[error("unsupported validator-set history version {0}, expected {expected}", expected = ValidatorSetHistory::VERSION)]
    Version(u8),
    #[error("the certificate of validator set {0} does not verify")]
    Certificate(u64, #[source] CertificateError),
    #[error("the certificate does not prove a seal that starts validator set {0}")]
    NotNextSet(u64),
}

impl SetChange {
    /// Returns f + 1 of the new set.
    pub fn get_weak_quorum(&self) -> usize {
        self.validators.len() - crate::committee::compute_quorum(self.validators.len()) + 1
    }

    /// Verifies that `certificate` proves the seal that retires `outgoing`, and decodes it.
    pub(crate) fn verify_certificate(
        outgoing: &Committee,
        certificate: &CommitCertificate,
    ) -> Result<Self, SetChangeError> {
        let number = outgoing.get_number() + 1;
        certificate
            .verify_entry(outgoing)
            .map_err(|error| SetChangeError::Certificate(number, error))?;
        let (entry, header) = (&certificate.entry, &certificate.head.header);
        let is_seal = entry.request.get_kind() == EntryKind::SetChange
            && entry.height == header.height
            && header.height >= outgoing.get_first_height();
        let change = decode::<Self>(entry.request.get_payload()).ok().filter(|change| {
            is_seal
                && change.number == number
                && (MIN_VALIDATOR_COUNT..=MAX_VALIDATOR_COUNT).contains(&change.validators.len())
        });
        change.ok_or(SetChangeError::NotNextSet(number))
    }
}

impl ValidatorSetHistory {
    /// The current format version.
    pub const VERSION: u8 = 1;
    /// The conventional name of the file.
    pub const FILE_NAME: &str = "validator-sets.json";
    /// The file grows with every change. [`Self::check_file_length`] bounds an edited one.
    pub const MAX_FILE_BYTES: usize = 2 << 30;

    /// Returns the changes that led to `committee`.
    pub fn from_committee(committee: &Committee) -> Self {
        Self { version: Self::VERSION, changes: committee.get_changes_after(0) }
    }

    /// Verifies every change, and returns the newest set.
    pub fn build_committee(&self, genesis: &Genesis) -> Result<Arc<Committee>, SetChangeError> {
        self.extend_committee(Arc::new(Committee::new(genesis)))
    }

    /// Extends `known` by the changes in the file at `path`, if that exists.
    pub fn load_committee(path: &Path, known: Arc<Committee>) -> Result<Arc<Committee>, FileError> {
        if path.try_exists().is_ok_and(|exists| !exists) {
            return Ok(known);
        }
        Self::check_file_length(path, known.clone())
            .map_err(|error| FileError { path: path.to_owned(), source: error.into() })?;
        parse_large_text_file(
            path,
            Self::MAX_FILE_BYTES,
            |text| -> Result<_, Box<dyn Error + Send + Sync>> {
                Ok(parse_strict_json::<Self>(text)?.extend_committee(known)?)
            },
        )
    }

    /// Verifies the changes after `known`, and returns the newest set.
    pub fn extend_committee(
        &self,
        known: Arc<Committee>,
    ) -> Result<Arc<Committee>, SetChangeError> {
        if self.version != Self::VERSION {
            return Err(SetChangeError::Version(self.version));
        }
        let mut changes = self.changes.iter().skip(known.get_number() as usize);
        changes.try_fold(known, |committee, change| committee.apply_change(change))
    }
}
