//! Whether the gateway reaches a quorum, and whether it is stopping.

use std::convert::Infallible;
use std::time::Duration;

use futures::StreamExt;
use kiravale_client::OutageEvent;
use tokio::time::{Instant, sleep};

use crate::Context;
use crate::error::ApiError;

const START_PROBE_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Clone, PartialEq, Eq)]
pub(crate) enum Health {
    /// The first query of a quorum has not ended.
    Starting,
    Ready,
    /// The value describes the cause.
    Outage(String),
    Stopping,
}

impl Health {
    pub fn check_readiness(&self) -> Result<(), ApiError> {
        Err(ApiError::new_unavailable(match self {
            Self::Ready => return Ok(()),
            Self::Starting => "no quorum of validators has answered yet",
            Self::Outage(cause) => cause,
            Self::Stopping => "the gateway is stopping",
        }))
    }
}

impl Context {
    pub(crate) async fn wait_for_health(&self, is_expected: fn(&Health) -> bool) -> Health {
        let mut receiver = self.health.subscribe();
        receiver.wait_for(is_expected).await.expect("`self` holds the sender").clone()
    }

    pub(crate) async fn wait_for_stop(&self) {
        self.wait_for_health(|health| *health == Health::Stopping).await;
    }
}

pub(crate) async fn monitor_quorum(
    context: &Context,
    report_outage: impl Fn(&OutageEvent),
) -> Infallible {
    let publish_event = |event: OutageEvent| {
        context.health.send_replace(match event {
            OutageEvent::Ongoing { .. } => Health::Outage(event.to_string()),
            OutageEvent::Ended { .. } => Health::Ready,
        });
        report_outage(&event);
    };
    let (started_at, mut has_failed) = (Instant::now(), false);
    while let Err(error) = context.client.get_latest_head().await {
        if !std::mem::replace(&mut has_failed, true) {
            let (duration, cause) = (started_at.elapsed(), error.to_string());
            publish_event(OutageEvent::Ongoing { duration, cause });
        }
        sleep(START_PROBE_INTERVAL).await;
    }
    context.health.send_replace(Health::Ready);
    if has_failed {
        report_outage(&OutageEvent::Ended { duration: started_at.elapsed() });
    }
    let mut events = context.client.watch_outages();
    while let Some(event) = events.next().await {
        publish_event(event);
    }
    std::future::pending().await
}
