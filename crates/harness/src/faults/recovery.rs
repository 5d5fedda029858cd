//! The bookkeeping around one injection: who is faulty, for how long, and how they catch up.

use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use kiravale_client::Phase;
use kiravale_types::ValidatorIndex;

use super::backups::Backups;
use super::storage::measure_ledger_bytes;
use super::{ActiveFault, Injector};
use crate::bench::{ClusterView, PROGRESS_TIMEOUT};
use crate::history::{FaultClass, FaultInterval};
use crate::report::CatchUp;
use crate::workload::{FaultKind, SecondsRange};

/// A validator has caught up once it holds what the cluster held this long ago. The margin covers
/// the polling interval and the spread of commit times between sites.
const CAUGHT_UP_LAG: Duration = Duration::from_millis(500);

impl Injector<'_> {
    /// Holds a fault, records it for the checker, and waits until its targets have recovered.
    pub(super) async fn run_injection(
        &self,
        mut active: ActiveFault<'_>,
        backups: Option<&Backups>,
    ) -> Result<()> {
        let (kind, targets) = (&active.fault.kind, active.targets.clone());
        // Its targets are not faulty. More than f faulty ones would exempt the upgrade from all time limits.
        if matches!(kind, FaultKind::Upgrade { .. }) {
            return self.hold_fault(&mut active, backups).await;
        }
        let class = match kind {
            FaultKind::Byzantine(_) => FaultClass::Byzantine,
            FaultKind::EditHistory { .. } => FaultClass::EditedStorage,
            _ => FaultClass::Benign,
        };
        if class == FaultClass::Byzantine {
            self.log.lock().byzantine.extend(&targets);
        }
        // Degraded links are a property of the network, so their ends remain available as targets.
        let claimed = if matches!(kind, FaultKind::DegradeLinks { .. } | FaultKind::BlockUdp {}) {
            &[]
        } else {
            &targets[..]
        };
        self.faulty.lock().extend(claimed);
        let get_entry_count = |&validator: &ValidatorIndex| match (kind, backups) {
            (FaultKind::EmptyDisk {}, _) => Some(0),
            (_, Some(backups)) => Some(backups[&validator].1),
            (
                FaultKind::Crash {}
                | FaultKind::Restart {}
                | FaultKind::Pause {}
                | FaultKind::PowerLoss { .. }
                | FaultKind::EditHistory { while_stopped: true, .. }
                | FaultKind::Partition { .. },
                _,
            ) => Some(self.get_last_entry_count(validator)),
            _ => None,
        };
        // For each target that falls behind, the entry count from which it has to catch up.
        let entry_counts: Vec<_> = targets.iter().map(get_entry_count).collect();
        let started_at = self.setup.recorder.read_clock();

        let result = self.hold_fault(&mut active, backups).await;
        let restart_delays =
            get_restart_spread(kind).map(|max| SecondsRange { max, ..Default::default() });
        let draw_delay = || restart_delays.map(|range| range.sample_duration(&mut active.rng));
        let restart_delays = std::iter::repeat_with(draw_delay);
        let finish_target =
            async |((&validator, entry_count), restart_delay): ((_, Option<u64>), _)| {
                if let Some(delay) = restart_delay {
                    tokio::time::sleep(delay).await;
                    self.setup.environment.restart_validator(validator)?;
                }
                if claimed.contains(&validator) {
                    let mut faulty = self.faulty.lock();
                    let index = faulty.iter().position(|&other| other == validator);
                    faulty.swap_remove(index.expect("each injection removes only what it added"));
                }
                let has_recovered = match entry_count {
                    Some(entry_count) => self.wait_for_catch_up(validator, entry_count).await,
                    None => true,
                };
                let interval = FaultInterval {
                    kind: kind.get_name().to_owned(),
                    class,
                    validators: vec![validator],
                    started_at,
                    ended_at: has_recovered.then(|| self.setup.recorder.read_clock()),
                    added_delay_ms: get_added_delay_ms(kind),
                };
                self.setup.recorder.update_history(|history| history.faults.push(interval));
                match class {
                    FaultClass::EditedStorage => self.wait_for_repair(validator).await,
                    _ => Ok(()),
                }
            };
        let recoveries = targets.iter().zip(entry_counts).zip(restart_delays).map(finish_target);
        result.and(join_all(recoveries).await.into_iter().collect())
    }

    pub(super) fn get_last_entry_count(&self, validator: ValidatorIndex) -> u64 {
        self.setup.monitor.read_view(|view| view.get_last_entry_count(validator))
    }

    /// Waits until `validator` votes and is near the cluster's head. It gives up, and returns
    /// `false`, if the validator makes no progress after the end of the run.
    async fn wait_for_catch_up(&self, validator: ValidatorIndex, first_entry_count: u64) -> bool {
        let measure_bytes =
            || measure_ledger_bytes(&self.get_data_directory(validator)).unwrap_or(0);
        let (first_byte_count, returned_at) = (measure_bytes(), Instant::now());
        let (mut progress_count, mut progress_time) = (None, returned_at);
        let check_progress = |view: &ClusterView| {
            if let Some(status) = view.get_status(validator, returned_at) {
                let (entry_count, target_count) =
                    (status.entry_count, view.get_entry_count(CAUGHT_UP_LAG));
                if status.phase == Phase::Voting && entry_count >= target_count {
                    _ = self.catch_up_progress.send(1.0);
                    return Some(Some(entry_count));
                }
                if progress_count.replace(entry_count) != Some(entry_count) {
                    progress_time = Instant::now();
                    let [fetched_count, missing_count] = [entry_count, target_count]
                        .map(|count| count.saturating_sub(first_entry_count) as f64);
                    _ = self.catch_up_progress.send(fetched_count / missing_count.max(1.0));
                }
            }
            (progress_time.max(self.end).elapsed() > PROGRESS_TIMEOUT).then_some(None)
        };
        let Some(entry_count) = self.setup.monitor.wait_until(check_progress).await else {
            let error = format!("validator {validator} did not catch up and vote after its fault");
            self.log.lock().errors.push(error);
            return false;
        };
        self.log.lock().catch_ups.push(CatchUp {
            validator,
            at_s: (returned_at - self.setup.start).as_secs_f64(),
            bytes: measure_bytes().saturating_sub(first_byte_count),
            entry_count: entry_count.saturating_sub(first_entry_count),
            duration_s: returned_at.elapsed().as_secs_f64(),
        });
        true
    }
}

