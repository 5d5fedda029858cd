//! Reads a range from a replica, or from several validators, because each limits one key's rate.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, ensure};
use kiravale_client::{Client, Consortium, Replica, ValidatorClient};
use kiravale_types::{Entry, Position};
use tokio::task::JoinHandle;

use crate::commands::connection::Connection;

const MAX_SOURCE_COUNT: usize = 16;
const READS_PER_SOURCE: usize = 6;
/// A response holds at most 1 MiB. The margin makes an incomplete one rare.
const TARGET_CHUNK_BYTES: u64 = 768 << 10;
/// A source that takes longer for one chunk is no longer used.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(4);

/// Appends an entry in the output format.
pub type AppendEntry = fn(&Entry, &Consortium, &mut Vec<u8>);

/// Yields the formatted entries in order. Each read is verified and formatted on its own task.
pub struct Download {
    client: Client,
    /// The validators that have not failed, in the order of their next use.
    sources: VecDeque<ValidatorClient>,
    append_entry: AppendEntry,
    /// The positions after those of `reads`.
    unread: Range<u64>,
    reads: VecDeque<Read>,
    /// The entries per read, or `None` before the first response has shown their size.
    chunk_length: Option<u64>,
}

pub struct Chunk {
    pub output: Vec<u8>,
    pub entry_count: u64,
    request_bytes: u64,
    has_source_failed: bool,
}

struct Read {
    positions: Range<u64>,
    source: Option<ValidatorClient>,
    task: JoinHandle<Result<Chunk>>,
}

impl Download {
    pub fn new(connection: &Connection, positions: Range<u64>, append_entry: AppendEntry) -> Self {
        let client = connection.client.clone();
        let mut validators = match connection.config.replica {
            Some(_) => vec![Replica::INDEX],
            None => connection.shuffle_validators(),
        };
        validators.truncate(MAX_SOURCE_COUNT);
        let sources = validators.into_iter().map(|it| client.select_validator(it)).collect();
        let reads = VecDeque::new();
        Self { client, sources, append_entry, unread: positions, reads, chunk_length: None }
    }

    pub async fn receive_chunk(&mut self) -> Result<Option<Chunk>> {
        let max_read_count = READS_PER_SOURCE * self.sources.len().max(1);
        let max_read_count = self.chunk_length.map_or(1, |_| max_read_count);
        while self.reads.len() < max_read_count && !self.unread.is_empty() {
            let start = self.unread.start;
            let length = self.chunk_length.unwrap_or(u32::MAX.into());
            self.unread.start = start.saturating_add(length).min(self.unread.end);
            let read = self.start_read(start..self.unread.start);
            self.reads.push_back(read);
        }
        let Some(mut read) = self.reads.pop_front() else { return Ok(None) };
        let chunk = (&mut read.task).await??;
        if let Some(source) = read.source.as_ref().filter(|_| chunk.has_source_failed) {
            self.sources.retain(|other| other.get_validator() != source.get_validator());
        }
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

    fn start_read(&mut self, positions: Range<u64>) -> Read {
        let source = self.sources.pop_front();
        self.sources.extend(source.clone());
        let chunk =
            read_chunk(self.client.clone(), source.clone(), positions.clone(), self.append_entry);
        Read { positions, source, task: tokio::spawn(chunk) }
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
    source: Option<ValidatorClient>,
    positions: Range<u64>,
    append_entry: AppendEntry,
) -> Result<Chunk> {
    let (start, max_count) = (Position(positions.start), (positions.end - positions.start) as u32);
    let mut entries = Vec::new();
    if let Some(source) = source
        && let Ok(Ok(range)) =
            tokio::time::timeout(SOURCE_TIMEOUT, source.read_range(start, max_count)).await
    {
        entries = range.entries;
    }
    let mut has_source_failed = entries.is_empty();
    if has_source_failed {
        entries = client.read_range(start, max_count).await?.entries;
    }
    ensure!(!entries.is_empty(), "found no entry at position {start}");
    let request_bytes = entries.iter().map(|entry| entry.request.as_bytes().len() as u64).sum();
    // An honest response ends early only when the next entry would exceed its size.
    has_source_failed |=
        entries.len() < max_count as usize && request_bytes < TARGET_CHUNK_BYTES / 2;
    client.fetch_members(&entries).await?;
    let mut output = Vec::with_capacity(2 * request_bytes as usize);
    entries.iter().for_each(|entry| append_entry(entry, client.get_consortium(), &mut output));
    Ok(Chunk { output, entry_count: entries.len() as u64, request_bytes, has_source_failed })
}
