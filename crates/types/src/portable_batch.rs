//! The batch equation of ZIP-215 on curve25519-dalek, for processors without AVX-512 IFMA.
//!
//! It differs from ed25519-zebra's only in that a thread decompresses each key once, which saves a
//! fifth of the time (`journal/signature-verification.md`).

use std::cell::RefCell;
use std::collections::HashMap;

use curve25519_dalek::constants::ED25519_BASEPOINT_POINT;
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::traits::{IsIdentity, VartimeMultiscalarMul};
use curve25519_dalek::{EdwardsPoint, Scalar};
use sha2::{Digest, Sha512};

use crate::{PublicKey, Signature};

/// A full cache takes 1.6 MB, and is then cleared.
const MAX_CACHED_KEY_COUNT: usize = 7000;

/// Returns whether each signature is its key's signature of its message.
pub(crate) fn verify_signatures<'a>(
    items: impl ExactSizeIterator<Item = (&'a PublicKey, &'a Signature, Vec<u8>)>,
) -> bool {
    compute_sum(items).is_some_and(|sum| sum.mul_by_cofactor().is_identity())
}

/// Returns the sum of `z * (R + k * A - s * B)`, with a random 128-bit `z` for each signature, or
/// `None` if a point or a scalar does not decode.
fn compute_sum<'a>(
    items: impl ExactSizeIterator<Item = (&'a PublicKey, &'a Signature, Vec<u8>)>,
) -> Option<EdwardsPoint> {
    let mut key_scalars = HashMap::<_, Scalar>::with_capacity(items.len());
    let (mut terms, mut base_scalar) = (Vec::with_capacity(2 * items.len() + 1), Scalar::ZERO);
    for (key, signature, message) in items {
        let signature = ed25519_zebra::Signature::from_bytes(&signature.0);
        let (commitment, response) = (*signature.r_bytes(), *signature.s_bytes());
        let hash = Sha512::new().chain_update(commitment).chain_update(key.0).chain_update(message);
        let challenge = Scalar::from_bytes_mod_order_wide(&hash.finalize().into());
        let weight = Scalar::from(rand::random::<u128>());
        base_scalar -= weight * Scalar::from_canonical_bytes(response).into_option()?;
        *key_scalars.entry(key).or_default() += weight * challenge;
        terms.push((weight, CompressedEdwardsY(commitment).decompress()?));
    }
    for (key, scalar) in key_scalars {
        terms.push((scalar, decompress_key(key)?));
    }
    terms.push((base_scalar, ED25519_BASEPOINT_POINT));
    let (scalars, points) = (terms.iter().map(|term| &term.0), terms.iter().map(|term| &term.1));
    Some(EdwardsPoint::vartime_multiscalar_mul(scalars, points))
}

fn decompress_key(key: &PublicKey) -> Option<EdwardsPoint> {
    thread_local! {
        static POINTS: RefCell<HashMap<PublicKey, Option<EdwardsPoint>>> = RefCell::default();
    }
    POINTS.with_borrow_mut(|points| {
        if points.len() >= MAX_CACHED_KEY_COUNT {
            points.clear();
        }
        *points.entry(*key).or_insert_with(|| CompressedEdwardsY(key.0).decompress())
    })
}
