//! A stream of the ledger. It leaves its source when that fails or lies, or when a second stream,
//! the hedge, delivers the next entries first.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use kiravale_proto::PayloadFilter;
use kiravale_types::{CertifiedHead, Height, Position, ValidatorIndex};
use rand::seq::IteratorRandom;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::progress::{Progress, record_failed_attempt};
use crate::read_retries::run_set_query;
use crate::reads::{Reader, get_height};
use crate::token_refusals::TokenRefusals;
use crate::{EntryRange, Error, Replica, ValidatorClient};

/// The time without progress after which a follower compares its head with another validator's.
const FOLLOW_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// A source that sends is compared at this interval, because it may send less than it could.
const BUSY_CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// It allows for a handshake and a call behind the queue of a saturated link.
const HEAD_QUERY_TIMEOUT: Duration = Duration::from_secs(4);
/// The delay before a follower opens a stream to the next validator.
const FOLLOW_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A follower or a reader that has left its replica returns to it after this time.
pub(crate) const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(10);
/// A follower ends once its signer has failed for this long, because only its caller can repair that.
const SIGNER_TIMEOUT: Duration = Duration::from_secs(60);

struct Follower {
    reader: Arc<Reader>,
    filter: Arc<PayloadFilter>,
    source: Source,
    hedge: Option<Source>,
    /// Tasks, so that no handshake waits for the follower's consumer.
    head_queries: JoinSet<Option<(ValidatorClient, Arc<CertifiedHead>)>>,
    /// The start of the last of them.
    queried_at: Instant,
    /// The last of their results.
    reference_head: Option<Arc<CertifiedHead>>,
    progressed_at: Instant,
    /// Set by a full range, and cleared by the next poll.
    is_source_first: bool,
    /// The sources that have failed since the last response.
    failure_count: usize,
    /// When the first of them failed for lack of a token.
    signer_failed_at: Option<Instant>,
    /// `None` if only heads are followed.
    next_position: Option<Position>,
    /// The highest head yielded so far.
    height: Height,
    /// That of the last linearizable read before the stream was created.
    min_height: Height,
    token_refusals: TokenRefusals,
}

struct Source {
    client: ValidatorClient,
    opened_at: Instant,
    ranges: BoxStream<'static, Result<EntryRange, Error>>,
    /// Of the message that is arriving.
    progress: Progress,
}

enum Event {
    Source(Result<EntryRange, Error>),
    Hedge(Result<EntryRange, Error>),
}

impl Reader {
    /// Streams ranges without a gap or a repetition, from whichever validator serves them. It
    /// ends only with a quorum's refusal of the key, or after [`SIGNER_TIMEOUT`].
    pub fn follow(
        self: Arc<Self>,
        start: Option<Position>,
        filter: Arc<PayloadFilter>,
    ) -> BoxStream<'static, Result<EntryRange, Error>> {
        let client = self.replica.clone().unwrap_or_else(|| self.preferred.lock().clone());
        let follower = Follower {
            min_height: self.get_min_height(),
            reader: self,
            source: Source::open(&client, start, &filter),
            hedge: None,
            head_queries: JoinSet::new(),
            queried_at: Instant::now(),
            reference_head: None,
            progressed_at: Instant::now(),
            is_source_first: false,
            failure_count: 0,
            signer_failed_at: None,
            filter,
            next_position: start,
            height: Height(0),
            token_refusals: TokenRefusals::default(),
        };
        let ranges = stream::try_unfold(follower, |mut follower| async move {
            Ok(Some((follower.receive_range().await?, follower)))
        });
        ranges.boxed()
    }

    fn select_other_validator(&self, excluded: ValidatorIndex) -> ValidatorClient {
        let validators = self.pool.identity.consortium.get_committee().iter_validators();
        let other = validators.filter(|&other| other != excluded).choose(&mut rand::rng());
        self.pool.select_validator(other.expect("a set has at least four validators"))
    }
}

