//! Reads that fail over between validators.

use std::future::poll_fn;
use std::hash::{BuildHasher, RandomState};
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use kiravale_types::{
    CertifiedHead, CommitCertificate, Height, Position, RequestKey, Timestamp, ValidatorIndex,
};
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep};

use crate::follower::REPLICA_RETRY_DELAY;
use crate::hedged_calls::HedgedCalls;
use crate::linearizable::LatestHead;
use crate::progress::record_budget_wait;
use crate::search_receipts::SearchReceipts;
use crate::tasks::run_in_task;
use crate::validator_client::ConnectionPool;
use crate::{Client, EntryRange, Error, Replica, RequestOutcome, ValidatorClient};

/// A validator that is below the last linearizable read is asked again after this delay.
const LAG_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_LAG_RETRY_COUNT: usize = 40;
/// A replica is asked last for this multiple of the time that its failure has cost a read.
const REPLICA_BACKOFF_FACTOR: u32 = 10;
/// A validator serves 128 streams per connection, so no kind of read occupies all.
const MAX_CONCURRENT_READ_COUNT: usize = 64;

/// A method that takes `&self` and waits for a permit must be called inside [`run_in_task`].
pub(crate) struct Reader {
    pub pool: ConnectionPool,
    /// It is asked before any validator, but its claims of absence do not count.
    pub replica: Option<ValidatorClient>,
    /// After its failure, the replica is asked last until this time.
    replica_preferred_at: Mutex<Instant>,
    /// The validator that answered last, which is asked first.
    pub preferred: Mutex<ValidatorClient>,
    /// The f + 1 validators that reported the last absence, which are asked next. Their connections
    /// stay open, because f handshakes per expired request would saturate a client after an outage.
    absence_reporters: Mutex<Vec<ValidatorClient>>,
    /// The order of the others. It is random but fixed, so concurrent reads share connections.
    fallback_order: RandomState,
    pub latest_head: LatestHead,
    /// No discovery of the validator set starts before this time.
    pub next_discovery_at: Mutex<Instant>,
    /// The index in `order_validators` after the one that answered the last probe. A probe locks it.
    pub next_probe_index: tokio::sync::Mutex<usize>,
    /// Held until a read has one validator's answer.
    read_permits: Semaphore,
    /// The same for look-ups by request id, which validators pace separately.
    lookup_permits: Semaphore,
    /// Held while a read needs several validators, which may be unreachable.
    pub agreement_permits: Semaphore,
}

impl Client {
    /// Like [`Client::read_range`], but asks `first` before any other server, and also returns the
    /// server that answered. A caller can so spread its reads over several read budgets.
    pub async fn read_range_preferring(
        &self,
        first: Option<ValidatorIndex>,
        start: Position,
        max_count: u32,
    ) -> Result<(EntryRange, ValidatorIndex), Error> {
        self.get_reader().read_range_preferring(first, start, max_count).await
    }
}

impl Reader {
    pub fn new(pool: ConnectionPool) -> Self {
        Self {
            replica: pool
                .identity
                .config
                .replica
                .as_ref()
                .map(|_| pool.select_validator(Replica::INDEX)),
            replica_preferred_at: Instant::now().into(),
            preferred: Mutex::new(pool.get_home()),
            absence_reporters: Mutex::default(),
            fallback_order: RandomState::new(),
            latest_head: LatestHead::default(),
            next_discovery_at: Instant::now().into(),
            read_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            next_probe_index: Default::default(),
            lookup_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            agreement_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
            pool,
        }
    }

