//! The reads that precede the submission of a file. They are retried while any makes progress.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use kiravale_client::{Error, RecordedRow, RequestOrigin};
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
use kiravale_types::limits::MAX_TRADE_ID_BYTES;
use kiravale_types::row_content::RowContent;
use kiravale_types::{Position, RequestId};
use tokio::sync::Notify;

use super::window::Window;
use crate::commands::connection::Connection;

/// At a round trip of 300 ms, this many calls look up 100,000 rows per second.
const CONCURRENT_LOOKUP_COUNT: usize = 8;
const MAX_LOOKUP_BYTES: usize = MAX_LOOKUP_ID_COUNT * size_of::<RequestId>();
/// Sending it to 11 validators takes 0.2 s at 2 Mbit/s.
const MIN_WINDOW_BYTES: usize = 4 << 10;
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// A key that was just registered is refused until the validators have committed its entry.
const MAX_KEY_REFUSAL_COUNT: u32 = 8;

type Origins = Vec<Option<RequestOrigin>>;

pub struct Lookup<'a> {
    connection: &'a Connection,
    /// Concurrent reads share one read budget, so each response restarts the timeout of all.
    progress: Notify,
}

impl<'a> Lookup<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, progress: Notify::new() }
    }

    /// Returns a position after every entry that is certified so far.
    pub async fn get_ledger_end(&self) -> Result<Position> {
        let head = self.retry_read(|| self.connection.client.get_latest_head()).await?;
        Ok(Position(head.map_or(0, |head| head.header.entry_count)))
    }

    /// Returns the origins of `request_ids` before `end`, in order.
    pub async fn find_origins(&self, request_ids: &[RequestId], end: Position) -> Result<Origins> {
        self.find_requests(request_ids, end).try_concat().await
    }

    /// Yields the result of [`Self::find_origins`] in pages.
    pub fn find_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> impl Stream<Item = Result<Origins>> {
        read_in_rounds(request_ids, size_of::<RequestId>(), move |it| self.find_chunk(it, end))
    }

    /// Returns the rows of `trade_ids` before `end` for which `is_selected` holds.
    pub async fn find_recorded_rows(
        &self,
        trade_ids: &[String],
        end: Position,
        is_selected: impl Fn(&RecordedRow) -> bool,
    ) -> Result<Vec<RecordedRow>> {
        let find_chunk = async |mut trade_ids: &[String]| {
            let (mut rows, mut start) = (Vec::new(), Position(0));
            while !trade_ids.is_empty() {
                let read = || self.connection.client.find_rows(trade_ids, start, end);
                let page = self.retry_read(read).await?;
                rows.extend(page.rows.into_iter().filter(&is_selected));
                trade_ids = trade_ids.get(page.trade_count..).unwrap_or_default();
                start = page.next_start;
            }
            Ok(rows)
        };
        read_in_rounds(trade_ids, MAX_TRADE_ID_BYTES, &find_chunk).try_concat().await
    }

    /// Returns the content of the entry at each of `positions`.
    pub async fn read_contents(&self, positions: &[Position]) -> Result<Vec<RowContent>> {
        let read_content = async |&position: &Position| {
            let certificate =
                self.retry_read(|| self.connection.client.get_entry(position)).await?;
            let request = certificate
                .with_context(|| format!("found no entry at position {position}"))?
                .entry
                .request;
            Ok(RowContent::new(request.get_kind(), request.get_trade_id(), request.get_payload()))
        };
        let contents = stream::iter(positions).map(read_content);
        contents.buffered(CONCURRENT_LOOKUP_COUNT).try_collect().await
    }

    async fn find_chunk(&self, request_ids: &[RequestId], end: Position) -> Result<Origins> {
        let mut origins = Vec::new();
        while let remaining_ids @ [_, ..] = &request_ids[origins.len()..] {
            let read = || self.connection.client.find_first_requests(remaining_ids, end);
            origins.extend(self.retry_read(read).await?);
        }
        Ok(origins)
    }

    /// Repeats `read` until the timeout, as a submission is during a mode switch or an outage.
    async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T> {
        let (mut last_error, mut refusal_count) = (None, 0);
        let attempts = async {
            loop {
                let error = match read().await {
                    Ok(value) => return Ok(value),
                    Err(error) => error,
                };
                refusal_count += u32::from(matches!(error, Error::Unauthenticated { .. }));
                if refusal_count > MAX_KEY_REFUSAL_COUNT {
                    return Err(error);
                }
                last_error = Some(error);
                tokio::time::sleep(RETRY_DELAY).await;
            }
        };
        let timeout = async {
            loop {
                if let Err(error) = self.connection.limit_wait(self.progress.notified()).await {
                    return error;
                }
            }
        };
        let result = tokio::select! {
            result = attempts => Ok(result),
            error = timeout => Err(error),
        };
        self.progress.notify_waiters();
        let cause = last_error.map_or_else(String::new, |error| format!(" ({error})"));
        Ok(result.with_context(|| format!("cannot look up the rows{cause}"))??)
    }
}

/// Yields the results of `read_chunk` for all `items`, in order. Each round of concurrent calls is as
/// large as the durations of the earlier ones allow.
fn read_in_rounds<'a, Item, Output, Read: Future<Output = Result<Vec<Output>>>>(
    items: &'a [Item],
    item_bytes: usize,
    read_chunk: impl Fn(&'a [Item]) -> Read + Copy,
) -> impl Stream<Item = Result<Vec<Output>>> {
    let window = Window::new(MIN_WINDOW_BYTES, CONCURRENT_LOOKUP_COUNT * MAX_LOOKUP_BYTES);
    stream::try_unfold((items, window), move |(items, mut window)| async move {
        if items.is_empty() {
            return Ok(None);
        }
        let (round, items) = items.split_at(items.len().min(window.get_limit_bytes() / item_bytes));
        let started_at = Instant::now();
        let pages =
            try_join_all(round.chunks(MAX_LOOKUP_BYTES / item_bytes).map(read_chunk)).await?;
        window.record_response(0, round.len() * item_bytes, started_at.elapsed());
        Ok(Some((pages.into_iter().flatten().collect(), (items, window))))
    })
}
