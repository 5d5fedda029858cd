//! The validators of a ledger: quorum arithmetic and verification of their signatures.

use std::collections::HashSet;

use parking_lot::Mutex;

use crate::signed::frame_message;
use crate::{
    Digest, Genesis, PublicKey, Signable, Signature, SignatureBatch, Signed, SignedByMany,
    ValidatorIndex, VrfInput, VrfProof, VrfPublicKey,
};

/// Entries per generation of the cache of verified signatures.
const CACHE_GENERATION_SIZE: usize = 8192;

/// The validators' public keys, with a cache of the signatures already verified: one vote arrives
/// alone, in certificates and in abort histories.
#[derive(Debug)]
pub struct Committee {
    ledger_id: Digest,
    keys: Vec<(PublicKey, VrfPublicKey)>,
    hash: Digest,
    /// The current and the previous generation of digests of (key, signature, message).
    verified: Mutex<[HashSet<Digest>; 2]>,
}

impl Committee {
    /// Returns the committee that `genesis` defines.
    pub fn new(genesis: &Genesis) -> Self {
        let descriptors = genesis.members.iter().map(|member| &member.validator);
        let keys: Vec<_> = descriptors.map(|keys| (keys.public_key, keys.vrf_key)).collect();
        let hash = Digest::hash_value("kiravale/validator-set/v1", &keys);
        Self { ledger_id: genesis.compute_ledger_id(), keys, hash, verified: Mutex::default() }
    }

    /// Returns the ledger id.
    pub fn get_ledger_id(&self) -> &Digest {
        &self.ledger_id
    }

    /// Returns the validator-set hash that headers carry.
    pub fn get_hash(&self) -> Digest {
        self.hash
    }

    /// Returns n, the number of validators.
    pub fn get_size(&self) -> usize {
        self.keys.len()
    }

    /// Returns f, the number of faulty validators that the ledger tolerates.
    pub fn get_fault_limit(&self) -> usize {
        (self.get_size() - 1) / 3
    }

    /// Returns q = n - f. Two sets of this size share an honest validator.
    pub fn get_quorum(&self) -> usize {
        self.get_size() - self.get_fault_limit()
    }

    /// Returns f + 1. A set of this size contains an honest validator.
    pub fn get_weak_quorum(&self) -> usize {
        self.get_fault_limit() + 1
    }

    /// Iterates over all validators.
    pub fn iter_validators(&self) -> impl Iterator<Item = ValidatorIndex> + Clone + use<> {
        (0..self.keys.len() as u16).map(ValidatorIndex)
    }

    /// Returns whether `validator` is below the number of validators.
    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        validator.as_usize() < self.get_size()
    }

    /// Returns the key of `validator`.
    pub fn get_public_key(&self, validator: ValidatorIndex) -> Option<&PublicKey> {
        self.keys.get(validator.as_usize()).map(|(key, _)| key)
    }

    /// Returns the validator whose key is `key`.
    pub fn find_validator(&self, key: &PublicKey) -> Option<ValidatorIndex> {
        self.iter_validators().find(|&validator| self.get_public_key(validator) == Some(key))
    }

    /// Verifies one signed statement.
    pub fn verify<T: Signable>(&self, signed: &Signed<T>) -> bool {
        self.find_invalid_signers(&signed.body, &[(signed.signer, signed.signature)]).is_empty()
    }

    /// Returns whether `signed` holds valid signatures of at least `threshold` distinct validators,
    /// in increasing order, and no other signature.
    pub fn verify_threshold<T: Signable>(
        &self,
        signed: &SignedByMany<T>,
        threshold: usize,
    ) -> bool {
        (threshold..=self.get_size()).contains(&signed.signatures.len())
            && signed.signatures.is_sorted_by(|first, second| first.0 < second.0)
            && self.find_invalid_signers(&signed.body, &signed.signatures).is_empty()
    }

    /// Verifies `signatures` of `body` as one batch, and returns the signers of the invalid ones.
    pub fn find_invalid_signers<T: Signable>(
        &self,
        body: &T,
        signatures: &[(ValidatorIndex, Signature)],
    ) -> Vec<ValidatorIndex> {
        let body = body.get_signed_body(&self.ledger_id);
        let message = frame_message(T::DOMAIN, &body);
        let mut invalid_signers = Vec::new();
        let mut batch = SignatureBatch::default();
        let mut batched = Vec::new();
        for (signer, signature) in signatures {
            let Some(key) = self.get_public_key(*signer) else {
                invalid_signers.push(*signer);
                continue;
            };
            let cache_key = Digest::hash_parts(&[&key.0, &signature.0, &message]);
            if !self.is_cached(&cache_key) {
                batch.push(key, T::DOMAIN, &body, signature);
                batched.push((*signer, cache_key));
            }
        }
        for ((signer, cache_key), is_valid) in batched.into_iter().zip(batch.verify_each()) {
            if is_valid {
                self.insert_cached(cache_key);
            } else {
                invalid_signers.push(signer);
            }
        }
        invalid_signers
    }

    /// Returns whether `proof` is the VRF proof of `validator` for `input`.
    pub fn verify_vrf(
        &self,
        validator: ValidatorIndex,
        input: &VrfInput,
        proof: &VrfProof,
    ) -> bool {
        let Some((_, key)) = self.keys.get(validator.as_usize()) else { return false };
        let message = input.get_signing_message(&self.ledger_id);
        let cache_key = Digest::hash_parts(&[&key.0, &proof.0, &message]);
        if self.is_cached(&cache_key) {
            return true;
        }
        let is_valid = key.verify(&message, proof);
        if is_valid {
            self.insert_cached(cache_key);
        }
        is_valid
    }

    fn is_cached(&self, cache_key: &Digest) -> bool {
        self.verified.lock().iter().any(|generation| generation.contains(cache_key))
    }

    fn insert_cached(&self, cache_key: Digest) {
        let mut generations = self.verified.lock();
        if generations[0].len() >= CACHE_GENERATION_SIZE {
            generations.swap(0, 1);
            generations[0].clear();
        }
        generations[0].insert(cache_key);
    }
}