    /// Returns the first verified answer to `read`.
    pub async fn read_any<T: Send + 'static, F: Future<Output = Result<T, Error>> + Send>(
        self: &Arc<Self>,
        read: impl Fn(ValidatorClient) -> F + Send + Sync + 'static,
    ) -> Result<T, Error> {
        let reader = self.clone();
        run_in_task(async move { reader.read_until_proven(read, |_| true).await }).await
    }

    /// Returns the first answer that `is_proven`, or else the last of f + 1 other answers, at
    /// least one of which is honest. A failed or slow call starts another, to a further validator.
    pub async fn read_until_proven<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(ValidatorClient) -> F,
        is_proven: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        self.retry_until_proven(&self.read_permits, None, read, is_proven).await
    }

    /// Like [`Self::read_until_proven`], for one of many reads whose first answer is large. Either of
    /// the two preferred validators gives that answer, so that their read budgets add up.
    pub async fn spread_until_proven<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn(ValidatorClient) -> F,
        is_proven: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let first = self
            .order_validators()
            .into_iter()
            .nth(rand::random_range(0..2))
            .filter(|_| !self.is_replica_preferred());
        self.retry_until_proven(&self.read_permits, first, read, is_proven).await
    }

    async fn retry_until_proven<T, F: Future<Output = Result<T, Error>>>(
        &self,
        permits: &Semaphore,
        first: Option<ValidatorIndex>,
        read: impl Fn(ValidatorClient) -> F,
        is_proven: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let attempt = || async {
            let permit = permits.acquire().await.ok();
            self.read_until_proven_once(permit, first, &read, &is_proven).await
        };
        self.retry_attempts(attempt).await
    }

    /// Like [`Self::read_until_proven`], but fails once every validator has been called.
    pub async fn call_until_proven<T, F: Future<Output = Result<T, Error>>>(
        &self,
        call: impl Fn(ValidatorClient) -> F,
        is_proven: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        self.read_within_one_set(|| self.read_until_proven_once(None, None, &call, &is_proven))
            .await
    }

    /// Repeats `read` until no validator-set change is learned during it, because its answers count
    /// only as those of distinct validators of one set (B8).
    pub async fn read_within_one_set<T, F: Future<Output = T>>(&self, read: impl Fn() -> F) -> T {
        let consortium = &self.pool.identity.consortium;
        loop {
            let set_number = consortium.get_set_number();
            let mut attempt = pin!(read());
            // Each response and hedge polls this, so an outdated attempt waits for no silent validator.
            let current_result = poll_fn(|context| {
                let result = attempt.as_mut().poll(context).map(Some);
                if consortium.get_set_number() == set_number { result } else { Poll::Ready(None) }
            });
            if let Some(result) = current_result.await {
                return result;
            }
        }
    }

    /// After the first validator's answer, `permit` is exchanged for one of `agreement_permits`.
    async fn read_until_proven_once<'a, T, F: Future<Output = Result<T, Error>>>(
        &'a self,
        mut permit: Option<SemaphorePermit<'a>>,
        first: Option<ValidatorIndex>,
        read: impl Fn(ValidatorClient) -> F,
        is_proven: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let weak_quorum = self.pool.identity.consortium.get_committee().get_weak_quorum();
        let replica = self.replica.as_ref().map(ValidatorClient::get_validator);
        let mut validators = Vec::from_iter(replica.into_iter().chain(self.order_validators()));
        if replica.is_some() && !self.is_replica_preferred() {
            validators.rotate_left(1);
        }
        validators.sort_by_key(|&validator| Some(validator) != first);
        let called_at = Instant::now();
        let mut is_replica_awaited = validators.first().copied() == replica;
        let mut calls = HedgedCalls::new(&self.pool, validators, read);
        let (mut reporters, mut errors, mut needed_count) = (Vec::new(), Vec::<Error>::new(), 1);
        while let Some((result, client)) = calls.receive_result(needed_count).await {
            let validator = (Some(client.get_validator()) != replica).then_some(client);
            // The replica has failed if it returns an error, or is slower than a hedge.
            if std::mem::take(&mut is_replica_awaited)
                && (validator.is_some() || result.as_ref().is_err_and(|it| !it.is_over_budget()))
            {
                self.record_replica_failure(called_at);
            }
            match result {
                Ok(answer) if is_proven(&answer) => {
                    if let Some(validator) = validator {
                        *self.preferred.lock() = validator;
                    }
                    return Ok(answer);
                }
                Ok(_) if validator.is_none() => {}
                Ok(answer) => {
                    reporters.extend(validator);
                    needed_count = weak_quorum - reporters.len();
                    if needed_count == 0 {
                        self.prefer_validators(reporters);
                        return Ok(answer);
                    }
                    if reporters.len() == 1 && permit.take().is_some() {
                        *self.preferred.lock() = reporters[0].clone();
                        permit = self.agreement_permits.try_acquire().ok();
                        if permit.is_none() {
                            // A call that is not polled would time out.
                            calls.requeue_calls();
                            permit = self.agreement_permits.acquire().await.ok();
                        }
                    }
                }
                Err(error) => {
                    errors.extend(validator.map(|_| error));
                    if errors.iter().filter(|it| it.is_over_budget()).count() >= weak_quorum {
                        record_budget_wait();
                    }
                }
            }
        }
        Err(self.choose_error(errors))
    }

    fn is_replica_preferred(&self) -> bool {
        self.replica.is_some() && *self.replica_preferred_at.lock() <= Instant::now()
    }

    fn record_replica_failure(&self, called_at: Instant) {
        let backoff = REPLICA_RETRY_DELAY.min(REPLICA_BACKOFF_FACTOR * called_at.elapsed());
        let mut preferred_at = self.replica_preferred_at.lock();
        *preferred_at = (Instant::now() + backoff).max(*preferred_at);
    }

    /// Like [`read_at_height`], with the height of the last linearizable read.
    pub async fn read_at_min_height<T, F: Future<Output = Result<T, Error>>>(
        &self,
        client: ValidatorClient,
        read: impl Fn(ValidatorClient) -> F,
        get_head_height: impl Fn(&T) -> Height,
    ) -> Result<T, Error> {
        read_at_height(self.get_min_height(), client, read, get_head_height).await
    }

    pub async fn get_entry(
        self: &Arc<Self>,
        position: Position,
    ) -> Result<Option<CommitCertificate>, Error> {
        let reader = self.clone();
        run_in_task(async move {
            let query = |client: ValidatorClient| async move { client.query_entry(position).await };
            let read = |client| reader.read_at_min_height(client, query, get_outcome_height);
            let look_up = || async {
                Ok(reader.read_until_proven(read, is_committed).await?.into_certificate())
            };
            reader.confirm_absence(look_up, Option::is_none).await
        })
        .await
    }

    pub async fn read_range(
        self: &Arc<Self>,
        start: Position,
        max_count: u32,
    ) -> Result<EntryRange, Error> {
        Ok(self.read_range_preferring(None, start, max_count).await?.0)
    }

    async fn read_range_preferring(
        self: &Arc<Self>,
        first: Option<ValidatorIndex>,
        start: Position,
        max_count: u32,
    ) -> Result<(EntryRange, ValidatorIndex), Error> {
        let reader = self.clone();
        run_in_task(async move {
            let read = || reader.read_longest_range(first, start, max_count);
            reader.confirm_absence(read, |it| max_count > 0 && it.0.entries.is_empty()).await
        })
        .await
    }

    /// Returns the first range that is full or complete, or else the longest of f + 1 validators. An
    /// honest one is short if its server lags, or if very many empty blocks lie between its entries.
    async fn read_longest_range(
        &self,
        first: Option<ValidatorIndex>,
        start: Position,
        max_count: u32,
    ) -> Result<(EntryRange, ValidatorIndex), Error> {
        let consortium = &self.pool.identity.consortium;
        let count_entries = || consortium.get_newest_head().map_or(0, |it| it.header.entry_count);
        let (known_count, longest) = (count_entries(), &Mutex::new(None::<(EntryRange, _)>));
        let query = |client: ValidatorClient| async move {
            client.fetch_range(start, max_count, true).await
        };
        let read = |client: ValidatorClient| async move {
            let (server, called_at) = (client.get_validator(), Instant::now());
            let range = self.read_at_min_height(client, query, |it| get_height(&it.head)).await?;
            let is_short = range.is_short(start, max_count, known_count);
            if !is_short && (max_count == 0 || !range.entries.is_empty()) {
                return Ok(Some((range, server)));
            }
            if is_short && server == Replica::INDEX && !range.entries.is_empty() {
                self.record_replica_failure(called_at);
            }
            let mut longest = longest.lock();
            if longest.as_ref().is_none_or(|it| it.0.entries.len() <= range.entries.len()) {
                *longest = Some((range, server));
            }
            Ok(None)
        };
        let result =
            self.retry_until_proven(&self.read_permits, first, read, Option::is_some).await;
        let longest = longest.lock().take();
        match result {
            Ok(range) => Ok(range.or(longest).expect("f + 1 validators have answered")),
            Err(error) => longest.filter(|it| !it.0.entries.is_empty()).ok_or(error),
        }
    }

    /// Looks up `key`. With `expires_at`, only absence at a later head counts (R3). A certificate
    /// turns the earlier claims of absence that it refutes into evidence.
    pub async fn get_outcome(
        self: &Arc<Self>,
        key: RequestKey,
        expires_at: Option<Timestamp>,
    ) -> Result<RequestOutcome, Error> {
        let reader = self.clone();
        run_in_task(async move { reader.query_outcome(key, expires_at, false).await }).await
    }

    /// Looks up `key` for a caller that has just called [`Self::confirm_head`].
    pub async fn get_outcome_at_confirmed_head(
        self: &Arc<Self>,
        key: RequestKey,
    ) -> Result<RequestOutcome, Error> {
        let reader = self.clone();
        run_in_task(async move { reader.query_outcome(key, None, true).await }).await
    }

    async fn query_outcome(
        self: &Arc<Self>,
        key: RequestKey,
        expires_at: Option<Timestamp>,
        is_head_confirmed: bool,
    ) -> Result<RequestOutcome, Error> {
        Box::pin(self.resolve_member(key.client, expires_at.is_none())).await?;
        let receipts = &SearchReceipts::default();
        let query = |client: ValidatorClient| async move {
            let (outcome, receipt) = client.query_outcome(key, expires_at).await?;
            if let RequestOutcome::Absent(head) = &outcome {
                receipts.add_receipt(&client.0, receipt);
                if let Some(expires_at) = expires_at
                    && head.as_ref().is_none_or(|head| head.header.timestamp <= expires_at)
                {
                    let cause = format!("head is not later than expires_at {expires_at}");
                    return Err(Error::new_unavailable(client.get_validator(), cause));
                }
            }
            Ok(outcome)
        };
        let read = |client| self.read_at_min_height(client, query, get_outcome_height);
        let outcome = match expires_at {
            // The callers schedule the retries, because no head may be late enough for a long time.
            Some(_) => self.call_until_proven(read, is_committed).await?,
            None => {
                let look_up =
                    || self.retry_until_proven(&self.lookup_permits, None, read, is_committed);
                self.confirm_absence(look_up, |it| !is_head_confirmed && !is_committed(it)).await?
            }
        };
        if let RequestOutcome::Committed(certificate) = &outcome {
            receipts.report_omissions(std::slice::from_ref(certificate)).await;
        }
        Ok(outcome)
    }

    /// Keeps the connections of `reporters`, f + 1 validators that have answered, for the next read.
    pub fn prefer_validators(&self, reporters: Vec<ValidatorClient>) {
        *self.preferred.lock() = reporters[0].clone();
        *self.absence_reporters.lock() = reporters;
    }

    /// Replaces the reporters of the last absence by the first f + 1 of `responders`, the validators
    /// of a quorum in the order of their answers. So the next read waits for no silent validator.
    pub fn prefer_responders(&self, mut responders: Vec<ValidatorClient>) {
        let preferred = self.preferred.lock().get_validator();
        responders.sort_by_key(|client| client.get_validator() != preferred);
        responders.truncate(self.pool.identity.consortium.get_committee().get_weak_quorum());
        self.prefer_validators(responders);
    }

    /// Returns the preferred validator, the last reporters of an absence, and then the others.
    pub fn order_validators(&self) -> Vec<ValidatorIndex> {
        let first = self.preferred.lock().get_validator();
        let reporters = self.absence_reporters.lock();
        let mut validators =
            self.pool.identity.consortium.get_committee().iter_validators().collect::<Vec<_>>();
        validators.sort_by_cached_key(|&validator| {
            let is_reporter = reporters.iter().any(|it| it.get_validator() == validator);
            (validator != first, !is_reporter, self.fallback_order.hash_one(validator))
        });
        validators
    }
}

/// Repeats `read` at one validator until `get_head_height` of its result is at least `min_height`.
pub(crate) async fn read_at_height<T, F: Future<Output = Result<T, Error>>>(
    min_height: Height,
    client: ValidatorClient,
    read: impl Fn(ValidatorClient) -> F,
    get_head_height: impl Fn(&T) -> Height,
) -> Result<T, Error> {
    for _ in 0..MAX_LAG_RETRY_COUNT {
        let result = read(client.clone()).await?;
        if get_head_height(&result) >= min_height {
            return Ok(result);
        }
        sleep(LAG_RETRY_DELAY).await;
    }
    Err(Error::new_unavailable(client.get_validator(), format!("head is below {min_height}")))
}

pub(crate) fn get_height(head: &Option<Arc<CertifiedHead>>) -> Height {
    head.as_ref().map_or(Height(0), |head| head.header.height)
}

fn is_committed(outcome: &RequestOutcome) -> bool {
    matches!(outcome, RequestOutcome::Committed(_))
}

fn get_outcome_height(outcome: &RequestOutcome) -> Height {
    match outcome {
        RequestOutcome::Committed(certificate) => certificate.head.header.height,
        RequestOutcome::Absent(head) => get_height(head),
    }
}
