//! SHA-256 digests.

use borsh::BorshSerialize;
use sha2::{Digest as _, Sha256};

use crate::encoding::{define_byte_array, encode};

define_byte_array!(
    /// A SHA-256 digest.
    Digest,
    32
);

impl Digest {
    /// The digest field of a value that has no predecessor or no subject.
    pub const ZERO: Self = Self([0; 32]);

    /// Hashes `bytes`.
    pub fn hash_bytes(bytes: &[u8]) -> Self {
        Self(Sha256::digest(bytes).into())
    }

    /// Hashes the concatenation of `parts`.
    pub fn hash_parts(parts: &[&[u8]]) -> Self {
        let mut hasher = Sha256::new();
        for part in parts {
            hasher.update(part);
        }
        Self(hasher.finalize().into())
    }

    /// Hashes `domain`, a zero byte and the canonical encoding of `value`.
    pub fn hash_value<T: BorshSerialize + ?Sized>(domain: &str, value: &T) -> Self {
        Self::hash_parts(&[domain.as_bytes(), &[0], &encode(value)])
    }
}
