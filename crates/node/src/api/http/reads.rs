//! The routes that read the ledger and the status.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use kiravale_client::ValidatorStatus;
use kiravale_types::{CertifiedHead, Digest, Entry, Position, RequestKey, Signature, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{HandlersState, HttpError};
use crate::api::reads::{ReadCall, ReadResponse};

const RECENT_HEAD_HEADER: &str = "kiravale-recent-head";
/// The body of a look-up is a certificate file, which has no field for the signature.
const RECEIPT_SIGNATURE_HEADER: &str = "kiravale-receipt-signature";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OutcomeParameters {
    expires_at_ms: Option<Timestamp>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RangeParameters {
    start_position: Position,
    max_count: u32,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FollowParameters {
    start_position: Option<Position>,
}

#[derive(Serialize)]
pub(super) struct RangeJson {
    head: Option<Arc<CertifiedHead>>,
    entries: Vec<Entry>,
    range_proof: Vec<Digest>,
    receipt_signature: Signature,
}

pub(super) struct Lookup(ReadResponse);

pub(super) async fn get_outcome(
    State(handlers): HandlersState,
    call: ReadCall,
    key: Result<Path<RequestKey>, PathRejection>,
    parameters: Result<Query<OutcomeParameters>, QueryRejection>,
) -> Result<Lookup, HttpError> {
    Ok(Lookup(handlers.get_outcome(call, key?.0, parameters?.expires_at_ms).await?))
}

pub(super) async fn get_entry(
    State(handlers): HandlersState,
    call: ReadCall,
    position: Result<Path<u64>, PathRejection>,
) -> Result<Lookup, HttpError> {
    Ok(Lookup(handlers.get_entry(call, Position(position?.0)).await?))
}

pub(super) async fn read_range(
    State(handlers): HandlersState,
    call: ReadCall,
    parameters: Result<Query<RangeParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let RangeParameters { start_position, max_count } = parameters?.0;
    let range = handlers.read_range(call, start_position, max_count.into()).await?;
    let body = encode_line(RangeJson::from(range)).await;
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

/// A failure before the first range has its status code. A later one is the last line.
pub(super) async fn follow_ledger(
    State(handlers): HandlersState,
    call: ReadCall,
    parameters: Result<Query<FollowParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let mut ranges = handlers.follow_ledger(call, parameters?.start_position).boxed();
    let first_range = ranges.next().await.transpose()?;
    let lines = stream::iter(first_range.map(Ok)).chain(ranges).then(async |range| {
        Ok::<_, Infallible>(match range {
            Ok(range) => encode_line(RangeJson::from(range)).await,
            Err(error) => encode_line(json!({ "error": error.to_string() })).await,
        })
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
}

pub(super) async fn get_latest_head(
    State(handlers): HandlersState,
    call: ReadCall,
) -> Result<Json<RangeJson>, HttpError> {
    Ok(Json(handlers.get_latest_head(call).await?.into()))
}

pub(super) async fn get_status(
    State(handlers): HandlersState,
) -> Result<Json<ValidatorStatus>, HttpError> {
    ValidatorStatus::decode_message(handlers.context.own_index, &handlers.build_status_message())
        .map(Json)
        .map_err(|error| HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, error))
}

/// A range takes milliseconds to encode, for which the API thread would delay submissions.
async fn encode_line(value: impl Serialize + Send + 'static) -> Vec<u8> {
    let task = tokio::task::spawn_blocking(move || {
        let mut line = serde_json::to_vec(&value).expect("map keys are strings");
        line.push(b'\n');
        line
    });
    // The task is cancelled only when the runtime stops, which also closes the connection.
    task.await.unwrap_or_default()
}

impl<S: Sync> FromRequestParts<S> for ReadCall {
    type Rejection = HttpError;

    async fn from_request_parts(parts: &mut Parts, _state: &S) -> Result<Self, HttpError> {
        let caller = parts.extensions.get().copied();
        let caller = caller.ok_or(HttpError::new(StatusCode::UNAUTHORIZED, "call has no token"))?;
        let recent_head = match parts.headers.get(RECENT_HEAD_HEADER) {
            None => Digest::ZERO,
            Some(value) => String::from_utf8_lossy(value.as_bytes()).parse().map_err(|error| {
                HttpError::new(StatusCode::BAD_REQUEST, format!("{RECENT_HEAD_HEADER}: {error}"))
            })?,
        };
        Ok(Self { caller, recent_head })
    }
}

impl From<ReadResponse> for RangeJson {
    fn from(response: ReadResponse) -> Self {
        Self {
            head: response.get_head().cloned(),
            range_proof: response.get_range_proof().to_vec(),
            receipt_signature: response.receipt.signature,
            entries: response.entries,
        }
    }
}

impl IntoResponse for Lookup {
    fn into_response(self) -> Response {
        let headers = [(RECEIPT_SIGNATURE_HEADER, self.0.receipt.signature.to_string())];
        match self.0.build_certificate() {
            Some(certificate) => (headers, Json(certificate)).into_response(),
            None => {
                let body = Json(json!({ "absent_at_head": self.0.get_head() }));
                (StatusCode::NOT_FOUND, headers, body).into_response()
            }
        }
    }
}
