//! The reads that precede the submission of a file. They are retried while any makes progress.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use kiravale_client::{Error, RequestOrigin};
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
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

pub struct Lookup<'a> {
    connection: &'a Connection,
    /// Concurrent reads share one read budget, so each response restarts the timeout of all.
    progress: Notify,
    includes_rejections: bool,
}

impl<'a> Lookup<'a> {
    pub fn new(connection: &'a Connection) -> Self {
        Self { connection, progress: Notify::new(), includes_rejections: false }
    }

    /// Makes a rejection count as a record.
    pub fn with_rejections(self) -> Self {
        Self { includes_rejections: true, ..self }
    }

    /// Returns for each of `request_ids` whether it is recorded so far.
    pub async fn find_recorded_ids(&self, request_ids: &[RequestId]) -> Result<Vec<bool>> {
        self.find_records(request_ids, |origin| origin.is_some()).await
    }

    /// Returns the result of `convert` for the origin of each of `request_ids`. Each round of concurrent
    /// calls is as large as the durations of the earlier ones allow.
    pub async fn find_records<T>(
        &self,
        request_ids: &[RequestId],
        convert: fn(Option<RequestOrigin>) -> T,
    ) -> Result<Vec<T>> {
        if request_ids.is_empty() {
            return Ok(Vec::new());
        }
        let head = self.retry_read(|| self.connection.client.get_latest_head()).await?;
        let end = Position(head.map_or(0, |head| head.header.entry_count));
        let mut window = Window::new(MIN_WINDOW_BYTES, CONCURRENT_LOOKUP_COUNT * MAX_LOOKUP_BYTES);
        let mut results = Vec::new();
        while let remaining_ids @ [_, ..] = &request_ids[results.len()..] {
            let max_id_count = window.get_limit_bytes() / size_of::<RequestId>();
            let round = &remaining_ids[..remaining_ids.len().min(max_id_count)];
            let started_at = Instant::now();
            let calls = round.chunks(MAX_LOOKUP_ID_COUNT).map(|chunk| self.find_chunk(chunk, end));
            results.extend(try_join_all(calls).await?.into_iter().flatten().map(convert));
            window.record_response(0, size_of_val(round), started_at.elapsed());
        }
        Ok(results)
    }

    async fn find_chunk(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> Result<Vec<Option<RequestOrigin>>> {
        let mut results = Vec::new();
        while let remaining_ids @ [_, ..] = &request_ids[results.len()..] {
            let read = || async {
                match self.includes_rejections {
                    true => self.connection.client.find_first_entries(remaining_ids, end).await,
                    false => self.connection.client.find_first_requests(remaining_ids, end).await,
                }
            };
            results.extend(self.retry_read(read).await?);
        }
        Ok(results)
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
