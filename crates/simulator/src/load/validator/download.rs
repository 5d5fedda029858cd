//! Catch-up (D5), as the node's downloader does it: range headers in sequence, their chunks from many
//! sources at once, and imports of whole ranges in order. The node's [`SourceSelector`] chooses the
//! sources, the lengths, the window and the hedge delays.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use kiravale_consensus::{Event, Status};
use kiravale_flow::download::{CHUNK_BYTES, RANGE_BYTES};
use kiravale_flow::download::{
    CHUNK_HEDGE_FACTOR, CatchUpGoal, HEADER_HEDGE_FACTOR, HEDGE_CHECK_INTERVAL, MAX_NOMINAL_BYTES,
    MAX_QUEUED_RANGE_COUNT, MAX_SHORT_GAP_BLOCK_COUNT, SourceSelector,
};
use kiravale_types::{Committee, Height, ValidatorIndex, ValidatorSet};
use rand::RngExt;

use super::download_server::{Query, Response};
use super::ledger_thread::LedgerWork;
use super::{Process, Work};
use crate::load::Environment;
use crate::load::links::Content;

const REQUEST_BYTES: usize = 80;

pub(super) struct Downloader {
    selector: SourceSelector,
    goal: CatchUpGoal,
    fault_limit: usize,
    /// From a new goal until the target is reached, or no source has more.
    is_in_session: bool,
    /// In order. The first is imported next.
    ranges: VecDeque<RangeDownload>,
    /// The headers and chunks without a response, by a random id.
    fetches: BTreeMap<u64, Fetch>,
    /// Whether the last range was full, so that the sources have more whatever the target.
    has_more: bool,
    /// The sources whose ledgers end before the next range.
    exhausted: ValidatorSet,
    /// The mean length of the last range's blocks.
    block_bytes: Option<u64>,
    /// The highest end of a range so far.
    highest_end: usize,
    is_timer_set: bool,
}

struct RangeDownload {
    /// In the ledger's blocks.
    indexes: Range<usize>,
    byte_count: u64,
    chunk_bytes: u64,
    unrequested_bytes: u64,
    missing_bytes: u64,
    is_first_attempt: bool,
    is_importing: bool,
}

/// A query, and its hedged requests.
struct Fetch {
    query: Query,
    /// The source and the start of each request in flight, the oldest first.
    requests: Vec<(ValidatorIndex, Duration)>,
    failed_sources: ValidatorSet,
}

impl Downloader {
    pub(super) fn new(committee: &Committee) -> Self {
        Self {
            selector: SourceSelector::new(committee.get_weak_quorum()),
            goal: CatchUpGoal::default(),
            fault_limit: committee.get_fault_limit(),
            is_in_session: false,
            ranges: VecDeque::new(),
            fetches: BTreeMap::new(),
            has_more: false,
            exhausted: ValidatorSet::default(),
            block_bytes: None,
            highest_end: 0,
            is_timer_set: false,
        }
    }

    fn end_session(&mut self) {
        while let Some((_, fetch)) = self.fetches.pop_first() {
            self.end_requests(&fetch);
        }
        self.ranges.clear();
        (self.is_in_session, self.has_more, self.block_bytes) = (false, false, None);
        self.exhausted = ValidatorSet::default();
    }

    fn end_requests(&mut self, fetch: &Fetch) {
        fetch.requests.iter().for_each(|&(source, time)| self.selector.end_request(source, time));
    }

    /// Returns the query for the next range header, if it is due. The ledger has `height`.
    fn find_header_query(&self, height: usize) -> Option<Query> {
        let start = self.ranges.back().map_or(height, |range| range.indexes.end.max(height));
        let block_count = self.goal.target_height.0.saturating_sub(start as u64);
        let nominal_bytes: u64 = self.ranges.iter().map(|it| it.byte_count.min(RANGE_BYTES)).sum();
        let max_bytes =
            self.selector.get_max_range_bytes(&self.goal, block_count, self.block_bytes);
        let byte_count = self.selector.get_range_bytes().min(max_bytes);
        let is_due = (self.has_more || (block_count > 0 && !self.selector.is_window_full()))
            && self.ranges.len() <= MAX_QUEUED_RANGE_COUNT
            && nominal_bytes + byte_count <= MAX_NOMINAL_BYTES
            && !self.fetches.values().any(|it| matches!(it.query, Query::Header { .. }));
        is_due.then_some(Query::Header { start, byte_count })
    }

