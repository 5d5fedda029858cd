//! How recent this server's ledger is known to be (T6).
//!
//! The server makes linearizable reads (T5), as any client does. Once its ledger has the head of a
//! read that began at time t, it has every entry that was certified before t: it is *confirmed* at t.
//! A message that only arrives at t would prove less, because it may have waited in a buffer.
//!
//! | Answer | Needs a confirmation |
//! |---|---|
//! | An absence, a timeline, the final refusal of a key | After the call arrived |
//! | Any other read, and readiness | Within the read lease |

use std::collections::VecDeque;
use std::time::Duration;

use kiravale_client::Client;
use kiravale_consensus::{Phase, RefusalReason};
use kiravale_types::{Height, Role};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use super::{Caller, FRESH_HEAD_TIMEOUT, Handlers, ReadCall, ReadError, ReadResponse};

/// The lease is renewed this many times per duration.
const RENEWAL_COUNT: u32 = 6;
const RETRY_DELAY: Duration = Duration::from_millis(250);
const STATUS_CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Who waits for a confirmation. All waiting calls share one linearizable read.
#[derive(Clone, Copy)]
pub(in crate::api) enum Requester {
    RegisteredKey,
    /// Anyone can make such a call.
    UnknownKey,
}

pub(super) struct Freshness {
    /// `None` if the operator has opted out of the lease.
    lease_duration: Option<Duration>,
    state: Mutex<FreshnessState>,
    /// Signals a change of `requested_start`.
    demand: Notify,
    /// Signals each addition to `unreached_heads`.
    results: watch::Sender<()>,
}

struct FreshnessState {
    /// At first the time of creation, because no read is served before the start-up query (D3).
    confirmed_at: Instant,
    /// The start and the height of each read whose head the ledger may lack, oldest first.
    unreached_heads: VecDeque<(Instant, Height)>,
    /// The start of the last read.
    queried_at: Instant,
    /// When the next read is due for the calls that wait.
    requested_start: Option<Instant>,
}

impl Requester {
    /// Returns the least time between the start of a read and that of one for this requester.
    fn get_min_interval(self) -> Duration {
        match self {
            Self::RegisteredKey => Duration::from_millis(20),
            Self::UnknownKey => Duration::from_secs(1),
        }
    }
}

impl Freshness {
    pub fn new(lease_duration: Option<Duration>) -> Self {
        let (now, unreached_heads) = (Instant::now(), VecDeque::new());
        let state = FreshnessState {
            confirmed_at: now,
            unreached_heads,
            queried_at: now,
            requested_start: None,
        };
        let (demand, results) = Default::default();
        Self { lease_duration, state: Mutex::new(state), demand, results }
    }

    async fn wait_until_read_is_due(&self) {
        loop {
            let due_at = {
                let state = self.state.lock();
                let read_at = state.unreached_heads.back().map_or(state.confirmed_at, |it| it.0);
                let renewal_at = self.lease_duration.map(|it| read_at + it / RENEWAL_COUNT);
                renewal_at.into_iter().chain(state.requested_start).min()
            };
            match due_at {
                Some(time) if timeout_at(time, self.demand.notified()).await.is_err() => return,
                Some(_) => {}
                None => self.demand.notified().await,
            }
        }
    }

    /// Returns the start of a read that serves every call that waits now.
    fn begin_read(&self) -> Instant {
        let mut state = self.state.lock();
        (state.queried_at, state.requested_start) = (Instant::now(), None);
        state.queried_at
    }

    fn record_head(&self, started_at: Instant, height: Height) {
        let max_age = self.lease_duration.unwrap_or_default().max(FRESH_HEAD_TIMEOUT);
        let heads = &mut self.state.lock().unreached_heads;
        heads.retain(|&(time, other_height)| time.elapsed() < max_age && other_height < height);
        heads.push_back((started_at, height));
        self.results.send_replace(());
    }

    fn request_read(&self, requester: Requester) {
        let mut state = self.state.lock();
        let start = state.queried_at + requester.get_min_interval();
        if state.requested_start.is_none_or(|it| start < it) {
            state.requested_start = Some(start);
            self.demand.notify_one();
        }
    }
}

