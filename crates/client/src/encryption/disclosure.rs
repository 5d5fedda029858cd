//! The disclosure of one record to a third party.

use bytes::Bytes;
use kiravale_types::CommitCertificate;
use serde::de::{Error, Unexpected};
use serde::{Deserialize, Deserializer, Serialize};

use super::{ContentKey, DecryptionError, EncryptedPayload, EncryptionContext, EncryptionKey};
use crate::Consortium;

/// A certificate with the key that decrypts its payload, and no other.
#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Disclosure {
    #[serde(deserialize_with = "deserialize_version")]
    version: u8,
    /// The record. Verify it before [`Disclosure::decrypt_payload`].
    pub certificate: CommitCertificate,
    content_key: ContentKey,
}

impl Disclosure {
    const VERSION: u8 = 1;

    /// Discloses a verified `certificate`, for which one of `keys` is a recipient's.
    pub fn new(
        certificate: CommitCertificate,
        consortium: &Consortium,
        keys: &[EncryptionKey],
    ) -> Result<Self, DecryptionError> {
        let certificate = consortium.attribute_certificate(certificate);
        let (payload, context) = parse_certificate(&certificate, consortium)?;
        let content_key = payload.open_content_key(&context, keys)?;
        payload.decrypt_content(&context, &content_key)?;
        Ok(Self { version: Self::VERSION, certificate, content_key })
    }

    /// Returns the one plaintext that the record can have for any recipient.
    pub fn decrypt_payload(&self, consortium: &Consortium) -> Result<Bytes, DecryptionError> {
        let (payload, context) = parse_certificate(&self.certificate, consortium)?;
        Ok(payload.decrypt_content(&context, &self.content_key)?.into())
    }
}

fn parse_certificate<'a>(
    certificate: &'a CommitCertificate,
    consortium: &Consortium,
) -> Result<(EncryptedPayload<'a>, EncryptionContext), DecryptionError> {
    let payload = EncryptedPayload::from_request(&certificate.entry.request);
    let context = consortium.find_certificate_context(certificate);
    Ok((
        payload.ok_or(DecryptionError::NotEncrypted)?,
        context.ok_or(DecryptionError::UnknownMember)?,
    ))
}

fn deserialize_version<'a, D: Deserializer<'a>>(input: D) -> Result<u8, D::Error> {
    match u8::deserialize(input)? {
        Disclosure::VERSION => Ok(Disclosure::VERSION),
        version => Err(Error::invalid_value(Unexpected::Unsigned(version.into()), &"version 1")),
    }
}
