//! Timelines, and the task that builds their index in the background.

use std::io;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use kiravale_ledger::{LedgerReader, TradeIndex};
use kiravale_proto::{MAX_TIMELINE_BYTES, MAX_TIMELINE_ENTRY_COUNT};
use kiravale_types::limits::{MAX_REQUEST_BYTES, MAX_TRADE_ID_BYTES};
use kiravale_types::receipt::{SearchQuery, ServedContent, ServedEntry, ServedSearch};
use kiravale_types::{CertifiedHead, CommitCertificate, Position};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, timeout};

use super::budget::ReadClass;
use super::{
    FRESH_HEAD_TIMEOUT, Handlers, MAX_RANGE_BYTES, ReadCall, ReadError, ReadResponse, Reading,
    Requester,
};

/// The longest time between two extensions of the index while the ledger grows.
const MAX_INDEX_INTERVAL: Duration = Duration::from_millis(250);
/// The ledger grows by about this much between them at most. Its cache holds twice as much, so
/// indexing reads no file.
const INDEX_INTERVAL_BYTES: u64 = 8 << 20;
/// The delay after a failure to read the ledger or to write the index.
const FAILURE_DELAY: Duration = Duration::from_secs(5);

/// One page of a timeline.
pub(in crate::api) struct TimelineQuery {
    /// A trade, or the governance entries.
    pub query: SearchQuery,
    pub start: Position,
    /// The default is the head's entry count.
    pub end: Option<Position>,
    /// Positions whose entries the caller has already.
    pub known_positions: Vec<Position>,
}

pub(super) struct Timelines {
    index: Arc<TradeIndex>,
    /// Signals each change of the index.
    changes: watch::Sender<()>,
    demand: Notify,
    /// Signals each new run.
    new_runs: Notify,
}

impl Timelines {
    pub fn new(index: Arc<TradeIndex>) -> Self {
        let (changes, demand, new_runs) = Default::default();
        Self { index, changes, demand, new_runs }
    }
}

impl Handlers {
    /// Lists the matching positions from `start`, until `end` or until the page is full.
    pub(in crate::api) async fn get_timeline(
        &self,
        call: ReadCall,
        query: TimelineQuery,
    ) -> Result<ReadResponse, ReadError> {
        let has_long_id =
            matches!(&query.query, SearchQuery::Trade(id) if id.len() > MAX_TRADE_ID_BYTES);
        if has_long_id || query.known_positions.len() > MAX_TIMELINE_ENTRY_COUNT {
            return Err(ReadError::QueryTooLarge);
        }
        if query.end.is_none() && !call.allow_stale {
            self.check_rejoined()?;
            self.confirm_head(Requester::RegisteredKey).await?;
        }
        let max_bytes = (MAX_TIMELINE_BYTES + MAX_REQUEST_BYTES) as u64;
        let reservation = self.reserve_call(call, call.get_class(), max_bytes).await?;
        self.check_rejoined()?;
        let head = self.get_served_head()?;
        let entry_count = head.as_ref().map_or(0, |head| head.header.entry_count);
        let positions =
            query.start.0..query.end.map_or(entry_count, |end| end.0).max(query.start.0);
        let empty = ServedSearch {
            start: query.start,
            ..ServedSearch::new_empty(query.query, Position(positions.end))
        };
        if positions.is_empty() {
            let content = ServedContent::Search(empty);
            return self.sign_reading(call, Reading { content, ..Reading::from_head(head) });
        }
        self.wait_for_index(positions.end).await?;
        let index = self.reads.timelines.index.clone();
        // The default end is the entry count of the served head, although the ledger may have grown.
        let head = head.filter(|_| query.end.is_none());
        let read = move |ledger: &LedgerReader, newest_head: &Arc<CertifiedHead>| {
            let head = head.as_ref().unwrap_or(newest_head);
            read_page(ledger, &index, head, empty, &query.known_positions)
        };
        self.serve_read(call, call.get_class(), reservation, read).await
    }

    /// Keeps the trade index up to date. It never returns.
    pub(in crate::api) async fn build_trade_index(&self) {
        tokio::join!(self.extend_trade_index(), self.merge_trade_index());
    }

    async fn merge_trade_index(&self) {
        let timelines = &self.reads.timelines;
        loop {
            timelines.new_runs.notified().await;
            let (ledger, index) = (self.context.ledger.clone(), timelines.index.clone());
            let merge =
                move || index.merge_runs().or_else(|it| discard_if_damaged(&ledger, &index, it));
            if let Err(error) = self.reads.threads.run_read(ReadClass::Bulk, merge).await {
                tracing::warn!(%error, "cannot merge the trade index");
            }
        }
    }

    async fn extend_trade_index(&self) {
        let timelines = &self.reads.timelines;
        let get_entry_count =
            || self.context.ledger.get_head().map_or(0, |it| it.header.entry_count);
        let (mut head_changes, mut was_flagged) = (self.head_changes.subscribe(), false);
        let sample_length = || (Instant::now(), self.context.ledger.get_byte_count());
        let mut sample = sample_length();
        loop {
            let entry_count = get_entry_count();
            // An intruder who had the key may have forged the index, so a flag discards it.
            let is_flagged = self.is_flagged();
            let is_suspect = is_flagged && !was_flagged;
            was_flagged = is_flagged;
            if is_suspect || timelines.index.get_entry_count() < entry_count {
                let (ledger, index) = (self.context.ledger.clone(), timelines.index.clone());
                let extend = move || match is_suspect {
                    true => index.clear_entries().map(|()| false),
                    false => extend_index(&ledger, &index),
                };
                match self.reads.threads.run_read(ReadClass::Bulk, extend).await {
                    Ok(true) => timelines.new_runs.notify_one(),
                    Ok(false) => {}
                    Err(error) => {
                        tracing::warn!(%error, "cannot extend the trade index");
                        sleep(FAILURE_DELAY).await;
                    }
                }
                timelines.changes.send_replace(());
                if timelines.index.get_entry_count() < entry_count {
                    continue;
                }
            }
            let (sampled_at, byte_count) = std::mem::replace(&mut sample, sample_length());
            let interval =
                choose_index_interval(sample.1.saturating_sub(byte_count), sample.0 - sampled_at);
            let wait_for_entries = async {
                sleep(interval).await;
                if timelines.index.get_entry_count() >= get_entry_count() {
                    let _ = head_changes.changed().await;
                }
            };
            tokio::select! {
                () = timelines.demand.notified() => {}
                () = wait_for_entries => {}
            }
        }
    }

