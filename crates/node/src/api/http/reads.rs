//! The routes that read the ledger and the status.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, stream};
use kiravale_client::ValidatorStatus;
use kiravale_types::{CertifiedHead, Digest, Entry, Position, RequestKey, Timestamp};
use serde::{Deserialize, Serialize};
use serde_json::json;

use super::{HandlersState, HttpError};
use crate::api::reads::{CertifiedRange, Lookup};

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
}

pub(super) async fn get_outcome(
    State(handlers): HandlersState,
    key: Result<Path<RequestKey>, PathRejection>,
    parameters: Result<Query<OutcomeParameters>, QueryRejection>,
) -> Result<Lookup, HttpError> {
    Ok(handlers.get_outcome(key?.0, parameters?.expires_at_ms).await?)
}

pub(super) async fn get_entry(
    State(handlers): HandlersState,
    position: Result<Path<u64>, PathRejection>,
) -> Result<Lookup, HttpError> {
    Ok(handlers.get_entry(Position(position?.0)).await?)
}

pub(super) async fn read_range(
    State(handlers): HandlersState,
    parameters: Result<Query<RangeParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let RangeParameters { start_position, max_count } = parameters?.0;
    let range = handlers.read_range(start_position, max_count.into()).await?;
    let body = encode_line(RangeJson::from(range)).await;
    Ok(([(CONTENT_TYPE, "application/json")], body).into_response())
}

/// A failure before the first range has its status code. A later one is the last line.
pub(super) async fn follow_ledger(
    State(handlers): HandlersState,
    parameters: Result<Query<FollowParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let mut ranges = handlers.follow_ledger(parameters?.start_position).boxed();
    let first_range = ranges.next().await.transpose()?;
    let lines = stream::iter(first_range.map(Ok)).chain(ranges).then(async |range| {
        Ok::<_, Infallible>(match range {
            Ok(range) => encode_line(RangeJson::from(range)).await,
            Err(error) => encode_line(json!({ "error": error.to_string() })).await,
        })
    });
    Ok(([(CONTENT_TYPE, "application/x-ndjson")], Body::from_stream(lines)).into_response())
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

impl From<CertifiedRange> for RangeJson {
    fn from(CertifiedRange { head, range }: CertifiedRange) -> Self {
        Self { head, entries: range.entries, range_proof: range.proof }
    }
}

impl IntoResponse for Lookup {
    fn into_response(self) -> Response {
        match self {
            Self::Found(certificate) => Json(certificate).into_response(),
            Self::Absent(head) => {
                (StatusCode::NOT_FOUND, Json(json!({ "absent_at_head": head }))).into_response()
            }
        }
    }
}
