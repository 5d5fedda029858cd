//! Workloads on finite processors and links. Every time is simulated.

mod coalitions;
mod fault_search;
mod known_issues;
mod machine_model;
mod overload;
mod rotation;
mod search;
mod shedding;
mod slow_ingress;
mod slow_machines;
mod stalls;

use std::path::{Path, PathBuf};
use std::time::Duration;

use kiravale_simulator::load::coalition::Strategy;
use kiravale_simulator::load::{LoadReport, LoadSettings, Table, run_workload};
use kiravale_workload::{LoadPhase, NonNegative, Seconds, Workload};

fn get_path(relative_path: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(relative_path)
}

fn read_workload(name: &str) -> Workload {
    Workload::read_file(&get_path(&format!("../../workloads/{name}.toml"))).unwrap()
}

/// Replaces the load phases with `phases` of `(duration_s, rate)`.
fn replace_load(mut workload: Workload, phases: &[(u64, u32)]) -> Workload {
    let build_phase = |&(duration_s, rate): &(u64, u32)| LoadPhase {
        duration_s: Seconds(Duration::from_secs(duration_s)),
        rate: NonNegative(rate.into()),
    };
    workload.load = phases.iter().map(build_phase).collect();
    workload.duration_s.0 = workload.load.iter().map(|phase| phase.duration_s.0).sum();
    workload
}

/// Runs `workload`, and asserts that every request gets a certificate.
fn run_to_completion(
    workload: &Workload,
    settings: &LoadSettings,
    strategy: Option<&Strategy>,
) -> LoadReport {
    let report = run_workload(workload, settings, strategy).unwrap();
    println!("{}", report.format_tables(&[Table::Timeline]));
    assert_eq!(report.certified_count, report.offered_count);
    report
}
