//! Reads of certified history. They run on blocking threads, a bounded number at a time, and a
//! reader that is slow only delays itself.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::Stream;
use kiravale_consensus::Phase;
use kiravale_ledger::{EntryRange, LedgerReader};
use kiravale_types::{CertifiedHead, CommitCertificate, Position, RequestKey, Timestamp};
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use super::Handlers;

/// The request bytes of one range, which holds at least one entry.
const MAX_RANGE_BYTES: u64 = 1 << 20;
const MAX_CONCURRENT_LOOKUP_COUNT: usize = 8;
const MAX_CONCURRENT_RANGE_COUNT: usize = 4;
/// The shortest time between two responses to a follower that has reached the head.
const FOLLOW_INTERVAL: Duration = Duration::from_millis(20);
/// How long a query waits for a head that is later than `expires_at` (R3).
const FRESH_HEAD_TIMEOUT: Duration = Duration::from_secs(3);
/// The core limits the rate of empty blocks, so the request for one is repeated.
const FRESH_HEAD_RETRY_INTERVAL: Duration = Duration::from_millis(500);

/// Look-ups have their own limit, so that scans do not delay the answers to retries.
pub(super) struct ReadLimits {
    lookups: Arc<Semaphore>,
    ranges: Arc<Semaphore>,
}

pub(super) enum Lookup {
    Found(CommitCertificate),
    /// The head is `None` at height 0.
    Absent(Option<Arc<CertifiedHead>>),
}

pub(super) struct CertifiedRange {
    /// `None` at height 0.
    pub head: Option<Arc<CertifiedHead>>,
    pub range: EntryRange,
}

/// A reason to read from another validator.
#[derive(Debug, thiserror::Error)]
pub(super) enum ReadError {
    #[error("validator is starting")]
    Starting,
    #[error("validator cannot read its ledger")]
    Storage,
}

impl Default for ReadLimits {
    fn default() -> Self {
        Self {
            lookups: Arc::new(Semaphore::new(MAX_CONCURRENT_LOOKUP_COUNT)),
            ranges: Arc::new(Semaphore::new(MAX_CONCURRENT_RANGE_COUNT)),
        }
    }
}

impl Handlers {
    /// Looks up `key`. If it is absent and `expires_at` has passed, this waits for a later head.
    pub(super) async fn get_outcome(
        &self,
        key: RequestKey,
        expires_at: Option<Timestamp>,
    ) -> Result<Lookup, ReadError> {
        let deadline = Instant::now() + FRESH_HEAD_TIMEOUT;
        let passed_expiry = expires_at.filter(|&time| time < Timestamp::read_system_clock());
        let mut head_changes = self.head_changes.subscribe();
        loop {
            let lookup = self.find_request(key).await?;
            let (Lookup::Absent(head), Some(expires_at)) = (&lookup, passed_expiry) else {
                return Ok(lookup);
            };
            let is_final = head.as_ref().is_some_and(|head| head.header.timestamp > expires_at);
            if is_final || Instant::now() >= deadline {
                return Ok(lookup);
            }
            self.context.core.request_fresh_head();
            let _ = timeout(FRESH_HEAD_RETRY_INTERVAL, head_changes.changed()).await;
        }
    }

    pub(super) async fn get_entry(&self, position: Position) -> Result<Lookup, ReadError> {
        let Some(head) = self.get_served_head()? else { return Ok(Lookup::Absent(None)) };
        let certificate = self.read_certificate(position, head.clone(), false).await?;
        Ok(certificate.map_or(Lookup::Absent(Some(head)), Lookup::Found))
    }

    pub(super) async fn read_range(
        &self,
        start: Position,
        max_count: u64,
    ) -> Result<CertifiedRange, ReadError> {
        let head = self.get_served_head()?;
        let range = match head.as_ref().map(|head| head.header) {
            Some(header) if max_count > 0 && start.0 < header.entry_count => {
                let read = move |ledger: &LedgerReader| {
                    ledger.read_range(start, max_count, MAX_RANGE_BYTES, &header)
                };
                self.run_read(&self.read_limits.ranges, read).await?
            }
            _ => EntryRange { entries: Vec::new(), proof: Vec::new() },
        };
        Ok(CertifiedRange { head, range })
    }

