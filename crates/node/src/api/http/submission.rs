//! The routes that submit signed requests and evidence.

use std::time::Duration;

use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use kiravale_proto::v1::{RefusalReason, RejectionReason};
use kiravale_types::encoding::encode;
use kiravale_types::evidence::Evidence;
use kiravale_types::{CommitCertificate, Request, ValidatorIndex};
use serde::Serialize;
use serde_json::{Value, json};
use tonic::Status;

use super::body::JsonBody;
use super::error::set_retry_after;
use super::{HandlersState, HttpError};
use crate::api::authentication::Caller;
use crate::api::grpc::{encode_refusal, encode_rejection};
use crate::api::reads::ReadCall;
use crate::api::session::{Outcome, Session};

/// Each certificate repeats its head, which has 5 KB of JSON with 31 validators.
const MAX_BATCH_REQUEST_COUNT: usize = 256;

#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub(super) enum OutcomeJson {
    Committed(CommitCertificate),
    Conflict(CommitCertificate),
    StreamRejected(CommitCertificate),
    Refused { reason: RefusalReason, retry_after_ms: u64, alternatives: Vec<ValidatorIndex> },
    Rejected { reason: RejectionReason, message: String },
}

pub(super) async fn submit_request(
    State(handlers): HandlersState,
    Extension(caller): Extension<Caller>,
    JsonBody(request): JsonBody<Request>,
) -> Result<OutcomeJson, HttpError> {
    Ok(submit_in_order(Session::new(handlers, caller), &[request]).await.remove(0))
}

pub(super) async fn submit_batch(
    State(handlers): HandlersState,
    Extension(caller): Extension<Caller>,
    JsonBody(requests): JsonBody<Vec<Request>>,
) -> Result<Json<Vec<OutcomeJson>>, HttpError> {
    let count = requests.len();
    if count > MAX_BATCH_REQUEST_COUNT {
        let message =
            format!("batch has {count} requests, expected at most {MAX_BATCH_REQUEST_COUNT}");
        return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    Ok(Json(submit_in_order(Session::new(handlers, caller), &requests).await))
}

pub(super) async fn submit_evidence(
    State(handlers): HandlersState,
    call: ReadCall,
    JsonBody(evidence): JsonBody<Evidence>,
) -> Result<Json<Value>, HttpError> {
    let standing = handlers.submit_evidence(call, encode(&evidence).into()).await;
    Ok(Json(json!({ "standing": standing.map_err(Status::from)? })))
}

/// Returns the outcomes in the order of `requests`.
async fn submit_in_order(mut session: Session, requests: &[Request]) -> Vec<OutcomeJson> {
    for (tag, request) in (0..).zip(requests) {
        session.submit_request(tag, request.as_bytes().clone());
    }
    let mut outcomes = Vec::with_capacity(requests.len());
    while !session.is_idle() {
        outcomes.push(session.receive_outcome().await);
    }
    outcomes.sort_unstable_by_key(|&(tag, _)| tag);
    outcomes.into_iter().map(|(_, outcome)| outcome.into()).collect()
}

impl From<Outcome> for OutcomeJson {
    fn from(outcome: Outcome) -> Self {
        match outcome {
            Outcome::Recorded { submitted, certificate } => {
                if !submitted.has_same_content(&certificate.entry.request) {
                    Self::Conflict(certificate)
                } else if certificate.entry.request.get_rejection().is_some() {
                    Self::StreamRejected(certificate)
                } else {
                    Self::Committed(certificate)
                }
            }
            Outcome::Refused { cause, retry_after, alternatives } => Self::Refused {
                reason: encode_refusal(cause),
                retry_after_ms: retry_after.as_millis() as u64,
                alternatives,
            },
            Outcome::Rejected(rejection) => Self::Rejected {
                reason: encode_rejection(&rejection),
                message: rejection.to_string(),
            },
        }
    }
}

impl IntoResponse for OutcomeJson {
    fn into_response(self) -> Response {
        let status_code = match &self {
            Self::Committed(certificate) => return Json(certificate).into_response(),
            Self::Conflict(_) | Self::StreamRejected(_) => StatusCode::CONFLICT,
            Self::Refused { reason: RefusalReason::Overloaded, .. } => {
                StatusCode::TOO_MANY_REQUESTS
            }
            Self::Refused { .. } => StatusCode::SERVICE_UNAVAILABLE,
            Self::Rejected { reason: RejectionReason::Unauthorized, .. } => StatusCode::FORBIDDEN,
            Self::Rejected { .. } => StatusCode::UNPROCESSABLE_ENTITY,
        };
        let mut response = (status_code, Json(&self)).into_response();
        if let Self::Refused { retry_after_ms, .. } = self {
            set_retry_after(&mut response, Duration::from_millis(retry_after_ms));
        }
        response
    }
}
