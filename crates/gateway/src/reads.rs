//! Reads of one record, one trade and one stream.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use futures::TryStreamExt;
use kiravale_client::record_file::parse_idempotency_key;
use kiravale_client::{RequestOutcome, Writers};
use kiravale_types::stream::{PendingReassignment, StreamId};
use kiravale_types::{CommitCertificate, Position, RequestKey, check_trade_id};
use serde::{Deserialize, Serialize};

use crate::Context;
use crate::error::ApiError;
use crate::record_view::{CertificateForm, CertificateQuery, RecordView, build_json_response};
use crate::submission::build_outcome_response;

/// A response ends with the first of the client's pages that reaches one of these two.
const TRADE_PAGE_RECORD_COUNT: usize = 1000;
const TRADE_PAGE_PAYLOAD_BYTES: usize = 1 << 20;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyQuery {
    idempotency_key: String,
    #[serde(default)]
    certificate: CertificateForm,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct TradeQuery {
    #[serde(default)]
    start_position: u64,
    #[serde(default)]
    certificate: CertificateForm,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct StreamQuery {
    before_position: Option<u64>,
    #[serde(default)]
    last: bool,
    #[serde(default)]
    certificate: CertificateForm,
}

#[derive(Serialize)]
struct TradePage {
    trade_id: String,
    records: Vec<RecordView>,
    next_position: Position,
    has_more: bool,
}

#[derive(Serialize)]
struct StreamPage {
    name: String,
    stream_id: StreamId,
    version: u64,
    writers: Option<Writers>,
    pending_reassignment: Option<PendingReassignment>,
    records: Vec<RecordView>,
    has_more: bool,
}

pub(crate) async fn get_record(
    State(context): State<Arc<Context>>,
    position: Result<Path<u64>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let (Path(position), query) = (position?, Query::<CertificateQuery>::try_from_uri(&uri)?);
    serve_read(&context, async {
        let certificate = context.client.get_entry(Position(position)).await?;
        let views = context.build_certified_views(Vec::from_iter(certificate), query.certificate);
        let message = format!("the ledger has no entry at position {position}");
        views.await?.pop().ok_or(ApiError::new_not_found(message))
    })
    .await
}

pub(crate) async fn find_outcome(
    State(context): State<Arc<Context>>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let query = Query::<KeyQuery>::try_from_uri(&uri)?;
    let request_id =
        parse_idempotency_key(&query.idempotency_key).map_err(ApiError::new_invalid)?;
    let _permit = context.capacity.reads.acquire_permits(1)?;
    let response = async {
        let key = RequestKey { client: context.public_key, request_id };
        let outcome = context.client.get_outcome(key).await.map(RequestOutcome::into_certificate);
        let message = format!("the member has no record with the request id {request_id} so far");
        let outcome = outcome.transpose().ok_or(ApiError::new_not_found(message))?;
        build_outcome_response(&context, outcome, query.certificate).await
    };
    context.limit_wait(response).await
}

pub(crate) async fn get_trade(
    State(context): State<Arc<Context>>,
    trade_id: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let (Path(trade_id), query) = (trade_id?, Query::<TradeQuery>::try_from_uri(&uri)?);
    serve_read(&context, async {
        let (mut certificates, mut payload_bytes, mut has_more) = (Vec::new(), 0, false);
        let mut next_position = Position(query.start_position);
        let mut pages = context.client.read_timeline(&trade_id, next_position);
        while !has_more && let Some(page) = pages.try_next().await? {
            let get_length = |it: &CommitCertificate| it.entry.request.get_payload().len();
            payload_bytes += page.entries.iter().map(get_length).sum::<usize>();
            certificates.extend(page.entries);
            next_position = page.end;
            has_more = certificates.len() >= TRADE_PAGE_RECORD_COUNT
                || payload_bytes >= TRADE_PAGE_PAYLOAD_BYTES;
        }
        drop(pages);
        // The search is exact, so that it finds a stored id that breaks the rule.
        if certificates.is_empty() && query.start_position == 0 {
            check_trade_id(&trade_id).map_err(ApiError::new_invalid)?;
        }
        let records = context.build_certified_views(certificates, query.certificate).await?;
        Ok(TradePage { trade_id, records, next_position, has_more })
    })
    .await
}

pub(crate) async fn get_stream(
    State(context): State<Arc<Context>>,
    name: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let (Path(name), query) = (name?, Query::<StreamQuery>::try_from_uri(&uri)?);
    if query.last && query.before_position.is_some() {
        return Err(ApiError::new_invalid("expected only one of last and before_position"));
    }
    serve_read(&context, async {
        let (client, mut certificates) = (&context.client, Vec::new());
        let status = client.get_stream(&name).await?;
        if let Some(position) = query.before_position {
            let successor = client.get_entry(Position(position)).await?;
            let successor = successor.filter(|it| it.entry.find_stream_state(&status.id).is_some());
            let message = format!("before_position {position} is not a record of the stream");
            let successor = successor.ok_or(ApiError::new_invalid(message))?;
            certificates = client.read_earlier_records(status.id, &successor.entry).await?;
        } else if let Some(last_record) = status.last_record {
            if !query.last {
                certificates = client.read_earlier_records(status.id, &last_record.entry).await?;
            }
            certificates.push(last_record);
        }
        let first_entry = certificates.first().map(|certificate| &certificate.entry);
        Ok(StreamPage {
            name,
            stream_id: status.id,
            version: status.version,
            writers: status.writers,
            pending_reassignment: status.pending_reassignment,
            has_more: first_entry.is_some_and(|it| it.find_previous_position(&status.id).is_some()),
            records: context.build_certified_views(certificates, query.certificate).await?,
        })
    })
    .await
}

async fn serve_read<T: Serialize>(
    context: &Context,
    read: impl Future<Output = Result<T, ApiError>>,
) -> Result<Response, ApiError> {
    let _permit = context.capacity.reads.acquire_permits(1)?;
    Ok(build_json_response(StatusCode::OK, &context.limit_wait(read).await?))
}