impl Follower {
    /// Returns the next range that holds an entry or a higher head.
    async fn receive_range(&mut self) -> Result<EntryRange, Error> {
        if let Some(replica) = self.reader.replica.clone()
            && self.source.client.get_validator() != Replica::INDEX
            && self.source.opened_at.elapsed() >= REPLICA_RETRY_DELAY
        {
            self.open_source(&replica);
        }
        let mut check_at = Instant::now() + FOLLOW_CHECK_INTERVAL;
        loop {
            if self.queried_at.elapsed() >= BUSY_CHECK_INTERVAL {
                self.cancel_redundant_hedge();
                self.start_head_query();
                check_at = Instant::now() + FOLLOW_CHECK_INTERVAL;
            }
            let result = match timeout_at(check_at, poll_fn(|it| self.poll_event(it))).await {
                Ok(Event::Source(result)) => result,
                Ok(Event::Hedge(result)) => match self.resolve_hedge(result) {
                    Some(range) => Ok(range),
                    None => continue,
                },
                Err(_) => {
                    self.cancel_redundant_hedge();
                    if !self.source.progress.is_transferring() {
                        self.start_head_query();
                    }
                    check_at = Instant::now() + FOLLOW_CHECK_INTERVAL;
                    continue;
                }
            };
            match result.and_then(|range| self.accept_range(range)) {
                Ok(Some(range)) => return Ok(range),
                Ok(None) => {}
                Err(error) => self.replace_failed_source(error).await?,
            }
            record_failed_attempt();
        }
    }

    fn poll_event(&mut self, context: &mut Context<'_>) -> Poll<Event> {
        while let Poll::Ready(Some(result)) = self.head_queries.poll_join_next(context) {
            if let Ok(Some((client, head))) = result {
                self.compare_head(&client, head);
            }
        }
        // A source that has full ranges ready is fast enough for the consumer. Short ones can always be
        // ready, because the consumer has a cost for each.
        if std::mem::take(&mut self.is_source_first)
            && let Poll::Ready(result) = self.source.poll_range(context)
        {
            return Poll::Ready(Event::Source(result));
        }
        // Otherwise the hedge is first, so that a flood of useless messages cannot starve it.
        match self.hedge.as_mut().map(|hedge| hedge.poll_range(context)) {
            Some(Poll::Ready(result)) => Poll::Ready(Event::Hedge(result)),
            _ => self.source.poll_range(context).map(Event::Source),
        }
    }

    /// Opens a hedge if the source is behind. One that delivers has until the next query to catch up.
    fn compare_head(&mut self, client: &ValidatorClient, head: Arc<CertifiedHead>) {
        let is_ahead = |head: &Arc<CertifiedHead>| {
            head.header.height > self.height
                || self.next_position.is_some_and(|it| it.0 < head.header.entry_count)
        };
        let is_slow = self.progressed_at.elapsed() >= FOLLOW_CHECK_INTERVAL
            || self.reference_head.as_ref().is_some_and(is_ahead);
        if is_slow && is_ahead(&head) && self.hedge.as_ref().is_none_or(Source::is_stalled) {
            self.hedge = Some(Source::open(client, self.next_position, &self.filter));
        }
        self.reference_head = Some(head);
    }

    /// Ends the hedge at its first result. If that is ahead, its validator becomes the source, and
    /// the range is returned unless the old source has delivered a part of it.
    fn resolve_hedge(&mut self, result: Result<EntryRange, Error>) -> Option<EntryRange> {
        let (hedge, range) = (self.hedge.take()?, result.ok()?);
        match (&range.proof, self.next_position) {
            (Some(proof), Some(position)) if proof.start != position => {
                if proof.end > position {
                    self.open_source(&hedge.client);
                }
                return None;
            }
            (None, _) if get_height(&range.head) <= self.height => return None,
            _ => self.source = hedge,
        }
        Some(range)
    }

    /// Cancels a hedge that only takes a share of the source's link.
    fn cancel_redundant_hedge(&mut self) {
        self.source.progress.end_interval();
        self.hedge.take_if(|hedge| {
            hedge.progress.end_interval();
            hedge.progress.is_redundant(&self.source.progress)
        });
    }

