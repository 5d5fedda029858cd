//! `POST /v1/records`.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, Request, State};
use axum::http::request::Parts;
use axum::http::{HeaderMap, StatusCode};
use axum::response::Response;
use http_body_util::BodyExt;
use kiravale_client::record_file::{MAX_ROW_BYTES, parse_idempotency_key, parse_keyed_record};
use kiravale_client::{Error, Record};
use kiravale_types::{CommitCertificate, Position, RequestId};
use serde_json::value::RawValue;
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::timeout;

use crate::Context;
use crate::error::ApiError;
use crate::record_view::{CertificateForm, CertificateQuery, StreamEffects, build_json_response};

const UPLOAD_TIMEOUT: Duration = Duration::from_secs(60);
const DISCARD_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_DISCARDED_BYTES: usize = 64 << 20;
const STREAM_FIELD_NAMES: [&str; 5] =
    ["stream", "streams", "expected_version", "writers", "next_writers"];

struct AdmittedRecord {
    record: Record,
    certificate_form: CertificateForm,
    permits: Vec<OwnedSemaphorePermit>,
}

/// The body of the statuses 200 and 409.
#[derive(serde::Serialize)]
struct Outcome {
    #[serde(flatten)]
    error: Option<ApiError>,
    position: Position,
    request_id: RequestId,
    #[serde(flatten)]
    effects: StreamEffects,
    #[serde(skip_serializing_if = "Option::is_none")]
    certificate: Option<CommitCertificate>,
}

pub(crate) async fn submit_record(
    State(context): State<Arc<Context>>,
    request: Request,
) -> Result<Response, ApiError> {
    let (parts, mut body) = request.into_parts();
    let AdmittedRecord { record, certificate_form, permits } =
        match admit_record(&context, parts, &mut body).await {
            Ok(admitted) => admitted,
            Err(error) => {
                discard_body(body).await;
                return Err(error);
            }
        };
    // A record stays pending after its caller has gone, so a task holds its permits until its outcome.
    let client = context.client.clone();
    let submission = tokio::spawn(async move {
        let _permits = permits;
        client.submit_isolated(record).await
    });
    let response = async {
        let result = submission.await.unwrap_or(Err(Error::Closed));
        build_outcome_response(&context, result, certificate_form).await
    };
    context.limit_wait(response).await
}

/// Reads the rest of a refused call. Closing its connection instead could destroy the response.
pub(crate) async fn discard_body(body: Body) {
    let mut body = http_body_util::Limited::new(body, MAX_DISCARDED_BYTES);
    let _ = timeout(DISCARD_TIMEOUT, async { while let Some(Ok(_)) = body.frame().await {} }).await;
}

async fn admit_record(
    context: &Context,
    parts: Parts,
    body: &mut Body,
) -> Result<AdmittedRecord, ApiError> {
    let certificate_form = Query::<CertificateQuery>::try_from_uri(&parts.uri)?.certificate;
    let request_id = parse_key_header(&parts.headers)
        .map_err(|cause| ApiError::new_invalid(format!("header Idempotency-Key: {cause}")))?;
    let record_permit = context.capacity.pending_records.acquire_permits(1)?;
    let (json, byte_permits) = timeout(UPLOAD_TIMEOUT, read_body(context, body))
        .await
        .map_err(|_| build_upload_error(format!("timeout after {UPLOAD_TIMEOUT:?}")))??;
    let record = parse_keyed_record(request_id, &json).map_err(ApiError::new_invalid)?;
    check_stream_fields(&json).map_err(ApiError::new_invalid)?;
    let mut permits = vec![record_permit, byte_permits];
    permits.extend(context.limit_wait(acquire_waiting_share(context, &record, json.len())).await?);
    Ok(AdmittedRecord { record, certificate_form, permits })
}

/// Records that wait for their `after` must leave capacity for it. Beyond their share, a record is admitted
/// only if the ledger holds that id or its own.
async fn acquire_waiting_share(
    Context { capacity, client, .. }: &Context,
    record: &Record,
    byte_count: usize,
) -> Result<Vec<OwnedSemaphorePermit>, ApiError> {
    let Some(after) = record.after else { return Ok(Vec::new()) };
    let acquire_permits = || {
        Ok(vec![
            capacity.waiting_records.acquire_permits(1)?,
            capacity.waiting_bytes.acquire_permits(byte_count)?,
        ])
    };
    let result = acquire_permits();
    for request_id in [after, record.request_id].into_iter().filter(|_| result.is_err()) {
        match client.find_request(request_id).await {
            Ok(records) if records.is_empty() => {}
            Ok(_) | Err(Error::StreamRejected(_)) => return Ok(Vec::new()),
            Err(error) => return Err(error.into()),
        }
    }
    result
}

