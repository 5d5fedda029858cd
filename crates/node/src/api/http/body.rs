//! The JSON body of a request.

use axum::extract::{FromRequest, Request};
use axum::http::StatusCode;
use futures::TryStreamExt;
use kiravale_types::encoding::parse_json;
use serde::de::DeserializeOwned;
use tonic::{Code, Status};

use super::HttpError;
use crate::api::listener::MAX_MESSAGE_BYTES;

/// The content type is ignored: `curl --data` declares a form, and there are no cookies to protect.
pub(super) struct JsonBody<T>(pub T);

impl<T: DeserializeOwned, S: Sync> FromRequest<S> for JsonBody<T> {
    type Rejection = HttpError;

    async fn from_request(request: Request, _state: &S) -> Result<Self, HttpError> {
        let mut chunks = request.into_body().into_data_stream();
        let mut body = Vec::new();
        while let Some(chunk) = chunks.try_next().await.map_err(convert_body_error)? {
            if body.len() + chunk.len() > MAX_MESSAGE_BYTES {
                let message =
                    format!("the body exceeds the length limit of {MAX_MESSAGE_BYTES} bytes");
                return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
            }
            body.extend_from_slice(&chunk);
        }
        parse_json(str::from_utf8(&body).map_err(build_error)?).map(Self).map_err(build_error)
    }
}

/// A limit that the upload reaches keeps its status and its retry hint.
fn convert_body_error(error: axum::Error) -> HttpError {
    match Status::from_error(error.into_inner()) {
        status if status.code() == Code::ResourceExhausted => status.into(),
        status => build_error(status.message()),
    }
}

fn build_error(cause: impl std::fmt::Display) -> HttpError {
    HttpError::new(StatusCode::BAD_REQUEST, format!("invalid body: {cause}"))
}
