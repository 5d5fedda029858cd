//! Distinguishes a retry from a conflict (R2), although each encryption gives another payload.

use bytes::Bytes;
use kiravale_types::encrypted_payload::NameChecksum;
use kiravale_types::row_content::{list_line_end_forms, normalize_line_ends};
use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{Digest, Request};

use super::directory::collect_names;
use super::payload::compute_name_checksum;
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
    /// recipients of `record`. Of an encrypted rejection it compares only the length.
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
            self.may_have_content(recorded, &content)
        })
    }

    /// Like [`Identity::has_same_payload`], for a payload that differs in its line ends. A rejection
    /// holds none, so it is compared with each form that has one kind of line end.
    pub fn has_same_text(&self, record: &Record, recorded: &Request) -> bool {
        let has_payload =
            |payload| self.has_same_payload(&Record { payload, ..record.clone() }, recorded);
        if recorded.get_rejection().is_some() {
            return list_line_end_forms(&record.payload)
                .into_iter()
                .map(Bytes::from)
                .any(has_payload);
        }
        self.consortium.decrypt_payload(recorded, &self.config.encryption_keys).is_ok_and(|it| {
            normalize_line_ends(&it) == normalize_line_ends(&record.payload) && has_payload(it)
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
        let (name_checksum, recipient_count) =
            (payload.0.name_checksum, payload.get_recipient_count());
        let has_plaintext = |plaintext: Bytes| {
            let content =
                EncryptedContent { plaintext: &plaintext, name_checksum, recipient_count };
            self.may_have_content(recorded, &content)
        };
        submitted.get_envelope_kind() == recorded.get_envelope_kind()
            && submitted.get_trade_id() == recorded.get_trade_id()
            && (submitted.iter_updates().map(EnvelopeUpdate::to_content))
                .eq(recorded.iter_updates().map(EnvelopeUpdate::to_content))
            && (self.consortium.decrypt_payload(submitted, &self.config.encryption_keys))
                .is_ok_and(has_plaintext)
    }

    /// A rejection holds no payload, so only its length is compared.
    fn may_have_content(&self, recorded: &Request, content: &EncryptedContent) -> bool {
        if recorded.get_rejection().is_some() {
            return compute_payload_length(content.plaintext.len(), content.recipient_count)
                == Ok(recorded.to_envelope().payload_length as usize);
        }
        EncryptedPayload::from_request(recorded)
            .is_some_and(|it| it.0.name_checksum == content.name_checksum)
            && (self.consortium.decrypt_payload(recorded, &self.config.encryption_keys))
                .is_ok_and(|plaintext| plaintext == content.plaintext)
    }
}
