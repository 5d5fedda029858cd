//! The encrypted payload of `docs/formats.md`.

use std::collections::BTreeMap;

use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};
use borsh::BorshSerialize;
use kiravale_types::encoding::encode;
use kiravale_types::encrypted_payload::{
    EncryptedFields, HEADER_BYTES, NameChecksum, PREFIX, SLOT_BYTES, TAG_BYTES,
};
use kiravale_types::governance::EncryptionPublicKey;
use kiravale_types::limits::MAX_PAYLOAD_BYTES;
use kiravale_types::{Digest, MemberId, RequestId};
use serde::{Deserialize, Serialize};

use super::key::{generate_secret, seal_message};
use super::{DecryptionError, EncryptionError, EncryptionKey};

/// What a ciphertext is bound to. A copy in any other record does not decrypt.
#[derive(Debug, Clone, Copy, BorshSerialize)]
pub struct EncryptionContext {
    /// The ledger.
    pub ledger_id: Digest,
    /// The member of the record's signer.
    pub member: MemberId,
    /// The id of the record.
    pub request_id: RequestId,
}

/// The symmetric key of one payload.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
#[serde(transparent)]
pub struct ContentKey(#[serde(with = "hex")] [u8; 32]);

/// A payload with the layout of an encrypted one.
#[derive(Debug, Clone, Copy)]
pub struct EncryptedPayload<'a>(pub(super) EncryptedFields<'a>);

/// Encrypts `plaintext` for `recipients`, the keys by name, which include the sender.
pub fn encrypt_payload(
    context: &EncryptionContext,
    recipients: &BTreeMap<&str, EncryptionPublicKey>,
    plaintext: &[u8],
) -> Result<Vec<u8>, EncryptionError> {
    let mut payload =
        Vec::with_capacity(compute_payload_length(plaintext.len(), recipients.len())?);
    let (content_key, info) = (ContentKey(generate_secret()), context.build_info());
    payload.extend(PREFIX);
    payload.extend(content_key.compute_commitment(context).0);
    payload.extend(compute_name_checksum(recipients.keys().copied()));
    payload.push(recipients.len() as u8);
    for key in recipients.values() {
        let sealed_key = seal_message(key, &info, &content_key.0);
        payload.extend(key.compute_id());
        payload.extend(sealed_key.ok_or(EncryptionError::InvalidKey(*key))?);
    }
    let ciphertext_start = payload.len();
    payload.extend(plaintext);
    let ((cipher, nonce), aad) = (content_key.build_cipher(), Aad::from(encode(context)));
    let tag = cipher.seal_in_place_separate_tag(nonce, aad, &mut payload[ciphertext_start..]);
    payload.extend(tag.expect("a payload is within the cipher's limit").as_ref());
    Ok(payload)
}

/// Returns the length of an encrypted payload. `recipient_count` includes the sender.
pub(crate) fn compute_payload_length(
    plaintext_bytes: usize,
    recipient_count: usize,
) -> Result<usize, EncryptionError> {
    if !(1..=u8::MAX.into()).contains(&recipient_count) {
        return Err(EncryptionError::RecipientCount(recipient_count));
    }
    let max_bytes = MAX_PAYLOAD_BYTES - HEADER_BYTES - recipient_count * SLOT_BYTES - TAG_BYTES;
    match max_bytes.checked_sub(plaintext_bytes) {
        Some(unused_bytes) => Ok(MAX_PAYLOAD_BYTES - unused_bytes),
        None => Err(EncryptionError::PayloadLength { plaintext_bytes, max_bytes }),
    }
}

/// `names` are in ascending order.
pub(super) fn compute_name_checksum<'a>(names: impl IntoIterator<Item = &'a str>) -> NameChecksum {
    let digest = Digest::hash_value("kiravale/recipients/v1", &Vec::from_iter(names));
    *digest.0.first_chunk().expect("a digest is longer than a checksum")
}

impl<'a> EncryptedPayload<'a> {
    /// Returns `None` if `payload` is a plain one.
    pub fn parse_payload(payload: &'a [u8]) -> Option<Self> {
        EncryptedFields::parse_payload(payload).map(Self)
    }

    /// Returns the number of recipients, the sender included.
    pub fn get_recipient_count(&self) -> usize {
        self.0.slots.len()
    }

    /// Returns the committed content key. Each of `keys` tries every slot with its id, because
    /// another recipient can choose a key with the same id.
    pub fn open_content_key(
        &self,
        context: &EncryptionContext,
        keys: &[EncryptionKey],
    ) -> Result<ContentKey, DecryptionError> {
        let mut error = DecryptionError::NotRecipient;
        for (key, sealed_key) in self.iter_sealed_keys(keys) {
            let bytes = key.open_message(&context.build_info(), &[], sealed_key);
            match bytes.and_then(|bytes| bytes.try_into().ok()).map(ContentKey) {
                Some(it) if it.compute_commitment(context) == self.0.key_commitment => {
                    return Ok(it);
                }
                _ => error = DecryptionError::InvalidCiphertext,
            }
        }
        Err(error)
    }

    /// Returns the plaintext. Only one `content_key` matches the commitment, so only one plaintext exists.
    pub fn decrypt_content(
        &self,
        context: &EncryptionContext,
        content_key: &ContentKey,
    ) -> Result<Vec<u8>, DecryptionError> {
        if content_key.compute_commitment(context) != self.0.key_commitment {
            return Err(DecryptionError::WrongContentKey);
        }
        let ((cipher, nonce), mut buffer) =
            (content_key.build_cipher(), self.0.ciphertext.to_vec());
        let result = cipher.open_in_place(nonce, Aad::from(encode(context)), &mut buffer);
        let length = result.map_err(|_| DecryptionError::InvalidCiphertext)?.len();
        buffer.truncate(length);
        Ok(buffer)
    }

    /// Iterates over each of `keys` with each slot that has its id.
    pub(super) fn iter_sealed_keys<'k>(
        &self,
        keys: &'k [EncryptionKey],
    ) -> impl Iterator<Item = (&'k EncryptionKey, &'a [u8])> {
        let slots = self.0.slots;
        keys.iter().flat_map(move |key| {
            slots.iter().filter_map(move |slot| Some((key, slot.strip_prefix(&key.id)?)))
        })
    }
}

impl EncryptionContext {
    fn build_info(&self) -> Vec<u8> {
        encode(&(b"kiravale/content-key/v1\0", self))
    }
}

impl ContentKey {
    fn compute_commitment(&self, context: &EncryptionContext) -> Digest {
        Digest::hash_value("kiravale/key-commitment/v1", &(context, self.0))
    }

    /// A key encrypts one message, so the nonce is constant.
    fn build_cipher(&self) -> (LessSafeKey, Nonce) {
        let key = UnboundKey::new(&CHACHA20_POLY1305, &self.0).expect("the key has 32 bytes");
        (LessSafeKey::new(key), Nonce::assume_unique_for_key([0; 12]))
    }
}
