//! A stream of the ledger that changes its source when that fails, lies or withholds.

use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use kiravale_proto::PayloadFilter;
use kiravale_types::{Height, Position, ValidatorIndex};
use rand::seq::IteratorRandom;
use tokio::time::{Instant, sleep, timeout};

use crate::reads::{Reader, get_height};
use crate::token_refusals::TokenRefusals;
use crate::{EntryRange, Error, Replica, ValidatorClient};

/// The time without progress after which a follower compares its head with another validator's.
const FOLLOW_CHECK_INTERVAL: Duration = Duration::from_secs(2);
/// The delay before a follower opens a stream to the next validator.
const FOLLOW_RETRY_DELAY: Duration = Duration::from_millis(100);
/// A follower that has left its replica returns to it after this time.
const REPLICA_RETRY_DELAY: Duration = Duration::from_secs(10);

struct Follower {
    reader: Arc<Reader>,
    source: ValidatorIndex,
    opened_at: Instant,
    filter: Arc<PayloadFilter>,
    ranges: BoxStream<'static, Result<EntryRange, Error>>,
    /// `None` if only heads are followed.
    next_position: Option<Position>,
    /// The highest head yielded so far.
    height: Height,
    /// That of the last linearizable read before the stream was created.
    min_height: Height,
    token_refusals: TokenRefusals,
}

impl Reader {
    /// Streams ranges without a gap or a repetition, from whichever validator serves them. The
    /// only error, which ends the stream, is a quorum's refusal of the key.
    pub fn follow(
        self: Arc<Self>,
        start: Option<Position>,
        filter: Arc<PayloadFilter>,
    ) -> BoxStream<'static, Result<EntryRange, Error>> {
        let client = self.replica.clone().unwrap_or_else(|| self.preferred.lock().clone());
        let follower = Follower {
            min_height: self.get_min_height(),
            reader: self,
            source: client.get_validator(),
            opened_at: Instant::now(),
            ranges: client.follow_filtered(start, filter.clone()),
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
    async fn receive_range(&mut self) -> Result<EntryRange, Error> {
        if let Some(replica) = self.reader.replica.clone()
            && self.source != Replica::INDEX
            && self.opened_at.elapsed() >= REPLICA_RETRY_DELAY
        {
            self.open_source(&replica);
        }
        loop {
            let (reader, source) = (self.reader.clone(), self.source);
            let (position, height) = (self.next_position, self.height);
            let next_source = tokio::select! {
                biased;
                range = self.receive_from_source() => match range {
                    Ok(range) => return Ok(range),
                    Err(error) => {
                        let committee = reader.pool.identity.consortium.get_committee();
                        if self.token_refusals.record_error(&error, &committee, Instant::now()) {
                            return Err(error);
                        }
                        tracing::debug!(%error, "follower changes its validator");
                        sleep(FOLLOW_RETRY_DELAY).await;
                        reader.select_other_validator(source)
                    }
                },
                client = find_validator_ahead(&reader, source, position, height) => client,
            };
            self.open_source(&next_source);
        }
    }

    fn open_source(&mut self, client: &ValidatorClient) {
        (self.source, self.opened_at) = (client.get_validator(), Instant::now());
        self.ranges = client.follow_filtered(self.next_position, self.filter.clone());
    }

    /// Returns the next range that holds an entry or a higher head.
    async fn receive_from_source(&mut self) -> Result<EntryRange, Error> {
        while let Some(range) = self.ranges.next().await.transpose()? {
            self.token_refusals.clear();
            let height = get_height(&range.head);
            if range.proof.is_some() && height < self.min_height {
                let cause = format!("head is below {}", self.min_height);
                return Err(Error::new_unavailable(self.source, cause));
            }
            let is_newer = height > self.height && height >= self.reader.get_min_height();
            if is_newer || range.proof.is_some() {
                self.height = self.height.max(height);
                self.next_position = range.proof.as_ref().map(|it| it.end).or(self.next_position);
                return Ok(range);
            }
        }
        Err(Error::new_unavailable(self.source, "stream ended"))
    }
}

/// Only another validator's head distinguishes a source that withholds from an idle ledger.
async fn find_validator_ahead(
    reader: &Reader,
    source: ValidatorIndex,
    next_position: Option<Position>,
    height: Height,
) -> ValidatorClient {
    loop {
        sleep(FOLLOW_CHECK_INTERVAL).await;
        let client = reader.select_other_validator(source);
        if let Ok(Ok(Some(head))) = timeout(FOLLOW_CHECK_INTERVAL, client.get_head()).await
            && (head.header.height > height
                || next_position.is_some_and(|position| position.0 < head.header.entry_count))
        {
            return client;
        }
    }
}
