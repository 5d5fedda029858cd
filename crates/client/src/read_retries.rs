//! Repeats a read that too few validators have answered: they all restart at a seal, their keys and
//! addresses may have changed, and their read budgets may be exhausted.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use kiravale_types::ValidatorIndex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, sleep, timeout};

use crate::hedged_calls::HedgedCalls;
use crate::progress::{record_budget_wait, record_failed_attempt};
use crate::reads::Reader;
use crate::{Client, Error, ValidatorClient};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(1);
/// It allows for two handshakes and two calls over a long round trip.
const DISCOVERY_TIMEOUT: Duration = Duration::from_secs(4);
/// A probe doubles its silent calls after each such interval.
const PROBE_HEDGE_INTERVAL: Duration = Duration::from_secs(1);
/// It covers the hedges to 256 addresses, and then [`DISCOVERY_TIMEOUT`].
const PROBE_TIMEOUT: Duration = Duration::from_secs(12);
/// The least time between two discoveries of one client.
const DISCOVERY_INTERVAL: Duration = Duration::from_secs(1);

impl Client {
    /// Runs `read` at `validator` alone, with the retries of this client's own reads. The index refers
    /// to the newest set, for which the other validators are asked after a failure.
    pub async fn read_from_validator<T, F: Future<Output = Result<T, Error>>>(
        &self,
        validator: ValidatorIndex,
        read: impl Fn(ValidatorClient) -> F,
    ) -> Result<T, Error> {
        self.get_reader().retry_attempts(|| read(self.select_validator(validator))).await
    }

    /// Learns later validator sets, also from validators with new keys, until a quorum of the newest
    /// set knows none. Without a quorum it returns once every call has failed or timed out.
    pub async fn update_validator_set(&self) {
        let reader = self.get_reader();
        reader.read_within_one_set(|| reader.query_set_changes()).await
    }
}

impl Reader {
    /// Like [`Self::retry_attempts`], for a read that needs several validators. Each attempt first waits
    /// for a permit, so that the client's own queue does not count as a validator's delay. `read` must
    /// not wait for another permit.
    pub async fn retry_read<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        self.retry_with_permits(&self.agreement_permits, read).await
    }

    /// Like [`Self::retry_read`], with a permit of `permits`.
    pub async fn retry_with_permits<T, F: Future<Output = Result<T, Error>>>(
        &self,
        permits: &Semaphore,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        let attempt = || async {
            let _permit = permits.acquire().await;
            read().await
        };
        self.retry_attempts(attempt).await
    }

    /// Repeats `read` for `read_retry_period` while it fails with [`Error::Unavailable`], and without
    /// a limit while the cause is the read budget.
    pub async fn retry_attempts<T, F: Future<Output = Result<T, Error>>>(
        &self,
        read: impl Fn() -> F,
    ) -> Result<T, Error> {
        let identity = &self.pool.identity;
        let (mut failed_at, mut delay) = (None, MIN_RETRY_DELAY);
        loop {
            let result = self.read_within_one_set(&read).await;
            if result.as_ref().is_err_and(|error| !error.is_over_budget()) {
                record_failed_attempt();
            }
            match result.inspect_err(|error| identity.last_failure.record_error(error)) {
                Err(error) if error.is_over_budget() => failed_at = None,
                Err(error @ Error::Unavailable { .. }) => {
                    let elapsed = failed_at.get_or_insert_with(Instant::now).elapsed();
                    if elapsed >= identity.config.read_retry_period {
                        return Err(error);
                    }
                    Box::pin(self.discover_validator_set()).await;
                }
                result => return result,
            }
            sleep(delay.mul_f64(rand::random_range(0.5..1.0))).await;
            delay = MAX_RETRY_DELAY.min(2 * delay);
        }
    }

    /// Runs [`Self::query_set_changes`], unless a discovery is running or has just ended.
    pub async fn discover_validator_set(&self) {
        let discovery_timeout = self.pool.identity.extend_timeout(DISCOVERY_TIMEOUT);
        {
            let mut next_discovery_at = self.next_discovery_at.lock();
            if Instant::now() < *next_discovery_at {
                return;
            }
            *next_discovery_at = Instant::now() + discovery_timeout;
        }
        self.query_set_changes().await;
        *self.next_discovery_at.lock() = Instant::now() + DISCOVERY_INTERVAL;
    }

    /// Asks every known address for set changes, until one has some or a quorum has none.
    async fn query_set_changes(&self) {
        let consortium = &self.pool.identity.consortium;
        let committee = consortium.get_committee();
        let fetch = |it| run_set_query(self.pool.select_validator(it));
        let mut calls: FuturesUnordered<_> = committee.iter_validators().map(fetch).collect();
        let discovery = async {
            let mut answer_count = 0;
            while answer_count < committee.get_quorum()
                && consortium.get_set_number() == committee.get_number()
                && let Some(result) = calls.next().await
            {
                answer_count += usize::from(result.is_ok());
            }
        };
        let _ = timeout(self.pool.identity.extend_timeout(DISCOVERY_TIMEOUT), discovery).await;
    }

    /// Asks addresses for set changes until one answers, unless a probe is running. With a positive
    /// `attempt_index`, it starts after the address that answered last.
    pub async fn probe_validator_set(&self, attempt_index: usize) {
        let Ok(mut next_index) = self.next_probe_index.try_lock() else { return };
        let validators = self.order_validators();
        let mut order = validators.clone();
        order.rotate_left(if attempt_index == 0 { 0 } else { *next_index % validators.len() });
        let mut calls = HedgedCalls::new(&self.pool, order, run_set_query);
        calls.interval = PROBE_HEDGE_INTERVAL;
        let probe = async {
            while let Some((result, client)) = calls.receive_result(1).await {
                if result.is_ok() {
                    let index = validators.iter().position(|&it| it == client.get_validator());
                    return *next_index = index.map_or(0, |index| index + 1);
                }
            }
        };
        let _ = timeout(self.pool.identity.extend_timeout(PROBE_TIMEOUT), probe).await;
    }

    /// Returns the error that stands for `errors`, which is not empty. It takes f + 1 validators to
    /// end a read at once or to prolong it without a limit.
    pub fn choose_error(&self, errors: Vec<Error>) -> Error {
        let weak_quorum = self.pool.identity.consortium.get_committee().get_weak_quorum();
        let (refusals, others): (Vec<_>, Vec<_>) =
            errors.into_iter().partition(Error::is_over_budget);
        if refusals.len() >= weak_quorum {
            record_budget_wait();
        }
        let (transient, permanent): (Vec<_>, Vec<_>) =
            others.into_iter().partition(|error| matches!(error, Error::Unavailable { .. }));
        let confirmed = [&permanent, &refusals].into_iter().filter(|it| it.len() >= weak_quorum);
        let mut ranked = confirmed.chain([&transient, &permanent, &refusals]).flatten();
        ranked.next().expect("errors is not empty").clone()
    }
}

