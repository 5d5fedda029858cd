//! The routes, who may call each, and the probes.

use std::sync::Arc;

use axum::Router;
use axum::extract::{MatchedPath, Request, State};
use axum::http::{StatusCode, header};
use axum::middleware::{self, Next};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use tokio::time::Instant;

use crate::access::Permission;
use crate::error::ApiError;
use crate::{Context, events, reads, submission};

const OPENAPI_FILE: &str = include_str!("../../../docs/gateway-openapi.yaml");
/// They need no token, and reveal nothing of the ledger.
const PUBLIC_ROUTES: [&str; 3] = ["/healthz", "/readyz", "/openapi.yaml"];

pub(crate) fn build_router(context: Arc<Context>) -> Router {
    let refuse_call = |status, error| {
        move || async move { ApiError::new(status, error, "/openapi.yaml lists the routes") }
    };
    Router::new()
        .route("/v1/records", post(submission::submit_record).get(reads::find_outcome))
        .route("/v1/records/{position}", get(reads::get_record))
        .route("/v1/trades/{*trade_id}", get(reads::get_trade))
        .route("/v1/streams/{*name}", get(reads::get_stream))
        .route("/v1/events", get(events::stream_events))
        .route("/metrics", get(get_metrics))
        .route("/healthz", get("ok\n"))
        .route("/readyz", get(get_readiness))
        .route("/openapi.yaml", get(([(header::CONTENT_TYPE, "application/yaml")], OPENAPI_FILE)))
        .method_not_allowed_fallback(refuse_call(StatusCode::METHOD_NOT_ALLOWED, "unknown_method"))
        .fallback(refuse_call(StatusCode::NOT_FOUND, "unknown_route"))
        .layer(middleware::from_fn_with_state(context.clone(), handle_call))
        .with_state(context)
}

async fn handle_call(
    State(context): State<Arc<Context>>,
    request: Request,
    next: Next,
) -> Response {
    let started_at = Instant::now();
    let route = request.extensions().get::<MatchedPath>().cloned();
    let route = route.as_ref().map_or("unknown", MatchedPath::as_str);
    let response = match authorize_call(&request, route) {
        Ok(()) => next.run(request).await,
        Err(error) => {
            // Such a caller sends no body unless it is read.
            if !request.headers().contains_key(header::EXPECT) {
                submission::discard_body(request.into_body()).await;
            }
            error.into_response()
        }
    };
    context.metrics.record_call(route, response.status(), started_at.elapsed());
    response
}

fn authorize_call(request: &Request, route: &str) -> Result<(), ApiError> {
    match request.extensions().get::<Permission>() {
        None if !PUBLIC_ROUTES.contains(&route) => Err(ApiError::new(
            StatusCode::UNAUTHORIZED,
            "unauthenticated",
            "expected the header `Authorization: Bearer TOKEN`, with a token of the token file",
        )),
        Some(Permission::ReadOnly) if !request.method().is_safe() => {
            Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", "the token is read-only"))
        }
        _ => Ok(()),
    }
}

async fn get_readiness(State(context): State<Arc<Context>>) -> Result<&'static str, ApiError> {
    context.check_readiness().map(|()| "ok\n")
}

async fn get_metrics(State(context): State<Arc<Context>>) -> impl IntoResponse {
    let is_ready = context.check_readiness().is_ok();
    let text = context.metrics.encode_text(&context.capacity, is_ready);
    ([(header::CONTENT_TYPE, prometheus::TEXT_FORMAT)], text)
}
