//! The credit of one member's streams.
//!
//! While the member's queue is shorter than its window, each stream has a standing allowance beyond
//! what it has uploaded, whether or not it was active. A full window makes the member *congested*:
//! the allowances are revoked, and streams get grants in the order in which they ask, as the queue
//! drains. So an overload uploads one round trip of excess, however many streams there are.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use kiravale_types::ValidatorIndex;
use kiravale_types::limits::MAX_REQUEST_BYTES;

use super::AdmissionStatistics;
use super::window::MAX_WINDOW_BYTES;
use crate::{Credit, Demand, INITIAL_CREDIT_BYTES};

/// Replies renew it in time for all but the fastest streams, so those need no separate credits.
const MIN_ALLOWANCE_BYTES: u64 = 64 << 10;
/// Two seconds of the busiest member at peak load.
const MAX_PAUSE_BACKLOG_BYTES: u64 = 16 << 20;
/// Smaller grants would cost a message in each direction for every few requests.
const MIN_GRANT_BYTES: u64 = 8 << 10;
/// An unused grant is revoked after once to twice this time, so a paused client holds no window.
const GRANT_TIMEOUT: Duration = Duration::from_millis(500);

pub(super) struct MemberCredits<S> {
    streams: BTreeMap<u64, Stream<S>>,
    /// Exactly the streams that have a `demand`, oldest first. It is empty unless congested.
    waiting_streams: VecDeque<u64>,
    /// The sums over `streams`.
    backlog_bytes: u64,
    granted_bytes: u64,
    redirected_count: usize,
    /// When to look for unused grants. It is present exactly while the member is congested.
    expiry_check_at: Option<Duration>,
    /// Whether half of the window was in use since the last such check. Congestion ends only after a
    /// whole interval without: each change costs a message per stream, and lets any backlogs in.
    was_busy: bool,
    /// The part of the queue that a pause of the lane has left. It does not make the member congested.
    pause_backlog_bytes: u64,
}

/// All limits count the bytes of requests since the stream opened.
struct Stream<S> {
    handle: S,
    received_bytes: u64,
    /// The limit that the client was last sent.
    sent_limit_bytes: u64,
    /// The highest such limit. A revocation does not reach the uploads that are on their way.
    max_limit_bytes: u64,
    /// The unused part of its grant.
    granted_bytes: u64,
    granted_at: Duration,
    demand: Option<Demand>,
    /// Whether the driver was told to send it a credit, and has not taken that yet.
    is_notified: bool,
    is_redirected: bool,
}

impl<S> Default for MemberCredits<S> {
    fn default() -> Self {
        let (streams, waiting_streams) = Default::default();
        Self {
            was_busy: false,
            pause_backlog_bytes: 0,
            streams,
            waiting_streams,
            backlog_bytes: 0,
            granted_bytes: 0,
            redirected_count: 0,
            expiry_check_at: None,
        }
    }
}

impl<S: Clone> MemberCredits<S> {
    /// If `may_redirect`, the stream follows the member's redirected ones.
    pub fn open_stream(
        &mut self,
        number: u64,
        handle: S,
        may_redirect: bool,
        notified: &mut Vec<S>,
    ) {
        let is_redirected = may_redirect && self.redirected_count > 0;
        self.redirected_count += usize::from(is_redirected);
        let mut stream = Stream {
            handle,
            received_bytes: 0,
            sent_limit_bytes: INITIAL_CREDIT_BYTES,
            max_limit_bytes: INITIAL_CREDIT_BYTES,
            granted_bytes: 0,
            granted_at: Duration::ZERO,
            demand: None,
            is_notified: false,
            is_redirected,
        };
        stream.notify_driver(notified);
        self.streams.insert(number, stream);
    }

    pub fn close_stream(&mut self, number: u64) {
        self.withdraw_demand(number);
        let stream = self.streams.remove(&number);
        self.redirected_count -= usize::from(stream.is_some_and(|it| it.is_redirected));
    }

    /// Redirects `share` of the streams that are not redirected yet, and returns their number.
    pub fn redirect_streams(&mut self, share: f64, notified: &mut Vec<S>) -> usize {
        let count = (share * (self.streams.len() - self.redirected_count) as f64).ceil() as usize;
        self.set_redirected(count, true, notified);
        self.redirected_count += count;
        count
    }

