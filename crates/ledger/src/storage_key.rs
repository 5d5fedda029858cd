//! MACs of stored records, which an editor without the validator's key cannot recompute.

use std::hash::Hasher;

use aws_lc_rs::aead::{AES_256_GCM, Aad, NONCE_LEN, Nonce, RandomizedNonceKey};
use borsh::BorshSerialize;
use kiravale_types::{Digest, SecretKey};
use siphasher::sip::SipHasher24;

/// The length of a MAC. A forger cannot test a guess offline, and a wrong one is reported as damage.
pub const MAC_BYTES: usize = 8;
/// SipHash is the faster function up to this length, and BLAKE3 above it.
const MAX_SIPHASH_BYTES: usize = 4096;
/// Every MAC depends on it, so a new value would invalidate the stored trade indexes.
const SECRET_DOMAIN: &[u8] = b"kiravale/trade-index-secret/v1";

/// A secret that authenticates one validator's files. It is never sent, and stored only wrapped.
#[derive(Clone, PartialEq, Eq)]
pub struct StorageKey(Digest);

impl StorageKey {
    /// A key that everybody knows, and whose MACs are therefore only checksums.
    pub const PUBLIC: Self = Self(Digest::ZERO);

    /// Derives a storage key from the `key` of a validator or replica.
    pub fn new(key: &SecretKey, ledger_id: &Digest) -> Self {
        // Ed25519 signatures are deterministic, and this one is never revealed.
        Self(Digest::hash_bytes(&key.sign(&[SECRET_DOMAIN, &ledger_id.0].concat()).0))
    }

    /// Returns a random key.
    pub fn generate() -> Self {
        Self::new(&SecretKey::generate(), &Digest::ZERO)
    }

    /// Encrypts and authenticates `keys` under this one.
    pub fn wrap_keys<'a>(&self, keys: impl IntoIterator<Item = &'a Self>) -> Vec<u8> {
        let mut content: Vec<_> = keys.into_iter().flat_map(|key| key.0.0).collect();
        let nonce = self.create_cipher().seal_in_place_append_tag(Aad::empty(), &mut content);
        [&nonce.expect("the content is short").as_ref()[..], &content].concat()
    }

    /// Reverses [`Self::wrap_keys`]. It returns `None` if `wrapped` is edited or has another key.
    pub fn unwrap_keys(&self, wrapped: &[u8]) -> Option<Vec<Self>> {
        let (nonce, content) = wrapped.split_first_chunk::<NONCE_LEN>()?;
        let mut content = content.to_vec();
        let content =
            self.create_cipher().open_in_place(Nonce::from(nonce), Aad::empty(), &mut content);
        Some(content.ok()?.as_chunks().0.iter().map(|&bytes| Self(Digest(bytes))).collect())
    }

    fn create_cipher(&self) -> RandomizedNonceKey {
        let key = self.derive_key("kiravale/storage-secret/v1", &());
        RandomizedNonceKey::new(&AES_256_GCM, key.get_secret()).expect("the key has 32 bytes")
    }

    /// Returns the key of one file, so that a record of another file is invalid in it. `domain`
    /// names the kind of file and its format version.
    pub fn derive_key(&self, domain: &str, file_identity: &impl BorshSerialize) -> Self {
        Self(Digest::hash_value(domain, &(self.0, file_identity)))
    }

    /// Returns the secret of a derived key, for use with another MAC algorithm only.
    pub(crate) fn get_secret(&self) -> &[u8; 32] {
        &self.0.0
    }

    /// Returns the MAC of the concatenation of `parts`, a record at `address`.
    pub fn compute_mac(&self, address: u64, parts: &[&[u8]]) -> [u8; MAC_BYTES] {
        if parts.iter().map(|part| part.len()).sum::<usize>() <= MAX_SIPHASH_BYTES {
            let mut hasher = SipHasher24::new_with_key(self.0.0.first_chunk().expect("32 bytes"));
            hasher.write(&address.to_le_bytes());
            parts.iter().for_each(|part| hasher.write(part));
            return hasher.finish().to_le_bytes();
        }
        self.compute_long_mac(address, parts)
    }

    /// Like [`Self::compute_mac`], for `parts` of over 4 KiB in total that need not be in memory at once.
    pub(crate) fn compute_long_mac(
        &self,
        address: u64,
        parts: impl IntoIterator<Item: AsRef<[u8]>>,
    ) -> [u8; MAC_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.derive_key("kiravale/blake3/v1", &()).0.0);
        hasher.update(&address.to_le_bytes());
        parts.into_iter().for_each(|part| _ = hasher.update(part.as_ref()));
        *hasher.finalize().as_bytes().first_chunk().expect("32 bytes")
    }

    /// Appends the MAC of `buffer[start..]`, a record at `address`.
    pub fn append_mac(&self, buffer: &mut Vec<u8>, start: usize, address: u64) {
        let mac = self.compute_mac(address, &[&buffer[start..]]);
        buffer.extend_from_slice(&mac);
    }

    /// Returns `record` without its MAC, or `None` if that does not match.
    pub fn verify_mac<'a>(&self, record: &'a [u8], address: u64) -> Option<&'a [u8]> {
        let (content, mac) = record.split_last_chunk()?;
        // One comparison of integers takes constant time.
        let expected = u64::from_le_bytes(self.compute_mac(address, &[content]));
        (u64::from_le_bytes(*mac) == expected).then_some(content)
    }
}

impl std::fmt::Debug for StorageKey {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("StorageKey(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn wrapped_keys_are_hidden_and_need_the_same_key_and_every_byte() {
        let [key, secret, other] = [(); 3].map(|()| StorageKey::generate());
        let wrapped = key.wrap_keys([&secret]);
        assert!(!wrapped.windows(32).any(|bytes| bytes == secret.get_secret()));
        assert_eq!(key.unwrap_keys(&wrapped), Some(vec![secret]));
        assert_eq!(other.unwrap_keys(&wrapped), None);
        for index in 0..wrapped.len() {
            let mut edited = wrapped.clone();
            edited[index] ^= 1;
            assert_eq!(
                (key.unwrap_keys(&edited), key.unwrap_keys(&wrapped[..index])),
                (None, None)
            );
        }
    }

    #[test]
    fn mac_binds_the_key_the_ledger_the_file_the_address_and_the_content() {
        let derive_key = |seed, ledger, domain, file: u64| {
            StorageKey::new(&SecretKey::from_seed([seed; 32]), &Digest([ledger; 32]))
                .derive_key(domain, &file)
        };
        let key = derive_key(1, 1, "a", 1);
        for length in [2, MAX_SIPHASH_BYTES, MAX_SIPHASH_BYTES + 1] {
            let content = vec![7; length];
            let mut record = content.clone();
            key.append_mac(&mut record, 0, 5);
            assert_eq!(key.verify_mac(&record, 5), Some(&content[..]));
            assert_eq!(key.compute_mac(5, &[&content[..1], &content[1..]]), record[length..]);
            assert_eq!(key.verify_mac(&record, 6), None);
            for (seed, ledger, domain, file) in
                [(2, 1, "a", 1), (1, 2, "a", 1), (1, 1, "b", 1), (1, 1, "a", 2)]
            {
                assert_eq!(derive_key(seed, ledger, domain, file).verify_mac(&record, 5), None);
            }
            record[length - 1] ^= 1;
            assert_eq!(key.verify_mac(&record, 5), None);
        }
    }
}
