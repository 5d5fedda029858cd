//! Whether the gateway reaches a quorum, whether its key signs, and whether it is stopping.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use kiravale_client::OutageEvent;
use tokio::time::{Instant, sleep, timeout};

use crate::Context;
use crate::error::ApiError;

const START_PROBE_INTERVAL: Duration = Duration::from_secs(1);
const SIGNER_PROBE_INTERVAL: Duration = Duration::from_secs(10);
const SIGNER_RETRY_DELAY: Duration = Duration::from_secs(1);
const SIGNER_TIMEOUT: Duration = Duration::from_secs(10);
/// A tag behind its length, like every signed statement. No verifier accepts this tag.
const SIGNER_PROBE_MESSAGE: &[u8] = b"\x18kiravale/signer-probe/v1";

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Health {
    /// The first query of a quorum has not ended.
    Starting,
    Ready,
    Outage(OutageEvent),
    Stopping,
}

impl Health {
    pub fn check_readiness(&self) -> Result<(), ApiError> {
        Err(match self {
            Self::Ready => return Ok(()),
            Self::Starting => ApiError::new_unavailable("no quorum of validators has answered yet"),
            Self::Outage(event) if event.is_key_refusal() => ApiError::new_key_refused(event),
            Self::Outage(event) => ApiError::new_unavailable(event),
            Self::Stopping => ApiError::new_unavailable("the gateway is stopping"),
        })
    }
}

impl Context {
    pub(crate) fn check_readiness(&self) -> Result<(), ApiError> {
        self.signer_failure.borrow().clone().map_or(Ok(()), Err)?;
        self.health.borrow().check_readiness()
    }

    pub(crate) async fn wait_for_health(&self, is_expected: fn(&Health) -> bool) -> Health {
        let mut receiver = self.health.subscribe();
        receiver.wait_for(is_expected).await.expect("`self` holds the sender").clone()
    }

    pub(crate) async fn wait_for_stop(&self) {
        self.wait_for_health(|health| *health == Health::Stopping).await;
    }
}

pub(crate) async fn monitor_quorum(context: &Context, report_event: impl Fn(&str)) -> Infallible {
    let publish_event = |event: OutageEvent| {
        context.health.send_replace(match event {
            OutageEvent::Ongoing { .. } => Health::Outage(event.clone()),
            OutageEvent::Ended { .. } => Health::Ready,
        });
        report_event(&event.to_string());
    };
    let (started_at, mut reported_is_key_refusal) = (Instant::now(), None);
    while let Err(error) = context.client.get_latest_head().await {
        let event =
            OutageEvent::Ongoing { duration: started_at.elapsed(), cause: error.to_string() };
        if reported_is_key_refusal.replace(event.is_key_refusal()) != reported_is_key_refusal {
            publish_event(event);
        }
        sleep(START_PROBE_INTERVAL).await;
    }
    context.health.send_replace(Health::Ready);
    if reported_is_key_refusal.is_some() {
        report_event(&OutageEvent::Ended { duration: started_at.elapsed() }.to_string());
    }
    let mut events = context.client.watch_outages();
    while let Some(event) = events.next().await {
        publish_event(event);
    }
    std::future::pending().await
}

/// Signs a probe periodically, because a replica that is not ready gets no record that shows a recovery.
pub(crate) async fn monitor_signer(context: &Context, report_event: impl Fn(&str)) -> Infallible {
    loop {
        let cause = match timeout(SIGNER_TIMEOUT, context.signer.sign_message(SIGNER_PROBE_MESSAGE))
            .await
        {
            Ok(result) => result.err().map(|error| error.to_string()),
            Err(_) => Some(format!("signer failed: timeout after {SIGNER_TIMEOUT:?}")),
        };
        let failure = cause.as_ref().map(ApiError::new_unavailable);
        if context.signer_failure.send_replace(failure).is_some() != cause.is_some() {
            report_event(cause.as_deref().unwrap_or("the key signs again"));
        }
        sleep(if cause.is_some() { SIGNER_RETRY_DELAY } else { SIGNER_PROBE_INTERVAL }).await;
    }
}
