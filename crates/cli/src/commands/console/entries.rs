//! Searches and downloads. The SDK has verified everything that they return.

use std::sync::Arc;

use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use futures::{TryFutureExt, TryStreamExt};
use kiravale_client::encryption::{DecryptionError, DecryptionReport, EncryptedPayload};
use kiravale_client::{Error, StreamStatus, attachment};
use kiravale_types::encoding::format_json;
use kiravale_types::limits::MAX_TRADE_ID_BYTES;
use kiravale_types::stream::{StreamId, StreamKey};
use kiravale_types::{
    CommitCertificate, Digest, Entry, EntryKind, Position, PublicKey, RequestId, RequestKey,
    check_trade_id,
};
use serde::{Deserialize, Serialize};

use super::{Console, ConsoleError};
use crate::commands::evidence::extract_evidence;
use crate::commands::governance::describe_governance;
use crate::record::{MAX_PAYLOAD_PREVIEW_BYTES, format_timestamp};

use crate::stream_text::{describe_rejection, describe_streams};

const LATEST_ENTRY_COUNT: usize = 8;
const PAGE_ENTRY_COUNT: usize = 128;

type ConsoleState = State<Arc<Console>>;

#[derive(Deserialize)]
struct SearchParameters {
    text: String,
    /// Where a page of a timeline starts.
    start: Option<String>,
}

#[derive(Serialize)]
struct EntryPage {
    entries: Vec<EntryRow>,
    /// The start of the next page, if there is one.
    next_start: Option<Position>,
    /// The stream that the page lists.
    stream: Option<StreamSummary>,
}

#[derive(Serialize)]
struct StreamSummary {
    id: StreamId,
    /// Its current version and writers, and any pending reassignment.
    state: String,
}

#[derive(Serialize)]
struct ContentSummary {
    length: usize,
    digest: Digest,
}

#[derive(Serialize)]
struct EntryRow {
    position: Position,
    height: u64,
    time: String,
    kind: EntryKind,
    /// The updates of streams, or the rejection.
    streams: Vec<String>,
    trade_id: String,
    request_id: RequestId,
    client: PublicKey,
    member: Option<String>,
    payload_length: u32,
    payload_digest: Digest,
    /// That of a decrypted payload. The two fields above describe the recorded bytes.
    plaintext: Option<ContentSummary>,
    /// The start of the payload, unless it is binary.
    payload_preview: Option<String>,
    is_preview_complete: bool,
    /// With `decrypted`, the preview and the download are those of the plaintext.
    encryption: Option<&'static str>,
}

pub(super) fn build_router() -> Router<Arc<Console>> {
    Router::new()
        .route("/api/entries-before/{end}", get(list_latest_entries))
        .route("/api/search/before", get(list_ledger_page))
        .route("/api/search/trade", get(search_trade))
        .route("/api/search/stream", get(search_stream))
        .route("/api/search/position", get(search_position))
        .route("/api/search/request", get(search_request))
        .route("/api/stream", get(get_stream_summary))
        .route("/api/entries/{position}/certificate", get(download_certificate))
        .route("/api/entries/{position}/payload", get(download_payload))
        .route("/api/entries/{position}/evidence", get(download_evidence))
}

impl SearchParameters {
    fn parse_start(&self) -> Result<Position, ConsoleError> {
        let start = self.start.as_deref().unwrap_or("0").parse().map(Position);
        start.map_err(|_| build_input_error("a position as `start` in the page's address"))
    }

    fn parse_position(&self) -> Result<u64, ConsoleError> {
        let position = parse_grouped_number(self.text.trim());
        position.ok_or_else(|| build_input_error("a position, such as 1204"))
    }
}

async fn list_latest_entries(
    State(console): ConsoleState,
    Path(end): Path<u64>,
) -> Result<Json<EntryPage>, ConsoleError> {
    list_entries_before(&console, end, LATEST_ENTRY_COUNT).await
}

