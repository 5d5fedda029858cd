//! R4: batch verification accepts exactly the signatures that single verification accepts.

use curve25519_dalek::constants::{ED25519_BASEPOINT_POINT, EIGHT_TORSION};
use curve25519_dalek::edwards::CompressedEdwardsY;
use curve25519_dalek::{EdwardsPoint, Scalar};
use kiravale_types::{PublicKey, SecretKey, Signature, SignatureBatch};
use proptest::prelude::*;
use sha2::{Digest, Sha512};

const MESSAGE: &[u8] = b"\x03tagbody";
/// Batches of these sizes reach the single, the portable and, where the processor has it, the
/// vectorized verifier.
const BATCH_SIZES: [usize; 3] = [1, 2, 9];

fn join_signature(commitment: [u8; 32], response: [u8; 32]) -> Signature {
    Signature::try_from(&[commitment, response].concat()[..]).unwrap()
}

/// Checks each case alone, and among valid signatures, and returns the results.
fn verify_both_ways(cases: &[(PublicKey, Signature)]) -> Vec<bool> {
    let expected: Vec<_> =
        cases.iter().map(|(key, signature)| key.verify(MESSAGE, signature)).collect();
    let valid_key = SecretKey::from_seed([1; 32]);
    let mut whole_batch = SignatureBatch::default();
    for ((key, signature), &is_valid) in cases.iter().zip(&expected) {
        for size in BATCH_SIZES {
            let mut batch = SignatureBatch::default();
            batch.push(key, "tag", b"body", signature);
            while batch.len() < size {
                batch.push(&valid_key.get_public_key(), "tag", b"body", &valid_key.sign(MESSAGE));
            }
            assert_eq!(
                batch.verify_all(),
                is_valid,
                "size {size}, key {key}, signature {signature}"
            );
        }
        whole_batch.push(key, "tag", b"body", signature);
    }
    assert_eq!(whole_batch.verify_each(), expected);
    expected
}

/// Returns the 8 canonical and 6 non-canonical encodings of the points of small order.
fn list_small_order_encodings() -> Vec<[u8; 32]> {
    let above_modulus = (0xed..=0xff).map(|low_byte| {
        let mut bytes = [0xff; 32];
        bytes[0] = low_byte;
        bytes
    });
    let canonical = EIGHT_TORSION.iter().map(|point| point.compress().0);
    let with_both_signs = canonical.chain(above_modulus).flat_map(|bytes| {
        let mut flipped = bytes;
        flipped[31] ^= 0x80;
        [bytes, flipped]
    });
    let is_small_order = |bytes: &[u8; 32]| {
        CompressedEdwardsY(*bytes).decompress().is_some_and(|point| point.is_small_order())
    };
    let mut encodings: Vec<_> = with_both_signs.filter(is_small_order).collect();
    encodings.sort_unstable();
    encodings.dedup();
    encodings
}

#[test]
fn small_order_cases_are_all_accepted() {
    let encodings = list_small_order_encodings();
    let pairs = encodings.iter().flat_map(|&key| {
        encodings
            .iter()
            .map(move |&commitment| (PublicKey(key), join_signature(commitment, [0; 32])))
    });
    assert_eq!(verify_both_ways(&pairs.collect::<Vec<_>>()), vec![true; 196]);
}

#[test]
fn torsion_components_are_accepted() {
    let (secret, nonce) = (Scalar::from(7u8), Scalar::from(11u8));
    let sign = |torsion: &EdwardsPoint| {
        let key = (secret * ED25519_BASEPOINT_POINT + torsion).compress().0;
        let commitment = (nonce * ED25519_BASEPOINT_POINT + EIGHT_TORSION[3]).compress().0;
        let challenge = Scalar::from_bytes_mod_order_wide(
            &Sha512::digest([&commitment, &key, MESSAGE].concat()).into(),
        );
        (PublicKey(key), join_signature(commitment, (nonce + challenge * secret).to_bytes()))
    };
    assert_eq!(verify_both_ways(&EIGHT_TORSION.each_ref().map(sign)), vec![true; 8]);
}

#[test]
fn response_equal_to_the_group_order_is_refused() {
    let mut group_order = (-Scalar::ONE).to_bytes();
    group_order[0] += 1;
    let identity = EIGHT_TORSION[0].compress().0;
    assert_eq!(
        verify_both_ways(&[(PublicKey(identity), join_signature(identity, group_order))]),
        [false]
    );
}

#[test]
fn errors_that_cancel_are_refused() {
    let key = SecretKey::from_seed([2; 32]);
    let signature = key.sign(MESSAGE).0;
    let response = Scalar::from_bytes_mod_order(*signature.last_chunk().unwrap());
    let cases = [response + Scalar::ONE, response - Scalar::ONE].map(|response| {
        (
            key.get_public_key(),
            join_signature(*signature.first_chunk().unwrap(), response.to_bytes()),
        )
    });
    assert_eq!(verify_both_ways(&cases), [false; 2]);
    assert_eq!(verify_both_ways(&cases.repeat(4)), [false; 8]);
}

proptest! {
    #[test]
    fn any_flipped_bit_is_refused(seed: [u8; 32], bit_index in 0usize..768) {
        let key = SecretKey::from_seed(seed);
        let original = (key.get_public_key(), key.sign(MESSAGE));
        let mut changed = original;
        *changed.0.0.iter_mut().chain(&mut changed.1.0).nth(bit_index / 8).unwrap() ^= 1 << (bit_index % 8);
        prop_assert_eq!(verify_both_ways(&[original, changed]), [true, false]);
    }
}
