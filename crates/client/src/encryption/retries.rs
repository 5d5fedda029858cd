//! Distinguishes a retry from a conflict (R2), although each encryption gives another payload.

use bytes::Bytes;
use kiravale_types::row_content::{list_line_end_forms, normalize_line_ends};
use kiravale_types::stream::EnvelopeUpdate;
use kiravale_types::{Digest, Entry, Request, RequestContent, Timestamp};

use super::content_tag::{EncryptedContent, MIN_TAGGED_LIFETIME};
use super::directory::collect_names;
use super::payload::compute_name_checksum;
use super::{EncryptedPayload, SelectedKeys, compute_payload_length};
use crate::connection::Identity;
use crate::outcome::Outcome;
use crate::verifier::require_record;
use crate::{Client, Error, Record};

impl Client {
    /// Returns whether `recorded`, a request of this client's member, has the payload and the
    /// recipients of `record`. Of an encrypted rejection it compares only the length.
    pub fn has_same_payload(&self, record: &Record, recorded: &Request) -> bool {
        let identity = &self.get_reader().pool.identity;
        identity.compare_payload(record, recorded, |content| {
            identity.may_have_content(recorded, content)
        })
    }
}

impl Identity {
    /// Like [`Client::has_same_payload`], and also compares the tag of a rejection.
    pub fn has_same_payload(&self, record: &Record, recorded: &Entry) -> bool {
        self.compare_payload(record, &recorded.request, |content| {
            self.has_content(recorded, content)
        })
    }

    /// `has_content` compares an encrypted one.
    fn compare_payload(
        &self,
        record: &Record,
        recorded: &Request,
        has_content: impl FnOnce(&EncryptedContent) -> bool,
    ) -> bool {
        let Some(recipients) = &record.recipients else {
            return recorded.get_payload_digest() == Digest::hash_bytes(&record.payload);
        };
        self.consortium.find_member(&recorded.get_client()).is_some_and(|sender| {
            let names = collect_names(&sender, recipients);
            has_content(&EncryptedContent {
                plaintext: &record.payload,
                recipient_count: names.len(),
                name_checksum: compute_name_checksum(names),
            })
        })
    }

    /// Like [`Identity::has_same_payload`], for a payload that differs in its line ends. A rejection
    /// holds none, so it is compared with each form that has one kind of line end.
    pub fn has_same_text(&self, record: &Record, recorded: &Entry) -> bool {
        let has_payload =
            |payload| self.has_same_payload(&Record { payload, ..record.clone() }, recorded);
        if recorded.request.get_rejection().is_some() {
            return list_line_end_forms(&record.payload)
                .into_iter()
                .map(Bytes::from)
                .any(has_payload);
        }
        self.consortium.decrypt_payload(&recorded.request, &self.config.encryption_keys).is_ok_and(
            |it| {
                normalize_line_ends(&it) == normalize_line_ends(&record.payload) && has_payload(it)
            },
        )
    }

    /// Returns the `expires_at` of a stream update with `content`, which is `plaintext` encrypted for
    /// `selected`.
    pub fn tag_expiry(
        &self,
        content: &RequestContent,
        plaintext: &[u8],
        selected: &SelectedKeys,
    ) -> Timestamp {
        let mut own_keys = self.config.encryption_keys.iter();
        if self.config.request_lifetime >= MIN_TAGGED_LIFETIME
            && let Some(key) = own_keys.find(|it| it.get_public_key() == selected.sender_key)
            && let Some(payload) = EncryptedPayload::parse_payload(&content.payload)
        {
            let tagged = describe_content(&payload, plaintext);
            return tagged.add_tag(content.expires_at, content.request_id, key);
        }
        content.expires_at
    }

    /// Turns a conflict with another encryption of `submitted` into the outcome of that one.
    pub fn resolve_encrypted_retry(&self, submitted: &Request, outcome: Outcome) -> Outcome {
        match outcome {
            Err(Error::Conflict(it)) if self.is_encrypted_retry(submitted, &it.entry) => {
                require_record(*it)
            }
            outcome => outcome,
        }
    }

    fn is_encrypted_retry(&self, submitted: &Request, entry: &Entry) -> bool {
        let recorded = &entry.request;
        let Some(payload) = EncryptedPayload::from_request(submitted) else { return false };
        let has_plaintext = |it: Bytes| self.has_content(entry, &describe_content(&payload, &it));
        submitted.get_envelope_kind() == recorded.get_envelope_kind()
            && submitted.get_trade_id() == recorded.get_trade_id()
            && (submitted.iter_updates().map(EnvelopeUpdate::to_content))
                .eq(recorded.iter_updates().map(EnvelopeUpdate::to_content))
            && (self.consortium.decrypt_payload(submitted, &self.config.encryption_keys))
                .is_ok_and(has_plaintext)
    }

    fn has_content(&self, recorded: &Entry, content: &EncryptedContent) -> bool {
        let is_rejection = recorded.request.get_rejection().is_some();
        self.may_have_content(&recorded.request, content)
            && !(is_rejection && content.is_excluded(recorded, &self.config.encryption_keys))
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

fn describe_content<'a>(payload: &EncryptedPayload, plaintext: &'a [u8]) -> EncryptedContent<'a> {
    let (name_checksum, recipient_count) = (payload.0.name_checksum, payload.get_recipient_count());
    EncryptedContent { plaintext, name_checksum, recipient_count }
}
