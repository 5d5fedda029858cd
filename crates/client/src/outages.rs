//! Distinguishes an outage from an idle ledger, which a stream of entries cannot do.

use std::fmt;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::{self, BoxStream};
use tokio::time::{Instant, sleep};

use crate::tasks::run_in_task;
use crate::{Client, limit_stall};

/// The time between two linearizable reads.
const CHECK_INTERVAL: Duration = Duration::from_secs(10);
/// It exceeds the default `read_retry_period`, so that a read which fails reports its cause.
const CHECK_TIMEOUT: Duration = Duration::from_secs(15);
/// The delay before the next check during an outage.
const RETRY_DELAY: Duration = Duration::from_secs(1);
/// The least time between two [`OutageEvent::Ongoing`].
const REPORT_INTERVAL: Duration = Duration::from_secs(60);

/// An item of [`Client::watch_outages`].
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum OutageEvent {
    /// The ledger may have entries that this client cannot see.
    Ongoing {
        /// The time since the last linearizable read.
        duration: Duration,
        /// Why the last linearizable read failed.
        cause: String,
    },
    /// A quorum has confirmed its head again.
    Ended {
        /// The length of the outage.
        duration: Duration,
    },
}

struct OutageWatcher {
    client: Client,
    confirmed_at: Instant,
    /// During an outage, the time of its last event.
    reported_at: Option<Instant>,
}

impl Client {
    /// Reports within 35 s that no quorum answers, again once a minute, and when one does. Poll it
    /// beside [`Client::follow`] or [`Client::subscribe`], which wait without a limit.
    pub fn watch_outages(&self) -> BoxStream<'static, OutageEvent> {
        let watcher =
            OutageWatcher { client: self.clone(), confirmed_at: Instant::now(), reported_at: None };
        // In a task, a pause of the consumer does not count as a timeout.
        let events = stream::unfold(watcher, |mut watcher| async move {
            run_in_task(async move { Ok((watcher.wait_for_event().await, watcher)) }).await.ok()
        });
        events.boxed()
    }
}

impl OutageEvent {
    /// Returns whether the cause is that validators refuse the client's key, which is then revoked or
    /// unknown, or its machine's clock is wrong.
    pub fn is_key_refusal(&self) -> bool {
        let Self::Ongoing { cause, .. } = self else { return false };
        // A server's own text follows this prefix of `Error::Unauthenticated`.
        let after_index = cause.strip_prefix("validator ").and_then(|it| it.split_once(' '));
        after_index.is_some_and(|(_, text)| text.starts_with("refused the access token"))
    }
}

impl OutageWatcher {
    async fn wait_for_event(&mut self) -> OutageEvent {
        loop {
            sleep(if self.reported_at.is_some() { RETRY_DELAY } else { CHECK_INTERVAL }).await;
            let (result, duration) = (self.check_quorum().await, self.confirmed_at.elapsed());
            match result {
                Ok(()) => {
                    self.confirmed_at = Instant::now();
                    if self.reported_at.take().is_some() {
                        return OutageEvent::Ended { duration };
                    }
                }
                Err(_) if self.reported_at.is_some_and(|it| it.elapsed() < REPORT_INTERVAL) => {}
                Err(cause) => {
                    self.reported_at = Some(Instant::now());
                    return OutageEvent::Ongoing { duration, cause };
                }
            }
        }
    }

    /// A higher head shows no quorum, because one server can serve or replay it.
    async fn check_quorum(&self) -> Result<(), String> {
        match limit_stall(CHECK_TIMEOUT, self.client.get_latest_head()).await {
            Ok(result) => result.map(drop).map_err(|error| error.to_string()),
            Err(_) => Err(format!("timeout after {CHECK_TIMEOUT:?}")),
        }
    }
}

impl fmt::Display for OutageEvent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Ongoing { cause, .. } if self.is_key_refusal() => write!(
                formatter,
                "validators refuse this key, so newer entries may be missing; retrying ({cause})"
            ),
            Self::Ongoing { duration, cause } => write!(
                formatter,
                "no quorum of validators has answered for {} s, so newer entries may be missing; \
                 retrying ({cause})",
                duration.as_secs()
            ),
            Self::Ended { duration } => {
                write!(
                    formatter,
                    "a quorum of validators answers again, after {} s",
                    duration.as_secs()
                )
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use kiravale_types::ValidatorIndex;

    use super::*;
    use crate::Error;

    #[test]
    fn no_message_of_a_server_makes_an_outage_a_key_refusal() {
        let is_key_refusal = |error: &Error| {
            let cause = error.to_string();
            OutageEvent::Ongoing { duration: Duration::ZERO, cause }.is_key_refusal()
        };
        let validator = ValidatorIndex(12);
        let refusal = Error::Unauthenticated { validator, message: "revoked".into() };
        assert!(is_key_refusal(&refusal));
        assert!(!is_key_refusal(&Error::new_unavailable(validator, refusal)));
    }
}
