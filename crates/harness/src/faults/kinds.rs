//! What each kind of fault does to its validators, from its injection to its end.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use futures::future::try_join_all;
use kiravale_ledger::emulate_power_loss;
use kiravale_node::FaultSettings;
use kiravale_types::ValidatorIndex;
use tokio::time::sleep;

use super::backups::Backups;
use super::environment::Effect;
use super::links::{LinkChange, LinkFault};
use super::storage::replace_state;
use super::{ActiveFault, Injector, run_for_each, sleep_until};
use crate::workload::{FaultKind, Selector};

const DELAY_STEP_INTERVAL: Duration = Duration::from_millis(250);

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
            FaultKind::Restart {} => {
                environment.stop_validators(&targets).await?;
                sleep_until(end).await;
                return Ok(());
            }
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
            FaultKind::Upgrade { binary } => {
                return self.upgrade_validators(&targets, binary).await;
            }
            FaultKind::AddValidator {} => return self.add_validator(targets[0]).await,
            FaultKind::RemoveValidator {} => return self.remove_validator(targets[0]).await,
            FaultKind::EditHistory { .. } => return self.hold_edit(active).await,
            FaultKind::Byzantine(keys) => return self.hold_behavior(active, keys).await,
            FaultKind::Partition { one_way } => {
                build_link_effect(LinkChange::Partition { is_one_way: *one_way })?
            }
            FaultKind::BlockUdp {} => build_link_effect(LinkChange::BlockUdp)?,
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
