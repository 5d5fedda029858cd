//! The routes that read the ledger and the status.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::rejection::{PathRejection, QueryRejection};
use axum::extract::{FromRequestParts, Path, Query, State};
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::http::request::Parts;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use kiravale_client::ValidatorStatus;
use kiravale_proto::PayloadFilter;
use kiravale_types::receipt::SearchQuery;
use kiravale_types::stream::{ReassignmentReceipt, StreamId, StreamOutcome};
use kiravale_types::{
    CertifiedHead, Digest, Entry, EntryKind, Envelope, Height, Position, PublicKey, RequestId,
    RequestKey, Signature, Timestamp,
};
use serde::de::{DeserializeOwned, IntoDeserializer};
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::{Value, json};

use super::body::JsonBody;
use super::governance::{CertificateParameters, CertificateVersion};
use super::{HandlersState, HttpError};
use crate::api::Handlers;
use crate::api::reads::{ReadCall, ReadError, ReadResponse, TimelineQuery};

/// Well below the 30 to 60 s of silence after which common proxies close a connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const RECENT_HEAD_HEADER: &str = "kiravale-recent-head";
/// The body of a look-up is a certificate file, which has no field for the signature.
const RECEIPT_SIGNATURE_HEADER: &str = "kiravale-receipt-signature";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct OutcomeParameters {
    expires_at_ms: Option<Timestamp>,
    #[serde(default)]
    version: CertificateVersion,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct RangeParameters {
    start_position: Position,
    max_count: u32,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct FollowParameters {
    start_position: Option<Position>,
    #[serde(default, deserialize_with = "split_list")]
    kinds: Option<Vec<EntryKind>>,
    #[serde(default, deserialize_with = "split_list")]
    clients: Option<Vec<PublicKey>>,
    stream_writer: Option<kiravale_types::MemberId>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct TimelineParameters {
    trade_id: Option<String>,
    #[serde(default)]
    governance: bool,
    #[serde(default)]
    start_position: Position,
    end_position: Option<Position>,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct StreamParameters {
    end_position: Option<Position>,
    #[serde(default)]
    max_count: u32,
    #[serde(default)]
    allow_stale: bool,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct LookupBody {
    request_ids: Vec<RequestId>,
    end_position: Position,
}

#[derive(Serialize)]
pub(super) struct RangeJson {
    head: Option<Arc<CertifiedHead>>,
    entries: Vec<EntryJson>,
    members: BTreeMap<PublicKey, String>,
    range_proof: Vec<Digest>,
    receipt_signature: Signature,
}

#[derive(Serialize)]
#[serde(untagged)]
#[allow(clippy::large_enum_variant, reason = "the values are serialized at once")]
enum EntryJson {
    Whole(Entry),
    WithoutPayload {
        position: Position,
        height: Height,
        timestamp: Timestamp,
        request: SignedEnvelope,
    },
}

#[derive(Serialize)]
struct SignedEnvelope {
    envelope: Envelope,
    signature: Signature,
    #[serde(flatten)]
    outcome: Option<StreamOutcome>,
}

#[derive(Serialize)]
struct TimelineJson {
    head: Option<Arc<CertifiedHead>>,
    end_position: Position,
    entries: Vec<ProvenEntry>,
    members: BTreeMap<PublicKey, String>,
    receipt_signature: Signature,
    #[serde(skip_serializing_if = "Option::is_none")]
    reassignment_receipt: Option<ReassignmentReceipt>,
}

#[derive(Serialize)]
struct ProvenEntry {
    entry: Entry,
    merkle_path: Vec<Digest>,
}

pub(super) async fn get_outcome(
    State(handlers): HandlersState,
    call: ReadCall,
    key: Result<Path<RequestKey>, PathRejection>,
    parameters: Result<Query<OutcomeParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let OutcomeParameters { expires_at_ms, version, allow_stale } = parameters?.0;
    let call = ReadCall { allow_stale, ..call };
    let lookup = handlers.get_outcome(call, key?.0, None, expires_at_ms).await?;
    if let Some(mut certificate) = lookup.build_certificate()
        && certificate.entry.request.get_rejection().is_some()
    {
        version.convert_certificate(&handlers, call.caller, &mut certificate).await?;
        let headers = [(RECEIPT_SIGNATURE_HEADER, lookup.receipt.signature.to_string())];
        let body = Json(json!({ "stream_rejected": certificate }));
        return Ok((StatusCode::CONFLICT, headers, body).into_response());
    }
    build_lookup_response(&handlers, call, lookup, version).await
}

pub(super) async fn find_requests(
    State(handlers): HandlersState,
    call: ReadCall,
    JsonBody(LookupBody { request_ids, end_position }): JsonBody<LookupBody>,
) -> Result<Json<Value>, HttpError> {
    let fields = handlers.find_requests(call, request_ids, end_position, false).await?;
    let (expires_at, after): (Vec<_>, Vec<_>) = fields.into_iter().unzip();
    Ok(Json(json!({ "expires_at": expires_at, "after": after })))
}

pub(super) async fn get_entry(
    State(handlers): HandlersState,
    call: ReadCall,
    position: Result<Path<u64>, PathRejection>,
    parameters: Result<Query<CertificateParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let CertificateParameters { version, allow_stale } = parameters?.0;
    let call = ReadCall { allow_stale, ..call };
    let lookup = handlers.get_entry(call, Position(position?.0)).await?;
    build_lookup_response(&handlers, call, lookup, version).await
}

pub(super) async fn read_range(
    State(handlers): HandlersState,
    call: ReadCall,
    parameters: Result<Query<RangeParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let RangeParameters { start_position, max_count, allow_stale } = parameters?.0;
    let call = ReadCall { allow_stale, ..call };
    let range = handlers.read_range(call, start_position, max_count.into()).await?;
    Ok(build_large_response(RangeJson::new(&handlers, range, &PayloadFilter::default())).await)
}

pub(super) async fn get_timeline(
    State(handlers): HandlersState,
    call: ReadCall,
    parameters: Result<Query<TimelineParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let TimelineParameters {
        trade_id,
        governance,
        start_position: start,
        end_position: end,
        allow_stale,
    } = parameters?.0;
    let call = ReadCall { allow_stale, ..call };
    let query = match (trade_id, governance) {
        (Some(trade_id), false) => SearchQuery::Trade(trade_id),
        (None, true) => SearchQuery::Governance,
        _ => {
            let message = "expected either `trade_id` or `governance=true`";
            return Err(HttpError::new(StatusCode::BAD_REQUEST, message));
        }
    };
    let query = TimelineQuery { query, start, end, known_positions: Vec::new() };
    let response = handlers.get_timeline(call, query).await?;
    Ok(build_timeline_response(&handlers, response, None).await)
}

pub(super) async fn get_stream(
    State(handlers): HandlersState,
    call: ReadCall,
    id: Result<Path<StreamId>, PathRejection>,
    parameters: Result<Query<StreamParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let StreamParameters { end_position, max_count, allow_stale } = parameters?.0;
    let call = ReadCall { allow_stale, ..call };
    let (response, receipt) = handlers.get_stream(call, id?.0, end_position, max_count).await?;
    Ok(build_timeline_response(&handlers, response, Some(receipt)).await)
}

async fn build_timeline_response(
    handlers: &Handlers,
    response: ReadResponse,
    reassignment_receipt: Option<ReassignmentReceipt>,
) -> Response {
    let search = response.get_search().expect("a timeline is a search");
    let entries = response.entries.iter().zip(&search.entries).map(|(entry, served)| ProvenEntry {
        entry: entry.clone(),
        merkle_path: served.merkle_path.clone(),
    });
    let timeline = TimelineJson {
        head: response.get_head().cloned(),
        end_position: search.end,
        members: list_members(handlers, &response),
        entries: entries.collect(),
        receipt_signature: response.receipt.signature,
        reassignment_receipt,
    };
    build_large_response(timeline).await
}

/// A failure before the first range has its status code. A later one is the last line.
pub(super) async fn follow_ledger(
    State(handlers): HandlersState,
    call: ReadCall,
    parameters: Result<Query<FollowParameters>, QueryRejection>,
) -> Result<Response, HttpError> {
    let FollowParameters { start_position, kinds, clients, stream_writer } = parameters?.0;
    let filter = PayloadFilter {
        kinds: kinds.unwrap_or_default(),
        clients: clients.map(FromIterator::from_iter),
        stream_writer,
    };
    let membership = handlers.context.membership.clone();
    let set_number = membership.borrow().committee.get_number();
    // Only the header names the validator set, so no line may need a later one.
    let ranges = handlers.clone().follow_ledger(
        call,
        start_position,
        filter.clone(),
        Some(HEARTBEAT_INTERVAL),
    );
    let state = (ranges.boxed(), membership);
    let ranges = stream::try_unfold(state, move |(mut ranges, membership)| async move {
        let range = ranges.try_next().await?;
        if membership.borrow().committee.get_number() != set_number {
            return Err(ReadError::SetChanged);
        }
        Ok(range.map(|range| (range, (ranges, membership))))
    });
    let mut ranges = ranges.map_ok(move |range| RangeJson::new(&handlers, range, &filter)).boxed();
    let first_range = ranges.next().await.transpose()?;
    let lines = stream::iter(first_range.map(Ok)).chain(ranges).then(async |range| {
        Ok::<_, Infallible>(match range {
            Ok(range) => encode_line(range).await,
            Err(error) => encode_line(json!({ "error": error.to_string() })).await,
        })
    });
    // Without the second, nginx holds lines until its buffer is full.
    let headers = [("content-type", "application/x-ndjson"), ("x-accel-buffering", "no")];
    Ok((headers, Body::from_stream(lines)).into_response())
}

pub(super) async fn get_latest_head(
    State(handlers): HandlersState,
    call: ReadCall,
) -> Result<Json<RangeJson>, HttpError> {
    Ok(Json(RangeJson::new(
        &handlers,
        handlers.get_latest_head(call).await?,
        &PayloadFilter::default(),
    )))
}

pub(super) async fn sign_checkpoint(
    State(handlers): HandlersState,
    call: ReadCall,
    size: Result<Path<NonZeroU64>, PathRejection>,
) -> Result<Json<Value>, HttpError> {
    let signature = handlers.sign_checkpoint(call, Position(size?.get() - 1)).await?;
    Ok(Json(json!({ "signature": signature })))
}

pub(super) async fn get_status(
    State(handlers): HandlersState,
) -> Result<Json<ValidatorStatus>, HttpError> {
    let own_index = handlers.context.get_membership().find_own_index().unwrap_or_default();
    ValidatorStatus::decode_message(own_index, &handlers.build_status_message())
        .map(Json)
        .map_err(|error| HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, error))
}

/// Parses a comma-separated parameter.
fn split_list<'de, D: Deserializer<'de>, T: DeserializeOwned>(
    deserializer: D,
) -> Result<Option<Vec<T>>, D::Error> {
    let text = String::deserialize(deserializer)?;
    let items = text.split(',').map(|item| T::deserialize(item.trim().into_deserializer()));
    items.collect::<Result<_, _>>().map(Some)
}

async fn build_large_response(value: impl Serialize + Send + 'static) -> Response {
    ([(CONTENT_TYPE, "application/json")], encode_line(value).await).into_response()
}

/// A range takes milliseconds to encode, for which the API thread would delay submissions.
async fn encode_line(value: impl Serialize + Send + 'static) -> Vec<u8> {
    let task = tokio::task::spawn_blocking(move || {
        let mut line = serde_json::to_vec(&value).expect("map keys are strings");
        line.push(b'\n');
        line
    });
    match task.await {
        Ok(line) => line,
        // The runtime is stopping, and closes the connection next. No response may complete before.
        Err(_) => std::future::pending().await,
    }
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
        Ok(Self { caller, recent_head, allow_stale: false })
    }
}

impl RangeJson {
    fn new(handlers: &Handlers, response: ReadResponse, filter: &PayloadFilter) -> Self {
        let apply_filter = |entry: Entry| {
            if filter.needs_payload(&entry.request) {
                return EntryJson::Whole(entry);
            }
            let Entry { position, height, timestamp, request } = entry;
            let request = SignedEnvelope {
                envelope: request.to_envelope(),
                signature: request.get_signature(),
                outcome: request.get_stream_outcome(),
            };
            EntryJson::WithoutPayload { position, height, timestamp, request }
        };
        Self {
            head: response.get_head().cloned(),
            members: list_members(handlers, &response),
            range_proof: response.get_range_proof().to_vec(),
            receipt_signature: response.receipt.signature,
            entries: response.entries.into_iter().map(apply_filter).collect(),
        }
    }
}

/// Returns the member of each key that signed an entry of `response`.
fn list_members(handlers: &Handlers, response: &ReadResponse) -> BTreeMap<PublicKey, String> {
    let registry = &handlers.context.ledger.get_chain_state().registry;
    let keys = response.entries.iter().map(|entry| entry.request.get_client());
    keys.filter_map(|key| Some((key, registry.find_member_name(&key)?.to_owned()))).collect()
}

async fn build_lookup_response(
    handlers: &Handlers,
    call: ReadCall,
    lookup: ReadResponse,
    version: CertificateVersion,
) -> Result<Response, HttpError> {
    let headers = [(RECEIPT_SIGNATURE_HEADER, lookup.receipt.signature.to_string())];
    let Some(mut certificate) = lookup.build_certificate() else {
        let body = Json(json!({ "absent_at_head": lookup.get_head() }));
        return Ok((StatusCode::NOT_FOUND, headers, body).into_response());
    };
    version.convert_certificate(handlers, call.caller, &mut certificate).await?;
    Ok((headers, Json(certificate)).into_response())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn no_response_completes_on_a_stopped_runtime() {
        let handle =
            tokio::runtime::Builder::new_current_thread().build().unwrap().handle().clone();
        let _runtime_context = handle.enter();
        assert!(build_large_response("timeline").now_or_never().is_none());
    }
}
