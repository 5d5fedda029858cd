//! The timeouts of a client's handshakes, which follow the measured durations of earlier ones.
//!
//! A dial must fail soon, because its caller then tries another validator. So after a timeout a task
//! makes one attempt with long timeouts, and its duration applies to all later dials of the client.

use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use kiravale_network::socket::DialTimeouts;
use kiravale_types::PublicKey;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::Instant;

/// A server closes a connection that sends no token within 5 s.
const MAX_UNUSED_DURATION: Duration = Duration::from_secs(2);

/// At most one task, which returns its stream and the time of its completion.
type LongAttempt<T> = tokio::sync::Mutex<JoinSet<io::Result<(T, Instant)>>>;
/// An address, and the key that its server must prove.
type Target = (String, Option<PublicKey>);

pub(crate) struct Dialer<T> {
    /// For each address, the duration of its last handshake, unless a later dial has timed out.
    durations: Arc<Mutex<HashMap<String, Duration>>>,
    long_attempts: Mutex<HashMap<Target, Arc<LongAttempt<T>>>>,
}

impl<T> Default for Dialer<T> {
    fn default() -> Self {
        Self { durations: Arc::default(), long_attempts: Mutex::default() }
    }
}

impl<T: Send + 'static> Dialer<T> {
    /// Returns the duration of a handshake with the nearest server, which is two round trips.
    fn get_min_duration(&self) -> Duration {
        self.durations.lock().values().copied().min().unwrap_or_default()
    }

    /// Returns the duration of the last handshake with `address`, or zero if none is measured.
    pub fn get_duration(&self, address: &str) -> Duration {
        self.durations.lock().get(address).copied().unwrap_or_default()
    }

    /// Returns the longest duration apart from those of `fault_limit` servers, or else the shortest.
    pub fn get_quorum_duration(&self, fault_limit: usize) -> Duration {
        let mut durations: Vec<_> = self.durations.lock().values().copied().collect();
        durations.sort_unstable();
        durations.get(durations.len().saturating_sub(fault_limit + 1)).copied().unwrap_or_default()
    }

    /// Returns the result of a new attempt, unless the long one succeeds first. `start_attempt` must
    /// apply the timeouts and `pinned_key`.
    pub async fn dial_server<F: Future<Output = io::Result<T>> + Send + 'static>(
        &self,
        address: &str,
        pinned_key: Option<PublicKey>,
        start_attempt: impl Fn(DialTimeouts) -> F,
    ) -> io::Result<T> {
        let measure_attempt = |timeouts| {
            let (durations, address) = (self.durations.clone(), address.to_owned());
            let (started_at, attempt) = (Instant::now(), start_attempt(timeouts));
            async move {
                let result = attempt.await;
                // A handshake that fails for the server's key has taken the same round trips.
                if result.as_ref().err().is_none_or(|it| it.kind() == io::ErrorKind::InvalidData) {
                    durations.lock().insert(address, started_at.elapsed());
                }
                result
            }
        };
        let duration = self.durations.lock().get(address).copied();
        let timeout = 2 * duration.unwrap_or_else(|| self.get_min_duration());
        let (short, long) = (DialTimeouts::SHORT, DialTimeouts::LONG);
        let timeouts = DialTimeouts {
            connect: timeout.clamp(short.connect, long.connect),
            attempt: timeout.clamp(short.attempt, long.attempt),
        };
        let slot =
            self.long_attempts.lock().entry((address.to_owned(), pinned_key)).or_default().clone();
        let result = tokio::select! {
            result = measure_attempt(timeouts) => result,
            Some(stream) = take_stream(&slot) => Ok(stream),
        };
        let has_timed_out = result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::TimedOut);
        if has_timed_out {
            self.durations.lock().retain(|key, value| key != address || Some(*value) != duration);
        }
        // A concurrent dial that holds the lock does this at its own end.
        if let Ok(mut tasks) = slot.try_lock() {
            if !has_timed_out {
                *tasks = JoinSet::new();
            } else if tasks.is_empty() {
                tasks.spawn(measure_attempt(long).map_ok(|stream| (stream, Instant::now())));
            }
        }
        result
    }
}

/// Waits for the long attempt, and returns its stream unless the server may have closed that.
async fn take_stream<T: 'static>(slot: &LongAttempt<T>) -> Option<T> {
    let (stream, opened_at) = slot.lock().await.join_next().await?.ok()?.ok()?;
    (opened_at.elapsed() <= MAX_UNUSED_DURATION).then_some(stream)
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    async fn dial_server(dialer: &Dialer<()>, address: &str, duration: Duration) -> io::Result<()> {
        let start_attempt = |timeouts: DialTimeouts| async move {
            Ok(timeout(timeouts.attempt, sleep(duration)).await?)
        };
        dialer.dial_server(address, None, start_attempt).await
    }

    #[tokio::test(start_paused = true)]
    async fn one_timeout_lets_later_dials_to_all_distant_servers_succeed() {
        let (dialer, duration) = (Dialer::default(), Duration::from_secs(12));
        dial_server(&dialer, "a", duration).await.unwrap_err();
        sleep(2 * duration).await;
        dial_server(&dialer, "b", duration).await.unwrap();
        dial_server(&dialer, "near", Duration::ZERO).await.unwrap();
        dial_server(&dialer, "a", duration).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_with_an_unknown_key_is_measured() {
        let (dialer, duration) = (Dialer::<()>::default(), Duration::from_secs(1));
        let refuse_key = |_| async move {
            sleep(duration).await;
            Err(io::ErrorKind::InvalidData.into())
        };
        dialer.dial_server("a", None, refuse_key).await.unwrap_err();
        assert_eq!(dialer.get_duration("a"), duration);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_server_does_not_extend_the_timeouts_for_others() {
        let (dialer, duration) = (Dialer::default(), Duration::from_secs(40));
        dial_server(&dialer, "near", Duration::ZERO).await.unwrap();
        dial_server(&dialer, "slow", duration).await.unwrap_err();
        sleep(2 * duration).await;
        let started_at = Instant::now();
        dial_server(&dialer, "silent", Duration::MAX).await.unwrap_err();
        assert_eq!(started_at.elapsed(), DialTimeouts::SHORT.attempt);
    }
}