/// Returns [`FaultInterval::added_delay_ms`].
fn get_added_delay_ms(kind: &FaultKind) -> Option<u32> {
    let delay_ms = match kind {
        FaultKind::SlowNetwork { added_delay_ms, final_added_delay_ms, loss_percent }
            if loss_percent.as_fraction() < 1.0 =>
        {
            // Each of two targets delays one direction of their link.
            2.0 * added_delay_ms.0.max(final_added_delay_ms.unwrap_or_default().0)
        }
        FaultKind::DegradeLinks { added_round_trip_ms, loss_percent, .. }
            if loss_percent.as_fraction() < 1.0 =>
        {
            added_round_trip_ms.0
        }
        FaultKind::SlowDisk { fsync_delay_ms } => fsync_delay_ms.0,
        FaultKind::SlowCpu { cpu_percent_of_normal_use } if cpu_percent_of_normal_use.0 > 0.0 => {
            0.0
        }
        FaultKind::BlockUdp {} => 0.0,
        _ => return None,
    };
    Some(delay_ms.ceil() as u32)
}

/// Returns the time over which the restarts are spread, if `kind` stops its targets.
fn get_restart_spread(kind: &FaultKind) -> Option<Duration> {
    match kind {
        FaultKind::PowerLoss { restart_spread_s } => Some(restart_spread_s.0),
        FaultKind::Crash {}
        | FaultKind::Restart {}
        | FaultKind::EmptyDisk {}
        | FaultKind::OldDisk { .. } => Some(Duration::ZERO),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_faults_that_leave_their_targets_connected_have_an_added_delay() {
        for (text, expected_ms) in [
            ("kind = 'block_udp'", Some(0)),
            ("kind = 'slow_disk'\nfsync_delay_ms = 4000", Some(4000)),
            ("kind = 'slow_network'\nadded_delay_ms = 100\nfinal_added_delay_ms = 600", Some(1200)),
            ("kind = 'degrade_links'\nadded_round_trip_ms = 300\nloss_percent = 2", Some(300)),
            ("kind = 'degrade_links'\nloss_percent = 100", None),
            ("kind = 'partition'", None),
            ("kind = 'pause'", None),
        ] {
            assert_eq!(get_added_delay_ms(&toml::from_str(text).unwrap()), expected_ms, "{text}");
        }
    }
}
