//! The status and the JSON body of each failure.

use std::fmt::Display;

use axum::Json;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::http::{StatusCode, header};
use axum::response::{AppendHeaders, IntoResponse, Response};
use kiravale_client::encryption::EncryptionError;
use kiravale_client::{Error, RejectionReason};

use crate::Context;

#[derive(Debug, Clone, serde::Serialize)]
pub(crate) struct ApiError {
    #[serde(skip)]
    status: StatusCode,
    /// A constant on which programs can branch.
    error: &'static str,
    message: String,
}

impl ApiError {
    pub fn new(status: StatusCode, error: &'static str, message: impl Display) -> Self {
        Self { status, error, message: message.to_string() }
    }

    pub fn new_invalid(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, "invalid", message)
    }

    pub fn new_not_found(message: impl Display) -> Self {
        Self::new(StatusCode::NOT_FOUND, "not_found", message)
    }

    pub fn new_unavailable(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "unavailable", message)
    }

    /// It is no status 403, because a record that was in flight at a revocation may be recorded.
    pub fn new_key_refused(message: impl Display) -> Self {
        Self::new(StatusCode::SERVICE_UNAVAILABLE, "key_refused", message)
    }

    pub fn get_status(&self) -> StatusCode {
        self.status
    }
}

impl Context {
    /// Fails with status 504 after [`crate::GatewayConfig::timeout`].
    pub(crate) async fn limit_wait<T>(
        &self,
        call: impl Future<Output = Result<T, ApiError>>,
    ) -> Result<T, ApiError> {
        tokio::time::timeout(self.timeout, call).await.map_err(|_| {
            let cause = self.client.get_last_failure().map(|it| format!(" (last failure: {it})"));
            let message = format!(
                "no outcome within {:?}; repeat the call unchanged{}",
                self.timeout,
                cause.unwrap_or_default()
            );
            ApiError::new(StatusCode::GATEWAY_TIMEOUT, "timeout", message)
        })?
    }
}

impl From<Error> for ApiError {
    fn from(error: Error) -> Self {
        match error {
            // An operator has yet to install or register a key, so the record itself is valid.
            Error::Encryption(
                EncryptionError::SenderKey { .. } | EncryptionError::MissingKey(_),
            ) => Self::new_unavailable(error),
            Error::Invalid(_)
            | Error::Encryption(_)
            | Error::SystemKind(_)
            | Error::After(_)
            | Error::VersionSource(_)
            | Error::Stream(_)
            | Error::Filter(_) => Self::new_invalid(error),
            Error::NotAuthor(_) | Error::Rejected { reason: RejectionReason::Unauthorized, .. } => {
                Self::new(StatusCode::FORBIDDEN, "forbidden", error)
            }
            Error::Unauthenticated { .. } => Self::new_key_refused(error),
            Error::PredecessorFailed => Self::new(
                StatusCode::FAILED_DEPENDENCY,
                "predecessor_failed",
                "the record that `after` names is rejected; if you send this record again with \
                 another `after`, keep its key",
            ),
            // Another attempt, or another replica with its own key, may succeed.
            _ => Self::new_unavailable(error),
        }
    }
}

impl From<PathRejection> for ApiError {
    fn from(rejection: PathRejection) -> Self {
        Self::new_invalid(rejection.body_text())
    }
}

impl From<QueryRejection> for ApiError {
    fn from(rejection: QueryRejection) -> Self {
        Self::new_invalid(rejection.body_text())
    }
}

impl IntoResponse for ApiError {
    fn into_response(self) -> Response {
        let header = match self.status {
            StatusCode::UNAUTHORIZED => Some((header::WWW_AUTHENTICATE, "Bearer")),
            StatusCode::TOO_MANY_REQUESTS
            | StatusCode::SERVICE_UNAVAILABLE
            | StatusCode::GATEWAY_TIMEOUT => Some((header::RETRY_AFTER, "1")),
            _ => None,
        };
        (self.status, AppendHeaders(header), Json(self)).into_response()
    }
}
