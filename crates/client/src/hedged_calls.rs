//! The concurrent calls of one read. A failed or silent call starts others. A response that is
//! arriving is kept, and one further validator at a time may prove faster.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::Pin;
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use kiravale_types::ValidatorIndex;
use tokio::time::{Instant, timeout};

use crate::progress::Progress;
use crate::read_retries::run_set_query;
use crate::validator_client::ConnectionPool;
use crate::{Error, ValidatorClient};

/// A transfer is hedged once in this many intervals of `response_timeout`, first after half as many.
const TRANSFER_HEDGE_INTERVAL_COUNT: u32 = 8;
/// While a call is running, the validators that were unavailable are called once in this many intervals.
const REPEAT_INTERVAL_COUNT: u32 = 4;

/// Yields at most one error and one success per validator. One that was unavailable is called again while
/// another call is running, because that can last for minutes, and need not be honest.
pub(crate) struct HedgedCalls<'a, R, F> {
    pool: &'a ConnectionPool,
    read: R,
    /// The validators to call next.
    queue: VecDeque<ValidatorIndex>,
    /// So many at the front of `queue` have had no call. The others had one that was canceled.
    uncalled_count: usize,
    calls: Vec<Call<F>>,
    /// The validators whose only result is [`Error::Unavailable`].
    failed_validators: Vec<ValidatorIndex>,
    /// To servers with unknown keys. A later set ends the read, which then waits for no silent validator.
    set_queries: FuturesUnordered<BoxFuture<'static, Result<(), Error>>>,
    started_at: Instant,
    /// The time after which silent calls are hedged. The default is `response_timeout`.
    pub interval: Duration,
    interval_count: u32,
    /// The `interval_count` from which a transfer is hedged.
    next_hedge_interval: u32,
}

struct Call<F> {
    client: ValidatorClient,
    future: Pin<Box<F>>,
    progress: Progress,
    /// Whether its validator has yielded an error.
    is_repeated: bool,
    /// If its connection may have been dead before the read began, the time from which silence shows that.
    silence_deadline: Option<Instant>,
}

impl<'a, T, R: Fn(ValidatorClient) -> F, F: Future<Output = Result<T, Error>>>
    HedgedCalls<'a, R, F>
{
    pub fn new(pool: &'a ConnectionPool, validators: Vec<ValidatorIndex>, read: R) -> Self {
        let (uncalled_count, queue, started_at) =
            (validators.len(), validators.into(), Instant::now());
        Self {
            pool,
            read,
            queue,
            uncalled_count,
            calls: Vec::new(),
            failed_validators: Vec::new(),
            set_queries: FuturesUnordered::new(),
            started_at,
            interval: pool.identity.config.response_timeout,
            interval_count: 0,
            next_hedge_interval: TRANSFER_HEDGE_INTERVAL_COUNT / 2,
        }
    }

    /// Keeps at least `needed_count` calls running, and returns the next result, or `None` once every
    /// validator has given one.
    pub async fn receive_result(
        &mut self,
        needed_count: usize,
    ) -> Option<(F::Output, ValidatorClient)> {
        let call_count = self.calls.iter().filter(|call| !call.is_repeated).count();
        self.start_calls(needed_count.saturating_sub(call_count));
        while self.has_first_call() {
            self.start_calls(usize::from(self.calls.is_empty()));
            let next_result = poll_fn(|context| {
                while let Poll::Ready(Some(_)) = self.set_queries.poll_next_unpin(context) {}
                for index in 0..self.calls.len() {
                    let Call { future, progress, .. } = &mut self.calls[index];
                    if let Poll::Ready(result) =
                        progress.measure_poll(|| future.as_mut().poll(context))
                    {
                        *progress = Progress::default();
                        return Poll::Ready((result, self.calls.remove(index).client.clone()));
                    }
                }
                Poll::Pending
            });
            match timeout(self.interval, next_result).await {
                Ok((result, client)) => {
                    if result.as_ref().is_err_and(Error::is_unknown_server_key) {
                        self.set_queries.push(run_set_query(client.clone()).boxed());
                    }
                    if self.record_result(client.get_validator(), result.as_ref().err()) {
                        return Some((result, client));
                    }
                }
                Err(_) => self.hedge_calls(needed_count),
            }
        }
        None
    }

    /// Returns whether a validator has yet to give its first result.
    fn has_first_call(&self) -> bool {
        self.calls.iter().any(|call| !call.is_repeated)
            || self.queue.iter().any(|validator| !self.failed_validators.contains(validator))
    }

    /// Returns whether to yield the result, which a repeated failure is not.
    fn record_result(&mut self, validator: ValidatorIndex, error: Option<&Error>) -> bool {
        let has_failed = self.failed_validators.contains(&validator);
        self.failed_validators.retain(|&it| it != validator);
        if error.is_some_and(|it| matches!(it, Error::Unavailable { .. })) {
            self.failed_validators.push(validator);
        }
        // A hedge that has failed tells nothing about the transfer, so the next one does not wait.
        if error.is_some() && self.interval_count >= TRANSFER_HEDGE_INTERVAL_COUNT / 2 {
            self.next_hedge_interval = self.interval_count;
        }
        !has_failed || error.is_none()
    }

    pub fn start_calls(&mut self, count: usize) {
        self.uncalled_count = self.uncalled_count.saturating_sub(count);
        for validator in self.queue.drain(..count.min(self.queue.len())) {
            let client = self.pool.select_validator(validator);
            let min_silence = client.0.get_handshake_duration();
            let is_connection_unchecked =
                self.interval_count == 0 || self.started_at.elapsed() < min_silence;
            let silence_deadline = is_connection_unchecked.then(|| Instant::now() + min_silence);
            if !is_connection_unchecked {
                client.0.retire_silent_channel(self.started_at);
            }
            let (future, progress) = (Box::pin((self.read)(client.clone())), Progress::default());
            let is_repeated = self.failed_validators.contains(&validator);
            self.calls.push(Call { client, future, progress, is_repeated, silence_deadline });
        }
    }

    /// Cancels the running calls. Their validators are called again after the others.
    pub fn requeue_calls(&mut self) {
        self.queue.extend(self.calls.drain(..).map(|call| call.client.get_validator()));
    }

    fn hedge_calls(&mut self, needed_count: usize) {
        self.interval_count += 1;
        self.calls.iter_mut().for_each(|call| call.progress.end_interval());
        self.cancel_redundant_calls(needed_count);
        // A call that shares its connection with large responses may be queued behind them.
        let interval = self.interval;
        let is_busy = |call: &&Call<F>| {
            call.progress.is_transferring() || call.client.0.has_transferred_within(interval)
        };
        let transfer_count = self.calls.iter().filter(is_busy).count();
        let mut hedge_count = 0;
        if transfer_count < needed_count {
            hedge_count = self.calls.len() - transfer_count;
        } else if transfer_count == needed_count
            && self.interval_count >= self.next_hedge_interval
            && self.calls.iter().filter(is_busy).any(|it| it.client.0.try_start_hedge(2 * interval))
        {
            hedge_count = 1;
            self.next_hedge_interval = self.interval_count + TRANSFER_HEDGE_INTERVAL_COUNT;
        }
        if hedge_count > self.queue.len() {
            let dead_calls = self.calls.extract_if(.., |call| {
                call.silence_deadline.is_some_and(|deadline| deadline <= Instant::now())
                    && call.progress.total_bytes == 0
                    && call.client.0.retire_silent_channel(self.started_at)
            });
            self.queue.extend(dead_calls.map(|call| call.client.get_validator()));
        }
        self.start_calls(hedge_count);
        if self.interval_count.is_multiple_of(REPEAT_INTERVAL_COUNT) {
            self.repeat_failed_calls();
        }
    }

    /// It does nothing while a validator is left that has had no call.
    fn repeat_failed_calls(&mut self) {
        if self.uncalled_count > 0 {
            return;
        }
        for validator in self.failed_validators.clone() {
            let is_running = self.calls.iter().any(|it| it.client.get_validator() == validator);
            if !is_running && !self.queue.contains(&validator) {
                self.queue.push_front(validator);
                self.start_calls(1);
            }
        }
    }

    /// Keeps the `needed_count` most advanced transfers, and those that are faster than one of them.
    fn cancel_redundant_calls(&mut self, needed_count: usize) {
        self.calls
            .sort_by_key(|it| Reverse((it.progress.is_transferring(), it.progress.total_bytes)));
        for index in (needed_count..self.calls.len()).rev() {
            let progress = &self.calls[index].progress;
            if self.calls[..needed_count].iter().all(|it| progress.is_redundant(&it.progress)) {
                self.queue.push_back(self.calls.remove(index).client.get_validator());
            }
        }
    }
}

