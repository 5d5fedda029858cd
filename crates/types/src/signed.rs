//! Statements that validators sign.

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::encoding::encode;
use crate::{Digest, SecretKey, Signature, ValidatorIndex};

/// A statement with its own domain tag (R4).
pub trait Signable: BorshSerialize {
    /// The tag, unique among all signed types.
    const DOMAIN: &str;

    /// Returns whether signatures of this type are those of `bls_votes`.
    fn uses_bls() -> bool {
        false
    }

    /// Returns what follows the tag in the signed bytes: the ledger id and the canonical encoding.
    fn get_signed_body(&self, ledger_id: &Digest) -> Vec<u8> {
        encode(&(ledger_id, self))
    }

    /// Returns the signed bytes.
    fn get_signing_message(&self, ledger_id: &Digest) -> Vec<u8> {
        frame_message(Self::DOMAIN, &self.get_signed_body(ledger_id))
    }
}

/// Returns the length of `domain` as one byte, `domain`, which is under 128 bytes, and `body`.
pub(crate) fn frame_message(domain: &str, body: &[u8]) -> Vec<u8> {
    [&[domain.len() as u8], domain.as_bytes(), body].concat()
}

/// A statement with one validator's signature, which [`crate::Committee::verify`] checks.
#[derive(
    Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize,
)]
#[serde(deny_unknown_fields)]
pub struct Signed<T> {
    /// The statement.
    pub body: T,
    /// The validator that signed.
    pub signer: ValidatorIndex,
    /// The signature.
    pub signature: Signature,
}

/// A statement with several signatures, which [`crate::Committee::verify_threshold`] checks.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedByMany<T> {
    /// The statement.
    pub body: T,
    /// The signatures, in strictly increasing order of signer.
    pub signatures: Vec<(ValidatorIndex, Signature)>,
}

impl<T: Signable> Signed<T> {
    /// Signs `body` with `key`, which belongs to `signer`.
    pub fn sign(body: T, ledger_id: &Digest, signer: ValidatorIndex, key: &SecretKey) -> Self {
        let message = body.get_signing_message(ledger_id);
        let signature = if T::uses_bls() {
            crate::bls_votes::sign_message(key, &message)
        } else {
            key.sign(&message)
        };
        Self { body, signer, signature }
    }
}

impl<T: Clone + Signable> SignedByMany<T> {
    /// Returns the statement as `signer` signed it, if its signature is present.
    pub fn get_signed(&self, signer: ValidatorIndex) -> Option<Signed<T>> {
        let &(_, signature) = self.signatures.iter().find(|(index, _)| *index == signer)?;
        (!T::uses_bls()).then(|| Signed { body: self.body.clone(), signer, signature })
    }

    /// Iterates over the signers.
    pub fn iter_signers(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.signatures.iter().map(|&(signer, _)| signer)
    }
}