impl Handlers {
    /// Makes the linearizable reads with `client`, one at a time. It never returns.
    pub(in crate::api) async fn query_latest_heads(&self, client: Client) {
        let (freshness, mut is_expiry_logged) = (&self.reads.freshness, false);
        let wait_for_quorum = async |is_expected: bool| {
            while self.may_hear_quorum() != is_expected {
                sleep(STATUS_CHECK_INTERVAL).await;
            }
        };
        // A read of an earlier client, which a set change has cancelled, may have had waiting calls.
        if freshness.results.receiver_count() > 0 {
            freshness.request_read(Requester::RegisteredKey);
        }
        let syncer = self.context.ledger.get_syncer();
        loop {
            // After a crash, only such a read shows that the ledger has regained every commit.
            if !syncer.is_height_confirmed() {
                freshness.request_read(Requester::RegisteredKey);
            }
            freshness.wait_until_read_is_due().await;
            wait_for_quorum(true).await;
            let started_at = freshness.begin_read();
            let result = tokio::select! {
                result = client.get_latest_head() => result,
                // After the outage a new read is faster than the retransmissions of this one.
                () = wait_for_quorum(false) => continue,
            };
            match result {
                Ok(head) => {
                    let height = head.map_or(Height(0), |it| it.header.height);
                    freshness.record_head(started_at, height);
                    syncer.confirm_height(height);
                    is_expiry_logged = false;
                }
                Err(error) => {
                    if !self.has_lease() && !std::mem::replace(&mut is_expiry_logged, true) {
                        tracing::warn!(%error, "cannot renew the read lease, so no entry is served");
                    }
                    sleep(RETRY_DELAY).await;
                }
            }
        }
    }

    /// Waits until the ledger has every entry that is certified now.
    pub(in crate::api) async fn confirm_head(&self, requester: Requester) -> Result<(), ReadError> {
        if !self.may_hear_quorum() {
            return Err(ReadError::Unconfirmed);
        }
        let (freshness, called_at) = (&self.reads.freshness, Instant::now());
        let (mut results, mut heads) =
            (freshness.results.subscribe(), self.head_changes.subscribe());
        freshness.request_read(requester);
        let confirmation = async {
            while self.get_confirmation_time() < called_at {
                tokio::select! {
                    _ = results.changed() => {}
                    _ = heads.changed() => {}
                }
            }
        };
        timeout(FRESH_HEAD_TIMEOUT, confirmation).await.or(Err(ReadError::Unconfirmed))
    }

    /// Returns the response of `read`. One without an entry is repeated after [`Self::confirm_head`].
    pub(super) async fn confirm_absence<F: Future<Output = Result<ReadResponse, ReadError>>>(
        &self,
        call: ReadCall,
        read: impl Fn() -> F,
    ) -> Result<ReadResponse, ReadError> {
        let response = read().await?;
        if call.allow_stale || !response.entries.is_empty() {
            return Ok(response);
        }
        self.confirm_head(Requester::RegisteredKey).await?;
        read().await
    }

    /// Validators read from each other to recover, so they need no lease.
    pub(in crate::api) fn check_lease(&self, caller: Caller) -> Result<(), ReadError> {
        match self.get_lease_end(caller) {
            Some(end) if end <= Instant::now() => {
                Err(ReadError::LeaseExpired(self.get_confirmation_time().elapsed().as_secs()))
            }
            _ => Ok(()),
        }
    }

    /// Returns the first error of [`Self::check_lease`].
    pub(super) async fn wait_for_lease_expiry(&self, caller: Caller) -> ReadError {
        while let Some(end) = self.get_lease_end(caller) {
            sleep_until(end).await;
            if let Err(error) = self.check_lease(caller) {
                return error;
            }
        }
        std::future::pending().await
    }

    fn get_lease_end(&self, caller: Caller) -> Option<Instant> {
        let is_exempt = matches!(caller.role, Role::Validator(_) | Role::Candidate);
        let duration = self.reads.freshness.lease_duration.filter(|_| !is_exempt)?;
        Some(self.get_confirmation_time() + duration)
    }

    pub(in crate::api) fn has_lease(&self) -> bool {
        let duration = self.reads.freshness.lease_duration;
        duration.is_none_or(|duration| self.get_confirmation_time().elapsed() < duration)
    }

    fn get_confirmation_time(&self) -> Instant {
        let height = self.context.ledger.get_head().map_or(Height(0), |head| head.header.height);
        let mut state = self.reads.freshness.state.lock();
        while let Some(&(time, _)) = state.unreached_heads.front().filter(|it| it.1 <= height) {
            state.confirmed_at = time;
            state.unreached_heads.pop_front();
        }
        state.confirmed_at
    }

    fn may_hear_quorum(&self) -> bool {
        let status = self.context.core.get_status();
        status.phase != Phase::Starting && status.refusal != Some(RefusalReason::NoQuorum)
    }
}
