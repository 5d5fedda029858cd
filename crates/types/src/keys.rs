//! Ed25519 keys and signatures. Verification follows ZIP-215 (R4).

use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_dalek::VerifyingKey;
use ed25519_dalek::hazmat::{ExpandedSecretKey, raw_sign};
use ed25519_zebra::{SigningKey, VerificationKey};
use rand::TryRng;
use rand::rngs::SysRng;

use crate::encoding::define_byte_array;

define_byte_array!(
    /// An Ed25519 public key.
    PublicKey,
    32
);
define_byte_array!(
    /// An Ed25519 signature.
    Signature,
    64
);

/// An Ed25519 private key. Its `Debug` output shows only the public key.
#[derive(Clone)]
pub struct SecretKey(pub(crate) SigningKey);

/// A [`SecretKey`] whose signatures differ from those of every other copy, and verify alike.
pub struct RandomizedKey {
    secret: ExpandedSecretKey,
    /// It must be that of `secret`: signatures under two public keys would reveal the scalar.
    public_key: VerifyingKey,
}

impl PublicKey {
    /// Returns whether `signature` is this key's signature of `message`.
    pub fn verify(&self, message: &[u8], signature: &Signature) -> bool {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        VerificationKey::try_from(self.0).and_then(|key| key.verify(&signature, message)).is_ok()
    }

    /// Returns whether the key is a curve point that is not of small order. Anyone can sign for a
    /// small-order key, so registration refuses it (R4).
    pub fn is_registrable(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| !point.is_small_order())
    }
}

impl SecretKey {
    /// Generates a key from the operating system's entropy. A generator in the process would give
    /// two children of a fork the same key.
    pub fn generate() -> Self {
        let mut seed = [0; 32];
        SysRng.try_fill_bytes(&mut seed).expect("the operating system provides entropy");
        Self::from_seed(seed)
    }

    /// Returns the key with the given RFC 8032 seed.
    pub fn from_seed(seed: [u8; 32]) -> Self {
        Self(SigningKey::from_bytes(&seed))
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.0.verification_key().into())
    }

    /// Signs `message`, which must start with a domain tag (R4).
    pub fn sign(&self, message: &[u8]) -> Signature {
        Signature(self.0.sign(message).to_bytes())
    }
}

impl RandomizedKey {
    /// Mixes entropy into the secret prefix that RFC 8032 hashes with each message to get its nonce.
    /// The prefix stays secret even if that entropy is predictable.
    pub fn new(key: &SecretKey) -> Self {
        let mut secret = ExpandedSecretKey::from(&key.0.to_bytes());
        secret.hash_prefix.iter_mut().for_each(|byte| *byte ^= rand::random::<u8>());
        Self { public_key: VerifyingKey::from(&secret), secret }
    }

    /// Returns the public key.
    pub fn get_public_key(&self) -> PublicKey {
        PublicKey(self.public_key.to_bytes())
    }

    /// Like [`SecretKey::sign`].
    pub fn sign_message(&self, message: &[u8]) -> Signature {
        Signature(raw_sign::<sha2::Sha512>(&self.secret, message, &self.public_key).to_bytes())
    }
}

impl std::fmt::Debug for SecretKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "SecretKey(public_key: {})", self.get_public_key())
    }
}
