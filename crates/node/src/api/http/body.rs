//! The JSON body of a request.

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::TryStreamExt;
use kiravale_types::encoding::parse_json;
use serde::de::DeserializeOwned;

use super::HttpError;
use crate::api::listener::MAX_MESSAGE_BYTES;

/// This much of an oversized body is read and discarded. A client whose upload is cut off reports
/// a reset, and never sees the status.
const MAX_DISCARDED_BYTES: usize = 64 << 20;

/// The content type is ignored: `curl --data` declares a form, and there are no cookies to protect.
pub(super) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _state: &S) -> Result<Self, HttpError> {
        let mut chunks = request.into_body().into_data_stream();
        let (mut body, mut byte_count) = (Vec::new(), 0);
        while byte_count <= MAX_DISCARDED_BYTES
            && let Some(chunk) = chunks.try_next().await.map_err(build_error)?
        {
            byte_count += chunk.len();
            if byte_count <= MAX_MESSAGE_BYTES {
                body.extend_from_slice(&chunk);
            }
        }
        if byte_count > MAX_MESSAGE_BYTES {
            let message = format!("the body exceeds the length limit of {MAX_MESSAGE_BYTES} bytes");
            return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
        }
        parse_json(str::from_utf8(&body).map_err(build_error)?).map(Self).map_err(build_error)
    }
}

fn build_error(cause: impl std::fmt::Display) -> HttpError {
    HttpError::new(StatusCode::BAD_REQUEST, format!("invalid body: {cause}"))
}
