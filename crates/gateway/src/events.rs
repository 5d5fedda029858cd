//! `GET /v1/events`: a subscription as server-sent events. An event's id is its position.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use axum::body::Body;
use axum::extract::{Query, State};
use axum::http::{HeaderMap, StatusCode, Uri, header};
use axum::response::{IntoResponse, Response};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use kiravale_client::record_file::parse_kind;
use kiravale_client::{
    Client, Error, SubscriptionFilter, SubscriptionUpdate, write_single_line_json,
};
use kiravale_types::{EntryKind, Position, Timestamp};
use tokio::sync::OwnedSemaphorePermit;
use tokio::time::{Instant, sleep_until};

use crate::Context;
use crate::error::ApiError;
use crate::health::Health;

/// Well below the 30 to 60 s of silence after which common proxies close a connection.
const HEARTBEAT_INTERVAL: Duration = Duration::from_secs(5);
const RECORD_KINDS: [EntryKind; 3] =
    [EntryKind::LetterOfCredit, EntryKind::ShipmentHandoff, EntryKind::PaymentRelease];
const RESPONSE_HEADERS: [(&str, &str); 3] = [
    ("content-type", "text/event-stream; charset=utf-8"),
    ("cache-control", "no-store, no-transform"),
    // Otherwise nginx holds events until its buffer is full.
    ("x-accel-buffering", "no"),
];

type Updates = BoxStream<'static, Result<SubscriptionUpdate, Error>>;

#[derive(Default)]
struct EventQuery {
    start: Position,
    filter: SubscriptionFilter,
    stream_writer: Option<String>,
}

struct EventStream {
    context: Arc<Context>,
    updates: Updates,
    /// Every match below it has been encoded.
    next_position: Position,
    _permit: OwnedSemaphorePermit,
}

pub(crate) async fn stream_events(
    State(context): State<Arc<Context>>,
    headers: HeaderMap,
    uri: Uri,
) -> Result<Response, ApiError> {
    let Query(parameters) = Query::try_from_uri(&uri)?;
    let query = EventQuery::parse(parameters, &headers).map_err(ApiError::new_invalid)?;
    let mut first_chunk = Vec::new();
    let (start, opening) =
        (query.start, EventStream::open_stream(context, query, &mut first_chunk));
    let events = match opening.await {
        Ok(events) => Some(events),
        Err(error) if needs_reconnection(&error, &headers) => {
            append_error(&mut first_chunk, start, &error);
            None
        }
        Err(error) => return Err(error),
    };
    let later_chunks = stream::unfold(events, |events| async move {
        let mut events = events?;
        Some(match events.read_chunk().await {
            Ok(chunk) => (chunk, Some(events)),
            Err(error) => {
                let mut chunk = Vec::new();
                append_error(&mut chunk, events.next_position, &error);
                (chunk, None)
            }
        })
    });
    let chunks = stream::iter([first_chunk]).chain(later_chunks).map(Ok::<_, Infallible>);
    Ok((RESPONSE_HEADERS, Body::from_stream(chunks)).into_response())
}

/// Returns whether `error` must be an event, because an EventSource reconnects only after status 200.
/// Other callers, which do not ask for its media type, get status 429 like those of any other route.
fn needs_reconnection(error: &ApiError, headers: &HeaderMap) -> bool {
    let is_event_source = (headers.get_all(header::ACCEPT).iter())
        .any(|value| value.to_str().is_ok_and(|text| text.contains("text/event-stream")));
    let status = error.get_status();
    status.is_server_error() || (status == StatusCode::TOO_MANY_REQUESTS && is_event_source)
}

impl EventQuery {
    fn parse(parameters: Vec<(String, String)>, headers: &HeaderMap) -> Result<Self, String> {
        let parse_position = |name: &str, text: &str| {
            let position = text.trim().parse().ok().filter(|&it| it <= i64::MAX as u64);
            position.map(Position).ok_or(format!("{name} is {text:?}, expected a position"))
        };
        let (mut query, mut has_all_entries) = (Self::default(), false);
        for (name, value) in parameters {
            match name.as_str() {
                "start_position" => query.start = parse_position(&name, &value)?,
                "kind" => query.filter.kinds.push(parse_kind(&value)?),
                "member" => query.filter.members.push(value),
                "stream_writer" if query.stream_writer.is_none() => {
                    query.stream_writer = Some(value);
                }
                "all_entries" => {
                    has_all_entries = value.parse().map_err(|it| format!("all_entries: {it}"))?;
                }
                _ => {
                    return Err(format!(
                        "unexpected parameter {name:?}, expected start_position, kind, member, \
                         all_entries or one stream_writer"
                    ));
                }
            }
        }
        // Validators limit the length of the list, so it has no duplicates.
        let requested = std::mem::take(&mut query.filter.kinds);
        let is_default = requested.is_empty() && !has_all_entries;
        let kinds = RECORD_KINDS.into_iter().filter(|kind| is_default || requested.contains(kind));
        query.filter.kinds = kinds.collect();
        // A client that reconnects repeats its URL, so the header has priority.
        if let Some(value) = headers.get("last-event-id").filter(|value| !value.is_empty()) {
            let text = String::from_utf8_lossy(value.as_bytes());
            query.start = parse_position("Last-Event-ID", &text)?.next();
        }
        Ok(query)
    }

