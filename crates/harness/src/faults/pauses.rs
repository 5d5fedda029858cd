//! The faults that pause a validator repeatedly: `flap` and `slow_cpu`.

use std::time::{Duration, Instant};

use anyhow::Result;
use kiravale_types::{Mode, ValidatorIndex};
use rand_chacha::ChaCha8Rng;
use tokio::time::{sleep, timeout_at};

use super::triggers::wait_for_trigger_delay;
use super::{Injector, sleep_until};
use crate::report::read_cpu_time;
use crate::workload::{Fault, SecondsRange, Trigger};

/// How long a throttled validator runs before its CPU time is read again.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);
/// The unused time that a throttled validator may accumulate, as in a cgroup's period.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

impl Injector<'_> {
    pub(super) async fn flap_validator(
        &self,
        fault: &Fault,
        validator: ValidatorIndex,
        (down_s, up_s): (SecondsRange, Option<SecondsRange>),
        end: Instant,
        mut rng: ChaCha8Rng,
    ) -> Result<()> {
        // Only a pause makes the cluster leave optimistic mode, so being in it starts the cycle.
        let mode = self.setup.monitor.read_view(|view| view.epochs.last().map(|entry| entry.mode));
        if fault.trigger == Some(Trigger::OptimisticModeEntered) && mode != Some(Mode::Bft) {
            wait_for_trigger_delay(fault, &mut rng).await;
        } else if fault.trigger.is_some() {
            self.wait_for_required_trigger(fault, &mut rng).await?;
        }
        while Instant::now() < end {
            let resume_time = end.min(Instant::now() + down_s.sample_duration(&mut rng));
            self.setup.environment.pause_during(&[validator], sleep_until(resume_time)).await?;
            let wait_while_up = async {
                match up_s.filter(|_| fault.trigger.is_none()) {
                    Some(up_s) => sleep(up_s.sample_duration(&mut rng)).await,
                    None => self.wait_for_trigger(fault, &mut rng).await,
                }
            };
            _ = timeout_at(end.into(), wait_while_up).await;
        }
        Ok(())
    }

    /// Pauses the validator whenever it has used more than its share of CPU time, which needs no
    /// privilege, unlike a cgroup.
    pub(super) async fn throttle_validator(
        &self,
        validator: ValidatorIndex,
        percent: f64,
        end: Instant,
    ) -> Result<()> {
        let environment = self.setup.environment;
        let normal_cores = self.setup.monitor.read_view(|view| view.compute_cpu_cores(validator));
        let allowed_cores = normal_cores * percent / 100.0;
        let read_time =
            || environment.get_cluster().get_process_id(validator).and_then(read_cpu_time);
        let (mut previous, mut debt_s) = ((Instant::now(), read_time()), 0.0);
        while Instant::now() < end {
            sleep(THROTTLE_INTERVAL).await;
            let current = (Instant::now(), read_time());
            let used = current.1.zip(previous.1).and_then(|(now, before)| now.checked_sub(before));
            debt_s += used.unwrap_or_default().as_secs_f64();
            debt_s -= allowed_cores * (current.0 - previous.0).as_secs_f64();
            debt_s = debt_s.max(-allowed_cores * THROTTLE_PERIOD.as_secs_f64());
            previous = current;
            if debt_s > 0.0 {
                let pause = Duration::try_from_secs_f64(debt_s / allowed_cores);
                let pause = pause.unwrap_or(Duration::MAX).min(end - current.0);
                environment.pause_during(&[validator], sleep(pause)).await?;
            }
        }
        Ok(())
    }
}
