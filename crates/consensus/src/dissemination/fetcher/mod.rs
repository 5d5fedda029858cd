//! L3, F6: fetches missing data from the nearest holder, then from the leader, then from several.

mod selector;
mod window;

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use kiravale_types::{BatchId, ValidatorIndex, ValidatorSet};

use self::selector::HolderSelector;
use self::window::FetchWindow;
pub(crate) use self::window::LaneKey;
use crate::dissemination::peers::Peers;
use crate::policy::{
    CATCH_UP_FETCH_DELAY, FETCH_DELAY, FETCH_LIFETIME, FETCH_MARGIN, FETCH_RETRY_DELAY,
    MAX_FETCH_DELAY_FACTOR, PROCESSING_MARGIN,
};
use crate::reindexing::IndexMap;
use crate::{Config, FetchItem};

/// The most items in one fetch message.
pub(crate) const MAX_FETCH_ITEM_COUNT: usize = 1024;

pub(crate) struct Fetcher {
    fetches: BTreeMap<FetchItem, Fetch>,
    /// No fetch is due before this time.
    deadline: Duration,
    pub selector: HolderSelector,
    pub window: FetchWindow,
    /// D5: the start and length of the current pause of batch fetches.
    pause: Option<(Duration, Duration)>,
    /// Whether no block is fetched during `pause`, because the block tree would drop the answer.
    pub are_blocks_paused: bool,
}

struct Fetch {
    holders: ValidatorSet,
    asked: ValidatorSet,
    /// The holders that were asked last, until their timeout.
    awaited: ValidatorSet,
    request_count: u32,
    /// The shortest delay that a rule has asked for, and since when it counts.
    delay: (Duration, Duration),
    due_at: Duration,
    /// When the holders that were asked last count as not answering.
    timeout_at: Duration,
    expires_at: Duration,
}

impl Fetcher {
    pub fn new(config: &Config) -> Self {
        Self {
            fetches: BTreeMap::new(),
            deadline: Duration::MAX,
            selector: HolderSelector::new(config),
            window: FetchWindow::default(),
            pause: None,
            are_blocks_paused: false,
        }
    }

    /// Starts or renews a fetch. The first request is sent after `delay`.
    pub fn request(
        &mut self,
        item: FetchItem,
        holders: ValidatorSet,
        delay: Duration,
        now: Duration,
    ) {
        // The number of missing ancestors may have changed.
        if let FetchItem::Chain(id, _) = item
            && let Some((_, fetch)) = self.remove_chain(id)
        {
            self.fetches.insert(item, fetch);
        }
        let fetch = self.fetches.entry(item).or_insert(Fetch {
            holders,
            asked: ValidatorSet::default(),
            awaited: ValidatorSet::default(),
            request_count: 0,
            delay: (delay, now),
            due_at: now + delay,
            timeout_at: now,
            expires_at: now,
        });
        if fetch.request_count == 0 && delay < fetch.delay.0 {
            (fetch.delay, fetch.due_at) = ((delay, now), fetch.due_at.min(now + delay));
        }
        if fetch.request_count > 0 && !holders.difference(fetch.holders).is_empty() {
            fetch.due_at = fetch.due_at.min(now);
        }
        fetch.holders = fetch.holders.union(holders);
        fetch.expires_at = now + FETCH_LIFETIME;
        self.deadline = self.deadline.min(fetch.due_at);
    }

    /// Delays the next request for each of `items` until `due_at`, within a limit.
    pub fn postpone(&mut self, items: RangeInclusive<FetchItem>, due_at: Duration) {
        for (_, fetch) in self.fetches.range_mut(items) {
            let (delay, since) = fetch.delay;
            fetch.due_at = fetch.due_at.max(due_at.min(since + MAX_FETCH_DELAY_FACTOR * delay));
        }
    }

    /// Ends a fetch, and returns whether there was one.
    pub fn complete(&mut self, item: &FetchItem) -> bool {
        self.fetches.remove(item).is_some()
    }

    /// Ends the fetch of the chain that ends in `id`, and returns its ancestor count and holders.
    pub fn complete_chain(&mut self, id: BatchId) -> Option<(u8, ValidatorSet)> {
        match self.remove_chain(id)? {
            (FetchItem::Chain(_, ancestor_count), fetch) => Some((ancestor_count, fetch.holders)),
            _ => None,
        }
    }

