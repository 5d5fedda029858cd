//! The reads that precede the submission of a file. They are retried while any makes progress.

use std::time::Duration;

use anyhow::{Context, Result};
use futures::{Stream, StreamExt, stream};
use kiravale_client::{Error, RequestOrigin};
use kiravale_proto::MAX_LOOKUP_ID_COUNT;
use kiravale_types::{Position, RequestId};
use tokio::sync::Notify;

use crate::commands::connection::Connection;

/// At a round trip of 300 ms, this many calls look up 100,000 rows per second.
const CONCURRENT_LOOKUP_COUNT: usize = 8;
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

    /// Yields the origins of `request_ids` before `end`, in order.
    pub fn find_requests(
        &self,
        request_ids: &[RequestId],
        end: Position,
    ) -> impl Stream<Item = Result<Origins>> {
        stream::iter(request_ids.chunks(MAX_LOOKUP_ID_COUNT))
            .map(move |request_ids| self.find_chunk(request_ids, end))
            .buffered(CONCURRENT_LOOKUP_COUNT)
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
