//! Distinguishes a retry from a conflict (R2), although each encryption gives another payload.

use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{Digest, Request};

use super::directory::collect_names;
use super::payload::{NameChecksum, compute_name_checksum};
use super::{EncryptedPayload, compute_payload_length};
use crate::connection::Identity;
use crate::outcome::Outcome;
use crate::verifier::require_record;
use crate::{Client, Error, Record};

/// What every encryption of one record has in common.
struct EncryptedContent<'a> {
    plaintext: &'a [u8],
    name_checksum: NameChecksum,
    recipient_count: usize,
}

impl Client {
    /// Returns whether `recorded`, a request of this client's member, has the payload and the
    /// recipients of `record`.
    pub fn has_same_payload(&self, record: &Record, recorded: &Request) -> bool {
        self.get_reader().pool.identity.has_same_payload(record, recorded)
    }
}

impl Identity {
    /// See [`Client::has_same_payload`].
    pub fn has_same_payload(&self, record: &Record, recorded: &Request) -> bool {
        let Some(recipients) = &record.recipients else {
            return recorded.get_payload_digest() == Digest::hash_bytes(&record.payload);
        };
        self.consortium.find_member(&recorded.get_client()).is_some_and(|sender| {
            let names = collect_names(&sender, recipients);
            let content = EncryptedContent {
                plaintext: &record.payload,
                recipient_count: names.len(),
                name_checksum: compute_name_checksum(names),
            };
            self.has_content(recorded, &content)
        })
    }

    /// Turns a conflict with another encryption of `submitted` into the outcome of that one.
    pub fn resolve_encrypted_retry(&self, submitted: &Request, outcome: Outcome) -> Outcome {
        match outcome {
            Err(Error::Conflict(it)) if self.is_encrypted_retry(submitted, &it.entry.request) => {
                require_record(*it)
            }
            outcome => outcome,
        }
    }

    fn is_encrypted_retry(&self, submitted: &Request, recorded: &Request) -> bool {
        let Some(payload) = EncryptedPayload::from_request(submitted) else { return false };
        let has_plaintext = |plaintext: bytes::Bytes| {
            let content = EncryptedContent {
                plaintext: &plaintext,
                name_checksum: payload.name_checksum,
                recipient_count: payload.get_recipient_count(),
            };
            self.has_content(recorded, &content)
        };
        submitted.get_envelope_kind() == recorded.get_envelope_kind()
            && submitted.get_trade_id() == recorded.get_trade_id()
            && (submitted.iter_updates().map(EnvelopeUpdate::strip_proof))
                .eq(recorded.iter_updates().map(EnvelopeUpdate::strip_proof))
            && (self.consortium.decrypt_payload(submitted, &self.config.encryption_keys))
                .is_ok_and(has_plaintext)
    }

    /// A rejection holds no payload, so only its length is compared. Its id never commits either way.
    fn has_content(&self, recorded: &Request, content: &EncryptedContent) -> bool {
        if recorded.get_rejection().is_some() {
            return compute_payload_length(content.plaintext.len(), content.recipient_count)
                == Ok(recorded.to_envelope().payload_length as usize);
        }
        EncryptedPayload::from_request(recorded)
            .is_some_and(|it| it.name_checksum == content.name_checksum)
            && (self.consortium.decrypt_payload(recorded, &self.config.encryption_keys))
                .is_ok_and(|plaintext| plaintext == content.plaintext)
    }
}
