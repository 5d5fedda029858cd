//! Refuses the keys and faults that the harness cannot honor, before anything starts.

use anyhow::{Context, Result, ensure};

use crate::workload::{BehaviorName, Fault, FaultKind, Workload};

/// The most that [`kiravale_consensus::Behavior::RequestSwitches`] sends.
const MAX_SWITCH_REQUEST_RATE: f64 = 1000.0;

/// Fails with the first key or fault of `workload` that cannot be honored.
pub fn check_support(workload: &Workload) -> Result<()> {
    ensure!(
        workload.preload_bytes == 0 || workload.count_added_validators() == 0,
        "add_validator cannot be combined with preload_bytes"
    );
    for (index, fault) in workload.faults.iter().enumerate() {
        check_fault(fault, workload).with_context(|| format!("fault[{index}]"))?;
    }
    Ok(())
}

fn check_fault(fault: &Fault, workload: &Workload) -> Result<()> {
    let FaultKind::Byzantine(keys) = &fault.kind else { return Ok(()) };
    let behavior = keys.behavior;
    let (affected, count) = (keys.affected_auditor_count.unwrap_or(1), workload.auditors.count);
    ensure!(
        behavior != BehaviorName::SplitView || affected <= count,
        "affected_auditor_count is {affected}, but auditors.count is {count}"
    );
    keys.check_unused_keys()?;
    let rate = keys.rate.unwrap_or_default().0;
    ensure!(
        rate <= MAX_SWITCH_REQUEST_RATE,
        "rate is {rate}, expected at most {MAX_SWITCH_REQUEST_RATE}"
    );
    Ok(())
}
