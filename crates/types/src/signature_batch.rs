//! ZIP-215 batch verification of Ed25519 signatures, with each public key decompressed once per
//! process. It accepts exactly what [`PublicKey::verify`] accepts (R4).
//!
//! With a random 128-bit `z` per signature, and `k = SHA-512(R || A || message)`, the check is
//! `[8](sum of [z]R + [z k]A - [z s]B) = 0`.

use std::collections::HashMap;
use std::sync::LazyLock;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use parking_lot::RwLock;
use rand::RngExt;
use sha2::{Digest as _, Sha512};

use crate::limits::MAX_REGISTERED_KEY_COUNT;
use crate::{PublicKey, Signature};

/// A faulty peer can present any number of keys, so the cache starts again at this size.
const MAX_CACHED_KEY_COUNT: usize = 2 * MAX_REGISTERED_KEY_COUNT;

static DECOMPRESSED_KEYS: LazyLock<RwLock<HashMap<PublicKey, EdwardsPoint>>> =
    LazyLock::new(RwLock::default);

/// Signatures that are verified together, at a half to a fifth of the cost of verifying each.
#[derive(Default)]
pub struct SignatureBatch(Vec<Item>);

struct Item {
    key: PublicKey,
    signature: Signature,
    challenge: Scalar,
}

impl SignatureBatch {
    /// Adds one signature.
    pub fn push(&mut self, key: &PublicKey, message: &[u8], signature: &Signature) {
        let hasher = Sha512::new()
            .chain_update(&signature.0[..32])
            .chain_update(key.0)
            .chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hasher.finalize().into());
        self.0.push(Item { key: *key, signature: *signature, challenge });
    }

    /// Returns the number of signatures.
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns whether the batch holds no signature.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns whether every signature is valid.
    pub fn verify_all(&self) -> bool {
        verify_items(&self.0)
    }

    /// Returns the validity of each signature, in insertion order.
    pub fn verify_each(&self) -> Vec<bool> {
        if self.verify_all() {
            return vec![true; self.len()];
        }
        self.0.chunks(1).map(verify_items).collect()
    }
}

fn verify_items(items: &[Item]) -> bool {
    items.is_empty()
        || compute_combination(items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns `None` if a point does not decompress or a scalar is not canonical.
fn compute_combination(items: &[Item]) -> Option<EdwardsPoint> {
    let mut scalars = Vec::with_capacity(2 * items.len() + 1);
    let mut points = Vec::with_capacity(2 * items.len() + 1);
    let mut key_scalars = HashMap::<PublicKey, Scalar>::with_capacity(items.len());
    let mut base_scalar = Scalar::ZERO;
    let mut generator = rand::rng();
    for Item { key, signature, challenge } in items {
        let (commitment, response) = (signature.0.first_chunk()?, signature.0.last_chunk()?);
        let weight = Scalar::from(generator.random::<u128>());
        base_scalar -= weight * Scalar::from_canonical_bytes(*response).into_option()?;
        *key_scalars.entry(*key).or_default() += weight * challenge;
        scalars.push(weight);
        points.push(CompressedEdwardsY(*commitment).decompress()?);
    }
    for (key, scalar) in key_scalars {
        scalars.push(scalar);
        points.push(decompress_key(&key)?);
    }
    scalars.push(base_scalar);
    points.push(ED25519_BASEPOINT_POINT);
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    if let Some(point) = DECOMPRESSED_KEYS.read().get(key) {
        return Some(*point);
    }
    let point = CompressedEdwardsY(key.0).decompress()?;
    let mut keys = DECOMPRESSED_KEYS.write();
    if keys.len() >= MAX_CACHED_KEY_COUNT {
        keys.clear();
    }
    keys.insert(*key, point);
    Some(point)
}