    /// Yields the head whenever it advances and, with `start`, every entry from there. A range is
    /// read only when the consumer asks for it, so nothing is queued for a slow one.
    pub(super) fn follow_ledger(
        self: Arc<Self>,
        start: Option<Position>,
    ) -> impl Stream<Item = Result<CertifiedRange, ReadError>> {
        let max_count = if start.is_some() { u64::MAX } else { 0 };
        let state = (self.head_changes.subscribe(), self, start.unwrap_or_default(), true);
        futures::stream::try_unfold(state, move |state| async move {
            let (mut head_changes, handlers, position, is_behind) = state;
            if !is_behind {
                sleep(FOLLOW_INTERVAL).await;
                head_changes.changed().await.expect("`handlers` holds the sender");
            }
            head_changes.mark_unchanged();
            let certified = handlers.read_range(position, max_count).await?;
            let position = Position(position.0 + certified.range.entries.len() as u64);
            let entry_count = certified.head.as_ref().map_or(0, |head| head.header.entry_count);
            let is_behind = max_count > 0 && position.0 < entry_count;
            Ok(Some((certified, (head_changes, handlers, position, is_behind))))
        })
    }

    /// With `is_cached`, the read needs no disk and runs on the calling thread.
    pub(super) async fn read_certificate(
        &self,
        position: Position,
        head: Arc<CertifiedHead>,
        is_cached: bool,
    ) -> Result<Option<CommitCertificate>, ReadError> {
        let read = move |ledger: &LedgerReader| ledger.read_certificate(position, &head);
        if is_cached {
            Ok(read(&self.context.ledger)?)
        } else {
            self.run_read(&self.read_limits.lookups, read).await
        }
    }

    async fn find_request(&self, key: RequestKey) -> Result<Lookup, ReadError> {
        let Some(head) = self.get_served_head()? else { return Ok(Lookup::Absent(None)) };
        #[cfg(any(test, feature = "fault-injection"))]
        if self.false_replies.is_enabled() {
            return Ok(Lookup::Absent(Some(head)));
        }
        let read = move |ledger: &LedgerReader| match ledger.find_request(&key, &head.header)? {
            Some(position) => {
                ledger.read_certificate(position, &head)?.map(Lookup::Found).ok_or_else(|| {
                    io::Error::other(format!("index names position {position}, beyond the head"))
                })
            }
            None => Ok(Lookup::Absent(Some(head))),
        };
        self.run_read(&self.read_limits.lookups, read).await
    }

    /// A starting validator may hold an old backup, so it serves nothing (D3).
    fn get_served_head(&self) -> Result<Option<Arc<CertifiedHead>>, ReadError> {
        match self.context.core.get_status().phase {
            Phase::Starting => Err(ReadError::Starting),
            Phase::Rejoining | Phase::Voting => Ok(self.context.ledger.get_head()),
        }
    }

    /// The thread holds the permit, so a cancelled call counts until its read ends.
    async fn run_read<T: Send + 'static>(
        &self,
        limit: &Arc<Semaphore>,
        read: impl FnOnce(&LedgerReader) -> io::Result<T> + Send + 'static,
    ) -> Result<T, ReadError> {
        let permit = limit.clone().acquire_owned().await;
        let ledger = self.context.ledger.clone();
        let task = tokio::task::spawn_blocking(move || {
            let _permit = permit;
            read(&ledger)
        });
        Ok(task.await.map_err(io::Error::from)??)
    }
}

/// The cause can name local paths, so it is logged and not sent.
impl From<io::Error> for ReadError {
    fn from(error: io::Error) -> Self {
        tracing::error!(%error, "cannot read the ledger for a client");
        Self::Storage
    }
}