    /// Recalls up to `max_count` streams, and returns their number.
    pub fn recall_streams(&mut self, max_count: usize, notified: &mut Vec<S>) -> usize {
        let count = max_count.min(self.redirected_count);
        self.set_redirected(count, false, notified);
        self.redirected_count -= count;
        count
    }

    fn set_redirected(&mut self, count: usize, is_redirected: bool, notified: &mut Vec<S>) {
        let streams = self.streams.values_mut().rev();
        for stream in streams.filter(|it| it.is_redirected != is_redirected).take(count) {
            stream.is_redirected = is_redirected;
            stream.notify_driver(notified);
        }
    }

    fn withdraw_demand(&mut self, number: u64) {
        let Some(stream) = self.streams.get_mut(&number) else { return };
        self.granted_bytes -= std::mem::take(&mut stream.granted_bytes);
        if let Some(demand) = stream.demand.take() {
            self.backlog_bytes -= demand.backlog_bytes;
            self.waiting_streams.retain(|&other| other != number);
        }
    }

    pub fn record_upload(
        &mut self,
        number: u64,
        byte_count: u64,
        window_bytes: u64,
        notified: &mut Vec<S>,
    ) -> bool {
        let allowance_bytes = self.get_allowance_bytes(window_bytes);
        let Some(stream) = self.streams.get_mut(&number) else { return false };
        let is_covered = stream.received_bytes < stream.max_limit_bytes;
        stream.received_bytes += byte_count;
        let used_bytes = byte_count.min(stream.granted_bytes);
        stream.granted_bytes -= used_bytes;
        self.granted_bytes -= used_bytes;
        if stream.sent_limit_bytes.saturating_sub(stream.received_bytes) < allowance_bytes / 2 {
            stream.notify_driver(notified);
        }
        is_covered
    }

    pub fn handle_demand(&mut self, number: u64, mut demand: Demand, notified: &mut Vec<S>) {
        let is_congested = self.is_congested();
        let Some(stream) = self.streams.get_mut(&number) else { return };
        if demand.is_ping {
            stream.notify_driver(notified);
        }
        if demand.backlog_bytes == 0 {
            return self.withdraw_demand(number);
        }
        // Otherwise an allowance or a grant is on its way.
        if is_congested && stream.granted_bytes == 0 {
            demand.backlog_bytes = demand.backlog_bytes.min(MAX_WINDOW_BYTES);
            self.backlog_bytes += demand.backlog_bytes;
            match stream.demand.replace(demand) {
                Some(previous) => self.backlog_bytes -= previous.backlog_bytes,
                None => self.waiting_streams.push_back(number),
            }
        }
    }

    pub fn take_credit(
        &mut self,
        number: u64,
        window_bytes: u64,
        redirect_targets: &[ValidatorIndex],
    ) -> Option<Credit> {
        let (allowance_bytes, is_congested) =
            (self.get_allowance_bytes(window_bytes), self.is_congested());
        let stream = self.streams.get_mut(&number)?;
        let limit_bytes = stream.received_bytes + stream.granted_bytes + allowance_bytes;
        let is_changed =
            std::mem::replace(&mut stream.sent_limit_bytes, limit_bytes) != limit_bytes;
        stream.max_limit_bytes = stream.max_limit_bytes.max(limit_bytes);
        let is_due = std::mem::take(&mut stream.is_notified) || is_changed;
        is_due.then(|| Credit {
            limit_bytes,
            is_congested,
            alternatives: Vec::new(),
            peer_report: None,
            redirect_targets: if stream.is_redirected {
                redirect_targets.to_vec()
            } else {
                Vec::new()
            },
        })
    }

    /// A mode switch is no overload: grants would add messages while its backlog drains.
    pub fn update_pause_backlog(&mut self, queued_bytes: u64, is_paused: bool) {
        let limit_bytes =
            if is_paused { MAX_PAUSE_BACKLOG_BYTES } else { self.pause_backlog_bytes };
        self.pause_backlog_bytes = queued_bytes.min(limit_bytes);
    }