    /// Waits until both the ledger and the index hold `entry_count` entries.
    async fn wait_for_index(&self, entry_count: u64) -> Result<(), ReadError> {
        let timelines = &self.reads.timelines;
        let (mut index_changes, mut head_changes) =
            (timelines.changes.subscribe(), self.head_changes.subscribe());
        let get_count = || {
            let head_count = self.context.ledger.get_head().map_or(0, |it| it.header.entry_count);
            head_count.min(timelines.index.get_entry_count())
        };
        let wait = async {
            while get_count() < entry_count {
                timelines.demand.notify_one();
                tokio::select! {
                    _ = index_changes.changed() => {}
                    _ = head_changes.changed() => {}
                }
            }
        };
        let build_error = |_| ReadError::NotIndexed { indexed_count: get_count(), entry_count };
        timeout(FRESH_HEAD_TIMEOUT, wait).await.map_err(build_error)
    }

    fn is_flagged(&self) -> bool {
        let status = self.context.core.get_status();
        let own_index = self.context.get_membership().find_own_index();
        own_index.and_then(|it| status.peers.get(it.as_usize())).is_some_and(|own| own.is_flagged)
    }
}

/// Returns whether it has written a run.
fn extend_index(ledger: &LedgerReader, index: &TradeIndex) -> io::Result<bool> {
    let Some(head) = ledger.get_head() else { return Ok(false) };
    let start = Position(index.get_entry_count());
    let range = ledger.read_range(start, u64::MAX, MAX_RANGE_BYTES, &head.header)?;
    index.append_entries(&range.entries).or_else(|error| discard_if_damaged(ledger, index, error))
}

/// The ledger has grown by `growth_bytes` in `duration`.
fn choose_index_interval(growth_bytes: u64, duration: Duration) -> Duration {
    duration
        .mul_f64(INDEX_INTERVAL_BYTES as f64 / growth_bytes.max(1) as f64)
        .min(MAX_INDEX_INTERVAL)
}

/// Fills `search`, and lowers its end if the page is full.
fn read_page(
    ledger: &LedgerReader,
    index: &TradeIndex,
    head: &Arc<CertifiedHead>,
    mut search: ServedSearch,
    known_positions: &[Position],
) -> io::Result<Reading> {
    let (mut entries, mut byte_count) = (Vec::new(), 0);
    let mut unsearched = search.start.0..search.end.0;
    'search: while !unsearched.is_empty() {
        let candidates = find_candidates(ledger, index, &search.query, &mut unsearched)?;
        let mut unknown_positions = candidates.clone();
        unknown_positions.retain(|position| !known_positions.contains(position));
        let mut certificates = ledger.iter_certificates(&unknown_positions, head);
        for position in candidates {
            if unknown_positions.binary_search(&position).is_ok() {
                let CommitCertificate { entry, merkle_path, .. } =
                    certificates.next().expect("each position has a certificate or an error")?;
                if !search.query.matches(&entry.request) {
                    continue;
                }
                search.entries.push(ServedEntry {
                    position,
                    leaf: entry.compute_leaf_hash(),
                    merkle_path,
                });
                byte_count += entry.request.as_bytes().len();
                entries.push(entry);
            }
            search.positions.push(position);
            if entries.len() == MAX_TIMELINE_ENTRY_COUNT || byte_count >= MAX_TIMELINE_BYTES {
                search.end = position.next();
                break 'search;
            }
        }
    }
    Ok(Reading { head: Some(head.clone()), entries, content: ServedContent::Search(search) })
}

/// Returns the next candidates in `unsearched`, and moves its start past them.
fn find_candidates(
    ledger: &LedgerReader,
    index: &TradeIndex,
    query: &SearchQuery,
    unsearched: &mut Range<u64>,
) -> io::Result<Vec<Position>> {
    let key = match query {
        SearchQuery::Trade(trade_id) => trade_id.as_bytes(),
        _ => TradeIndex::GOVERNANCE_KEY,
    };
    let found = index.find_positions(key, unsearched.clone(), MAX_TIMELINE_ENTRY_COUNT);
    let found = found.or_else(|error| discard_if_damaged(ledger, index, error))?;
    let found = found.ok_or_else(|| io::Error::other("the trade index was discarded"))?;
    unsearched.start =
        found.get(MAX_TIMELINE_ENTRY_COUNT - 1).map_or(unsearched.end, |last| last.0 + 1);
    Ok(found)
}

fn discard_if_damaged<T>(
    ledger: &LedgerReader,
    index: &TradeIndex,
    error: io::Error,
) -> io::Result<T> {
    if matches!(error.kind(), io::ErrorKind::InvalidData | io::ErrorKind::UnexpectedEof) {
        tracing::error!(%error, "the trade index is damaged; rebuilding it");
        ledger.get_damage_log().record_file(crate::DataDirectory::TRADE_INDEX_DIRECTORY.as_ref());
        index.clear_entries()?;
    }
    Err(error)
}