    /// Only another validator's head distinguishes a source that withholds from an idle ledger.
    fn start_head_query(&mut self) {
        let client = self.reader.select_other_validator(self.source.client.get_validator());
        let started_at = Instant::now();
        self.queried_at = started_at;
        self.head_queries.spawn(async move {
            let Ok(result) = timeout(HEAD_QUERY_TIMEOUT, client.get_head()).await else {
                client.0.retire_silent_channel(started_at);
                let head = timeout(HEAD_QUERY_TIMEOUT, client.get_head()).await.ok()?.ok()??;
                return Some((client, head));
            };
            if let Err(Error::Unavailable { .. }) = result {
                // It may have another key in a validator set that the source does not reveal.
                let _ = timeout(HEAD_QUERY_TIMEOUT, run_set_query(client.clone())).await;
            }
            Some((client, result.ok()??))
        });
    }

    async fn replace_failed_source(&mut self, error: Error) -> Result<(), Error> {
        let committee = self.reader.pool.identity.consortium.get_committee();
        if self.token_refusals.record_error(&error, &committee, Instant::now()) {
            return Err(error);
        }
        if matches!(error, Error::Signer(_))
            && self.signer_failed_at.get_or_insert_with(Instant::now).elapsed() >= SIGNER_TIMEOUT
        {
            return Err(error);
        }
        tracing::debug!(%error, "follower changes its validator");
        self.hedge = None;
        self.failure_count += usize::from(matches!(error, Error::Unavailable { .. }));
        if self.failure_count >= committee.get_size() {
            self.failure_count = 0;
            self.reader.discover_validator_set().await;
        }
        sleep(FOLLOW_RETRY_DELAY).await;
        self.open_source(&self.reader.select_other_validator(self.source.client.get_validator()));
        Ok(())
    }

    fn open_source(&mut self, client: &ValidatorClient) {
        self.source = Source::open(client, self.next_position, &self.filter);
    }

    /// Returns `range` if it holds an entry or a higher head.
    fn accept_range(&mut self, range: EntryRange) -> Result<Option<EntryRange>, Error> {
        self.token_refusals.clear();
        self.source.progress = Progress::default();
        (self.failure_count, self.signer_failed_at) = (0, None);
        let height = get_height(&range.head);
        if range.proof.is_some() && height < self.min_height {
            let cause = format!("head is below {}", self.min_height);
            return Err(Error::new_unavailable(self.source.client.get_validator(), cause));
        }
        let is_newer = height > self.height && height >= self.reader.get_min_height();
        if !is_newer && range.proof.is_none() {
            return Ok(None);
        }
        (self.height, self.progressed_at) = (self.height.max(height), Instant::now());
        self.next_position = range.proof.as_ref().map(|it| it.end).or(self.next_position);
        self.is_source_first = range.is_full();
        Ok(Some(range))
    }
}

impl Source {
    fn open(
        client: &ValidatorClient,
        start: Option<Position>,
        filter: &Arc<PayloadFilter>,
    ) -> Self {
        Self {
            client: client.clone(),
            opened_at: Instant::now(),
            ranges: client.follow_filtered(start, filter.clone()),
            progress: Progress::default(),
        }
    }

    fn is_stalled(&self) -> bool {
        !self.progress.is_transferring() && self.opened_at.elapsed() >= HEAD_QUERY_TIMEOUT
    }

    fn poll_range(&mut self, context: &mut Context<'_>) -> Poll<Result<EntryRange, Error>> {
        self.progress.measure_poll(|| self.ranges.poll_next_unpin(context)).map(|result| {
            result.unwrap_or_else(|| {
                Err(Error::new_unavailable(self.client.get_validator(), "stream ended"))
            })
        })
    }
}

impl Drop for Source {
    fn drop(&mut self) {
        if self.progress.is_long_transfer() {
            self.client.0.retire_channel();
        }
    }
}
