//! Divides the missing blocks into adjacent ranges, downloads them in parallel and imports them in
//! order. The only progress that it keeps is the ledger's length, so it resumes after a crash.

use std::sync::Arc;
use std::time::Instant;

use futures::StreamExt;
use futures::future::ready;
use futures::stream::FuturesUnordered;
use kiravale_types::{Height, ValidatorIndex, ValidatorSet};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};
use tokio::task::JoinHandle;

use super::download::{DownloadError, DownloadedRange, download_range};
use super::requests::{RangeOffer, Requester};
use super::{CatchUpContext, RANGE_BYTES};
use crate::driver::ledger_thread::LedgerCommand;

/// The most ranges that wait for their import. Five cover the chunks in flight, and more would only
/// use memory while the import is the slower step.
const MAX_QUEUED_RANGE_COUNT: usize = 5;
/// The limit of the total length of those ranges. A longer range is downloaded alone.
const MAX_BUFFERED_BYTES: u64 = 512 << 20;
/// A longer range is compared with the offers of other sources before it is downloaded.
const MAX_UNCONFIRMED_BYTES: u64 = 2 * RANGE_BYTES;

pub(super) struct Client {
    context: CatchUpContext,
    requester: Arc<Requester>,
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
    task: JoinHandle<Result<DownloadedRange, DownloadError>>,
    _buffer_permit: OwnedSemaphorePermit,
}

impl Client {
    pub fn new(context: CatchUpContext, requester: Arc<Requester>) -> Self {
        Self { context, requester }
    }

    /// Runs one session at a time. A repeated action only updates the goal of the current one.
    pub async fn run(mut self) {
        while self.context.goal.changed().await.is_ok() {
            let (started_at, start) = (Instant::now(), self.get_ledger_end());
            self.run_session().await;
            let Boundary { offset, height } = self.get_ledger_end();
            let (byte_count, duration) = (offset - start.offset, started_at.elapsed());
            if byte_count >= RANGE_BYTES {
                tracing::info!(%height, byte_count, ?duration, "catch-up session ended");
            }
        }
    }

    /// Returns at the target, or once every source has failed or has nothing more.
    async fn run_session(&self) {
        self.requester.lock_selector().start_session();
        loop {
            let (sender, receiver) = mpsc::channel(MAX_QUEUED_RANGE_COUNT);
            let schedule = async {
                self.schedule_downloads(sender).await;
                Ok(())
            };
            // A failure excludes a source and cancels the later ranges, whose offsets came from it.
            if tokio::try_join!(schedule, self.import_downloads(receiver)).is_ok() {
                return;
            }
        }
    }

    async fn schedule_downloads(&self, downloads: mpsc::Sender<Download>) {
        let buffer = Arc::new(Semaphore::new(MAX_BUFFERED_BYTES as usize));
        let mut exhausted = ValidatorSet::default();
        let mut start = self.get_ledger_end();
        // After a full range the sources have more, even if the target is out of date.
        let mut is_full_range = false;
        while is_full_range || start.height < self.context.goal.borrow().target_height {
            let Ok(slot) = downloads.reserve().await else { return };
            start = start.max(self.get_ledger_end());
            let mut sources = self.get_sources();
            sources.retain(|&source| !exhausted.contains(source));
            let source = self.requester.lock_selector().select_source(sources.iter().copied());
            let Some(source) = source else { return };
            let Some(offer) = self.requester.fetch_offer(source, start.offset).await else {
                exhausted.insert(source);
                is_full_range = false;
                continue;
            };
            let offer = self.confirm_offer(offer, &sources).await;
            let (source, header) = (offer.source, &offer.header);
            is_full_range = header.byte_count >= RANGE_BYTES;
            if !is_full_range {
                exhausted.insert(source);
            }
            let parent_height = header.parent.height;
            let end = Boundary {
                offset: start.offset + header.byte_count,
                height: header.heads[header.heads.len() - 1].header.height,
            };
            let permit_count = header.byte_count.min(MAX_BUFFERED_BYTES) as u32;
            let Ok(permit) = buffer.clone().acquire_many_owned(permit_count).await else { return };
            let (requester, committee) = (self.requester.clone(), self.context.committee.clone());
            let task =
                tokio::spawn(download_range(requester, committee, offer, self.get_sources()));
            slot.send(Download { source, start, parent_height, task, _buffer_permit: permit });
            start = end;
        }
    }

    /// Replaces a long `offer` by the shortest of f + 1 offers. One of them is honest, so a lying
    /// source cannot inflate a range.
    async fn confirm_offer(&self, offer: RangeOffer, sources: &[ValidatorIndex]) -> RangeOffer {
        if offer.header.byte_count <= MAX_UNCONFIRMED_BYTES {
            return offer;
        }
        let requests: FuturesUnordered<_> = sources
            .iter()
            .filter(|&&source| source != offer.source)
            .map(|&source| self.requester.fetch_offer(source, offer.header.start_offset))
            .collect();
        let others = requests.filter_map(ready).take(self.context.committee.get_weak_quorum() - 1);
        let select_shorter = |best: RangeOffer, other: RangeOffer| {
            ready(if other.header.byte_count < best.header.byte_count { other } else { best })
        };
        others.fold(offer, select_shorter).await
    }

    async fn import_downloads(&self, mut downloads: mpsc::Receiver<Download>) -> Result<(), ()> {
        while let Some(mut download) = downloads.recv().await {
            let result = self.import_download(&mut download).await;
            result.map_err(|error| self.exclude_source(download.source, download.start, &error))?;
        }
        Ok(())
    }

    async fn import_download(&self, download: &mut Download) -> Result<(), DownloadError> {
        // Certified blocks that follow the right height are the bytes at the right offset (D2).
        if download.parent_height != download.start.height {
            return Err(DownloadError::WrongOffset);
        }
        let DownloadedRange { range, conflicting_sources } =
            (&mut download.task).await.or(Err(DownloadError::Unavailable))??;
        for source in conflicting_sources.iter() {
            self.exclude_source(source, download.start, &DownloadError::WrongChunk);
        }
        let (reply_sender, reply) = oneshot::channel();
        self.context.ledger_queue.push(LedgerCommand::Import(range, reply_sender));
        let is_connected = reply.await.or(Err(DownloadError::Unavailable))?;
        is_connected.then_some(()).ok_or(DownloadError::WrongOffset)
    }

    fn exclude_source(&self, source: ValidatorIndex, start: Boundary, error: &DownloadError) {
        tracing::warn!(%source, start_offset = start.offset, %error, "dropped a catch-up source");
        self.requester.lock_selector().exclude_source(source);
    }

    fn get_sources(&self) -> Vec<ValidatorIndex> {
        let mut sources = self.context.goal.borrow().sources.clone();
        let selector = self.requester.lock_selector();
        sources.retain(|&source| !selector.is_excluded(source));
        sources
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
