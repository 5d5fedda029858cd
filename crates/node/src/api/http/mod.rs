//! The HTTP/JSON API, on the handlers of the gRPC service. `docs/openapi.yaml` specifies it.
//!
//! Ledger types have the JSON forms of `docs/formats.md`, so a response body that holds a
//! certificate is a certificate file.

mod body;
mod error;
mod governance;
mod reads;
mod submission;

use std::sync::Arc;

use axum::Router;
use axum::extract::State;
use axum::http::header::{CACHE_CONTROL, CONTENT_TYPE, X_CONTENT_TYPE_OPTIONS};
use axum::http::{HeaderValue, StatusCode};
use axum::middleware::map_response;
use axum::response::Response;
use axum::routing::{get, post};

pub(super) use self::error::HttpError;
use super::Handlers;

const REQUESTS_PATH: &str = "/v1/requests";
const BATCHES_PATH: &str = "/v1/batches";
const OPENAPI_PATH: &str = "/openapi.yaml";
const OPENAPI_DOCUMENT: &str = include_str!("../../../../../docs/openapi.yaml");

type HandlersState = State<Arc<Handlers>>;

/// Returns whether `path` is served without a token. It holds no ledger or cluster data.
pub(super) fn is_public_path(path: &str) -> bool {
    path == OPENAPI_PATH
}

pub(super) fn is_submission_path(path: &str) -> bool {
    [REQUESTS_PATH, BATCHES_PATH].contains(&path)
}

/// Builds the routes. The listener has authenticated each request, and added its `Caller`.
pub(super) fn build_router(handlers: Arc<Handlers>) -> Router {
    Router::new()
        .route(REQUESTS_PATH, post(submission::submit_request))
        .route(BATCHES_PATH, post(submission::submit_batch))
        .route("/v1/requests/{client}/{request_id}", get(reads::get_outcome))
        .route("/v1/lookups", post(reads::find_requests))
        .route("/v1/entries", get(reads::read_range))
        .route("/v1/entries/{position}", get(reads::get_entry))
        .route("/v1/follow", get(reads::follow_ledger))
        .route("/v1/timeline", get(reads::get_timeline))
        .route("/v1/streams/{stream_id}", get(reads::get_stream))
        .route("/v1/checkpoints/{size}/signature", get(reads::sign_checkpoint))
        .route("/v1/latest-head", get(reads::get_latest_head))
        .route("/v1/evidence", post(submission::submit_evidence))
        .route("/v1/validator-sets", get(governance::get_validator_sets))
        .route("/v1/member-proofs/{key}", get(governance::get_member_proof))
        .route("/v1/registry", get(governance::get_registry))
        .route("/v1/status", get(reads::get_status))
        .route(OPENAPI_PATH, get(([(CONTENT_TYPE, "application/yaml")], OPENAPI_DOCUMENT)))
        .fallback(HttpError::new(StatusCode::NOT_FOUND, "no such path; see /openapi.yaml"))
        .method_not_allowed_fallback(HttpError::new(
            StatusCode::METHOD_NOT_ALLOWED,
            "the path has no such method; see /openapi.yaml",
        ))
        .layer(map_response(add_common_headers))
        .with_state(handlers)
}

async fn add_common_headers(mut response: Response) -> Response {
    let headers = response.headers_mut();
    headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    response
}
