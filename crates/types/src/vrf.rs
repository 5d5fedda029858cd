//! The verifiable random function that yields the seed of C8: the hash of a BLS12-381 signature, which is
//! unique for a key and an input.

use blst::BLST_ERROR;
use blst::min_sig as bls;
use borsh::BorshSerialize;

use crate::encoding::define_byte_array;
use crate::{Digest, Epoch, SecretKey, Signable, View};

const CIPHERSUITE: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_NUL_";

define_byte_array!(
    /// A compressed BLS12-381 G2 public key.
    VrfPublicKey,
    96
);
define_byte_array!(
    /// A compressed BLS12-381 G1 signature.
    VrfProof,
    48
);

/// The input of the function. View 0 yields the seed that a seal passes to later epochs.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct VrfInput {
    /// The current epoch.
    pub epoch: Epoch,
    /// The view that the proposal is for, or view 0.
    pub view: View,
    /// The seed of the last committed seal.
    pub seed: Digest,
}

impl Signable for VrfInput {
    const DOMAIN: &str = "kiravale/vrf/v1";
}

impl SecretKey {
    /// Returns the public half of the VRF key, which is derived from this key's seed.
    pub fn get_vrf_public_key(&self) -> VrfPublicKey {
        VrfPublicKey(self.derive_vrf_key().sk_to_pk().compress())
    }

    /// Evaluates the function.
    pub fn prove_vrf(&self, ledger_id: &Digest, input: &VrfInput) -> VrfProof {
        let message = input.get_signing_message(ledger_id);
        VrfProof(self.derive_vrf_key().sign(&message, CIPHERSUITE, &[]).compress())
    }

    fn derive_vrf_key(&self) -> bls::SecretKey {
        bls::SecretKey::key_gen(self.0.as_bytes(), b"kiravale/vrf-key/v1")
            .expect("the seed has the required 32 bytes")
    }
}

impl VrfPublicKey {
    /// Returns whether the key is in the prime-order subgroup and is not the identity.
    pub fn is_registrable(&self) -> bool {
        bls::PublicKey::key_validate(&self.0).is_ok()
    }

    /// The key must be registrable.
    pub(crate) fn verify(&self, message: &[u8], proof: &VrfProof) -> bool {
        let (Ok(key), Ok(signature)) =
            (bls::PublicKey::uncompress(&self.0), bls::Signature::uncompress(&proof.0))
        else {
            return false;
        };
        signature.verify(true, message, CIPHERSUITE, &[], &key, false) == BLST_ERROR::BLST_SUCCESS
    }
}

impl VrfProof {
    /// Returns the pseudorandom output.
    pub fn get_output(&self) -> Digest {
        Digest::hash_value("kiravale/vrf-output/v1", self)
    }
}
