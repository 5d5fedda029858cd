//! The tag in the `expires_at` of an encrypted stream update (`docs/formats.md`, "Content tags").
//!
//! A rejection keeps only its envelope, whose payload digest is that of a randomized ciphertext. The
//! low bits of `expires_at` are the only field that a sender can choose in every envelope, and that
//! readers of every release accept. So they hold the value by which a retry recognizes its content.

use kiravale_types::encrypted_payload::NameChecksum;
use kiravale_types::{Digest, RequestId, Timestamp};

use super::EncryptionKey;

/// The marker distinguishes a tag from the arbitrary time of a request that has none.
const MARKER_MODULUS_MS: u64 = 1 << 8;
/// A tag delays the expiry by less than this.
const TAG_MODULUS_MS: u64 = 1 << 18;

/// What every encryption of one record has in common.
pub(super) struct EncryptedContent<'a> {
    pub plaintext: &'a [u8],
    pub name_checksum: NameChecksum,
    pub recipient_count: usize,
}

impl EncryptedContent<'_> {
    /// Returns the first time from `min_expiry` that has the tag of this content under `key`.
    pub fn add_tag(&self, min_expiry: Timestamp, id: RequestId, key: &EncryptionKey) -> Timestamp {
        let delay_ms = self.compute_tag(id, key).wrapping_sub(min_expiry.0) % TAG_MODULUS_MS;
        Timestamp(min_expiry.0.saturating_add(delay_ms))
    }

    /// Returns whether `expires_at` has a tag, which is not that of this content under any of `keys`.
    pub fn is_excluded(
        &self,
        expires_at: Timestamp,
        id: RequestId,
        keys: &[EncryptionKey],
    ) -> bool {
        has_marker(expires_at, id)
            && keys.iter().all(|key| self.compute_tag(id, key) != expires_at.0 % TAG_MODULUS_MS)
    }

    /// The secret key keeps a reader from confirming a guess of the plaintext.
    fn compute_tag(&self, id: RequestId, key: &EncryptionKey) -> u64 {
        let content = (key.get_secret_bytes(), id, self.name_checksum, self.plaintext);
        let value = decode_prefix(Digest::hash_value("kiravale/content-tag/v1", &content));
        value % TAG_MODULUS_MS / MARKER_MODULUS_MS * MARKER_MODULUS_MS + compute_marker(id)
    }
}

/// Returns the first time from `min_expiry` that has no tag.
pub(super) fn omit_tag(min_expiry: Timestamp, id: RequestId) -> Timestamp {
    Timestamp(min_expiry.0.saturating_add(has_marker(min_expiry, id).into()))
}

fn has_marker(expires_at: Timestamp, id: RequestId) -> bool {
    expires_at.0 % MARKER_MODULUS_MS == compute_marker(id)
}

fn compute_marker(id: RequestId) -> u64 {
    decode_prefix(Digest::hash_value("kiravale/content-tag-marker/v1", &id)) % MARKER_MODULUS_MS
}

fn decode_prefix(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    #[test]
    fn a_tag_never_excludes_its_content_and_excludes_nearly_all_other() {
        let mut rng = StdRng::seed_from_u64(680);
        let keys = [(); 2].map(|()| EncryptionKey::from_bytes(rng.random()));
        let build_content = |plaintext, name_checksum| EncryptedContent {
            plaintext,
            name_checksum,
            recipient_count: 2,
        };
        let original = build_content(b"EUR 100", [0; 4]);
        let others = [build_content(b"EUR 101", [0; 4]), build_content(b"EUR 100", [1; 4])];
        let mut match_count = 0;
        for _ in 0..10_000 {
            let (id, time) = (RequestId(rng.random()), Timestamp(rng.random_range(0..1 << 42)));
            let tagged = original.add_tag(time, id, &keys[1]);
            assert!((time.0..time.0 + TAG_MODULUS_MS).contains(&tagged.0));
            assert!(!original.is_excluded(tagged, id, &keys));
            assert!(!original.is_excluded(omit_tag(time, id), id, &keys));
            match_count +=
                others.iter().filter(|it| !it.is_excluded(tagged, id, &keys[1..])).count();
        }
        assert!(
            match_count < 40,
            "{match_count} of 20,000 other contents match, expected about 20"
        );
    }
}