    fn take_chunk_query(&mut self) -> Option<Query> {
        let range = self.ranges.iter_mut().find(|range| range.unrequested_bytes > 0);
        let range = range.filter(|_| !self.selector.is_window_full())?;
        let byte_count = range.chunk_bytes.min(range.unrequested_bytes);
        range.unrequested_bytes -= byte_count;
        Some(Query::Chunk { end: range.indexes.end, byte_count })
    }

    /// Starts the first request of the fetch with `id`, or its overdue repetitions, and returns their sources.
    fn start_requests(&mut self, id: u64, status: &Status, now: Duration) -> Vec<ValidatorIndex> {
        let (goal, selector) = (&self.goal, &mut self.selector);
        let fetch = self.fetches.get_mut(&id).expect("the fetch is in flight");
        let (height, is_short_gap, factor) = match fetch.query {
            Query::Header { start, .. } => {
                let block_count = goal.target_height.0.saturating_sub(start as u64);
                let is_short_gap = (1..=MAX_SHORT_GAP_BLOCK_COUNT).contains(&block_count);
                (goal.target_height, is_short_gap, HEADER_HEDGE_FACTOR)
            }
            Query::Chunk { end, .. } => (Height(end as u64), false, CHUNK_HEDGE_FACTOR),
        };
        let holders = goal.list_holders(status, height);
        let sources = if holders.is_empty() { &goal.sources } else { &holders };
        let delay = selector.get_hedge_delay(sources, factor) / (1 + u32::from(is_short_gap));
        let request_count = match fetch.requests.last() {
            None => 1,
            Some(&(_, started_at)) if now < started_at + delay => 0,
            Some(_) if is_short_gap => self.fault_limit,
            Some(_) => 1,
        };
        let start_request = |_| {
            let is_unused = |source: &ValidatorIndex| {
                !fetch.failed_sources.contains(*source)
                    && fetch.requests.iter().all(|(pending, _)| pending != source)
            };
            let Some(source) = selector.select_source(sources.iter().copied().filter(is_unused))
            else {
                fetch.failed_sources = ValidatorSet::default();
                return None;
            };
            selector.start_request(source, now);
            fetch.requests.push((source, now));
            Some(source)
        };
        (0..request_count).map_while(start_request).collect()
    }

    fn fail_request(&mut self, id: u64, source: ValidatorIndex) {
        let Some(fetch) = self.fetches.get_mut(&id) else { return };
        for (_, started_at) in fetch.requests.extract_if(.., |request| request.0 == source) {
            self.selector.end_request(source, started_at);
            self.selector.record_failure(source);
            fetch.failed_sources.insert(source);
        }
    }

    fn queue_range(&mut self, indexes: Range<usize>, byte_count: u64, has_entries: bool) {
        let missing_bytes = if has_entries { 0 } else { byte_count };
        self.block_bytes = byte_count.checked_div(indexes.len() as u64);
        let is_first_attempt = self.highest_end < indexes.end;
        self.highest_end = self.highest_end.max(indexes.end);
        self.ranges.push_back(RangeDownload {
            indexes,
            byte_count,
            chunk_bytes: self.selector.get_chunk_bytes(),
            unrequested_bytes: missing_bytes,
            missing_bytes,
            is_first_attempt,
            is_importing: false,
        });
    }
}

impl Process {
    pub(super) fn set_catch_up_goal(&mut self, goal: CatchUpGoal, env: &mut Environment) {
        (self.downloader.goal, self.downloader.is_in_session) = (goal, true);
        self.poll_download(env);
    }

    pub(super) fn handle_download_timer(&mut self, env: &mut Environment) {
        self.downloader.is_timer_set = false;
        self.downloader.selector.set_time(env.get_now());
        for id in Vec::from_iter(self.downloader.fetches.keys().copied()) {
            self.send_requests(id, env);
        }
        self.poll_download(env);
    }

    pub(super) fn fail_downloads(&mut self, peer: ValidatorIndex, env: &Environment) {
        self.downloader.selector.set_time(env.get_now());
        for id in Vec::from_iter(self.downloader.fetches.keys().copied()) {
            self.downloader.fail_request(id, peer);
        }
    }

