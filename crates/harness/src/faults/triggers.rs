//! The events that a fault waits for.

use std::time::Instant;

use anyhow::{Context, Result};
use kiravale_types::Mode;
use rand_chacha::ChaCha8Rng;
use tokio::time::timeout_at;

use super::Injector;
use crate::bench::ClusterView;
use crate::workload::{Fault, Trigger};

impl Injector<'_> {
    /// Fails unless the trigger fires within its timeout and before the end of the run.
    pub(super) async fn wait_for_required_trigger(
        &self,
        fault: &Fault,
        rng: &mut ChaCha8Rng,
    ) -> Result<()> {
        let now = Instant::now();
        let timeout_time = fault.trigger_timeout_s.map(|timeout| now + timeout.0);
        let deadline = self.end.min(timeout_time.unwrap_or(self.end));
        timeout_at(deadline.into(), self.wait_for_event(fault)).await.ok().with_context(|| {
            format!("the trigger did not fire within {:.1} s", (deadline - now).as_secs_f64())
        })?;
        wait_for_trigger_delay(fault, rng).await;
        Ok(())
    }

    pub(super) async fn wait_for_trigger(&self, fault: &Fault, rng: &mut ChaCha8Rng) {
        self.wait_for_event(fault).await;
        wait_for_trigger_delay(fault, rng).await;
    }

    async fn wait_for_event(&self, fault: &Fault) {
        let Some(trigger) = fault.trigger else { return };
        if trigger == Trigger::CatchUpPercent {
            let threshold = fault.trigger_value.unwrap_or_default().as_fraction();
            let mut progress = self.catch_up_progress.subscribe();
            while !progress.recv().await.is_ok_and(|fraction| fraction >= threshold) {}
            return;
        }
        let known_count = self.setup.monitor.read_view(|view| view.epochs.len());
        let is_match = |mode| trigger == Trigger::ModeSwitchStarted || mode != Mode::Bft;
        let find_event = |view: &ClusterView| {
            view.epochs[known_count..].iter().any(|entry| is_match(entry.mode)).then_some(())
        };
        self.setup.monitor.wait_until(find_event).await;
    }
}

pub(super) async fn wait_for_trigger_delay(fault: &Fault, rng: &mut ChaCha8Rng) {
    tokio::time::sleep(fault.trigger_delay_s.unwrap_or_default().sample_duration(rng)).await;
}
