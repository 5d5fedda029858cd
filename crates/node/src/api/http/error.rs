//! Failures as HTTP responses.

use std::time::Duration;

use axum::Json;
use axum::extract::rejection::{BytesRejection, PathRejection, QueryRejection};
use axum::http::header::{RETRY_AFTER, WWW_AUTHENTICATE};
use axum::http::{HeaderValue, StatusCode};
use axum::response::{IntoResponse, Response};
use tonic::{Code, Status};
use tonic_types::StatusExt;

use crate::api::reads::ReadError;

/// A response with the body `{"error": message}`.
#[derive(Clone)]
pub(in crate::api) struct HttpError {
    status_code: StatusCode,
    message: String,
    retry_delay: Option<Duration>,
}

impl HttpError {
    pub fn new(status_code: StatusCode, message: impl ToString) -> Self {
        Self { status_code, message: message.to_string(), retry_delay: None }
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let body = Json(serde_json::json!({ "error": self.message }));
        let mut response = (self.status_code, body).into_response();
        if self.status_code == StatusCode::UNAUTHORIZED {
            response.headers_mut().insert(WWW_AUTHENTICATE, HeaderValue::from_static("Bearer"));
        }
        if let Some(delay) = self.retry_delay {
            set_retry_after(&mut response, delay);
        }
        response
    }
}

/// `Retry-After` has whole seconds, so `delay` is rounded up.
pub(super) fn set_retry_after(response: &mut Response, delay: Duration) {
    let seconds = (delay.as_millis() as u64).div_ceil(1000);
    response.headers_mut().insert(RETRY_AFTER, seconds.into());
}

/// Each handler error is classified once, as a gRPC status.
impl From<Status> for HttpError {
    fn from(status: Status) -> Self {
        let status_code = match status.code() {
            Code::InvalidArgument | Code::OutOfRange | Code::FailedPrecondition => {
                StatusCode::BAD_REQUEST
            }
            Code::Unauthenticated => StatusCode::UNAUTHORIZED,
            Code::PermissionDenied => StatusCode::FORBIDDEN,
            Code::NotFound => StatusCode::NOT_FOUND,
            Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
            Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
            Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::INTERNAL_SERVER_ERROR,
        };
        let retry_delay = status.get_details_retry_info().and_then(|info| info.retry_delay);
        Self { retry_delay, ..Self::new(status_code, status.message()) }
    }
}

impl From<ReadError> for HttpError {
    fn from(error: ReadError) -> Self {
        Status::from(error).into()
    }
}

macro_rules! convert_rejections {
    ($($rejection:ty),*) => {$(
        impl From<$rejection> for HttpError {
            fn from(rejection: $rejection) -> Self {
                Self::new(rejection.status(), rejection.body_text())
            }
        }
    )*};
}
convert_rejections!(BytesRejection, PathRejection, QueryRejection);
