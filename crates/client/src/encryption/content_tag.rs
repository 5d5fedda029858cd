//! The tag in the `expires_at` of an encrypted stream update (`docs/formats.md`, "Content tags").
//!
//! A rejection keeps only its envelope, whose payload digest is that of a randomized ciphertext. The
//! low bits of `expires_at` are the only field that a sender can choose in every envelope, and that
//! readers of every release accept. So they hold the value by which a retry recognizes its content.

use std::time::Duration;

use kiravale_types::encrypted_payload::NameChecksum;
use kiravale_types::{Digest, Entry, RequestId, Timestamp};

use super::EncryptionKey;

/// The default lifetime of release 0.4.0. A caller that has a shorter one relies on it, and gets no tag.
pub(super) const MIN_TAGGED_LIFETIME: Duration = Duration::from_secs(300);
/// Only an entry that is recorded this long before its expiry can have a tag. That excludes the requests of
/// release 0.4.0 with its default lifetime, even from a clock that is 20 s ahead.
const MIN_TAGGED_LEAD: Duration = Duration::from_secs(320);
/// It gives a tagged request at least 40 s to commit with that lead.
const MIN_TAG_DELAY: Duration = Duration::from_secs(60);
/// The marker distinguishes a tag from the arbitrary time of a request with a longer lifetime.
const MARKER_MODULUS_MS: u64 = 1 << 8;
/// A tag delays the expiry by less than this and `MIN_TAG_DELAY`.
const TAG_MODULUS_MS: u64 = 1 << 18;

/// What every encryption of one record has in common.
pub(super) struct EncryptedContent<'a> {
    pub plaintext: &'a [u8],
    pub name_checksum: NameChecksum,
    pub recipient_count: usize,
}

impl EncryptedContent<'_> {
    /// Returns a time after `min_expiry` that has the tag of this content under `key`.
    pub fn add_tag(&self, min_expiry: Timestamp, id: RequestId, key: &EncryptionKey) -> Timestamp {
        let min_expiry = min_expiry.saturating_add(MIN_TAG_DELAY);
        let delay_ms = self.compute_tag(id, key).wrapping_sub(min_expiry.0) % TAG_MODULUS_MS;
        Timestamp(min_expiry.0.saturating_add(delay_ms))
    }

    /// Returns whether `rejection` has a tag, which is not that of this content under any of `keys`.
    pub fn is_excluded(&self, rejection: &Entry, keys: &[EncryptionKey]) -> bool {
        let (id, expires_at) =
            (rejection.request.get_key().request_id, rejection.request.get_expires_at());
        expires_at.duration_since(rejection.timestamp) >= MIN_TAGGED_LEAD
            && expires_at.0 % MARKER_MODULUS_MS == compute_marker(id)
            && keys.iter().all(|key| self.compute_tag(id, key) != expires_at.0 % TAG_MODULUS_MS)
    }

    /// The secret key keeps a reader from confirming a guess of the plaintext.
    fn compute_tag(&self, id: RequestId, key: &EncryptionKey) -> u64 {
        let content = (key.get_secret_bytes(), id, self.name_checksum, self.plaintext);
        let value = decode_prefix(Digest::hash_value("kiravale/content-tag/v1", &content));
        value % TAG_MODULUS_MS / MARKER_MODULUS_MS * MARKER_MODULUS_MS + compute_marker(id)
    }
}

fn compute_marker(id: RequestId) -> u64 {
    decode_prefix(Digest::hash_value("kiravale/content-tag-marker/v1", &id)) % MARKER_MODULUS_MS
}

fn decode_prefix(digest: Digest) -> u64 {
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes"))
}

#[cfg(test)]
mod tests {
    use kiravale_types::fixtures::TestConsortium;
    use kiravale_types::{Height, Position, RequestContent};
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    const CONTENT: EncryptedContent =
        EncryptedContent { plaintext: b"EUR 100", name_checksum: [0; 4], recipient_count: 2 };
    const REQUEST_ID: RequestId = RequestId([1; 16]);

    /// Returns an entry from time 0.
    fn build_first_entry(expires_at: Timestamp) -> Entry {
        let content = RequestContent {
            request_id: REQUEST_ID,
            expires_at,
            ..TestConsortium::build_content(0, b"")
        };
        let request = TestConsortium::new(4, 1).sign_request(0, &content);
        Entry { position: Position(0), height: Height(1), timestamp: Timestamp(0), request }
    }

    #[test]
    #[should_panic(expected = "K680")]
    fn a_tag_excludes_every_other_content() {
        let keys = [EncryptionKey::from_bytes([1; 32])];
        let entry = build_first_entry(CONTENT.add_tag(Timestamp(300_000), REQUEST_ID, &keys[0]));
        for amount in 1000..11_000 {
            let plaintext = format!("EUR {amount}");
            let other = EncryptedContent { plaintext: plaintext.as_bytes(), ..CONTENT };
            assert!(other.is_excluded(&entry, &keys), "K680: the tag matches {plaintext:?}");
        }
    }

    #[test]
    #[should_panic(expected = "K950")]
    fn an_untagged_request_with_a_long_lifetime_excludes_no_content() {
        let keys = [EncryptionKey::from_bytes([1; 32])];
        for expires_at in (600_000..600_000 + MARKER_MODULUS_MS).map(Timestamp) {
            let is_excluded = CONTENT.is_excluded(&build_first_entry(expires_at), &keys);
            assert!(!is_excluded, "K950: {expires_at:?} counts as a tag");
        }
    }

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
        let (consortium, mut match_count) = (TestConsortium::new(4, 1), 0);
        for _ in 0..10_000 {
            let (request_id, now) =
                (RequestId(rng.random()), Timestamp(rng.random_range(1 << 20..1 << 42)));
            let build_entry = |expires_at, timestamp| {
                let content = RequestContent {
                    request_id,
                    expires_at,
                    ..TestConsortium::build_content(0, b"")
                };
                let request = consortium.sign_request(0, &content);
                Entry { position: Position(0), height: Height(1), timestamp, request }
            };
            let min_expiry = now.saturating_add(MIN_TAGGED_LIFETIME);
            let expires_at = original.add_tag(min_expiry, request_id, &keys[1]);
            assert!(expires_at.duration_since(min_expiry) < Duration::from_secs(323));
            let tagged = build_entry(expires_at, Timestamp(now.0 + rng.random_range(0..40_000)));
            assert!(!original.is_excluded(&tagged, &keys));
            match_count += others.iter().filter(|it| !it.is_excluded(&tagged, &keys[1..])).count();
            let untagged = build_entry(min_expiry, Timestamp(now.0 - rng.random_range(0..20_000)));
            assert!(!original.is_excluded(&untagged, &keys), "a request of 0.4.0 has no tag");
        }
        assert!(
            match_count < 40,
            "{match_count} of 20,000 other contents match, expected about 20"
        );
    }
}
