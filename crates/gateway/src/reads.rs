//! Reads of one record, one trade and one stream.

use std::sync::Arc;

use axum::extract::rejection::PathRejection;
use axum::extract::{Path, Query, State};
use axum::http::{StatusCode, Uri};
use axum::response::Response;
use futures::TryStreamExt;
use kiravale_client::record_file::parse_idempotency_key;
use kiravale_client::{Error, RequestOutcome, Writers};
use kiravale_types::stream::{PendingReassignment, StreamId};
use kiravale_types::{CommitCertificate, Position, RequestId, RequestKey, check_trade_id};
use serde::{Deserialize, Serialize};
use serde_json::value::{RawValue, to_raw_value};

use crate::Context;
use crate::error::ApiError;
use crate::record_view::{CertificateForm, CertificateQuery, build_json_response};
use crate::submission::build_outcome_response;

/// A page ends with the record that reaches one of these two.
const PAGE_RECORD_COUNT: usize = 1000;
const PAGE_BYTES: usize = 1 << 20;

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
    records: Vec<Box<RawValue>>,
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
    records: Vec<Box<RawValue>>,
    has_more: bool,
}

/// The encoded records of a page, whose size includes their certificates and escape sequences.
#[derive(Default)]
struct PageRecords {
    records: Vec<Box<RawValue>>,
    byte_count: usize,
    last_position: Option<Position>,
}

pub(crate) async fn get_record(
    State(context): State<Arc<Context>>,
    position: Result<Path<u64>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let (Path(position), query) = (position?, Query::<CertificateQuery>::try_from_uri(&uri)?);
    serve_read(&context, async {
        let certificate = context.client.get_entry(Position(position)).await?;
        let message = format!("the ledger has no entry at position {position}");
        let certificate = certificate.ok_or(ApiError::new_not_found(message))?;
        context.client.fetch_members([&certificate.entry]).await?;
        Ok(context.build_certified_view(certificate, query.certificate))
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
        let outcome = find_member_outcome(&context, request_id).await?;
        let message = format!("the member has no record with the request id {request_id} so far");
        let outcome = outcome.ok_or(ApiError::new_not_found(message))?;
        build_outcome_response(&context, outcome, query.certificate).await
    };
    context.limit_wait(response).await
}

/// Returns the certificate or the error that a submission of `request_id` by the gateway's member got.
async fn find_member_outcome(
    Context { client, signer, .. }: &Context,
    request_id: RequestId,
) -> Result<Option<Result<CommitCertificate, Error>>, ApiError> {
    let key = signer.get_public_key();
    if client.find_member(key).await?.is_none() {
        let message = format!("the gateway's key {key} has no member, and so no idempotency keys");
        return Err(ApiError::new(StatusCode::FORBIDDEN, "forbidden", message));
    }
    // Only a client key's look-up covers the other keys of its member.
    let outcome = match client.get_consortium().find_client_member(&key) {
        Some(_) => (client.get_outcome(RequestKey { client: key, request_id }).await)
            .map(RequestOutcome::into_certificate),
        None => client.find_request(request_id).await.map(|records| records.into_iter().next()),
    };
    Ok(outcome.transpose())
}

pub(crate) async fn get_trade(
    State(context): State<Arc<Context>>,
    trade_id: Result<Path<String>, PathRejection>,
    uri: Uri,
) -> Result<Response, ApiError> {
    let (Path(trade_id), query) = (trade_id?, Query::<TradeQuery>::try_from_uri(&uri)?);
    serve_read(&context, async {
        let (mut next_position, mut page) =
            (Position(query.start_position), PageRecords::default());
        let mut timelines = context.client.read_timeline(&trade_id, next_position);
        while !page.is_full()
            && let Some(timeline) = timelines.try_next().await?
        {
            page.append_records(&context, timeline.entries, query.certificate).await?;
            next_position = timeline.end;
        }
        drop(timelines);
        // The search is exact, so that it finds a stored id that breaks the rule.
        if page.records.is_empty() && query.start_position == 0 {
            check_trade_id(&trade_id).map_err(ApiError::new_invalid)?;
        }
        let has_more = page.is_full();
        let next_position =
            page.last_position.filter(|_| has_more).map_or(next_position, Position::next);
        Ok(TradePage { trade_id, records: page.records, next_position, has_more })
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
        let has_earlier =
            first_entry.is_some_and(|it| it.find_previous_position(&status.id).is_some());
        let (record_count, mut page) = (certificates.len(), PageRecords::default());
        certificates.reverse();
        page.append_records(&context, certificates, query.certificate).await?;
        page.records.reverse();
        Ok(StreamPage {
            name,
            stream_id: status.id,
            version: status.version,
            writers: status.writers,
            pending_reassignment: status.pending_reassignment,
            has_more: has_earlier || page.records.len() < record_count,
            records: page.records,
        })
    })
    .await
}

impl PageRecords {
    fn is_full(&self) -> bool {
        self.records.len() >= PAGE_RECORD_COUNT || self.byte_count >= PAGE_BYTES
    }

    /// Appends the first of `certificates`, until the page is full.
    async fn append_records(
        &mut self,
        context: &Context,
        certificates: Vec<CommitCertificate>,
        form: CertificateForm,
    ) -> Result<(), ApiError> {
        context.client.fetch_members(certificates.iter().map(|it| &it.entry)).await?;
        let mut certificates = certificates.into_iter();
        while !self.is_full()
            && let Some(certificate) = certificates.next()
        {
            self.last_position = Some(certificate.entry.position);
            let view = context.build_certified_view(certificate, form);
            let record = to_raw_value(&view).expect("map keys are strings");
            self.byte_count += record.get().len();
            self.records.push(record);
        }
        Ok(())
    }
}

async fn serve_read<T: Serialize>(
    context: &Context,
    read: impl Future<Output = Result<T, ApiError>>,
) -> Result<Response, ApiError> {
    let _permit = context.capacity.reads.acquire_permits(1)?;
    Ok(build_json_response(StatusCode::OK, &context.limit_wait(read).await?))
}
