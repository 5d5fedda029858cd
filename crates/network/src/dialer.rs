//! Repeated connection attempts to one peer, at any round trip that TCP carries.
//!
//! Short timeouts make a dial fail soon, and succeed soon after an outage. They never let one succeed
//! on a slow path, so after a timeout one attempt with long timeouts runs beside the next dials.

use std::io;
use std::pin::pin;
use std::time::Duration;

use futures::future::{BoxFuture, Either, select};
use tokio::time::Instant;

use crate::socket::DialTimeouts;

/// The long attempt advances only during dials. It restarts if their starts are further apart,
/// because the peer may have closed it meanwhile.
const MAX_DIAL_INTERVAL: Duration = Duration::from_secs(8);

/// The state between the dials to one peer.
pub struct Dialer<T> {
    long_attempt: Option<BoxFuture<'static, io::Result<T>>>,
    has_timed_out: bool,
    dialed_at: Instant,
}

impl<T> Default for Dialer<T> {
    fn default() -> Self {
        Self { long_attempt: None, has_timed_out: false, dialed_at: Instant::now() }
    }
}

impl<T> Dialer<T> {
    /// Returns the result of a new attempt with [`DialTimeouts::SHORT`], unless the long attempt
    /// succeeds first. `start_attempt` must apply the timeouts. Cancellation keeps the long attempt.
    pub async fn dial_peer<F: Future<Output = io::Result<T>> + Send + 'static>(
        &mut self,
        start_attempt: impl Fn(DialTimeouts) -> F,
    ) -> io::Result<T> {
        if self.dialed_at.elapsed() > MAX_DIAL_INTERVAL {
            self.long_attempt = None;
        }
        self.dialed_at = Instant::now();
        let mut short_attempt = pin!(start_attempt(DialTimeouts::SHORT));
        let result = if self.has_timed_out {
            let start_long_attempt = || Box::pin(start_attempt(DialTimeouts::LONG)) as _;
            let long_attempt = self.long_attempt.get_or_insert_with(start_long_attempt);
            match select(&mut short_attempt, long_attempt).await {
                Either::Left((result, _)) => result,
                Either::Right((result, _)) => {
                    self.long_attempt = None;
                    match result {
                        // Only a wrong key says more than the result of the newer attempt.
                        Err(error) if error.kind() != io::ErrorKind::InvalidData => {}
                        result => return result,
                    }
                    short_attempt.await
                }
            }
        } else {
            short_attempt.await
        };
        self.has_timed_out = result.as_ref().is_err_and(|it| it.kind() == io::ErrorKind::TimedOut);
        self.long_attempt.take_if(|_| !self.has_timed_out);
        result
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::*;

    /// Returns the time until a dial succeeds. `get_duration` maps an attempt's start to its duration.
    async fn measure_dials(get_duration: impl Fn(Duration) -> Duration) -> Duration {
        let (mut dialer, start) = (Dialer::default(), Instant::now());
        let start_attempt = |timeouts: DialTimeouts| {
            let attempt = timeout(timeouts.attempt, sleep(get_duration(start.elapsed())));
            async { Ok(attempt.await?) }
        };
        while dialer.dial_peer(start_attempt).await.is_err() {
            assert!(start.elapsed() < Duration::from_secs(1000), "no dial succeeds");
        }
        start.elapsed()
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_attempt_completes_after_one_short_timeout() {
        let duration = Duration::from_secs(42);
        assert_eq!(measure_dials(|_| duration).await, DialTimeouts::SHORT.attempt + duration);
    }

    #[tokio::test(start_paused = true)]
    async fn an_attempt_from_an_outage_delays_no_later_one() {
        let outage = 31 * DialTimeouts::SHORT.attempt;
        let get_duration = |start| if start < outage { Duration::MAX } else { Duration::ZERO };
        assert_eq!(measure_dials(get_duration).await, outage);
    }
}