impl<F> Drop for Call<F> {
    fn drop(&mut self) {
        if self.progress.is_long_transfer() {
            self.client.0.retire_channel();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use kiravale_types::fixtures::TestConsortium;
    use tokio::time::sleep;

    use super::*;
    use crate::progress::record_received_bytes;
    use crate::{Client, ClientConfig, Consortium};

    /// Of ten validators, the first `trickling_count` trickle, and the next gives `status` for 8 s. The read
    /// needs that one's answer besides those of all later ones.
    async fn check_read_ends(trickling_count: u16, chunk_bytes: usize, status: tonic::Status) {
        let fixture = TestConsortium::new(10, 1);
        let key = Arc::new(fixture.client_keys[0].clone());
        let client =
            Client::new(Consortium::new(fixture.genesis), key, ClientConfig::default()).unwrap();
        let (status, recovery_at) = (&status, Instant::now() + Duration::from_secs(8));
        let read = |client: ValidatorClient| async move {
            let validator = client.get_validator();
            if validator.0 < trickling_count {
                loop {
                    record_received_bytes(chunk_bytes);
                    sleep(Duration::from_millis(500)).await;
                }
            }
            match validator.0 == trickling_count && Instant::now() < recovery_at {
                true => Err(Error::from_status(validator, status)),
                false => Ok(()),
            }
        };
        let validators = (0..10).map(ValidatorIndex).collect();
        let mut calls = HedgedCalls::new(&client.get_reader().pool, validators, read);
        calls.start_calls(10);
        let (mut missing_count, mut error_count) = (usize::from(10 - trickling_count), 0);
        let receive_answers = async {
            while missing_count > 0 {
                match calls.receive_result(missing_count).await.unwrap().0 {
                    Ok(()) => missing_count -= 1,
                    Err(_) => error_count += 1,
                }
            }
        };
        timeout(Duration::from_secs(20), receive_answers).await.expect("a trickle holds the read");
        assert_eq!(error_count, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn several_trickles_do_not_prevent_the_repetition_of_a_failed_call() {
        for trickling_count in 1..=3 {
            check_read_ends(trickling_count, 8 << 10, tonic::Status::unavailable("restarting"))
                .await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_failed_call_is_repeated_beside_a_silent_one() {
        check_read_ends(1, 0, tonic::Status::unavailable("restarting")).await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_refusal_for_the_read_budget_is_repeated_during_a_trickle() {
        check_read_ends(1, 8 << 10, tonic::Status::resource_exhausted("read budget")).await;
    }
}
