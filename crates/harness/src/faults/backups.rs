//! Copies of running validators' state, for `old_disk` and `duplicate_instance`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result};
use kiravale_types::ValidatorIndex;
use tempfile::TempDir;
use tokio::sync::mpsc;

use super::storage::{PartialCopy, create_sibling_directory};
use super::{Injector, sleep_until};
use crate::workload::{Fault, FaultKind, Workload};

/// Copies of the validators' state, each with the entry count that it holds at least.
pub(super) type Backups = BTreeMap<ValidatorIndex, (TempDir, u64)>;

impl Injector<'_> {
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
