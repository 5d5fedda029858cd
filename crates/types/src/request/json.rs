//! The JSON form of a request.

use std::sync::LazyLock;

use base64::engine::general_purpose::PAD;
use base64::{Engine, engine};
use serde::{Deserialize, Serialize};

use super::{Envelope, Request, RequestError};
use crate::Signature;

/// Standard Base64, with the vector instructions that the processor has.
#[cfg(any(target_arch = "x86_64", target_arch = "aarch64"))]
static PAYLOAD_BASE64: LazyLock<engine::Simd> = LazyLock::new(|| engine::Simd::standard(PAD));
#[cfg(not(any(target_arch = "x86_64", target_arch = "aarch64")))]
static PAYLOAD_BASE64: LazyLock<engine::GeneralPurpose> =
    LazyLock::new(|| engine::GeneralPurpose::new(&base64::alphabet::STANDARD, PAD));

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RequestJson {
    envelope: Envelope,
    signature: Signature,
    payload_base64: String,
}

impl From<Request> for RequestJson {
    fn from(request: Request) -> Self {
        Self {
            envelope: request.to_envelope(),
            signature: request.get_signature(),
            payload_base64: PAYLOAD_BASE64.encode(request.get_payload()),
        }
    }
}

impl TryFrom<RequestJson> for Request {
    type Error = RequestError;

    fn try_from(json: RequestJson) -> Result<Self, Self::Error> {
        let payload = PAYLOAD_BASE64.decode(json.payload_base64);
        let payload = payload.map_err(|_| RequestError::Field("payload_base64"))?;
        Self::assemble(&json.envelope, &json.signature, &payload)
    }
}
