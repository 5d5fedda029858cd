//! The JSON form of a verified entry: flat fields, with names in place of keys and ids.

use axum::http::{HeaderValue, StatusCode, header};
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use kiravale_client::encryption::{DecryptionReport, EncryptedPayload};
use kiravale_client::{Consortium, Writers};
use kiravale_types::stream::{StreamCondition, StreamId};
use kiravale_types::{CommitCertificate, Entry, EntryKind, Position, RequestId, Timestamp};
use serde::{Deserialize, Serialize};

use crate::Context;

/// It holds the response for a small record, with a certificate of 31 validators.
const INITIAL_RESPONSE_BYTES: usize = 8 << 10;

/// The query parameter `certificate`.
#[derive(Default, Clone, Copy, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum CertificateForm {
    /// It verifies from the genesis file alone.
    #[default]
    Full,
    /// Without the changes of the validator set.
    Compact,
    None,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct CertificateQuery {
    #[serde(default)]
    pub certificate: CertificateForm,
}

#[derive(Serialize)]
pub(crate) struct RecordView {
    position: Position,
    timestamp: Timestamp,
    member: Option<String>,
    request_id: RequestId,
    kind: EntryKind,
    trade_id: String,
    #[serde(flatten)]
    payload: Option<Payload>,
    /// With `decrypted`, `payload` is the plaintext.
    #[serde(skip_serializing_if = "Option::is_none")]
    encryption: Option<&'static str>,
    #[serde(flatten)]
    effects: StreamEffects,
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<CommitCertificate>,
}

#[derive(Serialize)]
enum Payload {
    #[serde(rename = "payload")]
    Text(String),
    #[serde(rename = "payload_base64")]
    Base64(String),
}

#[derive(Default, Serialize)]
pub(crate) struct StreamEffects {
    #[serde(skip_serializing_if = "Vec::is_empty")]
    streams: Vec<StreamChange>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection: Option<Rejection>,
}

#[derive(Serialize)]
struct StreamChange {
    stream_id: StreamId,
    version: u64,
    writers: Writers,
}

/// The stream whose condition failed, in its state at that time.
#[derive(Serialize)]
struct Rejection {
    stream_id: Option<StreamId>,
    reason: StreamCondition,
    version: u64,
    last_position: Option<Position>,
    last_writer: Option<String>,
}

impl CertificateForm {
    /// [`kiravale_client::Client::fetch_members`] must have succeeded for `certificate`.
    pub fn convert_certificate(
        self,
        certificate: CommitCertificate,
        consortium: &Consortium,
    ) -> Option<CommitCertificate> {
        let mut certificate =
            (self != Self::None).then(|| consortium.attribute_certificate(certificate))?;
        if self == Self::Compact {
            certificate.set_changes.clear();
        }
        Some(certificate)
    }
}

impl Context {
    /// [`kiravale_client::Client::fetch_members`] must have succeeded for `entry`.
    pub(crate) fn build_view(&self, entry: &Entry) -> RecordView {
        let (request, consortium) = (&entry.request, self.client.get_consortium());
        let kind = request.get_kind();
        let plaintext = consortium.decrypt_payload(request, self.client.get_encryption_keys());
        let payload = plaintext.as_deref().unwrap_or(request.get_payload());
        RecordView {
            position: entry.position,
            timestamp: entry.timestamp,
            member: consortium.find_entry_member(entry),
            request_id: request.get_key().request_id,
            kind,
            trade_id: request.get_trade_id().to_owned(),
            payload: (kind != EntryKind::Rejection).then(|| Payload::new(payload)),
            encryption: EncryptedPayload::from_request(request)
                .map(|_| DecryptionReport::describe_result(&plaintext)),
            effects: StreamEffects::new(entry, consortium),
            certificate: None,
        }
    }

    /// Like [`Self::build_view`], with the certificate in `form`.
    pub(crate) fn build_certified_view(
        &self,
        certificate: CommitCertificate,
        form: CertificateForm,
    ) -> RecordView {
        let view = self.build_view(&certificate.entry);
        let certificate = form.convert_certificate(certificate, self.client.get_consortium());
        RecordView { certificate, ..view }
    }
}

impl Payload {
    /// Text has no NUL, which many databases and C strings cannot hold.
    fn new(bytes: &[u8]) -> Self {
        match str::from_utf8(bytes) {
            Ok(text) if !text.contains('\0') => Self::Text(text.to_owned()),
            _ => Self::Base64(BASE64_STANDARD.encode(bytes)),
        }
    }
}

impl StreamEffects {
    pub fn new(Entry { request, position, .. }: &Entry, consortium: &Consortium) -> Self {
        if !request.has_updates() {
            return Self::default();
        }
        let committee = consortium.get_committee();
        let streams =
            request.iter_stream_states(*position).map(|(stream_id, state)| StreamChange {
                stream_id,
                version: state.version.0,
                writers: Writers::describe_set(&state.writers, &committee),
            });
        let rejection = request.get_rejection().map(|cause| Rejection {
            stream_id: (request.iter_updates().nth(cause.update_index.into()))
                .map(|update| update.compute_stream_id(committee.get_ledger_id())),
            reason: cause.reason,
            version: cause.version.0,
            last_position: cause.last_position,
            last_writer: cause.last_writer.map(|member| committee.format_member(member)),
        });
        Self { streams: streams.collect(), rejection }
    }
}

pub(crate) fn build_json_response(status: StatusCode, value: &impl Serialize) -> Response {
    let mut body = Vec::with_capacity(INITIAL_RESPONSE_BYTES);
    serde_json::to_writer(&mut body, value).expect("map keys are strings");
    let content_type = HeaderValue::from_static("application/json");
    (status, [(header::CONTENT_TYPE, content_type)], body).into_response()
}
