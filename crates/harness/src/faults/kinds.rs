//! What each kind of fault does to its validators, from its injection to its end.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use futures::future::try_join_all;
use kiravale_ledger::emulate_power_loss;
use kiravale_node::FaultSettings;
use kiravale_types::{Mode, ValidatorIndex};
use rand_chacha::ChaCha8Rng;
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout_at};

use super::environment::Effect;
use super::links::{LinkChange, LinkFault};
use super::storage::{PartialCopy, create_sibling_directory, replace_state};
use super::{ActiveFault, Injector, run_for_each, sleep_until, wait_for_trigger_delay};
use crate::report::read_cpu_time;
use crate::workload::{Fault, FaultKind, SecondsRange, Selector, Trigger, Workload};

const DELAY_STEP_INTERVAL: Duration = Duration::from_millis(250);
/// How long a throttled validator runs before its CPU time is read again.
const THROTTLE_INTERVAL: Duration = Duration::from_millis(10);
/// The unused time that a throttled validator may accumulate, as in a cgroup's period.
const THROTTLE_PERIOD: Duration = Duration::from_millis(100);

/// Copies of the validators' state, each with the entry count that it holds at least.
pub(super) type Backups = BTreeMap<ValidatorIndex, (TempDir, u64)>;

impl Injector<'_> {
    /// Injects the fault, and undoes it at its end, except that stopped validators stay stopped.
    pub(super) async fn hold_fault(
        &self,
        active: &mut ActiveFault<'_>,
        backups: Option<&Backups>,
    ) -> Result<()> {
        let (environment, topology) = (self.setup.environment, &self.setup.workload.topology);
        let (targets, end) = (active.targets.clone(), active.end);
        let build_link_effect = |change| -> Result<Effect> {
            let get_site = |selector: &Selector| match selector {
                Selector::Site(name) => Some(topology.find_site(name)),
                _ => None,
            };
            let sites = active.fault.target.iter().filter_map(get_site);
            let client_sites = sites.collect::<Result<_>>()?;
            Ok(Effect::Links(LinkFault { validators: targets.clone(), client_sites, change }))
        };
        let effect = match &active.fault.kind {
            FaultKind::Crash {}
            | FaultKind::PowerLoss { .. }
            | FaultKind::EmptyDisk {}
            | FaultKind::OldDisk { .. } => return self.hold_stopped(active, backups).await,
            FaultKind::Pause {} => {
                return environment.pause_during(&targets, sleep_until(end)).await;
            }
            FaultKind::Flap { down_s, up_s } => {
                let create_flap = |&validator| {
                    let rng = rand::SeedableRng::from_rng(&mut active.rng);
                    self.flap_validator(active.fault, validator, (*down_s, *up_s), end, rng)
                };
                return try_join_all(targets.iter().map(create_flap)).await.map(drop);
            }
            FaultKind::SlowCpu { cpu_percent_of_normal_use: percent } => {
                let throttle = |&validator| self.throttle_validator(validator, percent.0, end);
                return try_join_all(targets.iter().map(throttle)).await.map(drop);
            }
            FaultKind::SlowNetwork { added_delay_ms, final_added_delay_ms, loss_percent } => {
                let rise_ms = final_added_delay_ms.unwrap_or(*added_delay_ms).0 - added_delay_ms.0;
                let build_effect = |fraction: f64| {
                    let delay_ms = added_delay_ms.0 + rise_ms * fraction;
                    build_link_effect(LinkChange::SlowSending {
                        delay_ms,
                        loss_percent: loss_percent.0,
                    })
                };
                return self.hold_changing_effect(build_effect, end).await;
            }
            FaultKind::RotateKey {} => {
                for &validator in &targets {
                    self.rotate_key(validator).await?;
                }
                return Ok(());
            }
            FaultKind::EditHistory { .. } => return self.hold_edit(active).await,
            FaultKind::Byzantine(keys) => return self.hold_behavior(active, keys).await,
            FaultKind::Partition { one_way } => {
                build_link_effect(LinkChange::Partition { is_one_way: *one_way })?
            }
            FaultKind::DegradeLinks { peer_sites, added_round_trip_ms, loss_percent } => {
                let names = peer_sites.as_ref().unwrap_or(&topology.sites).iter();
                build_link_effect(LinkChange::Degrade {
                    peer_sites: names
                        .map(|name| topology.find_site(name))
                        .collect::<Result<_>>()?,
                    delay_ms: added_round_trip_ms.0 / 2.0,
                    loss_percent: loss_percent.0,
                })?
            }
            FaultKind::SlowDisk { fsync_delay_ms } => {
                let delay = fsync_delay_ms.as_milliseconds();
                build_settings_effect(targets, move |_, settings| {
                    settings.disk.fsync_delay += delay
                })
            }
            FaultKind::ClockSkew { offset_s } => {
                let (offset_count, target_count) = (offset_s.len(), targets.len());
                ensure!(
                    offset_count == target_count || offset_count == 1,
                    "offset_s has {offset_count} elements for {target_count} targets"
                );
                let offset_s = offset_s.clone();
                build_settings_effect(targets, move |index, settings| {
                    settings.clock_offset_ms += (offset_s[index % offset_count] * 1e3) as i64;
                })
            }
            kind => bail!("validators cannot perform {}", kind.get_name()),
        };
        self.hold_effect(effect, end).await
    }

    pub(super) async fn hold_effect(&self, effect: Effect, end: Instant) -> Result<()> {
        let id = self.setup.environment.add_effect(effect)?;
        sleep_until(end).await;
        self.setup.environment.replace_effect(id, None)
    }

    /// For each injection of `old_disk`, resolves the target and copies its state at the time from
    /// which the load adds `backup_age_bytes` of payload until that injection.
    pub(super) async fn create_backups(
        &self,
        fault_index: usize,
        fault: &Fault,
        output: mpsc::UnboundedSender<Backups>,
    ) -> Result<()> {
        let FaultKind::OldDisk { backup_age_bytes } = fault.kind else { return Ok(()) };
        let mut rng = self.setup.workload.derive_rng("backups", fault_index);
        // The injections overlap, so each needs other validators.
        let mut earlier_targets = Vec::new();
        for repeat_index in 0..fault.repeat_count.unwrap_or(1) {
            let at = fault.at_s.0 + fault.repeat_interval_s.unwrap_or_default().0 * repeat_index;
            let offset = find_backup_time(self.setup.workload, at, backup_age_bytes);
            sleep_until(self.end.min(self.setup.start + offset)).await;
            let mut backups = Backups::new();
            for validator in self.resolve_target(fault, &earlier_targets, &mut rng)? {
                let backup = self.copy_state(validator).await?;
                backups.insert(validator, (backup, self.get_last_entry_count(validator)));
            }
            earlier_targets.extend(backups.keys());
            _ = output.send(backups);
        }
        Ok(())
    }

    /// Returns a directory with a consistent copy of a running validator's state.
    pub(super) async fn copy_state(&self, validator: ValidatorIndex) -> Result<TempDir> {
        let source = self.get_data_directory(validator);
        let context = || format!("cannot copy the state of validator {validator}");
        let destination = create_sibling_directory(&source).with_context(context)?;
        let path = destination.path().to_owned();
        let copy = tokio::task::spawn_blocking(move || PartialCopy::create(&source));
        let copy = copy.await?.with_context(context)?;
        let complete = async { tokio::task::spawn_blocking(move || copy.complete(&path)).await };
        self.setup
            .environment
            .pause_during(&[validator], complete)
            .await??
            .with_context(context)?;
        Ok(destination)
    }

    pub(super) fn get_data_directory(&self, validator: ValidatorIndex) -> PathBuf {
        self.setup.environment.get_cluster().get_directory().get_data_directory(validator)
    }

    async fn hold_stopped(
        &self,
        active: &ActiveFault<'_>,
        backups: Option<&Backups>,
    ) -> Result<()> {
        let ActiveFault { fault, targets, end, .. } = active;
        self.setup.environment.kill_validators(targets).await?;
        let create_job = |validator| {
            let (kind, directory) = (fault.kind.clone(), self.get_data_directory(validator));
            let backup = backups.map(|backups| backups[&validator].0.path().to_owned());
            move || match kind {
                FaultKind::Crash {} => Ok(()),
                FaultKind::PowerLoss { .. } => emulate_power_loss(&directory),
                _ => replace_state(&directory, backup.as_deref()),
            }
        };
        run_for_each(targets, create_job).await?;
        sleep_until(*end).await;
        Ok(())
    }

    async fn flap_validator(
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
    async fn throttle_validator(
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

    /// `build_effect` takes the elapsed fraction of the time until `end`.
    async fn hold_changing_effect(
        &self,
        build_effect: impl Fn(f64) -> Result<Effect>,
        end: Instant,
    ) -> Result<()> {
        let (environment, start) = (self.setup.environment, Instant::now());
        let id = environment.add_effect(build_effect(0.0)?)?;
        while Instant::now() + DELAY_STEP_INTERVAL < end {
            sleep(DELAY_STEP_INTERVAL).await;
            let fraction = start.elapsed().div_duration_f64(end - start).min(1.0);
            environment.replace_effect(id, Some(build_effect(fraction)?))?;
        }
        sleep_until(end).await;
        environment.replace_effect(id, None)
    }
}

/// `edit` takes an index into `targets` and the settings of that target.
pub(super) fn build_settings_effect(
    targets: Vec<ValidatorIndex>,
    edit: impl Fn(usize, &mut FaultSettings) + Send + 'static,
) -> Effect {
    Effect::Settings(Box::new(move |validator, settings| {
        if let Some(index) = targets.iter().position(|&target| target == validator) {
            edit(index, settings);
        }
    }))
}

/// Returns the time from which the load offers `age_bytes` of payload until `end`, or time 0.
fn find_backup_time(workload: &Workload, end: Duration, age_bytes: u64) -> Duration {
    let sizes = workload.payload.iter();
    let weighted_bytes: f64 = sizes.clone().map(|size| f64::from(size.bytes) * size.weight.0).sum();
    let mean_bytes = weighted_bytes / sizes.map(|size| size.weight.0).sum::<f64>();
    let mut remaining_count = age_bytes as f64 / mean_bytes;
    let mut phase_start: Duration = workload.load.iter().map(|phase| phase.duration_s.0).sum();
    for phase in workload.load.iter().rev() {
        let phase_end = end.min(phase_start);
        phase_start -= phase.duration_s.0;
        let request_count = phase.rate.0 * phase_end.saturating_sub(phase_start).as_secs_f64();
        if request_count > remaining_count {
            return phase_end
                .saturating_sub(Duration::from_secs_f64(remaining_count / phase.rate.0));
        }
        remaining_count -= request_count;
    }
    Duration::ZERO
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn dates_a_backup_by_the_offered_payload() {
        let workload = Workload::build_example();
        let find_time_s = |age_bytes| {
            find_backup_time(&workload, Duration::from_secs(16), age_bytes).as_secs_f64()
        };
        assert_eq!(find_time_s(0), 16.0);
        assert_eq!(find_time_s(2000 * 400), 15.5);
        assert_eq!(find_time_s(6000 * 400), 8.0);
        assert_eq!(find_time_s(u64::MAX), 0.0);
    }
}
