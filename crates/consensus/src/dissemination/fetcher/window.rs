//! F6: limits the batches that were requested and have not arrived, per lane and in total.

use std::collections::BTreeMap;
use std::time::Duration;

use kiravale_types::ValidatorIndex;

use crate::FetchItem;
use crate::policy::{
    BYPASSED_FETCH_TIMEOUT, FETCH_DELAY, FETCH_RETRY_DELAY, MAX_CHAIN_BYTES, MIN_FULL_BATCH_BYTES,
};

/// Background fetches and those of a bypassed validator get this part of the window,
/// and leave the rest of the downlink to the lanes.
const BACKGROUND_DIVISOR: usize = 4;

/// The fetches that share one outstanding request.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct LaneKey {
    /// Whether no proposal needs the batches.
    pub is_background: bool,
    pub owner: ValidatorIndex,
}

#[derive(Default)]
pub(crate) struct FetchWindow {
    /// D5: whether this validator lags, and the ledger commits without it.
    pub is_bypassed: bool,
    requests: BTreeMap<LaneKey, LaneRequest>,
    /// By owner, the length of its last batch. An id does not state the length.
    batch_bytes: BTreeMap<ValidatorIndex, usize>,
}

/// The last request for a lane.
#[derive(Default, Clone, Copy)]
struct LaneRequest {
    sent_at: Duration,
    timeout_at: Duration,
    /// When the next request may follow. The start of the answer brings it forward.
    next_request_at: Duration,
    /// The expected length of the answers that have not arrived.
    byte_count: usize,
}

impl LaneKey {
    pub fn from_item(item: &FetchItem) -> Option<Self> {
        match item {
            FetchItem::Batch(id) => Some(Self { is_background: true, owner: id.owner }),
            FetchItem::Chain(id, _) => Some(Self { is_background: false, owner: id.owner }),
            _ => None,
        }
    }
}

impl FetchWindow {
    pub fn record_batch_length(&mut self, owner: ValidatorIndex, byte_count: usize) {
        self.batch_bytes.insert(owner, byte_count);
    }

    pub(super) fn get_next_request_time(&self, lane: LaneKey) -> Duration {
        self.get_request(lane).next_request_at
    }

    /// Lanes that a proposal needs go first, and take turns, so a faulty owner cannot keep the window.
    pub(super) fn get_rank(&self, lane: LaneKey) -> impl Ord + use<> {
        (lane.is_background, self.get_request(lane).sent_at)
    }

    /// Returns whether `lane` must wait for the answers of others. Background fetches delay no other.
    pub(super) fn is_full(&self, lane: LaneKey, window_bytes: usize, now: Duration) -> bool {
        let requests = self.requests.iter().filter(|(other, request)| {
            now < request.timeout_at && **other != lane && other.is_background <= lane.is_background
        });
        let byte_count: usize = requests.map(|(_, request)| request.byte_count).sum();
        let is_reduced = lane.is_background || self.is_bypassed;
        byte_count > window_bytes / if is_reduced { BACKGROUND_DIVISOR } else { 1 }
    }

    /// Records that `holder_count` holders were asked for `item`.
    pub(super) fn record_request(
        &mut self,
        item: &FetchItem,
        holder_count: usize,
        timeout_at: Duration,
        now: Duration,
    ) {
        let Some(lane) = LaneKey::from_item(item).filter(|_| holder_count > 0) else { return };
        let batch_bytes = self.batch_bytes.get(&lane.owner).unwrap_or(&MIN_FULL_BATCH_BYTES);
        let batch_count = match *item {
            FetchItem::Chain(_, ancestor_count) => 1 + usize::from(ancestor_count),
            _ => 1,
        };
        let request = self.requests.entry(lane).or_default();
        if request.sent_at != now {
            *request = LaneRequest { sent_at: now, ..LaneRequest::default() };
        }
        let min_timeout = BYPASSED_FETCH_TIMEOUT * u32::from(self.is_bypassed);
        request.timeout_at = request.timeout_at.max(timeout_at).max(now + min_timeout);
        request.next_request_at = request.timeout_at;
        request.byte_count += holder_count * (batch_count * batch_bytes).min(MAX_CHAIN_BYTES);
    }

    pub(super) fn record_answer(&mut self, lane: LaneKey, byte_count: usize, now: Duration) {
        let request = self.requests.entry(lane).or_default();
        // A long answer has many batches, which would otherwise be requested again while they arrive.
        request.next_request_at = match self.is_bypassed {
            true => now + FETCH_RETRY_DELAY,
            false => request.next_request_at.min(now + FETCH_DELAY),
        };
        request.byte_count = request.byte_count.saturating_sub(byte_count);
    }

    /// Frees the bytes of the other lanes, whose batches have all arrived or are no longer needed.
    pub(super) fn retain_lanes(&mut self, is_fetched: impl Fn(&LaneKey) -> bool) {
        let finished = self.requests.iter_mut().filter(|(lane, _)| !is_fetched(lane));
        finished.for_each(|(_, request)| request.byte_count = 0);
    }

    fn get_request(&self, lane: LaneKey) -> LaneRequest {
        self.requests.get(&lane).copied().unwrap_or_default()
    }
}