    fn open_subscription(self, client: Client) -> Updates {
        let (start, filter, times) = (self.start, self.filter, Timestamp(0)..Timestamp(u64::MAX));
        let updates = match self.stream_writer {
            Some(writer) => client.subscribe_to_streams(start, filter, times, &writer),
            None => client.subscribe(start, filter),
        };
        let fetch_members = move |update: SubscriptionUpdate| {
            let client = client.clone();
            async move { client.fetch_members(&update.entries).await.map(|()| update) }
        };
        updates.and_then(fetch_members).boxed()
    }
}

impl EventStream {
    /// Waits for the first update, so that the status can report a misspelled member.
    async fn open_stream(
        context: Arc<Context>,
        query: EventQuery,
        first_chunk: &mut Vec<u8>,
    ) -> Result<Self, ApiError> {
        let mut events = Self {
            _permit: context.capacity.event_streams.acquire_permits(1)?,
            next_position: query.start,
            updates: query.open_subscription(context.client.clone()),
            context,
        };
        events.append_update(first_chunk, Instant::now() + HEARTBEAT_INTERVAL).await?;
        events.append_heartbeat(first_chunk);
        Ok(events)
    }

    /// Returns the next events, or a heartbeat.
    async fn read_chunk(&mut self) -> Result<Vec<u8>, ApiError> {
        let (mut chunk, deadline) = (Vec::new(), Instant::now() + HEARTBEAT_INTERVAL);
        while chunk.is_empty() {
            self.append_update(&mut chunk, deadline).await?;
            if Instant::now() >= deadline {
                self.append_heartbeat(&mut chunk);
            }
        }
        Ok(chunk)
    }

    /// Appends the events of the next update, if that arrives before `deadline`. It fails during an
    /// outage, which heartbeats would present as an idle ledger.
    async fn append_update(
        &mut self,
        chunk: &mut Vec<u8>,
        deadline: Instant,
    ) -> Result<(), ApiError> {
        let is_failure = |health: &_| matches!(health, Health::Outage(_) | Health::Stopping);
        let update = tokio::select! {
            biased;
            health = self.context.wait_for_health(is_failure) => return health.check_readiness(),
            update = self.updates.next() => update.unwrap_or(Err(Error::Closed))?,
            () = sleep_until(deadline) => return Ok(()),
        };
        for entry in &update.entries {
            append_id(chunk, entry.position.next());
            append_data(chunk, &self.context.build_view(entry));
        }
        self.next_position = update.next_position;
        Ok(())
    }

    /// An id without data is no event, and moves a client's `Last-Event-ID` past the filtered entries.
    fn append_heartbeat(&self, chunk: &mut Vec<u8>) {
        chunk.extend_from_slice(b": heartbeat\n");
        append_id(chunk, self.next_position);
        chunk.push(b'\n');
    }
}

/// Every block has an id, because a parser starts each response with an empty one, and a block without
/// one would make its client resume at the start.
fn append_id(chunk: &mut Vec<u8>, next_position: Position) {
    if let Some(id) = next_position.0.checked_sub(1) {
        chunk.extend_from_slice(format!("id: {id}\n").as_bytes());
    }
}

fn append_error(chunk: &mut Vec<u8>, next_position: Position, error: &ApiError) {
    append_id(chunk, next_position);
    chunk.extend_from_slice(b"event: error\n");
    append_data(chunk, error);
}

/// Ends the event. Every line end is escaped, so no payload can start another field.
fn append_data(chunk: &mut Vec<u8>, data: &impl serde::Serialize) {
    chunk.extend_from_slice(b"data: ");
    write_single_line_json(&mut *chunk, data).expect("map keys are strings");
    chunk.extend_from_slice(b"\n\n");
}