    pub(super) fn receive_response(
        &mut self,
        source: ValidatorIndex,
        (id, response): (u64, Response),
        env: &mut Environment,
    ) {
        let (downloader, now) = (&mut self.downloader, env.get_now());
        downloader.selector.set_time(now);
        let requests = downloader.fetches.get(&id).map_or(&[][..], |fetch| &fetch.requests);
        let Some(index) = requests.iter().position(|request| request.0 == source) else { return };
        let started_at = requests[index].1;
        match response {
            Response::Unavailable => {
                downloader.fail_request(id, source);
                return self.send_requests(id, env);
            }
            Response::Header { indexes, byte_count, is_full, has_entries } => {
                downloader.selector.record_response(source, now - started_at);
                if is_full {
                    downloader.selector.record_range(index == 0);
                } else {
                    downloader.exhausted.insert(source);
                }
                downloader.has_more = is_full && !downloader.goal.is_target_final;
                downloader.queue_range(indexes, byte_count, has_entries);
            }
            Response::Chunk { end, byte_count } => {
                let range = downloader.ranges.iter_mut().find(|range| range.indexes.end == end);
                let range = range.expect("a range outlasts its fetches");
                range.missing_bytes -= byte_count;
                downloader.selector.record_arrival();
                downloader.selector.record_own_chunk(
                    source,
                    started_at,
                    byte_count,
                    range.chunk_bytes,
                );
                if range.is_first_attempt {
                    self.push_event(Event::DownloadAdvanced, env);
                }
            }
        }
        let fetch = self.downloader.fetches.remove(&id).expect("the fetch was found");
        self.downloader.end_requests(&fetch);
        self.poll_download(env);
    }

    pub(super) fn poll_download(&mut self, env: &mut Environment) {
        let (downloader, height) = (&mut self.downloader, self.ledger.height);
        if !downloader.is_in_session {
            return;
        }
        downloader.selector.set_time(env.get_now());
        downloader.ranges.pop_front_if(|range| range.is_importing && range.indexes.end <= height);
        match downloader.ranges.front_mut() {
            Some(range) if range.is_importing => {}
            Some(range) if range.missing_bytes == 0 => {
                range.is_importing = true;
                let end = range.indexes.end;
                self.push_ledger_work(LedgerWork::Import(end), env);
            }
            // The core has committed the range first.
            Some(range) if range.indexes.end <= height => return downloader.end_session(),
            _ => {}
        }
        while let Some(query) =
            self.downloader.take_chunk_query().or_else(|| self.downloader.find_header_query(height))
        {
            let id = env.scheduler.rng.random();
            let failed_sources = match query {
                Query::Header { .. } => self.downloader.exhausted,
                Query::Chunk { .. } => ValidatorSet::default(),
            };
            self.downloader
                .fetches
                .insert(id, Fetch { query, requests: Vec::new(), failed_sources });
            self.send_requests(id, env);
            if !self.downloader.fetches.contains_key(&id) {
                break;
            }
        }
        let downloader = &mut self.downloader;
        if downloader.ranges.is_empty() && downloader.fetches.is_empty() {
            downloader.end_session();
        } else if !std::mem::replace(&mut downloader.is_timer_set, true) {
            self.set_timer(env.get_now() + HEDGE_CHECK_INTERVAL, Work::PollDownload, env);
        }
    }

    /// Sends the due requests of the fetch with `id`. It abandons a header that no source has.
    fn send_requests(&mut self, id: u64, env: &mut Environment) {
        let downloader = &mut self.downloader;
        let sources = downloader.start_requests(id, &self.core.status, env.get_now());
        let Fetch { mut query, ref requests, .. } = downloader.fetches[&id];
        match &mut query {
            Query::Header { .. } if requests.is_empty() => {
                downloader.fetches.remove(&id);
                (downloader.has_more, downloader.exhausted) = (false, ValidatorSet::default());
            }
            // A repetition shares the link with the overdue response, so its range is short.
            Query::Header { byte_count, .. } if requests.len() > 1 => *byte_count = CHUNK_BYTES,
            _ => {}
        }
        let build_frame =
            |source| self.build_frame(source, REQUEST_BYTES, Content::DownloadRequest(id, query));
        self.send_frames(sources.into_iter().map(build_frame).collect(), env);
    }
}
