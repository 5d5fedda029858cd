//! The JSON form of a request.

use std::sync::LazyLock;

use base64::engine::general_purpose::PAD;
use base64::{Engine, engine};
use serde::{Deserialize, Serialize};

use super::{Envelope, Request, RequestError};
use crate::Signature;
use crate::stream::{AppliedUpdates, StreamOutcome, StreamRejection};

/// Standard Base64, with the vector instructions that the processor has.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static PAYLOAD_BASE64: LazyLock<engine::Simd> = LazyLock::new(|| engine::Simd::standard(PAD));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static PAYLOAD_BASE64: LazyLock<engine::GeneralPurpose> =
    LazyLock::new(|| engine::GeneralPurpose::new(&base64::alphabet::STANDARD, PAD));

/// A rejection has only the key `rejection`, so a reader that does not know it finds no envelope.
#[derive(Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RequestJson {
    #[serde(skip_serializing_if = "Option::is_none")]
    envelope: Option<Envelope>,
    #[serde(skip_serializing_if = "Option::is_none")]
    signature: Option<Signature>,
    #[serde(skip_serializing_if = "Option::is_none")]
    applied: Option<AppliedUpdates>,
    #[serde(skip_serializing_if = "Option::is_none")]
    payload_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    rejection: Option<Box<RejectionJson>>,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct RejectionJson {
    envelope: Envelope,
    signature: Signature,
    cause: StreamRejection,
}

impl From<Request> for RequestJson {
    fn from(request: Request) -> Self {
        let (envelope, signature) = (request.to_envelope(), request.get_signature());
        let applied = match request.get_stream_outcome() {
            Some(StreamOutcome::Rejected(cause)) => {
                let rejection = Some(Box::new(RejectionJson { envelope, signature, cause }));
                return Self { rejection, ..Self::default() };
            }
            Some(StreamOutcome::Applied(applied)) => Some(applied),
            Some(StreamOutcome::Pending) | None => None,
        };
        Self {
            envelope: Some(envelope),
            signature: Some(signature),
            applied,
            payload_base64: Some(PAYLOAD_BASE64.encode(request.get_payload())),
            rejection: None,
        }
    }
}

impl TryFrom<RequestJson> for Request {
    type Error = Box<dyn std::error::Error>;

    fn try_from(json: RequestJson) -> Result<Self, Self::Error> {
        let RequestJson { envelope, signature, applied, payload_base64, rejection } = json;
        if let Some(rejection) = rejection {
            if (envelope, signature, applied, payload_base64) != (None, None, None, None) {
                return Err("expected no other field beside `rejection`".into());
            }
            let outcome = StreamOutcome::Rejected(rejection.cause);
            return Ok(Self::assemble_entry(
                &rejection.envelope,
                &rejection.signature,
                &outcome,
                &[],
            )?);
        }
        let envelope = envelope.ok_or("missing field `envelope`")?;
        let signature = signature.ok_or("missing field `signature`")?;
        let payload = payload_base64.ok_or("missing field `payload_base64`")?;
        let payload = PAYLOAD_BASE64.decode(payload);
        let payload = payload.map_err(|_| RequestError::Field("payload_base64"))?;
        let outcome = applied.map_or(StreamOutcome::Pending, StreamOutcome::Applied);
        Ok(Self::assemble_entry(&envelope, &signature, &outcome, &payload)?)
    }
}