/// Fails if a field of a stream update is `null`. A file's row may so omit a value, but a caller's unset
/// variable must not remove a condition.
fn check_stream_fields(json: &[u8]) -> Result<(), String> {
    type Object<'a> = BTreeMap<String, &'a RawValue>;
    let json = json.strip_prefix("\u{feff}".as_bytes()).unwrap_or(json);
    let record: Object = serde_json::from_slice(json).map_err(|error| error.to_string())?;
    let updates = record.get("streams").map(|it| serde_json::from_str(it.get())).transpose();
    let updates: Option<Option<Vec<Object>>> = updates.map_err(|error| error.to_string())?;
    for object in updates.iter().flatten().flatten().chain([&record]) {
        let is_null = |name: &&str| object.get(*name).is_some_and(|it| it.get() == "null");
        if let Some(name) = STREAM_FIELD_NAMES.into_iter().find(is_null) {
            return Err(format!("`{name}` is null; give it a value, or omit the field"));
        }
    }
    Ok(())
}

fn parse_key_header(headers: &HeaderMap) -> Result<RequestId, String> {
    let mut values = headers.get_all("idempotency-key").iter();
    let (Some(value), None) = (values.next(), values.next()) else {
        return Err("expected exactly one, with a text that identifies the record".into());
    };
    parse_idempotency_key(str::from_utf8(value.as_bytes()).or(Err("expected UTF-8"))?)
}

/// It is no status 400, after which a caller would not repeat the record.
fn build_upload_error(cause: impl std::fmt::Display) -> ApiError {
    ApiError::new(
        StatusCode::REQUEST_TIMEOUT,
        "incomplete",
        format!("the body is incomplete: {cause}"),
    )
}

async fn read_body(
    context: &Context,
    body: &mut Body,
) -> Result<(Vec<u8>, OwnedSemaphorePermit), ApiError> {
    let limit = &context.capacity.pending_bytes;
    let (mut bytes, mut permits) = (Vec::new(), limit.acquire_permits(0)?);
    while let Some(frame) = body.frame().await {
        let Ok(data) = frame.map_err(build_upload_error)?.into_data() else { continue };
        if bytes.len() + data.len() > MAX_ROW_BYTES {
            let message = format!("the body exceeds {MAX_ROW_BYTES} bytes");
            return Err(ApiError::new(StatusCode::PAYLOAD_TOO_LARGE, "too_large", message));
        }
        permits.merge(limit.acquire_permits(data.len())?);
        bytes.extend_from_slice(&data);
    }
    Ok((bytes, permits))
}

pub(crate) async fn build_outcome_response(
    context: &Context,
    result: Result<CommitCertificate, Error>,
    certificate_form: CertificateForm,
) -> Result<Response, ApiError> {
    let message = result.as_ref().err().map(Error::to_string);
    let (status, error_name, certificate) = match result {
        Ok(certificate) => (StatusCode::OK, None, certificate),
        Err(Error::Conflict(original)) if original.entry.request.get_rejection().is_some() => {
            (StatusCode::CONFLICT, Some("conflict_with_rejection"), *original)
        }
        Err(Error::Conflict(original)) => (StatusCode::CONFLICT, Some("conflict"), *original),
        Err(Error::StreamRejected(rejection)) => {
            (StatusCode::CONFLICT, Some("stream_rejected"), *rejection)
        }
        Err(error) => return Err(error.into()),
    };
    let (entry, consortium) = (&certificate.entry, context.client.get_consortium());
    if certificate_form != CertificateForm::None {
        context.client.fetch_members([entry]).await?;
    }
    let outcome = Outcome {
        error: error_name.zip(message).map(|(name, text)| ApiError::new(status, name, text)),
        position: entry.position,
        request_id: entry.request.get_key().request_id,
        effects: StreamEffects::new(entry, consortium),
        certificate: certificate_form.convert_certificate(certificate, consortium),
    };
    Ok(build_json_response(status, &outcome))
}