    /// Adds `holder`, which has answered for `id`, to the later chains of that lane. Their only known
    /// holder may be a faulty leader.
    pub fn extend_holders(&mut self, id: BatchId, holder: ValidatorIndex, now: Duration) {
        let items =
            FetchItem::Chain(id, 0)..=FetchItem::Chain(BatchId { sequence: u64::MAX, ..id }, 0);
        for (_, fetch) in self.fetches.range_mut(items) {
            if fetch.holders.insert(holder) && fetch.request_count > 0 {
                fetch.due_at = fetch.due_at.min(now);
            }
        }
    }

    /// Records that `byte_count` bytes of the answer to the request for `lane` have arrived.
    pub fn record_answer(&mut self, lane: LaneKey, byte_count: usize, now: Duration) {
        self.window.record_answer(lane, byte_count, now);
        self.deadline = self.deadline.min(now + FETCH_DELAY);
    }

    /// D5: while catch-up has an honest source, batch fetches would download the same bytes. They
    /// back off but do not end, because that source's ledger may be damaged. Urgent fetches do not
    /// pause, because the download may wait for a faulty source.
    pub fn set_downloading(&mut self, is_downloading: bool, now: Duration) {
        let is_downloading = is_downloading && !self.selector.is_urgent;
        self.selector.is_downloading = is_downloading;
        if is_downloading {
            self.pause.get_or_insert((now, CATCH_UP_FETCH_DELAY));
        } else if self.pause.take().is_some() {
            self.deadline = self.deadline.min(now);
        }
    }

    /// D5: records progress of the download or of the connections for it, so that it needs no fetch.
    pub fn restart_pause(&mut self, now: Duration) {
        self.pause = self.pause.and(Some((now, CATCH_UP_FETCH_DELAY)));
    }

    pub fn cancel_range(&mut self, items: RangeInclusive<FetchItem>) {
        self.fetches.extract_if(items, |_, _| true).for_each(drop);
    }

    pub fn is_requested(&self, item: &FetchItem) -> bool {
        self.fetches.contains_key(item)
    }

    pub fn retain(&mut self, mut is_needed: impl FnMut(&FetchItem) -> bool) {
        self.fetches.retain(|item, _| is_needed(item));
    }

    pub fn iter_items(&self) -> impl Iterator<Item = &FetchItem> {
        self.fetches.keys()
    }

    pub fn count_items(&self) -> usize {
        self.fetches.len()
    }

    pub fn get_deadline(&self) -> Duration {
        self.deadline
    }

    /// A holder is awaited for at most `max_round_trip`. Its answer still counts after that. The batches
    /// in flight are limited to what `downlink_rate` carries in that time.
    pub fn take_due_requests(
        &mut self,
        peers: &Peers,
        max_round_trip: Duration,
        downlink_rate: u64,
        now: Duration,
    ) -> BTreeMap<ValidatorIndex, Vec<FetchItem>> {
        let mut requests = BTreeMap::<_, Vec<_>>::new();
        if now < self.deadline {
            return requests;
        }
        self.fetches.retain(|_, fetch| now < fetch.expires_at);
        self.deadline = Duration::MAX;
        let timed_out = self.fetches.values_mut().filter(|fetch| fetch.timeout_at <= now);
        let silent_holders = timed_out.flat_map(|fetch| std::mem::take(&mut fetch.awaited).iter());
        self.selector.record_timeouts(peers, silent_holders.collect(), now);
        let resume_at = self.pause.map(|(start, length)| start + length);
        // The items that are no batches form the group `None`.
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for (item, fetch) in &mut self.fetches {
            if matches!(item, FetchItem::Block(_)) && self.are_blocks_paused && resume_at.is_some()
            {
                self.deadline = self.deadline.min(now + FETCH_RETRY_DELAY);
            } else {
                groups.entry(LaneKey::from_item(item)).or_default().push((item, fetch));
            }
        }
        self.window.retain_lanes(|&lane| groups.contains_key(&Some(lane)));
        let mut groups = Vec::from_iter(groups);
        groups.sort_by_key(|(lane, _)| lane.map(|lane| self.window.get_rank(lane)));
        let window_duration = max_round_trip + PROCESSING_MARGIN;
        let window_bytes = (downlink_rate as f64 * window_duration.as_secs_f64()) as usize;
        let mut is_batch_requested = false;
        for (lane, fetches) in groups {
            let ready_at = lane.map_or(now, |lane| {
                let is_full = self.window.is_full(lane, window_bytes, now);
                (self.window.get_next_request_time(lane))
                    .max(resume_at.unwrap_or(now))
                    .max(now + FETCH_DELAY * u32::from(is_full))
            });
            for (item, fetch) in fetches {
                if ready_at <= now {
                    let holders =
                        fetch.select_holders(item, peers, &self.selector, max_round_trip, now);
                    self.window.record_request(item, holders.len(), fetch.timeout_at, now);
                    is_batch_requested |= lane.is_some() && !holders.is_empty();
                    for peer in holders {
                        requests.entry(peer).or_default().push(*item);
                    }
                }
                self.deadline = self.deadline.min(fetch.due_at.max(ready_at));
            }
        }
        requests.values_mut().for_each(|items| items.truncate(MAX_FETCH_ITEM_COUNT));
        if let Some((start, length)) = self.pause.as_mut().filter(|_| is_batch_requested) {
            (*start, *length) = (now, 2 * *length);
        }
        requests
    }

