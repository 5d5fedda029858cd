//! Divides the missing blocks into adjacent ranges, downloads them in parallel and imports them in
//! order. The only progress that it keeps is the ledger's length, so it resumes after a crash.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_flow::download::{
    HEADER_HEDGE_FACTOR, MAX_NOMINAL_BYTES, MAX_QUEUED_RANGE_COUNT, MAX_SHORT_GAP_BLOCK_COUNT,
};
use kiravale_ledger::VerifiedRange;
use kiravale_types::{Height, ValidatorIndex, ValidatorSet};
use tokio::sync::{AcquireError, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinHandle;
use tokio::time::sleep;

use super::chunk::RecentHead;
use super::download::{DownloadError, download_range};
use super::hedging::{HedgePolicy, fetch_hedged, wait_until_overdue};
use super::progress::{ProgressMeter, Sample};
use super::requests::{PendingRequest, RangeOffer, Requester};
use super::{CHUNK_BYTES, CatchUpContext, CatchUpGoal, RANGE_BYTES};
use crate::storage::ledger_thread::LedgerCommand;

/// The limit of the total length of the ranges in flight. A longer range is downloaded alone.
const MAX_BUFFERED_BYTES: u64 = 512 << 20;
/// A longer range is compared with the offers of other sources before it is downloaded.
const MAX_UNCONFIRMED_BYTES: u64 = 2 * RANGE_BYTES;

const HEIGHT_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const MIN_LOGGED_BYTES: u64 = 8 << 20;

pub(super) struct Client {
    pub context: CatchUpContext,
    pub goal: watch::Receiver<CatchUpGoal>,
    pub requester: Arc<Requester>,
}

/// The end of a block in the block stream.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Boundary {
    offset: u64,
    height: Height,
}

/// A download in progress. Dropping it cancels it.
struct Download {
    /// The source of the range header.
    source: ValidatorIndex,
    /// It is confirmed once the previous download is imported.
    start: Boundary,
    /// The height that the range header claims for `start`.
    parent_height: Height,
    /// The height that it claims for its last block.
    last_height: Height,
    task: JoinHandle<Result<VerifiedRange, DownloadError>>,
    _permits: [OwnedSemaphorePermit; 2],
}

/// Limits the bytes of the ranges in flight, until their import.
struct RangeBuffer {
    actual_bytes: Arc<Semaphore>,
    nominal_bytes: Arc<Semaphore>,
}

impl Client {
    /// Runs one session at a time. A repeated action only updates the goal of the current one.
    pub async fn run(mut self) {
        while self.goal.changed().await.is_ok() && !self.context.core.has_inapplicable_block() {
            let (started_at, start) = (Instant::now(), self.get_ledger_end());
            self.run_session().await;
            self.requester.shared_chunks.clear_cache();
            self.context.core.publish_catch_up(None);
            let Boundary { offset, height } = self.get_ledger_end();
            let (byte_count, duration) = (offset - start.offset, started_at.elapsed());
            if byte_count >= MIN_LOGGED_BYTES {
                tracing::info!(%height, byte_count, ?duration, "catch-up session ended");
            }
        }
    }

