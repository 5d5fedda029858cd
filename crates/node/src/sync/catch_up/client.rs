//! Divides the missing blocks into adjacent ranges, downloads them in parallel and imports them in
//! order. The only progress that it keeps is the ledger's length, so it resumes after a crash.

use std::sync::Arc;
use std::time::Instant;

use futures::future::ready;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_ledger::VerifiedRange;
use kiravale_types::{Height, ValidatorIndex, ValidatorSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::task::JoinHandle;

use super::chunk::RecentHead;
use super::download::{DownloadError, download_range};
use super::hedging::{HEADER_HEDGE_FACTOR, HedgePolicy, fetch_hedged, wait_until_overdue};
use super::progress::{ProgressMeter, Sample};
use super::requests::{PendingRequest, RangeOffer, Requester};
use super::{CHUNK_BYTES, CatchUpContext, CatchUpGoal, RANGE_BYTES};
use crate::storage::ledger_thread::LedgerCommand;

/// The most ranges behind the one that is imported next. The three cover the chunks in flight, and
/// more would only use memory while the import is the slower step.
const MAX_QUEUED_RANGE_COUNT: usize = 2;
/// The limit of the total length of those ranges. A longer range is downloaded alone.
const MAX_BUFFERED_BYTES: u64 = 512 << 20;
/// A longer range is compared with the offers of other sources before it is downloaded.
const MAX_UNCONFIRMED_BYTES: u64 = 2 * RANGE_BYTES;

/// The header of at most this many blocks is cheap, so a request for it is repeated sooner, and at f
/// sources at once.
const MAX_SHORT_GAP_BLOCK_COUNT: u64 = 32;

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
    task: JoinHandle<Result<VerifiedRange, DownloadError>>,
    _buffer_permit: OwnedSemaphorePermit,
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
            let schedule = async {
                self.schedule_downloads(sender).await;
                Ok(())
            };
            // A failure excludes a source and cancels the later ranges, whose offsets came from it.
            if tokio::try_join!(schedule, self.import_downloads(receiver, &mut meter)).is_ok() {
                return;
            }
        }
    }

    async fn schedule_downloads(&self, downloads: mpsc::Sender<Download>) {
        let buffer = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES as usize));
        let mut exhausted = ValidatorSet::default();
        let mut start = self.get_staged_end().unwrap_or_else(|| self.get_ledger_end());
        let mut round_start = start;
        // After a full range the sources have more, even if the target is out of date.
        // So they have after a tail, whose blocks are useless without the next certificate.
        let mut has_more = self.get_staged_end().is_some();
        while has_more || start.height < self.goal.borrow().target_height {
            let Ok(slot) = downloads.reserve().await else { return };
            start = start.max(self.get_ledger_end());
            let offer = match self.fetch_first_offer(start, &mut exhausted).await {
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
            has_more = offer.is_full() || offer.header.has_tail();
            if !offer.is_full() {
                exhausted.insert(source);
            }
            let parent_height = header.parent.height;
            let end = Boundary {
                offset: start.offset + header.byte_count,
                height: offer.header.get_last_header().height,
            };
            let permit_count = header.byte_count.min(MAX_BUFFERED_BYTES) as u32;
            let Ok(permit) = buffer.clone().acquire_many_owned(permit_count).await else { return };
            let (goal, core) = (self.goal.clone(), self.context.core.clone());
            let get_sources = move || {
                let holders = goal.borrow().list_holders(&core.get_status(), end.height);
                if holders.is_empty() { sources.clone() } else { holders }
            };
            let group = self.goal.borrow().list_downloaders(&self.context.core.get_status());
            let task =
                tokio::spawn(download_range(self.requester.clone(), offer, get_sources, group));
            slot.send(Download { source, start, parent_height, task, _buffer_permit: permit });
            start = end;
        }
    }

    /// Returns the first offer of the range at `start`, and adds the sources that fail to `exhausted`.
    async fn fetch_first_offer<'a>(
        &'a self,
        start: Boundary,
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
        let range_bytes = self.requester.lock_selector().get_range_bytes();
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
        let offer = self.fetch_first_offer(head, &mut ValidatorSet::default()).await;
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
            let result = self.import_download(&mut download).await;
            if self.context.core.has_inapplicable_block() {
                break;
            }
            result.map_err(|error| self.exclude_source(download.source, download.start, &error))?;
            self.context.core.publish_catch_up(Some(meter.add_sample(self.take_sample())));
        }
        Ok(())
    }

    async fn import_download(&self, download: &mut Download) -> Result<(), DownloadError> {
        // Certified blocks that follow the right height are the bytes at the right offset (D2).
        if download.parent_height != download.start.height {
            return Err(DownloadError::WrongOffset);
        }
        let range = (&mut download.task).await.or(Err(DownloadError::Unavailable))??;
        let (reply_sender, reply) = oneshot::channel();
        self.context.ledger_queue.push(LedgerCommand::Import(Box::new(range), reply_sender));
        let is_connected = reply.await.or(Err(DownloadError::Unavailable))?;
        is_connected.then_some(()).ok_or(DownloadError::WrongOffset)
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

impl Drop for Download {
    fn drop(&mut self) {
        self.task.abort();
    }
}
