//! Downloads ranges from several peers in parallel and imports them in order.
//!
//! The only progress that it keeps is the ledger's length, so it resumes after a crash. A session
//! starts with one download, which closes a small gap in one round trip, and widens its window with
//! each full range.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use kiravale_ledger::RangeHeader;
use kiravale_types::{Height, ValidatorIndex};
use tokio::sync::oneshot;
use tokio::task::JoinHandle;

use super::download::{DownloadError, DownloadedRange, Downloader};
use super::sources::SourceSelector;
use super::{CatchUpContext, RANGE_BYTES};
use crate::driver::ledger_thread::LedgerCommand;

/// The most ranges in flight or waiting for their import.
const MAX_WINDOW: usize = 16;
/// The limit of a range that is not the next to import. It bounds the memory of the window.
const MAX_PREFETCH_BYTES: u64 = 8 * RANGE_BYTES;
/// A source that keeps the import waiting for longer than this is demoted.
const SLOW_SOURCE_DELAY: Duration = Duration::from_millis(500);

pub(super) struct Client {
    context: CatchUpContext,
    downloader: Arc<Downloader>,
    selector: SourceSelector,
    /// In increasing order of offset.
    downloads: VecDeque<Download>,
    window: usize,
}

/// A download in progress. Dropping it cancels it.
struct Download {
    source: ValidatorIndex,
    start_offset: u64,
    is_prefetch: bool,
    task: JoinHandle<Result<DownloadedRange, DownloadError>>,
}

impl Client {
    pub fn new(context: CatchUpContext, downloader: Arc<Downloader>) -> Self {
        let selector = SourceSelector::new(context.committee.get_weak_quorum());
        Self { context, downloader, selector, downloads: VecDeque::new(), window: 1 }
    }

    /// Runs one session at a time. A repeated action only updates the goal of the current one.
    pub async fn run(mut self) {
        while self.context.goal.changed().await.is_ok() {
            let (started_at, start_offset) = (Instant::now(), self.get_ledger_bytes());
            self.run_session().await;
            let byte_count = self.get_ledger_bytes() - start_offset;
            let (height, duration) = (self.get_height(), started_at.elapsed());
            if byte_count >= RANGE_BYTES {
                tracing::info!(%height, byte_count, ?duration, "catch-up session ended");
            }
        }
    }

    /// Returns at the target, or once every source has failed or has nothing more.
    async fn run_session(&mut self) {
        self.selector.start_session();
        self.window = 1;
        // After a full range the sources have more, even if the target is out of date.
        while self.window > 1 || self.get_height() < self.context.goal.borrow().target_height {
            let Some(mut download) = self.schedule_downloads() else { break };
            if let Err(error) = self.import_download(&mut download).await {
                self.handle_failure(&download, error);
            }
        }
        self.downloads.clear();
    }

    /// Fills the window, and takes the download that continues the ledger.
    fn schedule_downloads(&mut self) -> Option<Download> {
        let ledger_bytes = self.get_ledger_bytes();
        self.downloads.retain(|download| download.start_offset + RANGE_BYTES > ledger_bytes);
        if self.downloads.front().is_none_or(|download| download.start_offset > ledger_bytes) {
            let download = self.start_download(ledger_bytes, false).or_else(|| {
                self.downloads.clear();
                self.start_download(ledger_bytes, false)
            })?;
            self.downloads.push_front(download);
        }
        while self.downloads.len() < self.window
            && let Some(last) = self.downloads.back()
            && let Some(download) = self.start_download(last.start_offset + RANGE_BYTES, true)
        {
            self.downloads.push_back(download);
        }
        self.downloads.pop_front()
    }

    fn start_download(&self, start_offset: u64, is_prefetch: bool) -> Option<Download> {
        let count_downloads =
            |source| self.downloads.iter().filter(|download| download.source == source).count();
        let source =
            self.selector.select_source(&self.context.goal.borrow().sources, count_downloads)?;
        let max_bytes = if is_prefetch { MAX_PREFETCH_BYTES } else { RangeHeader::MAX_RANGE_BYTES };
        let future = self.downloader.clone().download_range(source, start_offset, max_bytes);
        Some(Download { source, start_offset, is_prefetch, task: tokio::spawn(future) })
    }

    async fn import_download(&mut self, download: &mut Download) -> Result<(), DownloadError> {
        let started_at = Instant::now();
        let result = tokio::time::timeout(self.selector.get_timeout(), &mut download.task).await;
        let DownloadedRange { range, end_offset, duration } =
            result.or(Err(DownloadError::Timeout))?.or(Err(DownloadError::Unavailable))??;
        if started_at.elapsed() > SLOW_SOURCE_DELAY {
            self.selector.demote_source(download.source);
        }
        let (reply_sender, reply) = oneshot::channel();
        self.context.ledger_queue.push(LedgerCommand::Import(range, reply_sender));
        let is_connected = reply.await.or(Err(DownloadError::Unavailable))?;
        if !is_connected || self.get_ledger_bytes() < end_offset {
            return Err(DownloadError::Protocol("the blocks are not those at the stated offset"));
        }
        if end_offset < download.start_offset + RANGE_BYTES {
            // The source's ledger ends here.
            self.selector.exclude_source(download.source);
            self.window = 1;
        } else {
            self.selector.record_success(duration);
            self.window = (self.window + 1).min(MAX_WINDOW);
        }
        Ok(())
    }

    fn handle_failure(&mut self, download: &Download, error: DownloadError) {
        let Download { source, start_offset, is_prefetch, .. } = *download;
        match error {
            // The range is requested again as the next one, with the larger limit.
            DownloadError::Oversized(_) if is_prefetch => return,
            DownloadError::Unavailable => self.window = self.window.div_ceil(2),
            _ => {
                tracing::warn!(%source, start_offset, %error, "dropped a catch-up source");
                self.selector.demote_source(source);
            }
        }
        if matches!(error, DownloadError::Timeout) {
            self.selector.record_timeout();
            self.window = self.window.div_ceil(2);
        }
        self.selector.exclude_source(source);
        self.downloads.retain(|other| other.source != source || other.task.is_finished());
    }

    fn get_ledger_bytes(&self) -> u64 {
        self.context.reader.get_byte_count()
    }

    fn get_height(&self) -> Height {
        self.context.reader.get_head().map_or(Height(0), |head| head.header.height)
    }
}

impl Drop for Download {
    fn drop(&mut self) {
        self.task.abort();
    }
}
