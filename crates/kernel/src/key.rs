//! A validator's private key. Outside this crate it signs everything except votes.

use kiravale_types::{
    Batch, BatchHeader, Complaint, Digest, FaultReport, LedgerMatch, PublicKey, RelayAssignment,
    Request, RequestContent, RequestError, SecretKey, Signable, Signed, ValidatorIndex, VrfInput,
    VrfProof,
};

use crate::LogIdentity;

/// Each signed type has its own domain tag (R4), so no public method yields the signature of a vote.
///
/// ```compile_fail,E0277
/// # use kiravale_types::{Digest, ValidatorIndex, Vote};
/// fn sign_vote(key: &kiravale_kernel::ValidatorKey, vote: Vote) {
///     key.sign_statement(vote, &Digest::ZERO, ValidatorIndex(0));
/// }
/// ```
#[derive(Debug, Clone)]
pub struct ValidatorKey(SecretKey);

/// A statement that no commit depends on, and that therefore needs no log record.
#[expect(private_bounds, reason = "no other crate may add a type")]
pub trait UnloggedStatement: Signable + Sealed {}

trait Sealed {}

impl Sealed for Complaint {}
impl Sealed for FaultReport {}
impl Sealed for LedgerMatch {}
impl Sealed for LogIdentity {}
impl Sealed for RelayAssignment {}
impl<T: Signable + Sealed> UnloggedStatement for T {}

impl From<SecretKey> for ValidatorKey {
    fn from(key: SecretKey) -> Self {
        Self(key)
    }
}

impl ValidatorKey {
    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        self.0.get_public_key()
    }

    /// Signs `body` as the validator `signer`.
    pub fn sign_statement<T: UnloggedStatement>(
        &self,
        body: T,
        ledger_id: &Digest,
        signer: ValidatorIndex,
    ) -> Signed<T> {
        Signed::sign(body, ledger_id, signer, &self.0)
    }

    /// Signs a batch of this validator's lane (L1).
    pub fn sign_batch(
        &self,
        header: BatchHeader,
        requests: &[Request],
        ledger_id: &Digest,
    ) -> Batch {
        Batch::sign(header, requests, ledger_id, &self.0)
    }

    /// Signs a system entry.
    pub fn sign_request(
        &self,
        ledger_id: Digest,
        content: &RequestContent,
    ) -> Result<Request, RequestError> {
        Request::sign(ledger_id, &self.0, content)
    }

    /// Computes the VRF proof for `input`, which gives a seal its seed.
    pub fn prove_vrf(&self, ledger_id: &Digest, input: &VrfInput) -> VrfProof {
        self.0.prove_vrf(ledger_id, input)
    }

    /// Returns the private key, for Byzantine behaviors.
    #[cfg(feature = "fault-injection")]
    pub fn expose_secret(&self) -> &SecretKey {
        &self.0
    }

    /// Signs a vote or another statement that this crate has checked.
    pub(crate) fn sign_checked<T: Signable>(
        &self,
        body: T,
        ledger_id: &Digest,
        signer: ValidatorIndex,
    ) -> Signed<T> {
        Signed::sign(body, ledger_id, signer, &self.0)
    }
}
