//! Linearizable reads (T5): the head that a quorum confirms, and the confirmation of an absence.

use std::sync::Arc;

use kiravale_types::{CertifiedHead, Height};
use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};

use crate::hedged_calls::HedgedCalls;
use crate::reads::{Reader, get_height};
use crate::tasks::run_in_task;
use crate::{Error, ValidatorClient};

/// A validator serves 128 streams per connection, so these never occupy all.
const MAX_HEAD_QUERY_COUNT: usize = 48;

/// The state of one client's linearizable reads.
pub(crate) struct LatestHead {
    /// The highest result so far. No later read returns a lower head.
    head: Mutex<Option<Arc<CertifiedHead>>>,
    /// `head` covers every entry that was certified before this time.
    confirmed_at: Mutex<Option<Instant>>,
    /// After a query, every validator, so that the next one needs no handshake.
    quorum_clients: Mutex<Vec<ValidatorClient>>,
    /// Without a quorum these are held until a timeout, while other reads still succeed.
    permits: Semaphore,
}

impl Default for LatestHead {
    fn default() -> Self {
        let (head, confirmed_at, quorum_clients) = Default::default();
        Self { head, confirmed_at, quorum_clients, permits: Semaphore::new(MAX_HEAD_QUERY_COUNT) }
    }
}

impl LatestHead {
    pub fn get_head(&self) -> Option<Arc<CertifiedHead>> {
        self.head.lock().clone()
    }
}

impl Reader {
    /// Returns the highest head among the answers of q validators. The calls that wait for a permit
    /// share the result of any query that began after them.
    pub async fn get_latest_head(self: &Arc<Self>) -> Result<Option<Arc<CertifiedHead>>, Error> {
        let (reader, called_at) = (self.clone(), Instant::now());
        run_in_task(async move {
            let latest = &reader.latest_head;
            let query = || async {
                let is_confirmed = *latest.confirmed_at.lock() > Some(called_at);
                if is_confirmed { Ok(()) } else { reader.query_latest_heads().await }
            };
            reader.retry_with_permits(&latest.permits, query).await?;
            Ok(latest.get_head())
        })
        .await
    }

    /// Makes later reads reflect every entry that is certified now, unless `allow_stale` is set.
    pub async fn confirm_head(self: &Arc<Self>) -> Result<(), Error> {
        if !self.pool.identity.config.allow_stale {
            self.get_latest_head().await?;
        }
        Ok(())
    }

    /// Returns the result of `read`, which must reflect [`Self::get_min_height`]. One that `is_absent`
    /// counts only after [`Self::confirm_head`]. Any other proves itself, and so needs no quorum.
    pub async fn confirm_absence<T, F: Future<Output = Result<T, Error>>>(
        self: &Arc<Self>,
        read: impl Fn() -> F,
        is_absent: impl Fn(&T) -> bool,
    ) -> Result<T, Error> {
        let min_height = self.get_min_height();
        let result = read().await?;
        if !is_absent(&result) {
            return Ok(result);
        }
        self.confirm_head().await?;
        if self.get_min_height() == min_height { Ok(result) } else { read().await }
    }

    async fn query_latest_heads(&self) -> Result<(), Error> {
        let (committee, started_at) =
            (self.pool.identity.consortium.get_committee(), Instant::now());
        let clients = committee.iter_validators().map(|it| self.pool.select_validator(it));
        *self.latest_head.quorum_clients.lock() = clients.collect();
        let read = |client: ValidatorClient| async move { client.get_latest_head().await };
        let mut calls = HedgedCalls::new(&self.pool, committee.iter_validators().collect(), read);
        calls.start_calls(committee.get_size());
        let (mut heads, mut responders, mut errors) = (Vec::new(), Vec::new(), Vec::new());
        while heads.len() < committee.get_quorum() {
            let result = calls.receive_result(committee.get_quorum() - heads.len()).await;
            match result.expect("at most f calls have failed") {
                (Ok(head), client) => {
                    heads.push(head);
                    responders.push(client);
                }
                (Err(error), _) => errors.push(error),
            }
            if errors.len() > committee.get_fault_limit() {
                // Failed handshakes precede the responses that reveal a later set or refuse the key.
                let collect_errors = async {
                    while let Some((result, _)) = calls.receive_result(1).await {
                        errors.extend(result.err());
                    }
                };
                let _ = timeout(self.pool.identity.config.response_timeout, collect_errors).await;
                return Err(match self.choose_error(errors) {
                    Error::Unavailable { validator, message } => {
                        let quorum = committee.get_quorum();
                        let cause =
                            format!("{message}; a linearizable read needs {quorum} validators");
                        Error::new_unavailable(validator, cause)
                    }
                    error => error,
                });
            }
        }
        self.prefer_responders(responders);
        let mut latest = self.latest_head.head.lock();
        *latest =
            heads.into_iter().flatten().chain(latest.take()).max_by_key(|it| it.header.height);
        let mut confirmed_at = self.latest_head.confirmed_at.lock();
        *confirmed_at = Some(started_at).max(*confirmed_at);
        Ok(())
    }

    /// Returns the height of the last linearizable read.
    pub fn get_min_height(&self) -> Height {
        get_height(&self.latest_head.head.lock())
    }
}