    /// `queued_bytes` are those of this member's streams. If `is_input_delayed`, an unknown amount
    /// waits before the queue.
    pub fn issue_credit(
        &mut self,
        queued_bytes: u64,
        is_input_delayed: bool,
        window_bytes: u64,
        now: Duration,
        notified: &mut Vec<S>,
    ) {
        let Some(expiry_check_at) = self.expiry_check_at else {
            if queued_bytes >= window_bytes + self.pause_backlog_bytes
                || (is_input_delayed && !self.streams.is_empty())
            {
                self.set_congestion(Some(now + GRANT_TIMEOUT), notified);
            }
            self.was_busy = true;
            return;
        };
        if expiry_check_at <= now {
            self.expiry_check_at = Some(now + GRANT_TIMEOUT);
            for stream in self.streams.values_mut() {
                if stream.granted_bytes > 0 && stream.granted_at + GRANT_TIMEOUT <= now {
                    self.granted_bytes -= std::mem::take(&mut stream.granted_bytes);
                    stream.notify_driver(notified);
                }
            }
        }
        while let free_bytes @ 1.. = window_bytes.saturating_sub(queued_bytes + self.granted_bytes)
            && let Some(number) = self.waiting_streams.pop_front()
        {
            let stream = self.streams.get_mut(&number).expect("a waiting stream is open");
            let demand = stream.demand.take().expect("a waiting stream has a demand");
            let share_bytes = free_bytes / (self.waiting_streams.len() as u64 + 1);
            // The next request is uploaded whole, however small the grant.
            let min_bytes = demand.next_request_bytes.min(MAX_REQUEST_BYTES as u64);
            stream.granted_bytes =
                demand.backlog_bytes.min(share_bytes.max(MIN_GRANT_BYTES)).max(min_bytes);
            stream.granted_at = now;
            stream.notify_driver(notified);
            self.granted_bytes += stream.granted_bytes;
            self.backlog_bytes -= demand.backlog_bytes;
        }
        self.was_busy |= queued_bytes + self.granted_bytes >= window_bytes / 2 || is_input_delayed;
        if expiry_check_at <= now && !std::mem::take(&mut self.was_busy) {
            self.set_congestion(None, notified);
        }
    }

    pub fn get_backlog_bytes(&self) -> u64 {
        self.backlog_bytes + self.granted_bytes
    }

    pub fn get_client_backlog_bytes(&self) -> u64 {
        self.backlog_bytes
    }

    pub fn get_stream_count(&self) -> usize {
        self.streams.len()
    }

    pub fn get_redirected_count(&self) -> usize {
        self.redirected_count
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.expiry_check_at
    }

    pub fn add_statistics(&self, statistics: &mut AdmissionStatistics) {
        statistics.stream_count += self.streams.len();
        statistics.redirected_stream_count += self.redirected_count;
        statistics.waiting_stream_count += self.waiting_streams.len();
        statistics.client_backlog_bytes += self.backlog_bytes;
        statistics.granted_bytes += self.granted_bytes;
        statistics.congested_member_count += usize::from(self.is_congested());
    }

    pub fn is_in_use(&self) -> bool {
        !self.streams.is_empty() || self.is_congested()
    }

    pub fn is_congested(&self) -> bool {
        self.expiry_check_at.is_some()
    }

    fn get_allowance_bytes(&self, window_bytes: u64) -> u64 {
        let share_bytes = window_bytes / self.streams.len().max(1) as u64;
        if self.is_congested() { 0 } else { share_bytes.max(MIN_ALLOWANCE_BYTES) }
    }

    /// No stream may be waiting.
    fn set_congestion(&mut self, expiry_check_at: Option<Duration>, notified: &mut Vec<S>) {
        (self.expiry_check_at, self.granted_bytes) = (expiry_check_at, 0);
        for stream in self.streams.values_mut() {
            stream.granted_bytes = 0;
            stream.notify_driver(notified);
        }
    }
}

impl<S: Clone> Stream<S> {
    fn notify_driver(&mut self, notified: &mut Vec<S>) {
        if !std::mem::replace(&mut self.is_notified, true) {
            notified.push(self.handle.clone());
        }
    }
}
