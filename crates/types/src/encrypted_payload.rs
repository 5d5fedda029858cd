//! The public layout of an encrypted payload (`docs/formats.md`, "Confidential payloads").

use crate::Digest;

/// It ends with the version.
pub const PREFIX: &[u8; 8] = b"KVCRYPT\x01";
/// The length of an authentication tag.
pub const TAG_BYTES: usize = 16;
/// The length of all fields before the slots.
pub const HEADER_BYTES: usize = PREFIX.len() + size_of::<Digest>() + size_of::<NameChecksum>() + 1;
/// The length of HPKE's encapsulated key.
pub const ENCAPSULATED_KEY_BYTES: usize = 32;
/// A slot has a key id, an encapsulated key and the sealed content key of 32 bytes.
pub const SLOT_BYTES: usize = size_of::<KeyId>() + ENCAPSULATED_KEY_BYTES + 32 + TAG_BYTES;

/// Selects the slots to try. Different keys can have the same id.
pub type KeyId = [u8; 4];
/// Lets a retry compare its recipients with the original's, whose keys may have been replaced.
pub type NameChecksum = [u8; 4];

/// The fields of an encrypted payload.
#[derive(Debug, Clone, Copy)]
#[allow(missing_docs)]
pub struct EncryptedFields<'a> {
    pub key_commitment: Digest,
    pub name_checksum: NameChecksum,
    pub slots: &'a [[u8; SLOT_BYTES]],
    pub ciphertext: &'a [u8],
}

impl<'a> EncryptedFields<'a> {
    /// Returns `None` if `payload` is a plain one.
    pub fn parse_payload(payload: &'a [u8]) -> Option<Self> {
        let (&key_commitment, rest) = payload.strip_prefix(PREFIX)?.split_first_chunk()?;
        let (&name_checksum, rest) = rest.split_first_chunk()?;
        let (&slot_count, rest) = rest.split_first()?;
        let (slots, ciphertext) = rest.split_at_checked(usize::from(slot_count) * SLOT_BYTES)?;
        (slot_count > 0 && ciphertext.len() >= TAG_BYTES).then_some(Self {
            key_commitment: Digest(key_commitment),
            name_checksum,
            slots: slots.as_chunks().0,
            ciphertext,
        })
    }

    /// Iterates over the key id of each slot.
    pub fn iter_key_ids(&self) -> impl Iterator<Item = &'a KeyId> + use<'a> {
        self.slots.iter().filter_map(|slot| slot.first_chunk())
    }
}