async fn list_ledger_page(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<EntryPage>, ConsoleError> {
    list_entries_before(&console, parameters.parse_position()?, PAGE_ENTRY_COUNT).await
}

/// Lists the last `entry_count` entries before `end`, newest first.
async fn list_entries_before(
    console: &Console,
    end: u64,
    entry_count: usize,
) -> Result<Json<EntryPage>, ConsoleError> {
    let mut position = end.saturating_sub(entry_count as u64);
    let mut entries = Vec::new();
    while position < end {
        let read =
            console.connection.client.read_range(Position(position), (end - position) as u32);
        let range = console.wait_for_read(read).await?;
        if range.entries.is_empty() {
            break;
        }
        position += range.entries.len() as u64;
        entries.extend(range.entries);
    }
    entries.reverse();
    console.build_page(entries).await
}

/// Reads one entry beyond the page, so that a next page is never empty.
async fn search_trade(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<EntryPage>, ConsoleError> {
    let client = &console.connection.client;
    if parameters.text.len() > MAX_TRADE_ID_BYTES {
        return Err(build_input_error(&format!(
            "a trade id of at most {MAX_TRADE_ID_BYTES} bytes"
        )));
    }
    let mut pages = client.read_timeline(&parameters.text, parameters.parse_start()?);
    let mut entries = Vec::new();
    while entries.len() <= PAGE_ENTRY_COUNT
        && let Some(page) = console.wait_for_read(pages.try_next()).await?
    {
        entries.extend(page.entries.into_iter().map(|found| found.entry));
    }
    if let (true, Err(error)) = (entries.is_empty(), check_trade_id(&parameters.text)) {
        return Err((StatusCode::BAD_REQUEST, format!("No entry found: {error}")));
    }
    let next_start = entries.get(PAGE_ENTRY_COUNT).map(|entry| entry.position);
    entries.truncate(PAGE_ENTRY_COUNT);
    let mut page = console.build_page(entries).await?;
    page.next_start = next_start;
    Ok(page)
}

/// Lists a stream's records, newest first. A page other than the first ends at `start`.
async fn search_stream(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<EntryPage>, ConsoleError> {
    let client = &console.connection.client;
    StreamKey::resolve_name(&parameters.text, &client.get_consortium().get_committee())
        .map_err(|error| (StatusCode::BAD_REQUEST, format!("No entry found: {error}")))?;
    let read = async {
        match client.get_stream(&parameters.text).await {
            Err(Error::Stream(kiravale_types::stream::StreamError::IdAsName(_))) => Ok(None),
            result => result.map(Some),
        }
    };
    let Some(stream) = console.wait_for_read(read).await? else {
        let message = "No stream has this name. A stream is found by its name, and not by its id.";
        return Err((StatusCode::NOT_FOUND, message.to_owned()));
    };
    let summary = summarize_stream(&stream);
    let newest = match parameters.parse_start()?.0.checked_sub(1) {
        Some(position) => Some(console.read_certificate(position).await?),
        None => stream.last_record,
    };
    let newest = newest.map(|it| it.entry).filter(|it| it.find_stream_state(&stream.id).is_some());
    let mut entries = Vec::from_iter(newest);
    while let Some(oldest) = entries.last()
        && oldest.find_previous_position(&stream.id).is_some()
        && entries.len() < PAGE_ENTRY_COUNT
    {
        let page = console.wait_for_read(client.read_earlier_records(stream.id, oldest)).await?;
        entries.extend(page.into_iter().rev().map(|found| found.entry));
    }
    entries.truncate(PAGE_ENTRY_COUNT);
    let previous = entries.last().and_then(|oldest| oldest.find_previous_position(&stream.id));
    let mut page = console.build_page(entries).await?;
    page.next_start = previous.map(Position::next);
    page.stream = summary;
    Ok(page)
}

async fn get_stream_summary(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<Option<StreamSummary>>, ConsoleError> {
    let read = console.connection.client.get_stream(&parameters.text);
    Ok(Json(summarize_stream(&console.wait_for_read(read).await?)))
}

fn summarize_stream(stream: &StreamStatus) -> Option<StreamSummary> {
    let writers = stream.writers.as_ref()?;
    let mut state = format!("Version {}, writers {writers}", stream.version);
    if let Some(pending) = &stream.pending_reassignment {
        state += &format!(
            ". A quorum reassigned the stream from {} to {writers} at position {}",
            pending.previous_writers, pending.position
        );
    }
    Some(StreamSummary { id: stream.id, state })
}

async fn search_position(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<EntryPage>, ConsoleError> {
    let read = console.connection.client.get_entry(Position(parameters.parse_position()?));
    console
        .build_page(Vec::from_iter(console.wait_for_read(read).await?.map(|found| found.entry)))
        .await
}

/// A comma may only separate groups of three digits.
fn parse_grouped_number(text: &str) -> Option<u64> {
    let is_grouped = text.split_once(',').is_none_or(|(first, others)| {
        (1..=3).contains(&first.len()) && others.split(',').all(|group| group.len() == 3)
    });
    text.replace(',', "").parse().ok().filter(|_| is_grouped)
}

/// The text is a request id, optionally followed by its client's key. Ids are unique only per
/// member, so without a key there may be several results.
async fn search_request(
    State(console): ConsoleState,
    Query(parameters): Query<SearchParameters>,
) -> Result<Json<EntryPage>, ConsoleError> {
    let build_error = || build_input_error("a UUID, optionally followed by a client's public key");
    let mut words = parameters.text.split_whitespace();
    let request_id = words.next().and_then(|word| word.parse().ok()).ok_or_else(build_error)?;
    let client = &console.connection.client;
    let records = match words.next() {
        Some(word) => {
            let key = RequestKey { client: word.parse().map_err(|_| build_error())?, request_id };
            let read = client.get_outcome(key).map_ok(|it| Vec::from_iter(it.into_certificate()));
            console.wait_for_read(read.or_else(list_rejection)).await?
        }
        None => {
            let records = console.wait_for_read(client.search_request_entries(request_id)).await?;
            if records.is_empty() {
                let message = "No client's record has this id. For a governance or system entry, \
                               add its signer's key after the id.";
                return Err((StatusCode::NOT_FOUND, message.to_owned()));
            }
            records
        }
    };
    console.build_page(records.into_iter().map(|found| found.entry).collect()).await
}

async fn download_certificate(
    State(console): ConsoleState,
    Path(position): Path<u64>,
) -> Result<String, ConsoleError> {
    let read =
        console.connection.client.attribute_certificate(console.read_certificate(position).await?);
    Ok(format_json(&console.wait_for_read(read).await?.into_lowest_version()))
}

async fn download_payload(
    State(console): ConsoleState,
    Path(position): Path<u64>,
) -> Result<Vec<u8>, ConsoleError> {
    let entry = console.read_certificate(position).await?.entry;
    console.wait_for_read(console.connection.client.fetch_members([&entry])).await?;
    Ok(console.decrypt_payload(&entry).as_deref().unwrap_or(entry.request.get_payload()).to_vec())
}

async fn download_evidence(
    State(console): ConsoleState,
    Path(position): Path<u64>,
) -> Result<String, ConsoleError> {
    let evidence = extract_evidence(&console.read_certificate(position).await?.entry);
    Ok(format_json(&evidence.map_err(|error| (StatusCode::NOT_FOUND, error.to_string()))?))
}

impl Console {
    async fn wait_for_read<T>(
        &self,
        read: impl Future<Output = Result<T, kiravale_client::Error>>,
    ) -> Result<T, ConsoleError> {
        let result = async { anyhow::Ok(self.connection.limit_wait(read).await??) };
        result.await.map_err(|error| (StatusCode::BAD_GATEWAY, format!("{error:#}")))
    }

    async fn read_certificate(&self, position: u64) -> Result<CommitCertificate, ConsoleError> {
        let read = self.connection.client.get_entry(Position(position));
        let certificate = self.wait_for_read(read).await?;
        certificate.ok_or((StatusCode::NOT_FOUND, format!("There is no entry {position}.")))
    }

    async fn build_page(&self, entries: Vec<Entry>) -> Result<Json<EntryPage>, ConsoleError> {
        self.wait_for_read(self.connection.client.fetch_members(&entries)).await?;
        let entries = entries.iter().map(|entry| self.build_row(entry)).collect();
        Ok(Json(EntryPage { entries, next_start: None, stream: None }))
    }

    fn describe_evidence(&self, entry: &Entry) -> Option<String> {
        let evidence = extract_evidence(entry).ok()?;
        let committee = self.connection.get_consortium().get_committee();
        let accused = match committee.find_member(&evidence.accused) {
            Some(member) => format!("of {}", member.name),
            None => format!("with key {}", evidence.accused),
        };
        Some(format!("the validator {accused} {}", evidence.get_kind()))
    }

    fn decrypt_payload(&self, entry: &Entry) -> Result<Bytes, DecryptionError> {
        self.connection.get_consortium().decrypt_payload(&entry.request, &self.encryption_keys)
    }

    fn build_row(&self, entry: &Entry) -> EntryRow {
        let envelope = entry.request.to_envelope();
        let plaintext = self.decrypt_payload(entry);
        let digest = plaintext.as_deref().ok().and_then(attachment::parse_payload);
        let attachment =
            digest.map(|digest| format!("(attachment with the salted digest {digest})"));
        let text = attachment.as_deref().or_else(|| str::from_utf8(plaintext.as_ref().ok()?).ok());
        let committee = self.connection.get_consortium().get_committee();
        let description = describe_governance(entry).or_else(|| self.describe_evidence(entry));
        let description = description.or_else(|| describe_rejection(entry, &committee));
        let text = if entry.request.get_kind().is_system() { description.as_deref() } else { text };
        let preview = text.map(|text| &text[..text.floor_char_boundary(MAX_PAYLOAD_PREVIEW_BYTES)]);
        let encryption = EncryptedPayload::from_request(&entry.request)
            .map(|_| DecryptionReport::describe_result(&plaintext));
        EntryRow {
            position: entry.position,
            height: entry.height.0,
            time: format_timestamp(entry.timestamp),
            kind: entry.request.get_kind(),
            streams: describe_streams(entry, &committee),
            member: self.connection.get_consortium().find_entry_member(entry),
            trade_id: envelope.trade_id,
            request_id: envelope.request_id,
            client: envelope.client,
            payload_length: envelope.payload_length,
            payload_digest: envelope.payload_digest,
            plaintext: encryption.and(plaintext.as_ref().ok()).map(|bytes| ContentSummary {
                length: bytes.len(),
                digest: Digest::hash_bytes(bytes),
            }),
            payload_preview: preview.map(str::to_owned),
            is_preview_complete: preview == text,
            encryption,
        }
    }
}

async fn list_rejection(error: Error) -> Result<Vec<CommitCertificate>, Error> {
    match error {
        Error::StreamRejected(rejection) => Ok(vec![*rejection]),
        error => Err(error),
    }
}

fn build_input_error(expected: &str) -> ConsoleError {
    (StatusCode::BAD_REQUEST, format!("Expected {expected}."))
}