    fn remove_chain(&mut self, id: BatchId) -> Option<(FetchItem, Fetch)> {
        let items = FetchItem::Chain(id, 0)..=FetchItem::Chain(id, u8::MAX);
        self.fetches.extract_if(items, |_, _| true).next()
    }

    /// G4: keeps the fetches of announced batches. The others serve proposals of the old set.
    pub fn enter_next_set(&mut self, config: &Config, indexes: &IndexMap) {
        let previous =
            std::mem::replace(self, Self { deadline: self.deadline, ..Self::new(config) });
        for (item, mut fetch) in previous.fetches {
            if let FetchItem::Batch(id) = item
                && let Some(id) = indexes.map_batch_id(id)
            {
                for set in [&mut fetch.holders, &mut fetch.asked, &mut fetch.awaited] {
                    *set = indexes.map_set(*set);
                }
                self.fetches.insert(FetchItem::Batch(id), fetch);
            }
        }
    }
}

impl Fetch {
    /// Returns the holders to ask now, and sets the next due time.
    fn select_holders(
        &mut self,
        item: &FetchItem,
        peers: &Peers,
        selector: &HolderSelector,
        max_round_trip: Duration,
        now: Duration,
    ) -> Vec<ValidatorIndex> {
        if now < self.due_at {
            return Vec::new();
        }
        let candidates = self.holders.difference(self.asked);
        let holders = selector.select_holders(peers, item, candidates, self.request_count, now);
        let round_trip = holders.iter().map(|&peer| peers.get_round_trip(peer)).max();
        let margin = match item {
            // An answer that is late because it is large still arrives.
            FetchItem::Batch(_) | FetchItem::Chain(..) => {
                (FETCH_MARGIN * (self.request_count + 1)).min(FETCH_RETRY_DELAY)
                    + selector.link_backlog
            }
            _ => FETCH_MARGIN,
        };
        let timeout = round_trip.map(|round_trip| round_trip.min(max_round_trip) + margin);
        // While the first answer is outstanding, a new holder is asked only if it is much nearer.
        let is_much_nearer =
            |timeout| self.request_count == 1 && now + 2 * timeout <= self.timeout_at;
        if now < self.timeout_at && !timeout.is_some_and(is_much_nearer) {
            self.due_at = self.timeout_at;
            return Vec::new();
        }
        if let Some(timeout) = timeout {
            self.awaited = holders.iter().copied().collect();
            self.asked = self.asked.union(self.awaited);
            self.request_count += 1;
            (self.due_at, self.timeout_at) = (now + timeout, now + timeout);
        } else {
            (self.asked, self.due_at) = (ValidatorSet::default(), now + FETCH_RETRY_DELAY);
        }
        holders
    }
}