/// Fetches the set changes of `client`'s validator. One query per validator continues after its caller's
/// timeout, so the client learns the set at any round trip.
pub(crate) async fn run_set_query(client: ValidatorClient) -> Result<(), Error> {
    let Ok(guard) = client.0.set_query_lock.clone().try_lock_owned() else {
        return client.fetch_set_changes().await;
    };
    let task = tokio::spawn(async move {
        let _guard = guard;
        client.fetch_set_changes().await
    });
    task.await.unwrap_or(Err(Error::Closed))
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;
    use std::io;
    use std::sync::Arc;

    use futures::future::BoxFuture;
    use kiravale_types::fixtures::TestConsortium;
    use parking_lot::Mutex;

    use super::*;
    use crate::{ClientConfig, Connector, Consortium, Transport};

    /// Lists the called validators. Connections to validator 0 hang, and the others are refused.
    #[derive(Default)]
    struct FailingConnector(Mutex<HashSet<ValidatorIndex>>);

    impl Connector for FailingConnector {
        fn connect<'a>(
            &'a self,
            validator: ValidatorIndex,
            _address: &'a str,
        ) -> BoxFuture<'a, io::Result<Box<dyn Transport>>> {
            self.0.lock().insert(validator);
            match validator.0 {
                0 => Box::pin(std::future::pending()),
                _ => Box::pin(async { Err(io::ErrorKind::ConnectionRefused.into()) }),
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn only_budget_refusals_of_a_weak_quorum_extend_a_timeout() {
        let fixture = TestConsortium::new(4, 1);
        let key = Arc::new(fixture.client_keys[0].clone());
        let client =
            Client::new(Consortium::new(fixture.genesis), key, ClientConfig::default()).unwrap();
        let status = tonic::Status::resource_exhausted("read budget");
        for (refusal_count, is_extended) in [(1, false), (2, true)] {
            let read = async {
                let errors =
                    (0..refusal_count).map(|it| Error::from_status(ValidatorIndex(it), &status));
                client.get_reader().choose_error(errors.collect());
                sleep(Duration::from_secs(3)).await;
            };
            assert_eq!(crate::limit_stall(Duration::from_secs(2), read).await.is_ok(), is_extended);
        }
    }

    #[tokio::test]
    async fn one_probe_for_a_later_set_passes_failed_and_silent_addresses() {
        let (fixture, connector) = (TestConsortium::new(31, 1), Arc::<FailingConnector>::default());
        let config = ClientConfig { connector: connector.clone(), ..Default::default() };
        let key = Arc::new(fixture.client_keys[0].clone());
        let client = Client::new(Consortium::new(fixture.genesis), key, config).unwrap();
        client.get_reader().probe_validator_set(0).await;
        assert_eq!(connector.0.lock().len(), 31);
    }
}
