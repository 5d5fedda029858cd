//! Reads a range from a replica, or from several validators, because each limits one key's rate.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use kiravale_client::{Client, Replica, ValidatorClient, limit_stall};
use kiravale_types::{Entry, Position, ValidatorIndex};
use tokio::task::JoinHandle;
use tokio::time::error::Elapsed;

use crate::commands::connection::Connection;

const MAX_SOURCE_COUNT: usize = 16;
const READS_PER_SOURCE: usize = 6;
/// A response holds at most 1 MiB. The margin makes an incomplete one rare.
const TARGET_CHUNK_BYTES: u64 = 768 << 10;
/// The bounds of the duration above which a read indicates a queue at the link or the read budget.
const MIN_TARGET_DURATION: Duration = Duration::from_secs(1);
const MAX_TARGET_DURATION: Duration = Duration::from_secs(3);
/// The bounds of the time for which a failed source is not used. Consecutive failures double it.
const MIN_BACKOFF: Duration = Duration::from_secs(4);
const MAX_BACKOFF: Duration = Duration::from_secs(256);

/// Appends an entry in the output format.
pub type AppendEntry = fn(&Entry, &Client, &mut Vec<u8>);

/// Yields the formatted entries in order. Each read is verified and formatted on its own task.
pub struct Download<'a> {
    connection: &'a Connection,
    sources: Vec<Source>,
    append_entry: AppendEntry,
    /// The positions after those of `reads`.
    unread: Range<u64>,
    reads: VecDeque<Read>,
    /// The entries per read, or `None` before the first response has shown their size.
    chunk_length: Option<u64>,
    /// The number of concurrent reads. It follows the rate at which they complete.
    window: f64,
    shortest_duration: Duration,
}

pub struct Chunk {
    pub output: Vec<u8>,
    pub entry_count: u64,
    request_bytes: u64,
    has_source_failed: bool,
    duration: Duration,
}

struct Source {
    /// It keeps the connection open.
    client: ValidatorClient,
    usable_at: Instant,
    /// Zero if its last read succeeded.
    backoff: Duration,
}

struct Read {
    positions: Range<u64>,
    source_index: Option<usize>,
    task: JoinHandle<Result<Result<Chunk>, Elapsed>>,
}

impl<'a> Download<'a> {
    pub fn new(
        connection: &'a Connection,
        positions: Range<u64>,
        append_entry: AppendEntry,
    ) -> Self {
        let validators = match connection.config.replica {
            Some(_) => vec![Replica::INDEX],
            None => connection.shuffle_validators(),
        };
        let sources = validators.into_iter().take(MAX_SOURCE_COUNT).map(|validator| Source {
            client: connection.client.select_validator(validator),
            usable_at: Instant::now(),
            backoff: Duration::ZERO,
        });
        Self {
            connection,
            sources: sources.collect(),
            append_entry,
            unread: positions,
            reads: VecDeque::new(),
            chunk_length: None,
            window: 1.0,
            shortest_duration: MAX_TARGET_DURATION,
        }
    }

    pub async fn receive_chunk(&mut self) -> Result<Option<Chunk>> {
        while self.reads.len() < self.window as usize && !self.unread.is_empty() {
            let start = self.unread.start;
            let length = self.chunk_length.unwrap_or(u32::MAX.into());
            self.unread.start = start.saturating_add(length).min(self.unread.end);
            let read = self.start_read(start..self.unread.start);
            self.reads.push_back(read);
        }
        let Some(mut read) = self.reads.pop_front() else { return Ok(None) };
        let chunk =
            (&mut read.task).await?.map_err(|_| self.connection.build_timeout_error())??;
        if let Some(index) = read.source_index {
            self.sources[index].record_result(chunk.has_source_failed);
        }
        self.adjust_window(&chunk);
        let chunk_length = (TARGET_CHUNK_BYTES * chunk.entry_count / chunk.request_bytes).max(1);
        self.chunk_length = Some(chunk_length);
        let rest = read.positions.start + chunk.entry_count..read.positions.end;
        if rest.end - rest.start > 4 * chunk_length {
            // The entries have become much larger, so the later reads are too long as well.
            self.reads.clear();
            self.unread.start = rest.start;
        } else if !rest.is_empty() {
            let read = self.start_read(rest);
            self.reads.push_front(read);
        }
        Ok(Some(chunk))
    }

    /// The increase is twice the decrease, so that 10 slow sources of 16 cannot close the window.
    fn adjust_window(&mut self, chunk: &Chunk) {
        self.shortest_duration = self.shortest_duration.min(chunk.duration);
        let target = (2 * self.shortest_duration).clamp(MIN_TARGET_DURATION, MAX_TARGET_DURATION);
        let change = if chunk.duration < target { 1.0 } else { -0.5 };
        let max_window = READS_PER_SOURCE * self.sources.len();
        self.window = (self.window + change).clamp(1.0, max_window as f64);
    }

    /// A small window uses few sources, whose TCP congestion windows then stay open.
    fn start_read(&mut self, positions: Range<u64>) -> Read {
        let now = Instant::now();
        let usable = (0..self.sources.len()).filter(|&index| self.sources[index].usable_at <= now);
        let source_index = usable.min_by_key(|&index| {
            let read_count = self.reads.iter().filter(|it| it.source_index == Some(index)).count();
            (read_count, self.sources[index].backoff)
        });
        let source = source_index.map(|index| self.sources[index].client.get_validator());
        let Connection { client, timeout, .. } = self.connection;
        let chunk = read_chunk(client.clone(), source, positions.clone(), self.append_entry);
        Read { positions, source_index, task: tokio::spawn(limit_stall(*timeout, chunk)) }
    }
}

impl Source {
    fn record_result(&mut self, has_failed: bool) {
        // The reads that were in flight at a failure do not count again.
        if self.usable_at <= Instant::now() {
            self.backoff = match has_failed {
                true => (2 * self.backoff).clamp(MIN_BACKOFF, MAX_BACKOFF),
                false => Duration::ZERO,
            };
            self.usable_at = Instant::now() + self.backoff;
        }
    }
}

impl Drop for Read {
    fn drop(&mut self) {
        self.task.abort();
    }
}

/// Reads a non-empty prefix of `positions` from `source`, or else from any validator.
async fn read_chunk(
    client: Client,
    source: Option<ValidatorIndex>,
    positions: Range<u64>,
    append_entry: AppendEntry,
) -> Result<Chunk> {
    let (start, max_count) = (Position(positions.start), (positions.end - positions.start) as u32);
    let started_at = Instant::now();
    let (range, server) = client.read_range_preferring(source, start, max_count).await?;
    let (entries, duration) = (range.entries, started_at.elapsed());
    let has_source_failed = Some(server) != source;
    ensure!(!entries.is_empty(), "found no entry at position {start}");
    let request_bytes = entries.iter().map(|entry| entry.request.as_bytes().len() as u64).sum();
    client.fetch_members(&entries).await?;
    let mut output = Vec::with_capacity(2 * request_bytes as usize);
    entries.iter().for_each(|entry| append_entry(entry, &client, &mut output));
    Ok(Chunk {
        output,
        entry_count: entries.len() as u64,
        request_bytes,
        has_source_failed,
        duration,
    })
}