    /// Returns at the target, or once every source has failed or has nothing more.
    async fn run_session(&self) {
        self.requester.lock_selector().start_session();
        let mut meter = ProgressMeter::new(self.take_sample());
        loop {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_RANGE_COUNT);
            // A range that is queued after the import has ended would keep the session open.
            let schedule = async move {
                tokio::select! {
                    () = self.schedule_downloads(&sender) => {}
                    () = sender.closed() => {}
                }
                Ok(())
            };
            // A failure excludes a source and cancels the later ranges, whose offsets came from it.
            if tokio::try_join!(schedule, self.import_downloads(receiver, &mut meter)).is_ok() {
                return;
            }
        }
    }

    async fn schedule_downloads(&self, downloads: &mpsc::Sender<Download>) {
        let buffer = RangeBuffer::new();
        let mut exhausted = ValidatorSet::default();
        let mut start = self.get_staged_end().unwrap_or_else(|| self.get_ledger_end());
        let mut round_start = start;
        // After a full range the sources have more, even if the target is out of date.
        // So they have after a tail, whose blocks are useless without the next certificate.
        let mut has_more = self.get_staged_end().is_some();
        let mut block_bytes = None;
        while has_more || self.wait_for_target_above(start.height, &buffer).await {
            let Ok(slot) = downloads.reserve().await else { return };
            if !has_more {
                // Ranges would otherwise be short long before the head, and their ends cannot be shared.
                drop(self.requester.wait_for_window().await);
            }
            start = start.max(self.get_ledger_end());
            let max_bytes = self.compute_max_range_bytes(start, block_bytes);
            let offer = match self.fetch_first_offer(start, max_bytes, &mut exhausted).await {
                None => self.fetch_offer_within_staging(&mut start).await,
                offer => offer,
            };
            let Some(offer) = offer else {
                // The ledger grows meanwhile. A new session would let the link drain first.
                if std::mem::replace(&mut round_start, start) == start {
                    return;
                }
                exhausted = ValidatorSet::default();
                continue;
            };
            let mut sources = self.get_sources();
            sources.retain(|&source| offer.header.has_tail() || !exhausted.contains(source));
            let offer = self.confirm_offer(offer, &sources).await;
            let (source, header) = (offer.source, offer.header.get_header());
            has_more =
                (offer.is_full() && !self.goal.borrow().is_target_final) || offer.header.has_tail();
            if !offer.is_full() {
                exhausted.insert(source);
            }
            let parent_height = header.parent.height;
            let end = Boundary {
                offset: start.offset + header.byte_count,
                height: offer.header.get_last_header().height,
            };
            block_bytes =
                header.byte_count.checked_div(end.height.0.saturating_sub(parent_height.0));
            let Ok(permits) = buffer.reserve_range(header.byte_count).await else { return };
            let (goal, core) = (self.goal.clone(), self.context.core.clone());
            let get_sources = move || {
                let holders = goal.borrow().list_holders(&core.get_status(), end.height);
                if holders.is_empty() { sources.clone() } else { holders }
            };
            let group = self.goal.borrow().list_downloaders(&self.context.core.get_status());
            let task =
                tokio::spawn(download_range(self.requester.clone(), offer, get_sources, group));
            let last_height = end.height;
            slot.send(Download {
                source,
                start,
                parent_height,
                last_height,
                task,
                _permits: permits,
            });
            start = end;
        }
    }

    /// Returns `true` once the target exceeds `height`, or `false` if all ranges are imported first.
    ///
    /// The ledger grows during a download. If its next blocks were requested only after the import, the
    /// link would idle for a part of each range, and under load the lag would stop falling.
    async fn wait_for_target_above(&self, height: Height, buffer: &RangeBuffer) -> bool {
        let mut goal = self.goal.clone();
        let is_raised = goal.wait_for(|goal| goal.target_height > height).map(|it| it.is_ok());
        tokio::select! {
            biased;
            is_raised = is_raised => is_raised,
            () = buffer.wait_until_empty() => false,
        }
    }

    /// Returns the longest range to request at `start`, if each block has about `block_bytes`.
    fn compute_max_range_bytes(&self, start: Boundary, block_bytes: Option<u64>) -> u64 {
        let goal = self.goal.borrow();
        let block_count = goal.target_height.0.saturating_sub(start.height.0);
        self.requester.lock_selector().get_max_range_bytes(&goal, block_count, block_bytes)
    }

    /// Returns the first offer of the range at `start`, of nominally at most `max_bytes`, and adds the
    /// sources that fail to `exhausted`.
    async fn fetch_first_offer<'a>(
        &'a self,
        start: Boundary,
        max_bytes: u64,
        exhausted: &mut ValidatorSet,
    ) -> Option<RangeOffer> {
        let get_policy = |is_stalled| {
            if is_stalled {
                // An outage can exclude honest sources, and a faulty one can keep the session open.
                self.requester.lock_selector().start_session();
            }
            let (sources, target_height) = (self.get_sources(), self.goal.borrow().target_height);
            let delay =
                self.requester.lock_selector().get_hedge_delay(&sources, HEADER_HEDGE_FACTOR);
            if (1..=MAX_SHORT_GAP_BLOCK_COUNT)
                .contains(&target_height.0.saturating_sub(start.height.0))
            {
                let fan_out = self.requester.committee.get_fault_limit();
                return HedgePolicy { sources, delay: delay / 2, fan_out };
            }
            HedgePolicy { sources, delay, fan_out: 1 }
        };
        let range_bytes = self.requester.lock_selector().get_range_bytes().min(max_bytes);
        let mut first_source = None;
        let fetch = |request: PendingRequest<'a>| {
            // A repetition shares the link with the overdue response, so its range is short.
            let is_first = *first_source.get_or_insert(request.source) == request.source;
            let byte_count = if is_first { range_bytes } else { CHUNK_BYTES };
            let offer = self.requester.request_offer(request, start.offset, byte_count);
            offer.map(move |it| it.filter(|it| it.header.get_header().start_offset == start.offset))
        };
        let offer = fetch_hedged(&self.requester, exhausted, get_policy, fetch).await?;
        if offer.is_full() {
            self.requester.lock_selector().record_range(first_source == Some(offer.source));
        }
        Some(offer)
    }

    /// If no source continues the staged blocks, which end at `start`, moves that back to the head. The
    /// remaining sources may end among those blocks.
    async fn fetch_offer_within_staging(&self, start: &mut Boundary) -> Option<RangeOffer> {
        self.get_staged_end().filter(|end| end == start)?;
        let head = self.get_ledger_end();
        let offer = self.fetch_first_offer(head, RANGE_BYTES, &mut ValidatorSet::default()).await;
        offer.filter(|offer| !offer.header.has_tail()).inspect(|_| *start = head)
    }

    /// Asks `source` for the range of `original`.
    async fn fetch_offer(
        &self,
        source: ValidatorIndex,
        original: &RangeOffer,
    ) -> Option<RangeOffer> {
        let start_offset = original.header.get_header().start_offset;
        let offer =
            self.requester.fetch_offer(source, start_offset, original.requested_bytes).await;
        offer.filter(|offer| offer.header.get_header().start_offset == start_offset)
    }

    /// Replaces a long `offer` by the shortest of f + 1 offers. One of them is honest, so a lying
    /// source cannot inflate a range. Nor can it feign or lengthen a gap in the certificates.
    async fn confirm_offer(&self, offer: RangeOffer, sources: &[ValidatorIndex]) -> RangeOffer {
        let count_bytes = |offer: &RangeOffer| offer.header.get_header().byte_count;
        if count_bytes(&offer) <= MAX_UNCONFIRMED_BYTES && !offer.header.has_tail() {
            return offer;
        }
        let requests: FuturesUnordered<_> = sources
            .iter()
            .filter(|&&source| source != offer.source)
            .map(|&source| self.fetch_offer(source, &offer))
            .collect();
        let others =
            requests.filter_map(ready).take(self.requester.committee.get_weak_quorum() - 1);
        let others =
            others.take_until(wait_until_overdue(&self.requester, sources, HEADER_HEDGE_FACTOR));
        let others: Vec<_> = others.collect().await;
        let get_cost = |offer: &RangeOffer| {
            let tail_cost = (offer.header.get_head().header.height, !offer.is_full());
            (offer.header.has_tail().then_some(tail_cost), count_bytes(offer))
        };
        others.into_iter().fold(offer, |best, other| std::cmp::min_by_key(best, other, get_cost))
    }

    async fn import_downloads(
        &self,
        mut downloads: mpsc::Receiver<Download>,
        meter: &mut ProgressMeter,
    ) -> Result<(), ()> {
        while let Some(mut download) = downloads.recv().await {
            let Some(result) = self.import_download(&mut download).await.transpose() else { break };
            if self.context.core.has_inapplicable_block() {
                break;
            }
            result.map_err(|error| self.exclude_source(download.source, download.start, &error))?;
            self.context.core.publish_catch_up(Some(meter.add_sample(self.take_sample())));
        }
        Ok(())
    }

    /// Returns `None` if the core commits the range first. It then has the later batches too, so the
    /// remaining downloads would only take the link from the live traffic.
    async fn import_download(&self, download: &mut Download) -> Result<Option<()>, DownloadError> {
        // Certified blocks that follow the right height are the bytes at the right offset (D2).
        if download.parent_height != download.start.height {
            return Err(DownloadError::WrongOffset);
        }
        let range = tokio::select! {
            biased;
            range = &mut download.task => range.or(Err(DownloadError::Unavailable))??,
            () = self.wait_for_height(download.last_height) => return Ok(None),
        };
        let (reply_sender, reply) = oneshot::channel();
        self.context.ledger_queue.push(LedgerCommand::Import(Box::new(range), reply_sender));
        let is_connected = reply.await.or(Err(DownloadError::Unavailable))?;
        is_connected.then_some(Some(())).ok_or(DownloadError::WrongOffset)
    }

    async fn wait_for_height(&self, height: Height) {
        while self.get_ledger_end().height < height {
            sleep(HEIGHT_CHECK_INTERVAL).await;
        }
    }

    fn exclude_source(&self, source: ValidatorIndex, start: Boundary, error: &DownloadError) {
        tracing::warn!(%source, start_offset = start.offset, %error, "dropped a catch-up source");
        self.requester.lock_selector().exclude_source(source);
    }

    /// Returns the sources of range headers. A peer that also downloads would end each range early.
    fn get_sources(&self) -> Vec<ValidatorIndex> {
        let mut goal = self.goal.borrow().clone();
        goal.sources.retain(|&source| !self.requester.lock_selector().is_excluded(source));
        let holders = goal.list_holders(&self.context.core.get_status(), goal.target_height);
        if holders.is_empty() { goal.sources } else { holders }
    }

    fn take_sample(&self) -> Sample {
        let reader = &self.context.reader;
        let count_entries = |head: RecentHead| head.map_or(0, |head| head.header.entry_count);
        Sample {
            time: Instant::now(),
            byte_count: reader.get_byte_count(),
            entry_count: count_entries(reader.get_head()),
            target_entry_count: count_entries(self.requester.get_highest_head()),
        }
    }

    fn get_staged_end(&self) -> Option<Boundary> {
        self.context.reader.get_staged_end().map(|(offset, height)| Boundary { offset, height })
    }

    fn get_ledger_end(&self) -> Boundary {
        let (offset, height) = self.context.reader.get_stream_end();
        Boundary { offset, height }
    }
}

impl RangeBuffer {
    fn new() -> Self {
        let [actual_bytes, nominal_bytes] = [MAX_BUFFERED_BYTES, MAX_NOMINAL_BYTES]
            .map(|byte_count| Arc::new(Semaphore::new(byte_count as usize)));
        Self { actual_bytes, nominal_bytes }
    }

    async fn reserve_range(
        &self,
        byte_count: u64,
    ) -> Result<[OwnedSemaphorePermit; 2], AcquireError> {
        let acquire_permits = |semaphore: &Arc<Semaphore>, max_count: u64| {
            semaphore.clone().acquire_many_owned(byte_count.min(max_count) as u32)
        };
        Ok([
            acquire_permits(&self.nominal_bytes, RANGE_BYTES).await?,
            acquire_permits(&self.actual_bytes, MAX_BUFFERED_BYTES).await?,
        ])
    }

    async fn wait_until_empty(&self) {
        drop(self.actual_bytes.acquire_many(MAX_BUFFERED_BYTES as u32).await);
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.task.abort();
    }
}
