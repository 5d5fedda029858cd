//! The plaintexts of verified records.

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use bytes::Bytes;
use kiravale_types::stream::StreamOutcome;
use kiravale_types::{CommitCertificate, Entry, MemberId, Request};
use serde::Serialize;

use super::{DecryptionError, EncryptedPayload, EncryptionContext, EncryptionKey};
use crate::{Client, Consortium, Error};

/// The fields that the JSON interfaces add to an encrypted record.
#[derive(Debug, Serialize)]
pub struct DecryptionReport {
    /// The result of [`DecryptionReport::describe_result`].
    pub encryption: &'static str,
    /// The plaintext, if it is UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plaintext: Option<String>,
    /// Any plaintext.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub plaintext_base64: Option<String>,
}

impl Client {
    /// Returns [`crate::ClientConfig::encryption_keys`].
    pub fn get_encryption_keys(&self) -> &[EncryptionKey] {
        &self.get_reader().pool.identity.config.encryption_keys
    }

    /// Returns the payload of `entry`, decrypted with [`crate::ClientConfig::encryption_keys`] if it is
    /// encrypted. Any sender can cause [`Error::Decryption`], so a reader should go on after it.
    pub async fn decrypt_payload(&self, entry: &Entry) -> Result<Bytes, Error> {
        let keys = self.get_encryption_keys();
        let decrypt = || self.get_consortium().decrypt_payload(&entry.request, keys);
        match decrypt() {
            Err(DecryptionError::UnknownMember) => self.fetch_members([entry]).await?,
            result => return Ok(result?),
        }
        Ok(decrypt()?)
    }
}

impl Consortium {
    /// Like [`Client::decrypt_payload`], after [`Client::fetch_members`].
    pub fn decrypt_payload(
        &self,
        request: &Request,
        keys: &[EncryptionKey],
    ) -> Result<Bytes, DecryptionError> {
        decrypt_request(request, keys, || self.find_request_context(request))
    }

    /// Like [`Client::decrypt_payload`], offline, for a certificate that the caller has verified.
    pub fn decrypt_certificate(
        &self,
        certificate: &CommitCertificate,
        keys: &[EncryptionKey],
    ) -> Result<Bytes, DecryptionError> {
        decrypt_request(&certificate.entry.request, keys, || {
            self.find_certificate_context(certificate)
        })
    }

    pub(super) fn find_certificate_context(
        &self,
        certificate: &CommitCertificate,
    ) -> Option<EncryptionContext> {
        let request = &certificate.entry.request;
        self.find_request_context(request).or_else(|| {
            let committee = certificate.extend_committee(self.get_committee()).ok()?;
            Some(
                self.build_context(
                    request,
                    committee.find_member_id(certificate.member.as_ref()?)?,
                ),
            )
        })
    }

    fn find_request_context(&self, request: &Request) -> Option<EncryptionContext> {
        let member = match request.get_stream_outcome() {
            // A stream proof holds no member proof, but the certified outcome names the writer.
            Some(StreamOutcome::Applied(applied)) => applied.writer,
            _ => self.get_committee().find_member_id(&self.find_member(&request.get_client())?)?,
        };
        Some(self.build_context(request, member))
    }

    fn build_context(&self, request: &Request, member: MemberId) -> EncryptionContext {
        EncryptionContext {
            ledger_id: *self.get_ledger_id(),
            member,
            request_id: request.get_key().request_id,
        }
    }
}

impl<'a> EncryptedPayload<'a> {
    /// Returns `None` unless `request` is a member's record with an encrypted payload.
    pub fn from_request(request: &'a Request) -> Option<Self> {
        Self::parse_payload(request.get_payload()).filter(|_| !request.get_kind().is_system())
    }
}

impl DecryptionReport {
    /// Returns `None` if `request` is not encrypted, and otherwise reports the result of `decrypt`.
    pub fn new(
        request: &Request,
        decrypt: impl FnOnce() -> Result<Bytes, DecryptionError>,
    ) -> Option<Self> {
        let result = EncryptedPayload::from_request(request).map(|_| decrypt())?;
        let plaintext = result.as_ref().ok();
        Some(Self {
            encryption: Self::describe_result(&result),
            plaintext: plaintext.and_then(|bytes| str::from_utf8(bytes).ok()).map(str::to_owned),
            plaintext_base64: plaintext.map(|bytes| BASE64_STANDARD.encode(bytes)),
        })
    }

    /// Returns `decrypted`, `encrypted` if the reader is no recipient, `unattributed` if the member
    /// of the signer is not proven, or else `undecryptable`.
    pub fn describe_result(result: &Result<Bytes, DecryptionError>) -> &'static str {
        match result {
            Ok(_) => "decrypted",
            Err(DecryptionError::NotRecipient) => "encrypted",
            Err(DecryptionError::UnknownMember) => "unattributed",
            Err(_) => "undecryptable",
        }
    }
}

fn decrypt_request(
    request: &Request,
    keys: &[EncryptionKey],
    find_context: impl FnOnce() -> Option<EncryptionContext>,
) -> Result<Bytes, DecryptionError> {
    let Some(payload) = EncryptedPayload::from_request(request) else {
        return Ok(request.as_bytes().slice_ref(request.get_payload()));
    };
    if payload.iter_sealed_keys(keys).next().is_none() {
        return Err(DecryptionError::NotRecipient);
    }
    let context = find_context().ok_or(DecryptionError::UnknownMember)?;
    Ok(payload.decrypt_content(&context, &payload.open_content_key(&context, keys)?)?.into())
}
