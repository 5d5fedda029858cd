//! Links a validator's earlier keys to its current one, for a caller that may not read the set changes.

use borsh::{BorshDeserialize, BorshSerialize};
use kiravale_types::{Digest, PublicKey, SecretKey, Signable, Signature};

/// The metadata that holds the encoded [`KeySuccession`] in an `UNAUTHENTICATED` status of `GetSetChanges`.
pub const KEY_SUCCESSION_HEADER: &str = "kiravale-key-succession-bin";
/// Their base64 form has 4 KiB, and gRPC clients accept 8 KiB of metadata by default.
const MAX_ROTATION_COUNT: usize = 32;

/// For a validator's latest rotations, oldest first, the new key with the old key's signature.
/// It authenticates a server only as the holder of the old key, and not as a member of any set.
#[derive(Debug, Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct KeySuccession(Vec<(SuccessorKey, Signature)>);

#[derive(Debug, Clone, Copy, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct SuccessorKey(PublicKey);

impl Signable for SuccessorKey {
    const DOMAIN: &str = "kiravale/key-succession/v1";
}

impl KeySuccession {
    /// Appends the rotation from `old_key` to `new_key`, unless signatures link the two already. It
    /// replaces an earlier rotation from `old_key`, whose new key was lost before it signed a successor.
    pub fn add_rotation(&mut self, ledger_id: &Digest, old_key: &SecretKey, new_key: PublicKey) {
        let signer = old_key.get_public_key();
        if self.find_latest_key(ledger_id, signer) == new_key {
            return;
        }
        self.0.retain(|(it, signature)| {
            !signer.verify(&it.get_signing_message(ledger_id), signature)
        });
        let successor = SuccessorKey(new_key);
        self.0.push((successor, old_key.sign(&successor.get_signing_message(ledger_id))));
        self.0.drain(..self.0.len().saturating_sub(MAX_ROTATION_COUNT));
    }

    /// Returns whether the last rotation names `key` as its new key. It verifies no signature.
    pub fn ends_with_key(&self, key: PublicKey) -> bool {
        self.0.last().is_some_and(|(successor, _)| successor.0 == key)
    }

    /// Returns the last key that valid signatures link to `known_key`, or else `known_key`.
    pub fn find_latest_key(&self, ledger_id: &Digest, known_key: PublicKey) -> PublicKey {
        self.0.iter().take(MAX_ROTATION_COUNT).fold(known_key, |key, (successor, signature)| {
            let is_signed = key.verify(&successor.get_signing_message(ledger_id), signature);
            if is_signed { successor.0 } else { key }
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_that_signs_a_second_successor_leads_to_that_successor() {
        let keys = [(); 3].map(|()| SecretKey::generate());
        let [mounted_key, lost_key, current_key] = keys.each_ref().map(SecretKey::get_public_key);
        let mut succession = KeySuccession::default();
        succession.add_rotation(&Digest::ZERO, &keys[0], lost_key);
        succession.add_rotation(&Digest::ZERO, &keys[0], current_key);
        assert_eq!(succession.find_latest_key(&Digest::ZERO, mounted_key), current_key);
    }

    #[test]
    fn only_a_key_of_the_latest_rotations_in_the_same_ledger_leads_to_the_current_key() {
        let keys = [(); MAX_ROTATION_COUNT + 2].map(|()| SecretKey::generate());
        let mut succession = KeySuccession::default();
        // A validator with a mounted key file repeats its rotation at every start.
        for pair in keys.windows(2).flat_map(|pair| [pair; 2]) {
            succession.add_rotation(&Digest::ZERO, &pair[0], pair[1].get_public_key());
        }
        let [dropped_key, linked_keys @ .., current_key] = keys.map(|it| it.get_public_key());
        assert_eq!(succession.find_latest_key(&Digest::ZERO, dropped_key), dropped_key);
        for key in linked_keys {
            assert_eq!(succession.find_latest_key(&Digest::ZERO, key), current_key);
            assert_eq!(succession.find_latest_key(&Digest([1; 32]), key), key);
        }
    }
}
