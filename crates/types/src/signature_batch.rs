//! Batch verification of Ed25519 signatures. Both verifiers follow ZIP-215, so a batch accepts
//! exactly what [`PublicKey::verify`] accepts (R4).

use std::ops::Range;

use commonware_codec::{Copying, DecodeExt};
use commonware_cryptography::{BatchEntry, BatchVerifier};
use commonware_cryptography_curve25519::signing as vectorized;
use commonware_parallel::Sequential;

use crate::portable_batch::verify_signatures;
use crate::signed::frame_message;
use crate::{PublicKey, Signature};

/// The vectorized verifier works on eight points at a time, and is slower for fewer signatures.
const MIN_VECTORIZED_COUNT: usize = 5;

/// Signatures that are verified together, at a half to a tenth of the cost of verifying each.
#[derive(Default)]
pub struct SignatureBatch {
    items: Vec<Item>,
    /// The bodies of all items, concatenated.
    bodies: Vec<u8>,
}

struct Item {
    key: PublicKey,
    signature: Signature,
    domain: &'static str,
    body: Range<usize>,
    /// Whether it shares the result of the previous item.
    is_extension: bool,
}

impl SignatureBatch {
    /// Adds the signature of `body` under the domain tag `domain`.
    pub fn push(
        &mut self,
        key: &PublicKey,
        domain: &'static str,
        body: &[u8],
        signature: &Signature,
    ) {
        let start = self.bodies.len();
        self.bodies.extend_from_slice(body);
        self.items.push(Item {
            key: *key,
            signature: *signature,
            domain,
            body: start..self.bodies.len(),
            is_extension: false,
        });
    }

    /// Adds a signature without which the last pushed one counts as invalid.
    pub(crate) fn extend_last(
        &mut self,
        key: &PublicKey,
        domain: &'static str,
        body: &[u8],
        signature: &Signature,
    ) {
        self.push(key, domain, body, signature);
        self.items.last_mut().expect("an item was pushed").is_extension = true;
    }

    /// Returns the number of signatures.
    pub fn len(&self) -> usize {
        self.items.len()
    }

    /// Returns whether the batch holds no signature.
    pub fn is_empty(&self) -> bool {
        self.items.is_empty()
    }

    /// Returns whether every signature is valid.
    pub fn verify_all(&self) -> bool {
        match &self.items[..] {
            [] => true,
            [item] => self.verify_single(item),
            _ if self.len() >= MIN_VECTORIZED_COUNT && has_avx512_ifma() => {
                self.verify_vectorized()
            }
            _ => self.verify_portable(),
        }
    }

    /// Returns the validity of each pushed signature, in insertion order.
    pub fn verify_each(&self) -> Vec<bool> {
        let is_all_valid = self.verify_all();
        let groups = self.items.chunk_by(|_, next| next.is_extension);
        groups.map(|group| is_all_valid || group.iter().all(|it| self.verify_single(it))).collect()
    }

    fn get_body(&self, item: &Item) -> &[u8] {
        &self.bodies[item.body.clone()]
    }

    fn verify_single(&self, item: &Item) -> bool {
        item.key.verify(&frame_message(item.domain, self.get_body(item)), &item.signature)
    }

    fn verify_portable(&self) -> bool {
        verify_signatures(self.items.iter().map(|item| {
            (&item.key, &item.signature, frame_message(item.domain, self.get_body(item)))
        }))
    }

    /// The library frames a namespace and a message as [`frame_message`] does.
    fn verify_vectorized(&self) -> bool {
        let decode = |item: &Item| {
            let key = vectorized::VerifyingKey::decode(Copying(&item.key.0[..]));
            let signature = vectorized::Signature::decode(Copying(&item.signature.0[..]));
            (
                key.expect("any 32 bytes decode"),
                signature.expect("any 64 bytes decode"),
                item.domain,
                self.get_body(item),
            )
        };
        let decoded: Vec<_> = self.items.iter().map(decode).collect();
        vectorized::VerifyingKey::verify_batch(
            &mut rand::rng(),
            &decoded,
            |_, (public_key, signature, domain, message)| BatchEntry {
                namespace: domain.as_bytes(),
                message,
                public_key,
                signature,
            },
            &Sequential,
        )
    }
}

fn has_avx512_ifma() -> bool {
    std::cfg_select! {
        target_arch = "x86_64" => is_x86_feature_detected!("avx512ifma"),
        _ => false,
    }
}
