//! F2: the clients of a slow validator follow latency.

use kiravale_simulator::load::LoadSettings;
use kiravale_workload::Seconds;

use crate::{read_workload, replace_load, run_to_completion};

/// The last fault of `slow_ingress.toml`, a quarter speed, after 2 s of its load.
#[test]
fn busiest_member_keeps_its_latency_while_its_validator_runs_at_a_quarter_speed() {
    let mut workload =
        replace_load(read_workload("slow_ingress"), &[(2, 20_000), (1, 20_000), (5, 20_000)]);
    workload.faults.remove(0);
    workload.faults[0].at_s = Seconds(std::time::Duration::from_secs(2));
    let report = run_to_completion(&workload, &LoadSettings::default(), None);
    let p99_ms = report.phases[2].member_latencies[0].p99_ms;
    assert!(p99_ms <= 900.0, "p99_ms is {p99_ms} from 1 s after the fault, expected at most 900");
}
